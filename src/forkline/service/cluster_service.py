"""Cluster health and membership."""

import asyncio
import contextlib
from typing import Literal

from msgspec.structs import replace

from forkline.archives.archive_placement import get_membership
from forkline.cluster_schema import ClusterStatus, NodeReplacement, NodeStatus, ReplicaStatus
from forkline.errors import ConflictError, NotFoundError, UnavailableError
from forkline.metadata.cached_read import CachedRead
from forkline.metadata.cluster_flags import RESTORED_COPY_KEY
from forkline.metadata.endpoints import MetadataQuotaError
from forkline.metadata.group_layout import Layout
from forkline.metadata.model import Node, Run, format_cluster_id, get_replication_factor
from forkline.metadata.quota import RAISE_QUOTA_ADVICE
from forkline.replication.blockers import (
    advise_start,
    describe_blocker,
    find_removed_quorum,
    format_runs,
    group_blockers,
)
from forkline.replication.replica_messages import (
    Blocker,
    CheckRedundancy,
    CountUnderReplicatedRuns,
    GetStatus,
    ListBlockers,
    StartScrub,
)
from forkline.replication.witness.confirmation import StoreAudit
from forkline.replication.witness.handoff import describe_handoff
from forkline.replication.witness.homes import (
    FORMING_CLUSTER_MESSAGE,
    UNINITIALIZED_MESSAGE,
    awaits_init,
)
from forkline.replication.witness.lost_homes import describe_lost_home, find_lost_homes
from forkline.replication.witness.run_counts import UnderReplicatedCounts
from forkline.replication.witness.store_witness import RECOVERY_HINT
from forkline.rpc.node_context import NodeContext, describe_other_protocol
from forkline.rpc.peer_connection import WIRE_VERSION
from forkline.rpc.transport import Endpoint, PeerRequest, R, call_replicas
from forkline.service.cluster_identity import (
    initialize_cluster,
    promote_cluster,
)
from forkline.service.replacement_plan import (
    ClusterSurvey,
    ReportSilence,
    SilenceReport,
    describe_removal,
)
from forkline.service.request_guard import REQUEST_WITHOUT_ID, ChangeRequest, ClusterRequestGuard
from forkline.service.request_ids import issue_cluster_request_id
from forkline.utils.concurrency import Coalescer

STATUS_TIMEOUT_SECONDS = 0.5
METADATA_TIMEOUT_SECONDS = 2.0
# The replicas learn of an operator's change at their next poll, for which its request waits.
ADOPTION_TIMEOUT_SECONDS = 2.0
ADOPTION_POLL_SECONDS = 0.1
QUOTA_WAIT_SECONDS = 0.25  # of a readiness check, which must also pass during an outage of etcd
QUOTA_MESSAGE = (
    "etcd is past its quota, so no run can be created, sealed or deleted, and no node can start; "
    f"if that lasts, {RAISE_QUOTA_ADVICE}"
)
REFUSAL_MESSAGE = "etcd is healthy, and keeps failing the requests of"
NO_VOTE_MESSAGE = "votes once it has copied the metadata and reached the other nodes of its group"
STALE_MESSAGE = (
    "has not compared its disk with etcd and its peers recently, and may lack records; if that "
    "lasts, check its connections to them"
)

Membership = Literal["member", "draining", "removed"]


async def broadcast(
    context: NodeContext, node_names: list[str], request: PeerRequest, reply_type: type[R]
) -> dict[str, R]:
    """Return the replies of those replicas that answer promptly."""
    requests = dict.fromkeys(node_names, request)
    return await call_replicas(context.transport, requests, reply_type, STATUS_TIMEOUT_SECONDS)


async def collect_blockers(
    context: NodeContext, node_names: list[str]
) -> dict[str, dict[str, Blocker]]:
    """Return the blockers that the nodes report, by node and stream ID."""
    return await broadcast(context, node_names, ListBlockers(), dict[str, Blocker])


async def collect_statuses(context: NodeContext) -> dict[str, ReplicaStatus]:
    """Return the status of each node that is not removed and answers promptly."""
    removed_names = tuple(sorted(context.directory.list_removed_names()))
    names = sorted(context.directory.nodes.keys() - removed_names)
    request = GetStatus(removed_names, get_membership(context).compute_key())
    return await broadcast(context, names, request, ReplicaStatus)


