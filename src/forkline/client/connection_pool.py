"""One HTTP exchange with one node, over pooled connections."""

import asyncio
import contextlib
import math
import random
import time
import weakref
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any, TypeVar
from urllib.parse import SplitResult, quote, urlsplit

import msgspec

from forkline.client import host_resolver
from forkline.client.client_options import ClientOptions, normalize_url, select_proxy
from forkline.client.dialing import dial_host
from forkline.client.exchange import (
    ApiRequest,
    AttemptFailure,
    RetryScope,
    classify_connect_error,
    classify_exchange_error,
    classify_foreign_success,
    classify_other_cluster,
    classify_reply,
    is_expected_success,
)
from forkline.client.handshake_budget import LONG_REQUEST_CREDIT, HandshakeBudget, PendingConnection
from forkline.client.http_connection import NodeConnection
from forkline.errors import (
    ConflictError,
    ForklineError,
    InvalidRequestError,
    OverloadedError,
    WrongClusterError,
)
from forkline.schema import CLUSTER_ID_HEADER, REQUEST_ID_HEADER
from forkline.utils.url_digests import URL_DIGESTS_HEADER, compute_url_digest

T = TypeVar("T")

# Of each of TCP, a proxy's TLS handshake and its tunnel. `delivery` limits a node's handshake.
CONNECT_TIMEOUT_SECONDS = 5.0
# An attempt without progress for this long is reported as silent, and stays open. This is longer
# than a node's default request deadline, so its 503 normally arrives first.
READ_TIMEOUT_SECONDS = 15.0
# The range of the fraction of that after which an attempt that waits for a handshake or a lookup is
# replaced: 3 to 4 s. Sandboxes that start together must not all connect again at one instant.
HANDSHAKE_TIMEOUT_FRACTIONS = (3 / 15, 4 / 15)
UNKNOWN_URL_TIMEOUT_SECONDS = 1.0  # of a probe, beyond `failover_seconds`
MAX_IDLE_SECONDS = 60.0  # A node closes a connection that is idle for 75 s.
_CLUSTER_ID_NAME = CLUSTER_ID_HEADER.lower().encode()


@dataclass(frozen=True)
class ApiReply:
    """A 2xx reply. For a streamed request, `body` is the first chunk and `stream` has the rest."""

    url: str
    body: bytes
    stream: NodeConnection | None = None
    run_urls: bytes = b""  # the Forkline-Urls header
    cluster_id: str = ""  # empty if a proxy has removed it, or the node is older than 0.4.0

    def decode_document(self, path: str, document_type: type[T]) -> T:
        """Return the body of the reply to a request for `path`."""
        try:
            return msgspec.json.decode(self.body, type=document_type)
        except ValueError as error:
            if _has_null_bound(self.body):
                raise ConflictError(
                    f"{path} has a null interval bound, which a release before 0.4.0 sealed after "
                    "an overflow; use `forkline runs export`, and pool or check that file"
                ) from None
            raise ForklineError(
                f"{self.url} did not answer {path} with a Forkline document: {error}"
            ) from None


class _Health(msgspec.Struct):
    status: str


class _NullableInterval(msgspec.Struct):
    lower: float | None
    upper: float | None


class _NullableResult(msgspec.Struct):
    interval: _NullableInterval


def _has_null_bound(body: bytes) -> bool:
    try:
        interval = msgspec.json.decode(body, type=_NullableResult).interval
    except ValueError:
        return False
    return interval.lower is None or interval.upper is None


