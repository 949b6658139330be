"""Pools a run whose records all have scores, and builds its `Result`."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import groupby, product
from typing import Any

import msgspec
import numpy as np

from forkline.errors import InvalidRequestError
from forkline.pooling.branch_sizes import is_size_informative
from forkline.pooling.means.statistics import build_empty_result
from forkline.pooling.numerics.arithmetic import compute_critical_value
from forkline.pooling.queries import RecordColumns, Rounds, gather_rounds, route_queries
from forkline.pooling.scores import moment_queries
from forkline.pooling.scores import score_queries as queries
from forkline.pooling.scores.attempt_counts import cover_attempt_rules
from forkline.pooling.scores.context_factors import find_context_factors
from forkline.pooling.scores.copy_readings import (
    find_readings,
    omit_certain_copies,
    restore_chance_ties,
)
from forkline.pooling.scores.factors import Factor, RecordSet, find_lineage_factors, rate_minority
from forkline.pooling.scores.hidden_forks import find_hidden_forks
from forkline.pooling.scores.retry_detection import list_attempt_rules
from forkline.pooling.scores.sample_fit import (
    GroupEffects,
    SampleFit,
    apply_readings,
    count_unclustered_tests,
    cover_alternatives,
    fit_samples,
    sum_record_shares,
)
from forkline.pooling.scores.score_queries import Grouping, KeyedSums, Sample
from forkline.pooling.scores.score_scale import ScoreScale, choose_scale, has_equal_values
from forkline.pooling.scores.tag_clusters import ClusterTags, cover_clusters, find_cluster_tags
from forkline.records.record_limits import MAX_METRICS_PER_RECORD
from forkline.results import (
    NO_CLUSTERS,
    SCORE_METHOD_VERSION,
    Disagreement,
    DistinctEvidence,
    Interval,
    LimitingFactor,
    MetricSummary,
    NaiveEstimate,
    RepeatedPassRate,
    Result,
    ResultWarning,
    VarianceShares,
)
from forkline.schema import PoolingOptions

_MAX_FITTED_RECORD_COUNT = 2**21  # over the fits of a batch; each has arrays by record or by group
_ATTEMPT_COUNTS = (2, 3, 4, 5, 6, 7, 8, 10, 16, 20, 32, 50, 64, 100)
_SHARING_TEST_CONFIDENCE = 0.99
# With fewer degrees of freedom, t is over 1.4 times z at 95%, which doubles the squared width.
_MIN_BRANCH_DEGREES_OF_FREEDOM = 3.9


@dataclass(frozen=True)
class ScoredRun:
    """A record set, its options and its factors. `metric` is the one of the estimate."""

    columns: RecordColumns
    options: PoolingOptions
    metric: str
    # Of each metric: the factors of the run, and then of each reading of its copies and retries.
    factors: dict[str, list[list[Factor]]]
    repeat_limits: dict[str, int]  # of each metric; see `Grouping`
    cluster_tags: dict[str, ClusterTags]  # of each metric; see `tag_clusters.py`

    @property
    def may_have_retries(self) -> bool:
        return any(factors[0].grouping.has_retries for factors in self.factors[self.metric])

    def list_metrics(self) -> list[str]:
        """Return the metrics to report. `metric` is last, so that its table stays cached."""
        others = [name for name in self.columns.metrics.by_name if name != self.metric]
        return [*others[: MAX_METRICS_PER_RECORD - 1], self.metric]

    def get_scale(self, metric: str) -> ScoreScale:
        """Return the score model of `metric`."""
        return choose_scale(metric, self.columns.metrics.by_name[metric], self.options)

    def build_sample(self, metric: str) -> Sample:
        """Return the tests that have `metric` and match the options."""
        grouping, options = self.factors[metric][0][0].grouping, self.options
        sample = Sample(metric, grouping, options.where, options.cluster_by)
        return sample.limit_repeats(self.repeat_limits.get(metric, 0))

    def limit_repeats(self, samples: list[Sample]) -> Rounds[list[Sample]]:
        """Let each of `samples`, slices of one metric, count the repeats that its tests have."""
        if not (samples and self.columns.metrics.by_name[samples[0].metric].has_unequal_repeats):
            return samples
        limits = yield [queries.RepeatLimitQuery(sample) for sample in samples]
        return list(map(Sample.limit_repeats, samples, limits))

    def split_samples(self, samples: list[Sample]) -> list[list[Sample]]:
        """Return `samples` in batches whose fits can be in memory together."""
        fit_count = 1 + len(self.cluster_tags[self.metric].names)
        size = max(1, _MAX_FITTED_RECORD_COUNT // (fit_count * len(self.columns.estimates)))
        return [samples[start : start + size] for start in range(0, len(samples), size)]

    def fit_samples(
        self, samples: Sequence[Sample], confidence: float | None = None
    ) -> Rounds[list[SampleFit | None]]:
        """Fit variants of one `build_sample`, by default at the confidence of the options."""
        metric, count = samples[0].metric if samples else self.metric, len(samples)
        confidence, fits_by_rule = confidence or self.options.confidence, []
        tags = self.cluster_tags[metric]
        samples = [
            *samples,
            *(replace(item, cluster_by=tag) for tag in tags.names for item in samples),
        ]
        for _, rows in groupby(self.factors[metric], lambda row: id(row[0].records.attempt_rule)):
            fits = []
            for factors in rows:
                row = yield from fit_samples(samples, factors, confidence)
                fits.append((yield from gather_rounds(map(_cover_own_factors, row))))
            fits_by_rule.append(list(map(apply_readings, *fits)))
        row = list(map(cover_attempt_rules, *fits_by_rule))
        return [cover_clusters(tags, *row[index::count]) for index in range(count)]


def _cover_own_factors(fit: SampleFit | None) -> Rounds[SampleFit | None]:
    """If a sample lies mostly in one branch of the run, also fit its records as a run."""
    if not fit or (cell_counts := fit.sums.totals.cell_counts).all():
        return fit
    branches, sample, largest = fit.branches.factor, fit.sums.query.sample, np.argmax(cell_counts)
    has_one_record = np.count_nonzero(branches.record_groups == largest) == 1
    if has_one_record or rate_minority(np.arange(len(cell_counts)), cell_counts) == 1:
        return fit
    shares = yield from sum_record_shares(sample, branches)
    records = replace(branches.records, positions=branches.records.positions[shares > 0])
    factors = yield from _list_factors(records, sample.metric, is_smallest=True)
    [own_fit] = yield from fit_samples([sample], factors, fit.confidence)
    return cover_alternatives(fit, own_fit)


@dataclass(frozen=True)
class PooledRun:
    """A run, the fit of its metric and its result."""

    run: ScoredRun
    fit: SampleFit
    shares: VarianceShares
    result: Result


def pool_scores(
    columns: RecordColumns,
    options: PoolingOptions,
    metric: str,
    needs_pass_rates: bool = True,
    outcome_tags: Sequence[str] | None = None,
) -> Rounds[PooledRun]:
    """Pool each metric of `columns`, which must have `metric`.

    `outcome_tags` is as for `find_cluster_tags`.

    Raises:
        InvalidRequestError: No test matches `options.where`, or a score is out of range.
    """
    records = _select_all_records(columns, options)
    run, summaries = ScoredRun(columns, options, metric, {}, {}, {}), {}
    for name in run.list_metrics():
        scale = run.get_scale(name)
        sample = Sample(name, records.tree_factors[0].grouping, options.where, options.cluster_by)
        tasks: list[Rounds[Any]] = [
            _find_factors(records, name, options.cluster_by),
            find_cluster_tags(sample, columns.metrics.by_name[name], outcome_tags),
        ]
        run.factors[name], run.cluster_tags[name] = yield from gather_rounds(tasks)
        if options.where:
            [sample] = yield from run.limit_repeats([run.build_sample(name)])
            run.repeat_limits[name] = sample.grouping.repeat_limit
        [fit] = yield from run.fit_samples([run.build_sample(name)])
        if fit:
            summary = msgspec.structs.asdict(scale.summarize_fit(fit))
            summaries[name] = MetricSummary(**summary, score_model=scale.model)
    if fit is None:
        raise InvalidRequestError(
            f"where must match the tags of a test that has metric {metric!r}, got {options.where}"
        )
    conflict_count = 0
    if used_tags := sorted(filter(None, {*options.where, options.cluster_by})):
        [conflict_count] = yield [queries.TagConflictsQuery(used_tags)]
    pass_rates = (yield from _list_repeated_pass_rates(run, fit)) if needs_pass_rates else ()
    floor, evidence, interval = scale.build_intervals(fit)
    worker_interval = interval if scale.is_widened_by_workers(fit) else None
    totals, shares = fit.sums.totals, _compute_variance_shares(fit, floor, evidence, interval)
    standard_error = _compute_floor_error(fit, floor)
    reuse = totals.worker_test_count / totals.test_count
    weighted_residual = (
        fit.sums.get_test_sum(moment_queries.WORKER_WEIGHTED_SUM) / totals.worker_test_count
    )
    counts = build_empty_result(columns)
    cluster_count = len(totals.cluster_sizes.keys) + count_unclustered_tests(totals)
    warnings = _list_warnings(run, fit, worker_interval)
    cluster_tag = fit.undeclared_cluster_tag if "missing_cluster_tag" in warnings else None
    result = msgspec.structs.replace(
        counts,
        method=SCORE_METHOD_VERSION,
        estimate=scale.clip(fit.mean),
        interval=interval,
        evidence_interval=evidence,
        floor_interval=floor,
        disagreement=_compute_disagreement(fit.branches),
        naive=NaiveEstimate(
            estimate=scale.clip(fit.mean + weighted_residual * fit.unit),
            standard_error=standard_error / math.sqrt(reuse),
        ),
        distinct_evidence=DistinctEvidence(count=totals.test_count, standard_error=standard_error),
        effective_workers=counts.worker_count * shares.sampling,
        limiting_factor=_find_limiting_factor(fit, shares),
        score_model=scale.model,
        score_range=scale.bounds,
        warnings=warnings,
        worker_effects_interval=worker_interval,
        metric=metric,
        where=dict(sorted(options.where.items())),
        metrics=dict(sorted(summaries.items())),
        repeated_pass_rates=pass_rates,
        cluster_count=None if options.cluster_by is None else cluster_count,
        tag_conflict_count=conflict_count,
        undeclared_cluster_tag=cluster_tag,
    )
    return PooledRun(run, fit, shares, result)


def find_compared_factors(a: ScoredRun, b: ScoredRun) -> Rounds[tuple[ScoredRun, ScoredRun]]:
    """Return the runs with readings in which the other run, and no name, orders tied records."""
    runs = replace(a, factors=dict(a.factors)), replace(b, factors=dict(b.factors))
    for side, metric in product((0, 1), sorted(a.factors.keys() & b.factors.keys())):
        run, branches = runs[side], runs[side].factors[metric][0][0]
        if branches.records.has_ranked_by_names(metric):
            own, other = (_select_all_records(x.columns, x.options) for x in (run, runs[1 - side]))
            ranked = yield from own.rank_with_run(other, metric, side)
            rounds = _find_factors(ranked, metric, run.options.cluster_by, branches.grouping)
            run.factors[metric] = yield from route_queries(side, rounds)
    return runs


def _select_all_records(columns: RecordColumns, options: PoolingOptions) -> RecordSet:
    return RecordSet(columns, np.arange(len(columns.estimates)), options.branch_depth)


def _find_factors(
    run: RecordSet, metric: str, cluster_by: str | None, estimate: Grouping | None = None
) -> Rounds[list[list[Factor]]]:
    """Return an element of `ScoredRun.factors`. It does not depend on `where`.

    If `estimate` is set, its attempt rule comes first.
    """
    sample = Sample(metric, run.tree_factors[0].grouping, {}, cluster_by)
    [totals] = yield [moment_queries.TotalsQuery(sample)]
    run_readings, originals = [run], None
    if totals.shared_count:
        run_readings = yield from find_readings(run, metric)
        originals = yield from omit_certain_copies(run, metric, totals.test_count)
    if originals and len(run_readings) == len(run.tree_factors[0].labels) == 1:
        run_readings.append(originals)  # No order separates the clones within one branch.
    rows, rules = [], (yield from list_attempt_rules(run, metric, totals, originals))
    if estimate:
        rules = [*{rule and rule.digest: rule for rule in (estimate.attempt_rule, *rules)}.values()]
    for rule in rules:
        whole, readings = run, run_readings
        if rule:
            whole = replace(run, attempt_rule=rule)
            readings = (yield from find_readings(whole, metric)) if totals.shared_count else [whole]
        min_count = min(len(item.positions) for item in readings)
        for item, forks in zip(readings, find_hidden_forks(whole, readings, metric), strict=True):
            branches, *others = yield from _list_factors(
                item, metric, len(item.positions) == min_count
            )
            rows.append([branches, *forks, *others])
    return rows


def _list_factors(records: RecordSet, metric: str, is_smallest: bool) -> Rounds[list[Factor]]:
    """Worker sizes count only in the smallest reading, without partial copies or retries."""
    context_factors = yield from find_context_factors(records, metric)
    includes_workers = is_smallest and not records.tree_factors[0].grouping.has_retries
    return records.tree_factors + context_factors + find_lineage_factors(records, includes_workers)


def _compute_floor_error(fit: SampleFit, floor: Interval) -> float:
    """Return the standard error of the distinct tests, or less if `floor` implies less."""
    critical_value = compute_critical_value(fit.confidence)
    error = math.sqrt(fit.test_variance) * fit.unit
    if not critical_value:
        return error
    implied_error = (floor.upper - floor.lower) / (2 * critical_value)
    return implied_error if has_equal_values(fit) else min(error, implied_error)


def _compute_variance_shares(fit: SampleFit, *intervals: Interval) -> VarianceShares:
    """Split the squared width by the floor, the evidence interval and the whole interval."""
    widths = np.array([interval.upper - interval.lower for interval in intervals])
    floor_share, evidence_share, _ = np.square(widths / widths[-1]).tolist()
    sampling = floor_share * (fit.sums.test_count / fit.sums.totals.worker_test_count)
    return VarianceShares(
        sampling=sampling,
        shared_evidence=evidence_share - sampling,
        undeclared_sharing=0.0,
        fork_effects=1 - evidence_share,
    )


def name_fork_cause(fit: SampleFit) -> LimitingFactor:
    """Name the reason for the share of fork effects."""
    branches = fit.branches
    has_top_fork = any(term.square and term.factor.kind == "fork" for term in fit.terms)
    if has_top_fork or 0 < branches.degrees_of_freedom < _MIN_BRANCH_DEGREES_OF_FREEDOM:
        return "few_branches"
    return "worker_disagreement" if branches.factor.is_flat else "fork_effects"


def _find_limiting_factor(fit: SampleFit, shares: VarianceShares) -> LimitingFactor:
    if shares.fork_effects > max(shares.sampling, shares.shared_evidence):
        return name_fork_cause(fit)
    return "shared_evidence" if shares.shared_evidence > shares.sampling else "sample_size"


def _compute_disagreement(branches: GroupEffects) -> Disagreement:
    """Return the branches' spread over its expectation without effects, on the scale of Q."""
    if not branches.noise_variance:
        return Disagreement(q=0.0, expected_q=0.0, i_squared=0.0)
    expected_q, ratio = branches.replicate_count - 1.0, branches.variance / branches.noise_variance
    i_squared = 1 - 1 / ratio if ratio > 1 else 0.0
    return Disagreement(q=expected_q * ratio, expected_q=expected_q, i_squared=i_squared)


