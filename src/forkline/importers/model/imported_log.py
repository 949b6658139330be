"""What an importer extracts from one file, and the conversions that the importers share."""

import math
from collections.abc import Callable, Collection, Hashable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from decimal import Decimal
from typing import Any, NamedTuple, TypeAlias

from forkline.errors import InvalidRecordError, RunIncompleteError
from forkline.importers.model.field_sketches import FieldSketch
from forkline.importers.model.identities import Identities, IdentityScope
from forkline.importers.model.identities import SampleOrigin as SampleOrigin
from forkline.importers.model.identities import hash_content as hash_content
from forkline.importers.model.import_description import AbsentLog, ImportDescription, ScoreScale
from forkline.importers.model.import_options import ImportOptions, InputKind, format_names
from forkline.records import record_limits

DiagnosticHandler: TypeAlias = Callable[[str], None]
RepeatsByTest: TypeAlias = dict[str, list[float | None]]  # None is an attempt that errored

MAX_AUTOMATIC_TAG_COUNT = 8
MAX_AUTOMATIC_TAG_LENGTH = 64  # characters of a name or value
# Covers the summation order and the float32 arithmetic of a harness.
_REPORTED_SCORE_TOLERANCE = 1e-6
BOOLEAN_WORDS = {"yes": 1.0, "true": 1.0, "no": 0.0, "false": 0.0}


class Execution(NamedTuple):
    """The record fields that a source proves for one score."""

    trial: str | None
    retry: int = 0


@dataclass(eq=False)
class TagFields:
    """The fields of one file's tests, from which `assign_tags` selects the tags."""

    fields_by_test: Mapping[str, Mapping[str, object]] = field(default_factory=dict)
    required_names: Collection[str | None] = ()
    min_value_limit: int = 0  # a field with this many values is a tag, however few the tests
    other_names: Collection[str] = ()  # of fields that cannot become tags
    # Of a table, in place of `fields_by_test`: the text of each field, by name and test ID.
    texts_by_name: dict[str, dict[str, str]] = field(default_factory=dict)
    keeps_unique_fields: bool = False  # in a part of a run, whose other parts may repeat them


