"""The difference between two runs that are pooled as means."""

import math
from collections.abc import Sequence
from functools import partial

import numpy as np
from numpy.typing import NDArray

from forkline.pooling.means.fit import Fit, fit_estimate
from forkline.pooling.means.interval import (
    MeanEstimate,
    compute_estimate,
)
from forkline.pooling.means.mean_run import FittedRecords, MeanRun
from forkline.pooling.means.paired_forks import compute_hidden_fork_variance
from forkline.pooling.means.pairing import Side, compute_covariance
from forkline.pooling.numerics.arithmetic import (
    compute_critical_value,
    has_ties,
    hash_keys,
    round_levels,
    sum_ordered,
)
from forkline.pooling.numerics.arrays import Integers
from forkline.pooling.numerics.differences import get_verdict
from forkline.pooling.queries.evidence_queries import (
    DistinctQuery,
    RecordColumns,
    Rounds,
    gather_rounds,
    route_queries,
)
from forkline.pooling.queries.score_queries import TRIAL_COUNT_BITS
from forkline.pooling.queries.trial_queries import HolderWeightsQuery
from forkline.pooling.structure.attempt_counts import (
    list_attempted_rows,
    list_trial_counts,
    select_trial_rows,
)
from forkline.pooling.structure.tie_breaks import (
    ComparedEvidenceOverlaps,
    rank_compared_records,
    rank_records,
)
from forkline.records.record_layout import KIND_MASKS
from forkline.results import ComparedTestCounts, Comparison, FilledEstimate, OmittedTests
from forkline.schema import PoolingOptions

_UNION_SIDE = 2
_OWN_TEST_VALUE = 2**32  # above every scaled weight; the sum over 2**31 tests fits in int64


def compare_means(
    a: MeanRun, b: MeanRun, union: RecordColumns, options: PoolingOptions
) -> Rounds[Comparison]:
    """Compare two runs. Every query is a `SideQuery`, and side 2 is their `union`."""
    runs, confidence = (a.present.cells, b.present.cells), options.confidence
    reported = a.present.subset.source, b.present.subset.source
    counts_a, counts_b, union_counts = yield from gather_rounds(
        route_queries(_UNION_SIDE, _count_ids(union, columns)) for columns in (*reported, union)
    )
    common_id_count, common_test_count = (counts_a + counts_b - union_counts).tolist()
    pairs = yield from _list_fit_pairs(union, [a.present, b.present], options)
    tasks = (_compute_pair_covariance(union, runs, pair, confidence) for pair in pairs)
    covariance = min((yield from route_queries(_UNION_SIDE, gather_rounds(tasks))))
    estimates = [compute_estimate(run.headline.fit, confidence) for run in (a, b)]
    subtract = partial(_subtract_estimates, [a.present.fit, b.present.fit], covariance)
    difference, correlation = subtract(*estimates)
    ends_a, ends_b = (
        run.imputed_estimates or (estimate, estimate)
        for run, estimate in zip((a, b), estimates, strict=True)
    )
    imputed = [subtract(ends_a[n], ends_b[1 - n])[0] for n in (0, 1)]
    only_a, only_b = (int(counts[1]) - common_test_count for counts in (counts_a, counts_b))
    omitted: list[OmittedTests | None] = [None, None]
    for side, (count, other_fit) in enumerate([(only_b, pairs[-1][1]), (only_a, pairs[0][0])]):
        own, other = reported[side], runs[1 - side]
        if count and not _has_planned_tests_of(own, reported[1 - side]):
            rounds = _bound_omitted_share(union, own, other, other_fit)
            share = yield from route_queries(_UNION_SIDE, rounds)
            omitted[side] = OmittedTests(count=count, share=share)
    return Comparison(
        a=a.result,
        b=b.result,
        difference=difference.estimate,
        interval=difference.interval,
        verdict=get_verdict(difference.interval),
        shared_evidence_count=common_id_count,
        correlation=correlation,
        test_counts=ComparedTestCounts(common=common_test_count, only_a=only_a, only_b=only_b),
        trial_counts=(yield from route_queries(_UNION_SIDE, _count_trials(union, [a, b]))),
        omitted_by_a=omitted[0],
        omitted_by_b=omitted[1],
        distribution_free_interval=difference.distribution_free_interval,
        filled_estimates=imputed if _has_imputed_estimates([a, b]) else [],
    )


