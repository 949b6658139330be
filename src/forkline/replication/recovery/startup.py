"""A replica's start: take the node's name under a new epoch, and classify the disk."""

import asyncio
import contextlib
import functools
import logging

from msgspec.structs import replace

from forkline.errors import SupersededError, UnavailableError
from forkline.metadata.model import Node, NodeRestartError
from forkline.metadata.registry import MEMBERSHIP_KEY, set_membership_version
from forkline.replication.checkpoints import (
    CHECKPOINTS_PREFIX,
    HISTORIES_PREFIX,
    Checkpointer,
    encode_writes,
    read_checkpoint,
    read_history,
)
from forkline.replication.disks.disk_history import (
    Checkpoint,
    DiskHistory,
    Trust,
    advance_history,
    derive_history,
)
from forkline.replication.disks.hosts import Host, ProcessIdentity, find_final_memory
from forkline.replication.disks.local_checkpoint import LocalCheckpoint
from forkline.replication.recovery.holder_probe import is_answering, is_polling_store
from forkline.replication.recovery.unreadable_files import (
    list_unreadable_files,
    set_aside_unreadable_files,
)
from forkline.replication.replica import Replica
from forkline.replication.streams import StreamTable
from forkline.replication.witness.store_witness import Witness
from forkline.rpc.node_context import NodeContext
from forkline.storage.archive_store import ArchiveStore
from forkline.storage.batch_store import BatchStore
from forkline.storage.disk import Disk
from forkline.storage.identity import (
    IDENTITY_PATH,
    MAX_IDENTITY_SIZE,
    SUPERSEDED_MARKER_PATH,
    claim_directory,
    repair_identity,
)
from forkline.storage.log import Log
from forkline.storage.positions import find_lost_entries
from forkline.storage.segment import TableEntry
from forkline.utils.concurrency import retry_until_available

REMOVAL_POLL_SECONDS = 1.0
MAX_CLAIM_COUNT = 8  # of `Node.claim_ids`
REMOVAL_MESSAGE = "the node was removed; stop it, or restart it to rejoin"
# A node that has never started, or has run only 0.1.0, has cast no vote that its disk could lack.
FIRST_WITNESS_PROTOCOL_VERSION = 2
UNKNOWN_DIRECTORY_ID = "unknown"  # matches only a disk that is declared current

logger = logging.getLogger(__name__)


async def load_storage(context: NodeContext, log: Log) -> tuple[str, BatchStore, ArchiveStore]:
    """Return the data directory's ID and its content."""
    disk, name = log.disk, context.settings.name

    def claim_and_read_identity() -> tuple[str, bytes] | list[str]:
        """Return the directory's ID and the identity file, or the paths of unreadable files."""
        if unreadable_paths := list_unreadable_files(disk):
            return unreadable_paths
        directory_id = claim_directory(disk, context.cluster_id, name, context.rng)
        return directory_id, disk.read_ranges(IDENTITY_PATH, [(0, MAX_IDENTITY_SIZE)])[0]

    async def scrub_identity() -> None:
        if await disk.run(functools.partial(repair_identity, disk, identity)):
            log.report_damaged_file(IDENTITY_PATH)  # the next epoch records the file's inode

    while isinstance(outcome := await disk.run(claim_and_read_identity), list):
        await set_aside_unreadable_files(context, disk, outcome)
    directory_id, identity = outcome
    log.scrub_listeners.append(scrub_identity)
    store, archives = BatchStore(log), ArchiveStore(disk)
    await store.load()
    await archives.load()
    return directory_id, store, archives


async def begin_epoch(
    context: NodeContext,
    host: Host,
    node: Node,
    store: BatchStore,
    archives: ArchiveStore,
    witness: Witness,
    local_checkpoint: LocalCheckpoint,
) -> tuple[Replica, Checkpointer]:
    """Register `node` under a new epoch, waiting for as long as the store is unavailable.

    Raises:
        SupersededError: another process has the node's name, and this one must leave it there.
        NodeRestartError: the store's generation has changed, so no commit can succeed.
    """
    start = _Start(context, host, node, store.log, witness, local_checkpoint)
    while (committed := await retry_until_available(start.try_commit)) is None:
        pass
    checkpoint, history = committed
    host.commit_memory.set_caught_up(False)
    host.commit_memory.set_epoch(checkpoint.epoch)
    store.log.begin_epoch(
        host.commit_memory,
        [p.number for disk in history.list_absent_disks() for p in disk.positions],
    )
    local_checkpoint.lost_batches = history.lost_batches
    host.commit_memory.set_admitted(witness.is_continuous or witness.is_admitted)
    witness.admission_listeners.append(functools.partial(host.commit_memory.set_admitted, True))
    write_count = witness.copies.header.write_count
    await local_checkpoint.begin_epoch(checkpoint, host.commit_memory, write_count)
    host.publish_memory()
    await witness.adopt_epoch(checkpoint.epoch, node)
    streams = StreamTable(node.name, checkpoint.epoch, history, store)
    checkpointer = Checkpointer(context, store.log, streams, checkpoint, local_checkpoint)
    return Replica(context, checkpoint.epoch, streams, store, archives), checkpointer


