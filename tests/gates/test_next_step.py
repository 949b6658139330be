"""An inconclusive gate names its cheapest step, and taking that step decides."""

import math

import pytest

import forkline
from tests.cli.gate_inputs import BETTER, build_records
from tests.gates.test_missing_parts import build_single_task_records


def build_log(test_count):
    return [{"worker_id": "w", "scores": {f"t{n}": n % 4 > 0 for n in range(test_count)}}]


def test_declaration_comes_before_a_rerun():
    records = [
        item | {"trial": item["worker_id"][-1]} for item in build_single_task_records(50, 8, 10)
    ]
    arguments = {"roster": [item["worker_id"] for item in records], "at_least": 0.7}

    step = forkline.evaluate_gate(records[10:], **arguments).next_step

    assert (step.action, step.option) == ("declare", "--assume-same-overlap")
    report = forkline.evaluate_gate(records[10:], **arguments, assume_same_overlap=True)
    assert (report.decision, report.next_step) == (step.expected_decision, None)


def test_rerun_comes_before_a_larger_run():
    records = build_records(BETTER | dict.fromkeys(list(BETTER)[:150]))
    step = forkline.evaluate_gate(records, at_least=0.72).next_step
    assert (step.action, step.expected_decision) == ("rerun_missing", "pass")
    assert "--missing-score random --max-missing-share 0.15" in step.message


def test_named_number_of_tests_decides():
    for arguments, expected in ({"at_least": 0.72}, "pass"), ({"at_least": 0.78}, "fail"):
        step = forkline.evaluate_gate(build_log(200), **arguments).next_step
        assert (step.action, step.expected_decision) == ("add_tests", expected)
        decisions = [
            forkline.evaluate_gate(build_log(4 * math.ceil(count)), **arguments).decision
            for count in (50 * step.factor, 35 * step.factor)
        ]
        assert decisions == [expected, "inconclusive"]


def test_estimate_at_the_bound_has_no_factor():
    step = forkline.evaluate_gate(build_log(200), at_least=0.75).next_step
    assert (step.factor, step.expected_decision) == (None, "inconclusive")


def build_attempts(test_count):
    return [{"worker_id": "w", "scores": {f"t{n}": [n % 2] * 2 for n in range(test_count)}}]


def test_named_number_of_tests_decides_on_a_pass_rate():
    options = {"at_least": 0.45, "pass_hat_k": 2}
    step = forkline.evaluate_gate(build_attempts(100), **options).next_step
    assert (step.action, step.expected_decision) == ("add_tests", "pass")
    larger = build_attempts(2 * math.ceil(50 * step.factor))
    assert forkline.evaluate_gate(larger, **options).decision == "pass"


def test_nulls_of_a_pass_rate_come_before_a_larger_run():
    [record] = build_attempts(100)
    record["scores"]["t0"] = [0, None]
    step = forkline.evaluate_gate([record], at_least=0.45, pass_at_k=2).next_step
    assert step.action == "rerun_missing"


@pytest.mark.parametrize("score_range", [None, (0, 10)])
def test_larger_run_of_scores_without_a_range_names_that_option(score_range):
    records = [{"worker_id": "log", "scores": {f"t{n}": n % 7 for n in range(70)}}]

    step = forkline.evaluate_gate(records, at_least=2.9, score_range=score_range).next_step

    assert ("--score-range" in step.message) == (score_range is None)
