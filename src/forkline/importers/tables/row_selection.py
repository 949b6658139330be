"""`where` on tables. It never removes a test or an attempt from the run that it selects.

| The column | The import |
|---|---|
| Has one value for each test | Keeps all rows. The column is a tag, which the method slices by |
| Names a model, run or worker, or sets that number their tests | Drops the rows of other values |
| May name a test set or a metric | Refuses if an attempt has no matching row |
| Any other, such as a metric's name | Also keeps each attempt without a match, with no score |
"""

from collections.abc import Sequence

import numpy as np

from forkline.errors import InvalidRecordError
from forkline.importers.model.file_errors import name_file_in_errors
from forkline.importers.model.import_options import ImportOptions, format_options
from forkline.importers.model.imported_log import DiagnosticHandler
from forkline.importers.tables.cells import Table, normalize_cell, normalize_column_name
from forkline.importers.tables.coded_columns import (
    Array,
    Column,
    concatenate_columns,
    count_keys,
    find_first_row,
    find_group_values,
    group_rows,
)
from forkline.importers.tables.columns import (
    METRIC_KEY_NAME,
    RUN_OR_METRIC_NAME,
    SETTING_NAME,
    TEST_SET_NAME,
    TableHeader,
    is_generic_score_column,
    is_metric_name,
    is_run_column,
)
from forkline.importers.tables.scores import is_missing_score, is_score, parse_score
from forkline.importers.tables.table_rows import TableRows, join_columns, join_keys, locate_row


def _match_rows(table: Table, name: str, *values: str | None) -> Array:
    with name_file_in_errors(table.file_name):
        (index,) = TableHeader(table.header).require_columns("--where", [name])
    return table.read_texts(index).match_rows(set(map(normalize_cell, values)).__contains__)


def _filter_rows(table: Table, name: str, *values: str | None) -> Table:
    return table.take_rows(_match_rows(table, name, *values))


def _read_tags(tables: Sequence[TableRows], name: str) -> Column:
    return join_columns(tables, lambda rows: rows.read_texts(rows.columns.tags[name]))


def _read_scores(tables: Sequence[TableRows]) -> Column:
    return join_columns(tables, lambda rows: rows.table.columns[rows.columns.scores[0]])


def _number_attempts(tables: Sequence[TableRows]) -> Array:
    return group_rows(*join_keys(tables, TableRows.list_attempt_columns))[0]


def _mark_units(units: Array, flags: Array) -> Array:
    """Return, for each number that `units` may have, whether a row of it has one of `flags`."""
    return np.bincount(units[flags], minlength=len(units) + 1) > 0


def _selects_run(name: str, options: ImportOptions) -> bool:
    """Return whether the column `name` identifies a model, a run or a worker."""
    worker_names = ["worker_id", "worker", "lineage", *options.lineage_columns]
    worker_names += [options.worker_column] if options.worker_column else []
    value, name = options.where[name], normalize_column_name(name)
    may_be_metric = RUN_OR_METRIC_NAME.fullmatch(name) and not value.isdecimal()
    is_worker = name in map(normalize_column_name, worker_names)
    return is_worker or (is_run_column(name) and not may_be_metric)


def _may_select_test_set(name: str) -> bool:
    """Return whether a column `name` may identify a set of tests. It may also hold metrics."""
    name = normalize_column_name(name)
    return bool(TEST_SET_NAME.fullmatch(name) or RUN_OR_METRIC_NAME.fullmatch(name))


def _has_generic_score(rows: TableRows) -> bool:
    """Return whether a column without a role may name the metric of each score."""
    name = rows.header.normalized_names[rows.columns.scores[0]]
    return rows.columns.metric is None and is_generic_score_column(name)


def _is_numbered_test_set(tables: Sequence[TableRows]) -> bool:
    """Return whether the tests count from 0 or 1, and the score column is named for its metric."""
    test_ids = {test_id for rows in tables for test_id in rows.test_ids.iterate_values()}
    first_number = int("0" not in test_ids)
    numbers = range(first_number, first_number + len(test_ids))
    return test_ids == set(map(str, numbers)) and not any(map(_has_generic_score, tables))


