"""Detects branches whose size depends on their score, as when good parents are forked more."""

import numpy as np

from forkline.pooling.numerics.arithmetic import compute_mean
from forkline.pooling.queries import Floats
from forkline.pooling.structure.fork_sizes import correlate_sizes, is_correlation_significant

_SLOPE_CONFIDENCE = 0.98
# A bias of this fraction of the margin lowers the coverage of a 95% interval to 92%.
_MIN_BIAS_TO_MARGIN_RATIO = 0.25


def is_size_informative(sizes: Floats, means: Floats, margin: float) -> bool:
    """Return whether the branches' `means` have a slope in their `sizes` that biases the estimate.

    `margin` is that of the estimate, in the unit of `means`.
    """
    if len(sizes) < 3 or sizes.min() == sizes.max() or means.min() == means.max():
        return False
    means = means - compute_mean(np.ones(len(means)), means)
    if abs(compute_mean(sizes, means)) <= _MIN_BIAS_TO_MARGIN_RATIO * margin:
        return False
    correlations = correlate_sizes(np.zeros(len(sizes), np.int64), sizes, means)
    return is_correlation_significant(
        min(map(abs, correlations)), len(sizes) - 2, _SLOPE_CONFIDENCE
    )
