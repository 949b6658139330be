"""Encoding of record buffers as dictionary-coded blocks. See `block_format`."""

import secrets
from typing import Any

import numpy as np

from forkline.errors import CorruptDataError
from forkline.records.block_format import (
    FIRST_REFERENCE_TOKEN,
    HAS_NAME,
    HAS_VALUE,
    HEADER,
    MAX_TOKEN_SIZE,
    TEXT_MARGIN,
    Dictionary,
    allocate_dictionary,
)
from forkline.records.encoding import Buffer
from forkline.records.intrinsics import (
    Bytes,
    are_keys_equal,
    are_texts_equal,
    compile_kernel,
    copy_key,
    copy_text,
    load_byte,
    load_uint32,
    load_word,
    prefetch,
    store_byte,
    to_int,
    view_bytes,
)
from forkline.records.kernel_helpers import compile_helper, compile_inline_helper
from forkline.records.layout import (
    ALL_KINDS_MASK,
    EVIDENCE_COUNT_OFFSET,
    KEY_SIZE,
    KEYS_OFFSET,
    PATH_SIZE_OFFSET,
    STORED_SIZE_OFFSET,
    TAIL_HEADER_SIZE,
)
from forkline.records.message_pack import read_container, skip_element
from forkline.records.score_access import locate_tail
from forkline.records.structure import has_valid_columns, read_record_sizes

_MIN_PREFETCHED_SLOT_COUNT = 2**20  # A smaller table stays in the cache.
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
# Submitters choose keys, so the hash is seeded. The coded bytes do not depend on the seed.
_HASH_SEED = secrets.randbits(63)
_MALFORMED = -1


@compile_inline_helper
def mix_word(state: Any, word: Any) -> Any:
    state = (state ^ word) * _HASH_MULTIPLIER
    return state ^ state >> np.uint64(32)


@compile_inline_helper
def _hash_entry(records: Bytes, entry: tuple[int, int, int, int], seed: int) -> int:
    """`entry` is the descriptor, the key's offset, and the value's offset and size."""
    descriptor, key_offset, value_offset, value_size = entry
    state = np.uint64(seed ^ descriptor)
    if descriptor & ALL_KINDS_MASK:
        for offset in range(key_offset, key_offset + KEY_SIZE, 8):
            state = mix_word(state, load_word(records, offset))
    # Each word ends within the value. The first can start before it, in the same record.
    for end in range(value_size, 0, -8):
        word = load_word(records, value_offset + end - 8)
        state = mix_word(state, word >> np.uint64(8 * max(0, 8 - end)))
    return to_int((state * _HASH_MULTIPLIER) >> np.uint64(1))


@compile_inline_helper
def _is_entry(
    records: Bytes, entry: tuple[int, int, int, int], dictionary: Dictionary, index: int
) -> bool:
    """A valid record's key determines its name, so that is not compared."""
    descriptor, key_offset, value_offset, value_size = entry
    keys, descriptors, _, boundaries, texts, _ = dictionary
    if load_byte(descriptors, index) != descriptor:
        return False
    if descriptor & ALL_KINDS_MASK and not are_keys_equal(
        records, key_offset, keys, index * KEY_SIZE
    ):
        return False
    if value_size == 0:
        return True
    start, end = boundaries[np.uint64(2 * index + 1)], boundaries[np.uint64(2 * index + 2)]
    return end - start == value_size and are_texts_equal(
        records, value_offset, texts, start, value_size
    )


@compile_inline_helper
def _find_entry(
    records: Bytes,
    entry: tuple[int, int, int, int],
    dictionary: Dictionary,
    slots: Any,
    count: int,
    seed: int,
) -> int:
    """Return the index of `entry`. If it is new, that is `count`, and the caller must append it.

    A slot holds an entry's index + 1 in its low bits and part of its hash in the others.
    """
    entry_hash, slot_mask = _hash_entry(records, entry, seed), len(slots) - 1
    tag, slot = (entry_hash >> 32) & ~slot_mask, (entry_hash >> 4) & slot_mask
    while slots[np.uint64(slot)]:
        index = to_int(slots[np.uint64(slot)]) - tag - 1
        if 0 <= index < slot_mask and _is_entry(records, entry, dictionary, index):
            return index
        slot = (slot + 1) & slot_mask
    slots[np.uint64(slot)] = tag | count + 1
    return count


