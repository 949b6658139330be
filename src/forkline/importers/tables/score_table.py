"""The importer for score tables, which have one row for each score of a test.

The tables of one import are read together, because a test's rows may lie in any of them.
"""

from collections import defaultdict
from collections.abc import Hashable, Sequence
from itertools import chain

import numpy as np

from forkline.importers.checks.definition_checks import check_one_model
from forkline.importers.model.file_errors import name_file_in_errors
from forkline.importers.model.import_options import ImportOptions
from forkline.importers.model.imported_log import (
    DiagnosticHandler,
    Execution,
    ImportedLog,
)
from forkline.importers.tables.cells import Table, format_cell
from forkline.importers.tables.coded_columns import (
    Column,
    concatenate_columns,
    count_keys,
    group_rows,
)
from forkline.importers.tables.columns import ExportDetails, TableHeader
from forkline.importers.tables.export_details import DetailedExport
from forkline.importers.tables.repeat_order import are_counters
from forkline.importers.tables.repeats import check_repeats
from forkline.importers.tables.row_attempts import TableAttempts, arrange_attempts
from forkline.importers.tables.row_scores import RowScores
from forkline.importers.tables.row_selection import has_match, select_rows
from forkline.importers.tables.summary_tables import check_summary_files, list_possible_summaries
from forkline.importers.tables.table_logs import build_logs
from forkline.importers.tables.table_rows import TableRows, join_keys
from forkline.importers.tables.table_scores import TableScores
from forkline.records.export_ids import ExportCounter
from forkline.records.export_mark import (
    ID_EXPORT_FIELD,
    INCOMPLETE_EXPORT_FIELD,
    LATE_EXPORT_FIELD,
    OPTIONS_EXPORT_FIELD,
    WORKERS_EXPORT_FIELD,
    can_cancel_gap,
)

_EXPORT_KEY_COLUMNS = ("worker_id", "execution", "test_id", "metric", "repeat")


def _list_content_columns(table: RowScores) -> list[Column]:
    rows = table.rows
    columns = [rows.read_texts(index) for _, index in sorted(rows.free_columns.items())]
    for metrics, codes, (counts, numbers) in table.columns:
        cells = map(repr, map(np.ndarray.tolist, np.split(numbers, counts.cumsum()[:-1])))
        texts = Column.from_keys(cells)
        columns += metrics, Column(texts.codes[codes], texts.values)
    return rows.list_attempt_columns() + columns


def _have_same_rows(first: RowScores, second: RowScores) -> bool:
    keys, row_count = join_keys([first, second], _list_content_columns), len(first.rows.table)
    halves = slice(row_count), slice(row_count, None), slice(None)
    return len({count_keys(*(codes[half] for codes in keys)) for half in halves}) == 1


def _remove_copies(tables: Sequence[RowScores]) -> list[RowScores]:
    """Return one of each set of tables that have the same rows, in any order."""
    if len(tables) == 1:
        return list(tables)
    originals, tables_by_outline = [], defaultdict[Hashable, list[RowScores]](list)
    for table in tables:
        rows = table.rows
        values = (frozenset(column.values) for column in rows.list_attempt_columns())
        score_name = rows.header.normalized_names[rows.columns.scores[0]]
        sizes = len(rows.table), len(rows.free_columns), len(table.columns)
        candidates = tables_by_outline[score_name, sizes, tuple(values)]
        if not any(_have_same_rows(table, other) for other in candidates):
            candidates.append(table)
            originals.append(table)
    return originals


def _read_export_marks(table: Table, name: str) -> list[str]:
    columns = [table.columns[index] for index in TableHeader(table.header).find_columns([name])]
    cells = (cell for column in columns for cell in column.list_cells(group_rows(column.codes)[1]))
    return list(dict.fromkeys(filter(None, map(format_cell, cells))))


def _add_marks(table: Table, log: ImportedLog) -> None:
    """Give `log` what `table` says about its run, also in the rows that `where` leaves out."""
    log.gaps += _read_export_marks(table, INCOMPLETE_EXPORT_FIELD)
    log.run_options += _read_export_marks(table, OPTIONS_EXPORT_FIELD)
    log.worker_marks += _read_export_marks(table, WORKERS_EXPORT_FIELD)


def _describe_partial_exports(tables: Sequence[Table]) -> list[str]:
    """Return a sentence for each export of which `tables` have only some rows."""
    counter, sentences, parts = ExportCounter("rows"), [], []
    for table in tables:
        header = TableHeader(table.header)
        for index in header.find_columns([ID_EXPORT_FIELD]):
            if not (marks := table.columns[index].format_values(format_cell)).has_cells:
                sentences.append(f"{ID_EXPORT_FIELD} is empty in every row of {table.file_name}")
            if header.is_export:
                columns = (table.columns[header.names.index(name)] for name in _EXPORT_KEY_COLUMNS)
                parts.append([marks, *(column.format_values(format_cell) for column in columns)])
                continue
            # Without the columns that identify a row, copies of it cannot be recognized.
            for row in np.flatnonzero(marks.codes).tolist():
                counter.add_item(marks[row], (table.file_name, table.get_position(row)))
    if parts:
        marks, *keys = map(concatenate_columns, zip(*parts, strict=True))
        for export_id in {item for mark in marks.iterate_values() for item in mark.split()}:
            own_marks = {mark for mark in marks.iterate_values() if export_id in mark.split()}
            rows = marks.match_rows(own_marks.__contains__)
            counter.add_count(export_id, count_keys(*(column.codes[rows] for column in keys)))
    return sentences + counter.describe_partial_exports()


