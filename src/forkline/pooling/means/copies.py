"""Step 1: find the records that may be copies, and list the runs that may have been copied.

A mean does not show which of two overlapping records came first. Each *hypothesis* is therefore one
choice of originals, and no margin of a run is smaller than that of any of its hypotheses.
"""

import math
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from forkline.pooling.means.covariance import View, build_view
from forkline.pooling.means.declarations import split_by_trial
from forkline.pooling.means.flat_lists import group_flat_lists
from forkline.pooling.means.units import Units, build_units
from forkline.pooling.numerics.arithmetic import (
    are_discrete,
    compute_mean,
    is_multiple,
    normalize_weights,
    select_one_row,
    sum_ordered,
)
from forkline.pooling.numerics.arrays import Array, Floats, Integers
from forkline.pooling.queries.evidence_queries import RecordColumns, Rounds, gather_rounds
from forkline.pooling.structure.branches import find_branch_nodes
from forkline.pooling.structure.tie_breaks import TieBreaker
from forkline.records.record_layout import ALL_KINDS_MASK, TEST_CASE_MASK, UNSPECIFIED_KIND_MASK

Mask = NDArray[np.bool_]

_ROUNDING_STEPS = (1e-1, 1e-2, 1e-3, 1e-4, 1e-5, 1e-6)  # of estimates
# Ties are chance if either is reached by the pairs of replicates that differ by one point.
_NEAR_PAIRS_PER_TIE, _NEAR_PAIR_FRACTION = 1.6, 0.1
# Evidence sets that hold the average ID more often than this are samples of a pool.
_MAX_HOLDER_COUNT = 32
# Possible copies are left out, which saves a second fit, if they have at most this fraction of the
# records and of the samples, and move the mean by at most so many naive standard errors.
_MAX_OMITTED_FRACTION, _MAX_OMITTED_SHIFT = 0.002, 0.15
# These bound the search: the layers, the steps for one layer, and the IDs that those steps read.
_MAX_LAYER_COUNT, _MAX_STEP_COUNT, _MAX_READ_COUNT = 4, 64, 2**24


def list_hypotheses(
    columns: RecordColumns, branch_depth: int | None, ranks: Integers | None = None
) -> Rounds[list[Units]]:
    """Return the units of the estimate, then those of each hypothesis that differs from them.

    `ranks` order tied records. The default is the ranking of `columns` alone.
    """
    # A copy has the tests of its original, and may have other IDs of its own.
    views, sizes = {ALL_KINDS_MASK: columns.evidence_set_indexes}, columns.view_sizes
    if ((sizes[TEST_CASE_MASK] > 0) & (sizes[TEST_CASE_MASK] < sizes[ALL_KINDS_MASK])).any():
        views[TEST_CASE_MASK] = columns.test_set_indexes
    ties = TieBreaker(columns, ranks)
    tasks: list[Rounds[Any]] = [_list_flat_covers(ties, branch_depth)]
    tasks += [_list_covers(ties, mask, sets, branch_depth) for mask, sets in views.items()]
    (flat_sets, flat_covers), *searches = yield from gather_rounds(tasks)
    rows, covers = searches[0][0], [cover for _, covers in searches for cover in covers]
    groupings = [_find_clones(columns, sets) for sets in views.values()]
    outcomes, may_be_chance = groupings[0 if groupings[-1][1].any() else -1]
    if flat_sets is not None:  # Their private IDs may also be tests, so the estimate keeps them.
        covers += flat_covers
        groupings.append(_find_clones(columns, flat_sets))
        is_flat, test_sets = sizes[UNSPECIFIED_KIND_MASK] > 0, columns.test_set_indexes
        test_sets = np.where(is_flat, flat_sets + len(test_sets), test_sets)
        columns = replace(columns, test_set_indexes=test_sets)
    clone_counts, nodes = np.bincount(outcomes)[outcomes], columns.node_indexes
    is_cloned = clone_counts > 1
    is_tied = np.any([np.bincount(each)[each] > 1 for each, _ in groupings], axis=0)

    hypotheses = [rows]
    if covers or is_tied.any():
        orders = yield from _list_orders(ties, np.flatnonzero(is_tied), branch_depth)
        # In the estimate, a clone beside workers that are no clones is kept, so that none adds a
        # branch. If any replicates differ, all ties stay, because dropping them would bias it.
        forks, order = columns.node_parents[nodes], orders[0][~may_be_chance[orders[0]]]
        order = order[np.argsort(~np.isin(forks[order], forks[~is_cloned]), kind="stable")]
        choices = [(outcomes, order), *((each, x) for each, _ in groupings for x in orders)]
        hypotheses = [rows[_drop_clones(*choice)[rows]] for choice in choices]
        hypotheses += [rows[cover[rows]] for cover in covers for rows in hypotheses[1:]]
        # Hypotheses that differ only in the names of workers have the same interval.
        workers = columns.worker_indexes
        is_named = np.isin(nodes, columns.node_parents) | (np.bincount(workers)[workers] > 1)
        labels = np.where(is_named, -nodes, forks) * len(nodes) + outcomes
        distinct: dict[bytes, Integers] = {}
        for rows in filter(len, hypotheses):
            distinct.setdefault(np.sort(labels[rows]).tobytes(), rows)
        hypotheses = [*distinct.values()]
    clone_counts[may_be_chance] = 1
    return (
        yield from gather_rounds(build_units(columns, r, clone_counts, ties) for r in hypotheses)
    )


