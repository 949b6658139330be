"""Derives each record's trial, rank and fork from its declarations."""

import numpy as np

from forkline.pooling.design.factors import RecordSet
from forkline.pooling.numerics.arrays import Array, Integers, hash_array
from forkline.pooling.numerics.key_groups import find_first_rows, number_keys
from forkline.pooling.queries.evidence_queries import RecordColumns
from forkline.pooling.queries.score_queries import PLACEHOLDER_RANK, Executions
from forkline.pooling.structure.declared_tree import merge_declared_workers, place_placeholders
from forkline.pooling.structure.declared_trials import find_reruns, number_trials


def resolve_declarations(columns: RecordColumns, branch_depth: int | None) -> RecordSet:
    """Return all records of `columns`, with the fork tree that the declarations imply."""
    is_placeholder, has_trial = columns.is_placeholder, columns.trial_indexes >= 0
    digest = hash_array(columns.record_ids) + repr(branch_depth).encode()
    columns, is_unplaced = place_placeholders(columns)
    trials = number_trials(columns)
    ranks = 2 * number_keys(columns.retries)[1]
    if has_trial.any():
        columns = merge_declared_workers(columns, branch_depth)
        rows = np.flatnonzero(has_trial & ~is_placeholder)
        ranks[rows] += _find_copies(columns, rows)
    ranks[is_placeholder] = PLACEHOLDER_RANK
    workers, is_settled = columns.worker_indexes, np.zeros_like(is_placeholder)
    is_planned = np.bincount(workers, is_placeholder & ~has_trial)[workers] > 0
    if is_placeholder.any() and not columns.metrics.has_repeats:
        is_settled = _find_settled_entries(columns, trials, is_planned)
        is_met, is_planned = is_settled & is_placeholder, is_planned & ~is_settled
        trials[is_met] = trials.max() + 1 + np.arange(np.count_nonzero(is_met))
    arrays = np.array([trials, ranks, np.where(is_planned, workers, -1)], np.int32)
    executions = Executions(
        arrays[0], arrays[1], arrays[2], is_unplaced, is_settled, find_reruns(columns), digest
    )
    positions = np.arange(len(trials))
    return RecordSet(columns, executions, branch_depth, positions, columns.metrics.test_counts)


def _find_settled_entries(columns: RecordColumns, trials: Integers, is_by_worker: Array) -> Array:
    """Return the placeholders that their records meet exactly, and those records.

    This is the usual case, and needs no comparison of their slots. No list may have repeats.
    """
    is_placeholder = columns.is_placeholder
    owners = np.where(is_by_worker, trials.max() + 1 + columns.worker_indexes, trials)
    rows = np.zeros(owners.max() + 1, np.int64)
    rows[owners[~is_placeholder]] = np.flatnonzero(~is_placeholder)
    rows, test_sets = rows[owners], columns.test_set_indexes  # a record of each owner, if any
    is_open = is_placeholder[rows] | (owners[rows] != owners) | (test_sets[rows] != test_sets)
    is_open |= ~is_placeholder & (trials[rows] != trials)
    # A record of a planned worker may also meet the placeholder of its trial.
    is_planned_trial = np.bincount(trials, is_placeholder & (columns.trial_indexes >= 0)) > 0
    is_open |= (is_planned_trial & (np.bincount(trials, is_by_worker) > 0))[trials]
    is_settled: Array = (np.bincount(owners, is_open) == 0) & (
        np.bincount(owners, is_placeholder) > 0
    )
    return is_settled[owners]


def _find_copies(columns: RecordColumns, rows: Integers) -> Array:
    """Return which of `rows` repeat an execution that differs from no other record of it.

    Averaging them would change no slot, but they would add to the size of their fork.
    """
    nodes, metrics = columns.node_indexes, columns.metrics
    owners = (columns.trial_indexes * len(columns.node_parents) + nodes)[rows]
    firsts = find_first_rows(owners, columns.retries[rows], columns.evidence_set_indexes[rows])
    is_copy: Array = firsts != np.arange(len(firsts))
    for words in (metrics.fingerprints, metrics.list_fingerprints) if is_copy.any() else ():
        words = words[rows].view(np.int64)
        is_copy &= (np.bincount(firsts, words != words[firsts]) == 0)[firsts]
    return is_copy
