"""The scores of exported records as a table, with one row for each score."""

import csv
import gzip
import io
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from itertools import islice
from typing import Any, BinaryIO

import msgspec

from forkline.errors import InvalidRequestError
from forkline.importers.table_cells import FORMULA_PATTERN
from forkline.importers.table_columns import EXPORT_COLUMNS
from forkline.records.export_mark import EXPORT_FIELDS, INCOMPLETE_EXPORT_FIELD
from forkline.records.record_layout import DEFAULT_METRIC

TABLE_SUFFIXES = (".csv", ".tsv", ".csv.gz", ".tsv.gz", ".parquet")
ROWS_PER_BATCH = 2**16


class _ScoredFields(msgspec.Struct):
    worker_id: str
    lineage: list[str] = []
    scores: dict[str, Any] = {}
    tags: dict[str, dict[str, str]] = {}
    metadata: dict[str, Any] = {}


_DECODER = msgspec.json.Decoder(_ScoredFields)


def _format_lineage(lineage: list[str]) -> str | None:
    if any("/" in name or name.startswith("[") or name != name.strip() for name in lineage):
        return msgspec.json.encode(lineage).decode()
    return "/".join(lineage) or None


def _iterate_rows(lines: Iterable[bytes], tag_names: list[str]) -> Iterator[tuple[object, ...]]:
    execution_counts: Counter[str] = Counter()
    for record in map(_DECODER.decode, lines):
        worker = (
            record.worker_id,
            _format_lineage(record.lineage),
            execution_counts[record.worker_id],
        )
        execution_counts[record.worker_id] += 1
        for test_id, value in record.scores.items():
            tags = list(map(record.tags.get(test_id, {}).get, tag_names))
            for metric, item in (
                value if isinstance(value, dict) else {DEFAULT_METRIC: value}
            ).items():
                for repeat, score in enumerate(item if isinstance(item, list) else [item]):
                    cell = None if score is None else float(score)
                    yield *worker, test_id, metric, repeat, cell, *tags


def _guard_formula(cell: object) -> object:
    return f"'{cell}" if isinstance(cell, str) and FORMULA_PATTERN.match(cell) else cell


def _write_text(rows: Iterable[Iterable[object]], stream: Any, delimiter: str) -> None:
    text = io.TextIOWrapper(stream, "utf-8", newline="")
    csv.writer(text, delimiter=delimiter).writerows(map(_guard_formula, row) for row in rows)
    text.detach()


def _write_parquet(header: list[str], rows: Iterator[tuple[object, ...]], stream: BinaryIO) -> None:
    from arro3.core import Array, DataType, Field, RecordBatch, RecordBatchReader, Schema
    from arro3.io import write_parquet

    types = {"execution": DataType.int64(), "repeat": DataType.int64(), "score": DataType.float64()}
    schema = Schema([Field(name, types.get(name, DataType.string())) for name in header])
    batches = []
    while batch := list(islice(rows, ROWS_PER_BATCH)):
        columns = zip(zip(*batch, strict=True), schema.types, strict=True)
        arrays = [Array(list(cells), data_type) for cells, data_type in columns]
        batches.append(RecordBatch.from_arrays(arrays, schema=schema))
    write_parquet(RecordBatchReader.from_batches(schema, batches), stream, compression="zstd(3)")


def write_score_table(
    export: BinaryIO, stream: BinaryIO, file_name: str, on_notice: Callable[[str], None]
) -> None:
    """Write the scores in the JSON Lines file `export` in the format that `file_name` implies."""
    export.seek(0)
    tag_names: set[str] = set()
    counts: Counter[bool] = Counter()
    marks: dict[str, str] = {}
    for record in map(_DECODER.decode, export):
        tag_names.update(*record.tags.values())
        counts[bool(record.scores)] += 1
        marks |= {name: str(mark) for name in EXPORT_FIELDS if (mark := record.metadata.get(name))}
    if not counts[True]:
        raise InvalidRequestError("no record has scores, so export the run to a .jsonl file")
    if counts[False]:
        omission = f"{counts[False]:,} records have no scores, and have no row in the table"
        on_notice(omission)
        marks.setdefault(INCOMPLETE_EXPORT_FIELD, omission)
    header = list(EXPORT_COLUMNS)
    for name in sorted(tag_names):
        column = name
        while column in (*header, *EXPORT_FIELDS) or (column != name and column in tag_names):
            column = f"tag_{column}"
        header.append(column)
    export.seek(0)
    rows = _iterate_rows(export, sorted(tag_names))
    if marks:
        header += marks
        rows = ((*row, *marks.values()) for row in rows)
    file_name = file_name.lower()
    if file_name.endswith(".parquet"):
        _write_parquet(header, rows, stream)
        return
    all_rows = (row for part in ([header], rows) for row in part)
    delimiter = "\t" if file_name.removesuffix(".gz").endswith(".tsv") else ","
    if file_name.endswith(".gz"):
        with gzip.GzipFile("", "wb", compresslevel=3, fileobj=stream, mtime=0) as compressed:
            _write_text(all_rows, compressed, delimiter)
    else:
        _write_text(all_rows, stream, delimiter)
