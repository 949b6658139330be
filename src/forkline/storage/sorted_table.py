"""A durable map from text keys to bytes, in key order. `SqliteTable` implements it on a file."""

import errno
import functools
import operator
import os
import sqlite3
import threading
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Protocol

import xxhash

from forkline.errors import CorruptDataError, StorageFullError
from forkline.storage.key_hashes import KeyHashes
from forkline.storage.os_errors import NO_SPACE_ERRNOS
from forkline.storage.range_digests import END_KEY, RangeDigests

MAX_STATEMENT_ROWS = 48  # so few distinct statements all stay in the connection's cache
# Free pages in the file, and as much journal, let small writes succeed on a full disk.
RESERVED_BYTES = 2**19
_COUNT_FREE_BYTES = "SELECT freelist_count * page_size FROM pragma_freelist_count, pragma_page_size"
_CREATE = (
    "CREATE TABLE IF NOT EXISTS entries"
    " (key TEXT PRIMARY KEY, value BLOB NOT NULL, checksum BLOB NOT NULL)"
)
_SELECT = "SELECT key, value, checksum FROM entries WHERE"
_SCAN = f"{_SELECT} key >= ? AND key < ? ORDER BY key LIMIT ?"
_SCAN_AFTER = f"{_SELECT} key > ? ORDER BY key LIMIT ?"
_SCAN_RANGES = f"{_SELECT} key > ? AND key <= ? ORDER BY key"
_SELECT_NEIGHBORS = (
    f"SELECT * FROM ({_SELECT} key < ? ORDER BY key DESC LIMIT 1)"
    f" UNION ALL SELECT * FROM ({_SELECT} key >= ? ORDER BY key LIMIT 1)"
)
VERIFICATION_PAGE_SIZE = 500
RANGE_ROW_COUNT = 50
_USER_VERSION_OFFSET = 60  # of a big-endian, signed 32-bit integer in the database header
# SQLite quotes a damaged schema in its message, which Python then fails to decode.
SQLITE_ERRORS = (sqlite3.Error, UnicodeDecodeError)
_IO_ERROR_CODES = (sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CANTOPEN, sqlite3.SQLITE_BUSY)

_Row = tuple[str, bytes, bytes]  # key, value and checksum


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

    def verify_next_entries(self) -> bool:
        """Continue a pass that finds hidden and outdated entries. Returns whether it has ended."""

    def discard(self) -> None:
        """Leave an empty table for the next process. This object refuses all later operations."""


