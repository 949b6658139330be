"""`forkline cluster up`: a local cluster in the foreground."""

import signal
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, NoReturn

import typer

from forkline.cli.commands import node_command
from forkline.cli.options import MetadataOption
from forkline.errors import ConfigurationError
from forkline.settings import GIB

if TYPE_CHECKING:
    from forkline.node.local_process import LocalProcess

POLL_INTERVAL_SECONDS = 0.05


def start_cluster(
    data_directory: Annotated[
        Path, typer.Option("--data-dir", file_okay=False, help="Directory for all data and logs.")
    ] = Path("forkline-data"),
    nodes: Annotated[int, typer.Option(min=1, max=100, help="Number of nodes.")] = 3,
    base_port: Annotated[
        int, typer.Option(min=0, max=65535, help="Node i serves HTTP on this + i; 0: free ports.")
    ] = node_command.DEFAULTS.port,
    processes: Annotated[
        int | None,
        typer.Option(min=1, help="Cores of each node. Default: an equal share, up to 8."),
    ] = None,
    pin_cpus: Annotated[
        bool, typer.Option("--pin-cpus", help="Give each node its own --processes CPUs.")
    ] = False,
    metadata: Annotated[
        MetadataOption, typer.Option(help="Embedded SQLite, or etcd from PATH.")
    ] = MetadataOption.SQLITE,
    etcd_members: Annotated[int, typer.Option(help="Members of the etcd cluster: 1 or 3.")] = 1,
    etcd_quota_gib: Annotated[
        float | None, typer.Option(min=0.002, help="Size limit of etcd's database. Default: 2.")
    ] = None,
    replication_factor: node_command.ReplicationFactor = None,
    memory_budget_gib: node_command.MemoryBudgetGib = node_command.DEFAULTS.memory_budget_bytes
    / GIB,
    secret_file: node_command.SecretFile = None,
    tls_certificate_file: node_command.TlsCertificateFile = None,
    tls_key_file: node_command.TlsKeyFile = None,
    tls_ca_file: node_command.TlsCaFile = None,
    recover_metadata: node_command.RecoverMetadata = False,
    node_arguments: Annotated[
        list[str] | None,
        typer.Argument(metavar="[-- NODE_OPTIONS]", help="Further options of `forkline node`."),
    ] = None,
) -> None:
    """Run a cluster on loopback until SIGINT or SIGTERM.

    Once it is ready, DATA_DIR/cluster.json lists each node's URL, process group and command. A
    node that exits is not restarted. Starting again on the same directory keeps all data.
    """
    from forkline.node.local_cluster import LocalCluster

    arguments = ["--memory-budget-gib", str(memory_budget_gib), *(node_arguments or [])]
    if replication_factor is not None:
        if replication_factor > nodes:
            raise ConfigurationError(f"replication factor {replication_factor} exceeds {nodes=}")
        arguments += ["--replication-factor", str(replication_factor)]
    etcd_arguments = []
    if etcd_quota_gib is not None:
        quota_bytes = node_command.convert_gib_to_bytes("etcd-quota-gib", etcd_quota_gib)
        etcd_arguments.append(f"--quota-backend-bytes={quota_bytes}")
    cluster = LocalCluster(
        data_directory,
        nodes,
        metadata=metadata.value,
        base_port=base_port,
        processes=processes,
        pin_cpus=pin_cpus,
        etcd_member_count=etcd_members,
        secret=node_command.load_secret(secret_file),
        tls=node_command.build_tls_settings(tls_certificate_file, tls_key_file, tls_ca_file),
        node_arguments=arguments,
        etcd_arguments=etcd_arguments,
        recover_metadata=recover_metadata,
    )
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, exit_on_signal)
    typer.echo(f"Starting {nodes} node(s); the first start compiles the kernels.", err=True)
    with cluster:
        typer.echo(f"Ready: see {cluster.cluster_file}. Press Ctrl-C to stop.", err=True)
        typer.echo(f"export FORKLINE_URL={','.join(cluster.urls)}")
        if any(process.has_damaged_majority() for process in cluster.nodes):
            typer.echo("Some nodes need an operator; see `forkline cluster status`.", err=True)
        report_exits([*cluster.nodes, *cluster.metadata.etcd_members])


def exit_on_signal(*_: object) -> NoReturn:
    """Unwind through the cluster's shutdown, which a repeated signal must not interrupt."""
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.SIG_IGN)
    raise SystemExit(0)


def report_exits(running: list["LocalProcess"]) -> NoReturn:
    """Reap each process of `running` that exits, and say so."""
    while True:
        time.sleep(POLL_INTERVAL_SECONDS)
        for process in [process for process in running if not process.is_running()]:
            running.remove(process)
            typer.echo(f"{process.name} exited; its log is {process.log_path}", err=True)
