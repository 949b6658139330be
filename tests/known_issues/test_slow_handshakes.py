"""A paused node behind a load balancer fails no call that a busy node can serve."""

import asyncio

from forkline import Client
from forkline.client import connection_pool, handshake_budget
from forkline.client.http_connection import NodeConnection
from tests.known_issues.expected_failures import expect_no_error, xfail_with_trigger
from tests.server.conftest import _load_kernels
from tests.server.harness import make_record, run_server
from tests.server.http.test_tls import AUTHORITY, SERVER_CONTEXT

__all__ = ["_load_kernels"]


@xfail_with_trigger("only three handshakes outlast the handshake timeout")
def test_busy_node_is_reached_after_three_handshakes_with_a_paused_one(monkeypatch, has_trigger):
    start_tls, connections = NodeConnection.start_tls, []

    async def delay_handshake(connection, *arguments):
        connections.append(connection)
        is_paused = len(connections) <= (3 if has_trigger else 2)
        await (asyncio.Event().wait() if is_paused else asyncio.sleep(3))
        await start_tls(connection, *arguments)

    monkeypatch.setattr(NodeConnection, "start_tls", delay_handshake)
    monkeypatch.setattr(connection_pool, "READ_TIMEOUT_SECONDS", 0.5)  # a timeout of 0.3 s
    monkeypatch.setattr(handshake_budget, "REFILL_SECONDS", (0.1, 0.1))
    monkeypatch.setattr(handshake_budget.HandshakeBudget, "get_balance", lambda _: 0)  # no probes
    with (
        run_server(tls_context=SERVER_CONTEXT) as server,
        AUTHORITY.cert_pem.tempfile() as ca_file,
        Client(f"https://localhost:{server.port}", ca_file=ca_file, timeout_seconds=15) as client,
        expect_no_error(),
    ):
        client.submit("r1", make_record(0))
