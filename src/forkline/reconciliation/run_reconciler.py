"""The jobs that bring a replica's disk in line with a run's value in the metadata store."""

import asyncio
import functools
import itertools
import logging

from msgspec.structs import replace

from forkline.archives.archive_manager import ArchiveManager
from forkline.archives.result_archiver import ResultArchiver
from forkline.cluster_schema import PendingRun
from forkline.errors import ForklineError, RunNotFoundError, StorageFullError, UnavailableError
from forkline.metadata.model import Run, Stream, get_run_id
from forkline.reconciliation.catch_up import CatchUp
from forkline.reconciliation.last_copies import LastCopies
from forkline.replication.blockers import find_removed_quorum
from forkline.replication.metadata_poller import MetadataPoller
from forkline.replication.replica import Replica
from forkline.replication.replica_messages import (
    ApplyRun,
    CheckArchive,
    ObtainArchive,
    QuorumReply,
    ScrubArchive,
)
from forkline.replication.witness.confirmation import ConfirmedRuns
from forkline.replication.witness.store_witness import Witness
from forkline.rpc.transport import Handlers
from forkline.utils.concurrency import Jobs

MAX_JOB_COUNT = 256
MAX_LISTED_PENDING_RUNS = 20

logger = logging.getLogger(__name__)


