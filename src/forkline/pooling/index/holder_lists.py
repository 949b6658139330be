"""The evidence log transposed: the list of the segments that hold each class.

A replay of a long log reads the load of a random class for each entry, from megabytes of loads.
These lists are read in order, and index only the records' weights, which stay in the CPU's cache.
"""

import functools
import operator
from collections.abc import Callable
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel, compile_subroutine, prefetch
from forkline.pooling.index.evidence_index import CLASS_END, HELD_END, KINDS
from forkline.pooling.index.kernel_threads import KERNEL_THREADS, claim_chunk
from forkline.pooling.index.replay import get_bounds
from forkline.pooling.numerics.arrays import Array, allocate_empty

MAX_ENTRY_COUNT = 2**32 - 1
_MAX_SORTED_HOLDER_COUNT = 255
_CHUNK_ENTRY_COUNT = 2**16  # about 0.1 ms
_PREFETCH_DISTANCE = np.uint64(24)


class HolderLists:
    """Has the methods of `LogReplay`, for the classes with holders, reordered. Thread-safe.

    `holder_counts` has the number of segments with a position that hold each class.
    """

    def __init__(
        self, log: Any, class_sizes: Array, positions: Array, holder_counts: Array
    ) -> None:
        # Holders of one kind are numbered together, so that a rare kind takes little of the cache.
        segments = np.flatnonzero(positions >= 0)
        self._segments = segments[
            np.argsort(log[0][segments, KINDS].astype(np.uint8), kind="stable")
        ]
        numbers = np.full(len(positions), -1, np.int32)
        numbers[self._segments] = np.arange(len(segments))
        # Lists of equal length are adjacent, so that the CPU predicts where each loop ends.
        sort_keys = np.minimum(holder_counts, _MAX_SORTED_HOLDER_COUNT).astype(np.uint8)
        order = np.flatnonzero(sort_keys)
        order = order[np.argsort(sort_keys[order], kind="stable")]
        counts, self.class_sizes = holder_counts[order], class_sizes[order]
        bounds, starts = np.zeros(len(order) + 1, np.uint32), np.zeros(len(sort_keys), np.uint32)
        np.cumsum(counts, out=bounds[1:])
        starts[order] = bounds[:-1]
        holders = allocate_empty((int(bounds[-1]),), np.uint32)
        _fill_lists(log, numbers, starts, starts.copy(), holders)
        chunk_starts = np.arange(0, bounds[-1], _CHUNK_ENTRY_COUNT, dtype=np.uint32)
        self._lists = bounds, holders, np.append(np.searchsorted(bounds, chunk_starts), len(order))

    def scatter_weights(self, positions: Array, weights: Array) -> Array:
        return self._map_lists(_sum_lists, self._get_holder_values(positions, weights, 0))

    def scatter_maxima(self, positions: Array, values: Array) -> Array:
        return self._map_lists(_find_maxima, self._get_holder_values(positions, values, -1))

    def sum_overlaps(self, positions: Array, weights: Array) -> Array:
        holder_weights = self._get_holder_values(positions, weights, 0)

        def sum_chunks(counter: Array) -> Array:
            sums = np.zeros(len(holder_weights), np.int64)
            _sum_overlaps(self._lists, counter, self.class_sizes, holder_weights, sums)
            return sums

        return self._sum_by_record(positions, sum_chunks, len(weights))

    def sum_within_groups(self, positions: Array, weights: Array, groups: Array) -> Array:
        holder_weights = self._get_holder_values(positions, weights, 0)
        holder_groups = self._get_holder_values(positions, groups, 0).astype(np.uint32)

        def sum_chunks(counter: Array) -> Array:
            sums, loads = np.zeros(len(holder_weights), np.int64), np.zeros(len(groups), np.int64)
            columns = holder_weights, holder_groups, sums
            _sum_within_groups(self._lists, counter, self.class_sizes, columns, loads)
            return sums

        return self._sum_by_record(positions, sum_chunks, len(weights))

    def _map_lists(self, kernel: Callable[..., None], holder_values: Array) -> Array:
        output = np.empty(len(self.class_sizes), np.int64)
        KERNEL_THREADS.run_shared(
            lambda counter: kernel(self._lists, counter, holder_values, output)
        )
        return output

    def _get_holder_values(self, positions: Array, values: Array, default: int) -> Array:
        holder_values: Array = np.append(values, default)[positions[self._segments]]
        return holder_values

    def _sum_by_record(
        self, positions: Array, sum_chunks: Callable[[Array], Array], record_count: int
    ) -> Array:
        sums = np.zeros(record_count + 1, np.int64)
        holder_sums = functools.reduce(operator.iadd, KERNEL_THREADS.run_shared(sum_chunks))
        np.add.at(sums, positions[self._segments], holder_sums)
        return sums[:-1]


