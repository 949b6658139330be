"""Fits samples of tests: their mean, and the variance due to tests, clusters and each factor.

A square is a squared margin: a variance times its squared critical value. Variances and squares are
in multiples of the square of a fit's `unit`, so that none underflows.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from forkline.pooling.method.arithmetic import compute_critical_value, sum_by_group, sum_ordered
from forkline.pooling.method.cluster_design import compute_cluster_design
from forkline.pooling.per_test import score_queries as queries
from forkline.pooling.per_test.factors import Factor
from forkline.pooling.per_test.group_spread import compute_relevance, estimate_group_spread
from forkline.pooling.per_test.score_queries import Moments, MomentsQuery, Sample, Totals
from forkline.pooling.queries import Floats, Integers, Rounds, gather_rounds

_MIN_UNIT_EXPONENT = -1000  # the inverse of the unit must be finite
_MIN_CLONE_CELL_COUNT = 8


@dataclass(frozen=True)
class SampleSums:
    """The two rounds of one sample under one grouping."""

    totals: Totals
    query: MomentsQuery
    moments: Moments
    representatives: Integers  # of each group: the first one with identical cells

    @property
    def test_count(self) -> int:
        return self.totals.test_count

    def get_test_sum(self, index: int) -> float:
        """Return an element of `Moments.test_sums`."""
        is_weighted = index == queries.WORKER_WEIGHTED_SUM
        count = self.totals.worker_test_count if is_weighted else self.test_count
        return float(self.moments.test_sums[index] / queries.get_fixed_point_scale(count))


@dataclass(frozen=True)
class GroupEffects:
    """The groups of one factor. The arrays have an element for each group of its grouping."""

    weights: Floats  # in the mean; they sum to 1
    exposures: Floats  # the part of each weight that the group's effect moves
    deviations: Floats  # from the mean, on the same tests
    noise_variances: Floats  # of the group's mean, without an effect
    replicate_count: int = 0  # groups with identical cells count once
    degrees_of_freedom: float = 0.0  # 0 if there are no replicates
    variance: float = 0.0  # of one group's mean
    noise_variance: float = 0.0  # the part of it that the tests explain


@dataclass(frozen=True)
class FactorTerm:
    """What a factor adds to the squared margin."""

    factor: Factor
    square: float
    group_size: float = 1.0  # in tests, of a test's group; 1 if no group can hide a rare failure
    cell_count: int = 0


@dataclass(frozen=True)
class SampleFit:
    """The mean of a sample, and the parts of its squared margin at `confidence`."""

    sums: SampleSums
    confidence: float
    test_variance: float  # of the mean, if the tests are independent
    floor_square: float
    cluster_square: float  # at least `floor_square`
    cluster_degrees_of_freedom: float
    mean_cluster_size: float  # of a test's cluster
    branches: GroupEffects | None = None
    terms: tuple[FactorTerm, ...] = ()  # without double counting

    @property
    def mean(self) -> float:
        return self.sums.query.mean

    @property
    def unit(self) -> float:
        return self.sums.query.unit

    @property
    def evidence_square(self) -> float:
        """The square that is conditional on the observed branches."""
        squares = (term.square for term in self.terms if term.factor.kind == "context")
        return self.cluster_square + math.fsum(squares)

    @property
    def total_square(self) -> float:
        return self.cluster_square + math.fsum(term.square for term in self.terms)


def fit_samples(
    samples: Sequence[Sample], factors: Sequence[Factor], test_counts: Integers, confidence: float
) -> Rounds[list[SampleFit | None]]:
    """Fit samples of one metric, whose grouping is that of `factors[0]`. An empty one gives None.

    `test_counts` has the number of tests of each record.
    """
    sums_by_factor = []
    for factor in factors:  # one at a time, so that a partition holds few tables
        tasks = (sum_sample(replace(item, grouping=factor.grouping), factor) for item in samples)
        sums_by_factor.append((yield from gather_rounds(tasks)))
    fits: list[SampleFit | None] = []
    for row in zip(*sums_by_factor, strict=True):
        sums = [item for item in row if item]
        fits.append(_fit_sums(sums, factors, test_counts, confidence) if sums else None)
    return fits


def sum_sample(sample: Sample, factor: Factor) -> Rounds[SampleSums | None]:
    """Ask for the sums of `sample`. Return None if it has no test."""
    totals: Totals
    [totals] = yield [queries.TotalsQuery(sample)]
    if not totals.test_count:
        return None
    spread = max(totals.highest - totals.lowest, totals.highest_cell - totals.lowest_cell)
    representatives = _find_representatives(totals)
    multiplicities = np.bincount(representatives, totals.cell_counts > 0, len(representatives))
    query = MomentsQuery(
        sample=sample,
        mean=totals.compute_mean(),
        unit=math.ldexp(1.0, max(_MIN_UNIT_EXPONENT, math.frexp(spread)[1])),
        test_count=totals.test_count,
        worker_test_count=totals.worker_test_count,
        cell_counts=totals.cell_counts,
        multiplicities=multiplicities.astype(np.int64),
        # What every test has in common is part of the estimand.
        cluster_hashes=totals.cluster_sizes.keys[: None if _count_clusters(totals) > 1 else 0],
        shifts_private_tests=factor.kind != "shards",
    )
    [moments] = yield [query]
    return SampleSums(totals, query, moments, representatives)


def _find_representatives(totals: Totals) -> Integers:
    """Return the first clone of each group. Groups with a few of the tests tie by chance."""
    is_small = totals.cell_counts < min(_MIN_CLONE_CELL_COUNT, totals.test_count / 2)
    hashes = np.where(is_small, np.arange(len(is_small)), totals.cell_hashes)
    order = np.argsort(hashes)
    is_start = np.diff(hashes[order], prepend=~hashes[order[:1]]) != 0
    representatives = np.arange(len(hashes))
    if not is_start.all():
        firsts = np.minimum.reduceat(order, np.flatnonzero(is_start))
        representatives[order] = firsts[np.cumsum(is_start) - 1]
    return representatives


def count_unclustered_tests(totals: Totals) -> int:
    """Return the number of tests without the `cluster_by` tag."""
    return totals.test_count - int(totals.cluster_sizes.sums.sum())


def _count_clusters(totals: Totals) -> int:
    return len(totals.cluster_sizes.keys) + count_unclustered_tests(totals)


def compute_square(confidence: float, variance: float, degrees_of_freedom: float) -> float:
    """Return the squared margin of Student's t."""
    critical_value = compute_critical_value(confidence, degrees_of_freedom)
    return critical_value * critical_value * variance


