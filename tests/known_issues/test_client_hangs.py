"""Every call of a client ends, and none fails on a healthy node before its deadline."""

import asyncio
import contextlib
import socket
import ssl
import subprocess
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import msgspec

from forkline import AsyncClient, Client
from forkline.client import connection_pool, delivery
from forkline.client.batches import RequestBatch, encode_batches
from forkline.settings import MIB
from tests.client.scripted_node import (
    acknowledge,
    build_run_document,
    encode_reply,
    reply_with,
)
from tests.client.test_client_install import run_restricted
from tests.client.test_half_open import RECORD, RESULT, answer_request
from tests.known_issues.expected_failures import assert_correct, expect_no_error, xfail_with_trigger

PRELUDE = """
import atexit, faulthandler, gc, os, ssl, sys, threading
from forkline import Client, UnreachableError

url, has_trigger = sys.argv[1], sys.argv[2] == "True"
client = Client(url, timeout_seconds=5)
"""
# Ends the process with the stacks of all threads, after the deadline of any call.
WATCHDOG = "faulthandler.dump_traceback_later(8, exit=True)\n"
WATCHDOG_OUTPUT = "Timeout (0:00:08)!"
DESCRIBE_RUN = reply_with(encode_reply(200, build_run_document()))


def run_program(program, url, has_trigger, symptom):
    """Run `program` in a child process. It shows the bug by printing `symptom` to stderr."""
    command = [sys.executable, "-c", PRELUDE + program, url, str(has_trigger)]
    process = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    assert_correct(symptom not in process.stderr, process.stderr)
    assert process.returncode == 0, process.stderr


@xfail_with_trigger("Client.close waits for the loop's thread, also from that thread")
def test_garbage_collector_may_close_a_client_on_any_thread(start_node, has_trigger):
    program = """
def iterate_runs():
    with Client(url) as reader:
        yield reader.get_run("r1")

gc.disable()
cycle = [iterate_runs()]
next(cycle[0])
if not has_trigger:
    cycle[0].close()
cycle.append(cycle)
del cycle
sys.addaudithook(lambda event, _: event == "socket.connect" and gc.collect())
client.get_run("r1")
"""
    run_program(WATCHDOG + program, start_node(DESCRIBE_RUN).url, has_trigger, WATCHDOG_OUTPUT)


@xfail_with_trigger("the roster is consumed on the loop's thread")
def test_roster_iterator_may_call_the_client(start_node, has_trigger):
    program = """
roster = (client.get_run(run_id).run_id for run_id in ["r1"])
client.create_run("r1", roster=roster if has_trigger else list(roster))
"""
    run_program(WATCHDOG + program, start_node(DESCRIBE_RUN).url, has_trigger, WATCHDOG_OUTPUT)


@xfail_with_trigger(
    "the child inherits the lock of a cached_property", condition=sys.version_info < (3, 12)
)
def test_call_ends_in_a_process_that_was_forked_during_the_tls_setup(refusing_url, has_trigger):
    program = f"""
create_context = ssl.create_default_context
has_begun, has_forked = threading.Event(), threading.Event()
client = Client(url, timeout_seconds=0.5)

def create_context_after_fork(**options):
    ssl.create_default_context = create_context
    has_begun.set()
    if has_trigger:
        has_forked.wait(5)
    return create_context(**options)

def call_client():
    try:
        client.get_run("r1")
    except UnreachableError:
        pass

ssl.create_default_context = create_context_after_fork
thread = threading.Thread(target=call_client)
thread.start()
has_begun.wait()
if not has_trigger:
    thread.join()
if (pid := os.fork()) == 0:
    {WATCHDOG}
    call_client()
    os._exit(0)
has_forked.set()
sys.exit(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))
"""
    run_program(program, refusing_url.replace("http:", "https:"), has_trigger, WATCHDOG_OUTPUT)


@xfail_with_trigger("host names are resolved in an executor that Python has shut down by then")
def test_client_works_after_the_main_thread_has_returned(start_node, has_trigger):
    program = """
atexit.register(client.get_run, "r1")
threading.Thread(target=lambda: threading.main_thread().join() or client.get_run("r2")).start()
"""
    node = start_node(DESCRIBE_RUN)
    url = node.url.replace("127.0.0.1", "localhost") if has_trigger else node.url
    run_program(program, url, has_trigger, "RuntimeError")
    assert {request.path for request in node.requests} == {"/v1/runs/r1", "/v1/runs/r2"}


@xfail_with_trigger("each attempt ends after READ_TIMEOUT_SECONDS, whatever the call's deadline")
def test_submission_waits_until_its_deadline_for_a_node_that_answers_probes(
    start_node, monkeypatch, has_trigger
):
    def acknowledge_slowly(request):
        time.sleep(2)
        return acknowledge(request)

    if has_trigger:
        monkeypatch.setattr(connection_pool, "READ_TIMEOUT_SECONDS", 0.2)
    with Client(start_node(acknowledge_slowly).url, timeout_seconds=6) as client, expect_no_error():
        assert client.submit("r1", RECORD) == RECORD.record_id


