"""The subset of MessagePack in a stored record, for kernels: nil, strings, arrays and maps.

A reader never reads at or past `end`. For a malformed value it returns an offset past `end`, which
it also accepts as input, so a caller can read a sequence of values and check only the last offset.
"""

from forkline.records.intrinsics import Bytes, compile_inline

NIL = 0xC0
_FIXED_MAP, _FIXED_ARRAY, _FIXED_STRING = 0x80, 0x90, 0xA0
_STRING_8, _STRING_16, _ARRAY_16, _ARRAY_32, _MAP_16 = 0xD9, 0xDA, 0xDC, 0xDD, 0xDE


@compile_inline
def _read_big_endian(data: Bytes, offset: int, size: int) -> int:
    value = 0
    for index in range(size):
        value = value << 8 | data[offset + index]
    return value


@compile_inline
def read_string(data: Bytes, offset: int, end: int) -> tuple[int, int]:
    """Return the offsets of the start and the end of the text of the string at `offset`."""
    if offset < end:
        tag = data[offset]
        if tag & 0xE0 == _FIXED_STRING:
            return offset + 1, offset + 1 + (tag & 0x1F)
        size = tag - _STRING_8 + 1
        if _STRING_8 <= tag <= _STRING_16 and offset + size < end:
            return offset + 1 + size, offset + 1 + size + _read_big_endian(data, offset + 1, size)
    return end + 1, end + 1


@compile_inline
def read_container(data: Bytes, offset: int, end: int) -> tuple[int, int]:
    """Return the length of the array or map at `offset`, or -1, and its first member's offset."""
    if offset < end:
        tag = data[offset]
        if tag & 0xE0 == _FIXED_MAP:
            return tag & 0x0F, offset + 1
        size = 4 if tag == _ARRAY_32 else 2
        if _ARRAY_16 <= tag <= _MAP_16 and offset + size < end:
            return _read_big_endian(data, offset + 1, size), offset + 1 + size
    return -1, end + 1


@compile_inline
def skip_element(data: Bytes, offset: int, end: int) -> int:
    """Return the offset after the nil, string or map of strings at `offset`."""
    if offset >= end:
        return end + 1
    tag = data[offset]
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
