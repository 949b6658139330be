"""Columns identify and order the attempts of a test. The position of a row does neither."""

import random

import pandas as pd
import pytest

import forkline
from forkline.errors import ConflictError, InvalidRecordError
from tests.importers.table_files import (
    change_directory,
    list_records,
    open_files,
    pool_files,
    write_table,
)

__all__ = ["change_directory"]

# Half of the first attempts pass, and each failure passes its retry. The newest row is first.
RETRIED_ROWS = [(f"{test}-case", 1, 1) for test in range(4)]
RETRIED_ROWS += [(f"{test}-case", 0, int(test >= 4)) for test in range(8)]
ORDERED_CELLS = {
    "request_time": ("2026-03-01T09:00:00Z", "2026-03-01T10:00:00Z"),
    "logged": ("2026-03-01 11:00:00+02:00", "2026-03-01 10:00:00+00:00"),
    "created_at": ("1772355600", "1772359200.5"),
    "startTimeMs": ("1772355600000", "1772359200000"),
    "round": ("1", "2"),
    "attempt": ("try-9", "try-10"),
    "seed": ("77", "13"),
}


def write_retried_table(name, column, cells):
    rows = [(test_id, cells[attempt], score) for test_id, attempt, score in RETRIED_ROWS]
    return write_table(name, f"test_id {column} score", rows)


@pytest.mark.parametrize(("column", "cells"), ORDERED_CELLS.items())
def test_first_attempts_are_those_of_the_repeat_column(column, cells):
    write_retried_table("a.csv", column, cells)
    assert pool_files("a.csv", repeat_columns=[column]).estimate == 0.5


def test_times_order_attempts_across_parquet_files():
    frame = pd.read_csv(
        write_retried_table("a.csv", "at", ORDERED_CELLS["request_time"]), parse_dates=["at"]
    )
    frame[:4].to_parquet("a.parquet")
    frame[4:].to_parquet("b.parquet")
    assert pool_files("a.parquet", "b.parquet", repeat_columns=["at"]).estimate == 0.5


@pytest.mark.parametrize(
    ("column", "cells"),
    [
        ("latency", (90, 45)),
        ("response_time", (9.5, 2)),
        ("time", ("2/3/26 9:00", "2/3/26 10:00")),
        (":row", ("", "")),
    ],
)
def test_unequal_attempts_without_an_order_are_refused(column, cells):
    write_retried_table("a.csv", column.lstrip(":"), cells)
    with pytest.raises(InvalidRecordError, match=r"no column orders.*--repeats planned"):
        open_files("a.csv", repeat_columns=[column])
    assert list_records("a.csv", repeat_columns=[column], has_planned_repeats=True)


@pytest.mark.parametrize(
    ("column", "cells"),
    [
        ("retry", (0, 1)),
        ("retry", ("", 1)),
        ("retry", (False, True)),
        ("at", ORDERED_CELLS["logged"]),
    ],
)
def test_retry_column_declares_retries_of_one_trial_on_any_worker(column, cells):
    rows = [(test_id, cells[retry], f"w{retry}", score) for test_id, retry, score in RETRIED_ROWS]
    write_table("a.csv", f"test_id {column} worker score", rows)
    records = list_records("a.csv", retry_column="at" if column == "at" else None)
    assert {(item.trial, item.retry, item.estimate) for item in records} == {
        ("0", 0, 0.5),
        ("0", 1, 1),
    }


def test_outcome_of_each_attempt_is_a_measurement():
    rows = [(*row, ("failed", "passed")[row[2]]) for row in RETRIED_ROWS]
    assert pool_files(write_table("a.csv", "test_id attempt score status", rows)).estimate == 0.5


def test_retry_column_without_an_order_is_refused():
    with pytest.raises(InvalidRecordError, match=r"'retry' must order.*got again, first"):
        open_files(write_retried_table("a.csv", "retry", ("first", "again")))


def test_retry_of_an_undeclared_trial_does_not_count():
    rows = [("a", 0, 1, 1), ("a", 0, 0, 0), ("a", 1, 0, 0), ("b", 0, 0, 0)]
    (record,) = list_records(write_table("a.csv", "test_id trial retry score", rows))
    assert (record.trial, record.scores) == (None, {"a": [0, 0], "b": 0})


