"""The entry points of pooling, as rounds of queries. They choose the method.

Records that all have scores are pooled by test (`scores`), and any others as means (`means`).
"""

from dataclasses import replace

import msgspec

from forkline.errors import InvalidRecordError, InvalidRequestError
from forkline.pooling.means.explanation import explain_means
from forkline.pooling.means.mean_comparison import compute_mean_comparison
from forkline.pooling.means.statistics import build_empty_result, pool_means
from forkline.pooling.queries import RecordColumns, Rounds, gather_rounds, route_queries
from forkline.pooling.reference_intervals import compute_reference_intervals
from forkline.pooling.scores.missing_scores import (
    BoundedRun,
    add_missing_differences,
    add_missing_scores,
)
from forkline.pooling.scores.score_comparison import compare_scores
from forkline.pooling.scores.score_explanation import explain_scores
from forkline.pooling.scores.score_scale import choose_scale
from forkline.pooling.scores.scored_run import pool_scores
from forkline.pooling.scores.subset_warnings import mark_informative_subsets
from forkline.pooling.worker_layout import describe_forks, describe_scored_workers
from forkline.records.record_layout import DEFAULT_METRIC, KIND_MASKS
from forkline.records.score_policy import get_estimate_range
from forkline.records.score_summary import select_default_metric
from forkline.results import (
    METHOD_VERSION,
    NO_CLUSTERS,
    SCORE_METHOD_VERSION,
    Comparison,
    Explanation,
    MissingScores,
    Result,
)
from forkline.schema import PoolingOptions


def compute_result(columns: RecordColumns, options: PoolingOptions) -> Rounds[Result]:
    """Pool `columns` into a provisional result without a run ID or `expected_workers`.

    No run's own options raise an error, so that every run can be sealed. If the records have no
    one metric to pool, the result has no estimate; see `check_metric`.

    Raises:
        InvalidRequestError: `where` selects no test, or `score_range` does not hold the scores.
    """
    metric = _choose_metric(options, columns)
    if result := (yield from _report_no_estimate(columns, options, metric)):
        return result
    if _is_scored(columns):
        return (yield from _pool_by_test(columns, options, metric)).result
    _, result = yield from pool_means(_get_means(columns, options, metric), options)
    return _label_means(result, columns, options, metric)


def compute_explanation(columns: RecordColumns, options: PoolingOptions) -> Rounds[Explanation]:
    """Explain the result of `compute_result`. The caller fills in `most_shared_evidence`."""
    metric = _choose_metric(options, columns)
    if result := (yield from _report_no_estimate(columns, options, metric)):
        return Explanation(
            result=result,
            variance_shares=None,
            most_shared_evidence=[],
            branch_count=0,
            branches=[],
            influential_records=[],
            recommendations=[],
        )
    if _is_scored(columns):
        pooled = yield from _pool_by_test(columns, options, metric)
        explanation = yield from explain_scores(pooled)
        result = explanation.result
    else:
        means = _get_means(columns, options, metric)
        explanation = yield from explain_means(means, options)
        result = _label_means(explanation.result, columns, options, metric)
    references = compute_reference_intervals(result)
    return msgspec.structs.replace(explanation, result=result, reference_intervals=references)


def check_metric(result: Result, message_prefix: str = "") -> None:
    """Raise `InvalidRequestError` if `result` has records but no metric to estimate."""
    if not result.record_count or result.estimate is not None:
        return
    if "ambiguous_metric" in result.warnings:
        message = (
            f"metric is required, because {result.unscored_record_count} records have only a mean "
            f"and the others have several metrics"
        )
    elif result.unscored_record_count:
        message = (
            f"metric must have a score in every record that has scores, because some records have "
            f"only a mean, got {result.metric!r}"
        )
    elif result.metrics:
        message = f"metric must be one of {list(result.metrics)}, got {result.metric!r}"
    else:
        message = f"metric {result.metric!r} has no estimate, because every score is null"
    raise InvalidRequestError(message_prefix + message, field="metric")


