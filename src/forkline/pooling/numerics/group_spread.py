"""The variance of a weighted mean of independent groups, such as clusters or branches.

It has the form sum(coefficients * deviations**2). Every sum is in the order of the groups.
"""

import math
from typing import Any

from forkline.compiled.intrinsics import compile_kernel
from forkline.compiled.kernel_helpers import compile_helper
from forkline.pooling.numerics.arithmetic import (
    compute_critical_value,
)
from forkline.pooling.numerics.cluster_design import count_degrees_of_freedom

# Beyond this, more degrees of freedom narrow a 95% interval by less than 4%.
_AMPLE_DEGREES_OF_FREEDOM = 30
# Between these two minority shares, the weight of the groups' spread rises from 0 to 1.
_STRAY_SHARE, _REPLICATE_SHARE = 1 / 30, 1 / 10
# From this many groups on, a minority can measure their spread, and so is more than strays.
MIN_REPLICATE_COUNT = 3
# Between these standard deviations of the log sizes, the size trend's weight rises from 0 to 1.
_EVEN_SIZE_STDDEV, _UNEVEN_SIZE_STDDEV = 0.25, 0.5
# Fitted for log-normal sizes with a shape of up to 1; see journal/cluster-size-trend.md.
_SIZE_TREND_FACTOR = 20
# Between these standard deviations of the log sizes, that factor rises by this multiple of itself.
_FITTED_SIZE_STDDEV, _SKEWED_SIZE_STDDEV, _SKEWED_SIZE_GAIN = 0.95, 1.35, 3
# With fewer clusters, the trend is so noisy that this gain would cost many decisions.
_MIN_GAIN_COUNT, _FULL_GAIN_COUNT = 12, 18
_TIE_RATIO = 1 + 1e-9  # weights within this ratio may differ by rounding only
# Rows of a table with a column for each group. Weights are positive and sum to 1, deviations are
# from the weighted mean, and coefficients are positive. A column stands for _COUNT equal groups.
GROUP_ROW_COUNT = 7
WEIGHT, DEVIATION, COEFFICIENT, _COUNT, _UNIT_WEIGHT, _OWN_MEAN, _OTHER_MEAN = range(
    GROUP_ROW_COUNT
)


@compile_helper
def minimize_variance(groups: Any, start: int, end: int, sign: float, reduction: float) -> float:
    """Return the least variance after lowering groups so that the mean falls by `reduction`.

    A `sign` of -1 raises the groups instead.
    The optimum truncates each deviation from the new mean at level * weight / coefficient.
    The weighted sum of the truncated deviations must be 0. It is concave and piecewise linear in
    the level, so Newton's method from 0 ends after finitely many steps.
    """
    weights, deviations = groups[WEIGHT, start:end], groups[DEVIATION, start:end]
    coefficients, level = groups[COEFFICIENT, start:end], 0.0
    while True:
        kept_sum = kept_variance = slope = 0.0
        for i in range(len(weights)):
            deviation = sign * deviations[i] + reduction
            if deviation * coefficients[i] > level * weights[i]:
                slope += weights[i] * weights[i] / coefficients[i]
            else:
                kept_sum += weights[i] * deviation
                kept_variance += coefficients[i] * deviation * deviation
        if not (slope > 0 and -kept_sum / slope > level):
            return kept_variance + level * level * slope
        level = -kept_sum / slope


