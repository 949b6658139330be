"""What the root knows about the scores that count in one metric."""

import math
import sys

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from forkline.pooling.design.factors import RecordSet
from forkline.pooling.design.score_scale import compute_unit
from forkline.pooling.index import score_index as fields
from forkline.pooling.index.metric_columns import MetricColumn, ScoreTraits
from forkline.pooling.numerics.arrays import Integers
from forkline.pooling.numerics.key_groups import number_labels
from forkline.pooling.queries.evidence_queries import RecordColumns, Rounds
from forkline.pooling.queries.score_queries import (
    RECORD_SUM_SCALE,
    Grouping,
    RecordSumsQuery,
    Sample,
    ScoreSelection,
    get_fixed_point_scale,
)
from forkline.pooling.structure.tie_breaks import Ranking
from forkline.records.record_limits import MAX_REPEATS


class MetricScores(Struct, frozen=True):
    """It holds no array by record but `rankings`, because a run keeps one for each metric."""

    columns: RecordColumns
    metric: str
    selection: ScoreSelection
    needs_sums: bool  # the scores that count differ from those in `columns`
    traits: ScoreTraits
    rankings: list[Ranking] = []  # the cache of `rank_records`

    def group_records(self, positions: Integers, labels: Integers) -> Grouping:
        """Group these scores by the small non-negative `labels` of the records at `positions`."""
        return Grouping.from_groups(positions, number_labels(labels)[1], self.selection)

    def build_sample(self, records: RecordSet) -> Sample:
        """Return all tests of `records`, grouped by their branches."""
        grouping = replace(records.branches.grouping, selection=self.selection)
        return Sample(self.metric, grouping, {}, None)

    def load_column(self) -> Rounds[MetricColumn]:
        """Return the summaries of each record's scores that count."""
        if not self.needs_sums:
            return self.columns.metrics.by_name[self.metric]
        selection = replace(self.selection, repeat_limit=MAX_REPEATS, max_attempt_count=0)
        query = build_sums_query(self.columns, self.metric, selection)
        [sums] = yield [replace(query, has_sums=True)]
        positions, original = np.flatnonzero(sums[1]), self.columns.metrics.by_name.get(self.metric)
        test_counts, segments = sums[1, positions], np.full(len(self.columns.estimates), -1)
        if original:
            segments[original.positions] = original.rows
        table = original.table if original else np.empty((1, fields.SCORED_TEST_COUNT + 1))
        rows, empty = table.take(segments := segments[positions], axis=0).T, np.zeros_like(table[0])
        empty[[fields.LOWEST, fields.HIGHEST, fields.IS_PASS_FAIL]] = np.inf, -np.inf, 1
        rows.T[segments < 0] = empty
        totals, squares = sums[2:, positions] / RECORD_SUM_SCALE
        rows[fields.MEAN_SUM] = query.lowest * test_counts + query.unit * totals
        squares = np.maximum(0, squares - totals * totals / test_counts)
        rows[fields.SQUARED_DEVIATIONS] = query.unit * query.unit * squares
        rows[fields.MEAN_SPREAD] *= test_counts > 1
        for score in _list_null_scores(self.columns, self.metric, selection, sums):
            rows[fields.LOWEST] = np.minimum(rows[fields.LOWEST], score)
            rows[fields.HIGHEST] = np.maximum(rows[fields.HIGHEST], score)
            rows[fields.IS_PASS_FAIL] *= score in (0, 1)
        return MetricColumn(positions, test_counts, rows.T, np.arange(len(positions)), self.traits)


def compute_sum_scale(*runs: ScoreTraits) -> float:
    """Return a factor with which the tests' scores, or their differences, add in int64."""
    magnitude = math.fsum(max(map(abs, traits.observed_range)) for traits in runs) or 1.0
    test_count = max(traits.scored_test_count for traits in runs)
    return min(get_fixed_point_scale(test_count) / magnitude, sys.float_info.max)


def build_sums_query(
    columns: RecordColumns, metric: str, selection: ScoreSelection
) -> RecordSumsQuery:
    """Return the query for each record's scores that count under `selection`."""
    column = columns.metrics.by_name.get(metric)
    limits = [] if selection.null_score is None else [selection.null_score]
    limits += column.traits.observed_range if column else ()
    lowest, highest = min(limits, default=0.0), max(limits, default=0.0)
    unit = compute_unit(lowest, highest)
    # The partitions keep these sums only while the origin stays, so it is a multiple of the unit.
    return RecordSumsQuery(metric, selection, lowest // unit * unit, unit)


def describe_scores(
    columns: RecordColumns, metric: str, selection: ScoreSelection, sums: Integers | None
) -> MetricScores | None:
    """Describe the scores that the answer `sums` counts, or else all. Return None without any."""
    traits = ScoreTraits()
    if column := columns.metrics.by_name.get(metric):
        traits = (
            column.traits if sums is None else columns.metrics.by_name.find_traits(metric, sums[1])
        )
    if sums is not None:
        traits = traits._replace(scored_test_count=int(sums[1].sum()))
        for score in _list_null_scores(columns, metric, selection, sums):
            limits = min(traits.observed_range[0], score), max(traits.observed_range[1], score)
            is_pass_fail = traits.is_pass_fail and score in (0, 1)
            traits = traits._replace(observed_range=limits, is_pass_fail=is_pass_fail)
    scores = MetricScores(columns, metric, selection, sums is not None, traits)
    return scores if traits.scored_test_count else None


def _list_null_scores(
    columns: RecordColumns, metric: str, selection: ScoreSelection, sums: Integers
) -> list[float]:
    """Return the declared score of a null, if the run has a null."""
    if selection.null_score is None:
        return []
    replaced_count = (columns.metrics.test_counts - sums[0])[columns.is_placeholder].sum()
    has_null = columns.metrics.count_missing_scores(metric) != replaced_count
    return [selection.null_score] if has_null else []
