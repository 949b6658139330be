"""The cells of one metric in one partition: the sums of its entries by group and test.

A cell keeps the weight of its missing scores, so one table serves every imputed score.
"""

from typing import Any, NamedTuple

import numpy as np

from forkline.compiled.intrinsics import compile_kernel, prefetch
from forkline.compiled.kernel_helpers import compile_inline_helper
from forkline.pooling.index import cell_access as access
from forkline.pooling.index.cell_access import (
    NULL_WEIGHT,
    SCORE_WEIGHT,
    TERM_COUNT,
    CellReader,
    FixedPoint,
)
from forkline.pooling.index.entries import Entries
from forkline.pooling.index.kept_tables import Changes, KeptTable, TableRequest
from forkline.pooling.index.score_index import COMMON_COUNT, KEY_COUNT
from forkline.pooling.numerics.arrays import Array, allocate_empty, allocate_zeros

SLICED_CELL_BYTES = 28
# A group's cells are from its start to its end, and may grow up to its limit.
_START, _END, _LIMIT = range(3)
_GROWTH_FACTOR = 1.25
_NO_SUMS, _NO_TERMS = np.empty((0, 3)), np.empty((TERM_COUNT, 0), np.int64)


class CellTable(KeptTable):
    """The cells that have a weight. A record's label is its group.

    A group that outgrows its limit moves to the free space after all groups. When that is used up,
    all groups move to new arrays.
    """

    def __init__(self, scale: FixedPoint) -> None:
        super().__init__()
        self._scale, self._bounds, self._used_count = scale, np.empty((3, 0), np.int64), 0
        self._arrays: tuple[Array, Array] = np.empty(0, np.uint32), _NO_TERMS  # keys and terms
        self._max_group_size, self._has_fractions = 0, False

    @property
    def nbytes(self) -> int:
        return self._bounds.nbytes + self._used_count * (4 + 8 * TERM_COUNT)

    def get_reader(self, entries: Entries, sole_rows: Array) -> CellReader:
        reader, (starts, ends, _) = entries.get_reader(self._max_group_size), self._bounds
        arrays = sole_rows, starts, ends, *self._arrays, _NO_SUMS
        return CellReader(reader, *arrays, self._scale, self._has_fractions)

    def match_labels(self, request: TableRequest[Any]) -> Array:
        """Snapshots number the groups differently, so one of its records identifies a group."""
        groups = np.full(self.label_count + 1, -1, np.int32)
        _match_groups(self.labels, request.labels, np.zeros(request.label_count, np.bool_), groups)
        return groups

    def apply_changes(self, request: TableRequest[Any], changes: Changes) -> None:
        bounds = np.zeros((3, request.label_count + 1), np.int64)
        bounds[:, changes.label_map[:-1]] = self._bounds
        self._bounds = bounds[:, :-1].copy()
        for entries, rows, groups, sign in self.list_steps(request, changes):
            reader = entries.get_reader()
            if not self._used_count:
                self._move_groups(entries, rows, groups)
            while len(rows):
                scratch = (
                    allocate_zeros((entries.log.key_count,), np.int64),
                    np.empty(len(reader.keys), np.uint64),
                    np.zeros_like(reader.terms),
                )
                table = self._arrays, self._bounds, self._used_count
                count, self._used_count, has_fractions = _add_records(
                    reader, (rows, groups), (self._scale, sign), table, scratch
                )
                self._has_fractions |= has_fractions
                if len(rows := rows[count:]):
                    self._move_groups(entries, rows, groups := groups[count:])
        self._max_group_size = int((self._bounds[_END] - self._bounds[_START]).max())

    def _move_groups(self, entries: Entries, rows: Array, groups: Array) -> None:
        """Make room for the first of `rows`, and in an empty table probably for all of them."""
        sizes = self._bounds[_END] - self._bounds[_START]
        limits = (sizes * _GROWTH_FACTOR).astype(np.int64).cumsum()
        self._used_count, record_size = int(limits[-1]), entries.log.max_key_count + 1
        free_count = 2 * (sizes.max() + 2 * record_size) + self._used_count // 4
        if not self._used_count:  # Only the pages that are written become resident.
            segments = entries.log.arrays.segments.take(entries.state.segments[rows], axis=0)
            counts = np.bincount(groups, segments[:, KEY_COUNT] - segments[:, COMMON_COUNT])
            counts[groups] += 2 * segments[:, COMMON_COUNT]  # of one record of each group
            counts = counts.clip(max=entries.log.key_count)
            free_count += counts.sum() + 2 * counts.max()
        capacity = self._used_count + int(free_count * _GROWTH_FACTOR) + 1
        arrays = (
            allocate_empty((capacity,), np.uint32),
            allocate_empty((TERM_COUNT, capacity), np.int64),
        )
        _move_all_groups(self._arrays, arrays, self._bounds, limits)
        self._arrays = arrays


