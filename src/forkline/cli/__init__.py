"""The commands `forkline` and `forkline-submit`."""


def main(arguments: list[str] | None = None) -> None:
    """Run `forkline`. Typer is imported only now, because an install of the client lacks it."""
    from forkline.cli import app

    app.main(arguments)
