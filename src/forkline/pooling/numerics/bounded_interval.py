"""The confidence interval for a mean of scores between 0 and 1."""

import math

import numpy as np

from forkline.compiled.kernel_helpers import compile_helper
from forkline.pooling.numerics import special_functions
from forkline.pooling.numerics.arithmetic import (
    compute_critical_value,
    compute_median,
    compute_normal_probability,
    compute_normal_quantile,
    compute_unseen_share,
    round_quantile,
)
from forkline.pooling.numerics.arrays import Floats

# The beta quantile loses its accuracy for shape parameters near 1e16.
_MAX_COUNT = 1e12
MAX_EFFECT_STDDEV = 0.8  # on the probit scale; the assumption of the default interval
_OUTLIER_RATE = 0.01  # of runs whose effects are as large as the interval assumes


def compute_bounded_interval(
    mean: float, variance: float, count: float, confidence: float, pseudo_weight: float = 1.0
) -> tuple[float, float]:
    """Return the lower and upper bound. For pass/fail scores they are Clopper-Pearson's.

    Each bound adds a pseudo-score at the far end of the range, and is a quantile of the beta
    distribution with the moments of the scores' Dirichlet-weighted mean (Gaffke's bound).

    Args:
        mean: The mean score, from 0 to 1.
        variance: The variance of `mean`, which may be 0.
        count: The number of independent scores. It is lowered to mean * (1 - mean) / `variance`.
        confidence: The coverage of the interval.
        pseudo_weight: The number of scores that the pseudo-score stands for.
    """
    mean, count = min(1.0, max(0.0, mean)), min(count / pseudo_weight, _MAX_COUNT)
    if variance > 0 and 0 < mean < 1:
        count = min(count, mean * (1 - mean) / variance)
    tail = (1 - confidence) / 2
    lower = compute_lower_bound(mean, variance, count, tail)
    upper = 1 - compute_lower_bound(1 - mean, variance, count, tail)
    return min(lower, mean), max(upper, mean)


@compile_helper
def compute_effect_offset(rate: float, group_count: float, confidence: float) -> float:
    """Return how far the mean can be below `rate` if `group_count` groups all reach that rate."""
    share = compute_unseen_share(confidence, group_count)
    probit = compute_normal_quantile(rate) - MAX_EFFECT_STDDEV * compute_normal_quantile(share)
    probit /= math.sqrt(1 + MAX_EFFECT_STDDEV * MAX_EFFECT_STDDEV)
    return max(0.0, compute_normal_probability(-probit) - (1 - rate))


def has_outlying_rate(rates: Floats, counts: Floats) -> bool:
    """Return whether branches' `rates`, of `counts` tests each, contradict the assumed effects.

    A branch must exceed their limit by three standard errors of as many pass/fail tests, and by
    three tests.
    """
    median_count = compute_median(counts)
    center = compute_normal_quantile(
        (compute_median(rates) * median_count + 1) / (median_count + 2)
    )
    # The median of n normal effects has pi / (2 n) of the variance of one.
    distance = MAX_EFFECT_STDDEV * math.sqrt(1 + math.pi / (2 * len(rates)))
    distance *= compute_critical_value(1 - _OUTLIER_RATE / len(rates))
    for sign in (-1, 1):
        limit = min(1.0, compute_normal_probability(center + sign * distance))
        tolerances = 3 * np.maximum(np.sqrt(limit * (1 - limit) / counts), 1 / counts)
        if (sign * (rates.clip(0, 1) - limit) > tolerances).any():
            return True
    return False


@compile_helper
def compute_lower_bound(mean: float, variance: float, count: float, tail: float) -> float:
    """Return the lower bound of `compute_bounded_interval` that misses with the rate `tail`."""
    # Of one score. The second term is the largest variance that scores with this mean can have.
    score_variance = min(count * variance, mean * (1 - mean))
    beta_mean = count * mean / (count + 1)
    beta_variance = (
        count * (score_variance + mean * mean / (count + 1)) / ((count + 1) * (count + 2))
    )
    if beta_variance <= 0:
        return 0.0
    beta_complement = (count * (1 - mean) + 1) / (count + 1)
    size = beta_mean * beta_complement / beta_variance - 1
    quantile = special_functions.betaincinv(beta_mean * size, beta_complement * size, tail)
    # The distance is rounded, not the bound, so that a narrow interval keeps its significant bits.
    return max(0.0, mean - round_quantile(mean - quantile)) if quantile > 0 else 0.0
