"""The records of an imported log: one for each execution that it declares, or else one."""

import dataclasses
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from itertools import chain, groupby
from typing import Any

import msgspec

from forkline.errors import LimitExceededError
from forkline.importers.checks.score_definition import IMPORT_FIELD, describe_import
from forkline.importers.model.file_errors import name_file_in_errors
from forkline.importers.model.import_description import AbsentLog
from forkline.importers.model.import_options import ImportOptions
from forkline.importers.model.imported_log import (
    Execution,
    ImportedLog,
    RepeatsByTest,
    hash_content,
)
from forkline.records import Record, record_limits
from forkline.records.canonical import encode_fields
from forkline.records.export_mark import (
    INCOMPLETE_EXPORT_FIELD,
    LATE_EXPORT_FIELD,
    OPTIONS_EXPORT_FIELD,
    WORKERS_EXPORT_FIELD,
)
from forkline.records.ingest import encode_mapping

# Pure Python encodes fewer scores in less time than Numba takes to load.
MIN_COMPILED_SCORE_COUNT = 50_000
_MAX_GAP_LENGTH = 1024
_MAX_ABSENT_LOG_COUNT = 100  # keeps a record's metadata within its limit


def build_metadata(log: ImportedLog, description: dict[str, Any]) -> dict[str, object]:
    """Return what a verdict must know of `log`, wherever its records are pooled."""
    marks = {INCOMPLETE_EXPORT_FIELD: log.gaps[0][:_MAX_GAP_LENGTH]} if log.gaps else {}
    if log.late_run_id:
        marks[LATE_EXPORT_FIELD] = log.late_run_id
    if len(log.worker_marks) == 1:
        marks[WORKERS_EXPORT_FIELD] = log.worker_marks[0]
    if log.run_options:
        marks[OPTIONS_EXPORT_FIELD] = log.run_options[0]
    elif log.cluster_by:
        marks[OPTIONS_EXPORT_FIELD] = msgspec.json.encode({"cluster_by": log.cluster_by}).decode()
    return log.metadata | marks | {IMPORT_FIELD: description}


def build_fields(
    log: ImportedLog, execution: Execution, test_ids: list[str], description: dict[str, Any]
) -> dict[str, Any]:
    """Return the record of the scores that `log` has of `test_ids`."""
    metrics = sorted(log.scores, key=lambda name: name != log.metric)
    scores: dict[str, dict[str, Any]] = {}
    for name in metrics[: record_limits.MAX_METRICS_PER_RECORD]:
        column = log.scores[name]
        for test_id in filter(column.__contains__, test_ids):
            scores.setdefault(test_id, {})[name] = column[test_id]
    tags: dict[str, dict[str, str]] = {key: {} for key in scores}
    for name, texts in log.tags.items():
        for test_id in filter(texts.__contains__, scores):
            tags[test_id][name] = texts[test_id]
    return {
        "worker_id": log.worker_id,
        "lineage": list(log.lineage),
        "metadata": build_metadata(log, description),
        "scores": scores,
        "evidence": log.evidence or None,
        "tags": {key: members for key, members in tags.items() if members} or None,
        **execution._asdict(),
    }


def encode_halves(
    tests: Any, metric_count: int, description: dict[str, Any], encode: Callable[..., bytes]
) -> list[bytes]:
    """Return `encode(tests, description)`, or several records if one would be past a limit."""
    # A test that has only omitted metrics does not count toward the limit.
    if (
        len(tests) <= record_limits.MAX_IDS_PER_RECORD
        or metric_count > record_limits.MAX_METRICS_PER_RECORD
    ):
        try:
            return [encode(tests, description)]
        except LimitExceededError:
            if len(tests) == 1:
                raise
    middle, description = len(tests) // 2, {"test_count": len(tests)} | description
    halves = tests[:middle], tests[middle:]
    return [
        item for half in halves for item in encode_halves(half, metric_count, description, encode)
    ]


