"""Reading every object of a replica's streams, to find the missing and the damaged ones."""

import asyncio
from contextlib import suppress

from forkline.archives.archive_placement import get_replica_rank
from forkline.archives.tier.archive_objects import ArchiveObjects
from forkline.archives.tier.object_reconciler import ObjectReconciler
from forkline.archives.tier.object_store_monitor import ObjectStoreMonitor
from forkline.errors import ForklineError, StorageFullError
from forkline.metadata.model import Run
from forkline.replication.witness.store_witness import Witness
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import PeerRequest
from forkline.utils.concurrency import run_concurrently

PAGE_SIZE = 200
MAX_CONCURRENT_READS = 4


class ScrubObjects(PeerRequest, frozen=True):
    """Begin a scrub of the node's objects. Reply: None."""


class ObjectScrubber:
    """Verifies every uploaded archive in the background.

    Each stream's first replica by rank reads its object.

    That can take days, so it is no part of the reconciler's sweeps, which a drain waits for.
    """

    def __init__(
        self,
        context: NodeContext,
        witness: Witness,
        objects: ArchiveObjects,
        monitor: ObjectStoreMonitor,
        reconciler: ObjectReconciler,
    ) -> None:
        self._context = context
        self._witness = witness
        self._objects = objects
        self._monitor = monitor
        self._reconciler = reconciler
        self._read_slots = asyncio.Semaphore(MAX_CONCURRENT_READS)
        self._finished_request_count = 0
        self._request_count = int(witness.copies.header.object_scrub_cursor is not None)

    @property
    def is_scrubbing(self) -> bool:
        return self._finished_request_count < self._request_count

    def request_scrub(self) -> None:
        self._request_count += 1

    async def begin_scrub(self, request: ScrubObjects) -> None:
        self.request_scrub()

    async def scrub_objects(self) -> None:
        """Make one pass, if one was requested since the last one began, or resume one."""
        if not self.is_scrubbing:
            return
        witness, request_count = self._witness, self._request_count
        after = witness.copies.header.object_scrub_cursor or ""
        request_count = (
            min(request_count, self._finished_request_count + 1) if after else request_count
        )
        while runs := await witness.list_runs(after, PAGE_SIZE):
            with suppress(StorageFullError):
                await witness.update_header(object_scrub_cursor=after)
            await self._monitor.wait_until_usable()
            await run_concurrently(map(self._scrub_run, runs))
            after = runs[-1].run_id
        with suppress(StorageFullError):
            await witness.update_header(object_scrub_cursor=None)
        self._finished_request_count = request_count

    async def _scrub_run(self, run: Run) -> None:
        for stream in self._context.directory.reassign_streams(run).streams:
            if stream.state != "archived" or get_replica_rank(self._context, stream):
                continue
            if run.is_deleted:  # an upload can have ended after the deletion, and then crashed
                self._reconciler.queue.add_run(run.run_id)
            elif stream.stored_object:
                try:
                    async with self._read_slots:
                        await self._objects.verify_object(stream.stored_object)
                except ForklineError:
                    self._reconciler.report_failure(run.run_id, stream.stored_object)
