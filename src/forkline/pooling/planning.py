"""How many tests, repeats and branches a comparison needs, from the explanation of a past run."""

import math
from collections.abc import Callable

import msgspec

from forkline.errors import InvalidRequestError
from forkline.pooling.planned_comparisons import PlannedComparison, list_planned_comparisons
from forkline.results import Explanation

# Fewer branches cost more in degrees of freedom than they save.
_MIN_BRANCH_COUNT = 8
_MIN_TEST_COUNT = 10
_MAX_COUNT = 10**15


class RunSize(msgspec.Struct, frozen=True, kw_only=True):
    """The size of each of two runs. Both score the same tests, divided among the branches."""

    test_count: int
    repeat_count: int | None  # scores of each test; None: as many as in the past run
    branch_count: int | None  # None if the past run had no replicate branches to measure


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    """Alternative sizes at which `compare` finds `difference` with the probability `power`."""

    difference: float
    power: float
    confidence: float
    correlation: float
    sizes: list[RunSize]


def plan(
    explanation: Explanation,
    difference: float,
    *,
    power: float = 0.8,
    correlation: float = 0.5,
    noise_share: float = 1.0,
) -> Plan:
    """Return the run sizes that would detect `difference`, in one comparison of sealed runs.

    The new runs are assumed to vary as the past one did, with clusters of the same size.

    Args:
        explanation: Of a past run whose records all have scores.
        difference: The true difference between the two runs' scores, in the units of the metric.
        power: The required probability that the interval of the difference excludes 0.
        correlation: Between the two runs' expected scores on a test, from 0 to 1.
        noise_share: The part of the tests' variance that is new in each attempt, from 0 for
            deterministic scores to 1. Repeated pass/fail scores in the past run replace it.

    Raises:
        InvalidRequestError: An argument is out of range, or the past run shows no spread.
    """
    result = explanation.result
    for name, value, is_valid, requirement in (
        ("difference", difference, 0 < abs(difference) < math.inf, "finite and not 0"),
        ("power", power, 0.5 <= power < 1, "at least 0.5 and below 1"),
        ("correlation", correlation, 0 <= correlation <= 1, "from 0 to 1"),
        ("noise_share", noise_share, 0 <= noise_share <= 1, "from 0 to 1"),
    ):
        if not is_valid:
            raise InvalidRequestError(f"{name} must be {requirement}, got {value!r}", field=name)
    if result.floor_interval is None or result.interval is None:
        raise InvalidRequestError("a plan needs a past run in which every record has scores")
    if explanation.score_spread is None:
        raise InvalidRequestError("a plan needs an explanation from release 0.6.0 or later")
    if "unknown_spread" in result.warnings:
        raise InvalidRequestError("a plan needs a past run whose scores are not all equal")
    by_repeat_count = list_planned_comparisons(explanation, difference, correlation, noise_share)
    sizes = [
        _find_size(comparisons, repeat_count, power, difference)
        for repeat_count, comparisons in by_repeat_count.items()
    ]
    return Plan(
        difference=difference,
        power=power,
        confidence=result.interval.confidence,
        correlation=correlation,
        sizes=sizes,
    )


def _find_size(
    comparisons: list[PlannedComparison], repeat_count: int | None, power: float, difference: float
) -> RunSize:
    """Return the least size at which all `comparisons` have `power`."""

    def is_detected(test_count: int, branch_count: int | None, share: float = 1.0) -> bool:
        distances = (x.compute_min_difference(test_count, branch_count, power) for x in comparisons)
        return all(distance <= share for distance in distances)

    branch_count = None
    if comparisons[0].branch_variance is not None:
        # The branches get half of the squared difference, and the tests the rest.
        branch_count = _find_least_count(
            lambda count: is_detected(_MAX_COUNT, count, math.sqrt(0.5)),
            _MIN_BRANCH_COUNT,
            difference,
        )
    test_count = _find_least_count(
        lambda count: is_detected(count, branch_count),
        max(_MIN_TEST_COUNT, branch_count or 0),
        difference,
    )
    return RunSize(test_count=test_count, repeat_count=repeat_count, branch_count=branch_count)


def _find_least_count(is_enough: Callable[[int], bool], minimum: int, difference: float) -> int:
    """Halve the count from above, because a fixed tag becomes clusters as tests are added."""
    high = _MAX_COUNT
    if not is_enough(high):
        raise InvalidRequestError(f"difference is too small to detect, got {difference!r}")
    while (low := high // 2) >= minimum and is_enough(low):
        high = low
    low = max(low, minimum - 1)
    while high - low > 1:
        middle = (low + high) // 2
        low, high = (low, middle) if is_enough(middle) else (middle, high)
    return high
