"""What each row of one table is: its test, worker, repeat and metric."""

import json
import re
from collections.abc import Callable, Sequence
from functools import cached_property
from typing import NamedTuple, TypeVar

import numpy as np

from forkline.errors import InvalidRecordError
from forkline.importers.model.file_errors import name_file_in_errors
from forkline.importers.model.import_options import ImportOptions
from forkline.importers.model.imported_log import shorten_name
from forkline.importers.tables.cells import Table, UnreadableCell, format_cell
from forkline.importers.tables.coded_columns import (
    Array,
    Column,
    combine_columns,
    concatenate_columns,
    find_first_row,
    group_rows,
    index_within_runs,
    sort_rows,
)
from forkline.importers.tables.columns import ROW_COLUMN, TableHeader, find_columns
from forkline.importers.tables.scores import is_score
from forkline.records.validation import build_field_error, prefix_error

T = TypeVar("T")
NUMBERED_ID = re.compile(r"(\D*)(\d+)")
_ROUNDED_NUMBER = re.compile(r"-?\d([.,]\d+)?[eE]\+\d\d")  # a long integer that became a float
_MAX_EXACT_FLOAT = 2**53


class WorkerKey(NamedTuple):
    """The cells that are equal in all rows of one worker."""

    worker_id: str | None
    lineage: tuple[str, ...]
    model: str | None
    execution: str | None  # in an export: the number of the worker's record


def _parse_lineage(cells: Sequence[object]) -> tuple[str, ...]:
    """Return the path in several cells, or in one: a list, a JSON array, or names and slashes."""
    if len(cells) == 1 and isinstance(cell := cells[0], str | list):
        try:
            is_array = isinstance(cell, str) and cell.startswith("[")
            cells = json.loads(str(cell)) if is_array else cell
        except (ValueError, RecursionError):
            raise build_field_error("lineage", "a JSON array or a path with /", cell) from None
        if isinstance(cells, str):
            cells = cells.split("/")
    return tuple(text for cell in cells if (text := format_cell(cell)))


