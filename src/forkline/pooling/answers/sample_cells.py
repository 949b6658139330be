"""The tests of a `Sample` in one partition, and their cells. Its interval depends on no others."""

import abc
from collections.abc import Callable, Hashable
from contextlib import AbstractContextManager, nullcontext
from typing import Any, NamedTuple

import numpy as np

from forkline.pooling.answers import moment_kernels
from forkline.pooling.answers.grouped_scores import Averages, GroupedScores, average_cells
from forkline.pooling.answers.selected_scores import SelectedScores
from forkline.pooling.index.cell_access import CellReader
from forkline.pooling.index.cell_table import CellSlices
from forkline.pooling.index.tag_table import TagColumn
from forkline.pooling.numerics.arrays import Array
from forkline.pooling.numerics.table_cache import cache_attribute
from forkline.pooling.queries.evidence_queries import KeyedSums
from forkline.pooling.queries.moment_queries import MAX_TEST_WEIGHT, Centering, TagValues
from forkline.pooling.queries.score_queries import Sample

_BYTES_PER_KEY = 56  # of the arrays that a `SampleCells` may compute


class KeySlice(NamedTuple):
    """One of some disjoint sets of keys, whose cells are copied in one pass."""

    keys: Array
    set_index: int
    list_sets: Callable[[], list[Array]]
    name: Hashable  # of all the sets


class SampleTests(abc.ABC):
    """Tests with one value each. The arrays also have elements for keys that are not selected."""

    is_selected: Array
    values: Any
    worker_counts: Any

    @property
    @abc.abstractmethod
    def means(self) -> Array:
        """The scores of the run, or of the first run if `values` are differences."""

    @property
    @abc.abstractmethod
    def tag_names(self) -> set[str]:
        """The tags that the tests may have."""

    @abc.abstractmethod
    def get_tag(self, name: str) -> TagColumn:
        """Return every key's value of a tag."""

    @abc.abstractmethod
    def take_rows(self, column: Array) -> Array:
        """Return the elements of these tests from an array with one for every key."""

    @cache_attribute
    def weights(self) -> Array:
        return self.is_selected.astype(float)

    def weigh_tests(self, sample: Sample, centering: Centering) -> tuple[Array, Array]:
        """Return each key's value without its stratum's offset, and its weight."""
        if not sample.weights:
            return self.values, self.weights
        factors, means = centering.stratum_factors, centering.stratum_means
        strata = np.zeros(len(self.values), np.int32)
        if name := sample.weights.stratify_by:
            strata = self.label_keys(TagValues(name, centering.stratum_hashes))
        weights = factors.take(strata, mode="clip") * self.is_selected
        if name := sample.weights.weight_by:
            column = self.get_tag(name)
            numbers = np.nan_to_num(column.numbers).clip(0, MAX_TEST_WEIGHT)
            weights *= np.append(numbers, 0)[self.take_rows(column.codes)]
        return self.values - (means - centering.mean).take(strata, mode="clip"), weights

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


class SampleCells(SampleTests):
    """Its arrays have an element for each key of `key_slice`, or without one for every key."""

    def __init__(
        self,
        scores: SelectedScores,
        table: GroupedScores,
        key_slice: KeySlice | None,
        is_selected: Array,
    ) -> None:
        self.scores, self.table = scores, table
        self.key_slice, self.is_selected = key_slice, is_selected

    @property
    def nbytes(self) -> int:
        return _BYTES_PER_KEY * len(self.is_selected) + self.table.entries.nbytes

    def take_rows(self, column: Array) -> Array:
        return column.take(self.key_slice.keys) if self.key_slice else column

    def put_rows(self, column: Array, values: Any) -> None:
        """Copy the selected `values` to an array with an element for every key."""
        if self.key_slice:
            column[self.list_keys()] = values[self.is_selected] if values.ndim else values
        else:
            np.copyto(column, values, where=self.is_selected)

    def list_keys(self) -> Array:
        """Return the selected keys, as the whole partition numbers them."""
        indexes = self.is_selected.nonzero()[0]
        return self.key_slice.keys[indexes] if self.key_slice else indexes

    @cache_attribute
    def worker_counts(self) -> Array:
        return self.take_rows(self.table.worker_counts)

    @cache_attribute
    def slot_counts(self) -> Array:
        """Those with a score or an imputed one, or else 1."""
        counts, null_weights = map(self.take_rows, self.table.key_sums[1:3])
        return np.where(
            self.is_selected, counts + null_weights if self.table.is_imputed else counts, 1.0
        )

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
        return self._averages.means

    @cache_attribute
    def values(self) -> Array:
        return self.means

    @cache_attribute
    def cell_extent(self) -> tuple[Array, float, float]:
        if np.count_nonzero(self.is_selected) < np.count_nonzero(self.worker_counts):
            counts, weights = np.zeros(self.table.request.label_count, np.int64), self.weights
            with self.open_cells(self.table) as cells:
                return counts, *moment_kernels.measure_cells(cells, weights, counts)
        return self._averages.extent

    @cache_attribute
    def entry_extent(self) -> tuple[int, float, float]:
        imputation = self.table.entries.imputation
        score = imputation.score if imputation.null_factor else np.nan
        return moment_kernels.measure_entries(
            self.list_keys(), self.table.key_sums, self.table.worker_counts, score
        )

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

    @property
    def tag_names(self) -> set[str]:
        return self.scores.tags.names if len(self.scores.log.first_tags) else set()

    def get_tag(self, name: str) -> TagColumn:
        return self.scores.tags.get_column(name)
