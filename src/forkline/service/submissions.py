"""Routing submitted records to their run's open stream, or to its late stream after the seal."""

import asyncio
import functools
import sys
from collections.abc import Callable, Sequence
from contextlib import suppress
from itertools import takewhile
from typing import NamedTuple

from forkline.errors import (
    ForklineError,
    InvalidRecordError,
    LimitExceededError,
    OverloadedError,
    RunSealedError,
    StorageFullError,
    UnavailableError,
)
from forkline.metadata.model import Node, Run, Stream, get_run_id
from forkline.records.encoding import split_records
from forkline.records.record_layout import RECORD_ID_SIZE
from forkline.records.score_policy import ScorePolicy
from forkline.replication.appender import (
    PART_BYTES,
    Appender,
    RecordLoader,
    StagedRange,
    StreamWriter,
    Submission,
)
from forkline.replication.quorum import DamagedMajorityError
from forkline.replication.quorum_reader import (
    select_before_fence,
    unite_parts,
)
from forkline.service.lifecycle import Lifecycle, require_live, require_restored
from forkline.service.roster import require_stored_roster
from forkline.settings import NodeSettings
from forkline.storage.batch_sets import RESTORED_SUFFIX
from forkline.utils.concurrency import (
    MAX_RETRY_DELAY_SECONDS,
    BackgroundTasks,
    limit_duration,
    retry_while_unavailable,
)

# Of the node's memory budget, for all ingress processes together.
PENDING_BUDGET_FRACTION = 1 / 16
# A run is refused while its unsent records exceed both. Its queue then adds only latency.
MAX_BACKLOG_BYTES = 8 * 2**20
MAX_BACKLOG_SECONDS = 0.5  # A shorter wait costs a client less than `Retry-After` does.
# Submissions that arrived together fail with their group's error, which names the cause. Only one
# that is older than its group by this fraction of the timeout expires alone.
EXPIRY_DELAY_FRACTION = 0.02
MAX_RETRY_LOOKUP_SECONDS = 0.5  # after which the submissions wait for the seal
# For this long after a stream's first error, its submissions wait to learn if the run has left it.
MAX_REFRESH_WAIT_SECONDS = 0.5


def compute_pending_budget(settings: NodeSettings) -> int:
    """Return the bytes of records that may wait for the replicas in one ingress process."""
    return int(settings.memory_budget_bytes * PENDING_BUDGET_FRACTION / settings.ingress_count)


class _RouterKey(NamedTuple):
    run_id: str
    awaits_seal: bool  # those that do have their own router, so that they delay no retry


