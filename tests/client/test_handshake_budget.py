"""A client opens few TLS connections to busy nodes, and still passes dead and hung ones."""

import asyncio
import contextlib
import socket
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import AsyncMock

import pytest

import forkline
from forkline.client import connection_pool, handshake_budget
from forkline.client.connection_pool import ConnectionPool
from forkline.client.exchange import classify_reply
from forkline.client.handshake_budget import HandshakeBudget, PendingConnection
from forkline.client.http_connection import NodeConnection
from forkline.client.node_selector import NodeSelector
from tests.server.conftest import _load_kernels
from tests.server.harness import compute_record_id, make_record, run_server
from tests.server.http.test_tls import AUTHORITY, SERVER_CONTEXT

__all__ = ["_load_kernels"]


@pytest.fixture
def listeners():
    """Sockets that accept TCP and never answer, as a node with a long queue of handshakes does."""
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(3)]


@pytest.fixture
def submit_past(monkeypatch):
    """A function that submits a record with a new client, which tries the given sockets first."""
    monkeypatch.setattr(NodeSelector, "order_urls", lambda self, run_id: list(self._urls))
    with run_server(tls_context=SERVER_CONTEXT) as server, AUTHORITY.cert_pem.tempfile() as ca_file:

        def submit(sockets):
            urls = [*map(build_url, sockets), f"https://localhost:{server.port}"]
            with forkline.Client(urls, ca_file=ca_file) as client:
                assert client.submit("r1", make_record(0)) == compute_record_id(make_record(0))

        yield submit


def build_url(listener):
    return f"https://127.0.0.1:{listener.getsockname()[1]}"


def count_queued_connections(listener):
    listener.setblocking(False)
    connection_count = 0
    with contextlib.suppress(BlockingIOError):
        while True:
            listener.accept()[0].close()
            connection_count += 1
    return connection_count


def test_new_client_opens_two_connections_to_busy_nodes(listeners, monkeypatch):
    monkeypatch.setattr("forkline.client.connection_pool.CONNECT_TIMEOUT_SECONDS", 1.0)
    client = forkline.Client(
        map(build_url, listeners), timeout_seconds=3, connect_timeout_seconds=1
    )
    # A queued handshake ends at neither connect timeout, so the call lasts until its deadline.
    with client, pytest.raises(forkline.UnreachableError, match=r"after ([3-9]|\d\d)\.\d s"):
        client.submit("r1", make_record(0))
    assert sum(map(count_queued_connections, listeners)) == 2


def test_one_hung_node_is_passed_without_a_refill(listeners, submit_past, monkeypatch):
    monkeypatch.setattr(handshake_budget, "REFILL_SECONDS", (3600, 3600))
    submit_past(listeners[:1])


def test_two_hung_nodes_are_passed_after_a_refill(listeners, submit_past, monkeypatch):
    monkeypatch.setattr(handshake_budget, "REFILL_SECONDS", (0.5, 0.5))
    submit_past(listeners[:2])


def test_long_request_leaves_node_that_hangs_after_slow_handshake(listeners, monkeypatch):
    monkeypatch.setattr(NodeSelector, "order_urls", lambda self, run_id: list(self._urls))
    monkeypatch.setattr(handshake_budget, "REFILL_SECONDS", (3600, 3600))
    monkeypatch.setattr(handshake_budget, "PROMPT_HANDSHAKE_CREDIT", 0)
    # Only a failed probe can then cause the hedge.
    monkeypatch.setattr("forkline.client.delivery.LONG_HEDGE_DELAY_SECONDS", 3600)
    monkeypatch.setattr("forkline.client.delivery.HANDSHAKE_FAILOVER_MULTIPLE", 36_000)

    def accept_one_session():
        return SERVER_CONTEXT.wrap_socket(listeners[0].accept()[0], server_side=True)

    with (
        run_server(tls_context=SERVER_CONTEXT) as server,
        AUTHORITY.cert_pem.tempfile() as ca_file,
        ThreadPoolExecutor(1) as executor,
    ):
        session = executor.submit(accept_one_session)
        urls = [
            f"https://localhost:{port}" for port in (listeners[0].getsockname()[1], server.port)
        ]
        client = forkline.Client(urls, ca_file=ca_file, reduce_timeout_seconds=20)
        with client, pytest.raises(forkline.RunNotFoundError, match="get_explanation"):
            client.get_explanation("r1")
        session.result().close()


