"""Step 5: bound the variance of means that have more samples than tests.

A precision that is computed from the samples counts each repeat of a test as a further test. A
record seldom shows whether its precision allows for the repeats, but the spread of the units limits
the variance of the tests in which they differ.
"""

import math
from dataclasses import dataclass, replace

import numpy as np

from forkline.pooling.means.covariance import View, build_view
from forkline.pooling.means.flat_variance import bound_flat_variance, find_diluted_lists
from forkline.pooling.means.moments import Design, Moments, compute_moments
from forkline.pooling.means.score_model import NamedModel, sum_squared_deviations
from forkline.pooling.means.undeclared import count_spread_degrees_of_freedom, measure_spread
from forkline.pooling.means.units import Units
from forkline.pooling.means.views import MIN_SAMPLE_ID_COUNT, MIN_TEST_FRACTION
from forkline.pooling.means.weighting import standardize_values
from forkline.pooling.numerics.arithmetic import (
    compute_chi_squared_ratio,
    compute_mean,
    is_multiple,
    sum_ordered,
)
from forkline.pooling.numerics.arrays import Array, Floats
from forkline.pooling.queries.evidence_queries import RecordColumns, Rounds, gather_rounds
from forkline.records.record_layout import TEST_CASE_MASK, UNSPECIFIED_KIND_MASK

_SPREAD_ERROR_RATE = 0.15  # of the upper bound on the expected spread
_MIN_SPREAD_FRACTION = 1e-6  # A smaller fraction of the units' variance is rounding error.
# A precision of samples may be smoothed with these passes and failures, and rounded by this factor.
_MAX_PSEUDO_COUNT, _MAX_ROUNDING_RATIO = 2, 1.25
_MIN_TAIL_UNIT_COUNT = 2.5
# A correlation and a skewness count above these scores, and in full from 1 above them.
_MIN_TAIL_T_SCORE, _MIN_TAIL_Z_SCORE = 2, 3
_MIN_PLAUSIBLE_SPREAD = 0.5  # as a share of the expected spread
_MIN_REPEAT_RATIO = 1.5  # of the samples to the tests
_MIN_CORE_SHARE = 0.8  # All units hold this share of the frequent IDs, if those are common tests.
_ROUNDING_STEPS, _MAX_CHANCE_MATCH_RATE = (1e-2, 1e-3, 1e-4, 1e-5, 1e-6), 0.1
# A flat list with fewer IDs, or more samples for each, more often names shards or subjects.
_MIN_SUITE_SIZE, _MAX_REPEAT_COUNT = 10, 128


