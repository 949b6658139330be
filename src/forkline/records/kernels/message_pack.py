"""The subset of MessagePack in a stored record, for kernels: nil, strings, arrays and maps.

A reader never reads at or past `end`. For a malformed value it returns an offset past `end`, which
it also accepts as input, so a caller can read a sequence of values and check only the last offset.
"""

from forkline.compiled.intrinsics import Bytes, copy_text, load_byte, store_byte
from forkline.compiled.kernel_helpers import compile_inline_helper

NIL = 0xC0
_FIXED_MAP, _FIXED_ARRAY, _FIXED_STRING = 0x80, 0x90, 0xA0
_STRING_8, _STRING_16, _ARRAY_16, _ARRAY_32, _MAP_16 = 0xD9, 0xDA, 0xDC, 0xDD, 0xDE


@compile_inline_helper
def _read_big_endian(data: Bytes, offset: int, size: int) -> int:
    value = 0
    for index in range(size):
        value = value << 8 | load_byte(data, offset + index)
    return value


@compile_inline_helper
def read_string(data: Bytes, offset: int, end: int) -> tuple[int, int]:
    """Return the offsets of the start and the end of the text of the string at `offset`."""
    if offset < end:
        tag, byte = load_byte(data, offset), load_byte(data, min(offset + 1, end - 1))
        is_long = tag == _STRING_8
        if (tag & 0xE0 == _FIXED_STRING) | is_long:
            start = offset + 1 + is_long
            return start, start + (byte if is_long else tag & 0x1F)
        if tag == _STRING_16 and offset + 2 < end:
            return offset + 3, offset + 3 + _read_big_endian(data, offset + 1, 2)
    return end + 1, end + 1


@compile_inline_helper
def read_container(data: Bytes, offset: int, end: int) -> tuple[int, int]:
    """Return the length of the array or map at `offset`, or -1, and its first member's offset."""
    if offset < end:
        tag = load_byte(data, offset)
        if tag & 0xE0 == _FIXED_MAP:
            return tag & 0x0F, offset + 1
        size = 4 if tag == _ARRAY_32 else 2
        if _ARRAY_16 <= tag <= _MAP_16 and offset + size < end:
            return _read_big_endian(data, offset + 1, size), offset + 1 + size
    return -1, end + 1


@compile_inline_helper
def skip_element(data: Bytes, offset: int, end: int) -> int:
    """Return the offset after the nil, string or map of strings at `offset`."""
    if offset >= end:
        return end + 1
    tag = load_byte(data, offset)
    if tag == NIL:
        return offset + 1
    string_count = 1
    if tag & 0xF0 == _FIXED_MAP or tag == _MAP_16:
        length, offset = read_container(data, offset, end)
        string_count = 2 * length
    while string_count > 0 and offset <= end:
        offset = read_string(data, offset, end)[1]
        string_count -= 1
    return offset


@compile_inline_helper
def _write_header(output: Bytes, offset: int, tag: int, length: int, length_size: int) -> int:
    store_byte(output, offset, tag)
    for index in range(length_size):
        store_byte(output, offset + length_size - index, length >> 8 * index)
    return offset + 1 + length_size


@compile_inline_helper
def write_string(source: Bytes, source_offset: int, size: int, output: Bytes, offset: int) -> int:
    """Write a string of less than 64 KiB with `copy_text`, and return its end."""
    if size < 256:  # Sizes on both sides of 32 are common, so this does not branch on that.
        is_long = size >= 32
        store_byte(output, offset, _STRING_8 if is_long else _FIXED_STRING | size)
        store_byte(output, offset + is_long, size if is_long else _FIXED_STRING | size)
        offset += 1 + is_long
    else:
        offset = _write_header(output, offset, _STRING_16, size, 2)
    return copy_text(source, source_offset, output, offset, size)


@compile_inline_helper
def write_array_header(output: Bytes, offset: int, length: int) -> int:
    """Write at most 5 bytes and return their end."""
    if length < 16:
        return _write_header(output, offset, _FIXED_ARRAY | length, 0, 0)
    if length < 2**16:
        return _write_header(output, offset, _ARRAY_16, length, 2)
    return _write_header(output, offset, _ARRAY_32, length, 4)


@compile_inline_helper
def write_map_header(output: Bytes, offset: int, length: int) -> int:
    """Write the header of a map of less than 65,536 pairs and return its end."""
    if length < 16:
        return _write_header(output, offset, _FIXED_MAP | length, 0, 0)
    return _write_header(output, offset, _MAP_16, length, 2)
