"""Chooses the factors: the divisions of the records into groups that may each have an effect.

The branches are the first factor, and weight the estimate. The others only widen the interval:
a fork beside which the trunk continued, and the prompts and other IDs that some workers share.
"""

import hashlib
from dataclasses import dataclass, replace
from typing import Any, Literal

import numpy as np

from forkline.pooling.arrays import Array
from forkline.pooling.intrinsics import compile_kernel
from forkline.pooling.method.branches import find_branch_nodes
from forkline.pooling.per_test.group_spread import MIN_REPLICATE_COUNT, compute_relevance
from forkline.pooling.per_test.score_queries import (
    CONTEXT_GROUPS_PER_RECORD,
    FULL_CONTEXT_SHARE,
    ContextQuery,
    Grouping,
    Sample,
    TotalsQuery,
)
from forkline.pooling.queries import Integers, RecordColumns, Rounds

_MAX_CONTEXT_FACTOR_COUNT = 4


@dataclass(frozen=True)
class Factor:
    """Groups of records whose effects are independent draws from one distribution."""

    kind: Literal["branches", "shards", "fork", "context"]
    grouping: Grouping
    labels: Integers  # of each group: a node of the fork tree, or 0 for the records without an ID
    record_groups: Integers
    relevance: float = 1.0  # multiplies the factor's margin
    is_flat: bool = False  # the groups are the workers of one snapshot, and not its forks


def build_factor(
    kind: Literal["branches", "shards", "fork", "context"],
    record_labels: Integers,
    workers: Integers,
    relevance: float = 1.0,
) -> Factor:
    """Group the records that have equal `record_labels`, which are small and not negative."""
    is_used = np.bincount(record_labels) > 0
    record_groups, count = (np.cumsum(is_used) - 1)[record_labels], len(workers)
    positions = np.argsort(record_groups * count + workers, kind="stable")
    arrays = np.array([positions, record_groups[positions], workers[positions]], np.int32)
    digest = hashlib.sha256(arrays.data).digest()
    labels = np.flatnonzero(is_used)
    grouping = Grouping(arrays[0], arrays[1], arrays[2], len(labels), digest)
    return Factor(kind, grouping, labels, record_groups, relevance)


def find_factors(
    columns: RecordColumns, metric: str, branch_depth: int | None
) -> Rounds[list[Factor]]:
    """Return the factors of a run, the branches first."""
    factors = _find_tree_factors(columns, branch_depth)
    branches = factors[0].grouping
    if not columns.metrics.max_context_size or branches.group_count == 1:
        return factors
    [totals] = yield [TotalsQuery(Sample(metric, branches, {}, None))]
    worker_count, test_counts = int(columns.worker_indexes.max()) + 1, columns.metrics.test_counts
    [answer] = yield [ContextQuery(branches, worker_count, test_counts, totals.max_worker_count)]
    return factors + _find_context_factors(answer, columns.worker_indexes, test_counts)


def _rate_minority(labels: Integers, test_counts: Array) -> float:
    sizes = np.bincount(labels, test_counts)
    return compute_relevance(float(sizes.max() / sizes.sum()), int(np.count_nonzero(sizes)))


def _find_tree_factors(columns: RecordColumns, branch_depth: int | None) -> list[Factor]:
    workers, parents = columns.worker_indexes, columns.node_parents
    # Workers are numbered by first appearance. A re-executed one has the path of its first record.
    is_first = np.diff(np.maximum.accumulate(workers), prepend=-1) > 0
    nodes = columns.node_indexes[is_first]
    has_lineage = parents[nodes] > 0
    if not has_lineage.any() and branch_depth != 0:
        return [replace(build_factor("shards", nodes[workers], workers), is_flat=True)]
    roots = _find_roots(nodes, parents, branch_depth)
    is_parent = np.bincount(parents[1:], minlength=len(parents)) > 0
    roots[~has_lineage & ~is_parent[nodes]] = 0
    test_counts = np.bincount(workers, columns.metrics.test_counts)
    kind: Literal["branches", "shards"] = "branches"
    forks, relevance = [], 1.0
    while branch_depth is None and (rating := _rate_minority(roots, test_counts)) < 1:
        trunk_end = np.argmax(np.bincount(roots, test_counts))
        is_trunk = roots == trunk_end
        inner_roots = _find_roots(nodes[is_trunk], parents, None)
        if inner_roots.min() == inner_roots.max():
            relevance = rating
            break
        if trunk_end in nodes and len(np.unique(roots)) > MIN_REPLICATE_COUNT:
            break  # see _find_roots
        if rating:
            forks.append(build_factor("fork", roots[workers], workers, rating))
        roots[is_trunk], kind = inner_roots, kind if trunk_end else "shards"
    is_flat = kind == "shards" or not is_parent[roots[roots > 0]].any()
    return [
        replace(build_factor(kind, roots[workers], workers, relevance), is_flat=is_flat),
        *forks,
    ]


def _find_roots(nodes: Integers, parents: Integers, branch_depth: int | None) -> Integers:
    """Return each worker's branch. Copies of one of several workers are that worker's branch."""
    roots = find_branch_nodes(nodes, parents, branch_depth)
    trunk_end = int(np.argmax(np.bincount(np.maximum(0, parents[roots]))))
    if branch_depth is None and trunk_end in nodes:
        is_sibling = (parents[roots] == parents[trunk_end]) & (roots != trunk_end)
        if len(np.unique(roots[is_sibling])) >= MIN_REPLICATE_COUNT:
            roots[parents[roots] == trunk_end] = trunk_end
    return roots


def _find_context_factors(
    answer: Integers, workers: Integers, test_counts: Integers
) -> list[Factor]:
    """Arrange the sets of workers that share an ID into factors, within which sets are disjoint."""
    labels, shares = np.split(answer, [CONTEXT_GROUPS_PER_RECORD], axis=1)
    records, ranks = np.nonzero(shares >= FULL_CONTEXT_SHARE)
    if not len(records):
        return []
    order = np.argsort(-labels[records, ranks], kind="stable")
    starts = np.flatnonzero(np.diff(labels[records, ranks][order], prepend=0, append=0))
    factor_labels = np.zeros((_MAX_CONTEXT_FACTOR_COUNT, len(workers)), np.int64)
    _assign_sets(records[order], starts, factor_labels)
    relevances = (_rate_minority(row, test_counts) for row in factor_labels)
    return [
        build_factor("context", row, workers, relevance)
        for row, relevance in zip(factor_labels, relevances, strict=True)
        if relevance
    ]


@compile_kernel
def _assign_sets(records: Array, starts: Array, factor_labels: Any) -> None:
    """Put each set, the largest first, in the first factor that has none of its records."""
    for index in range(len(starts) - 1):
        members = records[starts[index] : starts[index + 1]]
        for labels in factor_labels:
            is_free = True
            for record in members:
                is_free &= labels[record] == 0
            if is_free:
                for record in members:
                    labels[record] = index + 1
                break
