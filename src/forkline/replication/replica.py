"""A replica's side of the quorum protocol.

Every handler changes or reads the state first, and then waits for the log. A reply therefore never
reports a batch that is not durable, and a fence's listing includes every batch accepted before it.
"""

import asyncio
import logging
from collections.abc import Iterable
from contextlib import aclosing, nullcontext
from weakref import WeakValueDictionary

from forkline.errors import (
    CorruptDataError,
    OverloadedError,
    StorageFullError,
    SupersededError,
    UnavailableError,
)
from forkline.metadata.model import Stream, get_run_id
from forkline.replication.append_pacer import GATHER_SECONDS
from forkline.replication.blockers import describe_blocker
from forkline.replication.quorum import Epochs, build_recovery_error
from forkline.replication.replica_messages import (
    Append,
    AppendReply,
    Blocker,
    CheckArchive,
    CountRecords,
    FetchBatches,
    ListBatches,
    ListBeforeFence,
    Listing,
    ListingBeforeFence,
    ListStreams,
    Locate,
    Location,
    QuorumReply,
    ReadArchive,
    Refusal,
    StoreBatches,
    StreamListing,
    StreamListings,
)
from forkline.replication.streams import StreamTable
from forkline.rpc.liveness import PING_INTERVAL_SECONDS, Ping
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import Endpoint, Handlers
from forkline.storage.archive_store import ArchiveStore
from forkline.storage.batch_sets import BatchSet, iterate_ranges
from forkline.storage.batch_store import BatchStore
from forkline.storage.segment import Batch, compute_checksum

MAX_UNSYNCED_BYTES = 256 * 2**20
FETCH_TIMEOUT_SECONDS = 3.0
MAX_SOURCE_SILENCE_SECONDS = 0.3
MAX_FETCHES_PER_SOURCE = 3  # bounds the replies that a source buffers, and that a ping waits behind
# More missing batches of a stream are a backlog, and not appends that are still on their way.
MAX_IN_FLIGHT_BATCH_COUNT = 128
MAX_BACKLOG_FETCHES = 2  # leaves most of the links and the disk to appends and reads
# Repair and archiving may use most of the disk reserve: reads, seals and freeing space need them.
REPAIR_RESERVE_FRACTION = 0.125

logger = logging.getLogger(__name__)


