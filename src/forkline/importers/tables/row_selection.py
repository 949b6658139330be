"""`where` on tables. It never removes a test or an attempt from the run that it selects.

| The column | The import |
|---|---|
| Has one value for each test | Keeps all rows. The column is a tag, which the method slices by |
| Names a model, run or worker, or sets that number their tests | Drops the rows of other values |
| May name a test set or a metric | Refuses if an attempt has no matching row |
| Any other, such as a metric's name | Also keeps each attempt without a match, with no score |
"""

from collections import defaultdict
from collections.abc import Hashable, Sequence
from itertools import compress

from forkline.errors import InvalidRecordError
from forkline.importers.file_errors import name_file_in_errors
from forkline.importers.import_options import ImportOptions, format_options
from forkline.importers.imported_log import DiagnosticHandler
from forkline.importers.tables.cells import Table, normalize_cell, normalize_column_name
from forkline.importers.tables.columns import (
    METRIC_KEY_NAME,
    RUN_OR_METRIC_NAME,
    SETTING_NAME,
    TEST_SET_NAME,
    TableHeader,
    is_generic_score_column,
    is_run_column,
)
from forkline.importers.tables.scores import is_missing_score, is_score, parse_score
from forkline.importers.tables.table_rows import TableRows


def _match_rows(table: Table, name: str, *values: str | None) -> list[bool]:
    with name_file_in_errors(table.file_name):
        (index,) = TableHeader(table.header).require_columns("--where", [name])
    expected = set(map(normalize_cell, values))
    return [normalize_cell(cell) in expected for cell in table.read_column(index)]


def _filter_rows(table: Table, name: str, *values: str | None) -> Table:
    matches = _match_rows(table, name, *values)
    return table.take_rows(list(compress(range(len(matches)), matches)))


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
    test_ids = {test_id for rows in tables for test_id in rows.test_ids}
    first_number = int("0" not in test_ids)
    numbers = range(first_number, first_number + len(test_ids))
    return test_ids == set(map(str, numbers)) and not any(map(_has_generic_score, tables))


def _check_same_attempts(tables: Sequence[TableRows], name: str) -> None:
    """Refuse attempts without the selected `name`, which are either unscored or of another set."""
    attempts: dict[str | None, set[Hashable]] = defaultdict(set)  # by value
    for rows in tables:
        texts = rows.read_texts(rows.columns.tags[name])
        for text, attempt in zip(texts, rows.list_attempts(), strict=True):
            attempts[text].add(attempt)
    selected = attempts.pop(normalize_cell(tables[0].options.where[name]), set())
    unnamed = attempts.pop(None, set())  # `_resolve_empty_cells` decides on these.
    others = set[Hashable]().union(*attempts.values())
    if (other_count := len(others - selected - unnamed)) and not selected.isdisjoint(others):
        rows = tables[0]
        test_names = [name, *rows.get_column_names(rows.columns.tests)]
        raise InvalidRecordError(
            f"{rows.table.file_name}: tests have several values of {name}, and {other_count:,} "
            f"attempts have no row with {name}={rows.options.where[name]}. If the column names "
            "metrics, rename it to 'metric', so that those scores count as missing. If each "
            f"{name} has its own tests, pass {format_options('--test-column', test_names)}",
            field=name,
        )


def _is_tag(tables: Sequence[TableRows], name: str) -> bool:
    """Return whether each test has one value in the column `name`, apart from empty cells."""
    values: dict[str, str] = {}
    for rows in tables:
        if rows.columns.tags[name] in (rows.columns.metric, *rows.columns.scores):
            return False
        if METRIC_KEY_NAME.fullmatch(normalize_column_name(name)) and _has_generic_score(rows):
            return False
        texts = rows.read_texts(rows.columns.tags[name])
        for test_id, text in zip(rows.test_ids, texts, strict=True):
            if text is not None and values.setdefault(test_id, text) != text:
                return False
    return not _is_empty_cell_a_value(tables, name, values)


