"""What the root of a reduce knows about each record's scores."""

from dataclasses import dataclass

import numpy as np

from forkline.pooling.arrays import Array
from forkline.pooling.per_test import score_index
from forkline.pooling.per_test.score_index import CONTEXT, ROW, SUBJECT, TOTAL_COUNT, ScoreLog
from forkline.records.scores import compute_precision


@dataclass(frozen=True)
class MetricColumn:
    """One metric. Each array has a row for each record that has the metric."""

    positions: Array  # in record ID order
    test_counts: Array
    summaries: Array  # see score_index.py

    @property
    def is_pass_fail(self) -> bool:
        return bool(self.summaries[:, score_index.IS_PASS_FAIL].all())

    @property
    def has_repeats(self) -> bool:
        return bool((self.summaries[:, score_index.SCORE_COUNT] > self.test_counts).any())

    @property
    def observed_range(self) -> tuple[float, float]:
        lowest, highest = self.summaries[:, [score_index.LOWEST, score_index.HIGHEST]].T
        return float(lowest.min()), float(highest.max())

    def compute_estimates(self) -> Array:
        """Return each record's mean over its tests."""
        lowest, highest = self.summaries[:, [score_index.LOWEST, score_index.HIGHEST]].T
        return np.clip(self.summaries[:, score_index.MEAN_SUM] / self.test_counts, lowest, highest)

    def compute_precisions(self, range_width: float) -> Array:
        """Return the precision of each record's mean. `range_width` is 0 if it is not declared."""
        columns = score_index.MEAN_SUM, score_index.SQUARED_DEVIATIONS, score_index.MEAN_SPREAD
        rows = zip(self.test_counts.tolist(), self.summaries[:, columns].tolist(), strict=True)
        is_pass_fail = self.is_pass_fail and not self.has_repeats
        return np.array(
            [
                compute_precision(count, total, squares, spread, is_pass_fail, range_width)
                for count, (total, squares, spread) in rows
            ]
        )


@dataclass(frozen=True)
class MetricColumns:
    """The metrics of a record set, by name."""

    by_name: dict[str, MetricColumn]
    test_counts: Array  # of each record: the most tests that one of its metrics has, or 0
    max_context_size: int  # the most IDs that a record has of one kind other than tests

    @property
    def unscored_record_count(self) -> int:
        return int(np.count_nonzero(self.test_counts == 0))


def build_metric_columns(log: ScoreLog, row_positions: Array, record_count: int) -> MetricColumns:
    """Return the metrics of the rows whose position is not negative."""
    subjects, total_counts = log.segments[:, SUBJECT], log.segments[:, TOTAL_COUNT]
    positions = row_positions[log.segments[:, ROW]]
    segments = np.flatnonzero((subjects >= 0) & (positions >= 0))
    segments = segments[np.argsort(subjects[segments], kind="stable")]
    starts = np.searchsorted(subjects[segments], np.arange(len(log.text_spans) + 1))
    arrays = positions[segments], total_counts[segments], np.take(log.summaries, segments, axis=0)
    columns = {
        name: MetricColumn(*(array[starts[subject] : starts[subject + 1]] for array in arrays))
        for name, subject in log.find_metrics(positions >= 0).items()
    }
    test_counts = np.zeros(record_count, np.int64)
    np.maximum.at(test_counts, arrays[0], arrays[1])
    context_sizes = total_counts[(subjects < CONTEXT) & (positions >= 0)]
    return MetricColumns(columns, test_counts, int(context_sizes.max(initial=0)))
