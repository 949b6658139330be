"""A run that Inspect AI reports to while it evaluates has the result of the logs."""

import os
import random
import signal
import socket
import subprocess
import sys
import time

import inspect_ai
import pytest
from inspect_ai import Epochs
from inspect_ai.log import (
    EvalLog,
    ProvenanceData,
    exclude_samples,
    read_eval_log,
    recompute_metrics,
    write_eval_log,
)
from inspect_ai.model import ChatMessageUser, ContentImage, ContentText
from inspect_ai.scorer import accuracy, mean, scorer, stderr

import forkline
import forkline.live.inspect_hook
from forkline.cli import main
from forkline.importers import FileSet, ImportOptions
from forkline.live import inspect_reporter
from tests.importers.inspect_logs import ERROR, make_sample, read_score, write_log

__all__ = ["write_log"]

COMPARED_FIELDS = "estimate", "interval", "metrics", "repeated_pass_rates", "filled_estimates"
TASK_SOURCE = """
import os, random
import anyio
from inspect_ai import Task, task
from inspect_ai.dataset import Sample
from inspect_ai.scorer import Score, accuracy, scorer

@scorer(metrics=[accuracy()])
def coin():
    async def score(state, target):
        while state.sample_id > 20 and "BLOCKS" in os.environ:
            await anyio.sleep(0.1)
        return Score(value=random.choice("CI"))
    return score

@task
def coins():
    return Task([Sample(f"question {n}") for n in range(30)], solver=[], scorer=coin(), epochs=2)
"""


@pytest.fixture
def client(cluster, run_id, monkeypatch):
    monkeypatch.setenv("FORKLINE_URL", ",".join(cluster.urls))
    monkeypatch.setenv("FORKLINE_RUN", run_id)
    with forkline.Client(cluster.urls) as client:
        yield client


@scorer(metrics=[accuracy(), stderr(cluster="topic")])
def clustered():
    async def score(state, target):  # Inspect AI stores a scorer's metrics on its function.
        return await read_score(state, target)

    return score


@scorer(metrics={"*": [mean()]})
def keyed():
    async def score(state, target):
        return await read_score(state, target)

    return score


def draw_samples(values="CI", prefix="question", epoch_count=3):
    rng = random.Random(prefix)
    return [
        make_sample(rng.choices(values, k=epoch_count), f"{prefix} {n}", topic=f"topic-{n % 6}")
        for n in range(24)
    ]


def run_command(*arguments):
    with pytest.raises(SystemExit) as raised:
        main([*map(str, arguments), "--url", os.environ["FORKLINE_URL"]])
    return raised.value.code or 0


def assert_result_of_logs(result, locations, **options):
    with FileSet(locations, ImportOptions(**options), on_notice=print) as files:
        expected = forkline.pool(files.iterate_records(), **files.get_pooling_arguments())
    for name in COMPARED_FIELDS:
        assert getattr(result, name) == getattr(expected, name), name


@pytest.mark.parametrize(
    ("values", "task_options"),
    [
        ("CI", {"epochs": 3}),
        (["C", "C", "I", ERROR], {"epochs": 3, "fail_on_error": False}),
        ("CI", {"epochs": Epochs(3, "max")}),
        ("CI", {"epochs": 3, "scorer": clustered()}),
        ("CI", {"log_format": "json"}),
    ],
)
def test_run_has_the_result_of_the_log(client, run_id, write_log, values, task_options):
    log = write_log(draw_samples(values), **task_options)
    assert client.get_result(run_id).record_count > 24
    assert_result_of_logs(client.get_result(run_id), [log.location])
    assert run_command("runs", "submit", run_id, log.location, "--seal") == 0
    assert_result_of_logs(client.get_result(run_id), [log.location])
    assert run_command("check", run_id, "--at-least", 0.05) == 0
    assert run_command("compare", run_id, log.location, "--at-least", -0.9) == 0


def test_gate_refuses_a_run_that_lacks_the_clusters_of_its_task(client, run_id, write_log):
    client.create_run(run_id, score_range=(0, 1))
    log = write_log(draw_samples(), scorer=clustered(), epochs=3)
    client.seal(run_id)
    with pytest.raises(forkline.ConflictError, match="pass --cluster-by topic"):
        client.evaluate_gate(run_id, at_least=0.05)
    report = client.evaluate_gate(run_id, at_least=0.05, cluster_by="topic")
    assert_result_of_logs(report.result, [log.location])
    assert client.evaluate_gate(run_id, at_least=0.05, cluster_by="none").decision == "pass"


