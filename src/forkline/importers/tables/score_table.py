"""The importer for score tables, which have one row for each score of a test.

The tables of one import are read together, because a test's rows may lie in any of them.
"""

import functools
import math
from collections import defaultdict
from collections.abc import Hashable, Mapping, Sequence
from itertools import chain
from typing import Any

import numpy as np

from forkline.importers.definition_checks import check_one_model
from forkline.importers.file_errors import name_file_in_errors
from forkline.importers.import_options import ImportOptions
from forkline.importers.imported_log import (
    DiagnosticHandler,
    Execution,
    ImportedLog,
    TagFields,
    hash_content,
)
from forkline.importers.tables.cells import Table, format_cell
from forkline.importers.tables.coded_columns import (
    Array,
    Column,
    concatenate_columns,
    count_keys,
    group_rows,
)
from forkline.importers.tables.columns import ExportDetails, TableHeader
from forkline.importers.tables.export_details import DetailedExport
from forkline.importers.tables.repeats import check_repeats
from forkline.importers.tables.row_attempts import TableAttempts, TableWorker, arrange_attempts
from forkline.importers.tables.row_scores import RowScores
from forkline.importers.tables.row_selection import has_match, select_rows
from forkline.importers.tables.table_rows import TableRows, join_keys
from forkline.importers.tables.table_scores import TableMetric, TableScores
from forkline.importers.tables.tags import read_identities, read_tag_fields
from forkline.records.export_ids import ExportCounter
from forkline.records.export_mark import (
    ID_EXPORT_FIELD,
    INCOMPLETE_EXPORT_FIELD,
    LATE_EXPORT_FIELD,
    OPTIONS_EXPORT_FIELD,
    can_cancel_gap,
)

_EXPORT_KEY_COLUMNS = ("worker_id", "execution", "test_id", "metric", "repeat")


def _list_content_columns(table: RowScores) -> list[Column]:
    rows = table.rows
    columns = [rows.read_texts(index) for _, index in sorted(rows.free_columns.items())]
    for metrics, codes, (counts, numbers) in table.columns:
        cells = map(repr, map(np.ndarray.tolist, np.split(numbers, counts.cumsum()[:-1])))
        columns += metrics, Column(codes, counts).recode(Column.from_keys(cells))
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


def _list_unscored_tests(attempts: TableAttempts) -> list[str]:
    """Return the tests of which no row has a score in the selected metric, not even a retry."""
    scored = set[str]()
    for table in attempts.tables:
        for metrics, codes, cells in table.columns:
            rows, items = cells.expand_cells(codes)
            is_scored = metrics.match_rows({table.metric}.__contains__)[rows]
            is_scored &= ~np.isnan(cells.numbers.astype(float))[items]
            rows = np.arange(len(codes))[rows][is_scored]
            scored.update(table.rows.test_ids.take_rows(rows).values)
    return [key for key in attempts.test_ids.iterate_values() if key not in scored]


def _find_partial_fields(scores: TableScores, tag_fields: TagFields) -> dict[int, set[str]]:
    """Return, by worker, the fields that a test lacks which has no score on any worker."""
    test_ids, fields = scores.attempts.test_ids.values, defaultdict(set)
    for name, texts in tag_fields.texts_by_name.items():
        if len(texts) < len(test_ids) - 1:
            is_lacking = ~np.fromiter(map(texts.__contains__, test_ids), np.bool_)
            rows = np.flatnonzero(is_lacking.take(scores.tests))
            workers = scores.workers[rows]
            rows = rows[
                (scores.metrics[rows] == scores.selected_metrics[workers])
                & scores.is_plain[workers]
            ]
            is_lacking[scores.tests[rows[~np.isnan(scores.numbers[scores.items[rows]])]]] = False
            for worker in np.unique(scores.workers[rows[is_lacking[scores.tests[rows]]]]).tolist():
                fields[worker].add(name)
    return fields


def _build_log(worker: TableWorker, worker_id: str, tag_fields: TagFields) -> ImportedLog:
    key, table = worker
    rows, metric = table.rows, table.metric
    score_name = rows.header.normalized_names[rows.columns.scores[0]]
    return ImportedLog(
        worker_id=worker_id,
        kind="table",
        metric=metric,
        scores={},
        tag_fields=tag_fields,
        lineage=key.lineage,
        model=key.model,
        is_worker_named=key.worker_id is not None,
        source_metrics={metric: score_name} if rows.columns.metric is None else {},
        offered_metrics=table.offered_metrics,
        score_scale=table.score_scales.get(metric),
        execution=key.execution,
        file_name=rows.table.file_name,
    )


