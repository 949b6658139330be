"""The kernels that accept, receive from and respond to client sockets.

    RECEIVING -> (DEFERRED) -> SUBMITTED -> RECEIVING or CLOSED;  any of them <-> GENERAL

Sockets are edge-triggered, and wait in one queue. A *round* is one pass over that queue. A run that
has used its quantum of a round has its further requests DEFERRED to the next, so a run delays the
others by at most a quantum and one request.

The queue is *standing* once its delay has exceeded `target_delay_ns` for `burst_ns`. Requests are
then refused before they are parsed: any that has waited for `max_delay_ns`, and without a wait the
excess of a run whose deferred requests have fallen behind. A refusal has a cost too, and its
request returns. So it uses a credit, of which each converted request earns `max_refusal_ratio`.
Without credit, requests wait.

Only its response closes a SUBMITTED connection, so the descriptor in a ticket stays valid.
"""

import errno
import select
from typing import Any

import numpy as np

from forkline.compiled.intrinsics import (
    Bytes,
    cast_to_array,
    compile_kernel,
    copy_bytes,
    copy_key,
    encode_hex_key,
    load_uint32,
    store_uint32,
    to_int,
)
from forkline.compiled.kernel_helpers import compile_helper, compile_inline_helper
from forkline.records.identifiers import SHA256_HEX_LENGTH
from forkline.records.kernels.json_tokens import DECLINED
from forkline.records.kernels.record_ids import write_record_ids
from forkline.records.kernels.sha256_kernels import LANE_COUNT
from forkline.records.kernels.workspace import Workspace
from forkline.records.record_layout import RECORD_ID_SIZE, STORED_SIZE_OFFSET
from forkline.server.http.kernels.poll_state import (
    BODY_SIZE,
    BUFFERS_END,
    CLOSED,
    DEFERRED,
    DESCRIPTOR,
    GENERAL,
    GROUP,
    HAS_UNKNOWN_HEAD,
    IS_LAST,
    IS_PAST_LIMIT,
    MAX_DESCRIPTOR_COUNT,
    MAX_HELD_RECORDS,
    MAX_HELD_SIZE,
    MAX_POLL_ACCEPTS,
    MAX_POLL_EVENTS,
    MAX_POLL_REQUESTS,
    MAX_POLL_TLS_ACCEPTS,
    MAX_REQUEST_SIZE,
    RECEIVING,
    RECORDS_EACH,
    REQUEST_COUNT,
    RUN,
    STORED_OFFSET,
    SUBMITTED,
    TICKET_HEADER_SIZE,
    TICKETS_END,
    PollState,
)
from forkline.server.http.kernels.request_scanner import (
    CHUNKED,
    INCOMPLETE,
    convert_body,
    find_bucket,
    read_chunks,
    scan_head,
)
from forkline.server.http.kernels.system_calls import (
    EVENT_DATA_OFFSET,
    EVENT_SIZE,
    accept_connection,
    call_callback,
    close_descriptor,
    free_memory,
    read_clock_ns,
    read_events,
    reallocate_memory,
    receive_bytes,
    register_descriptor,
    send_bytes,
    view_memory,
)

READ_EVENTS = select.EPOLLIN | select.EPOLLRDHUP | select.EPOLLET
HANGUP_EVENTS = select.EPOLLRDHUP | select.EPOLLHUP | select.EPOLLERR
CONTINUE = b"HTTP/1.1 100 Continue\r\n\r\n"

