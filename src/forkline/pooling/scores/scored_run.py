"""Pools a run whose records all have scores, and builds its `Result`."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from functools import partial
from typing import get_args

import msgspec

from forkline.errors import InvalidRequestError
from forkline.pooling.empty_result import build_empty_result
from forkline.pooling.queries import RecordColumns, Rounds, T, gather_rounds
from forkline.pooling.scores.branch_effects import has_informative_branch_size
from forkline.pooling.scores.covered_fits import CoveredFit, cover_samples
from forkline.pooling.scores.executions import resolve_declarations
from forkline.pooling.scores.fit_statistics import (
    FitStatistics,
    compute_statistics,
)
from forkline.pooling.scores.metric_design import MetricDesign, find_design
from forkline.pooling.scores.missing_scores import measure_missing_scores
from forkline.pooling.scores.pass_rates import list_pass_rates
from forkline.pooling.scores.score_queries import TagConflictsQuery
from forkline.pooling.scores.tag_clusters import ClusterTags, find_cluster_tags
from forkline.records.record_layout import DEFAULT_METRIC
from forkline.records.record_limits import MAX_METRICS_PER_RECORD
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
    tags: ClusterTags
    covered: CoveredFit
    missing_scores: MissingScores | None

    def build_summary(self) -> MetricSummary:
        return MetricSummary(
            **msgspec.structs.asdict(self.covered.fit.build_summary()),
            score_model=self.design.scale.model,
            missing_share=self.missing_scores.share if self.missing_scores else None,
        )

    def impute_range_ends(self) -> list[MetricDesign]:
        """Return the designs with the missing scores at each end of the range, if any."""
        ends = self.design.scale.bounds if self.missing_scores else None
        return list(map(self.design.impute_scores, ends or ()))


@dataclass(frozen=True)
class PooledRun:
    """A run, its metrics and its result."""

    run: ScoredRun
    metrics: dict[str, PooledMetric]
    imputed_fits: list[CoveredFit]  # of the designs of `headline.impute_range_ends`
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
    resolved = resolve_declarations(columns.with_placeholders or columns, options.branch_depth)
    others = [name for name in columns.metrics.by_name if name != metric]
    # A declared missing score must not turn a misspelled metric into a constant. A bare null names
    # the default metric, but stands for the metrics that have scores.
    is_named = metric in columns.metrics.attempted_test_counts and metric != DEFAULT_METRIC
    is_known = is_named or not others or metric in columns.metrics.by_name
    names = others[: MAX_METRICS_PER_RECORD - 1] + [metric] * is_known
    designs = yield from map_metrics(partial(find_design, *resolved, options), names, columns)
    return ScoredRun(columns, options, metric, designs)


def map_metrics(
    function: Callable[[str], Rounds[T | None]], names: Iterable[str], columns: RecordColumns
) -> Rounds[dict[str, T]]:
    """Return the values of `function` that are not None. Metrics of a small run share rounds."""
    names, values = list(names), []
    size = min(
        _MAX_GATHERED_RECORD_COUNT // len(columns.estimates),
        _MAX_GATHERED_SCORE_COUNT // int(columns.metrics.test_counts.sum()),
    )
    for start in range(0, len(names), size := max(1, size)):
        values += yield from gather_rounds(map(function, names[start : start + size]))
    return {name: value for name, value in zip(names, values, strict=True) if value is not None}


def pool_metrics(run: ScoredRun) -> Rounds[dict[str, PooledMetric]]:
    """Pool each metric of `run` in which a test that matches `where` has a score."""
    return map_metrics(partial(_pool_metric, run), run.designs, run.columns)


def _pool_metric(run: ScoredRun, metric: str) -> Rounds[PooledMetric | None]:
    design, columns = run.designs[metric], run.columns
    tags = yield from find_cluster_tags(design.sample, run.options, design.column)
    fitted_tags = tags if metric == run.metric else replace(tags, fixed=[])
    [covered] = yield from cover_samples([design], [design.sample], fitted_tags)
    if not covered:
        return None
    missing = None
    has_reruns = design.selected.planned_records.selection.omits_reruns
    if has_reruns or columns.with_placeholders or columns.metrics.count_missing_scores(metric):
        missing = yield from measure_missing_scores(design, covered.fit.estimate)
    return PooledMetric(design, tags, covered, missing)


def pool_scores(run: ScoredRun) -> Rounds[PooledRun]:
    """Pool each metric of `run`, which must have a design for its `metric`.

    Raises:
        InvalidRequestError: No test matches `where`.
    """
    options, metrics = run.options, (yield from pool_metrics(run))
    if not (headline := metrics.get(run.metric)):
        raise InvalidRequestError(
            f"where must match the tags of a test that has metric {run.metric!r}, "
            f"got {options.where}"
        )
    conflict_count = 0
    if used_tags := sorted(
        filter(None, {*options.where, options.cluster_by, options.stratify_by, options.weight_by})
    ):
        [conflict_count] = yield [TagConflictsQuery(used_tags)]
    designs, tags, covered = headline.impute_range_ends(), headline.tags, headline.covered
    rows = yield from gather_rounds(cover_samples([item], [item.sample], tags) for item in designs)
    imputed_fits = [item for [item] in rows if item]
    rated_runs = [(headline.design, covered)]
    missing_share = headline.build_summary().missing_share or 0
    if (
        options.get_missing_score(run.metric) != "random"
        or missing_share > options.get_max_missing_share()
    ):
        rated_runs += zip(designs, imputed_fits, strict=False)
    pass_rates = yield from list_pass_rates(rated_runs, tags)
    fit, counts = covered.fit, build_empty_result(run.columns)
    statistics = compute_statistics(fit)
    warnings = _list_warnings(headline, statistics, imputed_fits)
    result = msgspec.structs.replace(
        counts,
        method=SCORE_METHOD_VERSION,
        estimate=fit.estimate,
        estimate_range=covered.estimate_range,
        interval=fit.interval,
        evidence_interval=fit.evidence_interval,
        floor_interval=fit.floor_interval,
        distribution_free_interval=fit.distribution_free_interval,
        new_values_interval=covered.new_values_interval,
        fixed_tags=tags.fixed_value_counts,
        disagreement=statistics.disagreement,
        naive=statistics.naive,
        distinct_evidence=statistics.distinct_evidence,
        effective_workers=counts.worker_count * statistics.variance_shares.sampling,
        limiting_factor=statistics.limiting_factor,
        score_model=fit.scale.model,
        score_range=fit.scale.bounds,
        warnings=warnings,
        missing_scores=headline.missing_scores,
        filled_estimates=tuple(item.build_filled_estimate() for item in imputed_fits),
        worker_effects_interval=fit.interval if "possible_worker_effects" in warnings else None,
        metric=run.metric,
        where=dict(sorted(options.where.items())),
        metrics={name: metrics[name].build_summary() for name in sorted(metrics)},
        repeated_pass_rates=pass_rates,
        cluster_count=None if options.cluster_by is None else statistics.cluster_count,
        tag_conflict_count=conflict_count,
        undeclared_cluster_tag=covered.cluster_tag,
    )
    return PooledRun(run, metrics, imputed_fits, statistics, result)


def _list_warnings(
    pooled: PooledMetric, statistics: FitStatistics, imputed_fits: list[CoveredFit]
) -> tuple[ResultWarning, ...]:
    design, covered = pooled.design, pooled.covered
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
    conditions["unequal_repeats"] = repeat_limit < design.column.max_repeat_counts.max()
    conditions["undeclared_trials"] = covered.depends_on_retries
    return tuple(warning for warning in get_args(ResultWarning) if conditions.get(warning))
