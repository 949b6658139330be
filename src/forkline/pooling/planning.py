"""How many tests, repeats and branches a comparison needs, from the explanation of a past run."""

import math

import msgspec
from scipy import special

from forkline.errors import InvalidRequestError
from forkline.results import Explanation, Result

_REPEAT_COUNTS = (1, 2, 4, 8)
# Fewer branches cost more in degrees of freedom than they save.
_MIN_BRANCH_COUNT = 8
_MIN_TEST_COUNT = 10
_MAX_COUNT = 1e15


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
    if "unknown_spread" in result.warnings:
        raise InvalidRequestError("a plan needs a past run whose scores are not all equal")
    confidence, branch_count = result.interval.confidence, None
    # The variance that the difference may have, as a multiple of its square.
    budget = _compute_variance_budget(confidence, power, math.inf)
    if explanation.max_branch_stddev is not None:
        branch_variance = 2 * _divide_squared(explanation.max_branch_stddev, difference)
        branch_count = _round_up(2 * branch_variance / budget, _MIN_BRANCH_COUNT, difference)
        while 2 * branch_variance > branch_count * _compute_variance_budget(
            confidence, power, branch_count - 1
        ):
            branch_count += 1 + branch_count // 1000
        budget = _compute_variance_budget(confidence, power, branch_count - 1)
        budget -= branch_variance / branch_count
    # A comparison's margin allows for an unseen test at the far end of the range. That part must
    # leave half of the difference to the noise.
    lowest, highest = result.score_range or (0.0, 0.0)
    min_test_count = -2 * math.log((1 - confidence) / 2) * (highest - lowest) / abs(difference)
    sizes = []
    for repeat_count, variance in _list_test_variances(
        result, difference, correlation, noise_share
    ):
        test_count = max(variance / budget, min_test_count)
        test_count = _round_up(test_count, max(_MIN_TEST_COUNT, branch_count or 0), difference)
        sizes.append(
            RunSize(test_count=test_count, repeat_count=repeat_count, branch_count=branch_count)
        )
    return Plan(
        difference=difference,
        power=power,
        confidence=confidence,
        correlation=correlation,
        sizes=sizes,
    )


def _compute_variance_budget(confidence: float, power: float, degrees_of_freedom: float) -> float:
    quantiles = special.stdtrit(degrees_of_freedom, [(1 + confidence) / 2, power])
    return 1 / max(1.0, float(quantiles.sum())) ** 2


def _divide_squared(value: float, difference: float) -> float:
    return (value / difference) * (value / difference)


def _round_up(count: float, minimum: int, difference: float) -> int:
    if not count < _MAX_COUNT:
        raise InvalidRequestError(f"difference is too small to detect, got {difference!r}")
    return max(minimum, math.ceil(count))


def _list_test_variances(
    result: Result, difference: float, correlation: float, noise_share: float
) -> list[tuple[int | None, float]]:
    """Return, by repeat count, the variance of one test's difference over `difference` squared."""
    assert result.distinct_evidence
    test_count = result.distinct_evidence.count
    variance = test_count * _divide_squared(result.distinct_evidence.standard_error, difference)
    design_effect = 1.0
    if result.cluster_count is not None or "missing_cluster_tag" in result.warnings:
        design_effect = _estimate_design_effect(result)
    if not result.repeated_pass_rates:
        return [
            (None, 2 * variance * (design_effect - correlation * (design_effect - noise_share)))
        ]
    # Two attempts at a test disagree with twice the probability p (1 - p), the variance of one.
    rates = result.repeated_pass_rates[0]
    any_rate, all_rate = rates.pass_at_k.estimate, rates.pass_hat_k.estimate
    mean, attempt_variance = (any_rate + all_rate) / 2, (any_rate - all_rate) / 2
    stable = max(0.0, mean * (1 - mean) - attempt_variance) / difference / difference
    stable += (design_effect - 1) * variance
    noise = attempt_variance / difference / difference
    return [(count, 2 * (stable * (1 - correlation) + noise / count)) for count in _REPEAT_COUNTS]


def _estimate_design_effect(result: Result) -> float:
    """Return the factor by which clusters raise the variance.

    It is read from the margin toward the nearer end of the range. The other one has the allowances
    for skewed and unseen clusters, which vanish as clusters are added.
    """
    estimate, floor, evidence = result.estimate, result.floor_interval, result.evidence_interval
    assert estimate is not None
    assert floor
    assert evidence
    if bounds := result.score_range:
        end = int(2 * estimate > bounds[0] + bounds[1])
        floor_bound, bound = ((item.lower, item.upper)[end] for item in (floor, evidence))
        if bound != bounds[end]:  # Otherwise the range has cut that margin.
            return _divide_squared(bound - estimate, floor_bound - estimate)
    return _divide_squared(evidence.upper - evidence.lower, floor.upper - floor.lower)
