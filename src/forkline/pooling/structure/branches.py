"""Splits the fork tree into branches, the subtrees that are treated as independent draws."""

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.numerics.arithmetic import sum_by_group, sum_ordered
from forkline.pooling.numerics.arrays import Array, Floats, Integers

# A subtree dominates a named fork of several workers if it is this many times as large.
_MIN_TRUNK_TO_FORK_RATIO = 30
# A worker with this many samples can show an effect.
_REPLICATE_SAMPLE_COUNT = 30


def list_branchings(
    nodes: Integers, parents: Integers, branch_depth: int | None, sample_counts: Floats
) -> list[Integers]:
    """Return the result of `find_branch_nodes`, and each other hypothesis of the branches."""
    # The forks within a dominant subtree count too, so that a small fork cannot hide them.
    outer, inner = (
        find_branch_nodes(nodes, parents, branch_depth, sample_counts, passes_small_forks)
        for passes_small_forks in (False, True)
    )
    branchings = [outer] if (outer == inner).all() else [outer, inner]
    is_branch = np.bincount(outer, minlength=len(parents)) > 0
    is_above = np.zeros(len(parents), np.bool_)
    ancestors = parents[is_branch]
    while len(ancestors := np.unique(ancestors[ancestors > 0])):
        is_above[ancestors], ancestors = True, parents[ancestors]
    # Workers on the trunk inherit each other's effects. Only the first is distinct from the rest.
    chain = np.flatnonzero(is_branch & is_above)
    if branch_depth is None and len(chain) > 1:
        branchings.append(np.where(outer == chain[0], chain[0], chain[1]))
    return branchings


def find_branch_nodes(
    nodes: Integers,
    parents: Integers,
    branch_depth: int | None = None,
    sample_counts: Floats | None = None,
    passes_small_forks: bool = False,
) -> Integers:
    """Return the tree node that roots the branch of each of `nodes`, one for each worker.

    With `branch_depth`, workers are in one branch if their paths agree up to that index, and at
    depth 0 the workers without a lineage are one branch, node 0. Otherwise the trunk runs from the
    root to the first fork, and a branch is a subtree that leaves it or a worker on it.
    `sample_counts` has an element for each of `nodes`; with it, a few samples are strays too.
    With `passes_small_forks`, the trunk continues into a subtree that dominates a declared fork.
    """
    is_trunk = np.zeros(len(parents), dtype=np.bool_)
    is_trunk[0] = True
    if branch_depth is None:
        subtree_sizes = subtree_samples = _sum_subtrees(nodes, parents, np.ones(len(nodes)))
        if sample_counts is not None:
            subtree_samples = _sum_subtrees(nodes, parents, np.rint(sample_counts))
        trunk_end = 0
        while child := _find_trunk_child(trunk_end, parents, subtree_sizes, subtree_samples):
            siblings = np.flatnonzero((parents == trunk_end) & (subtree_sizes > 0))
            if not passes_small_forks and is_declared_fork(siblings, parents):
                break
            is_trunk[child] = True
            trunk_end = child
    for _ in range(branch_depth or 0):
        is_trunk[1:] = is_trunk[parents[1:]]
    roots = np.empty(len(parents), np.int64)
    _find_roots(parents, is_trunk, roots)
    if branch_depth == 0:
        roots[np.bincount(parents[1:], minlength=len(parents))[roots] == 0] = 0
    return roots[nodes]


def is_declared_fork(nodes: Integers, parents: Integers) -> bool:
    """Return whether a lineage names one of `nodes`, and another has a lineage too."""
    is_named = np.isin(nodes, parents)
    return bool(is_named.any() and np.count_nonzero(is_named | (parents[nodes] > 0)) > 1)


def is_stray_count(count: float, other_count: float) -> bool:
    """Return whether `count` workers are too few to be a second draw beside `other_count`.

    The limit is 1 beside 8 workers, 2 beside 18, 6 beside 100 and 140 beside 40,000.
    """
    return 2 * (count + 1) * (count + 1) <= other_count


def compute_sample_relevance(worker_counts: Floats, sample_counts: Floats) -> float:
    """Rate the groups beside the largest, from 0 for a single sample to 1 for replicates.

    The mean of a few scores is mostly noise. Taking it as a second draw of the largest group's
    effect, at 1 degree of freedom, would turn any interval into the whole range of the scores.
    Several workers measure a spread better than one, so their samples count once for each.
    """
    largest, total_count = np.argmax(sample_counts), sum_ordered(sample_counts)
    minor_count = total_count - float(sample_counts[largest])
    minor_count *= sum_ordered(worker_counts) - float(worker_counts[largest])
    limit = min(_REPLICATE_SAMPLE_COUNT, total_count / _MIN_TRUNK_TO_FORK_RATIO)
    ratio = min(1.0, minor_count / limit)
    return ratio * ratio * ratio


@compile_kernel
def _find_roots(parents: Integers, is_trunk: Array, roots: Integers) -> None:
    """Set `roots` to each node's highest ancestor outside the trunk, or to the node if it is in."""
    for node in range(len(parents)):
        roots[node] = node if is_trunk[node] or is_trunk[parents[node]] else roots[parents[node]]


def _sum_subtrees(nodes: Integers, parents: Integers, values: Floats) -> Floats:
    """Sum the `values` of `nodes` under every node."""
    sums = sum_by_group(nodes, values, len(parents))
    _add_to_parents(parents, sums)
    return sums


@compile_kernel
def _add_to_parents(parents: Integers, sums: Floats) -> None:
    for node in range(len(parents) - 1, 0, -1):
        sums[parents[node]] += sums[node]


def _find_trunk_child(
    node: int, parents: Integers, subtree_sizes: Floats, subtree_samples: Floats
) -> int | None:
    """Return the child of `node` beside which there are only strays."""
    children = np.flatnonzero(parents == node)
    children = children[subtree_sizes[children] > 0]
    if len(children) < 2:
        return int(children[0]) if len(children) else None
    if compute_sample_relevance(subtree_sizes[children], subtree_samples[children]) < 1:
        return int(children[np.argmax(subtree_samples[children])])
    largest = int(np.argmax(subtree_sizes[children]))
    trunk_size = int(subtree_sizes[children[largest]])
    side_sizes = np.delete(subtree_sizes[children], largest)
    # A missing lineage or another root is more likely a mistake than a fork is.
    fork_size = int(side_sizes[side_sizes > 1].sum()) if node else 0
    has_only_strays = (
        is_stray_count(int(side_sizes.sum()), trunk_size)
        and fork_size * _MIN_TRUNK_TO_FORK_RATIO <= trunk_size
    )
    return int(children[largest]) if has_only_strays else None
