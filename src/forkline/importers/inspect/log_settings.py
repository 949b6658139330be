"""The settings that an Inspect AI log records.

Each separates two logs, unless a list here says that it cannot change the expected score of a
sample. So a setting that a later release of Inspect AI adds separates them too.
"""

import re
from collections.abc import Iterator, Mapping
from pathlib import PurePath
from typing import Any

from inspect_ai.log import EvalLog

_SEED = re.compile(r"(.*_)?(seed|trial|repeat|replicate)(_(id|index|number))?")
# By group: the settings that choose the samples, or say where and how fast they run.
_NEUTRAL_SETTINGS = {
    "config": re.compile(
        # Of the generation. Inspect AI omits the same ones from the identity of a task.
        r"max_(transient_)?retries|(attempt_|stream_idle_)?timeout|(max|adaptive)_connections"
        r"|batch|cache|cache_prompt"
        # Of the evaluation. The reducer and `score_on_error` are compared as part of the scoring.
        r"|limit|sample_(id|shuffle)|epochs(_reducer)?|(fail|retry|score)_on_error|continue_on_fail"
        r"|max_(samples|dataset_memory|tasks|subprocesses|sandboxes)|sandbox_(cleanup|prebuilt)"
        r"|log_.*|score_display|notification|acp_server"
    ),
    "model_args": re.compile(
        r"device(_map)?|batch_size|base_url|port|api_key|(hf_|auth_)?token|cache_dir|timeout"
        r"|max_retries"
    ),
    "task_args": re.compile(r"shuffle|limit|epochs|(.*_)?shards?(_.*)?|device|batch_size"),
}
_GRADER_ROLE = re.compile(r"grad|judg|scor|evaluat|verif", re.IGNORECASE)


def _iterate_groups(log: EvalLog) -> Iterator[tuple[str, Mapping[str, object]]]:
    specification = log.eval
    yield "model_args", specification.model_args
    yield "task_args", specification.task_args
    for config in specification.model_generate_config, log.plan.config, specification.config:
        yield "config", config.model_dump(exclude_none=True)
    for index, step in enumerate(log.plan.steps):
        yield f"solver[{index}]", step.params


def _select_settings(group: str, values: Mapping[str, object]) -> dict[str, object]:
    neutral = _NEUTRAL_SETTINGS.get(group, _SEED)
    return {
        f"{group}.{name}": value
        for name, value in values.items()
        if value is not None and not (_SEED.fullmatch(name) or neutral.fullmatch(name))
    }


def is_grader_role(role: str) -> bool:
    """Return whether the model of `role` is part of the scoring, and not of the settings."""
    return bool(_GRADER_ROLE.search(role))


def _describe_roles(log: EvalLog, are_graders: bool) -> dict[str, object]:
    """Return the models and settings of the roles that grade, or of the other roles."""
    settings: dict[str, object] = {}
    roles: dict[str, Any] = log.eval.model_dump(include={"model_roles"})["model_roles"] or {}
    for role, item in roles.items():
        if is_grader_role(role) == are_graders:
            models = item if isinstance(item, list) else [item]
            options = [
                _select_settings("config", model["config"])
                | _select_settings("model_args", model["args"])
                for model in models
            ]
            settings[f"model_roles.{role}"] = [model["model"] for model in models]
            settings[f"model_roles.{role}.options"] = options if any(options) else None
    return settings


def get_settings(log: EvalLog) -> dict[str, object]:
    """Return what may change the responses: the agent, its limits and its environment."""
    specification, finish = log.eval, log.plan.finish
    settings: dict[str, object] = {"solver": [step.solver for step in log.plan.steps]}
    for group, values in _iterate_groups(log):
        settings |= _select_settings(group, values)
    settings["solver.finish"] = finish and [finish.solver, finish.params]
    if sandbox := specification.sandbox:
        # The directory of a configuration file differs between hosts.
        config = (
            PurePath(sandbox.config).name if isinstance(sandbox.config, str) else sandbox.config
        )
        settings["sandbox"] = [sandbox.type, config]
    # An operator can change a limit while the task runs.
    changes = [
        _select_settings("config", {change.name: [change.value]})
        for update in log.config_updates or ()
        for change in update.changes
        if change.config != "concurrency"
    ]
    settings["config_updates"] = list(filter(None, changes)) or None
    settings["environment.commit"] = specification.revision and specification.revision.commit
    settings |= _select_settings("environment", specification.packages)
    return settings | _describe_roles(log, are_graders=False)


def get_scoring(log: EvalLog) -> dict[str, object]:
    """Return what may change the score of a response, other than the scorer's own options."""
    return {
        "task.version": str(log.eval.task_version),
        "config.score_on_error": log.eval.config.score_on_error or None,
    } | _describe_roles(log, are_graders=True)


def get_seeds(log: EvalLog) -> dict[str, object]:
    """Return the settings that number a replicate."""
    return {
        f"{group}.{name}": value
        for group, values in _iterate_groups(log)
        for name, value in values.items()
        if value is not None and _SEED.fullmatch(name)
    }


def get_model_settings(log: EvalLog) -> dict[str, object]:
    """Return the settings of the evaluated model that also apply when a scorer calls it."""
    settings = _select_settings("model_args", log.eval.model_args)
    for config in log.eval.model_generate_config, log.plan.config:
        settings |= _select_settings("config", config.model_dump(exclude={"max_tokens"}))
    return settings