def needs_union(a: RecordColumns, b: RecordColumns) -> bool:
    """Return whether `compute_comparison` queries the union of the runs."""
    return not (_is_scored(a) and _is_scored(b))


def compute_comparison(
    a: RecordColumns, b: RecordColumns, union: RecordColumns | None, options: PoolingOptions
) -> Rounds[Comparison]:
    """Return run `a` minus run `b`, from the answers of a `PairSnapshot`.

    Raises:
        InvalidRecordError: A run has no records.
        InvalidRequestError: As for `compute_result`, or the runs have no one metric to compare.
    """
    for name, columns in (("records_a", a), ("records_b", b)):
        if not len(columns.estimates):
            raise InvalidRecordError(f"{name} must hold at least one record, got none")
    runs = [union] if union and needs_union(a, b) else [a, b]
    metric = _choose_metric(options, *runs)
    for side, run in enumerate(runs):
        if result := (yield from route_queries(side, _report_no_estimate(run, options, metric))):
            check_metric(result, f"side {'AB'[side]} of the comparison: ")
    if not needs_union(a, b):
        pooled = yield from gather_rounds(
            route_queries(side, _pool_by_test(run, options.select_side(side), metric))
            for side, run in enumerate((a, b))
        )
        comparison = yield from compare_scores(*pooled)
        comparison = yield from mark_informative_subsets(comparison, *(item.run for item in pooled))
        return (yield from add_missing_differences(comparison, *pooled))
    assert union
    means_union, means_a, means_b = (_get_means(item, options, metric) for item in (union, a, b))
    comparison = yield from compute_mean_comparison(means_a, means_b, means_union, options)
    return msgspec.structs.replace(
        comparison,
        a=_label_means(comparison.a, a, options, metric),
        b=_label_means(comparison.b, b, options, metric),
    )


def _is_scored(columns: RecordColumns) -> bool:
    return not columns.metrics.unscored_record_count


def _choose_metric(options: PoolingOptions, *runs: RecordColumns) -> str:
    """Return `options.metric`, or else the default among the metrics that are about as common.

    A few records with a further metric therefore cannot take the headline.
    """
    counts = [columns.metrics.attempted_test_counts for columns in runs]
    if options.metric is not None or not counts[0]:
        return options.metric or DEFAULT_METRIC
    common = {name: min(run.get(name, 0) for run in counts) for name in counts[0]}
    if not (largest_count := max(common.values())):
        names = [sorted(run) for run in counts]
        message = f"the runs must have a common metric, got {names[0]} and {names[1]}"
        raise InvalidRequestError(message, field="metric")
    return select_default_metric([name for name in common if 2 * common[name] > largest_count])


def _is_ambiguous(columns: RecordColumns, options: PoolingOptions, metric: str) -> bool:
    has_several = len(columns.metrics.attempted_test_counts) > 1
    return has_several and options.metric is None and metric != DEFAULT_METRIC


def _report_no_estimate(
    columns: RecordColumns, options: PoolingOptions, metric: str
) -> Rounds[Result | None]:
    """Return a result without an estimate if there are no records, or `metric` cannot be pooled.

    Pooling by test needs some score in the metric. Pooling means needs one in every scored record,
    and no doubt about the metric of the other records, whose means name none.
    """
    if not len(columns.estimates):
        return build_empty_result(columns)
    column = columns.metrics.by_name.get(metric)
    unscored_count = columns.metrics.unscored_record_count
    required_count = len(columns.estimates) - unscored_count if unscored_count else 1
    is_ambiguous = unscored_count and _is_ambiguous(columns, options, metric)
    if not is_ambiguous and (len(column.positions) if column else 0) >= required_count:
        return None
    result = msgspec.structs.replace(
        build_empty_result(columns),
        method=METHOD_VERSION if unscored_count else SCORE_METHOD_VERSION,
        metric=None if is_ambiguous else metric,
        warnings=("ambiguous_metric" if is_ambiguous else "missing_metric",),
        unscored_record_count=unscored_count,
    )
    if not is_ambiguous and metric in columns.metrics.attempted_test_counts:
        missing = MissingScores(count=columns.metrics.count_missing_scores(metric))
        result = msgspec.structs.replace(result, missing_scores=missing)
    if not unscored_count and (names := list(columns.metrics.by_name)):
        other = yield from pool_scores(columns, options, names[0])
        result = msgspec.structs.replace(result, metrics=other.result.metrics)
    return result


