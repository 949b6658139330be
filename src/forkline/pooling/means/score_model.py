"""Steps 2 and 5: name the score model, and derive each unit's variance under it."""

import math
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from forkline.pooling.means.units import Units
from forkline.pooling.numerics.arithmetic import SCORE_STEP, compute_mean, is_multiple, sum_ordered
from forkline.pooling.numerics.arrays import Floats
from forkline.pooling.queries.evidence_queries import RecordColumns
from forkline.results import ScoreModel

# Passes and failures that a worker may add to smooth its rate: none, Jeffreys, Laplace, Agresti.
_PSEUDO_COUNTS = (0.0, 0.5, 1.0, 2.0)
_FORMULA_TOLERANCE = 0.001
_MIN_MATCHING_FRACTION = 0.9
# The usual guard against a variance of 0, and the sample count from which it is no coincidence.
_MAX_EPSILON = 1.001e-3
_MIN_EPSILON_SAMPLE_COUNT = 10
_MAX_GRADE_SUM_RATIO = 2.5  # to the sum of squares
# Continuous scores have the moments of two such values in under one run of a thousand.
_TWO_VALUE_STEP, _MAX_TWO_VALUE_STEPS, _TWO_VALUE_TOLERANCE = 0.5, 2000, 1e-7
_MIN_TWO_VALUE_SAMPLE_COUNT, _MAX_RARE_SCORE_COUNT = 3, 5000
# A guard against a variance of 0 is at most this share of any measured variance.
_MAX_GUARD_SHARE = 0.1
_MAX_STATED_DIGIT_COUNT, _MAX_ROUNDED_DIGIT_COUNT, _DIGIT_TOLERANCE = 3, 6, 1e-9


@dataclass(frozen=True)
class NamedModel:
    """The score model of a run, and its range unless it is `unbounded`."""

    model: ScoreModel
    bounds: tuple[float, ...] | None
    is_binomial: bool = False  # every score is at a bound, and the precisions follow from the rates
    is_graded: bool = False  # the scores are steps from 0 to 1, and so have no long tail
    two_values: tuple[float, float] | None = None  # the only ones that the records imply

    @property
    def width(self) -> float:
        """The width of the range, or 0 if there is none."""
        return self.bounds[1] - self.bounds[0] if self.bounds else 0.0


@dataclass(frozen=True)
class ScoreVariances:
    """The variance of one score. The arrays have one row per unit, except `is_placeholder`."""

    used: Floats  # positive
    observed: Floats  # from the unit alone; may be 0
    measured: Floats  # within the unit, without Bessel's correction; 0 for a placeholder
    is_placeholder: NDArray[np.bool_]  # of each record: its precision measures no spread
    has_spread: bool  # false if all scores are equal, so that no variance is measured
    # The weights of the units whose scores all equal the lowest such score, and the highest one.
    end_shares: tuple[float, float]
    ceiling_share: float  # the second of these, unless that score is negative
    is_unknown: bool = False  # the scores are unbounded and equal, so the placeholders are used
    pooled: float = 0.0  # replaces the placeholders


def select_score_model(columns: RecordColumns, bounds: tuple[float, ...] | None) -> NamedModel:
    """Return `bounded` for declared `bounds`, `pass_fail` for pass rates, and else `unbounded`."""
    if bounds is not None:
        return NamedModel("bounded", bounds, _are_pass_rates(columns, *bounds))
    if _are_pass_rates(columns, 0.0, 1.0):
        return NamedModel("pass_fail", (0.0, 1.0), is_binomial=True)
    return NamedModel("unbounded", None, False, _are_grades(columns), _find_two_values(columns))


def sum_squared_deviations(columns: RecordColumns) -> Floats:
    """Return the sum over each record's scores that its precision implies."""
    counts = columns.sample_counts.astype(np.float64)
    return counts * (counts - 1) / columns.precisions * ~_find_derived_precisions(columns, 0.0)


def _are_grades(columns: RecordColumns) -> bool:
    """Return whether each record's sum and sum of squares are those of grades from 0 to 1."""
    means, counts = columns.estimates, columns.sample_counts.astype(np.float64)
    totals = means * counts
    squares = totals * means + sum_squared_deviations(columns)
    # Grades that are all far below 1 may be costs in whole cents.
    return bool(
        (squares <= totals * (1 + _FORMULA_TOLERANCE)).all()
        and sum_ordered(totals) <= _MAX_GRADE_SUM_RATIO * sum_ordered(squares)
        and is_multiple(totals, SCORE_STEP).all()
        and is_multiple(squares, SCORE_STEP * SCORE_STEP).all()
    )


