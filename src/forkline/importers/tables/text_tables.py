"""The reader of CSV and TSV files."""

import csv
import io
import re
import sys
from array import array
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from itertools import chain, islice, tee

import numpy as np

from forkline.errors import InvalidRecordError
from forkline.importers.model.import_options import format_names
from forkline.importers.model.json_values import iterate_line_blocks
from forkline.importers.tables.cells import FORMULA_PATTERN, Table
from forkline.importers.tables.coded_columns import Column, concatenate_columns

MAX_TITLE_ROWS = 100
_DELIMITERS = (",", "\t", ";", "|")
_END_MARKER = "\ud800"  # No decoded text has a surrogate.
_MAX_CELL_LENGTH = 2**30  # A column may hold whole transcripts; the module's default is 2**17.
_NUMBER = re.compile(r"[-+]?[\d.,]*\d%?")
_BATCH_CELL_COUNT = 2**16


def _convert_text_cell(cell: str) -> str | None:
    """Return None for an empty cell, and a formula without the apostrophe that guards it."""
    return cell[1:] if cell[:1] == "'" and FORMULA_PATTERN.match(cell) else cell or None


def _decode_lines(chunks: Iterable[bytes]) -> Iterator[list[str]]:
    """Yield the lines of UTF-8 text with their ends, in batches."""
    for line_count, block in iterate_line_blocks(chunks):
        try:
            yield io.StringIO(block.decode(), newline="").readlines()
        except UnicodeDecodeError as error:
            line_number = line_count + block.count(b"\n", 0, error.start) + 1
            raise InvalidRecordError(
                f"line {line_number}: the text is not UTF-8 ({error.reason}); "
                "save the table as UTF-8"
            ) from None


def _iterate_header_candidates(
    lines: Iterator[str], delimiter: str
) -> Iterator[tuple[int, list[str]]]:
    """Yield the line index and cells of the first row, and of each row that only titles precede.

    A title is clearly narrower than the header, so a header that is not recognized never
    passes for a title above one of its data rows.
    """
    reader = csv.reader(chain(lines, [_END_MARKER]), delimiter=delimiter, skipinitialspace=True)
    title_width = row_count = start = 0
    for cells in reader:
        if cells != [_END_MARKER] and any(cells := list(map(str.strip, cells))):
            cells = [_END_MARKER] if cells[-1].endswith(_END_MARKER) else cells
            width = sum(map(bool, cells))
            is_wider = title_width < width and title_width <= max(2, width - 2)
            if not title_width or (is_wider and not any(map(_NUMBER.fullmatch, cells))):
                yield start, cells
            title_width = max(title_width, width)
            if (row_count := row_count + 1) > MAX_TITLE_ROWS:
                return
        start = reader.line_num


def _build_length_error(position: str, width: int, cells: list[str]) -> InvalidRecordError:
    return InvalidRecordError(
        f"{position}: the header has {width} cells, but this row has "
        f"{len(cells)}: {format_names(list(map(repr, cells)))}"
    )


def _read_rows(lines: Iterator[str], delimiter: str, header: list[str], header_index: int) -> Table:
    """Return the rows below the header, which starts at the line `header_index`."""
    lines, raw_lines = tee(islice(lines, header_index, None))
    # The last line ends up inside a cell if a quote is still open.
    reader = csv.reader(chain(lines, [_END_MARKER]), delimiter=delimiter, skipinitialspace=True)
    length, width = len(header), max(index for index, name in enumerate(header) if name) + 1
    # Empty cells past the header are padding, unless the last column can be empty in a shorter row.
    # An unquoted delimiter may then have shifted that column's cell there.
    max_length, longest_position, longest_cells = sys.maxsize, "", header
    batches: list[list[Column]] = []
    batch, starts, end, unquoted_rows = list[str](), array("q"), 0, {}
    for cells in reader:
        start, end, line = end, reader.line_num, next(raw_lines, "")
        may_limit_length = max_length > length == len(cells) and not cells[-1].strip()
        if len(cells) != length or end > start + 1 or may_limit_length or not (start and line):
            row_lines = [line, *islice(raw_lines, end - start - 1)]
            position = f"line {header_index + start + 1}"
            if not any(cells := list(map(str.strip, cells))) or cells in (header, [_END_MARKER]):
                continue
            if cells[-1].endswith(_END_MARKER):
                raise InvalidRecordError(f"{position}: a quote is not closed")
            if len(cells) < width or any(cells[length:]):
                raise _build_length_error(position, width, cells)
            if len(cells) > len(longest_cells):
                longest_position, longest_cells = position, cells
            if len(cells) < max_length and not any(cells[length - 1 :]):
                max_length = max(len(cells), length)
            if len(longest_cells) > max_length:
                raise _build_length_error(longest_position, width, longest_cells)
            if len(row_lines) > 1:
                split_lines = [item.split(delimiter) for item in row_lines if item.strip()]
                full_rows = [item for item in split_lines if len(item) == len(cells)]
                if len(full_rows) > max(1, len(split_lines) / 2):
                    unquoted_rows[position] = full_rows
            cells = cells[:length] + [""] * (length - len(cells))
        starts.append(start)
        batch += cells
        if len(batch) >= _BATCH_CELL_COUNT:
            batches.append([Column.from_keys(batch[index::length]) for index in range(length)])
            batch.clear()
    batches.append([Column.from_keys(batch[index::length]) for index in range(length)])
    columns = [concatenate_columns(x).map_values(str.strip) for x in zip(*batches, strict=True)]
    # Concatenated files repeat the header.
    is_header = np.ones(len(starts), np.bool_)
    for name, column in zip(header, columns, strict=True):
        is_header &= is_header.any() and column.match_rows({name}.__contains__)
    columns = [column.map_values(_convert_text_cell) for column in columns]
    numbers = np.add(starts, header_index + 1, dtype=np.int32)
    table = Table(header, columns, numbers, "line {}".format, unquoted_rows)
    return table.take_rows(~is_header) if is_header.any() else table


def read_text_table(
    chunks: Iterable[bytes], count_known_columns: Callable[[list[str]], int]
) -> Table:
    """Return a delimited table. Its header is the candidate that names the most known columns."""
    csv.field_size_limit(max(csv.field_size_limit(), _MAX_CELL_LENGTH))
    batches = _decode_lines(chunks)
    lines, *copies = tee(chain.from_iterable(batches), 1 + len(_DELIMITERS))
    try:
        candidates = [
            (count_known_columns(cells), -line_index, len(cells), delimiter, cells)
            for delimiter in _DELIMITERS
            for line_index, cells in _iterate_header_candidates(copies.pop(), delimiter)
        ]
        if not candidates:
            raise InvalidRecordError("the table is empty")
        known_count, negated_index, _, delimiter, header = max(candidates)
        # The error about an unknown header is more useful than one about the rows below it.
        rows = lines if known_count == 2 else iter(())
        return _read_rows(rows, delimiter, header, -negated_index)
    finally:
        deque(batches, 0)  # So is the error about the encoding.
