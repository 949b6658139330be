"""The node's write-ahead log: group commit, segment rotation and recycling."""

import asyncio
import functools
import hashlib
import logging
import math
import random
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass, field, replace
from typing import NoReturn

from forkline.errors import CorruptDataError, UnavailableError
from forkline.storage.disk import Disk
from forkline.storage.os_errors import NO_SPACE_ERRNOS, TRANSIENT_ERRNOS
from forkline.storage.positions import (
    CommitMemory,
    ReplayedSegment,
    SegmentPosition,
    build_replayed_segment,
    find_lost_entries,
)
from forkline.storage.read_errors import has_readable_page, salvage_ranges
from forkline.storage.segment import (
    PAGE_SIZE,
    SALT_SIZE,
    Batch,
    TableEntry,
    decode_index,
    encode_index,
    encode_table,
    scan_segment,
)

LOG_DIRECTORY = "log"
DAMAGE_MARKER_NAME = "damage.marker"  # empty; tells the next start why the process stopped
SEGMENT_BYTES = 64 * 2**20
# Overwriting a recycled file takes a fraction of the CPU and fsync time of extending a new one.
RECYCLED_LIFETIME_SECONDS = 10.0
# While new segments are being started. Runs that end together free gigabytes that the next runs
# need, and removing them delays commits on a disk that discards: see journal/long-trials.md.
BUSY_RECYCLED_LIFETIME_SECONDS = 120.0
# The log is congested for a while after commits have filled most of one window.
CONGESTION_WINDOW_SECONDS = 0.1
MAX_COMMITTING_FRACTION = 0.75
CONGESTION_SECONDS = 1.0

logger = logging.getLogger(__name__)


@dataclass
class Segment:
    number: int
    salt: bytes
    size: int = 0
    batch_count: int = 0
    changed_at: float = 0.0  # event loop time
    unreadable_offsets: Sequence[int] = ()  # of the pages that the replay could not read
    is_reusable: bool = True  # False: it was damaged, so its file may have a bad sector

    def get_path(self, suffix: str = "segment") -> str:
        return f"{LOG_DIRECTORY}/{self.number:010d}-{self.salt.hex()}.{suffix}"

    def get_position(self, damaged_count: int = 0) -> SegmentPosition:
        entry_count = self.batch_count + damaged_count
        return SegmentPosition(self.number, self.salt, self.size, entry_count, self.batch_count)


@dataclass
class _Commit:
    segment: Segment
    offset: int
    buffers: list[bytes] = field(default_factory=list)
    entries: list[TableEntry] = field(default_factory=list)