def load_kernels() -> None:
    """Compile or load the kernels, which only a run of a million entries reaches."""
    segments = np.zeros((1, CLASS_END + 1), np.uint32)
    classes, positions, values = np.zeros(1, np.uint32), np.full(1, -1), np.zeros(1, np.int64)
    lists = HolderLists((segments, classes, classes), classes, positions, values)
    for method in lists.scatter_weights, lists.scatter_maxima, lists.sum_overlaps:
        method(positions, values)
    lists.sum_within_groups(positions, values, values)


@compile_kernel
def _fill_lists(log: Any, numbers: Any, starts: Any, cursors: Any, holders: Any) -> None:
    """Replay the log. A new class starts with the holders that its parent has at that time."""
    segments, held_classes, parents = log
    for segment in range(1, len(segments)):
        number = numbers[segment]
        for child in range(*get_bounds(segments, segment, CLASS_END)):
            inherited = holders[starts[parents[child]] : cursors[parents[child]]]
            own = holders[starts[child] :]
            for i in range(len(inherited)):
                own[i] = inherited[i]
            if number >= 0:
                own[len(inherited)] = number
            cursors[child] += len(inherited) + (number >= 0)
        if number < 0:
            continue
        for entry in range(*get_bounds(segments, segment, HELD_END)):
            later_entry = entry + _PREFETCH_DISTANCE
            if later_entry + _PREFETCH_DISTANCE < len(held_classes):
                prefetch(cursors, held_classes[later_entry + _PREFETCH_DISTANCE])
                prefetch(holders, cursors[held_classes[later_entry]])
            holders[cursors[held_classes[entry]]] = number
            cursors[held_classes[entry]] += 1


@compile_subroutine
def _claim_classes(lists: Any, counter: Any) -> Any:
    """Return the range of the next chunk's classes, which is empty after the last chunk."""
    chunk, bounds = claim_chunk(counter), lists[2]
    last = len(bounds) - 1
    return np.uint64(bounds[min(chunk, last)]), np.uint64(bounds[min(chunk + 1, last)])


@compile_subroutine
def _get_entries(lists: Any, index: Any) -> Any:
    return np.uint64(lists[0][index]), np.uint64(lists[0][index + np.uint64(1)])


@compile_kernel
def _sum_lists(lists: Any, counter: Any, weights: Any, loads: Any) -> None:
    holders, chunk_bounds = lists[1:]
    for _ in range(len(chunk_bounds)):
        for index in range(*_claim_classes(lists, counter)):
            load, (start, end) = 0, _get_entries(lists, index)
            for entry in range(start, end):
                load += weights[holders[entry]]
            loads[index] = load


@compile_kernel
def _find_maxima(lists: Any, counter: Any, values: Any, maxima: Any) -> None:
    holders, chunk_bounds = lists[1:]
    for _ in range(len(chunk_bounds)):
        for index in range(*_claim_classes(lists, counter)):
            maximum, (start, end) = -1, _get_entries(lists, index)
            for entry in range(start, end):
                maximum = max(maximum, values[holders[entry]])
            maxima[index] = maximum


@compile_kernel
def _sum_overlaps(lists: Any, counter: Any, sizes: Any, weights: Any, sums: Any) -> None:
    holders, chunk_bounds = lists[1:]
    for _ in range(len(chunk_bounds)):
        for index in range(*_claim_classes(lists, counter)):
            load, (start, end) = 0, _get_entries(lists, index)
            for entry in range(start, end):
                load += weights[holders[entry]]
            load *= sizes[index]
            for entry in range(start, end if load else start):
                sums[holders[entry]] += load


@compile_kernel
def _sum_within_groups(lists: Any, counter: Any, sizes: Any, columns: Any, loads: Any) -> None:
    (holders, chunk_bounds), (weights, groups, sums) = lists[1:], columns
    for _ in range(len(chunk_bounds)):
        for index in range(*_claim_classes(lists, counter)):
            size, (start, end) = np.int64(sizes[index]), _get_entries(lists, index)
            for entry in range(start, end):
                loads[groups[holders[entry]]] += weights[holders[entry]]
            for entry in range(start, end):
                sums[holders[entry]] += loads[groups[holders[entry]]] * size
            for entry in range(start, end):
                loads[groups[holders[entry]]] = 0
