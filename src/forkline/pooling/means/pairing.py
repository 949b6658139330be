"""Measures how much of two runs' errors cancels in their difference.

Two models' scores on one test case have an unknown correlation rho. It can be estimated only if
test cases vary between the workers of a run, and the other run's workers vary with them. The
covariance uses a lower confidence bound on rho, which is -1 if it cannot be estimated.
"""

import math
from dataclasses import dataclass

import numpy as np

from forkline.pooling.means.covariance import View, build_view
from forkline.pooling.means.fit import Fit
from forkline.pooling.numerics.arithmetic import (
    compute_chi_squared_ratio,
    generate_signs,
    sum_ordered,
)
from forkline.pooling.numerics.arrays import Floats, Integers
from forkline.pooling.queries.evidence_queries import RecordColumns, Rounds, gather_rounds
from forkline.records.record_layout import KIND_MASKS

_PROBE_COUNT = 8
# Of the bound on rho, as a fraction of the interval's own error rate.
_ERROR_RATE_FRACTION = 0.2
# Keeps rho below 1 - 4 / df: a few pass/fail pairs that all agree do not show perfect agreement.
_PSEUDO_DISAGREEMENT = 4.0
_MIN_DEGREES_OF_FREEDOM = 5.0
_MIN_NEGATIVE_Z_SCORE = 1.645  # of the residuals' correlation, from which rho may be below 0
# With less of the variation in common, the estimate of rho is mostly amplified noise.
_MIN_COMMON_FRACTION = 0.25


@dataclass(frozen=True)
class Side:
    """One run's fit, and the row of each of its units in the union of both runs."""

    fit: Fit
    rows: Integers
    ranks: Integers  # of the units, by their overlaps and variances; independent of names

    def center(self, vector: Floats) -> Floats:
        """Remove the run's mean from `vector`, which is in units of standard errors."""
        direction = 1 / np.sqrt(self.fit.design.variances)
        return vector - direction * (
            sum_ordered(direction * vector) / sum_ordered(np.square(direction))
        )

    def compute_residuals(self) -> Floats:
        """Return the centered estimates in units of standard errors."""
        design = self.fit.design
        return self.center((design.estimates - self.fit.moments.mean) / np.sqrt(design.variances))

    def compute_loadings(self) -> Floats:
        """Return each unit's contribution to the error of the mean."""
        return self.fit.moments.weights * np.sqrt(self.fit.design.variances)


def compute_covariance(union: RecordColumns, a: Side, b: Side, confidence: float) -> Rounds[float]:
    """Return a lower confidence bound on the covariance between the means of `a` and `b`."""
    view = build_view(union, KIND_MASKS["test_case"], np.arange(len(union.estimates)))
    [image] = yield from multiply_by_correlation(view, a, [a.compute_loadings()])
    max_covariance = sum_ordered(b.compute_loadings() * image[b.rows])
    if max_covariance == 0:
        return 0.0
    correlation = yield from _bound_correlation(view, a, b, _ERROR_RATE_FRACTION * (1 - confidence))
    return correlation * max_covariance


def _bound_correlation(view: View, a: Side, b: Side, error_rate: float) -> Rounds[float]:
    """Bound rho from the squared difference of the residuals, summed over test cases.

    Its expectation is own_a + own_b - 2 rho cross. Fork effects raise it, which lowers the bound.
    """
    traces = yield from gather_rounds([_estimate_traces(view, a, b), _estimate_traces(view, b, a)])
    (own_a, cross_a, degrees_a), (own_b, cross_b, degrees_b) = traces
    own, cross, degrees_of_freedom = own_a + own_b, cross_a + cross_b, min(degrees_a, degrees_b)
    if degrees_of_freedom < _MIN_DEGREES_OF_FREEDOM or cross <= _MIN_COMMON_FRACTION * own:
        return -1.0
    x, y = a.compute_residuals(), b.compute_residuals()
    [x_image] = yield from multiply_by_correlation(view, a, [x])
    [y_image] = yield from multiply_by_correlation(view, b, [y])
    squares = sum_ordered(x * x_image[a.rows]) + sum_ordered(y * y_image[b.rows])
    products = 2 * sum_ordered(y * x_image[b.rows])
    difference = (squares - products) / compute_chi_squared_ratio(error_rate, degrees_of_freedom)
    difference += own * _PSEUDO_DISAGREEMENT / degrees_of_freedom
    if products * math.sqrt(degrees_of_freedom) < -_MIN_NEGATIVE_Z_SCORE * squares:
        return min(0.0, max(-1.0, (own - difference) / cross))
    # Overstated variances also shrink the difference, but they do not raise the products.
    agreement = min(own - difference, products * own / squares if squares else 0.0)
    return min(max(0.0, agreement / cross), 1 - _PSEUDO_DISAGREEMENT / degrees_of_freedom)


def _estimate_traces(view: View, side: Side, other: Side) -> Rounds[tuple[float, float, float]]:
    """Return Hutchinson's estimates for the centered correlations of `side`.

    They are the squared Frobenius norms with itself and with `other`, and the degrees of freedom
    of a quadratic form in its residuals.
    """
    unit_count = len(side.rows)
    probes = [side.center(signs) for signs in generate_signs(side.ranks, _PROBE_COUNT)]
    images = yield from multiply_by_correlation(view, side, probes)
    own_images = [side.center(image[side.rows]) for image in images]
    second_images = yield from multiply_by_correlation(view, side, own_images)
    own = _compute_mean_square(own_images)
    fourth_power = _compute_mean_square([side.center(image[side.rows]) for image in second_images])
    cross = _compute_mean_square([other.center(image[other.rows]) for image in images])
    return own, cross, min(unit_count - 1, own * own / fourth_power) if own > 1e-6 else 0.0


def _compute_mean_square(vectors: list[Floats]) -> float:
    return sum_ordered(np.square(np.concatenate(vectors))) / len(vectors)


def multiply_by_correlation(view: View, side: Side, vectors: list[Floats]) -> Rounds[list[Floats]]:
    """Multiply `vectors`, given on the units of `side`, by the union's correlation matrix."""
    embedded = np.zeros((len(vectors), view.record_count))
    embedded[:, side.rows] = vectors
    return gather_rounds(view.multiply_correlations(vector) for vector in embedded)