async def survey_cluster(
    context: NodeContext, layout: Layout, statuses: dict[str, ReplicaStatus]
) -> ClusterSurvey:
    """Ask the nodes in `statuses` which of their peers are silent."""
    nodes = [node for _, node in sorted(context.directory.nodes.items())]
    names = [n.name for n in nodes if n.name in statuses and n.membership != "removed"]
    reports = await broadcast(context, names, ReportSilence(), SilenceReport)
    return ClusterSurvey(context.settings, nodes, layout, statuses, reports)


class ClusterService:
    """The cluster operations of the HTTP API: status, readiness, draining, removal and scrubs.

    Membership changes are commits to the metadata store, which the replicas follow by themselves.
    """

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._audit = StoreAudit(context)
        self._contact_checks = Coalescer(self._require_contact)
        self._removal_checks = Coalescer(self._require_not_removed)
        self._quota_probe = CachedRead(self._is_past_quota)

    async def get_status(self) -> ClusterStatus:
        is_metadata_available, layout = True, Layout()
        is_uninitialized = is_restored_copy = False
        problems: list[str] = []
        try:
            async with asyncio.timeout(METADATA_TIMEOUT_SECONDS):
                await self._context.directory.refresh()
                layout, _ = await self._context.registry.read_layout()
                is_uninitialized = not layout.version and await awaits_init(self._context)
                is_restored_copy = bool(await self._context.registry.store.get(RESTORED_COPY_KEY))
                await self._context.registry.store.require_writable()
        except MetadataQuotaError:
            is_metadata_available, problems = False, [QUOTA_MESSAGE]
        except (UnavailableError, TimeoutError):
            is_metadata_available = False
        has_store_answered = is_metadata_available or QUOTA_MESSAGE in problems
        usage = await self._context.registry.store.read_usage() if has_store_answered else None
        warnings = []
        if usage and is_metadata_available and not usage.has_headroom:
            problems.append(usage.format_warning())
        elif usage and is_metadata_available and usage.needs_warning:
            warnings.append(usage.format_warning())
        nodes = self._list_nodes()
        membership = get_membership(self._context)
        if is_metadata_available:
            warnings += (
                f"the etcd member {url} does not serve, so etcd may not survive the loss of "
                "another; repair it before you stop a host"
                for url in await self._context.registry.store.list_failing_urls()
            )
        replicas, under_replicated_count = await self._count_live_copies(
            await collect_statuses(self._context)
        )
        problems += (
            f"{REFUSAL_MESSAGE} node {name}: {replica.metadata_refusal}"
            for name, replica in replicas.items()
            if replica.metadata_refusal
        )
        statuses = [self._describe_node(node, replicas.get(node.name)) for node in nodes]
        refusals = sorted({r.metadata_error for r in replicas.values() if r.metadata_error})
        blocker_problems, blocker_count = await self._describe_blockers(replicas)
        home_problems = self._describe_lost_homes(layout)
        problems += refusals[:1] + blocker_problems + home_problems
        problems += filter(None, map(_describe_problem, nodes, statuses))
        problems += (
            f"node {name}: {replica.object_store.error}"
            for name, replica in replicas.items()
            if replica.object_store and replica.object_store.error
        )
        if any(r.object_store and r.object_store.has_foreign_objects for r in replicas.values()):
            problems.append(
                "restored runs still use the objects of their original cluster; keep its directory "
                "in the bucket until the nodes have copied them"
            )
        replication_factor = membership.replication_factor
        if (member_count := sum(n.membership == "member" for n in nodes)) < replication_factor:
            problems.append(
                f"only {member_count} of the {replication_factor} nodes that the replication "
                "factor needs have joined, so no run can be created; start more nodes"
            )
        elif not home_problems:
            problems += (
                f"node {n} {NO_VOTE_MESSAGE}"
                for n, r in replicas.items()
                if not r.has_metadata_copy
            )
        problems += describe_handoff(self._context, layout) if is_metadata_available else []
        if under_replicated_count and len(replicas) < len(nodes):
            problems.append(
                f"{under_replicated_count} runs have fewer than {replication_factor} copies on "
                "nodes that answer; `forkline cluster remove` replaces a destroyed node's copies"
            )
        is_metadata_available &= not refusals
        if is_metadata_available and not problems:  # most of those make a node stale too
            problems += (
                f"node {name} {STALE_MESSAGE if replica.is_stale else _describe_catch_up(replica)}"
                for name, replica in replicas.items()
                if replica.is_stale or not replica.is_caught_up
            )
        replacements = (
            await self._list_replacements(layout, replicas) if is_metadata_available else []
        )
        is_ready = all(status.state == "ready" for status in statuses)
        return ClusterStatus(
            nodes=statuses,
            cluster_id=format_cluster_id(self._context.cluster_id),
            is_restored_copy=is_restored_copy,
            problems=[UNINITIALIZED_MESSAGE] if is_uninitialized and not refusals else problems,
            warnings=warnings + [replacement.message for replacement in replacements],
            blocking_problem_count=blocker_count + len(home_problems),
            replacements=replacements,
            metadata_used_bytes=usage.used_bytes if usage else None,
            metadata_quota_bytes=usage.quota_bytes if usage else None,
            under_replicated_run_count=under_replicated_count,
            replication_factor=replication_factor,
            is_metadata_available=is_metadata_available,
            is_healthy=is_metadata_available and is_ready and not problems,
        )

    async def get_local_status(self) -> ReplicaStatus:
        """Return the status of this node's replica, without the metadata store."""
        endpoint = Endpoint(self._context.settings.name)
        return await self._context.transport.call(
            endpoint, GetStatus(), ReplicaStatus, METADATA_TIMEOUT_SECONDS
        )

    async def check_ready(self, *, keeps_endpoints: bool = False) -> None:
        """Raise `UnavailableError` unless any one other node may be stopped or wiped.

        The replica must count toward every quorum, have caught up as
        `forkline.reconciliation.catch_up` defines it, and then find the evidence of
        `forkline.reconciliation.redundancy_check`.

        Args:
            keeps_endpoints: Let half of the members pass although etcd is past its quota or refuses
                all nodes. Open runs still accept records, so a load balancer needs some nodes.
        """
        # First, because a replica does not answer while etcd refuses its new epoch.
        if await self._quota_probe.get_value(QUOTA_WAIT_SECONDS) and not (
            keeps_endpoints and await self._is_endpoint(needs_refusals=False)
        ):
            raise UnavailableError(QUOTA_MESSAGE)
        try:
            status = await self.get_local_status()
        except UnavailableError:
            await self._removal_checks.get(None)  # the replica of a removed node does not restart
            raise
        if status.metadata_error:
            raise UnavailableError(
                f"the metadata store is behind the nodes' disks; {RECOVERY_HINT}"
            )
        # A replica that has resumed without etcd sends no request, but this process does.
        if (status.metadata_refusal or self._context.registry.store.get_refusal()) and not (
            keeps_endpoints and await self._is_endpoint(needs_refusals=True)
        ):
            raise UnavailableError(
                f"{REFUSAL_MESSAGE} this node; see `forkline cluster status`", needs_operator=True
            )
        await self._removal_checks.get(None)
        if not (status.has_metadata_copy or status.damaged_run_count):
            layout = await self._require_no_lost_home()
            if layout and not layout.version and await awaits_init(self._context):
                raise UnavailableError(UNINITIALIZED_MESSAGE, needs_operator=True)
            hint = f"; or {FORMING_CLUSTER_MESSAGE}" if layout and not layout.version else ""
            raise UnavailableError(f"the node {NO_VOTE_MESSAGE}{hint}")
        if count := status.recovering_run_count:
            # The message is served without a token, so it names no run.
            hint = "; see `forkline cluster status`" if status.blocked_run_count else ""
            raise UnavailableError(
                f"the node is still recovering {count} runs{hint}",
                damaged_run_count=status.damaged_run_count,
                is_catching_up=not status.blocked_run_count,
            )
        if not status.is_caught_up:
            # An operator may start the other nodes only once this one is ready.
            self._context.liveness.forget_early_refusals()
            raise UnavailableError(
                f"the node {_describe_catch_up(status)}",
                needs_operator=status.is_storage_full and status.catch_up_stream_count > 0,
                is_catching_up=status.catch_up_stream_count > 0,
            )
        await self._contact_checks.get(None)
        await self._context.transport.call(
            Endpoint(self._context.settings.name),
            CheckRedundancy(),
            type(None),
            METADATA_TIMEOUT_SECONDS,
        )

    async def initialize(self) -> None:
        await initialize_cluster(self._context)

    async def promote(self) -> None:
        await promote_cluster(self._context)

    async def issue_request_id(self) -> str:
        return await issue_cluster_request_id(self._context)

    async def set_draining(
        self, name: str, is_draining: bool, request: ChangeRequest = REQUEST_WITHOUT_ID
    ) -> None:
        """Stop or resume placing runs on the node. A draining node hands over all of them."""
        await self._change_membership(name, "draining" if is_draining else "member", request)
        await self._wait_for_replicas()

    async def remove_node(self, name: str, request: ChangeRequest = REQUEST_WITHOUT_ID) -> None:
        """Forget a stopped node. The other replicas restore the copies of its archives."""
        await self._change_membership(name, "removed", request)
        await self._wait_for_replicas()  # or the last holder of an archive could still be ready

    async def start_scrub(self) -> None:
        """Have every node verify its checksums and repair what fails. Raise if one is silent."""
        await self._context.directory.refresh()
        names = [node.name for node in self._list_nodes()]
        replies = await broadcast(self._context, names, StartScrub(), object)
        if silent_names := [name for name in names if name not in replies]:
            raise UnavailableError(f"the scrub has not started on {advise_start(silent_names)}")

    async def _is_past_quota(self) -> bool:
        try:
            await self._context.registry.store.require_writable()
        except MetadataQuotaError:
            return True
        return False

    async def _is_endpoint(self, *, needs_refusals: bool) -> bool:
        """Whether this node is in the first half, by name, of the members that answer.

        With `needs_refusals`, etcd must refuse all of them: otherwise the others are the endpoints.
        """
        statuses = await collect_statuses(self._context)
        names = get_membership(self._context).list_members(sorted(statuses))
        is_shared = not needs_refusals or all(statuses[name].metadata_refusal for name in names)
        return is_shared and self._context.settings.name in names[: len(names) // 2]

    async def _require_not_removed(self, _: None) -> None:
        context = self._context
        with contextlib.suppress(UnavailableError, TimeoutError):  # refreshes an old directory
            await asyncio.wait_for(
                context.directory.get_node(context.settings.name), STATUS_TIMEOUT_SECONDS
            )
            if context.settings.name in context.directory.list_removed_names():  # it may rejoin
                await asyncio.wait_for(context.directory.refresh(), STATUS_TIMEOUT_SECONDS)
        if context.settings.name in context.directory.list_removed_names():
            if context.directory.nodes[context.settings.name].is_replaced:
                raise UnavailableError("the node was replaced, and rejoins once its peers reach it")
            raise UnavailableError("the node was removed; stop it, or restart it to rejoin")

    async def _require_contact(self, _: None) -> None:
        member_names = [node.name for node in self._list_nodes() if node.membership == "member"]
        await self._context.liveness.require_contact(member_names)

    async def _list_replacements(
        self, layout: Layout, replicas: dict[str, ReplicaStatus]
    ) -> list[NodeReplacement]:
        context, steps = self._context, []
        if context.settings.replace_after_seconds and len(replicas) < len(self._list_nodes()):
            steps = (await survey_cluster(context, layout, replicas)).plan_steps()
        nodes = map(context.directory.nodes.__getitem__, context.directory.list_removed_names())
        removals = [describe_removal(node) for node in nodes if node.is_replaced]
        return [step.replacement for step in steps] + removals

    async def _count_live_copies(
        self, replicas: dict[str, ReplicaStatus]
    ) -> tuple[dict[str, ReplicaStatus], int]:
        """Return `replicas` with the runs that count on silent nodes, and the cluster's count.

        The replicas report numbers and not IDs. If several causes affect different runs at once,
        the counts are therefore lower bounds: those of the cause that affects the most runs.
        """
        membership = get_membership(self._context)
        counts: dict[str, UnderReplicatedCounts] = {}
        if len(replicas) < len(self._list_nodes()) or any(
            replica.under_replicated_run_count for replica in replicas.values()
        ):
            member_names = list(membership.list_members(replicas))
            request = CountUnderReplicatedRuns(member_names, membership.replication_factor)
            counts = await broadcast(self._context, member_names, request, UnderReplicatedCounts)
        replicas = replicas | {
            name: replace(replicas[name], under_replicated_run_count=count.run_count)
            for name, count in counts.items()
            if count.run_count > replicas[name].under_replicated_run_count
        }
        return replicas, max(
            [
                sum(count.first_replica_run_count for count in counts.values()),
                *(replica.under_replicated_run_count for replica in replicas.values()),
                *(replica.missing_archive_count for replica in replicas.values()),
            ]
        )

    async def _wait_for_replicas(self) -> None:
        """Wait until the replicas have found the runs that a change of the membership affects.

        Until then, the cluster status reports a problem. A timeout is no error.
        """
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(ADOPTION_TIMEOUT_SECONDS):
                await self._context.directory.refresh()
                while not all(
                    r.has_checked_archives for r in (await collect_statuses(self._context)).values()
                ):
                    await asyncio.sleep(ADOPTION_POLL_SECONDS)

    async def _require_no_lost_home(self) -> Layout | None:
        """Return the layout, or None if the metadata store is unavailable."""
        layout = None
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(STATUS_TIMEOUT_SECONDS):
                await self._context.directory.refresh()
                layout, _ = await self._context.registry.read_layout()
        if self._describe_lost_homes(layout or Layout()):
            raise UnavailableError(
                "a home group has lost a majority of its disks; see `forkline cluster status`",
                needs_operator=True,
            )
        return layout

    def _describe_lost_homes(self, layout: Layout) -> list[str]:
        nodes = self._context.directory.nodes
        return [describe_lost_home(n, nodes) for n in find_lost_homes(layout, nodes).values()]

    async def _describe_blockers(self, replicas: dict[str, ReplicaStatus]) -> tuple[list[str], int]:
        """Return the problems, and how many of them are blockers other than a running restore."""
        replies = await collect_blockers(self._context, list(replicas))
        groups = group_blockers(item for blockers in replies.values() for item in blockers.items())
        problems = [
            *(describe_blocker(blocker, stream_ids) for blocker, stream_ids in groups.items()),
            *(
                f"node {n} has not listed its blocked runs in time"
                for n in replicas
                if n not in replies
            ),
        ]
        return problems, sum(not blocker.is_restoring for blocker in groups)

    def _list_nodes(self) -> list[Node]:
        nodes = sorted(self._context.directory.nodes.items())
        return [node for _, node in nodes if node.membership != "removed"]

    async def _change_membership(
        self, name: str, membership: Membership, request: ChangeRequest
    ) -> None:
        guard = ClusterRequestGuard(self._context, "membership", request)

        async def check_and_commit() -> None:
            if guard.has_taken_effect:
                return
            if membership == "removed":
                await self._context.registry.exclude_registration(name)
            node = (await self._context.directory.refresh()).get(name)
            if node is None or not _may_change(node, membership):
                raise NotFoundError(f"the cluster has no node {name!r}")
            if membership == "removed":
                await self._require_stopped(name)
            await self._set_membership(name, membership, guard)

        await guard.run_attempt(check_and_commit)
        await self._audit.require_majority()  # the nodes store the change as they compare

    async def _require_stopped(self, name: str) -> None:
        if await broadcast(self._context, [name], GetStatus(), ReplicaStatus):
            raise ConflictError(f"node {name!r} is running; drain and stop it first")

    async def _set_membership(
        self, name: str, membership: Membership, guard: ClusterRequestGuard
    ) -> None:
        registry = self._context.registry
        # No stream opens on a removed node, so the list has all that share one with this node.
        removed_names = {n.name for n in await registry.list_nodes() if n.membership == "removed"}
        active_runs = (await registry.list_active_runs())[0] if membership == "removed" else []

        def change_membership(nodes: dict[str, Node]) -> Node:
            if name not in nodes:
                raise UnavailableError(f"the metadata store has lost node {name!r}")
            if not _may_change(nodes[name], membership):  # removed since the caller's check
                return nodes[name]
            others = [n for n in nodes.values() if n.name != name and n.membership == "member"]
            replication_factor = get_replication_factor(self._context.settings, others)
            if membership != "member" and len(others) < replication_factor:
                raise ConflictError(
                    f"without node {name!r}, {len(others)} nodes would be left for replication "
                    f"factor {replication_factor}; add a node first"
                )
            if membership == "removed" and any(
                n.membership == "removed" and n.name not in removed_names for n in nodes.values()
            ):
                raise UnavailableError(f"another node was removed during the removal of {name!r}")
            _require_remaining_majorities(name, active_runs, nodes)
            removal_id = self._context.rng.randbytes(8) if membership == "removed" else b""
            node = replace(
                nodes[name], membership=membership, removal_id=removal_id, is_replaced=False
            )
            has_joined = (nodes[name].membership, membership) == ("draining", "member")
            return replace(node, member_since=self._context.get_unix_time()) if has_joined else node

        await registry.modify_membership(guard.wrap_change(change_membership))

    def _describe_node(self, node: Node, replica: ReplicaStatus | None) -> NodeStatus:
        state: Literal["ready", "recovering", "storage_full", "unreachable"] = "ready"
        if replica is None:
            state = "unreachable"
        elif replica.is_storage_full:
            state = "storage_full"
        elif replica.recovering_run_count or not (
            replica.has_metadata_copy and replica.is_caught_up
        ):
            state = "recovering"
        return NodeStatus(
            name=node.name,
            url=node.url,
            zone=node.zone,
            epoch=node.epoch,
            state=state,
            is_draining=node.membership == "draining",
            replica=replica,
        )


def _may_change(node: Node, membership: Membership) -> bool:
    """Return whether an operator may give `node` that `membership`.

    A removed node cannot be changed, with one exception: removing a node that the cluster has
    replaced automatically keeps its running processes from rejoining.
    """
    return node.membership != "removed" or (node.is_replaced and membership == "removed")


def _require_remaining_majorities(name: str, runs: list[Run], nodes: dict[str, Node]) -> None:
    """Raise `ConflictError` if an unarchived stream has no majority without the node.

    A stream can move to other nodes only once it is archived, and archiving needs a majority.
    """
    removed_names = {name, *(node.name for node in nodes.values() if node.membership == "removed")}
    run_ids = [
        run.run_id
        for run in runs
        if any(
            name in blocker.removed_nodes and run.get_stream(stream_id).state != "archived"
            for stream_id, blocker in find_removed_quorum(run, removed_names).items()
        )
    ]
    if run_ids:
        raise ConflictError(
            f"without node {name!r}, {format_runs(run_ids)} would have no majority of nodes left. "
            "Start the node, on an empty directory if its disk is lost, and seal those runs; or "
            "delete them. `forkline cluster status` then shows whether a loss must be accepted"
        )


def _describe_catch_up(replica: ReplicaStatus) -> str:
    """Return the predicate of a sentence. It is served without a token, so it names no run."""
    if not replica.catch_up_stream_count:
        return "is still comparing its disk with etcd and its peers"
    return (
        f"has yet to copy {replica.catch_up_stream_count} archives or open runs from its peers; "
        "that needs disk space, and each peer that may hold the last copy of one"
    )


def _describe_problem(node: Node, status: NodeStatus) -> str | None:
    if (replica := status.replica) is None:
        if node.protocol_version != WIRE_VERSION:
            return describe_other_protocol(node)
        return f"no reply from {advise_start([node.name])}"
    if status.state == "storage_full":
        return f"node {node.name} is short of disk space: enlarge it, or run `forkline runs delete`"
    if replica.recovering_run_count > replica.blocked_run_count:
        return f"node {node.name} is recovering {replica.recovering_run_count} runs from its peers"
    if replica.missing_archive_count:
        return (
            f"node {node.name} lacks the archives of {replica.missing_archive_count} runs, and "
            "copies them while a peer that holds them is up; its log names a run that none holds"
        )
    if replica.under_replicated_run_ids:  # a silent node is a problem of its own
        return (
            f"node {node.name} holds {replica.under_replicated_run_count} runs that lack replicas "
            f"or count on a leaving node, such as {', '.join(replica.under_replicated_run_ids)}; "
            "the nodes copy them, which needs every node of a group up"
        )
    if not replica.has_checked_archives:
        return f"node {node.name} is still checking its archives"
    if replica.may_lack_results:
        return f"node {node.name} is copying sealed results from its peers"
    return None
