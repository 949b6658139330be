"""What the root of a reduce knows about each record's scores."""

import math
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from forkline.compiled.intrinsics import compile_kernel, prefetch
from forkline.pooling.index import score_index
from forkline.pooling.index.arrays import Array
from forkline.pooling.index.score_index import (
    CONTEXT,
    TOTAL_COUNT,
    ScoreLog,
    compare_texts,
)
from forkline.pooling.index.table_cache import TableCache, cache_attribute
from forkline.records.record_limits import MAX_METRICS_PER_RECORD, MAX_REPEATS
from forkline.records.score_summary import compute_precision

_MAX_CACHED_COLUMN_BYTES = 2**25
_PREFETCH_DISTANCE = 32


class ScoreTraits(NamedTuple):
    """What some scores of one metric have in common."""

    observed_range: tuple[float, float] = (math.inf, -math.inf)
    is_pass_fail: bool = True
    scored_test_count: int = 0  # (record, test) pairs
    has_repeats: bool = False
    min_repeat_count: int = MAX_REPEATS  # the shortest list of repeats that starts with a score
    max_repeat_count: int = 0
    common_repeat_count: int = MAX_REPEATS  # the fewest that any record has in its longest list


@dataclass(frozen=True)
class MetricColumn:
    """One metric. Each array has an element for each record that has a score in it."""

    positions: Array  # of the records in record ID order; the elements are in arrival order
    test_counts: Array
    table: Array  # of summaries; see score_index.py
    rows: Array  # in `table`

    @property
    def nbytes(self) -> int:
        return self.positions.nbytes + self.test_counts.nbytes + self.rows.nbytes

    @property
    def summaries(self) -> Array:
        return np.take(self.table, self.rows, axis=0)

    @cache_attribute
    def traits(self) -> ScoreTraits:
        return self.find_traits(self.test_counts)

    @property
    def max_repeat_counts(self) -> Array:
        """The length of each record's longest list of repeats."""
        return self.get_field(score_index.MAX_REPEAT_COUNT).astype(np.int64)

    @property
    def attempted_test_counts(self) -> Array:
        """Each record's tests with a score or a null."""
        return self.get_field(score_index.ATTEMPTED_TEST_COUNT).astype(np.int64)

    def get_field(self, field: int) -> Array:
        """Return one field of each record's summary."""
        values: Array = self.table[:, field][self.rows]
        return values

    def select_records(self, indexes: Array) -> "MetricColumn":
        """Return the elements at `indexes`."""
        positions, test_counts = self.positions[indexes], self.test_counts[indexes]
        return MetricColumn(positions, test_counts, self.table, self.rows[indexes])

    def find_traits(self, test_counts: Array) -> ScoreTraits:
        """Describe the records in which `test_counts` tests count."""
        return ScoreTraits(*_find_traits(self.table, self.rows, test_counts))

    def count_missing_repeats(self, is_planned: bool) -> Array:
        """Return each record's null attempts and, unless `is_planned`, those of its short lists."""
        attempt_counts = self.get_field(score_index.ATTEMPT_COUNT)
        if not is_planned:
            attempt_counts = self.attempted_test_counts * self.max_repeat_counts
        return np.array(attempt_counts - self.get_field(score_index.SCORE_COUNT), np.int64)

    def compute_estimates(self, first_only: bool = False) -> Array:
        """Return each record's mean over its tests' means, or over their first scores."""
        field = score_index.FIRST_SUM if first_only else score_index.MEAN_SUM
        _compute_means(self.table, self.rows, field, means := self.test_counts.astype(np.float64))
        return means

    def compute_precisions(self, range_width: float, first_only: bool) -> Array:
        """Return the precision of each record's mean. `range_width` is 0 if it is not declared."""
        start = score_index.FIRST_SUM if first_only else score_index.MEAN_SUM
        moments = self.table[self.rows, start : start + 3].tolist()
        is_pass_fail = self.traits.is_pass_fail and (first_only or not self.traits.has_repeats)
        return np.array(
            [
                compute_precision(count, total, squares, spread, is_pass_fail, range_width)
                for count, (total, squares, spread) in zip(
                    self.test_counts.tolist(), moments, strict=True
                )
            ]
        )


class _ColumnsByName(Mapping[str, MetricColumn]):
    """Builds the column of any metric when it is asked for, but iterates over `names` only.

    `log` may be in mapped files that exceed the memory, so only the latest columns are cached.
    """

    def __init__(
        self, log: ScoreLog, row_positions: Array, subjects: Array, names: Iterable[str]
    ) -> None:
        """`subjects` has each segment's subject, or -1 if it is unselected or has no score."""
        self._log, self._row_positions, self._subjects = log.omit_keys(), row_positions, subjects
        self._names = sorted(names)
        self._columns = TableCache(_MAX_CACHED_COLUMN_BYTES)

    def __getitem__(self, name: str) -> MetricColumn:
        column = self._columns.get_or_build(name, lambda: self._build_column(name))
        if not len(column.positions):
            raise KeyError(name)
        return column

    def _build_column(self, name: str) -> MetricColumn:
        log = self._log
        segments = np.flatnonzero(self._subjects == log.find_subject(name))
        test_counts = log.summaries[:, score_index.SCORED_TEST_COUNT][segments].astype(np.int64)
        positions = self._row_positions[log.rows[segments]]
        return MetricColumn(positions, test_counts, log.summaries, segments)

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
        attempt_counts[column.positions] *= column.max_repeat_counts
        return int(attempt_counts.sum() - column.get_field(score_index.SCORE_COUNT).sum())


