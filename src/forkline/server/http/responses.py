"""Responses, problem documents and their encoding, free of I/O."""

import json
import logging
from collections.abc import AsyncGenerator, AsyncIterator
from http import HTTPStatus

import msgspec

from forkline.errors import ForklineError
from forkline.server.http.parsing import RequestHead

JSON_TYPE = "application/json"
PROBLEM_TYPE = "application/problem+json"

logger = logging.getLogger(__name__)

_STATUS_LINES = {
    status.value: f"HTTP/1.1 {status.value} {status.phrase}\r\n".encode() for status in HTTPStatus
}


def format_content_headers(content_type: str) -> bytes:
    """Return the header lines of a body that browsers must neither reinterpret nor cache."""
    return (
        f"Content-Type: {content_type}\r\n"
        "Cache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\n"
    ).encode()


_JSON_HEADERS = format_content_headers(JSON_TYPE)
_PROBLEM_HEADERS = format_content_headers(PROBLEM_TYPE)
_RETRY_AFTER = b"Retry-After: 1\r\n"
_HEADERS_BY_STATUS = {401: b"WWW-Authenticate: Bearer\r\n", 429: _RETRY_AFTER, 503: _RETRY_AFTER}


class Response(msgspec.Struct, gc=False):
    """A response. If `stream` is set, `body` is the first chunk and `stream` yields the rest."""

    body: bytes
    status: int = 200
    headers: bytes = _JSON_HEADERS  # complete lines
    stream: AsyncGenerator[bytes, None] | None = None


class Problem(msgspec.Struct, kw_only=True):
    """RFC 9457 problem details. Some codes add members, such as `late_record_ids`."""

    type: str
    title: str
    status: int
    code: str
    detail: str


NO_CONTENT = Response(b"", 204, b"")


def build_json_response(document: object, status: int = 200) -> Response:
    """Return `document` as JSON."""
    return Response(msgspec.json.encode(document), status)


def build_problem_response(error: BaseException) -> Response:
    """Return the problem document of `error`. An unexpected error is logged, not disclosed."""
    if not isinstance(error, ForklineError) or error.status == 500:
        logger.error("request failed", exc_info=error)
    if not isinstance(error, ForklineError):
        error = ForklineError("the request failed unexpectedly; the node's log has the cause")
    problem = Problem(
        type="about:blank",
        title=HTTPStatus(error.status).phrase,
        status=error.status,
        code=error.code,
        detail=str(error),
    )
    headers = _PROBLEM_HEADERS + _HEADERS_BY_STATUS.get(error.status, b"")
    if "allowed_methods" in error.details:
        headers += f"Allow: {', '.join(error.details['allowed_methods'])}\r\n".encode()
    # Unlike msgspec, json escapes the lone surrogates that a message may quote from the input.
    body = json.dumps(error.details | msgspec.structs.asdict(problem), separators=(",", ":"))
    return Response(body.encode(), error.status, headers)


def encode_response(
    head: RequestHead, response: Response, headers: bytes, is_last: bool
) -> tuple[bytes, bytes]:
    """Return the encoded head, with the lines in `headers` added, and the body to send."""
    if is_last:
        headers += b"Connection: close\r\n"
    elif head.is_http_10:
        headers += b"Connection: keep-alive\r\n"
    if response.stream is None and response.status != 204:
        headers += b"Content-Length: %d\r\n" % len(response.body)
    encoded_head = b"".join((_STATUS_LINES[response.status], headers, response.headers, b"\r\n"))
    return encoded_head, b"" if head.method == "HEAD" else response.body


async def encode_stream(
    head: RequestHead, response: Response, headers: bytes, is_last: bool
) -> AsyncIterator[tuple[bytes, ...]]:
    """Yield the buffers of a streamed response: chunked, or ended by a close for HTTP/1.0."""
    assert response.stream is not None
    if not head.is_http_10:
        headers += b"Transfer-Encoding: chunked\r\n"
    encoded_head, chunk = encode_response(head, response, headers, is_last)
    yield (encoded_head,)
    if head.method == "HEAD":
        return
    yield _frame_chunk(head, chunk)
    async for chunk in response.stream:
        yield _frame_chunk(head, chunk)
    if not head.is_http_10:
        yield (b"0\r\n\r\n",)


def _frame_chunk(head: RequestHead, chunk: bytes) -> tuple[bytes, ...]:
    # A chunk of size 0 would end the body.
    return (chunk,) if head.is_http_10 or not chunk else (b"%x\r\n" % len(chunk), chunk, b"\r\n")
