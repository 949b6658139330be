"""Step 4: discount each unit so that every evidence ID is counted about once.

The discounts x minimize x'Ox / (k'x)^2, where O counts shared IDs and k is its diagonal: the
variance if all IDs were equally noisy. Optimizing on reported precisions would select their noise.
"""

from forkline.pooling.means.covariance import View
from forkline.pooling.numerics.arithmetic import sum_ordered
from forkline.pooling.numerics.arrays import Floats
from forkline.pooling.queries.evidence_queries import Rounds

_LINE_SEARCH_COUNT = 2
# The largest fraction of a discount that one line search may remove.
_MAX_STEP = 0.99
# Loads within this ratio of each other leave no width to gain.
_CONVERGED_LOAD_RATIO = 1.001


def compute_discounts(view: View, holder_counts: Floats) -> Rounds[Floats]:
    """Return x in (0, 1] for which the x of an ID's holders sum to about 1.

    `holder_counts` is the mean number of units that hold one of a unit's IDs. A unit's load is the
    mean, over its IDs, of the holders' summed x.
    """
    discounts = 1 / holder_counts
    if _has_converged(holder_counts):
        return discounts
    loads = (yield from view.multiply_overlaps(discounts)) / view.sizes
    for _ in range(_LINE_SEARCH_COUNT):
        if _has_converged(loads):
            break
        discounts, loads = yield from _search_line(view, discounts, loads)
    return discounts / loads


def _has_converged(loads: Floats) -> bool:
    return bool(loads.max() <= _CONVERGED_LOAD_RATIO * loads.min())


def _search_line(view: View, discounts: Floats, loads: Floats) -> Rounds[tuple[Floats, Floats]]:
    """Move along the update x / load, at constant k'x, to the minimum. Loads are linear in x."""
    target = discounts / loads
    target *= sum_ordered(view.sizes * discounts) / sum_ordered(view.sizes * target)
    direction = target - discounts
    direction_loads = (yield from view.multiply_overlaps(direction)) / view.sizes
    slope = -sum_ordered(view.sizes * direction * loads)
    curvature = sum_ordered(view.sizes * direction * direction_loads)
    fastest_decrease = float((-direction / discounts).max())
    step = slope / max(curvature, slope * fastest_decrease / _MAX_STEP)
    return discounts + step * direction, loads + step * direction_loads
