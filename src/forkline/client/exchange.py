"""A request of the HTTP API as a value, and the classification of an attempt that failed."""

import enum
import json
import re
import ssl
import time
from collections.abc import Mapping
from dataclasses import dataclass
from urllib.parse import urlencode

import msgspec

from forkline import errors
from forkline.client.fork_guard import FORK_LOCK
from forkline.errors import (
    ForklineError,
    InvalidRequestError,
    OverloadedError,
    UnavailableError,
    UnreachableError,
)
from forkline.request_validation import build_pooling_options
from forkline.schema import RUN_ID_PATTERN

TRANSIENT_STATUSES = frozenset({408, 502, 503, 504})
_STABLE_REFUSALS = (
    errors.InvalidRecordError,
    errors.InvalidRequestError,
    errors.NotFoundError,
    errors.ConflictError,
    errors.RunDeletedError,
)
# For a reply that a proxy or another server produced: the error class, and the meaning.
_FOREIGN_ERRORS: dict[int, tuple[type[ForklineError], str]] = {
    401: (errors.UnauthenticatedError, "it requires other credentials"),
    403: (errors.ForbiddenError, "it forbids the request"),
    404: (errors.NotFoundError, "check the URL's host, port and path prefix"),
    407: (errors.UnauthenticatedError, "put the proxy's credentials in the proxy variable's URL"),
    413: (errors.LimitExceededError, "the request body exceeds its size limit"),
}


@dataclass(frozen=True)
class ApiRequest:
    """A request that can be repeated and hedged: it commutes with others, or has a `request_id`.

    `run_id` selects the preferred nodes. `is_long` marks a request that waits for a reduce.

    A node answers with a stream of the media type `stream_type`, or with a JSON document if
    `has_document`, and otherwise with 204. Any other 2xx reply is that of another server, and so is
    one without a cluster's ID that is no `document_type`.
    """

    method: str
    path: str
    body: bytes = b""
    content_type: str = "application/json"
    run_id: str | None = None
    is_long: bool = False
    stream_type: str | None = None
    has_document: bool = False
    document_type: type = object
    request_id: str | None = None
    processing_seconds: float = 0.0  # the node's nominal work beyond that for `body`

    def __post_init__(self) -> None:
        text = self.request_id
        if text is not None and not (isinstance(text, str) and re.fullmatch("[!-~]*", text)):
            raise InvalidRequestError(
                f"request_id must be a value of issue_request_id, got {text!r:.100}",
                field="request_id",
            )

    @property
    def is_hedged_early(self) -> bool:
        """Whether a copy is cheap, and the request about as fast as a submission.

        A list or the cluster's status takes longer than a submission, and would always be hedged.
        """
        is_lookup = self.method == "GET" and self.run_id is not None and not self.is_long
        return is_lookup or self.path.endswith(("/records", "/parts"))


def build_run_path(run_id: str, suffix: str = "") -> str:
    """Return the path of a run. The characters of a valid `run_id` need no escaping."""
    if not (isinstance(run_id, str) and re.fullmatch(RUN_ID_PATTERN, run_id)):
        raise InvalidRequestError(
            "run_id must be 1 to 200 letters, digits or any of '._:@+=-', and start with a letter "
            f"or digit, got {run_id!r}"
        )
    return f"/v1/runs/{run_id}{suffix}"


def build_options_query(options: Mapping[str, object], **parameters: str | None) -> str:
    """Return the query string of `parameters` and of those `PoolingOptions` that are not None."""
    validated = build_pooling_options(**options)
    values = {name: getattr(validated, name) for name in options if options[name] is not None}
    texts = {
        name: value if isinstance(value, str) else msgspec.json.encode(value).decode()
        for name, value in values.items()
    }
    return build_query(**texts, **parameters)


def build_query(**parameters: str | float | None) -> str:
    """Return the query string of the parameters that are not None."""
    try:
        query = urlencode({name: value for name, value in parameters.items() if value is not None})
    except UnicodeEncodeError as error:
        raise InvalidRequestError(f"{error.object!r:.100} has a lone surrogate") from None
    return query and f"?{query}"


class RetryScope(enum.Enum):
    """Where a failed request can still succeed."""

    ANY_NODE = enum.auto()
    OTHER_NODE = enum.auto()
    NOWHERE = enum.auto()


@dataclass(frozen=True)
class AttemptFailure:
    """An attempt without a node's 2xx reply. `is_reply` is False if it returned none."""

    error: ForklineError
    retry: RetryScope
    is_reply: bool = False
    retry_after_seconds: float = 0.0

    @property
    def is_outcome_unknown(self) -> bool:
        return self.error.status >= 500 and not isinstance(self.error, UnreachableError)

    @property
    def holds_for_all_attempts(self) -> bool:
        """Whether this refusal follows from the request's content or the cluster's stored state.

        Between two attempts a token can expire, a quota can fill, and a run can be created.
        """
        if isinstance(self.error, errors.LimitExceededError):
            return "field" in self.error.details
        if isinstance(self.error, errors.RunNotFoundError | errors.WrongClusterError):
            return False
        return isinstance(self.error, _STABLE_REFUSALS)


