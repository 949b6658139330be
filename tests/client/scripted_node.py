"""An HTTP server whose replies, including malformed ones, a test scripts byte by byte."""

import json
import threading
import time
import uuid
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any, Self

from forkline import Record
from forkline.records.formats.partial_format import PARTIAL_MAGIC, split_partial


@dataclass
class ReceivedRequest:
    method: str
    path: str
    headers: dict[str, str]
    body: bytes
    received_at: float
    client_port: int


# Returns the raw reply. With "Connection: close" in it, or if it is empty, the connection closes.
Handler = Callable[[ReceivedRequest], bytes]


def encode_reply(status: int, document: Any, headers: str = "") -> bytes:
    body = document if isinstance(document, bytes) else json.dumps(document).encode()
    return f"HTTP/1.1 {status} X\r\n{headers}Content-Length: {len(body)}\r\n\r\n".encode() + body


def reply_with(raw_reply: bytes) -> Handler:
    return lambda request: raw_reply


def reply_with_problem(status: int, code: str, headers: str = "") -> Handler:
    return reply_with(encode_reply(status, {"code": code, "detail": f"scripted {code}"}, headers))


def reply_with_stream(*chunks: bytes, is_complete: bool = True) -> Handler:
    head = b"HTTP/1.1 200 OK\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n"
    head += b"Content-Type: application/x-ndjson\r\n\r\n"
    frames = [b"%x\r\n%b\r\n" % (len(chunk), chunk) for chunk in chunks]
    return reply_with(b"".join([head, *frames, b"0\r\n\r\n" if is_complete else b""]))


def acknowledge(request: ReceivedRequest) -> bytes:
    if request.body.startswith(PARTIAL_MAGIC):
        records = [*map(Record.from_stored, split_partial(request.body))]
    elif request.body == b"[]":  # the query for `auto_seal`
        records = []
    else:
        records = [Record.from_dict(json.loads(line)) for line in request.body.splitlines()]
    return encode_reply(200, {"record_ids": [record.record_id for record in records]})


def build_run_document(**fields: Any) -> dict[str, Any]:
    unset = dict.fromkeys(["expected_workers", "partition_count", "sealed_at"])
    return unset | {
        "run_id": "r1",
        "state": "open",
        "confidence": 0.95,
        "auto_seal": False,
        "fixed_kinds": [],
        "labels": {},
        "created_at": 1.0,
        "nodes": [],
        "urls": [],
        "received_count": 0,
        "has_late_records": False,
        **fields,
    }


class ScriptedNode:
    """Answers requests with `handlers` in turn, repeating the last.

    Probes and requests for a request ID always succeed.
    """

    def __init__(self, *handlers: Handler) -> None:
        self.handlers = list(handlers)
        self.requests: list[ReceivedRequest] = []
        self._lock = threading.Lock()
        self._server = ThreadingHTTPServer(("127.0.0.1", 0), _RequestHandler, False)
        self._server.request_queue_size = 128
        self._server.server_bind()
        self._server.server_activate()
        self._server.node = self
        self.url = f"http://127.0.0.1:{self._server.server_port}"

    def __enter__(self) -> Self:
        threading.Thread(target=self._server.serve_forever, args=(0.01,), daemon=True).start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._server.shutdown()
        self._server.server_close()

    def count_submissions(self) -> int:
        return sum(request.method == "POST" for request in self.requests)

    def handle(self, request: ReceivedRequest) -> bytes:
        if request.path in ("/healthz", "/readyz"):
            return encode_reply(200, {"status": "ok"})
        if request.path.endswith("/request_id"):
            return encode_reply(200, {"request_id": uuid.uuid4().hex})
        with self._lock:
            self.requests.append(request)
            handler = self.handlers.pop(0) if len(self.handlers) > 1 else self.handlers[0]
        return handler(request)


class _RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def handle_request(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        port = self.client_address[1]
        reply = self.server.node.handle(
            ReceivedRequest(
                self.command, self.path, dict(self.headers), body, time.monotonic(), port
            )
        )
        self.close_connection = not reply or b"Connection: close" in reply
        self.wfile.write(reply)

    def handle(self) -> None:
        with suppress(OSError, ValueError):  # The client abandons hedged requests.
            super().handle()

    do_GET = do_PUT = do_POST = do_PATCH = do_DELETE = handle_request  # noqa: N815
