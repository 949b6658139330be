"""Rows of scores as CSV, TSV, Parquet or an Arrow table."""

import functools
import gzip
import io
import re
import tempfile
from collections.abc import Iterator, Sequence
from itertools import chain, repeat
from typing import TYPE_CHECKING, Any, BinaryIO, NamedTuple

from forkline.importers.tables.cells import FORMULA_PATTERN

if TYPE_CHECKING:
    from arro3.core import RecordBatch, Schema, Table

TABLE_SUFFIXES = (".csv", ".tsv", ".csv.gz", ".tsv.gz", ".parquet")
ROWS_PER_BATCH = _CACHED_CELL_COUNT = 2**16
_END_OF_STREAM_BYTES = 8  # of Arrow's IPC stream format, which is a schema, batches and that marker


class RowBlock(NamedTuple):
    """The rows of one record. A column is a list of cells, or the one cell of all rows."""

    row_count: int
    columns: Sequence[Any]


class ScoreTable(NamedTuple):
    """A table whose rows can be read once."""

    header: list[str]
    blocks: Iterator[RowBlock]


def _write_text(table: ScoreTable, stream: Any, delimiter: str) -> None:
    """Write the dialect of `csv.writer`, which would scan each shared cell again for each row."""
    needs_quotes = re.compile(f'[{delimiter}"\r\n]').search

    @functools.lru_cache(_CACHED_CELL_COUNT, typed=True)
    def format_cell(cell: object) -> str:
        if not isinstance(cell, str):
            return "" if cell is None else str(cell)
        text = f"'{cell}" if FORMULA_PATTERN.match(cell) else cell
        return '"' + text.replace('"', '""') + '"' if needs_quotes(text) else text

    for count, columns in chain([RowBlock(1, table.header)], table.blocks):
        texts = (
            map(format_cell, cells) if type(cells) is list else repeat(format_cell(cells), count)
            for cells in columns
        )
        stream.write("\r\n".join([*map(delimiter.join, zip(*texts, strict=True)), ""]).encode())


def _build_schema(header: list[str]) -> "Schema":
    from arro3.core import DataType, Field, Schema

    types = dict.fromkeys(("execution", "repeat", "retry"), DataType.int64())
    types["score"] = DataType.float64()
    return Schema([Field(name, types.get(name, DataType.string())) for name in header])


def _iterate_batches(table: ScoreTable, schema: "Schema") -> Iterator["RecordBatch"]:
    from arro3.core import Array, RecordBatch

    while True:
        columns: list[list[object]] = [[] for _ in table.header]
        for count, block_columns in table.blocks:
            for cells, added in zip(columns, block_columns, strict=True):
                cells += added if type(added) is list else [added] * count
            if len(columns[0]) >= ROWS_PER_BATCH:
                break
        if not columns[0]:
            return
        yield RecordBatch.from_arrays(list(map(Array, columns, schema.types)), schema=schema)


def build_arrow_table(table: ScoreTable) -> "Table":
    """Return `table` in memory."""
    from arro3.core import Table

    schema = _build_schema(table.header)
    return Table.from_batches(list(_iterate_batches(table, schema)), schema=schema)


def _write_parquet(table: ScoreTable, stream: BinaryIO) -> None:
    """Write `table` as Parquet, through a temporary file, since arro3 streams only from a file."""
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
    file_name = file_name.lower()
    delimiter = "\t" if file_name.removesuffix(".gz").endswith(".tsv") else ","
    if file_name.endswith(".parquet"):
        _write_parquet(table, stream)
    elif file_name.endswith(".gz"):
        with gzip.GzipFile("", "wb", compresslevel=3, fileobj=stream, mtime=0) as compressed:
            _write_text(table, compressed, delimiter)
    else:
        _write_text(table, stream, delimiter)
