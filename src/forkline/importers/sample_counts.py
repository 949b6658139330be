"""The rule for every format: each sample of an input becomes a score, a null or a refusal."""

from collections.abc import Sequence

from forkline.errors import InvalidRecordError
from forkline.importers.import_options import ImportOptions
from forkline.importers.imported_log import ImportedLog, describe_samples
from forkline.records.record_layout import DEFAULT_METRIC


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
            choices = (options.metric, options.score_key, options.scorer, *log.offered_metrics)
            log.metric = scored.metric if scored else next(filter(None, choices), DEFAULT_METRIC)
        scores, names = log.scores.get(log.metric, {}), []
        for test_id, count in log.sample_counts.items():
            if (missing_count := count - len(scores.get(test_id, ()))) > 0:
                scores.setdefault(test_id, []).extend([None] * missing_count)
                names.append(log.test_names.get(test_id, test_id))
        if names:
            log.scores[log.metric] = scores
            predicate = "have no score and count as missing"
            log.diagnostics.append(describe_samples(names, len(log.sample_counts), predicate))
