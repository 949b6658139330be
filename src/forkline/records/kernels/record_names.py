"""Finds the name of each key of a stored record."""

from typing import Any

import numpy as np

from forkline.compiled.intrinsics import (
    Bytes,
    are_keys_equal,
    are_texts_equal,
    copy_text,
    count_leading_zeros,
    load_byte,
    load_uint32,
    load_word,
    to_int,
)
from forkline.compiled.kernel_helpers import compile_helper, compile_inline_helper
from forkline.records import record_limits
from forkline.records.kernels.id_entries import request_key
from forkline.records.kernels.message_pack import NIL, read_container, read_string
from forkline.records.kernels.name_cache import (
    STORED_ORDER,
    compute_keys,
    find_cached_name,
    predict_name,
    prepare_cache,
)
from forkline.records.kernels.score_access import locate_tail
from forkline.records.kernels.workspace import (
    MAX_ENTRY_COUNT,
    OFFSET,
    SIZE,
    TEXT_MARGIN,
    Workspace,
)
from forkline.records.record_layout import EVIDENCE_COUNT_OFFSET, KEY_SIZE, KEYS_OFFSET


@compile_inline_helper
def _hash_names(data: Bytes, position: int, end: int, count: int, workspace: Workspace) -> int:
    """Write the spans of `count` names to `entries` and their keys to `keys`; return their end."""
    prepare_cache(workspace)
    # The renderer's record is at the start of `workspace.text`.
    workspace.job_count, workspace.text_end = 0, record_limits.MAX_RECORD_SIZE + 2 * TEXT_MARGIN
    for index in range(count):
        start, position = read_string(data, position, end)
        if not start < position <= end:
            return end + 1
        entry, size = workspace.entries[index], position - start
        entry[OFFSET], entry[SIZE] = start, size
        name, predicted_size = predict_name(workspace, STORED_ORDER)
        if predicted_size == size and are_texts_equal(data, start, workspace.text, name, size):
            workspace.previous_name = name
        else:
            copy_text(data, start, workspace.text, workspace.text_end, size)
            name = find_cached_name(workspace, workspace.text_end, size, STORED_ORDER, index)
        request_key(workspace, name, size, index)
    compute_keys(workspace)
    return position


@compile_inline_helper
def _find_key(data: Bytes, offset: int, workspace: Workspace, slots: Any) -> int:
    """Return the slot that has the index + 1 of this key in `workspace.keys`, or a free one."""
    multiplier = load_word(workspace.cache_seeds, 0) | np.uint64(1)
    slot = load_word(data, offset) * multiplier >> np.uint64(count_leading_zeros(len(slots)) + 1)
    while slots[slot] and not are_keys_equal(
        data, offset, workspace.keys, (slots[slot] - 1) * KEY_SIZE
    ):
        slot = slot + np.uint64(1) & np.uint64(len(slots) - 1)
    return to_int(slot)


@compile_helper
def locate_names(data: Bytes, offset: int, workspace: Workspace) -> bool:
    """Set `workspace.spans` to the name in `data` of each key, with size 0 for a digest.

    The record at `offset` must pass `is_record_buffer`. Returns False if its names are malformed.
    """
    position, end, scores_offset, scores_end = locate_tail(data, offset)
    key_count, spans, count = load_uint32(data, offset + EVIDENCE_COUNT_OFFSET), workspace.spans, 0
    if (
        key_count >= MAX_ENTRY_COUNT
        or end - position > record_limits.MAX_RECORD_SIZE - 4 * TEXT_MARGIN
    ):
        return False
    if position == end:
        for index in range(key_count):
            spans[index, OFFSET] = spans[index, SIZE] = 0
        return True
    count, position = read_container(data, position, end)
    if not 0 < count <= key_count:
        return False
    if scores_offset < scores_end:  # The names are in key order.
        for index in range(count):
            if position < end and load_byte(data, position) == NIL:
                start = position = position + 1
            else:
                start, position = read_string(data, position, end)
            spans[index, OFFSET], spans[index, SIZE] = start, position - start
        return position == end and count == key_count
    if _hash_names(data, position, end, count, workspace) != end:
        return False
    slots = workspace.key_slots[: 1 << 66 - count_leading_zeros(count)]
    for slot in range(len(slots)):
        slots[slot] = 0
    for index in range(count):
        slots[np.uint64(_find_key(workspace.keys, index * KEY_SIZE, workspace, slots))] = index + 1
    for index in range(key_count):
        key_offset = offset + KEYS_OFFSET + index * KEY_SIZE
        row = slots[np.uint64(_find_key(data, key_offset, workspace, slots))]
        spans[index, OFFSET] = spans[index, SIZE] = 0
        if row:
            entry, count = workspace.entries[np.uint64(row - 1)], count - 1
            spans[index, OFFSET], spans[index, SIZE] = entry[OFFSET], entry[SIZE]
    return count == 0
