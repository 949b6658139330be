"""A limit on the TLS connections that a client opens for hedges and probes.

A handshake costs a node as much as dozens of submissions. When thousands of sandboxes connect at
once, their handshakes wait in a queue, and each client sees a node that looks hung. If each then
opened further connections, the queue would grow faster than the node can serve it.
journal/tls-overload.md has the measurements.
"""

import asyncio
import contextlib
import random
import time
from collections.abc import Iterator
from dataclasses import dataclass

from forkline.client.dialing import DialProgress

INITIAL_BALANCE = 2  # a request's first connection, and one hedge
MAX_BALANCE = 32
PROMPT_HANDSHAKE_CREDIT = 3
# Only probes can tell a long reduce from a node that has hung since its handshake. This covers two
# probes and a hedge. A submission is no long request, so a burst of sandboxes earns none of it.
LONG_REQUEST_CREDIT = 3
# The range of the delay after which a spent budget allows one more connection.
REFILL_SECONDS = (8.0, 12.0)


@dataclass(eq=False, kw_only=True)
class PendingConnection(DialProgress):
    """A connection that is being opened."""

    url: str

    @property
    def is_waiting(self) -> bool:
        """Whether it waits for a name server or for a host that is up, rather than for TCP."""
        return self.is_resolving or self.is_accepted


class HandshakeBudget:
    """A token bucket for the optional TLS connections of one client.

    Every TLS connection costs 1. Replies, prompt handshakes and long requests earn credit.

    A connection that TCP refuses, resets or leaves unanswered is free, so no dead node uses the
    budget. A request may always connect if it has no attempt in flight but lost ones.
    """

    def __init__(self, prompt_seconds: float) -> None:
        self._pending: set[PendingConnection] = set()
        self._prompt_seconds = prompt_seconds
        self._balance = INITIAL_BALANCE  # before the cost of `_pending`
        self._connected_at = time.monotonic()
        # Sandboxes that were forked from one snapshot must not share their jitter.
        self.refill_seconds = random.SystemRandom().uniform(*REFILL_SECONDS)

    def get_balance(self) -> int:
        """Return the number of further connections that the client may open."""
        # Many calls that wait for one hung node count once, so that they can all be hedged.
        urls = {item.url for item in self._pending if item.is_waiting}
        balance = max(self._balance - len(urls), 0)
        refill_count = int((time.monotonic() - self._connected_at) / self.refill_seconds)
        return max(balance, min(balance + refill_count, INITIAL_BALANCE))

    def is_handshaking(self, url: str) -> bool:
        """Return whether the host of `url` has accepted a connection that waits for TLS."""
        return any(item.url == url and item.is_accepted for item in self._pending)

    def add_credit(self, count: int) -> None:
        """Allow `count` more connections."""
        self._balance = max(0, min(self._balance + count, MAX_BALANCE))

    @contextlib.contextmanager
    def charge_connection(self, connection: PendingConnection) -> Iterator[None]:
        """Account for the TLS `connection` that is opened within this context."""
        started_at = self._connected_at = time.monotonic()
        self._pending.add(connection)
        try:
            yield
        except asyncio.CancelledError:  # such as a probe that timed out in the node's queue
            if connection.is_accepted:
                self.add_credit(-1)
            raise
        finally:
            self._pending.remove(connection)
        self.add_credit(-1)
        # A busy node serves some new connections at once, so an older one that waits disproves it.
        is_prompt = time.monotonic() - started_at < self._prompt_seconds
        if is_prompt and not any(item.is_accepted for item in self._pending):
            self.add_credit(PROMPT_HANDSHAKE_CREDIT)
