"""The reader of Parquet files, and of data frames and other tables with an Arrow interface."""

import contextlib
import sys
from collections.abc import Iterator
from itertools import chain
from operator import methodcaller
from typing import IO, Any

import numpy as np
from arro3 import compute, core
from arro3.io import read_parquet

from forkline.errors import InvalidRecordError
from forkline.importers.tables.cells import Table, UnreadableCell, strip_cell
from forkline.importers.tables.coded_columns import (
    Array,
    Column,
    NumberValues,
    concatenate_columns,
    group_rows,
    hash_groups,
    index_within_runs,
)
from forkline.importers.tables.json_tables import MAX_NESTED_KEY_COUNT, split_column

_BATCH_ROW_COUNT = 2**16
_Type = core.DataType
_CODABLE_TYPE_CHECKS = (
    *(_Type.is_string, _Type.is_large_string, _Type.is_string_view, _Type.is_decimal),
    *(_Type.is_integer, _Type.is_floating, _Type.is_boolean, _Type.is_timestamp, _Type.is_date),
)


@contextlib.contextmanager
def _convert_arrow_errors(subject: str) -> Iterator[None]:
    try:
        yield
    except (KeyboardInterrupt, MemoryError):
        raise
    except BaseException as error:  # The library raises plain exceptions, and panics.
        raise InvalidRecordError(f"not a readable {subject}: {error!s:.500}") from error


def _is_codable(data_type: Any) -> bool:
    """Return whether the library casts `data_type` to a dictionary. Other cells become objects."""
    return any(check(data_type) for check in _CODABLE_TYPE_CHECKS)


def _encode_array(array: Any) -> tuple[Array, Any]:
    """Return the distinct values of a flat array, after each element's index in them plus 1."""
    value_type = array.type.value_type if _Type.is_dictionary(array.type) else array.type
    value_type = _Type.uint8() if _Type.is_boolean(value_type) else value_type
    coded = array.cast(_Type.dictionary(_Type.int32(), value_type))
    indexes, values = core.dictionary_indices(coded), core.dictionary_dictionary(coded)
    codes = np.zeros(len(array), np.min_scalar_type(len(values)))
    if indexes.null_count:
        mask = compute.is_not_null(indexes)
        codes[np.asarray(mask)] = np.asarray(compute.filter(indexes, mask)) + 1
    else:
        codes[:] = np.asarray(indexes) + 1
    # A copy frees the spare capacity, which is that of the whole array.
    return codes, values.take(np.arange(len(values)))


def _read_other_array(array: Any) -> Column:
    """Convert one of each set of equal lists of flat values, and every other cell."""
    groups = rows = np.arange(len(array))
    is_list = _Type.is_list(array.type) or _Type.is_large_list(array.type)
    if is_list and not array.null_count and _is_codable(array.type.value_type):
        lengths = np.diff(np.asarray(core.list_offsets(array)))
        codes, _ = _encode_array(core.list_flatten(array))
        items, _ = group_rows(codes, index_within_runs(lengths))
        hashes = hash_groups(rows.repeat(lengths), items, len(array))
        _, rows, groups = np.unique(hashes, return_index=True, return_inverse=True)
    cells = Column.from_cells(array.take(rows).to_pylist())
    return Column(cells.codes[groups], cells.values)


