"""The difference between two runs whose records all have scores, paired by test."""

import math
import sys
from collections.abc import Sequence
from dataclasses import replace
from functools import partial

import msgspec

from forkline.pooling.differences import combine_margins, get_verdict
from forkline.pooling.queries import Rounds, SideQuery, gather_rounds, route_queries
from forkline.pooling.scores import moment_queries
from forkline.pooling.scores import score_queries as queries
from forkline.pooling.scores.sample_fit import FactorTerm, SampleFit, compute_overlap
from forkline.pooling.scores.score_explanation import select_slices
from forkline.pooling.scores.score_queries import ChangedTests, Sample
from forkline.pooling.scores.score_scale import ScoreScale, compute_unseen_step
from forkline.pooling.scores.scored_run import PooledRun, ScoredRun, find_compared_factors
from forkline.pooling.scores.tag_clusters import has_outcome_name
from forkline.results import (
    ChangedTest,
    ComparedTestCounts,
    Comparison,
    Interval,
    ScoreDifference,
    SliceDifference,
)


def compare_scores(a: PooledRun, b: PooledRun, *, needs_slices: bool = True) -> Rounds[Comparison]:
    """Return `a` minus `b`. Both must have been pooled with the same options and metric."""
    runs = yield from find_compared_factors(a.run, b.run)
    confidence, differences = a.fit.confidence, {}
    for metric in a.run.list_metrics():
        if metric in a.result.metrics and metric in b.result.metrics:
            means = (pooled.result.metrics[metric].estimate for pooled in (a, b))
            scale = a.run.get_scale(metric).subtract(b.run.get_scale(metric), *means)
            sample = replace(
                a.run.build_sample(metric), other_grouping=b.run.build_sample(metric).grouping
            )
            [fit] = yield from _fit_differences(runs, [sample], confidence)
            if fit:
                differences[metric] = _summarize_difference(scale, fit)
    offset = a.run.options.changed_test_offset
    limit = offset + a.run.options.changed_test_limit
    [slice_sums, higher_in_a, higher_in_b] = yield [
        SideQuery(0, queries.SliceSumsQuery(sample, _get_sum_scale(fit) if fit else 0.0)),
        SideQuery(0, queries.ChangedTestsQuery(sample, limit)),
        SideQuery(1, queries.ChangedTestsQuery(_swap_runs(sample), limit)),
    ]
    slice_count, slice_samples = select_slices(sample, slice_sums if needs_slices else {})
    # The scores select the slices, so those that are left out count too.
    slice_confidence = 1 - (1 - confidence) / max(1, slice_count)
    slice_confidence = min(slice_confidence, math.nextafter(1, 0))
    resolved = yield from gather_rounds(map(_resolve_tag_conflicts, slice_samples))
    slice_samples = [item for item, _ in resolved]
    conflicting_tags = [item.slice_tags for item, has_conflicts in resolved if has_conflicts]
    for side, run in enumerate(runs):
        limited = yield from route_queries(side, run.limit_repeats(slice_samples))
        slice_samples = list(map(_swap_runs, limited))
    slices = []
    for batch in max((run.split_samples(slice_samples) for run in runs), key=len):
        slices += [
            SliceDifference(
                **msgspec.structs.asdict(_summarize_difference(scale, item)),
                tag=tag,
                value=value,
                has_tag_conflicts={tag: value} in conflicting_tags,
            )
            for item in (yield from _fit_differences(runs, batch, slice_confidence))
            if item
            for tag, value in item.sums.query.sample.slice_tags.items()
        ]

    common_count = fit.sums.test_count if fit else 0
    counts = ComparedTestCounts(
        common=common_count,
        only_a=a.fit.sums.test_count - common_count,
        only_b=b.fit.sums.test_count - common_count,
    )
    correlation = _estimate_correlation(a.fit, b.fit, fit) if fit else 0.0
    test_count = common_count + counts.only_a + counts.only_b
    if counts.only_a or counts.only_b:
        all_tests = _subtract_results(a, b, correlation, test_count)
    else:
        all_tests = differences[a.run.metric]
    headline = differences.get(a.run.metric, all_tests)
    has_worker_effects = bool(a.result.worker_effects_interval or b.result.worker_effects_interval)
    if fit:
        has_worker_effects = scale.is_widened_by_workers(fit)
    return Comparison(
        a=a.result,
        b=b.result,
        difference=headline.difference,
        interval=headline.interval,
        verdict=headline.verdict,
        shared_evidence_count=common_count,
        correlation=correlation,
        test_counts=counts,
        worker_effects_interval=headline.interval if has_worker_effects else None,
        all_tests=all_tests,
        metrics=dict(sorted(differences.items())),
        slice_count=slice_count,
        slices=slices,
        a_higher_count=higher_in_a.count,
        b_higher_count=higher_in_b.count,
        a_higher_tests=_list_changed_tests(higher_in_a, offset, "a", "b"),
        b_higher_tests=_list_changed_tests(higher_in_b, offset, "b", "a"),
    )


