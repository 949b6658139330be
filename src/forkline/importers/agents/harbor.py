"""Harbor jobs: a `result.json` with totals, and one in the directory of each trial."""

import re
from collections import defaultdict
from datetime import datetime
from pathlib import Path, PurePath
from typing import Any

import msgspec
from msgspec import UNSET, Struct, UnsetType

from forkline.errors import InvalidRecordError
from forkline.importers.agents.agent_job import (
    AgentJob,
    Configuration,
    Episode,
    parse_document,
    select_uuid,
)
from forkline.importers.agents.agent_settings import flatten_settings, split_settings
from forkline.importers.model.file_errors import name_file_in_errors
from forkline.importers.model.identities import IdentityKind, IdentityScope

_AGENT_TIMEOUT = "AgentTimeoutError"
_NEUTRAL_SETTING = re.compile(
    # The task has a checksum, and the agent's name and arguments are compared by other names.
    r"task|agent\.(name|kwargs)|schema_version|trial_name|trials_dir|job_id|source_trial"
    # What is logged, and where and how fast the trials run.
    r"|atif_.*|artifacts|.*\.((include|exclude)_logs|model_api_key_name)"
    r"|.*\.(n_concurrent|concurrency_group)"
    r"|environment\.(force_build|delete|stream|record|suppress_override_warnings)"
    # `build_configuration` adds the multipliers that are in effect.
    r"|(agent_|verifier_)?timeout_multiplier"
)
_SCORING_SETTING = re.compile(r"(verifier\.(?!.*timeout_sec)|user_agent\.|override_error_policy).*")
_PATH_SETTING = re.compile(r".*(_paths?|\.skills|\.extra_docker_compose|\.load_trajectory)")
_UNKNOWN_VERSIONS = {None, "unknown"}
# Releases that do not write a setting behave as with this value.
_DEFAULT_SETTINGS: dict[str, object] = {
    "install_only": False,
    "agent.skip_model_parsing": False,
    "agent.resume_trajectory": False,
    "environment.cpu_enforcement_policy": "auto",
    "environment.memory_enforcement_policy": "auto",
    "verifier.disable": False,
    "verifier_timeout_multiplier": 1.0,
}


class _Model(Struct):
    name: str


class _Agent(Struct):
    name: str
    version: str | None = None
    model_info: _Model | None = None


class _Usage(Struct):
    cost_usd: float | None = None


class _Verifier(Struct):
    rewards: dict[str, float] | None = None


class _Policy(Struct):
    has_valid_reward: bool


class _Exception(Struct):
    exception_type: str | None = None
    policy: _Policy | None = None  # Releases without it count every reward.


class _Step(Struct, kw_only=True):
    agent_result: _Usage | None = None
    exception_info: _Exception | None = None


class _AgentConfig(Struct):
    kwargs: dict[str, Any] = {}


class _SourceTrial(Struct):
    trial_id: str | None = None


class _Config(Struct):
    timeout_multiplier: float = 1.0
    agent_timeout_multiplier: float | None = None
    verifier_timeout_multiplier: float | None = None
    agent: _AgentConfig | None = None
    source_trial: _SourceTrial | None = None  # of a regrade, which runs only the verifier again


class _Trial(_Step, kw_only=True):
    task_name: str
    trial_name: str
    agent_info: _Agent
    id: str | None = None
    source: str | None = None
    task_checksum: str | None = None
    config: dict[str, Any] | None = None
    verifier_result: _Verifier | None = None
    step_results: list[_Step] | None = None

    def get_rewards(self) -> dict[str, float]:
        errors = (step.exception_info for step in (self, *(self.step_results or ())))
        is_valid = all(item.policy.has_valid_reward for item in errors if item and item.policy)
        return (self.verifier_result.rewards or {}) if is_valid and self.verifier_result else {}

    @property
    def is_cancelled(self) -> bool:
        """Whether the job was interrupted while this trial ran, which says nothing of the agent."""
        return bool(self.exception_info and self.exception_info.exception_type == "CancelledError")

    def compute_cost(self) -> float | None:
        steps = [self] if self.agent_result else self.step_results or []
        costs = [step.agent_result.cost_usd for step in steps if step.agent_result]
        return None if None in costs or not costs else sum(filter(None, costs))

    def parse_config(self) -> _Config:
        try:
            return msgspec.convert(self.config or {}, _Config)
        except msgspec.ValidationError as error:
            raise InvalidRecordError(f"config of trial {self.trial_name!r}: {error}") from None

    def build_configuration(self) -> Configuration:
        config = self.parse_config()
        values = flatten_settings(self.config or {}, _NEUTRAL_SETTING)
        values["verifier_timeout_multiplier"] = (
            config.verifier_timeout_multiplier or config.timeout_multiplier
        )
        values = {
            name: _remove_directories(value) if _PATH_SETTING.fullmatch(name) else value
            for name, value in values.items()
            if value != _DEFAULT_SETTINGS.get(name)
        }
        settings, scoring = split_settings(values, _SCORING_SETTING)
        named_settings: dict[str, object] = {
            "agent.version": self.agent_info.version,
            "agent.kwargs": (config.agent and config.agent.kwargs) or None,
            "timeout_multiplier": config.agent_timeout_multiplier or config.timeout_multiplier,
        }
        # An empty `scoring` would be unknown, and match any other.
        return Configuration(named_settings | settings, {"config.harness": "harbor"} | scoring)

    def build_episode(self) -> Episode:
        checksum = self.task_checksum
        return Episode(
            self.task_name,
            {"cost_usd": self.compute_cost(), **self.get_rewards()},
            name=self.trial_name,
            attempt_id=select_uuid(self.id),
            identities={IdentityScope(IdentityKind.VERSION, "checksum"): checksum}
            if checksum
            else {},
            configuration=self.build_configuration(),
        )

    def list_attempt_ids(self) -> list[str]:
        """Return the IDs of the trials that are known to grade this execution of the agent."""
        source = self.parse_config().source_trial
        return list(filter(None, (self.id, source.trial_id if source else None)))

    def list_agent_names(self) -> list[str]:
        model = self.agent_info.model_info
        return [self.agent_info.name, *([model.name] if model else [])]


