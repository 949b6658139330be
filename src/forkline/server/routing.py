"""Route descriptions, and the matching of a request against them."""

import re
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import KW_ONLY, dataclass, field
from typing import Any, Generic, TypeVar
from urllib.parse import parse_qsl, unquote

import msgspec

from forkline.errors import ForklineError, InvalidRequestError, MethodNotAllowedError, NotFoundError
from forkline.server.http.http_context import HttpRequest
from forkline.server.http.http_limits import MAX_DOCUMENT_BYTES
from forkline.server.http.parsing import RequestHead
from forkline.server.http.responses import JSON_TYPE, Response
from forkline.tokens import Permission

ContextT = TypeVar("ContextT")

UNMATCHED_ROUTE_NAME = "unmatched"
# A run ID can hold "+", but no space. The empty text is the first page, any ID, and no named run.
_RUN_ID_PARAMETERS = ("cursor", "prefix", "runs")
_REPEATABLE_PARAMETERS = ("where", "label")


class NoParameters(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The query of a route that takes no parameters."""


@dataclass(frozen=True)
class Route(Generic[ContextT]):
    """One operation. Dispatch, access control, metrics and OpenAPI all read this description."""

    method: str
    path: str  # with at most two `{parameter}` segments
    handler: Callable[[ContextT, HttpRequest, bytes], Awaitable[Response]]
    permission: Permission | None  # None: public
    _: KW_ONLY
    query_type: type[msgspec.Struct] = NoParameters
    body_type: Any = None
    max_body_size: int = MAX_DOCUMENT_BYTES
    statuses: tuple[int, ...] = (200,)
    response_type: Any = None
    media_type: str = JSON_TYPE
    errors: tuple[type[ForklineError], ...] = ()  # beyond those that any route can return
    takes_request_id: bool = False  # it makes a change that does not commute with others
    needs_all_runs: bool = False  # a token for some runs is refused, even for one of those
    pattern: re.Pattern[str] = field(init=False)

    def __post_init__(self) -> None:
        pattern = re.sub(r"\\{(\w+)\\}", r"(?P<\1>[^/]+)", re.escape(self.path))
        object.__setattr__(self, "pattern", re.compile(pattern))

    @property
    def name(self) -> str:
        return self.handler.__name__


def match_route(
    routes: Sequence[Route[ContextT]], head: RequestHead
) -> tuple[Route[ContextT], dict[str, str]]:
    """Return the route of `head` and its decoded path parameters. HEAD matches GET."""
    method = "GET" if head.method == "HEAD" else head.method
    allowed_methods = []
    for route in routes:
        if match := route.pattern.fullmatch(head.path):
            if route.method == method:
                return route, {name: unquote(value) for name, value in match.groupdict().items()}
            allowed_methods += ["GET", "HEAD"] if route.method == "GET" else [route.method]
    if allowed_methods:
        raise MethodNotAllowedError(
            f"{head.path} allows {', '.join(allowed_methods)}, got {head.method}",
            allowed_methods=allowed_methods,
        )
    raise NotFoundError(f"no route has the path {head.path!r}; /openapi.json lists the routes")


def parse_query(query: str, query_type: type[msgspec.Struct]) -> Any:
    """Return `query` as a `query_type`.

    Raises:
        InvalidRequestError: A parameter is unknown, has no value, or has two. A gate that ignored
            it could pass.
    """
    if not query and query_type is NoParameters:
        return query_type()
    parameters: dict[str, Any] = {}
    for name, text in parse_qsl(query, keep_blank_values=True):
        value = text.replace(" ", "+") if name in _RUN_ID_PARAMETERS else text
        if not value and name not in _RUN_ID_PARAMETERS:
            raise InvalidRequestError(f"invalid query {query!r}: {name!r} has no value", field=name)
        if name in _REPEATABLE_PARAMETERS:
            parameters.setdefault(name, []).append(value)
        elif parameters.setdefault(name, value) != value:
            message = (
                f"invalid query {query!r}: {name!r} is both {parameters[name]!r} and {value!r}"
            )
            raise InvalidRequestError(message, field=name)
    try:
        parsed = msgspec.convert(parameters, query_type, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidRequestError(f"invalid query {query!r}: {error}") from None
    for name, value in parameters.items():
        if getattr(parsed, name) is None:  # msgspec converts the text "null"
            message = f"invalid query {query!r}: {name!r} needs a value, got {value!r}"
            raise InvalidRequestError(message, field=name)
    return parsed
