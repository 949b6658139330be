"""The rule of every gate: decide only what holds under every reading that the input leaves open.

A question that can be bounded, such as the value of a missing score, widens the interval. Any other
is refused with the option that answers it.

This module is the first stage. It reads only results and needs no NumPy, so it runs on every poll.
A gate decides only after the second stage, `filling.filled_gate`, has pooled the filled runs.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from statistics import NormalDist
from typing import get_args

from forkline.errors import ConflictError, InvalidRequestError, RunIncompleteError
from forkline.pooling.repeated_looks import compute_sequential_interval
from forkline.records.record_layout import DEFAULT_METRIC
from forkline.results import (
    Comparison,
    Interval,
    Result,
    ResultWarning,
    SurveySummary,
    WorkerLayout,
)
from forkline.run_gaps import check_metric_of_means, count_missing_workers

_Range = tuple[float, float]
# From so many workers on the average test, a gate names --assume-same-overlap.
_MIN_REPORTED_OVERLAP = 1.1
# A difference of so many standard errors contradicts --assume-random-order. A gate looks often.
MAX_ORDER_Z_SCORE = 4.0


@dataclass(frozen=True)
class GateInput:
    """A run or a set of files, and its result."""

    name: str
    result: Result
    gaps: Sequence[str] = ()  # sentences about missing scores whose number is unknown
    declared_metric: str | None = None  # of its records that have only a mean
    survey: SurveySummary = field(default_factory=SurveySummary)  # for the second stage
    conflict: str | None = None  # why its imported scores are not one measurement
    late_records: Sequence[bytes] = ()  # stored; of a run with expected workers
    roster: Sequence[str] = ()  # read only for a run with `late_records`


@dataclass(frozen=True)
class Assumptions:
    """What the caller declares, each by the option of the same name."""

    metric: str | None = None
    score_range: Sequence[float] | Mapping[str, Sequence[float]] | None = None
    expected_tests: int | None = None
    expected_worker_tests: int | None = None
    cluster_by: str | None = None
    allow_incomplete: bool = False
    allow_different_tests: bool = False
    allow_informative_branch_size: bool = False
    assume_random_order: bool = False
    assume_same_overlap: bool = False


@dataclass(frozen=True)
class MissingPart:
    """Scores that are missing for one cause."""

    description: str
    share: float | None  # of the estimate's weight; None if unknown
    unit_count: int  # the tests, clusters or workers that go missing independently
    option: str = "--allow-incomplete"  # declares that they are missing at random
    # How far they can widen the interval by the effects of single workers, and by those of groups,
    # as a fraction of their distance from the estimate.
    worker_margin: float = 0.0
    group_margin: float = 0.0
    is_filled: bool = False  # `filled_estimates` includes them
    side: int | None = 0  # the input that lacks them; None for tests that no input names
    worker_count: int = 0  # without a record
    test_count: int = 0  # that no record of `side` names


@dataclass(frozen=True)
class GateInterval:
    """The interval on which a gate decides. `interval` contains `present_interval`."""

    interval: Interval
    present_interval: Interval  # if the missing scores are like the others
    missing_parts: Sequence[MissingPart]
    value_range: _Range | None  # of the score or the difference
    is_sequential: bool  # whether `present_interval` allows for repeated looks
    may_be_fraction: bool  # the range is unknown, and every run's mean is between 0 and 1
    other_readings: Sequence[str] = ()  # further reasons for the width of `interval`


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
    named_count = _count_scored_tests(result) + _count_unscored_tests(result)
    parts += _list_unnamed_test_parts([run], named_count, assumptions)
    value_range = _get_score_range(result)
    return _build_gate_interval(result, [result], parts, mean, value_range, assumptions)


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
    if assumptions.assume_random_order:
        _check_random_order(comparison, a, b)
    parts = _list_difference_parts(comparison, a, b, assumptions)
    results, mean = [a.result, b.result], comparison.difference
    return _build_gate_interval(comparison, results, parts, mean, value_range, assumptions)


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
        if run.conflict:
            raise ConflictError(run.conflict)
        check_metric_of_means(result, run.declared_metric, assumptions.metric)
        if unknown := sorted({*result.warnings} - {*get_args(ResultWarning)}):
            raise ConflictError(
                f"{name} has the warnings {unknown} of a later release; upgrade Forkline here"
            )
        if "ambiguous_metric" in result.warnings:
            metrics = f"the metrics {', '.join(result.metrics)}" if result.metrics else "several"
            raise InvalidRequestError(f"{name} has {metrics}; choose a metric with --metric")
        if not result.record_count:
            raise ConflictError(f"{name} has no records")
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
    known_metrics = None, DEFAULT_METRIC, *(run.declared_metric for run in runs)
    if assumptions.metric not in known_metrics and not has_names:
        raise InvalidRequestError(
            f"no record has scores, so none names the metric {assumptions.metric!r}; omit --metric"
        )


def _check_random_order(comparison: Comparison, a: GateInput, b: GateInput) -> None:
    """Refuse an open run whose tests so far are, by the other side's scores, no random sample."""
    counts = comparison.test_counts
    assert counts is not None
    for run, other, difference, own_count, other_count in (
        (a, b, comparison.difference, counts.only_a, counts.only_b),
        (b, a, -comparison.difference, counts.only_b, counts.only_a),
    ):
        result, whole, bounds = run.result, other.result, _get_score_range(run.result)
        is_open = result.state != "sealed" and result.is_incomplete
        if not (is_open and comparison.metrics and counts.common and other_count):
            continue
        assert result.estimate is not None
        assert whole.estimate is not None
        assert whole.interval
        z = -NormalDist().inv_cdf((1 - whole.interval.confidence) / 2)
        margin = max(whole.estimate - whole.interval.lower, whole.interval.upper - whole.estimate)
        common_mean = result.estimate - difference
        distance = abs(common_mean - whole.estimate)
        if own_count:  # These tests are in `result.estimate`, and not in `difference`.
            width = bounds[1] - bounds[0] if bounds else math.inf
            distance -= width * own_count / (own_count + counts.common)
        if distance * z > MAX_ORDER_Z_SCORE * margin * math.sqrt(other_count / counts.common):
            raise ConflictError(
                f"{other.name} scores {common_mean:.3g} on the tests that {run.name} has reported "
                f"and {whole.estimate:.3g} on all, so their order is not random; omit "
                "--assume-random-order"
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


def _get_worker_layout(result: Result) -> WorkerLayout:
    """A result that no cluster made has no layout, and its workers count as equally large."""
    share = 1 / result.worker_count
    weight = min(1.0, share * _estimate_workers_per_test(result))
    return result.worker_layout or WorkerLayout(largest_weight=weight, largest_share=share)


def _list_fork_fractions(layout: WorkerLayout, worker_count: float) -> list[list[float]]:
    """Spread `worker_count` workers over the k smallest forks, for each k that can be the worst.

    Returns the fraction of each of these forks that they are then.
    """
    if not (sizes := list(layout.smallest_fork_sizes)):
        return []
    max_count = min(math.ceil(worker_count), layout.branch_count)
    counts = {*range(1, min(len(sizes), max_count)), *(max_count >> n for n in range(20))} - {0}
    sizes += sizes[-1:] * (max_count - len(sizes))
    return [[1 / (1 + size * count / worker_count) for size in sizes[:count]] for count in counts]


def _compute_fork_share(layout: WorkerLayout, worker_count: float) -> float:
    """Return the largest share of `worker_count` further workers if forks have equal weights."""
    fractions = _list_fork_fractions(layout, worker_count)
    return max(map(sum, fractions), default=0.0) / layout.branch_count


def _add_effect_margins(
    part: MissingPart, layout: WorkerLayout, worker_count: float
) -> MissingPart:
    """Allow for the effects that `part` would show as so many workers, in the worst groups."""
    if not (share := part.share):
        return part
    fractions = _list_fork_fractions(layout, worker_count)
    # The spread of the forks is measured with equal weights, so a small fork can widen it most.
    spread = max((math.hypot(*row) for row in fractions), default=0.0)
    spread /= math.sqrt(max(1, layout.branch_count - 1) * layout.effective_branch_count)
    error = share * math.sqrt(min(1.0, (1 - share + share / worker_count) / worker_count))
    return replace(
        part,
        worker_margin=layout.worker_critical_value * error,
        group_margin=layout.group_critical_value * max(share, spread),
    )


def _add_test_margins(part: MissingPart, layout: WorkerLayout, test_count: int) -> MissingPart:
    """Allow for the effects of `part`, which is omitted tests among `test_count`."""
    share = part.share or 0.0
    worker_count = share / max(1 - share, 1 / test_count) / layout.largest_weight
    part = _add_effect_margins(part, layout, worker_count)
    # If that makes sizes predict scores, the interval also covers equal weights for the forks.
    shift = max(0.0, _compute_fork_share(layout, worker_count) - share) if share else 0.0
    return replace(part, group_margin=part.group_margin + shift)


def _list_worker_parts(
    run: GateInput, assumptions: Assumptions, weight_factor: float = 1.0
) -> list[MissingPart]:
    """Each missing worker is as large as the largest one, and has tests of its own.

    `weight_factor` is the run's number of tests over the number that the gate decides on.
    """
    result = run.result
    is_open = result.state != "sealed"
    is_assumed_random = assumptions.assume_random_order if is_open else assumptions.allow_incomplete
    if is_assumed_random or not (missing_count := count_missing_workers(result)):
        return []
    assert result.expected_workers
    description = f"{run.name} lacks {missing_count:,} of {result.expected_workers:,} workers"
    option = "--assume-random-order" if is_open else "--allow-incomplete"
    ranges = assumptions.score_range
    metric = result.metric or assumptions.metric or DEFAULT_METRIC
    if is_open and not (ranges.get(metric) if isinstance(ranges, Mapping) else ranges):
        # Scores that arrive late, such as those of timeouts, can be outside the early ones' range.
        raise build_range_error(description, option)
    layout = _get_worker_layout(result)
    share, overlap_share = (
        1 - 1 / (1 + missing_count * weight * weight_factor)
        for weight in (layout.largest_weight, layout.largest_share)
    )
    # On a shared test, forks have equal weights whatever their sizes.
    fork_share = _compute_fork_share(layout, missing_count)
    overlap_share += max(0.0, fork_share - overlap_share) * min(1.0, layout.largest_weight)
    if assumptions.assume_same_overlap:
        share = min(share, overlap_share)
    elif layout.largest_weight > _MIN_REPORTED_OVERLAP * layout.largest_share and not result.where:
        description += (
            ", which may have tests of their own; pass --assume-same-overlap if they share tests "
            "as the others do"
        )
    # Any part of a slice may be theirs.
    part = MissingPart(
        description, None if result.where else share, result.expected_workers, option
    )
    return [_add_effect_margins(replace(part, worker_count=missing_count), layout, missing_count)]


def _list_unnamed_test_parts(
    runs: Sequence[GateInput], named_count: int, assumptions: Assumptions
) -> list[MissingPart]:
    """Return the part of `expected_tests` that no record of `runs` names."""
    if (expected_count := assumptions.expected_tests) is None:
        return []
    for run in runs:
        if not run.result.metrics:
            raise InvalidRequestError(
                f"--expected-tests needs scores in every record of {run.name}"
            )
    if assumptions.allow_incomplete or (count := expected_count - named_count) <= 0:
        return []
    description = f"no record names {count:,} of the {expected_count:,} expected tests"
    unit_count = min(run.result.cluster_count or expected_count for run in runs)
    part = MissingPart(description, count / expected_count, unit_count)
    layouts = filter(None, (run.result.fork_layout for run in runs))
    margins = (_add_test_margins(part, item, expected_count).group_margin for item in layouts)
    return [replace(part, group_margin=sum(margins), side=None, test_count=count)]


def _build_score_part(run: GateInput, share: float | None, unit_count: int) -> MissingPart:
    assert run.result.missing_scores
    count = run.result.missing_scores.count
    description = f"{run.name} lacks {count:,} score{'' if count == 1 else 's'}"
    return MissingPart(description, share, unit_count, is_filled=True)


def _estimate_workers_per_test(result: Result) -> float:
    if not (result.naive and result.naive.standard_error and result.distinct_evidence):
        return math.inf
    return (result.distinct_evidence.standard_error / result.naive.standard_error) ** 2


def has_shared_tests(result: Result) -> bool:
    """Return False if no two workers hold one test. A result of means does not show that."""
    return not result.metrics or _estimate_workers_per_test(result) > 1 + 1e-12


def _count_tests_of_missing_workers(result: Result) -> float:
    """Return how many further tests the workers without a record are expected to hold, at least.

    By the Good-Turing estimate, workers add tests at the rate of those that only one worker holds.
    """
    private_count = _count_scored_tests(result) * max(0.0, 2 - _estimate_workers_per_test(result))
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
    sides = [
        (a, counts.only_b, comparison.omitted_by_a),
        (b, counts.only_a, comparison.omitted_by_b),
    ]
    union_count = counts.common + counts.only_a + counts.only_b
    # At least so many tests have a score on neither side.
    neither_count = max(
        _count_unscored_tests(run.result) - lacking_count + (omitted.count if omitted else 0)
        for run, lacking_count, omitted in sides
    )
    test_count = (counts.common if assumptions.allow_different_tests else union_count) + (
        0 if assumptions.allow_incomplete else neither_count
    )
    parts = _list_unnamed_test_parts([a, b], union_count + neither_count, assumptions)
    for side, (run, _, omitted) in enumerate(sides):
        result, missing = run.result, run.result.missing_scores
        unit_count = result.cluster_count or test_count
        named_count = _count_scored_tests(result) + _count_unscored_tests(result)
        weight_factor = named_count / test_count if counts.common else 1.0
        worker_parts = _list_worker_parts(run, assumptions, max(1.0, weight_factor))
        parts += [replace(part, side=side) for part in worker_parts]
        if missing and not assumptions.allow_incomplete:
            share = missing.share and min(1.0, missing.share * weight_factor)
            parts.append(_build_score_part(run, share, unit_count or _count_units(result)))
        if not omitted or assumptions.allow_different_tests:
            continue
        # The tests of missing workers are counted above, or are waived.
        if (count := omitted.count - round(_count_tests_of_missing_workers(result))) > 0:
            description = f"{run.name} lacks {count:,} of the {union_count:,} tests"
            share = max(count / test_count, 0.0 if result.metrics else omitted.share)
            part = MissingPart(description, share, unit_count, "--allow-different-tests")
            part = replace(part, side=side, test_count=count)
            parts.append(_add_test_margins(part, omitted.worker_layout, test_count))
    return parts


def build_range_error(description: str, option: str) -> RunIncompleteError:
    """Return the refusal of the `MissingPart` with these fields, for scores without a range."""
    return RunIncompleteError(
        f"{description}, and the scores have no known range; pass --score-range, or {option} if "
        "that is unrelated to the scores"
    )


def _add_shares(parts: Sequence[MissingPart], value_range: _Range | None) -> tuple[float, _Range]:
    """Return the share of all `parts`, and the range in which their values lie."""
    for part in parts:
        if part.share is None:
            raise RunIncompleteError(
                f"{part.description}, whose weight in the estimate is unknown; pass {part.option} "
                "if that is unrelated to the scores"
            )
        if value_range is None:
            raise build_range_error(part.description, part.option)
    return min(1.0, sum(part.share or 0 for part in parts)), value_range or (0.0, 0.0)


def _compute_wilson_bound(share: float, ratio: float) -> float:
    """Return the upper bound for `share`. `ratio` is z squared over the number of units."""
    root = math.sqrt(ratio * share * (1 - share) + ratio * ratio / 4)
    return (share + ratio / 2 + root) / (1 + ratio)


def _compute_share_margin(part: MissingPart, confidence: float) -> float:
    """Return the distance from the share of `part` to Wilson's upper bound for it."""
    if not (share := part.share):
        return 0.0
    z = -NormalDist().inv_cdf((1 - confidence) / 2)
    # Less than one unit is missing if, say, one test of a cluster is. That is then the unit.
    unit_count = max(part.unit_count, 1 / share)
    ratio = z * z / unit_count
    # The last term makes up Wilson's deficit against Clopper-Pearson at large shares.
    return _compute_wilson_bound(share, ratio) - share + share / unit_count


def _add_skewness(margin: float, position: float, confidence: float) -> float:
    """Return the upper margin that a normal `margin` at `position` has in a range from 0 to 1.

    It is Wilson's with a continuity correction, which is close to that of the bounded methods.
    """
    z = -NormalDist().inv_cdf((1 - confidence) / 2)
    if not (z and 0 < position < 1):
        return margin
    ratio = margin * margin / (position * (1 - position))
    corrected = min(1.0, position + ratio / (2 * z * z))
    return max(margin, _compute_wilson_bound(corrected, ratio) - position)


def _compute_margin(
    present_margin: float, distance: float, parts: Sequence[MissingPart], confidence: float
) -> float:
    """Return one margin of an estimate whose `parts` are at `distance` from the present scores.

    It has the part of the present scores, and the sampling error of each missing share or the
    effects that it would show. Without those, a run that omits its failures would pass where the
    whole run does not. All lengths are fractions of the range.
    """
    sampling = math.hypot(*(_compute_share_margin(part, confidence) for part in parts))
    workers = math.hypot(*(part.worker_margin for part in parts))
    groups = sum(part.group_margin for part in parts)
    margin = math.hypot(present_margin, distance * sampling)
    if not (workers or groups):
        return margin
    effects = max(
        math.hypot(present_margin, distance * workers), present_margin + distance * groups
    )
    # `present_margin` has its own skewness already.
    position = 1 - distance * (1 - sum(part.share or 0 for part in parts))
    total, present = (
        _add_skewness(item, position, confidence) for item in (effects, present_margin)
    )
    return max(margin, effects, present_margin + total - present)


def _build_gate_interval(
    document: Result | Comparison,
    results: Sequence[Result],
    parts: Sequence[MissingPart],
    present_mean: float,
    value_range: _Range | None,
    assumptions: Assumptions,
) -> GateInterval:
    """Cover `parts` at both ends of the range, and each filled estimate with the parts it lacks."""
    estimate = document.estimate if isinstance(document, Result) else document.difference
    is_sequential = assumptions.assume_random_order and any(
        result.state != "sealed" and result.is_incomplete for result in results
    )

    def allow_for_looks(center: float, interval: Interval | None) -> Interval:
        assert interval is not None
        if not is_sequential:
            return interval
        if widened := compute_sequential_interval(center, interval, value_range, results):
            return widened
        raise RunIncompleteError(
            "too few workers or forks have reported to allow for repeated looks; --branch-depth "
            "declares where the run forks"
        )

    assert estimate is not None
    present = allow_for_looks(estimate, document.worker_effects_interval or document.interval)
    readings = [(estimate, present_mean, present, parts)] if parts else []
    unfilled_parts = [part for part in parts if not part.is_filled]
    for item in document.filled_estimates if len(unfilled_parts) < len(parts) else ():
        interval = allow_for_looks(item.estimate, item.interval)
        readings.append((item.estimate, item.estimate, interval, unfilled_parts))
    lower, upper, confidence = present.lower, present.upper, present.confidence
    for center, mean, interval, open_parts in readings:
        share, (lowest, highest) = _add_shares(open_parts, value_range)
        if not open_parts:
            lower, upper = min(lower, interval.lower), max(upper, interval.upper)
            continue
        # In a comparison, a test with some missing attempts moves by at most their fraction of the
        # range. One without a score on a side also replaces one that has the mean difference.
        starts = [mean] if isinstance(document, Result) else [mean, 0.0]
        width = highest - lowest
        below, above = (
            width
            * _compute_margin(
                (1 - share) * abs(bound - center) / width,
                abs(end - center) / width,
                open_parts,
                confidence,
            )
            for bound, end in ((interval.lower, lowest), (interval.upper, highest))
        )
        lower = min(lower, max(lowest, mean + share * (lowest - max(starts)) - below))
        upper = max(upper, min(highest, mean + share * (highest - min(starts)) + above))
    interval = Interval(lower=lower, upper=upper, confidence=confidence)
    may_be_fraction = not value_range and all(0 <= (each.estimate or 0) <= 1 for each in results)
    return GateInterval(interval, present, parts, value_range, is_sequential, may_be_fraction)
