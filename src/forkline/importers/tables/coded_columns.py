"""Dictionary-coded columns, and the grouping of rows by their codes.

A rule on cells is a plain function, which a column calls once for each distinct value. A rule on
rows uses the codes. Neither creates a Python object for a row, or loads Numba.
"""

from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import chain, count, islice
from operator import is_
from types import NoneType
from typing import Any, TypeAlias

import numpy as np

Array: TypeAlias = Any

_MAX_KEY = 2**63
_BATCH_ROW_COUNT = 2**15


def gather(array: Array, indexes: Array) -> Array:
    """Return `array[indexes]`. NumPy would first widen all `indexes` to 8 bytes in main memory."""
    result = np.empty(len(indexes), array.dtype)
    for start in range(0, len(indexes), _BATCH_ROW_COUNT):
        batch = slice(start, start + _BATCH_ROW_COUNT)
        array.take(indexes[batch], out=result[batch], mode="wrap")
    return result


@dataclass(frozen=True)
class NumberValues(Sequence[Any]):
    """The values of a numeric column, converted on access. Index 0 is None, not `numbers[0]`."""

    numbers: Array
    convert: Callable[[Any], Any] | None = None

    def __len__(self) -> int:
        return len(self.numbers)

    def __iter__(self) -> Iterator[Any]:
        numbers = self.numbers[1:].tolist()
        return chain([None], map(self.convert, numbers) if self.convert else numbers)

    def __getitem__(self, index: Any) -> Any:
        number = self.numbers.item(index)
        return None if not index else self.convert(number) if self.convert else number


class Column:
    """Row i has the cell `values[codes[i]]`. Code 0 is None, and each other code has a row."""

    def __init__(self, codes: Array, values: Sequence[Any]) -> None:
        self.codes: Array = codes.astype(np.min_scalar_type(len(values) - 1), copy=False)
        self.values = values

    @staticmethod
    def from_keys(keys: Iterable[Hashable]) -> "Column":
        """Return a column in which equal `keys` share a code, in the order of their first rows."""
        codes: dict[Hashable, int] = defaultdict(count(1).__next__, {None: 0})
        return Column(np.fromiter(map(codes.__getitem__, keys), np.int32), list(codes))

    @staticmethod
    def from_cells(cells: Sequence[Any]) -> "Column":
        """Return `from_keys`, but accept lists and objects, and keep 1, 1.0 and True apart."""
        if all(issubclass(x, str | tuple) or x in (int, NoneType) for x in set(map(type, cells))):
            return Column.from_keys(cells)
        keys = [None if cell is None else repr(cell) for cell in cells]
        column, cells_by_key = Column.from_keys(keys), dict(zip(keys, cells, strict=True))
        return Column(column.codes, list(map(cells_by_key.get, column.values)))

    @staticmethod
    def from_constant(cell: object, row_count: int) -> "Column":
        if cell is None or not row_count:
            return Column(np.zeros(row_count, np.uint8), [None])
        return Column(np.ones(row_count, np.uint8), [None, cell])

    def __len__(self) -> int:
        return len(self.codes)

    def __getitem__(self, row: int) -> Any:
        return self.values[self.codes.item(row)]

    @property
    def has_cells(self) -> bool:
        return len(self.values) > 1

    def iterate_values(self) -> Iterable[Any]:
        """Yield each distinct cell other than None."""
        return islice(self.values, 1, None)

    def list_cells(self, rows: Array) -> list[Any]:
        return list(map(self.values.__getitem__, self.codes[rows].tolist()))

    def map_values(self, convert: Callable[[Any], Any]) -> "Column":
        """Return the column of `convert(cell)`. None stays None."""
        results = [None, *map(convert, self.iterate_values())]
        if all(map(is_, results, self.values)):
            return self
        return self.recode(Column.from_cells(results))

    def recode(self, cells_by_code: "Column") -> "Column":
        """Return the column in which a row with the code i has the cell `cells_by_code[i]`."""
        is_same = np.array_equal(cells_by_code.codes, np.arange(len(cells_by_code)))
        codes = self.codes if is_same else gather(cells_by_code.codes, self.codes)
        return Column(codes, cells_by_code.values)

    def format_values(self, format_cell: Callable[[Any], str | None]) -> "Column":
        """Return `map_values`, for a function that gives unequal numbers unequal texts."""
        if not isinstance(values := self.values, NumberValues):
            return self.map_values(format_cell)
        numbers, convert, codes = values.numbers, values.convert, np.arange(len(values))
        zeros = np.flatnonzero(numbers[1:] == 0) + 1
        codes[np.isnan(numbers)], codes[zeros] = 0, zeros[:1]
        texts = NumberValues(
            numbers, (lambda x: format_cell(convert(x))) if convert else format_cell
        )
        return self.recode(Column(codes, texts).take_rows(slice(None)))

    def match_rows(self, predicate: Callable[[Any], object]) -> Array:
        """Return whether each row's cell, which may be None, satisfies `predicate`."""
        flags = np.fromiter(map(bool, map(predicate, self.values)), np.bool_)
        return gather(flags, self.codes) if flags[1:].any() else self.codes < int(flags[0])

    def take_rows(self, rows: Array) -> "Column":
        """Return the rows that a slice, a mask or an array of indexes selects."""
        codes, is_used = self.codes[rows], np.zeros(len(self.values), np.bool_)
        is_used[codes] = is_used[0] = True
        used, new_codes = np.flatnonzero(is_used), np.empty(len(is_used), self.codes.dtype)
        if len(used) == len(is_used):
            return Column(codes, self.values)
        new_codes[used] = np.arange(len(used))
        codes = gather(new_codes, codes)
        if isinstance(values := self.values, NumberValues):
            return Column(codes, NumberValues(values.numbers[used], values.convert))
        return Column(codes, list(map(values.__getitem__, used.tolist())))

    def rank_values(self, key: Callable[[Any], Any] | None = None) -> Array:
        """Return each code's index among the sorted distinct values, or their keys. None is 0."""
        keys = list(map(key, self.iterate_values()) if key else self.iterate_values())
        order = sorted(range(len(keys)), key=keys.__getitem__)
        is_new = mark_changes(np.fromiter(keys, object)[order]) if key else np.ones(len(keys), bool)
        ranks = np.zeros(len(self.values), self.codes.dtype)
        ranks[1:][order] = is_new.cumsum()
        return ranks

    def count_keys(self, *others: "Column") -> int:
        """Return the number of distinct rows of this column and `others`."""
        if not others:
            return len(self.values) - bool(self.codes.all())
        return count_keys(self.codes, *(column.codes for column in others))


