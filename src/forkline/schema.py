"""The documents of the HTTP API that describe a run: its options, roster and progress."""

import reprlib
import unicodedata
from collections.abc import Mapping, Sequence
from typing import Annotated, Any, Literal, TypedDict

import msgspec
from msgspec import Meta
from msgspec.structs import force_setattr

from forkline.results import Interval, MissingScores

EvidenceKind = Literal["test_case", "prompt", "observation", "base_model"]
RunState = Literal["open", "sealing", "sealed", "deleted"]
RunOrder = Literal["id", "newest"]

RUN_ID_PATTERN = r"[A-Za-z0-9][A-Za-z0-9._:@+=-]{0,199}"
MAX_PARTITION_COUNT = 64
MAX_ROSTER_LENGTH = 1_000_000
DEFAULT_CONFIDENCE = 0.95
DEFAULT_MAX_MISSING_SHARE = 0.1
MAX_STRATUM_WEIGHT_COUNT = 256
MAX_OPTION_BYTES = 400 * 1024  # With the largest labels and result, a run must fit etcd's requests.
GAP_LABEL = "incomplete_import"  # marks a run that holds a partial log; its value says why
AMENDED_LABEL = "amended_from"  # the ID of the run that an amendment copies
ORIGINAL_LABEL = "amended_original"  # if that run is an amendment too: the ID of the first original
# For each of those two labels: the label with the late records that its run had when it was copied.
LATE_COUNT_LABELS = {name: f"{name}_late_records" for name in (AMENDED_LABEL, ORIGINAL_LABEL)}
CHANGES_LABEL = "amendment"  # a summary and a digest of what an amendment adds and excludes
ARCHIVE_TYPE = "application/octet-stream"
NDJSON_TYPE = "application/x-ndjson"
RECORD_COUNT_HEADER = "Forkline-Record-Count"  # a whole export has at least this many lines
MAX_LABEL_COUNT, MAX_LABEL_LENGTH = 64, 1024
REQUEST_ID_HEADER = "Forkline-Request-Id"
CLUSTER_ID_HEADER = "Forkline-Cluster-Id"
# These options describe the workers of one run, so they never apply to the run it is compared with.
SIDE_OPTION_NAMES = (
    "branch_depth",
    "fixed_kinds",
    "missing_score",
    "max_missing_share",
    "repeats",
    "precisions",
)
# Those of them that do not change what is estimated, so two compared runs may declare other values.
DESIGN_OPTION_NAMES = ("branch_depth", "max_missing_share", "repeats", "precisions")

_Name = Annotated[str, Meta(min_length=1, max_length=1024)]
RunLabels = Annotated[
    dict[Annotated[str, Meta(max_length=128)], Annotated[str, Meta(max_length=1024)]],
    Meta(max_length=MAX_LABEL_COUNT),
]
_ScoreBound = Annotated[float, Meta(ge=-1e30, le=1e30)]
# The lowest and the highest possible score. msgspec 0.23 reads invalid memory for a union of a
# fixed-length tuple and a constrained dict, so the length is a constraint.
ScoreRange = Annotated[tuple[_ScoreBound, ...], Meta(min_length=2, max_length=2)]
# What a null score means: any score in the range, an error that is independent of it, or a number.
MissingScore = Literal["unknown", "random"] | _ScoreBound
_StratumWeights = Annotated[
    dict[_Name, Annotated[float, Meta(ge=1e-30, le=1e30)]],
    Meta(min_length=1, max_length=MAX_STRATUM_WEIGHT_COUNT),
]


