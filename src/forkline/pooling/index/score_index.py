"""The scores, tags and other IDs of a run's scored records, for one hash partition of the IDs.

The index is an append-only log of segments. A segment is one record's list of keys for one
subject: a metric, the tags, or the context (the IDs of one kind that are not tests). Context keys
are the indexes of the partition's `KeyTable`. Tests have dense keys of their own.

A list has two parts, and equal parts are stored once. First come the *common* keys: the tests that
many earlier records have, or the context IDs that any has. The others are *rare*.

A metric's segment lists each test of its record, with at least one attempt. An attempt without
a score is NaN in `values` and NULL_PASS in `passes`. A placeholder's metric has an empty name.
"""

from dataclasses import dataclass, fields, replace
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import (
    are_texts_equal,
    compile_kernel,
    compile_subroutine,
    copy_text,
    multiply_fold,
    prefetch,
)
from forkline.compiled.kernel_helpers import compile_helper, compile_inline_helper
from forkline.pooling.index.chunk_keys import NO_KEY, ChunkKeys
from forkline.pooling.index.key_table import KeyTable, TextTable, find_keys, intern_text
from forkline.pooling.index.kinds import SHARED_SEED
from forkline.pooling.index.record_chunk import (
    HEADER_OFFSET,
    PRESENT_MASKS,
    REFERENCES_END,
    REFERENCES_START,
    RETRY,
    SCORES_END,
    SCORES_OFFSET,
    TAGS_SIZE,
    RecordChunk,
)
from forkline.pooling.numerics.arrays import Array, GrowingArray
from forkline.records.kernels.score_access import expand_column, load_layout, read_column
from forkline.records.record_layout import (
    ALL_KINDS_MASK,
    KEY_SIZE,
    NULLABLE_VERSION,
    PLACEHOLDER_RETRY,
    TEST_CASE_MASK,
)
from forkline.records.record_limits import MAX_REPEATS

# Columns of `segments`. KEY_COUNT includes COMMON_COUNT, and TOTAL_COUNT counts all partitions.
COMMON_START, COMMON_COUNT, RARE_START, KEY_COUNT, TOTAL_COUNT = range(5)
# The scores of a metric start in `passes` or in `values`, and the other start is -1.
# REPEATS_START is -1 if every test has one attempt.
PASSES_START, VALUES_START, REPEATS_START = range(5, 8)
NULL_PASS = 2
# A subject is the text index of a metric's name, TAGS, or CONTEXT minus a kind mask.
TAGS = CONTEXT = -1
# Columns of `summaries`, which describe a metric's segment over all partitions. Only the first
# three count null scores. FINGERPRINT and the next three are of the tests' means.
ATTEMPTED_TEST_COUNT, MIN_REPEAT_COUNT, MAX_REPEAT_COUNT, IS_PASS_FAIL, SCORE_COUNT = range(5)
LOWEST, HIGHEST, FINGERPRINT, MEAN_SUM, SQUARED_DEVIATIONS, MEAN_SPREAD = range(5, 11)
# The same as the last three, of each test's first score.
FIRST_SUM, FIRST_SQUARED_DEVIATIONS, FIRST_SPREAD = range(11, 14)
# LIST_FINGERPRINT hashes every attempt, and is 0 without nulls and repeats.
# PATTERN hashes only the number of attempts of each test, and which of them are null.
LIST_FINGERPRINT, ATTEMPT_COUNT, PATTERN, SCORED_TEST_COUNT = range(14, 18)
# Indexes of the arrays whose lengths the kernels advance, and of the other sizes of a chunk.
_SEGMENTS, _ROWS, _SUBJECTS, _PASSES, _VALUES, _REPEATS, _OTHER_TAGS, _NAMES, _TEST_IDS = range(9)
_LISTED_KEY_COUNT, _METRIC_NAMES_SIZE, _MAX_KEY_COUNT, _MAX_VALUE_COUNT = range(9, 13)
# Rows of the integer scratch array. For each ID of a record: its key or -1, whether that is common,
# its number of scores, and where they start. _ORDER has the IDs that a segment lists.
_KEYS, _IS_COMMON, _COUNTS, _STARTS, _ORDER, _RARE_ORDER, _LIST = range(7)
_MAX_RECORDS_PER_COMMON_HOLDER = 128
_KEY_INDEX_SIZE = 4
_NO_TAGS, _FIRST_TAGS = -2, -1  # of an entry; any other has the index of its text


