"""Name resolution on daemon threads.

A lookup cannot be cancelled. In asyncio's executor, lookups that hang would delay all others and
the exit of the process, and Python shuts that executor down when the main thread returns.
"""

import asyncio
import contextlib
import ipaddress
import socket
import threading


class HostResolver:
    """Keeps at most one lookup in flight for each host, and caches nothing."""

    def __init__(self) -> None:
        self._lookups: dict[str, asyncio.Future[list[str] | OSError]] = {}

    async def resolve_host(self, host: str) -> list[str]:
        """Return the IP addresses of `host`, the preferred first. Raises `OSError`."""
        with contextlib.suppress(ValueError):
            return [str(ipaddress.ip_address(host))]
        lookup = self._lookups.get(host)
        if lookup is None or lookup.done():
            lookup = self._lookups[host] = asyncio.get_running_loop().create_future()
            try:
                threading.Thread(target=_look_up_host, args=(host, lookup), daemon=True).start()
            except RuntimeError:  # The interpreter is exiting, or at its limit of threads.
                _look_up_host(host, lookup)
        outcome = await asyncio.shield(lookup)
        if isinstance(outcome, OSError):
            raise outcome
        return outcome


def _look_up_host(host: str, lookup: "asyncio.Future[list[str] | OSError]") -> None:
    outcome: list[str] | OSError
    flags = socket.NI_NUMERICHOST | socket.NI_NUMERICSERV  # keeps the zone of an IPv6 address
    try:
        entries = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
        outcome = [socket.getnameinfo(entry[4], flags)[0] for entry in entries]
    except (OSError, UnicodeError) as error:
        outcome = OSError(str(error))
    with contextlib.suppress(RuntimeError):  # The loop has been closed.
        lookup.get_loop().call_soon_threadsafe(lookup.set_result, outcome)
