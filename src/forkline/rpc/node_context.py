"""What every process of a node uses to reach the rest of the cluster."""

import asyncio
import functools
import logging
import random
import socket
import time
from collections.abc import AsyncIterator, Callable, Mapping
from contextlib import ExitStack, asynccontextmanager, closing
from dataclasses import dataclass

import msgspec

from forkline.errors import ConfigurationError, UnavailableError
from forkline.metadata import open_store
from forkline.metadata.directory import NodeDirectory
from forkline.metadata.endpoints import MetadataAccessError
from forkline.metadata.model import Generation, Node
from forkline.metadata.registry import Registry
from forkline.metadata.store import Entry
from forkline.metadata.store_upgrade import describe_earlier_peer, needs_upgrade, upgrade_store
from forkline.rpc.liveness import LivenessMonitor
from forkline.rpc.node_updates import follow_replica_nodes
from forkline.rpc.peer_connection import WIRE_VERSION, derive_key
from forkline.rpc.peers import Peers
from forkline.rpc.server import start_server
from forkline.rpc.shared_listener import SharedListener
from forkline.rpc.transport import REPLICA_ROLE, Endpoint, Handlers, Transport
from forkline.settings import NodeSettings
from forkline.storage.disk import LocalDisk
from forkline.storage.identity import (
    IDENTITY_PATH,
    READABLE_VERSIONS,
    SUPERSEDED_MARKER_PATH,
    read_cluster_id,
    read_identity,
)
from forkline.storage.read_errors import find_unreadable_page
from forkline.utils.concurrency import retry_until_available
from forkline.utils.restart_memory import RestartMemory
from forkline.utils.tls import create_client_context, create_server_context

logger = logging.getLogger(__name__)
_warn_once = functools.cache(logger.warning)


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

    @functools.cached_property
    def liveness(self) -> LivenessMonitor:
        monitor = LivenessMonitor(self.transport, self.settings.name)
        self.directory.listeners.append(monitor.record_start)
        return monitor

    @property
    def peer_namespace(self) -> bytes:
        """Only processes with equal namespaces can call each other."""
        return format_peer_namespace(self.cluster_id, self.registry.generation)


def format_peer_namespace(cluster_id: bytes, generation: Generation) -> bytes:
    return (
        cluster_id + generation.generation_id + b"recovering" * (generation.state == "recovering")
    )


@asynccontextmanager
async def open_context(
    settings: NodeSettings,
    role: str,
    addresses: Mapping[str, tuple[str, int]],
    memory: RestartMemory,
) -> AsyncIterator[NodeContext]:
    """Connect to the metadata store, waiting for as long as `role` cannot use it.

    `addresses` are those of this node's own processes, which then need no store to be reached.
    A process continues with the store that its predecessor left in `memory`.
    """
    # Each node prefers another member, so that they share the cost of etcd's JSON gateway.
    urls = random.Random(settings.name).sample(settings.metadata_urls, len(settings.metadata_urls))
    store = open_store(
        urls,
        settings.metadata_tls,
        settings.secret,
        login=settings.metadata_login,
    )
    try:
        rng = random.SystemRandom()
        registry = Registry(store)
        directory = NodeDirectory(registry)
        is_recovery = role == REPLICA_ROLE and settings.recover_metadata
        if is_recovery and read_cluster_id(LocalDisk(settings.data_directory)) is None:
            logger.warning(
                "with --recover-metadata, an empty data directory waits for a node that has data; "
                "omit the option to start a new cluster"
            )
        if saved := memory.read_value():
            cluster, generation = msgspec.msgpack.decode(saved, type=tuple[Entry, Entry | None])
            registry.adopt_generation(cluster, generation)
            cluster_id = cluster.value
        else:
            cluster_id = await retry_until_available(
                functools.partial(_join_cluster, settings, role, registry, rng.randbytes(16))
            )
            if _is_in_order(registry, cluster_id):
                memory.write_value(msgspec.msgpack.encode(registry.generation_entries))
        namespace = format_peer_namespace(cluster_id, registry.generation)

        async def resolve_address(endpoint: Endpoint) -> tuple[str, int]:
            if endpoint.node == settings.name and endpoint.role in addresses:
                return addresses[endpoint.role]
            return await _resolve_address(directory, endpoint.resolve_alias())

        peers = Peers(
            resolve_address,
            lambda endpoint: derive_key(
                settings.secret, namespace, endpoint.resolve_alias(), settings.previous_secret
            ),
            create_client_context(settings.tls),
        )

        def close_outdated(node: Node, _: Node | None) -> None:
            own_addresses = addresses.values() if node.name == settings.name else ()
            peers.close_outdated(node.name, [*node.addresses.values(), *own_addresses])

        directory.listeners.append(close_outdated)
        with closing(peers), ExitStack() as stack:
            if role != REPLICA_ROLE:
                following = follow_replica_nodes(directory, peers, settings.name)
                stack.callback(asyncio.create_task(following).cancel)
            yield NodeContext(settings, cluster_id, registry, directory, peers, rng, time.time)
    finally:
        await store.close()


