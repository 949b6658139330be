"""The batches of each stream in the log: an index in memory, verified reads and compaction."""

import asyncio
import functools
import itertools
import logging
from collections import Counter, OrderedDict, defaultdict
from collections.abc import AsyncGenerator, Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from forkline.storage.batch_sets import (
    BatchSet,
    add_batch,
    copy_batches,
    has_batch,
    iterate_batches,
    iterate_ranges,
    subtract_batches,
)
from forkline.storage.log import Log, Segment
from forkline.storage.positions import EXTENT, Extents
from forkline.storage.read_errors import convert_read_errors, salvage_ranges
from forkline.storage.segment import Batch, TableEntry, compute_checksum

READ_BYTES = 2**20  # appends wait while a group is sent or copied
# Most runs are archived, and their segments freed without a copy, soon after their last record.
COMPACTION_DELAY_SECONDS = 20.0
MIN_LIVE_FRACTION = 0.25
MAX_URGENT_LIVE_FRACTION = 0.98  # of a segment's batch bytes; bounds the write amplification
IDLE_SEGMENT_SECONDS = 2.0

logger = logging.getLogger(__name__)


class _Position(NamedTuple):
    origin: bytes
    sequence: int
    segment_number: int
    offset: int
    size: int
    record_count: int
    checksum: int


@dataclass
class StoredStream:
    batches: BatchSet = field(default_factory=dict)
    record_count: int = 0  # copies included
    size: int = 0  # of the batches
    version: int = 0  # the store's `version` after the last addition
    extent_tables: dict[bytes, bytearray] = field(default_factory=dict)  # indexed by sequence
    segment_bytes: defaultdict[int, int] = field(default_factory=lambda: defaultdict(int))

    def get_position(self, origin: bytes, sequence: int) -> _Position:
        extent = EXTENT.unpack_from(self.extent_tables[origin], sequence * EXTENT.size)
        return _Position(origin, sequence, *extent)


