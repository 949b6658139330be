"""The difference between two runs whose records all have scores, paired by test."""

from dataclasses import replace
from functools import partial

from msgspec import structs

from forkline.pooling.differences import combine_margins
from forkline.pooling.queries import Rounds, SideQuery, gather_rounds, route_queries
from forkline.pooling.scores import score_queries as queries
from forkline.pooling.scores.covered_fits import cover_samples
from forkline.pooling.scores.fit_statistics import estimate_correlation, is_widened_by_workers
from forkline.pooling.scores.fitting import Detail
from forkline.pooling.scores.metric_pair import build_difference, pair_metric
from forkline.pooling.scores.moment_queries import TotalsQuery
from forkline.pooling.scores.score_fit import ScoreFit
from forkline.pooling.scores.score_queries import ChangedTests
from forkline.pooling.scores.scored_run import PooledMetric, PooledRun, ScoredRun, map_metrics
from forkline.pooling.scores.slice_differences import compare_slices
from forkline.results import (
    ChangedTest,
    ComparedTestCounts,
    Comparison,
    FilledEstimate,
    Interval,
    OmittedTests,
    ScoreDifference,
)
from forkline.schema import PoolingOptions


def pair_runs(a: ScoredRun, b: ScoredRun) -> list[ScoredRun]:
    """Return the runs as the sides of a comparison; see `MetricDesign.pair_with`."""
    names = a.designs.keys() & b.designs.keys()
    return [
        replace(
            own,
            designs=own.designs | {x: own.designs[x].pair_with(other.designs[x]) for x in names},
        )
        for own, other in ((a, b), (b, a))
    ]


def compare_scores(a: PooledRun, b: PooledRun, options: PoolingOptions) -> Rounds[Comparison]:
    """Return `a` minus `b`, which are the pooled runs of `pair_runs`."""
    metric, detail = a.run.metric, Detail.DISTRIBUTION_FREE_INTERVAL
    names = [name for name in a.metrics if name in b.metrics and name != metric]
    differences = yield from map_metrics(partial(_compare_metric, a, b), names, a.run.columns)
    pair = yield from pair_metric(a.headline, b.headline)
    [covered] = yield from cover_samples(pair.designs, [pair.sample], pair.tags, detail)
    fits, fit = (a.covered.fit, b.covered.fit), covered and covered.fit
    common_count = fit.test_count if fit else 0
    only_a, only_b = (item.test_count - common_count for item in fits)
    correlation = estimate_correlation(*fits, fit) if fit else 0.0
    unpaired = _subtract_fits(*fits, correlation)
    all_tests = build_difference(unpaired, common_count + only_a + only_b)
    has_worker_effects = bool(a.result.worker_effects_interval or b.result.worker_effects_interval)
    if fit:
        differences[metric] = build_difference(fit, common_count)
        has_worker_effects = is_widened_by_workers(fit)
    headline = differences.get(metric, all_tests)
    filled_estimates = []
    [imputed] = yield from pair.impute_differences([pair.sample], [covered], None)
    for end, item in enumerate(imputed):
        own, other = (x.imputed_fits or [x.covered] * 2 for x in (a, b))
        separate = _subtract_fits(own[end].fit, other[1 - end].fit, 0.0)
        filled_estimates.append(item.build_filled_estimate() if item else separate)
    slice_count, slices = yield from compare_slices(pair)
    offset = options.changed_test_offset
    higher_in_a, higher_in_b = yield [
        SideQuery(side, queries.ChangedTestsQuery(sample, offset + options.changed_test_limit))
        for side, sample in enumerate([pair.sample, pair.sample.swap_runs()])
    ]
    omitted_by_a, omitted_by_b = yield from gather_rounds(
        route_queries(side, _find_omitted_tests(own, other, common_count))
        for side, (own, other) in enumerate([(a, b), (b, a)])
    )
    return Comparison(
        a=a.result,
        b=b.result,
        difference=headline.difference,
        interval=headline.interval,
        verdict=headline.verdict,
        shared_evidence_count=common_count,
        correlation=correlation,
        test_counts=ComparedTestCounts(common=common_count, only_a=only_a, only_b=only_b),
        omitted_by_a=omitted_by_a,
        omitted_by_b=omitted_by_b,
        worker_effects_interval=headline.interval if has_worker_effects else None,
        distribution_free_interval=fit.distribution_free_interval if fit else None,
        fixed_tags=pair.tags.fixed_value_counts,
        new_values_interval=covered.new_values_interval if covered else None,
        all_tests=all_tests if only_a or only_b else headline,
        metrics=dict(sorted(differences.items())),
        filled_estimates=filled_estimates,
        incomplete_metrics=[
            name
            for name, item in sorted(differences.items())
            if name != metric and any(_lacks_scores(x.metrics[name], item) for x in (a, b))
        ],
        slice_count=slice_count,
        slices=slices,
        a_higher_count=higher_in_a.count,
        b_higher_count=higher_in_b.count,
        a_higher_tests=_list_changed_tests(higher_in_a, offset, "a", "b"),
        b_higher_tests=_list_changed_tests(higher_in_b, offset, "b", "a"),
    )


def _compare_metric(a: PooledRun, b: PooledRun, metric: str) -> Rounds[ScoreDifference | None]:
    pair = yield from pair_metric(a.metrics[metric], b.metrics[metric])
    [difference] = yield from pair.compare_samples([pair.sample])
    return difference


def _lacks_scores(pooled: PooledMetric, difference: ScoreDifference) -> bool:
    return bool(pooled.summary.missing_share) or pooled.summary.test_count > difference.test_count


def _subtract_fits(a: ScoreFit, b: ScoreFit, correlation: float) -> FilledEstimate:
    """Return the difference over all tests of both runs."""
    below_a, below_b = (fit.estimate - fit.interval.lower for fit in (a, b))
    above_a, above_b = (fit.interval.upper - fit.estimate for fit in (a, b))
    difference = a.estimate - b.estimate
    interval = Interval(
        lower=difference - combine_margins(below_a, above_b, correlation),
        upper=difference + combine_margins(above_a, below_b, correlation),
        confidence=a.interval.confidence,
    )
    return FilledEstimate(estimate=difference, interval=interval)


def _find_omitted_tests(
    own: PooledRun, other: PooledRun, named_count: int
) -> Rounds[OmittedTests | None]:
    """`named_count` is the number of tests for which both runs have a score."""
    sample, totals = own.headline.design.sample, other.covered.fit.totals
    if totals.test_count == named_count:
        return None
    if own.result.missing_scores:
        sample = own.headline.design.impute_scores(0.0).sample
    grouping = other.headline.design.sample.grouping
    [named] = yield [TotalsQuery(structs.replace(sample, other_grouping=grouping))]
    if not (count := totals.test_count - named.test_count):
        return None
    total = totals.compute_mean() * totals.test_count
    if named.test_count:
        total -= (named.compute_mean(is_own=True) - named.compute_mean()) * named.test_count
    mean = other.headline.design.scale.clip(total / count)
    return OmittedTests(count=count, share=count / totals.test_count, other_mean=mean)


def _list_changed_tests(
    changed: ChangedTests, offset: int, higher: str, lower: str
) -> list[ChangedTest]:
    return [
        ChangedTest(id=test_id, **{higher: higher_score, lower: lower_score})
        for _, _, test_id, higher_score, lower_score in changed.largest[offset:]
    ]
