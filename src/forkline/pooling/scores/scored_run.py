"""Pools a run whose records all have scores, and builds its `Result`."""

import math
from collections.abc import Callable, Hashable, Iterable, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import get_args

import msgspec

from forkline.errors import InvalidRequestError
from forkline.pooling.design.executions import resolve_declarations
from forkline.pooling.design.strata import find_weight_error
from forkline.pooling.design.tag_clusters import ClusterTags
from forkline.pooling.queries.evidence_queries import (
    RecordColumns,
    Rounds,
    RoundsCache,
    T,
    gather_rounds,
)
from forkline.pooling.queries.score_queries import (
    MISSING_COUNT_SCALE,
    MissingCountsQuery,
    TagConflictsQuery,
)
from forkline.pooling.scores.branch_effects import (
    has_informative_branch_size,
    has_only_uneven_weights,
)
from forkline.pooling.scores.covered_fits import CoveredFit, cover_samples
from forkline.pooling.scores.fit_statistics import (
    FitStatistics,
    compute_statistics,
)
from forkline.pooling.scores.fitting import Detail
from forkline.pooling.scores.metric_design import MetricDesign, find_design
from forkline.pooling.scores.pass_rates import list_pass_rates
from forkline.pooling.scores.sample_sums import compute_sample_mean
from forkline.pooling.scores.score_design import add_design
from forkline.pooling.scores.score_fit import ScoreFit
from forkline.pooling.structure.empty_result import build_empty_result
from forkline.records.record_layout import DEFAULT_METRIC
from forkline.records.record_limits import MAX_METRICS_PER_RECORD, MAX_REPEATS
from forkline.results import (
    NO_CLUSTERS,
    SCORE_METHOD_VERSION,
    MetricSummary,
    MissingScores,
    Result,
    ResultWarning,
)
from forkline.schema import PoolingOptions

# Over the metrics that share their rounds. The root and the partitions hold the arrays of them all.
_MAX_GATHERED_RECORD_COUNT, _MAX_GATHERED_SCORE_COUNT = 2**18, 2**20
_MAX_KEPT_FIT_COUNT = 8  # With more metrics, a summary fits them again.
# In a `RoundsCache`. These values have arrays by record.
_DECLARATIONS_WEIGHT, _POOLED_RUN_WEIGHT, _FIT_WEIGHT = 256, 96, 8


@dataclass(frozen=True)
class ScoredRun:
    """A record set and the design of each metric that has a score. `metric` is the headline."""

    columns: RecordColumns
    options: PoolingOptions
    metric: str
    designs: dict[str, MetricDesign]  # `metric` is last, so that its tables stay cached


@dataclass(frozen=True)
class PooledMetric:
    """One metric on the tests that match the options."""

    design: MetricDesign
    summary: MetricSummary
    lacks_scores: bool
    # Those that are kept: of the reported scores, and of the designs of `impute_range_ends`.
    fits: Sequence[ScoreFit] = ()
    # The ends of the range for which the first repeats of unequal lists give the further estimate.
    first_repeat_ends: Sequence[float] = ()

    def impute_range_ends(self) -> list[MetricDesign]:
        """Return the designs with the missing scores at each end of the range, if any."""
        ends = self.design.scale.bounds if self.lacks_scores else None
        return [
            (
                self.design.omit_later_repeats() if end in self.first_repeat_ends else self.design
            ).impute_scores(end)
            for end in ends or ()
        ]


@dataclass(frozen=True)
class PooledRun:
    """A run, its metrics and its result."""

    run: ScoredRun
    metrics: dict[str, PooledMetric]
    tags: ClusterTags
    covered: CoveredFit  # of the headline
    statistics: FitStatistics
    result: Result

    @property
    def headline(self) -> PooledMetric:
        return self.metrics[self.run.metric]


