"""The indexes of one reducer process, within a memory budget. All of them can be rebuilt."""

import asyncio
import itertools
import time
from collections.abc import Callable, Sequence
from typing import NamedTuple, TypeVar

from forkline.pooling.run_index import RecordOrder, RunIndex
from forkline.reduce.messages import Reduction
from forkline.reduce.stream_index import StreamIndex
from forkline.reduce.stream_reader import StreamReader
from forkline.replication.reducers import Selection

T = TypeVar("T")

# Until the archive exists, the index answers the lookups of late records that follow a seal.
CLOSED_STREAM_EXPIRY_SECONDS = 2
CLOSED_STREAM_EXPIRY_SECONDS_PER_RECORD = 5e-5
# One read of an archived run, such as an explanation, is often followed by slices or comparisons.
ARCHIVED_STREAM_EXPIRY_SECONDS = 60
# Frees the indexes of abandoned runs, and of partitions that were computed for a failed node.
OPEN_STREAM_EXPIRY_SECONDS = 1800
IDLE_SECONDS = 60
# Above this, only a reduce creates an index. The rest is room for existing indexes to grow.
MAX_EAGER_BUDGET_FRACTION = 0.75


class IndexKey(NamedTuple):
    stream_ids: tuple[str, ...]
    fixed_kinds: tuple[str, ...]
    partition: int
    partition_count: int


class IndexCache:
    def __init__(self, reader: StreamReader, budget_bytes: int) -> None:
        self.budget_bytes = budget_bytes
        self.indexes: dict[IndexKey, StreamIndex] = {}
        self.evicted_at: dict[tuple[str, ...], float] = {}  # by stream IDs, for lack of memory
        self._reader = reader

    @property
    def size_bytes(self) -> int:
        return sum(entry.size_bytes for entry in self.indexes.values())

    async def read_indexes(
        self, reduction: Reduction, partition: int, read: Callable[[RunIndex, RecordOrder], T]
    ) -> list[T]:
        """Return `read` of each selection, and then of their union if the reduction is joint.

        `read` runs in a thread, under the lock of an index that has all of the selection.
        """

        async def read_index(key: IndexKey, selections: Sequence[Selection]) -> list[T]:
            entry = self._get_entry(key)
            entry.is_archived |= any(item.stream.state == "archived" for item in selections)
            async with entry.lock:
                for selection in selections:
                    await entry.add_missing_batches(self._reader, selection)
                return await asyncio.to_thread(
                    lambda: [read(entry.index, order) for order in entry.sort_records(selections)]
                )

        parts = await asyncio.gather(
            *itertools.starmap(read_index, _list_keys(reduction, partition))
        )
        return [value for part in parts for value in part]

    async def read_parts(
        self, reduction: Reduction, read: Callable[[RunIndex, RecordOrder], T]
    ) -> list[T]:
        """Like `read_indexes` of partition 0, for each part of the one selection."""
        [(key, [selection])] = _list_keys(reduction, 0)
        entry = self._get_entry(key)
        async with entry.lock:
            await entry.add_missing_batches(self._reader, selection)
            return await asyncio.to_thread(
                lambda: [read(entry.index, *entry.sort_records([p])) for p in selection.parts]
            )

    async def extend_index(self, reduction: Reduction, partition: int) -> None:
        """Index a run's batches ahead of a reduce, if the index is likely to be kept."""
        [(key, [selection])] = _list_keys(reduction, partition)
        if key not in self.indexes and (
            key.stream_ids in self.evicted_at
            or sum(entry.size_bytes for entry in self.indexes.values() if not entry.is_archived)
            > MAX_EAGER_BUDGET_FRACTION * self.budget_bytes
        ):
            return
        entry = self._get_entry(key)
        async with entry.lock:
            await entry.add_missing_batches(self._reader, selection)

    def set_open_streams(self, stream_ids: set[str]) -> None:
        """Let all indexes expire soon, except those of one of `stream_ids` alone."""
        for key, entry in self.indexes.items():
            entry.is_stream_open = len(key.stream_ids) == 1 and key.stream_ids[0] in stream_ids

    def mark_used(self, reduction: Reduction, partition: int) -> None:
        """Postpone the expiry of the reduction's indexes that exist."""
        for key, _ in _list_keys(reduction, partition):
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
            is_idle = (
                entry.is_archived or not entry.is_stream_open or now - entry.used_at > IDLE_SECONDS
            )
            return is_expired(entry), is_idle, -entry.used_at if is_idle else entry.created_at

        entries = sorted(self.indexes.items(), key=lambda item: get_eviction_priority(item[1]))
        for key, entry in reversed(entries):
            if entry.lock.locked():
                entry.used_at = now
            elif excess_bytes > 0 or is_expired(entry):
                excess_bytes -= self.indexes.pop(key).size_bytes
                if not is_expired(entry):
                    self.evicted_at[key.stream_ids] = now
        self.evicted_at = {
            stream_ids: evicted_at
            for stream_ids, evicted_at in self.evicted_at.items()
            if now - evicted_at < IDLE_SECONDS
        }

    def _get_entry(self, key: IndexKey) -> StreamIndex:
        entry = self.indexes.get(key)
        if entry is None or not (entry.lock.locked() or entry.index.is_consistent):
            for other_key in [other for other in self.indexes if other[:2] == key[:2]]:
                if other_key.partition_count < key.partition_count:  # the run has outgrown it
                    del self.indexes[other_key]
            entry = StreamIndex(key.fixed_kinds, key.partition, key.partition_count)
            self.indexes[key] = entry
        entry.used_at = time.monotonic()
        return entry


def _list_keys(
    reduction: Reduction, partition: int
) -> list[tuple[IndexKey, tuple[Selection, ...]]]:
    """Return the key of each index that `reduction` reads, and its selections."""
    selections, keys = reduction.selections, []
    for group in [selections] if reduction.is_joint else [(item,) for item in selections]:
        stream_ids = tuple(selection.stream.stream_id for selection in group)
        key = IndexKey(stream_ids, reduction.fixed_kinds, partition, reduction.partition_count)
        keys.append((key, group))
    return keys


def _get_expiry_seconds(entry: StreamIndex) -> float:
    archiving_seconds = entry.index.row_count * CLOSED_STREAM_EXPIRY_SECONDS_PER_RECORD
    if entry.is_archived:
        return ARCHIVED_STREAM_EXPIRY_SECONDS
    if entry.is_stream_open:
        return OPEN_STREAM_EXPIRY_SECONDS
    return CLOSED_STREAM_EXPIRY_SECONDS + archiving_seconds
