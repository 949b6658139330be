"""Real nodes with failpoints, and a real three-member etcd."""

import json
import ssl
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
from tests.faults.credentials import HOST_NAME, Credentials
from tests.faults.history import Recorder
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
    credentials: Credentials | None = None  # None: IP addresses, no TLS and no etcd login

    @property
    def failpoint_directory(self) -> Path:
        return self.directory / "failpoints"

    @property
    def ssl_context(self) -> ssl.SSLContext | None:
        return self.credentials and self.credentials.ssl_context

    def format_url(self, address: str, port: int) -> str:
        return f"https://{HOST_NAME}:{port}" if self.credentials else f"http://{address}:{port}"

    def enable_authentication(self) -> None:
        """Make etcd require the login of `credentials`, if there is one."""
        if self.credentials:
            self.credentials.enable_authentication([member.url for member in self.etcd_members])

    def log_in(
        self, recorder: Recorder, member: LocalProcess, timeout_seconds: float
    ) -> str | None:
        """Return the Authorization header for `member`, or None if it needs none or is down."""
        if not self.credentials:
            return None
        login = self.credentials.login
        body = json.dumps({"name": login.user, "password": login.password})
        path = "/v3/auth/authenticate"
        status, reply = recorder.exchange(member.url, "POST", path, body, timeout_seconds)
        return json.loads(reply)["token"] if status == 200 else None


def has_spare_node(node_count: int) -> bool:
    """Whether groups of three leave one node over. Such a cluster gets `REPLACEMENT_OPTION`."""
    return node_count % 3 == 1


@contextmanager
def run_servers(
    directory: Path, node_count: int, network: Network | None, *, is_secured: bool = False
) -> Iterator[Servers]:
    """With `network`, each server has its own address and each node its own small tmpfs.

    `is_secured` selects DNS names, TLS on all links and an etcd with authentication, on loopback.
    """
    servers = Servers(directory, [], [], network)
    servers.failpoint_directory.mkdir(parents=True)
    servers.credentials = Credentials(directory) if is_secured else None
    (directory / "secret").write_text(SECRET)
    with ExitStack() as stack:

        def add_host(name: str) -> tuple[str, list[str], list[int]]:
            host, prefix = network.add_host(name) if network else (LOOPBACK_HOST, [])
            sockets = [stack.enter_context(reserve_port(LOOPBACK_HOST, 0)) for _ in range(2)]
            return host, prefix, [reserved.getsockname()[1] for reserved in sockets]

        etcd_hosts = {f"etcd-{i}": add_host(f"etcd-{i}") for i in range(ETCD_MEMBER_COUNT)}
        servers.etcd_members = [_create_member(servers, name, etcd_hosts) for name in etcd_hosts]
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
        servers.enable_authentication()
        yield servers


def _create_member(
    servers: Servers, name: str, hosts: dict[str, tuple[str, list[str], list[int]]]
) -> LocalProcess:
    host, prefix, (client_port, peer_port) = hosts[name]
    url, peer_url = servers.format_url(host, client_port), servers.format_url(host, peer_port)
    members = [
        f"{member}={servers.format_url(address, ports[1])}"
        for member, (address, _, ports) in hosts.items()
    ]
    directory, credentials = servers.directory, servers.credentials
    command = [
        *prefix,
        "etcd",
        *ETCD_TIMING_ARGUMENTS,
        "--logger=zap",
        f"--name={name}",
        f"--data-dir={directory / name}",
        f"--listen-client-urls={url.replace(HOST_NAME, host)}",
        f"--advertise-client-urls={url}",
        f"--listen-peer-urls={peer_url.replace(HOST_NAME, host)}",
        f"--initial-advertise-peer-urls={peer_url}",
        f"--initial-cluster={','.join(members)}",
        *(credentials.list_member_options(name) if credentials else []),
    ]
    log_path = directory / f"{name}.log"
    return LocalProcess(
        name, url, directory / name, command, log_path, "/health", servers.ssl_context
    )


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
        *(servers.credentials.list_node_options(name) if servers.credentials else []),
    ]
    url, log_path = servers.format_url(host, ports[0]), servers.directory / f"{name}.log"
    return LocalProcess(
        name, url, data_directory, command, log_path, "/readyz", servers.ssl_context
    )
