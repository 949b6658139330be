"""The state machine of one HTTP/1.1 connection on the general path, free of sockets.

    IDLE -> HEAD -> BODY -> HANDLING -> WRITING -> IDLE or CLOSING

One request is in progress at a time; pipelined bytes wait in `_pending`. Every state that waits
for the client has a deadline, which the server checks once a tick, so a request needs no timer.
Every buffered byte is charged to the server's budget.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Sequence
from time import perf_counter_ns
from typing import Final, Protocol

from forkline.errors import (
    ForklineError,
    HeadersTooLargeError,
    LimitExceededError,
    OverloadedError,
    RequestTimeoutError,
)
from forkline.server.http.http_context import HttpRequest, ServerContext
from forkline.server.http.http_limits import (
    MAX_HEAD_BYTES,
    MAX_READ_AHEAD_BYTES,
    MAX_REPEATED_BODY_BYTES,
    WRITE_BUFFER_BYTES,
)
from forkline.server.http.kernels.socket_kernels import CONTINUE
from forkline.server.http.parsing import (
    HEAD_END,
    UNPARSED_HEAD,
    ChunkedBody,
    FixedSizeBody,
    RequestHead,
    validate_head_prefix,
)
from forkline.server.http.responses import (
    Response,
    build_problem_response,
    encode_response,
    encode_stream,
)

logger = logging.getLogger(__name__)

# Plain integers: reading an Enum member costs several times as much on Python 3.11.
_IDLE: Final = 0
_HEAD: Final = 1
_BODY: Final = 2
_HANDLING: Final = 3
_WRITING: Final = 4
_CLOSING: Final = 5


class ByteChannel(Protocol):
    """What a connection needs from its socket."""

    can_write_eof: bool
    is_closing: bool
    unsent_size: int

    def has_hangup(self) -> bool:
        """Return whether the client has closed its side by now, even if input is unread."""

    def pause_reading(self) -> None: ...

    def resume_reading(self) -> None: ...

    def write_buffers(self, buffers: Sequence[bytes]) -> None:
        """Send or buffer `buffers`. Past `WRITE_BUFFER_BYTES`, call `pause_writing`."""

    def write_eof(self) -> None: ...

    def close(self) -> None:
        """Stop reading, and close once the buffered bytes are sent."""

    def reset(self) -> None:
        """Close now, so that no client takes a partial response for a whole one."""

    def release(self) -> bool:
        """Return the socket to the fast path if possible. It then calls the connection no more."""


class HttpConnection:
    """Reads requests, passes them to the application, and writes its responses in order.

    It is in `server.connections` until its channel is lost or released and no handler is running.

    Args:
        idle_tick: When the socket was accepted or, if `has_responded`, sent its last response.
        request_tick: When the first request began, or 0 if it has yet to.
    """

    def __init__(
        self,
        server: ServerContext,
        channel: ByteChannel,
        idle_tick: int,
        request_tick: int,
        has_responded: bool,
    ) -> None:
        server.connections.add(self)
        self._server = server
        self._channel = channel
        self._state = _IDLE
        self._idle_since_tick = idle_tick
        self._request_tick = request_tick
        is_expected = has_responded or request_tick > 0
        self._deadline_tick = math.inf if is_expected else idle_tick + server.limits.read_ticks
        self._drained_tick = 0.0  # when a reader at the minimum rate has read all that was written
        self._request: HttpRequest | None = None
        self._body: FixedSizeBody | ChunkedBody | None = None
        self._pending = b""
        self._charged_bytes = 0
        self._unsent_bytes = 0
        self._start_ns = 0
        self._is_last_request = False
        self._has_received_eof = False
        self._is_lost = False
        self._write_waiter: asyncio.Future[None] | None = None  # while the send buffer is full

    def refuse_connection(self) -> None:
        """Answer a connection that is past the limit."""
        limit = self._server.limits.max_connections
        error = OverloadedError(f"the process has its limit of {limit} connections")
        self._reject_request(build_problem_response(error))
        self._deadline_tick = self._server.tick + 1

    def continue_response(self, data: bytes, request: HttpRequest, is_last: bool) -> None:
        """Send the rest of a response that the fast path began."""
        self._request, self._is_last_request = request, is_last
        self._write_response((data,))
        self._finish_response(is_last)

    def handle_loss(self) -> None:
        self._is_lost = True
        self._pending, self._body = b"", None
        self._wake_writer()
        # A request in progress still holds memory, so it counts until its handler returns.
        if self._state != _HANDLING:
            self._release_bytes()
            self._server.connections.discard(self)

    def receive_eof(self) -> bool:
        """Return whether the channel should stay open for a response."""
        self._has_received_eof = True
        # A client may shut down its sending side and then wait. TLS cannot be half-closed.
        return self._state in (_HANDLING, _WRITING) and self._channel.can_write_eof

    def pause_writing(self) -> None:
        server, request = self._server, self._request
        self._write_waiter = server.loop.create_future()
        self._unsent_bytes = self._channel.unsent_size
        server.unsent_bytes += self._unsent_bytes
        self._deadline_tick = self._drained_tick + server.limits.write_ticks
        if request is not None and request.head.method != "GET":
            server.unread_replies.add_reply(self._channel, request.resource_id, self._unsent_bytes)

    def resume_writing(self) -> None:
        self._wake_writer()

    def receive_data(self, data: bytes) -> None:
        state = self._state
        try:
            if state <= _HEAD:
                self._receive_head(data)
            elif state == _BODY:
                self._receive_body(data)
            elif state != _CLOSING:
                self._store_pipelined(data)
        except ForklineError as error:
            self._reject_request(build_problem_response(error))

    def check_deadline(self, idle_ticks: int) -> None:
        """Close the connection if the client is late, or has been idle for over `idle_ticks`."""
        tick, state = self._server.tick, self._state
        if state in (_IDLE, _CLOSING) and self._channel.unsent_size and tick < self._drained_tick:
            return  # The end of the last response waits behind the rest of it.
        if state == _IDLE:
            deadline_tick = min(self._deadline_tick, self._idle_since_tick + idle_ticks)
            if tick > deadline_tick and not self._request_tick:
                self._close_channel()
        elif tick <= self._deadline_tick:
            return
        elif state in (_HEAD, _BODY):
            part = "head" if state == _HEAD else "body"
            error = RequestTimeoutError(f"the request {part} arrived too slowly")
            self._reject_request(build_problem_response(error))
            self._deadline_tick = tick + 1
        elif state == _CLOSING or self._write_waiter is not None:
            self._channel.reset()

    def _receive_head(self, data: bytes) -> None:
        request_tick, self._request_tick = self._request_tick or self._server.tick, 0
        if self._state == _HEAD:
            data, self._pending = self._pending + data, b""
            self._release_bytes()
        head_size = data.find(HEAD_END, 0, MAX_HEAD_BYTES) + len(HEAD_END)
        if head_size < len(HEAD_END):
            self._store_partial_head(data)
            return
        request = self._request = self._server.application.prepare_request(data[:head_size])
        body_size = request.head.body_size
        # A client repeats a request whose URLs were unknown, which must need no second handshake.
        max_size = MAX_REPEATED_BODY_BYTES if request.url_digests else 0
        if request.rejection is not None and (body_size is None or body_size > max_size):
            self._reject_request(request.rejection)
        elif body_size == len(data) - head_size:
            self._charge_bytes(body_size)
            self._dispatch_request(request, data[head_size:])
        else:
            self._begin_body(request, data[head_size:], request_tick)

    def _store_partial_head(self, data: bytes) -> None:
        if len(data) >= MAX_HEAD_BYTES:
            raise HeadersTooLargeError(
                f"the request line and headers exceed the limit of {MAX_HEAD_BYTES} bytes"
            )
        if self._state == _IDLE:
            if not data.strip(b"\r\n"):
                return  # Some clients send an empty line after a body.
            validate_head_prefix(data)
            self._state = _HEAD
            self._deadline_tick = self._server.tick + self._server.limits.read_ticks
        self._charge_bytes(len(data))
        self._pending = data

    def _begin_body(self, request: HttpRequest, data: bytes, request_tick: int) -> None:
        body_size = request.head.body_size
        # Only received bytes are charged: a declared size alone must not exhaust the budget.
        self._server.check_budget(body_size or 0, body_size or 0)
        self._body = ChunkedBody() if body_size is None else FixedSizeBody(body_size)
        self._state = _BODY
        self._deadline_tick = request_tick + self._server.limits.read_ticks
        if request.head.expects_continue and body_size != 0 and not data:
            self._channel.write_buffers((CONTINUE,))
        self._receive_body(data)

    def _receive_body(self, data: bytes) -> None:
        request, body, limits = self._request, self._body, self._server.limits
        assert request is not None
        assert body is not None
        self._charge_bytes(len(data))
        remainder = body.feed_data(data)
        if body.content.tell() > request.max_body_size:
            raise LimitExceededError(f"the body exceeds the limit of {request.max_body_size} bytes")
        if remainder is None:
            self._deadline_tick = min(
                self._deadline_tick + len(data) / limits.min_bytes_per_tick,
                self._server.tick + limits.read_ticks,
            )
            return
        self._body, self._pending = None, remainder
        self._dispatch_request(request, body.content.getvalue())

    def _store_pipelined(self, data: bytes) -> None:
        if self._is_last_request:
            return
        try:
            self._charge_bytes(len(data))
        except OverloadedError:
            self._is_last_request = True  # The client sends the unanswered requests again.
            return
        self._pending += data
        self._channel.pause_reading()

    def _dispatch_request(self, request: HttpRequest, body: bytes) -> None:
        self._state = _HANDLING
        self._start_ns = perf_counter_ns()
        self._server.application.handle_request(
            request, body, self._send_response, self._channel.has_hangup
        )

    def _reject_request(self, response: Response) -> None:
        """Respond without reading the rest of the request, which ends the connection."""
        self._is_last_request = True
        self._body = None
        self._start_ns = perf_counter_ns()
        self._send_response(response)

    def _send_response(self, response: Response) -> None:
        server, request = self._server, self._request
        head = UNPARSED_HEAD if request is None else request.head
        if len(response.body) > WRITE_BUFFER_BYTES and head.method == "GET":
            response = server.admit_response(response)
        server.metrics.count_response(request, response.status, perf_counter_ns() - self._start_ns)
        is_last = self._is_last_request or server.is_draining or not head.is_keep_alive
        if response.stream is not None:
            server.tasks.start(self._send_stream(head, response, is_last or head.is_http_10))
            return
        if not self._channel.is_closing:
            self._write_response(encode_response(head, response, server.common_headers, is_last))
        self._finish_response(is_last)

    async def _send_stream(self, head: RequestHead, response: Response, is_last: bool) -> None:
        assert response.stream is not None
        try:
            async with contextlib.aclosing(response.stream):
                async for parts in encode_stream(
                    head, response, self._server.common_headers, is_last
                ):
                    if self._channel.is_closing:
                        break
                    self._write_response(parts)
                    await (self._write_waiter or asyncio.sleep(0))
        except Exception:
            logger.exception("response stream failed", extra={"path": head.path})
            self._server.metrics.count_failed_stream()
            self._channel.reset()
        self._finish_response(is_last)

    def _write_response(self, buffers: Sequence[bytes]) -> None:
        tick, rate = self._server.tick, self._server.limits.min_bytes_per_tick
        start_tick = min(max(self._drained_tick, tick), tick + MAX_READ_AHEAD_BYTES / rate)
        self._drained_tick = start_tick + sum(map(len, buffers)) / rate
        self._channel.write_buffers(buffers)

    def _finish_response(self, is_last: bool) -> None:
        self._state, self._request = _WRITING, None
        self._release_bytes(kept_bytes=len(self._pending))
        if self._is_lost:
            self._server.connections.discard(self)
        elif self._write_waiter is not None:
            self._write_waiter.add_done_callback(lambda _: self._finish_response(is_last))
        elif is_last or self._is_last_request:
            self._close_after_response()
        elif self._pending:
            # Through the loop, so that a long pipeline neither recurses nor delays other clients.
            self._server.loop.call_soon(self._process_pipelined)
        elif self._has_received_eof:
            self._close_channel()
        elif self._channel.release():
            self._server.connections.discard(self)
        else:
            self._begin_idle()

    def _process_pipelined(self) -> None:
        if self._channel.is_closing:
            return
        data, self._pending = self._pending, b""
        self._release_bytes()
        self._begin_idle()
        self.receive_data(data)
        if self._has_received_eof:
            if self._state <= _BODY:
                self._close_channel()
        elif self._state <= _BODY or not self._pending:
            self._channel.resume_reading()

    def _begin_idle(self) -> None:
        self._state = _IDLE
        self._idle_since_tick = self._server.tick
        self._deadline_tick = math.inf

    def _close_after_response(self) -> None:
        if self._has_received_eof or not (self._is_last_request or self._pending):
            self._close_channel()
            return
        # Closing with unread input sends a reset, which can destroy the response before the
        # client reads it (RFC 9112, section 9.6). Discard input until the client closes.
        self._state, self._pending = _CLOSING, b""
        self._deadline_tick = self._server.tick + self._server.limits.read_ticks
        self._release_bytes()
        if not self._channel.is_closing:
            self._channel.resume_reading()
            if self._channel.can_write_eof:
                self._channel.write_eof()

    def _close_channel(self) -> None:
        self._state = _CLOSING
        self._deadline_tick = self._server.tick + self._server.limits.read_ticks
        self._channel.close()

    def _wake_writer(self) -> None:
        self._server.unread_replies.discard_reply(self._channel)
        self._server.unsent_bytes -= self._unsent_bytes
        self._unsent_bytes = 0
        waiter, self._write_waiter = self._write_waiter, None
        if waiter is not None and not waiter.done():
            waiter.set_result(None)

    def _charge_bytes(self, size: int) -> None:
        if size:
            self._server.check_budget(size, self._charged_bytes + size)
            self._server.buffered_bytes += size
            self._charged_bytes += size

    def _release_bytes(self, kept_bytes: int = 0) -> None:
        self._server.buffered_bytes -= self._charged_bytes - kept_bytes
        self._charged_bytes = kept_bytes
