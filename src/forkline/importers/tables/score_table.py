"""The importer for score tables, which have one row for each score of a test.

The tables of one import are read together, because a test's rows may lie in any of them.
"""

from collections.abc import Hashable, Iterable, Sequence
from itertools import chain

from forkline.importers.definition_checks import check_one_model
from forkline.importers.file_errors import name_file_in_errors
from forkline.importers.import_options import ImportOptions, format_names
from forkline.importers.imported_log import (
    DiagnosticHandler,
    Execution,
    ImportedLog,
    RepeatsByTest,
    hash_content,
)
from forkline.importers.tables.cells import Table, format_cell
from forkline.importers.tables.columns import TableHeader
from forkline.importers.tables.export_details import DetailedExport
from forkline.importers.tables.repeat_order import rank_repeats
from forkline.importers.tables.repeats import check_repeats
from forkline.importers.tables.row_attempts import (
    TableWorker,
    arrange_attempts,
    group_attempts,
    sort_attempts,
)
from forkline.importers.tables.row_scores import RowScores
from forkline.importers.tables.row_selection import has_match, select_rows
from forkline.importers.tables.table_rows import TableRows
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


def _remove_copies(tables: Sequence[RowScores]) -> list[RowScores]:
    """Return one of each set of tables that have the same rows, in any order."""
    if len(tables) == 1:
        return list(tables)
    originals: dict[Hashable, RowScores] = {}
    for table in tables:
        rows = table.rows
        columns = [rows.read_texts(index) for _, index in sorted(rows.free_columns.items())]
        content = zip(rows.list_attempts(), map(repr, table.scores), *columns, strict=True)
        score_name = rows.header.normalized_names[rows.columns.scores[0]]
        originals.setdefault((score_name, len(table.scores), frozenset(content)), table)
    return list(originals.values())


def _collect_scores(worker: TableWorker, selected_metric: str) -> dict[str, RepeatsByTest]:
    """Return the lists of repeats. An attempt without a row of a metric has a null in it."""
    scores: dict[str, RepeatsByTest] = {}
    is_export = worker.key.execution is not None  # Its rows are exactly those of a record.
    for test_id, attempts in worker.attempts.items():
        metrics = dict.fromkeys(metric for attempt in attempts for metric in attempt.scores)
        for metric in metrics if is_export else metrics | {selected_metric: None}:
            default = [] if is_export else [None]
            if repeats := [
                item for attempt in attempts for item in attempt.scores.get(metric, default)
            ]:
                scores.setdefault(metric, {})[test_id] = repeats
    return scores


def _build_log(worker: TableWorker) -> ImportedLog:
    table = next(iter(worker.tables))
    rows, metric, (worker_id, lineage, model, execution) = table.rows, table.metric, worker.key
    scores = _collect_scores(worker, metric)
    repeats = {
        test_id: names
        for test_id, attempts in worker.attempts.items()
        if any(names := [attempt.repeat for attempt in attempts])
    }
    # A copy of the file has the same ID, and two trials with equal scores have different ones.
    content = [lineage, model, scores, *([repeats] if repeats else [])]
    score_name = rows.header.normalized_names[rows.columns.scores[0]]
    return ImportedLog(
        worker_id=worker_id or f"table/{hash_content(content)[:16]}",
        kind="table",
        metric=metric,
        scores=scores,
        executions=worker.executions,
        lineage=lineage,
        model=model,
        is_worker_named=worker_id is not None,
        replicate_keys=set(chain.from_iterable(repeats.values())),
        source_metrics={metric: score_name} if rows.columns.metric is None else {},
        offered_metrics=table.offered_metrics,
        score_scale=table.score_scales.get(metric),
        gaps=worker.gaps,
        execution=execution,
        file_name=rows.table.file_name,
    )