class SqliteTable:
    """Opens its file at the first use, in a time that does not depend on the file's size.

    Row checksums show neither a missing row nor an old one, so SQLite's `user_version` holds a
    digest of all rows. 0 means unknown, as in the files of earlier releases.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        self._connection: sqlite3.Connection | None = None
        self._lock = threading.RLock()
        self._is_discarded = False
        # It stays open with the connection: closing any descriptor releases SQLite's POSIX lock.
        self._descriptor = -1
        self._stored_digest = 0
        self._digest: int | None = None  # of all rows; a pass determines an unknown one
        self._verified_key = ""  # up to which the current pass has read
        self._verified_digest = 0  # of the rows up to `_verified_key`
        self._known_keys = KeyHashes()  # of the rows with a value that a pass or a write has seen
        self._ranges = RangeDigests()  # as far as the first pass has read

    def scan(self, start: str, end: str, limit: int) -> dict[str, bytes]:
        with self._use_connection() as connection:
            rows = connection.execute(_SCAN, (start, end, limit)).fetchall()
            # A search that a damaged key of the index has misdirected ends next to that key.
            self._verify_rows(
                rows or connection.execute(_SELECT_NEIGHBORS, (start, start)).fetchall()
            )
            self._require_known_keys([start] if start < end and limit else [], rows)
            last_key = rows[-1][0] if rows and len(rows) == limit else end
            if limit and start < last_key:
                self._require_all_rows(connection, start, last_key, rows)
        return {key: value for key, value, _ in rows}

    def write(self, changes: Mapping[str, bytes | None]) -> None:
        """Uses few statements: each must take the interpreter lock back from the event loop."""
        rows = [(k, v, _compute_checksum(k, v)) for k, v in changes.items() if v is not None]
        deleted_keys = [(key,) for key, value in changes.items() if value is None]
        with self._use_connection() as connection:
            keys = [(key,) for key in changes]
            old_rows = _execute_in_pages(connection, _SELECT + " key IN ({})", "?", keys)
            self._verify_rows(old_rows)
            self._require_known_keys(changes, old_rows)
            changed_rows = old_rows + rows
            digest = None if self._digest is None else self._digest ^ _compute_digest(changed_rows)
            with connection:
                _execute_in_pages(
                    connection, "DELETE FROM entries WHERE key IN ({})", "?", deleted_keys
                )
                _execute_in_pages(connection, "REPLACE INTO entries VALUES {}", "(?, ?, ?)", rows)
                if digest is not None:
                    connection.execute(f"PRAGMA user_version = {digest}")
            self._digest, self._stored_digest = digest, digest or 0
            for key, value in changes.items():
                self._known_keys.set_membership(key, bool(value))
            for row in changed_rows:
                self._ranges.toggle_row(row[0], _compute_digest([row]))
            self._verified_digest ^= _compute_digest(
                row for row in changed_rows if row[0] <= self._verified_key
            )
        with suppress(StorageFullError), self._use_connection() as connection:
            self._reserve_space(connection)

    def verify_structure(self) -> None:
        with self._use_connection() as connection:
            [(verdict,)] = connection.execute("PRAGMA integrity_check(1)").fetchall()
        if verdict != "ok":
            raise CorruptDataError(f"{self._path}: {verdict}")

    def verify_next_entries(self) -> bool:
        with self._use_connection() as connection:
            after = self._verified_key
            rows = connection.execute(_SCAN_AFTER, (after, VERIFICATION_PAGE_SIZE)).fetchall()
            self._verify_rows(rows)
            if (keys := [after, *(key for key, _, _ in rows)]) != sorted(set(keys)):
                raise CorruptDataError(f"{self._path}: the index is out of order after {after!r}")
            for key in (key for key, value, _ in rows if value):
                self._known_keys.set_membership(key, True)
            if after == self._ranges.bounds[-1]:
                last_key = keys[-1] if len(rows) == VERIFICATION_PAGE_SIZE else END_KEY
                self._ranges.replace_ranges(after, _compute_range_digests(rows, last_key))
            digest = self._verified_digest ^ _compute_digest(rows)
            if len(rows) == VERIFICATION_PAGE_SIZE:
                self._verified_key, self._verified_digest = keys[-1], digest
                return False
            if self._digest is None:  # no stored digest shows the rows that the index hides
                self.verify_structure()
            elif self._digest != digest:
                raise CorruptDataError(
                    f"{self._path}: the entries have digest {digest}, expected {self._digest}"
                )
            self._digest, self._verified_key, self._verified_digest = digest, "", 0
            return True

    def discard(self) -> None:
        with self._lock:
            self._is_discarded = True
            self.close()
            rename_damaged_database(self._path)

    def close(self) -> None:
        with self._lock:
            if self._connection is not None:
                self._connection.close()
                self._connection = None
                os.close(self._descriptor)

    def _verify_rows(self, rows: Iterable[_Row]) -> None:
        """Under its exclusive lock, SQLite does not notice that the file was overwritten."""
        expected = self._stored_digest.to_bytes(4, signed=True)
        if os.pread(self._descriptor, 4, _USER_VERSION_OFFSET) != expected:
            raise CorruptDataError(f"{self._path}: another program has overwritten the file")
        for key, value, checksum in rows:
            is_well_formed = isinstance(key, str) and isinstance(value, bytes)
            if not is_well_formed or checksum != _compute_checksum(key, value):
                raise CorruptDataError(f"{self._path}: the entry {key!r} fails its checksum")

    def _require_known_keys(self, keys: Iterable[str], rows: Iterable[_Row]) -> None:
        """A damaged page header of the index hides keys, and leaves their neighbors intact."""
        for key in {*keys}.difference(row[0] for row in rows):
            if key in self._known_keys:
                raise CorruptDataError(f"{self._path}: the index hides the entry {key!r}")

    def _require_all_rows(
        self, connection: sqlite3.Connection, start: str, end: str, rows: list[_Row]
    ) -> None:
        """Raise unless `rows` has each entry with `start` <= key < `end` in the known ranges."""
        after, last_key, expected_digest = self._ranges.find_cover(start, end)
        covering_rows = connection.execute(_SCAN_RANGES, (after, last_key)).fetchall()
        self._verify_rows(covering_rows)
        missing_rows = {row for row in covering_rows if start <= row[0] < end}.difference(rows)
        if missing_rows or _compute_digest(covering_rows) != expected_digest:
            raise CorruptDataError(f"{self._path}: the index hides an entry after {after!r}")
        if after < last_key:  # splits ranges that have grown, and merges those that have shrunk
            self._ranges.replace_ranges(after, _compute_range_digests(covering_rows, last_key))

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
            if self._is_discarded:  # a caller in flight would take a new file for the old one
                raise CorruptDataError(f"{self._path} has been discarded")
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
        self._path.touch(mode=0o600)
        connection = sqlite3.connect(self._path, check_same_thread=False)
        try:
            # With an exclusive lock, the WAL of an earlier release needs no shared-memory file.
            connection.execute("PRAGMA locking_mode = EXCLUSIVE")
            # No WAL: SQLite takes a damaged frame for its end, and drops all later commits.
            connection.execute("PRAGMA journal_mode = PERSIST")
            connection.execute("PRAGMA synchronous = FULL")
            # Otherwise the journal of a large statement spills to the temporary directory.
            connection.execute("PRAGMA temp_store = MEMORY")
            # Otherwise the pages that one transaction adds and frees are a hole in the file.
            connection.execute("PRAGMA secure_delete = ON")
            connection.execute(_CREATE)
            [(self._stored_digest,)] = connection.execute("PRAGMA user_version").fetchall()
            self._descriptor = os.open(self._path, os.O_RDONLY)
        except (*SQLITE_ERRORS, OSError):
            connection.close()
            raise
        self._digest, self._verified_key, self._verified_digest = self._stored_digest or None, "", 0
        self._ranges = RangeDigests()
        return connection


def _execute_in_pages(
    connection: sqlite3.Connection, template: str, row_text: str, rows: Sequence[tuple[object, ...]]
) -> list[_Row]:
    results: list[_Row] = []
    for start in range(0, len(rows), MAX_STATEMENT_ROWS):
        page = rows[start : start + MAX_STATEMENT_ROWS]
        statement = template.format(", ".join([row_text] * len(page)))
        results += connection.execute(statement, [value for row in page for value in row])
    return results


def rename_damaged_database(database_path: Path) -> None:
    """Keep the files under other names, since they may hold the last copy of a result."""
    for suffix in ("-journal", "-wal", ""):
        if (path := Path(f"{database_path}{suffix}")).exists():
            path.replace(f"{database_path}.damaged{suffix}")


def _compute_checksum(key: str, value: bytes) -> bytes:
    return xxhash.xxh3_64_digest(key.encode() + value)


def _compute_digest(rows: Iterable[_Row]) -> int:
    """Return the XOR of the checksums' first 31 bits."""
    return functools.reduce(operator.xor, (int.from_bytes(row[2]) for row in rows), 0) >> 33


def _compute_range_digests(rows: list[_Row], last_key: str) -> dict[str, int]:
    """Return the digest of every `RANGE_ROW_COUNT` rows by upper bound. The last is `last_key`."""
    starts = range(0, max(len(rows), 1), RANGE_ROW_COUNT)
    *pages, last_page = (rows[start : start + RANGE_ROW_COUNT] for start in starts)
    digests = {page[-1][0]: _compute_digest(page) for page in pages}
    return digests | {last_key: _compute_digest(last_page)}
