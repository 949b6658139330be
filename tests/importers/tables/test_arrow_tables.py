"""A table in memory has the result of the same table in a file."""

import duckdb
import pandas as pd
import pyarrow as pa
import pytest

import forkline
from forkline.errors import InvalidRecordError
from forkline.importers import ImportOptions
from forkline.importers.tables import arrow_tables

FRAME = pd.DataFrame(
    {
        "task_id": [f"t{index // 2}" for index in range(40)],
        "trial": [0, 1] * 20,
        "reward": [None if index == 7 else float(index % 3 > 0) for index in range(40)],
        "repo": [f"r{index // 8}" for index in range(40)],
    }
)
TABLE = pa.Table.from_pandas(FRAME)
CATEGORIES = pd.CategoricalDtype(["unused", *FRAME["task_id"].unique()[::-1]])


@pytest.mark.parametrize(
    "build_table",
    [
        lambda: FRAME,
        lambda: FRAME.convert_dtypes().astype({"task_id": CATEGORIES, "reward": "boolean"}),
        lambda: FRAME.set_index("task_id"),
        lambda: FRAME.sample(frac=1, random_state=0),
        lambda: duckdb.from_df(FRAME),
        lambda: TABLE.to_reader(max_chunksize=7),
        lambda: TABLE.set_column(0, "task_id", TABLE["task_id"].cast(pa.string_view())),
    ],
)
def test_table_gives_the_result_of_its_file(build_table, tmp_path):
    FRAME.to_csv(path := tmp_path / "scores.csv", index=False)
    records = forkline.read_records(path, ImportOptions(cluster_by="repo"), print)
    expected = forkline.pool(records, cluster_by="repo")
    assert forkline.pool(build_table(), cluster_by="repo") == expected
    assert expected.missing_scores.count == 1


def test_comparison_and_gates_take_tables():
    baseline = FRAME.assign(reward=0.0)
    difference = forkline.compare(FRAME, baseline).difference
    assert difference == pytest.approx(FRAME.groupby("task_id")["reward"].mean().mean())
    assert forkline.evaluate_gate(FRAME, baseline, at_least=0).decision == "pass"


def test_where_selects_a_model_and_metric_a_column():
    frame = pd.concat([FRAME.assign(model="a", f1=0.25), FRAME.assign(model="b", f1=0.75)])
    assert forkline.pool(frame, where={"model": "b"}, metric="f1").estimate == 0.75


@pytest.mark.parametrize(
    ("table", "message"),
    [
        (FRAME.drop(columns="trial"), "<table>: row 1 and row 2 have the same test 't0'"),
        (FRAME[:0], "<table>: no row has a score"),
        (FRAME.assign(repo=["a", 1] * 20), "<table>: the rows of a test differ in repo"),
        (FRAME["reward"], "<table>: not a readable table"),
    ],
)
def test_invalid_table_is_refused(table, message):
    with pytest.raises(InvalidRecordError, match=message):
        forkline.pool(table)


@pytest.mark.parametrize(
    ("cells", "expected"),
    [
        (pa.array([1, 1500, 1999], pa.timestamp("ns")), ["00:00", "00:00.000001", "00:00.000001"]),
        (pa.array([1, 2, 2], pa.duration("s")), ["0:00:01", "0:00:02", "0:00:02"]),
        (pa.array([["a", "b"], ["b", "a"], []]), ["['a', 'b']", "['b', 'a']", "[]"]),
        (pa.array([2**64 - 1, 0, 0], pa.uint64()), ["18446744073709551615", "0", "0"]),
    ],
)
def test_cells_of_each_type_become_tags(cells, expected, monkeypatch):
    monkeypatch.setattr(arrow_tables, "_BATCH_ROW_COUNT", 1)
    table = pa.table({"id": ["a1", "a2", "a3"], "score": [1, 0, 1], "kind": cells})
    [stored] = forkline.read_records(table, ImportOptions(tag_columns=["kind"]))
    tags = [tags["kind"] for _, tags in sorted(forkline.Record.from_stored(stored).tags.items())]
    assert [text.removeprefix("1970-01-01 00:") for text in tags] == expected


@pytest.mark.parametrize("index_name", [None, "task_id"])
def test_columns_of_mixed_types_are_read_as_in_csv(tmp_path, index_name):
    frame = pd.DataFrame(
        {
            "task_id": [index if index % 2 else f"t{index}" for index in range(20)],
            "reward": [1, "fail", True, None, 0.0] * 4,
            "answer": ["a", 1, 2**70, {"b": 1}, [2]] * 4,
        }
    )
    frame.to_csv(path := tmp_path / "scores.csv", index=False)
    frame = frame.set_index(index_name) if index_name else frame
    original, result = frame.copy(), forkline.pool(frame)
    assert result == forkline.pool(forkline.read_records(path, on_notice=print))
    assert (result.estimate, result.missing_scores.count) == (0.5, 4)
    assert frame.equals(original)


@pytest.mark.parametrize("has_mixed_types", [False, True])
def test_nested_fields_are_tags_as_in_json(tmp_path, has_mixed_types):
    fields = [
        {"repo": f"r{n % 24}", "answer": n if has_mixed_types and n % 2 else str(n)}
        for n in range(239)
    ]
    frame = pd.DataFrame(
        {
            "task_id": [f"t{n}" for n in range(240)],
            "reward": [int(n % 24 < 18) for n in range(240)],
            "metadata": [*fields, None],
        }
    )
    frame.to_json(path := tmp_path / "scores.jsonl", orient="records", lines=True)
    expected = forkline.pool(forkline.read_records(path)).interval
    assert forkline.pool(frame).interval == expected
    assert expected.lower < forkline.pool(frame.drop(columns="metadata")).interval.lower - 0.05
