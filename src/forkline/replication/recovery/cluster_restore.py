"""Recognizes a copy of a whole stopped cluster on machines that remember a later epoch.

One node cannot tell that from a rollback of its own disk and of the store. So each node in that
state adds itself to one key, and ignores its machine's memory only if every node has done so.
"""

import asyncio
import contextlib
import functools
import logging

import msgspec

from forkline.metadata.model import NodeRestartError, encode_value
from forkline.replication.blockers import MARK_CURRENT_HINT
from forkline.replication.checkpoints import read_checkpoint
from forkline.replication.disks.local_checkpoint import LocalCheckpoint
from forkline.rpc.node_context import NodeContext
from forkline.utils.concurrency import retry_until_available

RESTORED_NODES_KEY = "forkline/restored-nodes"
RESTORE_TIMEOUT_SECONDS = 30.0
POLL_INTERVAL_SECONDS = 0.2

logger = logging.getLogger(__name__)


class RestoredNodes(msgspec.Struct, frozen=True):
    # By node name, of the final checkpoint to which the node was restored.
    supervisor_ids: dict[str, str]


async def detect_cluster_restore(context: NodeContext, local: LocalCheckpoint) -> None:
    """Clear `local.is_behind_memory` if the store and all nodes are back at one clean stop."""
    logger.warning(
        "this machine has run a later epoch than the data directory; waiting up to %g s for all "
        "other nodes to start on the same copy of the cluster. %s",
        RESTORE_TIMEOUT_SECONDS,
        MARK_CURRENT_HINT,
    )
    attempt = functools.partial(_register_restored_node, context, local)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(RESTORE_TIMEOUT_SECONDS):
            while (is_restored := await retry_until_available(attempt)) is None:
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
            local.is_behind_memory = not is_restored


async def _register_restored_node(context: NodeContext, local: LocalCheckpoint) -> bool | None:
    """Return whether all nodes were restored, or None while some have not started."""
    registry, name = context.registry, context.settings.name
    if await registry.has_generation_changed():
        raise NodeRestartError("the metadata store changed during the start")
    names = [node.name for node in await registry.list_nodes() if node.membership != "removed"]
    stopped_ids = {}
    for node_name in names:
        stored, _ = await read_checkpoint(registry, node_name)
        if stored is None or (node_name == name and not local.has_stopped_cleanly(stored)):
            return False
        if stored.is_final and stored.process:
            stopped_ids[node_name] = stored.process.supervisor_id
    if name not in stopped_ids or registry.generation.state != "current":
        return False
    # Read after the checkpoints: a restored node begins its epoch only once this is complete.
    value, revision = await registry.read_value(RESTORED_NODES_KEY, RestoredNodes)
    restored_ids = value.supervisor_ids if value else {}
    is_registered = restored_ids.get(name) == stopped_ids[name]
    if is_registered and restored_ids.keys() == set(names):
        return True
    if len(stopped_ids) < len(names):
        return False
    if not is_registered:
        current_ids = {
            node_name: supervisor_id
            for node_name, supervisor_id in stopped_ids.items()
            if node_name == name or restored_ids.get(node_name) == supervisor_id
        }
        writes = {RESTORED_NODES_KEY: encode_value(RestoredNodes(current_ids))}
        await registry.commit({RESTORED_NODES_KEY: revision}, writes)
    return None
