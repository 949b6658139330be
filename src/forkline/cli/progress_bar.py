"""A progress bar. Rich is loaded only on a terminal, because its import slows short commands."""

import contextlib
import sys
from collections.abc import Callable, Iterator

from forkline.cli.text import escape_text


@contextlib.contextmanager
def show_progress(description: str, total: int | None = None) -> Iterator[Callable[[int], None]]:
    """Show a bar on standard error if it is a terminal. Yields a setter of the record count."""
    if not sys.stderr.isatty():
        yield lambda count: None
        return
    from rich.console import Console
    from rich.progress import BarColumn, Progress, TextColumn, TimeElapsedColumn

    count_format = "{task.completed:,.0f}" + (f" of {total:,}" if total else "")
    with Progress(
        TextColumn("{task.description}", markup=False),
        BarColumn(),
        TextColumn(f"{count_format} records"),
        TimeElapsedColumn(),
        console=Console(stderr=True, markup=False, emoji=False, highlight=False),
        transient=True,
        redirect_stdout=False,
    ) as progress:
        task = progress.add_task(escape_text(description), total=total)
        yield lambda count: progress.update(task, completed=count)
