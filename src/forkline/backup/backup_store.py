"""Where the files of a backup are: in a directory, or below a prefix of a bucket."""

import contextlib
import errno
import fcntl
import os
import re
import secrets
from collections.abc import Iterator
from pathlib import Path
from typing import Protocol

from forkline.backup.store_errors import MissingFileError, UnreadableFileError
from forkline.errors import ConflictError, InvalidRequestError
from forkline.settings import OBJECT_STORE_URL_PATTERN

ARCHIVE_DIRECTORY = "archives"
RECORD_ID_DIRECTORY = "record_ids"
LOCK_NAME = "backup.lock"
TEMPORARY_SUFFIX = ".incomplete"


class BackupStore(Protocol):
    """The storage of a backup's files.

    A name is a relative path.
    """

    is_local: bool

    def locate_file(self, name: str) -> Path | str:
        """Return the file's path or URL."""

    def list_files(self) -> dict[str, int]:
        """Return the sizes of the files that are in no subdirectory."""

    def open_file(self, name: str) -> contextlib.AbstractContextManager[Path]:
        """Yield a local path of the file, or raise `MissingFileError` if there is none."""

    def lock(self) -> contextlib.AbstractContextManager[None]:
        """Enclose all changes. Raises `ConflictError` if it can tell that another writer runs."""

    def create_temporary_path(self) -> contextlib.AbstractContextManager[Path]:
        """Yield a path for `add_file`, and remove its file at the end."""

    def add_file(self, path: Path, name: str, *, is_new: bool = False) -> None:
        """Store the file atomically and durably. With `is_new`, replace none."""

    def remove_file(self, name: str) -> None: ...


def open_backup_store(location: str | Path) -> BackupStore:
    if "://" not in str(location):
        return DirectoryStore(Path(location))
    if not re.fullmatch(OBJECT_STORE_URL_PATTERN, str(location)):
        # The value is not quoted, because a query or a user name can hold a credential.
        raise InvalidRequestError(
            "a backup's URL must be s3://, gs:// or az://, a bucket, and optionally a path of "
            "letters, digits and ./=_-"
        )
    from forkline.backup.bucket_store import BucketStore  # loads obstore

    return BucketStore(str(location))


class DirectoryStore:
    """`BackupStore` on a local directory."""

    is_local = True

    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def locate_file(self, name: str) -> Path:
        return self._directory / name

    def list_files(self) -> dict[str, int]:
        return {path.name: path.stat().st_size for path in self._directory.glob("[!.]*")}

    @contextlib.contextmanager
    def open_file(self, name: str) -> Iterator[Path]:
        if not (path := self._directory / name).exists():
            raise MissingFileError(f"the backup lacks {path}")
        try:
            yield path
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            raise UnreadableFileError(f"cannot read {path}: {error.strerror}") from None

    @contextlib.contextmanager
    def lock(self) -> Iterator[None]:
        """Of two overlapping backups, that of the older state could write the newer manifest."""
        directory, archives = self._directory, self._directory / ARCHIVE_DIRECTORY
        new_paths = [path for path in (archives, *archives.parents) if not path.exists()]
        archives.mkdir(mode=0o700, parents=True, exist_ok=True)
        if not (directory / RECORD_ID_DIRECTORY).exists():
            new_paths.append(directory / RECORD_ID_DIRECTORY)
            new_paths[-1].mkdir(mode=0o700, exist_ok=True)
        for path in new_paths:
            _sync_path(path.parent)
        with open(directory / LOCK_NAME, "ab") as file:  # NFS locks only a file open to write
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise ConflictError(f"another backup is writing to {directory}") from None
            for path in archives.glob(f".*{TEMPORARY_SUFFIX}"):  # of a backup that was killed
                path.unlink()
            yield

    @contextlib.contextmanager
    def create_temporary_path(self) -> Iterator[Path]:
        path = self._directory / ARCHIVE_DIRECTORY / f".{secrets.token_hex(8)}{TEMPORARY_SUFFIX}"
        try:
            yield path
        finally:
            path.unlink(missing_ok=True)

    def add_file(self, path: Path, name: str, *, is_new: bool = False) -> None:
        _sync_path(path)
        _sync_path(path.replace(self._directory / name).parent)

    def remove_file(self, name: str) -> None:
        (self._directory / name).unlink(missing_ok=True)


def _sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
