"""The structural check that kernels apply to a stored record before they index into it."""

from forkline.records.intrinsics import Bytes, compile_inline, compile_kernel, load_uint32
from forkline.records.layout import (
    ALIGNMENT,
    EVIDENCE_COUNT_OFFSET,
    KEY_SIZE,
    KEYS_OFFSET,
    METADATA_SIZE_OFFSET,
    PATH_SIZE_OFFSET,
    SCORED_VERSION,
    STORED_SIZE_OFFSET,
    TAIL_SIZE_OFFSET,
    UNSCORED_VERSION,
    VERSION_OFFSET,
)


@compile_inline
def read_record_sizes(data: Bytes, offset: int, available_size: int) -> tuple[int, int]:
    """Return the stored size and evidence count of the record whose header is at `offset`.

    Both are 0 if the header is incomplete or inconsistent, or the size is over `available_size`.
    """
    if offset + KEYS_OFFSET > len(data):
        return 0, 0
    size = load_uint32(data, offset + STORED_SIZE_OFFSET)
    evidence_count = load_uint32(data, offset + EVIDENCE_COUNT_OFFSET)
    content_size = (
        KEYS_OFFSET
        + evidence_count * (KEY_SIZE + 1)
        + load_uint32(data, offset + PATH_SIZE_OFFSET)
        + load_uint32(data, offset + TAIL_SIZE_OFFSET)
        + load_uint32(data, offset + METADATA_SIZE_OFFSET)
    )
    if size > available_size or size != (content_size + ALIGNMENT - 1) & -ALIGNMENT:
        return 0, 0
    version = load_uint32(data, offset + VERSION_OFFSET)
    if evidence_count == 0 or not UNSCORED_VERSION <= version <= SCORED_VERSION:
        return 0, 0
    return size, evidence_count


@compile_kernel
def is_record_buffer(data: Bytes) -> bool:
    """Return whether `data` is a concatenation of structurally valid stored records."""
    offset = 0
    while offset < len(data):
        size, _ = read_record_sizes(data, offset, len(data) - offset)
        if size == 0:
            return False
        offset += size
    return True
