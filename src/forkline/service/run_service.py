"""The run operations of the HTTP API, each with a deadline."""

import contextlib
import json
from collections.abc import (
    AsyncGenerator,
    AsyncIterator,
    Awaitable,
    Callable,
    Iterable,
    Mapping,
    Sequence,
)
from contextlib import asynccontextmanager
from functools import partial
from types import MappingProxyType
from typing import TypeVar

import msgspec

from forkline.archives.tier.saved_pins import request_lost_pin
from forkline.backup_schema import (
    ArchivedRunRestoration,
    RestoreCompletion,
    RestoredSegment,
    RunChanges,
    RunContent,
    RunRestoration,
    SegmentRestoration,
    VersionedRun,
)
from forkline.cluster_schema import AcceptedLosses, LossAcceptance
from forkline.errors import (
    ConflictError,
    ForklineError,
    RequestDroppedError,
    RunIncompleteError,
    UnavailableError,
)
from forkline.gates.gate_schema import GateOptions
from forkline.metadata.model import ChangeKind, Run, StreamKind
from forkline.pooling.numerics.reference_intervals import compute_reference_intervals
from forkline.records.encoding import split_records
from forkline.records.formats.batch import pack_batch, unpack_batches
from forkline.records.record_layout import RECORD_ID_SIZE
from forkline.records.score_policy import ScorePolicy
from forkline.replication.quorum import DamagedMajorityError
from forkline.replication.quorum_reader import StaleStreamError
from forkline.replication.reducers import Progress, Reducers, ResultState, Selection
from forkline.results import Explanation, Result
from forkline.rpc.liveness import IsolatedError
from forkline.rpc.node_context import NodeContext
from forkline.schema import RunConfig, RunFilter, RunInfo, RunPage
from forkline.service import archive_files, bucket_restore
from forkline.service.archive_download import download_archive
from forkline.service.cluster_identity import mark_restored_copy
from forkline.service.gate_requests import build_gate_request, resolve_run_options
from forkline.service.lifecycle import (
    Lifecycle,
    require_all_streams,
    require_live,
    require_restored,
)
from forkline.service.losses import accept_losses
from forkline.service.progress import describe_new_run, describe_runs
from forkline.service.request_guard import (
    REQUEST_WITHOUT_ID,
    ChangeRequest,
    ClusterRequestGuard,
    RunRequestGuard,
)
from forkline.service.request_ids import issue_run_request_id
from forkline.service.restoration import finish_restore, get_run_versions, read_content, restore_run
from forkline.service.roster import RosterWriter, omit_restored_roster, require_stored_roster
from forkline.service.run_listing import find_changes, find_runs
from forkline.service.submissions import Submissions, build_score_policy
from forkline.service.transactions import Transactions
from forkline.utils.concurrency import Coalescer, limit_duration, retry_while_unavailable

T = TypeVar("T")
# Fields of `PoolingOptions` that replace a run's own in one read. None replaces nothing.
Overrides = Mapping[str, object]
NO_OVERRIDES: Overrides = MappingProxyType({})
EXPORT_SEAL_WAIT_SECONDS = 1.0
# For each run and query. A read waits for two reduces at the root, and for two more if queued here.
MAX_CONCURRENT_RESULT_READS = 3


