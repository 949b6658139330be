"""The columns of scores in a block, where decimal fractions are stored as small integers.

Graded scores usually have few digits. If each score of a column is exactly the float64 quotient of
an integer and 10^e, the column holds those integers, and its bits field is DECIMAL_FLAG plus 16
times the logarithm of their size plus e. The smallest integer of that size stands for null.
"""

import math

import numpy as np

from forkline.compiled.intrinsics import (
    Bytes,
    compile_kernel,
    copy_bytes,
    load_byte,
    load_float,
    store_byte,
    store_float,
    store_uint32,
    to_int,
    view_bytes,
)
from forkline.compiled.kernel_helpers import compile_helper, compile_inline_helper
from forkline.records.kernels.score_access import (
    BITS_OFFSET,
    DECIMAL_FLAG,
    POWERS_OF_TEN,
    load_score,
    read_column,
)
from forkline.records.record_layout import COLUMN_HEADER_SIZE, FLOAT_BITS

_MAX_EXPONENT = 9
_MAX_MAGNITUDE = 2.0**31 - 1


@compile_inline_helper
def _choose_bits(data: Bytes, start: int, end: int) -> int:
    """Return the bits field of the smallest exact form of the scores in `data[start:end]`."""
    for exponent in range(_MAX_EXPONENT + 1):
        power, magnitude = POWERS_OF_TEN[exponent], 0.0
        for position in range(start, end, 8):
            value = load_float(data, position)
            integer = np.rint(value * power)
            if integer / power != value and not math.isnan(value):
                break
            magnitude = abs(integer) if abs(integer) > magnitude else magnitude
        else:
            if magnitude > _MAX_MAGNITUDE:
                break
            return DECIMAL_FLAG | (to_int(magnitude >= 2**7) + (magnitude >= 2**15)) << 4 | exponent
    return FLOAT_BITS


@compile_helper
def pack_columns(scores: Bytes, key_count: int, output: Bytes, position: int) -> int:
    """Append the valid scores section of a stored record to `output`, and return its end."""
    offset = 0
    while offset < len(scores):
        _, _, is_pass_fail, value_count, end = read_column(scores, offset, key_count)
        start = end if is_pass_fail else end - 8 * value_count
        bits = FLOAT_BITS if is_pass_fail else _choose_bits(scores, start, end)
        start = end if bits == FLOAT_BITS else start
        copy_bytes(scores, offset, output, position, start - offset)
        if start < end:
            store_byte(output, position + BITS_OFFSET, bits)
        position, size = position + start - offset, 1 << (bits >> 4 & 3)
        power, null = POWERS_OF_TEN[bits & 15], -(1 << 8 * size - 1)
        for value_offset in range(start, end, 8):
            value = load_float(scores, value_offset)
            integer = null if math.isnan(value) else to_int(np.rint(value * power))
            store_uint32(output, position, integer)
            position += size
        offset = end
    return position


@compile_helper
def unpack_columns(columns: Bytes, key_count: int, scores: Bytes) -> int:
    """Write the scores section that `pack_columns` read. Return its size, or -1 if it fails."""
    offset = position = 0
    while offset + COLUMN_HEADER_SIZE <= len(columns):
        _, _, _, value_count, end = read_column(columns, offset, key_count)
        bits = load_byte(columns, offset + BITS_OFFSET)
        value_count *= bits >= DECIMAL_FLAG
        start = end - (value_count << (bits >> 4 & 3))
        if end > len(columns) or position + start - offset + 8 * value_count > len(scores):
            return -1
        copy_bytes(columns, offset, scores, position, start - offset)
        if value_count:
            store_byte(scores, position + BITS_OFFSET, FLOAT_BITS)
        position += start - offset
        for index in range(value_count):
            store_float(scores, position + 8 * index, load_score(columns, start, bits, index))
        offset, position = end, position + 8 * value_count
    return position if offset == len(columns) else -1


@compile_kernel
def _expand_columns(columns: Bytes, key_count: int, scores: Bytes) -> int:
    return unpack_columns(columns, key_count, scores)


def expand_columns(columns: bytes, key_count: int) -> bytes:
    """Return the scores section of valid `columns`, whether or not `pack_columns` wrote them."""
    scores = np.empty(8 * len(columns), np.uint8)
    return scores[: _expand_columns(view_bytes(columns), key_count, scores)].tobytes()
