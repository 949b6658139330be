"""`forkline check` and `forkline compare`: gates for CI. `forkline.gates` decides."""

import dataclasses
import functools
from collections.abc import Sequence
from typing import TYPE_CHECKING, Annotated, Any

import typer

from forkline.cli.exit_codes import ExitCode
from forkline.cli.import_selection import ImportSelection, SideSelection
from forkline.cli.method_selection import MethodSelection
from forkline.cli.options import ConnectionOptions, JsonFlag, MarkdownFlag, Where, check_finite
from forkline.cli.sources.roster_files import RosterPath
from forkline.cli.views.text import escape_text, print_diagnostic, print_json
from forkline.errors import InvalidRequestError

if TYPE_CHECKING:
    from forkline.cli.sources.source_options import Source
    from forkline.gates.gate_schema import GateOptions, GateReport

EXIT_CODES = {
    None: ExitCode.SUCCESS,  # a comparison without a bound
    "pass": ExitCode.SUCCESS,
    "fail": ExitCode.CHECK_FAILED,
    "inconclusive": ExitCode.INCONCLUSIVE,
}
SOURCE_HELP = "A sealed run, a file, or a directory of logs."

AtLeast = Annotated[
    float | None, typer.Option(callback=check_finite, help="Required minimum of the lower bound.")
]
AtMost = Annotated[
    float | None, typer.Option(callback=check_finite, help="Required maximum of the upper bound.")
]


@dataclasses.dataclass(frozen=True)
class GateSelection:
    """The options that `check` and `compare` share."""

    at_least: AtLeast = None
    at_most: AtMost = None
    where: Where = None
    pass_at_k: Annotated[
        int | None,
        typer.Option(metavar="K", help="Gate on the chance that any of K attempts passes."),
    ] = None
    pass_hat_k: Annotated[
        int | None, typer.Option(metavar="K", help="Gate on the chance that all K attempts pass.")
    ] = None
    distribution_free: Annotated[
        bool,
        typer.Option(
            "--distribution-free",
            help="Decide on the interval that also covers forks that rarely fail whole.",
        ),
    ] = False
    allow_incomplete: Annotated[
        bool,
        typer.Option(
            "--allow-incomplete", help="Assume that missing scores and workers are like the others."
        ),
    ] = False
    assume_same_overlap: Annotated[
        bool,
        typer.Option(
            "--assume-same-overlap",
            help="Missing workers share tests as the others do. Their scores still count as worst.",
        ),
    ] = False
    expected_tests: Annotated[
        int | None,
        typer.Option(
            min=1, max=10**12, help="The size of the suite. Tests that no record names are missing."
        ),
    ] = None
    expected_worker_tests: Annotated[
        int | None,
        typer.Option(
            min=1,
            max=10**12,
            help="The tests that each worker runs. One with fewer lacks the rest.",
        ),
    ] = None
    allow_informative_branch_size: Annotated[
        bool,
        typer.Option(
            "--allow-informative-branch-size",
            help="Gate although a branch's size predicts its score.",
        ),
    ] = False
    allow_tag_conflicts: Annotated[
        bool,
        typer.Option(
            "--allow-tag-conflicts", help="Gate although records disagree on a tag that is used."
        ),
    ] = False
    stop_early: Annotated[
        bool,
        typer.Option("--stop-early", help="Watch an open run, and exit as soon as it is decided."),
    ] = False
    assume_random_order: Annotated[
        bool,
        typer.Option(
            "--assume-random-order",
            help="With --stop-early: the order of reports is unrelated to scores and branches.",
        ),
    ] = False
    max_wait: Annotated[
        float | None,
        typer.Option(
            min=0,
            callback=check_finite,
            metavar="SECONDS",
            help="With --stop-early, exit with 3 if still undecided after this time.",
        ),
    ] = None
    as_json: JsonFlag = False
    as_markdown: MarkdownFlag = False

    def build_gate(
        self, selection: ImportSelection, *, needs_bound: bool, allow_different_tests: bool = False
    ) -> "GateOptions":
        """Return the options of the gate, after checking that the flags agree."""
        from forkline.gates.gate_schema import split_gate_arguments

        fields = vars(selection) | vars(self) | {"allow_different_tests": allow_different_tests}
        gate, _ = split_gate_arguments(fields)
        if not gate.has_bound and (needs_bound or self.stop_early):
            raise InvalidRequestError("pass --at-least, --at-most or both")
        if self.as_json and self.as_markdown:
            raise InvalidRequestError("pass --json or --markdown, not both")
        if (self.max_wait is not None or self.assume_random_order) and not self.stop_early:
            raise InvalidRequestError("--max-wait and --assume-random-order need --stop-early")
        return gate

    def evaluate_sources(
        self, sources: "Sequence[Source]", given: dict[str, Any], gate: "GateOptions"
    ) -> "GateReport":
        """Return the report on which the command exits. `given` has the method's options."""
        from forkline.cli.sources.early_stopping import poll_open_runs
        from forkline.cli.sources.source_gates import gate_sources

        evaluate = functools.partial(gate_sources, sources, given, gate)
        if self.stop_early and (report := poll_open_runs(sources, evaluate, self.max_wait)):
            return report
        for source in sources:
            source.check_sealed()
        report = evaluate()
        for source in sources:
            source.print_partial_inputs()
        return report


