"""Step 8: measure the effects of shared IDs that no factor has.

An ID with an effect makes its holders deviate together. The sum of the products of their residuals
estimates the variance that all such IDs add, and needs no search for them.
"""

import math

import numpy as np

from forkline.pooling.means.moments import Design, Moments
from forkline.pooling.means.sampled_sets import MIN_LARGE_FRACTION, SampledSets
from forkline.pooling.means.views import MIN_SAMPLE_ID_COUNT
from forkline.pooling.numerics.arithmetic import (
    compute_mean,
    normalize_weights,
    round_levels,
    sum_by_group,
    sum_ordered,
)
from forkline.pooling.numerics.arrays import Array, Floats

# The residuals of a branch with this many units lose little of other effects with their mean.
_MIN_CENTERED_UNIT_COUNT = 8
_MIN_TOTAL_Z_SCORE, _MIN_SET_Z_SCORE = 2, 3
# Among m sets without effects, the largest squared z score is about ln 4 times the bits of m.
_LN_4, _Z_SQUARE_MARGIN = 1.386, 8
_MIN_RESIDUAL_SHARE = 0.1  # A set of more units is an ID that is common to the run.
_MIN_SETTING_COUNT, _MAX_SETTING_WEIGHT = 0.1, 0.75


def measure_set_effects(
    sampled: SampledSets,
    is_measured: Array,
    is_incomplete: bool,
    test_counts: Floats,
    id_counts: Array,
    design: Design,
    moments: Moments,
) -> tuple[float, float] | None:
    """Return the variance that the sets `is_measured` add, and its degrees of freedom.

    It must be significant, unless the search for factors `is_incomplete`. Each ID may be one of a
    unit's `test_counts` tests, whose own variance the evidence already has. `id_counts` omit the
    IDs that all units hold.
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
    # The mean contains a set's effect times its weight, so the residuals have only the rest.
    is_partial = 1 - set_weights >= _MIN_RESIDUAL_SHARE
    leverages = 1 / np.square(1 - set_weights * is_partial)
    is_outlier = excesses > _MIN_SET_Z_SCORE * _MIN_SET_Z_SCORE * noises
    outliers = excesses * leverages * is_outlier
    counts = (compute_mean(weights, each[units]) for each in (test_counts, id_counts))
    candidates = _count_settings(sampled, set_weights, is_measured & is_partial, *counts)
    is_setting = _select_settings(excesses, noises, set_weights, *candidates)
    variance = 0.0
    error, total = math.sqrt(2 * sum_ordered(np.square(noises))), sum_ordered(excesses)
    max_square = _Z_SQUARE_MARGIN + _LN_4 * int(np.count_nonzero(is_measured)).bit_length()
    if (
        total > _MIN_TOTAL_Z_SCORE * error * (not is_incomplete)
        or (excesses * is_partial > max_square * noises).any()
    ):
        variance = sum_ordered(outliers) + max(0.0, sum_ordered(excesses * ~is_outlier))
        variance += min(error, variance / _MIN_TOTAL_Z_SCORE)  # The degrees of freedom omit this.
    if not (variance := max(variance, sum_ordered(excesses * leverages * is_setting))):
        return None
    square_sum = sum_ordered(np.square(outliers / variance))
    # Nearly equal sets count one effect many times, but effects also show in the units' spread.
    spread = compute_mean(moments.weights, np.square(design.estimates - moments.mean))
    spread -= compute_mean(moments.weights, design.variances) - moments.variance
    ratios = np.where(
        is_outlier | is_setting,
        set_weights * (1 - set_weights) * leverages,
        np.minimum(set_weights, 1 - set_weights),
    )
    variance = min(variance, spread * float(ratios[is_measured].max()))
    return (
        (variance, max(1.0, 1 / square_sum) if square_sum else math.inf) if variance > 0 else None
    )


def _count_settings(
    sampled: SampledSets,
    set_weights: Floats,
    is_measured: Array,
    test_count: float,
    id_count: float,
) -> tuple[float, Array]:
    """Return how many measured sets of the average unit are no tests, and which sets they may be.

    That unit has `id_count` IDs other than the common ones.
    """
    count = sum_ordered(set_weights * is_measured) - test_count
    private_count = id_count - sum_ordered(set_weights * sampled.id_counts)
    if count < _MIN_SETTING_COUNT and count + private_count < MIN_SAMPLE_ID_COUNT <= private_count:
        # Most private IDs are tests, so the few spare IDs may be among the shared ones.
        is_large = (set_weights >= MIN_LARGE_FRACTION) & (set_weights <= _MAX_SETTING_WEIGHT)
        count, is_measured = count + private_count, is_measured & is_large
    if count < _MIN_SETTING_COUNT or test_count < MIN_SAMPLE_ID_COUNT:
        return 0.0, is_measured
    return min(count, MIN_SAMPLE_ID_COUNT), is_measured


def _select_settings(
    excesses: Floats, noises: Floats, set_weights: Floats, count: float, is_candidate: Array
) -> Array:
    """Return the candidates with the highest z scores, of which the average unit holds `count`.

    The effects of settings may be too weak to be significant among all sets, and still exceed
    those of the tests. These sets are the least favorable choice of settings.
    """
    is_selected = np.zeros(len(excesses), np.bool_)
    if count and len(indexes := np.flatnonzero(is_candidate & (excesses > 0) & (noises > 0))):
        levels = round_levels(excesses[indexes] / noises[indexes])
        indexes = indexes[np.argsort(-levels, kind="stable")]
        is_selected[indexes] = np.cumsum(set_weights[indexes]) - set_weights[indexes] / 2 < count
    return is_selected
