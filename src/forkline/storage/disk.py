"""The disk as storage code sees it. `LocalDisk` implements it on files; tests simulate it."""

import asyncio
import contextlib
import fcntl
import os
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple, Protocol, TypeVar

T = TypeVar("T")

MAX_WRITE_BUFFERS = os.sysconf("SC_IOV_MAX")
MAX_INLINE_COMMIT_SECONDS = 0.005
RESERVED_INODE_COUNT = 16  # for markers, checkpoints and the files that are being created
MAX_BYTES_PER_INODE = 32 * 2**20  # a full segment and its index take two inodes
STAT_BLOCK_BYTES = 512
FS_IOC_GETVERSION = 0x80087601  # <linux/fs.h>


class Inode(NamedTuple):
    number: int  # file systems reuse it
    generation: bytes  # empty on NFS and overlayfs

    def __str__(self) -> str:
        return f"{self.number}:{self.generation.hex()}"


class Disk(Protocol):
    """Paths are relative to the node's data directory. Call the blocking methods through `run`."""

    async def run(self, operation: Callable[[], T]) -> T:
        """Run `operation` without blocking the event loop."""

    async def run_commit(self, operation: Callable[[], None]) -> None:
        """Run the log's write and fsync. A fast disk may block the event loop for them."""

    async def run_probe(self, operation: Callable[[], None]) -> None:
        """Like `run`, but `operation` waits only for the device, and not for other operations."""

    def sleep(self, seconds: float) -> None:
        """Block between two attempts of a read."""

    def get_absolute_path(self, path: str) -> str: ...

    def get_free_bytes(self) -> int:
        """Return how many more bytes fit, which a lack of inodes limits too."""

    def get_size(self, path: str) -> int: ...

    def get_allocated_bytes(self, path: str) -> int:
        """Like `get_size`, without the holes that a sparse copy of the file has."""

    def identify_inode(self, path: str) -> Inode: ...

    def count_links(self, path: str) -> int:
        """Return the file's number of hard links, or 0 if it does not exist."""

    def list_files(self, directory: str) -> dict[str, int]:
        """Return the size of each file by name. Creates `directory` durably if it is absent."""

    def list_names(self, directory: str) -> list[str]:
        """Like `list_files`, without reading an inode for each file."""

    def read_ranges(self, path: str, ranges: Sequence[tuple[int, int]]) -> list[bytes]:
        """Read each (offset, size). A range past the end, or of a missing file, is short."""

    def write(self, path: str, offset: int, buffers: Sequence[bytes]) -> None:
        """Write and fdatasync. A new file's name is durable only after `sync` of its directory."""

    def sync(self, path: str) -> None:
        """fsync a file or directory, and evict it from the page cache."""

    def evict(self, path: str) -> None:
        """Make the next read of the file's synced bytes reach the device, if the file exists."""

    def resize(self, path: str, size: int) -> None:
        """Truncate the file, or extend it with allocated blocks. It is not fsynced."""

    def truncate(self, path: str, size: int) -> None:
        """Like `resize`, but it allocates no block, and so succeeds on a full disk."""

    def rename(self, source: str, target: str) -> None: ...

    def remove(self, path: str) -> None:
        """Remove the file if it exists."""