def _resolve_tag_conflicts(sample: Sample) -> Rounds[tuple[Sample, bool]]:
    """Return a slice, and whether the runs disagree on its tests.

    Such a tag may describe each run's outcomes, so the slice then has only the tests that `where`
    selects in both runs. A tag that only one run has keeps its tests, unless it names an outcome.
    """
    [(tag, value)] = sample.slice_tags.items()
    query = queries.SliceAgreementQuery(replace(sample, slice_tags={}), tag, value)
    [counts] = yield [SideQuery(0, query)]
    conflict_count, *tagged_counts = counts.tolist()
    if not (conflict_count and (all(tagged_counts) or has_outcome_name(tag))):
        return sample, conflict_count > 0
    return replace(sample, where=sample.where | sample.slice_tags), True


def _get_sum_scale(fit: SampleFit) -> float:
    """Return a factor with which the values of `fit` add in int64."""
    magnitude = max(fit.unit, -fit.sums.totals.lowest, fit.sums.totals.highest)
    return min(
        float(queries.get_fixed_point_scale(fit.sums.test_count)) / magnitude, sys.float_info.max
    )


def _swap_runs(sample: Sample) -> Sample:
    assert sample.other_grouping
    return replace(sample, grouping=sample.other_grouping, other_grouping=sample.grouping)


def _fit_differences(
    runs: tuple[ScoredRun, ScoredRun], samples: Sequence[Sample], confidence: float
) -> Rounds[list[SampleFit | None]]:
    """Fit the tests' differences once with each run's factors, and add the factors' terms."""
    a, b = runs
    mirrored = list(map(_swap_runs, samples))
    sides = a.fit_samples(samples, confidence), b.fit_samples(mirrored, confidence)
    fits_a, fits_b = yield from gather_rounds(map(route_queries, (0, 1), sides))
    return (yield from gather_rounds(map(partial(_add_terms, runs), fits_a, fits_b)))


