"""Recognizes HTTP requests that a foreign web page caused. Any page can send them to loopback."""

import ipaddress

from forkline.errors import ForbiddenError


def refuse_foreign_page(
    host: str, origin: str, fetch_site: str, own_name: str = "", has_language: bool = False
) -> None:
    """Raise `ForbiddenError` for a cross-origin request, or for one through DNS rebinding.

    Args:
        host, origin, fetch_site: The headers Host, Origin and Sec-Fetch-Site; "" if absent.
        own_name: A public DNS name of this listener.
        has_language: Whether Accept-Language is present. A page can change that header but not
            remove it, and its same-origin GET over plain HTTP has no Origin or Sec-Fetch-Site.
    """
    host, origin = host.lower(), origin.lower()
    if not _is_local_host(host, own_name.lower(), bool(origin or fetch_site or has_language)):
        raise ForbiddenError(
            f"a listener without a secret accepts only an IP address, localhost or its advertised "
            f"name as Host, got {host!r}"
        )
    is_foreign_origin = origin not in ("", f"http://{host}", f"https://{host}")
    if is_foreign_origin or fetch_site in ("cross-site", "same-site"):
        raise ForbiddenError("a listener without a secret refuses requests from other web pages")


def _is_local_host(host: str, own_name: str, is_browser: bool) -> bool:
    name = host.partition(":")[0]
    if name.startswith("[") or name.rpartition(".")[2] == "localhost" or name == own_name:
        return True
    if "." not in name:
        return not is_browser  # A container has such a name, but the local network can rebind one.
    try:
        ipaddress.IPv4Address(name)
    except ValueError:
        return False
    return True
