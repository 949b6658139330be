"""Spreading the nodes' entries without the metadata store, which a process may not reach.

A replica announces its start to the other replicas. Every other process follows its own replica.
"""

import asyncio
from contextlib import suppress
from typing import NoReturn

import msgspec

from forkline.errors import ForklineError
from forkline.metadata.directory import NodeDirectory
from forkline.metadata.model import Node
from forkline.rpc.transport import Endpoint, Handlers, PeerRequest, Transport, call_replicas
from forkline.utils.concurrency import MAX_RETRY_DELAY_SECONDS

MAX_WATCH_SECONDS = 2.0
REPLY_TIMEOUT_SECONDS = 1.0
ANNOUNCEMENT_INTERVAL_SECONDS = 2.0


class AnnounceNode(PeerRequest, frozen=True):
    """The sender has started with the entry `node`. Reply: None."""

    node: Node


class WatchNodes(PeerRequest, frozen=True):
    """Reply: a `NodeListing` of another `version`, or an empty one after `MAX_WATCH_SECONDS`."""

    version: tuple[int, int] | None


class NodeListing(msgspec.Struct, frozen=True):
    nodes: list[Node]
    version: tuple[int, int]  # the replica's epoch, and its count of changes


class NodeUpdateService:
    """The side of the replica of the node `name`."""

    def __init__(
        self, directory: NodeDirectory, transport: Transport, name: str, epoch: int
    ) -> None:
        self._directory = directory
        self._transport = transport
        self._name = name
        self._version = epoch, 0
        self._next_change = asyncio.Event()
        directory.listeners.append(self._advance_version)

    def get_handlers(self) -> Handlers:
        return {AnnounceNode: self.remember_node, WatchNodes: self.watch_nodes}

    async def announce_start(self) -> None:
        """Send this node's entry until each of the present other nodes has it, or is removed."""
        directory = self._directory
        names = directory.nodes.keys() - {self._name}
        while names := names.difference(directory.list_removed_names()):
            requests = dict.fromkeys(sorted(names), AnnounceNode(directory.nodes[self._name]))
            replies = await call_replicas(self._transport, requests, object, REPLY_TIMEOUT_SECONDS)
            names -= replies.keys()
            await asyncio.sleep(ANNOUNCEMENT_INTERVAL_SECONDS)

    async def remember_node(self, request: AnnounceNode) -> None:
        self._directory.remember_nodes([request.node])

    async def watch_nodes(self, request: WatchNodes) -> NodeListing:
        if request.version == self._version:
            with suppress(TimeoutError):
                await asyncio.wait_for(self._next_change.wait(), MAX_WATCH_SECONDS)
        if request.version == self._version:
            return NodeListing([], self._version)
        return NodeListing(list(self._directory.nodes.values()), self._version)

    def _advance_version(self, _: Node, __: Node | None) -> None:
        epoch, change_count = self._version
        self._version = epoch, change_count + 1
        self._next_change.set()
        self._next_change = asyncio.Event()


async def follow_replica_nodes(
    directory: NodeDirectory, transport: Transport, name: str
) -> NoReturn:
    """Give `directory` every entry that the replica of the node `name` learns."""
    request = WatchNodes(None)
    while True:
        try:
            listing = await transport.call(
                Endpoint(name), request, NodeListing, MAX_WATCH_SECONDS + REPLY_TIMEOUT_SECONDS
            )
        except ForklineError:
            await asyncio.sleep(MAX_RETRY_DELAY_SECONDS)
        else:
            directory.remember_nodes(listing.nodes)
            request = WatchNodes(listing.version)
