"""Step 6: weight the units by sample count, or by precision where that is safe.

Sample counts give the mean over the samples whatever the workers' scores are. Precisions give a
narrower interval only if workers differ in noise and not in mean, and are biased otherwise.
"""

import math

import numpy as np

from forkline.pooling.means.units import Units
from forkline.pooling.numerics.arithmetic import compute_mean, normalize_weights, sum_ordered
from forkline.pooling.numerics.arrays import Floats

# Variances estimated from n samples promise a false gain of about 2 / (n - 1), and several times
# as much for skewed scores.
_NOISE_ALLOWANCE = 16.0
_MAX_Z_SCORE = 2.5
_MAX_PRECISION_RATIO = 4.0  # of the most precise unit to the next, per sample


def choose_weights(units: Units, variances: Floats, discounts: Floats) -> Floats:
    """Return the weights of the estimate. `variances` are those of the units' estimates."""
    counts = units.sample_counts
    by_count = normalize_weights(discounts * counts)
    score_variances = variances * counts
    if np.ptp(score_variances) <= 1e-9 * score_variances.max():
        return by_count
    if len(counts) > 2:
        # No single worker can take the weight by claiming a precision.
        second_smallest = np.partition(score_variances, 1)[1]
        is_implausible = score_variances * _MAX_PRECISION_RATIO < second_smallest
        score_variances = np.where(is_implausible, second_smallest, score_variances)
    effect_variance = _estimate_effect_variance(
        units.estimates, score_variances / counts, discounts
    )
    totals = score_variances + effect_variance * compute_mean(discounts, counts)
    by_precision = normalize_weights(by_count * (totals.min() / totals))

    gain = compute_mean(by_count, totals) / compute_mean(by_precision, totals)
    noise = sum_ordered(by_count * (counts > 1) / np.maximum(counts - 1, 1))
    # The more that shards of several samples differ in mean, the more bias a small gain can bring.
    heterogeneity = compute_mean(by_precision, (counts > 1) * (1 - score_variances / totals))
    if gain <= 1 + _NOISE_ALLOWANCE * noise + heterogeneity:
        return by_count
    # Hausman's test, with each unit as an independent `discounts` fraction of a worker.
    contrast = by_count - by_precision
    residuals = units.estimates - compute_mean(by_precision, units.estimates)
    bias = sum_ordered(contrast * residuals)
    bias_variance = sum_ordered(np.square(contrast) * totals / (counts * discounts))
    bias_z_score = bias / math.sqrt(bias_variance) if bias_variance else 0.0
    ranks = _standardize_ranks(score_variances)
    rank_products = _standardize_ranks(units.estimates) * ranks
    rank_z_score = sum_ordered(rank_products) / len(counts) * math.sqrt(len(counts) - 1)  # Spearman
    z_score = max(abs(bias_z_score), abs(rank_z_score))
    # A long upper tail biases weights by sample variance downward. It skews the t statistics
    # downward too, however much the units' true variances differ.
    t = standardize_values(residuals * np.sqrt(counts / totals), discounts)
    tail_z_score = -compute_mean(discounts, t * t * t) * math.sqrt(sum_ordered(discounts) / 6)
    joint_z_score = abs(bias_z_score + tail_z_score) / math.sqrt(2)
    if max(z_score, abs(tail_z_score), joint_z_score) > _MAX_Z_SCORE:
        return by_count
    return by_precision


def _estimate_effect_variance(estimates: Floats, variances: Floats, discounts: Floats) -> float:
    """Return DerSimonian and Laird's estimate of the variance between units."""
    precisions = discounts / variances
    weights = normalize_weights(precisions)
    q = sum_ordered(precisions * np.square(estimates - compute_mean(weights, estimates)))
    excess = q - sum_ordered(discounts * (1 - weights))
    slope = sum_ordered(precisions * (1 - weights))
    return excess / slope if excess > 0 and slope > 0 else 0.0


def standardize_values(values: Floats, weights: Floats) -> Floats:
    """Return `values` with a weighted mean of 0 and, unless they are all equal, a variance of 1."""
    deviations = values - compute_mean(weights, values)
    return deviations / (math.sqrt(compute_mean(weights, np.square(deviations))) or 1.0)


def _standardize_ranks(values: Floats) -> Floats:
    _, indexes, counts = np.unique(values, return_inverse=True, return_counts=True)
    return standardize_values((np.cumsum(counts) - counts / 2)[indexes], np.ones(len(values)))
