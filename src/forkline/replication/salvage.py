"""Saving the log's records of a stream that was closed without this disk, before they are freed."""

import functools
import logging
from pathlib import PurePosixPath

from msgspec.structs import replace

from forkline.errors import ForklineError
from forkline.metadata.model import Run, Stream
from forkline.replication.reducers import Reducers, Selection
from forkline.replication.replica import REPAIR_RESERVE_FRACTION, Replica

SALVAGE_DIRECTORY = "salvaged"

logger = logging.getLogger(__name__)


async def salvage_batches(
    replica: Replica, reducers: Reducers, run: Run, stream: Stream, description: bytes
) -> None:
    """Write the batches of a final `stream` to an archive, unless its run has exactly those."""
    disk, batches = replica.archives.disk, replica.store.list_batches(stream.stream_id)
    # The selection of a final stream would be read from its archive, and from its replicas.
    local_stream = replace(stream, state="fenced", replicas=(replica.name,))
    selection = Selection(run.run_id, run.config, local_stream, batches, ())
    stem = PurePosixPath(replica.archives.get_path(stream.stream_id)).stem
    temporary_path = f"{SALVAGE_DIRECTORY}/{stem}.partial-{replica.context.rng.randbytes(4).hex()}"

    def create_temporary_file() -> None:
        for name in disk.list_names(SALVAGE_DIRECTORY):
            if name.startswith(f"{stem}.partial"):
                disk.remove(f"{SALVAGE_DIRECTORY}/{name}")
        disk.write(temporary_path, 0, [])

    replica.require_disk_space(REPAIR_RESERVE_FRACTION)
    await disk.run(create_temporary_file)
    try:
        absolute_path = disk.get_absolute_path(temporary_path)
        digest = await reducers.build_archive(selection, absolute_path, description)
    except ForklineError:
        await replica.archives.remove_file(temporary_path)
        raise
    if digest == stream.record_set_digest and not stream.is_abandoned:
        await replica.archives.remove_file(temporary_path)
        return
    path = f"{SALVAGE_DIRECTORY}/{stem}-{digest[:16]}.archive"
    await disk.run(functools.partial(disk.rename, temporary_path, path))
    await disk.run(functools.partial(disk.sync, SALVAGE_DIRECTORY))
    logger.warning(
        "run %s went on without this disk, and may lack records that are now in %s",
        run.run_id,
        disk.get_absolute_path(path),
    )
