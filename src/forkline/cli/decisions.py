"""`forkline check` and `forkline compare`: gates for CI."""

from typing import TYPE_CHECKING, Annotated, Any, Literal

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
from forkline.cli.text import print_json
from forkline.errors import InvalidRequestError

if TYPE_CHECKING:
    from forkline.results import Interval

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
        return f"{decision.upper()}: {subject} {verb} {required}"

    def build_document(self, decision: Decision) -> dict[str, Any]:
        """Return the JSON fields of the decision."""
        return {"decision": decision, "at_least": self.at_least, "at_most": self.at_most}


def check_run(
    names: Annotated[
        list[str], typer.Argument(metavar="RUN", help="A sealed run, or files as for `pool`.")
    ],
    connection: Connection,
    method: MethodSelection,
    selection: ImportSelection,
    at_least: AtLeast = None,
    at_most: AtMost = None,
    where: Where = None,
    allow_incomplete: AllowIncompleteFlag = False,
    as_json: JsonFlag = False,
) -> None:
    """Gate on the interval of a sealed, complete run, or of files.

    Exits with 0 if the whole interval meets the bounds, 1 if none of it does, and otherwise 3.
    """
    from forkline.cli.result_views import summarize_result
    from forkline.cli.sources import open_sources, resolve_arguments

    gate, given = Gate(at_least, at_most), method.build_arguments(where)
    if not gate.is_set:
        raise InvalidRequestError("pass --at-least, --at-most or both")
    with open_sources([names], connection, selection, given, allow_incomplete) as (source,):
        source.check_complete(allow_incomplete)
        result = source.compute_result(resolve_arguments(given, [source]))
    assert result.interval is not None
    decision = gate.decide(result.interval)
    message = f"{gate.describe(source.name, decision)}: {summarize_result(result)}"
    print_outcome(message, gate.build_document(decision) | {"result": result}, as_json)
    raise typer.Exit(EXIT_CODES[decision])


def compare_runs(
    name_a: Annotated[str, typer.Argument(metavar="A", help=SOURCE_HELP)],
    name_b: Annotated[str, typer.Argument(metavar="B", help="The same, for the baseline.")],
    connection: Connection,
    method: MethodSelection,
    selection: ImportSelection,
    at_least: AtLeast = None,
    at_most: AtMost = None,
    where: Where = None,
    allow_incomplete: AllowIncompleteFlag = False,
    as_json: JsonFlag = False,
) -> None:
    """Estimate A minus B, paired by test.

    With --at-least or --at-most, gate on the difference as `check` does.
    """
    from forkline.cli.result_views import render_comparison
    from forkline.cli.sources import compare_sources, open_sources, resolve_arguments
    from forkline.cli.terminal import print_sections

    gate, given = Gate(at_least, at_most), method.build_arguments(where)
    sides = [[name_a], [name_b]]
    with open_sources(sides, connection, selection, given, allow_incomplete) as sources:
        for source in sources:
            source.check_complete(allow_incomplete)
        comparison = compare_sources(sources[0], sources[1], resolve_arguments(given, sources))
    decision = gate.decide(comparison.interval)
    if as_json:
        gate_fields = gate.build_document(decision) if gate.is_set else {}
        print_json(msgspec.structs.asdict(comparison) | gate_fields)
    else:
        gate_lines = [gate.describe("A - B", decision)] if gate.is_set else []
        print_sections(render_comparison(comparison, name_a, name_b), *gate_lines)
    raise typer.Exit(EXIT_CODES[decision])
