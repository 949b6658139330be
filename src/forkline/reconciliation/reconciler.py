"""Keeping a replica in line with the metadata store: reconciling, sweeping and scrubbing."""

import asyncio
import functools
import itertools
import logging
import math
import operator
from collections import deque
from collections.abc import AsyncIterator, Iterable
from typing import Literal, NoReturn

from msgspec.structs import replace

from forkline.archives.archive_manager import NO_OBJECT_STORE_MESSAGE, ArchiveManager
from forkline.archives.archive_placement import get_membership
from forkline.archives.archive_uploads import ArchiveUploads
from forkline.archives.descriptions import read_file_description
from forkline.archives.result_archiver import ResultArchiver
from forkline.errors import ForklineError, RunNotFoundError, StorageFullError, UnavailableError
from forkline.metadata.cluster_flags import RESTORED_COPY_KEY
from forkline.metadata.model import Node, Run, Stream, get_run_id
from forkline.reconciliation.catch_up import CatchUp
from forkline.reconciliation.last_copies import LastCopies
from forkline.reconciliation.redundancy_check import RedundancyCheck
from forkline.replication.blockers import MAX_NAMED_RUNS, find_removed_quorum
from forkline.replication.metadata_poller import MetadataPoller
from forkline.replication.recovery.repair import Repairer
from forkline.replication.replica import Replica
from forkline.replication.replica_messages import (
    ApplyRun,
    Blocker,
    CheckArchive,
    CheckLastCopies,
    CheckRedundancy,
    CheckRestoredCopy,
    CountUnderReplicatedRuns,
    GetLoad,
    GetStatus,
    InspectCopy,
    ListBlockers,
    NodeLoad,
    ObtainArchive,
    QuorumReply,
    ReportCopies,
    ReportCorruption,
    ScrubArchive,
    StartScrub,
)
from forkline.replication.space_reclaimer import SpaceReclaimer
from forkline.replication.witness.confirmation import ConfirmedRuns
from forkline.replication.witness.run_counts import UnderReplicatedCounts
from forkline.replication.witness.store_witness import Witness
from forkline.replication.witness.witness_messages import ReportDeletionBlocker
from forkline.rpc.transport import Handlers
from forkline.schema import ObjectStoreStatus, PendingRun, ReplicaStatus
from forkline.utils.concurrency import Jobs, repeat_forever

POLL_INTERVAL_SECONDS = 0.5
# Of all nodes together. A poll only follows up: confirmations bring each urgent change at once.
MAX_POLLS_PER_SECOND = 50
REPAIR_INTERVAL_SECONDS = 1.0
RECOVERY_INTERVAL_SECONDS = 0.1
MAX_COMPARISON_AGE_SECONDS = 10.0  # a poll and two repairs take about 3 s
ARCHIVE_CHECK_SECONDS = 1.0
SCRUB_INTERVAL_SECONDS = 7 * 86_400.0
MAX_JOB_COUNT = 256
MAX_LISTED_PENDING_RUNS = 20
SWEEP_PAGE_SIZE = 100

logger = logging.getLogger(__name__)


# A comparison of runs with the disk's records. local: of the disk's copies of the unsettled runs.
# copies: of all its copies. store: of all runs of the store, which also fills those copies. scrub:
# that, and every checksum.
_Sweep = Literal["local", "copies", "store", "scrub"]


