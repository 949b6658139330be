"""The rule by which the rows of one test are its repeats, within a table and across tables.

A repeat, retry or worker column must tell them apart. Measurements, such as a cost, may then
differ. A column of the evaluation's design, such as a run or a subject, may not.
"""

import shlex
import unicodedata
from collections import Counter, defaultdict
from collections.abc import Hashable, Sequence
from typing import NamedTuple

from forkline.errors import ConflictError, ForklineError, InvalidRecordError
from forkline.importers.import_options import format_names, format_options
from forkline.importers.tables.cells import normalize_column_name
from forkline.importers.tables.columns import (
    FILE_COLUMN,
    ROW_COLUMN,
    SETTING_NAME,
    TEST_SET_NAME,
    is_run_column,
)
from forkline.importers.tables.scores import is_missing_score
from forkline.importers.tables.table_rows import TableRows

# A column of unknown name is part of the design if this share of the tests has the same unequal
# cells in it. A measurement with two equally likely values reaches one half.
_MIN_CROSSED_TEST_SHARE = 0.65


class _Row(NamedTuple):
    rows: TableRows
    row_index: int

    def get_cell(self, name: str) -> str | None:
        return _read_column(self.rows, name)[self.row_index]

    def format_position(self, first: "_Row") -> str:
        """Return the position, for a message that begins with the file of `first`."""
        table = self.rows.table
        suffix = "" if self.rows is first.rows else f" of {table.file_name}"
        return table.positions[self.row_index] + suffix


def _read_column(rows: TableRows, name: str) -> list[str | None]:
    return rows.read_texts(rows.free_columns.get(name))


def _is_crossed_with_tests(tables: Sequence[TableRows], name: str) -> bool:
    """Return whether most tests have the same unequal cells in the column `name`."""
    cells_by_test: dict[Hashable, list[str]] = defaultdict(list)
    for rows in tables:
        keys = zip(rows.test_ids, rows.metrics, strict=True)
        for key, text in zip(keys, _read_column(rows, name), strict=True):
            if text is not None:
                cells_by_test[key].append(text)
    counts = Counter(tuple(sorted(cells)) for cells in cells_by_test.values())
    test_count = max((count for cells, count in counts.items() if cells[0] != cells[-1]), default=0)
    return test_count > max(1, _MIN_CROSSED_TEST_SHARE * counts.total())


def is_design_column(tables: Sequence[TableRows], name: str) -> bool:
    """Return whether the column `name` was set before the attempts, and is no measurement."""
    is_known = is_run_column(name) or SETTING_NAME.fullmatch(name) or TEST_SET_NAME.fullmatch(name)
    return bool(is_known) or _is_crossed_with_tests(tables, name)


def _find_difference(tables: Sequence[TableRows], name: str) -> tuple[_Row, _Row] | None:
    """Return two rows of a test and model that differ in the column `name`."""
    first_rows: dict[Hashable, tuple[TableRows, int, str | None]] = {}
    for rows in (item for item in tables if name in item.free_columns):
        is_tag = rows.free_columns[name] in rows.columns.tags.values()
        scores = rows.table.read_column(rows.columns.scores[0])
        for index, text in enumerate(_read_column(rows, name)):
            # The row of an attempt that errored often has no other cells.
            if text is None and (is_tag or is_missing_score(scores[index], {})):
                continue
            metric = None if is_tag else rows.metrics[index]
            key = rows.test_ids[index], metric
            first, first_index, first_text = first_rows.setdefault(key, (rows, index, text))
            if text != first_text:
                return _Row(first, first_index), _Row(rows, index)
    return None


def _find_equal_attempts(tables: Sequence[TableRows]) -> tuple[_Row, _Row] | None:
    """Return two rows of one attempt and metric."""
    first_rows: dict[Hashable, tuple[TableRows, int]] = {}
    for rows in tables:
        keys = zip(rows.list_attempts(), rows.metrics, strict=True)
        for index, key in enumerate(keys):
            if (first := first_rows.setdefault(key, row := (rows, index))) is not row:
                return _Row(*first), _Row(*row)
    return None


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


def _check_spellings(tables: Sequence[TableRows]) -> None:
    """Refuse IDs that two files spell differently, such as 007 and 7."""
    first_tables: dict[str, tuple[TableRows, set[str], str]] = {}
    for rows in tables:
        for test_id in (test_ids := set(rows.test_ids)):
            key = unicodedata.normalize("NFKC", test_id).casefold().lstrip("0")
            first, first_ids, first_id = first_tables.setdefault(key, (rows, test_ids, test_id))
            if first_id not in test_ids and test_id not in first_ids:
                test_names = [FILE_COLUMN, *first.get_column_names(first.columns.tests)]
                raise ConflictError(
                    f"{first.table.file_name} has the test {first_id!a:.100} and "
                    f"{rows.table.file_name} has {test_id!a:.100}; spell them alike if they are "
                    f"one test, or pass {format_options('--test-column', test_names)} if each "
                    "file has its own tests"
                )


def check_repeats(tables: Sequence[TableRows]) -> None:
    """Raise an error unless the rows of each test and metric are repeats or retries."""
    test_ids = [test_id for rows in tables for test_id in rows.test_ids]
    if len(set(test_ids)) < len(test_ids):
        if pair := _find_equal_attempts(tables):
            raise _build_attempt_error(tables, *pair)
        tag_names = set(map(normalize_column_name, tables[0].columns.tags))
        for name in dict.fromkeys(name for rows in tables for name in rows.free_columns):
            pair = _find_difference(tables, name)
            if pair and (name in tag_names or is_design_column(tables, name)):
                raise _build_column_error(name, *pair)
    if len(tables) > 1:
        _check_spellings(tables)
