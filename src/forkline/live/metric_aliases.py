"""Gives the logs of a run one metric if their scorers have different names, as among files."""

import contextlib

from forkline.client import Client
from forkline.errors import ForklineError
from forkline.importers.checks.score_definition import IMPORT_FIELD, read_import_description
from forkline.importers.model.import_description import PROVISIONAL_RETRY
from forkline.records import Record
from forkline.records.canonical import encode_fields
from forkline.records.record_layout import DEFAULT_METRIC


def may_need_aliases(client: Client, run_id: str) -> bool:
    """Return whether the run has several metrics. It is False if the run cannot be read."""
    with contextlib.suppress(ForklineError):
        return len(client.get_result(run_id).metrics) > 1
    return False


def encode_metric_aliases(client: Client, run_id: str) -> list[bytes]:
    """Return a copy of each record of a finished log, with its metric as `DEFAULT_METRIC` too.

    There is none unless all records are of Inspect AI logs with one metric, and these differ.
    """
    metrics, copies, aliased_attempts = set[str](), {}, set[tuple[object, ...]]()
    with contextlib.closing(client.export_records(run_id, raw=True)) as records:
        for record in records:
            description = read_import_description(record.metadata or {}, record.scores or {})
            if description is None or description.definition.kind != "Inspect AI log":
                return []
            if record.retry >= PROVISIONAL_RETRY:
                continue
            if len(offered_metrics := description.definition.offered_metrics) != 1:
                return []
            metrics.add(metric := offered_metrics[0])
            attempts = record.worker_id, record.trial, record.retry, *sorted(record.scores or ())
            if DEFAULT_METRIC in (metric, *description.definition.source_metrics):
                aliased_attempts.add(attempts)
            else:
                copies[record.record_id] = attempts, _encode_alias(record, metric)
    stored = [copy for attempts, copy in copies.values() if attempts not in aliased_attempts]
    return stored if len(metrics) > 1 else []


def _encode_alias(record: Record, metric: str) -> bytes:
    """Return the record that `FileSet.alias_metric` would have made of the same log."""
    fields = record.to_dict()
    description = fields["metadata"][IMPORT_FIELD]
    definition = description["definition"]
    names = definition.get("source_metrics", {})
    names = names | {DEFAULT_METRIC: names.get(metric, metric)}
    description = description | {"definition": definition | {"source_metrics": names}}
    scores = {test: x | {DEFAULT_METRIC: x[metric]} for test, x in fields["scores"].items()}
    metadata = fields["metadata"] | {IMPORT_FIELD: description}
    return encode_fields(fields | {"scores": scores, "metadata": metadata})
