"""The column of a table export that holds what the other columns cannot say about a record."""

import dataclasses
import functools

import msgspec
import numpy as np

from forkline.errors import InvalidRecordError
from forkline.importers.model.import_options import ImportOptions, format_names
from forkline.importers.model.imported_log import TagFields
from forkline.importers.tables.cells import Table, format_cell
from forkline.importers.tables.coded_columns import Column, find_smallest_values, group_rows
from forkline.importers.tables.columns import (
    DETAILS_COLUMN,
    METADATA_COLUMN,
    RUN_ID_COLUMN,
    ExportDetails,
)


def _list_run_columns(table: Table) -> list[str]:
    """Return the columns with the IDs and labels of runs, which only an export of many has."""
    names = table.header[: table.header.index("worker_id")]
    return names if RUN_ID_COLUMN in names else []


def _omit_fields(details: ExportDetails, names: set[str]) -> ExportDetails:
    """Return `details` as if the imported file had no field with one of `names`."""
    if not (names and (description := details.imported_from)):
        return details
    definition = msgspec.structs.replace(
        description.definition,
        omitted_tags=[x for x in description.definition.omitted_tags if x not in names],
        partial_tags=[x for x in description.definition.partial_tags if x not in names],
    )
    description = msgspec.structs.replace(description, definition=definition)
    return msgspec.structs.replace(details, imported_from=description)


def _select_run(table: Table, options: ImportOptions) -> Table:
    """Return the one run that `where` selects in an export of many, as its own export has it."""
    names = table.header
    if not (run_names := _list_run_columns(table)):
        return table
    for name in options.where.keys() & run_names:
        cells = table.columns[names.index(name)].format_values(format_cell)
        if not len(table := table.take_rows(cells.match_rows({options.where[name]}.__contains__))):
            raise InvalidRecordError(f"no run has {name}={options.where[name]}")
    runs = table.columns[names.index(RUN_ID_COLUMN)]
    if len(run_ids := runs.list_cells(group_rows(runs.codes)[1])) > 1:
        raise InvalidRecordError(
            f"the export has the runs {format_names(run_ids)}; select one with --where "
            f"{RUN_ID_COLUMN}=ID, or pass --by {RUN_ID_COLUMN} to rank, trend or tests"
        )
    omitted = {*run_names, METADATA_COLUMN} - options.where.keys()
    columns = {name: table.columns[x] for x, name in enumerate(names) if name not in omitted}
    return dataclasses.replace(table, header=list(columns), columns=list(columns.values()))


class DetailedExport:
    """Turns an export into a plain `table` and its `options`."""

    def __init__(self, table: Table, options: ImportOptions) -> None:
        self.table, self.options = _select_run(table, options), options
        self.details: dict[tuple[str | None, ...], ExportDetails] = {}  # by worker and execution
        self._tags: dict[str, str] = {}  # by the column's name in `self.table`
        if DETAILS_COLUMN in table.header:
            self._apply_details(options.where.keys() & _list_run_columns(table))

    def _apply_details(self, run_conditions: set[str]) -> None:
        """`run_conditions` have selected the run, and hide the tests' fields of the same names."""
        table, options = self.table, self.options
        columns = dict(zip(table.header, table.columns, strict=True))
        tags: dict[str, str] = {}
        cells = columns.pop(DETAILS_COLUMN)
        decode = functools.cache(msgspec.json.Decoder(ExportDetails).decode)
        for index in np.flatnonzero(cells.codes).tolist():
            try:
                details = decode(str(cells[index]))
            except msgspec.DecodeError as error:
                message = f"{table.get_position(index)}: {DETAILS_COLUMN} is invalid: {error}"
                raise InvalidRecordError(message) from None
            key = tuple(format_cell(columns[name][index]) for name in ("worker_id", "execution"))
            self.details[key] = _omit_fields(details, run_conditions)
            tags |= details.tags
        for name in sorted(tags.keys() & columns.keys() - {"test_id"}):
            if tags[name] in run_conditions:
                del columns[name]
                continue
            # As in a run, a test has the smallest value that any record gives it.
            test_ids, texts = columns["test_id"], columns.pop(name).format_values(format_cell)
            codes = find_smallest_values(test_ids, texts)[test_ids.codes]
            # No rule of the importer gives a role to a column with such a name.
            self._tags[f"tag:{tags[name]}"] = tags[name]
            columns[f"tag:{tags[name]}"] = (
                Column(codes, texts.values).take_rows(slice(None)).map_values(str)
            )
        self.table = dataclasses.replace(
            table, header=list(columns), columns=list(columns.values())
        )
        names = {tag: name for name, tag in self._tags.items()}
        self.options = dataclasses.replace(
            options,
            cluster_by=names.get(options.cluster_by or "", options.cluster_by),
            stratify_by=names.get(options.stratify_by or "", options.stratify_by),
            weight_by=names.get(options.weight_by or "", options.weight_by),
            where={names.get(tag, tag): value for tag, value in options.where.items()},
            tag_columns=[names.get(tag, tag) for tag in options.tag_columns],
        )

    def rename_tags(self, fields: TagFields) -> None:
        """Give the `fields` of `table` the names of their tags."""
        pairs = fields.texts_by_name.items()
        fields.texts_by_name = {self._tags.get(name, name): texts for name, texts in pairs}
        fields.required_names = [self._tags.get(name or "", name) for name in fields.required_names]
