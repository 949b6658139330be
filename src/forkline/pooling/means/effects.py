"""Step 8: measure effects that no precision includes, from how the units differ.

The units of a branch may share an effect, and so may units that share evidence. The two groupings
are crossed, so their cluster-robust (CR2) variances add, less the part that both count.
"""

import math
from dataclasses import dataclass, replace

import numpy as np

from forkline.pooling.means.covariance import View, build_view
from forkline.pooling.means.moments import Design, Moments, compute_moments
from forkline.pooling.means.sampled_sets import (
    SampledSets,
    find_outlying_sets,
    find_partitions,
    list_clusters,
)
from forkline.pooling.means.set_effects import measure_set_effects
from forkline.pooling.means.setting_factors import find_setting_factors
from forkline.pooling.means.views import MIN_SAMPLE_ID_COUNT
from forkline.pooling.numerics.arithmetic import (
    compute_critical_value,
    compute_inflation,
    compute_mean,
    normalize_weights,
    round_levels,
    sum_by_group,
    sum_ordered,
)
from forkline.pooling.numerics.arrays import Floats, Integers
from forkline.pooling.numerics.cluster_design import DOMINANT_WEIGHT, compute_cluster_design
from forkline.pooling.numerics.key_groups import find_first_rows
from forkline.pooling.queries.evidence_queries import RecordColumns, Rounds, gather_rounds
from forkline.pooling.structure.branches import is_stray_count
from forkline.records.record_layout import UNSPECIFIED_KIND_MASK

# Below this, a difference of correlations is rounding error.
_MIN_CORRELATION = 1e-9
_NEGLIGIBLE_FRACTION = 0.02  # of the variance, and so 1% of the width
_MIN_COMMON_FRACTION = 0.75  # of the units, that hold a test of a suite with omissions
_MAX_CENTRAL_UNIT_COUNT = 16  # each takes one query


@dataclass(frozen=True)
class Effect:
    """The variance of the mean that a grouping shows, and the part that its evidence explains."""

    observed: float
    expected: float
    degrees_of_freedom: float
    # The part of `observed` that the branch effect also counts, at its own degrees of freedom.
    repeated: float = 0.0
    # The next three are set if the groups are disjoint.
    group_count: int = 0
    square_sum: float = 0.0  # of the groups' weights
    own_variance: float = 0.0  # of the mean, if the groups shared no evidence and had no effects

    @property
    def excess(self) -> float:
        """The variance that neither the evidence nor the branches explain."""
        return max(0.0, self.observed - self.expected - self.repeated)

    @property
    def is_evident(self) -> bool:
        """Whether `observed` is over twice what it would be without an effect."""
        return self.observed > 2 * (self.expected + self.repeated)

    def compute_term(self, confidence: float, evidence_value: float, branch_value: float) -> float:
        """Return the squared margin, of either sign, beyond that of `evidence_value`."""
        value = compute_critical_value(confidence, self.degrees_of_freedom)
        counted = evidence_value * evidence_value * self.expected
        repeated_value = min(value, branch_value)
        counted += repeated_value * repeated_value * self.repeated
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
        group_count=len(weights),
        square_sum=sum_ordered(np.square(weights)),
        own_variance=sum_ordered(np.square(weights) * moments.branch_variances),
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


@dataclass(frozen=True)
class KindEffects:
    """Two measures of how far the holders of one kind of IDs deviate together."""

    overlap: Effect | None  # units are together as far as their IDs overlap
    factors: list[Effect]  # units are together if they hold one setting
    other_sets: Effect | None  # of the holders of the IDs that no factor has
    is_sample_kind: bool  # the effect of the samples counts these IDs too

    def compute_term(self, values: tuple[float, float, float], sample_term: float) -> float:
        """Return the larger measure's squared margin. `values` are as in `Effect.compute_term`."""
        terms = sorted(
            (max(0.0, each.compute_term(*values)), each.is_evident) for each in self.factors
        )
        # Many factors without effects must not add up their noise.
        term = terms.pop()[0] if terms else 0.0
        term += math.fsum(other for other, is_evident in terms if is_evident)
        term += self.other_sets.compute_term(*values) if self.other_sets else 0.0
        overlap_term = self.overlap.compute_term(*values) if self.overlap else 0.0
        return max(0.0, overlap_term, term - sample_term * self.is_sample_kind)


