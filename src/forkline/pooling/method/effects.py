"""Step 8: measure effects that no precision includes, from how the units differ.

The units of a branch may share an effect, and so may units that share evidence. The two groupings
are crossed, so their cluster-robust (CR2) variances add, less the part that both count.
"""

from dataclasses import dataclass, replace

import numpy as np

from forkline.pooling.method.arithmetic import (
    compute_chi_squared_ratio,
    compute_critical_value,
    compute_inflation,
    compute_mean,
    normalize_weights,
    sum_by_group,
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
_NEGLIGIBLE_FRACTION = 0.02  # of the variance, and so 1% of the width
_SHARD_DEGREES_OF_FREEDOM = 4.0  # where t is 1.42 times z at 95%
_DISAGREEMENT_CONFIDENCE = 0.9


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


def allow_for_shards(effect: Effect, variance: float) -> tuple[Effect, Effect | None]:
    """Limit the allowance for few workers, as far as their `variance` lies on private samples.

    The second value is the unlimited `effect`, if the workers disagree beyond their evidence.
    """
    lowest = 1 + (_SHARD_DEGREES_OF_FREEDOM - 1) * min(1.0, round(effect.expected / variance, 6))
    if effect.degrees_of_freedom >= lowest - 1e-6:
        return effect, None
    ratio = compute_chi_squared_ratio(_DISAGREEMENT_CONFIDENCE, effect.degrees_of_freedom)
    is_significant = effect.observed > ratio * effect.expected
    return replace(effect, degrees_of_freedom=lowest), effect if is_significant else None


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
    clusters = yield from _find_clusters(moments.view, weights)
    if clusters is None:
        return None
    loadings = sum_by_group(design.branches, weights * np.sqrt(design.variances))
    common_variance = clusters.common * sum_ordered(loadings * (sum_ordered(loadings) - loadings))
    expected = max(0.0, shared_variance - common_variance)
    return (yield from _measure_crossed_effect(clusters, residuals, design.branches, expected))


def _is_negligible(design: Design, moments: Moments, residuals: Floats) -> Rounds[bool]:
    """Bound the sample effect in one query, where measuring it takes four."""
    errors = np.sqrt(design.variances)
    largest_weight = float((moments.covariances / errors).max()) / sum_ordered(
        moments.weights * errors
    )
    if largest_weight >= 1:
        return False
    terms = moments.weights * residuals / (1 - largest_weight)
    [image] = yield from _correlate(moments.view, terms)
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
    clusters = yield from _find_clusters(view, weights)
    if clusters is None:
        return None
    largest_count = round(len(holders) * float(clusters.cluster_weights.max()))
    if is_stray_count(len(holders) - largest_count, largest_count):
        return None
    estimates = design.estimates[holders]
    residuals = estimates - compute_mean(weights, estimates)
    residuals *= sum_ordered(moments.weights[holders])
    return (yield from _measure_crossed_effect(clusters, residuals, design.branches[holders], 0.0))


@dataclass(frozen=True)
class _Clusters:
    """Overlapping clusters, in which two units are together as far as their IDs in `view` overlap.

    IDs that all units hold shift them alike, and so are left out. For groups with identical IDs
    that share no others, these are ordinary clusters.
    """

    view: View
    weights: Floats
    cluster_weights: Floats  # of each unit's cluster
    common: float  # the fraction of IDs that all units hold


def _find_clusters(view: View, weights: Floats) -> Rounds[_Clusters | None]:
    """Return None if the units share only IDs that all of them hold."""
    [totals] = yield from _correlate(view, weights)
    if totals.min() >= 1 - _MIN_CORRELATION or (totals <= weights + _MIN_CORRELATION).all():
        return None
    # No more IDs are common than the most central unit shares with any other.
    central = np.zeros(len(weights))
    central[np.argmax(totals)] = 1.0
    [id_counts] = yield from evaluate_products([Product(view, central, np.ones(len(weights)))])
    factor = sum_ordered(weights / np.sqrt(view.sizes))
    common = min(round(id_counts.min()) * factor * factor, float(totals.min()))
    cluster_weights = np.clip((totals - common) / (1 - common), weights, 1.0)
    if (cluster_weights <= weights + _MIN_CORRELATION / (1 - common)).all():
        return None
    return _Clusters(view, weights, cluster_weights, common)


def _measure_crossed_effect(
    clusters: _Clusters, residuals: Floats, branches: Integers, expected: float
) -> Rounds[Effect | None]:
    """Return the part of the clusters' CR2 variance that lies between `branches`."""
    weights, cluster_weights, common = clusters.weights, clusters.cluster_weights, clusters.common
    divisors = 1 - 2 * cluster_weights + sum_ordered(weights * cluster_weights)
    terms = weights * residuals / np.sqrt(np.maximum(divisors, _MIN_CORRELATION))

    def sum_pairs(image: Floats, group_sums: Floats) -> float:
        common_part = common * sum_ordered(np.square(group_sums))
        return (sum_ordered(terms * image) - common_part) / (1 - common)

    [image] = yield from _correlate(clusters.view, terms)
    total = sum_pairs(image, np.array([sum_ordered(terms)]))
    within = sum_ordered(np.square(terms))
    if np.bincount(branches).max() > 1:
        [image] = yield from _correlate(clusters.view, terms, branches)
        within = sum_pairs(image, sum_by_group(branches, terms))
    between = total - within
    if between <= _MIN_CORRELATION * abs(total):
        return None
    _, degrees_of_freedom = compute_cluster_design(cluster_weights, weights / cluster_weights)
    repeated = max(0.0, min(between, within))
    return Effect(between + repeated, expected, max(1.0, degrees_of_freedom), repeated)


def _correlate(view: View, vector: Floats, groups: Integers | None = None) -> Rounds[list[Floats]]:
    return evaluate_products([Product(view, vector, 1 / np.sqrt(view.sizes), groups)])
