"""METR's `runs.jsonl`, which has a line for each attempt of each model."""

from collections import defaultdict
from collections.abc import Collection
from pathlib import Path

from msgspec import Struct

from forkline.errors import InvalidRecordError
from forkline.importers.agents.agent_job import AgentJob, Episode, parse_documents
from forkline.importers.model.identities import IdentityKind, IdentityScope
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
    task_version: str | float | None = None
    scaffold: str | None = None


def _build_episode(run: _Run, versions: Collection[object]) -> Episode:
    identities: dict[IdentityScope, object] = {
        IdentityScope(IdentityKind.VERSION, "task_version"): frozenset(versions),
        IdentityScope(IdentityKind.SETTING, "scaffold"): run.scaffold,
    }
    return Episode(
        run.task_id,
        {name: getattr(run, name) for name in _METRICS},
        {name: getattr(run, name) for name in _TAGS},
        attempt_id=str(run.run_id),
        identities={scope: value for scope, value in identities.items() if value},
    )


def read_metr_runs(data: bytes, path: Path | None) -> list[AgentJob]:
    """Return a job for each model. METR averages a task's runs, however many it has.

    METR publishes as one suite the runs of several versions of a task, even of one model. So the
    versions in one file are equivalent, and two files conflict if they have none in common.
    """
    versions_by_task: dict[str, set[object]] = defaultdict(set)
    runs_by_alias: dict[str, dict[str, _Run]] = defaultdict(dict)
    for run in parse_documents(data, _Run, "METR run"):
        if (first := runs_by_alias[run.alias].setdefault(str(run.run_id), run)) != run:
            raise InvalidRecordError(f"run_id {first.run_id!r} is that of two different runs")
        if run.task_version is not None:
            versions_by_task[run.task_id].add(str(run.task_version))
    return [
        AgentJob(
            job_id=f"metr/{hash_content([alias, sorted(runs)])[:16]}",
            task=None,
            model=alias,
            selectors={"alias": alias, "model": next(iter(runs.values())).model or alias},
            metric=_METRICS[0],
            episodes=[
                _build_episode(run, versions_by_task[run.task_id])
                for _, run in sorted(runs.items())
            ],
            has_planned_repeats=True,
        )
        for alias, runs in runs_by_alias.items()
    ]
