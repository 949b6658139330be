"""The command tree."""

from typing import Annotated

import typer

from forkline.cli.command_groups import build_group, run_group
from forkline.cli.commands import (
    amend_command,
    analysis_commands,
    backup_commands,
    cluster_commands,
    cluster_up_command,
    compile_command,
    export_command,
    gate_commands,
    node_command,
    plan_command,
    policy_command,
    pool_command,
    run_commands,
    simulate_commands,
    submit_command,
    token_command,
)

app = build_group(
    "Pool estimates from forked eval sandboxes into one honest confidence interval.",
    demo=simulate_commands.run_demo,
    pool=pool_command.pool_files,
    check=gate_commands.check_run,
    compare=gate_commands.compare_runs,
    gate=policy_command.gate_policy,
    rank=analysis_commands.rank_sources,
    trend=analysis_commands.show_trend,
    tests=analysis_commands.list_tests,
    plan=plan_command.plan_runs,
    simulate=simulate_commands.simulate_run,
    node=node_command.run_node_command,
    compile=compile_command.compile_all_kernels,
)
app.add_typer(
    build_group(
        "Create, fill, seal and inspect runs.",
        create=run_commands.create_run,
        list=run_commands.list_runs,
        show=run_commands.show_run,
        watch=run_commands.watch_run,
        missing=run_commands.list_missing_workers,
        roster=run_commands.print_roster,
        submit=submit_command.submit_files,
        seal=run_commands.seal_run,
        explain=run_commands.explain_run,
        export=export_command.export_runs,
        amend=amend_command.amend_run,
        label=run_commands.edit_labels,
        pin=run_commands.pin_run,
        unpin=run_commands.unpin_run,
        delete=run_commands.delete_run,
    ),
    name="runs",
)
app.add_typer(
    build_group(
        "Start a local cluster, or inspect and maintain one.",
        up=cluster_up_command.start_cluster,
        init=cluster_commands.initialize_cluster,
        status=cluster_commands.show_status,
        drain=cluster_commands.drain_node,
        undrain=cluster_commands.undrain_node,
        remove=cluster_commands.remove_node,
        scrub=cluster_commands.start_scrub,
        backup=backup_commands.back_up_cluster,
        restore=backup_commands.restore_cluster,
        prune_backups=backup_commands.prune_old_backups,
        promote=cluster_commands.promote_cluster,
        accept_loss=cluster_commands.accept_losses,
        mark_current=cluster_commands.mark_current,
    ),
    name="cluster",
)
app.add_typer(build_group("Create access tokens.", create=token_command.print_token), name="token")


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        print(f"forkline {version('forkline')}")
        raise typer.Exit


@app.callback()
def _declare_global_options(
    version: Annotated[
        bool,
        typer.Option("--version", callback=_print_version, is_eager=True, help="Show the version."),
    ] = False,
) -> None:
    pass


def run_app(arguments: list[str] | None = None) -> None:
    """Run the command line and exit."""
    run_group(app, arguments)
