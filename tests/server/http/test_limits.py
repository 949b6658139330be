"""No client holds more than the stated limits, whatever it sends."""

import asyncio
import contextlib
import json
import random
import socket
import ssl
import threading
import time

import pytest

from forkline.records.record_limits import MAX_BODY_SIZE
from forkline.server.http import http_limits
from forkline.settings import MIB
from tests.cluster.helpers import wait_until
from tests.server.harness import (
    encode_get,
    encode_head,
    encode_submission,
    make_record,
    run_server,
)

SUBMISSION = encode_submission(make_record())
FAST_TICKS = {"tick_seconds": 0.02, "idle_ticks": 10, "read_ticks": 10, "write_ticks": 10}


def get_status(server, request_bytes):
    client = server.connect()
    client.send(request_bytes)
    return client.read_response()[0]


def test_head_limit_is_exact(server):
    padding = http_limits.MAX_HEAD_BYTES - len(encode_get(b"/healthz", b"A: \r\n"))
    assert get_status(server, encode_get(b"/healthz", b"A: %b\r\n" % (b"a" * padding))) == 200
    assert get_status(server, encode_get(b"/healthz", b"A: a%b\r\n" % (b"a" * padding))) == 431


@pytest.mark.parametrize("headers", [b"", b"Expect: 100-continue\r\n"])
def test_oversized_body_is_refused_before_it_is_sent(server, headers):
    assert get_status(server, encode_head(MAX_BODY_SIZE + 1, headers)) == 413


def test_client_that_sends_a_whole_oversized_body_can_read_the_refusal(server):
    assert get_status(server, encode_head(MAX_BODY_SIZE + 1) + bytes(MAX_BODY_SIZE + 1)) == 413


@pytest.mark.parametrize(
    "body",
    [
        b"%x\r\n%b" % (MIB, bytes(MIB)),
        b"0\r\nTrailer: " + b"a" * (http_limits.MAX_CHUNK_FRAMING_BYTES + 1),
    ],
    ids=["content", "trailer"],
)
def test_endless_chunked_body_is_refused(server, body):
    assert get_status(server, encode_head(None).replace(b"records", b"seal") + body) == 413


def test_large_uploads_cannot_exhaust_the_budget_of_small_requests():
    with run_server(max_buffered_bytes=4 * MIB) as server:
        uploader = server.connect()
        uploader.send(encode_head(3 * MIB) + bytes(3 * MIB - 1))
        wait_until(lambda: server.http.count_buffered_bytes() == 3 * MIB - 1)
        assert get_status(server, encode_head(MIB)) == 429
        assert get_status(server, encode_head(None) + b"%x\r\n" % MIB + bytes(MIB)) == 429
        assert get_status(server, SUBMISSION) == 200


def test_declared_size_alone_holds_no_budget():
    with run_server(max_buffered_bytes=4 * MIB) as server:
        for _ in range(10):
            assert get_status(server, encode_head(2 * MIB, b"Expect: 100-continue\r\n")) == 100


def test_submission_holds_budget_until_it_is_durable_even_if_its_client_left():
    body_size = len(json.dumps(make_record()))
    with run_server(max_buffered_bytes=2 * body_size) as server:
        server.services.held_futures = []
        server.connect().send(SUBMISSION)
        wait_until(lambda: len(server.services.held_futures) == 1)
        server.connect().send(SUBMISSION)
        wait_until(lambda: len(server.services.held_futures) == 2)
        server.close_clients()
        assert get_status(server, SUBMISSION) == 429
        server.services.release_submissions()
        wait_until(lambda: server.http.count_buffered_bytes() == 0)
        assert get_status(server, SUBMISSION) == 200


def test_connection_past_the_limit_gets_429():
    with run_server(max_connections=3, tick_seconds=60) as server:
        assert [get_status(server, SUBMISSION) for _ in range(4)] == [200, 200, 200, 429]


def test_idle_connections_are_closed_sooner_near_the_limit():
    never = {"idle_ticks": 10**6, "read_ticks": 10**6}
    with run_server(max_connections=3, **(FAST_TICKS | never)) as server:
        first_client = server.connect()
        wait_until(lambda: server.http.tick > 10)
        assert server.http.count_connections() == 1
        server.connect(), server.connect()
        assert first_client.is_closed_by_server()


def test_silent_and_idle_connections_are_closed():
    with run_server(**FAST_TICKS) as server:
        silent, idle = server.connect(), server.connect()
        idle.send(SUBMISSION)
        assert idle.read_response()[0] == 200
        assert silent.is_closed_by_server()
        assert idle.is_closed_by_server()


