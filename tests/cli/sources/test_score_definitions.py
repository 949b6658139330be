"""A run records what its scores mean, and every later command checks that or refuses."""

import math
from pathlib import Path

import pandas as pd
import pytest
from inspect_ai import Epochs
from inspect_ai.model import GenerateConfig, get_model
from inspect_ai.scorer import includes, match, mean, pattern, scorer, stderr

from forkline import Client
from forkline.importers import FileSet
from forkline.records import Record, record_limits
from tests.importers.harness_files import write_harness_output
from tests.importers.inspect_logs import ERROR, make_sample, make_samples, read_score, write_log

__all__ = ["write_log"]


@scorer(metrics={"*": [mean()]})
def scripted_object():
    async def score(state, target):
        return await read_score(state, target)

    return score


@scorer(metrics={"solved": [mean()], "safety": [mean(), stderr(cluster="repo")]})
def clustered_object():
    async def score(state, target):
        return await read_score(state, target)

    return score


def write_table(name, indexes=range(20), **columns):
    frame = pd.DataFrame({"test_id": [f"{index}-case" for index in indexes], **columns})
    frame.to_csv(name, index=False)
    return name


@pytest.fixture
def submit_unchecked(cluster, run_id):
    """A function that submits files as a submit token does, which cannot read or label the run."""

    def submit(*paths, convert_records=list):
        with Client(cluster.urls) as client, FileSet(paths) as files:
            records = convert_records(map(Record.from_stored, files.iterate_records()))
            client.submit_many(run_id, records)

    return submit


def test_score_column_is_read_beside_a_run(run_on_cluster, run_id):
    run, option = run_on_cluster, ("--score-column", "resolved")
    first, second = (
        write_table(f"{start}.csv", range(start, start + 20), score=0.9, resolved=0)
        for start in (0, 20)
    )
    for _ in range(2):
        run("runs", "submit", run_id, first, *option, "--create")
    assert "'resolved' and 'score'" in run("runs", "submit", run_id, second, exit_code=4).stderr
    assert run("runs", "seal", run_id, "--json").parse_json()["estimate"] == 0
    assert run("compare", first, run_id, *option, "--json").parse_json()["difference"] == 0
    run("compare", first, run_id, exit_code=4)


def test_named_metrics_are_one_only_if_declared(run_on_cluster, run_id, write_records):
    scores = {f"{index}-case": {"resolved": 0} for index in range(20)}
    baseline = write_records([{"worker_id": "w", "scores": scores}])
    run_on_cluster("runs", "submit", run_id, baseline, "--metric=resolved", "--create", "--seal")
    command = "compare", write_table("a.csv", resolved=0, safety=1), run_id
    for option in ("--metric=safety", "--score-column=safety"):
        assert "--metric" in run_on_cluster(*command, option, exit_code=2).stderr
    outcome = run_on_cluster(*command, "--score-column=safety", "--metric=score", "--json")
    assert outcome.parse_json()["difference"] == 1


def test_selected_metric_is_compared_with_the_same_of_a_run(run_on_cluster, run_id, write_log):
    samples = make_samples(*[[{"solved": 0, "safety": 1}]] * 2)
    log = write_log(samples, scorer=scripted_object()).location
    run_on_cluster("runs", "create", run_id)
    run_on_cluster("runs", "submit", run_id, log, "--score-key=solved", "--seal")
    outcome = run_on_cluster("compare", log, run_id, "--score-key=safety", "--json")
    assert outcome.parse_json()["difference"] == 0


def test_metric_named_score_is_not_overwritten(run_on_cluster, run_id, write_log):
    log = write_log(make_samples([{"score": 1, "refusal": 0}]), scorer=scripted_object()).location
    run_on_cluster("runs", "create", run_id)
    outcome = run_on_cluster("runs", "submit", run_id, log, "--score-key=refusal", exit_code=4)
    assert "--metric refusal" in outcome.stderr


