"""How a starting replica finds out whether the process that has its name still runs."""

import asyncio

from forkline.errors import UnavailableError
from forkline.metadata.model import Node
from forkline.replication.replica_messages import GetStatus
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import REGISTERED_REPLICA_ROLE, Endpoint

PROBE_TIMEOUT_SECONDS = 1.0
# A replica reads its notifications twice a second, or every 2 s in a cluster of 100 nodes.
STORE_PROBE_TIMEOUT_SECONDS = 3.0
STORE_PROBE_INTERVAL_SECONDS = 0.1


async def is_answering(context: NodeContext, holder: Node, node: Node) -> bool:
    """Whether `holder` answers a request of the process that starts as `node`."""
    if holder.addresses == node.addresses:  # the request could reach this process
        return False
    endpoint = Endpoint(holder.name, REGISTERED_REPLICA_ROLE)
    try:
        await context.transport.call(endpoint, GetStatus(), object, PROBE_TIMEOUT_SECONDS)
    except UnavailableError:
        return False
    return True


async def is_polling_store(context: NodeContext, holder: Node) -> bool:
    """Whether `holder` clears a notification that names no run, as only a running replica does.

    Unlike a request, this needs neither the holder's address nor the cluster's current secret.
    """
    registry, loop = context.registry, asyncio.get_running_loop()
    _, first_revision = await registry.read_notification_cursor(holder.name)
    await registry.commit_empty_notification(holder.name)
    deadline = loop.time() + STORE_PROBE_TIMEOUT_SECONDS
    while loop.time() < deadline:
        await asyncio.sleep(STORE_PROBE_INTERVAL_SECONDS)
        if not await registry.has_empty_notification(holder.name):
            # Peers delete a removed node's notifications, but only the holder advances its cursor.
            _, revision = await registry.read_notification_cursor(holder.name)
            return revision > first_revision
    return False
