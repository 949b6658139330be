"""Tables in JSON: a sequence or an array of rows, an object of rows by test, or one of columns."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import chain, islice, repeat
from operator import methodcaller
from typing import Any

import numpy as np

from forkline.errors import InvalidRecordError, LimitExceededError
from forkline.importers.model.json_values import iterate_json_batches
from forkline.importers.tables.cells import Table, strip_cell
from forkline.importers.tables.coded_columns import Column, concatenate_columns
from forkline.records.export_mark import INCOMPLETE_EXPORT_FIELD

MAX_COLUMN_COUNT = 1000
MAX_NESTED_KEY_COUNT = 64  # An object with more distinct keys is data, and stays one cell.
_SWE_BENCH_KEY = "patch_successfully_applied"
_SWE_BENCH_GAP = "SWE-bench writes no report.json after an error; pass the report of the whole run"


def _list_rows(
    document: Any, count_known_columns: Callable[[list[str]], int]
) -> tuple[list[Any], Callable[[int], str]]:
    """Return the rows of a file that is one JSON value, and the position of each from 1."""
    if isinstance(document, dict):
        types, is_header = set(map(type, document.values())), count_known_columns([*document]) == 2
        if is_header and types <= {dict, list}:  # as pandas writes a table
            rows: dict[object, dict[str, Any]] = {}
            for name, cells in document.items():
                for key, cell in cells.items() if isinstance(cells, dict) else enumerate(cells):
                    rows.setdefault(key, {})[name] = cell
            document = list(rows.values())
        elif types == {dict}:
            positions = ["", *(f"key {key!r:.100}" for key in document)]
            return [{"test_id": key} | row for key, row in document.items()], positions.__getitem__
    return document if isinstance(document, list) else [document], "row {}".format


def split_column(name: str, column: Column) -> Iterator[tuple[str, Column]]:
    """Yield a column NAME.KEY for each key of a column of objects, or else the column itself."""
    has_objects = all(isinstance(cell, dict) for cell in column.iterate_values())
    keys = dict.fromkeys(chain.from_iterable(column.iterate_values()) if has_objects else ())
    if 0 < len(keys) <= MAX_NESTED_KEY_COUNT:
        for key in keys:
            yield f"{name}.{key}", column.map_values(methodcaller("get", key))
    else:
        yield name, column


def _check_rows(rows: list[Any], positions: Iterable[str]) -> None:
    if {dict}.issuperset(map(type, rows)) and all(map(any, map(dict.values, rows))):
        return
    for position, row in zip(positions, rows, strict=True):
        if not isinstance(row, dict):
            raise InvalidRecordError(f"{position}: a row must be a JSON object, got {row!r:.100}")
        if all(value in (None, "") for value in row.values()):  # It may be a task that crashed.
            raise InvalidRecordError(
                f"{position}: a row must have a test ID, and null for a missing score, "
                f"got {row!r:.100}"
            )


def read_json_table(
    chunks: Iterable[bytes], count_known_columns: Callable[[list[str]], int]
) -> Table:
    """Return a table with a column for each key of any row."""
    head = list(islice(batches := iterate_json_batches(chunks), 2))
    format_position: Callable[[int], str] = "line {}".format
    if len(head) == 1 == len(head[0][1]):
        rows, format_position = _list_rows(head[0][1][0], count_known_columns)
        if len(rows) == 1 and isinstance(rows[0], dict) and _SWE_BENCH_KEY in rows[0]:
            _check_rows(rows, [format_position(1)])
            rows[0][INCOMPLETE_EXPORT_FIELD] = _SWE_BENCH_GAP
        head = [(range(1, len(rows) + 1), rows)]
    names: dict[str, None] = {}
    parts: list[tuple[Sequence[int], dict[str, Column]]] = []
    try:
        for numbers, rows in chain(head, batches):
            _check_rows(rows, map(format_position, numbers))
            names |= dict.fromkeys(chain.from_iterable(rows))
            cells = ((x, list(map(dict.get, rows, repeat(x)))) for x in names)
            if len(names) <= MAX_COLUMN_COUNT:
                parts.append((numbers, {name: Column.from_cells(x) for name, x in cells}))
    finally:
        deque(batches, 0)  # An error of syntax is more useful than one about a row.
    if len(names) > MAX_COLUMN_COUNT:
        raise LimitExceededError(
            f"the rows may have at most {MAX_COLUMN_COUNT:,} distinct keys, got {len(names):,}"
        )
    header, columns = [], []
    for name in names:
        pieces = (x.get(name) or Column.from_constant(None, len(rows)) for rows, x in parts)
        for column_name, column in split_column(name, concatenate_columns(pieces)):
            header.append(column_name)
            columns.append(column.map_values(strip_cell))
    row_numbers = np.fromiter(chain.from_iterable(numbers for numbers, _ in parts), np.int32)
    return Table(header, columns, row_numbers, format_position)
