"""Inputs whose meaning the importers and gates cannot tell."""

import contextlib

import pandas as pd

import forkline
from forkline.errors import ConflictError, InvalidRecordError
from forkline.importers import FileSet
from tests.importers.harness_files import write_harness_output
from tests.importers.inspect_logs import make_sample
from tests.known_issues.commands import PASSED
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


@xfail_with_trigger("the metadata of a record has no room for a sketch of every field")
def test_field_beside_very_many_columns_is_not_lost(tmp_path, has_trigger):
    records = []
    for shard in "ab":
        test_ids = [f"{shard}-{index}" for index in range(40)]
        columns = {f"c{index}": test_ids for index in range(60 if has_trigger else 20)}
        columns["zone"] = [f"z{index}" for index in range(40)]
        path = write_table(tmp_path / f"{shard}.csv", [0, 1] * 20, test_ids, **columns)
        records += forkline.read_records(path)
    with contextlib.suppress(ConflictError):
        report = forkline.evaluate_gate(records, at_least=0, branch_depth=0)
        assert_correct(False, report.gate_interval)


@xfail_with_trigger("numbers under a name for a time count as an attempt's duration")
def test_numbered_groups_with_the_name_of_a_duration_are_not_lost(tmp_path, has_trigger):
    records, columns = [], {"release_time" if has_trigger else "release": range(40)}
    for shard in "ab":
        test_ids = [f"{shard}-{index}" for index in range(40)]
        path = write_table(tmp_path / f"{shard}.csv", [0, 1] * 20, test_ids, **columns)
        records += forkline.read_records(path)
    with contextlib.suppress(ConflictError):
        report = forkline.evaluate_gate(records, at_least=0, branch_depth=0)
        assert_correct(False, report.gate_interval)


@xfail_with_trigger("a column is a tag only if every test has one value in it")
def test_attempt_with_another_value_leaves_the_clusters_of_a_table(tmp_path, has_trigger):
    test_ids = [f"t{index // 2}" for index in range(480)]
    passages = [f"p{index // 20}" for index in range(480)]
    passages[0] = "unknown" if has_trigger else passages[0]
    scores = [int(index < 360) for index in range(480)]
    path = write_table(tmp_path / "a.csv", scores, test_ids, trial=[0, 1] * 240, passage=passages)
    with contextlib.suppress(InvalidRecordError):
        interval = forkline.pool(forkline.read_records(path)).interval
        assert_correct(interval.lower < 0.6, interval)


@xfail_with_trigger("each tool's logs identify a question by other fields")
def test_data_set_of_two_harnesses_does_not_count_twice(
    write_log, try_command, tmp_path, has_trigger
):
    """In the control, both logs are of Inspect AI. Their task names differ in either case."""
    values = [0, 1] * 10
    samples = [make_sample([value], f"quiz {index}") for index, value in enumerate(values)]
    write_log(samples, name="first")
    if has_trigger:
        write_harness_output(tmp_path / "logs" / "harness", {"quiz": values})
    else:
        write_log(samples, name="second")
    result = try_command("pool", "logs/", "--json")
    if "hold the same tests" not in result.stderr:
        assert result.exit_code == PASSED, result.stderr
        test_count = result.parse_json()["design"]["test_count"]
        assert_correct(test_count == len(values), test_count)
