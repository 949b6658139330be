"""The scores and metrics in the rows of one table."""

import functools
import math
from collections import defaultdict

from forkline.errors import InvalidRecordError
from forkline.importers.file_errors import name_file_in_errors
from forkline.importers.import_description import ScoreScale
from forkline.importers.import_options import select_choice
from forkline.importers.imported_log import is_skipped
from forkline.importers.tables.columns import FILE_COLUMN
from forkline.importers.tables.scores import (
    SUMMARY_LABEL,
    check_decimal_marks,
    find_score_scale,
    find_summary_row,
    parse_score,
)
from forkline.importers.tables.table_rows import TableRows
from forkline.records.record_layout import DEFAULT_METRIC
from forkline.records.validation import prefix_error


class RowScores:
    """Parses and checks the score cells of `rows`, and selects the metric."""

    def __init__(self, rows: TableRows) -> None:
        self.rows, self._columns, self._options = rows, rows.columns, rows.options
        # The numbers of each row, by metric. None is a missing score; a skipped cell has no item.
        self.scores: list[dict[str, list[float | None]]] = [{} for _ in rows.test_ids]
        self.score_scales: dict[str, ScoreScale | None] = {}  # by metric
        self.unscored_positions: dict[str, list[str]] = {}  # by metric
        self.offered_metrics = set(filter(None, rows.metrics)) or rows.header.normalized_names
        self._scored_metrics: set[str] = set()
        self._metrics = {index: rows.header.names[index] for index in self._columns.scores}
        is_unnamed = len(self._metrics) == 1 and not self._options.metric
        if is_unnamed or self._options.metric == DEFAULT_METRIC:
            self._metrics[self._columns.scores[0]] = DEFAULT_METRIC
        with name_file_in_errors(rows.table.file_name):
            for index in self._metrics:
                self._add_column(index)
            self.metric = self._select_metric(self._scored_metrics or set(self.unscored_positions))

    def _get_metric_name(self, index: int, row_metric: str | None) -> str:
        """Return the metric of the score column `index`, in a row whose metric is `row_metric`."""
        if row_metric is None:
            return self._metrics[index]
        is_first = index == self._columns.scores[0]
        return row_metric if is_first else f"{row_metric}/{self._metrics[index]}"

    def _add_column(self, index: int) -> None:
        table, score_values = self.rows.table, self._options.score_values
        self.rows.check_readable(index)
        name, cells = table.header[index], table.read_column(index)
        check_decimal_marks(cells, name)
        pairs_by_metric: dict[str, list[tuple[int, float]]] = defaultdict(list)
        parse = functools.partial(parse_score, column=name, score_values=score_values)
        parse_text = functools.cache(parse)
        for row_index, cell in enumerate(cells):
            metric = self._get_metric_name(index, self.rows.metrics[row_index])
            numbers = self.scores[row_index][metric] = []
            for item in (cell or [None]) if isinstance(cell, list) else [cell]:
                try:
                    score = parse_text(item) if type(item) is str else parse(item)
                except InvalidRecordError as error:
                    raise prefix_error(error, table.positions[row_index]) from None
                if not (math.isnan(score) and is_skipped(item, score_values)):
                    pairs_by_metric[metric].append((row_index, score))
                    numbers.append(None if math.isnan(score) else score)
        for metric, pairs in pairs_by_metric.items():
            self._check_summary_rows(pairs)
            scored_cells = ((cells[row], score) for row, score in pairs)
            self.score_scales[metric] = find_score_scale(scored_cells, name)
            positions = [table.positions[row] for row, score in pairs if math.isnan(score)]
            self.unscored_positions[metric] = positions
            if len(positions) < len(pairs):
                self._scored_metrics.add(metric)

    def _check_summary_rows(self, rows: list[tuple[int, float]]) -> None:
        if self._options.no_summary_rows or self.rows.header.is_export:
            return
        columns, scores = self._columns, [score for _, score in rows]
        # A pivot table's margin is labelled in any column of the key.
        key_columns = [*columns.tests, *columns.repeats, columns.worker]
        for index in (item for item in key_columns if item is not None):
            texts = self.rows.read_texts(index)
            labels = [texts[row_index] or "" for row_index, _ in rows]
            is_test = index in columns.tests and self.rows.header.names[index] != FILE_COLUMN
            if not (is_test or any(map(SUMMARY_LABEL.fullmatch, set(labels)))):
                continue
            if (found := find_summary_row(labels, scores)) is not None:
                raise InvalidRecordError(
                    f"{self.rows.table.positions[rows[found][0]]}: the row with the "
                    f"{self.rows.header.names[index]} {labels[found]!r:.100} looks like a summary "
                    "of other rows; delete it, or pass --no-summary-rows if it is a test"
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
