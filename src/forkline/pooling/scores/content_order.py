"""Orders the records by their content, so that no tie is broken by a worker's or fork's name."""

import numpy as np

from forkline.compiled.intrinsics import compile_kernel, multiply_fold
from forkline.pooling.index.arrays import Array
from forkline.pooling.kinds import SHARED_SEED
from forkline.pooling.queries import Integers, RecordColumns


def rank_by_content(columns: RecordColumns) -> Array:
    """Return each record's index in a depth-first order of the tree, with siblings sorted by hash.

    Only subtrees with equal records in an equal shape tie, and exchanging those changes nothing.
    """
    node_count = len(columns.node_parents)
    parents = np.r_[columns.node_parents, columns.node_indexes].astype(
        np.int64
    )  # records are leaves
    hashes, sizes = np.zeros(len(parents), np.int64), np.zeros(len(parents), np.int64)
    hashes[node_count:] = columns.metrics.fingerprints.view(np.int64) ^ columns.evidence_set_hashes
    hashes[node_count:] += columns.test_set_hashes
    sizes[node_count:] = 1
    _hash_subtrees(parents, hashes.view(np.uint64), sizes)
    ranks = np.zeros((2, len(parents)), np.int32)
    _rank_subtrees(parents, np.argsort(hashes, kind="stable"), sizes, ranks)
    return ranks[0, node_count:]


@compile_kernel
def _hash_subtrees(parents: Integers, hashes: Array, sizes: Integers) -> None:
    for node in range(len(parents) - 1, 0, -1):
        mixed = multiply_fold(hashes[node] ^ SHARED_SEED[0], SHARED_SEED[1])
        hashes[parents[node]] += multiply_fold(mixed, SHARED_SEED[2])
        sizes[parents[node]] += sizes[node]


@compile_kernel
def _rank_subtrees(parents: Integers, order: Integers, sizes: Integers, ranks: Array) -> None:
    """Set `ranks[0]` to the number of records before each subtree. `ranks[1]` is scratch space."""
    for node in order:
        if node:
            ranks[0, node] = ranks[1, parents[node]]
            ranks[1, parents[node]] += sizes[node]
    for node in range(1, len(parents)):
        ranks[0, node] += ranks[0, parents[node]]
