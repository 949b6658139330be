"""Answers queries about a chosen set of records from the log that evidence_index.py builds."""

import functools
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from forkline.pooling import replay
from forkline.pooling.arrays import Array
from forkline.pooling.evidence_index import ID_COUNT, KINDS, RECORD_KINDS, ROW, SIZE, EvidenceIndex
from forkline.pooling.queries import DistinctQuery, Integers, OverlapQuery, OwnerQuery, Query
from forkline.records.layout import ALL_KINDS_MASK

# Each thread replays every split but only its share of the held classes.
MIN_ENTRIES_PER_THREAD = 1_000_000
MAX_THREAD_COUNT = 4


class EvidenceSnapshot:
    """One partition's evidence for a fixed record set. Later additions to the index are invisible.

    `row_positions` gives each row's position in record ID order, or -1 if it is not in the set.
    """

    def __init__(self, index: EvidenceIndex, row_positions: Array, record_count: int) -> None:
        self._record_count = record_count
        self._segments = index.segments.values
        self._log = (self._segments, index.held_classes.values, index.class_parents.values)
        self._class_sizes = index.classes.values[:, SIZE].copy()
        self._positions = np.full(len(self._segments), -1, np.int32)
        self._positions[1:] = row_positions[self._segments[1:, ROW]]
        self._positions_by_view = {ALL_KINDS_MASK: self._positions}
        useful_thread_count = index.held_classes.length // MIN_ENTRIES_PER_THREAD or 1
        self._thread_count = min(useful_thread_count, MAX_THREAD_COUNT, _count_usable_cores())

    def answer_query(self, query: Query) -> Integers:
        """Return this partition's part of the answer to `query`. Thread-safe."""
        if isinstance(query, OwnerQuery):
            return self._count_owned_ids(self._check_column(query.ranks), query.is_exclusive)
        assert isinstance(query, OverlapQuery | DistinctQuery)
        positions = self._get_view_positions(query.view)
        if isinstance(query, DistinctQuery):
            maxima = self._scatter_maxima(positions, self._check_column(query.values))
            sizes = self._class_sizes * (maxima >= 0)
            if query.min_holder_count > 1:
                ones = np.ones(self._record_count, np.int64)
                sizes *= self._scatter_weights(positions, ones) >= query.min_holder_count
            return np.array([sizes.sum(), (sizes * maxima).sum()], np.int64)
        answer = np.zeros((len(query.weights), self._record_count), np.int64)
        for weights, sums in zip(map(self._check_column, query.weights), answer, strict=True):
            if query.groups is None:
                sums[:] = self._sum_overlaps(positions, weights)
            else:
                sums[:] = self._sum_within_groups(positions, weights, query.groups)
        return answer

    def count_holders(self) -> Array:
        """Return the number of records that hold each class."""
        return self._scatter_weights(self._positions, np.ones(self._record_count, np.int64))

    def find_classes_of_kind(self, kind_mask: int) -> Array:
        """Return whether any record holds each class under a kind in `kind_mask`."""
        positions = np.where(self._segments[:, KINDS] & kind_mask, self._positions, -1)
        return self._scatter_maxima(positions, np.zeros(self._record_count, np.int64)) >= 0

    def _count_owned_ids(self, ranks: Array, is_exclusive: bool) -> Integers:
        if is_exclusive:
            # Each holder adds a number between 1 and 2 times `base`, so only one stays below 2.
            base, parts = self._record_count, self._split_segments(self._positions)
            weights = np.where(ranks < 0, 0, base + ranks)
            owners = _add_outputs(lambda part: self._scatter_weights(part, weights), parts) - base
        else:
            owners = self._scatter_maxima(self._positions, ranks)
        bins = np.clip(owners, -1, self._record_count) + 1
        counts = np.bincount(bins, self._class_sizes, self._record_count + 2).astype(np.int64)
        counts[-1] = counts[1:].sum()
        return counts[1:]

    def _check_column(self, column: Array) -> Array:
        if column.shape != (self._record_count,):
            raise ValueError(f"expected {self._record_count} values, got shape {column.shape}")
        return np.require(column, np.int64, ["C_CONTIGUOUS", "ALIGNED", "WRITEABLE"])

    def _get_view_positions(self, view: int) -> Array:
        """Return the record position of each segment, or -1 if the segment is not in `view`."""
        if view not in self._positions_by_view:
            kinds, record_kinds = self._segments[:, KINDS], self._segments[:, RECORD_KINDS]
            is_in_view = (kinds & view != 0) | (record_kinds & view == 0)
            self._positions_by_view[view] = np.where(is_in_view, self._positions, -1)
        return self._positions_by_view[view]

    def _scatter_weights(self, positions: Array, weights: Array) -> Array:
        loads = np.empty(len(self._class_sizes), np.int64)
        replay.scatter_weights(self._log, positions, weights, loads)
        return loads

    def _scatter_maxima(self, positions: Array, values: Array) -> Array:
        maxima = np.empty(len(self._class_sizes), np.int64)
        replay.scatter_maxima(self._log, positions, values, maxima)
        return maxima

    def _gather_loads(self, positions: Array, loads: Array) -> Array:
        sums = np.zeros(self._record_count, np.int64)
        replay.gather_loads(self._log, positions, loads * self._class_sizes, sums)
        return sums

    def _sum_overlaps(self, positions: Array, weights: Array) -> Array:
        parts = self._split_segments(positions)
        loads = _add_outputs(lambda part: self._scatter_weights(part, weights), parts)
        return _add_outputs(lambda part: self._gather_loads(part, loads), parts)

    def _sum_within_groups(self, positions: Array, weights: Array, groups: Array) -> Array:
        if self._record_count == 0:
            return weights
        if not 0 <= groups.min() <= groups.max() < self._record_count:
            groups = np.unique(groups, return_inverse=True)[1]
        groups = self._check_column(groups)
        parts = self._split_segments(positions, groups)
        return _add_outputs(lambda part: self._sum_each_group(part, weights, groups), parts)

    def _sum_each_group(self, positions: Array, weights: Array, groups: Array) -> Array:
        order, group_ends = np.empty(len(positions), np.int64), np.zeros(groups.max() + 2, np.int64)
        replay.sort_segments_by_group(positions, groups, group_ends, order)
        group_id_counts = np.bincount(groups[positions], self._segments[:, ID_COUNT])
        sizes, segments = self._class_sizes, (positions, order, group_ends)
        scratch = (
            np.zeros(len(sizes), np.int64),
            np.empty(int(group_id_counts.max()), np.uint32),
            np.zeros(len(positions) + 1, np.uint64),
        )
        sums = np.zeros(self._record_count, np.int64)
        replay.sum_within_groups(self._log, self._links, sizes, segments, weights, scratch, sums)
        return sums

    @functools.cached_property
    def _links(self) -> tuple[Array, Array]:
        last_children, previous_siblings = np.zeros((2, len(self._class_sizes)), np.uint32)
        replay.link_children(self._log[2], last_children, previous_siblings)
        return last_children, previous_siblings

    def _split_segments(self, positions: Array, groups: Array | None = None) -> list[Array]:
        """Return `positions` for each thread, with the segments of the others left out."""
        thread_count = self._thread_count
        if thread_count == 1:
            return [positions]
        if groups is None:
            owners = np.arange(len(positions)) * thread_count // len(positions)
        else:
            owners = groups[positions] % thread_count
        return [np.where(owners == thread, positions, -1) for thread in range(thread_count)]


def _add_outputs(compute: Callable[[Array], Array], parts: list[Array]) -> Array:
    """Return the sum of `compute` over `parts`, each in a thread of its own."""
    if len(parts) == 1:
        return compute(parts[0])
    with ThreadPoolExecutor(len(parts) - 1) as executor:
        outputs = executor.map(compute, parts[1:])
        total = compute(parts[0])
        for output in outputs:
            total += output
    return total


def _count_usable_cores() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
