"""Bounds the bias from attempts whose number depends on their scores.

The mean of a group of attempts is biased if a low or a high score causes another attempt. Its
first attempt is not, but the records do not show which one that is.
"""

import numpy as np

from forkline.pooling.means.declarations import list_paths, number_pairs, split_by_trial
from forkline.pooling.means.units import Units
from forkline.pooling.numerics.arithmetic import (
    are_discrete,
    compute_critical_value,
    compute_mean,
    find_group_extremes,
    sum_by_group,
    sum_ordered,
)
from forkline.pooling.numerics.arrays import Floats, Integers
from forkline.pooling.queries.evidence_queries import RecordColumns

_CONFIDENCE = 0.999
# Between these shares of the weight in differing records, `_bound_carried_scores` rises from 0 to
# all. Below them, the workers with one record give `bound_retries` its comparison.
_MIN_REPEATED_SHARE, _FULL_REPEATED_SHARE = 0.1, 0.2


def bound_retries(columns: RecordColumns, units: Units, weights: Floats) -> Floats:
    """Return how far the mean of the first attempts may be below and above that with `weights`.

    Attempts are the workers on one set of tests, and the records of one worker.
    """
    sets = split_by_trial(columns, units.test_sets)[units.rows]
    shifts = _bound_groups(sets, sets, weights, units.estimates, np.ones(len(weights)))
    if len(rows := units.records) == len(units.rows):
        return shifts
    workers, shares = units.record_units, units.record_shares
    sizes, weights = shares / find_group_extremes(workers, shares)[1], weights[workers] * shares
    shifts += _bound_groups(workers, units.test_sets[rows], weights, columns.estimates[rows], sizes)
    shifts += _bound_merged_attempts(columns, units, weights)
    return np.maximum(shifts, _bound_carried_scores(columns, units, weights))


def _bound_merged_attempts(columns: RecordColumns, units: Units, weights: Floats) -> Floats:
    """Return how far the mean falls and rises if each worker's extreme outcome was its usual one.

    A group is the records of one path on the same evidence. It counts if they differ on so few
    tests that further attempts could have equalled one of them, and so had its record ID.
    `weights` are those of `units.records`.
    """
    rows = units.records
    estimates, counts = columns.estimates[rows], columns.sample_counts[rows]
    groups = number_pairs(list_paths(columns)[rows], columns.evidence_set_indexes[rows])
    lowest, highest = find_group_extremes(groups, estimates)
    _, values, tie_counts = np.unique(estimates, return_inverse=True, return_counts=True)
    may_tie = are_discrete(estimates, counts) | (tie_counts[values] > 1)
    # Two attempts that differ on d tests on average are equal with a probability below exp(-d).
    differing_counts = np.rint(counts * np.minimum(1.0, highest - lowest))
    may_tie &= differing_counts <= 1 + np.frexp(np.bincount(groups))[1][groups]
    is_open = (sum_by_group(groups, may_tie.astype(np.float64)) > 0)[groups]
    return _compute_extreme_shifts(groups, weights * is_open, estimates)


def _bound_carried_scores(columns: RecordColumns, units: Units, weights: Floats) -> Floats:
    """Return the shifts of `bound_retries` if a worker's records may keep each other's good scores.

    Means cannot distinguish that from independent attempts, so each of a path's records on the same
    tests may be the first. `weights` are those of `units.records`.
    """
    rows = units.records
    sets, estimates = units.test_sets[rows], columns.estimates[rows]
    groups = number_pairs(list_paths(columns)[rows], sets)
    share = sum_ordered(weights * np.less(*find_group_extremes(groups, estimates)))
    ratio = (share - _MIN_REPEATED_SHARE) / (_FULL_REPEATED_SHARE - _MIN_REPEATED_SHARE)
    return min(1.0, max(0.0, ratio)) * _compute_extreme_shifts(groups, weights, estimates)


def _bound_groups(
    groups: Integers, sets: Integers, weights: Floats, estimates: Floats, sizes: Floats
) -> Floats:
    """The arguments have an element for each attempt. `sizes` is below 1 for a partial one."""
    counts = sum_by_group(groups, sizes)[groups]
    if np.ptp(counts) < 0.5:
        return np.zeros(2)
    residuals = estimates - compute_mean(weights, estimates)
    group_weights = sum_by_group(groups, weights)[groups]
    means = sum_by_group(groups, weights * residuals)[groups] / group_weights
    # Weights by attempt remove the bias of stopping (Wald's identity). They overcorrect it where
    # the groups with more attempts also have other expected scores.
    contrasts = counts / compute_mean(weights, counts) - 1
    shift = sum_ordered(weights * contrasts * means)
    variance = sum_ordered(weights * group_weights * np.square(contrasts))
    variance *= compute_mean(weights, np.square(means))
    # The robust variance is larger if a few groups have all the repeats, or few have none.
    variance = max(variance, sum_ordered(weights * group_weights * np.square(contrasts * means)))
    if shift * shift <= variance:
        return np.zeros(2)
    shrunk = shift - variance / shift
    shifts: Floats = np.clip(
        [-shrunk, shrunk], 0.0, _compute_extreme_shifts(groups, weights, estimates)
    )
    value = compute_critical_value(_CONFIDENCE)
    if shift * shift <= value * value * variance:
        return shifts
    repeats = number_pairs(groups, sets)
    return np.maximum(shifts, _compute_extreme_shifts(repeats, weights, estimates))


def _compute_extreme_shifts(groups: Integers, weights: Floats, estimates: Floats) -> Floats:
    """Return how far the mean falls and rises if each group has its lowest or highest estimate."""
    lowest, highest = find_group_extremes(groups, estimates)
    return np.array([sum_ordered(weights * x) for x in (estimates - lowest, highest - estimates)])
