"""The entry points of pooling, as rounds of queries. They choose the method.

Records that all have scores are pooled by test (`scores`), and any others as means (`means`).
"""

from dataclasses import replace

import msgspec
import numpy as np

from forkline.errors import InvalidRecordError, InvalidRequestError
from forkline.gates.refusals import check_metric
from forkline.pooling.design.mean_clusters import add_cluster_margins, add_per_test_shift
from forkline.pooling.design.score_scale import choose_scale
from forkline.pooling.design.strata import find_weight_error
from forkline.pooling.means.explanation import explain_means
from forkline.pooling.means.imputation import ReportedMeans
from forkline.pooling.means.mean_comparison import compare_means
from forkline.pooling.means.mean_run import MeanRun, pool_means
from forkline.pooling.numerics.reference_intervals import compute_reference_intervals
from forkline.pooling.paired.run_summary import (
    IndexRequiredError,
    RunSummary,
    depends_on_other_run,
    summarize_run,
)
from forkline.pooling.paired.score_comparison import compare_scores, pair_runs, rank_tied_records
from forkline.pooling.queries.evidence_queries import (
    RecordColumns,
    Rounds,
    RoundsCache,
    gather_rounds,
    route_queries,
)
from forkline.pooling.scores.score_explanation import explain_scores
from forkline.pooling.scores.scored_run import (
    PooledRun,
    ScoredRun,
    build_run_key,
    design_run,
    pool_metrics,
    pool_scores,
)
from forkline.pooling.structure.attempt_counts import count_mean_attempts, list_attempted_rows
from forkline.pooling.structure.empty_result import build_empty_result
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
    ResultWarning,
)
from forkline.schema import PoolingOptions

_SUMMARY_WEIGHT = 64  # in a `RoundsCache`; its matrices' sources have arrays by record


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
        return (yield from _pool_by_test(run, columns)).result
    return (yield from _pool_as_means(columns, options, metric)).result


def compute_explanation(columns: RecordColumns, options: PoolingOptions) -> Rounds[Explanation]:
    """Explain the result of `compute_result`. The caller fills in `most_shared_evidence`."""
    metric = _choose_metric(options, columns)
    run = yield from _design_scored_run(columns, options, metric)
    if result := (yield from _report_no_estimate(columns, options, metric, run)):
        return _explain_no_estimate(result)
    if run:
        pooled = yield from _pool_by_test(run, columns)
        explanation = yield from explain_scores(pooled)
    else:
        means = yield from _pool_as_means(columns, options, metric)
        if means.result.estimate is None:
            return _explain_no_estimate(means.result)
        explanation = yield from explain_means(means, options)
    references = compute_reference_intervals(explanation.result)
    return msgspec.structs.replace(explanation, reference_intervals=references)


def _explain_no_estimate(result: Result) -> Explanation:
    return Explanation(
        result=result,
        variance_shares=None,
        most_shared_evidence=[],
        branch_count=0,
        branches=[],
        influential_records=[],
        recommendations=[],
    )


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
    for side, columns in enumerate((a, b)):
        if not (columns.metrics.unscored_record_count or metric in columns.metrics.by_name):
            result = msgspec.structs.replace(build_empty_result(columns), metric=metric)
            check_metric(result, f"side {'AB'[side]} of the comparison: ")
    runs = yield from gather_rounds(
        route_queries(side, _pool_as_means(columns, options.select_side(side), metric))
        for side, columns in enumerate((a, b))
    )
    for side, run in enumerate(runs):
        check_metric(run.result, f"side {'AB'[side]} of the comparison: ")
    comparison = yield from compare_means(runs[0], runs[1], union, options)
    estimates = yield from gather_rounds(
        route_queries(side, _estimate_by_test(columns, options.select_side(side), metric))
        for side, columns in enumerate((a, b))
    )
    return msgspec.structs.replace(comparison, per_test_estimates=estimates)


def _estimate_by_test(
    columns: RecordColumns, options: PoolingOptions, metric: str
) -> Rounds[float | None]:
    """Return the estimate of one side alone, or None unless all of its records have scores."""
    run = yield from _design_scored_run(columns, options, metric)
    if not run or (yield from _report_no_estimate(columns, options, metric, run)):
        return None
    return (yield from _pool_by_test(run, columns)).result.estimate


