"""The cluster-robust (CR2) divisors and Bell-McCaffrey degrees of freedom of a weighted mean."""

import numpy as np

from forkline.pooling.numerics.arithmetic import sum_ordered
from forkline.pooling.queries import Floats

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
    cluster_count = sum_ordered(counts)
    if cluster_count <= 1:
        return np.ones(len(weights)), 0.0
    squares = np.square(weights)
    square_sum = sum_ordered(counts * squares)
    divisors = 1 - 2 * weights + square_sum
    heaviest = int(np.argmax(weights))
    if weights[heaviest] >= DOMINANT_WEIGHT:
        if counts[heaviest] == 1:
            complement = sum_ordered(np.delete(counts * weights, heaviest))
            other_squares = sum_ordered(np.delete(counts * squares, heaviest))
            divisors[heaviest] = complement * complement + other_squares
        return divisors, 1.0
    # The sum over pairs of h_g h_k (delta_gk - W_g - W_k + sum W^2)^2, expanded to linear time.
    leverages, offsets = squares / divisors, square_sum / 2 - weights
    totals = counts * leverages
    first_moment = sum_ordered(totals * offsets)
    trace = (
        2 * sum_ordered(totals) * sum_ordered(totals * np.square(offsets))
        + 2 * first_moment * first_moment
        + sum_ordered(totals * leverages * (1 + 4 * offsets))
    )
    degrees_of_freedom = square_sum * square_sum / trace if trace > 0 else 1.0
    return divisors, max(1.0, min(cluster_count - 1, degrees_of_freedom))