class Replica:
    """Answers the peers' requests for one epoch of one node.

    Invariants: a reply reports only durable batches, and carries the epochs that this process
    knows. An append is not stored in a stream that is known to be fenced. A stream is listed for a
    quorum only once this disk has caught up with it.
    """

    def __init__(
        self,
        context: NodeContext,
        epoch: int,
        streams: StreamTable,
        store: BatchStore,
        archives: ArchiveStore,
    ) -> None:
        self.context = context
        self.name = context.settings.name
        self.epoch = epoch
        self.epochs = Epochs({self.name: epoch})
        self.blockers: dict[str, Blocker] = {}  # by stream ID, as of the last listing
        # By stream ID: what its run lacks beyond that stream's log. Such a stream takes no batch.
        self.run_blockers: dict[str, Blocker] = {}
        # By run ID and stream ID: the run's other streams that count toward that stream's quota.
        self.quota_streams: dict[str, dict[str, list[Stream]]] = {}
        self.streams = streams
        self.store = store
        self.archives = archives
        self._pull_locks: WeakValueDictionary[tuple[str, str], asyncio.Lock] = WeakValueDictionary()
        self._loop = asyncio.get_running_loop()
        self._tick_waiters: list[asyncio.Future[None]] = []
        self._free_bytes, self._free_bytes_read_at = 0, -1.0
        self._fetch_slots: dict[str, asyncio.Semaphore] = {}  # by source
        self._backlog_slots = asyncio.Semaphore(MAX_BACKLOG_FETCHES)

    def get_handlers(self) -> Handlers:
        return {
            Ping: self.answer_ping,
            Append: self.append,
            ListBatches: self.list_batches,
            ListBeforeFence: self.list_before_fence,
            StoreBatches: self.store_batches,
            ListStreams: self.list_streams,
            FetchBatches: self.fetch_batches,
            ReadArchive: self.read_archive,
            CheckArchive: self.check_archive,
            CountRecords: self.count_records,
            Locate: self.locate,
        }

    async def answer_ping(self, request: Ping) -> None:
        pass

    async def append(self, request: Append) -> AppendReply:
        if request.is_paced:
            await self._wait_for_tick_end()
        if self.store.log.unsynced_bytes > MAX_UNSYNCED_BYTES:
            raise OverloadedError(f"{self.name} has over {MAX_UNSYNCED_BYTES} unsynced bytes")
        batches, fenced_ids, refusals, full_ids, versions = [], [], {}, [], {}
        for item in request.items:
            stream_id = item.batch.stream_id
            state = self.streams.get_state(stream_id, item.revision)
            if state is None or state.is_fenced:
                fenced_ids.append(stream_id)
            elif blocker := self.run_blockers.get(stream_id):
                refusals[stream_id] = Refusal(describe_blocker(blocker, [stream_id]), True)
            elif state.may_confirm or self.streams.may_confirm(stream_id, item.opened_epochs):
                state.may_confirm = True
                batches.append(item.batch)
                if self._count_quota_bytes(stream_id) + len(item.batch.data) > item.quota_bytes:
                    full_ids.append(stream_id)
                if state.placement_version:
                    versions[stream_id] = state.placement_version
            else:
                refusals[stream_id] = self._describe_recovery(stream_id)
        if batches:
            self.require_disk_space(1.0)
            self._add_batches(batches)
        await self.store.log.flush()
        epochs = self.get_epochs(request.replicas)
        return AppendReply(epochs, fenced_ids, refusals, full_ids, versions)

    async def list_batches(self, request: ListBatches) -> Listing:
        stream = request.stream
        if self.streams.observe(stream) and not self.streams.is_caught_up(stream):
            raise build_recovery_error(self._describe_recovery(stream.stream_id))
        return await self._build_listing(stream)

    async def list_before_fence(self, request: ListBeforeFence) -> ListingBeforeFence:
        state = self.streams.observe(request.stream)
        batches = state.batches_before_fence if state else {}
        await self.store.log.flush()
        return ListingBeforeFence(self.get_epochs(request.stream.replicas), batches)

    async def store_batches(self, request: StoreBatches) -> Listing:
        stream = request.stream
        if self.streams.observe(stream):
            if not self.streams.may_confirm(stream.stream_id, stream.epochs):
                raise build_recovery_error(self._describe_recovery(stream.stream_id))
            await self.pull_batches(stream, request.batches, request.sources)
        return await self._build_listing(stream)

    async def list_streams(self, request: ListStreams) -> StreamListings:
        self.epochs.observe(request.epochs)
        items = {
            stream.stream_id: StreamListing(
                self.store.list_batches(stream.stream_id),
                self.streams.is_caught_up(stream),
                self.streams.is_damaged(stream),
                state.accepted_losses.copy(),
                state.is_fenced,
                self.streams.has_accepted_damage(stream),
            )
            for stream in request.streams
            if (state := self.streams.observe(stream))
        }
        await self.store.log.flush()
        return StreamListings(self.get_epochs(self.epochs), items)

    async def fetch_batches(self, request: FetchBatches) -> list[Batch]:
        """Return some of the batches. An empty reply means that this replica has none of them."""
        has_batches = False
        async with aclosing(self.store.read_batches(request.stream_id, request.batches)) as groups:
            async for group in groups:
                if group:
                    return group
                has_batches = True
        if has_batches:
            raise UnavailableError(f"{self.name} cannot read the batches of {request.stream_id!r}")
        return []

    async def read_archive(self, request: ReadArchive) -> bytes:
        return await self.archives.read(request.stream_id, request.offset, request.size)

    async def check_archive(self, request: CheckArchive) -> QuorumReply:
        self.archives.require_archive(request.stream.stream_id)
        return QuorumReply(self.get_epochs(request.stream.replicas))

    async def count_records(self, request: CountRecords) -> list[int]:
        return [self.store.get_record_count(stream_id) for stream_id in request.stream_ids]

    async def locate(self, request: Locate) -> Location:
        stream = request.stream
        has_archive = self.archives.has_intact_archive(stream.stream_id)
        if stream.state == "archived" or (stream.is_final and has_archive):
            path = self.archives.require_archive(stream.stream_id)
            return Location(archive_path=self.archives.disk.get_absolute_path(path))
        if self._is_backlog(stream, request.batches):  # repair pulls it, and a holder answers now
            raise UnavailableError(f"{self.name} is catching up on {stream.stream_id!r}")
        await self.pull_batches(stream, request.batches, request.sources)
        extents = self.store.get_extents(stream.stream_id, request.batches)
        await self.store.log.flush()
        return Location(extents=extents)

    async def pull_batches(self, stream: Stream, batches: BatchSet, sources: Iterable[str]) -> None:
        """Add the missing ones of `batches` from `sources`, then from the other replicas."""
        for source in sorted(dict.fromkeys((*sources, *stream.replicas)), key=self._is_silent):
            if source != self.name and self.store.find_missing(stream.stream_id, batches):
                try:
                    await self._pull_from(source, stream, batches)
                except (UnavailableError, CorruptDataError) as error:
                    logger.info("cannot pull %s from %s: %s", stream.stream_id, source, error)
        if self.store.find_missing(stream.stream_id, batches):
            raise UnavailableError(f"{self.name} cannot obtain all batches of {stream.stream_id!r}")

    def require_disk_space(self, reserve_fraction: float) -> None:
        if (now := self._loop.time()) != self._free_bytes_read_at:
            self._free_bytes, self._free_bytes_read_at = self.store.log.disk.get_free_bytes(), now
        free_bytes = self._free_bytes - self.store.log.unsynced_bytes
        reserved_bytes = int(self.context.settings.reserved_disk_bytes * reserve_fraction)
        if free_bytes < reserved_bytes:
            raise StorageFullError(
                f"{self.name} has {max(free_bytes, 0)} bytes free and reserves {reserved_bytes}, "
                f"so it needs {reserved_bytes - free_bytes} more; enlarge its disk, or run "
                "`forkline runs delete`"
            )

    def is_storage_full(self) -> bool:
        return self.store.log.disk.get_free_bytes() < self.context.settings.reserved_disk_bytes

    def require_current_epoch(self) -> None:
        """Raise `SupersededError` if the store or a peer reported a later epoch of this node."""
        if (epoch := self.epochs[self.name]) > self.epoch:
            raise SupersededError(
                f"node {self.name!r} was started again elsewhere, in epoch {epoch}; "
                f"this process of epoch {self.epoch} stops"
            )

    def _count_quota_bytes(self, stream_id: str) -> int:
        size = self.store.get_size(stream_id)
        if streams := self.quota_streams.get(get_run_id(stream_id)):
            for other in streams.get(stream_id, ()):
                archive_size = self.archives.sizes.get(self.archives.get_path(other.stream_id))
                if other.stored_object and self.name in other.replicas:  # it may be evicted
                    archive_size = other.stored_object.size_bytes
                size += archive_size or self.store.get_size(other.stream_id)
        return size

    def _wait_for_tick_end(self) -> asyncio.Future[None]:
        """Resume all appends of a tick in one iteration of the loop, so they share a commit."""
        if not self._tick_waiters:
            self._loop.call_later(GATHER_SECONDS, self._end_tick)
        self._tick_waiters.append(self._loop.create_future())
        return self._tick_waiters[-1]

    def _end_tick(self) -> None:
        for waiter in self._tick_waiters:
            if not waiter.cancelled():
                waiter.set_result(None)
        self._tick_waiters.clear()

    def _describe_recovery(self, stream_id: str) -> Refusal:
        if blocker := self.blockers.get(stream_id):
            return Refusal(describe_blocker(blocker, [stream_id]), bool(blocker.damaged_nodes))
        return Refusal(f"{self.name} has restarted and is still recovering", needs_operator=False)

    async def _pull_from(self, source: str, stream: Stream, batches: BatchSet) -> None:
        is_backlog = self._is_backlog(stream, batches)
        key = stream.stream_id, "" if is_backlog else source  # a backlog comes from one at a time
        async with self._pull_locks.setdefault(key, asyncio.Lock()):
            while missing := self.store.find_missing(stream.stream_id, batches):
                self.require_disk_space(REPAIR_RESERVE_FRACTION)
                request = FetchBatches(stream.stream_id, missing)
                async with self._backlog_slots if is_backlog else nullcontext():
                    fetched = await self._fetch_from(source, request)
                # An archived stream has no state. Only its run's job pulls it, and also drops it.
                is_retired = stream.state != "archived" and self.streams.observe(stream) is None
                if not fetched or is_retired:
                    return
                self._add_batches(fetched)
                await self.store.log.flush()

    def _is_backlog(self, stream: Stream, batches: BatchSet) -> bool:
        ranges = iterate_ranges(self.store.find_missing(stream.stream_id, batches))
        return sum(end - start for _, start, end in ranges) > MAX_IN_FLIGHT_BATCH_COUNT

    async def _fetch_from(self, source: str, request: FetchBatches) -> list[Batch]:
        """Fetch batches from `source`, and fail once it stops answering pings.

        An abandoned fetch holds its semaphore slot until its reply arrives or times out, because
        the source still sends it.
        """
        endpoint = Endpoint(source)
        slots = self._fetch_slots.setdefault(source, asyncio.Semaphore(MAX_FETCHES_PER_SOURCE))

        def finish_call(call: asyncio.Future[list[Batch]]) -> None:
            slots.release()
            if not (call.cancelled() or call.exception()):
                self.context.liveness.record_reply(endpoint)  # pings queue behind other fetches

        async def fetch_with_slot() -> list[Batch]:
            await slots.acquire()
            transport = self.context.transport
            call = transport.call(endpoint, request, list[Batch], FETCH_TIMEOUT_SECONDS)
            call.add_done_callback(finish_call)
            return await asyncio.shield(call)

        fetch = asyncio.create_task(fetch_with_slot())
        try:
            while not (await asyncio.wait([fetch], timeout=PING_INTERVAL_SECONDS))[0]:
                self.context.liveness.probe_endpoint(endpoint)
                if self._is_silent(source):
                    raise UnavailableError(f"{source} answers no ping")
        finally:
            fetch.cancel()
        return fetch.result()

    def _is_silent(self, node: str) -> bool:
        silence_seconds = self.context.liveness.get_silence_seconds(Endpoint(node))
        return silence_seconds > MAX_SOURCE_SILENCE_SECONDS

    def _add_batches(self, batches: Iterable[Batch]) -> None:
        for batch in batches:
            if compute_checksum(batch.data) != batch.checksum:
                raise CorruptDataError(f"a batch of {batch.stream_id!r} was damaged in transit")
            self.store.add(batch)

    async def _build_listing(self, stream: Stream) -> Listing:
        state = self.streams.observe(stream)
        batches = self.store.list_batches(stream.stream_id) if state else None
        is_fenced = state is None or state.is_fenced
        accepted_losses = state.accepted_losses if state else {}
        version = state.placement_version if state else 0
        await self.store.log.flush()
        epochs = self.get_epochs(stream.replicas)
        return Listing(epochs, batches, is_fenced, accepted_losses, version)

    def get_epochs(self, node_names: Iterable[str]) -> dict[str, int]:
        if self.store.log.is_closed:  # a successor trusts the final checkpoint at once
            raise UnavailableError(f"{self.name} is stopping")
        epochs = {node: self.epochs.get(node, 0) for node in node_names}
        epochs[self.name] = self.epoch
        return epochs
