"""Everything that a replica process does, on whatever disk and network it is given."""

import asyncio
import dataclasses
import logging

from msgspec.structs import replace

from forkline.archives.archive_manager import ArchiveManager
from forkline.archives.summary_keeper import SummaryKeeper
from forkline.archives.tier.archive_tier import ArchiveTier
from forkline.archives.tier.location_check import CheckLocation, check_location_without_store
from forkline.archives.tier.object_store import ObjectStore
from forkline.errors import SupersededError, UnavailableError
from forkline.metadata.model import Node, NodeRestartError
from forkline.metadata.unavailable_store import UnavailableStore
from forkline.reconciliation.reconciler import Reconciler
from forkline.replication.change_feed import ChangeFeed
from forkline.replication.checkpoints import Checkpointer
from forkline.replication.disks.hosts import Host
from forkline.replication.disks.local_checkpoint import LocalCheckpoint
from forkline.replication.recovery.cluster_restore import detect_cluster_restore
from forkline.replication.recovery.later_files import set_aside_later_files
from forkline.replication.recovery.restart_turns import RestartTurns
from forkline.replication.recovery.resumption import (
    ImageSaver,
    ReplicaImage,
    has_outage_ended,
    note_store_answer,
    read_image,
    resume_epoch,
)
from forkline.replication.recovery.startup import (
    begin_epoch,
    load_storage,
    mark_superseded,
    wait_while_removed,
)
from forkline.replication.reducers import Reducers
from forkline.replication.replica import Replica
from forkline.replication.witness.handoff import Handoffs
from forkline.replication.witness.metadata_recovery import Serve, open_witness
from forkline.replication.witness.run_recall import RunRecall
from forkline.replication.witness.store_witness import Witness
from forkline.replication.witness.witness_messages import StaleMetadataError
from forkline.replication.witness_service import WitnessService
from forkline.rpc.node_context import NodeContext
from forkline.rpc.node_updates import NodeUpdateService
from forkline.service.background.balancer import Balancer
from forkline.service.background.maintenance import Maintenance
from forkline.service.background.node_replacer import NodeReplacer
from forkline.service.background.retention import Retention
from forkline.service.background.run_monitor import RunMonitor
from forkline.service.lifecycle import Lifecycle
from forkline.service.scaling.load_meter import LoadMeter
from forkline.service.scaling.placer import Placer
from forkline.service.scaling.run_size import RunSizeService
from forkline.storage.log import Log
from forkline.storage.sorted_table import SortedTable
from forkline.utils.concurrency import (
    Jobs,
    limit_duration,
    retry_until_available,
    wait_unless_stopped,
)

SHUTDOWN_TIMEOUT_SECONDS = 5.0

logger = logging.getLogger(__name__)


async def run_replica_node(
    context: NodeContext,
    host: Host,
    node: Node,
    log: Log,
    witness_table: SortedTable,
    reducers: Reducers,
    object_store: ObjectStore | None,
    serve: Serve,
    stop: asyncio.Event,
) -> None:
    """Recover, then answer peers inside `serve` until `stop` is set.

    A process that has resumed its predecessor's epoch returns earlier, and must be restarted.
    Any exception means that the process must exit: its memory may no longer match its disk.

    Raises:
        SupersededError: another process has the node's name. This one must not be restarted.
    """
    if host.commit_memory.has_served():
        # The options were for the operator's start, which has ended. They must not begin a later
        # recovery, or give up its disks.
        settings = replace(context.settings, recover_metadata=False, allow_missing_nodes=False)
        context = dataclasses.replace(context, settings=settings)
    image = read_image(host)
    directory_id, store, archives = await load_storage(context, log)
    node = replace(node, directory_id=directory_id)
    local_checkpoint = LocalCheckpoint(log.disk)
    await local_checkpoint.load(host)
    if image:
        resumed = None
        if not await has_outage_ended(context, image):
            resumed = await resume_epoch(
                context, host, image, store, archives, witness_table, local_checkpoint
            )
        host.image_memory.write_value(b"")
        if resumed:
            await _run_epoch(*resumed, host, reducers, object_store, serve, stop, image)
            return
    if local_checkpoint.is_behind_memory:
        await wait_unless_stopped(detect_cluster_restore(context, local_checkpoint), stop)
        if stop.is_set():
            return
    opening = open_witness(
        context,
        node,
        witness_table,
        store,
        archives,
        local_checkpoint,
        serve,
        host.identify_process(),
    )
    if (witness := await wait_unless_stopped(opening, stop)) is None:
        return
    await wait_unless_stopped(wait_while_removed(context, host), stop)
    if stop.is_set():
        return
    await retry_until_available(
        lambda: set_aside_later_files(context, log, archives, witness, local_checkpoint)
    )
    replica, checkpointer = await begin_epoch(
        context, host, node, store, archives, witness, local_checkpoint
    )
    await _run_epoch(
        replica, checkpointer, witness, host, reducers, object_store, serve, stop, None
    )


