"""Step 10: what means of unbounded scores show of their skewness, in any sign, offset and unit.

journal/bugs/signed-scores-lose-allowances.md has the measurements behind the constants.
"""

import math
from typing import NamedTuple

import numpy as np

from forkline.pooling.means.fit import Fit
from forkline.pooling.means.score_model import are_stated_variances
from forkline.pooling.means.weighting import standardize_values
from forkline.pooling.numerics.arithmetic import (
    compute_chi_squared_ratio,
    compute_mean,
    sum_ordered,
)

# Of the units' variances with those that a range implies.
_MIN_RANGE_CORRELATION, _FULL_RANGE_CORRELATION = 0.75, 0.9
_TWO_VALUE_CORRELATION, _FAR_END_FACTOR = 0.9999, 1.6
_MIN_SKEWNESS_UNIT_COUNT = 2.5  # Three units of unequal sizes count as fewer than 3.
# Student's margin for n log-normal scores with a shape of 1.5 must grow by the first number over
# sqrt(n) of itself, and by the second with a shape of 2.
_UNKNOWN_TAIL_GROWTH, _MAX_TAIL_GROWTH = 10, 22
_SKEWNESS_ERROR, _IGNORED_SKEWNESS, _SMALL_SAMPLE_FACTOR = 2, 0.3, 5
_SAMPLE_DEFICIT_FACTOR, _AMPLE_SAMPLE_COUNT = 55, 200
_MIN_TAIL_COUNT, _FULL_TAIL_COUNT = 5, 10
# Tests explain the units' spread up to this quantile. The minimum share prevents a division by 0.
_SPREAD_CONFIDENCE, _MIN_TEST_SHARE = 0.9, 1e-6
_MAX_JITTER_SHARE = 0.25  # of a unit's variance
_MAX_OWN_VARIATION = 0.5  # Noise with an eighth of the variance causes about this much.
_AMPLE_OWN_TEST_RATIO = 2  # of the tests in which units differ to the independent ones
_NORMAL_OUTLIER_SQUARE = 4  # the third moment of the squares of normal scores over the second


class InferredRange(NamedTuple):
    """A range in which the scores may lie. Its margins count with `weight`."""

    lowest: float
    highest: float
    weight: float = 1.0


def compute_range_weight(correlation: float, end_share: float) -> float:
    """Return the weight of a range, at an end of which `end_share` of the units lie."""
    span = _FULL_RANGE_CORRELATION - _MIN_RANGE_CORRELATION
    return min(1.0, max(2 * end_share, (correlation - _MIN_RANGE_CORRELATION) / span))


def infer_range(fit: Fit) -> InferredRange | None:
    """Return the shortest range that the units' variances follow, as those of pass rates do.

    Scores with the values a and b have the mean square (a + b) x - a b at the mean x. So the line
    through the units' mean squares meets the parabola of x at the two values.
    """
    weights, variances = fit.moments.weights, fit.score_variances
    stddev, end_share = math.sqrt(fit.score_variance), max(variances.end_shares)
    means = (fit.units.estimates - fit.moments.mean) / stddev
    spread = compute_mean(weights, np.square(means))
    if not spread or not (end_share or shows_skewness(fit)):
        return None
    measured = variances.measured / fit.score_variance
    squares = np.square(means) + measured
    center = compute_mean(weights, means * (squares - compute_mean(weights, squares))) / spread / 2
    radius = math.sqrt(float((np.square(means - center) + measured).max()))
    expected, observed = (
        standardize_values(values, weights) for values in (-np.square(means - center), measured)
    )
    correlation = compute_mean(weights, expected * observed)
    weight, ends = compute_range_weight(correlation, end_share), [center - radius, center + radius]
    if correlation < _TWO_VALUE_CORRELATION:  # Other scores vary less than their range allows.
        ends[center > 0] *= 1 + (_FAR_END_FACTOR - 1) * abs(center) / radius
    lowest, highest = (fit.moments.mean + end * stddev for end in ends)
    return InferredRange(lowest, highest, weight) if weight and lowest < highest else None


