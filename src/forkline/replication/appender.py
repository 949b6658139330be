"""The ingress side of an append: batching, group commit and acknowledgement at a majority."""

import asyncio
import random
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

import msgspec

from forkline.concurrency import BackgroundTasks
from forkline.errors import ForklineError
from forkline.metadata.model import Stream
from forkline.replication.messages import Append, AppendReply, Refusal
from forkline.replication.quorum import Quorums
from forkline.storage.segment import Batch, compute_checksum

ORIGIN_SIZE = 16
MAX_REQUEST_BYTES = 4 * 2**20
FULL_BYTES = 2**20  # this much is sent without waiting
MAX_REQUESTS_IN_FLIGHT = 4
# A request to the replicas costs as much CPU as several records, so submissions wait for others.
# The wait ends when they stop arriving: clients that wait for their replies add none.
QUIET_SECONDS = 0.003
MAX_LINGER_SECONDS = 0.014
TIMER_RESOLUTION_SECONDS = 0.0005


class Submission(msgspec.Struct):
    """The stored records of one client request.

    The garbage collector must track it: the traceback of its future's error refers back to it.
    """

    records: list[bytes]
    size: int
    deadline: float  # event loop time
    future: asyncio.Future[None]
    # The outcome to report once the records are durable. Set for late records.
    durable_error: ForklineError | None = None


@dataclass(eq=False)
class StreamWriter:
    """Numbers the batches that this process sends to one stream."""

    stream: Stream
    origin: bytes
    queue: "_GroupQueue"
    next_sequence: int = 0


@dataclass
class _GroupQueue:
    """Submissions for all streams that have the same replicas. They share requests."""

    submissions: list[tuple[StreamWriter, Submission]] = field(default_factory=list)
    size: int = 0
    in_flight_count: int = 0
    is_scheduled: bool = False
    arrived_at: float = 0.0  # of the last submission
    sent_at: float = 0.0
    has_concurrent_clients: bool = False  # a lone client never waits


