"""The model and the test IDs of the first import of a run."""

import contextlib
from itertools import islice

from forkline.client import Client
from forkline.errors import RequestExpiredError, RequestSupersededError
from forkline.importers.checks.score_definition import read_import_description
from forkline.importers.model.run_labels import MODEL_LABEL
from forkline.records import Record

_PROBED_RECORD_COUNT = 1000


def set_import_labels(client: Client, run_id: str, labels: dict[str, str]) -> dict[str, str]:
    """Set `labels` unless the run names a model already, and return the run's labels.

    The request ID is issued before the run is read, so any edit after that read supersedes this
    one. Of several concurrent callers, exactly one therefore sets its labels.
    """
    while True:
        request_id = client.issue_request_id(run_id)
        run = client.get_run(run_id)
        if MODEL_LABEL in run.labels or run.state != "open":
            return run.labels
        with contextlib.suppress(RequestSupersededError, RequestExpiredError):
            return client.edit_labels(run_id, labels, request_id=request_id).labels


def find_record_with_content_ids(client: Client, run_id: str) -> Record | None:
    """Return the run's first record of an Inspect AI log, unless it identifies tests by name."""
    with contextlib.closing(client.export_records(run_id, raw=True)) as records:
        for record in islice(records, _PROBED_RECORD_COUNT):
            description = read_import_description(record.metadata or {}, record.scores or {})
            # Without a trial, a null on one of its tests would count as a further attempt.
            if description and description.definition.kind == "Inspect AI log" and record.trial:
                return None if description.definition.test_id == "name" else record
    return None


def has_declared_clusters(client: Client, run_id: str, tag: str) -> bool:
    """Return whether one of the run's first records is of a log that declares clusters by `tag`."""
    with contextlib.closing(client.export_records(run_id, raw=True)) as records:
        descriptions = (
            read_import_description(record.metadata or {}, record.scores or {})
            for record in islice(records, _PROBED_RECORD_COUNT)
        )
        return any(item and item.definition.cluster_by == tag for item in descriptions)
