"""Starts nodes as forks of one process that has loaded the package and its kernels.

A new interpreter takes about 2 s of CPU time for that, and the tests start hundreds of nodes.
"""

import multiprocessing
import os
import subprocess
import sys
import time
from pathlib import Path

from forkline.node.local_process import spawn_process

INTERPRETER_COMMAND = [sys.executable, "-P", "-m", "forkline"]

_context = multiprocessing.get_context("forkserver")
_context.set_forkserver_preload(["tests.preloaded_node"])


class ForkedNode:
    """The part of `subprocess.Popen` that `LocalProcess` uses."""

    def __init__(self, arguments: list[str], environment: dict[str, str], log_path: Path) -> None:
        self._process = _context.Process(target=_run_node, args=(arguments, environment, log_path))
        self._process.start()
        self.pid = self._process.pid
        while self.poll() is None and not _leads_process_group(self.pid):
            time.sleep(0.001)

    def poll(self) -> int | None:
        return self._process.exitcode

    returncode = property(poll)

    def wait(self, timeout: float | None = None) -> int:
        self._process.join(timeout)
        if (exit_code := self.poll()) is None:
            raise subprocess.TimeoutExpired("forkline node", timeout)
        return exit_code


def fork_or_spawn_process(command: list[str], environment: dict[str, str], log_path: Path):
    """Replaces `spawn_process`. Any other command than `forkline node` is passed on to it."""
    prefix, arguments = command[: len(INTERPRETER_COMMAND)], command[len(INTERPRETER_COMMAND) :]
    if prefix == INTERPRETER_COMMAND and arguments[0] == "node":
        return ForkedNode(arguments, environment, log_path)
    return spawn_process(command, environment, log_path)


def _run_node(*arguments) -> None:
    from tests.preloaded_node import run_node  # the test process must not import it

    run_node(*arguments)


def _leads_process_group(pid: int) -> bool:
    try:
        return os.getpgid(pid) == pid
    except ProcessLookupError:
        return False
