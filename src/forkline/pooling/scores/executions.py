"""Derives each record's trial, rank and fork from its declarations."""

import hashlib
from dataclasses import replace

import numpy as np

from forkline.pooling.index.arrays import Array
from forkline.pooling.means.branches import find_branch_nodes
from forkline.pooling.numerics.arithmetic import hash_keys
from forkline.pooling.queries import Integers, RecordColumns
from forkline.pooling.scores.score_queries import PLACEHOLDER_RANK, Executions


def resolve_declarations(
    columns: RecordColumns, branch_depth: int | None
) -> tuple[RecordColumns, Executions]:
    """Return `columns` with the fork tree that the declarations imply, and their executions."""
    is_placeholder, has_trial = columns.is_placeholder, columns.trial_indexes >= 0
    is_unplaced = np.zeros_like(is_placeholder)
    if is_placeholder.any():
        columns, is_unplaced = _place_placeholders(columns)
    node_count = len(columns.node_parents)
    trials = np.where(has_trial, node_count + columns.trial_indexes, columns.node_indexes)
    ranks = 2 * np.unique(columns.retries, return_inverse=True)[1]
    if has_trial.any():
        is_replicate = has_trial | (is_placeholder & has_trial[~is_placeholder].all())
        columns = _merge_workers(columns, is_replicate, branch_depth)
        ranks += has_trial & _find_copies(columns)
    ranks[is_placeholder] = PLACEHOLDER_RANK
    workers, is_settled = columns.worker_indexes, np.zeros_like(is_placeholder)
    is_planned = np.bincount(workers, is_placeholder & ~has_trial)[workers] > 0
    if is_placeholder.any() and not columns.metrics.has_repeats:
        is_settled = _find_settled_entries(columns, trials, is_planned)
        is_met, is_planned = is_settled & is_placeholder, is_planned & ~is_settled
        trials[is_met] = trials.max() + 1 + np.arange(np.count_nonzero(is_met))
    arrays = np.array([trials, ranks, np.where(is_planned, workers, -1)], np.int32)
    digest = hashlib.sha256(columns.record_ids.tobytes()).digest()
    return columns, Executions(arrays[0], arrays[1], arrays[2], is_unplaced, is_settled, digest)


def _find_settled_entries(columns: RecordColumns, trials: Integers, is_by_worker: Array) -> Array:
    """Return the placeholders that their records meet exactly, and those records.

    This is the usual case, and needs no comparison of their slots. No list may have repeats.
    """
    is_placeholder = columns.is_placeholder
    owners = np.where(is_by_worker, trials.max() + 1 + columns.worker_indexes, trials)
    rows = np.zeros(owners.max() + 1, np.int64)
    rows[owners[~is_placeholder]] = np.flatnonzero(~is_placeholder)
    rows, test_sets = (
        rows[owners],
        columns.test_set_indexes,
    )  # a record of each owner, if it has one
    is_open = is_placeholder[rows] | (owners[rows] != owners) | (test_sets[rows] != test_sets)
    is_open |= ~is_placeholder & (trials[rows] != trials)
    # A record of a planned worker may also meet the placeholder of its trial.
    is_planned_trial = np.bincount(trials, is_placeholder & (columns.trial_indexes >= 0)) > 0
    is_open |= (is_planned_trial & (np.bincount(trials, is_by_worker) > 0))[trials]
    is_settled: Array = np.bincount(owners, is_open)[owners] == 0
    return is_settled


def _place_placeholders(columns: RecordColumns) -> tuple[RecordColumns, Array]:
    """Give each placeholder the path of its worker's record, or else the records' common lineage.

    A placeholder with a lineage keeps it while its worker has not reported. Also returns the
    placeholders whose fork stays unknown, because the records have several lineages.
    """
    nodes, parents, workers = columns.node_indexes, columns.node_parents, columns.worker_indexes
    is_reported = ~columns.is_placeholder
    # A worker ID that several forks use does not identify one of them.
    first_nodes, last_nodes = np.full(len(nodes), len(parents)), np.zeros_like(nodes)
    np.minimum.at(first_nodes, workers[is_reported], nodes[is_reported])
    np.maximum.at(last_nodes, workers[is_reported], nodes[is_reported])
    has_record = (first_nodes == last_nodes)[workers]
    columns = replace(columns, node_indexes=np.where(has_record, first_nodes[workers], nodes))
    lacks_lineage = ~is_reported & ~has_record & (parents[nodes] == 0)
    ancestors = np.unique(parents[nodes[is_reported]])
    is_unplaced = lacks_lineage & (len(ancestors) > 1)
    while len(ancestors) > 1:  # A parent precedes its children, so only the first can be common.
        ancestors = np.unique(np.r_[ancestors[0], parents[ancestors[1:]]])
    leaves, leaf_indexes = np.unique(nodes[lacks_lineage], return_inverse=True)
    leaf_parents = np.full_like(leaves, ancestors[0])
    return _move_records(columns, lacks_lineage, leaf_indexes, leaf_parents, leaves), is_unplaced


def _merge_workers(
    columns: RecordColumns, is_replicate: Array, branch_depth: int | None
) -> RecordColumns:
    """Move the declared replicates of each lineage to one unnamed leaf, so that none is a branch.

    A worker stays a node if others fork from it, or if `branch_depth` declares it a branch.
    """
    nodes, parents = columns.node_indexes, columns.node_parents
    is_moved = is_replicate & (np.bincount(parents[1:], minlength=len(parents))[nodes] == 0)
    if branch_depth:
        is_moved &= find_branch_nodes(nodes, parents, branch_depth) != nodes
    lineages, leaf_indexes = np.unique(parents[nodes[is_moved]], return_inverse=True)
    return _move_records(columns, is_moved, leaf_indexes, lineages, np.zeros_like(lineages))


def _move_records(
    columns: RecordColumns, is_moved: Array, leaves: Integers, parents: Integers, names: Integers
) -> RecordColumns:
    """Move records to the new `leaves`. Leaf i has `parents[i]` and the name of `names[i]`."""
    nodes, texts = columns.node_indexes.copy(), columns.node_names.texts
    nodes[is_moved] = len(columns.node_parents) + leaves
    return replace(
        columns,
        node_indexes=nodes,
        node_parents=np.r_[columns.node_parents, parents],
        node_names=replace(columns.node_names, texts=np.r_[texts, texts[names]]),
    )


def _find_copies(columns: RecordColumns) -> Array:
    """Return the records that repeat an execution which differs from no other record of it.

    Averaging them would change no slot, but they would add to the size of their fork.
    """
    nodes, metrics = columns.node_indexes, columns.metrics
    keys = hash_keys(columns.trial_indexes, columns.retries, nodes, columns.evidence_set_indexes)
    _, firsts, executions = np.unique(keys, return_index=True, return_inverse=True)
    contents = hash_keys(
        metrics.fingerprints.view(np.int64), metrics.list_fingerprints.view(np.int64)
    )
    is_copy: Array = np.bincount(executions, contents != contents[firsts][executions]) == 0
    is_copy = is_copy[executions]
    is_copy[firsts] = False
    return is_copy
