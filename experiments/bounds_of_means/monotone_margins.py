"""Step 10: the margins of a mean in a range whose branches or settings may have effects.

They are those of the method for scores, with the moments of the tests taken from the precisions.
"""

from dataclasses import replace

import numpy as np

from forkline.pooling.means.effects import Effect
from forkline.pooling.means.fit import Fit
from forkline.pooling.numerics.arithmetic import compute_critical_value
from forkline.pooling.numerics.bounded_interval import MAX_SCORE_COUNT
from forkline.pooling.numerics.group_spread import GroupSpread
from forkline.pooling.numerics.margins import Bound, FactorTerm, Position, TestTerm

_KNOWN_VARIANCE_DEGREES_OF_FREEDOM = 1e300  # `TestTerm` needs a finite number


def compute_margins_in_range(
    fit: Fit, confidence: float, position: Position, variance: float, effect_term: float
) -> tuple[float, float]:
    """Return the lower and the upper margin of a mean at `position`.

    Args:
        variance: The variance of the mean from its evidence.
        effect_term: What all effects add to the squared margin if they are not skewed.
    """
    effects, squared_width = fit.list_group_effects(), position.width * position.width
    count = min(MAX_SCORE_COUNT, fit.score_variance / variance)
    terms = [_build_term(effect, fit.score_variance, position.width) for effect in effects]
    value = compute_critical_value(confidence, fit.degrees_of_freedom)
    if fit.branch_effect:
        effect_term -= max(0.0, fit.branch_effect.compute_term(confidence, value, 0.0))
    # First the branches are skewed and all other effects add to the variance of the evidence.
    # Then the settings are skewed too, without the effects of groups that overlap.
    other_variance = max(0.0, effect_term) / (value * value) if value else 0.0
    models = [(variance + other_variance, terms[: bool(fit.branch_effect)])]
    models += [(variance, terms)] if len(terms) > len(models[0][1]) else []
    below, above = (
        max(
            _compute_margin(sign, confidence, rate, total / squared_width, count, factors)
            for total, factors in models
        )
        for sign, rate in ((1.0, position.rate), (-1.0, 1 - position.rate))
    )
    return below * position.width, above * position.width


def _build_term(effect: Effect, score_variance: float, width: float) -> FactorTerm:
    assert effect.spread
    return FactorTerm(
        kind="branches",
        spread=replace(effect.spread, deviations=effect.spread.deviations / width),
        group_count=len(effect.spread.weights),
        degrees_of_freedom=effect.degrees_of_freedom,
        square_sum=effect.square_sum,
        cell_square_sum=effect.own_variance / score_variance,
        noise_variance=(effect.expected + effect.repeated) / width / width,
        noise_slope=2 * effect.expected / score_variance,
        run_variances={0: np.inf},
    )


def _compute_margin(
    sign: float,
    confidence: float,
    rate: float,
    variance: float,
    count: float,
    terms: list[FactorTerm],
) -> float:
    """`rate` is the distance from the mean to the end toward which the bound moves."""
    histogram = GroupSpread(np.ones(1), np.zeros(1), np.ones(1))
    if max_variance := rate * (1 - rate):
        # Means show no single scores, so these are taken to have two values with their moments.
        count, weights = min(count, max_variance / variance), np.array([1 - rate, rate])
        deviations = sign * np.array([-rate, 1 - rate]) * np.sqrt(count * variance / max_variance)
        histogram = GroupSpread(weights, deviations, weights / count)
    tests = TestTerm(count, _KNOWN_VARIANCE_DEGREES_OF_FREEDOM, variance, 0.0, 0.0, histogram)
    position = Position(rate, 1.0)
    bound = Bound(sign, confidence, True, position, [position], tests, terms=terms)
    return min(rate, bound.compute_margin())
