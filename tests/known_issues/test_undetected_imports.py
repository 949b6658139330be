"""Inputs whose meaning the importers and gates cannot tell."""

import contextlib

import pandas as pd
import pytest

from forkline.cli import main
from forkline.errors import ConflictError, InvalidRecordError
from forkline.importers import FileSet
from tests.importers.harness_files import write_harness_output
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


@xfail_with_trigger("every log is converted, although `where` excludes its task")
def test_metric_of_one_task_is_gated_in_a_directory_of_several(tmp_path, has_trigger):
    _, other_path = write_harness_output(tmp_path, {"quiz": [1] * 20, "math": [1] * 20})
    if has_trigger:
        other_path.write_text(other_path.read_text().replace('"acc"', '"exact_match"'))
    with pytest.raises(SystemExit) as raised:
        main(["check", str(tmp_path), "--where=task=quiz", "--metric=acc", "--at-least=0.5"])
    assert_correct(not raised.value.code, f"the exit code is {raised.value.code}")
