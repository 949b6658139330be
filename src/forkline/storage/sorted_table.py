"""A durable map from text keys to bytes, in key order. `SqliteTable` implements it on a file."""

import errno
import functools
import operator
import os
import sqlite3
import threading
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Any, Protocol

import xxhash

from forkline.errors import CorruptDataError, StorageFullError
from forkline.storage.free_list import are_pages_zeroed, read_free_leaves
from forkline.storage.os_errors import NO_SPACE_ERRNOS
from forkline.storage.range_digests import END_KEY, KeyRange, RangeDigests
from forkline.storage.read_errors import READ_ERRNOS
from forkline.storage.sqlite_errors import (
    READ_ERROR_CODES,
    SQLITE_ERRORS,
    inspect_database,
    is_corruption_transient,
)

MAX_STATEMENT_ROWS = 48  # so few distinct statements all stay in the connection's cache
BULK_STATEMENT_ROWS = 1000  # each statement can wait 5 ms for the interpreter lock
# Free pages in the file, and as much journal, let small writes succeed on a full disk.
RESERVED_BYTES = 2**19
_COUNT_FREE_BYTES = "SELECT freelist_count * page_size FROM pragma_freelist_count, pragma_page_size"
_CREATE = (
    "CREATE TABLE IF NOT EXISTS entries"
    " (key TEXT PRIMARY KEY, value BLOB NOT NULL, checksum BLOB NOT NULL)"
)
_SELECT = "SELECT key, value, checksum FROM entries WHERE"
_SCAN_AFTER = f"{_SELECT} key > ? ORDER BY key LIMIT ?"
_SCAN_RANGE = f"{_SELECT} key > ? AND key <= ? ORDER BY key"
_CREATE_RANGES = (
    "CREATE TABLE IF NOT EXISTS ranges (last_key TEXT PRIMARY KEY,"
    " digest INTEGER NOT NULL, row_count INTEGER NOT NULL) WITHOUT ROWID"
)
RANGE_ROW_COUNT = 40  # after a split; a range is split again at three times that
PAGE_CACHE_KIB = 2**16
FREE_PAGE_COUNT = 2048  # that a scrub reads while it holds the lock
_USER_VERSION_OFFSET = 60  # of a big-endian, signed 32-bit integer in the database header
_IO_ERROR_CODES = (sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CANTOPEN, sqlite3.SQLITE_BUSY)

_Row = tuple[str, bytes, bytes]  # key, value and checksum


class SortedTable(Protocol):
    """A durable, ordered map from text keys to bytes.

    Every method blocks: call it through `Disk.run`.

    Raises:
        CorruptDataError: the table is damaged. Call `discard`.
        StorageFullError: the disk is full, and the table is unchanged.
        OSError: any other failure of the disk.
    """

    def scan(self, start: str, end: str, limit: int) -> dict[str, bytes]:
        """Return the first `limit` entries with `start` <= key < `end`."""

    def write(self, changes: Mapping[str, bytes | None]) -> None:
        """Apply `changes` atomically, and fsync them. A value of None deletes its key."""

    def read_values(self, keys: Iterable[str]) -> dict[str, bytes]:
        """Return the entries of those of `keys` that exist."""

    def verify_structure(self) -> None:
        """Check the whole file at once, including its free pages."""

    def drop_caches(self) -> None:
        """Open the file as a new process would, so that the next reads reach the device."""

    def verify_free_pages(self, after_number: int) -> int | None:
        """Check that the next few free pages are not in use. Return the last one's number, if any.

        The first call takes 0, and each later one the previous result, until that is None.
        """

    def discard(self) -> None:
        """Leave an empty table for the next process. This object refuses all later operations."""


