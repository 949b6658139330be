"""A paused node behind a name fails no call that the name's other nodes can serve."""

import asyncio
import socket

import pytest

from forkline import Client, RunNotFoundError, UnavailableError
from forkline.client import connection_pool
from forkline.client.http_connection import NodeConnection
from tests.client.name_server import HOST, name_server
from tests.client.scripted_node import reply_with_problem
from tests.known_issues.expected_failures import expect_no_error, xfail_with_trigger
from tests.server.conftest import _load_kernels
from tests.server.harness import make_record, run_server
from tests.server.http.test_tls import AUTHORITY, SERVER_CONTEXT

__all__ = ["_load_kernels", "name_server"]

PAUSED_ADDRESS = "127.0.0.2"


@xfail_with_trigger("probes dial the paused address too, and a request is not hedged to its URL")
def test_result_is_read_past_a_paused_first_address(name_server, start_node, has_trigger):
    port = int(start_node(reply_with_problem(404, RunNotFoundError.code)).url.rpartition(":")[2])
    name_server.addresses = ["127.0.0.1"]
    name_server.addresses.insert(0 if has_trigger else 1, PAUSED_ADDRESS)
    with (
        socket.create_server((PAUSED_ADDRESS, port)),
        Client(f"http://{HOST}:{port}", reduce_timeout_seconds=15) as client,
        expect_no_error(UnavailableError),
        pytest.raises(RunNotFoundError),
    ):
        client.get_result("r1")


@xfail_with_trigger("with one URL, only the oldest handshake outlasts the handshake timeout")
def test_busy_node_is_reached_past_a_paused_one_behind_a_load_balancer(monkeypatch, has_trigger):
    start_tls, connections = NodeConnection.start_tls, []

    async def delay_handshake(connection, *arguments):
        connections.append(connection)
        is_paused = has_trigger and connection is connections[0]
        await (asyncio.Event().wait() if is_paused else asyncio.sleep(5))
        await start_tls(connection, *arguments)

    monkeypatch.setattr(NodeConnection, "start_tls", delay_handshake)
    monkeypatch.setattr(connection_pool, "READ_TIMEOUT_SECONDS", 0.5)  # a timeout of 0.3 s
    with (
        run_server(tls_context=SERVER_CONTEXT) as server,
        AUTHORITY.cert_pem.tempfile() as ca_file,
        Client(f"https://localhost:{server.port}", ca_file=ca_file, timeout_seconds=20) as client,
        expect_no_error(),
    ):
        client.submit("r1", make_record(0))