_READABLE = select.EPOLLIN
_WOULD_BLOCK, _ABORTED = -errno.EAGAIN, -errno.ECONNABORTED
_CONTINUE = np.frombuffer(CONTINUE, np.uint8)
# Each round visits all deferred requests, so a long queue needs a long quantum.
_MIN_QUANTUM_NS, _QUANTUM_NS_PER_SOCKET = 2_000_000, 1000
_MAX_POLL_NS = 5_000_000
# With this many submissions in progress, or held, a new one waits for a group commit anyway.
# Polling at an interval then shares the cost of a wakeup: journal/ingress-fast-path.md.
_MIN_PACED_SUBMISSIONS, _MIN_PACED_HELD = 32, 3
# With this fraction of their connections in use, clients' pools would soon limit the rate.
_EXHAUSTED_FRACTION = 0.95
# A client that closes its side after this wait has probably given up, or has another node's reply.
_MIN_ABANDONED_WAIT_NS = 50_000_000
_MIN_WATCHED_QUEUE_LENGTH = 512  # from which epoll watches new connections, to report such a close
# A longer interval between polls counts as this much backlog: a pause is not an overload.
_MAX_BACKLOG_STEP_NS = 20_000_000
# An acknowledgement ends in `"ID","ID"]}`.
_ID_STRIDE = SHA256_HEX_LENGTH + len('"",')


@compile_helper
def _receive_input(state: PollState, descriptor: int) -> int:
    """Read into `state.received`, as `SocketTransport.read_into` does."""
    buffer = state.received[:MAX_REQUEST_SIZE]
    if state.tls_receive_callback:
        return call_callback(state.tls_receive_callback, descriptor, buffer)
    return receive_bytes(descriptor, buffer)


@compile_inline_helper
def _send_output(state: PollState, descriptor: int, data: Bytes, is_last: bool) -> int:
    if state.tls_send_callback:
        return call_callback(state.tls_send_callback, descriptor, data)
    return send_bytes(descriptor, data, is_last)


@compile_inline_helper
def _charge_bytes(state: PollState, connection: Any, size: int) -> None:
    state.buffered_bytes += size - connection.charged_size
    connection.charged_size = size


@compile_helper
def _discard_input(state: PollState, connection: Any) -> None:
    if connection.input_address:
        free_memory(connection.input_address)
    connection.input_address = connection.input_size = connection.input_capacity = 0
    _charge_bytes(state, connection, 0)


@compile_helper
def _append_input(state: PollState, connection: Any, data: Bytes) -> None:
    size = connection.input_size + len(data)
    if size > connection.input_capacity:
        capacity = size + connection.input_size
        address = reallocate_memory(connection.input_address, capacity)
        if address == 0:
            raise MemoryError("realloc failed for the input of a connection")
        connection.input_address, connection.input_capacity = address, capacity
    buffer = view_memory(connection.input_address, connection.input_capacity)
    copy_bytes(data, 0, buffer, connection.input_size, len(data))
    connection.input_size = size
    _charge_bytes(state, connection, size)


@compile_helper
def _close_connection(state: PollState, descriptor: int) -> None:
    connection = state.connections[descriptor]
    _discard_input(state, connection)
    connection.state = CLOSED
    state.connection_count -= 1
    if state.tls_close_callback:
        call_callback(state.tls_close_callback, descriptor, state.scratch)
    close_descriptor(descriptor)


@compile_helper
def _enqueue_connection(state: PollState, descriptor: int, queued_ns: int) -> None:
    connection = state.connections[descriptor]
    if not connection.is_queued:
        connection.is_queued, connection.queued_ns = True, queued_ns
        state.queue[(state.queue_start + state.queue_length) % MAX_DESCRIPTOR_COUNT] = descriptor
        state.queue_length += 1


@compile_helper
def _register_connection(state: PollState, descriptor: int) -> bool:
    """Return whether epoll watches the connection. Most that carry one request never need that."""
    connection = state.connections[descriptor]
    if not connection.is_registered:
        result = register_descriptor(state.epoll, descriptor, READ_EVENTS, state.scratch)
        connection.is_registered = result == 0
    return bool(connection.is_registered)


@compile_helper
def _await_input(state: PollState, descriptor: int) -> None:
    if not _register_connection(state, descriptor):
        _close_connection(state, descriptor)
    elif state.connections[descriptor].is_readable:
        _enqueue_connection(state, descriptor, read_clock_ns(state.scratch))


