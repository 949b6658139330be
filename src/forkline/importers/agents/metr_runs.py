"""METR's `runs.jsonl`, which has a line for each attempt of each model."""

from collections import defaultdict
from pathlib import Path

from msgspec import Struct

from forkline.errors import InvalidRecordError
from forkline.importers.agents.agent_job import AgentJob, Episode, parse_documents
from forkline.importers.model.imported_log import hash_content

_METRICS = "score_binarized", "score_cont", "generation_cost"
_TAGS = "task_family", "task_source", "human_minutes"


class _Run(Struct):
    task_id: str
    run_id: str | int
    alias: str
    score_binarized: float | None
    model: str | None = None
    score_cont: float | None = None
    generation_cost: float | None = None
    task_family: str | None = None
    task_source: str | None = None
    human_minutes: float | None = None


def read_metr_runs(data: bytes, path: Path | None) -> list[AgentJob]:
    """Return a job for each model. METR averages a task's runs, however many it has."""
    runs_by_alias: dict[str, dict[str, _Run]] = defaultdict(dict)
    for run in parse_documents(data, _Run, "METR run"):
        if (first := runs_by_alias[run.alias].setdefault(str(run.run_id), run)) != run:
            raise InvalidRecordError(f"run_id {first.run_id!r} is that of two different runs")
    return [
        AgentJob(
            job_id=f"metr/{hash_content([alias, sorted(runs)])[:16]}",
            task=None,
            model=alias,
            selectors={"alias": alias, "model": next(iter(runs.values())).model or alias},
            metric=_METRICS[0],
            episodes=[
                Episode(
                    run.task_id,
                    {name: getattr(run, name) for name in _METRICS},
                    {name: getattr(run, name) for name in _TAGS},
                )
                for _, run in sorted(runs.items())
            ],
            has_planned_repeats=True,
        )
        for alias, runs in runs_by_alias.items()
    ]
