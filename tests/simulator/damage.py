"""The fault model for data loss: which damage a seed may do, and which refusals it excuses."""

from collections.abc import Collection

from forkline.errors import CorruptDataError
from forkline.metadata.model import Stream, decode_value
from forkline.replication.checkpoints import CHECKPOINTS_PREFIX, HISTORIES_PREFIX
from forkline.replication.disks.disk_history import Checkpoint, DiskHistory, hash_stream_id
from forkline.replication.witness.witness_store import WITNESS_FILE_NAME
from forkline.storage.archive_store import ArchiveStore
from forkline.storage.batch_sets import BatchSet, add_batch, subtract_batches
from forkline.storage.segment import TableEntry, scan_segment
from tests.simulator.cluster import Cluster, Machine
from tests.simulator.disk import File, Volume
from tests.simulator.old_disks import is_copy_of_running_node, reaches_checkpoint
from tests.simulator.reducers import decode_archive


class DamageBudget:
    """Allows any damage that a start can prove, and other damage to a minority only.

    Damage lasts until the replica itself reports that it is settled. An old process that keeps
    running beside its replacement is no damage.

    A seed that replaces the store counts all its damage, since a recovered store can have forgotten
    a repair. There, only the disk itself or a checkpoint of the restored store is proof.
    """

    def __init__(self, cluster: Cluster) -> None:
        self.allows_majority = False
        self.is_cumulative = False
        self.has_only_empty_disks = True  # every damage so far has left an empty disk
        self._cluster = cluster
        # By node name: the flipped files. Such a node stays damaged until it has replaced them.
        self._damaged_nodes: dict[str, list[tuple[str, File]]] = {}
        self._unprovable_names: set[str] = set()

    def try_damage(
        self, machine: Machine, flipped_path: str | None = None, *, is_provable: bool = False
    ) -> bool:
        """Count `machine` as damaged, unless that would exceed the fault model."""
        name = machine.node_name
        if self._cluster.nodes.get(name) is not machine:
            return False
        for repaired_name in list(filter(self._is_repaired, self._damaged_nodes)):
            del self._damaged_nodes[repaired_name]
            self._unprovable_names.discard(repaired_name)
        if len({*self._damaged_nodes, name}) > self._cluster.options.replication_factor // 2:
            if self._unprovable_names or not (is_provable and self.allows_majority):
                return False
            self._cluster.record_event("damaged_majority", machine.host)
        self._cluster.damaged_names.add(name)
        flipped_files = self._damaged_nodes.setdefault(name, [])
        if flipped_path:
            flipped_files.append((flipped_path, machine.file_system.files[flipped_path]))
        if not is_provable:
            self._unprovable_names.add(name)
        return True

    def list_damaged_names(self) -> list[str]:
        return list(self._damaged_nodes)

    def exceeds_minority(self) -> bool:
        return len(self._damaged_nodes) > self._cluster.options.replication_factor // 2

    def try_swap(self, machine: Machine, volume: Volume, *, is_reboot: bool) -> bool:
        """Like `try_damage`, for putting `volume` in the place of the machine's disk."""
        cluster, name = self._cluster, machine.node_name
        needs_memory = False
        if not self.is_cumulative:
            entry = cluster.metadata.entries.get(CHECKPOINTS_PREFIX + name)
            last = entry and decode_value(entry.value, Checkpoint)
            absent_disks = _read_history(cluster, name).list_absent_disks()
            is_provable = not any(_can_pass_for(cluster, volume, disk) for disk in absent_disks)
            if needs_memory := bool(last and _can_pass_for(cluster, volume, last)):
                memory = machine.kernel.read_memory(last.process.memory_name)
                is_provable &= not is_reboot and memory.has_owner(last.process.supervisor_id)
        elif not volume.files or is_copy_of_running_node(volume) or _has_old_table(machine, volume):
            is_provable = self.is_empty_disk_provable()
        else:
            is_provable = cluster.metadata.was_replaced and _has_lost_log(cluster, machine, volume)
        if is_allowed := self.try_damage(machine, is_provable=is_provable):
            self.has_only_empty_disks &= not volume.files
            machine.kernel.is_reboot_deferred |= needs_memory and is_provable
        return is_allowed

    def is_empty_disk_provable(self) -> bool:
        """A restored store that no node has refused yet needs the disks that prove it stale."""
        cluster, metadata = self._cluster, self._cluster.metadata
        if not self.is_cumulative:
            return True
        has_other_disk = len(cluster.nodes.keys() - self._damaged_nodes.keys()) > 1
        return has_other_disk and not (metadata.was_replaced and metadata.is_in_order())

    def may_hide_damage(self, machine: Machine) -> bool:
        """Whether a copy of the machine's disk could carry damage that this budget forgets."""
        return machine.may_be_corrupt or machine.node_name in self._unprovable_names

    def _list_streams(self, node_name: str) -> list[Stream]:
        runs = [checker.stored for checker in self._cluster.checker.runs.values()]
        streams = [s for run in runs if run and not run.is_deleted for s in run.streams]
        return [s for s in streams if node_name in s.replicas and not s.is_final]

    def _is_repaired(self, node_name: str) -> bool:
        machine = self._cluster.nodes.get(node_name)
        if self.is_cumulative or machine is None or not machine.has_recovered():
            return False
        if any(_has_lost_copy(self._cluster, node_name, s) for s in self._list_streams(node_name)):
            return False  # the replica has yet to hear of a stream that names an old epoch
        files = machine.file_system.files
        return all(files.get(path) is not file for path, file in self._damaged_nodes[node_name])


