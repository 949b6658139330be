"""The subprocess serves several calls, and is replaced when it has exited."""

import os
import signal
import subprocess

import pytest

from forkline.records import slow_calls
from forkline.records.slow_calls import SlowCall


def read_subprocess_id() -> int:
    call = SlowCall(os.readlink, b"/proc/self")
    call.run_in_subprocess()
    return int(call.get_result())


def test_subprocess_is_reused_until_it_exits(monkeypatch):
    monkeypatch.setattr(slow_calls, "_idle_processes", processes := [])
    first_id = read_subprocess_id()
    assert read_subprocess_id() == first_id != os.getpid()
    os.kill(first_id, signal.SIGKILL)
    assert read_subprocess_id() != first_id
    processes.pop().communicate(timeout=30)  # it exits when its parent closes the pipe


def test_call_that_crashes_the_subprocess_raises(monkeypatch):
    monkeypatch.setattr(slow_calls, "_idle_processes", [])
    read_subprocess_id()
    with pytest.raises(subprocess.CalledProcessError):
        SlowCall(int, b"no number").run_in_subprocess()