@compile_helper
def design_for_effects(weights: Any, counts: Any, coefficients: Any) -> float:
    """Fill `coefficients` and return the degrees of freedom for groups whose means vary alike.

    Uneven weights would leave about one degree of freedom. The light groups measure the variance
    too, so the coefficients use capped weights. The cap minimizes the expected width at 95% if
    effects double the variance. It depends on no score.

    Args:
        weights: The weight of a group in the estimate. `counts * weights` sums to 1.
        counts: The number of groups that each element stands for.
    """
    square_sum, cap, min_weight = 0.0, 0.0, math.inf
    for i in range(len(weights)):
        square_sum += counts[i] * (weights[i] * weights[i])
        cap, min_weight = max(cap, weights[i]), min(min_weight, weights[i])
    best_cost, best_cap, best_freedom, capped = math.inf, cap, 0.0, coefficients
    while True:
        _cap_weights(weights, counts, cap, capped)
        freedom, noise, total = count_degrees_of_freedom(capped, counts), 0.0, 0.0
        for i in range(len(weights)):
            square = counts[i] * (capped[i] * capped[i])
            noise, total = noise + square / weights[i], total + square
        value = compute_critical_value(0.95, freedom)
        cost = value * value * (noise / total + 1 / square_sum)
        if cost < best_cost:
            best_cost, best_cap, best_freedom = cost, cap, freedom
        if not (cap > min_weight * _TIE_RATIO and freedom <= _AMPLE_DEGREES_OF_FREEDOM):
            break
        cap /= 2
    if best_cap != cap:
        _cap_weights(weights, counts, best_cap, capped)
    total = 0.0
    for i, weight in enumerate(weights):
        coefficients[i] = counts[i] * (capped[i] * capped[i])
        # A group's squared deviation has this expectation, over the variance of its mean.
        expectation = (1 - weight) * (1 - weight) + max(0.0, square_sum - weight * weight)
        total += coefficients[i] * expectation
    for i in range(len(weights)):
        coefficients[i] *= square_sum / total
    return best_freedom


@compile_helper
def _cap_weights(weights: Any, counts: Any, cap: float, capped: Any) -> None:
    total = 0.0
    for i in range(len(weights)):
        total += counts[i] * min(weights[i], cap)
    for i in range(len(weights)):
        capped[i] = min(weights[i], cap) / total


@compile_helper
def design_for_noise(weights: Any, counts: Any, coefficients: Any) -> float:
    """Fill in the CR2 `coefficients`, and return Bell and McCaffrey's degrees of freedom.

    The working model is independent tests, so a group's mean has a variance of 1 / weight. The
    arguments are those of `design_for_effects`.
    """
    total = squares = square_sum = 0.0
    for i, weight in enumerate(weights):
        coefficient = weight * weight / (1 - weight)
        coefficients[i] = counts[i] * coefficient
        total, squares = total + coefficients[i], squares + counts[i] * (coefficient * coefficient)
        square_sum += counts[i] * (weight * weight)
    return max(1.0, 1 / (square_sum + max(0.0, total * total - squares)))


@compile_kernel
def measure_spread(
    sums: Any, offsets: Any, last_count: int, is_noise: bool, groups: Any, start: int
) -> tuple[int, float, float, float, float, float, float, float]:
    """Fill the columns of `groups` from `start` with those of `sums` that have a weight.

    `sums` has the groups' weights, residual sums and sums of their own run's residuals. Its last
    column stands for `last_count` groups. `offsets`, unless empty, are what strata took from the
    means. `is_noise` selects `design_for_noise`.

    Returns:
        The end of the columns, which is `start` unless there are several groups. Then the group
        count, the degrees of freedom, the sum of the squared weights and the largest weight. Then
        the variances of the values, of the own run's scores and of the other run's.
    """
    end, total, count, square_sum, max_weight = start, 0.0, 0.0, 0.0, 0.0
    for weight in sums[0]:
        total += weight
    for i in range(sums.shape[1]):
        if sums[0, i] > 0:
            weight, size = sums[0, i] / total, last_count if i == sums.shape[1] - 1 else 1
            mean, own_mean = sums[1, i] / sums[0, i], sums[2, i] / sums[0, i]
            groups[WEIGHT, end], groups[_UNIT_WEIGHT, end] = weight, weight / size
            groups[DEVIATION, end], groups[_OWN_MEAN, end], groups[_COUNT, end] = (
                mean,
                own_mean,
                size,
            )
            groups[_OTHER_MEAN, end] = own_mean - mean - (offsets[i] if len(offsets) else 0.0)
            count, square_sum = count + size, square_sum + weight * weight / size
            end, max_weight = end + 1, max(max_weight, weight / size)
    if end < start + 2 or square_sum >= 1 - 1e-12:
        return start, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0
    design = (
        groups[_UNIT_WEIGHT, start:end],
        groups[_COUNT, start:end],
        groups[COEFFICIENT, start:end],
    )
    freedom = design_for_noise(*design) if is_noise else design_for_effects(*design)
    variance, own = (
        _center_row(groups, DEVIATION, start, end),
        _center_row(groups, _OWN_MEAN, start, end),
    )
    other = _center_row(groups, _OTHER_MEAN, start, end)
    return end, count, freedom, square_sum, max_weight, variance, own, other


