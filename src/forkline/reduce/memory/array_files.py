"""Mapped files for the append-only arrays of an index that exceeds the memory budget.

The pages of a shared file mapping belong to the page cache, so the kernel evicts them under
memory pressure. The files are unnamed: they disappear with the index or with the process.
"""

import errno
import mmap
import os
import secrets
import shutil
import tempfile
import weakref
from collections.abc import Iterable, Iterator

import numpy as np
from xxhash import xxh3_128

from forkline.errors import CorruptDataError
from forkline.pooling.numerics.arrays import Array, GrowingArray
from forkline.reduce.streams.copy_files import MIN_FREE_RESERVE_MULTIPLE
from forkline.settings import NodeSettings

FILE_GROWTH_FACTOR = 1.125
_VERIFIED_BLOCK_BYTES = 2**20


class ScratchSpace:
    """The disk space that indexes may allocate. It excludes the space that new records need."""

    def __init__(self, settings: NodeSettings) -> None:
        self.node_name = settings.name
        self.directory = settings.data_directory or tempfile.gettempdir()
        self._min_free_bytes = MIN_FREE_RESERVE_MULTIPLE * settings.reserved_disk_bytes
        self.array_files = weakref.WeakValueDictionary[bytes, ArrayFile]()  # by file ID

    def measure_available_bytes(self) -> int:
        """Return the free bytes above the minimum, which is negative on a fuller disk."""
        return shutil.disk_usage(self.directory).free - self._min_free_bytes

    def extend_file(self, descriptor: int, size_bytes: int) -> None:
        """Allocate the first `size_bytes` of a file, or raise `OSError`. Blocks.

        A write to an unallocated page of a mapping would raise SIGBUS on a full disk.
        """
        added_bytes = size_bytes - os.fstat(descriptor).st_size
        if added_bytes <= 0:
            return
        if added_bytes > self.measure_available_bytes():
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        os.posix_fallocate(descriptor, size_bytes - added_bytes, added_bytes)


class ArrayFile:
    """The storage of one append-only `GrowingArray`, and the checksum of its rows."""

    def __init__(self, space: ScratchSpace) -> None:
        file = tempfile.TemporaryFile(dir=space.directory, buffering=0)  # noqa: SIM115
        weakref.finalize(self, file.close)
        self._descriptor = file.fileno()
        self._space = space
        self._hasher = xxh3_128()
        self._checksum = 0, self._hasher.digest()  # the size and the digest, assigned atomically
        self.file_id = secrets.token_bytes(16)
        space.array_files[self.file_id] = self

    def map_bytes(self, min_size: int) -> Array:
        """Return a mapping of at least the first `min_size` bytes, or raise `OSError`."""
        size = int(FILE_GROWTH_FACTOR * min_size)
        self._space.extend_file(self._descriptor, size)
        return np.frombuffer(mmap.mmap(self._descriptor, size), np.uint8)

    def extend_checksum(self, values: Array) -> None:
        """Add the rows of `values` that were appended since the last call to the checksum."""
        self._hasher.update(values.reshape(-1).view(np.uint8)[self._checksum[0] :].data)
        self._checksum = values.nbytes, self._hasher.digest()

    def verify_checksum(self) -> None:
        """Raise `CorruptDataError` if the file is damaged or unreadable. Blocks. Thread-safe."""
        (size, digest), hasher = self._checksum, xxh3_128()
        block = memoryview(bytearray(min(size, _VERIFIED_BLOCK_BYTES)))
        try:
            for offset in range(0, size, _VERIFIED_BLOCK_BYTES):
                read_size = os.preadv(self._descriptor, [block[: size - offset]], offset)
                hasher.update(block[:read_size])
        except OSError as error:
            raise CorruptDataError(f"a mapped file of an index is unreadable: {error}") from None
        if hasher.digest() != digest:
            raise CorruptDataError(f"a mapped file of {size} bytes fails its checksum")


def verify_files(files: Iterable[ArrayFile]) -> None:
    """Raise `CorruptDataError` if any of `files` is damaged. Blocks."""
    for file in files:
        file.verify_checksum()


def find_append_only_arrays(state: object) -> Iterator[GrowingArray]:
    """Yield the append-only arrays among the nested attributes and tuples of `state`."""
    if isinstance(state, GrowingArray):
        if state.is_append_only:
            yield state
    else:
        for item in state if isinstance(state, tuple) else getattr(state, "__dict__", {}).values():
            yield from find_append_only_arrays(item)
