"""What the other columns of tables say about their tests: tags, and further identities."""

import unicodedata
from collections import defaultdict
from collections.abc import Hashable, Mapping, Sequence
from typing import Any

import numpy as np

from forkline.importers.model.identities import Identities, IdentityKind, IdentityScope
from forkline.importers.model.imported_log import TagFields
from forkline.importers.tables.cells import normalize_cell, normalize_column_name
from forkline.importers.tables.coded_columns import (
    Array,
    Column,
    concatenate_columns,
    find_group_values,
    find_smallest_values,
    group_rows,
)
from forkline.importers.tables.columns import FILE_COLUMN, TEST_SET_NAME
from forkline.importers.tables.table_rows import TableRows, join_columns
from forkline.records.record_limits import MAX_TAG_NAMES_PER_RECORD


def _list_group_names(tables: Sequence[TableRows]) -> list[str]:
    """Return the test columns that group the tests: all but the ID, which has the most values."""
    names = tables[0].options.test_columns
    if len(names) < 2:
        return []

    def get_rank(position: int) -> tuple[bool, int, int]:
        cells = join_columns(tables, lambda rows: rows.read_texts(rows.columns.tests[position]))
        name = normalize_column_name(names[position])
        is_group = name == FILE_COLUMN or (TEST_SET_NAME.fullmatch(name) and "task" not in name)
        return not is_group, cells.count_keys(), position

    id_name = names[max(range(len(names)), key=get_rank)]
    return [name for name in names if name not in (id_name, FILE_COLUMN)]


def _list_tag_columns(rows: TableRows, group_names: list[str]) -> dict[str, int]:
    columns, names = rows.columns, rows.header.names
    automatic = {
        names[index]: index
        for index in columns.others
        if index not in columns.models and names.count(names[index]) == 1
    }
    groups = zip(group_names, rows.header.find_columns(group_names), strict=True)
    return automatic | dict(groups) | columns.tags


def _index_cells(test_ids: Column, texts: Column, codes: Array) -> dict[str, str | None]:
    """Return the text of each test whose element of `codes` is not 0."""
    tests = np.flatnonzero(codes)
    cells = Column(codes[tests], texts.values).take_rows(slice(None)).map_values(str)
    names = map(test_ids.values.__getitem__, tests.tolist())
    return dict(zip(names, cells.list_cells(slice(None)), strict=True))


def read_tag_fields(all_rows: Sequence[TableRows], unscored_tests: Sequence[str]) -> TagFields:
    """Return the columns that have one value for each test, in all of its rows that have any."""
    options, group_names = all_rows[0].options, _list_group_names(all_rows)
    pairs_by_name: dict[str, list[tuple[Column, Column]]] = defaultdict(list)
    other_names = set[str]()
    for rows in all_rows:
        for name, index in _list_tag_columns(rows, group_names).items():
            pairs_by_name[name].append((rows.test_ids, rows.read_texts(index)))
        # Another submission may have one of these as a tag, whose slices would omit these tests.
        columns, header = rows.columns, rows.header
        indexes = [*columns.others, *columns.repeats, *(columns.tests if group_names else ())]
        for index in () if header.is_export else indexes:
            if rows.read_texts(index).has_cells:
                other_names.update((header.names[index], header.normalized_names[index]))
    fields: dict[str, dict[str, Any]] = {}
    for name, pairs in pairs_by_name.items():
        test_ids, texts = map(concatenate_columns, zip(*pairs, strict=True))
        # The rows of different metrics may differ in a column, such as a unit.
        if (codes := find_group_values(test_ids, texts)) is None and name in options.required_tags:
            codes = find_smallest_values(test_ids, texts)
        if codes is not None:
            fields[name] = cells = _index_cells(test_ids, texts, codes)
            if (value := options.where.get(name)) != (expected := normalize_cell(value)):
                cells.update({key: value for key, text in cells.items() if text == expected})
    required_names = {*options.required_tags, *group_names}
    if all_rows[0].header.is_export:  # It has the tags of its run, and no others.
        required_names.update(
            sorted(pairs_by_name.keys() - required_names)[
                : MAX_TAG_NAMES_PER_RECORD - len(required_names)
            ]
        )
    elif options.where:
        # A test that errored before it got any value may belong to the slice.
        for name, value in options.where.items():
            fields[name] = dict.fromkeys(unscored_tests, value) | fields.get(name, {})
    texts_by_name = {name: cells for name, cells in fields.items() if cells}
    return TagFields({}, required_names, other_names=other_names, texts_by_name=texts_by_name)


def _list_pairs(test_ids: Column, texts: Column, rows: Array) -> dict[str, str | None]:
    """Return the last cell of each test among `rows`, in the order of the tests' first rows."""
    groups, first_rows = group_rows(test_ids.codes[rows])
    first_rows[groups] = rows
    return dict(zip(test_ids.list_cells(first_rows), texts.list_cells(first_rows), strict=True))


def _list_spellings(rows: TableRows) -> dict[str, str]:
    """Return each test ID by its normal form. IDs of one table with one form are distinct tests."""
    spellings: dict[str, str | None] = {}
    for test_id in rows.test_ids.iterate_values():
        key = unicodedata.normalize("NFKC", test_id).casefold().lstrip("0")
        spellings[key] = None if key in spellings else test_id
    return {key: test_id for key, test_id in spellings.items() if test_id is not None}


def read_identities(rows: TableRows) -> Identities:
    """Return the cells by which two tables can show that they identify a test differently."""
    if rows.header.is_export:
        return Identities({})
    values: dict[IdentityScope, Mapping[Any, object]] = {}
    for name, index in rows.free_columns.items():
        if index in rows.columns.aliases:
            cells = _list_pairs(rows.test_ids, rows.read_texts(index), np.arange(len(rows.table)))
            pairs: dict[Hashable, object] = {k: x for x in cells.items() for k in enumerate(x)}
            values[IdentityScope(IdentityKind.ALIAS, name)] = pairs
        if TEST_SET_NAME.fullmatch(name) and rows.counter_prefix is not None:
            texts = rows.read_texts(index)
            cells = _list_pairs(rows.test_ids, texts, np.flatnonzero(texts.codes))
            values[IdentityScope(IdentityKind.TEST_SET, name)] = cells
    values[IdentityScope(IdentityKind.SPELLING)] = _list_spellings(rows)
    return Identities(values, test_column_names=rows.get_column_names(rows.columns.tests))
