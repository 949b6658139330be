"""Inputs whose meaning the importers and gates cannot tell."""

import contextlib
import json
import subprocess
import sys

import pandas as pd

import forkline
from forkline.errors import ConflictError, InvalidRecordError
from forkline.importers import FileSet
from tests.known_issues.commands import PASSED
from tests.known_issues.expected_failures import assert_correct, expect_no_error, xfail_with_trigger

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


@xfail_with_trigger("a list of unit test results looks like the repeats of one test")
def test_list_of_flags_is_not_read_as_repeats(tmp_path, has_trigger):
    # Every program fails one of its four unit tests.
    cell = {"passed": [True, True, True, False] if has_trigger else False}
    path = tmp_path / "a.jsonl"
    path.write_text("".join(json.dumps({"test_id": name} | cell) + "\n" for name in TEST_IDS))
    estimate = None if is_refused(path) else forkline.pool(forkline.read_records(path)).estimate
    assert_correct(estimate in (None, 0), estimate)


@xfail_with_trigger("pandas converts every column to Arrow, also one that no option selects")
def test_data_frame_with_a_column_of_mixed_types_is_read(has_trigger):
    answers = ["a", 1 if has_trigger else "1"] * 10
    frame = pd.DataFrame({"test_id": TEST_IDS, "score": [0, 1] * 10, "answer": answers})
    with expect_no_error():
        assert forkline.pool(forkline.read_records(frame)).estimate == 0.5


@xfail_with_trigger("each check of a policy opens its files again")
def test_policy_with_two_checks_reads_standard_input(tmp_path, has_trigger):
    path, policy_path = write_table(tmp_path / "a.csv", [1] * 20), tmp_path / "policy.toml"
    checks = (f'[[check]]\nname = "check-{n}"\nat_least = 0.{n}\n' for n in (1, 2))
    policy_path.write_text("".join(checks))
    process = subprocess.run(
        [sys.executable, "-m", "forkline", "gate", policy_path, "-" if has_trigger else path],
        input=path.read_text(),
        capture_output=True,
        text=True,
        check=False,
    )
    assert_correct(process.returncode == PASSED, process.stdout + process.stderr)
