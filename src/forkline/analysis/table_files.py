"""Rows of scores as CSV, TSV, Parquet or an Arrow table."""

import csv
import gzip
import io
import tempfile
from collections.abc import Iterable, Iterator
from itertools import chain, islice
from typing import TYPE_CHECKING, Any, BinaryIO, NamedTuple

from forkline.importers.tables.cells import FORMULA_PATTERN

if TYPE_CHECKING:
    from arro3.core import RecordBatch, Schema, Table

TABLE_SUFFIXES = (".csv", ".tsv", ".csv.gz", ".tsv.gz", ".parquet")
ROWS_PER_BATCH = 2**16
_END_OF_STREAM_BYTES = 8  # of Arrow's IPC stream format, which is a schema, batches and that marker


class ScoreTable(NamedTuple):
    """A table whose rows can be read once."""

    header: list[str]
    rows: Iterator[tuple[object, ...]]


def _guard_formula(cell: object) -> object:
    return f"'{cell}" if isinstance(cell, str) and FORMULA_PATTERN.match(cell) else cell


def _write_text(rows: Iterable[Iterable[object]], stream: Any, delimiter: str) -> None:
    text = io.TextIOWrapper(stream, "utf-8", newline="")
    csv.writer(text, delimiter=delimiter).writerows(map(_guard_formula, row) for row in rows)
    text.detach()


def _build_schema(header: list[str]) -> "Schema":
    from arro3.core import DataType, Field, Schema

    types = dict.fromkeys(("execution", "repeat", "retry"), DataType.int64())
    types["score"] = DataType.float64()
    return Schema([Field(name, types.get(name, DataType.string())) for name in header])


def _iterate_batches(table: ScoreTable, schema: "Schema") -> Iterator["RecordBatch"]:
    from arro3.core import Array, RecordBatch

    while rows := list(islice(table.rows, ROWS_PER_BATCH)):
        columns = zip(zip(*rows, strict=True), schema.types, strict=True)
        arrays = [Array(list(cells), data_type) for cells, data_type in columns]
        yield RecordBatch.from_arrays(arrays, schema=schema)


def build_arrow_table(table: ScoreTable) -> "Table":
    """Return `table` in memory."""
    from arro3.core import Table

    schema = _build_schema(table.header)
    return Table.from_batches(list(_iterate_batches(table, schema)), schema=schema)


def _write_parquet(table: ScoreTable, stream: BinaryIO) -> None:
    """The library streams only from a file, so the batches pass through a temporary one."""
    from arro3.core import RecordBatchReader
    from arro3.io import read_ipc_stream, write_ipc_stream, write_parquet

    def encode_batches(*batches: "RecordBatch") -> bytes:
        buffer = io.BytesIO()
        write_ipc_stream(RecordBatchReader.from_batches(schema, batches), buffer, compression="lz4")
        return buffer.getvalue()

    schema = _build_schema(table.header)
    start = (empty_stream := encode_batches())[:-_END_OF_STREAM_BYTES]
    with tempfile.TemporaryFile() as spool:
        spool.write(start)
        for batch in _iterate_batches(table, schema):
            spool.write(encode_batches(batch)[len(start) : -_END_OF_STREAM_BYTES])
        spool.write(empty_stream[-_END_OF_STREAM_BYTES:])
        spool.seek(0)
        write_parquet(read_ipc_stream(spool), stream, compression="zstd(3)")


def write_table(table: ScoreTable, stream: BinaryIO, file_name: str) -> None:
    """Write `table` in the format that `file_name` implies, which has one of `TABLE_SUFFIXES`."""
    file_name, rows = file_name.lower(), chain([table.header], table.rows)
    delimiter = "\t" if file_name.removesuffix(".gz").endswith(".tsv") else ","
    if file_name.endswith(".parquet"):
        _write_parquet(table, stream)
    elif file_name.endswith(".gz"):
        with gzip.GzipFile("", "wb", compresslevel=3, fileobj=stream, mtime=0) as compressed:
            _write_text(rows, compressed, delimiter)
    else:
        _write_text(rows, stream, delimiter)
