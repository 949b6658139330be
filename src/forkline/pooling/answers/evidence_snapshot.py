"""Answers queries about a chosen set of records from the log that evidence_index.py builds."""

from typing import TypeAlias

import numpy as np

from forkline.pooling.index.evidence_index import (
    ID_COUNT,
    KINDS,
    RECORD_KINDS,
    ROW,
    SIZE,
    EvidenceIndex,
)
from forkline.pooling.index.holder_lists import MAX_ENTRY_COUNT, HolderLists
from forkline.pooling.index.replay import LogReplay
from forkline.pooling.numerics.arrays import Array, Integers
from forkline.pooling.numerics.table_cache import cache_attribute
from forkline.pooling.queries.evidence_queries import (
    DistinctQuery,
    KeyedSums,
    OverlapQuery,
    OwnerQuery,
    Query,
)
from forkline.pooling.queries.holder_queries import (
    ID_SHARE_SCALE,
    SET_HASH_BITS,
    HolderRangeQuery,
    LargestSetsQuery,
    NewTestsQuery,
    SetMembersQuery,
)
from forkline.pooling.queries.trial_queries import HolderWeightsQuery
from forkline.records.record_layout import ALL_KINDS_MASK, TEST_CASE_MASK

_Layout: TypeAlias = LogReplay | HolderLists

# The loads of a shorter log stay in the CPU's cache. See journal/reduce-speed.md.
MIN_TRANSPOSED_ENTRY_COUNT = 1_000_000
# A class that splits late repeats its many holders in the lists, but not in the log.
MAX_TRANSPOSED_GROWTH = 3
# A view with a smaller fraction of the IDs gets lists of its own, so its queries skip the rest.
_MAX_SEPARATE_VIEW_FRACTION = 0.25


