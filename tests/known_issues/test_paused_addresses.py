"""A paused node behind a name fails no call that the name's other nodes can serve."""

import socket

import pytest

from forkline import Client, RunNotFoundError, UnavailableError
from tests.client.name_server import HOST, name_server
from tests.client.scripted_node import reply_with_problem
from tests.known_issues.expected_failures import expect_no_error, xfail_with_trigger

__all__ = ["name_server"]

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
