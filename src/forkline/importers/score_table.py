"""The importer for score tables: one row for each score of a test."""

import json
import math
import re
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import TypeAlias

from forkline.errors import InvalidRecordError
from forkline.importers.import_options import ImportOptions, format_names, select_choice
from forkline.importers.imported_log import (
    ImportedLog,
    RepeatsByTest,
    convert_score,
    format_tag_value,
    hash_content,
    select_tags,
    shorten_name,
)
from forkline.importers.table_cells import Table, normalize_column_name
from forkline.importers.table_columns import REPEAT_NAMES, SCOPE_NAMES, TEST_NAMES, find_columns
from forkline.records.layout import DEFAULT_METRIC
from forkline.records.validation import build_field_error, prefix_error

_LABELS: dict[str, float] = {
    **dict.fromkeys(("pass", "passed", "correct", "success", "resolved", "c", "y"), 1.0),
    **dict.fromkeys(("fail", "failed", "incorrect", "failure", "unresolved", "i", "n"), 0.0),
    **dict.fromkeys(("na", "n/a", "#n/a", "<na>", "null", "none", "-"), math.nan),
}
_SUMMARY_LABEL = re.compile(r"(grand |sub)?totals?:?|average:?|avg|mean:?|sum|overall", re.I)
_COMMA_NUMBER = re.compile(r"[-+]?\d+,\d+([eE][-+]?\d+)?")
_THOUSANDS_NUMBER = re.compile(r"[-+]?[1-9]\d{0,2},\d{3}")

_Cells: TypeAlias = Mapping[int, object]
_WorkerKey: TypeAlias = tuple[str | None, tuple[str, ...], str | None]  # ID, lineage and model


@dataclass
class _Worker:
    scores: dict[str, RepeatsByTest] = field(default_factory=lambda: defaultdict(dict))
    unscored_positions: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))


def _format_cell(cell: object) -> str | None:
    if isinstance(cell, str):
        return cell
    if isinstance(cell, bytes):
        return cell.decode(errors="backslashreplace") or None
    return format_tag_value(cell) if isinstance(cell, float | None) else str(cell)


def _parse_score(cell: object, column: str, options: ImportOptions) -> float:
    """Return the number in a cell, or NaN if the cell is empty."""
    number = convert_score(cell, options.score_values)
    if number is None and isinstance(cell, str):
        text = cell.removesuffix("%").strip().replace("\N{MINUS SIGN}", "-")
        if _THOUSANDS_NUMBER.fullmatch(text):
            raise InvalidRecordError(
                f"{column} {cell!r} has a decimal comma or a thousands separator; "
                "save the table with decimal points and without thousands separators"
            )
        if _COMMA_NUMBER.fullmatch(text):
            text = text.replace(",", ".")
        number = _LABELS.get(text.casefold(), convert_score(text, {}))
        if number is not None and cell.endswith("%"):
            number /= 100
    if number is None:
        requirement = "a finite number, or a label with a --score-value LABEL=NUMBER"
        raise build_field_error(column, requirement, cell)
    return number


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
    return tuple(text for cell in cells if (text := _format_cell(cell)))


