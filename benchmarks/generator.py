"""Runs the load generator in loadgen/. The structs mirror its JSON documents."""

import json
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec

TOOLS_DIRECTORY = Path(__file__).resolve().parent.parent / ".tools"
GENERATOR_PATH = TOOLS_DIRECTORY / "bin" / "loadgen"
EVIDENCE_PATTERNS = ("shared", "inherited", "zipf", "distinct")
ID_FORMATS = ("sha256", "sha1", "uuid", "base64", "name")
SCORE_TYPES = ("none", "pass-fail", "graded")
BUCKET_RATIO = 1.01  # histogram bucket b counts latencies of at most BUCKET_RATIO**b microseconds


class Shape(msgspec.Struct, frozen=True, kw_only=True):
    """How a record is written."""

    ids: str = "sha256"
    scores: str = "none"
    noise_fraction: float = 0.0  # of the scores, drawn again by each worker
    has_tags: bool = False
    metadata_bytes: int = 0


class Stream(msgspec.Struct, frozen=True, kw_only=True):
    """A sequence of runs. Each is sealed once all of its workers are acknowledged."""

    label: str
    records_per_second: float
    worker_count: int
    evidence: tuple[str, ...]
    shape: Shape = Shape()
    batch_size: int = 1
    read_interval_seconds: float = 0.0  # 0: no provisional reads
    max_run_count: int = 0  # 0: no limit


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    """One load."""

    protocol: str
    urls: list[str]
    token: str
    ca_file: str
    run_prefix: str
    seed: int
    duration_seconds: float
    connection_count: int  # for each URL
    keep_alive: bool
    streams: list[Stream]
    excluded_urls: list[str] = []
    start_at: float = 0.0
    max_backlog_seconds: float = 5.0  # the load stops early once a request is this late
    attempt_timeout_seconds: float = 15.0
    is_chunked: bool = False
    duplicate_fraction: float = 0.05
    leave_runs_open: bool = False


class RunSpec(msgspec.Struct, frozen=True):
    """Determines every byte of a run's records."""

    run_id: str
    seed: int
    evidence: str
    worker_count: int
    shape: Shape = Shape()


class Series(msgspec.Struct, frozen=True):
    """The operations of one metric and stream label in one second of the load."""

    metric: str
    label: str
    second: int
    histogram: dict[int, int]  # of those scheduled in this second
    completed_count: int  # of those completed in this second


class Started(msgspec.Struct, tag_field="event", tag="started"):
    """The first runs exist and the schedule begins."""


class Sealed(msgspec.Struct, tag_field="event", tag="sealed"):
    spec: RunSpec
    result: dict[str, Any]


class LeftOpen(msgspec.Struct, tag_field="event", tag="left_open"):
    spec: RunSpec


class Acknowledged(msgspec.Struct, tag_field="event", tag="acknowledged"):
    """The schedule has ended. The incomplete runs are sealed next."""


class Finished(msgspec.Struct, tag_field="event", tag="finished"):
    series: list[Series]
    error_counts: dict[str, int]  # failed attempts; all were retried until they succeeded
    longest_stall_seconds: float
    is_overloaded: bool


Event = Started | Sealed | LeftOpen | Acknowledged | Finished


def _run_generator(command: str, document: msgspec.Struct) -> Iterator[bytes]:
    if not GENERATOR_PATH.exists():
        raise SystemExit(f"{GENERATOR_PATH} does not exist; run benchmarks/setup.sh")
    with subprocess.Popen(
        [GENERATOR_PATH, command], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=2**20
    ) as process:
        assert process.stdin is not None
        assert process.stdout is not None
        try:
            process.stdin.write(msgspec.json.encode(document))
            process.stdin.close()
            yield from process.stdout
        except BaseException:
            process.kill()
            raise
    if process.returncode != 0:
        raise RuntimeError(f"loadgen {command} exited with status {process.returncode}")


def generate_load(plan: Plan) -> Iterator[Event]:
    """Execute `plan` on the CPUs of the calling thread and yield its events."""
    return map(msgspec.json.Decoder(Event).decode, _run_generator("load", plan))


def generate_records(spec: RunSpec) -> Iterator[dict[str, Any]]:
    """Yield the distinct records that the load sent to the run."""
    return map(json.loads, _run_generator("records", spec))
