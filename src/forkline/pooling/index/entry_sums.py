"""The kept sums of one metric's entries by test, and by record."""

import abc
from typing import Any, NamedTuple

import numpy as np

from forkline.compiled.intrinsics import compile_kernel, prefetch
from forkline.compiled.kernel_helpers import compile_inline_helper
from forkline.pooling.index import cell_access as access
from forkline.pooling.index.cell_access import (
    ATTEMPT_COUNT,
    NULL_WEIGHT,
    SCORE_WEIGHT,
    TERM_COUNT,
    FixedPoint,
)
from forkline.pooling.index.entries import Entries, sort_rows
from forkline.pooling.index.kept_tables import Changes, KeptTable, TableRequest
from forkline.pooling.index.score_index import KEY_COUNT, SCORED_TEST_COUNT, TOTAL_COUNT
from forkline.pooling.numerics.arrays import Array, GrowingArray, allocate_empty, allocate_zeros

# Rows of `KeySums.sums`, after the sums of the first four columns of an entry.
LOWEST_SCORE, HIGHEST_SCORE = 4, 5
# Columns of `RepeatTable.convert_counts`. The third counts only in lists that have a score, and the
# fourth has the slots if all lists were complete.
SLOT_COUNT, OMITTED_COUNT, SCORED_OMITTED_COUNT, FULL_SLOT_COUNT, SHORTEST_LIST = range(5)
# Columns of a `KeySumTable`, after the terms. A worker is a trial in one group.
_ATTEMPT_COUNT, _SCORED_WORKER_COUNT, _WORKER_COUNT, _LOWEST = range(TERM_COUNT, TERM_COUNT + 4)
_NEGATED_HIGHEST = _LOWEST + 2
_LIST_COUNT = SHORTEST_LIST + 2  # of a `RepeatTable`


class _KeyTable(KeptTable):
    """A row of integers for each key.

    A minimum takes two columns: its value, and the number of entries that have it. If the
    last of those is subtracted, the key's row is summed again.
    """

    column_count: int
    minimum_columns: tuple[int, ...]
    presence_column: int  # positive if the minima exist

    def __init__(self, scale: FixedPoint) -> None:
        super().__init__()
        self._scale, self._rows = scale, GrowingArray(np.int64, self.column_count)

    @property
    def nbytes(self) -> int:
        return self._rows.size_bytes

    @abc.abstractmethod
    def _add_rows(
        self, entries: Entries, rows: Array, labels: Array, sign: int, sums: Array
    ) -> None:
        """Add `sign` times the entries of `rows` to `sums`."""

    def apply_changes(self, request: TableRequest[Any], changes: Changes) -> None:
        entries, labels = request.entries, request.labels
        sums = self._rows.pad_to(entries.log.key_count)
        for step in self.list_steps(request, changes):
            self._add_rows(*step, sums)
        if not len(changes.removed):
            return
        is_stale, columns = np.zeros(len(sums), np.bool_), np.array(self.minimum_columns)
        old_reader = entries._replace(state=self.state).get_reader()
        if _mark_stale_keys(
            old_reader, changes.removed, sums, self.presence_column, columns, is_stale
        ):
            rows, new_sums = np.flatnonzero(labels >= 0), allocate_zeros(sums.shape, np.int64)
            rows = rows[entries.sum_key_values(rows, is_stale, needs_value=False) > 0]
            self._add_rows(entries, *sort_rows(rows, labels[rows]), 1, new_sums)
            sums[is_stale] = new_sums[is_stale]


class KeySums(NamedTuple):
    """Arrays with a column for each key."""

    sums: Array
    worker_counts: Array  # of those with a score, and of those with a score or a missing one
    scale: FixedPoint  # that they were summed in

    @property
    def nbytes(self) -> int:
        return self.sums.nbytes + self.worker_counts.nbytes


class KeySumTable(_KeyTable):
    """Each key's sum of entries, workers and extreme scores. A label is one worker's records."""

    has_joint_labels = True
    column_count, presence_column = _NEGATED_HIGHEST + 2, SCORE_WEIGHT
    minimum_columns = _LOWEST, _NEGATED_HIGHEST

    def _add_rows(
        self, entries: Entries, rows: Array, labels: Array, sign: int, sums: Array
    ) -> None:
        output = (
            sums,
            allocate_zeros((len(sums), 2), np.int32),
            np.zeros((self.column_count, entries.log.max_key_count), np.int64),
        )
        _sum_by_key(entries.get_reader(), (rows, labels), self._scale, sign, output)

    def convert_sums(self, entries: Entries, key_count: int) -> KeySums:
        """Return a copy for the first `key_count` keys."""
        sums = allocate_empty((HIGHEST_SCORE + 1, key_count), float)
        result = KeySums(sums, allocate_empty((2, key_count), np.int32), self._scale)
        _convert_key_sums(entries.get_reader(), self._rows.values, result)
        return result