def build_metric_columns(log: ScoreLog, row_positions: Array, record_count: int) -> MetricColumns:
    """Return the metrics of the rows whose position is not negative."""
    test_counts, totals = np.zeros(record_count, np.int64), np.zeros(len(log.text_spans), np.int64)
    fingerprints, scored_subjects = (
        np.zeros((2, record_count)),
        np.full(len(log.segments), -1, np.int32),
    )
    arrays = log.segments, log.rows, log.subjects, log.summaries
    output = test_counts, totals, fingerprints, scored_subjects
    max_context_size, has_repeats = _summarize_records(arrays, row_positions, output)
    listed = np.empty(MAX_METRICS_PER_RECORD + 1, np.int64)
    listed = listed[: select_most_common(log.text_bytes, log.text_spans, totals, listed)]
    counts = {log.get_text(subject).decode(): int(totals[subject]) for subject in listed.tolist()}
    by_name = _ColumnsByName(log, row_positions, scored_subjects, counts)
    return MetricColumns(
        by_name,
        counts,
        test_counts,
        fingerprints[0],
        fingerprints[1],
        max_context_size,
        has_repeats,
    )


@compile_kernel
def _summarize_records(log: Any, row_positions: Any, output: Any) -> tuple[int, bool]:
    """Fill the arrays of `build_metric_columns`, and return the last two of `MetricColumns`."""
    segments, rows, subjects, summaries = log
    test_counts, totals, fingerprints, scored_subjects = output
    max_context_size, has_repeats, metric_index = 0, False, 0
    for index in range(len(rows)):
        later = min(index + _PREFETCH_DISTANCE, len(rows) - 1)
        if row_positions[rows[later]] >= 0 and subjects[later] != score_index.TAGS:
            if min(subjects[later], subjects[later - 1]) < 0:
                prefetch(segments, later * segments.shape[1] + TOTAL_COUNT)
            for column in range(0, summaries.shape[1] * (subjects[later] >= 0), 8):
                prefetch(summaries, later * summaries.shape[1] + column)
        position, subject, summary = row_positions[rows[index]], subjects[index], summaries[index]
        metric_index *= rows[index] == rows[index - 1]
        if position >= 0 and subject < CONTEXT:
            max_context_size = max(max_context_size, segments[index, TOTAL_COUNT])
        elif position >= 0 and subject >= 0:
            if metric_index == 0:
                test_counts[position] = segments[index, TOTAL_COUNT]
            totals[subject] += int(summary[score_index.ATTEMPTED_TEST_COUNT])
            if summary[score_index.SCORED_TEST_COUNT]:
                scored_subjects[index] = subject
            has_repeats |= summary[score_index.MAX_REPEAT_COUNT] > 1
            # Each metric has its own weight, so that `passed` and `failed` do not cancel.
            weight, metric_index = np.sqrt(1 + np.pi * metric_index), metric_index + 1
            fingerprints[0, position] += summary[score_index.FINGERPRINT] * weight
            fingerprints[1, position] += summary[score_index.LIST_FINGERPRINT] * weight
    return max_context_size, has_repeats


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


@compile_kernel
def _find_traits(table: Any, rows: Any, test_counts: Any) -> Any:
    lowest, highest, is_pass_fail, has_repeats, total = np.inf, -np.inf, True, False, 0
    min_count, max_count, common_count = MAX_REPEATS, 0, MAX_REPEATS
    for index in range(len(rows)):
        row, later = table[rows[index]], rows[min(index + _PREFETCH_DISTANCE, len(rows) - 1)]
        prefetch(table, later * table.shape[1])
        prefetch(table, later * table.shape[1] + score_index.HIGHEST)
        if test_counts[index]:
            lowest = min(lowest, row[score_index.LOWEST])
            highest, total = max(highest, row[score_index.HIGHEST]), total + test_counts[index]
            is_pass_fail &= row[score_index.IS_PASS_FAIL] != 0
            has_repeats |= row[score_index.SCORE_COUNT] > test_counts[index]
            min_count = min(min_count, int(row[score_index.MIN_REPEAT_COUNT]))
            max_count = max(max_count, int(row[score_index.MAX_REPEAT_COUNT]))
            common_count = min(common_count, int(row[score_index.MAX_REPEAT_COUNT]))
    return (lowest, highest), is_pass_fail, total, has_repeats, min_count, max_count, common_count


@compile_kernel
def _compute_means(table: Any, rows: Any, field: int, means: Any) -> None:
    """`means` start as the test counts."""
    for index in range(len(rows)):
        row, later = table[rows[index]], rows[min(index + _PREFETCH_DISTANCE, len(rows) - 1)]
        prefetch(table, later * table.shape[1] + field)
        mean = max(row[field] / means[index], row[score_index.LOWEST])
        means[index] = min(mean, row[score_index.HIGHEST])