def concatenate_columns(columns: Iterable[Column]) -> Column:
    if len(columns := list(columns)) == 1:
        return columns[0]
    items = [column.values for column in columns if isinstance(column.values, NumberValues)]
    kinds = {(item.convert, item.numbers.dtype) for item in items}
    if len(items) == len(columns) and len(kinds) == 1 and items[0].convert:
        numbers = np.concatenate([item.numbers[1:] for item in items])
        numbers, codes = np.unique(numbers, return_inverse=True)
        codes = np.insert(codes + 1, np.cumsum([0, *(len(x) - 1 for x in items[:-1])]), 0)
        merged = Column(codes, NumberValues(np.insert(numbers, 0, 0), items[0].convert))
    else:
        merged = Column.from_cells([value for column in columns for value in column.values])
    parts, start = [merged.codes[:0]], 0
    for column in columns:
        parts.append(gather(merged.codes[start:], column.codes))
        start += len(column.values)
    return Column(np.concatenate(parts), merged.values)


def combine_columns(columns: Sequence[Column], combine: Callable[..., Any]) -> Column:
    """Return the column of `combine(*cells)`. Several `columns` give it the order of first rows."""
    if len(columns) == 1 and columns[0].codes.all():
        return columns[0].map_values(combine)
    groups, rows = group_rows(*(column.codes for column in columns))
    cells = Column.from_cells(list(map(combine, *(item.list_cells(rows) for item in columns))))
    return Column(gather(cells.codes, groups), cells.values)


def _pack_keys(arrays: Sequence[Array]) -> tuple[Array, int]:
    """Return a new array that sorts as the rows of `arrays` do, and a bound on its elements."""
    keys: Array = np.zeros(len(arrays[0]), np.int32)
    size = 1
    for array in arrays:
        if not len(array) or (highest := int(array.max())) == array.min():
            continue
        if size * (highest + 1) >= _MAX_KEY:
            distinct, keys = np.unique(keys, return_inverse=True)
            size = len(distinct)
        size *= highest + 1
        keys = keys.astype(np.int32 if size < 2**31 else np.int64, copy=False)
        keys *= highest + 1
        np.add(keys, array, out=keys, casting="unsafe")
    return keys, size


