"""Undoing the start of an empty disk that has founded a cluster on another's emptied store."""

import logging

from forkline.metadata.model import Generation, NodeRestartError
from forkline.metadata.registry import CLUSTER_ID_KEY
from forkline.replication.disks.local_checkpoint import SLOT_PATHS
from forkline.replication.witness.witness_store import WitnessHeader, WitnessStore
from forkline.rpc.node_context import NodeContext
from forkline.storage.archive_store import ARCHIVE_DIRECTORY
from forkline.storage.disk import Disk
from forkline.storage.identity import IDENTITY_PATH
from forkline.storage.log import LOG_DIRECTORY
from forkline.storage.sorted_table import SortedTable
from forkline.utils.concurrency import retry_until_available

logger = logging.getLogger(__name__)


async def release_unused_directory(context: NodeContext, disk: Disk, table: SortedTable) -> None:
    """Empty the data directory if it holds no run, and the store has dropped its new cluster.

    Raises:
        NodeRestartError: the directory was emptied.
    """
    registry = context.registry
    cluster = await retry_until_available(lambda: registry.store.get(CLUSTER_ID_KEY))
    if cluster and cluster.value == context.cluster_id:
        return
    header = WitnessHeader(cluster_id=context.cluster_id, generation=Generation())
    copies = WitnessStore(disk, table, header)
    await copies.load()
    if (
        not copies.header.is_provisional(registry.generation)
        or await copies.list_runs("", 1)
        or await disk.run(lambda: any(map(disk.list_names, (LOG_DIRECTORY, ARCHIVE_DIRECTORY))))
    ):
        return

    def remove_files() -> None:
        for path in (*SLOT_PATHS, IDENTITY_PATH):  # a start repeats this until the last is gone
            disk.remove(path)
            disk.sync(".")

    logger.warning("leaving cluster %s, of which this node has no run", context.cluster_id.hex())
    await copies.clear_header()
    await disk.run(remove_files)
    raise NodeRestartError("the node starts again as on an empty data directory")
