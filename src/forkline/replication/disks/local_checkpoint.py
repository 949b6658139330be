"""A node's last checkpoint on its own disk, which outlasts a loss of the metadata store."""

import asyncio
import functools
import logging
import random
import struct
from collections.abc import Mapping

import msgspec
from msgspec.structs import replace
from xxhash import xxh3_64_digest, xxh3_64_intdigest

from forkline.errors import ConfigurationError, StorageFullError
from forkline.metadata.model import decode_value, encode_value
from forkline.replication.disks.disk_history import Checkpoint
from forkline.replication.disks.hosts import Host, ProcessIdentity, find_final_memory
from forkline.storage.batch_sets import BatchSet
from forkline.storage.disk import Disk
from forkline.storage.name_marker import NameMarker
from forkline.storage.os_errors import NO_SPACE_ERRNOS
from forkline.storage.positions import (
    CommitMemory,
    ReplayedSegment,
    SegmentPosition,
    find_lost_entries,
)
from forkline.storage.read_errors import salvage_file

SLOT_PATHS = ("checkpoint.0", "checkpoint.1")
DECLARATION_MARKER_KIND = "current"
BLOCK_BYTES = 4096
SEQUENCE_BYTES = 8
CLAIM_ID_BYTES = 4
MAX_VERIFIED_PROCESSES = 8
_HEADER = struct.Struct("<QI")  # the checksum and the size of the value

logger = logging.getLogger(__name__)


class CheckpointSlot(msgspec.Struct, frozen=True):
    sequence: int
    checkpoint: Checkpoint
    # The disk may have begun the epochs up to this one, and has served in no later one.
    claimed_epoch: int
    # The last processes whose logs a later start on this disk has found complete.
    verified_processes: list[ProcessIdentity] = []
    lost_batches: dict[str, BatchSet] = {}  # as in `DiskHistory`
    # `WitnessHeader.write_count` as of the node's last vote. None: the epoch preceded 0.4.0.
    witness_write_count: int | None = None
    # The latest ctime that the checkpoint's process saw while it ran, which is thus no restore.
    observed_ctime_ns: int = 0
    # The process closed its log, and made the checkpoint final itself. False before 0.6.0.
    has_closed_log: bool = False
    # Random for each `claimed_epoch`, so that an earlier copy of the disk claims it with another.
    claim_id: bytes = b""


