"""Sorting of byte strings: keys, names and the members of objects.

Each round sorts a range of strings by their next 5 bytes after their common prefix, as integers,
and then queues every run of ties. A sort entry is those bytes, the number of bytes that remain (up
to 6), and the string's index. A bitonic network sorts the entries: it has no branch to mispredict,
and no input is slow.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types

from forkline.compiled.intrinsics import (
    VECTOR,
    VECTOR_SIZE,
    Bytes,
    define_intrinsic,
    find_difference,
    get_pointer,
    load_word,
    shuffle,
    store_word,
    swap_bytes,
    to_int,
)
from forkline.compiled.kernel_helpers import compile_helper, compile_inline_helper
from forkline.records.kernels.workspace import INDEX_BITS, OFFSET, SIZE, Workspace

_INDEX_MASK = 2**INDEX_BITS - 1
_STEP_SIZE = 5
# With this bit an entry is a normal float64, and those have a vector minimum on every CPU.
_FLOAT_BIT = 2**61
_PADDING_ENTRY = 2**62
_ENTRY_SIZE = 8
_LANES = range(VECTOR_SIZE // _ENTRY_SIZE)
_ENTRIES = ir.VectorType(ir.DoubleType(), len(_LANES))


def _load_entries(builder: Any, pointer: Any) -> Any:
    return builder.bitcast(builder.load(pointer, align=1), _ENTRIES)


def _permute_lanes(builder: Any, entries: Any, mask: int) -> Any:
    return shuffle(builder, entries, entries, [lane ^ mask for lane in _LANES])


def _order_pairs(builder: Any, left: Any, right: Any) -> list[Any]:
    return [builder.select(builder.fcmp_ordered(sign, left, right), left, right) for sign in "<>"]


def _define_lane_stages(*masks: int) -> Callable[..., Any]:
    """Return an intrinsic `(data, offset)` that orders lanes i and i ^ mask, for each mask."""

    def run_stages(_: Any, data: Any, offset: Any) -> Any:
        def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            pointer = get_pointer(context, builder, signature, arguments, 0, VECTOR)
            entries = _load_entries(builder, pointer)
            for mask in masks:
                low, high = _order_pairs(builder, entries, _permute_lanes(builder, entries, mask))
                indexes = [lane + len(_LANES) * (lane > lane ^ mask) for lane in _LANES]
                entries = shuffle(builder, low, high, indexes)
            builder.store(builder.bitcast(entries, VECTOR), pointer, align=1)
            return context.get_dummy_value()

        return types.none(data, types.intp), generate

    return define_intrinsic(run_stages)


def _define_exchange(mask: int) -> Callable[..., Any]:
    """Return an intrinsic that orders lane i of a first vector and lane i ^ mask of a second."""

    def exchange(_: Any, first: Any, first_offset: Any, second: Any, second_offset: Any) -> Any:
        def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            pointers = [
                get_pointer(context, builder, signature, arguments, i, VECTOR) for i in (0, 2)
            ]
            left, right = (_load_entries(builder, pointer) for pointer in pointers)
            low, high = _order_pairs(builder, left, _permute_lanes(builder, right, mask))
            for entries, pointer in zip(
                (low, _permute_lanes(builder, high, mask)), pointers, strict=True
            ):
                builder.store(builder.bitcast(entries, VECTOR), pointer, align=1)
            return context.get_dummy_value()

        return types.none(first, types.intp, second, types.intp), generate

    return define_intrinsic(exchange)


_sort_lanes, _merge_lanes = _define_lane_stages(1, 3, 1, 7, 2, 1), _define_lane_stages(4, 2, 1)
_exchange_vectors, _exchange_mirrored = _define_exchange(0), _define_exchange(7)


@compile_inline_helper
def _sort_entries(entries: Bytes, size: int) -> None:
    """Sort the entries in `entries[:size]`, and overwrite the rest of their last vector.

    Every comparison moves the smaller entry forward, so those past the end can be omitted.
    """
    for offset in range(size, size + VECTOR_SIZE, _ENTRY_SIZE):
        store_word(entries, offset, _PADDING_ENTRY)
    for offset in range(0, size, VECTOR_SIZE):
        _sort_lanes(entries, offset)
    sorted_size = VECTOR_SIZE
    while sorted_size < size:
        upper = sorted_size
        while upper < size:
            _exchange_mirrored(entries, upper ^ 2 * sorted_size - VECTOR_SIZE, entries, upper)
            upper = upper + VECTOR_SIZE | sorted_size
        distance = sorted_size >> 1
        while distance >= VECTOR_SIZE:
            upper = distance
            while upper < size:
                _exchange_vectors(entries, upper - distance, entries, upper)
                upper = upper + VECTOR_SIZE | distance
            distance >>= 1
        for offset in range(0, size, VECTOR_SIZE):
            _merge_lanes(entries, offset)
        sorted_size *= 2


@compile_inline_helper
def _skip_common_prefix(data: Bytes, spans: Any, order: Any, depth: int) -> int:
    first_offset, common_size = spans[np.uint64(order[0]), OFFSET], VECTOR_SIZE
    while common_size == VECTOR_SIZE:
        for index in order:
            span = spans[np.uint64(index)]
            equal_size = find_difference(data, first_offset + depth, data, span[OFFSET] + depth)
            common_size = min(common_size, equal_size, span[SIZE] - depth)
            if common_size == 0:
                break
        depth += common_size
    return depth


@compile_inline_helper
def _compute_rank(data: Bytes, span: Any, depth: int) -> int:
    size = min(span[SIZE] - depth, _STEP_SIZE + 1)
    word = swap_bytes(load_word(data, span[OFFSET] + depth))
    word &= ~(~np.uint64(0) >> np.uint64(8 * size))
    return to_int(word >> np.uint64(64 - 8 * _STEP_SIZE)) << 3 | to_int(size)


@compile_helper
def sort_spans(data: Bytes, workspace: Workspace, count: int) -> bool:
    """Write to `workspace.order` the indexes of the first `count` of `workspace.spans`, sorted.

    `data` must have VECTOR_SIZE bytes after each string. Returns whether the strings are distinct.
    """
    spans, ranges, entries = workspace.spans, workspace.sort_ranges, workspace.sort_entries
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
        for position in range(len(order)):
            rank = _compute_rank(data, spans[np.uint64(order[position])], depth)
            entry = _FLOAT_BIT | rank << INDEX_BITS | order[position]
            store_word(entries, position * _ENTRY_SIZE, entry)
        _sort_entries(entries, len(order) * _ENTRY_SIZE)
        has_ties = False
        for position in range(len(order)):
            entry = to_int(load_word(entries, position * _ENTRY_SIZE))
            order[position] = entry & _INDEX_MASK
            has_ties |= (
                entry ^ to_int(load_word(entries, (position + 1) * _ENTRY_SIZE)) <= _INDEX_MASK
            )
        run_start = 0
        for position in range(len(order) if has_ties else 0):
            rank = to_int(load_word(entries, position * _ENTRY_SIZE)) >> INDEX_BITS
            if to_int(load_word(entries, (position + 1) * _ENTRY_SIZE)) >> INDEX_BITS == rank:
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
