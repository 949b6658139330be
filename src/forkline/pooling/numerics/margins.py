"""The formula of one bound: its margin from the estimate. `docs/scores.md` has the same steps.

The text describes the lower bound. The upper bound is that of the negated scores. All lengths are
in multiples of the fit's unit. journal/score-interval.md has the measurements behind the constants.

In the functions, `bound` and `terms` are records with the fields of `Bound` and `FactorTerm`, and
`groups` is the table of `group_spread.py`.
"""

import math
from enum import IntEnum
from typing import Any, NamedTuple

import numpy as np

from forkline.compiled.kernel_helpers import compile_helper
from forkline.pooling.numerics.arithmetic import (
    compute_critical_value,
    compute_unseen_share,
)
from forkline.pooling.numerics.bounded_interval import compute_effect_offset, compute_lower_bound
from forkline.pooling.numerics.group_spread import DEVIATION, minimize_variance
from forkline.pooling.numerics.long_tails import (
    compute_excess_extension,
    compute_excess_tail,
    compute_long_tail_extension,
    estimate_skewness_deficit,
)

# A sample that misses a long tail's mean also understates its skewness.
_LONG_TAIL_FACTOR, _SHORT_TAIL_FACTOR = 1.75, 0.5
# These are fitted, so that each bound misses in at most 3.5% of runs with the largest effects.
_LONG_SIDE_SKEWNESS, _SHORT_SIDE_SKEWNESS, _NOISE_SHARE = 0.9, 2, 0.6
_MAX_CANCELLED_SHARE, _SLOW_DECAY_GROUP_COUNT = 0.6, 12
_MAX_OFFSET_GROUP_RATIO, _MIN_OFFSET_NOISE_SHARE = 32, 0.25
_MIN_AGREEING_GROUP_COUNT, _AGREEING_OFFSET_SLOPE = 20, 0.08
_EXTREME_RATE_DISTANCE, _MIN_RATE_DISTANCE, _OFFSET_UNSEEN_TEST_COUNT = 0.005, 0.0005, 2.5
_SMALL_GROUP_TEST_COUNT = 3  # fitted: the offset of groups of this many tests is doubled
_CLUSTERED_FAILURE_FACTOR = 0.065  # fitted to the exact chance that many groups show no failure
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
# Of the margin for an unseen cluster that fails whole, the share that a monotone bound keeps.
_UNSEEN_CLUSTER_SHARE = 0.6
_COST_EFFECT_GROUP_COUNT = 10  # fitted: the variance of the effects of this many groups is doubled


class TermKind(IntEnum):
    """A tag's clusters, or a `FactorKind`. The first two count in the evidence interval."""

    clusters, context, branches, workers, fork = range(5)


class Position(NamedTuple):
    """Where a mean lies in its range: `rate` is 0 at the end toward which the bound moves."""

    rate: float = 0.0
    width: float = 0.0  # 0 if the range has no end on that side


class TestTerm(NamedTuple):
    """The variance of the estimate if the tests are independent."""

    test_count: float  # the inverse of the largest weight of a test
    effective_count: float  # by Kish's formula
    degrees_of_freedom: float
    variance: float  # unbiased
    third_moment: float  # of the estimate
    fourth_power_sum: float  # of the tests' weighted residuals
    # The first so many `groups` are a histogram of the tests' means, if the bound can be monotone.
    histogram_size: int


class FactorTerm(NamedTuple):
    """The variance of the estimate if the groups of one factor are independent."""

    kind: int  # a `TermKind`
    start: int  # of its columns in `groups`
    end: int
    group_count: float
    degrees_of_freedom: float
    square_sum: float  # of the groups' weights
    variance: float
    cell_square_sum: float  # of the weights of the pairs of a group and a test
    noise_variance: float  # the expectation of `variance` if the groups have no effects
    noise_slope: float  # the most by which it rises if the mean falls by the share 1 of the range
    # By side: the variance of that run's own scores, or -1 if these are not its groups.
    run_variances: tuple[float, float]
    uncovered_share: float = 1.0  # 0 if a coarser factor contains its variance, 1 if they cross
    relevance: float = 1.0  # multiplies the factor's margins
    weight_ratio: float = 1.0  # the most that a score weighs here, over that in the estimate
    size_trend: float = 0.0  # see `measure_size_trend`


