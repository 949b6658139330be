"""The rule by which rows of one test are its repeats, within a table and across tables."""

import math
import re
import unicodedata
from collections.abc import Hashable, Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import chain, groupby

from forkline.errors import ConflictError, InvalidRecordError
from forkline.importers.import_options import format_names, format_options
from forkline.importers.tables.columns import FILE_COLUMN

NUMBERED_ID = re.compile(r"(\D*)(\d+)")
# The probability that so many tests repeat their varying scores by chance is below 2**-20.
_MIN_COPIED_TEST_COUNT = 20
# Columns that say which set of tests a number belongs to. Any other may describe a run.
_TEST_SET_NAME = re.compile(
    r"(subject|topic|category|domain|data_?set|benchmark|suite|split|subset|repo|repository"
    r"|language|env|environment|task|subtask)(_(name|id))?"
)


@dataclass(eq=False)
class TableRows:
    """What tells the rows of one table apart. Every list has one item for each row."""

    positions: list[str]
    test_ids: list[str]
    metrics: list[str | None]
    attempts: list[Hashable]  # the worker, and the cells in which repeats may differ
    columns: dict[str, list[str | None]]  # in which repeats must agree, by normalized name
    tag_names: set[str]  # of the columns in which an empty cell agrees with any other
    test_names: list[str]  # of the test columns
    alias_names: list[str]  # of the columns that could have been chosen as the test
    attempt_names: list[str]  # of the columns that number a test's attempts
    is_export: bool
    content: object = None  # equal for copies of a table
    file_name: str = ""

    @cached_property
    def distinct_ids(self) -> frozenset[str]:
        """The IDs of the table's tests."""
        return frozenset(self.test_ids)

    @cached_property
    def counter_prefix(self) -> str | None:
        """The text before the number, if every test ID is that text and a number."""
        prefixes = {
            (match := NUMBERED_ID.fullmatch(item)) and match[1] for item in self.distinct_ids
        }
        return prefixes.pop() if len(prefixes) == 1 else None

    def may_renumber(self, other: "TableRows") -> bool:
        """Return whether `other`, with the same `counter_prefix`, may number other tests."""
        if self.counter_prefix:
            return self.distinct_ids != other.distinct_ids
        return self.content != other.content

    def format_position(self, index: int, other: "TableRows") -> str:
        """Return the position of a row, for a message that begins with the file of `other`."""
        return self.positions[index] + ("" if self is other else f" of {self.file_name}")


def _iterate_differences(
    tables: Sequence[TableRows], name: str
) -> Iterator[tuple[TableRows, int, TableRows, int]]:
    """Yield the table and index of two rows of a test that differ in the column `name`."""
    first_rows: dict[Hashable, tuple[TableRows, int, str | None]] = {}
    for table in tables:
        is_tag = name in table.tag_names
        for index, text in enumerate(table.columns.get(name, ())):
            if text is None and is_tag:
                continue
            key = table.test_ids[index], None if is_tag else table.metrics[index]
            first, first_index, first_text = first_rows.setdefault(key, (table, index, text))
            if text != first_text:
                yield first, first_index, table, index


def _check_columns(tables: Sequence[TableRows]) -> None:
    differences = {
        name: difference
        for name in dict.fromkeys(name for table in tables for name in table.columns)
        if (difference := next(_iterate_differences(tables, name), None))
    }
    if not differences:
        return
    name, (first, first_index, table, index) = next(iter(differences.items()))
    message = (
        f"{first.file_name}: the rows of a test differ in {format_names(differences)}: test "
        f"{table.test_ids[index]!r:.100} has the {name} {first.columns[name][first_index]!r:.100} "
        f"at {first.positions[first_index]} and {table.columns[name][index]!r:.100} at "
        f"{table.format_position(index, first)}. If these are two tests, pass "
        f"{format_options('--test-column', [name, *table.test_names])}"
    )
    if name not in table.tag_names:
        message += (
            f"; if they are two runs, agents or metrics, select one with --where {name}=VALUE; if "
            f"they are repeats, pass {format_options('--repeat-column', differences)}"
        )
    raise InvalidRecordError(message, field=name)


def _check_numbering(tables: Sequence[TableRows]) -> None:
    """Refuse rows that only their file tells apart, if the files may each count their own tests."""
    first_tables: dict[Hashable, TableRows] = {}
    for table in tables:
        # `check_aliases` compares the tests of tables that name them twice.
        if table.counter_prefix is None or table.is_export or table.alias_names:
            continue
        keys = zip(table.test_ids, table.metrics, table.attempts, strict=True)
        # Tables that agree with the first holder of a row agree with each other.
        for first in dict.fromkeys(first_tables.setdefault(key, table) for key in keys):
            if first.may_renumber(table):
                raise ConflictError(
                    f"{first.file_name} and {table.file_name} use the same numbers in column "
                    f"{first.test_names[-1]!r}. If each file numbers its own tests, pass "
                    f"{format_options('--test-column', [FILE_COLUMN, *first.test_names])}; if they "
                    f"repeat the same tests, pass --repeat-column {FILE_COLUMN}"
                )


