"""What the connections of one process share: the application, the clock and the budgets."""

import asyncio
from collections.abc import Callable
from typing import Any, Protocol, TypeAlias

import msgspec

from forkline.errors import OverloadedError
from forkline.server.http.http_limits import SMALL_BODY_BYTES, ConnectionLimits
from forkline.server.http.kernels.poll_state import allocate_poll_state
from forkline.server.http.parsing import RequestHead
from forkline.server.http.responses import Response, build_problem_response
from forkline.server.http.unread_replies import UnreadReplies
from forkline.tokens import Claims
from forkline.utils.concurrency import BackgroundTasks

_LARGE_BODY_FRACTION = 0.75

# Answers a range of a group's requests. None stands for the acknowledgement of each one's records.
GroupResponder: TypeAlias = Callable[[int, int, Response | None], None]


class HttpRequest(msgspec.Struct, frozen=True, kw_only=True, gc=False):
    """All that follows from a head's bytes. Requests with equal heads share one instance."""

    head: RequestHead
    route_name: str
    rejection: Response | None = None  # if set, the fields below are not
    max_body_size: int = 0
    content_encoding: str = ""  # of a compressed submission
    resource_id: str = ""  # the decoded path parameter: a run ID, node name or file name
    other_run_id: str = ""  # the second run of a comparison
    query: Any = None
    claims: Claims | None = None  # None without a secret, and on public routes
    expiring_claims: Claims | None = None
    url_digests: str = ""  # of the URLs of a client that has yet to learn its cluster's ID
    has_client_left: Callable[[], bool] = lambda: False  # set on a copy, if the route reads it


class ConvertedRequests(msgspec.Struct, frozen=True):
    """Requests of one run that the kernels converted, each with `records_each` records."""

    run_id: str
    records: bytes  # the record buffer of all of them
    request_count: int
    records_each: int
    body_size: int
    arrival_times: tuple[float, float]  # the event loop's times between which they arrived
    respond: GroupResponder


class HttpApplication(Protocol):
    """What the HTTP layer needs from the application."""

    signing_keys: list[bytes]  # of tokens: none if requests need none, or else one or two
    common_headers: bytes  # the lines that every response has

    def prepare_request(self, head: bytes) -> HttpRequest:
        """Return what follows from `head`. Raises `BadRequestError` if it is malformed."""

    def handle_request(
        self,
        request: HttpRequest,
        body: bytes,
        respond: Callable[[Response], None],
        has_client_left: Callable[[], bool],
    ) -> None:
        """Call `respond` exactly once, now or later."""

    def is_permitted_submission(self, request: HttpRequest) -> bool:
        """Return whether `request` may submit the records of its body."""

    def get_append_delay(self, arrival_time: float, size: int) -> float:
        """See `Appender.get_send_delay`."""

    def send_appends(self) -> None:
        """See `Appender.send_now`."""

    def submit_converted(self, requests: ConvertedRequests) -> bool:
        """See `Submitter.submit_converted`."""

    def get_run_headers(self, run_id: str) -> bytes:
        """Return the header lines that an acknowledgement of the run's records adds."""

    def build_acknowledgement(self, record_ids: list[str]) -> Response:
        """Return the response to a successful submission. Its body ends in `"ID","ID"]}`."""


class HttpMetrics(Protocol):
    def count_response(
        self, request: HttpRequest | None, status: int, duration_ns: int, count: int = 1
    ) -> None: ...

    def count_connections(self, count: int) -> None: ...

    def count_failed_stream(self) -> None: ...

    def set_usage(self, connection_count: int, buffered_bytes: int) -> None: ...


class TimedConnection(Protocol):
    def check_deadline(self, idle_ticks: int) -> None: ...


class ServerContext:
    """The state of `HttpServer` that its connections read and charge."""

    def __init__(
        self, application: HttpApplication, limits: ConnectionLimits, metrics: HttpMetrics
    ) -> None:
        self.application = application
        self.limits = limits
        self.metrics = metrics
        self.loop = asyncio.get_running_loop()
        self.poll_states = allocate_poll_state()  # the kernels' argument
        self.poll_state = self.poll_states[0]
        self.connections: set[TimedConnection] = set()  # of the general path
        self.buffered_bytes = 0  # likewise
        self.unsent_bytes = 0
        # Half of the budget of `admit_response`, so that they alone never cause a refusal.
        self.unread_replies = UnreadReplies(limits.max_buffered_bytes // 2)
        self.is_draining = False
        # Counts timer expirations, not time, so that a pause of this process times out no client.
        self.tick = 0
        self.common_headers = b""
        self.tasks = BackgroundTasks()

    def count_connections(self) -> int:
        return int(self.poll_state["connection_count"])

    def count_buffered_bytes(self) -> int:
        """Return the size of the requests in progress on both paths."""
        return self.buffered_bytes + int(self.poll_state["buffered_bytes"])

    def get_kernel_budget(self) -> int:
        """Return what the kernels may buffer. Within it, `check_budget` would refuse nothing."""
        return int(self.limits.max_buffered_bytes * _LARGE_BODY_FRACTION) - self.buffered_bytes

    def check_budget(self, added_bytes: int, message_bytes: int) -> None:
        """Raise `OverloadedError` unless a message of `message_bytes` may buffer `added_bytes`."""
        limit: float = self.limits.max_buffered_bytes
        if message_bytes > SMALL_BODY_BYTES:
            limit *= _LARGE_BODY_FRACTION
        if self.count_buffered_bytes() + added_bytes > limit:
            raise OverloadedError(f"the process buffers its limit of {limit:.0f} bytes")

    def admit_response(self, response: Response) -> Response:
        """Return `response`, or a 429 if too many earlier ones still wait for their clients."""
        if response.stream is not None or self.unsent_bytes <= self.limits.max_buffered_bytes:
            return response
        return build_problem_response(
            OverloadedError(f"{self.unsent_bytes} bytes of responses are waiting for their clients")
        )
