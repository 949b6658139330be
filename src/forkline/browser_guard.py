"""Recognizes HTTP requests that a foreign web page caused. Any page can send them to loopback."""

import ipaddress

from forkline.errors import ForbiddenError


def refuse_foreign_page(host: str, origin: str, fetch_site: str, own_name: str = "") -> None:
    """Raise `ForbiddenError` for a cross-origin request, or for one through DNS rebinding.

    Args:
        host, origin, fetch_site: The headers Host, Origin and Sec-Fetch-Site; "" if absent.
        own_name: A public DNS name of this listener.
    """
    host, origin = host.lower(), origin.lower()
    if not _is_local_host(host, own_name.lower()):
        raise ForbiddenError(
            f"a listener without a secret accepts only an IP address or a local name as Host, "
            f"got {host!r}"
        )
    is_foreign_origin = origin not in ("", f"http://{host}", f"https://{host}")
    if is_foreign_origin or fetch_site in ("cross-site", "same-site"):
        raise ForbiddenError("a listener without a secret refuses requests from other web pages")


def _is_local_host(host: str, own_name: str) -> bool:
    # Rebinding needs a name in public DNS, which has a dot.
    name = host.partition(":")[0]
    if "." not in name or name.endswith(".localhost") or name == own_name:
        return True
    try:
        ipaddress.IPv4Address(name)
    except ValueError:
        return False
    return True
