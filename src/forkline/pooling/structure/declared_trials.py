"""Interprets `trial` and `retry` for both methods."""

import numpy as np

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


def find_first_executions(columns: RecordColumns, test_counts: Array) -> Rounds[Array]:
    """Return the records that add a test to their trial, and so did not only repeat other work.

    Larger workers add theirs first, because an interrupted execution has a part of the tests of
    a whole one. A numbered retry adds none. A worker without a trial can repeat no other.
    """
    trials, workers, retries = number_trials(columns), columns.worker_indexes, columns.retries
    lowest_retries, any_workers = np.full((2, trials.max() + 1), retries.max())
    np.minimum.at(lowest_retries, trials, retries)
    any_workers[trials] = workers
    is_first: Array = (retries == lowest_retries[trials]) | (retries >= _MIN_START_TIME)
    is_shared = np.bincount(trials, workers != any_workers[trials]) > 0
    if len(rows := np.flatnonzero(is_first & is_shared[trials])):
        sizes = np.bincount(workers, test_counts * is_first)[workers]
        rows = rows[np.lexsort([key[rows] for key in (workers, retries, -sizes, trials)])]
        [counts] = yield [NewTestsQuery(rows, trials[rows])]
        is_first[rows] = counts > 0
    return is_first
