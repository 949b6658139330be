"""What gates read of files and runs: records, their metadata, and late records."""

import json
from pathlib import Path

import pandas as pd
import pytest

import forkline
from forkline.errors import ConflictError
from forkline.importers import FileSet, ImportOptions
from forkline.importers.checks.definition_checks import check_compared_scores
from forkline.importers.checks.score_definition import ImportedRecords
from tests.cli.commands.test_gate_missing_records import create_run_with_late_records
from tests.cli.gate_inputs import BASELINE, BETTER, build_records, create_run

TEST_IDS = [f"{index}-case" for index in range(20)]


def write_table(path, test_ids=TEST_IDS, **columns):
    pd.DataFrame({"test_id": test_ids, **columns}).to_csv(path, index=False)
    return path


def import_table(directory, test_ids=TEST_IDS, **columns):
    with FileSet([write_table(directory / "a.csv", test_ids, **columns)]) as files:
        return list(map(forkline.Record.from_stored, files.iterate_records()))


@pytest.mark.parametrize(
    ("models", "column", "reason"),
    [("xx", "passed", None), ("xy", "passed", "different models"), ("xx", "reward", "metrics")],
)
def test_verdict_checks_imported_definitions(client, run_id, tmp_path, models, column, reason):
    a = [
        record
        for index, model in enumerate(models)
        for record in import_table(tmp_path, TEST_IDS[index::2], passed=1, model=model)
    ]
    b = import_table(tmp_path, model="z", **{column: 0})
    create_run(client, run_id + "a", a, branch_depth=0)
    create_run(client, run_id + "b", b)
    for item in client.compare(run_id + "a", run_id + "b"), forkline.compare(a, b, branch_depth=0):
        assert item.verdict == ("inconclusive" if reason else "a_higher")
        assert (reason or "None") in str(item.verdict_reason)


def test_gate_finds_imports_behind_other_records(client, run_on_cluster, run_id, tmp_path):
    records = [
        {"worker_id": f"w{n}", "scores": {f"t{n}": 1}, "metadata": {"log": "x" * 2000}}
        for n in range(3000)
    ]
    create_run(client, run_id, records, is_sealed=False)
    for index, model in enumerate("xy"):
        client.submit_many(run_id, import_table(tmp_path, TEST_IDS[index::2], score=1, model=model))
    client.seal(run_id)
    assert "models" in run_on_cluster("check", run_id, "--at-least=0", exit_code=4).stderr


def test_copy_of_an_incomplete_export_keeps_its_mark(client, run_on_cluster, run_id):
    create_run(client, run_id, build_records(BETTER), expected_workers=100)
    create_run(client, f"{run_id}-copy", list(client.export_records(run_id)))
    create_run(client, f"{run_id}-b", build_records(BASELINE))
    comparison = client.compare(f"{run_id}-copy", f"{run_id}-b")
    assert comparison.verdict == "inconclusive"
    gate = ["check", f"{run_id}-copy", "--at-least=0.5"]
    for text in comparison.verdict_reason, run_on_cluster(*gate, exit_code=4).stderr:
        assert "20 of 100 workers" in text
    run_on_cluster(*gate, "--allow-incomplete")


@pytest.mark.parametrize(
    ("columns", "exit_code"),
    [
        ([{}, {}], 4),
        ([{"trial": 0}, {"trial": 0}], 4),
        ([{"trial": 0}, {"trial": 1}], 0),
        ([{"lineage": "snapshot/a"}, {"lineage": "snapshot/b"}], 0),
    ],
)
def test_run_and_export_tell_a_rerun_from_another_job(run_on_cluster, run_id, columns, exit_code):
    run_on_cluster("runs", "create", run_id, "--expected-workers=2")
    # A trial that repeats only some tests is refused for another reason.
    row_counts = (20, 20 if columns[1] == {"trial": 1} else 19)
    for row_count, item in zip(row_counts, columns, strict=True):
        path = write_table("a.csv", TEST_IDS[:row_count], score=1, **item)
        run_on_cluster("runs", "submit", run_id, path)
    run_on_cluster("runs", "seal", run_id, "--allow-incomplete")
    run_on_cluster("check", run_id, "--at-least=0", exit_code=exit_code)
    for name in "export.jsonl", "export.csv":
        run_on_cluster("runs", "export", run_id, "-o", name)
        run_on_cluster("check", name, "--at-least=0", exit_code=exit_code)


