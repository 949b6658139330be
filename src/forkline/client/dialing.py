"""Opening a TCP connection to a host, for clients, peers and etcd alike.

The lookup and the connection each have their own timeout. The host's addresses race, as in
RFC 8305, so one that drops packets hides no other.
"""

import asyncio
import contextlib
import itertools
import socket
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from forkline.client import host_resolver

NEXT_ATTEMPT_SECONDS = 0.2

# By host and port: the addresses that were silent while a later attempt connected. They are tried
# last, because a probe's timeout can be shorter than NEXT_ATTEMPT_SECONDS.
_overtaken_addresses: dict[tuple[str, int], frozenset[str]] = {}


@dataclass(eq=False)
class DialProgress:
    """What a call of `dial_host` has reached so far."""

    sockets: list[socket.socket] = field(default_factory=list)  # empty during the lookup
    on_resolved: Callable[[], None] = lambda: None  # also called if the lookup fails
    has_connected: bool = False  # stays set after the socket is closed

    @property
    def is_accepted(self) -> bool:
        """Whether TCP has connected. The kernel knows that before a busy event loop does."""
        return self.has_connected or any(map(_is_connected, self.sockets))

    @property
    def is_resolving(self) -> bool:
        return not self.sockets


async def dial_host(
    host: str,
    port: int,
    timeout_seconds: float,
    *,
    should_redial: bool = False,
    may_use_last_answer: bool = True,
    get_penalty: Callable[[str], tuple[float, ...]] = lambda address: (),
    progress: DialProgress | None = None,
) -> socket.socket:
    """Return a socket that is connected to the first address of `host` that accepts.

    An attempt starts every `NEXT_ATTEMPT_SECONDS`, and after each failure. Earlier ones stay in
    flight, so a longer round trip still succeeds.

    Args:
        timeout_seconds: Counts from the end of the lookup.
        should_redial: Try a silent address again, without the kernel's backoff of 1 s and 3 s. A
            healed link or a lost SYN then costs one interval.
        may_use_last_answer: False: wait for a slow lookup, and fail if no name server replies.
        get_penalty: An address with a higher value is tried later.

    Raises:
        OSError: `ConnectionRefusedError` if any address has refused.
    """
    progress = progress or DialProgress()
    lookup = host_resolver.RESOLVER.resolve_host(host, may_use_last_answer=may_use_last_answer)
    try:
        addresses = _interleave_families(await lookup)
    except OSError:
        progress.on_resolved()
        raise
    progress.on_resolved()
    overtaken = _overtaken_addresses.get((host, port), frozenset()).intersection(addresses)
    if len(addresses) > 1:
        addresses.sort(key=lambda address: (get_penalty(address), address in overtaken))
    queue, errors = deque(addresses), dict[str, OSError]()
    attempts: dict[asyncio.Task[socket.socket], str] = {}
    try:
        async with asyncio.timeout(timeout_seconds):
            while len(errors) < len(addresses):
                queue = deque(item for item in queue if item not in errors)
                if should_redial and not queue:
                    queue.extend(item for item in addresses if item not in errors)
                if queue and not progress.is_accepted:
                    address = queue.popleft()
                    attempt = asyncio.create_task(_connect_socket(address, port, progress))
                    attempts[attempt] = address
                done, _ = await asyncio.wait(
                    attempts,
                    timeout=NEXT_ATTEMPT_SECONDS if queue or should_redial else None,
                    return_when=asyncio.FIRST_COMPLETED,
                )
                for attempt in done:
                    address = attempts.pop(attempt)
                    try:
                        connection = attempt.result()
                    except OSError as error:
                        errors[address] = error
                        continue
                    silent = {*addresses[: addresses.index(address)]} - errors.keys()
                    _overtaken_addresses[host, port] = (overtaken | silent) - {address}
                    progress.has_connected = True
                    return connection
    except TimeoutError:
        if not any(isinstance(item, ConnectionRefusedError) for item in errors.values()):
            raise
    finally:
        for attempt in attempts:
            attempt.cancel()
            attempt.add_done_callback(_close_unused_socket)
    raise max(errors.values(), key=lambda item: isinstance(item, ConnectionRefusedError))


def _interleave_families(addresses: Sequence[str]) -> list[str]:
    """Alternate between IPv6 and IPv4, because a route usually drops all of one family."""
    families: dict[bool, list[str]] = {}
    for address in dict.fromkeys(addresses):
        families.setdefault(":" in address, []).append(address)
    return [item for group in itertools.zip_longest(*families.values()) for item in group if item]


async def _connect_socket(address: str, port: int, progress: DialProgress) -> socket.socket:
    family = socket.AF_INET6 if ":" in address else socket.AF_INET
    with contextlib.ExitStack() as cleanup:
        # asyncio sets TCP_NODELAY only on a socket that names its protocol.
        connection = cleanup.enter_context(socket.socket(family, proto=socket.IPPROTO_TCP))
        connection.setblocking(False)
        progress.sockets.append(connection)
        await asyncio.get_running_loop().sock_connect(connection, (address, port))
        cleanup.pop_all()
    return connection


def _is_connected(connection: socket.socket) -> bool:
    try:
        return bool(connection.getpeername())
    except OSError:
        return False


def _close_unused_socket(attempt: asyncio.Task[socket.socket]) -> None:
    if not (attempt.cancelled() or attempt.exception()):
        attempt.result().close()
