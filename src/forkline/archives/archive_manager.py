"""Replacing a closed stream's batches by an archive, and keeping archives on the right nodes."""

from contextlib import suppress

from msgspec.structs import replace

from forkline.archives.archive_mover import ArchiveMover
from forkline.archives.archive_producer import ArchiveProducer
from forkline.archives.archive_schedule import ArchiveSchedule
from forkline.archives.archive_transfer import CHECK_TIMEOUT_SECONDS, ArchiveTransfer
from forkline.archives.archive_verifier import ArchiveVerifier
from forkline.archives.salvage import salvage_archive
from forkline.archives.tier.archive_tier import ArchiveTier
from forkline.errors import StorageFullError, UnavailableError
from forkline.metadata.model import Run, StoredObject, Stream
from forkline.replication.lost_streams import is_stream_lost, set_missing
from forkline.replication.quorum import Quorums
from forkline.replication.reducers import Reducers
from forkline.replication.replica import Replica
from forkline.replication.replica_messages import (
    Blocker,
    CopyState,
    InspectCopy,
    ObtainArchive,
    QuorumReply,
)
from forkline.replication.witness.confirmation import ConfirmedRuns
from forkline.storage.batch_sets import unite_batches

MAX_BLOCKER_COUNT = 1000  # beyond this, the status only counts sealed runs that lack an archive
NO_OBJECT_STORE_MESSAGE = "archives are in an object store; start the node with --object-store-url"


