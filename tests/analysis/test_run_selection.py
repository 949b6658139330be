"""The order of checkpoints."""

import pytest

from forkline.analysis.gate_queries import AnalyzedRun
from forkline.analysis.run_selection import sort_by_step
from forkline.errors import InvalidRequestError


def sort_steps(steps):
    return sort_by_step([AnalyzedRun(f"run-{step}", step) for step in steps], "step")


@pytest.mark.parametrize(
    "steps",
    [
        ["-1", "0.5", "900", "1e3", "2,000", "10_000", "20\xa0000", "1.5M"],
        ["step-900", "Step-1000", "step-1.5k", "step-0010000"],
        ["epoch-0.25", "epoch-0.5", "epoch-1", "epoch-10"],
        ["0.5", "1", "1.125"],
        ["v1.9", "v1.10", "v2.0"],
        ["0.9.3", "0.10.1"],
        ["e1_s900", "e1_s1000", "e2_s5"],
        ["2026-12-31", "2027-01-02", "2027-01-10"],
    ],
)
def test_steps_are_ordered_by_their_numbers(steps):
    assert [run.step for run in sort_steps(steps[::-1])] == steps


@pytest.mark.parametrize(
    "steps",
    [
        ["final", "step-100"],
        ["3fa9c", "b01d7"],
        ["01/02/2027", "02/01/2027"],
        ["900", "1.000"],
        ["1.9", "1.10"],
        [None],
    ],
)
def test_steps_without_a_certain_order_are_refused(steps):
    with pytest.raises(InvalidRequestError, match="--order-by"):
        sort_steps(steps)


def test_run_without_a_step_is_last_and_has_an_error():
    *_, last = sort_steps([None, "2", "1"])
    assert str(last.error) == "run 'run-None' has no label 'step'"


@pytest.mark.parametrize("steps", [["0.25", "0.5", "1.0"], ["0.25", "0.50", "1.00"]])
def test_decimals_are_not_taken_for_versions(steps):
    assert [run.step for run in sort_steps(steps[::-1])] == steps
