"""The scores and metrics in the rows of one table."""

import functools
import math
from collections.abc import Iterator
from itertools import chain
from typing import Any, NamedTuple

import numpy as np

from forkline.errors import InvalidRecordError
from forkline.importers.model.file_errors import name_file_in_errors
from forkline.importers.model.import_description import ScoreScale
from forkline.importers.model.import_options import MAX_LISTED_NAMES, format_names, select_choice
from forkline.importers.model.imported_log import is_skipped
from forkline.importers.tables.coded_columns import (
    Array,
    Column,
    NumberValues,
    gather,
    index_within_runs,
    split_rows,
)
from forkline.importers.tables.columns import FILE_COLUMN, ROW_COLUMN, is_verdict_column
from forkline.importers.tables.scores import check_decimal_marks, parse_score
from forkline.importers.tables.summary_rows import classify_ids, find_summary_row
from forkline.importers.tables.table_rows import TableRows
from forkline.records.record_layout import DEFAULT_METRIC
from forkline.records.validation import prefix_error


class ScoreCells(NamedTuple):
    """Score cells by code. A cell has `counts[code]` consecutive `numbers`: a list has several."""

    counts: Array  # 0 for a cell that is skipped
    numbers: Array  # NaN is a missing score

    def expand_cells(self, codes: Array) -> tuple[Array, Array]:
        """Return, for each number of the cells `codes`, its indexes in `codes` and in `numbers`."""
        starts = (self.counts.cumsum() - self.counts).astype(np.min_scalar_type(len(self.numbers)))
        if not gather(self.counts != 1, codes).any():
            return slice(None), gather(starts, codes)
        counts, starts = self.counts[codes], starts[codes]
        cells = np.arange(len(codes)).repeat(counts)
        return cells, starts[cells] + index_within_runs(counts)


class ParsedColumn(NamedTuple):
    metrics: Column  # of each row
    codes: Array
    cells: ScoreCells


def _list_items(cell: object) -> list[object]:
    return (cell or [None]) if isinstance(cell, list) else [cell]


def _read_number(cell: Any) -> float:
    """Return the number that a cell plainly spells, or else NaN."""
    try:
        return float(cell) if type(cell) in (str, int, float) else math.nan
    except (ValueError, OverflowError):
        return math.nan


def _find_score_scale(column: Column, codes: Array, scores: Array, name: str) -> ScoreScale | None:
    """Return the scale of one metric's cells. Refuse a number such as 52 beside one such as 48%."""
    is_percentage, magnitudes = np.zeros(len(codes), np.bool_), abs(scores)
    if not isinstance(column.values, NumberValues):
        is_percentage = Column(codes, column.values).match_rows(
            lambda x: type(x) is str and x[-1] == "%"
        )
    is_plain = (magnitudes > 1) & (magnitudes <= 100) & ~is_percentage
    if percentage_count := np.count_nonzero(is_percentage):
        are_fractions = not (magnitudes[is_percentage] > 1).any()
        if are_fractions and is_plain.any():
            plain, percentage = (
                column.values[x] for x in (codes[is_plain][-1], codes[is_percentage][0])
            )
            raise InvalidRecordError(
                f"{name} {plain!r} may be a percentage, as {percentage!r} is; "
                "write all scores with a percent sign or all without"
            )
        if percentage_count > np.count_nonzero(
            (magnitudes > 0) & (magnitudes <= 1) & ~is_percentage
        ):
            return "percentages" if are_fractions else None
    return "points" if is_plain.any() else None


