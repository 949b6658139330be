"""The rule of every gate: decide only what holds under every reading that the input leaves open.

A question that can be bounded, such as the value of a missing score, widens the interval. Any other
is refused with the option that answers it. This module does no I/O and needs no NumPy.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from statistics import NormalDist
from typing import Any, Literal

from forkline.cli.text import format_count
from forkline.errors import ConflictError, InvalidRequestError, RunIncompleteError
from forkline.pooling.repeated_looks import compute_sequential_interval
from forkline.records.record_layout import DEFAULT_METRIC
from forkline.results import Comparison, Interval, Result
from forkline.run_gaps import count_missing_workers

Decision = Literal["pass", "fail", "inconclusive"]
_Range = tuple[float, float]


@dataclass(frozen=True)
class GateInput:
    """A run or a set of files, and its result."""

    name: str
    result: Result
    gaps: Sequence[str] = ()  # sentences about missing scores whose number is unknown


@dataclass(frozen=True)
class Assumptions:
    """What the caller declares, each by the option of the same name."""

    metric: str | None = None  # also if an input declares it
    cluster_by: str | None = None
    allow_incomplete: bool = False
    allow_different_tests: bool = False
    allow_informative_branch_size: bool = False
    assume_random_order: bool = False


@dataclass(frozen=True)
class MissingPart:
    """Scores that are missing for one cause."""

    description: str
    share: float | None  # of the estimate's weight; None if unknown
    unit_count: int  # the tests, clusters or workers that go missing independently
    option: str = "--allow-incomplete"  # declares that they are missing at random


@dataclass(frozen=True)
class GateInterval:
    """The interval on which a gate decides. `interval` contains `present_interval`."""

    interval: Interval
    present_interval: Interval  # if the missing scores are like the others
    missing_parts: Sequence[MissingPart]
    value_range: _Range | None  # of the score or the difference
    is_sequential: bool  # whether `present_interval` allows for repeated looks
    may_be_fraction: bool  # the range is unknown, and every run's mean is between 0 and 1


class Gate:
    """The range in which a whole interval must lie."""

    def __init__(self, at_least: float | None, at_most: float | None) -> None:
        self.at_least, self.at_most = at_least, at_most
        self.is_set = (at_least, at_most) != (None, None)
        self._minimum = -math.inf if at_least is None else at_least
        self._maximum = math.inf if at_most is None else at_most
        if self._minimum > self._maximum:
            raise InvalidRequestError(f"--at-least {at_least} exceeds --at-most {at_most}")

    def decide(self, gated: GateInterval) -> Decision:
        """Pass if the interval is inside the range, and fail if it is wholly outside."""
        for option, bound in (("--at-least", self.at_least), ("--at-most", self.at_most)):
            if bound is not None:
                _check_bound(option, bound, gated)
        if self._minimum <= gated.interval.lower and gated.interval.upper <= self._maximum:
            return "pass"
        if gated.interval.upper < self._minimum or gated.interval.lower > self._maximum:
            return "fail"
        return "inconclusive"

    def describe(self, subject: str, decision: Decision) -> str:
        """Return the decision about `subject` as a sentence."""
        bounds = {"at least": self.at_least, "at most": self.at_most}
        required = " and ".join(
            f"{name} {value!r}" for name, value in bounds.items() if value is not None
        )
        verb = {"pass": "is", "fail": "is not", "inconclusive": "may or may not be"}[decision]
        return f"{subject} {verb} {required}"

    def build_document(self, gated: GateInterval) -> dict[str, Any]:
        """Return the JSON fields of the decision."""
        interval, present = gated.interval, gated.present_interval
        return {
            "decision": self.decide(gated),
            "at_least": self.at_least,
            "at_most": self.at_most,
            "gate_interval": interval,
            "missing": {
                "lower_shift": interval.lower - present.lower,
                "upper_shift": interval.upper - present.upper,
                "parts": [
                    {"description": part.description, "share": part.share}
                    for part in gated.missing_parts
                ],
            },
        }


def _check_bound(option: str, bound: float, gated: GateInterval) -> None:
    """Refuse a `bound` that is outside the range, or that fits the scores only as a percentage."""
    lowest, highest = gated.value_range or (-math.inf, math.inf)
    if not lowest <= bound <= highest:
        raise InvalidRequestError(
            f"{option} must be a possible value, from {lowest:g} to {highest:g}, got "
            f"{bound:g}; give it in the unit of the scores, or pass --score-range"
        )
    magnitude = max(abs(gated.interval.lower), abs(gated.interval.upper))
    fits_as_percentage = magnitude / 10 < abs(bound) / 100 < magnitude * 10
    if gated.may_be_fraction and 1 < abs(bound) <= 100 and fits_as_percentage:
        raise InvalidRequestError(
            f"{option} {bound:g} may be a percentage, because the scores average between 0 and 1 "
            f"and have no known range; pass {option} {bound / 100:g} if it is, and otherwise "
            "--score-range or a bound between -1 and 1"
        )


def compute_result_interval(run: GateInput, assumptions: Assumptions) -> GateInterval:
    """Return the interval of the score of `run` under every reading.

    Raises:
        ConflictError, InvalidRequestError: A reading cannot be bounded.
    """
    _check_inputs([run], assumptions)
    result, missing = run.result, run.result.missing_scores
    assert result.estimate is not None
    parts, mean = _list_worker_parts(run, assumptions), result.estimate
    if missing and not assumptions.allow_incomplete:
        parts.append(_build_score_part(run, missing.share, _count_units(result)))
        mean = mean if missing.present_mean is None else missing.present_mean
    value_range = _get_score_range(result)
    share, (lowest, highest) = _add_shares(parts, value_range)
    extremes = mean - share * (mean - lowest), mean + share * (highest - mean)
    return _build_gate_interval(result, [result], parts, extremes, value_range, assumptions)


def compute_difference_interval(
    comparison: Comparison, a: GateInput, b: GateInput, assumptions: Assumptions
) -> GateInterval:
    """Return the interval of `a` minus `b`, over the tests of either, under every reading.

    Raises:
        ConflictError, InvalidRequestError: A reading cannot be bounded.
    """
    _check_inputs([a, b], assumptions)
    range_a, range_b = _get_score_range(a.result), _get_score_range(b.result)
    value_range = range_a and range_b and (range_a[0] - range_b[1], range_a[1] - range_b[0])
    for run, other, other_range in ((a, b, range_b), (b, a, range_a)):
        assert run.result.estimate is not None
        if other_range and not other_range[0] <= run.result.estimate <= other_range[1]:
            raise InvalidRequestError(
                f"{run.name} has the mean {run.result.estimate:g}, outside the range of "
                f"{other.name}, so their units may differ; if they do not, pass --score-range"
            )
    parts = _list_difference_parts(comparison, a, b, assumptions)
    share, (lowest, highest) = _add_shares(parts, value_range)
    # A test with some missing attempts moves by at most their fraction of the range. A test
    # without a score on one side also takes the place of one that has the mean difference.
    mean = comparison.difference
    extremes = mean + share * (lowest - max(mean, 0)), mean + share * (highest - min(mean, 0))
    results = [a.result, b.result]
    return _build_gate_interval(comparison, results, parts, extremes, value_range, assumptions)


def check_gaps(gaps: Sequence[str], allow_incomplete: bool) -> None:
    """Raise `RunIncompleteError` for `gaps`, which are sentences, unless `allow_incomplete`."""
    if gaps and not allow_incomplete:
        others = f" (and {len(gaps) - 1:,} more gaps)" if len(gaps) > 1 else ""
        raise RunIncompleteError(
            f"{gaps[0]}{others}. What is missing may bias the score; "
            "pass --allow-incomplete to use the rest"
        )


def _check_inputs(runs: Sequence[GateInput], assumptions: Assumptions) -> None:
    """Refuse a number that may not be the one that the options ask for, or may be biased."""
    for run in runs:
        name, result = run.name, run.result
        check_gaps(run.gaps, assumptions.allow_incomplete)
        if "ambiguous_metric" in result.warnings:
            metrics = f"the metrics {', '.join(result.metrics)}" if result.metrics else "several"
            raise InvalidRequestError(f"{name} has {metrics}; choose a metric with --metric")
        if result.interval is None:
            raise ConflictError(f"{name} has no score for this --metric and --where")
        has_no_cluster = not result.metrics or (
            "missing_cluster_tag" in result.warnings
            and result.cluster_count == _count_scored_tests(result)
        )
        if assumptions.cluster_by is not None and has_no_cluster:
            raise ConflictError(
                f"{name} cannot be clustered by {assumptions.cluster_by!r}: "
                + ("no two tests share that tag" if result.metrics else "a record has no scores")
            )
        is_informative = "informative_branch_size" in result.warnings
        if is_informative and not assumptions.allow_informative_branch_size:
            raise ConflictError(
                f"in {name}, a branch's size predicts its score, as when good parents are forked "
                "more often; pass --allow-informative-branch-size to decide anyway"
            )
    has_names = any(run.result.unscored_record_count < run.result.record_count for run in runs)
    if assumptions.metric not in (None, DEFAULT_METRIC) and not has_names:
        raise InvalidRequestError(
            f"no record has scores, so none names the metric {assumptions.metric!r}; omit --metric"
        )


def _get_score_range(result: Result) -> _Range | None:
    return (result.score_range[0], result.score_range[1]) if result.score_range else None


def _count_scored_tests(result: Result) -> int:
    """Return the tests that have a score in the metric; 0 for a result of means."""
    summary = result.metrics.get(result.metric or "")
    return summary.test_count if summary else 0


def _count_unscored_tests(result: Result) -> int:
    return (result.missing_scores and result.missing_scores.test_count) or 0


def _count_units(result: Result) -> int:
    return result.cluster_count or _count_scored_tests(result) + _count_unscored_tests(result)


def _compute_missing_worker_share(result: Result) -> float:
    """Return the weight of the workers without a record, if each is as large as the largest one."""
    missing_count = count_missing_workers(result)
    weight = missing_count * (result.max_sample_ratio or 1.0)
    return weight / (weight + (result.expected_workers or 0) - missing_count)


def _list_worker_parts(run: GateInput, assumptions: Assumptions) -> list[MissingPart]:
    result = run.result
    is_open = result.state != "sealed"
    is_assumed_random = assumptions.assume_random_order if is_open else assumptions.allow_incomplete
    if is_assumed_random or not (missing_count := count_missing_workers(result)):
        return []
    assert result.expected_workers
    return [
        MissingPart(
            f"{run.name} lacks {missing_count:,} of {result.expected_workers:,} workers",
            # Any part of a slice may be theirs.
            None if result.where else _compute_missing_worker_share(result),
            result.expected_workers,
            "--assume-random-order" if is_open else "--allow-incomplete",
        )
    ]


def _build_score_part(run: GateInput, share: float | None, unit_count: int) -> MissingPart:
    assert run.result.missing_scores
    count = format_count(run.result.missing_scores.count, "score")
    return MissingPart(f"{run.name} lacks {count}", share, unit_count)


def _count_tests_of_missing_workers(result: Result) -> float:
    """Return how many further tests the workers without a record are expected to hold, at least.

    By the Good-Turing estimate, workers add tests at the rate of those that only one worker holds.
    """
    if not (result.metrics and result.naive and result.distinct_evidence):
        return 0.0
    error, naive_error = result.distinct_evidence.standard_error, result.naive.standard_error
    workers_per_test = (error / naive_error) ** 2 if naive_error else math.inf
    private_count = _count_scored_tests(result) * max(0.0, 2 - workers_per_test)
    return private_count * count_missing_workers(result) / result.worker_count


def _list_difference_parts(
    comparison: Comparison, a: GateInput, b: GateInput, assumptions: Assumptions
) -> list[MissingPart]:
    counts = comparison.test_counts
    assert counts is not None
    if not (counts.common or assumptions.allow_different_tests):
        raise ConflictError(
            f"{a.name} and {b.name} share no test, so their difference is not paired; "
            "pass --allow-different-tests to decide anyway"
        )
    sides = [(a, counts.only_b), (b, counts.only_a)]
    union_count = counts.common + counts.only_a + counts.only_b
    # A side's unscored tests are taken to be those that only the other side has, as far as they go.
    unscored_counts = [_count_unscored_tests(run.result) for run, _ in sides]
    neither_count = max(0, unscored_counts[0] - counts.only_b, unscored_counts[1] - counts.only_a)
    test_count = (counts.common if assumptions.allow_different_tests else union_count) + (
        0 if assumptions.allow_incomplete else neither_count
    )
    parts = []
    for (run, absent_count), unscored_count in zip(sides, unscored_counts, strict=True):
        result, missing = run.result, run.result.missing_scores
        unit_count = result.cluster_count or test_count
        parts += _list_worker_parts(run, assumptions)
        if missing and not assumptions.allow_incomplete:
            share = missing.share
            if share is not None and counts.common:
                weight = share * (_count_scored_tests(result) + unscored_count)
                share = min(1.0, weight / test_count)
            parts.append(_build_score_part(run, share, unit_count or _count_units(result)))
        # Unscored tests and the tests of missing workers are counted above, or are waived.
        absent_count -= unscored_count + round(_count_tests_of_missing_workers(result))
        if absent_count > 0 and not assumptions.allow_different_tests:
            description = f"{run.name} lacks {absent_count:,} of the {union_count:,} tests"
            option = "--allow-different-tests"
            parts.append(MissingPart(description, absent_count / test_count, unit_count, option))
    return parts


def _add_shares(parts: Sequence[MissingPart], value_range: _Range | None) -> tuple[float, _Range]:
    """Return the share of all `parts`, and the range in which their values lie."""
    for part in parts:
        if part.share is None:
            raise RunIncompleteError(
                f"{part.description}, whose weight in the estimate is unknown; pass {part.option} "
                "if that is unrelated to the scores"
            )
        if value_range is None:
            raise RunIncompleteError(
                f"{part.description}, and the scores have no known range; pass --score-range, or "
                f"{part.option} if that is unrelated to the scores"
            )
    return min(1.0, sum(part.share or 0 for part in parts)), value_range or (0.0, 0.0)


def _compute_share_margin(part: MissingPart, confidence: float) -> float:
    """Return the distance from the share of `part` to Wilson's upper bound for it."""
    if not (share := part.share):
        return 0.0
    z = -NormalDist().inv_cdf((1 - confidence) / 2)
    # Less than one unit is missing if, say, one test of a cluster is. That is then the unit.
    unit_count = max(part.unit_count, 1 / share)
    ratio = z * z / unit_count
    root = math.sqrt(ratio * share * (1 - share) + ratio * ratio / 4)
    # The last term makes up Wilson's deficit against Clopper-Pearson at large shares.
    return (share + ratio / 2 + root) / (1 + ratio) - share + share / unit_count