class RunReconciler:
    """Runs a job for each pending run, which archives, copies, moves or deletes its streams.

    A run is pending while this node has work for it. At most one job works on a run, and the run
    stays pending until a job has finished with its latest version. Every step of a job can be
    repeated, so a crash between two steps loses nothing.
    """

    def __init__(
        self,
        replica: Replica,
        archiver: ArchiveManager,
        witness: Witness,
        runs: ConfirmedRuns,
        poller: MetadataPoller,
        catch_up: CatchUp,
        group: asyncio.TaskGroup,
    ) -> None:
        self.results = ResultArchiver(replica, witness, runs, archiver)
        self.last_copies = LastCopies(replica)
        self.removed_names: set[str] = set()  # of nodes; `Reconciler` updates it at each poll
        # By run ID, the newest version that has shown work for this node, or 0 if it is unknown.
        self.pending_versions: dict[str, int] = {}
        self.missing_archives: set[str] = set()  # IDs of pending runs whose records the disk lacks
        self.under_replicated_ids: dict[str, None] = {}  # an ordered set of run IDs
        self.orphaned_runs: dict[str, Run] = {}  # runs that node removals left without a quorum
        self.restoring_ids: set[str] = set()  # runs that were `is_restoring`, and may still be
        self._replica = replica
        self._registry = replica.context.registry
        self._archiver = archiver
        self._tier = archiver.tier
        self._witness = witness
        self._runs = runs
        self._poller = poller
        self._catch_up = catch_up
        self._reconcile_jobs: Jobs[str] = Jobs(group)
        self._reconcile_events: dict[str, asyncio.Event] = {}  # each is set when its job ends
        self._pending_errors: dict[str, str] = {}  # of the runs whose last job has failed
        self._reported_runs: set[str] = set()  # those of `missing_archives` that were logged
        self._storage_full_run_ids: set[str] = set()  # whose lack of disk space was logged
        self._inactive_stream_ids: dict[str, list[str]] = {}  # of the replayed log, by run ID
        if self._tier:
            self._tier.listeners.append(self._request_comparison)

    def get_handlers(self) -> Handlers:
        return {
            ApplyRun: self.apply_run,
            ObtainArchive: self.obtain_archive,
            ScrubArchive: self.scrub_archive,
            **self.results.get_handlers(),
        }

    def mark_inactive_streams(self) -> None:
        """At a start, mark the runs as pending whose streams are in the log but are not active."""
        for stream_id in self._replica.store.streams:
            if stream_id not in self._replica.streams.states:
                self.pending_versions.setdefault(get_run_id(stream_id), 0)
                self._inactive_stream_ids.setdefault(get_run_id(stream_id), []).append(stream_id)

    async def retry_pending_runs(self) -> None:
        for run_id in list(itertools.islice(self.pending_versions, MAX_JOB_COUNT)):
            self._start_reconciling(run_id)

    async def apply_run(self, request: ApplyRun) -> None:
        run = await self._registry.get_run(request.run_id)
        await self._witness.observe_runs([run])
        for stream in run.streams if run.is_deleted else ():
            self._replica.streams.retire(stream)
        self.pending_versions.setdefault(run.run_id, run.version)
        self._start_reconciling(run.run_id)

    async def obtain_archive(self, request: ObtainArchive) -> QuorumReply:
        replica, stream = self._replica, request.stream
        run_id = get_run_id(stream.stream_id)
        is_inherited = replica.archives.is_inherited(stream.stream_id)
        if is_inherited or not replica.archives.has_intact_archive(stream.stream_id):
            if run_id not in self.pending_versions:
                await self.apply_run(ApplyRun(run_id))
            self._archiver.transfer.note_holder(stream, request.holder)
            self._start_reconciling(run_id)
            await self._reconcile_events[run_id].wait()
        replica.archives.require_archive(stream.stream_id)
        if replica.archives.is_inherited(stream.stream_id):
            raise UnavailableError(f"the archive of {stream.stream_id!r} is not yet verified")
        return QuorumReply(replica.get_epochs(stream.replicas))

    async def scrub_archive(self, request: ScrubArchive) -> QuorumReply:
        replica, stream = self._replica, request.stream
        await self._archiver.verifier.verify_for_peer(stream)
        if not replica.archives.has_intact_archive(stream.stream_id):
            self._request_comparison(get_run_id(stream.stream_id))
        return await replica.check_archive(CheckArchive(stream))

    def _request_comparison(self, run_id: str) -> None:
        """Have a job compare the disk with the run's value in the store."""
        self.pending_versions.setdefault(run_id, 0)

    def list_pending_runs(self) -> list[PendingRun]:
        errors = self._pending_errors
        run_ids = itertools.chain(errors, (i for i in self.pending_versions if i not in errors))
        return [
            PendingRun(run_id, errors.get(run_id))
            for run_id in itertools.islice(run_ids, MAX_LISTED_PENDING_RUNS)
        ]

    def _list_streams(self, run: Run) -> list[Stream]:
        """Return the streams of `run`, and for a deleted run also its other streams in the log.

        After a recovery of the metadata store, a tombstone can omit a stream that the log still
        has.
        """
        stream_ids = self._inactive_stream_ids.get(run.run_id, ()) if run.is_deleted else ()
        return [*run.streams, *(replace(run.streams[0], stream_id=key) for key in stream_ids)]

    def has_work(self, run: Run) -> bool:
        return any(self._archiver.needs_work(run, stream) for stream in self._list_streams(run))

    def _needs_checksum(self, run: Run) -> bool:
        """Return whether an earlier release stored `run`, and this node is in its home group.

        Confirming such a value commits it again with a checksum.
        """
        return not run.has_checksum and self._witness.layout.is_home(self._replica.name, run.run_id)

    def _needs_confirmation(self, run: Run) -> bool:
        """Return whether a job must confirm `run`, for its checksum or for its deletion.

        A damaged disk does not recover the streams of a deleted run, so it would count as damaged
        until some node confirms the tombstone.
        """
        replica = self._replica
        streams = run.streams if run.is_deleted and run.is_unconfirmed else ()
        return self._needs_checksum(run) or any(
            replica.name in s.replicas and not s.is_final and replica.streams.is_damaged(s)
            for s in streams
        )

    def follow_run(self, run: Run) -> None:
        self.mark_if_pending(run)
        if run.run_id in self.pending_versions and len(self._reconcile_jobs) < MAX_JOB_COUNT:
            self._start_reconciling(run.run_id)

    def mark_if_pending(self, run: Run) -> None:
        self._catch_up.track_run(run)
        if self._tier:
            self._tier.track_run(run)
        self.results.track_run(run)
        if run.is_restoring:
            self.restoring_ids.add(run.run_id)
        else:
            self.restoring_ids.discard(run.run_id)
        # A running job may yet install an archive that this version removes.
        is_pending = run.run_id in self.pending_versions
        if is_pending or self.has_work(run) or self._needs_confirmation(run):
            self.pending_versions[run.run_id] = max(
                run.version, self.pending_versions.get(run.run_id, 0)
            )
            self._note_missing_archives(run, has_failed=False)
        # Such a run may have no replica left, so its home group reports it too.
        if find_removed_quorum(run, self.removed_names):
            self.orphaned_runs[run.run_id] = run
        else:
            self.orphaned_runs.pop(run.run_id, None)
        self._note_missing_replicas(run)

    def _note_missing_replicas(self, run: Run) -> None:
        """Record whether `run` has too few copies, and whether this node may hold the last one.

        `run` can be outdated, so its unarchived streams are taken from the poller.
        """
        active = self._poller.active_runs.get(run.run_id)
        streams = self._poller.list_logged_streams(active) if active else []
        if not run.is_deleted:
            name = self._replica.name
            streams += (s for s in run.streams if s.state == "archived" and name in s.replicas)
            streams = [stream for stream in streams if not (run.result and stream.stored_object)]
        if run.run_id not in self.orphaned_runs and any(
            map(self._archiver.mover.lacks_copies, streams)
        ):
            self.under_replicated_ids[run.run_id] = None
        else:
            self.under_replicated_ids.pop(run.run_id, None)
        streams = [stream for stream in streams if not stream.stored_object]
        self.last_copies.track_run(run.run_id, streams, self.removed_names)

    def _note_missing_archives(self, run: Run, *, has_failed: bool) -> None:
        if not run.is_deleted and any(self._lacks_records(s, has_failed) for s in run.streams):
            self.missing_archives.add(run.run_id)
        elif has_failed and run.version >= self.pending_versions[run.run_id]:
            self.missing_archives.discard(run.run_id)  # the job failed after it had copied them

    def _lacks_records(self, stream: Stream, has_failed: bool) -> bool:
        """Whether this node should hold a final stream, and has neither its archive nor batches."""
        replica, stream_id = self._replica, stream.stream_id
        is_expected = (
            stream.is_final and replica.name in stream.replicas and not stream.is_abandoned
        )
        if (
            not is_expected
            or stream.stored_object
            or replica.archives.has_intact_archive(stream_id)
        ):
            return False
        if stream.manifest is not None:
            return bool(replica.store.find_missing(stream_id, stream.manifest))
        return has_failed or not self._catch_up.has_logged_records(stream_id)

    def _start_reconciling(self, run_id: str) -> None:
        self._reconcile_jobs.start(run_id, functools.partial(self._reconcile_run, run_id))
        self._reconcile_events.setdefault(run_id, asyncio.Event())

    async def _read_pending_run(self, run_id: str) -> Run:
        """Return the run's value: this node's copy if that is recent enough, or else the store's.

        Only a replica of the run may use its copy, because it is notified of the next change.
        """
        copy = self._witness.copies.get_cached_copy(run_id) if self._witness.has_all_runs else None
        is_replica = copy is not None and copy.run.has_replica(self._replica.name)
        if copy and is_replica and 0 < self.pending_versions[run_id] <= copy.run.version:
            return copy.run
        run = await self._registry.get_run(run_id)
        if run.is_active and run_id in self._inactive_stream_ids:
            await self._registry.verify_active_entry(run_id)
        await self._witness.observe_runs([run])
        return run

    async def _reconcile_streams(self, run: Run) -> None:
        """Raise the first error after all streams: a roster can wait for a later stream's move."""
        errors = []
        for stream in self._list_streams(run):
            try:
                await self._archiver.reconcile_stream(run, stream)
            except ForklineError as error:
                errors.append(error)
                is_missing = not run.is_deleted and self._lacks_records(stream, has_failed=True)
                if is_missing and run.run_id not in self._reported_runs:
                    self._reported_runs.add(run.run_id)
                    logger.warning("the archive of run %s is missing: %s", run.run_id, error)
        if errors:
            raise errors[0]
        await self._free_unlisted_streams(run.run_id, {s.stream_id for s in run.streams})

    async def _free_unlisted_streams(self, run_id: str, listed_ids: set[str]) -> None:
        stream_ids = self._inactive_stream_ids.get(run_id, ())
        await self._archiver.producer.free_unlisted_streams(
            [i for i in stream_ids if i not in listed_ids]
        )

    async def _reconcile_run(self, run_id: str) -> None:
        run = None
        try:
            try:
                run = await self._read_pending_run(run_id)
            except RunNotFoundError:
                if self.pending_versions[run_id]:
                    raise
                await self._free_unlisted_streams(run_id, set())
                self._pending_errors.pop(run_id, None)
                if not self.pending_versions[run_id]:  # else the run has been stored meanwhile
                    del self.pending_versions[run_id]
                return
            self._catch_up.track_run(run)
            await self._reconcile_streams(run)
            if not self._witness.needs_copy(run):  # its last archive has left this disk
                await self._witness.observe_runs([run])
            if self._needs_confirmation(run):
                await self._runs.read_run(run_id)
        except ForklineError as error:
            level = logging.DEBUG if isinstance(error, UnavailableError) else logging.WARNING
            if isinstance(error, StorageFullError):
                level = logging.DEBUG if run_id in self._storage_full_run_ids else level
                self._storage_full_run_ids.add(run_id)
            logger.log(level, "run %s is not reconciled: %s", run_id, error)
            self._pending_errors[run_id] = str(error)
            # Move the run to the end, so that the other pending runs are retried first.
            self.pending_versions[run_id] = self.pending_versions.pop(run_id)
            if run is not None:
                self._note_missing_archives(run, has_failed=True)
        else:
            version = self.pending_versions.pop(run_id)
            self._pending_errors.pop(run_id, None)
            if version > run.version:
                self.pending_versions[run_id] = version
            self.missing_archives.discard(run_id)
            self._reported_runs.discard(run_id)
            self._storage_full_run_ids.discard(run_id)
            self.mark_if_pending(run)
        finally:
            self._reconcile_events.pop(run_id).set()
