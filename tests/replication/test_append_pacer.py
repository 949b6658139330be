"""The pacer against modelled clients, in virtual time."""

import heapq
import random
from statistics import mean

import pytest

from forkline.replication.append_pacer import QUIET_SECONDS, TICK_SECONDS, AppendPacer

COMMIT_SECONDS = 0.002
DURATION_SECONDS = 30.0
STEP_SECONDS = 0.00025
UNIX_OFFSET_SECONDS = 1234.567


def run_clients(
    arrival_times: list[float], think_seconds: float | None = None
) -> tuple[list[float], list[float]]:
    """Return each submission's wait, and each request's time.

    With `think_seconds`, a client submits again that long after its reply.
    """
    pacer, arrivals = AppendPacer(), sorted(arrival_times)
    waiting, waits, send_times = [], [], [-1.0]
    for step in range(int(DURATION_SECONDS / STEP_SECONDS)):
        now = step * STEP_SECONDS
        while arrivals and arrivals[0] <= now:
            heapq.heappop(arrivals)
            pacer.record_arrival(now, bool(waiting) or now < send_times[-1] + COMMIT_SECONDS)
            waiting.append(now)
        if waiting and pacer.compute_delay(now, now + UNIX_OFFSET_SECONDS) <= 1e-9:
            pacer.record_send(now)
            send_times.append(now)
            waits += [now - arrival_time for arrival_time in waiting]
            for _ in waiting if think_seconds is not None else ():
                heapq.heappush(arrivals, now + COMMIT_SECONDS + think_seconds)
            waiting.clear()
    return waits, send_times[1:]


@pytest.mark.parametrize("think_seconds", [0.0005, 0.01, 0.1])
def test_lone_client_never_waits(think_seconds):
    waits, _ = run_clients([0.0], think_seconds)
    assert len(waits) > 200
    assert max(waits) == 0


def test_clients_that_wait_for_replies_rarely_wait_for_a_tick():
    waits, _ = run_clients([0.0, 0.0005, 0.001, 0.0015], think_seconds=0.0005)
    assert mean(waits) < 1.25 * QUIET_SECONDS


@pytest.mark.parametrize("rate", [150, 1000, 10_000])
def test_independent_clients_are_sent_at_the_ticks(rate):
    rng = random.Random(rate)
    arrival_times = [rng.uniform(0, DURATION_SECONDS) for _ in range(int(rate * DURATION_SECONDS))]
    waits, send_times = run_clients(arrival_times)
    phases = [(time + UNIX_OFFSET_SECONDS + STEP_SECONDS) % TICK_SECONDS for time in send_times]
    assert mean(phase < 3 * STEP_SECONDS for phase in phases) > 0.9
    assert len(send_times) < 1.1 * DURATION_SECONDS / TICK_SECONDS
    assert max(waits) <= 1.5 * TICK_SECONDS + STEP_SECONDS
    assert mean(waits) < 0.6 * TICK_SECONDS
