"""Lists the changes to a run that would narrow its interval."""

import math

import numpy as np

from forkline.pooling.means.attribution import name_fork_cause
from forkline.pooling.means.covariance import build_view
from forkline.pooling.means.fit import Fit
from forkline.pooling.means.views import FLAT_KIND
from forkline.pooling.numerics.arithmetic import sum_ordered
from forkline.pooling.queries.evidence_queries import RecordColumns, Rounds
from forkline.records.record_layout import KIND_MASKS
from forkline.results import Action, Recommendation, VarianceShares

_MIN_VARIANCE_SHARE = 0.05


def list_recommendations(
    columns: RecordColumns,
    fit: Fit,
    shares: VarianceShares,
    kind_shares: dict[str, float],
    attempt_share: float,
) -> Rounds[list[Recommendation]]:
    """Return a change for each cause of at least 5% of the squared width, largest first."""
    attempt_share = min(attempt_share, shares.fork_effects)
    sample_share = shares.shared_evidence - math.fsum(kind_shares.values())
    prompt_share = sample_share * (yield from _measure_prompt_fraction(columns, fit))
    kind_shares = kind_shares | {"prompt": kind_shares.get("prompt", 0.0) + prompt_share}
    candidates: list[tuple[Action, float, str]] = [
        ("add_workers", shares.sampling, "Run more workers on new evidence, or more samples each."),
        (
            "add_test_cases",
            sample_share - prompt_share,
            "Give workers new test cases. More workers on the shared evidence will not help.",
        ),
        (
            "declare_evidence",
            shares.undeclared_sharing,
            "Workers agree better than their evidence IDs allow. Declare what they share and vary"
            " it, or check that their precisions are not understated.",
        ),
        _describe_fork_change(fit, shares.fork_effects - attempt_share),
        (
            "declare_evidence",
            attempt_share,
            "Means on the same tests may be retries that keep earlier passes. Declare each"
            " record's trial and retry.",
        ),
    ]
    candidates += [("fix_kinds", x, describe_kind_change(kind)) for kind, x in kind_shares.items()]
    return [
        Recommendation(action=action, variance_share=share, message=message)
        for action, share, message in sorted(candidates, key=lambda item: -item[1])
        if share >= _MIN_VARIANCE_SHARE
    ]


def describe_kind_change(kind: str) -> str:
    """Return the change that removes the effect of shared IDs of `kind` from the interval."""
    if kind == FLAT_KIND:
        return (
            "Workers share IDs that may be prompts or models. If the run measures these and no"
            " others, list the evidence by kind, and add their kind to fixed_kinds."
        )
    return (
        f"Workers share {kind} IDs. If the run measures these and no others, add"
        f" {kind} to fixed_kinds. Otherwise vary them."
    )


def _describe_fork_change(fit: Fit, share: float) -> tuple[Action, float, str]:
    if fit.design.is_flat:
        return "add_workers", share, "Run more workers, to average and measure their disagreement."
    reason = (
        "too few carry weight to measure how much they differ"
        if name_fork_cause(fit) == "few_branches"
        else "they differ by more than their evidence explains"
    )
    message = f"Fork more top-level branches: there are {len(fit.branch_nodes)}, and {reason}."
    return "add_branches", share, message


def _measure_prompt_fraction(columns: RecordColumns, fit: Fit) -> Rounds[float]:
    """Return the fraction of the variance from shared samples that lies on prompts."""
    view, weights, variances = fit.moments.view, fit.moments.weights, fit.design.variances
    mask = KIND_MASKS["prompt"]
    sizes = columns.view_sizes[mask][view.rows]
    # A unit shares its evidence with other units, and with its own clones.
    own_weights = weights / fit.units.worker_counts
    shared_variance = fit.moments.variance - sum_ordered(weights * own_weights * variances)
    if not view.mask & mask or not sizes.any() or shared_variance <= 0:
        return 0.0
    factors = np.where(sizes > 0, np.sqrt(variances / view.sizes), 0.0)
    prompts = build_view(columns, mask, view.rows)
    covariances = yield from prompts.multiply_overlaps(weights, factors)
    own_covariances = own_weights * np.square(factors) * sizes
    return min(
        1.0, max(0.0, sum_ordered(weights * (covariances - own_covariances)) / shared_variance)
    )
