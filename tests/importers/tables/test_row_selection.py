"""`where` on a table removes no test and no attempt from the run that it selects."""

import pytest

import forkline
from forkline.errors import ConflictError, InvalidRecordError
from forkline.importers import ImportOptions
from forkline.importers.checks.definition_checks import check_pooled_scores
from tests.importers.table_files import (
    change_directory,
    count_missing_scores,
    list_records,
    open_files,
    pool_files,
    write_table,
)

__all__ = ["change_directory"]

# Each of ten tests has the value "format", and only seven have "correct".
METRIC_ROWS = [(f"{index}-case", "format", int(index < 7)) for index in range(10)]
METRIC_ROWS += [(f"{index}-case", "correct", 1) for index in range(7)]


@pytest.mark.parametrize("column", ["name", "key", "metric", "scorer", "judge"])
def test_test_without_the_selected_metric_is_missing(column):
    write_table("a.csv", f"test_id {column} value", METRIC_ROWS)
    result = pool_files("a.csv", where={column: "correct"})
    assert (result.estimate, count_missing_scores(result)) == (1, 3)


@pytest.mark.parametrize("column", ["task", "dataset", "domain", "category", "eval_name", "step"])
@pytest.mark.parametrize(("id_format", "score_column"), [("{}-case", "passed"), ("{}", "score")])
def test_column_of_metrics_or_test_sets_is_refused_if_it_drops_tests(
    column, id_format, score_column
):
    rows = [(id_format.format(row[0][0]), *row[1:]) for row in METRIC_ROWS]
    write_table("a.csv", f"test_id {column} {score_column}", rows)
    where = {column: "correct"}
    with pytest.raises(InvalidRecordError, match=f"3 attempts.*'metric'.*--test-column {column}"):
        open_files("a.csv", where=where)
    result = pool_files("a.csv", where=where, test_columns=[column, "test_id"])
    assert (result.distinct_evidence.count, count_missing_scores(result)) == (7, 0)
    assert pool_files("a.csv", where={column: "format"}).estimate == 0.7


@pytest.mark.parametrize(("column", "first_id"), [("domain", 0), ("domain", 1), ("step", 5)])
def test_numbered_test_set_or_step_lacks_no_test_of_a_larger_one(column, first_id):
    rows = [(first_id + index, size, 1) for size in (4, 9) for index in range(size)]
    write_table("a.csv", f"task_id {column} reward", rows)
    result = pool_files("a.csv", where={column: "4"})
    assert (result.distinct_evidence.count, count_missing_scores(result)) == (4, 0)


@pytest.mark.parametrize("option", ["stratify_by", "weight_by"])
def test_unscored_test_without_a_weight_is_refused(option):
    write_table("a.csv", "id points score", [("a", 100, 1), ("b", 150, 1), ("c", "", "")])
    with pytest.raises(ConflictError, match="without the field points"):
        open_files("a.csv", **{option: "points"})


def test_test_of_another_file_without_the_selected_metric_is_missing():
    write_table("output/format.csv", "test_id name value", METRIC_ROWS[:10])
    write_table("output/correct.csv", "test_id name value", METRIC_ROWS[10:])
    assert count_missing_scores(pool_files("output", where={"name": "correct"})) == 3


def test_trial_without_the_selected_metric_is_missing():
    rows = [(*row, 0) for row in METRIC_ROWS]
    rows += [(f"{index}-case", name, 1, 1) for index in range(10) for name in ("format", "correct")]
    write_table("a.csv", "test_id name value trial", rows)
    write_table("b.csv", "test_id metric value trial", rows)
    assert count_missing_scores(pool_files("a.csv", where={"name": "correct"})) == 3
    assert count_missing_scores(pool_files("b.csv", metric="correct")) == 3


def test_selection_by_outcome_leaves_the_other_trials_missing():
    rows = [
        (f"{test}-case", trial, *(("timeout", 0) if test % 2 == trial else ("ok", 1)))
        for test in range(10)
        for trial in range(2)
    ]
    write_table("a.csv", "test_id trial status reward", rows)
    assert count_missing_scores(pool_files("a.csv", where={"status": "ok"})) == 10


@pytest.mark.parametrize("column", ["model", "run_id", "worker"])
def test_other_run_has_no_missing_tests(column):
    write_table("a.csv", f"test_id {column} value", METRIC_ROWS)
    result = pool_files("a.csv", where={column: "correct"})
    assert (result.distinct_evidence.count, count_missing_scores(result)) == (7, 0)


@pytest.mark.parametrize(("score", "missing_count"), [("", 1), (0, 1), ("error", 1), (1, 0)])
@pytest.mark.parametrize("column", ["model", "run", "domain"])
def test_error_row_without_a_run_is_missing_in_the_run_that_lacks_it(column, score, missing_count):
    rows = [(f"{test}-case", name, 1) for test in range(5) for name in "ab"]
    write_table("a.csv", f"test_id {column} score", [*rows[:-1], ("4-case", "", score)])
    counts = [count_missing_scores(pool_files("a.csv", where={column: name})) for name in "ab"]
    assert counts == [0, missing_count]


