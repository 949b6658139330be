"""Step 1: reduce the records to units, each of which counts as at most one worker.

The records of a re-executed worker form one unit, and so do the clones of a worker.
"""

from dataclasses import dataclass

import numpy as np

from forkline.pooling.method.arithmetic import sum_by_group
from forkline.pooling.method.branches import find_branch_nodes
from forkline.pooling.method.covariance import Product, build_view, evaluate_products
from forkline.pooling.queries import Floats, Integers, RecordColumns, Rounds
from forkline.records.layout import ALL_KINDS_MASK

# More shards than this measure their own spread with a critical value under 1.42 times the normal.
_MAX_SHARD_COUNT = 4
_MIN_REPLICATE_LOAD = 1.5  # another worker repeats half of the samples


@dataclass(frozen=True)
class Units:
    """One row per unit, except in `record_units` and `record_shares`."""

    rows: Integers  # the record whose evidence and lineage stand for the unit
    estimates: Floats
    variances: Floats  # as reported
    sample_counts: Floats
    spreads: Floats  # mean squared deviation of a re-executed worker's estimates
    worker_counts: Floats
    record_units: Integers
    record_shares: Floats  # each record's fraction of its unit's weight


def build_units(columns: RecordColumns) -> Rounds[Units]:
    """Merge re-executions, then clones."""
    workers = yield from _merge_reexecutions(columns)
    originals = _find_originals(columns.evidence_set_indexes[workers.rows], workers.estimates)
    if np.array_equal(originals, np.arange(len(originals))):
        return workers
    return _merge_clones(workers, _prefer_attached_clones(columns, workers, originals))


def assign_branch_nodes(
    columns: RecordColumns, units: Units, loads: Floats, branch_depth: int | None
) -> Integers:
    """Return the tree node that roots the branch of each unit.

    `loads` has the mean number of units that hold one of a unit's samples.
    """
    nodes, parents = columns.node_indexes, columns.node_parents
    if branch_depth is None and _are_shards(columns, units, loads):
        return np.zeros(len(loads), np.int64)
    if 2 * np.count_nonzero(units.worker_counts > 1) > len(units.rows):
        sample_counts = columns.sample_counts.astype(np.float64)
        record_branches = find_branch_nodes(nodes, parents, branch_depth, sample_counts)
        is_elsewhere = record_branches != record_branches[units.rows][units.record_units]
        # Most outcomes recur exactly in other branches, so forks have no effect to group them by.
        if 2 * np.count_nonzero(np.bincount(units.record_units, is_elsewhere)) > len(units.rows):
            return nodes[units.rows]
    return find_branch_nodes(nodes[units.rows], parents, branch_depth, units.sample_counts)


def _are_shards(columns: RecordColumns, units: Units, loads: Floats) -> bool:
    """Return whether the units are a few parts of one evaluation, and not its replicates."""
    counts = units.sample_counts
    return bool(
        not columns.node_parents[columns.node_indexes].any()
        and 1 < len(counts) <= _MAX_SHARD_COUNT
        and loads[counts == counts.max()].max() < _MIN_REPLICATE_LOAD
    )


def rank_worker_ids(columns: RecordColumns, rows: Integers) -> Integers:
    """Rank `rows` for breaking ties. Unlike record IDs, worker IDs survive a shift or scale."""
    return np.argsort(np.argsort(columns.node_names[columns.node_indexes[rows]]))


def _merge_reexecutions(columns: RecordColumns) -> Rounds[Units]:
    """Average each worker's records as perfectly correlated, whatever their IDs say."""
    workers = columns.worker_indexes
    sample_counts = columns.sample_counts.astype(np.float64)
    shares = sample_counts / sum_by_group(workers, sample_counts)[workers]
    rows = yield from _select_worker_rows(columns)
    offsets = columns.estimates - columns.estimates[rows][workers]
    mean_offsets = sum_by_group(workers, shares * offsets)
    standard_errors = sum_by_group(workers, shares / np.sqrt(columns.precisions))
    return Units(
        rows=rows,
        estimates=columns.estimates[rows] + mean_offsets,
        variances=np.square(standard_errors),
        sample_counts=sum_by_group(workers, shares * sample_counts),
        spreads=sum_by_group(workers, shares * np.square(offsets - mean_offsets[workers])),
        worker_counts=np.ones(len(rows)),
        record_units=workers,
        record_shares=shares,
    )