def test_run_without_clusters_gets_the_log(client, run_id, write_log):
    client.create_run(run_id, cluster_by="none")
    write_log(draw_samples(), scorer=clustered(), epochs=3)
    client.seal(run_id)
    assert client.evaluate_gate(run_id, at_least=0.05).decision == "pass"


def test_each_attempt_counts_once_in_the_health_of_tests(client, run_id, write_log):
    write_log(draw_samples(["C", "I", ERROR]), epochs=3, fail_on_error=False)
    client.seal(run_id)
    assert {test.attempt_count for test in client.summarize_tests([run_id]).tests} == {3}


def test_every_key_of_a_score_is_reported(client, run_id, write_log):
    values = [{"correct": correct, "polite": polite} for correct in (0, 1) for polite in (0, 1)]
    log = write_log(draw_samples(values), scorer=keyed(), epochs=3)
    result = client.get_result(run_id, metric="polite")
    assert_result_of_logs(result, [log.location], metric="polite")


def test_shards_report_to_one_run(client, run_id, write_log):
    logs = [
        write_log(draw_samples(), epochs=3, eval_options={"limit": limit})
        for limit in [(0, 10), (10, 24)]
    ]
    assert_result_of_logs(client.seal(run_id), [log.location for log in logs])


def test_gate_refuses_shards_that_number_different_samples_alike(client, run_id, write_log):
    for prefix in "ab":
        write_log(draw_samples(prefix=prefix))
    client.seal(run_id)
    with pytest.raises(forkline.ConflictError, match="different content"):
        client.evaluate_gate(run_id, at_least=0.05)


def test_second_model_is_not_reported(client, run_id, write_log):
    log = write_log(draw_samples())
    write_log(draw_samples("C"), model="mockllm/other")
    assert_result_of_logs(client.seal(run_id), [log.location])


def test_run_with_auto_seal_is_not_sealed_by_a_plan(client, run_id, write_log):
    client.create_run(run_id, expected_workers=1, auto_seal=True)
    log = write_log(draw_samples(), epochs=3)
    assert client.get_result(run_id).record_count == 0
    assert run_command("runs", "submit", run_id, log.location, "--seal") == 0
    assert_result_of_logs(client.get_result(run_id), [log.location])


def test_gate_refuses_the_run_of_a_failed_task(client, run_id, write_log):
    samples = [*draw_samples("C"), make_sample([ERROR], "last")]
    assert write_log(samples, eval_options={"max_samples": 1}).status == "error"
    assert client.seal(run_id).missing_scores.count == 1
    with pytest.raises(forkline.RunIncompleteError, match="lacks the logs of task"):
        client.evaluate_gate(run_id, at_least=0.05)


def test_gate_refuses_a_task_that_fails_before_its_keys_are_known(client, run_id, write_log):
    write_log(draw_samples([{"correct": 1}]), scorer=keyed())
    samples = [make_sample([ERROR], "first")]
    assert write_log(samples, scorer=keyed(), name="other").status == "error"
    client.seal(run_id)
    with pytest.raises(forkline.RunIncompleteError, match="lacks the logs of other"):
        client.evaluate_gate(run_id, at_least=0.05)


def test_outage_does_not_fail_the_evaluation(client, run_id, write_log, monkeypatch):
    monkeypatch.setattr(inspect_reporter, "REQUEST_TIMEOUT_SECONDS", 0.3)
    with socket.create_server(("127.0.0.1", 0)) as silent, monkeypatch.context() as patch:
        patch.setenv("FORKLINE_URL", f"http://127.0.0.1:{silent.getsockname()[1]}")
        log = write_log(draw_samples(), epochs=3)
    assert log.status == "success"
    assert run_command("runs", "submit", run_id, log.location, "--create", "--seal") == 0
    assert_result_of_logs(client.get_result(run_id), [log.location])


