"""A node or an etcd member that a local cluster starts, as its own process group."""

import functools
import http.client
import json
import os
import signal
import ssl
import subprocess
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from forkline.errors import ConfigurationError, UnavailableError
from forkline.node.linux import exit_with_parent

LOOPBACK_HOST = "127.0.0.1"
READY_TIMEOUT_SECONDS = 900.0  # includes a first start, which compiles the kernels
STOP_TIMEOUT_SECONDS = 65.0  # above the sum of the supervisor's own timeouts
POLL_INTERVAL_SECONDS = 0.03
PROBE_TIMEOUT_SECONDS = 2.0
LOG_TAIL_LINE_COUNT = 20
INFO_LEVEL_FIELD = '"level": "info"'
# The command alone configures a process, whatever the caller's shell has exported.
IGNORED_ENVIRONMENT_PREFIXES = ("FORKLINE_", "ETCD_", "NOTIFY_SOCKET")

# `exit_with_parent` follows the forking thread, so fork from one that lasts as long as the process.
_spawner = ThreadPoolExecutor(max_workers=1, thread_name_prefix="spawner")


def spawn_process(
    command: list[str], environment: dict[str, str], log_path: Path
) -> subprocess.Popen[bytes]:
    """Start `command` in a session of its own, which is killed if this process dies."""
    with log_path.open("ab") as log_file:
        return _spawner.submit(
            lambda: subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=subprocess.STDOUT,
                env=environment,
                start_new_session=True,
                preexec_fn=functools.partial(exit_with_parent, os.getpid()),
            )
        ).result()


@dataclass
class LocalProcess:
    """A process group that is killed if this process dies. Its output goes to `log_path`."""

    name: str
    url: str
    data_directory: Path
    command: list[str]
    log_path: Path
    ready_path: str  # answers 200 once the process serves
    ssl_context: ssl.SSLContext | None = None
    _process: subprocess.Popen[bytes] | None = None
    _log_offset: int = 0  # where the output of the latest process begins

    @property
    def pid(self) -> int:
        """The ID of the latest process and of its process group."""
        assert self._process is not None, f"{self.name} was never started"
        return self._process.pid

    def is_running(self) -> bool:
        """Return whether the process runs, and reap it if it has exited."""
        if self._process is None or self._process.returncode is not None:
            return False
        # An exception from a signal handler can leak the lock that `poll` takes, so peek first.
        with suppress(ChildProcessError):
            if not os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                return True
        return self._process.poll() is None

    def start(self, arguments: Sequence[str] = ()) -> None:
        """Start the process, with further `arguments` this time, without waiting for it."""
        assert not self.is_running(), f"{self.name} is already running"
        environment = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith(IGNORED_ENVIRONMENT_PREFIXES)
        }
        self.log_path.parent.mkdir(parents=True, exist_ok=True)
        self.log_path.touch()
        self._log_offset = self.log_path.stat().st_size
        self._process = spawn_process([*self.command, *arguments], environment, self.log_path)

    def send_signal(self, signal_number: signal.Signals) -> None:
        """Signal the whole process group, if it runs."""
        if self.is_running():
            with suppress(ProcessLookupError):
                os.killpg(self.pid, signal_number)

    def request_stop(self) -> None:
        """Start a clean shutdown, also of a paused process group."""
        self.send_signal(signal.SIGTERM)
        self.send_signal(signal.SIGCONT)

    def wait_for_exit(self) -> int | None:
        """Return the exit code (None: never started); kill the group on a timeout or interrupt."""
        if self._process is None:
            return None
        try:
            with suppress(subprocess.TimeoutExpired):
                self._process.wait(STOP_TIMEOUT_SECONDS)
        finally:
            self.send_signal(signal.SIGKILL)
        return self._process.wait()

    def kill(self) -> None:
        """Crash the process group with SIGKILL."""
        self.send_signal(signal.SIGKILL)
        self.wait_for_exit()

    def stop(self) -> int | None:
        """Shut down cleanly, and return the exit code."""
        self.request_stop()
        return self.wait_for_exit()

    def is_ready(self) -> bool:
        """Probe `ready_path` once."""
        return self._probe_health()[0] == http.client.OK

    def read_refusal(self) -> bytes:
        """Return why the process is not ready, which includes how much it has yet to copy."""
        return self._probe_health()[1]

    def has_damaged_majority(self) -> bool:
        """Whether this node cannot become ready until an operator acts."""
        status, body = self._probe_health()
        is_refusal = status == http.client.SERVICE_UNAVAILABLE
        keys = "damaged_run_count", "needs_operator"
        return is_refusal and any(map(json.loads(body).get, keys))

    def _probe_health(self) -> tuple[int | None, bytes]:
        address = urlsplit(self.url).netloc
        connection = (
            http.client.HTTPSConnection(
                address, timeout=PROBE_TIMEOUT_SECONDS, context=self.ssl_context
            )
            if self.ssl_context
            else http.client.HTTPConnection(address, timeout=PROBE_TIMEOUT_SECONDS)
        )
        try:
            with closing(connection):
                connection.request("GET", self.ready_path)
                response = connection.getresponse()
                return response.status, response.read()
        except ssl.SSLCertVerificationError as error:
            raise ConfigurationError(f"cannot verify {self.url}: {error}") from error
        except (OSError, http.client.HTTPException):
            return None, b""

    def attach_log_tail(self, error: Exception) -> Exception:
        """Return `error`, with the latest process's last lines, except at level info, as notes."""
        with self.log_path.open("rb") as log_file:
            log_file.seek(self._log_offset)
            lines = log_file.read().decode(errors="replace").splitlines()
        lines = [line for line in lines if INFO_LEVEL_FIELD not in line][-LOG_TAIL_LINE_COUNT:]
        for line in (f"from {self.log_path}:", *lines):
            error.add_note(line)
        return error

    def describe(self) -> dict[str, object]:
        """Return this process's entry in cluster.json."""
        return {
            "name": self.name,
            "url": self.url,
            "pid": self.pid,
            "data_dir": str(self.data_directory),
            "command": self.command,
            "log_file": str(self.log_path),
        }


def wait_until_ready(processes: list[LocalProcess], *, allows_damage: bool = False) -> None:
    """Wait until all of `processes` serve; fail as soon as one exits.

    With `allows_damage`, do not wait for a node that needs an operator, who needs the cluster up.
    A new disk can take hours to fill, so the wait continues for as long as its refusal changes.
    """
    deadline, last_refusal = time.monotonic() + READY_TIMEOUT_SECONDS, b""
    for pending in processes:
        while not (pending.is_ready() or (allows_damage and pending.has_damaged_majority())):
            for process in processes:
                if not process.is_running():
                    raise process.attach_log_tail(
                        ConfigurationError(f"{process.name} exited during start-up")
                    )
            if time.monotonic() > deadline:
                if (refusal := pending.read_refusal()) == last_refusal:
                    message = f"{pending.name} is not ready after {READY_TIMEOUT_SECONDS} s"
                    raise pending.attach_log_tail(UnavailableError(message))
                deadline, last_refusal = time.monotonic() + READY_TIMEOUT_SECONDS, refusal
            time.sleep(POLL_INTERVAL_SECONDS)
