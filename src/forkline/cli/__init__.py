"""The commands `forkline` and `forkline-submit`."""

import gc
import os
import sys

from forkline.cli.reporting import run_command


def main(arguments: list[str] | None = None) -> None:
    """Run `forkline`."""
    # OpenBLAS reserves memory for a thread on every core, and exits with 1 if it cannot.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

    def load_and_run_app() -> None:
        # Typer is imported only now, because an install of the client lacks it. A failed import
        # must not exit with Python's code 1 either.
        name = next(iter(sys.argv[1:] if arguments is None else arguments), None)
        if name in ("check", "compare"):
            _run_gate_command(name, arguments)
        else:
            from forkline.cli.app import run_app

            run_app(arguments)

    run_command(load_and_run_app)


def _run_gate_command(name: str, arguments: list[str] | None) -> None:
    """Run `check` or `compare` alone: importing the other commands takes longer than a gate."""
    if arguments is None:  # The process is the command. Its imports create no garbage.
        gc.set_threshold(1_000_000)
    from forkline.cli.command_groups import build_group, run_group
    from forkline.cli.commands.gate_commands import check_run, compare_runs

    group = build_group("", **{name: check_run if name == "check" else compare_runs})
    group.callback()(lambda: None)  # Typer would take a sole command for the whole program.
    run_group(group, arguments)