def _add_terms(
    runs: tuple[ScoredRun, ScoredRun], a: SampleFit | None, b: SampleFit | None
) -> Rounds[SampleFit | None]:
    """Where two branches hold the same tests, the effect of each shows in the terms of both."""
    if not (a and b):
        return None
    unit = max(a.unit, b.unit)
    (low_a, high_a), (low_b, high_b) = (
        run.get_scale(fit.sums.query.sample.metric).compute_own_pseudo_weights(fit)
        for run, fit in zip(runs, (a, b), strict=True)
    )
    cells = max(a, b, key=compute_unseen_step).sums.totals  # each fit has those of its own run
    totals = replace(a.sums.totals, lowest_cell=cells.lowest_cell, highest_cell=cells.highest_cell)
    a = replace(a, sums=replace(a.sums, totals=totals))
    a = replace(
        a.convert_unit(unit),
        shift_below=a.shift_below + b.shift_above,
        shift_above=a.shift_above + b.shift_below,
        min_pseudo_weights=(max(low_a, high_b), max(high_a, low_b)),
        # Without `cluster_by`, each run has its own possible clusters.
        cluster_square=max(fit.convert_unit(unit).cluster_square for fit in (a, b)),
        mean_cluster_size=max(a.mean_cluster_size, b.mean_cluster_size),
        readings=(),  # they lack the other run's terms
    )
    terms = [*a.terms, *b.convert_unit(unit).terms]
    fine, coarse = terms[0], terms[len(a.terms)]
    if not (fine.square and coarse.square):
        return replace(a, terms=tuple(terms))
    own, other = fine.factor.grouping, coarse.factor.grouping
    sample = replace(a.sums.query.sample, grouping=own, other_grouping=other)
    [pairs] = yield [SideQuery(0, moment_queries.BranchPairsQuery(sample))]
    if len(pairs.keys):
        (rows, columns), shares = (
            divmod(pairs.keys, other.group_count),
            pairs.sums[:, 0] / a.sums.test_count,
        )
        if own.group_count < other.group_count:
            fine, coarse, rows, columns = coarse, fine, columns, rows
        overlap, squares = compute_overlap(rows, columns, shares), [fine.square, coarse.square]
        if own.group_count == other.group_count:  # the order of the runs is moot
            overlap, squares = min(overlap, compute_overlap(columns, rows, shares)), sorted(squares)
        coverage = int(pairs.sums.sum()) / a.sums.test_count
        terms.append(
            FactorTerm(fine.effects, -min(squares[1], coverage * coverage * overlap * squares[0]))
        )
    return replace(a, terms=tuple(terms))


def _summarize_difference(scale: ScoreScale, fit: SampleFit) -> ScoreDifference:
    summary = scale.summarize_fit(fit)
    return ScoreDifference(
        difference=summary.estimate,
        interval=summary.interval,
        verdict=get_verdict(summary.interval),
        test_count=summary.test_count,
    )


def _estimate_correlation(a: SampleFit, b: SampleFit, difference: SampleFit) -> float:
    """Return the correlation that the common tests give to the two runs' estimates."""
    unit = max(a.unit, b.unit, difference.unit)
    deviation_a, deviation_b, deviation = (
        math.sqrt(fit.test_variance * fit.sums.test_count) * (fit.unit / unit)
        for fit in (a, b, difference)
    )
    error_a, error_b = (math.sqrt(fit.total_square) for fit in (a, b))
    if not (deviation_a * deviation_b and error_a and error_b):
        return 0.0
    squares = deviation_a * deviation_a + deviation_b * deviation_b - deviation * deviation
    test_correlation = min(1.0, max(-1.0, squares / (2 * deviation_a * deviation_b)))
    overlap = difference.sums.test_count / math.sqrt(a.sums.test_count * b.sums.test_count)
    floor_fraction = math.sqrt(a.floor_square * b.floor_square) / (error_a * error_b)
    return test_correlation * overlap * min(1.0, floor_fraction)


def _subtract_results(
    a: PooledRun, b: PooledRun, correlation: float, test_count: int
) -> ScoreDifference:
    """Return the difference over all tests of both runs."""
    (mean_a, below_a, above_a), (mean_b, below_b, above_b) = _get_margins(a), _get_margins(b)
    difference = mean_a - mean_b
    interval = Interval(
        lower=difference - combine_margins(below_a, above_b, correlation),
        upper=difference + combine_margins(above_a, below_b, correlation),
        confidence=a.fit.confidence,
    )
    return ScoreDifference(
        difference=difference,
        interval=interval,
        verdict=get_verdict(interval),
        test_count=test_count,
    )


def _get_margins(pooled: PooledRun) -> tuple[float, float, float]:
    estimate, interval = pooled.result.estimate, pooled.result.interval
    assert estimate is not None
    assert interval
    return estimate, estimate - interval.lower, interval.upper - estimate


def _list_changed_tests(
    changed: ChangedTests, offset: int, higher: str, lower: str
) -> list[ChangedTest]:
    return [
        ChangedTest(id=test_id, **{higher: higher_score, lower: lower_score})
        for _, _, test_id, higher_score, lower_score in changed.largest[offset:]
    ]
