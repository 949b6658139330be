"""The production HTTP layer in a background thread, on scripted services."""

import asyncio
import json
import os
import socket
import threading
from contextlib import contextmanager
from types import SimpleNamespace
from typing import ClassVar

import h11
import msgspec
import uvloop

from forkline.cluster_schema import ClusterStatus
from forkline.errors import RunNotFoundError
from forkline.records.encoding import encode_record, split_records
from forkline.records.score_policy import ScorePolicy
from forkline.schema import RunConfig
from forkline.server.application import Application
from forkline.server.http.http_limits import ConnectionLimits
from forkline.server.http.http_server import HttpServer
from forkline.server.metrics import Metrics
from forkline.server.routes import ROUTES
from forkline.server.shared_counters import create_counter_file
from forkline.settings import MIB, NodeSettings
from tests.cluster.helpers import wait_until

TIMEOUT_SECONDS = 30


def make_record(index=0, id_count=3):
    return {
        "worker_id": f"w-{index}",
        "estimate": 0.5,
        "precision": 100.0,
        "sample_count": id_count,
        "evidence": [f"{index:032x}{item:032x}" for item in range(id_count)],
    }


def compute_record_id(record):
    return encode_record(record)[:32].hex()


def encode_submission(record, headers=b"", run_id=b"r1"):
    body = json.dumps(record).encode()
    return encode_head(len(body), headers, run_id) + body


def encode_head(body_size, headers=b"", run_id=b"r1"):
    framing = (
        b"Transfer-Encoding: chunked" if body_size is None else b"Content-Length: %d" % body_size
    )
    return b"POST /v1/runs/%b/records HTTP/1.1\r\nHost: localhost\r\n%b%b\r\n\r\n" % (
        run_id,
        headers,
        framing,
    )


def encode_get(path, headers=b"", method=b"GET"):
    return b"%b %b HTTP/1.1\r\nHost: localhost\r\n%b\r\n" % (method, path, headers)


PREVIOUS_SECRET = "a secret that is being replaced"


class ScriptedServices:
    """Stands for both services. Tests set its attributes to choose what happens next."""

    def __init__(self):
        self.submissions = []
        self.held_futures = None  # a list: submissions wait there instead of succeeding
        self.append_delay_seconds = self.early_send_count = 0
        self.submit_error = None
        self.score_policy = ScorePolicy()
        self.result = b"{}"
        self.export_chunks = None  # a list makes the run exist; an exception in it is raised
        self.export_record_count = 2
        self.exported_count = 0
        self.open_export_count = 0

    moved_urls: ClassVar = {}

    def get_append_delay(self, arrival_time, size):
        return arrival_time + self.append_delay_seconds - asyncio.get_running_loop().time()

    def has_auto_seal(self, run_id):
        return False

    def send_appends(self):
        self.early_send_count += 1

    def submit(self, run_id, buffers, record_count=None, arrival_times=()):
        records = [record for buffer in buffers for record in split_records(buffer)]
        assert len(records) == (len(buffers) if record_count is None else record_count)
        self.score_policy.check_records(records)
        self.submissions.append((run_id, records))
        future = asyncio.get_running_loop().create_future()
        if self.submit_error is not None:
            future.set_exception(self.submit_error)
        elif self.held_futures is not None:
            self.held_futures.append(future)
        else:
            future.set_result(None)
        return future

    def release_submissions(self):
        futures, self.held_futures = self.held_futures, None
        for future in futures:
            future.get_loop().call_soon_threadsafe(future.set_result, None)

    async def get_result(self, run_id, include_record_ids, overrides):
        return self.result

    async def get_score_policy(self, run_id):
        return self.score_policy

    async def get_run(self, run_id):
        if self.export_chunks is None:
            raise RunNotFoundError("get_run found no run")
        return SimpleNamespace(
            **msgspec.structs.asdict(RunConfig()),
            run_id=run_id,
            state="sealed",
            lost_disks=[],
            missing_worker_count=0,
            has_late_records=False,
        )

    async def select_export(self, run_id, late):
        return []

    async def count_export(self, selections):
        return self.export_record_count, "0" * 64

    async def export_records(self, selections):
        self.open_export_count += 1
        try:
            for chunk in self.export_chunks:
                if isinstance(chunk, Exception):
                    raise chunk
                self.exported_count += 1
                yield chunk
        finally:
            self.open_export_count -= 1

    async def get_status(self):
        return ClusterStatus(nodes=[], replication_factor=3, is_metadata_available=True)

    async def check_ready(self, *, keeps_endpoints=False):
        pass

    def __getattr__(self, name):
        async def raise_not_found(*arguments):
            raise RunNotFoundError(f"{name} found no run")

        return raise_not_found


