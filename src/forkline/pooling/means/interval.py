"""Step 10: turn a fit into an interval."""

import itertools
import math
from collections.abc import Callable
from dataclasses import astuple, dataclass, replace

import numpy as np

from forkline.pooling.means.fit import Fit
from forkline.pooling.means.score_ends import (
    InferredRange,
    bound_tail_growth,
    compute_range_weight,
    compute_tail_growth,
    compute_tail_weight,
    infer_range,
    may_have_tail,
    shows_skewness,
)
from forkline.pooling.means.skewed_effects import compute_pseudo_weight, compute_skewed_margins
from forkline.pooling.numerics.arithmetic import (
    compute_critical_value,
    compute_inflation,
    compute_mean,
    sum_ordered,
)
from forkline.pooling.numerics.bounded_interval import (
    compute_bounded_interval,
)
from forkline.pooling.numerics.differences import combine_margins
from forkline.pooling.numerics.long_tails import AMPLE_COST_COUNT, compute_long_tail_extension
from forkline.pooling.structure.fork_sizes import SiblingFit
from forkline.results import FilledEstimate, Interval

# Covers the rounding of the floating-point operations behind the floor.
_FLOOR_MARGIN = 1 + 1e-12
# The far bound is at least this many times as distant as the leveled mean.
_SHIFT_FACTOR = 1.5
_MAX_RELATIVE_ERROR = 1.01  # of a mean of non-negative scores, with an allowance for rounding
_MIN_SKEWNESS_UNIT_COUNT = 30
_MIN_COST_COUNT = 10  # fewer signed scores often have the moments of costs
# The long-tail extension of costs is at most this multiple of what their largest skewness needs.
_MAX_COST_GROWTH_RATIO = 3.2
# The limit on the long-tail extension, in margins, falls with this slope to its minimum as the
# coefficient of variation nears this multiple of the fourth root of the sample count.
_EXTENSION_LIMIT_SLOPE, _MIN_EXTENSION_LIMIT, _OUTLIER_VARIATION = 7.5, 0.45, 1.6


@dataclass(frozen=True)
class Margins:
    """Distances from the estimate to the bounds."""

    below: float
    above: float

    @property
    def half_width(self) -> float:
        return (self.below + self.above) / 2


@dataclass(frozen=True)
class MeanEstimate:
    """An estimate, with the margins of its interval and then of any distribution-free interval."""

    estimate: float
    confidence: float
    margins: list[Margins]

    def subtract(self, other: "MeanEstimate", correlation: float) -> "MeanEstimate":
        """Return the difference. Pairing does not cancel a fork that fails whole."""
        correlations = correlation, min(0.0, correlation)
        margins = [
            Margins(combine_margins(a.below, b.above, r), combine_margins(a.above, b.below, r))
            for a, b, r in zip(self.margins, other.margins, correlations, strict=False)
        ]
        return MeanEstimate(self.estimate - other.estimate, self.confidence, margins)

    def build_filled_estimate(self) -> FilledEstimate:
        """Return the estimate and its intervals."""
        interval, *others = (
            build_interval(self.estimate, x, self.confidence) for x in self.margins
        )
        return FilledEstimate(
            estimate=self.estimate,
            interval=interval,
            distribution_free_interval=others[0] if others else None,
        )


def compute_estimate(fit: Fit, confidence: float) -> MeanEstimate:
    """Return the mean of `fit` with its margins. The distribution-free ones need a range."""
    margins = [compute_margins(fit, confidence)]
    if fit.scale.bounds:
        free = _cover_hypotheses(fit, lambda each: _compute_group_margins(each, confidence))
        margins.append(_cover_shifted([(0.0, margins[0]), (0.0, free)]))
    return MeanEstimate(fit.moments.mean, confidence, margins)


def compute_evidence_margins(fit: Fit, confidence: float) -> Margins:
    """Return the margins for declared and undeclared sharing, no narrower than the floor."""
    return _compute_margins(fit, confidence, fit.moments.mean, fit.agreement.total_variance)


