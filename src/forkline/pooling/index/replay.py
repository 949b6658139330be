"""Answers queries by replaying the log of evidence_index.py.

`log` is (segments, held_classes, class_parents). `positions` gives each segment's record position,
or -1 for a segment that a query leaves out; the splits of such a segment still apply. Loop
variables are unsigned, because Numba checks a signed index for negative values.
"""

from functools import cached_property
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel, compile_subroutine, prefetch
from forkline.compiled.kernel_helpers import compile_inline_helper
from forkline.pooling.index.evidence_index import CLASS_END, HELD_END, ID_COUNT, SINGLES_END
from forkline.pooling.numerics.arrays import Array

_ONE = np.uint64(1)
_ENTRIES_PER_CACHE_LINE = 16
_PREFETCH_DISTANCE = 2
_POSITION_PREFETCH_DISTANCE = 48
# Clearing this many consecutive loads takes as long as clearing those of one segment.
_CLEARED_LOADS_PER_SEGMENT = 512


class LogReplay:
    """Sums over the classes of a log. Weights, values and groups are by position. Thread-safe."""

    def __init__(self, log: tuple[Array, Array, Array], class_sizes: Array) -> None:
        self.log, self.class_sizes = log, class_sizes

    def scatter_weights(self, positions: Array, weights: Array) -> Array:
        """Return the sum of the weights of each class's holders."""
        loads = np.empty(len(self.class_sizes), np.int64)
        _scatter_weights(self.log, positions, weights, loads)
        return loads

    def scatter_maxima(self, positions: Array, values: Array) -> Array:
        """Return the largest value of each class's holders, or -1 if it has none."""
        maxima = np.empty(len(self.class_sizes), np.int64)
        _scatter_maxima(self.log, positions, values, maxima)
        return maxima

    def sum_overlaps(self, positions: Array, weights: Array) -> Array:
        """Return, for each record, the sum over its IDs of the weights of their holders."""
        return self.gather_loads(positions, self.scatter_weights(positions, weights), len(weights))

    def gather_loads(self, positions: Array, loads: Array, record_count: int) -> Array:
        """Return, for each record, the sum over its IDs of the `loads` of their classes."""
        sums = np.zeros(record_count, np.int64)
        _gather_loads(self.log, positions, loads * self.class_sizes, sums)
        return sums

    def sum_within_groups(self, positions: Array, weights: Array, groups: Array) -> Array:
        """Return `sum_overlaps` over the holders in each record's own group."""
        order, group_ends = np.empty(len(positions), np.int64), np.zeros(groups.max() + 2, np.int64)
        _sort_segments_by_group(positions, groups, group_ends, order)
        group_id_counts = np.bincount(groups[positions], self.log[0][:, ID_COUNT])
        sizes, segments, sums = (
            self.class_sizes,
            (positions, order, group_ends),
            np.zeros_like(weights),
        )
        scratch = (
            np.zeros(len(sizes), np.int64),
            np.empty(int(group_id_counts.max()), np.uint32),
            np.zeros(len(positions) + 1, np.uint64),
        )
        _sum_within_groups(self.log, self._links, sizes, segments, weights, scratch, sums)
        return sums

    def list_holders(self, positions: Array, offsets: Array, pair_count: int) -> Array:
        """Return offsets[c] plus each holder's position, for the classes c with offsets[c] >= 0.

        `pair_count` is the sum of those classes' holder counts.
        """
        classes = np.empty(int(self.log[0][:, ID_COUNT].max()), np.uint32)
        pairs = np.empty(pair_count, np.int64)
        _list_holders(self.log, self._links, positions, offsets, classes, pairs)
        return pairs

    def count_new_classes(self, positions: Array, groups: Array) -> Array:
        """Return each record's classes that no lower position of its sorted `groups` holds."""
        segments = np.flatnonzero(positions >= 0)
        order = segments[np.argsort(positions[segments])], positions, groups
        classes = np.empty(int(self.log[0][:, ID_COUNT].max()), np.uint32)
        last_groups, counts = np.full(len(self.class_sizes), -1), np.zeros_like(groups)
        _count_new_classes(self.log, self._links, order, classes, last_groups, counts)
        return counts

    @cached_property
    def _links(self) -> tuple[Array, Array]:
        last_children, previous_siblings = np.zeros((2, len(self.class_sizes)), np.uint32)
        _link_children(self.log[2], last_children, previous_siblings)
        return last_children, previous_siblings


