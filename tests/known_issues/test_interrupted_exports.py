"""An export outlives a proxy's read timeout."""

import asyncio
import select
import subprocess
import sys
import threading

from forkline import Client
from tests.cluster.helpers import create_sealed_run, generate_records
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


@xfail_with_trigger("an export that is cut between two lines is a valid file")
def test_gate_does_not_pass_on_an_export_that_was_cut_between_lines(cluster, run_id, has_trigger):
    with Client(cluster.urls) as client:
        create_sealed_run(client, run_id, generate_records(20))
        lines = b"".join(client.export_ndjson(run_id)).splitlines(keepends=True)
    command = [
        sys.executable,
        "-m",
        "forkline",
        "check",
        "-",
        "--at-least=0",
        "--url",
        cluster.urls[0],
    ]
    export = b"".join(lines[:15] if has_trigger else lines)
    process = subprocess.run(command, input=export, capture_output=True, timeout=120, check=False)
    assert_correct((process.returncode == 0) != has_trigger, process)