@pytest.mark.parametrize(
    ("name", "values", "message"),
    [
        ("epochs", [Epochs(2, "mean"), Epochs(2, "max")], "--reducer"),
        ("epochs", [Epochs(2, "max"), Epochs(3, "max")], "epochs"),
        ("scorer", [match(location="any"), match(location="exact")], "scorer's options"),
    ],
)
def test_scores_with_different_definitions_are_refused(
    run_on_cluster, run_id, write_log, name, values, message
):
    run = run_on_cluster
    first, second = (write_log(make_samples([0, 1, 0]), **{name: item}).location for item in values)
    run("runs", "submit", run_id, first, "--create")
    assert message in run("runs", "submit", run_id, second, exit_code=4).stderr
    metric = run("runs", "seal", run_id, "--json").parse_json()["metric"]
    run("runs", "export", run_id, "-o", "export.jsonl")
    for baseline in (first, run_id, "export.jsonl"):
        run("compare", first, baseline, "--metric", metric)
        assert message in run("compare", second, baseline, "--metric", metric, exit_code=4).stderr


@pytest.mark.parametrize("has_second_scorer", [False, True])
def test_metric_score_waives_only_the_names_of_scorers(
    run_on_cluster, run_id, write_log, has_second_scorer
):
    def write(selected, name="match", ignore_case=True):
        scorers = [selected, *[includes(ignore_case=ignore_case)] * has_second_scorer]
        return write_log(make_samples([0], [1]), scorer=scorers, headline_metric=name).location

    run, options = run_on_cluster, ["--metric=score"]
    strict, lenient = write(match(location="end")), write(match(location="any"))
    run("runs", "submit", run_id, strict, "--create", "--seal", *options)
    exports = "export.jsonl", "export.csv"
    for name in exports:
        run("runs", "export", run_id, "-o", name)
    accepted = write(match(location="end"), ignore_case=False), write(pattern("(.)"), "pattern")
    for baseline in strict, run_id, *exports:
        outcome = run("compare", lenient, baseline, *options, exit_code=4)
        assert "scorer's options for 'match'" in outcome.stderr
        run("compare", lenient, baseline, *options, "--allow-mixed-scoring")
        for log in accepted:
            run("compare", log, baseline, *options)


def test_only_scorer_of_a_run_of_release_0_5_0_is_checked_under_metric_score(
    run_on_cluster, run_id, write_log, submit_unchecked
):
    def convert_record(record):
        fields = record.to_dict()
        earlier_fields = {"settings_version": 2, "source_metrics": {"match": None, "score": None}}
        fields["metadata"]["imported_from"]["definition"] |= earlier_fields
        return fields

    strict, lenient = (
        write_log(make_samples([0], [1]), scorer=match(location=name)).location
        for name in ("end", "any")
    )
    run_on_cluster("runs", "create", run_id)
    submit_unchecked(strict, convert_records=lambda items: map(convert_record, items))
    run_on_cluster("runs", "seal", run_id)
    run_on_cluster("compare", strict, run_id)
    assert "scorer's options" in run_on_cluster("compare", lenient, run_id, exit_code=4).stderr


def test_reducer_of_a_run_that_an_earlier_release_imported_is_checked(
    run_on_cluster, run_id, write_log, submit_unchecked
):
    first, second = (
        write_log(make_samples([0, 1]), epochs=Epochs(2, name)).location for name in ("mean", "max")
    )
    metadata = {"model": "mockllm/model", "scorer": "scripted", "reducer": "mean"}
    fields = {"metadata": metadata | {"left_out_count": 0}}
    run_on_cluster("runs", "create", run_id)
    submit_unchecked(first, convert_records=lambda items: [next(items).to_dict() | fields])
    run_on_cluster("runs", "seal", run_id)
    run_on_cluster("compare", first, run_id)
    assert "--reducer" in run_on_cluster("compare", second, run_id, exit_code=4).stderr


