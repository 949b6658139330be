"""The SQLite table that holds a node's copy of the metadata."""

from contextlib import closing

import pytest

from forkline.errors import CorruptDataError
from forkline.storage.sorted_table import SqliteTable


def test_writes_last_and_scans_are_ordered_and_bounded(tmp_path):
    with closing(SqliteTable(tmp_path / "table")) as table:
        table.write({"b": b"2", "a": b"1", "d": b"", "c": b"3"})
        table.write({"c": None, "a": b"4"})
    with closing(SqliteTable(tmp_path / "table")) as table:
        assert list(table.scan("", "z", 9).items()) == [("a", b"4"), ("b", b"2"), ("d", b"")]
        assert table.scan("b", "d", 9) == table.scan("b", "z", 1) == {"b": b"2"}


@pytest.mark.parametrize("damaged_text", [b"sealed result", b"SQLite format"])
def test_damage_is_reported_and_the_file_is_kept(tmp_path, damaged_text):
    path = tmp_path / "table"
    with closing(SqliteTable(path)) as table:
        table.write({"run": b"sealed result"})
    path.write_bytes(content := path.read_bytes().replace(damaged_text, damaged_text.upper()))
    with closing(SqliteTable(path)) as table:
        with pytest.raises(CorruptDataError):
            table.scan("", "z", 1)
        table.discard()
        assert table.scan("", "z", 1) == {}
    assert (tmp_path / "table.damaged").read_bytes() == content


def test_schema_that_is_not_utf_8_is_reported_as_damage(tmp_path):
    path = tmp_path / "table"
    with closing(SqliteTable(path)) as table:
        table.write({"run": b"sealed result"})
    path.write_bytes(path.read_bytes().replace(b"CREATE TABLE", b"CREATE \xd4ABLE"))
    with closing(SqliteTable(path)) as table, pytest.raises(CorruptDataError):
        table.scan("", "z", 1)


def test_index_that_hides_a_row_fails_the_verification(tmp_path):
    path = tmp_path / "table"
    with closing(SqliteTable(path)) as table:
        table.write({"runs/a": b"sealed result"})
    before_index_key, _, after_index_key = path.read_bytes().rpartition(b"runs/a")
    path.write_bytes(before_index_key + b"suns/a" + after_index_key)
    with closing(SqliteTable(path)) as table, pytest.raises(CorruptDataError, match="index"):
        table.verify_structure()


def test_damage_beside_the_database_file_undoes_no_commit(tmp_path):
    with closing(SqliteTable(tmp_path / "table")) as table:
        table.write({"run": b"open"})
        table.write({"run": b"sealed result"})
        for path in list(tmp_path.iterdir()):  # as a crash leaves them
            content = path.read_bytes()
            content = content if path.name == "table" else content.replace(b"sealed", b"realed")
            path.with_name(f"crashed-{path.name}").write_bytes(content)
    with closing(SqliteTable(tmp_path / "crashed-table")) as table:
        assert table.scan("", "z", 1) == {"run": b"sealed result"}


def test_small_writes_need_no_further_disk_space(tmp_path):
    def get_file_sizes():
        return {path.name: path.stat().st_size for path in tmp_path.iterdir()}

    with closing(SqliteTable(tmp_path / "table")) as table:
        table.write({"header": b""})
    expected = get_file_sizes()
    with closing(SqliteTable(tmp_path / "table")) as table:
        for value in b"a", b"b":
            table.write({f"runs/{index}": value * 1000 for index in range(100)})
    assert get_file_sizes() == expected
