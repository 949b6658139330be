"""Quotes that delimit a CSV or TSV export, so that a truncated copy shows it.

The first row has its `execution` in quotes, and the last its `repeat`. A CSV parser returns the
same cells, so a table that a program has filtered and written again has neither delimiter.
"""

import csv
import io
import re
from collections.abc import Iterator, Sequence
from typing import TextIO

EXPORT_COLUMNS = ("worker_id", "lineage", "execution", "test_id", "metric", "repeat", "score")

# The cells of `EXPORT_COLUMNS` before `score`. The groups are the quotes of the two numbers.
_ROW_PATTERNS = {
    separator: re.compile(
        rf'(?:(?:(?:"[^"]*")+|[^"{separator}]*){separator}){{2}}("?)\d+"?{separator}' * 2
    )
    for separator in ",\t"
}


def _format_quoted_row(row: Sequence[object], column: str, separator: str) -> str:
    index, before, after = EXPORT_COLUMNS.index(column), io.StringIO(), io.StringIO()
    csv.writer(before, delimiter=separator).writerow([*row[:index], None])
    csv.writer(after, delimiter=separator).writerow([None, *row[index + 1 :]])
    return before.getvalue().removesuffix("\r\n") + f'"{row[index]}"' + after.getvalue()


def write_delimited_rows(rows: Iterator[Sequence[object]], text: TextIO, separator: str) -> None:
    """Write `rows`, which are a header and at least one row. A single row has no delimiters."""
    writer = csv.writer(text, delimiter=separator)
    writer.writerow(next(rows))
    first_row, last_row = next(rows), next(rows, None)
    if last_row is None:
        writer.writerow(first_row)
        return
    text.write(_format_quoted_row(first_row, "execution", separator))
    for row in rows:
        writer.writerow(last_row)
        last_row = row
    text.write(_format_quoted_row(last_row, "repeat", separator))


def has_export_header(line: str, separator: str) -> bool:
    """Return whether `line` is the header of an export. A writer that quotes all text alters it."""
    return separator in _ROW_PATTERNS and line.startswith(separator.join(EXPORT_COLUMNS))


def count_opened_exports(row_text: str, separator: str) -> int:
    """Return 1 for the first row of an export, -1 for its whole last row, and otherwise 0."""
    if '"' not in row_text or not (match := _ROW_PATTERNS[separator].match(row_text)):
        return 0
    count = len(match[1]) - len(match[2])
    return count if row_text.endswith(("\r", "\n")) else max(0, count)
