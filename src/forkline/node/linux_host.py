"""`Host` on Linux: process and directory identity from /proc and the file system."""

import asyncio
import contextlib
import logging
import mmap
import os
import re
import secrets
from collections.abc import Iterator
from pathlib import Path

from xxhash import xxh3_128_hexdigest

from forkline.node.atomic_files import write_file_atomically
from forkline.replication.disks.hosts import CpuTimes, ProcessIdentity
from forkline.replication.disks.local_checkpoint import SLOT_PATHS
from forkline.storage.disk import LocalDisk
from forkline.storage.identity import IDENTITY_PATH
from forkline.storage.log import LOG_DIRECTORY
from forkline.storage.positions import COMMIT_MEMORY_BYTES, CommitMemory
from forkline.utils.restart_memory import RestartMemory

STATE_FIELD, START_TICKS_FIELD = 0, 19  # of /proc/PID/stat, counted after the command name
# Of a line of /proc/stat: user to steal; and among those, idle and iowait.
CPU_TICK_FIELDS, IDLE_TICK_FIELDS = slice(1, 9), slice(3, 5)
MEMORY_DIRECTORY = Path("/dev/shm")
MEMORY_NAME_PREFIX = "forkline-1-"  # with the version of the layout of `CommitMemory`
ATTRIBUTE_POLL_INTERVAL_SECONDS = 0.1

logger = logging.getLogger(__name__)


class LinuxHost:
    """Create it in the supervisor, which holds the directory lock, before forking the replica."""

    def __init__(self, data_directory: str) -> None:
        self._directory = Path(data_directory).resolve()
        self._supervisor_id = secrets.token_hex(8)
        self._memory_descriptor = _create_memory_file()
        self.commit_memory = CommitMemory(mmap.mmap(self._memory_descriptor, COMMIT_MEMORY_BYTES))
        self.commit_memory.set_owner(self._supervisor_id)
        self.image_memory = RestartMemory()
        self._restored_at_ns = self._find_restore_time()  # before the replica changes any file

    def identify_process(self) -> ProcessIdentity:
        paths = (self._directory, self._directory / IDENTITY_PATH)
        log_directory = self._directory / LOG_DIRECTORY
        return ProcessIdentity(
            supervisor_id=self._supervisor_id,
            boot_id=Path("/proc/sys/kernel/random/boot_id").read_text().strip(),
            directory_inode=" ".join(map(_identify_inode, paths)),
            device=self._directory.stat().st_dev,
            pid_namespace=str(Path("/proc/self/ns/pid").readlink()),
            pid=os.getpid(),
            start_ticks=int(_read_process_status(os.getpid())[START_TICKS_FIELD]),
            memory_name=self._derive_memory_name(),
            log_inode=_identify_inode(log_directory) if log_directory.exists() else "",
            restored_at_ns=self._find_restore_time(),
        )

    def has_exited(self, process: ProcessIdentity) -> bool:
        own = self.identify_process()
        if process.boot_id != own.boot_id:
            return False  # a reboot cannot be told from the boot of a cloned machine
        if (process.device, process.directory_inode) == (own.device, own.directory_inode):
            return True  # it would still hold the directory lock
        return process.pid_namespace == own.pid_namespace and not _is_running(process)

    def publish_memory(self) -> None:
        path, descriptor = MEMORY_DIRECTORY / self._derive_memory_name(), self._memory_descriptor
        if self.read_memory(path.name).has_owner(self._supervisor_id):
            return
        try:
            path.unlink(missing_ok=True)
            # Python follows the source's symbolic link only if it is given a `src_dir_fd`.
            os.link(f"/proc/self/fd/{descriptor}", path, src_dir_fd=descriptor)
        except OSError as error:
            logger.warning("cannot create %s, so a restart counts as a reboot: %s", path, error)

    def read_memory(self, name: str) -> CommitMemory:
        path, content = MEMORY_DIRECTORY / name, b""
        with contextlib.suppress(OSError):
            if path.lstat().st_uid == os.geteuid():  # any user can create files there
                content = path.read_bytes()
        return CommitMemory(bytearray(content.ljust(COMMIT_MEMORY_BYTES, b"\0")))

    def detect_restored_files(self, process: ProcessIdentity, *, is_proven: bool) -> None:
        own = self.identify_process()
        if process.directory_inode == own.directory_inode and (
            is_proven
            or process.log_inode not in ("", own.log_inode)
            or 0 < process.restored_at_ns < self._restored_at_ns
        ):
            path = self._directory / IDENTITY_PATH
            write_file_atomically(path, path.read_bytes())
            LocalDisk(str(self._directory)).sync(".")

    async def wait_for_attribute_change(self, restored_at_ns: int) -> int:
        while True:
            await asyncio.sleep(ATTRIBUTE_POLL_INTERVAL_SECONDS)
            if (changed_at_ns := await asyncio.to_thread(self._find_restore_time)) > restored_at_ns:
                return changed_at_ns

    def read_cpu_times(self) -> CpuTimes:
        labels = {f"cpu{index}" for index in os.sched_getaffinity(0)}
        rows = map(str.split, Path("/proc/stat").read_text().splitlines())
        ticks = [list(map(int, row[CPU_TICK_FIELDS])) for row in rows if row[0] in labels]
        total_ticks = sum(map(sum, ticks))
        return CpuTimes(total_ticks - sum(sum(row[IDLE_TICK_FIELDS]) for row in ticks), total_ticks)

    def _derive_memory_name(self) -> str:
        return _derive_memory_name(self._directory / IDENTITY_PATH)

    def _find_restore_time(self) -> int:
        """Return the latest ctime that no write of a running replica explains.

        A write sets a file's ctime and mtime alike, and a tool that preserves the mtime cannot set
        the ctime. Other tools also replace the identity file, which a running replica never writes.
        """
        directory, times = self._directory, [0]
        paths = [directory / name for name in (IDENTITY_PATH, LOG_DIRECTORY, *SLOT_PATHS)]
        for path in (*paths, *directory.glob(f"{LOG_DIRECTORY}/*.segment")):
            with contextlib.suppress(FileNotFoundError):
                status = path.stat()
                if status.st_ctime_ns != status.st_mtime_ns or path.name == IDENTITY_PATH:
                    times.append(status.st_ctime_ns)
        return max(times)


