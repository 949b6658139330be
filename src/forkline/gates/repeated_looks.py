"""Intervals that may be read again and again while a run's records arrive. Needs no NumPy.

They assume that the order of arrival is independent of the scores and of the branches.
"""

import math
from collections.abc import Sequence
from statistics import NormalDist

import msgspec

from forkline.gates.unseen_clusters import may_become_clusters
from forkline.results import Interval, Result

# Robbins's boundary is tightest near a quarter of the expected workers with this value.
_MIXTURE_SCALE = 32
# Workers that are all in one branch show no branch effect. Of two equal branches, so many are all
# in the same one with a probability below 1%.
_MIN_WORKER_COUNT = 8
# The same for a prompt, model or cluster that a tenth of the workers have. A small run waits for
# the share of its workers instead.
_MIN_GROUPED_WORKER_COUNT, _MIN_GROUPED_PROGRESS = 44, 0.75
# A prompt, model or cluster with a share of this over n is unseen after n workers 2.5% of the time.
_UNSEEN_WORKER_COUNT = 3.7


def add_sequential_interval(result: Result) -> Result:
    """Return `result`, with `sequential_interval` if it is provisional, incomplete and not tiny."""
    if result.estimate is None or result.interval is None:
        return result
    plain, count = result.interval, result.worker_count
    if result.design and result.new_values_interval:
        missing_test_count = result.design.test_count * ((result.expected_workers or 0) / count - 1)
        if may_become_clusters(result.fixed_tag_sizes, missing_test_count, count):
            plain = result.new_values_interval
    interval = compute_sequential_interval(result.estimate, plain, result.score_range, [result])
    return msgspec.structs.replace(result, sequential_interval=interval)


def compute_sequential_interval(
    estimate: float,
    interval: Interval,
    value_range: Sequence[float] | None,
    results: Sequence[Result],
) -> Interval | None:
    """Widen the `interval` of a score or a difference for repeated looks at `results`.

    It is None if no run is incomplete, or if an incomplete one has too few workers or forks.
    """
    shares = map(_get_progress, results)
    if not (progress := min((share for share in shares if share is not None), default=None)):
        return None
    widened = _widen_interval(estimate, interval, progress, _project_drift(estimate, results))
    lowest, highest = value_range or (-math.inf, math.inf)
    below, above = estimate - widened.lower, widened.upper - estimate
    if value_range and (unseen_share := math.fsum(map(_bound_unseen_share, results))):
        below = math.hypot(below, unseen_share * (estimate - lowest))
        above = math.hypot(above, unseen_share * (highest - estimate))
    return Interval(
        lower=min(interval.lower, max(estimate - below, lowest)),
        upper=max(interval.upper, min(estimate + above, highest)),
        confidence=interval.confidence,
    )


def _bound_unseen_share(result: Result) -> float:
    """Return the share of the workers that may be in groups of which none has reported."""
    layout, progress = result.worker_layout, _get_progress(result)
    if not (layout and layout.may_lack_groups and progress):
        return 0.0
    return min(1 - progress, _UNSEEN_WORKER_COUNT / result.worker_count)


def _get_progress(result: Result) -> float | None:
    """Return the fraction of the workers that have reported, if more are expected; 0 if few."""
    if result.state == "provisional" and result.is_incomplete and result.expected_workers:
        layout, min_count = result.worker_layout, float(_MIN_WORKER_COUNT)
        if layout and layout.may_lack_groups:
            count = min(_MIN_GROUPED_WORKER_COUNT, _MIN_GROUPED_PROGRESS * result.expected_workers)
            min_count = max(min_count, count)
        has_enough = result.worker_count >= min_count and not (layout and layout.may_be_one_fork)
        return result.worker_count / result.expected_workers if has_enough else 0.0
    return None


def _project_drift(estimate: float, results: Sequence[Result]) -> tuple[float, float]:
    """Return how far `estimate` moves until the seal, and the standard error that this adds.

    Further workers add private tests, so the shared ones lose weight.
    """
    finals, errors = [], []
    for result in results:
        layout, final = result.worker_layout, result.estimate or 0.0
        if layout and (share := layout.private_share) and (progress := _get_progress(result)):
            final_share = share / (share + (1 - share) * progress)
            final += layout.private_shift * (final_share - share) / (1 - share)
            errors.append(layout.private_error * math.sqrt(max(0, final_share**2 - share**2)))
        finals.append(final)
    return (
        (finals[0] - math.fsum(finals[1:]) - estimate, math.hypot(*errors))
        if errors
        else (0.0, 0.0)
    )


def _widen_interval(
    estimate: float, interval: Interval, progress: float, drift: tuple[float, float]
) -> Interval:
    """Scale both margins from the normal critical value to that of Robbins's normal mixture."""
    error_rate, ratio = 1 - interval.confidence, _MIXTURE_SCALE * progress
    boundary = math.sqrt((1 + 1 / ratio) * (math.log1p(ratio) - 2 * math.log(error_rate)))
    critical_value = -NormalDist().inv_cdf(error_rate / 2)
    factor = boundary / critical_value if critical_value else 1.0
    below, above = factor * (estimate - interval.lower), factor * (interval.upper - estimate)
    shift, error = drift
    return Interval(
        lower=estimate - max(below, math.hypot(below, boundary * error) - shift),
        upper=estimate + max(above, math.hypot(above, boundary * error) + shift),
        confidence=interval.confidence,
    )
