"""Distinguishes settings from the tests' own inputs, among IDs that are listed by test."""

import numpy as np

from forkline.pooling.numerics.arithmetic import compute_chi_squared_ratio, sum_ordered
from forkline.pooling.numerics.arrays import Floats, Integers
from forkline.pooling.queries.evidence_queries import KeyedSums

# A larger excess of IDs over a holder set's tests means that the tests' input counts vary.
_MAX_SETTING_ID_COUNT, _MIN_TESTS_PER_SETTING_ID = 3, 4
_HETEROGENEITY_LEVEL = 0.9
_SHRINKAGE = 2
_MIN_SHARD_RATIO = 3


def classify_holder_sets(id_sets: KeyedSums, test_sets: KeyedSums) -> tuple[Integers, Integers]:
    """Return the keys of the holder sets that have a setting, and of those that may have one.

    If tests have unequal numbers of inputs, the count of IDs does not show whether the holders of
    some tests also have a setting. Such a set is ambiguous; see `find_shard_sets`.
    """
    keys, id_rows, test_rows = np.intersect1d(id_sets.keys, test_sets.keys, return_indices=True)
    if not len(keys):
        return id_sets.keys, keys
    id_counts, test_counts = id_sets.sums[id_rows, 0], test_sets.sums[test_rows, 0]
    ids_per_test = max(1, np.sort(id_counts // test_counts)[(len(keys) - 1) // 2])
    has_inputs = test_counts < 2 * id_counts
    excess_counts = (id_counts - ids_per_test * test_counts) * has_inputs
    limits = np.minimum(_MAX_SETTING_ID_COUNT, test_counts // _MIN_TESTS_PER_SETTING_ID)
    if (excess_counts <= limits).all():
        has_inputs &= excess_counts <= 0
    is_ambiguous = has_inputs & (id_counts > test_counts) & excess_counts[has_inputs].any()
    return np.delete(id_sets.keys, id_rows[has_inputs]), keys[is_ambiguous]


def find_shard_sets(members: Integers, keys: Integers, test_sets: KeyedSums) -> Integers:
    """Return the ambiguous sets that are shards, given the record and set key of each membership.

    A shard has several times the tests of any other ambiguous set of its records. It may have a
    setting of any strength, whereas other sets arise from which tests each record happens to hold.
    """
    counts = test_sets.sums[np.searchsorted(test_sets.keys, keys), 0]
    max_counts = np.zeros(members.max(initial=0) + 1, np.int64)
    np.maximum.at(max_counts, members, counts)
    is_large = _MIN_SHARD_RATIO * counts > max_counts[members]
    is_shard = is_large & (np.bincount(members, is_large)[members] == 1)
    return np.setdiff1d(keys, keys[~is_shard | (counts < _MIN_TESTS_PER_SETTING_ID)])


def rate_heterogeneity(labels: Integers, estimates: Floats, variances: Floats) -> float:
    """Return the variance of the sets' effects over that of their noise, limited to 0 to 1.

    The estimate is shrunk, because that of a few sets without effects is often large.
    """
    q, degrees_of_freedom = _compute_cochran_q(labels, estimates, variances)
    return min(1.0, max(0.0, (q - _SHRINKAGE) / max(1, degrees_of_freedom) - 1))


def has_heterogeneous_sets(labels: Integers, estimates: Floats, variances: Floats) -> bool:
    """Return whether the means of the sets differ by more than their tests explain."""
    q, count = _compute_cochran_q(labels, estimates, variances)
    return count > 0 and q > count * compute_chi_squared_ratio(_HETEROGENEITY_LEVEL, count)


def _compute_cochran_q(labels: Integers, estimates: Floats, variances: Floats) -> tuple[float, int]:
    """Return Cochran's Q for the means of the sets, and its degrees of freedom.

    The records of a set may hold the same tests, so its variance is the mean of their `variances`.
    """
    order = np.lexsort((variances, estimates))  # The sums must not depend on the workers' names.
    _, sets, sizes = np.unique(labels[order], return_inverse=True, return_counts=True)
    if len(sizes) < 2:
        return 0.0, 0
    means = np.bincount(sets, estimates[order]) / sizes
    set_variances = np.bincount(sets, variances[order]) / sizes
    weights = set_variances.min() / set_variances
    residuals = means - sum_ordered(weights * means) / sum_ordered(weights)
    return sum_ordered(weights * np.square(residuals)) / float(set_variances.min()), len(sizes) - 1