@compile_helper
def _begin_idle(state: PollState, descriptor: int) -> None:
    connection = state.connections[descriptor]
    connection.state, connection.has_responded, connection.idle_tick = RECEIVING, True, state.tick
    _await_input(state, descriptor)


@compile_inline_helper
def _report_event(state: PollState, descriptor: int, mask: int) -> None:
    state.handoffs[state.handoff_count, 0] = descriptor
    state.handoffs[state.handoff_count, 1] = mask
    state.handoff_count += 1


@compile_helper
def _hand_over(state: PollState, descriptor: int, reason: int) -> None:
    state.connections[descriptor].state = GENERAL
    _report_event(state, descriptor, _READABLE | reason)


@compile_inline_helper
def _collect_events(state: PollState, now_ns: int) -> int:
    event_count = read_events(state.epoll, state.events)
    for offset in range(0, event_count * EVENT_SIZE, EVENT_SIZE):
        mask = load_uint32(state.events, offset)
        descriptor = load_uint32(state.events, offset + EVENT_DATA_OFFSET)
        if descriptor == state.listener:
            state.is_listener_ready = True
            continue
        # A subprocess that has yet to exec keeps a closed socket registered, so an event can
        # belong to an earlier connection. It therefore causes a read and nothing else.
        connection = state.connections[descriptor]
        connection.is_readable = True
        connection.has_hangup |= mask & HANGUP_EVENTS != 0
        if connection.state == GENERAL:
            _report_event(state, descriptor, mask)
        elif connection.state == RECEIVING:
            _enqueue_connection(state, descriptor, now_ns)
    return event_count


@compile_inline_helper
def _accept_connections(state: PollState, now_ns: int) -> tuple[int, int]:
    """Return the number of accepted connections, and the errno of a failure or 0."""
    count = 0
    max_count = MAX_POLL_TLS_ACCEPTS if state.tls_receive_callback else MAX_POLL_ACCEPTS
    while state.is_listener_ready and count < max_count:
        descriptor = accept_connection(state.listener)
        if descriptor < 0:
            state.is_listener_ready = descriptor == _ABORTED
            return count, 0 if descriptor in (_WOULD_BLOCK, _ABORTED) else -descriptor
        count += 1
        if (
            descriptor >= MAX_DESCRIPTOR_COUNT
            or state.connection_count >= 2 * state.max_connections
        ):
            close_descriptor(descriptor)
            continue
        connection = state.connections[descriptor]
        connection.state, connection.idle_tick, connection.is_readable = RECEIVING, state.tick, True
        connection.is_registered = connection.has_hangup = connection.has_responded = False
        state.connection_count += 1
        state.descriptor_end = max(state.descriptor_end, descriptor + 1)
        if state.connection_count > state.max_connections:
            _hand_over(state, descriptor, IS_PAST_LIMIT)
        else:
            if state.queue_length >= _MIN_WATCHED_QUEUE_LENGTH:
                _register_connection(state, descriptor)
            _enqueue_connection(state, descriptor, now_ns)
    return count, 0


@compile_helper
def _await_response(state: PollState, descriptor: int, body_size: int) -> None:
    connection = state.connections[descriptor]
    _discard_input(state, connection)
    _charge_bytes(state, connection, body_size)
    connection.state = SUBMITTED
    state.submitted_count += 1
    state.reused_count += connection.has_responded


@compile_inline_helper
def _refuse_request(state: PollState, descriptor: int, is_last: int) -> None:
    state.refusals[is_last, state.refusal_counts[is_last]] = descriptor
    state.refusal_counts[is_last] += 1
    state.refusal_credit = max(state.refusal_credit - 1, 0.0)
    _await_response(state, descriptor, 0)


