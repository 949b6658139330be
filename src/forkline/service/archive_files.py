"""Copying a sealed run's archive files to a backup and back, without decoding a record."""

import asyncio
from collections.abc import AsyncGenerator
from contextlib import aclosing

from forkline.archives.archive_uploads import InstallUpload, WriteUpload
from forkline.archives.archive_verifier import check_archive_digest
from forkline.backup_schema import ArchivedRunRestoration, UploadedArchive
from forkline.errors import (
    ConflictError,
    CorruptDataError,
    ForklineError,
    InvalidRequestError,
    RunExistsError,
    UnavailableError,
)
from forkline.metadata.group_layout import HomeGroup
from forkline.metadata.model import Run, Stream, StreamKind
from forkline.records.formats.archive_format import StreamVerifier
from forkline.replication.replica import FETCH_TIMEOUT_SECONDS
from forkline.replication.replica_messages import Locate, Location, ReadArchive, ReportCorruption
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import Endpoint, PeerRequest
from forkline.service.cluster_identity import mark_restored_copy
from forkline.service.lifecycle import (
    Lifecycle,
    get_restored_digest,
    require_live,
    require_restored,
)
from forkline.service.restoration import check_result, continue_edit_versions

CHUNK_BYTES = 2**20  # a larger message would delay the appends on its connection
MAX_CONCURRENT_CHUNKS = 2  # one is sent while the other is synced


async def locate_archive(lifecycle: Lifecycle, run_id: str, kind: StreamKind) -> tuple[str, Stream]:
    """Return a node that has the run's only archive of `kind`, and its stream."""
    context = lifecycle.context
    run = require_restored(await lifecycle.read_result_run(run_id))
    streams = [s for s in run.streams if s.kind == kind and not s.is_abandoned]
    if not run.result or [stream.state for stream in streams] != ["archived"]:
        raise ConflictError(f"run {run_id!r} has no single archive of its {kind}; export it")
    stream = context.directory.reassign_stream(run, streams[0])
    error = UnavailableError(f"no replica has the archive of {stream.stream_id!r}")
    for name in sorted(stream.replicas, key=lambda name: name != context.settings.name):
        try:
            await _wait_for_archive(context, name, stream)
        except UnavailableError as failure:
            error = failure
        else:
            return name, stream
    raise error


async def iterate_archive(
    context: NodeContext, name: str, stream: Stream
) -> AsyncGenerator[bytes, None]:
    """Yield the archive file of the node `name`, or else of another replica.

    The replicas' files differ, so one that fails after its first chunk ends the download.
    """
    errors = []
    for source in sorted(stream.replicas, key=lambda other: other != name):
        async with aclosing(_read_verified_file(context, source, stream)) as chunks:
            try:
                first_chunk = await anext(chunks)
            except UnavailableError as error:
                errors.append(f"{source}: {error}")
                continue
            yield first_chunk
            async for chunk in chunks:
                yield chunk
            return
    raise UnavailableError(f"no replica has an intact archive ({'; '.join(errors)})")


async def _wait_for_archive(context: NodeContext, name: str, stream: Stream) -> None:
    """Wait while the node fetches the archive from the object store."""
    request, call = Locate(stream, {}, ()), context.transport.call
    while (await call(Endpoint(name), request, Location, FETCH_TIMEOUT_SECONDS)).is_fetching:
        pass


async def _read_verified_file(
    context: NodeContext, name: str, stream: Stream
) -> AsyncGenerator[bytes, None]:
    """Yield the node's file. Raise before the chunk that ends a damaged frame, or a wrong file."""
    verifier, offset, call = StreamVerifier(), 0, context.transport.call
    await _wait_for_archive(context, name, stream)
    try:
        while True:
            request = ReadArchive(stream.stream_id, offset, CHUNK_BYTES)
            chunk = await call(Endpoint(name), request, bytes, FETCH_TIMEOUT_SECONDS)
            verifier.add_bytes(chunk)
            if len(chunk) < CHUNK_BYTES:
                check_archive_digest(stream, verifier.get_digest())
                if chunk:
                    yield chunk
                return
            yield chunk
            offset += len(chunk)
    except UnavailableError:
        raise
    except ForklineError as error:  # a read error too
        call(Endpoint(name), ReportCorruption(stream.stream_id), object, FETCH_TIMEOUT_SECONDS)
        raise UnavailableError(f"the archive of {stream.stream_id!r} is damaged: {error}") from None


async def write_upload(
    lifecycle: Lifecycle, run_id: str, upload_id: str, offset: int, data: bytes
) -> None:
    """Store a part of an archive on the run's home group, which becomes its replicas."""
    home = await _find_home(lifecycle, run_id)
    slots = asyncio.Semaphore(MAX_CONCURRENT_CHUNKS)

    async def write_chunk(start: int) -> None:
        async with slots:
            request = WriteUpload(upload_id, offset + start, data[start : start + CHUNK_BYTES])
            await _call_home(lifecycle.context, home, request)

    await asyncio.gather(*map(write_chunk, range(0, len(data), CHUNK_BYTES)))


