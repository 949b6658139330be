"""One metric of a snapshot under one grouping: its cells, and what they give for each test."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, NamedTuple

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.answers.selected_scores import SelectedScores, identify_entries
from forkline.pooling.index import cell_access as access
from forkline.pooling.index.cell_access import CellReader
from forkline.pooling.index.cell_table import CellTable
from forkline.pooling.index.kept_tables import build_request
from forkline.pooling.numerics.arrays import Array, allocate_zeros
from forkline.pooling.numerics.table_cache import cache_attribute
from forkline.pooling.queries.score_queries import Grouping

_BYTES_PER_KEY = 24  # of the arrays that a `GroupedScores` may compute


class Averages(NamedTuple):
    """Of the cells that have a value."""

    means: Array
    group_counts: Array
    extent: tuple[Array, float, float]  # their number in each group, the lowest and the highest


class GroupedScores:
    """Its arrays have an element for each key. Thread-safe."""

    def __init__(self, scores: SelectedScores, metric: str, grouping: Grouping) -> None:
        selection, self._tables = grouping.limited_selection, scores.tables
        self.entries = entries = scores.get_entries(metric, selection)
        self.groups = groups = scores.get_row_groups(grouping)
        self._positions = scores.row_positions, scores.record_count
        name = identify_entries(selection)
        self.key_sums, self._worker_counts, scale = scores.cache.get_or_build(
            key := ("sums", metric, groups.worker_digest, name),
            lambda: scores.sum_by_key(metric, entries, groups.workers, key),
        )
        self.is_imputed = selection.imputed_score is not None
        self.worker_counts: Array = self._worker_counts[int(self.is_imputed)]  # with a value
        name = metric, grouping.digest, name
        request = build_request(CellTable, scale, metric, entries, groups.summed_groups, name)
        self.request = request._replace(label_count=grouping.group_count)

    @property
    def nbytes(self) -> int:
        return _BYTES_PER_KEY * len(self.worker_counts) + self.entries.nbytes

    @contextmanager
    def open_cells(self) -> Iterator[CellReader]:
        """Yield the argument of one kernel call. See `SnapshotTables.open_table`."""
        with self._tables.open_table(self.request) as table:
            yield table.get_reader(self.entries, self.groups.sole_rows)

    @cache_attribute
    def max_cell_counts(self) -> Array:
        counts: Array = np.minimum(self._worker_counts[1], self.request.label_count)
        return counts

    @cache_attribute
    def max_cell_count(self) -> int:
        return int(self.max_cell_counts.sum())

    @cache_attribute
    def averages(self) -> Averages:
        with self.open_cells() as cells:
            return average_cells(cells, len(self.worker_counts))

    def sum_by_record(self, values: Array) -> Array:
        """Return `Entries.sum_key_values` by record position."""
        (row_positions, record_count), rows = self._positions, self.groups.rows
        sums = np.zeros(record_count, np.int64)
        sums[row_positions.take(rows)] = self.entries.sum_key_values(rows, values)
        return sums


def get_table(scores: SelectedScores, metric: str, grouping: Grouping) -> GroupedScores:
    """Return `metric` under `grouping`."""
    key = "table", metric, grouping.cache_key
    return scores.cache.get_or_build(key, lambda: GroupedScores(scores, metric, grouping))


def average_cells(cells: CellReader, key_count: int) -> Averages:
    """Return the averages of `cells`, whose keys are below `key_count`."""
    means, sizes = allocate_zeros((key_count,), float), np.empty(len(cells.rows), np.int64)
    counts = allocate_zeros((key_count,), np.int32)
    extent = (
        sizes,
        *_average_cells(cells, means, counts, sizes, np.empty((2, len(cells.entries.keys)))),
    )
    return Averages(means, counts, extent)


@compile_kernel
def _average_cells(
    cells: Any, means: Any, counts: Any, sizes: Any, held: Any
) -> tuple[float, float]:
    """Add each key's cells in the order of the groups, which is the same in every partition.

    While groups start with the same keys, `held` has their sums and counts, so that those add in
    vectors.
    """
    keys, columns, held_count = cells.entries.keys, cells.entries.columns, 0
    lowest, highest = access.order_float(np.inf), access.order_float(-np.inf)
    for group in range(len(cells.rows)):
        count, size, low, high = access.load_group(cells, group), 0, lowest, highest
        for i in range(count):
            is_cell, number = (
                columns[access.WEIGHT, i] > 0,
                access.order_float(columns[access.VALUE, i]),
            )
            low, high = (
                min(low, number if is_cell else 2**63 - 2),
                max(high, number if is_cell else 2 - 2**63),
            )
            size += is_cell
        sizes[group], lowest, highest = size, low, high
        repeated_count = access.count_repeated_keys(cells, group + 1)
        for i in range(0 if held_count else repeated_count):
            held[0, i], held[1, i] = means[keys[i]], counts[keys[i]]
        held_count = held_count or repeated_count
        for i in range(held_count):
            is_cell = columns[access.WEIGHT, i] > 0
            held[0, i] += columns[access.VALUE, i] if is_cell else 0.0
            held[1, i] += is_cell
        for cell in range(np.uint64(held_count), np.uint64(count)):
            is_cell = columns[access.WEIGHT, cell] > 0
            means[keys[cell]] += columns[access.VALUE, cell] if is_cell else 0.0
            counts[keys[cell]] += is_cell
        for i in range(0 if repeated_count else held_count):
            means[keys[i]], counts[keys[i]] = held[0, i], held[1, i]
        held_count = repeated_count
    for test in range(len(means)):
        means[test] /= max(1, counts[test])
    return access.restore_float(lowest), access.restore_float(highest)
