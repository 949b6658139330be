"""The difference between two runs whose records all have scores, paired by test."""

import math
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from forkline.pooling.design.score_overlaps import ScoreOverlaps, rank_with_other_run
from forkline.pooling.design.tag_clusters import ClusterTags
from forkline.pooling.numerics.differences import combine_margins
from forkline.pooling.paired.metric_pair import MetricPair, build_difference
from forkline.pooling.paired.rate_differences import compare_pass_rates
from forkline.pooling.paired.run_summary import RunSummary, compute_test_stddev, list_designs
from forkline.pooling.paired.slice_differences import compare_slices
from forkline.pooling.queries import paired_queries as queries
from forkline.pooling.queries.evidence_queries import Rounds, gather_rounds, route_queries
from forkline.pooling.queries.moment_queries import compute_exact_mean
from forkline.pooling.queries.score_queries import (
    Executions,
    Grouping,
    Sample,
    ScoreSelection,
    TrialCountsQuery,
)
from forkline.pooling.scores.fit_statistics import is_widened_by_workers
from forkline.pooling.scores.fitting import Detail
from forkline.pooling.scores.metric_design import apply_options, find_hypotheses
from forkline.pooling.scores.score_fit import ScoreFit
from forkline.pooling.scores.scored_run import PooledRun, ScoredRun
from forkline.pooling.structure.attempt_counts import list_trial_counts
from forkline.results import (
    ChangedTest,
    ComparedTestCounts,
    Comparison,
    FilledEstimate,
    Interval,
    OmittedTests,
    Result,
    ScoreDifference,
)
from forkline.schema import PoolingOptions

_EMPTY = np.empty(0, np.int32)
_NO_SELECTION = ScoreSelection(Executions(_EMPTY, _EMPTY, _EMPTY, _EMPTY, _EMPTY, _EMPTY, b""))
# A `PairedQuery` takes the scores from its matrices, so its sample names no record.
_ALL_TESTS = Sample("", Grouping(_EMPTY, _EMPTY, 0, _NO_SELECTION, b""), {}, None)
_MAX_ROUND_BYTES = 2**22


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


def rank_tied_records(pooled: PooledRun, other: PooledRun, side: int) -> Rounds[PooledRun]:
    """Let `other`, and no name, order the tied records of the run `side`."""
    changed = {}
    for name, metric in pooled.metrics.items():
        if (own := metric.design).hypotheses[0].is_ranked_by_names and name in other.metrics:
            a, b = (
                ScoreOverlaps(x.selected.records, x.scores) for x in (own, other.run.designs[name])
            )
            ranking = yield from rank_with_other_run(a, b, side)
            rounds = find_hypotheses(own.selected, own.options.repeats == "planned", [ranking])
            hypotheses = yield from route_queries(side, rounds)
            changed[name] = replace(metric, design=replace(own, hypotheses=hypotheses))
    return replace(pooled, metrics=pooled.metrics | changed) if changed else pooled


