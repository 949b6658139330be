"""`forkline check` and `forkline compare`: gates for CI. `gate_rule` holds their rule."""

import dataclasses
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Annotated, Any, TypeVar

import msgspec
import typer

from forkline.cli.exit_codes import ExitCode
from forkline.cli.options import (
    ConnectionOptions,
    ImportSelection,
    JsonFlag,
    MethodSelection,
    Where,
    check_finite,
)
from forkline.cli.text import escape_text, print_diagnostic, print_json
from forkline.errors import InvalidRequestError

if TYPE_CHECKING:
    from forkline.cli.gate_rule import Assumptions, Gate, GateInput, GateInterval
    from forkline.cli.sources import Source
    from forkline.pooling.filling.filled_gate import FilledGate
    from forkline.results import Comparison, Result

EXIT_CODES = {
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

T = TypeVar("T")


@dataclasses.dataclass(frozen=True)
class GateOptions:
    """The options that `check` and `compare` share."""

    at_least: AtLeast = None
    at_most: AtMost = None
    where: Where = None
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
    as_markdown: Annotated[
        bool, typer.Option("--markdown", help="Print Markdown for a pull request.")
    ] = False

    def build_gate(self, is_required: bool) -> "Gate":
        """Return the gate, after checking that the options agree."""
        from forkline.cli.gate_rule import Gate

        gate = Gate(self.at_least, self.at_most)
        if not gate.is_set and (is_required or self.stop_early):
            raise InvalidRequestError("pass --at-least, --at-most or both")
        if self.as_json and self.as_markdown:
            raise InvalidRequestError("pass --json or --markdown, not both")
        if (self.max_wait is not None or self.assume_random_order) and not self.stop_early:
            raise InvalidRequestError("--max-wait and --assume-random-order need --stop-early")
        return gate

    def build_assumptions(
        self,
        arguments: dict[str, Any],
        allow_different_tests: bool = False,
    ) -> "Assumptions":
        """Return what the options declare about inputs that are pooled with `arguments`."""
        from forkline.cli.gate_rule import Assumptions

        return Assumptions(
            metric=arguments.get("metric"),
            score_range=arguments.get("score_range"),
            expected_tests=self.expected_tests,
            expected_worker_tests=self.expected_worker_tests,
            cluster_by=arguments.get("cluster_by"),
            allow_incomplete=self.allow_incomplete,
            allow_different_tests=allow_different_tests,
            allow_informative_branch_size=self.allow_informative_branch_size,
            assume_random_order=self.assume_random_order,
            assume_same_overlap=self.assume_same_overlap,
        )

    def read_sources(
        self,
        gate: "Gate",
        sources: "Sequence[Source]",
        read: "Callable[[], tuple[T, GateInterval]]",
    ) -> "tuple[T, GateInterval]":
        """Return the value of `read` on which `gate` decides."""
        from forkline.cli.early_stopping import poll_open_runs

        if self.stop_early and (reading := poll_open_runs(sources, read, gate, self.max_wait)):
            return reading
        for source in sources:
            source.check_sealed()
        return read()


def _build_gate_input(source: "Source", result: "Result") -> "GateInput":
    from forkline.cli.gate_rule import GateInput

    metrics = (item.get("metric") for item in source.list_declarations())
    return GateInput(source.name, result, source.gaps, next(filter(None, metrics), None))


def _build_filled_gate(
    sources: "Sequence[Source]",
    results: "Sequence[Result]",
    arguments: dict[str, Any],
    assumptions: "Assumptions",
) -> "FilledGate":
    """Return the second stage of a gate. It downloads a run only to pool it again."""
    from forkline.cli.sources import RunSource, build_local_options
    from forkline.pooling.filling.filled_gate import FilledGate

    for source in sources:
        if assumptions.assume_random_order and isinstance(source, RunSource):
            source.check_random_order()
    runs = [
        dataclasses.replace(
            _build_gate_input(source, result),
            gaps=source.gaps or survey.marked_gaps,
            survey=survey,
            late_records=source.read_late_records()
            if isinstance(source, RunSource) and not assumptions.allow_incomplete
            else (),
        )
        for source, result in zip(sources, results, strict=True)
        for survey in [source.survey]
    ]
    for side, source in enumerate(sources):
        if (
            runs[side].late_records
            and isinstance(source, RunSource)
            and results[side].missing_worker_count
        ):
            runs[side] = dataclasses.replace(
                runs[side], roster=source.client.get_roster(source.name)
            )
    options = build_local_options(sources, arguments)
    # A table export keeps the rows outside `where`, as its run does.
    has_tables = {
        not isinstance(source, RunSource)
        and any(log.rows and not log.rows.is_export for log in source.files.logs)
        for source in sources
    }
    return FilledGate(
        runs,
        options,
        assumptions,
        lambda side: sources[side].reread_records(),
        has_one_sliced_input=bool(options.where) and len(has_tables) > 1,
    )


def _needs_second_stage(gate: "Gate", gated: "GateInterval", results: "Sequence[Result]") -> bool:
    """Return False for a poll that the first stage leaves undecided."""
    is_open = any(result.run_id and result.state != "sealed" for result in results)
    return gate.decide(gated) != "inconclusive" or not is_open


def _has_final_verdicts(comparison: "Comparison", assumptions: "Assumptions") -> bool:
    """Return whether a cluster has decided the verdicts of `comparison` under `assumptions`."""
    from forkline.cli.gate_rule import Assumptions

    others = dataclasses.replace(assumptions, metric=None, score_range=None, cluster_by=None)
    is_from_cluster = bool(comparison.a.run_id and comparison.b.run_id)
    # The reason may be the node's memory budget, or a conflict that an import option settles.
    return is_from_cluster and others == Assumptions() and not comparison.verdict_reason


def check_run(
    names: Annotated[
        list[str], typer.Argument(metavar="RUN", help="A sealed run, or files as for `pool`.")
    ],
    options: GateOptions,
    method: MethodSelection,
    selection: ImportSelection,
    connection: ConnectionOptions,
) -> None:
    """Gate on the interval of a sealed run, or of files.

    Exits with 0 if the whole interval meets the bounds, 1 if none of it does, and otherwise 3.
    A missing score counts as the least favourable one.
    """
    from forkline.cli.gate_rule import compute_result_interval
    from forkline.cli.markdown import print_report
    from forkline.cli.result_views import (
        describe_widening,
        list_warnings,
        render_summary,
        summarize_result,
    )
    from forkline.cli.sources import check_export_options, open_sources, resolve_local_arguments

    gate, given = options.build_gate(is_required=True), method.build_arguments(options.where)
    with open_sources([names], connection, selection, given, options.allow_incomplete) as sources:
        (source,), arguments = sources, resolve_local_arguments(given, sources)
        assumptions = options.build_assumptions(arguments)

        def read() -> "tuple[Result, GateInterval]":
            result = source.compute_result(arguments)
            check_export_options(source, result, given, arguments)
            gated = compute_result_interval(_build_gate_input(source, result), assumptions)
            if _needs_second_stage(gate, gated, [result]):
                filled = _build_filled_gate(sources, [result], arguments, assumptions)
                gated = gate.cover_filled_runs(gated, filled)
            return result, gated

        result, gated = options.read_sources(gate, sources, read)
    decision = gate.decide(gated)
    source.check_complete(allow_incomplete=True)  # prints the gaps that the gate has accepted
    sentence = gate.describe(source.name, decision)
    widening = describe_widening(gated, result.interval, [result])
    if options.as_markdown:
        print_report(f"Forkline: {decision.upper()}", [sentence, *widening], render_summary(result))
        raise typer.Exit(EXIT_CODES[decision])
    for warning in list_warnings(result):
        print_diagnostic(warning, "warning")
    if options.as_json:
        print_json(gate.build_document(gated) | {"result": result})
    else:
        lines = [f"{decision.upper()}: {sentence}: {summarize_result(result)}", *widening]
        print("\n".join(map(escape_text, lines)), flush=True)
    raise typer.Exit(EXIT_CODES[decision])


def compare_runs(
    name_a: Annotated[str, typer.Argument(metavar="A", help=SOURCE_HELP)],
    name_b: Annotated[str, typer.Argument(metavar="B", help="The same, for the baseline.")],
    options: GateOptions,
    method: MethodSelection,
    selection: ImportSelection,
    connection: ConnectionOptions,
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
    from forkline.cli.gate_rule import compute_difference_interval
    from forkline.cli.markdown import print_report
    from forkline.cli.result_views import describe_widening, render_comparison
    from forkline.cli.sources import (
        check_export_options,
        collect_test_names,
        compare_sources,
        open_sources,
        resolve_local_arguments,
    )
    from forkline.cli.terminal import print_sections
    from forkline.pooling.verdicts import apply_gate_rule

    gate, given = options.build_gate(is_required=False), method.build_arguments(options.where)
    sides = [[name_a], [name_b]]
    with open_sources(sides, connection, selection, given, options.allow_incomplete) as sources:
        (source_a, source_b), arguments = sources, resolve_local_arguments(given, sources)
        assumptions = options.build_assumptions(arguments, allow_different_tests)

        def compute_comparison() -> "Comparison":
            item = compare_sources(source_a, source_b, arguments)
            for source, result in zip(sources, (item.a, item.b), strict=True):
                check_export_options(source, result, given, arguments)
            return item

        def read() -> "tuple[tuple[Comparison, FilledGate | None], GateInterval]":
            item = compute_comparison()
            a, b = _build_gate_input(source_a, item.a), _build_gate_input(source_b, item.b)
            gated = compute_difference_interval(item, a, b, assumptions)
            if not _needs_second_stage(gate, gated, [item.a, item.b]):
                return (item, None), gated
            filled = _build_filled_gate(sources, [item.a, item.b], arguments, assumptions)
            return (item, filled), gate.cover_filled_runs(gated, filled)

        if gate.is_set:
            (comparison, filled), gated = options.read_sources(gate, sources, read)
        else:
            for source in sources:
                source.check_sealed()
            comparison, filled, gated = compute_comparison(), None, None
            for source in sources:  # A refusal does not wait for the verdict's fills.
                source.check_complete(options.allow_incomplete)
        if filled or not _has_final_verdicts(comparison, assumptions):
            results = [comparison.a, comparison.b]
            filled = filled or _build_filled_gate(sources, results, arguments, assumptions)
            comparison = apply_gate_rule(comparison, filled)
    heading, sentences, fields, exit_code = "comparison", [], {}, ExitCode.SUCCESS
    if gated:
        decision, fields = gate.decide(gated), gate.build_document(gated)
        fields |= {"sequential_interval": gated.present_interval} if gated.is_sequential else {}
        heading, exit_code = decision.upper(), EXIT_CODES[decision]
        sentences = describe_widening(gated, comparison.interval, [comparison.a, comparison.b], "+")
        sentences.append(gate.describe("A - B", decision))
    for source in sources:  # A gate has allowed for what is missing, but a difference has not.
        source.check_complete(options.allow_incomplete or gate.is_set)
    tables = render_comparison(comparison, name_a, name_b, collect_test_names(sources))
    if options.as_json:
        print_json(msgspec.to_builtins(comparison) | fields)
    elif options.as_markdown:
        print_report(f"Forkline: {heading}", [*sentences[-1:], *sentences[:-1]], tables)
    else:
        print_sections(*tables, *sentences[:-1], *(f"{heading}: {s}" for s in sentences[-1:]))
    raise typer.Exit(exit_code)
