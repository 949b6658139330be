"""A private network and private disks for one cluster, in Linux namespaces.

This process is the router and the client. Every server has a network namespace of its own, linked
only to the router, which discards the packets of a partition without telling either side.
"""

import subprocess
from collections.abc import Iterable
from pathlib import Path

# The prefix of the command that uses this module. It needs unprivileged user namespaces, not root.
UNSHARE_COMMAND = ("unshare", "--map-root-user", "--net", "--mount")
ROUTER_ADDRESS = "192.0.2.254"


def _run_ip(commands: Iterable[str], prefix: Iterable[str] = ()) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def mount_disk(directory: Path, size_bytes: int) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    options = f"size={size_bytes}"
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", directory], check=True)


class Network:
    def __init__(self) -> None:
        self._addresses: dict[str, str] = {}  # by host name
        mount_disk(Path("/run"), 2**20)  # for `ip netns`
        _run_ip(["link set lo up", f"address add {ROUTER_ADDRESS}/32 dev lo"])
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")

    def add_host(self, name: str) -> tuple[str, list[str]]:
        """Return the new host's address, and the prefix that runs a command on it."""
        address = self._addresses.setdefault(name, f"192.0.2.{len(self._addresses) + 1}")
        prefix = ["nsenter", f"--net=/run/netns/{name}"]
        _run_ip(
            [
                f"netns add {name}",
                f"link add {name} type veth peer name eth0 netns {name}",
                f"address add {ROUTER_ADDRESS} peer {address} dev {name}",
                f"link set {name} up",
            ]
        )
        _run_ip(
            [
                "link set lo up",
                f"address add {address} peer {ROUTER_ADDRESS} dev eth0",
                "link set eth0 up",
                f"route add default via {ROUTER_ADDRESS}",
            ],
            prefix,
        )
        return address, prefix

    def disconnect_host(self, name: str) -> None:
        """Discard all packets to and from the host, those of the client included."""
        _run_ip(["link set eth0 down"], ["nsenter", f"--net=/run/netns/{name}"])

    def reboot_host(self, name: str) -> None:
        """Give the host a new network stack, which knows none of its earlier connections."""
        _run_ip([f"link delete {name}", f"netns delete {name}"])
        self.add_host(name)

    def set_links(self, links: Iterable[tuple[str, str]], *, is_cut: bool) -> None:
        """Start or stop discarding the packets of each (source address, destination address)."""
        action = "add" if is_cut else "delete"
        _run_ip(f"rule {action} from {source} to {target} blackhole" for source, target in links)
