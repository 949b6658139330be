"""Builds the `Explanation` of a record set."""

import math

import numpy as np

from forkline.pooling.means.attribution import compute_attempt_share, compute_variance_shares
from forkline.pooling.means.fit import Fit
from forkline.pooling.means.interval import Margins, build_interval
from forkline.pooling.means.mean_run import MeanRun, route_run_queries
from forkline.pooling.means.recommendations import list_recommendations
from forkline.pooling.numerics.arithmetic import compute_critical_value
from forkline.pooling.numerics.arrays import Floats
from forkline.pooling.queries.evidence_queries import DistinctQuery, RecordColumns, Rounds
from forkline.results import Branch, Explanation, InfluentialRecord
from forkline.schema import MethodOptions

_MAX_BRANCH_COUNT = 100
_MAX_DEVIATING_BRANCH_COUNT = 10
_MAX_RECORD_COUNT = 10
_MIN_VARIANCE_RATIO = 1e-9


def explain_means(run: MeanRun, options: MethodOptions) -> Rounds[Explanation]:
    """Explain the result of `run`. The caller fills in `most_shared_evidence`."""
    subset, columns, fit = run.headline.subset, run.headline.cells, run.headline.fit
    shares, kind_shares = compute_variance_shares(fit, options.confidence)
    attempt_share = compute_attempt_share(fit, options.confidence)
    recommendations = yield from route_run_queries(
        subset, list_recommendations(columns, fit, shares, kind_shares, attempt_share)
    )
    zeros = np.zeros(run.result.record_count, np.int64)
    [(shared_evidence_count, _)] = yield [DistinctQuery(zeros, min_holder_count=2)]
    moments = fit.moments
    # Branches on the same evidence have no residual variance, and are ranked by distance.
    variances = np.maximum(moments.residual_variances, _MIN_VARIANCE_RATIO * moments.variance)
    deviations = np.square(moments.branch_residuals) / variances
    deviating = _find_largest(deviations, _MAX_DEVIATING_BRANCH_COUNT)
    heaviest = _find_largest(moments.branch_weights, _MAX_BRANCH_COUNT)
    return Explanation(
        result=run.result,
        variance_shares=shares,
        most_shared_evidence=[],
        shared_evidence_count=int(shared_evidence_count),
        branch_count=len(fit.branch_nodes),
        branches=_describe_branches(columns, fit, heaviest, options.confidence),
        deviating_branches=_describe_branches(
            columns, fit, [branch for branch in deviating if deviations[branch]], options.confidence
        ),
        influential_records=_list_influential_records(subset.columns, fit),
        recommendations=recommendations,
    )


def _describe_branches(
    columns: RecordColumns, fit: Fit, branch_indexes: list[int], confidence: float
) -> list[Branch]:
    moments = fit.moments
    units = fit.units.record_units
    record_counts = np.bincount(fit.design.branches[units], fit.units.worker_counts[units])
    critical_value = compute_critical_value(confidence)
    lowest, highest = fit.scale.bounds or (-math.inf, math.inf)
    branches = []
    for branch in branch_indexes:
        estimate = min(highest, max(lowest, moments.mean + float(moments.branch_residuals[branch])))
        margin = critical_value * math.sqrt(moments.branch_variances[branch])
        margins = Margins(min(margin, estimate - lowest), min(margin, highest - estimate))
        branches.append(
            Branch(
                path=columns.get_path(int(fit.branch_nodes[branch])),
                record_count=int(record_counts[branch]),
                estimate=estimate,
                interval=build_interval(estimate, margins, confidence),
                weight=float(moments.branch_weights[branch]),
            )
        )
    return branches


def _list_influential_records(columns: RecordColumns, fit: Fit) -> list[InfluentialRecord]:
    units = fit.units
    weights = fit.moments.weights[units.record_units] * units.record_shares
    contributions = weights * (columns.estimates[units.records] - fit.moments.mean)
    influences = contributions / np.maximum(1 - weights, np.finfo(np.float64).eps)
    return [
        InfluentialRecord(
            record_id=columns.record_ids[row].tobytes().hex(),
            worker_id=columns.node_names[columns.node_indexes[row]],
            estimate=float(columns.estimates[row]),
            weight=float(weights[index]),
            influence=float(influences[index]),
        )
        for index in _find_largest(np.abs(influences), _MAX_RECORD_COUNT)
        for row in [units.records[index]]
    ]


def _find_largest(values: Floats, count: int) -> list[int]:
    return [int(index) for index in np.argsort(-values, kind="stable")[:count]]
