"""The asyncio client. `Client` runs these same methods on a background event loop."""

import asyncio
import contextlib
import dataclasses
import functools
import importlib
import itertools
import numbers
import tempfile
import time
import warnings
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterable, Mapping, Sequence
from datetime import date
from typing import TYPE_CHECKING, Any, Self, TypedDict, TypeVar, Unpack
from urllib.parse import quote

import msgspec

from forkline.analysis.analysis_schema import (
    AnalysisArguments,
    RankReport,
    TestReport,
    Trend,
    split_analysis_arguments,
)
from forkline.backup_schema import (
    ArchivedRunRestoration,
    RestoreCompletion,
    RestoredRunRequest,
    RestoredSegment,
    RunChanges,
    RunContent,
    RunRestoration,
    SegmentRestoration,
    VersionedRun,
)
from forkline.client.batch_window import (
    DEFAULT_CONCURRENCY,
    TARGET_LATENCY_SECONDS,
    BatchWindow,
    RunRequests,
)
from forkline.client.batches import (
    RecordLike,
    RequestBatch,
    encode_batches,
    encode_json,
)
from forkline.client.client_options import ClientArguments, ClientOptions, parse_urls
from forkline.client.connection_pool import ApiReply
from forkline.client.daemon_threads import run_in_thread
from forkline.client.delivery import ClientSession
from forkline.client.exchange import ApiRequest, build_options_query, build_query, build_run_path
from forkline.client.fork_guard import FORK_LOCK
from forkline.client.record_spool import build_spool_error
from forkline.client.resumed_exports import iterate_export
from forkline.cluster_schema import AcceptedLosses, ClusterStatus, LossAcceptance
from forkline.errors import (
    ConfigurationError,
    ForklineError,
    InvalidRequestError,
    RunDeletedError,
)
from forkline.gates.gate_schema import GateArguments, GateReport, split_gate_arguments
from forkline.gates.policy import (
    PolicyLike,
    PolicyReport,
    build_policy_report,
    name_check_in_errors,
    parse_policy,
)
from forkline.records import Record
from forkline.records.roster_entries import RosterLike, pack_roster, unpack_roster
from forkline.request_validation import (
    build_pooling_options,
    build_run_filter,
    convert_document,
    require_type,
)
from forkline.results import Comparison, Explanation, Result, SurveySummary
from forkline.schema import (
    ARCHIVE_TYPE,
    NDJSON_TYPE,
    Acknowledgement,
    CommitRequest,
    MissingWorkers,
    OptionArguments,
    RequestId,
    Roster,
    RunEdit,
    RunInfo,
    RunOrder,
    RunPage,
    RunRequest,
    RunState,
    StagedPart,
    SubmissionOptions,
)

if TYPE_CHECKING:
    from arro3.core import Table

    from forkline.analysis.table_export import ExportSpool

T = TypeVar("T")

RUNS_PER_PAGE = 500
_MAX_QUERY_RUNS_LENGTH = 4096  # Proxies often limit a request line to 8 KiB.
NOMINAL_COMMIT_BYTES_PER_SECOND = 2**26  # at which a node copies the parts of a transaction


class MethodArguments(OptionArguments, total=False):
    """The options of the method. None selects the default, or in a read the run's own value."""

    confidence: float | None
    fixed_kinds: Sequence[str] | None


class PoolingArguments(MethodArguments, total=False):
    """The keyword arguments of a read, as those of `forkline.pool`."""

    where: Mapping[str, str] | None


class RunGateArguments(GateArguments, PoolingArguments, total=False):
    """The keyword arguments of `evaluate_gate`."""


class RunSetArguments(TypedDict, total=False):
    """The filters that select runs in place of their IDs, as those of `list_runs`."""

    labels: Mapping[str, str] | None
    prefix: str | None


class RunAnalysisArguments(RunSetArguments, AnalysisArguments, PoolingArguments, total=False):
    """The keyword arguments of `rank_runs` and `find_regressions`."""


class RunArguments(MethodArguments, total=False):
    """The keyword arguments of `create_run`. `forkline.schema.RunRequest` has the defaults."""

    require_scores: bool
    expected_workers: int | None
    roster: RosterLike | None
    auto_seal: bool
    labels: Mapping[str, str]
    partition_count: int | None


class _RecordCount(msgspec.Struct):
    """The count of late records, and a field of every result."""

    record_count: int


