"""The SQLite table that holds a node's copy of the metadata."""

import errno
import random
import sqlite3
from contextlib import closing, suppress
from unittest import mock

import pytest

from forkline.errors import CorruptDataError
from forkline.storage import sorted_table
from forkline.storage.disk import LocalDisk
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
        with pytest.raises(CorruptDataError, match="discarded"):
            table.write({"header": b"complete"})
        with pytest.raises(CorruptDataError, match="discarded"):
            table.scan("", "z", 1)
        table.discard()  # each caller that meets the error repeats this
    with closing(SqliteTable(path)) as table:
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


def verify_entries(table):
    table.scan("", "z", 10**6)


def remove_ranges(path, *, has_digest):
    """Give the file the format of an earlier release."""
    with closing(sqlite3.connect(path)) as connection:
        connection.execute("DROP TABLE ranges")
        if not has_digest:
            connection.execute("PRAGMA user_version = 0")


def write_two_versions(table, path):
    """Return the file's content from before the deletion of runs/000."""
    verify_entries(table)
    table.write({f"runs/{index:03}": b"sealed " for index in range(600)})
    old_content = path.read_bytes()
    table.write({"runs/000": b"deleted"})
    return old_content


@pytest.mark.parametrize("damaged_key", [b"suns/b", b"puns/b", b"runs/c"])
def test_key_that_the_index_hides_is_not_reported_as_absent(tmp_path, damaged_key):
    path = tmp_path / "table"
    with closing(SqliteTable(path)) as table:
        table.write(dict.fromkeys(["runs/a", "runs/b", "runs/d"], b"deleted"))
    before_index_key, _, after_index_key = path.read_bytes().rpartition(b"runs/b")
    path.write_bytes(before_index_key + damaged_key + after_index_key)
    with closing(SqliteTable(path)) as table:
        with pytest.raises(CorruptDataError):
            table.scan("runs/b", "runs/b\x01", 1)
        for key in "runs/a", "runs/d":
            with suppress(CorruptDataError):
                assert table.scan(key, f"{key}\x01", 1) == {key: b"deleted"}


def test_file_that_is_overwritten_while_open_is_neither_read_nor_written(tmp_path):
    path = tmp_path / "table"
    with closing(SqliteTable(path)) as table:
        path.write_bytes(write_two_versions(table, path))
        with pytest.raises(CorruptDataError, match="overwritten"):
            table.write({"header": b""})
        with pytest.raises(CorruptDataError, match="overwritten"):
            table.scan("runs/", "runs/1", 1)


def test_old_pages_under_a_current_header_fail_the_verification(tmp_path):
    path = tmp_path / "table"
    with closing(SqliteTable(path)) as table:
        old_content = write_two_versions(table, path)
    path.write_bytes(path.read_bytes()[:100] + old_content[100:])
    with closing(SqliteTable(path)) as table, pytest.raises(CorruptDataError, match="digest"):
        table.read_values(["runs/000"])


def test_old_page_is_found_by_the_first_read_of_a_reopened_table(tmp_path):
    path = tmp_path / "table"
    with closing(SqliteTable(path)) as table:
        old_content = write_two_versions(table, path)
    content = path.read_bytes()
    for offset in range(4096, len(content), 4096):
        page = old_content[offset : offset + 4096]
        if page != content[offset : offset + 4096]:
            path.write_bytes(content[:offset] + page + content[offset + 4096 :])
            with closing(SqliteTable(path)) as table, suppress(CorruptDataError):
                assert table.read_values(["runs/000"]) == {"runs/000": b"deleted"}


