"""The score model of a metric, and the interval that it gives to a squared margin."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

from forkline.errors import InvalidRequestError
from forkline.pooling.index.cell_access import EQUALITY_TOLERANCE
from forkline.pooling.numerics.arithmetic import (
    compute_critical_value,
    compute_inflation,
    compute_long_tail_extension,
    round_quantile,
)
from forkline.pooling.numerics.bounded_interval import (
    compute_bounded_interval,
    compute_skewed_margins,
)
from forkline.pooling.scores import moment_queries
from forkline.pooling.scores.metric_columns import MetricColumn
from forkline.pooling.scores.sample_fit import FactorTerm, SampleFit
from forkline.results import Interval, ScoreModel, ScoreSummary
from forkline.schema import PoolingOptions

# The samples that miss a long tail's mean also understate its skewness. journal/per-test-method.md
# has the coverage at other values.
_LONG_TAIL_FACTOR, _SHORT_TAIL_FACTOR = 1.75, 0.5
# The long-tail extension rises from 0 to all as the highest score's share of the squared deviations
# goes from this to twice this. With k scores at a ceiling, that share is below 1 / k.
_MIN_HIGHEST_SHARE = 0.1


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

    def summarize_fit(self, fit: SampleFit) -> ScoreSummary:
        """Return the mean of `fit` and its interval."""
        interval = self.build_intervals(fit)[-1]
        return ScoreSummary(
            estimate=self.clip(fit.mean), interval=interval, test_count=fit.sums.test_count
        )

    def is_widened_by_workers(self, fit: SampleFit) -> bool:
        """Return whether workers without a lineage make the interval over a quarter wider."""
        terms = tuple(term for term in fit.terms if term.factor.kind != "workers")
        if len(terms) == len(fit.terms):
            return False
        terms = tuple(term for term in terms if term.square >= 0)
        return self._is_much_wider(fit, replace(fit, terms=terms, min_pseudo_weights=(1.0, 1.0)))

    def is_widened_by_clusters(self, fit: SampleFit) -> bool:
        """Return whether clusters make the interval over a quarter wider."""
        plain_fit = replace(fit, cluster_square=fit.floor_square, mean_cluster_size=1.0)
        return fit.mean_cluster_size > 1 and self._is_much_wider(fit, plain_fit)

    def _is_much_wider(self, fit: SampleFit, other_fit: SampleFit) -> bool:
        whole, rest = (
            self.build_intervals(replace(item, readings=()))[-1] for item in (fit, other_fit)
        )
        return whole.upper - whole.lower > 1.25 * (rest.upper - rest.lower)

    def compute_own_pseudo_weights(self, fit: SampleFit) -> tuple[float, float]:
        """Return the weights of an unseen low and high group of one run, in a fit of differences.

        Only that run's own failures, or passes, show that its groups do not fail or pass whole.
        """
        totals = fit.sums.totals
        lowest, highest = self.bounds or (self.unseen_low, totals.highest_cell)
        if lowest is None or lowest >= highest:
            return 1.0, 1.0
        mean = min(1.0, max(0.0, (totals.compute_mean(is_own=True) - lowest) / (highest - lowest)))
        variance, cluster_size = mean * (1 - mean), fit.mean_cluster_size
        weight = _compute_pseudo_weight(totals.test_count, variance, cluster_size, fit.terms)
        return weight if mean > 0.5 else 1.0, weight if mean < 0.5 and self.bounds else 1.0

    def build_intervals(self, fit: SampleFit) -> list[Interval]:
        """Return the floor, the evidence interval and the whole interval. Each holds the last."""
        mean = self.clip(fit.mean)
        # A width below the spacing of floating-point numbers is rounded outward.
        lower, upper = (self.clip(math.nextafter(mean, end)) for end in (-math.inf, math.inf))
        context_terms = [term for term in fit.terms if term.factor.kind == "context"]
        intervals, all_shifts = [], {0.0, -fit.shift_below, fit.shift_above}
        for square, cluster_size, terms, shifts in (
            (fit.floor_square, 1.0, (), {0.0}),
            (fit.evidence_square, fit.mean_cluster_size, context_terms, {0.0}),
            (fit.total_square, fit.mean_cluster_size, fit.terms, all_shifts),
        ):
            for center in (self.clip(mean + shift) for shift in shifts):
                below, above = self._compute_margins(fit, center, square, cluster_size, terms)
                lower = min(lower, self.clip(center - below))
                upper = max(upper, self.clip(center + above))
            intervals.append(Interval(lower=lower, upper=upper, confidence=fit.confidence))
        # A copy changes the tests' means, and so the corrections for skewness and a long tail.
        for reading in () if self.bounds else fit.readings:
            other = self.build_intervals(reading)[-1]
            lower, upper = min(lower, other.lower), max(upper, other.upper)
        return [*intervals[:-1], Interval(lower=lower, upper=upper, confidence=fit.confidence)]

    def _compute_margins(
        self,
        fit: SampleFit,
        center: float,
        square: float,
        cluster_size: float,
        terms: Sequence[FactorTerm],
    ) -> tuple[float, float]:
        design = fit, center, square, cluster_size, terms
        if self.bounds:
            return _compute_bounded_margins(*design, self.bounds)
        below, above = _compute_unbounded_margins(fit, square)
        lowest, highest = fit.sums.totals.lowest, fit.sums.totals.highest
        if self.unseen_low == 0 and self.unseen_high is None and lowest >= 0 and center > 0:
            extension = _compute_tail_margin(fit, center, cluster_size, terms)
            above = max(above, math.sqrt(square) * fit.unit + extension)
        if self.unseen_low is not None and self.unseen_low < highest:
            bounds = min(lowest, self.unseen_low), highest
            below = max(below, _compute_bounded_margins(*design, bounds)[0])
        if self.unseen_high is not None and self.unseen_high > lowest:
            bounds = lowest, max(highest, self.unseen_high)
            above = max(above, _compute_bounded_margins(*design, bounds)[1])
        return below, above


def choose_scale(metric: str, column: MetricColumn, options: PoolingOptions) -> ScoreScale:
    """Return the declared range. Without one, scores are pass/fail if all are 0 or 1."""
    declared = options.get_score_range(metric)
    if column.is_pass_fail and declared in (None, (0, 1)):
        return ScoreScale("pass_fail", (0.0, 1.0))
    lowest, highest = column.observed_range
    if declared is None:
        return ScoreScale("unbounded", None, unseen_low=0.0 if lowest >= 0 else None)
    if lowest < declared[0] or highest > declared[1]:
        raise InvalidRequestError(
            f"score_range must hold the scores of metric {metric!r}, from {lowest} to {highest}, "
            f"got {list(declared)}"
        )
    return ScoreScale("bounded", (declared[0], declared[1]))


def _are_equal(lowest: float, highest: float) -> bool:
    return highest - lowest <= EQUALITY_TOLERANCE * max(-lowest, highest)


def has_equal_values(fit: SampleFit) -> bool:
    """Return whether the tests of `fit` show no spread."""
    return _are_equal(fit.sums.totals.lowest, fit.sums.totals.highest)


def _compute_bounded_margins(
    fit: SampleFit,
    center: float,
    square: float,
    cluster_size: float,
    terms: Sequence[FactorTerm],
    bounds: tuple[float, float],
) -> tuple[float, float]:
    test_count, lowest, width = fit.sums.test_count, bounds[0], bounds[1] - bounds[0]
    mean = min(1.0, max(0.0, (center - lowest) / width))
    degrees_of_freedom = max(1, test_count - 1)
    critical_value = compute_critical_value(fit.confidence, degrees_of_freedom)
    error = (
        math.sqrt(square) * (fit.unit / width) / critical_value if square * critical_value else 0.0
    )
    variance = error * error * degrees_of_freedom / max(2, test_count)
    effects = [term.effect_size for term in terms]
    effects += fit.cluster_effects if cluster_size > 1 else ()
    if fit.sums.query.sample.other_grouping:  # `min_pseudo_weights` allows for unseen workers
        terms = [term for term in terms if not term.factor.is_flat]
        effects = []  # A difference's position in its range does not show their skewness.
    pseudo_weight = _compute_pseudo_weight(test_count, mean * (1 - mean), cluster_size, terms)
    weights = [max(pseudo_weight, weight) for weight in fit.min_pseudo_weights]
    intervals = {
        weight: compute_bounded_interval(mean, variance, test_count, fit.confidence, weight)
        for weight in set(weights)
    }
    lower, upper = intervals[weights[0]][0], intervals[weights[1]][1]
    below, above = compute_skewed_margins(mean, variance, test_count, fit.confidence, effects)
    return max(below, mean - lower) * width, max(above, upper - mean) * width


def _compute_pseudo_weight(
    test_count: int, variance: float, cluster_size: float, terms: Sequence[FactorTerm]
) -> float:
    """Return the design effect of a cluster or group that is unlike any that was drawn.

    The fewer failures (or passes) there are, the less they show about the correlation within one.
    With none, a cluster or group may fail whole. Failures rule that out sooner for a group.
    """
    weight = 1 + (cluster_size - 1) / (1 + test_count * variance)
    for term in terms:
        evidence = 1 + int(term.effects.sums.totals.cell_counts.sum()) * variance
        weight = max(weight, 1 + (term.group_size - 1) / (evidence * evidence))
    return weight


def compute_unseen_step(fit: SampleFit) -> float:
    """Return how far an unseen test may differ: as any two scores do, or by their magnitude."""
    lowest, highest = fit.sums.totals.lowest_cell, fit.sums.totals.highest_cell
    if _are_equal(lowest, highest):
        return max(abs(highest), abs(fit.mean)) or 1.0
    return highest - lowest


def _compute_tail_margin(
    fit: SampleFit, center: float, cluster_size: float, terms: Sequence[FactorTerm]
) -> float:
    """Return the long-tail extension, or 0 if the scores vary little or many are highest."""
    squares, test_count = fit.sums.get_test_sum(moment_queries.SQUARES), fit.sums.test_count
    if squares <= 0 or test_count < 2:
        return 0.0
    deviation = (fit.sums.totals.highest - fit.mean) / fit.unit
    weight = min(1.0, max(0.0, deviation * deviation / squares / _MIN_HIGHEST_SHARE - 1))
    # Effects are skewed as the scores are. Their allowance for few groups is left out.
    effects = [(term.square, term.effects.degrees_of_freedom) for term in terms]
    if cluster_size > 1:
        effects.append((fit.cluster_square - fit.floor_square, fit.cluster_degrees_of_freedom))
    effect_square = math.fsum(
        square / compute_inflation(max(1.0, degrees_of_freedom))
        for square, degrees_of_freedom in effects
    )
    margin = math.sqrt(fit.floor_square + max(0.0, effect_square))
    stddev = math.sqrt(squares / (test_count - 1))
    weight *= min(1.0, max(0.0, 2 * stddev * fit.unit / center - 1))
    return weight * compute_long_tail_extension(margin * fit.unit, center)


def _compute_unbounded_margins(fit: SampleFit, square: float) -> tuple[float, float]:
    margin, test_count = math.sqrt(square) * fit.unit, fit.sums.test_count
    if has_equal_values(fit) or not fit.test_variance:
        step = compute_unseen_step(fit)
        fraction = round_quantile(-math.expm1(math.log((1 - fit.confidence) / 2) / test_count))
        if test_count == 1:
            fraction = compute_critical_value(fit.confidence, 1)
        return margin + step * fraction, margin + step * fraction
    # Johnson's correction for skewness.
    z = compute_critical_value(fit.confidence)
    cubes = fit.sums.get_test_sum(moment_queries.CUBES) / test_count**3
    shift = (2 * z * z + 1) * cubes / (6 * fit.test_variance) * fit.unit
    long_margin = margin + _LONG_TAIL_FACTOR * abs(shift)
    short_margin = margin - _SHORT_TAIL_FACTOR * min(margin, abs(shift))
    return (short_margin, long_margin) if shift > 0 else (long_margin, short_margin)