def build_trial_rows():
    """Return 3 trials of 20 tasks in each of two domains, with measurements."""
    rng = random.Random(0)
    return [
        (domain, task, trial, rng.randrange(2), rng.random(), rng.choice(["stop", "limit"]))
        for domain in ("airline", "retail")
        for task in range(20)
        for trial in range(3)
    ]


TRIAL_HEADER = "domain task_id trial reward cost reason"


def test_trials_may_differ_in_their_measurements():
    write_table("a.csv", TRIAL_HEADER, build_trial_rows())
    records = list_records("a.csv", where={"domain": "airline"})
    assert [(item.trial, len(item.scores)) for item in records] == [
        (f"trial={i}", 20) for i in range(3)
    ]


def test_refusal_names_the_column_that_separates_tests_and_no_measurement():
    write_table("a.csv", TRIAL_HEADER, build_trial_rows())
    with pytest.raises(
        InvalidRecordError, match="--test-column domain --test-column task_id"
    ) as raised:
        open_files("a.csv")
    assert "cost" not in str(raised.value)


def test_unnumbered_attempts_are_not_advised_to_become_tests():
    write_table("a.csv", "task_id reward cost", [(row[1], *row[3:5]) for row in build_trial_rows()])
    with pytest.raises(InvalidRecordError, match="--repeat-column :row") as raised:
        open_files("a.csv")
    assert "--test-column" not in str(raised.value)


def test_column_of_unknown_name_that_divides_each_test_alike_is_refused():
    rows = [(*row[1:4], "aab"[row[2]]) for row in build_trial_rows()[:60]]
    with pytest.raises(InvalidRecordError, match=r"differ in flavor.*--where flavor=VALUE"):
        open_files(write_table("a.csv", "task_id trial reward flavor", rows))


def test_trials_are_declared_only_if_all_tests_have_them():
    write_table("a.csv", TRIAL_HEADER, build_trial_rows()[:59])
    assert [record.trial for record in list_records("a.csv")] == [None]
    assert len({record.trial for record in list_records("a.csv", has_planned_repeats=True)}) == 3


@pytest.mark.parametrize("row_count", [59, 60])
def test_order_of_the_rows_changes_no_record(row_count):
    rows = build_trial_rows()[:row_count]
    expected = list_records(write_table("a.csv", TRIAL_HEADER, rows))
    random.Random(1).shuffle(rows)
    assert list_records(write_table("a.csv", TRIAL_HEADER, rows)) == expected


def test_workers_that_number_their_own_trials_share_none():
    rows = [(test_id, worker, 0, 1) for test_id in "ab" for worker in ("w1", "w2")]
    records = list_records(write_table("a.csv", "test_id worker trial score", rows))
    assert [record.trial for record in records] == ["w1/trial=0", "w2/trial=0"]


def test_tables_of_two_unnamed_models_are_refused():
    for name, pass_count in ("a", 6), ("b", 18):
        rows = [(f"{index}-case", int(index < pass_count)) for index in range(20)]
        write_table(f"output/{name}.csv", "test_id score", rows)
    with pytest.raises(ConflictError, match=r"forkline compare.*--repeat-column :file"):
        open_files("output")


def test_appended_copy_of_unnumbered_attempts_is_refused():
    rows = [(f"{index}-case", index % 2) for index in range(20)]
    with pytest.raises(InvalidRecordError, match=r"line 2 and line 22.*if it is a copy"):
        open_files(write_table("a.csv", "test_id score", rows * 2))


@pytest.mark.parametrize("cell", ["", "NaN", "nan", "N/A"])
def test_score_value_of_nan_applies_to_every_missing_score(cell):
    write_table("a.csv", "test_id score", [("a", 1), ("b", cell)])
    assert list_records("a.csv", score_values={"nan": 0})[0].scores == {"a": 1, "b": 0}


def test_retries_of_a_trial_follow_the_first_attempts_of_all_trials():
    rows = [(test_id, trial, *cells) for test_id, *cells in RETRIED_ROWS for trial in range(2)]
    assert pool_files(write_table("a.csv", "test_id trial attempt score", rows)).estimate == 0.5


def test_two_rows_of_one_trial_are_first_advised_to_be_retries():
    times = ORDERED_CELLS["request_time"]
    rows = [(test_id, 0, times[retry], score) for test_id, retry, score in RETRIED_ROWS]
    write_table("a.csv", "test_id trial at score", rows)
    with pytest.raises(
        InvalidRecordError, match=r"differ in at\. If one is a retry.*--retry-column"
    ):
        open_files("a.csv")
    assert pool_files("a.csv", retry_column="at").estimate == 0.5


