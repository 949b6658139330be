"""Confines background processes to spare CPU time while they starve an ingress process.

Niceness is not enough. Linux often leaves a whole core to a reducer, and makes the ingress and the
replica share another. It treats a core that runs only SCHED_IDLE threads as free. As a permanent
policy that would stop all seals on a busy machine. journal/failure-at-peak.md has the measurements.
"""

import logging
import math
import os
import signal
import time
from collections.abc import Collection, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

STARVATION_SIGNAL = signal.SIGUSR2  # from an ingress process to the supervisor
# Shorter than the silence after which a reducer's callers turn to another one.
THROTTLE_SECONDS = 0.2
MIN_UNTHROTTLED_SECONDS = 0.025  # so that background work ends under any load

logger = logging.getLogger(__name__)


class Throttle:
    """The supervisor's switch between the two scheduling policies. Times are monotonic."""

    def __init__(self) -> None:
        self.end_time = math.inf  # infinite unless the processes are throttled
        self._next_start_time = -math.inf
        self._throttled_pids: set[int] = set()
        with ThreadPoolExecutor(1) as executor:  # The thread may be left with SCHED_IDLE.
            if executor.submit(_enter_and_leave_idle_policy).exception():
                logger.info("reducers can delay submissions: the node may not raise priorities")
                self._next_start_time = math.inf

    def update_policy(self, may_throttle: Mapping[int, bool], is_starved: bool) -> None:
        """Throttle processes if `is_starved`, or restore them at `end_time`.

        `may_throttle` has the ID of every live child. Its values can change during a throttle.
        """
        now = time.monotonic()
        if now >= self.end_time:
            self.end_time = math.inf
            for _ in range(2):  # A thread that starts during the first pass inherits SCHED_IDLE.
                _set_policy(self._throttled_pids & may_throttle.keys(), os.SCHED_OTHER)
            self._next_start_time = now + MIN_UNTHROTTLED_SECONDS
        elif is_starved and now >= self._next_start_time:
            self.end_time, self._next_start_time = now + THROTTLE_SECONDS, math.inf
            self._throttled_pids = {pid for pid in may_throttle if may_throttle[pid]}
            _set_policy(self._throttled_pids, os.SCHED_IDLE)


def _enter_and_leave_idle_policy() -> None:
    """Raises `PermissionError` without CAP_SYS_NICE or a sufficient RLIMIT_NICE."""
    for policy in os.SCHED_IDLE, os.SCHED_OTHER:
        os.sched_setscheduler(0, policy, os.sched_param(0))


def _set_policy(pids: Collection[int], policy: int) -> None:
    """Set the scheduling policy of the processes' threads that have a raised niceness.

    The other threads answer pings and progress counts, and must not be confined to idle time.
    """
    own_niceness = os.getpriority(os.PRIO_PROCESS, 0)
    for pid in pids:
        for thread_id in map(int, os.listdir(f"/proc/{pid}/task")):
            with suppress(ProcessLookupError):
                if os.getpriority(os.PRIO_PROCESS, thread_id) > own_niceness:
                    os.sched_setscheduler(thread_id, policy, os.sched_param(0))