def compute_tail_growth(fit: Fit, tail_sign: float, count: float) -> float:
    """Return the share of itself by which the margin of `count` scores must grow for a long tail.

    The tail is toward high scores if `tail_sign` is 1. The units' variances bound the skewness on
    that side. One or two units show none, so their scores may be costs with any sign and offset.
    """
    if not shows_skewness(fit):
        is_stated = are_stated_variances(fit.score_variances.used, fit.units.estimates)
        return 0.0 if is_stated else _UNKNOWN_TAIL_GROWTH / math.sqrt(count)
    measured = _estimate_tail_growth(fit, tail_sign, count, 1.0)
    hidden = min(_UNKNOWN_TAIL_GROWTH / math.sqrt(count), bound_tail_growth(fit, tail_sign, count))
    # Units that differ by a slight jitter show no more of their shared tests than clones do.
    similarity = 1 - fit.agreement.spread / fit.agreement.mean_variance / _MAX_JITTER_SHARE
    # Effects raise the spread of the estimates, but not that of the variances.
    variation, outlier_square = _measure_variance_spread(fit)
    scarcity = max(0.0, 1 - _count_own_tests(fit) / count / _AMPLE_OWN_TEST_RATIO)
    similarity = max(0.0, similarity, scarcity * (1 - variation / _MAX_OWN_VARIATION))
    # Without shared tests, effects that hide the skewness also dominate the margin.
    own_variance = sum_ordered(np.square(fit.moments.weights) * fit.design.variances)
    shared_share = max(0.0, 1 - own_variance / fit.moments.variance)
    outlier_growth = max(0.0, outlier_square - _NORMAL_OUTLIER_SQUARE) / math.sqrt(count)
    room = max(0.0, hidden - measured)
    return measured + min(room, similarity * room + shared_share * min(room, outlier_growth))


def _measure_variance_spread(fit: Fit) -> tuple[float, float]:
    """Return how much the units' variances differ, and the outliers that their skewness implies.

    The first value is their relative variance times the tests of a unit. The second is about the
    squared z score of a test that only one unit has.
    """
    weights, variances = fit.moments.weights, fit.score_variances.observed
    deviations = variances / (compute_mean(weights, variances) or 1.0)
    deviations -= compute_mean(weights, deviations)
    squares, test_count = np.square(deviations), compute_mean(weights, fit.test_counts)
    if not (second := compute_mean(weights, squares)):
        return 0.0, 0.0
    third = compute_mean(weights, squares * deviations)
    return test_count * second, test_count * third / second


def _count_own_tests(fit: Fit) -> float:
    """Return about the number of tests in which the units differ."""
    return (1 - fit.moments.variance / fit.agreement.mean_variance) * sum_ordered(fit.test_counts)


def bound_tail_growth(fit: Fit, tail_sign: float, count: float) -> float:
    """Return the growth for the largest skewness that three or more units may hide.

    Noise and effects spread the estimates without changing the variances. So the slope of the
    variances shows the skewness only times the share of the spread that is due to the tests.
    """
    agreement = fit.agreement
    ratio = compute_chi_squared_ratio(_SPREAD_CONFIDENCE, agreement.degrees_of_freedom)
    expected = ratio * (agreement.mean_variance - fit.moments.variance)
    share = expected / agreement.spread if agreement.spread > max(0.0, expected) else 1.0
    return _estimate_tail_growth(fit, tail_sign, count, max(_MIN_TEST_SHARE, share))


def _estimate_tail_growth(fit: Fit, tail_sign: float, count: float, test_share: float) -> float:
    """`test_share` of the units' spread is due to the tests in which they differ."""
    skewness = tail_sign * fit.variance_slope * math.sqrt(fit.score_variance)
    error = _SKEWNESS_ERROR / math.sqrt(test_share * (_count_distinct_units(fit) - 2))
    skewness = max(0.0, max(skewness, skewness / test_share) + (error - _IGNORED_SKEWNESS))
    # A small sample that lacks its tail understates a large skewness most.
    # The skewness is that of the tests in which the units differ.
    sample_count = max(count, _count_own_tests(fit))
    factor = 1 + _SMALL_SAMPLE_FACTOR * skewness / math.sqrt(sample_count)
    deficit = max(0.0, 1 / sample_count - 1 / _AMPLE_SAMPLE_COUNT)
    factor += _SAMPLE_DEFICIT_FACTOR * skewness * skewness * deficit
    return min(_MAX_TAIL_GROWTH, skewness * factor) / math.sqrt(count)


def may_have_tail(fit: Fit) -> bool:
    """Return whether the precisions may be estimates from scores without a range."""
    has_range = fit.scale.two_values or fit.scale.is_graded or fit.score_variances.is_unknown
    return fit.degrees_of_freedom < math.inf and not has_range


def shows_skewness(fit: Fit) -> bool:
    """Return whether enough units differ for their variances to show the scores' skewness."""
    return _count_distinct_units(fit) >= _MIN_SKEWNESS_UNIT_COUNT


def compute_tail_weight(count: float) -> float:
    """Return the weight of `compute_tail_growth` for `count` scores of an unknown origin."""
    return min(1.0, max(0.0, (count - _MIN_TAIL_COUNT) / (_FULL_TAIL_COUNT - _MIN_TAIL_COUNT)))


def _count_distinct_units(fit: Fit) -> float:
    """Return Kish's effective number of units, or the number of their distinct estimates."""
    count = fit.units.distinct_estimate_count
    # Discrete scores repeat their estimates without being clones.
    limit = count if count < _MIN_SKEWNESS_UNIT_COUNT else math.inf
    return min(limit, 1e-6 + 1 / sum_ordered(np.square(fit.moments.weights)))