@dataclass(frozen=True)
class ScoreLog:
    """The contents of a `ScoreIndex` at one time. Later additions change nothing that it uses."""

    segments: Array
    rows: Array  # the record of each segment
    subjects: Array
    passes: Array
    values: Array
    repeats: Array
    other_tags: Array  # rows of (record row, key index, text index) for tags unlike the first
    names: Array  # MessagePack strings
    test_ids: Array  # the index of each test in the `KeyTable`
    summaries: Array
    keys: Array  # the key indexes of all segments
    text_bytes: Array
    text_spans: Array
    # The next five have an element for each ID of the `KeyTable`.
    name_starts: Array  # 0 if it has no name
    is_shared: Array  # several records have it as context. It can become true.
    test_numbers: Array  # 0, or one more than its key as a test. It can become positive.
    # May be shorter: 0, or one more than the text index of the first tags that arrived.
    # A TAGS segment lists the keys that have those.
    first_tags: Array
    id_words: Array
    id_slots: Array
    max_key_count: int  # of a segment

    def omit_keys(self) -> "ScoreLog":
        """Return the segments' summaries and the texts, without a reference to the rest."""
        kept = "rows", "subjects", "summaries", "text_bytes", "text_spans"
        omitted: dict[str, Any] = {f.name: None for f in fields(self) if f.name not in kept}
        return replace(self, **omitted)

    def find_tests(self, other: "ScoreLog") -> Array:
        """Return the key in this log of each test of `other`, or else this log's test count."""
        words = other.id_words.take(other.test_ids, axis=0)
        numbers = np.append(self.test_numbers, np.uint32(0))
        keys = numbers[find_keys(self.id_slots, self.id_words, words)] - np.uint32(1)  # 0 wraps
        return np.array(np.minimum(keys, len(self.test_ids)), np.int64)

    def get_text(self, index: int) -> bytes:
        """Return a metric's name in UTF-8, or a test's tags in MessagePack."""
        start, end = self.text_spans[index]
        return self.text_bytes[start:end].tobytes()

    def find_subject(self, metric: str) -> int:
        """Return the subject of the segments of `metric`, or a number that no segment has."""
        name = np.frombuffer(metric.encode(), np.uint8)
        return _find_text(self.text_bytes, self.text_spans, name)