def test_gate_refuses_models_that_no_submission_compared(run_on_cluster, run_id, submit_unchecked):
    run_on_cluster("runs", "create", run_id)
    for start, model in ((0, "weak"), (20, "strong")):
        submit_unchecked(write_table("a.csv", range(start, start + 20), model=model, score=1))
    run_on_cluster("runs", "seal", run_id)
    run_on_cluster("runs", "export", run_id, "-o", "export.jsonl")
    run_on_cluster("runs", "export", run_id, "-o", "export.csv")
    run_on_cluster("check", "export.csv", "--at-least", 0, exit_code=4)
    for name in (run_id, "export.jsonl"):
        gate = "check", name, "--at-least", 0
        assert "different models" in run_on_cluster(*gate, exit_code=4).stderr
        run_on_cluster(*gate, "--allow-mixed-models")


def test_logs_of_different_systems_are_not_replicates(run_command, write_log):
    first = write_log(make_samples([1], [0])).location
    model = get_model("mockllm/model", config=GenerateConfig(reasoning_effort="low"))
    for options, message in [
        ({"model": model}, "reasoning_effort"),
        ({"token_limit": 100}, "token_limit"),
        ({"version": 2}, "task.version"),
        ({"name": "other"}, "--test-id name"),
    ]:
        second = write_log(make_samples([1], [0]), **options).location
        assert message in run_command("pool", first, second, exit_code=4).stderr


def test_harness_tasks_on_the_same_documents_are_not_replicates(run_command):
    write_harness_output(Path("output"), {"mc1": [0, 0], "mc2": [1, 1]}, has_shared_documents=True)
    command = "pool", "output", "--where", "task=mc2", "--json"
    assert "--test-id name" in run_command(*command, exit_code=4).stderr
    assert run_command(*command, "--test-id", "name").parse_json()["estimate"] == 1


def test_logs_of_one_task_by_two_tools_are_refused(run_command, write_log):
    (samples,) = write_harness_output(Path("output"), {"quiz": [0, 1]})
    command = "pool", samples, write_log(make_samples([0], [1]), name="quiz").location
    assert "different tools" in run_command(*command, exit_code=4).stderr
    run_command(*command, "--test-id", "content")


def test_sample_keeps_its_test_id_across_submissions(run_on_cluster, run_id, write_log):
    first, second = (write_log([make_sample([1], text, "a")]).location for text in "xy")
    submit = "runs", "submit", run_id
    run_on_cluster(*submit, first, "--create")
    assert "different content" in run_on_cluster(*submit, second, exit_code=4).stderr
    assert "by name" in run_on_cluster(*submit, first, "--test-id=name", exit_code=4).stderr


def test_different_tests_with_one_number_are_not_paired(run_command, write_log):
    logs = []
    for name in ("algebra", "history"):
        pd.DataFrame({"id": [0, 1], "subject": name, "score": 1}).to_csv(f"{name}.csv", index=False)
        logs.append(write_log([make_sample([1], repo=f"{name}{i}") for i in range(2)]).location)
    for sides in (logs, ("algebra.csv", "history.csv")):
        assert "--test-" in run_command("compare", *sides, exit_code=4).stderr
    run_command("compare", "algebra.csv", "history.csv", "--repeat-column", "subject")


@pytest.mark.parametrize("options", [(), ("--worker-id", "shard-1")])
def test_rerun_does_not_stand_for_a_missing_worker(run_on_cluster, run_id, options):
    run_on_cluster("runs", "create", run_id, "--expected-workers", 2, "--branch-depth", 0)
    for last_score in (0, 1):
        table = write_table("a.csv", score=[1] * 19 + [last_score])
        run_on_cluster("runs", "submit", run_id, table, *options)
    result = run_on_cluster("runs", "seal", run_id, "--allow-incomplete", "--json").parse_json()
    assert result["is_incomplete"] == bool(options)
    run_on_cluster("check", run_id, "--at-least", 0.6, exit_code=3 if options else 4)


def test_numbered_trials_are_different_workers(run_on_cluster, run_id):
    run_on_cluster("runs", "create", run_id, "--expected-workers", 2)
    for trial in range(2):
        run_on_cluster("runs", "submit", run_id, write_table("a.csv", trial=trial, score=trial))
    run_on_cluster("runs", "seal", run_id)
    run_on_cluster("check", run_id, "--at-least", 0)


