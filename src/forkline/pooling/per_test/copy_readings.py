"""Finds the records that may be copies, and the runs that remain without them.

The records do not say which of two equal scores came first. So a reading puts them in an order, and
omits each record whose scores all stand in earlier ones. No reading changes the estimate, so a tie
by chance cannot bias it. journal/copies-of-scores.md has the reasons for each condition.
"""

from dataclasses import dataclass, replace

import numpy as np

from forkline.pooling.arrays import Array
from forkline.pooling.per_test.factors import Factor, RecordSet, find_tree_factors
from forkline.pooling.per_test.group_spread import MIN_REPLICATE_COUNT
from forkline.pooling.per_test.score_queries import (
    NO_HOLDER_COUNT,
    MinHoldersQuery,
    NewScoresQuery,
    Sample,
)
from forkline.pooling.queries import Floats, Integers, Rounds

# Scores with less variance in all than 8 fair coins have tie by chance.
_MIN_CLONE_VARIANCE = 2
# In a larger run, the scores of a short record always stand elsewhere by chance, and copies with
# less than _MIN_COPY_SHARE of the scores and of the branches are not worth a pass over all scores.
_MAX_SMALL_RECORD_COUNT, _MIN_COPY_SHARE = 1000, 1 / 200
# Whether an order is by the size of branches or of records, and its direction.
_ORDERS = (False, 1), (False, -1), (True, 1), (True, -1)


@dataclass(frozen=True)
class _Suspects:
    """For each record of a run, why its scores may not stand elsewhere by chance."""

    metric: str
    max_new_counts: Integers  # of scores with which an order of the records omits it; -1 for never
    is_unanimous: Array  # all holders of each of its tests agree
    variances: Floats  # the sum over its scores


def find_readings(branches: Factor, metric: str) -> Rounds[list[RecordSet]]:
    """Return the whole run, and then each smaller subset from which no order omits a record."""
    run, groups, sizes = branches.records, branches.record_groups, branches.records.test_counts
    [holder_counts] = yield [MinHoldersQuery(Sample(metric, branches.grouping, {}, None))]
    matching_counts, differing_counts = holder_counts
    is_shared = (matching_counts > 1) & (holder_counts.min(axis=0) < NO_HOLDER_COUNT)
    if not is_shared.any():
        return [run]
    # A branch that differs from so few holders elsewhere ties by chance.
    limits = np.full(len(branches.labels), NO_HOLDER_COUNT, np.int32)
    np.minimum.at(limits, groups[is_shared], differing_counts[is_shared])
    is_tied = is_shared & (matching_counts < limits[groups])
    run = replace(run, max_copy_counts=np.where(is_tied, limits[groups] - 1, 1))
    is_short = len(sizes) <= _MAX_SMALL_RECORD_COUNT and sizes < _compute_median_size(sizes)
    max_new_counts = (is_tied | is_shared & is_short) - 1
    if np.count_nonzero(is_tied) >= MIN_REPLICATE_COUNT:
        is_merged = sizes >= 2 * np.sort(sizes)[-2]  # it may have further tests
        max_new_counts[is_merged] = sizes[is_merged] // 2
    column, rates = run.columns.metrics.by_name[metric], np.full(len(sizes), 0.5)
    if column.is_pass_fail:
        rates[column.positions] = column.compute_estimates()
    is_unanimous = is_tied & (differing_counts == NO_HOLDER_COUNT)
    suspects = _Suspects(metric, max_new_counts, is_unanimous, sizes * rates * (1 - rates))

    steps: dict[tuple[bytes, int], RecordSet] = {}
    readings = {run.positions.tobytes(): run}
    for first in range(len(_ORDERS)):  # then the orders take turns, until none omits a record
        records, index, end = run, first, first + len(_ORDERS)
        while index < end:
            key = records.positions.tobytes(), index % len(_ORDERS)
            if key not in steps:
                steps[key] = yield from _omit_copies(records, suspects, *_ORDERS[key[1]])
            if len(steps[key].positions) < len(records.positions):
                end = index + len(_ORDERS) + 1
            records, index = steps[key], index + 1
        readings[records.positions.tobytes()] = records
    return list(readings.values())


def _compute_median_size(sizes: Integers) -> int:
    """Return the size of the record that holds the median score."""
    ordered = np.sort(sizes)
    return int(ordered[np.searchsorted(np.cumsum(ordered), sizes.sum() / 2, "right")])


def _omit_copies(
    records: RecordSet, suspects: _Suspects, is_by_branch: bool, sign: int
) -> Rounds[RecordSet]:
    """Omit the records, or else the whole branches, that are copies of earlier ones."""
    sizes, positions = records.test_counts, records.positions
    if is_by_branch:
        units = find_tree_factors(records)[0].record_groups
        is_varied = np.bincount(units, suspects.variances[positions]) >= _MIN_CLONE_VARIANCE
        is_copy = suspects.is_unanimous[positions] | _find_clones(records) & is_varied[units]
        limits = (np.bincount(units, ~is_copy) == 0)[units] - 1
        order = np.argsort(np.bincount(units, sizes), kind="stable")[::sign]
        ranks = (np.argsort(order) + 1)[units] * (limits + 1)
    else:
        units, limits, ranks = (
            np.arange(len(sizes)),
            suspects.max_new_counts[positions],
            sign * sizes,
        )
    is_suspect = (limits >= 0) & (ranks > ranks.min())
    shares = np.average(is_suspect, weights=sizes), np.mean(np.bincount(units, is_suspect) > 0)
    if max(shares[: 1 + is_by_branch]) <= _MIN_COPY_SHARE * (len(sizes) > _MAX_SMALL_RECORD_COUNT):
        return records
    grouping = records.build_factor("branches", ranks - ranks.min()).grouping
    [new_counts] = yield [NewScoresQuery(suspects.metric, grouping)]
    is_kept = np.bincount(units, ~is_suspect | (new_counts[positions] > limits)) > 0
    return replace(records, positions=positions[is_kept[units]])


def _find_clones(records: RecordSet) -> Array:
    """Return whether another of `records` has the evidence and the scores of each."""
    sets = records.columns.evidence_set_indexes[records.positions]
    is_clone: Array = np.bincount(sets)[sets] > 1
    fingerprints = records.columns.metrics.fingerprints[records.positions[is_clone]]
    keys = sets[is_clone] * len(sets) + np.unique(fingerprints, return_inverse=True)[1]
    _, classes, counts = np.unique(keys, return_inverse=True, return_counts=True)
    is_clone[is_clone] = counts[classes] > 1
    return is_clone
