"""The score model of a metric: the values that a test can have."""

import math
from dataclasses import dataclass

from forkline.errors import InvalidRequestError
from forkline.pooling.index.cell_access import EQUALITY_TOLERANCE
from forkline.pooling.index.metric_columns import ScoreTraits
from forkline.pooling.numerics.margins import Position
from forkline.results import ScoreModel
from forkline.schema import PoolingOptions

_MIN_UNIT = 2.0**-1000  # its inverse must be finite
_MIN_WIDTH = 2.0**-400  # in the unit of a fit; its square must not underflow


@dataclass(frozen=True)
class ScoreScale:
    """The values that a test can have. `bounds` is None if they are unbounded."""

    model: ScoreModel
    bounds: tuple[float, float] | None
    # Without bounds, the values of an unseen test that the lower and the upper margin allow for.
    unseen_low: float | None = None
    unseen_high: float | None = None

    def subtract(self, other: "ScoreScale", mean: float, other_mean: float) -> "ScoreScale":
        """Return the scale of a score on this scale minus one on `other`, given their means."""
        if self.bounds is None or other.bounds is None:
            low, other_low = (
                item.bounds[0] if item.bounds else item.unseen_low for item in (self, other)
            )
            unseen_low = None if low is None else low - other_mean
            return ScoreScale(
                "unbounded", None, unseen_low, None if other_low is None else mean - other_low
            )
        return ScoreScale(
            "bounded", (self.bounds[0] - other.bounds[1], self.bounds[1] - other.bounds[0])
        )

    def clip(self, value: float) -> float:
        """Return the possible value nearest to `value`."""
        return min(max(value, self.bounds[0]), self.bounds[1]) if self.bounds else value

    def locate_mean(
        self, sign: float, mean: float, observed: tuple[float, float], unit: float
    ) -> Position:
        """Return the position of `mean` for the lower bound, or for the upper one if `sign` is -1.

        Without bounds, the range reaches from the unseen value to the far end of `observed`.
        """
        lowest, highest = self.bounds or observed
        if not self.bounds:
            if (unseen := self.unseen_low if sign > 0 else self.unseen_high) is None:
                return Position()
            lowest, highest = (unseen, highest) if sign > 0 else (lowest, unseen)
        if not (width := (highest - lowest) / unit) > _MIN_WIDTH:
            return Position()
        distance = mean - lowest if sign > 0 else highest - mean
        return Position(min(1.0, max(0.0, distance / (highest - lowest))), width)


def choose_scale(metric: str, traits: ScoreTraits, options: PoolingOptions) -> ScoreScale:
    """Return the declared range. Without one, scores are pass/fail if all are 0 or 1."""
    declared = options.get_score_range(metric)
    if traits.is_pass_fail and declared in (None, (0, 1)):
        return ScoreScale("pass_fail", (0.0, 1.0))
    lowest, highest = traits.observed_range
    if declared is None:
        return ScoreScale("unbounded", None, unseen_low=0.0 if lowest >= 0 else None)
    if lowest < declared[0] or highest > declared[1]:
        raise InvalidRequestError(
            f"score_range must hold the scores of metric {metric!r}, from {lowest} to {highest}, "
            f"got {list(declared)}"
        )
    return ScoreScale("bounded", (declared[0], declared[1]))


def are_equal(lowest: float, highest: float) -> bool:
    """Return whether two means differ by rounding only."""
    return highest - lowest <= EQUALITY_TOLERANCE * max(-lowest, highest)


def compute_unit(lowest: float, highest: float) -> float:
    """Return a power of two above the distance of any two means of values in a range."""
    spread = highest - lowest + EQUALITY_TOLERANCE * max(-lowest, highest)
    return math.ldexp(1.0, math.frexp(max(_MIN_UNIT, spread))[1])