def test_reopened_table_reads_only_the_range_of_a_key(tmp_path, monkeypatch):
    with closing(SqliteTable(tmp_path / "table")) as table:
        table.write({f"runs/{index:04}": b"" for index in range(5000)})
    checksum = mock.Mock(wraps=sorted_table._compute_checksum)
    monkeypatch.setattr(sorted_table, "_compute_checksum", checksum)
    with closing(SqliteTable(tmp_path / "table")) as table:
        assert table.read_values(["runs/2500", "runs/2500-absent"]) == {"runs/2500": b""}
    assert checksum.call_count < 3 * sorted_table.RANGE_ROW_COUNT


@pytest.mark.parametrize("has_digest", [False, True])
def test_table_of_an_earlier_release_gains_its_ranges(tmp_path, has_digest):
    path, entries = tmp_path / "table", {f"{index:03}": b"1" for index in range(200)}
    with closing(SqliteTable(path)) as table:
        table.write(entries)
    remove_ranges(path, has_digest=has_digest)
    for value in b"2", b"3":
        with closing(SqliteTable(path)) as table:
            assert table.scan("", "z", 999) == entries
            table.write(entries := entries | {"new": value})
    with closing(sqlite3.connect(path)) as connection:
        assert connection.execute("SELECT sum(row_count) FROM ranges").fetchall() == [(201,)]


