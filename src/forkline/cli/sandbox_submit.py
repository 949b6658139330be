"""`forkline-submit`: the command of a sandbox. It needs only the client's dependencies."""

import argparse
import asyncio
import json
import os
import re
import sys
from contextlib import nullcontext
from typing import Any

from forkline.cli.reporting import run_command
from forkline.cli.views.text import format_count, print_json
from forkline.client import AsyncClient
from forkline.client.batches import RequestBatch, encode_json
from forkline.errors import InvalidRecordError, LimitExceededError, RunIncompleteError
from forkline.records import Record, validation
from forkline.records.export_ids import ExportCounter
from forkline.records.export_mark import is_late_gap
from forkline.records.json_record import iterate_json_records
from forkline.records.record_limits import (
    ID_EXPORT_FIELD,
    INCOMPLETE_EXPORT_FIELD,
    MAX_BODY_SIZE,
    MAX_RETRY,
)


def main(arguments: list[str] | None = None) -> None:
    """Send one file in one request. The node validates it, and stores all records or none."""
    run_command(lambda: asyncio.run(_submit_file(_build_parser().parse_args(arguments))))


def _build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="forkline-submit",
        description="Submit records to a run. Repeating the same command is harmless.",
    )
    parser.add_argument("run_id", metavar="RUN", help="The run ID.")
    parser.add_argument("file", metavar="FILE", help="JSON or JSON Lines; - for standard input.")
    parser.add_argument("--trial", help="The planned replicate of the records, such as a seed.")
    parser.add_argument(
        "--retry", type=int, metavar="N", help="The order in which this execution started, from 0."
    )
    parser.add_argument("--url", help="Comma-separated node URLs. Default: FORKLINE_URL.")
    parser.add_argument("--token", help="Default: FORKLINE_TOKEN.")
    parser.add_argument("--ca-file", help="CA of the nodes (PEM). Default: FORKLINE_CA_FILE.")
    parser.add_argument(
        "--timeout",
        type=float,
        default=os.environ.get("FORKLINE_TIMEOUT") or "30",
        metavar="SECONDS",
        help="Deadline, retries included. Default: FORKLINE_TIMEOUT, or else 30.",
    )
    parser.add_argument("--json", action="store_true", help="Print the record IDs as JSON.")
    return parser


async def _submit_file(arguments: argparse.Namespace) -> None:
    body = _read_body(arguments.file)
    # The stored records keep a late gap, and a gate checks whether the run has those records too.
    if not all(map(is_late_gap, set(_find_marks(body, INCOMPLETE_EXPORT_FIELD)))):
        raise RunIncompleteError(
            f"{arguments.file} is marked with {INCOMPLETE_EXPORT_FIELD}; submit it with "
            "`forkline runs submit --allow-incomplete`, which marks the run too"
        )
    exports = ExportCounter()
    for index, mark in enumerate(_find_marks(body, ID_EXPORT_FIELD)):
        exports.add_item(mark, index)
    for sentence in exports.describe_partial_exports():
        raise RunIncompleteError(
            f"{arguments.file}: {sentence}; pass all of its files to `forkline runs submit`"
        )
    if declaration := _validate_declaration(arguments):
        body = _add_declaration(body, declaration, arguments.file)
    batch = RequestBatch(body, record_count=None)
    async with AsyncClient(
        arguments.url,
        token=arguments.token,
        ca_file=arguments.ca_file,
        timeout_seconds=arguments.timeout,
    ) as client:
        record_ids = sorted(set(await client.submit_batch(arguments.run_id, batch)))
    if not record_ids:
        raise InvalidRecordError(f"no records in {arguments.file}")
    if arguments.json:
        print_json({"run_id": arguments.run_id, "record_ids": record_ids})
    else:
        count = format_count(len(record_ids), "distinct record")
        print(f"Submitted {count} to {arguments.run_id}.")


def _find_marks(body: bytes, field: str) -> list[str]:
    """Return the export mark `field` of each record that has it."""
    # Within a JSON string, the quotes would be escaped.
    marks = re.findall(rb'"%b"\s*:\s*"([^"]*)' % field.encode(), body)
    return [mark.decode(errors="replace") for mark in marks]


def _validate_declaration(arguments: argparse.Namespace) -> dict[str, Any]:
    """Return the record fields that `--trial` and `--retry` set."""
    fields: dict[str, Any] = {}
    if arguments.trial is not None:
        fields["trial"] = validation.validate_name("--trial", arguments.trial)
    if arguments.retry is not None:
        fields["retry"] = validation.validate_integer("--retry", arguments.retry, 0, MAX_RETRY)
    return fields


def _add_declaration(body: bytes, declaration: dict[str, Any], path: str) -> bytes:
    """Return the records of `body` with `declaration`, which none of them may contradict."""
    lines: list[bytes] = []
    try:
        for fields in iterate_json_records(body.decode()):
            record = Record.from_dict(fields)
            for name, value in declaration.items():
                if fields.get(name) is not None and getattr(record, name) != value:
                    requirement = f"absent or equal to --{name} {value!r}"
                    raise validation.build_field_error(name, requirement, fields[name])
            lines.append(encode_json(fields | declaration))
    except InvalidRecordError as error:
        raise validation.prefix_error(error, f"{path}: record index {len(lines)}") from None
    except (ValueError, RecursionError) as error:
        raise InvalidRecordError(f"{path} is malformed JSON: {error}") from None
    return b"\n".join(lines)


def _read_body(path: str) -> bytes:
    with nullcontext(sys.stdin.buffer) if path == "-" else open(path, "rb") as file:
        content = file.read(MAX_BODY_SIZE + 1)
    if len(content) > MAX_BODY_SIZE:
        raise LimitExceededError(
            f"{path} exceeds the limit of {MAX_BODY_SIZE} bytes; use `forkline runs submit`"
        )
    try:  # Redirection in Windows PowerShell writes UTF-16.
        return content.decode(json.detect_encoding(content)).encode()
    except UnicodeError as error:
        raise InvalidRecordError(f"{path} is not JSON text: {error}") from None
