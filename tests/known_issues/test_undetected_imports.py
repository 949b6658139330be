"""Inputs whose meaning the importers and gates cannot tell."""

import contextlib
import json
from types import SimpleNamespace

import pandas as pd
import pytest

from forkline import Client
from forkline.cli import main
from forkline.cli.run_imports import PROBED_RECORD_COUNT, read_run_imports
from forkline.errors import ConflictError, InvalidRecordError
from forkline.importers import FileSet
from forkline.records import Record
from tests.cli.conftest import run_command, run_on_cluster
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger

__all__ = ["run_command", "run_on_cluster"]

TEST_IDS = [f"{index}-case" for index in range(20)]


def write_table(path, scores, test_ids=TEST_IDS, **columns):
    pd.DataFrame({"test_id": test_ids, "score": scores, **columns}).to_csv(path, index=False)
    return path


def is_refused(*paths):
    with contextlib.suppress(ConflictError, InvalidRecordError), FileSet(paths):
        return False
    return True


def submit_table(client, run_id, path):
    with FileSet([path]) as files:
        client.submit_many(run_id, map(Record.from_stored, files.iterate_records()))


@xfail_with_trigger("tables without a model column look like the reports of two sandboxes")
def test_tables_of_two_models_are_refused(tmp_path, has_trigger):
    for score, model in enumerate("ab"):
        write_table(tmp_path / f"{model}.csv", score, **{} if has_trigger else {"model": model})
    assert_correct(is_refused(tmp_path), "the tables are pooled as replicates")


@xfail_with_trigger("among graded scores, only the rows at an edge are compared with the others")
def test_total_with_an_unknown_label_is_refused(tmp_path, has_trigger):
    test_ids, scores, index = list(TEST_IDS), [0.25, 0.75] * 10, 10 if has_trigger else 20
    test_ids.insert(index, "Teilsumme")
    scores.insert(index, sum(scores[:index]))
    assert_correct(is_refused(write_table(tmp_path / "a.csv", scores, test_ids)), "it is a test")


@xfail_with_trigger("a last row with an unusual ID and the others' mean looks like a summary")
def test_last_row_with_the_mean_score_is_a_test(tmp_path, has_trigger):
    scores = [0.25, 0.75] * 10 + [0.5 if has_trigger else 0.9]
    path = write_table(tmp_path / "a.csv", scores, [*TEST_IDS, "quicksort"])
    assert_correct(not is_refused(path), "it is refused as a summary")


@xfail_with_trigger("only the command line reads the definitions in the records' metadata")
def test_cluster_gives_no_verdict_on_mixed_models(cluster, run_id, tmp_path, has_trigger):
    with Client(cluster.urls) as client:
        for side, score, models in (("a", 1, "xy" if has_trigger else "xx"), ("b", 0, "zz")):
            client.create_run(run_id + side, branch_depth=0)
            for index, model in enumerate(models):
                path = write_table(tmp_path / "a.csv", score, TEST_IDS[index::2], model=model)
                submit_table(client, run_id + side, path)
            client.seal(run_id + side)
        verdict = client.compare(run_id + "a", run_id + "b").verdict
    assert_correct((verdict == "inconclusive") == has_trigger, verdict)


@xfail_with_trigger("a gate reads only the first records of a run that has no import label")
def test_gate_finds_an_import_behind_other_records(tmp_path, has_trigger):
    with FileSet([write_table(tmp_path / "a.csv", 1)]) as files:
        (record,) = map(Record.from_stored, files.iterate_records())

    def export_ndjson(run_id, raw):
        yield b'{"worker_id": "w"}\n' * (PROBED_RECORD_COUNT if has_trigger else 1)
        yield json.dumps(record.to_dict()).encode()

    run = SimpleNamespace(run_id="r", labels={})
    imports = read_run_imports(SimpleNamespace(export_ndjson=export_ndjson), run)
    assert_correct(imports, "the imported record is not read")


@xfail_with_trigger("an export does not say how many workers its run expected")
def test_export_of_a_run_with_a_rerun_is_refused(run_on_cluster, run_id, has_trigger):
    run_on_cluster("runs", "create", run_id, "--expected-workers=2")
    for row_count in (15, 20):
        run_on_cluster("runs", "submit", run_id, write_table("a.csv", 1, TEST_IDS[:row_count]))
    run_on_cluster("runs", "seal", run_id)
    run_on_cluster("runs", "export", run_id, "-o", "export.jsonl")
    with pytest.raises(SystemExit) as raised:
        main(["check", "export.jsonl" if has_trigger else run_id, "--at-least=0"])
    assert_correct(raised.value.code == 4, raised.value.code)
