"""Keep-alive HTTP connections to the members of a metadata cluster.

Under dashboards a node sends over 100 requests a second, and aiohttp took over twice the CPU
time of this module for each: see journal/node-overhead.md.
"""

import asyncio
import ssl
from collections import defaultdict, deque
from collections.abc import Mapping
from urllib.parse import urlsplit

from forkline.client.dialing import dial_host
from forkline.client.http_connection import NodeConnection

MAX_IDLE_SECONDS = 15.0  # a proxy may close an idle connection, just as a request uses it


class ConnectError(OSError):
    """No byte of the request was sent."""


class MemberConnections:
    """Their number has no limit, so requests that wait on a paused member block no others."""

    def __init__(self, tls_context: ssl.SSLContext | None, headers: Mapping[str, str]) -> None:
        self._tls_context = tls_context
        self._headers = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        # By URL, with the event loop time of their last use, the oldest first.
        self._idle: defaultdict[str, deque[tuple[NodeConnection, float]]] = defaultdict(deque)

    async def send_request(
        self, url: str, path: str, body: bytes | None, token: str, timeout_seconds: float
    ) -> tuple[int, bytes]:
        """POST `body`, or GET if it is None. Return the status and the body of the reply.

        Raises:
            ConnectError: no connection could be established.
            ConnectionError: the connection ended before the reply did.
            TimeoutError: the exchange took longer than `timeout_seconds`.
        """
        base, loop = urlsplit(url), asyncio.get_running_loop()
        method, length = ("GET", 0) if body is None else ("POST", len(body))
        host = base.netloc.rpartition("@")[2]
        authorization = f"Authorization: {token}\r\n" if token else ""
        head = (
            f"{method} {base.path}{path} HTTP/1.1\r\nHost: {host}\r\n{self._headers}"
            f"{authorization}Content-Type: application/json\r\nContent-Length: {length}\r\n\r\n"
        )
        async with asyncio.timeout(timeout_seconds):
            connection = self._take_connection(url, loop.time())
            connection = connection or await self._open_connection(url, timeout_seconds)
            try:
                connection.send_request(head.encode(), body or b"")
                chunks = []
                while chunk := await connection.read_chunk(timeout_seconds):
                    chunks.append(chunk)
            except BaseException:
                connection.abort()
                raise
        self._idle[url].append((connection, loop.time()))
        return connection.status, b"".join(chunks)

    async def close(self) -> None:
        """Close the idle connections. A request in progress closes its own if it is cancelled."""
        for connections in self._idle.values():
            while connections:
                connections.pop()[0].abort()
        await asyncio.sleep(0)  # The loop closes the sockets in its next iteration.

    def _take_connection(self, url: str, now: float) -> NodeConnection | None:
        connections = self._idle[url]
        while connections and now - connections[0][1] > MAX_IDLE_SECONDS:
            connections.popleft()[0].abort()
        while connections:
            if (connection := connections.pop()[0]).is_reusable:
                return connection
            connection.abort()
        return None

    async def _open_connection(self, url: str, timeout_seconds: float) -> NodeConnection:
        base = urlsplit(url)
        is_tls = base.scheme == "https"
        port = base.port or (443 if is_tls else 80)
        try:
            _, connection = await asyncio.get_running_loop().create_connection(
                NodeConnection,
                sock=await dial_host(str(base.hostname), port, timeout_seconds),
                ssl=(self._tls_context or True) if is_tls else None,
                server_hostname=base.hostname if is_tls else None,
            )
        except OSError as error:
            raise ConnectError(str(error) or type(error).__name__) from error
        return connection
