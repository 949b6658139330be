"""Large arrays whose memory is reused, and append-only arrays made of them."""

import contextlib
import math
import mmap
import secrets
import weakref
from collections import deque
from contextvars import ContextVar
from typing import Any, Protocol, TypeAlias

import numpy as np
from numpy.typing import DTypeLike, NDArray
from xxhash import xxh3_128_digest

Array: TypeAlias = NDArray[Any]
Floats: TypeAlias = NDArray[np.float64]
Integers: TypeAlias = NDArray[np.int64]

_HASH_SEED = secrets.randbits(64)  # so that a submitter cannot choose arrays that collide
_MIN_MAPPED_BYTES = 2**18
_MAX_SMALL_COUNT = _MIN_MAPPED_BYTES // 8  # of elements
_HUGE_PAGE_BYTES = 2**21
# A smaller array of one reduce is on the heap, whose pages any later array can reuse, and which no
# growing index takes. A node's malloc would map a larger one anew each time.
_MIN_MAPPED_SCRATCH_BYTES = 2**25

# The multiple of its length that a `GrowingArray` is expected to reach. Doubling up to it would
# write twice as many new pages.
EXPECTED_GROWTH_FACTOR: ContextVar[float] = ContextVar("expected_growth_factor", default=1)


class MappingPool:
    """Memory mappings whose sizes are powers of two. Thread-safe.

    The first write to a new page costs more than indexing the records that fill it, so the pool
    keeps the latest `max_idle_bytes` of freed mappings. The rest return to the operating system at
    once, unlike heap memory, which doubled the resident size of indexes that expire side by side.
    """

    def __init__(self, max_idle_bytes: int) -> None:
        self.max_idle_bytes = max_idle_bytes
        # No lock: the garbage collector can call `_release_mapping` at any point of any thread.
        self._idle: deque[mmap.mmap] = deque()

    def allocate_bytes(self, min_size: int) -> tuple[Array, bool]:
        """Return at least `min_size` bytes, and whether they are reused. New bytes are zeros."""
        size = 1 << (min_size - 1).bit_length()
        reused = self._take_mapping(size)
        mapping = reused or mmap.mmap(-1, size, access=mmap.ACCESS_COPY)
        if not reused and size > _HUGE_PAGE_BYTES:  # small pages first, for mostly unused arrays
            with contextlib.suppress(AttributeError, OSError):  # an option of Linux
                mapping.madvise(mmap.MADV_HUGEPAGE, _HUGE_PAGE_BYTES)
        array = np.frombuffer(mapping, np.uint8)
        # Every view keeps `array` alive. At exit, a daemon thread may still be using it.
        weakref.finalize(array, self._release_mapping, mapping).atexit = False
        return array, reused is not None

    def _take_mapping(self, size: int) -> mmap.mmap | None:
        for mapping in reversed(self._idle.copy()):
            if len(mapping) == size:
                with contextlib.suppress(ValueError):  # another thread took it
                    self._idle.remove(mapping)
                    return mapping
        return None

    def _release_mapping(self, mapping: mmap.mmap) -> None:
        if 2 * len(mapping) <= self.max_idle_bytes:
            self._idle.append(mapping)
        with contextlib.suppress(IndexError):
            while sum(map(len, self._idle.copy())) > self.max_idle_bytes:
                self._idle.popleft()


MAPPING_POOL = MappingPool(2**25)


def _allocate_rows(shape: tuple[int, ...], dtype: DTypeLike, is_index: bool) -> tuple[Array, bool]:
    """Return at least `shape[0]` rows, and whether they are reused. New rows are zeros."""
    row_size = math.prod(shape[1:]) * np.dtype(dtype).itemsize
    if shape[0] * row_size < (_MIN_MAPPED_BYTES if is_index else _MIN_MAPPED_SCRATCH_BYTES):
        return np.empty(shape, dtype), True
    data, is_reused = MAPPING_POOL.allocate_bytes(shape[0] * row_size)
    return _view_rows(data, dtype, shape[1:]), is_reused


