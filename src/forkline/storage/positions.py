"""How far each segment of a log is durable, and the comparison of a replayed log with that."""

import mmap
import struct
from bisect import bisect_left
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec

from forkline.storage.segment import TableEntry

_EPOCH = struct.Struct("<Q")
_SLOT = struct.Struct("<QI8sIII")  # epoch, then the fields of a `SegmentPosition`
# Only segments since the last checkpoint need a slot.
_SLOT_COUNT = 1024
COMMIT_MEMORY_BYTES = _EPOCH.size + _SLOT_COUNT * _SLOT.size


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


def find_lost_entries(
    positions: Iterable[SegmentPosition], segments_by_salt: Mapping[bytes, ReplayedSegment]
) -> list[TableEntry] | None:
    """Return the batches up to `positions` whose data has become damaged.

    Returns None if a segment or a table is missing, so that the lost batches are unknown.
    """
    lost_entries = []
    for position in positions:
        segment = segments_by_salt.get(position.salt, ReplayedSegment((), []))
        batch_count = bisect_left(segment.intact_offsets, position.size)
        damaged_entries = [e for e in segment.damaged_entries if e.offset < position.size]
        if batch_count + len(damaged_entries) < position.entry_count:
            return None
        if batch_count < position.batch_count:  # otherwise the damage is an older torn write
            lost_entries += damaged_entries
    return lost_entries


class CommitMemory:
    """The position of every commit, in memory that a supervisor keeps across replica processes.

    A position is written after its fsync and before any reply that depends on it. So a log that
    reaches these positions and the last checkpoint holds everything that the process confirmed.
    """

    def __init__(self, buffer: bytearray | mmap.mmap) -> None:
        self._buffer = buffer

    def get_epoch(self) -> int:
        """Return the last epoch that began under this supervisor, or 0."""
        epoch: int = _EPOCH.unpack_from(self._buffer)[0]
        return epoch

    def set_epoch(self, epoch: int) -> None:
        self._buffer[: _EPOCH.size] = _EPOCH.pack(epoch)

    def record_position(self, position: SegmentPosition) -> None:
        slot = _SLOT.pack(self.get_epoch(), *msgspec.structs.astuple(position))
        self._buffer[_locate_slot(position.number)] = slot

    def forget_segment(self, number: int) -> None:
        if _SLOT.unpack(self._buffer[_locate_slot(number)])[1] == number:
            self._buffer[_locate_slot(number)] = bytes(_SLOT.size)

    def list_positions(self, epoch: int) -> list[SegmentPosition]:
        slots = _SLOT.iter_unpack(self._buffer[_EPOCH.size :])
        return [SegmentPosition(*slot[1:]) for slot in slots if slot[0] == epoch]


def _locate_slot(segment_number: int) -> slice:
    offset = _EPOCH.size + segment_number % _SLOT_COUNT * _SLOT.size
    return slice(offset, offset + _SLOT.size)


# segment number, offset, size, record count, checksum
EXTENT = struct.Struct("<IIIIQ")


class Extents(msgspec.Struct, frozen=True):
    table: bytes  # one `EXTENT` for each batch, in the order of `iterate_batches`
    segment_paths: dict[int, str]
