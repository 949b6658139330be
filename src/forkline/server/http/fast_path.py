"""Python's part of the fast path: it judges each new head, and submits the kernels' groups."""

import asyncio
import secrets
from collections.abc import Callable
from functools import lru_cache, partial
from time import monotonic_ns, perf_counter_ns

from forkline.errors import ForklineError, OverloadedError
from forkline.records.kernels.workspace import build_word_table, thread_memory
from forkline.records.record_layout import RECORD_ID_SIZE
from forkline.server.http.channels import SocketChannel
from forkline.server.http.decompression import CONTENT_ENCODINGS
from forkline.server.http.http_context import ConvertedRequests, HttpRequest, ServerContext
from forkline.server.http.kernels.poll_state import (
    MAX_TEMPLATE_COUNT,
    TICKET_HEADER_SIZE,
)
from forkline.server.http.kernels.request_scanner import SCANNED_HEADERS, add_template
from forkline.server.http.kernels.socket_kernels import send_responses, take_groups
from forkline.server.http.kernels.token_scanner import set_signing_keys
from forkline.server.http.parsing import HEAD_END, INTERPRETED_HEADERS, UNPARSED_HEAD
from forkline.server.http.responses import Response, build_problem_response, encode_response

# The general path checks a token when the head arrives, and the kernels can hold a request for two
# ticks before they decline it. They therefore leave it the last ticks of a token's life.
_EXPIRY_MARGIN_TICKS = 3
# After the service refuses a run's records, the kernels refuse its requests unparsed for this long.
_REFUSAL_NS = 8_000_000
# Held requests reach the service this long before its append: timers have this resolution.
_SUBMISSION_LEAD_SECONDS = 0.001