class EvidenceSnapshot:
    """One partition's evidence for a fixed record set. Later additions to the index are invisible.

    `row_positions` gives each row's position in record ID order, or -1 if it is not in the set.
    """

    def __init__(self, index: EvidenceIndex, row_positions: Array, record_count: int) -> None:
        self._record_count = record_count
        self._segments = index.segments.values
        log = self._segments, index.held_classes.values, index.class_parents.values
        self._replay = LogReplay(log, index.classes.values[:, SIZE].copy())
        self._row_positions, self._positions_by_view = row_positions, dict[int, Array]()
        self._layouts: dict[int, _Layout] = {}  # by view

    @cache_attribute
    def _positions(self) -> Array:
        """The record position of each segment. Most reads of scores need none."""
        return np.append(np.int32(-1), self._row_positions[self._segments[1:, ROW]])

    def answer_query(self, query: Query) -> Integers:
        """Return this partition's part of the answer to `query`. Thread-safe."""
        if isinstance(query, DistinctQuery):  # the method for scores asks no other
            return self._count_distinct_ids(self._layouts.get(query.view, self._replay), query)
        if isinstance(query, OwnerQuery):
            return self._count_owned_ids(self._get_layout(query.view), query)
        assert isinstance(query, OverlapQuery)
        layout = self._get_layout(query.view)
        positions, groups = self._get_view_positions(query.view), query.groups
        answer = np.zeros((len(query.weights), self._record_count), np.int64)
        for weights, sums in zip(map(self._check_column, query.weights), answer, strict=True):
            if groups is None:
                sums[:] = layout.sum_overlaps(positions, weights)
            elif self._record_count:
                if not 0 <= groups.min() <= groups.max() < self._record_count:
                    groups = np.unique(groups, return_inverse=True)[1]
                sums[:] = layout.sum_within_groups(positions, weights, self._check_column(groups))
        return answer

    def list_largest_sets(self, query: LargestSetsQuery) -> KeyedSums:
        """Return this partition's part of the answer to `query`. Thread-safe."""
        _, keys, counts = self._compute_set_keys(query)
        classes = np.flatnonzero(counts >= query.min_holder_count)
        id_counts = self._replay.class_sizes[classes, None].astype(np.int64)
        return query.merge_answers([KeyedSums.from_rows(keys[classes], id_counts)])

    def list_set_members(self, query: SetMembersQuery) -> Integers:
        """Return this partition's part of the answer to `query`. Thread-safe."""
        positions, keys, counts = self._compute_set_keys(query.sets)
        is_selected = np.isin(keys, query.keys)
        offsets = np.where(is_selected, np.searchsorted(query.keys, keys) * self._record_count, -1)
        pair_count = int(counts[is_selected].sum())
        return query.merge_answers([self._replay.list_holders(positions, offsets, pair_count)])

    def sum_holder_range(self, query: HolderRangeQuery) -> Integers:
        """Return this partition's part of the answer to `query`. Thread-safe."""
        weights, positions = self._check_column(query.weights), self._get_view_positions(query.view)
        positions = np.where(np.append(weights, -1)[positions] >= 0, positions, -1)
        counts = self._replay.scatter_weights(positions, np.ones_like(weights))
        is_selected = (query.min_holder_count <= counts) & (counts <= query.max_holder_count)
        shares = ID_SHARE_SCALE // np.maximum(counts, 1)
        rows = np.ones_like(counts), shares, self._replay.scatter_weights(positions, weights)
        return np.array(
            [self._replay.gather_loads(positions, row * is_selected, len(weights)) for row in rows]
        )

    def find_new_tests(self, query: NewTestsQuery) -> Integers:
        """Return this partition's part of the answer to `query`. Thread-safe."""
        ranks = np.full(self._record_count + 1, -1)
        ranks[query.rows] = np.arange(len(query.rows))
        positions = ranks[self._get_view_positions(TEST_CASE_MASK)]
        return self._replay.count_new_classes(positions, np.array(query.groups))

    def count_tests_by_weight(self, query: HolderWeightsQuery) -> KeyedSums:
        """Return this partition's part of the answer to `query`. Thread-safe."""
        positions, sizes = self._get_view_positions(TEST_CASE_MASK), self._replay.class_sizes
        loads = self._replay.scatter_weights(positions, self._check_column(query.weights))
        classes = np.flatnonzero((loads > 0) & (sizes > 0))
        return KeyedSums.from_rows(loads[classes], sizes[classes, None].astype(np.int64))

    def _compute_set_keys(self, query: LargestSetsQuery) -> tuple[Array, Integers, Integers]:
        """Return the positions of sampled segments, and each class's key and holders there."""
        hashes, positions = self._check_column(query.hashes), self._get_view_positions(query.view)
        positions = np.where(hashes[positions] != 0, positions, -1)
        sums = self._replay.scatter_weights(positions, hashes % 2**SET_HASH_BITS)
        sizes = self._replay.scatter_weights(positions, np.ones_like(hashes))
        keys = sizes << SET_HASH_BITS | sums % 2**SET_HASH_BITS
        if query.sample is not None:
            positions = np.where(self._check_column(query.sample)[positions] != 0, positions, -1)
            sizes = self._replay.scatter_weights(positions, np.ones_like(hashes))
        return positions, keys, sizes

    def count_holders(self) -> Array:
        """Return the number of records that hold each class."""
        return self._replay.scatter_weights(self._positions, np.ones(self._record_count, np.int64))

    def find_first_holders(self) -> Array:
        """Return the lowest position among the holders of each class, if it has any."""
        last_position = self._record_count - 1
        values = last_position - np.arange(self._record_count)
        return last_position - self._replay.scatter_maxima(self._positions, values)

    def find_classes_of_kind(self, kind_mask: int) -> Array:
        """Return whether any record holds each class under a kind in `kind_mask`."""
        positions = np.where(self._segments[:, KINDS] & kind_mask, self._positions, -1)
        return self._replay.scatter_maxima(positions, np.zeros(self._record_count, np.int64)) >= 0

    def _get_layout(self, view: int) -> _Layout:
        if view not in self._layouts:
            self._layouts[view] = self._build_layout(view)
        return self._layouts[view]

    def _build_layout(self, view: int) -> _Layout:
        log, id_counts = self._replay.log, self._segments[:, ID_COUNT]
        if len(log[1]) < MIN_TRANSPOSED_ENTRY_COUNT:
            return self._replay
        positions = self._get_view_positions(view)
        max_id_count = _MAX_SEPARATE_VIEW_FRACTION * id_counts[self._positions >= 0].sum()
        if view != ALL_KINDS_MASK and id_counts[positions >= 0].sum() >= max_id_count:
            return self._get_layout(ALL_KINDS_MASK)
        counts = self._replay.scatter_weights(positions, np.ones(self._record_count, np.int64))
        if counts.sum() > min(MAX_TRANSPOSED_GROWTH * len(log[1]), MAX_ENTRY_COUNT):
            return self._replay
        return HolderLists(log, self._replay.class_sizes, positions, counts)

    def _count_distinct_ids(self, layout: _Layout, query: DistinctQuery) -> Integers:
        positions = self._get_view_positions(query.view)
        maxima = layout.scatter_maxima(positions, self._check_column(query.values))
        sizes = layout.class_sizes * (maxima >= 0)
        if query.min_holder_count > 1:
            ones = np.ones(self._record_count, np.int64)
            sizes *= layout.scatter_weights(positions, ones) >= query.min_holder_count
        return np.array([sizes.sum(), (sizes * maxima).sum()], np.int64)

    def _count_owned_ids(self, layout: _Layout, query: OwnerQuery) -> Integers:
        ranks, positions = self._check_column(query.ranks), self._get_view_positions(query.view)
        if query.is_exclusive:
            # Each holder adds a number between 1 and 2 times `base`, so only one stays below 2.
            base = self._record_count
            weights = np.where(ranks < 0, 0, base + ranks)
            owners = layout.scatter_weights(positions, weights) - base
        else:
            owners = layout.scatter_maxima(positions, ranks)
        bins = np.clip(owners, -1, self._record_count) + 1
        counts = np.bincount(bins, layout.class_sizes, self._record_count + 2).astype(np.int64)
        counts[-1] = counts[1:].sum()
        return counts[1:]

    def _check_column(self, column: Array) -> Array:
        if column.shape != (self._record_count,):
            raise ValueError(f"expected {self._record_count} values, got shape {column.shape}")
        return np.require(column, np.int64, ["C_CONTIGUOUS", "ALIGNED", "WRITEABLE"])

    def _get_view_positions(self, view: int) -> Array:
        """Return the record position of each segment, or -1 if the segment is not in `view`."""
        if view == ALL_KINDS_MASK:
            return self._positions
        if view not in self._positions_by_view:
            kinds, record_kinds = self._segments[:, KINDS], self._segments[:, RECORD_KINDS]
            is_in_view = (kinds & view != 0) | (record_kinds & view == 0)
            self._positions_by_view[view] = np.where(is_in_view, self._positions, -1)
        return self._positions_by_view[view]
