"""Background processes yield to a starved ingress, and still get a part of the time."""

import os
import subprocess
from types import SimpleNamespace

import pytest

from forkline.node import throttle
from forkline.server.http import starvation


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0, cpu_seconds=0.0)
    clock.monotonic, clock.thread_time = lambda: clock.now, lambda: clock.cpu_seconds
    for module in throttle, starvation:
        monkeypatch.setattr(module, "time", clock)
    return clock


def start_background_process():
    return subprocess.Popen(["cat"], stdin=subprocess.PIPE, preexec_fn=lambda: os.nice(1))


def list_policies(clock, starved_milliseconds):
    """Return the policy of a throttled process in each millisecond of two seconds."""
    switch, policies = throttle.Throttle(), []
    with start_background_process() as process:
        for millisecond in range(2000):
            clock.now = millisecond / 1000
            switch.update_policy({process.pid: True}, millisecond < starved_milliseconds)
            policies.append(os.sched_getscheduler(process.pid))
    return policies


def test_starvation_leaves_a_tenth_of_the_time_and_has_no_lasting_effect(clock):
    if subprocess.run(["chrt", "--idle", "0", "chrt", "--other", "0", "true"]).returncode:
        pytest.skip("this process may not leave SCHED_IDLE")
    policies = list_policies(clock, 1000)
    assert 90 <= policies[:1000].count(os.SCHED_OTHER) <= 120
    assert set(policies[1250:]) == {os.SCHED_OTHER}


def test_process_that_becomes_exempt_while_it_is_throttled_is_restored(clock):
    if subprocess.run(["chrt", "--idle", "0", "chrt", "--other", "0", "true"]).returncode:
        pytest.skip("this process may not leave SCHED_IDLE")
    switch = throttle.Throttle()
    with start_background_process() as process:
        switch.update_policy({process.pid: True}, is_starved=True)
        assert os.sched_getscheduler(process.pid) == os.SCHED_IDLE
        clock.now = switch.end_time
        switch.update_policy({process.pid: False}, is_starved=True)
        assert os.sched_getscheduler(process.pid) == os.SCHED_OTHER


def test_node_that_could_not_restore_the_policy_never_changes_it(clock, monkeypatch):
    set_scheduler = os.sched_setscheduler

    def set_only_idle_policy(thread_id, policy, parameters):
        if policy != os.SCHED_IDLE:
            raise PermissionError
        set_scheduler(thread_id, policy, parameters)

    monkeypatch.setattr(os, "sched_setscheduler", set_only_idle_policy)
    assert set(list_policies(clock, 2000)) == {os.SCHED_OTHER}


@pytest.mark.parametrize(
    ("cpu_fraction", "backlog_poll_count", "is_starved"),
    [(0.6, 9, True), (0.95, 9, False), (0.6, 2, False)],
)
def test_only_a_lasting_backlog_without_cpu_time_is_starvation(
    clock, cpu_fraction, backlog_poll_count, is_starved
):
    reports = []
    detector = starvation.StarvationDetector(lambda: reports.append(clock.now))
    for index in range(100):
        clock.now, clock.cpu_seconds = index * 0.005, index * 0.005 * cpu_fraction
        detector.record_poll(index % 10 < backlog_poll_count)
    assert bool(reports) == is_starved