def classify_connect_error(url: str, error: OSError, proxy_name: str | None) -> AttemptFailure:
    """Classify an error that occurred before the request was sent."""
    if isinstance(error, ssl.SSLError) and not isinstance(error, ssl.SSLEOFError):
        message = f"TLS with {url} failed: {error}"
        return AttemptFailure(UnreachableError(message), RetryScope.OTHER_NODE)
    is_refused = isinstance(error, ConnectionRefusedError)
    cause = "connection refused" if is_refused else str(error) or type(error).__name__
    route = f" through the proxy {proxy_name}" if proxy_name else ""
    message = f"cannot connect to {url}{route}: {cause}"
    return AttemptFailure(UnreachableError(message), RetryScope.ANY_NODE)


def classify_exchange_error(url: str, error: OSError) -> AttemptFailure:
    """Classify an error that occurred after the node may have received the request."""
    return AttemptFailure(UnavailableError(f"no reply from {url}: {error}"), RetryScope.ANY_NODE)


def classify_other_cluster(
    url: str, status: int, cluster_id: str, expected_id: str
) -> AttemptFailure:
    """Classify the reply of another cluster, which executes a request that names no cluster."""
    message = (
        f"{url} belongs to cluster {cluster_id}, but this client is bound to {expected_id}; "
        "give it the URLs of one cluster. If the cluster was replaced, update any "
        "FORKLINE_CLUSTER_ID and create a new client"
    )
    is_refused = status == errors.WrongClusterError.status
    error = errors.WrongClusterError(message) if is_refused else UnavailableError(message)
    return AttemptFailure(error, RetryScope.OTHER_NODE)


def is_expected_success(request: ApiRequest, status: int, headers: Mapping[bytes, bytes]) -> bool:
    """Return whether a 2xx reply has the form of a node's. A document is checked when decoded."""
    if request.stream_type:
        media_type = headers.get(b"content-type", b"").partition(b";")[0].strip().lower()
        return status == 200 and media_type == request.stream_type.encode()
    return request.has_document or status == 204


def classify_foreign_success(url: str, request: ApiRequest, status: int) -> AttemptFailure:
    """Classify a 2xx reply that no node has sent. A proxy may still have forwarded the request."""
    error = ForklineError(
        f"{url} answered {request.method} {request.path} with an HTTP {status} that is not from "
        "Forkline; check the URL's host, port and path prefix",
        http_status=status,
    )
    return AttemptFailure(error, RetryScope.OTHER_NODE, True)


def classify_reply(
    url: str, status: int, headers: Mapping[bytes, bytes], body: bytes
) -> AttemptFailure:
    """Classify a reply whose status is not 2xx."""
    problem = _decode_problem(body)
    error = problem or _describe_foreign_reply(url, status, headers)
    if status == 429:
        retry_after = headers.get(b"retry-after", b"").strip()
        seconds = float(retry_after) if retry_after.replace(b".", b"", 1).isdigit() else 0.0
        return AttemptFailure(OverloadedError(str(error)), RetryScope.ANY_NODE, True, seconds)
    if status in TRANSIENT_STATUSES:
        # Another node may have a quorum, so a Retry-After from this one delays nothing.
        if not isinstance(error, UnavailableError):
            error = UnavailableError(str(error))
        return AttemptFailure(error, RetryScope.ANY_NODE, problem is not None)
    # If the token is still valid by this host's clock, the node's may be wrong.
    is_expiry_disputed = error.details.get("expires_at", 0) > time.time()
    is_final = problem is not None and status != 500 and not is_expiry_disputed
    return AttemptFailure(error, RetryScope.NOWHERE if is_final else RetryScope.OTHER_NODE, True)


def _decode_problem(body: bytes) -> ForklineError | None:
    """Rebuild a node's error from its RFC 9457 document. Return None for any other body."""
    try:
        # Unlike msgspec, json accepts the lone surrogates that a message may quote.
        problem = dict(json.loads(body))
        code, message = str(problem.pop("code")), str(problem.pop("detail"))
    except (ValueError, TypeError, KeyError):
        return None
    for name in ("type", "title", "status", "instance", "message"):
        problem.pop(name, None)
    error = errors.build_error(code, message, problem)
    return error if error.code == code else None


def _describe_foreign_reply(url: str, status: int, headers: Mapping[bytes, bytes]) -> ForklineError:
    with FORK_LOCK:
        from http.client import responses  # slow to import, and only this rare path needs it

    summary = f"HTTP {status} {responses.get(status, '')}".rstrip()
    summary += f" from a proxy or another server at {url}"
    if status < 400:
        # Following it would send the token and the records to a host that the caller never named.
        location = headers.get(b"location", b"").decode("latin-1")
        return InvalidRequestError(
            f"{summary}: it redirects to {location!r}; use that address as the URL",
            http_status=status,
            location=location,
        )
    default_class = InvalidRequestError if status < 500 else ForklineError
    error_class, meaning = _FOREIGN_ERRORS.get(status, (default_class, "no Forkline error code"))
    return error_class(f"{summary}: {meaning}", http_status=status)
