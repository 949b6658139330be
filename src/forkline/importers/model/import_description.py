"""The stored description that each imported record has in its metadata."""

import re
from typing import Literal, TypeAlias

import msgspec

from forkline.importers.model.field_sketches import FieldSketch
from forkline.importers.model.import_options import InputKind
from forkline.records.record_limits import MAX_RETRY

# Raise it when the importers record further settings, which earlier records then lack.
SETTINGS_VERSION = 3
# The names in `settings` and `scoring` that version 2, which release 0.5.0 wrote, did not record.
NAMES_ADDED_IN_VERSION_3: dict[InputKind, re.Pattern[str]] = {
    "agent harness result": re.compile(r"(config|environment)\..*"),
}
# A task can take its judge as an argument, which then appears among no scorer's options.
_JUDGE_SETTING = re.compile(r".*[._](judge|grader|grading)(_(model|llm|prompt|template))?(_name)?")
# An imported record with at least this retry stands for scores that its finished log will have.
# It is above the creation time of any log, in milliseconds.
PROVISIONAL_RETRY = MAX_RETRY // 2
# From this retry on, it has only nulls: those of a plan or of unfinished samples, or a mark.
MIN_PLACEHOLDER_RETRY = MAX_RETRY // 4 * 3
# "percentages": mostly cells such as 48%, none above 100%. "points": plain numbers such as 52.
ScoreScale: TypeAlias = Literal["percentages", "points"]
_MAX_TASK_NAME_LENGTH = 64


class AbsentLog(msgspec.Struct, frozen=True, omit_defaults=True):
    """A log that a manifest lists, and its directory lacks."""

    task: str
    keys: tuple[str, ...]  # a log with any of these among its `manifest_keys` is this log
    # Of a live task. An earlier log with its task ID is one that it retries, and not this log.
    start_milliseconds: int = 0


def build_absent_log(task: str, keys: tuple[str, ...], start_milliseconds: int = 0) -> AbsentLog:
    """Return the mark of a task, with a name that many marks can share a record with."""
    return AbsentLog(task[:_MAX_TASK_NAME_LENGTH], keys, start_milliseconds)


class ScoreDefinition(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What was measured, and how. An empty field is unknown, or was declared not to matter."""

    kind: InputKind
    task: str | None = None
    is_task_certain: bool = True
    model: str | None = None
    # Of an agent job without a start time. Under one worker ID, such jobs tie in trial and retry.
    job_hash: str | None = None
    is_model_required: bool = False  # that job names no model, and no option waives the check
    settings: dict[str, str] = {}  # hashes, because a model's arguments may hold a secret
    settings_version: int = 1
    # What `select_judge_settings` returned before `--allow-mixed-models` cleared `settings`.
    judge_settings: dict[str, str] | None = None
    scoring: dict[str, str] = {}  # hashes of the task's settings that turn a response into a score
    reducer: str | None = None
    epoch_count: int | None = None
    scorer_options: dict[str, str] = {}  # hashes, by the metric's name in the file
    # Hashes in the same way, of each grader that is, or by default would be, the evaluated model.
    graders: dict[str, str] = {}
    score_values: dict[str, float | None] = {}
    # The name in the file of each metric that is stored under another. None matches any name.
    source_metrics: dict[str, str | None] = {}
    waived_metric: str | None = None  # the name in the file that `--metric score` has made None
    excluded_metrics: list[str] = []  # of an import by 0.3.0: those that differ from `score`
    offered_metrics: list[str] = []  # the metrics of a log, or the columns of a table
    score_scales: dict[str, ScoreScale] = {}  # by stored name, of a table's selected metric
    omitted_tags: list[str] = []  # fields that the file has, and its records do not
    partial_tags: list[str] = []  # tags that a test without a score lacks
    zeroed_metrics: list[str] = []  # by name in the file: those with an error that is stored as 0
    cluster_by: str | None = None  # the tag by which the log clusters its own standard error
    test_id: Literal["content", "name"] | None = None

    def select_judge_settings(self) -> dict[str, str] | None:
        """Return the settings that are part of the scoring, or None if they are unknown."""
        if not self.settings:
            return self.judge_settings
        return {name: x for name, x in self.settings.items() if _JUDGE_SETTING.fullmatch(name)}


class ImportDescription(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The value of `IMPORT_FIELD`."""

    version: Literal[1]
    definition: ScoreDefinition
    # The digests of the file's identities: see `Identities.select_digests`.
    sample_digests: dict[str, str] = {}
    shard_hash: str | None = None  # equal for reruns of a job whose worker ID is derived
    # One for each of its trials, with its lineage. A rerun shares one. Empty if unknown.
    trial_hashes: list[str] = []
    # Only release 0.4.0 wrote it: the tables with this `shard_hash` that one command accepted.
    table_count: int = 1
    test_count: int | None = None  # of an execution that has several records
    execution_count: int = 1  # the pairs of trial and retry that the worker's file has
    has_planned_repeats: bool = False
    absent_logs: list[AbsentLog] = []  # at the time of the import
    manifest_keys: list[str] = []  # by which this log meets an `AbsentLog` of another record
    # Of a part of a run. Only the records of a file's first worker have them.
    field_sketches: list[FieldSketch] = []
    # Of a table whose retry column has times: the earliest one of its command.
    first_retry_time: float | None = None
    may_be_summary: bool = False  # a small table, whose command had no other to check it against
