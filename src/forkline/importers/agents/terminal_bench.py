"""Runs of the `tb` command of Terminal-Bench: `results.json`, beside `run_metadata.json`."""

import re
from datetime import datetime
from pathlib import Path
from typing import Any

from msgspec import Struct

from forkline.importers.agents.agent_job import (
    AgentJob,
    Configuration,
    Episode,
    parse_document,
    select_uuid,
)
from forkline.importers.agents.agent_settings import flatten_settings
from forkline.importers.model.file_errors import name_file_in_errors
from forkline.importers.model.identities import IdentityKind, IdentityScope
from forkline.importers.model.imported_log import hash_content

# Of `tb.lock`. `run_metadata.json` names the agent, the model and the data set.
_NEUTRAL_SETTING = re.compile(
    r"lockfile_version|created_at|invocation|local_config|dataset|harness|agent\.(model_)?name"
    r"|run_config\.(log_level|livestream|n_concurrent_trials|n_attempts|no_rebuild|cleanup)"
)


class _Trial(Struct):
    task_id: str
    trial_name: str
    id: str | None = None
    is_resolved: bool | None = None


class _Results(Struct):
    results: list[_Trial]
    id: str | None = None
    accuracy: float | None = None


class _Metadata(Struct):
    dataset_name: str | None = None
    dataset_version: str | None = None
    dataset_size: int | None = None
    n_attempts: int = 1
    agent_name: str | None = None
    agent_kwargs: dict[str, Any] | None = None
    model_name: str | None = None
    start_time: datetime | None = None


def _read_locked_settings(path: Path | None) -> dict[str, object]:
    """Return the settings in `tb.lock`, the only file with the agent's arguments and timeouts."""
    if not (path and (lock_path := path.with_name("tb.lock")).exists()):
        return {}
    with name_file_in_errors(str(lock_path)):
        lock = parse_document(lock_path.read_bytes(), dict[str, Any], "lock file")
    values = flatten_settings(lock, _NEUTRAL_SETTING)
    return {f"config.{name}": value for name, value in sorted(values.items())}


def read_terminal_bench_run(data: bytes, path: Path | None) -> list[AgentJob]:
    """Return the one job of a run."""
    run, metadata = parse_document(data, _Results, "Terminal-Bench run"), _Metadata()
    gaps = ["without run_metadata.json beside it, the run may be unfinished"]
    if path and (metadata_path := path.with_name("run_metadata.json")).exists():
        with name_file_in_errors(str(metadata_path)):
            metadata = parse_document(metadata_path.read_bytes(), _Metadata, "run description")
        gaps = []
    name = metadata.dataset_name
    identities = {IdentityScope(IdentityKind.VERSION, "data set"): name} if name else {}
    job = AgentJob(
        job_id=f"terminal-bench/{run.id or hash_content([run, metadata])[:16]}",
        task=metadata.dataset_name,
        model="@".join(filter(None, [metadata.agent_name, metadata.model_name])) or None,
        metric="resolved",
        episodes=[
            Episode(
                item.task_id,
                {"resolved": item.is_resolved},
                name=item.trial_name,
                attempt_id=select_uuid(item.id),
                identities=identities,
            )
            for item in sorted(run.results, key=lambda item: item.trial_name)
        ],
        start_time=metadata.start_time,
        zeroed_metrics={"resolved"},
        reported_score=run.accuracy,
        planned_count=(metadata.dataset_size or 0) * metadata.n_attempts,
        planned_attempt_count=metadata.n_attempts,
        gaps=gaps,
        configuration=Configuration(
            {"agent.kwargs": metadata.agent_kwargs or {}} | _read_locked_settings(path),
            {"dataset.version": metadata.dataset_version},
        ),
    )
    return [job]
