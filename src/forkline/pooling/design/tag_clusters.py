"""Decides which tags besides that of `cluster_by` count as clusters, from their sizes alone.

The values of a tag with many effective values were probably drawn, as repositories are. Those of
any other tag define the suite, as its languages do. The sizes are those of the planned tests,
because a missing score must not turn clusters off.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import numpy as np
from msgspec import structs

from forkline.pooling.design.metric_scores import compute_sum_scale
from forkline.pooling.index.metric_columns import ScoreTraits
from forkline.pooling.numerics.arithmetic import compute_inflation
from forkline.pooling.queries.evidence_queries import Query, Rounds
from forkline.pooling.queries.moment_queries import TotalsQuery
from forkline.pooling.queries.score_queries import (
    Sample,
    SliceSumsQuery,
    TagSizesQuery,
)
from forkline.results import MIN_EFFECTIVE_VALUE_COUNT, NO_CLUSTERS, FixedTagSizes

_MAX_LISTED_VALUE_COUNT = 1024  # whose scores are read to rank a tag
# The widest tags have nearly all of the variance, so no more are fitted.
_MAX_FITTED_TAG_COUNT = 3


@dataclass(frozen=True)
class ClusterTags:
    """The tags to fit as clusters: `drawn` for the interval, and `fixed` for that of new values."""

    drawn: list[str] = field(default_factory=list)
    fixed: list[str] = field(default_factory=list)
    fixed_value_counts: dict[str, int] = field(default_factory=dict)  # of every fixed tag
    fixed_sizes: FixedTagSizes | None = None
    # Of each tag in `drawn` and `fixed`: the variance of the mean with its values as clusters,
    # inflated for their degrees of freedom.
    variances: dict[str, float] = field(default_factory=dict)

    @property
    def fitted(self) -> list[str]:
        """The fit of the first drawn tag covers the other drawn ones too."""
        return self.drawn[:1] + self.fixed

    def list_samples(self, sample: Sample) -> list[Sample]:
        """Return `sample`, and then that with the clusters of each of `fitted`."""
        return [sample, *(self.cluster_sample(sample, tag) for tag in self.fitted)]

    def cluster_sample(self, sample: Sample, tag: str) -> Sample:
        """Add the clusters of `tag` and of all drawn tags to `sample`. Their variances add."""
        first_tag, *other_tags = dict.fromkeys([*sample.cluster_tags, tag, *self.drawn])
        return structs.replace(sample, cluster_by=first_tag, other_cluster_tags=other_tags)


class TaggedTests(NamedTuple):
    """The tests of one run, or the common tests of two, and how to query them."""

    sample: Sample
    build_query: Callable[[Query], Query] = lambda query: query
    build_totals_query: Callable[[Sample], Query] = TotalsQuery

    def count_tests(self) -> Rounds[int]:
        """Return the number of tests, with or without tags."""
        [totals] = yield [self.build_query(self.build_totals_query(self.sample))]
        return int(totals.test_count)


class _TagSizes(NamedTuple):
    test_count: int
    squared_size_sum: int
    value_count: int
    clusters: list[list[int]]  # the test count and the total of each listed value

    @property
    def effective_count(self) -> float:
        return self.test_count**2 / self.squared_size_sum


def find_cluster_tags(
    scored: TaggedTests, planned: TaggedTests | None, *runs: ScoreTraits
) -> Rounds[ClusterTags]:
    """Classify the tags of the `scored` tests of one or two `runs`.

    `planned` also has the tests without a score. Pass None if no score is missing.
    """
    if scored.sample.cluster_by == NO_CLUSTERS:
        return ClusterTags()
    scale = compute_sum_scale(*runs)
    scored_sizes = planned_sizes = yield from _measure_tags(scored, scale)
    unscored_count = 0
    if planned and any(
        item.effective_count < MIN_EFFECTIVE_VALUE_COUNT for item in scored_sizes.values()
    ):
        planned_sizes = scored_sizes | (yield from _measure_tags(planned, 0.0))
        unscored_count = (yield from planned.count_tests()) - (yield from scored.count_tests())
    tags, rankings = ClusterTags(), dict[tuple[bool, bool], list[tuple[float, float, str]]]()
    effective_counts, further_counts = [], []
    for tag, sizes in scored_sizes.items():
        whole = planned_sizes[tag]
        effective_count = max(sizes.effective_count, whole.effective_count)
        if is_fixed := effective_count < MIN_EFFECTIVE_VALUE_COUNT:
            tags.fixed_value_counts[tag] = sizes.value_count
            effective_counts.append(effective_count)
            # Further tests raise the numerator of Kish's formula, and cannot lower its denominator.
            required_count = math.sqrt(MIN_EFFECTIVE_VALUE_COUNT * whole.squared_size_sum)
            further_counts.append(required_count - sizes.test_count - unscored_count)
        # The margin of a part of a tag's values is not comparable with those of whole tags.
        is_truncated = len(sizes.clusters) > _MAX_LISTED_VALUE_COUNT
        rank = -_estimate_squared_margin(sizes.clusters), sizes.effective_count, tag
        rankings.setdefault((is_fixed, is_truncated), []).append(rank)
    for (is_fixed, _), ranks in sorted(rankings.items()):
        for negated_square, _, tag in sorted(ranks)[:_MAX_FITTED_TAG_COUNT]:
            (tags.fixed if is_fixed else tags.drawn).append(tag)
            sizes = scored_sizes[tag]
            divisor = sum(count for count, _ in sizes.clusters) * sizes.test_count
            tags.variances[tag] = -negated_square / divisor / scale / scale
    if scored.sample.cluster_by or not effective_counts:
        return ClusterTags(tags.drawn, variances=tags.variances)
    fixed_sizes = FixedTagSizes(
        max_effective_count=max(effective_counts), min_further_test_count=min(further_counts)
    )
    return replace(tags, fixed_sizes=fixed_sizes)


def _measure_tags(tests: TaggedTests, scale: float) -> Rounds[dict[str, _TagSizes]]:
    """Return the sizes of each tag that has several values, and a value with several tests."""
    query = SliceSumsQuery(tests.sample, scale, _MAX_LISTED_VALUE_COUNT, omits_declared_tags=True)
    [sums] = yield [tests.build_query(query)]
    measured = {}
    for tag, values in sums.items():
        sizes = np.array([count for count, _ in values.values()])
        if len(sizes) < 2 or sizes.max() < 2:
            continue
        if len(sizes) > _MAX_LISTED_VALUE_COUNT:
            [all_sizes] = yield [tests.build_query(TagSizesQuery(tests.sample, tag))]
            sizes = all_sizes.sums[:, 0]
        squared_sum = int(np.square(sizes).sum())
        measured[tag] = _TagSizes(int(sizes.sum()), squared_sum, len(sizes), [*values.values()])
    return measured


def _estimate_squared_margin(clusters: list[list[int]]) -> float:
    """Return a multiple of the squared margin, given each cluster's test count and total."""
    test_count, total = map(sum, zip(*clusters, strict=True))
    residuals = [part - count * total / test_count for count, part in clusters]
    effective_count = test_count * test_count / sum(count * count for count, _ in clusters)
    variance = math.fsum(item * item for item in residuals) / (1 - 1 / effective_count)
    return variance * compute_inflation(max(1.0, effective_count - 1))
