"""The terms that a planned comparison is expected to have, and the margin that they give it.

Lengths are in multiples of the planned difference.
"""

import math
from dataclasses import dataclass

import numpy as np
from scipy import special

from forkline.errors import InvalidRequestError
from forkline.pooling.numerics.group_spread import GROUP_ROW_COUNT
from forkline.pooling.numerics.long_tails import estimate_outlier_ratio
from forkline.pooling.numerics.margins import Bound, FactorTerm, TermKind, TestTerm
from forkline.pooling.scores.factor_terms import Weighting
from forkline.pooling.scores.score_fit import build_bounds, list_distances
from forkline.results import MIN_EFFECTIVE_VALUE_COUNT, Explanation, Interval, Result

_REPEAT_COUNTS = (1, 2, 4, 8)
_MAX_LENGTH = 1e30  # its fourth power must be finite
# On the probit scale, the variance between tests grows with about this power of a score's variance.
_STABLE_VARIANCE_EXPONENT = 1.3
# A fixed tag with fewer values, such as a difficulty, is taken to keep them in a larger run.
_MIN_GROWING_VALUE_COUNT = 8
_MIN_PLANNED_CLUSTER_COUNT = 2
_MIN_COST_SKEWNESS_EXCESS = 0.25
_MAX_WEIGHT_SHARE = 0.5  # The bound on the weights' effect is then four times the measured one.


@dataclass(frozen=True)
class Clusters:
    """The clusters of the past run. Fewer than `min_count` of them are fixed, and add nothing."""

    size: float  # in tests
    effect: float  # the factor by which they raise the variance of one run
    min_count: float = 0.0


@dataclass(frozen=True)
class PlannedComparison:
    """A run whose mean is higher by 1 than the other's. Pairs of values have the higher first."""

    confidence: float
    # Of one test, times the weights' effect: that of each run, and that of their difference.
    run_variances: tuple[float, float]
    variance: float
    cluster_variances: tuple[float, float]  # what clusters add to `run_variances`
    correlation: float
    clusters: Clusters | None
    branch_variance: float | None  # of one branch's effect
    weight_effect: float
    max_weight_ratio: float
    step: float  # the typical difference of a test that differs, if such tests are few
    is_bounded: bool
    lowest: float  # the start of the range, measured from the lower mean
    width: float  # of the range; 0 if there is none
    skewness: float  # of unbounded scores
    cost_mean: float  # the distance of their mean from 0 if they may be costs, and otherwise 0

    def compute_min_difference(
        self, test_count: int, branch_count: int | None, power: float
    ) -> float:
        """Return the true difference whose lower bound exceeds 0 with the probability `power`."""
        variance, count = self.variance / test_count, test_count / self.weight_effect
        terms = self._list_terms(test_count, branch_count)
        if any(term.group_count < _MIN_PLANNED_CLUSTER_COUNT for term in terms):
            return math.inf
        step = max(self.step * self.max_weight_ratio / test_count, math.sqrt(3 * variance / count))
        # By chance, the differences of skewed scores are often skewed against the lower bound.
        third_moment = -min(1.0, abs(self.skewness) / 2) * variance * math.sqrt(variance / count)
        counts = max(1.0, test_count / self.max_weight_ratio), count, max(1.0, count - 1)
        tests = TestTerm(*counts, variance, third_moment, step * step * variance, 0)
        bounds, groups = (
            build_bounds([(self._build_bound(), tests)]),
            np.empty((GROUP_ROW_COUNT, 0)),
        )
        margin = -min(list_distances(bounds, [Weighting([]), Weighting(terms)], groups))
        variance += math.fsum(term.variance - term.noise_variance for term in terms)
        freedom = min([tests.degrees_of_freedom, *(term.degrees_of_freedom for term in terms)])
        return margin + float(special.stdtrit(freedom, power)) * math.sqrt(variance)

    def _build_bound(self) -> Bound:
        if not (width := self.width):
            return Bound(1.0, self.confidence, False, True, 0.0, 0.0, (0, 0), (0, 0), 0.0)
        rates = min(1.0, (1 - self.lowest) / width), 1 + self.lowest / width
        position = min(1.0, (1 + 1 / width) / 2), 2 * width
        runs = rates, (width, width)
        bound = Bound(1.0, self.confidence, self.is_bounded, True, *position, *runs, 0.0)
        if mean := self.cost_mean:
            variation = math.sqrt(self.variance / self.weight_effect / 2) / mean
            ratio = estimate_outlier_ratio(
                variation, abs(self.skewness), math.inf, has_cost_sign=True, is_paired=True
            )
            bound = bound._replace(cost_mean=mean, tail_weight=1.0, outlier_ratio=ratio)
        return bound._replace(two_value_weight=1.0)

    def _list_terms(self, test_count: int, branch_count: int | None) -> list[FactorTerm]:
        def build_term(kind: int, count: float, excess: float, *runs: float) -> FactorTerm:
            noise = self.variance / test_count
            spread = kind, 0, 0, count, max(1.0, count - 1), 1 / count, noise + excess
            cells = self.weight_effect / test_count, noise, 0.0
            return FactorTerm(*spread, *cells, (runs[0], runs[1]))

        terms, (a, b) = [], (variance / test_count for variance in self.run_variances)
        if self.clusters and (count := test_count / self.clusters.size) >= self.clusters.min_count:
            own, other = (variance / test_count for variance in self.cluster_variances)
            excess = _subtract_variances(own, other, self.correlation)
            terms.append(build_term(TermKind.clusters, count, excess, a + own, b + other))
        if branch_count and self.branch_variance is not None:
            excess = self.branch_variance / branch_count
            for runs in (a + excess, -1.0), (-1.0, b + excess):
                terms.append(build_term(TermKind.branches, branch_count, excess, *runs))
        return terms


