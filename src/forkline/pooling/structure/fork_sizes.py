"""Measures the bias from forks whose size depends on their score, at any depth of the tree."""

import math
from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.pooling.numerics.arithmetic import (
    compute_critical_value,
    compute_mean,
    sum_by_group,
    sum_ordered,
)
from forkline.pooling.numerics.arrays import Floats, Integers
from forkline.pooling.numerics.key_groups import number_labels

# Siblings whose weights are within this fraction of their mean count as even. No ratio of small
# integers equals it, so rounding does not decide.
_MAX_EVEN_DEVIATION = 0.1 + 1e-9
# Among this many uneven workers, a trend that is below the noise can exceed the estimate's standard
# error. Its test therefore has a low confidence.
_MIN_UNEVEN_WORKER_COUNT, WEAK_TREND_CONFIDENCE = 20, 0.7
_MIN_EXACT_CORRELATION = 1 - 1e-9


@dataclass(frozen=True)
class SiblingFit:
    """The estimate in which sibling forks have equal weights."""

    shift: float  # from the estimate with the forks' own weights
    variance: float  # between the subtrees of the first fork
    degrees_of_freedom: int
    # By uneven depth: the result of `correlate_sizes`, and its degrees of freedom.
    correlations: list[tuple[list[float], int]]
    spreads: list[float]  # for the same depths: the weighted variance between siblings
    share: float = 1.0  # of the estimate's weight that the fitted forks have

    def is_size_predictive(
        self, confidence: float, is_weighted: bool = False, noise_variance: float = 0.0
    ) -> bool:
        """Apply the t test to each depth, and to all together.

        `noise_variance` is the variance that the estimate would have without effects of forks.
        """
        rows = [
            (add_noise_to_ties(pair[is_weighted], spread, (count - 1) * noise_variance), count)
            for (pair, count), spread in zip(self.correlations, self.spreads, strict=True)
        ]
        total_count = sum(count for _, count in rows)
        pooled = math.fsum(r * count for r, count in rows) / max(1, total_count)
        rows.append((pooled, total_count))
        return any(is_correlation_significant(r, count - 1, confidence) for r, count in rows)


def add_noise_to_ties(correlation: float, spread: float, noise: float) -> float:
    """Return `correlation`, with the residual `noise` if tied forks have left none of `spread`."""
    if abs(correlation) < _MIN_EXACT_CORRELATION or noise <= 0:
        return correlation
    return correlation * math.sqrt(spread / (spread + noise))


def is_correlation_significant(r: float, degrees_of_freedom: int, confidence: float) -> bool:
    """Apply the two-sided t test to the correlation `r`."""
    value = compute_critical_value(confidence, max(1, degrees_of_freedom))
    return degrees_of_freedom > 0 and r * r * (degrees_of_freedom + value * value) > value * value


def has_many_uneven_sizes(sizes: Floats) -> bool:
    """Return whether enough `sizes` differ from their median for `WEAK_TREND_CONFIDENCE`."""
    is_uneven = np.abs(sizes / np.median(sizes) - 1) > _MAX_EVEN_DEVIATION
    return bool(np.count_nonzero(is_uneven) >= _MIN_UNEVEN_WORKER_COUNT)


def correlate_sizes(groups: Integers, sizes: Floats, means: Floats) -> list[float]:
    """Return the correlation of `sizes` and `means` within `groups`, unweighted and by size.

    A mean's variance is constant if effects dominate, and inverse to its size if noise does. The t
    test of the first correlation is exact in the first case, and that of the second in the second.
    """
    correlations = []
    for weights in (np.ones(len(sizes)), sizes):
        totals = sum_by_group(groups, weights)
        # The square root keeps the largest fork from setting the slope alone.
        roots, residuals = (
            row - (sum_by_group(groups, weights * row) / totals)[groups]
            for row in (np.sqrt(sizes), means)
        )
        norm = math.sqrt(math.prod(sum_ordered(weights * row * row) for row in (roots, residuals)))
        correlations.append(sum_ordered(weights * roots * residuals) / norm if norm else 0.0)
    return correlations


def fit_forked_branches(
    parents: Integers, branch_nodes: Integers, nodes: Integers, weights: Floats, means: Floats
) -> SiblingFit | None:
    """Apply `fit_siblings` to the branches that are forks, as if they had one parent.

    Selection by score does not bias this estimate. Small forks can be too noisy to show selection,
    so an interval must contain this estimate's own interval whatever a test finds.

    Returns:
        None if all siblings are even, or if fewer than two of `branch_nodes` are in a lineage.
        Workers outside those branches keep their weights, and add nothing to the variance.
    """
    is_branch = np.bincount(branch_nodes[branch_nodes > 0], minlength=len(parents)) > 0
    roots = nodes
    while (is_below := (roots > 0) & ~is_branch[roots]).any():
        roots = np.where(is_below, parents[roots], roots)
    is_forked = roots > 0
    if len(np.unique(roots[is_forked])) < 2:
        return None
    fit = fit_siblings(parents * ~is_branch, nodes[is_forked], weights[is_forked], means[is_forked])
    if not fit.correlations:
        return None
    share = sum_ordered(weights[is_forked]) / sum_ordered(weights)
    return replace(fit, shift=share * fit.shift, variance=share * share * fit.variance, share=share)


def fit_siblings(parents: Integers, nodes: Integers, weights: Floats, means: Floats) -> SiblingFit:
    """Average the `means` of the workers directly under each of `nodes` up the tree."""
    _count_ancestors(parents, depths := np.zeros_like(parents))
    depths = depths[nodes]
    rounding_error = 1e-9 * np.abs(means).max()
    means = means - compute_mean(weights, means)
    variance, degrees_of_freedom, correlations, spreads = 0.0, 1, [], []
    workers, children = (nodes, weights, means), (nodes[:0], weights[:0], means[:0])
    for depth, worker_count in reversed([*enumerate(np.bincount(depths).tolist())]):
        nodes, weights, means = children
        if worker_count:
            pairs = zip(workers, children, strict=True)
            nodes, weights, means = (np.append(own[depths == depth], other) for own, other in pairs)
        forks, groups = number_labels(nodes)
        counts, fork_weights = np.bincount(groups), sum_by_group(groups, weights)
        fork_means = sum_by_group(groups, means) / counts
        residuals = means - fork_means[groups]
        if len(forks) == 1 < len(groups):
            degrees_of_freedom = len(groups) - 1
            variance = sum_ordered(np.square(residuals)) / (degrees_of_freedom * len(groups))
        sizes = weights * (counts / fork_weights)[groups]
        if np.abs(sizes - 1).max() > _MAX_EVEN_DEVIATION:
            # Two siblings with equal means would have the correlation of their rounding errors, 1.
            pair = correlate_sizes(groups, sizes, residuals * (np.abs(residuals) > rounding_error))
            correlations.append((pair, len(groups) - len(forks)))
            centers = (sum_by_group(groups, weights * means) / fork_weights)[groups]
            spreads.append(compute_mean(weights, np.square(means - centers)))
        children = parents[forks], fork_weights, fork_means
    return SiblingFit(float(fork_means[0]), variance, degrees_of_freedom, correlations, spreads)


@compile_kernel
def _count_ancestors(parents: Any, depths: Any) -> None:
    for node in range(1, len(parents)):
        depths[node] = depths[parents[node]] + 1
