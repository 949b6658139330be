"""The state that a process's connections share: clock, budgets and shutdown."""

import asyncio
import socket
import ssl
from collections.abc import Callable
from email.utils import formatdate
from typing import Protocol

from forkline.concurrency import BackgroundTasks
from forkline.errors import OverloadedError
from forkline.server.connection import HttpConnection
from forkline.server.limits import SMALL_BODY_BYTES, ConnectionLimits
from forkline.server.metrics import Metrics
from forkline.server.poller import SocketPoller
from forkline.server.responses import Response, build_problem_response
from forkline.server.routing import Request
from forkline.server.submission import GroupResponder

_PRESSURE_FRACTION = 0.9
_LARGE_BODY_FRACTION = 0.75
_DRAIN_POLL_SECONDS = 0.01


class HttpApplication(Protocol):
    """What a connection needs from the application."""

    def prepare_request(self, head: bytes) -> Request:
        """Return what follows from `head`. Raises `BadRequestError` if it is malformed."""

    def handle_request(
        self, request: Request, body: bytes, respond: Callable[[Response], None]
    ) -> None:
        """Call `respond` exactly once, now or later."""

    def is_plain_submission(self, request: Request) -> bool:
        """Return whether `request` is permitted to submit its body, which is not compressed."""

    def submit_converted(
        self,
        request: Request,
        records: list[bytes],
        request_count: int,
        body_size: int,
        respond: GroupResponder,
    ) -> bool:
        """See `Submitter.submit_converted`."""


class HttpServer:
    """Serves `application` on one listening socket."""

    def __init__(
        self,
        application: HttpApplication,
        limits: ConnectionLimits,
        metrics: Metrics,
        listener: socket.socket,
        tls_context: ssl.SSLContext | None,
    ) -> None:
        self.application = application
        self.limits = limits
        self.metrics = metrics
        self.loop = asyncio.get_running_loop()
        self.connections: set[HttpConnection] = set()  # of the general path
        self.buffered_bytes = 0  # likewise
        self.unsent_bytes = 0
        self.is_draining = False
        # Counts timer expirations, not time, so that a pause of this process times out no client.
        self.tick = 0
        self.date_header = b""
        self.tasks = BackgroundTasks()
        self._poller = SocketPoller(self, listener, tls_context)

    def count_connections(self) -> int:
        return int(self._poller.state["connection_count"])

    def count_buffered_bytes(self) -> int:
        """Return the size of the requests in progress on both paths."""
        return self.buffered_bytes + int(self._poller.state["buffered_bytes"])

    def get_kernel_budget(self) -> int:
        """Return what the kernels may buffer. Within it, `check_budget` would refuse nothing."""
        return int(self.limits.max_buffered_bytes * _LARGE_BODY_FRACTION) - self.buffered_bytes

    async def serve_requests(self, stop: asyncio.Event, drain_timeout_seconds: float) -> None:
        """Serve until `stop` is set, then finish the requests in progress."""
        self._advance_tick()
        try:
            self._poller.start_accepting()
            await stop.wait()
            # Each response now says "Connection: close". An idle connection stays open for a
            # tick, because closing it could cross a request that its client has just sent.
            self.is_draining = True
            self._poller.stop_accepting()
            deadline = self.loop.time() + drain_timeout_seconds
            while (self.connections or self.count_connections()) and self.loop.time() < deadline:
                await asyncio.sleep(_DRAIN_POLL_SECONDS)
        finally:
            self._timer.cancel()
            self._poller.close_connections()

    def check_budget(self, added_bytes: int, message_bytes: int) -> None:
        """Raise `OverloadedError` unless a message of `message_bytes` may buffer `added_bytes`."""
        limit: float = self.limits.max_buffered_bytes
        if message_bytes > SMALL_BODY_BYTES:
            limit *= _LARGE_BODY_FRACTION
        if self.count_buffered_bytes() + added_bytes > limit:
            raise OverloadedError(f"the process buffers its limit of {limit:.0f} bytes")

    def admit_response(self, response: Response) -> Response:
        """Return `response`, or a 429 if too many earlier ones still wait for their clients."""
        if response.stream is not None or self.unsent_bytes <= self.limits.max_buffered_bytes:
            return response
        return build_problem_response(
            OverloadedError(f"{self.unsent_bytes} bytes of responses are waiting for their clients")
        )

    def _advance_tick(self) -> None:
        limits = self.limits
        self._timer = self.loop.call_later(limits.tick_seconds, self._advance_tick)
        self.tick += 1
        self.date_header = f"Date: {formatdate(usegmt=True)}\r\n".encode()
        idle_ticks = limits.idle_ticks
        if self.is_draining:
            idle_ticks = 1
        elif self.count_connections() > _PRESSURE_FRACTION * limits.max_connections:
            idle_ticks = limits.idle_ticks_under_pressure
        for connection in list(self.connections):
            connection.check_deadline(idle_ticks)
        self._poller.check_deadlines(idle_ticks)
        buffered_bytes = self.count_buffered_bytes() + self.unsent_bytes
        self.metrics.set_usage(self.count_connections(), buffered_bytes)
