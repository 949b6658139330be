"""The statistics that a result reports beside the interval of a `ScoreFit`."""

import math
from dataclasses import dataclass

import numpy as np

from forkline.pooling.design.score_scale import are_equal
from forkline.pooling.numerics.arithmetic import compute_critical_value, sum_ordered
from forkline.pooling.numerics.arrays import Floats
from forkline.pooling.numerics.margins import TermKind, has_few_groups
from forkline.pooling.queries import moment_queries as queries
from forkline.pooling.queries.evidence_queries import Rounds
from forkline.pooling.scores.branch_effects import (
    BranchEffects,
    estimate_branch_effects,
    has_informative_branch_size,
    has_outlying_branch,
)
from forkline.pooling.scores.factor_terms import Weighting
from forkline.pooling.scores.sample_sums import sum_record_shares
from forkline.pooling.scores.score_fit import FitDetails, ScoreFit
from forkline.results import (
    Disagreement,
    DistinctEvidence,
    Interval,
    LimitingFactor,
    NaiveEstimate,
    ResultWarning,
    VarianceShares,
)

_SHARING_TEST_CONFIDENCE = 0.99
# With fewer degrees of freedom, t is over 1.4 times z at 95%, which doubles the squared width.
_MIN_BRANCH_DEGREES_OF_FREEDOM = 3.9
_MAX_SILENT_WIDTH_RATIO = 1.25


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


def compute_statistics(fit: ScoreFit) -> FitStatistics:
    """Describe one run's `fit`, which may cover other fits."""
    details, totals, effects = fit.details, fit.totals, estimate_branch_effects(fit.details.sums)
    shares, standard_error = _compute_variance_shares(fit), _compute_floor_error(fit)
    reuse = totals.worker_test_count / totals.test_count
    residual = details.terms.get_test_sum(queries.WORKER_WEIGHTED_SUM, 1) / reuse
    conditions: dict[ResultWarning, bool] = {
        "unknown_spread": fit.scale.bounds is None and are_equal(totals.lowest, totals.highest),
        "shared_private_difference": _do_shared_tests_differ(fit),
        "possible_worker_effects": is_widened_by_workers(fit),
        "informative_branch_size": has_informative_branch_size(fit),
        "outlying_fork": has_outlying_branch(fit, effects),
    }
    cluster_sizes = totals.cluster_sizes[0].sums if fit.sample.cluster_by else np.empty(0)
    unclustered_count = totals.test_count - int(cluster_sizes.sum())
    limiting_factor = fork_cause = _name_fork_cause(details, effects)
    if shares.fork_effects <= max(shares.sampling, shares.shared_evidence):
        is_shared = shares.shared_evidence > shares.sampling
        limiting_factor = "shared_evidence" if is_shared else "sample_size"
    return FitStatistics(
        disagreement=_compute_disagreement(effects),
        naive=NaiveEstimate(
            estimate=fit.scale.clip(details.estimate + residual * details.unit),
            standard_error=standard_error / math.sqrt(reuse),
        ),
        distinct_evidence=DistinctEvidence(count=totals.test_count, standard_error=standard_error),
        variance_shares=shares,
        context_share=_compute_context_share(details),
        limiting_factor=limiting_factor,
        fork_cause=fork_cause,
        cluster_count=len(cluster_sizes) + unclustered_count,
        unclustered_test_count=unclustered_count,
        warnings=tuple(warning for warning, is_met in conditions.items() if is_met),
    )


def is_widened_by_workers(fit: ScoreFit) -> bool:
    """Return whether workers without a lineage make the interval over a quarter wider."""
    details = fit.details
    terms = [term for term in details.weightings[0].terms if term.kind != TermKind.workers]
    if len(terms) == len(details.weightings[0].terms):
        return False
    max_width = _MAX_SILENT_WIDTH_RATIO * _compute_width(details, [Weighting(terms)])
    return fit.width > max_width and _compute_width(details, details.weightings) > max_width


def describe_private_tests(fit: ScoreFit) -> tuple[float, float, float]:
    """Return the private tests' share, their mean less the estimate, and its standard error.

    All are 0 unless the sample has both shared and private tests.
    """
    if not 0 < (count := fit.test_count - fit.totals.shared_count) < fit.test_count:
        return 0.0, 0.0, 0.0
    shared_sum, shared_squares, squares = _sum_shared_residuals(fit)
    shift, unit = -shared_sum / count, fit.details.unit
    variance = max((squares - shared_squares) / count - shift * shift, squares / fit.test_count)
    return count / fit.test_count, shift * unit, math.sqrt(variance / count) * unit


def list_group_counts(fit: ScoreFit) -> list[float]:
    """Return Kish's effective number of groups for each factor that the interval covers."""
    weights = estimate_branch_effects(fit.details.sums).weights
    square_sums = [term.square_sum for term in fit.details.weightings[0].terms]
    return [1 / square_sum for square_sum in (sum_ordered(np.square(weights)), *square_sums)]


def compute_max_weight_ratio(fit: ScoreFit) -> float:
    """Return the weight of the heaviest test, over that of the average one."""
    return max(1.0, fit.test_count / fit.details.terms.test_term.test_count)


