"""The per-record columns that the statistical method reads."""

from typing import Any

import numpy as np

from forkline.pooling.arrays import Array, GrowingArray
from forkline.pooling.fork_tree import ForkTree
from forkline.pooling.intrinsics import compile_kernel
from forkline.pooling.key_table import KEY_WORDS, KeyTable, hash_key, load_key
from forkline.pooling.kinds import SHARED_SEED, get_counted_kinds
from forkline.pooling.per_test.metric_columns import MetricColumns
from forkline.pooling.queries import RecordColumns
from forkline.pooling.record_chunk import (
    ESTIMATE_WORD,
    EVIDENCE_COUNT,
    KEYS_WORD,
    MASKS_OFFSET,
    WORD_OFFSET,
    RecordChunk,
    view_words,
)
from forkline.records.layout import ALL_KINDS_MASK, KIND_MASKS, UNSPECIFIED_KIND_MASK

_VIEWS = (*KIND_MASKS.values(), UNSPECIFIED_KIND_MASK, ALL_KINDS_MASK)
# A row is 12 words. Floats are kept as their bits; the view sizes follow _FIRST_VIEW.
_ESTIMATE, _PRECISION, _SAMPLE_COUNT, _WORKER, _EVIDENCE_SET, _NODE, _FIRST_VIEW = range(7)
_COLUMN_COUNT = _FIRST_VIEW + len(_VIEWS)


class RecordTable:
    """One row for each distinct record, in arrival order."""

    def __init__(self, fixed_mask: int) -> None:
        self._fixed_mask = fixed_mask
        self._rows = GrowingArray(np.int64, _COLUMN_COUNT)
        self._tree = ForkTree()
        self._evidence_sets = KeyTable()

    @property
    def size_bytes(self) -> int:
        return self._rows.size_bytes + self._tree.size_bytes + self._evidence_sets.size_bytes

    def add_records(self, chunk: RecordChunk) -> None:
        """Append a row for each record of `chunk`."""
        rows = np.zeros((len(chunk.records), _COLUMN_COUNT), np.int64)
        set_hashes = np.zeros((len(rows), KEY_WORDS), np.uint64)
        _fill_rows(chunk.words, chunk.octets, chunk.records, self._fixed_mask, rows, set_hashes)
        offsets = np.arange(0, set_hashes.size, KEY_WORDS, dtype=np.uint32)
        rows[:, _EVIDENCE_SET] = self._evidence_sets.intern(view_words(set_hashes), offsets)
        rows[:, _NODE] = self._tree.add_paths(chunk)
        rows[:, _WORKER] = self._tree.get_name_indexes(rows[:, _NODE])
        self._rows.extend(rows)

    def count_workers(self, rows: Array) -> int:
        """Return the number of distinct worker IDs in `rows`."""
        return int(np.count_nonzero(np.bincount(self._rows.values[rows, _WORKER])))

    def build_columns(
        self, rows: Array, record_ids: Array, metrics: MetricColumns
    ) -> RecordColumns:
        """Return the columns of `rows`, which are in the order of `record_ids`."""
        columns = np.empty((_COLUMN_COUNT, len(rows)), np.int64)
        _gather_columns(self._rows.values, rows, columns)
        for column in columns[_WORKER], columns[_EVIDENCE_SET]:
            _renumber_by_first_appearance(column, np.zeros(column.max(initial=0) + 1, np.int32))
        node_indexes, node_parents, node_names = self._tree.extract_subtree(columns[_NODE])
        return RecordColumns(
            record_ids=record_ids,
            estimates=columns[_ESTIMATE].view(np.float64),
            precisions=columns[_PRECISION].view(np.float64),
            sample_counts=columns[_SAMPLE_COUNT],
            worker_indexes=columns[_WORKER],
            evidence_set_indexes=columns[_EVIDENCE_SET],
            view_sizes=dict(zip(_VIEWS, columns[_FIRST_VIEW:], strict=True)),
            node_indexes=node_indexes,
            node_parents=node_parents,
            node_names=node_names,
            metrics=metrics,
        )


@compile_kernel
def _fill_rows(
    words: Any, octets: Any, records: Any, fixed_mask: int, rows: Any, set_hashes: Any
) -> None:
    """Copy the scalars, count the IDs of each view and hash each ID set."""
    for row in range(len(records)):
        offset = records[row, WORD_OFFSET]
        for column in range(_SAMPLE_COUNT + 1):
            rows[row, column] = np.int64(words[offset + ESTIMATE_WORD + column])
        masks = octets[records[row, MASKS_OFFSET] :][: records[row, EVIDENCE_COUNT]]
        counted_kinds = get_counted_kinds(masks, fixed_mask)
        for column in range(len(_VIEWS)):
            view_size = 0
            for i in range(len(masks)):
                view_size += (masks[i] & counted_kinds != 0) & (masks[i] & _VIEWS[column] != 0)
            rows[row, _FIRST_VIEW + column] = view_size
        low = high = np.uint64(0)
        for i in range(len(masks)):
            if masks[i] & counted_kinds:
                key_hash = hash_key(
                    SHARED_SEED, load_key(words, offset + KEYS_WORD + i * KEY_WORDS)
                )
                low, high = low + key_hash, high + key_hash * key_hash
        set_hashes[row, 0], set_hashes[row, 1] = low, high


@compile_kernel
def _gather_columns(table: Any, rows: Any, columns: Any) -> None:
    for position in range(len(rows)):
        for column in range(_COLUMN_COUNT):
            columns[column, position] = table[rows[position], column]


@compile_kernel
def _renumber_by_first_appearance(values: Any, numbers: Any) -> None:
    distinct_count = 0
    for i in range(len(values)):
        if numbers[values[i]] == 0:
            distinct_count += 1
            numbers[values[i]] = distinct_count
        values[i] = numbers[values[i]] - 1
