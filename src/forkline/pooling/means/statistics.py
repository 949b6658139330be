"""Builds the `Result` of a record set."""

import msgspec
import numpy as np

from forkline.pooling.means.attribution import (
    compute_attempt_share,
    compute_cause_share,
    compute_variance_shares,
    find_limiting_factor,
)
from forkline.pooling.means.fit import Fit
from forkline.pooling.means.interval import (
    build_interval,
    compute_estimate,
    compute_evidence_margins,
    compute_margins,
)
from forkline.pooling.means.recommendations import describe_kind_change
from forkline.pooling.means.record_subsets import RecordSubset
from forkline.pooling.means.score_ends import (
    compute_tail_growth,
    compute_tail_weight,
    may_have_tail,
    shows_skewness,
)
from forkline.pooling.means.views import FLAT_KIND
from forkline.pooling.numerics.arithmetic import (
    compute_critical_value,
    compute_mean,
    normalize_weights,
    sum_by_group,
    sum_ordered,
)
from forkline.pooling.numerics.bounded_interval import has_outlying_rate
from forkline.pooling.queries.evidence_queries import RecordColumns, Rounds
from forkline.pooling.structure.branch_sizes import is_size_informative
from forkline.pooling.structure.design_summary import build_design, build_layout, sum_worker_sizes
from forkline.pooling.structure.empty_result import build_empty_result
from forkline.records.record_layout import ALL_KINDS_MASK, KIND_MASKS
from forkline.results import (
    DesignSummary,
    Disagreement,
    NaiveEstimate,
    Result,
    ResultWarning,
    Sensitivity,
    WorkerLayout,
)
from forkline.schema import MethodOptions

# Below this fraction of the discounts' sum, the expected Q is rounding error.
_MIN_EXPECTED_Q = 1e-7
_SAME_WEIGHTS_TOLERANCE = 1e-10

_MAX_UNREPORTED_GROWTH = 0.25  # of a margin
_MAX_UNREPORTED_SHARE = 0.36  # of the squared width; it makes the interval a quarter wider


def build_result(
    reported: RecordColumns, subset: RecordSubset, fit: Fit, options: MethodOptions
) -> Rounds[Result]:
    """Return the counts of the `reported` records, and the statistics of the `fit` of `subset`."""
    columns, confidence = subset.columns, options.confidence
    disagreement = yield from _compute_disagreement(fit)
    estimate = fit.moments.mean
    evidence_margins = compute_evidence_margins(fit, confidence)
    margins = compute_margins(fit, confidence)
    shares, _ = compute_variance_shares(fit, confidence)
    precision_sum = sum_ordered(columns.precisions)
    mean_precision = precision_sum / len(columns.precisions)
    if fit.score_variances.is_placeholder.any():
        mean_precision = compute_mean(fit.units.worker_counts, 1 / fit.design.variances)
    # At a confidence that rounds z to 0, every interval has zero width.
    ratio = compute_critical_value(confidence) / margins.half_width if margins.half_width else 0.0
    warnings: dict[ResultWarning, bool] = {
        "unknown_spread": fit.score_variances.is_unknown,
        "informative_branch_size": has_informative_sizes(fit),
        "outlying_fork": _has_outlying_branch(fit),
        "undeclared_trials": compute_attempt_share(fit, 0.95) > _MAX_UNREPORTED_SHARE,
    }
    intervals = compute_estimate(fit, confidence).build_filled_estimate()
    return msgspec.structs.replace(
        build_empty_result(reported),
        estimate=estimate,
        interval=intervals.interval,
        distribution_free_interval=intervals.distribution_free_interval,
        evidence_interval=build_interval(estimate, evidence_margins, confidence),
        disagreement=disagreement,
        naive=NaiveEstimate(
            estimate=compute_mean(columns.precisions, columns.estimates),
            standard_error=float(1 / np.sqrt(precision_sum)),
        ),
        distinct_evidence=fit.distinct_evidence,
        effective_workers=ratio * ratio / mean_precision,
        limiting_factor=find_limiting_factor(fit, shares),
        score_model=fit.scale.model,
        score_range=fit.scale.bounds,
        warnings=tuple(name for name, applies in warnings.items() if applies),
        width_advice=_build_width_advice(fit),
        design=_describe_design(reported, options, fit),
        sensitivity=_measure_sensitivity(fit, confidence),
    )


def _describe_design(columns: RecordColumns, options: MethodOptions, fit: Fit) -> DesignSummary:
    effects = [each for kind in fit.kind_effects.values() for each in (kind.overlap, *kind.factors)]
    group_counts = [item.degrees_of_freedom + 1 for item in (*effects, fit.sample_effect) if item]
    branch_shares = normalize_weights(sum_by_group(fit.design.branches, fit.units.sample_counts))
    group_counts.append(1 / sum_ordered(np.square(branch_shares)))
    test_counts = columns.view_sizes[KIND_MASKS["test_case"]]
    sizes = np.where(test_counts > 0, test_counts, columns.view_sizes[ALL_KINDS_MASK])
    pair_count = round(sum_ordered(sum_worker_sizes(columns, sizes)))
    return build_design(
        options, group_counts, test_count=fit.distinct_evidence.count, pair_count=pair_count
    )


