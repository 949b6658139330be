"""One HTTP/1.1 connection, parsed by httptools.

A sandbox typically sends one record and exits, so the time to import an HTTP library would be
most of its cost. journal/client-transport.md has the comparison.
"""

import asyncio
import socket
import ssl
import sys
import time
from typing import cast

import httptools

MAX_BUFFERED_BYTES = 2**21  # reading pauses above this, so a slow consumer slows the sender
# A TLS transport takes a write whole and then hides its progress, so a body is written in slices.
BODY_SLICE_BYTES = 2**16
# A restarted host answers a TCP keepalive with RST. The count is Linux's maximum, so that a
# connection outlasts a partition of four minutes.
_KEEPALIVE_OPTIONS = {
    "TCP_KEEPALIVE" if sys.platform == "darwin" else "TCP_KEEPIDLE": 2,
    "TCP_KEEPINTVL": 2,
    "TCP_KEEPCNT": 127,
}


class NodeConnection(asyncio.Protocol):
    """Carries one exchange at a time. Every failure is an `OSError`."""

    _transport: asyncio.Transport

    def __init__(self) -> None:
        self.status = 0  # 0 until the reply's headers are complete
        self.headers: dict[bytes, bytes] = {}  # by lower-case name
        self.address = ""  # the IP address of the other end
        self._requested_at = time.monotonic()  # of the latest request, or else of the connection
        self._loop = asyncio.get_running_loop()
        self._parser = httptools.HttpResponseParser(self)
        self._chunks: list[bytes] = []
        self._buffered_size = 0
        self._is_reply_complete = True
        self._is_keep_alive = True
        self._is_lost = False
        self._unwritten_body = memoryview(b"")
        self._is_writing_paused = False
        self._error: OSError | None = None
        self._waiter: asyncio.Future[bool] | None = None

    @property
    def is_reusable(self) -> bool:
        """Whether another request may be sent. A node can reply before it has read the request."""
        return (
            self._is_reply_complete
            and self._is_keep_alive
            and not (self._chunks or self._transport.is_closing())
            and not self._count_unsent_bytes()
        )

    def is_silent(self, min_seconds: float) -> bool:
        """Return whether its handshake or request has had no reply for `min_seconds`."""
        is_waiting = not (self.status or self._is_lost or self._transport.is_closing())
        return is_waiting and time.monotonic() - self._requested_at >= min_seconds

    def send_request(self, head: bytes, body: bytes) -> None:
        """Start an exchange."""
        self.status, self.headers, self._is_reply_complete = 0, {}, False
        self._requested_at = time.monotonic()
        if self._transport.is_closing():
            raise ConnectionError("the connection was closed")
        if len(body) <= BODY_SLICE_BYTES:
            self._transport.write(head + body)
        else:
            self._transport.set_write_buffer_limits(BODY_SLICE_BYTES)
            self._transport.write(head)
            self._unwritten_body = memoryview(body)
            self._write_body()

    async def read_head(self, timeout_seconds: float) -> None:
        """Wait until `status` and `headers` are set."""
        while not self.status:
            await self._wait_for_data(timeout_seconds)

    async def start_tls(self, context: ssl.SSLContext, host: str) -> None:
        """Continue with TLS to `host`, on a new connection or in a proxy's tunnel."""
        # The reply to CONNECT has no length, so the parser would take all that follows as its body.
        self._parser = httptools.HttpResponseParser(self)
        self._is_reply_complete = True
        tunnel = await self._loop.start_tls(self._transport, self, context, server_hostname=host)
        if tunnel is None:  # after `abort`
            raise ConnectionError("the connection was closed during its TLS handshake")
        self._transport = tunnel

    async def read_chunk(self, timeout_seconds: float) -> bytes:
        """Return the next part of the reply's body, or b"" at its end."""
        while not (self._chunks or self._is_reply_complete):
            await self._wait_for_data(timeout_seconds)
        chunk = b"".join(self._chunks)
        self._chunks.clear()
        if self._buffered_size > MAX_BUFFERED_BYTES and not self._transport.is_closing():
            self._transport.resume_reading()
        self._buffered_size = 0
        return chunk

    def abort(self) -> None:
        """Close the connection without flushing it."""
        # An asyncio transport that ended by flushing its buffer raises `AttributeError` here.
        if not self._is_lost:
            self._transport.abort()

    def _write_body(self) -> None:
        while self._unwritten_body and not (
            self._is_writing_paused or self._transport.is_closing()
        ):
            body = self._unwritten_body
            # An empty slice would still retain the body.
            self._unwritten_body = body[BODY_SLICE_BYTES:] or memoryview(b"")
            self._transport.write(body[:BODY_SLICE_BYTES])

    def _count_unsent_bytes(self) -> int:
        return len(self._unwritten_body) + self._transport.get_write_buffer_size()

    async def _wait_for_data(self, timeout_seconds: float) -> None:
        if self._error:
            raise self._error
        unsent_size = self._count_unsent_bytes()
        self._waiter = self._loop.create_future()
        timer = self._loop.call_later(timeout_seconds, self._wake_reader, False)
        try:
            has_data = await self._waiter
        finally:
            timer.cancel()
        # A slow upload that still progresses is not a silent node.
        if not has_data and unsent_size == self._count_unsent_bytes():
            raise TimeoutError(f"nothing received for {timeout_seconds:g} s")

    def _wake_reader(self, has_data: bool = True) -> None:
        if self._waiter and not self._waiter.done():
            self._waiter.set_result(has_data)

    # Callbacks of asyncio.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self.address = (transport.get_extra_info("peername") or [""])[0]
        tcp_socket = transport.get_extra_info("socket")
        tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for name, value in _KEEPALIVE_OPTIONS.items():
            tcp_socket.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)

    def pause_writing(self) -> None:
        self._is_writing_paused = True

    def resume_writing(self) -> None:
        self._is_writing_paused = False
        self._loop.call_soon(self._write_body)

    def data_received(self, data: bytes) -> None:
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            self._error = ConnectionError(f"the reply is not HTTP/1.1: {error}")
            self.abort()
        if self._buffered_size > MAX_BUFFERED_BYTES and not self._transport.is_closing():
            self._transport.pause_reading()
        self._wake_reader()

    def connection_lost(self, error: Exception | None) -> None:
        self._is_lost = True
        is_framed = b"content-length" in self.headers or b"transfer-encoding" in self.headers
        if self.status and not (is_framed or error or self._error):
            self._is_reply_complete = True
        self._error = self._error or ConnectionError(str(error or "the connection was closed"))
        self._wake_reader()

    # Callbacks of httptools.

    def on_message_begin(self) -> None:
        if self._is_reply_complete:
            raise ConnectionError("unsolicited reply")

    def on_header(self, name: bytes, value: bytes) -> None:
        self.headers[name.lower()] = value

    def on_headers_complete(self) -> None:
        status = self._parser.get_status_code()
        self.status = status if status >= 200 else 0  # An interim reply precedes the real one.
        self._is_keep_alive = self._parser.should_keep_alive()

    def on_body(self, chunk: bytes) -> None:
        if chunk:
            self._chunks.append(chunk)
            self._buffered_size += len(chunk)

    def on_message_complete(self) -> None:
        self._is_reply_complete = bool(self.status)