def test_dead_hosts_do_not_use_the_budget(listeners, submit_past, monkeypatch):
    monkeypatch.setattr(handshake_budget, "REFILL_SECONDS", (3600, 3600))
    monkeypatch.setattr("forkline.client.connection_pool.CONNECT_TIMEOUT_SECONDS", 3600)
    with contextlib.ExitStack() as stack:
        for listener in listeners[:2]:  # Linux drops a SYN once the queue of a listener is full.
            listener.listen(0)
            stack.enter_context(socket.create_connection(listener.getsockname()))
        submit_past(listeners[:2])


@pytest.mark.parametrize(
    ("url_count", "hung_count"),
    [(1, 4), (3, 2), (4, 3), (7, 6)],
    ids=["load_balancer", "two_hung_nodes", "three_hung_nodes", "six_hung_nodes"],
)
def test_hung_handshakes_are_passed_without_a_refill(monkeypatch, url_count, hung_count):
    start_tls, hung_addresses, open_counts = NodeConnection.start_tls, [], []
    hung_connections = set()

    async def hang_first_handshakes(connection, *arguments):
        address = connection._transport.get_extra_info("peername")
        open_counts.append(len(hung_connections) + 1)
        is_known = url_count > 1 and address in hung_addresses  # a hung node stays so
        if is_known or len(hung_addresses) < hung_count:
            hung_addresses.extend([] if is_known else [address])
            hung_connections.add(connection)
            try:
                await asyncio.Event().wait()
            finally:
                hung_connections.remove(connection)
        await start_tls(connection, *arguments)

    monkeypatch.setattr(NodeConnection, "start_tls", hang_first_handshakes)
    monkeypatch.setattr(handshake_budget, "REFILL_SECONDS", (3600, 3600))
    monkeypatch.setattr(handshake_budget, "PROMPT_HANDSHAKE_CREDIT", 0)
    monkeypatch.setattr(connection_pool, "READ_TIMEOUT_SECONDS", 0.5)
    with contextlib.ExitStack() as stack:
        servers = [
            stack.enter_context(run_server(tls_context=SERVER_CONTEXT)) for _ in range(url_count)
        ]
        urls = [f"https://localhost:{server.port}" for server in servers]
        ca_file = stack.enter_context(AUTHORITY.cert_pem.tempfile())
        timeout_seconds = max(3, hung_count)
        with forkline.Client(urls, ca_file=ca_file, timeout_seconds=timeout_seconds) as client:
            assert client.submit("r1", make_record(0)) == compute_record_id(make_record(0))
    assert len(hung_addresses) == hung_count
    assert max(open_counts[: hung_count + 1]) == 2


def test_oldest_handshake_outlasts_its_replacements(monkeypatch):
    """A busy node, or a slow link, can take longer than the timeout for every handshake."""
    start_tls, connections, is_replaced = NodeConnection.start_tls, [], asyncio.Event()

    async def complete_only_first_handshake(connection, *arguments):
        connections.append(connection)
        if len(connections) == 4:
            is_replaced.set()
        await (is_replaced if connection is connections[0] else asyncio.Event()).wait()
        await start_tls(connection, *arguments)

    monkeypatch.setattr(NodeConnection, "start_tls", complete_only_first_handshake)
    monkeypatch.setattr(handshake_budget, "REFILL_SECONDS", (3600, 3600))
    monkeypatch.setattr(connection_pool, "READ_TIMEOUT_SECONDS", 0.5)
    with (
        run_server(tls_context=SERVER_CONTEXT) as server,
        AUTHORITY.cert_pem.tempfile() as ca_file,
        forkline.Client(f"https://localhost:{server.port}", ca_file=ca_file) as client,
    ):
        assert client.submit("r1", make_record(0)) == compute_record_id(make_record(0))


