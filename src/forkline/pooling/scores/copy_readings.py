"""Finds the records that may be copies, and the runs that remain without them.

The records do not say which of two equal scores came first. So a reading puts them in an order, and
omits each record whose scores all stand in earlier ones. No reading changes the estimate, so a tie
by chance cannot bias it. journal/copies-of-scores.md has the reasons for each condition.
"""

from dataclasses import replace

import numpy as np

from forkline.pooling.numerics.arithmetic import has_ties, sum_ordered
from forkline.pooling.queries import Floats, Rounds
from forkline.pooling.scores.factors import RecordSet
from forkline.pooling.scores.group_spread import MIN_REPLICATE_COUNT
from forkline.pooling.scores.score_queries import (
    NO_HOLDER_COUNT,
    MinHoldersQuery,
    NewScoresQuery,
    Sample,
)

# Pass/fail scores with a smaller sum of variances, that of 8 fair coins, tie by chance.
_MIN_CLONE_VARIANCE = 2
# An attempt that is expected to have this many new scores has none with a probability below 1%.
_MIN_EXPECTED_NEW_SCORE_COUNT = 5
# In a larger run, the scores of any record may stand elsewhere by chance. And to save passes
# over all scores, its sizes are rounded to powers of 2 and copies under _MIN_COPY_SHARE remain.
_MAX_SMALL_RECORD_COUNT, _MIN_COPY_SHARE = 1000, 1 / 200
_MIN_UNCLONED_SHARE = 1 / 4  # fewer records without a clone may be only the flaky ones
_MAX_BRANCH_COUNT = 6  # by Kish's formula; with more, misplaced clones keep the coverage
# Whether an order is by the size of branches or of records, and its direction.
_ORDERS = (False, 1), (False, -1), (True, 1), (True, -1)


def _sum_variances(run: RecordSet, metric: str) -> Floats:
    """Return the variance of each record's total. A graded score counts as a fair coin."""
    column, rates = run.columns.metrics.by_name[metric], np.full(len(run.positions), 0.5)
    if column.is_pass_fail:
        rates[column.positions] = column.compute_estimates()
    variances: Floats = run.test_counts * rates * (1 - rates)
    return variances


def restore_chance_ties(run: RecordSet, reading: RecordSet, metric: str) -> RecordSet:
    """Add to `reading` each record of `run` that can equal one of its records by chance."""
    sets = run.columns.test_set_indexes
    is_kept = np.isin(sets, sets[reading.positions])
    is_kept &= _sum_variances(run, metric) < _MIN_CLONE_VARIANCE
    is_kept[reading.positions] = True
    if np.count_nonzero(is_kept) == len(reading.positions):
        return reading
    return replace(reading, positions=np.flatnonzero(is_kept))


def omit_certain_copies(run: RecordSet, metric: str, test_count: int) -> Rounds[RecordSet | None]:
    """Return `run` without the copies that chance does not explain.

    Return None if it has none, or if none of its `test_count` tests has two different scores.
    """
    if len(run.positions) > _MAX_SMALL_RECORD_COUNT:
        return None
    is_copy = _sum_variances(run, metric) >= _MIN_CLONE_VARIANCE
    if not run.clone_branch_counts[is_copy].any():  # Most runs then need no `rank_records`.
        size_ranks = run.test_counts.max() - run.test_counts
        if not size_ranks[is_copy].any():
            return None
        [new_counts] = yield [
            NewScoresQuery(metric, run.build_factor("branches", size_ranks).grouping)
        ]
        if new_counts[is_copy].all():
            return None
    order = np.lexsort(((yield from run.rank_records(metric)), -run.test_counts))
    grouping = run.build_factor("branches", np.argsort(order)).grouping
    [new_counts] = yield [NewScoresQuery(metric, grouping)]
    is_copy &= new_counts == 0
    # The other records show how often a further attempt has a new score.
    column, differing_count = run.select_column(metric), int(new_counts.sum()) - test_count
    repeat_count = int(column.test_counts[~is_copy[column.positions]].sum()) - test_count
    score_counts = np.bincount(column.positions, column.test_counts, len(is_copy))
    is_copy &= score_counts * differing_count > _MIN_EXPECTED_NEW_SCORE_COUNT * repeat_count
    return replace(run, positions=np.flatnonzero(~is_copy)) if is_copy.any() else None


