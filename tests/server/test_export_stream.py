"""The body of an export shows if it is cut, and its chunks are bounded."""

import asyncio
import contextlib
import http.client
import json
import threading

import pytest

import forkline
from forkline.errors import UnavailableError
from forkline.records.record_limits import MAX_RECORD_SIZE
from forkline.server import export_stream
from forkline.settings import MIB
from tests.server.harness import encode_get, run_server
from tests.server.http.test_tls import SERVER_CONTEXT, create_client_context

LINES = b'{"a":1}\n' * 100_000


@pytest.mark.parametrize("has_tls", [False, True])
@pytest.mark.parametrize("is_cut", [False, True])
def test_export_over_http_10_starts_before_its_last_page_and_states_its_count(has_tls, is_cut):
    """A proxy can take a reset for the end of the body, so only the count shows a cut."""

    async def export_records(selections):
        yield LINES
        await asyncio.to_thread(has_read_head.wait, 60)
        if is_cut:
            raise UnavailableError("replica lost")
        yield LINES

    has_read_head = threading.Event()
    with run_server(tls_context=SERVER_CONTEXT if has_tls else None) as server:
        server.services.export_record_count = 200_000
        server.services.export_chunks, server.services.export_records = [], export_records
        client = server.connect()
        if has_tls:
            context = create_client_context()
            client.socket = context.wrap_socket(client.socket, server_hostname="localhost")
        client.socket.sendall(encode_get(b"/v1/runs/r1/records").replace(b"1.1", b"1.0"))
        with http.client.HTTPResponse(client.socket) as response:
            response.begin()
            has_read_head.set()
            assert response.headers["Forkline-Record-Count"] == "200000"
            line = b'{"a":1,"metadata":{"forkline_export":"v1-200000-0000000000000000"}}\n'
            if not is_cut:
                assert response.read() == line * 200_000
            with contextlib.suppress(ConnectionResetError):
                assert response.read().count(line) < 200_000


@pytest.mark.parametrize("raw", [False, True])
def test_client_refuses_a_well_framed_export_that_lacks_a_record(raw):
    with run_server() as server, forkline.Client(server.url, use_run_nodes=False) as client:
        server.services.export_chunks = [b'{"a":1}\n'] * 2
        assert b"".join(client.export_ndjson("r1", raw=raw)).count(b"\n") == 2
        server.services.export_record_count = 3
        with pytest.raises(UnavailableError, match="lacks 1 of its records"):
            list(client.export_ndjson("r1", raw=raw))


def collect_chunks(pages, marks):
    async def iterate_pages():
        for page in pages:
            yield page

    async def collect():
        chunks = export_stream.iterate_export_chunks(iterate_pages(), marks)
        return [chunk async for chunk in chunks]

    return asyncio.run(collect())


@pytest.mark.parametrize("chunk_bytes", range(1, 40, 3))
def test_no_chunk_but_the_last_ends_a_record(monkeypatch, chunk_bytes):
    monkeypatch.setattr(export_stream, "_CHUNK_BYTES", chunk_bytes)
    pages = [b'{"a":{"b":1}}\n' * 20] * 2
    chunks = collect_chunks(pages, {})
    assert b"".join(chunks) == b"".join(pages)
    assert not any(chunk.endswith((b"}", b"\n")) for chunk in chunks[:-1])


def test_long_marks_do_not_multiply_a_page(monkeypatch):
    def add_and_measure_marks(ndjson, marks):
        sizes.append(len(marked := add_export_marks(ndjson, marks)))
        return marked

    sizes, add_export_marks = [], export_stream.add_export_marks
    monkeypatch.setattr(export_stream, "add_export_marks", add_and_measure_marks)
    marks = {"forkline_options": "x" * 30_000}
    lines = b"".join(collect_chunks([b'{"a":1,"estimate":1}\n' * 500], marks)).splitlines()
    assert list(map(json.loads, lines)) == [{"a": 1, "estimate": 1, "metadata": marks}] * 500
    assert max(sizes) <= 2 * MIB


def test_export_id_makes_no_record_too_large_to_submit():
    line = b'{"a":"%b"}\n' % (b"x" * (MAX_RECORD_SIZE - 10))
    assert b"".join(collect_chunks([line], {"forkline_export": "v1-1-0"})) == line
