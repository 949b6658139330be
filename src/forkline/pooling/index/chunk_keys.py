"""Numbers the keys of a chunk that fall in one hash partition."""

from dataclasses import dataclass
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.index.key_table import KEY_WORDS, KeyTable, compute_hashes
from forkline.pooling.index.kinds import SHARED_SEED
from forkline.pooling.index.record_chunk import REFERENCES_END, REFERENCES_START, RecordChunk
from forkline.pooling.numerics.arrays import Array
from forkline.records.record_layout import ALL_KINDS_MASK

NO_KEY = np.uint32(2**32 - 1)  # the index of a key of another partition


@dataclass(frozen=True)
class ChunkKeys:
    """The key indexes of a chunk.

    A record's keys from its `first_new_keys` on are new: no earlier record holds them.
    """

    entry_hashes: Array  # the same in every process
    entry_indexes: Array
    reference_indexes: Array
    first_new_keys: Array
    key_count: int  # of the whole partition


def intern_chunk_keys(
    table: KeyTable, chunk: RecordChunk, partition: int, partition_count: int
) -> ChunkKeys:
    """Add the keys of `chunk` that are in `partition` to `table`. Overwrites `chunk.entry_keys`."""
    keys, first_new_key = chunk.entry_keys, len(table)
    hashes, entries = compute_hashes(keys, SHARED_SEED), np.empty(len(keys), np.uint32)
    count = _select_keys(keys, chunk.entry_descriptors, hashes, partition, partition_count, entries)
    entry_indexes = table.intern(keys[:count])
    if count < len(keys):
        owned_indexes, entry_indexes = entry_indexes, np.full(len(keys), NO_KEY)
        entry_indexes[entries[:count]] = owned_indexes
    indexes, first_new_keys = (
        np.empty_like(chunk.references),
        np.empty(len(chunk.records), np.uint32),
    )
    _resolve_references(
        chunk.records, chunk.references, entry_indexes, first_new_key, indexes, first_new_keys
    )
    return ChunkKeys(hashes, entry_indexes, indexes, first_new_keys, len(table))


@compile_kernel
def _select_keys(
    keys: Any, descriptors: Any, hashes: Any, partition: int, partition_count: int, entries: Any
) -> int:
    """Move the keys of `partition` to the start of `keys`, and list their entries."""
    count = 0
    for entry in range(len(keys)):
        entries[np.uint64(count)] = entry
        if count < entry:
            for word in range(KEY_WORDS):
                keys[np.uint64(count), word] = keys[entry, word]
        owner = (np.int64(hashes[entry] >> np.uint64(32)) * partition_count) >> 32
        count += (owner == partition) & (descriptors[entry] & ALL_KINDS_MASK != 0)
    return count


@compile_kernel
def _resolve_references(
    records: Any,
    references: Any,
    entry_indexes: Any,
    first_new_key: int,
    indexes: Any,
    first_new_keys: Any,
) -> None:
    key_end = np.uint32(first_new_key)
    for row in range(len(records)):
        first_new_keys[row] = key_end
        for i in range(
            np.uint64(records[row, REFERENCES_START]), np.uint64(records[row, REFERENCES_END])
        ):
            indexes[i] = entry_indexes[references[i]]
            key_end = max(key_end, np.uint32(indexes[i] + 1))  # NO_KEY wraps to 0