class Bound(NamedTuple):
    """The inputs of one bound. Its record also has the fields of `TestTerm`."""

    sign: float  # 1 for the lower bound, and -1 for the upper one
    confidence: float
    is_bounded: bool
    is_difference: bool
    rate: float  # the `Position` of the estimate
    width: float
    run_rates: tuple[float, float]  # that of the mean of each run
    run_widths: tuple[float, float]
    # The distance from the origin of a possible long tail on this side to the mean of its run.
    cost_mean: float
    excess_tail: float = 0.0  # of that run over the other; see `estimate_excess_tails`
    # The most by which one unseen test of some stratum moves the estimate, times `test_count`.
    stratum_distance: float = 0.0
    test_weight_ratio: float = 1.0  # as `FactorTerm.weight_ratio`
    tail_side: int = 0  # the run of `cost_mean`
    tail_weight: float = 0.0  # of the allowance for that tail
    two_value_weight: float = 0.0  # at 1, unbounded runs differ as pass/fail ones do
    outlier_ratio: float = 0.0  # an unseen test may exceed the others by this multiple of the mean


def _build_dtype(*classes: type, **derived_fields: type) -> np.dtype[Any]:
    fields = [*(item for cls in classes for item in cls.__annotations__.items())]
    formats: dict[Any, Any] = {tuple[float, float]: (float, 2)}
    fields = [(name, formats.get(kind, kind)) for name, kind in (*fields, *derived_fields.items())]
    return np.dtype((np.record, np.dtype(fields, align=True)))


# `prepare_bound` sets the further fields, and the formula each term's `margin`.
TERM_DTYPE = _build_dtype(FactorTerm, critical_value=float, margin=float)
BOUND_DTYPE = _build_dtype(
    Bound,
    TestTerm,
    is_monotone=bool,
    normal_critical_value=float,
    test_critical_value=float,
    johnson_factor=float,  # times the skewness and the standard error: Johnson's correction
    unseen_test_share=float,
    max_rate=float,
)


@compile_helper
def has_few_groups(term: Any) -> bool:
    """Return whether `term` has too few groups for a monotone bound."""
    is_cluster = term.kind == TermKind.clusters
    min_count = _MIN_MONOTONE_CLUSTER_COUNT if is_cluster else _MIN_MONOTONE_GROUP_COUNT
    return bool(term.group_count < min_count or term.degrees_of_freedom < _MIN_DEGREES_OF_FREEDOM)


@compile_helper
def prepare_bound(bound: Any, terms: Any, shift: float) -> None:
    """Set the derived fields of `bound` and `terms`, for an estimate that is higher by `shift`."""
    if shift and bound.width and not bound.is_difference:
        position = _lower_position(bound.rate, bound.width, -bound.sign * shift)
        bound.rate = bound.run_rates[0] = position.rate
    bound.normal_critical_value = normal_value = compute_critical_value(bound.confidence, math.inf)
    bound.test_critical_value = compute_critical_value(bound.confidence, bound.degrees_of_freedom)
    bound.johnson_factor = (2 * normal_value * normal_value + 1) / 6
    bound.unseen_test_share = compute_unseen_share(bound.confidence, bound.test_count)
    bound.is_monotone, effect_variance = bound.histogram_size > 0, 0.0
    for term in terms:
        bound.is_monotone = bound.is_monotone and not has_few_groups(term)
        excess = max(0.0, term.variance - term.noise_variance)
        effect_variance += term.relevance * term.relevance * term.uncovered_share * excess
    # The excess of Student's t over z shrinks to a term's share of the variance. To first order,
    # that is Welch's approximation. A monotone bound cannot read those shares.
    for term in terms:
        freedom, variance = term.degrees_of_freedom, term.variance
        value = compute_critical_value(bound.confidence, freedom)
        if bound.is_monotone:
            value *= 1 + _MONOTONE_INFLATION / (freedom * freedom)
        elif freedom >= _MIN_DEGREES_OF_FREEDOM and value * value * variance:
            own = value * value * variance
            other = (
                normal_value * normal_value * max(0.0, bound.variance + effect_variance - variance)
            )
            value -= (value - normal_value) * other / (own + other)
        term.critical_value = value
    bound.max_rate = _compute_max_rate(bound, terms) if bound.is_monotone else 1.0


