"""A machine's kernel and supervisor, as a starting replica sees them."""

from forkline.replication.recovery.hosts import CpuTimes, ProcessIdentity
from forkline.storage.positions import COMMIT_MEMORY_BYTES, CommitMemory
from tests.simulator.disk import FileSystem


class SimulatedHost:
    def __init__(self, file_system: FileSystem, volume_labels: list[str]) -> None:
        self._file_system = file_system
        self._volume_labels = volume_labels
        self._boot_count = self._supervisor_count = 0
        self.restart_supervisor()

    def restart_supervisor(self) -> None:
        self._supervisor_count += 1
        self.commit_memory = CommitMemory(bytearray(COMMIT_MEMORY_BYTES))

    def reboot(self) -> None:
        self._boot_count += 1
        self.restart_supervisor()

    def identify_process(self) -> ProcessIdentity:
        """The process ID is the index of its volume's label in `volume_labels`."""
        self._volume_labels.append(self._file_system.label)
        return ProcessIdentity(
            supervisor_id=f"{self._file_system.name} {self._supervisor_count}",
            boot_id=self.get_boot_id(),
            directory_inode=self._file_system.inode,
            pid=len(self._volume_labels) - 1,
        )

    def has_exited(self, process: ProcessIdentity) -> bool:
        return process.boot_id == self.get_boot_id()  # a machine runs one replica at a time

    def read_cpu_times(self) -> CpuTimes:
        return CpuTimes(0, 0)

    def get_boot_id(self) -> str:
        return f"{self._file_system.name} {self._boot_count}"
