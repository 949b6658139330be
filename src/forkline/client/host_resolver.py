"""Name resolution that a slow or failed name server does not block.

A lookup cannot be cancelled, so each has a thread of its own, and delays no other host's.
"""

import asyncio
import contextlib
import ipaddress
import math
import os
import socket
import time
from concurrent.futures import Future
from dataclasses import dataclass, field

from forkline.client.daemon_threads import start_in_thread

# glibc tries up to three name servers twice, for 5 s each.
LOOKUP_TIMEOUT_SECONDS = 30.0
# How long a lookup runs before the previous answer is used in its place. The address of an old
# answer may belong to another host by now, so that waits for all but a failing name server.
RECENT_ANSWER_SECONDS = 30.0
RECENT_ANSWER_DELAY_SECONDS = 0.05
OLD_ANSWER_DELAY_SECONDS = 1.0


@dataclass
class _Host:
    lookup: Future[list[str]] | None = None  # the latest
    started_at: float = -math.inf
    addresses: list[str] = field(default_factory=list)  # of the latest answer
    answered_at: float = -math.inf
    changed_at: float = -math.inf  # when an answer last differed from the previous one


class HostResolver:
    """Keeps at most one lookup in flight for each host, and its last answer. It is thread-safe.

    Every call joins a lookup or starts one, so a prompt name server decides the result. The last
    answer is used only while a lookup is slow, or if no name server replies.
    """

    def __init__(self) -> None:
        self._hosts: dict[str, _Host] = {}

    async def resolve_host(self, host: str, *, may_use_last_answer: bool = True) -> list[str]:
        """Return the IP addresses of `host`, the preferred first. Raises `OSError`."""
        with contextlib.suppress(ValueError):
            return [str(ipaddress.ip_address(host))]
        state, now = self._hosts.setdefault(host, _Host()), time.monotonic()
        if (lookup := state.lookup) is None or lookup.done():
            state.started_at = now
            lookup = state.lookup = start_in_thread(lambda: _look_up_host(host, state))
        if state.addresses and may_use_last_answer:
            is_recent = now - state.answered_at < RECENT_ANSWER_SECONDS
            delay_seconds = RECENT_ANSWER_DELAY_SECONDS if is_recent else OLD_ANSWER_DELAY_SECONDS
            seconds = state.started_at + delay_seconds - now
            if seconds <= 0:
                return state.addresses
        else:
            seconds = LOOKUP_TIMEOUT_SECONDS
        try:
            async with asyncio.timeout(seconds):
                return await asyncio.wrap_future(lookup)
        except OSError as error:
            if may_use_last_answer and (addresses := state.addresses):
                return addresses
            if isinstance(error, TimeoutError):
                raise TimeoutError(f"the lookup of {host!r} timed out") from None
            raise

    async def has_answer_changed(self, host: str, since: float) -> bool:
        """Wait for any lookup in flight, and return whether the addresses differ from `since`."""
        if (state := self._hosts.get(host)) is None:
            return False
        if (lookup := state.lookup) and not lookup.done():
            with contextlib.suppress(OSError):
                await self.resolve_host(host, may_use_last_answer=False)
        return state.changed_at >= since

    def forget_lookups(self) -> None:
        """Call this in a forked process, which lacks the threads of the lookups in flight."""
        for state in self._hosts.values():
            state.lookup = None


def _look_up_host(host: str, state: _Host) -> list[str]:
    flags = socket.NI_NUMERICHOST | socket.NI_NUMERICSERV  # keeps the zone of an IPv6 address
    try:
        entries = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
        addresses = [socket.getnameinfo(entry[4], flags)[0] for entry in entries]
    except (OSError, UnicodeError) as error:
        if isinstance(error, socket.gaierror) and error.errno != socket.EAI_AGAIN:
            state.addresses = []  # the name is unknown
        raise OSError(str(error)) from None
    if state.addresses and set(addresses) != set(state.addresses):
        state.changed_at = time.monotonic()
    state.addresses, state.answered_at = addresses, time.monotonic()
    return addresses


RESOLVER = HostResolver()  # of all clients and all connections of this process

if hasattr(os, "register_at_fork"):  # Windows has no fork
    os.register_at_fork(after_in_child=RESOLVER.forget_lookups)