def _list_flat_covers(
    ties: TieBreaker, branch_depth: int | None
) -> Rounds[tuple[Integers | None, list[Mask]]]:
    """Return the sets and covers of flat lists without their possible observations."""
    if not (grouping := (yield from group_flat_lists(ties.columns))):
        return None, []
    sets, omitted_counts = grouping
    rows, covers = yield from _list_covers(ties, ALL_KINDS_MASK, sets, branch_depth, omitted_counts)
    return sets, [*covers, np.bincount(rows, minlength=len(sets)) > 0]


def _list_covers(
    ties: TieBreaker,
    mask: int,
    sets: Integers,
    branch_depth: int | None,
    omitted_counts: Integers | None = None,
) -> Rounds[tuple[Integers, list[Mask]]]:
    """Return the rows that matter, and each choice of records that hold all IDs of `mask`."""
    columns, rows = ties.columns, np.arange(len(sets))
    view = build_view(columns, mask, select_one_row(sets, rows))
    if omitted_counts is not None:
        view = view.omit_private_ids(omitted_counts[view.rows])
    private_counts, id_count = yield from view.count_owned_ids(np.arange(len(view.rows)), True)
    if (is_original := private_counts > 0).all():
        return rows, []
    is_partition, covered_count = yield from _check_partition(view, is_original)
    is_pool = view.sizes.sum() > _MAX_HOLDER_COUNT * id_count
    if covered_count == id_count and _is_negligible(columns, ~is_original[sets]):
        return rows[is_original[sets]], []
    covers: list[Mask] = []
    if covered_count == id_count:
        covers = [is_original]
    elif not is_pool and (is_partition or is_original.sum() < 3):
        orders = [sets[order] for order in (yield from _list_orders(ties, rows, branch_depth))]
        covers = yield from gather_rounds(_find_partition(view, o, is_original) for o in orders)
        covers += yield from _list_layers(view, orders[-1], is_original)
    return rows, [cover[sets] for cover in covers]


def _is_negligible(columns: RecordColumns, is_omitted: Mask) -> bool:
    weights = normalize_weights(columns.sample_counts.astype(np.float64))
    shifts = weights * (columns.estimates - compute_mean(weights, columns.estimates))
    max_shift = _MAX_OMITTED_SHIFT * math.sqrt(sum_ordered(np.square(shifts)))
    fraction = max(is_omitted.mean(), sum_ordered(weights[is_omitted]))
    return bool(
        fraction <= _MAX_OMITTED_FRACTION and abs(sum_ordered(shifts[is_omitted])) <= max_shift
    )


