"""Splits tables by a column, and logs by their model, into the inputs of several runs."""

import os
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace
from itertools import chain
from pathlib import Path

from forkline.analysis.analysis_schema import RUNS_COLUMN
from forkline.errors import InvalidRecordError, InvalidRequestError, RunIncompleteError
from forkline.importers.absent_logs import add_absent_logs, list_absent_models
from forkline.importers.directories import expand_directory
from forkline.importers.file_reader import get_file_name, open_file
from forkline.importers.file_set import build_file_labels
from forkline.importers.model.file_errors import name_file_in_errors
from forkline.importers.model.import_options import ImportOptions, format_names
from forkline.importers.model.imported_log import DiagnosticHandler, ImportedLog
from forkline.importers.tables.cells import (
    Table,
    format_cell,
    normalize_cell,
    normalize_column_name,
)
from forkline.importers.tables.coded_columns import Column, find_first_row, split_rows
from forkline.importers.tables.columns import RUN_ID_COLUMN, TableHeader, find_columns
from forkline.importers.tables.path_columns import add_path_columns, list_path_cells
from forkline.records.export_ids import ExportCounter

_MODEL_FIELD = "model"


@dataclass
class InputGroup:
    """The rows and logs of one run."""

    name: str
    step: str | None
    contents: list[Table | ImportedLog] = field(default_factory=list)
    gap: str | None = None  # what it lacks. A group without `contents` has one

    @property
    def error(self) -> RunIncompleteError | None:
        """Why the group cannot be compared."""
        return RunIncompleteError(self.gap) if self.gap else None


def _format_value(text: str) -> str | None:
    """7.0 is 7, but the point of 1.000 may separate thousands."""
    return text if text.endswith(".000") else normalize_cell(text)


def _read_cells(table: Table, option: str, name: str) -> Column:
    header = TableHeader(table.header)
    [index] = header.require_columns(option, [name])
    texts = table.columns[index].map_values(format_cell)
    if (row := find_first_row(texts.codes == 0)) is not None:
        raise InvalidRecordError(f"{table.get_position(row)}: column {name!r} of {option} is empty")
    return texts if header.is_export else texts.map_values(_format_value)


def _split_table(table: Table, by: str, order_by: str | None) -> Iterator[tuple[str, str, Table]]:
    names = _read_cells(table, "--by", by)
    steps = _read_cells(table, "--order-by", order_by) if order_by else names
    for row, rows in split_rows(names.codes, steps.codes):
        yield names[row], steps[row], table.take_rows(rows)


