"""What the results of every agent harness have in common, and their conversion to a log."""

import math
import re
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime
from typing import Any, TypeVar

import msgspec

from forkline.errors import ConflictError, InvalidRecordError
from forkline.importers.model.identities import IdentityKind, IdentityScope
from forkline.importers.model.import_options import ImportOptions, format_names, select_choice
from forkline.importers.model.imported_log import (
    Execution,
    ImportedLog,
    RepeatsByTest,
    TagFields,
    check_reported_score,
    describe_samples,
    hash_content,
    shorten_name,
)
from forkline.importers.model.json_values import iterate_json_values
from forkline.records.record_layout import DEFAULT_METRIC

T = TypeVar("T")

VARIANT_TAG = "variant"  # By this name, `where` selects one configuration of a job.
_UUID = re.compile(r"[0-9a-f]{8}(-?[0-9a-f]{4}){3}-?[0-9a-f]{12}", re.IGNORECASE)


@dataclass(frozen=True)
class Configuration:
    """How attempts were run and graded. The fields are as in `ImportedLog`."""

    settings: dict[str, object] = field(default_factory=dict)
    scoring: dict[str, object] = field(default_factory=dict)

    @property
    def variant(self) -> str:
        """The name by which `where` selects it."""
        return hash_content([self.settings, self.scoring])[:8]


@dataclass(frozen=True)
class Episode:
    """One attempt of an agent at a test."""

    test_id: str
    scores: Mapping[str, float | None]  # by metric
    tags: Mapping[str, object] = field(default_factory=dict)
    name: str | None = None  # the harness's own name of this attempt, if it has one
    attempt_id: str | None = None  # No other attempt of the model has it, in any file.
    identities: Mapping[IdentityScope, object] = field(default_factory=dict)  # of the test
    configuration: Configuration | None = None  # if the harness records one for each attempt

    def get_score(self, metric: str) -> float | None:
        """Return the score in `metric`, or None if it is absent or NaN."""
        score = self.scores.get(metric)
        return None if score is None or math.isnan(score) else float(score)


@dataclass(kw_only=True)
class AgentJob:
    """The planned attempts of one agent at one data set."""

    job_id: str  # equal for copies of its results, and different for a replicate
    task: str | None
    model: str | None
    metric: str | None  # the harness's headline; None if it has several
    episodes: list[Episode]  # those of a test are in the order of their trials
    start_time: datetime | None = None
    zeroed_metrics: Collection[str] = ()  # in which the harness counts an error as 0
    task_tag: str = "task"
    selectors: dict[str, str] = field(default_factory=dict)  # further names of `model`, for `where`
    reported_score: float | None = None  # the mean of `metric` over `episodes`
    planned_count: int = 0  # of episodes
    planned_attempt_count: int = 1  # of each test, if `planned_count` is set
    has_planned_repeats: bool = False  # unequal numbers of attempts all count
    gaps: list[str] = field(default_factory=list)
    result_ids: dict[str, str] = field(default_factory=dict)  # as in `ImportedLog`
    configuration: Configuration = field(default_factory=Configuration)
    # Those whose keys are no test IDs.
    identities: dict[IdentityScope, Mapping[Any, object]] = field(default_factory=dict)

    def get_selected_names(self, options: ImportOptions) -> dict[str, str | None]:
        """Return this job's value of each name by which `options.where` selects a model."""
        names = {"model": self.model, **self.selectors}
        return {name: names[name] for name in options.where if name in names}


def select_uuid(text: str | None) -> str | None:
    """Return `text` if it is a UUID. Any other ID may be unique only within its file."""
    return text if text and _UUID.fullmatch(text) else None


def parse_documents(data: bytes, document_type: type[T], subject: str) -> list[T]:
    """Return the JSON values in `data`. An error says that they are no valid `subject`."""
    documents = []
    for line_number, value in iterate_json_values(data):
        try:
            documents.append(msgspec.convert(value, document_type))
        except msgspec.ValidationError as error:
            message = f"line {line_number}: not a valid {subject}: {error}"
            raise InvalidRecordError(message) from None
    return documents


