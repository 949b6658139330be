"""The tables of the terminal as GitHub Flavored Markdown."""

import re
from collections.abc import Iterable

from rich.table import Table

from forkline.cli.views.text import escape_text

# Has no markup, mention, reference, emoji code or link.
_PLAIN_TEXT = re.compile(r"(?!.*www\.)[A-Za-z0-9 ,.;%()+=^-]*", re.IGNORECASE)


def _format_text(text: str) -> str:
    """Return `text` so that it is shown literally.

    A code span is the one form in which GitHub also leaves @names, #numbers and URLs alone.
    """
    text = escape_text(text).strip()
    if _PLAIN_TEXT.fullmatch(text):
        return text
    fence = "`" * (1 + max(map(len, re.findall("`+", text)), default=0))
    padding = " " if "`" in text else ""
    return fence + padding + text + padding + fence


def _format_row(cells: Iterable[object]) -> str:
    return "| " + " | ".join(_format_text(str(cell)).replace("|", r"\|") for cell in cells) + " |"


def _format_table(table: Table) -> str:
    """Return `table` with its title."""
    columns = table.columns
    alignments = ["--:" if column.justify == "right" else "---" for column in columns]
    lines = [f"#### {_format_text(str(table.title))}", ""] if table.title else []
    lines += [_format_row(column.header for column in columns), f"|{'|'.join(alignments)}|"]
    lines += map(_format_row, zip(*(column.cells for column in columns), strict=True))
    return "\n".join(lines)


def print_report(heading: str, sentences: Iterable[str], tables: Iterable[Table]) -> None:
    """Print a report for a pull request."""
    blocks = [f"### {heading}", *map(_format_text, sentences), *map(_format_table, tables)]
    print("\n\n".join(blocks), flush=True)
