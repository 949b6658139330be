"""Replacing a closed stream's batches by an archive, and keeping archives on the right nodes."""

import asyncio
import functools
import logging
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

import msgspec
from msgspec.structs import replace

from forkline.batch_sets import omit_unfinished_transactions
from forkline.errors import CorruptDataError, ForklineError, StorageFullError, UnavailableError
from forkline.metadata.model import Run, Stream
from forkline.records.formats.archive_description import ArchiveDescription
from forkline.records.formats.archive_format import HEADER_WITHOUT_DESCRIPTION
from forkline.replication.archive_backoff import ArchiveBackoff
from forkline.replication.archive_placement import (
    Membership,
    get_membership,
    get_replica_rank,
    plan_next_replicas,
)
from forkline.replication.lost_streams import is_stream_lost, set_missing
from forkline.replication.quorum import Quorums
from forkline.replication.quorum_reader import select_final
from forkline.replication.reducers import Reducers
from forkline.replication.replica import FETCH_TIMEOUT_SECONDS, REPAIR_RESERVE_FRACTION, Replica
from forkline.replication.replica_messages import (
    Blocker,
    CheckArchive,
    CopyState,
    GetLoad,
    InspectCopy,
    NodeLoad,
    ObtainArchive,
    QuorumReply,
    ReadArchive,
    ReportCorruption,
    ScrubArchive,
)
from forkline.replication.salvage import require_unlisted, salvage_batches, salvage_unlisted_stream
from forkline.replication.witness.confirmation import ConfirmedRuns
from forkline.rpc.transport import Endpoint, call_replicas
from forkline.storage.log import CONGESTION_WINDOW_SECONDS

COPY_CHUNK_BYTES = 2**20
MIN_EVICTED_BYTES = 2**16
CHECK_TIMEOUT_SECONDS = 1.0
VERIFICATION_REUSE_SECONDS = 120.0
# One replica builds and the others copy. The next by rank builds only after this delay.
BUILD_TAKEOVER_SECONDS = 15.0
# For this share of that delay, the others send nothing and wait for the builder's `ObtainArchive`.
PASSIVE_FRACTION = 0.2
# Archives are never urgent, and share the disk and this process with the log's commits.
MAX_CONCURRENT_BUILDS = 1
MAX_CONCURRENT_COPIES = 2
# A larger stream stays in a congested log for up to this long: see journal/long-trials.md.
MIN_DEFERRED_BYTES = 2**20
MAX_DEFERRAL_SECONDS = 120.0
MAX_BLOCKER_COUNT = 1000  # beyond this, the status only counts sealed runs that lack an archive

logger = logging.getLogger(__name__)


