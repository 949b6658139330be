"""Every call of a client ends, and none fails on a healthy node before its deadline."""

import asyncio
import collections
import contextlib
import socket
import ssl
import subprocess
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import msgspec
import pytest

import forkline
from forkline import AsyncClient, Client, UnauthenticatedError
from forkline.client import connection_pool, delivery
from forkline.client.batches import RequestBatch, encode_batches
from forkline.server.http.responses import build_problem_response
from forkline.settings import MIB
from forkline.tokens import Claims
from tests.client.scripted_node import (
    acknowledge,
    build_run_document,
    encode_reply,
    reply_with,
    reply_with_problem,
)
from tests.client.test_client_install import run_restricted
from tests.client.test_half_open_connections import RECORD, RESULT, answer_request
from tests.client.test_retries import NO_HEDGING

PRELUDE = """
import atexit, faulthandler, gc, os, ssl, sys, threading
from forkline import Client, UnreachableError

url = sys.argv[1]
client = Client(url, timeout_seconds=5)
"""
# Ends the process with the stacks of all threads, after the deadline of any call.
WATCHDOG = "faulthandler.dump_traceback_later(8, exit=True)\n"
WATCHDOG_OUTPUT = "Timeout (0:00:08)!"
DESCRIBE_RUN = reply_with(encode_reply(200, build_run_document()))


def run_program(program, url, symptom):
    """Run `program` in a child process. It shows the bug by printing `symptom` to stderr."""
    command = [sys.executable, "-c", PRELUDE + program, url]
    process = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    assert symptom not in process.stderr, process.stderr
    assert process.returncode == 0, process.stderr


def test_garbage_collector_may_close_a_client_on_any_thread(start_node):
    program = """
def iterate_runs():
    with Client(url) as reader:
        yield reader.get_run("r1")

gc.disable()
cycle = [iterate_runs()]
next(cycle[0])
cycle.append(cycle)
del cycle
sys.addaudithook(lambda event, _: event == "socket.connect" and gc.collect())
client.get_run("r1")
"""
    run_program(WATCHDOG + program, start_node(DESCRIBE_RUN).url, WATCHDOG_OUTPUT)


def test_roster_iterator_may_call_the_client(start_node):
    program = """
roster = (client.get_run(run_id).run_id for run_id in ["r1"])
client.create_run("r1", roster=roster)
"""
    run_program(WATCHDOG + program, start_node(DESCRIBE_RUN).url, WATCHDOG_OUTPUT)


def test_call_ends_in_a_process_that_was_forked_during_the_tls_setup(refusing_url):
    program = f"""
create_context = ssl.create_default_context
has_begun, has_forked = threading.Event(), threading.Event()
client = Client(url, timeout_seconds=0.5)

def create_context_after_fork(**options):
    ssl.create_default_context = create_context
    has_begun.set()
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
if (pid := os.fork()) == 0:
    {WATCHDOG}
    call_client()
    os._exit(0)
has_forked.set()
sys.exit(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))
"""
    run_program(program, refusing_url.replace("http:", "https:"), WATCHDOG_OUTPUT)


def test_client_works_after_the_main_thread_has_returned(start_node):
    program = """
atexit.register(client.get_run, "r1")
threading.Thread(target=lambda: threading.main_thread().join() or client.get_run("r2")).start()
"""
    node = start_node(DESCRIBE_RUN)
    url = node.url.replace("127.0.0.1", "localhost")
    run_program(program, url, "RuntimeError")
    assert {request.path for request in node.requests} == {"/v1/runs/r1", "/v1/runs/r2"}


def test_submission_waits_until_its_deadline_for_a_node_that_answers_probes(
    start_node, monkeypatch
):
    def acknowledge_slowly(request):
        time.sleep(2)
        return acknowledge(request)

    monkeypatch.setattr(connection_pool, "READ_TIMEOUT_SECONDS", 0.2)
    with Client(start_node(acknowledge_slowly).url, timeout_seconds=6) as client:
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


def test_upload_that_progresses_is_not_aborted(tls_settings, monkeypatch):
    monkeypatch.setattr(connection_pool, "READ_TIMEOUT_SECONDS", 1.5)
    batch = RequestBatch(msgspec.json.encode(RECORD.to_dict()).ljust(60 * MIB), 1)
    with ThreadingHTTPServer(("127.0.0.1", 0), SlowUploadHandler) as server:
        server.received_sizes = []
        server.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, MIB // 4)
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        context.load_cert_chain(tls_settings.certificate_file, tls_settings.key_file)
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        url = f"https://127.0.0.1:{server.server_port}"
        try:
            with Client(url, ca_file=tls_settings.ca_file, timeout_seconds=120) as client:
                client.submit_batch("r1", batch)
        finally:
            server.shutdown()
    sizes = server.received_sizes
    assert min(sizes) == len(batch.body)


