"""The scores, tags and other IDs of a run's scored records, for one hash partition of the IDs.

The index is an append-only log of segments. A segment is one record's list of keys for one
subject: a metric, the tags, or the context (the IDs of one kind that are not tests). Consecutive
segments of a record with equal key lists store the list once.

A metric's segment omits null scores. If no metric has a score for every test of a record, one more
segment, of a metric with an empty name and no scores, lists the tests.
"""

from dataclasses import dataclass
from typing import Any

import numpy as np

from forkline.errors import CorruptDataError
from forkline.pooling.arrays import Array, GrowingArray
from forkline.pooling.evidence_index import EvidenceIndex
from forkline.pooling.intrinsics import (
    compile_inline,
    compile_kernel,
    compile_subroutine,
    multiply_fold,
)
from forkline.pooling.key_table import (
    KEY_WORDS,
    TABLE_SEED,
    KeyTable,
    hash_key,
    intern_key,
    load_key,
)
from forkline.pooling.kinds import SHARED_SEED, compute_key_partition
from forkline.pooling.record_chunk import (
    EVIDENCE_COUNT,
    KEYS_WORD,
    MASKS_OFFSET,
    WORD_OFFSET,
    RecordChunk,
)
from forkline.records.intrinsics import are_texts_equal, load_uint32, load_word
from forkline.records.layout import ALL_KINDS_MASK, NULLABLE_VERSION, TEST_CASE_MASK, VERSION_OFFSET
from forkline.records.limits import MAX_REPEATS
from forkline.records.message_pack import NIL, read_container, skip_element
from forkline.records.score_access import expand_column, locate_elements, locate_tail, read_column

# Columns of `segments`. SUBJECT is the text index of a metric's name, TAGS, or CONTEXT minus a
# kind mask. The scores of a metric start in `passes` or in `values`, and the other start is -1.
# REPEATS_START is -1 if every test has one score. TOTAL_COUNT counts the keys of all partitions.
ROW, SUBJECT, KEYS_START, KEY_COUNT, TOTAL_COUNT = range(5)
PASSES_START, VALUES_START, REPEATS_START = range(5, 8)
TAGS = CONTEXT = -1
# Columns of `summaries`, which describe a metric's segment over all partitions. Only the first
# three count null scores, and the last four are of the tests' means.
ATTEMPTED_TEST_COUNT, MIN_REPEAT_COUNT, MAX_REPEAT_COUNT, IS_PASS_FAIL, SCORE_COUNT = range(5)
LOWEST, HIGHEST, FINGERPRINT, MEAN_SUM, SQUARED_DEVIATIONS, MEAN_SPREAD = range(5, 11)
# Columns of `key_facts`. NAME_START is 0 for an ID without a name. FIRST_TAGS is 0 or one more
# than the text index of the first tags that arrived; a TAGS segment lists the keys that have those.
KEY_HASH, NAME_START, FIRST_TAGS = range(3)
# Indexes of the lengths that `_append_records` advances.
_SEGMENTS, _KEYS, _PASSES, _VALUES, _REPEATS, _OTHER_TAGS, _TEXT_BYTES, _TEXT_SPANS = range(8)


@dataclass(frozen=True)
class ScoreLog:
    """The contents of a `ScoreIndex` at one time. Later additions change nothing that it uses."""

    segments: Array
    summaries: Array
    keys: Array  # the key indexes of all segments
    passes: Array
    values: Array
    repeats: Array
    other_tags: Array  # rows of (record row, key index, text index) for tags unlike the first
    text_bytes: Array
    text_spans: Array
    key_facts: Array
    key_words: Array
    key_slots: Array

    def get_text(self, index: int) -> bytes:
        """Return a metric's name in UTF-8, or a test's tags in MessagePack."""
        start, end = self.text_spans[index]
        return self.text_bytes[start:end].tobytes()

    def find_subject(self, metric: str) -> int:
        """Return the subject of the segments of `metric`, or a number that no segment has."""
        name = np.frombuffer(metric.encode(), np.uint8)
        return _find_text(self.text_bytes, self.text_spans, name)


