"""Files that selected their attempts by the scores have the content of sound ones."""

import contextlib

import forkline
from forkline.errors import ConflictError, InvalidRecordError
from forkline.importers import ImportOptions
from tests.importers.table_files import change_directory, pool_files, write_table
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger

__all__ = ["change_directory"]


@xfail_with_trigger("so few gains also occur by chance among the tests that two shards share")
def test_rerun_of_failures_beside_new_tests_does_not_count(has_trigger):
    failure_count = 3 if has_trigger else 6
    first = [(f"t{n}", 0, int(n >= failure_count)) for n in range(30)]
    second = [(f"t{n}", 1, 1) for n in (*range(failure_count), *range(30, 40))]
    records = []
    for name, rows in ("a.csv", first), ("b.csv", second):
        records += forkline.read_records(write_table(name, "id trial score", rows))
    with contextlib.suppress(ConflictError):
        estimate = forkline.evaluate_gate(records, at_least=0).result.estimate
        assert_correct(estimate <= 1 - failure_count / 40 + 1e-9, estimate)


@xfail_with_trigger("with one row for each test, an outcome looks like a property of the test")
def test_slice_by_an_outcome_keeps_the_failed_attempts(has_trigger):
    rows = [
        (f"t{n}", trial, *(("ok", 1) if (n + trial) % 2 else ("timeout", 0)))
        for n in range(20)
        for trial in range(1 if has_trigger else 2)
    ]
    result = pool_files(write_table("a.csv", "id trial stop score", rows), where={"stop": "ok"})
    assert_correct(result.missing_scores, result.estimate)


@xfail_with_trigger(
    "the worker ID is a hash of the rows, so that a repeated submission is harmless"
)
def test_equal_tables_of_two_jobs_both_count(has_trigger):
    records = []
    for job, score in enumerate([0, 0, 1]):
        path = write_table(f"{job}.csv", "id score", [("t", score)])
        records += forkline.read_records(
            path, ImportOptions(worker_id=None if has_trigger else path)
        )
    estimate = forkline.pool(records).estimate
    assert_correct(estimate < 0.34, estimate)


@xfail_with_trigger("without their retry numbers, last attempts have the rows of first attempts")
def test_table_of_only_last_attempts_passes_no_worse_model(has_trigger):
    """Half of the first attempts fail, and half of their retries pass."""
    rows = [(f"t{n}", int(n % 4 > 0), int(n % 4 < 2)) for n in range(200)]
    header = "id score" if has_trigger else "id score retry"
    path = write_table("a.csv", header, [row[: len(header.split())] for row in rows])
    with contextlib.suppress(ConflictError):
        report = forkline.evaluate_gate(forkline.read_records(path), at_least=0.6)
        assert_correct(report.decision != "pass", report.gate_interval)


@xfail_with_trigger("with one row for each test, an unknown metric name looks like a data set's")
def test_unknown_metric_name_does_not_slice_the_tests(has_trigger):
    metric = "oikein" if has_trigger else "correct"
    rows = [(f"t{n}", metric if n < 70 else "error", 1) for n in range(100)]
    path = write_table("a.csv", "id dataset score", rows)
    with contextlib.suppress(InvalidRecordError):
        result = pool_files(path, where={"dataset": metric})
        assert_correct(result.missing_scores, result.estimate)
