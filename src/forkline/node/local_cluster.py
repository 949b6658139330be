"""A cluster of real nodes on loopback, for `forkline cluster up`, the demo and tests."""

import functools
import json
import os
import ssl
import sys
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Self

import msgspec

from forkline.errors import ConfigurationError
from forkline.migrations.preconditions import UNCLEAN_UPGRADE_OPTION, require_upgradable
from forkline.node import configuration
from forkline.node.atomic_files import write_file_atomically
from forkline.node.listeners import reserve_port
from forkline.node.local_metadata import LocalMetadata, MetadataKind, run_metadata
from forkline.node.local_process import LOOPBACK_HOST, LocalProcess, wait_until_ready
from forkline.node.supervisor import PROCESS_FILE_NAME
from forkline.settings import TlsSettings
from forkline.storage.disk import LocalDisk
from forkline.storage.identity import IDENTITY_PATH
from forkline.utils.directory_lock import lock_directory

CLUSTER_FILE_NAME = "cluster.json"
NODE_NAME_PREFIX = "node-"
DEFAULT_REPLICATION_FACTOR = 3


class LocalCluster:
    """Starts a metadata store and nodes on entry, and stops them on exit.

    Starting again on the same `data_directory` keeps all data. A node that exits is not restarted.

    Args:
        data_directory: Holds each node's directory, metadata/, logs/ and cluster.json.
        node_count: With fewer than three, every node holds every run.
        metadata: "sqlite" is served by this process; "etcd" is started from PATH.
        base_port: Node i serves HTTP on `base_port` + i. 0 selects free ports.
        processes: Cores that each node is sized for. Default: an equal share of those available.
        pin_cpus: Give each node its own `processes` CPUs.
        etcd_member_count: 1 or 3.
        secret: Require tokens signed with it.
        tls: For clients, peers and etcd. The certificate must be valid for 127.0.0.1.
        node_arguments: Further options of `forkline node`.
        etcd_arguments: Further options of etcd.
        recover_metadata: Rebuild an empty or older store from the nodes' directories.
    """

    metadata: LocalMetadata

    def __init__(
        self,
        data_directory: Path | str,
        node_count: int = 3,
        *,
        metadata: MetadataKind = "sqlite",
        base_port: int = 0,
        processes: int | None = None,
        pin_cpus: bool = False,
        etcd_member_count: int = 1,
        secret: str | None = None,
        tls: TlsSettings | None = None,
        node_arguments: Sequence[str] = (),
        etcd_arguments: Sequence[str] = (),
        recover_metadata: bool = False,
    ) -> None:
        self.data_directory = Path(data_directory).absolute()
        self.cluster_file = self.data_directory / CLUSTER_FILE_NAME
        self.nodes: list[LocalProcess] = []
        self.secret = secret
        self.tls = tls
        self._node_count = node_count
        self._base_port = base_port
        self._core_count = processes or configuration.get_default_core_count(node_count)
        self._cpus = sorted(os.sched_getaffinity(0)) if pin_cpus else None
        self._node_arguments = node_arguments
        self._recover_metadata = recover_metadata
        self._run_metadata = functools.partial(
            run_metadata,
            self.data_directory,
            metadata,
            member_count=etcd_member_count,
            secret=secret,
            tls=tls,
            etcd_arguments=etcd_arguments,
            requires_login=True,
            replace_damaged=recover_metadata,
        )
        self._stack = ExitStack()

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    @property
    def urls(self) -> list[str]:
        """The HTTP URL of every node, running or not."""
        return [node.url for node in self.nodes]

    def start(self) -> None:
        """Start everything, wait until every node is ready, then write cluster.json."""
        self.nodes = []
        self.data_directory.mkdir(parents=True, exist_ok=True)
        try:
            self._stack.enter_context(lock_directory(self.data_directory))
            self.cluster_file.unlink(missing_ok=True)
            self._check_node_count()
            self._check_recoverable()
            self._check_upgradable()
            # Named ports are reserved before free ones, and the store names its earlier ports.
            indexes = range(self._node_count)
            ports = list(map(self._reserve_node_port, indexes)) if self._base_port else []
            self.metadata = self._stack.enter_context(self._run_metadata())
            self._stack.callback(self._stop_nodes)
            ports = ports or list(map(self._reserve_node_port, indexes))
            self.nodes = [self._create_node(index, port) for index, port in enumerate(ports)]
            self._start_nodes(self.nodes, ["--recover-metadata"] * self._recover_metadata)
        except BaseException:
            self.stop()
            raise

    def stop(self) -> None:
        """Shut down the nodes cleanly, then the metadata store."""
        self._stack.close()

    def kill_node(self, index: int) -> None:
        """Crash node `index` with SIGKILL."""
        self.nodes[index].kill()

    def restart_node(self, index: int, *, wait: bool = True) -> None:
        """Start node `index` again, after a clean shutdown if it still runs."""
        self.nodes[index].stop()
        self._start_nodes([self.nodes[index]], wait=wait)

    def add_node(self) -> LocalProcess:
        """Start one more node, and wait until it is ready."""
        index = len(self.nodes)
        self.nodes.append(self._create_node(index, self._reserve_node_port(index)))
        self._node_count += 1
        self._start_nodes([self.nodes[index]])
        return self.nodes[index]

    def read_role_pids(self, index: int) -> dict[str, int | None]:
        """Return node `index`'s process IDs by role, such as "replica" or "reducer-0"."""
        path = self.nodes[index].data_directory / PROCESS_FILE_NAME
        return msgspec.json.decode(path.read_bytes(), type=dict[str, int | None])

    def _check_node_count(self) -> None:
        omitted_directory = self.data_directory / f"{NODE_NAME_PREFIX}{self._node_count}"
        if omitted_directory.exists():
            raise ConfigurationError(
                f"node count {self._node_count} leaves out {omitted_directory}, which may hold "
                "runs; start every node, or drain and remove that node and delete its directory"
            )

    def _check_recoverable(self) -> None:
        pattern = f"{NODE_NAME_PREFIX}*/{IDENTITY_PATH}"
        if self._recover_metadata and not any(self.data_directory.glob(pattern)):
            raise ConfigurationError(
                f"{self.data_directory} has no node's data from which to recover the metadata"
            )

    def _check_upgradable(self) -> None:
        """Check every node first: once one is upgraded, the earlier release cannot start."""
        allows_unclean_stop = UNCLEAN_UPGRADE_OPTION in self._node_arguments
        for index in range(self._node_count):
            disk = LocalDisk(str(self.data_directory / f"{NODE_NAME_PREFIX}{index}"))
            require_upgradable(disk, allows_unclean_stop=allows_unclean_stop)

    def _reserve_node_port(self, index: int) -> int:
        """Keep the port from other sockets even while its node is down."""
        port = self._base_port and self._base_port + index
        if not 0 <= port <= configuration.MAX_PORT:
            raise ConfigurationError(f"base port {self._base_port} gives node {index} port {port}")
        return int(self._stack.enter_context(reserve_port(LOOPBACK_HOST, port)).getsockname()[1])

    def _create_node(self, index: int, port: int) -> LocalProcess:
        name = f"{NODE_NAME_PREFIX}{index}"
        is_small = self._node_count < DEFAULT_REPLICATION_FACTOR
        options = {
            "name": name,
            "data-dir": self.data_directory / name,
            "port": port,
            "metadata-urls": ",".join(self.metadata.urls),
            "metadata-user": self.metadata.login and self.metadata.login.user,
            "metadata-password-file": self.metadata.password_file,
            "processes": self._core_count,
            "cpus": self._select_cpus(index),
            "replication-factor": self._node_count if is_small else None,
            "secret-file": self._write_secret_file(),
        }
        for field, path in (msgspec.structs.asdict(self.tls) if self.tls else {}).items():
            for prefix in ("tls", "metadata-tls"):
                options[f"{prefix}-{field.replace('_', '-')}"] = path and Path(path).absolute()
        # -P: a forkline.py or numpy/ in the working directory must not replace the package.
        command = [sys.executable, "-P", "-m", "forkline", "node"]
        for option, value in options.items():
            command += [] if value is None else [f"--{option}", str(value)]
        return LocalProcess(
            name=name,
            url=f"{'https' if self.tls else 'http'}://{LOOPBACK_HOST}:{port}",
            data_directory=self.data_directory / name,
            command=[*command, "--auto-init", *self._node_arguments],
            log_path=self.data_directory / "logs" / f"{name}.log",
            ready_path="/readyz",
            ssl_context=ssl.create_default_context(cafile=self.tls.ca_file) if self.tls else None,
        )

    def _select_cpus(self, index: int) -> str | None:
        if self._cpus is None:
            return None
        cpus = self._cpus[index * self._core_count : (index + 1) * self._core_count]
        if len(cpus) < self._core_count:
            raise ConfigurationError(
                f"pinning {index + 1} nodes to {self._core_count} CPUs each needs more than "
                f"the {len(self._cpus)} available"
            )
        return ",".join(map(str, cpus))

    def _write_secret_file(self) -> Path | None:
        if self.secret is None:
            return None
        path = self.data_directory / "metadata" / "secret"  # that directory has mode 0700
        write_file_atomically(path, self.secret.encode())
        return path

    def _start_nodes(
        self, nodes: list[LocalProcess], arguments: Sequence[str] = (), *, wait: bool = True
    ) -> None:
        for node in nodes:
            node.start(arguments)
        if wait:
            wait_until_ready(nodes, allows_damage=True)
        document = {
            "nodes": [node.describe() for node in self.nodes],
            "metadata_urls": self.metadata.urls,
            "etcd_members": [member.describe() for member in self.metadata.etcd_members],
        }
        write_file_atomically(self.cluster_file, json.dumps(document, indent=2).encode())

    def _stop_nodes(self) -> None:
        self.cluster_file.unlink(missing_ok=True)
        with ExitStack() as stack:
            for node in self.nodes:
                node.request_stop()
                stack.callback(node.wait_for_exit)
