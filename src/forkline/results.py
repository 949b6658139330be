"""Documents that pooling produces. No field is NaN or infinite."""

from typing import Literal

import msgspec

METHOD_VERSION = "forkline/1"

LimitingFactor = Literal[
    "sample_size",
    "shared_evidence",
    "undeclared_sharing",
    "worker_disagreement",
    "fork_effects",
    "few_branches",
]
Action = Literal["add_workers", "add_test_cases", "add_branches", "fix_kinds", "declare_evidence"]


class Interval(msgspec.Struct, frozen=True, kw_only=True):
    """A two-sided confidence interval. It need not be symmetric about the estimate."""

    lower: float
    upper: float
    confidence: float


class Disagreement(msgspec.Struct, frozen=True, kw_only=True):
    """Cochran's Q generalized to shared evidence, and its expectation if the workers agree."""

    q: float
    expected_q: float
    i_squared: float


class NaiveEstimate(msgspec.Struct, frozen=True, kw_only=True):
    """Inverse-variance pooling of the distinct records as if they were independent."""

    estimate: float
    standard_error: float


class DistinctEvidence(msgspec.Struct, frozen=True, kw_only=True):
    """Every evidence ID counted once. No interval is narrower than this standard error implies."""

    count: int
    standard_error: float


class Result(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The pooled estimate of a record set. The statistics are None if `record_count` is 0."""

    run_id: str | None
    state: Literal["provisional", "sealed"]
    method: str
    record_count: int
    worker_count: int
    reexecuted_worker_count: int  # workers with more than one distinct record
    expected_workers: int | None
    is_incomplete: bool  # some expected workers have no record
    record_set_digest: str
    estimate: float | None
    interval: Interval | None
    evidence_interval: Interval | None  # without the term for fork effects
    disagreement: Disagreement | None
    naive: NaiveEstimate | None
    distinct_evidence: DistinctEvidence | None
    effective_workers: float | None
    limiting_factor: LimitingFactor | None
    missing_worker_count: int | None = None  # roster IDs without a record; omitted without a roster
    record_ids: list[str] | None = None  # sorted; omitted from JSON unless requested


class VarianceShares(msgspec.Struct, frozen=True, kw_only=True):
    """Fractions of the interval's squared half-width. They sum to 1."""

    sampling: float  # what would remain if the workers were independent
    shared_evidence: float
    undeclared_sharing: float
    fork_effects: float


class SharedEvidence(msgspec.Struct, frozen=True, kw_only=True):
    """An evidence ID and the number of records that hold it."""

    id: str
    kinds: list[str]  # empty if the ID was only given in flat lists
    record_count: int


class Branch(msgspec.Struct, frozen=True, kw_only=True):
    """A top-level branch of the fork tree."""

    path: list[str]
    record_count: int
    estimate: float
    interval: Interval  # from the branch's declared evidence alone
    weight: float


class InfluentialRecord(msgspec.Struct, frozen=True, kw_only=True):
    """A record and its effect on the pooled estimate."""

    record_id: str
    worker_id: str
    estimate: float
    weight: float
    influence: float  # pooled estimate minus the estimate without this record, at fixed weights


class Recommendation(msgspec.Struct, frozen=True, kw_only=True):
    """A change that would narrow the interval."""

    action: Action
    variance_share: float  # the fraction of the squared half-width that the change addresses
    message: str


class Explanation(msgspec.Struct, frozen=True, kw_only=True):
    """Why `result` has its width. Every list is ordered from most to least important."""

    result: Result
    variance_shares: VarianceShares | None  # None if the run is empty
    most_shared_evidence: list[SharedEvidence]
    branch_count: int
    branches: list[Branch]  # at most 100, by weight
    influential_records: list[InfluentialRecord]  # at most 10
    recommendations: list[Recommendation]


class Comparison(msgspec.Struct, frozen=True, kw_only=True):
    """The difference `a` minus `b` between two runs that may share evidence."""

    a: Result
    b: Result
    difference: float
    interval: Interval
    verdict: Literal["a_higher", "b_higher", "inconclusive"]  # whether `interval` excludes 0
    shared_evidence_count: int  # IDs that both runs hold
    correlation: float  # between the two estimates, as used for `interval`
