"""Verifies the free list of an SQLite file, which no query reads.

The layout is that of https://www.sqlite.org/fileformat2.html#the_freelist. Unlike
`integrity_check`, this reads only the free pages, so its time does not grow with the entries.
"""

import os
import struct
from collections.abc import Iterable

_HEADER = struct.Struct(">16xH10xIII")  # page size, page count, first trunk page, free page count
_TRUNK_HEADER = struct.Struct(">II")  # next trunk page, leaf count


def read_free_leaves(descriptor: int) -> list[int] | None:
    """Return the ascending numbers of the list's leaf pages, or None if it is damaged.

    It must have as many distinct pages of the file as the header says.
    """
    page_size, page_count, trunk, free_count = _HEADER.unpack(os.pread(descriptor, _HEADER.size, 0))
    trunks: list[int] = []
    leaves: list[int] = []
    while trunk and len(trunks) + len(leaves) < min(free_count, page_count):
        page = os.pread(descriptor, page_size, (trunk - 1) * page_size)
        try:
            next_trunk, leaf_count = _TRUNK_HEADER.unpack_from(page)
            leaves += struct.unpack_from(f">{leaf_count}I", page, _TRUNK_HEADER.size)
        except struct.error:
            return None
        trunks.append(trunk)
        trunk = next_trunk
    valid_count = len({number for number in trunks + leaves if 1 < number <= page_count})
    is_valid = not trunk and valid_count == len(trunks) + len(leaves) == free_count
    return sorted(leaves) if is_valid else None


def are_pages_zeroed(descriptor: int, numbers: Iterable[int]) -> bool:
    """With `secure_delete`, a free leaf has only zeros. No page that is in use does."""
    page_size, *_ = _HEADER.unpack(os.pread(descriptor, _HEADER.size, 0))
    zeros = bytes(page_size)
    return all(os.pread(descriptor, page_size, (n - 1) * page_size) == zeros for n in numbers)
