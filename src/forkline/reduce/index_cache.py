"""The indexes of one reducer process, within a memory budget. All of them can be rebuilt."""

import asyncio
import time
from collections.abc import Callable
from typing import NamedTuple, TypeVar

from forkline.pooling.run_index import RecordOrder, RunIndex
from forkline.reduce.stream_index import StreamIndex
from forkline.reduce.stream_reader import StreamReader
from forkline.replication.reducers import Selection

T = TypeVar("T")

# Until the archive exists, the index answers the lookups of late records that follow a seal.
CLOSED_STREAM_EXPIRY_SECONDS = 2
CLOSED_STREAM_EXPIRY_SECONDS_PER_RECORD = 5e-5
# Frees the indexes of abandoned runs, and of partitions that were computed for a failed node.
OPEN_STREAM_EXPIRY_SECONDS = 1800
IDLE_SECONDS = 60
# Above this, only a reduce creates an index. The rest is room for existing indexes to grow.
MAX_EAGER_BUDGET_FRACTION = 0.75


class IndexKey(NamedTuple):
    stream_id: str
    partition: int
    partition_count: int


class IndexCache:
    def __init__(self, reader: StreamReader, budget_bytes: int) -> None:
        self.budget_bytes = budget_bytes
        self.indexes: dict[IndexKey, StreamIndex] = {}
        self.evicted_at: dict[str, float] = {}  # by stream ID, for lack of memory
        self._reader = reader

    @property
    def size_bytes(self) -> int:
        return sum(entry.size_bytes for entry in self.indexes.values())

    async def read_index(
        self, key: IndexKey, selection: Selection, read: Callable[[RunIndex, RecordOrder], T]
    ) -> T:
        """Bring the index up to `selection`, and run `read` in a thread under its lock."""
        entry = self._get_entry(key, selection)
        async with entry.lock:
            await entry.add_missing_batches(self._reader, selection)
            return await asyncio.to_thread(lambda: read(entry.index, entry.sort_records(selection)))

    async def extend_index(self, key: IndexKey, selection: Selection) -> None:
        """Index the batches of `selection` ahead of a reduce, if the index is likely to be kept."""
        if key not in self.indexes and (
            key.stream_id in self.evicted_at
            or self.size_bytes > MAX_EAGER_BUDGET_FRACTION * self.budget_bytes
        ):
            return
        entry = self._get_entry(key, selection)
        async with entry.lock:
            await entry.add_missing_batches(self._reader, selection)

    def set_open_streams(self, stream_ids: set[str]) -> None:
        """Let the indexes of all other streams expire soon."""
        for key, entry in self.indexes.items():
            entry.is_stream_open = key.stream_id in stream_ids

    def mark_used(self, key: IndexKey) -> None:
        """Postpone the expiry of an index, if it exists."""
        if key in self.indexes:
            self.indexes[key].used_at = time.monotonic()

    def evict_indexes(self) -> None:
        """Drop expired indexes, and then others until the rest fit the budget."""
        now = time.monotonic()
        excess_bytes = self.size_bytes - self.budget_bytes

        def is_expired(entry: StreamIndex) -> bool:
            return now - entry.used_at > _get_expiry_seconds(entry)

        def get_eviction_priority(entry: StreamIndex) -> tuple[bool, bool, float]:
            # Among active runs the newest index goes first. Least-recently-used eviction would miss
            # on every read when more runs than fit are polled in turn.
            is_idle = not entry.is_stream_open or now - entry.used_at > IDLE_SECONDS
            return is_expired(entry), is_idle, -entry.used_at if is_idle else entry.created_at

        entries = sorted(self.indexes.items(), key=lambda item: get_eviction_priority(item[1]))
        for key, entry in reversed(entries):
            if entry.lock.locked():
                entry.used_at = now
            elif excess_bytes > 0 or is_expired(entry):
                excess_bytes -= self.indexes.pop(key).size_bytes
                if not is_expired(entry):
                    self.evicted_at[key.stream_id] = now
        self.evicted_at = {
            stream_id: evicted_at
            for stream_id, evicted_at in self.evicted_at.items()
            if now - evicted_at < IDLE_SECONDS
        }

    def _get_entry(self, key: IndexKey, selection: Selection) -> StreamIndex:
        entry = self.indexes.get(key)
        if entry is None or not (entry.lock.locked() or entry.index.is_consistent):
            for other_key in [other for other in self.indexes if other.stream_id == key.stream_id]:
                if other_key.partition_count < key.partition_count:  # the run has outgrown it
                    del self.indexes[other_key]
            entry = StreamIndex(selection.config, key.partition, key.partition_count)
            self.indexes[key] = entry
        entry.used_at = time.monotonic()
        return entry


def _get_expiry_seconds(entry: StreamIndex) -> float:
    if entry.is_stream_open:
        return OPEN_STREAM_EXPIRY_SECONDS
    archiving_seconds = entry.index.row_count * CLOSED_STREAM_EXPIRY_SECONDS_PER_RECORD
    return CLOSED_STREAM_EXPIRY_SECONDS + archiving_seconds
