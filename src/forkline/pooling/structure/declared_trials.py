"""Interprets `trial` and `retry` for both methods."""

import numpy as np

from forkline.pooling.index.arrays import Array
from forkline.pooling.queries import Integers, RecordColumns

_MIN_START_TIME = 10**6  # A smaller `retry` is a counter. A start time proves no earlier execution.


def number_trials(columns: RecordColumns) -> Integers:
    """Return equal numbers for the records of one trial. Without `trial`, it is a worker's path."""
    trials = columns.trial_indexes
    return np.where(trials >= 0, len(columns.node_parents) + trials, columns.node_indexes)


def find_reruns(columns: RecordColumns) -> Array:
    """Return the records whose `retry` proves that an earlier execution started."""
    is_rerun: Array = columns.retries > columns.retries.min()
    return is_rerun & (columns.retries < _MIN_START_TIME)
