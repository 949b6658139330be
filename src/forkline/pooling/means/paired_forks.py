"""Measures fork effects in the paired differences of two runs of means.

Each run measures its effects against the noise of its tests, which can hide them. Pairing cancels
that noise and not the effects, so they may be most of the variance of the difference.
"""

from typing import NamedTuple

import numpy as np

from forkline.pooling.means.covariance import View, build_view
from forkline.pooling.means.interval import compute_effect_terms
from forkline.pooling.means.pairing import Side, multiply_by_correlation
from forkline.pooling.numerics.arithmetic import compute_critical_value, sum_by_group, sum_ordered
from forkline.pooling.numerics.arrays import Floats, Integers
from forkline.pooling.numerics.cluster_design import compute_cluster_design
from forkline.pooling.queries.evidence_queries import RecordColumns, Rounds, gather_rounds
from forkline.records.record_layout import TEST_CASE_MASK


class _PairedSpread(NamedTuple):
    """The spread of the paired differences between the branches of one run."""

    term: float  # what it adds to the squared margin
    other_share: float  # of the other run's fork effects: the fraction that it contains too


def compute_hidden_fork_variance(
    union: RecordColumns, a: Side, b: Side, confidence: float
) -> Rounds[float]:
    """Return what forks add to the variance of the difference, beyond each run's own effects."""
    if a.fit.design.is_flat and b.fit.design.is_flat:
        return 0.0  # The effects of single units lower the bound on the correlation.
    view = build_view(union, TEST_CASE_MASK, np.arange(len(union.estimates)))
    spreads = yield from gather_rounds(
        _measure_paired_spread(view, *sides, confidence) for sides in ((a, b), (b, a))
    )
    smaller, larger = sorted(each.term for each in spreads)
    term = larger + smaller * (1 - max(each.other_share for each in spreads))
    term -= compute_effect_terms(a.fit, confidence)[0] + compute_effect_terms(b.fit, confidence)[0]
    value = compute_critical_value(confidence)
    return term / (value * value) if term > 0 and value else 0.0


def _measure_paired_spread(
    view: View, side: Side, other: Side, confidence: float
) -> Rounds[_PairedSpread]:
    """Regress the residuals of `side` on those that `other` has on the same tests."""
    moments, branches = side.fit.moments, side.fit.design.branches
    if side.fit.design.is_flat or len(moments.branch_weights) < 2:
        return _PairedSpread(0.0, 0.0)
    other_moments, other_branches = other.fit.moments, other.fit.design.branches
    terms, other_terms = (
        fit.moments.weights * (fit.design.estimates - fit.moments.mean)
        for fit in (side.fit, other.fit)
    )
    effects = other_moments.weights * other_moments.branch_residuals[other_branches]
    images = yield from multiply_by_correlation(view, other, [other_terms, effects])
    predictions, effect_image = (image[side.rows] for image in images)
    predictions -= moments.weights * sum_ordered(predictions)
    if square_sum := sum_ordered(np.square(predictions)):
        terms -= predictions * (sum_ordered(terms * predictions) / square_sum)
    divisors, degrees_of_freedom = compute_cluster_design(moments.branch_weights)
    observed = sum_ordered(np.square(sum_by_group(branches, terms)) / divisors)
    own_value, value = (compute_critical_value(confidence, x) for x in (degrees_of_freedom, np.inf))
    term = own_value * own_value * observed - value * value * sum_ordered(np.square(terms))
    own, whole = _rate_clustering(branches, effect_image), _rate_clustering(other_branches, effects)
    return _PairedSpread(max(0.0, term), min(1.0, own / whole) if whole else 0.0)


def _rate_clustering(branches: Integers, values: Floats) -> float:
    """Return the sum of the branches' squared sums, over the sum of the squares of `values`."""
    square_sum = sum_ordered(np.square(values))
    return square_sum and sum_ordered(np.square(sum_by_group(branches, values))) / square_sum
