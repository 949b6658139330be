"""Detects branches whose size depends on their score, as when good parents are forked more."""

import numpy as np

from forkline.pooling.means.arithmetic import compute_critical_value, compute_mean, sum_ordered
from forkline.pooling.queries import Floats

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
    # The square root keeps the largest branch from setting the slope alone.
    roots = np.sqrt(sizes)
    roots -= compute_mean(np.ones(len(roots)), roots)
    product = sum_ordered(roots * means)
    squares = sum_ordered(roots * roots) * sum_ordered(means * means)
    value = compute_critical_value(_SLOPE_CONFIDENCE, len(sizes) - 2)
    return product * product * (len(sizes) - 2 + value * value) > value * value * squares
