"""Calls between nodes, and the end of a connection whose node has moved or is silent."""

import asyncio
import contextlib
import random
import socket
from contextlib import AsyncExitStack

import pytest

from forkline.errors import RunSealedError, UnavailableError
from forkline.metadata.model import Node
from forkline.node.local_metadata import run_metadata
from forkline.rpc import peers as peers_module
from forkline.rpc.liveness import Ping
from forkline.rpc.node_context import open_context, serve_peers
from forkline.rpc.peer_connection import FRAME_HEADER, WIRE_VERSION, PeerConnection, derive_key
from forkline.rpc.peers import Peers
from forkline.rpc.server import start_server
from forkline.rpc.transport import REPLICA_ROLE, Endpoint, PeerRequest
from forkline.settings import NodeSettings
from forkline.utils.restart_memory import RestartMemory

ENDPOINT = Endpoint("node-0")
KEY = derive_key("secret", b"cluster", ENDPOINT)
servers = {}  # by address


class Echo(PeerRequest, frozen=True):
    data: bytes


async def answer_echo(request):
    if request.data == b"cancel":
        raise asyncio.CancelledError
    if request.data == b"fail":
        raise RunSealedError("sealed", late_record_ids=["ab"])
    if request.data == b"hang":
        await asyncio.Event().wait()
    return request.data


@contextlib.asynccontextmanager
async def connect_peers(client_key=KEY):
    listener = socket.create_server(("127.0.0.1", 0))
    address = listener.getsockname()

    async def resolve_address(endpoint):
        return address

    server = servers[address] = await start_server(listener, {Echo: answer_echo}, KEY, None)
    peers = Peers(resolve_address, lambda endpoint: client_key, None)
    with contextlib.closing(server), contextlib.closing(peers):
        yield peers, address


async def call_echo(data, client_key=KEY, timeout_seconds=30):
    async with connect_peers(client_key) as (peers, _):
        return await peers.call(ENDPOINT, Echo(data), bytes, timeout_seconds)


def test_concurrent_calls_of_every_size_get_their_own_replies():
    payloads = [random.Random(size).randbytes(size) for size in (0, 1, 2**20, 5, 9 * 2**20, 70_000)]

    async def call_all():
        async with connect_peers() as (peers, _):
            return await asyncio.gather(
                *(peers.call(ENDPOINT, Echo(p), bytes, 30) for p in payloads)
            )

    assert asyncio.run(call_all()) == payloads


def test_errors_keep_their_class_and_details():
    with pytest.raises(RunSealedError) as raised:
        asyncio.run(call_echo(b"fail"))
    assert raised.value.late_record_ids == ["ab"]


def test_a_closed_server_starts_no_handler():
    async def call_after_close():
        async with connect_peers() as (peers, address):
            assert await peers.call(ENDPOINT, Echo(b"first"), bytes, 30) == b"first"
            servers[address].close()
            await peers.call(ENDPOINT, Echo(b"second"), bytes, 30)

    with pytest.raises(UnavailableError, match="the process is stopping"):
        asyncio.run(call_after_close())


def test_a_cancelled_handler_tells_its_caller():
    with pytest.raises(UnavailableError, match="the process is stopping"):
        asyncio.run(call_echo(b"cancel"))


def test_a_call_without_a_reply_times_out():
    with pytest.raises(UnavailableError, match="replica of node-0: timed out"):
        asyncio.run(call_echo(b"hang", timeout_seconds=0.05))


def test_a_connect_timeout_is_named():
    async def resolve_address(endpoint):
        raise TimeoutError

    async def call():
        with contextlib.closing(Peers(resolve_address, lambda endpoint: KEY, None)) as peers:
            await peers.call(ENDPOINT, Echo(b""), bytes, 30)

    with pytest.raises(UnavailableError, match=r"cannot connect \(TimeoutError\)"):
        asyncio.run(call())