async def wait_while_removed(context: NodeContext, host: Host) -> None:
    """Wait for a stop if an operator has removed the node since its supervisor started.

    A new epoch rejoins the cluster, which only a start by the operator may cause.
    """

    async def is_removed() -> bool:
        read_node = functools.partial(context.registry.read_node, context.settings.name)
        return _was_removed_while_running((await retry_until_available(read_node))[0], host)

    if host.commit_memory.get_epoch() and await is_removed():
        logger.warning("%s", REMOVAL_MESSAGE)
        while await is_removed():  # the store may be a restored one
            await asyncio.sleep(REMOVAL_POLL_SECONDS)


def _was_removed_while_running(node: Node | None, host: Host) -> bool:
    if node is None or node.membership != "removed" or node.is_replaced:
        return False
    # A recovery of the store also marks nodes as removed, but without a `removal_id`.
    return bool(node.removal_id) and 0 < node.epoch == host.commit_memory.get_epoch()


async def mark_superseded(disk: Disk) -> None:
    """Keep a restart on this directory from taking the node's name back."""

    def write_marker() -> None:
        disk.write(SUPERSEDED_MARKER_PATH, 0, [])
        disk.sync(".")

    with contextlib.suppress(OSError):  # the restart also asks whether the successor runs
        await disk.run(write_marker)


