"""State that a client's calls share, so that its load on a cluster does not grow with failures."""

import asyncio
import math
import random
import time
from collections import deque
from collections.abc import Callable

from forkline.errors import ForklineError

INITIAL_BACKOFF_SECONDS = 0.05
SLOTS_PER_SUCCESS = (
    0.25  # above 0.5, a window would converge where the cluster refuses a part of it
)

HEDGE_LATENCY_MULTIPLE = 4
LATENCY_SMOOTHING = 0.05
HEDGES_PER_REQUEST = 0.05
MAX_HEDGE_BURST = 32.0

# Has no state, so forked processes jitter differently and the caller's seeded `random` is intact.
_jitter = random.SystemRandom()


def draw_backoff_seconds(
    failure_count: int, min_seconds: float, max_jitter_seconds: float
) -> float:
    """Return `min_seconds` plus a jittered time that doubles with each consecutive failure."""
    limit = min(INITIAL_BACKOFF_SECONDS * 2 ** min(failure_count - 1, 16), max_jitter_seconds)
    return min_seconds + _jitter.uniform(0, limit + min_seconds)


class CongestionWindow:
    """A first-in, first-out semaphore whose size follows the outcomes of its holders.

    Failures halve the size, once for each round trip. A failure at size one pauses the window, so
    during an outage one call at a time tests the cluster while the others cost nothing. Successes
    grow the size by a quarter with each round trip.
    """

    def __init__(self, max_size: int, max_pause_seconds: float) -> None:
        self.user_count = 0  # calls that refer to this window, maintained by its owner
        self.last_error: ForklineError | None = None  # None after a success
        self._max_size = self._size = max(1.0, max_size)
        self._halved_at = -math.inf
        self._holder_count = 0
        self._waiters: deque[tuple[asyncio.Future[None], Callable[[], float]]] = deque()
        self._max_pause_seconds = max_pause_seconds
        self._pause_count = 0
        self._pause: asyncio.TimerHandle | None = None

    async def acquire(
        self, latest_start: float, get_extension_seconds: Callable[[], float] = lambda: 0.0
    ) -> None:
        """Wait for a slot. Past `latest_start` none is granted, and the caller must time out."""
        if self._has_free_slot() and not self._waiters:
            self._holder_count += 1
            return
        waiter = asyncio.get_running_loop().create_future()
        self._waiters.append((waiter, lambda: latest_start + get_extension_seconds()))
        try:
            await waiter
        except asyncio.CancelledError:
            if not waiter.cancelled():  # granted in the same iteration of the loop
                self.release()
            raise

    def release(self) -> None:
        self._holder_count -= 1
        self._grant_slots()

    def record_success(self) -> None:
        self._size = min(self._size + SLOTS_PER_SUCCESS, self._max_size)
        self._pause_count, self.last_error = 0, None
        self._grant_slots()

    def record_failure(
        self, error: ForklineError, sent_at: float, min_pause_seconds: float = 0.0
    ) -> None:
        self.last_error = error
        if sent_at < self._halved_at:
            return
        if self._size >= 2:
            self._size, self._halved_at = self._size / 2, time.monotonic()
        elif self._pause is None:
            self._pause_count += 1
            seconds = draw_backoff_seconds(
                self._pause_count, min_pause_seconds, self._max_pause_seconds
            )
            self._pause = asyncio.get_running_loop().call_later(seconds, self._end_pause)

    def _end_pause(self) -> None:
        self._pause = None
        self._grant_slots()

    def _has_free_slot(self) -> bool:
        return self._holder_count + 1 <= self._size and self._pause is None

    def _grant_slots(self) -> None:
        while self._waiters:
            waiter, get_latest_start = self._waiters[0]
            # A request that is sent just before its deadline costs the cluster work and the client
            # a connection. In a long queue that would be every request.
            if not waiter.done() and time.monotonic() < get_latest_start():
                if not self._has_free_slot():
                    return
                self._holder_count += 1
                waiter.set_result(None)
            self._waiters.popleft()


class HedgeBudget:
    """Decides when a request is unusually slow, and how many such requests go to a second node.

    A hedge that overtakes its original is refunded. One slow node is therefore always bypassed,
    while a cluster that is slow everywhere receives at most `HEDGES_PER_REQUEST` more requests.
    """

    def __init__(self) -> None:
        self.unusual_seconds = 0.0  # a multiple of the smoothed latency; 0 before the first reply
        self._balance = MAX_HEDGE_BURST

    def record_reply(self, latency_seconds: float, *, has_overtaken: bool) -> None:
        weight = LATENCY_SMOOTHING if self.unusual_seconds else 1.0
        sample = HEDGE_LATENCY_MULTIPLE * latency_seconds
        self.unusual_seconds += weight * (sample - self.unusual_seconds)
        self._balance = min(self._balance + HEDGES_PER_REQUEST + has_overtaken, MAX_HEDGE_BURST)

    def take_hedge(self) -> bool:
        """Return whether the budget allows one more hedge, and charge it if so."""
        is_allowed = self._balance >= 1
        self._balance -= is_allowed
        return is_allowed