@pytest.mark.parametrize(
    "client_key",
    [
        derive_key("other secret", b"cluster", ENDPOINT),
        derive_key(None, b"cluster", ENDPOINT),
        derive_key("secret", b"other cluster", ENDPOINT),
        derive_key("secret", b"cluster", Endpoint("node-1")),
    ],
)
def test_a_peer_with_another_key_is_refused(client_key):
    with pytest.raises(UnavailableError, match="connection"):
        asyncio.run(call_echo(b"data", client_key))


class FuzzingConnection(PeerConnection):
    def __init__(self, payload):
        super().__init__(KEY, is_server=False)
        self.closed = asyncio.Event()
        self._payload = payload

    def handle_authenticated(self):
        self.transport.write(self._payload)

    def connection_lost(self, exc):
        self.closed.set()


def test_malformed_frames_close_only_their_connection():
    rng = random.Random(0)
    bodies = [rng.randbytes(rng.randrange(40)) for _ in range(100)]
    payloads = [FRAME_HEADER.pack(len(body), 0, False) + body for body in bodies]
    payloads.append(FRAME_HEADER.pack(2**31, 0, False))

    async def send_all():
        loop = asyncio.get_running_loop()
        async with connect_peers() as (peers, address), asyncio.timeout(60):
            for payload in payloads:
                connection = FuzzingConnection(payload)
                await loop.create_connection(lambda c=connection: c, *address)
                await connection.closed.wait()
            return await peers.call(ENDPOINT, Echo(b"alive"), bytes, 30)

    assert asyncio.run(send_all()) == b"alive"


TIMEOUT_SECONDS = 30


def test_replacement_of_a_hung_node_is_dialed(tmp_path):
    async def ping_replacement(metadata_urls):
        async def start_process(name, epoch, answer_ping):
            settings = NodeSettings(
                name=name, data_directory=str(tmp_path / name), metadata_urls=metadata_urls
            )
            opening = open_context(settings, REPLICA_ROLE, {}, RestartMemory())
            context = await stack.enter_async_context(opening)
            listener = socket.create_server(("127.0.0.1", 0))
            addresses = {REPLICA_ROLE: listener.getsockname()}
            server = await serve_peers(context, REPLICA_ROLE, listener, {Ping: answer_ping})
            stack.callback(server.close)
            node = Node(
                name=name, url="", addresses=addresses, epoch=epoch, protocol_version=WIRE_VERSION
            )
            await context.registry.modify_node(name, lambda _: node)
            return context

        async def answer_at_once(_):
            return None

        async def answer_never(_):
            has_received.set()
            await asyncio.Event().wait()

        def send_ping():
            return caller.transport.call(Endpoint("b"), Ping(), type(None), TIMEOUT_SECONDS)

        has_received = asyncio.Event()
        async with AsyncExitStack() as stack, asyncio.timeout(4 * TIMEOUT_SECONDS):
            caller = await start_process("a", 1, answer_at_once)
            await start_process("b", 1, answer_never)
            hung_call = send_ping()
            await has_received.wait()
            await start_process("b", 2, answer_at_once)
            await caller.directory.refresh()
            assert await send_ping() is None
            assert "another address" in str(hung_call.exception())

    with run_metadata(tmp_path, "sqlite") as metadata:
        asyncio.run(ping_replacement(tuple(metadata.urls)))


def test_silent_connection_is_replaced_and_still_finishes_its_calls(monkeypatch):
    async def call_after_silence():
        async with connect_peers() as (peers, _):
            await peers.call(ENDPOINT, Echo(b""), bytes, TIMEOUT_SECONDS)
            silent = peers._connections[ENDPOINT].transport
            silent.pause_reading()
            long_call = peers.call(ENDPOINT, Echo(b"long"), bytes, 2 * TIMEOUT_SECONDS)
            with pytest.raises(UnavailableError, match="timed out"):
                await peers.call(ENDPOINT, Echo(b""), bytes, 0.01)
            assert await peers.call(ENDPOINT, Echo(b"new"), bytes, TIMEOUT_SECONDS) == b"new"
            silent.resume_reading()
            assert await long_call == b"long"
            assert silent.is_closing()

    monkeypatch.setattr(peers_module, "MAX_SILENCE_SECONDS", 0)
    asyncio.run(call_after_silence())
