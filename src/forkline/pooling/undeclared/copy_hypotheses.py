"""Finds the records that may be copies, and the runs that remain without them.

The records do not say which of two equal scores came first. So a hypothesis puts them in an order,
and omits each one whose scores all stand in earlier ones. No hypothesis changes the estimate, so a
tie by chance cannot bias it. journal/copies-of-scores.md has the reasons for each condition.
"""

from typing import NamedTuple

import numpy as np

from forkline.pooling.design.factors import RecordSet
from forkline.pooling.design.metric_scores import MetricScores
from forkline.pooling.design.score_overlaps import rank_records
from forkline.pooling.index.metric_columns import MetricColumn
from forkline.pooling.numerics.arithmetic import has_ties, sum_ordered
from forkline.pooling.numerics.arrays import Array, Floats, Integers
from forkline.pooling.numerics.group_spread import MIN_REPLICATE_COUNT
from forkline.pooling.numerics.key_groups import sort_rows
from forkline.pooling.queries.bound_queries import (
    NO_HOLDER_COUNT,
    MinHoldersQuery,
    NewScoresQuery,
)
from forkline.pooling.queries.evidence_queries import Rounds
from forkline.pooling.queries.moment_queries import Totals

# Pass/fail scores with a smaller sum of variances, that of 8 fair coins, tie by chance.
_MIN_CLONE_VARIANCE = 2
# An attempt that is expected to have this many new scores has none with a probability below 1%.
_MIN_EXPECTED_NEW_SCORE_COUNT = 5
# In a larger run, the scores of any record may stand elsewhere by chance. And to save passes
# over all scores, its sizes are rounded to powers of 2 and copies under _MIN_COPY_SHARE remain.
_MAX_SMALL_RECORD_COUNT, _MIN_COPY_SHARE = 1000, 1 / 200
_MIN_UNCLONED_SHARE = 1 / 4  # fewer records without a clone may be only the flaky ones
_MAX_BRANCH_COUNT = 6  # by Kish's formula; with more, misplaced clones keep the coverage
# More groups than this that have one score on a test have reproduced it, and not copied it.
_MAX_COPY_COUNT = 3
# Whether an order is by the size of branches or of records, and its direction.
_ORDERS = (False, 1), (False, -1), (True, 1), (True, -1)


class CopyHypotheses(NamedTuple):
    """A run, and then each subset that may have no copies."""

    subsets: list[RecordSet]
    # int8, of each record in `columns`: the most holders with which its scores may still be copies.
    max_copy_counts: Array | None = None
    # The run has tied records, and an order leaves none. The copies are then found, and the forks
    # that they add or enlarge are no part of the design.
    is_explained: bool = False


def find_copy_hypotheses(
    run: RecordSet, scores: MetricScores, column: MetricColumn, totals: Totals
) -> Rounds[CopyHypotheses]:
    """Return the hypotheses about `run`, whose scores have `column` and `totals`."""
    # Branches without a common test cannot be copies of each other.
    do_branches_overlap = totals.cell_counts.sum() > totals.test_count
    if not (do_branches_overlap or np.ptp(run.test_counts) or _has_few_branches(run)):
        return CopyHypotheses([run])
    # Without a unanimous test, only an average of others ties, which is harmless among many.
    may_tie = (
        totals.unanimous_count
        or len(run.positions) <= _MAX_SMALL_RECORD_COUNT
        or _has_few_branches(run)
    )
    if not (may_tie or run.clone_branch_counts.any()):
        return CopyHypotheses([run])
    variances, is_explained = _sum_variances(run, scores, column), False
    subsets, max_counts = yield from _apply_orders(run, scores, variances, do_branches_overlap)
    for records in subsets[1:] if max_counts is not None else ():
        is_explained = is_explained or not (yield from _find_ties(records, scores))[1].any()
    if len(run.branches.labels) == 1:  # No order separates the clones within one branch.
        originals = yield from _omit_certain_copies(run, scores, column, totals.test_count)
        if all(len(item.positions) > len(originals.positions) for item in subsets):
            subsets.append(originals)
    return CopyHypotheses(subsets, max_counts, is_explained)