@dataclass
class ImportedLog:
    """The scores of one worker: an eval log or a samples file; or of like workers of a table.

    The mean over the tests of `scores[metric]` is the score that the source reports, if it
    reports one and the options do not waive the check.
    """

    worker_id: str
    kind: InputKind
    metric: str  # the selected one
    scores: dict[str, RepeatsByTest]  # by metric
    # Only for a table, whose logs share this function: it yields the records of the given logs.
    # The table keeps the scores as columns, and `scores` has a `TableMetric` for each metric.
    encode_table: "Callable[[list[ImportedLog], ImportOptions], Iterator[bytes]] | None" = None
    # By test ID, the samples or rows of the file to which the selected metric applies.
    sample_counts: Mapping[str, int] = field(default_factory=dict)
    # By test ID, one for each of its repeats, or one for all. Empty if the source proves none.
    executions: dict[str, list[Execution]] = field(default_factory=dict)
    tag_fields: TagFields = field(default_factory=TagFields)
    tags: dict[str, dict[str, str]] = field(default_factory=dict)  # by name and test ID
    lineage: Sequence[str] = ()
    metadata: dict[str, object] = field(default_factory=dict)
    model: str | None = None
    job_hash: str | None = None  # as in `ScoreDefinition`
    # By the harness's ID of an attempt: that of the result which grades it in this file.
    result_ids: dict[str, str] = field(default_factory=dict)
    # What else defines the system under test. Pooled logs of one task must agree on it.
    settings: dict[str, object] = field(default_factory=dict)
    # What turns a response into a score. The two sides of a comparison must agree on it too.
    scoring: dict[str, object] = field(default_factory=dict)
    task: str | None = None
    is_task_certain: bool = True  # False if `task` is only a part of a file's name
    is_worker_named: bool = False  # by a column or the caller; otherwise the ID is derived
    # What tells jobs with the same tests apart: a log's seeds, or the repeat cells of a table.
    replicate_keys: Collection[object] = ()
    first_retry_time: float | None = None  # this and the next are as in `ImportDescription`
    may_be_summary: bool = False
    has_planned_repeats: bool = False  # the source says so, as the option of that name does
    source_metrics: dict[str, str] = field(default_factory=dict)  # names in the file, by alias
    offered_metrics: Collection[str] = ()  # the metrics of a log, or the columns of a table
    score_scale: ScoreScale | None = None  # of `metric` in a table
    omitted_tags: Collection[str] = ()  # fields of the tests that are not in `tags`
    partial_tags: Collection[str] = ()  # tags that a test without a score lacks
    zeroed_metrics: Collection[str] = ()  # by name in the file: those with an error that became 0
    scorer_options: dict[str, object] = field(default_factory=dict)  # by metric
    graders: dict[str, object] = field(default_factory=dict)  # by metric, as in `ScoreDefinition`
    # The metric in the file, the test ID and the execution of each null that no record gets.
    omitted_scores: set[tuple[str, str, Execution]] = field(default_factory=set)
    field_sketches: Sequence[FieldSketch] = ()
    epoch_count: int | None = None  # if the expected score under `reducer` depends on it
    read_identities: Callable[[], Identities] | None = None  # of the whole table
    max_digest_count: int | None = None  # of each scope, in one record of a table
    reducer: str | None = None  # or the harness's filter: it defines the score of a test
    cluster_by: str | None = None
    unit_metrics: set[str] = field(default_factory=set)  # whose type confines them to [0, 1]
    gaps: list[str] = field(default_factory=list)  # why the file is incomplete
    execution: str | None = None  # in a table export: which of the worker's records this is
    late_run_id: str | None = None  # in a table export: the run whose seal that record missed
    exported_description: ImportDescription | None = None  # of that record
    evidence: dict[str, list[str]] | list[str] = field(default_factory=list)  # other than tests
    run_options: list[str] = field(default_factory=list)  # of exported runs, as JSON
    worker_marks: list[str] = field(default_factory=list)  # their `WORKERS_EXPORT_FIELD`
    diagnostics: list[str] = field(default_factory=list)
    test_names: dict[str, str] = field(default_factory=dict)  # for people, by test ID
    # Keys that identify a test in every file of a data set, and the test ID that each has here.
    test_ids_by_key: dict[Hashable, str] = field(default_factory=dict)
    # By test ID, if the tests are identified by name. A set has equivalent versions.
    content_hashes: dict[str, str | frozenset[str]] = field(default_factory=dict)
    origins: dict[str, SampleOrigin] = field(default_factory=dict)  # by test ID
    # Those other than `result_ids`, `test_ids_by_key`, `content_hashes` and `origins`.
    identities: dict[IdentityScope, Mapping[Any, object]] = field(default_factory=dict)
    attempt: "Attempt | None" = None
    manifest_keys: list[str] = field(default_factory=list)  # by which a manifest may list it
    absent_logs: list[AbsentLog] = field(default_factory=list)
    groups: Sequence["ReportedGroup"] = ()
    # Of a failed or incomplete log. It is raised unless a retry supersedes the log.
    error: InvalidRecordError | RunIncompleteError | None = None
    file_name: str = ""

    @property
    def selected_scores(self) -> RepeatsByTest:
        """The scores of `metric`. A worker of a table may have none."""
        return self.scores.get(self.metric, {})

    @property
    def has_score(self) -> bool:
        """Whether any value of `metric` is not null."""
        return any(map(list_present_scores, self.selected_scores.values()))

    @property
    def source_metric(self) -> str:
        """The name of `metric` in the file."""
        return self.source_metrics.get(self.metric, self.metric)


@dataclass(frozen=True)
class Attempt:
    """One execution of an Inspect AI task. Retries have the same `task_id`."""

    task_id: str
    sample_ids: frozenset[str]  # planned
    # The creation time, success, sample count and presence of scores. The highest is final.
    rank: tuple[int, bool, int, bool]
    merged_file_names: frozenset[str]  # of the shards whose samples this log holds too


@dataclass(frozen=True)
class ReportedGroup:
    """The score that an lm-evaluation-harness results file gives a group of tasks."""

    name: str
    tasks: frozenset[str]
    score: float


@dataclass(frozen=True)
class ManifestEntry:
    """A log that a file beside the logs lists."""

    task: str
    model: str | None
    # The first identifies the log. The second is that of any other log of the same task.
    # A task of an eval set has a third, which it keeps if a resumption gives it a new task ID.
    keys: tuple[str, ...]
    has_file: bool
    # Of a task of an eval set: its logs, which may be unfinished. None for any other entry.
    planned_log_paths: tuple[str, ...] | None = None


