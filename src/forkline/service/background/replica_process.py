"""The replica process on a real disk and real sockets."""

import asyncio
import socket
import sys
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing
from pathlib import Path

from forkline.archives.tier.object_store import ObjectStore
from forkline.metadata.model import Node
from forkline.reduce.client import ReducerClient
from forkline.replication.disks.hosts import Host
from forkline.replication.witness.unused_directory import release_unused_directory
from forkline.replication.witness.witness_store import WITNESS_FILE_NAME
from forkline.rpc.node_context import NodeContext, serve_peers
from forkline.rpc.peer_connection import WIRE_VERSION
from forkline.rpc.transport import REPLICA_ROLE, Handlers
from forkline.service.background.replica_node import run_replica_node
from forkline.service.background.stall_guard import guard_against_stalls
from forkline.storage.disk import LocalDisk
from forkline.storage.disk_monitor import DiskMonitor
from forkline.storage.log import Log
from forkline.storage.sorted_table import SqliteTable
from forkline.utils.concurrency import wait_unless_stopped

# The log's writer thread needs the GIL between a write and its fsync.
SWITCH_INTERVAL_SECONDS = 0.0005


def _open_object_store(url: str | None) -> ObjectStore | None:
    """Return the object store at `url`. The import of obstore is skipped if there is none."""
    if url is None:
        return None
    from forkline.archives.tier.remote_object_store import RemoteObjectStore

    return RemoteObjectStore(url)


async def run_replica(
    context: NodeContext,
    listener: socket.socket,
    addresses: dict[str, tuple[str, int]],
    host: Host,
    stop: asyncio.Event,
) -> None:
    """Register this node with `addresses`, and serve its log until `stop` is set."""
    settings = context.settings
    sys.setswitchinterval(SWITCH_INTERVAL_SECONDS)
    address = settings.advertised_host
    authority = f"[{address}]:{settings.port}" if ":" in address else f"{address}:{settings.port}"
    url = f"{'https' if settings.tls else 'http'}://{authority}"
    node = Node(
        name=settings.name,
        url=url,
        zone=settings.zone,
        addresses=addresses,
        protocol_version=WIRE_VERSION,
    )

    @asynccontextmanager
    async def serve(handlers: Handlers) -> AsyncIterator[None]:
        with closing(await serve_peers(context, REPLICA_ROLE, listener, handlers)):
            yield

    object_store = _open_object_store(settings.object_store_url)
    log = Log(LocalDisk(settings.data_directory), context.rng)
    path = Path(settings.data_directory, WITNESS_FILE_NAME)
    with closing(SqliteTable(path)) as table:
        if not host.image_memory.read_value():  # else the store is down, and the directory in use
            await wait_unless_stopped(release_unused_directory(context, log.disk, table), stop)
        guarded = guard_against_stalls(serve, DiskMonitor(log.disk, settings.name))
        await run_replica_node(
            context, host, node, log, table, ReducerClient(context), object_store, guarded, stop
        )
