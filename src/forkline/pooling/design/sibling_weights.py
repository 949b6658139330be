"""The weights of the estimate in which sibling forks count equally.

If good forks get more workers, or good workers take more tests from a queue, the estimate is
biased. Small siblings can be too noisy to show that, so the interval always covers this estimate.
"""

import math
from typing import Any, NamedTuple

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.numerics.arithmetic import compute_median
from forkline.pooling.numerics.arrays import Array, Floats, Integers
from forkline.pooling.queries.evidence_queries import RecordColumns

# Weights count as equal if they can bias the estimate by about this fraction of its standard error.
# No ratio of small integers equals it, so rounding does not decide.
MAX_EVEN_DEVIATION = 0.1 + 1e-9
# A worker below this share of the median weight counts in proportion to its weight. Otherwise the
# noise of one stray score would set the width.
_MIN_FULL_WORKER_SHARE = 0.25
# Columns of the kernels' table. A node has the weight of its subtree, and the total weight and the
# number of its forks, each followed by that of its workers.
_WEIGHT, _MULTIPLIER, _CHILD_WEIGHTS, _CHILD_COUNTS = 0, 1, 2, 4


class EqualSiblings(NamedTuple):
    """The estimate with equal weights for siblings."""

    branch_sums: Floats
    shift: float  # from the estimate
    weight_ratio: float  # the most that a score weighs in the estimate, over its weight here
    multipliers: Floats  # of each node's weight


class SiblingTree(NamedTuple):
    """Some nodes of the fork tree and their ancestors, numbered without gaps."""

    parents: Integers
    nodes: Integers
    fork_counts: Integers  # of a worker: the forks that executed its shard; 0 for a fork

    @classmethod
    def from_nodes(
        cls,
        columns: RecordColumns,
        branch_nodes: Integers,
        nodes: Integers,
        fork_counts: Integers | int = 1,
        ancestors: Integers | None = None,
    ) -> "SiblingTree":
        """Keep the ancestors of `nodes` up to `branch_nodes`, which count as siblings.

        A worker among `nodes` counts as the inverse of its `fork_counts`. Any `ancestors` of
        `nodes` become their parents.
        """
        parents, level = columns.node_parents.clip(min=0), nodes
        if ancestors is not None:  # A node that is a branch keeps its parent.
            parents[nodes] = np.minimum(parents[nodes], ancestors)
        parents[branch_nodes] = 0
        is_used, is_worker = np.zeros((2, len(parents)), np.bool_)
        is_used[0] = is_worker[columns.node_indexes] = True
        while len(level := level[~is_used[level]]):
            is_used[level], level = True, parents[level]
        indexes = np.cumsum(is_used) - 1
        counts = is_worker.astype(np.int64)
        counts[nodes] *= fork_counts
        return cls(indexes[parents[is_used]], indexes[nodes], counts[is_used])

    def equalize_siblings(self, sums: Floats, branches: Array) -> EqualSiblings | None:
        """Weight `sums` so that siblings are equal, or return None if they are.

        `sums` has the weight and the residual sums of each node, which is in one of the sorted
        `branches`. The forks of a parent keep their total weight, and so do its workers.
        """
        weights, full_weight = sums[0], 1.0
        if self.fork_counts.any():
            full_weight = _MIN_FULL_WORKER_SHARE * compute_median(weights[weights > 0])
        table, branch_sums = (
            np.zeros((len(self.parents), 6)),
            np.zeros((len(sums), branches[-1] + 1)),
        )
        _compute_multipliers(
            self.parents, self.fork_counts, self.nodes, weights, full_weight, table
        )
        deviation, shift, ratio = _apply_multipliers(table, self.nodes, branches, sums, branch_sums)
        if deviation <= MAX_EVEN_DEVIATION:
            return None
        return EqualSiblings(branch_sums, shift, ratio, table[self.nodes, _MULTIPLIER])


@compile_kernel
def _compute_multipliers(
    parents: Any, fork_counts: Any, nodes: Any, weights: Any, full_weight: float, table: Any
) -> None:
    """Fill `table`, which starts as zeros. A parent's index is below those of its children."""
    for index, node in enumerate(nodes):
        table[node, _WEIGHT] += weights[index]
    for node in range(len(parents) - 1, 0, -1):
        weight, parent, is_worker = table[node, _WEIGHT], parents[node], min(1, fork_counts[node])
        if weight > 0:
            table[node, _MULTIPLIER] = (
                min(1.0, weight / full_weight) / fork_counts[node] if is_worker else 1.0
            )
            table[parent, _CHILD_WEIGHTS + is_worker] += weight
            table[parent, _CHILD_COUNTS + is_worker] += table[node, _MULTIPLIER]
            table[parent, _WEIGHT] += weight
    table[0, _MULTIPLIER] = 1.0
    for node in range(1, len(parents)):
        weight, parent, is_worker = table[node, _WEIGHT], parents[node], min(1, fork_counts[node])
        if weight > 0:
            divisor = table[parent, _CHILD_COUNTS + is_worker] * weight
            ratio = table[parent, _CHILD_WEIGHTS + is_worker] / divisor
            table[node, _MULTIPLIER] *= table[parent, _MULTIPLIER] * ratio


@compile_kernel
def _apply_multipliers(table: Any, nodes: Any, branches: Any, sums: Any, branch_sums: Any) -> Any:
    """Return how far the weights are from equal ones, the shift, and the weight ratio."""
    shift = total = moved_weight = count = 0.0
    min_multiplier = math.inf
    for index, node in enumerate(nodes):
        multiplier, weight = table[node, _MULTIPLIER], sums[0, index]
        if weight > 0:
            shift += (multiplier - 1) * sums[1, index]
            count, total = count + 1, total + weight
            moved_weight += weight * abs(multiplier - 1)
            min_multiplier = min(min_multiplier, multiplier)
            for row in range(len(sums)):
                branch_sums[row, branches[index]] += multiplier * sums[row, index]
    # The bias is at most a few effects times the weight that moves, and the standard error is at
    # least one effect over the square root of the number of weights.
    return moved_weight / total * math.sqrt(count), shift, 1 / min_multiplier
