"""What the other columns of tables say about their tests: tags, and further identities."""

from collections import defaultdict
from collections.abc import Sequence

from forkline.importers.imported_log import TableIdentities, TagFields
from forkline.importers.tables.cells import normalize_cell, normalize_column_name
from forkline.importers.tables.columns import FILE_COLUMN, TEST_SET_NAME
from forkline.importers.tables.row_scores import RowScores
from forkline.importers.tables.table_rows import TableRows
from forkline.records.record_limits import MAX_TAG_NAMES_PER_RECORD


def _list_group_names(tables: Sequence[TableRows]) -> list[str]:
    """Return the test columns that group the tests: all but the ID, which has the most values."""
    names = tables[0].options.test_columns
    if len(names) < 2:
        return []

    def get_rank(position: int) -> tuple[bool, int, int]:
        cells = {text for rows in tables for text in rows.read_texts(rows.columns.tests[position])}
        name = normalize_column_name(names[position])
        is_group = name == FILE_COLUMN or (TEST_SET_NAME.fullmatch(name) and "task" not in name)
        return not is_group, len(cells), position

    id_name = names[max(range(len(names)), key=get_rank)]
    return [name for name in names if name not in (id_name, FILE_COLUMN)]


def _list_tag_columns(rows: TableRows, group_names: list[str]) -> dict[str, int]:
    columns, names = rows.columns, rows.header.names
    automatic = {
        names[index]: index
        for index in (
            [] if rows.options.tag_columns and not rows.header.is_export else columns.others
        )
        if index not in columns.models and names.count(names[index]) == 1
    }
    groups = zip(group_names, rows.header.find_columns(group_names), strict=True)
    return automatic | dict(groups) | columns.tags


def read_tag_fields(tables: Sequence[RowScores]) -> TagFields:
    """Return the columns that have one value for each test, in all of its rows that have any."""
    all_rows = [table.rows for table in tables]
    options, group_names = all_rows[0].options, _list_group_names(all_rows)
    pairs_by_name: dict[str, set[tuple[str, str | None]]] = defaultdict(set)
    other_names = set[str]()
    for rows in all_rows:
        for name, index in _list_tag_columns(rows, group_names).items():
            cells = zip(rows.test_ids, rows.read_texts(index), strict=True)
            pairs_by_name[name].update(pair for pair in cells if pair[1])
        # Another submission may have one of these as a tag, whose slices would omit these tests.
        columns, header = rows.columns, rows.header
        indexes = [*columns.others, *columns.repeats, *(columns.tests if group_names else ())]
        for index in () if header.is_export else indexes:
            if any(rows.read_texts(index)):
                other_names.update((header.names[index], header.normalized_names[index]))
    fields: dict[str, dict[str, object]] = {key: {} for rows in all_rows for key in rows.test_ids}
    for name, pairs in pairs_by_name.items():
        # The rows of different metrics may differ in a column, such as a unit.
        if len(dict(pairs)) == len(pairs) or name in options.required_tags:
            value = options.where.get(name)
            expected = normalize_cell(value)
            for test_id, text in sorted(pairs, reverse=True):
                fields[test_id][name] = value if text == expected else text
    required_names = {*options.required_tags, *group_names}
    if all_rows[0].header.is_export:  # It has the tags of its run, and no others.
        required_names.update(
            sorted(pairs_by_name.keys() - required_names)[
                : MAX_TAG_NAMES_PER_RECORD - len(required_names)
            ]
        )
    elif options.where:
        # A test that errored before it got any value may belong to the slice.
        for test_id in fields.keys() - _find_scored_tests(tables):
            fields[test_id] = {**options.where, **fields[test_id]}
    return TagFields(fields, required_names, other_names=other_names)


def _find_scored_tests(tables: Sequence[RowScores]) -> set[str]:
    return {
        test_id
        for table in tables
        for test_id, scores in zip(table.rows.test_ids, table.scores, strict=True)
        if any(score is not None for score in scores.get(table.metric, ()))
    }


def read_identities(rows: TableRows) -> TableIdentities:
    """Return the cells by which two tables can show that one ID names two tests."""
    aliases, test_sets = {}, {}
    for name, index in () if rows.header.is_export else rows.free_columns.items():
        if index in rows.columns.aliases:
            aliases[name] = dict(zip(rows.test_ids, rows.read_texts(index), strict=True))
        if TEST_SET_NAME.fullmatch(name) and rows.counter_prefix is not None:
            cells = zip(rows.test_ids, rows.read_texts(index), strict=True)
            test_sets[name] = dict(pair for pair in cells if pair[1] is not None)
    names = rows.get_column_names(rows.columns.tests)
    return TableIdentities(rows.table.file_name, names, aliases, test_sets)
