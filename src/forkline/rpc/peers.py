"""The calling side of peer connections: one lazy connection for each endpoint."""

import asyncio
import functools
import itertools
import math
import ssl
from collections.abc import Awaitable, Callable, Collection
from typing import Any, NamedTuple

import msgspec

from forkline.client.dialing import dial_host
from forkline.errors import ForklineError, LimitExceededError, UnavailableError, build_error
from forkline.rpc.peer_connection import (
    HANDSHAKE_TIMEOUT_SECONDS,
    PeerConnection,
    PeerKey,
    check_frame_size,
)
from forkline.rpc.shared_listener import select_process
from forkline.rpc.transport import (
    REDUCER_ROLE_PREFIX,
    REPLICA_ROLE,
    Endpoint,
    PeerRequest,
    R,
    RefusedConnectionError,
)
from forkline.utils.concurrency import discard_outcome

# A replica that is this far behind is skipped, and repaired later.
MAX_UNSENT_REPLICA_BYTES = 16 * 2**20
# One round of a reduce sends several vectors with an element for each record.
MAX_UNSENT_REDUCER_BYTES = 256 * 2**20
RECONNECT_DELAY_SECONDS = 0.1
# A kernel or a proxy can keep a connection alive on which no reply will ever arrive.
MAX_SILENCE_SECONDS = 5.0

_get_decoder = functools.cache(msgspec.msgpack.Decoder)


class _Call(NamedTuple):
    future: asyncio.Future[Any]
    reply_type: Any
    deadline: float  # event loop time


