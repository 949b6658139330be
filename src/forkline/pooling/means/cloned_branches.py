"""Step 1: finds clones of whole branches, among records whose ties could each be chance."""

import numpy as np

from forkline.pooling.means.declarations import split_by_trial
from forkline.pooling.means.record_subsets import RecordSubset
from forkline.pooling.means.units import Units
from forkline.pooling.numerics.arithmetic import hash_keys
from forkline.pooling.numerics.arrays import Array, Integers
from forkline.pooling.queries.evidence_queries import RecordColumns, Rounds
from forkline.pooling.structure.branches import find_branch_nodes
from forkline.pooling.structure.tie_breaks import TieBreaker

# Branches with fewer distinct records are often equal by chance.
_MIN_DISTINCT_RECORD_COUNT = 3
# Independent replicates have far fewer matched records than this share, if a test set has at least
# so many distinct records, and a branch has at most so many of each.
_MIN_MATCHED_SHARE, _MIN_OUTCOMES_PER_SET, _MAX_TIES_PER_BRANCH = 0.9, 1.5, 2
# Among this many distinct records of independent replicates, many are in only a few forks.
_MIN_PARTLY_CLONED_COUNT = 10


def _hash_records(columns: RecordColumns, sets: Integers, rows: Integers) -> Array:
    statistics = columns.estimates, columns.precisions, columns.sample_counts
    return hash_keys(sets[rows], *(column[rows].view(np.int64) for column in statistics))


def find_mixed_forks(columns: RecordColumns) -> Integers:
    """Return the forks if nearly all differing replicates have clones in others, and else none."""
    sets, parents = split_by_trial(columns, columns.test_set_indexes), columns.node_parents
    set_count = np.count_nonzero(np.bincount(sets))
    min_outcome_count = max(_MIN_DISTINCT_RECORD_COUNT, _MIN_OUTCOMES_PER_SET * set_count)
    if len(sets) < 2 * min_outcome_count:
        return sets[:0]
    nodes = find_branch_nodes(columns.node_indexes, parents)
    forks, branches = np.unique(nodes, return_inverse=True)
    keys = _hash_records(columns, sets, np.arange(len(sets)))
    keys, outcomes = np.unique(keys, return_inverse=True)
    cell_count = len(keys) * len(forks)
    if not (len(forks) > 1 and len(keys) >= min_outcome_count and np.isin(forks, parents).all()):
        return forks[:0]
    if _are_cloned_equally(sets, outcomes, branches):
        return forks
    if not 1 / _MAX_TIES_PER_BRANCH <= len(sets) / cell_count <= _MAX_TIES_PER_BRANCH:
        return forks[:0]
    counts = np.bincount(outcomes * len(forks) + branches, minlength=cell_count)
    counts = counts.reshape(len(keys), -1)
    matched_share = len(forks) * counts.min(axis=1).sum() / len(sets)
    if len(keys) >= _MIN_PARTLY_CLONED_COUNT:
        min_fork_count = len(forks) / 2 if len(forks) > 4 else len(forks) // 2 + 1
        is_cloned = np.count_nonzero(counts, axis=1) >= min_fork_count
        matched_share = max(matched_share, np.count_nonzero(is_cloned) / len(keys))
    return forks if matched_share >= _MIN_MATCHED_SHARE else forks[:0]


def _are_cloned_equally(sets: Integers, outcomes: Integers, branches: Integers) -> bool:
    """Return whether nearly every record has as many clones, in branches with records of their own.

    Ties by chance give any counts. With m clones of each record, the counts are multiples of m + 1.
    """
    counts, branch_count = np.bincount(outcomes), branches.max() + 1
    divisor = int(np.sort(counts)[int((1 - _MIN_MATCHED_SHARE) * len(counts))])
    if len(counts) < _MIN_PARTLY_CLONED_COUNT or divisor < 2:
        return False
    held, holders = np.divmod(np.unique(outcomes * branch_count + branches), branch_count)
    if np.mean((counts % divisor == 0) & (np.bincount(held) > 1)) < _MIN_MATCHED_SHARE:
        return False
    # Other hypotheses omit a branch with all clones, and the clones of whole branches.
    contents = _sum_keys(hash_keys(held), holders)
    if np.bincount(holders).max() == len(counts) or 2 * len(np.unique(contents)) <= branch_count:
        return False
    return bool(np.median(np.unique(sets * branch_count + branches, return_counts=True)[1]) > 1)


def _sum_keys(keys: Array, branches: Integers) -> Array:
    """Return equal values for the branches that have equal `keys`."""
    sums = np.zeros(branches.max() + 1, np.uint64)
    np.add.at(sums, branches, keys)
    return sums


def omit_cloned_branches(
    columns: RecordColumns, units: Units, unit_branches: Integers
) -> Rounds[RecordSubset | None]:
    """Return the run without the branches that may be clones of others, or None if it has none.

    Of equal branches, one remains. If they may be equal by chance, all such classes shrink by their
    greatest common divisor, which undoes a cloning of every branch and cannot move the estimate.
    """
    rows, branches = units.records, unit_branches[units.record_units]
    sets = split_by_trial(columns, units.test_sets)
    if np.bincount(sets[units.rows]).max() == 1:
        return None
    keys = _hash_records(columns, sets, rows)
    contents = _sum_keys(keys, branches)
    _, classes, sizes = np.unique(contents, return_inverse=True, return_counts=True)
    if sizes.max() == 1:
        return None
    _, firsts = np.unique(hash_keys(branches, keys), return_index=True)
    may_be_chance = np.bincount(branches[firsts]) < _MIN_DISTINCT_RECORD_COUNT
    divisor = max(1, np.gcd.reduce(sizes[classes[may_be_chance]]))
    kept_counts = np.where(may_be_chance, sizes[classes] // divisor, 1)
    if (kept_counts == sizes[classes]).all():
        return None
    ranks = np.zeros_like(classes)
    np.maximum.at(ranks, branches, (yield from TieBreaker(columns).rank_records())[rows])
    positions = np.argsort(np.lexsort((ranks, classes))) - (np.cumsum(sizes) - sizes)[classes]
    omitted_rows = rows[(positions >= kept_counts)[branches]]
    return RecordSubset(columns, np.delete(np.arange(len(sets)), omitted_rows))
