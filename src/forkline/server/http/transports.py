"""Non-blocking reads and writes of client descriptors, plain or through TLS, for both paths."""

import contextlib
import os
import select
import socket
import ssl
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from typing import Protocol, TypeAlias

from forkline.server.http.handshake_queue import HandshakeQueue

_TLS_READ_BYTES = 2**16
_TLS_WRITE_BYTES = 2**18
_TLS_RECORD_BYTES = 2**14
# A HelloRetryRequest is cheap, and leaves the costly step to the queue of established connections.
_MAX_STARTED_SESSIONS = 6
# A TLS record with one byte of content has 30 bytes at most, and a handshake a few thousand.
_MAX_TLS_EXPANSION, _MAX_HANDSHAKE_BYTES = 32, 2**17

# Returns the TLS context of a connection, given its first input.
ContextSelector: TypeAlias = Callable[[bytes], ssl.SSLContext]


class SocketTransport(Protocol):
    """Both calls raise `BlockingIOError` instead of waiting, and `OSError` for a lost client."""

    can_write_eof: bool

    def read_into(self, descriptor: int, buffer: memoryview) -> int:
        """Return the size read, or 0 at the end of the input.

        `buffer` has at least 256 KiB. Less than half of it means that no input is left.
        """

    def write_buffers(self, descriptor: int, buffers: Sequence[bytes | memoryview]) -> int:
        """Return the size written. After `BlockingIOError`, pass the same bytes first again."""


class PlainTransport:
    can_write_eof = True

    def read_into(self, descriptor: int, buffer: memoryview) -> int:
        return os.readv(descriptor, (buffer,))

    def write_buffers(self, descriptor: int, buffers: Sequence[bytes | memoryview]) -> int:
        return os.writev(descriptor, buffers)


@dataclass(slots=True)
class _TlsSession:
    codec: ssl.SSLObject
    is_established: bool = False
    has_input_ended: bool = False
    unsent: bytes = b""  # ciphertext
    encrypted_size: int = 0  # plaintext of a write that has yet to return


