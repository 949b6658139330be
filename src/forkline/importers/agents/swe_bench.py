"""The report of a whole run of SWE-bench's harness."""

from pathlib import Path

from msgspec import Struct

from forkline.importers.agents.agent_job import AgentJob, Episode, parse_document
from forkline.importers.model.imported_log import describe_samples, hash_content


class _Report(Struct):
    total_instances: int
    resolved_instances: int
    resolved_ids: list[str]
    unresolved_ids: list[str]
    empty_patch_ids: list[str] = []
    error_ids: list[str] = []
    incomplete_ids: list[str] = []  # without a prediction


def read_swe_bench_report(data: bytes, path: Path | None) -> list[AgentJob]:
    """Return the one job of a report. An instance ID has the form OWNER__REPOSITORY-NUMBER."""
    report = parse_document(data, _Report, "SWE-bench report")
    scores: dict[str, float | None] = dict.fromkeys(report.error_ids + report.incomplete_ids)
    scores |= dict.fromkeys(report.unresolved_ids + report.empty_patch_ids, 0.0)
    scores |= dict.fromkeys(report.resolved_ids, 1.0)
    file_name = path.name.removesuffix(".gz") if path else ""  # MODEL.RUN_ID.json
    job = AgentJob(
        job_id=f"swe-bench/{hash_content(scores)[:16]}",
        task=None,
        model=Path(file_name).stem.rpartition(".")[0] or None,
        metric="resolved",
        episodes=[
            Episode(name, {"resolved": score}, {"repo": name.rpartition("-")[0].replace("__", "/")})
            for name, score in scores.items()
        ],
        zeroed_metrics={"resolved"},
        reported_score=report.resolved_instances / max(1, report.total_instances),
        planned_count=report.total_instances,
    )
    if names := report.incomplete_ids:
        job.gaps.append(describe_samples(names, report.total_instances, "have no prediction"))
    return [job]
