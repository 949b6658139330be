"""Finds the records that may be copies, and the runs that remain without them.

The records do not say which of two equal scores came first. So a hypothesis puts them in an order,
and omits each one whose scores all stand in earlier ones. No hypothesis changes the estimate, so a
tie by chance cannot bias it. journal/copies-of-scores.md has the reasons for each condition.
"""

from dataclasses import replace

import numpy as np

from forkline.pooling.index.arrays import Array
from forkline.pooling.numerics.arithmetic import has_ties, sum_ordered
from forkline.pooling.queries import Floats, Integers, Rounds
from forkline.pooling.scores.factors import RecordSet
from forkline.pooling.scores.group_spread import MIN_REPLICATE_COUNT
from forkline.pooling.scores.score_queries import Sample
from forkline.pooling.undeclared.bound_queries import (
    NO_HOLDER_COUNT,
    MinHoldersQuery,
    NewScoresQuery,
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


def find_copy_hypotheses(
    run: RecordSet, metric: str, test_count: int
) -> Rounds[tuple[list[RecordSet], bool]]:
    """Return `run`, which has `test_count` tests, and each subset that may have no copies.

    Also returns whether `run` has tied records, and an order leaves none. The copies are then
    found, and the forks that they add or enlarge are no part of the design.
    """
    subsets, is_explained = (yield from _apply_orders(run, metric)), False
    for records in subsets[1:] if subsets[0].max_copy_counts is not None else ():
        is_explained = is_explained or not (yield from _find_ties(records, metric))[1].any()
    if len(run.tree_factors[0].labels) == 1:  # No order separates the clones within one branch.
        originals = yield from _omit_certain_copies(run, metric, test_count)
        if originals and all(len(item.positions) > len(originals.positions) for item in subsets):
            subsets.append(originals)
    return subsets, is_explained


def _sum_variances(run: RecordSet, metric: str) -> Floats:
    """Return the variance of each record's total. A graded score counts as a fair coin."""
    column, rates = run.columns.metrics.by_name[metric], np.full(len(run.columns.estimates), 0.5)
    if column.is_pass_fail:
        rates[column.positions] = column.compute_estimates()
    variances: Floats = run.test_counts * (rates * (1 - rates))[run.positions]
    return variances


def _count_new_scores(records: RecordSet, metric: str, ranks: Integers) -> Rounds[Integers]:
    """Return each record's number of scores that no record of a lower rank has."""
    [counts] = yield [NewScoresQuery(metric, records.build_factor("branches", ranks).grouping)]
    return np.asarray(counts[records.positions])


def _omit_certain_copies(run: RecordSet, metric: str, test_count: int) -> Rounds[RecordSet | None]:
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
        if (yield from _count_new_scores(run, metric, size_ranks))[is_copy].all():
            return None
    order = np.lexsort(((yield from run.rank_records(metric))[run.positions], -run.test_counts))
    new_counts = yield from _count_new_scores(run, metric, np.argsort(order))
    is_copy &= new_counts == 0
    # The other records show how often a further attempt has a new score.
    column, differing_count = run.select_column(metric), int(new_counts.sum()) - test_count
    rows = np.searchsorted(run.positions, column.positions)
    score_counts = np.bincount(rows, column.test_counts, len(is_copy))
    repeat_count = int(score_counts[~is_copy].sum()) - test_count
    is_copy &= score_counts * differing_count > _MIN_EXPECTED_NEW_SCORE_COUNT * repeat_count
    return replace(run, positions=run.positions[~is_copy]) if is_copy.any() else None


def _find_ties(run: RecordSet, metric: str) -> Rounds[tuple[Array, Array, Array, Array]]:
    """Return the records without a private test, the tied ones, and the unanimous ones among them.

    A tied record has the mean of its least shared tests, and a unanimous one that of every test.
    The last array has the most holders with which a tied record's scores may still be copies.
    """
    branches = run.tree_factors[0]
    [holder_counts] = yield [MinHoldersQuery(Sample(metric, branches.grouping, {}, None))]
    holder_counts = holder_counts[:, run.positions]
    (matching_counts, differing_counts), groups = holder_counts, branches.record_groups
    is_shared = (matching_counts > 1) & (holder_counts.min(axis=0) < NO_HOLDER_COUNT)
    # A branch that differs from so few holders elsewhere ties by chance.
    limits = np.full(len(branches.labels), NO_HOLDER_COUNT, np.int32)
    np.minimum.at(limits, groups[is_shared], differing_counts[is_shared])
    is_tied = is_shared & (matching_counts < limits[groups])
    return is_shared, is_tied, is_tied & (differing_counts == NO_HOLDER_COUNT), limits[groups] - 1


def _apply_orders(run: RecordSet, metric: str) -> Rounds[list[RecordSet]]:
    """Return `run`, and then each smaller subset from which no order omits a record."""
    sizes, (is_shared, is_tied, is_unanimous, max_counts) = (
        run.test_counts,
        (yield from _find_ties(run, metric)),
    )
    if not is_shared.any():
        return [run]
    if is_tied.any():
        max_copy_counts = np.ones(len(run.columns.estimates), np.int64)
        max_copy_counts[run.positions[is_tied]] = max_counts[is_tied]
        run = replace(run, max_copy_counts=max_copy_counts)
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
        rows = np.searchsorted(run.positions, positions)
        units, limits, ranks = np.arange(len(sizes)), max_new_counts[rows], levels[rows]
        ranks = sign * ranks
        if is_by_branch:
            units = records.tree_factors[0].record_groups
            is_varied = np.bincount(units, variances[rows]) >= _MIN_CLONE_VARIANCE
            is_copy = is_unanimous[rows] | (records.clone_branch_counts > 0) & is_varied[units]
            limits = (np.bincount(units, ~is_copy) == 0)[units] - 1
            if limits.max() < 0:
                return records
            # A fork ranks with the larger branches, so one subset keeps it and omits a lone clone.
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
        new_counts = yield from _count_new_scores(records, metric, ranks - ranks.min())
        is_kept = np.bincount(units, ~is_suspect | (new_counts > limits)) > 0
        return records if is_kept.all() else replace(records, positions=positions[is_kept[units]])

    steps: dict[tuple[bytes, int], RecordSet] = {}
    subsets = {run.positions.tobytes(): run}
    for first in range(len(_ORDERS)):  # then the orders take turns, until none omits a record
        records, index, end = run, first, first + len(_ORDERS)
        while index < end:
            key = records.positions.tobytes(), index % len(_ORDERS)
            if key not in steps:
                steps[key] = yield from omit_copies(records, *_ORDERS[key[1]])
            if len(steps[key].positions) < len(records.positions):
                end = index + len(_ORDERS) + 1
            records, index = steps[key], index + 1
        subsets[records.positions.tobytes()] = records
    # A clone that remains in a sibling branch may belong to either, so one subset omits both.
    records = min(subsets.values(), key=lambda item: len(item.positions))
    branch_sizes = np.bincount(records.tree_factors[0].record_groups, records.test_counts)
    if np.square(branch_sizes.sum()) > _MAX_BRANCH_COUNT * sum_ordered(np.square(branch_sizes)):
        return list(subsets.values())
    rows = np.searchsorted(run.positions, records.positions)
    is_unlikely_tie = (is_tied | (variances >= _MIN_CLONE_VARIANCE))[rows]
    is_kept = (records.clone_branch_counts != 2) | ~is_unlikely_tie
    if _MIN_UNCLONED_SHARE <= is_kept.mean() < 1 - min_share:
        subsets[b""] = replace(records, positions=records.positions[is_kept])
    return list(subsets.values())
