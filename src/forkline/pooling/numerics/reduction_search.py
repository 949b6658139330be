"""Evaluates the formula of `margins.py`, at the reduction of the scores with the highest bound.

A monotone bound is the highest that the formula gives after lowering scores. If a score rises,
lowering it again is among the candidates, so the bound cannot fall.
"""

import math
from typing import Any

from forkline.compiled.intrinsics import compile_kernel
from forkline.compiled.kernel_helpers import compile_helper
from forkline.pooling.numerics.margins import (
    compute_distribution_free_margin,
    evaluate_formula,
    prepare_bound,
)

_GOLDEN_SECTION, _SEARCH_STEP_COUNT = (3 - math.sqrt(5)) / 2, 36
_SCAN_STEP_SHARE, _MIN_SCAN_SHARE = 1 / 16, 0.01
_PROBE_SHARE = 2**-20  # of the margin; far above the rounding errors of quantiles


@compile_kernel
def compute_margins(
    bounds: Any, terms: Any, groups: Any, shift: float, is_distribution_free: bool
) -> tuple[float, float]:
    """Return the distances from an estimate that is higher by `shift` to its two `bounds`."""
    previous = margin = 0.0
    for bound in bounds:
        prepare_bound(bound, terms, shift)
        if is_distribution_free:
            previous, margin = margin, compute_distribution_free_margin(bound, terms, groups)
        else:
            limit = bound.rate * bound.width if bound.is_monotone else 0.0
            previous, margin = margin, _minimize_total_margin((bound, terms, groups), limit)
    return previous, margin


@compile_helper
def _minimize_total_margin(inputs: tuple[Any, Any, Any], limit: float) -> float:
    """Return the minimum of reduction + margin over the reductions from 0 to `limit`.

    A scan toward 0 brackets each local minimum. A smaller reduction leaves at least about the same
    margin, so the scan skips those that cannot have a smaller total.
    """
    initial = minimum = evaluate_formula(inputs[0], inputs[1], inputs[2], 0.0)
    reduction = min(limit, initial)
    min_reduction, scan_end = reduction * _PROBE_SHARE, reduction * _MIN_SCAN_SHARE
    step = reduction * _SCAN_STEP_SHARE
    high = point = math.inf, reduction  # a total and its reduction
    while point[1] > 0:
        margin = evaluate_formula(inputs[0], inputs[1], inputs[2], reduction)
        low = reduction + margin, reduction
        if point[0] <= high[0] and point[0] < low[0]:
            minimum = min(minimum, _refine_minimum(inputs, reduction, point, high[1]))
        high, point = point, low
        reduction = min(max(reduction - step, reduction / 2), initial - margin)
        reduction = reduction if reduction > scan_end else min_reduction
        reduction = 0.0 if point[1] == min_reduction else reduction
    return minimum


@compile_helper
def _refine_minimum(inputs: Any, low: float, start: tuple[float, float], high: float) -> float:
    """Apply the golden-section search from `start`, a total and its reduction."""
    best_total, best = start
    for _ in range(_SEARCH_STEP_COUNT):
        point = best + _GOLDEN_SECTION * ((high if high - best > best - low else low) - best)
        total = point + evaluate_formula(inputs[0], inputs[1], inputs[2], point)
        if total < best_total:
            point, best, best_total = best, point, total
        low, high = (low, point) if point > best else (point, high)
    return best_total