@pytest.mark.parametrize("other_metrics", [{}, {"compiled": 1}])
def test_key_that_an_old_release_imported_matches_no_other_metric(other_metrics):
    def define_scores(key, scores):
        imports = ImportedRecords("run")
        metadata = {"scorer": "grade", "reducer": "mean", "left_out_count": 0}
        imports.add_record("w", {"t": scores | {"score": scores[key]}}, metadata, None, 0)
        return imports.list_scores("score")

    scores = {"solved": 1, "safety": 0}
    solved = define_scores("solved", scores | other_metrics)
    check_compared_scores(solved + define_scores("solved", scores), ImportOptions())
    with pytest.raises(ConflictError, match="'safety'"):
        check_compared_scores(solved + define_scores("safety", scores), ImportOptions())


def build_workers(indexes, part, pass_count):
    return [
        {
            "worker_id": f"w{w}",
            "scores": {f"{part}-{w}-{n}": int(n < pass_count) for n in range(10)},
        }
        for w in indexes
    ]


def test_gate_on_complete_runs_downloads_nothing(client, run_on_cluster, run_id, monkeypatch):
    create_run(client, run_id, build_records(BETTER, 30), expected_workers=30)
    create_run(client, f"{run_id}-b", build_records(BASELINE, 30))
    monkeypatch.delattr(forkline.Client, "export_ndjson")
    run_on_cluster("check", run_id, "--at-least=0.7")
    run_on_cluster("compare", run_id, f"{run_id}-b", "--at-least=0")


@pytest.mark.parametrize("late_workers", [range(20), range(180, 200)])
def test_gate_covers_the_gate_on_the_amended_run(client, run_on_cluster, run_id, late_workers):
    sealed, late = build_workers(range(180), "a", 9), build_workers(late_workers, "b", 0)
    create_run(client, run_id, sealed, expected_workers=200)
    with pytest.raises(forkline.RunSealedError):
        client.submit_many(run_id, late)
    create_run(client, f"{run_id}-amended", sealed + late, expected_workers=200)
    create_run(client, f"{run_id}-sealed", sealed, expected_workers=200)
    bound, *expected_bounds = (
        run_on_cluster("check", name, "--at-least=0", "--json").parse_json()["gate_interval"][
            "lower"
        ]
        for name in (run_id, f"{run_id}-amended", f"{run_id}-sealed")
    )
    assert bound == pytest.approx(min(expected_bounds))


def test_baseline_lacks_the_tests_of_late_workers(client, run_on_cluster, run_id):
    create_run(client, run_id, build_records(BETTER), expected_workers=20)
    with pytest.raises(forkline.RunSealedError):
        client.submit(run_id, {"worker_id": "surplus", "scores": {f"slow-{t}": 0 for t in BETTER}})
    create_run(client, f"{run_id}-b", build_records(BASELINE))
    arguments = "compare", run_id, f"{run_id}-b", "--at-least=0"
    run_on_cluster(*arguments, exit_code=3)
    run_on_cluster(*arguments, "--allow-different-tests")


