"""The confidence interval for a mean of scores between 0 and 1."""

import math
from collections.abc import Iterable
from dataclasses import dataclass

from scipy import special

from forkline.pooling.numerics.arithmetic import round_quantile

# The beta quantile loses its accuracy for shape parameters near 1e16.
_MAX_COUNT = 1e12


@dataclass(frozen=True)
class EffectSize:
    """The measured effects of one division of the scores into groups, such as forks."""

    variance_ratio: float = 0.0  # the variance that they add to the mean, over that without them
    degrees_of_freedom: float = 0.0

    @property
    def share(self) -> float:
        """Their share of a squared margin. Few groups understate it, so a half counts as all."""
        return min(1.0, max(0.0, self.variance_ratio))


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


def compute_skewed_margins(
    mean: float, variance: float, count: float, confidence: float, effects: Iterable[EffectSize]
) -> tuple[float, float]:
    """Return the minimum lower and upper margin, given the `effects` that `variance` includes.

    Near an end of the range, a sample that lacks its outlying groups also has a small spread. So
    the margin toward 1/2 exceeds that of `compute_bounded_interval`. The other one is 0.
    """
    effects = [effect for effect in effects if effect.share]
    if not (effects and 0 < mean < 1):
        return 0.0, 0.0
    max_variance, side, distance = mean * (1 - mean), int(mean < 0.5), 0.0
    # A pseudo-weight allows for an unseen group too, so it is left out.
    margin = abs(compute_bounded_interval(mean, variance, count, confidence)[side] - mean)
    for effect in effects:
        # Far below the variance of pass/fail scores, `margin` is mostly that of the pseudo-score.
        share = effect.share * min(1.0, count * variance / max_variance)
        # `margin` allows for a variance in proportion to mean * (1 - mean). That of effects on the
        # log odds is in proportion to its square. With `growth` times that product at the bound,
        # distance^2 = margin^2 * (1 - share + share * growth), which is quadratic in the distance.
        weight = max_variance / (max_variance + share * margin * margin)
        offset = abs(mean - 0.5) * (1 - weight)
        root = offset + math.sqrt(offset * offset + weight * margin * margin)
        # No effects are more skewed than those of groups that pass or fail whole.
        group_count = effect.degrees_of_freedom + 1
        limits = compute_bounded_interval(mean, max_variance / group_count, group_count, confidence)
        distance = max(distance, min(root, abs(limits[side] - mean)))
    return (0.0, distance) if side else (distance, 0.0)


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
    quantile = float(special.betaincinv(beta_mean * size, beta_complement * size, tail))
    # The distance is rounded, not the bound, so that a narrow interval keeps its significant bits.
    return max(0.0, mean - round_quantile(mean - quantile)) if quantile > 0 else 0.0
