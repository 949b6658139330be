"""Run descriptions. Their progress counts distinct records and workers, without a reduce."""

import asyncio
from contextlib import suppress
from itertools import compress

import msgspec

from forkline.errors import ForklineError
from forkline.metadata.model import Run, Stream
from forkline.records.set_digest import compute_record_set_digest
from forkline.replication.quorum_reader import select_final, unite_parts
from forkline.replication.reducers import Progress, Reducers, Selection, get_roster
from forkline.replication.replica_messages import ListStreams, StreamListing, StreamListings
from forkline.results import METHOD_VERSION, SCORE_METHOD_VERSION, Interval, MissingScores
from forkline.rpc.node_context import NodeContext
from forkline.rpc.transport import Endpoint
from forkline.schema import GAP_LABEL, RunConfig, RunInfo
from forkline.service.cluster_service import STATUS_TIMEOUT_SECONDS
from forkline.service.lifecycle import Lifecycle
from forkline.storage.batch_sets import omit_unfinished_transactions, unite_batches
from forkline.utils.concurrency import limit_duration

_EMPTY_SET_DIGEST = compute_record_set_digest(())


class _SealedSummary(msgspec.Struct):
    """The fields of a sealed result that a run's description repeats."""

    estimate: float | None = None
    interval: msgspec.Raw = msgspec.Raw(b"null")
    metric: str | None = None
    method: str | None = None
    is_incomplete: bool = False
    lost_disks: tuple[str, ...] = ()
    warnings: tuple[str, ...] = ()
    missing_scores: MissingScores | None = None


async def describe_runs(lifecycle: Lifecycle, runs: list[Run]) -> list[RunInfo]:
    context, reducers = lifecycle.context, lifecycle.reducers
    served_runs = list(map(context.directory.reassign_streams, runs))
    progress_by_id = {
        run.run_id: msgspec.json.decode(run.result, type=Progress) for run in runs if run.result
    }
    unsealed = [run for run in runs if run.state in ("open", "sealing")]
    progress_by_id |= await _count_progress(context, reducers, unsealed)
    urls = await _find_urls(context, served_runs)
    checks = {run.run_id: has_late_records(lifecycle, run) for run in runs if run.late_streams}
    late_run_ids = set(compress(checks, await asyncio.gather(*checks.values())))
    homes = lifecycle.runs.homes
    return [
        _describe_run(
            run,
            urls,
            progress_by_id.get(run.run_id),
            names,
            has_late_records=run.run_id in late_run_ids,
            has_lost_home=bool(names) and homes.has_lost_home(run.run_id),
        )
        for run, names in zip(served_runs, homes.list_lost_disks(runs), strict=True)
    ]


async def has_late_records(lifecycle: Lifecycle, run: Run) -> bool:
    """Return False only if every late stream of `run` is known to be empty.

    A request opens its late stream first, and can then fail before it stores its records.
    """
    streams = run.late_streams
    if any(_may_have_records(select_final(run, s)) for s in streams if s.is_final):
        return True
    with suppress(ForklineError):
        async with limit_duration(STATUS_TIMEOUT_SECONDS, "the listing of late records"):
            selections = [await lifecycle.select_stream(run, s) for s in streams if not s.is_final]
        return any(map(_may_have_records, selections))
    return True


def _may_have_records(selection: Selection) -> bool:
    stream = selection.stream
    if stream.is_final and stream.record_set_digest != _EMPTY_SET_DIGEST:
        return True
    return bool(selection.batches or stream.losses)


async def describe_new_run(context: NodeContext, run: Run) -> RunInfo:
    """Describe `run` as it was at its creation, without asking its replicas."""
    return _describe_run(
        run, await _find_urls(context, [run]), _build_empty_progress(run), run.lost_disks
    )


def _build_empty_progress(run: Run) -> Progress:
    return Progress(0, 0, missing_cell_count=run.config.planned_cell_count or None)


async def _find_urls(context: NodeContext, runs: list[Run]) -> dict[str, str]:
    names = sorted({name for run in runs for name in _list_names(run.routed_streams)})
    return {
        node.name: node.url
        for node in await asyncio.gather(*map(context.directory.get_node, names))
    }


def _list_names(streams: list[Stream]) -> list[str]:
    return list(dict.fromkeys(name for stream in streams for name in stream.replicas))


