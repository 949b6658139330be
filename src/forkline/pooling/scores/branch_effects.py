"""Compares each branch with the others on the same tests, for warnings and explanations.

No interval depends on these statistics.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from forkline.pooling.design.factors import Factor
from forkline.pooling.numerics.arithmetic import (
    compute_chi_squared_ratio,
    compute_critical_value,
    normalize_weights,
    sum_by_group,
    sum_ordered,
)
from forkline.pooling.numerics.arrays import Floats, Integers
from forkline.pooling.numerics.bounded_interval import has_outlying_rate
from forkline.pooling.numerics.group_spread import GROUP_ROW_COUNT, measure_spread
from forkline.pooling.numerics.key_groups import number_labels
from forkline.pooling.queries import moment_queries as queries
from forkline.pooling.queries.evidence_queries import Rounds
from forkline.pooling.queries.score_queries import Grouping
from forkline.pooling.scores.sample_sums import SampleSums, has_branch_term
from forkline.pooling.scores.score_fit import ScoreFit
from forkline.pooling.structure.branch_sizes import is_size_informative
from forkline.pooling.structure.fork_sizes import fit_siblings
from forkline.results import Branch, Interval

_MAX_BRANCH_COUNT = 100
_MAX_OUTLIER_COUNT = 10
_BRANCH_BOUND_CONFIDENCE = 0.8
_SIZE_WARNING_CONFIDENCE = 0.999  # a false warning stops a gate


@dataclass(frozen=True)
class BranchEffects:
    """The arrays have an element for each branch. Lengths are in the unit of the sums."""

    factor: Factor
    weights: Floats
    deviations: Floats  # from the mean, on the same tests
    noise_variances: Floats  # of the branch's mean, without an effect
    replicate_count: int = 0
    degrees_of_freedom: float = 0.0  # 0 if there are no replicates
    variance: float = 0.0  # of one branch's mean
    noise_variance: float = 0.0  # the part of it that the tests explain


@dataclass(frozen=True)
class BranchStatistics:
    """The fields of an `Explanation` that describe the branches."""

    branch_count: int
    heaviest: list[Branch]
    deviating: list[Branch]
    max_stddev: float | None


def estimate_branch_effects(sums: SampleSums) -> BranchEffects:
    """Compare each branch of the first run with the others by the delete-one jackknife."""
    cache: list[BranchEffects] = sums.branch_effects
    if not cache:
        cache.append(_apply_jackknife(sums))
    return cache[0]


def _apply_jackknife(sums: SampleSums) -> BranchEffects:
    total_weight, factor = float(sums.tests.sums[queries.TEST_WEIGHT]), sums.runs[0].factors[0]
    shares, _, _, shifts, squares, private_shares = sums.groups[0, 0].sums / total_weight
    deviations, noise_variances = np.zeros((2, len(shares)))
    effects = BranchEffects(factor, normalize_weights(shares), deviations, noise_variances)
    if len(active := np.flatnonzero((shares > 0) & (shares < 1))) < 2:
        return effects
    shares, remaining_shares = shares[active], 1 - private_shares[active]
    leverages = (1 - shares) / (shares * remaining_shares)
    deviations[active] = leverages * shifts[active]
    squares = squares[active] * (sums.centerings[0].scale / total_weight)
    noises = np.square(leverages) * squares * remaining_shares
    noise_variances[active] = noises / (1 - shares)
    groups = np.empty((GROUP_ROW_COUNT, len(active)))
    degrees_of_freedom = measure_spread(np.array([shares] * 3), np.empty(0), 1, False, groups, 0)[2]
    if not degrees_of_freedom:
        return effects
    weights, _, coefficients = groups[:3]
    coefficients /= sum_ordered(np.square(weights))
    residuals = deviations[active] - sum_ordered(weights * deviations[active])
    return replace(
        effects,
        replicate_count=len(active),
        degrees_of_freedom=degrees_of_freedom,
        variance=sum_ordered(coefficients * np.square(residuals)),
        noise_variance=sum_ordered(coefficients * noises),
    )


def has_outlying_branch(fit: ScoreFit, effects: BranchEffects) -> bool:
    """Return whether a branch is further from the median one than the assumed effects allow."""
    bounds, is_active = fit.scale.bounds, effects.weights > 0
    if not (bounds and has_branch_term(fit.totals)) or effects.replicate_count < 3:
        return False
    means = fit.details.estimate + effects.deviations[is_active] * fit.details.unit
    rates, counts = (means - bounds[0]) / (bounds[1] - bounds[0]), fit.totals.cell_counts[is_active]
    return has_outlying_rate(rates, counts.astype(np.float64))


def has_informative_branch_size(fit: ScoreFit) -> bool:
    """Return whether the size of a fork, at any depth, predicts its score in one run's `fit`."""
    margin = fit.compute_min_margin(fit.interval)
    return _has_informative_lineages(fit, margin) or _has_informative_branches(fit, margin)