class SlowUploadHandler(BaseHTTPRequestHandler):
    """Reads the first half of the first upload over 4 s, and everything else at once."""

    def do_POST(self):
        size, sizes = int(self.headers["Content-Length"]), self.server.received_sizes
        delay_seconds, received_size = 0 if sizes else 0.1, 0
        with contextlib.suppress(OSError):
            while received_size < size and (
                data := self.rfile.read(min(size // 80, size - received_size))
            ):
                received_size += len(data)
                time.sleep(delay_seconds if 2 * received_size <= size else 0)
        sizes.append(received_size)
        with contextlib.suppress(OSError):
            self.wfile.write(encode_reply(200, {"record_ids": [RECORD.record_id]}))

    def do_GET(self):
        self.wfile.write(encode_reply(200, {}, "Connection: close\r\n"))


@xfail_with_trigger("the write buffer of a TLS transport does not show an upload's progress")
def test_upload_that_progresses_is_not_aborted(tls_settings, monkeypatch, has_trigger):
    monkeypatch.setattr(connection_pool, "READ_TIMEOUT_SECONDS", 1.5)
    batch = RequestBatch(msgspec.json.encode(RECORD.to_dict()).ljust(60 * MIB), 1)
    with ThreadingHTTPServer(("127.0.0.1", 0), SlowUploadHandler) as server:
        server.received_sizes = []
        server.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, MIB // 4)
        if has_trigger:
            context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
            context.load_cert_chain(tls_settings.certificate_file, tls_settings.key_file)
            server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        url = f"{'https' if has_trigger else 'http'}://127.0.0.1:{server.server_port}"
        try:
            with Client(url, ca_file=tls_settings.ca_file, timeout_seconds=120) as client:
                client.submit_batch("r1", batch)
        finally:
            server.shutdown()
    sizes = server.received_sizes
    assert_correct(min(sizes) == len(batch.body), f"the attempts sent {sizes} bytes")


@xfail_with_trigger("a batch's deadline runs while the caller's iterable blocks the event loop")
def test_async_client_sends_the_batches_of_a_slow_iterable(start_node, has_trigger):
    def iterate_batches():
        yield from encode_batches([RECORD])
        time.sleep(timeout_seconds + 0.5 if has_trigger else 0)

    async def submit_batches():
        async with AsyncClient(url, timeout_seconds=timeout_seconds) as client:
            return await client.submit_batches("r1", iterate_batches())

    url, timeout_seconds = start_node(acknowledge).url, 4
    with expect_no_error():
        assert asyncio.run(submit_batches()) == [RECORD.record_id]


@xfail_with_trigger("a request is repeated only once at a node that answers probes")
def test_submission_survives_two_silently_dropped_connections(start_node, monkeypatch, has_trigger):
    def drop_connection(request):
        has_ended.wait()
        return b""

    monkeypatch.setattr(delivery, "REPEAT_DELAY_SECONDS", 0.1)
    has_ended = threading.Event()
    node = start_node(*[drop_connection] * (2 if has_trigger else 1), acknowledge)
    try:
        with Client(node.url, timeout_seconds=8) as client, expect_no_error():
            assert client.submit("r1", RECORD) == RECORD.record_id
    finally:
        has_ended.set()


@xfail_with_trigger("a refusal that names the remedy is shown only once the retries have ended")
def test_seal_command_shows_a_refusal_that_it_retries(start_node, has_trigger):
    status, code = (503, "unavailable") if has_trigger else (409, "conflict")
    refusal = reply_with(encode_reply(status, {"code": code, "detail": "run accept-loss"}))
    node = start_node(*[refusal] * 6, answer_request)
    command = [sys.executable, "-m", "forkline", "runs", "seal", "r1", "--url", node.url]
    process = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    assert node.requests
    assert_correct("accept-loss" in process.stderr, f"stderr is {process.stderr!r}")


@xfail_with_trigger("the client accepts only the warnings of its own release")
def test_client_reads_a_result_with_a_warning_of_a_later_release(start_node, has_trigger):
    document = msgspec.to_builtins(RESULT) | {"warnings": ["later_warning"] * has_trigger}
    node = start_node(reply_with(encode_reply(200, document)))
    with Client(node.url) as client, expect_no_error():
        assert client.get_result("r1").estimate == RESULT.estimate


@xfail_with_trigger("pooling without the full package fails with an error about NumPy")
def test_client_install_names_the_package_that_pooling_needs(has_trigger):
    process = run_restricted(f"import forkline; forkline.{'pool' if has_trigger else 'Client'}")
    assert (process.returncode != 0) == has_trigger
    message = process.stderr.strip().rpartition(b"\n")[2]
    assert_correct(not has_trigger or b"forkline" in message, message)
