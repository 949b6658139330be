"""Finds the reduction of the scores that gives the highest lower bound; see `margins.py`."""

import math
from collections.abc import Callable

_GOLDEN_SECTION, _SEARCH_STEP_COUNT = (3 - math.sqrt(5)) / 2, 36
_SCAN_STEP_SHARE, _MIN_SCAN_SHARE = 1 / 16, 0.01
_PROBE_SHARE = 2**-20  # of the margin; far above the rounding errors of quantiles


def minimize_total_margin(compute_margin: Callable[[float], float], limit: float) -> float:
    """Return the minimum of reduction + margin over the reductions from 0 to `limit`.

    A scan toward 0 brackets each local minimum. A smaller reduction leaves at least about the same
    margin, so the scan skips those that cannot have a smaller total.
    """
    initial = compute_margin(0.0)
    reduction, points = min(limit, initial), []
    min_reduction, scan_end = reduction * _PROBE_SHARE, reduction * _MIN_SCAN_SHARE
    step = reduction * _SCAN_STEP_SHARE
    while reduction > 0:
        margin = compute_margin(reduction)
        points.append((reduction + margin, reduction))
        if reduction == min_reduction:
            break
        reduction = min(max(reduction - step, reduction / 2), initial - margin)
        reduction = reduction if reduction > scan_end else min_reduction
    points.append((initial, 0.0))
    minima = [
        _refine_minimum(compute_margin, low[1], point, high[1])
        for high, point, low in zip([points[0], *points], points, points[1:], strict=False)
        if point <= high and point < low
    ]
    return min([initial, *minima])


def _refine_minimum(
    compute_margin: Callable[[float], float], low: float, start: tuple[float, float], high: float
) -> float:
    """Apply the golden-section search from `start`, a total and its reduction."""
    best_total, best = start
    for _ in range(_SEARCH_STEP_COUNT):
        point = best + _GOLDEN_SECTION * ((high if high - best > best - low else low) - best)
        if (total := point + compute_margin(point)) < best_total:
            point, best, best_total = best, point, total
        low, high = (low, point) if point > best else (point, high)
    return best_total
