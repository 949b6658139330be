"""Measures the bias from workers whose sample count depends on their score, as in a work queue."""

import math
from dataclasses import dataclass

import numpy as np

from forkline.pooling.means.units import Units
from forkline.pooling.numerics.arithmetic import (
    compute_critical_value,
    compute_mean,
    normalize_weights,
    sum_by_group,
    sum_ordered,
)
from forkline.pooling.numerics.arrays import Floats, Integers
from forkline.pooling.structure.fork_sizes import (
    WEAK_TREND_CONFIDENCE,
    correlate_sizes,
    has_many_uneven_sizes,
    is_correlation_significant,
)

_CONFIDENCE = 0.9


@dataclass(frozen=True)
class EqualWorkers:
    """The mean in which a worker's weight does not grow with its sample count."""

    shift: float  # from the estimate
    added_variance: float  # beyond that of the estimate


def fit_equal_workers(workers: Integers, units: Units, weights: Floats) -> EqualWorkers | None:
    """Return that mean if it differs significantly. `workers` has the worker of each unit."""
    sizes = sum_by_group(workers, units.sample_counts)[workers]
    if sizes.min() == sizes.max():
        return None
    equal_weights = normalize_weights(weights / sizes)
    residuals = units.estimates - compute_mean(weights, units.estimates)
    # A dominant worker sets the mean, so only its distance from the others shows its variance.
    other_weights = np.maximum(1e-9, 1 - sum_by_group(workers, weights)[workers])
    error, equal_error, shift_error = (
        math.sqrt(sum_ordered(np.square(sum_by_group(workers, each * residuals))))
        for each in (weights, equal_weights, (equal_weights - weights) / other_weights)
    )
    shift = sum_ordered(equal_weights * residuals)
    is_significant = abs(shift) > compute_critical_value(_CONFIDENCE) * shift_error
    if not (is_significant or _has_weak_trend(workers, units.sample_counts, residuals)):
        return None
    return EqualWorkers(shift, max(0.0, equal_error * equal_error - error * error))


def _has_weak_trend(workers: Integers, sample_counts: Floats, residuals: Floats) -> bool:
    """Apply the t test with weights by size, which has the most power if noise dominates."""
    groups = np.unique(workers, return_inverse=True)[1]
    if not has_many_uneven_sizes(sizes := sum_by_group(groups, sample_counts)):
        return False
    means = sum_by_group(groups, sample_counts * residuals) / sizes
    _, correlation = correlate_sizes(np.zeros(len(sizes), np.int64), sizes, means)
    return is_correlation_significant(correlation, len(sizes) - 2, WEAK_TREND_CONFIDENCE)
