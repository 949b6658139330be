"""The indexes of one reducer process, within a memory budget. All of them can be rebuilt."""

import asyncio
import contextlib
import functools
import itertools
import math
import os
import shutil
import time
from collections.abc import AsyncIterator, Callable, Sequence
from typing import NamedTuple, TypeVar

import numpy as np

from forkline.metadata.model import Stream
from forkline.pooling.index.run_index import RecordOrder, RunIndex
from forkline.reduce.partition_placement import MIN_PARTITIONED_RECORD_COUNT, plan_partition_count
from forkline.reduce.reducer_messages import Reduction
from forkline.reduce.stream_index import StreamIndex
from forkline.reduce.stream_reader import StreamReader
from forkline.replication.reducers import Progress, Selection
from forkline.schema import RunConfig
from forkline.settings import NodeSettings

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
# Another index is built only while the builds in progress are projected to need less than this.
MAX_BUILD_BUDGET_FRACTION = 0.5
BUILD_CHECK_INTERVAL_SECONDS = 0.005
SMALL_RECORD_COUNT = 5000  # these are indexed in about 0.1 s
MIN_INDEX_LIMIT_BYTES = 64 * 2**20  # one index may take this much under any budget
# An evicted index of an open run goes to disk, if its size is in this range. Loads are not admitted
# by size as builds are, and a smaller index is rebuilt about as fast.
MIN_SPILLED_BYTES = 4 * 2**20
MAX_SPILLED_BUDGET_FRACTION = 1 / 8
# While spills of this size are in progress, further indexes are dropped.
MAX_SPILLING_BUDGET_FRACTION = 1 / 4
# Spill files exist only while the disk has this multiple of its reserve free.
MIN_FREE_RESERVE_MULTIPLE = 4
# A reduce of means exchanges about 150 bytes a record with each further partition, which takes
# longer than the queries on an index of at most this size. See journal/large-seals.md.
MAX_WHOLE_BYTES_PER_RECORD = 3000
MIN_MEASURED_RECORD_COUNT = 20_000  # the size of a smaller index does not predict its final size
# The projected size of an index that stays whole, below and from MIN_PARTITIONED_RECORD_COUNT
# records on. The second limit is higher, because dividing the index then takes a long rebuild.
MAX_WHOLE_BUDGET_FRACTIONS = 0.55, 0.75


class IndexKey(NamedTuple):
    stream_ids: tuple[str, ...]
    fixed_kinds: tuple[str, ...]
    partition: int
    partition_count: int


