"""Unnamed files for copies of other groups' streams, which never take the disk's reserve."""

import os
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import IO

from forkline.errors import StorageFullError
from forkline.settings import NodeSettings
from forkline.utils.memory_files import create_memory_file

# A node refuses records below its reserve, and they keep arriving during a copy.
MIN_FREE_RESERVE_MULTIPLE = 2
MEMORY_BUDGET_FRACTION = 1 / 4  # for the copies of a node's reducers and its archiver


@dataclass(eq=False)
class CopyFile:
    file: IO[bytes]
    size_bytes: int = 0

    def get_path(self) -> str:
        """Return a path that is valid until the next `append_data`."""
        return f"/dev/fd/{self.file.fileno()}"


class CopyFiles:
    """The copies of one process. One that the disk has no room for moves to memory."""

    def __init__(self, settings: NodeSettings) -> None:
        self._settings = settings
        self._directory = settings.data_directory or tempfile.gettempdir()
        self._in_memory: set[CopyFile] = set()

    @contextmanager
    def create_file(self) -> Iterator[CopyFile]:
        copy = CopyFile(tempfile.TemporaryFile(dir=self._directory))  # noqa: SIM115
        try:
            yield copy
        finally:
            self._in_memory.discard(copy)
            copy.file.close()

    def append_data(self, copy: CopyFile, data: bytes) -> None:
        """Blocks. Raises `StorageFullError` if `data` fits neither the disk nor the memory."""
        copy.size_bytes += len(data)
        min_free_bytes = MIN_FREE_RESERVE_MULTIPLE * self._settings.reserved_disk_bytes
        if copy in self._in_memory:
            self._require_memory()
        elif shutil.disk_usage(self._directory).free - len(data) < min_free_bytes:
            self._in_memory.add(copy)
            self._require_memory()
            with copy.file as disk_file:
                copy.file = os.fdopen(create_memory_file("stream-copy"), "w+b")
                disk_file.seek(0)
                shutil.copyfileobj(disk_file, copy.file)
        copy.file.write(data)
        copy.file.flush()

    def _require_memory(self) -> None:
        settings = self._settings
        max_bytes = MEMORY_BUDGET_FRACTION * settings.memory_budget_bytes
        max_bytes /= settings.reducer_count + 1
        if sum(copy.size_bytes for copy in self._in_memory.copy()) > max_bytes:
            raise StorageFullError(
                f"node {settings.name!r} lacks the disk space to copy a run of another group, and "
                f"such copies may take {max_bytes:.0f} bytes of its memory"
            )
