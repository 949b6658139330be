"""What a client knows about the nodes: which respond, and which store each run."""

import asyncio
import math
import random
import time
from collections import defaultdict
from dataclasses import dataclass

import msgspec

from forkline.client.connection_pool import ApiReply, ConnectionPool
from forkline.client.exchange import build_run_path
from forkline.schema import RunInfo
from forkline.utils.concurrency import BackgroundTasks

MAX_CACHED_RUNS = 4096
RECOVERY_PROBE_INTERVAL_SECONDS = 0.5
# A node can pass probes and still fail requests, so each relapse doubles its time as a suspect.
MAX_RELAPSE_COUNT = 5
RELAPSE_WINDOW_SECONDS = 30.0
# A node is suspected once hedges have overtaken it this often within about 50 of its replies.
MAX_LOST_RACES = 2.5
LOST_RACE_DECAY = 0.98
# A node that is no longer suspected gets this fraction of its requests, and more with each reply.
# Until it has them all, one lost race suspects it again, so a relapse delays only a few requests.
INITIAL_TRAFFIC_FRACTION = 1 / 16
TRAFFIC_GROWTH_FACTOR = 1.05
MAX_RAMP_SECONDS = 3.0  # for a client that sends few requests
VERIFICATION_INTERVAL_SECONDS = 60.0
PROBE_TIMEOUT_SECONDS = 2.0


@dataclass
class _NodeHealth:
    suspected_at: float | None = None
    failed_at: float = -math.inf
    cleared_at: float = -math.inf
    relapse_count: int = 0
    attempt_count: int = 0  # in flight
    lost_races: float = 0.0
    traffic_fraction: float = 1.0
    replied_at: float = -math.inf
    next_probe_at: float = -math.inf
    liveness_probe: asyncio.Task[None] | None = None
    served_at: float = -math.inf  # like `replied_at`, without liveness probes
    answered_sent_at: float = -math.inf  # of the latest request that it has answered
    next_quorum_probe_at: float = -math.inf