def evaluate_file(name, at_least, **options):
    records = open_files(name, **options).iterate_records()
    return forkline.evaluate_gate(list(records), at_least=at_least).decision


@pytest.mark.parametrize("first_retry", [0, 1])
@pytest.mark.parametrize("design", ["equal trials", "random seeds", "lost row"])
def test_retry_without_its_first_execution_is_missing_for_a_gate(design, first_retry):
    def write_rows(retry_of_odd_tests):
        rows = [
            (f"t{test}", trial + 2 * test * (design == "random seeds"), retry, 1)
            for test, retry in enumerate([first_retry, retry_of_odd_tests] * 50)
            for trial in range(2)
        ]
        return write_table("a.csv", "test_id seed retry score", rows[design == "lost row" :])

    options = {"has_planned_repeats": design == "lost row"}
    assert evaluate_file(write_rows(first_retry), 0.8, **options) == "pass"
    assert evaluate_file(write_rows(first_retry + 1), 0.8, **options) == "inconclusive"
    assert evaluate_file(write_rows(first_retry + 1), 0.8) == "inconclusive"


def test_lists_of_retries_keep_their_number_for_a_run_with_the_first_executions():
    rows = [("a", 5, 1, 1), ("a", 7, 1, 1), ("b", 8, 1, 1), ("b", 9, 1, 0)]
    (record,) = list_records(write_table("a.csv", "test_id seed retry score", rows))
    assert (record.retry, record.scores) == (1, {"a": [1, 1], "b": [1, 0]})


@pytest.mark.parametrize("seed", range(24))
def test_retries_on_other_workers_never_count_beside_copies_or_replicates(seed):
    rng, rows = random.Random(seed), []
    replicate_count, has_times, has_seeds = 1 + seed % 3, seed // 3 % 2, seed // 6 % 2
    cells = ["2026-01-01T10:00:00", "2026-01-01T11:00:00"] if has_times else [0, 1]
    scores = [rng.randrange(2) for _ in range(80)]
    for test, score in enumerate(scores):
        workers, count = rng.sample(range(12), 12), replicate_count + (test % 16 == 0)
        key = f"t{test}", test * has_seeds
        rows += [(*key, f"w{workers.pop()}", cells[0], score) for _ in range(count)]
        rows += [(*key, f"w{workers.pop()}", cells[1], 1) for _ in range(count * (1 - score))]
    rng.shuffle(rows)
    write_table("a.csv", "test_id seed worker retry score", rows)
    result = pool_files("a.csv", has_planned_repeats=bool(has_seeds))
    assert (result.estimate, result.missing_scores) == (pytest.approx(sum(scores) / 80), None)
    expected = sorted(record.to_stored() for record in list_records("a.csv"))
    write_table("a.csv", "test_id seed worker retry score", rows[::-1])
    assert sorted(record.to_stored() for record in list_records("a.csv")) == expected


@pytest.mark.parametrize("copy_count", [0, 1, 20])
def test_speculative_copies_leave_a_gate_its_decision(copy_count):
    rows = [(f"t{test}", f"w{test % 7}", 0, test % 2) for test in range(400)]
    rows += [(f"t{test}", f"w{(test + 1) % 7}", 1, 1) for test in range(0, 400, 2)]
    rows += [(f"t{test}", f"w{(test + 2) % 7}", 0, test % 2) for test in range(copy_count)]
    write_table("a.csv", "test_id worker retry score", rows)
    assert (evaluate_file("a.csv", 0.4), evaluate_file("a.csv", 0.6)) == ("pass", "fail")


def write_replicates(lost_count):
    rows = [(f"t{test}", "w0", 0, 1) for test in range(100)]
    rows += [(f"t{test}", "w1", int(test < lost_count), 1) for test in range(100)]
    return write_table("a.csv", "test_id worker retry score", rows)


def test_replicate_worker_keeps_the_retry_of_its_lost_execution():
    records = list_records(write_replicates(40))
    assert {(x.trial, x.retry) for x in records} == {("w0", 0), ("w1", 0), ("w1", 1)}
    assert evaluate_file("a.csv", 0.85) == "inconclusive"


def test_retry_that_may_belong_to_either_worker_is_refused():
    with pytest.raises(InvalidRecordError, match=r"test 't0' has a retry.*column `trial`"):
        open_files(write_replicates(60))


