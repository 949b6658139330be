"""The rule by which the rows of one test are its repeats, within a table and across tables.

A repeat, retry or worker column must tell them apart. Measurements, such as a cost, may then
differ. A column of the evaluation's design, such as a run or a subject, may not.
"""

import shlex
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from forkline.errors import ConflictError, ForklineError, InvalidRecordError
from forkline.importers.model.import_options import format_names, format_options
from forkline.importers.tables.cells import normalize_column_name
from forkline.importers.tables.coded_columns import (
    Column,
    concatenate_columns,
    count_keys,
    find_first_row,
    find_group_values,
    gather,
    group_rows,
    hash_groups,
)
from forkline.importers.tables.columns import (
    FILE_COLUMN,
    ROW_COLUMN,
    SETTING_NAME,
    TEST_SET_NAME,
    is_run_column,
)
from forkline.importers.tables.repeat_order import parse_retries
from forkline.importers.tables.scores import is_missing_score
from forkline.importers.tables.table_rows import TableRows, join_columns, join_keys, locate_row

# A column of unknown name is part of the design if this share of the tests has the same unequal
# cells in it. A measurement with two equally likely values reaches one half.
_MIN_CROSSED_TEST_SHARE = 0.65


class _Row(NamedTuple):
    rows: TableRows
    row_index: int

    def get_cell(self, name: str) -> object:
        return _read_column(self.rows, name)[self.row_index]

    def format_position(self, first: "_Row") -> str:
        """Return the position, for a message that begins with the file of `first`."""
        table = self.rows.table
        suffix = "" if self.rows is first.rows else f" of {table.file_name}"
        return table.get_position(self.row_index) + suffix


def _read_column(rows: TableRows, name: str) -> Column:
    return rows.read_texts(rows.free_columns.get(name))


def _is_crossed_with_tests(tables: Sequence[TableRows], name: str) -> bool:
    """Return whether most tests have the same unequal cells in the column `name`."""
    tests, metrics, texts = join_keys(
        tables, lambda x: [x.test_ids, x.metrics, _read_column(x, name)]
    )
    tests, metrics, texts = (item[texts > 0] for item in (tests, metrics, texts))
    groups, first_rows = group_rows(tests, metrics)
    has_unequal_cells = np.zeros(len(first_rows), np.bool_)
    has_unequal_cells[groups[texts != texts[first_rows][groups]]] = True
    hashes = hash_groups(groups, texts, len(first_rows))[has_unequal_cells]
    test_count = np.unique(hashes, return_counts=True)[1].max(initial=0)
    return bool(test_count > max(1, _MIN_CROSSED_TEST_SHARE * len(first_rows)))


def is_design_column(tables: Sequence[TableRows], name: str) -> bool:
    """Return whether the column `name` was set before the attempts, and is no measurement."""
    is_known = is_run_column(name) or SETTING_NAME.fullmatch(name) or TEST_SET_NAME.fullmatch(name)
    return bool(is_known) or _is_crossed_with_tests(tables, name)


def _find_difference(tables: Sequence[TableRows], name: str) -> tuple[_Row, _Row] | None:
    """Return two rows of a test and model that differ in the column `name`."""
    tables = [rows for rows in tables if name in rows.free_columns]
    test_ids = join_columns(tables, lambda rows: rows.test_ids)
    texts, flags, metrics = join_columns(tables, lambda rows: _read_column(rows, name)), [], []
    if texts.codes.all() and find_group_values(test_ids, texts) is not None:
        return None
    for rows in tables:
        is_tag = rows.free_columns[name] in rows.columns.tags.values()
        # The row of an attempt that errored often has no other cells.
        flags.append(is_compared := _read_column(rows, name).codes > 0)
        if not is_tag:
            scores = rows.table.columns[rows.columns.scores[0]].take_rows(~is_compared)
            is_compared[~is_compared] = ~scores.match_rows(lambda x: is_missing_score(x, {}))
        metrics.append(rows.read_texts(None) if is_tag else rows.metrics)
    indexes = np.flatnonzero(np.concatenate(flags))
    groups, first_rows = group_rows(
        test_ids.codes[indexes], concatenate_columns(metrics).codes[indexes]
    )
    codes = texts.codes[indexes]
    if (row := find_first_row(codes != codes[first_rows][groups])) is None:
        return None
    return _locate_rows(tables, indexes[first_rows[groups[row]]], indexes[row])


def _locate_rows(tables: Sequence[TableRows], first: int, second: int) -> tuple[_Row, _Row]:
    return _Row(*locate_row(tables, first)), _Row(*locate_row(tables, second))


