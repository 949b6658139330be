"""What the root of a reduce knows about each record's scores."""

from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.index import score_index
from forkline.pooling.index.arrays import Array
from forkline.pooling.index.score_index import (
    CONTEXT,
    ROW,
    SUBJECT,
    TOTAL_COUNT,
    ScoreLog,
    compare_texts,
)
from forkline.records.record_limits import MAX_METRICS_PER_RECORD, MAX_REPEATS
from forkline.records.score_summary import compute_precision


@dataclass(frozen=True)
class MetricColumn:
    """One metric. Each array has a row for each record that has a score in it."""

    positions: Array  # of the records in record ID order; the rows are in arrival order
    test_counts: Array
    summaries: Array  # see score_index.py

    @property
    def is_pass_fail(self) -> bool:
        return bool(self.summaries[:, score_index.IS_PASS_FAIL].all())

    @property
    def is_repeated(self) -> Array:
        """Whether each record has several scores for some test."""
        is_repeated: Array = self.summaries[:, score_index.SCORE_COUNT] > self.test_counts
        return is_repeated

    @property
    def has_repeats(self) -> bool:
        return bool(self.is_repeated.any())

    @property
    def min_repeat_count(self) -> int:
        """The length of the shortest list of repeats that starts with a score."""
        return int(self.summaries[:, score_index.MIN_REPEAT_COUNT].min())

    @property
    def max_repeat_counts(self) -> Array:
        """The length of each record's longest list of repeats."""
        return self.summaries[:, score_index.MAX_REPEAT_COUNT].astype(np.int64)

    @property
    def has_unequal_repeats(self) -> bool:
        return bool(self.min_repeat_count < self.max_repeat_counts.max())

    @property
    def observed_range(self) -> tuple[float, float]:
        lowest, highest = self.summaries[:, [score_index.LOWEST, score_index.HIGHEST]].T
        return float(lowest.min()), float(highest.max())

    def count_common_repeats(self) -> int:
        """Return the fewest repeats that any record with a score has in its longest list."""
        has_score = self.summaries[:, score_index.SCORE_COUNT] > 0
        return int(self.max_repeat_counts[has_score].min(initial=MAX_REPEATS))

    def compute_estimates(self, first_only: bool = False) -> Array:
        """Return each record's mean over its tests' means, or over their first scores."""
        totals = self._select_moments(first_only)[:, 0]
        lowest, highest = self.summaries[:, [score_index.LOWEST, score_index.HIGHEST]].T
        return np.clip(totals / self.test_counts, lowest, highest)

    def compute_precisions(self, range_width: float, first_only: bool) -> Array:
        """Return the precision of each record's mean. `range_width` is 0 if it is not declared."""
        rows = zip(
            self.test_counts.tolist(), self._select_moments(first_only).tolist(), strict=True
        )
        is_pass_fail = self.is_pass_fail and (first_only or not self.has_repeats)
        return np.array(
            [
                compute_precision(count, total, squares, spread, is_pass_fail, range_width)
                for count, (total, squares, spread) in rows
            ]
        )

    def _select_moments(self, first_only: bool) -> Array:
        """Return the sum, squared deviations and spread of the tests' values in each record."""
        start = score_index.FIRST_SUM if first_only else score_index.MEAN_SUM
        return self.summaries[:, start : start + 3]


class _ColumnsByName(Mapping[str, MetricColumn]):
    """Builds the column of any metric when it is asked for, but iterates over `names` only."""

    def __init__(self, log: ScoreLog, positions: Array, names: Iterable[str]) -> None:
        self._log, self._positions, self._names = log, positions, sorted(names)
        self._columns: dict[str, MetricColumn] = {}

    def __getitem__(self, name: str) -> MetricColumn:
        if name not in self._columns:
            log = self._log
            segments = np.flatnonzero(log.segments[:, SUBJECT] == log.find_subject(name))
            test_counts = log.summaries[segments, score_index.SCORED_TEST_COUNT].astype(np.int64)
            positions = self._positions[segments]
            is_scored = (test_counts > 0) & (positions >= 0)
            summaries = np.take(log.summaries, segments[is_scored], axis=0)
            self._columns[name] = MetricColumn(
                positions[is_scored], test_counts[is_scored], summaries
            )
        if not len(self._columns[name].positions):
            raise KeyError(name)
        return self._columns[name]

    def __iter__(self) -> Iterator[str]:
        return (name for name in self._names if name in self)

    def __len__(self) -> int:
        return sum(1 for _ in self)