def parse_document(data: bytes, document_type: type[T], subject: str) -> T:
    """Return the one value of `parse_documents`."""
    if len(documents := parse_documents(data, document_type, subject)) != 1:
        raise InvalidRecordError(f"a {subject} must be one JSON value, got {len(documents)}")
    return documents[0]


def _check_job(job: AgentJob, options: ImportOptions) -> None:
    if not job.episodes:
        raise InvalidRecordError("the job has no finished attempt")
    if job.metric and job.reported_score is not None:
        mean = sum(item.get_score(job.metric) or 0 for item in job.episodes) / len(job.episodes)
        is_truncated = bool(job.gaps) or len(job.episodes) < job.planned_count
        subject = "the reported score"
        check_reported_score(mean, job.reported_score, subject, options, is_truncated=is_truncated)


def _remove_copies(episodes: list[Episode]) -> list[Episode]:
    """Return `episodes` with each named attempt once. A resumed run can list one twice."""
    distinct: dict[object, Episode] = {}
    for index, item in enumerate(episodes):
        first = distinct.setdefault((item.test_id, item.name) if item.name else index, item)
        if any(
            first.get_score(key) != item.get_score(key) for key in {*first.scores, *item.scores}
        ):
            raise InvalidRecordError(
                f"the attempt {item.name!r} at {item.test_id!r} is listed twice, with the scores "
                f"{dict(first.scores)} and {dict(item.scores)}; remove one"
            )
    return list(distinct.values())


def _list_differing_names(groups: list[dict[str, object]]) -> list[str]:
    names = {name for group in groups for name in group}
    return sorted(x for x in names if any(group.get(x) != groups[0].get(x) for group in groups))


def _select_configuration(job: AgentJob, options: ImportOptions) -> None:
    """Keep the attempts of one configuration, or raise `ConflictError` unless mixing is allowed."""
    variants = [item.configuration and item.configuration.variant for item in job.episodes]
    pairs = list(zip(variants, job.episodes, strict=True))
    configurations = {key: x.configuration for key, x in pairs if key and x.configuration}
    if configurations and (variant := options.where.get(VARIANT_TAG)) is not None:
        job.episodes = [item for key, item in pairs if key == variant]
        job.selectors |= {VARIANT_TAG: variant}
        configurations = {key: x for key, x in configurations.items() if key == variant}
    job.configuration = next(iter(configurations.values()), job.configuration)
    settings = [item.settings for item in configurations.values()]
    scoring = [item.scoring for item in configurations.values()]
    for groups, is_allowed, flag in (
        (settings, options.allow_mixed_models, "--allow-mixed-models"),
        (scoring, options.allow_mixed_scoring, "--allow-mixed-scoring"),
    ):
        if not is_allowed and (names := _list_differing_names(groups)):
            trial_names = {key: item.name for key, item in reversed(pairs)}
            choices = ", ".join(f"{key} has {trial_names[key]!r}" for key in configurations)
            raise ConflictError(
                f"the trials of {job.job_id} differ in {format_names(names)}. Select one "
                f"configuration with --where {VARIANT_TAG}=NAME ({choices:.1000}), or pass {flag} "
                "for the mean of all"
            )


def _collect_identities(
    job: AgentJob, executions: Mapping[str, list[Execution]], options: ImportOptions
) -> dict[IdentityScope, Mapping[Any, object]]:
    """Return the identities of `job`, or raise `ConflictError` if two attempts differ in one."""
    identities: dict[IdentityScope, dict[Any, object]] = defaultdict(dict)
    remaining_executions = {test_id: iter(items) for test_id, items in executions.items()}
    for item in job.episodes:
        trial = next(remaining_executions[item.test_id]).trial
        if item.attempt_id:
            identities[IdentityScope(IdentityKind.TRIAL)][job.model, item.attempt_id] = trial
        for scope, value in item.identities.items():
            is_allowed, flag = options.allow_mixed_scoring, "--allow-mixed-scoring"
            if scope.kind is IdentityKind.SETTING:
                is_allowed, flag = options.allow_mixed_models, "--allow-mixed-models"
            if identities[scope].setdefault(item.test_id, value) != value and not is_allowed:
                raise ConflictError(
                    f"the attempts of {job.model!r} at {item.test_id!r} differ in their "
                    f"{scope.field_name}; remove those of one, or pass {flag} for the mean of all"
                )
    return {**identities, **job.identities}


