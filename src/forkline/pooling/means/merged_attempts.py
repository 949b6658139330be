"""Bounds the bias from a worker's equal attempts, which have one record ID and so count once."""

import numpy as np

from forkline.pooling.means.declarations import list_paths
from forkline.pooling.means.retries import compute_extreme_shifts
from forkline.pooling.means.units import Units
from forkline.pooling.numerics.arithmetic import are_discrete, find_group_extremes, sum_by_group
from forkline.pooling.queries import Floats, RecordColumns


def bound_merged_attempts(columns: RecordColumns, units: Units, weights: Floats) -> Floats:
    """Return how far the mean falls and rises if each worker's extreme outcome was its usual one.

    A group is the records of one path on the same evidence. It counts if they differ on so few
    tests that further attempts could have equalled one of them.
    """
    if len(units.records) == len(units.rows):
        return np.zeros(2)
    rows = units.records
    estimates, counts = columns.estimates[rows], columns.sample_counts[rows]
    keys = list_paths(columns)[rows] * len(columns.estimates) + columns.evidence_set_indexes[rows]
    _, groups, sizes = np.unique(keys, return_inverse=True, return_counts=True)
    lowest, highest = find_group_extremes(groups, estimates)
    _, values, tie_counts = np.unique(estimates, return_inverse=True, return_counts=True)
    may_tie = are_discrete(estimates, counts) | (tie_counts[values] > 1)
    # Two attempts that differ on d tests on average are equal with a probability below exp(-d).
    differing_counts = np.rint(counts * np.minimum(1.0, highest - lowest))
    may_tie &= differing_counts <= 1 + np.frexp(sizes)[1][groups]
    is_open = (sum_by_group(groups, may_tie.astype(np.float64)) > 0)[groups]
    record_weights = weights[units.record_units] * units.record_shares * is_open
    return compute_extreme_shifts(groups, record_weights, estimates)
