"""The formula of one bound: its margin from the estimate. `docs/scores.md` has the same steps.

The text describes the lower bound. The upper bound is that of the negated scores. All lengths are
in multiples of the fit's unit. journal/score-interval.md has the measurements behind the constants.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Literal

from forkline.pooling.numerics.arithmetic import (
    compute_critical_value,
    compute_unseen_share,
)
from forkline.pooling.numerics.bounded_interval import compute_effect_offset, compute_lower_bound
from forkline.pooling.numerics.long_tails import (
    compute_long_tail_extension,
    estimate_skewness_deficit,
)
from forkline.pooling.scores.factors import FactorKind
from forkline.pooling.scores.group_spread import GroupSpread
from forkline.pooling.scores.reduction_search import minimize_total_margin

TermKind = FactorKind | Literal["clusters"]

# A sample that misses a long tail's mean also understates its skewness.
_LONG_TAIL_FACTOR, _SHORT_TAIL_FACTOR = 1.75, 0.5
# These are fitted, so that each bound misses in at most 3.5% of runs with the largest effects.
_LONG_SIDE_SKEWNESS, _SHORT_SIDE_SKEWNESS, _NOISE_SHARE = 0.9, 2, 0.8
_MAX_CANCELLED_SHARE, _SLOW_DECAY_GROUP_COUNT = 0.6, 12
_MAX_OFFSET_GROUP_RATIO, _MIN_OFFSET_NOISE_SHARE = 26, 1 / 16
_MIN_AGREEING_GROUP_COUNT, _AGREEING_OFFSET_SLOPE = 12, 0.2
# If few tests differ, and by the whole range, t is too narrow. The variance then has two more such
# tests. They fade beyond this many that differ.
_PSEUDO_DIFFERENCE_COUNT, _MAX_SPARSE_DIFFERENCE_COUNT = 2, 16
# With fewer groups, a monotone bound would have to be wide even if the groups agree exactly.
_MIN_MONOTONE_GROUP_COUNT, _MIN_MONOTONE_CLUSTER_COUNT = 8, 20
# With fewer degrees of freedom, a variance is too uncertain to be minimized or pooled.
_MIN_DEGREES_OF_FREEDOM = 3.9
# The monotone bound is the highest of many, so Student's t grows by this over the squared degrees
# of freedom.
_MONOTONE_INFLATION = 3
# Unseen large clusters add this variance, times the squared size trend, over the cluster count plus
# a constant that keeps the chance trend of a few clusters cheap.
_SIZE_TREND_FACTOR, _SIZE_TREND_COUNT = 140, 25
# Of the margin for an unseen cluster that fails whole, the share that a monotone bound keeps.
_UNSEEN_CLUSTER_SHARE = 0.6


@dataclass(frozen=True)
class Position:
    """Where a mean lies in its range: `rate` is 0 at the end toward which the bound moves."""

    rate: float
    width: float


@dataclass(frozen=True)
class TestTerm:
    """The variance of the estimate if the tests are independent."""

    __test__ = False  # not a class of pytest

    count: float  # the inverse of the largest weight of a test
    effective_count: float  # by Kish's formula
    degrees_of_freedom: float
    variance: float  # unbiased
    third_moment: float  # of the estimate
    fourth_power_sum: float  # of the tests' weighted residuals
    histogram: GroupSpread | None = None  # of the tests' means, if the bound can be monotone


@dataclass(frozen=True)
class FactorTerm:
    """The variance of the estimate if the groups of one factor are independent."""

    kind: TermKind
    spread: GroupSpread
    group_count: int
    degrees_of_freedom: float
    square_sum: float  # of the groups' weights
    cell_square_sum: float  # of the weights of the pairs of a group and a test
    noise_variance: float  # the expectation of `spread.variance` if the groups have no effects
    noise_slope: float  # the most by which it rises if the mean falls by the share 1 of the range
    # For each run whose groups these are, by side: the variance of its own scores.
    run_variances: dict[int, float]
    uncovered_share: float = 1.0  # 0 if a coarser factor contains its variance, 1 if they cross
    relevance: float = 1.0  # multiplies the factor's margins
    weight_ratio: float = 1.0  # the most that a score weighs in `spread`, over that in the estimate
    # The covariance of the clusters' means with a function of their sizes; see `design_size_trend`.
    size_trend: float = 0.0
    size_trend_slope: float = 0.0  # the most by which it changes if the mean changes by 1
    size_trend_noise_ratio: float = 0.0  # its variance without effects, over `noise_variance`

    @property
    def multiple_test_share(self) -> float:
        """It is 0 for groups of one test, whose effects the margin of the tests covers."""
        return max(0.0, 1 - self.cell_square_sum / self.square_sum)

    @property
    def has_few_groups(self) -> bool:
        is_cluster = self.kind == "clusters"
        min_count = _MIN_MONOTONE_CLUSTER_COUNT if is_cluster else _MIN_MONOTONE_GROUP_COUNT
        is_uneven = self.degrees_of_freedom < _MIN_DEGREES_OF_FREEDOM
        return self.group_count < min_count or is_uneven


@dataclass(frozen=True)
class Bound:
    """The inputs of one bound. `sign` is 1 for the lower bound, and -1 for the upper one."""

    sign: float
    confidence: float
    is_bounded: bool
    position: Position | None  # of the estimate; None if its range has no end on this side
    run_positions: Sequence[Position | None]  # of the mean of each run
    tests: TestTerm
    # The mean of the run whose unbounded non-negative scores may have a long tail on this side.
    cost_mean: float = 0.0
    terms: Sequence[FactorTerm] = ()
    test_weight_ratio: float = 1.0  # as `FactorTerm.weight_ratio`

    @cached_property
    def is_monotone(self) -> bool:
        return bool(self.tests.histogram) and not any(term.has_few_groups for term in self.terms)

    def shift_estimate(self, shift: float) -> "Bound":
        """Return this bound for an estimate of one run that is higher by `shift`."""
        if not (shift and self.position and len(self.run_positions) == 1):
            return self
        position = _lower_position(self.position, -self.sign * shift)
        return replace(self, position=position, run_positions=[position])

    def compute_margin(self) -> float:
        """Return the distance from the estimate to the bound.

        A monotone bound is the highest that the formula gives after lowering scores. If a score
        rises, lowering it again is among the candidates, so the bound cannot fall.
        """
        if not (self.is_monotone and self.position):
            return self._evaluate_formula(0.0)
        return minimize_total_margin(
            self._evaluate_formula, self.position.rate * self.position.width
        )

    def compute_distribution_free_margin(self) -> float:
        """Return the margin with Gaffke's bound for each factor, whose groups may fail whole."""
        assert self.position
        test_margin, margins = self._compute_test_margin(0.0), []
        distance = self.position.rate * self.position.width
        for term in self.terms:
            width = distance + max(0.0, float((self.sign * term.spread.deviations).max()))
            position = Position(distance / width if width else 0.0, width)
            variance = term.spread.variance * (1 - term.square_sum)
            margin = self._compute_gaffke_margin(position, variance, 1 / term.square_sum)
            margins.append(margin)
        return math.sqrt(test_margin * test_margin + self._add_terms(margins, test_margin))

    @cached_property
    def _normal_critical_value(self) -> float:
        return compute_critical_value(self.confidence)

    @cached_property
    def _test_critical_value(self) -> float:
        return compute_critical_value(self.confidence, self.tests.degrees_of_freedom)

    @cached_property
    def _johnson_factor(self) -> float:
        """Johnson's correction of a t margin is this times the skewness and the standard error."""
        return (2 * self._normal_critical_value * self._normal_critical_value + 1) / 6

    @cached_property
    def _term_critical_values(self) -> list[float]:
        """Student's t of each term. Its excess over z shrinks to the term's share of the variance.

        To first order, that is Welch's approximation. A monotone bound cannot read those shares.
        """
        normal_value, values = self._normal_critical_value, []
        total_variance = self.tests.variance + math.fsum(
            x.relevance * x.relevance * x.uncovered_share * (x.spread.variance - x.noise_variance)
            for x in self.terms
            if x.spread.variance > x.noise_variance
        )
        for term in self.terms:
            freedom, variance = term.degrees_of_freedom, term.spread.variance
            value = compute_critical_value(self.confidence, freedom)
            if self.is_monotone:
                value *= 1 + _MONOTONE_INFLATION / (freedom * freedom)
            elif freedom >= _MIN_DEGREES_OF_FREEDOM and (own := value * value * variance):
                other = normal_value * normal_value * max(0.0, total_variance - variance)
                value -= (value - normal_value) * other / (own + other)
            values.append(value)
        return values

    @cached_property
    def _unseen_test_share(self) -> float:
        return compute_unseen_share(self.confidence, self.tests.count)

    def _evaluate_formula(self, reduction: float) -> float:
        """Return the margin after the scores are lowered so that the mean falls by `reduction`."""
        test_margin, min_margin, margins = self._compute_test_margin(reduction), 0.0, []
        for term, critical_value in zip(self.terms, self._term_critical_values, strict=True):
            variance = term.spread.compute_min_variance(self.sign, reduction * term.weight_ratio)
            squares = []
            for side, run_variance in term.run_variances.items():
                own_variance = min(variance, run_variance)
                margin = critical_value * math.sqrt(own_variance)
                if position := self.run_positions[side]:
                    position = _lower_position(position, reduction)
                    arguments = position, own_variance, critical_value
                    share = 1 - self._compute_cancelled_share(side, position, run_variance)
                    margin += share * self._compute_skew_allowance(term, *arguments)
                    min_margin = max(min_margin, self._compute_unseen_group_margin(term, position))
                other = critical_value * critical_value * (variance - own_variance)
                squares.append(margin * margin + other)
            margins.append(math.sqrt(max(squares) + self._allow_for_size_trend(term, reduction)))
        margin = math.sqrt(
            test_margin * test_margin + self._add_terms(margins, test_margin, reduction)
        )
        return max(margin, min_margin, self._compute_long_tail_margin(margins))

    def _compute_test_margin(self, reduction: float) -> float:
        tests, position, is_difference = self.tests, self.position, len(self.run_positions) > 1
        margin = 0.0
        if (is_difference or not self.is_bounded) and tests.variance:
            variance = tests.variance
            if position and self.is_bounded:
                squared_step = tests.fourth_power_sum / variance  # of a test that differs
                full_step = position.width / (2 * tests.count)
                share = min(1.0, 2 * squared_step / (full_step * full_step))
                share *= min(1.0, _MAX_SPARSE_DIFFERENCE_COUNT * squared_step / variance)
                variance += _PSEUDO_DIFFERENCE_COUNT * share * squared_step
            margin = self._test_critical_value * math.sqrt(variance)
            shift = -self.sign * self._johnson_factor * tests.third_moment / tests.variance
            if self.is_bounded:
                margin += max(0.0, shift)
            elif shift > 0:
                margin += _LONG_TAIL_FACTOR * shift
            else:
                margin -= _SHORT_TAIL_FACTOR * min(margin, -shift)
        if position:
            position = _lower_position(position, reduction)
            unseen = self._unseen_test_share * position.rate * position.width
            if is_difference:
                # A miss needs both an unseen test and a mean of the others that is not too low.
                error = math.sqrt(tests.variance)
                unseen = min(unseen, max(unseen - 1.5 * error, 0.7 * unseen + 0.5 * error))
            margin = max(margin, unseen)
        if position and not is_difference:
            variance = tests.variance * tests.degrees_of_freedom / (tests.degrees_of_freedom + 1)
            if tests.histogram:
                mass = reduction * self.test_weight_ratio
                variance = tests.histogram.compute_min_variance(self.sign, mass)
            margin = max(margin, self._compute_gaffke_margin(position, variance, tests.count))
        return margin

    def _compute_gaffke_margin(self, position: Position, variance: float, count: float) -> float:
        if not position.rate:
            return 0.0
        variance, tail = variance / (position.width * position.width), (1 - self.confidence) / 2
        bound = compute_lower_bound(position.rate, variance, count, tail)
        return max(0.0, position.rate - bound) * position.width

    def _add_terms(self, margins: list[float], test_margin: float, reduction: float = 0.0) -> float:
        """Return what the factors' `margins` add to the square of `test_margin`.

        That is the sum of what neither the tests nor a coarser factor contain, and at least what
        any one factor adds.
        """
        total = largest = 0.0
        for term, margin, value in zip(
            self.terms, margins, self._term_critical_values, strict=True
        ):
            noise, weight = self._bound_noise(term, reduction), term.relevance * term.relevance
            test_value = self._test_critical_value
            # Otherwise each factor would add the excess of its t to the same noise.
            value = value if term.degrees_of_freedom >= _MIN_DEGREES_OF_FREEDOM else test_value
            excess = max(0.0, margin * margin - value * value * noise)
            total += weight * term.uncovered_share * excess
            noise = min(test_value * test_value * noise, test_margin * test_margin)
            largest = max(largest, weight * (margin * margin - noise))
        return max(total, largest)

    def _bound_noise(self, term: FactorTerm, reduction: float) -> float:
        """Return the most that `term.noise_variance` can be after `reduction`."""
        if not (reduction and self.position):
            return term.noise_variance
        mass = self.test_weight_ratio * reduction * self.position.width
        return term.noise_variance + term.noise_slope * mass

    def _allow_for_size_trend(self, term: FactorTerm, reduction: float) -> float:
        """Return the squared margin for unseen large clusters, if larger clusters score lower."""
        trend = -self.sign * term.size_trend - term.size_trend_slope * term.weight_ratio * reduction
        if trend <= 0:
            return 0.0
        trend -= math.sqrt(term.size_trend_noise_ratio * self._bound_noise(term, reduction))
        margin = self._normal_critical_value * max(0.0, trend)
        return _SIZE_TREND_FACTOR * margin * margin / (term.group_count + _SIZE_TREND_COUNT)

    def _compute_skew_allowance(
        self, term: FactorTerm, position: Position, variance: float, critical_value: float
    ) -> float:
        """Return what skewed effects add to a factor's margin. It is negative below the middle.

        Above it, most groups are near the top, and a sample often lacks the few low ones. Its
        skewness does not show that, so Johnson's correction uses that of the assumed effects. The
        offset is for groups that agree by chance.
        """
        rate, error = position.rate, math.sqrt(variance) / position.width
        if not self._normal_critical_value:
            return 0.0
        stddev, effect = math.sqrt(rate * (1 - rate)), 0.0
        if stddev:  # The standard error from effects, over the largest deviation of a score.
            effect = max(0.0, error / stddev - _NOISE_SHARE * math.sqrt(term.cell_square_sum))
        if rate <= 0.5:
            ratio = _SHORT_SIDE_SKEWNESS * (1 - 2 * rate) * effect * self.is_bounded
            return -critical_value * error * ratio / (1 + ratio) * position.width
        count = term.degrees_of_freedom + 1
        correlation = min(1.0, effect * effect * count)  # of two scores in one group
        skewness = _LONG_SIDE_SKEWNESS * (2 * rate - 1) * (1 + correlation / 4)
        # Such effects have heavy tails, so the error of t falls slowly with further groups.
        count = min(count, math.sqrt(_SLOW_DECAY_GROUP_COUNT * count))
        correction = self._johnson_factor * skewness * effect
        correction *= critical_value / self._normal_critical_value / math.sqrt(count)
        offset = self._compute_offset(term, position, error, critical_value)
        return (correction + offset) * position.width

    def _compute_cancelled_share(self, side: int, position: Position, variance: float) -> float:
        """Return the share of a run's allowance that like effects of the other run cancel."""
        other = self.run_positions[1 - side] if len(self.run_positions) > 1 else None
        if not (other and variance and other.rate < 0.5 < position.rate):
            return 0.0
        score_variance = other.rate * (1 - other.rate) * other.width * other.width
        other_variance = math.fsum(
            max(0.0, term.run_variances.get(1 - side, 0.0) - score_variance * term.cell_square_sum)
            for term in self.terms
        )
        ratio = min(1.0, (1 - 2 * other.rate) / (2 * position.rate - 1))
        return _MAX_CANCELLED_SHARE * min(1.0, ratio * ratio * other_variance / variance)

    def _compute_offset(
        self, term: FactorTerm, position: Position, error: float, critical_value: float
    ) -> float:
        """Return about how far one unseen low group would move the mean.

        Large effects cannot agree closely, so a multiple of the groups' margin limits it. A
        monotone bound may lower a few groups until they agree, so it keeps a part regardless.
        """
        rate, count = position.rate * (1 - self._unseen_test_share), term.group_count
        imbalance, stddev = 2 * position.rate - 1, math.sqrt(rate * (1 - rate))
        offset = self._johnson_factor * imbalance * imbalance * imbalance * stddev / count
        offset *= term.multiple_test_share
        variance, max_noise = error * error, stddev * stddev * term.cell_square_sum
        if not self.is_monotone:
            variance -= min(max_noise, term.noise_variance / position.width / position.width) / 2
        error = math.sqrt(max(variance, _MIN_OFFSET_NOISE_SHARE * max_noise))
        limit = _MAX_OFFSET_GROUP_RATIO / count * critical_value * error
        if self.is_monotone:
            limit += offset * _AGREEING_OFFSET_SLOPE * max(0, _MIN_AGREEING_GROUP_COUNT - count)
        return min(offset, limit)

    def _compute_unseen_group_margin(self, term: FactorTerm, position: Position) -> float:
        """Return the margin for an unseen group with many failures, in a run with hardly any."""
        is_cluster, rate = term.kind == "clusters", position.rate
        if self.is_monotone:  # A failure must not shrink the margin, so the bound has a ceiling.
            return (rate - self._max_rate) * position.width
        if rate <= 0.5 or not (is_cluster or term.has_few_groups):
            return 0.0
        evidence = 1 + rate * (1 - rate) / term.cell_square_sum  # about 1 + the failure count
        share = self._compute_unseen_group_share(term) / evidence
        return rate * (share if is_cluster else share / evidence) * position.width

    def _compute_unseen_group_share(self, term: FactorTerm) -> float:
        share = compute_unseen_share(self.confidence, 1 / term.square_sum)
        return share * term.relevance * term.relevance

    @cached_property
    def _max_rate(self) -> float:
        rate, distances = 1 - self._unseen_test_share, [0.0]
        for term in self.terms:
            count = max(_MIN_MONOTONE_GROUP_COUNT - 1, term.group_count / 2)
            offset = compute_effect_offset(rate, count, self.confidence) * (rate > 0.5)
            offset *= term.relevance * term.multiple_test_share
            distances.append(self._unseen_test_share + offset)
            if term.kind == "clusters":
                distances.append(_UNSEEN_CLUSTER_SHARE * self._compute_unseen_group_share(term))
        return 1 - max(distances)

    def _compute_long_tail_margin(self, margins: list[float]) -> float:
        """Return the upper margin of costs, whose sample may have missed a long tail.

        Johnson's correction uses the skewness of a log-normal distribution with their coefficient
        of variation. It does not apply near the least skewness that non-negative scores can have,
        which is that of two values.
        """
        tests, mean, critical_value = self.tests, self.cost_mean, self._normal_critical_value
        if not (mean and tests.variance and critical_value):
            return 0.0
        error = math.sqrt(tests.variance)
        variation = error * math.sqrt(tests.effective_count) / mean
        skewness = (
            -self.sign
            * tests.third_moment
            / tests.variance
            / error
            * math.sqrt(tests.effective_count)
        )
        count = tests.degrees_of_freedom + 1
        skewness += estimate_skewness_deficit(count) - max(0.0, variation - 1 / variation)
        weight = min(1.0, max(0.0, 2 * skewness - 1))
        squared_margin = self._test_critical_value * self._test_critical_value * tests.variance
        # Effects are skewed as the scores are. Their allowance for few groups is not extended.
        effects = [critical_value * math.sqrt(term.spread.variance) for term in self.terms]
        margin = math.sqrt(squared_margin + self._add_terms(effects, math.inf))
        # Heavy tests skew the estimate more than their effective count implies.
        weight *= math.sqrt(tests.effective_count / count)
        extension = compute_long_tail_extension(
            margin, mean, variation, count, self.confidence, weight
        )
        squared_margin += self._add_terms(margins, math.sqrt(squared_margin))
        squared_margin += extension * (2 * margin + extension)
        return math.sqrt(squared_margin)


def _lower_position(position: Position, reduction: float) -> Position:
    return Position(min(1.0, max(0.0, position.rate - reduction / position.width)), position.width)
