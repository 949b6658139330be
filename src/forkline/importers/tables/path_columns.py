"""The columns that the path of a table adds to its rows."""

import re
from dataclasses import replace
from urllib.parse import unquote

import numpy as np

from forkline.importers.model.import_options import ImportOptions
from forkline.importers.tables.cells import Table
from forkline.importers.tables.coded_columns import Column
from forkline.importers.tables.columns import FILE_COLUMN, ROW_COLUMN, TableHeader

_PARTITION_DIRECTORY = re.compile(r"([^=]+)=(.*)")
_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"


def list_path_cells(options: ImportOptions, file_label: str) -> dict[str, str | None]:
    """Return `FILE_COLUMN` if it is used, and the column of each directory named NAME=VALUE."""
    cells = {
        unquote(match[1]): None if match[2] in ("", _NULL_PARTITION) else unquote(match[2])
        for match in filter(None, map(_PARTITION_DIRECTORY.fullmatch, file_label.split("/")[:-1]))
    }
    if ROW_COLUMN in options.repeat_columns:
        cells[ROW_COLUMN] = None  # `TableRows` sets it, once the tests are known.
    is_used = FILE_COLUMN in (*options.test_columns, *options.repeat_columns)
    return cells | ({FILE_COLUMN: file_label} if is_used else {})


def add_path_columns(table: Table, options: ImportOptions, file_label: str) -> Table:
    """Return the rows that are not empty. `file_label` is the value of `FILE_COLUMN`."""
    names, columns, is_empty = list(table.header), list(table.columns), np.ones(len(table), bool)
    for column in columns:
        is_empty &= column.codes == 0
    for name, cell in list_path_cells(options, file_label).items():
        if TableHeader(names).find_column(name) is None:
            names.append(name)
            columns.append(Column.from_constant(cell, len(table)))
    table = replace(table, header=names, columns=columns)
    return table.take_rows(~is_empty) if is_empty.any() else table
