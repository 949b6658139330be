"""Finds the tags that may mark clusters in a run without `cluster_by`, and covers that reading."""

import math
import re
import sys
from collections.abc import Collection, Sequence
from dataclasses import dataclass, replace

from forkline.pooling.numerics.arithmetic import compute_chi_squared_ratio
from forkline.pooling.queries import Rounds
from forkline.pooling.scores.metric_columns import MetricColumn
from forkline.pooling.scores.sample_fit import SampleFit, compute_square
from forkline.pooling.scores.score_queries import Sample, SliceSumsQuery, get_fixed_point_scale

# A tag with at most this many values is taken for the fixed parts of a suite.
_MAX_FIXED_VALUE_COUNT = 7
_MAX_VALUE_COUNT = 1024  # that are read to rank a tag
_MAX_TAG_COUNT = 2  # in each ranking
_TEST_LEVEL = 0.5  # divided among the candidates
# Fewer scores that differ from an extreme can all be in the largest true cluster by chance.
_MIN_DIFFERING_TEST_COUNT, _MIN_DIFFERING_SHARE = 10, 0.05
_WORD_PATTERN = re.compile(r"[A-Z]?[a-z]+|[A-Z]+(?![a-z])")
_OUTCOME_WORD_PATTERN = re.compile(
    r"fail(ed|ing|ure)?s?|passed|errors?|exceptions?|status|exit(code)?|returncode|reason|outcome"
    r"|result|verdict",
    re.IGNORECASE,
)


@dataclass(frozen=True)
class ClusterTags:
    """The tags to fit, and the number of candidates that they were selected from."""

    names: list[str]
    candidate_count: int
    outcome_tags: Sequence[str] = ()  # are no candidates


def find_cluster_tags(
    sample: Sample, column: MetricColumn, outcome_tags: Sequence[str] | None = None
) -> Rounds[ClusterTags]:
    """Return the tags with many values whose clusters would widen the interval of `sample` most.

    `outcome_tags` are excluded. By default, they are those whose names and scores show an outcome.
    """
    if sample.cluster_by is not None:
        return ClusterTags([], 0)
    magnitude = max(map(abs, column.observed_range)) or 1.0
    scale = float(get_fixed_point_scale(column.test_counts.sum())) / magnitude
    scale = min(scale, sys.float_info.max)
    [sums] = yield [SliceSumsQuery(sample, scale, _MAX_VALUE_COUNT)]
    extremes = [int(score * scale) for score in column.observed_range]
    sums = {tag: values for tag, values in sums.items() if len(values) > _MAX_FIXED_VALUE_COUNT}
    if outcome_tags is None:
        outcome_tags = [tag for tag in sums if _is_outcome(tag, sums[tag].values(), extremes)]
    # The squares of truncated and of very uneven tags are not comparable with the others.
    rankings: dict[tuple[bool, bool], list[tuple[float, int, str]]] = {}
    for tag, values in sums.items():
        test_count, total = map(sum, zip((0, 0), *values.values(), strict=True))
        size_squares = sum(count * count for count, _ in values.values())
        if test_count < size_squares and tag not in outcome_tags:
            residuals = [part - count * total / test_count for count, part in values.values()]
            effective_count = test_count * test_count / size_squares
            variance = math.fsum(item * item for item in residuals) / (1 - 1 / effective_count)
            square = compute_square(0.95, variance, max(1.0, effective_count - 1))
            key = len(values) > _MAX_VALUE_COUNT, effective_count <= _MAX_FIXED_VALUE_COUNT
            rankings.setdefault(key, []).append((-square, -size_squares, tag))
    names = [tag for key in sorted(rankings) for *_, tag in sorted(rankings[key])[:_MAX_TAG_COUNT]]
    return ClusterTags(names, sum(map(len, rankings.values())), outcome_tags)


def has_outcome_name(tag: str) -> bool:
    """Return whether a word of `tag`, such as that of `exit_status`, names a test's outcome."""
    return any(map(_OUTCOME_WORD_PATTERN.fullmatch, _WORD_PATTERN.findall(tag)))


def _is_outcome(tag: str, sums: Collection[list[int]], extremes: list[int]) -> bool:
    """Return whether `tag` is named like an outcome, and all smaller values have one extreme.

    The largest value must have many other scores. `sums` has each value's test count and total.
    They alone cannot tell an outcome from clusters that pass or fail whole.
    """
    if extremes[0] == extremes[1] or not has_outcome_name(tag):
        return False
    *others, (largest_count, largest_total) = sorted(sums)
    min_count = max(_MIN_DIFFERING_TEST_COUNT, _MIN_DIFFERING_SHARE * largest_count)
    return largest_count > others[-1][0] and any(
        abs(largest_total - largest_count * score) >= min_count * (extremes[1] - extremes[0])
        and all(total == count * score for count, total in others)
        for score in extremes
    )


def cover_clusters(
    tags: ClusterTags, fit: SampleFit | None, *clustered_fits: SampleFit | None
) -> SampleFit | None:
    """Raise the clusters' square of `fit`, so that its margin is that of the widest fit.

    The widest of several tags without an effect is wide by chance, so each must pass a test.
    """
    if not fit or not (fits := [item for item in clustered_fits if item]):
        return fit
    level = _TEST_LEVEL / tags.candidate_count
    differing_fits = [item for item in fits if _do_clusters_differ(item, level)]
    widest = max([fit, *differing_fits], key=lambda item: item.total_square)
    excess = widest.total_square - fit.total_square
    coarsest = max(fits, key=lambda item: item.mean_cluster_size)
    return replace(
        fit,
        cluster_square=fit.cluster_square + excess,
        mean_cluster_size=coarsest.mean_cluster_size,
        cluster_effects=tuple(size for item in differing_fits for size in item.cluster_effects),
        # Without an excess, the clusters' size alone can widen the interval.
        undeclared_cluster_tag=(widest if excess else coarsest).sums.query.sample.cluster_by,
        readings=tuple(reading for item in (fit, *differing_fits) for reading in item.readings),
    )


def _do_clusters_differ(fit: SampleFit, level: float) -> bool:
    """Apply the chi-squared test at `level` to the clusters' variance over that of the tests."""
    degrees_of_freedom = fit.cluster_degrees_of_freedom
    limit = fit.test_variance * compute_chi_squared_ratio(1 - level, degrees_of_freedom)
    return fit.cluster_square > compute_square(fit.confidence, limit, degrees_of_freedom)
