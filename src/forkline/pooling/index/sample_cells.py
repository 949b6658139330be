"""The tests of a `Sample` in one partition, and their cells. Its interval depends on no others."""

from collections.abc import Callable, Hashable
from contextlib import AbstractContextManager, nullcontext
from typing import NamedTuple

import numpy as np

from forkline.pooling.index import moment_kernels
from forkline.pooling.index.arrays import Array
from forkline.pooling.index.cell_access import EQUALITY_TOLERANCE, CellReader
from forkline.pooling.index.cell_table import CellSlices
from forkline.pooling.index.grouped_scores import Averages, GroupedScores, average_cells
from forkline.pooling.index.selected_scores import SelectedScores
from forkline.pooling.index.table_cache import cache_attribute
from forkline.pooling.index.tag_table import TagColumn
from forkline.pooling.queries import KeyedSums
from forkline.pooling.scores.moment_queries import TagValues

_BYTES_PER_KEY = 48  # of the arrays that a `SampleCells` may compute
_NO_BOUNDS = np.empty((0, 2))


class KeySlice(NamedTuple):
    """One of some disjoint sets of keys, whose cells are copied in one pass."""

    keys: Array
    set_index: int
    list_sets: Callable[[], list[Array]]
    name: Hashable  # of all the sets


class SampleCells:
    """Its arrays have an element for each key of `key_slice`, or without one for every key."""

    def __init__(
        self,
        scores: SelectedScores,
        tables: tuple[GroupedScores, GroupedScores | None],
        key_slice: KeySlice | None,
        is_selected: Array,
    ) -> None:
        self.scores, (self.table, self.other_table) = scores, tables
        self.key_slice, self.is_selected = key_slice, is_selected

    @property
    def nbytes(self) -> int:
        return _BYTES_PER_KEY * len(self.is_selected) + self.table.entries.nbytes

    def take_rows(self, column: Array) -> Array:
        """Return the elements of `key_slice` from an array with one for every key."""
        return column.take(self.key_slice.keys) if self.key_slice else column

    def list_keys(self) -> Array:
        """Return the selected keys, as the whole partition numbers them."""
        indexes = self.is_selected.nonzero()[0]
        return self.key_slice.keys[indexes] if self.key_slice else indexes

    @cache_attribute
    def weights(self) -> Array:
        return self.is_selected.astype(float)

    @cache_attribute
    def worker_counts(self) -> Array:
        return self.take_rows(self.table.worker_counts)

    @cache_attribute
    def _averages(self) -> Averages:
        if not self.key_slice:
            return self.table.averages
        with self.open_cells(self.table) as cells:
            return average_cells(cells, len(self.is_selected))

    @property
    def group_counts(self) -> Array:
        return self._averages.group_counts

    @property
    def means(self) -> Array:
        """This run's scores."""
        return self._averages.means

    @cache_attribute
    def values(self) -> Array:
        """The means, or their differences to the other run."""
        if not self.other_table:
            return self.means
        if not len(other_means := self.other_table.averages.means):
            return self.means
        other_means = other_means.take(self.take_rows(self.scores.other_keys), mode="clip")
        values: Array = self.means - other_means
        return np.where(np.abs(values) <= EQUALITY_TOLERANCE * np.abs(other_means), 0.0, values)

    @cache_attribute
    def cell_extent(self) -> tuple[Array, float, float]:
        if np.count_nonzero(self.is_selected) < np.count_nonzero(self.worker_counts):
            return self.measure_cells(_NO_BOUNDS)
        return self._averages.extent

    def replace_values(self, is_selected: Array, values: Array) -> "SampleCells":
        """Return a sample of pass rates, which has `values` and no cells."""
        subset = SampleCells(self.scores, (self.table, None), self.key_slice, is_selected)
        extent = np.zeros(0, np.int64), np.inf, -np.inf
        vars(subset).update(values=values, cell_extent=extent, _averages=self._averages)
        return subset

    def measure_cells(self, bounds: Array) -> tuple[Array, float, float]:
        """Return the counts and the range of `moment_kernels.measure_cells`."""
        counts, weights = np.zeros(self.table.request.label_count, np.int64), self.weights
        with self.open_cells(self.table) as cells:
            return counts, *moment_kernels.measure_cells(cells, weights, bounds, counts)

    def open_cells(self, table: GroupedScores) -> AbstractContextManager[CellReader]:
        """Return the cells of `table` at the keys of `key_slice`, whether selected or not."""
        if not (key_slice := self.key_slice):
            return table.open_cells()

        def copy_cells() -> CellSlices:
            key_sets, max_counts = key_slice.list_sets(), table.max_cell_counts
            with table.open_cells() as cells:
                return CellSlices.from_cells(cells, key_sets, max_counts)

        slices = self.scores.sample_cache.get_or_build(
            (table.request.name, key_slice.name), copy_cells
        )
        entries = table.entries
        if len(ratios := entries.imputation.unplaced_ratios):
            imputation = entries.imputation._replace(unplaced_ratios=self.take_rows(ratios))
            entries = entries._replace(imputation=imputation)
        return nullcontext(slices.get_reader(entries, key_slice.set_index, len(key_slice.keys)))

    def get_tag(self, name: str) -> TagColumn:
        """Return every key's value of a tag, in either run of a comparison."""
        return self.scores.get_tag(name, is_united=bool(self.other_table))

    def count_tag_codes(self, name: str) -> Array:
        """Return the number of selected keys that have each code of a tag."""
        column = self.get_tag(name)
        counts = np.zeros(len(column.hashes) + 1, np.int64)
        moment_kernels.count_codes(self.is_selected, self.take_rows(column.codes), counts)
        return counts

    def count_tag_values(self, name: str) -> KeyedSums:
        """Return the answer to a `TagSizesQuery`."""
        counts = self.count_tag_codes(name)[:-1]
        return KeyedSums(self.get_tag(name).hashes[counts > 0], counts[counts > 0, None])

    def label_codes(self, tag: TagValues) -> tuple[Array, Array]:
        """Return each key's code, and the index in `tag.hashes` of each code, or -1."""
        if not len(tag.hashes):
            return np.zeros(len(self.is_selected), np.int32), np.full(1, -1, np.int32)
        column = self.get_tag(tag.name)
        labels = np.empty(len(column.hashes) + 1, np.int32)
        labels[:-1], labels[-1] = tag.hashes.searchsorted(column.hashes), -1
        return self.take_rows(column.codes), labels

    def label_keys(self, tag: TagValues) -> Array:
        """Return the label of each selected key, or else -1."""
        codes, labels = self.label_codes(tag)
        return np.where(self.is_selected, labels.take(codes), np.int32(-1))