class MethodOptions(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True
):
    """The options of the statistical method that a run stores.

    Defaults are omitted when encoded, so a node of an earlier release can read every run that uses
    no later option. They are therefore part of the stored format, and must not change.
    """

    confidence: Annotated[float, Meta(gt=0, lt=1)] = DEFAULT_CONFIDENCE
    fixed_kinds: tuple[EvidenceKind, ...] = ()  # sorted and distinct
    # One range for every metric, or a range for each named metric.
    score_range: ScoreRange | Annotated[dict[_Name, ScoreRange], Meta(max_length=64)] | None = None
    cluster_by: _Name | None = None  # the tag whose tests are correlated
    # The lineage depth whose subtrees are replicates. None: the first fork.
    branch_depth: Annotated[int, Meta(ge=0, le=256)] | None = None
    metric: _Name | None = None  # the metric of `estimate` and `interval`
    # In the next three, None means undeclared. The methods below supply the defaults.
    missing_score: (
        MissingScore | Annotated[dict[_Name, MissingScore], Meta(max_length=64)] | None
    ) = None
    max_missing_share: Annotated[float, Meta(ge=0, le=1)] | None = None
    repeats: Literal["unknown", "planned"] | None = None
    stratify_by: _Name | None = None  # the tag whose values are fixed strata
    stratum_weights: _StratumWeights | None = None  # by value of that tag. None: equal weights
    weight_by: _Name | None = None  # the tag that holds each test's positive weight
    # Of means. "independent": a worker's variance is unrelated to its expected score.
    precisions: Literal["unknown", "independent"] | None = None

    def __post_init__(self) -> None:
        force_setattr(self, "fixed_kinds", tuple(sorted(set(self.fixed_kinds))))
        if self.stratum_weights and self.stratify_by is None:
            raise ValueError(
                f"stratum_weights={reprlib.repr(self.stratum_weights)} requires stratify_by"
            )
        mappings = [x for x in (self.score_range, self.missing_score) if isinstance(x, dict)]
        # No metric is named "", so that name selects the values that apply to every metric.
        for metric in sorted({""}.union(*mappings)):
            if (bounds := self.get_score_range(metric)) is None:
                continue
            if not bounds[0] < bounds[1]:
                raise ValueError(
                    f"score_range must be [lowest, highest] with lowest < highest, "
                    f"got {list(bounds)}"
                )
            score = self.get_missing_score(metric)
            if not (isinstance(score, str) or bounds[0] <= score <= bounds[1]):
                raise ValueError(
                    f"missing_score must lie within score_range={list(bounds)}, got {score}"
                )

    def get_score_range(self, metric: str) -> ScoreRange | None:
        """Return the range that is declared for `metric`, if any."""
        ranges = self.score_range
        return ranges.get(metric) if isinstance(ranges, dict) else ranges

    def get_missing_score(self, metric: str) -> MissingScore:
        """Return what a null score of `metric` means."""
        scores = self.missing_score
        score = scores.get(metric) if isinstance(scores, dict) else scores
        return "unknown" if score is None else score

    def omits_missing(self, metric: str, share: float | None) -> bool:
        """Return whether a `share` of missing scores in `metric` counts as random."""
        is_random = self.get_missing_score(metric) == "random"
        return is_random and (share or 0) <= self.get_max_missing_share()

    def get_max_missing_share(self) -> float:
        """Return the largest share of missing scores that a gate accepts as random."""
        share = self.max_missing_share
        return DEFAULT_MAX_MISSING_SHARE if share is None else share


class OptionArguments(TypedDict, total=False):
    """`MethodOptions` as keyword arguments, without the two that `pool` takes by position.

    None selects the default, or in a read of a run the run's own value.
    """

    score_range: Sequence[float] | Mapping[str, Sequence[float]] | None
    cluster_by: str | None
    branch_depth: int | None
    metric: str | None
    missing_score: str | float | Mapping[str, str | float] | None
    max_missing_share: float | None
    repeats: str | None
    stratify_by: str | None
    stratum_weights: Mapping[str, float] | None
    weight_by: str | None
    precisions: str | None


class PoolingOptions(MethodOptions, frozen=True, kw_only=True):
    """Every input of `pool`, `explain` and `compare` other than the records.

    `forkline.request_validation.build_pooling_options` validates one.
    """

    # Pool only the tests that have all of these tag values.
    where: Annotated[dict[_Name, str], Meta(max_length=64)] = {}
    # The page of a comparison's `a_higher_tests` and `b_higher_tests`.
    changed_test_offset: Annotated[int, Meta(ge=0, le=1_000_000)] = 0
    changed_test_limit: Annotated[int, Meta(ge=1, le=1000)] = 20
    # A comparison omits the other metrics, the slices and the changed tests. Its runs are pooled at
    # DEFAULT_CONFIDENCE, so that their summaries serve every `confidence`.
    headline_only: bool = False
    # If set, each side of a comparison takes its SIDE_OPTION_NAMES from its own element.
    sides: tuple[MethodOptions, ...] = ()

    def select_side(self, side: int) -> "PoolingOptions":
        """Return the options of run A of a comparison for `side` 0, and of run B for 1."""
        own = self.sides[side] if self.sides else self
        return msgspec.structs.replace(
            self, sides=(), **{name: getattr(own, name) for name in SIDE_OPTION_NAMES}
        )

    def select_summary(self, side: int) -> "PoolingOptions":
        """Return `select_side` without what only a comparison by test reads."""
        default = PoolingOptions()
        return msgspec.structs.replace(
            self.select_side(side),
            confidence=default.confidence if self.headline_only else self.confidence,
            changed_test_offset=default.changed_test_offset,
            changed_test_limit=default.changed_test_limit,
            headline_only=False,
        )