class _SurveyOutline(msgspec.Struct):
    """Every field of `SurveySummary` has a default, so any server's JSON object would decode."""

    marked_gaps: list[str]


class _SegmentList(msgspec.Struct):
    segments: list[str]


class AsyncClient:
    """A client of a cluster, for one event loop at a time. Close it, or use `async with`.

    Every request is retried on all nodes until its deadline. It then raises `UnreachableError` or
    `OverloadedError` if it had no effect, and `UnavailableError` if its outcome is unknown.

    Args:
        urls: Node URLs, as a list or one comma-separated string. Default: `FORKLINE_URL`.
        options: See `ClientOptions`.
    """

    def __init__(
        self, urls: str | Iterable[str] | None = None, **options: Unpack[ClientArguments]
    ) -> None:
        self.urls = parse_urls(urls)
        self._options = ClientOptions(**options)
        self._session: ClientSession | None = None
        self._loop: asyncio.AbstractEventLoop | None = None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Close all connections. A later request opens new ones."""
        if self._session and self._loop is asyncio.get_running_loop():
            session, self._session = self._session, None
            await session.close()
        elif self._session:
            self._session.pool.cluster_id = ""

    async def create_run(self, run_id: str, **config: Unpack[RunArguments]) -> RunInfo:
        """Create a run. Raises `RunExistsError` if it exists with a different configuration."""
        if (entries := config.get("roster")) is not None:
            roster = await run_in_thread(pack_roster, entries)
            config["roster"] = roster if roster.entries else roster.worker_ids
        body = msgspec.json.encode(convert_document(config, RunRequest))
        is_long = config.get("roster") is not None
        request = ApiRequest("PUT", build_run_path(run_id), body, run_id=run_id, is_long=is_long)
        return await self._fetch_run(request)

    async def get_run(self, run_id: str) -> RunInfo:
        """Return a run's configuration and progress. This is cheap enough to poll."""
        return await self._fetch_run(ApiRequest("GET", build_run_path(run_id), run_id=run_id))

    async def get_submission_options(self, run_id: str) -> SubmissionOptions:
        """Return the options that decide which records an importer writes. Any submitter may."""
        request = ApiRequest("GET", build_run_path(run_id, "/submission_options"), run_id=run_id)
        return await self._fetch_document(request, SubmissionOptions)

    async def get_roster(self, run_id: str) -> list[Any]:
        """Return a run's roster: the sorted IDs of the workers without tests, then the objects.

        Raises:
            ConflictError: The run has no roster.
        """
        return unpack_roster(await self.export_roster(run_id))

    async def export_roster(self, run_id: str) -> Roster:
        """Return `get_roster` in the packed form, which every `roster` argument accepts too."""
        request = ApiRequest("GET", build_run_path(run_id, "/roster"), run_id=run_id, is_long=True)
        return await self._fetch_document(request, Roster)

    async def get_missing_workers(self, run_id: str, *, limit: int | None = None) -> MissingWorkers:
        """Return who on a run's roster has no record, and who has one without being on it.

        Raises:
            ConflictError: The run has no roster.
        """
        path = build_run_path(run_id, "/missing_workers") + build_query(limit=limit)
        return await self._fetch_document(
            ApiRequest("GET", path, run_id=run_id, is_long=True), MissingWorkers
        )

    async def list_runs(
        self,
        state: RunState | None = None,
        *,
        labels: Mapping[str, str] | None = None,
        prefix: str | None = None,
        created_after: date | str | float | None = None,
        created_before: date | str | float | None = None,
        order: RunOrder = "id",
    ) -> AsyncGenerator[RunInfo, None]:
        """Yield the runs that match every filter, fetching pages as needed.

        Args:
            state: The default is any state but deleted.
            labels: A run must have them all.
            prefix: The start of the run ID.
            created_after: Inclusive. A date or time, in UTC if it has no offset, or Unix seconds.
            created_before: Exclusive.
            order: By run ID, or "newest" first.
        """
        run_filter = build_run_filter(
            state=state,
            labels=labels,
            prefix=prefix,
            created_after=created_after,
            created_before=created_before,
            order=order,
        )
        parameters = msgspec.structs.asdict(run_filter)
        parameters["label"] = msgspec.json.encode(parameters.pop("labels")).decode()
        cursor = None
        while True:
            path = "/v1/runs" + build_query(**parameters, limit=RUNS_PER_PAGE, cursor=cursor)
            page = await self._fetch_document(ApiRequest("GET", path), RunPage)
            for run in page.runs:
                yield run
            if (cursor := page.next_cursor) is None:
                return

    async def issue_request_id(self, run_id: str) -> str:
        """Return a `request_id` for `edit_labels`, which any later edit of labels supersedes."""
        request = ApiRequest("GET", build_run_path(run_id, "/request_id"), run_id=run_id)
        return (await self._fetch_document(request, RequestId)).request_id

    async def edit_labels(
        self, run_id: str, labels: Mapping[str, str | None], *, request_id: str | None = None
    ) -> RunInfo:
        """Set `labels` on a run, which may be sealed. None removes a label; the others stay.

        Raises:
            RequestSupersededError: The labels were edited after `request_id` was issued.
        """
        body = msgspec.json.encode(convert_document({"labels": labels}, RunEdit))
        request = ApiRequest("PATCH", build_run_path(run_id), body, run_id=run_id)
        if request_id is None:
            return await self._fetch_change(request, RunInfo)
        request = dataclasses.replace(request, request_id=request_id)
        return await self._fetch_document(request, RunInfo)

    async def delete_run(self, run_id: str) -> None:
        """Delete a run and its records permanently. Its ID cannot be used again."""
        # An earlier attempt of this very call may have deleted it.
        with contextlib.suppress(RunDeletedError):
            await self._send_change(ApiRequest("DELETE", build_run_path(run_id), run_id=run_id))

    async def pin_run(self, run_id: str) -> None:
        """Exempt a run from retention, such as a release's baseline. `delete_run` still works."""
        await self._send_change(ApiRequest("PUT", build_run_path(run_id, "/pin"), run_id=run_id))

    async def unpin_run(self, run_id: str) -> None:
        """Let retention delete a run again, at once if its period has ended."""
        await self._send_change(ApiRequest("DELETE", build_run_path(run_id, "/pin"), run_id=run_id))

    async def export_result(self, run_id: str) -> bytes:
        """Return the JSON of `get_result` as the cluster sends it."""
        request = ApiRequest("GET", build_run_path(run_id, "/result"), run_id=run_id, is_long=True)
        reply = await self._fetch_reply(request, _RecordCount)
        reply.decode_document(request.path, _RecordCount)
        return reply.body

    async def begin_restore(
        self, run_id: str, created_at: float, request: RestoredRunRequest
    ) -> RunInfo:
        """Create a run of a backup, unless it exists. It serves clients after `finish_restore`."""
        path = build_run_path(run_id, "/restore") + build_query(created_at=created_at)
        body, is_long = msgspec.json.encode(request), request.roster is not None
        return await self._fetch_run(ApiRequest("PUT", path, body, run_id=run_id, is_long=is_long))

    async def get_run_content(self, run_id: str) -> RunContent:
        """Return the record IDs and the sealed result of a run, also during its restore."""
        request = ApiRequest("GET", build_run_path(run_id, "/restore"), run_id=run_id)
        return await self._fetch_document(request, RunContent)

    async def restore_records(self, run_id: str, batch: RequestBatch) -> None:
        """Store records of a backup, as late records if the run is sealed."""
        path = build_run_path(run_id, "/restore/batches")
        request = ApiRequest("POST", path, batch.body, batch.content_type, run_id)
        await self._get_session().send(request)

    async def finish_restore(self, run_id: str, completion: RestoreCompletion) -> None:
        """Give a run of `begin_restore` its labels and pin, and let it serve clients."""
        path, body = build_run_path(run_id, "/restore/finish"), msgspec.json.encode(completion)
        await self._send_change(ApiRequest("POST", path, body, run_id=run_id))

    async def restore_run(self, run_id: str, restoration: RunRestoration) -> None:
        """Give an open run the times and the sealed result that a backup has for it."""
        path, body = build_run_path(run_id, "/restore"), msgspec.json.encode(restoration)
        await self._send_change(ApiRequest("POST", path, body, run_id=run_id, is_long=True))

    async def submit(self, run_id: str, record: RecordLike) -> str:
        """Return the record ID once `record` is durable on a quorum.

        Raises:
            InvalidRecordError: A field is invalid. Nothing was stored.
            RunSealedError: The record missed the seal. It is stored as a late record.
        """
        return (await self.submit_batch(run_id, RequestBatch(encode_json(record), 1)))[0]

    async def submit_batch(self, run_id: str, batch: RequestBatch) -> list[str]:
        """Send records that are already encoded in one request. Return their record IDs."""
        path = build_run_path(run_id, "/records")
        request = ApiRequest("POST", path, batch.body, batch.content_type, run_id)
        record_ids = (await self._fetch_document(request, Acknowledgement)).record_ids
        _check_record_count(batch, record_ids)
        return record_ids

    async def submit_many(
        self,
        run_id: str,
        records: Iterable[RecordLike],
        *,
        concurrency: int = DEFAULT_CONCURRENCY,
        on_progress: Callable[[int], object] = lambda acknowledged_count: None,
    ) -> list[str]:
        """Send `records` in concurrent batches. Return their record IDs in order.

        A worker's records become visible together, so no seal takes a part of them. An iterator
        must yield them consecutively for that; a list may have any order. After an error, the
        workers of earlier batches are stored, and sending all of `records` again is safe.
        `on_progress` receives the length of the prefix of `records` that is acknowledged.

        Raises:
            InvalidRecordError: `details["index"]` is the index of an invalid record.
            RunSealedError: Every record is stored; `late_record_ids` missed the seal.
        """
        return await self.submit_batches(
            run_id, encode_batches(records), concurrency=concurrency, on_progress=on_progress
        )

    async def submit_batches(
        self,
        run_id: str,
        batches: Iterable[RequestBatch],
        *,
        concurrency: int = DEFAULT_CONCURRENCY,
        on_progress: Callable[[int], object] = lambda acknowledged_count: None,
    ) -> list[str]:
        """Like `submit_many`, for records that are already encoded."""
        require_type("on_progress", on_progress, Callable, "a function")
        submission, session = self.start_submission(run_id, concurrency), self._get_session()
        iterator, blocked_seconds = iter(batches), 0.0

        def run_caller_code(function: Callable[[], T]) -> T:
            nonlocal blocked_seconds
            started_at = time.monotonic()
            try:
                return function()
            finally:
                blocked_seconds = time.monotonic() - started_at
                session.postpone_deadlines(submission.list_tasks(), blocked_seconds)

        try:
            while batch := run_caller_code(lambda: next(iterator, None)):
                acknowledged_count = await submission.add(batch)
                if blocked_seconds > TARGET_LATENCY_SECONDS:  # as long as `batch` would stay unsent
                    acknowledged_count = await submission.drain()
                run_caller_code(functools.partial(on_progress, acknowledged_count))
            on_progress(await submission.drain())
        except Exception:
            await submission.drain()  # the batches before a failure of the caller's code
            raise
        finally:
            await submission.cancel()
        return submission.get_record_ids()

    def start_submission(self, run_id: str, concurrency: int) -> BatchWindow:
        """Return an empty window of batches for the run, for callers that drive it themselves."""
        run_path, request_indexes = build_run_path(run_id), itertools.count()

        def look_up_nodes() -> None:
            # A single batch would not repay the extra request.
            if next(request_indexes) and self._options.use_run_nodes:
                self._get_session().nodes.look_up_run(run_id)

        async def submit_batch(batch: RequestBatch) -> list[str]:
            look_up_nodes()
            return await self.submit_batch(run_id, batch)

        async def stage_part(batch: RequestBatch) -> StagedPart:
            look_up_nodes()
            request = ApiRequest(
                "POST", f"{run_path}/parts", batch.body, batch.content_type, run_id
            )
            part = await self._fetch_document(request, StagedPart)
            _check_record_count(batch, part.record_ids)
            return part

        async def commit_parts(part_ids: list[str], size: int) -> None:
            body = msgspec.json.encode(CommitRequest(part_ids))
            seconds = size / NOMINAL_COMMIT_BYTES_PER_SECOND
            request = ApiRequest(
                "POST", f"{run_path}/commit", body, run_id=run_id, processing_seconds=seconds
            )
            await self._get_session().send(request)

        return BatchWindow(run_id, RunRequests(submit_batch, stage_part, commit_parts), concurrency)

    async def get_result(
        self, run_id: str, *, include_record_ids: bool = False, **options: Unpack[PoolingArguments]
    ) -> Result:
        """Return the sealed result, or a provisional one with every record acknowledged so far.

        With `options` other than the run's own, the same records are pooled again.
        """
        path = build_run_path(run_id, "/result")
        path += build_options_query(options, include="record_ids" if include_record_ids else None)
        return await self._fetch_document(
            ApiRequest("GET", path, run_id=run_id, is_long=True), Result
        )

    async def seal(self, run_id: str, *, allow_incomplete: bool = False) -> Result:
        """Seal a run and return its result, which never changes.

        Raises:
            RunIncompleteError: The run is empty or lacks expected workers. It stays open.
        """
        require_type("allow_incomplete", allow_incomplete, int | None, "a boolean")
        body = msgspec.json.encode({"allow_incomplete": allow_incomplete})
        request = ApiRequest(
            "POST", build_run_path(run_id, "/seal"), body, run_id=run_id, is_long=True
        )
        return await self._fetch_change(request, Result)

    async def get_explanation(
        self, run_id: str, **options: Unpack[PoolingArguments]
    ) -> Explanation:
        """Return the causes of the interval's width."""
        path = build_run_path(run_id, "/explanation") + build_options_query(options)
        return await self._fetch_document(
            ApiRequest("GET", path, run_id=run_id, is_long=True), Explanation
        )

    async def get_survey(self, run_id: str) -> SurveySummary:
        """Return what a gate must know of the run's records beyond its result."""
        request = ApiRequest("GET", build_run_path(run_id, "/survey"), run_id=run_id, is_long=True)
        reply = await self._fetch_reply(request, _SurveyOutline)
        reply.decode_document(request.path, _SurveyOutline)
        return reply.decode_document(request.path, SurveySummary)

    async def count_late_records(self, run_id: str) -> int:
        """Return the number of distinct records that arrived after the seal."""
        path = build_run_path(run_id, "/late_records/count")
        request = ApiRequest("GET", path, run_id=run_id)
        return (await self._fetch_document(request, _RecordCount)).record_count

    async def compare(
        self, run_id_a: str, run_id_b: str, **options: Unpack[PoolingArguments]
    ) -> Comparison:
        """Return `forkline.compare` of two runs' records, computed in the cluster.

        An option that is not given has the value that the runs declare.

        Raises:
            InvalidRequestError: The runs declare different values of an option that is not given.
            RunIncompleteError: A run has no records.
        """
        build_run_path(run_id_b)
        path = build_run_path(run_id_a, f"/comparison/{run_id_b}") + build_options_query(options)
        return await self._fetch_document(
            ApiRequest("GET", path, run_id=run_id_a, is_long=True), Comparison
        )

    async def evaluate_gate(
        self, run_id: str, baseline_run_id: str | None = None, **options: Unpack[RunGateArguments]
    ) -> GateReport:
        """Gate on a run's score, or on that score minus a baseline's, in the cluster.

        Raises:
            ConflictError: The runs support no decision. The message names the option that would.
            InvalidRequestError: An option is invalid, or the metric is ambiguous.
        """
        gate, method_options = split_gate_arguments(options)
        path = build_run_path(run_id, "/gate")
        if baseline_run_id is not None:
            build_run_path(baseline_run_id)
            path += f"/{baseline_run_id}"
        fields = {name: str(value).lower() for name, value in msgspec.to_builtins(gate).items()}
        path += build_options_query(method_options, **fields)
        return await self._fetch_document(
            ApiRequest("GET", path, run_id=run_id, is_long=True), GateReport
        )

    async def evaluate_policy(
        self, policy: PolicyLike, run_id: str, baseline_run_id: str | None = None
    ) -> PolicyReport:
        """Call `evaluate_gate` for each check of `policy`, which is TOML text or a mapping."""
        reports = {}
        with FORK_LOCK:  # It imports the TOML parser.
            checks = parse_policy(policy)
        for check in checks:
            with name_check_in_errors(check.name):
                gate = self.evaluate_gate(run_id, baseline_run_id, **check.arguments)
                reports[check.name] = await gate
        return build_policy_report(reports)

    async def find_runs(
        self, run_ids: Sequence[str] = (), **filters: Unpack[RunSetArguments]
    ) -> list[RunInfo]:
        """Return the runs `run_ids`, or those of `filters` with the oldest first.

        Raises:
            NotFoundError: A run does not exist, or none matches.
        """
        with FORK_LOCK:
            from forkline.analysis.run_selection import check_matches, check_selection

        check_selection(run_ids, any(filters.values()))
        if run_ids:
            return [await self.get_run(run_id) for run_id in run_ids]
        runs = [run async for run in self.list_runs(**filters, order="newest")]
        check_matches(runs, filters.get("labels") or {}, filters.get("prefix"))
        return runs[::-1]

    async def rank_runs(
        self, run_ids: Sequence[str] = (), **options: Unpack[RunAnalysisArguments]
    ) -> RankReport:
        """Return `forkline.rank_runs` of `run_ids` or of a filter, computed in the cluster."""
        request = _build_analysis_request("/v1/rank", run_ids, options)
        return await self._fetch_document(request, RankReport)

    async def find_regressions(
        self,
        run_ids: Sequence[str] = (),
        *,
        order_by: str | None = None,
        **options: Unpack[RunAnalysisArguments],
    ) -> Trend:
        """Return `forkline.find_regressions`, computed in the cluster.

        The numbers in the label `order_by` order the runs. Without it, they are in the order of
        `run_ids`, or of their creation.
        """
        request = _build_analysis_request("/v1/trend", run_ids, options, order_by=order_by)
        return await self._fetch_document(request, Trend)

    async def summarize_tests(
        self,
        run_ids: Sequence[str] = (),
        *,
        metric: str | None = None,
        pass_score: float | None = None,
        where: Mapping[str, str] | None = None,
        **filters: Unpack[RunSetArguments],
    ) -> TestReport:
        """Download the runs, and return `forkline.summarize_tests` of them."""
        await run_in_thread(_import_analysis_modules)
        from forkline.analysis.outcome_counts import OutcomeCounter
        from forkline.analysis.run_selection import remove_amended_runs

        build_pooling_options(metric=metric, where=where)
        require_type("pass_score", pass_score, numbers.Real | None, "a number")
        counter = OutcomeCounter(metric, pass_score, where)
        runs = await self.find_runs(run_ids, **filters)
        if not run_ids:
            runs = [item.info for item in remove_amended_runs(runs, {x.run_id: x for x in runs})]
        for run in runs:
            async with self._spool_exports([run]) as spool:
                [(_, read_lines)] = spool.exports
                await run_in_thread(counter.add_run, run.run_id, read_lines(), run.metric)
        return counter.build_report()

    async def export_scores(
        self, run_ids: Sequence[str] | str = (), **filters: Unpack[RunSetArguments]
    ) -> "Table":
        """Return an Arrow table with a row for each score of `run_ids`, or of a filter's runs.

        It has the columns of `forkline runs export` for several runs. Missing data is a warning.
        """
        await run_in_thread(_import_analysis_modules)
        from forkline.analysis.table_export import join_run_tables
        from forkline.analysis.table_files import build_arrow_table

        runs = await self.find_runs([run_ids] if isinstance(run_ids, str) else run_ids, **filters)
        async with self._spool_exports(runs) as spool:
            table = await run_in_thread(join_run_tables, spool.exports, warnings.warn)
            return await run_in_thread(build_arrow_table, table)

    @contextlib.asynccontextmanager
    async def _spool_exports(self, runs: Sequence[RunInfo]) -> AsyncIterator["ExportSpool"]:
        from forkline.analysis.table_export import ExportSpool

        try:
            with tempfile.TemporaryFile() as file:
                spool = ExportSpool(file)
                for run in runs:
                    with spool.add_run(run) as write:
                        async for chunk in self.export_ndjson(run.run_id):
                            write(chunk)
                yield spool
        except OSError as error:
            raise build_spool_error(error) from error
        except msgspec.DecodeError as error:
            raise _build_line_error(error) from None

    async def export_ndjson(
        self, run_id: str, *, late: bool = False, raw: bool = False, for_gate: bool = False
    ) -> AsyncGenerator[bytes, None]:
        """Yield a run's records, or its late records, as NDJSON in chunks of whole lines.

        If the run is open or incomplete, each record says so in its metadata, so that a gate
        refuses the export. With `raw`, the records are as stored. With `for_gate`, the export may
        use the slots that a node reserves for gates.

        Raises:
            UnavailableError: The stream broke, and could not be continued. What was yielded before
                is not the whole export.
        """
        path = build_run_path(run_id, "/late_records" if late else "/records")
        flags = ["raw=true"] * bool(raw) + ["for_gate=true"] * bool(for_gate)
        path += f"?{'&'.join(flags)}" if flags else ""
        request = ApiRequest("GET", path, run_id=run_id, is_long=True, stream_type=NDJSON_TYPE)
        async with contextlib.aclosing(iterate_export(self._get_session(), request)) as chunks:
            async for chunk in chunks:
                yield chunk

    async def export_records(
        self, run_id: str, *, late: bool = False, raw: bool = False
    ) -> AsyncGenerator[Record, None]:
        """Yield the records of `export_ndjson`, which has the same arguments and errors."""
        async with contextlib.aclosing(self.export_ndjson(run_id, late=late, raw=raw)) as chunks:
            async for chunk in chunks:
                for record in decode_records(chunk):
                    yield record

    async def get_cluster_status(self) -> ClusterStatus:
        """Return the state of every node."""
        return await self._fetch_document(ApiRequest("GET", "/v1/cluster"), ClusterStatus)

    async def initialize_cluster(self) -> None:
        """Let new nodes form a cluster. Never call it after etcd has lost its data."""
        await self._get_session().send(ApiRequest("POST", "/v1/cluster/init"))

    async def list_segments(self, cluster_id: str) -> list[str]:
        """Return the segments of a cluster's metadata in this cluster's bucket, newest first."""
        request = ApiRequest(
            "GET", f"/v1/cluster/restore?cluster_id={quote(cluster_id)}", is_long=True
        )
        return (await self._fetch_document(request, _SegmentList)).segments

    async def restore_segment(self, restoration: SegmentRestoration) -> RestoredSegment:
        """Create those runs of a segment that the cluster lacks."""
        body = msgspec.json.encode(restoration)
        request = ApiRequest(
            "POST", "/v1/cluster/restore", body, is_long=True, processing_seconds=10
        )
        return await self._fetch_document(request, RestoredSegment)

    async def get_run_versions(self, run_id: str) -> VersionedRun:
        """Return a run with the versions of its pin, labels and losses, which a backup compares."""
        request = ApiRequest("GET", build_run_path(run_id, "/versions"), run_id=run_id)
        return await self._fetch_document(request, VersionedRun)

    async def list_changes(self, cursor: str = "") -> RunChanges:
        """Return the runs that may have changed since the reply with `cursor`."""
        request = ApiRequest("GET", f"/v1/cluster/changes?cursor={quote(cursor)}", is_long=True)
        return await self._fetch_document(request, RunChanges)

    async def download_archive(
        self, run_id: str, *, roster: bool = False
    ) -> AsyncGenerator[bytes, None]:
        """Yield the archive file of a sealed run's records or roster. Its checksums show a cut.

        Raises:
            ConflictError: The run has no such archive yet, or several.
        """
        path = build_run_path(run_id, "/archive") + "?content=roster" * bool(roster)
        session = self._get_session()
        reply = await session.send(
            ApiRequest("GET", path, run_id=run_id, is_long=True, stream_type=ARCHIVE_TYPE)
        )
        async with contextlib.aclosing(session.iterate_chunks(reply)) as chunks:
            async for chunk in chunks:
                yield chunk

    async def upload_archive(self, run_id: str, upload_id: str, offset: int, data: bytes) -> None:
        """Store a part of an archive for `restore_archived_run`."""
        path = build_run_path(run_id, "/restore/archives")
        path += build_query(upload_id=upload_id, offset=offset)
        await self._get_session().send(ApiRequest("PUT", path, data, ARCHIVE_TYPE, run_id))

    async def restore_archived_run(self, run_id: str, restoration: ArchivedRunRestoration) -> None:
        """Create a sealed run of a backup from its uploaded archives."""
        path, body = build_run_path(run_id, "/restore/archives"), msgspec.json.encode(restoration)
        await self._get_session().send(ApiRequest("POST", path, body, run_id=run_id, is_long=True))

    async def promote_cluster(self) -> None:
        """Declare that a cluster restored from a backup has replaced its original."""
        await self._get_session().send(ApiRequest("POST", "/v1/cluster/promote"))

    async def drain_node(self, name: str) -> None:
        """Assign the node no new runs, and move its sealed runs to other nodes."""
        await self._send_change(ApiRequest("PUT", _build_node_path(name) + "/drain"))

    async def undrain_node(self, name: str) -> None:
        """Assign runs to the node again."""
        await self._send_change(ApiRequest("DELETE", _build_node_path(name) + "/drain"))

    async def remove_node(self, name: str) -> None:
        """Remove a stopped node from the cluster."""
        await self._send_change(ApiRequest("DELETE", _build_node_path(name)))

    async def start_scrub(self) -> None:
        """Make every node verify its stored data and repair it from peers, in the background."""
        await self._get_session().send(ApiRequest("POST", "/v1/cluster/scrub"))

    async def accept_losses(
        self, run_ids: Sequence[str] = (), *, all_runs: bool = False
    ) -> list[str]:
        """Continue runs that have lost a majority of their disks, and return their IDs.

        Their results then name the nodes in `lost_disks`. Raises `ConflictError` for another run.
        """
        acceptance = convert_document({"run_ids": run_ids, "all_runs": all_runs}, LossAcceptance)
        body = msgspec.json.encode(acceptance)
        request = ApiRequest("POST", "/v1/cluster/accept_loss", body, is_long=True)
        return (await self._fetch_change(request, AcceptedLosses)).run_ids

    async def _fetch_run(self, request: ApiRequest) -> RunInfo:
        run = await self._fetch_document(request, RunInfo)
        if self._options.use_run_nodes:
            self._get_session().nodes.add_run(run)
        return run

    async def _fetch_document(self, request: ApiRequest, document_type: type[T]) -> T:
        reply = await self._fetch_reply(request, document_type)
        return reply.decode_document(request.path, document_type)

    async def _fetch_reply(self, request: ApiRequest, document_type: type) -> ApiReply:
        request = dataclasses.replace(request, has_document=True, document_type=document_type)
        return await self._get_session().send(request)

    async def _fetch_change(self, request: ApiRequest, document_type: type[T]) -> T:
        request = dataclasses.replace(request, has_document=True, document_type=document_type)
        reply = await self._send_change(request)
        return reply.decode_document(request.path, document_type)

    async def _send_change(self, request: ApiRequest) -> ApiReply:
        return await self._get_session().send_change(request)

    def _get_session(self) -> ClientSession:
        loop = asyncio.get_running_loop()
        if self._session is None or self._loop is not loop:
            cluster_id = self._session.pool.cluster_id if self._session else ""
            self._session, self._loop = ClientSession(self.urls, self._options), loop
            self._session.pool.cluster_id = cluster_id or self._options.cluster_id or ""
        return self._session


