"""A run that Inspect AI reports to, or that gets its logs one by one, equals them or is refused."""

import contextlib
import os
import subprocess
import sys
import threading

import inspect_ai
import pytest
from inspect_ai import Epochs
from inspect_ai.log import (
    EvalLog,
    ProvenanceData,
    invalidate_samples,
    merge_eval_log_shards,
    recompute_metrics,
    write_eval_log,
)

import forkline
import forkline.live.inspect_hook
from forkline.live import inspect_reporter
from forkline.tokens import create_token
from tests.client.conftest import refusing_url
from tests.importers.inspect_logs import (
    fail_on_request,
    make_sample,
    make_samples,
    scripted,
    write_log,
)
from tests.known_issues.commands import PASSED, REFUSED, try_command, try_on_cluster

__all__ = ["refusing_url", "try_command", "try_on_cluster", "write_log"]

pytestmark = pytest.mark.parametrize("has_trigger", [False, True])

SECRET = "a secret that only this test uses"


@pytest.fixture(autouse=True)
def extend_report_timeout(monkeypatch):
    """On a loaded machine, the hook must not give up on a cluster that is merely slow."""
    monkeypatch.setattr(inspect_reporter, "REQUEST_TIMEOUT_SECONDS", 60)


@pytest.fixture
def report_live(try_on_cluster, run_id, monkeypatch):
    """A context manager within which evaluations report to `run_id`."""

    @contextlib.contextmanager
    def set_run(is_live=True):
        with monkeypatch.context() as patch:
            patch.setenv("FORKLINE_RUN", run_id if is_live else "")
            yield

    return set_run


@pytest.fixture
def assert_run_equals_logs(try_on_cluster, run_id):
    """A function that seals the run. Its gate must refuse, or have the figures of the logs."""

    def assert_equal(*, may_refuse):
        assert try_on_cluster("runs", "seal", run_id).exit_code == PASSED
        on_run, on_logs = (
            try_on_cluster("check", name, "--at-least=0", "--json") for name in (run_id, "logs/")
        )
        if may_refuse and on_run.exit_code == REFUSED:
            return
        assert on_run.exit_code == on_logs.exit_code == PASSED, (on_run, on_logs)
        for name in "estimate", "interval", "repeated_pass_rates":
            actual, expected = (item.parse_json()["result"].get(name) for item in (on_run, on_logs))
            assert actual == expected, (name, actual, expected)

    return assert_equal


def test_live_run_is_not_compared_with_logs_of_other_questions(
    write_log, report_live, try_on_cluster, run_id, has_trigger
):
    with report_live():
        write_log([make_sample([1], f"new {n}") for n in range(10)])
    edition = "old" if has_trigger else "new"
    baseline = write_log([make_sample([0], f"{edition} {n}") for n in range(10)])
    assert try_on_cluster("runs", "seal", run_id).exit_code == PASSED
    outcome = try_on_cluster("compare", run_id, baseline.location, "--at-least=0")
    assert outcome.exit_code == (REFUSED if has_trigger else PASSED), outcome


def test_live_run_is_not_compared_with_a_named_import_of_other_questions(
    write_log, report_live, try_on_cluster, run_id, has_trigger
):
    with report_live():
        write_log([make_sample([1], f"new {n}") for n in range(10)])
    assert try_on_cluster("runs", "seal", run_id).exit_code == PASSED
    baseline, other = f"{run_id}-baseline", f"{run_id}-other"
    for run, edition in (baseline, "old" if has_trigger else "new"), (other, "other"):
        log = write_log([make_sample([0], f"{edition} {n}") for n in range(10)])
        options = "--create", "--seal", "--test-id=name"
        assert try_on_cluster("runs", "submit", run, log.location, *options).exit_code == PASSED
    outcome = try_on_cluster("compare", run_id, baseline, "--at-least=0")
    assert outcome.exit_code == (REFUSED if has_trigger else PASSED), outcome
    assert (
        try_on_cluster("compare", run_id, baseline, "--at-least=0", "--test-id=name")[0] == PASSED
    )
    # Both imports have declared that a name identifies a test.
    assert try_on_cluster("compare", other, baseline, "--at-least=-0.9").exit_code == PASSED


def test_shards_of_samples_with_one_prompt_stay_distinct(
    write_log, report_live, try_on_cluster, run_id, has_trigger
):
    for shard in "ab":
        names = [f"{shard}{n}" for n in range(10)]
        samples = [
            make_sample([1], "Repair it", None if has_trigger else name, environment=name)
            for name in names
        ]
        with report_live():
            write_log(samples)
    result = try_on_cluster("runs", "seal", run_id, "--json").parse_json()
    outcome = try_on_cluster("check", run_id, "--at-least=0")
    test_count = result["design"]["test_count"]
    assert test_count == 20 or (has_trigger and outcome.exit_code == REFUSED), test_count