def compare_scores(
    a: RunSummary, b: RunSummary, options: PoolingOptions, pooled: Sequence[PooledRun] = ()
) -> Rounds[Comparison]:
    """Return `a` minus `b`. Without `pooled`, which they summarize, all queries are `PairedQuery`.

    Raises:
        IndexRequiredError: `pooled` is empty, and some compared tests lie mostly in one branch.
    """
    metric, sample = str(a.result.metric), apply_options(_ALL_TESTS, options)

    def pair_metric(name: str) -> Rounds[MetricPair]:
        sides, designs = (a.metrics[name], b.metrics[name]), [x.metrics[name] for x in pooled]
        pair = MetricPair(
            sides, list(map(list_designs, designs)), sample, options.confidence, ClusterTags()
        )
        if name == metric:
            return pair.add_cluster_tags([a.named_tests, b.named_tests])
        return pair.add_cluster_tags([side.variants[-1][0].matrix for side in sides])

    def compare_metric(name: str) -> Rounds[ScoreDifference | None]:
        return (yield from (yield from pair_metric(name)).compute_difference())

    names = [x for x in a.metrics if x in b.metrics and x != metric and not options.headline_only]
    items = yield from gather_rounds(map(compare_metric, names), _MAX_ROUND_BYTES)
    differences = {name: item for name, item in zip(names, items, strict=True) if item}
    pair = yield from pair_metric(metric)
    covered = yield from pair.cover_difference(Detail.DISTRIBUTION_FREE_INTERVAL)
    fit = covered and covered.fit
    common_count = fit.test_count if fit else 0
    only_a, only_b = (_count_tests(run) - common_count for run in (a, b))
    correlation = _estimate_correlation(a, b, fit) if fit else 0.0
    unpaired = _subtract_estimates(a.result, b.result, correlation)
    all_tests = build_difference(unpaired, common_count + only_a + only_b)
    has_worker_effects = bool(a.result.worker_effects_interval or b.result.worker_effects_interval)
    if fit:
        differences[metric] = build_difference(fit, common_count)
        has_worker_effects = is_widened_by_workers(fit)
    headline = differences.get(metric, all_tests)
    filled_estimates, imputed = [], (yield from pair.impute_differences(covered))
    for end, item in enumerate(imputed):
        own, other = (run.result.filled_estimates or (run.result,) * 2 for run in (a, b))
        separate = _subtract_estimates(own[end], other[1 - end], 0.0)
        filled_estimates.append(item.build_filled_estimate() if item else separate)
    rates, results = [], (a.result, b.result)
    if covered:
        shares = (result.metrics[metric].missing_share for result in results)
        is_imputed = not all(
            options.select_side(side).omits_missing(metric, x) for side, x in enumerate(shares)
        )
        rates = yield from compare_pass_rates(
            [covered, *filter(None, imputed * is_imputed)], results
        )
    offset, limit = options.changed_test_offset, options.changed_test_limit
    slice_count, slices = (0, []) if options.headline_only else (yield from compare_slices(pair))
    query = queries.ChangedTestsQuery(sample, 0 if options.headline_only else offset + limit)
    higher_in_a, higher_in_b, trial_counts = yield [
        *(pair.whole_runs.build_query(query, n) for n in range(2)),
        queries.PairedQuery([a.named_tests, b.named_tests], 0, TrialCountsQuery(sample)),
    ]
    omitted_by_a, omitted_by_b = yield from gather_rounds(
        _find_omitted_tests(pair, side, [a, b], common_count) for side in range(2)
    )
    tag_conflict_count = yield from _count_tag_conflicts(pair, options)
    return Comparison(
        a=a.result,
        b=b.result,
        difference=headline.difference,
        interval=headline.interval,
        verdict=headline.verdict,
        shared_evidence_count=common_count,
        correlation=correlation,
        test_counts=ComparedTestCounts(common=common_count, only_a=only_a, only_b=only_b),
        trial_counts=list_trial_counts(trial_counts),
        omitted_by_a=omitted_by_a,
        omitted_by_b=omitted_by_b,
        worker_effects_interval=headline.interval if has_worker_effects else None,
        distribution_free_interval=fit.distribution_free_interval if fit else None,
        fixed_tags=pair.tags.fixed_value_counts,
        fixed_tag_sizes=pair.tags.fixed_sizes,
        new_values_interval=covered.new_values_interval if covered else None,
        all_tests=all_tests if only_a or only_b else headline,
        metrics=dict(sorted(differences.items())),
        filled_estimates=filled_estimates,
        incomplete_metrics=[
            name
            for name, item in sorted(differences.items())
            if name != metric and any(_lacks_scores(run, name, item) for run in (a, b))
        ],
        repeated_pass_rates=rates,
        tag_conflict_count=tag_conflict_count,
        slice_count=slice_count,
        slices=slices,
        a_higher_count=higher_in_a.count,
        b_higher_count=higher_in_b.count,
        a_higher_tests=_list_changed_tests(higher_in_a, offset),
        b_higher_tests=_list_changed_tests(higher_in_b, offset),
    )


