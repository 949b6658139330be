"""The node's files of uploaded archives: fetched for a read, and evicted when space is needed."""

import asyncio
import math
from collections import OrderedDict
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from forkline.archives.archive_transfer import CHECK_TIMEOUT_SECONDS, MAX_CONCURRENT_COPIES
from forkline.archives.tier.archive_objects import ArchiveObjects
from forkline.archives.tier.object_reconciler import ObjectReconciler
from forkline.archives.tier.object_store_monitor import ObjectStoreMonitor
from forkline.errors import CorruptDataError, ForklineError, ObjectStoreError, UnavailableError
from forkline.metadata.model import Run, StoredObject, Stream, get_run_id
from forkline.replication.blockers import format_nodes
from forkline.replication.replica import Replica
from forkline.rpc.transport import PeerRequest, call_replicas
from forkline.utils.concurrency import Jobs, run_concurrently

MAX_CONCURRENT_FETCHES = 4
MAX_CONCURRENT_EVICTIONS = 4
MAX_CACHED_FILE_COUNT = 50_000  # bounds the memory and the work of a start, if the runs are small
# A reducer answers no ping while it waits for its replica, so it polls a fetch that takes longer.
FETCH_WAIT_SECONDS = 0.05
FETCH_ERROR_SECONDS = 0.5  # until the next attempt, so that every reader's poll gets the error
MIN_RESIDENCE_SECONDS = 10.0  # after a reader got a file's path. One that opens it later retries
MIN_FREE_RESERVE_MULTIPLE = 2  # a node refuses records below its reserve


class CacheArchive(PeerRequest, frozen=True):
    """Start to copy an uploaded archive from `holder`. Reply: whether the replica has it."""

    stream: Stream
    holder: str


class _CacheEntry(NamedTuple):
    stored: StoredObject
    used_at: float  # event loop time


