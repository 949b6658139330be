"""Processes that know nothing of each other give a run the result of all their logs."""

import asyncio
import os
import re
import shutil

import pytest
from inspect_ai.hooks import EvalSetStart, TaskStart
from inspect_ai.log import read_eval_log
from inspect_ai.scorer import accuracy, scorer, stderr

import forkline
from forkline.live import inspect_hook, inspect_reporter
from forkline.live.inspect_reporter import InspectReporter
from forkline.live.metric_aliases import encode_metric_aliases
from forkline.live.report_markers import write_report_marker
from forkline.tokens import create_token
from tests.client.conftest import refusing_url
from tests.importers.inspect_logs import (
    make_sample,
    make_samples,
    read_score,
    scripted,
    write_eval_set,
    write_log,
)
from tests.known_issues.commands import INVALID, PASSED, REFUSED, try_command, try_on_cluster
from tests.live.test_live_runs import SECRET, extend_report_timeout, report_live

__all__ = [
    "extend_report_timeout",
    "refusing_url",
    "report_live",
    "try_command",
    "try_on_cluster",
    "write_log",
]


@scorer(metrics=[accuracy()])
def renamed():
    async def score(state, target):
        return await read_score(state, target)

    return score


@pytest.fixture
def report_task(write_log, report_live, run_id, monkeypatch):
    """A function that reports a task of two epochs with a new reporter, as a process has."""

    def report(name, task_scorer, **task_options):
        reporter = InspectReporter(os.environ["FORKLINE_URL"], run_id)
        monkeypatch.setattr(inspect_hook.ForklineHooks, "_get_reporter", lambda _: reporter)
        samples = [make_sample([1, int(n > 0)], f"{name} {n}") for n in range(10)]
        with report_live():
            write_log(samples, name=name, scorer=task_scorer, epochs=2, **task_options)

    return report


def test_differently_named_scorers_are_gated_like_their_logs(
    report_task, try_on_cluster, client, run_id
):
    for name, task_scorer in ("a", scripted()), ("b", renamed()), ("c", scripted()):
        report_task(name, task_scorer)
    assert encode_metric_aliases(client, run_id) == []
    assert client.seal(run_id).estimate == pytest.approx(0.95)
    options = "--metric=score", "--branch-depth=0", "--at-least=0.7", "--json"
    logs, live = (try_on_cluster("check", name, *options) for name in ("logs/", run_id))
    assert (logs.exit_code, live.exit_code) == (PASSED, PASSED), live
    assert live.parse_json()["gate_interval"] == logs.parse_json()["gate_interval"]


def test_two_scorers_of_one_task_are_refused_like_their_logs(
    report_task, try_on_cluster, client, run_id
):
    for task_scorer in scripted(), renamed():
        report_task("a", task_scorer)
    client.seal(run_id)
    for name in "logs/", run_id:
        assert try_on_cluster("check", name, "--at-least=0.5").exit_code in (INVALID, REFUSED)


@pytest.mark.parametrize("has_two_scorers", [False, True])
def test_equal_scorers_and_tasks_with_several_get_no_alias(
    report_task, client, run_id, has_two_scorers
):
    report_task("a", [scripted(), renamed()] if has_two_scorers else scripted())
    report_task("b", scripted())
    assert "score" not in client.seal(run_id).metrics


@pytest.mark.parametrize("has_two_scorers", [False, True])
def test_live_run_with_the_metric_score_is_gated(
    report_task, try_on_cluster, client, run_id, has_two_scorers
):
    client.create_run(run_id, metric="score")
    report_task("a", [*[renamed()] * has_two_scorers, scripted()], headline_metric="scripted")
    report_task("b", renamed())
    result = client.seal(run_id)
    assert (result.estimate, result.design.test_count) == (pytest.approx(0.95), 20)
    outcome = try_on_cluster("check", run_id, "--branch-depth=0", "--at-least=0.7")
    assert outcome.exit_code == PASSED, outcome


def test_unreported_shard_with_two_scorers_joins_its_live_run(
    write_log, report_live, try_on_cluster, client, run_id
):
    samples = [make_sample([int(n > 1)], f"question {n}", f"q{n}") for n in range(20)]
    task_options = {"scorer": [scripted(), renamed()], "headline_metric": "scripted"}
    with report_live():
        write_log(samples[:10], **task_options)
    write_log(samples[10:], **task_options)
    for _ in range(2):
        outcome = try_on_cluster("runs", "submit", run_id, "logs/", "--create")
        assert outcome.exit_code == PASSED, outcome
    assert "score" not in client.seal(run_id).metrics
    options = "--metric=scripted", "--branch-depth=0", "--at-least=0.5", "--json"
    logs, live = (try_on_cluster("check", name, *options) for name in ("logs/", run_id))
    assert live.parse_json()["gate_interval"] == logs.parse_json()["gate_interval"]


