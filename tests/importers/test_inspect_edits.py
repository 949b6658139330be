"""Inspect AI logs with a field named like a tag, an excluded epoch or a rescored copy."""

import inspect_ai
import pytest
from inspect_ai.log import ProvenanceData, exclude_samples, recompute_metrics, write_eval_log
from inspect_ai.scorer import Score, accuracy, scorer

from tests.importers.inspect_logs import make_sample, make_samples
from tests.known_issues.commands import PASSED, REFUSED, try_command

__all__ = ["try_command"]


@pytest.mark.parametrize("has_trigger", [False, True])
def test_metadata_field_named_task_keeps_the_strata_of_tasks(write_log, try_command, has_trigger):
    field = "task" if has_trigger else "kind"
    passes = [make_sample([1], f"easy {n}", **{field: f"kind-{n % 3}"}) for n in range(12)]
    write_log(passes, name="easy")
    write_log(make_samples(*[[0]] * 12), name="hard")
    estimate = try_command("pool", "logs/", "--stratify-by=task", "--json").parse_json()["estimate"]
    assert estimate == pytest.approx(0.5), estimate


@pytest.mark.parametrize("has_trigger", [False, True])
def test_excluded_epoch_leaves_the_other_samples_whole(write_log, try_command, has_trigger):
    log = write_log(make_samples(*[[1, 0]] * 10), epochs=2)
    exclude_samples(
        log, [(3, 2) if has_trigger else 3], ProvenanceData(author="operator", reason="outage")
    )
    recompute_metrics(log)
    write_eval_log(log)
    expected = log.results.scores[0].metrics["accuracy"].value
    outcome = try_command("pool", log.location, "--json")
    estimate = outcome.parse_json()["estimate"]
    assert estimate == pytest.approx(expected), (estimate, expected)
    if has_trigger:
        assert outcome.parse_json()["missing_scores"]["count"] == 1
    planned = try_command("pool", log.location, "--repeats=planned", "--json").parse_json()
    assert (planned["estimate"], planned.get("missing_scores")) == (pytest.approx(expected), None)


@scorer(metrics=[accuracy()])
def constant(value):
    async def score(state, target):
        return Score(value=value)

    return score


@pytest.mark.parametrize(("value", "expected_code"), [(0, REFUSED), (1, PASSED)])
def test_copy_with_another_scorer_is_not_averaged(write_log, try_command, value, expected_code):
    log = write_log(make_samples(*[[1]] * 10))
    rescored = inspect_ai.score(log, constant(value), action="overwrite", display="none")
    write_eval_log(rescored, log.location.replace(".eval", "-scored.eval"))
    outcome = try_command("check", "logs/", "--metric=score", "--at-least=0")
    assert outcome.exit_code == expected_code, outcome
