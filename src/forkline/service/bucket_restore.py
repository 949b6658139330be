"""Restoring runs from the metadata that a cluster has left in the object store.

The caller takes the segments from the newest to the oldest. Only an absent run is created, and
the caller names those that a newer segment has left absent. So each run gets its newest value or
none, and any step can be repeated. No archive is read.
"""

import asyncio
from collections import defaultdict

import msgspec
from msgspec.structs import replace

from forkline.archives.tier.backup_segments import (
    HoldObjects,
    ListSegments,
    ReadSegment,
    decode_segment,
)
from forkline.archives.tier.object_layout import ObjectLayout, get_owner_id
from forkline.backup_schema import RestoredSegment, SegmentRestoration
from forkline.errors import ConflictError, CorruptDataError, NotFoundError, UnavailableError
from forkline.metadata.change_log import SERIES_KEY
from forkline.metadata.group_layout import HomeGroup, Layout
from forkline.metadata.model import Run, Stream, format_cluster_id
from forkline.metadata.registry import LAYOUT_KEY, SCAN_PAGE_SIZE
from forkline.replication.witness.witness_messages import WitnessReply, WitnessRuns
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import Endpoint, call_replicas
from forkline.service.cluster_identity import mark_restored_copy
from forkline.service.lifecycle import Lifecycle
from forkline.service.restoration import continue_edit_versions, get_edit_versions

MAX_TRANSACTION_RUNS = 120  # etcd allows 128 comparisons
MAX_TRANSACTION_BYTES = 2**19
MAX_CONCURRENT_TRANSACTIONS = 2  # one that waits in etcd for 0.25 s is sent again
CALL_TIMEOUT_SECONDS = 60.0
HOLD_TIMEOUT_SECONDS = 5.0  # a node that cannot reach the bucket delays each request by this time


async def list_segments(context: NodeContext, cluster_id: str) -> list[str]:
    names = await context.transport.call(
        _get_own_replica(context), ListSegments(cluster_id), list[str], CALL_TIMEOUT_SECONDS
    )
    if not names:
        raise NotFoundError(
            f"{context.settings.object_store_url} has no metadata of cluster {cluster_id}; the "
            "directories below that URL are named by their clusters' IDs"
        )
    return names


async def restore_segment(lifecycle: Lifecycle, request: SegmentRestoration) -> RestoredSegment:
    """Create the segment's absent runs, and have their home groups store them.

    Raises:
        NotFoundError: the segment is gone, because its cluster still runs and has replaced it.
        ConflictError: the segment is damaged.
    """
    context, registry = lifecycle.context, lifecycle.context.registry
    saved_runs = await _read_segment(context, request)
    if run_ids := set(request.run_ids):
        saved_runs = [run for run in saved_runs if run.run_id in run_ids]
    skipped_ids = set(request.skipped_run_ids)
    skipped_runs = [run for run in saved_runs if run.run_id in skipped_ids]
    saved_runs = [run for run in saved_runs if run.run_id not in skipped_ids]
    await lifecycle.runs.homes.audit_homes([])  # so the store has every run of this cluster
    layout, layout_revision = await registry.read_layout()
    if layout.source_groups:  # it may have passed the new runs
        raise UnavailableError("run IDs are moving to their new home groups")
    await context.directory.refresh()
    own_layout = ObjectLayout(context.cluster_id)
    runs = list(filter(_is_restorable, saved_runs))
    if is_own := request.cluster_id == format_cluster_id(context.cluster_id):
        converted_runs = (_convert_run(context, layout, own_layout, run) for run in runs)
        runs = list(map(continue_edit_versions, converted_runs, map(get_edit_versions, runs)))
    else:
        await mark_restored_copy(context, {run.run_id for run in runs})
        runs = [_add_original_versions(run, request.cluster_id) for run in runs]
        runs = [_convert_run(context, layout, own_layout, run) for run in runs]
    await registry.store.require_headroom()
    created_runs = await _create_runs(context, layout, layout_revision, runs)
    created_ids = {run.run_id for run in created_runs}
    others = {run.run_id: run for run in saved_runs if run.run_id not in created_ids}
    stored = {run.run_id: run for run in await registry.find_runs(others)}
    # An interrupted request can have created these.
    await _witness_runs(context, layout, [run for run in stored.values() if run.version == 1])
    # If this request was slow, the node has found no restored run and has released its hold.
    await context.transport.call(
        _get_own_replica(context), HoldObjects(request.cluster_id), object, CALL_TIMEOUT_SECONDS
    )
    for key, run in stored.items():
        if is_own and run.is_pinned and run.pin_version > others[key].pin_version:
            # The next segment has that pin, which the nodes may have just taken from an older one.
            others[key] = replace(others[key], pin_version=run.pin_version)
    differences = {key: _describe_difference(run, others[key]) for key, run in stored.items()}
    restored_runs = (*created_runs, *(run for key, run in stored.items() if not differences[key]))
    lost_seal_ids = [key for key, run in stored.items() if _lacks_seal(run, others[key])]
    return RestoredSegment(
        restored_runs={run.run_id: run.state for run in restored_runs},
        missing_runs={key: run.state for key, run in others.items() if key not in stored},
        conflicting_runs={key: text for key, text in differences.items() if text},
        incomplete_run_ids=[
            run.run_id
            for run in saved_runs
            if run.result and not all(stream.stored_object for stream in run.late_streams)
            if run.run_id in created_ids or (run.run_id in stored and stored[run.run_id].lost_disks)
        ],
        skipped_sealed_run_ids=[r.run_id for r in skipped_runs if r.result and _is_restorable(r)],
        lost_seal_run_ids=lost_seal_ids if is_own else None,
    )


