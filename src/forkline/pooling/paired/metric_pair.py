"""The difference in one metric: the hull of its fits under every pair of hypotheses."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import partial
from itertools import product

from msgspec import structs

from forkline.pooling.design.tag_clusters import ClusterTags, TaggedTests, find_cluster_tags
from forkline.pooling.numerics.differences import get_verdict
from forkline.pooling.paired.paired_fits import HypothesisPair
from forkline.pooling.paired.run_summary import (
    ComparedMetric,
    HypothesisSummary,
    IndexRequiredError,
    summarize_hypothesis,
)
from forkline.pooling.queries.evidence_queries import Rounds, gather_rounds, route_queries
from forkline.pooling.queries.moment_queries import OWN_RESIDUAL_SUM, WEIGHT
from forkline.pooling.queries.paired_queries import (
    HoldersQuery,
    MatrixName,
    PairedQuery,
    PairedTotalsQuery,
)
from forkline.pooling.queries.score_queries import Sample
from forkline.pooling.scores.covered_fits import (
    CoveredFit,
    HypothesisFits,
    find_dominant_branch,
    narrow_hypothesis,
    take_hull,
)
from forkline.pooling.scores.fitting import Detail
from forkline.pooling.scores.metric_design import MetricDesign
from forkline.pooling.scores.score_fit import ScoreFit
from forkline.pooling.structure.branch_sizes import is_size_informative
from forkline.pooling.undeclared.retry_bounds import Shifts, compute_retry_shifts
from forkline.results import FilledEstimate, ScoreDifference

_REPORTED, _LOWEST, _HIGHEST = range(3)  # indexes of `ComparedMetric.variants`


@dataclass(frozen=True)
class MetricPair:
    """Run A minus run B in one metric, on the tests of `sample` for which both have a score."""

    sides: Sequence[ComparedMetric]
    designs: Sequence[list[MetricDesign]]  # of each side's variants; empty without the indexes
    sample: Sample
    confidence: float
    tags: ClusterTags

    @property
    def whole_runs(self) -> HypothesisPair:
        """The reported scores of all records."""
        return self._pair_hypotheses([side.variants[_REPORTED][0] for side in self.sides])

    def add_cluster_tags(self, planned: list[MatrixName]) -> Rounds["MetricPair"]:
        """Return this pair with the tags of its common tests that count as clusters.

        Each side's matrix in `planned` also has its tests without a score.
        """
        scored = [side.matrix for side in self.whole_runs.sides]
        scored_tests, planned_tests = (
            TaggedTests(self.sample, partial(PairedQuery, matrices, 0), PairedTotalsQuery)
            for matrices in (scored, planned)
        )
        lacks_scores = any(x.token != y.token for x, y in zip(scored, planned, strict=True))
        tags = yield from find_cluster_tags(
            scored_tests, planned_tests if lacks_scores else None, *(x.traits for x in self.sides)
        )
        return replace(self, tags=tags)

    def cover_difference(
        self,
        detail: Detail,
        variants: Sequence[int] = (_REPORTED, _REPORTED),
        reported: CoveredFit | None = None,
    ) -> Rounds[CoveredFit | None]:
        """Imputed scores are no retries, so their `variants` take the shifts of `reported`."""
        rows, shifts = list[HypothesisFits](), reported.shifts if reported else {}
        samples = self.tags.list_samples(self.sample)

        def add_fits(pair: HypothesisPair, indexes: Sequence[int]) -> Rounds[ScoreFit | None]:
            tasks = (pair.fit_sample(sample, self.confidence, detail) for sample in samples)
            if not (fits := (yield from gather_rounds(tasks)))[0]:
                return None
            for side, key in enumerate(enumerate(indexes)):
                has_planned_slots = pair.sides[side].has_planned_slots
                if not (has_planned_slots is None or any(variants) or key in shifts):
                    traits = self.sides[side].traits
                    rounds = compute_retry_shifts(self.sample, traits, has_planned_slots, None)
                    shifts[key] = yield from pair.route_queries(rounds, side)
            # A lower score of run B raises the difference. Both runs retry the same end of a
            # metric, so only one of their shifts applies to each bound.
            a, b = (shifts.get(key, Shifts()) for key in enumerate(indexes))
            limits = -max(a.below, b.above), max(a.above, b.below)
            rows.append(HypothesisFits.from_fits(self.tags, fits, limits, pair.sides))
            return fits[0]

        options = [side.variants[n] for side, n in zip(self.sides, variants, strict=True)]
        for indexes in product(*(range(len(hypotheses)) for hypotheses in options)):
            pair = self._pair_hypotheses([x[n] for x, n in zip(options, indexes, strict=True)])
            if not (fit := (yield from add_fits(pair, indexes))):
                continue
            narrowed = [*pair.sides]
            for side, totals in enumerate(fit.details.sums.totals):
                branch = find_dominant_branch(totals.cell_counts)
                if branch is not None and pair.sides[side].has_several_records[branch]:
                    narrowed[side] = yield from self._narrow(pair, side, variants, indexes)
            if any(x is not y for x, y in zip(narrowed, pair.sides, strict=True)):
                yield from add_fits(self._pair_hypotheses(narrowed), indexes)
        return take_hull(rows, self.tags, shifts) if rows else None

    def impute_differences(self, reported: CoveredFit | None) -> Rounds[list[CoveredFit | None]]:
        """Return the lowest and the highest difference, or none if no score can be imputed."""
        a, b = (len(side.variants) > 1 for side in self.sides)
        if not ((a or b) and all(side.scale.bounds for side in self.sides)):
            return []
        ends = (a * _LOWEST, b * _HIGHEST), (a * _HIGHEST, b * _LOWEST)
        detail = Detail.DISTRIBUTION_FREE_INTERVAL
        return (yield from gather_rounds(self.cover_difference(detail, x, reported) for x in ends))

    def compute_difference(self) -> Rounds[ScoreDifference | None]:
        """Only a difference whose interval excludes 0 needs what a gate checks further."""
        pair = replace(self, tags=ClusterTags(self.tags.drawn))
        if not (covered := (yield from pair.cover_difference(Detail.INTERVAL))):
            return None
        difference = build_difference(covered.fit, covered.fit.test_count)
        if difference.verdict == "inconclusive":
            return difference
        imputed = [item for item in (yield from pair.impute_differences(covered)) if item]
        if self.sample.slice_tags:
            flags = [_has_informative_branches(item.fit) for item in imputed or [covered]]
        else:
            variants = [item for side in self.sides for item in side.variants[1:] or side.variants]
            flags = [hypotheses[0].has_informative_branch_size for hypotheses in variants]
        return structs.replace(
            difference,
            filled_estimates=tuple(item.build_filled_estimate() for item in imputed),
            has_informative_branch_size=any(flags),
        )

    def _pair_hypotheses(self, hypotheses: Sequence[HypothesisSummary]) -> HypothesisPair:
        return HypothesisPair(hypotheses, [side.scale for side in self.sides])

    def _narrow(
        self, pair: HypothesisPair, side: int, variants: Sequence[int], indexes: Sequence[int]
    ) -> Rounds[HypothesisSummary]:
        """Return the records of the run `side` that have a test of `sample`, as a hypothesis."""
        if not self.designs:
            raise IndexRequiredError
        design = self.designs[side][variants[side]]
        [counts] = yield [pair.build_query(HoldersQuery(self.sample), side)]
        hypothesis = design.hypotheses[indexes[side]]
        rounds = narrow_hypothesis(hypothesis, counts[hypothesis.records.positions] > 0)
        hypothesis = yield from route_queries(side, rounds)
        return (yield from route_queries(side, summarize_hypothesis(design, hypothesis)))


def build_difference(fit: ScoreFit | FilledEstimate, test_count: int) -> ScoreDifference:
    """Return the document of a difference over `test_count` tests."""
    return ScoreDifference(
        difference=fit.estimate,
        interval=fit.interval,
        verdict=get_verdict(fit.interval),
        test_count=test_count,
    )


def _has_informative_branches(fit: ScoreFit) -> bool:
    """Return whether the size of either run's branches predicts their scores, on these tests."""
    sums, margin = fit.details.sums, fit.compute_min_margin(fit.interval) / fit.details.unit
    for side, totals in enumerate(sums.totals):
        if len(totals.cell_counts) and fit.details.terms.get_factor((side, 0)).kind == "branches":
            rows = sums.groups[side, 0].sums
            is_active = rows[WEIGHT] > 0
            means = rows[OWN_RESIDUAL_SUM, is_active] / rows[WEIGHT, is_active]
            if is_size_informative(totals.cell_counts[is_active].astype(float), means, margin):
                return True
    return False
