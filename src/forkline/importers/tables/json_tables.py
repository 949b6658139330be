"""Tables in JSON: a sequence or an array of rows, an object of rows by test, or one of columns."""

from collections.abc import Callable, Iterator
from itertools import chain
from operator import methodcaller
from typing import Any, TypeAlias

import numpy as np

from forkline.errors import InvalidRecordError, LimitExceededError
from forkline.importers.json_values import iterate_json_values
from forkline.importers.tables.cells import Table, strip_cell
from forkline.importers.tables.coded_columns import Column
from forkline.records.export_mark import INCOMPLETE_EXPORT_FIELD

Rows: TypeAlias = list[tuple[str, Any]]  # with their positions

MAX_COLUMN_COUNT = 1000
_MAX_NESTED_KEY_COUNT = 64  # An object with more distinct keys is data, and stays one cell.
_SWE_BENCH_KEY = "patch_successfully_applied"
_SWE_BENCH_GAP = "SWE-bench writes no report.json after an error; pass the report of the whole run"


def _list_rows(document: Any, count_known_columns: Callable[[list[str]], int]) -> Rows:
    """Return the rows of a file that is one JSON value."""
    if isinstance(document, dict):
        types, is_header = set(map(type, document.values())), count_known_columns([*document]) == 2
        if is_header and types <= {dict, list}:  # as pandas writes a table
            rows: dict[object, dict[str, Any]] = {}
            for name, cells in document.items():
                for key, cell in cells.items() if isinstance(cells, dict) else enumerate(cells):
                    rows.setdefault(key, {})[name] = cell
            document = list(rows.values())
        elif types == {dict}:
            return [(f"key {key!r:.100}", {"test_id": key} | row) for key, row in document.items()]
    values = document if isinstance(document, list) else [document]
    return [(f"row {index + 1}", row) for index, row in enumerate(values)]


def _split_column(name: str, column: Column) -> Iterator[tuple[str, Column]]:
    """Yield a column NAME.KEY for each key of a column of objects, or else the column itself."""
    has_objects = all(isinstance(cell, dict) for cell in column.iterate_values())
    keys = dict.fromkeys(chain.from_iterable(column.iterate_values()) if has_objects else ())
    if 0 < len(keys) <= _MAX_NESTED_KEY_COUNT:
        for key in keys:
            yield f"{name}.{key}", column.map_values(methodcaller("get", key))
    else:
        yield name, column


def read_json_table(data: bytes, count_known_columns: Callable[[list[str]], int]) -> Table:
    """Return a table with a column for each key of any row."""
    if len(rows := list(iterate_json_values(data))) == 1:
        rows = _list_rows(rows[0][1], count_known_columns)
    for position, row in rows:
        if not isinstance(row, dict):
            raise InvalidRecordError(f"{position}: a row must be a JSON object, got {row!r:.100}")
        if all(value in (None, "") for value in row.values()):  # It may be a task that crashed.
            raise InvalidRecordError(
                f"{position}: a row must have a test ID, and null for a missing score, "
                f"got {row!r:.100}"
            )
        if _SWE_BENCH_KEY in row and len(rows) == 1:
            row[INCOMPLETE_EXPORT_FIELD] = _SWE_BENCH_GAP
    names = dict.fromkeys(chain.from_iterable(row for _, row in rows))
    if len(names) > MAX_COLUMN_COUNT:
        raise LimitExceededError(
            f"the rows may have at most {MAX_COLUMN_COUNT:,} distinct keys, got {len(names):,}"
        )
    columns = [
        item
        for name in names
        for item in _split_column(name, Column.from_cells([row.get(name) for _, row in rows]))
    ]
    return Table(
        [name for name, _ in columns],
        [column.map_values(strip_cell) for _, column in columns],
        np.arange(len(rows)),
        [position for position, _ in rows].__getitem__,
    )
