"""`forkline check` and `forkline compare`: gates for CI."""

import dataclasses
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Annotated, Any, Literal, TypeVar

import msgspec
import typer

from forkline.cli.exit_codes import ExitCode
from forkline.cli.options import (
    AllowIncompleteFlag,
    Connection,
    ImportSelection,
    JsonFlag,
    MethodSelection,
    Where,
    check_finite,
)
from forkline.cli.output import print_outcome
from forkline.cli.text import print_json, print_notice
from forkline.errors import ConflictError, InvalidRequestError, RunIncompleteError

if TYPE_CHECKING:
    from forkline.cli.sources import Source
    from forkline.results import Comparison, Interval, Result

Decision = Literal["pass", "fail", "inconclusive"]

EXIT_CODES: dict[Decision, ExitCode] = {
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


class Gate:
    """The range in which a whole interval must lie."""

    def __init__(self, at_least: float | None, at_most: float | None) -> None:
        self.at_least, self.at_most = at_least, at_most
        self.is_set = (at_least, at_most) != (None, None)
        self._minimum = -float("inf") if at_least is None else at_least
        self._maximum = float("inf") if at_most is None else at_most
        if self._minimum > self._maximum:
            raise InvalidRequestError(f"--at-least {at_least} exceeds --at-most {at_most}")

    def decide(self, interval: "Interval") -> Decision:
        """Pass if `interval` is inside the range, and fail if it is wholly outside."""
        if self._minimum <= interval.lower and interval.upper <= self._maximum:
            return "pass"
        if interval.upper < self._minimum or interval.lower > self._maximum:
            return "fail"
        return "inconclusive"

    def describe(self, subject: str, decision: Decision) -> str:
        """Return the decision about `subject` as a sentence."""
        bounds = {"at least": self.at_least, "at most": self.at_most}
        required = " and ".join(
            f"{name} {value!r}" for name, value in bounds.items() if value is not None
        )
        verb = {"pass": "is", "fail": "is not", "inconclusive": "may or may not be"}[decision]
        return f"{subject} {verb} {required}"

    def build_document(self, decision: Decision) -> dict[str, Any]:
        """Return the JSON fields of the decision."""
        return {"decision": decision, "at_least": self.at_least, "at_most": self.at_most}


def _check_result(
    name: str, result: "Result", arguments: dict[str, Any], allow_incomplete: bool
) -> None:
    """Refuse a result whose number is not the one that the options ask for."""
    from forkline.records.layout import DEFAULT_METRIC

    # An empty file is found only while the records are read.
    if result.run_id is None and result.is_incomplete and not allow_incomplete:
        raise RunIncompleteError(f"a file of {name} has no records; pass --allow-incomplete")
    if result.interval is None:
        raise ConflictError(f"{name} has no score for this --metric and --where")
    if (
        "metric" not in arguments
        and len(result.metrics) > 1
        and DEFAULT_METRIC not in result.metrics
    ):
        raise InvalidRequestError(
            f"{name} has the metrics {', '.join(result.metrics)}; choose with --metric"
        )
    has_no_cluster = result.metric is None or (
        "missing_cluster_tag" in result.warnings
        and result.cluster_count == result.metrics[result.metric].test_count
    )
    if "cluster_by" in arguments and has_no_cluster:
        raise ConflictError(
            f"{name} cannot be clustered by {arguments['cluster_by']!r}: "
            + ("no two tests share that tag" if result.metric else "a record has no scores")
        )


def _describe_test_mismatch(comparison: "Comparison", name_a: str, name_b: str) -> str | None:
    """Return why the two sides' tests are no basis for a decision, if they are not."""
    counts = comparison.test_counts
    assert counts is not None
    common_count, extra_counts = counts.common, [counts.only_a, counts.only_b]
    if not common_count:
        return f"{name_a} and {name_b} share no test, so their difference is not paired"
    if min(extra_counts) > 0 or max(extra_counts) == 0:
        return None
    smaller_result = comparison.b if extra_counts[0] else comparison.a
    if smaller_result.run_id and smaller_result.state != "sealed":
        return None  # Its other tests are still to come.
    smaller, larger = (name_b, name_a) if extra_counts[0] else (name_a, name_b)
    return (
        f"{smaller} lacks {max(extra_counts):,} of the {common_count + max(extra_counts):,} tests "
        f"of {larger}, and tests rarely go missing at random"
    )


@dataclasses.dataclass(frozen=True)
class GateOptions:
    """The options that `check` and `compare` share."""

    at_least: AtLeast = None
    at_most: AtMost = None
    where: Where = None
    allow_incomplete: AllowIncompleteFlag = False
    stop_early: Annotated[
        bool,
        typer.Option("--stop-early", help="Watch an open run, and exit as soon as it is decided."),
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

    def build_gate(self, is_required: bool) -> Gate:
        """Return the gate, after checking that the options agree."""
        gate = Gate(self.at_least, self.at_most)
        if not gate.is_set and (is_required or self.stop_early):
            raise InvalidRequestError("pass --at-least, --at-most or both")
        if self.as_json and self.as_markdown:
            raise InvalidRequestError("pass --json or --markdown, not both")
        if self.max_wait is not None and not self.stop_early:
            raise InvalidRequestError("--max-wait needs --stop-early")
        return gate

    def read_sources(
        self,
        sources: "Sequence[Source]",
        read: "Callable[[], T]",
        get_sequential_interval: "Callable[[T], Interval | None]",
    ) -> "tuple[T, Interval | None]":
        """Return the document to decide on and, if a run is open, its sequential interval."""
        from forkline.cli.early_stopping import poll_open_runs

        gate = Gate(self.at_least, self.at_most)
        if self.stop_early and (
            reading := poll_open_runs(
                sources,
                lambda: (document := read(), get_sequential_interval(document)),
                lambda interval: gate.decide(interval) != "inconclusive",
                self.max_wait,
                self.allow_incomplete,
            )
        ):
            return reading
        for source in sources:
            source.check_complete(self.allow_incomplete)
        return read(), None


def _describe_progress(*results: "Result") -> str:
    """Return the end of the sentence of a decision that rests on open runs."""
    counts = [
        f"{result.worker_count:,} of {result.expected_workers:,}"
        for result in results
        if result.state != "sealed"
    ]
    return f" after {' and '.join(counts)} workers, allowing for repeated looks" if counts else ""


def check_run(
    names: Annotated[
        list[str], typer.Argument(metavar="RUN", help="A sealed run, or files as for `pool`.")
    ],
    options: GateOptions,
    method: MethodSelection,
    selection: ImportSelection,
    connection: Connection,
) -> None:
    """Gate on the interval of a sealed, complete run, or of files.

    Exits with 0 if the whole interval meets the bounds, 1 if none of it does, and otherwise 3.
    """
    from forkline.cli.markdown import print_report
    from forkline.cli.result_views import list_warnings, render_summary, summarize_result
    from forkline.cli.sources import open_sources, resolve_arguments

    gate, given = options.build_gate(is_required=True), method.build_arguments(options.where)
    with open_sources([names], connection, selection, given, options.allow_incomplete) as sources:
        (source,), arguments = sources, resolve_arguments(given, sources)
        result, sequential_interval = options.read_sources(
            sources, lambda: source.compute_result(arguments), lambda item: item.sequential_interval
        )
    _check_result(source.name, result, arguments, options.allow_incomplete)
    shown = msgspec.structs.replace(result, interval=sequential_interval or result.interval)
    assert shown.interval is not None
    decision = gate.decide(shown.interval)
    sentence = gate.describe(source.name, decision)
    sentence += _describe_progress(result) if sequential_interval else ""
    if options.as_markdown:
        print_report(f"Forkline: {decision.upper()}", sentence, render_summary(shown))
    else:
        for warning in list_warnings(result):
            print_notice(warning, "warning")
        message = f"{decision.upper()}: {sentence}: {summarize_result(shown)}"
        print_outcome(message, gate.build_document(decision) | {"result": result}, options.as_json)
    raise typer.Exit(EXIT_CODES[decision])


def _get_sequential_difference(comparison: "Comparison") -> "Interval | None":
    from forkline.pooling.repeated_looks import compute_sequential_difference

    is_paired = comparison.test_counts is not None and comparison.test_counts.common > 0
    return compute_sequential_difference(comparison) if is_paired else None


def compare_runs(
    name_a: Annotated[str, typer.Argument(metavar="A", help=SOURCE_HELP)],
    name_b: Annotated[str, typer.Argument(metavar="B", help="The same, for the baseline.")],
    options: GateOptions,
    method: MethodSelection,
    selection: ImportSelection,
    connection: Connection,
    allow_different_tests: Annotated[
        bool,
        typer.Option(
            "--allow-different-tests",
            help="Gate although the runs share no test, or one has only some of the other's.",
        ),
    ] = False,
) -> None:
    """Estimate A minus B, paired by test.

    With --at-least or --at-most, gate on the difference as `check` does.
    """
    from forkline.cli.markdown import print_report
    from forkline.cli.result_views import render_comparison
    from forkline.cli.sources import (
        collect_test_names,
        compare_sources,
        open_sources,
        resolve_arguments,
    )
    from forkline.cli.terminal import print_sections
    from forkline.pooling.differences import get_verdict

    gate, given = options.build_gate(is_required=False), method.build_arguments(options.where)
    sides = [[name_a], [name_b]]
    with open_sources(sides, connection, selection, given, options.allow_incomplete) as sources:
        arguments = resolve_arguments(given, sources)
        comparison, sequential_interval = options.read_sources(
            sources,
            lambda: compare_sources(sources[0], sources[1], arguments),
            _get_sequential_difference,
        )
    for name, result in ((name_a, comparison.a), (name_b, comparison.b)) if gate.is_set else ():
        _check_result(name, result, arguments, options.allow_incomplete)
    if mismatch := _describe_test_mismatch(comparison, name_a, name_b):
        if gate.is_set and not allow_different_tests:
            raise ConflictError(f"{mismatch}; pass --allow-different-tests to decide anyway")
        print_notice(mismatch)
    interval = sequential_interval or comparison.interval
    decision = gate.decide(interval)
    sentence = gate.describe("A - B", decision) if gate.is_set else ""
    sentence += _describe_progress(comparison.a, comparison.b) if sequential_interval else ""
    shown = msgspec.structs.replace(comparison, interval=interval, verdict=get_verdict(interval))
    tables = render_comparison(shown, name_a, name_b, collect_test_names(sources))
    if options.as_json:
        fields = gate.build_document(decision) if gate.is_set else {}
        fields |= {"sequential_interval": sequential_interval} if sequential_interval else {}
        print_json(msgspec.to_builtins(comparison) | fields)
    elif options.as_markdown:
        print_report(
            f"Forkline: {decision.upper() if sentence else 'comparison'}", sentence, tables
        )
    else:
        print_sections(*tables, *([f"{decision.upper()}: {sentence}"] if sentence else []))
    raise typer.Exit(EXIT_CODES[decision])
