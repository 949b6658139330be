"""The input of a gate: pooled documents and summaries, and no record."""

import contextlib
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, field, replace

from forkline.errors import ConflictError, InvalidRequestError
from forkline.gates.completeness import Completeness
from forkline.results import AttemptCounts, Comparison, Result, SurveySummary
from forkline.schema import PoolingOptions

ValueRange = tuple[float, float]


@contextlib.contextmanager
def name_late_records_in_errors() -> Iterator[None]:
    """Say in each refusal of the block that it is about `GateEvidence.amended`."""
    try:
        yield
    except (ConflictError, InvalidRequestError) as error:
        raise type(error)(f"with the late records, {error}", **error.details) from None


@dataclass(frozen=True)
class GateInput:
    """What is known about one run, or one set of files, beyond its `Result`."""

    name: str  # in messages
    completeness: Completeness = field(default_factory=Completeness)
    survey: SurveySummary = field(default_factory=SurveySummary)
    declared_metric: str | None = None  # of its records that have only a mean
    option_marks: Collection[str] = ()  # the options of each export among its records, as JSON
    # The options of the method that the caller or the run has chosen. They override those marks.
    chosen_names: Collection[str] = ()


@dataclass(frozen=True)
class GateEvidence:
    """A `document`, the `options` with which it was pooled, and an input for each of its runs."""

    document: Result | Comparison
    options: PoolingOptions
    inputs: Sequence[GateInput]
    conflict: str | None = None  # why imported scores are not one measurement
    # The same gate's evidence with the late records, if a run has those and expected workers.
    amended: "GateEvidence | None" = None

    @property
    def results(self) -> tuple[Result, ...]:
        document = self.document
        return (document,) if isinstance(document, Result) else (document.a, document.b)

    @property
    def estimate(self) -> float:
        """The score of one run, or the difference of two."""
        document = self.document
        estimate = document.estimate if isinstance(document, Result) else document.difference
        assert estimate is not None
        return estimate

    @property
    def value_range(self) -> ValueRange | None:
        """The lowest and the highest possible `estimate`, if every run has a score range."""
        first, *others = (result.score_range for result in self.results)
        second = others[0] if others else (0.0, 0.0)
        return (first[0] - second[1], first[1] - second[0]) if first and second else None

    def get_completeness(self, side: int) -> Completeness:
        """Return the completeness of one input, with what its result and its records show."""
        run = self.inputs[side]
        completeness = run.completeness.add_result(self.results[side])
        return completeness.add_partial_inputs(run.survey.marked_gaps)

    def add_amended(self, amended: "GateEvidence | None") -> "GateEvidence":
        """Return a copy with `amended`. Pass None if pooling has refused the late records."""
        if amended and amended.document.interval:
            return replace(self, amended=amended)
        conflict = "late records cannot be pooled with their run; --allow-incomplete ignores them"
        return replace(self, conflict=self.conflict or conflict)

    def get_attempts(self, side: int) -> AttemptCounts:
        """Return the attempts of one input that has an estimate."""
        design = self.results[side].design
        assert design
        assert design.attempts
        return design.attempts

    def lacks_metric(self, side: int) -> bool:
        """Return whether one input is an open run that has some tests only in other metrics."""
        result = self.results[side]
        summary = result.metrics.get(result.metric or "")
        return (
            bool(summary and summary.has_unreported_tests) and self.get_completeness(side).is_open
        )

    def may_replace_nulls(self, side: int) -> bool:
        """Return whether some `missing_scores` of one input may still arrive.

        Those are the cells of its roster, another record's metric, and the first executions of
        its retries.
        """
        is_awaited = self.results[side].missing_cell_count or self.inputs[side].survey.has_reruns
        return (bool(is_awaited) and self.get_completeness(side).is_open) or self.lacks_metric(side)

    def is_pending(self, side: int) -> bool:
        """Return whether one input is an open run that still expects records."""
        return self.get_completeness(side).is_open and self.results[side].is_incomplete