class ScoreIndex:
    """The scored records of the partition whose keys `keys` numbers. Not thread-safe."""

    def __init__(self, keys: KeyTable, fixed_mask: int) -> None:
        self._keys, self._fixed_mask = keys, fixed_mask
        self._texts, self._key_lists = TextTable(), TextTable()
        self._summaries = GrowingArray(np.float64, SCORED_TEST_COUNT + 1, is_append_only=True)
        self._id_columns = tuple(map(GrowingArray, (np.int64, np.bool_, np.uint32, np.int32)))
        self._holder_counts, self._max_key_count = GrowingArray(np.uint32), 0  # of each test
        self._arrays = (
            GrowingArray(np.int64, REPEATS_START + 1, is_append_only=True),
            GrowingArray(np.int32, is_append_only=True),
            GrowingArray(np.int32, is_append_only=True),
            GrowingArray(np.uint8, is_append_only=True),
            GrowingArray(np.float64, is_append_only=True),
            GrowingArray(np.uint16, is_append_only=True),
            GrowingArray(np.int64, 3, is_append_only=True),
            GrowingArray(np.uint8, is_append_only=True),
            GrowingArray(np.uint32, is_append_only=True),
        )
        self._arrays[_NAMES].pad_to(1)

    @property
    def size_bytes(self) -> int:
        arrays = self._summaries, self._holder_counts, *self._id_columns, *self._arrays
        text_bytes = self._texts.size_bytes + self._key_lists.size_bytes
        return text_bytes + sum(array.size_bytes for array in arrays)

    @property
    def key_arrays(self) -> tuple[GrowingArray, ...]:
        """The arrays that grow with this partition's keys. Every partition repeats the segments."""
        return self._texts.data, self._key_lists.data, *self._id_columns, *self._arrays[_PASSES:]

    @property
    def is_empty(self) -> bool:
        return not self._summaries.length

    def get_log(self) -> ScoreLog:
        """Return the current contents."""
        bounds = self._texts.bounds.values
        arrays: tuple[Any, ...] = (
            *(array.values for array in (*self._arrays, self._summaries)),
            self._key_lists.data.values.view(np.uint32),
            self._texts.data.values,
            np.column_stack([bounds[:-1], bounds[1:]]),
            *(array.values for array in self._id_columns),
            self._keys.keys.values[: self._id_columns[0].length],
            self._keys.slots,
            self._max_key_count,
        )
        return ScoreLog(*arrays)

    def add_records(self, chunk: RecordChunk, keys: ChunkKeys, first_row: int) -> None:
        """Index the scored records of `chunk`, whose rows start at `first_row`."""
        size_array = np.zeros(_MAX_VALUE_COUNT + 1, np.int64)
        _measure_records(chunk.data, chunk.records, size_array)
        sizes = size_array.tolist()
        if not sizes[_SEGMENTS]:
            return
        entry_count = len(keys.entry_indexes)
        tagged_count = entry_count if sizes[_OTHER_TAGS] else 0
        name_starts, is_shared, test_numbers, first_tags = self._id_columns
        columns = (
            name_starts.pad_to(keys.key_count),
            first_tags.pad_to(keys.key_count if tagged_count else first_tags.length),
        )
        text_size = int(chunk.entry_bounds[-1])
        sizes[_NAMES], sizes[_TEST_IDS] = text_size + KEY_SIZE, entry_count
        sizes[_ROWS] = sizes[_SUBJECTS] = sizes[_SEGMENTS]
        self._max_key_count = max(self._max_key_count, sizes[_MAX_KEY_COUNT])
        texts = self._texts.reserve(
            tagged_count + sizes[_SEGMENTS],
            text_size * bool(tagged_count) + sizes[_METRIC_NAMES_SIZE],
        )
        lists = self._key_lists.reserve(
            2 * sizes[_SEGMENTS], sizes[_LISTED_KEY_COUNT] * _KEY_INDEX_SIZE
        )
        lengths = np.array([array.length for array in self._arrays])
        arrays = tuple(map(GrowingArray.reserve, self._arrays, sizes))
        entries = keys.entry_indexes, chunk.entry_bounds, chunk.entry_texts
        entry_tags = np.empty(tagged_count, np.int32)
        _append_entries(entries, columns, arrays[_NAMES], lengths, texts, entry_tags)
        scratch = np.empty((_LIST + 1, sizes[_MAX_KEY_COUNT] + 1), np.int32)
        key_columns = (
            is_shared.pad_to(keys.key_count),
            test_numbers.pad_to(keys.key_count),
            self._holder_counts.reserve(entry_count),
        )
        _append_records(
            (chunk.data, chunk.records, chunk.references, chunk.masks, entry_tags),
            (keys.reference_indexes, keys.first_new_keys, first_row, self._fixed_mask),
            (arrays, lengths, lists, key_columns, scratch, scratch[_LIST].view(np.uint8)),
            texts,
            self._summaries.reserve(sizes[_SEGMENTS]),
            np.zeros(sizes[_MAX_VALUE_COUNT] + 1),  # branch-free loops read one more
            np.sqrt(np.arange(1, sizes[_MAX_KEY_COUNT] + 1) + np.pi),
        )
        for array, length in zip(self._arrays, lengths.tolist(), strict=True):
            array.length = length
        self._summaries.length = self._arrays[_SEGMENTS].length
        self._holder_counts.length = self._arrays[_TEST_IDS].length
        self._texts.commit()
        self._key_lists.commit()


@compile_inline_helper
def get_key(keys: Any, segment: Any, i: int) -> Any:
    """Return key `i` of the row `segment`."""
    rare_index = i - segment[COMMON_COUNT]
    return keys[
        np.uint64(segment[COMMON_START] + i if rare_index < 0 else segment[RARE_START] + rare_index)
    ]


