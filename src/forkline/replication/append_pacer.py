"""When the submissions that wait for one group of replicas are sent. No I/O.

A request to the replicas, and the fsync that it causes, cost as much CPU as dozens of records.
journal/append-pacing.md has the measurements.
"""

import math

TICK_SECONDS = 0.016
# A replica waits this long for the other requests of a tick.
GATHER_SECONDS = 0.002
# Outside pacing, concurrent submissions wait only until their arrivals pause for this long.
QUIET_SECONDS = 0.003
# Clients that wait for their replies all submit within this time, so a longer wait gains nothing.
MIN_SPREAD_SECONDS = 0.005
PACING_SECONDS = 0.3  # after the last wait that gained something
TRIAL_INTERVAL_SECONDS = 3.0


class AppendPacer:
    """Chooses among three policies from the arrivals. It affects latency and CPU time only.

    - A lone client's submission is sent at once.
    - Concurrent submissions are sent when their arrivals pause.
    - While arrivals are spread out, they are *paced*: sent at the next multiple of `TICK_SECONDS`
      of Unix time. The requests of all processes then reach a replica together and share an fsync.

    Only a wait shows whether arrivals are spread out, so concurrency starts a trial of pacing.
    All times but `unix_time` are the event loop's.
    """

    def __init__(self) -> None:
        self._first_arrival_time: float | None = None  # of the waiting submissions
        self._last_arrival_time = 0.0
        self._tick_time: float | None = None  # chosen for the waiting submissions
        self._send_time = -math.inf
        self._paced_until = -math.inf
        self._is_shared = False  # the waiting or the previous submissions overlapped with others
        self._has_overlap = False

    def record_arrival(self, now: float, has_unanswered: bool) -> None:
        """Note a new submission. `has_unanswered` says that another is waiting or in flight."""
        self._last_arrival_time = now
        if self._first_arrival_time is None:
            self._first_arrival_time = now
        if has_unanswered:
            self._is_shared = self._has_overlap = True
            if (
                now - self._first_arrival_time >= MIN_SPREAD_SECONDS
                or now >= self._paced_until + TRIAL_INTERVAL_SECONDS
            ):
                self._paced_until = now + PACING_SECONDS

    def record_send(self, now: float) -> bool:
        """Return whether the waiting submissions leave at their tick."""
        tick_time, self._tick_time, self._first_arrival_time = self._tick_time, None, None
        self._is_shared, self._has_overlap = self._has_overlap, False
        self._send_time = now
        return tick_time is not None and abs(now - tick_time) < GATHER_SECONDS

    def find_tick_time(self, arrival_time: float, now: float, unix_time: float) -> float | None:
        """Return the tick of a submission that arrived at `arrival_time`, or None if not paced."""
        if now >= self._paced_until:
            return None
        # A tick that closely follows a request would send a small one.
        start = max(arrival_time, self._send_time + TICK_SECONDS / 2)
        return start + (now - start - unix_time) % TICK_SECONDS

    def compute_delay(self, now: float, unix_time: float) -> float:
        """Return for how many more seconds the waiting submissions should wait."""
        if self._first_arrival_time is None:  # they did not fit into the previous request
            return 0.0
        if self._tick_time is None:
            self._tick_time = self.find_tick_time(self._first_arrival_time, now, unix_time)
        if self._tick_time is not None:
            return self._tick_time - now
        return self._last_arrival_time + QUIET_SECONDS - now if self._is_shared else 0.0
