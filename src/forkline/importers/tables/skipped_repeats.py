"""The numbers of a table's repeat column for which a test has no row.

Shards and files may number their repeats from different starts, so a number that other tests have
is not enough to show a lost row.
"""

import numpy as np

from forkline.importers.tables.coded_columns import (
    Array,
    count_keys,
    group_rows,
    hash_groups,
    mark_changes,
    sort_rows,
)

# A column with more numbers for each attempt of the most repeated test numbers rows, not repeats.
_MAX_NUMBERS_PER_ATTEMPT = 4
# In a file or worker with fewer tests, all of them may lack the first number by chance.
_MIN_SHARD_TEST_COUNT = 10


def _compute_group_minimums(values: Array, *keys: Array) -> Array:
    """Return, for each row, the lowest of `values` among the rows with the same `keys`."""
    groups, firsts = group_rows(*keys)
    np.minimum.at(minimums := values[firsts], groups, values)
    return minimums[groups]


def count_skipped_repeats(tests: Array, ranks: Array, workers: Array, files: Array) -> Array | None:
    """Return how many numbers have no row just before each attempt, or None if there is none.

    Each array has an element for each attempt. The numbers after a test's last row stay a short
    list, because further attempts may be retries.
    """
    ranks = np.unique(ranks, return_inverse=True)[1]
    # Either each worker numbers its own attempts, or the numbers of a test run across workers.
    has_own_numbers = count_keys(tests, ranks) < len(ranks)
    lists, first_rows = group_rows(*((workers, tests) if has_own_numbers else (tests,)))
    number_count, max_length = int(ranks.max()) + 1, np.bincount(lists).max()
    if number_count > min(_MAX_NUMBERS_PER_ATTEMPT * max_length, len(ranks) / 2):
        return None
    if np.array_equal(np.unique(np.bincount(tests)[1:]), [1, number_count]):
        return None  # The numbers may name sandboxes that have shared and private tests.
    patterns = np.unique(hash_groups(lists, ranks, len(first_rows)), return_inverse=True)[1]
    if count_keys(patterns[lists], ranks) == number_count:
        return None  # Any two tests have the same numbers, or none in common.

    shards, _ = group_rows(files, workers)
    test_counts = np.bincount(shards[group_rows(shards, tests)[1]])
    shards = (shards + 1) * (test_counts[shards] >= _MIN_SHARD_TEST_COUNT)
    # A list starts where the others do that share a number with it in the same file and worker.
    # But it spans no more numbers than some list does: 1 to 4 lacks nothing beside 0 to 3.
    firsts, lasts = (sign * _compute_group_minimums(sign * ranks, lists) for sign in (1, -1))
    starts = _compute_group_minimums(_compute_group_minimums(firsts, shards, ranks), lists)
    starts = np.maximum(starts, lasts - (lasts - firsts).max())
    order, counts = sort_rows(lists, ranks), np.empty(len(ranks), np.int64)
    expected = np.where(mark_changes(lists[order]), starts[order], np.roll(ranks[order], 1) + 1)
    counts[order] = np.maximum(0, ranks[order] - expected)
    return counts if counts.any() else None
