"""The statistics that a result and an explanation report beside the interval of a `ScoreFit`."""

import math
from dataclasses import dataclass, replace

import numpy as np

from forkline.pooling.branch_sizes import is_size_informative
from forkline.pooling.means.explanation import get_path
from forkline.pooling.numerics.arithmetic import (
    compute_chi_squared_ratio,
    compute_critical_value,
    sum_ordered,
)
from forkline.pooling.queries import Floats, Integers, Rounds
from forkline.pooling.scores import moment_queries
from forkline.pooling.scores.sample_fit import (
    GroupEffects,
    SampleFit,
    count_unclustered_tests,
    estimate_effects,
    sum_record_shares,
    sum_sample,
)
from forkline.pooling.scores.score_fit import ScoreFit
from forkline.pooling.scores.score_scale import has_equal_values
from forkline.results import (
    Branch,
    Disagreement,
    DistinctEvidence,
    InfluentialRecord,
    Interval,
    LimitingFactor,
    NaiveEstimate,
    ResultWarning,
    VarianceShares,
)

_SHARING_TEST_CONFIDENCE = 0.99
# With fewer degrees of freedom, t is over 1.4 times z at 95%, which doubles the squared width.
_MIN_BRANCH_DEGREES_OF_FREEDOM = 3.9
_MAX_BRANCH_COUNT = 100
_MAX_OUTLIER_COUNT = 10
_BRANCH_BOUND_CONFIDENCE = 0.8


@dataclass(frozen=True)
class FitStatistics:
    """The fields of a `Result` that describe one fit."""

    disagreement: Disagreement
    naive: NaiveEstimate
    distinct_evidence: DistinctEvidence
    variance_shares: VarianceShares
    context_share: float  # of the evidence interval's excess over the floor; clusters have the rest
    limiting_factor: LimitingFactor
    fork_cause: LimitingFactor  # the reason for `variance_shares.fork_effects`
    cluster_count: int
    unclustered_test_count: int
    warnings: tuple[ResultWarning, ...]


@dataclass(frozen=True)
class BranchStatistics:
    """The fields of an `Explanation` that describe the branches."""

    branch_count: int
    heaviest: list[Branch]
    deviating: list[Branch]
    max_stddev: float | None


def compute_statistics(fit: ScoreFit) -> FitStatistics:
    """Describe `fit`, which may cover other fits."""
    details, totals = fit.details, fit.totals
    shares = _compute_variance_shares(
        details, fit.floor_interval, fit.evidence_interval, fit.interval
    )
    standard_error = _compute_floor_error(details, fit.floor_interval)
    residual = (
        details.sums.get_test_sum(moment_queries.WORKER_WEIGHTED_SUM) / totals.worker_test_count
    )
    context_square = details.evidence_square - details.cluster_square
    context_share = 0.0 if details.mean_cluster_size > 1 else 1.0
    if context_square > 0:
        context_share = context_square / (details.evidence_square - details.floor_square)
    conditions: dict[ResultWarning, bool] = {
        "unknown_spread": fit.scale.bounds is None and has_equal_values(details),
        "shared_private_difference": _do_shared_tests_differ(details),
        "possible_worker_effects": is_widened_by_workers(fit),
        "informative_branch_size": has_informative_branch_size(fit),
    }
    return FitStatistics(
        disagreement=_compute_disagreement(details.branches),
        naive=NaiveEstimate(
            estimate=fit.scale.clip(details.mean + residual * details.unit),
            standard_error=standard_error / math.sqrt(totals.worker_test_count / totals.test_count),
        ),
        distinct_evidence=DistinctEvidence(count=totals.test_count, standard_error=standard_error),
        variance_shares=shares,
        context_share=context_share,
        limiting_factor=_find_limiting_factor(details, shares),
        fork_cause=_name_fork_cause(details),
        cluster_count=len(totals.cluster_sizes.keys) + count_unclustered_tests(totals),
        unclustered_test_count=count_unclustered_tests(totals),
        warnings=tuple(warning for warning, is_met in conditions.items() if is_met),
    )


