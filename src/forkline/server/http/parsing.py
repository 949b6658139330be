"""Request parsing with llhttp, free of I/O.

The connection finds the end of a head itself and gives the parser nothing else. It therefore
needs no parser of its own, parses a pipelined request only when its turn comes, and can ignore
`Upgrade` (llhttp would skip the body of a POST that offers h2c, as Java's client sends).
"""

import io
from urllib.parse import urlsplit

import httptools
import msgspec

from forkline.errors import BadRequestError, LimitExceededError
from forkline.server.http.http_limits import MAX_CHUNK_FRAMING_BYTES

HEAD_END = b"\r\n\r\n"
# The only headers of a submission that llhttp or this server acts on. The fast path relies on that.
INTERPRETED_HEADERS = frozenset(
    b"authorization connection content-encoding content-length expect forkline-cluster-id "
    b"forkline-url-digests host origin proxy-connection sec-fetch-site transfer-encoding "
    b"upgrade".split()
)


class RequestHead(msgspec.Struct, frozen=True, gc=False):
    """A request line and its headers. `path` and `query` are still percent-encoded."""

    method: str
    path: str
    query: str
    headers: dict[bytes, bytes]  # lower-case names; repeated headers are joined with commas
    body_size: int | None  # None: chunked
    is_http_10: bool
    is_keep_alive: bool
    expects_continue: bool

    def get_header(self, name: bytes) -> str:
        """Return the value of the header with lower-case `name`, or "" if it is absent."""
        assert name in INTERPRETED_HEADERS
        return self.headers.get(name, b"").decode("latin-1")


# Stands for the head of a request that was refused before its head could be parsed.
UNPARSED_HEAD = RequestHead("", "", "", {}, 0, False, False, False)


class _HeadCollector:
    def __init__(self) -> None:
        self.target = b""
        self.headers: dict[bytes, bytes] = {}

    def on_url(self, target: bytes) -> None:
        self.target = target

    def on_header(self, name: bytes, value: bytes) -> None:
        name, value = name.lower(), value.rstrip()
        self.headers[name] = self.headers[name] + b", " + value if name in self.headers else value


def parse_head(data: bytes) -> RequestHead:
    """Parse `data`, which ends at the first `HEAD_END`. Raises `BadRequestError`."""
    collector = _HeadCollector()
    parser = httptools.HttpRequestParser(collector)
    _feed_parser(parser, data)
    headers = collector.headers
    version = parser.get_http_version()
    if version not in ("1.0", "1.1"):
        raise BadRequestError(f"the HTTP version must be 1.1 or 1.0, got {version}")
    is_http_10 = version == "1.0"
    if not is_http_10 and b"host" not in headers:
        raise BadRequestError("the Host header is missing")
    path, query = _split_target(collector.target.decode("latin-1"))
    return RequestHead(
        method=parser.get_method().decode(),
        path=path,
        query=query,
        headers=headers,
        body_size=_get_body_size(headers),
        is_http_10=is_http_10,
        # The parser's own verdict is reset once a message without a body is complete.
        is_keep_alive=_is_keep_alive(headers.get(b"connection", b"").lower(), is_http_10),
        expects_continue=not is_http_10 and headers.get(b"expect", b"").lower() == b"100-continue",
    )


def validate_head_prefix(data: bytes) -> None:
    """Raise `BadRequestError` if no head starts with `data`, as with TLS on a plain port."""
    _feed_parser(httptools.HttpRequestParser(None), data)


def _feed_parser(parser: httptools.HttpRequestParser, data: bytes) -> None:
    try:
        parser.feed_data(data)
    except httptools.HttpParserUpgrade:
        pass
    except httptools.HttpParserError as error:
        raise BadRequestError(f"the request is not valid HTTP/1.1: {error}") from None


def _split_target(target: str) -> tuple[str, str]:
    if target.startswith("/"):
        path, _, query = target.partition("?")
        return path, query
    try:
        url = urlsplit(target)
    except ValueError as error:
        raise BadRequestError(f"the request target {target!r} is invalid: {error}") from None
    return url.path or "/", url.query


def _get_body_size(headers: dict[bytes, bytes]) -> int | None:
    # llhttp has rejected a malformed or repeated Content-Length, and one beside Transfer-Encoding.
    encoding = headers.get(b"transfer-encoding")
    if encoding is None:
        return int(headers.get(b"content-length", b"").lstrip(b"0") or 0)
    if encoding.lower() != b"chunked":
        raise BadRequestError(
            f"Transfer-Encoding must be 'chunked', got {encoding.decode('latin-1')!r}"
        )
    return None


def _is_keep_alive(connection_header: bytes, is_http_10: bool) -> bool:
    return b"close" not in connection_header and (
        not is_http_10 or b"keep-alive" in connection_header
    )


class FixedSizeBody:
    """Collects a body with a `Content-Length`."""

    def __init__(self, size: int) -> None:
        self.content = io.BytesIO()
        self._missing_size = size

    def feed_data(self, data: bytes) -> bytes | None:
        """Consume `data`. Return the bytes after the body, or None if it is incomplete."""
        size = self.content.write(data[: self._missing_size])
        self._missing_size -= size
        return None if self._missing_size else data[size:]


class _BodyCollector:
    def __init__(self, content: io.BytesIO) -> None:
        self.on_body = content.write
        self.is_complete = False

    def on_message_complete(self) -> None:
        self.is_complete = True


class ChunkedBody:
    """Collects a body with `Transfer-Encoding: chunked`."""

    def __init__(self) -> None:
        self.content = io.BytesIO()
        self._wire_size = 0
        # A parser that referred to `self` would keep the body alive until garbage collection.
        self._callbacks = _BodyCollector(self.content)
        self._parser = httptools.HttpRequestParser(self._callbacks)
        self._parser.feed_data(b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked" + HEAD_END)

    def feed_data(self, data: bytes) -> bytes | None:
        """Consume `data`. Return the bytes after the body, or None if it is incomplete."""
        # The parser does not report where a message ends, so it is fed up to each offset where
        # one can: after an empty line, which may have begun in the previous segment.
        overlap = len(HEAD_END) - 1
        start = 0
        while start < len(data) and not self._callbacks.is_complete:
            if start < overlap:
                end = start + 1
            else:
                index = data.find(HEAD_END, start - overlap)
                end = len(data) if index < 0 else index + len(HEAD_END)
            _feed_parser(self._parser, data[start:end])
            start = end
        self._wire_size += start
        if self._wire_size - self.content.tell() > MAX_CHUNK_FRAMING_BYTES:
            raise LimitExceededError(
                f"chunk headers and trailers exceed the limit of {MAX_CHUNK_FRAMING_BYTES} bytes"
            )
        return data[start:] if self._callbacks.is_complete else None
