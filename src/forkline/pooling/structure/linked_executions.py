"""Finds the records that executed one shard, although their test sets differ.

An interrupted execution has only a part of its shard's tests, and another may have further ones.
They still share *rare* tests, which at most the square root of the number of records hold.
If the tests are sampled from a pool, none may be rare, but one execution contains the others.
"""

import math
from typing import Any, NamedTuple

import numpy as np
from scipy import sparse

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.numerics.arithmetic import hash_keys
from forkline.pooling.numerics.arrays import Integers
from forkline.pooling.numerics.key_groups import find_first_rows, list_distinct_rows, sort_rows
from forkline.pooling.queries.evidence_queries import Rounds
from forkline.pooling.queries.holder_queries import (
    SET_HASH_BITS,
    HolderRangeQuery,
    LargestSetsQuery,
    SetMembersQuery,
)
from forkline.records.record_layout import TEST_CASE_MASK

# Of two holders of a rare test. Beyond this count, the tests with the most holders are not rare.
_MAX_PAIR_COUNT = 2**22
# Workers that sample from a large pool often share fewer tests by chance.
_MIN_GROUP_TEST_COUNT = 4
# The search for subsets reads the tests with the fewest holders, up to so many memberships.
_MAX_MEMBER_COUNT = 2**20
_MIN_SUBSET_ODDS = 100  # against any record that has all tests of a given one by chance
_MAX_SUPERSET_COUNT = 32  # A record with more is a part of a suite.
_BLOCK_ROW_COUNT = 2048


class LinkedExecutions(NamedTuple):
    """Each array has one small label for all rows of a shard or a group."""

    shards: Integers  # The largest execution holds all tests of the others that at most half hold.
    groups: Integers  # Shards that share several rare tests, or whose sampled tests are nested.


def link_executions(test_set_indexes: Integers, rows: Integers) -> Rounds[LinkedExecutions]:
    """Link the records `rows`. Those with equal test sets always have one shard."""
    record_count, shards = len(test_set_indexes), find_first_rows(test_set_indexes[rows])
    hashes, indexes = np.zeros(record_count, np.int64), np.full(record_count, -1)
    hashes[rows], indexes[rows] = hash_keys(rows).view(np.int64) | 1, np.arange(len(rows))
    query = LargestSetsQuery(TEST_CASE_MASK, hashes, 2, (indexes >= 0).astype(np.int64))
    sets, private = yield [query, HolderRangeQuery(TEST_CASE_MASK, indexes.clip(max=0), 1, 1)]
    sizes, id_counts = sets.keys >> SET_HASH_BITS, sets.sums[:, 0]
    pair_counts, member_counts = (
        np.cumsum(np.bincount(sizes, x))[sizes] for x in (sizes**2, sizes)
    )
    is_rare = (pair_counts <= _MAX_PAIR_COUNT) & (sizes <= math.isqrt(len(rows)))
    is_read = is_rare | ((member_counts <= _MAX_MEMBER_COUNT) & (2 * sizes <= len(rows)))
    if not (set_count := int(np.count_nonzero(is_read))):
        return LinkedExecutions(shards, shards)
    [pairs] = yield [SetMembersQuery(query, sets.keys[:set_count])]  # The keys ascend by size.
    cells = indexes[pairs % record_count], pairs // record_count
    holdings = sparse.csr_array((id_counts[cells[1]], cells), (len(rows), set_count))
    subsets, shared_counts = _list_subsets(holdings), holdings.sum(axis=1)
    counts, nested = shared_counts + private[0, rows], subsets[:, private[0, rows[subsets[0]]] == 0]
    shards = _find_stars(nested, counts, shards)
    rare = holdings[:, : int(np.count_nonzero(is_rare))]
    edges = _list_overlapping_pairs(rare)
    # An execution that ended early may share fewer tests with one that is already linked.
    is_linked = np.bincount(edges[0], edges[0] != edges[1], len(rows)) > 0
    edges = np.hstack([nested, edges, subsets[:, is_linked[subsets[1]]]])
    groups = _find_stars(edges, counts, shards)
    # The bits of the odds against a given other row having all shared tests of a row by chance.
    bit_counts = holdings @ (np.frexp(len(rows) / sizes[:set_count])[1] - 1)
    is_unlikely = bit_counts[subsets[0]] >= (_MIN_SUBSET_ODDS * len(rows)).bit_length()
    labels = _find_stars(subsets[:, is_unlikely], shared_counts, np.arange(len(rows)))
    is_larger = np.bincount(labels)[labels] > np.bincount(groups)[groups]
    groups = np.where(is_larger, len(rows) + labels, groups)
    return LinkedExecutions(shards, groups[shards])


