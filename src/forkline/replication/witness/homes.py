"""Calls to the home groups of run IDs, under the layout that their nodes have stored."""

import asyncio
import functools
import math
from collections.abc import Awaitable, Callable, Collection, Iterable
from typing import NamedTuple, TypeAlias, TypeVar

from forkline.errors import UnavailableError
from forkline.metadata.cluster_flags import AWAITS_INIT_KEY
from forkline.metadata.group_layout import (
    HomeGroup,
    Layout,
    LayoutId,
    Names,
    build_initial_layout,
    plan_groups,
)
from forkline.metadata.model import Run, get_replication_factor
from forkline.replication.quorum import Quorums
from forkline.replication.witness.lost_homes import find_lost_homes, list_lost_disks
from forkline.replication.witness.witness_messages import AuditHome, HomeReply
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import PeerRequest
from forkline.utils.concurrency import Coalescer

H = TypeVar("H", bound=HomeReply)
BuildRequest: TypeAlias = Callable[[Names, LayoutId], PeerRequest]

# Affects only latency: a node that has stored another layout says so in its reply.
MAX_LAYOUT_AGE_SECONDS = 1.0
MIN_DEFAULT_REPLICA_COUNT = 3
# An empty disk cannot tell a new cluster's store from one that an existing cluster has lost.
FORMING_CLUSTER_MESSAGE = (
    "the cluster has fewer nodes than its replication factor; start more nodes, with "
    "--recover-metadata if their metadata store was emptied"
)
UNINITIALIZED_MESSAGE = (
    "the cluster is not initialized. If it is new, run `forkline cluster init` once. If its "
    "metadata store was emptied, start a node that has data with --recover-metadata instead"
)


async def awaits_init(context: NodeContext) -> bool:
    """Whether the nodes may store no layout, and so serve no run, until `forkline cluster init`."""
    if context.settings.auto_init:
        return False
    return await context.registry.store.get(AWAITS_INIT_KEY) is not None


class OutdatedLayoutError(UnavailableError):
    """A node has stored another layout than that of the request."""


class Voters(NamedTuple):
    replicas: Names
    majority: int
    epochs: dict[str, int]


