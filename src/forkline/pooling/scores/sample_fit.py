"""Fits samples of tests: their mean, and the variance due to tests, clusters and each factor.

A square is a squared margin: a variance times its squared critical value. Variances and squares are
in multiples of the square of a fit's `unit`, so that none underflows.
"""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace
from itertools import combinations, pairwise
from typing import Any

import numpy as np

from forkline.pooling.index.cell_access import EQUALITY_TOLERANCE
from forkline.pooling.numerics.arithmetic import (
    compute_critical_value,
    normalize_weights,
    sum_by_group,
    sum_ordered,
)
from forkline.pooling.numerics.bounded_interval import EffectSize
from forkline.pooling.numerics.cluster_design import compute_cluster_design
from forkline.pooling.queries import Floats, Integers, Rounds, gather_rounds
from forkline.pooling.scores import moment_queries
from forkline.pooling.scores import score_queries as queries
from forkline.pooling.scores.factors import Factor
from forkline.pooling.scores.fork_sizes import (
    WEAK_TREND_CONFIDENCE,
    fit_forked_branches,
    fit_siblings,
    has_many_uneven_sizes,
)
from forkline.pooling.scores.group_spread import compute_relevance, estimate_group_spread
from forkline.pooling.scores.moment_queries import MomentsQuery, ScoreMoments, Totals
from forkline.pooling.scores.score_queries import Sample

_MIN_UNIT = 2.0**-1000  # its inverse must be finite
_TIE_RATIO = 1 + 1e-9  # values within this ratio may differ by rounding only
# More groups than this that have one score on a test have reproduced it, and not copied it.
_MAX_COPY_COUNT = 3
# A false finding that sizes predict scores costs little width, but its warning stops a gate.
_SIZE_WIDENING_CONFIDENCE, _SIZE_WARNING_CONFIDENCE = 0.9, 0.999
# The answers of a round, which have 24 bytes for each cluster of each group.
_ROUND_BYTES_PER_RECORD, _MIN_ROUND_BYTES, _MAX_ROUND_BYTES = 128, 2**22, 2**28


@dataclass(frozen=True)
class SampleSums:
    """The two rounds of one sample under one grouping."""

    totals: Totals
    query: MomentsQuery
    moments: ScoreMoments  # without `block_sums`
    unit: float  # of `get_test_sum`; a power of two, at least `query.unit`
    block_squares: Floats  # of each group: the squared shifts of its clusters

    @property
    def test_count(self) -> int:
        return self.totals.test_count

    def get_test_sum(self, index: int) -> float:
        """Return an element of `ScoreMoments.test_sums`."""
        is_weighted = index == moment_queries.WORKER_WEIGHTED_SUM
        count = self.totals.worker_test_count if is_weighted else self.test_count
        total = float(self.moments.test_sums[index] / queries.get_fixed_point_scale(count))
        return total * math.prod(
            [self.query.unit / self.unit] * moment_queries.TEST_SUM_POWERS[index]
        )


@dataclass(frozen=True)
class GroupEffects:
    """The groups of one factor. The arrays have an element for each group of its grouping."""

    factor: Factor
    sums: SampleSums
    exposures: Floats  # the part of the mean that each group's effect may move
    deviations: Floats  # from the mean, on the same tests
    noise_variances: Floats  # of the group's mean, without an effect
    replicate_count: int = 0
    degrees_of_freedom: float = 0.0  # 0 if there are no replicates
    variance: float = 0.0  # of one group's mean
    noise_variance: float = 0.0  # the part of it that the tests explain

    @property
    def weights(self) -> Floats:
        return normalize_weights(self.exposures)