@compile_inline_helper
def prefetch_segments(segments: Any, keys: Any, order: Any, index: Any) -> None:
    """Prefetch the segments after `order[index]`, and their rare keys."""
    if index + 16 < len(order):
        prefetch(segments, order[index + 16] * segments.shape[1])
        prefetch(keys, segments[order[index + 8], RARE_START])


@compile_subroutine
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
def _measure_records(data: Any, records: Any, sizes: Any) -> None:
    """Bound the growth of each array but the names, and the other `sizes`."""
    for record in records:
        offset, key_count = record[SCORES_OFFSET], record[REFERENCES_END] - record[REFERENCES_START]
        if offset == record[SCORES_END]:
            continue
        tagged_count = key_count if record[TAGS_SIZE] else 0
        sizes[_SEGMENTS] += 1
        for mask in range(2, ALL_KINDS_MASK + 1, 2):
            sizes[_SEGMENTS] += record[PRESENT_MASKS] >> mask & 1
        sizes[_LISTED_KEY_COUNT] += key_count + tagged_count
        sizes[_OTHER_TAGS] += tagged_count
        sizes[_MAX_KEY_COUNT] = max(sizes[_MAX_KEY_COUNT], key_count)
        has_null = load_layout(data, record[HEADER_OFFSET]) == NULLABLE_VERSION
        while offset < record[SCORES_END]:
            _, name_size, is_pass_fail, value_count, offset = read_column(data, offset, key_count)
            sizes[_MAX_VALUE_COUNT] = max(sizes[_MAX_VALUE_COUNT], value_count)
            sizes[_SEGMENTS] += 1
            sizes[_METRIC_NAMES_SIZE] += name_size
            sizes[_REPEATS] += key_count
            sizes[_PASSES] += (value_count + key_count) * (is_pass_fail or has_null)
            sizes[_VALUES] += (value_count + key_count) * (has_null or not is_pass_fail)


@compile_kernel
def _append_entries(
    entries: Any, columns: Any, names: Any, lengths: Any, texts: Any, entry_tags: Any
) -> None:
    """Store the names that are new, and fill `entry_tags`, which is empty if there are no tags."""
    keys, bounds, entry_texts = entries
    name_starts, first_tags = columns
    names_end, text_bytes, text_bounds = lengths[_NAMES], texts[1], texts[2]
    for entry in range(len(keys)):
        key, start, end = keys[entry], bounds[2 * entry], bounds[2 * entry + 1]
        if key != NO_KEY and start < end and name_starts[key] == 0:
            name_starts[key] = names_end
            names_end = copy_text(entry_texts, start, names, names_end, end - start)
    lengths[_NAMES] = names_end
    for entry in range(len(entry_tags)):
        key, start, end = keys[entry], bounds[2 * entry + 1], bounds[2 * entry + 2]
        if key == NO_KEY or start == end:
            entry_tags[entry] = _NO_TAGS
            continue
        entry_tags[entry], first = _FIRST_TAGS, first_tags[key]
        if not first:
            first_tags[key] = intern_text(texts, 0, entry_texts, start, end) + 1
        elif text_bounds[first] - text_bounds[first - 1] != end - start or not are_texts_equal(
            entry_texts, start, text_bytes, text_bounds[first - 1], end - start
        ):
            entry_tags[entry] = intern_text(texts, 0, entry_texts, start, end)


