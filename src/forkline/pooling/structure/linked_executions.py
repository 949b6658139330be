"""Finds the records that executed one shard, although their test sets differ.

An interrupted execution has only a part of its shard's tests, and another may have further ones.
They still share *rare* tests, which at most the square root of the number of records hold.
"""

import math
from typing import NamedTuple

import numpy as np
from scipy import sparse

from forkline.pooling.numerics.arithmetic import hash_keys
from forkline.pooling.numerics.arrays import Integers
from forkline.pooling.numerics.key_groups import find_first_rows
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


class LinkedExecutions(NamedTuple):
    """Each array has the index of one row for all rows of a shard or a group."""

    shards: Integers  # The largest execution holds all rare and private tests of the others.
    groups: Integers  # Shards that share several rare tests, and may have further ones.


def link_executions(test_set_indexes: Integers, rows: Integers) -> Rounds[LinkedExecutions]:
    """Link the records `rows`. Those with equal test sets always have one shard."""
    record_count, shards = len(test_set_indexes), find_first_rows(test_set_indexes[rows])
    hashes, indexes = np.zeros(record_count, np.int64), np.full(record_count, -1)
    hashes[rows], indexes[rows] = hash_keys(rows).view(np.int64) | 1, np.arange(len(rows))
    query = LargestSetsQuery(TEST_CASE_MASK, hashes, 2, (indexes >= 0).astype(np.int64))
    sets, private = yield [query, HolderRangeQuery(TEST_CASE_MASK, indexes.clip(max=0), 1, 1)]
    sizes = sets.keys >> SET_HASH_BITS
    is_rare = np.cumsum(np.bincount(sizes, np.square(sizes)))[sizes] <= _MAX_PAIR_COUNT
    if not (is_rare := is_rare & (sizes <= math.isqrt(len(rows)))).any():
        return LinkedExecutions(shards, shards)
    [pairs] = yield [SetMembersQuery(query, sets.keys[is_rare])]
    cells, shape = (indexes[pairs % record_count], pairs // record_count), (len(rows), len(sizes))
    holdings, test_counts = (
        sparse.csr_array((values, cells), shape)
        for values in (np.ones_like(pairs), sets.sums[is_rare, 0][cells[1]])
    )
    overlaps = (test_counts @ holdings.T).tocoo()
    counts, edges = overlaps.diagonal() + private[0, rows], np.array([overlaps.row, overlaps.col])
    is_nested = overlaps.data == counts[edges].min(axis=0)
    shards = _find_stars(edges[:, is_nested], counts, shards)
    is_linked = is_nested | (overlaps.data >= _MIN_GROUP_TEST_COUNT)
    return LinkedExecutions(shards, _find_stars(edges[:, is_linked], counts, shards))


def _find_stars(edges: Integers, test_counts: Integers, labels: Integers) -> Integers:
    """Return `labels`, with one label for each component whose largest row has an edge to all.

    Links by chance form chains instead. `edges` has both directions, and a component contains all
    rows of each of its `labels`.
    """
    edges, count = edges[:, edges[0] != edges[1]], len(labels)
    order = np.lexsort((np.bincount(edges[0], minlength=count), test_counts))
    ranks = np.argsort(order)
    center_ranks = ranks.copy()
    np.maximum.at(center_ranks, edges[0], ranks[edges[1]])
    centers = order[center_ranks]
    is_chain = np.bincount(centers[edges[0]], centers[edges[0]] != centers[edges[1]], count) > 0
    is_star = ~is_chain & (np.bincount(centers, minlength=count) > 1)
    return np.where(is_star[centers], centers, labels)