async def restore_archived_run(
    lifecycle: Lifecycle, run_id: str, request: ArchivedRunRestoration
) -> None:
    """Create a sealed run in one commit, once a majority has verified its uploaded archives.

    Raises:
        RunExistsError: the cluster has another run with that ID.
    """
    context, restoration, completion = lifecycle.context, request.restoration, request.completion
    assert restoration.result is not None
    check_result(run_id, restoration.result)
    if (digest := get_restored_digest(restoration)) != request.records.record_set_digest:
        raise InvalidRequestError(
            f"the result has record set digest {digest}, and records another", field="records"
        )
    run = await context.registry.find_run(run_id)
    if run is None and await lifecycle.runs.is_absent(run_id):
        await context.registry.store.require_headroom()
        await mark_restored_copy(context, [run_id])
        home = await _find_home(lifecycle, run_id)
        streams = [await _install_stream(context, home, run_id, "records", request.records)]
        if request.roster:
            streams.append(await _install_stream(context, home, run_id, "roster", request.roster))
        is_final = restoration.owner is None
        planned = Run(
            run_id=run_id,
            config=request.config,
            created_at=restoration.created_at,
            streams=tuple(streams),
            sealed_at=restoration.sealed_at,
            record_count=request.records.record_count,
            result=restoration.result.encode(),
            pin_version=int(is_final and completion.is_pinned),
            edited_labels=completion.labels
            if is_final and completion.labels != request.config.labels
            else None,
            is_unconfirmed=True,
            is_restoring=not is_final,
            restore_owner=restoration.owner,
            is_restored_with_uncertain_pin=completion.may_lack_pin,
        )
        planned = continue_edit_versions(planned, completion.versions) if is_final else planned
        # The lost disks were those of the original cluster. Epoch 0 precedes every disk of this
        # one, so the mark does not accept the loss of a disk here.
        losses = dict.fromkeys(restoration.lost_disks, 0)
        run = await context.registry.create_run(
            planned.replace_stream(streams[0].stream_id, accepted_losses=losses)
        )
    if run is None:
        raise UnavailableError(f"run {run_id!r} is new, or the metadata store has lost it")
    run = require_live(await lifecycle.runs.confirm_run(run))
    if (
        run.streams[0].stream_id != _format_stream_id(run_id, "records", digest)
        or run.created_at != restoration.created_at
    ):
        raise RunExistsError(f"the cluster has another run {run_id!r}")


def _format_stream_id(run_id: str, kind: StreamKind, digest: str) -> str:
    """Return the ID of a restored stream, which includes its `digest`.

    The archive is installed before the run is created, and another request may create that run with
    other records. With the digest in the ID, the two never share a file path.
    """
    return f"{run_id}#{int(kind == 'roster')}-{digest[:16]}"


async def _install_stream(
    context: NodeContext, home: HomeGroup, run_id: str, kind: StreamKind, archive: UploadedArchive
) -> Stream:
    nodes = await context.directory.refresh()
    stream = Stream(
        stream_id=_format_stream_id(run_id, kind, archive.record_set_digest),
        replicas=home.names,
        epochs={name: nodes[name].epoch for name in home.names},
        opened_at=context.get_unix_time(),
        kind=kind,
        state="archived",
        record_set_digest=archive.record_set_digest,
        record_count=archive.record_count if kind == "roster" else 0,
    )
    try:
        await _call_home(context, home, InstallUpload(archive.upload_id, stream))
    except (CorruptDataError, UnavailableError) as error:  # only a new upload can succeed
        raise ConflictError(f"no majority has verified the upload of its {kind}: {error}") from None
    return stream


async def _find_home(lifecycle: Lifecycle, run_id: str) -> HomeGroup:
    if not (layout := await lifecycle.runs.homes.get_layout()).version:
        await lifecycle.runs.is_absent(run_id)  # raises the reason
        raise UnavailableError("the cluster has only just formed")
    return layout.list_homes(run_id)[-1]


async def _call_home(context: NodeContext, home: HomeGroup, request: PeerRequest) -> None:
    """Wait for every node that is up, and raise unless a majority has succeeded."""
    unreachable_names = context.liveness.list_unreachable(home.names)
    names = [name for name in home.names if name not in unreachable_names]
    names = names if len(names) >= home.quorum_size else list(home.names)
    timeout_seconds = context.settings.request_timeout_seconds
    calls = [context.transport.call(Endpoint(n), request, object, timeout_seconds) for n in names]
    outcomes = await asyncio.gather(*calls, return_exceptions=True)
    errors = {
        n: item for n, item in zip(names, outcomes, strict=True) if isinstance(item, BaseException)
    }
    for name in (*unreachable_names, *errors):
        context.liveness.probe_endpoint(Endpoint(name))
    if len(names) - len(errors) < home.quorum_size:
        raise next(iter(errors.values()))