class _Start:
    """One attempt to begin an epoch.

    The disk is classified against the checkpoint that this attempt has read, and the commit fails
    if that checkpoint has changed since.
    """

    def __init__(
        self,
        context: NodeContext,
        host: Host,
        node: Node,
        log: Log,
        witness: Witness,
        local_checkpoint: LocalCheckpoint,
    ) -> None:
        self._witness = witness
        self._local_checkpoint = local_checkpoint
        self._last_epoch = 0  # of the node, in the store
        self._context = context
        self._host = host
        self._node = node
        self._log = log
        self._process = host.identify_process()
        self._silent_process: ProcessIdentity | None = None  # a retry does not wait for it again

    async def try_commit(self) -> tuple[Checkpoint, DiskHistory] | None:
        """Store the next epoch. Returns None if the store has changed meanwhile."""
        registry, name = self._context.registry, self._node.name
        await self._require_same_generation()
        previous, node_revision = await registry.read_node(name)
        if _was_removed_while_running(previous, self._host):
            raise UnavailableError(REMOVAL_MESSAGE)
        previous = previous or Node(name=name, url="")
        self._last_epoch = previous.epoch
        stored, checkpoint_revision = await read_checkpoint(registry, name)
        history, last, history_revision = await self._load_history(previous, stored)
        if last.process and last.process.supervisor_id != self._process.supervisor_id:
            await self._require_free_name(previous, last, history)
        last = self._apply_memory(last)
        witness = self._witness
        witness.is_admitted = previous.protocol_version < FIRST_WITNESS_PROTOCOL_VERSION
        witness.is_continuous = self._local_checkpoint.is_continuous
        epoch = max(last.epoch, registry.generation.forgotten_epoch) + 1
        history = advance_history(history, last, epoch, self._classify_disk)
        trust, _ = self._classify_disk(last)
        # The verdict on an epoch that the disk has not claimed can hide that on an earlier one.
        is_old = trust == Trust.DAMAGED or self._local_checkpoint.is_old_disk(last.epoch)
        self._local_checkpoint.record_verdict(is_damaged=is_old)
        claim_ids = {e: v for e, v in previous.claim_ids.items() if e > epoch - MAX_CLAIM_COUNT}
        if not is_old:
            if claim_id := await self._local_checkpoint.claim_epoch(epoch, self._context.rng):
                claim_ids[epoch] = claim_id
        elif last.epoch >= self._witness.get_stored_epoch():  # else the store is the old one
            await self._witness.mark_incomplete()  # first, since the new epoch hides the evidence
        lost_vote_epoch = self._find_lost_vote_epoch(previous, stored, history)
        if not lost_vote_epoch:
            await witness.store_voted_epoch(epoch)
        if witness.is_admitted and previous.epoch:
            await self._invalidate_peer_cursors()
        checkpoint = Checkpoint(
            epoch=epoch,
            directory_id=self._node.directory_id,
            generation_id=registry.generation.generation_id,
            process=self._process,
            positions=list(self._log.positions.values()),
            last_segment_number=max(self._log.positions, default=0),
        )
        has_joined = not previous.epoch or previous.membership == "removed" or previous.is_replaced
        node = replace(
            self._node,
            epoch=checkpoint.epoch,
            claim_ids=claim_ids,
            member_since=self._context.get_unix_time() if has_joined else previous.member_since,
            damaged_before_epoch=_find_first_continuous_epoch(history),
            lost_vote_epoch=lost_vote_epoch,
            membership="member" if has_joined else previous.membership,
        )
        node = set_membership_version(node, previous)
        conditions = {
            CHECKPOINTS_PREFIX + name: checkpoint_revision,
            HISTORIES_PREFIX + name: history_revision,  # the store can be replaced between reads
        }
        if not node_revision:  # see `Registry.exclude_registration`
            _, conditions[MEMBERSHIP_KEY] = await registry.read_cluster_requests()
        writes = encode_writes(name, checkpoint, history)
        if not await registry.commit_node(node, node_revision, conditions, writes):
            return None
        self._log_verdict(epoch, last, trust)
        return checkpoint, history

    def _find_lost_vote_epoch(
        self, previous: Node, stored: Checkpoint | None, history: DiskHistory
    ) -> int:
        """Return `Node.lost_vote_epoch`. A disk that was never admitted has cast no vote."""
        epoch, header = previous.lost_vote_epoch or previous.epoch, self._witness.copies.header
        if (
            header.is_complete
            or self._witness.is_admitted
            or self._context.registry.generation.has_omitted_disk(previous.name, epoch)
        ):
            return 0
        local = self._local_checkpoint
        # The disk of a clean stop has a current table, whatever its log lacks.
        is_last_disk = (
            stored is not None
            and (stored.epoch, stored.is_final) == (epoch, True)
            and local.has_stopped_cleanly(stored)
            and not local.is_old_disk(epoch)
        )
        has_run_epoch = is_last_disk or history.get_trust(epoch) > Trust.DAMAGED
        return 0 if has_run_epoch and header.voted_epoch >= epoch else epoch

    def _apply_memory(self, last: Checkpoint) -> Checkpoint:
        """Return the node's `last` checkpoint with what the machine remembers of later writes."""
        local = self._local_checkpoint
        if last.process and (memory := find_final_memory(self._host, last.process)):
            last = last.finalize(memory)
        if local.has_stopped_cleanly(last):  # the store may have been down at that stop
            last = replace(last, is_final=True)
        if local.has_unmarked_restore and last.process and not last.is_final:
            return replace(last, directory_id=UNKNOWN_DIRECTORY_ID)  # the store keeps the verdict
        if local.is_behind_memory and not local.has_missed_epoch(last.epoch, last.epoch):
            return replace(last, directory_id=UNKNOWN_DIRECTORY_ID)  # the store lacks that epoch
        return last

    async def _invalidate_peer_cursors(self) -> None:
        """Make the nodes that were upgraded before this one compare all runs with their disks.

        This node ran 0.1.0, whose commits leave no notifications, so they may have missed changes.
        """
        registry = self._context.registry
        for node in await registry.list_nodes():
            if node.protocol_version >= FIRST_WITNESS_PROTOCOL_VERSION:
                await registry.invalidate_notification_cursor(node.name)

    async def _require_same_generation(self) -> None:
        if await self._context.registry.has_generation_changed():
            raise NodeRestartError("the metadata store changed during the start")

    async def _load_history(
        self, previous: Node, stored: Checkpoint | None
    ) -> tuple[DiskHistory, Checkpoint, int]:
        """Return the history and last checkpoint that the store and disk prove, and a revision."""
        registry = self._context.registry
        history, revision = await read_history(registry, previous.name)
        if stored and (stored.epoch, stored.directory_id) != (
            previous.epoch,
            previous.directory_id,
        ):
            stored = None
        stored = stored and self._local_checkpoint.drop_verified_positions(stored)
        if stored and stored.generation_id == registry.generation.generation_id:
            last = stored
        else:
            derived_history, last = derive_history(previous)
            history = replace(derived_history, lost_batches=history.lost_batches)
            last = replace(last, process=self._local_checkpoint.original)
            # A disk of 0.2.0 cannot tell which segments it has freed since a restored checkpoint.
            # A disk that did not run the epoch can reach it, and yet lack all that followed.
            has_run_epoch = not self._local_checkpoint.has_missed_epoch(last.epoch, last.epoch)
            if stored and stored.last_segment_number is not None and has_run_epoch:
                last = replace(last, positions=stored.positions)
        lost_batches = self._local_checkpoint.lost_batches | history.lost_batches
        history = replace(history, lost_batches=lost_batches)
        update_positions = self._local_checkpoint.update_positions
        last = self._local_checkpoint.add_later_positions(update_positions(last))
        return history.map_absent_disks(update_positions), last, revision

    def _classify_disk(self, checkpoint: Checkpoint) -> tuple[Trust, list[TableEntry]]:
        lost_entries = find_lost_entries(checkpoint.positions, self._log.replayed_segments)
        # A declaration also reverses the verdict of an earlier start that suspected a copy.
        is_declared = self._local_checkpoint.is_declared_current
        directory_ids = [self._node.directory_id] + [UNKNOWN_DIRECTORY_ID] * is_declared
        if (
            lost_entries is None
            or checkpoint.directory_id not in directory_ids
            or checkpoint.log_fingerprint not in (None, self._log.compute_fingerprint())
        ):
            return Trust.DAMAGED, []
        process = checkpoint.process
        # Without positions, only the epochs tell the disk from an earlier state of itself.
        if not (process or checkpoint.positions or checkpoint.log_fingerprint) and (
            self._local_checkpoint.has_missed_epoch(checkpoint.epoch, self._last_epoch)
        ):
            return Trust.DAMAGED, []
        is_declared &= self._local_checkpoint.has_reached_epoch(checkpoint.epoch)
        if checkpoint.is_final or is_declared:
            # Otherwise the disk and the store may both have lost a later epoch.
            is_latest = self._witness.is_continuous or self._witness.is_admitted
            return Trust.INTACT if is_latest else Trust.CONTESTED, lost_entries
        if process is None or process.directory_inode == self._process.directory_inode:
            return Trust.CONTESTED, lost_entries
        return Trust.DAMAGED, []  # a copy, whose original may still be confirming batches

    async def _require_free_name(
        self, holder: Node, last: Checkpoint, history: DiskHistory
    ) -> None:
        """Raise `SupersededError` if a running process has taken this node's name.

        Only a new directory may take the name from such a process, so that two processes do not
        take it in turn. Safety does not depend on this check.
        """
        assert last.process is not None
        disk, name = self._log.disk, self._node.name
        problem = f"node {name!r} was started again at {holder.url}, in epoch {holder.epoch}"
        if 0 < self._host.commit_memory.get_epoch() < last.epoch:
            raise SupersededError(problem)
        is_marked = SUPERSEDED_MARKER_PATH in await disk.run(lambda: disk.list_files("."))
        if not (last.is_final or self._host.has_exited(last.process)):
            if is_marked:
                raise SupersededError(
                    f"{problem}. To return to this data directory, stop that process with SIGTERM; "
                    f"if it is gone, delete {disk.get_absolute_path(SUPERSEDED_MARKER_PATH)}"
                )
            used_ids = {
                checkpoint.directory_id for checkpoint in (last, *history.list_absent_disks())
            }
            # A recovery of the store forgets the absent disks, but each has its own checkpoint.
            is_used = self._node.directory_id in used_ids or self._local_checkpoint.get_checkpoint()
            if is_used and await self._is_holder_running(holder, last):
                raise SupersededError(
                    f"node {name!r} is running at {holder.url}; stop it before you start the "
                    "node on an earlier data directory or a copy"
                )
        if is_marked:
            await disk.run(functools.partial(disk.remove, SUPERSEDED_MARKER_PATH))
            await disk.run(functools.partial(disk.sync, "."))

    async def _is_holder_running(self, holder: Node, last: Checkpoint) -> bool:
        """Return whether the process of the `last` checkpoint shows that it runs.

        If that process ran on this very directory, this start usually follows a reboot, and does
        not wait for the probe through the store.
        """
        assert last.process is not None
        if await is_answering(self._context, holder, self._node):
            return True
        is_own_directory = (
            last.directory_id == self._node.directory_id
            and last.process.directory_inode == self._process.directory_inode
            and self._local_checkpoint.has_reached_epoch(last.epoch)
        )
        if is_own_directory or last.process == self._silent_process:
            return False
        is_running = await is_polling_store(self._context, holder)
        self._silent_process = None if is_running else last.process
        return is_running

    def _log_verdict(self, epoch: int, last: Checkpoint, trust: Trust) -> None:
        if last.epoch == 0:
            logger.info("began epoch %d", epoch)
        elif trust > Trust.DAMAGED:
            logger.info("began epoch %d; the disk is %s", epoch, trust.name.lower())
        else:
            logger.warning(
                "began epoch %d on %s, which is empty, older than or a copy of the data directory "
                "of epoch %d; the node serves a run of that epoch only after recovering it",
                epoch,
                self._context.settings.data_directory,
                last.epoch,
            )


def _find_first_continuous_epoch(history: DiskHistory) -> int:
    """Return the epoch since which the present disk has run every epoch, or 0 if it ran all."""
    first_epoch = history.spans[-1].first_epoch
    for span in reversed(history.spans[:-1]):
        if span.absent_disk or span.last_epoch + 1 < first_epoch:
            break
        first_epoch = span.first_epoch
    return first_epoch if first_epoch > 1 else 0
