"""`forkline runs`: the life cycle of a run."""

import sys
import time
from enum import StrEnum
from itertools import islice
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from forkline.cli.method_selection import MethodSelection
from forkline.cli.options import (
    AllowIncompleteFlag,
    ConnectionOptions,
    JsonFlag,
    Labels,
    RunId,
    Where,
    YesFlag,
    check_finite,
    parse_assignments,
    require_confirmation,
)
from forkline.cli.sources.roster_files import RosterPath, read_roster_file
from forkline.cli.views.output import print_explanation, print_outcome, print_result
from forkline.cli.views.text import format_count, print_diagnostic, print_json
from forkline.errors import ConflictError

if TYPE_CHECKING:
    from forkline.schema import RunInfo

MAX_TABLE_ROWS = 1000
MAX_NAMED_WORKERS = 5


class Order(StrEnum):
    NEWEST = "newest"
    ID = "id"


class State(StrEnum):
    OPEN = "open"
    SEALING = "sealing"
    SEALED = "sealed"
    DELETED = "deleted"


def create_run(
    run_id: RunId,
    connection: ConnectionOptions,
    method: MethodSelection,
    expected_workers: Annotated[
        int | None, typer.Option(min=1, help="Refuse to seal with fewer workers.")
    ] = None,
    roster: RosterPath = None,
    auto_seal: Annotated[
        bool,
        typer.Option("--auto-seal", help="Seal once all expected workers and tests are reported."),
    ] = False,
    require_scores: Annotated[
        bool, typer.Option("--require-scores", help="Refuse a record without per-test scores.")
    ] = False,
    labels: Labels = None,
    as_json: JsonFlag = False,
) -> None:
    """Create a run. Repeating the same command is harmless."""
    from forkline.cli.views.cluster_views import render_run
    from forkline.cli.views.terminal import print_sections

    with connection.open_client() as client:
        run = client.create_run(
            run_id,
            **method.build_arguments(),
            require_scores=require_scores,
            expected_workers=expected_workers,
            roster=None if roster is None else read_roster_file(roster),
            auto_seal=auto_seal,
            labels=parse_assignments("--label", labels),
        )
    if as_json:
        print_json(run)
    else:
        print_sections(render_run(run))


def list_runs(
    connection: ConnectionOptions,
    state: Annotated[State | None, typer.Option(help="List only runs in this state.")] = None,
    labels: Labels = None,
    prefix: Annotated[str | None, typer.Option(help="List only run IDs that start so.")] = None,
    since: Annotated[
        str | None,
        typer.Option(metavar="TIME", help="Created at or after this date or time (UTC)."),
    ] = None,
    before: Annotated[str | None, typer.Option(metavar="TIME", help="Created before it.")] = None,
    order: Annotated[Order, typer.Option(help="Newest first, or by run ID.")] = Order.NEWEST,
    limit: Annotated[
        int | None, typer.Option(min=1, help=f"Default: {MAX_TABLE_ROWS}; all with --json.")
    ] = None,
    as_json: JsonFlag = False,
) -> None:
    """List the runs that match every filter, with the scores of the sealed ones."""
    from forkline.cli.views.cluster_views import render_runs
    from forkline.cli.views.terminal import print_sections

    required = parse_assignments("--label", labels)
    with connection.open_client() as client:
        matches = client.list_runs(
            state.value if state else None,
            labels=required,
            prefix=prefix,
            created_after=since,
            created_before=before,
            order=order.value,
        )
        runs = list(islice(matches, limit or (None if as_json else MAX_TABLE_ROWS)))
        if next(matches, None):
            print_diagnostic(
                f"more runs match than these {len(runs):,}; raise --limit to list them"
            )
    if as_json:
        print_json(runs)
    else:
        print_sections(render_runs(runs) if runs else "No runs.")


def show_run(
    run_id: RunId,
    connection: ConnectionOptions,
    method: MethodSelection,
    where: Where = None,
    as_json: JsonFlag = False,
) -> None:
    """Show a run's configuration and its sealed or provisional result."""
    from forkline.cli.views.cluster_views import render_run
    from forkline.cli.views.result_views import render_result
    from forkline.cli.views.terminal import print_sections

    with connection.open_client() as client:
        # In this order, a provisional result is never shown under the heading "sealed".
        run = client.get_run(run_id)
        result = client.get_result(run_id, **method.build_arguments(where))
    if as_json:
        print_json({"run": run, "result": result})
    else:
        print_sections(
            render_run(run), *render_result(msgspec.structs.replace(result, run_id=None))
        )


def list_missing_workers(
    run_id: RunId,
    connection: ConnectionOptions,
    limit: Annotated[int | None, typer.Option(min=0, help="Default: all.")] = None,
    as_json: JsonFlag = False,
) -> None:
    """Print the workers on a run's roster that lack a record or a test, one on each line."""
    with connection.open_client() as client:
        workers = client.get_missing_workers(run_id, limit=limit)
    if as_json:
        print_json(workers)
        return
    names = sorted({*workers.missing_worker_ids, *workers.missing_cells_by_worker_id})[:limit]
    sys.stdout.writelines(f"{name if name.isprintable() else ascii(name)}\n" for name in names)
    counts = f"{workers.missing_worker_count:,} of {workers.expected_workers:,}"
    if workers.expected_workers:
        print_diagnostic(f"{counts} workers on the roster have not reported")
    if workers.missing_cell_count or not workers.expected_workers:
        trials = ", ".join(map(repr, islice(workers.missing_cells_by_trial, MAX_NAMED_WORKERS)))
        print_diagnostic(
            f"the run lacks {format_count(workers.missing_cell_count, 'score')} that the roster "
            f"lists{trials and f', such as of the trials {trials}'}"
        )
    if workers.unexpected_worker_count and workers.expected_workers:
        examples = ", ".join(map(repr, workers.unexpected_worker_ids[:MAX_NAMED_WORKERS]))
        workers_text = format_count(workers.unexpected_worker_count, "worker")
        print_diagnostic(f"{workers_text} not on the roster reported{examples and f': {examples}'}")


