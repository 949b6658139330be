"""Chooses the factors: the divisions of the records into groups that may each have an effect.

The branches are the first factor, and weight the estimate. The others only widen the interval:
further forks, and the prompts and other IDs that some records share (`context_factors.py`).
"""

import math
from dataclasses import dataclass, field, replace
from typing import Any, Literal

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.design.sibling_weights import MAX_EVEN_DEVIATION, SiblingTree
from forkline.pooling.numerics.arithmetic import sum_by_group, sum_ordered
from forkline.pooling.numerics.arrays import Array, Floats, Integers, hash_array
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
from forkline.pooling.structure.fork_sizes import fit_siblings

# "workers" are branches that neither a lineage nor `branch_depth` declares. "lineages" has a group
# for each distinct lineage or worker, and adds no term; see `fork_sizes.py`.
FactorKind = Literal["branches", "workers", "fork", "context", "lineages"]

# Workers with this many scores show an effect, however large the one worker beside them is.
_REPLICATE_SCORE_COUNT = 30
# Fewer test sets with several workers each are the parts of a suite, and the workers its seeds.
_MIN_SHARD_COUNT = 20
_MAX_SHARD_BRANCH_COUNT = 3  # of a shard that ran again, even if those are most branches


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
    def distinct_rows(self) -> Integers:
        """The index of one of a worker's records for each trial and test set.

        It is the one with the most tests that count, and then with the lowest retry.
        """
        columns, trials = self.columns, self.executions.trials[self.positions]
        sets, workers = (
            columns.test_set_indexes[self.positions],
            columns.node_indexes[self.positions],
        )
        rows = list_distinct_rows(*(keys := (trials + sets, trials, workers)))
        if len(rows) == len(sets) or not self.has_declared_ties:
            return rows
        order = np.lexsort((self.executions.ranks[self.positions], -self.test_counts))
        return np.sort(order[list_distinct_rows(*(key[order] for key in keys))])

    @cache_attribute
    def shard_nodes(self) -> Integers:
        """The node of each record's worker, or one node for all executions of a shard."""
        return _merge_reexecutions(self)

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

    def find_lineage_factors(
        self, includes_workers: bool, test_shares: Array | None, omits_subforks: bool
    ) -> list["Factor"]:
        """Return the factor of the lineages, unless sibling forks are even on every slice.

        With `includes_workers`, each worker is a group if the workers of a lineage are uneven.
        Siblings are even if their test counts are, and their `test_shares` from `sum_test_shares`.
        With `omits_subforks`, all workers of a branch are siblings.
        """
        digest = None if test_shares is None else hash_array(test_shares)
        key = "lineages", includes_workers, digest, omits_subforks
        if key not in self.derived:
            self.derived[key] = _find_lineage_factors(
                self, includes_workers, test_shares, omits_subforks
            )
        return list(self.derived[key])

    def find_shard_factors(self, test_shares: Array | None) -> list["Factor"]:
        """Return the factor of the shards, if it adds a term that `tree_factors` lack."""
        key = "shards", None if test_shares is None else hash_array(test_shares)
        if key not in self.derived:
            self.derived[key] = _find_shard_factors(self, test_shares)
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
    is_even: bool = False  # sibling lineages have equal attempts and weights on the whole run
    fork_counts: Integers | None = None  # of each group of workers; see `_count_linked_workers`
    omits_subforks: bool = False  # the groups of a branch count as siblings
    # The cache of `split_groups`, by the digest of the branches.
    _parts: dict[bytes, "FactorParts"] = field(default_factory=dict, init=False, compare=False)

    @cache_attribute
    def grouping(self) -> Grouping:
        selection = ScoreSelection(self.records.executions)
        return Grouping.from_groups(self.records.positions, self.record_groups, selection)

    def is_even_on(self, sample: Sample) -> bool:
        """Return whether siblings are known to have equal attempts and weights on `sample`."""
        return self.is_even and _is_whole_run(sample)

    def has_even_attempts(self, sample: Sample) -> bool:
        """Return whether sibling forks have equal attempts on `sample`, to within a tenth."""
        return _is_whole_run(sample) and self.has_even_counts(self.records.test_counts)

    def has_even_counts(self, test_counts: Array) -> bool:
        """Return whether sibling forks have equal sums of their records' `test_counts`."""
        records, rows = self.records, self.records.distinct_rows
        parents = records.columns.node_parents
        nodes, groups = number_labels(
            parents[records.columns.node_indexes[records.positions[rows]]]
        )
        counts = sum_by_group(groups, test_counts[rows].astype(np.float64))
        nodes, counts = nodes[counts > 0], counts[counts > 0]
        return not fit_siblings(parents, nodes, counts, np.zeros(len(nodes))).correlations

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
                counts = 1 if factor.fork_counts is None else factor.fork_counts[groups]
                siblings = SiblingTree.from_nodes(
                    self.records.columns,
                    self.labels,
                    factor.labels[groups],
                    counts,
                    self.labels[branches] if factor.omits_subforks else None,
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


def _is_whole_run(sample: Sample) -> bool:
    return not (sample.where or sample.slice_tags or sample.weights)


def rate_minority(labels: Integers, test_counts: Array) -> float:
    """Return `compute_relevance` for the groups of records with equal `labels`."""
    sizes = np.bincount(labels, test_counts)
    return compute_relevance(float(sizes.max() / sizes.sum()), int(np.count_nonzero(sizes)))


def _find_lineage_factors(
    records: RecordSet, includes_workers: bool, test_shares: Array | None, omits_subforks: bool
) -> list[Factor]:
    columns, positions = records.columns, records.positions
    if records.branch_depth == 0 or len(positions) < 2:
        return []
    parents, workers = columns.node_parents, columns.node_indexes[positions]
    rows = records.distinct_rows
    if not (counts := records.test_counts[rows].astype(np.float64)).any():
        return []
    all_weights = [counts]
    if test_shares is not None:
        all_weights.append(test_shares[0, positions[rows]].astype(np.float64))
    if includes_workers:
        shards = records.shard_nodes
        if test_shares is not None:
            shards = _merge_reexecutions(records, test_shares[1, positions])
        # The shares of a shard's workers add up to those of one, but their test counts do not.
        if omits_subforks or any(
            are_siblings_uneven(parents, nodes[rows], weights)
            for nodes, weights in zip((workers, shards), all_weights, strict=False)
        ):
            factor = replace(records.build_factor("lineages", shards), is_flat=True)
            if test_shares is not None:
                fork_counts = _count_linked_workers(factor, test_shares[1:, positions])
                factor = replace(factor, fork_counts=fork_counts, omits_subforks=omits_subforks)
            return [factor]
    branches = records.branches
    # A worker that is a branch is a group of its own. Its node has a larger index than its parent.
    labels = np.maximum(parents[workers], branches.labels[branches.record_groups])
    factor = records.build_factor("lineages", labels)
    nodes = np.flatnonzero(sum_by_group(labels[rows], counts) > 0)
    siblings = SiblingTree.from_nodes(columns, branches.labels, nodes)
    for weights in all_weights[: 1 if branches.is_flat else None]:
        sums = np.array([sum_by_group(labels[rows], weights)[nodes]] * 2)
        if siblings.equalize_siblings(sums, np.zeros(len(nodes), np.int32)):
            return [factor]
    # Forks with different tests may be uneven on a slice, or on the tests of another run.
    hashes = np.zeros(len(factor.labels), np.int64)
    np.add.at(hashes, factor.record_groups[rows], columns.test_set_hashes[positions[rows]])
    return [replace(factor, is_even=True)] if np.ptp(hashes) and not branches.is_flat else []


def _merge_reexecutions(records: RecordSet, keys: Integers | None = None) -> Integers:
    """Take siblings with one test set for executions of a shard, unless very many have that set.

    Those are replicates of a suite. Records with equal `keys` count as one test set.
    """
    columns, positions, rows = records.columns, records.positions, records.distinct_rows
    workers, sets = columns.node_indexes[positions], columns.test_set_indexes[positions]
    if keys is not None:
        sets = keys
    record_counts = np.bincount(workers[rows], minlength=len(columns.node_parents))
    max_count = math.isqrt(np.count_nonzero(record_counts))
    record_counts[columns.node_parents[1:]] = 0  # A worker that others fork from stays a node.
    rows = rows[record_counts[workers[rows]] == 1]
    rows = rows[np.bincount(sets[rows])[sets[rows]] <= max_count]
    if not len(rows):
        return workers
    nodes = np.arange(len(record_counts))
    firsts = find_first_rows(sets[rows], columns.node_parents[workers[rows]])
    nodes[workers[rows]] = workers[rows[firsts]]
    return nodes[workers]


def _count_linked_workers(workers: Factor, links: Integers) -> Integers:
    """Return the inverse of the share of one worker that each group of `workers` counts as.

    `links` are the `LinkedExecutions` by record. The shards of a linked group have equal shares,
    and so have the forks of a shard. A worker with several shards has the count 1.
    """
    (shards, groups), rows = links, workers.records.distinct_rows
    rows = rows[list_distinct_rows(workers.record_groups[rows], shards[rows])]
    labels = workers.record_groups[rows]
    rows = rows[np.bincount(labels)[labels] == 1]
    shards, groups = shards[rows], groups[rows]
    shard_counts = np.bincount(groups[list_distinct_rows(shards)])
    counts, max_count = np.ones(len(workers.labels), np.int64), math.isqrt(len(workers.labels))
    for sizes in np.bincount(shards)[shards], shard_counts[groups]:
        counts[workers.record_groups[rows]] *= np.where(sizes <= max_count, sizes, 1)
    return counts


def _find_shard_factors(records: RecordSet, test_shares: Array | None) -> list[Factor]:
    """Return the factor of the shards if some ran again in another branch.

    The executions of a shard may share its effect, as they do under one worker ID. Test sets that
    most branches run are the parts of a suite instead.
    """
    positions, rows, branches = records.positions, records.distinct_rows, records.branches
    if records.branch_depth == 0 or len(branches.labels) < 2 or records.test_counts.max() < 2:
        return []
    shards = records.columns.test_set_indexes[positions]
    if test_shares is not None:
        labels = np.zeros(shards.max() + 1, np.int64)
        labels[shards[rows]] = test_shares[2, positions[rows]]
        shards = labels[shards]
    branch_counts = np.bincount(shards[list_distinct_rows(shards, branches.record_groups)])
    is_suite = 2 * np.median(branch_counts[branch_counts > 0]) > len(branches.labels)
    # Omissions give workers of a suite a set each, beside its roster or its whole workers.
    is_common = branch_counts > max(len(branches.labels) / 2, _MAX_SHARD_BRANCH_COUNT)
    shards = np.where(is_common[shards], len(is_common) + branches.record_groups, shards)
    branch_counts = branch_counts[(branch_counts > 0) & ~is_common]
    if len(branch_counts) < _MIN_SHARD_COUNT or branch_counts.max() < 2 or is_suite:
        return []
    return [records.build_factor("fork", shards + 1)]


def are_siblings_uneven(parents: Integers, leaves: Integers, weights: Floats) -> bool:
    """Apply the criterion of `equalize_siblings` to the sums of `weights` at their `leaves`."""
    sizes = sum_by_group(leaves, weights)
    if not len(nodes := np.flatnonzero(sizes > 0)):
        return False
    lineages, sizes = parents[nodes], sizes[nodes]
    means = sum_by_group(lineages, sizes)[lineages] / np.bincount(lineages)[lineages]
    moved_share = sum_ordered(np.abs(sizes - means)) / sum_ordered(sizes)
    return moved_share * math.sqrt(len(sizes)) > MAX_EVEN_DEVIATION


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
    is_flat = kind == "workers" or not is_forked.any()
    # The executions of a shard may share its effect, as they do under one worker ID.
    if is_flat and branch_depth is None and test_counts.max() > 1:
        shards = records.build_factor("fork", records.shard_nodes)
        if _MIN_SHARD_COUNT <= len(shards.labels) < len(branches.labels):
            forks.append(shards)
    return [replace(branches, is_flat=is_flat), *forks]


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
