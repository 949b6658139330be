"""What each row of an index has, in all metrics and in one, over all partitions.

The log has the same in wide rows by segment. These copies are narrow and by row, and a snapshot
only appends its new rows.
"""

import threading
from typing import Any, NamedTuple

import numpy as np

from forkline.compiled.intrinsics import compile_kernel, prefetch
from forkline.pooling.index import score_index as fields
from forkline.pooling.index.score_index import ScoreLog
from forkline.pooling.numerics.arrays import Array, GrowingArray

_MAX_METRIC_COUNT = 8
_PREFETCH_DISTANCE = 16
_RECORD_DTYPE = np.dtype(
    [
        ("fingerprint", float),  # equal for equal scores on the same tests
        ("list_fingerprint", float),  # with `fingerprint`, equal for equal lists of repeats
        ("test_segment", np.int64),  # the first one that lists its tests, or -1
        ("test_count", np.int32),
        ("max_context_size", np.int32),  # its most IDs of one kind other than tests
        ("list_length", np.int16),  # of its longest list of repeats
        ("is_placeholder", np.bool_),
    ],
    align=True,
)
_METRIC_DTYPE = np.dtype(
    [
        ("lowest", float),  # inf without a score
        ("highest", float),
        ("pattern", float),  # -1 without the metric
        ("scored_count", np.int32),  # of its tests
        ("min_length", np.int16),  # of its shortest list that starts with a score
        ("list_length", np.int16),  # A placeholder has its lists in every metric.
        ("has_metric", np.bool_),
        ("is_pass_fail", np.bool_),
        ("has_repeats", np.bool_),  # a test has several scores
    ],
    align=True,
)


class MetricRows(NamedTuple):
    """Arrays by row."""

    segments: Array  # a record that lacks the metric has its `test_segment`
    summaries: Array  # of _METRIC_DTYPE


class RowSummaries:
    """Keeps the rows of the latest few metrics. Thread-safe."""

    def __init__(self) -> None:
        self._records, self._totals = GrowingArray(_RECORD_DTYPE), np.zeros(0, np.int64)
        self._metrics: dict[int, tuple[GrowingArray, GrowingArray]] = {}
        self._lock = threading.Lock()

    @property
    def size_bytes(self) -> int:
        arrays = (array for pair in [*self._metrics.values()] for array in pair)
        return self._records.size_bytes + sum(array.size_bytes for array in arrays)

    def get_records(self, log: ScoreLog, row_count: int) -> Array:
        """Return an element of _RECORD_DTYPE for each of the `row_count` rows of `log`."""
        with self._lock:
            if (start := self._records.length) < row_count:
                records = self._records.reserve(row_count - start)[:row_count]
                records[start:].view(np.uint8).fill(0)
                records["test_segment"][start:] = -1
                totals = np.zeros(len(log.text_spans), np.int64)
                totals[: len(self._totals)] = self._totals
                arrays = log.segments, log.rows, log.subjects, log.summaries
                _summarize_records(
                    arrays, int(log.rows.searchsorted(np.int32(start))), records, totals
                )
                self._records.length, self._totals = row_count, totals
            return self._records.values[:row_count]

    def count_attempted_tests(self, log: ScoreLog, row_positions: Array) -> Array:
        """Return, by subject, the (record, test) pairs of the selected rows of the newest `log`."""
        records, rows = self.get_records(log, len(row_positions)), np.flatnonzero(row_positions < 0)
        totals = self._totals.copy()
        _subtract_rows((log.rows, log.subjects, log.summaries), records, rows, totals)
        return totals

    def get_metric(self, log: ScoreLog, records: Array, metric: str) -> MetricRows:
        """Return the rows of `metric`, given the value of `get_records`."""
        subject, row_count = log.find_subject(metric), len(records)
        with self._lock:
            # A metric that `log` lacks has the subject of the next one to arrive, and no scores.
            arrays = self._metrics.pop(subject, None)
            arrays = arrays or (GrowingArray(np.int64), GrowingArray(_METRIC_DTYPE))
            if (start := arrays[0].length) < row_count:
                rows = MetricRows(*(x.reserve(row_count - start)[:row_count] for x in arrays))
                _describe_rows(
                    (log.rows, log.subjects, log.summaries), records, subject, start, rows
                )
                arrays[0].length = arrays[1].length = row_count
            self._metrics[subject] = arrays
            if len(self._metrics) > _MAX_METRIC_COUNT:
                del self._metrics[next(iter(self._metrics))]
            return MetricRows(*(array.values[:row_count] for array in arrays))