@compile_helper
def _hold_request(
    state: PollState, descriptor: int, template: Any, record_count: int, body_size: int, offset: int
) -> None:
    """Add a request whose records are at `state.stored[offset]` to its group."""
    run = state.runs[template.run]
    group = state.groups[run.group]
    if not (
        run.group < state.group_count
        and group[RUN] == template.run
        and group[IS_LAST] == template.is_last
        and group[RECORDS_EACH] == record_count
    ):
        run.group = state.group_count
        state.group_count += 1
        group = state.groups[run.group]
        group[RUN], group[IS_LAST] = template.run, template.is_last
        group[RECORDS_EACH], group[REQUEST_COUNT], group[BODY_SIZE] = record_count, 0, 0
    group[REQUEST_COUNT] += 1
    group[BODY_SIZE] += body_size
    request = state.requests[state.request_count]
    request[DESCRIPTOR], request[GROUP], request[STORED_OFFSET] = descriptor, run.group, offset
    state.request_count += 1
    state.record_count += record_count
    credit = state.refusal_credit + state.max_refusal_ratio
    state.refusal_credit = min(credit, state.max_refusal_credit)
    _await_response(state, descriptor, body_size)


@compile_helper
def _hash_held_records(state: PollState, workspace: Workspace) -> None:
    records = state.stored[state.hashed_size :]
    write_record_ids(records, state.stored_size - state.hashed_size, workspace.jobs, records, 0)
    state.hashed_count, state.hashed_size = state.record_count, state.stored_size


@compile_inline_helper
def _can_hold_request(state: PollState) -> bool:
    return bool(state.record_count < MAX_HELD_RECORDS and state.stored_size < MAX_HELD_SIZE)


@compile_inline_helper
def _update_backlog(state: PollState, now_ns: int) -> None:
    """Count the time since the last poll as backlog if a request waited too long in that poll."""
    step_ns = now_ns - state.polled_ns
    is_delayed = state.longest_wait_ns >= state.target_delay_ns or now_ns < state.shed_until_ns
    step_ns = min(step_ns, _MAX_BACKLOG_STEP_NS) if is_delayed else -step_ns
    state.backlog_ns = max(0, min(state.backlog_ns + step_ns, 2 * state.burst_ns))
    state.polled_ns, state.longest_wait_ns = now_ns, 0


@compile_inline_helper
def _has_used_quantum(state: PollState, run: Any) -> bool:
    return bool(run.round == state.round and run.spent_ns >= state.quantum_ns)


@compile_helper
def _must_refuse(state: PollState, run: Any, connection: Any, now_ns: int) -> bool:
    wait_ns = now_ns - connection.queued_ns
    if now_ns < run.refused_until_ns:
        return True
    if connection.has_hangup and wait_ns >= _MIN_ABANDONED_WAIT_NS:
        return True
    if state.backlog_ns < state.burst_ns or state.refusal_credit < 1:
        return False
    if not _has_used_quantum(state, run):
        return bool(wait_ns >= state.max_delay_ns)
    if wait_ns >= 2 * state.target_delay_ns:
        run.shed_until_ns = state.shed_until_ns = now_ns + state.max_delay_ns
    return bool(now_ns < run.shed_until_ns)


