"""Fits samples of tests: their mean, and the variance due to tests, clusters and each factor.

A square is a squared margin: a variance times its squared critical value. Variances and squares are
in multiples of the square of a fit's `unit`, so that none underflows.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from forkline.pooling.arrays import Array
from forkline.pooling.method.arithmetic import (
    compute_chi_squared_ratio,
    compute_critical_value,
    normalize_weights,
    sum_by_group,
    sum_ordered,
)
from forkline.pooling.method.cluster_design import compute_cluster_design
from forkline.pooling.per_test import score_queries as queries
from forkline.pooling.per_test.copy_readings import (
    find_representatives,
    get_max_copy_counts,
    lacks_private_test,
    list_cell_readings,
)
from forkline.pooling.per_test.factors import Factor
from forkline.pooling.per_test.group_spread import compute_relevance, estimate_group_spread
from forkline.pooling.per_test.score_queries import Moments, MomentsQuery, Sample, Totals
from forkline.pooling.queries import Floats, Integers, Rounds, gather_rounds

_MIN_UNIT_EXPONENT = -1000  # the inverse of the unit must be finite
_WORKER_EFFECT_CONFIDENCE = 0.95


@dataclass(frozen=True)
class SampleSums:
    """The two rounds of one sample under one grouping."""

    totals: Totals
    query: MomentsQuery
    readings: list[Moments]  # of the copies; only the sums of the groups differ
    representatives: Integers  # of each group: the first one with identical cells

    @property
    def test_count(self) -> int:
        return self.totals.test_count

    def get_test_sum(self, index: int) -> float:
        """Return an element of `Moments.test_sums`."""
        is_weighted = index == queries.WORKER_WEIGHTED_SUM
        count = self.totals.worker_test_count if is_weighted else self.test_count
        return float(self.readings[0].test_sums[index] / queries.get_fixed_point_scale(count))


@dataclass(frozen=True)
class GroupEffects:
    """The groups of one factor. The arrays have an element for each group of its grouping."""

    weights: Floats  # in the mean; they sum to 1
    exposures: Floats  # the part of the mean that each group's effect moves; 0 for a later clone
    deviations: Floats  # from the mean, on the same tests
    noise_variances: Floats  # of the group's mean, without an effect
    cell_count: int  # without copies
    repeated_share: float  # of these cells: those that are not private
    replicate_count: int = 0  # groups with identical cells count once
    degrees_of_freedom: float = 0.0  # 0 if there are no replicates
    variance: float = 0.0  # of one group's mean
    noise_variance: float = 0.0  # the part of it that the tests explain


@dataclass(frozen=True)
class FactorTerm:
    """What a factor adds to the squared margin."""

    factor: Factor
    square: float
    worker_square: float  # the square if shards that disagree have effects of their own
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

    def scale_terms(self, ratio: float) -> tuple[FactorTerm, ...]:
        """Return `terms` with their squares multiplied by `ratio`."""
        return tuple(
            replace(term, square=term.square * ratio, worker_square=term.worker_square * ratio)
            for term in self.terms
        )

    def assume_worker_effects(self) -> "SampleFit":
        """Return the fit in which shards that disagree are replicates."""
        terms = (replace(term, square=term.worker_square) for term in self.terms)
        return replace(self, terms=tuple(terms))


def fit_samples(
    samples: Sequence[Sample], factors: Sequence[Factor], test_counts: Integers, confidence: float
) -> Rounds[list[SampleFit | None]]:
    """Fit samples of one metric, whose grouping is that of `factors[0]`. An empty one gives None.

    `test_counts` has the number of tests of each record.
    """
    rows: list[list[tuple[Factor, SampleSums]]] = [[] for _ in samples]

    def add_sums(factors: Sequence[Factor], indexes: Sequence[int]) -> Rounds[None]:
        for factor in factors:  # one at a time, so that a partition holds few tables
            tasks = (sum_sample(replace(samples[i], grouping=factor.grouping)) for i in indexes)
            for index, sums in zip(indexes, (yield from gather_rounds(tasks)), strict=True):
                rows[index] += [(factor, sums)] if sums else []

    yield from add_sums(factors, range(len(samples)))
    # Copies hide the subforks only if they leave some branch without a private test.
    if indexes := [
        i for i, row in enumerate(rows) if row and lacks_private_test(row[0][1].totals).any()
    ]:
        yield from add_sums(factors[0].list_subforks(), indexes)
    return [_fit_sums(row, test_counts, confidence) if row else None for row in rows]


def sum_sample(sample: Sample) -> Rounds[SampleSums | None]:
    """Ask for the sums of `sample`. Return None if it has no test."""
    totals: Totals
    [totals] = yield [queries.TotalsQuery(sample)]
    if not totals.test_count:
        return None
    spread = max(totals.highest - totals.lowest, totals.highest_cell - totals.lowest_cell)
    representatives = find_representatives(totals)
    multiplicities = np.bincount(representatives, totals.cell_counts > 0, len(representatives))
    copy_ranks = list_cell_readings(totals)
    query = MomentsQuery(
        sample=sample,
        mean=totals.compute_mean(),
        unit=math.ldexp(1.0, max(_MIN_UNIT_EXPONENT, math.frexp(spread)[1])),
        test_count=totals.test_count,
        worker_test_count=totals.worker_test_count,
        cell_counts=totals.cell_counts,
        multiplicities=multiplicities.astype(np.int64),
        max_copy_counts=get_max_copy_counts(totals, int(np.count_nonzero(multiplicities))),
        # What every test has in common is part of the estimand.
        cluster_hashes=totals.cluster_sizes.keys[: None if _count_clusters(totals) > 1 else 0],
        copy_ranks=copy_ranks[0],
    )
    readings = yield [replace(query, copy_ranks=ranks) for ranks in copy_ranks]
    return SampleSums(totals, query, readings, representatives)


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
    row: Sequence[tuple[Factor, SampleSums]], test_counts: Integers, confidence: float
) -> SampleFit:
    factors, sums = zip(*row, strict=True)
    fit = _fit_tests(sums[0], confidence)
    if sums[0].query.sample.attempt_count:
        return fit
    term, branches = _fit_factor(fit, factors[0], sums[0])
    terms = [term]
    if len(factors) == 1:
        return replace(fit, branches=branches, terms=tuple(terms))
    record_groups = factors[0].record_groups
    record_weights = branches.weights[record_groups] * test_counts
    record_weights /= np.bincount(record_groups, test_counts)[record_groups]
    for factor, factor_sums in zip(factors[1:], sums[1:], strict=True):
        exposures = sum_by_group(factor.record_groups, record_weights)
        if factor.kind == "context":
            exposures[factor.labels == 0] = 0
        is_inner = factor.kind == "subforks"
        terms.append(_fit_factor(fit, factor, factor_sums, None if is_inner else exposures)[0])
    return replace(fit, branches=branches, terms=_remove_overlaps(terms, record_weights))


def _fit_tests(sums: SampleSums, confidence: float) -> SampleFit:
    test_count = sums.test_count
    degrees_of_freedom = max(1.0, test_count - 1)
    variance = sums.get_test_sum(queries.SQUARES) / (test_count * degrees_of_freedom)
    square = compute_square(confidence, variance, degrees_of_freedom)
    if not len(sums.query.cluster_hashes):
        return SampleFit(sums, confidence, variance, square, square, degrees_of_freedom, 1.0)
    sizes = sums.totals.cluster_sizes.sums[:, 0].astype(np.float64)
    means = sums.readings[0].cluster_sums / queries.get_fixed_point_scale(test_count) / sizes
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


def estimate_effects(
    sums: SampleSums, moments: Moments, is_clone: Array | bool = False
) -> GroupEffects:
    """Compare each group with the others by the delete-one jackknife, in one reading."""
    query, test_count = sums.query, sums.test_count
    scales = queries.get_fixed_point_scale(query.cell_counts)
    shifts, squares, shared_weights = moments.group_sums[: queries.PRIVATE_COUNT] / scales
    private_counts, kept_counts = moments.group_sums[queries.PRIVATE_COUNT :]
    exposures = (shared_weights + private_counts) / test_count
    # A group that is mostly copies is no replicate, unless every group is.
    is_copy = is_clone | (private_counts == 0) & (query.cell_counts - kept_counts > shared_weights)
    if (exposures * ~is_copy).any():
        exposures[is_copy] = 0
        exposures /= min(1.0, sum_ordered(exposures))
    members, multiplicities = sums.representatives, np.maximum(1, query.multiplicities)
    deviations, noise_variances = np.zeros((2, len(exposures)))
    effects = GroupEffects(
        (normalize_weights(exposures) / multiplicities)[members],
        exposures,
        deviations,
        noise_variances,
        cell_count=(cell_count := int(kept_counts[query.multiplicities > 0].sum())),
        repeated_share=1 - int(private_counts.sum()) / cell_count,
    )
    active = np.flatnonzero((exposures > 0) & (private_counts < test_count))
    if len(active) < 2:
        return effects
    block_keys, blocks = moments.block_sums.keys, moments.block_sums.sums
    block_groups = block_keys // max(1, len(query.cluster_hashes))
    block_squares = np.square(blocks[:, 0] / scales[block_groups])
    block_squares /= np.maximum(1, test_count - blocks[:, 1])
    squares = squares / test_count + sum_by_group(block_groups, block_squares, len(exposures))
    shares = (shared_weights + private_counts)[active] / test_count
    remaining_counts = test_count - private_counts[active]
    leverages = (1 - shares) / (shares * remaining_counts)
    means = leverages * shifts[active]
    noises = np.square(leverages) * squares[active] * remaining_counts
    weights = normalize_weights(shares)
    spread = estimate_group_spread(weights, np.ones(len(active)), means, np.square(means))
    deviations[active], noise_variances[active] = means, noises / (1 - shares)
    return replace(
        effects,
        deviations=deviations[members],
        noise_variances=noise_variances[members],
        replicate_count=len(active),
        degrees_of_freedom=spread.degrees_of_freedom,
        variance=spread.variance,
        noise_variance=sum_ordered(spread.shares * noises / compute_cluster_design(weights)[0]),
    )


def _fit_factor(
    fit: SampleFit, factor: Factor, sums: SampleSums, exposures: Floats | None = None
) -> tuple[FactorTerm, GroupEffects]:
    """Return the largest term that any reading of the copies gives, and the effects in it."""
    readings = [estimate_effects(sums, moments) for moments in sums.readings]
    if not sums.query.copy_ranks.size:  # the cells do not show clones among tests that vary
        readings += [estimate_effects(sums, sums.readings[0], mask) for mask in factor.clone_masks]
    terms = [
        _build_term(fit, factor, item, item.exposures if exposures is None else exposures, sums)
        for item in readings
    ]
    index = max(range(len(terms)), key=lambda i: terms[i].worker_square)
    square, group_size = max(term.square for term in terms), max(term.group_size for term in terms)
    cell_count = min(term.cell_count for term in terms)
    term = FactorTerm(factor, square, terms[index].worker_square, group_size, cell_count)
    return term, readings[index]


def _build_term(
    fit: SampleFit, factor: Factor, effects: GroupEffects, exposures: Floats, sums: SampleSums
) -> FactorTerm:
    """Return the square of the groups' spread, less the part that `cluster_square` already has."""
    relevance, group_size = factor.relevance * factor.relevance, 1.0
    if not factor.is_flat and np.count_nonzero(effects.weights) > 1:
        weights = effects.weights if factor.kind in ("branches", "subforks") else exposures
        group_size = max(1.0, relevance * fit.sums.test_count * sum_ordered(np.square(weights)))
    term = FactorTerm(factor, 0.0, 0.0, group_size, effects.cell_count)
    if not effects.degrees_of_freedom:
        return term
    unit_ratio = sums.query.unit / fit.unit
    exposure = sum_ordered(np.square(exposures)) * unit_ratio * unit_ratio
    total = compute_square(fit.confidence, exposure * effects.variance, effects.degrees_of_freedom)
    degrees_of_freedom = max(effects.degrees_of_freedom, fit.cluster_degrees_of_freedom)
    noise = compute_square(fit.confidence, exposure * effects.noise_variance, degrees_of_freedom)
    square = relevance * max(0.0, total - min(noise, fit.cluster_square))
    # The effects of the other groups sum to minus a group's own, so their copies cancel a part.
    copied_share = (sum_ordered(effects.exposures) - 1) / (effects.replicate_count - 1)
    retained_share = 1 - min(0.5, copied_share)
    square /= retained_share * retained_share
    if factor.kind != "shards":
        return replace(term, square=square, worker_square=square)
    ratio = compute_chi_squared_ratio(_WORKER_EFFECT_CONFIDENCE, effects.degrees_of_freedom)
    if effects.variance <= ratio * effects.noise_variance:
        return term
    # Unequal tests cannot explain a disagreement on the same tests: fully from a half of them on.
    repeated = min(1.0, 4 * effects.repeated_share * effects.repeated_share)
    return replace(term, square=repeated * repeated * square, worker_square=square)


def _remove_overlaps(terms: Sequence[FactorTerm], record_weights: Floats) -> tuple[FactorTerm, ...]:
    """Reduce each square by the part that the effects of finer factors cause."""
    reduced: list[FactorTerm] = []
    for term in sorted(terms, key=lambda item: -len(item.factor.labels)):
        groups = term.factor.record_groups
        caused = math.fsum(
            finer.square * compute_overlap(finer.factor.record_groups, groups, record_weights)
            for finer in reduced
            if finer.square and term.worker_square
        )
        square, worker_square = (
            max(0.0, term.square - caused),
            max(0.0, term.worker_square - caused),
        )
        reduced.append(replace(term, square=square, worker_square=worker_square))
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