async def _join_cluster(
    settings: NodeSettings, role: str, registry: Registry, new_cluster_id: bytes
) -> bytes:
    """Return the cluster's ID. Only the replica goes on with a store that is not in order."""
    disk = LocalDisk(settings.data_directory)
    # An unreadable identity file may name a cluster. It is checked first, since its error can end.
    is_readable = find_unreadable_page(disk, IDENTITY_PATH) is None
    own_id = read_cluster_id(disk)
    is_new = is_readable and own_id is None
    may_found_cluster = is_new and role == REPLICA_ROLE and not settings.recover_metadata
    try:
        stored_id = await registry.load_generation(
            new_cluster_id if may_found_cluster else None, awaits_init=not settings.auto_init
        )
        cluster_id = own_id or stored_id
        if stored_id and stored_id == cluster_id and needs_upgrade(registry):
            if role != REPLICA_ROLE:
                raise UnavailableError("the metadata store has yet to be upgraded")
            await _upgrade_own_store(settings, registry)
    except MetadataAccessError as error:
        raise ConfigurationError(str(error)) from error
    if cluster_id is None or not (_is_in_order(registry, cluster_id) or role == REPLICA_ROLE):
        raise UnavailableError("the metadata store is empty, stale or being recovered")
    return cluster_id


async def _upgrade_own_store(settings: NodeSettings, registry: Registry) -> None:
    """Upgrade the store, unless the replica is about to refuse its data directory."""
    identity = read_identity(disk := LocalDisk(settings.data_directory))
    name = settings.name
    if identity and (identity.node != name or identity.format_version not in READABLE_VERSIONS):
        return
    node, _ = await registry.read_node(name)
    is_joining = identity is None or (node is not None and node.membership == "removed")
    is_replaced = identity is not None and (
        SUPERSEDED_MARKER_PATH in disk.list_files(".")
        # `directory_id` is empty if the store does not know the directory.
        or (node is not None and node.directory_id not in ("", identity.directory_id))
    )
    own_name = None if is_replaced else name  # the replacement is a peer too
    if (is_joining or is_replaced) and (
        problem := await describe_earlier_peer(registry, own_name, WIRE_VERSION)
    ):
        _warn_once("the start is waiting: %s", problem)
        raise UnavailableError(problem)
    await upgrade_store(registry)


def _is_in_order(registry: Registry, cluster_id: bytes) -> bool:
    cluster, _ = registry.generation_entries
    return bool(cluster and cluster.value == cluster_id) and registry.generation.state == "current"


async def serve_peers(
    context: NodeContext, role: str, listener: socket.socket | SharedListener, handlers: Handlers
) -> asyncio.Server | SharedListener:
    """Start answering peers as this node's process `role`."""
    settings = context.settings
    key = derive_key(
        settings.secret,
        context.peer_namespace,
        Endpoint(settings.name, role),
        settings.previous_secret,
    )
    return await start_server(listener, handlers, key, create_server_context(settings.tls))


def describe_other_protocol(node: Node) -> str:
    return (
        f"node {node.name} was last started with peer protocol version {node.protocol_version}, "
        f"and this node speaks version {WIRE_VERSION}: start all nodes with the same release"
    )


async def _resolve_address(directory: NodeDirectory, endpoint: Endpoint) -> tuple[str, int]:
    node = await directory.get_node(endpoint.node)
    if node.protocol_version != WIRE_VERSION:
        raise UnavailableError(describe_other_protocol(node))
    if endpoint.role not in node.addresses:
        raise UnavailableError(f"node {node.name!r} has no process {endpoint.role!r}")
    return node.addresses[endpoint.role]