def _read_record_cells(rows: TableRows, name: str) -> dict[Hashable, str | None]:
    """Return the cell that each record of an export has in the column `name`, if there is one."""
    if name not in rows.header.names:
        return {}
    last_rows = np.zeros(len(rows.workers.values), np.int32)
    last_rows[rows.workers.codes] = np.arange(len(rows.table), dtype=np.int32)
    last_rows, texts = np.sort(last_rows[1:]), rows.read_texts(rows.header.names.index(name))
    keys = ((key.worker_id, key.execution) for key in rows.workers.list_cells(last_rows))
    return dict(zip(keys, texts.list_cells(last_rows), strict=True))


def _import_export(export: DetailedExport, rows: TableRows) -> list[ImportedLog]:
    """Return the logs of a table that `runs export` wrote, in which each worker is one record."""
    attempts, evidence = TableAttempts([RowScores(rows)]), {}
    trials, late_run_ids = (_read_record_cells(rows, name) for name in ("trial", LATE_EXPORT_FIELD))
    keys, exported = [(x.worker_id, x.execution) for x, _ in attempts.worker_keys], []
    for index, key in enumerate(keys):
        details = export.details.get(key, ExportDetails())
        if details.evidence:
            evidence[index] = details.evidence
        exported.append((late_run_ids.get(key), details.imported_from))
    starts, lengths = attempts.find_lists()
    numbers = Column.from_keys(map(int, attempts.retry_numbers))
    workers, retries = attempts.workers[starts], numbers.codes[attempts.retries[starts]]
    records, firsts = group_rows(workers, retries)
    attempts.records = records.repeat(lengths)
    attempts.executions = [
        (worker, Execution(trials.get(keys[worker]), numbers.values[retry]))
        for worker, retry in zip(workers[firsts].tolist(), retries[firsts].tolist(), strict=True)
    ]
    logs = build_logs(TableScores(attempts, evidence), exported)
    export.rename_tags(logs[0].tag_fields)
    return logs


def _import_plain_tables(all_rows: Sequence[TableRows]) -> list[ImportedLog]:
    models = {
        key.model: rows.table.file_name
        for rows in all_rows
        for key in rows.workers.iterate_values()
    }
    check_one_model(models, all_rows[0].options)
    tables = _remove_copies(list(map(RowScores, all_rows)))
    check_repeats([table.rows for table in tables])
    check_summary_files(tables)
    attempts, summary_names = arrange_attempts(tables), list_possible_summaries(tables)
    times = [] if are_counters(attempts.retry_numbers) else filter(None, attempts.retry_numbers)
    first_retry_time = min(map(float, times), default=None)
    for log in (logs := build_logs(TableScores(attempts, {}))):
        log.first_retry_time, log.may_be_summary = first_retry_time, log.file_name in summary_names
    return logs


def _is_needed(table: Table, selected: TableRows) -> bool:
    """Return False if `table` is only of other runs. An empty one is refused."""
    return len(selected.table) > 0 or not len(table)


def import_tables(
    tables: Sequence[Table], options: ImportOptions, on_notice: DiagnosticHandler
) -> list[ImportedLog]:
    """Return the logs of the workers in `tables`, or nothing if `where` matches no row."""
    exports, plain_tables = [], []
    for table in tables:
        if TableHeader(table.header).is_export:
            with name_file_in_errors(table.file_name):
                exports.append(DetailedExport(table, options))
        else:
            plain_tables.append(table)
    export_rows = [select_rows([item.table], item.options, on_notice)[0] for item in exports]
    plain_rows = select_rows(plain_tables, options, on_notice) if plain_tables else []
    # An export has the conditions of `where` in the same order, under its own column names.
    matches = (
        [has_match(rows.table, rows.options, name) for name in rows.options.where]
        for rows in (*export_rows, *plain_rows)
    )
    if not all(map(any, zip(*matches, strict=True))):
        return []
    logs = []
    pairs = zip(plain_rows, plain_tables, strict=True)
    if selected := [rows for rows, table in pairs if _is_needed(table, rows)]:
        logs += _import_plain_tables(selected)
    for export, rows in zip(exports, export_rows, strict=True):
        if _is_needed(export.table, rows):
            logs += _import_export(export, rows)
    first_logs = {log.file_name: log for log in reversed(logs) if log.scores}
    for table in chain(plain_tables, (export.table for export in exports)):
        _add_marks(table, first_logs.get(table.file_name, logs[0]))
    if sentences := _describe_partial_exports(tables):
        # Records mark only the first gap of their log, so one that can be cancelled must follow.
        log = next(iter(first_logs.values()), logs[0])
        log.gaps = sorted(log.gaps + sentences, key=can_cancel_gap)
    return logs