class FastPath:
    """Keeps the kernels' templates, and answers each request that they converted exactly once.

    While appends are paced, the kernels hold the requests until the next one is due. Python's cost
    is then that of one group for each run and append, however many polls there were.
    """

    def __init__(
        self,
        server: ServerContext,
        open_channel: Callable[[int], SocketChannel],
        schedule_poll: Callable[[], None],
    ) -> None:
        self.is_closed = False
        self._server = server
        self._workspace = thread_memory.workspace
        self._hold_timer: asyncio.TimerHandle | None = None
        self._first_arrival_time = self._last_arrival_time = 0.0  # of the held requests
        self._open_channel, self._schedule_poll = open_channel, schedule_poll
        self._get_acknowledgement = lru_cache(64)(self._encode_acknowledgement)
        self._run_indexes: dict[str, int] = {}
        self._requests: list[HttpRequest] = []  # one of each run, by the kernels' index
        self._overload_response = build_problem_response(
            OverloadedError("the run's submissions arrive faster than this process can store them")
        )
        state = server.poll_state
        self._groups, self._buffer_ranges = state["groups"], state["buffer_ranges"]
        self._stored, self._tickets = state["stored"].data, state["tickets"].data
        self._refusals, self._refusal_counts = state["refusals"], state["refusal_counts"]
        self._held_sizes = server.poll_states["stored_size"]
        self._refusal_deadlines = state["runs"]["refused_until_ns"]
        other_names = {name.decode() for name in INTERPRETED_HEADERS} - set(SCANNED_HEADERS)
        names = build_word_table([*SCANNED_HEADERS, *other_names])
        state["header_names"][: len(names)], state["header_name_count"] = names, len(names)
        state["hash_seed"] = secrets.randbits(63)
        state["expiry_margin_seconds"] = _EXPIRY_MARGIN_TICKS * server.limits.tick_seconds
        if server.application.signing_keys:
            set_signing_keys(state, server.application.signing_keys)

    def add_template(self, data: bytes) -> None:
        """Let the kernels serve heads like the one that `data` starts with, if it is ordinary."""
        head_bytes = data[: data.find(HEAD_END) + len(HEAD_END)]
        try:
            request = self._server.application.prepare_request(head_bytes)
        except ForklineError:
            return
        head, state = request.head, self._server.poll_state
        if not self._server.application.is_permitted_submission(request) or (
            head.is_http_10 and head.is_keep_alive  # Its response has one more header.
        ):
            return
        if max(state["template_count"], len(self._requests)) == MAX_TEMPLATE_COUNT:
            self.submit_groups()
            state["template_count"] = state["buckets"][:] = self._refusal_deadlines[:] = 0
            self._run_indexes, self._requests = {}, []
        run = self._run_indexes.setdefault(request.resource_id, len(self._requests))
        if run == len(self._requests):
            self._requests.append(request)
        encoding = request.content_encoding
        encoding_index = CONTENT_ENCODINGS.index(encoding) if encoding else -1
        flags = not head.is_keep_alive, head.expects_continue
        add_template(self._server.poll_states, head_bytes, run, encoding_index, *flags)

    def schedule_submission(self, is_urgent: bool) -> None:
        """Submit the held requests in time for the next append. The last poll added some."""
        server = self._server
        self._last_arrival_time = server.loop.time()
        if self._hold_timer is None:
            self._first_arrival_time = self._last_arrival_time
        size = int(self._held_sizes[0])
        delay_seconds = server.application.get_append_delay(self._first_arrival_time, size)
        if is_urgent:
            self.submit_groups()
            server.application.send_appends()
        elif delay_seconds <= _SUBMISSION_LEAD_SECONDS:
            self.submit_groups()
        elif self._hold_timer is None:
            delay_seconds -= _SUBMISSION_LEAD_SECONDS
            self._hold_timer = server.loop.call_later(delay_seconds, self.submit_groups)

    def submit_groups(self) -> None:
        """Submit the held requests now."""
        if self._hold_timer is not None:
            self._hold_timer.cancel()
            self._hold_timer = None
        server, stored = self._server, self._stored
        groups = self._groups[: take_groups(server.poll_states, self._workspace)].tolist()
        if not groups or self.is_closed:
            return
        ranges = self._buffer_ranges[: groups[-1][-1]].tolist()
        buffers = [stored[start:end] for start, end in ranges]
        arrival_times = self._first_arrival_time, self._last_arrival_time
        start_ns = perf_counter_ns() - int((server.loop.time() - sum(arrival_times) / 2) * 1e9)
        tickets_start = 0
        for run, is_last, records_each, count, body_size, tickets_end, buffers_end in groups:
            request, tickets = self._requests[run], bytes(self._tickets[tickets_start:tickets_end])
            respond = partial(
                self._send_responses, request, tickets, records_each, is_last, start_ns
            )
            records = b"".join(buffers[buffers_end - count : buffers_end])
            converted = ConvertedRequests(
                request.resource_id, records, count, records_each, body_size, arrival_times, respond
            )
            if not server.application.submit_converted(converted):
                self._refusal_deadlines[run] = monotonic_ns() + _REFUSAL_NS
            tickets_start = tickets_end

    def send_refusals(self) -> None:
        """Answer the requests that the last poll refused."""
        for is_last, count in enumerate(self._refusal_counts.tolist()):
            if count:
                tickets, response = (
                    self._refusals[is_last, :count].tobytes(),
                    self._overload_response,
                )
                self._send_responses(self._requests[0], tickets, 0, is_last, 0, 0, count, response)

    def _send_responses(
        self,
        request: HttpRequest,
        tickets: bytes,
        records_each: int,
        is_last: int,
        start_ns: int,
        start: int,
        end: int,
        response: Response | None,
    ) -> None:
        """Answer the requests `start` to `end` of a group. None acknowledges their records."""
        if self.is_closed:
            return
        server = self._server
        has_ids, is_last = response is None, bool(is_last) or server.is_draining
        if response is None:
            headers = server.common_headers + server.application.get_run_headers(
                request.resource_id
            )
            status, message = self._get_acknowledgement(records_each, headers, is_last)
        else:
            status, message = _encode_message(response, server.common_headers, is_last)
        server.metrics.count_response(request, status, perf_counter_ns() - start_ns, end - start)
        ticket_size = TICKET_HEADER_SIZE + records_each * RECORD_ID_SIZE
        tickets = tickets[start * ticket_size : end * ticket_size]
        while tickets:
            offset, sent_size, has_backlog = send_responses(
                server.poll_states, tickets, records_each, message, has_ids, is_last
            )
            if has_backlog:
                self._schedule_poll()
            if offset < len(tickets):
                descriptor = int.from_bytes(tickets[offset : offset + TICKET_HEADER_SIZE], "little")
                whole = bytes(server.poll_state["response"][: len(message)]) if has_ids else message
                connection = self._open_channel(descriptor).connection
                connection.continue_response(whole[sent_size:], request, is_last)
            tickets = tickets[offset + ticket_size :]

    def _encode_acknowledgement(
        self, record_count: int, headers: bytes, is_last: bool
    ) -> tuple[int, bytes]:
        placeholder_ids = [bytes(RECORD_ID_SIZE).hex()] * record_count
        response = self._server.application.build_acknowledgement(placeholder_ids)
        return _encode_message(response, headers, is_last)


def _encode_message(response: Response, headers: bytes, is_last: bool) -> tuple[int, bytes]:
    return response.status, b"".join(encode_response(UNPARSED_HEAD, response, headers, is_last))