def _check_same_attempts(tables: Sequence[TableRows], name: str) -> None:
    """Refuse attempts without the selected `name`, which are either unscored or of another set."""
    attempts, texts = _number_attempts(tables), _read_tags(tables, name)
    is_selected = texts.match_rows({normalize_cell(tables[0].options.where[name])}.__contains__)
    is_unnamed = texts.codes == 0  # `_resolve_empty_cells` decides on these.
    selected, unnamed, others = (
        _mark_units(attempts, x) for x in (is_selected, is_unnamed, ~is_selected & ~is_unnamed)
    )
    if (other_count := np.count_nonzero(others & ~selected & ~unnamed)) and (
        selected & others
    ).any():
        rows = tables[0]
        test_names = [name, *rows.get_column_names(rows.columns.tests)]
        raise InvalidRecordError(
            f"{rows.table.file_name}: tests have several values of {name}, and {other_count:,} "
            f"attempts have no row with {name}={rows.options.where[name]}. If the column names "
            "metrics, rename it to 'metric', so that those scores count as missing. If each "
            f"{name} has its own tests, pass {format_options('--test-column', test_names)}",
            field=name,
        )


def _check_metric_value(tables: Sequence[TableRows], name: str) -> None:
    """Refuse a slice by a column of test sets whose selected value is the name of a metric."""
    options, value = tables[0].options, tables[0].options.where[name]
    is_declared = tables[0].header.is_export or name in (
        *options.tag_columns,
        *options.test_columns,
    )
    if is_declared or not (_may_select_test_set(name) and is_metric_name(value)):
        return
    has_other_values = set(_read_tags(tables, name).iterate_values()) > {normalize_cell(value)}
    for rows in filter(_has_generic_score, tables if has_other_values else ()):
        raise InvalidRecordError(
            f"{rows.table.file_name}: {name}={value} may select a metric, which some tests lack, "
            "or a set of tests. If the column names metrics, rename it to 'metric', so that those "
            f"scores count as missing. Otherwise pass {format_options('--tag-column', [name])}",
            field=name,
        )


def _is_tag(tables: Sequence[TableRows], name: str) -> bool:
    """Return whether each test has one value in the column `name`, apart from empty cells."""
    for rows in tables:
        if rows.columns.tags[name] in (rows.columns.metric, *rows.columns.scores):
            return False
        if METRIC_KEY_NAME.fullmatch(normalize_column_name(name)) and _has_generic_score(rows):
            return False
    test_ids, texts = join_columns(tables, lambda rows: rows.test_ids), _read_tags(tables, name)
    if (codes := find_group_values(test_ids, texts)) is None:
        return False
    is_selected = {normalize_cell(tables[0].options.where[name])}.__contains__
    is_in_slice = Column(codes, texts.values).match_rows(is_selected)[test_ids.codes]
    return not _is_empty_cell_a_value(tables, name, is_in_slice & (texts.codes == 0))


def _is_empty_cell_a_value(tables: Sequence[TableRows], name: str, is_empty: Array) -> bool:
    """Return whether an empty cell names another setting, such as the run without an adapter."""
    options = tables[0].options
    if tables[0].header.is_export or name in options.tag_columns or not is_empty.any():
        return False
    scores = _read_scores(tables).take_rows(is_empty)
    is_empty[is_empty] = ~scores.match_rows(lambda x: is_missing_score(x, options.score_values))
    if (row := find_first_row(is_empty)) is None:
        return False
    keys = join_keys(tables, lambda rows: [*rows.list_attempt_columns(), rows.metrics])
    if name in options.repeat_columns or count_keys(*keys) < len(is_empty):
        return True
    rows, index = locate_row(tables, row)
    raise InvalidRecordError(
        f"{rows.table.file_name}: {rows.table.get_position(index)}: column {name!r} is empty, "
        f"and is {options.where[name]!r} in another row of the test. Pass "
        f"{format_options('--tag-column', [name])} if this row has that value too, or "
        f"{format_options('--repeat-column', [name])} if it is of another run",
        field=name,
    )


def _list_expected_units(tables: Sequence[TableRows], name: str) -> Array:
    """Return each row's attempt, or its test if each value of `name` has attempts of its own."""
    attempts = _number_attempts(tables)
    has_own_attempts = (
        name in tables[0].options.repeat_columns
        or SETTING_NAME.fullmatch(normalize_column_name(name))
    ) and count_keys(attempts) == count_keys(attempts, _read_tags(tables, name).codes)
    return join_columns(tables, lambda rows: rows.test_ids).codes if has_own_attempts else attempts