@dataclass(frozen=True)
class FactorTerm:
    """What a factor adds to the squared margin."""

    effects: GroupEffects
    square: float
    group_size: float = 1.0  # in tests, of a test's group; 1 if no group can hide a rare failure
    effect_size: EffectSize = field(default_factory=EffectSize)

    @property
    def factor(self) -> Factor:
        return self.effects.factor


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
    terms: tuple[FactorTerm, ...] = ()  # the branches' first, and without double counting
    # The distances from `mean` to the lowest and the highest other estimate that must be covered.
    shift_below: float = 0.0
    shift_above: float = 0.0
    has_informative_sizes: bool = False  # of forks, at some depth
    # Of a difference: the fewest tests that the lower and the upper pseudo-score stand for.
    min_pseudo_weights: tuple[float, float] = (1.0, 1.0)
    undeclared_cluster_tag: str | None = None  # see `cover_clusters`
    readings: tuple["SampleFit", ...] = ()  # the fits without copies, each with its own skewness
    cluster_effects: tuple[EffectSize, ...] = ()

    @property
    def mean(self) -> float:
        return self.sums.query.mean

    @property
    def unit(self) -> float:
        return self.sums.unit

    @property
    def branches(self) -> GroupEffects:
        return self.terms[0].effects

    @property
    def evidence_square(self) -> float:
        """The square that is conditional on the observed branches."""
        squares = (term.square for term in self.terms if term.factor.kind == "context")
        return self.cluster_square + math.fsum(squares)

    @property
    def total_square(self) -> float:
        return sum((term.square for term in self.terms), self.cluster_square)

    def scale_terms(self, ratio: float) -> tuple[FactorTerm, ...]:
        """Return `terms` with their squares multiplied by `ratio`."""
        return tuple(replace(term, square=term.square * ratio) for term in self.terms)

    def convert_unit(self, unit: float) -> "SampleFit":
        """Return this fit in `unit`, a power of two that is no smaller, so nothing overflows."""
        ratio = (self.unit / unit) * (self.unit / unit)
        return replace(
            self,
            sums=replace(self.sums, unit=unit),
            test_variance=self.test_variance * ratio,
            floor_square=self.floor_square * ratio,
            cluster_square=self.cluster_square * ratio,
            terms=self.scale_terms(ratio),
        )


def compute_unit(lowest: float, highest: float) -> float:
    """Return a power of two above the distance of any two means of values in a range."""
    spread = highest - lowest + EQUALITY_TOLERANCE * max(-lowest, highest)
    return math.ldexp(1.0, math.frexp(max(_MIN_UNIT, spread))[1])


def fit_samples(
    samples: Sequence[Sample], factors: Sequence[Factor], confidence: float
) -> Rounds[list[SampleFit | None]]:
    """Fit samples of one metric, weighted by `factors[0]`. An empty one gives None."""
    columns, branches = list[Any](), factors[0].grouping
    samples = [replace(item, branches=branches) if item.sharing else item for item in samples]
    has_further_terms = any(factor.kind != "lineages" for factor in factors[1:])

    def weigh_records(sample: Sample) -> Rounds[Integers]:
        """Return what each record weighs within its branch."""
        is_subset = sample.where or sample.slice_tags or sample.sharing or sample.other_grouping
        if has_further_terms or (is_subset and len(factors) > 1):
            return (yield from sum_record_shares(sample, factors[0]))
        return factors[0].records.test_counts

    for factor in factors:  # one at a time, so that a partition holds few tables
        sums = (sum_sample(sample, factor) for sample in samples)
        tasks: list[Rounds[Any]] = [gather_rounds(sums, _limit_round_bytes(factor))]
        if not columns:
            tasks.insert(0, gather_rounds(map(weigh_records, samples)))
        columns += yield from gather_rounds(tasks)
    rows: Iterable[Any] = zip(*columns, strict=True)
    return [row[0] and _fit_sums(row, factors, shares, confidence) for shares, *row in rows]


def sum_record_shares(sample: Sample, branches: Factor) -> Rounds[Integers]:
    """Return the answer to `RecordSharesQuery` for the records of `branches`."""
    [shares] = yield [moment_queries.RecordSharesQuery(sample.regroup(branches.grouping))]
    return np.asarray(shares[branches.records.positions])


