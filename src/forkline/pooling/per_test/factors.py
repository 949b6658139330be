"""Chooses the factors: the divisions of the records into groups that may each have an effect.

The branches are the first factor, and weight the estimate. The others only widen the interval:
a fork beside which the trunk continued, the forks within branches that may have been copied, and
the prompts and other IDs that some workers share.
"""

import hashlib
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import cache
from typing import Any, Literal

import numpy as np

from forkline.pooling.arrays import Array
from forkline.pooling.intrinsics import compile_kernel
from forkline.pooling.method.branches import find_branch_nodes
from forkline.pooling.per_test.copy_readings import MIN_CLONE_TEST_COUNT, list_clone_groups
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

FactorKind = Literal["branches", "shards", "fork", "subforks", "context"]

_MAX_CONTEXT_FACTOR_COUNT = 4
# A subtree with this share of the scores may be the whole run, beside four copies of it.
_MIN_COPIED_RUN_SHARE = 1 / 5


@dataclass(frozen=True)
class Factor:
    """Groups of records whose effects are independent draws from one distribution."""

    kind: FactorKind
    grouping: Grouping
    labels: Integers  # of each group: a node of the fork tree, or 0 for the records without an ID
    record_groups: Integers
    relevance: float = 1.0  # multiplies the factor's margin
    clone_masks: Sequence[Array] = ()  # see `list_clone_groups`
    list_subforks: Callable[[], list["Factor"]] = list  # few samples need them
    is_flat: bool = False  # the groups are the workers of one snapshot, and not its forks


def build_factor(
    kind: FactorKind,
    record_labels: Integers,
    workers: Integers,
    relevance: float = 1.0,
) -> Factor:
    """Group the records that have equal `record_labels`, which are small and not negative."""
    is_used = np.bincount(record_labels) > 0
    record_groups = (np.cumsum(is_used) - 1)[record_labels]
    # Workers are nearly sorted already, and NumPy sorts narrow integers by radix.
    narrow_groups = record_groups.astype(np.min_scalar_type(np.count_nonzero(is_used)))
    positions = np.lexsort((workers, narrow_groups))
    arrays = np.array([positions, record_groups[positions], workers[positions]], np.int32)
    digest = hashlib.sha256(arrays.data).digest()
    labels = np.flatnonzero(is_used)
    grouping = Grouping(arrays[0], arrays[1], arrays[2], len(labels), digest)
    return Factor(kind, grouping, labels, record_groups, relevance)


def find_factors(
    columns: RecordColumns, metric: str, branch_depth: int | None
) -> Rounds[list[Factor]]:
    """Return the factors of a run, the branches first."""
    clone_classes = _find_clone_classes(columns)

    def add_clone_masks(factor: Factor) -> Factor:
        return replace(factor, clone_masks=list_clone_groups(factor.record_groups, clone_classes))

    first, *factors = map(add_clone_masks, _find_tree_factors(columns, branch_depth))
    list_subforks = cache(lambda: list(map(add_clone_masks, _find_subforks(columns, first))))
    factors.insert(
        0, replace(first, list_subforks=list_subforks) if branch_depth is None else first
    )
    branches = first.grouping
    if not columns.metrics.max_context_size or branches.group_count == 1:
        return factors
    [totals] = yield [TotalsQuery(Sample(metric, branches, {}, None))]
    worker_count, test_counts = int(columns.worker_indexes.max()) + 1, columns.metrics.test_counts
    [answer] = yield [ContextQuery(branches, worker_count, test_counts, totals.max_worker_count)]
    return factors + _find_context_factors(answer, columns.worker_indexes, test_counts)


def _find_clone_classes(columns: RecordColumns) -> Integers:
    """Label each record with the first that has its evidence and scores."""
    sets, metrics = columns.evidence_set_indexes, columns.metrics
    rows = np.flatnonzero(
        (np.bincount(sets)[sets] > 1) & (metrics.test_counts >= MIN_CLONE_TEST_COUNT)
    )
    _, firsts, indexes = np.unique(sets[rows] + 1j * metrics.fingerprints[rows], True, True)
    classes = np.arange(len(sets))
    classes[rows] = rows[firsts][indexes]
    return classes


def _rate_minority(labels: Integers, test_counts: Array) -> float:
    sizes = np.bincount(labels, test_counts)
    return compute_relevance(float(sizes.max() / sizes.sum()), int(np.count_nonzero(sizes)))


def _find_tree_factors(columns: RecordColumns, branch_depth: int | None) -> list[Factor]:
    workers, parents = columns.worker_indexes, columns.node_parents
    nodes = _get_worker_nodes(columns)
    has_lineage = parents[nodes] > 0
    kind: FactorKind = "shards" if branch_depth is None and not has_lineage.any() else "branches"
    if not has_lineage.any() and branch_depth != 0:
        return [replace(build_factor(kind, nodes[workers], workers), is_flat=True)]
    roots = _find_roots(nodes, parents, branch_depth)
    is_parent = np.bincount(parents[1:], minlength=len(parents)) > 0
    roots[~has_lineage & ~is_parent[nodes]] = 0
    test_counts = np.bincount(workers, columns.metrics.test_counts)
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


def _find_subforks(columns: RecordColumns, factor: Factor) -> list[Factor]:
    """Split the large branches, because a copy that leaves the trunk early hides their forks."""
    sizes = np.bincount(factor.record_groups, columns.metrics.test_counts)
    if not len(groups := np.flatnonzero(sizes >= _MIN_COPIED_RUN_SHARE * sizes.sum())):
        return []
    nodes, parents = _get_worker_nodes(columns)[columns.worker_indexes], columns.node_parents
    roots = factor.labels[factor.record_groups]
    for group in groups:
        is_member = factor.record_groups == group
        roots[is_member] = find_branch_nodes(nodes[is_member], parents)
    inner = build_factor("subforks", roots, columns.worker_indexes)
    if len(inner.labels) == len(factor.labels):
        return []
    inner = replace(inner, is_flat=not np.isin(inner.labels, parents).any())
    return [inner, *_find_subforks(columns, inner)]


def _get_worker_nodes(columns: RecordColumns) -> Integers:
    """Workers are numbered by first appearance. A re-executed one has its first record's path."""
    is_first = np.diff(np.maximum.accumulate(columns.worker_indexes), prepend=-1) > 0
    return columns.node_indexes[is_first]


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