def print_roster(run_id: RunId, connection: ConnectionOptions) -> None:
    """Print a run's roster as the JSON that --roster reads."""
    with connection.open_client() as client:
        print_json(client.export_roster(run_id), indent=None)


def watch_run(
    run_id: RunId,
    connection: ConnectionOptions,
    interval: Annotated[
        float, typer.Option(min=0.05, callback=check_finite, help="Seconds between polls.")
    ] = 1.0,
    estimates: Annotated[
        bool, typer.Option("--estimates", help="Print each new provisional result.")
    ] = False,
    max_wait: Annotated[
        float | None,
        typer.Option(min=0, callback=check_finite, help="Fail if not sealed in this many seconds."),
    ] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print results as JSON Lines.")] = False,
) -> None:
    """Show a run's progress until it is sealed, then print its result."""
    from forkline.cli.views.progress_bar import show_progress
    from forkline.cli.views.result_views import summarize_result

    started_at, digest = time.monotonic(), None
    with connection.open_client() as client:
        run = client.get_run(run_id)
        with show_progress(run_id, run.planned_cell_count or run.expected_workers) as set_progress:
            while run.state != "sealed":
                set_progress(_count_reported(run))
                result = client.get_result(run_id) if estimates else None
                if result and result.state != "sealed" and result.record_set_digest != digest:
                    digest = result.record_set_digest
                    if as_json:
                        print_json(result, indent=None)
                    else:
                        summary = f"{summarize_result(result)}, {result.record_count:,} records"
                        print_diagnostic(summary, "provisional")
                if max_wait is not None and time.monotonic() - started_at >= max_wait:
                    raise ConflictError(f"run {run_id!r} is still {run.state} after {max_wait:g} s")
                time.sleep(interval)
                run = client.get_run(run_id)
        result = client.get_result(run_id)
    if as_json:
        print_json(result, indent=None)
    else:
        print_result(result, as_json=False)


def _count_reported(run: "RunInfo") -> int:
    """Return the reported cells if the roster lists tests, and otherwise the reported workers."""
    if run.missing_cell_count is None:
        return run.reported_worker_count or 0
    return run.planned_cell_count - run.missing_cell_count


def seal_run(
    run_id: RunId,
    connection: ConnectionOptions,
    allow_incomplete: AllowIncompleteFlag = False,
    as_json: JsonFlag = False,
) -> None:
    """Seal a run and print its result, which never changes."""
    with connection.open_client() as client:
        print_result(client.seal(run_id, allow_incomplete=allow_incomplete), as_json)


def explain_run(
    run_id: RunId,
    connection: ConnectionOptions,
    method: MethodSelection,
    where: Where = None,
    as_json: JsonFlag = False,
) -> None:
    """Say what sets the width of a run's interval, and what would narrow it."""
    with connection.open_client() as client:
        explanation = client.get_explanation(run_id, **method.build_arguments(where))
    print_explanation(explanation, as_json)


def edit_labels(
    run_id: RunId,
    connection: ConnectionOptions,
    labels: Annotated[list[str] | None, typer.Argument(metavar="[NAME=VALUE]...")] = None,
    remove: Annotated[list[str] | None, typer.Option(metavar="NAME", help="Repeatable.")] = None,
    as_json: JsonFlag = False,
) -> None:
    """Set or remove labels of a run, which may be sealed."""
    from forkline.cli.views.cluster_views import format_labels

    changes = dict.fromkeys(remove or ()) | parse_assignments("a label", labels)
    with connection.open_client() as client:
        run = client.edit_labels(run_id, changes)
    print_outcome(f"Labels of {run_id}: {format_labels(run) or 'none'}", run, as_json)


def pin_run(run_id: RunId, connection: ConnectionOptions, as_json: JsonFlag = False) -> None:
    """Exempt a run from retention, such as the baseline of a release."""
    with connection.open_client() as client:
        client.pin_run(run_id)
    print_outcome(f"Pinned run {run_id}.", {"run_id": run_id, "is_pinned": True}, as_json)


def unpin_run(run_id: RunId, connection: ConnectionOptions, as_json: JsonFlag = False) -> None:
    """Let retention delete a run again, at once if its period has ended."""
    with connection.open_client() as client:
        client.unpin_run(run_id)
    print_outcome(f"Unpinned run {run_id}.", {"run_id": run_id, "is_pinned": False}, as_json)


def delete_run(
    run_id: RunId, connection: ConnectionOptions, yes: YesFlag = False, as_json: JsonFlag = False
) -> None:
    """Delete a run and its records, or abort an open one. Its ID cannot be used again."""
    require_confirmation(f"Permanently delete run {run_id!r} and its records?", yes)
    with connection.open_client() as client:
        client.delete_run(run_id)
    print_outcome(f"Deleted run {run_id}.", {"run_id": run_id, "state": "deleted"}, as_json)
