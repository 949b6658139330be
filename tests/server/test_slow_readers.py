"""A response ends early only if its reader falls behind the minimum rate."""

import asyncio

import pytest

from forkline.settings import MIB
from tests.cluster.helpers import wait_until
from tests.server.harness import encode_get, run_server

EXPORT_PATH = b"/v1/runs/r1/records"


def advance_ticks(server, tick_count):
    async def advance_in_loop():
        for _ in range(tick_count):
            server.http._timer.cancel()
            server.http._advance_tick()

    asyncio.run_coroutine_threadsafe(advance_in_loop(), server.http.loop).result()


@pytest.mark.parametrize("headers", [b"", b"Connection: close\r\n"])
def test_export_is_not_reset_while_its_reader_exceeds_the_minimum_rate(headers):
    min_bytes, chunks = 1024, [bytes(8192)] * 1024
    with run_server(tick_seconds=3600, min_bytes_per_tick=min_bytes) as server:
        server.services.export_chunks = chunks
        client = server.connect()
        client.send(encode_get(EXPORT_PATH, headers))
        read_size = 2 * min_bytes
        with client.socket.makefile("rb") as reader:
            for _ in range(sum(map(len, chunks)) // read_size):
                assert len(reader.read(read_size)) == read_size
                advance_ticks(server, 1)


def test_reader_that_stalls_after_a_fast_start_is_reset():
    with run_server(tick_seconds=3600, min_bytes_per_tick=MIB) as server:
        server.services.export_chunks = [bytes(MIB)] * 1000
        client = server.connect()
        client.send(encode_get(EXPORT_PATH))
        with client.socket.makefile("rb") as reader:
            for _ in range(300):
                reader.read(MIB)
        wait_until(lambda: advance_ticks(server, 1) or not server.http.count_connections())
        assert server.http.tick < 300
