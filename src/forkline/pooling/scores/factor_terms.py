"""Turns the sums of a sample into the terms of `margins.py`."""

import abc
import math
import operator
from itertools import accumulate
from typing import NamedTuple, Protocol

import numpy as np

from forkline.pooling.design.factors import Factor, FactorKind, FactorParts
from forkline.pooling.numerics import group_spread
from forkline.pooling.numerics.arithmetic import (
    sum_by_group,
    sum_ordered,
)
from forkline.pooling.numerics.arrays import Floats, Integers
from forkline.pooling.numerics.group_spread import (
    compute_relevance,
)
from forkline.pooling.numerics.margins import FactorTerm, TermKind, TestTerm
from forkline.pooling.queries import moment_queries as queries
from forkline.pooling.scores.sample_sums import FactorKey, SampleSums, has_branch_term

# If the strata's means absorb more of a factor's degrees of freedom, the rest cannot measure its
# effects, and the differences between the strata count as such.
_MAX_ABSORBED_SHARE, _MIN_STRATIFIED_DEGREES_OF_FREEDOM = 0.6, 3.9
# The first three rows of `GroupMoments.sums`, among those of `PartSumsQuery`.
_OWN_ROWS = [queries.WEIGHT, queries.RESIDUAL_SUM, queries.RESIDUAL_SUM]


class Weighting(NamedTuple):
    """The terms of one estimate that the interval covers."""

    terms: list[FactorTerm]
    shift: float = 0.0  # from the fit's estimate, in its unit
    test_weight_ratio: float = 1.0


class TermFactor(Protocol):
    """The fields of a `Factor` that its term needs."""

    @property
    def kind(self) -> FactorKind: ...
    @property
    def labels(self) -> Integers: ...
    @property
    def relevance(self) -> float: ...


def can_omit_strata(retained_share: float, degrees_of_freedom: float) -> bool:
    """Return whether a factor's effects can be measured within the strata."""
    min_share = _MIN_STRATIFIED_DEGREES_OF_FREEDOM / degrees_of_freedom
    return retained_share >= max(1 - _MAX_ABSORBED_SHARE, min(0.9, min_share))