@dataclass(frozen=True)
class MetricColumns:
    """The metrics of a record set.

    Records can name millions of metrics, so only the MAX_METRICS_PER_RECORD with the most attempted
    tests are listed, by name among equals. `by_name` still finds any metric that has a score.
    """

    by_name: Mapping[str, MetricColumn]
    attempted_test_counts: dict[str, int]  # (record, test) pairs, null or not
    test_counts: Array  # of each record; 0 if it has only a mean
    fingerprints: Array  # of each record: equal for equal scores on the same tests
    list_fingerprints: (
        Array  # of each record: with `fingerprints`, equal for equal lists of repeats
    )
    max_context_size: int  # the most IDs that a record has of one kind other than tests
    has_repeats: bool  # some list has several attempts, in any metric

    @property
    def unscored_record_count(self) -> int:
        return int(np.count_nonzero(self.test_counts == 0))

    def count_missing_scores(self, metric: str) -> int:
        """Return the number of attempts without a score in `metric`. See `MissingScores`."""
        attempt_counts = self.test_counts.copy()
        if (column := self.by_name.get(metric)) is None:
            return int(attempt_counts.sum())
        columns = score_index.MAX_REPEAT_COUNT, score_index.SCORE_COUNT
        repeat_counts, score_counts = column.summaries[:, columns].T.astype(np.int64)
        attempt_counts[column.positions] *= repeat_counts
        return int(attempt_counts.sum() - score_counts.sum())


def build_metric_columns(log: ScoreLog, row_positions: Array, record_count: int) -> MetricColumns:
    """Return the metrics of the rows whose position is not negative."""
    subjects, total_counts = log.segments[:, SUBJECT], log.segments[:, TOTAL_COUNT]
    positions = row_positions[log.segments[:, ROW]]
    segments = np.flatnonzero((subjects >= 0) & (positions >= 0))
    test_counts = np.zeros(record_count, np.int64)
    test_counts[positions[segments]] = total_counts[segments]
    attempted = log.summaries[:, score_index.ATTEMPTED_TEST_COUNT][segments]
    totals = np.bincount(subjects[segments], attempted).astype(np.int64)
    listed = np.empty(MAX_METRICS_PER_RECORD + 1, np.int64)
    listed = listed[: select_most_common(log.text_bytes, log.text_spans, totals, listed)]
    counts = {log.get_text(subject).decode(): int(totals[subject]) for subject in listed.tolist()}
    context_sizes = total_counts[(subjects < CONTEXT) & (positions >= 0)]
    by_name = _ColumnsByName(log, positions, counts)
    # Each metric of a record has its own weight, so that `passed` and `failed` do not cancel.
    rows = log.segments[segments, ROW]
    metric_indexes = np.arange(len(rows)) - np.searchsorted(rows, rows)
    weights = np.sqrt(1 + np.pi * metric_indexes)
    fingerprints = log.summaries[:, score_index.FINGERPRINT][segments] * weights
    fingerprints = np.bincount(positions[segments], fingerprints, record_count)
    list_fingerprints = log.summaries[:, score_index.LIST_FINGERPRINT][segments] * weights
    return MetricColumns(
        by_name,
        counts,
        test_counts,
        fingerprints,
        np.bincount(positions[segments], list_fingerprints, record_count),
        int(context_sizes.max(initial=0)),
        bool((log.summaries[:, score_index.MAX_REPEAT_COUNT][segments] > 1).any()),
    )


@compile_kernel
def select_most_common(text_bytes: Any, spans: Any, totals: Any, selected: Any) -> int:
    """Fill all but the last element of `selected` by insertion sort, and return the count."""
    count = 0
    for subject in range(len(totals)):
        if totals[subject] == 0:
            continue
        name, index = text_bytes[spans[subject, 0] : spans[subject, 1]], count
        while index:
            other = selected[index - 1]
            order = totals[other] - totals[subject]
            if order == 0:
                order = compare_texts(name, text_bytes[spans[other, 0] : spans[other, 1]])
            if order > 0:
                break
            selected[index], index = other, index - 1
        selected[index], count = subject, min(count + 1, len(selected) - 1)
    return count