@compile_helper
def _center_row(groups: Any, row: int, start: int, end: int) -> float:
    """Subtract the weighted mean from `row`, and return its variance."""
    mean = variance = 0.0
    for i in range(start, end):
        mean += groups[WEIGHT, i] * groups[row, i]
    for i in range(start, end):
        groups[row, i] -= mean
        variance += groups[COEFFICIENT, i] * (groups[row, i] * groups[row, i])
    return variance


@compile_kernel
def measure_size_trend(groups: Any, start: int, end: int) -> float:
    """Return how much higher larger groups score, scaled to the error that unseen ones can cause.

    It is the covariance of the groups' means with their standardized log size. It is 0 for groups
    of about equal sizes. Roots replace the logarithm and the powers, because they round exactly.
    """
    shares, levels = groups[_OWN_MEAN], groups[_OTHER_MEAN]
    total = root_sum = max_weight = mean = variance = covariance = 0.0
    for i in range(start, end):
        root_sum += groups[_COUNT, i] * math.sqrt(groups[_UNIT_WEIGHT, i])
        max_weight = max(max_weight, groups[_UNIT_WEIGHT, i])
    for i in range(start, end):
        root = math.sqrt(groups[_UNIT_WEIGHT, i]) * root_sum  # of the size, relative to the average
        shares[i] = groups[_COUNT, i] * root * math.sqrt(root)
        levels[i] = 16 * math.sqrt(math.sqrt(math.sqrt(root)))
        total, mean = total + shares[i], mean + shares[i] * levels[i]
    for i in range(start, end):
        level = levels[i] - mean / total
        variance += shares[i] / total * level * level
        covariance += shares[i] / total * level * groups[DEVIATION, i]
    stddev = math.sqrt(variance)
    if stddev <= _EVEN_SIZE_STDDEV:
        return 0.0
    share = min(1.0, (stddev - _EVEN_SIZE_STDDEV) / (_UNEVEN_SIZE_STDDEV - _EVEN_SIZE_STDDEV))
    rest = 1 - max_weight  # A sample with a dominant group is unlikely to lack a larger one.
    factor = _SIZE_TREND_FACTOR * share * rest * rest * rest / (root_sum * root_sum)
    # The more skewed the sizes, the farther an unseen cluster lies beyond those of the sample.
    return factor * _measure_size_gain(groups, start, end) * covariance / stddev


@compile_helper
def _measure_size_gain(groups: Any, start: int, end: int) -> float:
    """Return the factor of the trend for skewed sizes, whose logarithms the caller has set."""
    levels, count, total, square_sum = groups[_OTHER_MEAN], 0.0, 0.0, 0.0
    for i in range(start, end):
        count, total = count + groups[_COUNT, i], total + groups[_COUNT, i] * levels[i]
    for i in range(start, end):
        level = levels[i] - total / count
        square_sum += groups[_COUNT, i] * level * level
    excess = math.sqrt(square_sum / (count - 1)) - _FITTED_SIZE_STDDEV
    share = min(1.0, max(0.0, excess / (_SKEWED_SIZE_STDDEV - _FITTED_SIZE_STDDEV)))
    share *= min(1.0, max(0.0, (count - _MIN_GAIN_COUNT) / (_FULL_GAIN_COUNT - _MIN_GAIN_COUNT)))
    return 1 + _SKEWED_SIZE_GAIN * share


def compute_relevance(largest_share: float, group_count: int) -> float:
    """Rate the groups beside the largest, from 0 for strays to 1 for replicates.

    With only strays beside it, the effect of the largest group is part of the estimand.
    """
    share = (1 - largest_share) * min(MIN_REPLICATE_COUNT, math.sqrt(group_count - 1))
    position = min(1.0, max(0.0, (share - _STRAY_SHARE) / (_REPLICATE_SHARE - _STRAY_SHARE)))
    return position * position * (3 - 2 * position)  # smoothstep
