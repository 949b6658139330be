"""Tells damage of an SQLite file from a transient read error. SQLite's own codes do not.

It reports `EIO` as `SQLITE_CORRUPT` or as `SQLITE_IOERR`, depending on the page that it was
reading. Close the connection first: closing any descriptor of the file releases SQLite's lock.
"""

import errno
import logging
import sqlite3
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path

from forkline.storage.disk import LocalDisk
from forkline.storage.read_errors import find_unreadable_page, has_read_error

# SQLite quotes a damaged schema in its message, which Python then fails to decode.
SQLITE_ERRORS = (sqlite3.Error, UnicodeDecodeError)
READ_ERROR_CODES = (sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_CORRUPTFS)
INTEGRITY_CHECK_COUNT = 3
READ_ERROR_MARKER_SUFFIX = ".unreadable"  # after the name of the database; an empty file

logger = logging.getLogger(__name__)


def inspect_database(path: Path, is_consistent: Callable[[], bool], *, is_read_error: bool) -> None:
    """After an error of SQLite, check the pages of the journal and of the database.

    An unreadable journal is set aside only if `is_consistent`, which must ignore the journal.
    Otherwise it has to undo an interrupted transaction, and may become readable again. A failed
    write can leave pages of the database that are unreadable only until that rollback, so they are
    checked only if `is_read_error`.

    Raises:
        OSError: the whole device is failing, or the database or a journal that it needs has an
            unreadable page. A marker then tells the next start, which decides whether to give the
            files up.
    """
    disk, journal_name = LocalDisk(str(path.parent)), f"{path.name}-journal"
    if (offset := find_unreadable_page(disk, journal_name)) is not None:
        if not is_consistent():
            disk.write(path.name + READ_ERROR_MARKER_SUFFIX, 0, [])
            raise OSError(errno.EIO, f"cannot read the page at offset {offset}", f"{path}-journal")
        logger.error("setting aside the unreadable journal of %s", path)
        disk.rename(journal_name, f"{path.name}.unreadable-journal")
    if is_read_error and (offset := find_unreadable_page(disk, path.name)) is not None:
        disk.write(path.name + READ_ERROR_MARKER_SUFFIX, 0, [])
        raise OSError(errno.EIO, f"cannot read the page at offset {offset}", str(path))


def is_corruption_transient(path: Path) -> bool:
    """Return whether the file passes an integrity check, or read errors prevent a verdict."""
    for _ in range(INTEGRITY_CHECK_COUNT):
        with suppress(*SQLITE_ERRORS), closing(sqlite3.connect(path)) as connection:
            if connection.execute("PRAGMA integrity_check(1)").fetchall() == [("ok",)]:
                return True
        if has_read_error(LocalDisk(str(path.parent)), path.name):
            return True
    return False