def decode_records(ndjson: bytes) -> list[Record]:
    """Return the records of whole NDJSON lines."""
    try:
        documents = msgspec.json.Decoder().decode_lines(ndjson)
    except msgspec.DecodeError as error:
        raise _build_line_error(error) from None
    return [Record.from_dict(fields) for fields in documents]


def _build_line_error(error: msgspec.DecodeError) -> ForklineError:
    return ForklineError(f"a line of the export is not a Forkline record: {error}")


def _import_analysis_modules() -> None:
    """Import all that `summarize_tests` and `export_scores` need, which takes about a second."""
    try:
        with FORK_LOCK:
            for name in "outcome_counts", "run_selection", "table_export", "table_files":
                importlib.import_module(f"forkline.analysis.{name}")
            importlib.import_module("arro3.core")
    except ModuleNotFoundError as error:
        raise ConfigurationError(
            "summarize_tests and export_scores need the package forkline, not forkline-client: "
            f"{error}"
        ) from None


def _build_analysis_request(
    path: str, run_ids: Sequence[str], arguments: Mapping[str, Any], **parameters: str | None
) -> ApiRequest:
    with FORK_LOCK:
        from forkline.analysis.run_selection import check_selection

    others = dict(arguments)
    filters = build_run_filter(labels=others.pop("labels", None), prefix=others.pop("prefix", None))
    check_selection(run_ids, bool(filters.labels or filters.prefix))
    for run_id in run_ids:
        build_run_path(run_id)
    options, method_options = split_analysis_arguments(others)
    fields = {name: str(value).lower() for name, value in msgspec.to_builtins(options).items()}
    has_body = len(quote(runs := ",".join(run_ids))) > _MAX_QUERY_RUNS_LENGTH
    fields |= {"runs": "" if has_body else runs, "prefix": filters.prefix}
    fields["label"] = msgspec.json.encode(filters.labels).decode()
    path += build_options_query(method_options, **fields, **parameters)
    if has_body:
        return ApiRequest("POST", path, msgspec.json.encode({"runs": [*run_ids]}), is_long=True)
    return ApiRequest("GET", path, is_long=True)


def _check_record_count(batch: RequestBatch, record_ids: list[str]) -> None:
    if batch.record_count not in (None, len(record_ids)):
        raise ForklineError(
            f"{len(record_ids)} records were acknowledged, expected {batch.record_count}"
        )


def _build_node_path(name: str) -> str:
    # Even when percent-encoded, a dot segment would be resolved to another path.
    if not isinstance(name, str) or name in ("", ".", "..") or not name.isprintable():
        raise InvalidRequestError(f"invalid node name {name!r}")
    return f"/v1/cluster/nodes/{quote(name, safe='')}"
