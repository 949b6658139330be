"""`forkline cluster backup`, `restore` and `prune-backups`."""

from collections import Counter
from typing import Annotated

import typer

from forkline.cli.exit_codes import ExitCode, get_exit_code
from forkline.cli.options import ConnectionOptions, JsonFlag
from forkline.cli.views.output import print_outcome
from forkline.cli.views.text import print_diagnostic
from forkline.errors import CorruptDataError, ForklineError, InvalidRequestError, UnavailableError

BackupLocation = Annotated[
    str, typer.Argument(help="A directory, or an s3://, gs:// or az:// URL.")
]


def back_up_cluster(
    directory: BackupLocation,
    connection: ConnectionOptions,
    is_full: Annotated[
        bool,
        typer.Option("--full", help="Compare every run with its saved files, and repair those."),
    ] = False,
    as_json: JsonFlag = False,
) -> None:
    """Copy every run to a directory or a bucket.

    The backup includes results, late records, pins and the IDs of deleted runs.
    The cluster keeps serving. A further backup reads only the runs that have changed.
    """
    from forkline.backup import write_backup
    from forkline.client import Client

    arguments = connection.build_client_arguments()
    # An unreadable run would otherwise delay the later ones by the deadline of a reduce.
    arguments["unavailable_timeout_seconds"] = connection.timeout
    with Client(connection.url, **arguments) as client:
        summary = write_backup(client, directory, is_full=is_full)
    for error in summary.comparison_errors:
        print_diagnostic(error, "error")
    if summary.failures:
        for run_id, reason in summary.failures.items():
            print_diagnostic(f"run {run_id}: {reason}", "error")
        raise UnavailableError(f"{summary.manifest_path} lacks {len(summary.failures)} runs")
    if summary.comparison_errors:
        raise UnavailableError(
            f"{summary.manifest_path} has every run of the cluster, but could not be compared "
            "with a damaged manifest. The next backup is compared with this one"
        )
    message = f"Wrote {summary.manifest_path}: {_format_counts(summary.run_counts)}"
    message += " may have changed." if summary.is_incremental else "."
    document = {
        "manifest": str(summary.manifest_path),
        "run_counts": summary.run_counts,
        "is_incremental": summary.is_incremental,
    }
    print_outcome(message, document, as_json)


def restore_cluster(
    connection: ConnectionOptions,
    path: Annotated[
        str | None, typer.Argument(help="A backup's directory or URL, or one of its manifests.")
    ] = None,
    from_cluster: Annotated[
        str | None,
        typer.Option(
            metavar="ID", help="Restore this cluster's runs from the nodes' object store."
        ),
    ] = None,
    run_ids: Annotated[
        list[str] | None, typer.Option("--run", help="Restore only this run. Repeatable.")
    ] = None,
    segment: Annotated[
        str | None,
        typer.Option(
            metavar="NAME", help="With --from-cluster and --run, take this older segment's values."
        ),
    ] = None,
    as_json: JsonFlag = False,
) -> None:
    """Put a backup's runs into a cluster of any size. Repeating the same command is harmless."""
    from forkline.backup import restore_backup, restore_from_bucket

    if (path is None) == (from_cluster is None):
        raise InvalidRequestError("pass either the path of a backup or --from-cluster")
    if segment is not None and not (segment and from_cluster and run_ids):
        raise InvalidRequestError(f"--segment {segment!r} needs a name, --from-cluster and --run")
    with connection.open_client() as client:
        try:
            if path is None:
                summary = restore_from_bucket(client, from_cluster or "", run_ids or (), segment)
            else:
                summary = restore_backup(client, path, run_ids or ())
        except CorruptDataError as error:
            raise InvalidRequestError(f"the backup is damaged: {error}") from None
    for run_id, reason in summary.failures.items():
        print_diagnostic(f"the backup lacks run {run_id}: {reason}")
    for run_id in summary.incomplete_run_ids:
        print_diagnostic(
            f"run {run_id} lacks late records that were not uploaded, and has lost_disks; if a "
            "backup has them, restore it from there with --run"
        )
    if errors := summary.restore_errors:
        for run_id, run_error in errors.items():
            print_diagnostic(f"run {run_id}: {run_error}", "error")
        print_diagnostic(
            f"{len(errors):,} runs of {summary.manifest_path} were not restored; "
            f"{_format_counts(summary.run_counts)} were",
            "error",
        )
        raise typer.Exit(max(map(_get_restore_exit_code, errors.values())))
    message = f"Restored {summary.manifest_path}: {_format_counts(summary.run_counts)}."
    message += " If this cluster replaces the original, run `forkline cluster promote`."
    document = {
        "manifest": str(summary.manifest_path),
        "run_counts": summary.run_counts,
        "missing_run_ids": list(summary.failures),
        "incomplete_run_ids": summary.incomplete_run_ids,
    }
    print_outcome(message, document, as_json)


def prune_old_backups(
    directory: BackupLocation,
    keep: Annotated[int, typer.Option(min=1, help="The number of backups to keep.")],
    as_json: JsonFlag = False,
) -> None:
    """Remove the oldest backups, and the archives that only they have."""
    from forkline.backup import prune_backups

    try:
        manifest_count, archive_count = prune_backups(directory, keep, print_diagnostic)
    except CorruptDataError as error:
        raise InvalidRequestError(f"the backup is damaged: {error}") from None
    message = f"Removed {manifest_count:,} backups and {archive_count:,} archives."
    print_outcome(
        message, {"manifest_count": manifest_count, "archive_count": archive_count}, as_json
    )


def _get_restore_exit_code(error: ForklineError) -> ExitCode:
    """A bucket's archives are verified run by run, so damage can be one run's error."""
    return ExitCode.INVALID_INPUT if isinstance(error, CorruptDataError) else get_exit_code(error)


def _format_counts(run_counts: Counter[str]) -> str:
    return "{open:,} open, {sealed:,} sealed and {deleted:,} deleted runs".format_map(run_counts)
