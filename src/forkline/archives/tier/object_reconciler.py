"""Keeping a run's objects in line with its metadata: uploads, repairs and deletions."""

import itertools
import logging
from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from forkline.archives.archive_placement import get_replica_rank, rank_replicas
from forkline.archives.archive_producer import ArchiveProducer
from forkline.archives.run_queue import RunQueue
from forkline.archives.tier.archive_objects import ArchiveObjects
from forkline.archives.tier.object_store_monitor import ObjectStoreMonitor
from forkline.errors import CorruptDataError, ForklineError, ObjectStoreError, UnavailableError
from forkline.metadata.model import Run, StoredObject, Stream, get_run_id
from forkline.replication.replica import Replica
from forkline.replication.witness.confirmation import ConfirmedRuns
from forkline.rpc.transport import PeerRequest, call_replicas

TAKEOVER_SECONDS = 5.0  # for each rank, until a replica checks on the work of those before it
CHECK_TIMEOUT_SECONDS = 1.0

logger = logging.getLogger(__name__)


class CheckUploader(PeerRequest, frozen=True):
    """Reply: whether the replica is going to upload the stream's archive."""

    stream_id: str


class ObjectReconciler:
    """Sets and clears `Stream.stored_object`.

    Invariants: an object is committed only after it was read back and verified. It is deleted only
    for a confirmed tombstone, and while no other cluster holds it.

    The field only indexes the stream's directory, which is searched whenever the field is unset. So
    an upload resumes after a crash, and a recovery of the metadata that forgets one loses nothing.
    Clearing it makes the replicas copy the archive from any node that has it, or report its loss.

    Args:
        report_run: Receives the value of a run after an attempt, which can have installed files.
    """

    def __init__(
        self,
        replica: Replica,
        runs: ConfirmedRuns,
        producer: ArchiveProducer,
        objects: ArchiveObjects,
        monitor: ObjectStoreMonitor,
        report_run: Callable[[Run], None],
    ) -> None:
        self.queue = RunQueue()
        self.damaged_object_count = 0
        self.absent_ids: set[str] = set()  # streams whose last search found no intact object
        self._replica = replica
        self._context = replica.context
        self._runs = runs
        self._producer = producer
        self._objects = objects
        self._monitor = monitor
        self._report_run = report_run
        self._suspect_keys: dict[str, set[str]] = {}  # by run ID: objects whose last read failed

    def track_run(self, run: Run) -> None:
        """Queue `run` if its objects need work. `run` can be outdated."""
        if run.is_deleted:  # its home group takes the last turn, since all replicas may be gone
            streams = [stream for stream in run.streams if stream.stored_object]
        else:
            streams = list(filter(self._needs_object, run.streams))
        if streams and run.version > self.queue.get_version(run.run_id):
            rank = min(get_replica_rank(self._context, stream) for stream in streams)
            self.queue.add_run(run.run_id, run.version, rank * TAKEOVER_SECONDS)

    def report_failure(self, run_id: str, stored: StoredObject) -> None:
        """Have an object read again, and replaced if it is missing or damaged."""
        if not self.is_suspect(run_id, stored):  # else the run keeps its backoff
            self._suspect_keys.setdefault(run_id, set()).add(stored.key)
            self.queue.add_run(run_id)

    def is_suspect(self, run_id: str, stored: StoredObject) -> bool:
        return stored.key in self._suspect_keys.get(run_id, ())

    async def check_uploader(self, request: CheckUploader) -> bool:
        run_id = get_run_id(request.stream_id)
        return (
            self._replica.archives.has_intact_archive(request.stream_id)
            and run_id in self.queue
            and self._monitor.is_usable
            and not (self.queue.errors or self._replica.is_storage_full())
        )

    async def process_run(self, run_id: str) -> None:
        """Raises `ForklineError` if work remains."""
        await self._monitor.wait_until_deletable()
        run = await self._context.registry.get_run(run_id)
        if not (run.is_deleted or self._monitor.is_usable):  # a wait would block the deletions
            raise UnavailableError("the object store refuses writes")
        suspect_keys = self._suspect_keys.pop(run_id, set())
        if run.is_deleted:
            await self._delete_objects(run)
            return
        errors = []
        for stream in run.streams:
            try:
                if self._needs_object(stream):
                    await self._obtain_object(run, stream)
                elif stream.stored_object and stream.stored_object.key in suspect_keys:
                    await self._verify_suspect(run, stream, stream.stored_object)
                self.absent_ids.discard(stream.stream_id)
                self._objects.unverified_keys.pop(stream.stream_id, None)
            except ForklineError as error:
                errors.append(error)
                if stream.stored_object:
                    self._suspect_keys.setdefault(run_id, set()).add(stream.stored_object.key)
        self._report_run(run)
        if errors:
            raise max(errors, key=lambda error: isinstance(error, ObjectStoreError))

    async def copy_foreign_objects(self, run: Run) -> None:
        """Replace each object that is below another cluster's directory by a verified copy."""
        for stream in run.streams:
            if (foreign := stream.stored_object) and self._objects.layout.is_foreign(foreign):
                try:
                    if (stored := await self._objects.find_object(stream)) is None:
                        if not self._replica.archives.has_intact_archive(stream.stream_id):
                            await self._obtain_foreign_archive(run, stream, foreign)
                        stored = await self._objects.upload_archive(stream)
                    await self._commit_object(run, stream, stored)
                finally:
                    self._report_run(run)

    async def _obtain_foreign_archive(
        self, run: Run, stream: Stream, foreign: StoredObject
    ) -> None:
        """Install the archive from its object, or from a peer's cache if that is unreadable."""
        try:
            await self._objects.download_object(stream, foreign.key)
        except (CorruptDataError, ObjectStoreError):
            if not await self._copy_from_caches(run, stream):
                raise

    async def _copy_from_caches(self, run: Run, stream: Stream) -> bool:
        served = self._context.directory.reassign_stream(run, stream)
        names = tuple(dict.fromkeys((*served.replicas, *stream.replicas)))
        return await self._objects.copy_from_peer(replace(stream, replicas=names))

    def _needs_object(self, stream: Stream) -> bool:
        """Return whether this replica must upload the stream's archive, or find its earlier upload.

        That includes a closed stream of which the node has no data: a recovery of the metadata can
        return an uploaded and evicted stream to that state.
        """
        replica, stream_id = self._replica, stream.stream_id
        if stream.stored_object or stream.is_abandoned or replica.name not in stream.replicas:
            return False
        return stream.state == "archived" or (
            stream.manifest is not None
            and not replica.archives.has_intact_archive(stream_id)
            and bool(replica.store.find_missing(stream_id, stream.manifest))
        )

    async def _obtain_object(self, run: Run, stream: Stream) -> None:
        stream_id, archives = stream.stream_id, self._replica.archives
        if archives.has_intact_archive(stream_id):
            await self._require_turn(stream)
        if (stored := await self._objects.find_object(stream)) is None:
            self.absent_ids.add(stream_id)
            archives.require_archive(stream_id)
            await self._producer.add_description(run, stream)
        if stream.state == "archived":
            stored = stored or await self._objects.upload_archive(stream)
            await self._commit_object(run, stream, stored)

    async def _require_turn(self, stream: Stream) -> None:
        """Raise `UnavailableError` if a replica of an earlier rank is going to upload `stream`.

        Concurrent uploads are safe, but each leaves an object until the run is deleted.
        """
        names = rank_replicas(self._context, stream)
        earlier_names = itertools.takewhile(lambda name: name != self._replica.name, names)
        requests = dict.fromkeys(earlier_names, CheckUploader(stream.stream_id))
        replies = await call_replicas(
            self._context.transport, requests, bool, CHECK_TIMEOUT_SECONDS
        )
        if any(replies.values()):
            raise UnavailableError(f"another replica is uploading {stream.stream_id!r}")

    async def _verify_suspect(self, run: Run, stream: Stream, stored: StoredObject) -> None:
        if stream.stream_id in self._objects.unverified_keys:  # a replacement awaits its read
            await self._commit_object(run, stream, await self._objects.upload_archive(stream))
            return
        try:
            await self._objects.verify_object(stored)
        except ObjectStoreError as error:
            if self._objects.layout.is_foreign(stored):  # `copy_foreign_objects` replaces it
                raise
            await self._replace_unreadable(run, stream, stored, error)
        except CorruptDataError as error:
            await self._monitor.probe_marker()  # without its bucket, every object is missing
            if self._objects.layout.is_foreign(stored):  # no search would find it again
                return
            await self._commit_object(run, stream, None)
            logger.error("the uploaded archive of %s is damaged: %s", stream.stream_id, error)
            self.damaged_object_count += 1

    async def _replace_unreadable(
        self, run: Run, stream: Stream, stored: StoredObject, error: ObjectStoreError
    ) -> None:
        """Commit a new upload of a cached archive in place of `stored`, whose read has failed.

        That object may be intact, so it stays in the bucket, and `stream` names it until then.
        """
        is_cached = self._replica.archives.has_intact_archive(stream.stream_id)
        with suppress(ForklineError):  # the status shows only an `ObjectStoreError`
            is_cached = is_cached or await self._copy_from_caches(run, stream)
        if not is_cached:
            raise ObjectStoreError(
                f"{error}. It is an archive of run {run.run_id!r}, and no cached copy could be "
                "fetched; if only that object stays unreadable, put an earlier version of it back"
            )
        await self._require_turn(stream)
        await self._producer.add_description(run, stream)
        has_only_result = run.result_digest and stream == run.primary_stream
        if has_only_result and not await self._objects.has_local_result(run):
            raise ObjectStoreError(f"{error}. It has the sealed result of run {run.run_id!r}")
        if not await self._monitor.is_unreadable(stored.key):
            raise error
        await self._commit_object(run, stream, await self._objects.upload_archive(stream))
        logger.error("the uploaded archive of %s was unreadable: %s", stream.stream_id, error)
        self.damaged_object_count += 1

    async def _commit_object(self, run: Run, stream: Stream, stored: StoredObject | None) -> None:
        """Replace `stream.stored_object`, unless anything but the stream's nodes has changed."""

        def get_content(item: Stream) -> object:
            return item.state, item.record_set_digest, item.stored_object, item.is_abandoned

        def set_object(current: Run) -> Run:
            if get_content(current.get_stream(stream.stream_id)) != get_content(stream):
                return current
            # Without its object, the stream needs the nodes that have cached it.
            served = self._context.directory.reassign_stream(current, stream)
            changes = {"replicas": served.replicas} if served is not stream else {}
            changed = current.replace_stream(stream.stream_id, stored_object=stored, **changes)
            objects = (item.stored_object for item in changed.streams)
            return replace(
                changed, has_foreign_objects=any(map(self._objects.layout.is_foreign, objects))
            )

        if (await self._runs.modify_run(run.run_id, set_object)).is_deleted:
            raise UnavailableError(f"run {run.run_id!r} was deleted, so its objects must be too")

    async def _delete_objects(self, tombstone: Run) -> None:
        tombstone = await self._runs.confirm_run(tombstone)
        await self._monitor.require_unshared_objects()
        await self._objects.delete_objects(tombstone)
        for stream in tombstone.streams:
            self.absent_ids.discard(stream.stream_id)
            self._objects.unverified_keys.pop(stream.stream_id, None)
        streams = tuple(replace(stream, stored_object=None) for stream in tombstone.streams)
        if streams != tombstone.streams and not await self._context.registry.replace_run(
            replace(tombstone, streams=streams), tombstone
        ):
            raise UnavailableError(f"the tombstone of run {tombstone.run_id!r} has changed")