class RunService:
    """Composes the registry, the quorum protocol and the reducers into the operations on runs.

    It has no durable state, so any ingress process can serve any run. A reply reflects only values
    that are confirmed, and every operation ends by its deadline.
    """

    def __init__(self, context: NodeContext, reducers: Reducers) -> None:
        self._context = context
        self._reducers = reducers
        self._lifecycle = Lifecycle(context, reducers)
        self._submissions = Submissions(self._lifecycle, pack_batch)
        self.restore_records = Submissions(self._lifecycle, pack_batch, is_restore=True).submit
        self._roster_writer = RosterWriter(self._lifecycle)
        self._result_reads = Coalescer(self._read_result, MAX_CONCURRENT_RESULT_READS)
        self.submit = self._submissions.submit
        transactions = Transactions(context, self._submissions, unpack_records)
        self.stage_part, self.commit_parts = transactions.stage_part, transactions.commit_parts
        self.count_export = reducers.count_export
        self.has_auto_seal = self._submissions.has_auto_seal
        self.send_appends = self._submissions.send_appends
        self.get_append_delay = self._submissions.get_append_delay
        self.moved_urls: Mapping[str, str] = self._submissions.moved_urls

    async def create_run(
        self, run_id: str, config: RunConfig, roster_records: Iterable[bytes] = ()
    ) -> tuple[RunInfo, bool]:
        """Return the run, and whether this call created it."""
        now = self._context.get_unix_time()

        async def create_run() -> Run:
            run = await self._lifecycle.create_run(run_id, config, now)
            return await self._roster_writer.store_roster(run, roster_records)

        run = await self._retry_attempt(create_run)
        self._submissions.remember_run(run)
        is_new = run.created_at == now
        if is_new and run.state == "open":
            return await describe_new_run(self._context, run), True
        [info] = await describe_runs(self._lifecycle, [run])
        return info, is_new

    async def get_run(self, run_id: str) -> RunInfo:
        runs = self._lifecycle.runs
        run, is_confirmed = await self._retry_attempt(lambda: runs.inspect_or_recall(run_id))
        if run.is_deleted and not is_confirmed:
            run = await self._retry_attempt(lambda: runs.read_run(run_id))
        require_live(run)
        if is_confirmed:
            self._submissions.remember_run(run)
        [info] = await describe_runs(self._lifecycle, [run])
        return info

    async def list_runs(self, run_filter: RunFilter, limit: int, cursor: str | None) -> RunPage:
        confirmed_runs, registry = self._lifecycle.runs, self._context.registry
        runs, next_cursor = await self._retry_attempt(
            lambda: find_runs(confirmed_runs, registry, run_filter, limit, cursor)
        )
        descriptions = await describe_runs(self._lifecycle, runs)
        return RunPage(runs=descriptions, next_cursor=next_cursor)

    async def issue_request_id(self, run_id: str) -> str:
        runs = self._lifecycle.runs
        return await self._retry_attempt(lambda: issue_run_request_id(self._context, runs, run_id))

    async def edit_labels(
        self,
        run_id: str,
        changes: dict[str, str | None],
        request: ChangeRequest = REQUEST_WITHOUT_ID,
    ) -> RunInfo:
        attempt = partial(self._lifecycle.edit_labels, run_id, changes)
        run = await self._change_run(run_id, "labels", request, attempt)
        [info] = await describe_runs(self._lifecycle, [run])
        return info

    async def count_late_records(self, run_id: str) -> int:
        async def count_records() -> int:
            selections = await self._select_export(run_id, late=True)
            counts = [await self._reducers.count_records(selection) for selection in selections]
            return sum(count.record_count for count in counts)

        return await self._retry_attempt(count_records)

    async def get_score_policy(self, run_id: str) -> ScorePolicy:
        run = await self._retry_attempt(partial(self._submissions.find_run, run_id))
        return build_score_policy(run)

    async def get_roster(self, run_id: str) -> bytes:
        async def read_roster() -> bytes:
            run = _require_roster(await self._lifecycle.read_result_run(run_id))
            assert run.roster_stream is not None
            return await self._reducers.read_roster(
                self._lifecycle.select_final(run, run.roster_stream)
            )

        return await self._retry_attempt(read_roster)

    async def get_missing_workers(self, run_id: str, limit: int | None) -> bytes:
        async def find_missing_workers() -> bytes:
            async with self._select_records(run_id) as (run, selection):
                _require_roster(run)
                return await self._reducers.find_missing_workers(selection, limit)

        return await self._retry_attempt(find_missing_workers)

    async def get_result(
        self, run_id: str, include_record_ids: bool, overrides: Overrides = NO_OVERRIDES
    ) -> bytes:
        key = run_id, include_record_ids, json.dumps(dict(overrides))
        return await self._retry_attempt(lambda: self._result_reads.get(key))

    async def seal(
        self, run_id: str, allow_incomplete: bool, request: ChangeRequest = REQUEST_WITHOUT_ID
    ) -> bytes:
        async def seal_run(guard: RunRequestGuard) -> Run:
            async with self._select_records(run_id) as (run, selection):
                if run.result:
                    return run
                try:
                    return await self._lifecycle.seal_selected(selection, allow_incomplete, guard)
                except RunIncompleteError:
                    await self._lifecycle.read_result_run(run_id)  # a cached run may be deleted
                    raise

        run = await self._change_run(run_id, "seal", request, seal_run)
        self._submissions.remember_run(run)
        return await self._retry_attempt(partial(self._read_sealed_result, run))

    async def get_explanation(self, run_id: str, overrides: Overrides = NO_OVERRIDES) -> bytes:
        async def explain_run() -> bytes:
            async with self._select_records(run_id) as (run, selection):
                options = resolve_run_options(run, overrides)
                body = await self._reducers.compute_explanation(selection, _get_state(run), options)
            if not run.result or options != run.config.get_pooling_options():
                return body
            return complete_explanation(body, await self._lifecycle.read_result(run))

        return await self._retry_attempt(explain_run)

    async def get_survey(self, run_id: str) -> bytes:
        async def survey_records() -> bytes:
            async with self._select_records(run_id) as (_, selection):
                return await self._reducers.survey_records(selection)

        return await self._retry_attempt(survey_records)

    async def compare_runs(self, run_id_a: str, run_id_b: str, overrides: Overrides) -> bytes:
        return await self.evaluate_gate([run_id_a, run_id_b], overrides, None)

    async def evaluate_gate(
        self, run_ids: Sequence[str], overrides: Overrides, gate: GateOptions | None
    ) -> bytes:
        """Return the `GateReport` on one run or two, or without a `gate` their `Comparison`."""

        async def evaluate_gate() -> bytes:
            async with contextlib.AsyncExitStack() as stack:
                pairs = [await stack.enter_async_context(self._select_records(x)) for x in run_ids]
                request = await build_gate_request(self._lifecycle, pairs, overrides, gate)
                return await self._reducers.evaluate_gate(request)

        return await self._retry_attempt(evaluate_gate)

    async def select_export(self, run_id: str, late: bool) -> list[Selection]:
        """Fix the content of an export of the run's records, or of its late records."""
        return await self._retry_attempt(lambda: self._select_export(run_id, late))

    async def export_records(self, selections: list[Selection]) -> AsyncGenerator[bytes, None]:
        """Yield the records of `selections` as NDJSON.

        Every call yields the same lines, unless a stream is archived meanwhile with more records.
        """
        for selection in selections:
            pages = self._reducers.export_records(selection, self._refresh_selection)
            with contextlib.suppress(StopAsyncIteration):
                while True:  # a loop variable would keep the page while a slow client reads it
                    yield await anext(pages)

    async def _refresh_selection(self, selection: Selection) -> Selection:
        """Replace the parts that have become final. Their archives may have moved too."""
        run = await self._retry_attempt(partial(self._lifecycle.read_run, selection.run_id))
        first, *others = (
            self._lifecycle.select_final(run, stream) if stream.is_final else part
            for part in selection.parts
            for stream in [run.get_stream(part.stream.stream_id)]
        )
        return msgspec.structs.replace(first, others=tuple(others))

    async def set_pinned(
        self, run_id: str, is_pinned: bool, request: ChangeRequest = REQUEST_WITHOUT_ID
    ) -> None:
        if not is_pinned:
            await request_lost_pin(self._context, run_id)
        attempt = partial(self._lifecycle.set_pinned, run_id, is_pinned)
        await self._change_run(run_id, "pin", request, attempt)

    async def begin_restore(
        self, run_id: str, config: RunConfig, roster_records: Iterable[bytes], created_at: float
    ) -> RunInfo:
        async def create_run() -> Run:
            await mark_restored_copy(self._lifecycle.context, [run_id])
            run = await self._lifecycle.create_run(run_id, config, created_at, is_restoring=True)
            if config.roster_digest and not roster_records:
                return await omit_restored_roster(self._lifecycle, run)
            return await self._roster_writer.store_roster(run, roster_records)

        run = await self._retry_attempt(create_run)
        [info] = await describe_runs(self._lifecycle, [run])
        return info

    async def list_segments(self, cluster_id: str) -> list[str]:
        return await bucket_restore.list_segments(self._context, cluster_id)

    async def restore_segment(self, request: SegmentRestoration) -> RestoredSegment:
        attempt = partial(bucket_restore.restore_segment, self._lifecycle, request)
        return await self._retry_attempt(attempt)

    async def get_run_versions(self, run_id: str) -> VersionedRun:
        run = await self._retry_attempt(partial(self._lifecycle.runs.read_run, run_id))
        [info] = await describe_runs(self._lifecycle, [run])
        return VersionedRun(run=info, versions=get_run_versions(run, info.lost_disks))

    async def list_changes(self, cursor: str) -> RunChanges:
        return await self._retry_attempt(
            partial(find_changes, self._lifecycle.runs, self._context, cursor)
        )

    async def open_archive(self, run_id: str, kind: StreamKind) -> AsyncGenerator[bytes, None]:
        attempt = partial(archive_files.locate_archive, self._lifecycle, run_id, kind)
        locate = partial(self._retry_attempt, attempt)
        return download_archive(self._context, locate, *await locate())

    async def write_upload(self, run_id: str, upload_id: str, offset: int, data: bytes) -> None:
        await self._retry_attempt(
            partial(archive_files.write_upload, self._lifecycle, run_id, upload_id, offset, data)
        )

    async def restore_archived_run(self, run_id: str, request: ArchivedRunRestoration) -> None:
        await self._retry_attempt(
            partial(archive_files.restore_archived_run, self._lifecycle, run_id, request)
        )

    async def get_content(self, run_id: str) -> RunContent:
        return await self._retry_attempt(partial(read_content, self._lifecycle, run_id))

    async def finish_restore(
        self, run_id: str, completion: RestoreCompletion, request: ChangeRequest
    ) -> None:
        attempt = partial(finish_restore, self._lifecycle, run_id, completion)
        await self._change_run(run_id, "restore", request, attempt)

    async def restore_run(
        self, run_id: str, restoration: RunRestoration, request: ChangeRequest = REQUEST_WITHOUT_ID
    ) -> None:
        attempt = partial(restore_run, self._lifecycle, run_id, restoration)
        run = await self._change_run(run_id, "restore", request, attempt)
        self._submissions.forget_run(run.run_id)

    async def delete_run(self, run_id: str, request: ChangeRequest = REQUEST_WITHOUT_ID) -> None:
        attempt = partial(self._lifecycle.delete_run, run_id)
        await self._change_run(run_id, "delete", request, attempt)
        self._submissions.forget_run(run_id)

    async def accept_losses(
        self, acceptance: LossAcceptance, request: ChangeRequest = REQUEST_WITHOUT_ID
    ) -> AcceptedLosses:
        guard = ClusterRequestGuard(self._context, "loss", request)
        attempt = partial(accept_losses, self._lifecycle, acceptance, guard)
        return await self._retry_attempt(partial(guard.run_attempt, attempt))

    async def _change_run(
        self,
        run_id: str,
        kind: ChangeKind,
        request: ChangeRequest,
        attempt: Callable[[RunRequestGuard], Awaitable[T]],
    ) -> T:
        guard = RunRequestGuard(self._context, kind, request, run_id, self._lifecycle.runs)
        return await self._retry_attempt(partial(guard.run_attempt, partial(attempt, guard)))

    async def _retry_attempt(self, attempt: Callable[[], Awaitable[T]]) -> T:
        settings = self._context.settings
        return await retry_while_unavailable(
            attempt,
            settings.request_timeout_seconds,
            timeout_seconds=settings.reduce_timeout_seconds,
            final_errors=(IsolatedError, DamagedMajorityError, RequestDroppedError),
        )

    @asynccontextmanager
    async def _select_records(self, run_id: str) -> AsyncIterator[tuple[Run, Selection]]:
        """Enclose a reduce of the run's current records."""
        run, selection = await self._read_selection(run_id)
        require_all_streams(run)
        if run.result and run.config.roster_digest:
            missing_count = msgspec.json.decode(run.result, type=Progress).missing_worker_count
            selection = msgspec.structs.replace(selection, sealed_missing_count=missing_count)
        try:
            yield run, selection
        except UnavailableError:
            if selection.roster or selection.others:  # an archive may have moved since the caching
                self._submissions.forget_run(run_id)
            raise

    async def _read_selection(
        self, run_id: str, *, needs_result: bool = True
    ) -> tuple[Run, Selection]:
        """Return the run and its records. With `needs_result`, finish a seal that has begun."""
        if run := self._submissions.get_confirmed_run(run_id):
            try:
                return run, await self._lifecycle.select_records(run)
            except StaleStreamError:
                self._submissions.forget_run(run_id)
            except UnavailableError:
                # The run may have been sealed, and its result needs no replica.
                current = await self._lifecycle.read_result_run(run_id)
                if (current.state, current.placement_version) == ("open", run.placement_version):
                    raise
        run = await self._lifecycle.runs.read_result_run(run_id, may_recall_open=True)
        self._submissions.remember_run(require_restored(require_live(run)))
        if run.state == "sealing" and not needs_result:
            try:  # waiting spares a prompt seal a second attempt
                async with limit_duration(EXPORT_SEAL_WAIT_SECONDS, "the seal"):
                    run = await self._lifecycle.close_records(run_id)
            except ForklineError:
                return run, await self._lifecycle.select_without_result(run)
        elif run.state == "sealing":
            run = await self._lifecycle.close_records(run_id)
        return run, await self._lifecycle.select_records(run)

    async def _select_export(self, run_id: str, late: bool) -> list[Selection]:
        if not late:
            return [(await self._read_selection(run_id, needs_result=False))[1]]
        run = require_restored(await self._lifecycle.read_run(run_id))
        return [await self._lifecycle.select_stream(run, stream) for stream in run.late_streams]

    async def _read_sealed_result(self, run: Run) -> bytes:
        try:
            return await self._lifecycle.read_result(run)
        except UnavailableError:  # its archive has moved, or it was deleted
            current = await self._lifecycle.read_result_run(run.run_id)
            if not current.result:
                raise
            return await self._lifecycle.read_result(current)

    async def _read_result(self, key: tuple[str, bool, str]) -> bytes:
        run_id, include_record_ids, overrides = key
        async with self._select_records(run_id) as (run, selection):
            options = resolve_run_options(run, json.loads(overrides))
            is_default = options == run.config.get_pooling_options()
            if is_default and run.result:
                result = await self._lifecycle.read_result(run)
            else:
                result, selection = await self._reducers.poll_result(
                    selection, _get_state(run), None if is_default else options
                )
        if not include_record_ids:
            return result
        raw_ids = await self._reducers.list_record_ids(selection)
        record_ids = msgspec.json.encode(raw_ids.hex(" ", RECORD_ID_SIZE).split())
        return b'%b,"record_ids":%b}' % (result.removesuffix(b"}"), record_ids)


def complete_explanation(body: bytes, sealed_result: bytes) -> bytes:
    """Add the sealed result and its reference intervals, if `body` has another result."""
    explanation = msgspec.json.decode(body, type=Explanation)
    try:
        sealed = msgspec.json.decode(sealed_result, type=Result)
    except msgspec.ValidationError:  # 0.3.0 could seal null in place of an infinite bound
        return body
    if sealed == explanation.result:
        return body
    references = compute_reference_intervals(sealed)
    return msgspec.json.encode(
        msgspec.structs.replace(explanation, sealed_result=sealed, reference_intervals=references)
    )


def unpack_records(batch: bytes) -> list[bytes]:
    """Return the stored records of a batch from `pack_batch`."""
    return list(split_records(unpack_batches(batch)))


def _get_state(run: Run) -> ResultState:
    return "sealed" if run.result else "provisional"


def _require_roster(run: Run) -> Run:
    if run.roster_stream is None:
        raise ConflictError(f"run {run.run_id!r} was created without a roster of worker IDs")
    if not require_stored_roster(run).has_stored_roster:
        raise ConflictError(f"the roster of run {run.run_id!r} was given up with its lost disks")
    return run