class RowScores:
    """Parses and checks the score cells of `rows`, and selects the metric."""

    def __init__(self, rows: TableRows) -> None:
        self.rows, self._columns, self._options = rows, rows.columns, rows.options
        self.columns: list[ParsedColumn] = []
        self.score_scales: dict[str, ScoreScale | None] = {}  # by metric
        self.unscored_positions: dict[str, str] = {}  # by metric, for a message
        self.offered_metrics = set(rows.metrics.iterate_values()) or rows.header.normalized_names
        self._scored_metrics: set[str] = set()
        self._classify_ids = functools.cache(classify_ids)
        self._metrics = {index: rows.header.names[index] for index in self._columns.scores}
        is_unnamed = len(self._metrics) == 1 and not self._options.metric
        if is_unnamed or self._options.metric == DEFAULT_METRIC:
            self._metrics[self._columns.scores[0]] = DEFAULT_METRIC
        with name_file_in_errors(rows.table.file_name):
            for index in self._metrics:
                self._add_column(index)
            self.metric = self._select_metric(self._scored_metrics or set(self.unscored_positions))

    def _read_metrics(self, index: int) -> Column:
        """Return the metric of each cell of the score column `index`."""
        if self._columns.metric is None:
            return Column.from_constant(self._metrics[index], len(self.rows.table))
        suffix = "" if index == self._columns.scores[0] else f"/{self._metrics[index]}"
        return self.rows.metrics.map_values(lambda metric: metric + suffix)

    def _parse_cells(self, column: Column, name: str) -> ScoreCells:
        score_values, values = self._options.score_values, column.values

        def parse_cell(cell: object) -> list[float]:
            pairs = ((item, parse_score(item, name, score_values)) for item in _list_items(cell))
            return [
                x for item, x in pairs if not (math.isnan(x) and is_skipped(item, score_values))
            ]

        # A finite number stands for itself, unless `score_values` gives it another meaning.
        if isinstance(values, NumberValues) and not values.convert:
            numbers = values.numbers.astype(float)
        else:
            numbers = np.fromiter(map(_read_number, values), float)
        numbers[0], counts = math.nan, np.ones(len(values), np.int64)
        is_special = ~np.isfinite(numbers) | np.isin(numbers, list(map(_read_number, score_values)))
        codes = np.flatnonzero(is_special).tolist()
        try:
            cells = [parse_cell(values[code]) for code in codes]
        except InvalidRecordError:
            for row in np.flatnonzero(is_special[column.codes]).tolist():
                try:
                    parse_cell(column[row])
                except InvalidRecordError as error:
                    raise prefix_error(error, self.rows.table.get_position(row)) from None
            raise
        counts[codes], items = list(map(len, cells)), list(chain.from_iterable(cells))
        # A derived worker ID spells a declared score as it was given, which may be as an integer.
        numbers = numbers.astype(float if {float}.issuperset(map(type, items)) else object)
        numbers = numbers.repeat(counts)
        numbers[is_special.repeat(counts)] = items
        return ScoreCells(counts, numbers)

    def _iterate_flag_lists(self, index: int, cells: ScoreCells) -> Iterator[tuple[int, bool]]:
        """Yield the code of each list of flags that are no declared repeats, and if they differ.

        It may hold the unit tests of one attempt, whose mean is above the rate of passed attempts.
        """
        if self._options.has_planned_repeats or ROW_COLUMN in self._options.repeat_columns:
            return
        table, ends = self.rows.table, cells.counts.cumsum()
        values, is_verdict = table.columns[index].values, is_verdict_column(table.header[index])
        # As in a record, a list of scores holds repeats.
        is_default = self.rows.header.normalized_names[index] == DEFAULT_METRIC
        for code, cell in enumerate(
            () if is_default or isinstance(values, NumberValues) else values
        ):
            if not isinstance(cell, list):
                continue
            numbers = cells.numbers[ends[code] - cells.counts[code] : ends[code]].tolist()
            present = {x for x in numbers if not math.isnan(x)}
            has_numbers = any(_read_number(item) in (0, 1) for item in cell)
            if present and present <= {0, 1} and (is_verdict or not has_numbers):
                yield code, len(present) > 1

    def _check_lists(self, index: int, cells: ScoreCells) -> None:
        """Refuse a list of unequal flags. Equal ones give the same score under either reading."""
        table, column = self.rows.table, self.rows.table.columns[index]
        for code, are_unequal in self._iterate_flag_lists(index, cells):
            if are_unequal:
                raise InvalidRecordError(
                    f"{table.get_position(int(np.argmax(column.codes == code)))}: "
                    f"{table.header[index]} {column.values[code]!r:.100} may hold the results of "
                    "several attempts, or those of the checks of one attempt. For attempts, pass "
                    f"--repeat-column {ROW_COLUMN}; for checks, give each row one score",
                    field=table.header[index],
                )

    def _add_column(self, index: int) -> None:
        self.rows.check_readable(index)
        table, metrics = self.rows.table, self._read_metrics(index)
        name, column = table.header[index], table.columns[index]
        if not isinstance(column.values, NumberValues):
            check_decimal_marks(column.values, name)
        cells = self._parse_cells(column, name)
        named_indexes = self.rows.header.find_columns(self._options.score_columns)
        if index in (self._columns.scores[0], *named_indexes):
            self._check_lists(index, cells)
        elif any(self._iterate_flag_lists(index, cells)):
            return  # Also for equal flags, or only the files without a failure would have it.
        self.columns.append(ParsedColumn(metrics, column.codes, cells))
        all_rows, items = cells.expand_cells(column.codes)
        all_rows, all_scores = (
            np.arange(len(table), dtype=np.int32)[all_rows],
            gather(cells.numbers.astype(float), items),
        )
        for first, indexes in split_rows(metrics.codes[all_rows]):
            metric, rows, scores = metrics[all_rows[first]], all_rows[indexes], all_scores[indexes]
            self._check_summary_rows(rows, scores)
            self.score_scales[metric] = _find_score_scale(
                column, gather(column.codes, rows), scores, name
            )
            unscored_rows = rows[np.isnan(scores)]
            positions = list(map(table.get_position, unscored_rows[:MAX_LISTED_NAMES]))
            self.unscored_positions[metric] = format_names(positions, len(unscored_rows))
            if len(unscored_rows) < len(rows):
                self._scored_metrics.add(metric)

    def _check_summary_rows(self, rows: Array, scores: Array) -> None:
        if self._options.no_summary_rows or self.rows.header.is_export:
            return
        columns = self._columns
        # A pivot table's margin is labelled in any column of the key.
        key_columns = [*columns.tests, *columns.repeats, columns.worker]
        for index in (item for item in key_columns if item is not None):
            texts = self.rows.read_texts(index)
            is_plain, is_label = self._classify_ids(texts)
            is_test = index in columns.tests and self.rows.header.names[index] != FILE_COLUMN
            if not (is_test or (is_label.any() and is_label[texts.codes[rows]].any())):
                continue
            codes = gather(texts.codes, rows)
            if (found := find_summary_row(codes, is_plain, is_label, scores)) is not None:
                raise self.build_summary_error(rows[found], index)

    def build_summary_error(self, row: int, column_index: int) -> InvalidRecordError:
        """Return the refusal of a summary row, which its cell in `column_index` names."""
        cell = self.rows.read_texts(column_index)[row] or ""
        return InvalidRecordError(
            f"{self.rows.table.get_position(row)}: the row with the "
            f"{self.rows.header.names[column_index]} {cell!r:.100} looks like a summary of other "
            "rows; delete it, or pass --no-summary-rows if it is a test"
        )

    def list_selected_scores(self) -> tuple[Array, Array]:
        """Return the row and the number of each score of the selected metric."""
        all_rows, scores = [], []
        for metrics, codes, cells in self.columns:
            rows, items = cells.expand_cells(codes)
            is_selected = metrics.match_rows({self.metric}.__contains__)[rows]
            all_rows.append(np.arange(len(codes))[rows][is_selected])
            scores.append(cells.numbers.astype(float)[items[is_selected]])
        return np.concatenate(all_rows), np.concatenate(scores)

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
