"""The bounds of a gate, and its decision on an interval from `forkline.pooling.gate_intervals`."""

import math
from typing import Any, Literal

from forkline.errors import InvalidRequestError, RunIncompleteError
from forkline.pooling.filling.filled_gate import FilledGate
from forkline.pooling.gate_intervals import (
    Assumptions,
    GateInput,
    GateInterval,
    check_gaps,
    compute_difference_interval,
    compute_result_interval,
)

__all__ = [
    "Assumptions",
    "Gate",
    "GateInput",
    "GateInterval",
    "check_gaps",
    "compute_difference_interval",
    "compute_result_interval",
]

Decision = Literal["pass", "fail", "inconclusive"]
# Above this, only the end of the interval on which the decision depends is filled in.
_MAX_TWO_SIDED_RECORD_COUNT = 5000


class Gate:
    """The range in which a whole interval must lie."""

    def __init__(self, at_least: float | None, at_most: float | None) -> None:
        self.at_least, self.at_most = at_least, at_most
        self.is_set = (at_least, at_most) != (None, None)
        self._minimum = -math.inf if at_least is None else at_least
        self._maximum = math.inf if at_most is None else at_most
        if self._minimum > self._maximum:
            raise InvalidRequestError(f"--at-least {at_least} exceeds --at-most {at_most}")

    def decide(self, gated: GateInterval) -> Decision:
        """Pass if the interval is inside the range, and fail if it is wholly outside."""
        for option, bound in (("--at-least", self.at_least), ("--at-most", self.at_most)):
            if bound is not None:
                _check_bound(option, bound, gated)
        if self._minimum <= gated.interval.lower and gated.interval.upper <= self._maximum:
            return "pass"
        if gated.interval.upper < self._minimum or gated.interval.lower > self._maximum:
            return "fail"
        return "inconclusive"

    def cover_filled_runs(self, gated: GateInterval, filled: FilledGate) -> GateInterval:
        """Return `gated` after the second stage, which also knows the gaps that records mark."""
        for run in filled.inputs:
            check_gaps(run.gaps, filled.assumptions.allow_incomplete)
        is_failure = self.decide(gated) == "fail"
        bounds = self.at_least, self.at_most
        is_large = (
            sum(run.result.record_count for run in filled.inputs) > _MAX_TWO_SIDED_RECORD_COUNT
        )
        ends = [end for end in (0, 1) if bounds[end ^ is_failure] is not None or not is_large]
        try:
            return filled.widen_interval(gated, ends)
        except RunIncompleteError:
            if self.decide(gated) == "inconclusive":  # as it is with any wider interval
                return gated
            raise

    def describe(self, subject: str, decision: Decision) -> str:
        """Return the decision about `subject` as a sentence."""
        bounds = {"at least": self.at_least, "at most": self.at_most}
        required = " and ".join(
            f"{name} {value!r}" for name, value in bounds.items() if value is not None
        )
        verb = {"pass": "is", "fail": "is not", "inconclusive": "may or may not be"}[decision]
        return f"{subject} {verb} {required}"

    def build_document(self, gated: GateInterval) -> dict[str, Any]:
        """Return the JSON fields of the decision."""
        interval, present = gated.interval, gated.present_interval
        return {
            "decision": self.decide(gated),
            "at_least": self.at_least,
            "at_most": self.at_most,
            "gate_interval": interval,
            "missing": {
                "lower_shift": interval.lower - present.lower,
                "upper_shift": interval.upper - present.upper,
                "parts": [
                    {"description": part.description, "share": part.share}
                    for part in gated.missing_parts
                ],
            },
        }


def _check_bound(option: str, bound: float, gated: GateInterval) -> None:
    """Refuse a `bound` that is outside the range, or that may be meant as a percentage."""
    lowest, highest = gated.value_range or (-math.inf, math.inf)
    if not lowest <= bound <= highest:
        raise InvalidRequestError(
            f"{option} must be a possible value, from {lowest:g} to {highest:g}, got "
            f"{bound:g}; give it in the unit of the scores, or pass --score-range"
        )
    magnitude = max(abs(gated.interval.lower), abs(gated.interval.upper))
    fits_as_percentage = magnitude / 10 < abs(bound) / 100 < magnitude * 10
    limit = gated.interval.lower if option == "--at-least" else gated.interval.upper
    does_unit_matter = min(bound, bound / 100) < limit < max(bound, bound / 100)
    if gated.may_be_fraction and 1 < abs(bound) <= 100 and (fits_as_percentage or does_unit_matter):
        raise InvalidRequestError(
            f"{option} {bound:g} may be a percentage, because the scores average between 0 and 1 "
            f"and have no known range; pass {option} {bound / 100:g} if it is, and otherwise "
            "--score-range or a bound between -1 and 1"
        )