def test_unreported_task_with_another_scorer_joins_its_live_run(
    write_log, report_task, try_on_cluster, client, run_id
):
    report_task("a", scripted())
    samples = [make_sample([0, 1], f"b {n}") for n in range(10)]
    write_log(samples, name="b", scorer=renamed(), epochs=2)
    outcome = try_on_cluster("runs", "submit", run_id, "logs/", "--create")
    assert outcome.exit_code == PASSED, outcome
    assert client.seal(run_id).metrics["score"].estimate == pytest.approx(0.725)
    options = "--metric=score", "--branch-depth=0", "--at-least=0.5", "--json"
    logs, live = (try_on_cluster("check", name, *options) for name in ("logs/", run_id))
    assert live.parse_json()["gate_interval"] == logs.parse_json()["gate_interval"]


def test_invalid_url_is_reported_on_standard_error(write_log, monkeypatch, capsys):
    monkeypatch.setenv("FORKLINE_URL", "htp://127.0.0.1")
    monkeypatch.setenv("FORKLINE_RUN", "run")
    write_log(make_samples([1]))
    assert "WARNING: Forkline has stored no scores" in capsys.readouterr().err


@pytest.mark.parametrize(
    ("names", "expected_code"),
    [(["easy"], REFUSED), (["easy", "hard"], PASSED), (["other"], PASSED)],
)
def test_logs_at_a_url_need_the_other_tasks_of_their_eval_set(
    write_log, try_on_cluster, client, run_id, tmp_path, names, expected_code
):
    paths = dict(zip(["easy", "hard"], write_eval_set("logs", ["easy", "hard"]), strict=True))
    paths["other"] = write_log(make_samples([1], [1])).location
    for name in names:
        path = tmp_path / paths[name]
        header = read_eval_log(str(path), header_only=True)
        reporter = InspectReporter(client.urls[0], run_id)
        reporter.start_task(header)
        reporter.add_log(header.eval.eval_id, f"file://{path}")
        assert reporter.wait_until_sent()
    client.seal(run_id)
    outcome = try_on_cluster("check", run_id, "--at-least=0")
    assert outcome.exit_code == expected_code, outcome
    assert ("lacks the logs of hard" in outcome.stderr) == (expected_code == REFUSED)


@pytest.mark.parametrize("is_directory", [False, True])
def test_logs_of_a_live_run_count_once_with_a_submit_token(
    write_log, try_command, start_cluster, monkeypatch, is_directory
):
    urls = start_cluster(1, secret=SECRET).urls
    with forkline.Client(urls, token=create_token(SECRET, "operate")) as operator:
        operator.create_run("run")
        operator.create_run("run-2")
        monkeypatch.setenv("FORKLINE_URL", urls[0])
        monkeypatch.setenv("FORKLINE_RUN", "run")
        monkeypatch.setenv("FORKLINE_TOKEN", create_token(SECRET, "submit", "run"))
        log = write_log(make_samples(*[[1]] * 10))
        monkeypatch.delenv("FORKLINE_RUN")
        path = "logs/" if is_directory else log.location
        assert try_command("runs", "submit", "run", path).exit_code == PASSED
        assert operator.seal("run").design.test_count == 10
        assert operator.evaluate_gate("run", at_least=0.5).decision == "pass"
        # Another run still gets the default IDs.
        monkeypatch.setenv("FORKLINE_TOKEN", create_token(SECRET, "submit", "run-2"))
        assert try_command("runs", "submit", "run-2", path).exit_code == PASSED
        [record] = operator.export_records("run-2")
    assert not any(test_id.startswith(log.eval.task) for test_id in record.scores)


