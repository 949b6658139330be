"""Step 4: divide the weight of a shard among the units that executed it."""

import math

import numpy as np

from forkline.pooling.means.covariance import View, build_view
from forkline.pooling.means.units import Units
from forkline.pooling.means.views import MIN_SAMPLE_ID_COUNT
from forkline.pooling.numerics.arithmetic import (
    compute_chi_squared_ratio,
    select_one_row,
    sum_by_group,
    sum_ordered,
)
from forkline.pooling.numerics.arrays import Array, Floats, Integers
from forkline.pooling.numerics.key_groups import find_first_rows, number_labels
from forkline.pooling.queries.evidence_queries import RecordColumns, Rounds, gather_rounds
from forkline.pooling.structure.linked_executions import link_executions
from forkline.records.record_layout import TEST_CASE_MASK, UNSPECIFIED_KIND_MASK

# Sets that differ by fewer tests on average are one suite with omissions, and are equal by chance.
_MIN_SAMPLED_DIFFERENCE = 2
# So many workers with a set that is no shard replicate a suite. Its subsets lack some of its tests.
_MIN_SUITE_WORKER_COUNT = 4
_AGREEMENT_LEVEL = 0.05  # of the test that units with equal sets agree better than others


def find_shards(view: View, test_sets: Integers, forks: Integers | None = None) -> Rounds[Array]:
    """Return which rows of `view` have a shard as their test set, and share it with other rows.

    A shard is one of several test sets that each have a test that no other set has, or that are
    sampled from a pool. The rows of any other set may be separate workers without private tests,
    such as those of a whole suite, or those that timed out at the same test. So are those of
    a part of a replicated suite, if they are many, or all the rows of their `forks`.
    """
    _, sets, counts = np.unique(test_sets, return_inverse=True, return_counts=True)
    if counts.max() == 1 or len(counts) == 1:
        return np.zeros(len(sets), np.bool_)
    firsts = select_one_row(sets, indexes := np.arange(len(sets)))
    (own_counts, _), (private_counts, _) = yield from gather_rounds(
        view.count_owned_ids(order, True) for order in (firsts, indexes)
    )
    # The private IDs of several flat lists with one test set are observations.
    is_shard = own_counts[firsts] > private_counts[firsts] * (counts > 1)
    may_be_sampled = ~is_shard & (counts <= math.isqrt(len(sets)))
    if (may_be_sampled & (counts > 1)).any():
        differences = yield from _measure_set_differences(view, firsts, private_counts[firsts])
        is_sampled = may_be_sampled & (differences >= _MIN_SAMPLED_DIFFERENCE * (len(counts) - 1))
        if (is_suite := ~(is_shard | is_sampled) & (counts >= _MIN_SUITE_WORKER_COUNT)).any():
            is_part = yield from _find_suite_parts(view, firsts, private_counts, is_suite)
            is_replicated = counts > _MIN_SUITE_WORKER_COUNT
            if forks is not None:
                is_mixed = (
                    np.bincount(forks, sets != sets[select_one_row(forks, indexes)][forks]) > 0
                )
                is_replicated |= np.bincount(sets, is_mixed[forks]) == 0
            is_sampled &= ~(is_part & is_replicated)
        is_shard |= is_sampled
    is_repeated: Array = is_shard & (counts > 1) & (np.count_nonzero(is_shard) > 1)
    return is_repeated[sets]


def _find_suite_parts(
    view: View, rows: Integers, private_counts: Integers, is_suite: Array
) -> Rounds[Array]:
    """Return which of `rows` share no ID outside the largest of those for which `is_suite`."""
    sizes = (view.sizes - private_counts)[rows]
    suites = rows[is_suite & (sizes == sizes[is_suite].max())]
    indicators = np.bincount(suites, minlength=len(view.rows)).astype(np.float64)
    overlaps = np.rint((yield from view.multiply_overlaps(indicators))[rows])
    is_part: Array = overlaps >= sizes * len(suites)
    return is_part


def _measure_set_differences(
    view: View, rows: Integers, private_counts: Integers
) -> Rounds[Floats]:
    """For each of `rows`, sum over the others the shared IDs that only the smaller of the two has.

    The sum is 0 for nested sets, such as a suite and its prefixes.
    """
    indicators = np.bincount(rows, minlength=len(view.rows)).astype(np.float64)
    overlaps = np.rint((yield from view.multiply_overlaps(indicators))[rows]) - private_counts
    sizes = view.sizes[rows] - private_counts
    sorted_sizes = np.sort(sizes)
    ranks = np.searchsorted(sorted_sizes, sizes)
    max_overlaps = np.r_[0, np.cumsum(sorted_sizes)][ranks] + sizes * (len(rows) - ranks)
    differences: Floats = max_overlaps - overlaps
    return differences


