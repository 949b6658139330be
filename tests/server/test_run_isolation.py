"""One run's unread replies and slow bodies stay within the budgets, and delay no other run."""

import asyncio
import contextlib
import gzip
import json
import select
import socket
import threading
from unittest.mock import AsyncMock

import pytest

from forkline.records.slow_calls import SlowCall
from forkline.server import application, submission
from forkline.server.body_parser import BodyParser
from forkline.server.http.http_limits import MAX_CONCURRENT_EXPORTS
from forkline.settings import MIB
from tests.server.harness import (
    TIMEOUT_SECONDS,
    compute_record_id,
    encode_get,
    encode_head,
    encode_submission,
    make_record,
    run_server,
)

SLOW_RECORD = make_record() | {"evidence": [f"{index}" + "q\u0301" * 100 for index in range(500)]}


def submit_copies(server, run_id, copy_count):
    """Return a client whose reply, of 67 bytes for each copy, has begun or was reset."""
    body = gzip.compress((json.dumps(make_record()) + "\n").encode() * copy_count)
    client = server.connect()
    client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**16)
    client.send(encode_head(len(body), b"Content-Encoding: gzip\r\n", run_id) + body)
    with contextlib.suppress(ConnectionResetError):
        client.socket.recv(1, socket.MSG_PEEK)
    return client


def test_unread_acknowledgements_stay_within_the_buffer_budget():
    budget_bytes = 4 * MIB
    with run_server(max_buffered_bytes=budget_bytes, tick_seconds=3600) as server:
        # Accepted sockets inherit this, so that the kernel takes little of a reply.
        server._listener.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2**16)
        clients = [submit_copies(server, b"r1", 10_000) for _ in range(20)]
        other_client = submit_copies(server, b"r2", 10_000)
        with server.block_loop():
            views = [view for c in server.http.connections for view in c._channel._unsent]
            assert sum(len(view.obj) for view in views) <= server.http.unsent_bytes <= budget_bytes
        assert other_client.read_response()[0] == clients[0].read_response()[0] == 200
        server.services.result = bytes(MIB)
        other_client.send(encode_get(b"/v1/runs/r2/result"))
        assert other_client.read_response()[0] == 200


@pytest.fixture
def hold_slow_body(monkeypatch):
    """A context manager that holds a submission to r1 in its subprocess, then checks its reply."""

    def parse_slowly(call):
        is_parsing.set()
        may_continue.wait()

    @contextlib.contextmanager
    def hold_body(server, records):
        client = server.connect()
        client.send(encode_submission(records))
        try:
            assert is_parsing.wait(TIMEOUT_SECONDS)
            yield
        finally:
            may_continue.set()
        assert client.read_json() == (200, {"record_ids": [*map(compute_record_id, records)]})

    is_parsing, may_continue = threading.Event(), threading.Event()
    monkeypatch.setattr(SlowCall, "run_in_subprocess", parse_slowly)
    return hold_body


def test_body_that_is_slow_to_parse_delays_no_other_run(server, hold_slow_body):
    records, client = [make_record(index, id_count=200) for index in range(100)], server.connect()
    with hold_slow_body(server, [*records[:3], SLOW_RECORD, *records[3:6]]):
        client.send(encode_submission(records, run_id=b"r2"))
        assert client.read_json() == (200, {"record_ids": [*map(compute_record_id, records)]})


def test_interleaved_bodies_keep_their_own_records(server):
    bodies = [[make_record(1000 * run + index, 50) for index in range(300)] for run in range(4)]
    clients = [server.connect() for _ in bodies]
    with server.block_loop():
        for run, (client, records) in enumerate(zip(clients, bodies, strict=True)):
            body = gzip.compress(json.dumps(records).encode())
            client.send(encode_head(len(body), b"Content-Encoding: gzip\r\n", b"r%d" % run) + body)
    for client, records in zip(clients, bodies, strict=True):
        assert client.read_json() == (200, {"record_ids": [*map(compute_record_id, records)]})


def test_backlog_of_one_run_leaves_buffers_for_other_runs(server, hold_slow_body):
    server.http.application._submitter._parser._max_queued_bytes = MIB // 2
    records, client = [make_record(index, id_count=200) for index in range(20)], server.connect()
    body = gzip.compress(json.dumps(records).encode())
    with hold_slow_body(server, [SLOW_RECORD]):
        for run_id, expected_status in [(b"r1", 429), (b"r2", 200)]:
            client.send(encode_head(len(body), b"Content-Encoding: gzip\r\n", run_id) + body)
            assert client.read_response()[0] == expected_status


def test_unread_archive_downloads_take_the_slots_of_exports():
    async def iterate_chunks(*_):
        while True:
            yield bytes(2**19)

    with run_server(max_buffered_bytes=8 * MIB) as server:
        server.services.open_archive, statuses = AsyncMock(side_effect=iterate_chunks), []
        for _ in range(MAX_CONCURRENT_EXPORTS + 1):
            client = server.connect()
            client.send(encode_get(b"/v1/runs/r1/archive"))
            statuses.append(int(client.socket.recv(12).split()[1]))
    assert statuses == [200] * MAX_CONCURRENT_EXPORTS + [429]


def test_bodies_of_one_runs_commits_are_limited_to_its_share(monkeypatch):
    """While one body is being decoded, others of its run must be refused, and not all queued."""
    may_continue, run_in_subprocess = threading.Event(), SlowCall.run_in_subprocess
    monkeypatch.setattr(
        SlowCall, "run_in_subprocess", lambda call: may_continue.wait() and run_in_subprocess(call)
    )
    body = json.dumps({"part_ids": [""] * 200_000}).encode()
    monkeypatch.setattr(submission, "BodyParser", lambda _: BodyParser(6 * len(body)))  # 3 fit
    head = encode_get(b"/v1/runs/r1/commit", b"Content-Length: %d\r\n" % len(body), b"POST")
    with run_server() as server:
        clients = {client.socket: client for client in (server.connect() for _ in range(4))}
        try:
            for client in clients.values():
                client.send(head + body)
            answered, _, _ = select.select(clients, [], [], TIMEOUT_SECONDS)
            assert [clients.pop(item).read_response()[0] for item in answered] == [429]
        finally:
            may_continue.set()
        for client in clients.values():
            client.read_response()


@pytest.mark.parametrize(
    ("method", "path", "status"),
    [(b"GET", b"explanation", 429), (b"GET", b"gate?at_least=0", 404), (b"POST", b"seal", 404)],
)
def test_reads_at_their_limit_refuse_no_seal_or_gate(monkeypatch, method, path, status):
    monkeypatch.setattr(application, "MAX_CONCURRENT_REQUESTS", 1)
    has_started, may_finish = threading.Event(), threading.Event()

    async def get_result(*arguments):
        has_started.set()
        await asyncio.to_thread(may_finish.wait, TIMEOUT_SECONDS)
        return b"{}"

    with run_server() as server:
        server.services.get_result = get_result
        reader, client = server.connect(), server.connect()
        reader.send(encode_get(b"/v1/runs/r1/result"))
        assert has_started.wait(TIMEOUT_SECONDS)
        client.send(encode_get(b"/v1/runs/r2/" + path, method=method))
        actual_status, _ = client.read_json()
        may_finish.set()
    assert actual_status == status
