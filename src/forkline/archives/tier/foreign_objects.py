"""Giving restored runs objects of their own, which their original cluster cannot delete."""

import asyncio
from contextlib import suppress

from forkline.archives.archive_placement import rank_replicas
from forkline.archives.tier.archive_objects import ArchiveObjects
from forkline.archives.tier.object_holds import ObjectHolds
from forkline.archives.tier.object_layout import get_owner_id
from forkline.archives.tier.object_reconciler import ObjectReconciler
from forkline.archives.tier.object_store_monitor import ObjectStoreMonitor
from forkline.errors import CorruptDataError, ForklineError, ObjectStoreError
from forkline.metadata.model import Run, StoredObject
from forkline.replication.replica import Replica
from forkline.replication.witness.store_witness import Witness
from forkline.rpc.transport import PeerRequest, call_replicas

PAGE_SIZE = 200
MAX_CONCURRENT_COPIES = 4
QUIET_SECONDS = 10.0  # since the first restored run, so that the copies do not slow a short restore
MAX_RETRY_SECONDS = 60.0
CHECK_TIMEOUT_SECONDS = 1.0


class CheckCopier(PeerRequest, frozen=True):
    """Reply: whether the node can copy objects now."""


class ForeignObjectCopier:
    """Of the replicas of a run's primary stream, the first by rank that can copies its objects.

    The node's index of those runs is durable, so a restart or a new disk continues the work. While
    that index has a run with an object that is not known to be missing or damaged, the node holds
    the original's objects.
    """

    def __init__(
        self,
        replica: Replica,
        witness: Witness,
        monitor: ObjectStoreMonitor,
        reconciler: ObjectReconciler,
        holds: ObjectHolds,
        objects: ArchiveObjects,
    ) -> None:
        self.has_foreign_objects = False
        self.error: str | None = None  # of a run that the current or last pass could not copy
        self._replica = replica
        self._context = replica.context
        self._witness = witness
        self._monitor = monitor
        self._reconciler = reconciler
        self._holds = holds
        self._objects = objects
        self._loop = asyncio.get_running_loop()
        self._due_at = self._loop.time()
        # When a restore last needed a hold of this node, which an earlier process may have written.
        self._restored_at = self._loop.time()
        self._missing_keys: set[str] = set()  # of the original's objects, at the last check
        self._needs_holds = False  # a run with another object was seen since that check began
        self._copy_slots = asyncio.Semaphore(MAX_CONCURRENT_COPIES)

    def track_run(self, run: Run) -> None:
        if run.has_foreign_objects and not run.is_deleted:
            if not self.has_foreign_objects:
                self.has_foreign_objects, self._due_at = True, self._loop.time() + QUIET_SECONDS
            self._add_originals(run)

    async def prepare_restore(self, cluster_id: str) -> None:
        """Hold the objects of `cluster_id` for a restore, or raise `ObjectStoreError`.

        This ignores `is_usable`, which a new node sets only after it has accepted requests.
        """
        try:
            await self._holds.acquire_hold(cluster_id)
        except ObjectStoreError as error:
            raise ObjectStoreError(
                f"a restore must write a hold on the objects of cluster {cluster_id}: {error}"
            ) from None
        self._restored_at = self._loop.time()

    async def check_copier(self, request: CheckCopier) -> bool:
        return self._monitor.is_usable and not self._replica.is_storage_full()

    async def copy_objects(self) -> None:
        """Make one pass over the index, if one is due."""
        self._needs_holds = False
        runs = await self._witness.list_foreign_runs("", 1)
        self.has_foreign_objects, last_error = bool(runs), None
        if not runs:
            self.error = None
            # The next pass can find a restored run in the index before `track_run` gets it.
            self._due_at = self._loop.time() + QUIET_SECONDS
            await self._release_holds()
            return
        await self._renew_holds()
        after, started_at = "", self._loop.time()
        while self._loop.time() >= self._due_at:
            if not (runs := await self._witness.list_foreign_runs(after, PAGE_SIZE)):
                retry_seconds = QUIET_SECONDS + 10 * (self._loop.time() - started_at)
                self.error = last_error
                self._due_at = self._loop.time() + min(retry_seconds, MAX_RETRY_SECONDS)
                if not await self._has_remaining_object():
                    await self._release_holds()
                return
            await self._monitor.wait_until_usable()
            for run in runs:
                self._add_originals(run)
            await self._renew_holds()
            errors = await asyncio.gather(*map(self._try_copy, await self._select_own_runs(runs)))
            last_error = next(filter(None, errors), last_error)
            self.error, after = last_error or self.error, runs[-1].run_id

    def _add_originals(self, run: Run) -> None:
        for stored in self._list_foreign_objects(run):
            if stored.key not in self._missing_keys:
                self._needs_holds = True
                self._holds.add_original(get_owner_id(stored))

    def _list_foreign_objects(self, run: Run) -> list[StoredObject]:
        objects = (stream.stored_object for stream in run.streams)
        return [item for item in objects if item and self._holds.layout.is_foreign(item)]

    async def _has_remaining_object(self) -> bool:
        """Return False if every object that is left to copy is missing or damaged."""
        self._needs_holds, after = False, ""
        while runs := await self._witness.list_foreign_runs(after, PAGE_SIZE):
            for run in runs:
                for stored in self._list_foreign_objects(run):
                    if await self._has_intact_object(stored):
                        self._missing_keys.discard(stored.key)
                        self._add_originals(run)
                        return True
                    self._missing_keys.add(stored.key)
            after = runs[-1].run_id
        await self._monitor.require_marker()  # without its bucket, every object is missing
        return self._needs_holds

    async def _has_intact_object(self, stored: StoredObject) -> bool:
        """One failed read proves nothing, because the damage can have happened in transit."""
        for _ in range(2):
            with suppress(CorruptDataError):
                await self._objects.verify_object(stored)
                return True
        return False

    async def _release_holds(self) -> None:
        # Without all runs, the index does not show that an earlier process's holds are unneeded.
        if self._is_release_due() and self._witness.has_metadata_copy:
            await self._holds.add_earlier_holds()
        await self._holds.release_holds(lambda: self._is_release_due() and not self._needs_holds)

    def _is_release_due(self) -> bool:
        return self._monitor.is_usable and self._loop.time() > self._restored_at + QUIET_SECONDS

    async def _renew_holds(self) -> None:
        """A bucket that refuses the hold must stop no copy. The next step tries again."""
        if self._monitor.is_usable:
            with suppress(ObjectStoreError):
                await self._holds.renew_holds()

    async def _select_own_runs(self, runs: list[Run]) -> list[Run]:
        context, own_name = self._context, self._replica.name
        streams = (context.directory.reassign_stream(run, run.primary_stream) for run in runs)
        rankings = [rank_replicas(context, stream) for stream in streams]
        peer_names = sorted({name for names in rankings for name in names} - {own_name})
        replies = await call_replicas(
            context.transport, dict.fromkeys(peer_names, CheckCopier()), bool, CHECK_TIMEOUT_SECONDS
        )
        return [
            run
            for run, names in zip(runs, rankings, strict=True)
            if own_name in names and not any(map(replies.get, names[: names.index(own_name)]))
        ]

    async def _try_copy(self, run: Run) -> str | None:
        try:
            async with self._copy_slots:
                await self._reconciler.copy_foreign_objects(run)
        except ForklineError as error:
            return f"cannot copy the objects of the restored run {run.run_id!r}: {error}"
        return None
