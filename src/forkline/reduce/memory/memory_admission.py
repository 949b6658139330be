"""Admits the operations that build or load indexes, by the memory that they will add."""

import asyncio
import threading
from collections.abc import Hashable

from forkline.errors import UnavailableError
from forkline.reduce.memory.node_usage import NodeUsage, UsageKind

CHECK_INTERVAL_SECONDS = 0.005
MAX_HOLDER_SILENCE_SECONDS = 5.0  # of another reducer whose admissions block an operation


class AdmissionRequiredError(Exception):
    """The operation must release its locks, wait for `admission` of `size_bytes`, and restart."""

    def __init__(self, admission: "MemoryAdmission", size_bytes: float) -> None:
        self.admission = admission
        self.size_bytes = size_bytes


class MemoryAdmission:
    """Admits operations in order of arrival, while those of the node add up to `limit_bytes`."""

    def __init__(self, limit_bytes: int, usage: NodeUsage, kind: UsageKind) -> None:
        self._limit_bytes = limit_bytes
        self._usage = usage
        self._kind = kind
        self._sizes: dict[Hashable, float] = {}
        self._lock = threading.Lock()
        self._queue = asyncio.Lock()
        self._waiting_count = 0

    def require_admission(self, operation: Hashable, size_bytes: float) -> None:
        """Admit `operation`, update its size, or raise `AdmissionRequiredError`. Thread-safe."""
        if not self._try_admission(operation, size_bytes, is_first=not self._waiting_count):
            raise AdmissionRequiredError(self, size_bytes)

    async def wait_for_admission(self, operation: Hashable, size_bytes: float) -> None:
        """Wait until `size_bytes` fit. Hold no lock that an admitted operation may need.

        Raises:
            UnavailableError: a paused reducer holds the memory. Another node can compute the call.
        """
        self._waiting_count += 1
        try:
            async with self._queue:
                while not self._try_admission(operation, size_bytes, is_first=True):
                    self._require_running_holders()
                    await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        finally:
            self._waiting_count -= 1

    def end_admission(self, operation: Hashable) -> None:
        with self._lock:
            self._sizes.pop(operation, None)
            self._usage.set_own_value(self._kind, sum(self._sizes.values()))

    def _require_running_holders(self) -> None:
        """The end of this reducer's own operations may free enough, so it awaits those first."""
        seconds = self._usage.measure_holder_silence(self._kind, asyncio.get_running_loop().time())
        if seconds > MAX_HOLDER_SILENCE_SECONDS and not self._sizes:
            raise UnavailableError(
                f"another reducer of the node holds its memory, and has not run for {seconds:.0f} s"
            )

    def _try_admission(self, operation: Hashable, size_bytes: float, *, is_first: bool) -> bool:
        size_bytes = min(size_bytes, self._limit_bytes)
        with self._lock:
            # Reducers have no common queue, so each one's equal share keeps it from starving.
            available_bytes = max(
                self._limit_bytes - self._usage.get_other_bytes(self._kind),
                self._limit_bytes / self._usage.reducer_count,
            )
            has_capacity = sum(self._sizes.values()) + size_bytes <= available_bytes
            if not self._sizes and 2 * available_bytes > self._limit_bytes:
                has_capacity = True  # small builds elsewhere must not block one of nearly the limit
            if operation in self._sizes or (is_first and has_capacity):
                self._sizes[operation] = size_bytes
                self._usage.set_own_value(self._kind, sum(self._sizes.values()))
            return operation in self._sizes
