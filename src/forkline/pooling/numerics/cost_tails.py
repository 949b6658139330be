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

# The weights, three powers each of the costs and of their roots, and the squared differences.
COST_SUM_COUNT = 8
# This share of the mean is added to each cost, so that costs near 0 do not dominate the spread.
_OFFSET_SHARE = 1 / 32
_SURPLUS_TAIL_SHARE = 0.5
_MIN_SKEWNESS, _SKEWNESS_ERROR, _SKEWNESS_RAMP = 1.25, 3, 0.6
_MIN_ROOT_SKEWNESS, _ROOT_SKEWNESS_ERROR, _ROOT_SKEWNESS_RAMP = 0.2, 2.5, 0.3


@compile_kernel
def sum_cost_powers(costs: Any, residuals: Any, weights: Any, scales: Any, sums: Any) -> None:
    """Fill `sums` in fixed point. `scales` is (mean cost, highest cost, fixed-point scale).

    `residuals` are the runs' differences less their mean, in the unit of the fit.
    """
    mean, highest, scale = scales
    mean, inverse = mean / highest, 1 / highest
    center = math.sqrt(math.sqrt(mean + _OFFSET_SHARE * mean))
    total = costs_1 = costs_2 = costs_3 = roots_1 = roots_2 = roots_3 = squares = 0
    for test in range(len(costs)):
        weight, cost = weights[test] * scale, costs[test] * inverse
        x, root = cost - mean, math.sqrt(math.sqrt(cost + _OFFSET_SHARE * mean)) - center
        total += int(weight)
        costs_1, roots_1 = costs_1 + int(weight * x), roots_1 + int(weight * root)
        costs_2, roots_2 = costs_2 + int(weight * x * x), roots_2 + int(weight * root * root)
        costs_3 += int(weight * x * x * x)
        roots_3 += int(weight * root * root * root)
        squares += int(weight * residuals[test] * residuals[test])
    totals = total, costs_1, costs_2, costs_3, roots_1, roots_2, roots_3, squares
    for index, value in enumerate(totals):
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
        root_variance, root_skewness = _compute_moments(*(item / total for item in powers[3:6]))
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


def measure_cost_noise(
    sums: list[list[int]], costs: list[tuple[float, float]], unit: float
) -> tuple[float, float]:
    """Return the variation of one run's costs that the other's do not explain, and the skewness.

    The variation is a share of the mean, and 0 for proportional costs. The skewness is the larger
    of the two runs'. `sums` and `costs` are as for `estimate_excess_tails`.
    """
    (a, skewness_a), (b, skewness_b) = (
        _compute_moments(*(item / row[0] for item in row[1:4])) for row in sums
    )
    (mean_a, highest_a), (mean_b, highest_b) = costs
    a, b = math.sqrt(a) * (highest_a / mean_a), math.sqrt(b) * (highest_b / mean_b)
    # The variance of A / mean_a - B / mean_b follows from those of A, B and A - B.
    variance = sums[0][-1] / sums[0][0] * (unit / mean_a) * (unit / mean_b)
    variance += a * a * (1 - mean_a / mean_b) + b * b * (1 - mean_b / mean_a)
    return math.sqrt(max(0.0, variance) / 2), max(skewness_a, skewness_b)


def _compute_moments(first: float, second: float, third: float) -> tuple[float, float]:
    """Return the variance and the skewness, given the raw moments."""
    if (variance := second - first * first) <= 0:
        return 0.0, 0.0
    third -= first * (3 * variance + first * first)
    return variance, third / variance / math.sqrt(variance)


def _clip_share(value: float) -> float:
    return min(1.0, max(0.0, value))
