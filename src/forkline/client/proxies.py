"""Selection of a forward proxy from the environment variables."""

import base64
import contextlib
import ipaddress
import os
from typing import NamedTuple
from urllib.parse import SplitResult, unquote, urlsplit

from forkline.errors import InvalidRequestError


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