class TermBuilder(abc.ABC):
    """Builds the terms of `sums`. Weights sum to 1, and lengths are in the unit of the sums."""

    def __init__(self, sums: SampleSums) -> None:
        self._sums, self._scale = sums, sums.centerings[0].scale
        self._test_sums: list[int] = sums.tests.sums.tolist()
        self.total_weight: float = self._test_sums[queries.TEST_WEIGHT] / self._scale
        self._weight_powers = [*accumulate([self.total_weight] * 4, operator.mul, initial=1.0)]
        self._column_count = capacity = len(sums.tests.histogram.keys)
        capacity += sum(answer.shape[1] for answer in sums.tags.values())
        # The lineages add a second term for the branches.
        capacity += sum(
            len(self.get_factor(key).labels) * (1 if key[1] else 2) for key in sums.groups
        )
        self.absorbed_share = 0.0  # see `restore_absorbed_moments`
        self.groups = np.empty((group_spread.GROUP_ROW_COUNT, capacity))
        self.test_term, self.factor_terms = self._build_test_term(), self._build_factor_terms()

    def get_test_sum(self, index: int, power: int) -> float:
        """Return an element of `TestMoments.sums` that has the weights to this `power`."""
        return self._test_sums[index] / self._scale / self._weight_powers[power]

    def convert_sums(self, sums: Integers) -> Floats:
        """Return fixed-point `sums` that are linear in the weights."""
        return sums / (self._scale * self.total_weight)

    def _build_test_term(self) -> TestTerm:
        sums, square_sum = self._sums, self.get_test_sum(queries.WEIGHT_SQUARES, 2)
        degrees_of_freedom, leverage = sums.totals[0].test_count - 1.0, square_sum
        if strata := sums.strata:
            squares = np.square(strata.weights) / strata.test_counts
            leverages = squares / strata.test_counts * (strata.test_counts > 1)
            leverage = max(leverage, sum_ordered(leverages) / sum_ordered(squares))
            # Satterthwaite's approximation.
            count = square_sum * square_sum / self.get_test_sum(queries.WEIGHT_FOURTH_POWERS, 4)
            degrees_of_freedom = min(degrees_of_freedom, count * (1 - leverage))
            self.absorbed_share = (leverage - square_sum) * bool(strata.tag)
        return TestTerm(
            test_count=self.total_weight / sums.tests.max_weight,
            effective_count=1 / square_sum,
            degrees_of_freedom=max(1.0, degrees_of_freedom),
            variance=self.get_test_sum(queries.SQUARES, 2) / max(1e-9, 1 - leverage),
            third_moment=self.get_test_sum(queries.CUBES, 3),
            fourth_power_sum=self.get_test_sum(queries.FOURTH_POWERS, 4),
            histogram_size=self._build_histogram(),
        )

    def _build_factor_terms(self) -> dict[FactorKey, FactorTerm]:
        """Return the terms of the factors that have several groups, the coarsest first."""
        terms: dict[FactorKey, FactorTerm | None] = {
            name: self._build_cluster_term(name) for name in self._sums.tags
        }
        terms |= {key: self._build_record_term(key) for key in self._sums.groups}
        ordered = [(key, term) for key, term in terms.items() if term and term.relevance]
        if len(ordered) < 2:
            return dict(ordered)
        ordered = sorted(ordered, key=lambda item: self._rank_term(item[0], item[1], ordered))
        result = dict[FactorKey, FactorTerm]()
        for key, term in ordered:
            covered_share = 0.0
            for coarse_key, coarse in result.items():
                share = self._compute_nested_share(key, term, coarse_key, coarse)
                covered_share = max(covered_share, share * coarse.relevance * coarse.relevance)
            result[key] = term._replace(uncovered_share=1 - covered_share)
        return result

    @abc.abstractmethod
    def list_weightings(self) -> list[Weighting]:
        """Return the estimate's own terms, and those with equal weights for each run's siblings."""

    @abc.abstractmethod
    def get_factor(self, key: tuple[int, int]) -> TermFactor:
        """Return the factor of records that `key` identifies."""

    @abc.abstractmethod
    def _sum_record_squares(self, key: tuple[int, int], other: tuple[int, int]) -> float:
        """Return `_sum_joint_squares` of two factors of records."""

    def _is_in_both_runs(self, key: FactorKey) -> bool:
        """Return whether the groups of a factor hold scores of both runs of a comparison."""
        return False

    def _get_group_sums(self, key: tuple[int, int]) -> tuple[Floats, float, float]:
        """Return the first three rows of a factor's `GroupMoments`, and the next two fields."""
        moments = self._sums.groups[key]
        sums = self.convert_sums(moments.sums[: queries.TAG_SUM_COUNT])
        return sums, float(moments.cell_squares), float(moments.noise_squares)

    def _rank_term(
        self, key: FactorKey, term: FactorTerm, terms: list[tuple[FactorKey, FactorTerm]]
    ) -> tuple[float, ...]:
        """Scores break ties only in a comparison, in which the order of the runs must not."""
        group_count = round(1 / term.square_sum, 6)
        if len(self._sums.runs) == 1:
            return (group_count,)
        rest: list[float] = []
        if not isinstance(key, str):
            own_terms = (x for k, x in terms if not isinstance(k, str) and k[0] == key[0])
            counts = sorted(round(1 / item.square_sum, 6) for item in own_terms)
            rest = [key[1], self._sums.centerings[key[0]].own_mean, *counts]
        return group_count, -float(np.float32(term.variance)), *rest

    def _build_histogram(self) -> int:
        histogram, bounds = self._sums.tests.histogram, self._sums.runs[0].scale.bounds
        if not (bounds and len(histogram.keys)):
            return 0
        weights = self.convert_sums(histogram.sums[:, 0])
        points = queries.list_histogram_points(histogram.keys)
        points -= sum_ordered(weights * points)
        points *= (bounds[1] - bounds[0]) / self._sums.centerings[0].unit
        self.groups[:3, : len(points)] = weights, points, weights / self.total_weight
        return len(points)

    def _build_cluster_term(self, name: str) -> FactorTerm | None:
        """Each test without the tag is a cluster of its own. One column stands for all of them."""
        answer, totals = self._sums.tags[name], self._sums.totals[0]
        squares, count = self._test_sums[queries.SQUARES], 1
        if answer[queries.WEIGHT, -2]:
            sizes = totals.cluster_sizes[self._sums.sample.cluster_tags.index(name)]
            count = totals.test_count - int(sizes.sums.sum())
            # That column lacks the spread among its tests, so the noise must lack it too.
            untagged_sum, untagged_squares = answer[queries.RESIDUAL_SUM, -2:].tolist()
            squares -= untagged_squares - untagged_sum * untagged_sum // int(count * self._scale)
        noise = self._test_sums[queries.WEIGHT_SQUARES], squares, self._sums.tests.max_weight
        return self._build_term(
            TermKind.clusters, name, self.convert_sums(answer[:, :-1]), noise, count
        )

    def _build_record_term(
        self, key: tuple[int, int], equal_sums: Floats | None = None
    ) -> FactorTerm | None:
        """`equal_sums` replace the sums of the branches."""
        factor, moments = self.get_factor(key), self._sums.groups[key]
        if not (key[1] or has_branch_term(self._sums.totals[key[0]])):
            return None
        sums, cell_squares, noise_squares = self._get_group_sums(key)
        sums = sums if equal_sums is None else equal_sums
        # The records in no fork or set have no effect, but show that of the others.
        exposures = sums[queries.WEIGHT] * (factor.labels > 0 if key[1] else 1)
        if factor.kind == "fork" and np.count_nonzero(exposures) > 1:
            sums = sums * (exposures > 0)  # They must not dilute the spread of several forks.
        noise = cell_squares, noise_squares, moments.max_cell_weight
        if not (term := self._build_term(TermKind[factor.kind], key, sums, noise)):
            return None
        # A possible copy counts in each branch that has it, so their weights may exceed 1. The
        # effects of the other branches sum to minus a branch's own, so their copies cancel a part.
        total = sum_ordered(sums[queries.WEIGHT])
        retained_share = 1 - min(0.5, max(0.0, total - 1) / (term.group_count - 1))
        ratio = math.sqrt(sum_ordered(np.square(exposures)) / term.square_sum) / retained_share
        if ratio > 1:
            self.groups[group_spread.DEVIATION, term.start : term.end] *= ratio
            variance = self._compute_variance(term.start, term.end)
            return term._replace(variance=variance, relevance=factor.relevance)
        return term._replace(relevance=factor.relevance * ratio, weight_ratio=1 / min(1.0, total))

    def _build_term(
        self,
        kind: TermKind,
        key: FactorKey,
        sums: Floats,
        noise: tuple[float, float, float],
        count: int = 1,
    ) -> FactorTerm | None:
        """`sums` and `noise` are as in `GroupMoments`. The last column is `count` groups."""
        (offsets, retained_share), start = self.project_on_strata(key, sums[0]), self._column_count
        side, is_paired = 0 if isinstance(key, str) else key[0], len(self._sums.runs) > 1
        # Pairing cancels most of a cluster's effect, so the noise of its tests dominates.
        is_noise = is_paired and kind == TermKind.clusters
        end, group_count, freedom, square_sum, max_weight, variance, own, other = (
            group_spread.measure_spread(sums, offsets, count, is_noise, self.groups, start)
        )
        if end == start:
            return None
        self._column_count = end
        if len(offsets):
            weights, deviations, coefficients = self.groups[:3, start:end]
            if can_omit_strata(retained_share, freedom):
                coefficients /= retained_share
                freedom = max(1.0, freedom * retained_share)
            else:
                deviations += offsets[sums[queries.WEIGHT] > 0]
                deviations -= sum_ordered(weights * deviations)
            variance = self._compute_variance(start, end)
        own, other = own if is_paired else math.inf, other if self._is_in_both_runs(key) else -1.0
        relevance, trend = 1.0, 0.0
        if kind == TermKind.clusters:
            relevance = compute_relevance(max_weight, int(group_count))
            trend = group_spread.measure_size_trend(self.groups, start, end)
        divisor = self._scale * self.total_weight * self.total_weight
        cell_squares, noise_squares, max_cell_weight = noise
        excess = noise_squares / divisor - square_sum * self.get_test_sum(queries.SQUARES, 2)
        noise_share = (1 - square_sum) * max(0.5, 1 - 1 / self._sums.totals[0].test_count)
        slope = 2 * (max_cell_weight + square_sum) / self.total_weight
        spread = kind, start, end, group_count, freedom, square_sum, variance
        cells = max(1, cell_squares) / divisor, max(0.0, excess) / noise_share, slope / noise_share
        run_variances = (other, own) if side else (own, other)
        return FactorTerm._make((*spread, *cells, run_variances, 1.0, relevance, 1.0, trend))

    def _compute_variance(self, start: int, end: int) -> float:
        _, deviations, coefficients = self.groups[:3, start:end]
        return sum_ordered(coefficients * np.square(deviations))

    def _list_joint_weights(
        self, key: FactorKey, tag: str, value_count: int
    ) -> tuple[Integers, Integers, Floats] | None:
        """Return the group, the index of the tag's value and the weight of each pair of the two."""
        if not (joint := self._sums.joint_weights.get((key, tag))):
            return None
        groups, values = np.divmod(joint.keys, value_count)
        return groups, values, self.convert_sums(joint.sums[:, 0])

    def project_on_strata(
        self, key: FactorKey, weights: Floats, stratum_offsets: Floats | None = None
    ) -> tuple[Floats, float]:
        """Return what the strata's means take from each group's, and the variance share they leave.

        The share is 1 if the groups cross the strata, and 0 if each group is a stratum.
        Without strata, there are no offsets. `stratum_offsets` replace those of the sample.
        """
        strata = self._sums.strata
        if not (strata and strata.tag):
            return weights[:0], 1.0
        if not (joint := self._list_joint_weights(key, strata.tag.name, len(strata.weights))):
            return weights[:0], 1.0
        groups, values, pair_weights = joint
        stratum_offsets = strata.offsets if stratum_offsets is None else stratum_offsets
        weights = np.maximum(sum_by_group(groups, pair_weights, len(weights)), 1e-100)
        offsets = (
            sum_by_group(groups, pair_weights * stratum_offsets[values], len(weights)) / weights
        )
        absorbed = sum_ordered(weights[groups] * np.square(pair_weights) / strata.weights[values])
        square_sum, cube_sum = (
            sum_ordered(np.square(weights)),
            sum_ordered(np.square(weights) * weights),
        )
        return offsets, min(1.0, (square_sum - absorbed) / max(1e-100, square_sum - cube_sum))

    def _compute_nested_share(
        self, key: FactorKey, term: FactorTerm, coarse_key: FactorKey, coarse: FactorTerm
    ) -> float:
        """Return 1 if `term` is nested in `coarse`, and at most 0 if they cross."""
        share = min(1.0, self._sum_joint_squares(key, coarse_key) / term.square_sum)
        return (share - coarse.square_sum) / (1 - coarse.square_sum)

    def _sum_joint_squares(self, key: FactorKey, other: FactorKey) -> float:
        """Return the sum of the squared weights of the intersections of two factors' groups.

        It is 0 where they are not measured, so that such factors count as crossed.
        """
        if isinstance(key, str) or isinstance(other, str):
            is_swapped = isinstance(key, str) and (key, other) not in self._sums.joint_weights
            rows, tag = (other, key) if is_swapped else (key, other)
            assert isinstance(tag, str)
            joint = self._list_joint_weights(rows, tag, self._sums.tags[tag].shape[1] - 2)
            return sum_ordered(np.square(joint[2])) if joint else 0.0
        return self._sum_record_squares(key, other)

    def _reweigh_branches(self, side: int, sums: Floats, shift: float, ratio: float) -> Weighting:
        """Return the weighting in which the branches of the run `side` have `sums`."""
        terms = []
        for key, term in self.factor_terms.items():
            if key == (side, 0) and (equal_term := self._build_record_term((side, 0), sums)):
                terms.append(equal_term._replace(uncovered_share=term.uncovered_share))
            else:
                terms.append(term._replace(weight_ratio=term.weight_ratio * ratio))
        return Weighting(terms, shift, ratio)