@pytest.mark.parametrize("is_reopened", [False, True])
@pytest.mark.parametrize("key_count", [3, 600], ids=["leaf", "interior"])
def test_damaged_header_of_an_index_page_hides_no_key(tmp_path, key_count, is_reopened):
    root_offset = 2 * 4096
    entries = {f"runs/{index:03}": b"deleted" for index in range(key_count)}
    for bit_index in range(16 * 8):
        path = tmp_path / "table"
        path.unlink(missing_ok=True)
        table = SqliteTable(path)
        table.write(entries)
        if is_reopened:
            table.close()
            (table := SqliteTable(path)).read_values([])
        content = bytearray(path.read_bytes())
        content[root_offset + bit_index // 8] ^= 1 << bit_index % 8
        path.write_bytes(content)
        table._connection.execute("PRAGMA shrink_memory")  # evicts the intact page
        with closing(table), suppress(CorruptDataError):
            for key, value in entries.items():
                assert table.scan(key, f"{key}\x01", 1) == {key: value}, bit_index


@pytest.mark.parametrize("key_count", [3, 600], ids=["leaf", "interior"])
def test_damaged_header_of_an_index_page_shortens_no_scan(tmp_path, key_count):
    root_offset = 2 * 4096
    entries = {f"i/sealed/{index:03}": b"" for index in range(key_count)}
    for bit_index in range(16 * 8):
        path = tmp_path / "table"
        path.unlink(missing_ok=True)
        verify_entries(table := SqliteTable(path))
        table.write(entries)
        content = bytearray(path.read_bytes())
        content[root_offset + bit_index // 8] ^= 1 << bit_index % 8
        path.write_bytes(content)
        table._connection.execute("PRAGMA shrink_memory")  # evicts the intact page
        with closing(table), suppress(CorruptDataError):
            assert table.scan("i/", "j", 1000) == entries, bit_index


def test_first_verification_finds_rows_that_an_index_page_hides(tmp_path):
    """A table of an earlier release has no digest to compare."""
    path = tmp_path / "table"
    with closing(SqliteTable(path)) as table:
        table.write({f"i/sealed/{index}": b"" for index in range(3)})
    remove_ranges(path, has_digest=False)
    content = bytearray(path.read_bytes())
    content[2 * 4096 + 4] ^= 1  # the low byte of the cell count in the root page of the index
    path.write_bytes(content)
    with closing(SqliteTable(path)) as table, pytest.raises(CorruptDataError):
        verify_entries(table)


def test_scans_between_writes_and_restarts_find_no_damage(tmp_path, monkeypatch):
    monkeypatch.setattr(sorted_table, "RANGE_ROW_COUNT", 2)
    rng, keys = random.Random(0), [f"{index:03}" for index in range(600)]
    expected = dict.fromkeys(keys, b"")
    with closing(SqliteTable(tmp_path / "table")) as table:
        table.write(expected)
        for step in range(600):
            changes = {key: rng.choice([None, b"", b"1"]) for key in rng.sample(keys, 9)}
            table.write(changes)
            expected |= changes
            start, end, limit = (
                rng.choice(["", *keys]),
                rng.choice(keys),
                rng.choice([0, 1, 9, 999]),
            )
            items = [(k, v) for k, v in expected.items() if start <= k < end and v is not None]
            assert list(table.scan(start, end, limit).items()) == items[:limit]
            if step % 170 == 20:
                table.close()


@pytest.mark.parametrize("damaged_text", [b"sealed result", b"SQLite format", b"CREATE TABLE"])
def test_damage_behind_the_cache_is_found_once_it_is_dropped(tmp_path, damaged_text):
    def read_from_device(table):
        table.drop_caches()
        return table.scan("", "z", 1)

    path = tmp_path / "table"
    with closing(SqliteTable(path)) as table:
        table.write({"run": b"sealed result"})
        assert read_from_device(table) == {"run": b"sealed result"}
        path.write_bytes(path.read_bytes().replace(damaged_text, damaged_text[::-1]))
        with pytest.raises(CorruptDataError):
            read_from_device(table)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_no_write_goes_to_a_deleted_file(tmp_path, is_replaced):
    path = tmp_path / "table"
    with closing(SqliteTable(path)) as table:
        table.write({"a": b"1"})
        content = path.read_bytes()
        path.unlink()
        if is_replaced:
            path.write_bytes(content)
        for operation in table.drop_caches, lambda: table.write({"b": b"2"}):
            with pytest.raises(CorruptDataError, match="deleted or replaced"):
                operation()


@pytest.mark.parametrize("offset", [0, 3, 4, 7, 8], ids=lambda offset: f"byte_{offset}")
def test_scrub_finds_a_damaged_free_list(tmp_path, offset):
    with closing(SqliteTable(path := tmp_path / "table")) as table:
        table.write({f"runs/{index}": bytes(20_000) for index in range(500)})
        table.write({f"runs/{index}": None for index in range(1, 500)})  # several trunk pages
        table.drop_caches()
        content = bytearray(path.read_bytes())
        page_size, trunk_number = int.from_bytes(content[16:18]), int.from_bytes(content[32:36])
        content[(trunk_number - 1) * page_size + offset] ^= 1
        path.write_bytes(content)
        with pytest.raises(CorruptDataError, match="free pages"):
            table.drop_caches()


@pytest.mark.parametrize("damage", [None, "unzeroed leaf", "used page"])
@pytest.mark.parametrize("leaf_index", [0, 50])
def test_scrub_finds_a_used_page_in_the_free_list(tmp_path, monkeypatch, damage, leaf_index):
    """An earlier release did not zero the pages that it freed, which is no damage."""

    def verify_free_pages():
        table.drop_caches()
        number = 0
        while number is not None:
            number = table.verify_free_pages(number)

    monkeypatch.setattr(sorted_table, "FREE_PAGE_COUNT", 10)
    with closing(SqliteTable(path := tmp_path / "table")) as table:
        table.write({f"runs/{index}": bytes(20_000) for index in range(60)})
        table.write({f"runs/{index}": None for index in range(50)})
        content = bytearray(path.read_bytes())
        page_size, trunk_number = int.from_bytes(content[16:18]), int.from_bytes(content[32:36])
        offset = (trunk_number - 1) * page_size + 8 + 4 * leaf_index
        if damage == "used page":  # one that the first call does not reach
            used_number = content.rindex(b"runs/") // page_size + 1
            content[offset : offset + 4] = used_number.to_bytes(4)
        elif damage:
            content[(int.from_bytes(content[offset : offset + 4]) - 1) * page_size] = 13
        path.write_bytes(content)
        if damage is None:
            monkeypatch.setattr(table, "_verify_structure", None)  # it holds the lock for long
        if damage == "used page":
            table.drop_caches()
            with pytest.raises(CorruptDataError):
                verify_free_pages()
        else:
            verify_free_pages()


def fail_queries(monkeypatch, code, unreadable_names=()):
    """Make SQLite fail with `code`, and the reads of the named files with `EIO`."""
    read_ranges = LocalDisk.read_ranges

    def read_or_fail(disk, path, ranges):
        if path in unreadable_names:
            raise OSError(errno.EIO, "a bad sector")
        return read_ranges(disk, path, ranges)

    error = sqlite3.DatabaseError("a failed query")
    error.sqlite_errorcode = code
    monkeypatch.setattr(SqliteTable, "_read_range", mock.Mock(side_effect=error))
    monkeypatch.setattr(LocalDisk, "read_ranges", read_or_fail)
    monkeypatch.setattr(LocalDisk, "sleep", mock.Mock())


@pytest.mark.parametrize(
    ("code", "unreadable_names", "is_marked"),
    [
        (sqlite3.SQLITE_CORRUPT, [], False),
        (sqlite3.SQLITE_CORRUPT, ["table"], True),
        (sqlite3.SQLITE_CORRUPT, ["table", "table-journal", "identity.json"], False),
        (sqlite3.SQLITE_IOERR_CORRUPTFS, ["table"], True),
        (sqlite3.SQLITE_IOERR_CORRUPTFS, ["table-journal"], False),
        (sqlite3.SQLITE_IOERR_FSYNC, ["table"], False),
    ],
)
def test_only_a_lasting_read_error_is_damage(tmp_path, code, unreadable_names, is_marked):
    (tmp_path / "identity.json").write_text("{}")
    with closing(SqliteTable(tmp_path / "table")) as table:
        table.write({"run": b"sealed result"})
        with pytest.MonkeyPatch.context() as monkeypatch:
            fail_queries(monkeypatch, code, unreadable_names)
            with pytest.raises(OSError, match="Errno 5"):
                table.scan("", "z", 1)
    assert (tmp_path / "table.unreadable").exists() == is_marked
    assert (tmp_path / "table-journal").exists() == (unreadable_names != ["table-journal"])
    with closing(SqliteTable(tmp_path / "table")) as table:
        assert table.scan("", "z", 1) == {"run": b"sealed result"}


@pytest.mark.parametrize("new_value", [b"x" * 100, b"x" * 9000], ids=["in place", "new pages"])
def test_unreadable_journal_of_an_interrupted_transaction_is_kept(tmp_path, new_value):
    (tmp_path / "identity.json").write_text("{}")
    path, journal_path = tmp_path / "table", tmp_path / "table-journal"
    entries = {f"run{index:03}": bytes(100) for index in range(200)}
    with closing(SqliteTable(path)) as table:
        table.write(entries)
    with closing(sqlite3.connect(path)) as connection:
        connection.execute("PRAGMA cache_size = 1")  # so that pages are written before the commit
        connection.execute("UPDATE entries SET value = ? WHERE key < 'run150'", (new_value,))
        crash_contents = {item: item.read_bytes() for item in (path, journal_path)}
    for item, content in crash_contents.items():
        item.write_bytes(content)
    error = sqlite3.OperationalError("disk I/O error")
    error.sqlite_errorcode = sqlite3.SQLITE_IOERR_READ
    with closing(SqliteTable(path)) as table:
        with pytest.MonkeyPatch.context() as monkeypatch:
            fail_queries(monkeypatch, sqlite3.SQLITE_IOERR_READ, ["table-journal"])
            monkeypatch.setattr(SqliteTable, "_open_database", mock.Mock(side_effect=error))
            with pytest.raises(OSError, match="table-journal"):
                table.scan("", "z", 1)
        assert (tmp_path / "table.unreadable").exists()
        assert table.scan("", "z", 999) == entries