@compile_inline_helper
def write_token(stream: Bytes, position: int, token: int) -> int:
    while token >= 0x80:
        store_byte(stream, position, token | 0x80)
        token, position = token >> 7, position + 1
    store_byte(stream, position, token)
    return position + 1


@compile_inline_helper
def _measure_element(records: Bytes, offset: int, end: int) -> tuple[int, int]:
    """Return the size of the next name or tags, 0 for none, and the offset after that."""
    next_offset = skip_element(records, offset, end) if offset < end else offset
    return next_offset - offset if offset + 1 < next_offset <= end else 0, next_offset


@compile_helper
def _encode_record(
    record: Bytes,
    dictionary: Dictionary,
    slots: Any,
    count: int,
    seed: int,
    stream: Bytes,
    position: int,
) -> tuple[int, int]:
    """Return the new end of `stream`, or _MALFORMED, and the new number of entries."""
    keys, descriptors, successors, boundaries, texts, _ = dictionary
    key_count = load_uint32(record, EVIDENCE_COUNT_OFFSET)
    masks_offset = KEYS_OFFSET + key_count * KEY_SIZE
    name_offset, names_end, tags_end, scores_end = locate_tail(record, 0)
    is_scored, tags_offset, keyless_count = tags_end < scores_end, names_end, 0
    position = copy_text(record, 0, stream, position, KEYS_OFFSET)
    if is_scored:
        position = copy_text(
            record, name_offset - TAIL_HEADER_SIZE, stream, position, TAIL_HEADER_SIZE
        )
    if name_offset < names_end:
        keyless_count, name_offset = read_container(record, name_offset, names_end)
        if not 0 < keyless_count <= key_count:
            return _MALFORMED, count
        keyless_count *= not is_scored
    if tags_offset < tags_end:
        tags_offset = read_container(record, tags_offset, tags_end)[1]
    if len(slots) >= _MIN_PREFETCHED_SLOT_COUNT and tags_offset == tags_end:
        flags = HAS_NAME if is_scored and name_offset < names_end else 0
        for row in range(key_count):
            entry = (
                load_byte(record, masks_offset + row) | flags,
                KEYS_OFFSET + row * KEY_SIZE,
                0,
                0,
            )
            prefetch(slots, (_hash_entry(record, entry, seed) >> 4) & len(slots) - 1)
    previous = 0
    for row in range(key_count + keyless_count):
        key_offset, name_start, value_offset = (
            KEYS_OFFSET + row * KEY_SIZE,
            name_offset,
            tags_offset,
        )
        mask = name_size = value_size = 0
        if row < key_count:
            mask = load_byte(record, masks_offset + row)
            if not 0 < mask <= ALL_KINDS_MASK:
                return _MALFORMED, count
            if is_scored:
                name_size, name_offset = _measure_element(record, name_offset, names_end)
                value_size, tags_offset = _measure_element(record, tags_offset, tags_end)
        else:
            if row == key_count:
                position = write_token(stream, position, keyless_count)
            value_offset = name_offset
            value_size, name_offset = _measure_element(record, name_offset, names_end)
        if name_offset > names_end or tags_offset > tags_end:
            return _MALFORMED, count
        descriptor = mask | HAS_NAME * (name_size > 0) | HAS_VALUE * (value_size > 0)
        entry = descriptor, key_offset, value_offset, value_size
        index = prediction = to_int(successors[np.uint64(previous)])
        if index >= count or not _is_entry(record, entry, dictionary, index):
            index = _find_entry(record, entry, dictionary, slots, count, seed)
            if index == count:
                if mask:
                    copy_key(record, key_offset, keys, count * KEY_SIZE)
                store_byte(descriptors, count, descriptor)
                middle = end = to_int(boundaries[np.uint64(2 * count)])
                if descriptor > ALL_KINDS_MASK:
                    middle = copy_text(record, name_start, texts, end, name_size)
                    end = copy_text(record, value_offset, texts, middle, value_size)
                boundaries[np.uint64(2 * count + 1)], boundaries[np.uint64(2 * count + 2)] = (
                    middle,
                    end,
                )
                count += 1
                successors[np.uint64(count)] = count
                position = write_token(stream, position, 0)
                continue
            successors[np.uint64(previous)] = index
        distance = index - prediction
        token = FIRST_REFERENCE_TOKEN + ((distance << 1) ^ (distance >> 63))
        position, previous = write_token(stream, position, token), index + 1
    if name_offset != names_end or tags_offset != tags_end:
        return _MALFORMED, count
    path_size = load_uint32(record, PATH_SIZE_OFFSET)
    position = copy_text(record, masks_offset + key_count, stream, position, path_size)
    return copy_text(record, tags_end, stream, position, len(record) - tags_end), count


