"""The rule for every format: each sample of an input becomes a score, a null or a refusal."""

from collections.abc import Sequence

from forkline.errors import InvalidRecordError
from forkline.importers.imported_log import ImportedLog, describe_samples, list_present_scores


def _has_score(log: ImportedLog) -> bool:
    return any(map(list_present_scores, log.scores.get(log.metric, {}).values()))


def add_missing_samples(logs: Sequence[ImportedLog]) -> None:
    """Add a null for each of a log's `sample_counts` that its importer has given no value.

    Raises:
        InvalidRecordError: No log has a score.
    """
    scored = next(filter(_has_score, logs), None)
    for log in logs:
        if scored is None:
            unit = "row" if log.kind == "table" else "sample"
            metric = f" for metric {log.source_metric!r}" if log.metric else ""
            message = f"{log.file_name}: no {unit} has a score{metric}"
            raise InvalidRecordError(message, file=log.file_name)
        if not log.metric:  # All of its samples errored, so it names none.
            log.metric = scored.metric
        scores, names = log.scores.get(log.metric, {}), []
        for test_id, count in log.sample_counts.items():
            if (missing_count := count - len(scores.get(test_id, ()))) > 0:
                scores.setdefault(test_id, []).extend([None] * missing_count)
                names.append(log.test_names.get(test_id, test_id))
        if names:
            log.scores[log.metric] = scores
            predicate = "have no score and count as missing"
            log.diagnostics.append(describe_samples(names, len(log.sample_counts), predicate))