def _subtract_estimates(
    fits: Sequence[Fit], covariance: float, a: MeanEstimate, b: MeanEstimate
) -> tuple[FilledEstimate, float]:
    """Return `a` minus `b`, and their correlation. `covariance` is that of the present `fits`."""
    correlation, half_widths = 0.0, [item.margins[0].half_width for item in (a, b)]
    if covariance and all(half_widths):
        critical_value = compute_critical_value(a.confidence)
        ratio = critical_value * critical_value * covariance / half_widths[0] / half_widths[1]
        # The shift by imputation has a standard error of at most its size, and any correlation.
        loss = critical_value * math.fsum(
            abs(item.estimate - fit.moments.mean) / half_width
            for item, fit, half_width in zip((a, b), fits, half_widths, strict=True)
        )
        correlation = max(-1.0, min(0.0, ratio), min(1.0, ratio) - loss)
    return a.subtract(b, correlation).build_filled_estimate(), correlation


def _has_imputed_estimates(runs: Sequence[MeanRun]) -> bool:
    """Return whether some run lacks scores, and each such run could impute them."""
    return {bool(run.imputed_estimates) for run in runs if run.result.missing_scores} == {True}


def _has_planned_tests_of(own: RecordColumns, other: RecordColumns) -> bool:
    """Return whether the tests that only `other` reports are among the missing scores of `own`."""
    planned = own.with_placeholders
    return bool(planned and np.isin(other.test_set_hashes, planned.test_set_hashes).all())


def _bound_omitted_share(
    union: RecordColumns, own: RecordColumns, other: RecordColumns, other_fit: Fit
) -> Rounds[float]:
    """Return an upper bound on the weight that `other_fit` gives to the tests that `own` lacks.

    A test has at most its largest weight in a record times its number of holders, which is rounded
    up to a power of two. The bound is exact for tests that one record holds.
    """
    view, units = KIND_MASKS["test_case"], other_fit.units
    weights = other_fit.moments.weights[units.record_units] * units.record_shares
    test_weights = weights / np.maximum(1, other.view_sizes[view][units.records])
    scale = (_OWN_TEST_VALUE - 1) / float(test_weights.max())
    own_values = np.zeros(len(union.estimates), np.int64)
    own_values[_find_union_rows(union, own.record_ids)] = _OWN_TEST_VALUE
    values, rows = own_values.copy(), _find_union_rows(union, other.record_ids[units.records])
    values[rows] = np.maximum(values[rows], np.ceil(test_weights * scale))
    limits = [0, *(min(len(rows), 2**i) for i in range((len(rows) - 1).bit_length() + 1))]
    answers = yield [
        DistinctQuery(item, view, limit + 1)
        for limit in limits[:-1]
        for item in (values, own_values)
    ]
    sums = np.array(answers)[:, 1]
    return min(1.0, sum_ordered((sums[::2] - sums[1::2]) / scale * np.diff(limits)))


def _count_ids(union: RecordColumns, columns: RecordColumns) -> Rounds[Integers]:
    """Return the number of distinct IDs, and that of test cases."""
    values = np.full(len(union.estimates), -1)
    values[_find_union_rows(union, columns.record_ids)] = 0
    answers = yield [DistinctQuery(values), DistinctQuery(values, KIND_MASKS["test_case"])]
    return np.array([count for count, _ in answers])


