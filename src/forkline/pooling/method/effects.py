"""Step 8: measure effects that no precision includes, from how the units differ.

The units of a branch may share an effect, and so may units that share evidence. The two groupings
are crossed, so their cluster-robust (CR2) variances add, less the part that both count.
"""

from dataclasses import dataclass

import numpy as np

from forkline.pooling.method.arithmetic import (
    compute_critical_value,
    compute_mean,
    normalize_weights,
    sum_ordered,
)
from forkline.pooling.method.branches import is_stray_count
from forkline.pooling.method.cluster_design import DOMINANT_WEIGHT, compute_cluster_design
from forkline.pooling.method.covariance import Product, View, build_view, evaluate_products
from forkline.pooling.method.moments import Design, Moments
from forkline.pooling.queries import Floats, Integers, RecordColumns, Rounds
from forkline.records.layout import KIND_MASKS

# Below this, a difference of correlations is rounding error.
_MIN_CORRELATION = 1e-9


@dataclass(frozen=True)
class Effect:
    """The variance of the mean that a grouping shows, and the part that its evidence explains."""

    observed: float
    expected: float
    degrees_of_freedom: float
    # The part of `observed` that the branch effect also counts, at its own degrees of freedom.
    repeated: float = 0.0

    def compute_term(self, confidence: float, evidence_value: float, branch_value: float) -> float:
        """Return the squared margin, of either sign, beyond that of `evidence_value`."""
        value = compute_critical_value(confidence, self.degrees_of_freedom)
        counted = evidence_value * evidence_value * self.expected
        counted += branch_value * branch_value * self.repeated
        return value * value * self.observed - counted


def measure_branch_effect(moments: Moments) -> Effect | None:
    """Return the spread of the branches, if there are several."""
    weights = moments.branch_weights
    if len(weights) == 1:
        return None
    divisors, degrees_of_freedom = compute_cluster_design(weights)
    leverages = np.square(weights) / divisors
    # The residual variance of a dominant branch is lost to cancellation. Omitting it is safe.
    null_variances = np.where(weights < DOMINANT_WEIGHT, moments.residual_variances, 0.0)
    return Effect(
        observed=sum_ordered(leverages * np.square(moments.branch_residuals)),
        expected=sum_ordered(leverages * null_variances),
        degrees_of_freedom=degrees_of_freedom,
    )


def measure_sample_effect(design: Design, moments: Moments) -> Rounds[Effect | None]:
    """Return how far units of different branches deviate together where they share samples."""
    own_variance = sum_ordered(np.square(moments.branch_weights) * moments.branch_variances)
    expected = moments.variance - own_variance
    if expected <= _MIN_CORRELATION * moments.variance:
        return None
    view, weights = moments.view, moments.weights
    [cluster_weights] = yield from _correlate(view, weights)
    branches = None if design.is_flat else design.branches
    return (
        yield from _measure_crossed_effect(
            view, weights, cluster_weights, design.estimates - moments.mean, branches, expected
        )
    )


def measure_kind_effect(
    columns: RecordColumns, kind: str, design: Design, moments: Moments
) -> Rounds[Effect | None]:
    """Return how far units of different branches deviate together where they share IDs of `kind`.

    An ID that all units hold shifts them alike, and is part of the estimand.
    """
    mask = KIND_MASKS[kind]
    holders = np.flatnonzero(columns.view_sizes[mask][moments.view.rows])
    if len(holders) < 3 or len(moments.branch_weights) == 1:
        return None
    view = build_view(columns, mask, moments.view.rows[holders])
    weights = normalize_weights(moments.weights[holders])
    [cluster_weights] = yield from _correlate(view, weights)
    largest_count = len(holders) * float(cluster_weights.max())
    is_private = (cluster_weights <= weights + _MIN_CORRELATION).all()
    if is_private or is_stray_count(len(holders) - largest_count, largest_count):
        return None
    estimates = design.estimates[holders]
    residuals = estimates - compute_mean(weights, estimates)
    residuals *= sum_ordered(moments.weights[holders])
    branches = None if design.is_flat else design.branches[holders]
    return (
        yield from _measure_crossed_effect(view, weights, cluster_weights, residuals, branches, 0.0)
    )


def _measure_crossed_effect(
    view: View,
    weights: Floats,
    cluster_weights: Floats,
    residuals: Floats,
    branches: Integers | None,
    expected: float,
) -> Rounds[Effect | None]:
    """Return the CR2 variance in which two units are one cluster as far as their IDs overlap.

    For groups with identical IDs that share none with each other, it is the usual CR2 variance,
    and `cluster_weights` is the weight of each unit's group.
    """
    divisors = 1 - 2 * cluster_weights + sum_ordered(weights * cluster_weights)
    if divisors.max() <= _MIN_CORRELATION:
        return None
    terms = weights * residuals / np.sqrt(np.maximum(divisors, _MIN_CORRELATION))
    [image] = yield from _correlate(view, terms)
    total = sum_ordered(terms * image)
    within = sum_ordered(np.square(terms))
    if branches is not None:
        [image] = yield from _correlate(view, terms, branches)
        within = sum_ordered(terms * image)
    between = total - within
    if between <= _MIN_CORRELATION * total:
        return None
    # IDs that all units hold cancel in the residuals, so they do not join the units' clusters.
    heaviest = np.zeros(len(weights))
    heaviest[np.argmax(cluster_weights)] = 1.0
    [correlations] = yield from _correlate(view, heaviest)
    common = min(float(correlations.min()), float(cluster_weights.min()), 1 - _MIN_CORRELATION)
    cluster_weights = np.maximum(weights, (cluster_weights - common) / (1 - common))
    _, degrees_of_freedom = compute_cluster_design(cluster_weights, weights / cluster_weights)
    repeated = max(0.0, min(between, within))
    return Effect(between + repeated, expected, max(1.0, degrees_of_freedom), repeated)


def _correlate(view: View, vector: Floats, groups: Integers | None = None) -> Rounds[list[Floats]]:
    return evaluate_products([Product(view, vector, 1 / np.sqrt(view.sizes), groups)])
