"""Tables in JSON: a sequence or an array of rows, an object of rows by test, or one of columns."""

import json
import re
from collections.abc import Callable, Iterator
from itertools import chain
from typing import Any, TypeAlias

from forkline.errors import InvalidRecordError, LimitExceededError
from forkline.importers.tables.cells import Table, strip_cell
from forkline.records.export_mark import INCOMPLETE_EXPORT_FIELD

Rows: TypeAlias = list[tuple[str, Any]]  # with their positions

MAX_COLUMN_COUNT = 1000
_MAX_NESTED_KEY_COUNT = 64  # An object with more distinct keys is data, and stays one cell.
_NON_SPACE = re.compile(r"[^\s\ufeff]")  # Concatenated files repeat the byte-order mark.
_SWE_BENCH_KEY = "patch_successfully_applied"
_SWE_BENCH_GAP = "SWE-bench writes no report.json after an error; pass the report of the whole run"


def _build_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    if len(members := dict(pairs)) < len(pairs):
        names = [name for name, _ in pairs]
        name = next(x for x, y in zip(names, [*members, None], strict=False) if x != y)
        raise ValueError(f"an object has the key {name!r:.100} twice")
    return members


def iterate_json_values(data: bytes) -> Iterator[tuple[str, Any]]:
    """Yield each JSON value in `data`, with a position such as "line 7"."""
    decoder, line_number, start, end = json.JSONDecoder(object_pairs_hook=_build_object), 1, 0, 0
    try:
        text = data.decode()
        while match := _NON_SPACE.search(text, end):
            line_number += text.count("\n", start, match.start())
            value, end = decoder.raw_decode(text, start := match.start())
            yield f"line {line_number}", value
    except (ValueError, RecursionError) as error:
        raise InvalidRecordError(f"line {line_number}: not valid JSON in UTF-8: {error}") from None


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


def _split_column(name: str, cells: list[Any]) -> Iterator[tuple[str, list[object]]]:
    """Yield a column NAME.KEY for each key of a column of objects, or else the column itself."""
    objects = [cell or {} for cell in cells if cell is None or isinstance(cell, dict)]
    keys = dict.fromkeys(chain.from_iterable(objects))
    if len(objects) == len(cells) and 0 < len(keys) <= _MAX_NESTED_KEY_COUNT:
        for key in keys:
            yield f"{name}.{key}", [strip_cell(item.get(key)) for item in objects]
    else:
        yield name, list(map(strip_cell, cells))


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
        column
        for name in names
        for column in _split_column(name, [row.get(name) for _, row in rows])
    ]
    positions = [position for position, _ in rows]
    return Table([name for name, _ in columns], positions, lambda index: columns[index][1])