def test_trials_of_another_variant_are_not_missing():
    rows = [(f"{test}-case", trial, "aabb"[trial], 1) for test in range(5) for trial in range(4)]
    write_table("a.csv", "test_id trial variant score", rows)
    assert count_missing_scores(pool_files("a.csv", where={"variant": "a"})) == 0


def test_value_that_no_row_has_is_refused():
    write_table("a.csv", "test_id name value", METRIC_ROWS)
    with pytest.raises(InvalidRecordError, match="--where selects no row"):
        open_files("a.csv", where={"name": "corect"})


@pytest.mark.parametrize("trial_counts", [[1] + [2] * 20, [2] * 19, [2] * 20, [5, 2], [4] * 3])
@pytest.mark.parametrize("file_count", [1, 2])
def test_slice_of_tables_is_that_of_their_run(trial_counts, file_count):
    tables = [
        [
            (f"{index}-{language}", language, trial, int((index + trial) % 5 > 0))
            for index, count in enumerate(counts)
            for trial in range(count)
        ]
        for language, counts in (("go", trial_counts), ("rust", [4]))
    ]
    for index, rows in enumerate(tables if file_count == 2 else [tables[0] + tables[1]]):
        write_table(f"output/{index}.csv", "test_id language trial score", rows)
    expected = list_records("output", tag_columns=["language"])
    assert list_records("output", where={"language": "go"}) == expected


def test_slice_lacks_the_repeats_of_another_file():
    for language, count in ("go", 2), ("c", 4):
        rows = [(f"{i // count}-{language}", language, i % count, 1) for i in range(5 * count)]
        write_table(f"output/{language}.csv", "test_id language trial score", rows)
    assert count_missing_scores(pool_files("output", where={"language": "go"})) == 10


@pytest.mark.parametrize("test_columns", [["area", "id"], ["id", "area"]])
def test_test_column_that_groups_the_tests_is_a_tag(test_columns):
    write_table(
        "a.csv", "area id score", [(area, i, int(area == "a")) for area in "ab" for i in range(3)]
    )
    records = list_records("a.csv", test_columns=test_columns)
    assert {name for tags in records[0].tags.values() for name in tags} == {"area"}
    assert forkline.pool(records, where={"area": "b"}).estimate == 0


@pytest.mark.parametrize("option", ["cluster_by", "stratify_by", "weight_by"])
def test_column_that_the_method_reads_is_a_tag(option):
    write_table("a.csv", "id size score", [(index, index + 0.5, 1) for index in range(4)])
    assert list_records("a.csv", **{option: "size"})[0].tags["1"] == {"size": "1.5"}
    with pytest.raises(InvalidRecordError, match=f"--{option.replace('_', '-')} 'sise' is not"):
        open_files("a.csv", **{option: "sise"})


def test_unscored_test_without_a_tag_is_in_every_slice():
    rows = [(f"{index}-case", "go", 1) for index in range(4)] + [("4-case", "", "")]
    write_table("a.csv", "test_id language score", rows)
    assert count_missing_scores(pool_files("a.csv", where={"language": "go"})) == 1
    parts = open_files("a.csv").list_defined_scores()
    with pytest.raises(ConflictError, match="may be in the slice"):
        check_pooled_scores(parts, ImportOptions(where={"language": "go"}))


def test_equal_ids_of_two_other_slices_are_no_repeats():
    rows = [(f"{index}-go", "go", 1) for index in range(15)] + [("q0", "c", 1), ("q0", "rust", 0)]
    result = pool_files(write_table("a.csv", "id language score", rows), where={"language": "go"})
    assert (result.distinct_evidence.count, count_missing_scores(result)) == (15, 0)


def test_tests_that_have_only_an_error_row_are_not_dropped():
    error_rows = [(f"{index}-case", "error", 1) for index in range(7, 10)]
    write_table("a.csv", "test_id name value", METRIC_ROWS[10:] + error_rows)
    assert count_missing_scores(pool_files("a.csv", where={"name": "correct"})) == 3
    write_table("a.csv", "test_id dataset value", METRIC_ROWS[:7] + METRIC_ROWS[10:] + error_rows)
    with pytest.raises(InvalidRecordError, match="3 attempts have no row"):
        open_files("a.csv", where={"dataset": "correct"})


def test_name_of_a_metric_does_not_slice_tests_with_one_row_each():
    rows = [(f"t{index}", "correct" if index < 7 else "error", 1) for index in range(10)]
    write_table("a.csv", "test_id dataset score", rows)
    with pytest.raises(InvalidRecordError, match=r"may select a metric.*--tag-column dataset"):
        open_files("a.csv", where={"dataset": "correct"})
    result = pool_files("a.csv", where={"dataset": "correct"}, tag_columns=["dataset"])
    assert result.distinct_evidence.count == 7
    write_table("a.csv", "test_id dataset reward", rows)
    assert pool_files("a.csv", where={"dataset": "correct"}).distinct_evidence.count == 7