class _NodeRoute:
    """The way to one node, direct or through a proxy, and the idle connections that lead there."""

    def __init__(self, url: str, options: ClientOptions) -> None:
        self.base = urlsplit(url)
        self.proxy = select_proxy(self.base) if options.use_proxy else None
        self.is_tls = self.base.scheme == "https"
        self.idle: deque[tuple[NodeConnection, float]] = deque()  # oldest first
        self.connections: weakref.WeakSet[NodeConnection] = weakref.WeakSet()
        self.resolved_at = math.inf  # when the first lookup of the host ended
        self.silence_seconds = options.failover_seconds
        # By address: when it last answered 503 or lost a silent connection, until another reply.
        self.abandoned_at: dict[str, float] = {}
        self.retired: weakref.WeakSet[NodeConnection] = weakref.WeakSet()  # closed once idle
        self.retired_at = -math.inf
        self._target_prefix = self.base.path
        self._headers = f"Host: {self.base.netloc}\r\nUser-Agent: forkline-python\r\n"
        if options.token:
            self._headers += f"Authorization: Bearer {options.token}\r\n"
        if self.proxy and not self.is_tls:
            self._target_prefix = url
            self._headers += self.proxy.authorization_header

    def encode_head(self, request: ApiRequest, cluster_header: str) -> bytes:
        content_type = f"Content-Type: {request.content_type}\r\n" if request.body else ""
        length = "" if request.method == "GET" else f"Content-Length: {len(request.body)}\r\n"
        request_id = f"{REQUEST_ID_HEADER}: {request.request_id}\r\n" if request.request_id else ""
        return (
            f"{request.method} {self._target_prefix}{request.path} HTTP/1.1\r\n"
            f"{self._headers}{cluster_header}{request_id}{content_type}{length}\r\n"
        ).encode("ascii")

    def has_idle_connection(self) -> bool:
        """Return whether the newest idle connection is usable, after closing those that are not."""
        while self.idle:
            connection, idle_since = self.idle[-1]
            if connection.is_reusable and time.monotonic() - idle_since < MAX_IDLE_SECONDS:
                return True
            self.idle.pop()[0].abort()
        return False

    def get_penalty(self, address: str) -> tuple[int, float]:
        """A name can lead to several nodes, and the kernel of a paused one accepts connections."""
        connections = (item for item in self.connections if item.address == address)
        silent_count = sum(item.is_silent(self.silence_seconds) for item in connections)
        return silent_count, self.abandoned_at.get(address, -math.inf)

    def abort_connection(self, connection: NodeConnection) -> None:
        if connection.is_silent(self.silence_seconds):
            self.abandoned_at[connection.address] = time.monotonic()
        connection.abort()

    def record_lookup(self) -> None:
        self.resolved_at = min(self.resolved_at, time.monotonic())

    def take_idle_connection(self) -> NodeConnection | None:
        return self.idle.pop()[0] if self.has_idle_connection() else None


