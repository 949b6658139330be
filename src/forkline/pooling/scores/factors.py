"""Chooses the factors: the divisions of the records into groups that may each have an effect.

The branches are the first factor, and weight the estimate. The others only widen the interval:
further forks, and the prompts and other IDs that some records share (`context_factors.py`).
"""

from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Literal

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.index.arrays import Array
from forkline.pooling.numerics.arithmetic import sum_by_group, sum_ordered
from forkline.pooling.queries import Floats, Integers, RecordColumns, Rounds
from forkline.pooling.scores.group_spread import MIN_REPLICATE_COUNT, compute_relevance
from forkline.pooling.scores.metric_columns import MetricColumn
from forkline.pooling.scores.score_overlaps import ComparedScoreOverlaps, ScoreOverlaps
from forkline.pooling.scores.score_queries import Grouping, Sample, ScoreSelection
from forkline.pooling.scores.sibling_weights import compute_sibling_multipliers
from forkline.pooling.structure.branches import find_branch_nodes
from forkline.pooling.structure.tie_breaks import (
    Ranking,
    compute_ranking,
    link_paths,
    rank_compared_records,
)

# "workers" are branches that neither a lineage nor `branch_depth` declares. "lineages" has a group
# for each distinct lineage or worker, and adds no term; see `fork_sizes.py`.
FactorKind = Literal["branches", "workers", "fork", "context", "lineages"]

# Workers with this many scores show an effect, however large the one worker beside them is.
_REPLICATE_SCORE_COUNT = 30
_MAX_EVEN_WORKER_VARIANCE = 0.001  # of workers' sizes, relative to the mean of their lineage


