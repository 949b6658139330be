"""What a replica can find out about its machine, and the process that had its name before it."""

from typing import NamedTuple, Protocol

import msgspec

from forkline.storage.positions import CommitMemory
from forkline.utils.restart_memory import RestartMemory


class ProcessIdentity(msgspec.Struct, frozen=True, kw_only=True):
    supervisor_id: str  # random; shared by the replica processes that one supervisor starts
    boot_id: str  # random for each start of a kernel
    # Differs between a data directory and a copy of its files, but not a copy of its block device.
    directory_inode: str
    device: int = 0  # of the data directory; valid for `boot_id` only
    pid_namespace: str = ""
    pid: int = 0
    start_ticks: int = 0  # tells the process from a later one with its `pid`
    memory_name: str = ""  # under which it publishes its `CommitMemory`; empty before 0.4.0
    log_inode: str = ""  # like `directory_inode`, of the log's directory
    restored_at_ns: int = 0  # the last sign, at its start, that files were put into the directory


class CpuTimes(NamedTuple):
    busy_ticks: int  # includes what a hypervisor has taken
    total_ticks: int


class Host(Protocol):
    """The machine as a starting replica sees it. `LinuxHost` implements it; tests simulate it."""

    commit_memory: CommitMemory
    image_memory: RestartMemory  # see `forkline.replication.recovery.resumption`

    def identify_process(self) -> ProcessIdentity:
        """Describe the calling process. The data directory must have its identity file."""

    def has_exited(self, process: ProcessIdentity) -> bool:
        """Whether `process` has provably ended. False if this machine cannot tell."""

    def publish_memory(self) -> None:
        """Keep `commit_memory` under this process's `memory_name` until a reboot, if possible."""

    def read_memory(self, name: str) -> CommitMemory:
        """Return a copy of the memory that was last published as `name`, or an empty one."""

    def detect_restored_files(self, process: ProcessIdentity, *, is_proven: bool) -> None:
        """Change `directory_inode` if files were restored in place after `process` had started.

        Unless that `is_proven`, their ctimes decide, which chown and chmod set too.

        Raises:
            OSError: they were, and the disk has no space for that change.
        """

    async def wait_for_attribute_change(self, restored_at_ns: int) -> int:
        """Return the directory's `restored_at_ns` once it exceeds the given one, as after chown."""

    def read_cpu_times(self) -> CpuTimes:
        """Return the counters of the CPUs that the calling process may use."""


def find_final_memory(host: Host, process: ProcessIdentity) -> CommitMemory | None:
    """Return the memory of the supervisor of `process`, if that process has provably ended."""
    if not host.has_exited(process):
        return None
    memories = host.commit_memory, host.read_memory(process.memory_name)
    return next((memory for memory in memories if memory.has_owner(process.supervisor_id)), None)
