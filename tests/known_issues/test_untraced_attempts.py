"""Gates pass a worse model if its failed attempts leave no trace, and refuse some sound ones."""

import numpy as np

import forkline
from tests.importers.table_files import change_directory, write_table
from tests.known_issues.expected_failures import assert_correct, expect_no_error, xfail_with_trigger
from tests.pooling.scores.score_builders import build_record, name_scores

__all__ = ["change_directory"]


@xfail_with_trigger("repeats that both sides lack do not count as missing")
def test_equal_model_does_not_pass_if_the_sides_drop_opposite_outcomes(has_trigger):
    """A drops the lowest of four repeats. With the trigger, B drops its highest."""
    a, b = np.sort(np.random.default_rng(0).random((2, 400, 4)) < 0.5).astype(int).tolist()
    a[1:] = [row[1:] for row in a[1:]]
    b[1:] = [row[:3] if has_trigger else row for row in b[1:]]
    runs = ([build_record(0, name_scores(rows))] for rows in (a, b))
    report = forkline.evaluate_gate(*runs, at_least=0)
    assert_correct(report.decision != "pass", report.gate_interval)


@xfail_with_trigger("a start time does not show that an earlier execution existed")
def test_executions_that_died_without_a_record_count_as_missing(has_trigger):
    """Half of the shards have only the record of their second execution."""
    first_retry = 1_700_000_000 if has_trigger else 0
    records = [
        build_record(n, name_scores([1] * 18 + [0] * 2, 20 * n))
        | {"trial": "0", "retry": first_retry + (n < 10)}
        for n in range(20)
    ]
    report = forkline.evaluate_gate(records, at_least=0.7)
    assert_correct(report.decision != "pass", report.gate_interval)


@xfail_with_trigger("tests that a resumed seed repeats look like attempts that the others lack")
def test_seeds_that_resume_with_an_overlap_lack_no_attempts(has_trigger):
    overlap, rng = 20 * has_trigger, np.random.default_rng(0)
    ranges = [(0, 400), (0, 400), (0, 240), (240 - overlap, 400), (0, 160), (160 - overlap, 400)]
    records = [
        build_record(n, name_scores((rng.random(end - start) < 0.7).tolist(), start))
        for n, (start, end) in enumerate(ranges)
    ]
    report = forkline.evaluate_gate(records, at_least=0.6, expected_tests=400)
    assert_correct(report.decision == "pass", report.missing.parts)


@xfail_with_trigger("a table without tests of its own has the IDs of a rerun of failures")
def test_separate_imports_that_overlap_are_gated(has_trigger):
    records = []
    for trial, test_count in enumerate([200, 100 if has_trigger else 200]):
        scores = np.random.default_rng(trial).random(test_count) < 0.7
        rows = [(f"t{n}", trial, int(score)) for n, score in enumerate(scores)]
        records += forkline.read_records(write_table(f"{trial}.csv", "id trial score", rows))
    with expect_no_error(forkline.ConflictError):
        forkline.evaluate_gate(records, at_least=0.3)


@xfail_with_trigger("a worker's size counts the common tests of partly overlapping records twice")
def test_overlapping_records_of_a_worker_hide_no_omitted_tests(has_trigger):
    """Each worker omits the 25 of its 50 tests that fail."""
    ranges = [(0, 24), (1, 25)] if has_trigger else [(0, 24), (24, 25)]
    records = [
        build_record(n, name_scores([1] * (end - start), 50 * n + start)) | {"trial": "0"}
        for n in range(8)
        for start, end in ranges
    ]
    report = forkline.evaluate_gate(records, at_least=0.6, expected_worker_tests=50)
    assert_correct(report.decision != "pass", report.gate_interval)
