"""`Host` on Linux: process and directory identity from /proc and the file system."""

import contextlib
import fcntl
import mmap
import os
import secrets
from pathlib import Path

from forkline.replication.recovery.hosts import CpuTimes, ProcessIdentity
from forkline.storage.identity import IDENTITY_PATH
from forkline.storage.positions import COMMIT_MEMORY_BYTES, CommitMemory

FS_IOC_GETVERSION = 0x80087601  # <linux/fs.h>
STATE_FIELD, START_TICKS_FIELD = 0, 19  # of /proc/PID/stat, counted after the command name
# Of a line of /proc/stat: user to steal; and among those, idle and iowait.
CPU_TICK_FIELDS, IDLE_TICK_FIELDS = slice(1, 9), slice(3, 5)


class LinuxHost:
    """Create it in the supervisor, which holds the directory lock, before forking the replica."""

    def __init__(self, data_directory: str) -> None:
        self.commit_memory = CommitMemory(mmap.mmap(-1, COMMIT_MEMORY_BYTES))
        self._directory = Path(data_directory)
        self._supervisor_id = secrets.token_hex(8)

    def identify_process(self) -> ProcessIdentity:
        paths = (self._directory, self._directory / IDENTITY_PATH)
        return ProcessIdentity(
            supervisor_id=self._supervisor_id,
            boot_id=Path("/proc/sys/kernel/random/boot_id").read_text().strip(),
            directory_inode=" ".join(map(_identify_inode, paths)),
            device=self._directory.stat().st_dev,
            pid_namespace=str(Path("/proc/self/ns/pid").readlink()),
            pid=os.getpid(),
            start_ticks=int(_read_process_status(os.getpid())[START_TICKS_FIELD]),
        )

    def has_exited(self, process: ProcessIdentity) -> bool:
        own = self.identify_process()
        if process.boot_id != own.boot_id:
            return False  # a reboot cannot be told from the boot of a cloned machine
        if (process.device, process.directory_inode) == (own.device, own.directory_inode):
            return True  # it would still hold the directory lock
        return process.pid_namespace == own.pid_namespace and not _is_running(process)

    def read_cpu_times(self) -> CpuTimes:
        labels = {f"cpu{index}" for index in os.sched_getaffinity(0)}
        rows = map(str.split, Path("/proc/stat").read_text().splitlines())
        ticks = [list(map(int, row[CPU_TICK_FIELDS])) for row in rows if row[0] in labels]
        total_ticks = sum(map(sum, ticks))
        return CpuTimes(total_ticks - sum(sum(row[IDLE_TICK_FIELDS]) for row in ticks), total_ticks)


def _identify_inode(path: Path) -> str:
    """Return the inode's number and generation. File systems reuse numbers."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        generation = b""
        with contextlib.suppress(OSError):  # NFS and overlayfs do not report one
            generation = fcntl.ioctl(descriptor, FS_IOC_GETVERSION, bytes(8))
        return f"{os.fstat(descriptor).st_ino}:{generation.hex()}"
    finally:
        os.close(descriptor)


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
