"""The order of a test's attempts, which only a column can give.

If failures were retried, only each test's first attempts are unbiased. The position of a row says
nothing, because tools list the newest row first or sort by score.
"""

import math
import re
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from datetime import UTC, datetime
from itertools import takewhile
from typing import TypeAlias

import numpy as np

from forkline.errors import InvalidRecordError
from forkline.importers.model.import_options import format_names
from forkline.importers.tables.coded_columns import Column, concatenate_columns, group_rows
from forkline.importers.tables.columns import FILE_COLUMN, ROW_COLUMN, is_counter_column
from forkline.importers.tables.table_rows import NUMBERED_ID, TableRows

Rank: TypeAlias = tuple[float, ...]  # the sort key of a repeat

_TIME_NAME = re.compile(r"(.+_)?(time|timestamp|ts|date|datetime|at|start|started|created)(_.+)?")
_MIN_UNIX_TIME = 1e9  # seconds in 2001; a duration is shorter
_MAX_NUMBER_LENGTH = 64
_MAX_COUNTER = 10_000  # a larger number is a time


def are_counters(numbers: Iterable[float]) -> bool:
    """Return whether `numbers` count executions or attempts, and are no times."""
    return all(number % 1 == 0 and number <= _MAX_COUNTER for number in numbers)


def _parse_number(text: str) -> float:
    number = int(text) if text.isdecimal() else float(text)
    if len(text) > _MAX_NUMBER_LENGTH or not math.isfinite(number):
        raise ValueError(text)
    return number


def _parse_time(text: str) -> float:
    if text.isdecimal():  # ISO 8601 would read eight digits as a date.
        raise ValueError(text)
    time = datetime.fromisoformat(text.removesuffix(" UTC"))
    return (time if time.tzinfo else time.replace(tzinfo=UTC)).timestamp()


def _parse_all(texts: Collection[str], parse: Callable[[str], float]) -> dict[str, float]:
    """Return the number of each text, or nothing if `parse` refuses one."""
    try:
        return {text: parse(text) for text in texts}
    except (ValueError, OverflowError):
        return {}


def _parse_numbers(texts: Collection[str]) -> dict[str, float]:
    """Return the number of each text, if all are numbers after a common prefix such as "try-"."""
    prefixes = {match and match[1] for match in map(NUMBERED_ID.fullmatch, texts)}
    prefix = (prefixes.pop() or "") if len(prefixes) == 1 else ""
    return _parse_all(texts, _parse_number) or _parse_all(
        texts, lambda text: _parse_number(text.removeprefix(prefix))
    )


def _rank_column(name: str, test_ids: Column, texts: Column) -> dict[str, float]:
    """Return a sort key for each cell of a repeat column, or nothing if it has no order."""
    numbers = _parse_numbers(cells := list(texts.iterate_values()))
    is_time = _TIME_NAME.fullmatch(name) and min(numbers.values(), default=0) >= _MIN_UNIX_TIME
    if numbers and (is_time or is_counter_column(name)):
        return numbers
    if times := _parse_all(cells, _parse_time):
        return times
    # Any other column may be a measurement, such as a latency, which correlates with the score.
    # It counts attempts if its numbers are those of the most repeated test, from 0 or 1.
    _, rows = group_rows(test_ids.codes, texts.codes)
    rows = rows[texts.codes[rows] > 0]
    count = np.bincount(test_ids.codes[rows]).max()
    is_counter = sorted(numbers.values()) in ([*range(count)], [*range(1, count + 1)])
    if "seed" in name and len(cells) == count:
        test_counts = dict(zip(texts.values, np.bincount(texts.codes[rows]).tolist(), strict=True))
        # If seeds were tried in turn until a pass, an earlier one has more tests.
        ordered = sorted(cells, key=lambda text: (-test_counts[text], numbers.get(text), text))
        return {text: index for index, text in enumerate(ordered)}
    return numbers if is_counter else {}


def rank_repeats(tables: Sequence[TableRows]) -> dict[str, Rank]:
    """Return a sort key for each of the `repeat_names`.

    A key ends before its first empty time. Two keys have no known order if they are equal, or if
    one is a prefix of the other.
    """
    columns: dict[str, list[tuple[Column, Column]]] = defaultdict(list)
    cells_by_repeat: dict[str, dict[str, str | None]] = defaultdict(dict)
    for rows in tables:
        _, first_rows = group_rows(rows.repeat_names.codes)
        repeats = rows.repeat_names.list_cells(first_rows)
        for index in rows.columns.repeats:
            if (name := rows.header.normalized_names[index]) in (FILE_COLUMN, ROW_COLUMN):
                continue
            texts = rows.read_texts(index)
            for repeat, text in zip(repeats, texts.list_cells(first_rows), strict=True):
                cells_by_repeat[repeat][name] = text
            if texts.has_cells:
                columns[name].append((rows.test_ids, texts))
    # Beside a trial, an attempt number counts its retries, which follow all first attempts.
    names = sorted(
        columns,
        key=lambda name: (not is_counter_column(name), "attempt" not in name, "seed" in name),
    )
    ranks = {
        name: _rank_column(name, *map(concatenate_columns, zip(*columns[name], strict=True)))
        for name in names
    }
    time_names = {name for name in names if not are_counters(ranks[name].values())}

    def build_rank(cells: dict[str, str | None]) -> Rank:
        known_names = takewhile(lambda name: cells.get(name) or name not in time_names, names)
        # A first attempt may have no number.
        return tuple(ranks[name].get(cells.get(name) or "", -math.inf) for name in known_names)

    return {
        repeat: build_rank(cells_by_repeat[repeat])
        for rows in tables
        for repeat in rows.repeat_names.iterate_values()
    }


def has_one_counter(tables: Sequence[TableRows]) -> bool:
    """Return whether the only repeat column has the numbers of each test's attempts."""
    columns = [
        (rows.header.normalized_names[index], rows.read_texts(index))
        for rows in tables
        for index in rows.columns.repeats
    ]
    names = {name for name, _ in columns}
    numbers = _parse_numbers({text for _, texts in columns for text in texts.iterate_values()})
    return len(names) == 1 and is_counter_column(*names) and bool(numbers)


def parse_retries(tables: Sequence[TableRows]) -> dict[str | None, float]:
    """Return the number of each cell of the retry column. An empty cell is 0."""
    texts = {text for rows in tables for text in rows.read_texts(rows.columns.retry).values if text}
    numbers = (
        _parse_numbers(texts)
        or _parse_all(texts, _parse_time)
        or _parse_all(texts, lambda text: ("false", "true").index(text.casefold()))
    )
    if texts and min(numbers.values(), default=-1) < 0:
        rows, index = next(
            (rows, rows.columns.retry) for rows in tables if rows.columns.retry is not None
        )
        raise InvalidRecordError(
            f"{rows.table.file_name}: column {rows.header.names[index]!r} must order the retries "
            f"by numbers from 0 or by ISO 8601 times, got {format_names(sorted(texts))}",
            field="retry",
        )
    return {None: 0} | dict(numbers.items())