class CellSlices(NamedTuple):
    """Copies of the cells of disjoint sets of keys. Each set numbers its keys from 0."""

    bounds: Array  # of each set: the start of each group, and the end of the last
    keys: Array
    sums: Array

    @property
    def nbytes(self) -> int:
        return sum(array.nbytes for array in self)

    @classmethod
    def from_cells(
        cls, cells: CellReader, key_sets: list[Array], max_counts: Array
    ) -> "CellSlices":
        """Copy the cells of `key_sets`. No key has more than its `max_counts`."""
        targets = np.full((len(max_counts), 2), -1, np.int32)
        for index, keys in enumerate(key_sets):
            targets[keys, 0], targets[keys, 1] = index, np.arange(len(keys))
        starts = np.cumsum([0, *(max_counts.take(keys).sum() for keys in key_sets)])
        bounds, size = np.empty((len(key_sets), len(cells.rows) + 1), np.int64), int(starts[-1])
        slices = cls(bounds, allocate_empty((size,), np.uint32), allocate_empty((size, 3), float))
        bounds[:, 0] = starts[:-1]
        _copy_cells(cells, targets, starts, np.empty_like(cells.entries.keys), slices)
        return slices

    def get_reader(self, entries: Entries, index: int, key_count: int) -> CellReader:
        """Return the cells of the set at `index`, which has `key_count` keys."""
        reader, bounds = entries.get_reader(key_count), self.bounds[index]
        groups = np.full(len(bounds) - 1, -1), bounds[:-1], bounds[1:]
        return CellReader(
            reader, *groups, self.keys, _NO_TERMS, self.sums, FixedPoint(1.0, 1.0), False
        )


@compile_kernel
def _match_groups(old_labels: Any, labels: Any, is_matched: Any, groups: Any) -> None:
    for row in range(min(len(old_labels), len(labels))):
        old, new = old_labels[row], labels[row]
        if old >= 0 and new >= 0 and groups[old] < 0 and not is_matched[new]:
            groups[old], is_matched[new] = new, True


@compile_inline_helper
def _move_group(source: Any, target: Any, bounds: Any, group: Any, start: Any, limit: Any) -> None:
    old_start, size = bounds[_START, group], bounds[_END, group] - bounds[_START, group]
    access.copy_values(source[0], old_start, target[0], start, size)
    for term in range(TERM_COUNT):
        access.copy_values(source[1][term], old_start, target[1][term], start, size)
    bounds[_START, group], bounds[_END, group], bounds[_LIMIT, group] = start, start + size, limit


@compile_kernel
def _move_all_groups(source: Any, target: Any, bounds: Any, limits: Any) -> None:
    for group in range(len(limits)):
        _move_group(source, target, bounds, group, limits[group - 1] if group else 0, limits[group])


@compile_inline_helper
def _remove_empty_cells(arrays: Any, bounds: Any, group: Any) -> None:
    (keys, terms), end = arrays, bounds[_END, group]
    for cell in range(end - 1, bounds[_START, group] - 1, -1):
        if terms[SCORE_WEIGHT, cell] == 0 and terms[NULL_WEIGHT, cell] == 0:
            end -= 1
            keys[cell] = keys[end]
            for term in range(TERM_COUNT):
                terms[term, cell] = terms[term, end]
    bounds[_END, group] = end


@compile_inline_helper
def _has_room(reader: Any, free_count: Any, size: Any, record_count: Any) -> Any:
    """Return whether a group of `size` cells can move after each of `record_count` records."""
    return record_count * (size + record_count * len(reader.keys)) * _GROWTH_FACTOR <= free_count