def compute_margins(fit: Fit, confidence: float, variance: float | None = None) -> Margins:
    """Return the evidence margins widened for effects and for copies.

    `variance` replaces that of the evidence.
    """
    # The evidence margins alone may leave the range.
    margins = [compute_evidence_margins(fit, confidence)]
    margins.append(_cover_hypotheses(fit, lambda each: _get_effect_margins(each, confidence)))
    if variance:
        own = _compute_effect_margins(fit, confidence, variance)
        margins.append(_cover_hypotheses(replace(fit, hypotheses=()), lambda _: own))
    return _cover_shifted([(0.0, each) for each in margins])


def _cover_shifted(intervals: list[tuple[float, Margins]]) -> Margins:
    """Return the hull of `intervals`, each of which has a shift from the estimate and margins."""
    return Margins(
        max(each.below - shift for shift, each in intervals),
        max(each.above + shift for shift, each in intervals),
    )


def _cover_hypotheses(fit: Fit, compute_own_margins: Callable[[Fit], Margins]) -> Margins:
    """Return margins within the range that cover each hypothesis's interval and its margins."""
    mean, intervals = fit.moments.mean, []
    for hypothesis in fit, *fit.hypotheses:
        own = compute_own_margins(hypothesis)
        intervals += [(0.0, own), (hypothesis.moments.mean - mean, own)]
    if fit.present_part:
        present, share = fit.present_part
        own = _cover_hypotheses(present, compute_own_margins)
        factor = math.sqrt(share)  # as if the missing scores were further samples
        intervals.append((0.0, Margins(factor * own.below, factor * own.above)))
    hull, (lowest, highest) = _cover_shifted(intervals), fit.scale.bounds or (-math.inf, math.inf)
    return Margins(min(hull.below, mean - lowest), min(hull.above, highest - mean))


def _compute_group_margins(fit: Fit, confidence: float) -> Margins:
    """Return Gaffke's margins if one more branch or setting may have any mean in the range."""
    if not (fit.scale.bounds and (effects := fit.list_group_effects())):
        return Margins(0.0, 0.0)
    width, variance = fit.scale.width, fit.agreement.total_variance
    rate = min(1.0, max(0.0, (fit.leveled.mean - fit.scale.bounds[0]) / width))
    count = min(fit.score_variance / variance, *(1 / effect.square_sum for effect in effects))
    variance += math.fsum(effect.excess for effect in effects)
    lower, upper = compute_bounded_interval(rate, variance / width / width, count, confidence)
    margins = Margins((rate - lower) * width, (upper - rate) * width)
    margins = _cover_shifted([(0.0, margins), (fit.leveled.mean - fit.moments.mean, margins)])
    return Margins(margins.below + fit.attempt_shifts[0], margins.above + fit.attempt_shifts[1])


def _get_effect_margins(fit: Fit, confidence: float) -> Margins:
    if confidence not in fit.cached_margins:
        fit.cached_margins[confidence] = astuple(_compute_effect_margins(fit, confidence))
    return Margins(*fit.cached_margins[confidence])


def _compute_effect_margins(fit: Fit, confidence: float, variance: float | None = None) -> Margins:
    variance = variance or fit.agreement.total_variance
    inner = _compute_margins(fit, confidence, fit.moments.mean, variance)
    variance += max(0.0, fit.leveled.variance - fit.moments.variance)
    mean, term = fit.moments.mean, compute_effect_terms(fit, confidence)[0]
    margins = _compute_margins(fit, confidence, mean, variance, term)
    below, above = margins.below, margins.above
    if shift := fit.leveled.mean - mean:
        # Contain the leveled mean's interval. The other side grows too, because a shift may mean
        # that a branch's size and its score are related.
        leveled = _compute_margins(fit, confidence, fit.leveled.mean, variance, term)
        below = max(below, leveled.below - shift, _SHIFT_FACTOR * shift)
        above = max(above, leveled.above + shift, -_SHIFT_FACTOR * shift)
    below = inner.below + fit.relevance * max(0.0, below - inner.below)
    above = inner.above + fit.relevance * max(0.0, above - inner.above)
    # Selection by score does not bias the means with equal weights for workers or sibling forks.
    alternatives = [(0.0, Margins(below, above))]  # the shift and the margins of each
    if forks := fit.forks:
        term = compute_effect_terms(fit, confidence, forks)[0]
        margins = _compute_margins(fit, confidence, mean + forks.shift, variance, term)
        alternatives.append((forks.shift, margins))
    if siblings := fit.siblings:
        value = compute_critical_value(confidence, siblings.degrees_of_freedom)
        margin = value * math.sqrt(siblings.variance)
        alternatives.append((siblings.shift, Margins(max(below, margin), max(above, margin))))
    # The sizes of forks and those of their workers can both bias the estimate, so the shifts add.
    for (shift, margins), workers in itertools.product(alternatives[:], fit.equal_workers):
        value = compute_critical_value(confidence)
        square = value * value * workers.added_variance
        margins = Margins(*(math.sqrt(each * each + square) for each in astuple(margins)))
        alternatives.append((shift + workers.shift, margins))
    hull = _cover_shifted(alternatives)
    hull = Margins(hull.below + fit.attempt_shifts[0], hull.above + fit.attempt_shifts[1])
    if other := fit.count_weighted:
        margins = _get_effect_margins(other, confidence)
        return _cover_shifted([(0.0, hull), (other.moments.mean - mean, margins)])
    return hull


