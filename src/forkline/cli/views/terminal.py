"""Tables. No string passes through Rich's markup parser."""

import sys
from collections.abc import Iterable, Sequence
from typing import TypeAlias

from rich.console import Console, RenderableType
from rich.table import Table
from rich.text import Text

from forkline.cli.views.text import escape_text

Cell: TypeAlias = str | Text

UNWRAPPED_WIDTH = 4096


def build_text(text: str, style: str = "") -> Text:
    """Return `text` as literal, printable text."""
    return Text(escape_text(text), style)


def build_table(
    headers: Sequence[str], rows: Iterable[Sequence[Cell]], title: str | None = None
) -> Table:
    """Return a borderless table. A header that ends in ">" aligns its column to the right."""
    table = Table(
        box=None,
        pad_edge=False,
        show_header=any(header.removesuffix(">") for header in headers),
        header_style="dim",
        title=build_text(title, "bold") if title else None,
        title_justify="left",
        min_width=len(title or ""),
    )
    for header in headers:
        name = header.removesuffix(">")
        table.add_column(name, justify="left" if name == header else "right", overflow="fold")
    for row in rows:
        table.add_row(*(cell if isinstance(cell, Text) else build_text(cell) for cell in row))
    return table


def print_sections(*sections: RenderableType) -> None:
    """Print `sections` with blank lines between them. Lines wrap only on a terminal."""
    width = None if sys.stdout.isatty() else UNWRAPPED_WIDTH
    console = Console(markup=False, emoji=False, highlight=False, width=width)
    with console.capture() as capture:
        for index, section in enumerate(sections):
            console.line(1 if index else 0)
            console.print(build_text(section) if isinstance(section, str) else section)
    # Rich pads every row of a table to the same width.
    print("\n".join(line.rstrip() for line in capture.get().splitlines()), flush=True)