@pytest.mark.parametrize("interface", ["http", "command"])
def test_export_is_complete_with_its_late_records(client, run_on_cluster, run_id, interface):
    create_run_with_late_records(client, run_id, late_score=1)
    files, bound = ["export.jsonl", "late.jsonl"], "--at-least=0.7"
    for is_late, name in enumerate(files):
        if interface == "http":
            Path(name).write_bytes(b"".join(client.export_ndjson(run_id, late=bool(is_late))))
        else:
            run_on_cluster("runs", "export", run_id, "-o", name, *["--late"] * is_late)
    run_on_cluster("runs", "submit", f"{run_id}-copy", *files, "--create", "--seal")
    for name in "copy.jsonl", "copy.csv":
        run_on_cluster("runs", "export", f"{run_id}-copy", "-o", name)
    for names in files, [f"{run_id}-copy"], ["copy.jsonl"], ["copy.csv"]:
        run_on_cluster("check", *names, bound)
    lines = Path("late.jsonl").read_bytes().splitlines(keepends=True)
    Path("late.jsonl").write_bytes(b"".join([lines[0], lines[2], *lines[2:]]))
    assert "omits late records" in run_on_cluster("check", *files, bound, exit_code=4).stderr


@pytest.mark.parametrize(("late_workers", "exit_code"), [([3], 0), ([3, 4], 4)])
def test_amended_copy_is_partial_without_the_late_records_of_its_workers(
    client, run_on_cluster, run_id, late_workers, exit_code
):
    create_run(client, run_id, build_workers(range(20), "a", 9), expected_workers=20)
    with pytest.raises(forkline.RunSealedError):
        client.submit_many(run_id, build_workers(late_workers, "b", 0))
    run_on_cluster("runs", "amend", run_id, f"{run_id}-b", "--exclude-worker=w3")
    run_on_cluster("check", f"{run_id}-b", "--at-least=0.5", exit_code=exit_code)


def test_late_records_cancel_no_stored_mark(client, run_on_cluster, run_id):
    mark = {"metadata": {"forkline_incomplete": "run 'source' was not sealed"}}
    create_run(client, run_id, [item | mark for item in build_records(BETTER)], expected_workers=20)
    with pytest.raises(forkline.RunSealedError):
        client.submit_many(run_id, build_workers([20], "a", 9))
    export = b"".join([*client.export_ndjson(run_id), *client.export_ndjson(run_id, late=True)])
    run_on_cluster("check", "-", "--at-least=0.5", stdin=export, exit_code=4)


def test_split_export_is_submitted_only_with_its_last_part(client, run_on_cluster, run_id):
    expected = create_run(client, run_id, build_records(BETTER))
    lines = b"".join(client.export_ndjson(run_id)).splitlines(keepends=True)
    for worker_count in None, 12, 20:
        client.create_run(copy_id := f"{run_id}-{worker_count}", expected_workers=worker_count)
        run_on_cluster("runs", "submit", copy_id, "-", stdin=b"".join(lines[:12]), exit_code=4)
    Path("first.jsonl").write_bytes(b"".join(lines[:12]))
    run_on_cluster(
        "runs", "submit", copy_id, "first.jsonl", "-", "--seal", stdin=b"".join(lines[12:])
    )
    assert client.get_result(copy_id).record_set_digest == expected.record_set_digest
    run_on_cluster("check", copy_id, "--at-least=0.7")


@pytest.mark.parametrize(("first_late_index", "exit_code"), [(90, 0), (100, 3)])
def test_late_workers_replace_missing_ones_only_if_they_are_on_the_roster(
    client, run_on_cluster, run_id, first_late_index, exit_code
):
    roster = [f"w{index}" for index in range(100)]
    create_run(client, run_id, build_workers(range(90), "a", 9), roster=roster)
    with pytest.raises(forkline.RunSealedError):
        client.submit_many(
            run_id, build_workers(range(first_late_index, first_late_index + 10), "a", 0)
        )
    run_on_cluster("check", run_id, "--at-least=0.7", exit_code=exit_code)