def _build_logs(tables: Sequence[RowScores], workers: list[TableWorker]) -> list[ImportedLog]:
    # A worker has the definition of its first table. Any other gets a log without scores, so that
    # the checks of definitions and identities see every file.
    first_tables = {next(iter(worker.tables)) for worker in workers}
    workers = workers + [
        TableWorker(table.rows.workers[0], {table: None})
        for table in tables
        if table not in first_tables
    ]
    logs, tag_fields, pending_tables = [], read_tag_fields(tables), set(tables)
    for worker in workers:
        logs.append(log := _build_log(worker))
        log.tag_fields = tag_fields
        if (table := next(iter(worker.tables))) in pending_tables:
            pending_tables.remove(table)
            log.identities = read_identities(table.rows)
            if positions := table.unscored_positions.get(table.metric):
                log.diagnostics.append(
                    f"rows have no score and count as missing: {format_names(positions)}"
                )
    return logs


def _read_export_marks(table: Table, name: str) -> list[str]:
    columns = map(table.read_column, TableHeader(table.header).find_columns([name]))
    return list(dict.fromkeys(filter(None, map(format_cell, chain.from_iterable(columns)))))


def _add_marks(table: Table, log: ImportedLog) -> None:
    """Give `log` what `table` says about its run, also in the rows that `where` leaves out."""
    log.gaps += _read_export_marks(table, INCOMPLETE_EXPORT_FIELD)
    log.run_options += _read_export_marks(table, OPTIONS_EXPORT_FIELD)


def _describe_partial_exports(tables: Sequence[Table]) -> list[str]:
    """Return a sentence for each export of which `tables` have only some rows."""
    counter, sentences = ExportCounter("rows"), []
    for table in tables:
        header = TableHeader(table.header)
        for column in header.find_columns([ID_EXPORT_FIELD]):
            marks = list(map(format_cell, table.read_column(column)))
            if not any(marks):
                sentences.append(f"{ID_EXPORT_FIELD} is empty in every row of {table.file_name}")
            # Without the columns that identify a row, copies of it cannot be recognized.
            keys: Iterable[Hashable] = ((table.file_name, item) for item in table.positions)
            if header.is_export:
                columns = map(table.read_column, map(header.names.index, _EXPORT_KEY_COLUMNS))
                keys = zip(*(map(format_cell, cells) for cells in columns), strict=True)
            for mark, key in zip(marks, keys, strict=True):
                counter.add_item(mark or "", key)
    return sentences + counter.describe_partial_exports()


def _read_record_cells(rows: TableRows, name: str) -> dict[Hashable, str | None]:
    """Return the cell that each record of an export has in the column `name`, if there is one."""
    texts = rows.read_texts(rows.header.names.index(name)) if name in rows.header.names else ()
    keys = ((key.worker_id, key.execution) for key in rows.workers)
    return dict(zip(keys, texts, strict=False))


def _import_export(export: DetailedExport, rows: TableRows) -> list[ImportedLog]:
    """Return one log for each record of a table that `runs export` wrote."""
    tables = [RowScores(rows)]
    workers = group_attempts(tables, joins_files=False)
    sort_attempts(workers, rank_repeats([rows]))
    logs = _build_logs(tables, workers)
    export.complete_logs(logs)
    trials, late_run_ids = (_read_record_cells(rows, name) for name in ("trial", LATE_EXPORT_FIELD))
    for log, worker in zip(logs, workers, strict=True):
        trial = trials.get((log.worker_id, log.execution))
        log.late_run_id = late_run_ids.get((log.worker_id, log.execution))
        log.executions = {
            test_id: [Execution(trial, int(attempts[0].retry))]
            for test_id, attempts in worker.attempts.items()
            if trial or attempts[0].retry
        }
    return logs


def _import_plain_tables(all_rows: Sequence[TableRows]) -> list[ImportedLog]:
    models = {
        key.model: rows.table.file_name for rows in all_rows for key in dict.fromkeys(rows.workers)
    }
    check_one_model(models, all_rows[0].options)
    tables = _remove_copies(list(map(RowScores, all_rows)))
    check_repeats([table.rows for table in tables])
    return _build_logs(tables, arrange_attempts(tables))


def _is_needed(table: Table, selected: TableRows) -> bool:
    """Return False if `table` is only of other runs. An empty one is refused."""
    return bool(selected.test_ids) or not table.positions


def import_tables(
    tables: Sequence[Table], options: ImportOptions, on_notice: DiagnosticHandler
) -> list[ImportedLog]:
    """Return the scores of each worker in `tables`, or nothing if `where` matches no row."""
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