@compile_subroutine
def get_bounds(segments: Any, segment: Any, column: Any) -> Any:
    """Return the range of `segment` that ends at `column`."""
    return np.uint64(segments[segment - 1, column]), np.uint64(segments[segment, column])


@compile_inline_helper
def _prefetch_position(column: Any, positions: Any, segment: Any) -> None:
    """The log is in arrival order and `column` in record ID order, so each access is random."""
    prefetch(column, positions[np.uint64(min(max(segment, 0), len(positions) - 1))])


@compile_kernel
def _scatter_weights(log: Any, positions: Any, weights: Any, loads: Any) -> None:
    segments, held_classes, parents = log
    loads[0] = 0
    for segment in range(1, len(segments)):
        _prefetch_position(weights, positions, segment + _POSITION_PREFETCH_DISTANCE)
        weight = weights[positions[segment]] if positions[segment] >= 0 else 0
        for child in range(*get_bounds(segments, segment, CLASS_END)):
            loads[child] = loads[parents[child]] + weight
        if weight != 0:
            for entry in range(*get_bounds(segments, segment, HELD_END)):
                loads[held_classes[entry]] += weight


@compile_kernel
def _scatter_maxima(log: Any, positions: Any, values: Any, maxima: Any) -> None:
    segments, held_classes, parents = log
    maxima[0] = -1
    for segment in range(1, len(segments)):
        _prefetch_position(values, positions, segment + _POSITION_PREFETCH_DISTANCE)
        value = values[positions[segment]] if positions[segment] >= 0 else -1
        for child in range(*get_bounds(segments, segment, CLASS_END)):
            maxima[child] = max(maxima[parents[child]], value)
        if value >= 0:
            for entry in range(*get_bounds(segments, segment, HELD_END)):
                maxima[held_classes[entry]] = max(maxima[held_classes[entry]], value)


@compile_kernel
def _gather_loads(log: Any, positions: Any, loads: Any, sums: Any) -> None:
    """Add the `loads` of each record's classes to `sums`, undoing the splits from last to first."""
    segments, held_classes, parents = log
    for segment in range(len(segments) - 1, 0, -1):
        _prefetch_position(sums, positions, segment - _POSITION_PREFETCH_DISTANCE)
        total = 0
        for child in range(*get_bounds(segments, segment, CLASS_END)):
            total += loads[child]
            loads[parents[child]] += loads[child]
        if positions[segment] >= 0:
            first_entry, entry = get_bounds(segments, segment, HELD_END)
            while entry > first_entry:  # descending like the segments, for the hardware prefetcher
                entry -= _ONE
                total += loads[held_classes[entry]]
            sums[positions[segment]] += total


@compile_kernel
def _link_children(parents: Any, last_children: Any, previous_siblings: Any) -> None:
    """List the children of each class, the latest first. 0 ends a list."""
    for child in range(1, len(parents)):
        previous_siblings[child] = last_children[parents[child]]
        last_children[parents[child]] = child


@compile_kernel
def _sort_segments_by_group(positions: Any, groups: Any, group_ends: Any, order: Any) -> None:
    """Counting sort. `group_ends` starts as zeros, one more than there are groups."""
    for position in positions:
        if position >= 0:
            group_ends[groups[position] + 1] += 1
    for group in range(1, len(group_ends)):
        group_ends[group] += group_ends[group - 1]
    for segment in range(len(positions)):
        if positions[segment] >= 0:
            group = groups[positions[segment]]
            order[group_ends[group]] = segment
            group_ends[group] += 1


@compile_subroutine
def _expand_segment(log: Any, links: Any, segment: Any, classes: Any, end: Any) -> Any:
    """Append the classes that `segment` holds now, except its singles. Return the new `end`."""
    segments, held_classes, _ = log
    last_children, previous_siblings = links
    visited = end
    for entry in range(segments[segment, SINGLES_END], segments[segment, HELD_END]):
        classes[end], end = held_classes[entry], end + _ONE
    for child in range(*get_bounds(segments, segment, CLASS_END)):
        classes[end], end = child, end + _ONE
    first_later_class = segments[segment, CLASS_END]
    while visited < end:  # breadth-first search of the classes that split off later
        descendant = last_children[classes[visited]]
        while descendant >= first_later_class:
            classes[end], end = descendant, end + _ONE
            descendant = previous_siblings[descendant]
        visited += _ONE
    return end


