"""The tables of the terminal as GitHub Flavored Markdown."""

import re
from collections.abc import Iterable

from rich.table import Table

from forkline.cli.text import escape_text

# Has no markup, mention, reference, emoji code or link.
_PLAIN_TEXT = re.compile(r"(?!.*www\.)[A-Za-z0-9 ,.;%()+=^-]*", re.IGNORECASE)


def format_cell(text: str) -> str:
    """Return `text` so that a table cell shows it literally.

    A code span is the one form in which GitHub also leaves @names, #numbers and URLs alone.
    """
    text = escape_text(text).strip()
    if _PLAIN_TEXT.fullmatch(text):
        return text
    fence = "`" * (1 + max(map(len, re.findall("`+", text)), default=0))
    padding = " " if "`" in text else ""
    return fence + padding + text.replace("|", r"\|") + padding + fence


def _format_row(cells: Iterable[object]) -> str:
    return "| " + " | ".join(format_cell(str(cell)) for cell in cells) + " |"


def format_table(table: Table) -> str:
    """Return `table` with its title."""
    columns = table.columns
    alignments = ["--:" if column.justify == "right" else "---" for column in columns]
    lines = [f"#### {format_cell(str(table.title))}", ""] if table.title else []
    lines += [_format_row(column.header for column in columns), f"|{'|'.join(alignments)}|"]
    lines += map(_format_row, zip(*(column.cells for column in columns), strict=True))
    return "\n".join(lines)