class RepeatTable(_KeyTable):
    """Describes each key's lists of repeats in the reported records, without a repeat limit."""

    column_count, presence_column, minimum_columns = _LIST_COUNT + 1, _LIST_COUNT, (SHORTEST_LIST,)

    def _add_rows(
        self, entries: Entries, rows: Array, labels: Array, sign: int, sums: Array
    ) -> None:
        _count_repeats(entries.get_reader(), rows, self._scale.one, sign, sums)

    def convert_counts(self, key_count: int) -> Array:
        """Return a copy for the first `key_count` keys. SHORTEST_LIST is inf without a list."""
        rows = self._rows.values[:key_count]
        lengths = np.where(rows[:, _LIST_COUNT], rows[:, SHORTEST_LIST], np.inf)
        return np.column_stack([rows[:, :SHORTEST_LIST] / self._scale.one, lengths])


class RecordSumTable(KeptTable):
    """By row, the answer to a `RecordSumsQuery` that has `scaling`: lowest, unit and sum scale.

    With a sum scale of 0, it has only the counts.
    """

    removal_cost = 0

    def __init__(self, scaling: tuple[float, float, float]) -> None:
        super().__init__()
        self._scaling, self.sums = scaling, GrowingArray(np.int64, 4 if scaling[2] else 2)

    @property
    def nbytes(self) -> int:
        return self.sums.size_bytes

    def apply_changes(self, request: TableRequest[Any], changes: Changes) -> None:
        sums = self.sums.pad_to(max(self.sums.length, len(request.labels)))
        _sum_by_record(request.entries.get_reader(), changes.added, self._scaling, sums)


@compile_inline_helper
def _merge_minima(minimum: Any, count: Any, value: Any, value_count: Any) -> Any:
    """A negative `value_count` subtracts. All additions to a table precede its subtractions."""
    is_new = (value_count > 0) & ((count == 0) | (value < minimum))
    count += value_count if value == minimum else 0
    return value if is_new else minimum, value_count if is_new else count


@compile_kernel
def _mark_stale_keys(
    reader: Any, rows: Any, sums: Any, presence_column: int, columns: Any, is_stale: Any
) -> bool:
    """Mark the keys of `rows` that have lost a minimum, and return whether there are any."""
    has_stale_key = False
    for row in rows:
        is_placeholder = reader.codes[row] & access.KIND_MASK >= access.PLACEHOLDER
        if is_placeholder and not reader.rule.has_null_score:  # It had no score.
            continue
        for key in reader.keys[: access.load_keys(reader, row, 0)]:
            for column in columns:
                if sums[key, presence_column] and not sums[key, column + 1]:
                    is_stale[key] = has_stale_key = True
    return has_stale_key


@compile_kernel
def _sum_by_key(reader: Any, order: Any, scale: Any, sign: int, output: Any) -> None:
    """`marks` has, for both counts of each key, one more than the last label that is in it.

    Consecutive records with the same common keys first add those in the columns of `pending`.
    """
    (rows, labels), (sums, marks, pending), terms = order, output, reader.terms
    for index in range(len(rows)):
        access.prefetch_records(reader, rows, index, True)
        count, label = access.load_terms(reader, rows[index], scale, 1, 0), labels[index]
        common_count, is_continued = access.find_common_keys(reader, rows, index, len(rows))
        for key in reader.keys[common_count:count]:
            prefetch(sums, key * sums.shape[1])
            prefetch(sums, (key + 1) * sums.shape[1] - 1)
        for term in range(TERM_COUNT):
            for i in range(count):
                pending[term, i] += terms[term, i]
        for i in range(count):
            pending[_ATTEMPT_COUNT, i] += int(reader.columns[ATTEMPT_COUNT, i] * scale.one)
            pending[_SCORED_WORKER_COUNT, i] += terms[SCORE_WEIGHT, i] != 0
            pending[_WORKER_COUNT, i] += terms[SCORE_WEIGHT, i] | terms[NULL_WEIGHT, i] != 0
        for column, factor in ((_LOWEST, 1.0), (_NEGATED_HIGHEST, -1.0)):
            minima, counts = pending[column], pending[column + 1]
            for i in range(count):
                value = access.order_float(factor * reader.columns[access.SCORE, i] + 0.0)
                value_count = np.int64(terms[SCORE_WEIGHT, i] != 0)
                minima[i], counts[i] = _merge_minima(minima[i], counts[i], value, value_count)
        for i in range(count * (label in (labels[index - 1], labels[index + 1 - len(rows)]))):
            key, weight = reader.keys[i], 0
            for column in range(2):
                weight += terms[SCORE_WEIGHT + column, i]
                if weight:
                    pending[_SCORED_WORKER_COUNT + column, i] -= marks[key, column] == label + 1
                    marks[key, column] = label + 1
        for entry in range(np.uint64(common_count * is_continued), np.uint64(count)):
            row = sums[reader.keys[entry]]
            for column in range(_LOWEST):
                row[column], pending[column, entry] = row[column] + sign * pending[column, entry], 0
            for column in (_LOWEST, _NEGATED_HIGHEST):
                row[column], row[column + 1] = _merge_minima(
                    row[column],
                    row[column + 1],
                    pending[column, entry],
                    sign * pending[column + 1, entry],
                )
                pending[column + 1, entry] = 0


