"""The weights of the estimate in which sibling forks count equally.

If good forks get more workers, or good workers take more tests from a queue, the estimate is
biased. Small siblings can be too noisy to show that, so the interval always covers this estimate.
"""

import math
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.numerics.arithmetic import compute_mean, compute_median, sum_by_group
from forkline.pooling.queries import Floats, Integers, RecordColumns

# Weights within this fraction of equal ones count as equal. No ratio of small integers equals it,
# so rounding does not decide.
_MAX_EVEN_DEVIATION = 0.1 + 1e-9
# A worker below this share of the median weight counts in proportion to its weight. Otherwise the
# noise of one stray score would set the width.
_MIN_FULL_WORKER_SHARE = 0.25


class SiblingTree:
    """The tree nodes `nodes` and their ancestors up to `branch_nodes`, which count as siblings."""

    def __init__(self, columns: RecordColumns, branch_nodes: Integers, nodes: Integers) -> None:
        parents, level = columns.node_parents.clip(min=0), nodes
        parents[branch_nodes] = 0
        is_used, is_worker = np.zeros((2, len(parents)), np.bool_)
        is_used[0] = is_worker[columns.node_indexes] = True
        while len(level := level[~is_used[level]]):
            is_used[level], level = True, parents[level]
        indexes = np.cumsum(is_used) - 1
        self._parents, self._nodes = indexes[parents[is_used]], indexes[nodes]
        self._is_worker = is_worker[is_used].astype(np.int64)

    def compute_multipliers(self, weights: Floats) -> Floats | None:
        """Return the factors of the nodes' `weights` that equalize siblings, unless they are equal.

        The forks of a parent keep their total weight, and so do its workers.
        """
        node_count, is_weighted, full_weight = len(self._parents), weights > 0, 1.0
        if self._is_worker.any():
            full_weight = _MIN_FULL_WORKER_SHARE * compute_median(weights[is_weighted])
        multipliers, totals = np.ones(node_count), np.zeros((node_count, 2, 2))
        sums = sum_by_group(self._nodes, weights, node_count)
        _equalize_siblings(self._parents, self._is_worker, full_weight, sums, totals, multipliers)
        multipliers = multipliers[self._nodes]
        deviations = np.abs(multipliers - 1) * is_weighted
        # The bias is at most a few effects times the weight that moves, and the standard error is
        # at least one effect over the square root of the number of weights.
        moved_share = compute_mean(weights, deviations) * math.sqrt(np.count_nonzero(is_weighted))
        return None if min(deviations.max(), moved_share) <= _MAX_EVEN_DEVIATION else multipliers


@compile_kernel
def _equalize_siblings(
    parents: Any, is_worker: Any, full_weight: float, weights: Any, totals: Any, multipliers: Any
) -> None:
    """`weights` become those of the subtrees. A parent's index is below those of its children.

    `totals` starts as zeros, and gets the weight and the number of each node's forks and workers.
    """
    for node in range(len(parents) - 1, 0, -1):
        if weights[node] > 0:
            multipliers[node] = min(1.0, weights[node] / full_weight) if is_worker[node] else 1.0
            totals[parents[node], is_worker[node], 0] += weights[node]
            totals[parents[node], is_worker[node], 1] += multipliers[node]
            weights[parents[node]] += weights[node]
    for node in range(1, len(parents)):
        if weights[node] > 0:
            siblings = totals[parents[node], is_worker[node]]
            ratio = siblings[0] / (siblings[1] * weights[node])
            multipliers[node] *= multipliers[parents[node]] * ratio