class _ClientConnection(PeerConnection):
    """One connection attempt. It queues requests until the handshake ends."""

    def __init__(self, key: PeerKey, endpoint: Endpoint) -> None:
        super().__init__(key, is_server=False)
        self.failure: str | None = None
        self.failed_at = 0.0
        self.is_refused = False
        self.is_silent = False  # it gets no further call, and closes after those in progress
        self.endpoint = endpoint
        self.address: tuple[str, int] | None = None  # once it is resolved
        self.connect_task: asyncio.Task[None] | None = None
        self._unanswered_since = math.inf  # event loop time of the first call after the last byte
        self._max_unsent_bytes = (
            MAX_UNSENT_REPLICA_BYTES if endpoint.role == REPLICA_ROLE else MAX_UNSENT_REDUCER_BYTES
        )
        # Only a reducer queues calls for long.
        self._reports_abandoned_calls = endpoint.role.startswith(REDUCER_ROLE_PREFIX)
        self._loop = asyncio.get_running_loop()
        self._call_ids = itertools.count()
        self._calls: dict[int, _Call] = {}
        self._queued: list[tuple[int, bytes]] = []
        self._queued_bytes = 0
        # One timer serves all calls: it is never later than the earliest deadline.
        self._timer: asyncio.TimerHandle | None = None
        self._timer_deadline = math.inf

    def call(self, body: bytes, reply_type: type[R], timeout_seconds: float) -> asyncio.Future[R]:
        future: asyncio.Future[R] = self._loop.create_future()
        if self.failure or self._get_unsent_bytes() > self._max_unsent_bytes:
            _fail_future(future, self._build_error(self.failure or "its send queue is full"))
            return future
        try:
            check_frame_size(body)
        except LimitExceededError as error:
            _fail_future(future, error)
            return future
        call_id, deadline = next(self._call_ids), self._loop.time() + timeout_seconds
        self._calls[call_id] = _Call(future, reply_type, deadline)
        if self._reports_abandoned_calls:
            future.add_done_callback(lambda _: self._report_abandoned(call_id))
        self._unanswered_since = min(self._unanswered_since, self._loop.time())
        if deadline < self._timer_deadline:
            self._set_timer(deadline)
        if self.is_authenticated:
            self.send_frame(call_id, body)
        else:
            self._queued.append((call_id, body))
            self._queued_bytes += len(body)
        return future

    def buffer_updated(self, nbytes: int) -> None:
        self._unanswered_since = math.inf
        super().buffer_updated(nbytes)

    def handle_authenticated(self) -> None:
        if self.failure:  # aborted during the handshake
            self.transport.abort()
        for call_id, body in self._queued:
            self.send_frame(call_id, body)
        self._queued.clear()

    def handle_frame(self, call_id: int, is_error: bool, body: memoryview) -> None:
        if call_id not in self._calls:
            return
        body_type = tuple[str, str, dict[str, Any]] if is_error else self._calls[call_id].reply_type
        reply = _get_decoder(body_type).decode(body)
        self._finish_call(call_id, build_error(*reply) if is_error else reply)

    def connection_lost(self, exc: Exception | None) -> None:
        self.fail(f"connection lost ({exc})" if exc else "connection closed")

    def abort(self, reason: str) -> None:
        """Fail the calls in progress. The next call needs no `RECONNECT_DELAY_SECONDS`."""
        self.fail(reason)
        self.failed_at = -math.inf
        if self.connect_task:
            self.connect_task.cancel()
        if self.is_authenticated:
            self.transport.abort()

    def fail(self, reason: str) -> None:
        if self.failure:
            return
        self.failure = reason
        self.failed_at = self._loop.time()
        self._queued.clear()
        for call_id in list(self._calls):
            self._fail_call(call_id, reason)
        self._set_timer(math.inf)

    def _set_timer(self, deadline: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer_deadline = deadline
        is_finite = deadline < math.inf
        self._timer = self._loop.call_at(deadline, self._expire_calls) if is_finite else None

    def _expire_calls(self) -> None:
        now = max(self._loop.time(), self._timer_deadline)
        for call_id in [call_id for call_id, call in self._calls.items() if call.deadline <= now]:
            self.is_silent |= now >= self._unanswered_since + MAX_SILENCE_SECONDS
            self._report_abandoned(call_id)
            self._fail_call(call_id, "timed out")
        self._set_timer(min((call.deadline for call in self._calls.values()), default=math.inf))

    def _report_abandoned(self, call_id: int) -> None:
        if self._reports_abandoned_calls and call_id in self._calls and self.is_authenticated:
            self.send_frame(call_id, b"", is_error=True)

    def _get_unsent_bytes(self) -> int:
        if self.is_authenticated and not self.transport.is_closing():
            return self.transport.get_write_buffer_size()
        return self._queued_bytes

    def _build_error(self, reason: str) -> UnavailableError:
        message = f"{self.endpoint.role} of {self.endpoint.node}: {reason}"
        return RefusedConnectionError(message) if self.is_refused else UnavailableError(message)

    def _fail_call(self, call_id: int, reason: str) -> None:
        self._finish_call(call_id, self._build_error(reason))

    def _finish_call(self, call_id: int, outcome: object) -> None:
        future = self._calls.pop(call_id).future
        if self.is_silent and not self._calls:
            self.abort("timed out")
        if future.cancelled():
            return
        if isinstance(outcome, ForklineError):
            _fail_future(future, outcome)
        else:
            future.set_result(outcome)


def _fail_future(future: asyncio.Future[Any], error: ForklineError) -> None:
    future.set_exception(error)
    discard_outcome(future)  # a caller need not await it


class Peers:
    """A `Transport` on TCP."""

    def __init__(
        self,
        resolve_address: Callable[[Endpoint], Awaitable[tuple[str, int]]],
        get_key: Callable[[Endpoint], PeerKey],
        tls_context: ssl.SSLContext | None,
    ) -> None:
        self._resolve_address = resolve_address
        self._get_key = get_key
        self._tls_context = tls_context
        self._connections: dict[Endpoint, _ClientConnection] = {}
        self._silent_connections: list[_ClientConnection] = []  # replaced, with calls in progress
        self._encoded: tuple[PeerRequest, bytes] | None = None

    def call(
        self, endpoint: Endpoint, request: PeerRequest, reply_type: type[R], timeout_seconds: float
    ) -> asyncio.Future[R]:
        connection = self._connections.get(endpoint)
        if connection and connection.is_silent:
            replaced = (*self._silent_connections, connection)
            self._silent_connections, connection = [c for c in replaced if not c.failure], None
        if connection is None or (
            connection.failure
            and asyncio.get_running_loop().time() > connection.failed_at + RECONNECT_DELAY_SECONDS
        ):
            connection = _ClientConnection(self._get_key(endpoint), endpoint)
            self._connections[endpoint] = connection
            connection.connect_task = asyncio.create_task(
                self._open_connection(endpoint, connection)
            )
        return connection.call(self._encode_request(request), reply_type, timeout_seconds)

    def close_outdated(self, node_name: str, addresses: Collection[tuple[str, int]]) -> None:
        """End the connections to the node that lead to none of its current `addresses`."""
        for connection in (*self._connections.values(), *self._silent_connections):
            if connection.endpoint.node == node_name and connection.address not in (
                None,
                *addresses,
            ):
                connection.abort("the node has another address")

    def close(self) -> None:
        for connection in (*self._connections.values(), *self._silent_connections):
            connection.abort("connection closed")

    def _encode_request(self, request: PeerRequest) -> bytes:
        """Encode a request once if one callback sends it to several endpoints."""
        if self._encoded is None:
            asyncio.get_running_loop().call_soon(self._forget_request)
        if self._encoded is None or self._encoded[0] is not request:
            self._encoded = request, msgspec.msgpack.encode(request)
        return self._encoded[1]

    def _forget_request(self) -> None:
        self._encoded = None

    async def _open_connection(self, endpoint: Endpoint, connection: _ClientConnection) -> None:
        try:
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
                host, port = connection.address = await self._resolve_address(endpoint)
            stream = await dial_host(host, port, HANDSHAKE_TIMEOUT_SECONDS, should_redial=True)
            if endpoint.role.startswith(REDUCER_ROLE_PREFIX):
                select_process(stream, int(endpoint.role.removeprefix(REDUCER_ROLE_PREFIX)))
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
                await asyncio.get_running_loop().create_connection(
                    lambda: connection,
                    sock=stream,
                    ssl=self._tls_context,
                    server_hostname=host if self._tls_context else None,
                )
        except (OSError, ForklineError) as error:
            connection.is_refused = isinstance(error, ConnectionRefusedError)
            connection.fail(f"cannot connect ({str(error) or type(error).__name__})")