@pytest.mark.parametrize(
    "prefix", [b"GET /", encode_head(MIB) + bytes(MIB // 2)], ids=["head", "body"]
)
def test_client_that_sends_single_bytes_is_timed_out(prefix):
    with run_server(**FAST_TICKS) as server:
        client = server.connect()
        client.send(prefix)
        wait_until(lambda: server.http.count_buffered_bytes() > 0)
        while server.http.count_buffered_bytes():
            assert server.http.tick < 100
            client.send(b"a")
            time.sleep(0.002)
        assert client.read_response()[0] == 408
        wait_until(lambda: not server.http.count_connections())


def test_steady_upload_and_slow_handler_outlast_the_read_timeout():
    with run_server(min_bytes_per_tick=1, **(FAST_TICKS | {"read_ticks": 25})) as server:
        server.services.held_futures = []
        client = server.connect()
        client.send(encode_head(1000))
        for _ in range(20):
            client.send(b" " * 49)
            time.sleep(0.04)
        client.send(b"[]".ljust(20))
        wait_until(lambda: server.services.held_futures)
        submitted_tick = server.http.tick
        wait_until(lambda: server.http.tick > submitted_tick + 30)
        server.services.release_submissions()
        assert client.read_response()[0] == 200


def test_export_waits_for_its_reader_and_ends_when_the_reader_stalls():
    with run_server(min_bytes_per_tick=MIB, **FAST_TICKS) as server:
        server.services.export_chunks = [bytes(MIB)] * 1000
        server.connect().send(encode_get(b"/v1/runs/r1/records"))
        wait_until(lambda: server.services.exported_count and not server.http.count_connections())
        assert server.services.exported_count < 50


def test_concurrent_exports_are_limited(server):
    server.services.export_chunks = [bytes(MIB)] * 1000
    request_bytes = encode_get(b"/v1/runs/r1/records")
    for _ in range(http_limits.MAX_CONCURRENT_EXPORTS):
        server.connect().send(request_bytes)
    wait_until(lambda: server.services.open_export_count == http_limits.MAX_CONCURRENT_EXPORTS)
    assert get_status(server, request_bytes) == 429


def test_gates_have_reserved_export_slots(server):
    server.services.export_chunks = [bytes(MIB)] * 1000
    gate_request, limit = (
        encode_get(b"/v1/runs/r1/records?for_gate=true"),
        http_limits.MAX_CONCURRENT_EXPORTS,
    )
    for _ in range(limit):
        server.connect().send(encode_get(b"/v1/runs/r1/records"))
    wait_until(lambda: server.services.open_export_count == limit)
    for _ in range(http_limits.RESERVED_GATE_EXPORTS):
        server.connect().send(gate_request)
    wait_until(
        lambda: server.services.open_export_count == limit + http_limits.RESERVED_GATE_EXPORTS
    )
    assert get_status(server, gate_request) == 429


def test_unread_responses_limit_reads_but_not_submissions():
    with run_server(max_buffered_bytes=8 * MIB) as server:
        server.services.result = bytes(32 * MIB)
        request_bytes = encode_get(b"/v1/runs/r1/result")
        reader = server.connect()
        reader.send(request_bytes)
        wait_until(lambda: server.http.unsent_bytes > 8 * MIB)
        assert get_status(server, request_bytes) == 429
        assert get_status(server, SUBMISSION) == 200
        assert len(reader.read_response()[2]) == 32 * MIB


def mutate_bytes(rng, data):
    fragments = [
        b"\r\n",
        b"\r\n\r\n",
        b"\n",
        b"\0",
        b" ",
        b":",
        b"%",
        b"%ff",
        b"\xff",
        b"9" * 20,
        b"-",
        b"?",
        b"[",
    ]
    for _ in range(rng.randint(0, 3)):
        start = rng.randrange(min(len(data), 160) + 1)
        end = start + rng.choice([0, 1, 1, 8])
        data = data[:start] + rng.choice([*fragments, rng.randbytes(1), b""]) + data[end:]
    return data


def test_mutated_requests_cause_no_internal_error_or_leak(server, caplog):
    rng = random.Random(0)
    seeds = [
        SUBMISSION,
        encode_submission(make_record(), b"Expect: 100-continue\r\nConnection: close\r\n"),
        encode_head(None) + b"1;a\r\n[\r\n1\r\n]\r\n0\r\nA: b\r\n\r\n",
        encode_get(b"/v1/runs?state=open&limit=5&cursor=a", b"Origin: http://localhost\r\n"),
        encode_get(b"http://localhost:1/v1/runs/r1/records", method=b"HEAD"),
        encode_get(b"/v1/runs/r1", b"Content-Length: 21\r\n", b"PUT") + b'{"labels":{"a":"bc"}}',
        b"GET /metrics HTTP/1.0\r\nConnection: keep-alive\r\n\r\n",
    ]
    statuses = set()
    for _ in range(2000):
        client = server.connect()
        for seed in rng.choices(seeds, k=rng.randint(1, 3)):
            data = mutate_bytes(rng, seed)
            offset = rng.randrange(len(data))
            with contextlib.suppress(ConnectionError):
                client.send(data[:offset])
                client.send(data[offset:])
        with contextlib.suppress(OSError):
            if rng.random() < 0.8:
                client.socket.shutdown(socket.SHUT_WR)
                statuses.add(client.socket.makefile("rb").read()[9:12])
        server.close_clients()
    assert {b"200", b"400", b"404", b"422"} <= statuses
    assert caplog.records == []
    assert get_status(server, SUBMISSION) == 200


def test_connections_queued_behind_a_slow_loop_are_accepted_together(server):
    is_blocked, may_continue = threading.Event(), threading.Event()
    connection_counts = []

    def record_count():
        connection_counts.append(server.http.count_connections())
        if connection_counts[-1] < 50:
            server.http.loop.call_soon(record_count)

    def block_loop():
        is_blocked.set()
        may_continue.wait(30)
        record_count()

    server.http.loop.call_soon_threadsafe(block_loop)
    is_blocked.wait(30)
    for _ in range(50):
        server.connect()
    may_continue.set()
    wait_until(lambda: 50 in connection_counts)
    assert len(connection_counts) < 10  # loop iterations


def test_unfinished_tls_handshakes_are_limited_and_timed_out():
    tls_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    with run_server(tls_context=tls_context, max_connections=2, tick_seconds=60) as server:
        clients = [server.connect() for _ in range(5)]
        assert clients[4].is_closed_by_server()
    with run_server(tls_context=tls_context, **FAST_TICKS) as server:
        assert server.connect().is_closed_by_server()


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
