"""The indexes of one reducer process, within a memory budget. All of them can be rebuilt."""

import asyncio
import contextlib
import functools
import itertools
import math
import shutil
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from typing import NamedTuple, TypeVar

import numpy as np

from forkline.errors import UnavailableError
from forkline.metadata.model import Stream
from forkline.pooling.answers.run_index import RecordOrder, RunIndex, RunSnapshot
from forkline.pooling.surveys.roster_status import ReportedWork
from forkline.reduce.memory.array_files import ArrayFile, ScratchSpace, verify_files
from forkline.reduce.memory.memory_admission import AdmissionRequiredError, MemoryAdmission
from forkline.reduce.memory.node_usage import NodeUsage, UsageKind
from forkline.reduce.memory.reservations import (
    PartitionSnapshot,
    Reservation,
    Reservations,
    combine_snapshots,
)
from forkline.reduce.memory.stream_index import IndexedSet, StreamIndex
from forkline.reduce.partition_placement import (
    MIN_PARTITIONED_RECORD_COUNT,
    SMALL_RECORD_COUNT,
    limit_partition_count,
)
from forkline.reduce.reducer_messages import Reduction, VerifyFiles
from forkline.reduce.streams.stream_reader import StreamReader
from forkline.replication.reducers import Progress, Selection
from forkline.schema import RunConfig
from forkline.settings import NodeSettings

T = TypeVar("T")

# Until the archive exists, the index answers the lookups of late records that follow a seal.
CLOSED_STREAM_EXPIRY_SECONDS = 2
CLOSED_STREAM_EXPIRY_SECONDS_PER_RECORD = 5e-5
# A read of an archived run is often followed by slices or comparisons.
ARCHIVED_STREAM_EXPIRY_SECONDS = 60
# A large run with scores takes seconds to index, and any later gate can have it as its baseline.
# Its index gives way as soon as another needs the memory.
LARGE_SCORED_RUN_EXPIRY_SECONDS = 86_400
# Frees the indexes of abandoned runs, and of partitions that were computed for a failed node.
OPEN_STREAM_EXPIRY_SECONDS = 1800
IDLE_SECONDS = 60
GATE_DELAY_SECONDS = 10  # a gate usually follows the seal of its run within this time
# The indexes that keep their last `IndexedSet`, whose memory is outside the budget.
MAX_RECORD_SET_COUNT = 4
# Above this, only a reduce creates an index. The rest is room for existing indexes to grow.
MAX_EAGER_BUDGET_FRACTION = 0.75
# Likewise for the sums of an index, which can be twice as large as the index.
MAX_SUMMING_BUDGET_FRACTION = 0.5
MIN_UNSUMMED_RECORD_COUNT = 4000  # fewer take about as long as the rest of a reduce
# An operation on a small or an indexed run needs admission only once it has added this much.
MAX_UNADMITTED_BUDGET_FRACTION = 1 / 32
# Small runs are admitted separately, up to this much, so that they wait for no large run.
SMALL_RUN_BUDGET_FRACTION = 1 / 4
MIN_INDEX_LIMIT_BYTES = 64 * 2**20  # one index may take this much under any budget
# An evicted index of an open run goes to disk, if its size is in this range. A smaller index is
# rebuilt about as fast.
MIN_SPILLED_BYTES = 4 * 2**20
MAX_SPILLED_BUDGET_FRACTION = 1 / 8
# While spills of this size are in progress, further indexes are dropped.
MAX_SPILLING_BUDGET_FRACTION = 1 / 4
# The spill files that merely save a rebuild exist only while the disk has this multiple of its
# reserve free.
MIN_FREE_RESERVE_MULTIPLE = 4
# Mapped files, and the spill files of a reduce in progress, stay down to this multiple. It is
# below the minimum of `ScratchSpace`, and above the reserve at which a node refuses records.
MIN_RETAINING_RESERVE_MULTIPLE = 1.5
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
    roster_digest: str | None = None  # of each roster whose placeholders the index has


_Sources = Sequence[tuple[IndexKey, Sequence[Selection]]]


