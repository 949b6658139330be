"""One slow name server or silent address blocks no client, peer or request to etcd."""

import asyncio
import contextlib
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor

import pytest

from forkline import AsyncClient, Client, RunNotFoundError, UnreachableError
from forkline.client import (
    connection_pool,
    delivery,
    dialing,
    handshake_budget,
    host_resolver,
    node_selector,
)
from forkline.client.dialing import dial_host
from forkline.client.http_connection import NodeConnection
from forkline.metadata.member_connections import MemberConnections
from forkline.rpc import peers as peers_module
from forkline.rpc.peers import Peers
from forkline.rpc.server import start_server
from forkline.rpc.transport import Endpoint
from tests.client.name_server import HOST, name_server
from tests.client.scripted_node import acknowledge, reply_with_problem
from tests.client.test_half_open_connections import RECORD
from tests.rpc.test_peers import ENDPOINT, KEY, Echo, answer_echo

__all__ = ["name_server"]

SILENT_ADDRESS = "127.0.0.2"
CALLERS = ["client", "peer", "etcd"]
UNAVAILABLE = reply_with_problem(503, "unavailable")


def run_scenario(scenario):
    asyncio.run(asyncio.wait_for(scenario, 30))


def drop_packets(monkeypatch, *silent_addresses):
    """Return the list of the addresses that the running loop dials from now on."""

    async def connect_unless_silent(connection, address):
        dialed_addresses.append(address[0])
        is_silent = address[0] in silent_addresses
        await (asyncio.Event().wait() if is_silent else connect(connection, address))

    loop, dialed_addresses = asyncio.get_running_loop(), []
    connect = loop.sock_connect
    monkeypatch.setattr(loop, "sock_connect", connect_unless_silent)
    return dialed_addresses


@contextlib.asynccontextmanager
async def open_peers():
    """Yield a `Peers`. `ENDPOINT` is a server at `HOST`, and other nodes have other names."""

    async def resolve_address(endpoint):
        return (HOST if endpoint == ENDPOINT else f"{endpoint.node}.test"), port

    listener = socket.create_server(("127.0.0.1", 0))
    port = listener.getsockname()[1]
    with (
        contextlib.closing(await start_server(listener, {Echo: answer_echo}, KEY, None)),
        contextlib.closing(Peers(resolve_address, lambda _: KEY, None)) as peers,
    ):
        yield peers


@pytest.fixture
def call_host(start_node):
    """A coroutine function that completes a request to `HOST` on a new connection."""

    async def call(caller, **options):
        if caller == "client":
            async with AsyncClient(url, **options) as client:
                assert await client.submit("r1", RECORD) == RECORD.record_id
        elif caller == "etcd":
            async with contextlib.AsyncExitStack() as stack:
                stack.push_async_callback((connections := MemberConnections(None, {})).close)
                assert (await connections.send_request(url, "/healthz", None, "", 30))[0] == 200
        else:
            async with open_peers() as peers:
                assert await peers.call(ENDPOINT, Echo(b"data"), bytes, 30) == b"data"

    url = start_node(acknowledge).url.replace("127.0.0.1", HOST)
    return call


def test_dropped_syn_is_replaced_before_the_kernel_repeats_it(monkeypatch):
    async def scenario():
        loop, sockets = asyncio.get_running_loop(), []
        connect = loop.sock_connect

        async def drop_first_attempts(connection, address):
            sockets.append(connection)
            await (connect(connection, address) if len(sockets) > 2 else asyncio.Event().wait())

        monkeypatch.setattr(loop, "sock_connect", drop_first_attempts)
        with (
            socket.create_server(("127.0.0.1", 0)) as listener,
            await dial_host(*listener.getsockname(), 30, should_redial=True) as connection,
        ):
            assert connection.getpeername() == listener.getsockname()
            await asyncio.sleep(0)
            assert [each for each in sockets if each.fileno() >= 0] == [connection]

    asyncio.run(asyncio.wait_for(scenario(), 30))


def test_refusal_ends_the_attempts():
    with socket.socket() as reserved:
        reserved.bind(("127.0.0.1", 0))
        with pytest.raises(ConnectionRefusedError):
            asyncio.run(
                asyncio.wait_for(dial_host(*reserved.getsockname(), 60, should_redial=True), 30)
            )


def test_lookups_of_dead_hosts_block_no_other_peer(name_server):
    async def scenario():
        # uvloop runs two lookups at a time.
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(2))
        name_server.prompt_hosts.add(HOST)
        name_server.is_answering.clear()
        try:
            async with open_peers() as peers:
                for name in "dead-0", "dead-1":
                    for role in "replica", "archiver":
                        peers.call(Endpoint(name, role), Echo(b""), bytes, 60)
                while name_server.lookup_count < 2:
                    await asyncio.sleep(0.01)
                assert await peers.call(ENDPOINT, Echo(b"data"), bytes, 20) == b"data"
                assert name_server.lookup_count == 3
        finally:
            name_server.is_answering.set()

    run_scenario(scenario())


