"""The importer for score tables: one row for each score of a test."""

import dataclasses
import functools
import json
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from itertools import chain
from types import NoneType
from typing import TypeAlias

from forkline.errors import InvalidRecordError
from forkline.importers.import_options import ImportOptions, format_names, select_choice
from forkline.importers.imported_log import (
    AttemptRank,
    ImportedLog,
    RepeatsByTest,
    ScoreScale,
    TagFields,
    hash_content,
    is_skipped,
    shorten_name,
)
from forkline.importers.tables.cells import Table, UnreadableCell, format_cell, normalize_cell
from forkline.importers.tables.columns import FILE_COLUMN, TableHeader, find_columns, read_row_keys
from forkline.importers.tables.export_details import DetailedExport
from forkline.importers.tables.repeats import NUMBERED_ID, TableRows, check_unnumbered_attempts
from forkline.importers.tables.scores import (
    SUMMARY_LABEL,
    check_decimal_marks,
    find_score_scale,
    find_summary_row,
    is_score,
    parse_score,
)
from forkline.importers.tables.selection import RowSelection, select_rows
from forkline.records.export_mark import (
    INCOMPLETE_EXPORT_FIELD,
    LATE_EXPORT_FIELD,
    OPTIONS_EXPORT_FIELD,
)
from forkline.records.record_layout import DEFAULT_METRIC
from forkline.records.validation import build_field_error, prefix_error

_ROUNDED_NUMBER = re.compile(r"-?\d([.,]\d+)?[eE]\+\d\d")  # a long integer that became a float
_MAX_EXACT_FLOAT = 2**53

# The worker ID, lineage and model, and in an export the number of the record.
_WorkerKey: TypeAlias = tuple[str | None, tuple[str, ...], str | None, str | None]


def _parse_lineage(cells: Sequence[object]) -> tuple[str, ...]:
    """Return the path in several cells, or in one: a list, a JSON array, or names and slashes."""
    if len(cells) == 1 and isinstance(cell := cells[0], str | list):
        try:
            is_array = isinstance(cell, str) and cell.startswith("[")
            cells = json.loads(str(cell)) if is_array else cell
        except (ValueError, RecursionError):
            raise build_field_error("lineage", "a JSON array or a path with /", cell) from None
        if isinstance(cells, str):
            cells = cells.split("/")
    return tuple(text for cell in cells if (text := format_cell(cell)))


