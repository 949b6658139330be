"""The options and the reports of ranks, trends and test health. docs/analysis.md has each field."""

from collections.abc import Mapping
from typing import Annotated, Literal, TypedDict

import msgspec

from forkline.gates.gate_schema import GateOptions, MissingShare
from forkline.request_validation import build_pooling_options, convert_document
from forkline.results import Interval

MAX_RUN_COUNT = 1000
RUNS_COLUMN = "forkline_runs"  # of an export of many runs: an export ID that counts them
TestProblem = Literal["mostly_errors", "never_passes", "flaky"]


class AnalysisOptions(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The direction of the metric, and the fields of `GateOptions` that declare something."""

    lower_is_better: bool = False
    expected_tests: Annotated[int, msgspec.Meta(ge=1, le=10**12)] | None = None
    allow_incomplete: bool = False
    allow_different_tests: bool = False
    allow_informative_branch_size: bool = False
    allow_tag_conflicts: bool = False
    allow_mixed_models: bool = False
    allow_mixed_scoring: bool = False
    test_id: Literal["content", "name"] | None = None

    @property
    def sign(self) -> int:
        """The factor that makes a better score higher."""
        return -1 if self.lower_is_better else 1

    def build_gate(self, at_least: float | None) -> GateOptions:
        """Return a gate with these declarations."""
        fields = msgspec.structs.asdict(self)
        del fields["lower_is_better"]
        return GateOptions(**fields, at_least=at_least)


class AnalysisArguments(TypedDict, total=False):
    """`AnalysisOptions` as keyword arguments."""

    lower_is_better: bool
    expected_tests: int | None
    allow_incomplete: bool
    allow_different_tests: bool
    allow_informative_branch_size: bool
    allow_tag_conflicts: bool
    allow_mixed_models: bool
    allow_mixed_scoring: bool
    test_id: str | None


def split_analysis_arguments(
    arguments: Mapping[str, object],
) -> tuple[AnalysisOptions, dict[str, object]]:
    """Return the `AnalysisOptions` among `arguments`, and the others, which are of the method.

    Raises:
        InvalidRequestError: The message names the argument and its value.
    """
    others = dict(arguments)
    names = AnalysisOptions.__struct_fields__
    fields = {name: others.pop(name) for name in names if name in others}
    build_pooling_options(**others)
    return convert_document(fields, AnalysisOptions), others


class RunScore(msgspec.Struct, frozen=True, kw_only=True):
    """One run by itself."""

    name: str
    estimate: float | None = None
    interval: Interval | None = None  # of this run alone; it decides no rank or regression
    missing: list[MissingShare] = []  # the scores that it lacks, also if they count as random
    warnings: tuple[str, ...] = ()  # of its result
    problem: str | None = None  # why it is in no comparison


class RankInterval(msgspec.Struct, frozen=True):
    """The best and the worst rank that a run may have. The best run has rank 1."""

    lower: int
    upper: int


class RankEntry(RunScore, frozen=True, kw_only=True):
    """A run with its rank."""

    rank: RankInterval
    better_than: list[str]


class RankReport(msgspec.Struct, frozen=True, kw_only=True):
    """All rank intervals hold together with the probability `confidence`."""

    metric: str | None
    confidence: float
    lower_is_better: bool
    entries: list[RankEntry]  # best first
    tied_for_best: list[str]  # the entries that may have rank 1
    excluded: list[RunScore]  # runs that a filter selected, and that have a `problem`
    notes: list[str]


class TrendCheckpoint(RunScore, frozen=True, kw_only=True):
    """A run in a trend."""

    step: str | None  # its value of `order_by`


class SliceChange(msgspec.Struct, frozen=True, kw_only=True):
    """The change of the mean over the tests whose `tag` has `value`."""

    tag: str
    value: str
    difference: float
    interval: Interval  # simultaneous over the slices
    test_count: int


class TestChange(msgspec.Struct, frozen=True, kw_only=True):
    """The change of one test's mean score."""

    id: str
    difference: float


class TrendRegression(msgspec.Struct, frozen=True, kw_only=True):
    """The checkpoints `compared` are worse on average than the earlier ones in `baseline`."""

    name: str  # the estimated first checkpoint at the worse level
    step: str | None
    recovered_at: str | None  # the estimated first checkpoint after that level
    baseline: list[str]
    compared: list[str]
    difference: float  # `compared` minus `baseline`
    interval: Interval  # with each missing score at an end of the range
    slices: list[SliceChange]  # those whose interval excludes 0, or else the one that fell most
    tests: list[TestChange]  # the largest fall first


class Trend(msgspec.Struct, frozen=True, kw_only=True):
    """If no checkpoint is worse than an earlier one, `regressions` is empty with `confidence`."""

    metric: str | None
    confidence: float
    lower_is_better: bool
    order_by: str | None
    checkpoints: list[TrendCheckpoint]  # every selected run, in order
    regressions: list[TrendRegression]
    # Regressions of the present scores, which the missing scores could explain.
    possible_regressions: list[TrendRegression]
    is_conclusive: bool  # no `problem`, missing score or lack of forks can hide a regression
    notes: list[str]


class TestHealth(msgspec.Struct, frozen=True, kw_only=True):
    """The attempts at one test in all runs."""

    id: str
    problems: list[TestProblem]
    run_count: int  # that name the test
    attempt_count: int
    error_count: int  # attempts whose score is null
    pass_count: int
    flaky_run_count: int  # runs in which it both passed and failed
    flip_count: int  # changes between passing and failing from one run to the next


class TestReport(msgspec.Struct, frozen=True, kw_only=True):
    """The tests that have a problem."""

    metric: str
    pass_score: float
    runs: list[str]
    test_count: int  # with or without a problem
    problem_counts: dict[TestProblem, int]
    tests: list[TestHealth]  # by their first problem, and then the worst first
    notes: list[str]