def test_sharded_run_keeps_a_field_that_repeats_across_shards(
    write_log, report_live, assert_run_equals_logs, has_trigger
):
    samples = [make_sample([int(n % 20 < 14)], f"q{n}", f"q{n}", passage=n % 20) for n in range(60)]
    for limit in [(0, 20), (20, 40), (40, 60)] if has_trigger else [(0, 60)]:
        with report_live():
            write_log(samples, eval_options={"limit": limit})
    assert_run_equals_logs(may_refuse=has_trigger)


def test_run_with_several_reducers_is_refused_like_its_log(
    write_log, report_live, assert_run_equals_logs, has_trigger
):
    reducers = ["pass_at_2", "mean"] if has_trigger else ["mean"]
    with report_live():
        write_log(make_samples(*[[1, 0]] * 10), epochs=Epochs(2, reducers))
    assert_run_equals_logs(may_refuse=has_trigger)


def test_merged_log_adds_nothing_to_its_shards(
    write_log, report_live, try_on_cluster, assert_run_equals_logs, run_id, has_trigger
):
    samples = [make_sample([1, n % 2], f"q{n}", f"q{n}") for n in range(12)]

    def build_task():
        return inspect_ai.Task(
            samples, fail_on_request(), scorer=scripted(), epochs=2, name="quiz", model="mockllm/m"
        )

    for index, limit in enumerate([(0, 6), (6, 12)]):
        with report_live():
            directory = f"logs/quiz.shards/{index}"
            inspect_ai.eval(build_task(), limit=limit, log_dir=directory, display="none")
    if has_trigger:
        merge_eval_log_shards("logs/quiz.shards", build_task(), sample_count=12)
    try_on_cluster("runs", "submit", run_id, "logs/")
    assert_run_equals_logs(may_refuse=has_trigger)


def test_rescored_log_is_not_averaged_with_its_old_scores(
    write_log, try_on_cluster, assert_run_equals_logs, run_id, has_trigger
):
    log = write_log(make_samples(*[[1]] * 10))
    if has_trigger:
        assert try_on_cluster("runs", "submit", run_id, "logs/", "--create").exit_code == PASSED
    for sample in log.samples[:6]:
        sample.scores["scripted"].value = 0
    recompute_metrics(log)
    write_eval_log(log)
    if try_on_cluster("runs", "submit", run_id, "logs/", "--create").exit_code != REFUSED:
        assert_run_equals_logs(may_refuse=has_trigger)


TASK_SOURCE = """
import os
from inspect_ai import Task, task
from inspect_ai.dataset import Sample
from inspect_ai.scorer import Score, accuracy, scorer

@scorer(metrics=[accuracy()])
def read_variable():
    async def score(state, target):
        return Score(value=int(os.environ["SCORE"]))
    return score

@task
def quiz():
    return Task([Sample(f"q{n}", id=f"q{n}") for n in range(10)], [], scorer=read_variable())
"""


def test_retry_replaces_invalidated_scores(
    write_log, report_live, assert_run_equals_logs, tmp_path, monkeypatch, has_trigger
):
    (tmp_path / "quiz.py").write_text(TASK_SOURCE)
    monkeypatch.setenv("SCORE", "1")
    with report_live(has_trigger):
        [log] = inspect_ai.eval("quiz.py", model="mockllm/model", log_dir="logs", display="none")
    uuids = [sample.uuid for sample in log.samples[:6]]
    write_eval_log(invalidate_samples(log, uuids, ProvenanceData(author="operator")), log.location)
    monkeypatch.setenv("SCORE", "0")
    with report_live():
        inspect_ai.eval_retry(log.location, log_dir="logs", display="none")
    assert_run_equals_logs(may_refuse=has_trigger)


def test_live_report_to_an_imported_run_counts_each_test_once(
    write_log, report_live, try_on_cluster, client, run_id, has_trigger
):
    samples, options = make_samples(*[[1]] * 10), [] if has_trigger else ["--test-id=name"]
    log = write_log(samples)
    assert try_on_cluster("runs", "submit", run_id, log.location, "--create", *options)[0] == PASSED
    with report_live():
        write_log(samples)
    test_count = client.seal(run_id).design.test_count
    assert test_count == 10, test_count


