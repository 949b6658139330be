"""Runs and nodes as tables."""

import json
from collections.abc import Iterable
from datetime import UTC, datetime

from rich.console import RenderableType
from rich.filesize import decimal as format_size

from forkline.cli.views.result_views import NumberFormat
from forkline.cli.views.terminal import Cell, build_table, build_text
from forkline.cluster_schema import ClusterStatus, NodeStatus
from forkline.schema import DEFAULT_CONFIDENCE, OptionArguments, RunInfo


def format_progress(run: RunInfo) -> str:
    """Return the distinct workers that have reported, out of the expected ones."""
    count = run.reported_worker_count
    reported = "?" if count is None else f"{count:,}"
    text = reported if run.expected_workers is None else f"{reported} / {run.expected_workers:,}"
    return (
        f"{text} (scores missing: {run.missing_cell_count:,})" if run.missing_cell_count else text
    )


def render_runs(runs: Iterable[RunInfo]) -> RenderableType:
    """Return one row for each run."""
    rows = [
        (
            run.run_id,
            _format_score(run),
            _describe_state(run),
            format_progress(run),
            _format_time(run.created_at),
            format_labels(run),
        )
        for run in runs
    ]
    return build_table(
        ["Run", "Sealed score", "State", "Workers>", "Created (UTC)", "Labels"], rows
    )


def render_run(run: RunInfo) -> RenderableType:
    """Return a run's configuration and progress, without the fields that are unset."""
    fields = {
        "Run": f"{run.run_id} ({_describe_state(run)})",
        "Workers": format_progress(run) if run.state != "sealed" else "",
        "Confidence": str(run.confidence),
        "Auto seal": "yes" if run.auto_seal else "",
        "Pinned": "yes" if run.is_pinned else "",
        "Roster": "yes" if run.roster_digest else "",
        "Fixed kinds": ", ".join(run.fixed_kinds),
        **{
            name.replace("_", " ").capitalize(): (
                value if isinstance(value, str) else json.dumps(value, ensure_ascii=False)
            )
            for name in OptionArguments.__annotations__
            if (value := getattr(run, name)) is not None
        },
        "Require scores": "yes" if run.require_scores else "",
        "Labels": format_labels(run),
        "Created": f"{_format_time(run.created_at)} UTC",
        "Sealed": f"{_format_time(run.sealed_at)} UTC" if run.sealed_at else "",
        "Nodes": ", ".join(run.nodes),
        "Lost disks": ", ".join(run.lost_disks),
    }
    return build_table(["", ""], [(name, value) for name, value in fields.items() if value])


def render_cluster(status: ClusterStatus) -> list[RenderableType]:
    """Return one row for each node, and a summary."""
    headers = ["Node", "State", "URL", "Zone", "Open>", "Archives>", "Stored>", "Free>", "Notes"]
    ready_count = sum(node.state == "ready" for node in status.nodes)
    summary = (
        f"{ready_count} of {len(status.nodes)} nodes ready, replication factor "
        f"{status.replication_factor}, metadata store "
        f"{'available' if status.is_metadata_available else 'UNAVAILABLE'}"
    )
    identity = f"Cluster ID {status.cluster_id}"
    if status.is_restored_copy:
        identity += ", a restored copy until `forkline cluster promote`"
    problems = [build_text(problem, "bold red") for problem in status.problems]
    problems += (build_text(warning, "yellow") for warning in status.warnings)
    problems += (
        build_text(f"run {run.run_id} is pending on {node.name}: {run.error}", "yellow")
        for node in status.nodes
        for run in (node.replica.pending_runs if node.replica else ())
        if run.error
    )
    return [build_table(headers, map(_build_node_row, status.nodes)), identity, summary, *problems]


def _build_node_row(node: NodeStatus) -> list[Cell]:
    state = build_text(node.state, "green" if node.state == "ready" else "bold red")
    notes = ["draining"] if node.is_draining else []
    figures = ["-"] * 4
    if replica := node.replica:
        figures = [
            f"{replica.open_run_count:,}",
            f"{replica.archive_count:,}",
            format_size(replica.log_bytes + replica.archive_bytes),
            format_size(replica.free_bytes),
        ]
        notes += ["scrubbing"] if replica.is_scrubbing else []
        counts = {
            "runs recovering": replica.recovering_run_count,
            "runs pending": replica.pending_run_count,
            "archives missing": replica.missing_archive_count,
            "checksum failures": replica.corruption_count,
        }
        notes += [f"{name}: {count:,}" for name, count in counts.items() if count]
    return [node.name, state, node.url, node.zone or "-", *figures, ", ".join(notes)]


def _describe_state(run: RunInfo) -> str:
    flags = {
        "incomplete": run.is_incomplete,
        "late records": run.has_late_records,
        "earlier method": run.has_earlier_method,
        "restoring": run.is_restoring,
    }
    return ", ".join([run.state, *(name for name, is_set in flags.items() if is_set)])


def _format_score(run: RunInfo) -> str:
    if run.estimate is None or run.interval is None:
        return "-"
    numbers = NumberFormat(run.interval)
    score = f"{numbers.format_value(run.estimate)} {numbers.format_interval(run.interval)}"
    if run.interval.confidence != DEFAULT_CONFIDENCE:
        score += f" at {100 * run.interval.confidence:g}%"
    return f"{score} ({run.result_metric})" if run.result_metric else score


def format_labels(run: RunInfo) -> str:
    """Return the labels of `run` as NAME=VALUE, sorted by name."""
    return ", ".join(f"{name}={value}" for name, value in sorted(run.labels.items()))


def _format_time(unix_seconds: float) -> str:
    return datetime.fromtimestamp(unix_seconds, UTC).strftime("%Y-%m-%d %H:%M:%S")