def _lacks_seal(run: Run, saved: Run) -> bool:
    """Return whether `saved` has a seal that can be restored, and that `run` has lost."""
    if saved.result is None or not _is_restorable(saved):
        return False
    if run.is_deleted:
        return run.created_at != saved.created_at
    return run.hash_result() != saved.hash_result()


def _describe_difference(run: Run, saved: Run) -> str | None:
    """Return what the cluster's `run` lacks of `saved`. Nothing tells which of them is later."""
    if run.created_at != saved.created_at:
        return "is another run"
    if run.is_deleted != saved.is_deleted or (saved.result and not run.result):
        return f"is {run.state}, and {saved.state} in the backup"
    if saved.is_deleted:
        return None
    if saved.hash_result() not in (None, run.hash_result()):
        return "has another result"
    if (run.labels, run.is_pinned) != (saved.labels, saved.is_pinned):
        return (
            f"has labels={run.labels!r} and is_pinned={run.is_pinned}, not {saved.labels!r} and "
            f"{saved.is_pinned}"
        )
    digests = {stream.record_set_digest for stream in run.late_streams}
    identities = {(stream.stream_id, stream.opened_at) for stream in run.streams}
    if not all(
        s.record_set_digest in digests
        if s.stored_object
        else (s.stream_id, s.opened_at) in identities
        for s in saved.late_streams
    ):
        return "may lack late records"
    if {*saved.lost_disks} - {*run.lost_disks} or saved.may_lack_pin > (
        run.may_lack_pin or run.is_pinned
    ):
        return "lacks the backup's lost_disks or may_lack_pin"
    return None


def _get_own_replica(context: NodeContext) -> Endpoint:
    if not context.settings.object_store_url:
        raise ConflictError(
            "the cluster has no object store; give it the original's --object-store-url"
        )
    return Endpoint(context.settings.name)


async def _read_segment(context: NodeContext, request: SegmentRestoration) -> list[Run]:
    message = ReadSegment(request.cluster_id, request.segment)
    content = await context.transport.call(
        _get_own_replica(context), message, object, CALL_TIMEOUT_SECONDS
    )
    if not isinstance(content, bytes):
        raise NotFoundError(f"cluster {request.cluster_id} has no segment {request.segment}")
    try:
        return decode_segment(content)
    except CorruptDataError as error:
        key = f"{ObjectLayout(request.cluster_id).segment_directory}/{request.segment}"
        raise ConflictError(
            f"the object {key!r} is damaged: {error}. Restore its earlier version; or delete it, "
            "and its runs get their previous values, if they have any"
        ) from None


def _is_restorable(run: Run) -> bool:
    return run.is_deleted or (
        run.result is not None
        and not run.is_restoring
        and all(s.stored_object or s.is_abandoned or s.kind == "late_records" for s in run.streams)
    )


def _add_original_versions(run: Run, cluster_id: str) -> Run:
    """Keep what shows the edits that `cluster_id` has confirmed since its last backup."""
    if not (run.pin_version or run.label_version):
        return run
    versions = {cluster_id: get_edit_versions(run)}
    return replace(run, original_versions=run.original_versions | versions)


def _convert_run(context: NodeContext, layout: Layout, objects: ObjectLayout, run: Run) -> Run:
    """Return the first value of `run` in this cluster, without the original's nodes and logs."""
    [home], nodes = layout.list_homes(run.run_id), context.directory.nodes
    epochs = {name: nodes[name].epoch for name in home.names}

    def convert_stream(stream: Stream) -> Stream:
        is_lost = not (run.is_deleted or stream.stored_object or stream.is_abandoned)
        lost_names = [*stream.losses, *(stream.replicas if is_lost else ())]
        return replace(
            stream,
            replicas=home.names,
            epochs=epochs,
            state="archived",
            manifest=None,
            # The lost disks were those of the original cluster. Epoch 0 precedes every disk of this
            # one, so the mark does not accept the loss of a disk here.
            accepted_losses=dict.fromkeys(
                run.lost_disks if stream is run.primary_stream else lost_names, 0
            ),
            missing_disks=None,
            is_missing=False,
            is_abandoned=stream.is_abandoned or is_lost,
            stored_object=None if run.is_deleted else stream.stored_object,
            revision=0,
        )

    streams = tuple(map(convert_stream, run.streams))
    return Run(
        run_id=run.run_id,
        config=run.config,
        created_at=run.created_at,
        streams=streams,
        is_deleted=run.is_deleted,
        has_expired=run.has_expired,
        sealed_at=run.sealed_at,
        record_count=run.record_count,
        result=run.result,
        result_digest=run.result_digest,
        version=1,
        pin_version=int(run.is_pinned),
        edited_labels=run.edited_labels,
        original_versions=run.original_versions,
        is_restored_without_roster=run.is_restored_without_roster
        or (run.roster_stream is not None and not run.has_stored_roster),
        has_checksum=True,
        is_restored_with_uncertain_pin=run.may_lack_pin,
        has_foreign_objects=any(objects.is_foreign(stream.stored_object) for stream in streams),
    )