class ArchiveCache:
    """Fetches archives from the object store, and evicts the least recently used files.

    Invariant: a file is removed only after this node has just read its object back intact.

    Args:
        report_change: Receives the ID of a run after one of its files was installed or removed.
    """

    def __init__(
        self,
        replica: Replica,
        objects: ArchiveObjects,
        monitor: ObjectStoreMonitor,
        jobs: Jobs[str],
        reconciler: ObjectReconciler,
        report_change: Callable[[str], None],
    ) -> None:
        self.fetch_count = 0
        self._replica = replica
        self._archives = replica.archives
        self._objects = objects
        self._monitor = monitor
        self._jobs = jobs
        self._reconciler = reconciler
        self._report_change = report_change
        self._loop = asyncio.get_running_loop()
        # By stream ID, the least recently used first.
        self._entries: OrderedDict[str, _CacheEntry] = OrderedDict()
        self._fetches: dict[str, asyncio.Future[ForklineError | None]] = {}  # by stream ID
        self._fetch_slots = asyncio.Semaphore(MAX_CONCURRENT_FETCHES)
        self._eviction_slots = asyncio.Semaphore(MAX_CONCURRENT_EVICTIONS)
        self._copy_slots = asyncio.Semaphore(MAX_CONCURRENT_COPIES)

    def track_run(self, run: Run) -> None:
        """Note which files of `run` can be evicted. `run` can be outdated."""
        for stream in run.streams:
            stream_id, stored = stream.stream_id, stream.stored_object
            if run.is_deleted or (stored and self._reconciler.is_suspect(run.run_id, stored)):
                self._entries.pop(stream_id, None)
            elif stored and run.result and self._archives.has_file(stream_id):
                entry = self._entries.get(stream_id)
                used_at = entry.used_at if entry else -math.inf
                self._entries[stream_id] = _CacheEntry(stored, used_at)

    def mark_used(self, stream_id: str) -> None:
        if entry := self._entries.pop(stream_id, None):
            self._entries[stream_id] = _CacheEntry(entry.stored, self._loop.time())

    async def poll_fetch(self, stream: Stream, stored: StoredObject) -> bool:
        """Start to fetch the archive unless that is under way. Returns whether it is installed."""
        self._monitor.require_no_error()
        if stream.stream_id not in self._fetches:
            self._jobs.start(stream.stream_id, lambda: self._fetch_archive(stream, stored))
            self._fetches[stream.stream_id] = self._loop.create_future()
        fetch = self._fetches[stream.stream_id]
        await asyncio.wait([fetch], timeout=FETCH_WAIT_SECONDS)
        if fetch.done() and (error := fetch.result()):
            raise error
        return fetch.done()

    async def evict_archives(self) -> None:
        """Evict until the archives fit in the cache, and the disk has space."""
        while candidates := self._choose_candidates():
            await self._monitor.wait_until_usable()
            await run_concurrently(self._try_eviction(*item) for item in candidates.items())

    async def evict_archive(self, stream_id: str, stored: StoredObject) -> None:
        """Remove the stream's file, or raise `ForklineError` if its object is not intact."""
        async with self._eviction_slots:
            self._monitor.require_no_error()
            if not self._monitor.is_usable and self._archives.has_intact_archive(stream_id):
                raise UnavailableError("this node may not change the object store, or rely on it")
            try:
                await self._objects.verify_object(stored)
            except (CorruptDataError, ObjectStoreError):
                self._entries.pop(stream_id, None)  # `track_run` follows once that is resolved
                self._reconciler.report_failure(get_run_id(stream_id), stored)
                raise
        if (entry := self._entries.get(stream_id)) and self._is_in_use(entry):
            raise UnavailableError(f"the archive of {stream_id!r} is being read")
        self._entries.pop(stream_id, None)
        await self._archives.remove(stream_id)
        self._report_change(get_run_id(stream_id))

    async def hand_over_archive(self, served: Stream) -> None:
        """Raise unless the nodes that now serve the stream have this node's archive, or need none.

        They need it if this node may only read the bucket, whose owner can delete the object.
        """
        stream_id, context = served.stream_id, self._replica.context
        if self._monitor.write_refusal and self._archives.has_intact_archive(stream_id):
            requests = dict.fromkeys(served.replicas, CacheArchive(served, self._replica.name))
            replies = await call_replicas(context.transport, requests, bool, CHECK_TIMEOUT_SECONDS)
            if names := [name for name in requests if not replies.get(name)]:
                raise UnavailableError(
                    f"the archive of {stream_id!r} has yet to reach {format_nodes(names)}"
                )

    async def cache_archive(self, request: CacheArchive) -> bool:
        stream_id = request.stream.stream_id

        async def copy_archive() -> None:
            async with self._copy_slots:
                self._replica.require_disk_space(MIN_FREE_RESERVE_MULTIPLE)  # nothing is evicted
                await self._objects.copy_from_peer(
                    replace(request.stream, replicas=(request.holder,))
                )
            self._report_change(get_run_id(stream_id))

        has_archive = self._archives.has_intact_archive(stream_id)
        if not has_archive:
            self._jobs.start(f"copy of {stream_id}", copy_archive)
        return has_archive

    async def _try_eviction(self, stream_id: str, stored: StoredObject) -> None:
        with suppress(ForklineError):
            await self.evict_archive(stream_id, stored)

    def _is_in_use(self, entry: _CacheEntry) -> bool:
        return self._loop.time() < entry.used_at + MIN_RESIDENCE_SECONDS

    def _choose_candidates(self) -> dict[str, StoredObject]:
        settings, archives = self._replica.context.settings, self._archives
        min_free_bytes = MIN_FREE_RESERVE_MULTIPLE * settings.reserved_disk_bytes
        excess_bytes = max(
            archives.total_bytes - settings.archive_cache_bytes,
            min_free_bytes - archives.disk.get_free_bytes(),
        )
        candidates: dict[str, StoredObject] = {}
        for stream_id, entry in self._entries.items():
            fits = (
                excess_bytes <= 0 and len(self._entries) - len(candidates) <= MAX_CACHED_FILE_COUNT
            )
            if fits or len(candidates) == MAX_CONCURRENT_EVICTIONS:
                break
            if not self._is_in_use(entry):
                candidates[stream_id] = entry.stored
                excess_bytes -= entry.stored.size_bytes
        return candidates

    async def _fetch_archive(self, stream: Stream, stored: StoredObject) -> None:
        stream_id, run_id = stream.stream_id, get_run_id(stream.stream_id)
        try:
            async with self._fetch_slots:
                await self._objects.download_object(stream, stored.key)
        except ForklineError as error:
            if isinstance(error, CorruptDataError | ObjectStoreError):
                self._reconciler.report_failure(run_id, stored)
                error = UnavailableError(f"cannot fetch the archive of {stream_id!r}: {error}")
            self._fetches[stream_id].set_result(error)
            self._loop.call_later(FETCH_ERROR_SECONDS, self._fetches.pop, stream_id)
        else:
            self.fetch_count += 1
            self._entries[stream_id] = _CacheEntry(stored, self._loop.time())
            self._fetches.pop(stream_id).set_result(None)
            self._report_change(run_id)
