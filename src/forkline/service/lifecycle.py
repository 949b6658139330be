"""Transitions of a run: create, seal, open a late stream, delete.

Each step is a compare-and-swap that any node can repeat or finish. The run's home group
confirms it before the next step or the reply.
"""

import asyncio
import math
from collections import Counter

import msgspec
from msgspec.structs import replace

from forkline.concurrency import Coalescer
from forkline.context import NodeContext
from forkline.documents import convert_document
from forkline.errors import (
    LimitExceededError,
    RunDeletedError,
    RunExistsError,
    RunIncompleteError,
)
from forkline.metadata.model import Run, Stream, format_stream_id, get_replication_factor
from forkline.replication.confirmation import ConfirmedRuns
from forkline.replication.messages import ApplyRun, GetStatus
from forkline.replication.quorum import Quorums
from forkline.replication.reader import select_by_quorum, select_final
from forkline.replication.reducers import RecordCounts, Reducers, Selection
from forkline.rpc.transport import Endpoint
from forkline.schema import MissingWorkers, ReplicaStatus, RunConfig
from forkline.service.cluster import STATUS_TIMEOUT_SECONDS, broadcast
from forkline.service.placement import choose_replicas, list_replica_groups

HEALTH_CACHE_SECONDS = 2.0
MAX_NAMED_WORKER_COUNT = 5
PLACEMENT_TIMEOUT_SECONDS = 1.0
PLACEMENT_BACKOFF_SECONDS = 0.05


def require_live(run: Run) -> Run:
    if run.is_deleted:
        raise RunDeletedError(f"run {run.run_id!r} was deleted, and its ID cannot be used again")
    return run