class LocalDisk:
    """`Disk` on a directory of the local file system.

    It keeps no file open between calls. Commits run on the event loop only while the previous two,
    a write of the log and that of its marker, were fast.
    """

    def __init__(self, data_directory: str) -> None:
        self._root = str(Path(data_directory).resolve())
        self._fast_commit_count = 0  # consecutive ones
        self._probe_executor = ThreadPoolExecutor(1)  # its thread starts at the first use

    async def run(self, operation: Callable[[], T]) -> T:
        return await asyncio.get_running_loop().run_in_executor(None, operation)

    async def run_commit(self, operation: Callable[[], None]) -> None:
        # Handing over to a thread costs as much CPU as a commit itself: see journal/ingest.md.
        if self._fast_commit_count >= 2:
            self._time_commit(operation)
        else:
            await self.run(lambda: self._time_commit(operation))

    async def run_probe(self, operation: Callable[[], None]) -> None:
        await asyncio.get_running_loop().run_in_executor(self._probe_executor, operation)

    def sleep(self, seconds: float) -> None:
        time.sleep(seconds)

    def get_absolute_path(self, path: str) -> str:
        return f"{self._root}/{path}"

    def get_free_bytes(self) -> int:
        status = os.statvfs(self._root)
        free_bytes = status.f_bavail * status.f_frsize
        if status.f_files <= 0 or status.f_favail < 0:  # the file system reports no inode limit
            return free_bytes
        return min(free_bytes, max(status.f_favail - RESERVED_INODE_COUNT, 0) * MAX_BYTES_PER_INODE)

    def get_size(self, path: str) -> int:
        return Path(self._root, path).stat().st_size

    def get_allocated_bytes(self, path: str) -> int:
        status = Path(self._root, path).stat()
        return min(status.st_size, status.st_blocks * STAT_BLOCK_BYTES)

    def identify_inode(self, path: str) -> Inode:
        with self._open_file(path, os.O_RDONLY) as descriptor:
            generation = b""
            with contextlib.suppress(OSError):
                generation = fcntl.ioctl(descriptor, FS_IOC_GETVERSION, bytes(8))
            return Inode(os.fstat(descriptor).st_ino, generation)

    def count_links(self, path: str) -> int:
        try:
            return os.stat(self.get_absolute_path(path)).st_nlink
        except FileNotFoundError:
            return 0

    def list_files(self, directory: str) -> dict[str, int]:
        sizes = {}
        for name in self.list_names(directory):
            # The supervisor replaces files in the data directory while its children start.
            with contextlib.suppress(FileNotFoundError):
                sizes[name] = self.get_size(f"{directory}/{name}")
        return sizes

    def list_names(self, directory: str) -> list[str]:
        path = Path(self._root, directory)
        path.mkdir(parents=True, exist_ok=True)
        with contextlib.suppress(PermissionError):  # the data directory's parent may be mode 0711
            self.sync(f"{directory}/..")
        self.sync(directory)
        with os.scandir(path) as entries:
            return [entry.name for entry in entries if entry.is_file()]

    def read_ranges(self, path: str, ranges: Sequence[tuple[int, int]]) -> list[bytes]:
        try:
            with self._open_file(path, os.O_RDONLY) as descriptor:
                return [os.pread(descriptor, size, offset) for offset, size in ranges]
        except FileNotFoundError:
            return [b""] * len(ranges)

    def write(self, path: str, offset: int, buffers: Sequence[bytes]) -> None:
        with self._open_file(path, os.O_WRONLY | os.O_CREAT) as descriptor:
            for start in range(0, len(buffers), MAX_WRITE_BUFFERS):
                group = buffers[start : start + MAX_WRITE_BUFFERS]
                size = sum(map(len, group))
                written_size = os.pwritev(descriptor, group, offset)
                while written_size < size:  # only the next call reports the errno of a short write
                    remainder = b"".join(group)[written_size:]
                    written_size += os.pwrite(descriptor, remainder, offset + written_size)
                offset += size
            os.fdatasync(descriptor)

    def sync(self, path: str) -> None:
        with self._open_file(path, os.O_RDONLY) as descriptor:
            os.fsync(descriptor)
            # After a failed fsync, the cache can hold bytes that never reached the disk.
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)

    def evict(self, path: str) -> None:
        # The caller's read reports why a file cannot be opened.
        with contextlib.suppress(OSError), self._open_file(path, os.O_RDONLY) as descriptor:
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)

    def resize(self, path: str, size: int) -> None:
        with self._open_file(path, os.O_RDWR | os.O_CREAT) as descriptor:
            if (old_size := os.fstat(descriptor).st_size) < size:
                os.posix_fallocate(descriptor, old_size, size - old_size)
            else:
                os.ftruncate(descriptor, size)

    def truncate(self, path: str, size: int) -> None:
        os.truncate(self.get_absolute_path(path), size)

    def rename(self, source: str, target: str) -> None:
        os.rename(self.get_absolute_path(source), self.get_absolute_path(target))
        with contextlib.suppress(FileNotFoundError):  # as if it had been deleted a moment later
            os.utime(self.get_absolute_path(target))  # a ctime after the mtime marks a restore

    def remove(self, path: str) -> None:
        Path(self._root, path).unlink(missing_ok=True)

    def _time_commit(self, operation: Callable[[], None]) -> None:
        started_at = time.monotonic()
        operation()
        is_fast = time.monotonic() - started_at < MAX_INLINE_COMMIT_SECONDS
        self._fast_commit_count = self._fast_commit_count + 1 if is_fast else 0

    @contextlib.contextmanager
    def _open_file(self, path: str, flags: int) -> Iterator[int]:
        descriptor = os.open(self.get_absolute_path(path), flags, 0o600)
        try:
            yield descriptor
        finally:
            os.close(descriptor)