@pytest.mark.parametrize(("batch_count", "max_concurrency"), [(1, 200), (8, 1)])
def test_async_client_sends_the_batches_of_a_slow_iterable(
    start_node, batch_count, max_concurrency
):
    def iterate_batches():
        yield from [*encode_batches([RECORD])] * batch_count
        time.sleep(timeout_seconds + 0.5)

    async def submit_batches():
        async with AsyncClient(
            url, timeout_seconds=timeout_seconds, max_concurrency=max_concurrency
        ) as client:
            return await client.submit_batches("r1", iterate_batches())

    url, timeout_seconds = start_node(acknowledge).url, 4
    assert asyncio.run(submit_batches()) == [RECORD.record_id] * batch_count


def test_submission_survives_two_silently_dropped_connections(start_node, monkeypatch):
    def drop_connection(request):
        has_ended.wait()
        return b""

    monkeypatch.setattr(delivery, "REPEAT_DELAY_SECONDS", 0.1)
    has_ended = threading.Event()
    node = start_node(*[drop_connection] * 2, acknowledge)
    try:
        with Client(node.url, timeout_seconds=8) as client:
            assert client.submit("r1", RECORD) == RECORD.record_id
    finally:
        has_ended.set()


def test_seal_command_shows_a_refusal_that_it_retries(start_node):
    refusal = reply_with(encode_reply(503, {"code": "unavailable", "detail": "run accept-loss"}))
    node = start_node(*[refusal] * 6, answer_request)
    command = [sys.executable, "-m", "forkline", "runs", "seal", "r1", "--url", node.url]
    process = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    assert node.requests
    assert process.stderr.count("accept-loss") == 1


def test_client_reads_a_result_with_a_warning_of_a_later_release(start_node):
    document = msgspec.to_builtins(RESULT) | {"warnings": ["later_warning"]}
    node = start_node(reply_with(encode_reply(200, document)))
    with Client(node.url) as client:
        assert client.get_result("r1").estimate == RESULT.estimate


def test_client_install_names_the_package_that_pooling_needs():
    process = run_restricted("import forkline; forkline.pool")
    assert process.returncode != 0
    message = process.stderr.strip().rpartition(b"\n")[2]
    assert b"forkline" in message


def test_mappings_of_the_caller_are_read_in_its_own_thread(start_node):
    class ObservedMapping(collections.UserDict):
        def __getitem__(self, key):
            threads.add(threading.current_thread())
            return super().__getitem__(key)

    threads = set()
    with Client(start_node(acknowledge, DESCRIBE_RUN).url, **NO_HEDGING) as client:
        client.submit("r1", ObservedMapping(RECORD.to_dict()))
        client.edit_labels("r1", ObservedMapping(model="m7"))
    assert threads == {threading.current_thread()}


def test_call_from_a_finalizer_on_the_loop_thread_raises(start_node):
    program = """
class Finalized:
    def __del__(self):
        try:
            client.get_run("r1")
        except ValueError as error:
            errors.append(error)

gc.disable()
errors, cycle = [], [Finalized()]
cycle.append(cycle)
del cycle
sys.addaudithook(lambda event, _: event == "socket.connect" and gc.collect())
client.get_run("r1")
assert "finalizer" in str(errors[0])
"""
    run_program(WATCHDOG + program, start_node(DESCRIBE_RUN).url, WATCHDOG_OUTPUT)


def test_lookup_that_hangs_blocks_neither_other_hosts_nor_the_exit(start_node):
    program = """
import asyncio, socket
from forkline import AsyncClient

def resolve_or_hang(host, *arguments, resolve=socket.getaddrinfo, **options):
    if host == "silent":
        hung_lookups.append(host)
        threading.Event().wait()
    return resolve(host, *arguments, **options)

async def get_runs():
    async with AsyncClient(["http://silent", url], timeout_seconds=50) as client:
        await asyncio.gather(*(client.get_run("r1") for _ in range(100)))

faulthandler.dump_traceback_later(60, exit=True)
socket.getaddrinfo, hung_lookups = resolve_or_hang, []
asyncio.run(get_runs())
assert len(hung_lookups) in (1, 2)  # The outage monitor has its own pool.
"""
    run_program(program, start_node(DESCRIBE_RUN).url.replace("127.0.0.1", "localhost"), "Timeout")