class Reconciler:
    """A replica's background loops: polling, repair, archiving, scrubbing and freeing space.

    Invariants: at most one job works on a run, and a run stays pending until a job has finished
    with its latest version. Every step can be repeated, so a crash between two loses nothing.
    """

    def __init__(
        self,
        replica: Replica,
        archiver: ArchiveManager,
        witness: Witness,
        runs: ConfirmedRuns,
        group: asyncio.TaskGroup,
    ) -> None:
        self.poller = MetadataPoller(replica, witness, self._has_work)
        self._replica = replica
        self._is_restored_copy: bool | None = None  # None until the store has answered
        self._registry = replica.context.registry
        self._archiver = archiver
        self._witness = witness
        self._deletion_blockers: dict[str, Blocker] = {}  # by stream ID
        self._runs = runs
        self._repairer = Repairer(replica, Jobs(group))
        self._catch_up = CatchUp(
            replica, witness, self.poller, archiver, self._repairer, self._has_found_missing_runs
        )
        self._poll_jobs: Jobs[str] = Jobs(group)
        self._redundancy_check = RedundancyCheck(
            replica, self._catch_up, self._repairer, self.poller, self._start_run_poll
        )
        self._reconcile_jobs: Jobs[str] = Jobs(group)
        self._reconcile_events: dict[str, asyncio.Event] = {}  # each is set when its job ends
        self._verify_jobs: Jobs[str] = Jobs(group)
        # Runs for which this node has work, with the newest version that has shown it.
        self._pending_versions: dict[str, int] = {}
        self._pending_errors: dict[str, str] = {}  # of those runs whose last job has failed
        self._missing_archives: set[str] = (
            set()
        )  # those of `_pending_versions` that lack stored records
        self._reported_runs: set[str] = set()  # those of `_missing_archives` that were logged
        self._storage_full_run_ids: set[str] = set()  # whose lack of disk space was logged
        self._inactive_stream_ids: dict[str, list[str]] = {}  # of the replayed log, by run ID
        self._has_swept = False
        # Starts and losses of files so far, and how many of them preceded the last finished sweep.
        self._loss_count, self._swept_loss_count = 1, 0
        # The damage may have interrupted a scrub, and is a reason for one in any case.
        self._requested_sweeps: list[_Sweep] = [
            "scrub" if replica.store.log.has_stopped_for_damage else "local"
        ]
        self._scrubbed_at = asyncio.get_running_loop().time()
        # `poller.polled_at` before each of the last two repairs. What the disk lacked at the first
        # of these times, it has since copied or reports in its status.
        self._comparison_times = deque([self._scrubbed_at], maxlen=2)
        if replica.archives.sizes and not witness.copies.header.is_complete:
            self._scrubbed_at = -math.inf  # the archives are of 0.1.0, or the disk is damaged
        self._nodes: dict[str, Node] | None = None
        self._member_names: set[str] = set()
        self._removed_names: set[str] = set()
        self._membership_key: tuple[int, int] | None = None
        self._under_replicated_ids: dict[str, None] = {}  # of runs
        self._last_copies = LastCopies(replica)
        self._copied_slots = witness.copies.header.copied_slots
        self._orphaned_runs: dict[str, Run] = {}  # those that removals have left without a quorum
        self.poller.listeners += [self._follow_run, self._repairer.track_run]
        self._tier = archiver.tier
        self._results = ResultArchiver(replica, witness, runs, archiver)
        self._uploads = ArchiveUploads(replica, archiver.verifier)
        self._unswept_paths: set[str] = set()  # of the files whose runs the last sweep has omitted
        if self._tier:
            self._tier.listeners.append(self._request_comparison)

    def get_handlers(self) -> Handlers:
        return {
            ApplyRun: self.apply_run,
            CheckLastCopies: self.check_last_copies,
            CheckRedundancy: self._redundancy_check.check_redundancy,
            CheckRestoredCopy: self.check_restored_copy,
            CountUnderReplicatedRuns: self.count_under_replicated_runs,
            GetLoad: self.get_load,
            GetStatus: self.get_status,
            InspectCopy: self._archiver.inspect_copy,
            ReportDeletionBlocker: self.report_deletion_blocker,
            ListBlockers: self.list_blockers,
            ObtainArchive: self.obtain_archive,
            ReportCopies: self._catch_up.report_copies,
            ReportCorruption: self.report_corruption,
            ScrubArchive: self.scrub_archive,
            StartScrub: self.start_scrub,
            **self._results.get_handlers(),
            **self._uploads.get_handlers(),
        }

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._poll_forever(self._poll_jobs))
            for step in (
                self._retry_pending_runs,
                self._sweep_runs,
                self._sweep_files,
                self._uploads.remove_expired_uploads,
                self._last_copies.count_holders,
                SpaceReclaimer(self._replica, self._has_damaged_streams).free_space,
            ):
                group.create_task(repeat_forever(step, POLL_INTERVAL_SECONDS))
            group.create_task(repeat_forever(self._check_archives, ARCHIVE_CHECK_SECONDS))
            group.create_task(self._repair_forever())
            group.create_task(self._results.run())
            group.create_task(self._catch_up.run(Jobs(group)))

    async def load_metadata(self) -> None:
        """Adopt every node's epoch and every fence. Must succeed before the replica serves."""
        await self._load_nodes()
        await self.poller.load_active_runs()
        for stream_id in self._replica.store.streams:
            if stream_id not in self._replica.streams.states:
                self._pending_versions.setdefault(get_run_id(stream_id), 0)
                self._inactive_stream_ids.setdefault(get_run_id(stream_id), []).append(stream_id)

    async def _load_nodes(self) -> None:
        replica = self._replica
        _, nodes = await asyncio.gather(
            self._witness.require_healthy(), replica.context.directory.refresh()
        )
        if nodes is not self._nodes:
            replica.epochs.observe({name: node.epoch for name, node in nodes.items()})
            member_names = {name for name, node in nodes.items() if node.membership == "member"}
            removed_names = set(replica.context.directory.list_removed_names())
            has_changed = (self._member_names, self._removed_names) != (member_names, removed_names)
            key = get_membership(replica.context).compute_key()
            if key != self._membership_key:  # any stream may lack replicas now
                self._membership_key, self._has_swept, has_changed = key, False, True
            if self._nodes is not None and has_changed:  # archives may have to move
                self._has_swept &= removed_names <= self._removed_names
                self._request_sweep("local")
            self._nodes, self._member_names, self._removed_names = (
                nodes,
                member_names,
                removed_names,
            )
        replica.require_current_epoch()

    async def _poll_forever(self, jobs: Jobs[str]) -> NoReturn:
        """Start the polls together, so that they share one request to the store."""
        while True:
            jobs.start("poll of nodes", self._poll_nodes)
            self._start_run_poll()
            jobs.start("poll of the copy flag", self._poll_copy_flag)
            await asyncio.sleep(self.compute_poll_interval())

    def _start_run_poll(self) -> None:
        self._poll_jobs.start("poll of runs", self.poller.poll_notifications)

    async def _poll_copy_flag(self) -> None:
        self._is_restored_copy = await self._registry.store.get(RESTORED_COPY_KEY) is not None

    async def check_restored_copy(self, request: CheckRestoredCopy) -> bool:
        if request.reads_store or self._is_restored_copy is None:
            await self._poll_copy_flag()
        return bool(self._is_restored_copy)

    def compute_poll_interval(self) -> float:
        return max(POLL_INTERVAL_SECONDS, len(self._member_names) / MAX_POLLS_PER_SECOND)

    async def _poll_nodes(self) -> None:
        await self._load_nodes()
        await self._report_repaired_disk()

    async def _retry_pending_runs(self) -> None:
        for run_id in list(itertools.islice(self._pending_versions, MAX_JOB_COUNT)):
            self._start_reconciling(run_id)

    async def apply_run(self, request: ApplyRun) -> None:
        run = await self._registry.get_run(request.run_id)
        await self._witness.observe_runs([run])
        for stream in run.streams if run.is_deleted else ():
            self._replica.streams.retire(stream)
        self._pending_versions.setdefault(run.run_id, run.version)
        self._start_reconciling(run.run_id)

    async def obtain_archive(self, request: ObtainArchive) -> QuorumReply:
        replica, stream = self._replica, request.stream
        run_id = get_run_id(stream.stream_id)
        if not replica.archives.has_intact_archive(stream.stream_id):
            if run_id not in self._pending_versions:
                await self.apply_run(ApplyRun(run_id))
            self._archiver.transfer.note_holder(stream, request.holder)
            self._start_reconciling(run_id)
            await self._reconcile_events[run_id].wait()
        replica.archives.require_archive(stream.stream_id)
        return QuorumReply(replica.get_epochs(stream.replicas))

    async def scrub_archive(self, request: ScrubArchive) -> QuorumReply:
        replica, stream = self._replica, request.stream
        await self._archiver.verifier.verify_for_peer(stream)
        if not replica.archives.has_intact_archive(stream.stream_id):
            self._request_comparison(get_run_id(stream.stream_id))
        return await replica.check_archive(CheckArchive(stream))

    def _request_comparison(self, run_id: str) -> None:
        """Have a job compare the disk with the run's value in the store."""
        self._pending_versions.setdefault(run_id, 0)

    async def get_load(self, request: GetLoad) -> NodeLoad:
        return NodeLoad(
            len(self.poller.open_run_ids), self._archiver.lacks_space(request.stream_id)
        )

    async def count_under_replicated_runs(
        self, request: CountUnderReplicatedRuns
    ) -> UnderReplicatedCounts:
        return self._witness.run_counts.count_under_replicated(
            request.answering_names, request.replication_factor
        )

    async def check_last_copies(self, request: CheckLastCopies) -> bool:
        return bool(self._last_copies.run_ids) or not self._has_swept_without(request.removed_names)

    def _may_hold_last_copy(self) -> bool:
        """Until the sweep after a removal has filled `_last_copies`, the counts by group tell."""
        return bool(self._last_copies.run_ids) or (
            not self._has_swept and self._witness.run_counts.is_last_replica(self._removed_names)
        )

    def _has_swept_without(self, removed_names: Iterable[str]) -> bool:
        return self._has_swept and self._removed_names.issuperset(removed_names)

    def _has_found_missing_runs(self) -> bool:
        """Unlike `_has_swept`, this stays true when the membership changes."""
        return self._swept_loss_count == self._loss_count and not self.poller.needs_store_sweep

    def _note_possible_loss(self) -> None:
        """The disk may lack data of any run, so the node is unready until after the next sweep."""
        self._has_swept = False
        self._loss_count += 1
        self._catch_up.begin_comparison()

    async def get_status(self, request: GetStatus) -> ReplicaStatus:
        replica, log = self._replica, self._replica.store.log
        missed_batches = self._repairer.list_missed_batches()
        lagging_ids = dict.fromkeys(get_run_id(stream.stream_id) for stream, _ in missed_batches)
        further_ids = [run_id for run_id in lagging_ids if run_id not in self._under_replicated_ids]
        run_ids = itertools.chain(self._under_replicated_ids, further_ids)
        refusal = self._witness.refusal
        age_seconds = asyncio.get_running_loop().time() - self._comparison_times[0]
        return ReplicaStatus(
            open_run_count=len(self.poller.open_run_ids),
            recovering_run_count=len(self._repairer.list_recovering_streams()),
            is_caught_up=self._catch_up.is_caught_up,
            catch_up_stream_count=self._catch_up.blocking_stream_count,
            may_hold_last_copy=self._may_hold_last_copy(),
            missing_archive_count=len(self._missing_archives),
            pending_run_count=len(self._pending_versions)
            + len(self._results.pending_ids.difference(self._pending_versions)),
            pending_runs=self._list_pending_runs(),
            has_checked_archives=self._has_swept_without(request.removed_names)
            and request.membership_key in (None, self._membership_key),
            is_stale=age_seconds > MAX_COMPARISON_AGE_SECONDS + self.compute_poll_interval(),
            under_replicated_run_count=len(self._under_replicated_ids) + len(further_ids),
            under_replicated_run_ids=[*itertools.islice(run_ids, MAX_NAMED_RUNS)],
            blocked_run_count=len(replica.blockers),
            damaged_run_count=sum(bool(o.damaged_nodes) for o in replica.blockers.values()),
            archive_count=len(replica.archives.sizes),
            archive_bytes=replica.archives.total_bytes,
            log_bytes=sum(segment.size for segment in log.segments.values()),
            free_bytes=log.disk.get_free_bytes(),
            is_storage_full=replica.is_storage_full(),
            corruption_count=log.damaged_batch_count + self._archiver.verifier.corruption_count,
            is_scrubbing=bool(self._requested_sweeps)
            or self.poller.needs_store_sweep
            or bool(self._tier and self._tier.scrubber.is_scrubbing),
            object_store=self._get_object_store_status(),
            has_metadata_copy=self._witness.has_metadata_copy and not self._has_unrecorded_repair(),
            metadata_error=str(refusal) if refusal else self._witness.other_claim,
        )

    def _get_object_store_status(self) -> ObjectStoreStatus | None:
        if self._tier:
            return self._tier.get_status()
        has_objects = self._witness.copies.header.has_stored_objects
        return ObjectStoreStatus(error=NO_OBJECT_STORE_MESSAGE) if has_objects else None

    def _list_pending_runs(self) -> list[PendingRun]:
        errors = self._pending_errors
        run_ids = itertools.chain(errors, (i for i in self._pending_versions if i not in errors))
        return [
            PendingRun(run_id, errors.get(run_id))
            for run_id in itertools.islice(run_ids, MAX_LISTED_PENDING_RUNS)
        ]

    async def list_blockers(self, request: ListBlockers) -> dict[str, Blocker]:
        blockers = {
            run.primary_stream.stream_id: Blocker(is_restoring=True)
            for run in self.poller.active_runs.values()
            if run.is_restoring
        }
        for run in self._orphaned_runs.values():
            if self._witness.needs_copy(run):  # no notification follows a slot that has moved away
                blockers |= find_removed_quorum(run, self._removed_names)
        for stream_id in list(self._deletion_blockers):
            copy = await self._witness.read_copy(get_run_id(stream_id))
            if copy and copy.run.is_deleted and not copy.run.is_unconfirmed:
                self._deletion_blockers.pop(stream_id, None)
        blockers |= self._deletion_blockers
        return self._replica.run_blockers | blockers | self._replica.blockers

    async def report_deletion_blocker(self, request: ReportDeletionBlocker) -> None:
        self._deletion_blockers[request.stream_id] = Blocker(damaged_nodes=request.replaced_nodes)

    async def report_corruption(self, request: ReportCorruption) -> None:
        run_id = get_run_id(request.stream_id)

        async def verify_run() -> None:
            await self._scrub_run(await self._registry.get_run(run_id))

        self._verify_jobs.start(run_id, verify_run)

    async def start_scrub(self, request: StartScrub) -> None:
        self._request_sweep("scrub")

    def _request_sweep(self, sweep: _Sweep) -> None:
        # The first element may be running already, and have passed what the caller changed.
        if sweep not in self._requested_sweeps[1:]:
            self._requested_sweeps.append(sweep)

    def _has_damaged_streams(self) -> bool:
        return any(map(self._replica.streams.is_damaged, self._repairer.list_recovering_streams()))

    def _has_unrecorded_repair(self) -> bool:
        """Whether a recovery of the store would take the repaired log for a damaged one."""
        node = self._witness.copies.nodes.get(self._replica.name)
        return bool(node and node.damaged_before_epoch) and not self._has_damaged_streams()

    async def _report_repaired_disk(self) -> None:
        replica = self._replica

        def clear_damage(node: Node | None) -> Node:
            if node is None:
                raise UnavailableError(f"the metadata store has lost node {replica.name!r}")
            repaired = replace(node, damaged_before_epoch=0, is_repaired=True)
            return repaired if node.epoch == replica.epoch else node

        node = replica.context.directory.nodes[replica.name]
        if node.damaged_before_epoch and not self._has_damaged_streams():
            await self._registry.modify_node(replica.name, clear_damage)
            await self._witness.check_store()

    async def _repair_forever(self) -> NoReturn:
        while True:
            self._replica.store.log.record_caught_up(not self._repairer.list_recovering_streams())
            polled_at = max(self.poller.polled_at, self._comparison_times[-1])
            if await self._repairer.repair_changes():
                self._comparison_times.append(polled_at)
            self._replica.require_current_epoch()
            is_recovering = self._repairer.list_recovering_streams()
            await asyncio.sleep(
                RECOVERY_INTERVAL_SECONDS if is_recovering else REPAIR_INTERVAL_SECONDS
            )

    def _list_streams(self, run: Run) -> list[Stream]:
        """After a recovery of the store, a tombstone can lack a stream that the log has."""
        stream_ids = self._inactive_stream_ids.get(run.run_id, ()) if run.is_deleted else ()
        return [*run.streams, *(replace(run.streams[0], stream_id=key) for key in stream_ids)]

    def _has_work(self, run: Run) -> bool:
        return any(self._archiver.needs_work(run, stream) for stream in self._list_streams(run))

    def _needs_checksum(self, run: Run) -> bool:
        """Confirming a value of an earlier release stores it again, in the current format."""
        return not run.has_checksum and self._witness.layout.is_home(self._replica.name, run.run_id)

    def _needs_confirmation(self, run: Run) -> bool:
        """A damaged disk never recovers a deleted run, so its damage counts until confirmation."""
        replica = self._replica
        streams = run.streams if run.is_deleted and run.is_unconfirmed else ()
        return self._needs_checksum(run) or any(
            replica.name in s.replicas and not s.is_final and replica.streams.is_damaged(s)
            for s in streams
        )

    def _follow_run(self, run: Run) -> None:
        self._mark_if_pending(run)
        if run.run_id in self._pending_versions and len(self._reconcile_jobs) < MAX_JOB_COUNT:
            self._start_reconciling(run.run_id)

    def _mark_if_pending(self, run: Run) -> None:
        self._catch_up.track_run(run)
        if self._tier:
            self._tier.track_run(run)
        self._results.track_run(run)
        # A running job may yet install an archive that this version removes.
        is_pending = run.run_id in self._pending_versions
        if is_pending or self._has_work(run) or self._needs_confirmation(run):
            self._pending_versions[run.run_id] = max(
                run.version, self._pending_versions.get(run.run_id, 0)
            )
            self._note_missing_archives(run, has_failed=False)
        # Such a run may have no replica left, so its home group reports it too.
        if find_removed_quorum(run, self._removed_names):
            self._orphaned_runs[run.run_id] = run
        else:
            self._orphaned_runs.pop(run.run_id, None)
        self._note_missing_replicas(run)

    def _note_missing_replicas(self, run: Run) -> None:
        """`run` can be outdated. A job then reads it again, but only for its archives."""
        active = self.poller.active_runs.get(run.run_id)
        streams = self.poller.list_logged_streams(active) if active else []
        if not run.is_deleted:
            name = self._replica.name
            streams += (s for s in run.streams if s.state == "archived" and name in s.replicas)
            streams = [stream for stream in streams if not (run.result and stream.stored_object)]
        if run.run_id not in self._orphaned_runs and any(
            map(self._archiver.mover.lacks_copies, streams)
        ):
            self._under_replicated_ids[run.run_id] = None
        else:
            self._under_replicated_ids.pop(run.run_id, None)
        streams = [stream for stream in streams if not stream.stored_object]
        self._last_copies.track_run(run.run_id, streams, self._removed_names)

    def _note_missing_archives(self, run: Run, *, has_failed: bool) -> None:
        if not run.is_deleted and any(self._lacks_records(s, has_failed) for s in run.streams):
            self._missing_archives.add(run.run_id)
        elif has_failed and run.version >= self._pending_versions[run.run_id]:
            self._missing_archives.discard(run.run_id)  # the job failed after it had copied them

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
        """A replica can use its copy, since it gets a notification of the next change."""
        copy = self._witness.copies.get_cached_copy(run_id) if self._witness.has_all_runs else None
        is_replica = copy is not None and copy.run.has_replica(self._replica.name)
        if copy and is_replica and 0 < self._pending_versions[run_id] <= copy.run.version:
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
                if self._pending_versions[run_id]:
                    raise
                await self._free_unlisted_streams(run_id, set())
                self._pending_errors.pop(run_id, None)
                if not self._pending_versions[run_id]:  # else the run has been stored meanwhile
                    del self._pending_versions[run_id]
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
            self._pending_versions[run_id] = self._pending_versions.pop(
                run_id
            )  # the others go first
            if run is not None:
                self._note_missing_archives(run, has_failed=True)
        else:
            version = self._pending_versions.pop(run_id)
            self._pending_errors.pop(run_id, None)
            if version > run.version:
                self._pending_versions[run_id] = version
            self._missing_archives.discard(run_id)
            self._reported_runs.discard(run_id)
            self._storage_full_run_ids.discard(run_id)
            self._mark_if_pending(run)
        finally:
            self._reconcile_events.pop(run_id).set()

    async def _sweep_runs(self) -> None:
        """Compare every run with the disk, which may be empty, old or damaged."""
        now = asyncio.get_running_loop().time()
        if self._has_swept and now > self._scrubbed_at + SCRUB_INTERVAL_SECONDS:
            self._scrubbed_at = now
            self._request_sweep("scrub")
        if self.poller.needs_store_sweep:
            self.poller.needs_store_sweep = False
            self._note_possible_loss()
            self._requested_sweeps = ["store", *(s for s in self._requested_sweeps if s == "scrub")]
        if self._copied_slots != self._witness.copies.header.copied_slots:
            has_lost_slots = any(
                map(operator.gt, self._copied_slots, self._witness.copies.header.copied_slots)
            )
            self._copied_slots = self._witness.copies.header.copied_slots
            if has_lost_slots:
                self._request_sweep("copies")
        while self._requested_sweeps:
            sweep, loss_count = self._requested_sweeps[0], self._loss_count
            await self._replica.context.directory.refresh()
            if sweep == "scrub":
                await self._witness.verify_table()
            runs = (
                self._iterate_copies(sweep)
                if sweep in ("local", "copies")
                else self._witness.iterate_and_record_runs()
            )
            archives = self._replica.archives
            paths = set(archives.sizes if sweep == "local" else ())
            async for run in runs:
                if paths:
                    paths.difference_update(archives.get_path(s.stream_id) for s in run.streams)
                if sweep == "scrub":
                    await self._scrub_run(run)
                self._mark_if_pending(run)
            while await self._witness.count_next_runs(SWEEP_PAGE_SIZE):
                pass  # the first sweep has read the store, and not the disk's copies
            await self._last_copies.count_holders()
            if sweep == "scrub" and self._tier:
                self._tier.request_scrub()
            del self._requested_sweeps[0]
            self._unswept_paths |= paths
            self._swept_loss_count = loss_count
            self._has_swept |= not self._requested_sweeps

    async def _sweep_files(self) -> None:
        """Find the settled runs that have files here. Those are a cache, or await their removal."""
        archives = self._replica.archives
        for path in sorted(self._unswept_paths):
            description = await read_file_description(archives.disk, path)
            if description and (copy := await self._witness.read_copy(description.run_id)):
                self._mark_if_pending(copy.run)
            elif description is None and path in archives.sizes:
                self._request_sweep("copies")
            self._unswept_paths.discard(path)

    async def _iterate_copies(self, sweep: _Sweep) -> AsyncIterator[Run]:
        """Yield the disk's copies, and drop those of slots that have moved away."""
        witness, after = self._witness, ""
        list_runs = witness.list_unsettled_runs if sweep == "local" else witness.list_runs
        while runs := await (
            witness.count_next_runs(SWEEP_PAGE_SIZE)
            if sweep == "local" and after == witness.run_counts.cursor
            else list_runs(after, SWEEP_PAGE_SIZE)
        ):
            for run in runs:
                yield run
            await witness.observe_runs([run for run in runs if not witness.needs_copy(run)])
            after = runs[-1].run_id

    async def _check_archives(self) -> None:
        """Detect files that vanish under the running process. Only a sweep finds their runs."""
        archives = self._replica.archives
        if paths := await archives.check_next_files():
            self._note_possible_loss()
            paths += await archives.check_all_files()
            logger.error("%d archives were removed or resized, such as %s", len(paths), paths[0])
            self._note_possible_loss()  # a sweep that began meanwhile has missed some of them
            self._request_sweep("local")

    async def _scrub_run(self, run: Run) -> None:
        for stream in () if run.is_deleted else run.streams:
            await self._replica.store.verify_stream(stream.stream_id)
            if stream.is_final:
                await self._archiver.verifier.verify_archive(stream)
                await self._archiver.producer.add_description(run, stream)
        self._mark_if_pending(run)
