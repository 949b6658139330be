"""The per-record columns that the statistical method reads."""

from functools import partial
from typing import Any, NamedTuple

import numpy as np

from forkline.compiled.intrinsics import compile_kernel, load_word, prefetch
from forkline.pooling.index.copy_table import CopySet
from forkline.pooling.index.fork_tree import ForkTree, NodeNames, list_texts
from forkline.pooling.index.key_table import KEY_WORDS, KeyTable, TextTable, intern_text_inline
from forkline.pooling.index.kinds import get_counted_kinds
from forkline.pooling.index.metric_columns import MetricColumns
from forkline.pooling.index.record_chunk import (
    HEADER_OFFSET,
    PRESENT_MASKS,
    REFERENCES_END,
    REFERENCES_START,
    RETRY,
    TRIAL_END,
    TRIAL_OFFSET,
    RecordChunk,
)
from forkline.pooling.index.roster_cells import RosterCells
from forkline.pooling.numerics.arrays import Array, GrowingArray
from forkline.pooling.queries.evidence_queries import RecordColumns
from forkline.pooling.queries.holder_queries import SETTING_KINDS
from forkline.records.record_layout import (
    ALL_KINDS_MASK,
    ESTIMATE_OFFSET,
    KIND_MASKS,
    PLACEHOLDER_RETRY,
    TEST_CASE_MASK,
    UNSPECIFIED_KIND_MASK,
)

_VIEWS = (*KIND_MASKS.values(), UNSPECIFIED_KIND_MASK, ALL_KINDS_MASK)
_ESTIMATE, _PRECISION, _SAMPLE_COUNT, _NODE, _WORKER, _EVIDENCE_SET, _TEST_SET = range(7)
_FIRST_VIEW = 7
_COLUMN_COUNT = _FIRST_VIEW + len(_VIEWS)
# A row is one cache line of 32-bit fields. The columns before _NODE take two each, and floats are
# kept as their bits. Any other column c is the field _NODE + c.
_ROW_FIELD_COUNT = 16
_PREFETCH_DISTANCE = 16


class MissingCells(NamedTuple):
    """The positive numbers of a roster's cells that no record has reported, by their owner."""

    by_worker_id: dict[str, int]
    by_trial: dict[str, int]

    @property
    def cell_count(self) -> int:
        return sum(self.by_worker_id.values()) + sum(self.by_trial.values())