def compute_summary(columns: RecordColumns, options: PoolingOptions) -> Rounds[RunSummary | None]:
    """Return one run's input to `compare_summaries`, or None if its comparisons need its index.

    `options` are those of `PoolingOptions.select_summary`.
    """
    metric = _choose_metric(options, columns)
    run = yield from _design_scored_run(columns, options, metric)
    if not run or any(map(depends_on_other_run, run.designs.values())):
        return None
    if (yield from _report_no_estimate(columns, options, metric, run)):
        return None
    return (yield from _get_summary((yield from _pool_by_test(run, columns)), columns.cache))


def compare_summaries(a: RunSummary, b: RunSummary, options: PoolingOptions) -> Rounds[Comparison]:
    """Return the value of `compute_comparison`, from the answers of a `MatrixPair`.

    Raises:
        IndexRequiredError: Only `compute_comparison` can compare these runs.
        InvalidRequestError: The runs have no common metric.
    """
    if not a.result.metric == b.result.metric == _choose_metric(options, a, b):
        raise IndexRequiredError
    return (yield from compare_scores(a, b, options))


def _compare_by_test(
    a: RecordColumns, b: RecordColumns, options: PoolingOptions
) -> Rounds[Comparison]:
    metric = _choose_metric(options, a, b)
    runs = yield from gather_rounds(
        route_queries(side, design_run(columns, options.select_summary(side), metric))
        for side, columns in enumerate((a, b))
    )
    for side, run in enumerate(runs):
        rounds = _report_no_estimate(run.columns, run.options, metric, run)
        if result := (yield from route_queries(side, rounds)):
            check_metric(result, f"side {'AB'[side]} of the comparison: ")
    sides = map(_pool_by_test, pair_runs(*runs), (a, b))
    pooled = yield from gather_rounds(map(route_queries, (0, 1), sides))
    ranked, summaries = [], []
    for side, columns in enumerate((a, b)):
        ranked.append((yield from rank_tied_records(pooled[side], pooled[1 - side], side)))
        cache = columns.cache if ranked[side] is pooled[side] else RoundsCache()
        summaries.append(route_queries(side, _get_summary(ranked[side], cache)))
    summary_a, summary_b = yield from gather_rounds(summaries)
    return (yield from compare_scores(summary_a, summary_b, options, ranked))


def _get_summary(pooled: PooledRun, cache: RoundsCache) -> Rounds[RunSummary]:
    key = "summary", build_run_key(pooled.run), pooled.result.warnings
    return cache.get_or_run(key, summarize_run(pooled), _SUMMARY_WEIGHT)


def _design_scored_run(
    columns: RecordColumns, options: PoolingOptions, metric: str
) -> Rounds[ScoredRun | None]:
    """Return None unless `columns` has records, and all of them have scores."""
    if not (len(columns.estimates) and _is_scored(columns)):
        return None
    return (yield from design_run(columns, options, metric))


def _is_scored(columns: RecordColumns) -> bool:
    return not columns.metrics.unscored_record_count