def _view_rows(data: Array, dtype: DTypeLike, row_shape: tuple[int, ...]) -> Array:
    row_size = math.prod(row_shape) * np.dtype(dtype).itemsize
    return data[: len(data) - len(data) % row_size].view(dtype).reshape(-1, *row_shape)


def allocate_empty(shape: tuple[int, ...], dtype: DTypeLike) -> Array:
    """Return an uninitialized array for one reduce."""
    if math.prod(shape) < _MAX_SMALL_COUNT:
        return np.empty(shape, dtype)
    return _allocate_rows(shape, dtype, False)[0][: shape[0]]


def allocate_zeros(shape: tuple[int, ...], dtype: DTypeLike, *, is_index: bool = False) -> Array:
    """Return zeros for one reduce, or with `is_index` for the lifetime of an index."""
    if math.prod(shape) < _MAX_SMALL_COUNT:
        return np.zeros(shape, dtype)
    rows, is_reused = _allocate_rows(shape, dtype, is_index)
    if is_reused:
        rows[: shape[0]].view(np.uint8).fill(0)
    return rows[: shape[0]]


def hash_array(array: Array) -> bytes:
    """Return a digest of the elements of `array`, for a cache key within this process."""
    return xxh3_128_digest(np.ascontiguousarray(array).data, _HASH_SEED)


def prefault_heap(size_bytes: int) -> None:
    """Touch and free `size_bytes` of the heap, so that no reduce waits for new pages. Blocks."""
    block_size = _MIN_MAPPED_SCRATCH_BYTES // 2
    for block in [np.empty(block_size, np.uint8) for _ in range(size_bytes // block_size)]:
        block[:: mmap.PAGESIZE] = 0


class MappedFile(Protocol):
    def map_bytes(self, min_size: int) -> Array:
        """Return a writable mapping of at least the first `min_size` bytes of the file."""


class GrowingArray:
    """A sequence of rows with amortized constant-time appends. Unused rows are uninitialized.

    Growth replaces `storage`, so a view taken earlier stays valid while rows are appended.
    With `is_append_only`, the owner promises never to change a row below `length`. A running
    checksum can then cover the rows, so a reducer may move them to a file.
    """

    def __init__(self, dtype: DTypeLike, *row_shape: int, is_append_only: bool = False) -> None:
        self.storage: Array = np.empty((0, *row_shape), dtype)
        self.length = 0
        self.is_append_only = is_append_only
        self._file: MappedFile | None = None
        self._is_reused = False

    @property
    def values(self) -> Array:
        return self.storage[: self.length]

    @property
    def size_bytes(self) -> int:
        """The resident bytes. The unused rows of a new mapping are not, until they are written."""
        return (self.storage if self._is_reused else self.values).nbytes

    def reserve(self, row_count: int) -> Array:
        """Return the storage, with capacity for `row_count` rows after the current ones."""
        if self.length + row_count <= len(self.storage):
            return self.storage
        if self._file:
            self.storage = self._map_rows(self._file, self.length + row_count)
        else:
            expected_length = int(self.length * EXPECTED_GROWTH_FACTOR.get())
            capacity = max(expected_length + row_count, len(self.storage) * 2)
            shape = capacity, *self.storage.shape[1:]
            storage, self._is_reused = _allocate_rows(shape, self.storage.dtype, True)
            storage[: self.length] = self.values
            self.storage = storage
        return self.storage

    def move_to_file(self, file: MappedFile) -> None:
        """Keep the rows, of which there must be some, and all later ones in `file`."""
        storage = self._map_rows(file, self.length)
        storage[: self.length] = self.values
        self.storage, self._file, self._is_reused = storage, file, False

    def _map_rows(self, file: MappedFile, row_count: int) -> Array:
        data = file.map_bytes(row_count * self.storage[0].nbytes)
        return _view_rows(data, self.storage.dtype, self.storage.shape[1:])

    def extend(self, rows: Array) -> None:
        """Append `rows`."""
        self.reserve(len(rows))[self.length : self.length + len(rows)] = rows
        self.length += len(rows)

    def pad_to(self, length: int) -> Array:
        """Append zeros up to `length` rows, and return all rows."""
        self.reserve(length - self.length)[self.length : length] = 0
        self.length = length
        return self.values
