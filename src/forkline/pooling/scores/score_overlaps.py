"""The `Overlaps` of scored records, from which `tie_breaks.py` ranks them."""

import sys
from dataclasses import dataclass

import numpy as np

from forkline.pooling.index.arrays import Array
from forkline.pooling.index.score_kernels import EQUALITY_TOLERANCE
from forkline.pooling.means.arithmetic import LEVEL_COUNT, hash_keys
from forkline.pooling.queries import Integers, RecordColumns, Rounds
from forkline.pooling.scores.score_queries import (
    NeighborHashesQuery,
    Sample,
    ScoreEdgesQuery,
    SliceSumsQuery,
)
from forkline.records.record_layout import ALL_KINDS_MASK

_MAX_LISTED_ID_COUNT = 2**20  # over the records of a `ScoreEdgesQuery`


@dataclass(frozen=True)
class ScoreOverlaps:
    """All records of `columns`, with their scores in the metric of `sample`."""

    columns: RecordColumns
    sample: Sample

    @property
    def contents(self) -> Array:
        columns = self.columns
        fingerprints = columns.metrics.fingerprints.view(np.int64)
        return hash_keys(columns.evidence_set_hashes, columns.test_set_hashes, fingerprints)

    def hash_neighbors(self, colors: Array) -> Rounds[Array]:
        [hashes] = yield [self._build_query(colors.view(np.int64) | 1)]
        return np.asarray(hashes)

    def list_edges(self, is_listed: Array) -> Rounds[Integers]:
        rows = None
        if self.columns.view_sizes[ALL_KINDS_MASK][is_listed].sum() <= _MAX_LISTED_ID_COUNT:
            [tags] = yield [SliceSumsQuery(self.sample, max_value_count=0)]
            records = self._build_query(np.cumsum(is_listed) * is_listed)
            [rows] = yield [ScoreEdgesQuery(records, list(tags))]
        if rows is None:
            return np.empty((0, 3), np.int64)
        return np.column_stack([rows[:, :2], hash_keys(*rows.T[2:]).view(np.int64)])

    def _build_query(self, colors: Integers) -> NeighborHashesQuery:
        lowest, highest = self.columns.metrics.by_name[self.sample.metric].observed_range
        min_unit = max(EQUALITY_TOLERANCE * abs(lowest), sys.float_info.min)
        unit = max((highest - lowest) / LEVEL_COUNT, min_unit)
        return NeighborHashesQuery(self.sample.metric, colors, lowest, unit)