def _build_gate_interval(
    document: Result | Comparison,
    results: Sequence[Result],
    parts: Sequence[MissingPart],
    extremes: _Range,
    value_range: _Range | None,
    assumptions: Assumptions,
) -> GateInterval:
    """Add margins to `extremes`, the estimates with every missing score at an end of the range.

    A margin has the part of the present scores, and the sampling error of each missing share.
    Without the latter, a run that omits its failures would pass where the whole run does not.
    """
    estimate = document.estimate if isinstance(document, Result) else document.difference
    present = document.worker_effects_interval or document.interval
    assert estimate is not None
    assert present is not None
    is_sequential = assumptions.assume_random_order and any(
        result.state != "sealed" and result.is_incomplete for result in results
    )
    if is_sequential:
        present = compute_sequential_interval(estimate, present, value_range, results)
        if present is None:
            raise RunIncompleteError("too few workers have reported to allow for repeated looks")
    interval = present
    if parts:
        share, (lowest, highest) = _add_shares(parts, value_range)
        margin = math.hypot(*(_compute_share_margin(part, present.confidence) for part in parts))
        below = math.hypot((1 - share) * (estimate - present.lower), margin * (estimate - lowest))
        above = math.hypot((1 - share) * (present.upper - estimate), margin * (highest - estimate))
        interval = Interval(
            lower=min(present.lower, max(lowest, extremes[0] - below)),
            upper=max(present.upper, min(highest, extremes[1] + above)),
            confidence=present.confidence,
        )
    may_be_fraction = not value_range and all(0 <= (each.estimate or 0) <= 1 for each in results)
    return GateInterval(interval, present, parts, value_range, is_sequential, may_be_fraction)
