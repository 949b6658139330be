"""What the comparisons of both methods have in common."""

import math

from forkline.results import Interval, Verdict


def combine_margins(first: float, second: float, correlation: float) -> float:
    """Combine one-sided margins by the method of variance estimates recovery (MOVER)."""
    # No product of two margins is formed, because it could underflow.
    cross_term = math.sqrt(2 * (1 - correlation) * first) * math.sqrt(second)
    return math.hypot(first - second, cross_term)


def get_verdict(interval: Interval) -> Verdict:
    """Return which run is higher, if the `interval` of their difference excludes 0."""
    if interval.lower > 0:
        return "a_higher"
    return "b_higher" if interval.upper < 0 else "inconclusive"