def _count_trials(union: RecordColumns, runs: Sequence[MeanRun]) -> Rounds[list[list[int]]]:
    """Return `Comparison.trial_counts`."""
    weights = np.zeros(len(union.estimates), np.int64)
    for run, weight in zip(runs, (1 << TRIAL_COUNT_BITS, 1), strict=True):
        columns = run.present.subset.source
        rows = select_trial_rows(columns, list_attempted_rows(columns, run.present.subset.rows))
        weights[_find_union_rows(union, columns.record_ids[rows])] += weight
    [histogram] = yield [HolderWeightsQuery(weights)]
    return [row for row in list_trial_counts(histogram) if all(row)]


def _list_fit_pairs(
    union: RecordColumns, fitted: Sequence[FittedRecords], options: PoolingOptions
) -> Rounds[list[list[Fit]]]:
    """Return fits in which both runs, and no name, choose which tied records stand for units.

    If there is a choice, each run leads one ranking, so that swapping the runs changes nothing.
    """
    runs, fits = [item.cells for item in fitted], [item.fit for item in fitted]
    keys = [(run.estimates, run.precisions, run.sample_counts) for run in runs]
    sides = [
        side
        for side, run in enumerate(runs)
        if len(fits[side].units.rows) < len(run.estimates) and has_ties(*keys[side])
    ]

    def fit_pair(first: int, second: int) -> Rounds[list[Fit]]:
        a, b, pair = runs[first], runs[second], fits.copy()
        rows = _find_union_rows(union, np.concatenate([a.record_ids, b.record_ids]))
        overlaps = ComparedEvidenceOverlaps.from_rows(union, rows)
        all_keys = [*map(np.concatenate, zip(keys[first], keys[second], strict=True))]
        rounds = rank_compared_records(a, b, all_keys, overlaps)
        ranks = yield from route_queries(_UNION_SIDE, rounds)
        # Both runs prefer the same evidence sets, so that their units stay paired.
        set_ranks = np.zeros_like(ranks)
        np.maximum.at(set_ranks, overlaps.set_indexes, ranks)
        ranks = np.argsort(np.lexsort((ranks, set_ranks[overlaps.set_indexes])))
        parts = np.split(ranks, [len(a.estimates)])
        for side in sides:
            task = fit_estimate(runs[side], options.select_side(side), parts[side != first])
            pair[side] = yield from route_queries(side, fitted[side].subset.route_queries(task))
        return pair

    return (yield from gather_rounds([fit_pair(0, 1), fit_pair(1, 0)])) if sides else [fits]


def _compute_pair_covariance(
    union: RecordColumns, runs: Sequence[RecordColumns], fits: Sequence[Fit], confidence: float
) -> Rounds[float]:
    side_a, side_b = yield from _build_sides(union, runs, fits)
    covariance = yield from compute_covariance(union, side_a, side_b, confidence)
    if covariance <= 0:
        return covariance
    hidden_variance = yield from compute_hidden_fork_variance(union, side_a, side_b, confidence)
    return max(0.0, covariance - hidden_variance / 2)


def _build_sides(
    union: RecordColumns, runs: Sequence[RecordColumns], fits: Sequence[Fit]
) -> Rounds[list[Side]]:
    rows = [_find_union_rows(union, runs[n].record_ids[fits[n].units.rows]) for n in (0, 1)]
    levels = [round_levels(fit.design.variances) for fit in fits]
    overlaps = ComparedEvidenceOverlaps.from_rows(union, np.concatenate(rows))
    sets, sides = overlaps.set_indexes, np.repeat([0, 1], list(map(len, rows)))

    def build_side(side: int) -> Rounds[Side]:
        colors = overlaps.sum_colors(hash_keys(np.concatenate(levels), sides == side))
        ranks = yield from rank_records([colors], overlaps.distinct)
        order = np.lexsort((levels[side], ranks[sets[sides == side]]))
        return Side(fits[side], rows[side], np.argsort(order))

    return gather_rounds(map(build_side, (0, 1)))


def _find_union_rows(union: RecordColumns, record_ids: NDArray[np.uint8]) -> Integers:
    union_ids, ids = (
        np.ascontiguousarray(item).view("S32")[:, 0] for item in (union.record_ids, record_ids)
    )
    return np.searchsorted(union_ids, ids)
