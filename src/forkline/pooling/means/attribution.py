"""Attributes an interval's width to its causes."""

import math
from dataclasses import replace
from typing import Any

import numpy as np

from forkline.pooling.means.fit import Fit
from forkline.pooling.means.interval import (
    compute_effect_terms,
    compute_evidence_margins,
    compute_margins,
)
from forkline.pooling.numerics.arithmetic import normalize_weights, sum_ordered
from forkline.results import LimitingFactor, VarianceShares

# With fewer degrees of freedom, t is over 1.4 times z at 95%, which doubles the squared width.
_MIN_BRANCH_DEGREES_OF_FREEDOM = 3.9


def compute_variance_shares(fit: Fit, confidence: float) -> tuple[VarianceShares, dict[str, float]]:
    """Split the squared half-width. Also return the part of `shared_evidence` by kind effect."""
    half_width = compute_margins(fit, confidence).half_width
    ratio = compute_evidence_margins(fit, confidence).half_width / half_width if half_width else 1.0
    evidence_share = ratio * ratio
    total, terms = compute_effect_terms(fit, confidence)
    kind_shares = {kind: (1 - evidence_share) * x / total for kind, x in terms.items() if x}
    kind_share = math.fsum(kind_shares.values())
    declared_variance = max(fit.moments.variance, fit.flat_variance)
    declared_share = evidence_share * declared_variance / fit.agreement.total_variance
    worker_counts = fit.units.worker_counts
    weights = normalize_weights(fit.moments.weights / fit.design.discounts * worker_counts)
    independent_variance = sum_ordered(np.square(weights) * fit.design.variances / worker_counts)
    sampling_share = declared_share * min(1.0, independent_variance / declared_variance)
    shares = VarianceShares(
        sampling=sampling_share,
        shared_evidence=declared_share - sampling_share + kind_share,
        undeclared_sharing=max(0.0, evidence_share - declared_share),
        fork_effects=max(0.0, 1 - evidence_share - kind_share),
    )
    return shares, kind_shares


def compute_attempt_share(fit: Fit, confidence: float) -> float:
    """Return the share of the squared width that allows for retries and carried passes."""
    if not any(any(each.attempt_shifts) for each in (fit, *fit.hypotheses)):
        return 0.0
    return compute_cause_share(fit, confidence, attempt_shifts=[0.0, 0.0])


def compute_cause_share(fit: Fit, confidence: float, **changes: Any) -> float:
    """Return the share of the squared width that `changes` to the fields of each fit remove."""
    first, *hypotheses = (replace(each, **changes) for each in (fit, *fit.hypotheses))
    inner = compute_margins(replace(first, hypotheses=tuple(hypotheses)), confidence).half_width
    outer = compute_margins(fit, confidence).half_width
    return 1 - (inner / outer) * (inner / outer) if outer else 0.0


def find_limiting_factor(fit: Fit, shares: VarianceShares) -> LimitingFactor:
    """Name the cause with the largest share."""
    causes: list[tuple[float, LimitingFactor]] = [
        (shares.sampling, "sample_size"),
        (shares.shared_evidence, "shared_evidence"),
        (shares.undeclared_sharing, "undeclared_sharing"),
        (shares.fork_effects, name_fork_cause(fit)),
    ]
    return max(causes, key=lambda item: item[0])[1]


def name_fork_cause(fit: Fit) -> LimitingFactor:
    """Name the reason for the share of fork effects."""
    effect = fit.branch_effect
    if effect is not None and effect.degrees_of_freedom < _MIN_BRANCH_DEGREES_OF_FREEDOM:
        return "few_branches"
    return "worker_disagreement" if fit.design.is_flat else "fork_effects"