@compile_kernel
def _append_records(
    source: Any, indexes: Any, log: Any, texts: Any, summaries: Any, values: Any, roots: Any
) -> None:
    data, records, all_references, all_masks, entry_tags = source
    all_keys, first_new_keys, first_row, fixed_mask = indexes
    arrays, lengths = log[0], log[1]
    for index in range(len(records)):
        record = records[index]
        offset, start, end = record[SCORES_OFFSET], record[REFERENCES_START], record[REFERENCES_END]
        if offset == record[SCORES_END]:
            continue
        keys, masks, counts = (
            all_keys[start:end],
            all_masks[start:end],
            log[4][_COUNTS][: end - start],
        )
        row_start = lengths[_SEGMENTS]
        _assign_keys(log, keys, masks, first_new_keys[index], first_row + index)
        if record[TAGS_SIZE]:
            _append_tags(log, first_row + index, all_references[start:end], masks, entry_tags)
        has_null = load_layout(data, record[HEADER_OFFSET]) == NULLABLE_VERSION
        for i in range(len(masks)):
            counts[i] = masks[i] & TEST_CASE_MASK
        first_segment = segment_index = _append_segment(log, len(keys), 0)
        while offset < record[SCORES_END]:
            name_offset, name_size, is_pass_fail, value_count, next_offset = read_column(
                data, offset, len(keys)
            )
            expand_column(data, offset, masks, counts, values)
            segment, summary = arrays[_SEGMENTS][segment_index], summaries[segment_index]
            for column in range(PASSES_START):
                segment[column] = arrays[_SEGMENTS][first_segment, column]
            name_end = name_offset + name_size * (record[RETRY] != PLACEHOLDER_RETRY)
            arrays[_SUBJECTS][segment_index] = intern_text(texts, 0, data, name_offset, name_end)
            _count_attempts(counts, values, has_null, summary)
            summary[ATTEMPTED_TEST_COUNT] *= record[RETRY] != PLACEHOLDER_RETRY
            summary[ATTEMPT_COUNT] = value_count
            summary[IS_PASS_FAIL] = (
                _is_pass_fail(values[:value_count]) if has_null else is_pass_fail
            )
            is_listed = has_null or summary[MAX_REPEAT_COUNT] > 1
            summary[LIST_FINGERPRINT] = (
                _hash_lists(counts, values[:value_count]) if is_listed else 0
            )
            # With one attempt for each test, the loops below need no unpredictable branch.
            is_single = summary[MAX_REPEAT_COUNT] == 1 and value_count == segment[TOTAL_COUNT]
            summary[PATTERN] = _hash_pattern(
                counts[: len(counts) * (not is_single)], values[: value_count * has_null]
            )
            _append_scores(log, segment, counts, values, summary)
            if has_null:
                _drop_nulls(counts, values, is_single)
            _summarize_scores(log[4][_STARTS], counts, values, summary, roots)
            if 0 < summary[SCORED_TEST_COUNT] < segment[TOTAL_COUNT]:
                _fingerprint_partial_metric(values, counts, masks, roots, summary)
            segment_index, offset = segment_index + 1, next_offset
        lengths[_SEGMENTS] = segment_index
        for mask in range(2, ALL_KINDS_MASK + 1, 2):  # without TEST_CASE_MASK
            if record[PRESENT_MASKS] >> mask & 1 and mask & ~fixed_mask:
                for i in range(len(masks)):
                    counts[i] = masks[i] == mask
                _append_segment(log, len(keys), CONTEXT - mask)
        for segment_index in range(row_start, lengths[_SEGMENTS]):
            arrays[_ROWS][segment_index] = first_row + index
    lengths[_ROWS] = lengths[_SUBJECTS] = lengths[_SEGMENTS]


@compile_inline_helper
def _assign_keys(log: Any, ids: Any, masks: Any, first_new_id: Any, row: Any) -> None:
    """Fill _KEYS and _IS_COMMON for a record's `ids`, and number its new tests."""
    arrays, lengths, _, (is_shared, test_numbers, holder_counts), scratch, _ = log
    keys, is_common = scratch[_KEYS], scratch[_IS_COMMON]
    min_holder_count = 2 + row // _MAX_RECORDS_PER_COMMON_HOLDER
    for i in range(len(ids)):
        if ids[i] == NO_KEY:
            keys[i] = -1
        elif masks[i] & TEST_CASE_MASK:
            if not test_numbers[ids[i]]:
                count = lengths[_TEST_IDS]
                arrays[_TEST_IDS][count], holder_counts[count] = ids[i], 0
                test_numbers[ids[i]] = lengths[_TEST_IDS] = count + 1
            key = np.uint32(test_numbers[ids[i]] - 1)
            holder_counts[key] += 1
            keys[i], is_common[i] = key, holder_counts[key] >= min_holder_count
        else:
            keys[i] = ids[i]
            is_shared[ids[i]] = is_common[i] = ids[i] < first_new_id


