"""Delivery of one request: admission, failover, hedging, backoff and the deadline."""

import asyncio
import contextlib
import dataclasses
import logging
import os
import time
from collections import Counter
from collections.abc import AsyncGenerator, Iterable
from typing import NamedTuple, NoReturn

from forkline.client.client_options import ClientOptions
from forkline.client.connection_pool import ApiReply, ConnectionPool
from forkline.client.exchange import ApiRequest, AttemptFailure, RetryScope, build_run_path
from forkline.client.flow_control import CongestionWindow, HedgeBudget, draw_backoff_seconds
from forkline.client.http_connection import NodeConnection
from forkline.client.node_selector import NodeSelector
from forkline.client.outage_monitor import CHECK_INTERVAL_SECONDS, RESUME_SECONDS, OutageMonitor
from forkline.errors import (
    ForklineError,
    OverloadedError,
    RequestSupersededError,
    UnavailableError,
    UnreachableError,
)
from forkline.schema import RECORD_COUNT_HEADER, RequestId

logger = logging.getLogger(__name__)

MAX_ATTEMPTS_IN_FLIGHT = 3  # of one request: five replicas tolerate two silent nodes
MAX_LOST_ATTEMPTS = 2  # further ones, which stay open in case their reply is merely late
# A proxy or a NAT can lose one connection while its node answers probes. Only a second attempt
# tells that from a long reduce, so a request is repeated after this long, and at doubling delays.
REPEAT_DELAY_SECONDS = 3.0
# A request that still gets 503 after this long may have reached only one node behind its URL.
RECONNECT_DELAY_SECONDS = 3.0
STREAM_RESUME_SECONDS = 1.5  # longer than RESUME_SECONDS, because a stream cannot be repeated
MAX_NODES_PER_ROUND = 5
MAX_BACKOFF_SECONDS = 2.0
# Between the trials of a paused window. A client has one for the cluster, but one for each run.
MAX_CLUSTER_PAUSE_SECONDS = 0.25
MAX_RUN_PAUSE_SECONDS = 1.0
# A node that answers probes is hedged after this long even if the budget is spent.
HEDGE_DELAY_SECONDS = 1.0
LONG_HEDGE_DELAY_SECONDS = 10.0
SILENT_NODE_HEDGE_FRACTION = 0.5  # of the usual delay, if only other nodes have answered meanwhile
HANDSHAKE_FAILOVER_MULTIPLE = 3
QUORUM_PROBE_INTERVALS = 2  # the node's round trip to its peers follows the client's own
NOMINAL_UPLOAD_BYTES_PER_SECOND = 2**20
# A request may outlast its deadline by this multiple of `ApiRequest.processing_seconds`, which
# leaves time for two hedges. It does so only until its nodes have been silent for the second value.
PROCESSING_DEADLINE_MULTIPLE = 30
PROCESSING_SILENCE_SECONDS = 5.0
LARGE_BODY_BYTES = 2**16
MIN_REMAINING_SECONDS = 0.05  # of a call that leaves a queue


