"""The flags with which `rank`, `trend` and `tests` select their runs."""

import dataclasses
from typing import TYPE_CHECKING, Annotated, Any

import typer

from forkline.cli.options import (
    JsonFlag,
    Labels,
    MarkdownFlag,
    Where,
)
from forkline.cli.views.text import print_diagnostic, print_json
from forkline.errors import InvalidRequestError

if TYPE_CHECKING:
    from forkline.cli.views.analysis_views import AnalysisView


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
        from forkline.cli.views.markdown import print_report
        from forkline.cli.views.terminal import print_sections

        warnings = [*view.warnings, *(() if self.as_json else view.notes)]
        if self.as_markdown:
            print_report(f"Forkline: {view.title}", [*view.sentences, *warnings], view.tables)
            return
        if self.as_json:
            print_json(report)
        else:
            print_sections(*view.tables, *view.sentences)
        for warning in warnings:
            print_diagnostic(warning, "warning")


def build_flag(name: str, help_text: str) -> Any:
    """Return the Typer option of a boolean flag that has no `--no-` form."""
    return typer.Option(f"--{name}", help=help_text)


@dataclasses.dataclass(frozen=True)
class AnalysisSelection:
    """The fields of `AnalysisOptions` that `ImportSelection` lacks."""

    lower_is_better: Annotated[
        bool, build_flag("lower-is-better", "The metric is a cost or an error rate.")
    ] = False
    expected_tests: Annotated[
        int | None,
        typer.Option(min=1, help="The size of the suite. Tests that a run lacks are missing."),
    ] = None
    allow_incomplete: Annotated[
        bool, build_flag("allow-incomplete", "Assume that missing scores are like the others.")
    ] = False
    allow_different_tests: Annotated[
        bool, build_flag("allow-different-tests", "Compare each pair on its common tests.")
    ] = False
    allow_informative_branch_size: Annotated[
        bool,
        build_flag("allow-informative-branch-size", "A branch's size may predict its score."),
    ] = False
    allow_tag_conflicts: Annotated[
        bool, build_flag("allow-tag-conflicts", "Records may disagree on a tag that is used.")
    ] = False