def _read_times(codes: Array, values: Any) -> Column:
    """Return a column that converts a time only if a rule reads it. Most only compare codes."""
    numbers, data_type = np.asarray(values.cast(_Type.int64())), values.type
    step = 1000 if data_type.time_unit == "ns" else 1  # `datetime` has no nanoseconds.
    numbers, new_codes = np.unique(numbers // step * step, return_inverse=True)

    def convert_number(number: int) -> object:
        return core.Array([number], _Type.int64()).cast(data_type).to_pylist()[0]

    convert_number(numbers.item(0)), convert_number(numbers.item(-1))  # raises if out of range
    times = NumberValues(np.insert(numbers, 0, 0), convert_number)
    return Column(np.insert(new_codes + 1, 0, 0)[codes], times)


class _ColumnReader:
    """Codes the batches of one column. Only the distinct cells of a flat type become objects."""

    def __init__(self, data_type: Any) -> None:
        self._type = data_type.value_type if _Type.is_dictionary(data_type) else data_type
        self._is_codable = _is_codable(self._type)
        self._is_dictionary = _Type.is_dictionary(data_type)
        self._batches: list[Any] = []
        # The library panics on an interval, at any depth, and Rust prints the panic.
        self._is_readable = "Interval(" not in str(data_type)

    def add_batch(self, array: Any) -> None:
        was_readable, self._is_readable = self._is_readable, False
        with contextlib.suppress(InvalidRecordError), _convert_arrow_errors("column"):
            if was_readable:
                self._batches.append(
                    _encode_array(array) if self._is_codable else _read_other_array(array)
                )
                self._is_readable = True

    def build_column(self, row_count: int) -> Column:
        with contextlib.suppress(InvalidRecordError), _convert_arrow_errors("column"):
            if self._is_readable or not row_count:
                is_coded = self._is_codable and row_count
                return self._merge_batches() if is_coded else concatenate_columns(self._batches)
        numbers = np.arange(-1, row_count)
        return Column(numbers[1:] + 1, NumberValues(numbers, UnreadableCell))

    def _merge_batches(self) -> Column:
        dictionaries = core.ChunkedArray([values for _, values in self._batches])
        new_codes, values = _encode_array(dictionaries.combine_chunks())
        parts, start = [], 0
        for codes, old_values in self._batches:
            parts.append(np.insert(new_codes[start : start + len(old_values)], 0, 0).take(codes))
            start += len(old_values)
        self._batches.clear()
        if _Type.is_integer(self._type) or _Type.is_floating(self._type):
            numbers = np.insert(np.asarray(values), 0, 0)
            column = Column(np.concatenate(parts), NumberValues(numbers))
        elif _Type.is_timestamp(self._type) and len(values) > _BATCH_ROW_COUNT:
            column = _read_times(np.concatenate(parts), values)
        else:
            column = Column(np.concatenate(parts), [None, *values.to_pylist()])
            column = column.map_values(bool if _Type.is_boolean(self._type) else strip_cell)
        # A given dictionary may have unused values.
        return column.take_rows(slice(None)) if self._is_dictionary else column


def _open_batches(source: Any) -> Any:
    """Return the batches of `source`. A pandas column of mixed types becomes text, as in CSV."""
    try:
        return core.RecordBatchReader.from_arrow(source)
    except Exception:  # pyarrow raises its own errors, and also `OverflowError`.
        pandas, pyarrow = sys.modules.get("pandas"), sys.modules.get("pyarrow")
        if not (pandas and pyarrow and isinstance(source, pandas.DataFrame)):
            raise

    def convert_column(column: Any) -> Any:
        try:
            pyarrow.array(column, from_pandas=True)
        except (pyarrow.ArrowException, OverflowError, TypeError):
            return column.astype(object).map(str, na_action="ignore")
        return column

    frame = source.copy(deep=False)
    for index in range(frame.shape[1]):
        column = frame.iloc[:, index]
        frame.isetitem(index, converted := convert_column(column))
        cells = [] if converted is column else column.dropna().tolist()
        keys = dict.fromkeys(chain(*cells) if all(isinstance(x, dict) for x in cells) else ())
        for key in keys if len(keys) <= MAX_NESTED_KEY_COUNT else ():  # Text cannot be split.
            if (name := f"{column.name}.{key}") not in frame:
                frame[name] = convert_column(
                    column.map(methodcaller("get", key), na_action="ignore")
                )
    if frame.index.nlevels == 1:
        frame.index = convert_column(frame.index)
    return core.RecordBatchReader.from_arrow(frame)


def read_arrow_table(source: Any, subject: str = "table") -> Table:
    """Return the table of an object with the method `__arrow_c_stream__`."""
    with _convert_arrow_errors(subject):
        batches, row_count = _open_batches(source), 0
        names, readers = batches.schema.names, list(map(_ColumnReader, batches.schema.types))
        for batch in batches:
            row_count += batch.num_rows
            for reader, array in zip(readers, batch.columns, strict=True):
                reader.add_batch(array)
    columns = [reader.build_column(row_count) for reader in readers]
    # As in JSON, each field of a struct is a column. Options may also name the whole struct.
    for name, column in list(zip(names, columns, strict=True)):
        for field_name, field in split_column(name, column):
            if field_name not in names:
                names.append(field_name)
                columns.append(field.map_values(strip_cell))
    return Table(names, columns, np.arange(1, row_count + 1, dtype=np.int32))


def read_parquet_table(file: IO[bytes]) -> Table:
    with _convert_arrow_errors("Parquet file"):
        batches = read_parquet(file, batch_size=_BATCH_ROW_COUNT)
    return read_arrow_table(batches, "Parquet file")
