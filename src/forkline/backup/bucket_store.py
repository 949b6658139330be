"""A backup in S3, Google Cloud Storage or Azure Blob Storage."""

import contextlib
import tempfile
from collections.abc import Iterator
from pathlib import Path, PurePosixPath

import obstore
from obstore.exceptions import AlreadyExistsError

from forkline.backup.store_errors import MissingFileError, UnreadableObjectError
from forkline.errors import ConflictError, ObjectStoreError
from forkline.utils.buckets import MAX_SMALL_BODY_BYTES, convert_errors, open_bucket

PROBE_NAME = "absent"  # no backup has a file of this name


class BucketStore:
    """`BackupStore` without a lock: of two overlapping backups, only one can write its manifest."""

    is_local = False

    def __init__(self, url: str) -> None:
        self.location = url.rstrip("/")
        self._store = open_bucket(url)
        self._upload_store = open_bucket(url, is_for_uploads=True)

    def locate_file(self, name: str) -> str:
        return f"{self.location}/{name}"

    def list_files(self) -> dict[str, int]:
        with convert_errors("list", self.location):
            return {
                item["path"]: item["size"]
                for item in obstore.list_with_delimiter(self._store)["objects"]
            }

    @contextlib.contextmanager
    def open_file(self, name: str) -> Iterator[Path]:
        """Raises `UnreadableObjectError` unless a failed read is due to an outage of the bucket.

        MinIO answers 503 for an object with a changed bit, as it does in an outage.
        """
        with self.create_temporary_path() as path:
            for is_last_attempt in False, True:
                try:
                    self._download_file(name, path)
                    break
                except ObjectStoreError as error:
                    if not self._answers_reads(PurePosixPath(name).parent):
                        raise
                    if is_last_attempt:
                        raise UnreadableObjectError(str(error)) from None
            yield path

    def _download_file(self, name: str, path: Path) -> None:
        with open(path, "wb") as file, convert_errors("read", name):
            try:
                file.writelines(obstore.get(self._store, name).stream())
            except FileNotFoundError:
                raise MissingFileError(f"the backup lacks {self.location}/{name}") from None

    def _answers_reads(self, directory: PurePosixPath) -> bool:
        """A provider can throttle or deny the reads of a single prefix."""
        name = str(directory / PROBE_NAME)
        try:
            with convert_errors("read", name), contextlib.suppress(FileNotFoundError):
                obstore.get(self._store, name)
        except ObjectStoreError:
            return False
        return True

    def lock(self) -> contextlib.AbstractContextManager[None]:
        return contextlib.nullcontext()

    @contextlib.contextmanager
    def create_temporary_path(self) -> Iterator[Path]:
        with tempfile.TemporaryDirectory(prefix="forkline-") as directory:
            yield Path(directory, "file")

    def add_file(self, path: Path, name: str, *, is_new: bool = False) -> None:
        store = self._store if path.stat().st_size <= MAX_SMALL_BODY_BYTES else self._upload_store
        with convert_errors("write", name), contextlib.suppress(AlreadyExistsError):
            obstore.put(store, name, path, mode="create" if is_new else "overwrite")
            return
        # obstore repeats a request whose reply was lost, and the repetition finds the file.
        with self.open_file(name) as stored_path:
            if stored_path.read_bytes() != path.read_bytes():
                raise ConflictError(f"another backup has written {self.location}/{name}")

    def remove_file(self, name: str) -> None:
        with convert_errors("delete", name), contextlib.suppress(FileNotFoundError):
            obstore.delete(self._store, name)
