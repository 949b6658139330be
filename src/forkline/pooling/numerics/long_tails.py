"""The upper margin of costs, whose sample may have missed a long tail."""

import math

from forkline.compiled.kernel_helpers import compile_helper
from forkline.pooling.numerics.arithmetic import compute_critical_value

# These are fitted, so that the upper bound of ten or more log-normal costs with a shape of up to 2
# misses in at most 3.5% of runs.
_COST_TAIL_FACTOR, _COST_ERROR_GROWTH, _MAX_COST_EXTENSION = 0.9, 2.5, 3
_MIN_TAIL_VARIATION, _MAX_SMALL_COST_COUNT, _SMALL_COST_COUNT_RAMP = 0.2, 50, 20
# These are fitted likewise for differences of 15 or more pairs of costs.
_EXCESS_TAIL_FACTOR, _MAX_EXCESS_EXTENSION, _LARGE_LOG_VARIANCE = 28, 11, 1.5
AMPLE_COST_COUNT = 100  # below it, the limits of the extension grow in inverse proportion
# An unseen test may exceed the others by this many standard deviations of their noise, and by at
# most this many means. These are fitted to public costs of agents; see journal/cost-differences.md.
_OUTLIER_STDDEV_COUNT, _MAX_OUTLIER_RATIO, _MAX_PAIRED_OUTLIER_RATIO = 8, 4, 6
_OUTLIER_SKEWNESS_RAMP, _CHANCE_SKEWNESS_ERROR_COUNT = 0.5, 2
_MAX_GRADE_SKEWNESS = 0.7  # Compared scores that may be grades need more to count as costs.
_GRADE_MAXIMA = 1, 10, 100


def fits_grade_scale(highest: float) -> bool:
    """Return whether the `highest` score is in the upper half of a usual scale of grades."""
    return any(maximum / 2 < highest <= maximum for maximum in _GRADE_MAXIMA)


def estimate_outlier_ratio(
    variation: float, skewness: float, count: float, *, has_cost_sign: bool, is_paired: bool
) -> float:
    """Return the multiple of the mean by which an unseen test may exceed `count` others.

    Args:
        variation: The standard deviation of their noise, as a share of their mean.
        skewness: Their skewness, toward the tail.
        has_cost_sign: Whether the scores start near 0, and the tail points away from it. Other
            scores count as costs only if they are more skewed than normal ones are by chance.
        is_paired: Whether the run is compared with another.
    """
    if not has_cost_sign:
        chance_skewness = _CHANCE_SKEWNESS_ERROR_COUNT * math.sqrt(6 / count)
        skewness -= max(chance_skewness, _MAX_GRADE_SKEWNESS * is_paired)
    weight = min(1.0, max(0.0, skewness / _OUTLIER_SKEWNESS_RAMP))
    max_ratio = _MAX_PAIRED_OUTLIER_RATIO if is_paired else _MAX_OUTLIER_RATIO
    return weight * min(max_ratio, _OUTLIER_STDDEV_COUNT * variation)


@compile_helper
def estimate_skewness_deficit(count: float) -> float:
    """Return about how much `count` costs can understate their skewness. It is 0 from 50 on."""
    return max(0.0, (_MAX_SMALL_COST_COUNT - count) / _SMALL_COST_COUNT_RAMP)


@compile_helper
def compute_long_tail_extension(
    margin: float, mean: float, variation: float, count: float, confidence: float, weight: float
) -> float:
    """Return what the upper `margin` of `count` non-negative scores lacks if they missed a tail.

    It is `weight` times Johnson's correction, at the skewness of a log-normal distribution with the
    coefficient of `variation`. It starts at a `variation` of 0.5, and earlier for a small `count`,
    which understates it.
    """
    value = compute_critical_value(confidence, math.inf)
    if not value:
        return 0.0
    share = min(estimate_skewness_deficit(count), variation / _MIN_TAIL_VARIATION - 1)
    weight *= _COST_TAIL_FACTOR * min(1.0, max(0.0, share, 2 * variation - 1))
    ratio = margin / mean
    error = margin / value * (1 + ratio + _COST_ERROR_GROWTH * ratio * ratio)  # at the bound
    shift = (2 * value * value + 1) / 6 * (3 + variation * variation) * error * error / mean
    return min(_MAX_COST_EXTENSION * max(1, AMPLE_COST_COUNT / count) * margin, weight * shift)


@compile_helper
def compute_excess_tail(log_variance: float, other_log_variance: float) -> float:
    """Return the share of their mean by which the tail of some costs exceeds that of others."""
    return max(0.0, log_variance - other_log_variance) * min(
        1.0, log_variance / _LARGE_LOG_VARIANCE
    )


@compile_helper
def compute_excess_extension(margin: float, excess: float, count: float) -> float:
    """Return what the `margin` of `count` differences lacks if one run has an `excess` tail."""
    root = math.sqrt(count)
    return (
        min(_EXCESS_TAIL_FACTOR * excess / math.sqrt(root), _MAX_EXCESS_EXTENSION * margin) / root
    )