def has_only_uneven_weights(fits: Sequence[ScoreFit]) -> Rounds[bool]:
    """Return whether a slice's size warning is only about the weights of forks of equal attempts.

    A shared test's weight is divided among its workers. The fits differ only in imputed scores.
    """
    sample, factor = fits[0].sample, fits[0].details.sums.runs[0].factors[-1]
    records = factor.records
    if not sample.where or sample.weights or not factor.has_even_counts(records.test_counts):
        return False
    if any(_has_informative_branches(fit, fit.compute_min_margin(fit.interval)) for fit in fits):
        return False
    groups = np.arange(len(records.positions))
    by_record = Grouping.from_groups(records.positions, groups, sample.grouping.selection)
    [totals] = yield [queries.TotalsQuery(sample.regroup(by_record).reselect(imputed_score=0.0))]
    return factor.has_even_counts(totals.cell_counts)


def _has_informative_lineages(fit: ScoreFit, margin: float) -> bool:
    """Return whether siblings' sizes predict the scores, and bias their estimate."""
    terms, sums, factors = fit.details.terms, fit.details.sums, fit.details.sums.runs[0].factors
    if 4 * abs(fit.details.weightings[-1].shift) <= margin / fit.details.unit:
        return False
    parents, parts = factors[0].records.columns.node_parents, factors[0].split_groups(factors[-1])
    rows = terms.convert_sums(sums.parts[len(factors) - 1])
    if factors[-1].has_even_attempts(sums.sample):
        return False  # Private tests set the weights, and no fork was sized by its score.
    nodes = factors[-1].labels[parts.groups[active := np.flatnonzero(rows[queries.WEIGHT] > 0)]]
    nodes, groups = number_labels(parents[nodes] if factors[-1].is_flat else nodes)
    residuals = rows[queries.RESIDUAL_SUM]
    weights, totals = (
        sum_by_group(groups, row[active]) for row in (rows[queries.WEIGHT], residuals)
    )
    siblings = fit_siblings(parents, nodes, weights, totals / weights)
    noise_variance = _get_noise_variance(fit) / max(1, int(fit.totals.cell_counts.sum()))
    return all(
        siblings.is_size_predictive(_SIZE_WARNING_CONFIDENCE, is_weighted, noise_variance)
        for is_weighted in (False, True)
    )


def _get_noise_variance(fit: ScoreFit) -> float:
    """Return the variance of one cell within its branch."""
    term = fit.details.terms.factor_terms.get((0, 0))
    return term.noise_variance / term.cell_square_sum if term else 0.0


def _has_informative_branches(fit: ScoreFit, margin: float) -> bool:
    """Apply `is_size_informative` to the branches. `fit` is that of one run."""
    sums = fit.details.sums
    if sums.runs[0].factors[0].kind != "branches" or not has_branch_term(fit.totals):
        return False
    effects = estimate_branch_effects(sums)
    sizes = fit.totals.cell_counts[effects.weights > 0].astype(np.float64)
    means = effects.deviations[effects.weights > 0]
    return is_size_informative(sizes, means, margin / fit.details.unit, _get_noise_variance(fit))


def describe_branches(fit: ScoreFit) -> BranchStatistics:
    """Describe the branches of one run's `fit`."""
    details, confidence = fit.details, fit.interval.confidence
    effects, cell_counts = estimate_branch_effects(details.sums), fit.totals.cell_counts.clip(min=1)
    factor, record_counts = effects.factor, np.bincount(effects.factor.record_groups)
    # A branch with a few equal scores measures no noise, so it has at least that of the tests.
    test_variances = details.terms.test_term.variance * fit.test_count / cell_counts
    errors = np.sqrt(np.maximum(effects.noise_variances, test_variances)) * details.unit
    margins = compute_critical_value(confidence) * errors
    average_noise = sum_ordered(effects.weights * effects.noise_variances * cell_counts)
    noises = np.maximum(effects.noise_variances, average_noise / cell_counts)
    distances = np.abs(effects.deviations) / np.sqrt(np.where(noises > 0, noises, math.inf))

    def describe_branch(group: int) -> Branch:
        clip = fit.scale.clip
        estimate = clip(details.estimate + float(effects.deviations[group]) * details.unit)
        lower, upper = (clip(estimate + sign * float(margins[group])) for sign in (-1, 1))
        return Branch(
            path=factor.records.columns.get_path(int(factor.labels[group])),
            record_count=int(record_counts[group]),
            estimate=estimate,
            interval=Interval(lower=lower, upper=upper, confidence=confidence),
            weight=float(effects.weights[group]),
        )

    max_stddev = None
    if effects.degrees_of_freedom:
        ratio = compute_chi_squared_ratio(1 - _BRANCH_BOUND_CONFIDENCE, effects.degrees_of_freedom)
        max_variance = max(0.0, effects.variance / ratio - effects.noise_variance)
        max_stddev = math.sqrt(max_variance) * details.unit
    return BranchStatistics(
        int(np.count_nonzero(fit.totals.cell_counts)),
        list(map(describe_branch, _find_largest(effects.weights, _MAX_BRANCH_COUNT))),
        list(map(describe_branch, _find_largest(distances, _MAX_OUTLIER_COUNT))),
        max_stddev,
    )


def _find_largest(values: Floats, count: int) -> Integers:
    """Return the indexes of at most `count` positive `values`, the largest first."""
    threshold = np.sort(values)[-min(count, len(values))]
    indexes = np.flatnonzero((values >= threshold) & (values > 0))
    return indexes[np.argsort(-values[indexes], kind="stable")[:count]]
