"""What a replica can find out about its machine, and the process that had its name before it."""

from typing import NamedTuple, Protocol

import msgspec

from forkline.storage.positions import CommitMemory


class ProcessIdentity(msgspec.Struct, frozen=True, kw_only=True):
    supervisor_id: str  # random; shared by the replica processes that one supervisor starts
    boot_id: str  # random for each start of a kernel
    # Differs between a data directory and a copy of its files, but not a copy of its block device.
    directory_inode: str
    device: int = 0  # of the data directory; valid for `boot_id` only
    pid_namespace: str = ""
    pid: int = 0
    start_ticks: int = 0  # tells the process from a later one with its `pid`


class CpuTimes(NamedTuple):
    busy_ticks: int  # includes what a hypervisor has taken
    total_ticks: int


class Host(Protocol):
    """The machine as a starting replica sees it. `LinuxHost` implements it; tests simulate it."""

    commit_memory: CommitMemory

    def identify_process(self) -> ProcessIdentity:
        """Describe the calling process. The data directory must have its identity file."""

    def has_exited(self, process: ProcessIdentity) -> bool:
        """Whether `process` has provably ended. False if this machine cannot tell."""

    def read_cpu_times(self) -> CpuTimes:
        """Return the counters of the CPUs that the calling process may use."""