class BatchStore:
    """The batches in a node's log, by stream.

    A batch is listed as soon as it is added. Await `log.flush()` before reporting it as durable.
    """

    def __init__(self, log: Log) -> None:
        self.log = log
        self.streams: OrderedDict[str, StoredStream] = OrderedDict()  # by ascending `version`
        self.version = 0
        self._live_bytes: Counter[int] = Counter()  # by segment number
        self._written_bytes: Counter[int] = Counter()  # likewise, with the dropped batches
        self._shared_numbers: set[int] = set()  # of the segments that several streams have written
        self._damaged_numbers: set[int] = set()  # of the segments that failed a scrub or replay
        # By stream ID. The `segment_bytes` of each omit the segments that were released since.
        self._dropped_streams: dict[str, StoredStream] = {}

    async def load(self) -> None:
        await self.log.disk.run(functools.partial(self.log.replay, self._index_entries))
        self._damaged_numbers = {s.number for s in self.log.list_unreadable_segments()}

    def add(self, batch: Batch) -> None:
        """Append `batch` unless its ID is present."""
        stream = self.streams.get(batch.stream_id)
        if stream is None or not has_batch(stream.batches, batch.origin, batch.sequence):
            self._append_batch(batch)

    def list_batches(self, stream_id: str) -> BatchSet:
        return copy_batches(self.streams.get(stream_id, _EMPTY_STREAM).batches)

    def list_changed_streams(self, after_version: int) -> list[str]:
        """Return the IDs of the streams that have gained a batch. It visits no other stream."""
        newest_first = reversed(self.streams)
        return list(
            itertools.takewhile(lambda i: self.streams[i].version > after_version, newest_first)
        )

    def get_record_count(self, stream_id: str) -> int:
        return self.streams.get(stream_id, _EMPTY_STREAM).record_count

    def get_size(self, stream_id: str) -> int:
        return self.streams.get(stream_id, _EMPTY_STREAM).size

    def find_missing(self, stream_id: str, batches: BatchSet) -> BatchSet:
        present = self.streams.get(stream_id, _EMPTY_STREAM).batches
        return {} if batches == present else subtract_batches(batches, present)

    def drop_stream(self, stream_id: str) -> None:
        """Stop listing the stream's batches, and let a compaction release their segments."""
        if stream_id in self.streams:
            self.restore_stream(stream_id)
            stream = self._dropped_streams[stream_id] = self.streams.pop(stream_id)
            self._live_bytes.subtract(stream.segment_bytes)

    def list_dropped_batches(self, stream_id: str) -> BatchSet:
        """Return the batches that `restore_stream` would add."""
        stream = self._dropped_streams.get(stream_id, _EMPTY_STREAM)
        if sum(stream.segment_bytes.values()) == stream.size:
            return self.find_missing(stream_id, copy_batches(stream.batches))
        batches: BatchSet = {}
        for number in stream.segment_bytes:
            for position in _find_positions(stream, number):
                add_batch(batches, position.origin, position.sequence)
        return self.find_missing(stream_id, batches)

    def restore_stream(self, stream_id: str) -> None:
        """List the dropped batches that are still in a segment again, as a replay would."""
        batches = self.list_dropped_batches(stream_id)
        dropped = self._dropped_streams.pop(stream_id, _EMPTY_STREAM)
        for origin, sequence in iterate_batches(batches):
            _, _, number, offset, size, record_count, checksum = dropped.get_position(
                origin, sequence
            )
            self._written_bytes[number] -= size  # `_index_batch` counts them again
            entry = TableEntry(stream_id, origin, sequence, record_count, checksum, offset, size)
            self._index_batch(entry, number, offset, size)

    def get_extents(self, stream_id: str, batches: BatchSet) -> Extents:
        """Return the positions of `batches`, all of which must be present."""
        stream = self.streams.get(stream_id, _EMPTY_STREAM)
        table = b"".join(
            stream.extent_tables[origin][start * EXTENT.size : end * EXTENT.size]
            for origin, start, end in iterate_ranges(batches)
        )
        paths = {
            number: self.log.disk.get_absolute_path(self.log.segments[number].get_path())
            for number, size in stream.segment_bytes.items()
            if size
        }
        return Extents(table, paths)

    async def read_batches(
        self, stream_id: str, batches: BatchSet
    ) -> AsyncGenerator[list[Batch], None]:
        """Yield those of `batches` that are present and intact, about `READ_BYTES` at a time."""
        stream = self.streams.get(stream_id, _EMPTY_STREAM)
        present = subtract_batches(batches, self.find_missing(stream_id, batches))
        positions = (stream.get_position(*batch_id) for batch_id in iterate_batches(present))
        async for group in self._read_positions(stream_id, positions):
            yield group

    async def verify_stream(self, stream_id: str) -> None:
        """Read every batch of the stream, which reports any damage to the log."""
        async for _ in self.read_batches(stream_id, self.list_batches(stream_id)):
            pass

    async def scrub_segments(self) -> None:
        """Read every segment from the device, and have the next compaction replace a damaged one.

        The positions in memory locate a batch whose table is damaged. A restart would lose it, and
        with it the trust in the whole disk.
        """
        for segment in list(self.log.segments.values()):
            is_known = segment.number in self._damaged_numbers
            if not (is_known or await self.log.verify_segment(segment)):
                logger.error("%s is damaged, and will be replaced", segment.get_path())
                self.log.damaged_batch_count += 1
                self._damaged_numbers.add(segment.number)
                if segment is self.log.active_segment:
                    self.log.rotate_segment()  # its index has the tables from memory

    def has_damaged_segments(self) -> bool:
        return not self._damaged_numbers.isdisjoint(self.log.segments)

    async def compact(
        self, *, max_copy_bytes: int, is_urgent: bool = False, first_number: int = 0
    ) -> None:
        """Release empty segments, and sparse or damaged ones that fit in `max_copy_bytes`.

        If that frees nothing and `is_urgent`, release the sparsest segment with dropped batches.
        Segments before `first_number` stay as they are.
        """
        now = asyncio.get_running_loop().time()
        for segment in [s for s in self.log.segments.values() if s.number >= first_number]:
            live_bytes = self._live_bytes[segment.number]
            delay_seconds = COMPACTION_DELAY_SECONDS if live_bytes else 0
            is_due = segment.number in self._damaged_numbers or (
                live_bytes <= MIN_LIVE_FRACTION * segment.size
                and now - segment.changed_at >= delay_seconds
            )
            if segment is self.log.active_segment:
                if not live_bytes and now - segment.changed_at > IDLE_SEGMENT_SECONDS:
                    self.log.rotate_segment()
            elif is_due and live_bytes <= max_copy_bytes:
                max_copy_bytes -= live_bytes
                await self._empty_segment(segment)
        # A released segment returns its space only after the next checkpoint.
        if is_urgent and not self.log.released_segments:
            await self._empty_sparsest_segment(max_copy_bytes, first_number)

    def get_min_copy_bytes(self, first_number: int) -> int:
        """Return the least that an urgent compaction must copy, or 0 if it can free nothing."""
        return min(
            (self._live_bytes[n] for n in self._list_sparse_numbers(first_number)), default=0
        )

    def get_max_copy_bytes(self) -> int:
        """Return the most that freeing one segment can need to copy after any deletion."""
        sizes = [self.log.segments[number].size for number in self._shared_numbers]
        return max([min(self.log.segment_bytes, READ_BYTES), *sizes])  # the first: a new segment

    def _list_sparse_numbers(self, first_number: int) -> list[int]:
        """Return the segments with live and dropped batches, the sparsest first."""
        fractions = [
            (self._live_bytes[number] / self._written_bytes[number], number)
            for number in self.log.segments
            if number >= first_number and self._live_bytes[number]
        ]
        return [n for fraction, n in sorted(fractions) if fraction <= MAX_URGENT_LIVE_FRACTION]

    async def _empty_sparsest_segment(self, max_copy_bytes: int, first_number: int) -> None:
        now = asyncio.get_running_loop().time()
        for number in self._list_sparse_numbers(first_number):
            segment = self.log.segments[number]
            is_active = segment is self.log.active_segment
            is_idle = not is_active or now - segment.changed_at > IDLE_SEGMENT_SECONDS
            if is_idle and self._live_bytes[number] <= max_copy_bytes:
                if is_active:
                    self.log.rotate_segment()
                await self._empty_segment(segment)
                return

    async def _empty_segment(self, segment: Segment) -> None:
        for stream_id, stream in list(self.streams.items()):
            if not stream.segment_bytes.get(segment.number):
                continue
            positions = _find_positions(stream, segment.number)
            async for group in self._read_positions(stream_id, positions):
                for batch in group if self.streams.get(stream_id) is stream else ():
                    self._append_batch(batch)
        if not self._live_bytes[segment.number]:
            del self._live_bytes[segment.number], self._written_bytes[segment.number]
            self._shared_numbers.discard(segment.number)
            segment.is_reusable = segment.number not in self._damaged_numbers
            self._damaged_numbers.discard(segment.number)
            for stream_id, dropped in list(self._dropped_streams.items()):
                dropped.segment_bytes.pop(segment.number, None)
                if not any(dropped.segment_bytes.values()):
                    del self._dropped_streams[stream_id]
            await self.log.release_segment(segment)

    async def _read_positions(
        self, stream_id: str, positions: Iterable[_Position]
    ) -> AsyncGenerator[list[Batch], None]:
        group: list[_Position] = []
        size = 0
        for position in positions:
            group.append(position)
            size += position.size
            if size >= READ_BYTES:
                yield await self._read_group(stream_id, group)
                group, size = [], 0
        if group:
            yield await self._read_group(stream_id, group)

    async def _read_group(self, stream_id: str, positions: list[_Position]) -> list[Batch]:
        await self.log.flush()
        by_segment: defaultdict[int, list[_Position]] = defaultdict(list)
        for position in positions:
            by_segment[position.segment_number].append(position)
        batches = []
        for number, group in by_segment.items():
            if (segment := self.log.segments.get(number)) is None:
                continue
            ranges = [(position.offset, position.size) for position in group]
            read = functools.partial(salvage_ranges, self.log.disk, segment.get_path(), ranges)
            with convert_read_errors(segment.get_path()):
                contents = await self.log.disk.run(read)
            for position, (data, _) in zip(group, contents, strict=True):
                origin, sequence, _, _, _, record_count, checksum = position
                if compute_checksum(data) == checksum:
                    batches.append(Batch(stream_id, origin, sequence, record_count, checksum, data))
                elif number in self.log.segments:  # otherwise it was recycled during the read
                    self.log.report_damage(segment)
        return batches

    def _append_batch(self, batch: Batch) -> None:
        self._index_batch(batch, *self.log.append(batch), len(batch.data))

    def _index_entries(self, segment_number: int, entries: list[TableEntry]) -> None:
        for entry in entries:
            self._index_batch(entry, segment_number, entry.offset, entry.size)

    def _index_batch(
        self, batch: Batch | TableEntry, segment_number: int, offset: int, size: int
    ) -> None:
        """Record the position of `batch`, in place of any earlier copy's."""
        stream = self.streams.get(batch.stream_id)
        if stream is None:
            stream = self.streams[batch.stream_id] = StoredStream()
        table = stream.extent_tables.get(batch.origin)
        if table is None:
            table = stream.extent_tables[batch.origin] = bytearray()
        start = batch.sequence * EXTENT.size
        if start > len(table):
            table += bytes(start - len(table))
        if start < len(table) and (old_number := EXTENT.unpack_from(table, start)[0]):
            stream.segment_bytes[old_number] -= size
            self._live_bytes[old_number] -= size
        else:
            add_batch(stream.batches, batch.origin, batch.sequence)
            stream.record_count += batch.record_count
            stream.size += size
            stream.version = self.version = self.version + 1
            self.streams.move_to_end(batch.stream_id)
        table[start : start + EXTENT.size] = EXTENT.pack(
            segment_number, offset, size, batch.record_count, batch.checksum
        )
        stream.segment_bytes[segment_number] += size
        self._live_bytes[segment_number] += size
        self._written_bytes[segment_number] += size
        if stream.segment_bytes[segment_number] < self._written_bytes[segment_number]:
            self._shared_numbers.add(segment_number)


_EMPTY_STREAM = StoredStream()


def _find_positions(stream: StoredStream, segment_number: int) -> list[_Position]:
    """Search the extent tables as bytes: a stream can hold a million batches."""
    pattern = segment_number.to_bytes(4, "little")
    positions = []
    for origin, table in stream.extent_tables.items():
        start = table.find(pattern)
        while start >= 0:
            sequence, remainder = divmod(start, EXTENT.size)
            if remainder == 0:
                positions.append(stream.get_position(origin, sequence))
            start = table.find(pattern, (sequence + 1) * EXTENT.size)
    return positions