class LocalCheckpoint:
    """Two files that are overwritten in turn, so a write needs no free space and tears only one.

    Invariants: the log holds every position of the newer intact slot. A disk that has a slot
    claims each epoch before it is committed, and writes a checkpoint of it before it serves. The
    node's copy of the metadata has at least the slot's write count. Before any reply that depends
    on them, one `NameMarker` has the newer slot's sequence, and another the log's last position.
    The slot has the end of every earlier segment.
    """

    def __init__(self, disk: Disk) -> None:
        # The process from whose directory this one was copied, if it may have written more since.
        self.original: ProcessIdentity | None = None
        self.is_behind_memory = False  # the machine remembers an epoch that the disk has missed
        # The machine has every write of the disk's last process, which its peers had admitted.
        self.is_continuous = False
        self.is_caught_up = False  # as in that process's `CommitMemory`
        # An operator has declared what the machine's memory would prove. See `declare_current`.
        self.is_declared_current = False
        self.has_later_marker = False  # the directory has had a slot that it now lacks
        self.has_closed_log = False  # as in `CheckpointSlot`
        self.witness_write_count: int | None = None  # as in `CheckpointSlot`
        self._memory: CommitMemory | None = None  # from the beginning of the epoch
        self._observed_ctime_ns = 0  # as in `CheckpointSlot`
        # Files were restored in place, and the disk had no space to change `directory_inode`.
        self.has_unmarked_restore = False
        self._write_lock = asyncio.Lock()
        # The next write stores these, since its positions no longer count them.
        self.lost_batches: dict[str, BatchSet] = {}
        self._disk = disk
        self._slot: CheckpointSlot | None = None
        self._slot_marker = NameMarker(disk, "checkpoint")
        self._commit_marker = NameMarker(disk, "commit")
        self._declaration_marker = NameMarker(disk, DECLARATION_MARKER_KIND)
        self._epoch_digest = b""  # precedes the position in `_commit_marker`
        self._verified_processes: list[ProcessIdentity] = []
        self._claim_ids: dict[int, bytes] = {}  # by epoch

    async def load(self, host: Host) -> None:
        slots = [await self._disk.run(functools.partial(self._read_slot, p)) for p in SLOT_PATHS]
        self._slot = max(filter(None, slots), key=lambda slot: slot.sequence, default=None)
        for marker in (markers := (self._slot_marker, self._commit_marker)):
            await self._disk.run(marker.load)
        if self._slot and (process := self._slot.checkpoint.process):
            await self._disk.run(self._declaration_marker.load)
            declared_digest = self._declaration_marker.loaded_value
            self.is_declared_current = declared_digest == _digest_epoch(self._slot.checkpoint)
            self.has_later_marker = any(
                int.from_bytes(value[:SEQUENCE_BYTES]) > self._slot.sequence
                for value in self._slot_marker.list_values()
            )
            self._slot = self._add_marked_position(self._slot)
            self._inspect_slot(host, self._slot, process, slots)
        for marker in () if self.has_unmarked_restore else markers:
            await self._disk.run(marker.remove_copies)
            if self._slot is None:  # the sequence begins again
                await self._disk.run(marker.remove_original)

    def _inspect_slot(
        self,
        host: Host,
        slot: CheckpointSlot,
        process: ProcessIdentity,
        slots: list[CheckpointSlot | None],
    ) -> None:
        self.lost_batches, self.witness_write_count = slot.lost_batches, slot.witness_write_count
        self._verified_processes = slot.verified_processes
        self._claim_ids = {slot.claimed_epoch: slot.claim_id}
        self._observed_ctime_ns, self.has_closed_log = slot.observed_ctime_ns, slot.has_closed_log
        memory = find_final_memory(host, process)
        names = {process.memory_name, host.identify_process().memory_name}
        last_epoch = max(m.get_epoch() for m in (memory, *map(host.read_memory, names)) if m)
        # An upgrade may be repeated on a backup of the earlier release's directories.
        self.is_behind_memory = bool(process.memory_name) and last_epoch > slot.claimed_epoch
        self.is_continuous = self.is_caught_up = self.is_declared_current
        if memory and not self.is_behind_memory:
            # After a move, the peers must learn of an epoch that the original's memory will lack.
            self.is_continuous |= memory.is_admitted() and len(names) == 1
            self.is_caught_up |= memory.is_caught_up()
            self.witness_write_count = max(
                slot.witness_write_count or 0, memory.get_witness_write_count()
            )
            self._slot = replace(slot, checkpoint=slot.checkpoint.finalize(memory))
            return
        if self.is_declared_current:
            self.is_behind_memory = False
            self._slot = replace(slot, checkpoint=replace(slot.checkpoint, is_final=True))
            return
        self._detect_restored_files(host, process, slot.sequence, slots)
        if not slot.checkpoint.is_final:
            is_copy = process.directory_inode != host.identify_process().directory_inode
            is_copy |= self.has_unmarked_restore
            self.original = process if is_copy else None

    async def begin_epoch(
        self, checkpoint: Checkpoint, memory: CommitMemory, witness_write_count: int
    ) -> None:
        """Write the epoch's first checkpoint, and keep `memory` current from now on."""
        self._memory, self.witness_write_count = memory, witness_write_count
        self._observed_ctime_ns = 0
        self._epoch_digest = _digest_epoch(checkpoint)
        memory.set_witness_write_count(witness_write_count)
        await self.write(checkpoint)
        await self._disk.run(functools.partial(self._commit_marker.write, b""))
        if (marker := self._declaration_marker).loaded_value or marker.is_replaced:
            await self._disk.run(marker.remove_original)
            await self._disk.run(marker.remove_copies)

    def get_checkpoint(self) -> Checkpoint | None:
        return self._slot.checkpoint if self._slot else None

    def has_stopped_cleanly(self, stored: Checkpoint) -> bool:
        """Whether the disk's checkpoint is the final one of the process that wrote `stored`."""
        if self._slot is None or not (own := self._slot.checkpoint).is_final:
            return False
        return (own.epoch, own.process) == (stored.epoch, stored.process)

    async def record_attribute_change(self, ctime_ns: int, checkpoint: Checkpoint) -> None:
        """Keep the next start from taking the ctimes up to `ctime_ns` for a restore."""
        self._observed_ctime_ns = ctime_ns
        await self.write(checkpoint)

    async def record_commit(self, position: SegmentPosition, checkpoint: Checkpoint | None) -> None:
        """Call it between the log's fsync and any reply, with `checkpoint` for a new segment."""
        if checkpoint and self._slot:
            await self._write_slot(checkpoint, self._slot.claimed_epoch)
        value = self._epoch_digest + msgspec.msgpack.encode(position)
        await self._disk.run_commit(functools.partial(self._commit_marker.write, value))

    async def record_witness_write(self, write_count: int) -> None:
        """Call it after the table's fsync, and before any reply that depends on that."""
        if self._memory:
            self._memory.set_witness_write_count(write_count)
        if self._slot and self.witness_write_count is not None:
            self.witness_write_count = write_count
            await self.write(self._slot.checkpoint)

    async def write(self, checkpoint: Checkpoint) -> None:
        claimed_epoch = self._slot.claimed_epoch if self._slot else 0  # a restore repeats epochs
        await self._write_slot(checkpoint, max(checkpoint.epoch, claimed_epoch))

    async def scrub_files(self) -> bool:
        """Write both slots again unless the device has both. Return whether the markers exist."""

        def has_damaged_slot() -> bool:
            try:
                return None in map(self._read_slot, SLOT_PATHS)
            except OSError:
                return True

        for marker in self._slot_marker, self._commit_marker:
            if await self._disk.run(marker.is_missing):
                return False
        async with self._write_lock:
            is_damaged = await self._disk.run(has_damaged_slot)
        for _ in SLOT_PATHS:
            if is_damaged and self._slot:
                await self.write(self._slot.checkpoint)
        return True

    async def claim_epoch(self, epoch: int, rng: random.Random) -> bytes:
        """Return the `CheckpointSlot.claim_id` of `epoch`, which is empty if the disk has none."""
        if self._slot and self._slot.claimed_epoch < epoch:
            self._claim_ids = {epoch: rng.randbytes(CLAIM_ID_BYTES)}
            await self._write_slot(self._slot.checkpoint, epoch)
        return self._claim_ids.get(epoch, b"")

    def record_verdict(self, *, is_damaged: bool) -> None:
        """Note whether this start has found the log complete. The next write stores that."""
        slot = self._slot
        self._verified_processes = []
        if slot and slot.checkpoint.process and not is_damaged:
            processes = dict.fromkeys([*slot.verified_processes, slot.checkpoint.process])
            self._verified_processes = list(processes)[-MAX_VERIFIED_PROCESSES:]

    def drop_verified_positions(self, stored: Checkpoint) -> Checkpoint:
        """Return `stored` without positions if a later process, which may free them, had them."""
        slot = self._slot
        if slot is None or stored.process == slot.checkpoint.process:
            return stored
        return (
            replace(stored, positions=[]) if stored.process in slot.verified_processes else stored
        )

    def has_missed_epoch(self, epoch: int, last_epoch: int) -> bool:
        """Whether the disk provably did not run `epoch`, or has run another since.

        `last_epoch` is the node's newest epoch in the metadata store, which can have lost one.
        """
        slot = self._slot
        return slot is not None and not (
            min(slot.checkpoint.epoch, last_epoch) <= epoch <= slot.claimed_epoch
        )

    def has_reached_epoch(self, epoch: int) -> bool:
        """Whether the disk may have run `epoch` or a later one."""
        return self._slot is None or epoch <= self._slot.claimed_epoch

    def is_log_intact(self, segments_by_salt: Mapping[bytes, ReplayedSegment]) -> bool:
        """Whether the log is no running node's copy, and has every batch of the last checkpoint."""
        positions = self._slot.checkpoint.positions if self._slot else []
        lost_entries = find_lost_entries(positions, segments_by_salt)
        return lost_entries == [] and not (self.original or self.lost_batches)

    def has_all_segments(self, segments_by_salt: Mapping[bytes, ReplayedSegment]) -> bool:
        """Like `is_log_intact`, but allow damaged batches, which affect only their own streams."""
        positions = self._slot.checkpoint.positions if self._slot else []
        return not self.original and find_lost_entries(positions, segments_by_salt) is not None

    def is_old_disk(self, last_epoch: int) -> bool:
        """Whether the disk is a running node's copy, or missed `last_epoch` or a later one."""
        is_old = self.original is not None or self.is_behind_memory
        return is_old or self.has_missed_epoch(last_epoch, last_epoch)

    def update_positions(self, stored: Checkpoint) -> Checkpoint:
        """Return `stored` with the disk's positions, and without the segments that it has freed."""
        if self._slot is None:
            return stored
        own = self._slot.checkpoint
        is_same_epoch = own.epoch <= stored.epoch <= self._slot.claimed_epoch
        if not is_same_epoch or own.directory_id != stored.directory_id:
            return stored
        salts = {position.salt for position in own.positions}
        last_number = own.last_segment_number or 0
        kept = [p for p in stored.positions if p.salt in salts or p.number > last_number]
        return replace(stored, positions=list(dict.fromkeys([*kept, *own.positions])))

    def add_later_positions(self, last: Checkpoint) -> Checkpoint:
        """Return the node's `last` checkpoint with the positions of an epoch that the store lost.

        That start may have found the log damaged, so a segment that it omits was not freed.
        """
        own = self._slot.checkpoint if self._slot else last
        if own.epoch <= last.epoch or own.directory_id != last.directory_id:
            return last
        return replace(last, positions=list(dict.fromkeys([*last.positions, *own.positions])))

    def _add_marked_position(self, slot: CheckpointSlot) -> CheckpointSlot:
        """Return `slot` with the last commit of its epoch, unless that segment was released."""
        own, value = slot.checkpoint, self._commit_marker.loaded_value or b""
        if not value.startswith(digest := _digest_epoch(own)):
            return slot
        position = msgspec.msgpack.decode(value.removeprefix(digest), type=SegmentPosition)
        is_listed = any(listed.salt == position.salt for listed in own.positions)
        if not is_listed and position.number <= (own.last_segment_number or 0):
            return slot
        positions = list(dict.fromkeys([*own.positions, position]))
        return replace(slot, checkpoint=replace(own, positions=positions))

    def _detect_restored_files(
        self,
        host: Host,
        process: ProcessIdentity,
        sequence: int,
        slots: list[CheckpointSlot | None],
    ) -> None:
        markers = self._slot_marker, self._commit_marker
        value = self._slot_marker.loaded_value or b""
        is_marked = value in map(_identify_slot, filter(None, slots))  # a crash can leave the older
        if is_marked and all(marker.is_unique for marker in markers):
            return  # the slot is the last one, so it exposes any old log or copy of the metadata
        lost_slot_count = int.from_bytes(value[:SEQUENCE_BYTES]) - sequence
        is_proven = lost_slot_count > slots.count(None) or any(m.is_replaced for m in markers)
        restored_at_ns = max(process.restored_at_ns, self._observed_ctime_ns)
        process = replace(process, restored_at_ns=restored_at_ns)
        try:
            host.detect_restored_files(process, is_proven=is_proven)
        except OSError as error:
            if error.errno not in NO_SPACE_ERRNOS:
                raise
            self.has_unmarked_restore = True

    async def _write_slot(self, checkpoint: Checkpoint, claimed_epoch: int) -> None:
        self.has_closed_log &= checkpoint.is_final
        self._slot = CheckpointSlot(
            self._slot.sequence if self._slot else -1,
            checkpoint,
            claimed_epoch,
            self._verified_processes,
            self.lost_batches,
            self.witness_write_count,
            self._observed_ctime_ns,
            self.has_closed_log,
            self._claim_ids.get(claimed_epoch, b""),
        )
        async with self._write_lock:  # concurrent writes could tear both files
            self._slot = slot = replace(self._slot, sequence=self._slot.sequence + 1)
            value, path = encode_value(slot), SLOT_PATHS[slot.sequence % 2]
            content = _HEADER.pack(xxh3_64_intdigest(value), len(value)) + value
            content += bytes(-len(content) % BLOCK_BYTES)
            await self._disk.run(functools.partial(self._write_file, path, content))
            await self._disk.run(functools.partial(self._slot_marker.write, _identify_slot(slot)))

    def _write_file(self, path: str, content: bytes) -> None:
        is_new = not (self._disk.count_links(path) and self._disk.get_size(path))
        try:
            self._disk.write(path, 0, [content])
        except OSError as error:
            if error.errno not in NO_SPACE_ERRNOS:
                raise
            # The file had to grow, or the file system copies on write. Freeing segments must go
            # on, and an older slot would list them. The store's checkpoint then stands alone.
            logger.warning("the disk has no space for its copy of the checkpoint: %s", error)
            for slot_path in SLOT_PATHS:
                self._disk.remove(slot_path)
            self._disk.sync(".")
        else:
            if is_new:
                self._disk.sync(".")

    def _read_slot(self, path: str) -> CheckpointSlot | None:
        if not self._disk.list_files(".").get(path):
            return None
        self._disk.sync(path)  # the previous process may have died before its fsync
        return decode_slot(salvage_file(self._disk, path).data)


