"""Step 4: discount each unit so that every evidence ID is counted about once.

The discounts x minimize x'Ox / (k'x)^2, where O counts shared IDs and k is its diagonal: the
variance if all IDs were equally noisy. Optimizing on reported precisions would select their noise.
"""

import numpy as np

from forkline.pooling.means.covariance import View
from forkline.pooling.numerics.arithmetic import sum_ordered
from forkline.pooling.numerics.arrays import Floats
from forkline.pooling.queries.evidence_queries import Rounds, gather_rounds

_LINE_SEARCH_COUNT = 2
# The largest fraction of a discount that one line search may remove.
_MAX_STEP = 0.99
# Loads within this ratio of each other leave no width to gain.
_CONVERGED_LOAD_RATIO = 1.001
# A search that ends at `_MAX_STEP` moves the weight to the few units with the most private IDs. It
# is used only if it lowers the variance by this factor, because those units may also score higher.
_MIN_GAIN = 1.1
_MAX_EVEN_RATIO = 1.1  # of an even discount to the median


def compute_discounts(
    view: View, holder_counts: Floats, shares: Floats
) -> Rounds[tuple[Floats, Floats]]:
    """Return x in (0, 1], whose sum over an ID's holders is about 1, and x before the search.

    `holder_counts` is the mean number of units that hold one of a unit's IDs. A unit's load is the
    mean, over its IDs, of the holders' summed x. `shares` are those of `compute_set_shares`.
    """
    if shares.min() < 1:
        holder_counts = (yield from view.multiply_overlaps(shares)) / view.sizes
    initial = discounts = shares / holder_counts
    if _has_converged(holder_counts):
        return initial, initial
    loads = (yield from view.multiply_overlaps(discounts)) / view.sizes
    initial_variance = _compute_variance(view, discounts, loads)
    is_at_limit = False
    for _ in range(_LINE_SEARCH_COUNT):
        if _has_converged(loads):
            break
        discounts, loads, was_limited = yield from _search_line(view, discounts, loads)
        is_at_limit |= was_limited
    if is_at_limit and initial_variance < _MIN_GAIN * _compute_variance(view, discounts, loads):
        return initial, initial
    return discounts / loads, initial


def list_even_discounts(
    view: View, discounts: Floats, *all_shares: Floats | None
) -> Rounds[list[Floats]]:
    """Return discounts that do not depend on a unit's own number of IDs, for each of `all_shares`.

    A unit gets its share of the mean discount of the units that it overlaps. Groups that share no
    IDs differ in that mean by their own numbers of IDs, so it moves toward the median.
    """
    if view.is_disjoint:
        return []
    vectors = [discounts, *(shares for shares in all_shares if shares is not None)]
    totals, *images = yield from gather_rounds(map(view.multiply_overlaps, vectors))
    even_discounts = []
    for shares, image in zip(vectors[1:], images, strict=True):
        means = totals / image
        limits = means / _MAX_EVEN_RATIO, means * _MAX_EVEN_RATIO
        even_discounts.append(shares * np.clip(np.median(means), *limits))
    return even_discounts


def _compute_variance(view: View, discounts: Floats, loads: Floats) -> float:
    total = sum_ordered(view.sizes * discounts)
    return sum_ordered(view.sizes * discounts * loads) / total / total


def _has_converged(loads: Floats) -> bool:
    return bool(loads.max() <= _CONVERGED_LOAD_RATIO * loads.min())


def _search_line(
    view: View, discounts: Floats, loads: Floats
) -> Rounds[tuple[Floats, Floats, bool]]:
    """Move along the update x / load, at constant k'x, to the minimum. Loads are linear in x.

    Also return whether `_MAX_STEP` ended the step before the minimum.
    """
    target = discounts / loads
    target *= sum_ordered(view.sizes * discounts) / sum_ordered(view.sizes * target)
    direction = target - discounts
    direction_loads = (yield from view.multiply_overlaps(direction)) / view.sizes
    slope = -sum_ordered(view.sizes * direction * loads)
    curvature = sum_ordered(view.sizes * direction * direction_loads)
    fastest_decrease = float((-direction / discounts).max())
    min_curvature = slope * fastest_decrease / _MAX_STEP
    step = slope / max(curvature, min_curvature)
    return discounts + step * direction, loads + step * direction_loads, curvature < min_curvature
