"""Replacing a node that stays silent, and rejoining after that has happened to this node.

`forkline.service.replacement_plan` decides, and says why no guarantee depends on its timing.
"""

import asyncio
import logging
from collections import Counter
from typing import NoReturn

from msgspec.structs import replace

from forkline.errors import UnavailableError
from forkline.metadata.model import Node, NodeRestartError, RequestLogs
from forkline.replication.witness.confirmation import StoreAudit
from forkline.replication.witness.store_witness import Witness
from forkline.rpc.liveness import Ping
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import Endpoint, Handlers, PeerRequest, call_replicas
from forkline.service.cluster_service import (
    STATUS_TIMEOUT_SECONDS,
    broadcast,
    collect_statuses,
    survey_cluster,
)
from forkline.service.replacement_plan import (
    ClusterSurvey,
    ReplacementStep,
    ReportSilence,
    SilenceReport,
)
from forkline.utils.concurrency import repeat_forever

MIN_PING_COUNT = 10  # in one `replace_after_seconds`
MIN_INTERVAL_SECONDS = 0.1
MAX_INTERVAL_SECONDS = 5.0
CONTROLLER_COUNT = 3  # the first answering members by name; one of them may not reach the store

logger = logging.getLogger(__name__)


class PingBack(PeerRequest, frozen=True):
    """Reply: None. Fails unless the node `name` answers the receiver's ping."""

    name: str


class RejoinError(NodeRestartError):
    """This node was replaced while it was running. Its next start makes it a member again."""


class NodeReplacer:
    """Drains and then removes a node that answers no ping for `replace_after_seconds`.

    Every replica counts its peers' missed pings, and a few of them act on the counts.

    Silence is measured in pings, so a pause of this process or a jump of a clock adds at most one.
    Each step is a compare-and-swap on the entries from which it was planned.
    """

    def __init__(self, context: NodeContext, witness: Witness) -> None:
        self._context = context
        self._witness = witness
        self._name = context.settings.name
        self._timeout_seconds = context.settings.replace_after_seconds
        interval_seconds = self._timeout_seconds / MIN_PING_COUNT or MAX_INTERVAL_SECONDS
        self._interval_seconds = min(
            max(interval_seconds, MIN_INTERVAL_SECONDS), MAX_INTERVAL_SECONDS
        )
        self._missed_ping_counts: Counter[str] = Counter()  # consecutive ones, by node name
        self._logged_messages: set[str] = set()
        self._audit = StoreAudit(context)
        context.directory.listeners.append(self._reset_count_after_join)

    def get_handlers(self) -> Handlers:
        return {ReportSilence: self.report_silence, PingBack: self.ping_back}

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(repeat_forever(self._rejoin_if_replaced, self._interval_seconds))
            if self._timeout_seconds:
                group.create_task(self._ping_forever())
                group.create_task(repeat_forever(self._advance_replacement, self._interval_seconds))

    async def report_silence(self, request: ReportSilence) -> SilenceReport:
        remaining_seconds = {
            name: max(self._timeout_seconds - count * self._interval_seconds, 0)
            for name, count in self._missed_ping_counts.items()
        }
        witness = self._witness
        peer_names = witness.run_counts.list_replica_names() if witness.has_all_runs else None
        return SilenceReport(remaining_seconds, peer_names)

    async def ping_back(self, request: PingBack) -> None:
        transport = self._context.transport
        await transport.call(Endpoint(request.name), Ping(), object, STATUS_TIMEOUT_SECONDS)

    def _list_peer_names(self) -> list[str]:
        directory = self._context.directory
        return sorted(directory.nodes.keys() - {self._name, *directory.list_removed_names()})

    def _reset_count_after_join(self, node: Node, previous: Node | None) -> None:
        """Forget the missed pings of a node that has restarted or was undrained."""
        if previous and (node.epoch, node.member_since) != (previous.epoch, previous.member_since):
            del self._missed_ping_counts[node.name]

    async def _ping_forever(self) -> NoReturn:
        transport, interval_seconds = self._context.transport, self._interval_seconds
        while True:
            requests = dict.fromkeys(self._list_peer_names(), Ping())
            replies, _ = await asyncio.gather(
                call_replicas(transport, requests, object, interval_seconds),
                asyncio.sleep(interval_seconds),
            )
            counts = self._missed_ping_counts
            self._missed_ping_counts = Counter(
                {name: counts[name] + 1 for name in requests if name not in replies}
            )

    async def _rejoin_if_replaced(self) -> None:
        """Raise `RejoinError` if this node was replaced, and half of its peers can call it.

        A node that reaches only the metadata store would be replaced again, so it does not rejoin.
        """
        if self._context.directory.nodes[self._name].is_replaced:
            names = self._list_peer_names()
            replies = await broadcast(self._context, names, PingBack(self._name), object)
            # The refresh also shows that the store is available, without which no replica starts.
            if (
                2 * len(replies) >= len(names)
                and (await self._context.directory.refresh())[self._name].is_replaced
            ):
                raise RejoinError(
                    f"node {self._name} was replaced while it was silent, and rejoins"
                )

    async def _advance_replacement(self) -> None:
        context, silent_names = self._context, self._missed_ping_counts.keys()
        member_names = {
            n.name for n in context.directory.nodes.values() if n.membership == "member"
        }
        if not (
            silent_names and self._name in sorted(member_names - silent_names)[:CONTROLLER_COUNT]
        ):
            self._logged_messages.clear()
            return
        await context.directory.refresh()
        layout, _ = await context.registry.read_layout()
        survey = await survey_cluster(context, layout, await collect_statuses(context))
        steps = survey.plan_steps()
        if due_step := next((step for step in steps if step.membership), None):
            await self._commit_step(survey, due_step)
            return
        messages = {s.replacement.message for s in steps if s.replacement.state != "waiting"}
        for message in sorted(messages - self._logged_messages):
            logger.warning("%s", message)
        self._logged_messages = messages

    async def _commit_step(self, survey: ClusterSurvey, step: ReplacementStep) -> None:
        context, name, membership = self._context, step.replacement.name, step.membership
        if membership == "removed":
            await self._require_no_active_run(name)

        def change_membership(
            nodes: dict[str, Node], logs: RequestLogs
        ) -> tuple[Node, RequestLogs]:
            if nodes != {node.name: node for node in survey.nodes}:
                raise UnavailableError(f"the nodes changed during the replacement of {name!r}")
            removal_id = context.rng.randbytes(8) if membership == "removed" else b""
            node = replace(
                nodes[name], membership=membership, removal_id=removal_id, is_replaced=True
            )
            return node, logs

        await self._audit.require_majority()  # a commit could hide that the store was restored
        await context.registry.modify_membership(change_membership)
        logger.warning("%s", step.replacement.message)
        await self._audit.require_majority()  # the nodes store the change as they compare

    async def _require_no_active_run(self, name: str) -> None:
        """Raise `UnavailableError` if a stream of an active run still has the node as a replica.

        This reads the metadata store, because the replicas' reports can lag. No new stream opens on
        a drained node, so a check that has passed stays valid.
        """
        for run in (await self._context.registry.list_active_runs())[0]:
            streams = self._context.directory.reassign_streams(run).streams
            if any(name in s.replicas and not s.is_abandoned for s in streams):
                raise UnavailableError(f"run {run.run_id!r} still counts on node {name!r}")