def _fit_sums(
    sums: Sequence[SampleSums], factors: Sequence[Factor], test_counts: Integers, confidence: float
) -> SampleFit:
    fit = _fit_tests(sums[0], confidence)
    if sums[0].query.sample.attempt_count:
        return fit
    branches = estimate_effects(sums[0], factors[0])
    terms = [_build_term(fit, factors[0], branches, branches.exposures)]
    if len(factors) == 1:
        return replace(fit, branches=branches, terms=tuple(terms))
    record_groups = factors[0].record_groups
    record_weights = branches.weights[record_groups] * test_counts
    record_weights /= np.bincount(record_groups, test_counts)[record_groups]
    for factor, factor_sums in zip(factors[1:], sums[1:], strict=True):
        exposures = sum_by_group(factor.record_groups, record_weights)
        if factor.kind == "context":
            exposures[factor.labels == 0] = 0
        effects, ratio = estimate_effects(factor_sums, factor), factor_sums.query.unit / fit.unit
        terms.append(_build_term(fit, factor, effects, exposures, ratio))
    return replace(fit, branches=branches, terms=_remove_overlaps(terms, record_weights))


def _fit_tests(sums: SampleSums, confidence: float) -> SampleFit:
    test_count = sums.test_count
    degrees_of_freedom = max(1.0, test_count - 1)
    variance = sums.get_test_sum(queries.SQUARES) / (test_count * degrees_of_freedom)
    square = compute_square(confidence, variance, degrees_of_freedom)
    if not len(sums.query.cluster_hashes):
        return SampleFit(sums, confidence, variance, square, square, degrees_of_freedom, 1.0)
    sizes = sums.totals.cluster_sizes.sums[:, 0].astype(np.float64)
    means = sums.moments.cluster_sums / queries.get_fixed_point_scale(test_count) / sizes
    rows = np.array([sizes / test_count, np.ones(len(sizes)), means, np.square(means)])
    if count := count_unclustered_tests(sums.totals):  # each is a cluster of its own
        total, squares = map(
            sums.get_test_sum, (queries.UNCLUSTERED_SUM, queries.UNCLUSTERED_SQUARES)
        )
        rows = np.column_stack([rows, [1 / test_count, count, total / count, squares / count]])
    spread, weight_squares = estimate_group_spread(*rows), sum_ordered(rows[1] * np.square(rows[0]))
    degrees_of_freedom = spread.degrees_of_freedom
    cluster_square = compute_square(
        confidence, spread.variance * weight_squares, degrees_of_freedom
    )
    relevance = compute_relevance(float(rows[0].max()), _count_clusters(sums.totals))
    cluster_square = square + relevance * relevance * max(0.0, cluster_square - square)
    mean_size = 1 + relevance * relevance * (test_count * weight_squares - 1)
    return SampleFit(
        sums, confidence, variance, square, cluster_square, degrees_of_freedom, mean_size
    )