class ScoreIndex:
    """Numbers keys through `evidence`, and so holds the same partition. Not thread-safe."""

    def __init__(self, evidence: EvidenceIndex) -> None:
        self._evidence = evidence
        self._texts = KeyTable()
        self._summaries = GrowingArray(np.float64, MEAN_SPREAD + 1)
        self._key_facts = GrowingArray(np.int64, FIRST_TAGS + 1)
        self._arrays = (
            GrowingArray(np.int64, REPEATS_START + 1),
            GrowingArray(np.uint32),
            GrowingArray(np.uint8),
            GrowingArray(np.float64),
            GrowingArray(np.uint16),
            GrowingArray(np.int64, 3),
            GrowingArray(np.uint8),
            GrowingArray(np.int64, 2),
        )
        self._arrays[_TEXT_BYTES].extend(np.array([NIL], np.uint8))

    @property
    def size_bytes(self) -> int:
        parts = self._texts, self._summaries, self._key_facts, *self._arrays
        return sum(part.size_bytes for part in parts)

    def get_log(self) -> ScoreLog:
        """Return the current contents."""
        segments, *arrays = (array.values for array in self._arrays)
        table, key_facts = self._evidence.keys, self._key_facts.values
        key_arrays = key_facts, table.keys.values[: len(key_facts)], table.slots
        return ScoreLog(*(segments, self._summaries.values, *arrays, *key_arrays))

    def add_records(self, chunk: RecordChunk, first_row: int) -> Array | None:
        """Index the scored records of `chunk`, whose rows start at `first_row`.

        If there are any, returns the index of every key of `chunk`, or -1 in another partition.
        """
        sizes = np.zeros(len(self._arrays), np.int64)
        max_value_count = _measure_records(chunk.octets, chunk.records, sizes)
        if not max_value_count:
            return None
        key_indexes = self._intern_keys(chunk)
        max_key_count = int(chunk.records[:, EVIDENCE_COUNT].max())
        self._texts.reserve(int(sizes[_TEXT_SPANS]))
        lengths = np.array([array.length for array in self._arrays])
        arrays = tuple(map(GrowingArray.reserve, self._arrays, sizes.tolist()))
        is_valid = _append_records(
            (chunk.octets, chunk.records, key_indexes, first_row, self._evidence.selection[0]),
            (arrays, lengths, self._texts.slots, self._texts.keys.storage, TABLE_SEED),
            self._summaries.reserve(int(sizes[_SEGMENTS])),
            self._key_facts.storage,
            np.empty(max_key_count + 1, np.int64),
            np.empty(max_key_count, np.int32),
            np.empty(max_value_count, np.float64),
        )
        if not is_valid:
            raise CorruptDataError("a stored record's names or tags are not valid MessagePack")
        for array, length in zip(self._arrays, lengths.tolist(), strict=True):
            array.length = length
        self._summaries.length = self._arrays[_SEGMENTS].length
        self._texts.keys.length = self._arrays[_TEXT_SPANS].length
        return key_indexes

    def _intern_keys(self, chunk: RecordChunk) -> Array:
        """Return the index of every key of `chunk`, or -1 if it is in another partition."""
        is_owned = np.empty(chunk.records[:, EVIDENCE_COUNT].sum(), np.bool_)
        offsets = np.empty(len(is_owned), np.uint32)
        count = _select_keys(
            chunk.words, chunk.records, self._evidence.selection, is_owned, offsets
        )
        key_indexes = self._evidence.intern_keys(chunk.words, offsets[:count]).view(np.int32)
        if count < len(is_owned):
            owned_indexes, key_indexes = key_indexes, np.full(len(is_owned), -1, np.int32)
            key_indexes[np.flatnonzero(is_owned)] = owned_indexes
        new_keys = self._evidence.keys.keys.values[self._key_facts.length :]
        _start_key_facts(new_keys, self._key_facts.reserve(len(new_keys))[self._key_facts.length :])
        self._key_facts.length += len(new_keys)
        return key_indexes


