"""Continuing the epoch of a replica process that dies during an outage of the metadata store.

An intact disk is not enough: a replica also promises, in memory alone, to obey the fences and the
peers' epochs that it has heard of. An ordinary start reads those from the store. So during an
outage, the replica keeps a copy of that state in its supervisor's memory, and erases the copy
before it changes the state. A successor that has the copy and every write of the disk is
indistinguishable from the old process after a pause. It sends the store nothing, and exits for an
ordinary start once the store answers. It leaves the copy, from which the next process resumes if
the store has failed again. journal/replica-resumption.md has the argument.
"""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from forkline.errors import CorruptDataError, UnavailableError
from forkline.metadata.model import Node, Run, decode_value, encode_value
from forkline.metadata.registry import CLUSTER_ID_KEY
from forkline.metadata.store import KeyValueStore
from forkline.replication.checkpoints import Checkpointer
from forkline.replication.disks.hosts import Host
from forkline.replication.disks.local_checkpoint import LocalCheckpoint
from forkline.replication.metadata_poller import MetadataPoller
from forkline.replication.replica import Replica
from forkline.replication.streams import StreamTable, StreamTableImage
from forkline.replication.witness.store_witness import Witness
from forkline.replication.witness.witness_store import WitnessHeader, WitnessStore
from forkline.rpc.node_context import NodeContext
from forkline.storage.archive_store import ArchiveStore
from forkline.storage.batch_store import BatchStore
from forkline.storage.sorted_table import SortedTable

SAVE_INTERVAL_SECONDS = 0.25
OUTAGE_POLL_COUNT = 3  # poll intervals without a successful poll, after which the state is saved
# More batches than a process adds, so that the peers' and reducers' cursors miss no change.
VERSIONS_PER_PROCESS = 2**28

logger = logging.getLogger(__name__)


class ReplicaImage(msgspec.Struct, frozen=True, kw_only=True):
    """The state of a replica process that is not on its disk. Only the same release reads it."""

    epoch: int
    directory_id: str
    witness_write_count: int
    peer_epochs: dict[str, int]
    streams: StreamTableImage
    batch_store_version: int
    nodes: list[Node]
    active_runs: list[Run]
    # `MetadataPoller.stored_poll_time` as a Unix time, because each event loop has its own clock.
    poll_unix_time: float
    has_store_answered: bool = False  # its process has ended for that reason


class ImageSaver:
    """Keeps a `ReplicaImage` in the supervisor's memory while the metadata store is down.

    Invariant: an image in `host.image_memory` has every fence and epoch that the replica has.
    """

    def __init__(
        self, replica: Replica, witness: Witness, poller: MetadataPoller, host: Host
    ) -> None:
        self._replica = replica
        self._witness = witness
        self._poller = poller
        self._memory = host.image_memory
        self._saved_write_count: int | None = None  # None: the memory is empty
        replica.epochs.change_listeners.append(self._erase_image)
        replica.streams.change_listeners.append(self._erase_image)

    async def run(self, get_poll_interval: Callable[[], float]) -> NoReturn:
        witness, loop = self._witness, asyncio.get_running_loop()
        write_count = witness.copies.header.write_count
        while True:
            is_outage = (
                loop.time() > self._poller.polled_at + OUTAGE_POLL_COUNT * get_poll_interval()
            )
            if not (is_outage and witness.has_all_runs and witness.may_vote) or witness.refusal:
                self._erase_image()
            # While the count rises, the store answers and the poll is only slow.
            elif self._saved_write_count != witness.copies.header.write_count == write_count:
                self._save_image()
            write_count = witness.copies.header.write_count
            await asyncio.sleep(SAVE_INTERVAL_SECONDS)

    def _save_image(self) -> None:
        replica, nodes = self._replica, self._replica.context.directory.nodes
        self._saved_write_count = self._witness.copies.header.write_count
        poll_age_seconds = asyncio.get_running_loop().time() - self._poller.stored_poll_time
        image = ReplicaImage(
            epoch=replica.epoch,
            directory_id=nodes[replica.name].directory_id,
            witness_write_count=self._saved_write_count,
            peer_epochs=dict(replica.epochs),
            streams=replica.streams.export_image(),
            batch_store_version=replica.store.version,
            nodes=list(nodes.values()),
            active_runs=list(self._poller.active_runs.values()),
            poll_unix_time=replica.context.get_unix_time() - poll_age_seconds,
        )
        self._memory.write_value(encode_value(image))
        logger.info("the metadata store does not answer; a successor can resume this epoch")

    def _erase_image(self) -> None:
        if self._saved_write_count is not None:
            self._memory.write_value(b"")
            self._saved_write_count = None


