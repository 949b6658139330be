"""Recovery from connections that go silent without closing.

The deadlines are below the client's read timeouts, so no call can pass by waiting one out.
`python -m tests.faults.power_cut` measures the time to recover on a real network stack.
"""

import asyncio
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import msgspec
import pytest

import forkline
from forkline import AsyncClient, Client, Record
from forkline.cli import sandbox_submit
from forkline.client import delivery
from forkline.client.connection_pool import READ_TIMEOUT_SECONDS
from forkline.client.http_connection import NodeConnection
from tests.client.lossy_proxy import LossyProxy
from tests.client.scripted_node import (
    acknowledge,
    encode_reply,
    reply_with,
    reply_with_problem,
)
from tests.cluster.helpers import wait_until

RECORD = Record("worker", 0.5, 100.0, 10, ["case"])
DEADLINES = dict.fromkeys(["timeout_seconds", "reduce_timeout_seconds"], READ_TIMEOUT_SECONDS - 1)
RESULT = forkline.pool([RECORD])


def answer_request(request):
    if request.method == "POST" and request.path.endswith("/records"):
        return acknowledge(request)
    if request.path.endswith("/records"):
        return encode_reply(200, b"line\n", "Content-Type: application/x-ndjson\r\n")
    if request.path.endswith("/pin"):
        return encode_reply(204, b"")
    return encode_reply(200, msgspec.json.encode(RESULT))


@pytest.fixture
def start_proxy(start_node):
    """A function that starts a `ScriptedNode`, and returns a `LossyProxy` in front of it."""
    with ExitStack() as stack:
        yield lambda *handlers: stack.enter_context(LossyProxy(start_node(*handlers).url))


@pytest.mark.parametrize("node_count", [1, 3])
def test_every_kind_of_call_survives_an_outage_of_all_nodes(start_proxy, node_count, monkeypatch):
    monkeypatch.setattr(delivery, "REPEAT_DELAY_SECONDS", 3600)
    is_ready = threading.Event()
    is_ready.set()
    unavailable = reply_with_problem(503, "unavailable")
    proxies = [
        start_proxy(lambda request: (answer_request if is_ready.is_set() else unavailable)(request))
        for _ in range(node_count)
    ]
    with Client([proxy.url for proxy in proxies], **DEADLINES) as client:
        calls = [
            (lambda: client.get_result("r1"), RESULT),
            (lambda: client.seal("r1"), RESULT),
            (lambda: client.submit("r1", RECORD), RECORD.record_id),
            (lambda: client.pin_run("r1"), None),
            (lambda: list(client.export_ndjson("r1")), [b"line\n"]),
        ] * 4
        with ThreadPoolExecutor(len(calls)) as executor:
            list(executor.map(lambda call: call[0](), calls))  # leaves idle connections
            is_ready.clear()
            for proxy in proxies:
                proxy.is_down = True
                proxy.lose_connections()
            futures = [executor.submit(call) for call, _ in calls]
            time.sleep(1.5)
            for proxy in proxies:
                proxy.is_down = False
            time.sleep(2)  # Restarted nodes answer probes before they serve requests.
            is_ready.set()
            assert [future.result() for future in futures] == [expected for _, expected in calls]


def test_one_lost_connection_to_a_healthy_node_is_replaced(start_proxy):
    def lose_connection(request):
        proxy.lose_connections()
        return answer_request(request)

    async def seal_run():
        async with AsyncClient(proxy.url, **DEADLINES) as client:
            return await client.seal("r1")

    proxy = start_proxy(lose_connection, answer_request)
    assert asyncio.run(seal_run()) == RESULT


def test_sandbox_command_replaces_a_lost_connection(start_proxy, tmp_path, capsys):
    def lose_connection(request):
        proxy.lose_connections()
        return acknowledge(request)

    proxy, path = start_proxy(lose_connection, acknowledge), tmp_path / "record.json"
    path.write_bytes(msgspec.json.encode(RECORD.to_dict()))
    sandbox_submit.main(["r1", str(path), f"--url={proxy.url}", "--timeout=14"])
    assert capsys.readouterr().out == "Submitted 1 distinct record to r1.\n"


def test_slow_seal_is_repeated_only_once_and_its_first_reply_counts(start_node, monkeypatch):
    monkeypatch.setattr(delivery, "REPEAT_DELAY_SECONDS", 0.1)
    release = threading.Event()

    def seal_slowly(request):
        wait_until(lambda: len(node.requests) > 1, "the seal is repeated")
        time.sleep(2.5)
        return answer_request(request)

    node = start_node(seal_slowly, lambda request: release.wait() and b"")
    with Client(node.url, **DEADLINES) as client:
        assert client.seal("r1") == RESULT
    release.set()
    assert len(node.requests) == 2


def test_export_fails_after_its_connection_is_lost(start_proxy):
    head = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n"
    head += b"Content-Type: application/x-ndjson\r\n\r\n"
    proxy = start_proxy(reply_with(head + b"2\r\na\n\r\n"))
    with Client(proxy.url, **DEADLINES) as client:
        chunks = client.export_ndjson("r1")
        assert next(chunks) == b"a\n"
        threading.Timer(1.5, proxy.lose_connections).start()
        with pytest.raises(forkline.UnavailableError, match="did not resume after an outage"):
            next(chunks)


def test_connection_sends_tcp_keepalives(paused_url):
    async def read_options():
        port = int(paused_url.rpartition(":")[2])
        loop = asyncio.get_running_loop()
        transport, _ = await loop.create_connection(NodeConnection, "127.0.0.1", port)
        tcp_socket = transport.get_extra_info("socket")
        is_enabled = tcp_socket.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
        idle_seconds = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE)
        transport.abort()
        return is_enabled, idle_seconds

    assert asyncio.run(read_options()) == (1, 2)