@compile_kernel
def _convert_key_sums(reader: Any, rows: Any, output: Any) -> None:
    (sums, worker_counts, scale), terms, ratios = output, rows.T, reader.imputation.unplaced_ratios
    for key in range(sums.shape[1]):
        totals = access.convert_terms(terms, key, scale, True, True)
        attempt_count = rows[key, _ATTEMPT_COUNT] / scale.one
        for side, sign in enumerate((1, -1)):
            score = sign * access.restore_float(rows[key, _LOWEST + 2 * side])
            if len(ratios):
                total, weight, _ = access.add_unplaced_nulls(reader, key, (score, 1.0, 0.0))
                score = total / weight
            sums[LOWEST_SCORE + side, key] = score if totals[SCORE_WEIGHT] else 0.0
            worker_counts[side, key] = rows[key, _SCORED_WORKER_COUNT + side]
        if len(ratios):
            totals = access.add_unplaced_nulls(reader, key, totals)
            attempt_count *= 1 + ratios[key]
        sums[0, key], sums[1, key], sums[2, key] = totals
        sums[ATTEMPT_COUNT, key] = attempt_count


@compile_kernel
def _count_repeats(reader: Any, rows: Any, one: float, sign: int, sums: Any) -> None:
    for row in rows:
        (min_length, max_length), start = access.get_list_lengths(reader, row), 0
        for i in range(access.load_keys(reader, row, 0)):
            count, counts = access.get_repeat_count(reader, row, i), sums[reader.keys[i]]
            weight, length = access.get_attempt_weight(reader, row, start), max(count, min_length)
            slot_count = weight * (length - count)
            omitted = int(sign * one * weight * (max_length - length))
            for attempt in range(start, start + count):
                slot_count += access.get_attempt_weight(reader, row, attempt)
            counts[SLOT_COUNT] += int(sign * one * slot_count)
            counts[FULL_SLOT_COUNT] += int(sign * one * weight * max_length)
            counts[OMITTED_COUNT] += omitted
            counts[SCORED_OMITTED_COUNT] += omitted * access.has_any_score(
                reader, row, start, count
            )
            if weight and access.has_any_score(reader, row, start, 1):
                counts[_LIST_COUNT] += sign
                shortest = counts[SHORTEST_LIST:]
                shortest[0], shortest[1] = _merge_minima(shortest[0], shortest[1], count, sign)
            start += count


@compile_kernel
def _sum_by_record(reader: Any, rows: Any, scaling: Any, sums: Any) -> None:
    (lowest, unit, scale), columns = scaling, reader.columns
    for index, row in enumerate(rows):
        segment, code = reader.log.segments[reader.segments[row]], reader.codes[row]
        is_whole = segment[KEY_COUNT] == segment[TOTAL_COUNT] and not reader.rule.has_null_score
        if is_whole and code == access.NO_TIES and not scale:  # Its summary has the counts.
            sums[row, 0] = segment[KEY_COUNT]
            sums[row, 1] = reader.log.summaries[reader.segments[row], SCORED_TEST_COUNT]
            continue
        access.prefetch_records(reader, rows, index, True)
        test_count = scored_count = total = squares = 0
        for i in range(access.load_entries(reader, row)):
            has_score = columns[SCORE_WEIGHT, i] > 0
            residual = (columns[access.SCORE, i] - lowest) * has_score * (1 / unit)
            test_count += has_score | (columns[NULL_WEIGHT, i] > 0)
            scored_count += has_score
            total += int(np.rint(residual * scale))
            squares += int(np.rint(residual * residual * scale))
        for column, value in enumerate((test_count, scored_count, total, squares)):
            if column < sums.shape[1]:
                sums[row, column] = value


@compile_kernel
def gather_rows(table: Any, rows: Any, columns: Any) -> None:
    """Copy the columns of the `rows` of `table` to the rows of `columns`."""
    for index, row in enumerate(rows):
        for column in range(len(columns)):
            columns[column, index] = table[np.uint64(row), column]