@pytest.mark.parametrize("time", ["2026-03-01T09:00:00Z", "1772355600"])
@pytest.mark.parametrize("options", [{"retry_column": "at"}, {"repeat_columns": ["at"]}])
def test_empty_time_is_refused_only_where_it_decides_the_order(options, time):
    with pytest.raises(InvalidRecordError, match=r"a\.csv: line 2: test '0-case'.*no time"):
        open_files(write_retried_table("a.csv", "at", (time, "")), **options)
    write_table("a.csv", "test_id at score", [("a", time, 0), ("b", "", 1)])
    assert pool_files("a.csv", **options).estimate == 0.5


def test_attempt_numbers_order_attempts_without_a_time():
    times = "2026-03-01T09:00:00Z", ""
    rows = [(test_id, retry, times[retry], score) for test_id, retry, score in RETRIED_ROWS]
    write_table("a.csv", "test_id attempt at score", rows)
    assert pool_files("a.csv", repeat_columns=["at"]).estimate == 0.5


def test_speculative_copy_keeps_the_trials_and_their_weights():
    rng = random.Random(0)
    rows = [
        (f"t{test}", trial, f"w{rng.randrange(3)}", 0, rng.randrange(2))
        for test in range(30)
        for trial in range(3)
    ]
    header, copy = "test_id trial worker retry score", (*rows[0][:2], "spare", *rows[0][3:])
    expected = pool_files(write_table("a.csv", header, rows)).estimate
    assert pool_files(write_table("a.csv", header, [*rows, copy])).estimate == expected
    assert {record.trial for record in list_records("a.csv")} == {"trial=0", "trial=1", "trial=2"}


@pytest.mark.parametrize("missing_score", ["unknown", "random", 0])
def test_final_executions_pool_alike_under_equal_and_random_seeds(missing_score):
    def evaluate_table(has_random_seeds):
        rng = random.Random(0)
        rows = [
            (f"t{test}", trial + 1000 * test * has_random_seeds, retry, int(retry == 0))
            for test in range(200)
            for trial, retry in enumerate(rng.choices([0, 1, 2], [30, 2, 1], k=4))
        ]
        write_table("a.csv", "test_id seed retry score", rows)
        records = list(open_files("a.csv").iterate_records())
        estimate = forkline.pool(records, missing_score=missing_score).estimate
        assert estimate == pytest.approx(sum(row[3] for row in rows) / len(rows))
        report = forkline.evaluate_gate(records, at_least=0.98, missing_score=missing_score)
        return report.decision, pytest.approx(report.gate_interval.upper)

    assert evaluate_table(True) == evaluate_table(False)


@pytest.mark.parametrize("seed", range(24))
def test_retry_numbers_of_final_executions_never_change_the_estimate(seed):
    rng, options = random.Random(seed), {"has_planned_repeats": seed % 3 == 0}
    rows = [
        (f"t{test}", trial, f"w{test % 3}", rng.choice([0, 0, 1, 2]), rng.randrange(2))
        for test in range(3000 if seed == 1 else 30)
        for trial in range(rng.randint(2, 5))
        if seed % 2 or rng.random() < 0.9
    ]
    header = "test_id trial worker retry score"
    result = pool_files(write_table("a.csv", header, rows), **options)
    first_executions = [(*row[:3], 0, row[4]) for row in rows]
    expected = pool_files(write_table("b.csv", header, first_executions), **options)
    assert result.estimate == pytest.approx(expected.estimate)


def test_unequal_lists_that_all_have_a_lost_execution_are_partial():
    rows = [(f"t{test}", trial, trial % 2, 1) for test in range(30) for trial in range(3)]
    write_table("a.csv", "test_id trial retry score", rows[:-1])
    assert "each has a retry without its first execution" in open_files("a.csv").gaps[0]
    assert not open_files("a.csv", has_planned_repeats=True).gaps


@pytest.mark.parametrize(
    "retries", [("1", "01"), ("", "0"), ("2026-01-01T10:00:00Z", "2026-01-01T11:00:00+01:00")]
)
def test_two_rows_of_one_retry_are_refused_in_any_spelling(retries):
    rows = [(f"t{n}", 0, retry, score) for n in range(20) for score, retry in enumerate(retries)]
    with pytest.raises(InvalidRecordError, match="have the same test"):
        open_files(write_table("a.csv", "test_id trial retry score", rows))
