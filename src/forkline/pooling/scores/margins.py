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
    compute_long_tail_extension,
    compute_unseen_share,
)
from forkline.pooling.numerics.bounded_interval import compute_effect_offset, compute_lower_bound
from forkline.pooling.scores.factors import FactorKind
from forkline.pooling.scores.group_spread import GroupSpread
from forkline.pooling.scores.reduction_search import minimize_total_margin

TermKind = FactorKind | Literal["clusters"]

# A sample that misses a long tail's mean also understates its skewness.
_LONG_TAIL_FACTOR, _SHORT_TAIL_FACTOR = 1.75, 0.5
# These are fitted, so that each bound misses in at most 3.5% of runs with the largest effects.
_ASSUMED_SKEWNESS_FACTOR, _HALF_VISIBLE_FAILURE_COUNT = 2, 0.25
_MAX_OFFSET_RATIO, _MONOTONE_OFFSET_SHARE = 2, 0.75
_MAX_CANCELLED_SHARE, _SLOW_DECAY_GROUP_COUNT = 0.5, 16
# If few tests differ, and by the whole range, t is too narrow. The variance then has two more such
# tests. They fade beyond this many that differ.
_PSEUDO_DIFFERENCE_COUNT, _MAX_SPARSE_DIFFERENCE_COUNT = 2, 8
# With fewer groups, a monotone bound would have to be wide even if the groups agree exactly.
_MIN_MONOTONE_GROUP_COUNT, _MIN_MONOTONE_CLUSTER_COUNT = 8, 20
_MIN_MONOTONE_DEGREES_OF_FREEDOM = 3.9
# The monotone bound is the highest of many, so Student's t grows by this over the squared degrees
# of freedom.
_MONOTONE_INFLATION = 7
# Bounded means have short tails, for which t of two or three groups misses in 4% of runs.
_FEW_GROUP_INFLATION = 0.125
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

    @property
    def has_few_groups(self) -> bool:
        is_cluster = self.kind == "clusters"
        min_count = _MIN_MONOTONE_CLUSTER_COUNT if is_cluster else _MIN_MONOTONE_GROUP_COUNT
        is_uneven = self.degrees_of_freedom < _MIN_MONOTONE_DEGREES_OF_FREEDOM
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
        values = []
        for freedom in (term.degrees_of_freedom for term in self.terms):
            values.append(compute_critical_value(self.confidence, freedom))
            if self.is_monotone:
                values[-1] *= 1 + _MONOTONE_INFLATION / (freedom * freedom)
            elif self.is_bounded:
                values[-1] *= 1 + _FEW_GROUP_INFLATION * max(0.0, 3 - freedom)
        return values

    @cached_property
    def _unseen_test_share(self) -> float:
        return compute_unseen_share(self.confidence, self.tests.count)

    def _evaluate_formula(self, reduction: float) -> float:
        """Return the margin after the scores are lowered so that the mean falls by `reduction`."""
        test_margin, min_margin, margins = self._compute_test_margin(reduction), 0.0, []
        for term, critical_value in zip(self.terms, self._term_critical_values, strict=True):
            variance = term.spread.compute_min_variance(self.sign, reduction * term.weight_ratio)
            allowance = 0.0
            for side, run_variance in term.run_variances.items():
                if position := self.run_positions[side]:
                    position = _lower_position(position, reduction)
                    arguments = position, min(variance, run_variance), critical_value
                    share = 1 - self._compute_cancelled_share(side, position, run_variance)
                    allowance = max(
                        allowance, share * self._compute_skew_allowance(term, *arguments)
                    )
                    min_margin = max(min_margin, self._compute_unseen_group_margin(term, position))
            margins.append(critical_value * math.sqrt(variance) + allowance)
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
                share = min(1.0, squared_step / (full_step * full_step))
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
            margin = max(margin, self._unseen_test_share * position.rate * position.width)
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
        for term, margin in zip(self.terms, margins, strict=True):
            noise, weight = term.noise_variance, term.relevance * term.relevance
            if reduction and self.position:
                noise += term.noise_slope * self.test_weight_ratio * reduction * self.position.width
            noise *= self._test_critical_value * self._test_critical_value
            total += weight * term.uncovered_share * max(0.0, margin * margin - noise)
            noise = min(noise, test_margin * test_margin)
            largest = max(largest, weight * (margin * margin - noise))
        return max(total, largest)

    def _compute_skew_allowance(
        self, term: FactorTerm, position: Position, variance: float, critical_value: float
    ) -> float:
        """Return the allowance for effects that are skewed, because the mean is above the middle.

        Most groups are then near the top, and a sample often lacks the few low ones. Its skewness
        does not show that, so Johnson's correction uses that of the largest assumed effects.
        """
        rate, error = position.rate, math.sqrt(variance) / position.width
        if rate <= 0.5 or not self._normal_critical_value:
            return 0.0
        score_variance = rate * (1 - rate)
        # Effects hardly skew the means of groups that expect less than one failure.
        failure_count = score_variance * term.square_sum / term.cell_square_sum
        visibility = failure_count / (failure_count + _HALF_VISIBLE_FAILURE_COUNT)
        allowance = self._limit_offset(term, rate, error, critical_value)
        if score_variance:
            noise = math.sqrt(score_variance * term.cell_square_sum)
            error = max(0.0, visibility * (error - noise / 2), error - noise)
            error *= critical_value / self._normal_critical_value
            skewness = _ASSUMED_SKEWNESS_FACTOR * (2 * rate - 1) * (2 * rate - 1)
            # Such effects have heavy tails, so the error of t falls slowly with further groups.
            count = term.degrees_of_freedom + 1
            count = min(count, math.sqrt(_SLOW_DECAY_GROUP_COUNT * count))
            skewness /= math.sqrt(score_variance * count)
            allowance += self._johnson_factor * skewness * error
        return allowance * position.width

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

    def _limit_offset(
        self, term: FactorTerm, rate: float, error: float, critical_value: float
    ) -> float:
        """Return the offset of noisy groups, which is up to that of half as many exact ones.

        Large effects cannot agree closely, so a multiple of the groups' margin limits it. A
        monotone bound may lower any groups until they agree, so its limit reads only the design.
        """
        rate, group_count = rate * (1 - self._unseen_test_share), term.group_count
        offset = self._compute_offset(term, rate, group_count / 2)
        if self.is_monotone:
            error = math.sqrt(rate * (1 - rate) * term.cell_square_sum)
        scarcity = max(1.0, _MIN_MONOTONE_GROUP_COUNT / group_count)
        limit = _MAX_OFFSET_RATIO * scarcity * scarcity * critical_value * error
        if offset > limit and self.is_monotone:
            limit += self._compute_offset(term, rate, _MONOTONE_OFFSET_SHARE * group_count)
        return min(offset, limit)

    def _compute_offset(self, term: FactorTerm, rate: float, count: float) -> float:
        """Return how far the mean can be below `rate` if `count` groups all reach that rate."""
        if rate <= 0.5:
            return 0.0
        count = max(_MIN_MONOTONE_GROUP_COUNT - 1, count)
        offset = compute_effect_offset(rate, count, self.confidence)
        # Groups of one test need none, because the margin of the tests covers them.
        return offset * max(0.0, 1 - term.cell_square_sum / term.square_sum)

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
            offset = term.relevance * self._compute_offset(term, rate, term.group_count / 2)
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
        weight = min(1.0, max(0.0, 2 * variation - 1))
        weight *= min(1.0, max(0.0, 2 * (skewness - max(0.0, variation - 1 / variation)) - 1))
        squared_margin = self._test_critical_value * self._test_critical_value * tests.variance
        # Effects are skewed as the scores are. Their allowance for few groups is not extended.
        effects = [critical_value * math.sqrt(term.spread.variance) for term in self.terms]
        margin = math.sqrt(squared_margin + self._add_terms(effects, math.inf))
        # Heavy tests skew the estimate more than their effective count implies.
        weight *= math.sqrt(tests.effective_count / (tests.degrees_of_freedom + 1))
        extension = compute_long_tail_extension(margin, mean, variation, self.confidence, weight)
        squared_margin += self._add_terms(margins, math.sqrt(squared_margin))
        squared_margin += extension * (2 * margin + extension)
        return math.sqrt(squared_margin)


def _lower_position(position: Position, reduction: float) -> Position:
    return Position(min(1.0, max(0.0, position.rate - reduction / position.width)), position.width)