class ArchiveManager:
    """A replica's decisions on building, copying, moving and removing archives.

    Invariants: an archive is installed only if its digest is the stream's. A stream becomes
    archived only when a majority has the archive, and its batches are dropped only after that, or
    once the run is deleted. A move adds the new copy first, and a node removes its data of a stream
    that has left it only after every replica has verified its archive. An uploaded stream needs no
    file on any node: its object takes the place of those copies.
    """

    def __init__(
        self, replica: Replica, quorums: Quorums, runs: ConfirmedRuns, reducers: Reducers
    ) -> None:
        self.verifier = ArchiveVerifier(replica.archives, reducers)
        self.schedule = ArchiveSchedule(replica)
        self.transfer = ArchiveTransfer(replica, self.verifier, self.schedule)
        self.producer = ArchiveProducer(replica, runs, reducers, self.schedule, self.transfer)
        self.mover = ArchiveMover(replica, runs, self.verifier, self.transfer)
        self.tier: ArchiveTier | None = None  # its owner sets it if the node has an object store
        self._replica = replica
        self._context = replica.context
        self._archives = replica.archives
        self._quorums = quorums
        self._runs = runs
        self._archived_ids: set[str] = set()  # streams that this node has marked as archived

    def needs_work(self, run: Run, stream: Stream) -> bool:
        """Whether `reconcile_stream` would do anything."""
        stream_id = stream.stream_id
        has_batches = stream_id in self._replica.store.streams
        if stream.is_abandoned and not run.is_deleted:
            return has_batches or self._archives.has_file(stream_id)
        if stream.stored_object and not run.is_deleted:
            return (
                has_batches
                or (stream.is_missing and self._replica.name in stream.replicas)
                or self._has_unusable_copy(run, stream)
                or self.mover.needs_move(run, stream)
            )
        if run.is_deleted or self._replica.name not in stream.replicas:
            return has_batches or self._archives.has_file(stream_id)
        return (stream.state == "closed" and stream_id not in self._archived_ids) or (
            stream.state == "archived"
            and (
                has_batches
                or stream.is_missing
                or not self._archives.has_intact_archive(stream_id)
                or self.mover.needs_move(run, stream)
            )
        )

    def lacks_space(self, stream_id: str) -> bool:
        """Whether the disk is full, or the stream's archive recently did not fit on it."""
        return self._replica.is_storage_full() or self.transfer.backoff.is_waiting(stream_id)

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
        elif stream.stored_object and not run.is_deleted:
            await self._reconcile_uploaded_stream(run, stream, stream.stored_object)
        elif has_left:
            if self.needs_work(run, stream):
                if not run.is_deleted:
                    await self.mover.require_verified_replicas(run, stream)
                    await self.producer.salvage_lost_batches(run, stream)
                with suppress(StorageFullError):  # deleting runs must free a full disk
                    # Neither a recovery nor a later value may bring the stream back.
                    if (await self._runs.confirm_run(run)).version > run.version:
                        raise UnavailableError(f"run {run.run_id!r} has changed")
            self._drop_batches(stream)
            self.mover.forget_stream(stream.stream_id)
            await self._archives.remove(stream.stream_id)
        elif stream.is_final:
            if stream.state == "closed" or stream.stream_id in self._replica.store.streams:
                await self.verifier.verify_inherited_archive(stream)
            await self.verifier.reverify_archive(stream)
            is_waiting = self.schedule.is_waiting_for_builder(stream)
            if not self._archives.has_intact_archive(stream.stream_id):
                if is_waiting and not self.transfer.has_offer(stream.stream_id):
                    return
                try:
                    await self.producer.obtain_archive(run, stream)
                except (UnavailableError, StorageFullError):
                    if stream.state == "archived":
                        self._restore_dropped_batches(stream.stream_id)
                    await self._report_loss(run, stream)
                    if stream.state == "archived":
                        await self._replicate_remaining_batches(run, stream)
                    raise
            await self._report_loss(run, stream)
            if stream.state == "closed":
                if not is_waiting:
                    await self._confirm_archived(run, stream)
            else:
                await self.producer.salvage_lost_batches(run, stream)
                self._drop_batches(stream)
                await self.mover.move_stream(run, stream)

    def _restore_dropped_batches(self, stream_id: str) -> None:
        """The log may have the only copy of a stream whose archive no replica supplies."""
        if self._replica.store.list_dropped_batches(stream_id):
            self._replica.store.restore_stream(stream_id)
            self.producer.mismatched_ids.discard(stream_id)

    async def _replicate_remaining_batches(self, run: Run, stream: Stream) -> None:
        """Keep a second copy of what the logs have of an archived stream without an archive."""
        await self.producer.copy_mismatched_batches(stream)
        if self.describe_copy(stream.stream_id, is_archived=True).mismatched_batches:
            await self.mover.add_second_member(run, stream)

    async def _reconcile_uploaded_stream(
        self, run: Run, stream: Stream, stored: StoredObject
    ) -> None:
        self.mover.forget_stream(stream.stream_id)
        await self._report_loss(run, stream)
        await self.producer.salvage_lost_batches(run, stream)
        self._drop_batches(stream)
        await self.mover.move_stream(run, stream)
        await self.verifier.reverify_archive(stream)
        if self._has_unusable_copy(run, stream):
            if self.tier is None:
                raise UnavailableError(NO_OBJECT_STORE_MESSAGE)
            served = self._context.directory.reassign_stream(run, stream)
            await self.tier.cache.hand_over_archive(served)
            await self.tier.cache.evict_archive(stream.stream_id, stored)

    def _has_unusable_copy(self, run: Run, uploaded: Stream) -> bool:
        """Whether the stream's file is damaged, or no reader will ask this node for it."""
        stream_id = uploaded.stream_id
        return self._archives.has_file(stream_id) and not (
            self._replica.name in self._context.directory.reassign_stream(run, uploaded).replicas
            and self._archives.has_intact_archive(stream_id)
        )

    async def inspect_copy(self, request: InspectCopy) -> CopyState:
        stream_id = request.stream.stream_id
        state = self.describe_copy(stream_id, request.stream.manifest is None)
        if self.tier and not state.may_have_archive:
            return replace(state, may_have_archive=self.tier.may_have_object(stream_id))
        return state

    def describe_copy(self, stream_id: str, is_archived: bool) -> CopyState:
        has_archive = self._archives.has_intact_archive(stream_id)
        is_unverified = self.verifier.has_unverified_file(stream_id)
        batches = self._replica.store.list_batches(stream_id)
        dropped = {} if has_archive else self._replica.store.list_dropped_batches(stream_id)
        if is_archived and dropped:  # the next job of the run restores them
            batches = unite_batches([batches, dropped])
        elif is_archived and not self.producer.may_build_from_log(stream_id):
            return CopyState(has_archive, has_archive or is_unverified, {}, batches)
        return CopyState(has_archive, has_archive or is_unverified, batches, {})

    async def _report_loss(self, run: Run, stream: Stream) -> None:
        """Publish whether every replica has lost the records of the final `stream`.

        The loss of an unsealed run is committed to the metadata store, because other nodes must
        then refuse its records. That of a sealed run is only reported in this node's status: an
        unmounted volume would otherwise cause one commit for each of its runs.
        """
        stream_id, blockers = stream.stream_id, self._replica.run_blockers
        has_archive = bool(stream.stored_object) or self._archives.has_intact_archive(stream_id)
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
                directory = self.tier.layout.format_stream_directory(stream_id) if self.tier else ""
                blockers[stream_id] = Blocker(
                    missing_nodes=names, is_sealed=is_sealed, object_directory=directory
                )
        elif has_archive if stream.is_missing else is_lost:
            changed = set_missing(run, stream_id, is_lost)
            if committed := await self._context.registry.replace_run(changed, run):
                await self._runs.confirm_run(committed)

    async def _free_abandoned_stream(self, run: Run, stream: Stream) -> None:
        if self.needs_work(run, stream):
            await self._runs.confirm_run(run)
            await self.producer.salvage_lost_batches(run, stream)
            self._drop_batches(stream)
            if stream.kind != "roster" and self._archives.has_intact_archive(stream.stream_id):
                await salvage_archive(self._archives, stream)
            await self._archives.remove(stream.stream_id)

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

    def _drop_batches(self, stream: Stream) -> None:
        self._replica.streams.retire(stream)
        self._replica.store.drop_stream(stream.stream_id)
        self._archived_ids.discard(stream.stream_id)
        for part in self.schedule, self.transfer, self.producer:
            part.forget_stream(stream.stream_id)
