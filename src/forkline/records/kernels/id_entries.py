"""The IDs of one record: reading and normalizing each, then hashing, sorting and merging all."""

import numpy as np

from forkline.compiled.intrinsics import (
    VECTOR_SIZE,
    Bytes,
    are_keys_equal,
    are_texts_equal,
    decode_hex_key,
    find_non_hex_byte,
    load_byte,
    load_word,
    store_byte,
    store_word,
)
from forkline.compiled.kernel_helpers import compile_helper, compile_inline_helper
from forkline.records import record_limits
from forkline.records.identifiers import (
    HASH_ALGORITHMS,
    MAX_HEX_LENGTH,
    MIN_HEX_LENGTH,
    SHA256_HEX_LENGTH,
)
from forkline.records.kernels.json_tokens import (
    COLON,
    DECLINED,
    QUOTE,
    SPACE,
    peek_byte,
    read_string,
    skip_literal,
)
from forkline.records.kernels.name_cache import (
    JSON_ORDER,
    admit_names,
    compute_keys,
    copy_cached_key,
    find_cached_name,
    predict_name,
)
from forkline.records.kernels.sha256_kernels import (
    DIGEST_OFFSET,
    MESSAGE_OFFSET,
    MESSAGE_SIZE,
)
from forkline.records.kernels.span_sort import sort_spans
from forkline.records.kernels.workspace import (
    CACHE_OFFSET,
    FLAGS,
    MAX_ENTRY_COUNT,
    OFFSET,
    SCORED,
    SIZE,
    TAGGED,
    TAGS_END,
    Workspace,
)
from forkline.records.record_layout import KEY_SIZE

_ALGORITHMS = np.array([int.from_bytes(name.encode(), "little") for name in HASH_ALGORITHMS])
_URN, _ASH, _HEX_PREFIX = (int.from_bytes(word, "little") for word in (b"urn:", b"ash", b"0x"))
# Bit i is set for the first and for the second byte, in lower case, of the i-th start of a prefix.
_FIRST_BYTES, _SECOND_BYTES = (
    np.array(
        [
            sum(
                (word >> shift & 0xFF == byte | 0x20) << index
                for index, word in enumerate((*_ALGORITHMS, _URN, _HEX_PREFIX))
            )
            for byte in range(256)
        ],
        np.uint16,
    )
    for shift in (0, 8)
)
_LOWER_CASE, _LOWER_CASE_WORD = 0x20, np.uint64(0x2020202020202020)
_ZERO, _NINE, _HYPHEN, _UNDERSCORE = b"09-_"


@compile_inline_helper
def read_name(text: Bytes, position: int, workspace: Workspace) -> tuple[int, int]:
    """Copy a valid name to `workspace.text_end`, without advancing that; also return its size."""
    start = workspace.text_end
    position, end = read_string(text, position, workspace.text, start, True)
    return position if 0 < end - start <= record_limits.MAX_ID_LENGTH else DECLINED, end - start


@compile_inline_helper
def _skip_word(data: Bytes, offset: int, word: int) -> int:
    """Return the offset after `word` in either case, or `offset` if it is not there."""
    end = offset
    while word:
        if load_byte(data, end) | _LOWER_CASE != word & 0xFF:
            return offset
        end, word = end + 1, word >> 8
    return end


@compile_inline_helper
def _is_hex(data: Bytes, offset: int, size: int) -> bool:
    for index in range(0, size, VECTOR_SIZE):
        if find_non_hex_byte(data, offset + index) < min(size - index, VECTOR_SIZE):
            return False
    return True


@compile_helper
def _skip_digest_prefix(data: Bytes, start: int) -> int:
    """Return the offset after `0x` or `sha256:` and the like, or `start` if there is no prefix.

    Whatever else begins like a prefix of `identifiers.normalize_id` is declined.
    """
    if _skip_word(data, start, _HEX_PREFIX) > start:
        return skip_literal(data, start, _HEX_PREFIX)
    name_offset = _skip_word(data, start, _URN)
    for algorithm in _ALGORITHMS:
        offset = _skip_word(data, name_offset, algorithm)
        if offset == name_offset:
            continue
        offset = _skip_word(data, offset, _ASH)
        offset += (load_byte(data, offset) == _HYPHEN) | (load_byte(data, offset) == _UNDERSCORE)
        digits_offset = offset
        while _ZERO <= load_byte(data, offset) <= _NINE:
            offset += 1
        if offset > digits_offset:
            return skip_literal(data, offset, COLON) if name_offset == start else DECLINED
    return start


@compile_inline_helper
def _normalize_id(data: Bytes, start: int, end: int) -> tuple[int, bool]:
    """Normalize an ID in place; return its new start or DECLINED, and whether it is a digest."""
    if load_byte(data, start) <= SPACE or load_byte(data, end - 1) <= SPACE:
        return DECLINED, False
    offset = start
    if (
        _FIRST_BYTES[np.uint64(load_byte(data, start))]
        & _SECOND_BYTES[np.uint64(load_byte(data, start + 1))]
    ):
        if end - start < MIN_HEX_LENGTH or not _is_hex(data, end - MIN_HEX_LENGTH, MIN_HEX_LENGTH):
            return start, False
        store_byte(data, end, 0)
        offset = _skip_digest_prefix(data, start)
        if offset == DECLINED:
            return DECLINED, False
    size = end - offset
    if not _is_hex(data, offset, size) or not MIN_HEX_LENGTH <= size <= MAX_HEX_LENGTH:
        return start if offset == start else DECLINED, False
    for index in range(offset, end, 8):
        store_word(data, index, load_word(data, index) | _LOWER_CASE_WORD)
    return offset, True


