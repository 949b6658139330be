"""A blocking HTTP/1.1 connection that sends prepared submissions, for the scenarios."""

import socket
import ssl
from urllib.parse import urlsplit

from benchmarks.system import System


def encode_submission(run_id: str, body: bytes, headers: dict[str, str]) -> bytes:
    """Return a request. With `Transfer-Encoding` in `headers`, `body` is sent as one chunk."""
    if "Transfer-Encoding" in headers:
        body = b"%x\r\n%b\r\n0\r\n\r\n" % (len(body), body)
    else:
        headers = headers | {"Content-Length": str(len(body))}
    lines = [f"POST /v1/runs/{run_id}/records HTTP/1.1", "Host: forkline"]
    lines += [f"{name}: {value}" for name, value in headers.items()]
    return "\r\n".join([*lines, "", ""]).encode() + body


def create_tls_context(system: System) -> ssl.SSLContext | None:
    """Return the client context of `system`, or None if it has no TLS."""
    if not system.ca_file:
        return None
    context = ssl.create_default_context(cafile=system.ca_file)
    context.set_ecdh_curve("X25519")
    return context


class RawConnection:
    def __init__(self, url: str, tls_context: ssl.SSLContext | None) -> None:
        address = urlsplit(url)
        self.socket = socket.create_connection((address.hostname, address.port or 80), timeout=120)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls_context is not None:
            self.socket = tls_context.wrap_socket(self.socket, server_hostname=address.hostname)
        self._reader = self.socket.makefile("rb")
        self.is_reusable = True

    def read_status(self) -> int:
        """Read one response."""
        status_line, body_size = self._reader.readline(), 0
        if not status_line:
            raise ConnectionError("the node closed the connection without a response")
        while line := self._reader.readline().strip().lower():
            self.is_reusable &= line != b"connection: close"
            if line.startswith(b"content-length:"):
                body_size = int(line.split()[1])
        self._reader.read(body_size)
        return int(status_line.split()[1])

    def close(self) -> None:
        self._reader.close()
        self.socket.close()
