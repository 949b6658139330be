"""Keeps an index on disk between reads, when the indexes exceed their memory budget."""

import io
import itertools
import os
import pickle
import secrets
import tempfile
import weakref
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from xxhash import xxh3_128_digest

from forkline.errors import CorruptDataError
from forkline.pooling.numerics.arrays import Array, GrowingArray
from forkline.reduce.memory.array_files import ScratchSpace

BLOCK_BYTES = 2**17


class SpillFile:
    """An unnamed file with the latest state of an object that consists mostly of `GrowingArray`s.

    Blocks are addressed by their digests, so a later state writes only its changed blocks.
    The digests stay in memory, and every block is verified before it is used. Nothing is fsynced.
    The methods block, and are not thread-safe.
    """

    def __init__(self, space: ScratchSpace) -> None:
        file = tempfile.TemporaryFile(dir=space.directory, buffering=0)  # noqa: SIM115
        weakref.finalize(self, file.close)
        self._descriptor = file.fileno()
        self._space = space
        self._seed = secrets.randbits(64)  # so that a submitter cannot choose blocks that collide
        self._offsets: dict[bytes, int] = {}  # by digest
        self._pickle_digests: list[bytes] = []
        self._pickle_size = 0
        self._mapped_arrays: Sequence[GrowingArray] = ()

    def store_state(self, state: object, mapped_arrays: Sequence[GrowingArray] = ()) -> None:
        """Replace the stored state. After an `OSError`, the file must not be used again.

        The `mapped_arrays` of `state` have files of their own, and are kept by reference.
        """
        self._mapped_arrays = mapped_arrays
        blocks: dict[bytes, Array] = {}

        def add_blocks(values: Array) -> list[bytes]:
            parts = _split_blocks(values)
            digests = [xxh3_128_digest(part.data, self._seed) for part in parts]
            blocks.update(zip(digests, parts, strict=True))
            return digests

        buffer = io.BytesIO()
        _ArrayPickler(buffer, add_blocks, mapped_arrays).dump(state)
        self._pickle_size = buffer.tell()
        self._pickle_digests = add_blocks(np.frombuffer(buffer.getvalue(), np.uint8))
        self._offsets = {key: offset for key, offset in self._offsets.items() if key in blocks}
        used_offsets = set(self._offsets.values())
        free_offsets = (
            item for item in itertools.count(0, BLOCK_BYTES) if item not in used_offsets
        )
        self._space.extend_file(self._descriptor, len(blocks) * BLOCK_BYTES)
        for digest, block in blocks.items():
            if digest not in self._offsets:
                self._offsets[digest] = offset = next(free_offsets)
                if (size := os.pwrite(self._descriptor, block.data, offset)) < len(block):
                    raise OSError(f"wrote {size} of {len(block)} bytes to a spill file")

    def load_state(self) -> Any:
        """Return a copy of the stored state, or raise `CorruptDataError` or `OSError`."""
        data = np.empty(self._pickle_size, np.uint8)
        self._read_blocks(self._pickle_digests, data)
        return _ArrayUnpickler(io.BytesIO(data.data), self._read_blocks, self._mapped_arrays).load()

    def _read_blocks(self, digests: list[bytes], values: Array) -> None:
        for digest, block in zip(digests, _split_blocks(values), strict=True):
            offset = self._offsets[digest]
            os.preadv(self._descriptor, [block.data], offset)
            if xxh3_128_digest(block.data, self._seed) != digest:
                raise CorruptDataError(f"the spilled block at offset {offset} fails its checksum")


class _ArrayPickler(pickle.Pickler):
    def __init__(
        self,
        file: io.BytesIO,
        add_blocks: Callable[[Array], list[bytes]],
        mapped_arrays: Sequence[GrowingArray],
    ) -> None:
        super().__init__(file, pickle.HIGHEST_PROTOCOL)
        self._mapped_arrays = mapped_arrays
        self._add_blocks = add_blocks

    def persistent_id(self, item: object) -> object:
        if not isinstance(item, GrowingArray):
            return None
        if item in self._mapped_arrays:
            return self._mapped_arrays.index(item)
        values = item.values
        return values.dtype, values.shape, item.is_append_only, self._add_blocks(values)


class _ArrayUnpickler(pickle.Unpickler):
    def __init__(
        self,
        file: io.BytesIO,
        read_blocks: Callable[[list[bytes], Array], None],
        mapped_arrays: Sequence[GrowingArray],
    ) -> None:
        super().__init__(file)
        self._mapped_arrays = mapped_arrays
        self._read_blocks = read_blocks

    def persistent_load(self, description: Any) -> GrowingArray:
        if isinstance(description, int):
            return self._mapped_arrays[description]
        dtype, (length, *row_shape), is_append_only, digests = description
        array = GrowingArray(dtype, *row_shape, is_append_only=is_append_only)
        array.reserve(length)
        array.length = length
        self._read_blocks(digests, array.values)
        return array


def _split_blocks(values: Array) -> list[Array]:
    data = values.reshape(-1).view(np.uint8)
    return [data[start : start + BLOCK_BYTES] for start in range(0, len(data), BLOCK_BYTES)]