@compile_kernel
def _summarize_records(log: Any, first_segment: int, records: Any, totals: Any) -> None:
    (segments, rows, subjects, summaries), metric_index = log, 0
    for index in range(first_segment, len(rows)):
        record, subject, summary = records[rows[index]], subjects[index], summaries[index]
        if subject < fields.CONTEXT:
            record.max_context_size = max(
                record.max_context_size, segments[index, fields.TOTAL_COUNT]
            )
        elif subject >= 0:
            if record.test_segment < 0:
                record.test_segment, metric_index = index, 0
                record.test_count = segments[index, fields.TOTAL_COUNT]
                record.is_placeholder = True
            record.is_placeholder &= summary[fields.ATTEMPTED_TEST_COUNT] == 0
            totals[subject] += int(summary[fields.ATTEMPTED_TEST_COUNT])
            record.list_length = max(record.list_length, int(summary[fields.MAX_REPEAT_COUNT]))
            # Each metric has its own weight, so that `passed` and `failed` do not cancel.
            weight, metric_index = np.sqrt(1 + np.pi * metric_index), metric_index + 1
            record.fingerprint += summary[fields.FINGERPRINT] * weight
            record.list_fingerprint += summary[fields.LIST_FINGERPRINT] * weight


@compile_kernel
def _subtract_rows(log: Any, records: Any, rows: Any, totals: Any) -> None:
    segment_rows, subjects, summaries = log
    for row in rows:
        index = -1 if records[row].is_placeholder else records[row].test_segment
        while 0 <= index < len(subjects) and segment_rows[index] == row and subjects[index] >= 0:
            totals[subjects[index]] -= int(summaries[index, fields.ATTEMPTED_TEST_COUNT])
            index += 1


@compile_kernel
def _describe_rows(log: Any, records: Any, subject: int, start: int, output: Any) -> None:
    segment_rows, subjects, summaries = log
    for row in range(start, len(records)):
        record, item = records[row], output.summaries[row]
        index = output.segments[row] = record.test_segment
        item.lowest, item.highest, item.scored_count, item.has_metric = np.inf, -np.inf, 0, False
        item.pattern = -1
        item.list_length = record.list_length if record.is_placeholder else 1
        while (
            0 <= index < len(subjects) and segment_rows[index] == row and subjects[index] != subject
        ):
            index += 1
        if 0 <= index < len(subjects) and segment_rows[index] == row:
            later = records[min(row + _PREFETCH_DISTANCE, len(records) - 1)].test_segment
            for column in range(0, summaries.shape[1], 8):
                prefetch(
                    summaries, (later + index - record.test_segment) * summaries.shape[1] + column
                )
            summary, output.segments[row], item.has_metric = summaries[index], index, True
            item.lowest, item.highest = summary[fields.LOWEST], summary[fields.HIGHEST]
            item.scored_count, item.pattern = (
                int(summary[fields.SCORED_TEST_COUNT]),
                summary[fields.PATTERN],
            )
            item.min_length = int(summary[fields.MIN_REPEAT_COUNT])
            item.list_length = int(summary[fields.MAX_REPEAT_COUNT])
            item.is_pass_fail = summary[fields.IS_PASS_FAIL] != 0
            item.has_repeats = summary[fields.SCORE_COUNT] > item.scored_count
