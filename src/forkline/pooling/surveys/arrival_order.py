"""Measures whether the time at which a worker reports predicts its score.

No record has a time. Each *source*, an ingress process of one stream, numbers its own batches, so
only the order within a source is known. Sources may be active at once or one after another, and
the statistics cover both cases.
"""

import math

import numpy as np
from msgspec.structs import replace

from forkline.pooling.numerics.arrays import Array
from forkline.pooling.queries.evidence_queries import RecordColumns
from forkline.results import SurveySummary

_MAX_UNORDERED_SHARE = 0.25  # of the workers; the others then still show a trend
# The mean of a smaller source is too far from normal.
_MIN_SOURCE_WORKER_COUNT, _MIN_SOURCE_SHARE = 10, 0.005


def add_arrival_order(summary: SurveySummary, columns: RecordColumns) -> SurveySummary:
    """Return the `summary` of `columns` with its fields about the order of arrival."""
    positions, sources = columns.copies.list_sources()
    is_unordered = sources < 0
    workers, metrics = columns.node_indexes[positions], columns.metrics

    def score_values(values: Array, tests_neighbors: bool = True) -> float:
        """`values` has one for each record, or NaN. The first one of each worker counts."""
        rows = np.flatnonzero(~np.isnan(values[positions]) & ~is_unordered)
        rows = rows[np.sort(np.unique(workers[rows], return_index=True)[1])]
        return _score_order(values[positions[rows]], sources[rows], tests_neighbors)

    z_scores, null_z_scores = {}, {}
    for name, column in metrics.by_name.items():
        means = np.where(metrics.test_counts > 0, np.nan, columns.estimates)
        means[column.positions] = column.compute_estimates()
        scored_shares = np.where(metrics.test_counts > 0, 0.0, np.nan)
        scored_shares[column.positions] = column.test_counts / metrics.test_counts[column.positions]
        z_scores[name] = score_values(means)
        # One short outage gives consecutive nulls.
        null_z_scores[name] = score_values(scored_shares, tests_neighbors=False)
    first_rows = np.unique(workers, return_index=True)[1]
    return replace(
        summary,
        order_z_score=score_values(columns.estimates),
        order_z_scores=z_scores,
        null_order_z_scores=null_z_scores,
        has_unknown_order=bool(is_unordered[first_rows].mean() > _MAX_UNORDERED_SHARE),
    )


def _score_order(values: Array, sources: Array, tests_neighbors: bool) -> float:
    """Return the largest z-score of `values`, which are sorted by source and then by arrival."""
    if len(values) < 3:
        return 0.0
    values = values / (np.abs(values).max() or 1)
    _, starts, sources, sizes = np.unique(
        sources, return_index=True, return_inverse=True, return_counts=True
    )
    # If the sources are active at once, this is the fraction of the run's time.
    times = (np.arange(len(values)) - starts[sources] + 0.5) / sizes[sources]
    trend = abs(_compute_correlation(times, values))
    serial = _compute_correlation(values[:-1], values[1:]) * tests_neighbors
    z_score = max(trend, serial) * math.sqrt(len(values) - 1)
    return max(z_score, _compare_sources(values, sources, sizes))


def _compare_sources(values: Array, sources: Array, sizes: Array) -> float:
    """Return the z-score of the differences between the sources' means, by Wilson and Hilferty."""
    is_large = sizes >= max(_MIN_SOURCE_WORKER_COUNT, _MIN_SOURCE_SHARE * len(values))
    degrees = min(int(is_large.sum()), len(sizes) - 1)
    if not (degrees and (variance := float(values.var()))):
        return 0.0
    totals = np.bincount(sources, values - values.mean())[is_large]
    statistic = float((np.square(totals) / sizes[is_large]).sum()) / variance
    spread = 2 / (9 * degrees)
    return float(((statistic / degrees) ** (1 / 3) - 1 + spread) / math.sqrt(spread))


def _compute_correlation(first: Array, second: Array) -> float:
    first, second = first - first.mean(), second - second.mean()
    norm = math.sqrt(np.square(first).sum() * np.square(second).sum())
    return float((first * second).sum()) / norm if norm else 0.0
