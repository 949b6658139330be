"""Forks, restarts and stops the child processes of one node."""

import logging
import os
import signal
import socket
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from forkline.errors import ConfigurationError, SupersededError
from forkline.metadata.model import NodeRestartError
from forkline.node.linux import exit_with_parent, set_process_name
from forkline.node.throttle import STARVATION_SIGNAL, Throttle
from forkline.rpc.shared_listener import SharedListener
from forkline.utils.restart_memory import RestartMemory

TERMINATION_SIGNALS = frozenset({signal.SIGTERM, signal.SIGINT})
# Children block the termination signals and stop on this one. A SIGTERM or Ctrl-C sent to the
# whole process group therefore still stops them in order.
STOP_SIGNAL = signal.SIGUSR1
SUPERSEDED_EXIT_CODE = os.EX_NOPERM
RESTART_ALL_EXIT_CODE = os.EX_TEMPFAIL
MIN_RESTART_DELAY_SECONDS = 0.05
MAX_RESTART_DELAY_SECONDS = 5.0
STABLE_UPTIME_SECONDS = 10.0  # a child that ran this long restarts with the minimum delay

logger = logging.getLogger(__name__)


@dataclass
class Child:
    """One role of a node, and the process that currently fills it."""

    role: str
    listener: socket.socket | SharedListener
    run: Callable[[], None]  # raises ConfigurationError if a restart cannot help
    memory: RestartMemory  # emptied when all children restart
    may_throttle: Callable[[], bool] = lambda: False  # see `forkline.node.throttle`
    pid: int | None = None
    start_time: float = 0.0  # monotonic; in the future while a restart is pending
    restart_delay_seconds: float = MIN_RESTART_DELAY_SECONDS


class ChildGroup:
    """Runs `children` from a single-threaded process, whose signals it takes over."""

    def __init__(self, children: Sequence[Child], on_change: Callable[[], None]) -> None:
        self._children = children
        self._on_change = on_change
        self._throttle = Throttle()
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # an inherited SIG_IGN discards statuses
        signal.pthread_sigmask(
            signal.SIG_BLOCK, {*TERMINATION_SIGNALS, STOP_SIGNAL, STARVATION_SIGNAL, signal.SIGCHLD}
        )

    def run_until_terminated(self) -> None:
        """Keep every child running until SIGTERM or SIGINT arrives."""
        has_changed = False
        while True:
            for child in self._children:
                if child.pid is None and child.start_time <= time.monotonic():
                    self._start_child(child)
                    has_changed = True
            if has_changed:
                self._on_change()
            deadlines = [child.start_time for child in self._children if child.pid is None]
            deadlines += [self._throttle.end_time, time.monotonic() + 3600]
            signals = {*TERMINATION_SIGNALS, signal.SIGCHLD, STARVATION_SIGNAL}
            received = _wait_for_signal(signals, min(deadlines))
            if received in TERMINATION_SIGNALS:
                return
            may_throttle = {item.pid: item.may_throttle() for item in self._children if item.pid}
            self._throttle.update_policy(may_throttle, received == STARVATION_SIGNAL)
            has_changed = bool(exits := self._reap_children())
            for child, exit_code in exits:
                if exit_code in (RESTART_ALL_EXIT_CODE, SUPERSEDED_EXIT_CODE):
                    self._kill_children()
                _schedule_restart(child, exit_code)

    def stop(self, children: Sequence[Child], timeout_seconds: float) -> None:
        """Stop `children`, killing those that still run after `timeout_seconds`."""
        deadline = time.monotonic() + timeout_seconds
        for child in children:
            child.listener.close()  # new connections are then refused instead of queued
            if child.pid is not None:
                os.kill(child.pid, STOP_SIGNAL)
        self._reap_children()
        while any(child.pid for child in children) and time.monotonic() < deadline:
            _wait_for_signal({signal.SIGCHLD}, deadline)
            self._reap_children()
        for child in children:
            if child.pid is not None:
                logger.warning(
                    "child did not stop in time; killing it", extra={"child": child.role}
                )
                _kill_child(child)

    def _kill_children(self) -> None:
        """End every child now, without waiting for its requests."""
        for child in self._children:
            if child.pid is not None:
                _kill_child(child)
            child.memory.write_value(b"")

    def _reap_children(self) -> list[tuple[Child, int]]:
        exits = []
        for child in self._children:
            if child.pid is not None:
                pid, status = os.waitpid(child.pid, os.WNOHANG)
                if pid:
                    child.pid = None
                    exit_code = os.waitstatus_to_exitcode(status)
                    level = logging.WARNING if exit_code else logging.INFO
                    details = {"child": child.role, "exit_code": exit_code}
                    logger.log(level, "child exited", extra=details)
                    exits.append((child, exit_code))
        return exits

    def _start_child(self, child: Child) -> None:
        parent_pid = os.getpid()
        child.start_time = time.monotonic()
        child.pid = os.fork()
        if child.pid:
            return
        exit_code = 1
        try:
            exit_with_parent(parent_pid)
            set_process_name(child.role)
            for sibling in self._children:
                if sibling is not child:
                    sibling.listener.close()
            child.run()
            exit_code = 0
        except SupersededError as error:
            logger.error("%s", error)
            exit_code = SUPERSEDED_EXIT_CODE
        except ConfigurationError as error:
            logger.error("%s", error)
            exit_code = os.EX_CONFIG
        except NodeRestartError as error:
            logger.warning("restarting every process of the node: %s", error)
            exit_code = RESTART_ALL_EXIT_CODE
        except BaseException:
            logger.exception("process failed")
        finally:
            os._exit(exit_code)  # never return into the supervisor's stack


def _kill_child(child: Child) -> None:
    assert child.pid is not None
    os.kill(child.pid, signal.SIGKILL)
    os.waitpid(child.pid, 0)
    child.pid = None


def _wait_for_signal(signals: set[signal.Signals], deadline: float) -> int | None:
    """Return the first of `signals` that arrives, or None at `deadline`."""
    received = signal.sigtimedwait(signals, max(0.0, deadline - time.monotonic()))
    return received.si_signo if received else None


def _schedule_restart(child: Child, exit_code: int) -> None:
    if exit_code == SUPERSEDED_EXIT_CODE:
        raise SupersededError("another process has this node's name; see the error above")
    if exit_code == os.EX_CONFIG:
        raise ConfigurationError(f"the {child.role} process cannot start; see the error above")
    now = time.monotonic()
    if now - child.start_time >= STABLE_UPTIME_SECONDS:
        child.restart_delay_seconds = MIN_RESTART_DELAY_SECONDS
    delay_seconds = child.restart_delay_seconds
    logger.info("restarting child", extra={"child": child.role, "delay_seconds": delay_seconds})
    child.start_time = now + delay_seconds
    child.restart_delay_seconds = min(MAX_RESTART_DELAY_SECONDS, 2 * delay_seconds)
