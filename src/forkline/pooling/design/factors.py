"""Chooses the factors: the divisions of the records into groups that may each have an effect.

The branches are the first factor, and weight the estimate. The others only widen the interval:
further forks, and the prompts and other IDs that some records share (`context_factors.py`).
"""

from dataclasses import dataclass, field, replace
from typing import Any, Literal

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.design.sibling_weights import SiblingTree
from forkline.pooling.numerics.arithmetic import sum_by_group, sum_ordered
from forkline.pooling.numerics.arrays import Array, Floats, Integers
from forkline.pooling.numerics.group_spread import MIN_REPLICATE_COUNT, compute_relevance
from forkline.pooling.numerics.key_groups import (
    find_first_rows,
    list_distinct_rows,
    number_keys,
    number_labels,
)
from forkline.pooling.numerics.table_cache import cache_attribute
from forkline.pooling.queries.evidence_queries import RecordColumns
from forkline.pooling.queries.score_queries import Executions, Grouping, Sample, ScoreSelection
from forkline.pooling.structure.branches import find_branch_nodes

# "workers" are branches that neither a lineage nor `branch_depth` declares. "lineages" has a group
# for each distinct lineage or worker, and adds no term; see `fork_sizes.py`.
FactorKind = Literal["branches", "workers", "fork", "context", "lineages"]

# Workers with this many scores show an effect, however large the one worker beside them is.
_REPLICATE_SCORE_COUNT = 30
_MAX_EVEN_WORKER_VARIANCE = 0.001  # of workers' sizes, relative to the mean of their lineage


@dataclass(frozen=True, eq=False)
class RecordSet:
    """The records at `positions` in `columns`: a whole run, or one hypothesis about it.

    Nothing here depends on a metric, so metrics in which the same tests count share one object.
    """

    columns: RecordColumns
    executions: Executions
    branch_depth: int | None
    positions: Integers
    all_test_counts: Integers  # of each record in `columns`: its tests that count
    # Values that read no score, by what was asked.
    derived: dict[object, Any] = field(default_factory=dict, init=False)

    @cache_attribute
    def test_counts(self) -> Integers:
        return self.all_test_counts[self.positions]

    @cache_attribute
    def has_shared_trials(self) -> bool:
        """Whether several records of `columns` have one trial."""
        return bool(np.bincount(self.executions.trials).max() > 1)

    @cache_attribute
    def has_declared_ties(self) -> bool:
        """Whether the declarations may keep a score of `columns` from counting."""
        has_trial = (self.columns.trial_indexes >= 0) & ~self.columns.is_placeholder
        return bool(self.executions.ranks.any() or (self.has_shared_trials and has_trial.any()))

    @cache_attribute
    def tree_factors(self) -> list["Factor"]:
        """The branches, and then the other forks that add a term."""
        return _find_tree_factors(self)

    @property
    def branches(self) -> "Factor":
        return self.tree_factors[0]

    @cache_attribute
    def branch_sizes(self) -> Floats:
        """The sum of `test_counts` in each branch."""
        return sum_by_group(self.branches.record_groups, self.test_counts.astype(np.float64))

    @cache_attribute
    def clone_branch_counts(self) -> Integers:
        """How many branches have each record's tests and scores, or 0 if no other record has."""
        fingerprints = (self.columns.metrics.fingerprints[self.positions] + 0.0).view(np.int64)
        firsts = find_first_rows(self.columns.test_set_indexes[self.positions], fingerprints)
        if (sizes := np.bincount(firsts)).max() < 2:
            return np.zeros_like(firsts)
        counts = np.bincount(firsts[list_distinct_rows(firsts, self.branches.record_groups)])
        return np.take(counts * (sizes > 1), firsts)

    @cache_attribute
    def _uncached(self) -> "RecordSet":
        """Factors refer to this copy: a reference cycle would keep the index after its eviction."""
        return replace(self)

    def select(self, is_kept: Array) -> "RecordSet":
        """Return the records for which `is_kept`."""
        return self if is_kept.all() else replace(self, positions=self.positions[is_kept])

    def select_counted(self, test_counts: Integers) -> tuple["RecordSet", "RecordSet"]:
        """Return the records of `columns` with `test_counts`, with and without placeholders."""
        positions = np.flatnonzero(test_counts > 0)
        planned = replace(self, positions=positions, all_test_counts=test_counts.copy())
        return planned, planned.select(~self.columns.is_placeholder[positions])

    def find_lineage_factors(self, includes_workers: bool) -> list["Factor"]:
        """Return the factor of the lineages, unless sibling forks are even on every slice.

        With `includes_workers`, each worker is a group if the workers of a lineage are uneven.
        """
        if (key := ("lineages", includes_workers)) not in self.derived:
            self.derived[key] = _find_lineage_factors(self, includes_workers)
        return list(self.derived[key])

    def group_equal_tests(self, is_declared: bool) -> Integers:
        """Number the records of `columns` that may continue each other, and give the others -1.

        They have the same tests. A declared record, or one with a single test, continues only
        records of its own trial.
        """
        if (key := ("equal tests", is_declared)) not in self.derived:
            columns, positions = self.columns, self.positions
            has_trial = (columns.is_placeholder | (columns.trial_indexes >= 0))[positions]
            has_trial |= is_declared | (self.test_counts == 1)
            trials = (self.executions.trials[positions] + 1) * has_trial
            firsts = find_first_rows(trials + columns.test_set_indexes[positions], trials)
            groups = np.full(len(columns.estimates), -1)
            groups[positions] = np.where(np.bincount(firsts)[firsts] > 1, firsts, -1)
            self.derived[key] = groups
        return np.asarray(self.derived[key])

    def build_factor(self, kind: FactorKind, labels: Integers, relevance: float = 1.0) -> "Factor":
        """Group the records that have equal `labels`, which are small and not negative."""
        return Factor(kind, self._uncached, *number_labels(labels), relevance)


