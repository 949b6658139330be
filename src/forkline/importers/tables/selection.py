"""The rows of a table that an import reads, and the columns that its path adds."""

import re
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from urllib.parse import unquote

from forkline.errors import InvalidRecordError
from forkline.importers.import_options import ImportOptions, format_options
from forkline.importers.tables.cells import Table, normalize_cell
from forkline.importers.tables.columns import FILE_COLUMN, TableHeader, find_columns, read_row_keys
from forkline.importers.tables.scores import is_missing_score

_PARTITION_DIRECTORY = re.compile(r"([^=]+)=(.*)")
_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"


def _list_path_cells(options: ImportOptions, file_label: str) -> dict[str, str | None]:
    """Return `FILE_COLUMN` if it is used, and the column of each directory named NAME=VALUE."""
    cells = {
        unquote(match[1]): None if match[2] in ("", _NULL_PARTITION) else unquote(match[2])
        for match in filter(None, map(_PARTITION_DIRECTORY.fullmatch, file_label.split("/")[:-1]))
    }
    is_used = FILE_COLUMN in (*options.test_columns, *options.repeat_columns)
    return cells | ({FILE_COLUMN: file_label} if is_used else {})


def _take_rows(table: Table, indexes: Sequence[int]) -> Table:
    if len(indexes) == len(table.positions):
        return table
    columns = [
        [cells[index] for index in indexes]
        for cells in map(table.read_column, range(len(table.header)))
    ]
    positions = [table.positions[index] for index in indexes]
    return Table(table.header, positions, columns.__getitem__, table.unquoted_rows)


def _match_rows(table: Table, options: ImportOptions, name: str, value: str) -> set[int]:
    """Return the rows that `--where name=value` selects. An empty cell has its test's value."""
    header = TableHeader(table.header)
    (column_index,) = header.require_columns("--where", [name])
    cells, expected = (
        list(map(normalize_cell, table.read_column(column_index))),
        normalize_cell(value),
    )
    selected = {index for index, cell in enumerate(cells) if cell == expected}
    if not (empty_rows := [index for index, cell in enumerate(cells) if cell is None]):
        return selected
    columns = find_columns(table, options)
    scores = table.read_column(columns.scores[0])
    unscored = {
        index for index in empty_rows if is_missing_score(scores[index], options.score_values)
    }
    tests = read_row_keys(table, *columns.tests)
    selected_tests = {tests[index] for index in selected}
    scored_rows = [
        row for row in empty_rows if row not in unscored and tests[row] in selected_tests
    ]
    if scored_rows and not (
        header.is_export or column_index in header.find_columns(options.tag_columns)
    ):
        keys = read_row_keys(
            table, *columns.tests, columns.metric, columns.worker, *columns.attempts
        )
        run_columns = [*columns.models, *header.find_columns(options.repeat_columns)]
        selected_keys = {keys[index] for index in selected}
        if column_index in run_columns or any(keys[row] in selected_keys for row in scored_rows):
            return selected  # The empty cell names another run, such as that without an adapter.
        raise InvalidRecordError(
            f"{table.positions[scored_rows[0]]}: column {name!r} is empty, and is {value!r} in "
            f"another row of the test. Pass {format_options('--tag-column', [name])} if this row "
            f"has that value too, or {format_options('--repeat-column', [name])} to leave it out",
            field=name,
        )
    tagged_tests = {test for test, cell in zip(tests, cells, strict=True) if cell is not None}
    # A test that errored before it got any value may belong to the selection.
    untagged_rows = {index for index in unscored if tests[index] not in tagged_tests}
    return selected | untagged_rows | {row for row in empty_rows if tests[row] in selected_tests}


@dataclass(frozen=True)
class RowSelection:
    """A table, and the indexes of the rows that each condition of `where` matches."""

    table: Table
    matches: list[set[int]]

    @cached_property
    def selected_rows(self) -> Table:
        """The rows that match all conditions."""
        if not self.matches:
            return self.table
        return _take_rows(self.table, sorted(set.intersection(*self.matches)))

    def take_other_tests(self, test_columns: Sequence[int]) -> Table:
        """Return the other rows of the run that a slice is of.

        A condition that matches only some rows of a test selects a run, and any other a slice.
        """
        tests = read_row_keys(self.table, *test_columns) if self.matches else []
        run_rows = set(range(len(tests)))
        for rows in self.matches:
            matched_tests = {tests[index] for index in rows}
            if sum(test in matched_tests for test in tests) > len(rows):
                run_rows &= rows
        return _take_rows(self.table, sorted(run_rows - run_rows.intersection(*self.matches)))


def select_rows(table: Table, options: ImportOptions, file_label: str) -> RowSelection:
    """Apply `where` to the rows that are not empty, with the path's columns."""
    names, columns = list(table.header), list(map(table.read_column, range(len(table.header))))
    indexes = [
        index for index, row in enumerate(zip(*columns, strict=True)) if row.count(None) < len(row)
    ]
    for name, cell in _list_path_cells(options, file_label).items():
        if TableHeader(names).find_column(name) is None:
            names.append(name)
            columns.append([cell] * len(table.positions))
    table = Table(names, table.positions, columns.__getitem__, table.unquoted_rows)
    table = _take_rows(table, indexes)
    matches = [_match_rows(table, options, name, value) for name, value in options.where.items()]
    return RowSelection(table, matches)
