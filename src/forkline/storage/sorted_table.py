"""A durable map from text keys to bytes, in key order. `SqliteTable` implements it on a file."""

import errno
import os
import sqlite3
import threading
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Protocol

import xxhash

from forkline.errors import CorruptDataError, StorageFullError
from forkline.storage.os_errors import NO_SPACE_ERRNOS
from forkline.storage.sqlite_wal import find_wal_damage

MAX_STATEMENT_ROWS = 48  # so few distinct statements all stay in the connection's cache
# Free pages in the file, and as much journal, let small writes succeed on a full disk.
RESERVED_BYTES = 2**19
_COUNT_FREE_BYTES = "SELECT freelist_count * page_size FROM pragma_freelist_count, pragma_page_size"
_CREATE = (
    "CREATE TABLE IF NOT EXISTS entries"
    " (key TEXT PRIMARY KEY, value BLOB NOT NULL, checksum BLOB NOT NULL)"
)
_SCAN = "SELECT key, value, checksum FROM entries WHERE key >= ? AND key < ? ORDER BY key LIMIT ?"
# SQLite quotes a damaged schema in its message, which Python then fails to decode.
SQLITE_ERRORS = (sqlite3.Error, UnicodeDecodeError)
_IO_ERROR_CODES = (sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CANTOPEN, sqlite3.SQLITE_BUSY)


class SortedTable(Protocol):
    """Every method blocks: call it through `Disk.run`.

    Raises:
        CorruptDataError: the table is damaged. Call `discard`.
        StorageFullError: the disk is full, and the table is unchanged.
        OSError: any other failure of the disk.
    """

    def scan(self, start: str, end: str, limit: int) -> dict[str, bytes]:
        """Return the first `limit` entries with `start` <= key < `end`."""

    def write(self, changes: Mapping[str, bytes | None]) -> None:
        """Apply `changes` atomically, and fsync them. A value of None deletes its key."""

    def verify_structure(self) -> None:
        """Read the whole table. A damaged index hides rows from `scan` without an error."""

    def discard(self) -> None:
        """Make the table empty, whatever state it is in."""


class SqliteTable:
    """Opens its file at the first use, in a time that does not depend on the file's size."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._connection: sqlite3.Connection | None = None
        self._lock = threading.Lock()

    def scan(self, start: str, end: str, limit: int) -> dict[str, bytes]:
        with self._use_connection() as connection:
            rows = connection.execute(_SCAN, (start, end, limit)).fetchall()
        for key, value, checksum in rows:
            is_well_formed = isinstance(key, str) and isinstance(value, bytes)
            if not is_well_formed or checksum != _compute_checksum(key, value):
                raise CorruptDataError(f"{self._path}: the entry {key!r} fails its checksum")
        return {key: value for key, value, _ in rows}

    def write(self, changes: Mapping[str, bytes | None]) -> None:
        """Uses few statements: each must take the interpreter lock back from the event loop."""
        rows = [(k, v, _compute_checksum(k, v)) for k, v in changes.items() if v is not None]
        deleted_keys = [(key,) for key, value in changes.items() if value is None]
        with self._use_connection() as connection, connection:
            _execute_in_pages(
                connection, "DELETE FROM entries WHERE key IN ({})", "?", deleted_keys
            )
            _execute_in_pages(connection, "REPLACE INTO entries VALUES {}", "(?, ?, ?)", rows)
        with suppress(StorageFullError), self._use_connection() as connection:
            self._reserve_space(connection)

    def verify_structure(self) -> None:
        with self._use_connection() as connection:
            [(verdict,)] = connection.execute("PRAGMA integrity_check(1)").fetchall()
        if verdict != "ok":
            raise CorruptDataError(f"{self._path}: {verdict}")

    def discard(self) -> None:
        self.close()
        rename_damaged_database(self._path)

    def close(self) -> None:
        with self._lock:
            if self._connection is not None:
                self._connection.close()
                self._connection = None

    def _reserve_space(self, connection: sqlite3.Connection) -> None:
        """SQLite reuses the pages of a deleted row, and never shrinks a persistent journal."""
        [(free_bytes,)] = connection.execute(_COUNT_FREE_BYTES).fetchall()
        if free_bytes >= RESERVED_BYTES // 2:
            return
        try:
            with Path(f"{self._path}-journal").open("ab") as journal:
                os.posix_fallocate(journal.fileno(), 0, RESERVED_BYTES)
        except OSError as error:
            if error.errno in NO_SPACE_ERRNOS:
                return
            raise
        with connection:
            connection.execute(
                "INSERT INTO entries VALUES ('', zeroblob(?), x'')", (RESERVED_BYTES,)
            )
            connection.execute("DELETE FROM entries WHERE key = ''")

    @contextmanager
    def _use_connection(self) -> Iterator[sqlite3.Connection]:
        with self._lock:
            try:
                self._connection = self._connection or self._open_database()
                yield self._connection
            except SQLITE_ERRORS as error:
                primary_code = getattr(error, "sqlite_errorcode", 0) & 0xFF
                if primary_code == sqlite3.SQLITE_FULL:
                    raise StorageFullError(f"cannot write {self._path}: {error}") from error
                if primary_code in _IO_ERROR_CODES:
                    raise OSError(errno.EIO, str(error), str(self._path)) from error
                raise CorruptDataError(f"{self._path}: {error}") from error

    def _open_database(self) -> sqlite3.Connection:
        wal_path = Path(f"{self._path}-wal")
        if wal_path.exists() and (offset := find_wal_damage(wal_path.read_bytes())) is not None:
            raise CorruptDataError(f"{wal_path}: invalid checksum or salt at offset {offset}")
        self._path.touch(mode=0o600)
        connection = sqlite3.connect(self._path, check_same_thread=False)
        try:
            # With an exclusive lock, the WAL of an earlier release needs no shared-memory file.
            connection.execute("PRAGMA locking_mode = EXCLUSIVE")
            # SQLite takes a damaged frame of a WAL for its end, and drops all later commits.
            connection.execute("PRAGMA journal_mode = PERSIST")
            connection.execute("PRAGMA synchronous = FULL")
            # Otherwise the journal of a large statement spills to the temporary directory.
            connection.execute("PRAGMA temp_store = MEMORY")
            # Otherwise the pages that one transaction adds and frees are a hole in the file.
            connection.execute("PRAGMA secure_delete = ON")
            connection.execute(_CREATE)
        except SQLITE_ERRORS:
            connection.close()
            raise
        return connection


def _execute_in_pages(
    connection: sqlite3.Connection, template: str, row_text: str, rows: Sequence[tuple[object, ...]]
) -> None:
    for start in range(0, len(rows), MAX_STATEMENT_ROWS):
        page = rows[start : start + MAX_STATEMENT_ROWS]
        statement = template.format(", ".join([row_text] * len(page)))
        connection.execute(statement, [value for row in page for value in row])


def rename_damaged_database(database_path: Path) -> None:
    """Keep the files under other names, since they may hold the last copy of a result."""
    for suffix in ("-journal", "-wal", ""):
        if (path := Path(f"{database_path}{suffix}")).exists():
            path.replace(f"{database_path}.damaged{suffix}")


def _compute_checksum(key: str, value: bytes) -> bytes:
    return xxhash.xxh3_64_digest(key.encode() + value)
