"""Chooses the factors: the divisions of the records into groups that may each have an effect.

The branches are the first factor, and weight the estimate. The others only widen the interval:
a fork beside which the trunk continued, and the prompts and other IDs that some workers share.
"""

import hashlib
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any, Literal

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.index.arrays import Array
from forkline.pooling.means.branches import find_branch_nodes
from forkline.pooling.queries import Integers, RecordColumns, Rounds
from forkline.pooling.scores.group_spread import MIN_REPLICATE_COUNT, compute_relevance
from forkline.pooling.scores.score_queries import (
    CONTEXT_GROUPS_PER_RECORD,
    FULL_CONTEXT_SHARE,
    AttemptRule,
    ContextQuery,
    Grouping,
    Sample,
    TotalsQuery,
)

FactorKind = Literal["branches", "shards", "fork", "context"]

_MAX_CONTEXT_FACTOR_COUNT = 4


@dataclass(frozen=True)
class RecordSet:
    """The records at `positions` in `columns`: a whole run, or one reading of its copies."""

    columns: RecordColumns
    positions: Integers
    branch_depth: int | None
    attempt_rule: AttemptRule | None = None
    # Of each record in `columns`: the most holders with which its scores may still be copies.
    max_copy_counts: Integers | None = None

    @cached_property
    def test_counts(self) -> Integers:
        return self.columns.metrics.test_counts[self.positions]

    @property
    def tree_factors(self) -> list["Factor"]:
        """The branches, and then the forks between strays and the trunk."""
        return [replace(factor, records=self) for factor in self._detached_tree_factors]

    @cached_property
    def _detached_tree_factors(self) -> list["Factor"]:
        """They refer to a copy: a reference cycle would keep the run's index after its eviction."""
        return _find_tree_factors(replace(self))

    @cached_property
    def clone_branch_counts(self) -> Integers:
        """How many branches have each record's evidence and scores, or 0 if no other record has."""
        sets = self.columns.evidence_set_indexes[self.positions]
        rows, result = np.flatnonzero(np.bincount(sets)[sets] > 1), np.zeros_like(self.positions)
        fingerprints = self.columns.metrics.fingerprints[self.positions[rows]]
        keys = sets[rows] * len(sets) + np.unique(fingerprints, return_inverse=True)[1]
        _, classes, counts = np.unique(keys, return_inverse=True, return_counts=True)
        pairs = np.unique(classes * len(sets) + self.tree_factors[0].record_groups[rows])
        result[rows] = (np.bincount(pairs // len(sets)) * (counts > 1))[classes]
        return result

    def build_factor(self, kind: FactorKind, labels: Integers, relevance: float = 1.0) -> "Factor":
        """Group the records that have equal `labels`, which are small and not negative."""
        is_used, workers = np.bincount(labels) > 0, self.columns.worker_indexes[self.positions]
        groups, count = (np.cumsum(is_used) - 1)[labels], int(np.count_nonzero(is_used))
        # Workers are nearly sorted already, and NumPy sorts narrow integers by radix.
        order = np.lexsort((workers, groups.astype(np.min_scalar_type(count))))
        arrays = np.array([self.positions[order], groups[order], workers[order]], np.int32)
        rule = self.attempt_rule
        digest = hashlib.sha256(arrays.data).digest() + (rule.digest if rule else b"")
        grouping = Grouping(arrays[0], arrays[1], arrays[2], count, rule, digest)
        return Factor(kind, self, grouping, np.flatnonzero(is_used), groups, relevance)

    def group_attempts(self, attempts: Integers, positions: Integers) -> Grouping:
        """Return one group of the records at `positions`, with `attempts` in place of workers."""
        records = RecordSet(replace(self.columns, worker_indexes=attempts), positions, None)
        return records.build_factor("branches", np.zeros_like(positions)).grouping


@dataclass(frozen=True)
class Factor:
    """Groups of records whose effects are independent draws from one distribution."""

    kind: FactorKind
    records: RecordSet
    grouping: Grouping
    labels: Integers  # of each group: a node of the fork tree, or 0 for the records without an ID
    record_groups: Integers
    relevance: float = 1.0  # multiplies the factor's margin
    is_flat: bool = False  # the groups are the workers of one snapshot, and not its forks


def _rate_minority(labels: Integers, test_counts: Array) -> float:
    sizes = np.bincount(labels, test_counts)
    return compute_relevance(float(sizes.max() / sizes.sum()), int(np.count_nonzero(sizes)))


def _find_tree_factors(records: RecordSet) -> list[Factor]:
    columns, branch_depth = records.columns, records.branch_depth
    # Workers are numbered by first appearance. A re-executed one has the path of its first record.
    is_first = np.diff(np.maximum.accumulate(columns.worker_indexes), prepend=-1) > 0
    workers = columns.worker_indexes[records.positions]
    is_used = np.bincount(workers, minlength=np.count_nonzero(is_first)) > 0
    workers, nodes = (np.cumsum(is_used) - 1)[workers], columns.node_indexes[is_first][is_used]
    parents = columns.node_parents
    has_lineage = parents[nodes] > 0
    kind: FactorKind = "shards" if branch_depth is None and not has_lineage.any() else "branches"
    if not has_lineage.any() and branch_depth != 0:
        return [replace(records.build_factor(kind, nodes[workers]), is_flat=True)]
    roots = _find_roots(nodes, parents, branch_depth)
    is_parent = np.bincount(parents[1:], minlength=len(parents)) > 0
    roots[~has_lineage & ~is_parent[nodes]] = 0
    test_counts = np.bincount(workers, records.test_counts)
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
            forks.append(records.build_factor("fork", roots[workers], rating))
        roots[is_trunk], kind = inner_roots, kind if trunk_end else "shards"
    is_flat = kind == "shards" or not is_parent[roots[roots > 0]].any()
    branches = records.build_factor(kind, roots[workers], relevance)
    return [replace(branches, is_flat=is_flat), *forks]


def _find_roots(nodes: Integers, parents: Integers, branch_depth: int | None) -> Integers:
    """Return each worker's branch. Copies of one of several workers are that worker's branch."""
    roots = find_branch_nodes(nodes, parents, branch_depth)
    trunk_end = int(np.argmax(np.bincount(np.maximum(0, parents[roots]))))
    if branch_depth is None and trunk_end in nodes:
        is_sibling = (parents[roots] == parents[trunk_end]) & (roots != trunk_end)
        if len(np.unique(roots[is_sibling])) >= MIN_REPLICATE_COUNT:
            roots[parents[roots] == trunk_end] = trunk_end
    return roots


def find_context_factors(records: RecordSet, metric: str) -> Rounds[list[Factor]]:
    """Arrange the sets of workers that share an ID into factors, within which sets are disjoint."""
    grouping, metrics = records.tree_factors[0].grouping, records.columns.metrics
    if not metrics.max_context_size or grouping.group_count == 1:
        return []
    [totals] = yield [TotalsQuery(Sample(metric, grouping, {}, None))]
    worker_count = int(np.count_nonzero(np.bincount(grouping.workers)))
    [answer] = yield [
        ContextQuery(grouping, worker_count, metrics.test_counts, totals.max_worker_count)
    ]
    labels, shares = np.split(answer[records.positions], [CONTEXT_GROUPS_PER_RECORD], axis=1)
    rows, ranks = np.nonzero(shares >= FULL_CONTEXT_SHARE)
    if not len(rows):
        return []
    order = np.argsort(-labels[rows, ranks], kind="stable")
    starts = np.flatnonzero(np.diff(labels[rows, ranks][order], prepend=0, append=0))
    factor_labels = np.zeros((_MAX_CONTEXT_FACTOR_COUNT, len(labels)), np.int64)
    _assign_sets(rows[order], starts, factor_labels)
    return [
        records.build_factor("context", row, relevance)
        for row in factor_labels
        if (relevance := _rate_minority(row, records.test_counts))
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
