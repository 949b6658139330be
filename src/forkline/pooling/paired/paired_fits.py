"""The interval of one difference, from the sums of two runs' matrices."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

import numpy as np
from msgspec import structs

from forkline.pooling.design.score_scale import ScoreScale, compute_unit
from forkline.pooling.design.score_shape import ScoreShape
from forkline.pooling.design.strata import weigh_strata
from forkline.pooling.numerics.arithmetic import compute_critical_value, sum_ordered
from forkline.pooling.numerics.arrays import Floats
from forkline.pooling.numerics.cost_tails import (
    compute_cost_stddev,
    estimate_excess_tails,
    measure_cost_noise,
)
from forkline.pooling.numerics.margins import FactorTerm
from forkline.pooling.paired.run_summary import FactorSummary, HypothesisSummary, IndexRequiredError
from forkline.pooling.paired.sibling_summary import SiblingSummary
from forkline.pooling.queries import moment_queries as queries
from forkline.pooling.queries import paired_queries as paired
from forkline.pooling.queries.evidence_queries import Query, Rounds, T, map_queries
from forkline.pooling.queries.moment_queries import RESIDUAL_SUM, WEIGHT, Centering, Totals
from forkline.pooling.queries.score_queries import Sample, get_fixed_point_scale
from forkline.pooling.scores.factor_terms import TermBuilder, Weighting
from forkline.pooling.scores.fitting import Detail, PairedTails, build_fit
from forkline.pooling.scores.sample_sums import (
    FactorKey,
    FittedRun,
    RoundRequests,
    SampleSums,
    add_test_queries,
    are_crossed,
    compute_run_unit,
)
from forkline.pooling.scores.score_fit import ScoreFit
from forkline.pooling.structure.shared_settings import MIN_COMMON_CELL_SHARE, pair_factors

_NO_CELL_COUNTS = np.zeros(0, np.int64)
_MIN_NESTED_SHARE = 0.999
_MIN_COST_SHARE = 2.0**-100  # of the highest cost; a lower mean is a rounding error


@dataclass(frozen=True)
class HypothesisPair:
    """One hypothesis of each run."""

    sides: Sequence[HypothesisSummary]
    scales: Sequence[ScoreScale]

    def build_query(self, query: Query, side: int = 0) -> paired.PairedQuery:
        """Return `query` about the difference, or about the scores of the run `side`."""
        return paired.PairedQuery([item.matrix for item in self.sides], side, query)

    def route_queries(self, rounds: Rounds[T], side: int = 0) -> Rounds[T]:
        """Run `rounds` with `build_query` applied to its queries."""
        return map_queries(partial(self.build_query, side=side), rounds)

    def fit_sample(
        self, sample: Sample, confidence: float, detail: Detail
    ) -> Rounds[ScoreFit | None]:
        """Return None if `sample` has no test, or one without a valid weight."""
        answer: paired.PairedTotals
        [answer] = yield [self.build_query(paired.PairedTotalsQuery(sample))]
        if not answer.test_count:
            return None
        sides = [_select_matrix(item, sample, answer.test_count) for item in self.sides]
        if any(new is not old for new, old in zip(sides, self.sides, strict=True)):
            return (yield from replace(self, sides=sides).fit_sample(sample, confidence, detail))
        runs, totals = [FittedRun([], scale) for scale in self.scales], _split_totals(answer)
        centering = Centering(
            totals[0].compute_mean(),
            queries.compute_exact_mean(answer.own_mantissa_sums, answer.test_count),
            max(compute_unit(0, answer.max_distance), *map(compute_run_unit, runs, totals)),
            get_fixed_point_scale(2 * max(answer.worker_test_counts)),
        )
        strata = None
        if sample.weights:
            if not (strata := (yield from self.route_queries(weigh_strata(sample, centering)))):
                return None
            centering = strata.centering
        requests = RoundRequests(self.build_query)
        tags = add_test_queries(requests, sample, totals[0], centering, strata)
        self._add_sibling_queries(requests, sample, centering, answer.test_count)
        mirrored = structs.replace(centering, own_mean=centering.own_mean - centering.mean)
        tail_sign, costs = _list_costs(self.scales, [centering, mirrored], totals)
        for side, cost in enumerate(costs):
            query = paired.CostPowersQuery(sample, centering, *cost)
            requests.add_query("costs", side, query, side)
        answers, pairs = yield from self._sum_factors(requests, sample, centering)
        for (side, index), moments in answers["groups"].items():
            for tag in tags:
                if strata or not are_crossed(moments, answers["tags"][tag.name], centering.scale):
                    fields = tag, index, moments.sums.shape[1]
                    joint = paired.CellJointWeightsQuery(sample, centering, None, *fields)
                    requests.add_query("joint", ((side, index), tag.name), joint, side)
        yield from requests.send_queries()
        for side, hypothesis in enumerate(self.sides):
            if hypothesis.has_branch_term:
                counts = answers["groups"][side, 0].sums[paired.CELL_COUNT]
                totals[side] = structs.replace(totals[side], cell_counts=counts)
        sums_by_kind = answers["tests"][None], answers["tags"], answers["groups"], answers["joint"]
        sums = SampleSums(sample, runs, totals, [centering, mirrored], strata, *sums_by_kind)
        builder, tails = PairedTermBuilder(sums, self.sides, answers, pairs), PairedTails()
        if costs:
            powers = [answers["costs"][side].tolist() for side in range(2)]
            margin = compute_critical_value(confidence, math.inf) * centering.unit
            margin *= math.sqrt(builder.test_term.variance)
            count, ranges = builder.test_term.effective_count, [cost[1:] for cost in costs]
            tails = PairedTails(
                tail_sign,
                [mean for mean, _ in ranges],
                estimate_excess_tails(powers, ranges, count, margin),
                [compute_cost_stddev(row, x[1]) for row, x in zip(powers, ranges, strict=True)],
                *measure_cost_noise(powers, ranges, centering.unit),
            )
        return build_fit(sums, builder, confidence, detail, tails)

    def _sum_factors(
        self, requests: RoundRequests, sample: Sample, centering: Centering
    ) -> Rounds[tuple[dict[str, Any], dict[int, int]]]:
        """Return all answers, and the second run's factor for each paired one of the first.

        The sums of a pair replace those of its factors, but the branches also need their own.
        """

        def add_query(side: int, index: int) -> None:
            count = len(self.sides[side].factors[index].labels)
            query = paired.CellSumsQuery(sample, centering, index, count)
            requests.add_query("groups", (side, index), query, side)

        keys = [[factor.setting_keys for factor in item.factors] for item in self.sides]
        for side, hypothesis in enumerate(self.sides):
            if hypothesis.has_branch_term:
                add_query(side, 0)
            else:
                keys[side][0] = keys[side][0][:0]
        candidates, pairs = pair_factors(*keys), {}
        for indexes, columns in candidates:
            query = paired.PairedCellsQuery(sample, centering, list(indexes), columns)
            requests.add_query("paired", indexes[0], query)
        for side, row in enumerate(keys):
            for index in sorted({*range(1, len(row))} - {x.indexes[side] for x in candidates}):
                add_query(side, index)
        answers = yield from requests.send_queries()
        for (index, other), _ in candidates:
            moments = answers["paired"][index]
            if moments.common_weight >= MIN_COMMON_CELL_SHARE * moments.union_weight:
                pairs[index] = other
                answers["groups"].setdefault((0, index), moments)
                continue
            for side, unpaired in enumerate((index, other)):
                if unpaired:
                    add_query(side, unpaired)
        return (yield from requests.send_queries()), pairs

    def _add_sibling_queries(
        self, requests: RoundRequests, sample: Sample, centering: Centering, test_count: int
    ) -> None:
        for side, hypothesis in enumerate(self.sides):
            if not (siblings := hypothesis.siblings):
                continue
            if siblings.lineages:
                index, count = len(hypothesis.factors), len(siblings.lineages.columns)
                query = paired.CellSumsQuery(sample, centering, index, count)
            else:
                correction = siblings.find_correction(sample, test_count)
                index, count = (
                    correction.sibling_index if correction else 0,
                    len(hypothesis.factors[0].labels),
                )
                query = paired.CellSumsQuery(sample, centering, 0, count, index)
            requests.add_query("siblings", side, query, side)
        if all(hypothesis.has_branch_term for hypothesis in self.sides):
            a, b = (len(hypothesis.factors[0].labels) for hypothesis in self.sides)
            requests.add_query("pairs", None, paired.BranchPairsQuery(sample, a * b))


def _select_matrix(item: HypothesisSummary, sample: Sample, test_count: int) -> HypothesisSummary:
    """Return `item`, with the matrix of its lineages if `sample` needs and lacks a correction."""
    siblings = item.siblings
    if siblings and siblings.is_even_on(sample, test_count):
        return structs.replace(item, siblings=None)
    if not (siblings and siblings.corrections) or siblings.find_correction(sample, test_count):
        return item
    if not siblings.exact:
        raise IndexRequiredError
    matrix, lineages = siblings.exact
    return structs.replace(item, matrix=matrix, siblings=SiblingSummary(lineages=lineages))


def _list_costs(
    scales: Sequence[ScoreScale], centerings: list[Centering], totals: list[Totals]
) -> tuple[float, list[tuple[float, float, float]]]:
    """Return `PairedTails.sign`, and the last three fields of each run's `CostPowersQuery`.

    The list is empty if both runs are bounded or constant.
    """
    pairs = zip(centerings, totals, strict=True)
    shapes = [ScoreShape(x.own_mean, y.lowest_cell, y.highest_cell) for x, y in pairs]
    count = totals[0].test_count
    up, down = (
        [
            x.measure_origin_distance(sign, scale, count)
            for x, scale in zip(shapes, scales, strict=True)
        ]
        for sign in (1.0, -1.0)
    )
    sign, distances = (1.0, up) if up[0] + up[1] <= down[0] + down[1] else (-1.0, down)
    costs = []
    for (mean, lowest, highest, _), own_distance in zip(shapes, distances, strict=True):
        distance = own_distance or max(distances)
        reach = max(0.0, highest - mean if sign > 0 else mean - lowest)
        costs.append((mean - sign * distance, distance, distance + reach))
    is_positive = all(0 < _MIN_COST_SHARE * highest < mean for _, mean, highest in costs)
    return sign, costs if is_positive and not all(scale.bounds for scale in scales) else []


def _split_totals(answer: paired.PairedTotals) -> list[Totals]:
    """Both have the differences as their values. No step of a paired fit reads the zeros."""
    return [
        Totals(
            test_count=answer.test_count,
            shared_count=0,
            worker_test_count=answer.worker_test_counts[side],
            max_worker_count=0,
            mantissa_sums=answer.mantissa_sums,
            lowest=answer.lowest,
            highest=answer.highest,
            lowest_cell=answer.lowest_cells[side],
            highest_cell=answer.highest_cells[side],
            unanimous_count=0,
            lowest_entry=0.0,
            highest_entry=0.0,
            cell_counts=_NO_CELL_COUNTS,
            cluster_sizes=answer.cluster_sizes,
        )
        for side in range(2)
    ]


class PairedTermBuilder(TermBuilder):
    """Takes the factors from summaries."""

    def __init__(
        self,
        sums: SampleSums,
        sides: Sequence[HypothesisSummary],
        answers: dict[Any, Any],
        pairs: dict[int, int],
    ) -> None:
        """`pairs` has the second run's factor for each paired one of the first."""
        self.sides, self._answers, self._pairs = sides, answers, pairs
        groups = sums.groups | {(0, index): answers["paired"][index] for index in pairs}
        # The term of a pair contains the factors that are nested in it. Their own terms would
        # count the effects that the pair cancels.
        for side, indexes in enumerate(([*pairs], [*pairs.values()])):
            for index, factor in enumerate(sides[side].factors):
                is_nested = any(factor.nested_shares[x] > _MIN_NESTED_SHARE for x in indexes)
                if is_nested and (side or index not in pairs):
                    groups.pop((side, index), None)
        super().__init__(structs.replace(sums, groups=dict(sorted(groups.items()))))

    def list_weightings(self) -> list[Weighting]:
        weightings = [Weighting(list(self.factor_terms.values()))]
        for side, hypothesis in enumerate(self.sides):
            siblings = hypothesis.siblings
            if siblings and (sums := self._sum_equal_siblings(side, siblings)) is not None:
                sums /= sum_ordered(sums[WEIGHT])
                shift = sum_ordered(sums[RESIDUAL_SUM])
                if self._is_in_both_runs((side, 0)):  # One run's sums are not those of the pair.
                    weightings.append(weightings[0]._replace(shift=shift))
                else:
                    weightings.append(self._reweigh_branches(side, sums, shift, 1.0))
        return weightings

    def _sum_equal_siblings(self, side: int, siblings: SiblingSummary) -> Floats | None:
        """Return the sums of the branches of the run `side`, or None if its siblings are equal."""
        sums = self.convert_sums(self._answers["siblings"][side].sums[: queries.TAG_SUM_COUNT])
        if siblings.lineages:
            return siblings.lineages.sum_equal_siblings(sums)
        correction = siblings.find_correction(self._sums.sample, self._sums.totals[0].test_count)
        if correction:
            sums *= correction.ratios
            offsets = sums[WEIGHT] * correction.offsets / self._sums.centerings[0].unit
            sums[1:] += -offsets if side else offsets, offsets
        branches = np.arange(sums.shape[1], dtype=np.int32)
        if equal := siblings.tree and siblings.tree.equalize_siblings(sums, branches):
            return equal.branch_sums
        return sums if correction and correction.is_uneven else None

    def get_factor(self, key: tuple[int, int]) -> FactorSummary:
        return self.sides[key[0]].factors[key[1]]

    def _is_in_both_runs(self, key: FactorKey) -> bool:
        return isinstance(key, str) or (not key[0] and key[1] in self._pairs)

    def _compute_nested_share(
        self, key: FactorKey, term: FactorTerm, coarse_key: FactorKey, coarse: FactorTerm
    ) -> float:
        if not (isinstance(key, str) or isinstance(coarse_key, str)) and key[0] != coarse_key[0]:
            key, coarse_key = (
                (1, self._pairs[x[1]]) if self._is_in_both_runs(x) else x for x in (key, coarse_key)
            )
        if isinstance(key, str) or isinstance(coarse_key, str) or key[0] != coarse_key[0]:
            return super()._compute_nested_share(key, term, coarse_key, coarse)
        return self.get_factor(key).nested_shares[coarse_key[1]]

    def _sum_record_squares(self, key: tuple[int, int], other: tuple[int, int]) -> float:
        if key[1] or other[1]:
            return 0.0
        counts = self._answers["pairs"][None].sums[:, 0]
        return sum_ordered(np.square(counts / self._sums.totals[0].test_count))
