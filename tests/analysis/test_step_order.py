"""The order of checkpoints."""

import random

import pytest

from forkline.analysis.gate_queries import AnalyzedRun
from forkline.analysis.step_order import sort_by_step
from forkline.errors import InvalidRequestError
from tests.analysis.run_sets import format_step


def sort_steps(steps):
    return sort_by_step([AnalyzedRun(f"run-{step}", step) for step in steps], "step")


@pytest.mark.parametrize(
    "steps",
    [
        ["-1", "0.5", "900", "1e3", "2,000", "10_000", "20\xa0000", "1.5M"],
        ["step-900", "Step-1000", "step-1.5k", "step-0010000"],
        ["epoch-0.25", "epoch-0.50", "epoch-1", "epoch-10"],
        ["step-2e3", "step-2.5E3", "step-9000", "step-1e+04"],
        ["9007199254740992", "9007199254740993"],
        ["2027-01-01T10:00:00+02:00", "2027-01-01T09:00:00+00:00"],
        ["0.5", "1", "1.125"],
        ["v1.9", "v1.10", "v2.0"],
        ["0.9.3", "0.10.1"],
        ["s1e1", "s1e2", "s1e10"],
        ["s1_e9", "s1_e10", "s2_e1"],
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
        ["1.1", "1.10"],
        ["s1e9", "s1e10", "s2e1"],
        ["stage1e2", "stage10e1"],
        ["model-1.9-1.5b", "model-1.11-1.5b"],
        ["1.8", "1.9", "1.11"],
        ["model-0.25", "model-0.5"],
        [None],
    ],
)
def test_steps_without_a_certain_order_are_refused(steps):
    with pytest.raises(InvalidRequestError, match="--order-by"):
        sort_steps(steps)


def test_run_without_a_step_is_last_and_has_an_error():
    *_, last = sort_steps([None, "2", "1"])
    assert str(last.error) == "run 'run-None' has no label 'step'"


@pytest.mark.parametrize(
    "steps", [["0.05", "0.1", "0.15"], ["1.25k", "1.5k"], ["0.25", "0.50", "1.00"]]
)
def test_decimals_are_not_taken_for_versions(steps):
    assert [run.step for run in sort_steps(steps[::-1])] == steps


def test_any_spellings_sort_by_their_numbers_and_no_order_of_versions_is_guessed():
    for rng in map(random.Random, range(500)):
        prefix = rng.choice(["", "step-", "ckpt_", "global_step"])
        steps = [prefix + format_step(x, rng) for x in sorted(rng.sample(range(1, 300), 5))]
        assert [run.step for run in sort_steps(rng.sample(steps, 5))] == steps

        versions = sorted({(rng.randrange(3), rng.randrange(13)) for _ in range(3)})
        steps = [f"{major}.{minor}" for major, minor in versions]
        shuffled = rng.sample(steps, len(steps))
        assert [run.step[1:] for run in sort_steps(f"v{x}" for x in shuffled)] == steps
        if sorted(set(map(float, steps))) == list(map(float, steps)):
            assert [run.step for run in sort_steps(shuffled)] == steps
        else:
            with pytest.raises(InvalidRequestError, match="versions with a v"):
                sort_steps(shuffled)


@pytest.mark.parametrize(
    "prefix", ["abc123e", "run-ab12f32e", "run-fe5c0e3dfa4249c6bb9ce818776e322e"]
)
def test_last_letter_of_a_hash_starts_no_exponent(prefix):
    steps = [f"{prefix}-{number}" for number in (0, 1, 2, 10)]
    runs = [AnalyzedRun(step, step) for step in reversed(steps)]
    assert [run.step for run in sort_by_step(runs, "step")] == steps


@pytest.mark.parametrize(
    "steps", [["e1b500", "e1b1000", "e2b500", "e2b1000"], ["e9b500", "e10b500", "e11b500"]]
)
def test_epochs_and_batches_of_any_length_have_one_pattern(steps):
    runs = [AnalyzedRun(step, step) for step in reversed(steps)]
    assert [run.step for run in sort_by_step(runs, "step")] == steps