@compile_inline_helper
def _serve_request(
    state: PollState, workspace: Workspace, descriptor: int, data: Bytes, now_ns: int
) -> tuple[int, int]:
    """Return the connection's next state given its input `data`, and a reason for GENERAL."""
    connection = state.connections[descriptor]
    head_size, body_size = scan_head(state, data)
    bucket = DECLINED if head_size == DECLINED else find_bucket(state)
    if bucket == DECLINED or state.buckets[bucket] == 0:
        return GENERAL, 0 if bucket == DECLINED else HAS_UNKNOWN_HEAD
    template = state.templates[state.buckets[bucket] - 1]
    body, is_chunked = data[head_size:], body_size == CHUNKED
    request_size = max(len(data), head_size + body_size)
    if (
        state.unix_time + state.expiry_margin_seconds >= state.expires_at
        or request_size > MAX_REQUEST_SIZE
        or state.buffered_bytes - connection.charged_size + request_size > state.max_buffered_bytes
    ):
        return GENERAL, 0
    if is_chunked:
        body_size = read_chunks(body, state.body[:0])
    elif len(body) != body_size:
        body_size = INCOMPLETE if len(body) < body_size else DECLINED
    if body_size == INCOMPLETE and template.expects_continue and len(body) == 0:
        is_sent = _send_output(state, descriptor, _CONTINUE, False) == len(_CONTINUE)
        return RECEIVING if is_sent else CLOSED, 0
    if body_size < 0:
        return RECEIVING if body_size == INCOMPLETE else GENERAL, 0
    run, offset = state.runs[template.run], state.stored_size
    # Deferred requests leave half of the budget to the runs that are within their share.
    can_defer = 2 * (state.buffered_bytes - connection.charged_size) <= state.max_buffered_bytes
    is_excess = _has_used_quantum(state, run) and not can_defer and state.refusal_credit >= 1
    if is_excess or _must_refuse(state, run, connection, now_ns):
        _refuse_request(state, descriptor, to_int(template.is_last))
        return SUBMITTED, 0
    if _has_used_quantum(state, run) and can_defer:
        connection.run = template.run
        return DEFERRED, 0
    if is_chunked:
        body = state.body[: read_chunks(body, state.body)]
    if template.encoding_index >= 0:
        body_size = call_callback(state.decompress_callback, template.encoding_index, body)
        body = state.decompressed[: max(body_size, 0)]
    record_count = convert_body(state, workspace, cast_to_array(body))
    spent_ns = read_clock_ns(state.scratch) - now_ns
    run.round, run.spent_ns = state.round, spent_ns + run.spent_ns * (run.round == state.round)
    if record_count == 0:
        return GENERAL, 0
    _hold_request(state, descriptor, template, record_count, body_size, offset)
    if state.record_count - state.hashed_count >= LANE_COUNT:
        _hash_held_records(state, workspace)
    return SUBMITTED, 0


@compile_inline_helper
def _serve_connection(state: PollState, workspace: Workspace, descriptor: int, now_ns: int) -> None:
    connection = state.connections[descriptor]
    size = 0
    if connection.state == RECEIVING and state.buffered_bytes > state.max_buffered_bytes:
        _hand_over(state, descriptor, 0)
        return
    if connection.state == RECEIVING:
        size = _receive_input(state, descriptor)
        connection.is_readable = 2 * size >= MAX_REQUEST_SIZE or (
            connection.has_hangup and size > 0
        )
        if size == _WOULD_BLOCK:
            _await_input(state, descriptor)
        elif size <= 0:
            _close_connection(state, descriptor)
        if size <= 0:
            return
    elif connection.state != DEFERRED:
        return
    elif _has_used_quantum(state, state.runs[connection.run]) and not _must_refuse(
        state, state.runs[connection.run], connection, now_ns
    ):
        _enqueue_connection(state, descriptor, connection.queued_ns)
        return
    # Most requests arrive whole, and are converted from a shared buffer that stays in the cache.
    data, is_buffered = state.received[:size], connection.input_size > 0
    if is_buffered:
        _append_input(state, connection, data)
        data = view_memory(connection.input_address, connection.input_size)
    else:
        connection.request_tick = state.tick
    next_state, reason = _serve_request(state, workspace, descriptor, data, now_ns)
    if next_state == CLOSED:
        _close_connection(state, descriptor)
    elif next_state != SUBMITTED:
        if not is_buffered:
            _append_input(state, connection, data)
        connection.state = next_state
        if next_state == RECEIVING:
            _await_input(state, descriptor)
        elif next_state == DEFERRED:
            _enqueue_connection(state, descriptor, connection.queued_ns)
        else:
            _hand_over(state, descriptor, reason)


