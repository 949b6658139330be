"""The file of `--roster`, and the roster that accompanies an export."""

import contextlib
import json
import os
import re
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import msgspec
import typer

from forkline.cli.views.text import print_diagnostic
from forkline.errors import ConflictError, InvalidRequestError, UnavailableError

if TYPE_CHECKING:
    from forkline.client import Client
    from forkline.schema import Roster, RunInfo

SIDECAR_SUFFIX = ".roster"  # appended to the name of an export
MAX_ROSTER_FILE_BYTES = 2**30

RosterPath = Annotated[
    Path | None,
    typer.Option(
        "--roster",
        metavar="FILE",
        dir_okay=False,
        help="The expected worker IDs, one on each line, or JSON entries with tests; - for stdin.",
    ),
]

_PACKED_START = b'{"worker_ids":['
_JSON_START = re.compile(r'\s*(\[|\{\s*")')  # A worker ID can be a GUID in braces.


def read_roster_file(path: Path) -> "Roster":
    """Return the roster in `path`: lines of IDs, a JSON array, JSON Lines or the packed form.

    Raises:
        InvalidRequestError: The file or an entry is invalid.
    """
    from forkline.records.roster_entries import pack_roster

    if str(path) == "-":
        data = sys.stdin.buffer.read()
    elif (size := path.stat().st_size) > MAX_ROSTER_FILE_BYTES:
        raise InvalidRequestError(
            f"--roster {str(path)!r} has {size} bytes; the limit is {MAX_ROSTER_FILE_BYTES}"
        )
    else:
        data = path.read_bytes()
    try:
        text = data.decode(json.detect_encoding(data))  # Windows PowerShell writes UTF-16.
        if path.suffix.lower() in (".json", SIDECAR_SUFFIX) or _JSON_START.match(text):
            return pack_roster(_decode_json(text))
        return pack_roster([name for line in re.split("[\r\n]", text) if (name := line.strip())])
    except (ValueError, RecursionError) as error:
        raise InvalidRequestError(f"--roster {str(path)!r} is invalid: {error}") from None


def _decode_json(text: str) -> Any:
    from forkline.records.json_record import iterate_json_records
    from forkline.schema import Roster

    match entries := list(iterate_json_records(text)):
        case [{"worker_ids": _} as packed]:
            return msgspec.convert(packed, Roster)
        case [{"roster": list(listed), **others}] if not others:  # as in a run's configuration
            return listed
    return entries


def get_sidecar_path(export_path: str | Path) -> Path:
    """Return the path of the roster that `forkline runs export` writes beside `export_path`."""
    return Path(f"{export_path}{SIDECAR_SUFFIX}")


def write_sidecar(client: "Client", run: "RunInfo", export_path: Path) -> None:
    """Write the roster of `run` beside its export, if it lists tests."""
    path = get_sidecar_path(export_path)
    with contextlib.suppress(OSError), path.open("rb") as file:
        if file.read(len(_PACKED_START)) == _PACKED_START:  # of the export that was replaced
            path.unlink()
    if not run.planned_entry_count:
        return
    try:
        path.write_bytes(msgspec.json.encode(client.export_roster(run.run_id)))
    except (ConflictError, UnavailableError) as error:  # An export must outlast a lost roster.
        print_diagnostic(f"the export lacks the run's roster: {error}", "warning")
    else:
        print_diagnostic(f"wrote the run's roster to {path}")


def read_sidecar(export_paths: Sequence[str | Path]) -> "Roster | None":
    """Return the roster that accompanies some of `export_paths`, if there is one."""
    paths = [path for path in map(get_sidecar_path, export_paths) if os.path.isfile(path)]
    if not paths:
        return None
    for path in paths[1:]:
        if path.read_bytes() != paths[0].read_bytes():
            raise InvalidRequestError(
                f"the rosters {str(paths[0])!r} and {str(path)!r} differ; choose with --roster"
            )
    print_diagnostic(f"using the roster {paths[0]}")
    return read_roster_file(paths[0])
