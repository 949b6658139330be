"""The input of a gate: pooled documents and summaries, and no record."""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace

from forkline.gates.completeness import Completeness
from forkline.results import Comparison, Result, SurveySummary
from forkline.schema import PoolingOptions

ValueRange = tuple[float, float]


@dataclass(frozen=True)
class GateInput:
    """What is known about one run, or one set of files, beyond its `Result`."""

    name: str  # in messages
    completeness: Completeness = field(default_factory=Completeness)
    survey: SurveySummary = field(default_factory=SurveySummary)
    declared_metric: str | None = None  # of its records that have only a mean
    # Its estimate by test, if all of its records have scores and the other side has means.
    per_test_estimate: float | None = None


@dataclass(frozen=True)
class GateEvidence:
    """A `document`, the `options` with which it was pooled, and an input for each of its runs."""

    document: Result | Comparison
    options: PoolingOptions
    inputs: Sequence[GateInput]
    conflict: str | None = None  # why imported scores are not one measurement
    # `document` with the late records, if a run has those and expected workers.
    amended_document: Result | Comparison | None = None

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

    def add_amended_document(self, document: Result | Comparison | None) -> "GateEvidence":
        """Return a copy with `amended_document`. Pass None if pooling has refused the records."""
        if document and document.interval:
            return replace(self, amended_document=document)
        conflict = "late records cannot be pooled with their run; --allow-incomplete ignores them"
        return replace(self, conflict=self.conflict or conflict)

    def needs_per_test_estimate(self, side: int) -> bool:
        """Return whether one input has only scored records, and is still pooled as means."""
        result = self.results[side]
        return result.estimate is not None and not (result.metrics or result.unscored_record_count)

    def is_pending(self, side: int) -> bool:
        """Return whether one input is an open run that still expects records."""
        return self.get_completeness(side).is_open and self.results[side].is_incomplete