def test_slice_is_refused_if_a_file_was_imported_without_its_tag(run_on_cluster, run_id):
    for indexes, languages in ((range(20), "go"), (range(20, 22), ["go", "rust"])):
        table = write_table("a.csv", indexes, language=languages, score=1)
        run_on_cluster("runs", "submit", run_id, table, "--create")
    run_on_cluster("runs", "seal", run_id)
    outcome = run_on_cluster("check", run_id, "--where=language=go", "--at-least=0", exit_code=4)
    assert "--tag-column language" in outcome.stderr


def test_log_is_compared_with_a_run_that_declares_the_metric_score(
    run_on_cluster, run_id, write_log
):
    log = write_log(make_samples([1], [0])).location
    run_on_cluster("runs", "create", run_id, "--metric=score")
    run_on_cluster("runs", "submit", run_id, log, "--seal")
    assert run_on_cluster("compare", log, run_id, "--json").parse_json()["difference"] == 0


def test_sandbox_whose_samples_all_errored_can_submit(run_on_cluster, run_id, write_log):
    run_on_cluster("runs", "create", run_id)
    for name, value in (("a", ERROR), ("b", 1)):
        log = write_log([make_sample([value], name, name)], fail_on_error=False)
        run_on_cluster("runs", "submit", run_id, log.location)
    result = run_on_cluster("runs", "seal", run_id, "--json").parse_json()
    assert (result["estimate"], result["missing_scores"]["count"]) == (1, 1)


def test_equal_trials_of_a_named_worker_are_kept(run_on_cluster, run_id):
    tables = [write_table(f"{trial}.csv", trial=trial, score=1) for trial in range(3)]
    outcome = run_on_cluster("runs", "submit", run_id, *tables, "--worker-id=w", "--create")
    assert "3 distinct records" in outcome.stdout


def test_empty_export_can_be_submitted(run_on_cluster, run_id):
    run_on_cluster("runs", "create", run_id)
    run_on_cluster("runs", "export", run_id, "-o", "empty.jsonl")
    run_on_cluster("runs", "submit", run_id, "empty.jsonl", exit_code=2)
    run_on_cluster("runs", "submit", run_id, "empty.jsonl", "--allow-incomplete")


def test_gate_refuses_a_memory_limit_that_could_end_it_as_failed(run_command, monkeypatch):
    monkeypatch.setattr("resource.getrlimit", lambda _: (130_000 * 1024,) * 2)
    outcome = run_command("check", write_table("a.csv", score=1), "--at-least=0", exit_code=2)
    assert "ulimit -v" in outcome.stderr


def test_gate_refuses_a_part_of_one_table(run_on_cluster, run_id, submit_unchecked, monkeypatch):
    monkeypatch.setattr(record_limits, "MAX_IDS_PER_RECORD", 10)
    run_on_cluster("runs", "create", run_id, "--expected-workers", 1)
    submit_unchecked(write_table("a.csv", score=1), convert_records=lambda items: [next(items)])
    run_on_cluster("runs", "seal", run_id)
    outcome = run_on_cluster("check", run_id, "--at-least", 0, exit_code=4)
    assert "10 of the 20 tests" in outcome.stderr


@pytest.mark.parametrize(
    ("second_value", "create_scorer"), [(math.nan, scripted_object), (1, clustered_object)]
)
def test_other_metric_is_not_stored_without_its_gap_or_clusters(
    run_on_cluster, run_id, write_log, second_value, create_scorer
):
    values = [{"solved": 1, "safety": 1}, {"solved": 1, "safety": second_value}]
    samples = [make_sample(values, str(index), repo=index // 2) for index in range(4)]
    log = write_log(samples, scorer=create_scorer(), epochs=Epochs(2, "max")).location
    outcome = run_on_cluster("runs", "submit", run_id, log, "--metric=solved", "--create", "--seal")
    assert "'safety' is not imported" in outcome.stderr
    run_on_cluster("check", run_id, "--metric=safety", "--at-least", 0, exit_code=2)
