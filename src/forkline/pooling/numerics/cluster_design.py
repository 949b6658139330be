"""The cluster-robust (CR2) divisors and Bell-McCaffrey degrees of freedom of a weighted mean."""

import numpy as np

from forkline.compiled.intrinsics import compile_kernel
from forkline.compiled.kernel_helpers import compile_helper
from forkline.pooling.numerics.arithmetic import sum_ordered
from forkline.pooling.numerics.arrays import Floats

# A cluster with this weight leaves 1 degree of freedom, and the terms of the formula cancel.
DOMINANT_WEIGHT = 0.9


def compute_cluster_design(weights: Floats, counts: Floats | None = None) -> tuple[Floats, float]:
    """Return the divisor D = 1 - 2 W + sum W^2 of each cluster, and the degrees of freedom.

    The variance of the mean is the sum of (W * residual)^2 / D. One cluster has 0 degrees of
    freedom and the divisor 1.

    Args:
        weights: The weight W of each cluster.
        counts: The number of clusters with each weight, by default 1. `counts * weights` sums to 1.
    """
    counts = np.ones(len(weights)) if counts is None else counts
    if not (degrees_of_freedom := _count_degrees_of_freedom(np.array(weights), counts * 1.0)):
        return np.ones(len(weights)), 0.0
    squares, heaviest = counts * np.square(weights), int(np.argmax(weights))
    divisors = 1 - 2 * weights + sum_ordered(squares)
    if weights[heaviest] >= DOMINANT_WEIGHT and counts[heaviest] == 1:
        complement = sum_ordered(np.delete(counts * weights, heaviest))
        divisors[heaviest] = complement * complement + sum_ordered(np.delete(squares, heaviest))
    return divisors, degrees_of_freedom


@compile_helper
def count_degrees_of_freedom(weights: Floats, counts: Floats) -> float:
    """Return the second value of `compute_cluster_design`."""
    cluster_count = square_sum = max_weight = 0.0
    for i in range(len(weights)):
        cluster_count, max_weight = cluster_count + counts[i], max(max_weight, weights[i])
        square_sum += counts[i] * (weights[i] * weights[i])
    if cluster_count <= 1 or max_weight >= DOMINANT_WEIGHT:
        return 1.0 if cluster_count > 1 else 0.0
    # The sum over pairs of h_g h_k (delta_gk - W_g - W_k + sum W^2)^2, expanded to linear time.
    total = first_moment = second_moment = diagonal = 0.0
    for i in range(len(weights)):
        leverage = weights[i] * weights[i] / (1 - 2 * weights[i] + square_sum)
        part, offset = counts[i] * leverage, square_sum / 2 - weights[i]
        total, first_moment = total + part, first_moment + part * offset
        second_moment += part * (offset * offset)
        diagonal += part * leverage * (1 + 4 * offset)
    trace = 2 * total * second_moment + 2 * first_moment * first_moment + diagonal
    return max(1.0, min(cluster_count - 1, square_sum * square_sum / trace if trace > 0 else 1.0))


@compile_kernel
def _count_degrees_of_freedom(weights: Floats, counts: Floats) -> float:
    return count_degrees_of_freedom(weights, counts)
