"""A process's cached view of the cluster's nodes. It outlives an outage of the metadata store."""

import asyncio
import contextlib
import math
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from forkline.errors import UnavailableError
from forkline.metadata.history import copy_membership, includes_node
from forkline.metadata.model import Node, Run, Stream
from forkline.metadata.registry import Registry
from forkline.utils.concurrency import discard_outcome

MAX_AGE_SECONDS = 0.25
REFRESH_WAIT_SECONDS = 0.05


class NodeDirectory:
    """The nodes' entries by name, as this process has last read or received them."""

    def __init__(self, registry: Registry) -> None:
        self.nodes: dict[str, Node] = {}
        self.revision = 0  # of the newest entry at the last refresh; 0: unknown
        # Each receives every changed entry, and the one that it replaces.
        self.listeners: list[Callable[[Node, Node | None], None]] = []
        self._registry = registry
        self._listing: list[Node] = []
        self._refresh_task: asyncio.Task[dict[str, Node]] | None = None
        self._refresh_started_at = -math.inf

    async def refresh(self) -> dict[str, Node]:
        """Read the nodes. An emptied or restored store does not take addresses from the cache."""
        started_at = asyncio.get_running_loop().time()
        if (listing := await self._registry.list_nodes()) is not self._listing:
            self._listing, self.revision = listing, self._registry.get_nodes_revision()
            self._replace_nodes(map(self._merge_entry, listing))
        self._refresh_started_at = max(self._refresh_started_at, started_at)
        return self.nodes

    def remember_nodes(self, nodes: Iterable[Node]) -> None:
        """Add newer entries from another process. The next refresh compares them with the store."""
        if newer := [node for node in nodes if not includes_node(self.nodes.get(node.name), node)]:
            self._listing, self.revision = [], 0
            self._replace_nodes(map(self._merge_entry, newer))

    def list_removed_names(self) -> list[str]:
        return [name for name, node in self.nodes.items() if node.membership == "removed"]

    def select_voters(self, stream: Stream) -> Stream:
        """Return `stream`, without its removed replicas if the others are no majority."""
        removed_names = self.list_removed_names()
        remaining = tuple(name for name in stream.replicas if name not in removed_names)
        return replace(stream, replicas=remaining) if len(remaining) < stream.majority else stream

    def reassign_stream(self, run: Run, stream: Stream) -> Stream:
        """Return `stream` with the nodes that serve it now. The result must not be committed.

        An uploaded stream of a sealed run does not move, so that a change of the membership costs
        no commit for each run. Once it lacks a replica, its home group serves it.
        """
        if not (run.result and stream.stored_object):
            return stream
        homes = self._registry.get_layout().list_homes(run.run_id)
        names = tuple(filter(self._is_member, homes[-1].names if homes else stream.replicas))
        is_whole = all(map(self._is_member, stream.replicas)) and len(stream.replicas) >= len(names)
        return stream if is_whole or not names else replace(stream, replicas=names)

    def reassign_streams(self, run: Run) -> Run:
        if not run.has_stored_objects:
            return run
        return replace(run, streams=tuple(self.reassign_stream(run, s) for s in run.streams))

    def _is_member(self, name: str) -> bool:
        return name not in self.nodes or self.nodes[name].membership == "member"

    async def get_node(self, name: str) -> Node:
        """Return a recent entry of the node, or the cached one if the store is slow."""
        now = asyncio.get_running_loop().time()
        if self._refresh_task is None or (
            self._refresh_task.done()
            and (name not in self.nodes or now > self._refresh_started_at + MAX_AGE_SECONDS)
        ):
            self._refresh_started_at = now
            self._refresh_task = asyncio.create_task(self.refresh())
            self._refresh_task.add_done_callback(discard_outcome)
        timeout = REFRESH_WAIT_SECONDS if name in self.nodes else None
        await asyncio.wait([self._refresh_task], timeout=timeout)
        with contextlib.suppress(KeyError):
            return self.nodes[name]
        raise UnavailableError(f"the address of node {name!r} is unknown")

    def _merge_entry(self, node: Node) -> Node:
        """Return what replaces the cached entry of `node`.

        A restore can lose a drain that no disk has stored, so an entry is adopted unless it has an
        earlier epoch. The cached epoch can in turn be from a restored store that was put aside, and
        must not hide a later change of the membership.
        """
        cached = self.nodes.get(node.name, node)
        if node.epoch >= cached.epoch:
            return node
        is_later = node.membership_version > cached.membership_version
        return copy_membership(cached, node) if is_later else cached

    def _replace_nodes(self, nodes: Iterable[Node]) -> None:
        previous = self.nodes
        self.nodes = previous | {node.name: node for node in nodes}
        for name, node in self.nodes.items():
            for listener in self.listeners if node != previous.get(name) else ():
                listener(node, previous.get(name))
