"""The header and cells of a CSV, TSV or Parquet file."""

import contextlib
import csv
import io
import re
import sys
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from itertools import chain, islice
from operator import itemgetter

from forkline.errors import InvalidRecordError
from forkline.importers.import_options import format_names
from forkline.importers.imported_log import format_tag_value

PARQUET_MAGIC = b"PAR1"
MAX_TITLE_ROWS = 100
_DELIMITERS = (",", "\t", ";", "|")
_END_MARKER = "\ud800"  # No decoded text has a surrogate.
_MAX_CELL_LENGTH = 2**30  # A column may hold whole transcripts; the module's default is 2**17.
_WHOLE_NUMBER = re.compile(r"(-?(?:0|[1-9]\d*))[.,]0{1,2}|(-?(?:0|[1-9]\d*))\.0+")
_NUMBER = re.compile(r"[-+]?[\d.,]*\d%?")
# Text that a spreadsheet would run as a formula. An export puts an apostrophe before it.
FORMULA_PATTERN = re.compile(r"'*\s*[-+=@]")


@dataclass(frozen=True)
class Table:
    """A header and the rows below it. Text cells are stripped, and an empty cell is None."""

    header: list[str]
    positions: list[str]  # of each row, such as "line 7"
    read_column: Callable[[int], list[object]]
    # For a row that spans lines, by position: the rows that they are if a quote is plain text.
    unquoted_rows: dict[str, list[list[str]]] = field(default_factory=dict)
    file_name: str = ""  # for messages

    def take_rows(self, indexes: Sequence[int]) -> "Table":
        """Return a table with a copy of the rows at `indexes`."""
        all_columns = map(self.read_column, range(len(self.header)))
        columns = [[cells[index] for index in indexes] for cells in all_columns]
        positions = [self.positions[index] for index in indexes]
        return replace(self, positions=positions, read_column=columns.__getitem__)


@dataclass(frozen=True)
class UnreadableCell:
    """A Parquet value that has no Python form. It equals no other cell."""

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


def _convert_text_cells(cells: Iterable[str]) -> list[object]:
    """Return None for an empty cell, and a formula without the apostrophe that guards it."""
    return [
        cell[1:] if cell[:1] == "'" and FORMULA_PATTERN.match(cell) else cell or None
        for cell in cells
    ]


def _iterate_text_rows(lines: list[str], delimiter: str) -> Iterator[tuple[range, list[str]]]:
    """Yield the line indexes and the cells of each row that is not empty."""
    # The last line ends up inside a cell if a quote is still open.
    reader = csv.reader(chain(lines, [_END_MARKER]), delimiter=delimiter, skipinitialspace=True)
    start = 0
    for cells in reader:
        if cells and cells[-1].endswith(_END_MARKER):
            if cells != [_END_MARKER]:
                yield range(start, reader.line_num), [_END_MARKER]
        elif any(cells := list(map(str.strip, cells))):
            yield range(start, reader.line_num), cells
        start = reader.line_num


def _iterate_header_candidates(lines: list[str], delimiter: str) -> Iterator[tuple[int, list[str]]]:
    """Yield the line index and cells of the first row, and of each row that only titles precede.

    A title is clearly narrower than the header, so a header that is not recognized never
    passes for a title above one of its data rows.
    """
    title_width = 0
    for indexes, cells in islice(_iterate_text_rows(lines, delimiter), MAX_TITLE_ROWS + 1):
        width = sum(map(bool, cells))
        is_wider = title_width < width and title_width <= max(2, width - 2)
        if not title_width or (is_wider and not any(map(_NUMBER.fullmatch, cells))):
            yield indexes.start, cells
        title_width = max(title_width, width)


def _build_length_error(position: str, width: int, cells: list[str]) -> InvalidRecordError:
    return InvalidRecordError(
        f"{position}: the header has {width} cells, but this row has "
        f"{len(cells)}: {format_names(list(map(repr, cells)))}"
    )


def read_text_table(data: bytes, count_known_columns: Callable[[list[str]], int]) -> Table:
    """Return a delimited table. Its header is the candidate that names the most known columns."""
    try:
        lines = io.StringIO(data.decode(), newline="").readlines()
    except UnicodeDecodeError as error:
        line_number = data.count(b"\n", 0, error.start) + 1
        raise InvalidRecordError(
            f"line {line_number}: the text is not UTF-8 ({error.reason}); save the table as UTF-8"
        ) from None
    csv.field_size_limit(max(csv.field_size_limit(), _MAX_CELL_LENGTH))
    candidates = [
        (count_known_columns(cells), -line_index, len(cells), delimiter, cells)
        for delimiter in _DELIMITERS
        for line_index, cells in _iterate_header_candidates(lines, delimiter)
    ]
    if not candidates:
        raise InvalidRecordError("the table is empty")
    known_count, negated_index, _, delimiter, header = max(candidates)
    rows: list[list[str]] = []
    table = Table(header, [], lambda index: _convert_text_cells(map(itemgetter(index), rows)))
    width = max(index for index, name in enumerate(header) if name) + 1
    # Empty cells past the header are padding, unless the last column can be empty in a shorter row.
    # An unquoted delimiter may then have shifted that column's cell there.
    max_length, longest_position, longest_cells = sys.maxsize, "", header
    # The error about an unknown header is more useful than one about the rows below it.
    for indexes, cells in _iterate_text_rows(lines, delimiter) if known_count == 2 else ():
        # Concatenated files repeat the header.
        if indexes.start <= -negated_index or cells == header:
            continue
        position = f"line {indexes.start + 1}"
        if cells == [_END_MARKER]:
            raise InvalidRecordError(f"{position}: a quote is not closed")
        if len(cells) < width or any(cells[len(header) :]):
            raise _build_length_error(position, width, cells)
        if len(cells) > len(longest_cells):
            longest_position, longest_cells = position, cells
        if len(cells) < max_length and not any(cells[len(header) - 1 :]):
            max_length = max(len(cells), len(header))
        if len(longest_cells) > max_length:
            raise _build_length_error(longest_position, width, longest_cells)
        if len(indexes) > 1:
            split_lines = [
                lines[index].split(delimiter) for index in indexes if lines[index].strip()
            ]
            full_rows = [item for item in split_lines if len(item) == len(cells)]
            if len(full_rows) > max(1, len(split_lines) / 2):
                table.unquoted_rows[position] = full_rows
        table.positions.append(position)
        rows.append(cells + [""] * (len(header) - len(cells)))
    return table


@contextlib.contextmanager
def _convert_parquet_errors() -> Iterator[None]:
    try:
        yield
    except (KeyboardInterrupt, MemoryError):
        raise
    except BaseException as error:  # The library raises plain exceptions, and panics.
        raise InvalidRecordError(f"not a readable Parquet file: {error!s:.500}") from error


def read_parquet_table(data: bytes) -> Table:
    """Return a Parquet table."""
    from arro3.io import read_parquet

    with _convert_parquet_errors():
        table = read_parquet(io.BytesIO(data)).read_all()

    def read_column(index: int) -> list[object]:
        with contextlib.suppress(InvalidRecordError), _convert_parquet_errors():
            # The library panics on an interval, at any depth, and Rust prints the panic.
            if "Interval(" not in str(table.column(index).type):
                return list(map(strip_cell, table.column(index).to_pylist()))
        return list(map(UnreadableCell, range(table.num_rows)))

    positions = [f"row {index + 1}" for index in range(table.num_rows)]
    return Table(list(table.column_names), positions, read_column)
