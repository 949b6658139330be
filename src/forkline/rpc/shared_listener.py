"""One TCP port for several processes, so that a node's ports do not depend on its core count.

A caller's first byte is the index of the process that it needs. Whichever process accepts the
connection reads that byte, and passes the file descriptor on. No other byte is copied.
"""

import asyncio
import socket
import ssl
from collections.abc import Callable, Sequence
from contextlib import suppress

from forkline.rpc.peer_connection import HANDSHAKE_TIMEOUT_SECONDS
from forkline.utils.concurrency import BackgroundTasks

MAX_PROCESS_COUNT = 256


class SharedListener:
    """One process's share of a listening socket."""

    def __init__(
        self, listener: socket.socket, inbox: socket.socket, outboxes: Sequence[socket.socket]
    ) -> None:
        self._listener, self._inbox, self._outboxes = listener, inbox, outboxes
        self._loop: asyncio.AbstractEventLoop | None = None
        self._handshakes = BackgroundTasks()

    def start_serving(
        self, create_protocol: Callable[[], asyncio.BaseProtocol], tls: ssl.SSLContext | None
    ) -> None:
        """Route new connections, and serve those for this process, until `close`."""
        loop = self._loop = asyncio.get_running_loop()

        async def serve_connection(connection: socket.socket) -> None:
            with suppress(OSError):
                await loop.connect_accepted_socket(create_protocol, connection, ssl=tls)

        def receive_connection() -> None:
            with suppress(BlockingIOError):
                for descriptor in socket.recv_fds(self._inbox, 1, 1)[1]:
                    self._handshakes.start(serve_connection(socket.socket(fileno=descriptor)))

        loop.add_reader(self._listener.fileno(), self._route_connection)
        loop.add_reader(self._inbox.fileno(), receive_connection)

    def is_serving(self) -> bool:
        return self._loop is not None

    def close(self) -> None:
        """Once all processes have closed the listener, new connections are refused."""
        for item in self._listener, self._inbox:
            if self._loop:
                self._loop.remove_reader(item.fileno())
            item.close()
        self._loop = None

    def _route_connection(self) -> None:
        """Drop a connection without a valid index, or whose process has too many waiting."""
        with suppress(OSError, IndexError), self._listener.accept()[0] as connection:
            index = connection.recv(1, socket.MSG_DONTWAIT)[0]
            socket.send_fds(self._outboxes[index], [b"\0"], [connection.fileno()])


def share_listener(listener: socket.socket, process_count: int) -> list[SharedListener]:
    """Take ownership of `listener`, and return a share for each process that is forked later."""
    with listener:
        listener.setblocking(False)
        # `accept` then returns a connection only once its first byte has arrived.
        listener.setsockopt(socket.SOL_TCP, socket.TCP_DEFER_ACCEPT, int(HANDSHAKE_TIMEOUT_SECONDS))
        kind = socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK
        pairs = [socket.socketpair(socket.AF_UNIX, kind) for _ in range(process_count)]
        outboxes = [outbox for _, outbox in pairs]
        return [SharedListener(listener.dup(), inbox, outboxes) for inbox, _ in pairs]


def select_process(connection: socket.socket, index: int) -> None:
    """Send the first byte of a new `connection` to a shared listener."""
    with suppress(OSError):  # The first read reports a connection that was reset.
        connection.send(bytes([index]))