@compile_inline_helper
def _serve_queue(state: PollState, workspace: Workspace, start_ns: int) -> None:
    """Continue the current round, or begin the next, until it or the poll's time ends."""
    if state.round_length == 0:
        state.round, state.round_length = state.round + 1, state.queue_length
        state.quantum_ns = max(_MIN_QUANTUM_NS, state.queue_length * _QUANTUM_NS_PER_SOCKET)
    now_ns = start_ns
    for _ in range(min(state.round_length, MAX_POLL_REQUESTS)):
        if now_ns - start_ns >= _MAX_POLL_NS or not _can_hold_request(state):
            break
        descriptor = state.queue[state.queue_start]
        state.queue_length -= 1
        state.round_length -= 1
        # An empty ring starts again, so that it touches few pages.
        state.queue_start = (state.queue_start + 1) % MAX_DESCRIPTOR_COUNT
        state.queue_start *= state.queue_length > 0
        connection = state.connections[descriptor]
        connection.is_queued = False
        state.longest_wait_ns = max(state.longest_wait_ns, now_ns - connection.queued_ns)
        _serve_connection(state, workspace, descriptor, now_ns)
        now_ns = read_clock_ns(state.scratch)


@compile_kernel
def take_groups(states: Any, workspaces: Any) -> int:
    """End the hold of all requests, and return the number of their groups.

    `groups`, and in their order `tickets` and `buffer_ranges`, last until the next poll.
    """
    state = states[0]
    _hash_held_records(state, workspaces[0])
    tickets_end = buffers_end = 0
    for index in range(state.group_count):
        group = state.groups[index]
        group[TICKETS_END], group[BUFFERS_END] = tickets_end, buffers_end
        ticket_size = TICKET_HEADER_SIZE + group[RECORDS_EACH] * RECORD_ID_SIZE
        tickets_end += group[REQUEST_COUNT] * ticket_size
        buffers_end += group[REQUEST_COUNT]
    for index in range(state.request_count):
        request = state.requests[index]
        group, offset = state.groups[request[GROUP]], to_int(request[STORED_OFFSET])
        store_uint32(state.tickets, group[TICKETS_END], request[DESCRIPTOR])
        group[TICKETS_END] += TICKET_HEADER_SIZE
        for _ in range(group[RECORDS_EACH]):
            copy_key(state.stored, offset, state.tickets, group[TICKETS_END])
            offset += load_uint32(state.stored, offset + STORED_SIZE_OFFSET)
            group[TICKETS_END] += RECORD_ID_SIZE
        state.buffer_ranges[group[BUFFERS_END], 0] = request[STORED_OFFSET]
        state.buffer_ranges[group[BUFFERS_END], 1] = offset
        group[BUFFERS_END] += 1
    group_count = to_int(state.group_count)
    state.group_count = state.request_count = state.record_count = state.stored_size = 0
    state.hashed_count = state.hashed_size = 0
    return group_count


@compile_kernel
def poll_sockets(
    states: Any, workspaces: Any, unix_time: float, max_buffered_bytes: int
) -> tuple[int, int, int, int, int, bool, bool, bool]:
    """Serve the ready sockets. `handoffs` and `refusals` last until the next call.

    Returns:
        The numbers of converted requests, refusals, handoffs and accepted connections; the errno
        of a failed accept or 0; whether work is left that no event will report; whether the next
        poll may wait for more requests; and whether the held ones should be appended at once.
    """
    state, workspace = states[0], workspaces[0]
    state.unix_time, state.max_buffered_bytes = unix_time, max_buffered_bytes
    state.handoff_count = state.refusal_counts[0] = state.refusal_counts[1] = 0
    now_ns, held_count = read_clock_ns(state.scratch), state.request_count
    _update_backlog(state, now_ns)
    event_count = _collect_events(state, now_ns)
    accepted_count, accept_errno = _accept_connections(state, now_ns)
    _serve_queue(state, workspace, read_clock_ns(state.scratch))
    converted_count = state.request_count - held_count
    is_busy = state.submitted_count >= _MIN_PACED_SUBMISSIONS or held_count >= _MIN_PACED_HELD
    is_exhausted = state.reused_count >= _EXHAUSTED_FRACTION * state.connection_count
    return (
        converted_count,
        state.refusal_counts[0] + state.refusal_counts[1],
        state.handoff_count,
        accepted_count,
        accept_errno,
        state.queue_length > 0 or state.is_listener_ready or event_count == MAX_POLL_EVENTS,
        # A wait would lengthen the round, and so the excess that is refused.
        converted_count > 0 and is_busy and now_ns >= state.shed_until_ns,
        not _can_hold_request(state)
        or (is_exhausted and state.request_count >= _MIN_PACED_SUBMISSIONS),
    )


