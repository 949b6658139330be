"""Logs and tables that reach a run in separate commands, and the exports of such runs."""

import re
from pathlib import Path

import pytest
from inspect_ai import Epochs
from inspect_ai.log import write_eval_log
from inspect_ai.scorer import includes, match, mean, scorer

from forkline import Client, Record, read_records
from forkline.cli.commands import submit_command
from tests.cli.sources.test_score_definitions import scripted_object, submit_unchecked, write_table
from tests.importers.harness_files import write_harness_output
from tests.importers.inspect_logs import (
    ERROR,
    make_sample,
    make_samples,
    read_score,
    write_eval_set,
    write_log,
)
from tests.importers.test_agent_harnesses import write_swe_bench_report

__all__ = ["submit_unchecked", "write_log"]


@scorer(metrics={"solved": [mean()]})
def single_key_object():
    async def score(state, target):
        return await read_score(state, target)

    return score


def test_unscored_log_does_not_hide_different_reducers(run_command, write_log):
    logs = [
        write_log(
            [make_sample([value] * 2, name, name)], epochs=Epochs(2, reducer), fail_on_error=False
        ).location
        for name, value, reducer in (("a", ERROR, "mean"), ("b", 1, "mean"), ("c", 1, "max"))
    ]
    assert "--reducer" in run_command("pool", *logs, exit_code=4).stderr


@pytest.mark.parametrize(
    ("scorers", "value", "options", "expected_metric"),
    [
        ([single_key_object()], {"solved": 1}, (), "solved"),
        ([single_key_object(), match()], {"solved": 1}, ("--scorer=single_key_object",), "score"),
        ([scripted_object()], {"solved": 1, "safety": 0}, ("--score-key=solved",), "score"),
    ],
)
def test_unscored_log_has_the_metric_of_the_scored_ones(
    run_on_cluster, run_id, write_log, scorers, value, options, expected_metric
):
    run_on_cluster("runs", "create", run_id)
    for name, item in (("a", ERROR), ("b", value)):
        log = write_log([make_sample([item], name, name)], scorer=scorers, fail_on_error=False)
        run_on_cluster("runs", "submit", run_id, log.location, *options)
    result = run_on_cluster("runs", "seal", run_id, "--json").parse_json()
    assert (result["metric"], result["estimate"]) == (expected_metric, 1)
    assert result["missing_scores"]["count"] == 1


def test_unscored_log_with_unknown_keys_is_refused(run_on_cluster, run_id, write_log):
    run_on_cluster("runs", "create", run_id)
    log = write_log(make_samples([ERROR]), scorer=scripted_object(), fail_on_error=False).location
    assert "--score-key" in run_on_cluster("runs", "submit", run_id, log, exit_code=2).stderr


def test_readme_commands_accept_harness_output(run_on_cluster):
    for directory, pass_count in (("new", 90), ("old", 50)):
        write_harness_output(Path(directory), {"quiz": [int(i < pass_count) for i in range(100)]})
    text = (Path(__file__).parents[3] / "README.md").read_text()
    commands = re.findall(r"^(?:\$ )?forkline ([^#\n]*new/[^#\n]*)", text, re.MULTILINE)
    assert len(commands) >= 3
    for command in commands:
        run_on_cluster(*command.split())


def test_error_for_a_renamed_samples_file_gives_the_naming_rule(run_command):
    (samples,) = write_harness_output(Path("new"), {"quiz": [1] * 20})
    renamed = Path("new/samples_new.jsonl")
    renamed.write_bytes(Path(samples).read_bytes())
    outcome = run_command("check", renamed, "--at-least=0.65", exit_code=4)
    assert "samples_TASK_DATE.jsonl" in outcome.stderr


def test_table_exports_keep_their_definitions(run_on_cluster, run_id):
    for column in ("applied", "resolved"):
        table = write_table("a.csv", applied=1, resolved=0, model=f"model-{column}")
        options = f"--score-column={column}", "--create", "--seal"
        run_on_cluster("runs", "submit", run_id + column, table, *options)
        run_on_cluster("runs", "export", run_id + column, "-o", f"{column}.csv")
        run_on_cluster("compare", f"{column}.csv", run_id + column)
    exports = "applied.csv", "resolved.csv"
    assert "'applied' and 'resolved'" in run_on_cluster("compare", *exports, exit_code=4).stderr
    assert "different models" in run_on_cluster("pool", *exports, exit_code=4).stderr