def describe_workers(
    reported: RecordColumns, columns: RecordColumns, fit: Fit, options: MethodOptions
) -> WorkerLayout:
    """Describe the `fit` of `columns`. A worker on evidence of its own would have no discount."""
    sizes, discounts, rows = fit.units.sample_counts, fit.design.discounts, fit.units.rows
    # Further workers can change weights by precision into weights by count.
    weights = np.maximum(fit.moments.weights, normalize_weights(discounts * sizes))
    own_weights, workers = weights / discounts, columns.worker_indexes[rows]
    # They can also make the line search gain too little, and the present workers then weigh less.
    own_weights *= max(
        1.0, compute_mean(sizes, discounts) / compute_mean(sizes, fit.initial_discounts)
    )
    if columns.trial_indexes.max() >= 0:  # A worker then has a unit for each of its cells.
        record_weights = sum_by_group(rows, own_weights, len(columns.estimates))
        own_weights = np.r_[own_weights, sum_worker_sizes(columns, record_weights)]
        weights = sum_by_group(workers, weights)
    return build_layout(reported, options, float(own_weights.max()), float(weights.max()))


def _build_width_advice(fit: Fit) -> str | None:
    if (
        fit.count_weighted
        and compute_cause_share(fit, 0.95, count_weighted=None) > _MAX_UNREPORTED_SHARE
    ):
        return (
            "The interval allows for workers whose noise depends on their score. If it does not,"
            " declare the option precisions as independent."
        )
    if fit.moments.variance < (1 - _MAX_UNREPORTED_SHARE) * fit.flat_variance:
        return (
            "The interval allows for flat lists whose most shared IDs are their only tests."
            " If they are not, list the evidence by kind."
        )
    if compute_variance_shares(fit, 0.95)[1].get(FLAT_KIND, 0.0) > _MAX_UNREPORTED_SHARE:
        return describe_kind_change(FLAT_KIND)
    if may_have_tail(fit) and not shows_skewness(fit):
        count = fit.score_variance / fit.agreement.total_variance
        if compute_tail_weight(count) * compute_tail_growth(fit, 1, count) > _MAX_UNREPORTED_GROWTH:
            return (
                "The interval allows for a long tail of the scores, which so few means cannot"
                " rule out. Declare score_range, or submit per-test scores."
            )
    return None


def has_informative_sizes(fit: Fit) -> bool:
    """Return whether the sizes of the branches predict their means, in `fit` or a hypothesis."""
    sizes = sum_by_group(fit.design.branches, fit.shard_shares)
    margin = compute_margins(fit, 0.95).half_width
    is_informative = is_size_informative(sizes, fit.moments.branch_residuals, margin)
    return is_informative or any(map(has_informative_sizes, fit.hypotheses))


def _has_outlying_branch(fit: Fit) -> bool:
    moments = fit.moments
    if not fit.scale.bounds or len(moments.branch_weights) < 3:
        return False
    rates = (moments.mean + moments.branch_residuals - fit.scale.bounds[0]) / fit.scale.width
    return has_outlying_rate(rates, fit.score_variance / moments.branch_variances)


def _measure_sensitivity(fit: Fit, confidence: float) -> Sensitivity:
    variance = fit.agreement.bound_variance(confidence)
    return Sensitivity(
        undeclared_fraction=(variance - fit.moments.variance) / fit.agreement.mean_variance,
        interval=build_interval(
            fit.moments.mean, compute_margins(fit, confidence, variance), confidence
        ),
    )


def _compute_disagreement(fit: Fit) -> Rounds[Disagreement]:
    """Return Q at the reported precisions. For disjoint evidence it is Cochran's."""
    units = fit.units
    precisions = fit.design.discounts / units.variances
    weights = normalize_weights(precisions)
    residuals = units.estimates - compute_mean(weights, units.estimates)
    q = sum_ordered(precisions * (np.square(residuals) + units.spreads))
    variance = fit.moments.variance
    ratios = np.r_[weights / fit.moments.weights, units.variances / fit.design.variances]
    if np.abs(ratios - 1).max() > _SAME_WEIGHTS_TOLERANCE:
        covariances = yield from fit.moments.view.multiply_covariances(units.variances, weights)
        variance = sum_ordered(weights * covariances)
    discount_sum = sum_ordered(fit.design.discounts)
    expected_q = discount_sum - sum_ordered(precisions) * variance
    if expected_q <= _MIN_EXPECTED_Q * discount_sum:
        expected_q = 0.0
    i_squared = max(0.0, 1 - expected_q / q) if q else 0.0
    return Disagreement(q=q, expected_q=expected_q, i_squared=i_squared)