class Appender:
    """Calls either `on_done` or `on_fenced` exactly once for each submission.

    A fenced submission may still be in the stream: another replica may have stored it.
    """

    def __init__(
        self,
        quorums: Quorums,
        rng: random.Random,
        pack_batch: Callable[[list[bytes]], bytes],
        *,
        on_done: Callable[[list[Submission], BaseException | None], None],
        on_fenced: Callable[[Stream, list[Submission]], None],
        on_outdated: Callable[[Stream], None] = lambda _: None,
    ) -> None:
        self._quorums = quorums
        self._rng = rng
        self._pack_batch = pack_batch
        self._on_done = on_done
        self._on_fenced = on_fenced
        self._on_outdated = on_outdated  # a replica knows a later placement of the stream's run
        self._loop = asyncio.get_running_loop()
        self._queues: dict[tuple[str, ...], _GroupQueue] = {}
        self._tasks = BackgroundTasks()

    def create_writer(self, stream: Stream) -> StreamWriter:
        queue = self._queues.setdefault(stream.replicas, _GroupQueue())
        return StreamWriter(stream, self._rng.randbytes(ORIGIN_SIZE), queue)

    def append(self, writer: StreamWriter, submission: Submission) -> None:
        queue = writer.queue
        queue.submissions.append((writer, submission))
        queue.size += submission.size
        queue.arrived_at = self._loop.time()
        if not queue.is_scheduled:
            self._schedule(queue)

    def _schedule(self, queue: _GroupQueue) -> None:
        if queue.submissions and queue.in_flight_count < MAX_REQUESTS_IN_FLIGHT:
            queue.is_scheduled = True
            self._loop.call_soon(self._linger, queue)

    def _linger(self, queue: _GroupQueue) -> None:
        send_at = min(queue.arrived_at + QUIET_SECONDS, queue.sent_at + MAX_LINGER_SECONDS)
        delay_seconds = send_at - self._loop.time()
        is_shared = queue.has_concurrent_clients or len(queue.submissions) > 1
        if delay_seconds > TIMER_RESOLUTION_SECONDS and is_shared and queue.size < FULL_BYTES:
            self._loop.call_later(delay_seconds, self._linger, queue)
        else:
            self._start_send(queue)

    def _start_send(self, queue: _GroupQueue) -> None:
        grouped: dict[StreamWriter, list[Submission]] = {}
        size = count = 0
        for writer, submission in queue.submissions:
            grouped.setdefault(writer, []).append(submission)
            count += 1
            size += submission.size
            if size >= MAX_REQUEST_BYTES:
                break
        del queue.submissions[:count]
        queue.size -= size
        queue.sent_at = self._loop.time()
        queue.has_concurrent_clients = count > 1 or queue.in_flight_count > 0
        queue.in_flight_count += 1
        queue.is_scheduled = False
        self._tasks.start(self._send(queue, grouped))
        self._schedule(queue)

    async def _send(
        self, queue: _GroupQueue, grouped: dict[StreamWriter, list[Submission]]
    ) -> None:
        try:
            batches = {writer: self._build_batch(writer, grouped[writer]) for writer in grouped}
            replies = await self._replicate(batches, grouped.values())
        except Exception as error:
            for submissions in grouped.values():
                self._on_done(submissions, error)
        else:
            for writer, submissions in grouped.items():
                if any(writer.stream.stream_id in reply.refusals for reply in replies.values()):
                    self._tasks.start(
                        self._send_alone(writer, batches[writer], submissions, replies)
                    )
                else:
                    self._report_outcome(writer.stream, submissions, replies)
        queue.in_flight_count -= 1
        if not queue.is_scheduled:
            self._schedule(queue)

    async def _send_alone(
        self,
        writer: StreamWriter,
        batch: Batch,
        submissions: list[Submission],
        replies: dict[str, AppendReply],
    ) -> None:
        """Complete the quorum of a stream that a replica refused, without delaying the others."""

        def get_refusal(reply: AppendReply) -> Refusal | None:
            return reply.refusals.get(batch.stream_id)

        known_replies = {node: reply for node, reply in replies.items() if not get_refusal(reply)}
        try:
            replies = await self._replicate(
                {writer: batch}, [submissions], known_replies, get_refusal
            )
        except Exception as error:
            self._on_done(submissions, error)
        else:
            self._report_outcome(writer.stream, submissions, replies)

    async def _replicate(
        self,
        batches: dict[StreamWriter, Batch],
        groups: Iterable[list[Submission]],
        known_replies: dict[str, AppendReply] | None = None,
        get_refusal: Callable[[AppendReply], Refusal | None] = lambda _: None,
    ) -> dict[str, AppendReply]:
        revisions = {}
        opened_epochs = {}
        for writer in batches:
            stream = writer.stream
            self._quorums.epochs.observe(stream.epochs)
            revisions[stream.stream_id] = stream.revision
            opened_epochs[stream.stream_id] = stream.epochs
        # A rerouted submission is older than its neighbors, and must not shorten their time.
        deadline = max(s.deadline for submissions in groups for s in submissions)
        return await self._quorums.gather(
            stream,
            Append(stream.replicas, revisions, opened_epochs, list(batches.values())),
            AppendReply,
            deadline - self._loop.time(),
            known_replies=known_replies,
            get_refusal=get_refusal,
        )

    def _report_outcome(
        self, stream: Stream, submissions: list[Submission], replies: dict[str, AppendReply]
    ) -> None:
        if any(stream.stream_id in reply.fenced_stream_ids for reply in replies.values()):
            self._on_fenced(stream, submissions)
            return
        self._on_done(submissions, None)
        for reply in replies.values():
            if reply.placement_versions.get(stream.stream_id, 0) > stream.placement_version:
                self._on_outdated(stream)

    def _build_batch(self, writer: StreamWriter, submissions: list[Submission]) -> Batch:
        records = [record for submission in submissions for record in submission.records]
        data = self._pack_batch(records)
        sequence = writer.next_sequence
        writer.next_sequence += 1
        stream_id = writer.stream.stream_id
        return Batch(stream_id, writer.origin, sequence, len(records), compute_checksum(data), data)
