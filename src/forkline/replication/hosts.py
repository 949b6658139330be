"""What a replica can find out about the process that had its node's name before it."""

from typing import Protocol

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


class Host(Protocol):
    """The machine as a starting replica sees it. `LinuxHost` implements it; tests simulate it."""

    commit_memory: CommitMemory

    def identify_process(self) -> ProcessIdentity:
        """Describe the calling process. The data directory must have its identity file."""

    def has_exited(self, process: ProcessIdentity) -> bool:
        """Whether `process` has provably ended. False if this machine cannot tell."""