@compile_inline_helper
def request_key(workspace: Workspace, offset: int, size: int, index: int) -> None:
    """Copy the key of a result of `find_cached_name` to `workspace.keys`, or add a job for it."""
    if offset >= CACHE_OFFSET:
        copy_cached_key(workspace, offset, index * KEY_SIZE)
    else:
        job = workspace.jobs[np.uint64(workspace.job_count)]
        job[MESSAGE_OFFSET], job[MESSAGE_SIZE], job[DIGEST_OFFSET] = offset, size, index * KEY_SIZE
        workspace.job_count += 1
        workspace.text_end = offset + size


@compile_helper
def _read_unpredicted_name(
    text: Bytes, position: int, workspace: Workspace
) -> tuple[int, int, int]:
    """Also return the name's span. If it is a SHA-256 digest, that is empty and its key is next."""
    position, size = read_name(text, position, workspace)
    if position == DECLINED:
        return DECLINED, 0, 0
    end = workspace.text_end + size
    start, is_digest = _normalize_id(workspace.text, workspace.text_end, end)
    if start == DECLINED:
        return DECLINED, 0, 0
    if is_digest and end - start == SHA256_HEX_LENGTH:
        decode_hex_key(workspace.text, start, workspace.keys, workspace.entry_count * KEY_SIZE)
        return position, 0, 0
    name = find_cached_name(workspace, start, end - start, JSON_ORDER, workspace.entry_count)
    return position, name, end - start


@compile_inline_helper
def read_id(text: Bytes, position: int, workspace: Workspace) -> tuple[int, int]:
    """Read an evidence ID, and also return the index of its entry.

    `evidence`, `scores` and `tags` usually list the tests in one order. An ID that equals the
    predicted entry reuses it, and so is neither hashed nor sorted again.
    """
    data, keys, count = workspace.text, workspace.keys, workspace.entry_count
    if count == MAX_ENTRY_COUNT - 1 or peek_byte(text, position) != QUOTE:
        return DECLINED, 0
    start, size = predict_name(workspace, JSON_ORDER)
    if (
        size
        and position + size + 1 < len(text)
        and are_texts_equal(text, position + 1, data, start, size + 1)
    ):
        position, workspace.previous_name = position + size + 2, start
    elif (
        position + SHA256_HEX_LENGTH + 1 < len(text)
        and decode_hex_key(text, position + 1, keys, count * KEY_SIZE)
        and load_byte(text, position + SHA256_HEX_LENGTH + 1) == QUOTE
    ):
        position, start, size = position + SHA256_HEX_LENGTH + 2, 0, 0
    else:
        position, start, size = _read_unpredicted_name(text, position, workspace)
        if position == DECLINED:
            return DECLINED, 0
    predicted = workspace.predicted_entry
    if predicted < count and workspace.entries[predicted, SIZE] == size:
        if size:
            is_equal = are_texts_equal(
                data, start, data, workspace.entries[predicted, OFFSET], size
            )
        else:
            is_equal = are_keys_equal(keys, count * KEY_SIZE, keys, predicted * KEY_SIZE)
        if is_equal:
            workspace.predicted_entry = predicted + 1
            return position, predicted
    workspace.entry_count = count + 1
    entry = workspace.entries[np.uint64(count)]
    for column in range(len(entry)):
        entry[column] = 0
    if size:
        entry[OFFSET], entry[SIZE] = start, size
        request_key(workspace, start, size, count)
    return position, count


@compile_helper
def sort_entries(workspace: Workspace) -> int:
    """Compute the keys, and list one merged entry for each in `workspace.distinct_entries`.

    Returns their number, or DECLINED if `scores` or `tags` names a test case twice.
    """
    keys, entries, count = workspace.keys, workspace.entries, workspace.entry_count
    admit_names(workspace, compute_keys(workspace))
    for index in range(count):
        workspace.spans[index, OFFSET], workspace.spans[index, SIZE] = index * KEY_SIZE, KEY_SIZE
    are_distinct = sort_spans(keys, workspace, count)
    distinct_count = first = 0
    for index in workspace.order[:count]:
        if (
            are_distinct
            or not distinct_count
            or not are_keys_equal(keys, index * KEY_SIZE, keys, first * KEY_SIZE)
        ):
            workspace.distinct_entries[np.uint64(distinct_count)] = first = index
            distinct_count += 1
            continue
        if entries[first, FLAGS] & entries[index, FLAGS] & (SCORED | TAGGED):
            return DECLINED
        if entries[index, SIZE]:
            entries[first, OFFSET], entries[first, SIZE] = (
                entries[index, OFFSET],
                entries[index, SIZE],
            )
        for column in range(FLAGS, TAGS_END + 1):
            entries[first, column] |= entries[index, column]
    return distinct_count
