"""Separate submissions of tables get the checks of retry times and summaries that files get."""

import pytest

import forkline
from forkline.errors import RunIncompleteError
from tests.importers.table_files import change_directory, write_table
from tests.importers.test_agent_harnesses import import_separately

__all__ = ["change_directory"]


def gate_submissions(*paths, **options):
    return forkline.evaluate_gate(import_separately(*paths, **options), at_least=0).estimate


def write_timed_table(name, hour, score, trial=0):
    rows = [(f"t{test}", name, trial, f"2026-01-01T{hour}:00:00", score) for test in range(20)]
    return write_table(f"{name}.csv", "test_id worker trial started score", rows)


def test_executions_that_two_submissions_order_by_time_are_refused():
    paths = write_timed_table("a", 10, 0), write_timed_table("b", 11, 1)
    with pytest.raises(RunIncompleteError, match="orders times only within one"):
        gate_submissions(*paths, retry_column="started")


@pytest.mark.parametrize(("score", "trial", "expected"), [(0, 0, 0), (1, 1, 0.5)])
def test_order_of_equal_scores_or_of_other_trials_is_not_needed(score, trial, expected):
    paths = write_timed_table("a", 10, 0), write_timed_table("b", 11, score, trial)
    assert gate_submissions(*paths, retry_column="started") == expected


@pytest.mark.parametrize(
    ("name", "score", "is_summary"),
    [
        ("summary", 0.4, True),
        ("summary", 40, True),
        ("summary", 0.75, False),
        ("suite", 0.4, False),
    ],
)
def test_summary_that_is_submitted_alone_is_refused(name, score, is_summary):
    rows = [(f"t{index}", int(index % 5 < 2)) for index in range(40)]
    paths = [
        write_table("rows.csv", "task accuracy", rows),
        write_table(f"{name}.csv", "task accuracy", [("suite", score)]),
    ]
    if is_summary:
        with pytest.raises(RunIncompleteError, match="looks like a summary"):
            gate_submissions(*paths)
    estimate = gate_submissions(*paths, no_summary_rows=is_summary)
    assert estimate == pytest.approx((16 + score) / 41)
