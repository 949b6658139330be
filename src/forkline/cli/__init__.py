"""The commands `forkline` and `forkline-submit`."""

import os

from forkline.cli.reporting import run_command


def main(arguments: list[str] | None = None) -> None:
    """Run `forkline`."""
    # OpenBLAS reserves memory for a thread on every core, and exits with 1 if it cannot.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

    def load_and_run_app() -> None:
        # Typer is imported only now, because an install of the client lacks it. A failed import
        # must not exit with Python's code 1 either.
        from forkline.cli.app import run_app

        run_app(arguments)

    run_command(load_and_run_app)