class Lifecycle:
    """A method raises `UnavailableError` if it was interrupted; repeating it is always safe."""

    def __init__(self, context: NodeContext, reducers: Reducers) -> None:
        self.context = context
        self.reducers = reducers
        self.quorums = Quorums(context.transport, context.liveness)
        self.runs = ConfirmedRuns(context, self.quorums)
        self._registry = context.registry
        self._closings = Coalescer(self._close_stream)
        self._healthy_names: set[str] = set()
        self._health_checked_at = -math.inf

    async def read_run(self, run_id: str) -> Run:
        """Return the run's current metadata."""
        return require_live(await self.runs.read_run(run_id))

    async def read_result_run(self, run_id: str) -> Run:
        """Like `read_run`, for a caller that needs no late stream. It survives more outages."""
        return require_live(await self.runs.read_result_run(run_id))

    async def create_run(self, run_id: str, config: RunConfig, created_at: float) -> Run:
        """Return the run, whose `created_at` tells whether this call created it."""
        run = await self._registry.find_run(run_id)
        if run is None:
            if self._registry.generation.last_forced_number:
                # A given-up disk may return with the run, and would contradict a second creation.
                await self.runs.require_absent(run_id)
            run = await self._place_run(run_id, config, created_at)
        run = await self.runs.confirm_run(run)
        if require_live(run).config != config:
            stored, given = msgspec.structs.asdict(run.config), msgspec.structs.asdict(config)
            differences = ", ".join(
                f"{name}={stored[name]!r}, not {value!r}"
                for name, value in given.items()
                if stored[name] != value
            )
            raise RunExistsError(f"run {run_id!r} exists with {differences}")
        return run

    async def select_stream(self, run: Run, stream: Stream) -> Selection:
        """Return everything acknowledged in `stream`, finishing its close if one has begun."""
        if stream.state == "fenced":
            run = await self.close_stream(run.run_id, stream.stream_id)
            stream = run.get_stream(stream.stream_id)
        if stream.is_final:
            return select_final(run, stream)
        return await self._select_by_quorum(run, stream)

    async def seal_run(self, run_id: str, allow_incomplete: bool) -> Run:
        run = await self.read_result_run(run_id)
        if run.state == "open" and not allow_incomplete:
            await self._require_complete(run)
        elif run.state == "open":
            await self._require_records(run)
        return run if run.result else await self.close_stream(run_id, run.streams[0].stream_id)

    async def close_stream(self, run_id: str, stream_id: str) -> Run:
        """Fix the stream's content forever. For the run's first stream, this is the seal."""
        return await self._closings.get((run_id, stream_id))

    async def open_late_stream(self, run: Run) -> Run:
        """Add a stream after the final streams of `run`, unless another process has done so."""
        stream = await self._plan_stream(run.run_id, len(run.streams))

        def add_stream(current: Run) -> Run:
            is_first = len(current.streams) == len(run.streams)
            return replace(current, streams=(*current.streams, stream)) if is_first else current

        return require_live(await self.runs.modify_run(run.run_id, add_stream))

    async def set_pinned(self, run_id: str, is_pinned: bool) -> None:
        def change_pin(run: Run) -> Run:
            return replace(run, pin_version=run.pin_version + (run.is_pinned != is_pinned))

        require_live(await self.runs.modify_run(run_id, change_pin))

    async def edit_labels(self, run_id: str, changes: dict[str, str | None]) -> Run:
        """Set the labels in `changes`, and remove those whose value is None."""

        def apply_changes(run: Run) -> Run:
            labels = {
                name: value for name, value in (run.labels | changes).items() if value is not None
            }
            if labels == run.labels:
                return run
            convert_document({"labels": labels}, RunConfig)
            return replace(run, edited_labels=labels, label_version=run.label_version + 1)

        return require_live(await self.runs.modify_run(run_id, apply_changes))

    async def delete_run(self, run_id: str, *, pin_version: int | None = None) -> None:
        """Replace the run by a tombstone, and have the reachable replicas refuse its appends.

        With `pin_version`, leave a run that has another.
        """

        def erase_run(run: Run) -> Run:
            if pin_version not in (None, run.pin_version):
                return run
            streams = tuple(replace(stream, manifest=None) for stream in run.streams)
            run = replace(
                run,
                config=RunConfig(),
                edited_labels=None,
                result=None,
                restoration=None,
                streams=streams,
            )
            return replace(run, is_deleted=True, is_unconfirmed=True)

        run = await self.runs.modify_run(run_id, erase_run)
        names = sorted({name for stream in run.streams for name in stream.replicas})
        await broadcast(self.context, names, ApplyRun(run_id), object)

    async def _select_by_quorum(self, run: Run, stream: Stream) -> Selection:
        timeout_seconds = self.context.settings.request_timeout_seconds
        return await select_by_quorum(self.quorums, run, stream, timeout_seconds)

    async def _require_records(self, run: Run) -> Selection:
        selection = await self._select_by_quorum(run, run.streams[0])
        if not selection.batches:
            raise RunIncompleteError(f"run {run.run_id!r} has no records")
        return selection

    async def _require_complete(self, run: Run) -> None:
        """The sealed set contains every earlier selection, so this check stays true."""
        selection = await self._require_records(run)
        if run.roster_stream is not None:
            await self._require_roster_reported(selection)
        elif (expected_workers := run.config.expected_workers) is not None:
            worker_count = (await self.reducers.count_records(selection)).worker_count
            if worker_count < expected_workers:
                raise RunIncompleteError(
                    f"run {run.run_id!r} has {worker_count} of {expected_workers} expected "
                    "workers; wait, or seal with allow_incomplete",
                    worker_count=worker_count,
                    expected_workers=expected_workers,
                )

    async def _require_roster_reported(self, selection: Selection) -> None:
        document = await self.reducers.find_missing_workers(selection, MAX_NAMED_WORKER_COUNT)
        workers = msgspec.json.decode(document, type=MissingWorkers)
        if missing_count := workers.missing_worker_count:
            raise RunIncompleteError(
                f"run {selection.run_id!r} has no record of {missing_count} of the "
                f"{workers.expected_workers} workers on its roster, such as "
                f"{', '.join(map(repr, workers.missing_worker_ids))}; wait, or seal with "
                "allow_incomplete",
                worker_count=workers.expected_workers
                - missing_count
                + workers.unexpected_worker_count,
                expected_workers=workers.expected_workers,
                missing_worker_count=missing_count,
            )

    async def _close_stream(self, key: tuple[str, str]) -> Run:
        run_id, stream_id = key

        def fence_stream(run: Run) -> Run:
            is_open = run.get_stream(stream_id).state == "open"
            return run.replace_stream(stream_id, state="fenced") if is_open else run

        run = require_live(await self.runs.modify_run(run_id, fence_stream))
        stream = run.get_stream(stream_id)
        if stream.is_final:
            return run
        await self._read_epochs()
        selection = await self._select_by_quorum(run, stream)
        if stream is run.streams[0]:
            result = await self._compute_sealed_result(run, selection)
            counts = msgspec.json.decode(result, type=RecordCounts)
        else:
            result, counts = None, await self.reducers.count_records(selection)
        run = await self._commit_closed(selection, counts, result)
        for name in stream.replicas:
            endpoint = Endpoint(name)
            self.context.transport.call(endpoint, ApplyRun(run_id), object, STATUS_TIMEOUT_SECONDS)
        return run

    async def _compute_sealed_result(self, run: Run, selection: Selection) -> bytes:
        if run.restoration and run.restoration.result:
            result = run.restoration.result.encode()
            counts = await self.reducers.count_records(selection)
            if counts == msgspec.json.decode(result, type=RecordCounts):
                return result
        return await self.reducers.compute_result(selection, "sealed")

    async def _read_epochs(self) -> None:
        """Exclude superseded processes from the seal. One that starts later reads the fence."""
        nodes = await self.context.directory.refresh()
        self.quorums.epochs.observe({name: node.epoch for name, node in nodes.items()})

    async def _commit_closed(
        self, selection: Selection, counts: RecordCounts, result: bytes | None
    ) -> Run:
        """Publish `selection`, unless a competing sealer has published its own."""
        stream_id = selection.stream.stream_id

        def close(run: Run) -> Run:
            if run.get_stream(stream_id).is_final:
                return run
            if result is not None:
                original_time = run.restoration.sealed_at if run.restoration else None
                run = replace(
                    run,
                    result=result,
                    record_count=counts.record_count,
                    sealed_at=original_time or self.context.get_unix_time(),
                    is_unconfirmed=True,
                    restoration=None,
                )
            return run.replace_stream(
                stream_id,
                state="closed",
                manifest=selection.batches,
                record_set_digest=counts.record_set_digest,
                accepted_losses=selection.stream.accepted_losses,
            )

        return require_live(await self.runs.modify_run(selection.run_id, close))

    async def _place_run(self, run_id: str, config: RunConfig, created_at: float) -> Run:
        """Create the run, and choose its replicas again if another run was created meanwhile.

        Concurrent creations would otherwise all choose the same least loaded group. After
        `PLACEMENT_TIMEOUT_SECONDS` of conflicts, a choice from outdated loads is accepted.
        """
        loop = asyncio.get_running_loop()
        deadline = loop.time() + PLACEMENT_TIMEOUT_SECONDS
        while True:
            revision: int | None = await self._registry.get_placement_revision()
            stream = await self._plan_stream(run_id, 0)
            has_choice = len(self.context.directory.nodes) > len(stream.replicas)
            if not has_choice or loop.time() > deadline:
                revision = None
            roster_stream = replace(stream, stream_id=format_stream_id(run_id, 1))
            streams = (stream, roster_stream) if config.roster_digest else (stream,)
            planned = Run(run_id=run_id, config=config, created_at=created_at, streams=streams)
            if run := await self._registry.create_run(planned, revision):
                return run
            await asyncio.sleep(self.context.rng.uniform(0, PLACEMENT_BACKOFF_SECONDS))

    async def _plan_stream(self, run_id: str, index: int) -> Stream:
        settings = self.context.settings
        active_runs, _ = await self._registry.list_active_runs()
        open_streams = [run.streams[0] for run in active_runs if not run.streams[0].is_final]
        if index == 0 and len(open_streams) >= settings.max_open_runs:
            raise LimitExceededError(
                f"the cluster has {len(open_streams)} open runs, and max_open_runs is "
                f"{settings.max_open_runs}; seal or delete some"
            )
        nodes = await self.context.directory.refresh()
        members = [node for node in nodes.values() if node.membership == "member"]
        replication_factor = get_replication_factor(settings, members)
        if len(members) > replication_factor or any(n.damaged_before_epoch for n in members):
            await self._refresh_health([node.name for node in members])
        loads = Counter(name for stream in open_streams for name in stream.replicas)
        layout = await self.runs.homes.get_layout()
        groups = list_replica_groups(members, replication_factor, layout)
        replicas = choose_replicas(groups, self._healthy_names, loads, self.context.rng)
        return Stream(
            stream_id=format_stream_id(run_id, index),
            replicas=replicas,
            epochs={name: nodes[name].epoch for name in replicas},
            opened_at=self.context.get_unix_time(),
        )

    async def _refresh_health(self, names: list[str]) -> None:
        now = asyncio.get_running_loop().time()
        if now > self._health_checked_at + HEALTH_CACHE_SECONDS:
            statuses = await broadcast(self.context, names, GetStatus(), ReplicaStatus)
            self._health_checked_at = now
            self._healthy_names = {
                name
                for name, status in statuses.items()
                if status.free_bytes > self.context.settings.reserved_disk_bytes
            }