@compile_inline_helper
def _count_attempts(counts: Any, values: Any, has_null: bool, summary: Any) -> None:
    """A test whose first attempt is null does not lower MIN_REPEAT_COUNT."""
    test_count = max_count = np.int32(0)
    min_count = limit = np.int32(MAX_REPEATS)
    for i in range(len(counts)):
        test_count, max_count = np.int32(test_count + (counts[i] > 0)), max(max_count, counts[i])
        min_count = min(min_count, counts[i] if counts[i] else limit)
    if has_null:
        min_count, start = limit, 0
        for count in counts:
            if 0 < count < min_count and not np.isnan(values[start]):
                min_count = count
                if count == 1:
                    break
            start += count
    summary[ATTEMPTED_TEST_COUNT], summary[MAX_REPEAT_COUNT] = test_count, max_count
    summary[MIN_REPEAT_COUNT] = min_count


@compile_inline_helper
def _is_pass_fail(values: Any) -> bool:
    is_pass_fail = True
    for value in values:
        is_pass_fail &= (value == 0) | (value == 1) | np.isnan(value)
    return is_pass_fail


@compile_inline_helper
def _hash_lists(counts: Any, values: Any) -> float:
    """Return a hash of an expanded column in 32 bits. No term waits for the previous one."""
    total, bits = np.uint64(0), values.view(np.uint64)
    for i in range(len(counts)):
        total += multiply_fold(np.uint64(i << 16 | counts[i]) ^ SHARED_SEED[0], SHARED_SEED[1])
    for i in range(len(bits)):
        total += multiply_fold(bits[i] ^ SHARED_SEED[2], np.uint64(i + 1) * SHARED_SEED[1])
    return np.float64(total >> np.uint64(32))


@compile_inline_helper
def _mix_number(number: Any, seed: Any) -> Any:
    """One product is nearly linear in a small `number`, so sums of those would collide."""
    return multiply_fold(multiply_fold(np.uint64(number) ^ seed, SHARED_SEED[1]), SHARED_SEED[1])


@compile_inline_helper
def _hash_pattern(counts: Any, values: Any) -> float:
    """Return a hash of an expanded column's counts and nulls in 53 bits."""
    total = np.uint64(0)
    for i in range(len(counts)):
        if counts[i] != 1:
            total += _mix_number(i << 16 | counts[i], SHARED_SEED[0])
    for i in range(len(values)):
        if np.isnan(values[i]):
            total += _mix_number(i, SHARED_SEED[2])
    return np.float64(total >> np.uint64(11))


@compile_inline_helper
def _drop_nulls(counts: Any, values: Any, is_single: bool) -> None:
    """Remove the null scores of an expanded column."""
    start = present_count = 0
    for i in range(len(counts) * is_single):
        value = values[np.uint64(present_count)] = values[np.uint64(start)]
        start, counts[i] = start + counts[i], counts[i] * (not np.isnan(value))
        present_count += counts[i]
    for i in range(len(counts) * (not is_single)):
        repeats, first = values[start : start + counts[i]], present_count
        for value in repeats:
            if not np.isnan(value):
                values[present_count] = value
                present_count += 1
        start, counts[i] = start + counts[i], present_count - first


@compile_helper
def _append_segment(log: Any, id_count: int, subject: int) -> Any:
    """Add a segment for the IDs whose _COUNTS are positive, fill _ORDER, and return its index."""
    arrays, lengths, lists, _, scratch, list_bytes = log
    keys, is_common, counts = scratch[_KEYS], scratch[_IS_COMMON], scratch[_COUNTS]
    order, rare_order = scratch[_ORDER], scratch[_RARE_ORDER]
    common_count = rare_count = total_count = 0
    for i in range(id_count):  # branch-free: rare keys and partitions are unpredictable
        is_listed = (counts[i] != 0) & (keys[i] != -1)
        order[np.uint64(common_count)] = rare_order[np.uint64(rare_count)] = i
        common_count += is_listed & (is_common[i] != 0)
        rare_count += is_listed & (is_common[i] == 0)
        total_count += counts[i] != 0
    key_count, listed = common_count + rare_count, scratch[_LIST]
    for i in range(rare_count):
        order[common_count + i] = rare_order[i]
    for i in range(key_count):
        listed[i] = keys[np.uint32(order[i])]
    index, middle = lengths[_SEGMENTS], common_count * _KEY_INDEX_SIZE
    common_list = intern_text(lists, 0, list_bytes, 0, middle)
    rare_list = intern_text(lists, 0, list_bytes, middle, key_count * _KEY_INDEX_SIZE)
    segment, lengths[_SEGMENTS] = arrays[_SEGMENTS][index], index + 1
    arrays[_SUBJECTS][index], segment[COMMON_COUNT] = subject, common_count
    # An empty list has the start of the next one, so it gets a start that no other has.
    segment[COMMON_START] = lists[2][common_list] // _KEY_INDEX_SIZE if common_count else -1
    segment[RARE_START] = lists[2][rare_list] // _KEY_INDEX_SIZE
    segment[KEY_COUNT], segment[TOTAL_COUNT] = key_count, total_count
    for column in range(PASSES_START, len(segment)):
        segment[column] = 0
    return index