def test_retry_of_a_killed_process_completes_the_run(
    client, run_id, write_log, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "coins.py").write_text(TASK_SOURCE)
    client.create_run(run_id)
    command = "eval coins.py --model mockllm/model --display none --max-samples 60 --log-buffer 25"
    process = subprocess.Popen(
        [sys.executable, "-m", "inspect_ai", *command.split()], env=os.environ | {"BLOCKS": "1"}
    )
    deadline = time.monotonic() + 120
    try:
        while not (missing := client.get_result(run_id).missing_scores) or missing.count > 20:
            assert process.poll() is None
            assert time.monotonic() < deadline
            time.sleep(0.1)
    finally:
        process.send_signal(signal.SIGKILL)
        process.wait()
    assert missing.test_count == 10
    [log] = inspect_ai.eval_retry(str(next(tmp_path.glob("logs/*.eval"))), display="none")
    assert_result_of_logs(client.seal(run_id), [log.location])
    assert client.evaluate_gate(run_id, at_least=0.05).decision == "pass"


def test_sample_id_above_the_limit_is_reported(client, run_id, write_log):
    log = write_log([make_sample(["C"], f"q{n}", f"{n}" + "x" * 1100) for n in range(3)])
    assert_result_of_logs(client.seal(run_id), [log.location])


@pytest.mark.parametrize("is_first", [False, True])
def test_gate_refuses_a_failed_task_that_has_planned_no_sample(
    client, run_id, write_log, monkeypatch, is_first
):
    def start_unplanned_task():
        header = EvalLog(eval=log.eval.model_copy(deep=True))
        header.eval.task = header.eval.task_id = header.eval.eval_id = "paged"
        header.eval.dataset.sample_ids = []
        reporter.start_task(header)

    with monkeypatch.context() as patch:
        patch.delenv("FORKLINE_RUN")
        log = write_log(draw_samples("C"))
    reporter = inspect_reporter.InspectReporter(os.environ["FORKLINE_URL"], run_id)
    if is_first:
        start_unplanned_task()
    reporter.start_task(EvalLog(eval=log.eval, plan=log.plan))
    reporter.add_log(log.eval.eval_id, log.location)
    if not is_first:
        start_unplanned_task()
    assert reporter.wait_until_sent()
    client.seal(run_id)
    with pytest.raises(forkline.RunIncompleteError, match="lacks the logs of paged"):
        client.evaluate_gate(run_id, at_least=0.05)


@pytest.mark.parametrize("has_ended_sample", [False, True])
def test_gate_refuses_a_process_whose_only_task_plans_nothing_and_fails(
    client, run_id, write_log, monkeypatch, has_ended_sample
):
    write_log(draw_samples("C"))
    with monkeypatch.context() as patch:
        patch.delenv("FORKLINE_RUN")
        log = write_log([make_sample([ERROR], "first")], name="paged")
    header = EvalLog(eval=log.eval.model_copy(deep=True), plan=log.plan)
    header.eval.dataset.sample_ids = []
    reporter = inspect_reporter.InspectReporter(os.environ["FORKLINE_URL"], run_id)
    reporter.start_task(header)
    if has_ended_sample:
        reporter.add_sample(log.eval.eval_id, log.samples[0])
    reporter.fail_task(log.eval.eval_id)
    assert reporter.wait_until_sent()
    client.seal(run_id)
    with pytest.raises(forkline.RunIncompleteError, match="lacks the logs of paged"):
        client.evaluate_gate(run_id, at_least=0.05)


def test_gate_refuses_a_retry_that_has_not_finished(client, run_id, write_log):
    log = write_log(draw_samples("C"))
    header = EvalLog(eval=log.eval.model_copy(deep=True), plan=log.plan)
    header.eval.created = "2100-01-01T00:00:00+00:00"
    reporter = inspect_reporter.InspectReporter(os.environ["FORKLINE_URL"], run_id)
    reporter.start_task(header)
    assert reporter.wait_until_sent()
    client.seal(run_id)
    with pytest.raises(forkline.RunIncompleteError, match="lacks the logs of task"):
        client.evaluate_gate(run_id, at_least=0.05)


@pytest.mark.parametrize("log_images", [False, True])
@pytest.mark.parametrize("log_format", ["eval", "json"])
def test_streamed_samples_have_the_content_of_their_log(
    client, run_id, write_log, log_format, log_images
):
    """A log stores long texts and images as attachments, or omits the images."""
    image = ContentImage(image="data:image/png;base64," + "iVBORw0K" * 40)
    texts = [f"{'long é ' * 300}{index}" for index in range(4)]
    inputs = [[ChatMessageUser(content=[ContentText(text=x), image])] for x in texts[:2]]
    samples = [make_sample(["C"], item) for item in (*inputs, *texts[2:], "lone \ud800")]
    log = write_log(samples, log_format, eval_options={"log_images": log_images})
    client.seal(run_id)
    assert client.evaluate_gate(run_id, at_least=0.05).decision == "pass"
    assert run_command("compare", run_id, log.location, "--at-least", -0.99) == 0


