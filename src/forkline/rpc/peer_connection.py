"""Framing and mutual authentication of one peer connection.

Each side first sends a 32-byte nonce, then HMAC-SHA-256 of its side's name and both nonces. The key
binds the secret, the wire version, the cluster ID and the server's endpoint, so a connection to a
stale address fails too. Every later frame is a header and a MessagePack body. An empty error frame
from the client says that it no longer waits for the reply to that call.
"""

import asyncio
import hmac
import logging
import secrets
import socket
import struct
from typing import TypeAlias, cast

import msgspec

from forkline.errors import LimitExceededError
from forkline.rpc.transport import Endpoint

PeerKey: TypeAlias = tuple[bytes, bytes]

WIRE_VERSION = 6
FRAME_HEADER = struct.Struct("<IQ?")  # body size, call ID, whether the body is an error
TOKEN_SIZE = 32
MAX_FRAME_BYTES = 2**30
# A node has several connections to each peer, and most carry only small frames.
MIN_BUFFER_BYTES = 2**14
BUFFER_BYTES = 2**20  # once a frame has exceeded that
HANDSHAKE_TIMEOUT_SECONDS = 3
# TCP's own retransmission backoff would keep a healed link idle for minutes.
UNACKNOWLEDGED_TIMEOUT_MILLISECONDS = 4000

logger = logging.getLogger(__name__)


def derive_key(
    secret: str | None, cluster_id: bytes, endpoint: Endpoint, previous_secret: str | None = None
) -> PeerKey:
    """Return a part for each secret. Two sides authenticate each other if they share one."""
    message = msgspec.msgpack.encode(("peer", WIRE_VERSION, cluster_id, endpoint))
    current, previous = (
        hmac.digest((item or "").encode(), message, "sha256")
        for item in (secret, previous_secret or secret)
    )
    return current, previous


def check_frame_size(body: bytes) -> None:
    """Refuse a frame for which the receiver would close the connection, and fail all its calls."""
    if len(body) > MAX_FRAME_BYTES:
        raise LimitExceededError(
            f"a message between nodes has {len(body)} bytes, above the limit of {MAX_FRAME_BYTES}",
            frame_bytes=len(body),
        )


class PeerConnection(asyncio.BufferedProtocol):
    """Subclasses receive frames only after the other side has proved that it holds `key`."""

    transport: asyncio.Transport

    def __init__(self, key: PeerKey, *, is_server: bool) -> None:
        self.is_authenticated = False
        self._key = key
        self._is_server = is_server
        self._nonce = secrets.token_bytes(TOKEN_SIZE)
        self._expected_proofs: list[bytes] = []
        self._buffer = memoryview(bytearray(4 * TOKEN_SIZE))
        self._filled_size = 0

    def handle_authenticated(self) -> None:
        """Called once, before the first frame."""

    def handle_frame(self, call_id: int, is_error: bool, body: memoryview) -> None:
        """Handle one received frame. `body` is valid only during the call."""
        raise NotImplementedError

    def send_frame(self, call_id: int, body: bytes, *, is_error: bool = False) -> None:
        if not self.transport.is_closing():
            self.transport.writelines((FRAME_HEADER.pack(len(body), call_id, is_error), body))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        _enable_failure_detection(transport.get_extra_info("socket"))
        self._handshake_timer = asyncio.get_running_loop().call_later(
            HANDSHAKE_TIMEOUT_SECONDS, self.transport.abort
        )
        self.transport.write(self._nonce)

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._buffer[self._filled_size :]

    def buffer_updated(self, nbytes: int) -> None:
        buffer, offset, end = self._buffer, 0, self._filled_size + nbytes
        try:
            while not self.is_authenticated:
                if end - offset < (size := TOKEN_SIZE * (len(self._expected_proofs) or 1)):
                    break
                self._handle_token(buffer[offset : offset + size])
                offset += size
            while self.is_authenticated and end - offset >= (size := FRAME_HEADER.size):
                body_size, call_id, is_error = FRAME_HEADER.unpack_from(buffer, offset)
                if body_size > MAX_FRAME_BYTES:
                    raise ConnectionError(f"frame of {body_size} bytes exceeds {MAX_FRAME_BYTES}")
                if end - offset < (size := size + body_size):
                    break
                offset += size
                self.handle_frame(call_id, is_error, buffer[offset - body_size : offset])
        except (ConnectionError, msgspec.DecodeError) as error:
            peer_name = self.transport.get_extra_info("peername")
            logger.warning("closing the peer connection with %s: %s", peer_name, error)
            self._filled_size = 0
            self.transport.abort()
            return
        if offset == end and len(buffer) in (MIN_BUFFER_BYTES, BUFFER_BYTES):
            self._filled_size = 0
        else:
            self._filled_size = end
            self._compact_buffer(offset, size)

    def _handle_token(self, unit: memoryview) -> None:
        if not self._expected_proofs:
            self._expected_proofs = self._sign_nonces(
                not self._is_server, bytes(unit) + self._nonce
            )
            self.transport.writelines(self._sign_nonces(self._is_server, self._nonce + unit))
        elif any(
            hmac.compare_digest(proof, expected)
            for proof in (unit[:TOKEN_SIZE], unit[TOKEN_SIZE:])
            for expected in self._expected_proofs
        ):
            self.is_authenticated = True
            self._handshake_timer.cancel()
            self.handle_authenticated()
        else:
            raise ConnectionError("the secret, cluster ID, node name or wire version differs")

    def _sign_nonces(self, is_server: bool, nonces: bytes) -> list[bytes]:
        return [hmac.digest(part, bytes([is_server]) + nonces, "sha256") for part in self._key]

    def _compact_buffer(self, offset: int, next_size: int) -> None:
        """Move the unread bytes to the front of a buffer that can hold the next unit."""
        remainder = self._buffer[offset : self._filled_size]
        is_large = max(next_size, len(self._buffer)) > MIN_BUFFER_BYTES
        min_size = BUFFER_BYTES if is_large else MIN_BUFFER_BYTES
        capacity = max(next_size, min_size if self.is_authenticated else 0)
        if not capacity <= len(self._buffer) <= 8 * capacity:
            self._buffer = memoryview(bytearray(capacity))
        elif offset == 0:
            return
        self._filled_size = len(remainder)
        self._buffer[: self._filled_size] = remainder


def _enable_failure_detection(connection: socket.socket) -> None:
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 2)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
    connection.setsockopt(
        socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MILLISECONDS
    )
