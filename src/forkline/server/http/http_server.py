"""The HTTP server of one process: its start, its tick and its shutdown."""

import asyncio
import socket
from collections.abc import Callable
from email.utils import formatdate

from forkline.server.http.http_context import HttpApplication, HttpMetrics, ServerContext
from forkline.server.http.http_limits import ConnectionLimits
from forkline.server.http.poller import SocketPoller
from forkline.server.http.starvation import StarvationDetector
from forkline.server.http.transports import ContextSelector

_PRESSURE_FRACTION = 0.9
_DRAIN_POLL_SECONDS = 0.01


class HttpServer(ServerContext):
    """Serves `application` on one listening socket."""

    def __init__(
        self,
        application: HttpApplication,
        limits: ConnectionLimits,
        metrics: HttpMetrics,
        listener: socket.socket,
        tls: ContextSelector | None,
        on_starvation: Callable[[], None] = lambda: None,
    ) -> None:
        super().__init__(application, limits, metrics)
        self._poller = SocketPoller(self, listener, tls, StarvationDetector(on_starvation))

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

    def _advance_tick(self) -> None:
        limits = self.limits
        self._timer = self.loop.call_later(limits.tick_seconds, self._advance_tick)
        self.tick += 1
        date_line = f"Date: {formatdate(usegmt=True)}\r\n".encode()
        self.common_headers = date_line + self.application.common_headers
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