@dataclass(frozen=True)
class RepeatedMeans:
    """The units of a fit, whose precisions may be those of their samples."""

    columns: RecordColumns
    units: Units
    scale: NamedModel
    score_variances: Floats  # of one sample, if the precisions are those of the samples

    def count_tests(self, sample_masks: list[int]) -> Floats:
        """Return each unit's tests, or its samples if its precision cannot count a test twice.

        The record with the most repeats decides, among a unit's records with test cases if it has
        any. A few IDs name a suite or a shard, and not its tests.
        """
        columns, rows, owners = self.columns, self.units.records, self.units.record_units
        counts, sample_counts = (
            columns.view_sizes[TEST_CASE_MASK][rows],
            columns.sample_counts[rows],
        )
        are_tests = counts >= MIN_SAMPLE_ID_COUNT
        if not counts.all():
            has_cases = (np.bincount(owners, counts) > 0)[owners]
            sizes = np.minimum.reduce([build_view(columns, x, rows).sizes for x in sample_masks])
            are_tests |= ~has_cases & _may_be_tests(sizes, sample_counts)
            is_flat = ~has_cases & (sizes == columns.view_sizes[UNSPECIFIED_KIND_MASK][rows])
            are_tests |= is_flat & _may_be_repeated_often(sizes, sample_counts)
            counts = np.where(has_cases, counts, sizes)
        are_tests &= counts < sample_counts
        repeat_counts = np.ones(len(self.units.rows))
        if are_tests.any() and not self._allows_for_repeats():
            np.maximum.at(
                repeat_counts, owners[are_tests], sample_counts[are_tests] / counts[are_tests]
            )
        return self.units.sample_counts / repeat_counts

    def bound_variances(
        self, design: Design, weights: Floats, test_counts: Floats
    ) -> Rounds[Floats]:
        """Return variances from those of `design` up to those of one sample for each test."""
        limits = self.score_variances / test_counts
        if (limits == design.variances).all():
            return design.variances
        low, high = yield from gather_rounds(
            compute_moments(each, weights) for each in (design, replace(design, variances=limits))
        )
        fraction = yield from self._fit_spread(
            high, test_counts, (design.variances, limits), (low.variance, high.variance)
        )
        return design.variances + fraction * (limits - design.variances)

    def bound_diluted_variance(self, design: Design, moments: Moments, view: View) -> Rounds[float]:
        """Return `bound_flat_variance`, if a list's shared IDs may be equally repeated tests."""
        columns, weights, sample_counts = self.columns, moments.weights, self.units.sample_counts
        low = yield from bound_flat_variance(columns, view, design.variances, weights)
        if not low or self._allows_for_repeats():
            return low
        shared_counts = yield from _count_shared_tests(view, sample_counts)
        has_tests = find_diluted_lists(columns, view.rows)
        has_tests &= _may_be_tests(shared_counts, sample_counts)
        # A few of those IDs, such as the model, may be settings.
        repeat_counts = np.minimum(
            sample_counts // np.maximum(1, shared_counts - MIN_SAMPLE_ID_COUNT + 1),
            np.ceil(sample_counts / np.maximum(1, shared_counts)),
        )
        repeat_counts = np.maximum(
            1, repeat_counts * has_tests * (sample_counts >= _MIN_REPEAT_RATIO * shared_counts)
        )
        test_counts = sample_counts / repeat_counts
        limits = np.maximum(design.variances, self.score_variances / test_counts)
        if (limits == design.variances).all():
            return low
        high = yield from bound_flat_variance(columns, view, limits, weights)
        fraction = yield from self._fit_spread(
            moments, test_counts, (design.variances, limits), (low, high)
        )
        return low + fraction * (high - low)

    def _allows_for_repeats(self) -> bool:
        """Return whether the precisions are too low to be those of samples within the range."""
        bounds = self.scale.bounds or _find_pass_range(self.columns)
        if not bounds:
            return False
        counts, width = self.units.sample_counts, bounds[1] - bounds[0]
        rates = counts * (self.units.estimates - bounds[0]) / width + _MAX_PSEUDO_COUNT
        rate = compute_mean(counts, rates / (counts + 2 * _MAX_PSEUDO_COUNT))
        max_variance = _MAX_ROUNDING_RATIO * rate * (1 - rate) * width * width
        return compute_mean(counts, self.score_variances) > max_variance

    def _fit_spread(
        self,
        moments: Moments,
        test_counts: Floats,
        variances: tuple[Floats, Floats],
        mean_variances: tuple[float, float],
    ) -> Rounds[float]:
        """Return how far from the lower `variances` to the higher ones the units' spread allows.

        `mean_variances` are those of the mean in both cases.
        """
        totals = [sum_ordered(moments.weights * each) for each in variances]
        low, high = totals[0] - mean_variances[0], totals[1] - mean_variances[1]
        # Near an end of the range, all tests in which the units differ may have equal scores.
        spread = sum_ordered(np.square(moments.weights * self.scale.width / test_counts))
        spread += measure_spread(self.units, moments)
        if spread >= high or high - low <= _MIN_SPREAD_FRACTION * totals[1]:
            return 1.0
        degrees_of_freedom = yield from count_spread_degrees_of_freedom(
            self.columns, self.units, variances[1] / high, moments
        )
        spread /= compute_chi_squared_ratio(_SPREAD_ERROR_RATE, degrees_of_freedom)
        fraction = (spread - low) / (high - low)
        if not self.scale.bounds and _shares_some_tests(moments.weights, variances[0], low):
            ratio, weight = _estimate_tail_ratio(self.units.estimates, variances[0], moments)
            fraction = max(fraction, weight * min(1.0, (ratio - 1) / (totals[1] / totals[0] - 1)))
            # If even the lower variances are far too high for the spread, shared tests cause them.
            fraction = max(fraction, 1 - spread / low / _MIN_PLAUSIBLE_SPREAD)
        return min(1.0, max(0.0, fraction))


def _shares_some_tests(weights: Floats, variances: Floats, expected_spread: float) -> bool:
    """Return whether `expected_spread` is between those of equal and of disjoint tests."""
    disjoint_spread = sum_ordered(weights * (1 - weights) * variances)
    return _MIN_SPREAD_FRACTION < expected_spread / disjoint_spread < 1 - _MIN_SPREAD_FRACTION


