"""The entries of one metric in one partition, which are computed from the log when they are read.

`cell_access.py` defines an entry. Arrays by record are indexed by its row in the `RunIndex`, which
is the same in every snapshot.
"""

import math
from typing import Any, NamedTuple

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.index import cell_access as access
from forkline.pooling.index import score_index
from forkline.pooling.index.cell_access import EntryReader, FixedPoint, Imputation, LogArrays, Rule
from forkline.pooling.index.score_index import COMMON_COUNT, COMMON_START, KEY_COUNT, ScoreLog
from forkline.pooling.numerics.arrays import Array, GrowingArray, allocate_empty

NO_KEY_FACTORS = np.empty((0, 2))
NO_IMPUTATION = Imputation(1.0, 0.0, 0.0, np.empty(0))
_MIN_MAGNITUDE = 2.0**-960  # the unit of its fixed point must be a normal float
# The bits of a sum that are reserved for its number of slots, and the exponent of its magnitude,
# grow in steps, because a table is rebuilt if either changes. With 20 bits, a score is exact unless
# it is below 2**-24 of the largest.
_EXPONENT_STEP = 8
_COUNT_BITS = 12, *range(20, 60, 4)


class LatestLog:
    """The log of an index's newest snapshot. Older ones need it to subtract records they lack."""

    def update_log(self, log: ScoreLog) -> None:
        self.arrays = LogArrays(*(getattr(log, name) for name in LogArrays._fields))
        self.key_count, self.max_key_count = len(log.test_ids), log.max_key_count


class EntryState(NamedTuple):
    """With a `Rule` and the index's append-only arrays, these determine every entry."""

    segments: Array
    codes: Array
    key_factors: Array


class Entries(NamedTuple):
    """The scores of one snapshot that count under one `ScoreSelection`. See `EntryReader`."""

    log: LatestLog
    summaries: Array  # of `MetricRows`
    state: EntryState
    tie_counts: GrowingArray
    rule: Rule
    imputation: Imputation = NO_IMPUTATION

    @property
    def nbytes(self) -> int:
        return self.state.codes.nbytes + 2 * self.state.key_factors.nbytes

    def get_reader(self, min_buffer_size: int = 0) -> EntryReader:
        """Return the argument of one kernel call."""
        record_size = self.log.max_key_count
        size = max(min_buffer_size, record_size) + 1
        return EntryReader(
            self.log.arrays,
            self.state.segments,
            self.state.codes,
            self.tie_counts.storage,
            self.state.key_factors,
            self.rule,
            self.imputation,
            np.empty(size, np.uint32),
            allocate_empty((access.COLUMN_COUNT, size), float),
            np.empty((access.TERM_COUNT, record_size), np.int64),
        )

    def choose_scale(self, rows: Array) -> FixedPoint:
        """Return a fixed point for sums over `rows`. It is the same in every partition."""
        magnitude, slot_count = _measure_rows(self.summaries, rows, self.rule.max_list_length)
        magnitude = max(_MIN_MAGNITUDE, max(magnitude, abs(self.rule.null_score)) or 1.0)
        count_bits = next(bits for bits in _COUNT_BITS if slot_count < 2**bits)
        exponent = math.frexp(math.nextafter(magnitude, 0))[1]
        return FixedPoint(2.0 ** (62 - count_bits), 2.0 ** (exponent + -exponent % _EXPONENT_STEP))

    def sum_key_values(self, rows: Array, values: Array, needs_value: bool = True) -> Array:
        """Return, for each of `rows`, the sum of the non-negative integer `values` of its keys.

        With `needs_value`, only the keys count on which it has a score or an imputed one.
        """
        sums = np.zeros(len(rows), np.int64)
        if values.any():
            _sum_key_values(self.get_reader(), rows, values.astype(np.int64), needs_value, sums)
        return sums


def sort_rows(rows: Array, labels: Array) -> tuple[Array, Array]:
    """Return `rows` ordered by their `labels`, and those labels."""
    pairs = labels.astype(np.int64) << 32 | rows
    pairs.sort()
    return pairs & (2**32 - 1), pairs >> 32


@compile_kernel
def _measure_rows(summaries: Any, rows: Any, full_length: int) -> tuple[float, int]:
    """Return the largest magnitude of a score of `rows`, and the most slots of a test."""
    magnitude, slot_count = 0.0, 0
    for row in rows:
        magnitude = max(magnitude, max(-summaries[row].lowest, summaries[row].highest))
        slot_count += max(full_length, summaries[row].list_length)
    return magnitude, slot_count


@compile_kernel
def _sum_key_values(reader: Any, rows: Any, values: Any, needs_value: bool, sums: Any) -> None:
    """Reads a record's scores only if they matter, and a repeated list of common keys once."""
    log, common_start, common_sum = reader.log, -1, 0
    has_null_values = reader.rule.has_null_score or reader.imputation.null_factor > 0
    for index, row in enumerate(rows):
        access.prefetch_records(reader, rows, index, False)
        segment, code = log.segments[reader.segments[row]], reader.codes[row]
        if segment[COMMON_START] != common_start:
            common_start, common_sum = segment[COMMON_START], 0
            for i in range(segment[COMMON_COUNT]):
                common_sum += values[log.keys[np.uint64(common_start + i)]]
        total = common_sum
        for i in range(segment[KEY_COUNT] - segment[COMMON_COUNT]):
            total += values[log.keys[np.uint64(segment[score_index.RARE_START] + i)]]
        flags = code & (2**access.TIES_SHIFT - 1)
        if total and needs_value and not (has_null_values and flags <= access.PLACEHOLDER < code):
            total, first = 0, 0 if common_sum else segment[COMMON_COUNT]
            for i in range(access.load_scores(reader, row, first)):
                total += values[reader.keys[i]] * (reader.columns[access.WEIGHT, i] > 0)
        sums[index] = total
