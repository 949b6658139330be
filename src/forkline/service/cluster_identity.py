"""Which cluster this is: its public ID, its initialization, and whether it is a restored copy."""

import asyncio
from collections.abc import Collection

from forkline.errors import ConflictError
from forkline.metadata.cluster_flags import AWAITS_INIT_KEY, RESTORED_COPY_KEY
from forkline.replication.replica_messages import CheckRestoredCopy, ClaimObjects
from forkline.replication.witness.former_cluster import describe_other_claim
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import Endpoint, call_replicas

# Each ingress process asks its node's replica this often whether the cluster is a restored copy.
COPY_FLAG_POLL_SECONDS = 0.25
COPY_FLAG_TIMEOUT_SECONDS = 1.0


async def initialize_cluster(context: NodeContext) -> None:
    """Let the nodes form a cluster. Has no effect on one that is initialized.

    Raises:
        ConflictError: a node with the runs of an earlier cluster has reached the store.
    """
    registry = context.registry
    if claim := await describe_other_claim(registry.store, context.cluster_id):
        raise ConflictError(claim)
    await registry.commit({}, {AWAITS_INIT_KEY: None})


async def promote_cluster(context: NodeContext) -> None:
    """Declare that this cluster has replaced the one from whose backup or disks it was made.

    The claim on the objects can fail, so it precedes the removal of a restored copy's mark.
    """
    if (settings := context.settings).object_store_url:
        endpoint, timeout_seconds = Endpoint(settings.name), settings.request_timeout_seconds
        await context.transport.call(endpoint, ClaimObjects(), object, timeout_seconds)
    await _set_restored_copy(context, False)


async def mark_restored_copy(context: NodeContext, run_ids: Collection[str]) -> None:
    """Call this before a restore creates `run_ids`. If all exist, it cannot undo a promotion."""
    registry = context.registry
    is_marked = await registry.store.get(RESTORED_COPY_KEY) is not None
    if not is_marked and len(await registry.find_runs(run_ids)) < len(run_ids):
        await _set_restored_copy(context, True)


async def _set_restored_copy(context: NodeContext, is_copy: bool) -> None:
    """Store whether the cluster is a restored copy, and let every ingress process learn it."""
    registry = context.registry
    if (await registry.store.get(RESTORED_COPY_KEY) is not None) != is_copy:
        await registry.commit({}, {RESTORED_COPY_KEY: b"" if is_copy else None})
        names = (await context.directory.refresh()).keys() - context.directory.list_removed_names()
        requests = dict.fromkeys(sorted(names), CheckRestoredCopy(reads_store=True))
        await call_replicas(context.transport, requests, bool, COPY_FLAG_TIMEOUT_SECONDS)
        await asyncio.sleep(2 * COPY_FLAG_POLL_SECONDS)
