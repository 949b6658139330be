"""The open runs on which a gate does not decide, because it cannot bound what is still to come."""

import math
from statistics import NormalDist

from forkline.errors import ConflictError, RunIncompleteError
from forkline.gates.bounds import get_metric
from forkline.gates.evidence import GateEvidence
from forkline.gates.gate_schema import GateOptions
from forkline.records.record_layout import DEFAULT_METRIC
from forkline.results import Comparison

# A difference of so many standard errors contradicts --assume-random-order. A gate looks often.
_MAX_ORDER_Z_SCORE = 4.0


def check_open_run(evidence: GateEvidence, options: GateOptions, side: int) -> None:
    """Refuse an open run whose estimate may be biased by its order of arrival."""
    run, result = evidence.inputs[side], evidence.results[side]
    score = evidence.options.select_side(side).get_missing_score(get_metric(evidence))
    if options.assume_random_order and evidence.is_pending(side):
        _check_arrival_order(evidence, side, counts_nulls=not isinstance(score, str))
    has_placeholders = result.has_planned_tests or result.planned_missing_worker_count
    is_pending = evidence.lacks_metric(side) or (has_placeholders and evidence.is_pending(side))
    if is_pending and not isinstance(score, str):
        raise RunIncompleteError(
            f"{run.name} is open, and missing_score={score:g} also applies to the planned scores "
            "that may still arrive; seal it, or pass --missing-score unknown"
        )


def _check_arrival_order(evidence: GateEvidence, side: int, counts_nulls: bool) -> None:
    survey, run_id = evidence.inputs[side].survey, evidence.results[side].run_id
    if survey.has_unknown_order:
        raise ConflictError(
            f"run {run_id!r} does not store the order in which its workers reported, as after a "
            "restore or the evacuation of a node; omit --assume-random-order"
        )
    metric = get_metric(evidence)
    z_score = survey.order_z_scores.get(metric, survey.order_z_score)
    null_z_score = survey.null_order_z_scores.get(metric, 0.0) * counts_nulls
    if max(z_score, null_z_score) > _MAX_ORDER_Z_SCORE:
        raise ConflictError(
            f"in run {run_id!r}, a worker's time of arrival predicts its score, so their "
            "order is not random; omit --assume-random-order"
        )


def check_pending_records(evidence: GateEvidence, options: GateOptions) -> None:
    """Refuse a decision on an open run unless the attempts that may still arrive are counted.

    A worker counts as reported from its first record on, and its failures may be in a later one.
    """
    sides = range(len(evidence.inputs))
    open_sides = [side for side in sides if evidence.get_completeness(side).is_open]
    has_sealed_suite = len(open_sides) < len(sides) and not options.allow_different_tests
    has_test_count = has_sealed_suite or options.expected_tests or options.expected_worker_tests
    for side in open_sides:
        run, result, attempts = (
            evidence.inputs[side],
            evidence.results[side],
            evidence.get_attempts(side),
        )
        # The interval for repeated looks measures progress in workers, so it needs missing ones.
        if options.assume_random_order and evidence.is_pending(side):
            continue
        is_metric_known = evidence.options.metric or len(open_sides) < len(sides)
        if not is_metric_known and (metric := get_metric(evidence)) != DEFAULT_METRIC:
            raise RunIncompleteError(
                f"{run.name} is open and so far has only the metric {metric!r}, which a later "
                f"{DEFAULT_METRIC!r} would replace as the default; pass --metric"
            )
        if run.survey.may_lack_lower_retries:
            raise RunIncompleteError(
                f"{run.name} is open, and its values of retry are start times or do not start at "
                "0, so an earlier execution may still replace any score; seal it, or number the "
                "retries from 0"
            )
        if result.has_planned_tests and attempts.is_planned:
            continue
        if not (has_test_count or result.has_planned_tests):
            raise RunIncompleteError(
                f"{run.name} is open, and a worker that has reported may send further records; "
                "pass --expected-worker-tests, or give the run a --roster that lists tests"
            )
        if attempts.has_private_trials and attempts.max_worker_trial_count > 1:
            raise RunIncompleteError(
                f"{run.name} is open, and its workers name their own trials, so each may send any "
                "number of further ones; give the run a --roster that lists the tests of each trial"
            )


def check_reported_tests(comparison: Comparison, evidence: GateEvidence) -> None:
    """Refuse an open run whose tests so far are, by the other side's scores, no random sample."""
    counts = comparison.test_counts
    assert counts is not None
    for side, difference, own_count, other_count in (
        (0, comparison.difference, counts.only_a, counts.only_b),
        (1, -comparison.difference, counts.only_b, counts.only_a),
    ):
        run, other = evidence.inputs[side], evidence.inputs[1 - side]
        result, whole = evidence.results[side], evidence.results[1 - side]
        bounds = result.score_range
        if not (evidence.is_pending(side) and comparison.metrics and counts.common and other_count):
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
        if distance * z > _MAX_ORDER_Z_SCORE * margin * math.sqrt(other_count / counts.common):
            raise ConflictError(
                f"{other.name} scores {common_mean:.3g} on the tests that {run.name} has reported "
                f"and {whole.estimate:.3g} on all, so their order is not random; omit "
                "--assume-random-order"
            )