class SqliteTable:
    """Opens its file at the first use, and reads none of the entries for that.

    Row checksums show neither a missing row nor an old one. So the table `ranges` has a digest of
    every few rows, and SQLite's `user_version` the XOR of those. Every read takes whole ranges and
    compares their digests. The files of earlier releases have no ranges, and some no digest.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        self._connection: sqlite3.Connection | None = None
        self._lock = threading.RLock()
        self._is_discarded = False
        # It stays open with the connection: closing any descriptor releases SQLite's POSIX lock.
        self._descriptor = -1
        self._stored_digest = self._digest = 0
        self._ranges = RangeDigests([])
        self._has_stored_ranges = False

    def scan(self, start: str, end: str, limit: int) -> dict[str, bytes]:
        entries: list[tuple[str, bytes]] = []
        with self._use_connection() as connection:
            index = self._ranges.find_index(start)
            while len(entries) < limit and self._ranges.get_previous_key(index) < min(end, END_KEY):
                rows = self._read_range(connection, index, self._ranges.get_range(index))
                entries += [(key, value) for key, value, _ in rows if start <= key < end]
                index += 1
        return dict(entries[:limit])

    def read_values(self, keys: Iterable[str]) -> dict[str, bytes]:
        key_set = set(keys)
        with self._use_connection() as connection:
            return {
                key: value
                for index in sorted(set(map(self._ranges.find_index, key_set)))
                for key, value, _ in self._read_range(
                    connection, index, self._ranges.get_range(index)
                )
                if key in key_set
            }

    def write(self, changes: Mapping[str, bytes | None]) -> None:
        """Uses few statements: each must take the interpreter lock back from the event loop.

        If an old row is hidden or outdated, the next read of its range still shows that.
        """
        keys = sorted(changes)
        rows = [(k, v, _compute_checksum(k, v)) for k in keys if (v := changes[k]) is not None]
        with self._use_connection() as connection:
            self._require_same_file()
            parameters = [(key,) for key in keys]
            old_rows = _execute_in_pages(connection, _SELECT + " key IN ({})", "?", parameters)
            self._verify_rows(old_rows)
            deleted_keys = [(key,) for key, _, _ in old_rows if changes[key] is None]
            digest = self._digest ^ _compute_digest(old_rows + rows)
            with connection:
                connection.execute("BEGIN")
                _execute_in_pages(
                    connection, "DELETE FROM entries WHERE key IN ({})", "?", deleted_keys
                )
                _execute_in_pages(connection, "REPLACE INTO entries VALUES {}", "(?, ?, ?)", rows)
                replacements = self._plan_ranges(connection, old_rows, rows)
                self._write_ranges(connection, replacements)
                connection.execute(f"PRAGMA user_version = {digest}")
            self._digest = self._stored_digest = digest
            self._has_stored_ranges = True
            for index in sorted(replacements, reverse=True):
                self._ranges.replace_range(index, replacements[index])
        with suppress(StorageFullError), self._use_connection() as connection:
            self._reserve_space(connection)

    def verify_structure(self) -> None:
        with self._use_connection() as connection:
            self._verify_structure(connection)

    def drop_caches(self) -> None:
        with self._use_connection():
            self._require_same_file()
            expected_digest = self._digest
            os.posix_fadvise(self._descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
            self.close()
            with self._use_connection():
                if self._digest != expected_digest:
                    raise CorruptDataError(f"{self._path}: the device has other entries")
                self._read_free_leaves()

    def verify_free_pages(self, after_number: int) -> int | None:
        """Otherwise SQLite would reuse such a page, and overwrite the entries on it."""
        with self._use_connection() as connection:
            numbers = [n for n in self._read_free_leaves() if n > after_number][:FREE_PAGE_COUNT]
            if are_pages_zeroed(self._descriptor, numbers):
                return max(numbers, default=None)
            # An earlier release or a transaction that was rolled back can also leave data there.
            self._verify_structure(connection)
            return None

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

    def _read_free_leaves(self) -> list[int]:
        if (numbers := read_free_leaves(self._descriptor)) is None:
            raise CorruptDataError(f"{self._path}: the list of free pages is damaged")
        return numbers

    def _require_same_file(self) -> None:
        """Raise `CorruptDataError` if the next process would not find the open file."""
        with suppress(FileNotFoundError):
            if os.path.samestat(os.fstat(self._descriptor), self._path.stat()):
                return
        raise CorruptDataError(f"{self._path}: another program has deleted or replaced the file")

    def _verify_rows(self, rows: Iterable[_Row]) -> None:
        """Raise `CorruptDataError` if a row fails its checksum, or the file was overwritten.

        SQLite does not notice the latter, because it trusts its cache under an exclusive lock.
        """
        expected = self._stored_digest.to_bytes(4, signed=True)
        if os.pread(self._descriptor, 4, _USER_VERSION_OFFSET) != expected:
            raise CorruptDataError(f"{self._path}: another program has overwritten the file")
        for key, value, checksum in rows:
            if not _is_row_valid(key, value, checksum):
                raise CorruptDataError(f"{self._path}: the entry {key!r} fails its checksum")

    def _verify_structure(self, connection: sqlite3.Connection) -> None:
        [(verdict,)] = connection.execute("PRAGMA integrity_check(1)").fetchall()
        if any(f"error code={code}" in verdict for code in READ_ERROR_CODES):
            raise OSError(errno.EIO, verdict, str(self._path))
        if verdict != "ok":
            raise CorruptDataError(f"{self._path}: {verdict}")

    def _read_range(
        self, connection: sqlite3.Connection, index: int, expected: KeyRange
    ) -> list[_Row]:
        after = self._ranges.get_previous_key(index)
        rows = connection.execute(_SCAN_RANGE, (after, expected.last_key)).fetchall()
        self._verify_rows(rows)
        if (_compute_digest(rows), len(rows)) != (expected.digest, expected.row_count):
            raise CorruptDataError(f"{self._path}: the entries after {after!r} fail their digest")
        return rows

    def _plan_ranges(
        self, connection: sqlite3.Connection, old_rows: list[_Row], rows: list[_Row]
    ) -> dict[int, list[KeyRange]]:
        """Return what replaces each changed range, by index. An empty one is dropped."""
        changes: dict[int, tuple[list[_Row], list[_Row]]] = defaultdict(lambda: ([], []))
        for is_new, group in enumerate((old_rows, rows)):
            for row in group:
                changes[self._ranges.find_index(row[0])][is_new].append(row)
        replacements = {}
        for index, (removed, added) in changes.items():
            last_key, digest, row_count = self._ranges.get_range(index)
            row_count += len(added) - len(removed)
            changed = KeyRange(last_key, digest ^ _compute_digest(removed + added), row_count)
            if row_count >= 3 * RANGE_ROW_COUNT:
                replacements[index] = _split_range(
                    self._read_range(connection, index, changed), last_key
                )
            else:
                is_empty = not (row_count or changed.digest or last_key == END_KEY)
                replacements[index] = [] if is_empty else [changed]
        return replacements

    def _write_ranges(
        self, connection: sqlite3.Connection, replacements: dict[int, list[KeyRange]]
    ) -> None:
        last_keys = self._ranges.last_keys
        if not self._has_stored_ranges:
            connection.execute(_CREATE_RANGES)
            connection.execute("DELETE FROM ranges")
            unchanged = {index: [self._ranges.get_range(index)] for index in range(len(last_keys))}
            replacements = unchanged | replacements
        keys = [(last_keys[index],) for index, ranges in replacements.items() if not ranges]
        _execute_in_pages(connection, "DELETE FROM ranges WHERE last_key IN ({})", "?", keys)
        rows = [item for ranges in replacements.values() for item in ranges]
        _execute_in_pages(connection, "REPLACE INTO ranges VALUES {}", "(?, ?, ?)", rows)

    def _load_ranges(self, connection: sqlite3.Connection) -> None:
        """Read the stored ranges, or else all entries. The next write then stores their ranges."""
        ranges = []
        if connection.execute("SELECT 1 FROM sqlite_master WHERE name = 'ranges'").fetchall():
            ranges = connection.execute("SELECT * FROM ranges ORDER BY last_key").fetchall()
        self._has_stored_ranges = _are_ranges_valid(ranges, self._stored_digest)
        if not self._has_stored_ranges:
            ranges, after = [], ""
            while after != END_KEY:
                rows = connection.execute(_SCAN_AFTER, (after, RANGE_ROW_COUNT)).fetchall()
                self._verify_rows(rows)
                last_key = rows[-1][0] if len(rows) == RANGE_ROW_COUNT else END_KEY
                if last_key <= after:
                    raise CorruptDataError(f"{self._path}: the index is unordered after {after!r}")
                ranges.append((after := last_key, _compute_digest(rows), len(rows)))
        self._ranges = RangeDigests(ranges)
        self._digest = self._ranges.compute_digest()
        if not self._stored_digest:  # nothing else shows the rows that the index hides
            self._verify_structure(connection)
        elif self._digest != self._stored_digest:
            raise CorruptDataError(
                f"{self._path}: the entries have digest {self._digest}, "
                f"expected {self._stored_digest}"
            )

    def _reserve_space(self, connection: sqlite3.Connection) -> None:
        """Preallocate free pages and journal space, so that small writes succeed on a full disk.

        It inserts and deletes a large row. SQLite reuses those pages, and never shrinks a
        persistent journal.
        """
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
                if self._connection is None:
                    self._connection = self._open_database()
                    try:
                        self._load_ranges(self._connection)
                    except BaseException:
                        self.close()
                        raise
                yield self._connection
            except SQLITE_ERRORS as error:
                code = getattr(error, "sqlite_errorcode", 0)
                primary_code = code & 0xFF
                if primary_code == sqlite3.SQLITE_FULL:
                    raise StorageFullError(f"cannot write {self._path}: {error}") from error
                is_io_error = primary_code in _IO_ERROR_CODES
                if primary_code in (sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CORRUPT):
                    self.close()
                    is_read_error = code in READ_ERROR_CODES or not is_io_error
                    inspect_database(self._path, self._is_consistent, is_read_error=is_read_error)
                    is_io_error = is_io_error or is_corruption_transient(self._path)
                if is_io_error:
                    raise OSError(errno.EIO, str(error), str(self._path)) from error
                raise CorruptDataError(f"{self._path}: {error}") from error
            except OSError as error:
                if error.errno in READ_ERRNOS:
                    self.close()
                    inspect_database(self._path, self._is_consistent, is_read_error=True)
                raise

    def _is_consistent(self) -> bool:
        """Return whether the file, without its journal, has all or none of each transaction."""
        uri = f"{self._path.absolute().as_uri()}?immutable=1"  # SQLite then ignores the journal
        with suppress(*SQLITE_ERRORS), closing(sqlite3.connect(uri, uri=True)) as connection:
            if connection.execute("PRAGMA integrity_check(1)").fetchall() != [("ok",)]:
                return False
            [(digest,)] = connection.execute("PRAGMA user_version").fetchall()
            for row in connection.execute("SELECT key, value, checksum FROM entries"):
                if not _is_row_valid(*row):
                    return False
                digest ^= _compute_digest([row])
            return not digest
        return not self._path.stat().st_size

    def _open_database(self) -> sqlite3.Connection:
        self._path.touch(mode=0o600)
        connection = sqlite3.connect(self._path, check_same_thread=False, cached_statements=256)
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
            connection.execute(f"PRAGMA cache_size = -{PAGE_CACHE_KIB}")
            connection.execute(_CREATE)
            [(self._stored_digest,)] = connection.execute("PRAGMA user_version").fetchall()
            self._descriptor = os.open(self._path, os.O_RDONLY)
        except (*SQLITE_ERRORS, OSError):
            connection.close()
            raise
        return connection


def _execute_in_pages(
    connection: sqlite3.Connection, template: str, row_text: str, rows: Sequence[tuple[object, ...]]
) -> list[_Row]:
    results: list[_Row] = []
    start = 0
    while remaining_count := len(rows) - start:
        is_bulk = remaining_count >= BULK_STATEMENT_ROWS
        page = rows[start : start + (BULK_STATEMENT_ROWS if is_bulk else MAX_STATEMENT_ROWS)]
        start += len(page)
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


def _is_row_valid(key: object, value: object, checksum: object) -> bool:
    return (
        isinstance(key, str)
        and isinstance(value, bytes)
        and checksum == _compute_checksum(key, value)
    )


def _compute_digest(rows: Iterable[_Row]) -> int:
    """Return the XOR of the checksums' first 31 bits."""
    return functools.reduce(operator.xor, (int.from_bytes(row[2]) for row in rows), 0) >> 33


def _split_range(rows: list[_Row], last_key: str) -> list[KeyRange]:
    pages = [
        rows[start : start + RANGE_ROW_COUNT] for start in range(0, len(rows), RANGE_ROW_COUNT)
    ]
    last_keys = [*(page[-1][0] for page in pages[:-1]), last_key]
    return [
        KeyRange(key, _compute_digest(page), len(page))
        for key, page in zip(last_keys, pages, strict=True)
    ]


def _are_ranges_valid(ranges: list[Any], expected_digest: int) -> bool:
    """Return whether the ranges are well typed, ascending, and have `expected_digest`.

    Damage to a key or a count that keeps the order is found at the first read of its range.
    """
    previous_key, digest = "", 0
    for last_key, range_digest, row_count in ranges:
        is_typed = type(last_key) is str and type(range_digest) is type(row_count) is int
        if not (is_typed and previous_key < last_key):
            return False
        previous_key, digest = last_key, digest ^ range_digest
    return (previous_key, digest) == (END_KEY, expected_digest)