@compile_kernel
def _encode_records(
    records: Bytes, dictionary: Dictionary, slots: Any, count: int, seed: int, output: Bytes
) -> tuple[int, int, int]:
    """Write the stream and then the new keys that a block holds to `output`.

    Returns the size of the stream or _MALFORMED, the end of the keys and the number of entries.
    """
    first_index = count
    offset = stream_size = 0
    while offset < len(records) and stream_size != _MALFORMED:
        record = records[offset : offset + load_uint32(records, offset + STORED_SIZE_OFFSET)]
        stream_size, count = _encode_record(
            record, dictionary, slots, count, seed, output, stream_size
        )
        offset += len(record)
    end = max(stream_size, 0)
    for index in range(first_index, count):
        descriptor = load_byte(dictionary[1], index)
        if descriptor & ALL_KINDS_MASK and not descriptor & HAS_NAME:
            copy_key(dictionary[0], index * KEY_SIZE, output, end)
            end += KEY_SIZE
    return stream_size, end, count


@compile_kernel
def _count_entries(records: Bytes) -> int:
    """Return the most entries that `records` can add, or _MALFORMED."""
    offset = count = 0
    while offset < len(records):
        size, key_count = read_record_sizes(records, offset, len(records) - offset)
        if size == 0 or not has_valid_columns(records, offset):
            return _MALFORMED
        names_offset, _, tags_end, scores_end = locate_tail(records, offset)
        count += key_count * (2 if names_offset < tags_end == scores_end else 1)
        offset += size
    return count


def count_entries(buffer: Buffer) -> int:
    """Return the capacity that suffices to encode a record buffer."""
    count = _count_entries(view_bytes(buffer))
    if count == _MALFORMED:
        raise CorruptDataError("a record buffer holds a malformed stored record")
    return count


class BlockEncoder:
    """Codes buffers of valid records as blocks that share a dictionary.

    The dictionary starts again when a buffer might exceed its `capacity` of entries or its
    `text_capacity` of bytes. Any single buffer must fit.
    """

    def __init__(self, capacity: int, text_capacity: int) -> None:
        self._capacity, self._text_capacity = capacity, text_capacity
        self._dictionary = allocate_dictionary(capacity, text_capacity)
        self._slots = np.zeros(1 << (capacity * 3 // 2 + 1).bit_length(), np.int32)
        self._count = 0

    def encode(self, buffer: Buffer) -> bytes:
        """Return the block of `buffer`, or raise `CorruptDataError`."""
        _, descriptors, successors, boundaries, texts, _ = self._dictionary
        entry_count = count_entries(buffer)
        if entry_count > self._capacity or len(buffer) > self._text_capacity:
            raise CorruptDataError(f"a record buffer of {len(buffer)} bytes exceeds the dictionary")
        text_size = boundaries[2 * self._count] - TEXT_MARGIN
        if (
            self._count + entry_count > self._capacity
            or text_size + len(buffer) > self._text_capacity
        ):
            self._count = self._slots[:] = successors[0] = 0
        first = self._count
        output = np.empty(len(buffer) + MAX_TOKEN_SIZE * entry_count, np.uint8)
        stream_size, end, count = _encode_records(
            view_bytes(buffer), self._dictionary, self._slots, first, _HASH_SEED, output
        )
        self._count = count
        if stream_size == _MALFORMED:
            raise CorruptDataError("a record buffer holds malformed kind masks, names or tags")
        new_keys = output.data[stream_size:end]
        new_texts = texts.data[boundaries[2 * first] : boundaries[2 * count]]
        header = HEADER.pack(
            len(buffer),
            first,
            len(new_keys) // KEY_SIZE,
            stream_size,
            count - first,
            len(new_texts),
        )
        new_descriptors = descriptors.data[first:count]
        return b"".join((header, new_keys, new_descriptors, new_texts, output.data[:stream_size]))
