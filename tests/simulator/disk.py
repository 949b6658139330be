"""A disk with a page cache, unsynced directory operations, torn writes, I/O errors and stalls."""

import asyncio
import errno
import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeVar

from forkline.storage.disk import Inode
from forkline.storage.segment import PAGE_SIZE
from tests.simulator.event_loop import ProcessLoop

T = TypeVar("T")

# Smaller than a real sector, because simulated commits are small.
SECTOR_SIZE = 64
CAPACITY_BYTES = 2**30
STALL_POLL_SECONDS = 0.05


class Interrupted(BaseException):
    """The process died inside a disk operation."""


class InjectedDiskError(OSError):
    pass


@dataclass(eq=False)
class File:
    durable: bytes = b""
    cached: bytes = b""
    has_failed_sync: bool = False  # the kernel marked the cached pages clean without writing them
    # The offsets of the pages whose reads fail. A write of a whole page repairs it.
    bad_pages: set[int] = field(default_factory=set)

    def get_readable_content(self) -> bytes:
        """Return the cached bytes with zeros in place of the bad pages."""
        content = self.cached
        for start in self.bad_pages:
            end = min(start + PAGE_SIZE, len(content))
            content = content[:start] + bytes(max(end - start, 0)) + content[end:]
        return content


class Volume(NamedTuple):
    """A data directory that is not mounted."""

    files: dict[str, bytes]
    label: str  # tells it from every copy; the production code never sees it
    inode: str  # a copy of the block device keeps it


class FileSystem:
    """The state that outlives processes. Paths are relative to the data directory."""

    def __init__(self, name: str, rng: random.Random) -> None:
        self.name = self.label = self.inode = name
        self.file_inode_number = 0  # of every file; a restore in place changes only this
        self.files: dict[str, File] = {}
        self.displaced_contents: set[bytes] = set()  # of the files that faults have taken away
        self.free_bytes = CAPACITY_BYTES
        self.latency_seconds = 0.001
        self.failing_read_count = 0.0  # that many of the next reads fail, in whichever file
        self.is_stalled = False  # no operation takes effect or returns meanwhile
        # The exception that a later mutation raises, after `fault_countdown` others.
        self.fault: BaseException | None = None
        self.fault_countdown = 0
        self._rng = rng
        self._durable_files: dict[str, File] = {}
        self._unsynced_links: list[dict[str, File | None]] = []  # each one is atomic

    def link(self, changes: dict[str, File | None]) -> None:
        _apply_links(self.files, changes)
        self._unsynced_links.append(changes)

    def sync_directory(self, directory: str) -> None:
        links, self._unsynced_links = self._unsynced_links, []
        for changes in links:
            if get_directory(next(iter(changes))) == directory:
                _apply_links(self._durable_files, changes)
            else:
                self._unsynced_links.append(changes)

    def lose_power(self) -> None:
        """Keep a random subset of the unsynced directory operations and sectors."""
        for changes in self._unsynced_links:
            if self._rng.random() < 0.4 and not self._needs_earlier_rename(changes):
                _apply_links(self._durable_files, changes)
        self._unsynced_links.clear()
        self.files = dict(self._durable_files)
        for file in self.files.values():
            if file.cached != file.durable and not file.has_failed_sync:
                file.durable = self._tear(file.durable, file.cached)
            file.cached, file.has_failed_sync = file.durable, False

    def take_snapshot(self) -> dict[str, bytes]:
        return {path: file.durable for path, file in self._durable_files.items()}

    def restore_snapshot(self, snapshot: dict[str, bytes]) -> None:
        self.displaced_contents.update(self.take_snapshot().values())
        self.displaced_contents.difference_update(snapshot.values())
        self._durable_files = {path: File(content, content) for path, content in snapshot.items()}
        self.files = dict(self._durable_files)
        self._unsynced_links.clear()

    def export_volume(self) -> Volume:
        return Volume(self.take_snapshot(), self.label, self.inode)

    def mount_volume(self, volume: Volume) -> None:
        self.restore_snapshot(volume.files)
        self.label, self.inode = volume.label, volume.inode

    def flip_bit(self, path: str) -> None:
        """Flip one bit of a nonzero byte, so that page padding does not absorb most flips."""
        file = self.files[path]
        self.displaced_contents.add(file.durable)
        content = bytearray(file.durable)
        for _ in range(200):
            offset = self._rng.randrange(len(content))
            if content[offset]:
                break
        content[offset] ^= 1 << self._rng.randrange(8)
        file.cached = bytes(content) if file.cached == file.durable else file.cached
        file.durable = bytes(content)

    def add_bad_page(self, path: str) -> None:
        file = self.files[path]
        file.bad_pages.add(self._rng.randrange(0, len(file.durable), PAGE_SIZE))

    def repair_pages(self) -> None:
        for file in self.files.values():
            file.bad_pages.clear()

    def take_fault(self) -> BaseException | None:
        if self.fault is None:
            return None
        self.fault_countdown -= 1
        if self.fault_countdown >= 0:
            return None
        fault, self.fault = self.fault, None
        return fault

    def _needs_earlier_rename(self, changes: dict[str, File | None]) -> bool:
        """Whether `changes` would give a file a second name. Journals keep its renames in order."""
        return any(
            file in changes.values() and path not in changes
            for path, file in self._durable_files.items()
        )

    def _tear(self, old: bytes, new: bytes) -> bytes:
        keep_probability = self._rng.choice((0.0, 0.5, 0.9, 1.0))
        size = self._rng.choice((len(old), len(new), self._rng.randint(len(old), len(new))))
        old = old.ljust(size, b"\0")
        sectors = (
            (new if self._rng.random() < keep_probability else old)[offset : offset + SECTOR_SIZE]
            for offset in range(0, size, SECTOR_SIZE)
        )
        return b"".join(sectors)[:size]