def _split_scores(log: ImportedLog) -> dict[Execution, dict[str, RepeatsByTest]]:
    """Return the scores of each execution, by metric."""
    if not log.executions:
        return {Execution(None): log.scores}
    parts: dict[Execution, dict[str, RepeatsByTest]] = defaultdict(lambda: defaultdict(dict))
    for metric, scores in log.scores.items():
        source_metric = log.source_metrics.get(metric, metric)
        for test_id, repeats in scores.items():
            if len(executions := log.executions[test_id]) == 1:
                parts[executions[0]][metric][test_id] = repeats
                continue
            for execution, score in zip(executions, repeats, strict=True):
                if (source_metric, test_id, execution) not in log.omitted_scores:
                    parts[execution][metric][test_id] = [score]
    return parts


def encode_logs(logs: Sequence[ImportedLog], options: ImportOptions) -> Iterator[bytes]:
    """Yield the stored records of `logs`."""
    if eval_logs := [log for log in logs if log.kind != "table"]:
        yield from _encode_eval_logs(eval_logs, options)
    for encode_table, group in groupby(logs, lambda log: log.encode_table):
        if encode_table is not None:
            yield from encode_table(list(group), options)


def encode_absent_logs(
    log: ImportedLog, absent_logs: Sequence[AbsentLog], options: ImportOptions
) -> list[bytes]:
    """Return records that say which logs their run must get, or none if `log` has no test.

    A record's ID omits its metadata, and of two copies a run keeps the smaller metadata. So the
    marks need records of their own. Each is a null for one attempt of `log`, with a retry that
    follows from its marks and is too high to count.
    """
    if not (absent_logs and log.selected_scores):
        return []
    test_id = min(log.selected_scores)
    trial = min(x.trial or "" for x in log.executions.get(test_id) or [Execution(None)]) or None
    description = msgspec.to_builtins(describe_import(log, options))
    null_log = dataclasses.replace(log, scores={log.metric: {test_id: [None]}})
    fields = build_fields(null_log, Execution(trial), [test_id], description)
    return _encode_marks(fields, absent_logs)


def encode_absent_logs_on_record(record: Record, absent_logs: Sequence[AbsentLog]) -> list[bytes]:
    """Return `encode_absent_logs`, with the nulls for an attempt of the imported `record`."""
    assert record.scores is not None
    assert record.metadata is not None
    test_id = min(record.scores)
    value, tags = record.scores[test_id], (record.tags or {}).get(test_id)
    # With these counts, a mark would stand in for a record that its file lacks.
    description = record.metadata[IMPORT_FIELD] | {"execution_count": 1, "test_count": None}
    fields = {
        "worker_id": record.worker_id,
        "lineage": list(record.lineage),
        "metadata": {**record.metadata, IMPORT_FIELD: description},
        "scores": {test_id: {x: [None] for x in value} if isinstance(value, dict) else [None]},
        "tags": {test_id: tags} if tags else None,
        "trial": record.trial,
    }
    return _encode_marks(fields, absent_logs)


def _encode_marks(fields: dict[str, Any], absent_logs: Sequence[AbsentLog]) -> list[bytes]:
    records, metadata = [], fields["metadata"]
    for start in range(0, len(absent_logs), _MAX_ABSENT_LOG_COUNT):
        marks = msgspec.to_builtins(absent_logs[start : start + _MAX_ABSENT_LOG_COUNT])
        retry = record_limits.MAX_RETRY - 1 - int(hash_content(marks)[:12], 16)
        marked = metadata | {IMPORT_FIELD: metadata[IMPORT_FIELD] | {"absent_logs": marks}}
        records.append(encode_fields(fields | {"metadata": marked, "retry": retry}))
    return records


def _encode_eval_logs(logs: Sequence[ImportedLog], options: ImportOptions) -> Iterator[bytes]:
    score_count = sum(
        len(item) for log in logs for scores in log.scores.values() for item in scores.values()
    )
    encode = encode_mapping if score_count >= MIN_COMPILED_SCORE_COUNT else encode_fields
    for log in logs:
        description = msgspec.to_builtins(describe_import(log, options))
        yield from encode_absent_logs(log, log.absent_logs, options)
        parts = _split_scores(log)
        if len(parts) > 1:
            description["execution_count"] = len(parts)
        for execution, scores in parts.items():
            if test_ids := list(dict.fromkeys(chain.from_iterable(scores.values()))):
                build = partial(build_fields, dataclasses.replace(log, scores=scores), execution)
                with name_file_in_errors(log.file_name):
                    yield from encode_halves(
                        test_ids,
                        len(scores),
                        description,
                        lambda *x, build=build: encode(build(*x)),
                    )