@pytest.mark.parametrize("caller", ["peer", "etcd"])
def test_last_answer_is_used_while_a_lookup_is_slow(name_server, call_host, caller):
    run_scenario(call_host(caller))
    name_server.is_answering.clear()
    run_scenario(asyncio.wait_for(call_host(caller), 2))


@pytest.mark.parametrize("has_host_moved", [False, True])
def test_client_that_knows_its_cluster_uses_the_last_answer(
    name_server, start_node, monkeypatch, has_host_moved
):
    """If the host has moved, its former address has another host's certificate."""

    async def reject_former_address(connection, address):
        if address[0] == "127.0.0.2":
            name_server.is_answering.set()
            raise ssl.SSLCertVerificationError("hostname mismatch")
        await connect(connection, address)

    async def scenario():
        nonlocal connect
        connect = (loop := asyncio.get_running_loop()).sock_connect
        monkeypatch.setattr(loop, "sock_connect", reject_former_address)
        name_server.addresses = ["127.0.0.2" if has_host_moved else "127.0.0.1"]
        await host_resolver.RESOLVER.resolve_host(HOST)
        name_server.addresses = ["127.0.0.1"]
        name_server.is_answering.clear()
        async with AsyncClient(url, cluster_id="0" * 32, timeout_seconds=10) as client:
            assert await client.submit("r1", RECORD) == RECORD.record_id

    connect, url = None, start_node(acknowledge).url.replace("127.0.0.1", HOST)
    run_scenario(scenario())


@pytest.mark.parametrize("is_name_server_slow", [True, False])
def test_new_client_does_not_use_the_last_answer(name_server, call_host, is_name_server_slow):
    """The former address can lead to another cluster."""
    run_scenario(call_host("client"))
    if is_name_server_slow:
        name_server.is_answering.clear()
    else:
        name_server.error_number = socket.EAI_AGAIN
    with pytest.raises(UnreachableError):
        run_scenario(call_host("client", timeout_seconds=2))


@pytest.mark.parametrize("caller", ["client", "peer"])
def test_first_lookup_may_outlast_the_connect_timeouts(name_server, call_host, monkeypatch, caller):
    async def scenario():
        name_server.is_answering.clear()
        asyncio.get_running_loop().call_later(3, name_server.is_answering.set)
        await call_host(caller, connect_timeout_seconds=0.1)

    monkeypatch.setattr(connection_pool, "CONNECT_TIMEOUT_SECONDS", 2)
    monkeypatch.setattr(peers_module, "HANDSHAKE_TIMEOUT_SECONDS", 2)
    run_scenario(scenario())


@pytest.mark.parametrize("caller", CALLERS)
def test_silent_first_address_does_not_hide_the_second(name_server, call_host, monkeypatch, caller):
    async def scenario():
        drop_packets(monkeypatch, SILENT_ADDRESS)
        await asyncio.wait_for(call_host(caller), 2)

    name_server.addresses = [SILENT_ADDRESS, "127.0.0.1"]
    run_scenario(scenario())


def test_overtaken_address_is_then_tried_last(name_server, monkeypatch):
    async def scenario():
        dialed_addresses = drop_packets(monkeypatch, SILENT_ADDRESS)
        with socket.create_server(("127.0.0.1", 0)) as listener:
            for _ in range(2):
                (await dial_host(HOST, listener.getsockname()[1], 30)).close()
        assert dialed_addresses == [SILENT_ADDRESS, "127.0.0.1", "127.0.0.1"]

    name_server.addresses = [SILENT_ADDRESS, "127.0.0.1"]
    run_scenario(scenario())


def test_address_families_alternate():
    assert dialing._interleave_families(["::2", "::3", "::2", "127.0.0.1"]) == [
        "::2",
        "127.0.0.1",
        "::3",
    ]


def test_refusal_is_reported_although_another_address_is_silent(name_server, monkeypatch):
    async def scenario():
        drop_packets(monkeypatch, SILENT_ADDRESS)
        with socket.socket() as reserved:
            reserved.bind(("127.0.0.1", 0))
            with pytest.raises(ConnectionRefusedError):
                await dial_host(HOST, reserved.getsockname()[1], 2, should_redial=True)

    name_server.addresses = ["127.0.0.1", SILENT_ADDRESS]
    run_scenario(scenario())


def test_paused_node_at_the_first_address_does_not_hide_the_second(
    name_server, start_node, monkeypatch
):
    async def scenario():
        async with AsyncClient(f"http://{HOST}:{port}", timeout_seconds=20) as client:
            assert await client.submit("r1", RECORD) == RECORD.record_id

    monkeypatch.setattr(delivery, "REPEAT_DELAY_SECONDS", 0.1)
    port = int(start_node(acknowledge).url.rpartition(":")[2])
    name_server.addresses = [SILENT_ADDRESS, "127.0.0.1"]
    with socket.create_server((SILENT_ADDRESS, port)):
        run_scenario(scenario())


