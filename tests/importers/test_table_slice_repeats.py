"""`where` on a table counts the missing repeats that it counts on the table's run."""

import pandas as pd
import pytest

from forkline import pool
from forkline.importers import FileSet, ImportOptions

WHERE = {"language": "go"}


def build_rows(language, attempt_counts, **cells):
    return [
        {"test_id": f"{index}-{language}", "language": language, "trial": trial}
        | {"score": int((index + trial) % 5 > 0)}
        | cells
        for index, count in enumerate(attempt_counts)
        for trial in range(count)
    ]


@pytest.fixture
def pool_tables(tmp_path):
    def pool_slice(tables, **options):
        paths = [tmp_path / f"{index}.csv" for index in range(len(tables))]
        for path, rows in zip(paths, tables, strict=True):
            pd.DataFrame(rows).to_csv(path, index=False)
        with FileSet(paths, ImportOptions(**options), lambda _: None) as files:
            return pool(files.iterate_records(), where=WHERE)

    return pool_slice


@pytest.mark.parametrize(
    ("attempt_counts", "missing_count"),
    [([1] + [2] * 20, 43), ([2] * 19, 38), ([2] * 20, 0), ([5, 2], 3), ([4] * 3, 0)],
)
def test_slice_lacks_as_many_scores_as_in_its_run(pool_tables, attempt_counts, missing_count):
    tables = [build_rows("go", attempt_counts) + build_rows("rust", [4])]

    result, expected = pool_tables(tables, where=WHERE), pool_tables(tables, tag_columns=[*WHERE])

    for item in result, expected:
        assert (item.missing_scores.count if item.missing_scores else 0) == missing_count
    for name in "estimate", "interval", "filled_estimates":
        assert getattr(result, name) == getattr(expected, name)


def test_shortest_list_gets_no_nulls_and_leaves_a_gap(tmp_path):
    rows = build_rows("go", [1], worker="a") + build_rows("go", [0, 3], worker="b", score=1)
    rows += build_rows("rust", [4], worker="a")
    rows[1]["score"] = 0
    pd.DataFrame(rows).to_csv(tmp_path / "a.csv", index=False)

    with FileSet([tmp_path / "a.csv"], ImportOptions(where=WHERE)) as files:
        assert pool(files.iterate_records(), where=WHERE).estimate == 0
        assert "at most 1 of the 4 attempts" in files.gaps[0]


def test_slice_is_even_over_all_files(pool_tables):
    tables = [
        build_rows("go", [2] * 10, worker=name) + build_rows("rust", [4], worker=name)
        for name in "ab"
    ]
    assert pool_tables(tables, where=WHERE).missing_scores is None


@pytest.mark.parametrize("column", ["model", "run", "worker", "metric"])
def test_attempts_of_another_record_or_metric_are_not_expected(pool_tables, column):
    own, other = {column: "score"}, {column: "other"}
    rows = build_rows("go", [2] * 5, **own) + build_rows("rust", [2], **own)
    rows += build_rows("rust", [4, 4], **other)
    where = WHERE | (own if column == "run" else {})
    assert pool_tables([rows], where=where).missing_scores is None


def test_attempts_from_a_work_queue_are_not_missing(pool_tables):
    rows = [row | {"worker": "ab"[row["trial"]]} for row in build_rows("go", [2] * 5)]
    rows += build_rows("rust", [2], worker="a")
    assert pool_tables([rows], where=WHERE).missing_scores is None


def test_other_rows_may_be_invalid_and_skipped_ones_are_no_attempts(pool_tables):
    rows = build_rows("go", [2] * 5) + build_rows("c", [3], score="text", test_id=None)
    rows += build_rows("rust", [4], score="skip")
    assert pool_tables([rows], where=WHERE, score_values={"skip": None}).missing_scores.count == 5


def test_equal_ids_of_two_other_slices_are_no_repeats(pool_tables):
    rows = build_rows("go", [1] * 15)
    rows += build_rows("c", [1], test_id="q0") + build_rows("rust", [1], test_id="q0")
    assert pool_tables([rows], where=WHERE).missing_scores is None
