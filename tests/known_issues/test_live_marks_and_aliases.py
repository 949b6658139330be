"""The marks of an eval set and the alias `score` depend on the order of a run's inputs."""

import shutil
from pathlib import Path

import inspect_ai
from inspect_ai.log import read_eval_log

from forkline.cli.commands import submit_command
from forkline.importers.model.run_labels import MODEL_LABEL
from forkline.live.inspect_reporter import InspectReporter
from tests.importers.inspect_logs import fail_on_request, make_sample, scripted, write_eval_set
from tests.known_issues.commands import PASSED, REFUSED
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.live.test_live_runs import extend_report_timeout, report_live
from tests.live.test_separate_processes import renamed

__all__ = ["extend_report_timeout", "report_live"]

SAMPLES = [make_sample([int(n > 1)], f"question {n}", f"q{n}") for n in range(20)]


def write_shard(write_log, samples, **eval_options):
    """Return the path of a log with two scorers."""
    options = {"scorer": [scripted(), renamed()], "headline_metric": "scripted"}
    return write_log(samples, eval_options=eval_options, **options).location


def report_log(reporter, path, eval_set_directory):
    """Report the start of the task of `path`, and then that log."""
    header = read_eval_log(str(path), header_only=True)
    reporter.start_task(header, eval_set_directory)
    reporter.add_log(header.eval.eval_id, str(path))
    assert reporter.wait_until_sent()


@xfail_with_trigger("only the first task of an eval set's first model marks the other tasks")
def test_retried_task_of_a_second_model_needs_the_other_tasks(
    write_log, try_on_cluster, client, run_id, has_trigger
):
    tasks = [
        inspect_ai.Task(SAMPLES, name=name, solver=fail_on_request(), scorer=scripted())
        for name in ("easy", "hard")
    ]
    models = ["mockllm/model", "mockllm/other"]
    _, logs = inspect_ai.eval_set(tasks, "suite", model=models, log_realtime=False, display="none")
    model = models[has_trigger]
    [location] = (x.location for x in logs if (x.eval.task, x.eval.model) == ("easy", model))
    client.create_run(run_id, labels={MODEL_LABEL: model})
    path = shutil.copy(location.removeprefix("file://"), "retried.eval")
    report_log(InspectReporter(client.urls[0], run_id), path, "suite")
    client.seal(run_id)
    result = try_on_cluster("check", run_id, "--at-least=0.1")
    assert result.exit_code in (PASSED, REFUSED), result
    assert_correct(result.exit_code == REFUSED, result)


@xfail_with_trigger("a task that has not started is identified by its index in the eval set")
def test_eval_set_that_gains_a_task_after_its_first_start_is_complete(
    write_log, try_on_cluster, client, run_id, has_trigger
):
    easy_path, hard_path = write_eval_set("suite", ["easy", "hard"])
    for path in hard_path, Path("suite/logs.json"):
        path.unlink()
    killed_reporter = InspectReporter(client.urls[0], run_id)
    killed_reporter.start_task(read_eval_log(str(easy_path), header_only=True), "suite")
    assert killed_reporter.wait_until_sent()
    names = ["easy", "medium", "hard"] if has_trigger else ["easy", "hard", "medium"]
    reporter = InspectReporter(client.urls[0], run_id)
    for path in write_eval_set("suite", names):
        report_log(reporter, path, "suite")
    client.seal(run_id)
    result = try_on_cluster("check", run_id, "--at-least=0.1")
    assert_correct(result.exit_code == PASSED, result.stderr)


@xfail_with_trigger("a submission gets the alias once another worker has it for the same tests")
def test_repeated_submission_does_not_gain_an_alias(
    write_log, report_live, try_on_cluster, client, run_id, monkeypatch, has_trigger
):
    client.create_run(run_id, repeats="planned")
    with report_live():
        write_shard(write_log, SAMPLES[:10])
    first, second = (write_shard(write_log, SAMPLES[10:], seed=seed) for seed in (1, 2))
    submit = "runs", "submit", run_id, first, "--json"
    record_ids = try_on_cluster(*submit).parse_json()["record_ids"]
    with monkeypatch.context() as patch:
        if has_trigger:  # as with a submit token, which cannot read the run
            patch.setattr(submit_command, "_find_target_run", lambda *_: None)
        result = try_on_cluster("runs", "submit", run_id, second, "--test-id=name")
    assert result.exit_code == PASSED, result
    repeated_ids = try_on_cluster(*submit).parse_json()["record_ids"]
    assert_correct(repeated_ids == record_ids, repeated_ids)


@xfail_with_trigger("all logs of a submission lose the alias if one was reported live")
def test_submission_beside_a_live_log_keeps_its_record_ids(
    write_log, report_live, try_on_cluster, client, run_id, has_trigger
):
    client.create_run(run_id)
    submit = "runs", "submit", run_id, "--json", write_shard(write_log, SAMPLES[:10])
    record_ids = try_on_cluster(*submit).parse_json()["record_ids"]
    with report_live():
        live_path = write_shard(write_log, SAMPLES[10:])
    repeated_ids = try_on_cluster(*submit, *[live_path] * has_trigger).parse_json()["record_ids"]
    assert_correct(set(record_ids) <= set(repeated_ids), repeated_ids)
