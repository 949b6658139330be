"""Step 10: the margins that effects need near an end of the range.

Most groups are then near that end, and a run often lacks the few that are not. Rates and margins
are fractions of the range. journal/bounds-of-means.md has the measurements behind the constants.
"""

import math

from forkline.pooling.means.effects import Effect
from forkline.pooling.means.fit import Fit
from forkline.pooling.numerics.arithmetic import compute_unseen_share, sum_ordered
from forkline.pooling.numerics.bounded_interval import (
    compute_bounded_interval,
    compute_effect_offset,
)

_SKEWNESS_FACTOR, _MAX_SKEWNESS = 0.4, 10.0
# The offset for unseen effects does not fall with the test count, so it is limited to this multiple
# of the margin, and to this multiple of the squared skewness of the mean.
_MAX_OFFSET_RATIO, _OFFSET_FACTOR = 1.2, 0.3
_AGREEING_GROUP_SHARE = 2 / 3  # that are taken to reach the bound
# Fewer branches may hide one that fails whole, because they show little of their distribution.
_MIN_BRANCH_COUNT = 8


def compute_skewed_margins(
    fit: Fit, confidence: float, rate: float, variance: float, evidence_variance: float
) -> tuple[float, float]:
    """Return the least lower and upper margin of `rate`. The one away from 1/2 is 0.

    Args:
        variance: The variance of `rate`, with all effects.
        evidence_variance: The variance of the mean without them, in the unit of the scores.
    """
    high_rate, max_variance = max(rate, 1 - rate), rate * (1 - rate)
    count, distance = fit.score_variance / evidence_variance, 0.0

    def compute_margin(variance: float, count: float) -> float:
        return high_rate - compute_bounded_interval(high_rate, variance, count, confidence)[0]

    margin = compute_margin(variance, count)
    for effect in fit.list_group_effects():
        if effect.group_count >= _MIN_BRANCH_COUNT:
            # No run has a higher bound than the same run without a failure.
            max_rate = 1 - compute_unseen_share(confidence, count)
            max_rate -= _compute_offset(fit, effect, max_rate, confidence)
            distance = max(distance, high_rate - max_rate)
        if not max_variance:
            continue
        group_count, imbalance = effect.degrees_of_freedom + 1, 1 - 4 * max_variance
        skewness = min(_MAX_SKEWNESS, imbalance * imbalance / (2 * max_variance))
        skewness /= math.sqrt(group_count)
        # Few groups understate their effects, so half of the variance counts as all of it.
        ratio = 1 + _SKEWNESS_FACTOR * skewness * min(1.0, effect.excess / evidence_variance)
        max_offset = margin * min(_MAX_OFFSET_RATIO, _OFFSET_FACTOR * skewness * skewness)
        offset = min(max_offset, _compute_offset(fit, effect, high_rate - margin, confidence))
        # No effects are more skewed than those of groups that pass or fail whole.
        limit = compute_margin(max_variance / group_count, group_count)
        distance = max(distance, min(limit, ratio * margin + offset))
    return (0.0, distance) if rate < 0.5 else (distance, 0.0)


def _compute_offset(fit: Fit, effect: Effect, rate: float, confidence: float) -> float:
    """Return how far the mean can be below `rate` if the groups show no effects."""
    if rate <= 0.5:
        return 0.0
    group_count = max(_MIN_BRANCH_COUNT - 1, _AGREEING_GROUP_SHARE * effect.group_count)
    # Groups of one test need no offset, because the margin of the tests covers them.
    weight = max(0.0, 1 - effect.own_variance / fit.score_variance / effect.square_sum)
    return weight * compute_effect_offset(rate, group_count, confidence)


def compute_pseudo_weight(fit: Fit, count: float, rate: float) -> float:
    """Return how many of `count` scores an unseen branch may fail together.

    With few branches and at most one failure, it is all of a branch's. More failures reduce it.
    """
    if not fit.branch_effect or fit.branch_effect.group_count >= _MIN_BRANCH_COUNT:
        return 1.0
    branch_size = max(1.0, count * fit.branch_effect.square_sum)
    evidence = max(1.0, sum_ordered(fit.units.sample_counts) * rate * (1 - rate))
    return 1 + (branch_size - 1) / (evidence * evidence)
