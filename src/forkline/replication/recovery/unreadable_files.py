"""Gives up an unreadable identity file or copy of the metadata, but only if peers can replace it.

Without either file, the node counts as damaged for good, even if the read error ends later. A node
decides before it serves, so several nodes with such errors do not count each other as intact.
"""

import functools
import logging
from pathlib import Path

from forkline.cluster_schema import ReplicaStatus
from forkline.errors import CorruptDataError
from forkline.replication.replica_messages import GetStatus
from forkline.replication.witness.witness_store import WITNESS_FILE_NAME
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import call_replicas
from forkline.storage.disk import Disk
from forkline.storage.identity import IDENTITY_PATH
from forkline.storage.read_errors import find_unreadable_page
from forkline.storage.sorted_table import rename_damaged_database
from forkline.storage.sqlite_errors import READ_ERROR_MARKER_SUFFIX

STATUS_TIMEOUT_SECONDS = 2.0
WITNESS_PATHS = (WITNESS_FILE_NAME, f"{WITNESS_FILE_NAME}-journal")
MARKER_PATH = WITNESS_FILE_NAME + READ_ERROR_MARKER_SUFFIX

logger = logging.getLogger(__name__)


def list_unreadable_files(disk: Disk) -> list[str]:
    """Check the identity file, and the metadata if an earlier process has marked it. It blocks."""
    paths = [IDENTITY_PATH, *WITNESS_PATHS * disk.count_links(MARKER_PATH)]
    paths = [path for path in paths if find_unreadable_page(disk, path) is not None]
    if set(paths).isdisjoint(WITNESS_PATHS) and disk.count_links(MARKER_PATH):
        disk.remove(MARKER_PATH)
    return paths


async def set_aside_unreadable_files(context: NodeContext, disk: Disk, paths: list[str]) -> None:
    """Rename `paths`, or raise `CorruptDataError` so that the next start reads them again."""
    names = ", ".join(map(disk.get_absolute_path, paths))
    if not await _have_peers_quorums(context):
        raise CorruptDataError(
            f"cannot read {names}, and too few other nodes are intact to replace that. Repair the "
            "device or start those nodes; to give the data up instead, move it out of the directory"
        )
    logger.error("setting aside %s, which cannot be read", names)
    await disk.run(functools.partial(_rename_files, disk, paths))


async def _have_peers_quorums(context: NodeContext) -> bool:
    """Whether the other nodes with intact disks are a quorum in each of this node's groups."""
    layout, _ = await context.registry.read_layout()
    name = context.settings.name
    groups = [group for group in layout.list_groups() if name in group.names]
    requests = {peer: GetStatus() for group in groups for peer in group.names if peer != name}
    replies = await call_replicas(
        context.transport, requests, ReplicaStatus, STATUS_TIMEOUT_SECONDS
    )
    intact_names = {
        peer
        for peer, status in replies.items()
        if status.has_metadata_copy and status.is_caught_up and not status.recovering_run_count
    }
    return bool(layout.version) and all(
        len(intact_names.intersection(group.names)) >= group.quorum_size for group in groups
    )


def _rename_files(disk: Disk, paths: list[str]) -> None:
    if IDENTITY_PATH in paths:
        disk.rename(IDENTITY_PATH, f"{IDENTITY_PATH}.damaged")
    if not set(paths).isdisjoint(WITNESS_PATHS):
        rename_damaged_database(Path(disk.get_absolute_path(WITNESS_FILE_NAME)))
        disk.remove(MARKER_PATH)
    disk.sync(".")
