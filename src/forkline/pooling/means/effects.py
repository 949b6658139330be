"""Step 8: measure effects that no precision includes, from how the units differ.

The units of a branch may share an effect, and so may units that share evidence. The two groupings
are crossed, so their cluster-robust (CR2) variances add, less the part that both count.
"""

from dataclasses import dataclass, replace

import numpy as np

from forkline.pooling.means.arithmetic import (
    compute_critical_value,
    compute_inflation,
    compute_mean,
    normalize_weights,
    sum_by_group,
    sum_ordered,
)
from forkline.pooling.means.branches import is_stray_count
from forkline.pooling.means.cluster_design import DOMINANT_WEIGHT, compute_cluster_design
from forkline.pooling.means.covariance import View, build_view
from forkline.pooling.means.moments import Design, Moments
from forkline.pooling.queries import Floats, Integers, RecordColumns, Rounds
from forkline.records.record_layout import KIND_MASKS

# Below this, a difference of correlations is rounding error.
_MIN_CORRELATION = 1e-9
_NEGLIGIBLE_FRACTION = 0.02  # of the variance, and so 1% of the width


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
    weights = moments.weights
    own_variance = sum_ordered(np.square(moments.branch_weights) * moments.branch_variances)
    shared_variance = moments.variance - own_variance
    if shared_variance <= _MIN_CORRELATION * moments.variance:
        return None
    residuals = design.estimates - moments.mean
    if (yield from _is_negligible(design, moments, residuals)):
        return None
    loadings = sum_by_group(design.branches, weights * np.sqrt(design.variances))
    max_shared_variance = sum_ordered(loadings * (sum_ordered(loadings) - loadings))
    effect, common = yield from _measure_crossed_effect(
        moments.view, weights, residuals, design.branches
    )
    expected = max(0.0, shared_variance - common * max_shared_variance)
    return effect and replace(effect, expected=expected)


def _is_negligible(design: Design, moments: Moments, residuals: Floats) -> Rounds[bool]:
    """Bound the sample effect in one query, where measuring it takes four."""
    errors = np.sqrt(design.variances)
    largest_weight = float((moments.covariances / errors).max()) / sum_ordered(
        moments.weights * errors
    )
    if largest_weight >= 1:
        return False
    terms = moments.weights * residuals / (1 - largest_weight)
    image = yield from moments.view.multiply_correlations(terms)
    inflation = compute_inflation(max(1.0, 1 / largest_weight - 1))
    return inflation * sum_ordered(terms * image) <= _NEGLIGIBLE_FRACTION * moments.variance


def measure_kind_effect(
    columns: RecordColumns, kind: str, design: Design, moments: Moments
) -> Rounds[Effect | None]:
    """Return how far units of different branches deviate together where they share a `kind` ID."""
    mask = KIND_MASKS[kind]
    holders = np.flatnonzero(columns.view_sizes[mask][moments.view.rows])
    if len(holders) < 3 or len(moments.branch_weights) == 1:
        return None
    view = build_view(columns, mask, moments.view.rows[holders])
    weights = normalize_weights(moments.weights[holders])
    estimates = design.estimates[holders]
    residuals = estimates - compute_mean(weights, estimates)
    residuals *= sum_ordered(moments.weights[holders])
    effect, _ = yield from _measure_crossed_effect(
        view, weights, residuals, design.branches[holders]
    )
    return effect


def _measure_crossed_effect(
    view: View, weights: Floats, residuals: Floats, branches: Integers
) -> Rounds[tuple[Effect | None, float]]:
    """Return the CR2 variance between `branches` of clusters that follow the IDs in `view`.

    Two units are together as far as their IDs overlap. For groups with identical IDs that share
    no others, these are ordinary clusters. IDs that all units hold shift them alike, and so are
    left out; the second value is their fraction.
    """
    totals = yield from view.multiply_correlations(weights)
    if totals.min() >= 1 - _MIN_CORRELATION or (totals <= weights + _MIN_CORRELATION).all():
        return None, 0.0
    # No more IDs are common than the most central unit shares with any other.
    central = np.zeros(len(weights))
    central[np.argmax(totals)] = 1.0
    id_counts = yield from view.multiply_overlaps(central)
    factor = sum_ordered(weights / np.sqrt(view.sizes))
    common = min(round(id_counts.min()) * factor * factor, float(totals.min()))
    cluster_weights = np.clip((totals - common) / (1 - common), weights, 1.0)
    largest_count = round(len(weights) * float(cluster_weights.max()))
    is_private = (cluster_weights <= weights + _MIN_CORRELATION / (1 - common)).all()
    if is_private or is_stray_count(len(weights) - largest_count, largest_count):
        return None, common

    divisors = 1 - 2 * cluster_weights + sum_ordered(weights * cluster_weights)
    terms = weights * residuals / np.sqrt(np.maximum(divisors, _MIN_CORRELATION))

    def sum_pairs(groups: Integers | None, group_sums: Floats) -> Rounds[float]:
        image = yield from view.multiply_correlations(terms, groups)
        common_part = common * sum_ordered(np.square(group_sums))
        return (sum_ordered(terms * image) - common_part) / (1 - common)

    total = yield from sum_pairs(None, np.array([sum_ordered(terms)]))
    within = sum_ordered(np.square(terms))
    if np.bincount(branches).max() > 1:
        within = yield from sum_pairs(branches, sum_by_group(branches, terms))
    between = total - within
    if between <= _MIN_CORRELATION * abs(total):
        return None, common
    _, degrees_of_freedom = compute_cluster_design(cluster_weights, weights / cluster_weights)
    repeated = max(0.0, min(between, within))
    return Effect(between + repeated, 0.0, max(1.0, degrees_of_freedom), repeated), common