def test_silent_attempt_with_a_large_body_is_followed_by_another(start_node, monkeypatch):
    monkeypatch.setattr(connection_pool, "READ_TIMEOUT_SECONDS", 0.2)
    has_ended = threading.Event()
    node = start_node(lambda request: has_ended.wait() and b"", acknowledge)
    batch = RequestBatch(msgspec.json.encode(RECORD.to_dict()).ljust(10 * MIB), 1)
    try:
        with Client(node.url) as client:
            assert client.submit_batch("r1", batch) == [RECORD.record_id]
    finally:
        has_ended.set()


@pytest.mark.parametrize(("lifetime_seconds", "expected_attempt_count"), [(3600, 3), (-3600, 1)])
def test_expiry_is_final_only_if_the_clock_of_the_client_agrees(
    start_node, lifetime_seconds, expected_attempt_count
):
    claims = Claims(role="submit", expires_at=time.time() + lifetime_seconds)
    with pytest.raises(UnauthenticatedError) as raised:
        claims.check_expiry(time.time() + 7200)
    refusal = reply_with(encode_reply(401, build_problem_response(raised.value).body))
    nodes = [start_node(refusal) for _ in range(3)]
    client = Client([node.url for node in nodes], **NO_HEDGING)
    with client, pytest.raises(UnauthenticatedError, match="expired"):
        client.submit("r1", RECORD)
    assert sum(node.count_submissions() for node in nodes) == expected_attempt_count


def test_retry_warning_does_not_wait_for_the_lock_of_a_log_handler(start_node):
    program = """
import logging
handler, has_logged = logging.Handler(), threading.Event()
handler.emit = lambda record: "is retried" in record.getMessage() and has_logged.set()
logging.getLogger().addHandler(handler)
with handler.lock:
    client.get_result("r1")
has_logged.wait()
"""
    refusal = reply_with(encode_reply(503, {"code": "unavailable", "detail": "no quorum"}))
    run_program(WATCHDOG + program, start_node(refusal, answer_request).url, WATCHDOG_OUTPUT)


def test_log_record_of_asyncio_does_not_wait_for_the_lock_of_a_log_handler(start_node):
    program = """
import logging
from forkline.client.sync_client import _get_loop
handler, has_logged = logging.Handler(), threading.Event()
handler.emit = lambda record: record.name == "asyncio" and has_logged.set()
logging.getLogger().addHandler(handler)
with handler.lock:
    _get_loop().call_soon_threadsafe(int, "not a number")
    client.get_run("r1")
has_logged.wait()
"""
    run_program(WATCHDOG + program, start_node(DESCRIBE_RUN).url, WATCHDOG_OUTPUT)


ROSTER = reply_with(encode_reply(200, {"worker_ids": ["w"]}))


def test_request_fails_once_every_node_has_answered_503(start_node):
    node = start_node(reply_with_problem(503, "unavailable"), ROSTER)
    client = forkline.Client(node.url, unavailable_timeout_seconds=1e-9)
    with client, pytest.raises(forkline.UnavailableError, match="scripted unavailable"):
        client.get_roster("r1")


def test_request_fails_although_its_attempts_overlap(start_node):
    def refuse_slowly(request):
        time.sleep(2)  # The client has hedged by then.
        return reply_with_problem(503, "unavailable")(request)

    described = reply_with(encode_reply(200, build_run_document()))
    nodes = [start_node(refuse_slowly, refuse_slowly, described) for _ in range(2)]
    client = forkline.Client([node.url for node in nodes], unavailable_timeout_seconds=1e-9)
    with client, pytest.raises(forkline.UnavailableError, match="scripted unavailable"):
        client.get_run("r1")


def test_request_does_not_wait_for_a_paused_node(start_node):
    node = start_node(reply_with_problem(503, "unavailable"), ROSTER)
    with socket.create_server(("127.0.0.1", 0)) as listener:  # it connects, and answers no probe
        urls = [node.url, f"http://127.0.0.1:{listener.getsockname()[1]}"]
        client = forkline.Client(urls, unavailable_timeout_seconds=1e-9, failover_seconds=1)
        with client, pytest.raises(forkline.UnavailableError, match="scripted unavailable"):
            client.get_roster("r1")


def test_request_still_outlasts_an_overload(start_node):
    node = start_node(reply_with_problem(429, "overloaded"), ROSTER)
    with forkline.Client(node.url, unavailable_timeout_seconds=1e-9) as client:
        assert client.get_roster("r1") == ["w"]
