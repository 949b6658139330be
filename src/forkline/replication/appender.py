"""The ingress side of an append: batching, fair sharing, and acknowledgement at a majority."""

import asyncio
import math
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

import msgspec

from forkline.errors import ForklineError, UnavailableError
from forkline.metadata.model import Stream
from forkline.replication.append_pacer import AppendPacer
from forkline.replication.quorum import Quorums
from forkline.replication.replica_messages import Append, AppendItem, AppendReply, Refusal
from forkline.rpc.node_context import NodeContext
from forkline.storage.batch_sets import ORIGIN_SIZE, build_staging_origin, build_transaction_origin
from forkline.storage.segment import Batch, compute_checksum
from forkline.utils.concurrency import BackgroundTasks

# These three count records before coding.
MAX_REQUEST_BYTES = 4 * 2**20
MAX_BATCH_BYTES = 2 * 2**20
# A larger submission is split. Packing one part delays other requests by a few milliseconds.
PART_BYTES = 2 * 2**20
# This much is sent without waiting: clients whose connections are all in use would add nothing.
FULL_BYTES = 2**20
MAX_REQUESTS_IN_FLIGHT = 4
# A writer with a window of coded bytes in flight waits, which bounds what it puts ahead of others.
# A batch has at most about that size, too. Both are smaller after another writer's append.
WRITER_WINDOW_BYTES = 3 * 2**19
SHARED_WINDOW_FRACTION = 1 / 6
SHARING_SECONDS = 1.0
# A request that is due this soon leaves now, which saves a wakeup.
MIN_DELAY_SECONDS = 0.0015


class _Part(NamedTuple):
    """A staged batch, or one batch of a transaction. See `forkline.storage.batch_sets`."""

    buffers: list[bytes]
    origin: bytes
    sequence: int


class StagedRange(NamedTuple):
    """The staged batches that hold the records of one request."""

    stream_id: str
    origin: bytes
    sequences: range


class RecordLoader(Protocol):
    """Reads records that are not in memory, by references that start with their record IDs."""

    def get_size(self, reference: bytes) -> int:
        """Return the size of the stored record."""

    async def load_records(
        self, references: list[bytes], on_progress: Callable[[], None]
    ) -> list[bytes]:
        """Return the stored records. It calls `on_progress` after each read."""


class Submission(msgspec.Struct):
    """Stored records of one run that get one answer.

    The garbage collector must track it: the traceback of its future's error refers back to it.
    """

    run_id: str
    buffers: list[bytes]  # each holds one or more records
    record_count: int
    size: int  # of the buffers that are sent at once
    deadline: float  # event loop time
    future: asyncio.Future[None]
    # The outcome to report once the records are durable. Set for late records.
    durable_error: ForklineError | None = None
    may_be_stored: bool = False  # It or a part of it was sent, so a quota can no longer refuse it.
    parts: tuple[_Part, ...] = ()  # those that no majority has stored yet
    is_staged: bool = False  # No read selects the records.
    staged_range: StagedRange | None = None  # of the last append, if `is_staged`
    loader: RecordLoader | None = None  # If set, `buffers` are its references.
    loaded_records: list[bytes] | None = None  # from `loader`, for the next batch


@dataclass(eq=False, slots=True)
class StreamWriter:
    """Queues and numbers the batches that this process sends to one stream."""

    stream: Stream
    origin: bytes
    queue: "_GroupQueue"
    quota_bytes: float
    is_full: bool = False  # a replica holds more than `quota_bytes` of the stream
    failing_since: float = math.inf  # event loop time of the first error after the last reply
    next_sequence: int = 0
    next_part_sequences: dict[bytes, int] = field(default_factory=dict)  # by origin
    submissions: deque[Submission] = field(default_factory=deque)  # not yet sent
    queued_bytes: int = 0
    in_flight_bytes: int = 0
    coding_ratio: float = 0.0  # coded bytes for each byte of its last batch

    def has_room(self) -> bool:
        return self.in_flight_bytes < self.queue.window_bytes

    def is_batch_full(self, size: int) -> bool:
        return size >= MAX_BATCH_BYTES or size * self.coding_ratio >= self.queue.window_bytes


@dataclass(slots=True)
class _GroupQueue:
    """The writers of all streams that have the same replicas. They share requests."""

    # Those with submissions and room in their window, in the order of their turns.
    ready_writers: dict[StreamWriter, None] = field(default_factory=dict)
    pacer: AppendPacer = field(default_factory=AppendPacer)
    in_flight_count: int = 0
    arrived_bytes: int = 0  # of ready writers, since the last request
    is_full: bool = False  # waiting would not make the next request cheaper
    wakeup: asyncio.Handle | None = None
    last_origin: bytes = b""  # of the last append
    shared_until: float = -math.inf
    window_bytes: float = 0.0  # of each writer


