"""Measures how much the means of clusters or branches differ."""

import math
from dataclasses import dataclass

import numpy as np

from forkline.pooling.numerics.arithmetic import compute_critical_value, sum_ordered
from forkline.pooling.numerics.cluster_design import compute_cluster_design
from forkline.pooling.queries import Floats

# Beyond this, more degrees of freedom narrow a 95% interval by less than 4%.
_AMPLE_DEGREES_OF_FREEDOM = 30
# Between these two minority shares, the weight of the groups' spread rises from 0 to 1.
_STRAY_SHARE, _REPLICATE_SHARE = 1 / 30, 1 / 10
# From this many groups on, a minority can measure their spread, and so is more than strays.
MIN_REPLICATE_COUNT = 3


@dataclass(frozen=True)
class GroupSpread:
    """The variance of one group's mean, averaged over the groups with the weights `shares`."""

    variance: float
    degrees_of_freedom: float
    shares: Floats  # they sum to 1


def estimate_group_spread(
    weights: Floats, counts: Floats, means: Floats, mean_squares: Floats
) -> GroupSpread:
    """Return the CR2 estimate for two or more groups, with the heaviest weights capped.

    Uneven weights leave about one degree of freedom. The groups' effects have one distribution, so
    the light groups measure its variance too. They are noisier, which errs on the wide side.

    Args:
        weights: The weight of a group in the estimate. `counts * weights` sums to 1.
        counts: The number of groups that each element stands for.
        means: The average of these groups' means.
        mean_squares: The average of their squares.
    """
    capped, divisors, degrees_of_freedom = _cap_weights(weights, counts)
    center = sum_ordered(counts * capped * means)
    deviations = np.square(means - center) + np.maximum(0, mean_squares - np.square(means))
    shares = counts * np.square(capped)
    shares /= sum_ordered(shares)
    return GroupSpread(sum_ordered(shares * deviations / divisors), degrees_of_freedom, shares)


def compute_relevance(largest_share: float, group_count: int) -> float:
    """Rate the groups beside the largest, from 0 for strays to 1 for replicates.

    With only strays beside it, the effect of the largest group is part of the estimand.
    """
    share = (1 - largest_share) * min(MIN_REPLICATE_COUNT, math.sqrt(group_count - 1))
    position = min(1.0, max(0.0, (share - _STRAY_SHARE) / (_REPLICATE_SHARE - _STRAY_SHARE)))
    return position * position * (3 - 2 * position)  # smoothstep


def _cap_weights(weights: Floats, counts: Floats) -> tuple[Floats, Floats, float]:
    """Choose the cap that minimizes the expected width if group effects double the variance.

    The choice depends on no score, and not on the confidence level, so that intervals are nested.
    """
    effect_variance = 1 / sum_ordered(counts * np.square(weights))
    candidates, cap, min_weight = [], float(weights.max()), float(weights.min())
    while True:
        capped = np.minimum(weights, cap)
        capped /= sum_ordered(counts * capped)
        divisors, degrees_of_freedom = compute_cluster_design(capped, counts)
        squares = counts * np.square(capped)
        noise_variance = sum_ordered(squares / weights) / sum_ordered(squares)
        critical_value = compute_critical_value(0.95, degrees_of_freedom)
        cost = critical_value * critical_value * (noise_variance + effect_variance)
        candidates.append((cost, (capped, divisors, degrees_of_freedom)))
        if cap <= min_weight or degrees_of_freedom > _AMPLE_DEGREES_OF_FREEDOM:
            return min(candidates, key=lambda candidate: candidate[0])[1]
        cap /= 2
