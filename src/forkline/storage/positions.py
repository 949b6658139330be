"""How far each segment of a log is durable, and the comparison of a replayed log with that."""

import math
import mmap
import struct
from array import array
from bisect import bisect_left
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec
from xxhash import xxh3_64_intdigest

from forkline.storage.segment import PAGE_SIZE, TableEntry

_FIELD = struct.Struct("<Q")
_OWNER_OFFSET, _EPOCH_OFFSET, _WITNESS_OFFSET, _ADMISSION_OFFSET = range(0, 32, 8)
_CAUGHT_UP_OFFSET, _SERVED_OFFSET, _SLOTS_OFFSET = 32, 40, 64
_SLOT = struct.Struct("<QI8sIII")  # epoch, then the fields of a `SegmentPosition`
COMMIT_MEMORY_BYTES = 4096
# Only segments since the last checkpoint on the disk need a slot.
_SLOT_COUNT = (COMMIT_MEMORY_BYTES - _SLOTS_OFFSET) // _SLOT.size


class SegmentPosition(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The first `size` bytes of a segment are durable."""

    number: int
    salt: bytes  # random, so no other log has this segment
    size: int
    entry_count: int  # table entries in those bytes
    batch_count: int  # those of the entries whose data is intact


class ReplayedSegment(NamedTuple):
    intact_offsets: Sequence[int]  # of the batches, ascending
    damaged_entries: list[TableEntry]  # the table is intact, the data is not
    first_unreadable_offset: float = math.inf  # of a page
    # Of the first unreadable page that is not known to hold only batches, and so may hide a table.
    first_unknown_offset: float = math.inf


def build_replayed_segment(
    intact_entries: list[TableEntry],
    damaged_entries: list[TableEntry],
    unreadable_offsets: Sequence[int],
) -> ReplayedSegment:
    unknown_offsets = (
        offset
        for offset in unreadable_offsets
        if sum(
            max(min(e.offset + e.size, offset + PAGE_SIZE) - max(e.offset, offset), 0)
            for e in damaged_entries
        )
        < PAGE_SIZE
    )
    return ReplayedSegment(
        array("I", [entry.offset for entry in intact_entries]),
        damaged_entries,
        min(unreadable_offsets, default=math.inf),
        next(unknown_offsets, math.inf),
    )


def find_lost_entries(
    positions: Iterable[SegmentPosition], segments_by_salt: Mapping[bytes, ReplayedSegment]
) -> list[TableEntry] | None:
    """Return the batches up to `positions` whose data has become damaged.

    Returns None if a segment or a table is missing, so that the lost batches are unknown.

    Counts do not prove a segment with unreadable pages complete: a page that was unreadable when
    the position was recorded may be readable again, and make up for another.
    """
    lost_entries = []
    for position in positions:
        segment = segments_by_salt.get(position.salt, ReplayedSegment((), []))
        batch_count = bisect_left(segment.intact_offsets, position.size)
        damaged_entries = [e for e in segment.damaged_entries if e.offset < position.size]
        is_short = batch_count + len(damaged_entries) < position.entry_count
        if is_short or segment.first_unknown_offset < position.size:
            return None
        # Otherwise the damage is an older torn write.
        if batch_count < position.batch_count or segment.first_unreadable_offset < position.size:
            lost_entries += damaged_entries
    return lost_entries


class CommitMemory:
    """The position of every commit, in memory that outlasts a supervisor, but no reboot.

    A position is written after its fsync and before any reply that depends on it. So a log that
    reaches these positions and the last checkpoint holds everything that the process confirmed.
    The same holds for the write count of the node's copy of the metadata.
    """

    def __init__(self, buffer: bytearray | mmap.mmap) -> None:
        self._buffer = buffer

    def set_owner(self, supervisor_id: str) -> None:
        self._set_field(_OWNER_OFFSET, xxh3_64_intdigest(supervisor_id.encode()))

    def has_owner(self, supervisor_id: str) -> bool:
        return self._get_field(_OWNER_OFFSET) == xxh3_64_intdigest(supervisor_id.encode())

    def get_epoch(self) -> int:
        """Return the last epoch that began under this supervisor, or 0."""
        return self._get_field(_EPOCH_OFFSET)

    def set_epoch(self, epoch: int) -> None:
        self._set_field(_EPOCH_OFFSET, epoch)

    def get_witness_write_count(self) -> int:
        return self._get_field(_WITNESS_OFFSET)

    def set_witness_write_count(self, write_count: int) -> None:
        self._set_field(_WITNESS_OFFSET, write_count)

    def is_admitted(self) -> bool:
        """Whether the node's peers have checked the store since the disk could last be replaced."""
        return bool(self._get_field(_ADMISSION_OFFSET))

    def set_admitted(self, is_admitted: bool) -> None:
        self._set_field(_ADMISSION_OFFSET, is_admitted)

    def is_caught_up(self) -> bool:
        """Whether the node has no stream left to recover from its peers."""
        return bool(self._get_field(_CAUGHT_UP_OFFSET))

    def set_caught_up(self, is_caught_up: bool) -> None:
        self._set_field(_CAUGHT_UP_OFFSET, is_caught_up)

    def has_served(self) -> bool:
        """Whether a replica under this supervisor has accepted a metadata store, and served."""
        return bool(self._get_field(_SERVED_OFFSET))

    def set_served(self) -> None:
        self._set_field(_SERVED_OFFSET, True)

    def record_position(self, position: SegmentPosition) -> None:
        slot = _SLOT.pack(self.get_epoch(), *msgspec.structs.astuple(position))
        self._buffer[_locate_slot(position.number)] = slot

    def forget_segment(self, number: int) -> None:
        if _SLOT.unpack(self._buffer[_locate_slot(number)])[1] == number:
            self._buffer[_locate_slot(number)] = bytes(_SLOT.size)

    def list_positions(self, epoch: int) -> list[SegmentPosition]:
        slots = _SLOT.iter_unpack(self._buffer[_SLOTS_OFFSET:])
        return [SegmentPosition(*slot[1:]) for slot in slots if slot[0] == epoch]

    def _get_field(self, offset: int) -> int:
        value: int = _FIELD.unpack_from(self._buffer, offset)[0]
        return value

    def _set_field(self, offset: int, value: int) -> None:
        self._buffer[offset : offset + _FIELD.size] = _FIELD.pack(value)


def _locate_slot(segment_number: int) -> slice:
    offset = _SLOTS_OFFSET + segment_number % _SLOT_COUNT * _SLOT.size
    return slice(offset, offset + _SLOT.size)


# segment number, offset, size, record count, checksum
EXTENT = struct.Struct("<IIIIQ")


class Extents(msgspec.Struct, frozen=True):
    table: bytes  # one `EXTENT` for each batch, in the order of `iterate_batches`
    segment_paths: dict[int, str]
