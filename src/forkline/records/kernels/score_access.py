"""Access from kernels to the variable-size sections of a stored record. See `record_layout`.

`data` is a byte array and every offset is an index into it. `is_record_buffer` checks the sizes
that these functions rely on, and every buffer from a batch or an archive has passed that check.

    _, tags_offset, offset, end = locate_tail(data, record_offset)
    while offset < end:
        name_offset, name_size, is_pass_fail, value_count, next_offset = read_column(
            data, offset, key_count
        )
        expand_column(data, offset, masks, counts, values)
        offset = next_offset
"""

import numpy as np
from numpy.typing import NDArray

from forkline.compiled.intrinsics import (
    Bytes,
    load_byte,
    load_float,
    load_uint16,
    load_uint32,
    load_word,
    to_int,
)
from forkline.compiled.kernel_helpers import compile_inline_helper
from forkline.records.record_layout import (
    COLUMN_HEADER_SIZE,
    DECLARATION_TRAILER_SIZE,
    DECLARED_FLAG,
    EVIDENCE_COUNT_OFFSET,
    KEY_SIZE,
    KEYS_OFFSET,
    PASS_FAIL_BITS,
    PATH_SIZE_OFFSET,
    TAIL_HEADER_SIZE,
    TAIL_SIZE_OFFSET,
    TEST_CASE_MASK,
    UNSCORED_VERSION,
    VERSION_OFFSET,
)

BITS_OFFSET = COLUMN_HEADER_SIZE - 1
DECIMAL_FLAG = 128  # in the bits field of a column of a block: see `decimal_columns`
POWERS_OF_TEN = np.array([float(10**exponent) for exponent in range(16)])


@compile_inline_helper
def load_layout(data: Bytes, header_offset: int) -> int:
    """Return the format version of a record without its DECLARED_FLAG."""
    return load_uint32(data, header_offset + VERSION_OFFSET) & ~DECLARED_FLAG


@compile_inline_helper
def read_declaration(data: Bytes, header_offset: int, path_offset: int) -> tuple[int, int, int]:
    """Return the offset and the end of a record's trial, which can be empty, and its retry.

    The path ends at the trial's offset. In a malformed record that can precede `path_offset`.
    """
    end = path_offset + load_uint32(data, header_offset + PATH_SIZE_OFFSET)
    if not load_uint32(data, header_offset + VERSION_OFFSET) & DECLARED_FLAG:
        return end, end, 0
    end -= DECLARATION_TRAILER_SIZE
    return end - load_uint16(data, end + 8), end, to_int(load_word(data, end))


@compile_inline_helper
def locate_tail(data: Bytes, record_offset: int) -> tuple[int, int, int, int]:
    """Return the offsets of a record's names, tags and scores, and of the end of its scores.

    A section that the record lacks is empty: its offset equals the next.
    """
    key_count = load_uint32(data, record_offset + EVIDENCE_COUNT_OFFSET)
    path_size = load_uint32(data, record_offset + PATH_SIZE_OFFSET)
    start = record_offset + KEYS_OFFSET + key_count * (KEY_SIZE + 1) + path_size
    end = start + load_uint32(data, record_offset + TAIL_SIZE_OFFSET)
    if load_layout(data, record_offset) == UNSCORED_VERSION:
        return start, end, end, end
    tags_offset = start + TAIL_HEADER_SIZE + load_uint32(data, start)
    return start + TAIL_HEADER_SIZE, tags_offset, tags_offset + load_uint32(data, start + 4), end


@compile_inline_helper
def read_column(data: Bytes, offset: int, key_count: int) -> tuple[int, int, bool, int, int]:
    """Describe the column at `offset`, of a record with `key_count` keys.

    Returns:
        The offset and size of the metric's name in UTF-8; whether every score is 0 or 1; the
        number of scores; and the offset of the next column.
    """
    value_count, repeat_count = load_uint32(data, offset), load_uint16(data, offset + 4)
    name_offset, name_size = offset + COLUMN_HEADER_SIZE, load_uint16(data, offset + 6)
    bits = load_byte(data, offset + BITS_OFFSET)
    is_pass_fail, size_shift = bits == PASS_FAIL_BITS, bits >> 4 & 3 if bits & DECIMAL_FLAG else 3
    values_offset = name_offset + name_size + (0 if repeat_count else 2 * key_count)
    values_size = (value_count + 7) >> 3 if is_pass_fail else value_count << size_shift
    return name_offset, name_size, is_pass_fail, value_count, values_offset + values_size


@compile_inline_helper
def load_score(data: Bytes, values_offset: int, bits: int, index: int) -> float:
    """Return one score of a column that has DECIMAL_FLAG in its `bits`."""
    size = 1 << (bits >> 4 & 3)
    # The load ends with the integer, and the column's header is long enough to precede it.
    word = to_int(load_word(data, values_offset + (index + 1) * size - 8))
    integer = word >> 64 - 8 * size
    return np.nan if integer == -1 << 8 * size - 1 else float(integer / POWERS_OF_TEN[bits & 15])


@compile_inline_helper
def expand_column(
    data: Bytes, offset: int, masks: Bytes, counts: NDArray[np.int32], values: NDArray[np.float64]
) -> None:
    """Write each key's number of scores to `counts`, and all the scores to `values`, in key order.

    `counts` needs an element for each of the record's `masks`, and `values` one for each score.
    A null score is NaN.
    """
    key_count = len(masks)
    name_offset, name_size, is_pass_fail, value_count, _ = read_column(data, offset, key_count)
    repeat_count, position = load_uint16(data, offset + 4), name_offset + name_size
    if repeat_count:
        for index in range(key_count):
            counts[index] = repeat_count if masks[index] & TEST_CASE_MASK else 0
    else:
        for index in range(key_count):
            counts[index] = load_uint16(data, position + 2 * index)
        position += 2 * key_count
    bits_field = load_byte(data, offset + BITS_OFFSET)
    if is_pass_fail:
        bits = data[position:]
        for index in range(value_count):
            values[index] = (bits[index >> 3] >> (index & 7)) & 1
    elif bits_field & DECIMAL_FLAG:
        for index in range(value_count):
            values[index] = load_score(data, position, bits_field, index)
    else:
        for index in range(value_count):
            values[index] = load_float(data, position + 8 * index)
