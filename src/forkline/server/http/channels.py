"""The sockets of the general path: non-blocking reads and writes for an `HttpConnection`."""

import contextlib
import select
import socket
import struct
from collections import deque
from collections.abc import Sequence
from itertools import islice
from typing import Protocol

from forkline.server.http.http_limits import READ_BYTES, WRITE_BUFFER_BYTES
from forkline.server.http.kernels.socket_kernels import HANGUP_EVENTS
from forkline.server.http.server_connection import HttpConnection
from forkline.server.http.transports import SocketTransport, duplicate_socket, has_hangup

_MAX_WRITTEN_BUFFERS = 64
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)


class ChannelPoller(Protocol):
    """What a channel needs from `SocketPoller`."""

    transport: SocketTransport
    read_buffer: memoryview  # of READ_BYTES

    def take_input(self, descriptor: int) -> tuple[bytes, bool]: ...

    def watch_output(self, descriptor: int, is_watched: bool) -> None: ...

    def schedule_read(self, channel: "SocketChannel") -> None: ...

    def release_channel(self, channel: "SocketChannel", is_readable: bool) -> None: ...

    def close_channel(self, channel: "SocketChannel") -> None: ...


class SocketChannel:
    """A `ByteChannel` on an edge-triggered socket of `poller`.

    It is among the poller's ready channels whenever it may have input and reading is not paused.
    It reports its end to `server_connection` through the event loop, and once.
    """

    connection: HttpConnection

    def __init__(
        self, poller: ChannelPoller, descriptor: int, has_input: bool, has_hangup: bool
    ) -> None:
        self.descriptor = descriptor
        self.can_write_eof = poller.transport.can_write_eof
        self.is_closing = False
        self.unsent_size = 0
        self._poller = poller
        self._has_input = has_input  # that the kernels received
        self._has_hangup = has_hangup
        self._is_readable = True
        self._is_reading_paused = False
        self._has_read_eof = False
        self._is_writing_paused = False
        self._is_eof_unsent = False
        self._is_detached = False
        self._unsent: deque[memoryview] = deque()

    def handle_events(self, mask: int) -> None:
        if self._unsent:
            self._flush_output()
        if mask & (select.EPOLLIN | HANGUP_EVENTS):
            self._is_readable = True
            self._has_hangup |= bool(mask & HANGUP_EVENTS)
            self._schedule_read()

    def read_input(self) -> None:
        """Pass at most one read to the connection."""
        if not self._should_read():
            return
        if self._has_input:
            self._has_input = False
            data, self._is_readable = self._poller.take_input(self.descriptor)
        else:
            buffer = self._poller.read_buffer
            try:
                data = bytes(buffer[: self._poller.transport.read_into(self.descriptor, buffer)])
            except BlockingIOError:
                self._is_readable = False
                return
            except OSError:
                self._detach_socket()
                return
            finally:
                if self._unsent:  # The read may have completed a TLS handshake.
                    self._flush_output()
            self._is_readable = self._has_hangup or len(data) >= READ_BYTES // 2
        if self.is_closing:
            return
        if data:
            self.connection.receive_data(data)
        else:
            self._deliver_eof()
        self._schedule_read()

    def has_hangup(self) -> bool:
        # The descriptor of a closing channel may already belong to another socket.
        return self.is_closing or has_hangup(self.descriptor)

    def pause_reading(self) -> None:
        self._is_reading_paused = True

    def resume_reading(self) -> None:
        self._is_reading_paused = False
        self._schedule_read()

    def write_buffers(self, buffers: Sequence[bytes]) -> None:
        if self._is_detached:
            return
        was_empty = not self._unsent
        self._unsent.extend(map(memoryview, filter(None, buffers)))
        self.unsent_size += sum(map(len, buffers))
        if was_empty and self._send_buffers():
            self._poller.watch_output(self.descriptor, True)
            # A view would also retain the bytes that were sent, which no budget counts.
            self._unsent[0] = memoryview(bytes(self._unsent[0]))
        if self.unsent_size > WRITE_BUFFER_BYTES and not self._is_writing_paused:
            self._is_writing_paused = True
            self.connection.pause_writing()

    def write_eof(self) -> None:
        self._is_eof_unsent = bool(self._unsent)
        if not self._unsent and not self._is_detached:
            with contextlib.suppress(OSError), duplicate_socket(self.descriptor) as duplicate:
                duplicate.shutdown(socket.SHUT_WR)

    def close(self) -> None:
        self.is_closing = True
        if not self._unsent:
            self._detach_socket()

    def reset(self) -> None:
        if not self._is_detached:
            with contextlib.suppress(OSError), duplicate_socket(self.descriptor) as duplicate:
                duplicate.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
            self._detach_socket()

    def release(self) -> bool:
        if self._unsent or self.is_closing or self._has_input:
            return False
        self.is_closing = self._is_detached = True
        self._poller.release_channel(self, self._is_readable)
        return True

    def _should_read(self) -> bool:
        return self._is_readable and not (
            self._is_reading_paused or self._has_read_eof or self.is_closing
        )

    def _schedule_read(self) -> None:
        if self._should_read():
            self._poller.schedule_read(self)

    def _deliver_eof(self) -> None:
        self._has_read_eof = True
        if not self.connection.receive_eof():
            self.close()

    def _send_buffers(self) -> bool:
        """Write until the socket is full, and return whether bytes are left."""
        unsent = self._unsent
        while unsent:
            try:
                buffers = list(islice(unsent, _MAX_WRITTEN_BUFFERS))
                size = self._poller.transport.write_buffers(self.descriptor, buffers)
            except BlockingIOError:
                return True
            except OSError:
                self._detach_socket()
                break
            self.unsent_size -= size
            while unsent and size >= len(unsent[0]):
                size -= len(unsent.popleft())
            if size:
                unsent[0] = unsent[0][size:]
        return False

    def _flush_output(self) -> None:
        if self._send_buffers() or self._is_detached:
            return
        if self.is_closing:
            self._detach_socket()
            return
        self._poller.watch_output(self.descriptor, False)
        if self._is_eof_unsent:
            self.write_eof()
        if self._is_writing_paused:
            self._is_writing_paused = False
            self.connection.resume_writing()

    def _detach_socket(self) -> None:
        if not self._is_detached:
            self.is_closing = self._is_detached = True
            self._unsent.clear()
            self.unsent_size = 0
            self._poller.close_channel(self)