class _TableImport:
    """Groups the rows of one table by worker."""

    def __init__(self, table: Table, options: ImportOptions) -> None:
        self._table, self._options = table, options
        self._header = table.header
        self._columns = columns = find_columns(table.header, options)
        self._workers: dict[_WorkerKey, _Worker] = defaultdict(_Worker)
        self._fields_by_test: dict[str, dict[int, str | None]] = {}
        self._row_count = 0
        self._varying_columns: set[int] = set()  # whose cell differs between a test's rows
        self._field_columns = [*columns.tags.values(), *columns.others]
        self._metrics = {index: self._header[index] for index in columns.scores}
        if options.metric == DEFAULT_METRIC or (len(columns.scores) == 1 and not options.metric):
            self._metrics[columns.scores[0]] = DEFAULT_METRIC

    def read_logs(self) -> list[ImportedLog]:
        """Return one log for each worker."""
        columns = self._columns
        roles = {columns.metric, columns.worker, *columns.tests, *columns.scores, *columns.lineage}
        indexes = sorted(index for index in {*roles, *self._field_columns} if index is not None)
        position, test_id = "", None
        for position, cells in self._table.read_rows(indexes):
            try:
                test_id = self._add_row(position, dict(zip(indexes, cells, strict=True)))
            except InvalidRecordError as error:
                raise prefix_error(error, position) from None
        if test_id is not None and _SUMMARY_LABEL.fullmatch(test_id):
            raise InvalidRecordError(
                f"{position}: the last row, {test_id!r}, is a summary of the others; delete it, "
                "or move it up if it is a test"
            )
        metrics = {name for worker in self._workers.values() for name in worker.scores}
        if not metrics:
            selection = " that --where selects" if self._options.where else ""
            raise InvalidRecordError(f"no row{selection} has a score")
        metric = self._metrics[columns.scores[0]]
        if columns.metric is not None:
            default = DEFAULT_METRIC if DEFAULT_METRIC in metrics else None
            metric = select_choice(
                "metric", self._options.get_requested_metric(metrics) or default, metrics
            )
        elif metric not in metrics:
            raise InvalidRecordError(f"no row has a score in column {metric!r}")
        self._check_test_column()
        tags = self._select_tags()
        return [self._build_log(key, item, metric, tags) for key, item in self._workers.items()]

    def _get_text(self, cells: _Cells, index: int | None) -> str | None:
        return None if index is None else _format_cell(cells[index])

    def _require_text(self, cells: _Cells, index: int) -> str:
        if (text := self._get_text(cells, index)) is None:
            raise InvalidRecordError(f"column {self._header[index]!r} is empty")
        return text

    def _add_row(self, position: str, cells: _Cells) -> str | None:
        """Add the scores of a row. Return its test ID, or None if `where` excludes the row."""
        columns = self._columns
        for name, value in self._options.where.items():
            if self._get_text(cells, columns.tags[name]) != value:
                return None
        test_id = shorten_name(
            "/".join(self._require_text(cells, index) for index in columns.tests)
        )
        self._row_count += 1
        self._add_fields(test_id, cells)
        worker = self._workers[
            None if columns.worker is None else self._require_text(cells, columns.worker),
            _parse_lineage([cells[index] for index in columns.lineage]),
            self._get_text(cells, columns.model),
        ]
        for index, metric in self._metrics.items():
            if columns.metric is not None:
                row_metric = self._require_text(cells, columns.metric)
                metric = row_metric if index == columns.scores[0] else f"{row_metric}/{metric}"
            cell = cells[index]
            for item in cell if isinstance(cell, list) and cell else [cell]:
                if not math.isnan(score := _parse_score(item, self._header[index], self._options)):
                    worker.scores[metric].setdefault(test_id, []).append(score)
                elif str(item) not in self._options.score_values:
                    worker.unscored_positions[metric].append(position)
        return test_id

    def _add_fields(self, test_id: str, cells: _Cells) -> None:
        fields = {index: _format_cell(cells[index]) for index in self._field_columns}
        first_fields = self._fields_by_test.setdefault(test_id, fields)
        for index, text in fields.items() if fields != first_fields else ():
            if text is None or index in self._varying_columns:
                continue
            if (first_text := first_fields[index]) in (None, text):
                first_fields[index] = text
                continue
            name = self._header[index]
            is_scope = normalize_column_name(name) in SCOPE_NAMES and not self._options.test_columns
            if is_scope or index in self._columns.tags.values():
                test_name = self._header[self._columns.tests[0]]
                raise InvalidRecordError(
                    f"test {test_id!r} has the {name} {first_text!r:.100} and {text!r:.100}. If "
                    f"these are two tests, pass --test-column {name!r} --test-column {test_name!r}"
                    + (f"; if not, pass --test-column {test_name!r}" if is_scope else "")
                )
            self._varying_columns.add(index)

    def _check_test_column(self) -> None:
        """Refuse a default test column that numbers the rows of a table with repeats."""
        if self._options.test_columns or self._row_count > len(self._fields_by_test):
            return
        if not any(
            normalize_column_name(self._header[i]) in TEST_NAMES for i in self._columns.others
        ):
            return
        for index in self._columns.others:
            values = {fields[index] for fields in self._fields_by_test.values()}
            if normalize_column_name(self._header[index]) in REPEAT_NAMES and len(values) > 1:
                raise InvalidRecordError(
                    f"column {self._header[index]!r} has several values, but no "
                    f"{self._header[self._columns.tests[0]]!r} has several rows, so it may "
                    "name attempts; pass --test-column with the column that names the test"
                )

    def _select_tags(self) -> dict[str, dict[str, str]]:
        columns = self._columns
        automatic = {
            self._header[index]: index
            for index in ([] if self._options.tag_columns else columns.others)
            if index not in self._varying_columns
            and index != columns.model
            and normalize_column_name(self._header[index]) not in REPEAT_NAMES
        }
        indexes = automatic | columns.tags
        fields_by_test = {
            test_id: {name: fields[index] for name, index in indexes.items()}
            for test_id, fields in self._fields_by_test.items()
        }
        # A column is a category only if its values repeat.
        return select_tags(fields_by_test, columns.tags, len(fields_by_test) // 2)

    def _build_log(
        self, key: _WorkerKey, worker: _Worker, metric: str, tags: dict[str, dict[str, str]]
    ) -> ImportedLog:
        worker_id, lineage, model = key
        log = ImportedLog(
            # Named by content, so that a copy of the file counts once.
            worker_id=worker_id or f"table/{hash_content([lineage, model, worker.scores])[:16]}",
            metric=metric,
            scores=dict(worker.scores),
            tags=tags,
            lineage=lineage,
            model=model,
        )
        if positions := worker.unscored_positions[metric]:
            log.gaps.append(f"rows have no score and are left out: {format_names(positions)}")
        return log


def import_table(table: Table, options: ImportOptions) -> list[ImportedLog]:
    """Return the scores of each worker in `table`. Several rows of a test are its repeats."""
    return _TableImport(table, options).read_logs()
