"""All client sockets of a process, on one epoll instance that the event loop watches.

The kernels own a connection while it is idle or carries an ordinary submission. For any other
request it gets a channel and an `HttpConnection`, until it is idle again.
"""

import fcntl
import logging
import os
import resource
import select
import socket
import time
from collections import OrderedDict

import numpy as np

from forkline.records.kernels.workspace import thread_memory
from forkline.server.http.channels import SocketChannel
from forkline.server.http.fast_path import FastPath
from forkline.server.http.http_context import ServerContext
from forkline.server.http.http_limits import KERNEL_UNSENT_BYTES, READ_BYTES
from forkline.server.http.kernel_callbacks import KernelCallbacks
from forkline.server.http.kernels import socket_kernels
from forkline.server.http.kernels.poll_state import (
    CLOSED,
    GENERAL,
    HAS_UNKNOWN_HEAD,
    IS_PAST_LIMIT,
    MAX_POLL_TLS_ACCEPTS,
    RECEIVING,
)
from forkline.server.http.server_connection import HttpConnection
from forkline.server.http.starvation import StarvationDetector
from forkline.server.http.transports import (
    ContextSelector,
    PlainTransport,
    SocketTransport,
    TlsTransport,
)

logger = logging.getLogger(__name__)

_ONE_WAKEUP = select.EPOLLIN | select.EPOLLONESHOT
_LISTEN_BACKLOG = 65_535  # the kernel caps it at net.core.somaxconn
_ACCEPT_RETRY_SECONDS = 0.5
_POLL_INTERVAL_SECONDS = 0.002
# An acknowledgement passes through several callbacks, each in its own iteration of the loop.
_ITERATIONS_BETWEEN_POLLS = 4
_MAX_READ_SECONDS = 0.003  # of the general path in one poll
_MAX_HANDSHAKE_SECONDS = 0.003  # of new TLS sessions in one poll