class SimulatedDisk:
    """One process's `Disk`. An operation takes effect at some time before its `run` returns."""

    def __init__(
        self,
        file_system: FileSystem,
        loop: ProcessLoop,
        controller: ProcessLoop,
        rng: random.Random,
        notify: Callable[[str], None],
    ) -> None:
        self._file_system = file_system
        self._loop = loop
        self._controller = controller
        self._rng = rng
        self._notify = notify

    async def run(self, operation: Callable[[], T]) -> T:
        future: asyncio.Future[T] = self._loop.create_future()
        self._controller.call_later(self._draw_latency(), self._execute, operation, future)
        return await future

    run_commit = run

    async def run_probe(self, operation: Callable[[], None]) -> None:
        """Draws no latency, so that the probes do not change the order of other events."""
        while self._file_system.is_stalled:
            await asyncio.sleep(STALL_POLL_SECONDS)
        operation()

    def sleep(self, seconds: float) -> None:
        """An operation takes no simulated time."""

    def get_absolute_path(self, path: str) -> str:
        return f"{self._file_system.name}/{path}"

    def get_free_bytes(self) -> int:
        return self._file_system.free_bytes

    def get_size(self, path: str) -> int:
        return len(self._get_file(path).cached)

    def get_allocated_bytes(self, path: str) -> int:
        return self.get_size(path)

    def identify_inode(self, path: str) -> Inode:
        return Inode(self._file_system.file_inode_number, self._file_system.inode.encode())

    def count_links(self, path: str) -> int:
        return int(path in self._file_system.files)

    def truncate(self, path: str, size: int) -> None:
        self.resize(path, size)

    def list_names(self, directory: str) -> list[str]:
        return list(self.list_files(directory))

    def list_files(self, directory: str) -> dict[str, int]:
        self.sync(directory)
        return {
            path.rpartition("/")[2]: len(file.cached)
            for path, file in self._file_system.files.items()
            if get_directory(path) == directory
        }

    def read_ranges(self, path: str, ranges: Sequence[tuple[int, int]]) -> list[bytes]:
        """As on Linux, a read that begins in a bad page fails, and an earlier one is short."""
        file, contents = self._file_system.files.get(path, File()), []
        if file.cached and self._file_system.failing_read_count:
            self._file_system.failing_read_count -= 1
            raise InjectedDiskError(errno.EIO, f"a failed read of {path}")
        for offset, size in ranges:
            end = min([offset + size, *(p for p in file.bad_pages if p + PAGE_SIZE > offset)])
            if end <= offset < min(offset + size, len(file.cached)):
                raise InjectedDiskError(errno.EIO, f"a bad sector in {path}")
            contents.append(file.cached[offset:end])
        return contents

    def write(self, path: str, offset: int, buffers: Sequence[bytes]) -> None:
        data = b"".join(buffers)
        stored_size = len(self._file_system.files.get(path, File()).cached)
        if offset + len(data) - max(offset, stored_size) > self._file_system.free_bytes:
            raise InjectedDiskError(errno.ENOSPC, f"no space for {path}")
        if path not in self._file_system.files:
            self._file_system.link({path: File()})
        file = self._file_system.files[path]
        fault = self._file_system.take_fault()
        if fault and self._rng.random() < 0.3:
            data = data[: self._rng.randint(0, len(data))]
        old = file.cached
        file.bad_pages -= {
            p for p in file.bad_pages if offset <= p <= offset + len(data) - PAGE_SIZE
        }
        file.cached = old[:offset].ljust(offset, b"\0") + data + old[offset + len(data) :]
        if fault:
            file.has_failed_sync = isinstance(fault, OSError)
            raise fault
        file.durable = file.cached

    def sync(self, path: str) -> None:
        self._raise_fault()
        if file := self._file_system.files.get(path):
            file.cached = file.durable = file.durable if file.has_failed_sync else file.cached
            file.has_failed_sync = False
        else:
            self._file_system.sync_directory(path)

    def evict(self, path: str) -> None:
        """The simulator damages the cached and the durable bytes of a file alike."""

    def resize(self, path: str, size: int) -> None:
        file = self._file_system.files.get(path, File())
        if size - len(file.cached) > self._file_system.free_bytes:
            raise InjectedDiskError(errno.ENOSPC, f"no space for {path}")
        self._raise_fault()
        if path not in self._file_system.files:
            self._file_system.link({path: file})
        file.cached = file.durable = file.cached[:size].ljust(size, b"\0")

    def rename(self, source: str, target: str) -> None:
        self._notify("rename " + target.rpartition(".")[2])
        self._raise_fault()
        self._file_system.link({source: None, target: self._get_file(source)})

    def remove(self, path: str) -> None:
        self._raise_fault()
        if path in self._file_system.files:
            self._file_system.link({path: None})

    def _get_file(self, path: str) -> File:
        if path not in self._file_system.files:
            raise FileNotFoundError(path)
        return self._file_system.files[path]

    def _raise_fault(self) -> None:
        if fault := self._file_system.take_fault():
            raise fault

    def _draw_latency(self) -> float:
        return self._rng.random() * self._file_system.latency_seconds

    def _execute(self, operation: Callable[[], object], future: asyncio.Future[Any]) -> None:
        """Stand for the worker thread, which a cancellation does not stop."""
        if not self._loop.is_alive:
            return
        if self._file_system.is_stalled:
            self._controller.call_later(STALL_POLL_SECONDS, self._execute, operation, future)
            return
        try:
            self._loop.call_later(self._draw_latency(), resolve_future, future, operation())
        except Interrupted:
            self._notify("interrupted")
        except Exception as error:
            self._loop.call_later(self._draw_latency(), resolve_future, future, error)


def resolve_future(future: asyncio.Future[Any], outcome: object) -> None:
    if future.done():
        return
    if isinstance(outcome, Exception):
        future.set_exception(outcome)
    else:
        future.set_result(outcome)


def get_directory(path: str) -> str:
    return path.rpartition("/")[0] or "."


def _apply_links(files: dict[str, File], changes: dict[str, File | None]) -> None:
    for path, file in changes.items():
        if file is None:
            files.pop(path, None)
        else:
            files[path] = file