class _Evaluation(Struct):
    metrics: list[dict[str, Any]] = []


class _Stats(Struct):
    evals: dict[str, _Evaluation] = {}
    n_retries: int = 0


class _RetryConfig(Struct):
    include_exceptions: list[str] | None = None
    exclude_exceptions: list[str] | None = msgspec.field(default_factory=lambda: [_AGENT_TIMEOUT])


class _JobConfig(Struct):
    retry: _RetryConfig = msgspec.field(default_factory=_RetryConfig)


class _Job(Struct):
    id: str
    n_total_trials: int
    stats: _Stats
    started_at: datetime | None = None
    finished_at: datetime | UnsetType | None = UNSET  # null until the job has ended
    trial_results: list[_Trial] = []


def _remove_directories(paths: object) -> object:
    """Return the last part of each path, because directories differ between hosts."""
    if isinstance(paths, list):
        return list(map(_remove_directories, paths))
    return PurePath(paths).name if isinstance(paths, str) else paths


def _read_trials(directory: Path) -> list[_Trial]:
    trials = []
    for path in directory.glob("[!.]*/result.json"):
        with name_file_in_errors(str(path)):
            trials.append(parse_document(path.read_bytes(), _Trial, "Harbor trial"))
    return trials


def _retries_timeouts(config_path: Path) -> bool:
    """Return whether a job retries an agent that ran out of time. By default, Harbor does not."""
    if not config_path.is_file():
        return False
    with name_file_in_errors(str(config_path)):
        retry = parse_document(config_path.read_bytes(), _JobConfig, "Harbor configuration").retry
    is_included = not retry.include_exceptions or _AGENT_TIMEOUT in retry.include_exceptions
    return is_included and _AGENT_TIMEOUT not in (retry.exclude_exceptions or ())


def read_harbor_job(data: bytes, path: Path | None) -> list[AgentJob]:
    """Return a job for each agent, model and data set."""
    job = parse_document(data, _Job, "Harbor job")
    if not (all_trials := job.trial_results or (path and _read_trials(path.parent))):
        raise InvalidRecordError("no trial of this Harbor job has a result.json beside this file")
    groups: dict[str, list[_Trial]] = defaultdict(list)
    trials_by_name = {trial.trial_name: trial for trial in all_trials if not trial.is_cancelled}
    if not trials_by_name:
        raise InvalidRecordError("every trial of this Harbor job was cancelled")
    for _, trial in sorted(trials_by_name.items()):
        groups["__".join([*trial.list_agent_names(), trial.source or "adhoc"])].append(trial)
    jobs = [_build_job(job, key, trials) for key, trials in groups.items()]
    # A retry deletes the attempt that it replaces, and a timeout is a failure of the agent.
    lacks_timeouts = job.stats.n_retries and path and _retries_timeouts(path.parent / "config.json")
    for item in jobs:
        if (count := len(trials_by_name)) != job.n_total_trials:
            item.gaps.append(f"the job has {count:,} of its {job.n_total_trials:,} trials")
        elif job.finished_at is None:
            item.gaps.append("the job has finished_at=null, so it is running or was interrupted")
        elif lacks_timeouts:
            item.gaps.append(
                f"the job retries {_AGENT_TIMEOUT} and has n_retries={job.stats.n_retries}, so it "
                "may lack failed attempts"
            )
    return jobs


def _complete_versions(trials: list[_Trial]) -> None:
    """A trial that fails before the agent is installed has no version. It takes that of a peer.

    Otherwise such failures would be a configuration of their own, which a selection omits.
    """
    if unknown := [trial for trial in trials if trial.agent_info.version in _UNKNOWN_VERSIONS]:
        versions = {trial.agent_info.version for trial in trials} - _UNKNOWN_VERSIONS
        for trial in unknown:
            trial.agent_info.version = min(filter(None, versions), default=trial.agent_info.version)


def _build_job(job: _Job, key: str, trials: list[_Trial]) -> AgentJob:
    _complete_versions(trials)
    names = {name for trial in trials for name in trial.get_rewards()} or {"reward"}
    metric = min(names) if len(names) == 1 else "reward" if "reward" in names else None
    reported_name = "mean" if len(names) == 1 else metric or ""
    reported = (item.get(reported_name) for item in job.stats.evals.get(key, _Evaluation()).metrics)
    first = trials[0]
    return AgentJob(
        job_id=f"harbor/{job.id}/{key}",
        task=first.source,
        model="@".join(first.list_agent_names()),
        metric=metric,
        episodes=[trial.build_episode() for trial in trials],
        start_time=job.started_at,
        zeroed_metrics=names,
        result_ids={key: x.id or x.trial_name for x in trials for key in x.list_attempt_ids()},
        reported_score=next((item for item in reported if isinstance(item, int | float)), None),
    )