@contextlib.contextmanager
def remove_memory_files_on_exit(root: Path) -> Iterator[None]:
    """Remove the published memory of each data directory under `root`, which is then discarded.

    A clean stop keeps the file: it proves that the directory was not rolled back afterwards.
    """
    try:
        yield
    finally:
        for identity_path in root.resolve().rglob(IDENTITY_PATH):
            with contextlib.suppress(OSError):  # the node may not have published any
                (MEMORY_DIRECTORY / _derive_memory_name(identity_path)).unlink()


def _derive_memory_name(identity_path: Path) -> str:
    """Return the name of the shared memory file of the directory with this identity file.

    The format version is replaced by that of 0.4.0. An upgrade would otherwise change the name, and
    the next start would find no memory, as after a reboot.
    """
    content = re.sub(rb'"format_version":\d+', b'"format_version":4', identity_path.read_bytes())
    return MEMORY_NAME_PREFIX + xxh3_128_hexdigest(bytes(identity_path) + content)


def _create_memory_file() -> int:
    """Return the descriptor of a file without a name, or -1, which maps anonymous memory."""
    try:
        descriptor = os.open(MEMORY_DIRECTORY, os.O_TMPFILE | os.O_RDWR, 0o600)
        os.posix_fallocate(descriptor, 0, COMMIT_MEMORY_BYTES)  # or a full tmpfs raises SIGBUS
    except OSError as error:
        logger.warning("cannot create a file in %s: %s", MEMORY_DIRECTORY, error)
        return -1
    return descriptor


def _identify_inode(path: Path) -> str:
    return str(LocalDisk(str(path.parent)).identify_inode(path.name))


def _is_running(process: ProcessIdentity) -> bool:
    try:
        os.kill(process.pid, 0)
        status = _read_process_status(process.pid)
    except ProcessLookupError:
        return False
    except OSError:  # /proc can hide another user's process
        return True
    return status[STATE_FIELD] != "Z" and int(status[START_TICKS_FIELD]) == process.start_ticks


def _read_process_status(pid: int) -> list[str]:
    return Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].decode().split()