def _has_few_branches(records: RecordSet) -> bool:
    sizes = records.branch_sizes
    return bool(np.square(sizes.sum()) <= _MAX_BRANCH_COUNT * sum_ordered(np.square(sizes)))


def _sum_variances(run: RecordSet, scores: MetricScores, column: MetricColumn) -> Floats:
    """Return the variance of each record's total. A graded score counts as a fair coin."""
    rates = np.full(len(run.columns.estimates), 0.5)
    if scores.traits.is_pass_fail:
        rates[column.positions] = column.compute_estimates()
    variances: Floats = run.test_counts * (rates * (1 - rates))[run.positions]
    return variances


def _count_new_scores(
    records: RecordSet, scores: MetricScores, ranks: Integers
) -> Rounds[Integers]:
    """Return each record's number of scores that no record of a lower rank has."""
    order = scores.group_records(sort_rows(records.positions, ranks), np.sort(ranks))
    [counts] = yield [NewScoresQuery(scores.metric, order)]
    return np.asarray(counts[records.positions])


def _omit_certain_copies(
    run: RecordSet, scores: MetricScores, column: MetricColumn, test_count: int
) -> Rounds[RecordSet]:
    """Return `run` without the copies that chance does not explain.

    There are none if none of its `test_count` tests has two different scores.
    """
    if len(run.positions) > _MAX_SMALL_RECORD_COUNT:
        return run
    is_copy = _sum_variances(run, scores, column) >= _MIN_CLONE_VARIANCE
    if not run.clone_branch_counts[is_copy].any():  # Most runs then need no `rank_records`.
        size_ranks = run.test_counts.max() - run.test_counts
        if not size_ranks[is_copy].any():
            return run
        if (yield from _count_new_scores(run, scores, size_ranks))[is_copy].all():
            return run
    order = np.lexsort(((yield from rank_records(run, scores))[run.positions], -run.test_counts))
    new_counts = yield from _count_new_scores(run, scores, np.argsort(order))
    is_copy &= new_counts == 0
    # The other records show how often a further attempt has a new score.
    differing_count = int(new_counts.sum()) - test_count
    score_counts = np.bincount(column.positions, column.test_counts, len(run.all_test_counts))
    score_counts = score_counts[run.positions]
    repeat_count = int(score_counts[~is_copy].sum()) - test_count
    is_copy &= score_counts * differing_count > _MIN_EXPECTED_NEW_SCORE_COUNT * repeat_count
    return run.select(~is_copy)


def _find_ties(run: RecordSet, scores: MetricScores) -> Rounds[tuple[Array, Array, Array, Array]]:
    """Return the records without a private test, the tied ones, and the unanimous ones among them.

    A tied record has the mean of its least shared tests, and a unanimous one that of every test.
    The last array has the most holders with which a tied record's scores may still be copies.
    """
    branches = run.branches
    [holder_counts] = yield [MinHoldersQuery(scores.build_sample(run))]
    holder_counts = holder_counts.take(run.positions, axis=1)
    (matching_counts, differing_counts), groups = holder_counts, branches.record_groups
    is_shared = (matching_counts > 1) & (np.minimum(*holder_counts) < NO_HOLDER_COUNT)
    # A branch that differs from so few holders elsewhere ties by chance.
    limits = np.full(len(branches.labels), NO_HOLDER_COUNT, np.int32)
    np.minimum.at(limits, groups, np.where(is_shared, differing_counts, NO_HOLDER_COUNT))
    is_tied = is_shared & (matching_counts < (limits := limits[groups]))
    return is_shared, is_tied, is_tied & (differing_counts == NO_HOLDER_COUNT), limits - 1