@compile_inline
def compare_texts(left: Any, right: Any) -> Any:
    """Return a number with the sign of `left` - `right`. UTF-8 sorts like its code points."""
    for index in range(min(len(left), len(right))):
        if left[index] != right[index]:
            return np.int64(left[index]) - np.int64(right[index])
    return len(left) - len(right)


@compile_kernel
def _find_text(text_bytes: Any, spans: Any, text: Any) -> int:
    for index in range(len(spans)):
        if compare_texts(text_bytes[spans[index, 0] : spans[index, 1]], text) == 0:
            return index
    return len(spans)


@compile_kernel
def _measure_records(data: Any, records: Any, sizes: Any) -> int:
    """Bound the growth of each array. Return the most scores in a column, or 0 without any."""
    max_value_count = 0
    for row in range(len(records)):
        names_offset, tags_offset, offset, end = locate_tail(data, 8 * records[row, WORD_OFFSET])
        if offset == end:
            continue
        key_count = records[row, EVIDENCE_COUNT]
        tagged_count = key_count if tags_offset < offset else 0
        sizes[_SEGMENTS] += 2 + min(key_count, ALL_KINDS_MASK // 2)
        sizes[_KEYS] += key_count + tagged_count
        sizes[_OTHER_TAGS] += tagged_count
        sizes[_TEXT_SPANS] += 1 + tagged_count
        sizes[_TEXT_BYTES] += offset - names_offset
        while offset < end:
            _, name_size, _, value_count, offset = read_column(data, offset, key_count)
            max_value_count = max(max_value_count, value_count)
            sizes[_SEGMENTS] += 1
            sizes[_TEXT_SPANS] += 1
            sizes[_TEXT_BYTES] += name_size
            for array in (_KEYS, _REPEATS):
                sizes[array] += min(key_count, value_count)
            for array in (_PASSES, _VALUES):
                sizes[array] += value_count
    return max_value_count


@compile_kernel
def _select_keys(words: Any, records: Any, selection: Any, is_owned: Any, offsets: Any) -> int:
    _, partition, partition_count = selection
    position = owned_count = 0
    for row in range(len(records)):
        for i in range(records[row, EVIDENCE_COUNT]):
            offset = records[row, WORD_OFFSET] + KEYS_WORD + i * KEY_WORDS
            is_owned[position] = partition_count == 1 or (
                compute_key_partition(load_key(words, offset), partition_count) == partition
            )
            offsets[owned_count] = offset
            owned_count += is_owned[position]
            position += 1
    return owned_count


@compile_kernel
def _start_key_facts(keys: Any, facts: Any) -> None:
    for i in range(len(keys)):
        key_hash = hash_key(SHARED_SEED, (keys[i, 0], keys[i, 1], keys[i, 2], keys[i, 3]))
        facts[i, KEY_HASH], facts[i, NAME_START], facts[i, FIRST_TAGS] = np.int64(key_hash), 0, 0


@compile_kernel
def _append_records(
    source: Any, log: Any, summaries: Any, key_facts: Any, offsets: Any, counts: Any, values: Any
) -> bool:
    data, records, chunk_keys, first_row, fixed_mask = source
    lengths, keys_end = log[1], 0
    for index in range(len(records)):
        row, record_offset = first_row + index, 8 * records[index, WORD_OFFSET]
        keys = chunk_keys[keys_end : keys_end + records[index, EVIDENCE_COUNT]]
        keys_end += len(keys)
        names_offset, tags_offset, offset, end = locate_tail(data, record_offset)
        if offset == end:
            continue
        if names_offset < tags_offset and _has_unnamed_key(keys, key_facts):
            if not locate_elements(data, names_offset, tags_offset, offsets[: len(keys) + 1]):
                return False
            _append_names(log, data, offsets, keys, key_facts)
        if tags_offset < offset and not _append_tags(
            log, data, (tags_offset, offset), keys, key_facts, row
        ):
            return False
        has_null = load_uint32(data, record_offset + VERSION_OFFSET) == NULLABLE_VERSION
        masks, first_segment = data[records[index, MASKS_OFFSET] :], lengths[_SEGMENTS]
        while offset < end:
            name_offset, name_size, is_pass_fail, _, next_offset = read_column(
                data, offset, len(keys)
            )
            expand_column(data, record_offset, offset, counts, values)
            subject = _intern_text(log, data, name_offset, name_offset + name_size)
            summary = summaries[lengths[_SEGMENTS]]
            _count_attempts(counts[: len(keys)], values, summary)
            summary[IS_PASS_FAIL] = (
                _drop_nulls(counts[: len(keys)], values) if has_null else is_pass_fail
            )
            _append_scores(log, keys, counts, values, summary, row, subject)
            offset = next_offset
        _append_tests(log, data, keys, masks, summaries, first_segment, row)
        _append_context(log, keys, masks, fixed_mask, row)
    return True


@compile_inline
def _count_attempts(counts: Any, values: Any, summary: Any) -> None:
    """A test whose first attempt is null does not lower MIN_REPEAT_COUNT."""
    test_count = max_count = start = 0
    min_count = MAX_REPEATS
    for count in counts:
        test_count, max_count = test_count + (count > 0), max(max_count, count)
        if 0 < count < min_count and not np.isnan(values[start]):
            min_count = count
        start += count
    summary[ATTEMPTED_TEST_COUNT], summary[MAX_REPEAT_COUNT] = test_count, max_count
    summary[MIN_REPEAT_COUNT] = min_count


@compile_inline
def _drop_nulls(counts: Any, values: Any) -> bool:
    """Remove the null scores of an expanded column. Return whether the others are all 0 or 1."""
    start = present_count = 0
    is_pass_fail = True
    for i in range(len(counts)):
        repeats, first = values[start : start + counts[i]], present_count
        for value in repeats:
            if not np.isnan(value):
                values[present_count] = value
                present_count += 1
                is_pass_fail &= value == 0 or value == 1
        start, counts[i] = start + counts[i], present_count - first
    return is_pass_fail


@compile_inline
def _append_tests(
    log: Any, data: Any, keys: Any, masks: Any, summaries: Any, first_segment: Any, row: Any
) -> None:
    """List the tests of a record, unless one of its segments from `first_segment` on does."""
    arrays, lengths = log[0], log[1]
    key_count = test_count = 0
    for i in range(len(keys)):
        test_count += masks[i] & TEST_CASE_MASK
    for segment in range(first_segment, lengths[_SEGMENTS]):
        if arrays[_SEGMENTS][segment, TOTAL_COUNT] == test_count:
            return
    for i in range(len(keys)):
        if masks[i] & TEST_CASE_MASK and keys[i] >= 0:
            arrays[_KEYS][lengths[_KEYS] + key_count] = keys[i]
            key_count += 1
    for column in range(MEAN_SPREAD + 1):
        summaries[lengths[_SEGMENTS], column] = 0
    _append_segment(log, row, _intern_text(log, data, 0, 0), key_count, test_count)


@compile_inline
def _has_unnamed_key(keys: Any, key_facts: Any) -> bool:
    is_found = False
    for key in keys:
        is_found |= key >= 0 and key_facts[key, NAME_START] == 0
    return is_found


@compile_inline
def _append_text(log: Any, data: Any, start: Any, end: Any) -> Any:
    """Copy `data[start:end]` to the text bytes, and return where it starts there."""
    text_bytes, first = log[0][_TEXT_BYTES], log[1][_TEXT_BYTES]
    for i in range(end - start):
        text_bytes[first + i] = data[start + i]
    log[1][_TEXT_BYTES] += end - start
    return first


@compile_subroutine
def _intern_text(log: Any, data: Any, start: Any, end: Any) -> Any:
    """Return the text index of `data[start:end]`. Texts are compared by a keyed 128-bit hash."""
    arrays, lengths, slots, text_keys, seed = log
    left, right = seed[0], seed[1]
    for position in range(start, end, 8):
        word = np.uint64(0)
        if position + 8 <= end:
            word = load_word(data, position)
        else:
            for i in range(position, end):
                word = word << np.uint64(8) | np.uint64(data[i])
        left, right = multiply_fold(left ^ word, seed[2]), multiply_fold(right + word, seed[3])
    key = (left, right, np.uint64(end - start), np.uint64(0))
    count = lengths[_TEXT_SPANS]
    index = intern_key(slots, text_keys, count, hash_key(seed, key) >> np.uint64(32), key)
    if index == count:
        arrays[_TEXT_SPANS][index, 0] = _append_text(log, data, start, end)
        arrays[_TEXT_SPANS][index, 1] = lengths[_TEXT_BYTES]
        lengths[_TEXT_SPANS] += 1
    return index


@compile_subroutine
def _append_segment(log: Any, row: Any, subject: Any, key_count: Any, total_count: Any) -> Any:
    """Add a segment for the `key_count` keys that follow the stored ones, and return it."""
    segments, stored_keys, lengths = log[0][_SEGMENTS], log[0][_KEYS], log[1]
    index, start = lengths[_SEGMENTS], lengths[_KEYS]
    is_copy = index > 0 and segments[index - 1, KEY_COUNT] == key_count
    if is_copy:
        previous_start = segments[index - 1, KEYS_START]
        for i in range(key_count):
            is_copy &= stored_keys[previous_start + i] == stored_keys[start + i]
    segment = segments[index]
    segment[ROW], segment[SUBJECT] = row, subject
    segment[KEYS_START] = segments[index - 1, KEYS_START] if is_copy else start
    segment[KEY_COUNT], segment[TOTAL_COUNT] = key_count, total_count
    segment[PASSES_START] = segment[VALUES_START] = segment[REPEATS_START] = -1
    lengths[_SEGMENTS] += 1
    lengths[_KEYS] += 0 if is_copy else key_count
    return index


@compile_inline
def _append_names(log: Any, data: Any, offsets: Any, keys: Any, key_facts: Any) -> None:
    for i in range(len(keys)):
        if keys[i] >= 0 and key_facts[keys[i], NAME_START] == 0 and data[offsets[i]] != NIL:
            key_facts[keys[i], NAME_START] = _append_text(log, data, offsets[i], offsets[i + 1])


@compile_inline
def _append_tags(log: Any, data: Any, bounds: Any, keys: Any, key_facts: Any, row: Any) -> bool:
    """Return whether the tags section between `bounds` is well-formed."""
    arrays, lengths, key_count = log[0], log[1], 0
    text_bytes, spans = arrays[_TEXT_BYTES], arrays[_TEXT_SPANS]
    stored_keys, end = arrays[_KEYS][lengths[_KEYS] :], bounds[1]
    element_count, offset = read_container(data, bounds[0], end)
    if element_count != len(keys):
        return False
    for key in keys:
        # Most tests arrive with the tags that they have already. No MessagePack value is a prefix
        # of another, so equal bytes need no parsing or hashing.
        first_tags = key_facts[np.uint64(key), FIRST_TAGS] if key >= 0 else 0
        if first_tags:
            start = spans[np.uint64(first_tags - 1), 0]
            size = spans[np.uint64(first_tags - 1), 1] - start
            if offset + size <= end and are_texts_equal(data, offset, text_bytes, start, size):
                stored_keys[np.uint64(key_count)] = key
                key_count, offset = key_count + 1, offset + size
                continue
        start, offset = offset, skip_element(data, offset, end)
        if offset > end:
            return False
        if key < 0 or data[start] == NIL:
            continue
        text = _intern_text(log, data, start, offset)
        if first_tags:
            other = arrays[_OTHER_TAGS][lengths[_OTHER_TAGS]]
            other[0], other[1], other[2] = row, key, text
            lengths[_OTHER_TAGS] += 1
        else:
            key_facts[key, FIRST_TAGS], stored_keys[key_count] = text + 1, key
            key_count += 1
    _append_segment(log, row, TAGS, key_count, 0)
    return bool(offset == end)


@compile_inline
def _append_scores(
    log: Any, keys: Any, counts: Any, values: Any, summary: Any, row: Any, subject: Any
) -> None:
    """Store each key's repeats in order. The tests' means replace the start of `values`."""
    arrays, lengths = log[0], log[1]
    key_count = total_count = score_count = stored_count = 0
    lowest, highest, stored = values[0], values[0], arrays[_VALUES][lengths[_VALUES] :]
    for i in range(len(keys)):
        if counts[i] == 0:
            continue
        total = 0.0
        for value in values[score_count : score_count + counts[i]]:
            total, lowest, highest = total + value, min(lowest, value), max(highest, value)
            stored[np.uint64(stored_count)] = value
            stored_count += keys[i] >= 0
        values[total_count] = total if counts[i] == 1 else total / counts[i]
        if keys[i] >= 0:
            arrays[_KEYS][lengths[_KEYS] + key_count] = keys[i]
            arrays[_REPEATS][lengths[_REPEATS] + key_count] = counts[i]
            key_count += 1
        total_count, score_count = total_count + 1, score_count + counts[i]
    summary[SCORE_COUNT], summary[LOWEST], summary[HIGHEST] = score_count, lowest, highest
    _summarize_means(values[:total_count], summary)
    segment = arrays[_SEGMENTS][_append_segment(log, row, subject, key_count, total_count)]
    if score_count > total_count:
        segment[REPEATS_START] = lengths[_REPEATS]
        lengths[_REPEATS] += key_count
    if summary[IS_PASS_FAIL]:
        for i in range(stored_count):
            arrays[_PASSES][lengths[_PASSES] + i] = stored[i] != 0
        segment[PASSES_START] = lengths[_PASSES]
        lengths[_PASSES] += stored_count
    else:
        segment[VALUES_START] = lengths[_VALUES]
        lengths[_VALUES] += stored_count


@compile_inline
def _summarize_means(means: Any, summary: Any) -> None:
    total, squares, lowest, highest = 0.0, 0.0, np.inf, -np.inf
    for value in means:
        total, lowest, highest = total + value, min(lowest, value), max(highest, value)
    mean = total / max(1, len(means))
    fingerprint, weight = 0.0, 0.0
    for value in means:
        squares += (value - mean) * (value - mean)
        weight += 1
        fingerprint += value * np.sqrt(weight + np.pi)  # other orders give other sums
    summary[FINGERPRINT] = fingerprint
    summary[MEAN_SUM], summary[SQUARED_DEVIATIONS] = total, squares
    summary[MEAN_SPREAD] = highest - lowest


@compile_inline
def _append_context(log: Any, keys: Any, masks: Any, fixed_mask: Any, row: Any) -> None:
    present_masks = 0
    for i in range(len(keys)):
        present_masks |= 1 << (masks[i] & ALL_KINDS_MASK)
    for mask in range(1, ALL_KINDS_MASK + 1):
        if not present_masks >> mask & 1 or mask & TEST_CASE_MASK or not mask & ~fixed_mask:
            continue
        key_count = total_count = 0
        for i in range(len(keys)):
            total_count += masks[i] == mask
            if masks[i] == mask and keys[i] >= 0:
                log[0][_KEYS][log[1][_KEYS] + key_count] = keys[i]
                key_count += 1
        _append_segment(log, row, CONTEXT - mask, key_count, total_count)
