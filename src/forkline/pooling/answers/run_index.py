"""Everything that one reducer knows about a run: record IDs, one partition of the IDs, columns."""

import sys
from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any

import numpy as np

from forkline.pooling.answers.evidence_snapshot import EvidenceSnapshot
from forkline.pooling.answers.record_table import RecordTable
from forkline.pooling.answers.score_snapshot import ScoreSnapshot
from forkline.pooling.answers.selected_scores import SelectedScores, choose_kept_tables
from forkline.pooling.index.chunk_keys import intern_chunk_keys
from forkline.pooling.index.copy_table import CopySet, CopyTable
from forkline.pooling.index.evidence_index import EvidenceIndex
from forkline.pooling.index.kept_tables import KeptTables
from forkline.pooling.index.key_table import KeyTable
from forkline.pooling.index.metric_columns import build_metric_columns
from forkline.pooling.index.record_chunk import RETRY, RecordChunk, iterate_chunks
from forkline.pooling.index.score_index import ScoreIndex
from forkline.pooling.numerics.arrays import Array, GrowingArray
from forkline.pooling.queries.evidence_queries import (
    MergedQuery,
    PlannedEvidenceQuery,
    Query,
    RecordColumns,
)
from forkline.pooling.queries.holder_queries import (
    HolderRangeQuery,
    LargestSetsQuery,
    NewTestsQuery,
    SetMembersQuery,
)
from forkline.pooling.queries.trial_queries import HolderWeightsQuery
from forkline.records.encoding import Buffer
from forkline.records.record_layout import PLACEHOLDER_RETRY
from forkline.records.set_digest import hash_sorted_ids

# The keys are half of an index, and doubling their array writes up to three times its size.
# An index that reaches this size therefore reserves address space, which takes no memory.
_RESERVING_ROW_COUNT = 2**16
_RESERVED_KEYS_PER_KEY = 15
_MAX_RESERVED_KEY_COUNT = 2**24


@dataclass
class RecordOrder:
    """Distinct records in record ID order."""

    rows: Array
    record_ids: Array  # (record_count, 32)
    # Returns the numbers of their selected copies in the order of arrival. None selects all.
    list_copies: Callable[[], Array] | None = None

    @cached_property
    def digest(self) -> str:
        """The `record_set_digest`."""
        return hash_sorted_ids(self.record_ids.data)


@dataclass(frozen=True)
class RunSnapshot:
    """One partition of a fixed record set. Later additions to the index are invisible."""

    evidence: EvidenceSnapshot
    scores: ScoreSnapshot
    planned_evidence: EvidenceSnapshot  # with the placeholders

    def answer_query(self, query: Query) -> Any:
        """Return this partition's answer to `query`. Thread-safe."""
        if isinstance(query, PlannedEvidenceQuery):
            return replace(self, evidence=self.planned_evidence).answer_query(query.query)
        if isinstance(query, LargestSetsQuery):
            return self.evidence.list_largest_sets(query)
        if isinstance(query, SetMembersQuery):
            return self.evidence.list_set_members(query)
        if isinstance(query, HolderRangeQuery):
            return self.evidence.sum_holder_range(query)
        if isinstance(query, NewTestsQuery):
            return self.evidence.find_new_tests(query)
        if isinstance(query, HolderWeightsQuery):
            return self.evidence.count_tests_by_weight(query)
        if isinstance(query, MergedQuery):
            return self.scores.answer_query(query)
        return self.evidence.answer_query(query)


