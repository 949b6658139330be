"""Runs the steps of the method. A `Fit` does not depend on the confidence level."""

import functools
import itertools
import math
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple

import numpy as np

from forkline.pooling.means.cloned_branches import find_mixed_forks, omit_cloned_branches
from forkline.pooling.means.copies import list_hypotheses
from forkline.pooling.means.covariance import build_view
from forkline.pooling.means.discount import compute_discounts, list_even_discounts
from forkline.pooling.means.effects import (
    Effect,
    KindEffects,
    measure_branch_effect,
    measure_kind_effects,
    measure_sample_effect,
)
from forkline.pooling.means.execution_shares import (
    compute_linked_shares,
    compute_set_shares,
    estimate_overlap_shares,
    find_agreeing_sets,
)
from forkline.pooling.means.flat_variance import find_diluted_lists
from forkline.pooling.means.leveling import level_branches
from forkline.pooling.means.moments import Design, Moments, compute_moments
from forkline.pooling.means.repeated_tests import RepeatedMeans
from forkline.pooling.means.retries import bound_retries
from forkline.pooling.means.score_model import (
    NamedModel,
    ScoreVariances,
    count_degrees_of_freedom,
    estimate_score_variances,
    estimate_variance_slope,
    replace_derived_precisions,
    select_score_model,
)
from forkline.pooling.means.undeclared import Agreement, measure_agreement
from forkline.pooling.means.units import Units, find_batches, list_worker_identities
from forkline.pooling.means.views import FLAT_KIND, GROUPING_KINDS, list_sample_masks, select_views
from forkline.pooling.means.weighting import choose_weights, standardize_values
from forkline.pooling.means.worker_sizes import EqualWorkers, fit_equal_workers
from forkline.pooling.numerics.arithmetic import (
    compute_fixed_point_scale,
    compute_mean,
    normalize_weights,
    sum_by_group,
    sum_ordered,
)
from forkline.pooling.numerics.arrays import Floats, Integers
from forkline.pooling.queries.evidence_queries import (
    DistinctQuery,
    RecordColumns,
    Rounds,
    gather_rounds,
)
from forkline.pooling.structure.branches import (
    compute_sample_relevance,
    is_declared_fork,
    list_branchings,
)
from forkline.pooling.structure.cloned_forks import assign_ranges, find_cloned_forks
from forkline.pooling.structure.fork_sizes import SiblingFit, fit_forked_branches, fit_siblings
from forkline.records.record_layout import ALL_KINDS_MASK, KIND_MASKS, UNSPECIFIED_KIND_MASK
from forkline.records.score_policy import get_estimate_range
from forkline.results import DistinctEvidence
from forkline.schema import MethodOptions

_SIZE_CONFIDENCE = 0.9


@dataclass(frozen=True)
class Fit:
    """The weights of a record set and the parts of their variance."""

    units: Units
    scale: NamedModel
    score_variances: ScoreVariances
    design: Design
    shard_shares: Floats  # see `compute_set_shares`
    initial_discounts: Floats  # those of `design`, without the line search
    branch_nodes: Integers  # the tree node of each branch
    moments: Moments
    leveled: Moments  # the weights of the three kinds of effects; usually `moments`
    agreement: Agreement  # its `total_variance` is at least `flat_variance`
    flat_variance: float  # see `bound_flat_variance`
    test_counts: Floats  # of each unit; see `RepeatedMeans.count_tests`
    score_variance: float  # of the score of one test, averaged with the weights
    degrees_of_freedom: float  # of `agreement.total_variance`
    relevance: float  # of the effects; below 1 if one branch has all but a few samples
    branch_effect: Effect | None
    sample_effect: Effect | None
    kind_effects: dict[str, KindEffects]
    variance_slope: float  # relative change of the variance per unit of score
    distinct_evidence: DistinctEvidence
    floor_error: float  # that of the distinct evidence of `units`
    forks: SiblingFit | None  # with equal weights from the branches down, if forks are uneven
    siblings: SiblingFit | None  # the same from the root down, if weights may predict scores
    equal_workers: list[EqualWorkers]  # if the workers' weights may predict their scores
    attempt_shifts: list[float]  # by which the mean may be lower and higher, given its attempts
    count_weighted: "Fit | None" = None  # if the weights are by precision, and so may be biased
    hypotheses: tuple["Fit", ...] = ()  # with other originals, workers or branches
    # If some scores are imputed: the fit of the others, and their share of the weight. It has the
    # forks and settings of the records that a placeholder replaces, so its margins are a minimum.
    present_part: tuple["Fit", float] | None = None
    # By confidence, without the hypotheses. A result needs them several times.
    cached_margins: dict[float, tuple[float, ...]] = field(default_factory=dict, init=False)

    @functools.cached_property
    def range_correlation(self) -> tuple[float, float]:
        """For scores from 0, the least top of a range in which each unit can have its variance.

        Also the correlation of the units' variances with those that this range implies.
        """
        estimates, variances = self.units.estimates, self.score_variances.measured
        divisors = np.maximum(estimates, np.sqrt(variances / self.units.sample_counts))
        highest = float((estimates + variances / np.where(divisors, divisors, 1)).max())
        expected, observed = (
            standardize_values(values / highest / highest, self.moments.weights)
            for values in (estimates * (highest - estimates), variances)
        )
        correlation = compute_mean(self.moments.weights, expected * observed)
        return highest, correlation * (len(estimates) > 2)

    def list_group_effects(self) -> list[Effect]:
        """Return the effects of disjoint groups: the branches first, and then the settings."""
        factors = (effect for kind in self.kind_effects.values() for effect in kind.factors)
        return list(filter(None, [self.branch_effect, *factors]))