@dataclass(frozen=True)
class Factor:
    """Groups of records whose effects are independent draws from one distribution."""

    kind: FactorKind
    records: RecordSet
    labels: Integers  # of each group: a tree node, or 0 for the records in no fork or set
    record_groups: Integers
    relevance: float = 1.0  # multiplies the factor's margin
    is_flat: bool = False  # the groups are the workers of one snapshot, and not its forks
    is_even: bool = False  # sibling lineages have equal numbers of attempts on the whole run
    # The cache of `split_groups`, by the digest of the branches.
    _parts: dict[bytes, "FactorParts"] = field(default_factory=dict, init=False, compare=False)

    @cache_attribute
    def grouping(self) -> Grouping:
        selection = ScoreSelection(self.records.executions)
        return Grouping.from_groups(self.records.positions, self.record_groups, selection)

    def is_even_on(self, sample: Sample) -> bool:
        """Return whether siblings are known to have equal numbers of attempts on `sample`.

        Their weights then differ only because some share their tests, which is no selection.
        """
        return self.is_even and not (sample.where or sample.slice_tags or sample.weights)

    def split_groups(self, factor: "Factor") -> "FactorParts":
        """Return the intersections of these branches with the groups of `factor`."""
        if self.grouping.digest not in factor._parts:
            keys = self.record_groups * len(factor.labels) + factor.record_groups
            keys, record_parts = number_keys(keys)
            grouping = Grouping.from_groups(
                self.records.positions, record_parts, self.grouping.selection
            )
            branches, groups = (x.astype(np.int32) for x in np.divmod(keys, len(factor.labels)))
            siblings = None
            if factor.kind == "lineages":
                siblings = SiblingTree.from_nodes(
                    self.records.columns, self.labels, factor.labels[groups]
                )
            parts = FactorParts(grouping, record_parts, branches, groups, siblings)
            factor._parts[self.grouping.digest] = parts
        return factor._parts[self.grouping.digest]


