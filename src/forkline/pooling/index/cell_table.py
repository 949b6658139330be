"""The cells of one metric in one partition: the sums of its entries by group and test.

A cell is summed in fixed point, so it does not depend on the order of its entries, and subtracting
an entry is exact. It keeps the weight of its missing scores, so one set of sums serves every
imputed score.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.compiled.kernel_helpers import compile_inline_helper
from forkline.pooling.index import cell_access as access
from forkline.pooling.index.arrays import Array, allocate_empty, allocate_zeros
from forkline.pooling.index.cell_access import (
    GROUP_COUNT,
    NULL_WEIGHT,
    SCORE_WEIGHT,
    TOTAL,
    WORKER_COUNT,
)
from forkline.pooling.index.entries import Entries
from forkline.pooling.scores.score_queries import Grouping

# A fixed-point sum has two words. A weight of 1, or the largest magnitude, is _ONE in the
# first, and the second has 62 further bits. So 2**38 slots fit, and a score is exact unless it is
# below 2**-33 of the largest.
_ONE, _FRACTION_BITS = 2**24, 62
_MIN_MAGNITUDE = 2.0**-990  # _ONE over it must be finite
# An accumulator has the words of the total, and counts the scores and the nulls of plain records.
# For other records, it has the words of both weights, counts the workers with a score and all
# workers, and has the latest of each.
_TOTAL, _PLAIN_COUNTS, _WEIGHTS, _WORKER_COUNTS, _LATEST_WORKERS = 0, 2, 4, 8, 10
_ACCUMULATOR_SIZE = 12


@dataclass(frozen=True, eq=False)
class Cells:
    """The cells of each group, in no order within a group.

    The cells of a group of one record are its `entries`. Those of any other group g are from
    `bounds[g]` to `bounds[g + 1]` in `keys` and `sums`.
    """

    keys: Array
    sums: Array
    bounds: Array
    group_records: Array  # the position of a group's only record, or -1
    entries: Entries
    counts: Array  # of each group: the cells that have a value

    @property
    def nbytes(self) -> int:
        return self.keys.nbytes + self.sums.nbytes + 3 * self.bounds.nbytes

    def get_arguments(self) -> tuple[Any, ...]:
        """Return the `cells` argument of kernels, with new buffers."""
        entries = self.entries.get_arguments(int(np.diff(self.bounds).max(initial=0)))
        return self.keys, self.sums, self.bounds, self.group_records, entries, self.counts

    def count_by_group(self) -> Array:
        """Return the number of cells of each group that have a value."""
        return self.counts

    def select_groups(self, start: int, end: int) -> "Cells":
        """Return the cells of the groups from `start` to `end`, which are numbered from 0."""
        bounds, records = self.bounds[start : end + 1], self.group_records[start:end]
        return replace(self, bounds=bounds, group_records=records, counts=self.counts[start:end])


@dataclass(frozen=True, eq=False)
class CellMeans:
    """The part of a `CellTable` that depends on the imputed score."""

    means: Array
    holders: Array
    is_held: Array
    counts: Array  # see `Cells`

    @property
    def nbytes(self) -> int:
        return self.means.nbytes + self.holders.nbytes + self.is_held.nbytes + self.counts.nbytes


class CellTable:
    """One metric under one grouping. Its cells are loaded only if a query reads them.

    `means`, `holders` and `is_held` have a row for each key: the mean of its cells, their number,
    and whether it has any with a value.
    """

    def __init__(
        self, means: CellMeans, entries: Entries, get_sums: Callable[[], "CellSums"]
    ) -> None:
        self.means, self.holders, self.is_held = means.means, means.holders, means.is_held
        self.entries, self._counts, self._get_sums = entries, means.counts, get_sums

    @cached_property
    def cells(self) -> Cells:
        return replace(self._get_sums().cells, entries=self.entries, counts=self._counts)

    def find_sole_groups(self) -> Array:
        """Return the group of each key that only one group holds, else -1."""
        groups = np.empty(len(self.means), np.int32)
        _label_keys(self.cells.get_arguments(), groups)
        return np.where(self.holders[:, GROUP_COUNT] == 1, groups, -1)

    def select_tests(self, is_selected: Array) -> Cells:
        """Return the cells that have a value and a key that `is_selected`."""
        cells, cell_count = self.cells, int(self.holders[is_selected, GROUP_COUNT].sum())
        keys, sums = _allocate_cells(cell_count + 1)
        bounds, records = np.zeros_like(cells.bounds), np.full_like(cells.group_records, -1)
        _select_cells(cells.get_arguments(), is_selected, (keys, sums, bounds))
        return Cells(keys, sums, bounds, records, cells.entries, np.diff(bounds))


@dataclass(frozen=True, eq=False)
class CellSums:
    """The part of a `CellTable` that does not depend on the imputed score."""

    cells: Cells  # without `counts`
    # Of each key, in the groups of several records: the workers with a score, and all workers.
    worker_counts: Array

    @property
    def nbytes(self) -> int:
        return self.cells.nbytes + self.worker_counts.nbytes

    def compute_means(self, entries: Entries) -> CellMeans:
        """Return the means with the imputed score of `entries`."""
        cells = replace(self.cells, entries=entries, counts=np.empty_like(self.cells.counts))
        means = allocate_zeros((len(self.worker_counts),), float)
        holders = allocate_zeros((len(means), 2), np.int32)
        is_imputed = entries.selection.imputed_score is not None
        holders[:, WORKER_COUNT] = self.worker_counts[:, int(is_imputed)]
        _average_cells(cells.get_arguments(), means, holders, cells.counts)
        return CellMeans(means, holders, holders[:, GROUP_COUNT] > 0, cells.counts)


def sum_cells(entries: Entries, grouping: Grouping, magnitude: float) -> CellSums:
    """Sum `entries` by `grouping`. No score of any partition may exceed `magnitude`."""
    key_count, group_count = len(entries.log.key_words), grouping.group_count
    is_alone = np.bincount(grouping.groups)[grouping.groups] == 1
    group_records = np.full(group_count, -1, np.int32)
    group_records[grouping.groups[is_alone]] = grouping.positions[is_alone]
    order = tuple(x[~is_alone] for x in (grouping.positions, grouping.groups, grouping.workers))
    is_known = entries.log.is_known.copy()  # which an addition could change during the kernel
    known_count = int(np.count_nonzero(is_known))
    scratch = (
        is_known,
        allocate_zeros((key_count,), np.uint32),
        allocate_zeros((known_count + 1, _ACCUMULATOR_SIZE), np.int64),
        np.empty(known_count, np.uint32),
    )
    entry_count = entries.count_entries(order[0])
    keys, sums = _allocate_cells(min(entry_count, key_count + known_count * group_count))
    sizes, worker_counts = np.zeros(group_count, np.int64), allocate_zeros((key_count, 2), np.int32)
    exponent = math.frexp(math.nextafter(max(_MIN_MAGNITUDE, magnitude), 0))[1]
    output = keys, sums, sizes, worker_counts
    count = _sum_cells(entries.get_arguments(), order, math.ldexp(_ONE, -exponent), scratch, output)
    bounds = np.r_[0, np.cumsum(sizes)]
    cells = Cells(keys[:count], sums[:count], bounds, group_records, entries, sizes)
    return CellSums(cells, worker_counts)


def _allocate_cells(max_count: int) -> tuple[Array, Array]:
    """Only the pages that a kernel writes become resident."""
    return allocate_empty((max_count,), np.uint32), allocate_empty((max_count, 3), float)


@compile_inline_helper
def _add_fixed_point(accumulator: Any, start: int, value: float) -> None:
    whole = np.int64(value)
    if whole != value:
        fraction = accumulator[start + 1] + np.int64((value - whole) * 2.0**_FRACTION_BITS)
        accumulator[start + 1] = fraction & (2**_FRACTION_BITS - 1)
        whole += fraction >> _FRACTION_BITS
    accumulator[start] += whole


@compile_inline_helper
def _convert_fixed_point(whole: Any, fraction: Any) -> Any:
    if whole < 0:  # With equal signs, a small negative sum loses no bits.
        whole, fraction = whole + 1, fraction - 2**_FRACTION_BITS
    return whole + fraction * 2.0**-_FRACTION_BITS


@compile_inline_helper
def _add_entry(accumulator: Any, entry: Any, worker: Any, scale: float) -> None:
    _add_fixed_point(accumulator, _TOTAL, entry[TOTAL] * scale)
    _add_fixed_point(accumulator, _WEIGHTS, entry[SCORE_WEIGHT] * _ONE)
    _add_fixed_point(accumulator, _WEIGHTS + 2, entry[NULL_WEIGHT] * _ONE)
    for column in range(2):
        if entry[SCORE_WEIGHT] + column * entry[NULL_WEIGHT]:
            accumulator[_WORKER_COUNTS + column] += accumulator[_LATEST_WORKERS + column] != worker
            accumulator[_LATEST_WORKERS + column] = worker


@compile_inline_helper
def _move_cell(accumulator: Any, key: Any, unit: float, output: Any, cell: Any) -> None:
    """Convert `accumulator` to the row `cell` of `output`, and clear it."""
    keys, sums, _, worker_counts = output
    keys[cell], plain_count = key, 0
    sums[cell, TOTAL] = _convert_fixed_point(accumulator[_TOTAL], accumulator[_TOTAL + 1]) * unit
    for column in range(2):
        count, start = accumulator[_PLAIN_COUNTS + column], _WEIGHTS + 2 * column
        weight = _convert_fixed_point(accumulator[start] + count * _ONE, accumulator[start + 1])
        sums[cell, SCORE_WEIGHT + column], plain_count = weight / _ONE, plain_count + count
        worker_counts[key, column] += accumulator[_WORKER_COUNTS + column] + plain_count
    for column in range(_ACCUMULATOR_SIZE):
        accumulator[column] = 0


@compile_kernel
def _sum_cells(entries: Any, order: Any, scale: float, scratch: Any, output: Any) -> int:
    """Fill `output` from the records of `order`, and return the number of cells.

    The known keys of a group get the accumulators from 1 on. Any other key is in one record only,
    so it uses accumulator 0, and gets its cell at once.
    """
    positions, groups, workers = order
    is_known, accumulator_indexes, accumulators, summed_keys = scratch
    cell_count = group_start = summed_count = np.uint64(0)
    for index in range(len(positions)):
        access.prefetch_records(entries, positions, index)
        rows, scores, is_plain = (
            entries[5][1],
            entries[5][2],
            access.is_plain(entries, positions[index]),
        )
        if is_plain:
            keys, scores = access.load_plain_scores(entries, positions[index])
        else:
            keys, rows = access.load_entries(entries, positions[index])
        for i in range(len(keys)):
            key = keys[i]
            if accumulator_indexes[key] == 0 and is_known[key]:
                summed_keys[summed_count], summed_count = key, summed_count + np.uint64(1)
                accumulator_indexes[key] = summed_count
            row = accumulator_indexes[key]
            if not is_plain:
                _add_entry(accumulators[row], rows[i], workers[index] + 1, scale)
            elif np.isnan(scores[i]):
                accumulators[row, _PLAIN_COUNTS + 1] += 1
            else:
                accumulators[row, _PLAIN_COUNTS] += 1
                _add_fixed_point(accumulators[row], _TOTAL, scores[i] * scale)
            if row == 0:
                _move_cell(accumulators[0], key, 1 / scale, output, cell_count)
                cell_count += np.uint64(1)
        if index + 1 == len(positions) or groups[index + 1] != groups[index]:
            for key in summed_keys[:summed_count]:
                _move_cell(
                    accumulators[accumulator_indexes[key]], key, 1 / scale, output, cell_count
                )
                accumulator_indexes[key], cell_count = 0, cell_count + np.uint64(1)
            output[2][groups[index]] = cell_count - group_start
            group_start, summed_count = cell_count, np.uint64(0)
    return int(cell_count)


@compile_kernel
def _average_cells(cells: Any, means: Any, holders: Any, counts: Any) -> None:
    """Add each key's cells in the order of the groups, which is the same in every partition."""
    for group in range(len(counts)):
        keys, values = access.load_group(cells, group)
        counts[group], is_alone = len(keys), cells[3][group] >= 0
        for i in range(len(keys)):
            means[keys[i]] += values[i]
            holders[keys[i], GROUP_COUNT] += 1
            holders[keys[i], WORKER_COUNT] += is_alone
    for key in range(len(means)):
        if holders[key, GROUP_COUNT] > 1:
            means[key] /= holders[key, GROUP_COUNT]


@compile_kernel
def _select_cells(cells: Any, is_selected: Any, output: Any) -> None:
    count, is_imputed = np.uint64(0), not np.isnan(cells[4][4][2])
    for group in range(len(cells[3])):
        keys, rows = access.load_sums(cells, group)
        for i in range(len(keys)):
            if is_selected[keys[i]]:
                output[0][count] = keys[i]
                for column in range(3):
                    output[1][count, column] = rows[i, column]
                count += np.uint64(rows[i, SCORE_WEIGHT] + is_imputed * rows[i, NULL_WEIGHT] > 0)
        output[2][group + 1] = count


@compile_kernel
def _label_keys(cells: Any, groups: Any) -> None:
    """Set `groups` to the last group that holds each key."""
    for group in range(len(cells[3])):
        for key in access.load_group(cells, group)[0]:
            groups[key] = group