class ArchiveManager:
    """A replica's decisions on building, copying, moving and removing archives.

    Invariants: an archive is installed only if its digest is the stream's. A stream becomes
    archived only when a majority has the archive, and its batches are dropped only after that, or
    once the run is deleted. A move adds the new copy first, and a node removes its data of a stream
    that has left it only after every replica has verified its archive.
    """

    def __init__(
        self, replica: Replica, quorums: Quorums, runs: ConfirmedRuns, reducers: Reducers
    ) -> None:
        self.corruption_count = 0
        self.is_urgent = (
            False  # the node is unready for lack of a stream, so no archive is deferred
        )
        self._replica = replica
        self._context = replica.context
        self._archives = replica.archives
        self._quorums = quorums
        self._runs = runs
        self._reducers = reducers
        self._backoff = ArchiveBackoff(replica)
        self._closed_since: dict[str, float] = {}
        self._attempted_ids: set[str] = set()  # closed streams that this node has begun to archive
        self._archived_ids: set[str] = set()  # those that it has marked as archived in the store
        self._holders: dict[str, str] = {}  # by stream ID: a peer that has offered its archive
        self._mismatched_ids: set[str] = set()  # streams whose batches here give another digest
        self._replicating_ids: set[str] = set()  # streams whose new replicas may lack the archive
        self._reverified_ids: set[str] = set()  # streams whose damaged file has had a second check
        self._build_slots = asyncio.Semaphore(MAX_CONCURRENT_BUILDS)
        self._copy_slots = asyncio.Semaphore(MAX_CONCURRENT_COPIES)
        # A second check of a damaged file would count it again, and could mark its replacement.
        self._verification_lock = asyncio.Lock()
        self._recent_verifications: dict[str, asyncio.Task[None]] = {}  # by stream ID

    def needs_work(self, run: Run, stream: Stream) -> bool:
        """Whether `reconcile_stream` would do anything."""
        stream_id = stream.stream_id
        has_batches = stream_id in self._replica.store.streams
        if stream.is_abandoned and not run.is_deleted:
            return has_batches or self._has_useless_file(stream)
        if run.is_deleted or self._replica.name not in stream.replicas:
            return has_batches or self._archives.has_file(stream_id)
        return (stream.state == "closed" and stream_id not in self._archived_ids) or (
            stream.state == "archived"
            and (
                has_batches
                or stream.is_missing
                or not self._archives.has_intact_archive(stream_id)
                or self._needs_move(run, stream)
            )
        )

    def lacks_copies(self, stream: Stream) -> bool:
        """Whether `stream` lacks replicas, or those that it has gained may lack its archive."""
        if stream.is_abandoned:
            return False
        is_replicating = stream.stream_id in self._replicating_ids
        return is_replicating or get_membership(self._context).lacks_replicas(stream)

    def lacks_space(self, stream_id: str) -> bool:
        """Whether the disk is full, or the stream's archive recently did not fit on it."""
        return self._replica.is_storage_full() or self._backoff.is_waiting(stream_id)

    async def reconcile_stream(self, run: Run, stream: Stream) -> None:
        """Bring the disk in line with `stream`.

        Raises:
            ForklineError: work remains; call again later.
        """
        has_left = run.is_deleted or self._replica.name not in stream.replicas
        if (stream.kind != "records" or run.sealed_at) and (has_left or stream.is_abandoned):
            self._replica.run_blockers.pop(stream.stream_id, None)
        if stream.is_abandoned and not run.is_deleted:
            await self._free_abandoned_stream(run, stream)
        elif has_left:
            if self.needs_work(run, stream):
                if not run.is_deleted:
                    await self._require_verified_replicas(run, stream)
                    await self._salvage_batches(run, stream)
                with suppress(StorageFullError):  # deleting runs must free a full disk
                    # Neither a recovery nor a later value may bring the stream back.
                    if (await self._runs.confirm_run(run)).version > run.version:
                        raise UnavailableError(f"run {run.run_id!r} has changed")
            self._drop_batches(stream)
            self._replicating_ids.discard(stream.stream_id)
            await self._archives.remove(stream.stream_id)
        elif stream.is_final:
            await self._reverify_archive(stream)
            is_waiting = self._is_waiting_for_builder(stream)
            if not self._archives.has_intact_archive(stream.stream_id):
                if is_waiting and stream.stream_id not in self._holders:
                    return
                try:
                    await self._obtain_archive(run, stream)
                except (UnavailableError, StorageFullError):
                    await self._report_loss(run, stream)
                    raise
            await self._report_loss(run, stream)
            if stream.state == "closed":
                if not is_waiting:
                    await self._confirm_archived(run, stream)
            else:
                await self._salvage_batches(run, stream)
                self._drop_batches(stream)
                await self._move_stream(run, stream)

    async def free_unlisted_streams(self, stream_ids: list[str]) -> None:
        """Save and drop the batches of one run's streams that a forced recovery has lost.

        Raises:
            ForklineError: work remains; call again later.
        """
        for stream_id in stream_ids:
            if stream_id in self._replica.store.streams:
                await require_unlisted(self._replica, self._runs, stream_id)
                async with self._build_slots:
                    with self._backoff.guard_write(stream_id):
                        await salvage_unlisted_stream(self._replica, self._reducers, stream_id)

    async def inspect_copy(self, request: InspectCopy) -> CopyState:
        return self.describe_copy(request.stream.stream_id, request.stream.manifest is None)

    def describe_copy(self, stream_id: str, is_archived: bool) -> CopyState:
        has_archive = self._archives.has_intact_archive(stream_id)
        is_unverified = self._archives.has_file(stream_id) and stream_id not in self._reverified_ids
        is_mismatched = is_archived and stream_id in self._mismatched_ids
        batches = {} if is_mismatched else self._replica.store.list_batches(stream_id)
        return CopyState(has_archive, has_archive or is_unverified, batches)

    async def _report_loss(self, run: Run, stream: Stream) -> None:
        """Publish whether the final `stream` is lost.

        An unsealed run must refuse records, maybe on other nodes, so the store says it. For sealed
        runs, unmounted volumes would then cause a commit each.
        """
        stream_id, blockers = stream.stream_id, self._replica.run_blockers
        has_archive = self._archives.has_intact_archive(stream_id)
        has_records = has_archive or (
            stream.manifest is not None
            and not self._replica.store.find_missing(stream_id, stream.manifest)
        )
        is_lost = not has_records and await is_stream_lost(self._context, stream)
        if run.result:
            is_sealed = stream.kind == "records"
            if has_archive or (is_sealed and not is_lost):
                blockers.pop(stream_id, None)
            # Without this blocker, that of the run's roster would advise `accept-loss`.
            elif is_lost and (
                len(blockers) < MAX_BLOCKER_COUNT
                or (is_sealed and any(other.stream_id in blockers for other in run.streams))
            ):
                names = tuple(sorted(stream.replicas))
                blockers[stream_id] = Blocker(missing_nodes=names, is_sealed=is_sealed)
        elif has_archive if stream.is_missing else is_lost:
            changed = set_missing(run, stream_id, is_lost)
            if committed := await self._context.registry.replace_run(changed, run):
                await self._runs.confirm_run(committed)

    def _has_useless_file(self, abandoned: Stream) -> bool:
        """An intact archive of records stays until its run is deleted: it is their only copy."""
        is_kept = abandoned.kind != "roster" and self._archives.has_intact_archive(
            abandoned.stream_id
        )
        return self._archives.has_file(abandoned.stream_id) and not is_kept

    async def _free_abandoned_stream(self, run: Run, stream: Stream) -> None:
        if self.needs_work(run, stream):
            await self._runs.confirm_run(run)
            await self._salvage_batches(run, stream)
            self._drop_batches(stream)
            if self._has_useless_file(stream):
                await self._archives.remove(stream.stream_id)

    def note_holder(self, stream: Stream, holder: str) -> None:
        """Have the next `reconcile_stream` copy the archive from `holder`."""
        self._holders[stream.stream_id] = holder

    async def verify_archive(self, stream: Stream) -> None:
        """Check the installed archive, and set or clear its mark as damaged."""
        stream_id = stream.stream_id
        async with self._verification_lock:
            if not self._archives.has_file(stream_id):
                return
            was_intact = self._archives.has_intact_archive(stream_id)
            try:
                await self._verify_file(stream, self._archives.get_path(stream_id))
            except CorruptDataError as error:
                if was_intact:
                    logger.error("the archive of %s is damaged: %s", stream_id, error)
                    self.corruption_count += 1
                    await self._archives.mark_damaged(stream_id)
            else:
                if not was_intact:
                    await self._archives.mark_intact(stream_id)

    async def verify_for_peer(self, stream: Stream) -> None:
        """Like `verify_archive`, but a peer's retry after a timeout gets the first outcome."""
        stream_id, tasks = stream.stream_id, self._recent_verifications

        def schedule_expiry(task: asyncio.Task[None]) -> None:
            has_failed = task.cancelled() or task.exception()
            delay_seconds = 0 if has_failed else VERIFICATION_REUSE_SECONDS
            task.get_loop().call_later(delay_seconds, tasks.pop, stream_id)

        if stream_id not in tasks:
            self._archives.require_archive(stream_id)
            tasks[stream_id] = asyncio.create_task(self.verify_archive(stream))
            tasks[stream_id].add_done_callback(schedule_expiry)
        await asyncio.shield(tasks[stream_id])

    async def _reverify_archive(self, stream: Stream) -> None:
        """A mark outlives its process, but a read error can end, and a file can be put back."""
        stream_id, archives = stream.stream_id, self._archives
        if archives.has_intact_archive(stream_id):
            self._reverified_ids.discard(stream_id)
        elif archives.has_file(stream_id) and stream_id not in self._reverified_ids:
            await self.verify_archive(stream)
            self._reverified_ids.add(stream_id)

    async def add_description(self, run: Run, stream: Stream) -> None:
        """Rewrite an archive of 0.1.0, so that it too holds its run's configuration and result."""
        stream_id, header = stream.stream_id, HEADER_WITHOUT_DESCRIPTION
        try:
            if not self._archives.has_intact_archive(stream_id) or (
                await self._archives.read(stream_id, 0, len(header)) != header
            ):
                return
            async with self._replace_archive(stream) as path, self._build_slots:
                check_archive_digest(stream, await self._write_archive(run, stream, path))
                self._archives.require_archive(stream_id)  # the run may have been deleted
        except ForklineError as error:
            logger.info("the next scrub will rewrite the archive of %s: %s", stream_id, error)

    def _measure_wait_seconds(self, stream: Stream) -> float:
        """Return for how long the stream's archive has been due. Negative while it is deferred."""
        now, store = asyncio.get_running_loop().time(), self._replica.store
        due_at = self._closed_since.setdefault(stream.stream_id, now)
        if (
            store.log.congested_until > due_at
            and not self.is_urgent
            and store.get_size(stream.stream_id) >= MIN_DEFERRED_BYTES
            and store.log.has_room_to_double()
        ):
            due_at = min(store.log.congested_until, due_at + MAX_DEFERRAL_SECONDS)
        return now - due_at

    @asynccontextmanager
    async def _acquire_slot(self, slots: asyncio.Semaphore, stream: Stream) -> AsyncIterator[None]:
        """Wait for one of `slots`, and then until the log leaves the disk some capacity."""
        async with slots:
            while (wait_seconds := self._measure_wait_seconds(stream)) < 0:
                await asyncio.sleep(max(-wait_seconds, CONGESTION_WINDOW_SECONDS))
            yield

    def _is_waiting_for_builder(self, stream: Stream) -> bool:
        return (
            stream.state == "closed"
            and not self.is_urgent
            and get_replica_rank(self._context, stream) > 0
            and self._measure_wait_seconds(stream) < PASSIVE_FRACTION * BUILD_TAKEOVER_SECONDS
        )

    async def _require_verified_replicas(self, run: Run, stream: Stream) -> None:
        """Raise unless every replica of a stream that has left this node has an intact archive.

        If none has one, this node becomes a replica again, so that they copy from it.
        """
        holders = await self._find_holders(stream) if stream.is_final else []
        if len(holders) == len(stream.replicas):
            transport = self._context.transport
            requests = dict.fromkeys(holders, ScrubArchive(stream))
            replies = await call_replicas(transport, requests, QuorumReply, CHECK_TIMEOUT_SECONDS)
            if replies and len(replies) == len(holders):
                return
        if stream.is_final and not holders:
            await self.verify_archive(stream)
            # An archive of a closed stream is from before a forced recovery of the metadata.
            if self._archives.has_intact_archive(stream.stream_id) or (
                stream.state == "archived" and stream.stream_id in self._replica.store.streams
            ):
                replicas = (*stream.replicas, self._replica.name)
                moved = run.replace_stream(
                    stream.stream_id, replicas=replicas, state="archived", manifest=None
                )
                await self._commit_move(moved, run)
        raise UnavailableError(f"a replica of {stream.stream_id!r} has yet to verify its archive")

    async def _salvage_batches(self, run: Run, stream: Stream) -> None:
        """A disk whose loss was accepted can return with the only copy of acknowledged records."""
        replica = self._replica
        is_lost = stream.is_abandoned or replica.name in stream.accepted_losses
        if is_lost and stream.kind != "roster" and stream.stream_id in replica.store.streams:
            run = run.replace_stream(stream.stream_id, is_abandoned=False)
            description = describe_archive(replace(run, sealed_at=None, result=None), stream)
            async with self._build_slots:
                with self._backoff.guard_write(stream.stream_id):
                    await salvage_batches(replica, self._reducers, run, stream, description)

    def _drop_batches(self, stream: Stream) -> None:
        self._replica.streams.retire(stream)
        self._replica.store.drop_stream(stream.stream_id)
        self._closed_since.pop(stream.stream_id, None)
        self._holders.pop(stream.stream_id, None)
        for stream_ids in self._mismatched_ids, self._attempted_ids, self._archived_ids:
            stream_ids.discard(stream.stream_id)

    async def _obtain_archive(self, run: Run, stream: Stream) -> None:
        # No peer has the archive before the first attempt of the replica that has the first rank.
        is_first = (
            stream.state == "closed"
            and get_replica_rank(self._context, stream) == 0
            and stream.stream_id not in self._attempted_ids
        )
        if is_first:
            self._attempted_ids.add(stream.stream_id)
        async with self._replace_archive(stream) as path:
            if is_first or not await self._copy_archive(stream, path):
                await self._build_archive(run, stream, path)

    @asynccontextmanager
    async def _replace_archive(self, stream: Stream) -> AsyncIterator[str]:
        """Yield a temporary path, and then install its file."""
        self._replica.require_disk_space(REPAIR_RESERVE_FRACTION)
        # A build that timed out may still be writing, so no temporary path is used twice.
        suffix = self._context.rng.randbytes(4).hex()
        path = f"{self._archives.get_path(stream.stream_id)}.partial-{suffix}"
        with self._backoff.guard_write(stream.stream_id) as attempt:
            try:
                yield path
                await self._archives.install(stream.stream_id, path)
            except (ForklineError, OSError):
                with suppress(OSError):  # the file may not exist yet
                    attempt.partial_bytes = self._archives.disk.get_size(path)
                await self._archives.remove_file(path)
                raise

    async def _copy_archive(self, stream: Stream, path: str) -> bool:
        """Copy a verified archive from any peer to `path`. Returns whether one had it."""
        holder = self._holders.pop(stream.stream_id, None)
        for peer in [holder] if holder else await self._find_holders(stream):
            try:
                async with self._acquire_slot(self._copy_slots, stream):
                    size = await self._download_archive(peer, stream, path)
                    await self._verify_file(stream, path)
            except CorruptDataError:
                report = ReportCorruption(stream.stream_id)
                self._context.transport.call(Endpoint(peer), report, object, CHECK_TIMEOUT_SECONDS)
                await self._archives.remove_file(path)
            else:
                # Evict the copy: the next one reuses its pages, which costs less than new memory.
                if size >= MIN_EVICTED_BYTES:
                    await self._archives.disk.run(functools.partial(self._archives.disk.sync, path))
                return True
        return False

    async def _find_holders(self, stream: Stream) -> list[str]:
        """Return the peers that have the archive."""
        checks = {
            peer: CheckArchive(stream) for peer in stream.replicas if peer != self._replica.name
        }
        transport = self._context.transport
        return list(await call_replicas(transport, checks, QuorumReply, CHECK_TIMEOUT_SECONDS))

    async def _download_archive(self, peer: str, stream: Stream, path: str) -> int:
        """Return the size of the file."""
        disk = self._archives.disk
        offset = 0
        while True:
            request = ReadArchive(stream.stream_id, offset, COPY_CHUNK_BYTES)
            data = await self._context.transport.call(
                Endpoint(peer), request, bytes, FETCH_TIMEOUT_SECONDS
            )
            self._replica.require_disk_space(REPAIR_RESERVE_FRACTION)
            await disk.run(functools.partial(disk.write, path, offset, [data]))
            offset += len(data)
            if len(data) < COPY_CHUNK_BYTES:
                return offset

    async def _build_archive(self, run: Run, stream: Stream, path: str) -> None:
        if stream.manifest is None:
            stream = self._guess_manifest(stream)
        await self._replica.pull_batches(stream, stream.manifest or {}, ())
        rank = get_replica_rank(self._context, stream)
        if rank and self._measure_wait_seconds(stream) < BUILD_TAKEOVER_SECONDS * rank:
            raise UnavailableError(f"another replica is archiving {stream.stream_id!r}")
        async with self._acquire_slot(self._build_slots, stream):
            # A peer may have taken over while this one waited for a slot.
            is_late = self._measure_wait_seconds(stream) >= BUILD_TAKEOVER_SECONDS
            if not (is_late and await self._copy_archive(stream, path)):
                digest = await self._write_archive(run, stream, path)
                if digest != stream.record_set_digest:
                    await self._correct_digest(run, run.get_stream(stream.stream_id), digest)
                    self._mismatched_ids.add(stream.stream_id)
                check_archive_digest(stream, digest)

    async def _correct_digest(self, run: Run, stream: Stream, archive_digest: str) -> None:
        """0.3.0 could close a stream with the digest of an index that held a record twice.

        The manifest defines the stream's records. If the archive and a new index of those agree,
        store their digest and raise `UnavailableError`, so that the next attempt uses it.
        """
        if stream.manifest is None or stream.incorrect_digest:
            return
        selection = select_final(run, replace(stream, record_set_digest=None))
        counts = await self._reducers.count_records(selection)
        if counts.record_set_digest != archive_digest:
            return
        logger.warning("correcting the digest with which %s was closed", stream.stream_id)
        corrected = run.replace_stream(
            stream.stream_id,
            record_set_digest=archive_digest,
            incorrect_digest=stream.record_set_digest,
            record_count=counts.record_count if stream.is_evacuated else 0,
        )
        await self._commit_move(corrected, run)
        raise UnavailableError(f"the digest of {stream.stream_id!r} has changed")

    def _guess_manifest(self, stream: Stream) -> Stream:
        """Treat an archived stream as closed with this log's batches. The digest then decides.

        A volume that returns can hold the batches of archives that only its stand-ins had.
        """
        batches = omit_unfinished_transactions(self._replica.store.list_batches(stream.stream_id))
        if not batches or stream.stream_id in self._mismatched_ids:
            raise UnavailableError(f"no reachable replica has the archive of {stream.stream_id!r}")
        return replace(stream, state="closed", manifest=batches)

    async def _write_archive(self, run: Run, stream: Stream, path: str) -> str:
        """Write the records that this node has of `stream` to `path`, and return their digest."""
        disk = self._archives.disk
        await disk.run(functools.partial(disk.write, path, 0, []))
        return await self._reducers.build_archive(
            select_final(run, stream), disk.get_absolute_path(path), describe_archive(run, stream)
        )

    async def _verify_file(self, stream: Stream, path: str) -> None:
        absolute_path = self._archives.disk.get_absolute_path(path)
        check_archive_digest(stream, await self._reducers.verify_archive(absolute_path))

    async def _confirm_archived(self, run: Run, stream: Stream) -> None:
        request = ObtainArchive(stream, self._replica.name)
        # Only an archived stream can gain replicas in place of a removed majority.
        voters = self._context.directory.select_voters(stream)
        voters = voters if self._replica.name in voters.replicas else stream
        await self._quorums.gather(voters, request, QuorumReply, CHECK_TIMEOUT_SECONDS)
        run = await self._context.registry.get_run(run.run_id)
        if run.is_unconfirmed or stream.kind != "records" or run.state != "sealed":
            run = await self._runs.confirm_run(run)  # another close may yet need the batches
        current = run.get_stream(stream.stream_id)
        is_due = (current.state, current.record_set_digest) == ("closed", stream.record_set_digest)
        # A run stays active during its restore, so that the status names it.
        if is_due and not (run.is_deleted or run.is_restoring):
            archived = run.replace_stream(stream.stream_id, state="archived", manifest=None)
            if await self._context.registry.replace_run(archived, run):
                self._archived_ids.add(stream.stream_id)

    def _needs_move(self, run: Run, stream: Stream) -> bool:
        replicas = plan_next_replicas(run, stream, get_membership(self._context))
        return replicas != stream.replicas or self.lacks_copies(stream)

    async def _move_stream(self, run: Run, stream: Stream) -> None:
        """Take one step toward the nodes that should hold the archive: add first, then remove."""
        if not self._needs_move(run, stream):
            return
        membership = get_membership(self._context)
        if membership.lacks_replicas(stream):
            self._replicating_ids.add(stream.stream_id)
        replicas = await self._plan_move(run, stream, membership)
        awaits_copies = replicas == stream.replicas and self.lacks_copies(stream)
        if len(replicas) < len(stream.replicas) or awaits_copies:
            replicas = await self._replace_full_replicas(run, stream, membership, replicas)
        if len(replicas) <= len(stream.replicas):
            if replicas in ((), stream.replicas) and membership.lacks_replicas(stream):
                raise UnavailableError(f"no node can take a copy of {stream.stream_id!r} yet")
            if not {self._replica.name, *await self._find_holders(stream)} >= {*replicas}:
                raise UnavailableError(f"the new replicas of {stream.stream_id!r} lack its archive")
        if replicas == stream.replicas:
            self._replicating_ids.discard(stream.stream_id)
            return
        await self._commit_move(run.replace_stream(stream.stream_id, replicas=replicas), run)

    async def _plan_move(self, run: Run, stream: Stream, membership: Membership) -> tuple[str, ...]:
        """Like `plan_next_replicas`, but adds no full node. A roster must follow its records."""
        replicas = plan_next_replicas(run, stream, membership)
        while len(replicas) > len(stream.replicas) and stream.kind != "roster":
            requests = {replicas[-1]: GetLoad(stream.stream_id)}
            transport = self._context.transport
            loads = await call_replicas(transport, requests, NodeLoad, CHECK_TIMEOUT_SECONDS)
            if not any(load.is_storage_full for load in loads.values()):
                break
            nodes = {name: node for name, node in membership.nodes.items() if name not in loads}
            membership = membership._replace(nodes=nodes)
            replicas = max(stream.replicas, plan_next_replicas(run, stream, membership), key=len)
        return replicas

    async def _replace_full_replicas(
        self, run: Run, stream: Stream, membership: Membership, staying: tuple[str, ...]
    ) -> tuple[str, ...]:
        """Plan again as if those of `staying` that are full and lack the archive were draining.

        Concurrent moves all choose a node before their copies fill it.
        """
        if stream.kind == "roster":
            return staying
        holders = {self._replica.name, *await self._find_holders(stream)}
        members = membership.list_members(stream.replicas)
        requests = {name: GetLoad(stream.stream_id) for name in members if name not in holders}
        transport = self._context.transport
        loads = await call_replicas(transport, requests, NodeLoad, CHECK_TIMEOUT_SECONDS)
        full_nodes = {
            name: replace(membership.nodes[name], membership="draining")
            for name, load in loads.items()
            if load.is_storage_full and name in membership.nodes
        }
        membership = membership._replace(nodes={**membership.nodes, **full_nodes})
        replicas = await self._plan_move(run, stream, membership)
        has_replacements = len(replicas) >= len(staying) and replicas != stream.replicas
        return replicas if has_replacements else staying

    async def _commit_move(self, moved: Run, run: Run) -> None:
        if run.state == "open":  # cached values of the run name the archive's nodes
            moved = moved.advance_placement()
        if committed := await self._context.registry.replace_run(moved, run):
            await self._runs.confirm_run(committed)


def describe_archive(run: Run, stream: Stream) -> bytes:
    stream_ids = [item.stream_id for item in run.record_streams if stream.kind == "records"]
    description = ArchiveDescription(
        run_id=run.run_id,
        content=stream.kind,
        part_index=stream_ids.index(stream.stream_id) if stream_ids else 0,
        part_count=len(stream_ids) or 1,
        config=replace(run.config, labels=run.labels),  # A label can mark the run as partial.
        created_at=run.created_at,
        sealed_at=run.sealed_at,
        result=msgspec.Raw(run.result if stream.kind == "records" and run.result else b"null"),
    )
    return msgspec.json.encode(description)


def check_archive_digest(stream: Stream, digest: str) -> None:
    if digest != stream.record_set_digest:
        raise CorruptDataError(
            f"the archive of {stream.stream_id!r} has record set digest {digest}, "
            f"expected {stream.record_set_digest}"
        )