def compute_effect_terms(
    fit: Fit, confidence: float, forks: SiblingFit | None = None
) -> tuple[float, dict[str, float]]:
    """Return what all effects add to the squared margin, and the part of each kind effect.

    The spread of `forks` replaces its share of that of the branches.
    """
    value = compute_critical_value(confidence, fit.degrees_of_freedom)
    if fit.branch_effect is None:
        # Differences between the units of one branch are differences between their samples, which
        # no precision includes. The only replicates left are the records of a re-executed worker.
        agreement, weights = fit.agreement, fit.moments.weights
        between = agreement.spread - sum_ordered(weights * fit.units.spreads)
        between -= agreement.mean_variance - agreement.total_variance
        excess = sum_ordered(np.square(weights) * (fit.units.spreads - fit.design.variances))
        excess = max(0.0, excess)
        if fit.scale.model != "pass_fail" and fit.score_variances.has_spread:
            excess += max(0.0, between) / max(1.0, fit.score_variance / agreement.total_variance)
        values, sample_term, fork_term = (confidence, value, value), 0.0, value * value * excess
    else:
        branch_value = compute_critical_value(confidence, fit.branch_effect.degrees_of_freedom)
        values = confidence, value, branch_value
        sample_term = max(0.0, fit.sample_effect.compute_term(*values) if fit.sample_effect else 0)
        fork_term = fit.branch_effect.compute_term(*values)
        if forks:
            fork_value = compute_critical_value(confidence, forks.degrees_of_freedom)
            fork_term += fork_value * fork_value * forks.variance
            fork_term -= forks.share * branch_value * branch_value * fit.branch_effect.observed
        fork_term = max(0.0, fork_term + sample_term)
    kinds = {kind: x.compute_term(values, sample_term) for kind, x in fit.kind_effects.items()}
    return fork_term + math.fsum(kinds.values()), kinds


def _compute_margins(
    fit: Fit, confidence: float, mean: float, variance: float, effect_term: float | None = None
) -> Margins:
    """Return the margins of the evidence alone if `effect_term` is None."""
    value = compute_critical_value(confidence, fit.degrees_of_freedom)
    floor = compute_critical_value(confidence) * fit.floor_error * _FLOOR_MARGIN
    total_variance = variance + (effect_term / (value * value) if effect_term and value else 0.0)
    if fit.scale.bounds:
        count, width = fit.score_variance / variance, fit.scale.width
        rate = min(1.0, max(0.0, (mean - fit.scale.bounds[0]) / width))
        pseudo_weight = 1.0 if effect_term is None else compute_pseudo_weight(fit, count, rate)
        lower, upper = compute_bounded_interval(
            rate, total_variance / width / width, count, confidence, pseudo_weight
        )
        below, above = (rate - lower) * width, (upper - rate) * width
        # The rest of the floor goes where the range has room for it.
        shortfall = max(0.0, 2 * floor - below - above)
        share = lower / (lower + 1 - upper) if lower + 1 - upper > 0 else rate
        margins = Margins(below + shortfall * share, above + shortfall * (1 - share))
        ranges = [InferredRange(*fit.scale.bounds)]
    else:
        margins = _compute_unbounded_margins(fit, confidence, mean, variance, effect_term, floor)
        ranges = _list_inferred_ranges(fit, mean)
    hull = [(0.0, margins)]
    for lowest, highest, weight in ranges:
        width, count = highest - lowest, fit.score_variance / variance
        rate = min(1.0, max(0.0, (mean - lowest) / width))
        below, above, rate_variance = 0.0, 0.0, total_variance / width / width
        if effect_term is not None:
            below, above = compute_skewed_margins(fit, confidence, rate, rate_variance, variance)
        if not fit.scale.bounds and (fit.scale.two_values or max(fit.score_variances.end_shares)):
            pseudo_weight = 1.0 if effect_term is None else compute_pseudo_weight(fit, count, rate)
            lower, upper = compute_bounded_interval(
                rate, rate_variance, count, confidence, pseudo_weight
            )
            below, above = max(below, rate - lower), max(above, upper - rate)
        below = margins.below + weight * max(0.0, below * width - margins.below)
        above = margins.above + weight * max(0.0, above * width - margins.above)
        hull.append((0.0, Margins(below, above)))
    return _cover_shifted(hull)


