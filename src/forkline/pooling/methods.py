"""The entry points of pooling, as rounds of queries. They choose the method.

Records that all have scores are pooled by test (`per_test`), and any others as means (`method`).
"""

from dataclasses import replace

import msgspec

from forkline.errors import InvalidRecordError, InvalidRequestError
from forkline.pooling import method
from forkline.pooling.method.statistics import build_empty_result
from forkline.pooling.per_test.score_comparison import compare_scores
from forkline.pooling.per_test.score_explanation import explain_scores
from forkline.pooling.per_test.scored_run import pool_scores
from forkline.pooling.queries import RecordColumns, Rounds, route_queries
from forkline.records.limits import MAX_METRICS_PER_RECORD
from forkline.records.scores import select_default_metric
from forkline.results import Comparison, Explanation, Result, ResultWarning
from forkline.schema import PoolingOptions


def compute_result(columns: RecordColumns, options: PoolingOptions) -> Rounds[Result]:
    """Pool `columns` into a provisional result without a run ID or `expected_workers`.

    No run's own options raise an error, so that every run can be sealed. If records lack `metric`,
    the result has no estimate; see `check_metric`.

    Raises:
        InvalidRequestError: `where` selects no test, or `score_range` does not hold the scores.
    """
    if _lacks_metric(columns, options):
        result = build_empty_result(columns)
        if _is_scored(columns):
            default_options = msgspec.structs.replace(options, metric=None)
            default = yield from compute_result(columns, default_options)
            result = msgspec.structs.replace(result, method=default.method, metrics=default.metrics)
        return msgspec.structs.replace(
            result,
            metric=options.metric,
            warnings=("missing_metric",),
            unscored_record_count=columns.metrics.unscored_record_count,
        )
    if _is_scored(columns):
        return (yield from pool_scores(columns, options, _choose_metric(options, columns))).result
    result = yield from method.compute_statistics(_get_means(columns, options), options)
    return _label_means(result, columns, options)


def compute_explanation(columns: RecordColumns, options: PoolingOptions) -> Rounds[Explanation]:
    """Explain the result of `compute_result`. The caller fills in `most_shared_evidence`."""
    if _lacks_metric(columns, options):
        return Explanation(
            result=(yield from compute_result(columns, options)),
            variance_shares=None,
            most_shared_evidence=[],
            branch_count=0,
            branches=[],
            influential_records=[],
            recommendations=[],
        )
    if _is_scored(columns):
        pooled = yield from pool_scores(columns, options, _choose_metric(options, columns))
        return (yield from explain_scores(pooled))
    means = _get_means(columns, options)
    explanation = yield from method.compute_explanation(means, options)
    result = _label_means(explanation.result, columns, options)
    return msgspec.structs.replace(explanation, result=result)


def check_metric(result: Result, options: PoolingOptions) -> None:
    """Raise `InvalidRequestError` if `result` has no estimate because records lack the metric."""
    if "missing_metric" in result.warnings:
        raise _build_metric_error(options, list(result.metrics), result.unscored_record_count)


def needs_union(a: RecordColumns, b: RecordColumns) -> bool:
    """Return whether `compute_comparison` queries the union of the runs."""
    return not (_is_scored(a) and _is_scored(b))


def compute_comparison(
    a: RecordColumns, b: RecordColumns, union: RecordColumns | None, options: PoolingOptions
) -> Rounds[Comparison]:
    """Return run `a` minus run `b`, from the answers of a `PairSnapshot`.

    Raises:
        InvalidRecordError: A run has no records.
        InvalidRequestError: As for `compute_result`, or a run lacks the metric.
    """
    for name, columns in (("records_a", a), ("records_b", b)):
        if not len(columns.estimates):
            raise InvalidRecordError(f"{name} must hold at least one record, got none")
        if _lacks_metric(columns, options):
            metrics = columns.metrics
            raise _build_metric_error(options, [*metrics.by_name], metrics.unscored_record_count)
    if not needs_union(a, b):
        metric = _choose_metric(options, a, b)
        pooled_a = yield from route_queries(0, pool_scores(a, options, metric))
        pooled_b = yield from route_queries(1, pool_scores(b, options, metric))
        return (yield from compare_scores(pooled_a, pooled_b))
    assert union
    means = _get_means(a, options), _get_means(b, options), _get_means(union, options)
    comparison = yield from method.compute_mean_comparison(*means, options)
    return msgspec.structs.replace(
        comparison,
        a=_label_means(comparison.a, a, options),
        b=_label_means(comparison.b, b, options),
    )


def _is_scored(columns: RecordColumns) -> bool:
    return bool(columns.metrics.by_name) and not columns.metrics.unscored_record_count


def _lacks_metric(columns: RecordColumns, options: PoolingOptions) -> bool:
    """Pooling by test needs some record with the metric. Pooling means needs every scored one."""
    metrics = columns.metrics
    if options.metric is None or not metrics.by_name:
        return False
    if (column := metrics.by_name.get(options.metric)) is None:
        return True
    scored_count = len(columns.estimates) - metrics.unscored_record_count
    return not _is_scored(columns) and len(column.positions) < scored_count


def _build_metric_error(
    options: PoolingOptions, metrics: list[str], unscored_record_count: int
) -> InvalidRequestError:
    requirement = f"one of {metrics[:MAX_METRICS_PER_RECORD]}"
    if unscored_record_count:
        requirement = "in every record that has scores, because some records have only a mean"
    message = f"metric must be {requirement}, got {options.metric!r}"
    return InvalidRequestError(message, field="metric")


def _choose_metric(options: PoolingOptions, *runs: RecordColumns) -> str:
    names = [list(columns.metrics.by_name) for columns in runs]
    if not (common := set(names[0]).intersection(*names)):
        raise InvalidRequestError(
            f"the runs must have a common metric, got {names[0]} and {names[1]}"
        )
    return options.metric or select_default_metric(common)


def _get_means(columns: RecordColumns, options: PoolingOptions) -> RecordColumns:
    """Return `columns`, with the estimate of each scored record taken from `options.metric`."""
    if options.where and len(columns.estimates):
        raise InvalidRequestError(
            f"where needs scores in every record, got {options.where} for "
            f"{columns.metrics.unscored_record_count} records without scores",
            field="where",
        )
    if options.metric is None or not columns.metrics.by_name:
        return columns
    column = columns.metrics.by_name[options.metric]
    lowest, highest = options.get_score_range(options.metric) or (0.0, 0.0)
    estimates, precisions = columns.estimates.copy(), columns.precisions.copy()
    sample_counts = columns.sample_counts.copy()
    estimates[column.positions] = column.compute_estimates()
    precisions[column.positions] = column.compute_precisions(highest - lowest)
    sample_counts[column.positions] = column.test_counts
    return replace(columns, estimates=estimates, precisions=precisions, sample_counts=sample_counts)


def _label_means(result: Result, columns: RecordColumns, options: PoolingOptions) -> Result:
    warnings: tuple[ResultWarning, ...] = result.warnings
    if options.cluster_by is not None and result.record_count:
        warnings += ("missing_cluster_tag",)
    unscored_count = columns.metrics.unscored_record_count
    return msgspec.structs.replace(result, warnings=warnings, unscored_record_count=unscored_count)
