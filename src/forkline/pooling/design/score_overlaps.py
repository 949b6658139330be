"""Ranks scored records in an order that no renaming changes; see `tie_breaks.py`."""

import sys
from dataclasses import dataclass

import numpy as np
from msgspec import structs

from forkline.pooling.design.factors import RecordSet
from forkline.pooling.design.metric_scores import MetricScores
from forkline.pooling.index.cell_access import EQUALITY_TOLERANCE
from forkline.pooling.numerics.arithmetic import LEVEL_COUNT, hash_keys
from forkline.pooling.numerics.arrays import Array, Integers
from forkline.pooling.queries.evidence_queries import Rounds, SideQuery
from forkline.pooling.queries.score_queries import (
    NeighborHashesQuery,
    Sample,
    ScoreEdgesQuery,
    SliceSumsQuery,
)
from forkline.pooling.structure.tie_breaks import (
    Ranking,
    compute_ranking,
    link_paths,
    rank_compared_records,
)
from forkline.records.record_layout import ALL_KINDS_MASK

_MAX_LISTED_ID_COUNT = 2**20  # over the records of a `ScoreEdgesQuery`


def rank_records(run: RecordSet, scores: MetricScores) -> Rounds[Array]:
    """Rank all records in `run.columns`."""
    if not scores.rankings:
        edges = [link_paths(run.columns.node_indexes, run.columns.node_parents)]
        overlaps = ScoreOverlaps(run, scores)
        scores.rankings.append((yield from compute_ranking([run.all_test_counts], overlaps, edges)))
    return scores.rankings[0].ranks.astype(np.int32)


def rank_with_other_run(own: "ScoreOverlaps", other: "ScoreOverlaps", side: int) -> Rounds[Ranking]:
    """Rank the records of `own`, which is `side` of a comparison, by the graph of both runs."""
    overlaps = ComparedScoreOverlaps(own, other, (side, 1 - side))
    keys = [np.r_[own.test_counts, other.test_counts]]
    ranks = yield from rank_compared_records(own.columns, other.columns, keys, overlaps)
    return Ranking(np.argsort(np.argsort(ranks[: len(own.test_counts)])), False)


class ScoreOverlaps:
    """All records of `run.columns`, with their `scores`."""

    def __init__(self, run: RecordSet, scores: MetricScores) -> None:
        self.columns, self.test_counts, self._scores = run.columns, run.all_test_counts, scores
        positions = np.arange(len(self.test_counts))
        grouping = scores.group_records(positions, np.zeros_like(positions))
        self.sample = Sample(scores.metric, grouping, {}, None)

    @property
    def contents(self) -> Array:
        columns = self.columns
        fingerprints = columns.metrics.fingerprints.view(np.int64)
        return hash_keys(columns.evidence_set_hashes, columns.test_set_hashes, fingerprints)

    def hash_neighbors(self, colors: Array) -> Rounds[Array]:
        [hashes] = yield [self.build_query(colors.view(np.int64) | 1)]
        return np.asarray(hashes)

    def list_edges(self, is_listed: Array) -> Rounds[Integers]:
        rows = None
        if self.count_ids(is_listed) <= _MAX_LISTED_ID_COUNT:
            [tags] = yield [SliceSumsQuery(self.sample, max_value_count=0)]
            records = self.build_query(np.cumsum(is_listed) * is_listed)
            [rows] = yield [ScoreEdgesQuery(records, list(tags))]
        return _label_edges(rows)

    def count_ids(self, is_listed: Array) -> int:
        """Return the total number of IDs in the records that `is_listed` selects."""
        return int(self.columns.view_sizes[ALL_KINDS_MASK][is_listed].sum())

    def build_query(self, colors: Integers) -> NeighborHashesQuery:
        lowest, highest = self._scores.traits.observed_range
        min_unit = max(EQUALITY_TOLERANCE * abs(lowest), sys.float_info.min)
        unit = max((highest - lowest) / LEVEL_COUNT, min_unit)
        metric, selection = self.sample.metric, self.sample.grouping.selection
        return NeighborHashesQuery(metric, selection, colors, lowest, unit)


@dataclass(frozen=True)
class ComparedScoreOverlaps:
    """The records of `a`, and then those of `b`. Every query is a `SideQuery`."""

    a: ScoreOverlaps
    b: ScoreOverlaps
    sides: tuple[int, int]  # of `a` and `b` in the comparison

    @property
    def contents(self) -> Array:
        return np.concatenate([self.a.contents, self.b.contents])

    def hash_neighbors(self, colors: Array) -> Rounds[Array]:
        queries = self._build_queries(colors.view(np.int64) | 1)
        answers = yield list(map(SideQuery, self.sides, queries))
        return np.concatenate(answers)

    def list_edges(self, is_listed: Array) -> Rounds[Integers]:
        count = len(self.a.columns.estimates)
        id_counts = self.a.count_ids(is_listed[:count]), self.b.count_ids(is_listed[count:])
        if max(id_counts) > _MAX_LISTED_ID_COUNT:
            return _label_edges(None)
        sums = (SliceSumsQuery(run.sample, max_value_count=0) for run in (self.a, self.b))
        tags_a, tags_b = yield list(map(SideQuery, self.sides, sums))
        records = self._build_queries(np.cumsum(is_listed) * is_listed)
        queries = (ScoreEdgesQuery(item, sorted(tags_a | tags_b)) for item in records)
        answers = yield list(map(SideQuery, self.sides, queries))
        edges_a, edges_b = map(_label_edges, answers)
        edges_b[edges_b[:, 0] >= 0, 0] += count
        edges_b[:, 2] ^= 1  # so that the edge to a tag's value shows its run
        return np.concatenate([edges_a, edges_b])

    def _build_queries(self, colors: Integers) -> list[NeighborHashesQuery]:
        count = len(self.a.columns.estimates)
        a, b = self.a.build_query(colors[:count]), self.b.build_query(colors[count:])
        return [structs.replace(a, other=b), structs.replace(b, other=a)]


def _label_edges(rows: Integers | None) -> Integers:
    """Convert the answer to a `ScoreEdgesQuery` to the edges of `rank_vertices`."""
    if rows is None:
        return np.empty((0, 3), np.int64)
    return np.column_stack([rows[:, :2], hash_keys(*rows.T[2:]).view(np.int64)])
