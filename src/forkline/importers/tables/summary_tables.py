"""The small files whose rows summarize the rows of other files."""

import os
from collections.abc import Sequence

import numpy as np

from forkline.importers.checks.submitted_tables import MAX_SUMMARY_TEST_COUNT
from forkline.importers.model.file_errors import name_file_in_errors
from forkline.importers.tables.coded_columns import Column, concatenate_columns
from forkline.importers.tables.columns import FILE_COLUMN
from forkline.importers.tables.row_scores import RowScores
from forkline.importers.tables.summary_rows import classify_ids, find_summary_row


def _is_small(table: RowScores) -> bool:
    return len(table.rows.test_ids.values) - 1 <= MAX_SUMMARY_TEST_COUNT


def _find_id_column(table: RowScores) -> int:
    """Return the test column with the most values."""
    rows = table.rows
    return max(
        rows.columns.tests,
        key=lambda x: (rows.header.names[x] != FILE_COLUMN, len(rows.read_texts(x).values), x),
    )


def _is_named_after_tests(table: RowScores) -> bool:
    ids = table.rows.read_texts(_find_id_column(table)).iterate_values()
    return _is_small(table) and all(test_id in table.rows.table.file_name for test_id in ids)


def _check_joined_rows(tables: Sequence[RowScores]) -> None:
    """Refuse a row of a small table that is a summary row in the concatenation of `tables`."""
    all_rows, scores = zip(*(table.list_selected_scores() for table in tables), strict=True)
    columns = (table.rows.read_texts(_find_id_column(table)) for table in tables)
    ids = concatenate_columns(
        [Column(x.codes[rows], x.values) for x, rows in zip(columns, all_rows, strict=True)]
    )
    (is_plain, is_label), all_scores = classify_ids(ids), np.concatenate(scores)
    if (found := find_summary_row(ids.codes, is_plain, is_label, all_scores)) is None:
        return
    # With a file for each test, any ID without a digit sorts last, so its position is no sign.
    is_in_range = (np.delete(all_scores, found) >= all_scores[found]).any()
    if is_in_range and not is_label[ids.codes[found]] and all(map(_is_named_after_tests, tables)):
        return
    index = int(np.cumsum(list(map(len, all_rows))).searchsorted(found, "right"))
    if _is_small(table := tables[index]):
        with name_file_in_errors(table.rows.table.file_name):
            row = np.concatenate(all_rows)[found]
            raise table.build_summary_error(row, _find_id_column(table))


def list_possible_summaries(tables: Sequence[RowScores]) -> set[str]:
    """Return the names of the files that may summarize the tables of another submission."""
    if tables[0].rows.options.no_summary_rows or not all(map(_is_small, tables)):
        return set()
    names = set()
    for table in tables:
        scores = table.list_selected_scores()[1]
        is_graded = ~np.isin(scores, (0, 1)) & ~np.isnan(scores)
        is_test = _is_named_after_tests(table) and not (scores > 1).any()
        if is_graded.any() and len(scores) <= MAX_SUMMARY_TEST_COUNT and not is_test:
            names.add(table.rows.table.file_name)
    return names


def check_summary_files(tables: Sequence[RowScores]) -> None:
    """Raise `InvalidRecordError` if a small table summarizes the others, or those beside it."""
    if len(tables) == 1 or tables[0].rows.options.no_summary_rows:
        return
    if not any(map(_is_small, tables)):
        return

    def get_rank(table: RowScores) -> tuple[int, bool, str]:
        """A summary row is recognized at the end, so the likeliest summaries sort last."""
        ids = table.rows.read_texts(_find_id_column(table))
        lacks_digits = _is_small(table) and bool(classify_ids(ids)[0].all())
        return -len(table.rows.table), lacks_digits, table.rows.table.file_name

    by_size = sorted(tables, key=get_rank)
    _check_joined_rows(by_size)
    by_directory = sorted(by_size, key=lambda table: os.path.dirname(table.rows.table.file_name))
    if by_directory != by_size:
        _check_joined_rows(by_directory)
