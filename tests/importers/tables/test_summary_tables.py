"""A file that summarizes the other files is no test."""

import json
import random
from pathlib import Path

import pytest

from forkline.errors import InvalidRecordError
from tests.importers.table_files import change_directory, open_files, pool_files, write_table

__all__ = ["change_directory"]

ROWS = [(f"t{index}", int(index % 5 < 2)) for index in range(40)]


def write_summary(name, score, task="suite"):
    Path(name).parent.mkdir(parents=True, exist_ok=True)
    Path(name).write_text(json.dumps({"task": task, "accuracy": score}))


@pytest.mark.parametrize("score", [0.4, 40.0])
@pytest.mark.parametrize("file_count", [1, 2, 40])
@pytest.mark.parametrize("name", ["a.json", "z.json", "part1/summary.json"])
def test_summary_of_all_files_is_refused(name, file_count, score):
    for index in range(file_count):
        write_table(f"output/part{index}/rows.csv", "task accuracy", ROWS[index::file_count])
    write_summary(f"output/{name}", score)
    with pytest.raises(InvalidRecordError, match=rf"{name}: .*'suite' looks like a summary"):
        open_files("output")
    assert pool_files("output", no_summary_rows=True).design.test_count == 41


def test_summary_of_each_directory_is_refused():
    for index, rows in enumerate([ROWS[:12], ROWS[12:]]):
        write_table(f"output/{index}/rows.csv", "task accuracy", rows)
        mean = round(sum(score for _, score in rows) / len(rows), 3)
        write_summary(f"output/{index}/summary.json", 100 * mean, f"shard{index}")
    with pytest.raises(InvalidRecordError, match=r"summary\.json: .*looks like a summary"):
        open_files("output")


@pytest.mark.parametrize("is_graded", [False, True])
def test_files_of_one_test_each_are_no_summaries(is_graded):
    rng = random.Random(0)
    for index in range(60):
        write_summary(f"output/{index}.json", round(rng.random(), 2 * is_graded), f"t{index}")
    assert pool_files("output").design.test_count == 60


@pytest.mark.parametrize(
    ("name", "score", "is_test"),
    [("misc", 0.75, True), ("misc", 0.4, True), ("misc", 40, False), ("mean", 0.4, False)],
)
def test_file_named_after_its_test_like_all_others_may_have_partial_credit(name, score, is_test):
    for test_id, test_score in [*ROWS, (name, score)]:
        write_summary(f"output/{test_id}.json", test_score, test_id)
    if is_test:
        assert pool_files("output").design.test_count == 41
    else:
        with pytest.raises(InvalidRecordError, match="looks like a summary"):
            open_files("output")
