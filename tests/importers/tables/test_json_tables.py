"""A table in JSON has the result of the same table in CSV."""

import json

import pandas as pd
import pytest

from forkline.errors import InvalidRecordError
from forkline.importers.tables.json_tables import read_json_table
from tests.importers.test_agent_harnesses import pool_files

FRAME = pd.DataFrame({"id": list("abcde"), "score": [1, 0, None, 1, 1], "repo": list("xxyyy")})
LINES = FRAME.to_json(orient="records", lines=True)


@pytest.mark.parametrize(
    "content",
    [
        LINES.encode(),
        LINES.replace("\n", "\r\n\r\n").encode("utf-8-sig"),
        LINES.encode("utf-16"),
        FRAME.to_json(orient="records", indent=2).encode(),
        FRAME.to_json().encode(),
        FRAME.set_index("id").to_json(orient="index").encode(),
        json.dumps(FRAME.to_dict("records")).encode(),  # with NaN
        json.dumps(FRAME.to_dict("list")).encode(),
    ],
)
def test_layouts_have_one_result(tmp_path, content):
    FRAME.to_csv(tmp_path / "a.csv", index=False)
    (tmp_path / "a.json").write_bytes(content)
    (result, _), (expected, _) = (pool_files(tmp_path / name) for name in ("a.json", "a.csv"))
    assert (result.estimate, result.missing_scores.count) == (0.75, 1)
    assert result.interval == expected.interval


def test_nested_keys_are_columns(tmp_path):
    rows = [{"id": index, "grades": {"judge": index % 2}} for index in range(4)]
    (path := tmp_path / "a.json").write_text(json.dumps(rows))
    assert pool_files(path, score_columns=["grades.judge"])[0].estimate == 0.5


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ('{"id": "f", "sco', "line 6: not valid JSON"),
        ("[1]", "line 6: a row must be a JSON object"),
        ('{"id": "f", "score": 0, "score": 1}', "line 6: .* key 'score' twice"),
        ('{"score": 1}', "line 6: column 'id' is empty"),
    ],
)
def test_invalid_line_is_named(tmp_path, line, message):
    (path := tmp_path / "a.jsonl").write_text(LINES + line)
    with pytest.raises(InvalidRecordError, match=message):
        pool_files(path)


@pytest.mark.parametrize("row", [b"{}", b'{"id": null, "score": null}'])
def test_row_without_a_value_is_refused(row):
    with pytest.raises(InvalidRecordError, match="line 2: a row must have a test ID"):
        read_json_table([b'{"id": "a", "score": 1}\n' + row], len)


@pytest.mark.parametrize("chunk_size", [1, 20, 1000])
def test_rows_and_their_lines_do_not_depend_on_the_chunks(chunk_size):
    text = b'{"id":"a:","score":1}\n\n{"id":"b","score":NaN}\n{"id":"c","x":2}\n{"id":\n"d"}'
    chunks = [text[start : start + chunk_size] for start in range(0, len(text), chunk_size)]
    table = read_json_table(chunks, len)
    cells = [column.list_cells(slice(None)) for column in table.columns]
    assert str(cells) == "[['a:', 'b', 'c', 'd'], [1, nan, None, None], [None, None, 2, None]]"
    assert list(map(table.get_position, range(4))) == ["line 1", "line 3", "line 4", "line 5"]


@pytest.mark.parametrize("test_id", [b"b", b"\\u003a"])
def test_repeated_key_is_refused_in_a_later_chunk(test_id):
    chunks = [b'{"id":"a","score":1}\n', b'{"id":"%s","score":0,"score":1}\n' % test_id]
    with pytest.raises(InvalidRecordError, match=r"line 2: .* the key 'score' twice"):
        read_json_table(chunks, len)


def test_error_for_invalid_utf8_names_its_line():
    chunks = ['{"id": "\xe9", "score": 1}\n'.encode()] * 2 + [b'{"id": "\xe9", "score": 1}\n']
    with pytest.raises(InvalidRecordError, match="line 3: not valid JSON in UTF-8"):
        read_json_table(iter(chunks), len)


def write_lists(path, name, cell):
    path.write_text("".join(json.dumps({"id": f"t{n}", name: cell}) + "\n" for n in range(20)))
    return path


@pytest.mark.parametrize(
    ("name", "cell"),
    [
        ("passed", [True, True, True, False]),
        ("passed", [1, 1, 1, 0]),
        ("grade", ["pass", "pass", "pass", "fail"]),
    ],
)
def test_list_of_flags_is_refused_unless_it_is_declared_as_repeats(tmp_path, name, cell):
    path = write_lists(tmp_path / "a.jsonl", name, cell)
    with pytest.raises(InvalidRecordError, match=r"line 1: .* pass --repeat-column :row"):
        pool_files(path)
    assert pool_files(path, repeat_columns=[":row"])[0].estimate == 0.75
    assert pool_files(path, has_planned_repeats=True)[0].estimate == 0.75


@pytest.mark.parametrize(
    ("name", "cell", "expected"),
    [("reward", [1, 1, 1, 0], 0.75), ("passed", [True, True], 1), ("result", [0.5, 0, 1], 0.5)],
)
def test_list_of_scores_or_of_equal_flags_holds_repeats(tmp_path, name, cell, expected):
    assert pool_files(write_lists(tmp_path / "a.jsonl", name, cell))[0].estimate == expected


@pytest.mark.parametrize("flags", [[True, False], [True, True], [True]])
def test_list_of_flags_in_an_unselected_column_is_left_out(tmp_path, flags):
    rows = ({"id": f"t{n}", "score": n % 2, "passed": flags} for n in range(20))
    (path := tmp_path / "a.jsonl").write_text("\n".join(map(json.dumps, rows)))
    result, _ = pool_files(path, metric="score")
    assert (result.estimate, list(result.metrics)) == (0.5, ["score"])