def measure_kind_effects(
    columns: RecordColumns, mask: int, sample_mask: int, design: Design, moments: Moments
) -> Rounds[KindEffects]:
    """Return how far units deviate together where they share an ID of the kind `mask`."""
    residuals = design.estimates - moments.mean
    factors, sampled = yield from find_setting_factors(
        columns, moments.view.rows, mask, sample_mask, residuals
    )
    other_sets = None
    if sampled:
        factors, other_sets = yield from _search_sample(columns, sampled, factors, design, moments)
    overlap, *effects = yield from gather_rounds(
        [
            _measure_overlap_effect(columns, mask, design, moments),
            *(_measure_factor_effect(clusters, design, moments) for clusters in factors),
        ]
    )
    is_sample_kind = bool(mask & moments.view.mask)
    return KindEffects(overlap, list(filter(None, effects)), other_sets, is_sample_kind)


def _search_sample(
    columns: RecordColumns,
    sampled: SampledSets,
    factors: list[Integers],
    design: Design,
    moments: Moments,
) -> Rounds[tuple[list[Integers], Effect | None]]:
    """Return `factors` with those that `sampled` adds, and the effect of the remaining sets."""
    rows, branches = moments.view.rows, design.branches
    is_remaining = ~sampled.find_nested_sets(branches) | (not branches.any())
    partitions, is_incomplete = find_partitions(sampled, is_remaining)
    factors = factors + (yield from list_clusters(sampled, rows, partitions))
    factors = [*{find_first_rows(clusters).tobytes(): clusters for clusters in factors}.values()]
    for clusters in factors:
        is_remaining &= ~sampled.find_nested_sets(clusters)
    # A list whose other IDs are exactly its samples has no ID to spare for a setting.
    other_counts = columns.view_sizes[sampled.query.view][rows] - sampled.common_count
    has_spare_id = other_counts != columns.sample_counts[rows]
    outliers = np.flatnonzero(find_outlying_sets(sampled, has_spare_id) & is_remaining)
    factors += yield from list_clusters(sampled, rows, list(outliers[:, None]))
    is_remaining[outliers] = False
    if not is_remaining.any():
        return factors, None
    is_incomplete &= bool(has_spare_id.any())
    test_counts = np.minimum(moments.view.sizes, columns.sample_counts[rows])
    measured = measure_set_effects(
        sampled, is_remaining, is_incomplete, test_counts, other_counts, design, moments
    )
    return factors, measured and Effect(measured[0], 0.0, measured[1])


def _measure_factor_effect(
    clusters: Integers, design: Design, moments: Moments
) -> Rounds[Effect | None]:
    """Return the spread of `clusters`. The branches also count that of their intersections."""

    def measure_spread(groups: Integers) -> Rounds[Effect | None]:
        grouped = replace(design, branches=groups, views=[moments.view])
        return measure_branch_effect((yield from compute_moments(grouped, moments.weights)))

    if not (branch_effect := measure_branch_effect(moments)):
        return (yield from measure_spread(clusters))
    cells = np.unique(clusters * len(clusters) + design.branches, return_inverse=True)[1]
    if cells.max() == clusters.max():
        return None
    effect, cell_effect = yield from gather_rounds(map(measure_spread, (clusters, cells)))
    assert effect
    assert cell_effect
    return replace(
        effect,
        expected=max(0.0, effect.expected - cell_effect.expected),
        repeated=min(cell_effect.observed, branch_effect.observed),
    )


def _measure_overlap_effect(
    columns: RecordColumns, mask: int, design: Design, moments: Moments
) -> Rounds[Effect | None]:
    holders = np.flatnonzero(columns.view_sizes[mask][moments.view.rows])
    is_sample_effect = mask in (moments.view.mask, UNSPECIFIED_KIND_MASK)
    if is_sample_effect or len(holders) < 3 or len(moments.branch_weights) == 1:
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