class RunOptions(MethodOptions, frozen=True, kw_only=True):
    """The fields of a request to create a run that are stored as they are given."""

    require_scores: bool = False  # refuse a record without `scores`
    expected_workers: Annotated[int, Meta(ge=1, le=10**9)] | None = None
    auto_seal: bool = False
    labels: RunLabels = {}
    # Evidence partitions of the reduce; None chooses by run size. It cannot change the result.
    partition_count: Annotated[int, Meta(ge=1, le=MAX_PARTITION_COUNT)] | None = None


class PackedRosterEntry(
    msgspec.Struct, kw_only=True, forbid_unknown_fields=True, omit_defaults=True, gc=False
):
    """The tests that a worker or a trial should report."""

    worker_id: str | None = None
    trial: str | None = None
    test_indexes: str  # inclusive ranges of indexes into `Roster.tests`, such as "0-179,200"
    repeats: int = 1
    lineage: tuple[str, ...] = ()


class Roster(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """What a run expects, in the packed form that lists each test once."""

    worker_ids: list[str]  # sorted in a reply, and including those of `entries`
    tests: list[str] = []
    tags: dict[str, list[str | None]] = {}  # by name: the value for each of `tests`
    entries: list[PackedRosterEntry] = []


class RunRequest(RunOptions, frozen=True, kw_only=True):
    """The body of `PUT /v1/runs/{run_id}`."""

    # Worker IDs, which imply `expected_workers`, or objects that list tests.
    roster: (
        Annotated[list[str | dict[str, Any]], Meta(min_length=1, max_length=MAX_ROSTER_LENGTH)]
        | Roster
        | None
    ) = None

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.auto_seal and self.expected_workers is None and self.roster is None:
            raise ValueError(
                "auto_seal is true, so a roster or expected_workers is required, got neither"
            )


class RunConfig(RunOptions, frozen=True, kw_only=True):
    """A run's configuration in the metadata store. It never changes."""

    roster_digest: str | None = None  # the roster itself is a stream of the run
    planned_entry_count: int = 0  # distinct entries of the roster that list tests
    planned_cell_count: int = 0  # distinct (worker or trial, test, repeat) of those entries

    def get_pooling_options(self) -> PoolingOptions:
        """Return the options of the run's own result."""
        return PoolingOptions(**get_method_fields(self))

    def normalize_names(self) -> "RunConfig":
        """Return a copy with names in Unicode form NFC. Releases before 0.4.0 stored any form."""
        ranges = self.score_range
        if isinstance(ranges, dict):
            ranges = {unicodedata.normalize("NFC", name): item for name, item in ranges.items()}
        return msgspec.structs.replace(self, **get_method_fields(self) | {"score_range": ranges})


class RunInfo(
    MethodOptions, frozen=True, kw_only=True, forbid_unknown_fields=False, omit_defaults=False
):
    """A run's configuration and progress. Producing it needs no reduce."""

    run_id: str
    state: RunState
    expected_workers: int | None
    auto_seal: bool
    labels: dict[str, str]
    partition_count: int | None
    created_at: float  # Unix seconds
    sealed_at: float | None
    nodes: list[str]
    urls: list[str]  # of `nodes`; clients prefer them
    received_count: int | None  # distinct records; this and the next two are None if unknown
    worker_count: int | None = None  # distinct workers
    missing_worker_count: int | None = None  # of `expected_workers`, by ID if there is a roster
    reported_worker_count: int | None = None  # of `expected_workers`; without it, `worker_count`
    # Sealed without expected workers, or sealed and has `lost_disks`, or has the label GAP_LABEL.
    is_incomplete: bool = False
    # This and the next six are of the sealed result.
    estimate: float | None = None
    interval: Interval | None = None
    result_metric: str | None = None  # `metric` if the records are pooled as means
    result_method: str | None = None
    has_earlier_method: bool = False  # pooling the records again may give another result
    warnings: tuple[str, ...] = ()
    missing_scores: MissingScores | None = None
    has_late_records: bool
    is_pinned: bool = False  # exempt from retention
    may_lack_pin: bool = False  # only lost disks may know of a pin, so retention keeps it too
    roster_digest: str | None = None  # None without a roster
    planned_entry_count: int = 0  # distinct entries of the roster that list tests
    planned_cell_count: int = 0  # distinct (worker or trial, test, repeat) of those entries
    missing_cell_count: int | None = None  # those that no record has reported; None if unknown
    lost_disks: list[str] = []  # as in a result, but for the late records too
    require_scores: bool = False
    initial_labels: dict[str, str] | None = None  # those of the creation, if `labels` differ
    is_restoring: bool = False  # then it serves only its restore, its description and a deletion


def get_method_fields(run: RunConfig | RunInfo) -> dict[str, Any]:
    """Return the fields of `MethodOptions` with which `run` is pooled.

    Records have names in Unicode form NFC, and releases before 0.4.0 stored options in any form.
    A key of `score_range` in another form is omitted, because it has refused no score.
    """
    fields = {name: getattr(run, name) for name in MethodOptions.__struct_fields__}
    for name in "metric", "cluster_by":
        fields[name] = fields[name] and unicodedata.normalize("NFC", fields[name])
    if isinstance(ranges := run.score_range, dict):
        names = [name for name in ranges if unicodedata.is_normalized("NFC", name)]
        fields["score_range"] = {name: ranges[name] for name in names}
    return fields


class RunEdit(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The body of `PATCH /v1/runs/{run_id}`."""

    # Null removes a label; one that is not named stays.
    labels: Annotated[dict[str, str | None], Meta(max_length=1000)] = {}


class SubmissionOptions(msgspec.Struct, frozen=True, kw_only=True):
    """What an importer must know of a run to write its records. A submit token may read it."""

    metric: str | None
    cluster_by: str | None
    stratify_by: str | None
    weight_by: str | None
    has_planned_repeats: bool
    auto_seal: bool


class RequestId(msgspec.Struct, frozen=True):
    """The value of the header Forkline-Request-Id for all copies of one change."""

    request_id: Annotated[str, Meta(pattern=r"^[0-9a-f-]+$", max_length=200)]


class RunFilter(msgspec.Struct, frozen=True, kw_only=True):
    """Which runs to list, and their order. `build_run_filter` validates one."""

    state: RunState | None = None  # None: any but deleted
    labels: dict[str, str] = {}  # a run must have them all
    prefix: str = ""  # of the run ID
    created_after: float | None = None  # Unix seconds, inclusive
    created_before: float | None = None  # exclusive
    order: RunOrder = "id"


class RunPage(msgspec.Struct, frozen=True, kw_only=True):
    """Some of the runs that match a filter. Pass `next_cursor` as `cursor` to continue."""

    runs: list[RunInfo]
    next_cursor: str | None


class MissingWorkers(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A run's workers compared with its roster. The lists are sorted, and cut off at `limit`."""

    run_id: str
    expected_workers: int
    missing_worker_count: int
    missing_worker_ids: list[str]  # on the roster, without a record
    unexpected_worker_count: int
    unexpected_worker_ids: list[str]  # with a record, but not on the roster
    # The cells of the roster that no record has reported: in all, of each worker whose entry has
    # no trial, and of each trial.
    missing_cell_count: int = 0
    missing_cells_by_worker_id: dict[str, int] = {}
    missing_cells_by_trial: dict[str, int] = {}
    planned_missing_worker_count: int = 0  # missing workers whose entries list tests


class Acknowledgement(msgspec.Struct, gc=False, omit_defaults=True):
    """The IDs of the submitted records in request order. All are durable on a quorum."""

    record_ids: list[str]
    auto_seal: bool = False  # only in the reply to `[]`, which clients of 0.4.0 send to learn it


class StagedPart(msgspec.Struct, gc=False):
    """A part of a transaction. Its records, in request order, count only after the commit."""

    part_id: str
    record_ids: list[str]


class NamedRuns(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The runs of a ranking or a trend, if their IDs are too long for a request line."""

    runs: Annotated[list[Annotated[str, Meta(pattern=rf"^{RUN_ID_PATTERN}\Z")]], Meta(min_length=1)]


class CommitRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """All parts of one transaction."""

    part_ids: list[str]
