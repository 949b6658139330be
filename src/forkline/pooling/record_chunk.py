"""Array views of a record buffer (see records/layout.py), with the bounds that kernels rely on."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, TypeAlias

import numpy as np

from forkline.errors import CorruptDataError
from forkline.pooling.arrays import Array
from forkline.pooling.intrinsics import compile_kernel
from forkline.records.layout import (
    ESTIMATE_OFFSET,
    EVIDENCE_COUNT_OFFSET,
    KEY_SIZE,
    KEYS_OFFSET,
    STORED_SIZE_OFFSET,
)

Buffer: TypeAlias = bytes | bytearray | memoryview | Array

# Indexing makes several passes over a chunk, so it should stay in the CPU's cache.
CHUNK_BYTES = 2**20
_MAX_CHUNK_RECORDS = CHUNK_BYTES // KEYS_OFFSET + 1

# Offsets from the start of a record, in 8-byte words.
_STORED_SIZE_WORD = STORED_SIZE_OFFSET // 8
ESTIMATE_WORD = ESTIMATE_OFFSET // 8  # followed by precision and sample_count
_EVIDENCE_COUNT_WORD = EVIDENCE_COUNT_OFFSET // 8  # the upper half is path_size
KEYS_WORD = KEYS_OFFSET // 8

# Columns of `RecordChunk.records`. Masks and paths are addressed in bytes.
WORD_OFFSET, EVIDENCE_COUNT, MASKS_OFFSET, PATH_OFFSET, PATH_SIZE = range(5)


@dataclass(frozen=True)
class RecordChunk:
    """Some records of a buffer. `words` and `octets` are two read-only views of the same memory."""

    words: Array
    octets: Array
    records: Array  # one row for each record


def view_words(buffer: Buffer) -> Array:
    """Return `buffer` as read-only words. One array type means one compilation of each kernel."""
    words = np.frombuffer(buffer, np.uint64)
    words.flags.writeable = False
    return words


def iterate_chunks(buffer: Buffer) -> Iterator[RecordChunk]:
    """Split a record buffer into chunks of about CHUNK_BYTES."""
    words = view_words(buffer)
    while len(words):
        records = np.empty((min(_MAX_CHUNK_RECORDS, len(words) // KEYS_WORD), 5), np.int64)
        record_count, word_count = _scan_records(words, records)
        if record_count == 0:
            raise CorruptDataError("a stored record's sizes exceed its record buffer")
        yield RecordChunk(words, words.view(np.uint8), records[:record_count])
        words = words[word_count:]


@compile_kernel
def _scan_records(words: Any, records: Any) -> tuple[int, int]:
    record_count, offset = 0, 0
    while offset * 8 < CHUNK_BYTES and offset + KEYS_WORD <= len(words):
        word_count: Any = (np.int64(words[offset + _STORED_SIZE_WORD]) & 0xFFFFFFFF) // 8
        sizes: Any = np.int64(words[offset + _EVIDENCE_COUNT_WORD])
        evidence_count, path_size = sizes & 0xFFFFFFFF, (sizes >> 32) & 0xFFFFFFFF
        masks_offset = offset * 8 + KEYS_OFFSET + evidence_count * KEY_SIZE
        end = offset + word_count
        if end > len(words) or masks_offset + evidence_count + path_size > end * 8:
            break
        records[record_count, WORD_OFFSET] = offset
        records[record_count, EVIDENCE_COUNT] = evidence_count
        records[record_count, MASKS_OFFSET] = masks_offset
        records[record_count, PATH_OFFSET] = masks_offset + evidence_count
        records[record_count, PATH_SIZE] = path_size
        record_count, offset = record_count + 1, end
    return record_count, offset