def test_log_is_not_submitted_again_under_a_worker_id(client, run_id, write_log, capsys):
    log = write_log(draw_samples())
    assert run_command("runs", "submit", run_id, log.location, "--worker-id", "w0") == 4
    assert "would count twice" in capsys.readouterr().err


def test_gate_refuses_streamed_scores_that_the_log_excludes(client, run_id, write_log, monkeypatch):
    with monkeypatch.context() as patch:  # The process ends before it has sent its log.
        patch.setattr(inspect_reporter.InspectReporter, "add_log", lambda *_: None)
        log = write_log(draw_samples("C"))
    exclude_samples(log, [3], ProvenanceData(author="operator", reason="leaked"))
    recompute_metrics(log)
    write_eval_log(log)
    assert run_command("runs", "submit", run_id, log.location, "--seal") == 0
    with pytest.raises(forkline.RunIncompleteError, match="that its log lacks"):
        client.evaluate_gate(run_id, at_least=0.05)


def test_declared_random_errors_are_replaced_by_their_retry(client, run_id, write_log):
    log = write_log([*draw_samples("C"), make_sample([ERROR], "last")], fail_on_error=False)
    log = read_eval_log(log.location)
    [failed] = [sample for sample in log.samples if sample.error]
    failed.error, failed.scores = None, log.samples[0].scores
    log.eval.created, log.reductions = "2100-01-01T00:00:00+00:00", None
    write_eval_log(log)
    assert run_command("runs", "submit", run_id, log.location, "--seal") == 0
    with pytest.raises(forkline.ConflictError, match="--missing-score random"):
        client.evaluate_gate(run_id, at_least=0.05)
    report = client.evaluate_gate(run_id, at_least=0.05, missing_score="random")
    assert report.result.interval == forkline.pool(forkline.read_records(log.location)).interval


def test_tasks_of_one_process_keep_a_field_that_repeats_across_them(client, run_id, write_log):
    passages = [*range(30), 0]
    logs = [
        write_log(
            [make_sample([int(x < 20)], f"{name} {n}", passage=x) for n, x in enumerate(passages)],
            name=name,
        )
        for name in "abc"
    ]
    client.seal(run_id)
    report = client.evaluate_gate(run_id, at_least=0.05)
    assert report.result.undeclared_cluster_tag == "passage"
    assert_result_of_logs(report.result, [log.location for log in logs])


@scorer(metrics=[accuracy()])
def renamed():
    async def score(state, target):
        return await read_score(state, target)

    return score


def test_tasks_of_one_process_pool_their_differently_named_scorers(client, run_id, write_log):
    logs = [
        write_log(draw_samples(), name="a", epochs=3),
        write_log(draw_samples(prefix="other"), name="b", epochs=3, scorer=renamed()),
    ]
    locations = [log.location for log in logs]
    client.seal(run_id)
    assert_result_of_logs(
        client.evaluate_gate(run_id, at_least=0.05, metric="score").result, locations
    )
    assert (
        run_command(
            "compare", run_id, os.path.dirname(locations[0]), "--metric=score", "--at-least", -0.9
        )
        == 0
    )


def test_gate_can_declare_that_names_identify_randomized_samples(
    client, run_id, write_log, monkeypatch
):
    logs = []
    for run in run_id, f"{run_id}-2":
        monkeypatch.setenv("FORKLINE_RUN", run)
        logs.append(write_log(draw_samples(prefix=run)))
        client.seal(run)
    for baseline in f"{run_id}-2", logs[1].location:
        arguments = "compare", run_id, baseline, "--at-least", -0.9
        assert run_command(*arguments) == 4
        assert run_command(*arguments, "--test-id=name") == 0


def test_field_with_a_value_for_each_test_adds_no_slices(client, run_id, write_log):
    write_log([make_sample([n % 2], f"q{n}", number=n, topic=n % 3) for n in range(30)])
    client.seal(run_id)
    tags = {item.tag for item in client.get_explanation(run_id).slices}
    assert tags == {"task", "topic"}