def is_widened_by_workers(fit: ScoreFit) -> bool:
    """Return whether workers without a lineage make the interval over a quarter wider."""
    return fit.scale.is_widened_by_workers(fit.details)


def estimate_correlation(*fits: ScoreFit) -> float:
    """Return the correlation that the common tests give to the two runs' estimates.

    `fits` are those of run A, of run B and of their difference.
    """
    a, b, difference = (fit.details for fit in fits)
    unit = max(a.unit, b.unit, difference.unit)
    deviation_a, deviation_b, deviation = (
        math.sqrt(fit.test_variance * fit.sums.test_count) * (fit.unit / unit)
        for fit in (a, b, difference)
    )
    error_a, error_b = (math.sqrt(fit.total_square) for fit in (a, b))
    if not (deviation_a * deviation_b and error_a and error_b):
        return 0.0
    squares = deviation_a * deviation_a + deviation_b * deviation_b - deviation * deviation
    test_correlation = min(1.0, max(-1.0, squares / (2 * deviation_a * deviation_b)))
    overlap = difference.sums.test_count / math.sqrt(a.sums.test_count * b.sums.test_count)
    floor_fraction = math.sqrt(a.floor_square * b.floor_square) / (error_a * error_b)
    return test_correlation * overlap * min(1.0, floor_fraction)


def describe_private_tests(fit: ScoreFit) -> tuple[float, float, float]:
    """Return the private tests' share, their mean less the estimate, and its standard error.

    All are 0 unless the sample has both shared and private tests.
    """
    sums = fit.details.sums
    if not 0 < (count := sums.test_count - sums.totals.shared_count) < sums.test_count:
        return 0.0, 0.0, 0.0
    shift = -sums.get_test_sum(moment_queries.SHARED_SUM) / count
    all_squares = sums.get_test_sum(moment_queries.SQUARES)
    squares = all_squares - sums.get_test_sum(moment_queries.SHARED_SQUARES)
    variance = max(squares / count - shift * shift, all_squares / sums.test_count)
    return count / sums.test_count, shift * sums.unit, math.sqrt(variance / count) * sums.unit


def list_group_counts(fit: ScoreFit) -> list[float]:
    """Return Kish's effective number of groups for each factor that the interval covers."""
    all_sizes = [term.effects.exposures for term in fit.details.terms]
    if len(cluster_sizes := fit.totals.cluster_sizes.sums):
        all_sizes.append(np.r_[cluster_sizes[:, 0], np.ones(count_unclustered_tests(fit.totals))])
    return [sum_ordered(x) ** 2 / sum_ordered(np.square(x)) for x in all_sizes if x.any()]


def sum_record_weights(fit: ScoreFit) -> Rounds[Floats]:
    """Return about the weight of each record in the estimate.

    It is the larger of its part of its tests among their workers, and its part of its branch.
    """
    branches = fit.details.branches
    factor, groups = branches.factor, branches.factor.record_groups
    shares = (yield from sum_record_shares(fit.sample, factor)).astype(np.float64)
    branch_parts = shares / np.maximum(1.0, np.bincount(groups, shares))[groups]
    weights = np.zeros(len(factor.records.columns.estimates))
    weights[factor.records.positions] = np.maximum(
        shares / (moment_queries.TEST_SHARE_SCALE * fit.test_count),
        branch_parts * branches.weights[groups],
    )
    return weights


def describe_branches(fit: ScoreFit) -> BranchStatistics:
    """Describe the branches of one run's `fit`."""
    return BranchStatistics(*_list_branches(fit), _bound_branch_stddev(fit.details.branches))


def _compute_floor_error(fit: SampleFit, floor: Interval) -> float:
    """Return the standard error of the distinct tests, or less if `floor` implies less."""
    critical_value = compute_critical_value(fit.confidence)
    error = math.sqrt(fit.test_variance) * fit.unit
    if not critical_value:
        return error
    implied_error = (floor.upper - floor.lower) / (2 * critical_value)
    return implied_error if has_equal_values(fit) else min(error, implied_error)


