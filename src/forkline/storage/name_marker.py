"""A small durable value that no restore of files can roll back unnoticed.

It is the name of an empty file, KIND.INODE.VALUE, and each write renames that file. A restore can
bring back an earlier name only as another file, whose inode does not match. chown, chmod and hard
links change neither a name nor an inode.

A hard link in a backup does keep an earlier name with the right inode. So a write that finds such a
link moves to a new file, and gives the old one a size, which all its links show.

A backup of a busy node can miss the renamed file. It has KIND.expected, which is never renamed, and
exists only while the original does.
"""

import logging
import threading
from contextlib import suppress

from xxhash import xxh3_64_hexdigest

from forkline.errors import StorageFullError
from forkline.storage.disk import Disk
from forkline.storage.os_errors import convert_no_space_errors

MARKER_DIRECTORY = "markers"

logger = logging.getLogger(__name__)


class NameMarker:
    """Reads and writes one marker file.

    Every method blocks. After `write`, the original file has that value or does not exist.
    """

    def __init__(self, disk: Disk, kind: str) -> None:
        self.loaded_value: bytes | None = None  # of the original file
        self.is_replaced = False  # `load` found only copies, or no file where one is expected
        self.is_unique = False  # the original has an inode generation, so no copy has its inode
        self._disk = disk
        self._prefix = f"{MARKER_DIRECTORY}/{kind}."
        self._sentinel_path = f"{self._prefix}expected"
        self._has_sentinel = False
        self._path: str | None = None
        self._copied_paths: list[str] = []
        self._lock = threading.Lock()  # the thread of a cancelled write keeps running

    def load(self) -> None:
        names = []
        with suppress(StorageFullError), convert_no_space_errors(MARKER_DIRECTORY):
            names = self._disk.list_names(MARKER_DIRECTORY)
        paths = [f"{MARKER_DIRECTORY}/{name}" for name in names if name.count(".") == 2]
        paths = [path for path in paths if path.startswith(self._prefix)]
        original_paths = [path for path in paths if self._is_original(path)]
        self._has_sentinel = self._sentinel_path.rpartition("/")[2] in names
        self.is_replaced = (bool(paths) or self._has_sentinel) and not original_paths
        if len(original_paths) == 1:  # otherwise a hard link has brought an earlier name back
            with suppress(ValueError):
                self.loaded_value = bytes.fromhex(original_paths[0].rpartition(".")[2])
                [self._path] = original_paths
                self.is_unique = any(self._disk.identify_inode(self._path).generation)
        self._copied_paths = [path for path in paths if path != self._path]

    def list_values(self) -> list[bytes]:
        """Return the values of the files that `load` has found, including the copies."""
        values = []
        for path in filter(None, [self._path, *self._copied_paths]):
            with suppress(ValueError):
                values.append(bytes.fromhex(path.rpartition(".")[2]))
        return values

    def write(self, value: bytes) -> None:
        with self._lock:
            try:
                with convert_no_space_errors(self._prefix):
                    self._rename_file(value)
                    self._replace_linked_file(value)
            except StorageFullError as error:
                logger.debug("the marker is omitted: %s", error)
                self.remove_original()
            else:
                self._create_sentinel()

    def is_missing(self) -> bool:
        """Whether another program has deleted the file of the last write."""
        with self._lock:
            name = self._path and self._path.removeprefix(f"{MARKER_DIRECTORY}/")
            return bool(name) and name not in self._disk.list_names(MARKER_DIRECTORY)

    def remove_original(self) -> None:
        self._remove_sentinel()
        paths, self._path = [self._path] if self._path else [], None
        self._remove_files(paths)

    def remove_copies(self) -> None:
        if not self._path:
            self._remove_sentinel()
        paths, self._copied_paths = self._copied_paths, []
        self._remove_files(paths)

    def _create_sentinel(self) -> None:
        if not self._has_sentinel:
            self._has_sentinel = True  # a failed write can leave the file
            with suppress(StorageFullError), convert_no_space_errors(self._sentinel_path):
                self._disk.write(self._sentinel_path, 0, [])

    def _remove_sentinel(self) -> None:
        paths, self._has_sentinel = [self._sentinel_path] if self._has_sentinel else [], False
        self._remove_files(paths)

    def _rename_file(self, value: bytes) -> None:
        if source := self._path:
            stem = source.rpartition(".")[0]
        else:
            self._disk.list_names(MARKER_DIRECTORY)
            self._disk.write(source := f"{self._prefix}new", 0, [])
            stem = self._derive_stem(source)
        if source != (target := f"{stem}.{value.hex()}"):
            self._disk.rename(source, target)
        self._path = target
        self._disk.sync(MARKER_DIRECTORY)

    def _replace_linked_file(self, value: bytes) -> None:
        """It follows the rename, because a link with the previous name can precede only that."""
        if (linked_path := self._path) and self._disk.count_links(linked_path) > 1:
            self._path = None
            try:
                self._rename_file(value)
            finally:
                if not self._path:  # the disk is full; see `remove_original`
                    self._remove_sentinel()
                self._remove_files([linked_path])

    def _is_original(self, path: str) -> bool:
        return path.startswith(self._derive_stem(path)) and not self._disk.get_size(path)

    def _derive_stem(self, path: str) -> str:
        return self._prefix + xxh3_64_hexdigest(str(self._disk.identify_inode(path)).encode())

    def _remove_files(self, paths: list[str]) -> None:
        for path in paths:
            is_linked = path != self._sentinel_path and self._disk.count_links(path) > 1
            if is_linked and self._is_original(path):
                self._disk.truncate(path, 1)
                self._disk.sync(path)
            self._disk.remove(path)
        if paths:
            self._disk.sync(MARKER_DIRECTORY)
