"""An export waits for `reduce_timeout_seconds` at a node that pauses within it."""

import asyncio
import contextlib

from forkline import AsyncClient
from forkline.client import delivery, outage_monitor
from tests.client.scripted_node import reply_with_stream
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger

LINES = [b'{"worker_id":"a"}\n', b'{"worker_id":"b"}\n']
MAX_PROBE_COUNT = 30


@xfail_with_trigger("a silent stream is given up only after its node has answered a probe again")
def test_export_is_requested_again_while_its_node_fails_probes(monkeypatch, has_trigger):
    """The first reply stops after one line, and ends after `MAX_PROBE_COUNT` failed probes."""
    streams, probe_count = [], 0

    async def answer_request(reader, writer):
        nonlocal probe_count
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            if b"/records" not in await reader.readuntil(b"\r\n\r\n"):
                probe_count += bool(streams)
                if probe_count == MAX_PROBE_COUNT:
                    streams[0].close()
            elif streams:
                writer.write(reply_with_stream(*LINES)(None))
            else:
                streams.append(writer)
                writer.write(reply_with_stream(LINES[0], is_complete=False)(None))
                if has_trigger:
                    await reader.read()

    async def export_lines():
        server = await asyncio.start_server(answer_request, "127.0.0.1", 0)
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        with contextlib.closing(server):
            async with AsyncClient(url, failover_seconds=60) as client:
                return [chunk async for chunk in client.export_ndjson("r1")]

    monkeypatch.setattr(delivery, "CHECK_INTERVAL_SECONDS", 0.01)
    monkeypatch.setattr(outage_monitor, "PROBE_INTERVAL_SECONDS", 0.01)
    assert b"".join(asyncio.run(export_lines())) == b"".join(LINES)
    assert_correct(probe_count < MAX_PROBE_COUNT, f"{probe_count} probes have failed")