class _TableImport:
    """Groups the rows of one table by worker."""

    def __init__(self, selection: RowSelection, options: ImportOptions) -> None:
        table = selection.selected_rows
        self._table, self._options, self._header = table, options, TableHeader(table.header)
        self._columns = columns = find_columns(table, options)
        self._other_tests = selection.take_other_tests(columns.tests)
        self._read_texts = functools.cache(self._format_column)
        self._check_quotes()
        test_columns = map(self._require_texts, columns.tests)
        self._test_ids = [shorten_name("/".join(row)) for row in zip(*test_columns, strict=True)]
        self._row_metrics: Sequence[str | None] = self._build_constant_column()
        if columns.metric is not None:
            self._row_metrics = self._require_texts(columns.metric)
        self._score_scales: dict[str, ScoreScale | None] = {}  # by metric
        self._metrics = {index: table.header[index] for index in columns.scores}
        if options.metric == DEFAULT_METRIC or (len(columns.scores) == 1 and not options.metric):
            self._metrics[columns.scores[0]] = DEFAULT_METRIC

    def read_logs(self) -> list[ImportedLog]:
        """Return one log for each worker."""
        keys = self._read_worker_keys()
        workers: dict[_WorkerKey, dict[str, RepeatsByTest]] = {key: {} for key in keys}
        unscored_positions: dict[str, list[str]] = defaultdict(list)
        scored_metrics = set()
        ranks = self._read_attempt_ranks()
        worker_ranks: dict[_WorkerKey, dict[str, dict[str, list[AttemptRank]]]] = defaultdict(dict)
        for row_index, metric, score in self._iterate_scores(ranks):
            if ranks:
                ranks_by_test = worker_ranks[keys[row_index]].setdefault(metric, {})
                ranks_by_test.setdefault(self._test_ids[row_index], []).append(ranks[row_index])
            scores = workers[keys[row_index]].setdefault(metric, {})
            repeats = scores.setdefault(self._test_ids[row_index], [])
            repeats.append(None if math.isnan(score) else score)
            if math.isnan(score):
                unscored_positions[metric].append(self._table.positions[row_index])
            else:
                scored_metrics.add(metric)
        metric = self._select_metric(scored_metrics or set(unscored_positions))
        rows, tag_fields = self._describe_rows(keys), self._read_tag_fields()
        sample_counts = self._count_rows(keys, metric)
        other_attempt_counts = self._count_other_attempts(keys)
        rows.content = [(key, dict(scores)) for key, scores in workers.items()]
        score_name = self._header.normalized_names[self._columns.scores[0]]
        offered_metrics = set(filter(None, self._row_metrics)) or self._header.normalized_names
        # With the attempts, so that two trials with equal scores are not taken for copies.
        replicate_key = []
        if attempts := list(map(self._read_texts, self._columns.attempts)):
            texts = set(map(repr, zip(self._test_ids, *attempts, strict=True)))
            replicate_key.append(hash_content(sorted(texts)))
        if not (ranks or self._options.repeat_columns):
            groups = [list(item.get(metric, {}).values()) for item in workers.values()]
            for group in *groups, [repeats for item in groups for repeats in item]:
                check_unnumbered_attempts(group)
        logs, trials = [], set(zip(*attempts, strict=True))
        for key, worker_scores in workers.items():
            worker_id, lineage, model, execution = key
            content = [lineage, model, worker_scores, *replicate_key]
            log = ImportedLog(
                # Named by content, so that a copy of the file counts once.
                worker_id=worker_id or f"table/{hash_content(content)[:16]}",
                kind="table",
                metric=metric,
                scores=worker_scores,
                sample_counts=sample_counts[key],
                attempt_ranks=worker_ranks[key],
                other_attempt_counts=other_attempt_counts.get(key, {}),
                tag_fields=tag_fields,
                lineage=lineage,
                model=model,
                has_worker_column=worker_id is not None,
                replicate_key=replicate_key,
                trials=trials,
                source_metrics={metric: score_name} if self._columns.metric is None else {},
                offered_metrics=offered_metrics,
                score_scale=self._score_scales.get(metric),
                rows=rows,
                execution=execution,
            )
            logs.append(log)
        if positions := unscored_positions[metric]:
            logs[0].diagnostics.append(
                f"rows have no score and count as missing: {format_names(positions)}"
            )
        return logs

    def _build_constant_column(self) -> list[None]:
        return [None] * len(self._table.positions)

    def _build_error(self, row_index: int, problem: str) -> InvalidRecordError:
        return InvalidRecordError(f"{self._table.positions[row_index]}: {problem}")

    def _format_column(self, index: int) -> list[str | None]:
        # The IDs of an export are text, and must match those of its run.
        format_ = format_cell if self._header.is_export else normalize_cell
        return list(map(format_, self._table.read_column(index)))

    def _check_readable(self, index: int) -> None:
        if any(isinstance(cell, UnreadableCell) for cell in self._table.read_column(index)[:1]):
            raise InvalidRecordError(f"column {self._header.names[index]!r} has an unreadable type")

    def _require_texts(self, index: int) -> list[str]:
        """Return the cells of a column that identifies a test, a worker or a metric."""
        self._check_readable(index)
        name, cells, texts = self._header.names[index], self._table.read_column(index), []
        for row_index, text in enumerate(self._read_texts(index)):
            if text is None:
                raise self._build_error(row_index, f"column {name!r} is empty")
            if text == name and index in self._columns.tests:
                problem = f"{name!r} is also a cell of its column, so the table may lack a header"
                raise self._build_error(row_index, problem)
            is_large_float = (
                isinstance(cell := cells[row_index], float) and abs(cell) >= _MAX_EXACT_FLOAT
            )
            is_rounded = is_large_float or ("+" in text and _ROUNDED_NUMBER.fullmatch(text))
            if is_rounded and not self._header.is_export:
                problem = f"{name} {text!r} was rounded by a spreadsheet; save the column as text"
                raise self._build_error(row_index, problem)
            texts.append(text)
        return texts

    def _check_quotes(self) -> None:
        """Refuse a quoted cell whose lines would be rows in a file that does not quote cells."""
        index, score_values = self._columns.scores[0], self._options.score_values
        for position, rows in self._table.unquoted_rows.items():
            if all(is_score(row[index].strip() or None, score_values) for row in rows):
                raise InvalidRecordError(
                    f"{position}: a quote joins {len(rows):,} lines that each look like a row; "
                    "save the table with quoted cells, or as Parquet"
                )

    def _read_worker_keys(self) -> list[_WorkerKey]:
        columns, empty = self._columns, self._build_constant_column()
        worker_ids = empty if columns.worker is None else self._require_texts(columns.worker)
        for index in (*columns.lineage, *columns.tags.values()):
            self._check_readable(index)
        # A single column may hold lists.
        lineage_columns: list[Sequence[object]] = [
            self._read_texts(index) if len(columns.lineage) > 1 else self._table.read_column(index)
            for index in columns.lineage
        ]
        model_columns = list(map(self._read_texts, columns.models))
        header = self._header
        executions = (
            self._read_texts(header.names.index("execution")) if header.is_export else empty
        )
        keys: list[_WorkerKey] = []
        key_columns = [worker_ids, executions, *model_columns, *lineage_columns]
        previous_cells = None
        for index, row_cells in enumerate(zip(*key_columns, strict=True)):
            # A worker's rows are usually adjacent. Equal cells of other types can differ as text.
            if row_cells == previous_cells:
                keys.append(keys[-1])
                continue
            previous_cells = row_cells if {str, NoneType}.issuperset(map(type, row_cells)) else None
            try:
                lineage = _parse_lineage([cells[index] for cells in lineage_columns])
            except InvalidRecordError as error:
                raise prefix_error(error, self._table.positions[index]) from None
            model = "@".join(filter(None, (texts[index] for texts in model_columns)))
            keys.append((worker_ids[index], lineage, model or None, executions[index]))
        return keys

    def _count_rows(self, keys: list[_WorkerKey], metric: str) -> dict[_WorkerKey, Counter[str]]:
        """Return each worker's number of rows of `metric` by test, without the skipped ones."""
        counts: dict[_WorkerKey, Counter[str]] = defaultdict(Counter)
        cells = self._table.read_column(self._columns.scores[0])
        for key, test_id, row_metric, cell in zip(
            keys, self._test_ids, self._row_metrics, cells, strict=True
        ):
            item = cell[0] if isinstance(cell, list) and cell else cell
            if row_metric in (None, metric) and not is_skipped(item, self._options.score_values):
                counts[key][test_id] += 1
        return counts

    def _count_other_attempts(
        self, keys: list[_WorkerKey]
    ) -> dict[_WorkerKey, dict[str, Counter[object]]]:
        """Return each worker's `other_attempt_counts`. Those rows need not have valid cells."""
        table, columns, score_values = self._other_tests, self._columns, self._options.score_values
        if self._header.is_export or not table.positions:
            return {}

        def read_workers(rows: Table) -> list[tuple[str | None, ...]]:
            cells = read_row_keys(rows, columns.worker, *columns.lineage, *columns.models)
            return cells or [()] * len(rows.positions)

        row_metrics = read_row_keys(table, columns.metric) or [(None,)] * len(table.positions)
        # Two other slices may number their tests alike, which makes no repeats.
        where_columns = self._header.find_columns(list(self._options.where))
        tests = read_row_keys(table, *columns.tests, *where_columns)
        row_keys = read_workers(table), tests, row_metrics
        counts: dict[object, dict[str, Counter[object]]] = defaultdict(lambda: defaultdict(Counter))
        for index in columns.scores:
            for worker, test, (metric,), cell in zip(
                *row_keys, table.read_column(index), strict=True
            ):
                items = (cell or [None]) if isinstance(cell, list) else [cell]
                count = sum(not is_skipped(item, score_values) for item in items)
                counts[worker][self._get_metric_name(index, metric)][test] += count
        return dict(zip(keys, map(counts.__getitem__, read_workers(self._table)), strict=True))

    def _get_metric_name(self, index: int, row_metric: str | None) -> str:
        """Return the metric of the score column `index`, in a row whose metric is `row_metric`."""
        if row_metric is None:
            return self._metrics[index]
        is_first = index == self._columns.scores[0]
        return row_metric if is_first else f"{row_metric}/{self._metrics[index]}"

    def _read_attempt_ranks(self) -> list[AttemptRank]:
        """Return the numbers of each row's attempt, or an empty list if no column has them.

        Only a test's first attempts are unbiased under a stopping rule, and rows may be sorted.
        """
        columns = []
        for texts in map(self._read_texts, self._columns.attempt_numbers):
            # A first attempt may have no number.
            matches = {text: NUMBERED_ID.fullmatch(text) for text in set(texts) if text}
            prefixes = {match and len(text) < 64 and (match[1],) for text, match in matches.items()}
            if len(prefixes) == 1 and all(prefixes):
                numbers = {text: int(match[2]) for text, match in matches.items() if match}
                columns.append([numbers[text] if text else -1 for text in texts])
        return list(zip(*columns, strict=True))

    def _iterate_scores(self, ranks: list[AttemptRank]) -> Iterator[tuple[int, str, float]]:
        """Yield the row index, metric and value of each score. A missing score is NaN."""
        score_values = self._options.score_values
        for index in self._metrics:
            self._check_readable(index)
            name, cells = self._header.names[index], self._table.read_column(index)
            check_decimal_marks(cells, name)
            rows_by_metric: dict[str, list[tuple[int, float]]] = defaultdict(list)
            parse = functools.partial(parse_score, column=name, score_values=score_values)
            parse_text = functools.cache(parse)
            for row_index, cell in enumerate(cells):
                metric = self._get_metric_name(index, self._row_metrics[row_index])
                for item in (cell or [None]) if isinstance(cell, list) else [cell]:
                    try:
                        score = parse_text(item) if type(item) is str else parse(item)
                    except InvalidRecordError as error:
                        raise prefix_error(error, self._table.positions[row_index]) from None
                    if not (math.isnan(score) and is_skipped(item, score_values)):
                        rows_by_metric[metric].append((row_index, score))
            for metric, rows in rows_by_metric.items():
                self._check_summary_rows(rows)
                scored_cells = ((cells[row], score) for row, score in rows)
                self._score_scales[metric] = find_score_scale(scored_cells, name)
                if ranks:
                    rows.sort(key=lambda row: ranks[row[0]])
                yield from ((row_index, metric, score) for row_index, score in rows)

    def _check_summary_rows(self, rows: list[tuple[int, float]]) -> None:
        if self._options.no_summary_rows or self._header.is_export:
            return
        columns, scores = self._columns, [score for _, score in rows]
        # A pivot table's margin is labelled in any column of the key.
        key_columns = [*columns.tests, *columns.attempts, columns.worker]
        for index in (item for item in key_columns if item is not None):
            texts = self._read_texts(index)
            labels = [texts[row_index] or "" for row_index, _ in rows]
            is_test = index in columns.tests and self._header.names[index] != FILE_COLUMN
            if not (is_test or any(map(SUMMARY_LABEL.fullmatch, set(labels)))):
                continue
            if (found := find_summary_row(labels, scores)) is not None:
                raise self._build_error(
                    rows[found][0],
                    f"the row with the {self._header.names[index]} {labels[found]!r:.100} looks "
                    "like a summary of other rows; delete it, or pass --no-summary-rows if it is "
                    "a test",
                )

    def _select_metric(self, metrics: set[str]) -> str:
        if not metrics:
            selection = " that --where selects" if self._options.where else ""
            raise InvalidRecordError(f"no row{selection} has a score")
        if self._columns.metric is not None:
            default = DEFAULT_METRIC if DEFAULT_METRIC in metrics else None
            requested = self._options.get_requested_metric(metrics)
            return select_choice("metric", requested or default, metrics)
        if (metric := self._metrics[self._columns.scores[0]]) not in metrics:
            raise InvalidRecordError(f"no row has a score in column {metric!r}")
        return metric

    def _describe_rows(self, keys: list[_WorkerKey]) -> TableRows:
        columns, header = self._columns, self._header
        names = {
            index: name
            if name and header.normalized_names.count(name) == 1
            else f"column {index + 1}"
            for index, name in enumerate(header.normalized_names)
        }
        tag_indexes = [*columns.tags.values(), *(columns.others if header.is_export else ())]
        return TableRows(
            positions=self._table.positions,
            test_ids=self._test_ids,
            metrics=list(self._row_metrics),
            attempts=list(zip(keys, *map(self._read_texts, columns.attempts), strict=True)),
            columns={
                names[index]: self._read_texts(index)
                for index in (*columns.tags.values(), *columns.others)
            },
            tag_names={names[index] for index in tag_indexes},
            test_names=[header.names[index] for index in columns.tests],
            alias_names=[names[index] for index in columns.aliases if index in columns.others],
            attempt_names=[
                header.names[index]
                for index in columns.attempt_numbers
                if any(self._read_texts(index))
            ],
            is_export=header.is_export,
        )

    def _read_tag_fields(self) -> TagFields:
        columns, header = self._columns, self._header
        automatic = {
            header.names[index]: index
            for index in ([] if self._options.tag_columns else columns.others)
            if index not in columns.models and header.names.count(header.names[index]) == 1
        }
        # `where` has selected every row, also those whose cell is empty.
        fields_by_test: dict[str, dict[str, object]] = {
            test_id: dict(self._options.where) for test_id in self._test_ids
        }
        for name, index in (automatic | columns.tags).items():
            pairs = {
                pair
                for pair in zip(self._test_ids, self._read_texts(index), strict=True)
                if pair[1]
            }
            # The rows of different metrics may differ in a column, such as a unit.
            if len(texts_by_test := dict(pairs)) == len(pairs) or name in columns.tags:
                for test_id, text in texts_by_test.items():
                    fields_by_test[test_id][name] = self._options.where.get(name, text)
        # Another file may have one of these as a tag, and `--where` on a run would omit this one.
        other_names = [
            names[index]
            for index in ([] if header.is_export else [*columns.others, *columns.attempts])
            if any(self._read_texts(index))
            for names in (header.names, header.normalized_names)
        ]
        return TagFields(fields_by_test, columns.tags, other_names=other_names)


