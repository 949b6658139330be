"""Reads many extents in one call, without the interpreter lock.

A thread that called `os.pread` for each batch waited for that lock after every one.
"""

from typing import Any

import numpy as np
from numba import types

from forkline.compiled.intrinsics import compile_kernel

_function_type: Any = types.ExternalFunction
_pread = _function_type("pread", types.intp(types.int32, types.uintp, types.intp, types.int64))


def read_ranges(ranges: list[tuple[int, int, int]]) -> memoryview:
    """Return the concatenation of each (descriptor, offset, size). Unreadable bytes are zeros."""
    table = np.array(ranges, np.int64).reshape(-1, 3)
    buffer = np.empty(table[:, 2].sum(), np.uint8)
    _read_ranges(table, buffer)
    return buffer.data


@compile_kernel
def _read_ranges(table: Any, buffer: Any) -> None:
    position = 0
    for row in range(len(table)):
        descriptor, offset, size = table[row, 0], table[row, 1], table[row, 2]
        read_size = _pread(descriptor, buffer.ctypes.data + np.uint64(position), size, offset)
        for index in range(position + max(read_size, 0), position + size):
            buffer[index] = 0
        position += size
