"""Real nodes with failpoints, and a real three-member etcd."""

import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from forkline.node.listeners import reserve_port
from forkline.node.local_metadata import ETCD_TIMING_ARGUMENTS
from forkline.node.local_process import LOOPBACK_HOST, LocalProcess, wait_until_ready
from forkline.settings import GIB, MIB
from forkline.tokens import create_token
from tests.faults.isolation import Network, mount_disk

SECRET = "the secret of a fault test"
TOKEN = create_token(SECRET, "admin")
ETCD_MEMBER_COUNT = 3
# A larger cluster has groups of three, and moves or spreads every run that receives records.
MAX_SINGLE_GROUP_NODES = 5
SEVERAL_GROUPS_OPTIONS = ("--replication-factor=3", "--balance-above-rate=0")
REPLACEMENT_OPTION = "--replace-after-seconds=2"
DISK_BYTES = 768 * MIB
RESERVED_DISK_BYTES = 128 * MIB
RETENTION_SECONDS = 30 * 86_400
FAILPOINTS_PATH = Path(__file__).with_name("failpoints.py")


@dataclass
class Servers:
    directory: Path
    nodes: list[LocalProcess]
    etcd_members: list[LocalProcess]
    network: Network | None  # None: loopback and the shared disk

    @property
    def failpoint_directory(self) -> Path:
        return self.directory / "failpoints"


def has_spare_node(node_count: int) -> bool:
    """Whether groups of three leave one node over. Such a cluster gets `REPLACEMENT_OPTION`."""
    return node_count % 3 == 1


@contextmanager
def run_servers(directory: Path, node_count: int, network: Network | None) -> Iterator[Servers]:
    """With `network`, each server has its own address and each node its own small tmpfs."""
    servers = Servers(directory, [], [], network)
    servers.failpoint_directory.mkdir(parents=True)
    (directory / "secret").write_text(SECRET)
    with ExitStack() as stack:

        def add_host(name: str) -> tuple[str, list[str], list[int]]:
            host, prefix = network.add_host(name) if network else (LOOPBACK_HOST, [])
            sockets = [stack.enter_context(reserve_port(LOOPBACK_HOST, 0)) for _ in range(2)]
            return host, prefix, [reserved.getsockname()[1] for reserved in sockets]

        etcd_hosts = {f"etcd-{i}": add_host(f"etcd-{i}") for i in range(ETCD_MEMBER_COUNT)}
        servers.etcd_members = [_create_member(directory, name, etcd_hosts) for name in etcd_hosts]
        for name in (f"node-{index}" for index in range(node_count)):
            servers.nodes.append(_create_node(servers, name, *add_host(name)))
            if node_count > MAX_SINGLE_GROUP_NODES:
                servers.nodes[-1].command.extend(SEVERAL_GROUPS_OPTIONS)
            if has_spare_node(node_count):
                servers.nodes[-1].command.append(REPLACEMENT_OPTION)
        for process in servers.etcd_members + servers.nodes:
            stack.callback(process.kill)
            process.start()
        wait_until_ready(servers.etcd_members + servers.nodes)
        yield servers


def _create_member(
    directory: Path, name: str, hosts: dict[str, tuple[str, list[str], list[int]]]
) -> LocalProcess:
    host, prefix, (client_port, peer_port) = hosts[name]
    url, peer_url = f"http://{host}:{client_port}", f"http://{host}:{peer_port}"
    members = [f"{member}=http://{host}:{ports[1]}" for member, (host, _, ports) in hosts.items()]
    command = [
        *prefix,
        "etcd",
        *ETCD_TIMING_ARGUMENTS,
        "--logger=zap",
        f"--name={name}",
        f"--data-dir={directory / name}",
        f"--listen-client-urls={url}",
        f"--advertise-client-urls={url}",
        f"--listen-peer-urls={peer_url}",
        f"--initial-advertise-peer-urls={peer_url}",
        f"--initial-cluster={','.join(members)}",
    ]
    return LocalProcess(name, url, directory / name, command, directory / f"{name}.log", "/health")


def _create_node(
    servers: Servers, name: str, host: str, prefix: list[str], ports: list[int]
) -> LocalProcess:
    data_directory = servers.directory / name / "data"
    if servers.network:
        mount_disk(data_directory.parent, DISK_BYTES)
    command = [
        *prefix,
        *(sys.executable, "-P", str(FAILPOINTS_PATH), str(servers.failpoint_directory), "node"),
        f"--name={name}",
        f"--data-dir={data_directory}",
        f"--host={host}",
        "--auto-init",
        f"--port={ports[0]}",
        f"--metadata-urls={','.join(member.url for member in servers.etcd_members)}",
        f"--secret-file={servers.directory / 'secret'}",
        f"--reserved-disk-gib={RESERVED_DISK_BYTES / GIB}",
        f"--retention-seconds={RETENTION_SECONDS}",
        "--ingress-count=2",
        "--reducer-count=1",
    ]
    log_path = servers.directory / f"{name}.log"
    return LocalProcess(
        name, f"http://{host}:{ports[0]}", data_directory, command, log_path, "/readyz"
    )
