"""Answers the queries of `copy_hypotheses.py` for one partition."""

from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.index import cell_access as access
from forkline.pooling.index.arrays import Array, allocate_zeros
from forkline.pooling.index.selected_scores import SelectedScores
from forkline.pooling.undeclared.bound_queries import (
    NO_HOLDER_COUNT,
    MinHoldersQuery,
    NewScoresQuery,
)

# Scores that differ only in this many last bits differ by rounding, and hash alike.
_ROUNDED_BITS = 16
_GOLDEN_RATIO = np.uint64(0x9E3779B97F4A7C15)  # for Fibonacci hashing


def count_min_holders(scores: SelectedScores, query: MinHoldersQuery) -> Array:
    """Return this partition's answer to `query`."""
    table = scores.get_table(query.sample.metric, query.sample.grouping)
    entries, holder_counts = table.entries, table.holders[:, access.WORKER_COUNT].copy()
    counts = np.full((2, scores.record_count), NO_HOLDER_COUNT, np.int32)
    lowest_count = int(holder_counts.min(initial=NO_HOLDER_COUNT, where=table.is_held))
    order = entries.sort_by_segment(query.sample.grouping.positions)
    columns = table.means, holder_counts, lowest_count
    _count_min_holders(entries.get_arguments(), order, columns, counts)
    return counts


def count_new_scores(scores: SelectedScores, query: NewScoresQuery) -> Array:
    """Return this partition's answer to `query`."""
    entries = scores.get_entries(query.metric, query.order.selection)
    order = np.array(query.order.positions), np.array(query.order.groups)
    filters = allocate_zeros((scores.key_count, 3), np.int64)
    counts = np.zeros(scores.record_count, np.int64)
    _count_new_scores(entries.get_arguments(), order, filters, counts)
    return counts


@compile_kernel
def _count_min_holders(entries: Any, positions: Any, columns: Any, counts: Any) -> None:
    means, holder_counts, lowest_count = columns
    for position in positions:
        keys, values = access.load_scores(entries, position)
        matching = differing = np.int32(NO_HOLDER_COUNT)
        # The new keys of a record come last, and are usually private.
        for i in range(len(keys) - 1, -1, -1):  # branch-free, but for the exit
            key, value = keys[np.uint64(i)], values[np.uint64(i)]
            count = holder_counts[key]
            is_match = (count == 1) | access.is_at_mean(value, means[key])
            matching = min(matching, count if is_match else matching)
            differing = min(differing, differing if is_match else count)
            if (count == 1) | (differing == lowest_count):
                break
        counts[0, position], counts[1, position] = matching, differing


@compile_kernel
def _count_new_scores(entries: Any, order: Any, filters: Any, counts: Any) -> None:
    """Each test has a Bloom filter of its scores. A false positive only adds a hypothesis.

    The columns of `filters` are the filter of the lower ranks, that of all, and the latest rank.
    """
    positions, ranks = order
    for index in range(len(positions)):
        access.prefetch_records(entries, positions, index)
        keys, values = access.load_scores(entries, positions[index])
        value_bits = values.view(np.int64)
        for i in range(len(keys)):
            row = filters[keys[i]]
            if row[2] != ranks[index]:
                row[0], row[2] = row[1], ranks[index]
            rounded = (value_bits[i] * (values[i] != 0) + 2**_ROUNDED_BITS // 2) >> _ROUNDED_BITS
            bit = 1 << np.int64(np.uint64(rounded) * _GOLDEN_RATIO >> np.uint64(58))
            counts[positions[index]] += (row[0] & bit) == 0
            row[1] |= bit
