"""Answers the queries of `copy_hypotheses.py` for one partition."""

from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.answers.grouped_scores import get_table
from forkline.pooling.answers.selected_scores import SelectedScores
from forkline.pooling.index import cell_access as access
from forkline.pooling.index.score_index import COMMON_COUNT, COMMON_START
from forkline.pooling.numerics.arrays import Array, allocate_zeros
from forkline.pooling.queries.bound_queries import (
    NO_HOLDER_COUNT,
    MinHoldersQuery,
    NewScoresQuery,
)

# Scores that differ only in this many last bits differ by rounding, and hash alike.
_ROUNDED_BITS = 16
_GOLDEN_RATIO = np.uint64(0x9E3779B97F4A7C15)  # for Fibonacci hashing


def count_min_holders(scores: SelectedScores, query: MinHoldersQuery) -> Array:
    """Return this partition's answer to `query`."""
    table = get_table(scores, query.sample.metric, query.sample.grouping)
    counts = np.full((2, scores.record_count), NO_HOLDER_COUNT, np.int32)
    columns = table.averages.means, table.worker_counts
    order = table.groups.rows, scores.row_positions
    _count_min_holders(table.entries.get_reader(), order, columns, counts)
    return counts


def count_new_scores(scores: SelectedScores, query: NewScoresQuery) -> Array:
    """Return this partition's answer to `query`."""
    entries = scores.get_entries(query.metric, query.order.selection)
    positions = query.order.positions
    order = scores.rows[positions], np.array(positions), np.array(query.order.groups)
    filters = allocate_zeros((scores.key_count, 3), np.int64)
    counts = np.zeros(scores.record_count, np.int64)
    _count_new_scores(entries.get_reader(), order, filters, counts)
    return counts


@compile_kernel
def _count_min_holders(reader: Any, order: Any, columns: Any, counts: Any) -> None:
    """Reads the common keys of a record only if they can lower what its rare keys give."""
    (rows, row_positions), (means, holder_counts) = order, columns
    common_start, min_common_count = -1, NO_HOLDER_COUNT
    for index, row in enumerate(rows):
        access.prefetch_records(reader, rows, index, False)
        segment = reader.log.segments[reader.segments[row]]
        if segment[COMMON_START] != common_start:
            common_start, min_common_count = segment[COMMON_START], NO_HOLDER_COUNT
            for i in range(segment[COMMON_COUNT]):
                count = holder_counts[reader.log.keys[np.uint64(common_start + i)]]
                min_common_count = min(min_common_count, count if count else NO_HOLDER_COUNT)
        matching = differing = NO_HOLDER_COUNT
        for first in (segment[COMMON_COUNT], 0):
            for i in range(access.load_scores(reader, row, first)):
                key, has_score = reader.keys[i], reader.columns[access.WEIGHT, i] > 0
                count = holder_counts[key] | NO_HOLDER_COUNT * (not has_score)
                is_match = (count == 1) | access.is_at_mean(
                    reader.columns[access.VALUE, i], means[key]
                )
                matching = min(matching, count | NO_HOLDER_COUNT * (not is_match))
                differing = min(differing, count | NO_HOLDER_COUNT * is_match)
            if matching == 1 or differing <= min_common_count > 1:
                break
        counts[0, row_positions[row]], counts[1, row_positions[row]] = matching, differing


@compile_kernel
def _count_new_scores(reader: Any, order: Any, filters: Any, counts: Any) -> None:
    """Each test has a Bloom filter of its scores. A false positive only adds a hypothesis.

    The columns of `filters` are the filter of the lower ranks, that of all, and the latest rank.
    """
    (rows, positions, ranks), values = order, reader.columns[access.VALUE]
    value_bits = values.view(np.int64)
    for index in range(len(rows)):
        access.prefetch_records(reader, rows, index, True)
        for i in range(access.load_scores(reader, rows[index], 0)):
            if reader.columns[access.WEIGHT, i] == 0:
                continue
            row = filters[reader.keys[i]]
            if row[2] != ranks[index]:
                row[0], row[2] = row[1], ranks[index]
            rounded = (value_bits[i] * (values[i] != 0) + 2**_ROUNDED_BITS // 2) >> _ROUNDED_BITS
            bit = 1 << np.int64(np.uint64(rounded) * _GOLDEN_RATIO >> np.uint64(58))
            counts[positions[index]] += (row[0] & bit) == 0
            row[1] |= bit
