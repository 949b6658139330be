"""Measures the bias from workers whose weight depends on their score, as in a work queue.

A worker's weight grows with its sample count and, through its discount, with its private IDs.
"""

import math
from dataclasses import dataclass

import numpy as np

from forkline.pooling.means.moments import Design, Moments
from forkline.pooling.means.units import Units
from forkline.pooling.numerics.arithmetic import (
    compute_critical_value,
    compute_mean,
    normalize_weights,
    sum_by_group,
    sum_ordered,
)
from forkline.pooling.numerics.arrays import Floats, Integers
from forkline.pooling.queries.evidence_queries import Rounds, gather_rounds
from forkline.pooling.structure.fork_sizes import (
    WEAK_TREND_CONFIDENCE,
    correlate_sizes,
    has_many_uneven_sizes,
    is_correlation_significant,
)

_CONFIDENCE = 0.9
_ROUNDING_ERROR = 1e-6  # of the ratio of two weights


@dataclass(frozen=True)
class EqualWorkers:
    """The mean in which a worker's weight grows with neither its samples nor its private IDs."""

    shift: float  # from the estimate
    added_variance: float  # beyond that of the estimate


def fit_equal_workers(
    workers: Integers, units: Units, design: Design, moments: Moments, all_discounts: list[Floats]
) -> Rounds[list[EqualWorkers]]:
    """Return the means that the interval must cover, with the discounts of `design` or even ones.

    `workers` has the worker of each unit, and `all_discounts` are from `list_even_discounts`.
    """
    candidates = [design.discounts]
    for discounts in all_discounts:
        if all(_are_unequal(discounts / other) for other in candidates):
            candidates.append(discounts)
    tasks = (_fit_discounts(workers, units, design, moments, each) for each in candidates)
    return list(filter(None, (yield from gather_rounds(tasks))))


def _are_unequal(values: Floats) -> bool:
    return bool(np.ptp(values) > _ROUNDING_ERROR * values.max())


def _fit_discounts(
    workers: Integers, units: Units, design: Design, moments: Moments, even_discounts: Floats
) -> Rounds[EqualWorkers | None]:
    weights, ratios = moments.weights, design.discounts / even_discounts
    sizes = sum_by_group(workers, units.sample_counts)[workers] * ratios
    if not _are_unequal(sizes):
        return None
    equal_weights = normalize_weights(weights / sizes)
    residuals = units.estimates - moments.mean
    # A dominant worker sets the mean, so only its distance from the others shows its variance.
    other_weights = np.maximum(1e-9, 1 - sum_by_group(workers, weights)[workers])
    error, equal_error, shift_error = (
        math.sqrt(sum_ordered(np.square(sum_by_group(workers, each * residuals))))
        for each in (weights, equal_weights, (equal_weights - weights) / other_weights)
    )
    shift, added_variance = sum_ordered(equal_weights * residuals), 0.0
    value = compute_critical_value(_CONFIDENCE)
    is_covered = abs(shift) > value * shift_error
    if even_discounts is design.discounts:
        is_covered = is_covered or _has_weak_trend(workers, units.sample_counts, residuals)
    else:
        # The residuals do not show the noise of the tests that workers share.
        covariances = yield from moments.view.multiply_covariances(design.variances, equal_weights)
        variance = sum_ordered(equal_weights * covariances)
        added_variance = variance - moments.variance
        noise = sum_ordered((equal_weights - weights) * (covariances - moments.covariances))
        is_covered &= shift * shift > value * value * noise
        # If effects dominate the noise, a bias that the test misses can exceed the standard error.
        spread = compute_mean(equal_weights, np.square(residuals - shift))
        is_covered |= spread > 2 * (compute_mean(equal_weights, design.variances) - variance)
    if not is_covered:
        return None
    added_variance = max(0.0, added_variance, equal_error * equal_error - error * error)
    return EqualWorkers(shift, added_variance)


def _has_weak_trend(workers: Integers, sample_counts: Floats, residuals: Floats) -> bool:
    """Apply the t test with weights by size, which has the most power if noise dominates."""
    groups = np.unique(workers, return_inverse=True)[1]
    if not has_many_uneven_sizes(sizes := sum_by_group(groups, sample_counts)):
        return False
    means = sum_by_group(groups, sample_counts * residuals) / sizes
    _, correlation = correlate_sizes(np.zeros(len(sizes), np.int64), sizes, means)
    return is_correlation_significant(correlation, len(sizes) - 2, WEAK_TREND_CONFIDENCE)
