"""The boundary of ranks and trends: they ask for gates, and read only the reports.

An analysis is a generator that yields lists of `GateQuery`. `run_analysis` answers them in this
process, and a node answers them from its reducers, so both return the same document.
"""

from collections.abc import Callable, Generator, Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeAlias, TypeVar

from forkline.errors import ConflictError, ForklineError, InvalidRecordError, InvalidRequestError
from forkline.gates.gate_schema import GateOptions, GateReport

T = TypeVar("T")

# The errors that describe the runs of a query. They are its answer, and any other error propagates.
REFUSALS = (ConflictError, InvalidRecordError, InvalidRequestError)


class GateQuery(NamedTuple):
    """A gate on one run, or on the first of two runs minus the second."""

    names: tuple[str, ...]
    gate: GateOptions
    overrides: Mapping[str, Any] = {}  # of the caller's options of the method


GateAnswer: TypeAlias = GateReport | ForklineError
Analysis: TypeAlias = Generator[list[GateQuery], list[GateAnswer], T]


class OmittedLateRecords(NamedTuple):
    """Late records of a replaced run that its amendment does not account for."""

    run_id: str
    record_count: int
    is_certain: bool  # False if `record_count` is only an upper bound

    def describe_omission(self, amendment_id: str) -> str:
        """Return a sentence that names both runs and the remedy."""
        return (
            f"run {amendment_id!r} {'omits' if self.is_certain else 'may omit up to'} "
            f"{self.record_count:,} of the late records of run {self.run_id!r}, which `forkline "
            f"runs amend {self.run_id} NEW_RUN --add-late` adds"
        )


@dataclass(frozen=True, eq=False)
class AnalyzedRun:
    """A run before it is pooled."""

    name: str
    step: str | None = None
    error: ForklineError | None = None  # why it cannot be compared
    # Its options of the method, without those that the caller overrides.
    declared_options: Mapping[str, Any] = field(default_factory=dict)
    replaced_names: tuple[str, ...] = ()  # the selected runs that this amendment replaces
    omitted_late_records: tuple[OmittedLateRecords, ...] = ()  # of those runs


def advance_analysis(
    analysis: Analysis[T], answers: list[GateAnswer] | None
) -> list[GateQuery] | T:
    """Return the next queries of `analysis`, or its report. `answers` are None at the start."""
    try:
        return next(analysis) if answers is None else analysis.send(answers)
    except StopIteration as stop:
        report: T = stop.value
        return report


def run_analysis(analysis: Analysis[T], evaluate: Callable[[GateQuery], GateReport]) -> T:
    """Answer the queries of `analysis` with `evaluate` until it returns."""

    def answer_query(query: GateQuery) -> GateAnswer:
        try:
            return evaluate(query)
        except REFUSALS as error:
            return error

    answers = None
    while isinstance(step := advance_analysis(analysis, answers), list):
        answers = list(map(answer_query, step))
    return step


def add_context(error: ForklineError, context: str) -> ForklineError:
    """Return `error` with `context` before its message."""
    return type(error)(f"{context}: {error}", **error.details)