class _Setup(NamedTuple):
    """The inputs of a `Fit` that no weights change."""

    units: Units
    unit_nodes: Integers  # the tree node of each unit's branch
    scale: NamedModel
    score_variances: ScoreVariances
    design: Design
    relevance: float
    sample_mask: int
    shard_shares: Floats
    initial_discounts: Floats
    even_discounts: list[Floats]  # see `list_even_discounts`
    test_counts: Floats
    test_variances: Floats  # of the mean of one test's repeats


def fit_records(columns: RecordColumns, options: MethodOptions) -> Rounds[Fit]:
    """Fit the method to at least one record."""
    tasks = [_fit_hypotheses(columns, each, options) for each in list_worker_identities(columns)]
    fits = yield from gather_rounds([*tasks, _fit_batches(columns, options)])
    fit, *hypotheses = itertools.chain(*fits)
    # A clone that the estimate leaves out may have IDs of its own.
    sets, distinct_evidence = columns.test_set_indexes, fit.distinct_evidence
    if len(rows := np.flatnonzero(np.isin(sets, sets[fit.units.records]))) > len(fit.units.records):
        measured = replace_derived_precisions(columns, fit.scale, fit.score_variances)
        distinct_evidence = yield from _count_distinct_evidence(measured, rows)
    if subset := (yield from omit_cloned_branches(columns, fit.units, fit.design.branches)):
        original = yield from subset.route_queries(fit_records(subset.columns, options))
        hypotheses += [replace(original, hypotheses=()), *original.hypotheses]
    if options.branch_depth != 0:
        hypotheses += yield from _fit_executions(columns, fit, options)
    return replace(fit, hypotheses=tuple(hypotheses), distinct_evidence=distinct_evidence)


def fit_estimate(columns: RecordColumns, options: MethodOptions, ranks: Integers) -> Rounds[Fit]:
    """Return `fit_records` without its hypotheses, and with tied records ordered by `ranks`."""
    workers, depth = list_worker_identities(columns)[0], options.branch_depth
    units, *_ = yield from list_hypotheses(replace(columns, worker_indexes=workers), depth, ranks)
    nodes = columns.node_indexes[units.rows]
    nodes = list_branchings(nodes, columns.node_parents, depth, units.sample_counts)[0]
    return (yield from _fit_units(columns, units, nodes, options))


def _fit_executions(columns: RecordColumns, fit: Fit, options: MethodOptions) -> Rounds[list[Fit]]:
    """Fit the hypothesis that the units of `find_agreeing_sets` share one weight and effect."""
    labels = find_agreeing_sets(fit.units, fit.shard_shares, fit.design.branches)
    if labels is None:
        return []
    nodes, shares = fit.branch_nodes[fit.design.branches], np.bincount(labels)[labels]
    nodes = nodes[labels] if fit.design.is_flat else nodes
    return [(yield from _fit_units(columns, fit.units, nodes, options, fit.shard_shares / shares))]


def _fit_batches(columns: RecordColumns, options: MethodOptions) -> Rounds[list[Fit]]:
    batches = yield from find_batches(columns)
    return [] if batches is None else (yield from _fit_hypotheses(columns, batches, options))


