"""Connection options of a client, validated once, and the choice of a forward proxy."""

import base64
import contextlib
import ipaddress
import math
import numbers
import os
import re
import ssl
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple, TypedDict
from urllib.parse import SplitResult, unquote, urlsplit

from forkline.client.fork_guard import FORK_LOCK
from forkline.errors import InvalidRequestError
from forkline.request_validation import require_type

DEFAULT_URL = "http://127.0.0.1:7400"
_VISIBLE_ASCII = r"[!-~]*"  # safe in a request line or a header


class ClientArguments(TypedDict, total=False):
    """The keyword arguments of `Client` and `AsyncClient`. See `ClientOptions`."""

    token: str | None
    ca_file: str | os.PathLike[str] | None
    cluster_id: str | None
    timeout_seconds: float
    reduce_timeout_seconds: float
    connect_timeout_seconds: float | None
    unavailable_timeout_seconds: float | None
    failover_seconds: float
    use_run_nodes: bool
    max_concurrency: int
    use_proxy: bool


@dataclass(kw_only=True)
class ClientOptions:
    """Options that apply to every request.

    Attributes:
        token: Bearer token. Default: `FORKLINE_TOKEN`.
        ca_file: PEM file of the authority that signed the nodes' certificates. Default:
            `FORKLINE_CA_FILE`, or else the system's authorities.
        cluster_id: The only cluster that may execute requests, from `forkline cluster status`.
            Default: `FORKLINE_CLUSTER_ID`, or else the cluster that answers first.
        timeout_seconds: Deadline of a request, retries included. In `submit_many` it applies to
            each batch.
        reduce_timeout_seconds: The same for results, seals and explanations, and the longest
            silence within an export.
        connect_timeout_seconds: A shorter deadline that applies while this client has never
            reached any node, so that an interactive tool reports a wrong URL promptly.
        unavailable_timeout_seconds: No further round of attempts starts after this long if the
            nodes answer 503. An attempt at a node that has not failed keeps the full deadline.
        failover_seconds: The time scale of failover. A request that is unanswered for this long
            triggers a liveness probe, and none goes to a second node in less than half of it.
        use_run_nodes: Prefer the nodes that store a run, once they have proved reachable.
            False confines the client to the given URLs.
        max_concurrency: Requests in flight. Further calls wait in the client until their deadline.
            One run gets three quarters; results, seals and exports get a further quarter.
        use_proxy: Honour `HTTP_PROXY`, `HTTPS_PROXY`, `ALL_PROXY` and `NO_PROXY`.
    """

    token: str | None = field(default=None, repr=False)
    ca_file: str | os.PathLike[str] | None = None
    cluster_id: str | None = None
    timeout_seconds: float = 30.0
    reduce_timeout_seconds: float = 300.0
    connect_timeout_seconds: float | None = None
    unavailable_timeout_seconds: float | None = None
    failover_seconds: float = 0.1
    use_run_nodes: bool = True
    max_concurrency: int = 200
    use_proxy: bool = True
    _tls_context: ssl.SSLContext | None = field(default=None, init=False, repr=False)

    def __post_init__(self) -> None:
        if self.token is None:
            self.token = os.environ.get("FORKLINE_TOKEN", "")
        if not isinstance(self.token, str):  # The error must not quote a credential.
            raise InvalidRequestError(f"token must be a string, got {type(self.token).__name__}")
        # A token read from a file usually ends in a newline.
        self.token = self.token.strip()
        if not re.fullmatch(_VISIBLE_ASCII, self.token):
            raise InvalidRequestError("token must be printable ASCII without spaces")
        require_type("ca_file", self.ca_file or "", str | bytes | os.PathLike, "a path")
        self.ca_file = os.fspath(self.ca_file or os.environ.get("FORKLINE_CA_FILE", "")) or None
        if self.cluster_id is None:
            self.cluster_id = os.environ.get("FORKLINE_CLUSTER_ID", "")
        self.cluster_id = str(self.cluster_id).strip().lower()
        if not re.fullmatch("([0-9a-f]{32})?", self.cluster_id):
            raise InvalidRequestError(
                "cluster_id (FORKLINE_CLUSTER_ID) must be the 32 hexadecimal digits that "
                f"`forkline cluster status` shows, got {self.cluster_id[:100]!r}"
            )
        if not (isinstance(self.max_concurrency, int) and self.max_concurrency >= 1):
            raise InvalidRequestError(
                f"max_concurrency must be an integer of at least 1, got {self.max_concurrency!r}"
            )
        for name, value in vars(self).items():
            if not name.endswith("_seconds") or value is getattr(ClientOptions, name):
                continue
            require_type(name, value, numbers.Real, "a number")
            if not 0 < value < math.inf:
                raise InvalidRequestError(f"{name} must be finite and positive, got {value!r}")

    @property
    def tls_context(self) -> ssl.SSLContext:
        """Created on first use, because loading the system's authorities takes tens of ms."""
        try:
            if self._tls_context is None:
                with FORK_LOCK:
                    self._tls_context = ssl.create_default_context(cafile=self.ca_file)
            return self._tls_context
        except OSError as error:
            raise InvalidRequestError(
                f"ca_file {str(self.ca_file)!r} is not a readable PEM file: {error}"
            ) from error


