"""Encoding of a record buffer as one dictionary-coded block. See `block_format`."""

from typing import Any

import numpy as np

from forkline.compiled.intrinsics import (
    VECTOR_SIZE,
    Bytes,
    are_keys_equal,
    are_texts_equal,
    copy_bytes,
    copy_key,
    copy_text,
    count_leading_zeros,
    load_byte,
    load_uint32,
    load_word,
    mix_word,
    store_byte,
    store_uint32,
    to_int,
)
from forkline.compiled.kernel_helpers import compile_helper, compile_inline_helper
from forkline.records.formats.block_format import (
    BLOCK_VERSION,
    COLUMNS_SIZE_FIELD,
    FIRST_REFERENCE_TOKEN,
    HAS_NAME,
    HAS_VALUE,
    HEADER_SIZES,
    IS_UNSCORED,
    MAX_RUN_LENGTH,
    MAX_TOKEN_SIZE,
)
from forkline.records.formats.decimal_columns import pack_columns
from forkline.records.kernels.message_pack import read_container, skip_element, write_string
from forkline.records.kernels.record_names import locate_names
from forkline.records.kernels.score_access import locate_tail
from forkline.records.kernels.structure import has_valid_columns, read_record_sizes
from forkline.records.kernels.workspace import OFFSET, SIZE, Workspace
from forkline.records.record_layout import (
    ALL_KINDS_MASK,
    EVIDENCE_COUNT_OFFSET,
    KEY_SIZE,
    KEYS_OFFSET,
    PATH_SIZE_OFFSET,
    STORED_SIZE_OFFSET,
    TAIL_HEADER_SIZE,
)

# Columns of the table of entries. The offsets are those of an entry's first use in the records.
# Row 0 holds only the successor at the start of a record, and entry i is row i + 1.
_SUCCESSOR, _DESCRIPTOR, _KEY, _VALUE_SIZE, _VALUE, _NAME, _NAME_SIZE, _COLUMN_COUNT = range(8)
_MALFORMED = -1


def allocate_scratch(buffer_size: int) -> tuple[Any, Any, Bytes]:
    """Return the rows, slots and output for `encode_block`, which touches only what it needs."""
    key_count = buffer_size // (KEY_SIZE + 1) + 1
    # A block is at most as large as its records and tokens, and so is its stream.
    max_block_size = (
        buffer_size + key_count * (MAX_TOKEN_SIZE + COLUMNS_SIZE_FIELD) + 2 * VECTOR_SIZE
    )
    rows, slots = np.empty((key_count, _COLUMN_COUNT), np.int32), np.empty(4 * key_count, np.int32)
    return rows, slots, np.empty(2 * max_block_size, np.uint8)


@compile_inline_helper
def _hash_entry(records: Bytes, entry: tuple[int, int, int, int], seed: Any) -> int:
    """`entry` is the descriptor, the key's offset, and the value's offset and size."""
    descriptor, key_offset, value_offset, value_size = entry
    state = seed ^ np.uint64(descriptor)
    for offset in range(key_offset, key_offset + KEY_SIZE, 8):
        state = mix_word(state, load_word(records, offset))
    # Each word ends within the value. The first can start before it, in the same record.
    for end in range(value_size, 0, -8):
        word = load_word(records, value_offset + end - 8)
        state = mix_word(state, word >> np.uint64(8 * max(0, 8 - end)))
    return to_int(mix_word(state, seed) >> np.uint64(1))


@compile_inline_helper
def _is_entry(records: Bytes, entry: tuple[int, int, int, int], row: Any) -> bool:
    """A valid record's key determines its name, so that is not compared."""
    descriptor, key_offset, value_offset, value_size = entry
    if (
        not are_keys_equal(records, key_offset, records, row[_KEY])
        or row[_DESCRIPTOR] != descriptor
    ):
        return False
    return value_size == 0 or (
        row[_VALUE_SIZE] == value_size
        and are_texts_equal(records, value_offset, records, row[_VALUE], value_size)
    )