def _pool_by_test(
    columns: RecordColumns, options: PoolingOptions, metric: str
) -> Rounds[BoundedRun]:
    pooled = yield from add_missing_scores((yield from pool_scores(columns, options, metric)))
    result = pooled.result
    layout = describe_scored_workers(pooled) if columns.needs_worker_layout else None
    warnings = result.warnings
    if _is_ambiguous(columns, options, metric):
        warnings += ("ambiguous_metric",)
    result = msgspec.structs.replace(
        result, warnings=warnings, worker_layout=layout, fork_layout=describe_forks(pooled)
    )
    return replace(pooled, result=result)


def _get_means(columns: RecordColumns, options: PoolingOptions, metric: str) -> RecordColumns:
    """Return `columns`, with the estimate of each scored record taken from `metric`."""
    if options.where:
        raise InvalidRequestError(
            f"where needs scores in every record, got {options.where} for "
            f"{columns.metrics.unscored_record_count} records without scores",
            field="where",
        )
    _check_score_range(columns, options)
    column = columns.metrics.by_name.get(metric)
    if column is None or (options.metric is None and not column.has_unequal_repeats):
        return columns
    lowest, highest = options.get_score_range(metric) or (0.0, 0.0)
    estimates, precisions = columns.estimates.copy(), columns.precisions.copy()
    sample_counts = columns.sample_counts.copy()
    # A test's first score is unbiased under any stopping rule, and the mean of its repeats is not.
    first_only = column.has_unequal_repeats
    estimates[column.positions] = column.compute_estimates(first_only)
    precisions[column.positions] = column.compute_precisions(highest - lowest, first_only)
    sample_counts[column.positions] = column.test_counts
    return replace(columns, estimates=estimates, precisions=precisions, sample_counts=sample_counts)


def _check_score_range(columns: RecordColumns, options: PoolingOptions) -> None:
    """Raise `InvalidRequestError` unless `score_range` holds every score and every mean."""
    if not options.score_range:
        return
    for metric, column in columns.metrics.by_name.items():
        choose_scale(metric, column, options)
    bounds = get_estimate_range(options.score_range, options.metric)
    means = columns.estimates[columns.metrics.test_counts == 0]
    if bounds and ((means < bounds[0]) | (means > bounds[1])).any():
        raise InvalidRequestError(
            f"score_range must hold the records' estimates, from {means.min()} to {means.max()}, "
            f"got {list(bounds)}",
            field="score_range",
        )


def _label_means(
    result: Result, columns: RecordColumns, options: PoolingOptions, metric: str
) -> Result:
    warnings = result.warnings
    if options.cluster_by not in (None, NO_CLUSTERS):
        warnings += ("missing_cluster_tag",)
    if (column := columns.metrics.by_name.get(metric)) and column.has_unequal_repeats:
        warnings += ("unequal_repeats",)
    # A mean that names more tests than it has samples gives no score to the others, unless
    # every record is one sample, such as an episode that must pass all of its tests.
    excess_counts = columns.view_sizes[KIND_MASKS["test_case"]] - columns.sample_counts
    missing_count = columns.metrics.count_missing_scores(metric)
    if columns.sample_counts.max() > 1:
        missing_count += int(excess_counts[columns.metrics.test_counts == 0].clip(min=0).sum())
    return msgspec.structs.replace(
        result,
        warnings=warnings,
        unscored_record_count=columns.metrics.unscored_record_count,
        missing_scores=MissingScores(count=missing_count) if missing_count else None,
    )
