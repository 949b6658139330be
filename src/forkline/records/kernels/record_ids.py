"""Listing and computation of the record IDs of a record buffer."""

from typing import Any

import numpy as np
from numba.core.registry import cpu_target

from forkline.compiled.intrinsics import Bytes, compile_kernel, copy_bytes, load_uint32, view_bytes
from forkline.compiled.kernel_helpers import compile_helper
from forkline.errors import CorruptDataError
from forkline.records.encoding import Buffer
from forkline.records.kernels.score_access import locate_tail
from forkline.records.kernels.sha256_kernels import (
    BLOCK_SIZE,
    DIGEST_OFFSET,
    JOB_SIZE,
    LANE_COUNT,
    MESSAGE_OFFSET,
    MESSAGE_SIZE,
    hash_message,
    hash_messages,
)
from forkline.records.kernels.structure import read_record_sizes
from forkline.records.record_layout import (
    CANONICAL_OFFSET,
    ENVELOPE,
    KEYS_OFFSET,
    RECORD_ID_SIZE,
    STORED_SIZE_OFFSET,
)

# With AVX-512, 16 lanes take as long as 7 messages with the SHA instructions. Narrower vectors
# never win. Numba's cache is keyed by the name and the features; a portable build has only a name.
_, _CPU_NAME, _CPU_FEATURES = cpu_target.target_context.codegen().magic_tuple()
_HAS_WIDE_VECTORS = "+avx512f" in _CPU_FEATURES or _CPU_NAME == "x86-64-v4"
_LANES_COST = 7 if _HAS_WIDE_VECTORS else LANE_COUNT + 1


@compile_helper
def write_record_ids(data: Bytes, size: int, jobs: Any, output: Bytes, stride: int) -> None:
    """Hash each record of the valid record buffer `data[:size]`.

    The IDs are written to `output`, `stride` bytes apart, or at their records' offsets if `stride`
    is 0. `jobs` is scratch memory: a job table of LANE_COUNT rows.
    """
    offset = index = 0
    while offset < size:
        count = total_size = largest_size = end = 0
        while offset < size and count < LANE_COUNT:
            start, end = offset + CANONICAL_OFFSET, locate_tail(data, offset)[3]
            jobs[count, MESSAGE_OFFSET], jobs[count, MESSAGE_SIZE] = start, end - start
            jobs[count, DIGEST_OFFSET] = index * stride if stride else offset
            total_size, largest_size = total_size + end - start, max(largest_size, end - start)
            offset += load_uint32(data, offset + STORED_SIZE_OFFSET)
            count, index = count + 1, index + 1
        if total_size >= _LANES_COST * largest_size and end + BLOCK_SIZE <= len(data):
            hash_messages(data, jobs[:count], output, False)
            continue
        for row in range(count):
            start, target = jobs[row, MESSAGE_OFFSET], jobs[row, DIGEST_OFFSET]
            message = data[start : start + jobs[row, MESSAGE_SIZE]]
            hash_message(message, output[target : target + RECORD_ID_SIZE])


@compile_kernel
def _hash_records(buffer: Bytes, jobs: Any, record_ids: Bytes) -> None:
    write_record_ids(buffer, len(buffer), jobs, record_ids, RECORD_ID_SIZE)


@compile_kernel
def _copy_envelopes(buffer: Bytes, envelopes: Bytes) -> int:
    """Return the number of records, or -1 if one is malformed."""
    offset = count = 0
    while offset < len(buffer):
        size, _ = read_record_sizes(buffer, offset, len(buffer) - offset)
        if size == 0:
            return -1
        copy_bytes(buffer, offset, envelopes, count * CANONICAL_OFFSET, CANONICAL_OFFSET)
        offset, count = offset + size, count + 1
    return count


def list_records(buffer: Buffer) -> list[tuple[bytes, int, int]]:
    """Return the stored ID, the size and the metadata's size of each record of `buffer`.

    Raises:
        CorruptDataError: A record's sizes are inconsistent.
    """
    envelopes = np.empty(len(buffer) // KEYS_OFFSET * ENVELOPE.size, np.uint8)
    count = _copy_envelopes(view_bytes(buffer), envelopes)
    if count < 0:
        raise CorruptDataError("a record buffer holds a malformed stored record")
    return list(ENVELOPE.iter_unpack(envelopes.data[: count * ENVELOPE.size]))


def find_incorrect_id(buffer: Buffer, records: list[tuple[bytes, int, int]]) -> bytes | None:
    """Return the first ID of `list_records(buffer)` that is not the hash of its record."""
    hashes = np.empty(len(records) * RECORD_ID_SIZE, np.uint8)
    _hash_records(view_bytes(buffer), np.empty((LANE_COUNT, JOB_SIZE), np.int64), hashes)
    pairs = zip(records, hashes.view(f"V{RECORD_ID_SIZE}").tolist(), strict=True)
    return next((record[0] for record, expected in pairs if record[0] != expected), None)