def read_image(host: Host) -> ReplicaImage | None:
    try:
        return decode_value(host.image_memory.read_value(), ReplicaImage)
    except CorruptDataError:  # the memory is empty, or its writer was killed
        return None


def note_store_answer(host: Host) -> None:
    """Keep the image of a process that has stopped serving, for a start that finds no store."""
    if image := read_image(host):
        host.image_memory.write_value(encode_value(replace(image, has_store_answered=True)))


async def has_outage_ended(context: NodeContext, image: ReplicaImage) -> bool:
    """Whether the store has answered the image's process, and answers this one too."""
    if image.has_store_answered:
        with suppress(UnavailableError):
            await probe_store(context.registry.store)
            return True
    return False


async def probe_store(store: KeyValueStore) -> None:
    """Raise `UnavailableError` unless `store` answers."""
    await store.get(CLUSTER_ID_KEY)


async def resume_epoch(
    context: NodeContext,
    host: Host,
    image: ReplicaImage,
    store: BatchStore,
    archives: ArchiveStore,
    witness_table: SortedTable,
    local_checkpoint: LocalCheckpoint,
) -> tuple[Replica, Checkpointer, Witness] | None:
    """Return None, and change nothing, unless the disk has every write of the image's process."""
    checkpoint = local_checkpoint.get_checkpoint()
    if not (
        checkpoint
        and checkpoint.process
        and (checkpoint.epoch, checkpoint.directory_id) == (image.epoch, image.directory_id)
        and checkpoint.process.directory_inode == host.identify_process().directory_inode
        and image.peer_epochs[context.settings.name] == image.epoch
        and local_checkpoint.is_continuous
        and local_checkpoint.witness_write_count == image.witness_write_count
        and local_checkpoint.is_log_intact(store.log.replayed_segments)
        and not store.log.has_stopped_for_damage
    ):
        return None
    header = WitnessHeader(cluster_id=context.cluster_id, generation=context.registry.generation)
    copies = WitnessStore(archives.disk, witness_table, header)
    await copies.load()
    if (copies.header.write_count, copies.header.generation) != (
        image.witness_write_count,
        header.generation,
    ):
        return None
    copies.write_listeners.append(local_checkpoint.record_witness_write)
    witness = Witness(context, copies, archives)
    witness.is_continuous = witness.has_all_runs = True

    last_number = max([checkpoint.last_segment_number or 0, *store.log.positions])
    absent_numbers = (
        p.number for d in image.streams.history.list_absent_disks() for p in d.positions
    )
    store.log.begin_epoch(host.commit_memory, [last_number, *absent_numbers])
    store.version += image.batch_store_version + VERSIONS_PER_PROCESS
    checkpoint = replace(
        checkpoint,
        positions=list(store.log.positions.values()),
        last_segment_number=last_number,
        is_final=False,
    )
    await local_checkpoint.begin_epoch(checkpoint, host.commit_memory, image.witness_write_count)
    streams = StreamTable(context.settings.name, image.epoch, image.streams.history, store)
    streams.import_image(image.streams)
    replica = Replica(context, image.epoch, streams, store, archives)
    replica.epochs.observe(image.peer_epochs)
    context.directory.remember_nodes(image.nodes)
    logger.warning("resumed epoch %d until the metadata store answers", image.epoch)
    return replica, Checkpointer(context, store.log, streams, checkpoint, local_checkpoint), witness