@pytest.mark.parametrize(("edition", "expected_code"), [("new", PASSED), ("old", REFUSED)])
def test_run_that_is_completed_after_an_outage_keeps_its_questions(
    write_log, try_on_cluster, run_id, refusing_url, monkeypatch, capsys, edition, expected_code
):
    with monkeypatch.context() as patch:
        patch.setattr(inspect_reporter, "REQUEST_TIMEOUT_SECONDS", 0.1)
        patch.setenv("FORKLINE_URL", refusing_url)
        patch.setenv("FORKLINE_RUN", run_id)
        log = write_log([make_sample([1], f"new {n}") for n in range(10)])
    [command] = re.findall("`forkline (runs submit.*?)`", capsys.readouterr().err)
    arguments = command.replace("LOG_DIRECTORY", log.location).split()
    assert try_on_cluster(*arguments, "--seal").exit_code == PASSED
    log = write_log([make_sample([0], f"{edition} {n}") for n in range(10)])
    options = log.location, "--create", "--seal", "--test-id=name"
    assert try_on_cluster("runs", "submit", f"{run_id}-b", *options).exit_code == PASSED
    outcome = try_on_cluster("compare", run_id, f"{run_id}-b", "--at-least=0")
    assert outcome.exit_code == expected_code, outcome


@scorer(metrics=[accuracy(), stderr(cluster="passage")])
def clustered():
    return renamed()


@pytest.mark.parametrize("is_declared", [False, True])
def test_task_needs_no_field_by_which_another_declares_clusters(
    write_log, report_live, report_task, try_on_cluster, client, run_id, is_declared
):
    if not is_declared:
        client.create_run(run_id, cluster_by="passage")
    samples = [make_sample([n % 2], f"a {n}", passage=n % 4) for n in range(20)]
    with report_live():
        write_log(samples, name="a", scorer=clustered() if is_declared else renamed())
    report_task("b", renamed())
    client.seal(run_id)
    options = "--metric=score", "--branch-depth=0", "--at-least=0", "--json"
    logs, live = (try_on_cluster("check", name, *options) for name in ("logs/", run_id))
    assert live.exit_code in ([PASSED] if is_declared else [INVALID, REFUSED]), live
    if is_declared:
        assert live.parse_json()["gate_interval"] == logs.parse_json()["gate_interval"]


def test_marker_of_an_outage_leaves_the_content_ids_of_a_run(write_log, try_on_cluster, run_id):
    log = write_log(make_samples(*[[1]] * 10))
    assert try_on_cluster("runs", "submit", run_id, "logs/", "--create").exit_code == PASSED
    assert write_report_marker(log.location, run_id)
    assert try_on_cluster("runs", "submit", run_id, "logs/", "--create").exit_code == PASSED


def test_submission_that_is_repeated_after_a_live_shard_adds_no_record(
    write_log, report_live, try_on_cluster, client, run_id
):
    samples = [make_sample([int(n > 1)], f"question {n}", f"q{n}") for n in range(20)]
    task_options = {"scorer": [scripted(), renamed()], "headline_metric": "scripted"}
    client.create_run(run_id)
    submit = "runs", "submit", run_id, write_log(samples[:10], **task_options).location, "--json"
    record_ids = try_on_cluster(*submit).parse_json()["record_ids"]
    with report_live():
        write_log(samples[10:], **task_options)
    client.seal(run_id)
    assert try_on_cluster(*submit).parse_json()["record_ids"] == record_ids
    outcome = try_on_cluster("check", run_id, "--metric=scripted", "--at-least=0.1")
    assert outcome.exit_code == PASSED, outcome


@pytest.mark.parametrize("prefix", ["", "file://"])
@pytest.mark.parametrize("names", [["easy"], ["easy", "hard"]])
def test_log_outside_its_eval_set_needs_the_other_tasks(
    write_log, try_on_cluster, client, run_id, tmp_path, monkeypatch, names, prefix
):
    """`inspect eval-retry` writes to ./logs, where the manifest of the set is absent."""
    paths = dict(zip(["easy", "hard"], write_eval_set("suite", ["easy", "hard"]), strict=True))
    reporter, hooks = InspectReporter(client.urls[0], run_id), inspect_hook.ForklineHooks()
    monkeypatch.setattr(hooks, "_get_reporter", lambda: reporter)
    asyncio.run(hooks.on_eval_set_start(EvalSetStart("set", f"{prefix}{tmp_path}/suite")))
    for name in names:
        log = read_eval_log(str(paths[name]), header_only=True)
        event = TaskStart("set", log.eval.run_id, log.eval.eval_id, log.eval, log.plan)
        asyncio.run(hooks.on_task_start(event))
        reporter.add_log(log.eval.eval_id, shutil.copy(paths[name], tmp_path / f"{name}.eval").name)
    assert reporter.wait_until_sent()
    client.seal(run_id)
    outcome = try_on_cluster("check", run_id, "--at-least=0")
    assert outcome.exit_code == (PASSED if "hard" in names else REFUSED), outcome
    assert ("lacks the logs of hard" in outcome.stderr) == ("hard" not in names)