def sort_rows(*arrays: Array) -> Array:
    """Return the row indexes in the stable order of `arrays`, which hold integers from 0."""
    keys, size = _pack_keys(arrays)
    if (keys[1:] >= keys[:-1]).all():
        return np.arange(len(keys), dtype=np.int32)
    if size << (bit_count := len(keys).bit_length()) > _MAX_KEY:
        return np.argsort(keys, kind="stable")
    # NumPy sorts plain integers with vector instructions, several times faster than `argsort`.
    keys = keys.astype(np.int64, copy=False)
    keys <<= bit_count
    keys |= np.arange(len(keys), dtype=np.int32)
    keys.sort()
    keys &= (1 << bit_count) - 1
    return keys.astype(np.int32)


def mark_changes(*arrays: Array) -> Array:
    """Return whether each row is the first, or differs from the previous one."""
    is_new = np.zeros(len(arrays[0]), np.bool_)
    is_new[:1] = True
    for array in arrays:
        is_new[1:] |= array[1:] != array[:-1]
    return is_new


def count_keys(*arrays: Array) -> int:
    """Return the number of distinct rows."""
    keys, _ = _pack_keys(arrays)
    keys.sort()
    return int(np.count_nonzero(mark_changes(keys)))


def group_rows(*arrays: Array) -> tuple[Array, Array]:
    """Number the distinct rows by first appearance. Return each row's group, and the first rows."""
    row_count, is_new = len(arrays[0]), mark_changes(*arrays)
    if 0 < 4 * np.count_nonzero(is_new) < row_count:  # The rows of a worker are usually adjacent.
        starts = np.flatnonzero(is_new)
        groups, rows = group_rows(*(array[starts] for array in arrays))
        return groups.repeat(np.diff(starts, append=row_count)), starts[rows]
    keys, size = _pack_keys(arrays)
    if size > 2 * row_count + 2**12:
        order = sort_rows(keys)
        keys[order] = mark_changes(gather(keys, order)).cumsum(dtype=np.int32)
        size = row_count + 1
    first_rows = np.full(size, row_count, np.int32)
    np.minimum.at(first_rows, keys, np.arange(row_count, dtype=np.int32))
    rows = np.sort(first_rows[first_rows < row_count])
    first_rows[keys[rows]] = np.arange(len(rows), dtype=np.int32)
    return gather(first_rows, keys), rows


def split_rows(*arrays: Array) -> Iterable[tuple[int, Array]]:
    """Yield the first row and all rows of each group of `group_rows`."""
    groups, first_rows = group_rows(*arrays)
    parts: list[Array] = [slice(None)] * len(first_rows)
    if len(parts) > 1:
        parts = np.split(sort_rows(groups), np.bincount(groups).cumsum()[:-1])
    return zip(first_rows.tolist(), parts, strict=True)


def find_first_row(flags: Array) -> int | None:
    return int(flags.argmax()) if flags.any() else None


def find_group_values(groups: Column, column: Column) -> Array | None:
    """Return the code of the one cell of each group, apart from None. None if a group has two."""
    keys, codes = groups.codes, column.codes
    if not codes.all():
        keys, codes = keys[codes > 0], codes[codes > 0]
    values = np.zeros(len(groups.values), codes.dtype)
    values[keys] = codes
    return values if np.array_equal(gather(values, keys), codes) else None


def find_smallest_values(groups: Column, column: Column) -> Array:
    """Return the code of the smallest cell of each group, apart from None."""
    ranks, codes = column.rank_values(), np.zeros(len(groups.values), column.codes.dtype)
    rows = sort_rows(ranks[column.codes])[::-1][: np.count_nonzero(column.codes)]
    codes[groups.codes[rows]] = column.codes[rows]
    return codes


def hash_groups(groups: Array, codes: Array, group_count: int) -> Array:
    """Return a 64-bit hash of the multiset of `codes` of each group. That of no code is 0."""
    words = np.arange(1, int(codes.max(initial=0)) + 2, dtype=np.uint64)
    for factor in 0x9E3779B97F4A7C15, 0xBF58476D1CE4E5B9, 0x94D049BB133111EB:
        words *= np.uint64(factor)
        words ^= words >> np.uint64(31)
    sums = np.zeros(group_count, np.uint64)
    np.add.at(sums, groups, gather(words, codes))
    return sums.view(np.int64)


def index_within_runs(lengths: Array) -> Array:
    """Return the concatenation of `range(length)` for each of `lengths`."""
    return np.arange(lengths.sum()) - (lengths.cumsum() - lengths).repeat(lengths)