class Submissions:
    """Answers each submission once, by its own deadline.

    Submissions share appends and metadata reads. Shared work lasts until the latest deadline of its
    members, so an old submission cannot fail a fresh one. With `is_restore`, the records are
    those of a backup: a run that is being restored accepts them, without a quota or a score policy.
    """

    def __init__(
        self,
        lifecycle: Lifecycle,
        pack_batch: Callable[[list[bytes]], bytes],
        *,
        is_restore: bool = False,
    ) -> None:
        settings = lifecycle.context.settings
        # Runs last seen open. They need no metadata store until a replica reports a fence.
        self.open_runs: dict[str, Run] = {}
        # Those of them whose groups have changed, with the URLs that take their records.
        self.moved_urls: dict[str, str] = {}
        self._unconfirmed_ids: set[str] = set()  # of those that no read may use
        self._lifecycle = lifecycle
        self._loop = asyncio.get_running_loop()
        self._timeout_seconds = settings.request_timeout_seconds
        self._max_cached_runs = 2 * settings.max_open_runs
        self._deadlines: dict[asyncio.Future[None], float] = {}  # of unanswered ones, ascending
        self._is_expiry_scheduled = False
        self._is_restore = is_restore
        self._quota_bytes = sys.maxsize if is_restore else settings.run_quota_bytes
        self._pending_bytes = 0
        self._pending_run_bytes: dict[str, int] = {}  # by run ID; never 0
        self._max_pending_bytes = compute_pending_budget(settings)
        self._appender = Appender(
            lifecycle.context,
            lifecycle.quorums,
            pack_batch,
            on_done=self._finish_submissions,
            on_closed=self._reroute_submissions,
            on_unavailable=self._handle_unavailable,
            on_outdated=self._refresh_later,
            on_progress=self._renew_deadline,
            origin_suffix=RESTORED_SUFFIX if is_restore else b"",
        )
        self.send_appends = self._appender.send_now
        self.get_append_delay = self._appender.get_send_delay
        self._writers: dict[str, StreamWriter] = {}  # of `open_runs`, by run ID
        self._policies: dict[str, ScorePolicy] = {}  # likewise
        self._late_writers: dict[str, StreamWriter] = {}  # by stream ID
        self._unrouted: dict[_RouterKey, list[Submission]] = {}
        self._routers: dict[_RouterKey, asyncio.Task[None]] = {}
        self._refreshes: dict[str, asyncio.Task[None]] = {}
        self._tasks = BackgroundTasks()
        self._node_name = settings.name
        lifecycle.context.directory.listeners.append(self._update_moved_urls)

    def submit(
        self,
        run_id: str,
        buffers: list[bytes],
        record_count: int | None = None,
        arrival_times: Sequence[float] = (),
    ) -> asyncio.Future[None]:
        """Store records. The future resolves once a majority of the run's replicas has them.

        `buffers` hold `record_count` stored records, or one each if that is None. The future fails
        with `RunSealedError` once those that missed the seal are stored as late records.
        `arrival_times` are those of `Appender.append`. A read has all of the records or none.
        """
        submission = self._create_submission(run_id, buffers, len)
        if record_count is not None:
            submission.record_count = record_count
        return self._start_submission(submission, arrival_times)

    async def stage_records(self, run_id: str, records: list[bytes]) -> StagedRange | None:
        """Store `records` on a majority, where no read selects them, and return their location.

        Those in the run's sealed set are left out. If no record remains, the location is None.
        """
        submission = self._create_submission(run_id, records, len)
        submission.is_staged = True
        await self._start_submission(submission, ())
        return submission.staged_range if submission.buffers else None

    def submit_references(
        self, run_id: str, references: list[bytes], loader: RecordLoader
    ) -> asyncio.Future[None]:
        """Like `submit`, for staged records, which `loader` reads one batch at a time."""
        submission = self._create_submission(run_id, references, loader.get_size)
        submission.loader = loader
        return self._start_submission(submission, ())

    def _create_submission(
        self, run_id: str, buffers: list[bytes], get_size: Callable[[bytes], int]
    ) -> Submission:
        size = sum(map(get_size, buffers))
        if size > PART_BYTES:  # The budget for request bodies bounds the parts that wait.
            size = max(PART_BYTES, *map(get_size, buffers))
        deadline = self._loop.time() + self._timeout_seconds
        return Submission(run_id, buffers, len(buffers), size, deadline, self._loop.create_future())

    def _start_submission(
        self, submission: Submission, arrival_times: Sequence[float]
    ) -> asyncio.Future[None]:
        run_id, future = submission.run_id, submission.future
        writer, run_bytes = self._writers.get(run_id), self._pending_run_bytes.get(run_id, 0)
        # A run may hold only as much as is still free, so some of the budget is left for others.
        if run_bytes > self._max_pending_bytes - self._pending_bytes or (
            writer is not None and _has_backlog(writer, submission.deadline)
        ):
            message = (
                f"{self._pending_bytes} bytes of records are waiting for the replicas, "
                f"{run_bytes} of them in run {run_id!r}"
            )
            future.set_exception(OverloadedError(message))
            return future
        self._pending_bytes += submission.size
        if submission.size:
            self._pending_run_bytes[run_id] = run_bytes + submission.size
        self._deadlines[future] = submission.deadline
        if not self._is_expiry_scheduled:
            self._expire_submissions()
        if writer is None or not submission.buffers:
            self._route_later(run_id, [submission])
        elif self._admit_submission(self._policies[run_id], submission):
            self._appender.append(writer, submission, arrival_times)
        return future

    def has_auto_seal(self, run_id: str) -> bool:
        """Return whether a run that has just been routed to is open and has `auto_seal`."""
        return run_id in self.open_runs and self.open_runs[run_id].config.auto_seal

    def get_confirmed_run(self, run_id: str) -> Run | None:
        """Return the cached value of an open run, if a read may use it."""
        return None if run_id in self._unconfirmed_ids else self.open_runs.get(run_id)

    async def find_run(self, run_id: str, *, needs_current: bool = False) -> Run:
        """Return the value by which submissions are checked and routed."""
        if needs_current or (run := self.open_runs.get(run_id)) is None:
            run, is_confirmed = await self._lifecycle.runs.read_or_recall_open_run(run_id)
            self.remember_run(run, is_confirmed=is_confirmed)
        return require_live(run)

    def remember_run(self, run: Run, *, is_confirmed: bool = True) -> None:
        """Update the cache of open runs with `run`."""
        if run.state != "open" or run.awaits_roster or (run.is_restoring and not self._is_restore):
            self.forget_run(run.run_id)
        elif (cached := self.open_runs.get(run.run_id)) is None:
            if len(self.open_runs) >= self._max_cached_runs:
                self.forget_run(next(iter(self.open_runs)))
            self.open_runs[run.run_id] = run
            self._writers[run.run_id] = self._appender.create_writer(
                run.choose_record_stream(self._node_name), self._quota_bytes
            )
            self._policies[run.run_id] = self._build_policy(run)
        elif run.placement_version > cached.placement_version or (
            is_confirmed and run.run_id in self._unconfirmed_ids
        ):
            self.open_runs[run.run_id] = run
            stream, writer = run.choose_record_stream(self._node_name), self._writers[run.run_id]
            if stream.stream_id == writer.stream.stream_id:
                writer.stream = stream
            else:
                self._writers[run.run_id] = self._appender.create_writer(stream, self._quota_bytes)
        if self.open_runs.get(run.run_id) is run:
            self._set_moved_urls(run)
            if is_confirmed:
                self._unconfirmed_ids.discard(run.run_id)
            else:
                self._unconfirmed_ids.add(run.run_id)

    def forget_run(self, run_id: str) -> None:
        self._unconfirmed_ids.discard(run_id)
        self.moved_urls.pop(run_id, None)
        self.open_runs.pop(run_id, None)
        self._writers.pop(run_id, None)
        self._policies.pop(run_id, None)

    def _set_moved_urls(self, run: Run) -> None:
        if run.placement_version:
            nodes = self._lifecycle.context.directory.nodes
            names = dict.fromkeys(name for s in run.routed_streams for name in s.replicas)
            self.moved_urls[run.run_id] = ",".join(nodes[n].url for n in names if n in nodes)

    def _update_moved_urls(self, node: Node, previous: Node | None) -> None:
        for run_id in self.moved_urls if previous is None or node.url != previous.url else ():
            self._set_moved_urls(self.open_runs[run_id])

    def _build_policy(self, run: Run) -> ScorePolicy:
        return ScorePolicy() if self._is_restore else build_score_policy(run)

    def _admit_submission(self, policy: ScorePolicy, submission: Submission) -> bool:
        """Return whether `submission` satisfies `policy`, and otherwise fail it."""
        try:
            if submission.loader is None:  # Otherwise its records were checked when staged.
                policy.check_records(submission.buffers)
        except InvalidRecordError as error:
            self._finish_submissions([submission], error)
            return False
        return True

    def _finish_submissions(
        self, submissions: list[Submission], error: BaseException | None
    ) -> None:
        for submission in submissions:
            self._pending_bytes -= submission.size
            if run_bytes := self._pending_run_bytes.pop(submission.run_id, 0) - submission.size:
                self._pending_run_bytes[submission.run_id] = run_bytes
            self._deadlines.pop(submission.future, None)
            if submission.future.done():
                continue
            if outcome := error or submission.durable_error:
                submission.future.set_exception(outcome)
            else:
                submission.future.set_result(None)

    def _renew_deadline(self, submission: Submission) -> None:
        submission.deadline = self._loop.time() + self._timeout_seconds
        del self._deadlines[submission.future]
        self._deadlines[submission.future] = submission.deadline

    def _expire_submissions(self) -> None:
        """Fail the submissions past their deadlines, and schedule this for the next one."""
        delay_seconds = EXPIRY_DELAY_FRACTION * self._timeout_seconds
        cutoff = self._loop.time() - delay_seconds
        for future in list(takewhile(lambda f: self._deadlines[f] <= cutoff, self._deadlines)):
            del self._deadlines[future]
            if not future.done():
                message = f"no quorum stored the records within {self._timeout_seconds:.3g} s"
                future.set_exception(UnavailableError(message))
        self._is_expiry_scheduled = bool(self._deadlines)
        if self._deadlines:
            wait_seconds = max(next(iter(self._deadlines.values())) - cutoff, delay_seconds)
            self._loop.call_later(wait_seconds, self._expire_submissions)

    def _reroute_submissions(self, writer: StreamWriter, submissions: list[Submission]) -> None:
        run_id = get_run_id(writer.stream.stream_id)
        if not writer.is_full:  # a new writer would not know that
            self.forget_run(run_id)
            self._late_writers.pop(writer.stream.stream_id, None)
        self._route_later(run_id, submissions)

    def _handle_unavailable(
        self, writer: StreamWriter, submissions: list[Submission], error: UnavailableError
    ) -> None:
        self._refresh_later(writer.stream)
        self._tasks.start(self._reroute_if_moved(writer, submissions, error))

    async def _reroute_if_moved(
        self, writer: StreamWriter, submissions: list[Submission], error: UnavailableError
    ) -> None:
        """Fail `submissions` with `error`, unless their run has left the stream of `writer`."""
        run_id = get_run_id(writer.stream.stream_id)
        deadline = max(submission.deadline for submission in submissions)
        wait_until = min(deadline, writer.failing_since + MAX_REFRESH_WAIT_SECONDS)
        if (refresh := self._refreshes.get(run_id)) and self._loop.time() < wait_until:
            await asyncio.wait([refresh], timeout=wait_until - self._loop.time())
        has_moved = writer.stream.kind == "records" and self._writers.get(run_id) is not writer
        if has_moved and self._loop.time() < deadline:
            self._route_later(run_id, submissions)
        else:
            self._finish_submissions(submissions, error)

    def _refresh_later(self, stream: Stream) -> None:
        """Read the run's placement. Its submissions meanwhile go to the same stream."""
        run_id = get_run_id(stream.stream_id)
        writer = self._writers.get(run_id)
        if writer and writer.stream is stream and run_id not in self._refreshes:
            self._refreshes[run_id] = self._loop.create_task(self._refresh_run(run_id))

    async def _refresh_run(self, run_id: str) -> None:
        try:
            await self.find_run(run_id, needs_current=True)
        except ForklineError:
            self._loop.call_later(MAX_RETRY_DELAY_SECONDS, self._refreshes.pop, run_id)
        else:
            del self._refreshes[run_id]

    def _route_later(
        self, run_id: str, submissions: list[Submission], *, awaits_seal: bool = False
    ) -> None:
        key = _RouterKey(run_id, awaits_seal)
        self._unrouted.setdefault(key, []).extend(submissions)
        if key not in self._routers:
            self._routers[key] = self._loop.create_task(self._route_all(key))

    async def _route_all(self, key: _RouterKey) -> None:
        """Route in groups, so that a storm of submissions makes few metadata reads."""
        while submissions := self._unrouted.pop(key, None):
            timeout_seconds = max(s.deadline for s in submissions) - self._loop.time()
            try:
                await retry_while_unavailable(
                    functools.partial(self._route_submissions, key, submissions),
                    timeout_seconds,
                    timeout_seconds=timeout_seconds,
                    final_errors=(DamagedMajorityError,),
                )
            except Exception as error:
                self._finish_submissions(submissions, error)
        del self._routers[key]

    async def _route_submissions(self, key: _RouterKey, submissions: list[Submission]) -> None:
        """Remove the invalid `submissions`. Pass all others on, or raise and pass none."""
        # Only a submission that reaches the replicas would meet the fence of a stale value.
        writer = self._writers.get(key.run_id)
        needs_current = bool(writer and writer.is_full) or not all(s.buffers for s in submissions)
        run = await self.find_run(key.run_id, needs_current=needs_current)
        require_stored_roster(run if self._is_restore else require_restored(run))
        policy = self._build_policy(run)
        submissions[:] = [item for item in submissions if self._admit_submission(policy, item)]
        if run.state == "open":
            for submission in submissions:
                self._append_within_quota(self._writers[run.run_id], submission, "records")
        elif run.state == "sealing" and not key.awaits_seal:
            await self._answer_retries(run, submissions)
        else:
            await self._route_late(run, submissions)

    async def _answer_retries(self, run: Run, submissions: list[Submission]) -> None:
        """Acknowledge what is sure to be in the sealed set. The rest waits for the seal."""
        record_ids = _split_buffers(submissions)
        missing_ids = set(record_ids)
        quorums, reducers = self._lifecycle.quorums, self._lifecycle.reducers
        with suppress(UnavailableError, StorageFullError):
            async with limit_duration(MAX_RETRY_LOOKUP_SECONDS, "the lookup of retries"):
                parts = [
                    await select_before_fence(quorums, run, stream, MAX_RETRY_LOOKUP_SECONDS)
                    for stream in run.record_streams
                ]
                if (selection := unite_parts(run, parts)).has_records:
                    missing_ids = set(await reducers.find_missing(selection, record_ids))
        for submission in submissions:
            if missing_ids.isdisjoint(map(_get_id, submission.buffers)):
                self._finish_submissions([submission], None)
            else:
                self._route_later(run.run_id, [submission], awaits_seal=True)

    def _append_within_quota(self, writer: StreamWriter, submission: Submission, kind: str) -> None:
        if not submission.buffers:
            self._finish_submissions([submission], None)
        elif writer.is_full and not submission.may_be_stored:
            message = (
                f"the {kind} of run {submission.run_id!r} exceed their quota of "
                f"{writer.quota_bytes:.0f} bytes on a node, which --run-quota-gib sets"
            )
            self._finish_submissions([submission], LimitExceededError(message))
        else:
            self._appender.append(writer, submission)

    async def _route_late(self, run: Run, submissions: list[Submission]) -> None:
        missing_ids = _split_buffers(submissions)
        if missing_ids:
            if run.state == "sealing":
                run = await self._lifecycle.close_records(run.run_id)
            sealed = self._lifecycle.select_sealed(run)
            missing_ids = await self._lifecycle.reducers.find_missing(sealed, missing_ids)
        late_ids = set(missing_ids)
        # A commit must report each late record, so those of earlier late streams are staged too.
        staged_ids = (_get_id(r) for s in submissions if s.is_staged for r in s.buffers)
        index, has_staged_records = 0, not late_ids.isdisjoint(staged_ids)
        while missing_ids or has_staged_records:
            if index == len(run.late_streams):
                run = await self._lifecycle.open_late_stream(run)
            if (stream := run.late_streams[index]).state == "open":
                break
            if stream.state == "fenced":
                run = await self._lifecycle.close_stream(run.run_id, stream.stream_id)
            selection = self._lifecycle.select_final(run, run.late_streams[index])
            missing_ids = await self._lifecycle.reducers.find_missing(selection, missing_ids)
            index += 1
        unstored_ids = set(missing_ids)
        for submission in submissions:
            if not submission.is_staged:
                _report_late_records(run, submission, late_ids)
            kept_ids = late_ids if submission.is_staged else unstored_ids
            submission.buffers = [r for r in submission.buffers if _get_id(r) in kept_ids]
            submission.record_count = len(submission.buffers)
            if submission.buffers:
                self._append_within_quota(self._get_late_writer(run), submission, "late records")
            else:
                self._finish_submissions([submission], None)

    def _get_late_writer(self, run: Run) -> StreamWriter:
        """Return the writer of the last late stream."""
        stream = run.late_streams[-1]
        if stream.stream_id not in self._late_writers:
            if len(self._late_writers) >= self._max_cached_runs:
                del self._late_writers[next(iter(self._late_writers))]
            self._late_writers[stream.stream_id] = self._appender.create_writer(
                stream, self._quota_bytes
            )
        return self._late_writers[stream.stream_id]