def list_planned_comparisons(
    explanation: Explanation, difference: float, correlation: float, noise_share: float
) -> dict[int | None, list[PlannedComparison]]:
    """Return, by repeat count, the comparisons with a higher and a lower run than the past one."""
    result, spread, unit = explanation.result, explanation.score_spread, abs(difference)
    assert spread
    assert result.estimate is not None
    assert result.distinct_evidence
    assert result.design
    assert result.interval
    test_count, mean = result.distinct_evidence.count, result.estimate
    stddev = result.distinct_evidence.standard_error * math.sqrt(test_count / spread.weight_effect)
    lowest, highest = result.score_range or _infer_range(mean, stddev, spread.skewness)
    branch_stddev = explanation.max_branch_stddev
    if max(highest - lowest, stddev, branch_stddev or 0.0) > _MAX_LENGTH * unit:
        raise InvalidRequestError(f"difference is too small to detect, got {difference!r}")
    below, above, stddev = (mean - lowest) / unit, (highest - mean) / unit, stddev / unit
    variance, clusters = stddev * stddev, _find_clusters(explanation)
    # The noise of one attempt, and the variance of the tests' expected scores.
    noise, stable = noise_share * variance, (1 - noise_share) * variance
    if result.repeated_pass_rates:
        # Two attempts at a test disagree with twice the probability p (1 - p), the variance of one.
        rates = result.repeated_pass_rates[0]
        any_rate, all_rate = rates.pass_at_k.estimate, rates.pass_hat_k.estimate
        rate, noise = (any_rate + all_rate) / 2, (any_rate - all_rate) / 2 / unit / unit
        stable = max(0.0, rate * (1 - rate) / unit / unit - noise)
    step = below + above  # between two values with this mean and variance
    if result.score_model == "bounded" and below * above:
        step *= min(1.0, variance / (below * above))
    elif not result.score_range:
        step = stddev * math.sqrt(4 + spread.skewness * spread.skewness)

    def build_comparison(repeat_count: int, shift: float) -> PlannedComparison:
        """The other run's mean is higher by `shift`, and its variance follows that mean."""
        ratio, added = 1 + abs(spread.skewness) / (stddev or 1.0), 0.0
        if result.score_range:
            limit = max(0.0, (below + shift) * (above - shift))
            # A past run at an end of the range shows no variance, so the other has the largest.
            ratio, added = (limit / (below * above), 0.0) if below * above else (1.0, limit)
        ratio = max(1.0, ratio)
        stables = stable, stable * min(ratio, _MAX_LENGTH) ** _STABLE_VARIANCE_EXPONENT
        noises = noise / repeat_count, (noise * ratio + added) / repeat_count
        paired = _subtract_variances(*stables, correlation) + noises[0] + noises[1]
        if result.score_range:  # Some tests must differ by a step to make up the difference.
            paired = max(paired, step / repeat_count - 1)
        runs = [effect * (x + y) for x, y in zip(stables, noises, strict=True)]
        excess = effect * variance * (clusters.effect - 1) if clusters else 0.0
        excesses = [excess, excess * min(ratio, _MAX_LENGTH) ** _STABLE_VARIANCE_EXPONENT + added]
        side = int(shift > 0)  # the index of the higher run
        return PlannedComparison(
            confidence=confidence,
            run_variances=(runs[side], runs[1 - side]),
            variance=effect * paired,
            cluster_variances=(excesses[side], excesses[1 - side]),
            correlation=correlation,
            clusters=clusters,
            branch_variance=branch_stddev and (branch_stddev / unit) ** 2 * (1 + ratio) / 2,
            weight_effect=effect,
            max_weight_ratio=max_weight_ratio,
            step=step / repeat_count,
            is_bounded=result.score_range is not None,
            lowest=min(0.0, -below - min(0.0, shift)),
            width=below + above,
            skewness=0.0 if result.score_range else spread.skewness,
            cost_mean=abs(mean) / unit if may_be_costs else 0.0,
        )

    may_be_costs = not result.score_range and _may_be_costs(mean / unit, stddev, spread.skewness)
    confidence, max_weight_ratio = result.interval.confidence, result.design.max_weight_ratio
    effect = spread.weight_effect
    if not spread.has_fixed_weights:
        effect = _bound_weight_effect(effect, max_weight_ratio, test_count)
    shifts = [x for x in (1.0, -1.0) if not result.score_range or -below <= x <= above]
    counts = _REPEAT_COUNTS if result.repeated_pass_rates else (None,)
    return {count: [build_comparison(count or 1, x) for x in shifts or [1.0]] for count in counts}