def apply_readings(fit: SampleFit | None, *readings: SampleFit | None) -> SampleFit | None:
    """Replace the terms of `fit`, so that its margin reaches as far as that of every reading."""
    if not fit or not (fits := [item for item in readings if item]):
        return fit
    # The run itself is a reading too, unless it has ties and another reading explains them all.
    is_explained = any(sum_ordered(item.branches.exposures) < 1 + 1e-9 for item in fits)
    if fit.branches.factor.records.max_copy_counts is None or not is_explained:
        fits.append(fit)
    return replace(
        _reach_margins(fit, fits, [abs(item.mean - fit.mean) for item in fits]),
        shift_below=max(item.shift_below for item in fits),
        shift_above=max(item.shift_above for item in fits),
        readings=tuple(filter(None, readings)),
    )


def cover_alternatives(fit: SampleFit | None, *others: SampleFit | None) -> SampleFit | None:
    """Give `fit` the widest margin of all, around each of their means."""
    if not fit or not others:
        return fit
    fits = [fit, *filter(None, others)]
    return replace(
        _reach_margins(fit, fits, [0.0] * len(fits)),
        shift_below=max(fit.mean - item.mean + item.shift_below for item in fits),
        shift_above=max(item.mean - fit.mean + item.shift_above for item in fits),
        readings=tuple(reading for item in fits for reading in item.readings),
    )


def _reach_margins(fit: SampleFit, fits: list[SampleFit], distances: list[float]) -> SampleFit:
    """Replace the terms of `fit` by those of the largest margin plus distance among `fits`."""
    unit = max(compute_unit(0, max(distances)), fit.unit, *(item.unit for item in fits))
    fits = [item.convert_unit(unit) for item in fits]
    margins = [
        math.sqrt(item.total_square) + distance / unit
        for item, distance in zip(fits, distances, strict=True)
    ]
    margin = max(margins)
    tied = [item for item, own in zip(fits, margins, strict=True) if own * _TIE_RATIO >= margin]
    # A comparison subtracts a part of the branches' square, so the smallest one is the widest.
    min_square = min(item.terms[0].square for item in tied)
    widest = next(item for item in tied if item.terms[0].square <= min_square * _TIE_RATIO)
    fit = replace(fit.convert_unit(unit), terms=widest.terms)
    rest = max(0.0, margin * margin - fit.total_square)
    # The groups of any reading may hide a rare failure.
    others = (term for item in fits if item is not widest for term in item.scale_terms(0))
    return replace(fit, terms=(*fit.terms, FactorTerm(fit.branches, rest), *others))


