"""What gates must know of each stored copy of a record. Copies can differ in their metadata."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import (
    compile_kernel,
    load_uint16,
    load_uint32,
    load_word,
    view_bytes,
)
from forkline.pooling.index.key_table import TextTable, compute_hashes, intern_text
from forkline.pooling.index.kinds import SHARED_SEED
from forkline.pooling.index.record_chunk import (
    HEADER_OFFSET,
    REFERENCES_END,
    REFERENCES_START,
    SCORES_END,
    SCORES_OFFSET,
    TRIAL_END,
    TRIAL_OFFSET,
    RecordChunk,
)
from forkline.pooling.index.roster_cells import list_reported_tests
from forkline.pooling.numerics.arrays import Array, GrowingArray
from forkline.records import gate_metadata
from forkline.records.kernels.score_access import read_column
from forkline.records.record_layout import METADATA_SIZE_OFFSET, SAMPLE_COUNT_OFFSET, TEST_CASE_MASK
from forkline.records.record_limits import MAX_IDS_PER_RECORD

# Columns of a copy. A record without test cases IS_FLAT, and all of its IDs count as tests.
# SAMPLE_COUNT is how many tests its mean can cover. NOTE is the index of its note, or -1.
# REPORTED_TESTS is -1, unless the record has a trial, scores, and tests that only its evidence
# names. It is then the index of a text with the 64-bit hashes of its other tests.
TEST_COUNT, IS_FLAT, SAMPLE_COUNT, METADATA_SIZE, REPORTED_TESTS, NOTE = range(6)
# Columns of a note, which a copy has if gates read its metadata. Each is the index of a text: the
# two of `extract_gate_metadata`, and for an imported record the 64-bit hash of each key, the kind
# masks and the scores section, raw or coded.
FIELDS, DIGESTS, KEY_HASHES, MASKS, SCORES = range(5)
_PREFIX_WORDS = tuple(np.frombuffer(b"".join(gate_metadata.FIELD_PREFIXES), np.uint64))


@dataclass(frozen=True)
class CopySet:
    """The copies of a record set. Later additions to their table change nothing that it uses."""

    table: Array
    rows: Array  # in the index, of each copy in `table`
    # Two rows: the numbers of the selected copies and their sources, as for `list_sources`. None
    # selects all copies, as one source.
    list_numbers: Callable[[], Array] | None
    row_positions: Array  # of each row in record ID order, or -1
    notes: Array
    text_bytes: Array
    text_bounds: Array

    def list_copies(self) -> tuple[Array, Array]:
        """Return the record position and the columns of each copy."""
        positions, (numbers, _) = self._select_copies()
        return positions, self.table.take(numbers, axis=0)

    def list_sources(self) -> tuple[Array, Array]:
        """Return the record position and the source of each copy, by source and then by arrival.

        A source is one ingress process of one stream. It is negative if the order is unknown.
        """
        positions, (_, sources) = self._select_copies()
        return positions, sources

    def _select_copies(self) -> tuple[Array, Array]:
        if self.list_numbers:
            copies = self.list_numbers()
        else:
            copies = np.array([np.arange(len(self.rows)), np.zeros(len(self.rows), np.int64)])
        positions = self.row_positions.take(self.rows.take(copies[0]))
        return positions[positions >= 0], copies[:, positions >= 0]

    def get_text(self, index: int) -> bytes:
        """Return a text of a note."""
        return self.text_bytes[self.text_bounds[index] : self.text_bounds[index + 1]].tobytes()

    def join_texts(self, indexes: Array) -> Array:
        """Return the concatenated bytes of some texts."""
        if len(indexes) == 1:
            return view_bytes(self.get_text(indexes[0]))
        starts, ends = self.text_bounds[indexes], self.text_bounds[indexes + 1]
        shifts = np.repeat(ends - np.cumsum(ends - starts), ends - starts)
        joined: Array = self.text_bytes.take(shifts + np.arange(len(shifts)))
        return joined


class CopyTable:
    """One row for each copy that an index has read. Not thread-safe."""

    def __init__(self) -> None:
        self._copies = GrowingArray(np.int32, NOTE + 1, is_append_only=True)
        self._notes = GrowingArray(np.int32, SCORES + 1, is_append_only=True)
        self._texts = TextTable()

    @property
    def size_bytes(self) -> int:
        return self._copies.size_bytes + self._notes.size_bytes + self._texts.size_bytes

    def select_copies(
        self, rows: Array, list_numbers: Callable[[], Array] | None, row_positions: Array
    ) -> CopySet:
        """Return the `CopySet` with these fields."""
        notes = self._notes.values, self._texts.data.values, self._texts.bounds.values
        return CopySet(self._copies.values, rows, list_numbers, row_positions, *notes)

    def add_records(self, chunk: RecordChunk) -> None:
        """Append the records of `chunk`, whose `entry_keys` must be intact."""
        start, count = self._copies.length, len(chunk.records)
        copies = self._copies.reserve(count)[start : start + count]
        if _fill_copies(chunk.data, chunk.records, chunk.masks, self._notes.length, copies):
            is_noted = copies[:, NOTE] >= 0
            self._add_notes(chunk, chunk.records[is_noted], copies[is_noted, METADATA_SIZE])
        if len(rows := np.flatnonzero(copies[:, REPORTED_TESTS] >= 0)):
            part = replace(chunk, records=chunk.records[rows])
            copies[rows, REPORTED_TESTS] = self._add_reported_tests(part, copies[rows, TEST_COUNT])
        self._copies.length += count

    def _add_reported_tests(self, chunk: RecordChunk, test_counts: Array) -> Array:
        """Return the `REPORTED_TESTS` of the records of `chunk`."""
        entry_hashes = compute_hashes(chunk.entry_keys, SHARED_SEED)
        hashes, _, lengths, _ = list_reported_tests(chunk, entry_hashes)
        starts, is_partial = np.cumsum(lengths) - lengths, lengths < test_counts
        sizes = 8 * lengths * is_partial
        indexes = _intern_spans(self._texts, hashes.view(np.uint8), 8 * starts, sizes)
        return np.where(is_partial, indexes, -1)

    def _add_notes(self, chunk: RecordChunk, records: Array, metadata_sizes: Array) -> None:
        distinct, starts = TextTable(), records[:, SCORES_END]
        indexes = _intern_spans(distinct, chunk.data, starts, metadata_sizes)
        data, bounds = distinct.data.values.data, distinct.bounds.values.tolist()
        texts = [
            text
            for index in range(len(distinct))
            for text in gate_metadata.extract_gate_metadata(data[bounds[index] : bounds[index + 1]])
        ]
        sizes, notes = np.array(list(map(len, texts))), np.empty((len(records), SCORES + 1), int)
        joined = view_bytes(b"".join(texts))
        pairs = _intern_spans(self._texts, joined, np.cumsum(sizes) - sizes, sizes)
        notes[:, :KEY_HASHES] = pairs.reshape(-1, 2)[indexes]
        is_imported = np.array(list(map(gate_metadata.may_be_imported, texts[::2])))[indexes]
        first_keys, first_scores = records[:, REFERENCES_START], records[:, SCORES_OFFSET]
        key_counts = (records[:, REFERENCES_END] - first_keys) * is_imported
        references = chunk.references[: records[-1, REFERENCES_END]]
        hashes = compute_hashes(chunk.entry_keys, SHARED_SEED).take(references).view(np.uint8)
        for column, *spans in (
            (KEY_HASHES, hashes, 8 * first_keys, 8 * key_counts),
            (MASKS, chunk.masks, first_keys, key_counts),
            (SCORES, chunk.data, first_scores, (starts - first_scores) * is_imported),
        ):
            notes[:, column] = _intern_spans(self._texts, *spans)
        self._notes.extend(notes)


def _intern_spans(table: TextTable, data: Array, starts: Array, sizes: Array) -> Array:
    """Return the index in `table` of each span of the bytes `data`, adding the new ones."""
    spans = np.column_stack([starts, starts + sizes]).astype(np.int64, copy=False)
    _replace_starts(table.reserve(len(spans), int(sizes.sum())), view_bytes(data.data), spans)
    table.commit()
    return spans[:, 0]


@compile_kernel
def _replace_starts(table: Any, data: Any, spans: Any) -> None:
    for span in spans:
        span[0] = intern_text(table, 0, data, span[0], span[1])


@compile_kernel
def _fill_copies(data: Any, records: Any, all_masks: Any, first_note: int, copies: Any) -> int:
    """Return the number of notes. A record's metadata follows its scores, raw or coded.

    REPORTED_TESTS becomes 0 for a record with a trial if none of its columns must have every test.
    """
    note_count = 0
    for index in range(len(records)):
        record, copy, test_count = records[index], copies[index], np.int32(0)
        header = record[HEADER_OFFSET]
        masks = all_masks[record[REFERENCES_START] : record[REFERENCES_END]]
        for i in range(len(masks)):
            test_count = np.int32(test_count + (masks[i] & TEST_CASE_MASK))
        sample_count = np.uint64(MAX_IDS_PER_RECORD)
        if record[SCORES_OFFSET] == record[SCORES_END]:
            sample_count = min(sample_count, load_word(data, header + SAMPLE_COUNT_OFFSET))
        position = record[SCORES_OFFSET]
        may_be_partial = position < record[SCORES_END] and record[TRIAL_OFFSET] < record[TRIAL_END]
        while may_be_partial and position < record[SCORES_END]:
            may_be_partial = load_uint16(data, position + 4) == 0  # its tests' repeats differ
            position = read_column(data, position, len(masks))[4]
        copy[REPORTED_TESTS] = 0 if may_be_partial else -1
        size, is_noted = load_uint32(data, header + METADATA_SIZE_OFFSET), False
        for offset in range(record[SCORES_END], record[SCORES_END] + size - 7):
            word = load_word(data, offset)
            is_noted |= (
                (word == _PREFIX_WORDS[0]) | (word == _PREFIX_WORDS[1]) | (word == _PREFIX_WORDS[2])
            )
        copy[TEST_COUNT] = test_count if test_count else len(masks)
        copy[IS_FLAT], copy[SAMPLE_COUNT] = test_count == 0, sample_count
        copy[METADATA_SIZE], copy[NOTE] = size, first_note + note_count if is_noted else -1
        note_count += is_noted
    return note_count
