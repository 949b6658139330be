"""Orders records that tie in their statistics, independently of all names.

Record IDs and all indexes depend on the names of workers, forks and evidence IDs. The ranks here
depend on what the records report, and on which of them share a worker, a fork or an ID. Names only
order records that can be exchanged without changing the run, within the limits of the search.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Protocol

import numpy as np

from forkline.pooling.numerics.arithmetic import compute_fixed_point_scale, hash_keys
from forkline.pooling.numerics.arrays import Array, Integers
from forkline.pooling.queries.evidence_queries import (
    OverlapQuery,
    RecordColumns,
    Rounds,
    gather_rounds,
)
from forkline.pooling.queries.holder_queries import (
    MAX_EDGE_COUNT,
    MAX_SET_COUNT,
    SET_HASH_BITS,
    LargestSetsQuery,
    SetMembersQuery,
)
from forkline.pooling.structure.canonical_order import rank_vertices
from forkline.records.record_layout import ALL_KINDS_MASK

_MAX_REFINEMENT_COUNT = 3  # each takes one round
# Of more records, the graph has the IDs of only those that still tie.
_MAX_SMALL_RECORD_COUNT = 64


class Overlaps(Protocol):
    """What the partitions know about some records. Arrays have an element for each of these."""

    @property
    def contents(self) -> Array:
        """Equal for records that the partitions cannot distinguish. It depends on names."""

    def hash_neighbors(self, colors: Array) -> Rounds[Array]:
        """Return a hash of each record's IDs, in terms of the `colors` of their holders."""

    def list_edges(self, is_listed: Array) -> Rounds[Integers]:
        """Return the edges between the listed records and their IDs, or none if there are many."""


@dataclass(frozen=True)
class Ranking:
    """The rank of each record."""

    ranks: Integers
    may_have_symmetry: bool  # one that exchanges IDs, which another run can distinguish


def rank_records(
    keys: Sequence[Array], overlaps: Overlaps, edges: Sequence[Integers] = ()
) -> Rounds[Integers]:
    """Rank records pseudo-randomly, by the ranks of their `keys`, by `overlaps` and by `edges`."""
    return (yield from compute_ranking(keys, overlaps, edges)).ranks


def rank_compared_records(
    a: RecordColumns, b: RecordColumns, keys: Sequence[Array], overlaps: Overlaps
) -> Rounds[Integers]:
    """Rank the records of `a` and then of `b` in one graph, in which the runs share only IDs."""
    counts, node_count = [len(a.estimates), len(b.estimates)], len(a.node_parents)
    parents_b = np.where(b.node_parents > 0, b.node_parents + node_count, 0)
    nodes = np.r_[a.node_indexes, b.node_indexes + node_count]
    edges = [link_paths(nodes, np.r_[a.node_parents, parents_b])]
    if isinstance(overlaps, ComparedEvidenceOverlaps):  # a scored worker is its path
        edges.append(link_groups(np.r_[a.worker_indexes, b.worker_indexes + counts[0]], 1))
    return rank_records([np.repeat([0, 1], counts), *keys], overlaps, edges)


def compute_ranking(
    keys: Sequence[Array], overlaps: Overlaps, edges: Sequence[Integers]
) -> Rounds[Ranking]:
    """Return the ranks of `rank_records`, and whether names may have ordered any of them."""
    colors = hash_keys(*(np.unique(key, return_inverse=True)[1] for key in keys))
    contents, class_count = overlaps.contents, 0
    for index in range(_MAX_REFINEMENT_COUNT + 1):
        _, firsts, classes = np.unique(colors, return_index=True, return_inverse=True)
        if len(firsts) == len(classes):
            return Ranking(classes, False)
        is_tied = np.bincount(classes, contents != contents[firsts][classes])[classes] > 0
        if not is_tied.any() or len(firsts) == class_count or index == _MAX_REFINEMENT_COUNT:
            break
        class_count = len(firsts)
        colors = hash_keys(colors, (yield from overlaps.hash_neighbors(colors)))
    table = np.concatenate([*edges, link_groups(contents, 0)])
    if not is_tied.any():
        return Ranking(rank_vertices(colors, table), False)
    # Where the graph leaves a choice, `contents` decide, so that the names of workers do not.
    numbers = rank_vertices(hash_keys(colors, contents), table)
    is_small = len(colors) <= _MAX_SMALL_RECORD_COUNT
    table = np.concatenate([table, (yield from overlaps.list_edges(is_tied | is_small))])
    is_record = table[:, 0] >= 0
    table[is_record, 0] = numbers[table[is_record, 0]]
    return Ranking(rank_vertices(colors[np.argsort(numbers)], table)[numbers], True)


def link_groups(groups: Array, label: int) -> Integers:
    """Return an edge from each record to its group, if that has others. `label` is from 0 to 2."""
    _, groups, sizes = np.unique(groups, return_inverse=True, return_counts=True)
    records = np.flatnonzero(sizes[groups] > 1)
    targets = _number_vertices(groups[records], label)
    return np.column_stack([records, targets, np.full_like(records, label)])