def _bound_common_ids(view: View, keys: list[Floats]) -> Rounds[int]:
    """Return the fewest IDs that a most central unit shares with any other.

    Those units have the highest `keys`, the last key first, so that no name breaks a tie.
    """
    indexes = central = np.arange(len(view.rows))
    for levels in map(round_levels, keys[::-1]):
        central = central[levels[central] == levels[central].max()]
    vectors = (np.where(indexes == unit, 1.0, 0.0) for unit in central[:_MAX_CENTRAL_UNIT_COUNT])
    return round(float(np.min((yield from gather_rounds(map(view.multiply_overlaps, vectors))))))


def _measure_common_shares(view: View, max_count: int) -> Rounds[tuple[int, Floats]]:
    """Return the number of the common IDs, and the share of them that each unit holds.

    `max_count` is from `_bound_common_ids`. It exceeds the IDs that all units hold if units omit a
    few tests of a suite. The IDs that nearly all hold are then the common ones.
    """
    unit_count, shares = len(view.rows), np.ones(len(view.rows))
    if max_count < MIN_SAMPLE_ID_COUNT or not np.ptp(view.sizes):
        return max_count, shares
    exact, near = yield from gather_rounds(
        view.sum_holder_range(limit, unit_count)
        for limit in (unit_count, math.ceil(_MIN_COMMON_FRACTION * unit_count))
    )
    if not exact.id_counts[0] < max_count <= sum_ordered(near.id_counts) / unit_count:
        return max_count, shares
    count = round(sum_ordered(near.shares))
    return count, near.id_counts / count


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
    common_count = yield from _bound_common_ids(view, [weights, np.abs(residuals), totals])
    common_count, shares = yield from _measure_common_shares(view, common_count)
    factor = sum_ordered(weights * shares / np.sqrt(view.sizes))
    common = min(common_count * factor * factor, float(totals.min()))
    # The common IDs are a larger part of a smaller unit, so they are subtracted from each overlap.
    other_counts = view.sizes - common_count * np.square(shares)
    factors = (other_counts > 0) / np.sqrt(np.where(other_counts > 0, other_counts, 1))
    loadings = factors * shares

    def multiply_correlations(vector: Floats, groups: Integers | None = None) -> Rounds[Floats]:
        """A unit with only the common IDs is a cluster of its own."""
        image = yield from view.multiply_overlaps(vector, factors, groups)
        groups = np.zeros_like(branches) if groups is None else groups
        image -= common_count * loadings * sum_by_group(groups, loadings * vector)[groups]
        return np.where(other_counts > 0, image, vector)

    if common_count:
        totals = yield from multiply_correlations(weights)
    cluster_weights = np.clip(totals, weights, 1.0)
    largest_count = round(len(weights) * float(cluster_weights.max()))
    is_private = (cluster_weights <= weights + _MIN_CORRELATION / (1 - common)).all()
    if is_private or is_stray_count(len(weights) - largest_count, largest_count):
        return None, common

    mean_weight = sum_ordered(weights * cluster_weights)
    divisors = 1 - 2 * cluster_weights + mean_weight
    # If `common_count` includes IDs that are not common, a unit can exceed what any cluster allows.
    is_invalid = np.square(cluster_weights) > mean_weight + _MIN_CORRELATION
    divisors[is_invalid] = 1 - mean_weight
    terms = weights * residuals / np.sqrt(np.maximum(divisors, _MIN_CORRELATION))

    total = sum_ordered(terms * (yield from multiply_correlations(terms)))
    within = sum_ordered(np.square(terms))
    if np.bincount(branches).max() > 1:
        within = sum_ordered(terms * (yield from multiply_correlations(terms, branches)))
    between = total - within
    if between <= _MIN_CORRELATION * abs(total):
        return None, common
    _, degrees_of_freedom = compute_cluster_design(cluster_weights, weights / cluster_weights)
    repeated = max(0.0, min(between, within))
    return Effect(between + repeated, 0.0, max(1.0, degrees_of_freedom), repeated), common