@pytest.mark.parametrize("has_failed", [False, True])
def test_task_without_a_score_marks_an_imported_run_until_it_has_its_log(
    write_log, try_on_cluster, assert_run_equals_logs, run_id, has_failed, has_trigger
):
    first, second = (
        write_log([make_sample([1, n % 2], f"{name} {n}") for n in range(10)], name=name, epochs=2)
        for name in "ab"
    )
    assert try_on_cluster("runs", "submit", run_id, first.location, "--create")[0] == PASSED
    reporter = inspect_reporter.InspectReporter(os.environ["FORKLINE_URL"], run_id)
    reporter.start_task(EvalLog(eval=second.eval, plan=second.plan))
    if has_failed:
        reporter.fail_task(second.eval.eval_id)
    assert reporter.wait_until_sent()
    if has_trigger:
        assert try_on_cluster("runs", "seal", run_id).exit_code == PASSED
        outcome = try_on_cluster("check", run_id, "--at-least=0")
        assert (outcome.exit_code, "lacks the logs of b" in outcome.stderr) == (REFUSED, True)
    else:
        assert try_on_cluster("runs", "submit", run_id, second.location).exit_code == PASSED
        assert_run_equals_logs(may_refuse=False)


def test_live_report_follows_the_records_of_a_run_without_the_test_id_label(
    write_log, report_live, try_on_cluster, client, run_id, has_trigger
):
    samples, options = make_samples(*[[1]] * 10), ["--test-id=name"] * has_trigger
    log = write_log(samples)
    assert try_on_cluster("runs", "submit", run_id, log.location, "--create", *options)[0] == PASSED
    client.edit_labels(run_id, {"imported_test_id": None})  # as release 0.5.0 left it
    with report_live():
        write_log(samples)
    assert try_on_cluster("runs", "submit", run_id, "logs/").exit_code == PASSED
    assert client.seal(run_id).design.test_count == 10


def test_submission_options_depend_on_no_label(client, run_id, has_trigger):
    client.create_run(run_id, metric="accuracy")
    expected = client.get_submission_options(run_id)
    labels = {"imported_model": "ckpt-700"} if has_trigger else {"imported_test_id": "name"}
    client.edit_labels(run_id, labels)
    assert client.get_submission_options(run_id) == expected


def test_two_models_that_start_at_once_do_not_share_a_run(
    write_log, cluster, client, run_id, monkeypatch, has_trigger
):
    logs = [write_log(make_samples([1], [0]), model=f"mockllm/{name}") for name in "ab"]
    client.create_run(run_id)
    reporters = [inspect_reporter.InspectReporter(",".join(cluster.urls), run_id) for _ in logs]

    def report_log(index):
        reporters[index].start_task(logs[index])
        reporters[index].add_log(logs[index].eval.eval_id, logs[index].location)
        reporters[index].wait_until_sent()

    def get_run_and_report_other_log(*arguments, **options):
        run = get_run(*arguments, **options)
        if not has_reported.is_set():
            has_reported.set()
            report_log(1)
        return run

    get_run, has_reported = reporters[0]._client.get_run, threading.Event()
    if has_trigger:
        monkeypatch.setattr(reporters[0]._client, "get_run", get_run_and_report_other_log)
    else:
        report_log(1)
    report_log(0)
    assert has_reported.is_set() == has_trigger
    models = {record.metadata.get("model") for record in client.export_records(run_id)} - {None}
    assert models == {"mockllm/b"}, models


@pytest.mark.parametrize(
    "options", [{"expected_workers": 1, "auto_seal": True}, {"metric": "score"}]
)
def test_submit_token_reports_like_an_operate_token(
    write_log, start_cluster, monkeypatch, options, has_trigger
):
    urls = start_cluster(1, secret=SECRET).urls
    with forkline.Client(urls, token=create_token(SECRET, "operate")) as operator:
        operator.create_run("run", **options)
        monkeypatch.setenv("FORKLINE_URL", urls[0])
        monkeypatch.setenv("FORKLINE_RUN", "run")
        monkeypatch.setenv(
            "FORKLINE_TOKEN", create_token(SECRET, "submit" if has_trigger else "operate", "run")
        )
        write_log(make_samples(*[[1]] * 10))
        result = operator.get_result("run")
    is_complete = result.estimate == 1 and "metric" in options
    assert is_complete or result.record_count == 0, (result.record_count, result.estimate)


def test_outage_is_reported_under_every_display(refusing_url, tmp_path, has_trigger):
    (tmp_path / "quiz.py").write_text(TASK_SOURCE)
    variables = {"FORKLINE_URL": refusing_url, "FORKLINE_RUN": "run", "SCORE": "1"}
    variables["XDG_DATA_HOME"] = str(tmp_path)
    display = "none" if has_trigger else "plain"
    source = (
        "import inspect_ai; from forkline.live import inspect_reporter as reporter; "
        "reporter.REQUEST_TIMEOUT_SECONDS = 0.2; "
        f"inspect_ai.eval('quiz.py', model='mockllm/m', display={display!r})"
    )
    process = subprocess.run(
        [sys.executable, "-c", source],
        cwd=tmp_path,
        env=os.environ | variables,
        capture_output=True,
        text=True,
        check=True,
    )
    output = " ".join((process.stdout + process.stderr).split())
    assert "runs submit" in output, output
