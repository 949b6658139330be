"""Splits tables by a column, and logs by their model, into the inputs of several runs."""

import os
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path

from forkline.errors import InvalidRecordError, InvalidRequestError
from forkline.importers.directories import expand_directory
from forkline.importers.file_reader import get_file_name, open_file
from forkline.importers.file_set import build_file_labels
from forkline.importers.model.file_errors import name_file_in_errors
from forkline.importers.model.import_options import ImportOptions, format_names
from forkline.importers.model.imported_log import ImportedLog
from forkline.importers.tables.cells import Table, format_cell, normalize_cell
from forkline.importers.tables.coded_columns import Column, find_first_row, split_rows
from forkline.importers.tables.columns import TableHeader, find_columns
from forkline.importers.tables.path_columns import add_path_columns

_MODEL_FIELD = "model"


@dataclass
class InputGroup:
    """The rows and logs of one run."""

    name: str
    step: str | None
    contents: list[Table | ImportedLog] = field(default_factory=list)


def _read_cells(table: Table, option: str, name: str) -> Column:
    header = TableHeader(table.header)
    [index] = header.require_columns(option, [name])
    texts = table.columns[index].map_values(format_cell)
    if (row := find_first_row(texts.codes == 0)) is not None:
        raise InvalidRecordError(f"{table.get_position(row)}: column {name!r} of {option} is empty")
    # 7.0 is 7, but the point of 1.000 may separate thousands.
    return texts.map_values(
        lambda x: x if header.is_export or x.endswith(".000") else normalize_cell(x)
    )


def _split_table(table: Table, by: str, order_by: str | None) -> Iterator[tuple[str, str, Table]]:
    names = _read_cells(table, "--by", by)
    steps = _read_cells(table, "--order-by", order_by) if order_by else names
    for row, rows in split_rows(names.codes, steps.codes):
        yield names[row], steps[row], table.take_rows(rows)


def _split_file(
    path: str | Path, label: str, by: str, order_by: str | None, options: ImportOptions
) -> Iterator[tuple[str, str, Table | ImportedLog]]:
    """Yield the name, the step and the content of each part."""
    file_name = get_file_name(path)
    with open_file(path, options) as content, name_file_in_errors(file_name):
        if isinstance(content, Table):
            table = add_path_columns(replace(content, file_name=file_name), options, label)
            if not len(table):  # The rows below an unknown header are not read.
                find_columns(table, options)
            yield from _split_table(table, by, order_by)
            return
        if not isinstance(content, list) or {by, order_by or by} != {_MODEL_FIELD}:
            raise InvalidRequestError(
                f"{file_name} is no table, so it has no column {order_by or by!r}; pass each run "
                f"as an argument of its own, or split logs with --by {_MODEL_FIELD}"
            )
        for log in content:
            if log.model is None:
                raise InvalidRecordError("the log names no model")
            log.file_name = file_name
            yield log.model, log.model, log


def read_input_groups(
    arguments: Sequence[str | Path], by: str, order_by: str | None, options: ImportOptions
) -> list[InputGroup]:
    """Return a group for each value of the column `by`, in the order of their first rows.

    The step of a group is its one value of the column `order_by`, by default of `by`.
    """
    paths = [path for argument in arguments for path in expand_directory(argument)]
    directories = [Path(os.path.abspath(path)) for path in arguments if Path(path).is_dir()]
    groups: dict[str, InputGroup] = {}
    for path, label in zip(paths, build_file_labels(paths, directories), strict=True):
        for name, step, content in _split_file(path, label, by, order_by, options):
            group = groups.setdefault(name, InputGroup(name, step))
            if group.step != step:
                raise InvalidRecordError(
                    f"{get_file_name(path)}: {by}={name} has the values {group.step!r} and "
                    f"{step!r} of --order-by {order_by!r}, expected one; --by must name the column "
                    "that identifies a checkpoint"
                )
            group.contents.append(content)
    if not groups:
        raise InvalidRecordError(f"no rows in {format_names(list(map(get_file_name, arguments)))}")
    return list(groups.values())