class TableRows:
    """The rows of one file. Each column has one cell for each row."""

    def __init__(self, table: Table, options: ImportOptions) -> None:
        self.table, self.options, self.header = table, options, TableHeader(table.header)
        self._texts: dict[int | None, Column] = {None: Column.from_constant(None, len(table))}
        with name_file_in_errors(table.file_name):
            self.columns = columns = find_columns(table, options)
            self._check_quotes()
            keys = list(map(self._require_texts, columns.tests))
            self.test_ids = combine_columns(keys, lambda *cells: shorten_name("/".join(cells)))
            self.metrics = self.read_texts(None)
            if columns.metric is not None:
                self.metrics = self._require_texts(columns.metric)
            self.workers = self._read_worker_keys()
        if ROW_COLUMN in options.repeat_columns:
            self._number_rows()

    @cached_property
    def repeat_names(self) -> Column:
        """The cells of the repeat columns, as in "seed=7,trial=2". Empty without such a column."""
        names = self.header.normalized_names
        indexes = sorted(self.columns.repeats, key=names.__getitem__)

        def format_cells(*cells: str | None) -> str:
            pairs = zip(indexes, cells, strict=True)
            return ",".join(f"{names[index]}={cell}" for index, cell in pairs if cell is not None)

        if not indexes:
            return Column.from_constant("", len(self.table))
        return combine_columns(list(map(self.read_texts, indexes)), format_cells)

    @cached_property
    def counter_prefix(self) -> str | None:
        """The text before the number, if every test ID is that text and a number."""
        matches = map(NUMBERED_ID.fullmatch, self.test_ids.iterate_values())
        prefixes = {match and match[1] for match in matches}
        return prefixes.pop() if len(prefixes) == 1 else None

    @cached_property
    def free_columns(self) -> dict[str, int]:
        """The index of each column that does not identify an attempt, by its normalized name."""
        names = self.header.normalized_names
        return {
            names[index]
            if names[index] and names.count(names[index]) == 1
            else f"column {index + 1}": index
            for index in (*self.columns.tags.values(), *self.columns.others)
        }

    def read_texts(self, index: int | None) -> Column:
        """Return the text of each cell. If `index` is None, all cells are empty."""
        if index is not None and index not in self._texts:
            # The IDs of an export are text, and must match those of its run.
            self._texts[index] = (
                self.table.columns[index].format_values(format_cell)
                if self.header.is_export
                else self.table.read_texts(index)
            )
        return self._texts[index]

    def list_attempt_columns(self) -> list[Column]:
        """Return what identifies each row's attempt. The rows of its metrics have it in common."""
        return [self.test_ids, self.workers, self.repeat_names, self.read_texts(self.columns.retry)]

    def get_column_names(self, indexes: Sequence[int]) -> list[str]:
        """Return the names that the header has at `indexes`."""
        return [self.header.names[index] for index in indexes]

    def _number_rows(self) -> None:
        """Set `ROW_COLUMN` to the number of earlier rows with the same test and other roles."""
        columns, row_column = self.columns, self.header.names.index(ROW_COLUMN)
        indexes = {*columns.repeats, columns.retry} - {row_column}
        # Each value of `where`, such as a metric's name, numbers its rows from 0.
        indexes |= {
            index
            for index in map(columns.tags.__getitem__, self.options.where)
            if self.read_texts(index).codes.all()
        }
        key_columns = self.test_ids, self.workers, self.metrics, *map(self.read_texts, indexes)
        groups, _ = group_rows(*(column.codes for column in key_columns))
        counts, numbers = np.bincount(groups), np.empty_like(groups)
        numbers[sort_rows(groups)] = index_within_runs(counts) + 1
        self._texts[row_column] = Column(numbers, [None, *map(str, range(counts.max(initial=0)))])

    def check_readable(self, index: int) -> None:
        if len(self.table) and isinstance(self.table.columns[index][0], UnreadableCell):
            raise InvalidRecordError(f"column {self.header.names[index]!r} has an unreadable type")

    def _require_texts(self, index: int) -> Column:
        """Return the cells of a column that identifies a test, a worker or a metric."""
        self.check_readable(index)
        name, cells = self.header.names[index], self.table.columns[index]
        self._texts[index] = texts = self.read_texts(index).map_values(str)  # formats numbers once
        header_cell = name if index in self.columns.tests else None
        is_invalid = texts.match_rows({None, header_cell}.__contains__)
        if not self.header.is_export:
            is_invalid |= texts.match_rows(
                lambda x: x and "+" in x and _ROUNDED_NUMBER.fullmatch(x)
            )
            is_invalid |= cells.match_rows(
                lambda x: type(x) is float and abs(x) >= _MAX_EXACT_FLOAT
            )
        if (row := find_first_row(is_invalid)) is None:
            return texts
        if (text := texts[row]) is None:
            problem = f"column {name!r} is empty"
        elif text == header_cell:
            problem = f"{name!r} is also a cell of its column, so the table may lack a header"
        else:
            problem = f"{name} {text!r} was rounded by a spreadsheet; save the column as text"
        raise InvalidRecordError(f"{self.table.get_position(row)}: {problem}")

    def _check_quotes(self) -> None:
        """Refuse a quoted cell whose lines would be rows in a file that does not quote cells."""
        index, score_values = self.columns.scores[0], self.options.score_values
        for position, rows in self.table.unquoted_rows.items():
            if all(is_score(row[index].strip() or None, score_values) for row in rows):
                raise InvalidRecordError(
                    f"{position}: a quote joins {len(rows):,} lines that each look like a row; "
                    "save the table with quoted cells, or as Parquet"
                )

    def _read_worker_keys(self) -> Column:
        """Return the `WorkerKey` of each row. The values are in the order of their first rows."""
        columns, header = self.columns, self.header
        worker_ids = Column.from_constant(self.options.worker_id, len(self.table))
        if columns.worker is not None:
            worker_ids = self._require_texts(columns.worker)
        for index in (*columns.lineage, *columns.tags.values()):
            self.check_readable(index)
        # A single column may hold lists.
        read_level = self.read_texts if columns.lineage[1:] else self.table.columns.__getitem__
        levels = list(map(read_level, columns.lineage)) or [self.read_texts(None)]
        try:
            lineages = combine_columns(levels, lambda *cells: _parse_lineage(cells))
        except InvalidRecordError:
            for row in group_rows(levels[0].codes)[1]:
                try:
                    _parse_lineage([levels[0][row]])
                except InvalidRecordError as error:
                    raise prefix_error(error, self.table.get_position(row)) from None
            raise
        executions = self.read_texts(header.names.index("execution") if header.is_export else None)

        def build_key(worker_id: str, lineage: tuple[str], execution: str, *models: str) -> object:
            return WorkerKey(worker_id, lineage, "@".join(filter(None, models)) or None, execution)

        models = map(self.read_texts, columns.models)
        return combine_columns([worker_ids, lineages, executions, *models], build_key)


def join_columns(tables: Sequence[T], read_column: Callable[[T], Column]) -> Column:
    """Return one column of the rows of all `tables`."""
    return concatenate_columns(map(read_column, tables))


def join_keys(tables: Sequence[T], read_columns: Callable[[T], Sequence[Column]]) -> list[Array]:
    """Return the codes of several columns of the rows of all `tables`."""
    return [concatenate_columns(x).codes for x in zip(*map(read_columns, tables), strict=True)]


def locate_row(tables: Sequence[TableRows], row: int) -> tuple[TableRows, int]:
    """Return the table of a row of `join_columns`, and its index there."""
    for rows in tables:
        if row < len(rows.table):
            break
        row -= len(rows.table)
    return rows, row