def _compute_variance_shares(fit: SampleFit, *intervals: Interval) -> VarianceShares:
    """Split the squared width by the floor, the evidence interval and the whole interval."""
    widths = np.array([interval.upper - interval.lower for interval in intervals])
    floor_share, evidence_share, _ = np.square(widths / widths[-1]).tolist()
    sampling = floor_share * (fit.sums.test_count / fit.sums.totals.worker_test_count)
    return VarianceShares(
        sampling=sampling,
        shared_evidence=evidence_share - sampling,
        undeclared_sharing=0.0,
        fork_effects=1 - evidence_share,
    )


def _name_fork_cause(fit: SampleFit) -> LimitingFactor:
    """Name the reason for the share of fork effects."""
    branches = fit.branches
    has_top_fork = any(term.square and term.factor.kind == "fork" for term in fit.terms)
    if has_top_fork or 0 < branches.degrees_of_freedom < _MIN_BRANCH_DEGREES_OF_FREEDOM:
        return "few_branches"
    return "worker_disagreement" if branches.factor.is_flat else "fork_effects"


def _find_limiting_factor(fit: SampleFit, shares: VarianceShares) -> LimitingFactor:
    if shares.fork_effects > max(shares.sampling, shares.shared_evidence):
        return _name_fork_cause(fit)
    return "shared_evidence" if shares.shared_evidence > shares.sampling else "sample_size"


def _compute_disagreement(branches: GroupEffects) -> Disagreement:
    """Return the branches' spread over its expectation without effects, on the scale of Q."""
    if not branches.noise_variance:
        return Disagreement(q=0.0, expected_q=0.0, i_squared=0.0)
    expected_q, ratio = branches.replicate_count - 1.0, branches.variance / branches.noise_variance
    i_squared = 1 - 1 / ratio if ratio > 1 else 0.0
    return Disagreement(q=expected_q * ratio, expected_q=expected_q, i_squared=i_squared)


def has_informative_branch_size(score_fit: ScoreFit) -> bool:
    """Return whether the size of a fork, at any depth, predicts its score in `fit`."""
    fit = score_fit.details
    if fit.has_informative_sizes:
        return True
    branches, groups = fit.branches, np.flatnonzero(fit.branches.exposures)
    sizes = branches.sums.totals.cell_counts[groups].astype(np.float64)
    margin = math.sqrt(fit.total_square) * (fit.unit / branches.sums.query.unit)
    is_tree = branches.factor.kind == "branches"
    return is_tree and is_size_informative(sizes, branches.deviations[groups], margin)


def _do_shared_tests_differ(fit: SampleFit) -> bool:
    """Apply the t test, with the larger of the pooled and Welch's variance."""
    test_count, shared_count = fit.sums.test_count, fit.sums.totals.shared_count
    private_count = test_count - shared_count
    if min(shared_count, private_count) < 2 or has_equal_values(fit):
        return False
    total = fit.sums.get_test_sum(moment_queries.SHARED_SUM)  # the private residuals sum to -total
    shared_squares = fit.sums.get_test_sum(moment_queries.SHARED_SQUARES)
    private_squares = fit.sums.get_test_sum(moment_queries.SQUARES) - shared_squares
    shared_squares -= total * total / shared_count
    private_squares -= total * total / private_count
    size_factor = 1 / shared_count + 1 / private_count
    variance = max(
        (shared_squares + private_squares) / (test_count - 2) * size_factor,
        shared_squares / (shared_count * (shared_count - 1))
        + private_squares / (private_count * (private_count - 1)),
    )
    design_effect = fit.cluster_square / fit.floor_square if fit.floor_square else 1.0
    degrees_of_freedom = min(shared_count, private_count) - 1
    critical_value = compute_critical_value(_SHARING_TEST_CONFIDENCE, degrees_of_freedom)
    return abs(total) * size_factor > critical_value * math.sqrt(max(0, variance * design_effect))