def _select_worker_rows(columns: RecordColumns) -> Rounds[Integers]:
    """Return each worker's record whose evidence other workers share most."""
    workers, evidence_sets = columns.worker_indexes, columns.evidence_set_indexes
    # Workers are numbered by first appearance, so the running maximum rises at each new worker.
    rows = np.flatnonzero(np.diff(np.maximum.accumulate(workers), prepend=-1))
    has_new_evidence = evidence_sets != evidence_sets[rows][workers]
    if not has_new_evidence.any():
        return rows
    view = build_view(columns, ALL_KINDS_MASK, np.arange(len(workers)))
    ones = np.ones(len(workers))
    overlaps, own_overlaps = yield from evaluate_products(
        [Product(view, ones, ones), Product(view, ones, ones, workers)]
    )
    candidates = np.flatnonzero(np.isin(workers, workers[has_new_evidence]))
    loads = (np.rint(overlaps - own_overlaps) / view.sizes)[candidates]
    # Ties go by estimate, because record ID order changes when all estimates are shifted.
    order = candidates[np.lexsort((columns.estimates[candidates], -loads, workers[candidates]))]
    selected = order[np.diff(workers[order], prepend=-1) > 0]
    rows[workers[selected]] = selected
    return rows


def _find_originals(evidence_sets: Integers, estimates: Floats) -> Integers:
    """Map the units of each evidence set to its first, if they all have the same estimate.

    Where the estimates on one evidence set vary, ties are chance, and merging them adds bias.
    """
    indexes = np.arange(len(estimates))
    first_units = np.full(evidence_sets.max() + 1, len(estimates))
    np.minimum.at(first_units, evidence_sets, indexes)
    originals = first_units[evidence_sets]
    is_varied = np.bincount(evidence_sets, estimates != estimates[originals]) > 0
    return np.where(is_varied[evidence_sets], indexes, originals)


def _prefer_attached_clones(
    columns: RecordColumns, workers: Units, originals: Integers
) -> Integers:
    """Let the clone with the most relatives stand for its group, so that clones add no branch."""
    nodes, parents = columns.node_indexes[workers.rows], columns.node_parents
    is_unique = np.bincount(originals)[originals] == 1
    name_ranks = np.zeros(len(nodes), dtype=np.int64)
    name_ranks[~is_unique] = rank_worker_ids(columns, workers.rows[~is_unique])
    child_counts = np.bincount(parents[1:], minlength=len(parents))
    sibling_counts = np.bincount(parents[nodes[is_unique]], minlength=len(parents))
    order = np.lexsort(
        (name_ranks, -sibling_counts[parents[nodes]], -child_counts[nodes], originals)
    )
    preferred = order[np.diff(originals[order], prepend=-1) > 0]
    replacements = np.empty_like(originals)
    replacements[originals[preferred]] = preferred
    return replacements[originals]


def _merge_clones(workers: Units, originals: Integers) -> Units:
    is_original = originals == np.arange(len(originals))
    worker_units = (np.cumsum(is_original) - 1)[originals]
    worker_counts = np.bincount(worker_units).astype(np.float64)
    record_units = worker_units[workers.record_units]

    def average_clones(values: Floats) -> Floats:
        offsets = sum_by_group(worker_units, values - values[originals])
        averages: Floats = values[is_original] + offsets / worker_counts
        return averages

    return Units(
        rows=workers.rows[is_original],
        estimates=average_clones(workers.estimates),
        variances=average_clones(workers.variances),
        sample_counts=average_clones(workers.sample_counts),
        spreads=average_clones(workers.spreads),
        worker_counts=worker_counts,
        record_units=record_units,
        record_shares=workers.record_shares / worker_counts[record_units],
    )
