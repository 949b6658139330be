"""Estimates how much of one run's costs a comparison may have missed.

If one run's costs have the longer tail, so have the differences. A sample that lacks the few large
costs has a low mean and does not look skewed. But the bulk of log-normal costs also shows their
spread on a logarithmic scale, so the two runs' spreads on that scale are compared instead.

Fourth roots replace the logarithm, because they round exactly. journal/cost-differences.md has the
measurements behind the constants.
"""

import math
from typing import Any

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.numerics.long_tails import compute_excess_tail

COST_SUM_COUNT = 7  # the weights, and three powers each of the costs and of their roots
# This share of the mean is added to each cost, so that costs near 0 do not dominate the spread.
_OFFSET_SHARE = 1 / 32
_SURPLUS_TAIL_SHARE = 0.5
_MIN_SKEWNESS, _SKEWNESS_ERROR, _SKEWNESS_RAMP = 1.25, 3, 0.6
_MIN_ROOT_SKEWNESS, _ROOT_SKEWNESS_ERROR, _ROOT_SKEWNESS_RAMP = 0.2, 2.5, 0.3


@compile_kernel
def sum_cost_powers(costs: Any, weights: Any, scales: Any, sums: Any) -> None:
    """Fill `sums` in fixed point. `scales` is (mean cost, highest cost, fixed-point scale)."""
    mean, highest, scale = scales
    mean, inverse = mean / highest, 1 / highest
    center = math.sqrt(math.sqrt(mean + _OFFSET_SHARE * mean))
    total = costs_1 = costs_2 = costs_3 = roots_1 = roots_2 = roots_3 = 0
    for test in range(len(costs)):
        weight, cost = weights[test] * scale, costs[test] * inverse
        x, root = cost - mean, math.sqrt(math.sqrt(cost + _OFFSET_SHARE * mean)) - center
        total += int(weight)
        costs_1, roots_1 = costs_1 + int(weight * x), roots_1 + int(weight * root)
        costs_2, roots_2 = costs_2 + int(weight * x * x), roots_2 + int(weight * root * root)
        costs_3 += int(weight * x * x * x)
        roots_3 += int(weight * root * root * root)
    for index, value in enumerate((total, costs_1, costs_2, costs_3, roots_1, roots_2, roots_3)):
        sums[index] = value


def estimate_excess_tails(
    sums: list[list[int]], costs: list[tuple[float, float]], test_count: float, margin: float
) -> list[float]:
    """Return, for each of two runs, the share of its mean by which its tail exceeds the other's.

    Args:
        sums: Those of `sum_cost_powers` for each run.
        costs: The mean and the highest cost of each run.
        margin: That of the difference of their means, by the normal approximation.
    """
    variances, weights, error = [], [], 1 / math.sqrt(test_count)
    for (total, *powers), (mean, highest) in zip(sums, costs, strict=True):
        mean /= highest
        variance, skewness = _compute_moments(*(item / total for item in powers[:3]))
        root_variance, root_skewness = _compute_moments(*(item / total for item in powers[3:]))
        variances.append(16 * root_variance / math.sqrt(mean))  # about that of the logarithms
        # Grades have no long tail. Scores with two values have the least possible skewness.
        if variation := math.sqrt(variance) / mean:
            skewness -= max(0.0, variation - 1 / variation)
        weight = (skewness + _SKEWNESS_ERROR * error - _MIN_SKEWNESS) / _SKEWNESS_RAMP
        # Attempts that cost nothing spread the roots too, but skew them to the left.
        root_weight = root_skewness + _ROOT_SKEWNESS_ERROR * error - _MIN_ROOT_SKEWNESS
        weights.append(_clip_share(weight) * _clip_share(root_weight / _ROOT_SKEWNESS_RAMP))
    tails, means = [], [mean for mean, _ in costs]
    for side, weight in enumerate(weights):
        # Costs of one shape differ by a multiple of that shape. The upper bound of that multiple
        # counts, so it is 0 in a sample whose bound is a difference of 0.
        surplus = _clip_share((means[side] + margin - means[1 - side]) / means[side])
        tail = _SURPLUS_TAIL_SHARE * surplus * compute_excess_tail(variances[side], 0.0)
        tails.append(weight * (tail + compute_excess_tail(variances[side], variances[1 - side])))
    return tails


def compute_cost_stddev(sums: list[int], highest: float) -> float:
    """Return the standard deviation of the costs behind the `sums` of `sum_cost_powers`."""
    return highest * math.sqrt(_compute_moments(*(item / sums[0] for item in sums[1:4]))[0])


def _compute_moments(first: float, second: float, third: float) -> tuple[float, float]:
    """Return the variance and the skewness, given the raw moments."""
    if (variance := second - first * first) <= 0:
        return 0.0, 0.0
    third -= first * (3 * variance + first * first)
    return variance, third / variance / math.sqrt(variance)


def _clip_share(value: float) -> float:
    return min(1.0, max(0.0, value))