def _list_warnings(
    run: ScoredRun, fit: SampleFit, worker_interval: Interval | None
) -> tuple[ResultWarning, ...]:
    lacks_cluster_tag = (
        run.options.cluster_by != NO_CLUSTERS and count_unclustered_tests(fit.sums.totals) > 0
    )
    if run.options.cluster_by is None:
        lacks_cluster_tag = run.get_scale(run.metric).is_widened_by_clusters(fit)
    conditions: dict[ResultWarning, bool] = {
        "unknown_spread": run.get_scale(run.metric).bounds is None and has_equal_values(fit),
        "shared_private_difference": _do_shared_tests_differ(fit),
        "missing_cluster_tag": lacks_cluster_tag,
        "possible_worker_effects": worker_interval is not None,
        "informative_branch_size": has_informative_branch_size(fit),
        "unequal_repeats": run.columns.metrics.by_name[run.metric].has_unequal_repeats
        or any(factors[0].records.attempt_rule for factors in run.factors[run.metric]),
    }
    return tuple(warning for warning, is_met in conditions.items() if is_met)


def has_informative_branch_size(fit: SampleFit) -> bool:
    """Return whether the size of a fork, at any depth, predicts its score in `fit`."""
    if fit.has_informative_sizes:
        return True
    branches, groups = fit.branches, np.flatnonzero(fit.branches.exposures)
    sizes = branches.sums.totals.cell_counts[groups].astype(np.float64)
    margin = math.sqrt(fit.total_square) * (fit.unit / branches.sums.query.unit)
    is_tree = branches.factor.kind == "branches"
    return is_tree and is_size_informative(sizes, branches.deviations[groups], margin)