class RecordTable:
    """One row for each distinct record, in arrival order."""

    def __init__(self, fixed_mask: int, has_placeholders: bool = False) -> None:
        self._fixed_mask = fixed_mask
        self._cells = RosterCells() if has_placeholders else None
        self._rows = GrowingArray(np.int32, _ROW_FIELD_COUNT, is_append_only=True)
        self._tree = ForkTree()
        self._evidence_sets = KeyTable()
        self._trials = TextTable()
        self._trial_indexes = GrowingArray(np.int32, is_append_only=True)
        self._retries = GrowingArray(np.int64, is_append_only=True)
        self._setting_hashes = GrowingArray(np.int64, is_append_only=True)

    @property
    def size_bytes(self) -> int:
        tables = self._tree.size_bytes + self._evidence_sets.size_bytes + self._trials.size_bytes
        tables += self._cells.size_bytes if self._cells else 0
        arrays = self._rows, self._trial_indexes, self._retries, self._setting_hashes
        return tables + sum(array.size_bytes for array in arrays)

    def add_records(self, chunk: RecordChunk, entry_hashes: Array) -> None:
        """Append a row for each record of `chunk`."""
        rows = np.zeros((len(chunk.records), _ROW_FIELD_COUNT), np.int32)
        set_hashes = np.zeros((2 * len(rows), KEY_WORDS), np.uint64)
        source = chunk.data, chunk.records, chunk.references, chunk.masks, entry_hashes
        setting_hashes = np.zeros(len(rows), np.uint64)
        _fill_rows(source, self._fixed_mask, rows, rows.view(np.uint64), set_hashes, setting_hashes)
        self._setting_hashes.extend(setting_hashes.view(np.int64))
        set_indexes = self._evidence_sets.intern(set_hashes).reshape(-1, 2)
        rows[:, _NODE + _EVIDENCE_SET], rows[:, _NODE + _TEST_SET] = set_indexes.T
        rows[:, _NODE + _NODE], rows[:, _NODE + _WORKER] = self._tree.add_paths(chunk)
        self._rows.extend(rows)
        self._add_declarations(chunk)
        if self._cells:
            self._cells.add_records(chunk, entry_hashes)

    def _add_declarations(self, chunk: RecordChunk) -> None:
        records = chunk.records
        sizes = records[:, TRIAL_END] - records[:, TRIAL_OFFSET]
        trials = self._trials.reserve(int(np.count_nonzero(sizes)), int(sizes.sum()))
        trial_indexes = np.full(len(records), -1, np.int32)
        _intern_trials(chunk.data, records, trials, trial_indexes)
        self._trials.commit()
        self._trial_indexes.extend(trial_indexes)
        self._retries.extend(records[:, RETRY])

    @property
    def row_count(self) -> int:
        return self._rows.length

    @property
    def has_cells(self) -> bool:
        return self._cells is not None

    @property
    def has_trials(self) -> bool:
        return len(self._trials) > 0

    @property
    def worker_ids(self) -> TextTable:
        return self._tree.workers

    def list_worker_indexes(self, rows: Array) -> Array:
        """Return the indexes in `worker_ids` of the workers that `count_workers` counts."""
        reported_rows = np.compress(self._retries.values[rows] != PLACEHOLDER_RETRY, rows)
        return np.flatnonzero(np.bincount(self._rows.values[reported_rows, _NODE + _WORKER]))

    def count_workers(self, rows: Array) -> int:
        """Return the number of distinct worker IDs in `rows`, without the placeholders."""
        return len(self.list_worker_indexes(rows))

    def count_missing_cells(self, rows: Array) -> int:
        """Return the `cell_count` of `find_missing_cells`."""
        return int(sum(map(np.sum, self._count_cells_by_owner(rows)[:2])))

    def are_all_planned(self, rows: Array) -> bool:
        """Return whether each record has the test list of a placeholder of one of its owners."""
        assert self._cells
        return self._cells.are_all_planned(*self._describe_owners(rows))

    def list_unplanned_workers(self, rows: Array) -> Array:
        """Return the indexes of the workers that have a record without any cell of the roster."""
        *_, is_unplanned = self._count_cells_by_owner(rows)
        return np.unique(self._rows.values[rows[is_unplanned], _NODE + _WORKER])

    def mark_related_rows(self, rows: Array) -> Array:
        """Return a mask of at least the table's rows that can share a cell with one of `rows`."""
        assert self._cells
        workers, trials = self._rows.values[:, _NODE + _WORKER], self._trial_indexes.values
        is_worker = np.zeros(len(self.worker_ids), np.bool_)
        is_trial = np.zeros(len(self._trials) + 1, np.bool_)  # the last element is that of -1
        is_worker[workers[rows]], is_trial[trials[rows]], is_trial[-1] = True, True, False
        is_related: Array = is_worker.take(workers) | is_trial.take(trials)
        return is_related & self._cells.mark_rows_with_tests_of(rows)

    def find_missing_cells(self, rows: Array) -> MissingCells | None:
        """Compare the placeholders in `rows` with the records. None without `has_placeholders`."""
        if self._cells is None:
            return None
        worker_counts, trial_counts, _ = self._count_cells_by_owner(rows)
        workers, trials = np.flatnonzero(worker_counts), np.flatnonzero(trial_counts)
        worker_ids = self._tree.list_worker_ids(workers)
        return MissingCells(
            dict(zip(worker_ids, worker_counts[workers].tolist(), strict=True)),
            dict(zip(list_texts(self._trials, trials), trial_counts[trials].tolist(), strict=True)),
        )

    def _count_cells_by_owner(self, rows: Array) -> tuple[Array, Array, Array]:
        assert self._cells
        return self._cells.count_missing_cells(*self._describe_owners(rows))

    def _describe_owners(self, rows: Array) -> tuple[Array, Array, Array, Array]:
        is_placeholder = self._retries.values.take(rows) == PLACEHOLDER_RETRY
        workers = self._rows.values[rows, _NODE + _WORKER]
        return rows, is_placeholder, workers, self._trial_indexes.values.take(rows)

    def _count_cells_by_placeholder(self, rows: Array) -> tuple[Array, Array]:
        """See `RecordColumns.count_missing_cells`. It reads nothing that an addition changes."""
        worker_counts, trial_counts, _ = self._count_cells_by_owner(rows)
        is_placeholder = self._retries.values[rows] == PLACEHOLDER_RETRY
        counts, repeats = np.zeros((2, len(rows)), np.int64)
        trials = self._trial_indexes.values[rows := rows[is_placeholder]]
        workers = self._rows.values[rows, _NODE + _WORKER]
        owners = np.where(trials >= 0, len(worker_counts) + trials, workers)
        counts[is_placeholder] = np.r_[worker_counts, trial_counts][owners]
        assert self._cells
        repeats[is_placeholder] = self._cells.get_repeat_counts(rows)
        return counts, repeats

    def build_columns(
        self, rows: Array, record_ids: Array, metrics: MetricColumns, copies: CopySet
    ) -> RecordColumns:
        """Return the columns of `rows`, which are in the order of `record_ids`."""
        columns, table = np.empty((_COLUMN_COUNT, len(rows)), np.int64), self._rows.values
        _gather_columns(table, table.view(np.int64), rows, columns)
        set_words = self._evidence_sets.keys.values[:, 0].view(np.int64)
        test_set_words, evidence_set_words = set_words[columns[[_TEST_SET, _EVIDENCE_SET]]]
        trial_indexes = (trial_texts := self._trial_indexes.values[rows]).astype(np.int64)
        retries = self._retries.values[rows]
        is_placeholder = retries == PLACEHOLDER_RETRY
        for column in columns[_WORKER], columns[_EVIDENCE_SET], columns[_TEST_SET], trial_indexes:
            _renumber_by_first_appearance(column, np.zeros(2 * len(table), np.int32))
        node_parents, node_names = self._tree.extract_subtree(columns[_NODE])
        trials = np.empty(len(self._trials) + 1, np.int32)
        trials[trial_indexes] = trial_texts
        return RecordColumns(
            record_ids=record_ids,
            estimates=columns[_ESTIMATE].view(np.float64),
            precisions=columns[_PRECISION].view(np.float64),
            sample_counts=columns[_SAMPLE_COUNT],
            worker_indexes=columns[_WORKER],
            trial_indexes=trial_indexes,
            retries=retries,
            is_placeholder=is_placeholder,
            evidence_set_indexes=columns[_EVIDENCE_SET],
            test_set_indexes=columns[_TEST_SET],
            test_set_hashes=test_set_words >> 32,
            evidence_set_hashes=evidence_set_words >> 32,
            setting_hashes=self._setting_hashes.values.take(rows),
            view_sizes=dict(zip(_VIEWS, columns[_FIRST_VIEW:], strict=True)),
            node_indexes=columns[_NODE],
            node_parents=node_parents,
            node_names=node_names,
            trial_names=NodeNames(self._trials.data.values, self._trials.bounds.values, trials),
            metrics=metrics,
            copies=copies,
            count_missing_cells=(
                partial(self._count_cells_by_placeholder, rows) if is_placeholder.any() else None
            ),
        )


