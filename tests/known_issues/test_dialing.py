"""One slow name server, silent address or hung handshake blocks clients and peers."""

import asyncio
import contextlib
import socket
import threading

import pytest

import forkline
from forkline.client import connection_pool, handshake_budget
from forkline.client.handshake_budget import HandshakeBudget, PendingConnection
from forkline.client.host_resolver import HostResolver
from forkline.client.http_connection import NodeConnection
from forkline.rpc.dialing import dial_repeatedly
from tests.client.scripted_node import acknowledge
from tests.client.test_half_open_connections import RECORD
from tests.known_issues.expected_failures import (
    assert_correct,
    expect_no_error,
    xfail_with_trigger,
)
from tests.server.conftest import _load_kernels
from tests.server.harness import make_record, run_server
from tests.server.http.test_tls import AUTHORITY, SERVER_CONTEXT

__all__ = ["_load_kernels"]

HOST, SILENT_ADDRESS = "node.test", "127.0.0.2"


def select_timeout(has_trigger):
    """With the trigger, the call never succeeds. A control may be slow on a loaded machine."""
    return 2 if has_trigger else 60


class NameServer:
    """Resolves `HOST` in place of the system. A lookup waits while `is_answering` is clear."""

    def __init__(self):
        self.addresses, self.lookup_count = ["127.0.0.1"], 0
        self.is_answering = threading.Event()
        self.is_answering.set()

    def look_up(self, host, port, *_, **__):
        self.lookup_count += 1
        self.is_answering.wait(60)
        addresses = self.addresses if host == HOST else [host]
        return [
            (socket.AF_INET, socket.SOCK_STREAM, 6, "", (item, port or 0)) for item in addresses
        ]


@pytest.fixture
def name_server(monkeypatch):
    server = NameServer()
    monkeypatch.setattr(socket, "getaddrinfo", server.look_up)
    yield server
    server.is_answering.set()


@pytest.fixture
def port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield listener.getsockname()[1]


async def connect_to_peer(port):
    (await dial_repeatedly(HOST, port)).close()


@xfail_with_trigger("every attempt starts a lookup of its own, which fills the loop's threads")
def test_attempts_to_reach_one_peer_share_a_slow_lookup(
    name_server, port, monkeypatch, has_trigger
):
    async def count_lookups():
        name_server.is_answering.clear()
        dialing = asyncio.create_task(connect_to_peer(port))
        for _ in range(100):
            await asyncio.sleep(0.01)
        name_server.is_answering.set()
        await dialing

    monkeypatch.setattr("forkline.rpc.dialing.REDIAL_SECONDS", 0.05 if has_trigger else 3600)
    asyncio.run(count_lookups())
    assert_correct(name_server.lookup_count == 1, name_server.lookup_count)


@xfail_with_trigger("no answer is kept, and a lookup counts against the timeout of a connection")
@pytest.mark.parametrize("caller", ["client", "peer"])
def test_last_answer_is_used_while_a_lookup_is_slow(name_server, port, caller, has_trigger):
    async def look_up_twice():
        resolver = HostResolver()
        for is_slow in False, has_trigger:
            if is_slow:
                name_server.is_answering.clear()
            call = resolver.resolve_host(HOST) if caller == "client" else connect_to_peer(port)
            try:
                await asyncio.wait_for(call, select_timeout(is_slow))
            finally:
                name_server.is_answering.set()

    with expect_no_error(TimeoutError):
        asyncio.run(look_up_twice())


@xfail_with_trigger("addresses are tried in turn, and every attempt begins with the first")
@pytest.mark.parametrize("caller", ["client", "peer"])
def test_silent_first_address_does_not_hide_the_second(
    name_server, start_node, monkeypatch, caller, has_trigger
):
    async def connect():
        loop = asyncio.get_running_loop()
        connect_socket = loop.sock_connect

        async def drop_first_address(connection, address):
            if address[0] != SILENT_ADDRESS:
                return await connect_socket(connection, address)
            if has_trigger:
                await asyncio.Event().wait()
            raise ConnectionRefusedError

        monkeypatch.setattr(loop, "sock_connect", drop_first_address)
        async with forkline.AsyncClient(f"http://{HOST}:{port}", timeout_seconds=60) as client:
            call = client.submit("r1", RECORD) if caller == "client" else connect_to_peer(port)
            await asyncio.wait_for(call, select_timeout(has_trigger))

    port = int(start_node(acknowledge).url.rpartition(":")[2])
    name_server.addresses = [SILENT_ADDRESS, "127.0.0.1"]
    monkeypatch.setattr(connection_pool, "CONNECT_TIMEOUT_SECONDS", 0.5 if has_trigger else 60)
    with expect_no_error(TimeoutError):
        asyncio.run(connect())


@xfail_with_trigger("a TLS handshake has no timeout, and its replacement waits for the budget")
@pytest.mark.parametrize(
    ("url_count", "hung_count", "refill_seconds"),
    [(1, 2, 1.5), (3, 2, 3600), (4, 3, 0.1)],
    ids=["load_balancer", "two_hung_nodes", "three_hung_nodes"],
)
def test_hung_handshakes_are_passed(
    monkeypatch, url_count, hung_count, refill_seconds, has_trigger
):
    """The deadline is a tenth of its default. Two hung nodes must be passed without a refill."""
    start_tls, hung_addresses = NodeConnection.start_tls, []

    async def hang_first_handshakes(connection, *arguments):
        address = connection._transport.get_extra_info("peername")
        if url_count > 1 and address in hung_addresses:  # a hung node stays so
            await asyncio.Event().wait()
        if has_trigger and len(hung_addresses) < hung_count:
            hung_addresses.append(address)
            await asyncio.Event().wait()
        await start_tls(connection, *arguments)

    monkeypatch.setattr(NodeConnection, "start_tls", hang_first_handshakes)
    monkeypatch.setattr(handshake_budget, "REFILL_SECONDS", (refill_seconds, refill_seconds))
    monkeypatch.setattr(connection_pool, "READ_TIMEOUT_SECONDS", 0.5 if has_trigger else 60)
    with contextlib.ExitStack() as stack:
        servers = [
            stack.enter_context(run_server(tls_context=SERVER_CONTEXT)) for _ in range(url_count)
        ]
        client = forkline.Client(
            [f"https://localhost:{server.port}" for server in servers],
            ca_file=stack.enter_context(AUTHORITY.cert_pem.tempfile()),
            timeout_seconds=3 if has_trigger else 60,
        )
        with client, expect_no_error(forkline.UnreachableError):
            client.submit("r1", make_record())


@xfail_with_trigger("a cancelled connection is charged although TCP never connected")
def test_probes_of_a_dead_host_cost_no_handshake_budget(monkeypatch, has_trigger):
    monkeypatch.setattr(handshake_budget, "REFILL_SECONDS", (3600, 3600))
    budget = HandshakeBudget(prompt_seconds=1)
    expected_balance = budget.get_balance()
    error = asyncio.CancelledError if has_trigger else ConnectionRefusedError
    with (
        socket.socket() as unconnected,
        contextlib.suppress(error),
        budget.charge_connection(PendingConnection(f"https://{HOST}", unconnected)),
    ):
        raise error
    assert_correct(budget.get_balance() == expected_balance, budget.get_balance())