def _select_scores(
    tables: Sequence[TableRows], name: str, units: Array, on_notice: DiagnosticHandler
) -> list[TableRows]:
    """Return the matching rows, and one row without a score for each unit that has none."""
    value, metric = tables[0].options.where[name], None
    matches = [_match_rows(rows.table, name, value) for rows in tables]
    for rows, flags in zip(tables, matches, strict=True):
        metric = rows.metrics[flags.argmax()] if flags.any() else metric
    if not (is_present := _mark_units(units, np.concatenate(matches))).any():
        return [TableRows(rows.table.take_rows(slice(0)), rows.options) for rows in tables]
    selected_tables, missing_count = [], 0
    for rows, flags in zip(tables, matches, strict=True):
        keys, units, columns = units[: len(flags)], units[len(flags) :], rows.columns
        missing = np.flatnonzero(~is_present[keys])
        groups, first_rows = group_rows(keys[missing])
        last_rows, indexes = np.empty_like(first_rows), np.flatnonzero(flags)
        last_rows[groups], is_present[keys] = missing, True
        missing_count += len(last_rows)
        table = rows.table.take_rows(np.concatenate([indexes, last_rows]))
        cells = {columns.metric: metric, columns.tags[name]: value} | dict.fromkeys(columns.scores)
        for index, cell in cells.items() if len(last_rows) else ():
            if index is not None:
                kept = rows.table.columns[index].take_rows(indexes)
                added = Column.from_constant(cell, len(last_rows))
                table.columns[index] = concatenate_columns([kept, added])
        selected_tables.append(TableRows(table, rows.options))
    if missing_count:
        on_notice(f"{missing_count:,} attempts have no row with {name}={value}, and so no score")
    return selected_tables


def _resolve_empty_cells(
    tables: list[TableRows], name: str, on_notice: DiagnosticHandler
) -> list[TableRows]:
    """Decide on the rows that have no run or test set in the column `name`.

    If one has a positive score, they are a run of their own, such as that without an adapter.
    Otherwise they are errors of any run, and so missing scores unless this run has their attempts.
    """
    options = tables[0].options
    is_empty = np.concatenate([_match_rows(rows.table, name, None) for rows in tables])
    if not is_empty.any():
        return tables
    cells = _read_scores(tables).take_rows(is_empty)
    numbers = (
        parse_score(cell, name, options.score_values)
        for cell in cells.list_cells(group_rows(cells.codes)[1])
        if is_score(cell, options.score_values)
    )
    if any(number > 0 for number in numbers):
        value = options.where[name]
        return [TableRows(_filter_rows(rows.table, name, value), options) for rows in tables]
    # Test sets may reuse IDs, so they are a part of an attempt's identity.
    other_names = [item for item in options.where if item != name and _may_select_test_set(item)]

    def list_key_columns(rows: TableRows) -> list[Column]:
        indexes = [rows.columns.worker, *map(rows.columns.tags.__getitem__, other_names)]
        return [rows.test_ids, rows.repeat_names, *map(rows.read_texts, indexes)]

    attempts, _ = group_rows(*join_keys(tables, list_key_columns))
    return _select_scores(tables, name, attempts, on_notice)


def select_rows(
    tables: Sequence[Table], options: ImportOptions, on_notice: DiagnosticHandler
) -> list[TableRows]:
    """Return the rows of each of `tables` that belong to the run that `options.where` selects."""
    where = options.where
    run_names = [name for name in where if _selects_run(name, options)]
    for name in run_names:
        tables = [_filter_rows(table, name, where[name], None) for table in tables]
    parsed = [TableRows(table, options) for table in tables]
    for name in run_names:
        parsed = _resolve_empty_cells(parsed, name, on_notice)
    # Test sets come first, because an ID does not identify a test while several sets use it.
    for name in sorted(where, key=_may_select_test_set, reverse=True):
        if name in run_names:
            continue
        if _is_tag(parsed, name):
            _check_metric_value(parsed, name)
            continue
        if _may_select_test_set(name):
            tables = [_filter_rows(rows.table, name, where[name], None) for rows in parsed]
            selected = [TableRows(table, options) for table in tables]
            if not _is_numbered_test_set(selected):
                _check_same_attempts(parsed, name)
            parsed = _resolve_empty_cells(selected, name, on_notice)
        else:
            parsed = _select_scores(parsed, name, _list_expected_units(parsed, name), on_notice)
    return parsed


def has_match(table: Table, options: ImportOptions, name: str) -> bool:
    """Return whether a row of `table` matches `options.where` in the column `name`."""
    return bool(_match_rows(table, name, options.where[name]).any())