def _do_shared_tests_differ(fit: SampleFit) -> bool:
    """Apply the t test, with the larger of the pooled and Welch's variance."""
    test_count, shared_count = fit.sums.test_count, fit.sums.totals.shared_count
    private_count = test_count - shared_count
    if min(shared_count, private_count) < 2 or has_equal_values(fit):
        return False
    total = fit.sums.get_test_sum(moment_queries.SHARED_SUM)  # the private residuals sum to -total
    shared_squares = fit.sums.get_test_sum(moment_queries.SHARED_SQUARES)
    private_squares = fit.sums.get_test_sum(moment_queries.SQUARES) - shared_squares
    shared_squares -= total * total / shared_count
    private_squares -= total * total / private_count
    size_factor = 1 / shared_count + 1 / private_count
    variance = max(
        (shared_squares + private_squares) / (test_count - 2) * size_factor,
        shared_squares / (shared_count * (shared_count - 1))
        + private_squares / (private_count * (private_count - 1)),
    )
    design_effect = fit.cluster_square / fit.floor_square if fit.floor_square else 1.0
    degrees_of_freedom = min(shared_count, private_count) - 1
    critical_value = compute_critical_value(_SHARING_TEST_CONFIDENCE, degrees_of_freedom)
    return abs(total) * size_factor > critical_value * math.sqrt(max(0, variance * design_effect))


