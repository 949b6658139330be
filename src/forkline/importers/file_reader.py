"""Recognition of a file's format from its content."""

import contextlib
import gzip
import io
import re
import sys
import tempfile
from collections.abc import Iterator
from functools import partial
from itertools import chain
from pathlib import Path
from typing import IO, BinaryIO, Literal, TypeAlias, cast

from forkline.errors import InvalidRecordError
from forkline.importers import delimited_exports
from forkline.importers.agents.agent_job import convert_jobs
from forkline.importers.agents.harnesses import find_job_reader
from forkline.importers.json_formats import (
    is_inspect_log,
    is_results_file,
    is_samples_file,
    read_json_head,
)
from forkline.importers.lm_eval.results_file import find_task_results
from forkline.importers.lm_eval.samples_file import import_samples
from forkline.importers.model.file_errors import mark_excluded_task, name_file_in_errors
from forkline.importers.model.import_options import ImportOptions
from forkline.importers.model.imported_log import ImportedLog
from forkline.importers.tables.cells import PARQUET_MAGIC, Table
from forkline.importers.tables.columns import count_known_columns
from forkline.records import record_files
from forkline.records.formats.partial_format import PARTIAL_MAGIC
from forkline.records.record_layout import ARCHIVE_MAGIC
from forkline.records.validation import FIELDS

FileContent: TypeAlias = list[ImportedLog] | Table | Iterator[bytes]

JSON_SUFFIXES = (".json", ".jsonl", ".ndjson")
TEXT_TABLE_SUFFIXES = (".csv", ".tsv")

_GZIP_MAGIC = b"\x1f\x8b"
_ZIP_MAGIC = b"PK\x03\x04"
_SPREADSHEET_MEMBER = re.compile(rb"\[Content_Types\]\.xml|xl/work|opendocument\.spreadsheet")
_FIRST_KEY = re.compile(rb'\s*(?:\[\s*)?\{\s*"([\w-]+)"')
_RECORD_KEYS = frozenset(("estimate", "precision", "evidence", "scores"))


class ResultsFileError(InvalidRecordError):
    """The file is a results file of lm-evaluation-harness, which has no per-sample scores."""


class ArchiveRecords(Iterator[bytes]):
    """The stored records of an archive. `path` is a regular file that holds it uncompressed."""

    def __init__(self, path: Path, chunks: Iterator[bytes]) -> None:
        self.path, self._records = path, _defer_parsing(chunks)

    def __next__(self) -> bytes:
        return next(self._records)


def _import_inspect_log(
    source: Path | IO[bytes], log_format: Literal["eval", "json"], options: ImportOptions
) -> list[ImportedLog]:
    options.check_score_options("Inspect AI log")
    try:
        from forkline.importers.inspect.log_reader import import_log
    except ImportError as error:
        raise InvalidRecordError(
            f"reading an Inspect AI log needs `pip install 'forkline[inspect]'` ({error})"
        ) from error
    return [import_log(source, log_format, options)]


def _iterate_lines(chunks: Iterator[bytes]) -> Iterator[bytes]:
    remainder = b""
    for chunk in chunks:
        *lines, remainder = (remainder + chunk).split(b"\n")
        yield from lines
    yield remainder


def _is_text_table(head: bytes, path: Path | None) -> bool:
    name = path.name.lower().removesuffix(".gz") if path else ""
    if _FIRST_KEY.match(head) or name.endswith(JSON_SUFFIXES) or not head.strip():
        return False
    return name.endswith(TEXT_TABLE_SUFFIXES) or not head.lstrip().startswith((b"{", b"["))


def _is_json_table(keys: set[bytes], options: ImportOptions) -> bool:
    """Return whether a first object with `keys` is no record, and names a test or a score."""
    names = [key.decode(errors="replace") for key in keys]
    has_result = not _RECORD_KEYS.isdisjoint(names)
    if has_result and ("worker_id" in names or not count_known_columns(names, options)):
        return False
    is_row = not set(FIELDS).isdisjoint(names)  # and not an object of rows
    return count_known_columns([x if is_row else x.removeprefix(".") for x in names], options) > 0