def check_run(
    names: Annotated[
        list[str], typer.Argument(metavar="RUN", help="A sealed run, or files as for `pool`.")
    ],
    options: GateSelection,
    method: MethodSelection,
    selection: ImportSelection,
    connection: ConnectionOptions,
    roster: RosterPath = None,
) -> None:
    """Gate on the interval of a sealed run, or of files.

    Exits with 0 if the whole interval meets the bounds, 1 if none of it does, and otherwise 3.
    A missing score counts as the least favourable one.
    """
    from forkline.cli.sources.source_reader import open_sources
    from forkline.cli.views.gate_views import build_gate_fields, describe_decision, explain_decision
    from forkline.cli.views.markdown import print_report
    from forkline.cli.views.result_views import (
        describe_estimand,
        list_warnings,
        render_summary,
        summarize_result,
    )

    gate = options.build_gate(selection, needs_bound=True)
    given = method.build_arguments(options.where)
    with open_sources(
        [names], connection, selection, given, options.allow_incomplete, roster
    ) as sources:
        report = options.evaluate_sources(sources, given, gate)
    result, name, heading = report.result, sources[0].name, str(report.decision).upper()
    assert result
    sentence, details = describe_decision(report, name), explain_decision(report, [name])
    if options.as_markdown:
        print_report(f"Forkline: {heading}", [sentence, *details], render_summary(result))
        raise typer.Exit(EXIT_CODES[report.decision])
    for warning in list_warnings(result):
        print_diagnostic(warning, "warning")
    if options.as_json:
        print_json(build_gate_fields(report))
    else:
        lines = [
            f"{heading}: {sentence}"
            + ("." if report.pass_rate else f": {summarize_result(result)}"),
            f"The interval is for {describe_estimand(result)}.",
            *details,
        ]
        print("\n".join(map(escape_text, lines)), flush=True)
    raise typer.Exit(EXIT_CODES[report.decision])


def compare_runs(
    name_a: Annotated[str, typer.Argument(metavar="A", help=SOURCE_HELP)],
    name_b: Annotated[str, typer.Argument(metavar="B", help="The same, for the baseline.")],
    options: GateSelection,
    side_selection: SideSelection,
    method: MethodSelection,
    selection: ImportSelection,
    connection: ConnectionOptions,
    roster: RosterPath = None,
    allow_different_tests: Annotated[
        bool,
        typer.Option(
            "--allow-different-tests",
            help="The runs hold different tests by design, so those of one side are not missing.",
        ),
    ] = False,
) -> None:
    """Estimate A minus B, paired by test.

    With --at-least or --at-most, gate on the difference as `check` does.
    """
    from forkline.cli.sources.source_options import collect_test_names
    from forkline.cli.sources.source_reader import open_sources
    from forkline.cli.views.gate_views import build_gate_fields, describe_decision, explain_decision

    gate = options.build_gate(
        selection, needs_bound=False, allow_different_tests=allow_different_tests
    )
    given, sides = method.build_arguments(options.where), [[name_a], [name_b]]
    selectors = side_selection.parse_selectors()
    with open_sources(
        sides, connection, selection, given, options.allow_incomplete, roster, selectors
    ) as sources:
        report = options.evaluate_sources(sources, given, gate)
    if options.as_json:
        print_json(build_gate_fields(report))
        raise typer.Exit(EXIT_CODES[report.decision])
    from forkline.cli.views.comparison_views import render_comparison
    from forkline.cli.views.markdown import print_report
    from forkline.cli.views.terminal import print_sections

    assert report.comparison
    heading, sentences, details = "comparison", [], []
    if report.decision:
        heading, sentences = report.decision.upper(), [describe_decision(report, "A - B")]
        details = explain_decision(report, "AB")
    tables = render_comparison(report.comparison, name_a, name_b, collect_test_names(sources))
    if options.as_markdown:
        print_report(f"Forkline: {heading}", [*sentences, *details], tables)
    else:
        print_sections(*tables, *details, *(f"{heading}: {text}" for text in sentences))
    raise typer.Exit(EXIT_CODES[report.decision])
