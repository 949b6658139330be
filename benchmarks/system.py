"""What the benchmarks know about a system under test."""

import argparse
import contextlib
import os
import socket
import ssl
import time
import urllib.request
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import msgspec
import psutil


@dataclass
class Node:
    """A node on this machine. Its processes are `pid` and the descendants of `pid`."""

    url: str
    pid: int
    data_directory: Path
    cpus: list[int]
    command: list[str] = field(default_factory=list)

    def list_processes(self) -> list[psutil.Process]:
        """Return the node's processes, or none if it was killed."""
        try:
            leader = psutil.Process(self.pid)
            return [leader, *leader.children(recursive=True)]
        except psutil.NoSuchProcess:
            return []

    def pin_threads(self) -> None:
        """Confine every thread to `cpus`. Later threads and processes inherit the affinity."""
        for process in self.list_processes():
            with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):
                for thread in process.threads():
                    os.sched_setaffinity(thread.id, self.cpus)


@dataclass
class System:
    """A running cluster. `nodes` is empty if it runs on other machines."""

    protocol: str
    urls: list[str]
    nodes: list[Node] = field(default_factory=list)
    roles: tuple[str, ...] = ()  # words that identify a process by its name or command line
    token: str = ""
    secret: str = ""
    ca_file: str = ""

    def request(self, method: str, path: str, url: str = "", body: bytes | None = None) -> Any:
        """Send one request to a Forkline node and return the decoded reply, if any."""
        headers = {"Authorization": f"Bearer {self.token}"} if self.token else {}
        request = urllib.request.Request((url or self.urls[0]) + path, body, headers, method=method)
        context = ssl.create_default_context(cafile=self.ca_file) if self.ca_file else None
        with urllib.request.urlopen(request, timeout=150, context=context) as response:
            reply = response.read()
        return msgspec.json.decode(reply) if reply else None

    def list_replicas(self) -> list[dict[str, Any]]:
        """Return the storage status of each reachable Forkline node."""
        nodes = self.request("GET", "/v1/cluster")["nodes"]
        return [node["replica"] for node in nodes if node["replica"]]


def get_node_cpus(options: argparse.Namespace, node_index: int) -> list[int]:
    """Return one node's share of --node-cpus."""
    cpu_count = max(1, len(options.node_cpus) // options.nodes)
    start = node_index * cpu_count % len(options.node_cpus)
    return list(options.node_cpus[start : start + cpu_count])


def find_free_ports(count: int) -> int:
    """Return the first of `count` consecutive free ports below the ephemeral range."""
    for first_port in range(10_000 + os.getpid() % 100 * 200, 32_000, count):
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            for port in range(first_port, first_port + count):
                stack.enter_context(socket.create_server(("127.0.0.1", port)))
            return first_port
    raise RuntimeError(f"no {count} consecutive ports are free")


def wait_until(condition: Callable[[], bool], description: str, timeout_seconds: float) -> None:
    """Poll `condition` until it holds, or raise `TimeoutError`."""
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_seconds} s for {description}")
        time.sleep(0.05)