def _is_empty_cell_a_value(tables: Sequence[TableRows], name: str, values: dict[str, str]) -> bool:
    """Return whether an empty cell names another setting, such as the run without an adapter."""
    options = tables[0].options
    scored_rows = [
        (rows, index)
        for rows in tables
        if not (rows.header.is_export or name in options.tag_columns)
        for index, text in enumerate(rows.read_texts(rows.columns.tags[name]))
        if text is None and values.get(rows.test_ids[index]) == normalize_cell(options.where[name])
        if not is_missing_score(
            rows.table.read_column(rows.columns.scores[0])[index], options.score_values
        )
    ]
    if not scored_rows:
        return False
    keys = [key for rows in tables for key in zip(rows.list_attempts(), rows.metrics, strict=True)]
    if name in options.repeat_columns or len(set(keys)) < len(keys):
        return True
    rows, index = scored_rows[0]
    raise InvalidRecordError(
        f"{rows.table.file_name}: {rows.table.positions[index]}: column {name!r} is empty, and is "
        f"{options.where[name]!r} in another row of the test. Pass "
        f"{format_options('--tag-column', [name])} if this row has that value too, or "
        f"{format_options('--repeat-column', [name])} if it is of another run",
        field=name,
    )


def _list_expected_units(tables: Sequence[TableRows], name: str) -> Sequence[Sequence[Hashable]]:
    """Return each row's attempt, or its test if each value of `name` has attempts of its own."""
    attempts = [rows.list_attempts() for rows in tables]
    pairs = {
        pair
        for rows, keys in zip(tables, attempts, strict=True)
        for pair in zip(keys, rows.read_texts(rows.columns.tags[name]), strict=True)
    }
    has_own_attempts = len(dict(pairs)) == len(pairs) and (
        name in tables[0].options.repeat_columns
        or SETTING_NAME.fullmatch(normalize_column_name(name))
    )
    return [rows.test_ids for rows in tables] if has_own_attempts else attempts


def _select_scores(
    tables: Sequence[TableRows],
    name: str,
    units: Sequence[Sequence[Hashable]],
    on_notice: DiagnosticHandler,
) -> list[TableRows]:
    """Return the matching rows, and one row without a score for each unit that has none."""
    value = tables[0].options.where[name]
    matches = [_match_rows(rows.table, name, value) for rows in tables]
    present_units, metric = set[Hashable](), None
    for rows, keys, flags in zip(tables, units, matches, strict=True):
        present_units.update(compress(keys, flags))
        metric = next(compress(rows.metrics, flags), metric)
    if not present_units:
        return [TableRows(rows.table.take_rows([]), rows.options) for rows in tables]
    selected_tables, missing_count = [], 0
    for rows, keys, flags in zip(tables, units, matches, strict=True):
        indexes = list(compress(range(len(flags)), flags))
        missing = {key: index for index, key in enumerate(keys) if key not in present_units}
        present_units.update(missing)
        missing_count += len(missing)
        table, columns = rows.table.take_rows([*indexes, *missing.values()]), rows.columns
        cells = {columns.metric: metric, columns.tags[name]: value} | dict.fromkeys(columns.scores)
        for column_index, cell in cells.items():
            if column_index is not None:
                table.read_column(column_index)[len(indexes) :] = [cell] * len(missing)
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
    cells = [
        cell
        for rows in tables
        for cell in compress(
            rows.table.read_column(rows.columns.scores[0]), _match_rows(rows.table, name, None)
        )
    ]
    if not cells:
        return tables
    numbers = (
        parse_score(cell, name, options.score_values)
        for cell in cells
        if is_score(cell, options.score_values)
    )
    if any(number > 0 for number in numbers):
        value = options.where[name]
        return [TableRows(_filter_rows(rows.table, name, value), options) for rows in tables]
    # Test sets may reuse IDs, so they are a part of an attempt's identity.
    other_names = [item for item in options.where if item != name and _may_select_test_set(item)]
    attempts = []
    for rows in tables:
        indexes = [rows.columns.worker, *map(rows.columns.tags.__getitem__, other_names)]
        columns = rows.test_ids, rows.repeat_names, *map(rows.read_texts, indexes)
        attempts.append(list(zip(*columns, strict=True)))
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
        if name in run_names or _is_tag(parsed, name):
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
    return any(_match_rows(table, name, options.where[name]))