@dataclass(frozen=True)
class RecordSet:
    """The records at `positions` in `columns`: a whole run, or one hypothesis about it."""

    columns: RecordColumns
    positions: Integers
    branch_depth: int | None
    selection: ScoreSelection
    # Of each record in `columns`: the most holders with which its scores may still be copies.
    max_copy_counts: Integers | None = None
    # The cache of `rank_records`, which all hypotheses of a run share.
    _ranks_by_metric: dict[str, Ranking] = field(default_factory=dict)

    @cached_property
    def test_counts(self) -> Integers:
        return self.columns.metrics.test_counts[self.positions]

    @property
    def fingerprints(self) -> Floats:
        return self.columns.metrics.fingerprints[self.positions]

    def select_column(self, metric: str) -> MetricColumn:
        """Return the rows of `metric` for the records at `positions`."""
        column = self.columns.metrics.by_name[metric]
        if len(self.positions) == len(self.columns.estimates):
            return column
        rows = np.isin(column.positions, self.positions)
        return MetricColumn(
            column.positions[rows], column.test_counts[rows], column.summaries[rows]
        )

    def rank_records(self, metric: str) -> Rounds[Array]:
        """Rank all records in `columns`, in an order that no renaming changes."""
        if metric not in self._ranks_by_metric:
            columns, overlaps = self.columns, self._build_overlaps(metric)
            edges = [link_paths(columns.node_indexes, columns.node_parents)]
            ranking = yield from compute_ranking([columns.metrics.test_counts], overlaps, edges)
            self._ranks_by_metric[metric] = ranking
        return self._ranks_by_metric[metric].ranks.astype(np.int32)

    def has_ranked_by_names(self, metric: str) -> bool:
        """Return whether `rank_records` ordered records that only another run may distinguish."""
        return metric in self._ranks_by_metric and self._ranks_by_metric[metric].may_have_symmetry

    def rank_with_run(self, other: "RecordSet", metric: str, side: int) -> Rounds["RecordSet"]:
        """Return this set, which is `side` of a comparison, ranked by the graph of both runs."""
        a, b = self.columns, other.columns
        overlaps = ComparedScoreOverlaps(
            self._build_overlaps(metric), other._build_overlaps(metric), (side, 1 - side)
        )
        keys = [np.r_[a.metrics.test_counts, b.metrics.test_counts]]
        ranks = (yield from rank_compared_records(a, b, keys, overlaps))[: len(a.estimates)]
        ranking = Ranking(np.argsort(np.argsort(ranks)), False)
        return replace(self, _ranks_by_metric={metric: ranking})

    def _build_overlaps(self, metric: str) -> ScoreOverlaps:
        run = replace(self, positions=np.arange(len(self.columns.estimates)))
        grouping = run.build_factor("branches", np.zeros_like(run.positions)).grouping
        return ScoreOverlaps(self.columns, Sample(metric, grouping, {}, None))

    @property
    def tree_factors(self) -> list["Factor"]:
        """The branches, and then the other forks that add a term."""
        return [replace(factor, records=self) for factor in self._detached_tree_factors]

    @cached_property
    def _detached_tree_factors(self) -> list["Factor"]:
        """They refer to a copy: a reference cycle would keep the run's index after its eviction."""
        return _find_tree_factors(replace(self))

    @cached_property
    def clone_branch_counts(self) -> Integers:
        """How many branches have each record's tests and scores, or 0 if no other record has."""
        sets = self.columns.test_set_indexes[self.positions]
        rows, result = np.flatnonzero(np.bincount(sets)[sets] > 1), np.zeros_like(self.positions)
        keys = sets[rows] * len(sets) + np.unique(self.fingerprints[rows], return_inverse=True)[1]
        _, classes, counts = np.unique(keys, return_inverse=True, return_counts=True)
        pairs = np.unique(classes * len(sets) + self.tree_factors[0].record_groups[rows])
        result[rows] = (np.bincount(pairs // len(sets)) * (counts > 1))[classes]
        return result

    def build_factor(self, kind: FactorKind, labels: Integers, relevance: float = 1.0) -> "Factor":
        """Group the records that have equal `labels`, which are small and not negative."""
        is_used, workers = np.bincount(labels) > 0, self.selection.executions.trials[self.positions]
        groups = (np.cumsum(is_used) - 1)[labels]
        grouping = Grouping.from_groups(self.positions, groups, workers, self.selection)
        return Factor(kind, self, grouping, np.flatnonzero(is_used), groups, relevance)


@dataclass(frozen=True)
class Factor:
    """Groups of records whose effects are independent draws from one distribution."""

    kind: FactorKind
    records: RecordSet
    grouping: Grouping
    labels: Integers  # of each group: a tree node, or 0 for the records in no fork or set
    record_groups: Integers
    relevance: float = 1.0  # multiplies the factor's margin
    is_flat: bool = False  # the groups are the workers of one snapshot, and not its forks
    # The cache of `split_groups`, by the digest of the branches.
    _parts: dict[bytes, "FactorParts"] = field(default_factory=dict, init=False, compare=False)

    def split_groups(self, factor: "Factor") -> "FactorParts":
        """Return the intersections of these branches with the groups of `factor`."""
        if self.grouping.digest not in factor._parts:
            keys = self.record_groups * len(factor.labels) + factor.record_groups
            keys, record_parts = np.unique(keys, return_inverse=True)
            grouping = self.records.build_factor(factor.kind, record_parts).grouping
            branches, groups = (x.astype(np.int32) for x in np.divmod(keys, len(factor.labels)))
            parts = FactorParts(grouping, record_parts, branches, groups)
            factor._parts[self.grouping.digest] = parts
        return factor._parts[self.grouping.digest]


@dataclass(frozen=True)
class FactorParts:
    """The records of each branch in each group of another factor, sorted by branch."""

    grouping: Grouping
    record_parts: Integers
    branches: Array  # of each part
    groups: Array


def rate_minority(labels: Integers, test_counts: Array) -> float:
    """Return `compute_relevance` for the groups of records with equal `labels`."""
    sizes = np.bincount(labels, test_counts)
    return compute_relevance(float(sizes.max() / sizes.sum()), int(np.count_nonzero(sizes)))


def find_lineage_factors(records: RecordSet, includes_workers: bool) -> list[Factor]:
    """Return the factor of the lineages if sibling forks are uneven, and else none.

    With `includes_workers`, it has a group for each worker if the workers of a lineage are uneven.
    """
    columns, positions = records.columns, records.positions
    if records.branch_depth == 0 or len(positions) < 2:
        return []
    parents, workers = columns.node_parents, columns.node_indexes[positions]
    # A worker's records on the same tests count once.
    pairs = workers * len(columns.estimates) + columns.test_set_indexes[positions]
    rows = np.unique(pairs, return_index=True)[1]
    sizes = sum_by_group(workers[rows], records.test_counts[rows].astype(np.float64))
    if not len(nodes := np.flatnonzero(sizes)):
        return []
    lineages, sizes = parents[nodes], sizes[nodes]
    lineage_sizes = sum_by_group(lineages, sizes)
    ratios = sizes * np.bincount(lineages)[lineages] / lineage_sizes[lineages]
    variance = sum_ordered(np.square(ratios - 1)) / len(ratios)
    if includes_workers and variance > _MAX_EVEN_WORKER_VARIANCE:
        return [replace(records.build_factor("lineages", workers), is_flat=True)]
    branches = records.tree_factors[0]
    # A worker that is a branch is a group of its own. Its node has a larger index than its parent.
    labels = np.maximum(parents[workers], branches.labels[branches.record_groups])
    sizes = sum_by_group(labels[rows], records.test_counts[rows].astype(np.float64))
    nodes = np.flatnonzero(sizes)
    if compute_sibling_multipliers(columns, branches.labels, nodes, sizes[nodes]) is None:
        return []
    return [records.build_factor("lineages", labels)]


def _find_tree_factors(records: RecordSet) -> list[Factor]:
    nodes, parents = records.columns.node_indexes[records.positions], records.columns.node_parents
    branch_depth, test_counts = records.branch_depth, records.test_counts
    has_lineage = parents[nodes] > 0
    is_parent = np.bincount(parents[1:], minlength=len(parents)) > 0
    is_parent[0] = False
    if branch_depth is None:
        roots = _split_first_fork(nodes, parents)
    else:
        roots = find_branch_nodes(nodes, parents, branch_depth)
    kind: FactorKind = "workers" if branch_depth is None and not has_lineage.any() else "branches"
    if has_lineage.any():
        roots[~has_lineage & ~is_parent[nodes]] = 0
    forks, relevance = [], 1.0
    # The forks within a dominant subtree are branches too, so that small ones do not hide them.
    while branch_depth is None and (rating := rate_minority(roots, test_counts)) < 1:
        trunk_end = np.argmax(np.bincount(roots, test_counts))
        is_trunk = roots == trunk_end
        if len(np.unique(roots[roots > 0])) > 1:  # otherwise a few records only lack their lineage
            ratio = min(1.0, int(test_counts[~is_trunk].sum()) / _REPLICATE_SCORE_COUNT)
            rating = 1.0 if is_parent[roots].any() else max(rating, ratio * ratio * ratio)
        inner_roots = _split_first_fork(nodes[is_trunk], parents)
        if inner_roots.min() == inner_roots.max():
            relevance = rating
            break
        if trunk_end in nodes and len(np.unique(roots)) > MIN_REPLICATE_COUNT:
            break  # the descendants of one of several workers are that worker's branch
        if rating:
            forks.append(records.build_factor("fork", roots, rating))
        roots[is_trunk], kind = inner_roots, kind if trunk_end else "workers"
    # Workers beside the forks may lack a fork's effect, and must not dilute its variance.
    is_forked = is_parent[roots]
    if not is_forked.all() and len(np.unique(roots[is_forked])) > 1:
        forks.append(records.build_factor("fork", roots * is_forked))
    branches = records.build_factor(kind, roots, relevance)
    return [replace(branches, is_flat=kind == "workers" or not is_forked.any()), *forks]


def _split_first_fork(nodes: Integers, parents: Integers) -> Integers:
    """Return each node's ancestor just below the last common one, or the node if it is that one."""
    roots = np.empty_like(parents)
    _find_subtree_roots(parents, np.bincount(nodes, minlength=len(parents)), roots)
    return roots[nodes]


@compile_kernel
def _find_subtree_roots(parents: Integers, counts: Integers, roots: Integers) -> None:
    for node in range(len(parents) - 1, 0, -1):
        counts[parents[node]] += counts[node]
    for node in range(1, len(parents)):
        roots[node] = node if counts[parents[node]] == counts[0] else roots[parents[node]]
