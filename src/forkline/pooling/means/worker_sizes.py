"""Measures the bias from workers whose sample count depends on their score, as in a work queue."""

import math
from dataclasses import dataclass

import numpy as np

from forkline.pooling.means.arithmetic import (
    compute_critical_value,
    compute_mean,
    normalize_weights,
    sum_by_group,
    sum_ordered,
)
from forkline.pooling.means.units import Units
from forkline.pooling.queries import Floats, Integers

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
    error, equal_error, shift_error = (
        math.sqrt(sum_ordered(np.square(sum_by_group(workers, each * residuals))))
        for each in (weights, equal_weights, equal_weights - weights)
    )
    shift = sum_ordered(equal_weights * residuals)
    if abs(shift) <= compute_critical_value(_CONFIDENCE) * shift_error:
        return None
    return EqualWorkers(shift, max(0.0, equal_error * equal_error - error * error))