def parse_urls(urls: str | Iterable[str] | None) -> list[str]:
    """Return the distinct base URLs in `urls`, which defaults to `FORKLINE_URL`."""
    if urls is None:
        urls = os.environ.get("FORKLINE_URL") or DEFAULT_URL
    texts = list(urls) if isinstance(urls, Iterable) and not isinstance(urls, str) else [urls]
    for text in texts:
        require_type("urls", text, str, "a string, or a list of strings")
    parts = [part for text in texts for part in text.replace(",", " ").split()]
    if not parts:
        raise InvalidRequestError(f"urls must hold at least one URL, got {urls!r}")
    return list(dict.fromkeys(map(normalize_url, parts)))


def normalize_url(text: str) -> str:
    """Return a base URL without a trailing slash. The default scheme is http."""
    try:
        url = urlsplit(text if "://" in text else f"http://{text}")
        is_valid = url.scheme in ("http", "https") and bool(url.hostname) and url.port != 0
        (url.hostname or "").encode("idna")  # rejects an empty or overlong label
    except ValueError:
        is_valid = False
    if is_valid and url.username is not None:
        raise InvalidRequestError(f"the URL of {url.hostname!r} holds credentials; use token")
    if not (is_valid and re.fullmatch(_VISIBLE_ASCII, text)) or url.query or url.fragment:
        raise InvalidRequestError(f"url must have the form http(s)://host:port, got {text!r}")
    return url.geturl().rstrip("/")


class ForwardProxy(NamedTuple):
    url: SplitResult
    name: str  # without credentials, for error messages
    authorization_header: str  # a whole line, or ""


def select_proxy(node_url: SplitResult) -> ForwardProxy | None:
    """Return the proxy for `node_url`. Loopback has none, because a proxy's own is elsewhere."""
    host = str(node_url.hostname)
    has_variable = any(name.lower().endswith("_proxy") for name in os.environ)
    if not has_variable or _is_loopback(host):
        return None
    # Imported late: it would be a sixth of the start-up time of a sandbox without a proxy.
    with FORK_LOCK:
        from urllib.request import getproxies_environment, proxy_bypass_environment  # type: ignore[attr-defined]

    proxies = getproxies_environment()
    variable = node_url.scheme if node_url.scheme in proxies else "all"
    if (
        variable not in proxies
        or proxy_bypass_environment(node_url.netloc, proxies)
        or _is_in_networks(host, proxies.get("no", "").split(","))
    ):
        return None
    return _parse_proxy(f"{variable.upper()}_PROXY", proxies[variable])


def _is_loopback(host: str) -> bool:
    return host.rpartition(".")[2] == "localhost" or _is_in_networks(
        host, ["127.0.0.0/8", "::1", "0.0.0.0"]
    )


def _is_in_networks(host: str, networks: list[str]) -> bool:
    for network in networks:
        with contextlib.suppress(ValueError):  # either may be a DNS name
            if ipaddress.ip_address(host) in ipaddress.ip_network(network.strip(), strict=False):
                return True
    return False


def _parse_proxy(variable: str, text: str) -> ForwardProxy:
    name = text.rpartition("@")[2]
    try:
        url = urlsplit(text if "://" in text else f"http://{text}")
        is_valid = url.scheme in ("http", "https") and bool(url.hostname) and url.port != 0
    except ValueError:
        is_valid = False
    if not is_valid:
        raise InvalidRequestError(
            f"{variable} must have the form http(s)://[user:password@]host:port, got {name!r}; "
            "list the nodes in NO_PROXY to connect directly"
        )
    if url.username is None:
        return ForwardProxy(url, name, "")
    credentials = base64.b64encode(unquote(f"{url.username}:{url.password or ''}").encode())
    return ForwardProxy(url, name, f"Proxy-Authorization: Basic {credentials.decode()}\r\n")
