"""The estimate, precision and sample count that a worker's scores imply.

They are part of the record ID, so every operation here is a correctly rounded one.
"""

import math
from collections.abc import Collection, Sequence

from forkline.records import record_limits
from forkline.records.record_layout import DEFAULT_METRIC
from forkline.records.score_columns import ScoreColumn
from forkline.records.score_validation import get_metric_range

# Scores that differ by less than this fraction of their magnitude differ by rounding only.
_EQUALITY_TOLERANCE = 1e-12
# The estimate, precision and sample count if every score is null. No method pools these values.
NULL_SUMMARY = (0.0, record_limits.MIN_PRECISION, 1.0)


def select_default_metric(metrics: Collection[str]) -> str:
    """Return `score` if it is among `metrics`, else the first by name."""
    return DEFAULT_METRIC if DEFAULT_METRIC in metrics else min(metrics)


def compute_precision(
    count: int,
    total: float,
    squared_deviations: float,
    spread: float,
    is_pass_fail: bool,
    range_width: float,
) -> float:
    """Return the finite precision of the mean of `count` scores. Kernels compile this function.

    Args:
        spread: The highest score minus the lowest.
        range_width: The width of `score_range`, or 0 for the larger of 1 and the mean's magnitude.
    """
    magnitude = abs(total / count)
    width = range_width if range_width > 0 else max(1.0, magnitude)
    if width == 1 and is_pass_fail:
        rate = (total + 0.5) / (count + 1)  # with half a pass and half a failure added
        variance = rate * (1 - rate)
    elif spread <= _EQUALITY_TOLERANCE * magnitude:
        # As for a worker that failed everything: the next score may differ by the whole range.
        rate = 0.5 / (count + 1)
        variance = rate * (1 - rate) * (width * width)
    else:
        variance = squared_deviations / (count - 1)
    precision = count / variance if variance > 0 else math.inf
    return min(max(precision, record_limits.MIN_PRECISION), record_limits.MAX_PRECISION)


def summarize_scores(
    scores: Sequence[float], bounds: tuple[float, float] | None = None
) -> tuple[float, float, int]:
    """Return the estimate, precision and sample count of one score for each test case."""
    count, total = len(scores), math.fsum(scores)
    mean = total / count
    squared_deviations = math.fsum([(score - mean) * (score - mean) for score in scores])
    distinct_scores = set(scores)
    lowest, highest = min(distinct_scores), max(distinct_scores)
    is_pass_fail = distinct_scores <= {0, 1}
    width = bounds[1] - bounds[0] if bounds else 0.0
    precision = compute_precision(
        count, total, squared_deviations, highest - lowest, is_pass_fail, width
    )
    # The rounded mean of equal scores can lie just outside them, and so outside `score_range`.
    return float(min(max(mean, lowest), highest)), precision, count


def summarize_columns(columns: list[ScoreColumn], score_range: object) -> tuple[float, float, int]:
    """Summarize the default metric. Repeats are not independent samples, so they are averaged."""
    columns_by_metric = {column.metric: column for column in columns}
    metric = select_default_metric(columns_by_metric)
    means = columns_by_metric[metric].drop_nulls().compute_means()
    if not means:
        estimate, precision, sample_count = NULL_SUMMARY
        return estimate, precision, int(sample_count)
    return summarize_scores(means, get_metric_range(score_range, metric))
