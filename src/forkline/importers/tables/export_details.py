"""The column of a table export that holds what the other columns cannot say about a record."""

import dataclasses
from collections.abc import Sequence

import msgspec

from forkline.errors import InvalidRecordError
from forkline.importers.import_description import ImportDescription
from forkline.importers.import_options import ImportOptions, format_names
from forkline.importers.imported_log import ImportedLog
from forkline.importers.tables.cells import Table, format_cell

DETAILS_COLUMN = "forkline_details"  # JSON, in the first row of each record
# An export of many runs starts with this column and their labels, and also has the second one.
RUN_ID_COLUMN, METADATA_COLUMN = "run_id", "metadata"
Evidence = dict[str, list[str]] | list[str]


class ExportDetails(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """A cell of `DETAILS_COLUMN`."""

    evidence: Evidence = {}  # other than the tests, which have rows
    tags: dict[str, str] = {}  # the tag of each column that would not be read as that tag
    imported_from: ImportDescription | None = None


def _select_run(table: Table, options: ImportOptions) -> Table:
    """Return the one run that `where` selects in an export of many, as its own export has it."""
    names = table.header
    run_names = names[: names.index("worker_id")]
    if RUN_ID_COLUMN not in run_names:
        return table
    for name in options.where.keys() & run_names:
        cells = map(format_cell, table.read_column(names.index(name)))
        indexes = [index for index, cell in enumerate(cells) if cell == options.where[name]]
        if not indexes:
            raise InvalidRecordError(f"no run has {name}={options.where[name]}")
        table = table.take_rows(indexes)
    if len(run_ids := dict.fromkeys(table.read_column(names.index(RUN_ID_COLUMN)))) > 1:
        raise InvalidRecordError(
            f"the export has the runs {format_names(run_ids)}; select one with --where "
            f"{RUN_ID_COLUMN}=ID, or pass --by {RUN_ID_COLUMN} to rank, trend or tests"
        )
    omitted = {*run_names, METADATA_COLUMN} - options.where.keys()
    columns = {name: table.read_column(x) for x, name in enumerate(names) if name not in omitted}
    return dataclasses.replace(
        table, header=list(columns), read_column=list(columns.values()).__getitem__
    )


class DetailedExport:
    """Turns an export into a plain `table` and its `options`."""

    def __init__(self, table: Table, options: ImportOptions) -> None:
        self.table, self.options = _select_run(table, options), options
        self._details: dict[tuple[str | None, ...], ExportDetails] = {}
        self._tags: dict[str, str] = {}  # by the column's name in `self.table`
        if DETAILS_COLUMN in table.header:
            self._apply_details()

    def _apply_details(self) -> None:
        table, options = self.table, self.options
        columns = {name: table.read_column(index) for index, name in enumerate(table.header)}
        tags: dict[str, str] = {}
        for index, cell in enumerate(columns.pop(DETAILS_COLUMN)):
            if cell is None:
                continue
            try:
                details = msgspec.json.decode(str(cell), type=ExportDetails)
            except msgspec.DecodeError as error:
                message = f"{table.positions[index]}: {DETAILS_COLUMN} is invalid: {error}"
                raise InvalidRecordError(message) from None
            key = tuple(format_cell(columns[name][index]) for name in ("worker_id", "execution"))
            self._details[key] = details
            tags |= details.tags
        for name in sorted(tags.keys() & columns.keys() - {"test_id"}):
            # As in a run, a test has the smallest value that any record gives it.
            values: dict[object, str] = {}
            for test_id, cell in zip(columns["test_id"], columns.pop(name), strict=True):
                if (text := format_cell(cell)) is not None:
                    values[test_id] = min(text, values.get(test_id, text))
            # No rule of the importer gives a role to a column with such a name.
            self._tags[f"tag:{tags[name]}"] = tags[name]
            columns[f"tag:{tags[name]}"] = list(map(values.get, columns["test_id"]))
        self.table = dataclasses.replace(
            table, header=list(columns), read_column=list(columns.values()).__getitem__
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

    def complete_logs(self, logs: Sequence[ImportedLog]) -> None:
        """Give the `logs` of `table` their evidence and definitions, and their tags' names."""
        for log in logs:
            details = self._details.get((log.worker_id, log.execution), ExportDetails())
            log.evidence, log.exported_description = details.evidence, details.imported_from
        if not self._tags:
            return
        source = logs[0].tag_fields
        renamed = dataclasses.replace(
            source,
            fields_by_test={
                test_id: {self._tags.get(name, name): value for name, value in fields.items()}
                for test_id, fields in source.fields_by_test.items()
            },
            required_names=[self._tags.get(name or "", name) for name in source.required_names],
        )
        for log in logs:
            log.tag_fields = renamed