def design_run(columns: RecordColumns, options: PoolingOptions, metric: str) -> Rounds[ScoredRun]:
    """Find the design of `metric`, and of the other metrics that a result reports.

    Raises:
        InvalidRequestError: A score is outside `score_range`.
    """
    # A cached value that referred to its cache would form a reference cycle.
    cache, name = columns.cache, ("columns", columns.needs_worker_layout)
    columns = cache.get(name) or cache.put(name, replace(columns, cache=RoundsCache()))
    if not (records := cache.get(key := ("declarations", options.branch_depth))):
        records = resolve_declarations(columns.with_placeholders or columns, options.branch_depth)
        cache.put(key, records, _DECLARATIONS_WEIGHT)
    scored, names = records.columns.metrics.by_name, sorted(columns.metrics.attempted_test_counts)
    others = [name for name in names if name != metric and name in scored]
    # A declared missing score must not turn a misspelled metric into a constant. A bare null names
    # the default metric, but stands for the metrics that have scores.
    is_named = metric in columns.metrics.attempted_test_counts and metric != DEFAULT_METRIC
    is_known = is_named or not others or metric in scored
    names = others[: MAX_METRICS_PER_RECORD - 1] + [metric] * is_known
    designs = yield from map_metrics(partial(find_design, records, options, cache), names, columns)
    return ScoredRun(columns, options, metric, designs)


def map_metrics(
    function: Callable[[str], Rounds[T | None]], names: Iterable[str], columns: RecordColumns
) -> Rounds[dict[str, T]]:
    """Return the values of `function` that are not None. Metrics of a small run share rounds.

    The first metric precedes the others, which then find what it has cached.
    """
    names = list(names)
    values = yield from gather_rounds(map(function, names[:1]))
    size = min(
        _MAX_GATHERED_RECORD_COUNT // len(columns.estimates),
        _MAX_GATHERED_SCORE_COUNT // int(columns.metrics.test_counts.sum()),
    )
    for start in range(1, len(names), size := max(1, size)):
        values += yield from gather_rounds(map(function, names[start : start + size]))
    return {name: value for name, value in zip(names, values, strict=True) if value is not None}


def pool_metrics(
    run: ScoredRun, names: Iterable[str], cache: RoundsCache, fit: ScoreFit | None = None
) -> Rounds[dict[str, PooledMetric]]:
    """Pool each of the metrics `names` in which a test that matches `where` has a score.

    `fit` is that of the only one, if known.
    """
    keeps_fit = len(run.designs) <= _MAX_KEPT_FIT_COUNT

    def pool_metric(name: str) -> Rounds[PooledMetric | None]:
        design, key = run.designs[name], (_build_key(run.designs[name]), keeps_fit)
        rounds = _summarize_metric(design, run.metric, fit, keeps_fit, cache)
        fields = yield from cache.get_or_run(key, rounds, _FIT_WEIGHT if keeps_fit else 1)
        return PooledMetric(design, *fields) if fields else None

    return map_metrics(pool_metric, names, run.columns)


def pool_scores(run: ScoredRun, cache: RoundsCache) -> Rounds[PooledRun]:
    """Pool each metric of `run`, which must have a design for its `metric`.

    Raises:
        InvalidRequestError: No test matches `where`.
    """
    if run.options.where:  # The many slices must not evict the whole run.
        return _pool_run(run, RoundsCache())
    return cache.get_or_run(build_run_key(run), _pool_run(run, cache), _POOLED_RUN_WEIGHT)


def build_run_key(run: ScoredRun) -> Hashable:
    """Identify all options that affect the fits of `run`."""
    return run.columns.needs_worker_layout, *map(_build_key, run.designs.values())


def _build_key(design: MetricDesign) -> Hashable:
    """Identify all options that affect the fits of `design`."""
    options = msgspec.structs.replace(
        design.options, metric=None, changed_test_offset=0, changed_test_limit=0
    )
    return design.scores.metric, repr(options), design.scale, design.selected.planned_selection


