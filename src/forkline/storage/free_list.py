"""Verifies the free list of an SQLite file, which no query reads.

The layout is that of https://www.sqlite.org/fileformat2.html#the_freelist. Unlike
`integrity_check`, this reads only the trunk pages, so its time does not grow with the entries.
"""

import os
import struct

_HEADER = struct.Struct(">16xH10xIII")  # page size, page count, first trunk page, free page count
_TRUNK_HEADER = struct.Struct(">II")  # next trunk page, leaf count


def is_free_list_valid(descriptor: int) -> bool:
    """Return whether the list has as many distinct pages of the file as the header says."""
    page_size, page_count, trunk, free_count = _HEADER.unpack(os.pread(descriptor, _HEADER.size, 0))
    numbers: list[int] = []
    while trunk and len(numbers) < min(free_count, page_count):
        page = os.pread(descriptor, page_size, (trunk - 1) * page_size)
        try:
            next_trunk, leaf_count = _TRUNK_HEADER.unpack_from(page)
            numbers += trunk, *struct.unpack_from(f">{leaf_count}I", page, _TRUNK_HEADER.size)
        except struct.error:
            return False
        trunk = next_trunk
    valid_count = len({number for number in numbers if 1 < number <= page_count})
    return not trunk and valid_count == len(numbers) == free_count