class RunTermBuilder(TermBuilder):
    """The terms of one run, whose further factors are summed by part."""

    def list_weightings(self) -> list[Weighting]:
        weightings = [Weighting(list(self.factor_terms.values()))]
        for index, sums in self._sums.parts.items():
            tree, branches = (parts := self._get_parts(index)).siblings, parts.branches
            if equal := tree and tree.equalize_siblings(self.convert_sums(sums), branches):
                weightings.append(
                    self._reweigh_branches(0, equal.branch_sums[_OWN_ROWS], *equal[1:3])
                )
        return weightings

    def get_factor(self, key: tuple[int, int]) -> Factor:
        return self._sums.runs[0].factors[key[1]]

    def _get_parts(self, index: int) -> FactorParts:
        return self.get_factor((0, 0)).split_groups(self.get_factor((0, index)))

    def _list_joint_weights(
        self, key: FactorKey, tag: str, value_count: int
    ) -> tuple[Integers, Integers, Floats] | None:
        """Scale the weights of `FactorNoiseQuery` to each group's weight in the estimate."""
        joint = super()._list_joint_weights(key, tag, value_count)
        if not joint or isinstance(key, str) or not key[1]:
            return joint
        weights = self._sums.parts[key[1]][queries.WEIGHT].astype(np.float64)
        ratios = sum_by_group(self._get_parts(key[1]).groups, weights)
        ratios /= np.maximum(1, self._sums.groups[key].sums)
        return joint[0], joint[1], joint[2] * ratios[joint[0]]

    def _get_group_sums(self, key: tuple[int, int]) -> tuple[Floats, float, float]:
        if not key[1]:
            return super()._get_group_sums(key)
        groups, moments = self._get_parts(key[1]).groups, self._sums.groups[key]
        sums = self.convert_sums(self._sums.parts[key[1]])
        sums = np.array([sum_by_group(groups, row) for row in sums])[_OWN_ROWS]
        # The noise was measured with the weights of `FactorNoiseQuery`.
        measured, actual = (
            sum_ordered(np.square(row)) for row in (self.convert_sums(moments.sums), sums[0])
        )
        excess = (actual - measured) * self._test_sums[queries.SQUARES]
        return sums, moments.cell_squares * (actual / measured), moments.noise_squares + excess

    def _sum_record_squares(self, key: tuple[int, int], other: tuple[int, int]) -> float:
        other, key = sorted((key, other))
        weights = self.convert_sums(self._sums.parts[key[1]][queries.WEIGHT])
        if other[1]:  # A part's weight is split among its records by their test counts.
            parts, factor = self._get_parts(key[1]).record_parts, self.get_factor(other)
            sizes = np.maximum(1.0, factor.records.test_counts)
            weights = sizes * (weights / sum_by_group(parts, sizes))[parts]
            weights = sum_by_group(self.get_factor(key).split_groups(factor).record_parts, weights)
        return sum_ordered(np.square(weights))
