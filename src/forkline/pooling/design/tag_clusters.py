"""Decides which tags besides that of `cluster_by` count as clusters, from their sizes alone.

The values of a tag with many effective values were probably drawn, as repositories are. Those of
any other tag define the suite, as its languages do.
"""

import math
from dataclasses import dataclass, field

import numpy as np
from msgspec import structs

from forkline.pooling.design.metric_scores import compute_sum_scale
from forkline.pooling.index.metric_columns import ScoreTraits
from forkline.pooling.numerics.arithmetic import compute_inflation
from forkline.pooling.queries.evidence_queries import Rounds
from forkline.pooling.queries.score_queries import (
    Sample,
    SliceSumsQuery,
    TagSizesQuery,
)
from forkline.results import NO_CLUSTERS

MIN_EFFECTIVE_VALUE_COUNT = 20  # by Kish's formula
_MAX_LISTED_VALUE_COUNT = 1024  # whose scores are read to rank a tag
# The widest tags have nearly all of the variance, so no more are fitted.
_MAX_FITTED_TAG_COUNT = 3


@dataclass(frozen=True)
class ClusterTags:
    """The tags to fit as clusters: `drawn` for the interval, and `fixed` for that of new values."""

    drawn: list[str] = field(default_factory=list)
    fixed: list[str] = field(default_factory=list)
    fixed_value_counts: dict[str, int] = field(default_factory=dict)  # of every fixed tag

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


def find_cluster_tags(sample: Sample, *runs: ScoreTraits) -> Rounds[ClusterTags]:
    """Classify the tags of `sample`, which has the scores of one or two `runs`."""
    if sample.cluster_by == NO_CLUSTERS:
        return ClusterTags()
    scale = compute_sum_scale(*runs)
    [sums] = yield [
        SliceSumsQuery(sample, scale, _MAX_LISTED_VALUE_COUNT, omits_declared_tags=True)
    ]
    tags, rankings = ClusterTags(), dict[tuple[bool, bool], list[tuple[float, float, str]]]()
    for tag, values in sums.items():
        sizes = np.array([count for count, _ in values.values()])
        if len(sizes) < 2 or sizes.max() < 2:
            continue
        if is_truncated := len(sizes) > _MAX_LISTED_VALUE_COUNT:
            [all_sizes] = yield [TagSizesQuery(sample, tag)]
            sizes = all_sizes.sums[:, 0]
        effective_count = int(sizes.sum()) ** 2 / int(np.square(sizes).sum())
        if is_fixed := effective_count < MIN_EFFECTIVE_VALUE_COUNT:
            tags.fixed_value_counts[tag] = len(sizes)
        # The margin of a part of a tag's values is not comparable with those of whole tags.
        rank = -_estimate_squared_margin([*values.values()]), effective_count, tag
        rankings.setdefault((is_fixed, is_truncated), []).append(rank)
    for (is_fixed, _), ranks in sorted(rankings.items()):
        names = tags.fixed if is_fixed else tags.drawn
        names += [tag for *_, tag in sorted(ranks)[:_MAX_FITTED_TAG_COUNT]]
    return ClusterTags(tags.drawn) if sample.cluster_by else tags


def _estimate_squared_margin(clusters: list[list[int]]) -> float:
    """Return a multiple of the squared margin, given each cluster's test count and total."""
    test_count, total = map(sum, zip(*clusters, strict=True))
    residuals = [part - count * total / test_count for count, part in clusters]
    effective_count = test_count * test_count / sum(count * count for count, _ in clusters)
    variance = math.fsum(item * item for item in residuals) / (1 - 1 / effective_count)
    return variance * compute_inflation(max(1.0, effective_count - 1))
