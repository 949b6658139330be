"""Computation of record IDs in kernels."""

from typing import Any

from numba.core.registry import cpu_target

from forkline.records.intrinsics import Bytes, load_uint32
from forkline.records.kernel_helpers import compile_helper
from forkline.records.layout import CANONICAL_OFFSET, RECORD_ID_SIZE, STORED_SIZE_OFFSET
from forkline.records.score_access import locate_tail
from forkline.records.sha256_kernels import (
    BLOCK_SIZE,
    DIGEST_OFFSET,
    LANE_COUNT,
    MESSAGE_OFFSET,
    MESSAGE_SIZE,
    hash_message,
    hash_messages,
)

# With AVX-512, 16 lanes take as long as 7 messages with the SHA instructions. Narrower vectors
# never win. Numba's cache is keyed by these features.
_HAS_WIDE_VECTORS = "+avx512f" in cpu_target.target_context.codegen().magic_tuple()[2]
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