class IndexCache:
    """No index exceeds the budget, and `evict_indexes` brings their sum under it.

    An index in use cannot be evicted, so large builds are admitted by their projected size.
    """

    def __init__(self, reader: StreamReader, budget_bytes: int, settings: NodeSettings) -> None:
        self.budget_bytes = budget_bytes
        self.indexes: dict[IndexKey, StreamIndex] = {}
        self.evicted_at: dict[tuple[str, ...], float] = {}  # by stream IDs, for lack of memory
        self._reader = reader
        self._builds: dict[StreamIndex, int] = {}  # the `copy_count` that each is expected to reach
        self._build_queue = asyncio.Lock()
        self._settings = settings
        self._spills: dict[StreamIndex, asyncio.Task[None]] = {}  # in progress

    @property
    def size_bytes(self) -> int:
        return sum(entry.size_bytes for entry in self.indexes.values())

    def choose_partition_count(self, config: RunConfig, stream: Stream, record_count: int) -> int:
        """Return P for a run of which this reducer is the root. It cannot change a result.

        A run starts with one index. It gets the planned count for good once that index has scores,
        is projected to be too large, or is lost.
        """
        planned_count = plan_partition_count(config, stream, record_count)
        if planned_count == 1 or config.partition_count is not None:
            return planned_count
        key = IndexKey((stream.stream_id,), config.fixed_kinds, 0, 1)
        if (entry := self.indexes.get(key)) is None:
            is_small = record_count < MIN_PARTITIONED_RECORD_COUNT
            is_whole = is_small and not self._is_outgrown(key)
        elif entry.has_overflowed or entry.index.has_scores:
            is_whole = False
        elif entry.copy_count < MIN_MEASURED_RECORD_COUNT:
            is_whole = True
        else:
            fraction = MAX_WHOLE_BUDGET_FRACTIONS[entry.copy_count >= MIN_PARTITIONED_RECORD_COUNT]
            final_count = max(record_count, config.expected_workers or 0)
            max_bytes = min(MAX_WHOLE_BYTES_PER_RECORD, fraction * self.budget_bytes / final_count)
            is_whole = entry.size_bytes <= max_bytes * entry.copy_count
        return 1 if is_whole else planned_count

    def _is_outgrown(self, key: IndexKey) -> bool:
        return any(_has_outgrown(other_key, key) for other_key in self.indexes)

    def count_largest_open_table(self) -> int:
        """Return the most rows that the record table of an open run has."""
        entries = self.indexes.values()
        counts = (e.index.row_count for e in entries if e.index.table and e.is_stream_open)
        return max(counts, default=0)

    async def read_indexes(
        self, reduction: Reduction, partition: int, read: Callable[[RunIndex, RecordOrder], T]
    ) -> list[T]:
        """Return `read` of each selection, and then of their union if the reduction is joint.

        `read` runs in a thread, under the lock of an index that has all of the selection.
        """

        async def read_index(key: IndexKey, selections: Sequence[Selection]) -> list[T]:
            async with self._lock_index(key, selections, reduction.record_count) as entry:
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
        async with self._lock_index(key, [selection], reduction.record_count) as entry:
            return await asyncio.to_thread(
                lambda: [read(entry.index, *entry.sort_records([p])) for p in selection.parts]
            )

    def needs_build(self, reduction: Reduction) -> bool:
        """Return whether most records of a selection are missing from partition 0."""
        return any(
            _needs_build(self.indexes.get(key), reduction.record_count)
            for key, _ in _list_keys(reduction, 0)
        )

    async def extend_index(self, reduction: Reduction, partition: int) -> None:
        """Index a run's batches ahead of a reduce, if the index is likely to be kept."""
        [(key, [selection])] = _list_keys(reduction, partition)
        if key not in self.indexes and (
            key.stream_ids in self.evicted_at
            or self._is_outgrown(key)
            or sum(entry.size_bytes for entry in self.indexes.values() if not entry.is_archived)
            > MAX_EAGER_BUDGET_FRACTION * self.budget_bytes
        ):
            return
        entry = self._get_entry(key)
        if not (entry.has_overflowed or entry.is_spilled or entry in self._spills):
            async with entry.lock:
                await entry.add_missing_batches(self._reader, selection)

    async def count_indexed(self, selections: list[Selection]) -> Progress | None:
        """Count at least `selections` of one run, if it has an index in memory."""
        for key, entry in self.indexes.items():
            is_root = key.stream_ids == (selections[0].stream.stream_id,) and key.partition == 0
            if is_root and entry.index.row_count:
                async with self._lock_index(key, selections, 0) as locked:
                    assert locked.index.table
                    rows = np.arange(locked.index.row_count)
                    return Progress(len(rows), locked.index.table.count_workers(rows))
        return None

    def set_open_streams(self, stream_ids: set[str]) -> None:
        """Let all indexes expire soon, except those of one of `stream_ids` alone."""
        for key, entry in self.indexes.items():
            entry.is_stream_open = len(key.stream_ids) == 1 and key.stream_ids[0] in stream_ids

    def mark_sealed(self, stream_id: str) -> None:
        """Let a run's indexes expire soon. Those that expire together overflow the mapping pool."""
        for key, entry in self.indexes.items():
            entry.is_stream_open &= stream_id not in key.stream_ids

    def discard_indexes(self, stream_id: str) -> None:
        """Have the next reduce of a run build its indexes from the stored records."""
        for key in [key for key in self.indexes if stream_id in key.stream_ids]:
            del self.indexes[key]

    def mark_used(self, reduction: Reduction, partition: int) -> None:
        """Postpone the expiry of the reduction's indexes that exist."""
        for key, _ in _list_keys(reduction, partition):
            if key in self.indexes:
                self.indexes[key].used_at = time.monotonic()

    def evict_indexes(self) -> None:
        """Drop expired indexes, and then spill or drop others until the rest fit the budget."""
        now = time.monotonic()
        spilling_bytes = sum(entry.size_bytes for entry in self._spills)
        excess_bytes = self.size_bytes - spilling_bytes - self.budget_bytes
        has_disk_space = functools.cache(self._has_disk_space)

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
            if entry.lock.locked() or entry in self._spills:
                entry.used_at = now
            elif is_expired(entry) or (entry.spill_file and not has_disk_space()):
                excess_bytes -= self.indexes.pop(key).size_bytes
            elif excess_bytes > 0 and not entry.is_spilled:
                excess_bytes -= entry.size_bytes
                self.evicted_at[key.stream_ids] = now
                if self._may_spill(entry, spilling_bytes) and has_disk_space():
                    spilling_bytes += entry.size_bytes
                    self._spills[entry] = asyncio.create_task(self._spill_index(entry))
                else:
                    del self.indexes[key]
        self.evicted_at = {
            stream_ids: evicted_at
            for stream_ids, evicted_at in self.evicted_at.items()
            if now - evicted_at < IDLE_SECONDS
        }

    def _may_spill(self, entry: StreamIndex, spilling_bytes: int) -> bool:
        max_size_bytes = MAX_SPILLED_BUDGET_FRACTION * self.budget_bytes
        return (
            entry.is_stream_open
            and MIN_SPILLED_BYTES <= entry.size_bytes <= max_size_bytes
            and spilling_bytes < MAX_SPILLING_BUDGET_FRACTION * self.budget_bytes
        )

    def _has_disk_space(self) -> bool:
        free_bytes = shutil.disk_usage(self._settings.data_directory or os.curdir).free
        return free_bytes > MIN_FREE_RESERVE_MULTIPLE * self._settings.reserved_disk_bytes

    async def _spill_index(self, entry: StreamIndex) -> None:
        try:
            async with entry.lock:
                await asyncio.to_thread(entry.spill_index, self._settings.data_directory)
        finally:
            del self._spills[entry]

    @contextlib.asynccontextmanager
    async def _lock_index(
        self, key: IndexKey, selections: Sequence[Selection], record_count: int
    ) -> AsyncIterator[StreamIndex]:
        """Yield the locked index, once it has all records of `selections`."""
        entry = self._get_entry(key)
        entry.is_archived |= any(item.stream.state == "archived" for item in selections)
        async with entry.lock:
            try:
                is_large = record_count >= SMALL_RECORD_COUNT or key.partition_count > 1
                if is_large and _needs_build(entry, record_count):
                    await self._wait_for_memory()
                    self._builds[entry] = record_count * len(selections)
                for selection in selections:
                    await entry.add_missing_batches(self._reader, selection)
            finally:
                self._builds.pop(entry, None)
            yield entry

    async def _wait_for_memory(self) -> None:
        max_bytes = MAX_BUILD_BUDGET_FRACTION * max(self.budget_bytes, MIN_INDEX_LIMIT_BYTES)
        async with self._build_queue:
            while sum(itertools.starmap(_project_size, self._builds.items())) >= max_bytes:
                await asyncio.sleep(BUILD_CHECK_INTERVAL_SECONDS)
        if self.size_bytes > self.budget_bytes:
            self.evict_indexes()

    def _get_entry(self, key: IndexKey) -> StreamIndex:
        entry = self.indexes.get(key)
        if entry is None or not (entry.lock.locked() or entry.index.is_consistent):
            for other_key in [other for other in self.indexes if _has_outgrown(key, other)]:
                del self.indexes[other_key]
            max_size_bytes = max(self.budget_bytes, MIN_INDEX_LIMIT_BYTES)
            entry = StreamIndex(key.fixed_kinds, key.partition, key.partition_count, max_size_bytes)
            self.indexes[key] = entry
        entry.used_at = time.monotonic()
        return entry


def _has_outgrown(key: IndexKey, other_key: IndexKey) -> bool:
    return key[:2] == other_key[:2] and key.partition_count > other_key.partition_count


def _needs_build(entry: StreamIndex | None, record_count: int) -> bool:
    return entry is None or 2 * entry.copy_count < record_count


def _project_size(entry: StreamIndex, final_copy_count: int) -> float:
    """Return the size that a build will reach. Before its first records, that is unknown."""
    if entry.size_bytes and entry.copy_count:
        return entry.size_bytes * max(1, final_copy_count / entry.copy_count)
    return math.inf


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