def sum_record_weights(fit: ScoreFit) -> Rounds[Floats]:
    """Return about the weight of each record in the estimate.

    It is the larger of its part of its tests among their workers, and its part of its branch. In
    the first, each test has the largest weight of any.
    """
    effects = estimate_branch_effects(fit.details.sums)
    factor, groups = effects.factor, effects.factor.record_groups
    attempted = fit.sample.reselect(imputed_score=0.0)  # so that no score needs to be read
    shares = (yield from sum_record_shares(attempted, factor)).astype(np.float64)
    branch_parts = shares / np.maximum(1.0, np.bincount(groups, shares))[groups]
    weights = np.zeros(len(factor.records.columns.estimates))
    weights[factor.records.positions] = np.maximum(
        shares / (queries.TEST_SHARE_SCALE * fit.details.terms.test_term.test_count),
        branch_parts * effects.weights[groups],
    )
    return weights


def _compute_width(details: FitDetails, weightings: list[Weighting]) -> float:
    point = Interval(lower=details.estimate, upper=details.estimate, confidence=0.0)
    interval = details.widen_interval(point, weightings)
    return interval.upper - interval.lower


def _compute_context_share(details: FitDetails) -> float:
    terms = details.weightings[0].terms
    parts = [
        [term for term in terms if term.kind == kind]
        for kind in (TermKind.clusters, TermKind.context)
    ]
    if not all(parts):
        return 0.0 if parts[0] else 1.0
    widths = np.array([_compute_width(details, [Weighting(part)]) for part in ([], *parts)])
    floor, clusters, context = np.square(widths / (widths.max() or 1.0)).tolist()
    return max(0.0, context - floor) / (max(0.0, context - floor) + max(1e-9, clusters - floor))


def _compute_floor_error(fit: ScoreFit) -> float:
    """Return the standard error of the distinct tests, or less if the floor implies less."""
    floor, critical_value = fit.floor_interval, compute_critical_value(fit.interval.confidence)
    error = math.sqrt(fit.details.terms.test_term.variance) * fit.details.unit
    if not critical_value:
        return error
    implied_error = (floor.upper - floor.lower) / (2 * critical_value)
    has_spread = not are_equal(fit.totals.lowest, fit.totals.highest)
    return min(error, implied_error) if has_spread and error else implied_error


def _compute_variance_shares(fit: ScoreFit) -> VarianceShares:
    """Split the squared width by the floor, the evidence interval and the whole interval."""
    intervals = fit.floor_interval, fit.evidence_interval, fit.interval
    widths = np.array([interval.upper - interval.lower for interval in intervals])
    floor_share, evidence_share, _ = np.square(widths / widths[-1]).tolist()
    sampling = floor_share * (fit.test_count / fit.totals.worker_test_count)
    return VarianceShares(
        sampling=sampling,
        shared_evidence=evidence_share - sampling,
        undeclared_sharing=0.0,
        fork_effects=1 - evidence_share,
    )


def _name_fork_cause(details: FitDetails, effects: BranchEffects) -> LimitingFactor:
    has_top_fork = any(
        term.kind == TermKind.fork and has_few_groups(term) for term in details.weightings[0].terms
    )
    if has_top_fork or 0 < effects.degrees_of_freedom < _MIN_BRANCH_DEGREES_OF_FREEDOM:
        return "few_branches"
    return "worker_disagreement" if effects.factor.is_flat else "fork_effects"


def _compute_disagreement(effects: BranchEffects) -> Disagreement:
    """Return the branches' spread over its expectation without effects, on the scale of Q."""
    if not effects.noise_variance:
        return Disagreement(q=0.0, expected_q=0.0, i_squared=0.0)
    expected_q, ratio = effects.replicate_count - 1.0, effects.variance / effects.noise_variance
    i_squared = 1 - 1 / ratio if ratio > 1 else 0.0
    return Disagreement(q=expected_q * ratio, expected_q=expected_q, i_squared=i_squared)


def _sum_shared_residuals(fit: ScoreFit) -> tuple[float, float, float]:
    """Return the sums of the shared tests' residuals, of their squares, and of all squares."""
    get_sum, count = fit.details.terms.get_test_sum, fit.test_count
    return (
        get_sum(queries.SHARED_SUM, 1) * count,
        get_sum(queries.SHARED_SQUARES, 2) * count * count,
        get_sum(queries.SQUARES, 2) * count * count,
    )


def _do_shared_tests_differ(fit: ScoreFit) -> bool:
    """Apply the t test, with the larger of the pooled and Welch's variance."""
    test_count, shared_count = fit.test_count, fit.totals.shared_count
    private_count, test_variance = test_count - shared_count, fit.details.tests.variance
    if min(shared_count, private_count) < 2 or are_equal(fit.totals.lowest, fit.totals.highest):
        return False
    total, shared_squares, squares = _sum_shared_residuals(fit)  # the private ones sum to -total
    private_squares = squares - shared_squares - total * total / private_count
    shared_squares -= total * total / shared_count
    size_factor = 1 / shared_count + 1 / private_count
    variance = max(
        (shared_squares + private_squares) / (test_count - 2) * size_factor,
        shared_squares / (shared_count * (shared_count - 1))
        + private_squares / (private_count * (private_count - 1)),
    )
    terms = [term for term in fit.details.weightings[0].terms if term.kind == TermKind.clusters]
    if terms and test_variance:
        variance *= max(1.0, *(term.variance / test_variance for term in terms))
    degrees_of_freedom = min(shared_count, private_count) - 1
    critical_value = compute_critical_value(_SHARING_TEST_CONFIDENCE, degrees_of_freedom)
    return abs(total) * size_factor > critical_value * math.sqrt(max(0, variance))