def _find_equal_attempts(tables: Sequence[TableRows]) -> tuple[_Row, _Row] | None:
    """Return two rows of one attempt and metric."""
    keys = join_keys(tables, lambda x: [x.test_ids, x.workers, x.repeat_names, x.metrics])
    # One retry has several spellings, such as 1 and 01, or a time in two zones.
    cells = join_columns(tables, lambda rows: rows.read_texts(rows.columns.retry))
    numbers = Column.from_keys(map(parse_retries(tables).get, cells.values))
    keys.append(gather(numbers.codes, cells.codes))
    if count_keys(*keys) == len(keys[0]):
        return None
    groups, first_rows = group_rows(*keys)
    row = int(np.argmax(groups != np.arange(len(groups))))
    return _locate_rows(tables, first_rows[groups[row]], row)


def _build_column_error(name: str, first: _Row, second: _Row) -> InvalidRecordError:
    """Return the refusal of two rows that a design column or a tag separates."""
    rows = second.rows
    test_options = format_options(
        "--test-column", [name, *rows.get_column_names(rows.columns.tests)]
    )
    remedy = f"Select one with --where {shlex.quote(f'{name}=VALUE')}"
    if rows.free_columns.get(name) in rows.columns.tags.values():
        remedy = "A tag must have one value for each test"
        if TEST_SET_NAME.fullmatch(name):
            remedy += f"; if each {name} has its own tests, pass {test_options}"
    elif TEST_SET_NAME.fullmatch(name):
        remedy += f", or if each {name} has its own tests, pass {test_options}"
    elif not SETTING_NAME.fullmatch(name):
        remedy += (
            f". Pass {format_options('--repeat-column', [name])} only if the rows are repeats of "
            "one test, with the same system and metric"
        )
    else:
        remedy += ", or delete the column if it is no setting of the evaluation"
    return InvalidRecordError(
        f"{first.rows.table.file_name}: the rows of a test differ in {name}: test "
        f"{rows.test_ids[second.row_index]!r:.100} has the {name} {first.get_cell(name)!r:.100} at "
        f"{first.format_position(first)} and {second.get_cell(name)!r:.100} at "
        f"{second.format_position(first)}. {remedy}",
        field=name,
    )


def _build_attempt_error(tables: Sequence[TableRows], first: _Row, second: _Row) -> ForklineError:
    """Return the refusal of two rows of one attempt."""
    rows = second.rows
    names = [name for name in rows.free_columns if first.get_cell(name) != second.get_cell(name)]
    for name in names:
        if is_design_column(tables, name):
            return _build_column_error(name, first, second)
    roles = [*rows.columns.repeats, rows.columns.retry, rows.columns.worker]
    equal_names = rows.get_column_names([index for index in roles if index is not None])
    message = (
        f"{first.rows.table.file_name}: {first.format_position(first)} and "
        f"{second.format_position(first)} have the same test "
        f"{rows.test_ids[second.row_index]!r:.100}"
        + (f" and {format_names(equal_names)}" if equal_names else ", and no column numbers them")
        + (f"; they differ in {format_names(names)}. " if names else ". ")
    )
    message += "If one is a retry, pass --retry-column with a column of its number or start time. "
    if first.rows is rows:
        return InvalidRecordError(
            f"{message}Delete one if it is a copy. If both attempts were planned, pass "
            f"--repeat-column with such a column, or --repeat-column {ROW_COLUMN} if there is none"
            + (". If they are of two runs or metrics, select one with --where" if names else "")
        )
    message += (
        "If the files are of two models, use `forkline compare`. If they repeat the same tests "
        f"with one model, pass --repeat-column {FILE_COLUMN}"
    )
    if rows.counter_prefix is not None:
        test_names = [FILE_COLUMN, *rows.get_column_names(rows.columns.tests)]
        message += (
            ". If they use the same numbers for different tests, pass "
            f"{format_options('--test-column', test_names)}"
        )
    return ConflictError(message)


def check_repeats(tables: Sequence[TableRows]) -> None:
    """Raise an error unless the rows of each test and metric are repeats or retries."""
    test_ids = join_columns(tables, lambda rows: rows.test_ids)
    if test_ids.count_keys() < len(test_ids):
        if pair := _find_equal_attempts(tables):
            raise _build_attempt_error(tables, *pair)
        tag_names = set(map(normalize_column_name, tables[0].columns.tags))
        for name in dict.fromkeys(name for rows in tables for name in rows.free_columns):
            pair = _find_difference(tables, name)
            if pair and (name in tag_names or is_design_column(tables, name)):
                raise _build_column_error(name, *pair)
