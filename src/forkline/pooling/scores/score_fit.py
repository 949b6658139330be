"""The estimate and the intervals of one sample. Callers combine fits by hull and shift only."""

import math
from collections.abc import Iterable, Sequence

import numpy as np
from msgspec import Struct, structs

from forkline.pooling.design.score_scale import ScoreScale
from forkline.pooling.numerics.arrays import Array
from forkline.pooling.numerics.margins import BOUND_DTYPE, TERM_DTYPE, Bound, TestTerm
from forkline.pooling.numerics.reduction_search import compute_margins
from forkline.pooling.queries.moment_queries import Totals
from forkline.pooling.queries.score_queries import Sample
from forkline.pooling.scores.factor_terms import TermBuilder, Weighting
from forkline.pooling.scores.sample_sums import SampleSums
from forkline.results import Interval, ScoreSummary


class FitDetails(Struct, frozen=True):
    """The sums and terms behind a `ScoreFit`, before any hull or shift."""

    sums: SampleSums
    terms: TermBuilder
    scale: ScoreScale
    estimate: float
    tests: TestTerm
    bounds: Array  # the records of the lower and the upper one
    weightings: list[Weighting]

    @property
    def unit(self) -> float:
        return self.sums.centerings[0].unit

    def widen_interval(
        self,
        interval: Interval,
        weightings: Sequence[Weighting],
        is_distribution_free: bool = False,
    ) -> Interval:
        """Return the hull of `interval` and the intervals of `weightings`."""
        distances = list_distances(self.bounds, weightings, self.terms.groups, is_distribution_free)
        limits = [self.scale.clip(self.estimate + distance * self.unit) for distance in distances]
        limits += interval.lower, interval.upper
        return Interval(lower=min(limits), upper=max(limits), confidence=interval.confidence)


class ScoreFit(Struct, frozen=True):
    """Each interval contains the previous one. `details` serve only to describe the fit."""

    sample: Sample
    scale: ScoreScale
    totals: Totals
    estimate: float
    floor_interval: Interval  # for independent tests
    evidence_interval: Interval  # adds clusters and shared IDs
    interval: Interval  # adds forks
    # Assumes nothing about the distribution of effects. Unbounded scores have no such interval.
    distribution_free_interval: Interval | None
    details: FitDetails

    @property
    def test_count(self) -> int:
        return self.totals.test_count

    @property
    def width(self) -> float:
        return self.interval.upper - self.interval.lower

    def compute_min_margin(self, interval: Interval) -> float:
        """Return the distance from the estimate to the nearer end of `interval`."""
        return min(self.estimate - interval.lower, interval.upper - self.estimate)

    def cover_fits(self, *others: "ScoreFit | None") -> "ScoreFit":
        """Return this fit with the hull of each interval but the floor. The estimate stays."""
        if len(fits := [self, *filter(None, others)]) == 1:
            return self
        free_intervals = (fit.distribution_free_interval or fit.interval for fit in fits)
        return structs.replace(
            self,
            evidence_interval=compute_hull(*(fit.evidence_interval for fit in fits)),
            interval=compute_hull(*(fit.interval for fit in fits)),
            distribution_free_interval=self.distribution_free_interval
            and compute_hull(*free_intervals),
        )

    def shift_estimate(self, distance: float) -> "ScoreFit":
        """Return this fit with `distance` added to its estimate and bounds, within the range."""
        if not distance:
            return self

        def shift_interval(interval: Interval) -> Interval:
            lower, upper = (self.scale.clip(x + distance) for x in (interval.lower, interval.upper))
            return Interval(lower=lower, upper=upper, confidence=interval.confidence)

        return structs.replace(
            self,
            estimate=self.scale.clip(self.estimate + distance),
            floor_interval=shift_interval(self.floor_interval),
            evidence_interval=shift_interval(self.evidence_interval),
            interval=shift_interval(self.interval),
            distribution_free_interval=self.distribution_free_interval
            and shift_interval(self.distribution_free_interval),
        )

    def build_summary(self) -> ScoreSummary:
        """Return the estimate, the default interval and the test count."""
        return ScoreSummary(
            estimate=self.estimate, interval=self.interval, test_count=self.test_count
        )


def build_bounds(bounds: Iterable[tuple[Bound, TestTerm]]) -> Array:
    """Return the records of `bounds` for `list_distances`."""
    return np.array([(*row, *tests, 0, 0, 0, 0, 0, 0) for row, tests in bounds], BOUND_DTYPE)


def list_distances(
    bounds: Array,
    weightings: Sequence[Weighting],
    groups: Array,
    is_distribution_free: bool = False,
) -> list[float]:
    """Return each of one or two `bounds` of each weighting, less the estimate, in its unit."""
    distances, signs = [], bounds["sign"].tolist()
    for terms, shift, ratio in weightings:
        copies = np.frombuffer(bytearray(bounds.tobytes()), BOUND_DTYPE)  # the fastest copy
        if ratio != 1:
            copies["test_weight_ratio"] = ratio
        records = np.array([(*term, 0, 0) for term in terms], TERM_DTYPE)
        margins = compute_margins(copies, records, groups, shift, is_distribution_free)
        distances += [
            shift - sign * x for sign, x in zip(signs, margins[-len(signs) :], strict=True)
        ]
    assert not any(map(math.isnan, distances))
    return distances


def compute_hull(first: Interval, *others: Interval) -> Interval:
    """Return the smallest interval that contains all arguments."""
    intervals = first, *others
    return Interval(
        lower=min(interval.lower for interval in intervals),
        upper=max(interval.upper for interval in intervals),
        confidence=first.confidence,
    )