class ClientSession:
    """The connections, node health and flow control of a client in one event loop.

    A request is in flight only while it holds a slot of two windows. Its run's window reacts to
    refusals, so that one run cannot delay the others. The cluster's window reacts to rounds that no
    node answers, so that an outage costs the same for any number of runs. Requests that wait for a
    reduce have windows of their own, and never delay a submission.
    """

    def __init__(self, urls: list[str], options: ClientOptions) -> None:
        self.options = options
        self.pool = ConnectionPool(options, urls)
        self.nodes = NodeSelector(urls, self.pool)
        self.outages = OutageMonitor(options, self.pool.handshakes)
        self.small_body_hedges, self.large_body_hedges = HedgeBudget(), HedgeBudget()
        self._sizes = {False: options.max_concurrency, True: options.max_concurrency // 4}
        self._cluster_windows = {
            key: CongestionWindow(size, MAX_CLUSTER_PAUSE_SECONDS)
            for key, size in self._sizes.items()
        }
        self._run_windows: dict[tuple[str | None, bool], CongestionWindow] = {}
        self._deliveries: dict[object, _Delivery] = {}  # by the task that sends

    async def close(self) -> None:
        """Stop probing and close every connection."""
        await self.nodes.close()
        await self.outages.close()
        await self.pool.close()

    async def send_change(self, request: ApiRequest) -> ApiReply:
        """Like `send`, for a change of `request.run_id` or of the cluster that does not commute.

        Its copies carry one request ID, so at most one takes effect, and none after a reply.
        """
        path = (build_run_path(request.run_id) if request.run_id else "/v1/cluster") + "/request_id"
        deadline, round_count = self._compute_deadline(request), 0
        while True:
            lookup = ApiRequest(
                "GET", path, run_id=request.run_id, has_document=True, document_type=RequestId
            )
            reply = await self.send(lookup, deadline)
            request_id = reply.decode_document(path, RequestId).request_id
            with contextlib.suppress(RequestSupersededError):
                return await self.send(
                    dataclasses.replace(request, request_id=request_id), deadline
                )
            round_count += 1
            backoff_seconds = draw_backoff_seconds(round_count, 0.0, MAX_BACKOFF_SECONDS)
            if time.monotonic() + backoff_seconds >= deadline:
                raise OverloadedError(
                    f"{request.method} {request.path} had no effect: concurrent changes "
                    f"superseded all {round_count} attempts"
                )
            await asyncio.sleep(backoff_seconds)

    async def send(self, request: ApiRequest, deadline: float | None = None) -> ApiReply:
        """Return the first 2xx reply to `request` from any node. `deadline` is a monotonic time.

        Raises:
            UnreachableError: No node accepted a connection, so nothing was sent.
            OverloadedError: The request was refused unprocessed, or never left the client's queue.
            UnavailableError: The deadline passed, and the request may have taken effect.
            ForklineError: A node rejected the request.
        """
        key, task = (request.run_id, request.is_long), asyncio.current_task()
        if (window := self._run_windows.get(key)) is None:
            window = CongestionWindow(self._sizes[request.is_long] * 3 // 4, MAX_RUN_PAUSE_SECONDS)
            self._run_windows[key] = window
        window.user_count += 1
        try:
            cluster_window = self._cluster_windows[request.is_long]
            delivery = self._deliveries[task] = _Delivery(self, request, window, cluster_window)
            reply = await delivery.run(deadline or self._compute_deadline(request))
            if reply.run_urls and request.run_id:
                self.nodes.follow_move(request.run_id, reply)
            return reply
        finally:
            self._deliveries.pop(task, None)
            window.user_count -= 1
            if not window.user_count:
                del self._run_windows[key]

    def postpone_deadlines(self, tasks: Iterable[object], seconds: float) -> None:
        """Give the requests of `tasks` the `seconds` for which their caller blocked the loop."""
        for task in tasks:
            if delivery := self._deliveries.get(task):
                delivery.postpone_deadline(seconds)

    async def iterate_lines(self, reply: ApiReply) -> AsyncGenerator[bytes, None]:
        """Yield a streamed body in chunks of whole lines.

        Raises:
            UnavailableError: The body is cut short.
        """
        assert reply.stream is not None
        pending = list[bytes]()
        # A proxy that speaks HTTP/1.0 to the node can end a cut body as if it were whole.
        count_text = reply.stream.headers.get(RECORD_COUNT_HEADER.lower().encode(), b"").strip()
        missing_line_count = int(count_text) if count_text.isdigit() else 0
        async with contextlib.aclosing(self.iterate_chunks(reply)) as chunks:
            async for chunk in chunks:
                missing_line_count -= chunk.count(b"\n")
                if end := chunk.rfind(b"\n") + 1:
                    yield b"".join((*pending, memoryview(chunk)[:end]))
                    pending.clear()
                pending.append(chunk[end:])
        if any(pending) or missing_line_count > 0:
            problem = (
                "ends within a line"
                if any(pending)
                else f"lacks {missing_line_count} of its records"
            )
            raise UnavailableError(f"the reply from {reply.url} is incomplete: it {problem}")

    async def iterate_chunks(self, reply: ApiReply) -> AsyncGenerator[bytes, None]:
        """Yield a streamed body, or raise `UnavailableError` if its connection breaks."""
        assert reply.stream is not None
        chunk, process_id = reply.body, os.getpid()
        try:
            while chunk:
                yield chunk
                if os.getpid() != process_id:
                    raise ConnectionError("it began before this process was forked")
                chunk = await self._read_stream(reply.url, reply.stream)
        except OSError as error:
            raise UnavailableError(f"the reply from {reply.url} is incomplete: {error}") from None
        finally:
            # After `fork`, the connection and its selector are shared with the parent.
            if os.getpid() == process_id:
                reply.stream.abort()

    def _compute_deadline(self, request: ApiRequest) -> float:
        options = self.options
        seconds = options.reduce_timeout_seconds if request.is_long else options.timeout_seconds
        return time.monotonic() + seconds

    async def _read_stream(self, url: str, stream: NodeConnection) -> bytes:
        silent_since, timeout_seconds = time.monotonic(), self.options.reduce_timeout_seconds
        while time.monotonic() - silent_since < timeout_seconds:
            with contextlib.suppress(TimeoutError):
                return await stream.read_chunk(CHECK_INTERVAL_SECONDS)
            self.outages.watch_node(url, silent_since)
            if self.outages.has_outage_ended(url, silent_since, STREAM_RESUME_SECONDS):
                raise ConnectionError("the connection did not resume after an outage of the node")
        raise TimeoutError(f"nothing received for {timeout_seconds:g} s")


class _Attempt(NamedTuple):
    url: str
    sent_at: float
    is_lost: bool = False  # its connection is presumed to be half-open


class _Delivery:
    """The attempts of one request, in rounds over the nodes.

    A node has at most one attempt in flight that is not presumed lost. An attempt is presumed lost
    after an outage of its node, or after a delay that doubles each time. A reply to a lost attempt
    still counts, so a node that stays up may take until the deadline.
    """

    def __init__(
        self,
        session: ClientSession,
        request: ApiRequest,
        run_window: CongestionWindow,
        cluster_window: CongestionWindow,
    ) -> None:
        self._session = session
        self._nodes = session.nodes
        self._options = session.options
        self._request = request
        self._run_window = run_window
        self._cluster_window = cluster_window
        # A large body takes longer, and on a slow uplink a probe queues behind it.
        self._upload_seconds = len(request.body) / NOMINAL_UPLOAD_BYTES_PER_SECOND
        self._is_large = len(request.body) > LARGE_BODY_BYTES
        self._hedges = session.large_body_hedges if self._is_large else session.small_body_hedges
        self._started_at = time.monotonic()
        self._attempts: dict[asyncio.Task[ApiReply | AttemptFailure], _Attempt] = {}
        self._failures: dict[str, AttemptFailure] = {}  # the latest of each node
        self._unanswered_urls: list[str] = []  # one for each attempt that got past connecting
        self._sent_attempts: set[object] = set()  # the tasks of those attempts
        self._has_ambiguous_failure = False
        self._repeat_seconds = self._scale_delay(REPEAT_DELAY_SECONDS)
        self._max_silent_periods = 1
        self._waited_seconds: dict[object, float] = {}  # by attempt that `is_waiting_to_send`
        self._checked_at = self._started_at
        self._stall_counts: Counter[str] = Counter()  # by URL, of attempts that waited too long
        self._has_logged_refusal = False
        self._timeout = asyncio.timeout(None)
        self._extension_seconds = PROCESSING_DEADLINE_MULTIPLE * request.processing_seconds  # left
        self._added_seconds = 0.0  # the part of the extension that the deadline already includes
        self._retry_url: str | None = None  # of an attempt just lost; the next round starts there
        self._round_count = 0
        self._round_failure: AttemptFailure | None = None  # the latest; a reply takes precedence

    @property
    def _is_outcome_unknown(self) -> bool:
        return self._has_ambiguous_failure or bool(self._unanswered_urls)

    @property
    def _is_refused(self) -> bool:
        """Whether a node answered 429 in this round. The others write to the same replicas."""
        failure = self._round_failure
        return failure is not None and isinstance(failure.error, OverloadedError)

    async def run(self, deadline: float) -> ApiReply:
        seconds = deadline - self._started_at
        self._timeout = asyncio.timeout(seconds)
        try:
            async with self._timeout:
                while (reply := await self._run_admitted(seconds)) is None:
                    await asyncio.sleep(self._draw_backoff_seconds())
                return reply
        except TimeoutError:
            self._raise_deadline_error()
        finally:
            for attempt in self._attempts:
                _abandon_attempt(attempt)

    def postpone_deadline(self, seconds: float) -> None:
        deadline = self._timeout.when()
        if deadline is not None and not self._timeout.expired():
            self._timeout.reschedule(deadline + seconds)
            self._started_at += seconds

    def _extend_deadline(self) -> None:
        """Give a request that takes long to process more time, while a node that has it answers."""
        if self._extension_seconds <= 0:
            return
        for url, sent_at, _ in self._attempts.values():
            replied_at = max(
                self._nodes.get_reply_time(url), self._session.outages.get_reply_time(url)
            )
            if replied_at > sent_at and url in self._unanswered_urls:
                self._extend_deadline_after(replied_at)

    def _extend_deadline_after(self, silent_since: float) -> None:
        """Move the deadline to `PROCESSING_SILENCE_SECONDS` later, within `_extension_seconds`."""
        deadline = self._timeout.when()
        if self._extension_seconds <= 0 or deadline is None or self._timeout.expired():
            return
        remaining_seconds = deadline - asyncio.get_running_loop().time()
        seconds = silent_since + PROCESSING_SILENCE_SECONDS - time.monotonic()
        seconds = max(0, min(seconds - remaining_seconds, self._extension_seconds))
        self._extension_seconds -= seconds
        self._added_seconds += seconds
        self._timeout.reschedule(deadline + seconds)

    async def _run_admitted(self, timeout_seconds: float) -> ApiReply | None:
        """Hold a slot of both windows for as long as any attempt is in flight."""
        reply_seconds = max(self._hedges.unusual_seconds, MIN_REMAINING_SECONDS)
        started_at = self._started_at
        latest_start = started_at + timeout_seconds - min(reply_seconds, timeout_seconds / 4)

        def get_extension_seconds() -> float:
            return self._started_at - started_at + self._added_seconds

        await self._run_window.acquire(latest_start, get_extension_seconds)
        try:
            await self._cluster_window.acquire(latest_start, get_extension_seconds)
            try:
                reply = await self._run_round()
                while reply is None and self._attempts:
                    reply = await self._wait_for_reply(self._draw_backoff_seconds())
                    # The 503 of an overlapping attempt arrives here, between two rounds.
                    if reply is None and self._has_exceeded_unavailable_timeout():
                        self._raise_deadline_error()
                    reply = reply or await self._run_round()
                return reply
            finally:
                self._cluster_window.release()
        finally:
            self._run_window.release()

    async def _run_round(self) -> ApiReply | None:
        self._round_count += 1
        self._round_failure, sent_at = None, time.monotonic()
        urls = self._select_urls()
        self._retry_url = None
        for url in urls:
            is_full = len(self._list_busy_urls()) >= MAX_ATTEMPTS_IN_FLIGHT
            if self._is_refused or self._retry_url or is_full:
                break
            if self._list_busy_urls() and not self._session.pool.can_afford_hedge(url):
                continue
            if reply := await self._try_node(url):
                return reply
        if self._has_exceeded_connect_timeout() or self._has_exceeded_unavailable_timeout():
            self._raise_deadline_error()
        self._report_failed_round(sent_at)
        return None

    def _select_urls(self) -> list[str]:
        urls = self._nodes.order_urls(self._request.run_id)
        if self._round_count == 1:
            return urls[:MAX_NODES_PER_ROUND]
        failed = {url: f for url, f in self._failures.items() if f.retry is RetryScope.OTHER_NODE}
        urls = [url for url in urls if url not in failed]
        if not urls:
            if self._is_outcome_unknown and not any(f.is_outcome_unknown for f in failed.values()):
                self._raise_deadline_error()
            raise max(failed.values(), key=lambda failure: failure.is_outcome_unknown).error
        busy_urls = self._list_busy_urls()
        urls.sort(key=lambda url: (url != self._retry_url, self._stall_counts[url]))
        return [url for url in urls if url not in busy_urls][:MAX_NODES_PER_ROUND]

    def _list_busy_urls(self) -> list[str]:
        return [attempt.url for attempt in self._attempts.values() if not attempt.is_lost]

    async def _try_node(self, url: str) -> ApiReply | None:
        """Start an attempt. Return None once it fails or stalls; a stalled one stays in flight."""

        def handle_silence(period_count: int) -> None:
            is_busy = attempt in self._attempts and not self._attempts[attempt].is_lost
            if is_busy and period_count >= self._max_silent_periods:
                self._max_silent_periods *= 2
                self._attempts[attempt] = _Attempt(url, sent_at, is_lost=True)
                self._has_ambiguous_failure = True
                self._nodes.suspect(url)

        def record_send(url: str) -> None:
            self._unanswered_urls.append(url)
            self._sent_attempts.add(attempt)

        send = self._session.pool.send(url, self._request, record_send, handle_silence)
        attempt, sent_at = asyncio.create_task(send), time.monotonic()
        self._attempts[attempt] = _Attempt(url, sent_at)
        self._nodes.track_attempt(url, attempt)
        failover_seconds = self._options.failover_seconds + self._upload_seconds
        elapsed_seconds = 0.0
        while True:
            # A node that has been busy for long is checked less often, and given longer.
            interval_seconds = max(failover_seconds, elapsed_seconds / 4)
            polled_at = time.monotonic()
            reply = await self._collect_replies(interval_seconds / 2)
            if reply or attempt not in self._attempts or self._retry_url:
                return reply
            # The time for which this client's own event loop was late says nothing about the node.
            elapsed_seconds += min(time.monotonic() - polled_at, interval_seconds / 2)
            if self._attempts[attempt].is_lost or self._should_hedge(
                url, sent_at, elapsed_seconds, failover_seconds
            ):
                return None
            if elapsed_seconds >= failover_seconds:
                self._nodes.watch_liveness(url, interval_seconds)
                if self._request.is_long:  # a long reduce and a missing quorum look alike
                    self._nodes.watch_quorum(url, QUORUM_PROBE_INTERVALS * interval_seconds)

    def _should_hedge(
        self, url: str, sent_at: float, elapsed_seconds: float, failover_seconds: float
    ) -> bool:
        if self._nodes.has_failed_since(url, sent_at):
            return True
        # Without a connection the node has no copy to work on. A TLS handshake may take longer
        # than TCP's, because it needs further round trips and the node's processor.
        is_handshaking = self._session.pool.handshakes.is_handshaking(url)
        connect_seconds = failover_seconds * (HANDSHAKE_FAILOVER_MULTIPLE if is_handshaking else 1)
        # Each hedge closes a connection, so at a node that is merely busy they need the budget.
        is_busy = self._request.is_hedged_early and self._nodes.has_served_since(url, sent_at)
        if url not in self._unanswered_urls and elapsed_seconds >= connect_seconds and not is_busy:
            return True
        if self._request.is_long:
            return elapsed_seconds >= LONG_HEDGE_DELAY_SECONDS
        overdue_seconds = self._scale_delay(HEDGE_DELAY_SECONDS)
        if not self._request.is_hedged_early:
            return elapsed_seconds >= overdue_seconds
        # Before the first reply nothing is known about the latency, or the speed of the uplink.
        initial_seconds = overdue_seconds if self._is_large else 3 * failover_seconds
        unusual_seconds = self._hedges.unusual_seconds
        if self._nodes.is_outpaced(url, sent_at):
            unusual_seconds *= SILENT_NODE_HEDGE_FRACTION
        if elapsed_seconds < (unusual_seconds or initial_seconds):
            return False
        return elapsed_seconds >= overdue_seconds or self._hedges.take_hedge()

    def _scale_delay(self, delay_seconds: float) -> float:
        """Return `delay_seconds`, or more for a large body or a distant cluster."""
        failover_seconds = self._options.failover_seconds + self._upload_seconds
        work_seconds = self._upload_seconds + self._request.processing_seconds
        return max(delay_seconds + 10 * work_seconds, 3 * failover_seconds)

    async def _wait_for_reply(self, timeout_seconds: float) -> ApiReply | None:
        """Sleep for `timeout_seconds` unless an attempt in flight succeeds or is lost first."""
        resume_at = time.monotonic() + timeout_seconds
        while (remaining_seconds := resume_at - time.monotonic()) > 0:
            if self._retry_url and not self._is_refused:
                break
            if not self._attempts:
                await asyncio.sleep(remaining_seconds)
            elif reply := await self._collect_replies(remaining_seconds):
                return reply
        return None

    async def _collect_replies(self, timeout_seconds: float) -> ApiReply | None:
        """Return once an attempt has ended or is presumed lost, or after `timeout_seconds`."""
        deadline = time.monotonic() + timeout_seconds
        while True:
            done, _ = await asyncio.wait(
                self._attempts,
                timeout=min(deadline - time.monotonic(), CHECK_INTERVAL_SECONDS),
                return_when=asyncio.FIRST_COMPLETED,
            )
            self._extend_deadline()
            if done or self._mark_stalled_attempts() or self._mark_lost_attempts():
                break
            if time.monotonic() >= deadline:
                break
        for task in done:
            attempt, outcome = self._attempts.pop(task), task.result()
            if isinstance(outcome, ApiReply):
                self._report_answer(attempt)
                return outcome
            if task in self._sent_attempts and not isinstance(outcome.error, UnreachableError):
                self._unanswered_urls.remove(attempt.url)
            self._handle_failure(attempt, outcome)
        return None

    def _mark_stalled_attempts(self) -> bool:
        """Presume the attempts that wait to send lost once the newest of them has timed out.

        The request may then open one connection in their place. The oldest stays open, because its
        node may only be busy, and it has a position in that node's queue of handshakes.
        """
        # The time for which this client's own event loop was late says nothing about the nodes.
        elapsed_seconds = min(time.monotonic() - self._checked_at, CHECK_INTERVAL_SECONDS)
        self._checked_at = time.monotonic()
        tasks = list(filter(self._session.pool.is_waiting_to_send, self._attempts))
        self._waited_seconds = {
            task: self._waited_seconds.get(task, -elapsed_seconds) + elapsed_seconds
            for task in tasks
            if not self._attempts[task].is_lost
        }
        timeout_seconds = max(
            self._session.pool.handshake_timeout_seconds,
            HANDSHAKE_FAILOVER_MULTIPLE * self._options.failover_seconds,
        )
        waited_seconds = min(self._waited_seconds.values(), default=0)
        if waited_seconds < timeout_seconds:
            return False
        urls = self._nodes.order_urls(self._request.run_id)
        # If each of several URLs has stalled, the timeout is probably too short for their queues.
        cycle_count = min(self._stall_counts[url] for url in urls) if len(urls) > 1 else 0
        if waited_seconds < timeout_seconds * 2**cycle_count:
            return False
        for task in tasks:
            if not (attempt := self._attempts[task]).is_lost:
                self._attempts[task] = attempt._replace(is_lost=True)
                self._stall_counts[attempt.url] += 1
                self._nodes.suspect(attempt.url)
        # Once every URL has stalled, the oldest may be hung and the others in long queues.
        has_every_url_stalled = len(urls) > 1 and all(self._stall_counts[url] for url in urls)
        # One more stays for each connection that the budget would have allowed by now.
        refill_seconds = self._session.pool.handshakes.refill_seconds
        refill_count = int((time.monotonic() - self._attempts[tasks[0]].sent_at) / refill_seconds)
        kept_count = min(1 + max(has_every_url_stalled, refill_count), MAX_ATTEMPTS_IN_FLIGHT)
        for task in tasks[kept_count:]:
            del self._attempts[task]
            _abandon_attempt(task)
        urls = self._nodes.order_urls(self._request.run_id)
        kept_url = self._attempts[tasks[0]].url
        self._retry_url = min(urls, key=lambda url: (self._stall_counts[url], url == kept_url))
        return True

    def _mark_lost_attempts(self) -> bool:
        """Free the nodes of attempts whose connections may be half-open. Return whether any is."""
        outages, now, has_marked = self._session.outages, time.monotonic(), False
        for task, (url, sent_at, is_lost) in self._attempts.items():
            if is_lost:
                continue
            outages.watch_node(url, sent_at)
            if not outages.has_outage_ended(url, sent_at, RESUME_SECONDS):
                is_overdue = now - sent_at >= self._repeat_seconds
                if not (is_overdue and outages.has_answered_since(url, sent_at)):
                    continue
                min_seconds = LONG_HEDGE_DELAY_SECONDS if self._request.is_long else 0
                self._repeat_seconds = max(2 * self._repeat_seconds, min_seconds)
            self._attempts[task] = _Attempt(url, sent_at, is_lost=True)
            self._has_ambiguous_failure |= url in self._unanswered_urls
            self._session.pool.close_idle_connections(idle_before=now - RESUME_SECONDS)
            self._retry_url, has_marked = url, True
        # The oldest stays, because a node that was only paused answers it first.
        is_waiting = self._session.pool.is_waiting_to_send  # `_mark_stalled_attempts` limits those
        lost_tasks = [t for t, a in self._attempts.items() if a.is_lost and not is_waiting(t)]
        for task in lost_tasks[1 : len(lost_tasks) - MAX_LOST_ATTEMPTS + 1]:
            del self._attempts[task]
            _abandon_attempt(task)
        return has_marked

    def _report_answer(self, winner: _Attempt) -> None:
        """Note a reply that ends the call: a success, or a node's final rejection."""
        self._nodes.record_reply(winner.url, winner.sent_at)
        self._run_window.record_success()
        self._cluster_window.record_success()
        if self._request.is_hedged_early:
            overtaken = [
                attempt
                for task, attempt in self._attempts.items()
                if attempt.sent_at < winner.sent_at and not task.done()
            ]
            for url, sent_at, _ in overtaken:
                # Avoiding a node that is merely busy would overload the others.
                if not self._nodes.has_served_since(url, sent_at):
                    self._nodes.record_lost_race(url)
            latency_seconds = time.monotonic() - winner.sent_at
            self._hedges.record_reply(latency_seconds, has_overtaken=bool(overtaken))

    def _handle_failure(self, attempt: _Attempt, failure: AttemptFailure) -> None:
        if failure.retry is RetryScope.NOWHERE:
            self._report_answer(attempt)
            may_have_effect = self._is_outcome_unknown and self._request.method != "GET"
            if may_have_effect and not failure.holds_for_all_attempts:
                raise UnavailableError(
                    f"the outcome of {self._request.method} {self._request.path} is unknown: one "
                    f"attempt has no definite reply, and another was refused: {failure.error}"
                ) from failure.error
            raise failure.error
        self._failures[attempt.url] = failure
        if failure.is_reply and failure.retry is RetryScope.ANY_NODE:  # a 429, or a node's 503
            self._extend_deadline_after(time.monotonic() + failure.retry_after_seconds)
        is_overdue = time.monotonic() - self._started_at >= RECONNECT_DELAY_SECONDS
        if is_overdue and failure.is_reply and isinstance(failure.error, UnavailableError):
            self._session.pool.retire_connections()
        self._has_ambiguous_failure |= failure.is_outcome_unknown
        if not self._is_refused and (failure.is_reply or self._round_failure is None):
            self._round_failure = failure
        if isinstance(failure.error, OverloadedError):
            self._nodes.record_reply(attempt.url, attempt.sent_at)
        else:
            self._nodes.suspect(attempt.url)

    def _report_failed_round(self, sent_at: float) -> None:
        if (failure := self._round_failure) is None:
            return
        if failure.is_reply:
            if (
                self._request.is_long
                and failure.is_outcome_unknown
                and not self._has_logged_refusal
            ):
                self._has_logged_refusal = True  # Its deadline is minutes away.
                logger.warning("%s is retried after: %r", self._request.path, str(failure.error))
            self._cluster_window.record_success()
            self._run_window.record_failure(failure.error, sent_at, failure.retry_after_seconds)
        elif not self._attempts:
            self._cluster_window.record_failure(failure.error, sent_at)

    def _draw_backoff_seconds(self) -> float:
        min_seconds = self._round_failure.retry_after_seconds if self._round_failure else 0.0
        return draw_backoff_seconds(self._round_count, min_seconds, MAX_BACKOFF_SECONDS)

    def _has_exceeded_connect_timeout(self) -> bool:
        """A handshake shows that its URL leads to a host, and a slow lookup shows nothing."""
        timeout_seconds, pool = self._options.connect_timeout_seconds, self._session.pool
        if timeout_seconds is None or self._nodes.has_reached_node or self._is_outcome_unknown:
            return False
        urls = [attempt.url for attempt in self._attempts.values()]
        started_at = max([self._started_at, *map(pool.get_resolution_time, urls)])
        is_handshaking = any(map(pool.handshakes.is_handshaking, urls))
        return not is_handshaking and time.monotonic() - started_at >= timeout_seconds

    def _has_exceeded_unavailable_timeout(self) -> bool:
        timeout_seconds, failure = self._options.unavailable_timeout_seconds, self._round_failure
        return (
            timeout_seconds is not None
            and failure is not None
            and failure.is_reply
            and isinstance(failure.error, UnavailableError)
            and all(
                is_lost or url in self._failures or self._nodes.has_failed_since(url, sent_at)
                for url, sent_at, is_lost in self._attempts.values()
            )
            and time.monotonic() - self._started_at >= timeout_seconds
        )

    def _raise_deadline_error(self) -> NoReturn:
        errors = [failure.error for failure in self._failures.values()]
        if not self._round_count:
            errors = [self._get_queue_error()]
        causes = [*map(str, errors), *(f"no reply from {a.url}" for a in self._attempts.values())]
        if self._is_large and self._unanswered_urls:
            causes.append(
                f"an uplink that is slow for {len(self._request.body):,} bytes needs a higher "
                "timeout_seconds (--timeout)"
            )
        summary = (
            f"{self._request.method} {self._request.path} failed after "
            f"{time.monotonic() - self._started_at:.1f} s: {'; '.join(dict.fromkeys(causes))}"
        )
        if self._is_outcome_unknown:
            is_read = self._request.method == "GET"
            advice = "" if is_read else ". The outcome is unknown; a retry is safe"
            raise UnavailableError(summary + advice) from None
        for error_class in (OverloadedError, UnavailableError):
            if any(isinstance(error, error_class) for error in errors):
                raise error_class(summary) from None
        raise UnreachableError(summary) from None

    def _get_queue_error(self) -> ForklineError:
        """Return the reason why a call was never sent: the failure of the calls ahead of it."""
        return (
            self._cluster_window.last_error
            or self._run_window.last_error
            or OverloadedError(
                f"it waited behind the client's max_concurrency of "
                f"{self._options.max_concurrency} requests, and was not sent"
            )
        )


def _abandon_attempt(attempt: asyncio.Task[ApiReply | AttemptFailure]) -> None:
    attempt.cancel()
    attempt.add_done_callback(_release_reply)


def _release_reply(attempt: asyncio.Task[ApiReply | AttemptFailure]) -> None:
    """Free the connection of a streamed reply that lost the race."""
    outcome = None if attempt.cancelled() or attempt.exception() else attempt.result()
    if isinstance(outcome, ApiReply) and outcome.stream:
        outcome.stream.abort()
