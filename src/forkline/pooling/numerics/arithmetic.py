"""Arithmetic whose result is the same, bit for bit, on every machine.

The method uses only operations that IEEE 754 rounds exactly (+, -, *, /, sqrt), in a fixed order.
Distribution functions depend on the platform's math library in their last bits, so they are
evaluated on scalars and rounded to fewer bits.
"""

import math

import numpy as np
from numpy.typing import NDArray
from scipy import special

from forkline.compiled.intrinsics import compile_kernel
from forkline.compiled.kernel_helpers import compile_helper
from forkline.pooling.numerics import special_functions
from forkline.pooling.numerics.arrays import Array, Floats, Integers

SCORE_STEP = 1 / 60  # discrete scores are multiples of this
_FLOAT32_TOLERANCE = 2**-23
_QUANTILE_BITS = 32
# Beyond this, Student's t is within 2e-6 of the normal distribution.
_MAX_DEGREES_OF_FREEDOM = 1e6
# It is irrational, so that no simple fraction lies halfway between two levels.
LEVEL_COUNT = math.pi * 1e7


def sum_ordered(values: Floats) -> float:
    """Add `values` from first to last. `np.sum` does not specify its order."""
    return _add_values(_convert_to_floats(values)) if len(values) else 0.0


def _convert_to_floats(values: Array) -> Floats:
    """Return `values` with the one type that the kernels are compiled for."""
    is_usable = values.flags.carray and values.dtype == np.float64
    return values if is_usable else np.array(values, np.float64)


@compile_kernel
def _add_values(values: Floats) -> float:
    total: float = values[0]
    for value in values[1:]:
        total += value
    return total


def sum_by_group(groups: Integers, values: Floats, group_count: int = 0) -> Floats:
    """Add the `values` of each group from first to last."""
    return np.bincount(groups, values, group_count).astype(np.float64, copy=False)


def normalize_weights(weights: Floats) -> Floats:
    """Scale non-negative `weights` to sum to 1."""
    return weights / sum_ordered(weights)


def compute_mean(weights: Floats, values: Floats) -> float:
    """Return the weighted mean, centered on the heaviest value so that equal values stay exact."""
    center = float(values[np.argmax(weights)])
    assert weights.shape == values.shape
    total, weight = _add_deviations(_convert_to_floats(weights), _convert_to_floats(values), center)
    return center + total / weight


@compile_kernel
def _add_deviations(weights: Floats, values: Floats, center: float) -> tuple[float, float]:
    """Return the ordered sums of the weighted deviations from `center`, and of the weights."""
    total, weight = weights[0] * (values[0] - center), weights[0]
    for index in range(1, len(values)):
        total += weights[index] * (values[index] - center)
        weight += weights[index]
    return total, weight


