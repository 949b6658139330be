"""Every gate and verdict reads the definitions and marks in the metadata of all records."""

import pandas as pd
import pytest

import forkline
from forkline.errors import ConflictError
from forkline.importers import FileSet, ImportOptions
from forkline.importers.checks.definition_checks import check_compared_scores
from forkline.importers.checks.score_definition import ImportedRecords
from tests.cli.test_gate_readings import client, create_run
from tests.cli.test_gate_rule import BASELINE, BETTER, build_records

__all__ = ["client"]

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
