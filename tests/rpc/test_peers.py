import asyncio
import contextlib
import random
import socket

import pytest

from forkline.errors import RunSealedError, UnavailableError
from forkline.rpc.peer_connection import FRAME_HEADER, PeerConnection, derive_key
from forkline.rpc.peers import Peers
from forkline.rpc.server import start_server
from forkline.rpc.transport import Endpoint, PeerRequest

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