def _may_be_costs(mean: float, stddev: float, skewness: float) -> bool:
    """Return whether scores are skewed away from 0, and more than if they were 0 or one value."""
    if not (mean * skewness > 0 and stddev and abs(mean) < _MAX_LENGTH):
        return False
    variation = stddev / abs(mean)
    return abs(skewness) > variation - 1 / variation + _MIN_COST_SKEWNESS_EXCESS


def _bound_weight_effect(effect: float, max_weight_ratio: float, test_count: int) -> float:
    """Return the weights' `effect` in a new run, which a sample of a long tail understates.

    The largest weight raised it by some factor. Two unseen weights may each do so again.
    """
    excess = max_weight_ratio - 1
    other_share = 1 - min(_MAX_WEIGHT_SHARE, excess * excess / test_count / effect)
    return effect / other_share / other_share


def _subtract_variances(first: float, second: float, correlation: float) -> float:
    """Return the variance of the difference of two variables."""
    return max(0.0, first + second - 2 * correlation * math.sqrt(first) * math.sqrt(second))


def _infer_range(mean: float, stddev: float, skewness: float) -> tuple[float, float]:
    """Return the two values that have these moments, with the unseen 0 of positive scores."""
    root = math.sqrt(1 + skewness * skewness / 4)
    lowest, highest = (mean + stddev * (skewness / 2 + sign * root) for sign in (-1, 1))
    return min(0.0, lowest), highest


def _find_clusters(explanation: Explanation) -> Clusters | None:
    """Return the clusters that the past run counted, or else those of a fixed tag that may grow."""
    result, spread = explanation.result, explanation.score_spread
    assert spread
    assert result.distinct_evidence
    test_count, sizes = result.distinct_evidence.count, result.fixed_tag_sizes
    if spread.cluster_count:
        return Clusters(test_count / spread.cluster_count, spread.cluster_effect)
    if not sizes or sizes.max_effective_count < _MIN_GROWING_VALUE_COUNT:
        return None
    effect = _estimate_fixed_tag_effect(result)
    return Clusters(test_count / sizes.max_effective_count, effect, MIN_EFFECTIVE_VALUE_COUNT)


def _estimate_fixed_tag_effect(result: Result) -> float:
    def get_width(interval: Interval | None) -> float:
        return interval.upper - interval.lower if interval else 0.0

    floor = get_width(result.floor_interval)
    new, own = (get_width(x) / floor for x in (result.new_values_interval, result.interval))
    return 1 + max(0.0, new * new - own * own)
