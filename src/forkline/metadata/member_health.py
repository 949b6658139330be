"""Tells an outage of etcd from a healthy etcd that refuses this process, or lets it wait."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Sequence

from forkline.errors import UnavailableError
from forkline.utils.concurrency import BackgroundTasks

HEALTH_TIMEOUT_SECONDS = 1.5  # a member without a leader takes 1 s to say so
MIN_CHECK_INTERVAL_SECONDS = 1.0
MIN_REFUSAL_SECONDS = 3.0

# Takes a member's URL, and returns the status and the body of its reply to `/health`.
HealthRequest = Callable[[str], Awaitable[tuple[int, bytes]]]


class MemberHealth:
    """Asks the members' `/health`, which needs no login, after requests have failed.

    A request that fails at the end of an outage is followed by a healthy reply too. So `refusal`
    needs a failed request that began after one healthy reply, and that precedes another.
    """

    def __init__(self, urls: Sequence[str], send_request: HealthRequest) -> None:
        self.refusal: str | None = None  # the last error, while a healthy etcd keeps failing them
        self._urls = urls
        self._send_request = send_request
        self._healthy_since = math.inf  # event loop time; no request has succeeded since
        self._checks = BackgroundTasks()

    def record_success(self) -> None:
        self.refusal, self._healthy_since = None, math.inf
        for check in self._checks:
            check.cancel()

    def record_failure(self, error: UnavailableError, started_at: float, is_refused: bool) -> None:
        """Note a request that no member has executed. If `is_refused`, all have answered it."""
        if not self._checks:
            self._checks.start(self._check_failure(str(error), started_at, is_refused))

    async def list_failing_urls(self) -> list[str]:
        """Return the members that are silent or have no leader. A proxy may omit `/health`."""
        replies = await asyncio.gather(*map(self._fetch_health, self._urls))
        pairs = zip(self._urls, replies, strict=True)
        return sorted(url for url, (status, _) in pairs if not 0 < status < 500)

    async def is_silent(self, url: str) -> bool:
        status, _ = await self._fetch_health(url)
        return not status

    async def close(self) -> None:
        await self._checks.cancel_all()

    async def _check_failure(self, message: str, started_at: float, is_refused: bool) -> None:
        is_healthy = is_refused or any(
            status == 200 and b'"true"' in body
            for status, body in await asyncio.gather(*map(self._fetch_health, self._urls))
        )
        now = asyncio.get_running_loop().time()
        self._healthy_since = min(self._healthy_since, now) if is_healthy else math.inf
        if not is_healthy:
            self.refusal = None
        elif self._healthy_since <= min(started_at, now - MIN_REFUSAL_SECONDS):
            self.refusal = message
        await asyncio.sleep(MIN_CHECK_INTERVAL_SECONDS)

    async def _fetch_health(self, url: str) -> tuple[int, bytes]:
        """Return the status 0 if the member does not answer."""
        try:
            return await self._send_request(url)
        except UnavailableError:
            return 0, b""
