"""Inputs whose meaning the importers and gates cannot tell."""

import contextlib

import msgspec
import pandas as pd
import pytest

from forkline.cli import main
from forkline.errors import ConflictError, InvalidRecordError
from forkline.importers import FileSet
from tests.cli.gate_inputs import BETTER, build_records, convert_to_mean
from tests.importers.harness_files import write_harness_output
from tests.known_issues.commands import PASSED, REFUSED
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger

TEST_IDS = [f"{index}-case" for index in range(20)]


def write_table(path, scores, test_ids=TEST_IDS, **columns):
    pd.DataFrame({"test_id": test_ids, "score": scores, **columns}).to_csv(path, index=False)
    return path


def is_refused(*paths):
    with contextlib.suppress(ConflictError, InvalidRecordError), FileSet(paths):
        return False
    return True


@xfail_with_trigger("a rounded mean with an unknown label looks like a test with that score")
def test_rounded_mean_with_an_unknown_label_is_refused(tmp_path, has_trigger):
    test_ids = [*TEST_IDS, "Keskiarvo" if has_trigger else "Average"]
    path = write_table(tmp_path / "a.csv", [0.25, 0.75] * 10 + [0.5], test_ids)
    assert_correct(is_refused(path), "it is a test")


@xfail_with_trigger("with one row for each test, a column of metric names looks like a tag")
def test_tests_without_the_selected_metric_count_as_missing(tmp_path, has_trigger):
    name = "dataset" if has_trigger else "metric"
    test_ids, metrics = [f"t{index}" for index in range(100)], ["correct"] * 70 + ["error"] * 30
    path = write_table(tmp_path / "a.csv", [1] * 100, test_ids, **{name: metrics})
    with pytest.raises(SystemExit) as raised:
        main(["check", str(path), "--where", f"{name}=correct", "--at-least", "0.8"])
    assert_correct(raised.value.code, "the gate passes")


@xfail_with_trigger("every log is converted, although `where` excludes its task")
def test_metric_of_one_task_is_gated_in_a_directory_of_several(tmp_path, has_trigger):
    _, other_path = write_harness_output(tmp_path, {"quiz": [1] * 20, "math": [1] * 20})
    if has_trigger:
        other_path.write_text(other_path.read_text().replace('"acc"', '"exact_match"'))
    with pytest.raises(SystemExit) as raised:
        main(["check", str(tmp_path), "--where=task=quiz", "--metric=acc", "--at-least=0.5"])
    assert_correct(not raised.value.code, f"the exit code is {raised.value.code}")


@xfail_with_trigger("the white space by which 0.4.0 delimited an export is no longer checked")
def test_truncated_export_of_0_4_0_is_refused(try_command, tmp_path, has_trigger):
    means = [convert_to_mean(record) for record in build_records(BETTER)]
    lines = [msgspec.json.encode(record) + b"\n" for record in means]
    lines[0] = lines[0].replace(b',"estimate":', b',\t  \t"estimate":')
    lines[-1] = lines[-1].removesuffix(b"}\n") + b"\t   \t}\n"
    (tmp_path / "export.jsonl").write_bytes(b"".join(lines[:15] if has_trigger else lines))
    outcome = try_command("check", "export.jsonl", "--at-least=0.5")
    assert_correct(outcome.exit_code == (REFUSED if has_trigger else PASSED), outcome)