@compile_helper
def compute_distribution_free_margin(bound: Any, terms: Any, groups: Any) -> float:
    """Return the margin with Gaffke's bound for each factor, whose groups may fail whole."""
    test_margin, distance = _compute_test_margin(bound, groups, 0.0), bound.rate * bound.width
    for term in terms:
        width = distance
        for deviation in groups[DEVIATION, term.start : term.end]:
            width = max(width, distance + bound.sign * deviation)
        position = Position(distance / width if width else 0.0, width)
        variance = term.variance * (1 - term.square_sum)
        term.margin = _compute_gaffke_margin(bound, position, variance, 1 / term.square_sum)
    return math.sqrt(test_margin * test_margin + _add_terms(bound, terms, test_margin, 0.0))


@compile_helper
def evaluate_formula(bound: Any, terms: Any, groups: Any, reduction: float) -> float:
    """Return the margin after the scores are lowered so that the mean falls by `reduction`."""
    test_margin, min_margin = _compute_test_margin(bound, groups, reduction), 0.0
    for term in terms:
        variance, critical_value, squared_margin = term.variance, term.critical_value, 0.0
        if reduction:
            mass = reduction * term.weight_ratio
            variance = minimize_variance(groups, term.start, term.end, bound.sign, mass)
        # If larger clusters score lower, the sample may lack the largest. That adds to the error.
        trend = max(0.0, -bound.sign * term.size_trend)
        variance += trend * (2 * math.sqrt(variance) + trend)
        for side in range(2):
            run_variance = term.run_variances[side]
            if run_variance < 0:
                continue
            own_variance = min(variance, run_variance)
            margin = critical_value * math.sqrt(own_variance)
            if bound.run_widths[side]:
                position = _lower_position(bound.run_rates[side], bound.run_widths[side], reduction)
                share = 1 - _compute_cancelled_share(bound, terms, side, position, run_variance)
                margin += share * _compute_skew_allowance(bound, term, position, own_variance)
                min_margin = max(min_margin, _compute_unseen_group_margin(bound, term, position))
            other = critical_value * critical_value * (variance - own_variance)
            squared_margin = max(squared_margin, margin * margin + other)
        term.margin = math.sqrt(squared_margin)
    margin = math.sqrt(test_margin * test_margin + _add_terms(bound, terms, test_margin, reduction))
    return max(margin, min_margin, _compute_long_tail_margin(bound, terms))


@compile_helper
def _compute_test_margin(bound: Any, groups: Any, reduction: float) -> Any:
    is_difference, margin = bound.is_difference, 0.0
    if (is_difference or not bound.is_bounded) and bound.variance:
        variance = bound.variance
        range_weight = 1.0 if bound.is_bounded else bound.two_value_weight
        if bound.width and range_weight:
            squared_step = bound.fourth_power_sum / variance  # of a test that differs
            full_step = bound.width / (2 * bound.test_count)
            share = min(1.0, 2 * squared_step / (full_step * full_step))
            share *= min(1.0, _MAX_SPARSE_DIFFERENCE_COUNT * squared_step / variance)
            variance += _PSEUDO_DIFFERENCE_COUNT * range_weight * share * squared_step
        margin = bound.test_critical_value * math.sqrt(variance)
        shift = -bound.sign * bound.johnson_factor * bound.third_moment / bound.variance
        if bound.is_bounded:
            margin += max(0.0, shift)
        elif shift > 0:
            margin += _LONG_TAIL_FACTOR * shift
        else:
            margin -= (1 - range_weight) * _SHORT_TAIL_FACTOR * min(margin, -shift)
    if not bound.width:
        return margin
    position = _lower_position(bound.rate, bound.width, reduction)
    if bound.stratum_distance > position.rate * position.width > 0:
        position = Position(position.rate, bound.stratum_distance / position.rate)
    unseen = bound.unseen_test_share * position.rate * position.width
    if is_difference:
        # A miss needs both an unseen test and a mean of the others that is not too low.
        error = math.sqrt(bound.variance)
        unseen = min(unseen, max(unseen - 1.5 * error, 0.7 * unseen + 0.5 * error))
    margin = max(margin, unseen)
    if not is_difference:
        variance = bound.variance * bound.degrees_of_freedom / (bound.degrees_of_freedom + 1)
        if bound.histogram_size:
            mass = reduction * bound.test_weight_ratio
            variance = minimize_variance(groups, 0, bound.histogram_size, bound.sign, mass)
        margin = max(margin, _compute_gaffke_margin(bound, position, variance, bound.test_count))
    return margin


