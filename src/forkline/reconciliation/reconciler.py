"""A replica's background loops, and the status that it reports about them."""

import asyncio
import itertools
import math
from collections import deque
from collections.abc import Iterable
from typing import NoReturn

from msgspec.structs import replace

from forkline.archives.archive_manager import NO_OBJECT_STORE_MESSAGE, ArchiveManager
from forkline.archives.archive_placement import get_membership
from forkline.archives.archive_uploads import ArchiveUploads
from forkline.cluster_schema import ObjectStoreStatus, ReplicaStatus
from forkline.errors import UnavailableError
from forkline.metadata.cluster_flags import RESTORED_COPY_KEY
from forkline.metadata.model import Node, Run, get_run_id
from forkline.reconciliation.catch_up import CatchUp
from forkline.reconciliation.deficits import DeficitFinder
from forkline.reconciliation.recent_changes import RecentChanges
from forkline.reconciliation.redundancy_check import RedundancyCheck
from forkline.reconciliation.redundancy_messages import ListRecentStreams
from forkline.reconciliation.run_reconciler import RunReconciler
from forkline.reconciliation.sweeper import Sweeper
from forkline.replication.blockers import MAX_NAMED_RUNS, find_removed_quorum
from forkline.replication.metadata_poller import MetadataPoller
from forkline.replication.recovery.repair import Repairer
from forkline.replication.replica import Replica
from forkline.replication.replica_messages import (
    Blocker,
    CheckLastCopies,
    CheckRestoredCopy,
    CountUnderReplicatedRuns,
    GetLoad,
    GetStatus,
    InspectCopy,
    ListBlockers,
    NodeLoad,
    ReportCopies,
)
from forkline.replication.space_reclaimer import SpaceReclaimer
from forkline.replication.witness.confirmation import ConfirmedRuns
from forkline.replication.witness.run_counts import UnderReplicatedCounts
from forkline.replication.witness.store_witness import Witness
from forkline.replication.witness.witness_messages import ReportDeletionBlocker
from forkline.rpc.transport import Handlers
from forkline.utils.concurrency import Jobs, repeat_forever

POLL_INTERVAL_SECONDS = 0.5
# Of all nodes together. A poll only follows up: confirmations bring each urgent change at once.
MAX_POLLS_PER_SECOND = 50
REPAIR_INTERVAL_SECONDS = 1.0
RECOVERY_INTERVAL_SECONDS = 0.1
MAX_COMPARISON_AGE_SECONDS = 10.0  # a poll and two repairs take about 3 s
ARCHIVE_CHECK_SECONDS = 1.0