def _find_two_values(columns: RecordColumns) -> tuple[float, float] | None:
    """Return two round values, such as -1 and 1, of which the records are the pass rates.

    Each number of rare scores gives the record with the most spread one pair of values. Mirroring
    a pair about the mean keeps the moments, so of several pairs only one with 0 at an end or in the
    middle counts.
    """
    squares = sum_squared_deviations(columns)
    row = int(np.argmax(squares))
    count, mean = int(columns.sample_counts[row]), columns.estimates[row]
    if count < _MIN_TWO_VALUE_SAMPLE_COUNT or not squares[row]:
        return None
    rates = np.arange(1, min(count // 2, _MAX_RARE_SCORE_COUNT) + 1) / count
    rates = np.r_[rates, 1 - rates]
    widths = np.sqrt(squares[row] / count / (rates * (1 - rates)))
    pairs = (mean + np.array([-rates, 1 - rates]) * widths) / _TWO_VALUE_STEP
    rounded = np.rint(pairs)
    is_round = (np.abs(pairs - rounded) <= _TWO_VALUE_TOLERANCE * widths).all(axis=0)
    is_round &= (rounded[0] < rounded[1]) & (np.abs(rounded).max(axis=0) <= _MAX_TWO_VALUE_STEPS)
    candidates = (rounded[:, is_round].T * _TWO_VALUE_STEP).tolist()
    matches = sorted({(a, b) for a, b in candidates if _are_pass_rates(columns, a, b)})
    matches = [(a, b) for a, b in matches if 0 in (a, b, a + b)] or matches
    return matches[0] if len(matches) == 1 else None


def _are_pass_rates(columns: RecordColumns, lowest: float, highest: float) -> bool:
    """Return whether the estimates are pass counts over sample counts, with binomial precisions."""
    width = highest - lowest
    rates, precisions = (columns.estimates - lowest) / width, columns.precisions * width * width
    if rates.min() < 0 or rates.max() > 1:
        return False
    counts = columns.sample_counts.astype(np.float64)
    pass_counts = np.rint(rates * counts)
    errors = np.abs(rates - pass_counts / counts)
    is_rounded = np.abs(rates * 1e4 - np.rint(rates * 1e4)) <= 1e-6
    is_inside = (rates > 0) & (rates < 1)
    is_count = errors <= np.where(is_rounded, 0.00501, 1e-6)
    is_count &= is_inside == ((pass_counts > 0) & (pass_counts < counts))
    min_count = _MIN_MATCHING_FRACTION * np.count_nonzero(is_inside)
    if np.count_nonzero(is_count & is_inside) < min_count:
        return False
    is_match = ~is_inside & (counts <= _MAX_EPSILON * precisions)
    is_match &= counts >= _MIN_EPSILON_SAMPLE_COUNT
    for pseudo_count in _PSEUDO_COUNTS:
        smoothed = (pass_counts + pseudo_count) / (counts + 2 * pseudo_count)
        implied_counts = smoothed * (1 - smoothed) * precisions
        for divisors in (counts - 1, counts, counts + 2 * pseudo_count):
            is_match |= np.abs(implied_counts - divisors) < _FORMULA_TOLERANCE * divisors
    is_match &= is_count
    return bool(is_match.any() and np.count_nonzero(is_match & is_inside) >= min_count)


def estimate_score_variances(
    columns: RecordColumns, units: Units, scale: NamedModel, sample_weights: Floats
) -> ScoreVariances:
    """Return the variances under `scale`. `sample_weights` are the discounted sample counts."""
    estimates, counts = units.estimates, units.sample_counts
    reported = units.variances * counts
    is_placeholder = _find_derived_precisions(columns, scale.width)
    if scale.bounds:
        is_placeholder |= np.isin(columns.estimates, scale.bounds)
    else:
        is_placeholder |= _find_guarded_precisions(columns, ~is_placeholder)
    is_placeholder = is_placeholder[units.records]
    lacks_spread = np.bincount(units.record_units, ~is_placeholder) == 0
    mean, sample_count = compute_mean(sample_weights, estimates), sum_ordered(sample_weights)
    low_share, high_share = (
        compute_mean(sample_weights, _find_highest(sign * estimates, lacks_spread, sign * mean))
        for sign in (-1, 1)
    )
    shares = (low_share, high_share), high_share * bool((estimates[lacks_spread] >= 0).any())
    observed, measured = reported, units.variances * (counts - 1) * ~lacks_spread
    if scale.bounds and scale.is_binomial:  # The limit then removes only a formula's smoothing.
        lowest, highest = scale.bounds
        limits = np.maximum(0.0, (estimates - lowest) * (highest - estimates))
        limits *= counts / np.maximum(counts - 1, 1)
        observed = np.where(counts > 1, np.minimum(reported, limits), reported)
    # With Bessel's correction. Fewer than 2 independent samples do not measure a spread.
    correction = sample_count / (sample_count - 1) if sample_count >= 1.5 else 0.0
    squares = (np.square(estimates - mean) + units.spreads) * correction
    observed = np.where(lacks_spread, squares, observed)
    pooled = compute_mean(sample_weights, observed)
    if scale.model == "pass_fail":
        pooled = mean * (1 - mean)
    # The lower limit keeps every precision that replaces a placeholder finite.
    has_spread = pooled > 1e-100
    if not has_spread:
        if not scale.bounds:
            is_replaced, is_unknown = np.zeros_like(is_placeholder), bool(lacks_spread.all())
            return ScoreVariances(
                reported, reported, measured, is_replaced, False, *shares, is_unknown
            )
        pooled = max(1e-100, scale.width * scale.width * 0.5 / (sample_count + 1))
    # Where some workers' scores are all equal, the other workers' variances are selected upward.
    is_pooled = bool(scale.bounds or (lacks_spread & (counts > 1)).any())
    used = np.where(lacks_spread | is_pooled, pooled, reported)
    return ScoreVariances(
        used, observed, measured, is_placeholder, has_spread, *shares, pooled=pooled
    )


def _find_highest(estimates: Floats, mask: NDArray[np.bool_], mean: float) -> Floats:
    """Return 1 for the elements of `mask` with their highest estimate, if it reaches `mean`."""
    highest = estimates.max(where=mask, initial=-math.inf)
    return np.where(
        mask & (estimates == highest) & (highest >= min(mean, estimates.max())), 1.0, 0.0
    )


def _find_guarded_precisions(
    columns: RecordColumns, is_measured: NDArray[np.bool_]
) -> NDArray[np.bool_]:
    """Return which precisions only guard against a variance of 0, as n / max(variance, 1e-6) does.

    Such records tie at the lowest or the highest estimate, far below the variance of any other.
    Without others, their estimate is round, and their variance is that of a usual guard.
    """
    estimates, counts = columns.estimates, columns.sample_counts
    variances, is_guarded = counts / columns.precisions, np.zeros(len(counts), np.bool_)
    ends = [estimates == end for end in (estimates.min(), estimates.max())]
    is_round = is_multiple(estimates, _TWO_VALUE_STEP)
    if not np.ptp(estimates):
        limit = _MAX_EPSILON * min(1.0, float(np.square(estimates[0])) or 1.0)
        is_guarded = is_measured & is_round & (counts >= _MIN_EPSILON_SAMPLE_COUNT)
        is_guarded &= variances <= limit
        return is_guarded
    for is_end, is_other_end in ends, ends[::-1]:
        is_candidate = is_end & is_measured & (counts > 1)
        others = variances[is_measured & ~is_end & ~is_other_end]
        others = others if len(others) else variances[is_measured & is_other_end]
        # A clone or a re-execution ties with its original, whatever its scores are.
        owners = [columns.worker_indexes[is_candidate]]
        owners += [] if is_round[is_end].all() else [columns.test_set_indexes[is_candidate]]
        if len(others) and is_candidate.any() and all(map(np.ptp, owners)):
            is_guarded |= is_candidate & (variances <= _MAX_GUARD_SHARE * others.min())
    return is_guarded


def replace_derived_precisions(
    columns: RecordColumns, scale: NamedModel, variances: ScoreVariances
) -> RecordColumns:
    """Return `columns` with the precisions that the floor uses.

    The precision that is derived for equal scores assumes a range of at least 1. That suits grades
    and scores that are mostly at a ceiling. For others, such as costs, it depends on their unit, so
    the pooled variance replaces it.
    """
    has_range = scale.bounds or scale.is_graded or variances.ceiling_share > 0.5
    if has_range or not variances.is_placeholder.any():
        return columns
    is_derived = _find_derived_precisions(columns, 0.0)
    precisions = np.where(is_derived, columns.sample_counts / variances.pooled, columns.precisions)
    return replace(columns, precisions=precisions)


def _find_derived_precisions(columns: RecordColumns, scale_width: float) -> NDArray[np.bool_]:
    """Return which precisions are those of `score_summary.compute_precision` for equal scores."""
    counts = columns.sample_counts.astype(np.float64)
    rates = 0.5 / (counts + 1)
    squared_widths = counts / (columns.precisions * rates * (1 - rates))
    is_derived = np.zeros(len(counts), np.bool_)
    for width in (np.maximum(1.0, np.abs(columns.estimates)), scale_width):
        is_derived |= np.abs(np.square(width) - squared_widths) < 1e-9 * squared_widths
    return is_derived


def count_degrees_of_freedom(
    columns: RecordColumns,
    units: Units,
    variances: ScoreVariances,
    weights: Floats,
    sample_count: float,
) -> float:
    """Return the degrees of freedom of the variance of a mean of `sample_count` independent scores.

    They are infinite if the precisions cannot be estimates.
    """
    if variances.is_placeholder.any():
        return max(1.0, sample_count - 1)
    counts = units.sample_counts
    if counts.max() < 2 or _is_known_variance(columns, units, variances.used):
        return math.inf
    # Each score of a record of n gives (n - 1) / n degrees of freedom.
    fractions = np.where(counts >= 2, (counts - 1) / counts, 1.0)
    return max(1.0, sample_count * compute_mean(weights, fractions))


def _is_known_variance(columns: RecordColumns, units: Units, variances: Floats) -> bool:
    """Return whether units with different estimates report one variance that is no estimate.

    Units that add a constant each to the scores of the same tests also estimate one variance,
    but with different rounding errors.
    """
    if np.ptp(variances) > 1e-9 * variances.max() or not np.ptp(units.estimates):
        return False
    keys = units.test_sets[units.rows], columns.sample_counts[units.rows]
    if any(map(np.ptp, keys)) or not np.ptp(columns.precisions[units.rows]):
        return True
    values = variances[0], math.sqrt(variances[0]), 1 / units.variances[0]
    return any(_has_digits(x, _MAX_STATED_DIGIT_COUNT) for x in values)


def are_stated_variances(variances: Floats, estimates: Floats) -> bool:
    """Return whether each unit's variance or its root has too few digits for an estimate.

    An estimated deviation may be rounded to two or three digits, but so is its mean then.
    """
    rows = np.unique(np.c_[variances, estimates], axis=0)
    for variance, estimate in rows.tolist():
        is_rounded = _has_digits(estimate, _MAX_ROUNDED_DIGIT_COUNT)
        digit_count = 1 if is_rounded else _MAX_STATED_DIGIT_COUNT
        if not any(_has_digits(x, digit_count) for x in (variance, math.sqrt(variance))):
            return False
    return True


def _has_digits(value: float, digit_count: int) -> bool:
    """Return whether `value` has at most `digit_count` significant decimal digits."""
    return abs(float(f"{value:.{digit_count - 1}e}") - value) <= _DIGIT_TOLERANCE * abs(value)


def estimate_variance_slope(units: Units, variances: ScoreVariances, weights: Floats) -> float:
    """Return the relative change of a score's variance per unit of its mean: skewness / stddev.

    It is the regression of the units' variances on their estimates.
    """
    ratios = variances.observed / (compute_mean(weights, variances.observed) or 1.0) - 1
    if len(weights) < 3 or np.ptp(ratios) <= 1e-9:
        return 0.0
    residuals = units.estimates - compute_mean(weights, units.estimates)
    spread = sum_ordered(weights * np.square(residuals))
    return sum_ordered(weights * residuals * ratios) / spread if spread else 0.0
