"""`forkline cluster`: the state and membership of a running cluster."""

import time
from pathlib import Path
from typing import Annotated

import typer

from forkline.cli.exit_codes import ExitCode
from forkline.cli.options import ConnectionOptions, JsonFlag, YesFlag, require_confirmation
from forkline.cli.views.output import print_outcome
from forkline.cli.views.text import print_json
from forkline.errors import InvalidRequestError, UnavailableError, UnreachableError

STATUS_POLL_SECONDS = 0.5

NodeName = Annotated[str, typer.Argument(metavar="NODE", help="The node's name.")]


def initialize_cluster(connection: ConnectionOptions, as_json: JsonFlag = False) -> None:
    """Let new nodes form a cluster. Run it once, and never after etcd has lost its data."""
    with connection.open_client() as client:
        client.initialize_cluster()
        cluster_id = client.get_cluster_status().cluster_id
    message = f"The cluster is initialized. Give its clients FORKLINE_CLUSTER_ID={cluster_id}"
    print_outcome(message, {"cluster_id": cluster_id}, as_json)


def promote_cluster(connection: ConnectionOptions, as_json: JsonFlag = False) -> None:
    """Declare that a restored, copied or fully rebooted cluster has no original beside it."""
    with connection.open_client() as client:
        client.promote_cluster()
        cluster_id = client.get_cluster_status().cluster_id
    message = f"The cluster is promoted. Give its clients FORKLINE_CLUSTER_ID={cluster_id}"
    print_outcome(message, {"cluster_id": cluster_id}, as_json)


def mark_current(
    data_directory: Annotated[
        Path,
        typer.Argument(
            exists=True, file_okay=False, metavar="DIRECTORY", help="A stopped node's --data-dir."
        ),
    ],
    yes: YesFlag = False,
    as_json: JsonFlag = False,
) -> None:
    """Declare that a data directory has its node's last writes, although it looks like a copy.

    The node's next start trusts the directory. A false declaration can lose records silently.
    """
    from forkline.node.current_directory import mark_directory_current

    require_confirmation(
        f"Has {data_directory} every write of its node, and will no other copy of it start?", yes
    )
    epoch = mark_directory_current(data_directory)
    message = f"Marked {data_directory} as current for the node's next start."
    print_outcome(message, {"data_dir": str(data_directory), "epoch": epoch}, as_json)


def show_status(
    connection: ConnectionOptions,
    wait_seconds: Annotated[
        float,
        typer.Option("--wait", min=0, metavar="SECONDS", help="Wait this long for it to pass."),
    ] = 0,
    as_json: JsonFlag = False,
) -> None:
    """Show every node. Exits with 1 unless all are ready and hold all their archives."""
    from forkline.cli.views.cluster_views import render_cluster
    from forkline.cli.views.terminal import print_sections

    with connection.open_client() as client:
        deadline = time.monotonic() + wait_seconds
        while True:
            try:
                status = client.get_cluster_status()
                if status.is_healthy or time.monotonic() >= deadline:
                    break
            except (UnavailableError, UnreachableError):  # A node compiles before it listens.
                if time.monotonic() >= deadline:
                    raise
            time.sleep(STATUS_POLL_SECONDS)
    if as_json:
        print_json(status)
    else:
        print_sections(*render_cluster(status))
    if not status.is_healthy:
        raise typer.Exit(ExitCode.CHECK_FAILED)


def drain_node(name: NodeName, connection: ConnectionOptions, as_json: JsonFlag = False) -> None:
    """Assign a node no new runs, and move its open and sealed runs away."""
    with connection.open_client() as client:
        client.drain_node(name)
    message = f"Draining {name}; `forkline cluster status` shows the runs that it still holds."
    print_outcome(message, {"name": name, "is_draining": True}, as_json)


def undrain_node(name: NodeName, connection: ConnectionOptions, as_json: JsonFlag = False) -> None:
    """Assign runs to a drained node again."""
    with connection.open_client() as client:
        client.undrain_node(name)
    print_outcome(f"{name} takes new runs again.", {"name": name, "is_draining": False}, as_json)


def remove_node(
    name: NodeName, connection: ConnectionOptions, yes: YesFlag = False, as_json: JsonFlag = False
) -> None:
    """Remove a stopped or destroyed node from the cluster."""
    require_confirmation(f"Remove node {name!r} from the cluster?", yes)
    with connection.open_client() as client:
        client.remove_node(name)
    print_outcome(f"Removed {name}.", {"name": name, "is_removed": True}, as_json)


def accept_losses(
    connection: ConnectionOptions,
    run_ids: Annotated[list[str] | None, typer.Argument(metavar="[RUN]...")] = None,
    all_runs: Annotated[
        bool, typer.Option("--all", help="Every run that waits for damaged disks.")
    ] = False,
    yes: YesFlag = False,
    as_json: JsonFlag = False,
) -> None:
    """Continue runs that have lost a majority of their disks. Their results say so forever."""
    if bool(run_ids) == all_runs:
        raise InvalidRequestError("name the runs or pass --all, but not both")
    runs = ", ".join(run_ids) if run_ids else "every run that waits for damaged disks"
    require_confirmation(f"Give up the records of {runs} that only the lost disks hold?", yes)
    with connection.open_client() as client:
        accepted_ids = client.accept_losses(run_ids or (), all_runs=all_runs)
    message = (
        f"Accepted the loss for {', '.join(accepted_ids)}. Submit the records again if you can."
        if accepted_ids
        else "No run waits for damaged disks."
    )
    print_outcome(message, {"run_ids": accepted_ids}, as_json)


def start_scrub(connection: ConnectionOptions, as_json: JsonFlag = False) -> None:
    """Make every node verify its stored data and repair it from peers."""
    with connection.open_client() as client:
        client.start_scrub()
    message = "Scrub started; `forkline cluster status` shows its progress and findings."
    print_outcome(message, {"is_started": True}, as_json)
