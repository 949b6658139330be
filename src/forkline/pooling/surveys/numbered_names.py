"""Finds whether trials are numbered without a gap, which a lost one would leave.

A trial is named before any score is seen. A worker ID may be given to the survivors afterwards.
"""

import string
from collections.abc import Sequence

import numpy as np

from forkline.gates.size_distribution import MIN_WHOLE_SHARE
from forkline.pooling.queries.evidence_queries import RecordColumns

_MAX_DIGIT_COUNT = 15  # so that a number is exact in JSON


def find_first_trial_number(columns: RecordColumns) -> int | None:
    """Return `SurveySummary.first_trial_number`. Only sampled trials need it."""
    trials, workers = columns.trial_indexes, columns.worker_indexes
    if trials.min() < 0 or not (np.ptp(trials) and np.ptp(columns.test_set_indexes)):
        return None
    if trials.max() + 1 < MIN_WHOLE_SHARE * (workers.max() + 1):  # A few may be copies or retries.
        return None
    return find_first_number(list(columns.trial_names[np.unique(trials)]))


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
