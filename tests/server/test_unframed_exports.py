"""A slow export over HTTP/1.0 outlives a proxy's read timeout, and shows if it is cut."""

import asyncio
import json
import socket
import ssl
import struct
import threading

import pytest

from forkline.errors import UnavailableError
from forkline.server import export_stream
from forkline.server.http.transports import duplicate_socket
from forkline.settings import MIB
from tests.server.harness import encode_get, run_server
from tests.server.test_tls import SERVER_CONTEXT, create_client_context

LINES = b'{"a":1}\n' * 100_000


@pytest.mark.parametrize("has_tls", [False, True])
@pytest.mark.parametrize("is_cut", [False, True])
def test_slow_export_begins_at_once_and_ends_normally_only_if_whole(monkeypatch, has_tls, is_cut):
    async def export_records(selections):
        yield LINES
        await asyncio.to_thread(may_continue.wait, 60)
        if is_cut:
            raise UnavailableError("replica lost")
        yield LINES

    monkeypatch.setattr(export_stream, "MAX_MEASURING_SECONDS", 0.01)
    may_continue = threading.Event()
    with run_server(tls_context=SERVER_CONTEXT if has_tls else None) as server:
        server.services.export_chunks, server.services.export_records = [], export_records
        client = server.connect()
        if has_tls:
            client.socket = create_client_context().wrap_socket(
                client.socket, server_hostname="localhost", suppress_ragged_eofs=False
            )
        client.socket.sendall(encode_get(b"/v1/runs/r1/records").replace(b"1.1", b"1.0"))
        with client.socket.makefile("rb") as reader:
            assert reader.readline() == b"HTTP/1.1 200 OK\r\n"
            # The kernel would reset the connection if the process died now.
            [connection] = server.http.connections
            with duplicate_socket(connection._channel.descriptor) as duplicate:
                linger = duplicate.getsockopt(socket.SOL_SOCKET, socket.SO_LINGER, 8)
            assert struct.unpack("ii", linger) == (1, 0)
            may_continue.set()
            if is_cut:
                with pytest.raises((ConnectionResetError, ssl.SSLEOFError)):
                    reader.read()
            else:
                assert reader.read().partition(b"\r\n\r\n")[2] == LINES * 2


def collect_chunks(pages, marks):
    async def iterate_pages():
        for page in pages:
            yield page

    async def collect():
        chunks = export_stream.iterate_export_chunks(iterate_pages(), marks, None)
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
