"""The two intervals that a result is shown beside. Needs no NumPy."""

import math
from statistics import NormalDist

from forkline.results import Interval, ReferenceInterval, ReferenceIntervals, Result


def compute_reference_intervals(result: Result) -> ReferenceIntervals | None:
    """Return the intervals of `result.distinct_evidence` and `result.naive`, if it has them."""
    estimate, interval = result.estimate, result.interval
    naive, distinct = result.naive, result.distinct_evidence
    if estimate is None or interval is None or naive is None or distinct is None:
        return None
    floor = result.floor_interval or _build_normal_interval(
        estimate, distinct.standard_error, interval.confidence
    )
    pooled = _build_normal_interval(naive.estimate, naive.standard_error, interval.confidence)
    return ReferenceIntervals(
        distinct_evidence=_build_reference(estimate, floor, interval),
        naive=_build_reference(naive.estimate, pooled, interval),
    )


def _build_normal_interval(estimate: float, standard_error: float, confidence: float) -> Interval:
    half_width = -NormalDist().inv_cdf((1 - confidence) / 2) * standard_error
    return Interval(lower=estimate - half_width, upper=estimate + half_width, confidence=confidence)


def _build_reference(estimate: float, reference: Interval, interval: Interval) -> ReferenceInterval:
    width = reference.upper - reference.lower
    ratio = (interval.upper - interval.lower) / width if width else math.inf
    width_ratio = ratio if math.isfinite(ratio) else None
    return ReferenceInterval(estimate=estimate, interval=reference, width_ratio=width_ratio)