def test_scorer_of_a_run_that_an_earlier_release_imported_is_checked(
    run_on_cluster, run_id, write_log, submit_unchecked
):
    def convert_records(records):
        fields = next(records).to_dict()
        metadata = {"scorer": "match", "reducer": "mean", "left_out_count": 0}
        scores = {test_id: {"match": 0, "score": 0} for test_id in fields["scores"]}
        return [{"worker_id": "w", "scores": scores, "metadata": metadata}]

    first, second = (
        write_log(make_samples([0], [1]), scorer=item).location for item in (match(), includes())
    )
    run_on_cluster("runs", "create", run_id)
    submit_unchecked(first, convert_records=convert_records)
    run_on_cluster("runs", "seal", run_id)
    run_on_cluster("compare", first, run_id)
    assert "'includes' and 'match'" in run_on_cluster("compare", second, run_id, exit_code=4).stderr
    run_on_cluster("compare", second, run_id, "--metric=score")


def test_partial_table_and_its_rerun_are_not_two_expected_workers(run_on_cluster, run_id):
    run_on_cluster("runs", "create", run_id, "--expected-workers=2", "--branch-depth=0")
    for row_count in (15, 20):
        run_on_cluster("runs", "submit", run_id, write_table("a.csv", range(row_count), score=1))
    run_on_cluster("runs", "seal", run_id)
    assert "--worker-id" in run_on_cluster("check", run_id, "--at-least=0", exit_code=4).stderr


@pytest.mark.parametrize("has_worker_ids", [False, True])
def test_equal_tables_of_separate_submissions_do_not_silently_merge(
    run_on_cluster, run_id, has_worker_ids
):
    run_on_cluster("runs", "create", run_id)
    for index, score in enumerate((0, 0, 1)):
        options = [f"--worker-id=w{index}"] * has_worker_ids
        run_on_cluster("runs", "submit", run_id, write_table("a.csv", score=score), *options)
    run_on_cluster("runs", "seal", run_id)
    for name in ("export.jsonl", "export.csv"):
        run_on_cluster("runs", "export", run_id, "-o", name)
    for name in (run_id, "export.jsonl", "export.csv"):
        run_on_cluster("check", name, "--at-least=0", exit_code=0 if has_worker_ids else 4)


def test_tables_of_a_growing_directory_count_once_each(run_on_cluster, run_id):
    Path("tables").mkdir()
    for count in (5, 10, 18):
        write_table(f"tables/{count}.csv", score=[int(index < count) for index in range(20)])
        run_on_cluster("runs", "submit", run_id, "tables/", "--create", "--repeat-column=:file")
    result = run_on_cluster("runs", "seal", run_id, "--json").parse_json()
    expected = run_on_cluster("pool", "tables/", "--repeat-column=:file", "--json").parse_json()
    assert result["interval"] == expected["interval"]
    run_on_cluster("check", run_id, "--at-least=0")


def test_expanded_harness_directory_needs_the_file_of_each_task(run_command):
    _, absent = write_harness_output(Path("output"), {"math": [1] * 5, "law": [0] * 5})
    absent.unlink()
    outcome = run_command("check", *Path("output").iterdir(), "--at-least=0", exit_code=4)
    assert "lacks the files of law" in outcome.stderr


def test_tasks_with_different_metric_names_are_compared_with_their_run(run_on_cluster, run_id):
    _, path = write_harness_output(Path("logs"), {"arc": [0, 1] * 20, "gsm": [1, 0] * 20})
    path.write_text(path.read_text().replace('"acc"', '"exact_match"'))
    (results,) = path.parent.glob("results*")
    results.write_text(results.read_text().replace('"gsm": {"acc', '"gsm": {"exact_match'))
    run_on_cluster("runs", "create", run_id)
    run_on_cluster("runs", "submit", run_id, "./logs", "--seal")
    document = run_on_cluster("compare", "./logs", run_id, "--json").parse_json()
    assert (document["difference"], document["test_counts"]["common"]) == (0, 80)


@pytest.mark.parametrize("is_supplied", [False, True])
def test_run_of_an_eval_set_needs_every_log(run_on_cluster, run_id, write_log, is_supplied):
    easy, hard = write_eval_set("logs", ["easy", "hard"])
    unfinished = hard.rename("hard.eval")
    run_on_cluster("runs", "submit", run_id, easy, "--create", "--seal", exit_code=4)
    assert (
        "without a log: hard" in run_on_cluster("runs", "submit", run_id, easy, "--create").stderr
    )
    if is_supplied:
        run_on_cluster("runs", "submit", run_id, unfinished.rename(hard))
    run_on_cluster("runs", "seal", run_id)
    for name in ("export.jsonl", "export.csv"):
        run_on_cluster("runs", "export", run_id, "-o", name)
    for name in (run_id, "export.jsonl", "export.csv"):
        run_on_cluster("check", name, "--at-least=0", exit_code=0 if is_supplied else 4)


