"""A backup in S3, Google Cloud Storage or Azure Blob Storage."""

import contextlib
import tempfile
from collections.abc import Iterator
from pathlib import Path

import obstore
from obstore.exceptions import AlreadyExistsError

from forkline.backup.store_errors import MissingFileError
from forkline.errors import ConflictError
from forkline.utils.buckets import convert_errors, open_bucket


class BucketStore:
    """`BackupStore` without a lock: of two overlapping backups, only one can write its manifest."""

    is_local = False

    def __init__(self, url: str) -> None:
        self.location = url.rstrip("/")
        self._store = open_bucket(url)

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
        with self.create_temporary_path() as path:
            with open(path, "wb") as file, convert_errors("read", name):
                try:
                    file.writelines(obstore.get(self._store, name).stream())
                except FileNotFoundError:
                    raise MissingFileError(f"the backup lacks {self.location}/{name}") from None
            yield path

    def lock(self) -> contextlib.AbstractContextManager[None]:
        return contextlib.nullcontext()

    @contextlib.contextmanager
    def create_temporary_path(self) -> Iterator[Path]:
        with tempfile.TemporaryDirectory(prefix="forkline-") as directory:
            yield Path(directory, "file")

    def add_file(self, path: Path, name: str, *, is_new: bool = False) -> None:
        with convert_errors("write", name):
            try:
                obstore.put(self._store, name, path, mode="create" if is_new else "overwrite")
            except AlreadyExistsError:
                raise ConflictError(f"another backup has written {self.location}/{name}") from None

    def remove_file(self, name: str) -> None:
        with convert_errors("delete", name), contextlib.suppress(FileNotFoundError):
            obstore.delete(self._store, name)
