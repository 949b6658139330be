"""Transitions of a run: create, seal, open a late stream, delete.

Each step is a compare-and-swap that any node can repeat or finish. The run's home group
confirms it before the next step or the reply.
"""

import asyncio
import hashlib
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from forkline.backup_schema import RunRestoration
from forkline.errors import (
    ConflictError,
    ForklineError,
    RunDeletedError,
    RunExistsError,
    RunIncompleteError,
    UnavailableError,
)
from forkline.metadata.history import advance_edit_version
from forkline.metadata.model import Node, Run, Stream, format_stream_id
from forkline.replication.blockers import describe_blocker, find_missing_streams
from forkline.replication.lost_streams import finish_roster
from forkline.replication.quorum import DamagedMajorityError, Quorums
from forkline.replication.quorum_reader import (
    select_by_quorum,
    select_final,
    select_sealed,
    unite_parts,
)
from forkline.replication.reducers import RecordCounts, Reducers, Selection
from forkline.replication.replica_messages import ApplyRun
from forkline.replication.result_reader import ResultReader
from forkline.replication.witness.confirmation import ConfirmedRuns
from forkline.request_validation import check_option_size, convert_document, validate_names
from forkline.rpc.node_context import NodeContext
from forkline.schema import MissingWorkers, RunConfig
from forkline.service.cluster_service import broadcast
from forkline.service.request_guard import RunRequestGuard
from forkline.service.scaling.placer import request_replicas
from forkline.storage.creation_tags import add_creation_tag
from forkline.utils.concurrency import Coalescer

MAX_NAMED_WORKER_COUNT = 5


def require_live(run: Run) -> Run:
    if run.is_deleted:
        raise RunDeletedError(f"run {run.run_id!r} was deleted, and its ID cannot be used again")
    return run


def require_restored(run: Run) -> Run:
    """Return `run`, or raise `UnavailableError` while it has only a part of its backup."""
    if run.is_restoring:
        raise UnavailableError(
            f"run {run.run_id!r} is being restored; if the restore has failed, repeat it"
        )
    return run


def require_all_streams(run: Run) -> Run:
    """Return `run`, or raise `UnavailableError` if it lacks something that a result needs."""
    if not run.result and (blocker := find_missing_streams(run)):
        error_class = DamagedMajorityError if blocker.missing_nodes else UnavailableError
        raise error_class(describe_blocker(blocker, [run.run_id]))
    return run


def _begin_seal(run: Run) -> Run:
    return require_all_streams(run).fence_records()


def _begin_requested_seal(run: Run) -> Run:
    """Fence `run` for a client's seal. Raise while the run is being restored."""
    return _begin_seal(require_restored(run))


def _list_digests(streams: Iterable[Stream]) -> dict[str, str | None]:
    return {stream.stream_id: stream.record_set_digest for stream in streams}


def get_restored_digest(restoration: RunRestoration) -> str:
    """Return the digest of the records that the result of `restoration` belongs to."""
    counts = msgspec.json.decode(restoration.result or "", type=RecordCounts)
    return restoration.record_set_digest or counts.record_set_digest


def _close_part(run: Run, part: Selection, counts: RecordCounts) -> Run:
    is_counted = part.stream.is_evacuated or part.stream.kind == "roster"
    return run.replace_stream(
        part.stream.stream_id,
        state="closed",
        manifest=part.batches,
        record_count=counts.record_count if is_counted else 0,
        record_set_digest=counts.record_set_digest,
        accepted_losses=part.stream.losses,
        missing_disks=None,
    )


