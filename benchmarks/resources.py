"""Samples the CPU time, memory and disk use of the nodes on this machine."""

import contextlib
import threading
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Self

import psutil

from benchmarks.system import System, wait_until

SAMPLE_INTERVAL_SECONDS = 0.5
IDLE_SAMPLE_COUNT = 4
IDLE_CORES_PER_NODE = 0.1


@dataclass(frozen=True)
class Sample:
    """Counters are cumulative over all nodes. Memory is that of the largest node."""

    time: float
    cpu_seconds: dict[str, float]  # by process role
    written_bytes: int  # to all block devices, by any process of the machine
    write_count: int  # likewise
    write_milliseconds: int  # the sum of those writes' latencies
    stolen_seconds: float  # for which the host kept the machine's CPUs waiting
    resident_bytes: int  # a page counts once for each process that maps it
    anonymous_bytes: int  # resident, and neither file-backed nor shared

    def get_total_cpu_seconds(self) -> float:
        return sum(self.cpu_seconds.values())


class ResourceMonitor:
    """Context manager that samples in a thread. A process that exits keeps its last counters."""

    def __init__(self, system: System) -> None:
        self.samples: list[Sample] = []
        self._system = system
        self._counters: dict[psutil.Process, tuple[str, float]] = {}
        self._lock = threading.Lock()
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._sample_periodically)

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop.set()
        self._thread.join()

    def _sample_periodically(self) -> None:
        while not self._stop.wait(SAMPLE_INTERVAL_SECONDS):
            self.take_sample()

    def _read_process(self, process: psutil.Process) -> tuple[int, int]:
        """Update the counters of `process`. Return its resident and anonymous bytes."""
        with contextlib.suppress(psutil.Error), process.oneshot():
            words = [process.name().split("-")[0], *" ".join(process.cmdline()).split()]
            # A process changes its name after fork and loses its command line at exit.
            role = self._counters.get(process, ("other", 0))[0]
            role = next((each for each in self._system.roles if each in words), role)
            times, memory = process.cpu_times(), process.memory_info()
            self._counters[process] = (role, times.user + times.system)
            return memory.rss, memory.rss - memory.shared
        return 0, 0

    def take_sample(self) -> Sample:
        """Append a sample of the present moment to `samples` and return it."""
        with self._lock:
            resident_bytes = anonymous_bytes = 0
            for node in self._system.nodes:
                sizes = [self._read_process(process) for process in node.list_processes()]
                resident_bytes = max(resident_bytes, sum(size for size, _ in sizes))
                anonymous_bytes = max(anonymous_bytes, sum(size for _, size in sizes))
            cpu_seconds: dict[str, float] = defaultdict(float)
            for role, seconds in self._counters.values():
                cpu_seconds[role] += seconds
            # The per-process counter overstates repeated small writes (journal/peers.md).
            disk = psutil.disk_io_counters()
            sample = Sample(
                time.monotonic(),
                cpu_seconds,
                disk.write_bytes if disk else 0,
                disk.write_count if disk else 0,
                disk.write_time if disk else 0,
                psutil.cpu_times().steal,
                resident_bytes,
                anonymous_bytes,
            )
            self.samples.append(sample)
            return sample

    def wait_until_idle(self, timeout_seconds: float) -> Sample | None:
        """Wait for background work, such as archiving, to end. Return the first idle sample.

        Return None after `timeout_seconds`.
        """
        first_index = len(self.samples)
        self.take_sample()

        def is_idle() -> bool:
            window = self.samples[first_index:][-IDLE_SAMPLE_COUNT - 1 :]
            cpu_seconds = window[-1].get_total_cpu_seconds() - window[0].get_total_cpu_seconds()
            node_seconds = (window[-1].time - window[0].time) * len(self._system.nodes)
            return (
                len(window) > IDLE_SAMPLE_COUNT
                and cpu_seconds <= IDLE_CORES_PER_NODE * node_seconds
            )

        try:
            wait_until(is_idle, "the nodes to become idle", timeout_seconds)
        except TimeoutError:
            return None
        return self.samples[-IDLE_SAMPLE_COUNT - 1]


def measure_directory(directory: Path) -> int:
    """Return the bytes allocated to the files under `directory`."""
    allocated_bytes = 0
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            allocated_bytes += path.stat().st_blocks * 512
    return allocated_bytes