def test_busy_nodes_get_longer_if_the_oldest_handshake_hangs(listeners, submit_past, monkeypatch):
    start_tls = NodeConnection.start_tls

    async def delay_handshake(connection, *arguments):
        await asyncio.sleep(1.5)  # more than the first timeout
        await start_tls(connection, *arguments)

    monkeypatch.setattr(NodeConnection, "start_tls", delay_handshake)
    monkeypatch.setattr(handshake_budget, "REFILL_SECONDS", (3600, 3600))
    monkeypatch.setattr(connection_pool, "READ_TIMEOUT_SECONDS", 4)
    submit_past(listeners[:1])


def test_handshake_in_a_long_queue_stays_open_beside_a_hung_one(
    listeners, submit_past, monkeypatch
):
    start_tls, connections, is_replaced = NodeConnection.start_tls, [], asyncio.Event()

    async def complete_only_second_handshake(connection, *arguments):
        connections.append(connection)
        if len(connections) == 4:
            is_replaced.set()
        await (is_replaced if connection in connections[1:2] else asyncio.Event()).wait()
        await start_tls(connection, *arguments)

    monkeypatch.setattr(NodeConnection, "start_tls", complete_only_second_handshake)
    monkeypatch.setattr(handshake_budget, "REFILL_SECONDS", (3600, 3600))
    monkeypatch.setattr(connection_pool, "READ_TIMEOUT_SECONDS", 0.5)
    submit_past(listeners[:1])


def test_refused_tunnel_does_not_answer_an_attempt_that_has_sent(monkeypatch):
    """The first handshake ends after it was replaced, and its request gets no reply."""
    open_connection, tasks, is_replaced = ConnectionPool._open_connection, [], asyncio.Event()

    async def refuse_later_tunnels(pool, url, route):
        tasks.append(asyncio.current_task())
        if len(tasks) == 1:
            return await open_connection(pool, url, route)
        is_replaced.set()
        return classify_reply(url, 429, {}, b"")

    async def wait_for_replacement(*_):
        await is_replaced.wait()

    monkeypatch.setattr(ConnectionPool, "_open_connection", refuse_later_tunnels)
    monkeypatch.setattr(ConnectionPool, "probe", AsyncMock(return_value=None))
    monkeypatch.setattr(NodeConnection, "start_tls", wait_for_replacement)
    monkeypatch.setattr(connection_pool, "HANDSHAKE_TIMEOUT_FRACTIONS", (0.01, 0.01))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        url = f"https://127.0.0.1:{listener.getsockname()[1]}"
        with (
            forkline.Client(url, timeout_seconds=4) as client,
            pytest.raises(forkline.UnavailableError, match="outcome is unknown"),
        ):
            client.submit("r1", make_record(0))
    assert is_replaced.is_set()


@pytest.mark.parametrize("has_connected", [False, True])
def test_cancelled_connection_is_charged_only_if_tcp_has_connected(monkeypatch, has_connected):
    monkeypatch.setattr(handshake_budget, "REFILL_SECONDS", (3600, 3600))
    budget = HandshakeBudget(prompt_seconds=1)
    expected_balance = budget.get_balance() - has_connected
    with socket.socket() as unconnected, contextlib.suppress(asyncio.CancelledError):
        pending = PendingConnection([unconnected], has_connected=has_connected, url="https://a")
        with budget.charge_connection(pending):
            raise asyncio.CancelledError
    assert budget.get_balance() == expected_balance


def test_busy_node_is_reached_past_a_paused_one_behind_a_load_balancer(monkeypatch):
    start_tls, connections = NodeConnection.start_tls, []

    async def delay_handshake(connection, *arguments):
        connections.append(connection)
        await (asyncio.Event().wait() if connection is connections[0] else asyncio.sleep(5))
        await start_tls(connection, *arguments)

    monkeypatch.setattr(NodeConnection, "start_tls", delay_handshake)
    monkeypatch.setattr(connection_pool, "READ_TIMEOUT_SECONDS", 0.5)  # a timeout of 0.3 s
    with (
        run_server(tls_context=SERVER_CONTEXT) as server,
        AUTHORITY.cert_pem.tempfile() as ca_file,
    ):
        url = f"https://localhost:{server.port}"
        with forkline.Client(url, ca_file=ca_file, timeout_seconds=20) as client:
            assert client.submit("r1", make_record(0)) == compute_record_id(make_record(0))