def _find_clones(columns: RecordColumns, sets: Integers) -> tuple[Integers, Mask]:
    """Group the records that agree in `sets` and statistics, unless chance explains that.

    Returns the first row of each record's group, and whether its ties may still be chance.
    """
    sets = split_by_trial(columns, sets)
    rows = np.flatnonzero(np.bincount(sets)[sets] > 1)
    outcomes, may_be_chance = np.arange(len(sets)), np.zeros(len(sets), np.bool_)
    if not len(rows):
        return outcomes, may_be_chance
    keys: list[Array] = [columns.sample_counts, columns.precisions, columns.estimates, sets]
    rows = rows[np.lexsort([key[rows] for key in keys])]
    counts, _, estimates, sets = keys = [key[rows] for key in keys]
    is_first = np.r_[True, np.any([np.diff(key) != 0 for key in keys], axis=0)]
    totals = estimates * counts
    steps = np.max([step * is_multiple(estimates, step) for step in _ROUNDING_STEPS], axis=0)
    rounding_step = np.sort(steps)[(len(steps) - 1) // 2]
    is_point_count = np.abs(totals - np.rint(totals)) <= counts * rounding_step / 2
    is_point_count |= are_discrete(estimates, counts)
    is_discrete = is_point_count | (steps > 0)
    if np.bincount(sets, is_first).max() > 1:
        may_be_chance[rows] = True
        # Independent replicates differ by one point about twice as often as they tie.
        sizes = np.diff(np.flatnonzero(np.r_[is_first, True]))
        is_near = (np.diff(totals[is_first]) < 1.5) & is_point_count[is_first][1:]
        is_near &= is_point_count[is_first][:-1]
        is_near |= np.diff(estimates[is_first]) < 1.5 * rounding_step
        is_near &= np.diff(sets[is_first]) == 0
        near_count = (sizes[1:] * sizes[:-1])[is_near].sum()
        tie_count = (sizes * (sizes - 1)).sum() // 2
        pair_count = (np.bincount(sets)[sets] - 1).sum() // 2
        if near_count >= min(tie_count * _NEAR_PAIRS_PER_TIE, pair_count * _NEAR_PAIR_FRACTION):
            is_first |= is_discrete
        elif 2 * near_count >= pair_count - tie_count:
            # Replicates are clones but for a few flaky tests, which must not stand for a branch.
            is_first &= ~is_discrete | (np.diff(sets, prepend=-1) > 0)
        elif 2 * _compute_cross_set_tie_rate(estimates, sets) * pair_count >= tie_count:
            is_first[:] = True
    outcomes[rows] = rows[is_first][np.cumsum(is_first) - 1]
    return outcomes, may_be_chance


def _compute_cross_set_tie_rate(estimates: Floats, sets: Integers) -> float:
    """Return how often records with different evidence tie, which no clone can cause."""
    values = np.unique(estimates, return_inverse=True)[1]
    all_pairs, same_set, same_value, same_both = (
        int(np.square(np.unique(keys, return_counts=True)[1]).sum())
        for keys in (0 * sets, sets, values, sets * len(values) + values)
    )
    return (same_value - same_both) / max(1, all_pairs - same_set)


def _list_orders(
    ties: TieBreaker, rows: Integers, branch_depth: int | None
) -> Rounds[list[Integers]]:
    """Sort `rows` by branch size, by fork and by sample count, and in reverse."""
    if not len(rows):
        return [rows]
    columns, ranks = ties.columns, (yield from ties.rank_records())
    nodes, counts = columns.node_indexes, columns.sample_counts.astype(np.float64)
    branches = find_branch_nodes(nodes, columns.node_parents, branch_depth, counts)
    sizes, counts = np.bincount(branches)[branches[rows]], counts[rows]
    forks = _rank_groups(columns, ranks, columns.node_parents[nodes], rows)
    branch_ranks = _rank_groups(columns, ranks, branches, rows)
    keys = columns.estimates[rows], forks, counts, branch_ranks, counts * (sizes == 1), sizes
    orders = [rows[np.lexsort((ranks[rows], *keys, first))] for first in (sizes, forks, counts)]
    return orders + [order[::-1] for order in orders]


def _rank_groups(
    columns: RecordColumns, ranks: Integers, nodes: Integers, rows: Integers
) -> Integers:
    """Rank `nodes[rows]` by the estimates of their records, and then by their `ranks`."""
    values = np.unique(columns.estimates, return_inverse=True)[1]
    offsets = 2.0 * values - values.max()
    used, indexes = np.unique(nodes[rows], return_inverse=True)
    sums = [np.bincount(nodes, each)[used] for each in (offsets, None, np.square(offsets))]
    last_ranks = np.zeros(nodes.max() + 1, np.int64)
    np.maximum.at(last_ranks, nodes, ranks)
    return np.argsort(np.lexsort((last_ranks[used], *sums)))[indexes]


def _drop_clones(outcomes: Integers, order: Integers) -> Mask:
    """Keep all rows except those that follow one of their clones in `order`."""
    is_kept = np.ones(len(outcomes), np.bool_)
    is_kept[np.delete(order, np.unique(outcomes[order], return_index=True)[1])] = False
    return is_kept


def _check_partition(sets: View, is_kept: Mask) -> Rounds[tuple[bool, int]]:
    """Return whether the sets share only IDs that all of them hold, and their ID count."""
    counts, id_count = yield from sets.count_owned_ids(np.flatnonzero(is_kept), True)
    shared_counts, common_count = (sets.sizes - counts)[is_kept], id_count - counts.sum()
    # Any two sets share only what both hold.
    is_trivial = len(shared_counts) == 2 and common_count > 0
    return bool((shared_counts == common_count).all()) and not is_trivial, id_count


def _find_partition(sets: View, order: Integers, *preferred: Mask) -> Rounds[Mask]:
    """Return the sets that first hold an ID if they are a partition, and else none.

    The sets of each `preferred` mask come first, and ties are in `order`.
    """
    order = order[np.sort(np.unique(order, return_index=True)[1])]
    order = order[np.lexsort([~mask[order] for mask in preferred[::-1]])]
    counts, _ = yield from sets.count_owned_ids(order[::-1], False)
    # In a partition, each set lacks only the common IDs, except the first.
    is_partition = len(np.unique((sets.sizes - counts)[counts > 0])) <= 2
    if is_partition:
        is_partition, _ = yield from _check_partition(sets, counts > 0)
    return (counts > 0) & is_partition


def _list_layers(sets: View, order: Integers, is_original: Mask) -> Rounds[list[Mask]]:
    """Return partitions that follow from the overlaps alone, each of sets that no earlier one has.

    A set that overlaps a member is no member, and the last remaining holder of an ID is one.
    """
    layers: list[Mask] = []
    is_unused, id_count = ~is_original, int(sets.sizes.sum())
    while is_unused.any() and len(layers) < _MAX_LAYER_COUNT:
        is_member, is_candidate = is_original.copy(), is_unused | is_original
        if layers or not is_original.any():
            is_member[order[is_unused[order]][0]] = True
        for _ in range(min(_MAX_STEP_COUNT, 2 + _MAX_READ_COUNT // id_count)):
            overlaps = np.rint((yield from sets.multiply_overlaps(is_member.astype(np.float64))))
            is_candidate &= is_member | (overlaps == overlaps[~is_member].min(initial=np.inf))
            counts, _ = yield from sets.count_owned_ids(np.flatnonzero(is_candidate), True)
            if not counts[~is_member].any():
                break
            is_member |= counts > 0
        layer = yield from _find_partition(sets, order, is_member, is_candidate)
        if not layer.any():  # Parts of the common IDs in copies can hide the overlap of members.
            layer = yield from _find_partition(sets, order, is_original, is_unused)
        layers.append(layer)
        is_unused &= ~layer & layer.any()
    return layers
