"""Finds the groups whose scores may be copies, and the ways to tell which are the originals.

A cell may be a copy if it equals its test's mean, and fewer groups hold that test than any test on
which the cell's group is alone or differs. Dropping it changes no test's mean, so a tie by chance
cannot bias the estimate. A reading ranks the groups, and leaves each copy in those of lowest rank.
"""

import numpy as np

from forkline.pooling.arrays import Array
from forkline.pooling.per_test.group_spread import MIN_REPLICATE_COUNT
from forkline.pooling.per_test.score_queries import NO_HOLDER_COUNT, Totals
from forkline.pooling.queries import Integers

MIN_CLONE_TEST_COUNT = 8  # fewer scores tie by chance


def lacks_private_test(totals: Totals) -> Array:
    """Return whether each group holds tests, and none of them alone."""
    is_lacking: Array = (totals.cell_counts > 0) & (totals.min_holder_counts[1] > 1)
    return is_lacking


def find_representatives(totals: Totals) -> Integers:
    """Return the first group with the same cells as each."""
    representatives = np.arange(len(totals.cell_counts))
    is_large = totals.cell_counts >= min(MIN_CLONE_TEST_COUNT, totals.test_count / 2)
    groups = np.flatnonzero(is_large & lacks_private_test(totals))
    _, firsts, classes = np.unique(totals.cell_hashes[groups], True, True)
    representatives[groups] = groups[firsts][classes]
    return representatives


def get_max_copy_counts(totals: Totals, group_count: int) -> Array:
    """Return the most holders with which each group's cell at the mean may be an original.

    A group that differs from so few holders elsewhere ties by chance. And a score that most of the
    `group_count` groups have moves all of them alike, so it cannot show an effect.
    """
    counts: Array = np.minimum(totals.min_holder_counts[2] - 1, (group_count + 1) // 2)
    return counts.astype(np.int8)


def list_cell_readings(totals: Totals) -> list[Integers]:
    """Return `MomentsQuery.copy_ranks` for each reading, or one without columns if none is copied.

    Groups without copies have rank 0, so they keep their cells.
    """
    counts, (matching_counts, limits, _) = totals.cell_counts, totals.min_holder_counts
    has_copies = matching_counts < limits
    if not has_copies.any():
        return [np.empty((2, 0), np.int64)]
    # A group that merges several others may have more tests than they do.
    parts = counts[has_copies]
    if len(parts) >= MIN_REPLICATE_COUNT and 2 * parts.sum() >= totals.test_count:
        is_merged = (counts >= 2 * parts.max()) & (2 * counts > totals.test_count)
        has_copies, limits = has_copies | is_merged, np.where(is_merged, NO_HOLDER_COUNT, limits)
    return [np.array([ranks, limits]) for ranks in _list_ranks(counts, has_copies)]


def list_clone_groups(record_groups: Integers, clone_classes: Integers) -> list[Array]:
    """Return, for each reading, whether a group has only clones of other groups' records."""
    is_cloned = np.bincount(clone_classes)[clone_classes] > 1
    has_copies = np.bincount(record_groups, ~is_cloned) == 0
    if not has_copies.any():
        return []
    readings = []
    for ranks in _list_ranks(np.bincount(record_groups), has_copies):
        record_ranks, best_ranks = ranks[record_groups], np.full(len(is_cloned), ranks.max())
        np.minimum.at(best_ranks, clone_classes, record_ranks)
        readings.append(np.bincount(record_groups, record_ranks == best_ranks[clone_classes]) == 0)
    return [is_clone for is_clone in readings if is_clone.any()]


def _list_ranks(sizes: Integers, has_copies: Array) -> list[Integers]:
    """Rank the groups by their distance from the smallest, the median and the largest size.

    The originals may have been split or merged, so they may have any of these sizes. Groups within
    a factor of 2 of it have rank 1.
    """
    candidates, readings = np.sort(sizes[has_copies]), {}
    median_index = np.searchsorted(np.cumsum(candidates), candidates.sum() / 2)
    for size in np.unique(candidates[[0, median_index, -1]]):
        ratios = np.maximum(sizes / size, size / np.maximum(1, sizes))
        ranks = np.frexp(ratios)[1].astype(np.int64) * has_copies
        readings[np.cumsum(np.bincount(ranks) > 0)[ranks].tobytes()] = ranks
    return list(readings.values())