def estimate_effects(sums: SampleSums, factor: Factor) -> GroupEffects:
    """Compare each group with the others by the delete-one jackknife."""
    query, test_count = sums.query, sums.test_count
    scales = queries.get_fixed_point_scale(query.cell_counts)
    shifts, squares, shared_weights = sums.moments.group_sums[: queries.PRIVATE_COUNT] / scales
    private_counts = sums.moments.group_sums[queries.PRIVATE_COUNT]
    weights = exposures = (shared_weights + private_counts) / test_count
    block_keys, blocks = sums.moments.block_sums.keys, sums.moments.block_sums.sums
    block_groups, block_private_counts = (
        block_keys // max(1, len(query.cluster_hashes)),
        blocks[:, 1],
    )
    if factor.kind == "shards":
        # Shards are replicates as far as they repeat each other's tests: fully from a half on.
        repeated = np.minimum(1, 2 - 2 * private_counts / np.maximum(1, query.cell_counts))
        exposures = np.maximum(shared_weights / test_count, weights * np.square(repeated))
        test_count -= int(private_counts.sum())
        private_counts, block_private_counts = 0 * private_counts, 0 * block_private_counts
    deviations, noise_variances = np.zeros((2, len(weights)))
    active = np.flatnonzero(shared_weights + private_counts)
    members, multiplicities = sums.representatives, np.maximum(1, query.multiplicities)
    effects = GroupEffects(
        (weights / multiplicities)[members], exposures, deviations, noise_variances
    )
    if len(active) < 2:
        return effects
    block_squares = np.square(blocks[:, 0] / scales[block_groups]) / (
        test_count - block_private_counts
    )
    squares = (squares / test_count + sum_by_group(block_groups, block_squares, len(weights)))[
        active
    ]
    weights = (shared_weights + private_counts)[active] / test_count
    remaining_counts = test_count - private_counts[active]
    leverages = (1 - weights) / (weights * remaining_counts)
    means, noises = leverages * shifts[active], np.square(leverages) * squares * remaining_counts
    ones = np.ones(len(active))
    spread = estimate_group_spread(weights, ones, means, np.square(means))
    deviations[active], noise_variances[active] = means, noises / (1 - weights)
    return replace(
        effects,
        deviations=deviations[members],
        noise_variances=noise_variances[members],
        replicate_count=len(active),
        degrees_of_freedom=spread.degrees_of_freedom,
        variance=spread.variance,
        noise_variance=sum_ordered(spread.shares * noises / compute_cluster_design(weights)[0]),
    )


def _build_term(
    fit: SampleFit, factor: Factor, effects: GroupEffects, exposures: Floats, unit_ratio: float = 1
) -> FactorTerm:
    """Return the square of the groups' spread, less the part that `cluster_square` already has."""
    relevance, group_size = factor.relevance * factor.relevance, 1.0
    if not factor.is_flat and np.count_nonzero(effects.weights) > 1:
        weights = effects.weights if factor.kind == "branches" else exposures
        group_size = max(1.0, relevance * fit.sums.test_count * sum_ordered(np.square(weights)))
    term = FactorTerm(factor, 0.0, group_size, int(fit.sums.totals.cell_counts.sum()))
    if not effects.degrees_of_freedom:
        return term
    exposure = sum_ordered(np.square(exposures)) * unit_ratio * unit_ratio
    total = compute_square(fit.confidence, exposure * effects.variance, effects.degrees_of_freedom)
    degrees_of_freedom = max(effects.degrees_of_freedom, fit.cluster_degrees_of_freedom)
    noise = compute_square(fit.confidence, exposure * effects.noise_variance, degrees_of_freedom)
    excess = max(0.0, total - min(noise, fit.cluster_square))
    return replace(term, square=relevance * excess)


def _remove_overlaps(terms: Sequence[FactorTerm], record_weights: Floats) -> tuple[FactorTerm, ...]:
    """Reduce each square by the part that the effects of finer factors cause."""
    reduced: list[FactorTerm] = []
    for term in sorted(terms, key=lambda item: -len(item.factor.labels)):
        groups = term.factor.record_groups
        caused = math.fsum(
            finer.square * compute_overlap(finer.factor.record_groups, groups, record_weights)
            for finer in reduced
            if finer.square and term.square
        )
        reduced.append(replace(term, square=max(0.0, term.square - caused)))
    return tuple(reduced)


def compute_overlap(groups: Integers, other_groups: Integers, weights: Floats) -> float:
    """Return the fraction of the variance due to `groups` that shows as spread of `other_groups`.

    It is 1 if each group lies within one of `other_groups`, and 0 if the two are evenly crossed.
    """
    stride = int(other_groups.max()) + 1
    pairs, pair_indexes = np.unique(groups * stride + other_groups, return_inverse=True)
    total, joint = sum_ordered(weights), sum_by_group(pair_indexes, weights)
    first, second = sum_by_group(groups, weights), sum_by_group(other_groups, weights) / total
    first_squares, second_squares = sum_ordered(np.square(first)), sum_ordered(np.square(second))
    if second_squares >= 1:
        return 0.0
    expected = first[pairs // stride] * second[pairs % stride]
    contrast = sum_ordered(joint * (joint - 2 * expected)) + first_squares * second_squares
    return min(1.0, max(0.0, contrast / (first_squares * (1 - second_squares))))
