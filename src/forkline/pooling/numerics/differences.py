"""What the comparisons of both methods have in common."""

import math

from forkline.results import get_verdict as get_verdict


def combine_margins(first: float, second: float, correlation: float) -> float:
    """Combine one-sided margins by the method of variance estimates recovery (MOVER)."""
    # No product of two margins is formed, because it could underflow.
    cross_term = math.sqrt(2 * (1 - correlation) * first) * math.sqrt(second)
    return math.hypot(first - second, cross_term)
