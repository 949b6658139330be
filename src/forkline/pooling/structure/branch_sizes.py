"""Detects branches whose size depends on their score, as when good parents are forked more."""

import math

import numpy as np

from forkline.pooling.numerics.arithmetic import compute_mean, sum_ordered
from forkline.pooling.numerics.arrays import Floats
from forkline.pooling.structure.fork_sizes import (
    add_noise_to_ties,
    correlate_sizes,
    is_correlation_significant,
)

_SLOPE_CONFIDENCE = 0.98
# A bias of this fraction of the margin lowers the coverage of a 95% interval to 92%.
_MIN_BIAS_TO_MARGIN_RATIO = 0.25


def is_size_informative(
    sizes: Floats, means: Floats, margin: float, noise_variance: float = 0.0
) -> bool:
    """Return whether the branches' `means` have a slope in their `sizes` that biases the estimate.

    `margin` is that of the estimate, in the unit of `means`. A branch's mean has at least the
    variance `noise_variance` over its size, even if the other branches happen to agree exactly.
    """
    if len(sizes) < 3 or sizes.min() == sizes.max() or means.min() == means.max():
        return False
    means = means - compute_mean(np.ones(len(means)), means)
    shares = sizes / sum_ordered(sizes) - 1 / len(sizes)  # of each mean in the bias
    error = math.sqrt(noise_variance * sum_ordered(np.square(shares) / sizes))
    if abs(compute_mean(sizes, means)) <= max(_MIN_BIAS_TO_MARGIN_RATIO * margin, 2 * error):
        return False
    correlation = min(map(abs, correlate_sizes(np.zeros(len(sizes), np.int64), sizes, means)))
    squares = sum_ordered(sizes * np.square(means - compute_mean(sizes, means)))
    correlation = add_noise_to_ties(correlation, squares, (len(sizes) - 2) * noise_variance)
    return is_correlation_significant(correlation, len(sizes) - 2, _SLOPE_CONFIDENCE)
