"""Chooses the weights under which effects are measured. They never change the estimate.

A few heavy branches leave their spread about 1 degree of freedom, where t is 12.7. A mean with
more level weights has a narrower interval, and any interval that contains that one is valid.
"""

import math

import numpy as np

from forkline.pooling.means.moments import Design, Moments, compute_moments
from forkline.pooling.numerics.arithmetic import (
    compute_inflation,
    normalize_weights,
    sum_ordered,
)
from forkline.pooling.numerics.arrays import Floats
from forkline.pooling.numerics.cluster_design import compute_cluster_design
from forkline.pooling.queries.evidence_queries import Rounds

# The weight of the branch at each of these ranks is tried as a cap.
_CAP_RANKS = (1, 2, 4, 8, 16, 32)
_MIN_GAIN = 1.5  # in squared width; pays for the distance between the two means


def level_branches(design: Design, moments: Moments) -> Rounds[Moments]:
    """Return the moments with capped branch weights, or `moments`. Estimates play no part."""
    weights, variances = moments.branch_weights, moments.branch_variances
    inflation = _compute_branch_inflation(weights)
    if inflation <= _MIN_GAIN:
        return moments

    def compute_cost(cap: float) -> float:
        """Return the geometric mean of the squared widths without effects and with large ones."""
        levels = normalize_weights(np.minimum(weights, cap))
        squares = np.square(levels)
        product = sum_ordered(squares * variances) * sum_ordered(squares)
        return _compute_branch_inflation(levels) * math.sqrt(product)

    ordered = np.sort(weights)[::-1]
    cap = min((ordered[min(rank, len(weights) - 1)] for rank in _CAP_RANKS), key=compute_cost)
    if _MIN_GAIN * compute_cost(cap) >= compute_cost(math.inf):
        return moments
    factors = np.minimum(1.0, cap / weights)[design.branches]
    leveled = yield from compute_moments(design, normalize_weights(moments.weights * factors))
    # The cost takes the branches as independent, but those that gained weight may be copies.
    own_variance = sum_ordered(np.square(leveled.branch_weights) * variances)
    max_variance = max(
        _MIN_GAIN * own_variance, inflation * moments.variance / _MIN_GAIN / _MIN_GAIN
    )
    return leveled if leveled.variance <= max_variance else moments


def _compute_branch_inflation(weights: Floats) -> float:
    """Return (t / z)^2 at the degrees of freedom of branches with `weights`."""
    return compute_inflation(compute_cluster_design(weights)[1] or math.inf)