def _list_repeated_pass_rates(
    run: ScoredRun, fit: SampleFit
) -> Rounds[tuple[RepeatedPassRate, ...]]:
    """Return pass@k and pass^k for each k that at least half of the tests have scores for."""
    scale, totals, sample = run.get_scale(run.metric), fit.sums.totals, fit.sums.query.sample
    has_repeats = run.columns.metrics.by_name[run.metric].has_repeats
    has_attempts = has_repeats or 2 * totals.shared_count >= totals.test_count
    if scale.model != "pass_fail" or run.may_have_retries or not has_attempts:
        return ()

    def count_attempts(branches: Factor) -> Rounds[tuple[int, int]]:
        """Return the most attempts that half of the tests have, and that any test has."""
        histogram: KeyedSums
        [histogram] = yield [queries.AttemptsQuery(sample.regroup(branches.grouping))]
        has_half = 2 * np.cumsum(histogram.sums[::-1, 0]) >= totals.test_count
        return histogram.keys[::-1][has_half].max(initial=0), histogram.keys.max(initial=0)

    # A copy is no attempt, so every reading must have k of them. A tie by chance is one, or else
    # only runs with many flaky tests would have rates.
    readings, max_count = [factors[0] for factors in run.factors[run.metric]], _ATTEMPT_COUNTS[-1]
    median_counts = []
    for branches in readings:
        median_count, highest_count = yield from count_attempts(branches)
        median_counts.append(median_count)
        if median_count < min(max_count, highest_count):
            records = restore_chance_ties(readings[0].records, branches.records, run.metric)
            if records is not branches.records:
                median_count, _ = yield from count_attempts(records.tree_factors[0])
        max_count = min(max_count, median_count, highest_count)
    attempt_counts = [k for k in _ATTEMPT_COUNTS if k <= max_count]
    samples = [
        replace(sample, attempt_count=k, needs_all_attempts=needs_all)
        for k in attempt_counts
        for needs_all in (False, True)
    ]
    tags, fits_by_tag = run.cluster_tags[run.metric], []
    for tag in sample.cluster_by, *tags.names:
        rows, samples = [], [replace(item, cluster_by=tag) for item in samples]
        for branches, median_count in zip(readings, median_counts, strict=True):
            supported = [item for item in samples if item.attempt_count <= median_count]
            fits = yield from fit_samples(supported, [branches], fit.confidence)
            fits += [None] * (len(samples) - len(supported))
            rows.append([item and _transfer_terms(fit, item) for item in fits])
        fits_by_tag.append(list(map(cover_alternatives, *rows)))
    fits = [cover_clusters(tags, *items) for items in zip(*fits_by_tag, strict=True)]
    summaries = [scale.summarize_fit(item) for item in fits if item]
    rates = (
        RepeatedPassRate(k=k, pass_at_k=any_passes, pass_hat_k=all_pass)
        for k, any_passes, all_pass in zip(
            attempt_counts, summaries[::2], summaries[1::2], strict=True
        )
    )
    interval = scale.summarize_fit(fit).interval
    return tuple(
        _cover_independent_attempts(rate, interval) if rate.k > min(median_counts) else rate
        for rate in rates
    )