def _check_attempt_numbers(table: TableRows) -> None:
    """Refuse two rows of one attempt, as a table has whose rows were appended twice."""
    first_indexes: dict[Hashable, int] = {}
    for index, key in enumerate(zip(table.test_ids, table.metrics, table.attempts, strict=True)):
        if (first_index := first_indexes.setdefault(key, index)) != index:
            raise InvalidRecordError(
                f"{table.file_name}: {table.positions[first_index]} and {table.positions[index]} "
                f"have the same test {key[0]!r:.100} and {format_names(table.attempt_names)}; "
                "delete one if it is a copy, or number the attempts apart"
            )


def check_unnumbered_attempts(scores: Sequence[list[float | None]]) -> None:
    """Raise `InvalidRecordError` if every test repeats its `scores`, and many of those vary."""
    varying = [repeats for repeats in scores if len({*repeats} - {None}) > 1]
    if len(varying) < _MIN_COPIED_TEST_COUNT:
        return
    advice = "delete the copies, or number the attempts in a column 'trial'"
    # Whole copies, whose length may differ between tests.
    for count in range(math.gcd(*map(len, scores)), 1, -1):
        if all(repeats == repeats[: len(repeats) // count] * count for repeats in scores):
            raise InvalidRecordError(
                f"the scores of every test occur {count} times in the same order, as if the rows "
                f"were appended again; {advice}"
            )
    # The last copy may be partial, if enough varying tests have two whole periods.
    length = sorted(map(len, varying))[-_MIN_COPIED_TEST_COUNT]
    for period in range(2, min(length // 2 + 1, *map(len, scores))):
        if all(repeats[period:] == repeats[:-period] for repeats in chain(varying, scores)):
            raise InvalidRecordError(
                f"the scores of every test occur {length // period} times in the same order, in "
                f"whole or in part, as if the rows were appended again; {advice}"
            )
    count = math.gcd(*(len(list(equal)) for repeats in scores for _, equal in groupby(repeats)))
    if count > 1:
        raise InvalidRecordError(
            f"the scores of every test occur {count} times in a row, as if each row were copied; "
            f"{advice}"
        )


def _check_spellings(tables: Sequence[TableRows]) -> None:
    """Refuse IDs that two files spell differently, such as 007 and 7."""
    first_tables: dict[str, tuple[TableRows, str]] = {}
    for table in tables:
        for test_id in table.distinct_ids:
            key = unicodedata.normalize("NFKC", test_id).casefold().lstrip("0")
            first, first_id = first_tables.setdefault(key, (table, test_id))
            if first_id not in table.distinct_ids and test_id not in first.distinct_ids:
                raise ConflictError(
                    f"{first.file_name} has the test {first_id!a:.100} and {table.file_name} has "
                    f"{test_id!a:.100}; spell them alike if they are one test, or pass "
                    + format_options("--test-column", [FILE_COLUMN, *first.test_names])
                )


def check_repeats(tables: Sequence[TableRows]) -> None:
    """Raise an error unless the rows of each test differ only in what numbers attempts."""
    test_ids = [test_id for table in tables for test_id in table.test_ids]
    if len(set(test_ids)) < len(test_ids):
        _check_columns(tables)
        for table in tables:
            if table.attempt_names and not table.is_export:
                _check_attempt_numbers(table)
        if len(tables) > 1:
            _check_numbering(tables)
    if len(inexact_tables := [table for table in tables if not table.is_export]) > 1:
        _check_spellings(inexact_tables)


def check_numbered_tests(tables: Sequence[TableRows]) -> None:
    """Raise `ConflictError` if two tables give one number to tests of different sets."""
    numbered = [table for table in tables if len(tables) > 1 and table.counter_prefix is not None]
    names = {name for table in numbered if not table.is_export for name in table.columns}
    for name in sorted(filter(_TEST_SET_NAME.fullmatch, names)):
        for first, first_index, table, index in _iterate_differences(numbered, name):
            raise ConflictError(
                f"test {table.test_ids[index]!r:.100} has the {name} "
                f"{first.columns[name][first_index]!r:.100} in {first.file_name} and "
                f"{table.columns[name][index]!r:.100} in {table.file_name}. If these are two "
                f"tests, pass {format_options('--test-column', [name, *table.test_names])}; if "
                f"they are one, pass {format_options('--repeat-column', [name])}"
            )


def check_aliases(tables: Sequence[TableRows]) -> None:
    """Raise `ConflictError` unless the candidates for the test column agree in all `tables`."""
    first_rows: dict[Hashable, tuple[TableRows, Hashable]] = {}
    for table in tables if len(tables) > 1 else ():
        for name in table.alias_names:
            for pair in zip(table.test_ids, table.columns[name], strict=True):
                for key in enumerate(pair):
                    first, first_pair = first_rows.setdefault((name, key), (table, pair))
                    if pair != first_pair:
                        raise ConflictError(
                            f"columns {table.test_names[0]!r} and {name!r} both may name the test, "
                            f"but {first.file_name} has {first_pair!r:.200} and {table.file_name} "
                            f"has {pair!r:.200}; choose with --test-column"
                        )