def describe_samples(sample_names: Collection[object], total_count: int, predicate: str) -> str:
    """Return a diagnostic such as `2 of 50 samples errored: 7, 9`."""
    counts = f"{len(sample_names):,} of {total_count:,}"
    return f"{counts} samples {predicate}: {format_names(sample_names)}"


def _parse_number(value: object) -> float | None:
    try:
        return float(value) if isinstance(value, str | int | float | Decimal) else None
    except (ValueError, OverflowError):
        return None


def _find_declared_label(value: object, score_values: Mapping[str, float | None]) -> str | None:
    """Return the key of `score_values` that has the text or the number of `value`."""
    if not score_values or str(value) in score_values:
        return str(value) if score_values else None
    if (number := _parse_number(value)) is None:
        return None
    if math.isnan(number):
        return _find_nan_label(score_values)
    return next((label for label in score_values if _parse_number(label) == number), None)


def _find_nan_label(score_values: Mapping[str, float | None]) -> str | None:
    return next((label for label in score_values if label.casefold() == "nan"), None)


def get_missing_score(score_values: Mapping[str, float | None]) -> float | None:
    """Return the number that the label "nan" declares for every score that is missing."""
    label = _find_nan_label(score_values)
    return None if label is None else score_values[label]


def is_skipped(value: object, score_values: Mapping[str, float | None]) -> bool:
    """Return whether `score_values` declares that `value` marks a metric that does not apply."""
    label = _find_declared_label(value, score_values)
    return label is not None and score_values[label] is None


def has_own_scale(score_values: Mapping[str, float | None]) -> bool:
    """Return whether `score_values` gives a word a number, which replaces the built-in words."""
    return any(
        number is not None and _parse_number(label) is None
        for label, number in score_values.items()
    )


def convert_score(
    value: object,
    score_values: Mapping[str, float | None],
    words: Mapping[str, float] = BOOLEAN_WORDS,
) -> float | None:
    """Return a scalar as a number, NaN if it is no score, or None if it has no numeric meaning."""
    if (label := _find_declared_label(value, score_values)) is not None:
        return math.nan if (declared := score_values[label]) is None else declared
    if value is None:
        return math.nan
    if isinstance(value, str) and value.casefold() in words:
        return None if has_own_scale(score_values) else words[value.casefold()]
    number = _parse_number(value)
    return None if number is not None and math.isinf(number) else number


def list_present_scores(repeats: Iterable[float | None]) -> list[float]:
    """Return the scores of the attempts that did not error."""
    return [score for score in repeats if score is not None]


def compute_mean(repeats_of_tests: Collection[Sequence[float | None]]) -> float:
    """Return the mean over the tests of each test's mean, or NaN if no test has a score."""
    means = [sum(item) / len(item) for item in map(list_present_scores, repeats_of_tests) if item]
    return sum(means) / len(means) if means else math.nan


def is_same_score(first: float, second: float) -> bool:
    """Return whether two scores differ by rounding only."""
    return math.isclose(first, second, rel_tol=_REPORTED_SCORE_TOLERANCE, abs_tol=1e-12)


def check_reported_score(
    mean: float,
    reported_score: float,
    subject: str,
    options: ImportOptions,
    *,
    is_truncated: bool = False,
    remedy: str = "",
) -> None:
    """Raise an error unless `mean` is the `reported_score` that `subject` names.

    `is_truncated` says that the reported score includes samples that `mean` lacks.
    """
    if options.ignore_reported_score or is_same_score(mean, reported_score):
        return
    message = f"the mean of the samples is {mean:.7g}, but {subject} is {reported_score:.7g}"
    if not is_truncated:
        raise InvalidRecordError(
            f"{message}; {remedy}pass --ignore-reported-score to pool the samples' mean"
        )
    if not options.allow_incomplete:
        raise RunIncompleteError(
            f"{message}, and includes samples that are missing or invalidated; "
            "pass --allow-incomplete to use the others"
        )


def format_tag_value(value: object) -> str | None:
    """Return a scalar as the text of a tag, and None for any other value."""
    if isinstance(value, float):
        return None if math.isnan(value) else str(int(value) if value.is_integer() else value)
    return str(value) or None if isinstance(value, str | int) else None


def shorten_name(name: str) -> str:
    """Return `name`, or if a record cannot hold it, its start and a hash."""
    if len(name) <= record_limits.MAX_ID_LENGTH:
        return name
    return f"{name[:MAX_AUTOMATIC_TAG_LENGTH]}#{hash_content(name)[:16]}"
