"""Finds whether trials or workers are numbered without a gap, which a lost one would leave."""

import string
from collections.abc import Sequence

import numpy as np

from forkline.gates.size_distribution import MIN_WHOLE_SHARE
from forkline.pooling.queries.evidence_queries import RecordColumns

_MAX_DIGIT_COUNT = 15  # so that a number is exact in JSON


def find_first_worker_number(columns: RecordColumns) -> int | None:
    """Return `SurveySummary.first_worker_number`. Only sampled trials need it."""
    trials, workers = columns.trial_indexes, columns.worker_indexes
    if trials.min() < 0 or not (np.ptp(trials) and np.ptp(columns.test_set_indexes)):
        return None
    trials, rows = np.unique(trials), np.unique(workers, return_index=True)[1]
    if len(trials) >= MIN_WHOLE_SHARE * len(rows):  # The other workers are copies or retries.
        return find_first_number(list(columns.trial_names[trials]))
    return find_first_number(list(columns.node_names[columns.node_indexes[rows]]))


def _measure_prefix(names: Sequence[str]) -> int:
    """Return the length of the common prefix of `names`, without its last digits."""
    first, last = min(names), max(names)
    size = next((n for n, x in enumerate(first) if x != last[n]), len(first))
    return len(first[:size].rstrip(string.digits))


def find_first_number(names: Sequence[str]) -> int | None:
    """Return the lowest number if `names` differ only in a number, and those are consecutive."""
    start, suffix_size = _measure_prefix(names), _measure_prefix([x[::-1] for x in names])
    texts = [name[start : len(name) - suffix_size] for name in names]
    if not all(text.isdecimal() and len(text) <= _MAX_DIGIT_COUNT for text in texts):
        return None
    numbers = set(map(int, texts))
    return min(numbers) if len(names) == len(numbers) == max(numbers) - min(numbers) + 1 else None