def _estimate_tail_ratio(
    estimates: Floats, variances: Floats, moments: Moments
) -> tuple[float, float]:
    """Return by what factor skewed scores show `variances` to be too low, and its weight.

    An outlier among the shared tests raises every variance, but not the spread of the `estimates`.
    An outlier in one unit that moves its estimate by d raises its true variance by d * d, whatever
    the shared tests are. So the third moment of the estimates is their covariance with the true
    variances. The weight rises with the significance of either of these two.
    """
    weights = moments.weights
    unit_count = 1 / sum_ordered(np.square(weights))
    if unit_count < _MIN_TAIL_UNIT_COUNT or np.ptp(variances) <= 1e-9 * variances.max():
        return 1.0, 0.0
    x, y = (standardize_values(values, weights) for values in (estimates, variances))
    skewness, correlation = (abs(compute_mean(weights, x * z)) for z in (x * x, y))
    t_score = correlation * math.sqrt((unit_count - 2) / max(1e-9, 1 - correlation * correlation))
    z_score = skewness * math.sqrt((unit_count + 1) * (unit_count + 3) / 6 / (unit_count - 2))
    stddev, variance_stddev = (compute_mean(weights, z) for z in (x * estimates, y * variances))
    ratio = skewness * stddev * stddev / variance_stddev / max(1e-9, correlation)
    weight = min(1.0, max(0.0, t_score - _MIN_TAIL_T_SCORE, z_score - _MIN_TAIL_Z_SCORE))
    return ratio * unit_count / (unit_count - 2), weight


def _count_shared_tests(view: View, sample_counts: Array) -> Rounds[Floats]:
    """Return how many of each flat list's shared IDs may be all of its tests, or 0."""
    row_count = len(view.rows)
    limits = 2, min(3, row_count), max(2, 3 * row_count // 4), row_count
    sums = yield from gather_rounds(view.sum_holder_range(limit, row_count) for limit in limits)
    shared, triple, frequent, common = (each.id_counts for each in sums)
    # Units that omit or sample tests also have a few in common, but more that most of them hold.
    is_sampled = (common < _MIN_CORE_SHARE * frequent) & (
        sample_counts < _MIN_REPEAT_RATIO * shared
    )
    is_sampled &= shared < sample_counts + MIN_SAMPLE_ID_COUNT
    # If most shared IDs have two holders, many tests have one, and the units' spread shows repeats.
    counts = shared * (2 * triple >= shared)
    # Examples or inherited observations may be the IDs that only some units share.
    return np.where(_may_be_tests(common, sample_counts) & ~is_sampled, common, counts)


def _may_be_tests(id_counts: Floats, sample_counts: Array) -> Array:
    return id_counts >= np.maximum(MIN_SAMPLE_ID_COUNT, MIN_TEST_FRACTION * sample_counts)


def _may_be_repeated_often(id_counts: Floats, sample_counts: Array) -> Array:
    """Return which flat lists may be small suites with more repeats than `_may_be_tests` allows."""
    is_multiple_count = sample_counts % np.maximum(1, id_counts) == 0
    is_suite: Array = (id_counts >= 2 * _MIN_SUITE_SIZE) & is_multiple_count
    is_suite |= id_counts >= np.maximum(_MIN_SUITE_SIZE, sample_counts / _MAX_REPEAT_COUNT)
    return is_suite


def _find_pass_range(columns: RecordColumns) -> tuple[float, float] | None:
    """Return the range of fractions or of percentages, if the estimates are such pass rates."""
    return next(((0.0, x) for x in (1.0, 100.0) if _are_pass_counts(columns, x)), None)


def _are_pass_counts(columns: RecordColumns, highest: float) -> bool:
    """Return whether the sums are those of passes, and the precisions not those of other integers.

    Integer scores, such as counts of errors, have an integer sum of squares.
    """
    rates, counts = columns.estimates / highest, columns.sample_counts
    if not 0 <= rates.min() <= rates.max() <= 1:
        return False
    totals = np.rint(rates * counts)
    if not (is_multiple(rates * counts, 1.0).all() or _are_rounded_rates(rates, counts)):
        return False
    squares = np.square(totals * highest) / counts + sum_squared_deviations(columns)
    return not is_multiple(squares, 1.0).all()


def _are_rounded_rates(rates: Floats, counts: Array) -> bool:
    """Return whether `rates` are whole numbers over `counts` after rounding, and not by chance."""
    step = next((x for x in _ROUNDING_STEPS if is_multiple(rates, x).all()), 0.0)
    errors = np.abs(rates - np.rint(rates * counts) / counts)
    if not step or (errors > 0.501 * step).any():
        return False
    # Any other rounded mean is such a rate with the probability of its count times the step.
    distinct_counts = np.unique(np.c_[rates, counts], axis=0)[:, 1]
    return math.prod(np.minimum(1.0, distinct_counts * step).tolist()) <= _MAX_CHANCE_MATCH_RATE
