"""Python's part of the fast path: it judges each new head, and submits the kernels' groups."""

import math
import secrets
from functools import lru_cache, partial
from time import monotonic_ns, perf_counter_ns
from typing import TYPE_CHECKING

from forkline.errors import ForklineError, OverloadedError
from forkline.records.compiled.workspace import build_word_table
from forkline.records.layout import RECORD_ID_SIZE
from forkline.server.compiled.poll_state import MAX_TEMPLATE_COUNT, TICKET_HEADER_SIZE
from forkline.server.compiled.request_scanner import FRAMING_HEADERS, add_template
from forkline.server.compiled.socket_kernels import send_responses
from forkline.server.parsing import HEAD_END, INTERPRETED_HEADERS, UNPARSED_HEAD
from forkline.server.responses import Response, build_problem_response, encode_response
from forkline.server.routing import Request
from forkline.server.submission import build_acknowledgement

if TYPE_CHECKING:
    from forkline.server.http_server import HttpServer
    from forkline.server.poller import SocketPoller

# The general path checks a token when the head arrives, and the kernels can hold a request for two
# ticks before they decline it. They therefore leave it the last ticks of a token's life.
_EXPIRY_MARGIN_TICKS = 3
# After the service refuses a run's records, the kernels refuse its requests unparsed for this long.
_REFUSAL_NS = 2_000_000


class FastPath:
    """Keeps the kernels' templates, and answers each request that they converted exactly once."""

    def __init__(self, server: "HttpServer", poller: "SocketPoller") -> None:
        self.is_closed = False
        self._server = server
        self._poller = poller
        self._run_indexes: dict[str, int] = {}
        self._requests: list[Request] = []  # one of each run, by the kernels' index
        self._overload_response = build_problem_response(
            OverloadedError("the run's submissions arrive faster than this process can store them")
        )
        state = poller.state
        self._groups, self._record_ranges = state["groups"], state["record_ranges"]
        self._stored, self._tickets = state["stored"].data, state["tickets"].data
        self._refusal_deadlines = state["runs"]["refused_until_ns"]
        other_names = {name.decode() for name in INTERPRETED_HEADERS} - set(FRAMING_HEADERS)
        names = build_word_table([*FRAMING_HEADERS, *other_names])
        state["header_names"][: len(names)], state["header_name_count"] = names, len(names)
        state["hash_seed"] = secrets.randbits(63)

    def add_template(self, data: bytes) -> None:
        """Let the kernels serve heads like the one that `data` starts with, if it is ordinary."""
        head_bytes = data[: data.find(HEAD_END) + len(HEAD_END)]
        try:
            request = self._server.application.prepare_request(head_bytes)
        except ForklineError:
            return
        head, state = request.head, self._poller.state
        if not self._server.application.is_plain_submission(request) or (
            head.is_http_10 and head.is_keep_alive  # Its response has one more header.
        ):
            return
        if max(state["template_count"], len(self._requests)) == MAX_TEMPLATE_COUNT:
            state["template_count"] = state["buckets"][:] = self._refusal_deadlines[:] = 0
            self._run_indexes, self._requests = {}, []
        run = self._run_indexes.setdefault(request.resource_id, len(self._requests))
        if run == len(self._requests):
            self._requests.append(request)
        claims = request.expiring_claims
        expires_at = math.inf if claims is None or claims.expires_at is None else claims.expires_at
        expires_at -= _EXPIRY_MARGIN_TICKS * self._server.limits.tick_seconds
        is_last = not head.is_keep_alive
        add_template(
            self._poller.states, head_bytes, run, expires_at, is_last, head.expects_continue
        )

    def submit_groups(self, group_count: int) -> None:
        """Submit or refuse the groups of the last poll."""
        groups, stored = self._groups[:group_count].tolist(), self._stored
        ranges = self._record_ranges[: groups[-1][-1]].tolist()
        all_records = [bytes(stored[start:end]) for start, end in ranges]
        start_ns = perf_counter_ns()
        tickets_start = records_start = 0
        for run, is_last, records_each, count, body_size, tickets_end, records_end in groups:
            request, tickets = self._requests[run], bytes(self._tickets[tickets_start:tickets_end])
            respond = partial(self._respond, request, tickets, records_each, is_last, start_ns)
            if records_each == 0:
                respond(0, count, self._overload_response)
            else:
                records = all_records[records_start:records_end]
                if not self._server.application.submit_converted(
                    request, records, count, body_size, respond
                ):
                    self._refusal_deadlines[run] = monotonic_ns() + _REFUSAL_NS
            tickets_start, records_start = tickets_end, records_end

    def _respond(
        self,
        request: Request,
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
        server, poller = self._server, self._poller
        has_ids, is_last = response is None, bool(is_last) or server.is_draining
        response = response or _build_placeholder_acknowledgement(records_each)
        duration_ns = perf_counter_ns() - start_ns
        server.metrics.count_response(request, response.status, duration_ns, end - start)
        message = b"".join(encode_response(UNPARSED_HEAD, response, server.date_header, is_last))
        ticket_size = TICKET_HEADER_SIZE + records_each * RECORD_ID_SIZE
        tickets = tickets[start * ticket_size : end * ticket_size]
        while tickets:
            offset, sent_size, has_backlog = send_responses(
                poller.states, tickets, records_each, message, has_ids, is_last
            )
            if has_backlog:
                poller.schedule_poll()
            if offset < len(tickets):
                descriptor = int.from_bytes(tickets[offset : offset + TICKET_HEADER_SIZE], "little")
                whole = bytes(poller.state["response"][: len(message)]) if has_ids else message
                connection = poller.open_channel(descriptor).connection
                connection.continue_response(whole[sent_size:], is_last)
            tickets = tickets[offset + ticket_size :]


@lru_cache(64)
def _build_placeholder_acknowledgement(record_count: int) -> Response:
    return build_acknowledgement([bytes(RECORD_ID_SIZE).hex()] * record_count)