@compile_helper
def _compute_gaffke_margin(bound: Any, position: Position, variance: float, count: float) -> Any:
    if not position.rate:
        return 0.0
    variance, tail = variance / (position.width * position.width), (1 - bound.confidence) / 2
    bound = compute_lower_bound(position.rate, variance, count, tail)
    return max(0.0, position.rate - bound) * position.width


@compile_helper
def _add_terms(bound: Any, terms: Any, test_margin: float, reduction: float) -> Any:
    """Return what the margins of `terms` add to the square of `test_margin`.

    That is the sum of what neither the tests nor a coarser factor contain, and at least what
    any one factor adds.
    """
    total = largest = 0.0
    for term in terms:
        noise, weight = _bound_noise(bound, term, reduction), term.relevance * term.relevance
        # With the tests' t, each factor would add the excess of its own t to the same noise.
        value = test_value = bound.test_critical_value
        if term.degrees_of_freedom >= _MIN_DEGREES_OF_FREEDOM:
            value = term.critical_value
        excess = max(0.0, term.margin * term.margin - value * value * noise)
        total += weight * term.uncovered_share * excess
        noise = min(test_value * test_value * noise, test_margin * test_margin)
        largest = max(largest, weight * (term.margin * term.margin - noise))
    return max(total, largest)


@compile_helper
def _bound_noise(bound: Any, term: Any, reduction: float) -> Any:
    """Return the most that `term.noise_variance` can be after `reduction`."""
    mass = bound.test_weight_ratio * reduction * bound.width
    return term.noise_variance + term.noise_slope * mass


@compile_helper
def _compute_skew_allowance(bound: Any, term: Any, position: Position, variance: float) -> Any:
    """Return what skewed effects add to a factor's margin. It is negative below the middle.

    Above it, most groups are near the top, and a sample often lacks the few low ones. Its
    skewness does not show that, so Johnson's correction uses that of the assumed effects. The
    offset is for groups that agree by chance.
    """
    rate, error = position.rate, math.sqrt(variance) / position.width
    if not bound.normal_critical_value:
        return 0.0
    stddev, effect = math.sqrt(rate * (1 - rate)), 0.0
    if stddev:  # The standard error from effects, over the largest deviation of a score.
        effect = max(0.0, error / stddev - _NOISE_SHARE * math.sqrt(term.cell_square_sum))
    if rate <= 0.5:
        ratio = _SHORT_SIDE_SKEWNESS * (1 - 2 * rate) * effect * bound.is_bounded
        return -term.critical_value * error * ratio / (1 + ratio) * position.width
    count = term.degrees_of_freedom + 1
    correlation = min(1.0, effect * effect * count)  # of two scores in one group
    skewness = _LONG_SIDE_SKEWNESS * (2 * rate - 1) * (1 + correlation / 4)
    # Such effects have heavy tails, so the error of t falls slowly with further groups.
    count = min(count, math.sqrt(_SLOW_DECAY_GROUP_COUNT * count))
    correction = bound.johnson_factor * skewness * effect
    correction *= term.critical_value / bound.normal_critical_value / math.sqrt(count)
    offset = _compute_offset(bound, term, position, error)
    return (correction + offset) * position.width


