"""Sets aside the files that remain if a stopped cluster's copy is put over newer directories.

The restored store does not know their streams, so a new run can get the same stream IDs.
"""

import logging
from pathlib import PurePosixPath

from forkline.metadata.model import NodeRestartError
from forkline.replication.checkpoints import read_checkpoint
from forkline.replication.disks.disk_history import Checkpoint
from forkline.replication.disks.local_checkpoint import LocalCheckpoint
from forkline.replication.witness.store_witness import Witness
from forkline.rpc.node_context import NodeContext
from forkline.storage.archive_store import ArchiveStore
from forkline.storage.disk import Disk
from forkline.storage.log import LOG_DIRECTORY, Log

LATER_LOG_DIRECTORY = "later-log"
PAGE_SIZE = 1000

logger = logging.getLogger(__name__)


async def set_aside_later_files(
    context: NodeContext, log: Log, archives: ArchiveStore, witness: Witness, local: LocalCheckpoint
) -> None:
    """Act only if the disk and the store are at one clean stop, and files show later writes.

    A final checkpoint lists every segment that has a live batch, so the others are not needed.

    Raises:
        NodeRestartError: the log has changed, and must be replayed again.
    """
    own = local.get_checkpoint()
    if own is None or not own.is_final or own.last_segment_number is None:
        return
    if not (local.has_later_marker or max(log.segments, default=0) > own.last_segment_number):
        return
    registry, name = context.registry, context.settings.name
    stored, _ = await read_checkpoint(registry, name)
    node, _ = await registry.read_node(name)
    if not (
        stored
        and node
        # `own` is also final after a crash, and `stored` is not if the store stopped first.
        and (stored.is_final or local.has_closed_log)
        and local.has_stopped_cleanly(stored)
        and stored.generation_id == registry.generation.generation_id
        and stored.epoch == node.epoch == witness.get_stored_epoch()
        and witness.copies.header.is_complete
    ):
        return
    await _distrust_unlisted_archives(archives, witness)
    final = stored if stored.is_final else own
    if moved_count := await log.disk.run(lambda: _move_unlisted_segments(log.disk, final)):
        logger.warning(
            "older files were copied over this data directory; %d later log files are now in %s",
            moved_count,
            log.disk.get_absolute_path(LATER_LOG_DIRECTORY),
        )
        raise NodeRestartError("the log had segments from after its last checkpoint")


async def _distrust_unlisted_archives(archives: ArchiveStore, witness: Witness) -> None:
    """Such a file then counts only if it has the digest of a stream that closes under its ID."""
    paths, after = set(archives.sizes), ""
    while runs := await witness.list_runs(after, PAGE_SIZE):
        streams = (stream for run in runs for stream in run.streams if stream.is_final)
        paths.difference_update(archives.get_path(stream.stream_id) for stream in streams)
        after = runs[-1].run_id
    await archives.mark_paths_damaged(paths)


def _move_unlisted_segments(disk: Disk, final: Checkpoint) -> int:
    """Return the number of files that were moved. It blocks."""
    salts = {position.salt.hex() for position in final.positions}
    names = [
        path.name
        for path in map(PurePosixPath, sorted(disk.list_names(LOG_DIRECTORY)))
        if path.suffix in (".segment", ".index") and path.stem.partition("-")[2] not in salts
    ]
    if names:
        disk.list_names(LATER_LOG_DIRECTORY)  # creates it durably
        for name in names:
            disk.rename(f"{LOG_DIRECTORY}/{name}", f"{LATER_LOG_DIRECTORY}/{name}")
        disk.sync(LATER_LOG_DIRECTORY)
        disk.sync(LOG_DIRECTORY)
    return len(names)
