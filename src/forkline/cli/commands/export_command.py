"""`forkline runs export`."""

import contextlib
import functools
import gzip
import json
import os
import sys
import tempfile
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, BinaryIO, TypeVar, cast

import typer

from forkline.cli.options import ConnectionOptions, Labels, parse_assignments
from forkline.cli.sources.roster_files import write_sidecar
from forkline.cli.views.output import print_outcome
from forkline.cli.views.text import format_count, print_diagnostic
from forkline.errors import InvalidRequestError, UnavailableError
from forkline.gates.export_options import format_method_options

if TYPE_CHECKING:
    from forkline.client import Client
    from forkline.schema import RunInfo

T = TypeVar("T")

MAX_EXPORT_ATTEMPTS = 3
# Not JSON, so every reader of a truncated stream fails, even if it ignores the exit code.
INCOMPLETE_MARKER = b"\nINCOMPLETE EXPORT: records are missing\n"


def export_runs(
    connection: ConnectionOptions,
    run_ids: Annotated[
        list[str] | None,
        typer.Argument(metavar="[RUN]...", help="One run, or several for one table."),
    ] = None,
    labels: Labels = None,
    prefix: Annotated[str | None, typer.Option(help="Take the run IDs that start so.")] = None,
    output: Annotated[
        Path | None,
        typer.Option(
            "--output",
            "-o",
            dir_okay=False,
            readable=False,
            help="A .csv, .tsv or .parquet file gets the scores. Default: standard output.",
        ),
    ] = None,
    late: Annotated[bool, typer.Option("--late", help="Export the late records instead.")] = False,
    as_json: Annotated[
        bool, typer.Option("--json", help="With --output, print the summary as JSON.")
    ] = False,
) -> None:
    """Write a run's records as JSON Lines, or its scores as a table. Both can be pooled.

    Several runs, or those of --label or --prefix, become one table with their IDs and labels.
    """
    from forkline.analysis.table_files import TABLE_SUFFIXES
    from forkline.gates.completeness import Completeness
    from forkline.gates.exports import get_run_arguments

    with connection.open_client() as client:
        required = parse_assignments("--label", labels)
        runs = client.find_runs(run_ids or (), labels=required, prefix=prefix)
        if len(run_ids or ()) != 1:
            if late or not (output and output.name.lower().endswith(TABLE_SUFFIXES)):
                raise InvalidRequestError(
                    "several runs need --output with a .parquet, .csv or .tsv file, and no --late"
                )
            _export_many_runs(client, runs, output, as_json)
            return
        run, run_id = runs[0], runs[0].run_id
        if gap := Completeness.from_run(run).describe_run(includes_late_records=not late):
            print_diagnostic(f"{gap}, so the export is marked as incomplete")
        if run.has_late_records and not late:
            print_diagnostic(f"run {run_id} also has late records; export them with --late")
        if options := format_method_options(get_run_arguments(run)):
            print_diagnostic(f"pool the export with the run's options: {' '.join(options)}")
        if output is None or str(output) == "-":
            _write_stream(_download_export(client, run, late), sys.stdout.buffer)
        elif output.exists() and not output.is_file():  # a pipe or a device
            with output.open("wb") as stream:
                _write_stream(_download_export(client, run, late), stream)
        else:
            count = _retry_download(lambda: _export_to_file(client, run, late, output))
            write_sidecar(client, run, output)
            document = {"run_id": run_id, "record_count": count, "path": str(output)}
            print_outcome(f"Wrote {format_count(count, 'record')} to {output}.", document, as_json)


def _download_export(client: "Client", run: "RunInfo", late: bool) -> Iterator[list[bytes]]:
    """Return lists of lines, whose records have the marks that gates need."""
    from forkline.cli.sources.run_source import download_ndjson

    return download_ndjson(client, run, late=late, raw=False)


