"""An export that fails midway never looks complete."""

import os
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest

from forkline.schema import RunInfo
from tests.client.scripted_node import (
    ScriptedNode,
    build_run_document,
    encode_reply,
    reply_with,
    reply_with_stream,
)
from tests.cluster.helpers import encode_ndjson, generate_records, wait_until
from tests.server.harness import run_server

LINES = encode_ndjson(generate_records(3)).splitlines(keepends=True)
SEALED_RUN = reply_with(encode_reply(200, build_run_document(state="sealed", received_count=3)))
BROKEN_STREAM = reply_with_stream(*LINES[:2], is_complete=False)
SHORT_STREAM = reply_with_stream(*LINES[:2])


@pytest.mark.parametrize("stream", [BROKEN_STREAM, SHORT_STREAM])
def test_failed_export_keeps_the_previous_file(run_command, stream):
    Path("out.jsonl").write_text("previous")
    with ScriptedNode(SEALED_RUN, stream) as node:
        run_command("runs", "export", "r1", "-o", "out.jsonl", "--url", node.url, exit_code=6)
    assert {path.name: path.read_text() for path in Path().iterdir()} == {"out.jsonl": "previous"}


@pytest.mark.parametrize("stream", [BROKEN_STREAM, SHORT_STREAM])
def test_failed_export_to_a_pipe_cannot_be_pooled(run_command, stream):
    with ScriptedNode(SEALED_RUN, stream) as node:
        output = run_command("runs", "export", "r1", "--url", node.url, exit_code=6).stdout
    assert output.encode().startswith(LINES[0])
    run_command("pool", "-", stdin=output.encode(), exit_code=2)


def test_killed_export_cannot_be_pooled(run_command):
    # Without "Connection: close", the node keeps the unfinished stream open.
    head = (
        b"HTTP/1.1 200 OK\r\nContent-Type: application/x-ndjson\r\nContent-Length: 1000000\r\n\r\n"
    )
    line = encode_ndjson(generate_records(1, id_count=1000))
    with ScriptedNode(SEALED_RUN, reply_with(head + line)) as node, open("out", "wb") as output:
        command = [sys.executable, "-m", "forkline", "runs", "export", "r1", "--url", node.url]
        with subprocess.Popen(command, stdout=output) as export:
            try:
                wait_until(lambda: Path("out").stat().st_size >= len(line) - 2, "it is written")
            finally:
                export.kill()
    run_command("pool", "out", exit_code=2)


def test_export_to_a_file_restarts_after_a_broken_stream(run_command):
    with ScriptedNode(SEALED_RUN, BROKEN_STREAM, reply_with_stream(*LINES)) as node:
        outcome = run_command(
            "runs", "export", "r1", "-o", "out.jsonl", "--url", node.url, "--json"
        )
    assert outcome.parse_json()["record_count"] == 3
    assert Path("out.jsonl").read_bytes() == b"".join(LINES)


def test_export_of_a_run_with_lost_disks_does_not_pass(run_command):
    async def get_run(run_id):
        return msgspec.convert(document, RunInfo)

    document = build_run_document(state="sealed", received_count=3, lost_disks=["node-1"])
    with run_server() as server:
        server.services.get_run, server.services.export_chunks = get_run, LINES
        run_command("runs", "export", "r1", "-o", "out.jsonl", "--url", server.url)
    gate = ["check", "out.jsonl", "--at-least", -1000]
    assert "lost disks of node-1" in run_command(*gate, exit_code=4).stderr
    run_command(*gate, "--allow-incomplete")


def test_export_to_a_terminal_escapes_control_characters(run_command):
    stream = reply_with_stream('{"worker_id":"\x9b2J"}\n'.encode() * 3)
    controller, terminal = os.openpty()
    with open(controller, "rb", 0) as screen, open(terminal, "wb"):
        with ScriptedNode(SEALED_RUN, stream) as node:
            run_command("runs", "export", "r1", "-o", os.ttyname(terminal), "--url", node.url)
        assert screen.readline() == b'{"worker_id":"\\u009b2J"}\r\n'