def _fit_hypotheses(
    columns: RecordColumns, workers: Integers, options: MethodOptions
) -> Rounds[list[Fit]]:
    """Fit each choice of originals and branches, with a unit for each of `workers`."""
    depth, parents = options.branch_depth, columns.node_parents
    hypotheses = yield from list_hypotheses(replace(columns, worker_indexes=workers), depth)
    tasks = [
        _fit_units(columns, units, nodes, options)
        for units in hypotheses
        for nodes in list_branchings(
            columns.node_indexes[units.rows], parents, depth, units.sample_counts
        )
    ]
    if depth is None:
        forks, units = find_mixed_forks(columns), hypotheses[0]
        if not len(forks) and len(hypotheses) > 1:
            forks = find_cloned_forks(columns, columns.estimates)
        if len(forks) and np.ptp(units.estimates):
            nodes = forks[assign_ranges(units.estimates, len(forks))]
            tasks.append(_fit_units(columns, units, nodes, options))
    return (yield from gather_rounds(tasks))


def _fit_units(
    columns: RecordColumns,
    units: Units,
    unit_nodes: Integers,
    options: MethodOptions,
    shares: Floats | None = None,
) -> Rounds[Fit]:
    """`shares` replace those of `compute_set_shares`."""
    scale = select_score_model(columns, get_estimate_range(options.score_range, options.metric))
    masks = list_sample_masks(columns, units)
    views, loads = yield from select_views(columns, units, masks)
    if shares is None:
        shares = yield from compute_set_shares(columns, units)
    discounts, initial_discounts = yield from compute_discounts(views[0], loads, shares)
    if find_diluted_lists(columns, units.rows).mean() > 0.5:
        discounts = initial_discounts  # The search would follow IDs that may be no tests.
    even_discounts = []
    if options.branch_depth != 0:
        overlap_shares = yield from estimate_overlap_shares(columns, units, loads, shares)
        linked_shares = None
        if not views[0].is_disjoint:
            linked_shares = yield from compute_linked_shares(
                columns, units, overlap_shares is not None
            )
        even_discounts = yield from list_even_discounts(
            views[0], discounts, shares, overlap_shares, linked_shares
        )
    score_variances = estimate_score_variances(
        columns, units, scale, discounts * units.sample_counts
    )
    variances = score_variances.used / units.sample_counts

    is_branch_node = np.bincount(unit_nodes) > 0
    branches = (np.cumsum(is_branch_node) - 1)[unit_nodes]
    relevance = compute_sample_relevance(
        np.bincount(branches).astype(np.float64), sum_by_group(branches, units.sample_counts)
    )
    if is_declared_fork(np.flatnonzero(is_branch_node), columns.node_parents):
        relevance = 1.0
    design = Design(units.estimates, variances, discounts, branches, views)
    by_count = normalize_weights(discounts * units.sample_counts)
    repeats = RepeatedMeans(columns, units, scale, score_variances.used)
    test_counts = repeats.count_tests(masks)
    bounded = yield from repeats.bound_variances(design, by_count, test_counts)
    design = replace(design, variances=bounded)
    setup = _Setup(
        units,
        unit_nodes,
        scale,
        score_variances,
        design,
        relevance,
        masks[0],
        shares,
        initial_discounts,
        even_discounts,
        test_counts,
        np.where(test_counts < units.sample_counts, bounded * test_counts, score_variances.used),
    )
    weights = choose_weights(units, variances, discounts)
    fit = yield from _fit_weights(columns, setup, weights, options)
    # If every record is one sample, only the precisions say how much evidence each has.
    is_declared = options.precisions == "independent" or units.sample_counts.max() < 2
    if is_declared or (weights == by_count).all():
        return fit
    count_weighted = yield from _fit_weights(columns, setup, by_count, options, fit)
    return replace(fit, count_weighted=count_weighted)