@dataclass(frozen=True)
class FactorParts:
    """The records of each branch in each group of another factor, sorted by branch."""

    grouping: Grouping
    record_parts: Integers
    branches: Array  # of each part
    groups: Array
    siblings: SiblingTree | None  # of the parts, if the other factor is that of the lineages


def rate_minority(labels: Integers, test_counts: Array) -> float:
    """Return `compute_relevance` for the groups of records with equal `labels`."""
    sizes = np.bincount(labels, test_counts)
    return compute_relevance(float(sizes.max() / sizes.sum()), int(np.count_nonzero(sizes)))


def _find_lineage_factors(records: RecordSet, includes_workers: bool) -> list[Factor]:
    columns, positions = records.columns, records.positions
    if records.branch_depth == 0 or len(positions) < 2:
        return []
    parents, workers = columns.node_parents, columns.node_indexes[positions]
    # A worker's records of one trial on the same tests count once.
    trials = records.executions.trials[positions]
    rows = list_distinct_rows(trials + columns.test_set_indexes[positions], trials, workers)
    sizes = sum_by_group(workers[rows], records.test_counts[rows].astype(np.float64))
    if not len(nodes := np.flatnonzero(sizes > 0)):
        return []
    lineages, sizes = parents[nodes], sizes[nodes]
    lineage_sizes = sum_by_group(lineages, sizes)
    ratios = sizes * np.bincount(lineages)[lineages] / lineage_sizes[lineages]
    variance = sum_ordered(np.square(ratios - 1)) / len(ratios)
    if includes_workers and variance > _MAX_EVEN_WORKER_VARIANCE:
        return [replace(records.build_factor("lineages", workers), is_flat=True)]
    branches = records.branches
    # A worker that is a branch is a group of its own. Its node has a larger index than its parent.
    labels = np.maximum(parents[workers], branches.labels[branches.record_groups])
    factor = records.build_factor("lineages", labels)
    sizes = sum_by_group(labels[rows], records.test_counts[rows].astype(np.float64))
    nodes = np.flatnonzero(sizes > 0)
    siblings, sums = (
        SiblingTree.from_nodes(columns, branches.labels, nodes),
        np.array([sizes[nodes]] * 2),
    )
    if siblings.equalize_siblings(sums, np.zeros(len(nodes), np.int32)):
        return [factor]
    # Forks with different tests may be uneven on a slice, or on the tests of another run.
    hashes = np.zeros(len(factor.labels), np.int64)
    np.add.at(hashes, factor.record_groups[rows], columns.test_set_hashes[positions[rows]])
    return [replace(factor, is_even=True)] if np.ptp(hashes) and not branches.is_flat else []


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
        if (
            np.count_nonzero(np.bincount(roots)[1:]) > 1
        ):  # otherwise a few records only lack their lineage
            ratio = min(1.0, int(test_counts[~is_trunk].sum()) / _REPLICATE_SCORE_COUNT)
            rating = 1.0 if is_parent[roots].any() else max(rating, ratio * ratio * ratio)
        inner_roots = _split_first_fork(nodes[is_trunk], parents)
        if inner_roots.min() == inner_roots.max():
            relevance = rating
            break
        if trunk_end in nodes and np.count_nonzero(np.bincount(roots)) > MIN_REPLICATE_COUNT:
            break  # the descendants of one of several workers are that worker's branch
        if rating:
            forks.append(records.build_factor("fork", roots, rating))
        roots[is_trunk], kind = inner_roots, kind if trunk_end else "workers"
    # Workers beside the forks may lack a fork's effect, and must not dilute its variance.
    is_forked = is_parent[roots]
    if not is_forked.all() and np.count_nonzero(np.bincount(roots[is_forked])) > 1:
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
