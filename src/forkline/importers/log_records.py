"""The records of an imported log: one for each execution that it declares, or else one."""

import dataclasses
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from itertools import chain
from typing import Any

import msgspec

from forkline.errors import LimitExceededError
from forkline.importers.file_errors import name_file_in_errors
from forkline.importers.import_options import ImportOptions
from forkline.importers.imported_log import Execution, ImportedLog, RepeatsByTest
from forkline.importers.score_definition import IMPORT_FIELD, describe_import
from forkline.records import record_limits
from forkline.records.canonical import encode_fields
from forkline.records.export_mark import INCOMPLETE_EXPORT_FIELD, OPTIONS_EXPORT_FIELD
from forkline.records.ingest import encode_mapping

# Pure Python encodes fewer scores in less time than Numba takes to load.
_MIN_COMPILED_SCORE_COUNT = 50_000
_MAX_GAP_LENGTH = 1024


def _build_marks(log: ImportedLog) -> dict[str, str]:
    """Return what a verdict must know of `log`, wherever its records are pooled."""
    marks = {INCOMPLETE_EXPORT_FIELD: log.gaps[0][:_MAX_GAP_LENGTH]} if log.gaps else {}
    if log.run_options:
        marks[OPTIONS_EXPORT_FIELD] = log.run_options[0]
    elif log.cluster_by:
        marks[OPTIONS_EXPORT_FIELD] = msgspec.json.encode({"cluster_by": log.cluster_by}).decode()
    return marks


def _build_fields(
    log: ImportedLog, test_ids: list[str], description: dict[str, Any]
) -> dict[str, Any]:
    metrics = sorted(log.scores, key=lambda name: name != log.metric)
    scores: dict[str, dict[str, Any]] = {}
    for name in metrics[: record_limits.MAX_METRICS_PER_RECORD]:
        column = log.scores[name]
        for test_id in filter(column.__contains__, test_ids):
            scores.setdefault(test_id, {})[name] = column[test_id]
    return {
        "worker_id": log.worker_id,
        "lineage": list(log.lineage),
        "metadata": log.metadata | _build_marks(log) | {IMPORT_FIELD: description},
        "scores": scores,
        "evidence": log.evidence or None,
        "tags": {key: log.tags[key] for key in scores if key in log.tags} or None,
    }


def _encode_log(
    log: ImportedLog,
    execution: Execution,
    test_ids: list[str],
    description: dict[str, Any],
    encode: Callable[[dict[str, Any]], bytes],
) -> list[bytes]:
    """Return the record of `test_ids`, or several if one would be past a limit."""
    # A test that has only omitted metrics does not count toward the limit.
    if (
        len(test_ids) <= record_limits.MAX_IDS_PER_RECORD
        or len(log.scores) > record_limits.MAX_METRICS_PER_RECORD
    ):
        try:
            return [encode(_build_fields(log, test_ids, description) | execution._asdict())]
        except LimitExceededError:
            if len(test_ids) == 1:
                raise
    middle = len(test_ids) // 2
    description = {"test_count": len(test_ids)} | description
    halves = test_ids[:middle], test_ids[middle:]
    return [
        record
        for half in halves
        for record in _encode_log(log, execution, half, description, encode)
    ]


def _split_scores(log: ImportedLog) -> dict[Execution, dict[str, RepeatsByTest]]:
    """Return the scores of each execution, by metric."""
    if not log.executions:
        return {Execution(None): log.scores}
    parts: dict[Execution, dict[str, RepeatsByTest]] = defaultdict(lambda: defaultdict(dict))
    for metric, scores in log.scores.items():
        for test_id, repeats in scores.items():
            if len(executions := log.executions[test_id]) == 1:
                parts[executions[0]][metric][test_id] = repeats
                continue
            for execution, score in zip(executions, repeats, strict=True):
                parts[execution][metric][test_id] = [score]
    return parts


def encode_logs(logs: Sequence[ImportedLog], options: ImportOptions) -> Iterator[bytes]:
    """Yield the stored records of `logs`."""
    score_count = sum(
        len(item) for log in logs for scores in log.scores.values() for item in scores.values()
    )
    encode = encode_mapping if score_count >= _MIN_COMPILED_SCORE_COUNT else encode_fields
    for log in logs:
        description = msgspec.to_builtins(describe_import(log, options))
        parts = _split_scores(log)
        if len(parts) > 1:
            description["execution_count"] = len(parts)
        for execution, scores in parts.items():
            if test_ids := list(dict.fromkeys(chain.from_iterable(scores.values()))):
                part = dataclasses.replace(log, scores=scores)
                with name_file_in_errors(log.file_name):
                    yield from _encode_log(part, execution, test_ids, description, encode)
