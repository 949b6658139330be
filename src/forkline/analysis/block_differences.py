"""The difference between the means of two blocks of checkpoints, from comparisons of pairs.

The squared margin of a pair has two parts. Noise, such as that of sampling and of forks, is drawn
again for each checkpoint, so a mean over w checkpoints has 1/w of it. A lasting change of single
tests does not average out. Pairs within a block measure the first part, and pairs across the
blocks both. For w = 1 the result is the interval of the one pair.

Means are not paired by test, so the margin of any pair of them has both parts. Their noise is
measured by the differences within the blocks. That margin also allows for a negative correlation of
the two means. A test's lasting effects on two blocks are taken to be at worst independent, so this
allowance averages out too.
"""

import math
from collections.abc import Sequence
from statistics import NormalDist, fmean
from typing import NamedTuple

from forkline.results import Comparison, Interval, ScoreDifference

Pair = tuple[int, int]  # the indexes of a later and an earlier checkpoint


class BlockPairs(NamedTuple):
    """The pairs to compare. Each checkpoint is equally often in either list."""

    across: list[Pair]
    within: list[Pair]


def list_block_pairs(baseline: Sequence[int], compared: Sequence[int]) -> BlockPairs:
    """Return at most two pairs for each checkpoint of two blocks of equal size."""

    def join_blocks(first: Sequence[int], second: Sequence[int], offset: int) -> set[Pair]:
        pairs = zip(first, [*second[offset:], *second[:offset]], strict=True)
        return {(max(pair), min(pair)) for pair in pairs if pair[0] != pair[1]}

    return BlockPairs(
        sorted(join_blocks(baseline, compared, 0) | join_blocks(baseline, compared, 1)),
        sorted(join_blocks(baseline, baseline, 1) | join_blocks(compared, compared, 1)),
    )


def _compute_anticorrelation_share(item: Comparison) -> float:
    """Return the share of a squared margin that allows for a negative `correlation` of the runs."""
    a, b = (x.interval.upper - x.interval.lower if x.interval else 0.0 for x in (item.a, item.b))
    covariance_term = -2 * min(0.0, item.correlation) * a * b
    return covariance_term / (a * a + b * b + covariance_term) if covariance_term else 0.0


def combine_differences(
    across: Sequence[Comparison | ScoreDifference],
    within: Sequence[Comparison | ScoreDifference],
    block_size: int,
    range_width: float,
) -> tuple[float, Interval]:
    """Return the difference of the blocks and its interval, from the pairs of `BlockPairs`.

    `range_width` is that of the scores, or 0 if they have no range.
    """
    difference, confidence = fmean(x.difference for x in across), across[0].interval.confidence

    def get_margins(item: Comparison | ScoreDifference) -> tuple[float, float]:
        return item.difference - item.interval.lower, item.interval.upper - item.difference

    def is_noise(item: Comparison | ScoreDifference) -> bool:
        """The method's least margin is for unseen tests, and further checkpoints see none."""
        count = item.shared_evidence_count if isinstance(item, Comparison) else item.test_count
        return min(get_margins(item)) * count > range_width * math.log(2 / (1 - confidence))

    noise = 0.0
    if within:
        noise = fmean(x * x * is_noise(item) for item in within for x in get_margins(item))
    if means := [x for x in within if isinstance(x, Comparison) and not x.a.metrics]:
        z = NormalDist().inv_cdf((1 - confidence) / 2)
        measured = fmean((z * item.difference) ** 2 for item in means)
        allowance = fmean(
            x * x * _compute_anticorrelation_share(item)
            for item in means
            for x in get_margins(item)
        )
        noise = min(noise, measured + allowance)
    below, above = (
        math.sqrt(noise / block_size + max(0.0, fmean(x * x for x in margins) - noise))
        for margins in zip(*map(get_margins, across), strict=True)
    )
    interval = Interval(lower=difference - below, upper=difference + above, confidence=confidence)
    return difference, interval