class HomeGroups:
    """Sends requests to home groups, and waits for a quorum of each.

    A reply counts only if its sender still had the request's layout after its fsync.

    A handoff ends only after a quorum of the source has stored the handoff's layout. So a request
    under an earlier layout either precedes the copy to the target, or fails.

    Args:
        audit_store: Raises unless a majority of all nodes accepts the store.
    """

    def __init__(
        self, context: NodeContext, quorums: Quorums, audit_store: Callable[[], Awaitable[None]]
    ) -> None:
        self._audit_store = audit_store
        self._context = context
        self._quorums = quorums
        self._layout = Layout()
        self._read_at = -math.inf
        self._reads = Coalescer(self._read_layout)

    async def get_layout(self) -> Layout:
        """Return a recent layout. It has version 0 while the cluster has too few nodes."""
        is_recent = asyncio.get_running_loop().time() < self._read_at + MAX_LAYOUT_AGE_SECONDS
        return self._layout if is_recent and self._layout.version else await self.read_layout()

    async def read_layout(self) -> Layout:
        """Return the store's layout, after storing the first one if it is due."""
        return await self._reads.get(None)

    def list_lost_disks(self, runs: Iterable[Run]) -> list[list[str]]:
        """Return the `lost_disks` of each run, which this process has just read from its home."""
        lost_homes = find_lost_homes(self._layout, self._context.directory.nodes)
        return [list_lost_disks(run, self._layout, lost_homes) for run in runs]

    def has_lost_home(self, run_id: str) -> bool:
        """Return whether the run's home group has lost a quorum, with all that it knew."""
        lost_homes = find_lost_homes(self._layout, self._context.directory.nodes)
        return bool(lost_homes) and any(g in lost_homes for g in self._layout.list_homes(run_id))

    async def audit_homes(self, run_ids: list[str]) -> None:
        """Raise unless a quorum of every group accepts the store, and its values of `run_ids`."""
        build_request = functools.partial(AuditHome, run_ids=tuple(run_ids), is_read=True)
        await self.gather(None, build_request, HomeReply, None)

    async def gather(
        self,
        run_id: str | None,
        build_request: BuildRequest,
        reply_type: type[H],
        timeout_seconds: float | None,
    ) -> list[H]:
        """Return the replies of a quorum of each home of `run_id`, or of every group for None."""
        layout = await self.get_layout()
        if not layout.version:
            if await awaits_init(self._context):
                raise UnavailableError(UNINITIALIZED_MESSAGE)
            raise UnavailableError(FORMING_CLUSTER_MESSAGE)
        removed_names = set(self._context.directory.list_removed_names())
        if not all(removed_names.isdisjoint(g.names) for g in _list_groups(layout, run_id)):
            layout = await self.read_layout()  # too few nodes may be left to report a later one
        while True:
            groups = _list_groups(layout, run_id)
            try:
                return await self.gather_groups(
                    layout, groups, build_request, reply_type, timeout_seconds
                )
            except OutdatedLayoutError:
                layout, outdated = await self.read_layout(), layout
                if layout == outdated:
                    raise

    async def gather_groups(
        self,
        layout: Layout,
        groups: Collection[HomeGroup],
        build_request: BuildRequest,
        reply_type: type[H],
        timeout_seconds: float | None,
    ) -> list[H]:
        """Return the replies of a quorum of each of `groups`, without the metadata store.

        Raises:
            OutdatedLayoutError: one of them has stored another layout than `layout`.
        """
        removed_names = set(self._context.directory.list_removed_names())
        if any(len(removed_names.intersection(g.names)) > len(g.names) // 2 for g in groups):
            # Until the handoff ends, only the store may have their runs, and without their marks.
            raise UnavailableError("run IDs are leaving a home group of removed nodes")
        return await self.gather_members(layout, groups, build_request, reply_type, timeout_seconds)

    async def gather_members(
        self,
        layout: Layout,
        groups: Iterable[HomeGroup],
        build_request: BuildRequest,
        reply_type: type[H],
        timeout_seconds: float | None,
    ) -> list[H]:
        """Like `gather_groups`, but what is left of a group stands for its removed quorum."""
        directory = self._context.directory
        timeout_seconds = timeout_seconds or self._context.settings.request_timeout_seconds

        async def gather_group(group: HomeGroup) -> Iterable[H]:
            nodes = directory.nodes
            epochs = {name: nodes[name].epoch for name in group.names if name in nodes}
            voters = Voters(group.names, group.quorum_size, epochs)
            request = build_request(group.names, layout.layout_id)
            replies = await self._quorums.gather(voters, request, reply_type, timeout_seconds)
            for name, reply in replies.items():
                if not reply.has_layout:
                    raise OutdatedLayoutError(
                        f"node {name!r} has another layout than version {layout.version}"
                    )
            return replies.values()

        removed_names = directory.list_removed_names()
        remaining = {group: group.exclude_nodes(removed_names) for group in groups}
        if any(rest.quorum_size < group.quorum_size for group, rest in remaining.items()):
            await self._audit_store()  # the rest may have missed a value that a restore has lost
        gathered = await asyncio.gather(*(gather_group(g) for g in remaining.values() if g.names))
        return [reply for replies in gathered for reply in replies]

    async def _read_layout(self, _: None) -> Layout:
        context, settings = self._context, self._context.settings
        read_at = asyncio.get_running_loop().time()
        while not (layout := (await context.registry.read_layout())[0]).version:
            nodes = (await context.directory.refresh()).values()
            members = [node for node in nodes if node.membership == "member"]
            replication_factor = get_replication_factor(settings, members)
            min_replication_factor = settings.replication_factor or MIN_DEFAULT_REPLICA_COUNT
            # This node counts even if the store lacks it, as an emptied one does.
            names = {settings.name, *(n.name for n in nodes if n.membership != "removed")}
            layout = build_initial_layout(names, min_replication_factor)
            if len(members) < replication_factor or await awaits_init(context):
                break
            group_names = plan_groups(members, replication_factor, ())
            first = layout.begin_handoff(group_names, len(members), context.rng)
            await context.registry.commit_layout(first, 0)
        self._layout, self._read_at = layout, read_at
        return layout


def _list_groups(layout: Layout, run_id: str | None) -> list[HomeGroup]:
    return layout.list_groups() if run_id is None else layout.list_homes(run_id)