def compute_median(values: Floats) -> float:
    """Return `np.median(values)`, without its overhead of 30 us."""
    ordered = np.sort(values)
    return float(ordered[len(values) // 2] + ordered[(len(values) - 1) // 2]) / 2


def are_discrete(estimates: Floats, sample_counts: Array) -> NDArray[np.bool_]:
    """Return which `estimates` may be means of whole points or of their common fractions."""
    return is_multiple(estimates * sample_counts, SCORE_STEP)


def is_multiple(values: Floats, step: float) -> NDArray[np.bool_]:
    """Allow for the rounding to float32, up to a thousandth of `step`."""
    tolerances = np.minimum(np.abs(values) * _FLOAT32_TOLERANCE, step / 1000)
    is_near: NDArray[np.bool_] = np.abs(values - np.rint(values / step) * step) <= tolerances
    return is_near


def find_group_extremes(groups: Integers, values: Floats) -> tuple[Floats, Floats]:
    """Return the lowest and the highest of the `values` in each element's group."""
    lowest, highest = np.full(groups.max() + 1, np.inf), np.full(groups.max() + 1, -np.inf)
    np.minimum.at(lowest, groups, values)
    np.maximum.at(highest, groups, values)
    return lowest[groups], highest[groups]


def select_one_row(groups: Integers, rows: Integers) -> Integers:
    """Return any one of the `rows` of each group. An empty group has an undefined row."""
    selected = np.empty(groups.max() + 1, np.int64)
    selected[groups] = rows
    return selected


def hash_integers(values: Array) -> Array:
    """Return an unsigned 64-bit hash of each of `values`."""
    hashes: Array = values.astype(np.uint64) + np.uint64(1)
    for _ in range(3):
        hashes = (hashes ^ (hashes >> np.uint64(29))) * np.uint64(0x9E3779B97F4A7C15)
    return hashes


def hash_keys(first_key: Array, *keys: Array) -> Array:
    """Return an unsigned 64-bit hash of each row of the integer columns."""
    hashes = hash_integers(first_key)
    for key in keys:
        hashes = hash_integers(hashes ^ key.astype(np.uint64))
    return hashes


def has_ties(*keys: Array) -> bool:
    """Return whether two rows are equal in all columns of `keys`."""
    order = np.lexsort(keys)
    return bool(np.all([key[order[1:]] == key[order[:-1]] for key in keys], axis=0).any())


def round_levels(values: Floats) -> Floats:
    """Return `values` as multiples of a small fraction of the largest, without rounding errors."""
    levels: Floats = np.rint(values / (np.abs(values).max() or 1.0) * LEVEL_COUNT)
    return levels


def generate_signs(seeds: Integers, vector_count: int) -> list[Floats]:
    """Return up to 32 pseudo-random vectors of -1 and 1, each element a function of its seed."""
    hashes = hash_integers(seeds)
    bits = ((hashes >> np.uint64(63 - index)) & np.uint64(1) for index in range(vector_count))
    return [1 - 2 * bit.astype(np.float64) for bit in bits]


def compute_fixed_point_scale(bound: float) -> float:
    """Return the largest power of two that keeps `bound` times it below 2**61."""
    return math.ldexp(1.0, 61 - math.frexp(bound)[1])


@compile_helper
def round_quantile(value: float) -> float:
    """Round `value` up to `_QUANTILE_BITS` significant bits."""
    mantissa, exponent = math.frexp(value)
    return math.ldexp(float(math.ceil(mantissa * 2**_QUANTILE_BITS)), exponent - _QUANTILE_BITS)


@compile_helper
def compute_critical_value(confidence: float, degrees_of_freedom: float = math.inf) -> float:
    """Return the two-sided critical value of Student's t, or of the normal distribution."""
    tail = (1 - confidence) / 2
    if degrees_of_freedom > _MAX_DEGREES_OF_FREEDOM:
        return round_quantile(abs(special_functions.ndtri(tail)))
    return round_quantile(abs(special_functions.stdtrit(degrees_of_freedom, tail)))


@compile_helper
def compute_normal_quantile(probability: float) -> float:
    """Return the probit of `probability`. It is finite at 0 and 1."""
    return round_quantile(special_functions.ndtri(min(max(probability, 2.0**-53), 1 - 2.0**-53)))


@compile_helper
def compute_normal_probability(quantile: float) -> float:
    """Return the normal distribution function at `quantile`."""
    return round_quantile(special_functions.ndtr(quantile))


@compile_helper
def compute_unseen_share(confidence: float, count: float) -> float:
    """Return the upper bound on the probability of an event that none of `count` draws showed."""
    return round_quantile(-math.expm1(math.log((1 - confidence) / 2) / count))


def compute_inflation(degrees_of_freedom: float) -> float:
    """Return (t / z)^2 at one fixed level, for choices that must not depend on the confidence."""
    ratio = compute_critical_value(0.95, degrees_of_freedom) / compute_critical_value(0.95)
    return ratio * ratio


def compute_chi_squared_ratio(probability: float, degrees_of_freedom: float) -> float:
    """Return the `probability` quantile of a chi-squared variable divided by its mean."""
    shape = degrees_of_freedom / 2
    return round_quantile(float(special.gammaincinv(shape, probability)) / shape)
