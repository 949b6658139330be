"""The entry points of pooling, as rounds of queries. They choose the method.

Records that all have scores are pooled by test (`scores`), and any others as means (`means`).
"""

from dataclasses import replace

import msgspec

from forkline.errors import InvalidRecordError, InvalidRequestError
from forkline.pooling.empty_result import build_empty_result
from forkline.pooling.means.explanation import explain_means
from forkline.pooling.means.mean_comparison import compute_mean_comparison
from forkline.pooling.means.statistics import pool_means
from forkline.pooling.queries import RecordColumns, Rounds, gather_rounds, route_queries
from forkline.pooling.reference_intervals import compute_reference_intervals
from forkline.pooling.scores.score_comparison import compare_scores, pair_runs
from forkline.pooling.scores.score_design import add_design
from forkline.pooling.scores.score_explanation import explain_scores
from forkline.pooling.scores.score_scale import choose_scale
from forkline.pooling.scores.scored_run import (
    PooledRun,
    ScoredRun,
    design_run,
    pool_metrics,
    pool_scores,
)
from forkline.pooling.scores.strata import find_weight_error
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
    run = yield from _design_scored_run(columns, options, metric)
    if result := (yield from _report_no_estimate(columns, options, metric, run)):
        return result
    if run:
        return (yield from _pool_by_test(run)).result
    _, result = yield from pool_means(_get_means(columns, options, metric), options)
    return _label_means(result, columns, options, metric)


def compute_explanation(columns: RecordColumns, options: PoolingOptions) -> Rounds[Explanation]:
    """Explain the result of `compute_result`. The caller fills in `most_shared_evidence`."""
    metric = _choose_metric(options, columns)
    run = yield from _design_scored_run(columns, options, metric)
    if result := (yield from _report_no_estimate(columns, options, metric, run)):
        return Explanation(
            result=result,
            variance_shares=None,
            most_shared_evidence=[],
            branch_count=0,
            branches=[],
            influential_records=[],
            recommendations=[],
        )
    if run:
        pooled = yield from _pool_by_test(run)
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
    if result.weight_error:
        field = result.weight_error.partition(" ")[0]
        raise InvalidRequestError(message_prefix + result.weight_error, field=field)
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
    if not needs_union(a, b):
        return (yield from _compare_by_test(a, b, options))
    assert union
    metric = _choose_metric(options, union)
    if result := (yield from _report_no_estimate(union, options, metric, None)):
        check_metric(result, "side A of the comparison: ")
    means_union, means_a, means_b = (_get_means(item, options, metric) for item in (union, a, b))
    comparison = yield from compute_mean_comparison(means_a, means_b, means_union, options)
    return msgspec.structs.replace(
        comparison,
        a=_label_means(comparison.a, a, options, metric),
        b=_label_means(comparison.b, b, options, metric),
    )


def _compare_by_test(
    a: RecordColumns, b: RecordColumns, options: PoolingOptions
) -> Rounds[Comparison]:
    metric = _choose_metric(options, a, b)
    runs = yield from gather_rounds(
        route_queries(side, design_run(columns, options.select_side(side), metric))
        for side, columns in enumerate((a, b))
    )
    for side, run in enumerate(runs):
        rounds = _report_no_estimate(run.columns, run.options, metric, run)
        if result := (yield from route_queries(side, rounds)):
            check_metric(result, f"side {'AB'[side]} of the comparison: ")
    sides = map(_pool_by_test, pair_runs(*runs))
    return (
        yield from compare_scores(*(yield from gather_rounds(map(route_queries, (0, 1), sides))))
    )


def _design_scored_run(
    columns: RecordColumns, options: PoolingOptions, metric: str
) -> Rounds[ScoredRun | None]:
    """Return None unless `columns` has records, and all of them have scores."""
    if not (len(columns.estimates) and _is_scored(columns)):
        return None
    return (yield from design_run(columns, options, metric))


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
    columns: RecordColumns, options: PoolingOptions, metric: str, run: ScoredRun | None
) -> Rounds[Result | None]:
    """Return a result without an estimate if there are no records, or `metric` cannot be pooled.

    Pooling by test needs some score in the metric. Pooling means needs one in every scored record,
    and no doubt about the metric of the other records, whose means name none.
    """
    if not len(columns.estimates):
        return build_empty_result(columns)
    column = columns.metrics.by_name.get(metric)
    unscored_count = columns.metrics.unscored_record_count
    scored_count = len(column.positions) if column else 0
    has_scores = (
        metric in run.designs if run else scored_count + unscored_count == len(columns.estimates)
    )
    is_ambiguous = unscored_count and _is_ambiguous(columns, options, metric)
    if has_scores and not is_ambiguous:
        return (yield from _report_invalid_weights(columns, options, metric, run))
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
    if run:
        metrics = yield from pool_metrics(run)
        summaries = {name: metrics[name].build_summary() for name in sorted(metrics)}
        result = msgspec.structs.replace(result, metrics=summaries)
    return result


def _report_invalid_weights(
    columns: RecordColumns, options: PoolingOptions, metric: str, run: ScoredRun | None
) -> Rounds[Result | None]:
    """Return a result without an estimate if the tests cannot have their declared weights."""
    error = None
    if run:
        error = yield from find_weight_error(run.designs[metric].sample)
    elif tag := options.stratify_by or options.weight_by:
        error = (
            f"{'stratify_by' if options.stratify_by else 'weight_by'} needs scores in every record,"
            f" got {tag!r} for {columns.metrics.unscored_record_count} records without scores"
        )
    if not error:
        return None
    return msgspec.structs.replace(
        build_empty_result(columns),
        method=SCORE_METHOD_VERSION if run else METHOD_VERSION,
        metric=metric,
        warnings=("invalid_weights",),
        weight_error=error,
        unscored_record_count=columns.metrics.unscored_record_count,
    )


def _pool_by_test(run: ScoredRun) -> Rounds[PooledRun]:
    columns, pooled = run.columns, (yield from pool_scores(run))
    result = yield from add_design(pooled)
    warnings = result.warnings
    if _is_ambiguous(columns, run.options, run.metric):
        warnings += ("ambiguous_metric",)
    result = msgspec.structs.replace(result, warnings=warnings)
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
