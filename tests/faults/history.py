"""A history: every HTTP request that the clients sent, and the reply, one JSON object a line."""

import http.client
import json
import ssl
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Literal
from urllib.parse import urlsplit

import msgspec

Kind = Literal[
    "create",
    "describe",
    "list",
    "submit",
    "read",
    "labelled_read",
    "explain",
    "seal",
    "export",
    "late_export",
    "delete",
]

ROUTES: dict[Kind, tuple[str, str]] = {
    "create": ("PUT", "/{}"),
    "describe": ("GET", "/{}"),
    "list": ("GET", "?prefix={}"),
    "submit": ("POST", "/{}/records"),
    "read": ("GET", "/{}/result"),
    "labelled_read": ("GET", "/{}/result?include=record_ids"),
    "explain": ("GET", "/{}/explanation"),
    "seal": ("POST", "/{}/seal"),
    "export": ("GET", "/{}/records"),
    "late_export": ("GET", "/{}/late_records"),
    "delete": ("DELETE", "/{}"),
}
RESULT_KINDS: tuple[Kind, ...] = ("read", "labelled_read", "explain", "seal")
NO_REPLY = 0
LOSS_PERIODS_SUFFIX = ".loss_periods.json"
# Longer than the server's deadline of 10 s, so that a history also holds the replies to those.
TIMEOUT_SECONDS = 12.0


class Operation(msgspec.Struct, frozen=True, kw_only=True):
    """One request. Times are seconds on the driver's monotonic clock."""

    kind: Kind
    run_id: str
    url: str
    request: str
    started_at: float
    ended_at: float
    status: int  # NO_REPLY: the outcome is unknown, and `response` names the error
    response: str


class Recorder:
    """Sends each request exactly once, on the calling thread's connection, and records it."""

    def __init__(
        self, path: Path, token: str | None, ssl_context: ssl.SSLContext | None = None
    ) -> None:
        self._ssl_context = ssl_context
        self._file = path.open("wb")
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._lock = threading.Lock()
        self._connections: dict[tuple[threading.Thread, str], http.client.HTTPConnection] = {}

    def send_request(
        self,
        kind: Kind,
        run_id: str,
        url: str,
        request: str = "",
        timeout_seconds: float = TIMEOUT_SECONDS,
    ) -> Operation:
        method, path = ROUTES[kind]
        started_at = time.monotonic()
        status, response = self.exchange(
            url, method, "/v1/runs" + path.format(run_id), request, timeout_seconds
        )
        operation = Operation(
            kind=kind,
            run_id=run_id,
            url=url,
            request=request,
            started_at=started_at,
            ended_at=time.monotonic(),
            status=status,
            response=response,
        )
        with self._lock:
            self._file.write(msgspec.json.encode(operation) + b"\n")
        return operation

    def exchange(
        self,
        url: str,
        method: str,
        path: str,
        body: str = "",
        timeout_seconds: float = 3.0,
        authorization: str | None = None,
    ) -> tuple[int, str]:
        """Return the status and body of the reply, without recording them."""
        key = threading.current_thread(), url
        if key not in self._connections:
            address = urlsplit(url).netloc
            self._connections[key] = (
                http.client.HTTPSConnection(address, context=self._ssl_context)
                if url.startswith("https:")
                else http.client.HTTPConnection(address)
            )
        connection = self._connections[key]
        connection.timeout = timeout_seconds
        try:
            if connection.sock is not None:
                connection.sock.settimeout(timeout_seconds)
            headers = {"Authorization": authorization} if authorization else self._headers
            connection.request(method, path, body.encode() or None, headers)
            reply = connection.getresponse()
            return reply.status, reply.read().decode()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return NO_REPLY, repr(error)

    def close(self) -> None:
        for connection in self._connections.values():
            connection.close()
        self._file.close()


def parse_result(operation: Operation) -> dict[str, Any]:
    """Return the result in a 200 reply to one of `RESULT_KINDS`."""
    reply = json.loads(operation.response)
    return reply["result"] if operation.kind == "explain" else reply


def read_history(path: Path) -> Iterator[Operation]:
    with path.open("rb") as file:
        for line in file:
            yield msgspec.json.decode(line, type=Operation)
