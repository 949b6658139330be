"""The part of a readiness probe that needs evidence which is newer than the probe.

The verdicts of `CatchUp` can be seconds old, and concern only what this replica lacks. So each
probe reads the metadata store and asks every peer, and passes only if it can show both of these:

1. Wiping any one other node loses no stream of this node: `copy_comparison`.
2. No replica has a deficit, so wiping one node loses and blocks nothing while all members are
   ready: `deficits`. `deficit_reporter` keeps some nodes ready during a deficit.

The exception is a cold start, in which an operator may start the next node only once this one
is ready. A peer that is down and has never answered this process is therefore presumed to have its
data. That peer is not ready itself, and its own probes follow its start.
"""

import asyncio
import math
from collections.abc import Callable

from forkline.archives.archive_placement import get_membership
from forkline.errors import UnavailableError
from forkline.metadata.group_layout import MIN_FAULT_TOLERANT_FACTOR
from forkline.reconciliation.catch_up import INSPECTION_TIMEOUT_SECONDS, CatchUp
from forkline.reconciliation.copy_comparison import CopyComparison, PeerStates
from forkline.reconciliation.deficit_reporter import DeficitReporter
from forkline.reconciliation.deficits import DeficitFinder
from forkline.reconciliation.redundancy_messages import (
    DelegateDeficit,
    RedundancyReport,
    ReportRedundancy,
)
from forkline.replication.recovery.repair import Repairer
from forkline.replication.replica import Replica
from forkline.replication.replica_messages import CheckRedundancy
from forkline.rpc.transport import Endpoint, Handlers, RefusedConnectionError
from forkline.utils.concurrency import Coalescer

# For one silent peer, and for a poll of the metadata store. The check then continues without it.
MAX_WAIT_SECONDS = 0.2
MAX_CHECK_SECONDS = 0.8  # Kubernetes' default timeout of a probe is 1 s
POLL_WAIT_SECONDS = 0.02  # also limits the rate at which probes read the store