def find_readings(run: RecordSet, metric: str) -> Rounds[list[RecordSet]]:
    """Return `run`, and then each smaller subset from which no order omits a record."""
    branches, sizes = run.tree_factors[0], run.test_counts
    [holder_counts] = yield [MinHoldersQuery(Sample(metric, branches.grouping, {}, None))]
    (matching_counts, differing_counts), groups = holder_counts, branches.record_groups
    is_shared = (matching_counts > 1) & (holder_counts.min(axis=0) < NO_HOLDER_COUNT)
    if not is_shared.any():
        return [run]
    # A branch that differs from so few holders elsewhere ties by chance.
    limits = np.full(len(branches.labels), NO_HOLDER_COUNT, np.int32)
    np.minimum.at(limits, groups[is_shared], differing_counts[is_shared])
    is_tied = is_shared & (matching_counts < limits[groups])
    is_unanimous = is_tied & (differing_counts == NO_HOLDER_COUNT)
    if is_tied.any():
        run = replace(run, max_copy_counts=np.where(is_tied, limits[groups] - 1, 1))
    ordered, is_small = np.sort(sizes), len(sizes) <= _MAX_SMALL_RECORD_COUNT
    median_size = ordered[np.searchsorted(np.cumsum(ordered), sizes.sum() / 2, "right")]
    is_unusual = is_small & ((sizes < median_size) | (sizes >= 2 * median_size))
    max_new_counts = (is_tied | is_shared & is_unusual) - 1
    if np.count_nonzero(is_tied) >= MIN_REPLICATE_COUNT:  # a merged record may have further tests
        max_new_counts = np.where(sizes >= 2 * ordered[-2], sizes // 2, max_new_counts)
    levels = sizes if is_small else np.frexp(1.5 * sizes / median_size)[1]
    variances, min_share = _sum_variances(run, metric), 0 if is_small else _MIN_COPY_SHARE

    def omit_copies(records: RecordSet, is_by_branch: bool, sign: int) -> Rounds[RecordSet]:
        """Omit the records, or else the whole branches, that are copies of earlier ones."""
        sizes, positions = records.test_counts, records.positions
        units, limits, ranks = np.arange(len(sizes)), max_new_counts[positions], levels[positions]
        ranks = sign * ranks
        if is_by_branch:
            units = records.tree_factors[0].record_groups
            is_varied = np.bincount(units, variances[positions]) >= _MIN_CLONE_VARIANCE
            is_copy = is_unanimous[positions] | (records.clone_branch_counts > 0) & is_varied[units]
            limits = (np.bincount(units, ~is_copy) == 0)[units] - 1
            if limits.max() < 0:
                return records
            # A fork ranks with the larger branches, so one reading keeps it and omits a lone clone.
            is_fork = np.isin(records.tree_factors[0].labels, run.columns.node_parents[1:])
            is_fork &= records.tree_factors[0].labels > 0
            keys = is_fork, np.bincount(units, sizes)
            last_ranks = np.zeros(len(is_fork), np.int32)
            if has_ties(*keys):
                np.maximum.at(last_ranks, units, (yield from run.rank_records(metric))[positions])
            order = np.lexsort((last_ranks, *keys))[::sign]
            ranks = (np.argsort(order) + 1)[units] * (limits + 1)
        is_suspect = (limits >= 0) & (ranks > ranks.min())
        branch_share = is_by_branch * np.mean(np.bincount(units, is_suspect) > 0)
        share = max(sizes[is_suspect].sum() / sizes.sum(), branch_share)
        if share <= min_share:
            return records
        grouping = records.build_factor("branches", ranks - ranks.min()).grouping
        [new_counts] = yield [NewScoresQuery(metric, grouping)]
        is_kept = np.bincount(units, ~is_suspect | (new_counts[positions] > limits)) > 0
        return records if is_kept.all() else replace(records, positions=positions[is_kept[units]])

    steps: dict[tuple[bytes, int], RecordSet] = {}
    readings = {run.positions.tobytes(): run}
    for first in range(len(_ORDERS)):  # then the orders take turns, until none omits a record
        records, index, end = run, first, first + len(_ORDERS)
        while index < end:
            key = records.positions.tobytes(), index % len(_ORDERS)
            if key not in steps:
                steps[key] = yield from omit_copies(records, *_ORDERS[key[1]])
            if len(steps[key].positions) < len(records.positions):
                end = index + len(_ORDERS) + 1
            records, index = steps[key], index + 1
        readings[records.positions.tobytes()] = records
    # A clone that remains in a sibling branch may belong to either, so one reading omits both.
    records = min(readings.values(), key=lambda item: len(item.positions))
    branch_sizes = np.bincount(records.tree_factors[0].record_groups, records.test_counts)
    if np.square(branch_sizes.sum()) > _MAX_BRANCH_COUNT * sum_ordered(np.square(branch_sizes)):
        return list(readings.values())
    is_unlikely_tie = (is_tied | (variances >= _MIN_CLONE_VARIANCE))[records.positions]
    is_kept = (records.clone_branch_counts != 2) | ~is_unlikely_tie
    if _MIN_UNCLONED_SHARE <= is_kept.mean() < 1 - min_share:
        readings[b""] = replace(records, positions=records.positions[is_kept])
    return list(readings.values())
