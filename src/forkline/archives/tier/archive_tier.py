"""The parts of the archive tier in a replica process, and the reads that they serve."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from forkline.archives.archive_producer import ArchiveProducer
from forkline.archives.archive_transfer import ArchiveTransfer
from forkline.archives.archive_verifier import ArchiveVerifier
from forkline.archives.descriptions import read_description
from forkline.archives.tier import metadata_backup
from forkline.archives.tier.archive_cache import ArchiveCache, CacheArchive
from forkline.archives.tier.archive_objects import ArchiveObjects
from forkline.archives.tier.backup_segments import SegmentService
from forkline.archives.tier.foreign_objects import CheckCopier, ForeignObjectCopier
from forkline.archives.tier.location_check import CheckLocation
from forkline.archives.tier.object_holds import ObjectHolds
from forkline.archives.tier.object_inventory import ObjectInventory
from forkline.archives.tier.object_layout import ObjectLayout
from forkline.archives.tier.object_ownership import ObjectOwnership
from forkline.archives.tier.object_reconciler import CheckUploader, ObjectReconciler
from forkline.archives.tier.object_scrubber import CheckObjectScrub, ObjectScrubber, ScrubObjects
from forkline.archives.tier.object_store import ObjectStore
from forkline.archives.tier.object_store_monitor import ObjectStoreMonitor
from forkline.archives.tier.open_run_fetcher import OpenRunFetcher
from forkline.archives.tier.saved_pins import RestorePin, SavedPins
from forkline.cluster_schema import ObjectStoreStatus
from forkline.errors import CorruptDataError, UnavailableError
from forkline.metadata.model import Run, StoredObject, Stream, get_run_id
from forkline.replication.disks.hosts import ProcessIdentity
from forkline.replication.replica import Replica
from forkline.replication.replica_messages import ClaimObjects, Locate, Location
from forkline.replication.witness.confirmation import ConfirmedRuns
from forkline.replication.witness.store_witness import Witness
from forkline.rpc.transport import Handlers
from forkline.utils.concurrency import Jobs, repeat_forever

WORKER_COUNT = 2  # each uploads one archive at a time, and writes it to the disk to verify it
INTERVAL_SECONDS = 0.5


class ArchiveTier:
    """Creates and runs the parts of the archive tier.

    Exists only on a node with `--object-store-url`.
    """

    def __init__(
        self,
        replica: Replica,
        process: ProcessIdentity,
        store: ObjectStore,
        witness: Witness,
        runs: ConfirmedRuns,
        verifier: ArchiveVerifier,
        producer: ArchiveProducer,
        transfer: ArchiveTransfer,
        jobs: Jobs[str],
    ) -> None:
        # Each receives the ID of a run whose files have changed, and must compare them with the
        # run's current value: it may have been deleted or moved, or have lost its object.
        self.listeners: list[Callable[[str], None]] = []
        self._replica = replica
        self._witness = witness
        self.store = store
        self.layout = layout = ObjectLayout(replica.context.cluster_id)
        objects = ArchiveObjects(replica, store, layout, verifier, transfer)
        ownership = ObjectOwnership(replica.context, store, layout, process)
        holds = ObjectHolds(replica.context, store, layout)
        monitor = ObjectStoreMonitor(replica.context, store, layout, ownership, holds)
        self.monitor = monitor
        self._reconciler = ObjectReconciler(
            replica, runs, producer, objects, monitor, self._follow_attempt
        )
        self._inventory = ObjectInventory(
            replica.context, witness, store, layout, monitor, self._reconciler
        )
        self.pins = SavedPins(runs, store, layout.segment_directory, monitor)
        self._backup = metadata_backup.MetadataBackup(
            replica.context, witness, runs, store, layout, monitor, self.pins
        )
        self.scrubber = ObjectScrubber(
            replica.context, witness, objects, monitor, self._reconciler, self._backup
        )
        self._copier = ForeignObjectCopier(
            replica, witness, monitor, self._reconciler, holds, objects
        )
        self._fetcher = OpenRunFetcher(replica, objects, monitor, self._notify_listeners)
        self.cache = ArchiveCache(
            replica, objects, monitor, jobs, self._reconciler, self._notify_listeners
        )

    def get_handlers(self) -> Handlers:
        """`Locate` replaces the handler of `Replica`."""
        return {
            CacheArchive: self.cache.cache_archive,
            ClaimObjects: self.monitor.take_ownership,
            CheckLocation: self.monitor.check_location,
            Locate: self.locate_stream,
            **SegmentService(self.store, self.monitor, self._copier.prepare_restore).get_handlers(),
            CheckCopier: self._copier.check_copier,
            ScrubObjects: self.scrubber.begin_scrub,
            CheckObjectScrub: self.scrubber.check_scrub,
            RestorePin: self.pins.prepare_unpin,
            CheckUploader: self._reconciler.check_uploader,
        }

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self.monitor.run())
            group.create_task(repeat_forever(self.cache.evict_archives, INTERVAL_SECONDS))
            group.create_task(repeat_forever(self.scrubber.scrub_objects, INTERVAL_SECONDS))
            group.create_task(repeat_forever(self._copier.copy_objects, INTERVAL_SECONDS))
            group.create_task(
                repeat_forever(self._backup.copy_metadata, metadata_backup.INTERVAL_SECONDS)
            )
            group.create_task(
                repeat_forever(self.pins.repeat_failed_read, metadata_backup.INTERVAL_SECONDS)
            )
            group.create_task(
                repeat_forever(self._inventory.find_missing, metadata_backup.INTERVAL_SECONDS)
            )
            group.create_task(self._fetcher.queue.run_worker(self._fetcher.process_run))
            for _ in range(WORKER_COUNT):
                group.create_task(self._reconciler.queue.run_worker(self._reconciler.process_run))

    def track_run(self, run: Run) -> None:
        self.cache.track_run(run)
        self._reconciler.track_run(run)
        self._copier.track_run(run)
        self._fetcher.track_run(run)

    @property
    def is_scrubbing(self) -> bool:
        return self.scrubber.is_scrubbing or self._backup.is_pass_due

    async def request_scrub(self) -> None:
        await self._backup.request_pass()
        await self.scrubber.begin_scrub(ScrubObjects())

    def may_have_object(self, stream_id: str) -> bool:
        """Return False if a search has found no object of the stream. Otherwise queue a search."""
        queue, run_id = self._reconciler.queue, get_run_id(stream_id)
        may_exist = stream_id not in self._reconciler.absent_ids
        if may_exist and run_id not in queue:
            queue.add_run(run_id)
        return may_exist

    def get_status(self) -> ObjectStoreStatus:
        queue = self._reconciler.queue
        return ObjectStoreStatus(
            error=self.monitor.error
            or self.monitor.write_refusal
            or next(iter(queue.errors.values()), None)
            or self._backup.error
            or self._copier.error
            or self.pins.error,
            backup_lag_seconds=self._backup.get_lag_seconds(),
            has_foreign_objects=self._copier.has_foreign_objects,
            pending_run_count=len(queue),
            damaged_object_count=self._reconciler.damaged_object_count,
            fetch_count=self.cache.fetch_count,
        )

    async def read_result(self, stored: StoredObject) -> bytes:
        """Return the sealed reply in an object's description, without downloading its records."""
        self.monitor.require_no_error()
        with suppress(CorruptDataError):
            if description := await read_description(self.store.read_object(stored.key)):
                return bytes(description.result)
        raise UnavailableError(
            f"the object {stored.key!r} is missing, or has no intact description"
        )

    async def locate_stream(self, request: Locate) -> Location:
        stream, replica = request.stream, self._replica
        is_absent = stream.is_final and not replica.archives.has_intact_archive(stream.stream_id)
        stored = await self._find_stored_object(stream) if is_absent else None
        if stored and not await self.cache.poll_fetch(stream, stored):
            return Location(is_fetching=True)
        self.cache.mark_used(stream.stream_id)
        return await replica.locate(request)

    async def _find_stored_object(self, stream: Stream) -> StoredObject | None:
        """Return the object of `stream`, if it has been uploaded.

        The caller's `stream` and this node's copy of the run can both predate the upload, so the
        metadata store is read if neither names an object.
        """
        run_id = get_run_id(stream.stream_id)
        if stream.state == "closed" and stream.stream_id in self._replica.store.streams:
            return None
        copy = await self._witness.read_copy(run_id)
        stored = self._get_stored_object(copy.run, stream) if copy else None
        if stored or stream.state == "closed":
            return stored
        run = await self._replica.context.registry.find_run(run_id)
        return self._get_stored_object(run, stream) if run else None

    def _get_stored_object(self, run: Run, requested: Stream) -> StoredObject | None:
        identity = requested.stream_id, requested.record_set_digest
        for stream in () if run.is_deleted else run.streams:
            if (stream.stream_id, stream.record_set_digest) == identity:
                return stream.stored_object
        return None

    def _follow_attempt(self, run: Run) -> None:
        self.cache.track_run(run)
        self._notify_listeners(run.run_id)

    def _notify_listeners(self, run_id: str) -> None:
        for listener in self.listeners:
            listener(run_id)