def _list_result_ids(job: AgentJob) -> dict[str, str]:
    """Return the `result_ids` of `job`. Unless the harness names a result, its scores do."""
    return job.result_ids or {
        f"{job.model}/{item.attempt_id}": repr({key: item.get_score(key) for key in item.scores})
        for item in job.episodes
        if item.attempt_id
    }


def convert_jobs(jobs: list[AgentJob], options: ImportOptions) -> list[ImportedLog]:
    """Return the log of each job whose model `options.where` does not exclude."""
    selected = (x for x in jobs if x.get_selected_names(options).items() <= options.where.items())
    logs = []
    for job in selected:
        _check_job(job, options)
        _select_configuration(job, options)
        logs += [_convert_job(job, options)] if job.episodes else []
    return logs


def _convert_job(job: AgentJob, options: ImportOptions) -> ImportedLog:
    """Return the log of `job`. Its headline is stored as `score`, unless `options` name it."""
    job.episodes = _remove_copies(job.episodes)
    if options.test_id == "name" and job.task:
        job.episodes = [replace(x, test_id=f"{job.task}/{x.test_id}") for x in job.episodes]
    names = {key for item in job.episodes for key in item.scores if item.get_score(key) is not None}
    names |= {job.metric} if job.metric else set()
    metric = select_choice("metric", options.get_requested_metric(names) or job.metric, names)
    start = job.start_time or datetime.fromtimestamp(0, UTC)
    retry = max(0, round(start.replace(tzinfo=start.tzinfo or UTC).timestamp() * 1000))
    worker_id = options.worker_id or shorten_name(job.job_id)
    error_scores = dict.fromkeys(() if options.has_missing_score else job.zeroed_metrics, 0.0)
    scores: dict[str, RepeatsByTest] = {name: {} for name in sorted(names)}
    executions: dict[str, list[Execution]] = defaultdict(list)
    for episode in job.episodes:
        trial = shorten_name(f"{worker_id}/attempt={len(executions[episode.test_id]) + 1}")
        executions[episode.test_id].append(Execution(trial, retry))
        for name, column in scores.items():
            score = episode.get_score(name)
            repeats = column.setdefault(episode.test_id, [])
            repeats.append(error_scores.get(name) if score is None else score)
    # `where` is also an option of the method, which needs the tag that selected this job.
    tags = {job.task_tag: job.task} | job.get_selected_names(options)
    log = ImportedLog(
        worker_id=worker_id,
        is_worker_named=options.worker_id is not None,
        kind="agent harness result",
        metric=metric,
        scores=scores,
        sample_counts=Counter(item.test_id for item in job.episodes),
        executions=dict(executions),
        tag_fields=TagFields(
            {item.test_id: {**tags, **item.tags} for item in job.episodes}, options.required_tags
        ),
        model=job.model,
        job_hash=None if retry or job.has_planned_repeats else hash_content(job.job_id)[:16],
        result_ids=_list_result_ids(job),
        identities=_collect_identities(job, executions, options),
        task=job.task,
        settings=job.configuration.settings,
        scoring=job.configuration.scoring,
        offered_metrics=sorted(names),
        has_planned_repeats=job.has_planned_repeats,
        zeroed_metrics=[
            name for name in error_scores if any(x.get_score(name) is None for x in job.episodes)
        ],
        gaps=list(job.gaps),
    )
    # A surplus attempt at one test replaces none at another.
    count = sum(min(x, job.planned_attempt_count) for x in log.sample_counts.values())
    if count < job.planned_count:
        log.gaps.append(f"the job has {count:,} of its {job.planned_count:,} attempts")
    if failed := [item.test_id for item in job.episodes if item.get_score(metric) is None]:
        is_zero = metric in error_scores
        value = "0, as in the harness; --missing-score changes that" if is_zero else "missing"
        log.diagnostics.append(
            describe_samples(failed, len(job.episodes), f"have no score and count as {value}")
        )
    if metric == job.metric != options.metric and DEFAULT_METRIC not in names:
        log.metric, log.source_metrics = DEFAULT_METRIC, {DEFAULT_METRIC: metric}
        scores[DEFAULT_METRIC] = scores.pop(metric)
    return log