@pytest.mark.parametrize("is_directory", [False, True])
def test_where_task_submits_one_task_of_an_eval_set(
    run_on_cluster, run_id, write_log, is_directory
):
    easy, _ = write_eval_set("logs", ["easy", "hard"])
    submit = "runs", "submit", run_id, "logs" if is_directory else easy, "--create"
    assert "selects no log" in run_on_cluster(*submit, "--where=task=other", exit_code=2).stderr
    assert ("its task is 'hard'" in run_on_cluster(*submit, "--where=task=easy").stderr) == (
        is_directory
    )
    result = run_on_cluster("runs", "seal", run_id, "--json").parse_json()
    expected = run_on_cluster("pool", easy, "--json").parse_json()
    assert result["design"]["test_count"] == expected["design"]["test_count"]
    run_on_cluster("check", run_id, "--at-least=0")


def test_separately_submitted_rerun_of_failures_is_no_trial(run_on_cluster, run_id, write_log):
    paths = {
        "logs": [
            write_log(make_samples(*values)).location for values in ([[0], [0], [1]], [[1], [1]])
        ],
        "tables": [
            write_table("a.csv", range(3), trial=0, score=[0, 0, 1]),
            write_table("b.csv", range(2), trial=1, score=1),
        ],
    }
    for name, (first, rerun) in paths.items():
        run_on_cluster("runs", "submit", run_id + name, first, "--create")
        run_on_cluster("runs", "submit", run_id + name, rerun, "--seal")
        gate = "check", run_id + name, "--at-least=0"
        assert "1 to 2 trials" in run_on_cluster(*gate, exit_code=4).stderr
        run_on_cluster(*gate, "--repeats=planned")


def test_runs_of_two_task_versions_are_not_compared(run_on_cluster, run_id, write_log):
    for version in "12":
        log = write_log(make_samples([0], [1]), version=version).location
        run_on_cluster("runs", "submit", run_id + version, log, "--create", "--seal")
    for side in log, run_id + "2":
        assert "task.version" in run_on_cluster("compare", side, run_id + "1", exit_code=4).stderr
        run_on_cluster("compare", side, run_id + "1", "--allow-mixed-scoring")


@pytest.mark.parametrize("options", [["--create", "--seal"], []], ids=["same", "plain"])
def test_repeated_submission_of_a_field_with_distinct_values_adds_no_record(
    run_on_cluster, run_id, write_log, options
):
    samples = [make_sample([n % 2], f"question {n}", question_id=f"q{n}") for n in range(20)]
    submit = "runs", "submit", run_id, write_log(samples).location
    result = run_on_cluster(*submit, "--create", "--seal", "--json").parse_json()
    run_on_cluster(*submit, *options)
    run_on_cluster("check", run_id, "--at-least=0")
    expected = run_on_cluster("pool", submit[-1], "--json").parse_json()
    for name in "estimate", "interval":
        assert result[name] == expected[name]


def test_created_run_has_the_labels(run_on_cluster, run_id):
    command = "runs", "submit", run_id, write_table("a.csv", score=1)
    assert "--create" in run_on_cluster(*command, "--label=step=7", exit_code=2).stderr
    for _ in range(2):
        run_on_cluster(*command, "--create", "--label=step=7")
    assert (
        run_on_cluster("runs", "list", f"--prefix={run_id}", "--label=step=7").stdout.count(run_id)
        == 1
    )
    assert (
        "whose step is '7'"
        in run_on_cluster(*command, "--create", "--label=step=8", exit_code=4).stderr
    )


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_table_export_keeps_trials_and_retries(run_on_cluster, run_id, write_records, suffix):
    executions = [("a", 0), ("a", 2**53), ("7.0", 1772355600123), (None, 0), (None, 3)]
    records = [
        {"worker_id": "w", "trial": trial, "retry": retry, "scores": {"x": [1, 0], "y": [0, 0]}}
        for trial, retry in executions
    ]
    run_on_cluster("runs", "submit", run_id, write_records(records), "--create", "--seal")
    run_on_cluster("runs", "export", run_id, "-o", f"export.{suffix}")
    imported = list(map(Record.from_stored, read_records(f"export.{suffix}")))
    assert {(record.trial, record.retry) for record in imported} == set(executions)
    assert [record.scores for record in imported] == [item["scores"] for item in records]


