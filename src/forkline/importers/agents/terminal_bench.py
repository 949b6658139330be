"""Runs of the `tb` command of Terminal-Bench: `results.json`, beside `run_metadata.json`."""

from datetime import datetime
from pathlib import Path
from typing import Any

from msgspec import Struct

from forkline.importers.agents.agent_job import AgentJob, Episode, parse_document
from forkline.importers.model.file_errors import name_file_in_errors
from forkline.importers.model.imported_log import hash_content


class _Trial(Struct):
    task_id: str
    trial_name: str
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


def read_terminal_bench_run(data: bytes, path: Path | None) -> list[AgentJob]:
    """Return the one job of a run."""
    run, metadata = parse_document(data, _Results, "Terminal-Bench run"), _Metadata()
    gaps = ["without run_metadata.json beside it, the run may be unfinished"]
    if path and (metadata_path := path.with_name("run_metadata.json")).exists():
        with name_file_in_errors(str(metadata_path)):
            metadata = parse_document(metadata_path.read_bytes(), _Metadata, "run description")
        gaps = []
    job = AgentJob(
        job_id=f"terminal-bench/{run.id or hash_content([run, metadata])[:16]}",
        task=metadata.dataset_name,
        model="@".join(filter(None, [metadata.agent_name, metadata.model_name])) or None,
        metric="resolved",
        episodes=[
            Episode(item.task_id, {"resolved": item.is_resolved}, name=item.trial_name)
            for item in sorted(run.results, key=lambda item: item.trial_name)
        ],
        start_time=metadata.start_time,
        zeroed_metrics={"resolved"},
        reported_score=run.accuracy,
        planned_count=(metadata.dataset_size or 0) * metadata.n_attempts,
        planned_attempt_count=metadata.n_attempts,
        gaps=gaps,
        settings={"agent.kwargs": metadata.agent_kwargs or {}},
        scoring={"dataset.version": metadata.dataset_version},
    )
    return [job]
