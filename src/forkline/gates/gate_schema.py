"""The options and the report of a gate, as the HTTP API and the Python package expose them."""

import math
from collections.abc import Mapping
from typing import Annotated, Literal, TypedDict

import msgspec

from forkline.gates.completeness import Completeness
from forkline.request_validation import convert_document
from forkline.results import Comparison, Interval, Result, ScoreSummary

Decision = Literal["pass", "fail", "inconclusive"]
StepAction = Literal["declare", "wait", "rerun_missing", "add_tests", "add_branches"]
_AttemptCount = Annotated[int, msgspec.Meta(ge=2, le=100)]
_TestCount = Annotated[int, msgspec.Meta(ge=1, le=10**12)]


class GateOptions(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The bounds of a gate, and what its caller declares. docs/gates.md describes each field."""

    at_least: float | None = None
    at_most: float | None = None
    pass_at_k: _AttemptCount | None = None  # gate on that rate, and not on the mean
    pass_hat_k: _AttemptCount | None = None
    distribution_free: bool = False
    expected_tests: _TestCount | None = None
    expected_worker_tests: _TestCount | None = None
    assume_same_overlap: bool = False
    assume_random_order: bool = False
    allow_incomplete: bool = False
    allow_different_tests: bool = False
    allow_informative_branch_size: bool = False
    allow_tag_conflicts: bool = False
    # These apply to the definitions that imported records hold.
    allow_mixed_models: bool = False
    allow_mixed_scoring: bool = False
    test_id: Literal["content", "name"] | None = None

    def __post_init__(self) -> None:
        for name, bound in (("at_least", self.at_least), ("at_most", self.at_most)):
            if not math.isfinite(bound or 0):
                raise ValueError(f"{name} must be finite, got {bound}")
        if self.minimum > self.maximum:
            raise ValueError(f"--at-least {self.at_least} exceeds --at-most {self.at_most}")
        if sum(map(bool, (self.pass_at_k, self.pass_hat_k, self.distribution_free))) > 1:
            raise ValueError("pass at most one of pass_at_k, pass_hat_k and distribution_free")
        if self.attempt_count and not self.has_bound:
            raise ValueError("pass_at_k and pass_hat_k need at_least or at_most")

    @property
    def attempt_count(self) -> int:
        """The k of a gate on pass@k or pass^k, and otherwise 0."""
        return self.pass_at_k or self.pass_hat_k or 0

    @property
    def has_bound(self) -> bool:
        return (self.at_least, self.at_most) != (None, None)

    @property
    def minimum(self) -> float:
        return -math.inf if self.at_least is None else self.at_least

    @property
    def maximum(self) -> float:
        return math.inf if self.at_most is None else self.at_most

    def decide_interval(self, interval: Interval) -> Decision:
        """Pass if `interval` is within the bounds, and fail if it is wholly outside them."""
        if self.minimum <= interval.lower and interval.upper <= self.maximum:
            return "pass"
        is_outside = interval.upper < self.minimum or interval.lower > self.maximum
        return "fail" if is_outside else "inconclusive"


class GateArguments(TypedDict, total=False):
    """`GateOptions` as keyword arguments."""

    at_least: float | None
    at_most: float | None
    pass_at_k: int | None
    pass_hat_k: int | None
    distribution_free: bool
    expected_tests: int | None
    expected_worker_tests: int | None
    assume_same_overlap: bool
    assume_random_order: bool
    allow_incomplete: bool
    allow_different_tests: bool
    allow_informative_branch_size: bool
    allow_tag_conflicts: bool
    allow_mixed_models: bool
    allow_mixed_scoring: bool
    test_id: str | None


def split_gate_arguments(arguments: Mapping[str, object]) -> tuple[GateOptions, dict[str, object]]:
    """Return the validated `GateOptions` among `arguments`, and the other arguments.

    Raises:
        InvalidRequestError: The message names the argument and its value.
    """
    others = dict(arguments)
    fields = {name: others.pop(name) for name in GateOptions.__struct_fields__ if name in others}
    return convert_document(fields, GateOptions), others


class MissingShare(msgspec.Struct, frozen=True, kw_only=True):
    """Scores that are missing for one cause, and the most weight that they can have."""

    description: str
    share: float


class MissingSummary(msgspec.Struct, frozen=True, kw_only=True):
    """How far missing scores have moved the bounds of a gate's interval."""

    lower_shift: float
    upper_shift: float
    parts: list[MissingShare]


class NextStep(msgspec.Struct, frozen=True, kw_only=True):
    """The cheapest change after which an inconclusive gate is expected to decide."""

    action: StepAction
    message: str
    expected_decision: Decision
    option: str | None = None  # of "declare": the flag to pass, or to omit if it was given
    factor: float | None = None  # of the "add_" actions: the multiple of the present amount


class GateReport(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The outcome of a gate. Without a bound, it has only `completeness` and its document."""

    decision: Decision | None
    at_least: float | None
    at_most: float | None
    completeness: list[Completeness]  # of each run
    gate_interval: Interval | None = None  # the interval of `decision`
    pass_rate: ScoreSummary | None = None  # of a gate on pass@k or pass^k, or on their difference
    missing: MissingSummary | None = None
    # Of each run, if one has missing_score="random": the share of its scores that are missing.
    missing_shares: list[float] = []
    sequential_interval: Interval | None = None  # if the gate allows for repeated looks
    new_values_decision: Decision | None = None  # for new values of the document's `fixed_tags`
    next_step: NextStep | None = None  # if `decision` is inconclusive
    notes: list[str] = []  # what else `gate_interval` allows for or assumes
    result: Result | None = None  # of a gate on one run
    comparison: Comparison | None = None  # of a gate on a difference

    @property
    def estimate(self) -> float:
        """The score, the rate or the difference that `gate_interval` is for."""
        item = self.pass_rate or self.result
        estimate = item.estimate if item else self.comparison and self.comparison.difference
        assert isinstance(estimate, float)
        return estimate
