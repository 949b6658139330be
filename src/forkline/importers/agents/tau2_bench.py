"""Results of tau2-bench: one file with every simulation, or the index of a directory."""

import re
from collections.abc import Mapping
from datetime import datetime
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from forkline.errors import InvalidRecordError
from forkline.importers.agents.agent_job import (
    AgentJob,
    Configuration,
    Episode,
    parse_document,
    select_uuid,
)
from forkline.importers.agents.agent_settings import flatten_settings, remove_nulls, split_settings
from forkline.importers.model.identities import IdentityKind, IdentityScope
from forkline.importers.model.imported_log import hash_content

_NEUTRAL_SETTING = re.compile(
    # The choice of tasks and trials. A seed draws the persona in each of `language_tasks`.
    r"num_trials|language_tasks|benchmark\.(.*task_ids|trials|conditions|condition_fingerprint)"
    # These are compared by other names.
    r"|git_commit|max_steps|communicate_scoring|semantic_communicate|agent_info\.llm_args"
    r"|(agent|user)_info\.(implementation|llm)|environment_info\.domain_name"
)
# The simulated user and the tools belong to the test.
_SCORING_SETTING = re.compile(r"user_info\..*|domain_tools_version|elicitation.*")
# The settings from which the harness generates the policy of a domain.
_POLICY_SETTING = re.compile(r"config\.(retrieval_config|audio_native_config|language|localize).*")
_TASK_ANNOTATIONS = frozenset(("id", "description", "issues", "annotations"))


class _Participant(Struct):
    implementation: str | None = None
    llm: str | None = None
    llm_args: dict[str, Any] | None = None


class _Environment(Struct):
    domain_name: str
    policy: str | None = None


class _Info(Struct):
    num_trials: int
    agent_info: _Participant
    user_info: _Participant
    environment_info: _Environment
    max_steps: int | None = None
    git_commit: str | None = None
    benchmark: dict[str, Any] | None = None
    communicate_scoring: dict[str, Any] | None = None
    semantic_communicate: dict[str, Any] | None = None  # the judge, in earlier releases


class _Task(Struct):
    id: str | int


class _Reward(Struct):
    reward: float


class _Simulation(Struct):
    task_id: str | int
    id: str = ""
    trial: int | None = None
    reward_info: _Reward | None = None
    reward: float | None = None  # of an entry of the index
    termination_reason: str | None = None
    agent_cost: float | None = None
    duration: float | None = None

    def get_scores(self) -> dict[str, float | None]:
        if self.termination_reason == "infrastructure_error":  # The harness omits it.
            return {}
        reward = self.reward_info.reward if self.reward_info else self.reward
        return {"reward": reward, "agent_cost": self.agent_cost, "duration": self.duration}


class _Results(Struct):
    info: dict[str, Any]
    tasks: list[dict[str, Any]] = []
    simulations: list[_Simulation] = []
    simulation_index: list[_Simulation] | None = None
    timestamp: datetime | None = None


def _describe_scorer(info: _Info) -> object:
    """Return how an agent's statements are graded. Results that name no scorer match substrings."""
    judge = info.semantic_communicate
    scoring = {"scorer": "substring"} if judge is None else {"scorer": "semantic", "judge": judge}
    return remove_nulls(info.communicate_scoring or scoring)


def _build_configuration(info: _Info, fields: dict[str, Any]) -> Configuration:
    values = flatten_settings(fields, _NEUTRAL_SETTING)
    if values.get("language") == "en":  # Earlier releases have only English.
        del values["language"]
    settings, scoring = split_settings(values, _SCORING_SETTING)
    named_settings: dict[str, object] = {
        "agent": info.agent_info.implementation,
        "agent.llm_args": info.agent_info.llm_args,
        "max_steps": info.max_steps,
        "environment.commit": info.git_commit,
    }
    named_scoring: dict[str, object] = {
        "user": [info.user_info.implementation, info.user_info.llm],
        "config.communicate_scoring": _describe_scorer(info),
    }
    return Configuration(named_settings | settings, named_scoring | scoring)


def _get_scenario_domain(content: dict[str, Any], domain: str) -> str:
    """Return the domain for which a task was written. `telecom-workflow` has telecom's tasks."""
    match content:
        case {"user_scenario": {"instructions": {"domain": str(name)}}}:
            return name
    return re.split("[-_]", domain)[0]


def _list_identities(
    info: _Info, configuration: Configuration, contents: dict[str, dict[str, Any]]
) -> dict[IdentityScope, Mapping[Any, object]]:
    """Return the identities of a domain. `contents` has its tasks by their IDs."""
    domain, policy = info.environment_info.domain_name, info.environment_info.policy
    settings = {x: item for x, item in configuration.settings.items() if _POLICY_SETTING.match(x)}
    version = (info.benchmark or {}).get("benchmark_version")
    return {
        IdentityScope(IdentityKind.CONTENT): {
            (_get_scenario_domain(content, domain), name, hash_content(content)): f"{domain}/{name}"
            for name, content in contents.items()
        },
        IdentityScope(IdentityKind.VERSION, "policy"): (
            {f"{domain}#{hash_content(settings)[:8]}": policy} if policy else {}
        ),
        IdentityScope(IdentityKind.VERSION, "benchmark_version"): (
            {domain: version} if version else {}
        ),
    }


def read_tau2_results(data: bytes, path: Path | None) -> list[AgentJob]:
    """Return the one job of a domain."""
    results = parse_document(data, _Results, "tau2-bench result")
    try:
        info = msgspec.convert(results.info, _Info)
        task_ids = [str(task.id) for task in msgspec.convert(results.tasks, list[_Task])]
    except msgspec.ValidationError as error:
        raise InvalidRecordError(f"not a valid tau2-bench result: info or tasks: {error}") from None
    domain = info.environment_info.domain_name
    simulations = results.simulations or results.simulation_index or []
    contents = {
        name: content
        for name, task in zip(task_ids, results.tasks, strict=True)
        if (content := remove_nulls({x: task[x] for x in task.keys() - _TASK_ANNOTATIONS}))
    }
    scope = IdentityScope(IdentityKind.VERSION, "content")
    identity = results.timestamp or sorted(item.id for item in simulations)
    configuration = _build_configuration(info, results.info)
    job = AgentJob(
        job_id=f"tau2/{domain}/{hash_content([identity, info.agent_info.llm])[:16]}",
        task=domain,
        task_tag="domain",
        model=info.agent_info.llm,
        metric="reward",
        episodes=[
            Episode(
                f"{domain}/{item.task_id}",
                item.get_scores(),
                name=item.id,
                attempt_id=select_uuid(item.id),
                identities={scope: task} if (task := contents.get(str(item.task_id))) else {},
            )
            for item in sorted(simulations, key=lambda item: (item.trial or 0, item.id))
        ],
        start_time=results.timestamp,
        planned_count=info.num_trials * len(results.tasks),
        planned_attempt_count=info.num_trials,
        configuration=configuration,
        identities=_list_identities(info, configuration, contents),
    )
    return [job]