@compile_inline_helper
def _append_tags(log: Any, row: Any, references: Any, masks: Any, entry_tags: Any) -> None:
    arrays, lengths, counts = log[0], log[1], log[4][_COUNTS]
    for i in range(len(references)):
        tags = entry_tags[references[i]] if masks[i] & TEST_CASE_MASK else _NO_TAGS
        counts[i] = tags == _FIRST_TAGS
        if tags >= 0:
            other = arrays[_OTHER_TAGS][lengths[_OTHER_TAGS]]
            other[0], other[1], other[2] = row, log[4][_KEYS, i], tags
            lengths[_OTHER_TAGS] += 1
    _append_segment(log, len(references), TAGS)


@compile_inline_helper
def _append_scores(log: Any, segment: Any, counts: Any, values: Any, summary: Any) -> None:
    """Store the attempts at the keys in _ORDER, which are those of `segment`."""
    arrays, lengths, scratch = log[0], log[1], log[4]
    order, starts, value_count = scratch[_ORDER][: segment[KEY_COUNT]], scratch[_STARTS], 0
    for i in range(len(counts)):
        starts[i], value_count = value_count, value_count + counts[i]
    segment[PASSES_START] = segment[VALUES_START] = segment[REPEATS_START] = -1
    source = values, order, starts, counts, summary[MAX_REPEAT_COUNT] <= 1
    if summary[IS_PASS_FAIL]:
        segment[PASSES_START] = start = lengths[_PASSES]
        lengths[_PASSES] += _copy_scores(source, float(NULL_PASS), arrays[_PASSES][start:])
    else:
        segment[VALUES_START] = start = lengths[_VALUES]
        lengths[_VALUES] += _copy_scores(source, np.nan, arrays[_VALUES][start:])
    if summary[MAX_REPEAT_COUNT] > 1:
        segment[REPEATS_START] = start = lengths[_REPEATS]
        lengths[_REPEATS] += len(order)
        for i in range(len(order)):
            arrays[_REPEATS][start + i] = max(1, counts[order[i]])


@compile_inline_helper
def _summarize_scores(starts: Any, counts: Any, values: Any, summary: Any, roots: Any) -> None:
    """Describe an expanded column without nulls. The tests' means overwrite `values`."""
    score_count = test_count = 0
    for i in range(len(counts)):
        score_count, test_count = score_count + counts[i], test_count + (counts[i] > 0)
    lowest, highest, has_repeats = np.inf, -np.inf, score_count > test_count
    if has_repeats:
        start = mean_count = 0
        for i in range(len(counts)):
            starts[i], start = start, start + counts[i]
        _summarize_first_scores(values, starts, counts, test_count, summary)
        for i in range(len(counts)):
            total = 0.0
            for value in values[starts[i] : starts[i] + counts[i]]:
                total, lowest, highest = total + value, min(lowest, value), max(highest, value)
            if counts[i]:
                values[mean_count], mean_count = total / counts[i], mean_count + 1
    lowest_mean, highest_mean = _summarize_means(values[:test_count], roots, summary)
    if not has_repeats:
        summary[FIRST_SUM], summary[FIRST_SPREAD] = summary[MEAN_SUM], summary[MEAN_SPREAD]
        summary[FIRST_SQUARED_DEVIATIONS] = summary[SQUARED_DEVIATIONS]
    summary[SCORE_COUNT], summary[SCORED_TEST_COUNT] = score_count, test_count
    summary[LOWEST] = lowest if has_repeats else lowest_mean
    summary[HIGHEST] = highest if has_repeats else highest_mean


