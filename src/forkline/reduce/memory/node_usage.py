"""Counters of each reducer of a node, by which they share one memory budget and the cores."""

import mmap
from enum import IntEnum


class UsageKind(IntEnum):
    INDEXES = 0
    ACTIVE_INDEXES = 1  # those of open runs that were used recently
    ADMISSIONS = 2  # the projected growth of the builds and loads in progress
    SMALL_ADMISSIONS = 3  # the same, for small runs
    DECISIONS = 4  # not bytes: the large seals and gates in progress
    EVICTION_RANK = 5  # not bytes: the highest of an idle index, or 0
    HEARTBEATS = 6  # not bytes: it grows while the reducer's event loop runs


def create_usage_memory(reducer_count: int) -> mmap.mmap:
    """Return the memory of `NodeUsage`, which forked processes share."""
    return mmap.mmap(-1, 8 * len(UsageKind) * reducer_count)


def has_decisions(memory: mmap.mmap, slot: int) -> bool:
    """Return whether reducer `slot` is computing the seal or the gate of a large run."""
    return memoryview(memory).cast("q")[slot * len(UsageKind) + UsageKind.DECISIONS] > 0


class NodeUsage:
    """Counters in memory that the reducers of one node share.

    Each reducer writes only the 64-bit counters of its own `slot`, so they need no lock.
    """

    def __init__(self, memory: mmap.mmap | None = None, slot: int = 0) -> None:
        self._counters = memoryview(memory or create_usage_memory(1)).cast("q")
        self._first_index = slot * len(UsageKind)
        self.reducer_count = len(self._counters) // len(UsageKind)
        self._heartbeats: dict[int, tuple[int, float]] = {}  # by index: a count, and its first time
        for kind in UsageKind:  # a previous process of this slot may have been killed
            self.set_own_value(kind, 0)

    def set_own_value(self, kind: UsageKind, value: float) -> None:
        self._counters[self._first_index + kind] = int(value)

    def record_heartbeat(self) -> None:
        self._counters[self._first_index + UsageKind.HEARTBEATS] += 1

    def measure_holder_silence(self, kind: UsageKind, now: float) -> float:
        """Return the longest time without a heartbeat among the other reducers that hold `kind`.

        It counts from the first call that saw a reducer's latest heartbeat.
        """
        silence_seconds = 0.0
        for index in range(0, len(self._counters), len(UsageKind)):
            count = self._counters[index + UsageKind.HEARTBEATS]
            if index not in self._heartbeats or self._heartbeats[index][0] != count:
                self._heartbeats[index] = count, now
            if index != self._first_index and self._counters[index + kind]:
                silence_seconds = max(silence_seconds, now - self._heartbeats[index][1])
        return silence_seconds

    def get_other_maximum(self, kind: UsageKind) -> int:
        """Return the highest value of the node's other reducers, or 0."""
        indexes = range(kind, len(self._counters), len(UsageKind))
        return max((self._counters[i] for i in indexes if i != self._first_index + kind), default=0)

    def get_other_bytes(self, kind: UsageKind) -> int:
        """Return the sum over the node's other reducers."""
        return (
            sum(self._counters[kind :: len(UsageKind)]) - self._counters[self._first_index + kind]
        )