@compile_helper
def _compute_cancelled_share(
    bound: Any, terms: Any, side: int, position: Position, variance: float
) -> Any:
    """Return the share of a run's allowance that like effects of the other run cancel."""
    other = Position(bound.run_rates[1 - side], bound.run_widths[1 - side])
    if not (other.width and variance and other.rate < 0.5 < position.rate):
        return 0.0
    score_variance = other.rate * (1 - other.rate) * other.width * other.width
    other_variance = 0.0
    for term in terms:
        noise = score_variance * term.cell_square_sum
        other_variance += max(0.0, term.run_variances[1 - side] - noise)
    ratio = min(1.0, (1 - 2 * other.rate) / (2 * position.rate - 1))
    return _MAX_CANCELLED_SHARE * min(1.0, ratio * ratio * other_variance / variance)


@compile_helper
def _compute_offset(bound: Any, term: Any, position: Position, error: float) -> Any:
    """Return about how far one unseen low group would move the mean.

    Large effects cannot agree closely, so a multiple of the groups' margin limits it. A
    monotone bound may lower a few groups until they agree, so it keeps a part regardless.
    """
    # With few tests, the rate at the bound is well below the estimate.
    rate = position.rate * max(0.5, 1 - _OFFSET_UNSEEN_TEST_COUNT * bound.unseen_test_share)
    count = term.group_count
    imbalance, stddev = 2 * position.rate - 1, math.sqrt(rate * (1 - rate))
    offset = bound.johnson_factor * imbalance * imbalance * imbalance * stddev / count
    offset *= _compute_group_size_factor(bound, term)
    noise_share = 1.0 if bound.is_monotone else _MIN_OFFSET_NOISE_SHARE
    error = max(error, noise_share * stddev * math.sqrt(term.cell_square_sum))
    limit = _MAX_OFFSET_GROUP_RATIO / count * term.critical_value * error
    # Effects are most skewed at the very end of the range, so a sample shows the least of them.
    limit *= 1 + _EXTREME_RATE_DISTANCE / (_MIN_RATE_DISTANCE + 1 - position.rate)
    if bound.is_monotone:
        limit += offset * _AGREEING_OFFSET_SLOPE * max(0, _MIN_AGREEING_GROUP_COUNT - count)
    return min(offset, limit)


@compile_helper
def _compute_unseen_group_margin(bound: Any, term: Any, position: Position) -> Any:
    """Return the margin for an unseen group with many failures, in a run with hardly any."""
    is_cluster, rate = term.kind == TermKind.clusters, position.rate
    if bound.is_monotone:  # A failure must not shrink the margin, so the bound has a ceiling.
        return (rate - bound.max_rate) * position.width
    if rate <= 0.5 or not (is_cluster or has_few_groups(term)):
        return 0.0
    evidence = 1 + rate * (1 - rate) / term.cell_square_sum  # about 1 + the failure count
    share = _compute_unseen_group_share(bound, term) / evidence
    return rate * (share if is_cluster else share / evidence) * position.width


@compile_helper
def _compute_unseen_group_share(bound: Any, term: Any) -> Any:
    share = compute_unseen_share(bound.confidence, 1 / term.square_sum)
    return share * term.relevance * term.relevance


@compile_helper
def _compute_max_rate(bound: Any, terms: Any) -> Any:
    rate, distance = 1 - bound.unseen_test_share, 0.0
    for term in terms:
        count = max(_MIN_MONOTONE_GROUP_COUNT - 1, term.group_count / 2)
        offset = compute_effect_offset(rate, count, bound.confidence) * (rate > 0.5)
        # That is 0 for many groups, but their rare failures still come in clusters.
        size_root = math.sqrt(math.sqrt(term.square_sum / term.cell_square_sum))
        offset = max(offset, _CLUSTERED_FAILURE_FACTOR * size_root * bound.unseen_test_share)
        offset *= term.relevance * _compute_group_size_factor(bound, term)
        distance = max(distance, bound.unseen_test_share + offset)
        if term.kind == TermKind.clusters:
            distance = max(
                distance, _UNSEEN_CLUSTER_SHARE * _compute_unseen_group_share(bound, term)
            )
    return 1 - distance