def _can_pass_for(cluster: Cluster, volume: Volume, checkpoint: Checkpoint) -> bool:
    """Whether `volume` is a block copy that reaches the checkpoint of a volume that has crashed."""
    return (
        not checkpoint.is_final
        and _get_label(cluster, checkpoint) != volume.label
        and checkpoint.process.directory_inode == volume.inode
        and reaches_checkpoint(volume, checkpoint)
    )


def _has_old_table(machine: Machine, volume: Volume) -> bool:
    """Whether `volume` is the machine's disk with another copy of the metadata."""
    other_table = {WITNESS_FILE_NAME: b""}
    return volume.files | other_table == machine.file_system.take_snapshot() | other_table


def has_lost_majority(cluster: Cluster, stream: Stream, lost_names: Collection[str]) -> bool:
    """Whether a majority is in `lost_names`, or on other volumes than last held the stream."""
    machines = {name: cluster.nodes.get(name) for name in stream.replicas}
    lost_count = sum(
        name in lost_names
        or machine is None
        or machine.may_be_corrupt
        or _has_lost_copy(cluster, name, stream)
        for name, machine in machines.items()
    )
    return lost_count >= stream.majority


def is_destroyed(cluster: Cluster, stream: Stream) -> bool:
    """Whether no replica is left, or they lack the archive and a batch of a final stream."""
    machines = [cluster.nodes[name] for name in stream.replicas if name in cluster.nodes]
    if not stream.is_final:
        return not machines
    if (machines or stream.stored_object) and cluster.bucket.find_intact_keys(stream):
        return False
    volumes = [machine.file_system.files for machine in machines]
    if any(
        _is_archive(files.get(ArchiveStore(None).get_path(stream.stream_id))) for files in volumes
    ):
        return False
    batches: BatchSet = {}
    for path, file in (item for files in volumes for item in files.items()):
        for entry in list_log_entries(path, file):
            if entry.stream_id == stream.stream_id:
                add_batch(batches, entry.origin, entry.sequence)
    return stream.manifest is None or bool(subtract_batches(stream.manifest, batches))


def list_log_entries(path: str, file: File) -> list[TableEntry]:
    if not path.endswith(".segment"):
        return []
    salt = bytes.fromhex(path.removesuffix(".segment").rpartition("-")[2])
    return scan_segment(salt, file.cached)[0]


def _has_lost_log(cluster: Cluster, machine: Machine, volume: Volume) -> bool:
    """Whether `volume` lacks only log files of the machine's disk, which the store lists."""
    files = machine.file_system.take_snapshot()
    entry = cluster.metadata.entries.get(CHECKPOINTS_PREFIX + machine.node_name)
    if entry is None or any(
        volume.files.get(path) != files[path] for path in files if not path.startswith("log/")
    ):
        return False
    checkpoint = decode_value(entry.value, Checkpoint)
    is_intact = reaches_checkpoint(machine.file_system.export_volume(), checkpoint)
    return is_intact and not reaches_checkpoint(volume, checkpoint)


def _is_archive(file: File | None) -> bool:
    try:
        return file is not None and decode_archive(file.cached) is not None
    except CorruptDataError:
        return False


def _has_lost_copy(cluster: Cluster, node_name: str, stream: Stream) -> bool:
    machine = cluster.nodes[node_name]
    history = _read_history(cluster, node_name)
    epoch = history.recovery_epochs.get(hash_stream_id(stream.stream_id), stream.epochs[node_name])
    return any(
        span.first_epoch <= epoch <= span.last_epoch
        and span.absent_disk is not None
        and _get_label(cluster, span.absent_disk) != machine.file_system.label
        for span in history.spans
    )


def _read_history(cluster: Cluster, node_name: str) -> DiskHistory:
    entry = cluster.metadata.entries.get(HISTORIES_PREFIX + node_name)
    return decode_value(entry.value, DiskHistory) if entry else DiskHistory()


def _get_label(cluster: Cluster, checkpoint: Checkpoint) -> str | None:
    return checkpoint.process and cluster.volume_labels[checkpoint.process.pid]
