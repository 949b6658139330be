"""`forkline rank`, `forkline trend` and `forkline tests`. `forkline.analysis` computes."""

import dataclasses
from typing import TYPE_CHECKING, Annotated, Any

import typer

from forkline.cli.decisions import MarkdownFlag
from forkline.cli.exit_codes import ExitCode
from forkline.cli.options import (
    ConnectionOptions,
    ImportSelection,
    JsonFlag,
    Labels,
    MethodSelection,
    Where,
    check_finite,
)
from forkline.cli.roster_files import RosterPath
from forkline.cli.text import print_diagnostic, print_json
from forkline.errors import InvalidRequestError

if TYPE_CHECKING:
    from forkline.cli.analysis_views import AnalysisView

OrderBy = Annotated[
    str | None,
    typer.Option(metavar="NAME", help="The label or column whose numbers order the runs."),
]


@dataclasses.dataclass(frozen=True)
class RunSelection:
    """The runs of an analysis, and its output."""

    names: Annotated[
        list[str] | None,
        typer.Argument(
            metavar="[SOURCE]...", help="A run, a file or a directory for each run; or see --by."
        ),
    ] = None
    by: Annotated[
        str | None,
        typer.Option(metavar="COLUMN", help="Split the tables into a run for each value."),
    ] = None
    labels: Labels = None
    prefix: Annotated[str | None, typer.Option(help="Take the run IDs that start so.")] = None
    where: Where = None
    as_json: JsonFlag = False
    as_markdown: MarkdownFlag = False

    def check_flags(self) -> None:
        """Raise `InvalidRequestError` unless the flags select runs in exactly one way."""
        if bool(self.names) == bool(self.labels or self.prefix):
            raise InvalidRequestError("pass either runs or files, or --label or --prefix")
        if self.by and not self.names:
            raise InvalidRequestError(f"--by {self.by!r} splits tables, so pass one")
        if self.as_json and self.as_markdown:
            raise InvalidRequestError("pass --json or --markdown, not both")

    def print_view(self, report: object, view: "AnalysisView") -> None:
        """Print `report` in the chosen form."""
        from forkline.cli.markdown import print_report
        from forkline.cli.terminal import print_sections

        if self.as_markdown:
            print_report(f"Forkline: {view.title}", [*view.sentences, *view.warnings], view.tables)
            return
        if self.as_json:
            print_json(report)
        else:
            print_sections(*view.tables, *view.sentences)
        for warning in view.warnings:
            print_diagnostic(warning, "warning")


def _build_flag(name: str, help_text: str) -> Any:
    return typer.Option(f"--{name}", help=help_text)


@dataclasses.dataclass(frozen=True)
class AnalysisSelection:
    """The fields of `AnalysisOptions` that `ImportSelection` lacks."""

    lower_is_better: Annotated[
        bool, _build_flag("lower-is-better", "The metric is a cost or an error rate.")
    ] = False
    expected_tests: Annotated[
        int | None,
        typer.Option(min=1, help="The size of the suite. Tests that a run lacks are missing."),
    ] = None
    allow_incomplete: Annotated[
        bool, _build_flag("allow-incomplete", "Assume that missing scores are like the others.")
    ] = False
    allow_different_tests: Annotated[
        bool, _build_flag("allow-different-tests", "Compare each pair on its common tests.")
    ] = False
    allow_informative_branch_size: Annotated[
        bool,
        _build_flag("allow-informative-branch-size", "A branch's size may predict its score."),
    ] = False
    allow_tag_conflicts: Annotated[
        bool, _build_flag("allow-tag-conflicts", "Records may disagree on a tag that is used.")
    ] = False


def rank_sources(
    runs: RunSelection,
    options: AnalysisSelection,
    method: MethodSelection,
    selection: ImportSelection,
    connection: ConnectionOptions,
    roster: RosterPath = None,
) -> None:
    """Rank runs, with rank intervals that hold together, and name those tied for best."""
    from forkline.cli.analysis_sources import AnalysisCommand
    from forkline.cli.analysis_views import render_ranking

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
        _build_flag(
            "check",
            "Exit with 1 after a regression, or with 3 if missing data may hide one.",
        ),
    ] = False,
) -> None:
    """Test each checkpoint against the earlier ones, and name the slices and tests that fell."""
    from forkline.cli.analysis_sources import AnalysisCommand
    from forkline.cli.analysis_views import render_trend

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
    from forkline.cli.analysis_sources import AnalysisCommand
    from forkline.cli.analysis_views import render_tests

    method, options = MethodSelection(metric=metric), AnalysisSelection(allow_incomplete=True)
    command = AnalysisCommand(runs, method, selection, connection, options, None, order_by)
    report = command.summarize_tests(pass_score)
    runs.print_view(report, render_tests(report, command.test_names, limit))