class NodeSelector:
    """Orders the nodes for each request. Probes run in the background and delay no request.

    A suspected node is tried last, never excluded. Each node has a bounded number of probes in
    flight, whatever the number of requests.
    """

    def __init__(self, urls: list[str], pool: ConnectionPool) -> None:
        self.has_reached_node = False
        self._urls = list(urls)
        self._allows_plain_http = any(url.startswith("http://") for url in urls)
        self._pool = pool
        self._health: defaultdict[str, _NodeHealth] = defaultdict(_NodeHealth)
        self._answered_sent_at = -math.inf  # of the latest request that any node has answered
        self._urls_by_run: dict[str, frozenset[str]] = {}
        # Sandboxes forked from one snapshot must not all start at the same node.
        self._random = random.SystemRandom()
        self._rotation = self._random.getrandbits(32)
        self._tasks = BackgroundTasks()

    async def close(self) -> None:
        """Cancel the background probes."""
        await self._tasks.cancel_all()

    def order_urls(self, run_id: str | None) -> list[str]:
        """Return all URLs: responsive nodes of the run, other nodes, then suspects.

        Within each, those with fewer attempts in flight come first, and ties rotate. The nodes'
        queues then stay even, so hedges rarely overtake: journal/failure-at-peak.md.
        """
        run_urls = self._urls_by_run.get(run_id or "", frozenset())
        tiers: list[list[str]] = [[], [], [], []]
        for url in self._urls:
            health = self._health[url]
            if health.suspected_at is not None:
                tiers[3].append(url)
                if self._pool.can_afford_probe(url) and self._claim_probe(
                    url, RECOVERY_PROBE_INTERVAL_SECONDS
                ):
                    self._tasks.start(self._probe_recovery(url))
            else:
                is_due = health.traffic_fraction == 1 or self._draw_admission(health)
                tiers[url not in run_urls if is_due else 2].append(url)
        self._rotation += 1
        tiers = [_rotate_urls(tier, self._rotation) for tier in tiers]
        return [url for tier in tiers for url in sorted(tier, key=self._get_attempt_count)]

    def track_attempt(self, url: str, attempt: "asyncio.Task[object]") -> None:
        """Count `attempt` as in flight at the node until it ends."""

        def finish_attempt(_: object) -> None:
            self._health[url].attempt_count -= 1

        self._health[url].attempt_count += 1
        attempt.add_done_callback(finish_attempt)

    def get_reply_time(self, url: str) -> float:
        """Return when the node last answered a request or a probe."""
        return self._health[url].replied_at

    def has_served_since(self, url: str, sent_at: float) -> bool:
        """Return whether the node has answered any request after `sent_at`."""
        return self._health[url].served_at > sent_at

    def has_failed_since(self, url: str, sent_at: float) -> bool:
        """Return whether the node is suspected, and failed a probe or a request after `sent_at`."""
        health = self._health[url]
        return health.suspected_at is not None and health.failed_at > sent_at

    def is_outpaced(self, url: str, sent_at: float) -> bool:
        """Return whether only other nodes have answered requests that were sent after `sent_at`."""
        return self._health[url].answered_sent_at < sent_at < self._answered_sent_at

    def record_reply(self, url: str, sent_at: float) -> None:
        """Note that the node at `url` answered a request that was sent at `sent_at`."""
        self.has_reached_node = True
        health = self._health[url]
        health.replied_at = health.served_at = time.monotonic()
        health.answered_sent_at = max(health.answered_sent_at, sent_at)
        self._answered_sent_at = max(self._answered_sent_at, sent_at)
        health.lost_races *= LOST_RACE_DECAY
        health.traffic_fraction = min(health.traffic_fraction * TRAFFIC_GROWTH_FACTOR, 1.0)
        # A slow node's reply to an earlier request is no sign of recovery.
        if health.suspected_at is not None and sent_at >= health.suspected_at:
            health.suspected_at, health.cleared_at, health.lost_races = None, health.replied_at, 0
            health.traffic_fraction = INITIAL_TRAFFIC_FRACTION

    def record_lost_race(self, url: str) -> None:
        """Note that another node answered first, although it received the request later."""
        health = self._health[url]
        health.lost_races += 1
        if health.lost_races > MAX_LOST_RACES or health.traffic_fraction < 1:
            self.suspect(url)

    def suspect(self, url: str) -> None:
        """Try the node at `url` last until it answers a request or reports that it is ready."""
        health, now = self._health[url], time.monotonic()
        health.failed_at = now
        if health.suspected_at is None:
            is_relapse = now - health.cleared_at < RELAPSE_WINDOW_SECONDS
            health.relapse_count = min(health.relapse_count + 1, MAX_RELAPSE_COUNT) * is_relapse
            health.suspected_at = now
            health.next_probe_at = now + RECOVERY_PROBE_INTERVAL_SECONDS * 2**health.relapse_count

    def watch_liveness(self, url: str, timeout_seconds: float) -> None:
        """Probe a node that has been silent for `timeout_seconds`; suspect it if it stays so."""
        health = self._health[url]
        is_probing = health.liveness_probe is not None and not health.liveness_probe.done()
        is_due = not is_probing and time.monotonic() - health.replied_at >= timeout_seconds
        if is_due and self._pool.can_afford_probe(url):
            health.liveness_probe = self._tasks.start(self._probe_liveness(url, timeout_seconds))

    def watch_quorum(self, url: str, timeout_seconds: float) -> None:
        """Suspect a node unless it serves a request, or reaches its peers, in `timeout_seconds`."""
        health, now = self._health[url], time.monotonic()
        if now >= health.next_quorum_probe_at and self._pool.can_afford_probe(url):
            health.next_quorum_probe_at = now + timeout_seconds
            self._tasks.start(self._probe_quorum(url, timeout_seconds))

    def add_run(self, run: RunInfo) -> None:
        """Prefer the nodes of `run`. A URL that the caller did not give is verified first."""
        self._set_run_urls(run.run_id, run.urls)
        for url in set(run.urls).difference(self._urls):
            is_permitted = self._allows_plain_http or url.startswith("https://")
            if is_permitted and self._claim_probe(url, VERIFICATION_INTERVAL_SECONDS):
                self._tasks.start(self._verify_url(url, run.run_id))

    def look_up_run(self, run_id: str) -> None:
        """Start fetching the nodes of the run unless they are known."""
        if run_id not in self._urls_by_run:
            self._set_run_urls(run_id, [])  # One try: a submit-only token cannot read the run.
            self._tasks.start(self._add_run_from(self.order_urls(None)[0], run_id))

    def follow_move(self, run_id: str, reply: ApiReply) -> None:
        """Prefer the nodes that `reply` names, if the run's earlier nodes were preferred."""
        urls = reply.run_urls.decode(errors="replace").split(",")
        if self._urls_by_run.get(run_id) not in (None, frozenset(urls)):
            self._set_run_urls(run_id, urls)
            now = time.monotonic()
            if any(now >= self._health[url].next_probe_at for url in {*urls} - {*self._urls}):
                self._tasks.start(self._add_run_from(reply.url, run_id))

    def _get_attempt_count(self, url: str) -> int:
        return self._health[url].attempt_count

    def _draw_admission(self, health: _NodeHealth) -> bool:
        """Random, because a fixed period could always meet the same phase of the rotation."""
        if time.monotonic() - health.cleared_at >= MAX_RAMP_SECONDS:
            health.traffic_fraction = 1.0
        return self._random.random() < health.traffic_fraction

    def _set_run_urls(self, run_id: str, urls: list[str]) -> None:
        if len(self._urls_by_run) >= MAX_CACHED_RUNS:
            del self._urls_by_run[next(iter(self._urls_by_run))]
        self._urls_by_run[run_id] = frozenset(urls)

    async def _add_run_from(self, url: str, run_id: str) -> None:
        if run := await self._fetch_run(url, run_id):
            self.add_run(run)

    async def _verify_url(self, url: str, run_id: str) -> None:
        # Behind NAT or a tunnel, an advertised URL may lead nowhere or to a different cluster.
        reply = await self._probe_url(url, build_run_path(run_id))
        if reply and reply.cluster_id and reply.cluster_id == self._pool.cluster_id:
            self._urls.append(url)

    async def _fetch_run(self, url: str, run_id: str) -> RunInfo | None:
        reply = await self._probe_url(url, build_run_path(run_id))
        try:
            return msgspec.json.decode(reply.body, type=RunInfo) if reply else None
        except ValueError:
            return None

    async def _probe_liveness(self, url: str, timeout_seconds: float) -> None:
        sent_at = time.monotonic()
        await self._probe_url(url, "/healthz", timeout_seconds)
        if self._health[url].replied_at < sent_at:
            self.suspect(url)

    async def _probe_quorum(self, url: str, timeout_seconds: float) -> None:
        sent_at = time.monotonic()
        is_ready = await self._probe_url(url, "/readyz", timeout_seconds)
        if not is_ready and self._health[url].served_at < sent_at:
            self.suspect(url)

    async def _probe_recovery(self, url: str) -> None:
        sent_at = time.monotonic()
        if await self._probe_url(url, "/readyz"):
            self.record_reply(url, sent_at)

    async def _probe_url(
        self, url: str, path: str, timeout_seconds: float = PROBE_TIMEOUT_SECONDS
    ) -> ApiReply | None:
        if reply := await self._pool.probe(url, path, timeout_seconds):
            self._health[url].replied_at = time.monotonic()
        return reply

    def _claim_probe(self, url: str, interval_seconds: float) -> bool:
        health, now = self._health[url], time.monotonic()
        if now < health.next_probe_at:
            return False
        health.next_probe_at = now + interval_seconds
        return True


def _rotate_urls(urls: list[str], count: int) -> list[str]:
    offset = count % len(urls) if urls else 0
    return urls[offset:] + urls[:offset]