def _fit_weights(
    columns: RecordColumns,
    setup: _Setup,
    weights: Floats,
    options: MethodOptions,
    first: Fit | None = None,
) -> Rounds[Fit]:
    """A `first` fit with other weights supplies the floor and the test for undeclared sharing."""
    units, unit_nodes, scale, score_variances, design, relevance, sample_mask, *_ = setup
    moments = yield from compute_moments(design, weights)
    leveled = yield from level_branches(design, moments)
    kinds = {kind: KIND_MASKS[kind] for kind in GROUPING_KINDS} | {FLAT_KIND: UNSPECIFIED_KIND_MASK}
    tasks: list[Rounds[Any]] = [
        measure_sample_effect(design, leveled),
        *(
            measure_kind_effects(columns, mask, sample_mask, design, leveled)
            for mask in kinds.values()
        ),
    ]
    if not first:
        measured = replace_derived_precisions(columns, scale, score_variances)
        tasks.append(_count_distinct_evidence(measured, units.records))
    sample_effect, *kind_effects = yield from gather_rounds(tasks)
    distinct_evidence = first.distinct_evidence if first else kind_effects.pop()
    branch_effect = measure_branch_effect(leveled)
    if branch_effect and sample_effect and design.is_flat:
        # A group of copies is one more replicate, which the many light branches do not show.
        degrees_of_freedom = max(branch_effect.degrees_of_freedom, sample_effect.degrees_of_freedom)
        branch_effect = replace(branch_effect, degrees_of_freedom=degrees_of_freedom)

    agreement = Agreement(moments.variance, 0.0, 1.0, moments.variance)
    # Scores that are all equal have no measured variance for their spread to fall short of.
    has_variance = score_variances.has_spread or not (scale.bounds or score_variances.is_unknown)
    if has_variance and (not first or first.agreement.total_variance > first.moments.variance):
        score_step = 1.0 if scale.model == "pass_fail" else 0.0
        agreement = yield from measure_agreement(columns, units, design, moments, score_step)
    flat_view = build_view(columns, sample_mask, units.rows)
    repeats = RepeatedMeans(columns, units, scale, score_variances.used)
    flat_variance = yield from repeats.bound_diluted_variance(design, moments, flat_view)
    agreement = replace(agreement, total_variance=max(agreement.total_variance, flat_variance))
    score_variance = compute_mean(weights, setup.test_variances)
    degrees_of_freedom = math.inf
    if not scale.bounds:
        sample_count = score_variance / agreement.total_variance
        degrees_of_freedom = count_degrees_of_freedom(
            columns, units, score_variances, weights, sample_count
        )
    forks = siblings = None
    equal_workers = []
    if options.branch_depth != 0:
        equal_workers = yield from fit_equal_workers(
            columns.node_indexes[units.rows], units, design, moments, setup.even_discounts
        )
        forks, siblings = _fit_equal_weights(columns, units, unit_nodes, weights)
        # If only the branches are uneven, their leveled weights already serve as the equal ones.
        if (
            forks
            and leveled is not moments
            and [count for _, count in forks.correlations] == [design.branches.max()]
        ):
            forks = None
    return Fit(
        units=units,
        scale=scale,
        score_variances=score_variances,
        design=design,
        shard_shares=setup.shard_shares,
        initial_discounts=setup.initial_discounts,
        branch_nodes=np.flatnonzero(np.bincount(unit_nodes)),
        moments=moments,
        leveled=leveled,
        agreement=agreement,
        flat_variance=flat_variance,
        test_counts=setup.test_counts,
        score_variance=score_variance,
        degrees_of_freedom=degrees_of_freedom,
        relevance=relevance if branch_effect else 1.0,
        branch_effect=branch_effect,
        sample_effect=sample_effect,
        kind_effects=dict(zip(kinds, kind_effects, strict=True)),
        variance_slope=estimate_variance_slope(units, score_variances, weights),
        distinct_evidence=distinct_evidence,
        floor_error=distinct_evidence.standard_error,
        forks=forks,
        siblings=siblings,
        equal_workers=equal_workers,
        attempt_shifts=bound_retries(columns, units, weights).tolist(),
    )


def _fit_equal_weights(
    columns: RecordColumns, units: Units, branch_nodes: Integers, weights: Floats
) -> tuple[SiblingFit | None, SiblingFit | None]:
    """Return `Fit.forks` and `Fit.siblings`. The size of a fork is its sample count."""
    parents = columns.node_parents
    nodes, groups = np.unique(parents[columns.node_indexes[units.rows]], return_inverse=True)
    sizes = sum_by_group(groups, units.sample_counts)
    residuals = units.estimates - compute_mean(weights, units.estimates)
    means = sum_by_group(groups, weights * residuals) / sum_by_group(groups, weights)

    def limit_shift(fit: SiblingFit) -> SiblingFit:
        """Measure the shift from the estimate, less what discounts and precisions add to it."""
        return replace(
            fit, shift=sorted([0.0, fit.shift, fit.shift + compute_mean(sizes, means)])[1]
        )

    forks = fit_forked_branches(parents, branch_nodes, nodes, sizes, means)
    siblings = fit_siblings(parents, nodes, sizes, means)
    is_predictive = siblings.is_size_predictive(_SIZE_CONFIDENCE)
    return forks and limit_shift(forks), limit_shift(siblings) if is_predictive else None


def _count_distinct_evidence(columns: RecordColumns, rows: Integers) -> Rounds[DistinctEvidence]:
    """Give each ID the largest precision per ID of its holders, rounded down."""
    precisions, view = columns.precisions[rows], build_view(columns, ALL_KINDS_MASK, rows)
    # The sum over distinct IDs is at most the sum of all precisions.
    scale = compute_fixed_point_scale(sum_ordered(precisions))
    values = np.full(view.record_count, -1)
    values[rows] = precisions / view.sizes * scale
    [(count, total)] = yield [DistinctQuery(values)]
    return DistinctEvidence(count=int(count), standard_error=math.sqrt(scale / int(total)))