def build_score_policy(run: Run) -> ScorePolicy:
    """Return what `run` demands of each record, late ones included."""
    return ScorePolicy(run.config.score_range, run.config.require_scores, run.config.metric)


def _has_backlog(writer: StreamWriter, deadline: float) -> bool:
    """Return whether the queue is too long and too old for a new submission with `deadline`."""
    return (
        writer.queued_bytes > MAX_BACKLOG_BYTES
        and deadline - writer.submissions[0].deadline > MAX_BACKLOG_SECONDS
    )


def _split_buffers(submissions: list[Submission]) -> list[bytes]:
    """Give each record a buffer of its own, and return the record IDs."""
    for submission in submissions:
        if len(submission.buffers) < submission.record_count:
            submission.buffers = list(split_records(b"".join(submission.buffers)))
    return [_get_id(record) for submission in submissions for record in submission.buffers]


def _get_id(record: bytes) -> bytes:
    return record[:RECORD_ID_SIZE]


def _report_late_records(run: Run, submission: Submission, late_ids: set[bytes]) -> None:
    """Set the outcome on the first pass only: later passes see only the unstored records."""
    record_ids = dict.fromkeys(_get_id(record) for record in submission.buffers)
    late_record_ids = [record_id.hex() for record_id in record_ids if record_id in late_ids]
    if late_record_ids and submission.durable_error is None:
        submission.durable_error = RunSealedError(
            f"run {run.run_id!r} is sealed; {len(late_record_ids)} of the records are stored as "
            "late records, outside the result",
            late_record_ids=late_record_ids,
        )
