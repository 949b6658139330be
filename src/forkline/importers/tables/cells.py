"""A table, whatever its format, and the text of its cells. This module does not load NumPy."""

import re
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import cache, cached_property
from typing import TYPE_CHECKING, Any

from forkline.importers.model.imported_log import format_tag_value

if TYPE_CHECKING:
    from forkline.importers.tables.coded_columns import Array, Column

PARQUET_MAGIC = b"PAR1"
_WHOLE_NUMBER = re.compile(r"(-?(?:0|[1-9]\d*))[.,]0{1,2}|(-?(?:0|[1-9]\d*))\.0+")
# Text that a spreadsheet would run as a formula. An export puts an apostrophe before it.
FORMULA_PATTERN = re.compile(r"'*\s*[-+=@]")


@dataclass(frozen=True)
class Table:
    """A header and the rows below it. Text cells are stripped, and an empty cell is None."""

    header: list[str]
    columns: "list[Column]"
    row_numbers: "Array"
    format_position: Callable[[Any], str] = "row {}".format  # of a row's number
    # For a row that spans lines, by position: the rows that they are if a quote is plain text.
    unquoted_rows: dict[str, list[list[str]]] = field(default_factory=dict)
    file_name: str = ""  # for messages

    def __len__(self) -> int:
        return len(self.row_numbers)

    @cached_property
    def read_texts(self) -> "Callable[[int], Column]":
        """A function from the index of a column to the `normalize_cell` of its cells."""
        columns = self.columns
        return cache(lambda index: columns[index].format_values(normalize_cell))

    def get_position(self, row: int) -> str:
        """Return a text such as "line 7"."""
        return self.format_position(self.row_numbers[row])

    def take_rows(self, rows: "Array") -> "Table":
        """Return a table with the rows that a slice, a mask or an array of indexes selects."""
        columns = [column.take_rows(rows) for column in self.columns]
        return replace(self, columns=columns, row_numbers=self.row_numbers[rows])


@dataclass(frozen=True)
class UnreadableCell:
    """An Arrow value that has no Python form. It equals no other cell."""

    row_index: int


def normalize_column_name(name: str) -> str:
    """Return `name` in a form in which "Task ID" and "taskId" equal "task_id"."""
    words = re.sub(r"(?<=[a-z])(?=[A-Z])", "_", name.strip())
    return re.sub(r"[\s_-]+", "_", words.casefold())


def format_cell(cell: object) -> str | None:
    """Return the text of a cell, or None if it is empty."""
    if isinstance(cell, str):
        return cell
    if isinstance(cell, bytes):
        return cell.decode(errors="backslashreplace") or None
    return format_tag_value(cell) if isinstance(cell, float | None) else str(cell)


def normalize_cell(cell: object) -> str | None:
    """Return the text of a cell, with 7.0 as 7. One NaN makes pandas write integers as floats."""
    text = cell if type(cell) is str else format_cell(cell)
    match = _WHOLE_NUMBER.fullmatch(text) if text and text[-1] == "0" else None
    return match[1] or match[2] if match else text


def strip_cell(cell: object) -> object:
    """Return text without its outer spaces, or None if nothing remains."""
    return cell.strip() or None if isinstance(cell, str) else cell