class Lifecycle:
    """A method raises `UnavailableError` if it was interrupted; repeating it is always safe."""

    def __init__(self, context: NodeContext, reducers: Reducers) -> None:
        self.context = context
        self.reducers = reducers
        self.quorums = Quorums(context.transport, context.liveness)
        self.runs = ConfirmedRuns(context, self.quorums)
        self._results = ResultReader(context)
        self._registry = context.registry
        self._closings = Coalescer(self._close_stream)
        self._seals = Coalescer(self._close_records)

    async def read_run(self, run_id: str) -> Run:
        """Return the run's current metadata."""
        return require_live(await self.runs.read_run(run_id))

    async def read_result_run(self, run_id: str) -> Run:
        """Like `read_run`, for a caller that needs no late stream. It survives more outages."""
        return require_live(await self.runs.read_result_run(run_id))

    async def read_result(self, run: Run) -> bytes:
        """Return the sealed reply of `run`. If no copy is left, its records may give it again."""
        try:
            return await self._results.read_result(run)
        except UnavailableError:
            with suppress(ForklineError):
                result = await self.reducers.compute_result(self.select_sealed(run), "sealed")
                if hashlib.sha256(result).digest() == run.result_digest:
                    return result
            raise

    async def create_run(
        self, run_id: str, config: RunConfig, created_at: float, *, is_restoring: bool = False
    ) -> Run:
        """Return the run, whose `created_at` tells whether this call created it."""
        run, nodes = await asyncio.gather(
            self._registry.find_run(run_id), self.context.directory.refresh()
        )
        if run is None:
            config = config if is_restoring else check_option_size(validate_names(config))
            await self._registry.store.require_headroom()
            run = await self._place_run(run_id, config, created_at, nodes, is_restoring)
        run = await self.runs.confirm_run(run)
        configs = require_live(run).config, config
        stored, given = (msgspec.structs.asdict(item.normalize_names()) for item in configs)
        if stored != given:
            differences = ", ".join(
                f"{name}={stored[name]!r}, not {value!r}"
                for name, value in given.items()
                if stored[name] != value
            )
            raise RunExistsError(f"run {run_id!r} exists with {differences}")
        return run

    async def select_records(self, run: Run) -> Selection:
        """Return everything acknowledged in the record streams of an open or sealed run."""
        return await self._select_parts(run, self.select_stream)

    async def select_without_result(self, run: Run) -> Selection:
        """Return everything acknowledged in a sealing run. The sealed set will contain it.

        A sealer that has listed other replicas may lack unacknowledged records of this selection.
        The next placement version makes it list them again.
        """
        selection = await self._select_fenced(run)
        run = await self.runs.modify_run(
            run.run_id, lambda run: run if run.result else run.advance_placement()
        )
        return self.select_sealed(run) if require_live(run).result else selection

    def select_final(self, run: Run, stream: Stream) -> Selection:
        """Return the content of a closed or archived stream, on the nodes that serve it now."""
        directory = self.context.directory
        return select_final(directory.reassign_streams(run), directory.reassign_stream(run, stream))

    def select_sealed(self, run: Run) -> Selection:
        return select_sealed(self.context.directory.reassign_streams(run))

    async def select_stream(self, run: Run, stream: Stream) -> Selection:
        """Return everything acknowledged in `stream`, finishing its close if one has begun."""
        if stream.state == "fenced":
            run = await self.close_stream(run.run_id, stream.stream_id)
            stream = run.get_stream(stream.stream_id)
        if stream.is_final:
            return self.select_final(run, stream)
        return await self._select_by_quorum(run, stream)

    async def seal_run(self, run_id: str, allow_incomplete: bool) -> Run:
        run = await self.read_result_run(run_id)
        if run.state == "open":
            selection = await self.select_records(require_all_streams(run))
            return await self.seal_selected(selection, allow_incomplete)
        return run if run.result else await self.close_records(run_id)

    async def seal_selected(
        self, selection: Selection, allow_incomplete: bool, guard: RunRequestGuard | None = None
    ) -> Run:
        """Seal a run, given `select_records` of it while it was open.

        The sealed set contains every earlier selection, so it has all work that this one has.
        """
        if not selection.has_records:
            raise RunIncompleteError(f"run {selection.run_id!r} has no records")
        # A roster of trials expects no worker by name, but some worker must report its cells.
        expected_count = selection.config.expected_workers or int(selection.has_placeholders)
        min_worker_count = 0 if allow_incomplete else expected_count
        await self.reducers.prepare_seal(selection, min_worker_count)
        if not allow_incomplete:
            await self._require_complete(selection)
        # The fence is a request's effect: any node finishes a seal that has begun.
        change = guard.wrap_change(_begin_requested_seal) if guard else _begin_requested_seal
        await self.runs.modify_run(selection.run_id, change)
        return await self.close_records(selection.run_id)

    async def close_records(self, run_id: str) -> Run:
        """Fix the content of all record streams forever, and store the result. This is the seal."""
        return await self._seals.get(run_id)

    async def close_stream(self, run_id: str, stream_id: str) -> Run:
        """Fix the stream's content forever. A record stream that is not evacuated seals the run."""
        return await self._closings.get((run_id, stream_id))

    async def open_late_stream(self, run: Run) -> Run:
        """Add a stream after the final streams of `run`, unless another process has done so."""
        nodes = await self.context.directory.refresh()
        stream = await self.plan_next_stream(run, nodes)
        stream = replace(stream, kind="late_records")

        def add_stream(current: Run) -> Run:
            is_first = len(current.streams) == len(run.streams)
            return replace(current, streams=(*current.streams, stream)) if is_first else current

        return require_live(await self.runs.modify_run(run.run_id, add_stream))

    async def set_pinned(self, run_id: str, is_pinned: bool, guard: RunRequestGuard) -> None:
        def change_pin(run: Run) -> Run:
            require_restored(run)
            version = advance_edit_version(
                run.pin_version, self._registry.generation, has_changed=run.is_pinned != is_pinned
            )
            if run.missing_witnesses and version <= run.uncertain_pin_version:
                # Exceed `uncertain_pin_version`, which clears `may_lack_pin`. Add 2, because an odd
                # `pin_version` means pinned.
                version += 2
            return replace(run, pin_version=version, is_restored_with_uncertain_pin=False)

        require_live(await self.runs.modify_run(run_id, guard.wrap_change(change_pin)))

    async def edit_labels(
        self, run_id: str, changes: dict[str, str | None], guard: RunRequestGuard
    ) -> Run:
        """Set the labels in `changes`, and remove those whose value is None."""

        def apply_changes(run: Run) -> Run:
            require_restored(run)
            labels = {
                name: value for name, value in (run.labels | changes).items() if value is not None
            }
            version = advance_edit_version(
                run.label_version, self._registry.generation, has_changed=labels != run.labels
            )
            if version == run.label_version:
                return run
            convert_document({"labels": labels}, RunConfig)
            return replace(run, edited_labels=labels, label_version=version)

        return require_live(await self.runs.modify_run(run_id, guard.wrap_change(apply_changes)))

    async def delete_run(
        self,
        run_id: str,
        guard: RunRequestGuard | None = None,
        *,
        pin_version: int | None = None,
        is_restore: bool = False,
        sealed_at: float | None = None,
    ) -> None:
        """Replace the run by a tombstone, and have the reachable replicas refuse its appends.

        With `pin_version`, leave a run that has another, or may lack a pin. With `is_restore`,
        raise `ConflictError` for one that has served a client. `sealed_at` is that of the backup.
        """

        def erase_run(run: Run) -> Run:
            if is_restore and (run.is_suspended or not run.is_restoring):
                raise ConflictError(f"run {run_id!r} is in use, so a restore does not delete it")
            if pin_version is not None and (pin_version != run.pin_version or run.may_lack_pin):
                return run
            streams = tuple(replace(stream, manifest=None) for stream in run.streams)
            run = replace(
                run,
                config=RunConfig(),
                edited_labels=None,
                result=None,
                result_digest=None,
                sealed_at=sealed_at if run.sealed_at is None else run.sealed_at,
                restoration=None,
                is_restoring=False,
                streams=streams,
            )
            return replace(
                run, is_deleted=True, has_expired=pin_version is not None, is_unconfirmed=True
            )

        change = guard.wrap_change(erase_run) if guard else erase_run
        run = await self.runs.modify_run(run_id, change)
        names = sorted({name for stream in run.streams for name in stream.replicas})
        await broadcast(self.context, names, ApplyRun(run_id), object)

    async def _select_by_quorum(self, run: Run, stream: Stream) -> Selection:
        timeout_seconds = self.context.settings.request_timeout_seconds
        return await select_by_quorum(self.quorums, run, stream, timeout_seconds)

    async def _select_parts(
        self, run: Run, select: Callable[[Run, Stream], Awaitable[Selection]]
    ) -> Selection:
        if len(streams := run.record_streams) == 1:
            return await select(run, streams[0])
        return unite_parts(run, await asyncio.gather(*(select(run, item) for item in streams)))

    async def _require_complete(self, selection: Selection) -> None:
        if selection.roster:
            await self._require_roster_reported(selection)
        elif selection.config.planned_entry_count:
            raise RunIncompleteError(
                f"run {selection.run_id!r} has lost the roster that lists its tests; create it "
                "again with that roster, or seal with allow_incomplete"
            )
        elif (expected_workers := selection.config.expected_workers) is not None:
            worker_count = await self.reducers.count_reported_workers(selection)
            if worker_count < expected_workers:
                other_count = (await self.reducers.count_records(selection)).worker_count
                other_count -= worker_count
                others = f", and {other_count} that only repeat a trial" if other_count else ""
                raise RunIncompleteError(
                    f"run {selection.run_id!r} has {worker_count} of {expected_workers} expected "
                    f"workers{others}; wait, or seal with allow_incomplete",
                    worker_count=worker_count,
                    expected_workers=expected_workers,
                )

    async def _require_roster_reported(self, selection: Selection) -> None:
        document = await self.reducers.find_missing_workers(selection, MAX_NAMED_WORKER_COUNT)
        workers = msgspec.json.decode(document, type=MissingWorkers)
        missing_count = workers.missing_worker_count
        if cell_count := workers.missing_cell_count:
            owners = [f"worker {name!r}" for name in workers.missing_cells_by_worker_id]
            owners += [f"trial {name!r}" for name in workers.missing_cells_by_trial]
            raise RunIncompleteError(
                f"run {selection.run_id!r} lacks {cell_count} of the "
                f"{selection.config.planned_cell_count} scores that its roster lists, such as of "
                f"{', '.join(owners[:MAX_NAMED_WORKER_COUNT])}; wait, or seal with "
                "allow_incomplete",
                missing_cell_count=cell_count,
                missing_worker_count=missing_count,
            )
        if missing_count > workers.planned_missing_worker_count:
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
            stream = run.get_stream(stream_id)
            is_due = stream.state == "open" and stream.kind != "records"
            return run.replace_stream(stream_id, state="fenced") if is_due else run

        run = require_live(await self.runs.modify_run(run_id, fence_stream))
        stream = run.get_stream(stream_id)
        if stream.is_final:
            return run
        if stream.kind != "records" or (stream.is_evacuated and run.state == "open"):
            await self.read_epochs()
            selection = await self._select_by_quorum(run, stream)
            run = await self._commit_closed(selection, await self.reducers.count_records(selection))
        return run if run.get_stream(stream_id).is_final else await self.close_records(run_id)

    async def _select_fenced(self, run: Run) -> Selection:
        async def select_part(run: Run, stream: Stream) -> Selection:
            if stream.is_final:
                return select_final(run, stream)
            return await self._select_by_quorum(run, stream)

        await self.read_epochs()
        return await self._select_parts(run, select_part)

    async def _close_records(self, run_id: str) -> Run:
        run = require_live(await self.runs.modify_run(run_id, _begin_seal))
        if run.result:
            return run
        selection = await self._select_fenced(run)
        return await self._commit_sealed(
            selection, *await self._compute_sealed_result(run, selection)
        )

    async def _compute_sealed_result(
        self, run: Run, selection: Selection
    ) -> tuple[bytes, RecordCounts]:
        if run.restoration and run.restoration.result:
            result = run.restoration.result.encode()
            counts = await self.reducers.count_records(selection)
            if counts.record_set_digest == get_restored_digest(run.restoration):
                return result, counts
        result = await self.reducers.compute_result(selection, "sealed")
        return result, msgspec.json.decode(result, type=RecordCounts)

    async def read_epochs(self) -> None:
        """Read every node's epoch, so that the seal counts no reply of a superseded process.

        A process that starts after this call reads the fence from the metadata store.
        """
        nodes = await self.context.directory.refresh()
        self.quorums.epochs.observe({name: node.epoch for name, node in nodes.items()})

    async def _commit_closed(self, selection: Selection, counts: RecordCounts) -> Run:
        """Publish `selection`, unless another closer has, or a seal has taken the stream over."""

        def close(run: Run) -> Run:
            stream = run.get_stream(selection.stream.stream_id)
            if stream.is_final or (stream.kind == "records" and run.state != "open"):
                return run
            if stream.kind == "roster":
                return finish_roster(_close_part(run, selection, counts), stream.stream_id)
            if stream.kind != "records":
                return _close_part(run, selection, counts)
            if not stream.is_evacuated:
                raise UnavailableError(f"the metadata store has lost a fence of {run.run_id!r}")
            return _close_part(run, selection, counts).advance_placement()

        return require_live(await self.runs.modify_run(selection.run_id, close))

    async def _commit_sealed(
        self, selection: Selection, result: bytes, counts: RecordCounts
    ) -> Run:
        """Publish `selection`, unless a competing sealer has published its own."""
        part_counts = await self.reducers.count_parts(selection) if selection.others else [counts]

        def close(run: Run) -> Run:
            if run.result:
                return run
            has_moved = run.placement_version != selection.stream.placement_version
            if has_moved or _list_digests(run.record_streams) != _list_digests(
                p.stream for p in selection.parts
            ):
                raise UnavailableError(f"the streams of run {run.run_id!r} changed during its seal")
            for part, item in zip(selection.parts, part_counts, strict=True):
                run = run if part.stream.is_final else _close_part(run, part, item)
            original_time = run.restoration.sealed_at if run.restoration else None
            return replace(
                run,
                result=result,
                record_count=counts.record_count,
                sealed_at=original_time or self.context.get_unix_time(),
                is_unconfirmed=True,
                restoration=None,
            )

        return require_live(await self.runs.modify_run(selection.run_id, close))

    async def _place_run(
        self,
        run_id: str,
        config: RunConfig,
        created_at: float,
        nodes: dict[str, Node],
        is_restoring: bool,
    ) -> Run:
        """Choose the run's replicas and create it, or return the run that already has this ID.

        The home group is asked before the commit, so that a creation which it would refuse never
        enters the metadata store.
        """
        stream, is_absent = await asyncio.gather(
            self.plan_stream(run_id, 0, nodes, is_new_run=not is_restoring),
            self.runs.is_absent(run_id),
        )
        roster_stream = replace(
            stream, stream_id=format_stream_id(run_id, 1, self._registry.generation), kind="roster"
        )
        streams = tuple(
            replace(item, stream_id=add_creation_tag(item.stream_id, stream.opened_at))
            for item in ((stream, roster_stream) if config.roster_digest else (stream,))
        )
        planned = Run(
            run_id=run_id,
            config=config,
            created_at=created_at,
            streams=streams,
            is_restoring=is_restoring,
        )
        registry = self._registry
        if run := await (registry.create_run(planned) if is_absent else registry.find_run(run_id)):
            return run
        raise UnavailableError(f"the metadata store has lost run {run_id!r}")

    async def plan_next_stream(self, run: Run, nodes: dict[str, Node]) -> Stream:
        """Return a further stream of `run`, without committing it."""
        stream = await self.plan_stream(run.run_id, len(run.streams), nodes)
        return replace(stream, stream_id=run.tag_stream_id(stream.stream_id))

    async def plan_stream(
        self, run_id: str, index: int, nodes: dict[str, Node], *, is_new_run: bool = False
    ) -> Stream:
        """Return a new stream on the least loaded group, whose ID lacks its creation tag.

        With `is_new_run`, raise if the cluster already has `max_open_runs`.
        """
        replicas = await request_replicas(self.context, run_id if is_new_run else None)
        if not nodes.keys() >= set(replicas):
            raise UnavailableError(f"one of the nodes {', '.join(replicas)} has only just joined")
        return Stream(
            stream_id=format_stream_id(run_id, index, self._registry.generation),
            replicas=replicas,
            epochs={name: nodes[name].epoch for name in replicas},
            opened_at=self.context.get_unix_time(),
        )
