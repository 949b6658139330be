"""What the root knows about the scores that count in one metric."""

import sys
from typing import Any

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.index import score_index as fields
from forkline.pooling.queries import Integers, RecordColumns, Rounds
from forkline.pooling.scores.factors import RecordSet
from forkline.pooling.scores.metric_columns import MetricColumn
from forkline.pooling.scores.score_queries import (
    RECORD_SUM_SCALE,
    Grouping,
    RecordSumsQuery,
    Sample,
    ScoreSelection,
    get_fixed_point_scale,
)
from forkline.pooling.scores.score_scale import compute_unit
from forkline.pooling.structure.tie_breaks import Ranking
from forkline.records.record_limits import MAX_REPEATS


class MetricScores(Struct, frozen=True):
    """It holds no array by record but `rankings`, because a run keeps one for each metric."""

    columns: RecordColumns
    metric: str
    selection: ScoreSelection
    needs_sums: bool  # the scores that count differ from those in `columns`
    observed_range: tuple[float, float]
    is_pass_fail: bool
    scored_test_count: int  # (record, test) pairs
    has_repeats: bool
    min_repeat_count: int  # the shortest list of repeats that starts with a score
    max_repeat_count: int
    common_repeat_count: int  # the fewest that any record with a score has in its longest list
    rankings: list[Ranking] = []  # the cache of `rank_records`

    def select_scores(self, grouping: Grouping) -> Grouping:
        """Return `grouping` with the selection of these scores."""
        return replace(grouping, selection=self.selection)

    def build_sample(self, records: RecordSet) -> Sample:
        """Return all tests of `records`, grouped by their branches."""
        return Sample(self.metric, self.select_scores(records.branches.grouping), {}, None)

    def load_column(self) -> Rounds[MetricColumn]:
        """Return the summaries of each record's scores that count."""
        if not self.needs_sums:
            return self.columns.metrics.by_name[self.metric]
        selection = replace(self.selection, repeat_limit=MAX_REPEATS, max_attempt_count=0)
        [sums] = yield [query := build_sums_query(self.columns, self.metric, selection)]
        summaries = np.zeros((len(self.columns.estimates), fields.SCORED_TEST_COUNT + 1))
        summaries[:, [fields.LOWEST, fields.HIGHEST, fields.IS_PASS_FAIL]] = np.inf, -np.inf, 1
        if original := self.columns.metrics.by_name.get(self.metric):
            summaries[original.positions] = original.summaries
        positions = np.flatnonzero(sums[1])
        rows, test_counts = summaries[positions].T, sums[1, positions]
        totals, squares = sums[2:, positions] / RECORD_SUM_SCALE
        rows[fields.MEAN_SUM] = query.lowest * test_counts + query.unit * totals
        squares = np.maximum(0, squares - totals * totals / test_counts)
        rows[fields.SQUARED_DEVIATIONS] = query.unit * query.unit * squares
        rows[fields.MEAN_SPREAD] *= test_counts > 1
        for score in _list_null_scores(self.columns, self.metric, selection, sums):
            rows[fields.LOWEST] = np.minimum(rows[fields.LOWEST], score)
            rows[fields.HIGHEST] = np.maximum(rows[fields.HIGHEST], score)
            rows[fields.IS_PASS_FAIL] *= score in (0, 1)
        return MetricColumn(positions, test_counts, rows.T)


def compute_sum_scale(*runs: MetricScores) -> float:
    """Return a factor with which the tests' scores, or their differences, add in int64."""
    magnitude = sum(max(map(abs, scores.observed_range)) for scores in runs) or 1.0
    test_count = max(scores.scored_test_count for scores in runs)
    return min(get_fixed_point_scale(test_count) / magnitude, sys.float_info.max)


def build_sums_query(
    columns: RecordColumns, metric: str, selection: ScoreSelection
) -> RecordSumsQuery:
    """Return the query for each record's scores that count under `selection`."""
    scores = describe_scores(columns, metric, selection, None)
    limits = [] if selection.null_score is None else [selection.null_score]
    limits += scores.observed_range if scores else ()
    lowest, highest = min(limits, default=0.0), max(limits, default=0.0)
    return RecordSumsQuery(metric, selection, lowest, compute_unit(lowest, highest))


def describe_scores(
    columns: RecordColumns, metric: str, selection: ScoreSelection, sums: Integers | None
) -> MetricScores | None:
    """Describe the scores that the answer `sums` counts, or else all. Return None without any."""
    positions, summaries = np.empty(0, np.int64), np.empty((0, 0))
    test_counts = all_counts = positions
    if column := columns.metrics.by_name.get(metric):
        positions, summaries = column.positions, column.summaries
        test_counts = all_counts = column.test_counts
    if sums is not None:
        test_counts, all_counts = sums[1][positions], sums[1]
    lowest, highest, is_pass_fail, *repeats = _summarize_rows(summaries, test_counts)
    for score in () if sums is None else _list_null_scores(columns, metric, selection, sums):
        lowest, highest = min(lowest, score), max(highest, score)
        is_pass_fail &= score in (0, 1)
    if not (count := int(all_counts.sum())):
        return None
    return MetricScores(
        columns,
        metric,
        selection,
        sums is not None,
        (lowest, highest),
        is_pass_fail,
        count,
        *repeats,
    )


def _list_null_scores(
    columns: RecordColumns, metric: str, selection: ScoreSelection, sums: Integers
) -> list[float]:
    """Return the declared score of a null, if the run has a null."""
    if selection.null_score is None:
        return []
    replaced_count = (columns.metrics.test_counts - sums[0])[columns.is_placeholder].sum()
    has_null = columns.metrics.count_missing_scores(metric) != replaced_count
    return [selection.null_score] if has_null else []


@compile_kernel
def _summarize_rows(summaries: Any, test_counts: Any) -> Any:
    lowest, highest, is_pass_fail, has_repeats = np.inf, -np.inf, True, False
    min_count, max_count, common_count = float(MAX_REPEATS), 0.0, float(MAX_REPEATS)
    for index in range(len(summaries)):
        row = summaries[index]
        if test_counts[index]:
            lowest, highest = min(lowest, row[fields.LOWEST]), max(highest, row[fields.HIGHEST])
            is_pass_fail &= row[fields.IS_PASS_FAIL] != 0
            has_repeats |= row[fields.SCORE_COUNT] > test_counts[index]
            min_count = min(min_count, row[fields.MIN_REPEAT_COUNT])
            max_count = max(max_count, row[fields.MAX_REPEAT_COUNT])
            common_count = min(common_count, row[fields.MAX_REPEAT_COUNT])
    return (
        lowest,
        highest,
        is_pass_fail,
        has_repeats,
        int(min_count),
        int(max_count),
        int(common_count),
    )