@compile_kernel
def send_responses(
    states: Any, tickets: bytes, records_each: int, response: bytes, has_ids: bool, is_last: bool
) -> tuple[int, int, bool]:
    """Send `response` for each ticket. If `has_ids`, the ticket's IDs replace those at its end.

    Returns:
        The offset of the first ticket that Python must finish, or else `len(tickets)`; how much
        of `state.response` that connection was sent; and whether the queue has a connection.
    """
    state, data = states[0], cast_to_array(tickets)
    is_copied = len(response) <= len(state.response)
    message = state.response[: len(response)]
    copy_bytes(cast_to_array(response), 0, message, 0, len(message))
    for offset in range(0, len(data), TICKET_HEADER_SIZE + records_each * RECORD_ID_SIZE):
        descriptor = load_uint32(data, offset)
        connection = state.connections[descriptor]
        for index in range(records_each if has_ids else 0):
            id_offset = offset + TICKET_HEADER_SIZE + index * RECORD_ID_SIZE
            text_offset = len(message) - (records_each - index) * _ID_STRIDE
            encode_hex_key(data, id_offset, message, text_offset)
        _charge_bytes(state, connection, 0)
        state.submitted_count -= 1
        state.reused_count -= connection.has_responded
        # Closing with unread input would reset the connection.
        size = _WOULD_BLOCK
        if is_copied and not (is_last and _receive_input(state, descriptor) > 0):
            size = _send_output(state, descriptor, message, is_last)
        if size == _WOULD_BLOCK or 0 <= size < len(message):
            return offset, max(size, 0), state.queue_length > 0
        if is_last or size < 0:
            _close_connection(state, descriptor)
        else:
            _begin_idle(state, descriptor)
    return len(data), 0, state.queue_length > 0


@compile_kernel
def acquire_connection(states: Any, descriptor: int) -> tuple[bool, bool, bool, int, int]:
    """Make a connection GENERAL.

    Returns:
        Whether epoll watches it, `has_hangup`, `has_responded`, `idle_tick`, and `request_tick`
        or 0 if it has no input.
    """
    connection = states[0].connections[descriptor]
    connection.state = GENERAL
    return (
        _register_connection(states[0], descriptor),
        connection.has_hangup,
        connection.has_responded,
        connection.idle_tick,
        connection.request_tick if connection.input_size else 0,
    )


@compile_kernel
def take_input(states: Any, descriptor: int) -> int:
    """Move the input of a GENERAL connection to `state.received`, and return its size."""
    state = states[0]
    connection = state.connections[descriptor]
    size = connection.input_size
    copy_bytes(view_memory(connection.input_address, size), 0, state.received, 0, size)
    _discard_input(state, connection)
    return int(size)


@compile_kernel
def release_connection(states: Any, descriptor: int, is_readable: bool) -> None:
    """Take back a GENERAL connection that has no request in progress."""
    states[0].connections[descriptor].is_readable = is_readable
    _begin_idle(states[0], descriptor)


@compile_kernel
def close_connection(states: Any, descriptor: int) -> None:
    """Close a connection that is not CLOSED."""
    _close_connection(states[0], descriptor)