def _group_workers(
    scores: TableScores,
    examples: Array,
    tag_fields: TagFields,
    exported: Sequence[Mapping[str, Any]],
) -> list[ImportedLog]:
    """Return a log for each group of workers that only their IDs, lineages and scores separate."""
    workers, hashes = scores.attempts.worker_keys, scores.hash_workers()
    partial_fields = _find_partial_fields(scores, tag_fields)
    # 0 without any score, 1 without the selected metric, 2 if that has only nulls, or else 3.
    owners, levels = scores.workers[examples], np.zeros(len(workers), np.int64)
    is_selected = scores.metrics[examples] == scores.selected_metrics[owners]
    np.maximum.at(
        levels, owners, 1 + is_selected * (2 - np.isnan(scores.numbers[scores.items[examples]]))
    )
    logs: dict[Hashable, ImportedLog] = {}
    marked_tables = set[RowScores]()
    for index, ((key, table), level) in enumerate(zip(workers, levels.tolist(), strict=True)):
        worker_id = key.worker_id or f"table/{hashes[index][0][:16]}"
        fields = {**exported[index]} if exported else {}
        fields |= (
            {"partial_tags": frozenset(partial_fields[index])} if index in partial_fields else {}
        )
        group: Hashable = (
            (table, key.model, bool(key.lineage), key.execution is None, level),
            (worker_id == table.rows.options.worker_id, repr(fields) if fields else None),
        )
        # Only the records of a file's first worker get its marks.
        is_first = index == 0 or (level and table not in marked_tables)
        if is_first or key.worker_id is None or fields.get("late_run_id"):
            group = index
            marked_tables.update([table] if level else ())
        if (log := logs.get(group)) is None:
            log = logs[group] = _build_log(workers[index], worker_id, tag_fields)
            vars(log).update(
                fields, table_scores=scores, replicate_keys=hashes.get(index, ((), ()))[1]
            )
        scores.logs.append(log)
        scores.worker_ids.append(worker_id)
    return list(logs.values())


def _build_logs(
    scores: TableScores, exported: Sequence[Mapping[str, Any]] = ()
) -> list[ImportedLog]:
    """Return the logs of `scores`. `exported` has further fields of a log for each worker."""
    attempts, examples = scores.attempts, scores.list_examples()
    all_rows = [table.rows for table in attempts.tables]
    unscored_tests = _list_unscored_tests(attempts) if all_rows[0].options.where else []
    tag_fields = read_tag_fields(all_rows, unscored_tests)
    logs = _group_workers(scores, examples, tag_fields, exported)
    logs[0].gaps = attempts.gaps
    groups = Column.from_keys(map(id, scores.logs)).codes - 1
    index_tests = functools.cache(functools.partial(scores.index_tests, groups))

    def list_tests(group: int, metric: int) -> list[str]:
        return index_tests()(group, metric)

    owners, numbers = groups[scores.workers[examples]], scores.numbers[scores.items[examples]]
    kinds = np.isnan(numbers), np.isin(numbers, (0, 1))
    for row in group_rows(owners, scores.metrics[examples], *kinds)[1]:
        group, code, number = (
            owners.item(row),
            scores.metrics.item(examples[row]),
            numbers.item(row),
        )
        item: Any = TableMetric(code, functools.partial(list_tests, group, code), [])
        item = logs[group].scores.setdefault(scores.metric_names[code], item)
        item.examples.append(None if math.isnan(number) else number)
    first_logs = {
        x.table: log for x, log in zip(attempts.worker_keys[::-1], scores.logs[::-1], strict=True)
    }
    for table in attempts.tables:
        # A worker has the definition of its first table. Any other gets a log without scores, so
        # that the checks of definitions and identities see every file.
        if (log := first_logs.get(table)) is None:
            key = table.rows.workers[0]
            worker_id = key.worker_id or f"table/{hash_content([key.lineage, key.model, {}])[:16]}"
            logs.append(log := _build_log(TableWorker(key, table), worker_id, tag_fields))
        log.read_identities = functools.partial(read_identities, table.rows)
        if positions := table.unscored_positions.get(table.metric):
            log.diagnostics.append(f"rows have no score and count as missing: {positions}")
    return logs


def _read_export_marks(table: Table, name: str) -> list[str]:
    columns = [table.columns[index] for index in TableHeader(table.header).find_columns([name])]
    cells = (cell for column in columns for cell in column.list_cells(group_rows(column.codes)[1]))
    return list(dict.fromkeys(filter(None, map(format_cell, cells))))


def _add_marks(table: Table, log: ImportedLog) -> None:
    """Give `log` what `table` says about its run, also in the rows that `where` leaves out."""
    log.gaps += _read_export_marks(table, INCOMPLETE_EXPORT_FIELD)
    log.run_options += _read_export_marks(table, OPTIONS_EXPORT_FIELD)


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
            rows = marks.match_rows(lambda mark, id_=export_id: id_ in (mark or "").split())  # type: ignore[misc]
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
        fields = {
            "late_run_id": late_run_ids.get(key),
            "exported_description": details.imported_from,
        }
        exported.append({name: value for name, value in fields.items() if value})
    starts, lengths = attempts.find_lists()
    numbers = Column.from_keys(map(int, attempts.retry_numbers))
    workers, retries = attempts.workers[starts], numbers.codes[attempts.retries[starts]]
    records, firsts = group_rows(workers, retries)
    attempts.records = records.repeat(lengths)
    attempts.executions = [
        (worker, Execution(trials.get(keys[worker]), numbers.values[retry]))
        for worker, retry in zip(workers[firsts].tolist(), retries[firsts].tolist(), strict=True)
    ]
    logs = _build_logs(TableScores(attempts, evidence), exported)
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
    return _build_logs(TableScores(arrange_attempts(tables), {}))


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
