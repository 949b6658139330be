"""Finds whether trials are numbered, and the gaps that lost ones leave in their numbers.

A trial is named before any score is seen. A worker ID may be given to the survivors afterwards.
"""

import math
import string
from collections.abc import Sequence

import numpy as np

from forkline.gates.size_distribution import MIN_WHOLE_SHARE
from forkline.pooling.queries.evidence_queries import RecordColumns

_MAX_DIGIT_COUNT = 15  # so that a number is exact in JSON
# Sparser numbers are taken for arbitrary ones, such as random seeds.
_MIN_NUMBER_DENSITY = 0.25


def list_own_trial_names(columns: RecordColumns) -> list[str]:
    """Return the trials if workers have their own and differ in their tests, and otherwise none."""
    trials, workers = columns.trial_indexes, columns.worker_indexes
    if trials.min() < 0 or not (np.ptp(trials) and np.ptp(columns.test_set_indexes)):
        return []
    if trials.max() + 1 < MIN_WHOLE_SHARE * (workers.max() + 1):  # A few may be copies or retries.
        return []
    return list(columns.trial_names[np.unique(trials)])


def count_repeat_names(columns: RecordColumns) -> int:
    """Return the number of distinct trials without their worker, as `seed=7` of `w1/seed=7`."""
    indexes = np.unique(columns.trial_indexes)
    return len({name.rpartition("/")[2] for name in columns.trial_names[indexes[indexes >= 0]]})


def _measure_prefix(names: Sequence[str]) -> int:
    """Return the length of the common prefix of `names`, without its last digits."""
    first, last = min(names), max(names)
    size = next((n for n, x in enumerate(first) if x != last[n]), len(first))
    return len(first[:size].rstrip(string.digits))


def parse_numbers(names: Sequence[str]) -> set[int]:
    """Return a number for each of `names` if they differ only in that, and otherwise none."""
    if not names:
        return set()
    start, suffix_size = _measure_prefix(names), _measure_prefix([x[::-1] for x in names])
    texts = [name[start : len(name) - suffix_size] for name in names]
    if not all(text.isdecimal() and len(text) <= _MAX_DIGIT_COUNT for text in texts):
        return set()
    numbers = set(map(int, texts))
    return numbers if len(numbers) == len(names) else set()


def find_first_number(numbers: set[int]) -> int | None:
    """Return the lowest of `numbers` if they are consecutive."""
    return min(numbers) if numbers and len(numbers) == max(numbers) - min(numbers) + 1 else None


def count_absent_numbers(numbers: set[int]) -> int:
    """Return how many numbers an evenly spaced sequence lacks between the ends of `numbers`."""
    if len(numbers) < 2:
        return 0
    first = min(numbers)
    count = (max(numbers) - first) // math.gcd(*(x - first for x in numbers)) + 1
    return count - len(numbers) if len(numbers) >= _MIN_NUMBER_DENSITY * count else 0
