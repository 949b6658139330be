"""Sorting of byte strings: keys, names and the members of objects.

Each round sorts a range of strings by their next 5 bytes after their common prefix, as integers,
and then queues every run of ties. A sort entry is those bytes, the number of bytes that remain (up
to 6), and the string's index.
"""

from typing import Any

import numpy as np

from forkline.records.compiled.workspace import INDEX_BITS, OFFSET, SIZE, Workspace
from forkline.records.intrinsics import Bytes, count_leading_zeros, load_word, swap_bytes, to_int
from forkline.records.kernel_helpers import compile_helper, compile_inline_helper

_INDEX_MASK = 2**INDEX_BITS - 1
_STEP_SIZE = 5
_ENTRY_BITS = 8 * _STEP_SIZE + 3 + INDEX_BITS
_MAX_RANKED_COUNT = 64
_RADIX_BITS = 9


@compile_helper
def _distribute_entries(
    source: Any, target: Any, starts: Any, shift: int, max_collision_count: int
) -> bool:
    """One stable counting sort, by as many bits from `shift` as index `starts`.

    Returns False, with `target` unchanged, if too many pairs of entries share a bucket.
    """
    mask = len(starts) - 1
    for bucket in range(len(starts)):
        starts[bucket] = 0
    collision_count = total = 0
    for entry in source:
        collision_count += starts[np.uint64(entry >> shift & mask)]
        starts[np.uint64(entry >> shift & mask)] += 1
    if collision_count > max_collision_count:
        return False
    for bucket in range(len(starts)):
        starts[bucket], total = total, total + starts[bucket]
    for entry in source:
        target[np.uint64(starts[np.uint64(entry >> shift & mask)])] = entry
        starts[np.uint64(entry >> shift & mask)] += 1
    return True


@compile_inline_helper
def _sort_entries(source: Any, target: Any, buckets: Any, is_uniform: bool) -> None:
    """Write the entries of `source`, which is overwritten, to `target` in ascending order."""
    count = len(source)
    if count <= _MAX_RANKED_COUNT:
        # Counting the smaller entries vectorizes, and has no branch to mispredict.
        for entry in source:
            position = 0
            for index in range(count):
                position += source[index] < entry
            target[np.uint64(position)] = entry
        return
    bit_count = 64 - count_leading_zeros(2 * count - 1)
    if is_uniform and _distribute_entries(
        source, target, buckets[: 1 << bit_count], _ENTRY_BITS - bit_count, 2 * count
    ):
        for index in range(1, count):  # Insertion sort finishes the few entries of each bucket.
            entry = target[index]
            while index and target[np.uint64(index - 1)] > entry:
                target[np.uint64(index)] = target[np.uint64(index - 1)]
                index -= 1
            target[np.uint64(index)] = entry
        return
    varying_bits = 0
    for entry in source:
        varying_bits |= entry ^ source[0]
    sorted_entries, spare = source, target
    for shift in range(INDEX_BITS, _ENTRY_BITS, _RADIX_BITS):
        if varying_bits >> shift & (1 << _RADIX_BITS) - 1:
            _distribute_entries(
                sorted_entries, spare, buckets[: 1 << _RADIX_BITS], shift, count * count
            )
            sorted_entries, spare = spare, sorted_entries
    for index in range(count):
        target[index] = sorted_entries[index]


@compile_inline_helper
def _load_prefix(data: Bytes, spans: Any, index: int, depth: int) -> tuple[Any, int]:
    """Return the 8 bytes at `depth` of a string, big-endian and padded, and how many remain."""
    remaining_size = spans[np.uint64(index), SIZE] - depth
    word = swap_bytes(load_word(data, spans[np.uint64(index), OFFSET] + depth))
    if remaining_size < 8:
        word &= ~(~np.uint64(0) >> np.uint64(8 * remaining_size))
    return word, remaining_size


@compile_inline_helper
def _skip_common_prefix(data: Bytes, spans: Any, order: Any, depth: int) -> int:
    common_size = 8
    while common_size == 8:
        first_word = _load_prefix(data, spans, order[0], depth)[0]
        for index in order:
            word, remaining_size = _load_prefix(data, spans, index, depth)
            equal_size = count_leading_zeros(word ^ first_word) >> 3
            common_size = min(common_size, remaining_size, equal_size)
            if common_size == 0:
                break
        depth += common_size
    return depth


@compile_helper
def sort_spans(data: Bytes, workspace: Workspace, count: int, is_uniform: bool) -> bool:
    """Write to `workspace.order` the indexes of the first `count` of `workspace.spans`, sorted.

    `data` must have 8 bytes after each string. `is_uniform` says that the strings are probably
    random bytes, which sort faster. Returns whether the strings are distinct.
    """
    spans, ranges = workspace.spans, workspace.sort_ranges
    for index in range(count):
        workspace.order[index] = index
    ranges[0, 0], ranges[0, 1], ranges[0, 2] = 0, count, 0
    range_count = 1 if count > 1 else 0
    are_distinct = True
    while range_count:
        range_count -= 1
        start = ranges[range_count, 0]
        order = workspace.order[start : ranges[range_count, 1]]
        depth = _skip_common_prefix(data, spans, order, to_int(ranges[range_count, 2]))
        entries = workspace.sort_buffer[: len(order)]
        for position in range(len(order)):
            word, remaining_size = _load_prefix(data, spans, order[position], depth)
            prefix = to_int(word >> np.uint64(64 - 8 * _STEP_SIZE))
            rank = prefix << 3 | min(remaining_size, _STEP_SIZE + 1)
            entries[position] = rank << INDEX_BITS | order[position]
        _sort_entries(entries, order, workspace.buckets, is_uniform)
        run_start = 0
        for position in range(len(order)):
            rank = order[position] >> INDEX_BITS
            order[position] &= _INDEX_MASK
            if position + 1 < len(order) and order[position + 1] >> INDEX_BITS == rank:
                continue
            if position > run_start and rank & 7 <= _STEP_SIZE:
                are_distinct = False
            elif position > run_start:
                ranges[range_count, 0] = start + run_start
                ranges[range_count, 1] = start + position + 1
                ranges[range_count, 2] = depth + _STEP_SIZE
                range_count += 1
            run_start = position + 1
    return are_distinct
