"""The command tree."""

import sys
from collections.abc import Callable
from typing import Annotated

import typer

from forkline.cli import (
    amend,
    backup_commands,
    cluster_commands,
    cluster_up,
    decisions,
    node_command,
    plan_command,
    policy_command,
    pool_command,
    run_commands,
    simulate,
    token_command,
    transfer,
)
from forkline.cli.exit_codes import ExitCode
from forkline.cli.options import expand_option_groups, join_range_arguments


def _build_group(help_text: str, **commands: Callable[..., None]) -> typer.Typer:
    # Plain help, because loading Rich for it would double the time of --help.
    group = typer.Typer(
        help=help_text,
        no_args_is_help=True,
        rich_markup_mode=None,
        pretty_exceptions_enable=False,
        context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 100},
    )
    for name, command in commands.items():
        group.command(name.replace("_", "-"))(expand_option_groups(command))
    return group


app = _build_group(
    "Pool estimates from forked eval sandboxes into one honest confidence interval.",
    demo=simulate.run_demo,
    pool=pool_command.pool_files,
    check=decisions.check_run,
    compare=decisions.compare_runs,
    gate=policy_command.gate_policy,
    plan=plan_command.plan_runs,
    simulate=simulate.simulate_run,
    node=node_command.run_node_command,
)
app.add_typer(
    _build_group(
        "Create, fill, seal and inspect runs.",
        create=run_commands.create_run,
        list=run_commands.list_runs,
        show=run_commands.show_run,
        watch=run_commands.watch_run,
        missing=run_commands.list_missing_workers,
        roster=run_commands.print_roster,
        submit=transfer.submit_files,
        seal=run_commands.seal_run,
        explain=run_commands.explain_run,
        export=transfer.export_run,
        amend=amend.amend_run,
        label=run_commands.edit_labels,
        pin=run_commands.pin_run,
        unpin=run_commands.unpin_run,
        delete=run_commands.delete_run,
    ),
    name="runs",
)
app.add_typer(
    _build_group(
        "Start a local cluster, or inspect and maintain one.",
        up=cluster_up.start_cluster,
        init=cluster_commands.initialize_cluster,
        status=cluster_commands.show_status,
        drain=cluster_commands.drain_node,
        undrain=cluster_commands.undrain_node,
        remove=cluster_commands.remove_node,
        scrub=cluster_commands.start_scrub,
        backup=backup_commands.back_up_cluster,
        restore=backup_commands.restore_cluster,
        promote=cluster_commands.promote_cluster,
        accept_loss=cluster_commands.accept_losses,
        mark_current=cluster_commands.mark_current,
    ),
    name="cluster",
)
app.add_typer(_build_group("Create access tokens.", create=token_command.print_token), name="token")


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
    """Run the command line and exit. Only a `typer.Exit` of a command exits with a gate's code."""
    try:
        app(
            join_range_arguments(sys.argv[1:] if arguments is None else arguments),
            prog_name="forkline",
        )
    except SystemExit as request:
        cause = request.__context__
        if isinstance(cause, typer.Exit) or request.code in (0, ExitCode.INVALID_INPUT):
            raise
        # Typer exits with 1 after a broken pipe, an `EOFError` or an interrupted prompt.
        if isinstance(cause, BrokenPipeError):
            raise cause from None
        if isinstance(cause, typer.Abort) and isinstance(cause.__context__, KeyboardInterrupt):
            raise cause.__context__ from None
        raise RuntimeError(f"a library requested the exit code {request.code!r}") from request
