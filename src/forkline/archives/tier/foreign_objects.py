"""Giving restored runs objects of their own, which their original cluster cannot delete."""

import asyncio

from forkline.archives.archive_placement import get_replica_rank
from forkline.archives.tier.object_reconciler import ObjectReconciler
from forkline.archives.tier.object_store_monitor import ObjectStoreMonitor
from forkline.errors import ForklineError
from forkline.metadata.model import Run
from forkline.replication.witness.store_witness import Witness
from forkline.rpc.node_context import NodeContext

PAGE_SIZE = 200
MAX_CONCURRENT_COPIES = 4
QUIET_SECONDS = 10.0  # since the last restored run, so that the copies do not slow the restore
MAX_RETRY_SECONDS = 60.0


class ForeignObjectCopier:
    """The first replica by rank of a run's primary stream copies all its objects.

    The node's index of those runs is durable, so a restart or a new disk continues the work.
    """

    def __init__(
        self,
        context: NodeContext,
        witness: Witness,
        monitor: ObjectStoreMonitor,
        reconciler: ObjectReconciler,
    ) -> None:
        self.has_foreign_objects = False
        self.error: str | None = None  # of a run that the current or last pass could not copy
        self._context = context
        self._witness = witness
        self._monitor = monitor
        self._reconciler = reconciler
        self._loop = asyncio.get_running_loop()
        self._due_at = self._loop.time()
        self._copy_slots = asyncio.Semaphore(MAX_CONCURRENT_COPIES)

    def track_run(self, run: Run) -> None:
        if run.has_foreign_objects and not run.is_deleted:
            self.has_foreign_objects = True
            if run.version == 1:
                self._due_at = self._loop.time() + QUIET_SECONDS

    async def copy_objects(self) -> None:
        """Make one pass over the index, if one is due."""
        runs = await self._witness.list_foreign_runs("", 1)
        self.has_foreign_objects, last_error = bool(runs), None
        if not runs:
            self.error = None
        after, started_at = "", self._loop.time()
        while self._loop.time() >= self._due_at:
            if not (runs := await self._witness.list_foreign_runs(after, PAGE_SIZE)):
                retry_seconds = QUIET_SECONDS + 10 * (self._loop.time() - started_at)
                self.error = last_error
                self._due_at = self._loop.time() + min(retry_seconds, MAX_RETRY_SECONDS)
                return
            await self._monitor.wait_until_usable()
            errors = await asyncio.gather(*map(self._try_copy, runs))
            last_error = next(filter(None, errors), last_error)
            self.error, after = last_error or self.error, runs[-1].run_id

    async def _try_copy(self, run: Run) -> str | None:
        stream = self._context.directory.reassign_stream(run, run.primary_stream)
        if get_replica_rank(self._context, stream) == 0:
            try:
                async with self._copy_slots:
                    await self._reconciler.copy_foreign_objects(run)
            except ForklineError as error:
                return f"cannot copy the objects of the restored run {run.run_id!r}: {error}"
        return None