def _list_overlapping_pairs(holdings: sparse.csr_array) -> Integers:
    """Return a column for each two rows, or one row twice, that share enough tests for a group.

    Most pairs share fewer, so only those of `_BLOCK_ROW_COUNT` rows are in memory at a time.
    """
    holders, edges = holdings.sign().T.tocsr(), []
    for start in range(0, holdings.shape[0], _BLOCK_ROW_COUNT):
        overlaps = (holdings[start : start + _BLOCK_ROW_COUNT] @ holders).tocoo()
        is_linked = overlaps.data >= _MIN_GROUP_TEST_COUNT
        edges.append(np.array([overlaps.row[is_linked] + start, overlaps.col[is_linked]]))
    return np.hstack(edges)


def _list_subsets(holdings: sparse.csr_array) -> Integers:
    """Return a column for each row of `holdings` and each other row that has all of its sets.

    The sets ascend by size.
    """
    holdings.sort_indices()
    rows, sets = np.flatnonzero(np.diff(holdings.indptr)), holdings.indices.astype(np.int64)
    starts = np.append(holdings.indptr[rows], len(sets)).astype(np.int64)
    smallest_sets, masks = sets[starts[:-1]], np.bitwise_or.reduceat(1 << (sets % 63), starts[:-1])
    counts = np.bincount(smallest_sets, minlength=holdings.shape[1])
    ranges = np.array([counts.cumsum() - counts, counts.cumsum()])
    candidates, holders = sort_rows(np.arange(len(rows)), smallest_sets), np.full(len(counts), -1)
    superset_counts = np.zeros(len(rows), np.int64)
    supersets = np.full((len(rows), _MAX_SUPERSET_COUNT + 1), -1)
    _find_supersets(starts, sets, masks, candidates, ranges, holders, superset_counts, supersets)
    supersets[superset_counts > _MAX_SUPERSET_COUNT] = -1
    positions, columns = np.nonzero(supersets >= 0)
    return np.array([rows[positions], rows[supersets[positions, columns]]])


@compile_kernel
def _find_supersets(
    starts: Any,
    sets: Any,
    masks: Any,
    candidates: Any,
    ranges: Any,
    holders: Any,
    counts: Any,
    supersets: Any,
) -> None:
    """Fill the `supersets` of each row in ascending order, and their `counts`.

    `ranges` has the start and end in `candidates` of the rows with each smallest set. A row leaves
    its range once its `supersets` are full. A row's mask has a bit for each of its sets, and
    excludes most small rows. `holders` has the last row that holds each set, so the time to exclude
    a large row does not depend on its size.
    """
    for other in range(len(counts)):
        for entry in range(starts[other], starts[other + 1]):
            holders[sets[entry]] = other
        for smallest in sets[starts[other] : starts[other + 1]]:
            for index in range(ranges[1, smallest] - 1, ranges[0, smallest] - 1, -1):
                row = candidates[index]
                if row == other or masks[row] & ~masks[other]:
                    continue
                entry = starts[row] + 1
                while entry < starts[row + 1] and holders[sets[entry]] == other:
                    entry += 1
                if entry < starts[row + 1]:
                    continue
                supersets[row, counts[row]] = other
                counts[row] += 1
                if counts[row] == supersets.shape[1]:
                    ranges[1, smallest] -= 1
                    candidates[index] = candidates[ranges[1, smallest]]


def _find_stars(edges: Integers, test_counts: Integers, labels: Integers) -> Integers:
    """Return `labels`, with one label for each component whose largest row has an edge to all.

    Links by chance form chains instead. A component contains all rows of each of its `labels`.
    """
    edges, count = edges[:, edges[0] != edges[1]], len(labels)
    edges = np.hstack([edges, edges[::-1]])
    edges = edges[:, list_distinct_rows(edges[0] * count + edges[1])]
    order = np.lexsort((np.bincount(edges[0], minlength=count), test_counts))
    ranks = np.argsort(order)
    center_ranks = ranks.copy()
    np.maximum.at(center_ranks, edges[0], ranks[edges[1]])
    centers = order[center_ranks]
    is_chain = np.bincount(centers[edges[0]], centers[edges[0]] != centers[edges[1]], count) > 0
    is_star = ~is_chain & (np.bincount(centers, minlength=count) > 1)
    return np.where(is_star[centers], centers, labels)
