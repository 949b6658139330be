"""An export outlives a proxy's read timeout."""

import asyncio
import select
import threading

from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.server.harness import encode_get, run_server

EXPORT_PATH = b"/v1/runs/r1/records"


@xfail_with_trigger("over HTTP/1.0 the whole export is rendered before its first byte is sent")
def test_export_sends_its_first_byte_before_its_last_page_is_rendered(has_trigger):
    async def export_records(selections):
        yield b"{}\n"
        await asyncio.to_thread(may_continue.wait)
        yield b"{}\n"

    may_continue = threading.Event()
    with run_server() as server:
        server.services.export_chunks, server.services.export_records = [], export_records
        client = server.connect()
        client.send(encode_get(EXPORT_PATH).replace(b"1.1", b"1.0" if has_trigger else b"1.1"))
        readable, _, _ = select.select([client.socket], [], [], 5 if has_trigger else 120)
        may_continue.set()
        assert client.read_response()[::2] == (200, b"{}\n{}\n")
    assert_correct(readable, "no byte was sent while the last page was pending")
