"""Step 7: the mean and variance of a weighting, overall and for each branch."""

from dataclasses import dataclass

import numpy as np

from forkline.pooling.means.covariance import View
from forkline.pooling.numerics.arithmetic import compute_mean, sum_by_group, sum_ordered
from forkline.pooling.numerics.arrays import Floats, Integers
from forkline.pooling.queries.evidence_queries import Rounds, gather_rounds


@dataclass(frozen=True)
class Design:
    """What is known about the units before weights are chosen."""

    estimates: Floats
    variances: Floats
    discounts: Floats
    branches: Integers  # numbered from 0 without gaps
    views: list[View]

    @property
    def is_flat(self) -> bool:
        """Whether every unit is a branch."""
        return bool(self.branches.max() + 1 == len(self.branches))


@dataclass(frozen=True)
class Moments:
    """Statistics of `weights` in `view`, the view that gives the largest `variance`."""

    weights: Floats
    view: View
    mean: float
    variance: float
    covariances: Floats  # of each unit's estimate with `mean`
    branch_weights: Floats
    branch_variances: Floats  # of each branch's mean
    branch_residuals: Floats  # branch mean minus `mean`
    residual_variances: Floats  # of `branch_residuals`, if there are no fork effects


def compute_moments(design: Design, weights: Floats) -> Rounds[Moments]:
    """Evaluate `weights`, which are positive and sum to 1, in at most two rounds."""
    products = [view.multiply_covariances(design.variances, weights) for view in design.views]
    view_covariances = yield from gather_rounds(products)
    view_variances = [sum_ordered(weights * covariances) for covariances in view_covariances]
    worst = int(np.argmax(view_variances))
    view, variance = design.views[worst], view_variances[worst]

    branches = design.branches
    branch_weights = sum_by_group(branches, weights)
    shares = weights / branch_weights[branches]
    own_covariances = design.variances
    if not design.is_flat:
        own_covariances = yield from view.multiply_covariances(design.variances, shares, branches)
    branch_variances = sum_by_group(branches, shares * own_covariances)
    covariances = sum_by_group(branches, shares * view_covariances[worst])

    mean = compute_mean(weights, design.estimates)
    # Centering on the heaviest branch keeps its residual accurate, however small it is.
    offsets = sum_by_group(branches, shares * (design.estimates - mean))
    offsets -= offsets[np.argmax(branch_weights)]
    return Moments(
        weights=weights,
        view=view,
        mean=mean,
        variance=variance,
        covariances=view_covariances[worst],
        branch_weights=branch_weights,
        branch_variances=branch_variances,
        branch_residuals=offsets - sum_ordered(branch_weights * offsets),
        residual_variances=np.maximum(branch_variances - 2 * covariances + variance, 0.0),
    )
