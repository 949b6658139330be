"""Step 8: measure the effects of shared IDs that no factor has.

An ID with an effect makes its holders deviate together. The sum of the products of their residuals
estimates the variance that all such IDs add, and needs no search for them.
"""

import math

import numpy as np

from forkline.pooling.means.moments import Design, Moments
from forkline.pooling.means.sampled_sets import SampledSets
from forkline.pooling.numerics.arithmetic import (
    compute_mean,
    normalize_weights,
    sum_by_group,
    sum_ordered,
)
from forkline.pooling.numerics.arrays import Array, Floats

# The residuals of a branch with this many units lose little of other effects with their mean.
_MIN_CENTERED_UNIT_COUNT = 8
_MIN_TOTAL_Z_SCORE, _MIN_SET_Z_SCORE = 2, 4


def measure_set_effects(
    sampled: SampledSets,
    is_measured: Array,
    is_incomplete: bool,
    test_counts: Floats,
    design: Design,
    moments: Moments,
) -> tuple[float, float] | None:
    """Return the variance that the sets `is_measured` add, and its degrees of freedom.

    It must be significant, unless the search for factors `is_incomplete`. Each ID may be one of a
    unit's `test_counts` tests, whose own variance the evidence already has.
    """
    units, sets, members = sampled.units, sampled.sets, sampled.members
    weights, residuals = normalize_weights(moments.weights[units]), design.estimates[units]
    residuals = residuals - compute_mean(weights, residuals)
    branches = np.unique(design.branches[units], return_inverse=True)[1]
    if not branches.any():
        branches = np.arange(len(units))
    branch_weights = sum_by_group(branches, weights)
    means = sum_by_group(branches, weights * residuals) / branch_weights
    residuals -= (means * (np.bincount(branches) >= _MIN_CENTERED_UNIT_COUNT))[branches]
    terms = weights * (residuals - compute_mean(weights, residuals))
    cell_keys, cells = np.unique(sets * len(units) + branches[members], return_inverse=True)

    def sum_pairs(values: Floats) -> Floats:
        """Sum the products over each set's pairs of members, except those of one branch."""
        squares = np.square(sum_by_group(cells, values[members]))
        within = sum_by_group(cell_keys // len(units), squares)
        return np.square(sum_by_group(sets, values[members])) - within

    # Residuals sum to 0, so without effects the average pair has a negative product.
    centering = sum_ordered(np.square(sum_by_group(branches, terms)))
    centering /= max(1e-9, 1 - sum_ordered(np.square(branch_weights)))
    set_weights = sum_by_group(sets, weights[members])
    loadings = weights * np.sqrt(design.variances / test_counts)[units]
    excesses = sum_pairs(terms) + centering * sum_pairs(weights)
    excesses -= sampled.id_counts * sum_pairs(loadings) * np.square(1 - set_weights)
    excesses *= is_measured
    noises = (1 - set_weights) * sum_by_group(sets, np.square(terms)[members]) * is_measured
    variance = sum_ordered(excesses)
    error = math.sqrt(2 * sum_ordered(np.square(noises)))
    if variance <= (0 if is_incomplete else _MIN_TOTAL_Z_SCORE * error):
        return None
    variance += min(error, variance / _MIN_TOTAL_Z_SCORE)  # The degrees of freedom omit this noise.
    outliers = excesses * (excesses > _MIN_SET_Z_SCORE * _MIN_SET_Z_SCORE * noises) / variance
    square_sum = sum_ordered(np.square(outliers))
    # Nearly equal sets count one effect many times, but effects also show in the units' spread.
    spread = compute_mean(moments.weights, np.square(design.estimates - moments.mean))
    spread -= compute_mean(moments.weights, design.variances) - moments.variance
    variance = min(
        variance, spread * float(np.minimum(set_weights, 1 - set_weights)[is_measured].max())
    )
    return (
        (variance, max(1.0, 1 / square_sum) if square_sum else math.inf) if variance > 0 else None
    )