def _read_export_marks(table: Table, name: str) -> list[str]:
    columns = map(table.read_column, TableHeader(table.header).find_columns([name]))
    return list(dict.fromkeys(filter(None, map(format_cell, chain.from_iterable(columns)))))


def _mark_late_logs(table: Table, logs: Sequence[ImportedLog]) -> None:
    """Set `late_run_id` of each of the `logs` that is a late record in the export `table`."""
    if TableHeader(table.header).is_export and LATE_EXPORT_FIELD in table.header:
        worker_ids, executions, run_ids = (
            map(format_cell, table.read_column(table.header.index(name)))
            for name in ("worker_id", "execution", LATE_EXPORT_FIELD)
        )
        run_ids_by_key = dict(zip(zip(worker_ids, executions, strict=True), run_ids, strict=True))
        for log in logs:
            log.late_run_id = run_ids_by_key.get((log.worker_id, log.execution))


def import_table(table: Table, options: ImportOptions, file_label: str) -> list[ImportedLog]:
    """Return the scores of each worker in `table`. `check_repeats` must accept their `rows`.

    `file_label` is the value of `FILE_COLUMN`.
    """
    table = dataclasses.replace(table, read_column=functools.cache(table.read_column))
    export, open_export_count = DetailedExport(table, options), table.open_export_count
    table, options = export.table, export.options
    selection = select_rows(table, options, file_label)
    gaps = _read_export_marks(table, INCOMPLETE_EXPORT_FIELD)
    may_be_incomplete = gaps or open_export_count > 0
    if (
        options.where
        and table.positions
        and not (selection.selected_rows.positions or may_be_incomplete)
    ):
        return []  # Another file may have the rows.
    logs = _TableImport(selection, options).read_logs()
    export.complete_logs(logs)
    _mark_late_logs(table, logs)
    logs[0].gaps += gaps
    logs[0].open_export_count = open_export_count
    logs[0].run_options += _read_export_marks(table, OPTIONS_EXPORT_FIELD)
    return logs
