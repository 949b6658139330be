"""Runs an image's processes in Linux namespaces, as a container engine does.

Call everything here as root, in private network and mount namespaces.
"""

import contextlib
import json
import os
import signal
import subprocess
import threading
import time
import uuid
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path

from tests.deploy.image_builder import Image

GATEWAY = "10.88.0.1"


def run_command(*command: object, **options) -> str:
    options = {"text": True, "stdout": subprocess.PIPE, "check": True} | options
    return subprocess.run(list(map(str, command)), **options).stdout


def wait_until(condition: Callable[[], object], description: str, timeout_seconds: float = 240):
    deadline = time.monotonic() + timeout_seconds
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description}: not within {timeout_seconds} s")
        time.sleep(0.05)
    return value


@dataclass
class Sandbox:
    """What the containers of one pod share: an address, /dev/shm and the host's boot ID."""

    directory: Path
    address: str
    dns_name: str


class Network:
    """A bridge, and name resolution through /etc/hosts files."""

    def __init__(self, directory: Path) -> None:
        self._directory, self._indexes = directory, count(2)
        self._lock = threading.Lock()
        self._addresses: dict[str, str] = {}
        self._own_entries = {directory / "hosts": {}}
        self._write_hosts_files()
        run_command("mount", "--bind", directory / "hosts", "/etc/hosts")
        run_command("mount", "-t", "tmpfs", "tmpfs", "/run")  # `ip netns` writes there
        for arguments in (
            "link set lo up",
            "link add pods type bridge",
            f"address add {GATEWAY}/24 dev pods",
            "link set pods up",
        ):
            run_command("ip", *arguments.split())

    def create_sandbox(self, dns_name: str, boot_id: str = "", dns_delay_seconds=0.0) -> Sandbox:
        """For `dns_delay_seconds`, other sandboxes still resolve `dns_name` as before."""
        index = next(self._indexes)
        name, address = f"sandbox{index}", f"10.88.0.{index}"
        (directory := self._directory / name).mkdir()
        (directory / "boot_id").write_text(boot_id or str(uuid.uuid4()))
        run_command("mount", "--mkdir", "-t", "tmpfs", "-o", "size=64m", "shm", directory / "shm")
        for arguments in (
            f"netns add {name}",
            f"link add {name} master pods up type veth peer eth0 netns {name}",
            f"-n {name} address add {address}/24 dev eth0",
            f"-n {name} link set eth0 up",
            f"-n {name} link set lo up",
        ):
            run_command("ip", *arguments.split())
        self._own_entries |= {directory / "hosts": {dns_name: address}}
        self._write_hosts_files()
        threading.Timer(dns_delay_seconds, self._write_hosts_files, [{dns_name: address}]).start()
        return Sandbox(directory, address, dns_name)

    def delete_sandbox(self, sandbox: Sandbox) -> None:
        run_command("ip", "link", "delete", sandbox.directory.name)
        run_command("ip", "netns", "delete", sandbox.directory.name)

    def _write_hosts_files(self, changes: dict[str, str] | None = None) -> None:
        with self._lock:
            self._addresses |= changes or {}
            for path, own in list(self._own_entries.items()):
                entries = {"localhost": "127.0.0.1"} | self._addresses | own
                text = "".join(f"{address} {name}\n" for name, address in entries.items())
                path.touch()
                with path.open("r+") as file:  # a reader must never find it truncated
                    file.write(text.ljust(4096))


@dataclass
class Container:
    """A read-only root file system, no capability, and its own PID namespace at each start."""

    image: Image
    sandbox: Sandbox
    environment: dict[str, str] = field(default_factory=dict)
    mount_options: list[object] = field(default_factory=list)  # of bwrap
    process: subprocess.Popen | None = None
    _init_pid: int = 0

    def start(self, arguments: list[str], log_path: Path) -> None:
        read_descriptor, write_descriptor = os.pipe()
        command = self._build_command(arguments, "--info-fd", write_descriptor)
        with log_path.open("a") as log, open(read_descriptor) as info:
            options = {"stdout": log, "stderr": log, "pass_fds": [write_descriptor]}
            self.process = subprocess.Popen(command, env=self._get_environment(), **options)
            os.close(write_descriptor)
            self._init_pid = json.load(info)["child-pid"]

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def execute(self, *arguments: object, **options) -> str:
        """Run a command with the container's environment, network and mounts."""
        return run_command(*self._build_command(arguments), env=self._get_environment(), **options)

    def stop(self, timeout_seconds: float) -> int:
        """Send SIGTERM to PID 1, and SIGKILL after `timeout_seconds`. Returns the exit code."""
        for number in [signal.SIGTERM] * (timeout_seconds > 0) + [signal.SIGKILL]:
            with contextlib.suppress(ProcessLookupError, subprocess.TimeoutExpired):
                if self.is_running():
                    os.kill(self._init_pid, number)
                self.process.wait(timeout_seconds)
        return self.process.wait()

    def _get_environment(self) -> dict[str, str]:
        return self.image.environment | self.environment

    def _build_command(self, arguments, *options: object) -> list[str]:
        directory, (user, group) = self.sandbox.directory, self.image.user.split(":")
        command = ["nsenter", f"--net=/run/netns/{directory.name}", "bwrap", *options]
        command += ["--unshare-pid", "--unshare-ipc", "--as-pid-1", "--new-session"]
        command += ["--ro-bind", self.image.root, "/", "--proc", "/proc", "--dev", "/dev"]
        command += ["--bind", directory / "shm", "/dev/shm"]
        command += ["--ro-bind", directory / "hosts", "/etc/hosts"]
        command += ["--ro-bind", directory / "boot_id", "/proc/sys/kernel/random/boot_id"]
        command += [*self.mount_options, "--cap-add", "ALL", "--chdir", "/"]
        command += ["setpriv", "--reuid", user, "--regid", group, "--clear-groups"]
        command += ["--inh-caps=-all", "--bounding-set=-all", "--no-new-privs"]
        command += [*self.image.entrypoint, *(arguments or self.image.command)]
        return list(map(str, command))