def _cover_independent_attempts(rate: RepeatedPassRate, interval: Interval) -> RepeatedPassRate:
    """Widen `rate` for a reading without k attempts, given the `interval` of the pass rate p.

    Copies move both rates toward p. By Jensen's inequality, pass^k is at least p**k, and pass@k at
    most 1 - (1 - p)**k.
    """
    any_passes, all_pass, replace_fields = rate.pass_at_k, rate.pass_hat_k, msgspec.structs.replace
    upper = max(any_passes.interval.upper, 1 - math.prod([1 - interval.upper] * rate.k))
    lower = min(all_pass.interval.lower, math.prod([interval.lower] * rate.k))
    any_interval = replace_fields(any_passes.interval, upper=upper)
    all_interval = replace_fields(all_pass.interval, lower=lower)
    return RepeatedPassRate(
        k=rate.k,
        pass_at_k=replace_fields(any_passes, interval=any_interval),
        pass_hat_k=replace_fields(all_pass, interval=all_interval),
    )


def _transfer_terms(source: SampleFit, target: SampleFit) -> SampleFit:
    """Give `target` the factors' terms of `source`, in proportion to the tests' variance."""
    unit = max(source.unit, target.unit)
    source, target = source.convert_unit(unit), target.convert_unit(unit)
    ratio = target.test_variance / source.test_variance if source.test_variance else 1.0
    below, above = (math.sqrt(ratio) * shift for shift in (source.shift_below, source.shift_above))
    return replace(target, terms=source.scale_terms(ratio), shift_below=below, shift_above=above)
