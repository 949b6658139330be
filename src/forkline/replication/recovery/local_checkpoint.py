"""A node's last checkpoint on its own disk, which outlasts a loss of the metadata store."""

import errno
import functools
import logging
import struct

import msgspec
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from forkline.batch_sets import BatchSet
from forkline.metadata.model import decode_value, encode_value
from forkline.replication.recovery.disk_history import Checkpoint
from forkline.replication.recovery.hosts import Host, ProcessIdentity
from forkline.storage.disk import Disk

SLOT_PATHS = ("checkpoint.0", "checkpoint.1")
BLOCK_BYTES = 4096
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


class LocalCheckpoint:
    """Two files that are overwritten in turn, so a write needs no free space and tears only one.

    Invariants: the log holds every position of the newer intact slot. A disk that has a slot
    claims each epoch before it is committed, and writes a checkpoint of it before it serves.
    """

    def __init__(self, disk: Disk) -> None:
        # The process from whose directory this one was copied, if it may have written more since.
        self.original: ProcessIdentity | None = None
        # The next write stores these, since its positions no longer count them.
        self.lost_batches: dict[str, BatchSet] = {}
        self._disk = disk
        self._slot: CheckpointSlot | None = None
        self._verified_processes: list[ProcessIdentity] = []

    async def load(self, host: Host) -> None:
        slots = [await self._disk.run(functools.partial(self._read_slot, p)) for p in SLOT_PATHS]
        self._slot = max(filter(None, slots), key=lambda slot: slot.sequence, default=None)
        self.lost_batches = self._slot.lost_batches if self._slot else {}
        last = self._slot.checkpoint if self._slot else None
        if last and last.process and not (last.is_final or host.has_exited(last.process)):
            is_copy = last.process.directory_inode != host.identify_process().directory_inode
            self.original = last.process if is_copy else None

    async def write(self, checkpoint: Checkpoint) -> None:
        claimed_epoch = self._slot.claimed_epoch if self._slot else 0  # a restore repeats epochs
        await self._write_slot(checkpoint, max(checkpoint.epoch, claimed_epoch))

    async def claim_epoch(self, epoch: int) -> None:
        if self._slot and self._slot.claimed_epoch < epoch:
            await self._write_slot(self._slot.checkpoint, epoch)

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

    def is_old_disk(self, last_epoch: int) -> bool:
        """Whether the disk is a running node's copy, or did not run the node's `last_epoch`."""
        return self.original is not None or self.has_missed_epoch(last_epoch, last_epoch)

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

    async def _write_slot(self, checkpoint: Checkpoint, claimed_epoch: int) -> None:
        sequence = self._slot.sequence + 1 if self._slot else 0
        self._slot = CheckpointSlot(
            sequence, checkpoint, claimed_epoch, self._verified_processes, self.lost_batches
        )
        value = encode_value(self._slot)
        content = _HEADER.pack(xxh3_64_intdigest(value), len(value)) + value
        content += bytes(-len(content) % BLOCK_BYTES)
        await self._disk.run(functools.partial(self._write_file, SLOT_PATHS[sequence % 2], content))

    def _write_file(self, path: str, content: bytes) -> None:
        is_new = not self._disk.read_ranges(path, [(0, 1)])[0]
        try:
            self._disk.write(path, 0, [content])
        except OSError as error:
            if error.errno != errno.ENOSPC:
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
        if not (size := self._disk.list_files(".").get(path, 0)):
            return None
        self._disk.sync(path)  # the previous process may have died before its fsync
        [content] = self._disk.read_ranges(path, [(0, size)])
        return decode_slot(content)


def decode_slot(content: bytes) -> CheckpointSlot | None:
    """Return None if `content` is torn."""
    checksum, value_size = _HEADER.unpack_from(content.ljust(_HEADER.size))
    value = content[_HEADER.size : _HEADER.size + value_size]
    return decode_value(value, CheckpointSlot) if xxh3_64_intdigest(value) == checksum else None