class RedundancyCheck:
    """Concurrent probes share one check that starts after all of them.

    Args:
        has_metadata_copy: Returns that field of `ReplicaStatus`.
        start_poll: Starts the polls of the nodes and the runs, unless they are running.
        get_poll_time: Returns the event loop time as of which both have succeeded.
    """

    def __init__(
        self,
        replica: Replica,
        catch_up: CatchUp,
        repairer: Repairer,
        deficits: DeficitFinder,
        has_metadata_copy: Callable[[], bool],
        start_poll: Callable[[], None],
        get_poll_time: Callable[[], float],
    ) -> None:
        self._context = replica.context
        self._log = replica.store.log
        self._has_metadata_copy = has_metadata_copy
        self._catch_up = catch_up
        self._repairer = repairer
        self._deficits = deficits
        self._start_poll = start_poll
        self._get_poll_time = get_poll_time
        self._comparison = CopyComparison(replica, catch_up, repairer, start_poll)
        self._reporter = DeficitReporter(replica.context)
        self._reported_names: set[str] = set()  # the peers that have answered a check
        self._departures_listed_at = -math.inf  # when the check of `departed_names` started
        self._loop = asyncio.get_running_loop()
        self._checks = Coalescer(self._run_check, max_concurrency=4)

    def get_handlers(self) -> Handlers:
        return {
            CheckRedundancy: self.check_redundancy,
            DelegateDeficit: self._reporter.accept_delegation,
            ReportRedundancy: self.report_redundancy,
        }

    async def check_redundancy(self, request: CheckRedundancy) -> None:
        await self._checks.get(None)

    async def report_redundancy(self, request: ReportRedundancy) -> RedundancyReport:
        if self._log.is_closed:  # its open connections last until the final checkpoint
            raise UnavailableError(f"{self._context.settings.name} is stopping")
        return RedundancyReport(
            is_caught_up=self._catch_up.is_caught_up,
            is_recovering=bool(self._repairer.list_recovering_streams()),
            has_metadata_copy=self._has_metadata_copy(),
            replication_factor=get_membership(self._context).replication_factor,
            removed_names=self._context.directory.list_removed_names(),
            deficit=self._deficits.find_deficit(),
            is_delegate=self._reporter.is_delegate,
        )

    async def _run_check(self, _: None) -> None:
        try:
            reports, refused_names = await self._compare_copies()
        except UnavailableError as error:
            if error.details.get("is_catching_up"):
                raise
            # A peer may have failed after its report. The second comparison reuses no reply of the
            # first, and classifies that peer as silent.
            reports, refused_names = await self._compare_copies()
        if not self._awaits_start(reports, refused_names):
            await self._reporter.require_no_deficit(self._deficits.find_deficit(), reports)
        self._reporter.record_pass(reports)

    async def _compare_copies(self) -> tuple[dict[str, RedundancyReport], set[str]]:
        """Return the result of `_collect_reports`, if `require_two_holders` passes with it."""
        started_at = self._loop.time()
        (reports, refused_names), has_polled = await asyncio.gather(
            self._collect_reports(), self._poll_store(started_at)
        )
        self._reported_names.update(reports)
        self._reporter.record_reports(reports, started_at)
        peers = self._classify_peers(reports, refused_names)
        if started_at >= self._departures_listed_at:  # an earlier check can end later
            self._departures_listed_at = started_at
            self._deficits.departed_names = self._list_departed_names(reports)
        await self._comparison.require_two_holders(
            peers, self._deficits.list_logged_groups(), has_polled, started_at + MAX_CHECK_SECONDS
        )
        return reports, refused_names

    def _awaits_start(self, reports: dict[str, RedundancyReport], refused_names: set[str]) -> bool:
        """Whether a deficit may last until a start for which the operator awaits this probe.

        That is the first start of a member after a cold start, its restart with a replication
        factor that tolerates faults, or the start of a cluster's second member. The probes that
        follow that start report the deficit.
        """
        membership = get_membership(self._context)
        if membership.list_members(membership.nodes) == (self._context.settings.name,):
            return True
        factors = {reports[name].replication_factor for name in membership.list_members(reports)}
        factors.add(membership.replication_factor)
        is_rising = len(factors) > 1 and min(factors) < MIN_FAULT_TOLERANT_FACTOR
        return is_rising or not all(map(self._has_answered, membership.list_members(refused_names)))

    def _has_answered(self, name: str) -> bool:
        return name in self._reported_names or self._repairer.has_listed_peer(name)

    def _classify_peers(
        self, reports: dict[str, RedundancyReport], refused_names: set[str]
    ) -> PeerStates:
        directory = self._context.directory
        removed_names = set(directory.list_removed_names())
        absent_names = set(self._catch_up.list_peers(directory.nodes)) - reports.keys()
        down_names = refused_names.union(self._context.liveness.list_unreachable(absent_names))
        lost_names = removed_names | {n for n, report in reports.items() if report.is_recovering}
        return PeerStates(
            answering=[name for name in reports if name not in removed_names],
            silent={n for n in absent_names if n not in down_names or self._has_answered(n)},
            lost=lost_names,
            failed=lost_names
            | absent_names
            | {n for n, r in reports.items() if not r.is_caught_up},
        )

    def _list_departed_names(self, reports: dict[str, RedundancyReport]) -> set[str]:
        """Return the failed nodes for which an orchestrator no longer waits, beside removed ones.

        Those are the nodes that an operator has drained, and those whose removal only a peer has
        read. A node that the cluster drains for its silence is still a node that is down.
        """
        nodes = self._context.directory.nodes
        names = {n.name for n in nodes.values() if n.membership == "draining" and not n.is_replaced}
        for report in reports.values():
            names.update(n for n in report.removed_names if n in nodes and not nodes[n].is_replaced)
        healthy_names = {name for name, report in reports.items() if report.is_healthy}
        return set(self._catch_up.list_peers(names)) - healthy_names

    async def _collect_reports(self) -> tuple[dict[str, RedundancyReport], set[str]]:
        """Return the replies by node, and the peers that refuse connections.

        Only the last peer to answer gets the shorter timeout.
        """
        transport, liveness = self._context.transport, self._context.liveness
        peers = self._catch_up.list_peers(self._context.directory.nodes)
        unreachable, request = liveness.list_unreachable(peers), ReportRedundancy()
        calls = {
            n: transport.call(Endpoint(n), request, RedundancyReport, INSPECTION_TIMEOUT_SECONDS)
            for n in peers
        }
        if pending := {call for name, call in calls.items() if name not in unreachable}:
            _, pending = await asyncio.wait(pending, timeout=MAX_WAIT_SECONDS)
        while len(pending) > (not unreachable and all(map(_may_succeed, calls.values()))):
            _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        finished = {name: call for name, call in calls.items() if call.done()}
        reports = {name: call.result() for name, call in finished.items() if _may_succeed(call)}
        for name in peers:
            if name not in reports:
                liveness.probe_endpoint(Endpoint(name))
        refused_names = {
            name
            for name, call in finished.items()
            if isinstance(call.exception(), RefusedConnectionError)
        }
        return reports, refused_names

    async def _poll_store(self, started_at: float) -> bool:
        """Return whether the replica has learned of every change that preceded `started_at`."""
        deadline = self._loop.time() + MAX_WAIT_SECONDS
        while self._get_poll_time() < started_at and self._loop.time() < deadline:
            self._start_poll()
            await asyncio.sleep(POLL_WAIT_SECONDS)
        return self._get_poll_time() >= started_at


def _may_succeed(call: asyncio.Future[RedundancyReport]) -> bool:
    return not (call.done() and call.exception())
