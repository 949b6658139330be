"""The paired fits of one metric of two runs."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property

import msgspec

from forkline.pooling.differences import get_verdict
from forkline.pooling.queries import Rounds, gather_rounds, route_queries
from forkline.pooling.scores.branch_effects import has_informative_branch_size
from forkline.pooling.scores.covered_fits import CoveredFit, cover_samples, split_samples
from forkline.pooling.scores.fitting import fit_scores
from forkline.pooling.scores.metric_design import MetricDesign, find_hypotheses
from forkline.pooling.scores.score_fit import ScoreFit
from forkline.pooling.scores.score_queries import Sample
from forkline.pooling.scores.scored_run import PooledMetric
from forkline.pooling.scores.tag_clusters import ClusterTags, find_cluster_tags
from forkline.results import FilledEstimate, ScoreDifference


@dataclass(frozen=True)
class MetricPair:
    """Run A minus run B in one metric."""

    sides: Sequence[PooledMetric]
    tags: ClusterTags  # of their common tests

    @property
    def designs(self) -> list[MetricDesign]:
        return [side.design for side in self.sides]

    @property
    def sample(self) -> Sample:
        """The tests for which both runs have a score."""
        return _pair_sample(self.designs[0].sample, self.designs)

    @cached_property
    def _imputed_designs(self) -> list[list[MetricDesign]]:
        """The designs of the lowest and the highest difference, if missing scores have a range."""
        ends = [side.impute_range_ends() for side in self.sides]
        if not (any(ends) and all(design.scale.bounds for design in self.designs)):
            return []
        a, b = (own or [design] * 2 for own, design in zip(ends, self.designs, strict=True))
        return [[a[0], b[1]], [a[1], b[0]]]

    def fit_whole_sample(self) -> Rounds[CoveredFit | None]:
        """Fit `sample`."""
        return (yield from cover_samples(self.designs, [self.sample], self.tags))[0]

    def impute_differences(
        self, samples: list[Sample], confidence: float | None = None
    ) -> Rounds[list[list[FilledEstimate | None]]]:
        """Return each sample's lowest and highest difference, or none if they cannot be imputed."""
        rows = []
        for designs in self._imputed_designs if samples else ():
            paired = [_pair_sample(sample, designs) for sample in samples]
            fits = yield from cover_samples(designs, paired, self.tags, confidence)
            rows.append([fit.build_filled_estimate() if fit else None for fit in fits])
        return [[row[index] for row in rows] for index in range(len(samples))]

    def compare_samples(
        self, samples: list[Sample], confidence: float | None = None
    ) -> Rounds[list[ScoreDifference | None]]:
        """Return the difference on `sample`, or on each of its slices."""
        pair, differences = replace(self, tags=replace(self.tags, fixed=[])), []
        for batch in split_samples(pair.designs, samples, pair.tags):
            differences += yield from pair._compare_batch(batch, confidence)
        return differences

    def _compare_batch(
        self, samples: list[Sample], confidence: float | None
    ) -> Rounds[list[ScoreDifference | None]]:
        """Only a difference whose interval excludes 0 needs what a gate checks further."""
        differences = [
            build_difference(item.fit, item.fit.test_count) if item else None
            for item in (yield from cover_samples(self.designs, samples, self.tags, confidence))
        ]
        decided = {n: x for n, x in enumerate(differences) if x and x.verdict != "inconclusive"}
        if not (samples := [samples[index] for index in decided]):
            return differences
        imputed = yield from self.impute_differences(samples, confidence)
        flags = yield from gather_rounds(
            route_queries(side, _find_informative_sizes(pooled, samples))
            for side, pooled in enumerate(self.sides)
        )
        for row, (index, difference) in enumerate(decided.items()):
            differences[index] = msgspec.structs.replace(
                difference,
                filled_estimates=tuple(filter(None, imputed[row])),
                has_informative_branch_size=any(side[row] for side in flags),
            )
        return differences


def pair_metric(a: PooledMetric, b: PooledMetric) -> Rounds[MetricPair]:
    """Pair one metric. The other run, and no name, orders each run's tied records."""
    sides = [a, b]
    for side, (own, other) in enumerate([(a.design, b.design), (b.design, a.design)]):
        if (records := own.selected.records).has_ranked_by_names(own.metric):
            records = yield from records.rank_with_run(other.selected.records, own.metric, side)
            rounds = find_hypotheses(
                replace(own.selected, records=records), own.options, own.metric
            )
            hypotheses = yield from route_queries(side, rounds)
            sides[side] = replace(sides[side], design=replace(own, hypotheses=hypotheses))
    sample = _pair_sample(a.design.sample, [a.design, b.design])
    tags = find_cluster_tags(sample, a.design.options, a.design.column, b.design.column)
    return MetricPair(sides, (yield from route_queries(0, tags)))


def build_difference(fit: ScoreFit | FilledEstimate, test_count: int) -> ScoreDifference:
    """Return the document of a difference over `test_count` tests."""
    return ScoreDifference(
        difference=fit.estimate,
        interval=fit.interval,
        verdict=get_verdict(fit.interval),
        test_count=test_count,
    )


def _pair_sample(sample: Sample, designs: Sequence[MetricDesign]) -> Sample:
    grouping, other_grouping = (design.sample.grouping for design in designs)
    return replace(sample, grouping=grouping, other_grouping=other_grouping)


def _find_informative_sizes(pooled: PooledMetric, samples: list[Sample]) -> Rounds[list[bool]]:
    """Return whether one run has `informative_branch_size` on the slice of each of `samples`."""
    flags, imputed_designs = [False] * len(samples), pooled.impute_range_ends()
    for design in imputed_designs or [pooled.design]:
        slices = [replace(design.sample, slice_tags=sample.slice_tags) for sample in samples]
        if not imputed_designs:
            slices = yield from design.limit_repeats(slices)
        factors, confidence = design.hypotheses[0].factors, design.options.confidence
        for index, fit in enumerate(
            (yield from fit_scores(slices, factors, design.scale, confidence))
        ):
            flags[index] |= bool(fit and has_informative_branch_size(fit))
    return flags