class ConnectionPool:
    """Keep-alive connections to any number of nodes, bound to the running event loop.

    The caller bounds the requests in flight. At most `max_concurrency` further connections idle.

    The first 2xx reply, other than to a probe, sets `cluster_id`. Later requests name it, so a node
    of another cluster refuses them, and the reply of such a node never counts. Earlier requests
    name `urls`. A node refuses them until the client has probed those that it does not know.
    """

    def __init__(
        self,
        options: ClientOptions,
        urls: Sequence[str] = (),
        handshakes: HandshakeBudget | None = None,
    ) -> None:
        self.handshakes = handshakes or HandshakeBudget(options.failover_seconds)
        fraction = random.SystemRandom().uniform(*HANDSHAKE_TIMEOUT_FRACTIONS)
        self.handshake_timeout_seconds = fraction * READ_TIMEOUT_SECONDS
        self.cluster_id = ""
        self._is_only_probing = not urls
        self._only_url = urls[0] if len(urls) == 1 else ""
        self._unchecked_urls = urls if len(urls) > 1 else ()
        self._identity_probes: dict[str, asyncio.Task[ApiReply | None]] = {}  # by URL
        self._options = options
        self._routes: dict[str, _NodeRoute] = {}
        self._pending: dict[object, PendingConnection] = {}  # by the task that opens it

    async def close(self) -> None:
        """Close every connection."""
        routes, self._routes = self._routes, {}
        for connection in [item for route in routes.values() for item in route.connections]:
            connection.abort()
        await asyncio.sleep(0)  # The loop closes the sockets in its next iteration.

    def close_idle_connections(self, idle_before: float) -> None:
        """Close the connections to any node that have been idle since before `idle_before`."""
        for route in self._routes.values():
            while route.idle and route.idle[0][1] < idle_before:
                route.idle.popleft()[0].abort()

    def retire_connections(self) -> None:
        """Send later requests of a client with one URL over new connections.

        The URL may lead to several nodes, and a load balancer chooses one for each connection. This
        acts once in `refill_seconds`, so that an outage of all nodes costs few TLS handshakes.
        """
        route, now = self._routes.get(self._only_url), time.monotonic()
        if route and now - route.retired_at >= self.handshakes.refill_seconds:
            route.retired, route.retired_at = route.connections.copy(), now
            while route.idle:
                route.idle.pop()[0].abort()

    def can_afford_hedge(self, url: str) -> bool:
        """Return whether a request that has an attempt in flight may also be sent to `url`."""
        return self.handshakes.get_balance() >= 1 or not self._needs_handshake(url)

    def can_afford_probe(self, url: str) -> bool:
        """Return whether a probe of `url` leaves enough for the hedge that it may call for."""
        return self.handshakes.get_balance() >= 2 or not self._needs_handshake(url)

    def is_waiting_to_send(self, attempt: "asyncio.Task[Any]") -> bool:
        """Return whether the task `attempt` waits for a lookup, or for a TLS handshake."""
        return (pending := self._pending.get(attempt)) is not None and pending.is_waiting

    def get_resolution_time(self, url: str) -> float:
        """Return when the first lookup for `url` ended, or infinity until then."""
        return route.resolved_at if (route := self._routes.get(url)) else math.inf

    async def probe(self, url: str, path: str, timeout_seconds: float) -> ApiReply | None:
        """Return the 2xx reply to one GET request, or None for any failure.

        A node that is unready only while it copies data from its peers can serve, and so passes.
        """
        try:
            async with asyncio.timeout(timeout_seconds):
                request = ApiRequest("GET", path, has_document=True)
                outcome = await self._send_once(normalize_url(url), request)
        except (TimeoutError, InvalidRequestError):
            return None
        if isinstance(outcome, ApiReply):
            return outcome
        return ApiReply(url, b"") if outcome.error.details.get("is_catching_up") else None

    async def send(
        self,
        url: str,
        request: ApiRequest,
        on_send: Callable[[str], None],
        on_silence: Callable[[int], None],
    ) -> ApiReply | AttemptFailure:
        """Send `request` to the node at `url` once. `on_send` precedes its first byte.

        It waits for the reply until it is cancelled. `on_silence` receives the number of
        consecutive periods of `READ_TIMEOUT_SECONDS` without progress.
        """
        started_at = time.monotonic()
        outcome = await self._send_once(url, request, on_send, on_silence)
        if isinstance(outcome, AttemptFailure) and outcome.retry is RetryScope.OTHER_NODE:
            host = str(urlsplit(url).hostname)
            if await host_resolver.RESOLVER.has_answer_changed(host, started_at):
                self.close_idle_connections(idle_before=math.inf)  # one is to the former address
                return replace(outcome, retry=RetryScope.ANY_NODE)
        details = outcome.error.details if isinstance(outcome, AttemptFailure) else {}
        if details.get("unknown_url_digests"):
            if refusal := await self._find_other_cluster(url, details):
                return refusal
            self._unchecked_urls = ()
            outcome = await self._send_once(url, request, on_silence=on_silence)
        is_anonymous = isinstance(outcome, ApiReply) and not outcome.cluster_id
        has_content = request.has_document or request.stream_type
        if is_anonymous and not has_content and not await self._is_header_removed(url):
            return classify_foreign_success(url, request, 204)
        if isinstance(outcome, ApiReply) and is_anonymous and request.has_document:
            try:
                outcome.decode_document(request.path, request.document_type)
            except ConflictError:
                pass  # an old node's result, which the caller reports
            except ForklineError as error:
                return AttemptFailure(error, RetryScope.OTHER_NODE, True)
        if isinstance(outcome, ApiReply) and not self.cluster_id:
            self.cluster_id = outcome.cluster_id
        return outcome

    async def _is_header_removed(self, url: str) -> bool:
        """Return whether `url` leads to a node, through a proxy that removes the cluster's ID.

        Nothing else distinguishes a node's 204 from that of another server.
        """
        reply = await self.probe(url, "/healthz", self._options.timeout_seconds)
        with contextlib.suppress(ForklineError):
            if reply and not reply.cluster_id:
                return reply.decode_document("/healthz", _Health).status == "ok"
        return False

    def _needs_handshake(self, url: str) -> bool:
        route = self._routes.get(url)
        return url.startswith("https://") and not (route and route.has_idle_connection())

    async def _find_other_cluster(
        self, own_url: str, details: Mapping[str, Any]
    ) -> AttemptFailure | None:
        """Probe the URLs that a refusal's `details` call unknown. Return any reason to stop."""
        options, url_digests = self._options, details["unknown_url_digests"]
        seconds = min(
            UNKNOWN_URL_TIMEOUT_SECONDS + options.failover_seconds, options.timeout_seconds / 2
        )
        urls = [url for url in self._unchecked_urls if compute_url_digest(url) in url_digests]
        probes = {url: self._start_identity_probe(url, seconds) for url in urls if url != own_url}
        if probes:
            await asyncio.wait(probes.values())
        is_copy = details.get("is_restored_copy", False)  # None: the node does not know yet
        for url, probe in probes.items():
            if (reply := probe.result()) and reply.cluster_id not in ("", details["cluster_id"]):
                message = (
                    f"{own_url} and {url} belong to different clusters; "
                    "give the client the URLs of one cluster"
                )
            elif reply is None and is_copy:
                message = (
                    f"{own_url} belongs to a restored copy, and {url}, which does not answer, may "
                    "belong to its original. Give the client the URLs of one cluster; or, if the "
                    f"copy replaces the original, run `forkline cluster promote --url {own_url}`"
                )
            elif reply is None and is_copy is None:
                error = OverloadedError(f"{own_url} is starting, and may be a restored copy")
                return AttemptFailure(error, RetryScope.ANY_NODE, True)
            else:
                continue
            return AttemptFailure(WrongClusterError(message), RetryScope.NOWHERE, True)
        return None

    def _start_identity_probe(self, url: str, seconds: float) -> asyncio.Task[ApiReply | None]:
        """Return the task that probes `url`. Concurrent calls share it, and so one connection."""
        probe = self._identity_probes.get(url)
        if probe is None or probe.done():
            probe = asyncio.create_task(self.probe(url, "/healthz", seconds))
            self._identity_probes[url] = probe
        return probe

    def _format_cluster_header(self) -> str:
        if self.cluster_id:
            return f"{CLUSTER_ID_HEADER}: {self.cluster_id}\r\n"
        digests = ",".join(sorted(map(compute_url_digest, self._unchecked_urls)))
        return digests and f"{URL_DIGESTS_HEADER}: {digests}\r\n"

    async def _send_once(
        self,
        url: str,
        request: ApiRequest,
        on_send: Callable[[str], None] = lambda url: None,
        on_silence: Callable[[int], None] = lambda period_count: None,
    ) -> ApiReply | AttemptFailure:
        if (route := self._routes.get(url)) is None:
            route = self._routes[url] = _NodeRoute(url, self._options)
        try:
            connection = route.take_idle_connection() or await self._open_connection(url, route)
        except OSError as error:
            return classify_connect_error(url, error, route.proxy and route.proxy.name)
        if isinstance(connection, AttemptFailure):
            return connection
        on_send(url)
        try:
            return await self._exchange_request(connection, url, route, request, on_silence)
        except BaseException as error:
            route.abort_connection(connection)
            if not isinstance(error, OSError):
                raise
            # A proxy that refuses an upload may reset it. A node's refusal needs its body.
            is_problem = b"problem+json" in connection.headers.get(b"content-type", b"")
            if connection.status >= 300 and not is_problem:
                return classify_reply(url, connection.status, connection.headers, b"")
            return classify_exchange_error(url, error)

    async def _exchange_request(
        self,
        connection: NodeConnection,
        url: str,
        route: _NodeRoute,
        request: ApiRequest,
        on_silence: Callable[[int], None],
    ) -> ApiReply | AttemptFailure:
        async def read_chunk() -> bytes:
            period_count = 0
            while True:
                with contextlib.suppress(TimeoutError):
                    return await connection.read_chunk(seconds)
                period_count += 1
                on_silence(period_count)

        seconds = self._options.reduce_timeout_seconds if request.is_long else READ_TIMEOUT_SECONDS
        connection.send_request(
            route.encode_head(request, self._format_cluster_header()), request.body
        )
        if request.is_long:
            self.handshakes.add_credit(LONG_REQUEST_CREDIT)
        chunks = [await read_chunk()]
        if connection.status == 503:
            route.abandoned_at[connection.address] = time.monotonic()
        else:
            route.abandoned_at.pop(connection.address, None)
        if connection.status != 429:
            self.handshakes.add_credit(1)
        is_success = connection.status < 300
        if is_success and not is_expected_success(request, connection.status, connection.headers):
            connection.abort()
            return classify_foreign_success(url, request, connection.status)
        is_streamed = is_success and request.stream_type is not None
        while chunks[-1] and not is_streamed:
            chunks.append(await read_chunk())
        # No await follows, so of two concurrent first replies the second is compared.
        cluster_id = quote(connection.headers.get(_CLUSTER_ID_NAME, b"").strip())
        if cluster_id and self.cluster_id not in ("", cluster_id):
            connection.abort()
            return classify_other_cluster(url, connection.status, cluster_id, self.cluster_id)
        if is_streamed:
            return ApiReply(url, chunks[0], connection, cluster_id=cluster_id)
        if connection.is_reusable and connection not in route.retired:
            route.idle.append((connection, time.monotonic()))
        else:
            connection.abort()
        if is_success:
            run_urls = connection.headers.get(b"forkline-urls", b"")
            return ApiReply(url, b"".join(chunks), run_urls=run_urls, cluster_id=cluster_id)
        return classify_reply(url, connection.status, connection.headers, b"".join(chunks))

    async def _open_connection(
        self, url: str, route: _NodeRoute
    ) -> NodeConnection | AttemptFailure:
        self._trim_idle_connections()
        task, pending = (
            asyncio.current_task(),
            PendingConnection(url=url, on_resolved=route.record_lookup),
        )
        self._pending[task] = pending
        try:
            if route.is_tls:
                return await self._open_tls_connection(route, pending)
            return await self._connect_to_first_hop(route, pending)
        finally:
            del self._pending[task]

    async def _open_tls_connection(
        self, route: _NodeRoute, pending: PendingConnection
    ) -> NodeConnection | AttemptFailure:
        url, proxy, context, connection = pending.url, route.proxy, self._options.tls_context, None
        try:
            with self.handshakes.charge_connection(pending):
                connection = await self._connect_to_first_hop(route, pending)
                connected_at = time.monotonic()
                if proxy:
                    await self._open_tunnel(connection, route.base, proxy.authorization_header)
                await connection.start_tls(context, str(route.base.hostname))
        except BaseException:
            if connection is not None:
                # A cancelled `start_tls` has closed the transport, so `is_silent` is false.
                if time.monotonic() - connected_at >= route.silence_seconds:
                    route.abandoned_at[connection.address] = time.monotonic()
                connection.abort()
                if 300 <= connection.status < 500:
                    return classify_reply(url, connection.status, connection.headers, b"")
            raise
        return connection

    async def _connect_to_first_hop(
        self, route: _NodeRoute, pending: PendingConnection
    ) -> NodeConnection:
        """Connect to the node without TLS, or to its proxy."""
        url = route.proxy.url if route.proxy else route.base
        is_tls = route.proxy is not None and url.scheme == "https"
        context = self._options.tls_context if is_tls else None
        tcp_socket = await dial_host(
            str(url.hostname),
            _get_port(url),
            CONNECT_TIMEOUT_SECONDS,
            # A name's former address can lead to another cluster, whose reply would set the ID.
            may_use_last_answer=bool(self.cluster_id or route.proxy or self._is_only_probing),
            get_penalty=route.get_penalty,
            progress=pending,
        )
        async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
            _, connection = await asyncio.get_running_loop().create_connection(
                NodeConnection,
                sock=tcp_socket,
                ssl=context,
                server_hostname=url.hostname if is_tls else None,
            )
        route.connections.add(connection)
        return connection

    async def _open_tunnel(
        self, connection: NodeConnection, base: SplitResult, authorization_header: str
    ) -> None:
        target = base.netloc if base.port else f"{base.netloc}:{_get_port(base)}"
        head = f"CONNECT {target} HTTP/1.1\r\nHost: {target}\r\n{authorization_header}\r\n"
        connection.send_request(head.encode("ascii"), b"")
        async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
            await connection.read_head(CONNECT_TIMEOUT_SECONDS)
        if connection.status >= 300:
            raise ConnectionError(f"it answered CONNECT with HTTP {connection.status}")

    def _trim_idle_connections(self) -> None:
        """Make room for a new connection, so that traffic that moves leaves no pool behind."""
        pools = [route.idle for route in self._routes.values()]
        for _ in range(sum(map(len, pools)) - self._options.max_concurrency):
            max(pools, key=len).popleft()[0].abort()


def _get_port(url: SplitResult) -> int:
    return url.port or (443 if url.scheme == "https" else 80)