@pytest.mark.parametrize("paused_count", [1, 2])
def test_result_is_read_past_paused_first_addresses(name_server, start_node, paused_count):
    port = int(start_node(reply_with_problem(404, RunNotFoundError.code)).url.rpartition(":")[2])
    paused_addresses = [f"127.0.0.{2 + index}" for index in range(paused_count)]
    name_server.addresses = [*paused_addresses, "127.0.0.1"]
    with contextlib.ExitStack() as stack:
        for address in paused_addresses:
            stack.enter_context(socket.create_server((address, port)))
        client = Client(f"http://{HOST}:{port}", reduce_timeout_seconds=15 * paused_count)
        with client, pytest.raises(RunNotFoundError):
            client.get_result("r1")


def test_address_of_a_cancelled_handshake_is_tried_last(name_server):
    """Both addresses behave like paused nodes, which accept TCP and never answer."""

    async def scenario():
        greeted_addresses = asyncio.Queue()

        async def read_client_hello(reader, writer):
            with contextlib.closing(writer), contextlib.suppress(ConnectionError):
                await reader.readexactly(1)
                greeted_addresses.put_nowait(writer.get_extra_info("sockname")[0])
                await reader.read()

        async with contextlib.AsyncExitStack() as stack:
            port = 0
            for address in name_server.addresses:
                server = await asyncio.start_server(read_client_hello, address, port)
                stack.callback(server.close)
                port = server.sockets[0].getsockname()[1]
            url = f"https://{HOST}:{port}"
            client = await stack.enter_async_context(AsyncClient(url, failover_seconds=0.001))
            pool = client._get_session().pool
            for address in name_server.addresses:
                probe = asyncio.create_task(pool.probe(url, "/healthz", 30))
                assert await greeted_addresses.get() == address
                await asyncio.sleep(0.01)  # at least `failover_seconds`
                probe.cancel()
                await asyncio.wait([probe])

    name_server.addresses = ["127.0.0.1", SILENT_ADDRESS]
    run_scenario(scenario())


@pytest.fixture
def reconnect_after_first_round(monkeypatch):
    """Allow one replacement of a client's connections, after its first round, and no probe."""
    monkeypatch.setattr(delivery, "RECONNECT_DELAY_SECONDS", 0)
    monkeypatch.setattr(handshake_budget, "REFILL_SECONDS", (3600, 3600))
    monkeypatch.setattr(node_selector, "RECOVERY_PROBE_INTERVAL_SECONDS", 3600)


@pytest.mark.usefixtures("reconnect_after_first_round")
@pytest.mark.parametrize("url_count", [1, 2])
def test_only_a_client_with_one_url_reconnects_after_503_and_only_once(start_node, url_count):
    """A load balancer leads a new connection to another node."""
    nodes = [start_node(*[UNAVAILABLE] * 4, acknowledge) for _ in range(url_count)]
    with Client([node.url for node in nodes], failover_seconds=60, timeout_seconds=600) as client:
        assert client.submit("r1", RECORD) == RECORD.record_id
    for node in nodes:
        first_port, *later_ports = (request.client_port for request in node.requests)
        assert len(set(later_ports)) == 1
        assert (first_port != later_ports[0]) == (url_count == 1)


@pytest.mark.usefixtures("reconnect_after_first_round")
def test_address_that_answers_503_does_not_hide_the_second(name_server, start_node):
    async def scenario():
        async def refuse_requests(reader, writer):
            with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
                while await reader.readuntil(b"\r\n\r\n"):
                    writer.write(UNAVAILABLE(None))

        server = await asyncio.start_server(refuse_requests, SILENT_ADDRESS, port)
        with contextlib.closing(server), pytest.raises(RunNotFoundError):
            async with AsyncClient(f"http://{HOST}:{port}", failover_seconds=60) as client:
                await client.get_run("r1")

    port = int(start_node(reply_with_problem(404, RunNotFoundError.code)).url.rpartition(":")[2])
    name_server.addresses = [SILENT_ADDRESS, "127.0.0.1"]
    run_scenario(scenario())


def test_handshake_of_an_aborted_connection_raises_a_connection_error():
    """`ConnectionPool.close` aborts the connections of concurrent calls."""

    async def scenario():
        async def abort_after_client_hello(reader, writer):
            with contextlib.closing(writer), contextlib.suppress(ConnectionError):
                await reader.readexactly(1)
                connection.abort()
                await reader.read()

        server = await asyncio.start_server(abort_after_client_hello, "127.0.0.1", 0)
        with contextlib.closing(server):
            loop, address = asyncio.get_running_loop(), server.sockets[0].getsockname()
            _, connection = await loop.create_connection(NodeConnection, *address)
            with pytest.raises(ConnectionError):
                await connection.start_tls(ssl.create_default_context(), HOST)

    run_scenario(scenario())


@pytest.mark.usefixtures("reconnect_after_first_round")
def test_503_that_ends_no_round_replaces_the_connection(start_node, monkeypatch):
    """A 503 that arrives after the hedge delay is reported with no round."""
    monkeypatch.setattr(delivery._Delivery, "_report_failed_round", lambda self, sent_at: None)
    node = start_node(UNAVAILABLE, acknowledge)
    with Client(node.url, failover_seconds=60, timeout_seconds=600) as client:
        assert client.submit("r1", RECORD) == RECORD.record_id
    assert node.requests[0].client_port != node.requests[1].client_port