class Log:
    """An append-only log of batches in segment files. Concurrent appends share one fsync.

    An append gets its offset at once, and is durable when a later `flush` returns. `positions`
    describes durable commits only, and always covers every live batch among them.
    """

    def __init__(self, disk: Disk, rng: random.Random, segment_bytes: int = SEGMENT_BYTES) -> None:
        self.disk = disk
        self.segments: dict[int, Segment] = {}
        self.active_segment: Segment | None = None
        self.positions: dict[int, SegmentPosition] = {}  # by segment number
        self.replayed_segments: dict[bytes, ReplayedSegment] = {}  # by salt; until `begin_epoch`
        self.released_segments: list[Segment] = []  # unused, but possibly in the last checkpoint
        self.has_changed = asyncio.Event()  # set when a new checkpoint is due
        # Each receives the positions of every commit, which ends only after they have returned.
        self.commit_listeners: list[Callable[[list[SegmentPosition]], Awaitable[None]]] = []
        # A scrub calls each to verify the files that belong to the log, such as its checkpoints.
        self.scrub_listeners: list[Callable[[], Awaitable[None]]] = []
        self.first_new_number = 1  # earlier segments were written by earlier processes
        self.is_closed = False
        self.unsynced_bytes = 0
        self.damaged_batch_count = 0
        self.has_stopped_for_damage = False  # in the previous process
        self.congested_until = -math.inf  # event loop time
        self._window_started_at, self._committing_seconds = -math.inf, 0.0
        self._rng = rng
        self.segment_bytes = segment_bytes
        self._next_number = 1
        self._commit_memory: CommitMemory | None = None
        self._open_commit: _Commit | None = None
        self._active_tables: list[bytes] = []
        self._recycled_files: deque[tuple[float, str]] = deque()  # (time of release, path)
        self._segment_started_at = -math.inf  # event loop time
        self._damaged_segments: list[Segment] = []
        self._damaged_paths: set[str] = set()  # of those segments, and of other files
        self._queued_operations: list[Callable[[], None]] = []
        self._queued_positions: list[SegmentPosition] = []
        self._queued_waiters: list[asyncio.Future[None]] = []
        self._running_waiters: list[asyncio.Future[None]] | None = None
        self._has_work = asyncio.Event()

    def replay(self, visit: Callable[[int, list[TableEntry]], None]) -> None:
        """Pass each segment's number and entries to `visit`, oldest first. Blocks."""
        sizes = self.disk.list_files(LOG_DIRECTORY)
        self.has_stopped_for_damage = DAMAGE_MARKER_NAME in sizes
        for name, size in sorted(sizes.items()):
            stem, _, suffix = name.partition(".")
            if suffix == "segment":
                number, _, salt = stem.partition("-")
                segment = Segment(int(number), bytes.fromhex(salt), size)
                entries, damaged = self._load_entries(segment, sizes.get(f"{stem}.index", 0))
                segment.batch_count = len(entries)
                self.segments[segment.number] = segment
                self.positions[segment.number] = _find_position(segment, entries, damaged)
                self.replayed_segments[segment.salt] = build_replayed_segment(
                    entries, damaged, segment.unreadable_offsets
                )
                self._next_number = segment.number + 1
                visit(segment.number, entries)
            elif suffix in ("spare", "marker") or (
                suffix == "index" and f"{stem}.segment" not in sizes
            ):
                self.disk.remove(f"{LOG_DIRECTORY}/{name}")

    def record_caught_up(self, is_caught_up: bool) -> None:
        """See `CommitMemory.is_caught_up`."""
        if self._commit_memory:
            self._commit_memory.set_caught_up(is_caught_up)

    def begin_epoch(self, memory: CommitMemory, used_numbers: Iterable[int]) -> None:
        """Record each later commit in `memory`. New segments get numbers above `used_numbers`."""
        self._commit_memory = memory
        self._next_number = max([self._next_number, *(number + 1 for number in used_numbers)])
        self.first_new_number = self._next_number
        self.replayed_segments.clear()

    def append(self, batch: Batch) -> tuple[int, int]:
        """Return the segment number and offset at which `batch.data` will be."""
        commit = self._open_commit or self._start_commit()
        segment, size = commit.segment, len(batch.data)
        offset = segment.size
        commit.buffers.append(batch.data)
        commit.entries.append(
            TableEntry(
                batch.stream_id,
                batch.origin,
                batch.sequence,
                batch.record_count,
                batch.checksum,
                offset,
                size,
            )
        )
        segment.size += size
        self.unsynced_bytes += size
        if segment.size >= self.segment_bytes:
            self.rotate_segment()
        return segment.number, offset

    async def flush(self) -> None:
        """Wait until everything appended so far is durable."""
        has_queued_work = self._open_commit or self._queued_operations
        waiters = self._queued_waiters if has_queued_work else self._running_waiters
        if waiters is not None:
            waiters.append(asyncio.get_running_loop().create_future())
            await waiters[-1]

    async def run_writer(self) -> NoReturn:
        """Write commits. Raises on the first disk error, since a retried fsync can lie."""
        loop = asyncio.get_running_loop()
        while True:
            await self._has_work.wait()
            self._has_work.clear()
            self._finish_commit()
            operations, self._queued_operations = self._queued_operations, []
            self._running_waiters, self._queued_waiters = self._queued_waiters, []
            positions, self._queued_positions = self._queued_positions, []
            size, started_at = self.unsynced_bytes, loop.time()
            await self.disk.run_commit(functools.partial(_run_operations, operations))
            self.unsynced_bytes -= size
            for position in positions:
                self._record_position(position)
            for listener in self.commit_listeners if positions else ():
                await listener(positions)
            self._record_commit_time(started_at, loop.time())
            for waiter in self._running_waiters:
                if not waiter.cancelled():
                    waiter.set_result(None)
            self._running_waiters = None
            if self._damaged_paths:
                await self._stop_for_damage()

    def rotate_segment(self) -> None:
        """End the active segment. The next append starts a new one."""
        self._finish_commit()
        if segment := self.active_segment:
            index = encode_index(self._active_tables)
            self._queue_operation(functools.partial(self._write_index, segment, index))
            self.active_segment = None
            self._active_tables = []

    async def release_segment(self, segment: Segment) -> None:
        """Stop using a full segment. Copies of its live batches must have been appended."""
        await self.flush()
        del self.segments[segment.number], self.positions[segment.number]
        if self._commit_memory:
            self._commit_memory.forget_segment(segment.number)
        self.released_segments.append(segment)
        self.has_changed.set()

    async def recycle_segments(self, segments: Iterable[Segment]) -> None:
        """Reuse the files of released `segments`, once the stored checkpoint omits them."""
        for segment in segments:
            self.released_segments.remove(segment)
            await self.disk.run(functools.partial(self._mark_as_recycled, segment))
            path = segment.get_path("spare")
            if segment.is_reusable:
                self._recycled_files.append((asyncio.get_running_loop().time(), path))
            else:
                await self.disk.run(functools.partial(self.disk.remove, path))

    async def remove_recycled_files(self, *, is_urgent: bool) -> None:
        """Remove the recycled files that have stayed unused, or all of them if `is_urgent`."""
        now = asyncio.get_running_loop().time()
        is_busy = now - self._segment_started_at < RECYCLED_LIFETIME_SECONDS and not is_urgent
        lifetime_seconds = BUSY_RECYCLED_LIFETIME_SECONDS if is_busy else RECYCLED_LIFETIME_SECONDS
        while self._recycled_files and (
            is_urgent or now - self._recycled_files[0][0] >= lifetime_seconds
        ):
            await self.disk.run(
                functools.partial(self.disk.remove, self._recycled_files.popleft()[1])
            )
            if is_busy:
                return

    def has_room_to_double(self) -> bool:
        return self.disk.get_free_bytes() > sum(segment.size for segment in self.segments.values())

    def report_damage(self, segment: Segment) -> None:
        """Stop the process. Its next start scans `segment`, and recovers what that lost."""
        self._damaged_segments.append(segment)
        self.report_damaged_file(segment.get_path())

    def report_damaged_file(self, path: str) -> None:
        """Stop the process. Its next start classifies the disk again, and scrubs it."""
        self._damaged_paths.add(path)
        self._has_work.set()

    async def verify_segment(self, segment: Segment) -> bool:
        """Return whether the device has the segment's durable tables, batches and any index."""
        is_indexed = segment is not self.active_segment
        await self.flush()
        if (position := self.positions.get(segment.number)) is None:
            return True  # it has been released
        try:
            is_intact = await self.disk.run(lambda: self._scan_files(segment, position, is_indexed))
        except OSError as error:
            if error.errno in TRANSIENT_ERRNOS:
                raise UnavailableError(f"cannot read {segment.get_path()}: {error}") from None
            is_intact = False
        return is_intact or segment.number not in self.segments

    def list_unreadable_segments(self) -> list[Segment]:
        """Return the segments of which the replay could not read every page."""
        return [segment for segment in self.segments.values() if segment.unreadable_offsets]

    async def retry_unreadable_pages(self) -> None:
        """Stop the process if a page that its replay has missed is readable by now."""
        for segment in self.list_unreadable_segments():
            path, offsets = segment.get_path(), segment.unreadable_offsets
            if await self.disk.run(functools.partial(has_readable_page, self.disk, path, offsets)):
                logger.warning("%s is readable again, and the next start will replay it", path)
                self.report_damaged_file(path)

    async def close(self) -> None:
        """Refuse further appends, and make the earlier ones durable."""
        self.is_closed = True
        self.rotate_segment()
        await self.flush()

    def compute_fingerprint(self) -> bytes:
        """Identify the log's content as the shutdown marker of 0.1.0 does."""
        summary = [(segment.get_path(), segment.batch_count) for segment in self.segments.values()]
        return hashlib.sha256(repr(summary).encode()).digest()

    def _record_commit_time(self, started_at: float, now: float) -> None:
        self._committing_seconds += now - started_at
        if (window_seconds := now - self._window_started_at) >= CONGESTION_WINDOW_SECONDS:
            if self._committing_seconds > MAX_COMMITTING_FRACTION * window_seconds:
                self.congested_until = now + CONGESTION_SECONDS
            self._window_started_at, self._committing_seconds = now, 0.0

    def _record_position(self, position: SegmentPosition) -> None:
        self.positions[position.number] = position
        if self._commit_memory:
            self._commit_memory.record_position(position)
        self.has_changed.set()

    def _load_entries(
        self, segment: Segment, index_size: int
    ) -> tuple[list[TableEntry], list[TableEntry]]:
        """Return the entries with intact data, and those with damaged data."""
        index_path = segment.get_path("index")
        [(index, _)] = salvage_ranges(self.disk, index_path, [(0, index_size)])
        entries = decode_index(segment.salt, index)
        if entries and entries[-1].offset + entries[-1].size <= segment.size:
            return entries, []
        self.disk.remove(index_path)
        self.disk.sync(segment.get_path())
        [(content, segment.unreadable_offsets)] = salvage_ranges(
            self.disk, segment.get_path(), [(0, segment.size)]
        )
        entries, damaged = scan_segment(segment.salt, content)
        if damaged:
            logger.warning("skipped %d damaged batches in %s", len(damaged), segment.get_path())
            self.damaged_batch_count += len(damaged)
        return entries, damaged

    def _scan_files(self, segment: Segment, position: SegmentPosition, is_indexed: bool) -> bool:
        path, index_path = segment.get_path(), segment.get_path("index")
        self.disk.evict(path)
        [content] = self.disk.read_ranges(path, [(0, position.size)])
        entries, damaged = scan_segment(segment.salt, content)
        scanned = ReplayedSegment([entry.offset for entry in entries], damaged)
        if find_lost_entries([position], {segment.salt: scanned}) != []:
            return False
        self.disk.evict(index_path)
        # The index repeats the segment's tables, and adds less than a page.
        [index] = self.disk.read_ranges(index_path, [(0, position.size + PAGE_SIZE)])
        return not (is_indexed and index) or decode_index(segment.salt, index) is not None

    def _start_commit(self) -> _Commit:
        if self.is_closed:
            raise UnavailableError("the replica is stopping")
        segment = self.active_segment
        if segment is None:
            segment = Segment(self._next_number, self._rng.randbytes(SALT_SIZE))
            self._next_number += 1
            self._segment_started_at = asyncio.get_running_loop().time()
            self.active_segment = self.segments[segment.number] = segment
            recycled_path = self._recycled_files.pop()[1] if self._recycled_files else None
            self._queue_operation(functools.partial(self._create_file, segment, recycled_path))
        segment.changed_at = asyncio.get_running_loop().time()
        self._open_commit = _Commit(segment, segment.size)
        self._has_work.set()
        return self._open_commit

    def _finish_commit(self) -> None:
        commit, self._open_commit = self._open_commit, None
        if commit is None:
            return
        segment = commit.segment
        table = encode_table(segment.salt, commit.entries)
        padding = bytes(-(segment.size + len(table)) % PAGE_SIZE)
        segment.size += len(table) + len(padding)
        segment.batch_count += len(commit.entries)
        self._active_tables.append(table)
        self._queued_positions.append(segment.get_position())
        buffers = [*commit.buffers, table, padding]
        self._queued_operations.append(
            functools.partial(self.disk.write, segment.get_path(), commit.offset, buffers)
        )

    def _queue_operation(self, operation: Callable[[], None]) -> None:
        self._queued_operations.append(operation)
        self._has_work.set()

    def _create_file(self, segment: Segment, recycled_path: str | None) -> None:
        if recycled_path:
            self.disk.rename(recycled_path, segment.get_path())
        else:
            self.disk.write(segment.get_path(), 0, [])
        self.disk.sync(LOG_DIRECTORY)

    def _write_index(self, segment: Segment, index: bytes) -> None:
        """Write the index file of a full segment, unless the disk is full.

        Without it, the next start scans the segment.
        """
        try:
            self.disk.write(segment.get_path("index"), 0, [index])
        except OSError as error:
            if error.errno not in NO_SPACE_ERRNOS:
                raise
            self.disk.remove(segment.get_path("index"))

    def _mark_as_recycled(self, segment: Segment) -> None:
        self.disk.remove(segment.get_path("index"))
        self.disk.rename(segment.get_path(), segment.get_path("spare"))

    async def _stop_for_damage(self) -> NoReturn:
        for segment in self._damaged_segments:
            await self.disk.run(functools.partial(self.disk.remove, segment.get_path("index")))
        marker_path = f"{LOG_DIRECTORY}/{DAMAGE_MARKER_NAME}"
        await self.disk.run(functools.partial(self.disk.write, marker_path, 0, []))
        paths = sorted(self._damaged_paths)
        raise CorruptDataError(f"checksum failure in {', '.join(paths)}; restarting to recover")


def _find_position(
    segment: Segment, entries: list[TableEntry], damaged_entries: list[TableEntry]
) -> SegmentPosition:
    """Return a replayed segment's position, without an unreadable tail.

    A failed fsync can leave such a tail. The next start would take it for a loss of batches.
    """
    size = min(segment.unreadable_offsets, default=segment.size)
    if size == segment.size or any(entry.offset + entry.size > size for entry in entries):
        return segment.get_position(len(damaged_entries))
    earlier_entries = [entry for entry in damaged_entries if entry.offset + entry.size <= size]
    return replace(segment, size=size).get_position(len(earlier_entries))


def _run_operations(operations: list[Callable[[], None]]) -> None:
    for operation in operations:
        operation()
