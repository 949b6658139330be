"""Saves the records that a run has lost, if their disk returns after the loss was accepted.

The run no longer includes them, so they move to an archive under `SALVAGE_DIRECTORY`, from the log
or from their stream's archive. Nothing removes such a file.
"""

import functools
import logging
from contextlib import suppress
from pathlib import PurePosixPath

import msgspec
from msgspec.structs import replace

from forkline.errors import ForklineError, RunNotFoundError, UnavailableError
from forkline.metadata.model import Run, Stream, get_run_id, precedes_forced_recovery
from forkline.records.formats.archive_description import ArchiveDescription
from forkline.replication.reducers import Reducers, Selection
from forkline.replication.replica import REPAIR_RESERVE_FRACTION, Replica
from forkline.replication.witness.confirmation import ConfirmedRuns
from forkline.schema import RunConfig
from forkline.storage.archive_store import ArchiveStore
from forkline.storage.batch_sets import omit_unfinished_transactions
from forkline.storage.creation_tags import remove_creation_tag
from forkline.storage.disk import Disk

SALVAGE_DIRECTORY = "salvaged"

logger = logging.getLogger(__name__)


async def salvage_batches(
    replica: Replica, reducers: Reducers, run: Run, stream: Stream, description: bytes
) -> None:
    """Write the batches of a final `stream` to an archive, unless its run has exactly those."""
    disk = replica.archives.disk
    batches = omit_unfinished_transactions(replica.store.list_batches(stream.stream_id))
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
    await _keep_file(disk, temporary_path, stream.stream_id, digest)


async def salvage_archive(archives: ArchiveStore, abandoned: Stream) -> None:
    """Move the stream's intact archive out of `archives`, where a deletion would remove it."""
    disk, stream_id = archives.disk, abandoned.stream_id
    await disk.run(functools.partial(disk.list_names, SALVAGE_DIRECTORY))  # creates it durably
    path = archives.require_archive(stream_id)
    with suppress(FileNotFoundError):  # an earlier attempt has moved it, or it was removed
        await _keep_file(disk, path, stream_id, abandoned.record_set_digest or "")


async def _keep_file(disk: Disk, source: str, stream_id: str, digest: str) -> None:
    stem = PurePosixPath(ArchiveStore.get_path(stream_id)).stem
    path = f"{SALVAGE_DIRECTORY}/{stem}-{digest[:16]}.archive"
    await disk.run(functools.partial(disk.rename, source, path))
    await disk.run(functools.partial(disk.sync, SALVAGE_DIRECTORY))
    logger.warning(
        "run %s went on without this disk, and may lack records that are now in %s",
        get_run_id(stream_id),
        disk.get_absolute_path(path),
    )


async def require_unlisted(replica: Replica, runs: ConfirmedRuns, stream_id: str) -> None:
    """Raise unless no run lists the stream, and none ever will.

    That holds if a forced recovery has lost it, and no node is left to return with it. Without such
    a recovery, it holds once another run has been created under its run ID.
    """
    context, generation = replica.context, replica.context.registry.generation
    is_forced = precedes_forced_recovery(stream_id, generation)
    for node in (await context.directory.refresh()).values() if is_forced else ():
        if node.membership != "removed" and node.epoch <= generation.forgotten_epoch:
            raise UnavailableError(f"node {node.name!r} may return with the stream {stream_id!r}")
    run = None
    with suppress(RunNotFoundError):
        run = await runs.read_run(get_run_id(stream_id))
    if run and any(stream.stream_id == stream_id for stream in run.streams):
        raise UnavailableError(f"a disk has returned with the stream {stream_id!r}")
    if not (is_forced or (run and run.tag_stream_id(remove_creation_tag(stream_id)) != stream_id)):
        raise UnavailableError(
            f"the metadata store lacks the stream {stream_id!r} of this node's log, as after a "
            "backup was copied over newer files; to discard its records, create and delete the run"
        )


async def salvage_unlisted_stream(replica: Replica, reducers: Reducers, stream_id: str) -> None:
    """Move the batches of a stream that no run lists from the log to an archive."""
    stream = Stream(stream_id=stream_id, replicas=(replica.name,), epochs={}, opened_at=0)
    run = Run(run_id=get_run_id(stream_id), config=RunConfig(), created_at=0, streams=(stream,))
    description = ArchiveDescription(
        run_id=run.run_id, content="records", config=run.config, created_at=0, sealed_at=None
    )
    await salvage_batches(replica, reducers, run, stream, msgspec.json.encode(description))
    if stream_id in replica.streams.states:
        raise UnavailableError(f"a disk has returned with the stream {stream_id!r}")
    replica.store.drop_stream(stream_id)