def sum_sample(sample: Sample, factor: Factor) -> Rounds[SampleSums | None]:
    """Ask for the sums of `sample` by the groups of `factor`. Return None if it has no test."""
    sample, records = sample.regroup(factor.grouping), factor.records
    totals: Totals
    [totals] = yield [moment_queries.TotalsQuery(sample)]
    if not totals.test_count:
        return None
    cell_unit = compute_unit(totals.lowest_cell, totals.highest_cell)
    max_copy_counts = np.ones(len(factor.labels), np.int8)
    if records.max_copy_counts is not None:
        # A score that most of the groups have moves all of them alike, so it shows no effect.
        limit = min(_MAX_COPY_COUNT, (int(np.count_nonzero(totals.cell_counts)) + 1) // 2)
        counts = np.minimum(records.max_copy_counts[records.positions], limit).astype(np.int8)
        np.maximum.at(max_copy_counts, factor.record_groups, counts)
    query = MomentsQuery(
        sample=sample,
        mean=totals.compute_mean(),
        unit=max(cell_unit, compute_unit(totals.lowest, totals.highest)),
        test_count=totals.test_count,
        worker_test_count=totals.worker_test_count,
        cell_counts=totals.cell_counts,
        max_copy_counts=max_copy_counts,
        # What every test has in common is part of the estimand.
        cluster_hashes=totals.cluster_sizes.keys[: None if _count_clusters(totals) > 1 else 0],
    )
    pages = []
    for page in _split_groups(query, _limit_round_bytes(factor)):
        pages.append(_square_blocks(page, *(yield [page])))
    moments, block_squares = zip(*pages, strict=True)
    merged = replace(moments[0], group_sums=np.hstack([item.group_sums for item in moments]))
    return SampleSums(totals, query, merged, query.unit, np.concatenate(block_squares))


def _limit_round_bytes(factor: Factor) -> int:
    size_bytes = _ROUND_BYTES_PER_RECORD * len(factor.record_groups)
    return min(max(size_bytes, _MIN_ROUND_BYTES), _MAX_ROUND_BYTES)


def _split_groups(query: MomentsQuery, max_answer_bytes: int) -> list[MomentsQuery]:
    """Return `query` for consecutive groups with answers of about `max_answer_bytes`."""
    page_indexes = np.cumsum(query.bound_group_bytes()) // max_answer_bytes
    bounds = [0, *(np.flatnonzero(np.diff(page_indexes)) + 1).tolist(), len(page_indexes)]
    return [
        replace(
            query,
            first_group=start,
            cell_counts=query.cell_counts[start:end],
            max_copy_counts=query.max_copy_counts[start:end],
        )
        for start, end in pairwise(bounds)
    ]


def _square_blocks(query: MomentsQuery, moments: ScoreMoments) -> tuple[ScoreMoments, Floats]:
    """Return `moments` without `block_sums`, and the `block_squares` that replace them."""
    keys, blocks = moments.block_sums.keys, moments.block_sums.sums
    groups = keys // max(1, len(query.cluster_hashes))
    squares = np.square(blocks[:, 0] / queries.get_fixed_point_scale(query.cell_counts)[groups])
    squares /= np.maximum(1, query.test_count - blocks[:, 1])
    return (
        replace(moments, block_sums=queries.KeyedSums(keys[:0].copy(), blocks[:0].copy())),
        sum_by_group(groups, squares, len(query.cell_counts)),
    )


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
    sums: Sequence[SampleSums],
    factors: Sequence[Factor],
    record_shares: Integers,
    confidence: float,
) -> SampleFit:
    fit = _fit_tests(sums[0], confidence).convert_unit(max(item.unit for item in sums))
    if sums[0].query.sample.attempt_count:
        return fit
    branches, *others = map(estimate_effects, sums, factors)
    terms = [_build_term(fit, branches, branches.exposures)]
    if not others:
        return replace(fit, terms=tuple(terms))
    record_groups = factors[0].record_groups
    record_weights = branches.weights[record_groups] * record_shares
    record_weights /= np.maximum(1, np.bincount(record_groups, record_shares))[record_groups]
    for effects in others:
        exposures = sum_by_group(effects.factor.record_groups, record_weights)
        if effects.factor.kind != "lineages":
            exposures[effects.factor.labels == 0] = 0
            terms.append(_build_term(fit, effects, exposures))
    fit = replace(fit, terms=_remove_overlaps(terms, record_weights))
    return _cover_equal_weights(fit, effects, exposures) if factors[-1].kind == "lineages" else fit