class TlsTransport:
    """Encrypts in memory. A session lasts from `start_sessions` until `end_session`.

    A read before that only adds its descriptor to `handshakes`, so that the poller decides how much
    time new connections take from established ones.

    All sessions share one pair of buffers, which is empty between calls: OpenSSL itself keeps an
    incomplete record. An idle connection therefore holds no buffer.
    """

    can_write_eof = False

    def __init__(self, select_context: ContextSelector, max_queue_length: int) -> None:
        self.handshakes = HandshakeQueue(max_queue_length)
        self._select_context = select_context
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._sessions: dict[int, _TlsSession] = {}

    def read_into(self, descriptor: int, buffer: memoryview) -> int:
        if (session := self._sessions.get(descriptor)) is None:
            if has_hangup(descriptor):
                return 0
            if (evicted := self.handshakes.add_descriptor(descriptor)) is not None:
                _end_input(evicted)
            raise BlockingIOError("the TLS handshake is queued")
        size = ciphertext_size = 0
        while size < len(buffer) // 2 and not session.has_input_ended:
            try:
                ciphertext = os.read(descriptor, _TLS_READ_BYTES)
            except BlockingIOError:
                if size:
                    break
                raise
            if not ciphertext:
                session.has_input_ended = True
                break
            size += self._decrypt_input(descriptor, session, ciphertext, buffer[size:])
            if size and len(ciphertext) < _TLS_READ_BYTES:
                break
            ciphertext_size += len(ciphertext)
            if ciphertext_size > _MAX_HANDSHAKE_BYTES + _MAX_TLS_EXPANSION * size:
                raise ConnectionError(f"{ciphertext_size} bytes of TLS records held {size} bytes")
        return size

    def write_buffers(self, descriptor: int, buffers: Sequence[bytes | memoryview]) -> int:
        session = self._sessions.get(descriptor)
        if session is None or not session.is_established:
            has_failed = has_hangup(descriptor) if session is None else session.has_input_ended
            raise (ConnectionError if has_failed else BlockingIOError)(
                "the TLS handshake is incomplete"
            )
        if not session.encrypted_size:
            try:
                session.encrypted_size = session.codec.write(_join_prefix(buffers))
            finally:
                session.unsent += self._outgoing.read()
        self._send_ciphertext(descriptor, session)
        size, session.encrypted_size = session.encrypted_size, 0
        return size

    def start_sessions(self, max_seconds: float) -> None:
        """Answer the first message of a few queued connections, for at most `max_seconds`."""
        deadline = time.perf_counter() + max_seconds
        end_length = max(len(self.handshakes) - _MAX_STARTED_SESSIONS, 0)
        while len(self.handshakes) > end_length and time.perf_counter() < deadline:
            descriptor = self.handshakes.pop_descriptor()
            # Without input, or after a hangup or an error, an event causes the next read.
            with contextlib.suppress(OSError):
                if not has_hangup(descriptor):
                    self._start_session(descriptor, os.read(descriptor, _TLS_READ_BYTES))

    def end_session(self, descriptor: int) -> None:
        """Send close_notify. The client's own need not be awaited (RFC 8446, section 6.1)."""
        self.handshakes.discard_descriptor(descriptor)
        session = self._sessions.pop(descriptor, None)
        if session is not None and session.is_established and not session.unsent:
            with contextlib.suppress(ssl.SSLError):
                session.codec.unwrap()
            session.unsent = self._outgoing.read()
            with contextlib.suppress(OSError):
                self._send_ciphertext(descriptor, session)

    def _start_session(self, descriptor: int, ciphertext: bytes) -> None:
        context = self._select_context(ciphertext)
        codec = context.wrap_bio(self._incoming, self._outgoing, server_side=True)
        session = self._sessions[descriptor] = _TlsSession(codec)
        # A client can encrypt nothing before the server's reply, so there is no plaintext yet.
        self._decrypt_input(descriptor, session, ciphertext, memoryview(bytearray()))
        if session.has_input_ended:
            _end_input(descriptor)

    def _decrypt_input(
        self, descriptor: int, session: _TlsSession, ciphertext: bytes, buffer: memoryview
    ) -> int:
        incoming, size = self._incoming, 0
        incoming.write(ciphertext)
        try:
            if not session.is_established:
                session.codec.do_handshake()
                session.is_established = True
            # One read returns all of a TLS record.
            while incoming.pending and not session.has_input_ended:
                record_size: int = session.codec.read(_TLS_RECORD_BYTES, buffer[size:])  # type: ignore[assignment]
                size, session.has_input_ended = size + record_size, record_size == 0
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError:
            session.has_input_ended = True
        finally:
            incoming.read()
            session.unsent += self._outgoing.read()
        if session.unsent:
            with contextlib.suppress(BlockingIOError):
                self._send_ciphertext(descriptor, session)
        if session.has_input_ended and size:
            _end_input(descriptor)
        return size

    def _send_ciphertext(self, descriptor: int, session: _TlsSession) -> None:
        while session.unsent:
            session.unsent = session.unsent[os.write(descriptor, session.unsent) :]


def duplicate_socket(descriptor: int) -> socket.socket:
    """Return a socket object that can be closed without closing `descriptor`."""
    return socket.socket(fileno=os.dup(descriptor))


def has_hangup(descriptor: int) -> bool:
    """Return whether the client has closed its side by now, even if input is unread."""
    # The poller's events are as old as the last pause of this process.
    poll = select.poll()
    poll.register(descriptor, select.POLLRDHUP)
    return bool(poll.poll(0))


def _end_input(descriptor: int) -> None:
    """Cause an event, after which a read reports the end and the connection's owner closes it."""
    with contextlib.suppress(OSError), duplicate_socket(descriptor) as duplicate:
        duplicate.shutdown(socket.SHUT_RD)


def _join_prefix(buffers: Iterable[bytes | memoryview]) -> bytes:
    """Return the first `_TLS_WRITE_BYTES` of `buffers`."""
    data = b""
    for buffer in buffers:
        data += buffer[: _TLS_WRITE_BYTES - len(data)]
    return data