@compile_kernel
def _add_records(
    reader: Any, order: Any, scaling: Any, table: Any, scratch: Any
) -> tuple[int, int, bool]:
    """Add or subtract records until one may not fit.

    Returns their number, the used space, and whether any has a TOTAL_FRACTION.
    A key's mark, less `base`, is the index of its cell in the current group, unless it is negative.
    Consecutive records of a group with the same common keys first add those in `pending`.
    """
    (rows, groups), (arrays, bounds, used_count), (marks, indexes, pending) = order, table, scratch
    (keys, terms), (scale, sign), index, base, fraction_bits = arrays, scaling, 0, 1, 0
    while index < len(rows):
        group, end, has_empty_cell = groups[index], access.find_run_end(groups, index), False
        start, size = bounds[_START, group], bounds[_END, group] - bounds[_START, group]
        for i in range(size):
            marks[keys[np.uint64(start + i)]] = base + i
        while index < end and _has_room(reader, len(keys) - used_count, size, 1):
            access.prefetch_records(reader, rows, index, True)
            common_count, is_continued = access.find_common_keys(reader, rows, index, end)
            is_continued &= _has_room(reader, len(keys) - used_count, size, 2)
            row, first, old_size = rows[index], 0, size
            if is_continued and not reader.codes[row] & (access.IS_COMPLEX | access.HAS_TIE_LIST):
                first, common_count = access.add_common_terms(reader, row, scale, sign, pending), 0
            count = access.load_terms(reader, row, scale, sign, first)
            for term in range(TERM_COUNT):
                for i in range(common_count):
                    reader.terms[term, i] = total = reader.terms[term, i] + pending[term, i]
                    pending[term, i] = total if is_continued else 0
            unsummed = range(np.uint64(common_count * is_continued), np.uint64(count))
            for entry in unsummed:
                mark = marks[reader.keys[entry]]
                mark, size = base + size if mark < base else mark, size + (mark < base)
                marks[reader.keys[entry]], indexes[entry] = mark, mark - base
                prefetch(terms, access.TOTAL * len(keys) + start + mark - base)
                prefetch(terms, SCORE_WEIGHT * len(keys) + start + mark - base)
            if start + size > bounds[_LIMIT, group]:
                start = start if bounds[_LIMIT, group] == used_count else used_count
                bounds[_LIMIT, group] = used_count = start + int(size * _GROWTH_FACTOR)
                if start != bounds[_START, group]:
                    _move_group(arrays, arrays, bounds, group, start, used_count)
            for cell in range(np.uint64(start + old_size), np.uint64(start + size)):
                for term in range(TERM_COUNT):
                    terms[term, cell] = 0
            for entry in unsummed:
                cell = np.uint64(start) + indexes[entry]
                keys[cell] = reader.keys[entry]
                terms[access.TOTAL, cell] += reader.terms[access.TOTAL, entry]
                terms[SCORE_WEIGHT, cell] += reader.terms[SCORE_WEIGHT, entry]
                for term in NULL_WEIGHT, access.TOTAL_FRACTION:  # A zero needs no cache line.
                    if reader.terms[term, entry]:
                        terms[term, cell] += reader.terms[term, entry]
                fraction_bits |= reader.terms[access.TOTAL_FRACTION, entry]
                has_empty_cell |= terms[SCORE_WEIGHT, cell] == 0 and terms[NULL_WEIGHT, cell] == 0
            bounds[_END, group], index = start + size, index + 1
        if has_empty_cell:
            _remove_empty_cells(arrays, bounds, group)
        if index < end:
            break
        base += size
    return index, used_count, fraction_bits != 0


@compile_inline_helper
def _append_cell(slices: Any, cursors: Any, target: Any, sums: Any) -> None:
    cell = np.uint64(cursors[np.uint32(target[0])])
    slices.sums[cell, 0], slices.sums[cell, 1], slices.sums[cell, 2] = sums
    slices.keys[cell] = target[1]
    cursors[np.uint32(target[0])] += 1


@compile_kernel
def _copy_cells(cells: Any, targets: Any, cursors: Any, selected: Any, slices: Any) -> None:
    """`targets` has each key's set or -1, and its index in that set.

    `selected` gets the indexes of a record's keys that have a set, of which `common_count` are of
    its common keys. Only those scores are read.
    """
    reader, common_count, is_dense = cells.entries, 0, len(slices.bounds) > 1
    for group, row in enumerate(cells.rows):
        if row >= 0:
            access.prefetch_records(reader, cells.rows, group, is_dense)
            access.prefetch_attempts(
                reader, cells.rows, group, selected[: common_count * (not is_dense)]
            )
            first, is_complex = (
                access.count_repeated_keys(cells, group),
                reader.codes[row] & access.IS_COMPLEX,
            )
            size = (
                access.load_entries(reader, row) if is_complex else access.load_keys(reader, row, 0)
            )
            selected_count = common_count = common_count * (first > 0)
            rare_start = reader.log.segments[reader.segments[row], COMMON_COUNT]
            for i in range(first, size):
                selected[np.uint64(selected_count)] = i
                selected_count += targets[reader.keys[np.uint64(i)], 0] >= 0
                common_count = selected_count if i < rare_start else common_count
            for i in selected[:selected_count]:
                sums = (
                    access.get_loaded_sums(reader, i)
                    if is_complex
                    else access.read_entry(reader, row, i)
                )
                if sums[SCORE_WEIGHT] + sums[NULL_WEIGHT]:
                    _append_cell(slices, cursors, targets[reader.keys[i]], sums)
        start, count = cells.starts[group], np.uint64(0)
        for i in range(cells.ends[group] - start):  # Without branches, the cache misses overlap.
            reader.keys[count] = i
            count += np.uint64(targets[cells.keys[np.uint64(start + i)], 0] >= 0)
        for offset in reader.keys[:count]:
            cell = np.uint64(start + offset)
            sums = access.convert_terms(cells.terms, cell, cells.scale, cells.has_fractions, True)
            _append_cell(slices, cursors, targets[cells.keys[cell]], sums)
        for index in range(len(slices.bounds)):
            slices.bounds[index, group + 1] = cursors[index]
