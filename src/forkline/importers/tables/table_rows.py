"""What each row of one table is: its test, worker, repeat and metric."""

import functools
import itertools
import json
import re
from collections import defaultdict
from collections.abc import Hashable, Iterator, Sequence
from functools import cached_property
from types import NoneType
from typing import NamedTuple

from forkline.errors import InvalidRecordError
from forkline.importers.file_errors import name_file_in_errors
from forkline.importers.import_options import ImportOptions
from forkline.importers.imported_log import shorten_name
from forkline.importers.tables.cells import Table, UnreadableCell, format_cell, normalize_cell
from forkline.importers.tables.columns import ROW_COLUMN, TableHeader, find_columns
from forkline.importers.tables.scores import is_score
from forkline.records.validation import build_field_error, prefix_error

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
    """The rows of one file. Each list has one item for each row."""

    def __init__(self, table: Table, options: ImportOptions) -> None:
        self.table, self.options, self.header = table, options, TableHeader(table.header)
        self.read_texts = functools.cache(self._format_column)
        with name_file_in_errors(table.file_name):
            self.columns = columns = find_columns(table, options)
            self._check_quotes()
            keys = zip(*map(self._require_texts, columns.tests), strict=True)
            self.test_ids = [shorten_name("/".join(cells)) for cells in keys]
            self.metrics: Sequence[str | None] = self.read_texts(None)
            if columns.metric is not None:
                self.metrics = self._require_texts(columns.metric)
            self.workers = self._read_worker_keys()
        if ROW_COLUMN in options.repeat_columns:
            self._number_rows()

    @cached_property
    def repeat_names(self) -> list[str]:
        """The cells of the repeat columns, as in "seed=7,trial=2". Empty without such a column."""
        names = self.header.normalized_names
        indexes = sorted(self.columns.repeats, key=names.__getitem__)

        @functools.cache
        def format_cells(cells: tuple[str | None, ...]) -> str:
            pairs = zip(indexes, cells, strict=True)
            return ",".join(f"{names[index]}={cell}" for index, cell in pairs if cell is not None)

        rows = zip(*map(self.read_texts, indexes), strict=True)
        return list(map(format_cells, rows)) if indexes else [""] * len(self.test_ids)

    @cached_property
    def counter_prefix(self) -> str | None:
        """The text before the number, if every test ID is that text and a number."""
        matches = map(NUMBERED_ID.fullmatch, set(self.test_ids))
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

    def list_attempts(self) -> list[Hashable]:
        """Return what identifies each row's attempt. The rows of its metrics have it in common."""
        retries = self.read_texts(self.columns.retry)
        return list(zip(self.test_ids, self.workers, self.repeat_names, retries, strict=True))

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
            if None not in self.read_texts(index)
        }
        counters: dict[Hashable, Iterator[int]] = defaultdict(itertools.count)
        key_columns = self.test_ids, self.workers, self.metrics, *map(self.read_texts, indexes)
        numbers = [next(counters[key]) for key in zip(*key_columns, strict=True)]
        self.read_texts(row_column)[:] = map(str, numbers)

    def _build_error(self, row_index: int, problem: str) -> InvalidRecordError:
        return InvalidRecordError(f"{self.table.positions[row_index]}: {problem}")

    def _format_column(self, index: int | None) -> list[str | None]:
        """Return the text of each cell. If `index` is None, all cells are empty."""
        if index is None:
            return [None] * len(self.table.positions)
        # The IDs of an export are text, and must match those of its run.
        format_ = format_cell if self.header.is_export else normalize_cell
        return list(map(format_, self.table.read_column(index)))

    def check_readable(self, index: int) -> None:
        if any(isinstance(cell, UnreadableCell) for cell in self.table.read_column(index)[:1]):
            raise InvalidRecordError(f"column {self.header.names[index]!r} has an unreadable type")

    def _require_texts(self, index: int) -> list[str]:
        """Return the cells of a column that identifies a test, a worker or a metric."""
        self.check_readable(index)
        name, cells, texts = self.header.names[index], self.table.read_column(index), []
        for row_index, text in enumerate(self.read_texts(index)):
            if text is None:
                raise self._build_error(row_index, f"column {name!r} is empty")
            if text == name and index in self.columns.tests:
                problem = f"{name!r} is also a cell of its column, so the table may lack a header"
                raise self._build_error(row_index, problem)
            is_large_float = (
                isinstance(cell := cells[row_index], float) and abs(cell) >= _MAX_EXACT_FLOAT
            )
            is_rounded = is_large_float or ("+" in text and _ROUNDED_NUMBER.fullmatch(text))
            if is_rounded and not self.header.is_export:
                problem = f"{name} {text!r} was rounded by a spreadsheet; save the column as text"
                raise self._build_error(row_index, problem)
            texts.append(text)
        return texts

    def _check_quotes(self) -> None:
        """Refuse a quoted cell whose lines would be rows in a file that does not quote cells."""
        index, score_values = self.columns.scores[0], self.options.score_values
        for position, rows in self.table.unquoted_rows.items():
            if all(is_score(row[index].strip() or None, score_values) for row in rows):
                raise InvalidRecordError(
                    f"{position}: a quote joins {len(rows):,} lines that each look like a row; "
                    "save the table with quoted cells, or as Parquet"
                )

    def _read_worker_keys(self) -> list[WorkerKey]:
        columns, empty = self.columns, self.read_texts(None)
        worker_ids: Sequence[str | None] = [self.options.worker_id] * len(empty)
        if columns.worker is not None:
            worker_ids = self._require_texts(columns.worker)
        for index in (*columns.lineage, *columns.tags.values()):
            self.check_readable(index)
        # A single column may hold lists.
        lineage_columns: list[Sequence[object]] = [
            self.read_texts(index) if len(columns.lineage) > 1 else self.table.read_column(index)
            for index in columns.lineage
        ]
        model_columns = list(map(self.read_texts, columns.models))
        header = self.header
        executions = self.read_texts(header.names.index("execution")) if header.is_export else empty
        keys: list[WorkerKey] = []
        key_columns = [worker_ids, executions, *model_columns, *lineage_columns]
        previous_cells = None
        for index, row_cells in enumerate(zip(*key_columns, strict=True)):
            # A worker's rows are usually adjacent. Equal cells of other types can differ as text.
            if row_cells == previous_cells:
                keys.append(keys[-1])
                continue
            previous_cells = row_cells if {str, NoneType}.issuperset(map(type, row_cells)) else None
            try:
                lineage = _parse_lineage([cells[index] for cells in lineage_columns])
            except InvalidRecordError as error:
                raise prefix_error(error, self.table.positions[index]) from None
            model = "@".join(filter(None, (texts[index] for texts in model_columns)))
            keys.append(WorkerKey(worker_ids[index], lineage, model or None, executions[index]))
        return keys