def _apply_orders(
    run: RecordSet, scores: MetricScores, variances: Floats, do_branches_overlap: bool
) -> Rounds[tuple[list[RecordSet], Array | None]]:
    """Return `run` and each subset from which no order omits a record, and `max_copy_counts`."""
    is_shared, is_tied, is_unanimous, max_counts = yield from _find_ties(run, scores)
    sizes, max_copy_counts = run.test_counts, None
    if not is_shared.any():
        return [run], None
    if is_tied.any():
        max_copy_counts = np.ones(len(run.columns.estimates), np.int8)
        max_copy_counts[run.positions[is_tied]] = max_counts[is_tied].clip(max=_MAX_COPY_COUNT)
    ordered, is_small = np.sort(sizes), len(sizes) <= _MAX_SMALL_RECORD_COUNT
    median_size = ordered[np.searchsorted(np.cumsum(ordered), sizes.sum() / 2, "right")]
    is_unusual = is_small & ((sizes < median_size) | (sizes >= 2 * median_size))
    max_new_counts = (is_tied | is_shared & is_unusual) - 1
    if np.count_nonzero(is_tied) >= MIN_REPLICATE_COUNT:  # a merged record may have further tests
        max_new_counts = np.where(sizes >= 2 * ordered[-2], sizes // 2, max_new_counts)
    levels = sizes if is_small else np.frexp(1.5 * sizes / median_size)[1]
    min_share = 0 if is_small else _MIN_COPY_SHARE

    def omit_copies(records: RecordSet, is_by_branch: bool, sign: int) -> Rounds[RecordSet]:
        """Omit the records, or else the whole branches, that are copies of earlier ones."""
        if not (do_branches_overlap if is_by_branch else np.ptp(levels)):
            return records
        sizes, positions = records.test_counts, records.positions
        rows = slice(None) if records is run else np.searchsorted(run.positions, positions)
        units, limits, ranks = np.arange(len(sizes)), max_new_counts[rows], levels[rows]
        ranks = sign * ranks
        if is_by_branch:
            units = records.branches.record_groups
            is_varied = np.bincount(units, variances[rows]) >= _MIN_CLONE_VARIANCE
            is_copy = is_unanimous[rows] | (records.clone_branch_counts > 0) & is_varied[units]
            limits = (np.bincount(units, ~is_copy) == 0)[units] - 1
            if limits.max() < 0:
                return records
            # A fork ranks with the larger branches, so one subset keeps it and omits a lone clone.
            is_fork = np.isin(records.branches.labels, run.columns.node_parents[1:])
            is_fork &= records.branches.labels > 0
            keys = is_fork, records.branch_sizes
            last_ranks = np.zeros(len(is_fork), np.int32)
            if has_ties(*keys):
                np.maximum.at(last_ranks, units, (yield from rank_records(run, scores))[positions])
            order = np.lexsort((last_ranks, *keys))[::sign]
            ranks = (np.argsort(order) + 1)[units] * (limits + 1)
        is_suspect = (limits >= 0) & (ranks > ranks.min())
        branch_share = is_by_branch * np.mean(np.bincount(units, is_suspect) > 0)
        share = max(sizes[is_suspect].sum() / sizes.sum(), branch_share)
        if share <= min_share:
            return records
        new_counts = yield from _count_new_scores(records, scores, ranks - ranks.min())
        is_kept = np.bincount(units, ~is_suspect | (new_counts > limits)) > 0
        return records.select(is_kept[units])

    steps: dict[tuple[RecordSet, int], RecordSet] = {}
    subsets, known = {run: None}, dict[bytes, RecordSet]()
    for first in range(len(_ORDERS)):  # then the orders take turns, until none omits a record
        records, index, end = run, first, first + len(_ORDERS)
        while index < end:
            if (key := (records, index % len(_ORDERS))) not in steps:
                steps[key] = yield from omit_copies(records, *_ORDERS[key[1]])
            if (smaller := steps[key]) is not records:
                records = known.setdefault(smaller.positions.tobytes(), smaller)
                end = index + len(_ORDERS) + 1
            index += 1
        subsets[records] = None
    # A clone that remains in a sibling branch may belong to either, so one subset omits both.
    if not _has_few_branches(records := min(subsets, key=lambda item: len(item.positions))):
        return list(subsets), max_copy_counts
    rows = np.searchsorted(run.positions, records.positions)
    is_unlikely_tie = (is_tied | (variances >= _MIN_CLONE_VARIANCE))[rows]
    is_kept = (records.clone_branch_counts != 2) | ~is_unlikely_tie
    if _MIN_UNCLONED_SHARE <= is_kept.mean() < 1 - min_share:
        subsets[records.select(is_kept)] = None
    return list(subsets), max_copy_counts
