"""The rule for every format: each sample of an input becomes a score, a null or a refusal."""

from collections.abc import Sequence

from forkline.errors import InvalidRecordError
from forkline.importers.model.import_options import ImportOptions
from forkline.importers.model.imported_log import ImportedLog, describe_samples, get_missing_score
from forkline.records.record_layout import DEFAULT_METRIC


def _select_unscored_metric(log: ImportedLog, options: ImportOptions) -> str:
    """Return the metric that `options` would select if the samples of `log` had scores."""
    preferred = [name for name in (options.scorer, DEFAULT_METRIC) if name in log.offered_metrics]
    choices = (options.metric, options.score_key, *preferred, *log.offered_metrics, options.scorer)
    if (metric := next(filter(None, choices), None)) is None:
        raise InvalidRecordError(
            f"{log.file_name}: no sample has a score, and the log does not name its metric; pass "
            "--score-key if the scorer's values are objects, and otherwise --scorer",
            file=log.file_name,
        )
    return metric


def add_missing_samples(logs: Sequence[ImportedLog], options: ImportOptions) -> None:
    """Add a null for each of a log's `sample_counts` that its importer has given no value.

    Raises:
        InvalidRecordError: No log has a score, and `options` do not allow that.
    """
    scored = next((log for log in logs if log.has_score), None)
    for log in logs:
        if scored is None and not options.allow_unscored:
            unit = "row" if log.kind == "table" else "sample"
            metric = f" for metric {log.source_metric!r}" if log.metric else ""
            message = f"{log.file_name}: no {unit} has a score{metric}"
            raise InvalidRecordError(message, file=log.file_name)
        if not log.metric:  # All of its samples errored, so it names none.
            log.metric = scored.metric if scored else _select_unscored_metric(log, options)
            for name in sorted(
                {*(scored.scores if scored else log.offered_metrics)} - {log.metric}
            ):
                log.scores[name] = {key: [None] * count for key, count in log.sample_counts.items()}
        scores, names = log.scores.get(log.metric, {}), []
        for test_id, count in log.sample_counts.items():
            if (missing_count := count - len(scores.get(test_id, ()))) > 0:
                scores.setdefault(test_id, []).extend([None] * missing_count)
                names.append(log.test_names.get(test_id, test_id))
        if names:
            log.scores[log.metric] = scores
            predicate = "have no score and count as missing"
            log.diagnostics.append(describe_samples(names, len(log.sample_counts), predicate))


def impute_missing_scores(logs: Sequence[ImportedLog], options: ImportOptions) -> None:
    """Apply `--score-value nan=NUMBER` to every null. Tools write NaN as null or "" too."""
    if (number := get_missing_score(options.score_values)) is None:
        return
    for log in logs:
        for scores in log.scores.values():
            for repeats in scores.values():
                repeats[:] = [number if score is None else score for score in repeats]
        if not 0 <= number <= 1:
            log.unit_metrics = set()
        log.diagnostics = [
            text.replace("count as missing", f"count as {number:g}") for text in log.diagnostics
        ]
