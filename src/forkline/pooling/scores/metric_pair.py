"""The paired fits of one metric of two runs."""

from collections.abc import Sequence
from dataclasses import dataclass, replace

from msgspec import structs

from forkline.pooling.differences import get_verdict
from forkline.pooling.index.table_cache import cache_attribute
from forkline.pooling.queries import Rounds, gather_rounds, route_queries
from forkline.pooling.scores.branch_effects import (
    has_informative_branch_size,
    has_informative_branches,
    has_informative_lineages,
)
from forkline.pooling.scores.covered_fits import CoveredFit, cover_samples, split_samples
from forkline.pooling.scores.fitting import Detail, fit_samples
from forkline.pooling.scores.metric_design import Hypothesis, MetricDesign, find_hypotheses
from forkline.pooling.scores.sample_sums import FittedRun
from forkline.pooling.scores.score_fit import ScoreFit
from forkline.pooling.scores.score_overlaps import ScoreOverlaps, rank_with_other_run
from forkline.pooling.scores.score_queries import Sample
from forkline.pooling.scores.scored_run import PooledMetric
from forkline.pooling.scores.tag_clusters import ClusterTags, find_cluster_tags
from forkline.results import FilledEstimate, ScoreDifference

_MIN_FLOOR_SHARE = 0.99  # Fits with other factors round their sums differently.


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

    @cache_attribute
    def _imputed_designs(self) -> list[list[MetricDesign]]:
        """The designs of the lowest and the highest difference, if missing scores have a range."""
        ends = [side.impute_range_ends() for side in self.sides]
        if not (any(ends) and all(design.scale.bounds for design in self.designs)):
            return []
        a, b = (own or [design] * 2 for own, design in zip(ends, self.designs, strict=True))
        return [[a[0], b[1]], [a[1], b[0]]]

    def impute_differences(
        self, samples: list[Sample], fits: Sequence[CoveredFit | None], confidence: float | None
    ) -> Rounds[list[list[CoveredFit | None]]]:
        """Return each sample's lowest and highest difference, or none if they cannot be imputed."""
        rows, detail = [], Detail.DISTRIBUTION_FREE_INTERVAL
        for designs in self._imputed_designs:
            paired = [_pair_sample(sample, designs) for sample in samples]
            ends = yield from cover_samples(designs, paired, self.tags, detail, confidence, fits)
            rows.append(ends)
        return [[row[index] for row in rows] for index in range(len(samples))]

    def compare_samples(
        self, samples: list[Sample], confidence: float | None = None
    ) -> Rounds[list[ScoreDifference | None]]:
        """Return the difference on `sample`, or on each of its slices."""
        pair, differences = replace(self, tags=ClusterTags(self.tags.drawn)), []
        for batch in split_samples(pair.designs, samples, pair.tags):
            differences += yield from pair._compare_batch(batch, confidence)
        return differences

    def _compare_batch(
        self, samples: list[Sample], confidence: float | None
    ) -> Rounds[list[ScoreDifference | None]]:
        """Only a difference whose interval excludes 0 needs what a gate checks further."""
        fits = yield from cover_samples(self.designs, samples, self.tags, confidence=confidence)
        differences = [build_difference(x.fit, x.fit.test_count) if x else None for x in fits]
        decided = {n: x for n, x in enumerate(differences) if x and x.verdict != "inconclusive"}
        if not (samples := [samples[index] for index in decided]):
            return differences
        fits = [fits[index] for index in decided]
        imputed = yield from self.impute_differences(samples, fits, confidence)
        paired = [
            [x.fit for x in (fit, *ends) if x] for fit, ends in zip(fits, imputed, strict=True)
        ]
        flags = yield from gather_rounds(
            route_queries(side, _find_informative_sizes(pooled, side, paired))
            for side, pooled in enumerate(self.sides)
        )
        for row, (index, difference) in enumerate(decided.items()):
            differences[index] = structs.replace(
                difference,
                filled_estimates=tuple(x.build_filled_estimate() for x in imputed[row] if x),
                has_informative_branch_size=any(side[row] for side in flags),
            )
        return differences


def pair_metric(a: PooledMetric, b: PooledMetric) -> Rounds[MetricPair]:
    """Pair one metric. The other run, and no name, orders each run's tied records."""
    sides = [a, b]
    for side, (own, other) in enumerate([(a.design, b.design), (b.design, a.design)]):
        if own.hypotheses[0].is_ranked_by_names:
            runs = [ScoreOverlaps(item.selected.records, item.scores) for item in (own, other)]
            ranking = yield from rank_with_other_run(runs[0], runs[1], side)
            rounds = find_hypotheses(own.selected, own.options.repeats == "planned", [ranking])
            hypotheses = yield from route_queries(side, rounds)
            sides[side] = replace(sides[side], design=replace(own, hypotheses=hypotheses))
    sample = _pair_sample(a.design.sample, [a.design, b.design])
    tags = find_cluster_tags(sample, a.design.options, a.design.scores, b.design.scores)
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
    return structs.replace(sample, grouping=grouping, other_grouping=other_grouping)


def _find_informative_sizes(
    pooled: PooledMetric, side: int, paired_fits: list[list[ScoreFit]]
) -> Rounds[list[bool]]:
    """Return whether the run `side` has `informative_branch_size` on each compared slice.

    A fit of the branches alone, which is much faster, excludes that for most slices.
    """
    flags, detail = [False] * len(paired_fits), Detail.INTERVAL
    for design in pooled.impute_range_ends() or [pooled.design]:
        whole, confidence = design.hypotheses[0], design.options.confidence
        slices = yield from design.limit_repeats(
            [structs.replace(design.sample, slice_tags=x[0].sample.slice_tags) for x in paired_fits]
        )
        run = FittedRun(whole.factors[:1], design.scale, whole.branch_copy_counts)
        unclustered = [structs.replace(item, cluster_by=None) for item in slices]
        fits = yield from fit_samples(unclustered, [run], confidence, detail)
        suspects = {
            index: slices[index]
            for index, fit in enumerate(fits)
            if fit
            and not flags[index]
            and _may_be_informative(fit, whole, side, paired_fits[index])
        }
        run = replace(run, factors=whole.factors)
        fits = yield from fit_samples([*suspects.values()], [run], confidence, detail)
        for index, fit in zip(suspects, fits, strict=True):
            flags[index] = bool(fit and has_informative_branch_size(fit))
    return flags


def _may_be_informative(fit: ScoreFit, run: Hypothesis, side: int, paired: list[ScoreFit]) -> bool:
    """No margin is below that of the floor. A paired fit of the same scores has their lineages."""
    margin = _MIN_FLOOR_SHARE * fit.compute_min_margin(fit.floor_interval)
    if has_informative_branches(fit, margin):
        return True
    own = fit.sample.grouping.cache_key, fit.test_count, fit.totals.compute_mean()
    for item in () if fit.sample.weights else paired:  # Its own sums ignore strata.
        sample = item.sample.swap_runs() if side else item.sample
        totals = item.details.sums.totals[side]
        if own == (sample.grouping.cache_key, totals.test_count, totals.compute_mean(is_own=True)):
            return has_informative_lineages(item, side, margin)
    return run.factors[-1].kind == "lineages"