def _read_text(chunks: Iterator[bytes], path: Path | None, options: ImportOptions) -> FileContent:
    head, keys = read_json_head(chunks)
    chunks = chain([head], chunks)
    if _is_text_table(head, path):
        options.check_score_options("table")
        from forkline.importers.tables.text_tables import read_text_table  # loads NumPy

        is_truncated = False
        if delimited_exports.starts_table(head):
            chunks = iter([text := b"".join(chunks)])
            is_truncated = delimited_exports.count_open_tables(text) > 0
        table = read_text_table(chunks, partial(count_known_columns, options=options))
        return delimited_exports.mark_table(table) if is_truncated else table
    if is_inspect_log(keys):
        return _import_inspect_log(io.BytesIO(b"".join(chunks)), "json", options)
    if is_samples_file(keys, bool(options.test_columns or options.score_columns)):
        options.check_score_options("harness samples file")
        results = find_task_results(path)
        with mark_excluded_task(results.task if results.is_task_certain else None, options.where):
            return [import_samples(_iterate_lines(chunks), results, options)]
    if is_results_file(keys):
        raise ResultsFileError(
            "an lm-evaluation-harness results file has no per-sample scores; "
            "pass the samples_*.jsonl files that --log_samples writes"
        )
    if read_jobs := find_job_reader(keys):
        options.check_score_options("agent harness result")
        return convert_jobs(read_jobs(b"".join(chunks), path), options)
    if _is_json_table(keys, options):
        options.check_score_options("table")
        from forkline.importers.tables.json_tables import read_json_table

        return read_json_table(chunks, partial(count_known_columns, options=options))
    return delimited_exports.parse_records(head, chunks)


def _read_stream(
    file: BinaryIO,
    path: Path | None,
    options: ImportOptions,
    stack: contextlib.ExitStack,
) -> FileContent:
    head = file.read(record_files.CHUNK_SIZE)
    if is_compressed := head.startswith(_GZIP_MAGIC):
        if file.seekable():
            file.seek(-len(head), io.SEEK_CUR)
        else:
            file = io.BytesIO(head + file.read())
        file = cast(BinaryIO, gzip.GzipFile(fileobj=file))
        head = file.read(record_files.CHUNK_SIZE)
    chunks = chain([head], record_files.iterate_file_chunks(file))
    if head.startswith(PARQUET_MAGIC):
        options.check_score_options("table")
        from forkline.importers.tables.arrow_tables import read_parquet_table

        is_plain_file = path and path.is_file() and not is_compressed
        return read_parquet_table(file if is_plain_file else io.BytesIO(b"".join(chunks)))
    if head.startswith(_ZIP_MAGIC):
        if _SPREADSHEET_MEMBER.search(head):
            raise InvalidRecordError("the file is a spreadsheet; save the table as CSV")
        if path and path.is_file() and not is_compressed:
            return _import_inspect_log(path.absolute(), "eval", options)
        return _import_inspect_log(io.BytesIO(b"".join(chunks)), "eval", options)
    if head.startswith(ARCHIVE_MAGIC):
        if path and path.is_file() and not is_compressed:
            return ArchiveRecords(path, chunks)
        # The description of its run is found from its footer, and is needed before its records.
        copy_path = Path(stack.enter_context(tempfile.TemporaryDirectory()), "archive")
        copy = stack.enter_context(copy_path.open("w+b"))
        copy.writelines(chunks)
        copy.seek(0)
        return ArchiveRecords(copy_path, record_files.iterate_file_chunks(copy))
    if head.startswith(PARTIAL_MAGIC):
        return _defer_parsing(chunks)
    return _read_text(record_files.convert_to_utf8(chunks), path, options)


def _defer_parsing(chunks: Iterator[bytes]) -> Iterator[bytes]:
    yield from record_files.parse_record_chunks(chunks)


def get_file_name(path: str | Path) -> str:
    """Return the name by which messages refer to `path`."""
    return "<stdin>" if str(path) == "-" else str(path)


@contextlib.contextmanager
def open_file(path: str | Path, options: ImportOptions) -> Iterator[FileContent]:
    """Yield logs, a table, or a lazy iterator of another file's stored records."""
    file_path = None if str(path) == "-" else Path(path)
    with contextlib.ExitStack() as stack:
        file = stack.enter_context(open(file_path, "rb")) if file_path else sys.stdin.buffer
        with name_file_in_errors(get_file_name(path)):
            content = _read_stream(file, file_path, options, stack)
        yield content
