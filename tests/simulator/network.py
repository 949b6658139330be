"""Links between processes, and the peer transport on them. Messages travel in their wire format."""

import asyncio
import functools
import operator
import random
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, NamedTuple

import msgspec

from forkline.errors import ForklineError, UnavailableError, build_error
from forkline.metadata.directory import NodeDirectory
from forkline.metadata.model import Node
from forkline.rpc.transport import Endpoint, Handlers, PeerRequest, R, RefusedConnectionError
from forkline.utils.concurrency import discard_outcome
from tests.simulator.disk import resolve_future
from tests.simulator.event_loop import Handle, ProcessLoop

_get_decoder = functools.cache(msgspec.msgpack.Decoder)


@functools.cache
def _get_request_decoder(request_types: tuple[type[PeerRequest], ...]) -> Any:
    return msgspec.msgpack.Decoder(functools.reduce(operator.or_, request_types))


@dataclass(eq=False)
class Blockage:
    """Affects messages from `sources` to `targets`, which are process names. One direction only."""

    sources: frozenset[str]
    targets: frozenset[str]
    is_holding: bool  # True: messages arrive after `Network.unblock`. False: they are lost.
    message_kind: str | None = None  # None: every message

    def __post_init__(self) -> None:
        self.held: list[Callable[[], None]] = []


class Network:
    def __init__(
        self,
        rng: random.Random,
        record: Callable[[str, str, str, bytes], None],
        notify: Callable[[str, str], None],
    ) -> None:
        self.latency_seconds = 0.001
        self.loss_probability = 0.0
        self.duplicate_probability = 0.0
        self.straggler_probability = 0.0
        self.blockages: list[Blockage] = []
        self.servers: dict[str, Server] = {}  # by process name
        self.notify = notify
        self._rng = rng
        self._record = record

    def unblock(self, blockage: Blockage) -> None:
        if blockage in self.blockages:
            self.blockages.remove(blockage)
            for send_again in blockage.held:
                send_again()

    def send(
        self, source: str, target: ProcessLoop, kind: str, body: bytes, *delivery: Any
    ) -> None:
        """Schedule `delivery`, a callback and its arguments, on `target` zero or more times."""
        for blockage in self.blockages:
            if (
                source in blockage.sources
                and target.name in blockage.targets
                and blockage.message_kind in (None, kind)
            ):
                if blockage.is_holding:
                    send_again = functools.partial(self.send, source, target, kind, body, *delivery)
                    blockage.held.append(send_again)
                return
        draw = self._rng.random
        if draw() < self.loss_probability:
            return
        self._record(source, target.name, kind, body)
        delay_seconds = draw() * self.latency_seconds
        if draw() < self.straggler_probability:
            delay_seconds += 3 * draw() ** 3
        target.call_later(delay_seconds, *delivery)
        if draw() < self.duplicate_probability:
            target.call_later(draw() ** 3, *delivery)


class _Call(NamedTuple):
    client: "SimulatedTransport"
    future: asyncio.Future[Any]
    timer: Handle
    kind: str
    reply_type: Any


class Server:
    """Answers each request in a task of its own. An unexpected exception fails the simulation."""

    def __init__(
        self, network: Network, loop: ProcessLoop, handlers: Handlers, namespace: bytes
    ) -> None:
        self.loop = loop
        self.namespace = namespace
        self.handlers = handlers
        self.is_listening = True
        self._network = network
        self._decoder = _get_request_decoder(tuple(handlers))

    def receive(self, call: _Call, body: bytes) -> None:
        if self.loop.is_alive:
            self.loop.create_task(self._answer(call, self._decoder.decode(body)))

    async def _answer(self, call: _Call, request: PeerRequest) -> None:
        self._network.notify(f"receive {call.kind}", self.loop.name)
        try:
            is_error, reply = False, await self.handlers[type(request)](request)
        except ForklineError as error:
            is_error, reply = True, (error.code, str(error), error.details)
        if self.loop.is_alive:
            body = msgspec.msgpack.encode(reply)
            kind, client = f"reply {call.kind}", call.client
            self._network.send(
                self.loop.name, client.loop, kind, body, _finish_call, call, is_error, body
            )
            self._network.notify(kind, self.loop.name)


class SimulatedTransport:
    """Like `Peers`, it keeps using a node's address until a call to it fails."""

    def __init__(
        self,
        network: Network,
        loop: ProcessLoop,
        directory: NodeDirectory,
        namespace: bytes,
        own: Node,
    ) -> None:
        self._own = own
        self._namespace = namespace
        self.loop = loop
        self._network = network
        self._directory = directory
        self._servers: dict[Endpoint, Server] = {}  # the established connections

    def call(
        self, endpoint: Endpoint, request: PeerRequest, reply_type: type[R], timeout_seconds: float
    ) -> asyncio.Future[R]:
        future: asyncio.Future[R] = self.loop.create_future()
        future.add_done_callback(discard_outcome)
        timer = self.loop.call_later(timeout_seconds, self._fail, endpoint, future, "timed out")
        call = _Call(self, future, timer, type(request).__name__, reply_type)
        body = msgspec.msgpack.encode(request)
        server = self._servers.get(endpoint)
        if server is not None and server.loop.is_alive:
            self._send(server, call, body)
        elif self.loop.is_alive:
            self.loop.create_task(self._connect(endpoint, call, body))
        return future

    async def _connect(self, endpoint: Endpoint, call: _Call, body: bytes) -> None:
        try:
            is_own = endpoint.node == self._own.name and endpoint.role in self._own.addresses
            node = self._own if is_own else await self._directory.get_node(endpoint.node)
        except UnavailableError as error:
            resolve_future(call.future, error)
            return
        process_name, _ = node.addresses.get(endpoint.resolve_alias().role, ("", 0))
        server = self._network.servers.get(process_name)
        if (
            server
            and server.is_listening
            and server.loop.is_alive
            and server.namespace == self._namespace
        ):
            self._servers[endpoint] = server
            self._send(server, call, body)
        else:
            call.timer.cancel()
            self.loop.call_later(0.001, self._fail, endpoint, call.future, "connection refused")

    def _send(self, server: Server, call: _Call, body: bytes) -> None:
        if self.loop.is_alive:
            self._network.send(
                self.loop.name, server.loop, call.kind, body, server.receive, call, body
            )
            self._network.notify(f"send {call.kind}", self.loop.name)

    def _fail(self, endpoint: Endpoint, future: asyncio.Future[Any], reason: str) -> None:
        self._servers.pop(endpoint, None)
        error_class = RefusedConnectionError if reason == "connection refused" else UnavailableError
        resolve_future(future, error_class(f"{endpoint.node}: {reason}"))


def _finish_call(call: _Call, is_error: bool, body: bytes) -> None:
    call.timer.cancel()
    if is_error:
        outcome = build_error(*_get_decoder(tuple[str, str, dict[str, Any]]).decode(body))
    else:
        outcome = _get_decoder(call.reply_type).decode(body)
    resolve_future(call.future, outcome)