def _bound_branch_stddev(branches: GroupEffects) -> float | None:
    if not branches.degrees_of_freedom:
        return None
    ratio = compute_chi_squared_ratio(1 - _BRANCH_BOUND_CONFIDENCE, branches.degrees_of_freedom)
    variance = max(0.0, branches.variance / ratio - branches.noise_variance)
    return math.sqrt(variance) * branches.sums.query.unit


def _find_largest(values: Floats, count: int) -> Integers:
    """Return the indexes of at most `count` positive `values`, the largest first."""
    indexes = np.argsort(-values, kind="stable")[:count]
    return indexes[values[indexes] > 0]


def _list_branches(score_fit: ScoreFit) -> tuple[int, list[Branch], list[Branch]]:
    """Return the number of branches, the heaviest, and those that deviate most."""
    fit, effects = score_fit.details, score_fit.details.branches
    factor, scale = effects.factor, score_fit.scale
    # A branch with a few equal scores measures no noise, so the variance of the tests is added.
    cell_counts, unit = np.maximum(1, effects.sums.totals.cell_counts), effects.sums.query.unit
    test_errors = np.sqrt(fit.test_variance * fit.sums.test_count / cell_counts) * fit.unit
    errors = np.maximum(np.sqrt(effects.noise_variances) * unit, test_errors)
    average_noise = sum_ordered(effects.weights * effects.noise_variances * cell_counts)
    noises = np.maximum(effects.noise_variances, average_noise / cell_counts)
    distances = np.abs(effects.deviations) / np.sqrt(np.where(noises > 0, noises, math.inf))
    record_counts, weights = np.bincount(factor.record_groups), effects.weights
    margins = compute_critical_value(fit.confidence) * errors

    def describe_branch(group: int) -> Branch:
        estimate = scale.clip(fit.mean + float(effects.deviations[group]) * unit)
        lower, upper = (scale.clip(estimate + sign * float(margins[group])) for sign in (-1, 1))
        return Branch(
            path=get_path(factor.records.columns, int(factor.labels[group])),
            record_count=int(record_counts[group]),
            estimate=estimate,
            interval=Interval(lower=lower, upper=upper, confidence=fit.confidence),
            weight=float(weights[group]),
        )

    return (
        int(np.count_nonzero(effects.sums.totals.cell_counts)),
        list(map(describe_branch, _find_largest(effects.weights, _MAX_BRANCH_COUNT))),
        list(map(describe_branch, _find_largest(distances, _MAX_OUTLIER_COUNT))),
    )


def list_influential_records(score_fit: ScoreFit) -> Rounds[list[InfluentialRecord]]:
    """Delete each record from an estimate in which every record is a branch."""
    sample, records = score_fit.sample, score_fit.details.branches.factor.records
    columns = records.columns
    factor = replace(records, max_copy_counts=None).build_factor("branches", records.positions)
    sums = yield from sum_sample(replace(sample, cluster_by=None), factor)
    assert sums
    effects, column = estimate_effects(sums, factor), columns.metrics.by_name[sample.metric]
    complements = np.maximum(1 - effects.weights, np.finfo(np.float64).eps)
    influences = effects.weights * effects.deviations / complements * sums.query.unit
    estimates = np.zeros(len(columns.estimates))
    estimates[column.positions] = column.compute_estimates()
    ranks = np.lexsort((-effects.weights, -np.abs(influences)))[:_MAX_OUTLIER_COUNT]
    return [
        InfluentialRecord(
            record_id=columns.record_ids[position].tobytes().hex(),
            worker_id=columns.node_names[columns.node_indexes[position]],
            estimate=float(estimates[position]),
            weight=float(effects.weights[row]),
            influence=float(influences[row]),
        )
        for row, position in zip(ranks, records.positions[ranks], strict=True)
        if effects.weights[row] > 0
    ]