def _may_have_one_sign(fit: Fit, mean: float) -> bool:
    """Return whether the precisions may be estimates, and every unit has the sign of `mean`."""
    has_one_sign = mean != 0 <= (math.copysign(1, mean) * fit.units.estimates).min()
    return bool(fit.degrees_of_freedom < math.inf and has_one_sign)


def _list_inferred_ranges(fit: Fit, mean: float) -> list[InferredRange]:
    """Return the ranges in which unbounded scores may lie.

    One is from 0 to the least score with which each unit can have its variance. Its weight rises
    from 0 to 1 as the units' variances follow their means in the way that those of pass rates do.
    """
    if fit.scale.two_values:
        return [InferredRange(*fit.scale.two_values)]
    if fit.degrees_of_freedom == math.inf:
        return []
    is_non_negative = mean > 0 and _may_have_one_sign(fit, mean)
    if is_non_negative and fit.scale.is_graded:
        return [InferredRange(0.0, 1.0)]
    ranges = list(filter(None, [infer_range(fit)]))
    if is_non_negative and not _has_both_signs(fit, mean, fit.agreement.total_variance):
        highest, correlation = fit.range_correlation
        # One outlier can cause the correlation, but variances in a range also rise to its middle.
        correlation *= fit.variance_slope * (highest - 2 * mean) > 0
        if weight := compute_range_weight(correlation, fit.score_variances.ceiling_share):
            ranges.append(InferredRange(0.0, highest, weight))
    return ranges


def _compute_unbounded_margins(
    fit: Fit,
    confidence: float,
    mean: float,
    variance: float,
    effect_term: float | None,
    floor: float,
) -> Margins:
    has_effects, effect_term = effect_term is not None, effect_term or 0.0
    value = compute_critical_value(confidence, fit.degrees_of_freedom)
    margin = max(floor, value * math.sqrt(variance))
    # As in Wilson's interval, a bound uses the variance that scores would have there:
    # distance^2 = reach^2 * (1 + slope * distance). The skewness is limited to sqrt(sample count).
    # Effects are skewed as the scores are. Their allowance for few branches is left out.
    inflation = compute_inflation(fit.branch_effect.degrees_of_freedom) if fit.branch_effect else 1
    reach = math.sqrt(margin * margin + effect_term / inflation) if effect_term else margin
    offset = min(reach * abs(fit.variance_slope), value) / 2
    extension = reach * (offset + math.sqrt(1 + offset * offset) - 1)
    if effect_term:
        margin = math.sqrt(margin * margin + effect_term)
    margins = {sign: margin + extension * (sign * fit.variance_slope > 0) for sign in (-1, 1)}
    count, error_margin = fit.score_variance / variance, value * math.sqrt(variance)
    side, has_one_sign = 1 if mean > 0 else -1, _may_have_one_sign(fit, mean)
    if may_have_tail(fit):
        for sign in margins:
            growth = error_margin * compute_tail_growth(fit, sign, count)
            extension = growth * compute_tail_weight(count)
            if sign == side and has_one_sign and not _has_both_signs(fit, mean, variance):
                costs = _compute_tail_margin(fit, confidence, error_margin, abs(mean), count)
                if shows_skewness(fit):
                    limit = _MAX_COST_GROWTH_RATIO * bound_tail_growth(fit, sign, count)
                    costs = min(costs, error_margin * limit)
                extension = max(extension, costs)
            margins[sign] = max(margins[sign], margin + extension)
    if has_one_sign and (mean > 0 or fit.score_variances.is_unknown):
        reach = _compute_zero_margin(fit, confidence, abs(mean), variance, has_effects)
        reach = min(abs(mean), math.sqrt(reach * reach + effect_term))
        # Equal negative scores may be the failures of signed rewards, which are twice as far apart.
        margins[-side] = max(margins[-side], reach if mean > 0 else 2 * reach)
    if has_one_sign and fit.scale.is_graded:  # Allow for an unseen 1.
        reach = compute_bounded_interval(mean, variance, count, confidence)[1] - mean
        margins[1] = max(margins[1], math.sqrt(reach * reach + effect_term))
    return Margins(margins[-1], margins[1])


