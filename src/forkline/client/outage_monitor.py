"""Detection of half-open connections: those that a node's outage ended without a FIN or RST."""

import math
import time
from collections import defaultdict
from dataclasses import dataclass

from forkline.client.client_options import ClientOptions
from forkline.client.connection_pool import ConnectionPool
from forkline.client.handshake_budget import HandshakeBudget
from forkline.utils.concurrency import BackgroundTasks

CHECK_INTERVAL_SECONDS = 0.25  # between the calls of `watch_node` for one silent connection
PROBE_INTERVAL_SECONDS = 1.0  # also a probe's timeout, beyond `failover_seconds`
# A node that was only paused has this long to reply on its earlier connections.
RESUME_SECONDS = 0.5


@dataclass
class _ProbeHistory:
    next_probe_at: float = -math.inf
    failed_at: float = -math.inf
    recovered_at: float = math.inf  # of the first reply after `failed_at`
    answered_at: float = -math.inf


class OutageMonitor:
    """Probes each node that has a silent connection, to tell a lost request from a slow one.

    A node has at most one probe in flight. All of its probes use one connection that carries no
    request, so a restart fails a probe however short the outage was.
    """

    def __init__(self, options: ClientOptions, handshakes: HandshakeBudget) -> None:
        self._pool = ConnectionPool(options, handshakes=handshakes)
        self._timeout_seconds = PROBE_INTERVAL_SECONDS + options.failover_seconds
        self._histories: defaultdict[str, _ProbeHistory] = defaultdict(_ProbeHistory)
        self._tasks = BackgroundTasks()

    async def close(self) -> None:
        """Cancel the probes and close their connections."""
        await self._tasks.cancel_all()
        await self._pool.close()

    def watch_node(self, url: str, silent_since: float) -> None:
        """Start a probe if one is due, and a connection has been silent for the probe interval."""
        history = self._histories[url]
        due_at = max(history.next_probe_at, silent_since + PROBE_INTERVAL_SECONDS)
        if time.monotonic() >= due_at and self._pool.can_afford_probe(url):
            history.next_probe_at = math.inf
            self._tasks.start(self._probe_node(url, history))

    def get_reply_time(self, url: str) -> float:
        """Return when the node last answered a probe."""
        return self._histories[url].answered_at

    def has_answered_since(self, url: str, since: float) -> bool:
        """Return whether the node's latest probe succeeded, and did so after `since`."""
        history = self._histories[url]
        return history.answered_at > max(since, history.failed_at)

    def has_outage_ended(self, url: str, since: float, min_uptime_seconds: float) -> bool:
        """Return whether a probe failed after `since`, and the node has answered for long since."""
        history = self._histories[url]
        uptime_seconds = time.monotonic() - history.recovered_at
        return history.failed_at > since and uptime_seconds >= min_uptime_seconds

    async def _probe_node(self, url: str, history: _ProbeHistory) -> None:
        sent_at = time.monotonic()
        if await self._pool.probe(url, "/healthz", self._timeout_seconds):
            history.answered_at = time.monotonic()
            history.recovered_at = min(history.recovered_at, history.answered_at)
        else:
            history.failed_at, history.recovered_at = time.monotonic(), math.inf
        history.next_probe_at = sent_at + PROBE_INTERVAL_SECONDS
