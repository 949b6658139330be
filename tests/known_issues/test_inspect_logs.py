"""Inspect AI logs that are compared across graders, or read with other tags or epochs."""

import pytest
from inspect_ai.log import ProvenanceData, exclude_samples, recompute_metrics, write_eval_log
from inspect_ai.model import ModelOutput, get_model
from inspect_ai.scorer import model_graded_qa

from tests.importers.inspect_logs import make_sample, make_samples
from tests.known_issues.commands import PASSED, REFUSED
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger


def build_grading_model(name):
    output = ModelOutput.from_content(name, "GRADE: C")
    return get_model(f"mockllm/{name}", custom_outputs=lambda *_: output)


@xfail_with_trigger("no grader is recorded if the evaluated model grades itself")
def test_logs_of_models_that_grade_themselves_are_not_compared(write_log, try_command, has_trigger):
    logs = [
        write_log(
            make_samples(*[[1]] * 10),
            model=build_grading_model(name),
            scorer=model_graded_qa(),
            eval_options={}
            if has_trigger
            else {"model_roles": {"grader": build_grading_model("g")}},
        )
        for name in "ab"
    ]
    outcome = try_command("compare", *(log.location for log in logs), "--at-least=-0.9")
    assert_correct(outcome.exit_code == (REFUSED if has_trigger else PASSED), outcome)


@pytest.mark.parametrize("has_trigger", [False, True])
def test_metadata_field_named_task_keeps_the_strata_of_tasks(write_log, try_command, has_trigger):
    field = "task" if has_trigger else "kind"
    passes = [make_sample([1], f"easy {n}", **{field: f"kind-{n % 3}"}) for n in range(12)]
    write_log(passes, name="easy")
    write_log(make_samples(*[[0]] * 12), name="hard")
    estimate = try_command("pool", "logs/", "--stratify-by=task", "--json").parse_json()["estimate"]
    assert_correct(estimate == pytest.approx(0.5), estimate)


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
    assert_correct(estimate == pytest.approx(expected), (estimate, expected))
