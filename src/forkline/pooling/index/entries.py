"""The entries of one metric in one partition, and their sums by test and by record.

`cell_access.py` defines an entry. Entries are computed from the log when they are read.
"""

import math
from dataclasses import dataclass
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.compiled.kernel_helpers import compile_inline_helper
from forkline.pooling.index import cell_access as access
from forkline.pooling.index.arrays import Array, allocate_empty, allocate_zeros
from forkline.pooling.index.cell_access import ATTEMPT_COUNT, NULL_WEIGHT, SCORE_WEIGHT, TOTAL
from forkline.pooling.index.score_index import KEY_COUNT, ScoreLog
from forkline.pooling.scores.score_queries import RECORD_SUM_SCALE, ScoreSelection
from forkline.records.record_limits import MAX_REPEATS

# Columns of `Entries.sum_by_test`, after the sums of the first four columns of an entry.
LOWEST_SCORE, HIGHEST_SCORE = 4, 5
# Columns of `Entries.count_repeats`. The third counts only in lists that have a score.
SLOT_COUNT, OMITTED_COUNT, SCORED_OMITTED_COUNT, SHORTEST_LIST = range(4)


@dataclass(frozen=True, eq=False)
class Entries:
    """The scores of `log` that count under `selection`."""

    log: ScoreLog
    selection: ScoreSelection
    records: Array  # by position; `cell_access.py` names the columns of this and of `key_factors`
    # Of each attempt of a record with a TIES_START: the attempts that count in its slot, or 0 if it
    # is not one of them.
    tie_counts: Array
    key_factors: Array  # empty if all are 0
    max_key_count: int  # of a record

    @property
    def nbytes(self) -> int:
        return self.records.nbytes + self.key_factors.nbytes

    def get_arguments(self, min_buffer_size: int = 0) -> tuple[Any, ...]:
        """Return the `entries` argument of kernels, with new buffers."""
        selection, size = self.selection, max(min_buffer_size, self.max_key_count) + 1
        scores = selection.null_score, selection.imputed_score
        rule = (
            float(selection.repeat_limit),
            *(math.nan if score is None else float(score) for score in scores),
            float(not selection.is_indicator),
        )
        rows = np.empty((self.max_key_count, access.ENTRY_SIZE))
        buffers = np.empty(size, np.uint32), rows, *allocate_empty((2, size), float)
        return self.log.arrays, self.records, self.tie_counts, self.key_factors, rule, buffers

    def count_entries(self, positions: Array) -> int:
        """Return the number of entries of the records at `positions`."""
        return int(self.log.segments[self.records[positions, access.SEGMENT], KEY_COUNT].sum())

    def sum_by_test(self, positions: Array) -> Array:
        """Return each key's sum of entries, and its extreme scores, in the given records."""
        sums = allocate_zeros((len(self.log.key_words), HIGHEST_SCORE + 1), float)
        _sum_by_test(self.get_arguments(), positions.astype(np.int32), sums)
        return sums

    def sum_key_values(self, positions: Array, values: Array) -> Array:
        """Return each record's sum of the integer `values` of the keys on which it has a score."""
        sums, order = np.zeros(len(self.records), np.int64), self.sort_by_segment(positions)
        _sum_key_values(self.get_arguments(), order, values, sums)
        return sums

    def sum_scores(self, lowest: float, unit: float) -> Array:
        """Return this partition's answer to a `RecordSumsQuery`."""
        sums = np.zeros((4, len(self.records)), np.int64)
        _sum_scores(self.get_arguments(), float(lowest), float(unit), sums)
        return sums

    def count_repeats(self) -> Array:
        """Describe each key's lists of repeats in the reported records, without a repeat limit."""
        counts = allocate_zeros((len(self.log.key_words), SHORTEST_LIST + 1), float)
        counts[:, SHORTEST_LIST] = MAX_REPEATS
        _count_repeats(self.get_arguments(), counts)
        return counts

    def sort_by_segment(self, positions: Array) -> Array:
        """Return `positions` in the order of the log, which is fastest to read."""
        order: Array = positions[np.argsort(self.records[positions, access.SEGMENT])]
        return order


@compile_inline_helper
def _add_score(test: Any, score: float, total: float, weight: float) -> None:
    is_first = test[SCORE_WEIGHT] == 0
    test[LOWEST_SCORE] = score if is_first else min(score, test[LOWEST_SCORE])
    test[HIGHEST_SCORE] = score if is_first else max(score, test[HIGHEST_SCORE])
    test[TOTAL], test[SCORE_WEIGHT] = test[TOTAL] + total, test[SCORE_WEIGHT] + weight


@compile_kernel
def _sum_by_test(entries: Any, positions: Any, sums: Any) -> None:
    for index in range(len(positions)):
        access.prefetch_records(entries, positions, index)
        if access.is_plain(entries, positions[index]):
            keys, scores = access.load_plain_scores(entries, positions[index])
            for i in range(len(keys)):
                sums[keys[i], ATTEMPT_COUNT] += 1
                if np.isnan(scores[i]):
                    sums[keys[i], NULL_WEIGHT] += 1
                else:
                    _add_score(sums[keys[i]], scores[i], scores[i], 1.0)
            continue
        keys, rows = access.load_entries(entries, positions[index])
        for i in range(len(keys)):
            test, total, weight = sums[keys[i]], rows[i, TOTAL], rows[i, SCORE_WEIGHT]
            test[NULL_WEIGHT] += rows[i, NULL_WEIGHT]
            test[ATTEMPT_COUNT] += rows[i, ATTEMPT_COUNT]
            if weight:
                _add_score(test, total / weight, total, weight)


@compile_kernel
def _sum_key_values(entries: Any, positions: Any, values: Any, sums: Any) -> None:
    for position in positions:
        total = 0
        for key in access.load_scores(entries, position)[0]:
            total += values[key]
        sums[position] = total


@compile_kernel
def _sum_scores(entries: Any, lowest: float, unit: float, sums: Any) -> None:
    for record in range(sums.shape[1]):
        keys, rows = access.load_entries(entries, record)
        for row in rows[: len(keys)]:
            sums[0, record] += row[SCORE_WEIGHT] + row[NULL_WEIGHT] > 0
            if row[SCORE_WEIGHT]:
                residual = (row[TOTAL] / row[SCORE_WEIGHT] - lowest) / unit
                sums[1, record] += 1
                sums[2, record] += round(residual * RECORD_SUM_SCALE)
                sums[3, record] += round(residual * residual * RECORD_SUM_SCALE)


@compile_kernel
def _count_repeats(entries: Any, counts: Any) -> None:
    records = entries[1]
    for record in range(len(records)):
        keys, start = access.load_keys(entries, record), 0
        for i in range(len(keys) if records[record, access.KIND] < access.PLACEHOLDER else 0):
            count, row = access.get_repeat_count(entries, record, i), counts[keys[i]]
            for attempt in range(start, start + count):
                row[SLOT_COUNT] += access.get_attempt_weight(entries, record, attempt)
            weight = access.get_attempt_weight(entries, record, start)
            length = max(count, records[record, access.MIN_COUNT])
            row[SLOT_COUNT] += weight * (length - count)
            omitted = weight * (records[record, access.EXPECTED_COUNT] - length)
            row[OMITTED_COUNT] += omitted
            row[SCORED_OMITTED_COUNT] += omitted * access.has_any_score(
                entries, record, start, count
            )
            if weight and access.has_any_score(entries, record, start, 1):
                row[SHORTEST_LIST] = min(row[SHORTEST_LIST], count)
            start += count