def test_observation_of_a_late_execution_counts_as_in_the_amended_run(
    client, run_on_cluster, run_id
):
    def build_mean(worker, estimate, output):
        evidence = [*(f"t{worker}-{n}" for n in range(50)), f"{output}-{worker}"]
        fields = {"estimate": estimate + worker / 500, "precision": 1000, "sample_count": 50}
        return fields | {"worker_id": f"w{worker}", "evidence": evidence}

    for name, estimate in (run_id, 0.8), (f"{run_id}-b", 0.6):
        records = [build_mean(worker, estimate, "output") for worker in range(20)]
        create_run(client, name, records, expected_workers=20)
    with pytest.raises(forkline.RunSealedError):
        client.submit(run_id, build_mean(3, 0.81, "other"))
    run_on_cluster("runs", "amend", run_id, f"{run_id}-amended", "--add-late")
    for name in run_id, f"{run_id}-amended":
        arguments = "compare", name, f"{run_id}-b", "--at-least=0"
        assert "--allow-different-tests" in run_on_cluster(*arguments, exit_code=4).stderr
        run_on_cluster(*arguments, "--allow-different-tests")
        run_on_cluster(*arguments, "--score-range=0,1")


def test_unnamed_metric_of_a_run_stands_for_none_of_several_columns(client, run_on_cluster, run_id):
    create_run(client, run_id, build_records(BASELINE))
    write_table("a.csv", list(BETTER), reward=list(BETTER.values()), cost=0.5)
    arguments = "compare", "a.csv", run_id, "--at-most=0.5"
    assert "cost, score" in run_on_cluster(*arguments, "--metric=cost", exit_code=2).stderr
    run_on_cluster(*arguments, "--score-column=reward")


def test_planned_repeats_of_a_baseline_do_not_import_the_candidate(client, run_on_cluster, run_id):
    test_ids = [f"owner__repo-{index}" for index in range(40)]
    scores = dict.fromkeys(test_ids, 0)
    create_run(client, run_id, build_records(scores), repeats="planned")
    Path("reports").mkdir()
    for name, passed, failed in (
        ("first", test_ids[:10], test_ids[10:]),
        ("rerun", test_ids[10:], []),
    ):
        counts = {"total_instances": len(passed + failed), "resolved_instances": len(passed)}
        report = counts | {"resolved_ids": passed, "unresolved_ids": failed}
        Path(f"reports/model.{name}.json").write_text(json.dumps(report))
    comparison = run_on_cluster("compare", "reports", run_id, "--json").parse_json()
    assert comparison["difference"] == pytest.approx(0.25)


def test_excluded_late_retry_does_not_lower_the_expected_workers(client, run_on_cluster, run_id):
    records = [{"worker_id": f"w{n}", "trial": "0", "scores": {f"t{n}": 1}} for n in range(3)]
    create_run(client, run_id, records, expected_workers=4)
    with pytest.raises(forkline.RunSealedError):
        client.submit(run_id, records[0] | {"worker_id": "retry", "retry": 1})
    options = "--add-late", "--exclude-worker=retry", "--allow-incomplete"
    run_on_cluster("runs", "amend", run_id, f"{run_id}-amended", *options)
    assert client.get_run(f"{run_id}-amended").expected_workers == 4


def test_excluded_rerun_of_a_file_does_not_lower_the_expected_workers(
    client, run_on_cluster, run_id
):
    client.create_run(run_id, expected_workers=3)
    for test_ids in TEST_IDS[:9], TEST_IDS[:10], TEST_IDS[10:]:
        run_on_cluster("runs", "submit", run_id, write_table("a.csv", test_ids, score=1))
    client.seal(run_id, allow_incomplete=True)
    interrupted = min(client.export_records(run_id), key=lambda record: len(record.scores))
    options = "--exclude-worker", interrupted.worker_id, "--allow-incomplete"
    run_on_cluster("runs", "amend", run_id, f"{run_id}-amended", *options)
    assert client.get_run(f"{run_id}-amended").expected_workers == 3
