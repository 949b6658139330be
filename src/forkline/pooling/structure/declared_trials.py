"""Interprets `trial` and `retry` for both methods."""

import numpy as np

from forkline.pooling.index.copy_table import REPORTED_TESTS
from forkline.pooling.numerics.arrays import Array, Integers
from forkline.pooling.queries.evidence_queries import RecordColumns, Rounds
from forkline.pooling.queries.holder_queries import NewTestsQuery

_MIN_START_TIME = 10**6  # A smaller `retry` is a counter. A start time proves no earlier execution.


def number_trials(columns: RecordColumns) -> Integers:
    """Return equal numbers for the records of one trial. Without `trial`, it is a worker's path."""
    trials = columns.trial_indexes
    return np.where(trials >= 0, len(columns.node_parents) + trials, columns.node_indexes)


def find_reruns(columns: RecordColumns) -> Array:
    """Return the records whose `retry` proves that an earlier execution started."""
    is_rerun: Array = columns.retries > columns.retries.min()
    return is_rerun & (columns.retries < _MIN_START_TIME)


def may_lack_lower_retries(columns: RecordColumns) -> bool:
    """Return whether `find_reruns` may miss a record whose first execution has not reported."""
    return bool(columns.retries.min() > 0 or columns.retries.max() >= _MIN_START_TIME)


def find_first_executions(columns: RecordColumns, test_counts: Array) -> Rounds[Array]:
    """Return the records that add a test to their trial, and so did not only repeat other work.

    Larger workers add theirs first, because an interrupted execution has a part of the tests of
    a whole one. A worker without a trial can repeat no other.

    A numbered retry may resume another worker, so the workers of different numbers do not add up.
    A later number replaces the lowest only if it repeats all of the lowest's tests, and shows more
    workers of at least half its largest size. So a delayed first execution does not discount the
    retries of all shards, and a worker that resumes a few tests is no shard.
    """
    trials, workers, retries = number_trials(columns), columns.worker_indexes, columns.retries
    lowest_retries, any_workers = np.full((2, trials.max() + 1), retries.max())
    np.minimum.at(lowest_retries, trials, retries)
    any_workers[trials] = workers
    is_lowest: Array = (retries == lowest_retries[trials]) | (retries >= _MIN_START_TIME)
    is_shared = (np.bincount(trials, workers != any_workers[trials]) > 0)[trials]
    if not is_shared.any():
        return is_lowest
    is_later = _select_largest_retries(trials, workers, retries, is_shared & ~is_lowest)
    lowest_sizes, later_sizes = (
        np.bincount(workers, test_counts * is_selected)[workers]
        for is_selected in (is_lowest, is_later)
    )
    keys = workers, retries, is_lowest, -np.where(is_lowest, lowest_sizes, later_sizes), trials
    orders = [is_lowest & is_shared]
    if is_later.any():  # The larger first executions precede them, and cover retries of failures.
        orders.append(is_later | (is_lowest & np.isin(trials, trials[is_later])))
    row_lists = [
        rows[np.lexsort([key[rows] for key in keys])] for rows in map(np.flatnonzero, orders)
    ]
    answers = yield [NewTestsQuery(rows, trials[rows]) for rows in row_lists]
    is_first, adds_later_test = is_lowest.copy(), np.zeros_like(is_lowest)
    for is_adding, rows, counts in zip(
        (is_first, adds_later_test), row_lists, answers, strict=False
    ):
        is_adding[rows] = counts > 0
    max_sizes = np.zeros(trials.max() + 1)
    np.maximum.at(max_sizes, trials, lowest_sizes * is_lowest)
    adds_later_test &= ~np.isin(trials, trials[adds_later_test & is_lowest])
    adds_later_test &= 2 * later_sizes >= max_sizes[trials]
    for is_other in (
        adds_later_test,
        _find_first_reports(columns, trials, lowest_sizes, is_lowest & is_shared),
    ):
        if is_other.any():
            counts = [_count_workers(trials, workers, mask) for mask in (is_first, is_other)]
            is_first = np.where((counts[0] < counts[1])[trials], is_other, is_first)
    return is_first


def _count_workers(groups: Array, workers: Array, is_selected: Array) -> Array:
    """Return the number of distinct workers of each group's selected records."""
    pairs = np.unique((groups.astype(np.int64) << 32 | workers)[is_selected])
    return np.bincount(pairs >> 32, minlength=groups.max() + 1)


def _select_largest_retries(
    trials: Array, workers: Array, retries: Array, is_selected: Array
) -> Array:
    """Return the selected records of each trial's `retry` that has the most workers."""
    if not is_selected.any():
        return is_selected
    keys = trials.astype(np.int64) << 32 | retries * is_selected
    distinct_keys, groups = np.unique(keys, return_inverse=True)
    order = np.lexsort([-_count_workers(groups, workers, is_selected), distinct_keys >> 32])
    largest = order[np.unique(distinct_keys[order] >> 32, return_index=True)[1]]
    return is_selected & np.isin(groups, largest)


def _find_first_reports(
    columns: RecordColumns, trials: Array, sizes: Array, is_selected: Array
) -> Array:
    """Return the selected records that list tests without reporting them, and report a new one.

    Such records may all list the whole suite, so that `NewTestsQuery` finds only the first. That
    query does not show what the trial's other workers cover. So a worker that reports fewer tests
    than the largest of those has in `sizes` is taken for a retry.
    """
    positions, copies = columns.copies.list_copies()
    texts, is_first = np.full(len(trials), -1), np.zeros_like(is_selected)
    texts[positions] = copies[:, REPORTED_TESTS]
    if not len(rows := np.flatnonzero(is_selected & (texts >= 0))):
        return is_first
    lengths, workers = np.diff(columns.copies.text_bounds)[texts[rows]] // 8, columns.worker_indexes
    reported_sizes = np.bincount(workers[rows], lengths)[workers[rows]]
    min_sizes = np.zeros(trials.max() + 1)
    np.maximum.at(min_sizes, trials, sizes * (is_selected & (texts < 0)))
    order = np.lexsort([workers[rows], columns.retries[rows], -reported_sizes])
    order = order[(reported_sizes >= min_sizes[trials[rows]])[order]]
    holders = np.repeat(rows[order], lengths[order])
    hashes = columns.copies.join_texts(texts[rows[order]]).view(np.int64)
    cells = np.column_stack([trials[holders], hashes])
    is_first[holders[np.unique(cells, axis=0, return_index=True)[1]]] = True
    return is_first
