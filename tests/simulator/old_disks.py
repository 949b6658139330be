"""Which disks are intact, and which are old although no start could tell."""

from collections import defaultdict
from collections.abc import Mapping
from typing import TYPE_CHECKING, NamedTuple

import msgspec

from forkline.metadata.model import Node, NotificationCursor, Run, decode_value
from forkline.metadata.registry import (
    CURSORS_PREFIX,
    GENERATION_KEY,
    NODES_PREFIX,
    decode_generation,
)
from forkline.metadata.store import Entry
from forkline.replication.checkpoints import CHECKPOINTS_PREFIX
from forkline.replication.disks import local_checkpoint
from forkline.replication.disks.disk_history import Checkpoint
from forkline.replication.witness.witness_store import (
    COPIES_PREFIX,
    HEADER_KEY,
    NODES_KEY,
    WITNESS_FILE_NAME,
    RunCopy,
    WitnessHeader,
)
from forkline.storage.identity import IDENTITY_PATH, Identity
from forkline.storage.log import Segment
from forkline.storage.segment import scan_segment
from tests.simulator.checker import require
from tests.simulator.disk import Volume
from tests.simulator.metadata import Writes

if TYPE_CHECKING:
    from tests.simulator.cluster import Cluster, Machine


class _DiskAtStart(NamedTuple):
    node_name: str
    volume: Volume


class OldDiskOracle:
    """Judges by the disks and the store alone, never by what a replica has concluded from them.

    A node has *forked* once another volume than that of its last epoch has begun an epoch or taken
    part in a recovery, and neither that volume, the store nor enough other disks showed it.
    Only then may a run lack records after a minority of its nodes was given up, with `lost_disks`.
    """

    def __init__(self, cluster: "Cluster") -> None:
        self.witness_writes: defaultdict[str, list[Writes]] = defaultdict(list)  # by node name
        self._cluster = cluster
        self._epoch_labels: dict[str, str] = {}  # by node name: the volume of its last epoch
        self._starts: dict[str, _DiskAtStart] = {}  # by volume label

    def observe_start(self, machine: "Machine") -> None:
        volume = machine.file_system.export_volume()
        start = _DiskAtStart(machine.node_name, volume)
        self._starts[volume.label] = start
        labels = [label for label, s in self._starts.items() if s.node_name == start.node_name]
        is_intact = len(labels) == 1 and not (
            machine.may_be_corrupt or machine.file_system.displaced_contents
        )
        if is_intact and not _is_complete(_read_header(volume.files)):
            values = (writes[HEADER_KEY] for writes in self.witness_writes[start.node_name])
            was_complete = any(_is_complete(_decode_header(value)) for value in values)
            require(not was_complete, f"the intact disk of {machine.host} counts as incomplete")

    def observe_writes(self, writes: Writes, replaced: Mapping[str, Entry]) -> None:
        cluster = self._cluster
        for name in [key.removeprefix(NODES_PREFIX) for key in writes if NODES_PREFIX in key]:
            if value := writes.get(CHECKPOINTS_PREFIX + name):  # an epoch begins
                label = cluster.volume_labels[decode_value(value, Checkpoint).process.pid]
                earlier = {k: v for k, v in cluster.metadata.entries.items() if k not in writes}
                self._classify_volume(label, {**earlier, **replaced})
                self._epoch_labels[name] = label
        if GENERATION_KEY in writes and cluster.metadata.is_in_order():  # a recovery ends
            for machine in cluster.machines:
                if machine.file_system.label in self._starts:
                    self._classify_volume(machine.file_system.label, cluster.metadata.entries)

    def _classify_volume(self, label: str, entries: Mapping[str, Entry]) -> None:
        start = self._starts[label]
        if self._epoch_labels.get(start.node_name, label) != label and not self._has_evidence(
            start, entries
        ):
            self._cluster.checker.handle_fork(start.node_name)

    def _has_evidence(self, start: _DiskAtStart, entries: Mapping[str, Entry]) -> bool:
        name, volume = start
        header, slot = _read_header(volume.files), _read_slot(volume)
        if not _is_complete(header):
            return True
        if slot is None:
            return False
        if is_copy_of_running_node(volume):
            return True
        node, checkpoint, cursor = (
            (entry := entries.get(prefix + name)) and decode_value(entry.value, value_type)
            for prefix, value_type in (
                (NODES_PREFIX, Node),
                (CHECKPOINTS_PREFIX, Checkpoint),
                (CURSORS_PREFIX, NotificationCursor),
            )
        )
        generation = decode_generation(entries.get(GENERATION_KEY))
        if header.generation == generation and (
            (checkpoint and not reaches_checkpoint(volume, checkpoint))
            or (cursor and 0 < header.notified_revision < cursor.revision)
        ):
            return True
        if node and node.epoch > slot.claimed_epoch:
            return True
        unaware_count = sum(
            read_witnessed_epoch(machine, name) <= slot.claimed_epoch
            for machine in self._cluster.nodes.values()
            if machine.node_name != name
        )
        return unaware_count < self._cluster.options.replication_factor // 2


def list_unfilled_names(cluster: "Cluster") -> list[str]:
    """Return the nodes whose disks lack a whole copy of the metadata. They count as missing."""
    return [
        name
        for name, machine in cluster.nodes.items()
        if not _is_complete(_read_header(machine.file_system.take_snapshot()))
    ]


def _read_header(files: Mapping[str, bytes]) -> WitnessHeader | None:
    content = files.get(WITNESS_FILE_NAME)
    return _decode_header(msgspec.msgpack.decode(content)[HEADER_KEY]) if content else None


def is_copy_of_running_node(volume: Volume) -> bool:
    """Whether `volume` is a copy of the files of a node that had not stopped cleanly."""
    slot = _read_slot(volume)
    if slot is None or slot.checkpoint.is_final:
        return False
    return slot.checkpoint.process.directory_inode != volume.inode


def reaches_checkpoint(volume: Volume, checkpoint: Checkpoint) -> bool:
    identity = volume.files.get(IDENTITY_PATH)
    if not identity or msgspec.json.decode(identity, type=Identity).directory_id != (
        checkpoint.directory_id
    ):
        return False
    for position in checkpoint.positions:
        content = volume.files.get(Segment(position.number, position.salt).get_path(), b"")
        if sum(map(len, scan_segment(position.salt, content))) < position.entry_count:
            return False
    return True


def _decode_header(value: bytes) -> WitnessHeader:
    return msgspec.msgpack.decode(value, type=WitnessHeader)


def _is_complete(header: WitnessHeader | None) -> bool:
    return header is not None and header.is_complete


def _read_table(machine: "Machine") -> dict[str, bytes]:
    content = machine.file_system.take_snapshot().get(WITNESS_FILE_NAME)
    return msgspec.msgpack.decode(content) if content else {}


def read_witnessed_epoch(machine: "Machine", node_name: str) -> int:
    value = _read_table(machine).get(NODES_KEY)
    nodes = msgspec.msgpack.decode(value, type=dict[str, Node]) if value else {}
    return nodes[node_name].epoch if node_name in nodes else 0


def read_witnessed_run(machine: "Machine", run_id: str) -> Run | None:
    value = _read_table(machine).get(COPIES_PREFIX + run_id)
    return msgspec.msgpack.decode(value, type=RunCopy).run if value else None


def _read_slot(volume: Volume) -> local_checkpoint.CheckpointSlot | None:
    slots = (
        local_checkpoint.decode_slot(volume.files.get(p, b"")) for p in local_checkpoint.SLOT_PATHS
    )
    return max(filter(None, slots), key=lambda slot: slot.sequence, default=None)