class Reconciler:
    """Polls the metadata store, repairs open streams, and runs the replica's other loops.

    Each run that a poll reports goes to `RunReconciler`, which does the work on its archives.
    `Sweeper` finds the runs that need such work although they have not changed.
    """

    def __init__(
        self,
        replica: Replica,
        archiver: ArchiveManager,
        witness: Witness,
        runs: ConfirmedRuns,
        group: asyncio.TaskGroup,
    ) -> None:
        self.poller = poller = MetadataPoller(replica, witness, self._has_work)
        self._replica = replica
        self._registry = replica.context.registry
        self._archiver = archiver
        self._tier = archiver.tier
        self._witness = witness
        self._is_restored_copy: bool | None = None  # None until the store has answered
        self._deletion_blockers: dict[str, Blocker] = {}  # by stream ID
        self._nodes: dict[str, Node] | None = None
        self._nodes_polled_at = -math.inf  # like `poller.polled_at`
        self._member_names: set[str] = set()
        self._membership_key: tuple[int, int] | None = None
        self._poll_jobs: Jobs[str] = Jobs(group)
        # `poller.polled_at` before each of the last two repairs. What the disk lacked at the first
        # of these times, it has since copied or reports in its status.
        self._comparison_times = deque([asyncio.get_running_loop().time()], maxlen=2)
        self._repairer = Repairer(replica, Jobs(group))
        self._catch_up = catch_up = CatchUp(
            replica, witness, poller, archiver, self._repairer, self._has_found_missing_runs
        )
        self._run_reconciler = RunReconciler(
            replica, archiver, witness, runs, poller, catch_up, group
        )
        self._sweeper = Sweeper(
            replica, archiver, witness, poller, catch_up, self._run_reconciler, group
        )
        self._uploads = ArchiveUploads(replica, archiver.verifier)
        self._recent_changes = RecentChanges()
        self._deficits = DeficitFinder(
            replica, witness, poller, self._run_reconciler.last_copies, self._has_swept_without
        )
        self._redundancy_check = RedundancyCheck(
            replica,
            catch_up,
            self._repairer,
            self._deficits,
            self._has_metadata_copy,
            self._start_polls,
            lambda: min(poller.polled_at, self._nodes_polled_at),
        )
        poller.listeners += [
            self._run_reconciler.follow_run,
            self._repairer.track_run,
            self._deficits.track_run,
            self._recent_changes.track_run,
        ]

    @property
    def _removed_names(self) -> set[str]:
        return self._run_reconciler.removed_names

    def _has_work(self, run: Run) -> bool:
        return self._run_reconciler.has_work(run)

    def _has_found_missing_runs(self) -> bool:
        return self._sweeper.has_found_missing_runs()

    def get_handlers(self) -> Handlers:
        return {
            CheckLastCopies: self.check_last_copies,
            CheckRestoredCopy: self.check_restored_copy,
            CountUnderReplicatedRuns: self.count_under_replicated_runs,
            GetLoad: self.get_load,
            GetStatus: self.get_status,
            InspectCopy: self._archiver.inspect_copy,
            ReportDeletionBlocker: self.report_deletion_blocker,
            ListBlockers: self.list_blockers,
            ListRecentStreams: self._recent_changes.list_streams,
            ReportCopies: self._catch_up.report_copies,
            **self._redundancy_check.get_handlers(),
            **self._run_reconciler.get_handlers(),
            **self._sweeper.get_handlers(),
            **self._uploads.get_handlers(),
        }

    async def run(self) -> None:
        self._recent_changes.covered_revision = self._replica.streams.applied_revision
        async with asyncio.TaskGroup() as group:
            group.create_task(self._poll_forever(self._poll_jobs))
            for step in (
                self._run_reconciler.retry_pending_runs,
                self._sweeper.sweep_runs,
                self._sweeper.sweep_files,
                self._uploads.remove_expired_uploads,
                self._run_reconciler.last_copies.count_holders,
                SpaceReclaimer(
                    self._replica, self._has_damaged_streams, self.poller.active_runs.values
                ).free_space,
            ):
                group.create_task(repeat_forever(step, POLL_INTERVAL_SECONDS))
            group.create_task(repeat_forever(self._sweeper.check_archives, ARCHIVE_CHECK_SECONDS))
            group.create_task(self._repair_forever())
            group.create_task(self._run_reconciler.results.run())
            group.create_task(self._catch_up.run(Jobs(group)))

    async def load_metadata(self) -> None:
        """Adopt every node's epoch and every fence. Must succeed before the replica serves."""
        await self._load_nodes()
        await self.poller.load_active_runs()
        # A store that was restored since the first comparison lists no fence of the runs it lacks.
        await self._witness.require_healthy()
        self._run_reconciler.mark_inactive_streams()

    def resume_metadata(self, active_runs: list[Run], poll_unix_time: float) -> None:
        """Like `load_metadata`, from a predecessor's state. The directory must have its nodes."""
        self._apply_nodes(self._replica.context.directory.nodes)
        # A wrong clock can end the catch-up early. A probe's evidence rests on revisions instead.
        age_seconds = max(self._replica.context.get_unix_time() - poll_unix_time, 0)
        self.poller.resume_active_runs(active_runs, asyncio.get_running_loop().time() - age_seconds)

    async def _load_nodes(self) -> None:
        _, nodes = await asyncio.gather(
            self._witness.require_healthy(), self._replica.context.directory.refresh()
        )
        self._apply_nodes(nodes)

    def _apply_nodes(self, nodes: dict[str, Node]) -> None:
        replica = self._replica
        if nodes is not self._nodes:
            replica.epochs.observe({name: node.epoch for name, node in nodes.items()})
            member_names = {name for name, node in nodes.items() if node.membership == "member"}
            removed_names = set(replica.context.directory.list_removed_names())
            has_changed = (self._member_names, self._removed_names) != (member_names, removed_names)
            key = get_membership(replica.context).compute_key()
            if key != self._membership_key:  # any stream may lack replicas now
                self._membership_key, self._sweeper.has_swept, has_changed = key, False, True
            if self._nodes is not None and has_changed:  # archives may have to move
                self._sweeper.has_swept &= removed_names <= self._removed_names
                self._sweeper.request_sweep("local")
            self._nodes, self._member_names = nodes, member_names
            self._run_reconciler.removed_names = removed_names
        replica.require_current_epoch()

    async def _poll_forever(self, jobs: Jobs[str]) -> NoReturn:
        """Start the polls together, so that they share one request to the store."""
        while True:
            self._start_polls()
            jobs.start("poll of the copy flag", self._poll_copy_flag)
            await asyncio.sleep(self.compute_poll_interval())

    def _start_polls(self) -> None:
        self._poll_jobs.start("poll of nodes", self._poll_nodes)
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
        started_at = asyncio.get_running_loop().time()
        await self._load_nodes()
        self._nodes_polled_at = started_at
        await self._report_repaired_disk()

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
        removed_names = request.removed_names
        is_known = not removed_names or self._has_swept_without(removed_names)
        return self._deficits.may_hold_last_copy() or not is_known

    def _has_swept_without(self, removed_names: Iterable[str]) -> bool:
        return self._sweeper.has_swept and self._removed_names.issuperset(removed_names)

    async def get_status(self, request: GetStatus) -> ReplicaStatus:
        replica, log = self._replica, self._replica.store.log
        missed_batches = self._repairer.list_missed_batches()
        lagging_ids = dict.fromkeys(get_run_id(stream.stream_id) for stream, _ in missed_batches)
        further_ids = [
            run_id
            for run_id in lagging_ids
            if run_id not in self._run_reconciler.under_replicated_ids
        ]
        run_ids = itertools.chain(self._run_reconciler.under_replicated_ids, further_ids)
        refusal = self._witness.refusal
        age_seconds = asyncio.get_running_loop().time() - self._comparison_times[0]
        return ReplicaStatus(
            open_run_count=len(self.poller.open_run_ids),
            recovering_run_count=len(self._repairer.list_recovering_streams()),
            is_caught_up=self._catch_up.is_caught_up,
            catch_up_stream_count=self._catch_up.blocking_stream_count,
            may_hold_last_copy=self._deficits.may_hold_last_copy(),
            missing_archive_count=len(self._run_reconciler.missing_archives),
            pending_run_count=len(self._run_reconciler.pending_versions)
            + len(
                self._run_reconciler.results.pending_ids.difference(
                    self._run_reconciler.pending_versions
                )
            ),
            pending_runs=self._run_reconciler.list_pending_runs(),
            has_checked_archives=self._has_swept_without(request.removed_names)
            and request.membership_key in (None, self._membership_key),
            may_lack_results=self._witness.copies.may_lack_results,
            is_stale=age_seconds > MAX_COMPARISON_AGE_SECONDS + self.compute_poll_interval(),
            under_replicated_run_count=len(self._run_reconciler.under_replicated_ids)
            + len(further_ids),
            under_replicated_run_ids=[*itertools.islice(run_ids, MAX_NAMED_RUNS)],
            blocked_run_count=len(replica.blockers),
            damaged_run_count=sum(bool(o.damaged_nodes) for o in replica.blockers.values()),
            archive_count=len(replica.archives.sizes),
            archive_bytes=replica.archives.total_bytes,
            log_bytes=sum(segment.size for segment in log.segments.values()),
            free_bytes=log.disk.get_free_bytes(),
            is_storage_full=replica.is_storage_full(),
            corruption_count=log.damaged_batch_count + self._archiver.verifier.corruption_count,
            is_scrubbing=bool(self._sweeper.requested_sweeps)
            or self.poller.needs_store_sweep
            or replica.store.has_damaged_segments()
            or bool(self._tier and self._tier.is_scrubbing),
            object_store=self._get_object_store_status(),
            has_metadata_copy=self._has_metadata_copy(),
            metadata_error=str(refusal) if refusal else self._witness.other_claim,
            metadata_refusal=replica.context.registry.store.get_refusal(),
        )

    def _get_object_store_status(self) -> ObjectStoreStatus | None:
        if self._tier:
            return self._tier.get_status()
        has_objects = self._witness.copies.header.has_stored_objects
        return ObjectStoreStatus(error=NO_OBJECT_STORE_MESSAGE) if has_objects else None

    async def list_blockers(self, request: ListBlockers) -> dict[str, Blocker]:
        blockers = {
            run.primary_stream.stream_id: Blocker(is_restoring=True)
            for run in self.poller.active_runs.values()
            if run.is_restoring
        }
        # A run that was created from its archives is not active until it gets its late records.
        for run_id in sorted(self._run_reconciler.restoring_ids):
            if (copy := await self._witness.read_copy(run_id)) and copy.run.is_restoring:
                blockers[copy.run.primary_stream.stream_id] = Blocker(is_restoring=True)
        for run in self._run_reconciler.orphaned_runs.values():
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

    def _has_damaged_streams(self) -> bool:
        return any(map(self._replica.streams.is_damaged, self._repairer.list_recovering_streams()))

    def _has_metadata_copy(self) -> bool:
        return self._witness.has_metadata_copy and not self._has_unrecorded_repair()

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