@compile_subroutine
def _get_singles(segments: Any, segment: Any) -> Any:
    return np.uint64(segments[segment - 1, HELD_END]), np.uint64(segments[segment, SINGLES_END])


@compile_kernel
def _list_holders(
    log: Any, links: Any, positions: Any, offsets: Any, classes: Any, pairs: Any
) -> None:
    segments, held_classes, _ = log
    pair_count = 0
    for segment in range(1, len(segments)):
        if positions[segment] >= 0:
            end = _expand_segment(log, links, segment, classes, np.uint64(0))
            for entry in range(*_get_singles(segments, segment)):
                classes[end], end = held_classes[entry], end + _ONE
            for entry in range(end):
                if offsets[classes[entry]] >= 0:
                    pairs[pair_count] = offsets[classes[entry]] + positions[segment]
                    pair_count += 1


@compile_kernel
def _count_new_classes(
    log: Any, links: Any, order: Any, classes: Any, last_groups: Any, counts: Any
) -> None:
    (segments, held_classes, _), (sorted_segments, positions, groups) = log, order
    for segment in sorted_segments:
        end = _expand_segment(log, links, segment, classes, np.uint64(0))
        for entry in range(*_get_singles(segments, segment)):
            classes[end], end = held_classes[entry], end + _ONE
        group, count = groups[positions[segment]], 0
        for entry in range(end):
            count += last_groups[classes[entry]] != group
            last_groups[classes[entry]] = group
        counts[positions[segment]] += count


@compile_kernel
def _sum_within_groups(
    log: Any, links: Any, sizes: Any, sorted_segments: Any, weights: Any, scratch: Any, sums: Any
) -> None:
    """Scatter, gather and clear the loads of one group at a time."""
    segments, held_classes, _ = log
    positions, order, group_ends = sorted_segments
    loads, classes, offsets = scratch  # `loads` and offsets[0] start as zeros
    start = 0
    for end in group_ends:
        for member in range(end - start):
            _prefetch_segments(log, order[: group_ends[-1]], start + member)
            segment = order[start + member]
            offsets[member + 1] = _expand_segment(log, links, segment, classes, offsets[member])
            weight = weights[positions[segment]]
            for entry in range(*_get_singles(segments, segment)):
                loads[held_classes[entry]] += weight
            for entry in range(offsets[member], offsets[member + 1]):
                loads[classes[entry]] += weight * sizes[classes[entry]]
        for member in range(end - start):
            _prefetch_segments(log, order[:end], start + member)
            segment, total = order[start + member], 0
            for entry in range(*_get_singles(segments, segment)):
                total += loads[held_classes[entry]]
            for entry in range(offsets[member], offsets[member + 1]):
                total += loads[classes[entry]]
            sums[positions[segment]] += total
        if (end - start) * _CLEARED_LOADS_PER_SEGMENT > len(loads):
            for index in range(len(loads)):
                loads[index] = 0
        else:
            for segment in order[start:end]:
                for entry in range(*_get_singles(segments, segment)):
                    loads[held_classes[entry]] = 0
            for entry in range(offsets[end - start]):
                loads[classes[entry]] = 0
        start = end


@compile_subroutine
def _prefetch_segments(log: Any, order: Any, index: Any) -> None:
    """The segments of a group are scattered over the log, so the hardware cannot predict them."""
    if index + 2 * _PREFETCH_DISTANCE < len(order):
        segments, held_classes, _ = log
        prefetch(segments, order[index + 2 * _PREFETCH_DISTANCE] * segments.shape[1])
        first_entry, end_entry = get_bounds(segments, order[index + _PREFETCH_DISTANCE], HELD_END)
        for entry in range(first_entry, end_entry, np.uint64(_ENTRIES_PER_CACHE_LINE)):
            prefetch(held_classes, entry)
