"""`forkline cluster backup` and `forkline cluster restore`."""

from collections import Counter
from pathlib import Path
from typing import Annotated

import typer

from forkline.cli.exit_codes import get_exit_code
from forkline.cli.options import ConnectionOptions, JsonFlag
from forkline.cli.output import print_outcome
from forkline.cli.text import print_diagnostic
from forkline.errors import CorruptDataError, InvalidRequestError, UnavailableError


def back_up_cluster(
    directory: Annotated[Path, typer.Argument(file_okay=False, help="May hold earlier backups.")],
    connection: ConnectionOptions,
    as_json: JsonFlag = False,
) -> None:
    """Copy every run to a directory.

    The backup includes results, late records, pins and the IDs of deleted runs.
    The cluster keeps serving. Sealed runs that the directory already has are not fetched again.
    """
    from forkline.backup import write_backup
    from forkline.client import Client

    arguments = connection.build_client_arguments()
    # An unreadable run would otherwise delay the later ones by the deadline of a reduce.
    arguments["unavailable_timeout_seconds"] = connection.timeout
    with Client(connection.url, **arguments) as client:
        summary = write_backup(client, directory)
    if summary.failures:
        for run_id, reason in summary.failures.items():
            print_diagnostic(f"run {run_id}: {reason}", "error")
        raise UnavailableError(f"{summary.manifest_path} lacks {len(summary.failures)} runs")
    message = f"Wrote {summary.manifest_path}: {_format_counts(summary.run_counts)}."
    document = {"manifest": str(summary.manifest_path), "run_counts": summary.run_counts}
    print_outcome(message, document, as_json)


def restore_cluster(
    path: Annotated[
        Path, typer.Argument(exists=True, help="A backup's directory, or one of its manifests.")
    ],
    connection: ConnectionOptions,
    as_json: JsonFlag = False,
) -> None:
    """Put a backup's runs into a cluster of any size. Repeating the same command is harmless."""
    from forkline.backup import restore_backup

    with connection.open_client() as client:
        try:
            summary = restore_backup(client, path)
        except CorruptDataError as error:
            raise InvalidRequestError(f"the backup is damaged: {error}") from None
    for run_id, reason in summary.failures.items():
        print_diagnostic(f"the backup lacks run {run_id}: {reason}")
    if errors := summary.restore_errors:
        for run_id, run_error in errors.items():
            print_diagnostic(f"run {run_id}: {run_error}", "error")
        print_diagnostic(
            f"{len(errors):,} runs of {summary.manifest_path} were not restored; "
            f"{_format_counts(summary.run_counts)} were",
            "error",
        )
        raise typer.Exit(max(map(get_exit_code, errors.values())))
    message = (
        f"Restored {summary.manifest_path}: {_format_counts(summary.run_counts)}. "
        "If this cluster replaces the original, run `forkline cluster promote`."
    )
    document = {
        "manifest": str(summary.manifest_path),
        "run_counts": summary.run_counts,
        "missing_run_ids": list(summary.failures),
    }
    print_outcome(message, document, as_json)


def _format_counts(run_counts: Counter[str]) -> str:
    return "{open:,} open, {sealed:,} sealed and {deleted:,} deleted runs".format_map(run_counts)