def read_last_checkpoint(disk: Disk) -> Checkpoint | None:
    """Return the checkpoint of the newer intact slot. It blocks."""
    sizes = disk.list_files(".")
    contents = (salvage_file(disk, path).data for path in SLOT_PATHS if sizes.get(path))
    slot = max(filter(None, map(decode_slot, contents)), key=lambda s: s.sequence, default=None)
    return slot.checkpoint if slot else None


def declare_current(disk: Disk) -> int:
    """Declare that a stopped node's `disk` has all that it has confirmed. Returns its last epoch.

    The next start then ignores signs that the disk may be a copy, and still applies every proof
    that it lacks a write. The marker names the epoch and its own inode, so it is valid neither
    after that start nor in a copy of the directory. It blocks.
    """
    checkpoint = read_last_checkpoint(disk)
    if checkpoint is None or checkpoint.process is None:
        raise ConfigurationError(
            f"{disk.get_absolute_path(SLOT_PATHS[0])} is missing or damaged; expected the data "
            "directory of a node that has run"
        )
    marker = NameMarker(disk, DECLARATION_MARKER_KIND)
    marker.load()
    marker.remove_copies()
    marker.write(_digest_epoch(checkpoint))
    (stored := NameMarker(disk, DECLARATION_MARKER_KIND)).load()
    if stored.loaded_value is None:  # `write` omits a marker for which the disk has no space
        raise StorageFullError(f"{disk.get_absolute_path('.')} has no space for an empty file")
    return checkpoint.epoch


def _identify_slot(slot: CheckpointSlot) -> bytes:
    return slot.sequence.to_bytes(SEQUENCE_BYTES) + _digest_epoch(slot.checkpoint)


def _digest_epoch(checkpoint: Checkpoint) -> bytes:
    """Return a digest of the checkpoint's epoch and process.

    The epoch alone does not identify a start, because a restored metadata store can issue it again.
    """
    process = checkpoint.process
    identity = process and (process.supervisor_id, process.pid, process.start_ticks)
    return xxh3_64_digest(msgspec.msgpack.encode((checkpoint.epoch, identity)))


def decode_slot(content: bytes) -> CheckpointSlot | None:
    """Return None if `content` is torn."""
    checksum, value_size = _HEADER.unpack_from(content.ljust(_HEADER.size))
    value = content[_HEADER.size : _HEADER.size + value_size]
    return decode_value(value, CheckpointSlot) if xxh3_64_intdigest(value) == checksum else None