class _GroupReader:
    """Collects the groups of files, and what the files show to be absent."""

    def __init__(self, by: str, order_by: str | None, options: ImportOptions) -> None:
        self._by, self._order_by, self._options = by, order_by, options
        self._groups: dict[str, InputGroup] = {}
        self._exported_runs = ExportCounter("runs", RUNS_COLUMN)

    def add_file(self, path: str | Path, label: str) -> None:
        file_name, by, order_by = get_file_name(path), self._by, self._order_by
        with open_file(path, self._options) as content, name_file_in_errors(file_name):
            if isinstance(content, Table):
                self._add_table(replace(content, file_name=file_name), label)
                return
            if not isinstance(content, list) or {by, order_by or by} != {_MODEL_FIELD}:
                raise InvalidRequestError(
                    f"{file_name} is no table, so it has no column {order_by or by!r}; pass each "
                    f"run as an argument of its own, or split logs with --by {_MODEL_FIELD}"
                )
            for log in content:
                if log.model is None:
                    raise InvalidRecordError("the log names no model")
                log.file_name = file_name
                self._add_content(log.model, log.model, log)

    def _add_table(self, table: Table, label: str) -> None:
        table = add_path_columns(table, self._options, label)
        if not len(table):
            find_columns(table, self._options)  # The rows below an unknown header are not read.
            self._add_empty_path(label, table.file_name, f"{table.file_name} has no rows")
        for name, step, rows in _split_table(table, self._by, self._order_by):
            self._add_content(name, step, rows)
        if {RUN_ID_COLUMN, RUNS_COLUMN} <= {*table.header}:
            run_ids, marks = (
                table.columns[table.header.index(name)].map_values(format_cell)
                for name in (RUN_ID_COLUMN, RUNS_COLUMN)
            )
            for row, _ in split_rows(run_ids.codes, marks.codes):
                self._exported_runs.add_item(marks[row] or "", run_ids[row])

    def _add_content(self, name: str, step: str, content: Table | ImportedLog) -> None:
        group = self._groups.setdefault(name, InputGroup(name, step))
        if group.contents and group.step != step:
            raise InvalidRecordError(
                f"{self._by}={name} has the values {group.step!r} and {step!r} of --order-by "
                f"{self._order_by!r}, expected one; --by must name the column that identifies a "
                "checkpoint"
            )
        group.step = step
        group.contents.append(content)

    def _read_path_values(self, label: str) -> tuple[str | None, str | None]:
        """Return the name and the step that the directories of the file `label` give its rows."""
        cells = list_path_cells(self._options, label)
        values = {normalize_column_name(key): x and _format_value(x) for key, x in cells.items()}
        name, step = (
            values.get(normalize_column_name(x)) for x in (self._by, self._order_by or self._by)
        )
        return name, step

    def _add_empty_path(self, label: str, default_name: str, gap: str) -> None:
        name, step = self._read_path_values(label)
        name = name or default_name
        self._groups.setdefault(name, InputGroup(name, step)).gap = gap

    def add_directory(self, directory: Path) -> None:
        """Add a group for each directory named BY=VALUE in which no file was found."""
        for path in sorted(filter(Path.is_dir, directory.rglob("*=*"))):
            label = f"{path.relative_to(directory).as_posix()}/"
            if (name := self._read_path_values(label)[0]) and name not in self._groups:
                self._add_empty_path(label, name, f"{path} has no table")

    def build_groups(self, arguments: Sequence[str | Path]) -> list[InputGroup]:
        groups, options = list(self._groups.values()), self._options
        if not any(group.contents for group in groups):
            names = format_names(list(map(get_file_name, arguments)))
            raise InvalidRecordError(f"no rows in {names}")
        logs = [[x for x in group.contents if isinstance(x, ImportedLog)] for group in groups]
        for own_logs in logs:
            add_absent_logs(arguments, own_logs, replace(options, allow_mixed_models=False))
        for model in list_absent_models(arguments, list(chain(*logs)), options):
            groups.append(InputGroup(model, model, gap="a manifest lists it, and it has no log"))
        for index, gap in enumerate(self._exported_runs.describe_partial_exports(), start=1):
            groups.append(InputGroup(f"absent runs of export {index}", None, gap=gap))
        return groups


def read_input_groups(
    arguments: Sequence[str | Path],
    by: str,
    order_by: str | None,
    options: ImportOptions,
    on_notice: DiagnosticHandler,
) -> list[InputGroup]:
    """Return a group for each value of the column `by`, in the order of their first rows.

    The step of a group is its one value of the column `order_by`, by default of `by`. With
    `allow_incomplete`, only a known run without contents keeps its `gap`. Other gaps are notices.
    """
    paths = [path for argument in arguments for path in expand_directory(argument, on_notice)]
    directories = [Path(path) for path in arguments if Path(path).is_dir()]
    reader = _GroupReader(by, order_by, options)
    labels = build_file_labels(paths, [Path(os.path.abspath(path)) for path in directories])
    for path, label in zip(paths, labels, strict=True):
        reader.add_file(path, label)
    for directory in directories:
        reader.add_directory(directory)
    groups = reader.build_groups(arguments)
    for group in groups if options.allow_incomplete else ():
        if group.gap and (group.contents or group.step is None):
            on_notice(f"{group.name}: {group.gap}")
            group.gap = None
    return [group for group in groups if group.contents or group.gap]