class RawClient:
    """A socket that sends exact bytes. h11, an independent parser, reads the responses."""

    def __init__(self, port):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=TIMEOUT_SECONDS)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.send = self.socket.sendall
        self._unread = b""

    def read_response(self, method="GET"):
        """Return (status, headers, body) of the next response, which may be informational."""
        parser = h11.Connection(h11.CLIENT)
        parser.send(h11.Request(method=method, target="/", headers=[("Host", "localhost")]))
        if self._unread:
            parser.receive_data(self._unread)
        body = bytearray()
        while True:
            event = parser.next_event()
            if event is h11.NEED_DATA:
                parser.receive_data(self.socket.recv(MIB))
            elif isinstance(event, h11.Response | h11.InformationalResponse):
                status = event.status_code
                headers = {name.decode(): value.decode() for name, value in event.headers}
            elif isinstance(event, h11.Data):
                body += event.data
            if isinstance(event, h11.EndOfMessage | h11.InformationalResponse):
                self._unread = parser.trailing_data[0]
                return status, headers, bytes(body)

    def read_json(self):
        status, _, body = self.read_response()
        return status, json.loads(body)

    def is_closed_by_server(self):
        return not self._unread and self.socket.recv(1) == b""


class ServerThread:
    def __init__(self, secret, tls_context, limits, counters):
        self.services = ScriptedServices()
        self.loop_errors = []
        self.converted_count = 0  # requests that took the fast path
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.port = self._listener.getsockname()[1]
        self.url = f"{'https' if tls_context else 'http'}://127.0.0.1:{self.port}"
        self._clients = []
        self._started = threading.Event()
        settings = NodeSettings(
            name="n1",
            data_directory="",
            metadata_urls=(),
            secret=secret,
            previous_secret=secret and PREVIOUS_SECRET,
        )
        coroutine = self._serve(settings, tls_context, limits, counters)
        self.thread = threading.Thread(target=uvloop.run, args=(coroutine,), daemon=True)
        self.thread.start()
        assert self._started.wait(TIMEOUT_SECONDS)

    async def _serve(self, settings, tls_context, limits, counters):
        asyncio.get_running_loop().set_exception_handler(
            lambda _, context: self.loop_errors.append(context)
        )
        metrics = Metrics([route.name for route in ROUTES], *counters)
        application = Application(
            settings, self.services, self.services, metrics, b"cluster", lambda digests: []
        )
        self._count_converted_requests(application)
        tls = tls_context and (lambda _: tls_context)
        self.http = HttpServer(application, limits, metrics, self._listener, tls)
        self._stop = asyncio.Event()
        self._started.set()
        await self.http.serve_requests(self._stop, TIMEOUT_SECONDS)

    def _count_converted_requests(self, application):
        submit_converted = application.submit_converted

        def count_and_submit(requests):
            self.converted_count += requests.request_count
            return submit_converted(requests)

        application.submit_converted = count_and_submit

    @contextmanager
    def block_loop(self):
        """What clients send within the block is seen by one poll."""
        is_blocked, may_continue = threading.Event(), threading.Event()
        self.http.loop.call_soon_threadsafe(
            lambda: is_blocked.set() or may_continue.wait(TIMEOUT_SECONDS)
        )
        assert is_blocked.wait(TIMEOUT_SECONDS)
        try:
            yield
        finally:
            may_continue.set()

    def connect(self):
        self._clients.append(RawClient(self.port))
        return self._clients[-1]

    def close_clients(self):
        while self._clients:
            self._clients.pop().socket.close()

    def begin_drain(self):
        if not self.http.is_draining:
            self.http.loop.call_soon_threadsafe(self._stop.set)
            wait_until(lambda: self.http.is_draining)


@contextmanager
def run_server(secret=None, tls_context=None, counters=None, **limit_values):
    """Yield a server. At the end, check that it leaked no connection, byte or exception."""
    limits = {"max_connections": 1000, "max_buffered_bytes": 128 * MIB} | limit_values
    descriptor = create_counter_file()
    server = ServerThread(
        secret, tls_context, ConnectionLimits(**limits), counters or (descriptor, 1, 0)
    )
    os.close(descriptor)
    try:
        yield server
        server.close_clients()
        wait_until(lambda: not server.http.connections and not server.http.count_connections())
    finally:
        server.close_clients()
        server.begin_drain()
        server.thread.join(TIMEOUT_SECONDS)
    assert server.http.count_buffered_bytes() == server.http.unsent_bytes == 0
    assert server.services.open_export_count == 0
    assert server.loop_errors == []
