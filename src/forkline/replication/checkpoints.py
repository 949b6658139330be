"""A node's checkpoint and disk history in the metadata store. Only that node uses the two keys."""

import asyncio
import contextlib
import logging
from typing import NamedTuple, NoReturn

from msgspec.structs import replace

from forkline.errors import UnavailableError
from forkline.metadata.model import encode_value
from forkline.metadata.registry import Registry
from forkline.replication.disks.disk_history import Checkpoint, DiskHistory
from forkline.replication.disks.hosts import Host
from forkline.replication.disks.local_checkpoint import LocalCheckpoint
from forkline.replication.streams import StreamTable
from forkline.rpc.node_context import NodeContext
from forkline.storage.log import Log
from forkline.storage.name_marker import MARKER_DIRECTORY
from forkline.storage.positions import SegmentPosition
from forkline.utils.concurrency import MAX_RETRY_DELAY_SECONDS

CHECKPOINTS_PREFIX = "forkline/checkpoints/"
HISTORIES_PREFIX = "forkline/disks/"
INTERVAL_SECONDS = 0.3  # while the log changes
MIN_INTERVAL_SECONDS = 0.02  # while recoveries wait to be recorded

logger = logging.getLogger(__name__)


class StoredDisk(NamedTuple):
    checkpoint: Checkpoint | None
    revision: int  # of the checkpoint, which every write of the history also writes


async def read_checkpoint(registry: Registry, node_name: str) -> StoredDisk:
    return StoredDisk(*await registry.read_value(CHECKPOINTS_PREFIX + node_name, Checkpoint))


async def read_history(registry: Registry, node_name: str) -> tuple[DiskHistory, int]:
    """Return the node's history, and the revision of its key."""
    history, revision = await registry.read_value(HISTORIES_PREFIX + node_name, DiskHistory)
    return history or DiskHistory(), revision


def encode_writes(
    node_name: str, checkpoint: Checkpoint, history: DiskHistory | None
) -> dict[str, bytes]:
    writes = {CHECKPOINTS_PREFIX + node_name: encode_value(checkpoint)}
    if history is not None:
        writes[HISTORIES_PREFIX + node_name] = encode_value(history)
    return writes


class Checkpointer:
    """Publishes the log's position and the streams that the replica has recovered.

    Invariants: a segment leaves the disk only after a checkpoint without it is on the disk and in
    the store. A damaged disk serves a stream only after its recovery is stored, so that no other
    disk of this node is trusted with the stream afterwards. No write succeeds once a later epoch
    has begun.
    """

    def __init__(
        self,
        context: NodeContext,
        log: Log,
        streams: StreamTable,
        checkpoint: Checkpoint,
        local_checkpoint: LocalCheckpoint,
    ) -> None:
        self._local_checkpoint = local_checkpoint
        self._context = context
        self._log = log
        self._streams = streams
        self._checkpoint = checkpoint
        self._revision = 0  # of the stored checkpoint; 0: unknown
        self._marked_number = 0  # of the segment in the disk's commit marker; 0: none in this epoch
        log.commit_listeners.append(self._record_commit)
        log.scrub_listeners.append(self._scrub_files)

    async def run(self) -> NoReturn:
        """Write at once when an idle log changes, and at most once an interval after that."""
        while True:
            await self._log.has_changed.wait()
            self._log.has_changed.clear()
            try:
                await self.write_checkpoint(is_final=False)
            except UnavailableError as error:
                logger.info("the checkpoint failed and will be retried: %s", error)
                self._log.has_changed.set()
                await asyncio.sleep(MAX_RETRY_DELAY_SECONDS)
                continue
            await asyncio.sleep(MIN_INTERVAL_SECONDS)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(INTERVAL_SECONDS - MIN_INTERVAL_SECONDS):
                    await self._streams.has_recoveries.wait()

    async def record_attribute_changes(self, host: Host) -> NoReturn:
        """Store the ctimes that chown, chmod or a new hard link sets while the replica runs."""
        assert self._checkpoint.process is not None
        ctime_ns = self._checkpoint.process.restored_at_ns
        while True:
            ctime_ns = await host.wait_for_attribute_change(ctime_ns)
            # Only the current positions expose files that were overwritten.
            checkpoint, _ = self._prepare_checkpoint(is_final=self._checkpoint.is_final)
            self._log.has_changed.set()
            await self._local_checkpoint.record_attribute_change(ctime_ns, checkpoint)

    async def write_checkpoint(self, *, is_final: bool) -> None:
        released_segments = self._log.released_segments.copy()
        checkpoint, history = self._prepare_checkpoint(is_final=is_final)
        self._local_checkpoint.has_closed_log = is_final
        await self._local_checkpoint.write(checkpoint)
        await self._commit_writes(encode_writes(self._context.settings.name, checkpoint, history))
        if history is not None:
            self._streams.adopt_history(history)
        if released_segments and not is_final:
            await self._log.recycle_segments(released_segments)

    async def _scrub_files(self) -> None:
        if not await self._local_checkpoint.scrub_files():
            self._log.report_damaged_file(MARKER_DIRECTORY)  # the next start writes them again

    async def _record_commit(self, positions: list[SegmentPosition]) -> None:
        """Record the log's new end on the disk, with a checkpoint if a new segment has begun.

        The commit marker holds only the last segment's position, so the checkpoint must have the
        others.
        """
        last_position = positions[-1]
        has_rotated = (self._marked_number or positions[0].number) != last_position.number
        checkpoint = self._prepare_checkpoint(is_final=False)[0] if has_rotated else None
        self._marked_number = last_position.number
        await self._local_checkpoint.record_commit(last_position, checkpoint)

    def _prepare_checkpoint(self, *, is_final: bool) -> tuple[Checkpoint, DiskHistory | None]:
        history = self._streams.plan_history()
        positions = list(self._log.positions.values())
        numbers = [*self._log.positions, *(s.number for s in self._log.released_segments)]
        self._checkpoint = replace(
            self._checkpoint,
            positions=positions,
            last_segment_number=max([self._checkpoint.last_segment_number or 0, *numbers]),
            is_final=is_final,
        )
        if history is not None:
            self._local_checkpoint.lost_batches = history.lost_batches
        return self._checkpoint, history

    async def _commit_writes(self, writes: dict[str, bytes]) -> None:
        registry, name = self._context.registry, self._context.settings.name
        while True:
            if not self._revision:
                stored, revision = await read_checkpoint(registry, name)
                if stored is None or stored.epoch != self._checkpoint.epoch:
                    node, _ = await registry.read_node(name)
                    if node is None or node.epoch != self._checkpoint.epoch:
                        raise UnavailableError(
                            f"epoch {self._checkpoint.epoch} of {name} has ended"
                        )
                    # On a restored store, a delayed commit of another epoch can match a revision.
                    writes = encode_writes(name, self._checkpoint, self._streams.history) | writes
                self._revision = revision
            committed = await registry.commit({CHECKPOINTS_PREFIX + name: self._revision}, writes)
            self._revision = committed or 0
            if committed:
                return
