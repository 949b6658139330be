"""Applies `trial` and `retry` to records that cannot be split by test.

A *cell* is one test set in one trial. A record without `trial` has the trial of its worker's path.
"""

from dataclasses import replace

import numpy as np

from forkline.pooling.means.covariance import build_view
from forkline.pooling.means.record_subsets import renumber_indexes
from forkline.pooling.numerics.arrays import Array, Integers
from forkline.pooling.queries.evidence_queries import (
    OverlapQuery,
    RecordColumns,
    Rounds,
    gather_rounds,
)
from forkline.pooling.structure.declared_tree import merge_declared_workers
from forkline.pooling.structure.declared_trials import number_trials
from forkline.records.record_layout import TEST_CASE_MASK


def number_pairs(first: Integers, second: Integers) -> Integers:
    """Return equal numbers, from 0 without gaps, for equal pairs of indexes of at least -1."""
    return np.unique(first * (second.max() + 2) + second, return_inverse=True)[1]


def select_lowest_retries(columns: RecordColumns, rows: Integers) -> Rounds[Integers]:
    """Return `rows` without the records whose tests all have a lower retry in their trial.

    A later retry that also has other tests stays, and is treated as an undeclared one.
    """
    if not np.ptp(columns.retries[rows]):
        return rows
    trials = number_trials(columns)
    cells = number_pairs(trials, columns.test_set_indexes)
    rows = rows[find_lowest_retries(cells[rows], columns.retries[rows])]
    # The shards of a trial may share tests or differ in `retry`, and those of one worker seldom do.
    groupings = trials, number_pairs(trials, columns.worker_indexes)
    tasks = (_find_superseded(columns, rows, renumber_indexes(item[rows])) for item in groupings)
    is_superseded = np.any((yield from gather_rounds(tasks)), axis=0)
    # The remaining records of a cell are ties, so one worker's first execution supersedes them all.
    return np.compress(np.bincount(cells[rows], is_superseded)[cells[rows]] == 0, rows)


def find_lowest_retries(groups: Integers, retries: Integers) -> Array:
    """Return which `retries` are the lowest of their group."""
    lowest = np.full(groups.max() + 1, retries.max())
    np.minimum.at(lowest, groups, retries)
    is_lowest: Array = retries == lowest[groups]
    return is_lowest


def _find_superseded(columns: RecordColumns, rows: Integers, groups: Integers) -> Rounds[Array]:
    """Return which `rows` have only tests that the lowest retry of their group has too.

    The overlaps with the test sets of that retry count each test once only if those are disjoint.
    """
    is_lowest = find_lowest_retries(groups, columns.retries[rows])
    if is_lowest.all():
        return ~is_lowest
    _, firsts = np.unique(number_pairs(groups, columns.test_set_indexes[rows]), return_index=True)
    weights, record_groups = np.zeros((2, len(columns.retries)), np.int64)
    weights[rows[firsts]], record_groups[rows] = is_lowest[firsts], groups
    [[overlaps]] = yield [OverlapQuery(TEST_CASE_MASK, weights[None], record_groups)]
    is_held_once = overlaps[rows] == build_view(columns, TEST_CASE_MASK, rows).sizes
    is_disjoint = np.bincount(groups, is_lowest & ~is_held_once) == 0
    is_superseded: Array = ~is_lowest & is_held_once & is_disjoint[groups]
    return is_superseded


def assign_cells(columns: RecordColumns, branch_depth: int | None) -> RecordColumns:
    """Return `columns` in which each declared cell of a fork is a worker, and is no branch."""
    if (has_trial := columns.trial_indexes >= 0).any():
        columns = merge_declared_workers(columns, branch_depth)
        cells = number_pairs(columns.trial_indexes, columns.test_set_indexes)
        workers = len(cells) + number_pairs(columns.node_indexes, cells)
        workers = renumber_indexes(np.where(has_trial, workers, columns.worker_indexes))
        columns = replace(columns, worker_indexes=workers)
    return columns


def list_paths(columns: RecordColumns) -> Integers:
    """Return equal numbers for the records of one path, or of one cell from `assign_cells`."""
    cells = len(columns.node_parents) + columns.worker_indexes
    return np.where(columns.trial_indexes >= 0, cells, columns.node_indexes)


def split_by_trial(columns: RecordColumns, groups: Integers) -> Integers:
    """Return `groups`, divided so that only records of one group can be copies or retries.

    A record without `trial` may repeat any trial, so then no group is divided.
    """
    trials = columns.trial_indexes
    return groups if trials.min() < 0 else number_pairs(groups, trials)