class RunIndex:
    """An incremental index that can reduce any subset of its records. Not thread-safe.

    Each distinct record gets a row. Only partition 0, the root of the reduce, has a record table.
    The placeholders of a roster are rows too. With `has_placeholders`, the table can count the
    cells of theirs that are missing.
    """

    def __init__(
        self,
        fixed_mask: int,
        partition: int = 0,
        partition_count: int = 1,
        has_placeholders: bool = False,
    ) -> None:
        self.is_consistent = True  # False after an addition failed halfway
        self._record_ids = KeyTable()
        self._is_placeholder = GrowingArray(np.bool_, is_append_only=True)  # by row
        self.table = RecordTable(fixed_mask, has_placeholders) if partition == 0 else None
        self.copy_rows = GrowingArray(np.uint32, is_append_only=True)  # by the copy's number
        self._copies = CopyTable()  # empty without `table`
        self.keys = KeyTable()
        self.evidence = EvidenceIndex(fixed_mask)
        self._scores = ScoreIndex(self.keys, fixed_mask)
        self.kept_tables = KeptTables()  # Reduces fill it, and `size_bytes` does not count it.
        self._partition = partition, partition_count

    @property
    def row_count(self) -> int:
        return len(self._record_ids)

    @property
    def has_scores(self) -> bool:
        return not self._scores.is_empty

    @property
    def size_bytes(self) -> int:
        table_bytes = self.table.size_bytes + self._copies.size_bytes if self.table else 0
        partition_bytes = self.keys.size_bytes + self.evidence.size_bytes + self._scores.size_bytes
        row_bytes = self._record_ids.size_bytes + self._is_placeholder.size_bytes
        return row_bytes + self.copy_rows.size_bytes + table_bytes + partition_bytes

    @property
    def divisible_bytes(self) -> int:
        """The bytes that more partitions would divide.

        Spare capacity does not count, because every partition reserves it for a whole chunk.
        """
        evidence = self.evidence.key_classes, self.evidence.classes, self.evidence.held_classes
        arrays = self.keys.keys, *evidence, *self._scores.key_arrays
        return self.keys.slots.nbytes + sum(array.values.nbytes for array in arrays)

    def add_records(self, buffer: Buffer) -> Array:
        """Index a record buffer and return the row of each record. Copies share a row."""
        return self.add_chunks(iterate_chunks(buffer, has_batches=False))

    def add_batches(self, buffer: Buffer) -> Array:
        """Index a concatenation of batches as `add_records` would their records."""
        return self.add_chunks(iterate_chunks(buffer, has_batches=True))

    def add_chunks(self, chunks: Iterable[RecordChunk]) -> Array:
        """Index `chunks` as `add_records` would their records."""
        assert self.is_consistent
        self.is_consistent = False
        rows = [self._add_chunk(chunk) for chunk in chunks]
        self.is_consistent = True
        return np.concatenate([np.empty(0, np.uint32), *rows])

    def _add_chunk(self, chunk: RecordChunk) -> Array:
        first_row = self.row_count
        rows = self._record_ids.intern(chunk.record_ids)
        self.copy_rows.extend(rows)
        if self.table:
            self._copies.add_records(chunk)
        if self.row_count == first_row:
            return rows
        if self.row_count < first_row + len(rows):
            # Rows are numbered by first appearance, so a first copy raises the running maximum.
            maxima = np.maximum.accumulate(np.concatenate([[first_row - 1], rows]))
            chunk = replace(chunk, records=chunk.records[maxima[1:] > maxima[:-1]])
        if first_row < _RESERVING_ROW_COUNT <= self.row_count:
            key_count = min(_RESERVED_KEYS_PER_KEY * len(self.keys), _MAX_RESERVED_KEY_COUNT)
            self.keys.keys.reserve(key_count)
        keys = intern_chunk_keys(self.keys, chunk, *self._partition)
        self._is_placeholder.extend(chunk.records[:, RETRY] == PLACEHOLDER_RETRY)
        if self.table:
            self.table.add_records(chunk, keys.entry_hashes)
        self._scores.add_records(chunk, keys, first_row)
        self.evidence.add_records(chunk, keys, first_row)
        return rows

    def sort_records(self, rows: Array | None = None) -> RecordOrder:
        """Sort the distinct records of `rows`, or all records, by record ID."""
        assert self.is_consistent
        is_selected = np.full(self.row_count, rows is None)
        if rows is not None:
            is_selected[rows] = True
        rows = np.flatnonzero(is_selected)
        record_ids = self._record_ids.keys.values
        prefixes = record_ids[rows, 0].byteswap()
        ranks = np.argsort(prefixes)
        if np.any(np.diff(prefixes[ranks]) == 0):
            ranks = np.lexsort(record_ids[rows].byteswap().T[::-1])
        rows = rows[ranks]
        return RecordOrder(rows, np.take(record_ids, rows, axis=0).view(np.uint8))

    def omit_placeholders(self, order: RecordOrder) -> RecordOrder:
        """Return the reported records of `order`: `order` itself if it has no placeholder."""
        is_reported = ~self._is_placeholder.values[order.rows]
        if is_reported.all():
            return order
        record_ids = np.compress(is_reported, order.record_ids, 0)
        return RecordOrder(order.rows[is_reported], record_ids, order.list_copies)

    def build_columns(self, order: RecordOrder) -> RecordColumns:
        """Return the method's input for `order`."""
        columns, reported = self._build_all_columns(order), self.omit_placeholders(order)
        if reported is order:
            return columns
        return replace(self._build_all_columns(reported), with_placeholders=columns)

    def _build_all_columns(self, order: RecordOrder) -> RecordColumns:
        assert self.table, "only partition 0 has a record table"
        positions = self._find_positions(order)
        summaries = choose_kept_tables(log := self._scores.get_log(), self.kept_tables).rows
        metrics = build_metric_columns(log, summaries, order.rows, positions)
        copies = self.select_copies(order, positions)
        return self.table.build_columns(order.rows, order.record_ids, metrics, copies)

    def select_copies(self, order: RecordOrder, row_positions: Array | None = None) -> CopySet:
        """Return `RecordColumns.copies`."""
        if row_positions is None:
            row_positions = self._find_positions(self.omit_placeholders(order))
        return self._copies.select_copies(self.copy_rows.values, order.list_copies, row_positions)

    def count_workers(self, order: RecordOrder) -> int:
        """Return the number of distinct worker IDs in `order`."""
        assert self.table, "only partition 0 has a record table"
        return self.table.count_workers(order.rows)

    def take_snapshot(self, order: RecordOrder, max_cache_bytes: int = sys.maxsize) -> RunSnapshot:
        """Return the object that answers queries about `order`.

        A query of scores refers to the rows of `RecordColumns.with_placeholders`, if that is set.
        """
        selection = self._find_positions(order), len(order.rows)
        scores = SelectedScores(
            self._scores.get_log(), order.rows, selection[0], self.kept_tables, max_cache_bytes
        )
        evidence = planned_evidence = EvidenceSnapshot(self.evidence, *selection)
        if (reported := self.omit_placeholders(order)) is not order:
            selection = self._find_positions(reported), len(reported.rows)
            evidence = EvidenceSnapshot(self.evidence, *selection)
        return RunSnapshot(evidence, ScoreSnapshot(scores), planned_evidence)

    def _find_positions(self, order: RecordOrder) -> Array:
        """Return each row's position in `order`, or -1."""
        row_positions = np.full(self.row_count, -1, np.int32)
        row_positions[order.rows] = np.arange(len(order.rows))
        return row_positions
