"""The web page's files. They hold no data, so they are public; the page asks for a token."""

from functools import cache
from importlib.resources import files
from pathlib import PurePath

from forkline.errors import NotFoundError
from forkline.server.http.http_context import HttpRequest
from forkline.server.http.responses import Response, format_content_headers

_CONTENT_TYPES = {
    ".html": "text/html; charset=utf-8",
    ".css": "text/css; charset=utf-8",
    ".js": "text/javascript; charset=utf-8",
    ".svg": "image/svg+xml",
}
# With Trusted Types and no policy, the browser refuses to parse any string as markup.
_SECURITY_HEADERS = (
    b"Content-Security-Policy: default-src 'none'; script-src 'self'; style-src 'self'; "
    b"img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; "
    b"frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'\r\n"
    b"Referrer-Policy: no-referrer\r\n"
)


async def get_page(backend: object, request: HttpRequest, body: bytes) -> Response:
    """Get the web page."""
    return load_assets()["index.html"]


async def get_asset(backend: object, request: HttpRequest, body: bytes) -> Response:
    """Get a script, style sheet or image of the web page."""
    if request.resource_id not in load_assets():
        raise NotFoundError(f"the web page has no file {request.resource_id!r}")
    return load_assets()[request.resource_id]


@cache
def load_assets() -> dict[str, Response]:
    """Return the response for each file name. No request names a path on disk."""
    return {
        file.name: Response(
            file.read_bytes(),
            headers=format_content_headers(_CONTENT_TYPES[suffix]) + _SECURITY_HEADERS,
        )
        for file in files("forkline.server").joinpath("static").iterdir()
        if (suffix := PurePath(file.name).suffix) in _CONTENT_TYPES
    }
