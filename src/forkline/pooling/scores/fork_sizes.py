"""Measures the bias from forks whose size depends on their score, at any depth of the tree."""

import math
from dataclasses import dataclass

import numpy as np

from forkline.pooling.means.arithmetic import (
    compute_critical_value,
    compute_mean,
    sum_by_group,
    sum_ordered,
)
from forkline.pooling.queries import Floats, Integers

# Siblings whose weights are within this fraction of their mean count as even.
_MAX_EVEN_DEVIATION = 0.1


@dataclass(frozen=True)
class SiblingFit:
    """The estimate in which sibling forks have equal weights."""

    shift: float  # from the estimate with the forks' own weights
    variance: float  # between the subtrees of the first fork
    degrees_of_freedom: int
    # By uneven depth: the correlation of siblings' sizes and means, and its degrees of freedom.
    correlations: list[tuple[float, int]]

    def is_size_predictive(self, confidence: float) -> bool:
        """Apply the t test to each depth, and to all together."""
        total_count = sum(count for _, count in self.correlations)
        pooled = math.fsum(r * count for r, count in self.correlations) / max(1, total_count)
        for r, count in [*self.correlations, (pooled, total_count)]:
            value = compute_critical_value(confidence, max(1, count - 1))
            if count > 1 and r * r * (count - 1 + value * value) > value * value:
                return True
        return False


def fit_siblings(parents: Integers, nodes: Integers, weights: Floats, means: Floats) -> SiblingFit:
    """Average the `means` of the workers directly under each of `nodes` up the tree."""
    depths, ancestors = np.zeros_like(nodes), nodes
    while ancestors.any():
        depths, ancestors = depths + (ancestors > 0), np.maximum(0, parents[ancestors])
    means = means - compute_mean(weights, means)
    variance, degrees_of_freedom, correlations = 0.0, 1, []
    for depth in range(depths.max(), -1, -1):
        is_child = depths == depth
        forks, groups, counts = np.unique(nodes[is_child], return_inverse=True, return_counts=True)
        fork_weights = sum_by_group(groups, weights[is_child])
        fork_means = sum_by_group(groups, means[is_child]) / counts
        residuals = means[is_child] - fork_means[groups]
        squares = sum_ordered(np.square(residuals))
        if len(forks) == 1 < len(groups):
            degrees_of_freedom = len(groups) - 1
            variance = squares / (degrees_of_freedom * len(groups))
        sizes = weights[is_child] * (counts / fork_weights)[groups]
        if np.abs(sizes - 1).max() > _MAX_EVEN_DEVIATION:
            # The square root keeps the largest fork from setting the slope alone.
            roots = np.sqrt(sizes)
            roots -= (sum_by_group(groups, roots) / counts)[groups]
            norm = math.sqrt(sum_ordered(np.square(roots)) * squares)
            correlation = sum_ordered(roots * residuals) / norm if norm else 0.0
            correlations.append((correlation, len(groups) - len(forks)))
        nodes = np.r_[nodes[~is_child], parents[forks]]
        depths = np.r_[depths[~is_child], np.full(len(forks), depth - 1)]
        weights, means = (
            np.r_[weights[~is_child], fork_weights],
            np.r_[means[~is_child], fork_means],
        )
    return SiblingFit(float(means[0]), variance, degrees_of_freedom, correlations)
