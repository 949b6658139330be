"""The variance of a weighted mean of independent groups, such as clusters or branches."""

import math
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.numerics.arithmetic import (
    compute_critical_value,
    compute_mean,
    normalize_weights,
    sum_ordered,
)
from forkline.pooling.numerics.cluster_design import compute_cluster_design
from forkline.pooling.queries import Floats

# Beyond this, more degrees of freedom narrow a 95% interval by less than 4%.
_AMPLE_DEGREES_OF_FREEDOM = 30
# Between these two minority shares, the weight of the groups' spread rises from 0 to 1.
_STRAY_SHARE, _REPLICATE_SHARE = 1 / 30, 1 / 10
# From this many groups on, a minority can measure their spread, and so is more than strays.
MIN_REPLICATE_COUNT = 3
_MAX_TREND_SIZE = 3  # relative to the average; a larger group has no more weight in the size trend
_TIE_RATIO = 1 + 1e-9  # weights within this ratio may differ by rounding only


@dataclass(frozen=True)
class GroupSpread:
    """A variance of the form sum(coefficients * deviations**2)."""

    weights: Floats  # positive, with the sum 1
    deviations: Floats  # of the groups' means from their weighted mean
    coefficients: Floats  # positive

    @cached_property
    def variance(self) -> float:
        return sum_ordered(self.coefficients * np.square(self.deviations))

    def compute_min_variance(self, sign: float, reduction: float) -> float:
        """Return the least variance after lowering groups so that the mean falls by `reduction`.

        A `sign` of -1 raises the groups instead.
        """
        if not reduction:
            return self.variance
        return _minimize_variance(self.weights, self.deviations, self.coefficients, sign, reduction)


@compile_kernel
def _minimize_variance(
    weights: Floats, deviations: Floats, coefficients: Floats, sign: float, reduction: float
) -> float:
    """The optimum truncates each deviation from the new mean at level * weight / coefficient.

    The weighted sum of the truncated deviations must be 0. It is concave and piecewise linear in
    the level, so Newton's method from 0 ends after finitely many steps.
    """
    level = 0.0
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


def design_for_effects(weights: Floats, counts: Floats) -> tuple[Floats, float]:
    """Return the coefficients and degrees of freedom for groups whose means vary alike.

    Uneven weights would leave about one degree of freedom. The light groups measure the variance
    too, so the coefficients use capped weights. The cap minimizes the expected width at 95% if
    effects double the variance. It depends on no score.

    Args:
        weights: The weight of a group in the estimate. `counts * weights` sums to 1.
        counts: The number of groups that each element stands for.
    """
    square_sum = sum_ordered(counts * np.square(weights))
    candidates, cap, min_weight = [], float(weights.max()), float(weights.min())
    while True:
        capped = np.minimum(weights, cap)
        capped /= sum_ordered(counts * capped)
        degrees_of_freedom = compute_cluster_design(capped, counts)[1]
        squares = counts * np.square(capped)
        noise_variance = sum_ordered(squares / weights) / sum_ordered(squares)
        critical_value = compute_critical_value(0.95, degrees_of_freedom)
        cost = critical_value * critical_value * (noise_variance + 1 / square_sum)
        candidates.append((cost, squares, degrees_of_freedom))
        if cap <= min_weight * _TIE_RATIO or degrees_of_freedom > _AMPLE_DEGREES_OF_FREEDOM:
            break
        cap /= 2
    _, squares, degrees_of_freedom = min(candidates, key=lambda candidate: candidate[0])
    # A group's squared deviation has this expectation, in multiples of the variance of its mean.
    expectations = np.square(1 - weights) + np.maximum(0, square_sum - np.square(weights))
    return squares * (square_sum / sum_ordered(squares * expectations)), degrees_of_freedom


def design_for_noise(weights: Floats, counts: Floats) -> tuple[Floats, float]:
    """Return the CR2 coefficients and Bell and McCaffrey's degrees of freedom.

    The working model is independent tests, so a group's mean has a variance of 1 / weight. The
    arguments are those of `design_for_effects`.
    """
    coefficients = np.square(weights) / (1 - weights)
    total = sum_ordered(counts * coefficients)
    cross_terms = total * total - sum_ordered(counts * np.square(coefficients))
    squared_norm = sum_ordered(counts * np.square(weights)) + max(0.0, cross_terms)
    return counts * coefficients, max(1.0, 1 / squared_norm)


def design_size_trend(weights: Floats, counts: Floats) -> Floats:
    """Return the coefficients of the groups' means in their covariance with about their log size.

    Sizes below the average count as equal, so that lowering small groups cannot erase the trend at
    little cost to the mean. The arguments are those of `design_for_effects`.
    """
    sizes = weights * sum_ordered(counts)
    shares = normalize_weights(counts * np.minimum(_MAX_TREND_SIZE, sizes))
    levels = 4 * np.sqrt(np.sqrt(sizes.clip(1)))  # unlike a logarithm, it is rounded exactly
    coefficients: Floats = shares * (levels - compute_mean(shares, levels))
    return coefficients


def compute_relevance(largest_share: float, group_count: int) -> float:
    """Rate the groups beside the largest, from 0 for strays to 1 for replicates.

    With only strays beside it, the effect of the largest group is part of the estimand.
    """
    share = (1 - largest_share) * min(MIN_REPLICATE_COUNT, math.sqrt(group_count - 1))
    position = min(1.0, max(0.0, (share - _STRAY_SHARE) / (_REPLICATE_SHARE - _STRAY_SHARE)))
    return position * position * (3 - 2 * position)  # smoothstep