class IndexCache:
    """Builds, keeps and evicts the indexes of one reducer.

    No index's memory exceeds the budget, and `evict_indexes` brings their sum under it.

    An index in use cannot be evicted, so builds and loads are admitted by their projected size.
    `budget_bytes` is that of the node. A reducer can use what the others leave, and at least an
    equal share.
    """

    def __init__(
        self,
        reader: StreamReader,
        budget_bytes: int,
        settings: NodeSettings,
        usage: NodeUsage | None = None,
    ) -> None:
        self.budget_bytes = budget_bytes
        self._usage = usage = usage or NodeUsage()
        self.indexes: dict[IndexKey, StreamIndex] = {}
        self.evicted_at: dict[tuple[str, ...], float] = {}  # by stream IDs, for lack of memory
        self._reader = reader
        self.reservations = Reservations()
        self._limit_bytes = max(budget_bytes, MIN_INDEX_LIMIT_BYTES)
        self._admission = MemoryAdmission(self._limit_bytes, usage, UsageKind.ADMISSIONS)
        self._small_admission = MemoryAdmission(
            int(SMALL_RUN_BUDGET_FRACTION * self._limit_bytes), usage, UsageKind.SMALL_ADMISSIONS
        )
        self._record_set_keys: list[IndexKey] = []  # least recently used first
        self._use_counts: Counter[IndexKey] = Counter()
        self._settings = settings
        self._space = ScratchSpace(settings)
        self._spills: dict[StreamIndex, asyncio.Task[None]] = {}  # in progress

    @property
    def size_bytes(self) -> int:
        return sum(entry.memory_bytes for entry in self.indexes.values())

    def _get_available_bytes(self, kind: UsageKind, budget_fraction: float = 1) -> float:
        """Return how much of a fraction of the budget this reducer's indexes of `kind` may take."""
        node_bytes = budget_fraction * self.budget_bytes
        available_bytes = node_bytes - self._usage.get_other_bytes(kind)
        if kind == UsageKind.INDEXES:  # idle indexes give way to the active ones of any reducer
            return available_bytes
        return max(available_bytes, node_bytes / self._usage.reducer_count)

    def count_reducers(self, stream: Stream) -> int:
        """Return the reducers of the stream's nodes, if each has as many as this node."""
        return len(stream.replicas) * self._settings.reducer_count

    def needs_several_passes(self, reduction: Reduction) -> bool:
        """Return whether `reduction` has more partitions than reducers."""
        return reduction.partition_count > self.count_reducers(reduction.selections[0].stream)

    def plan_partition_count(self, config: RunConfig, stream: Stream, record_count: int) -> int:
        """Return P for a run whose root does not keep the index whole."""
        return limit_partition_count(config, stream, record_count, self.count_reducers(stream))

    def choose_partition_count(self, config: RunConfig, stream: Stream, record_count: int) -> int:
        """Return P for a run of which this reducer is the root. It cannot change a result.

        A run starts with one index. It gets the planned count for good once that index has scores,
        is projected to be too large, or is lost.
        """
        planned_count = self.plan_partition_count(config, stream, record_count)
        if planned_count == 1 or config.partition_count is not None:
            return planned_count
        key = IndexKey((stream.stream_id,), config.fixed_kinds, 0, 1, _get_planned_digest(config))
        if (entry := self.indexes.get(key)) is None:
            is_small = record_count < MIN_PARTITIONED_RECORD_COUNT
            is_whole = is_small and not self._is_outgrown(key)
        elif entry.has_overflowed or entry.array_files or entry.index.has_scores:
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

        def read_index(entry: StreamIndex, selections: Sequence[Selection]) -> list[T]:
            return [read(entry.index, order) for order in entry.sort_records(selections)]

        sources = _list_keys(reduction, partition)
        async with self._use_sources(sources, reduction.record_count, read_index) as values:
            return values

    async def read_entry(
        self, reduction: Reduction, read: Callable[[StreamIndex], T], *, needs_roster: bool = False
    ) -> T:
        """Like `read_indexes` of partition 0, for one selection."""
        async with self._use_sources(
            _list_keys(reduction, 0),
            reduction.record_count,
            lambda entry, _: [read(entry)],
            needs_roster=needs_roster,
        ) as [value]:
            return value

    @contextlib.asynccontextmanager
    async def use_record_sets(self, reduction: Reduction) -> AsyncIterator[list[IndexedSet]]:
        """Yield the sets of `read_indexes` of a reduction that has one partition.

        Their indexes count in the budget until the block ends.
        """
        is_kept = SMALL_RECORD_COUNT <= reduction.record_count < MIN_PARTITIONED_RECORD_COUNT

        def read_index(entry: StreamIndex, selections: Sequence[Selection]) -> list[IndexedSet]:
            items = list(map(entry.get_record_set, entry.sort_records(selections)))
            # A value that was derived from a damaged mapped file must not outlive its reduce.
            if entry.array_files or not is_kept:
                entry.record_set = None
            return items

        sources = _list_keys(reduction, 0)
        async with self._use_sources(sources, reduction.record_count, read_index) as record_sets:
            for key, _ in sources[1:]:
                if entry := self.indexes.get(key):
                    entry.is_baseline = True
            keys = [key for key, _ in sources if is_kept]
            self._record_set_keys = [key for key in self._record_set_keys if key not in keys] + keys
            while len(self._record_set_keys) > MAX_RECORD_SET_COUNT:
                if entry := self.indexes.get(self._record_set_keys.pop(0)):
                    entry.record_set = None
            yield record_sets

    @contextlib.asynccontextmanager
    async def use_snapshot(
        self, reduction: Reduction, partition: int
    ) -> AsyncIterator[PartitionSnapshot]:
        """Yield what answers one round, and reserve it for the next.

        The root must have the snapshot's `file_ids` verified after its last round.

        Raises:
            StorageFullError: This reducer's partitions fit neither its memory nor its disk.
        """
        reservation = self.reservations.renew_reservation(reduction)
        sources = _list_keys(reduction, partition)
        keys = [key for key, _ in sources]
        reservation.index_keys[partition] = keys
        reservation.has_several_passes = self.needs_several_passes(reduction)
        stream = reduction.selections[0].stream
        limit_bytes = self._get_limit_bytes(stream, reduction.partition_count)
        is_large = reservation.size_bytes > MAX_SPILLED_BUDGET_FRACTION * limit_bytes
        if is_large and partition not in reservation.snapshots:
            await self.reservations.wait_for_earlier_reduces(reservation, limit_bytes)
        with reservation.measure_round():
            if partition in reservation.snapshots:
                with self._prevent_eviction(keys):
                    yield reservation.snapshots[partition]
                return
            async with self._use_sources(
                sources, reduction.record_count, _take_snapshots, reservation
            ) as parts:
                entries = list(filter(None, map(self.indexes.get, set(keys))))
                reservation.sizes[partition] = sum(entry.size_bytes for entry in entries)
                if len(reservation.sizes) > 1 and reservation.size_bytes > limit_bytes:
                    for entry in entries:  # every round will evict it
                        async with entry.lock:
                            await asyncio.to_thread(entry.reserve_spill_file)
                digests, snapshots, file_lists = zip(*parts, strict=True)
                file_ids = [file.file_id for files in file_lists for file in files]
                snapshot = PartitionSnapshot(
                    " ".join(digests), combine_snapshots(snapshots), file_ids
                )
                yield reservation.snapshots.setdefault(partition, snapshot)

    async def verify_mapped_files(self, request: VerifyFiles) -> None:
        files = set(filter(None, map(self._space.array_files.get, request.file_ids)))
        if len(files) < len(request.file_ids):
            raise UnavailableError("a mapped file of the reduce was closed before its verification")
        await _verify_files(files)

    async def read_parts(
        self, reduction: Reduction, read: Callable[[RunIndex, RecordOrder], T]
    ) -> list[T]:
        """Like `read_indexes` of partition 0, for each part of the one selection."""

        def read_index(entry: StreamIndex, selections: Sequence[Selection]) -> list[T]:
            return [read(entry.index, *entry.sort_records([p])) for p in selections[0].parts]

        sources = _list_keys(reduction, 0)
        async with self._use_sources(sources, reduction.record_count, read_index) as values:
            return values

    def needs_build(self, reduction: Reduction) -> bool:
        """Return whether most records of a selection are missing from partition 0."""
        return any(
            _needs_build(self.indexes.get(key), reduction.record_count)
            for key, _ in _list_keys(reduction, 0)
        )

    def has_scores(self, reduction: Reduction) -> bool:
        """Return whether partition 0 of the first selection is in memory, and has scores."""
        entry = self.indexes.get(_list_keys(reduction, 0)[0][0])
        return bool(entry and entry.index.has_scores)

    async def extend_index(
        self, reduction: Reduction, partition: int, *, is_standby: bool = False
    ) -> None:
        """Index a run's batches ahead of a reduce, if the index is likely to be kept."""
        [(key, [selection])] = _list_keys(reduction, partition)
        if key not in self.indexes and (
            key.stream_ids in self.evicted_at
            or self._is_outgrown(key)
            or self._measure_active_bytes()
            > self._get_available_bytes(UsageKind.ACTIVE_INDEXES, MAX_EAGER_BUDGET_FRACTION)
        ):
            return
        is_standby &= key not in self.indexes or self.indexes[key].is_standby
        entry = self._get_entry(key, selection.stream)
        entry.is_standby = is_standby
        has_failed = entry.has_overflowed or entry.required_disk_bytes
        # An addition reads the mapped files, and only a reduce verifies them first.
        if not (has_failed or entry.array_files or entry.is_spilled or entry in self._spills):
            async with entry.lock:
                await entry.add_missing_batches(self._reader, selection)

    def needs_advance_reduce(self, reduction: Reduction) -> bool:
        """Return whether to reduce an open run now, so that its seal has few records left to sum.

        That is due at a half, three quarters, and so on, of its expected workers. Without those, it
        is due whenever the run has grown by half.
        """
        [(key, [selection])] = _list_keys(reduction, 0)
        entry, config = self.indexes.get(key), selection.config
        if not (entry and entry.index.has_scores) or reduction.partition_count > 1:
            return False
        record_count = entry.copy_count - config.planned_entry_count
        new_count = entry.copy_count - entry.reduced_copy_count
        due_count = (config.expected_workers or record_count * 4 // 3) - record_count
        if new_count < max(due_count, MIN_UNSUMMED_RECORD_COUNT) or entry.array_files:
            return False
        max_bytes = self._get_available_bytes(UsageKind.ACTIVE_INDEXES, MAX_SUMMING_BUDGET_FRACTION)
        return bool(entry.reduced_copy_count) or self._measure_active_bytes() < max_bytes

    def has_outdated_sums(self, reduction: Reduction) -> bool:
        """Return whether a reduce of an open run must sum many records, which its seal needs."""
        entry = self.indexes.get(_list_keys(reduction, 0)[0][0])
        if not (entry and entry.index.has_scores) or reduction.selections[0].stream.is_final:
            return False
        return entry.copy_count - entry.reduced_copy_count >= MIN_UNSUMMED_RECORD_COUNT

    def mark_sums_current(self, reduction: Reduction) -> None:
        """Note a reduce with the run's own options, which updates the sums that its seal needs."""
        if entry := self.indexes.get(_list_keys(reduction, 0)[0][0]):
            copy_count = min(reduction.record_count or entry.copy_count, entry.copy_count)
            entry.reduced_copy_count = max(entry.reduced_copy_count, copy_count)

    async def count_indexed(self, selections: list[Selection]) -> tuple[Progress, bool] | None:
        """Count at least `selections` of one run, if it has an index in memory.

        Also return whether a record declares a trial.
        """
        stream_ids, has_roster = (selections[0].stream.stream_id,), bool(selections[0].roster)

        def count_rows(entry: StreamIndex, _: Sequence[Selection]) -> list[Progress]:
            table, rows = entry.index.table, np.arange(entry.index.row_count)
            assert table
            if not (has_roster and entry.roster):
                return [Progress(len(rows), table.count_workers(rows))]
            return [count_work(selections[0], len(rows), entry.roster.match_rows(table, rows))]

        digest = _get_planned_digest(selections[0].config) if has_roster else None
        for key, entry in self.indexes.items():
            is_root = key.stream_ids == stream_ids and not key.partition
            if (
                is_root
                and key.roster_digest == digest
                and entry.index.row_count
                and not entry.array_files
            ):
                use = self._use_sources([(key, selections)], 0, count_rows, needs_roster=has_roster)
                async with use as [progress]:
                    return progress, entry.has_trials
        return None

    def set_open_streams(self, stream_ids: set[str]) -> None:
        """Let all indexes expire soon, except those of one of `stream_ids` alone."""
        for key, entry in self.indexes.items():
            entry.is_stream_open = len(key.stream_ids) == 1 and key.stream_ids[0] in stream_ids

    def mark_sealed(self, stream_id: str) -> None:
        """Let a run's indexes expire soon. Those that expire together overflow the mapping pool."""
        for key, entry in self.indexes.items():
            if stream_id in key.stream_ids:
                entry.is_stream_open, entry.sealed_at = False, time.monotonic()

    def discard_indexes(self, stream_id: str) -> None:
        """Have the next reduce of a run build its indexes from the stored records."""
        for key in [key for key in self.indexes if stream_id in key.stream_ids]:
            self._drop_index(key)

    def _drop_index(self, key: IndexKey) -> None:
        del self.indexes[key]
        self.reservations.discard_snapshots(key)

    def evict_indexes(self, needed_bytes: int = 0) -> None:
        """Drop expired indexes, and then spill or drop others until `needed_bytes` are free."""
        now = time.monotonic()
        spilling_bytes = sum(entry.size_bytes for entry in self._spills)
        used_bytes = self.size_bytes + needed_bytes - spilling_bytes
        active_limit_bytes = self._get_available_bytes(UsageKind.ACTIVE_INDEXES)
        idle_limit_bytes = self._get_available_bytes(UsageKind.INDEXES)
        other_rank = self._usage.get_other_maximum(UsageKind.EVICTION_RANK)
        get_spare_disk_bytes = functools.cache(self._get_spare_disk_bytes)
        self.reservations.release_expired()
        reserved_ranks = self.reservations.rank_index_keys()

        def is_expired(entry: StreamIndex) -> bool:
            return now - entry.used_at > _get_expiry_seconds(entry)

        def get_eviction_priority(key: IndexKey) -> tuple[bool, bool, int, float]:
            entry = self.indexes[key]
            # Among active runs the newest index goes first. Least-recently-used eviction would miss
            # on every read when more runs than fit are polled in turn.
            if key in reserved_ranks:
                return False, False, reserved_ranks[key], entry.created_at
            if _is_idle(entry, now):
                return True, is_expired(entry), 1, _rank_idle_index(entry, now)
            return True, is_expired(entry), 0, entry.created_at

        for key in sorted(self.indexes, key=get_eviction_priority, reverse=True):
            entry, is_reserved = self.indexes[key], key in reserved_ranks
            is_in_use = key in self._use_counts or entry.lock.locked() or entry in self._spills
            if is_in_use or is_reserved:
                entry.used_at = now
            if is_in_use:
                continue
            limit_bytes = active_limit_bytes
            if _is_idle(entry, now) and _rank_idle_index(entry, now) >= other_rank:
                limit_bytes = idle_limit_bytes  # otherwise another reducer evicts first
            if now - entry.used_at > IDLE_SECONDS and not entry.is_baseline:
                entry.record_set = None  # its memory is outside the budget
            if is_reserved:
                limit_bytes = max(active_limit_bytes, MIN_INDEX_LIMIT_BYTES)
            if entry.array_files or (entry.spill_file and is_reserved):
                lacks_disk = self._measure_free_bytes(MIN_RETAINING_RESERVE_MULTIPLE) <= 0
            else:
                lacks_disk = entry.spill_file is not None and get_spare_disk_bytes() <= 0
            if used_bytes > limit_bytes:
                used_bytes -= entry.memory_bytes - entry.size_bytes
                entry.discard_sums()
            if is_expired(entry) or lacks_disk:
                used_bytes -= entry.memory_bytes
                self._drop_index(key)
            elif used_bytes > limit_bytes and entry.size_bytes:
                used_bytes -= entry.size_bytes
                self.evicted_at[key.stream_ids] = now
                may_spill = is_reserved or self._may_spill(entry, spilling_bytes)
                if may_spill and (
                    entry.is_spill_current
                    or get_spare_disk_bytes() > spilling_bytes + entry.size_bytes
                ):
                    spilling_bytes += entry.size_bytes
                    self.reservations.discard_snapshots(key)
                    self._spills[entry] = asyncio.create_task(self._spill_index(key, entry))
                else:
                    self._drop_index(key)
        self._usage.set_own_value(UsageKind.INDEXES, used_bytes)
        self._usage.set_own_value(UsageKind.ACTIVE_INDEXES, self._measure_active_bytes())
        ranks = (
            _rank_idle_index(entry, now)
            for key, entry in self.indexes.items()
            if entry.size_bytes and _is_idle(entry, now)
            if not (key in self._use_counts or key in reserved_ranks or entry in self._spills)
        )
        self._usage.set_own_value(UsageKind.EVICTION_RANK, max(ranks, default=0))
        self.evicted_at = {
            stream_ids: evicted_at
            for stream_ids, evicted_at in self.evicted_at.items()
            if now - evicted_at < IDLE_SECONDS
        }

    def _may_spill(self, entry: StreamIndex, spilling_bytes: int) -> bool:
        max_size_bytes = MAX_SPILLED_BUDGET_FRACTION * self.budget_bytes
        return (
            entry.is_stream_open
            and not entry.is_standby
            and MIN_SPILLED_BYTES <= entry.size_bytes <= max_size_bytes
            and spilling_bytes < MAX_SPILLING_BUDGET_FRACTION * self.budget_bytes
        )

    def _get_spare_disk_bytes(self) -> int:
        return self._measure_free_bytes(MIN_FREE_RESERVE_MULTIPLE)

    def _measure_free_bytes(self, reserve_multiple: float) -> int:
        """Return the disk's free bytes above `reserve_multiple` times its reserve."""
        free_bytes = shutil.disk_usage(self._space.directory).free
        return free_bytes - int(reserve_multiple * self._settings.reserved_disk_bytes)

    async def _spill_index(self, key: IndexKey, entry: StreamIndex) -> None:
        try:
            async with entry.lock:
                if key not in self._use_counts:  # an operation can take it before this task starts
                    await asyncio.to_thread(entry.spill_index)
        finally:
            del self._spills[entry]

    @contextlib.contextmanager
    def _prevent_eviction(self, keys: list[IndexKey]) -> Iterator[None]:
        self._use_counts += Counter(keys)
        try:
            yield
        finally:
            self._use_counts -= Counter(keys)

    @contextlib.asynccontextmanager
    async def _use_sources(
        self,
        sources: _Sources,
        record_count: int,
        read: Callable[[StreamIndex, Sequence[Selection]], list[T]],
        reservation: Reservation | None = None,
        *,
        needs_roster: bool = False,
    ) -> AsyncIterator[list[T]]:
        """Yield the values of `read`, which runs in a thread once an index has its selections.

        The kernel can read the pages of a mapped file from the disk again at any time, so such
        files are verified before and after the block, or all the rounds of a `reservation`.
        """
        files = reservation.array_files if reservation else set()
        # Hash partitions have nearly equal sizes, so the others predict that of a new one.
        expected_bytes = max(reservation.sizes.values(), default=0) if reservation else 0
        small_admission = self._small_admission if record_count < SMALL_RECORD_COUNT else None
        operation = _Growth(self._admission, small_admission, self._limit_bytes)

        async def read_index(key: IndexKey, selections: Sequence[Selection]) -> list[T]:
            entry = self._get_entry(key, selections[0].stream)
            entry.is_archived |= any(item.stream.state == "archived" for item in selections)
            async with entry.lock:
                if not files.issuperset(entry.array_files.values()):
                    await asyncio.to_thread(entry.discard_if_damaged)
                is_large = record_count >= SMALL_RECORD_COUNT and _needs_build(entry, record_count)
                with operation.watch_index(entry, is_large):
                    if entry.is_spilled:
                        await self._free_memory(entry.spilled_bytes)
                    elif is_large or (expected_bytes and not entry.size_bytes):
                        await self._free_memory(expected_bytes)
                    for selection in selections:
                        await entry.add_missing_batches(self._reader, selection)
                if needs_roster:
                    await entry.load_roster(self._reader, selections[0])
                files.update(entry.array_files.values())
                return await asyncio.to_thread(read, entry, selections)

        try:
            while True:
                with self._prevent_eviction([key for key, _ in sources]):
                    try:
                        values = await _gather_values(itertools.starmap(read_index, sources))
                    except AdmissionRequiredError as error:
                        admission, size_bytes = error.admission, error.size_bytes
                    else:
                        yield values
                        if not reservation:
                            await _verify_files(files)
                        return
                operation.end_admissions()
                await admission.wait_for_admission(operation, size_bytes)
        finally:
            operation.end_admissions()

    async def _free_memory(self, needed_bytes: int) -> None:
        """Evict other indexes before a build or a load. A large load waits for their spills."""
        if needed_bytes > MAX_SPILLED_BUDGET_FRACTION * self._limit_bytes:
            self.evict_indexes(needed_bytes)
            if self._spills:
                await asyncio.wait(self._spills.values())
        elif self.size_bytes > self._get_available_bytes(UsageKind.INDEXES):
            self.evict_indexes()

    def _get_entry(self, key: IndexKey, stream: Stream) -> StreamIndex:
        entry = self.indexes.get(key)
        if entry is None or not (entry.lock.locked() or self._is_usable(entry)):
            kept_keys = {*self.reservations.rank_index_keys(), *self._use_counts}
            for other_key in [other for other in self.indexes if _has_outgrown(key, other)]:
                if other_key not in kept_keys:
                    self._drop_index(other_key)
            has_placeholders = key.roster_digest is not None
            limit_bytes = self._get_limit_bytes(stream, key.partition_count)
            entry = StreamIndex(*key[1:4], limit_bytes, self._space, has_placeholders)
            self.indexes[key] = entry
        entry.used_at, entry.is_standby = time.monotonic(), False
        return entry

    def _get_limit_bytes(self, stream: Stream, partition_count: int) -> int:
        """Divide the budget among the node's reducers that compute one reduce at the same time."""
        count = min(math.ceil(partition_count / len(stream.replicas)), self._usage.reducer_count)
        return max(self.budget_bytes // count, MIN_INDEX_LIMIT_BYTES)

    def _measure_active_bytes(self) -> int:
        now = time.monotonic()
        return sum(
            entry.memory_bytes for entry in self.indexes.values() if not _is_idle(entry, now)
        )

    def _is_usable(self, entry: StreamIndex) -> bool:
        """Return whether to keep `entry` instead of building its index again.

        An entry whose build ran out of disk space is kept, and repeats its refusal, until the space
        is free.
        """
        if entry.required_disk_bytes:
            return self._space.measure_available_bytes() < entry.required_disk_bytes
        return entry.index.is_consistent


class _Growth:
    """The memory that one operation adds to its one or two indexes."""

    def __init__(
        self, admission: MemoryAdmission, small_admission: MemoryAdmission | None, limit_bytes: int
    ) -> None:
        self._general_admission = admission
        self._admission = self._first_admission = small_admission or admission
        self._limit_bytes = limit_bytes
        self._added_bytes: dict[StreamIndex, float] = {}  # projected

    def end_admissions(self) -> None:
        self._first_admission.end_admission(self)
        self._general_admission.end_admission(self)
        self._added_bytes.clear()  # its indexes can be evicted before the next attempt

    @contextlib.contextmanager
    def watch_index(self, entry: StreamIndex, is_large: bool) -> Iterator[None]:
        """Raise `AdmissionRequiredError` in the block if the locked `entry` may not grow yet."""
        initial_bytes = entry.size_bytes
        exempt_bytes = 0 if is_large else MAX_UNADMITTED_BUDGET_FRACTION * self._limit_bytes

        def admit_growth(size_bytes: int, projected_bytes: float) -> None:
            self._added_bytes[entry] = projected_bytes - initial_bytes
            if size_bytes - initial_bytes > exempt_bytes:
                added_bytes = sum(self._added_bytes.copy().values())
                if added_bytes > SMALL_RUN_BUDGET_FRACTION * self._limit_bytes:
                    self._admission = self._general_admission
                self._admission.require_admission(self, added_bytes)

        def check_growth(projected_bytes: float) -> None:
            if len(entries := list(self._added_bytes)) > 1:
                entry.enforce_size_limit(entries)
            admit_growth(entry.size_bytes, projected_bytes)

        loaded_bytes = entry.spilled_bytes if entry.is_spilled else initial_bytes
        admit_growth(loaded_bytes, loaded_bytes)
        entry.check_growth = check_growth
        try:
            yield
        finally:
            entry.check_growth = None


def count_work(selection: Selection, row_count: int, work: ReportedWork) -> Progress:
    """Return the progress of `selection`, whose `row_count` rows include its placeholders."""
    counts = row_count - selection.config.planned_entry_count, len(work.worker_numbers)
    return Progress(*counts, len(work.list_missing_numbers()), work.missing_cell_count)


async def _gather_values(reads: Iterator[Awaitable[list[T]]]) -> list[T]:
    """Concatenate the values of `reads`. Raise only once all have released their locks."""
    values: list[T] = []
    for outcome in await asyncio.gather(*reads, return_exceptions=True):
        if isinstance(outcome, BaseException):
            raise outcome
        values += outcome
    return values


async def _verify_files(files: set[ArrayFile]) -> None:
    if files:
        await asyncio.to_thread(verify_files, files)


def _take_snapshots(
    entry: StreamIndex, selections: Sequence[Selection]
) -> list[tuple[str, RunSnapshot, list[ArrayFile]]]:
    """Return the digest, the snapshot and the mapped files for each order of `sort_records`."""
    files, orders = list(entry.array_files.values()), entry.sort_records(selections)
    return [(order.digest, entry.take_snapshot(order), files) for order in orders]


def _has_outgrown(key: IndexKey, other_key: IndexKey) -> bool:
    is_same_run = key[:2] == other_key[:2] and key.roster_digest == other_key.roster_digest
    return is_same_run and key.partition_count > other_key.partition_count


def _get_planned_digest(config: RunConfig) -> str | None:
    return config.roster_digest if config.planned_entry_count else None


def _needs_build(entry: StreamIndex | None, record_count: int) -> bool:
    return entry is None or 2 * entry.copy_count < record_count


def _list_keys(
    reduction: Reduction, partition: int
) -> list[tuple[IndexKey, tuple[Selection, ...]]]:
    """Return the key of each index that `reduction` reads, and its selections."""
    selections, keys = reduction.selections, []
    for group in [selections] if reduction.is_joint else [(item,) for item in selections]:
        stream_ids = tuple(selection.stream.stream_id for selection in group)
        digest = "".join(_get_planned_digest(item.config) or "" for item in group) or None
        key = IndexKey(
            stream_ids, reduction.fixed_kinds, partition, reduction.partition_count, digest
        )
        keys.append((key, group))
    return keys


def _is_idle(entry: StreamIndex, now: float) -> bool:
    is_active = entry.is_stream_open and not (entry.is_archived or entry.is_standby)
    return not is_active or now - entry.used_at > IDLE_SECONDS


def _rank_idle_index(entry: StreamIndex, now: float) -> int:
    """Return a positive number. The node evicts the idle index with the highest one first.

    Those that a gate is likely to need go last, and among equals the most recently used.
    """
    tier = 1 if now - entry.sealed_at < GATE_DELAY_SECONDS else 2 if entry.is_baseline else 3
    return (tier << 48) - int(1000 * entry.used_at)


def _get_expiry_seconds(entry: StreamIndex) -> float:
    archiving_seconds = entry.index.row_count * CLOSED_STREAM_EXPIRY_SECONDS_PER_RECORD
    if entry.is_stream_open and not entry.is_archived:
        return OPEN_STREAM_EXPIRY_SECONDS
    is_large = entry.index.has_scores and entry.index.row_count >= SMALL_RECORD_COUNT
    if entry.is_standby:
        return CLOSED_STREAM_EXPIRY_SECONDS + archiving_seconds
    if is_large and not (entry.array_files or entry.spill_file):  # those also take disk space
        return LARGE_SCORED_RUN_EXPIRY_SECONDS
    if is_large or entry.is_archived:
        return ARCHIVED_STREAM_EXPIRY_SECONDS
    return CLOSED_STREAM_EXPIRY_SECONDS + archiving_seconds