def _choose_metric(options: PoolingOptions, *runs: RecordColumns | RunSummary) -> str:
    """Return `options.metric`, or else the default among the metrics that are about as common.

    A few records with a further metric therefore cannot take the headline.
    """
    counts = [(x if isinstance(x, RunSummary) else x.metrics).attempted_test_counts for x in runs]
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

    Pooling by test needs some score in the metric. Pooling means needs a score or nulls in every
    scored record, and no doubt about the metric of the other records, whose means name none.
    """
    if not len(columns.estimates):
        return build_empty_result(columns)
    column = columns.metrics.by_name.get(metric)
    unscored_count = columns.metrics.unscored_record_count
    scored_count = len(column.positions) if column else 0
    is_attempted = scored_count + unscored_count == len(columns.estimates) or (
        columns.metrics.attempted_test_counts.get(metric) == columns.metrics.test_counts.sum()
    )
    has_scores = metric in run.designs if run else is_attempted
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
        metrics = yield from pool_metrics(run, run.designs, RoundsCache())
        summaries = {name: metrics[name].summary for name in sorted(metrics)}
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


def _pool_by_test(run: ScoredRun, columns: RecordColumns) -> Rounds[PooledRun]:
    pooled = yield from pool_scores(run, columns.cache)
    if not _is_ambiguous(columns, run.options, run.metric):
        return pooled
    warnings = *pooled.result.warnings, "ambiguous_metric"
    return replace(pooled, result=msgspec.structs.replace(pooled.result, warnings=warnings))


def _pool_as_means(columns: RecordColumns, options: PoolingOptions, metric: str) -> Rounds[MeanRun]:
    if options.where:
        raise InvalidRequestError(
            f"where needs scores in every record, got {options.where} for records that are "
            "pooled as means",
            field="where",
        )
    _check_score_range(columns, options)
    column, warnings = columns.metrics.by_name.get(metric), list[ResultWarning]()
    if options.cluster_by not in (None, NO_CLUSTERS):
        warnings.append("missing_cluster_tag")
    # A test's first score is unbiased under any stopping rule, and the mean of its repeats is not.
    is_unequal = column and column.traits.min_repeat_count < column.traits.max_repeat_count
    if first_only := bool(is_unequal and options.repeats != "planned"):
        warnings.append("unequal_repeats")
    reported = _summarize_records(columns, options, metric, first_only)
    run = yield from pool_means(reported, options, metric)
    result = msgspec.structs.replace(run.result, warnings=(*run.result.warnings, *warnings))
    assert result.design
    rows = list_attempted_rows(reported.columns, run.present.subset.rows)
    attempts = yield from count_mean_attempts(columns, rows, column)
    design = msgspec.structs.replace(result.design, attempts=attempts)
    result = msgspec.structs.replace(result, design=design)
    result = yield from add_cluster_margins(result, columns, options, metric)
    result = yield from add_per_test_shift(result, columns, options, metric)
    if not isinstance(options.get_missing_score(metric), str):
        null_count = int(reported.missing_score_counts.sum())
        result = msgspec.structs.replace(result, null_score_count=null_count)
    if not (run.has_known_weights or isinstance(score := options.get_missing_score(metric), str)):
        error = (
            f"missing_score needs the weight of each missing score, got {score:g} for means that "
            "lack some repeats of a test, or that match no roster entry; send only scores"
        )
        result = msgspec.structs.replace(
            build_empty_result(columns), warnings=("invalid_weights",), weight_error=error
        )
    unscored_count = columns.metrics.unscored_record_count
    return replace(
        run, result=msgspec.structs.replace(result, unscored_record_count=unscored_count)
    )


def _summarize_records(
    columns: RecordColumns, options: PoolingOptions, metric: str, first_only: bool
) -> ReportedMeans:
    """Return `columns` as means, with those of the scored records taken from `metric`."""
    metrics, sample_counts = columns.metrics, columns.sample_counts
    # A mean that names more tests than it has samples gives no score to the others, unless
    # every record is one sample, such as an episode that must pass all of its tests.
    missing_counts = (columns.view_sizes[KIND_MASKS["test_case"]] - sample_counts).clip(min=0)
    missing_counts *= (metrics.test_counts == 0) & (sample_counts.max() > 1)
    lacks_repeats = np.zeros(len(sample_counts), np.bool_)
    if not metrics.test_counts.any():
        return ReportedMeans(columns, missing_counts, missing_counts, lacks_repeats)
    estimates, precisions = columns.estimates.copy(), columns.precisions.copy()
    sample_counts = sample_counts * (metrics.test_counts == 0)
    missing_counts += metrics.test_counts
    missing_score_counts = missing_counts.copy()
    if column := metrics.by_name.get(metric):
        rows, (lowest, highest) = column.positions, options.get_score_range(metric) or (0.0, 0.0)
        repeat_counts = column.count_missing_repeats(options.repeats == "planned")
        null_test_counts = column.attempted_test_counts - column.test_counts
        missing_counts[rows] -= column.test_counts
        missing_score_counts[rows] += repeat_counts - column.attempted_test_counts
        list_lengths = 1 if options.repeats == "planned" else column.max_repeat_counts
        lacks_repeats[rows] = repeat_counts > null_test_counts * list_lengths
        sample_counts[rows] = columns.sample_counts[rows]
        if options.metric is not None or first_only:
            estimates[rows] = column.compute_estimates(first_only)
            precisions[rows] = column.compute_precisions(highest - lowest, first_only)
            sample_counts[rows] = column.test_counts
    means = replace(
        columns, estimates=estimates, precisions=precisions, sample_counts=sample_counts
    )
    return ReportedMeans(means, missing_counts, missing_score_counts, lacks_repeats)


def _check_score_range(columns: RecordColumns, options: PoolingOptions) -> None:
    """Raise `InvalidRequestError` unless `score_range` holds every score and every mean."""
    if not options.score_range:
        return
    for metric, column in columns.metrics.by_name.items():
        choose_scale(metric, column.traits, options)
    bounds = get_estimate_range(options.score_range, options.metric)
    means = columns.estimates[columns.metrics.test_counts == 0]
    if bounds and ((means < bounds[0]) | (means > bounds[1])).any():
        raise InvalidRequestError(
            f"score_range must hold the records' estimates, from {means.min()} to {means.max()}, "
            f"got {list(bounds)}",
            field="score_range",
        )