@compile_inline_helper
def _find_entry(
    records: Bytes, entry: tuple[int, int, int, int], rows: Any, slots: Any, count: int, seed: Any
) -> int:
    """Return the index of `entry`. If it is new, that is `count`, and the caller must append it.

    A slot holds an entry's index + 1 in its low bits and part of its hash in the others.
    """
    entry_hash, slot_mask = _hash_entry(records, entry, seed), len(slots) - 1
    tag, slot = (entry_hash >> 32) & ~slot_mask, entry_hash & slot_mask
    while slots[np.uint64(slot)]:
        index = to_int(slots[np.uint64(slot)]) - tag - 1
        if 0 <= index < slot_mask and _is_entry(records, entry, rows[np.uint64(index + 1)]):
            return index
        slot = (slot + 1) & slot_mask
    slots[np.uint64(slot)] = tag | count + 1
    return count


@compile_inline_helper
def write_token(stream: Bytes, position: int, token: int) -> int:
    """Write a LEB128 number and return its end."""
    while token >= 0x80:
        store_byte(stream, position, token | 0x80)
        token, position = token >> 7, position + 1
    store_byte(stream, position, token)
    return position + 1


@compile_inline_helper
def _write_run(stream: Bytes, position: int, length: int) -> int:
    """Write the token, if any, of at most MAX_RUN_LENGTH predicted entries."""
    store_byte(stream, position, length - 1 if length > 1 else FIRST_REFERENCE_TOKEN)
    return position + (length > 0)


@compile_inline_helper
def _encode_record(
    records: Bytes, offset: int, tables: Any, count: int, workspace: Workspace, stream: Bytes
) -> tuple[int, int]:
    """Return the size of the coded record in `stream`, or _MALFORMED, and the new `count`."""
    rows, slots = tables
    key_count = load_uint32(records, offset + EVIDENCE_COUNT_OFFSET)
    masks_offset = offset + KEYS_OFFSET + key_count * KEY_SIZE
    names_offset, tags_offset, tags_end, scores_end = locate_tail(records, offset)
    if not locate_names(records, offset, workspace):
        return _MALFORMED, count
    position, name_flags = (
        copy_text(records, offset, stream, 0, KEYS_OFFSET),
        HAS_NAME | IS_UNSCORED,
    )
    if tags_end < scores_end:
        tail_offset, name_flags = names_offset - TAIL_HEADER_SIZE, HAS_NAME
        position = copy_text(records, tail_offset, stream, position, TAIL_HEADER_SIZE)
        position += COLUMNS_SIZE_FIELD
    has_tags = tags_offset < tags_end
    if has_tags:
        tags_offset = read_container(records, tags_offset, tags_end)[1]
    previous = run_length = 0
    for row in range(key_count):
        mask, name = load_byte(records, masks_offset + row), workspace.spans[row]
        descriptor, value_offset, value_size = mask | name_flags * (name[SIZE] > 0), tags_offset, 0
        if has_tags:
            tags_offset = skip_element(records, tags_offset, tags_end)
            if tags_offset > tags_end:
                return _MALFORMED, count
            if tags_offset > value_offset + 1:
                descriptor, value_size = descriptor | HAS_VALUE, tags_offset - value_offset
        entry = descriptor, offset + KEYS_OFFSET + row * KEY_SIZE, value_offset, value_size
        prediction = to_int(rows[np.uint64(previous), _SUCCESSOR])
        if prediction < count and _is_entry(records, entry, rows[np.uint64(prediction + 1)]):
            previous, run_length = prediction + 1, run_length + 1
            if run_length == MAX_RUN_LENGTH:
                position, run_length = _write_run(stream, position, run_length), 0
            continue
        if not 0 < mask <= ALL_KINDS_MASK:
            return _MALFORMED, count
        position, run_length = _write_run(stream, position, run_length), 0
        index = _find_entry(records, entry, rows, slots, count, load_word(workspace.cache_seeds, 0))
        if index == count:
            count += 1
            new = rows[np.uint64(count)]
            new[_SUCCESSOR], new[_DESCRIPTOR], new[_KEY] = count, descriptor, entry[1]
            new[_VALUE], new[_VALUE_SIZE] = value_offset, value_size
            new[_NAME], new[_NAME_SIZE] = name[OFFSET], name[SIZE]
            position = write_token(stream, position, 0)
        else:
            rows[np.uint64(previous), _SUCCESSOR], distance = index, index - prediction
            token = FIRST_REFERENCE_TOKEN + ((distance << 1) ^ (distance >> 63))
            position, previous = write_token(stream, position, token), index + 1
    if tags_offset != tags_end:
        return _MALFORMED, count
    position, path_size = (
        _write_run(stream, position, run_length),
        load_uint32(records, offset + PATH_SIZE_OFFSET),
    )
    position = copy_text(records, masks_offset + key_count, stream, position, path_size)
    if tags_end < scores_end:
        start = position
        position = pack_columns(records[tags_end:scores_end], key_count, stream, position)
        store_uint32(stream, KEYS_OFFSET + TAIL_HEADER_SIZE, position - start)
    rest_size = offset + load_uint32(records, offset + STORED_SIZE_OFFSET) - scores_end
    return copy_text(records, scores_end, stream, position, rest_size), count


