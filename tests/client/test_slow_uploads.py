"""An upload that needs the whole uplink to meet its deadline does not share it with its copies."""

import asyncio
import socket
import time

import pytest

from forkline.client.client_options import ClientOptions
from forkline.client.connection_pool import ApiReply
from forkline.client.delivery import ClientSession
from forkline.client.exchange import ApiRequest
from forkline.client.http_connection import NodeConnection
from forkline.client.upload_progress import UploadProgress

BODY_SIZE = 1000


@pytest.mark.parametrize(
    ("pending_sizes", "expected"),
    [
        pytest.param({5: 750}, True, id="ends after 20 s"),
        pytest.param({1: 990}, True, id="slow start"),
        pytest.param({1: 500}, False, id="time for copies"),
        pytest.param({11: 900}, False, id="ends after 110 s"),
        pytest.param({5: 750, 9: 750}, False, id="stalled"),
        pytest.param({1: BODY_SIZE}, False, id="nothing acknowledged"),
        pytest.param({29: 0}, False, id="finished"),
    ],
)
def test_only_an_upload_that_copies_would_fail_needs_the_whole_uplink(pending_sizes, expected):
    upload = UploadProgress(BODY_SIZE, lambda: pending_sizes[now], now=0)
    for now in pending_sizes:
        upload.sample_progress(now)
    assert upload.needs_whole_uplink(now, deadline=30, copy_count=5) == expected


@pytest.mark.parametrize(("is_progressing", "expected_count"), [(True, 1), (False, 2)])
def test_due_hedge_waits_for_a_slow_upload(monkeypatch, is_progressing, expected_count):
    """Each sample finds one more byte sent. The first attempt ends after the fourth sample."""
    urls, sample_times, has_ended = [], [], asyncio.Event()
    body = bytes(60_000)

    class SlowConnection:
        def count_pending_bytes(self):
            sample_times.append(time.monotonic())
            if is_progressing and len(sample_times) > 3:
                has_ended.set()
            return len(body) - is_progressing * len(sample_times)

    async def send_request(url, request, on_send, on_silence):
        urls.append(url)
        on_send(SlowConnection())
        if len(urls) == 1:
            await has_ended.wait()
        return ApiReply(url, b"")

    async def submit_body():
        session = ClientSession(["http://a.invalid", "http://b.invalid"], ClientOptions())
        session.pool.send = send_request
        session.pool.probe = lambda *arguments: asyncio.sleep(0)
        session.outages.watch_node = lambda *arguments: None
        await session.send(ApiRequest("POST", "/v1/runs/r1/records", body))
        await session.close()

    monkeypatch.setattr("forkline.client.delivery._Delivery._should_hedge", lambda *_: True)
    asyncio.run(submit_body())
    assert len(urls) == expected_count


def test_pending_bytes_include_those_in_the_socket():
    async def count_pending_bytes(address):
        loop = asyncio.get_running_loop()
        transport, connection = await loop.create_connection(NodeConnection, *address)
        transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2**17)
        connection.send_request(b"", bytes(60_000))
        size = connection.count_pending_bytes()
        connection.abort()
        return size, connection.count_pending_bytes()

    with socket.create_server(("127.0.0.1", 0)) as server:  # It reads nothing.
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        size, size_after_abort = asyncio.run(count_pending_bytes(server.getsockname()))
    assert size > 30_000
    assert size_after_abort == 0