def _cover_equal_weights(fit: SampleFit, lineages: GroupEffects, weights: Floats) -> SampleFit:
    """Cover the estimate with equal weights for the branches and for sibling forks within them.

    If sizes predict scores, also cover the one with equal weights at every depth of the tree.
    """
    factor, unit = lineages.factor, lineages.sums.unit
    groups = np.flatnonzero(weights * lineages.exposures)
    parents, margin = factor.records.columns.node_parents, math.sqrt(fit.total_square) * fit.unit
    columns = factor.labels[groups], weights[groups], lineages.deviations[groups]
    estimates = [(0.0, margin)]  # the shift and the margin of each
    predictive_fits = []
    if factor.is_flat:  # The groups are workers, and the other fits are of their lineages.
        workers, is_queue = fit_siblings(parents, *columns), has_many_uneven_sizes(columns[1])
        confidence = WEAK_TREND_CONFIDENCE if is_queue else _SIZE_WIDENING_CONFIDENCE
        # Without weights, the noise of one small worker would pass the test.
        if workers.is_size_predictive(confidence, is_weighted=True):
            predictive_fits.append(workers)
        nodes, indexes = np.unique(parents[columns[0]], return_inverse=True)
        totals = sum_by_group(indexes, columns[1])
        columns = nodes, totals, sum_by_group(indexes, columns[1] * columns[2]) / totals
    if (siblings := fit_siblings(parents, *columns)).is_size_predictive(_SIZE_WIDENING_CONFIDENCE):
        predictive_fits.append(siblings)
    if forks := fit_forked_branches(parents, fit.branches.factor.labels, *columns):
        variance = forks.variance * (unit / fit.unit) * (unit / fit.unit)
        square = compute_square(fit.confidence, variance, forks.degrees_of_freedom)
        # This replaces the square of the branches' spread under their own weights.
        square -= forks.share * max(_compute_squares(fit, fit.branches, fit.branches.exposures))
        square = max(fit.evidence_square, fit.total_square + square)
        estimates.append((forks.shift * unit, math.sqrt(square) * fit.unit))
    for item in predictive_fits:
        square = compute_square(fit.confidence, item.variance, item.degrees_of_freedom)
        estimates.append((item.shift * unit, max(margin, math.sqrt(square) * unit)))
    is_certain = siblings.is_size_predictive(_SIZE_WARNING_CONFIDENCE)
    is_certain &= siblings.is_size_predictive(_SIZE_WARNING_CONFIDENCE, is_weighted=True)
    return replace(
        fit,
        shift_below=max(own_margin - margin - shift for shift, own_margin in estimates),
        shift_above=max(own_margin - margin + shift for shift, own_margin in estimates),
        has_informative_sizes=is_certain and 4 * abs(siblings.shift) * unit > margin,
    )


