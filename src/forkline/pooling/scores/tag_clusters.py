"""Finds the tags that may mark clusters in a run without `cluster_by`, and covers that reading."""

import math
import sys
from dataclasses import replace

from forkline.pooling.queries import Rounds
from forkline.pooling.scores.metric_columns import MetricColumn
from forkline.pooling.scores.sample_fit import SampleFit, compute_square
from forkline.pooling.scores.score_queries import Sample, SliceSumsQuery, get_fixed_point_scale

# By Kish's formula. Fewer values are taken for the fixed parts of a suite.
_MAX_FIXED_VALUE_COUNT = 7
_MAX_VALUE_COUNT = 1024
_MAX_TAG_COUNT = 2


def find_cluster_tags(sample: Sample, column: MetricColumn) -> Rounds[list[str]]:
    """Return the tags with many values whose clusters would widen the interval of `sample` most."""
    if sample.cluster_by is not None:
        return []
    magnitude = max(map(abs, column.observed_range)) or 1.0
    scale = float(get_fixed_point_scale(column.test_counts.sum())) / magnitude
    [sums] = yield [SliceSumsQuery(sample, min(scale, sys.float_info.max), _MAX_VALUE_COUNT)]
    candidates = []
    for tag, values in sums.items():
        test_count, total = map(sum, zip((0, 0), *values.values(), strict=True))
        size_squares = sum(count * count for count, _ in values.values())
        has_clusters = len(values) <= _MAX_VALUE_COUNT and test_count < size_squares
        if has_clusters and size_squares < test_count * test_count / _MAX_FIXED_VALUE_COUNT:
            residuals = [part - count * total / test_count for count, part in values.values()]
            effective_count = test_count * test_count / size_squares
            variance = math.fsum(item * item for item in residuals) / (1 - 1 / effective_count)
            square = compute_square(0.95, variance, effective_count - 1)
            candidates.append((-square, -size_squares, tag))
    return [tag for *_, tag in sorted(candidates)[:_MAX_TAG_COUNT]]


def cover_clusters(fit: SampleFit | None, *clustered_fits: SampleFit | None) -> SampleFit | None:
    """Raise the clusters' square of `fit`, so that its margin is that of the widest fit."""
    if not fit or not (fits := [item for item in clustered_fits if item]):
        return fit
    excess = max(0.0, *(item.total_square - fit.total_square for item in fits))
    return replace(
        fit,
        cluster_square=fit.cluster_square + excess,
        mean_cluster_size=max(item.mean_cluster_size for item in fits),
    )
