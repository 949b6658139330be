"""What the root of a reduce knows about each record's scores."""

import math
from collections.abc import Hashable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from forkline.compiled.intrinsics import compile_kernel, prefetch
from forkline.pooling.index import score_index
from forkline.pooling.index.row_summaries import RowSummaries
from forkline.pooling.index.score_index import (
    ScoreLog,
    compare_texts,
)
from forkline.pooling.numerics.arrays import Array, hash_array
from forkline.pooling.numerics.table_cache import TableCache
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


@dataclass(frozen=True)
class MetricColumn:
    """One metric. Each array has an element for each record that has a score in it."""

    positions: Array  # of the records in record ID order; the elements are in arrival order
    test_counts: Array
    table: Array  # of summaries; see score_index.py
    rows: Array  # in `table`
    traits: ScoreTraits
    pattern: bytes = b""  # equal for metrics in which each record has the same attempts and nulls

    @property
    def nbytes(self) -> int:
        return self.positions.nbytes + self.test_counts.nbytes + self.rows.nbytes

    @property
    def summaries(self) -> Array:
        return np.take(self.table, self.rows, axis=0)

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
        return MetricColumn(positions, test_counts, self.table, self.rows[indexes], self.traits)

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
        self, log: ScoreLog, summaries: RowSummaries, row_positions: Array, names: Iterable[str]
    ) -> None:
        self._log, self._summaries, self._row_positions = log.omit_keys(), summaries, row_positions
        self._records, self._names = summaries.get_records(log, len(row_positions)), sorted(names)
        self._columns = TableCache(_MAX_CACHED_COLUMN_BYTES)

    def __getitem__(self, name: str) -> MetricColumn:
        column = self._columns.get_or_build(name, lambda: self._build_column(name))
        if not len(column.positions):
            raise KeyError(name)
        return column

    def find_traits(self, name: str, test_counts: Array) -> ScoreTraits:
        """Describe the scores of `name` in the records whose `test_counts` are positive."""
        rows = self._summaries.get_metric(self._log, self._records, name)
        selection = self._row_positions, test_counts.copy(), np.empty((0, 0), np.int64)
        return ScoreTraits(*_list_records(rows, *selection)[1])

    def _build_column(self, name: str) -> MetricColumn:
        rows = self._summaries.get_metric(self._log, self._records, name)
        columns = np.empty((3, len(self._records)), np.int64)
        count, traits = _list_records(rows, self._row_positions, np.empty(0, np.int64), columns)
        positions, test_counts, segments = columns[:, :count]
        pattern = hash_array(rows.summaries["pattern"])
        return MetricColumn(
            positions, test_counts, self._log.summaries, segments, ScoreTraits(*traits), pattern
        )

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

    by_name: _ColumnsByName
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

    def identify_attempts(self, metric: str) -> Hashable:
        """Return a key for what depends on the attempts and nulls of `metric`, and on no score."""
        column = self.by_name.get(metric)
        return column.pattern if column else metric

    def count_missing_scores(self, metric: str) -> int:
        """Return the number of attempts without a score in `metric`. See `MissingScores`."""
        attempt_counts = self.test_counts.copy()
        if (column := self.by_name.get(metric)) is None:
            return int(attempt_counts.sum())
        attempt_counts[column.positions] *= column.max_repeat_counts
        return int(attempt_counts.sum() - column.get_field(score_index.SCORE_COUNT).sum())


def build_metric_columns(
    log: ScoreLog, summaries: RowSummaries, rows: Array, row_positions: Array
) -> MetricColumns:
    """Return the metrics of the records at `rows`, whose positions are not negative."""
    row_positions = row_positions if len(log.rows) else row_positions[:0]  # Means have no rows.
    totals = summaries.count_attempted_tests(log, row_positions)
    listed = np.empty(MAX_METRICS_PER_RECORD + 1, np.int64)
    listed = listed[: select_most_common(log.text_bytes, log.text_spans, totals, listed)]
    counts = {log.get_text(subject).decode(): int(totals[subject]) for subject in listed.tolist()}
    test_counts, fingerprints = np.zeros(len(rows), np.int64), np.zeros((2, len(rows)))
    records = summaries.get_records(log, len(row_positions))
    limits = _copy_records(records, row_positions, test_counts, fingerprints)
    by_name = _ColumnsByName(log, summaries, row_positions, counts)
    return MetricColumns(by_name, counts, test_counts, fingerprints[0], fingerprints[1], *limits)


@compile_kernel
def _copy_records(
    records: Any, row_positions: Any, test_counts: Any, fingerprints: Any
) -> tuple[int, bool]:
    """Fill the arrays of `MetricColumns`, and return its last two fields."""
    max_context_size, has_repeats = 0, False
    for row, record in enumerate(records):
        position = row_positions[row]
        if position >= 0:
            test_counts[position], fingerprints[0, position] = record.test_count, record.fingerprint
            fingerprints[1, position] = record.list_fingerprint
            max_context_size = max(max_context_size, record.max_context_size)
            has_repeats |= record.list_length > 1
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
def _list_records(rows: Any, row_positions: Any, test_counts: Any, columns: Any) -> Any:
    """Return the number of selected records with a score, and the fields of their `ScoreTraits`.

    Unless empty, `test_counts` selects further by position, and `columns` gets the records'
    positions, scored tests and segments.
    """
    lowest, highest, is_pass_fail, has_repeats, total = np.inf, -np.inf, True, False, 0
    min_count, max_count, count = MAX_REPEATS, 0, 0
    for row, item in enumerate(rows.summaries):
        position = row_positions[row]
        if position >= 0 and item.scored_count and (not len(test_counts) or test_counts[position]):
            lowest, highest = min(lowest, item.lowest), max(highest, item.highest)
            is_pass_fail &= item.is_pass_fail
            has_repeats |= item.has_repeats
            min_count, max_count = min(min_count, item.min_length), max(max_count, item.list_length)
            if len(columns):
                columns[0, count], columns[1, count] = position, item.scored_count
                columns[2, count] = rows.segments[row]
            total, count = total + item.scored_count, count + 1
    traits = (lowest, highest), is_pass_fail, total, has_repeats, min_count, max_count
    return count, traits


@compile_kernel
def _compute_means(table: Any, rows: Any, field: int, means: Any) -> None:
    """`means` start as the test counts."""
    for index in range(len(rows)):
        row, later = table[rows[index]], rows[min(index + _PREFETCH_DISTANCE, len(rows) - 1)]
        prefetch(table, later * table.shape[1] + field)
        mean = max(row[field] / means[index], row[score_index.LOWEST])
        means[index] = min(mean, row[score_index.HIGHEST])