@compile_inline_helper
def _write_block(records: Bytes, rows: Any, stream: Bytes, block: Bytes) -> int:
    """Write the header, the entries of `rows` and `stream`, and return their size."""
    position = keys_offset = HEADER_SIZES[BLOCK_VERSION]
    for index in range(len(rows)):
        copy_key(records, rows[index, _KEY], block, position)
        position += 0 if rows[index, _DESCRIPTOR] & HAS_NAME else KEY_SIZE
    descriptors_offset, texts_offset = position, position + len(rows)
    position = texts_offset
    for index in range(len(rows)):
        row = rows[index]
        store_byte(block, descriptors_offset + index, row[_DESCRIPTOR])
        if row[_DESCRIPTOR] & HAS_NAME:
            position = write_string(records, row[_NAME], row[_NAME_SIZE], block, position)
        if row[_DESCRIPTOR] & HAS_VALUE:
            position = copy_text(records, row[_VALUE], block, position, row[_VALUE_SIZE])
    copy_bytes(stream, 0, block, position, len(stream))
    key_count, text_size = (descriptors_offset - keys_offset) // KEY_SIZE, position - texts_offset
    for index, value in enumerate((len(records), 0, key_count, len(stream), len(rows), text_size)):
        store_uint32(block, 4 * index, value)
    return position + len(stream)


@compile_helper
def encode_block(records: Bytes, rows: Any, slots: Any, workspace: Workspace, output: Bytes) -> int:
    """Write the block to the start of `output`; return its size, or -1 if a record is malformed."""
    offset = key_count = 0
    while offset < len(records):
        size, count = read_record_sizes(records, offset, len(records) - offset)
        if size == 0 or not has_valid_columns(records, offset):
            return _MALFORMED
        offset, key_count = offset + size, key_count + count
    slots = slots[: 1 << 64 - count_leading_zeros(key_count * 3 // 2 + 1)]
    for slot in range(len(slots)):
        slots[slot] = 0
    stream = output[len(output) // 2 :]
    offset = stream_size = count = rows[0, _SUCCESSOR] = 0
    while offset < len(records):
        size, count = _encode_record(
            records, offset, (rows, slots), count, workspace, stream[stream_size:]
        )
        if size == _MALFORMED:
            return _MALFORMED
        offset, stream_size = (
            offset + load_uint32(records, offset + STORED_SIZE_OFFSET),
            stream_size + size,
        )
    return _write_block(records, rows[1 : count + 1], stream[:stream_size], output)
