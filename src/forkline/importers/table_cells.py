"""The header and cells of a CSV, TSV or Parquet file."""

import csv
import io
import re
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from itertools import chain, islice
from typing import TypeAlias

from forkline.errors import InvalidRecordError
from forkline.importers.import_options import format_names

PARQUET_MAGIC = b"PAR1"
MAX_TITLE_ROWS = 100
_DELIMITERS = (",", "\t", ";", "|")
_END_MARKER = "\ud800"  # No decoded text has a surrogate.
_MAX_CELL_LENGTH = 2**30  # A column may hold whole transcripts; the module's default is 2**17.
# Text that a spreadsheet would run as a formula. An export puts an apostrophe before it.
FORMULA_PATTERN = re.compile(r"'*\s*[-+=@]")

Row: TypeAlias = tuple[str, Sequence[object]]  # a position such as "line 7", and the cells


@dataclass(frozen=True)
class Table:
    """A header and the rows below it. Text cells are stripped, and an empty cell is None."""

    header: list[str]
    read_rows: Callable[[Sequence[int]], Iterator[Row]]  # with the cells of these columns only


def normalize_column_name(name: str) -> str:
    """Return `name` in a form in which "Task ID" equals "task_id"."""
    return re.sub(r"[\s_-]+", "_", name.strip().casefold())


def _strip_cell(cell: object) -> object:
    return cell.strip() or None if isinstance(cell, str) else cell


def _unguard_formula(cell: str) -> str | None:
    return cell[1:] if cell.startswith("'") and FORMULA_PATTERN.match(cell) else cell or None


def _iterate_text_rows(text: str, delimiter: str) -> Iterator[tuple[int, list[str]]]:
    """Yield the first line number and the cells of each row that is not empty."""
    # The last line ends up inside a cell if a quote is still open.
    lines = chain(io.StringIO(text, newline=""), [_END_MARKER])
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True)
    line_number = 1
    for cells in reader:
        if cells and cells[-1].endswith(_END_MARKER):
            if cells != [_END_MARKER]:
                yield line_number, [_END_MARKER]
        elif any(cells := [cell.strip() for cell in cells]):
            yield line_number, cells
        line_number = reader.line_num + 1


def read_text_table(data: bytes, count_known_columns: Callable[[list[str]], int]) -> Table:
    """Return a delimited table. Its header is the first row that names the most known columns."""
    try:
        text = data.decode()
    except UnicodeDecodeError as error:
        line_number = data.count(b"\n", 0, error.start) + 1
        raise InvalidRecordError(
            f"line {line_number}: the text is not UTF-8 ({error.reason}); save the table as UTF-8"
        ) from None
    csv.field_size_limit(max(csv.field_size_limit(), _MAX_CELL_LENGTH))
    candidates = [
        (count_known_columns(cells), -line_number, len(cells), delimiter, cells)
        for delimiter in _DELIMITERS
        for line_number, cells in islice(_iterate_text_rows(text, delimiter), MAX_TITLE_ROWS + 1)
    ]
    if not candidates:
        raise InvalidRecordError("the table is empty")
    _, negated_line_number, _, delimiter, header = max(candidates)

    def read_rows(indexes: Sequence[int]) -> Iterator[Row]:
        width = max(index for index, name in enumerate(header) if name) + 1
        for line_number, cells in _iterate_text_rows(text, delimiter):
            # Concatenated files repeat the header.
            if line_number <= -negated_line_number or cells == header:
                continue
            if cells == [_END_MARKER]:
                raise InvalidRecordError(f"line {line_number}: a quote is not closed")
            if len(cells) < width or any(cells[len(header) :]):
                raise InvalidRecordError(
                    f"line {line_number}: the header has {width} cells, but this row has "
                    f"{len(cells)}: {format_names(list(map(repr, cells)))}"
                )
            yield f"line {line_number}", [_unguard_formula(cells[index]) for index in indexes]

    return Table(header, read_rows)


def read_parquet_table(data: bytes) -> Table:
    """Return a Parquet table."""
    from arro3.io import read_parquet

    try:
        table = read_parquet(io.BytesIO(data)).read_all()
    except Exception as error:  # The library raises plain exceptions.
        raise InvalidRecordError(f"not a readable Parquet file: {error!s:.500}") from error

    def read_column(index: int) -> list[object]:
        try:
            return list(map(_strip_cell, table.column(index).to_pylist()))
        except Exception as error:
            name = table.column_names[index]
            raise InvalidRecordError(f"column {name!r} is not readable: {error!s:.500}") from error

    def read_rows(indexes: Sequence[int]) -> Iterator[Row]:
        for number, cells in enumerate(zip(*map(read_column, indexes), strict=True), start=1):
            if any(cell is not None for cell in cells):
                yield f"row {number}", cells

    return Table(list(table.column_names), read_rows)
