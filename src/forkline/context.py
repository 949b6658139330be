"""What every process of a node uses to reach the rest of the cluster."""

import asyncio
import functools
import random
import socket
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, closing
from dataclasses import dataclass

from forkline.concurrency import retry_until_available
from forkline.errors import ConfigurationError, UnavailableError
from forkline.metadata import open_store
from forkline.metadata.directory import NodeDirectory
from forkline.metadata.endpoints import MetadataAccessError
from forkline.metadata.model import Node
from forkline.metadata.registry import Registry
from forkline.rpc.connection import WIRE_VERSION, derive_key
from forkline.rpc.peers import Peers
from forkline.rpc.server import start_server
from forkline.rpc.transport import Endpoint, Handlers, Transport
from forkline.settings import NodeSettings
from forkline.tls import create_client_context, create_server_context


@dataclass(frozen=True)
class NodeContext:
    """Protocol code has no other network, wall clock or random source, so it can be simulated."""

    settings: NodeSettings
    cluster_id: bytes
    registry: Registry
    directory: NodeDirectory
    transport: Transport
    rng: random.Random
    get_unix_time: Callable[[], float]


@asynccontextmanager
async def open_context(settings: NodeSettings) -> AsyncIterator[NodeContext]:
    """Connect to the metadata store, waiting for as long as it is unavailable."""
    store = open_store(
        settings.metadata_urls,
        settings.metadata_tls,
        settings.secret,
        login=settings.metadata_login,
    )
    try:
        rng = random.SystemRandom()
        registry = Registry(store)
        directory = NodeDirectory(registry)
        cluster_id = await retry_until_available(lambda: _get_cluster_id(registry, rng))
        peers = Peers(
            functools.partial(_resolve_address, directory),
            functools.partial(derive_key, settings.secret, cluster_id),
            create_client_context(settings.tls),
        )
        with closing(peers):
            yield NodeContext(settings, cluster_id, registry, directory, peers, rng, time.time)
    finally:
        await store.close()


async def serve_peers(
    context: NodeContext, role: str, listener: socket.socket, handlers: Handlers
) -> asyncio.Server:
    """Start answering peers as this node's process `role`."""
    settings = context.settings
    key = derive_key(settings.secret, context.cluster_id, Endpoint(settings.name, role))
    return await start_server(listener, handlers, key, create_server_context(settings.tls))


def describe_other_protocol(node: Node) -> str:
    return (
        f"node {node.name} was last started with peer protocol version {node.protocol_version}, "
        f"and this node speaks version {WIRE_VERSION}: start all nodes with the same release"
    )


async def _get_cluster_id(registry: Registry, rng: random.Random) -> bytes:
    try:
        return await registry.get_cluster_id(rng.randbytes(16))
    except MetadataAccessError as error:
        raise ConfigurationError(str(error)) from error


async def _resolve_address(directory: NodeDirectory, endpoint: Endpoint) -> tuple[str, int]:
    node = await directory.get_node(endpoint.node)
    if node.protocol_version != WIRE_VERSION:
        raise UnavailableError(describe_other_protocol(node))
    if endpoint.role not in node.addresses:
        raise UnavailableError(f"node {node.name!r} has no process {endpoint.role!r}")
    return node.addresses[endpoint.role]