@compile_kernel
def _fill_rows(
    source: Any, fixed_mask: int, rows: Any, row_words: Any, set_hashes: Any, setting_hashes: Any
) -> None:
    """Copy the scalars, count the IDs of each view, and hash all IDs, tests and settings."""
    data, records, all_references, all_masks, entry_hashes = source
    for row in range(len(records)):
        record = records[row]
        for column in range(_NODE):
            offset = record[HEADER_OFFSET] + ESTIMATE_OFFSET + 8 * column
            row_words[row, column] = load_word(data, offset)
        start, end = record[REFERENCES_START], record[REFERENCES_END]
        references, masks = all_references[start:end], all_masks[start:end]
        counted_kinds = get_counted_kinds(record[PRESENT_MASKS], fixed_mask)
        for mask in range(1, ALL_KINDS_MASK + 1):
            if record[PRESENT_MASKS] >> mask & 1 and mask & counted_kinds:
                id_count = np.int32(0)
                for i in range(len(masks)):
                    id_count = np.int32(id_count + (masks[i] == np.uint8(mask)))
                for view in range(len(_VIEWS)):
                    rows[row, _NODE + _FIRST_VIEW + view] += id_count * (mask & _VIEWS[view] != 0)
        low = high = test_low = test_high = settings = np.uint64(0)
        for i in range(len(masks)):
            entry_hash = entry_hashes[references[i]]
            key_hash = entry_hash * np.uint64(masks[i] & counted_kinds != 0)
            test_hash = entry_hash * np.uint64(masks[i] & TEST_CASE_MASK != 0)
            low, high = low + key_hash, high + key_hash * key_hash
            test_low, test_high = test_low + test_hash, test_high + test_hash * test_hash
            settings += entry_hash * np.uint64(masks[i] & SETTING_KINDS != 0)
        setting_hashes[row] = settings
        if test_low == 0 and test_high == 0:
            test_low, test_high = low, high
        set_hashes[2 * row, 0], set_hashes[2 * row, 1] = low, high
        set_hashes[2 * row + 1, 0], set_hashes[2 * row + 1, 1] = test_low, test_high


@compile_kernel
def _intern_trials(data: Any, records: Any, trials: Any, indexes: Any) -> None:
    for row in range(len(records)):
        start, end = records[row, TRIAL_OFFSET], records[row, TRIAL_END]
        if start < end:
            indexes[row] = intern_text_inline(trials, 0, data, start, end)


@compile_kernel
def _gather_columns(table: Any, table_words: Any, rows: Any, columns: Any) -> None:
    for position in range(len(rows)):
        prefetch(table, rows[min(position + _PREFETCH_DISTANCE, len(rows) - 1)] * _ROW_FIELD_COUNT)
        row = np.uint64(rows[position])
        for column in range(_NODE):
            columns[column, position] = table_words[row, column]
        for column in range(_NODE, _COLUMN_COUNT):
            columns[column, position] = table[row, _NODE + column]


@compile_kernel
def _renumber_by_first_appearance(values: Any, numbers: Any) -> None:
    """Renumber `values` in place. A negative value, which means none, stays."""
    distinct_count = 0
    for i in range(len(values)):
        if values[i] < 0:
            continue
        if numbers[values[i]] == 0:
            distinct_count += 1
            numbers[values[i]] = distinct_count
        values[i] = numbers[values[i]] - 1