async def _run_epoch(
    replica: Replica,
    checkpointer: Checkpointer,
    witness: Witness,
    host: Host,
    reducers: Reducers,
    object_store: ObjectStore | None,
    serve: Serve,
    stop: asyncio.Event,
    image: ReplicaImage | None,
) -> None:
    """Serve until `stop` is set or, after a resumption from `image`, until the store answers."""
    log, registry = replica.store.log, replica.context.registry
    metadata_store = registry.store
    if image:
        registry.store = UnavailableStore()
    turns = RestartTurns(replica.context, is_resumed=image is not None)
    try:
        async with asyncio.TaskGroup() as group:
            writer = group.create_task(log.run_writer())
            workers = [
                group.create_task(checkpointer.run()),
                group.create_task(checkpointer.record_attribute_changes(host)),
                group.create_task(
                    _serve_and_maintain(
                        replica, host, witness, reducers, object_store, serve, image, turns
                    )
                ),
            ]
            if image:
                await wait_unless_stopped(turns.wait_for_turn(metadata_store), stop)
                logger.info("the resumed epoch ends; the next process begins a new one")
            else:
                await stop.wait()
            for worker in workers:
                worker.cancel()
            await asyncio.wait(workers)
            if stop.is_set():
                host.image_memory.write_value(b"")
                await _end_epoch(log, checkpointer)
            else:
                note_store_answer(host)
            writer.cancel()
    except ExceptionGroup as errors:
        if errors.subgroup(NodeRestartError):
            host.image_memory.write_value(b"")
        try:
            replica.require_current_epoch()
        except SupersededError:
            await mark_superseded(log.disk)
            raise
        raise


async def _end_epoch(log: Log, checkpointer: Checkpointer) -> None:
    try:
        async with limit_duration(SHUTDOWN_TIMEOUT_SECONDS, "writing the final checkpoint"):
            await log.close()
            await checkpointer.write_checkpoint(is_final=True)
    except UnavailableError as error:
        logger.warning("the next start will recover from peers: %s", error)


async def _load_first_metadata(reconciler: Reconciler) -> None:
    """Load the metadata, and restart the node if the store has become stale meanwhile.

    Only the first steps of a start can report a stale store or begin its recovery.
    """
    try:
        await reconciler.load_metadata()
    except StaleMetadataError as error:
        raise NodeRestartError(f"the metadata store changed during the start: {error}") from None


async def _serve_and_maintain(
    replica: Replica,
    host: Host,
    witness: Witness,
    reducers: Reducers,
    object_store: ObjectStore | None,
    serve: Serve,
    image: ReplicaImage | None,
    turns: RestartTurns,
) -> None:
    lifecycle = Lifecycle(replica.context, reducers)
    async with asyncio.TaskGroup() as group:
        archiver = ArchiveManager(replica, lifecycle.quorums, lifecycle.runs, reducers)
        if object_store:
            archiver.tier = ArchiveTier(
                replica,
                host.identify_process(),
                object_store,
                witness,
                lifecycle.runs,
                archiver.verifier,
                archiver.producer,
                archiver.transfer,
                Jobs(group),
            )
        reconciler = Reconciler(replica, archiver, witness, lifecycle.runs, group)
        retention = Retention(lifecycle, replica, witness, archiver.tier)
        if image:
            reconciler.resume_metadata(image.active_runs, image.poll_unix_time)
        else:
            await retry_until_available(lambda: _load_first_metadata(reconciler))
            host.commit_memory.set_served()
        homes = lifecycle.runs.homes
        handoffs = Handoffs(homes, replica, witness, Jobs(group))
        summaries = SummaryKeeper(replica, archiver.tier)
        reconciler.poller.listeners.append(summaries.track_run)
        services = (
            turns,
            summaries,
            ChangeFeed(replica, reconciler.poller),
            WitnessService(replica, witness, reconciler.poller),
            RunRecall(replica.context, witness, homes, lifecycle.quorums),
            Placer(replica.context, homes),
        )
        meters = (
            LoadMeter(replica, reconciler.poller, host),
            RunSizeService(replica, reconciler.poller),
        )
        monitor = RunMonitor(lifecycle, replica, reconciler.poller, Jobs(group))
        updates = NodeUpdateService(
            replica.context.directory, replica.context.transport, replica.name, replica.epoch
        )
        replacer = NodeReplacer(replica.context, witness)
        parts = (replica, reconciler, retention, replacer, handoffs, updates, *meters, *services)
        handlers = dict(item for part in parts for item in part.get_handlers().items())
        if archiver.tier:
            handlers.update(archiver.tier.get_handlers())
            group.create_task(archiver.tier.run())
        else:
            handlers[CheckLocation] = check_location_without_store
        async with serve(handlers):
            group.create_task(updates.announce_start())
            saver = ImageSaver(replica, witness, reconciler.poller, host)
            group.create_task(saver.run(reconciler.compute_poll_interval))
            group.create_task(witness.run())
            group.create_task(handoffs.run())
            group.create_task(retention.run())
            group.create_task(summaries.run())
            group.create_task(replacer.run())
            group.create_task(monitor.run())
            group.create_task(Balancer(lifecycle, Jobs(group)).run())
            group.create_task(Maintenance(lifecycle, replica, reconciler.poller, Jobs(group)).run())
            await reconciler.run()
