"""`forkline rank`, `forkline trend` and `forkline tests`. `forkline.analysis` computes."""

from typing import TYPE_CHECKING, Annotated

import typer

from forkline.cli.exit_codes import ExitCode
from forkline.cli.import_selection import ImportSelection
from forkline.cli.method_selection import MethodSelection
from forkline.cli.options import ConnectionOptions, check_finite
from forkline.cli.sources.analysis_selection import AnalysisSelection, RunSelection, build_flag
from forkline.cli.sources.roster_files import RosterPath

if TYPE_CHECKING:
    pass

OrderBy = Annotated[
    str | None,
    typer.Option(metavar="NAME", help="The label or column whose numbers order the runs."),
]


def rank_sources(
    runs: RunSelection,
    options: AnalysisSelection,
    method: MethodSelection,
    selection: ImportSelection,
    connection: ConnectionOptions,
    roster: RosterPath = None,
) -> None:
    """Rank runs, with rank intervals that hold together, and name those tied for best."""
    from forkline.cli.sources.analysis_sources import AnalysisCommand
    from forkline.cli.views.analysis_views import render_ranking

    command = AnalysisCommand(runs, method, selection, connection, options, roster)
    ranking = command.rank_runs()
    runs.print_view(ranking, render_ranking(ranking))


def show_trend(
    runs: RunSelection,
    options: AnalysisSelection,
    method: MethodSelection,
    selection: ImportSelection,
    connection: ConnectionOptions,
    order_by: OrderBy = None,
    roster: RosterPath = None,
    check: Annotated[
        bool,
        build_flag(
            "check",
            "Exit with 1 after a regression, or with 3 if missing data may hide one.",
        ),
    ] = False,
) -> None:
    """Test each checkpoint against the earlier ones, and name the slices and tests that fell."""
    from forkline.cli.sources.analysis_sources import AnalysisCommand
    from forkline.cli.views.analysis_views import render_trend

    command = AnalysisCommand(runs, method, selection, connection, options, roster, order_by)
    trend = command.find_regressions()
    runs.print_view(trend, render_trend(trend, command.test_names))
    if check and trend.regressions:
        raise typer.Exit(ExitCode.CHECK_FAILED)
    if check and not trend.is_conclusive:
        raise typer.Exit(ExitCode.INCONCLUSIVE)


def list_tests(
    runs: RunSelection,
    selection: ImportSelection,
    connection: ConnectionOptions,
    order_by: OrderBy = None,
    metric: Annotated[str | None, typer.Option(help="The metric of the outcomes.")] = None,
    pass_score: Annotated[
        float | None,
        typer.Option(callback=check_finite, help="The lowest score that passes, unless 0 or 1."),
    ] = None,
    limit: Annotated[
        int, typer.Option(min=1, help="The rows for each problem. --json has all.")
    ] = 20,
) -> None:
    """List the tests that are flaky, never pass or mostly have errors, across runs."""
    from forkline.cli.sources.analysis_sources import AnalysisCommand
    from forkline.cli.views.analysis_views import render_tests

    method, options = MethodSelection(metric=metric), AnalysisSelection(allow_incomplete=True)
    command = AnalysisCommand(runs, method, selection, connection, options, None, order_by)
    report = command.summarize_tests(pass_score)
    runs.print_view(report, render_tests(report, command.test_names, limit))
