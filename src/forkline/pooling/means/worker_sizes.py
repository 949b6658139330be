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
    all_ratios = [np.ones(len(workers))]
    for discounts in all_discounts:
        if all(_are_unequal(design.discounts / discounts / other) for other in all_ratios):
            all_ratios.append(design.discounts / discounts)
    sizes, tasks = sum_by_group(workers, units.sample_counts)[workers], []
    has_unequal_sizes = _are_unequal(sizes)
    residuals = units.estimates - moments.mean
    for ratios in all_ratios[1:]:
        tasks.append(_fit_even_discounts(workers, design, moments, ratios, covers_effects=True))
        if has_unequal_sizes:
            tasks.append(_fit_even_discounts(workers, design, moments, ratios * sizes))
    fits = list(filter(None, (yield from gather_rounds(tasks))))
    if has_unequal_sizes:
        equal_weights = normalize_weights(moments.weights / sizes)
        fit, is_significant = _measure_shift(workers, residuals, moments.weights, equal_weights)
        if is_significant or _has_weak_trend(workers, units.sample_counts, residuals):
            fits.append(fit)
    return fits


def _are_unequal(values: Floats) -> bool:
    return bool(np.ptp(values) > _ROUNDING_ERROR * values.max())


def _measure_shift(
    workers: Integers, residuals: Floats, weights: Floats, equal_weights: Floats
) -> tuple[EqualWorkers, bool]:
    """Return the mean with `equal_weights`, and whether it differs for independent `workers`."""
    # A dominant worker sets the mean, so only its distance from the others shows its variance.
    other_weights = np.maximum(1e-9, 1 - sum_by_group(workers, weights)[workers])
    error, equal_error, shift_error = (
        math.sqrt(sum_ordered(np.square(sum_by_group(workers, each * residuals))))
        for each in (weights, equal_weights, (equal_weights - weights) / other_weights)
    )
    shift = sum_ordered(equal_weights * residuals)
    fit = EqualWorkers(shift, max(0.0, equal_error * equal_error - error * error))
    return fit, abs(shift) > compute_critical_value(_CONFIDENCE) * shift_error


def _fit_even_discounts(
    workers: Integers,
    design: Design,
    moments: Moments,
    divisors: Floats,
    covers_effects: bool = False,
) -> Rounds[EqualWorkers | None]:
    """Return the mean whose weights are divided by `divisors`, if it differs significantly.

    If effects dominate the noise, a bias that the test misses can exceed the standard error. With
    `covers_effects`, the mean then needs no significance.
    """
    weights, residuals = (
        normalize_weights(moments.weights / divisors),
        design.estimates - moments.mean,
    )
    fit, is_covered = _measure_shift(workers, residuals, moments.weights, weights)
    if not (is_covered or covers_effects):
        return None
    # The residuals do not show the noise of the tests that workers share.
    covariances = yield from moments.view.multiply_covariances(design.variances, weights)
    variance, value = sum_ordered(weights * covariances), compute_critical_value(_CONFIDENCE)
    noise = sum_ordered((weights - moments.weights) * (covariances - moments.covariances))
    is_covered &= fit.shift * fit.shift > value * value * noise
    spread = compute_mean(weights, np.square(residuals - fit.shift))
    has_effects = spread > 2 * (compute_mean(weights, design.variances) - variance)
    if not (is_covered or (covers_effects and has_effects)):
        return None
    return EqualWorkers(fit.shift, max(fit.added_variance, variance - moments.variance))


def _has_weak_trend(workers: Integers, sample_counts: Floats, residuals: Floats) -> bool:
    """Apply the t test with weights by size, which has the most power if noise dominates."""
    groups = np.unique(workers, return_inverse=True)[1]
    if not has_many_uneven_sizes(sizes := sum_by_group(groups, sample_counts)):
        return False
    means = sum_by_group(groups, sample_counts * residuals) / sizes
    _, correlation = correlate_sizes(np.zeros(len(sizes), np.int64), sizes, means)
    return is_correlation_significant(correlation, len(sizes) - 2, WEAK_TREND_CONFIDENCE)