def _write_stream(chunks: Iterable[list[bytes]], stream: BinaryIO) -> int:
    """Return the number of records written. A failure leaves `INCOMPLETE_MARKER` at the end."""
    record_count, is_terminal, withheld = 0, stream.isatty(), b""
    try:
        for lines in chunks:
            record_count += len(lines)
            *first_lines, last_line = map(_escape_line, lines) if is_terminal else lines
            # The closing brace waits for the next write, so even SIGKILL leaves invalid JSON.
            stream.write(b"".join((withheld, *first_lines, last_line[:-2])))
            withheld = last_line[-2:]
    except BaseException:
        with contextlib.suppress(OSError):
            stream.write(INCOMPLETE_MARKER)
            stream.flush()
        raise
    stream.write(withheld)
    stream.flush()
    return record_count


def _escape_line(line: bytes) -> bytes:
    """Return `line` in ASCII. JSON leaves C1 controls unescaped, and some terminals obey them."""
    return json.dumps(json.loads(line), separators=(",", ":")).encode() + b"\n"


def _retry_download(download: Callable[[], T]) -> T:
    """Call `download`, and repeat it from the start, on any node, if its stream breaks."""
    for _ in range(MAX_EXPORT_ATTEMPTS - 1):
        try:
            return download()
        except UnavailableError as error:
            print_diagnostic(f"{error}; starting again")
    return download()


@contextlib.contextmanager
def _replace_file(output: Path) -> Iterator[BinaryIO]:
    """Yield a stream that replaces `output` only if the block succeeds."""
    target = output.resolve()
    if not target.parent.is_dir():
        raise InvalidRequestError(f"the directory of --output {str(output)!r} does not exist")
    temporary_path = target.with_name(f".forkline-{os.urandom(6).hex()}.incomplete")
    try:
        with temporary_path.open("wb") as stream:
            yield stream
            stream.flush()
            os.fsync(stream.fileno())
        temporary_path.replace(target)
    finally:
        temporary_path.unlink(missing_ok=True)


def _export_to_file(client: "Client", run: "RunInfo", late: bool, output: Path) -> int:
    from forkline.analysis.table_export import write_score_table
    from forkline.analysis.table_files import TABLE_SUFFIXES

    with _replace_file(output) as stream:
        chunks = _download_export(client, run, late)
        if output.name.lower().endswith(TABLE_SUFFIXES):
            with tempfile.TemporaryFile(dir=output.resolve().parent) as export:
                count = _write_stream(chunks, export)
                write_score_table(export, stream, output.name, print_diagnostic)
            return count
        if output.name.lower().endswith(".gz"):
            with gzip.GzipFile("", "wb", 3, stream, mtime=0) as compressed:
                return _write_stream(chunks, cast(BinaryIO, compressed))
        return _write_stream(chunks, stream)


def _export_many_runs(client: "Client", runs: "list[RunInfo]", output: Path, as_json: bool) -> None:
    from forkline.analysis.table_export import ExportSpool, join_run_tables
    from forkline.analysis.table_files import RowBlock, write_table
    from forkline.cli.views.progress_bar import show_progress

    def download_run(run: "RunInfo") -> int:
        count = 0
        with spool.add_run(run) as write:
            for lines in _download_export(client, run, late=False):
                write(b"".join(lines))
                count += len(lines)
        return count

    def track_rows(blocks: Iterator[RowBlock], row_count: int = 0) -> Iterator[RowBlock]:
        for block in blocks:
            set_progress(row_count := row_count + block.row_count)
            yield block

    directory = output.resolve().parent
    with _replace_file(output) as stream, tempfile.TemporaryFile(dir=directory) as file:
        spool = ExportSpool(file)
        count = sum(_retry_download(functools.partial(download_run, run)) for run in runs)
        with show_progress(f"Writing {output}", unit="rows") as set_progress:
            table = join_run_tables(spool.exports, print_diagnostic)
            write_table(table._replace(blocks=track_rows(table.blocks)), stream, output.name)
    document = {"run_ids": [run.run_id for run in runs], "record_count": count, "path": str(output)}
    message = (
        f"Wrote {format_count(count, 'record')} of {format_count(len(runs), 'run')} to {output}."
    )
    print_outcome(message, document, as_json)
