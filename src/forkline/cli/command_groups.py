"""Builds and runs groups of commands. Loads no command."""

import sys
from collections.abc import Callable

import typer

from forkline.cli.argument_checks import CheckedCommand
from forkline.cli.exit_codes import ExitCode
from forkline.cli.method_selection import join_range_arguments
from forkline.cli.options import expand_option_groups


def build_group(help_text: str, **commands: Callable[..., None]) -> typer.Typer:
    """Return a group of `commands`, whose names have hyphens for underscores."""
    # Plain help, because loading Rich for it would double the time of --help.
    group = typer.Typer(
        help=help_text,
        no_args_is_help=True,
        rich_markup_mode=None,
        pretty_exceptions_enable=False,
        context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 100},
    )
    for name, command in commands.items():
        group.command(name.replace("_", "-"), cls=CheckedCommand)(expand_option_groups(command))
    return group


def run_group(group: typer.Typer, arguments: list[str] | None = None) -> None:
    """Run the command line and exit. Only a `typer.Exit` of a command exits with a gate's code."""
    try:
        group(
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
