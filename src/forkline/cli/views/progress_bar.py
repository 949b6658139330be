"""A progress bar. Rich is loaded only on a terminal, because its import slows short commands."""

import contextlib
import sys
from collections.abc import Callable, Iterator
from contextvars import ContextVar

from forkline.cli.views.text import escape_text

_IS_SHOWN = ContextVar("is_progress_shown", default=False)


@contextlib.contextmanager
def show_progress(
    description: str, total: int | None = None, unit: str | None = "records"
) -> Iterator[Callable[[int], None]]:
    """Show a bar on standard error if it is a terminal. Yields a setter of the count of `unit`.

    A bar inside another one is not shown.
    """
    if _IS_SHOWN.get() or not sys.stderr.isatty():
        yield lambda count: None
        return
    from rich.console import Console
    from rich.progress import BarColumn, Progress, TextColumn, TimeElapsedColumn

    count_format = "{task.completed:,.0f}" + (f" of {total:,}" if total else "")
    with Progress(
        TextColumn("{task.description}", markup=False),
        BarColumn(),
        TextColumn(f"{count_format} {unit}" if unit else ""),
        TimeElapsedColumn(),
        console=Console(stderr=True, markup=False, emoji=False, highlight=False),
        transient=True,
        redirect_stdout=False,
    ) as progress:
        task = progress.add_task(escape_text(description), total=total)
        token = _IS_SHOWN.set(True)
        try:
            yield lambda count: progress.update(task, completed=count)
        finally:
            _IS_SHOWN.reset(token)
