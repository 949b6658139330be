"""A machine's kernel and supervisor, as a starting replica sees them."""

import asyncio
import zlib

from forkline.replication.disks.hosts import CpuTimes, ProcessIdentity
from forkline.storage.identity import IDENTITY_PATH
from forkline.storage.positions import COMMIT_MEMORY_BYTES, CommitMemory
from tests.simulator.disk import FileSystem


class SimulatedRestartMemory:
    def __init__(self) -> None:
        self._value = b""

    def read_value(self) -> bytes:
        return self._value

    def write_value(self, value: bytes) -> None:
        self._value = value


class SimulatedHost:
    def __init__(self, file_system: FileSystem, volume_labels: list[str]) -> None:
        self._file_system = file_system
        self._volume_labels = volume_labels
        self._boot_count = self._supervisor_count = 0
        # Set by the damage budget while only this kernel's memory proves the disk to be old.
        self.is_reboot_deferred = False
        self._published_memories: dict[str, bytearray] = {}
        self.restart_supervisor()

    def restart_supervisor(self) -> None:
        self._supervisor_count += 1
        self._supervisor_id = f"{self._file_system.name} {self._supervisor_count}"
        self._memory = bytearray(COMMIT_MEMORY_BYTES)
        self.commit_memory = CommitMemory(self._memory)
        self.commit_memory.set_owner(self._supervisor_id)
        self.image_memory = SimulatedRestartMemory()

    def reboot(self) -> None:
        if not self.is_reboot_deferred:
            self._boot_count += 1
            self._published_memories.clear()
        self.restart_supervisor()

    def identify_process(self) -> ProcessIdentity:
        """The process ID is the index of its volume's label in `volume_labels`."""
        self._volume_labels.append(self._file_system.label)
        return ProcessIdentity(
            supervisor_id=self._supervisor_id,
            boot_id=self.get_boot_id(),
            directory_inode=self._file_system.inode,
            pid=len(self._volume_labels) - 1,
            memory_name=self._derive_memory_name(),
        )

    def publish_memory(self) -> None:
        self._published_memories[self._derive_memory_name()] = self._memory
        self.is_reboot_deferred = False

    def read_memory(self, name: str) -> CommitMemory:
        return CommitMemory(bytearray(self._published_memories.get(name, COMMIT_MEMORY_BYTES)))

    def has_admitted_process(self) -> bool:
        """Whether the node's peers have admitted it since the last reboot."""
        return any(
            CommitMemory(memory).is_admitted() for memory in self._published_memories.values()
        )

    def detect_restored_files(self, process: ProcessIdentity, *, is_proven: bool) -> None:
        """A simulated copy of files always has another inode."""

    async def wait_for_attribute_change(self, restored_at_ns: int) -> int:
        """Simulated files have no attributes, so this never returns."""
        return await asyncio.Future[int]()

    def _derive_memory_name(self) -> str:
        identity = self._file_system.files[IDENTITY_PATH].cached
        return f"{self._file_system.name} {zlib.crc32(identity)}"

    def has_exited(self, process: ProcessIdentity) -> bool:
        return process.boot_id == self.get_boot_id()  # a machine runs one replica at a time

    def read_cpu_times(self) -> CpuTimes:
        return CpuTimes(0, 0)

    def get_boot_id(self) -> str:
        return f"{self._file_system.name} {self._boot_count}"