@compile_inline_helper
def _copy_scores(source: Any, null: float, stored: Any) -> int:
    """Copy the attempts at each key, or one `null` if it has none. Return their number."""
    values, order, starts, counts, is_single = source
    if is_single:
        for i in range(len(order)):
            value = values[np.uint32(starts[np.uint32(order[i])])]
            stored[i] = null if np.isnan(value) | (counts[np.uint32(order[i])] == 0) else value
        return len(order)
    stored_count = 0
    for i in range(len(order)):
        start, count = starts[np.uint32(order[i])], counts[np.uint32(order[i])]
        for repeat in range(max(1, count)):
            value = values[np.uint64(start + repeat)] if count else np.nan
            stored[np.uint64(stored_count)] = null if np.isnan(value) else value
            stored_count += 1
    return stored_count


@compile_inline_helper
def _add_compensated(total: float, error: float, value: float) -> tuple[float, float]:
    """Return `total + value`, and `error` plus the rounding error of that addition (TwoSum).

    The names of tests order the addends. The final `total + error` is correctly rounded, and so
    independent of that order, unless the sum of the errors needs over 53 bits.
    """
    new_total = total + value
    added = new_total - total
    return new_total, error + ((total - (new_total - added)) + (value - added))


@compile_helper
def _summarize_first_scores(
    values: Any, starts: Any, counts: Any, test_count: int, summary: Any
) -> None:
    total, error, lowest, highest = 0.0, 0.0, np.inf, -np.inf
    for i in range(len(counts)):
        if counts[i]:
            value = values[starts[i]]
            total, error = _add_compensated(total, error, value)
            lowest, highest = min(lowest, value), max(highest, value)
    total, squares, error = total + error, 0.0, 0.0
    for i in range(len(counts)):
        if counts[i]:
            deviation = values[starts[i]] - total / test_count
            squares, error = _add_compensated(squares, error, deviation * deviation)
    summary[FIRST_SUM], summary[FIRST_SQUARED_DEVIATIONS] = total, squares + error
    summary[FIRST_SPREAD] = highest - lowest


@compile_helper
def _fingerprint_partial_metric(
    means: Any, counts: Any, masks: Any, roots: Any, summary: Any
) -> None:
    """Set FINGERPRINT so that a test has the same root whichever other tests lack a score."""
    missing_value = -np.pi * (max(-summary[LOWEST], summary[HIGHEST]) or 1.0)
    fingerprint, test_index, mean_index = 0.0, 0, 0
    for i in range(len(masks)):
        is_test, mean = masks[i] & TEST_CASE_MASK != 0, means[np.uint64(mean_index)]
        term = (mean if counts[i] else missing_value) * roots[np.uint64(test_index)]
        fingerprint += term if is_test else 0.0
        test_index, mean_index = test_index + is_test, mean_index + (is_test & (counts[i] > 0))
    summary[FINGERPRINT] = fingerprint


@compile_inline_helper
def _summarize_means(means: Any, roots: Any, summary: Any) -> tuple[float, float]:
    """Fill the columns of `summary` that describe `means`, and return their range."""
    total, error, fingerprint, lowest, highest = 0.0, 0.0, 0.0, np.inf, -np.inf
    for i in range(len(means)):
        total, error = _add_compensated(total, error, means[i])
        lowest, highest = min(lowest, means[i]), max(highest, means[i])
    total, squares, error = total + error, 0.0, 0.0
    mean = total / max(1, len(means))
    for i in range(len(means)):
        squares, error = _add_compensated(squares, error, (means[i] - mean) * (means[i] - mean))
        fingerprint += means[i] * roots[i]  # other orders give other sums
    summary[FINGERPRINT] = fingerprint
    summary[MEAN_SUM], summary[SQUARED_DEVIATIONS] = total, squares + error
    summary[MEAN_SPREAD] = highest - lowest
    return lowest, highest