def test_rerun_of_failures_that_adds_a_test_is_refused(run_on_cluster, run_id, write_log):
    samples = make_samples(*[[0]] * 10, *[[1]] * 11)
    passes = make_samples(*[[1]] * 10)
    first_log = write_log(samples[:20])
    first_log.eval.created = "2026-01-01T00:00:00+00:00"  # Logs of one second would tie.
    write_eval_log(first_log)
    logs = [first_log.location, write_log(passes + samples[20:]).location]
    tables = [
        write_table("a.csv", range(20), attempt=1, score=[0] * 10 + [1] * 10),
        write_table("b.csv", [*range(10), 20], attempt=2, score=1),
    ]
    for name, (first, rerun) in ("logs", logs), ("tables", tables):
        run_on_cluster("runs", "submit", run_id + name, first, "--create")
        run_on_cluster("runs", "submit", run_id + name, rerun, "--seal")
    for names in logs, [run_id + "logs"], [run_id + "tables"]:
        gate = "check", *names, "--at-least=0"
        assert "1 to 2 trials" in run_on_cluster(*gate, exit_code=4).stderr
        run_on_cluster(*gate, "--repeats=planned")
    advised = "runs", "submit", run_id, *logs, "--worker-id=job", "--create", "--seal", "--json"
    assert run_on_cluster(*advised).parse_json()["estimate"] == pytest.approx(11 / 21)


def test_submission_selects_a_model_of_a_table_but_no_slice(run_on_cluster, run_id):
    columns = {"model": list("aaaabbbb"), "repo": list("xxyy") * 2, "score": [1] + [0] * 7}
    write_table("a.csv", [*range(4)] * 2, **columns)
    submit = "runs", "submit", run_id, "a.csv", "--create", "--seal", "--where=model=a"
    assert "repo=x selects no" in run_on_cluster(*submit, "--where=repo=x", exit_code=2).stderr
    assert run_on_cluster(*submit, "--json").parse_json()["estimate"] == 0.25


def build_large_input(last_record):
    """Return records that fill several batches, and then `last_record`."""
    scores = ({f"{worker}-{index}": 1 for index in range(200)} for worker in range(1200))
    records = [{"worker_id": f"w{index}", "scores": item} for index, item in enumerate(scores)]
    return [*records, {"worker_id": "last", **last_record}]


@pytest.mark.parametrize(
    ("option", "last_record", "is_created"),
    [
        ("--score-range=0,1", {"scores": {"a": 5}}, True),
        ("--score-range=0,1", {"scores": {"a": 5}}, False),
        (
            "--require-scores",
            {"estimate": 1, "precision": 1, "sample_count": 1, "evidence": ["a"]},
            True,
        ),
    ],
)
def test_record_that_the_run_refuses_stops_the_submission_before_any_is_sent(
    run_on_cluster, cluster, run_id, write_records, option, last_record, is_created
):
    submit = ["runs", "submit", run_id, write_records(build_large_input(last_record))]
    if is_created:
        run_on_cluster("runs", "create", run_id, option)
    else:
        submit += ["--create", option]
    assert "(worker_id 'last')" in run_on_cluster(*submit, exit_code=2).stderr
    run_on_cluster("runs", "create", run_id, option)
    with Client(cluster.urls) as client:
        assert not list(client.export_records(run_id))


def test_refusal_by_an_unreadable_run_says_that_records_may_be_stored(
    run_on_cluster, run_id, write_records, monkeypatch
):
    monkeypatch.setattr(submit_command, "_find_target_run", lambda *_: None)
    run_on_cluster("runs", "create", run_id, "--score-range=0,1")
    path = write_records([{"worker_id": "w", "scores": {"a": 5}}])
    assert "may have stored" in run_on_cluster("runs", "submit", run_id, path, exit_code=2).stderr


@pytest.mark.parametrize("is_rerun_first", [False, True])
def test_rerun_without_a_start_time_is_refused_by_its_worker(
    run_on_cluster, run_id, tmp_path, is_rerun_first
):
    paths = [tmp_path / "m.first.json", tmp_path / "m.rerun.json"]
    write_swe_bench_report(paths[0], range(20), lambda index: index < 8)
    write_swe_bench_report(paths[1], range(8, 20), lambda index: True)
    submit = "runs", "submit", run_id, "--create", "--worker-id=job"
    for _ in range(2):
        run_on_cluster(*submit, paths[is_rerun_first])
    refusal = run_on_cluster(*submit, paths[not is_rerun_first], exit_code=4)
    assert "rerun of failures" in refusal.stderr
