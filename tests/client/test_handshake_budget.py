"""A client opens few TLS connections to busy nodes, and still passes dead and hung ones."""

import contextlib
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

import forkline
from forkline.client import handshake_budget
from forkline.client.node_selector import NodeSelector
from tests.server.harness import compute_record_id, make_record, run_server
from tests.server.http.test_tls import AUTHORITY, SERVER_CONTEXT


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