def _split_runs(runs: list[Run]) -> list[list[Run]]:
    pages: list[list[Run]] = []
    page_bytes = 0
    for run in runs:
        size = len(msgspec.msgpack.encode(run))
        if (
            not pages
            or len(pages[-1]) == MAX_TRANSACTION_RUNS
            or page_bytes + size > MAX_TRANSACTION_BYTES
        ):
            pages.append([])
            page_bytes = 0
        pages[-1].append(run)
        page_bytes += size
    return pages


async def _create_runs(
    context: NodeContext, layout: Layout, layout_revision: int, runs: list[Run]
) -> list[Run]:
    """Return the runs that were absent. The nodes store one part while the next is committed."""
    slots = asyncio.Semaphore(MAX_CONCURRENT_TRANSACTIONS)

    async def create_page(page: list[Run]) -> list[Run]:
        async with slots:
            return await _create_absent_runs(context, page, layout_revision)

    async def create_part(start: int) -> list[Run]:
        pages = await asyncio.gather(
            *map(create_page, _split_runs(runs[start : start + SCAN_PAGE_SIZE]))
        )
        created_runs = [run for page in pages for run in page]
        await _witness_runs(context, layout, created_runs)
        return created_runs

    parts = await asyncio.gather(*map(create_part, range(0, len(runs), SCAN_PAGE_SIZE)))
    return [run for part in parts for run in part]


async def _create_absent_runs(
    context: NodeContext, runs: list[Run], layout_revision: int
) -> list[Run]:
    registry, writes = context.registry, {SERIES_KEY: context.rng.randbytes(8)}
    while runs:
        if created := await registry.import_runs(runs, {LAYOUT_KEY: layout_revision}, writes):
            return created
        stored_ids = {run.run_id for run in await registry.find_runs(run.run_id for run in runs)}
        if not stored_ids:
            raise UnavailableError("the layout has changed during the restore")
        runs = [run for run in runs if run.run_id not in stored_ids]
    return []


async def _witness_runs(context: NodeContext, layout: Layout, runs: list[Run]) -> None:
    """Send the restored `runs` to their home groups, and raise unless a quorum of each stores them.

    The commits of a restore leave no notifications. A node that does not reply therefore has its
    notification cursor invalidated, which makes it read all runs.
    """

    async def send_runs(home: HomeGroup, runs: list[Run]) -> None:
        requests = dict.fromkeys(home.names, WitnessRuns(runs, home.names, layout.layout_id))
        replies = await call_replicas(
            context.transport, requests, WitnessReply, CALL_TIMEOUT_SECONDS
        )
        missing_names = [n for n in home.names if n not in replies or not replies[n].has_layout]
        for name in missing_names:
            await context.registry.invalidate_notification_cursor(name)
        if len(home.names) - len(missing_names) < home.quorum_size:
            raise UnavailableError(
                f"nodes {', '.join(missing_names)} have not stored the restored runs"
            )
        names = [name for name in home.names if name not in missing_names]
        if context.settings.name not in names:  # a node keeps a hold only for the runs that it has
            await _hold_objects(context, names, runs)

    runs_by_home: dict[HomeGroup, list[Run]] = defaultdict(list)
    for run in runs:
        runs_by_home[layout.list_homes(run.run_id)[0]].append(run)
    await asyncio.gather(*(send_runs(*item) for item in runs_by_home.items()))


async def _hold_objects(context: NodeContext, names: list[str], runs: list[Run]) -> None:
    """Raise unless one of the nodes `names` holds the objects of `runs` that others may delete."""
    streams = (stream for run in runs if run.has_foreign_objects for stream in run.streams)
    for cluster_id in sorted({get_owner_id(s.stored_object) for s in streams if s.stored_object}):
        requests = dict.fromkeys(names, HoldObjects(cluster_id))
        if not await call_replicas(context.transport, requests, object, HOLD_TIMEOUT_SECONDS):
            raise UnavailableError(
                f"nodes {', '.join(names)} cannot write a hold on the objects of cluster "
                f"{cluster_id} to the bucket"
            )