def link_paths(nodes: Integers, parents: Integers) -> Integers:
    """Return the edges from each record to its tree node in `nodes`, and from there to the root."""
    # A leaf with one record needs no vertex.
    is_leaf = np.bincount(np.r_[nodes, parents[1:]])[nodes] == 1
    nodes = np.where(is_leaf, parents[nodes], nodes)
    is_used, level = np.zeros(len(parents), np.bool_), nodes
    while len(level := np.flatnonzero(np.bincount(level[(level > 0) & ~is_used[level]]))):
        is_used[level], level = True, parents[level]
    inner = np.flatnonzero(is_used)
    sources = np.r_[np.arange(len(nodes)), _number_vertices(inner, 3)]
    targets = _number_vertices(np.r_[nodes, parents[inner]], 3)
    return np.column_stack([sources, targets, np.r_[3 + is_leaf, np.full_like(inner, 3)]])


def _number_vertices(keys: Integers, namespace: int) -> Integers:
    return ~(hash_keys(keys, np.array(namespace)) >> np.uint64(1)).astype(np.int64)


@dataclass(frozen=True)
class EvidenceOverlaps:
    """The `Overlaps` of the records `rows`, in each kind of evidence."""

    columns: RecordColumns
    rows: Integers

    @property
    def contents(self) -> Array:
        columns = self.columns
        return hash_keys(columns.evidence_set_hashes[self.rows], columns.test_set_hashes[self.rows])

    def hash_neighbors(self, colors: Array) -> Rounds[Array]:
        sizes = self.columns.view_sizes[ALL_KINDS_MASK]
        limit = int(compute_fixed_point_scale(int(sizes[self.rows].sum())))
        weights = np.zeros((1, len(sizes)), np.int64)
        weights[0, self.rows] = colors % np.uint64(limit)
        answers = yield [OverlapQuery(view, weights) for view in self._list_views()]
        return hash_keys(*(x[0] for x in answers), *self.columns.view_sizes.values())[self.rows]

    def list_edges(self, is_listed: Array) -> Rounds[Integers]:
        tasks = (self._list_view_edges(view, self.rows[is_listed]) for view in self._list_views())
        return np.concatenate((yield from gather_rounds(tasks)))

    def _list_views(self) -> list[int]:
        views = [view for view, sizes in self.columns.view_sizes.items() if sizes[self.rows].any()]
        return views if len(views) > 2 else [ALL_KINDS_MASK]

    def _list_view_edges(self, view: int, rows: Integers) -> Rounds[Integers]:
        """IDs with the same holders are one vertex."""
        hashes, indexes = np.zeros((2, len(self.columns.estimates)), np.int64)
        hashes[rows] = hash_keys(rows).view(np.int64) | 1
        indexes[self.rows] = np.arange(len(self.rows))
        [sets] = yield [query := LargestSetsQuery(view, hashes, 2)]
        edge_count = (sets.keys >> SET_HASH_BITS).sum()
        if len(sets.keys) == MAX_SET_COUNT or not 0 < edge_count <= MAX_EDGE_COUNT:
            return np.empty((0, 3), np.int64)
        [pairs] = yield [SetMembersQuery(query, sets.keys)]
        numbers, members = np.divmod(pairs, len(hashes))
        labels = hash_keys(sets.sums[numbers, 0], np.array(view)).view(np.int64)
        return np.column_stack([indexes[members], _number_vertices(numbers, 4 + view), labels])


@dataclass(frozen=True)
class ComparedEvidenceOverlaps:
    """The `Overlaps` of two runs' records, each of which has the IDs of one row of `distinct`."""

    distinct: EvidenceOverlaps
    set_indexes: Integers  # of each record, in `distinct.rows`

    @classmethod
    def from_rows(cls, union: RecordColumns, rows: Integers) -> "ComparedEvidenceOverlaps":
        """Group `rows` by evidence, since names decide whether a record of both runs is one row."""
        keys = (union.evidence_set_indexes * len(union.estimates) + union.test_set_indexes)[rows]
        _, firsts, set_indexes = np.unique(keys, return_index=True, return_inverse=True)
        return cls(EvidenceOverlaps(union, rows[firsts]), set_indexes)

    @property
    def contents(self) -> Array:
        return self.distinct.contents[self.set_indexes]

    def sum_colors(self, colors: Array) -> Array:
        """Return the sum of the records' `colors` for each evidence set, modulo 2**64."""
        sums = np.zeros(len(self.distinct.rows), np.uint64)
        np.add.at(sums, self.set_indexes, colors)
        return sums

    def hash_neighbors(self, colors: Array) -> Rounds[Array]:
        return (yield from self.distinct.hash_neighbors(self.sum_colors(colors)))[self.set_indexes]

    def list_edges(self, is_listed: Array) -> Rounds[Integers]:
        edges = yield from self.distinct.list_edges(np.bincount(self.set_indexes, is_listed) > 0)
        edges[:, 0], records = _number_vertices(edges[:, 0], 2), np.flatnonzero(is_listed)
        targets = _number_vertices(self.set_indexes[records], 2)
        return np.vstack([edges, np.column_stack([records, targets, np.full_like(records, 2)])])


@dataclass
class TieBreaker:
    """Ranks the records of `columns` as means, on first use. No shift or unit changes the ranks."""

    columns: RecordColumns
    _ranks: Integers | None = None

    def rank_records(self) -> Rounds[Integers]:
        if self._ranks is None:
            columns = self.columns
            keys = columns.estimates, columns.precisions, columns.sample_counts
            overlaps = EvidenceOverlaps(columns, np.arange(len(columns.estimates)))
            paths = link_paths(columns.node_indexes, columns.node_parents)
            edges = [paths, link_groups(columns.worker_indexes, 1)]
            if columns.trial_indexes.max() >= 0:
                edges.append(link_groups(columns.trial_indexes, 2))
            self._ranks = yield from rank_records(keys, overlaps, edges)
        return self._ranks