def _summarize_metric(
    design: MetricDesign, headline: str, fit: ScoreFit | None, keeps_fit: bool, cache: RoundsCache
) -> Rounds[tuple[MetricSummary, bool, list[ScoreFit], list[float]] | None]:
    """Return the last four fields of a `PooledMetric`. Invalid weights give no missing share."""
    if not fit:
        tags = yield from design.find_cluster_tags()
        [covered] = yield from cover_samples(design, [design.sample], ClusterTags(tags.drawn))
        if not covered:
            return None
        fit = covered.fit
    share, lacks_scores = None, False
    if design.selected.may_lack_scores:
        sample = design.planned_sample.reselect(
            repeat_limit=MAX_REPEATS, imputed_score=1.0, is_indicator=True
        )
        metrics = design.scores.columns.metrics
        attempts = metrics.identify_attempts(sample.metric)
        if attempts == metrics.identify_attempts(headline):  # Its imputed fits need its tables.
            sample = msgspec.structs.replace(sample, metric=headline)
        key = "share", attempts, sample.grouping.cache_key, repr((sample.where, sample.weights))
        share = yield from cache.get_or_run(key, compute_sample_mean(sample))
        if not (lacks_scores := share > 0) or (yield from find_weight_error(sample)):
            share = None
    fields = msgspec.structs.asdict(fit.build_summary())
    summary = MetricSummary(
        **fields,
        score_model=design.scale.model,
        missing_share=share,
        has_unreported_tests=design.selected.has_unreported_tests(),
    )
    ends = (yield from _find_first_repeat_ends(design)) if share else []
    return summary, lacks_scores, [fit] * keeps_fit, ends


def _find_first_repeat_ends(design: MetricDesign) -> Rounds[list[float]]:
    """Return `PooledMetric.first_repeat_ends`.

    Either the short lists omit planned repeats, or the long ones have retries, which may score
    differently from first attempts. Each end takes the case that moves the estimate further.
    """
    bounds, ends = design.scale.bounds, []
    if not bounds or design.selected.repeat_limit >= design.scores.traits.max_repeat_count:
        return []
    for sign, end in zip((-1, 1), bounds, strict=True):
        first_mean, whole_mean = yield from gather_rounds(
            compute_sample_mean(item.planned_sample.reselect(imputed_score=end))
            for item in (design.omit_later_repeats(), design)
        )
        ends += [end] * (sign * (first_mean - whole_mean) > 0)
    return ends


def _measure_missing_scores(pooled: PooledMetric) -> Rounds[MissingScores | None]:
    if not pooled.lacks_scores:
        return None
    estimate, (lowest, highest) = (
        pooled.summary.estimate,
        pooled.design.scores.traits.observed_range,
    )
    sample = pooled.design.planned_sample.reselect(repeat_limit=MAX_REPEATS, imputed_score=estimate)
    [counts] = yield [MissingCountsQuery(sample)]
    count, test_count = max(1, math.ceil(int(counts[0]) / MISSING_COUNT_SCALE)), int(counts[1])
    if not (share := pooled.summary.missing_share):
        return MissingScores(count=count, test_count=test_count)
    mean = yield from compute_sample_mean(sample)
    present_mean = estimate + (mean - estimate) / (1 - share) if share < 1 else estimate
    return MissingScores(
        count=count,
        test_count=test_count,
        share=share,
        present_mean=min(max(present_mean, lowest), highest),
    )


def _count_scored_nulls(design: MetricDesign) -> Rounds[int]:
    """A number as `missing_score` leaves no `missing_scores`, which would hide a failed harness."""
    scores = design.scores
    if scores.selection.null_score is None:
        return 0
    if not scores.columns.metrics.count_missing_scores(scores.metric):
        return 0
    sample = design.planned_sample.reselect(
        null_score=None, imputed_score=0.0, max_attempt_count=0, omits_reruns=False
    )
    [counts] = yield [MissingCountsQuery(sample)]
    return math.ceil(int(counts[0]) / MISSING_COUNT_SCALE)


