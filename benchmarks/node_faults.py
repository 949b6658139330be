"""Faults of a local cluster's last node, and a restart of all its nodes in turn."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from urllib.parse import urlsplit

from benchmarks import slow_disk
from benchmarks.scenarios.restart import start_node, stop_nodes, wait_for_success
from benchmarks.system import Node, System
from tests.faults.isolation import ROUTER_ADDRESS, UNSHARE_COMMAND, Network

LOOPBACK_HOST = "127.0.0.1"
FAULTS = ("none", "kill", "pause", "wipe", "partition", "slow-disk", "rolling")


def create_private_network() -> Network:
    """Run this program again in a network namespace of its own, unless it has one."""
    if not os.environ.get("BENCHMARK_HAS_NAMESPACE"):
        environment = os.environ | {"BENCHMARK_HAS_NAMESPACE": "1"}
        command = [*UNSHARE_COMMAND, sys.executable, *sys.orig_argv[1:]]
        if os.geteuid() == 0:  # In a user namespace, the nodes could not throttle their reducers.
            command.remove("--map-root-user")
        os.execvpe(command[0], command, environment)
    network = Network()
    # The local cluster's metadata store listens only on the router's loopback address.
    Path("/proc/sys/net/ipv4/conf/all/route_localnet").write_text("1")
    rule = f"type nat hook prerouting priority 0; ip daddr {ROUTER_ADDRESS} dnat to {LOOPBACK_HOST}"
    subprocess.run(["nft", f"table ip nat {{ chain prerouting {{ {rule}; }}; }}"], check=True)
    return network


class FaultInjector:
    """Restarts the nodes as `fault` requires. `stack` ends the processes that it starts."""

    def __init__(
        self, fault: str, system: System, network: Network | None, stack: contextlib.ExitStack
    ) -> None:
        self._fault, self._system, self._network, self._stack = fault, system, network, stack
        self._node = node = system.nodes[-1]
        self._slow_disk_flag = node.data_directory.with_name("slow-disk")
        if fault == "slow-disk":
            prefix = [sys.executable, "-P", slow_disk.__file__, str(self._slow_disk_flag)]
            node.command[: node.command.index("node")] = prefix
            self._restart_nodes([node])
        elif network:
            for node in system.nodes:
                host, prefix = network.add_host(node.data_directory.name)
                command = [word.replace(LOOPBACK_HOST, ROUTER_ADDRESS) for word in node.command]
                node.command = [*prefix, *command, f"--host={host}"]
                node.url = node.url.replace(LOOPBACK_HOST, host)
            system.urls = [node.url for node in system.nodes]
            self._restart_nodes(system.nodes)

    def inject_fault(self, duration_seconds: float, on_end: Callable[[], None]) -> None:
        """Call `on_end` when the fault ends, and return once the node is ready."""
        node = self._node
        with contextlib.ExitStack() as undo:
            undo.callback(on_end)
            match self._fault:
                case "kill" | "wipe":
                    stop_nodes([node], signal.SIGKILL)
                    undo.callback(self._stack.enter_context, start_node(node))
                case "pause":
                    os.killpg(node.pid, signal.SIGSTOP)
                    undo.callback(os.killpg, node.pid, signal.SIGCONT)
                case "partition" if self._network:  # Clients still reach the node.
                    *peers, host = (str(urlsplit(url).hostname) for url in self._system.urls)
                    links = [(host, peer) for peer in peers]
                    self._network.set_links(links, is_cut=True)
                    undo.callback(self._network.set_links, links, is_cut=False)
                case "slow-disk":
                    self._slow_disk_flag.touch()
                    undo.callback(self._slow_disk_flag.unlink)
                case "rolling":
                    for each in self._system.nodes:
                        self._restart_nodes([each])
                    duration_seconds = 0
            if self._fault == "wipe":
                shutil.rmtree(node.data_directory)
            time.sleep(duration_seconds)
        wait_for_success(self._system, node, "/readyz")

    def _restart_nodes(self, nodes: list[Node]) -> None:
        stop_nodes(nodes, signal.SIGTERM)
        for node in nodes:
            self._stack.enter_context(start_node(node))
        for node in nodes:
            wait_for_success(self._system, node, "/readyz")