@compile_helper
def _compute_long_tail_margin(bound: Any, terms: Any) -> Any:
    """Return the margin of costs, whose sample may have missed a long tail.

    Johnson's correction uses the skewness of a log-normal distribution with their coefficient
    of variation. It does not apply near the least skewness that scores from their origin can
    have, which is that of two values.
    """
    mean, critical_value = bound.cost_mean, bound.normal_critical_value
    if not (mean and bound.variance and critical_value):
        return 0.0
    error = math.sqrt(bound.variance)
    variation = error * math.sqrt(bound.effective_count) / mean
    skewness = (
        -bound.sign * bound.third_moment / bound.variance / error * math.sqrt(bound.effective_count)
    )
    count = bound.degrees_of_freedom + 1
    skewness += estimate_skewness_deficit(count) - max(0.0, variation - 1 / variation)
    weight = min(1.0, max(0.0, 2 * skewness - 1))
    squared_margin = bound.test_critical_value * bound.test_critical_value * bound.variance
    added = _add_terms(bound, terms, math.sqrt(squared_margin), 0.0)
    # Effects are skewed as the scores are. Their allowance for few groups is not extended.
    for term in terms:
        term.margin = critical_value * math.sqrt(term.variance)
    margin = math.sqrt(squared_margin + _add_terms(bound, terms, math.inf, 0.0))
    # Heavy tests skew the estimate more than their effective count implies.
    weight *= math.sqrt(bound.effective_count / count)
    extension = compute_long_tail_extension(
        margin, mean, variation, count, bound.confidence, weight
    )
    if bound.is_difference:
        # With effects, fewer independent units than tests may have drawn the tail.
        count *= squared_margin / (margin * margin)
        extension = max(extension, _compute_excess_extension(bound, terms, margin, count))
    # The bulk of the costs does not predict rare outliers, such as attempts that reach a timeout.
    # In a comparison, a sample that lacks them is low beside the other run, so its margin counts.
    step = bound.outlier_ratio * (mean + margin * bound.is_difference)
    extension = max(extension, bound.unseen_test_share * step)
    extension *= bound.tail_weight
    return math.sqrt(squared_margin + added + extension * (2 * margin + extension))


@compile_helper
def _compute_excess_extension(bound: Any, terms: Any, margin: float, count: float) -> Any:
    """Return what `margin` lacks if the tests or groups of one run have the longer tail."""
    mean, side, other = bound.cost_mean, bound.tail_side, 0.0
    extension = compute_excess_extension(margin, mean * bound.excess_tail, count)
    for term in terms:
        other = max(other, _compute_effect_variance(term, 1 - side))
    for term in terms:
        # A few groups that lack a high one understate their variance.
        factor = (1 + _COST_EFFECT_GROUP_COUNT * term.square_sum) / mean / mean
        tail = compute_excess_tail(factor * _compute_effect_variance(term, side), factor * other)
        count = 1 / term.square_sum
        extension = max(extension, compute_excess_extension(margin, mean * tail, count))
    return extension


@compile_helper
def _compute_effect_variance(term: Any, side: int) -> Any:
    """Return the variance of one group's effect in the run `side`, or 0 if it has no such group."""
    variance = min(term.variance, term.run_variances[side]) - term.noise_variance
    return term.relevance * term.relevance * max(0.0, variance) / term.square_sum


@compile_helper
def _compute_group_size_factor(bound: Any, term: Any) -> Any:
    """Return the factor of an offset. The margin of the tests covers groups of one test.

    Groups of a few tests need more, because a low group often shows no failure. In a
    comparison, the margin for an unseen regression covers that.
    """
    test_share = term.cell_square_sum / term.square_sum
    gain = 0.0 if bound.is_difference else _SMALL_GROUP_TEST_COUNT * test_share
    return max(0.0, 1 - test_share) * (1 + gain)


@compile_helper
def _lower_position(rate: float, width: float, reduction: float) -> Position:
    return Position(min(1.0, max(0.0, rate - reduction / width)), width)