def _pool_run(run: ScoredRun, cache: RoundsCache) -> Rounds[PooledRun]:
    options, design, detail = run.options, run.designs[run.metric], Detail.BRANCH_EFFECTS
    metrics = yield from pool_metrics(run, [*run.designs][:-1], cache)
    tags = yield from design.find_cluster_tags()
    [covered] = yield from cover_samples(design, [design.sample], tags, detail)
    if not covered:
        raise InvalidRequestError(
            f"where must match the tags of a test that has metric {run.metric!r}, "
            f"got {options.where}"
        )
    metrics |= yield from pool_metrics(run, [run.metric], cache, covered.fit)
    headline = metrics[run.metric]
    missing_scores = yield from _measure_missing_scores(headline)
    conflict_count = 0
    if used_tags := sorted(
        filter(None, {*options.where, options.cluster_by, options.stratify_by, options.weight_by})
    ):
        [conflict_count] = yield [TagConflictsQuery(used_tags)]
    designs = headline.impute_range_ends()
    rows = yield from gather_rounds(
        cover_samples(item, [item.sample], tags, detail, [covered]) for item in designs
    )
    imputed_fits = [item for [item] in rows if item]
    rated_runs = [(design, covered)]
    if not options.omits_missing(run.metric, headline.summary.missing_share):
        rated_runs += zip(designs, imputed_fits, strict=False)
    pass_rates = yield from list_pass_rates(rated_runs)
    fit, counts = covered.fit, build_empty_result(run.columns)
    statistics = compute_statistics(fit)
    warnings = _list_warnings(design, covered, statistics, imputed_fits)
    if "informative_branch_size" in warnings and (
        yield from has_only_uneven_weights([item.fit for item in imputed_fits or [covered]])
    ):
        warnings = tuple(item for item in warnings if item != "informative_branch_size")
    result = msgspec.structs.replace(
        counts,
        method=SCORE_METHOD_VERSION,
        null_score_count=(yield from _count_scored_nulls(design)),
        estimate=fit.estimate,
        estimate_range=covered.estimate_range,
        interval=fit.interval,
        evidence_interval=fit.evidence_interval,
        floor_interval=fit.floor_interval,
        distribution_free_interval=fit.distribution_free_interval,
        new_values_interval=covered.new_values_interval,
        fixed_tags=tags.fixed_value_counts,
        fixed_tag_sizes=tags.fixed_sizes,
        disagreement=statistics.disagreement,
        naive=statistics.naive,
        distinct_evidence=statistics.distinct_evidence,
        effective_workers=counts.worker_count * statistics.variance_shares.sampling,
        limiting_factor=statistics.limiting_factor,
        score_model=fit.scale.model,
        score_range=fit.scale.bounds,
        warnings=warnings,
        missing_scores=missing_scores,
        filled_estimates=tuple(item.build_filled_estimate() for item in imputed_fits),
        worker_effects_interval=fit.interval if "possible_worker_effects" in warnings else None,
        metric=run.metric,
        where=dict(sorted(options.where.items())),
        metrics={name: metrics[name].summary for name in sorted(metrics)},
        repeated_pass_rates=pass_rates,
        cluster_count=None if options.cluster_by is None else statistics.cluster_count,
        tag_conflict_count=conflict_count,
        undeclared_cluster_tag=covered.cluster_tag,
    )
    fits = [item.fit for item in (covered, *imputed_fits)]
    metrics[run.metric] = replace(headline, fits=fits)
    result = yield from add_design(result, run.columns, design, fits)
    return PooledRun(run, metrics, tags, covered, statistics, result)


def _list_warnings(
    design: MetricDesign,
    covered: CoveredFit,
    statistics: FitStatistics,
    imputed_fits: list[CoveredFit],
) -> tuple[ResultWarning, ...]:
    has_clusters = design.options.cluster_by not in (None, NO_CLUSTERS)
    repeat_limit = design.selected.repeat_limit
    conditions: dict[ResultWarning, object] = dict.fromkeys(statistics.warnings, True)
    conditions["missing_cluster_tag"] = covered.cluster_tag or (
        has_clusters and statistics.unclustered_test_count
    )
    if imputed_fits:  # Nulls shrink the forks that fail, but a gate imputes them.
        conditions["informative_branch_size"] = any(
            has_informative_branch_size(item.fit) for item in imputed_fits
        )
    conditions["unequal_repeats"] = repeat_limit < design.scores.traits.max_repeat_count
    conditions["undeclared_trials"] = covered.depends_on_retries
    return tuple(warning for warning in get_args(ResultWarning) if conditions.get(warning))