def compute_set_shares(columns: RecordColumns, units: Units) -> Rounds[Floats]:
    """Return the inverse of the number of units on each unit's shard, or 1 if it has no shard."""
    sets = units.test_sets[units.rows]
    forks = number_labels(columns.node_parents[columns.node_indexes[units.rows]])[1]
    is_shard = yield from find_shards(build_view(columns, TEST_CASE_MASK, units.rows), sets, forks)
    return 1 / np.where(is_shard, np.bincount(sets)[sets], 1)


def find_agreeing_sets(units: Units, shares: Floats, branches: Integers) -> Integers | None:
    """Return equal labels for units that may be executions of one worker, or None if none are.

    Workers that omit a few tests of one suite have no shards, and can have equal sets by chance.
    But then their estimates differ as much as any others. `shares` are from `compute_set_shares`.
    """
    sets = units.test_sets[units.rows]
    counts = np.bincount(sets)[sets]
    is_candidate = (shares == 1) & (counts > 1) & (counts <= math.isqrt(len(sets)))
    if not is_candidate.any():
        return None
    firsts, indexes = find_first_rows(sets), np.arange(len(sets))
    # A set whose units are a whole branch already is one replicate.
    is_split = np.bincount(sets, branches != branches[firsts])[sets] > 0
    is_candidate &= is_split | (np.bincount(branches)[branches] > counts)
    labels = np.where(is_candidate, firsts, indexes)
    if not (degrees_of_freedom := int(np.count_nonzero(labels != indexes))):
        return None
    residuals = units.estimates - sum_ordered(units.estimates) / len(sets)
    means = sum_by_group(labels, residuals)[labels] / np.bincount(labels)[labels]
    within = sum_ordered(np.square(residuals - means)) / degrees_of_freedom
    total = sum_ordered(np.square(residuals)) / (len(sets) - 1)
    ratio = compute_chi_squared_ratio(_AGREEMENT_LEVEL, degrees_of_freedom)
    return labels if within < ratio * total else None


def estimate_overlap_shares(
    columns: RecordColumns, units: Units, holder_counts: Floats, set_shares: Floats
) -> Rounds[Floats | None]:
    """Return each unit's mean share of its rare tests, or None if no units share such a test.

    Executions of one shard need not have equal test sets: one may be interrupted, and a flat list
    has other IDs too. They share tests that few units hold, compared with the mean `holder_counts`.
    A unit without rare or private tests keeps its element of `set_shares`.
    """
    max_holder_count = math.isqrt(round(float(np.median(holder_counts))))
    if max_holder_count < 2:
        return None
    view = build_view(columns, TEST_CASE_MASK, units.rows)
    rare, private = yield from gather_rounds(
        view.sum_holder_range(*limits) for limits in ((2, max_holder_count), (1, 1))
    )
    if not rare.id_counts.any():
        return None
    # The private IDs of a flat list with more IDs than samples may all be observations.
    excess_counts = (columns.view_sizes[UNSPECIFIED_KIND_MASK] - columns.sample_counts)[units.rows]
    private_counts = private.id_counts * (excess_counts < MIN_SAMPLE_ID_COUNT)
    counts = rare.id_counts + private_counts
    return np.where(counts > 0, (rare.shares + private_counts) / np.maximum(counts, 1), set_shares)


def compute_linked_shares(
    columns: RecordColumns, units: Units, has_rare_tests: bool
) -> Rounds[Floats | None]:
    """Return each unit's share of its `LinkedExecutions`, or None if those link only equal sets."""
    sizes = build_view(columns, TEST_CASE_MASK, units.rows).sizes
    if not (has_rare_tests or np.ptp(sizes)):
        return None
    shards, groups = yield from link_executions(columns.test_set_indexes, units.rows)
    if len(np.unique(groups)) == len(np.unique(columns.test_set_indexes[units.rows])):
        return None
    shares, max_count = np.ones(len(shards)), math.isqrt(len(shards))
    for counts in np.bincount(shards)[shards], np.bincount(groups[np.unique(shards)])[groups]:
        shares /= np.where(counts <= max_count, counts, 1)
    return shares
