"""What unbounded scores show of the ends of their range, in any sign, offset and unit.

Both allowances for skewness need an end: that for a long tail needs the value at which the scores
start, and that for skewed effects needs the value of a failure. A rule that takes 0 for them
misses on negated costs and on rewards of -1 and 1. journal/bugs/signed-scores-lose-allowances.md
has the measurements behind the constants.
"""

from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

from forkline.pooling.design.score_scale import ScoreScale, are_equal

# The origin moves away from the nearest score with the mean's position in the observed range, and
# faster beyond the position at which the scores show little skewness.
_ORIGIN_CURVATURE, _MAX_SKEWED_POSITION, _SYMMETRIC_ORIGIN_SLOPE = 2, 0.38, 8
# Fewer normal scores often look like costs. An origin that is so far away removes the allowance.
_MIN_TAIL_TEST_COUNT, _FEW_TEST_ORIGIN_FACTOR = 10, 100
# The far end is this many times as distant as that of two values with the same mean and variance.
_FAR_END_FACTOR = 2
# Of the largest variance in the observed range. Few normal scores have a large share too.
_MIN_TWO_VALUE_SHARE, _SMALL_SAMPLE_SHARE = 0.4, 2
# Ramps of that share and of the count of extreme tests, for two values and for grades. One outlier
# among costs leaves a large share too, so a tail is excluded only by several.
_TAILLESS_RAMPS = ((0.8, 0.9), (1.5, 2.5)), ((0.25, 0.4), (5, 10))


class ScoreShape(NamedTuple):
    """The mean, the extremes and the standard deviation of one run's scores."""

    mean: float
    lowest: float
    highest: float
    stddev: float = 0.0

    @property
    def is_constant(self) -> bool:
        return are_equal(self.lowest, self.highest) or not self.lowest < self.mean < self.highest

    def measure_origin_distance(
        self, tail_sign: float, scale: ScoreScale, test_count: float
    ) -> float:
        """Return the distance from the mean to the start of a long tail, or 0 for equal scores.

        The tail is toward high scores if `tail_sign` is 1, and toward low ones if it is -1.
        """
        if self.is_constant:
            return 0.0
        distance = self.mean - self.lowest if tail_sign > 0 else self.highest - self.mean
        position = distance / (self.highest - self.lowest)
        excess = max(0.0, position - _MAX_SKEWED_POSITION)
        distance *= 1 + _ORIGIN_CURVATURE * position * position + _SYMMETRIC_ORIGIN_SLOPE * excess
        distance *= _FEW_TEST_ORIGIN_FACTOR if test_count < _MIN_TAIL_TEST_COUNT else 1
        return min(distance, self.mean) if tail_sign > 0 and scale.unseen_low == 0 else distance

    def measure_tail_weight(self, scale: ScoreScale, test_count: float) -> float:
        """Return 1 for scores that may have a long tail, and 0 if many lie near its far end."""
        if round(test_count) < _MIN_TAIL_TEST_COUNT and scale.unseen_low != 0:
            return 0.0
        if self.is_constant:
            return 1.0
        ratio = self.stddev / max(self.mean - self.lowest, self.highest - self.mean)
        # So many tests at the far end would have the whole variance.
        count, share = test_count * ratio * ratio, self._measure_variance_share()
        return 1 - max(
            _compute_ramp(share, *shares) * _compute_ramp(count, *counts)
            for shares, counts in _TAILLESS_RAMPS
        )

    def _measure_variance_share(self) -> float:
        """Return the variance as a share of the largest one in the observed range."""
        return self.stddev / (self.mean - self.lowest) * (self.stddev / (self.highest - self.mean))

    def measure_two_value_weight(self, test_count: float) -> float:
        """Return a weight that is 1 for scores with at most two values, and 0 for normal ones."""
        if self.is_constant:
            return 1.0
        start = min(0.85, _MIN_TWO_VALUE_SHARE + _SMALL_SAMPLE_SHARE / test_count)
        return _compute_ramp(self._measure_variance_share(), start, min(0.95, start + 0.3))

    def infer_ends(
        self, scale: ScoreScale, shapes: Sequence["ScoreShape"], test_count: float
    ) -> ScoreScale:
        """Return `scale` with both unseen values. Equal scores take those of all `shapes`."""
        is_small = round(test_count) < _MIN_TAIL_TEST_COUNT
        if scale.bounds or (is_small and not self.measure_two_value_weight(test_count)):
            return scale
        low, high = min(x.lowest for x in shapes), max(x.highest for x in shapes)
        if are_equal(low, high):  # Equal negative scores may be the failures of signed rewards.
            high = max(high, -low)
        elif not self.is_constant:
            reach = _FAR_END_FACTOR * self.stddev
            low = max(self.lowest, self.mean - reach * (self.stddev / (self.highest - self.mean)))
            high = min(self.highest, self.mean + reach * (self.stddev / (self.mean - self.lowest)))
        return replace(
            scale,
            unseen_low=low if scale.unseen_low is None else scale.unseen_low,
            unseen_high=high if scale.unseen_high is None else scale.unseen_high,
        )


def _compute_ramp(value: float, start: float, end: float) -> float:
    """Return 0 up to `start`, 1 from `end` on, and the linear interpolation between them."""
    return min(1.0, max(0.0, (value - start) / (end - start)))
