"""A full disk has no space to merge the WAL of an earlier release into its table."""

import functools
import shutil
import sqlite3
from contextlib import closing

from forkline.storage.sorted_table import SqliteTable


def test_table_keeps_its_wal_until_the_disk_has_space(tmp_path, monkeypatch):
    class FullDiskConnection(sqlite3.Connection):
        is_full = True

        def execute(self, statement, *parameters):
            if self.is_full and "journal_mode" in statement:
                error = sqlite3.OperationalError("database or disk is full")
                error.sqlite_errorcode = sqlite3.SQLITE_FULL
                raise error
            return super().execute(statement, *parameters)

    with closing(SqliteTable(tmp_path / "old")) as table:
        table.write({"run": b"open"})
        table._connection.execute("PRAGMA journal_mode = WAL").fetchall()
        table.write({"run": b"sealed"})
        for suffix in "", "-wal":
            shutil.copy(tmp_path / f"old{suffix}", tmp_path / f"table{suffix}")
    connect = functools.partial(sqlite3.connect, factory=FullDiskConnection)
    monkeypatch.setattr(sqlite3, "connect", connect)
    with closing(SqliteTable(tmp_path / "table")) as table:
        assert table.scan("", "z", 1) == {"run": b"sealed"}
        FullDiskConnection.is_full = False
        table.write({"other": b"open"})
        assert not (tmp_path / "table-wal").exists()
        assert table.scan("", "z", 2) == {"other": b"open", "run": b"sealed"}
