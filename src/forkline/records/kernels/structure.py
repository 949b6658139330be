"""The structural check that kernels apply to a stored record before they index into it."""

from forkline.compiled.intrinsics import Bytes, compile_kernel, load_uint16, load_uint32
from forkline.compiled.kernel_helpers import compile_helper, compile_inline_helper
from forkline.records.kernels.score_access import (
    BITS_OFFSET,
    DECIMAL_FLAG,
    load_layout,
    locate_tail,
    read_column,
)
from forkline.records.record_layout import (
    ALIGNMENT,
    COLUMN_HEADER_SIZE,
    DECLARATION_TRAILER_SIZE,
    DECLARED_FLAG,
    EVIDENCE_COUNT_OFFSET,
    KEY_SIZE,
    KEYS_OFFSET,
    METADATA_SIZE_OFFSET,
    NULLABLE_VERSION,
    PATH_SIZE_OFFSET,
    STORED_SIZE_OFFSET,
    TAIL_HEADER_SIZE,
    TAIL_SIZE_OFFSET,
    TEST_CASE_MASK,
    UNSCORED_VERSION,
    VERSION_OFFSET,
)


@compile_inline_helper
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
    layout = load_layout(data, offset)
    if evidence_count == 0 or not UNSCORED_VERSION <= layout <= NULLABLE_VERSION:
        return 0, 0
    if (
        load_uint32(data, offset + VERSION_OFFSET) & DECLARED_FLAG
        and load_uint32(data, offset + PATH_SIZE_OFFSET) <= DECLARATION_TRAILER_SIZE
    ):
        return 0, 0
    if (
        layout != UNSCORED_VERSION
        and load_uint32(data, offset + TAIL_SIZE_OFFSET) <= TAIL_HEADER_SIZE
    ):
        return 0, 0
    return size, evidence_count


@compile_helper
def has_valid_columns(data: Bytes, offset: int) -> bool:
    """Return whether the columns fill the tail of a record that passed `read_record_sizes`."""
    if load_layout(data, offset) == UNSCORED_VERSION:
        return True
    key_count = load_uint32(data, offset + EVIDENCE_COUNT_OFFSET)
    masks = data[offset + KEYS_OFFSET + key_count * KEY_SIZE :]
    _, _, position, end = locate_tail(data, offset)
    return are_columns_valid(data, position, end, masks, key_count, False)


@compile_inline_helper
def are_columns_valid(
    data: Bytes, position: int, end: int, masks: Bytes, key_count: int, allows_decimals: bool
) -> bool:
    """Return whether `data[position:end]` is the scores section of a record with `masks`."""
    test_count = 0
    for index in range(key_count):
        test_count += masks[index] & TEST_CASE_MASK
    while position + COLUMN_HEADER_SIZE <= end:
        name_offset, name_size, _, value_count, next_position = read_column(
            data, position, key_count
        )
        if next_position > end or (
            data[position + BITS_OFFSET] & DECIMAL_FLAG and not allows_decimals
        ):
            return False
        repeat_count = load_uint16(data, position + 4)
        score_count = repeat_count * test_count
        for index in range(0 if repeat_count else key_count):
            score_count += load_uint16(data, name_offset + name_size + 2 * index)
        if not 0 < value_count == score_count:
            return False
        if next_position == end:
            return True
        position = next_position
    return False


@compile_kernel
def is_record_buffer(data: Bytes) -> bool:
    """Return whether `data` is a concatenation of structurally valid stored records."""
    offset = 0
    while offset < len(data):
        size, _ = read_record_sizes(data, offset, len(data) - offset)
        if size == 0 or not has_valid_columns(data, offset):
            return False
        offset += size
    return True