def _describe_run(
    run: Run,
    urls: dict[str, str],
    progress: Progress | None,
    lost_disks: list[str],
    has_late_records: bool = False,
    has_lost_home: bool = False,
) -> RunInfo:
    sealed = msgspec.json.decode(run.result or b"{}", type=_SealedSummary)
    reported_count = worker_count = progress.worker_count if progress else None
    missing_count = progress.count_missing_workers(run.config) if progress else None
    if (expected_count := run.config.expected_workers) is not None:
        reported_count = None if missing_count is None else expected_count - missing_count
    has_lost_disks = sealed.lost_disks or (run.result and lost_disks)
    return RunInfo(
        run_id=run.run_id,
        state=run.state,
        **msgspec.structs.asdict(msgspec.structs.replace(run.config, labels=run.labels)),
        created_at=run.created_at,
        sealed_at=run.sealed_at,
        nodes=_list_names(run.record_streams),
        urls=[urls[name] for name in _list_names(run.routed_streams)],
        received_count=progress.record_count if progress else run.record_count,
        worker_count=worker_count,
        missing_worker_count=missing_count,
        reported_worker_count=reported_count,
        missing_cell_count=progress.missing_cell_count if progress else None,
        is_incomplete=bool(sealed.is_incomplete or has_lost_disks or run.labels.get(GAP_LABEL)),
        estimate=sealed.estimate,
        interval=_decode_interval(sealed.interval),
        result_metric=sealed.metric or run.config.metric if run.result else None,
        result_method=sealed.method,
        has_earlier_method=sealed.method not in (None, METHOD_VERSION, SCORE_METHOD_VERSION),
        warnings=sealed.warnings,
        missing_scores=sealed.missing_scores,
        is_pinned=run.is_pinned and not run.is_deleted,
        may_lack_pin=(run.may_lack_pin or has_lost_home) and not (run.is_pinned or run.is_deleted),
        is_restoring=run.is_restoring,
        initial_labels=None if run.labels == run.config.labels else run.config.labels,
        has_late_records=has_late_records,
        lost_disks=lost_disks,
    )


def _decode_interval(encoded: msgspec.Raw) -> Interval | None:
    try:
        return msgspec.json.decode(encoded, type=Interval)
    except msgspec.ValidationError:  # null, or a null bound: 0.3.0 could seal an infinite one
        return None


async def _count_progress(
    context: NodeContext, reducers: Reducers, runs: list[Run]
) -> dict[str, Progress]:
    """Return the progress of unsealed `runs`, as far as nodes answer."""
    groups: dict[tuple[str, ...], list[Stream]] = {}
    for stream in (stream for run in runs for stream in run.record_streams if not stream.is_final):
        groups.setdefault(stream.replicas, []).append(stream)
    replies = await asyncio.gather(
        *(_list_majority_streams(context, item) for item in groups.values())
    )
    listings = dict(zip(groups, replies, strict=True))
    progress_by_id, selections = {}, []
    for run in runs:
        parts = [_select_part(run, s, listings.get(s.replicas, {})) for s in run.record_streams]
        if not all(parts):
            continue
        if not (selection := unite_parts(run, filter(None, parts))).has_records:
            progress_by_id[run.run_id] = _build_empty_progress(run)
        elif not run.awaits_roster:  # such a value is older than the records
            selections.append(selection)
    counts = zip(selections, await reducers.count_progress(selections), strict=True)
    return progress_by_id | {item.run_id: progress for item, progress in counts if progress}


def _select_part(
    run: Run, stream: Stream, listings: dict[str, dict[str, StreamListing]]
) -> Selection | None:
    """Return None if `listings`, which are by node, may lack acknowledged batches of `stream`."""
    items = _select_intact_listings(stream, listings)
    if stream.is_final:
        batches = stream.manifest or {}
    elif len(items) >= stream.majority:
        batches = omit_unfinished_transactions(unite_batches(i.batches for i in items.values()))
    else:
        return None
    # The labels of 1,000 runs can be large. These fields determine which index the run has.
    config = RunConfig(
        expected_workers=run.config.expected_workers,
        fixed_kinds=run.config.fixed_kinds,
        partition_count=run.config.partition_count,
    )
    if run.config.planned_entry_count:
        config = msgspec.structs.replace(run.config, labels={})
    return Selection(run.run_id, config, stream, batches, (*items,), get_roster(run))


def _select_intact_listings(
    stream: Stream, listings: dict[str, dict[str, StreamListing]]
) -> dict[str, StreamListing]:
    items = {node: listing.get(stream.stream_id) for node, listing in listings.items()}
    return {node: item for node, item in items.items() if item and item.is_caught_up}


async def _list_majority_streams(
    context: NodeContext, streams: list[Stream]
) -> dict[str, dict[str, StreamListing]]:
    """Collect listings until each stream has those of an intact majority, or no more arrive."""
    request = ListStreams({}, streams)
    unreachable_names = context.liveness.list_unreachable(streams[0].replicas)
    calls = {
        context.transport.call(
            Endpoint(name), request, StreamListings, STATUS_TIMEOUT_SECONDS
        ): name
        for name in streams[0].replicas
        if name not in unreachable_names
    }
    pending, listings = set(calls), dict[str, dict[str, StreamListing]]()
    while pending and any(len(_select_intact_listings(s, listings)) < s.majority for s in streams):
        done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        listings |= {
            calls[call]: call.result().items
            for call in calls
            if call in done and not call.exception()
        }
    return listings