class _SentBatch(NamedTuple):
    writer: StreamWriter
    submissions: list[Submission]
    item: AppendItem


class Appender:
    """Calls one of `on_done`, `on_closed` and `on_unavailable` exactly once for each submission.

    `on_closed` reports a stream that is fenced or full. A fenced submission may still be in the
    stream: another replica may have stored it. A full stream takes those with `may_be_stored`.

    Writers take turns in a request, and each has a window, so a busy run delays only itself.
    """

    def __init__(
        self,
        context: NodeContext,
        quorums: Quorums,
        pack_batch: Callable[[list[bytes]], bytes],
        *,
        on_done: Callable[[list[Submission], BaseException | None], None],
        on_closed: Callable[[StreamWriter, list[Submission]], None],
        on_unavailable: Callable[[StreamWriter, list[Submission], UnavailableError], None],
        on_outdated: Callable[[Stream], None] = lambda _: None,
        on_progress: Callable[[Submission], None] = lambda _: None,
        origin_suffix: bytes = b"",
    ) -> None:
        self._context = context
        self._quorums = quorums
        self._pack_batch = pack_batch
        self._on_done = on_done
        self._on_closed = on_closed
        self._on_unavailable = on_unavailable  # no majority of the stream has answered
        self._on_outdated = on_outdated  # a replica knows a later placement of the stream's run
        self._on_progress = on_progress  # a part is stored, and the next one follows
        self._origin_suffix = origin_suffix
        self._loop = asyncio.get_running_loop()
        self._queues: dict[tuple[str, ...], _GroupQueue] = {}
        self._last_pacer = AppendPacer()  # of the last submission
        self._tasks = BackgroundTasks()

    def create_writer(self, stream: Stream, quota_bytes: float = math.inf) -> StreamWriter:
        self._quorums.epochs.observe(stream.epochs)
        queue = self._queues.setdefault(stream.replicas, _GroupQueue())
        origin = self._context.rng.randbytes(ORIGIN_SIZE - len(self._origin_suffix))
        return StreamWriter(stream, origin + self._origin_suffix, queue, quota_bytes)

    def get_send_delay(self, arrival_time: float, size: int) -> float:
        """Return the seconds until `size` bytes that arrived since `arrival_time` would be sent.

        The caller can collect further records for that long, and append them together.
        """
        now, unix_time = self._loop.time(), self._context.get_unix_time()
        tick_time = self._last_pacer.find_tick_time(arrival_time, now, unix_time)
        return 0.0 if tick_time is None or size >= FULL_BYTES else tick_time - now

    def append(
        self, writer: StreamWriter, submission: Submission, arrival_times: Sequence[float] = ()
    ) -> None:
        """Queue `submission` for the stream of `writer`.

        If the caller has collected its records, `arrival_times` are those of the first and the
        last.
        """
        if submission.size >= PART_BYTES or submission.is_staged:
            _plan_parts(writer, submission)
        self._prepare_next_batch(writer, submission, arrival_times)

    def _prepare_next_batch(
        self, writer: StreamWriter, submission: Submission, arrival_times: Sequence[float]
    ) -> None:
        if submission.loader is None:
            self._enqueue_submission(writer, submission, arrival_times)
        else:
            self._tasks.start(self._load_next_batch(writer, submission, submission.loader))

    async def _load_next_batch(
        self, writer: StreamWriter, submission: Submission, loader: RecordLoader
    ) -> None:
        references = submission.parts[0].buffers if submission.parts else submission.buffers

        def report_progress() -> None:
            if submission.future.done():
                raise UnavailableError("the request ended before its records were loaded")
            self._on_progress(submission)

        try:
            submission.loaded_records = await loader.load_records(references, report_progress)
            report_progress()
        except Exception as error:
            self._on_done([submission], error)
        else:
            self._enqueue_submission(writer, submission, ())

    def _enqueue_submission(
        self, writer: StreamWriter, submission: Submission, arrival_times: Sequence[float]
    ) -> None:
        queue, self._last_pacer = writer.queue, writer.queue.pacer
        now = self._loop.time()
        if queue.last_origin not in (b"", writer.origin):
            queue.shared_until = now + SHARING_SECONDS
        window_fraction = SHARED_WINDOW_FRACTION if now < queue.shared_until else 1
        queue.last_origin, queue.window_bytes = writer.origin, window_fraction * WRITER_WINDOW_BYTES
        has_unanswered = queue.in_flight_count > 0 or len(queue.ready_writers) > 0
        for index, arrival_time in enumerate(dict.fromkeys(arrival_times) or [now]):
            queue.pacer.record_arrival(arrival_time, has_unanswered or index > 0)
        writer.submissions.append(submission)
        writer.queued_bytes += submission.size
        if writer.has_room():
            queue.ready_writers[writer] = None
            queue.arrived_bytes += submission.size
            if (is_full := queue.arrived_bytes >= FULL_BYTES) or queue.wakeup is None:
                self._schedule_send(queue, is_full=is_full)

    def send_now(self) -> None:
        """Send the waiting submissions before their tick, because few others can join them."""
        for queue in self._queues.values():
            if queue.ready_writers:
                self._schedule_send(queue, is_full=True)

    def _schedule_send(self, queue: _GroupQueue, *, is_full: bool) -> None:
        if is_full and not queue.is_full:
            queue.is_full = True
            if queue.wakeup is not None:
                queue.wakeup.cancel()
                queue.wakeup = None
        has_room = queue.in_flight_count < MAX_REQUESTS_IN_FLIGHT
        if queue.wakeup is None and queue.ready_writers and has_room:
            queue.wakeup = self._loop.call_soon(self._send_when_due, queue)

    def _send_when_due(self, queue: _GroupQueue) -> None:
        now = self._loop.time()
        delay_seconds = queue.pacer.compute_delay(now, self._context.get_unix_time())
        if delay_seconds > MIN_DELAY_SECONDS and not queue.is_full:
            queue.wakeup = self._loop.call_later(delay_seconds, self._send_when_due, queue)
            return
        is_paced = queue.pacer.record_send(now)
        batches = self._take_batches(queue)
        queue.wakeup, queue.is_full, queue.arrived_bytes = None, False, 0
        if batches:
            queue.in_flight_count += 1
            self._tasks.start(self._send_request(queue, batches, is_paced))
        self._schedule_send(queue, is_full=bool(queue.ready_writers))

    def _take_batches(self, queue: _GroupQueue) -> list[_SentBatch]:
        """Take one batch from each ready writer in turn, until the request is full."""
        batches, request_size = [], 0
        for writer in list(queue.ready_writers):
            del queue.ready_writers[writer]
            if writer.is_full:
                self._return_unsent(writer)
            submissions, size = list[Submission](), 0
            while writer.submissions and not writer.is_batch_full(size):
                if submissions and (submissions[0].parts or writer.submissions[0].parts):
                    break  # a part has a batch of its own
                submissions.append(writer.submissions.popleft())
                size += submissions[-1].size
            writer.queued_bytes -= size
            if not submissions:
                continue
            try:
                batches.append(self._build_batch(writer, submissions))
            except Exception as error:
                self._on_done(submissions, error)
            if writer.submissions and writer.has_room():
                queue.ready_writers[writer] = None
            request_size += size
            if request_size >= MAX_REQUEST_BYTES:
                break
        return batches

    def _return_unsent(self, writer: StreamWriter) -> None:
        unsent = [item for item in writer.submissions if not item.may_be_stored]
        writer.submissions = deque(item for item in writer.submissions if item.may_be_stored)
        writer.queued_bytes -= sum(item.size for item in unsent)
        if unsent:
            self._on_closed(writer, unsent)

    def _build_batch(self, writer: StreamWriter, submissions: list[Submission]) -> _SentBatch:
        first = submissions[0]
        if parts := first.parts:
            buffers, origin, sequence = parts[0]
            buffers = first.loaded_records or buffers
            record_count = 0 if first.is_staged else len(buffers)
            # No body limit bounds a commit, so the quota can refuse it until its last batch.
            first.may_be_stored |= first.loader is None or len(parts) == 1
        else:
            buffers, origin, sequence, record_count = [], writer.origin, writer.next_sequence, 0
            for submission in submissions:
                buffers += submission.loaded_records or submission.buffers
                record_count += submission.record_count
                submission.may_be_stored = True
        data, stream = self._pack_batch(buffers), writer.stream
        writer.next_sequence += not parts
        writer.in_flight_bytes += len(data)
        writer.coding_ratio = len(data) / max(sum(map(len, buffers)), 1)
        checksum = compute_checksum(data)
        batch = Batch(stream.stream_id, origin, sequence, record_count, checksum, data)
        item = AppendItem(batch, stream.revision, stream.epochs, writer.quota_bytes)
        return _SentBatch(writer, submissions, item)

    async def _send_request(
        self, queue: _GroupQueue, batches: list[_SentBatch], is_paced: bool
    ) -> None:
        try:
            replies = await self._replicate_batches(batches, is_paced=is_paced)
        except Exception as error:
            for sent in batches:
                self._report_error(sent, error)
        else:
            remarks = [reply for reply in replies.values() if reply.has_remarks()]
            for sent in batches:
                if remarks and any(sent.item.batch.stream_id in r.refusals for r in remarks):
                    self._tasks.start(self._send_alone(sent, replies))
                else:
                    self._report_outcome(sent, remarks)
        queue.in_flight_count -= 1
        has_backlog = False
        for writer, _, item in batches:
            writer.in_flight_bytes -= len(item.batch.data)
            if writer.submissions and writer.has_room():
                queue.ready_writers[writer] = None
                has_backlog |= writer.queued_bytes >= FULL_BYTES
        self._schedule_send(queue, is_full=has_backlog)

    async def _send_alone(self, sent: _SentBatch, replies: dict[str, AppendReply]) -> None:
        """Complete the quorum of a stream that a replica refused, without delaying the others."""

        def get_refusal(reply: AppendReply) -> Refusal | None:
            return reply.refusals.get(sent.item.batch.stream_id)

        known_replies = {node: reply for node, reply in replies.items() if not get_refusal(reply)}
        try:
            replies = await self._replicate_batches([sent], known_replies, get_refusal)
        except Exception as error:
            self._report_error(sent, error)
        else:
            self._report_outcome(sent, list(replies.values()))

    async def _replicate_batches(
        self,
        batches: list[_SentBatch],
        known_replies: dict[str, AppendReply] | None = None,
        get_refusal: Callable[[AppendReply], Refusal | None] = lambda _: None,
        *,
        is_paced: bool = False,
    ) -> dict[str, AppendReply]:
        stream = batches[0].writer.stream
        # A rerouted submission is older than its neighbors, and must not shorten their time.
        deadline = max([s.deadline for sent in batches for s in sent.submissions])
        return await self._quorums.gather(
            stream,
            Append(stream.replicas, [sent.item for sent in batches], is_paced),
            AppendReply,
            deadline - self._loop.time(),
            known_replies=known_replies,
            get_refusal=get_refusal,
        )

    def _report_error(self, sent: _SentBatch, error: Exception) -> None:
        if isinstance(error, UnavailableError):
            sent.writer.failing_since = min(sent.writer.failing_since, self._loop.time())
            self._on_unavailable(sent.writer, sent.submissions, error)
        else:
            self._on_done(sent.submissions, error)

    def _report_outcome(self, sent: _SentBatch, replies: list[AppendReply]) -> None:
        writer, stream = sent.writer, sent.writer.stream
        writer.failing_since = math.inf
        if replies and any(stream.stream_id in reply.fenced_stream_ids for reply in replies):
            self._on_closed(writer, sent.submissions)
            return
        if len((submission := sent.submissions[0]).parts) <= 1:
            self._on_done(sent.submissions, None)
        elif submission.future.done():
            self._on_done([submission], UnavailableError("the request ended before its last part"))
        else:
            submission.parts = submission.parts[1:]
            self._on_progress(submission)
            self._prepare_next_batch(writer, submission, ())
        for reply in replies:
            writer.is_full |= stream.stream_id in reply.full_stream_ids
            if reply.placement_versions.get(stream.stream_id, 0) > stream.placement_version:
                self._on_outdated(stream)


def _plan_parts(writer: StreamWriter, submission: Submission) -> None:
    """Set the parts of `submission`. It has none if it is one batch, and is not staged."""
    submission.parts = ()
    if len(submission.buffers) != submission.record_count:
        return  # small requests that were collected in one buffer
    get_size = submission.loader.get_size if submission.loader else len
    groups: list[list[bytes]] = []
    size = PART_BYTES
    for record in submission.buffers:
        if size >= PART_BYTES:
            groups.append([])
            size = 0
        groups[-1].append(record)
        size += get_size(record)
    if submission.is_staged:
        origin = build_staging_origin(writer.origin)
    elif len(groups) > 1:
        # Transactions share origins, because the metadata store keeps every range of a sealed run.
        origin = build_transaction_origin(writer.origin, len(groups))
    else:
        return
    start = writer.next_part_sequences.get(origin, 0)
    end = writer.next_part_sequences[origin] = start + len(groups)
    submission.parts = tuple(_Part(group, origin, n) for n, group in enumerate(groups, start))
    if submission.is_staged:
        submission.staged_range = StagedRange(writer.stream.stream_id, origin, range(start, end))
