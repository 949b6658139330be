"""The weights of the estimate in which sibling forks count equally.

If good forks get more workers, or good workers take more tests from a queue, the estimate is
biased. Small siblings can be too noisy to show that, so the interval always covers this estimate.
"""

import math
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.numerics.arithmetic import compute_mean, sum_by_group
from forkline.pooling.queries import Floats, Integers, RecordColumns

# Weights within this fraction of equal ones count as equal. No ratio of small integers equals it,
# so rounding does not decide.
_MAX_EVEN_DEVIATION = 0.1 + 1e-9
# A worker below this share of the median weight counts in proportion to its weight. Otherwise the
# noise of one stray score would set the width.
_MIN_FULL_WORKER_SHARE = 0.25


def compute_sibling_multipliers(
    columns: RecordColumns, branch_nodes: Integers, nodes: Integers, weights: Floats
) -> Floats | None:
    """Return the factor of each of `weights` that equalizes siblings, or None if they are equal.

    `weights` belong to the tree nodes `nodes`. The `branch_nodes` count as siblings. The forks of a
    parent keep their total weight, and so do its workers.
    """
    parents, node_count = columns.node_parents.copy(), len(columns.node_parents)
    parents[branch_nodes] = 0
    is_worker = np.bincount(columns.node_indexes, minlength=node_count).clip(max=1)
    full_weight = _MIN_FULL_WORKER_SHARE * float(np.median(weights[weights > 0]))
    multipliers, totals = np.ones(node_count), np.zeros((node_count, 2, 2))
    node_weights = sum_by_group(nodes, weights, node_count)
    _equalize_siblings(parents, is_worker, full_weight, node_weights, totals, multipliers)
    deviations = np.abs(multipliers[nodes] - 1) * (weights > 0)
    # The bias is at most a few effects times the weight that moves, and the standard error is at
    # least one effect over the square root of the number of weights.
    moved_share = compute_mean(weights, deviations) * math.sqrt(np.count_nonzero(weights))
    is_even = min(float(deviations.max()), moved_share) <= _MAX_EVEN_DEVIATION
    return None if is_even else multipliers[nodes]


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