class SocketPoller:
    """Accepts the connections of `listener`, and moves each between the two paths.

    Either the event loop watches the epoll instance, or a poll is scheduled, or one is running.
    Work that no event will report therefore needs `schedule_poll`.
    """

    def __init__(
        self,
        server: ServerContext,
        listener: socket.socket,
        tls: ContextSelector | None,
        starvation: StarvationDetector,
    ) -> None:
        self.states, self.state = server.poll_states, server.poll_state
        # Queued handshakes must not use up the limit, past which a handshake only earns a 429.
        max_queue_length = max(server.limits.max_connections // 2, MAX_POLL_TLS_ACCEPTS)
        self._tls = None if tls is None else TlsTransport(tls, max_queue_length)
        self.transport: SocketTransport = self._tls or PlainTransport()
        self.read_buffer = memoryview(bytearray(READ_BYTES))
        self._callbacks = KernelCallbacks(self.state, self.transport)
        self._server = server
        self._starvation = starvation
        self._loop = server.loop
        self._listener = listener
        self._epoll = select.epoll()
        # Adding an epoll instance to another visits all of its descriptors. The loop therefore
        # always watches this outer instance, in which `_epoll` is armed for one event at a time.
        self._wakeup_epoll = select.epoll()
        self._wakeup_epoll.register(self._epoll, _ONE_WAKEUP)
        self._workspace = thread_memory.workspace
        self._fast_path = FastPath(server, self.open_channel, self.schedule_poll)
        self._channels: dict[int, SocketChannel] = {}
        self._ready_channels: OrderedDict[SocketChannel, None] = OrderedDict()
        self._unknown_heads: set[int] = set()  # descriptors whose input may yield a template
        self._is_armed = True
        self._is_poll_due = False  # scheduled or running
        self._is_closed = False
        self._connections = self.state["connections"]
        self._handoffs = self.state["handoffs"]
        self._received = self.state["received"].data
        self.state["epoll"], self.state["listener"] = self._epoll.fileno(), listener.fileno()
        self.state["max_connections"] = server.limits.max_connections
        self.state["target_delay_ns"] = server.limits.target_queue_delay_seconds * 1e9
        self.state["max_delay_ns"] = server.limits.max_queue_delay_seconds * 1e9
        self.state["burst_ns"] = server.limits.burst_seconds * 1e9
        self.state["max_refusal_ratio"] = server.limits.max_refusal_ratio
        credit = server.limits.max_refusal_ratio * server.limits.max_connections
        self.state["refusal_credit"] = self.state["max_refusal_credit"] = credit

    def start_accepting(self) -> None:
        # Grow the descriptor table now. Each doubling blocks a threaded process for about 30 ms.
        limit = min(
            resource.getrlimit(resource.RLIMIT_NOFILE)[0], 2 * self._server.limits.max_connections
        )
        os.close(fcntl.fcntl(self._listener, fcntl.F_DUPFD_CLOEXEC, limit - 1))
        self._listener.setblocking(False)
        self._listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)  # inherited
        self._listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, KERNEL_UNSENT_BYTES)
        self._listener.listen(_LISTEN_BACKLOG)
        self._epoll.register(self._listener, select.EPOLLIN | select.EPOLLET)
        self._loop.add_reader(self._wakeup_epoll.fileno(), self._handle_readiness)
        self.schedule_poll()

    def stop_accepting(self) -> None:
        """Accept the queued connections, which closing would reset, and close the listener."""
        self.state["is_listener_ready"] = True
        for _ in range(_LISTEN_BACKLOG):
            self._poll_sockets()
            if not self.state["is_listener_ready"]:
                break
        self._epoll.unregister(self._listener)
        self.state["listener"], self.state["is_listener_ready"] = -1, False
        self._listener.close()
        self.schedule_poll()

    def close_connections(self) -> None:
        """End every connection and stop polling. Later responses are dropped."""
        self._fast_path.is_closed = self._is_closed = True
        for channel in list(self._channels.values()):
            channel.reset()
        for descriptor in np.flatnonzero(self._get_connections()["state"] != CLOSED).tolist():
            socket_kernels.close_connection(self.states, descriptor)
        self._loop.remove_reader(self._wakeup_epoll.fileno())
        self._wakeup_epoll.close()
        self._epoll.close()

    def check_deadlines(self, idle_ticks: int) -> None:
        """Apply the timeouts of `HttpConnection.check_deadline` to the kernels' connections."""
        tick = self.state["tick"] = self._server.tick
        rows = self._get_connections()
        if self._tls:  # These clients wait for the server, so their timeouts have not begun.
            rows["idle_tick"][list(self._tls.handshakes)] = tick
        is_waiting = (rows["state"] == RECEIVING) & ~rows["is_queued"]
        has_input = rows["input_size"] > 0
        first_ticks = min(idle_ticks, self._server.limits.read_ticks)
        idle_until = rows["idle_tick"] + np.where(rows["has_responded"], idle_ticks, first_ticks)
        for descriptor in np.flatnonzero(is_waiting & ~has_input & (tick > idle_until)).tolist():
            socket_kernels.close_connection(self.states, descriptor)
        # The general path judges the pace of a body that takes more than a tick.
        is_slow = (rows["state"] == RECEIVING) & has_input & (tick > rows["request_tick"] + 1)
        for descriptor in np.flatnonzero(is_slow).tolist():
            self.open_channel(descriptor)

    def open_channel(self, descriptor: int) -> SocketChannel:
        """Move a connection from the kernels to the general path."""
        is_registered, has_hangup, has_responded, idle_tick, request_tick = (
            socket_kernels.acquire_connection(self.states, descriptor)
        )
        channel = self._channels[descriptor] = SocketChannel(
            self, descriptor, request_tick > 0, has_hangup
        )
        channel.connection = HttpConnection(
            self._server, channel, idle_tick, request_tick, has_responded
        )
        if is_registered:
            self.schedule_read(channel)
        else:
            channel.reset()
        return channel

    def take_input(self, descriptor: int) -> tuple[bytes, bool]:
        """Return what the kernels received and declined, and whether the socket may have more."""
        data = bytes(self._received[: socket_kernels.take_input(self.states, descriptor)])
        if descriptor in self._unknown_heads:
            self._unknown_heads.remove(descriptor)
            self._fast_path.add_template(data)
        return data, bool(self._connections[descriptor]["is_readable"])

    def release_channel(self, channel: SocketChannel, is_readable: bool) -> None:
        del self._channels[channel.descriptor]
        del channel.connection  # a reference cycle
        socket_kernels.release_connection(self.states, channel.descriptor, is_readable)
        if is_readable:
            self.schedule_poll()

    def close_channel(self, channel: SocketChannel) -> None:
        del self._channels[channel.descriptor]
        self._unknown_heads.discard(channel.descriptor)
        socket_kernels.close_connection(self.states, channel.descriptor)
        self._loop.call_soon(_report_loss, channel)

    def watch_output(self, descriptor: int, is_watched: bool) -> None:
        self._epoll.modify(descriptor, socket_kernels.READ_EVENTS | select.EPOLLOUT * is_watched)

    def schedule_read(self, channel: SocketChannel) -> None:
        self._ready_channels[channel] = None
        self.schedule_poll()

    def schedule_poll(self) -> None:
        if not self._is_poll_due:
            self._is_poll_due = True
            self._loop.call_soon(self._run_poll)

    def _get_connections(self) -> np.ndarray:
        return self._connections[: self.state["descriptor_end"]]  # type: ignore[no-any-return]

    def _handle_readiness(self) -> None:
        if self._wakeup_epoll.poll(0, 1):
            self._is_armed = False
        if not self._is_poll_due:
            self._is_poll_due = True
            self._run_poll()

    def _defer_poll(self, iteration_count: int) -> None:
        if iteration_count:
            self._loop.call_soon(self._defer_poll, iteration_count - 1)
        else:
            self._run_poll()

    def _run_poll(self) -> None:
        if self._is_closed:
            return
        has_backlog, is_paced = True, False
        try:
            has_backlog, is_paced = self._poll_sockets()
            self._starvation.record_poll(has_backlog)
        finally:
            if has_backlog or self._ready_channels or self.state["queue_length"]:
                self._defer_poll(_ITERATIONS_BETWEEN_POLLS if has_backlog else 1)
            elif is_paced:
                self._loop.call_later(_POLL_INTERVAL_SECONDS, self._run_poll)
            else:
                self._is_poll_due = False
                if not self._is_armed:
                    self._is_armed = True
                    self._wakeup_epoll.modify(self._epoll, _ONE_WAKEUP)

    def _poll_sockets(self) -> tuple[bool, bool]:
        """Return whether the kernels have work left, and whether to wait before the next poll."""
        server = self._server
        (
            converted_count,
            refused_count,
            handoff_count,
            accepted_count,
            errno,
            has_backlog,
            is_paced,
            is_urgent,
        ) = socket_kernels.poll_sockets(
            self.states, self._workspace, time.time(), server.get_kernel_budget()
        )
        if accepted_count:
            server.metrics.count_connections(accepted_count)
        if errno:
            logger.warning("accepting a connection failed: %s", os.strerror(errno))
            self._loop.call_later(_ACCEPT_RETRY_SECONDS, self._resume_accepting)
        if handoff_count:
            self._dispatch_events(self._handoffs[:handoff_count].tolist())
        if converted_count:
            self._fast_path.schedule_submission(is_urgent)
        if refused_count:
            self._fast_path.send_refusals()
        if self._ready_channels:
            self._read_channels()
        if self._tls and self._tls.handshakes:
            self._tls.start_sessions(_MAX_HANDSHAKE_SECONDS)
            has_backlog |= bool(self._tls.handshakes)
        return has_backlog, is_paced

    def _dispatch_events(self, events: list[list[int]]) -> None:
        for descriptor, mask in events:
            if channel := self._channels.get(descriptor):
                channel.handle_events(mask)
            elif self._connections[descriptor]["state"] == GENERAL:
                if mask & HAS_UNKNOWN_HEAD:
                    self._unknown_heads.add(descriptor)
                channel = self.open_channel(descriptor)
                if mask & IS_PAST_LIMIT:
                    channel.connection.refuse_connection()

    def _read_channels(self) -> None:
        """Give each ready channel at most one read, in order, until the time is used."""
        deadline = time.perf_counter() + _MAX_READ_SECONDS
        for _ in range(len(self._ready_channels)):
            self._ready_channels.popitem(last=False)[0].read_input()
            if time.perf_counter() > deadline:
                return

    def _resume_accepting(self) -> None:
        self.state["is_listener_ready"] = self.state["listener"] >= 0
        self.schedule_poll()


def _report_loss(channel: SocketChannel) -> None:
    channel.connection.handle_loss()
    del channel.connection  # a reference cycle