def _count_tag_conflicts(pair: MetricPair, options: PoolingOptions) -> Rounds[int]:
    """A test that only one run has in the slice of `where` is no conflict, but missing."""
    tags = {*filter(None, (options.cluster_by, options.stratify_by, options.weight_by))}
    if not tags:
        return 0
    query = queries.TagAgreementQuery(pair.sample, sorted(tags), options.weight_by)
    [counts] = yield [pair.whole_runs.build_query(query)]
    return int(counts[0])


def _count_tests(run: RunSummary) -> int:
    return run.result.metrics[str(run.result.metric)].test_count


def _lacks_scores(run: RunSummary, metric: str, difference: ScoreDifference) -> bool:
    summary = run.result.metrics[metric]
    return bool(summary.missing_share) or summary.test_count > difference.test_count


def _estimate_correlation(a: RunSummary, b: RunSummary, difference: ScoreFit) -> float:
    """Return the correlation that the common tests give to the estimates of two runs."""
    stddevs = a.test_stddev, b.test_stddev, compute_test_stddev(difference)
    stddev_a, stddev_b, stddev = (item / (max(stddevs) or 1) for item in stddevs)
    if not stddev_a * stddev_b:
        return 0.0
    squares = stddev_a * stddev_a + stddev_b * stddev_b - stddev * stddev
    correlation = min(1.0, max(-1.0, squares / (2 * stddev_a * stddev_b)))
    share_a, share_b = (difference.test_count / _count_tests(run) for run in (a, b))
    return correlation * math.sqrt(share_a * share_b) * (a.floor_ratio * b.floor_ratio)


def _subtract_estimates(
    a: Result | FilledEstimate, b: Result | FilledEstimate, correlation: float
) -> FilledEstimate:
    """Return the difference over all tests of both runs."""
    assert a.interval
    assert b.interval
    estimate_a, estimate_b = a.estimate or 0.0, b.estimate or 0.0
    below_a, above_a = estimate_a - a.interval.lower, a.interval.upper - estimate_a
    below_b, above_b = estimate_b - b.interval.lower, b.interval.upper - estimate_b
    difference = estimate_a - estimate_b
    interval = Interval(
        lower=difference - combine_margins(below_a, above_b, correlation),
        upper=difference + combine_margins(above_a, below_b, correlation),
        confidence=a.interval.confidence,
    )
    return FilledEstimate(estimate=difference, interval=interval)


def _find_omitted_tests(
    pair: MetricPair, side: int, runs: list[RunSummary], scored_count: int
) -> Rounds[OmittedTests | None]:
    """Return the other run's tests that the run `side` does not name.

    `scored_count` is the number of tests for which both runs have a score.
    """
    other = runs[1 - side]
    if (test_count := _count_tests(other)) == scored_count:
        return None
    matrices = [hypothesis.matrix for hypothesis in pair.whole_runs.sides]
    matrices[side] = runs[side].named_tests
    named: queries.PairedTotals
    [named] = yield [queries.PairedQuery(matrices, 0, queries.PairedTotalsQuery(pair.sample))]
    if not (count := test_count - named.test_count):
        return None
    total = other.test_mean * test_count
    if named.test_count:
        mean = compute_exact_mean(named.own_mantissa_sums, named.test_count)
        mean -= 0 if side else compute_exact_mean(named.mantissa_sums, named.test_count)
        total -= mean * named.test_count
    mean = pair.sides[1 - side].scale.clip(total / count)
    return OmittedTests(count=count, share=count / test_count, other_mean=mean)


def _list_changed_tests(changed: queries.ChangedTests, offset: int) -> list[ChangedTest]:
    return [ChangedTest(id=test_id, a=a, b=b) for _, _, test_id, a, b in changed.largest[offset:]]