def _compute_zero_margin(
    fit: Fit, confidence: float, mean: float, variance: float, has_effects: bool
) -> float:
    """Allow for an unseen 0, in the shortest range from 0 that can have `mean` and `variance`."""
    highest, count = mean + fit.score_variance / mean, fit.score_variance / variance
    rate, error, variances = mean / highest, math.sqrt(variance) / highest, fit.score_variances
    # Scores at a ceiling get the lower margin of passes, in which a branch may fail whole.
    share = min(1.0, 2 * variances.end_shares[1]) * has_effects
    weight = compute_pseudo_weight(fit, count, 1.0 if variances.is_unknown else rate)
    weight = 1 + share * (weight - 1)
    lower, _ = compute_bounded_interval(rate, error * error, count, confidence, weight)
    # They also keep the floor that passes without a failure have at their derived precisions.
    failure_rate = 0.5 / (compute_mean(fit.moments.weights, fit.units.sample_counts) + 1)
    perfect_error = math.sqrt(failure_rate * (1 - failure_rate) / count)
    lower = min(lower, 1 - share * 2 * compute_critical_value(confidence) * perfect_error)
    return (rate - lower) * highest


def _compute_tail_margin(
    fit: Fit, confidence: float, margin: float, mean: float, count: float
) -> float:
    """Return the long-tail extension of `margin`, for `count` independent scores.

    It falls at a coefficient of variation that non-negative scores reach only with an outlier, and
    so only if they did not miss their tail.
    """
    variation = math.sqrt(fit.score_variance) / mean
    distance = _OUTLIER_VARIATION - variation / math.sqrt(math.sqrt(count))
    count = count if round(count) >= _MIN_COST_COUNT else AMPLE_COST_COUNT
    slope = _EXTENSION_LIMIT_SLOPE * max(1, AMPLE_COST_COUNT / count)
    limit = margin * max(_MIN_EXTENSION_LIMIT, slope * distance)
    return min(limit, compute_long_tail_extension(margin, mean, variation, count, confidence, 1.0))


def _has_both_signs(fit: Fit, mean: float, variance: float) -> bool:
    """Return whether the moments show that some scores do not have the sign of `mean`.

    Non-negative scores have a standard error of at most their mean, and a skewness of at least
    their coefficient of variation minus its inverse.
    """
    stddev, unit_count = math.sqrt(fit.score_variance), len(fit.units.rows)
    sign, mean = math.copysign(1, mean), abs(mean)
    if math.sqrt(variance) > _MAX_RELATIVE_ERROR * mean:
        return True
    is_signed = np.sqrt(fit.units.variances) > _MAX_RELATIVE_ERROR * sign * fit.units.estimates
    if is_signed.any() and not fit.score_variances.is_placeholder.any():
        return True
    if unit_count < _MIN_SKEWNESS_UNIT_COUNT or not stddev:
        return False
    max_skewness = sign * fit.variance_slope * stddev + 3 * math.sqrt(2 / unit_count)
    return max_skewness < stddev / mean - mean / stddev


def build_interval(estimate: float, margins: Margins, confidence: float) -> Interval:
    """Apply `margins` to `estimate`, rounding outward."""
    lower, upper = estimate - margins.below, estimate + margins.above
    if estimate - lower < margins.below:
        lower = math.nextafter(lower, -math.inf)
    if upper - estimate < margins.above:
        upper = math.nextafter(upper, math.inf)
    return Interval(lower=lower, upper=upper, confidence=confidence)
