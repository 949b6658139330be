"""The sockets of the general path: non-blocking reads and writes for an `HttpConnection`."""

import contextlib
import os
import select
import socket
import ssl
import struct
from collections import deque
from collections.abc import Sequence
from itertools import islice
from typing import TYPE_CHECKING

from forkline.server.compiled.socket_kernels import HANGUP_EVENTS
from forkline.server.limits import READ_BYTES, WRITE_BUFFER_BYTES

if TYPE_CHECKING:
    from forkline.server.connection import HttpConnection
    from forkline.server.poller import SocketPoller

_MAX_WRITTEN_BUFFERS = 64
_TLS_RECORD_BYTES = 2**14
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)


class SocketChannel:
    """A `ByteChannel` on an edge-triggered socket of `poller`.

    It is among the poller's ready channels whenever it may have input and reading is not paused.
    It reports its end to `connection` through the event loop, and once.
    """

    can_write_eof = True
    connection: "HttpConnection"

    def __init__(
        self, poller: "SocketPoller", descriptor: int, has_input: bool, has_hangup: bool
    ) -> None:
        self.descriptor = descriptor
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
            try:
                data = os.read(self.descriptor, READ_BYTES)
            except BlockingIOError:
                self._is_readable = False
                return
            except OSError:
                self._detach_socket()
                return
            self._is_readable = self._has_hangup or len(data) == READ_BYTES
        if data:
            self._deliver_input(data)
        else:
            self._deliver_eof()
        self._schedule_read()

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
        if self.unsent_size > WRITE_BUFFER_BYTES and not self._is_writing_paused:
            self._is_writing_paused = True
            self.connection.pause_writing()

    def write_eof(self) -> None:
        self._is_eof_unsent = bool(self._unsent)
        if not self._unsent and not self._is_detached:
            with contextlib.suppress(OSError), self._duplicate_socket() as duplicate:
                duplicate.shutdown(socket.SHUT_WR)

    def close(self) -> None:
        self.is_closing = True
        if not self._unsent:
            self._detach_socket()

    def reset(self) -> None:
        if not self._is_detached:
            with contextlib.suppress(OSError), self._duplicate_socket() as duplicate:
                duplicate.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
            self._detach_socket()

    def release(self) -> bool:
        if self._unsent or self.is_closing or self._has_input:
            return False
        self.is_closing = self._is_detached = True
        self._poller.release_channel(self, self._is_readable)
        return True

    def _duplicate_socket(self) -> socket.socket:
        return socket.socket(fileno=os.dup(self.descriptor))

    def _should_read(self) -> bool:
        return self._is_readable and not (
            self._is_reading_paused or self._has_read_eof or self.is_closing
        )

    def _schedule_read(self) -> None:
        if self._should_read():
            self._poller.schedule_read(self)

    def _deliver_input(self, data: bytes) -> None:
        self.connection.receive_data(data)

    def _deliver_eof(self) -> None:
        self._has_read_eof = True
        if not self.connection.receive_eof():
            self.close()

    def _send_buffers(self) -> bool:
        """Write until the socket is full, and return whether bytes are left."""
        unsent = self._unsent
        while unsent:
            try:
                size = os.writev(self.descriptor, list(islice(unsent, _MAX_WRITTEN_BUFFERS)))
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


class TlsChannel(SocketChannel):
    """Encrypts in memory, so that the socket is read and written as any other."""

    can_write_eof = False

    def __init__(self, poller: "SocketPoller", descriptor: int, context: ssl.SSLContext) -> None:
        super().__init__(poller, descriptor, has_input=False, has_hangup=False)
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._context = context
        self._session: ssl.SSLObject | None = None  # created by the first input
        self._is_established = False
        self._early_output: list[bytes] = []  # a refusal of the connection

    @property
    def has_started(self) -> bool:
        """Whether the handshake has cost anything yet."""
        return self._session is not None

    def write_buffers(self, buffers: Sequence[bytes]) -> None:
        if self._session is None or not self._is_established:
            self._early_output += buffers
            return
        try:
            self._session.write(b"".join(buffers))
        except ssl.SSLError:
            self._detach_socket()
        else:
            self._send_ciphertext()

    def close(self) -> None:
        if self._session is not None and self._is_established and not self.is_closing:
            # This writes close_notify. The client's own need not be awaited (RFC 8446, 6.1).
            with contextlib.suppress(ssl.SSLError):
                self._session.unwrap()
            self._send_ciphertext()
        super().close()

    def release(self) -> bool:
        return False

    def _send_ciphertext(self) -> None:
        if self._outgoing.pending:
            super().write_buffers((self._outgoing.read(),))

    def _deliver_input(self, data: bytes) -> None:
        self._incoming.write(data)
        if self._session is None:
            self._session = self._context.wrap_bio(self._incoming, self._outgoing, server_side=True)
        pieces, has_ended = [], False
        try:
            if not self._is_established:
                self._session.do_handshake()
                self._is_established = True
                if self._early_output:
                    self.write_buffers(self._early_output)
            # One read returns all of a TLS record.
            while self._incoming.pending and not has_ended:
                pieces.append(self._session.read(_TLS_RECORD_BYTES))
                has_ended = not pieces[-1]
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError:
            self._is_established, has_ended = False, True
        self._send_ciphertext()
        if any(pieces) and not self.is_closing:
            self.connection.receive_data(b"".join(pieces))
        if has_ended:
            self._deliver_eof()