def _fit_tests(sums: SampleSums, confidence: float) -> SampleFit:
    test_count = sums.test_count
    degrees_of_freedom = max(1.0, test_count - 1)
    variance = sums.get_test_sum(moment_queries.SQUARES) / (test_count * degrees_of_freedom)
    square = compute_square(confidence, variance, degrees_of_freedom)
    if not len(sums.query.cluster_hashes):
        return SampleFit(sums, confidence, variance, square, square, degrees_of_freedom, 1.0)
    sizes = sums.totals.cluster_sizes.sums[:, 0].astype(np.float64)
    means = sums.moments.cluster_sums / queries.get_fixed_point_scale(test_count) / sizes
    rows = np.array([sizes / test_count, np.ones(len(sizes)), means, np.square(means)])
    if count := count_unclustered_tests(sums.totals):  # each is a cluster of its own
        total, squares = map(
            sums.get_test_sum, (moment_queries.UNCLUSTERED_SUM, moment_queries.UNCLUSTERED_SQUARES)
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
    fit = SampleFit(
        sums, confidence, variance, square, cluster_square, degrees_of_freedom, mean_size
    )
    excess = relevance * relevance * (spread.variance * weight_squares - variance)
    return replace(fit, cluster_effects=(_build_effect_size(fit, excess, degrees_of_freedom),))


def _build_effect_size(fit: SampleFit, variance: float, degrees_of_freedom: float) -> EffectSize:
    """Return the size of effects that add `variance` to that of independent tests."""
    ratio = variance / (fit.test_variance or variance) if variance > 0 else 0.0
    return EffectSize(ratio, degrees_of_freedom)


def estimate_effects(sums: SampleSums, factor: Factor) -> GroupEffects:
    """Compare each group with the others by the delete-one jackknife."""
    query, moments, test_count = sums.query, sums.moments, sums.test_count
    scales = queries.get_fixed_point_scale(query.cell_counts)
    shifts, squares, shared_weights = moments.group_sums[: moment_queries.PRIVATE_COUNT] / scales
    private_counts = moments.group_sums[moment_queries.PRIVATE_COUNT]
    exposures = (shared_weights + private_counts) / test_count
    deviations, noise_variances = np.zeros((2, len(exposures)))
    effects = GroupEffects(factor, sums, exposures, deviations, noise_variances)
    active = np.flatnonzero((exposures > 0) & (private_counts < test_count))
    if factor.kind == "fork" and np.count_nonzero(factor.labels[active]) > 1:
        active = active[factor.labels[active] > 0]  # without the records outside the forks
    if len(active) < 2:
        return effects
    squares = squares / test_count + sums.block_squares
    shares, remaining_counts = exposures[active], test_count - private_counts[active]
    leverages = (1 - shares) / (shares * remaining_counts)
    means = leverages * shifts[active]
    noises = np.square(leverages) * squares[active] * remaining_counts
    weights = normalize_weights(shares)
    spread = estimate_group_spread(weights, np.ones(len(active)), means, np.square(means))
    deviations[active], noise_variances[active] = means, noises / (1 - shares)
    return replace(
        effects,
        replicate_count=len(active),
        degrees_of_freedom=spread.degrees_of_freedom,
        variance=spread.variance,
        noise_variance=sum_ordered(spread.shares * noises / compute_cluster_design(weights)[0]),
    )


def _build_term(fit: SampleFit, effects: GroupEffects, exposures: Floats) -> FactorTerm:
    """Return the square of the groups' spread, less the part that `cluster_square` already has."""
    factor, group_size = effects.factor, 1.0
    relevance = factor.relevance * factor.relevance
    if np.count_nonzero(effects.exposures) > 1:
        weights = effects.weights if factor.kind in ("branches", "workers") else exposures
        group_size = max(1.0, relevance * fit.sums.test_count * sum_ordered(np.square(weights)))
    term = FactorTerm(effects, 0.0, group_size)
    if not effects.degrees_of_freedom:
        return term
    total, explained = _compute_squares(fit, effects, exposures)
    square = relevance * max(0.0, total - explained)
    # The effects of the other groups sum to minus a group's own, so their copies cancel a part.
    copied_share = (sum_ordered(effects.exposures) - 1) / (effects.replicate_count - 1)
    retained_share = 1 - min(0.5, copied_share)
    unit_ratio = effects.sums.query.unit / fit.unit
    variance = sum_ordered(np.square(exposures)) * (effects.variance - effects.noise_variance)
    variance *= relevance * unit_ratio * unit_ratio
    size = _build_effect_size(fit, variance, effects.degrees_of_freedom)
    return replace(term, square=square / (retained_share * retained_share), effect_size=size)


def _compute_squares(
    fit: SampleFit, effects: GroupEffects, exposures: Floats
) -> tuple[float, float]:
    """Return the square of the groups' spread, and the part of `cluster_square` that it has."""
    if not effects.degrees_of_freedom:
        return 0.0, 0.0
    unit_ratio = effects.sums.query.unit / fit.unit
    exposure = sum_ordered(np.square(exposures)) * unit_ratio * unit_ratio
    total = compute_square(fit.confidence, exposure * effects.variance, effects.degrees_of_freedom)
    degrees_of_freedom = max(effects.degrees_of_freedom, fit.cluster_degrees_of_freedom)
    noise = compute_square(fit.confidence, exposure * effects.noise_variance, degrees_of_freedom)
    return total, min(noise, fit.cluster_square)


def _remove_overlaps(terms: list[FactorTerm], record_weights: Floats) -> tuple[FactorTerm, ...]:
    """Reduce each square by the part that the effects of finer factors cause."""
    order = sorted(range(len(terms)), key=lambda index: -len(terms[index].factor.labels))
    for finer, coarser in combinations(order, 2):
        first, second = terms[finer], terms[coarser]
        if first.square and second.square:
            groups = first.factor.record_groups, second.factor.record_groups
            caused = first.square * compute_overlap(*groups, record_weights)
            terms[coarser] = replace(second, square=max(0.0, second.square - caused))
    return tuple(terms)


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
