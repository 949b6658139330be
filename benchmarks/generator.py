"""Runs the load generator in loadgen/. The structs mirror its JSON documents."""

import contextlib
import math
import os
import queue
import resource
import subprocess
import threading
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

TOOLS_DIRECTORY = Path(__file__).resolve().parent.parent / ".tools"
GENERATOR_PATH = TOOLS_DIRECTORY / "bin" / "loadgen"
EVIDENCE_PATTERNS = ("shared", "inherited", "zipf", "distinct")
ID_FORMATS = ("sha256", "sha1", "uuid", "base64", "name")
SCORE_TYPES = ("none", "pass-fail", "graded")
EVALUATION_SHAPES = ("realistic", "single-task")
DECLARATIONS = ("trial", "retry", "roster", "missing_score")
READ_KINDS = ("progress", "result", "slice", "metric", "list", "explanation")
RUN_ID_PLACEHOLDER = "{run_id}"
TOKEN_SCOPES = ("none", "run", "worker")
RESERVED_DESCRIPTOR_COUNT = 1000  # of a generator process, for requests other than submissions
BUCKET_RATIO = 1.01  # histogram bucket b counts latencies of at most BUCKET_RATIO**b microseconds


class Shape(msgspec.Struct, frozen=True, kw_only=True):
    """How a record is written."""

    ids: str = "sha256"
    scores: str = "none"
    noise_fraction: float = 0.0  # of the scores, drawn again by each worker
    has_tags: bool = False
    metadata_bytes: int = 0


class Evaluation(msgspec.Struct, frozen=True, kw_only=True):
    """A run of an agent evaluation. It replaces `shape`, `evidence` and `worker_count`."""

    shape: str
    planned_worker_count: int
    suite_seed: int  # runs that share it give each worker the same tests
    declarations: tuple[str, ...] = ()
    is_baseline: bool = False


class Stream(msgspec.Struct, frozen=True, kw_only=True):
    """A sequence of runs. Each is sealed once all of its workers are acknowledged."""

    label: str
    records_per_second: float
    worker_count: int
    evidence: tuple[str, ...]
    shape: Shape = Shape()
    batch_size: int = 1
    read_interval_seconds: float = 0.0  # 0: no provisional reads
    end_seconds: float = 0.0  # 0: the plan's `duration_seconds`
    max_run_count: int = 0  # 0: no limit
    retry_count: int = 0  # duplicates that follow each run's last worker, under the label "retry"
    index: int = 0  # among the streams of the plan; `split_plan` sets it
    evaluation: Evaluation | None = None
    gate_command: tuple[str, ...] = ()  # follows each complete run's seal; has RUN_ID_PLACEHOLDER
    precreated_run_count: int = 0  # runs after the first that are created before the load


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    """One load."""

    protocol: str
    urls: list[str]
    token: str
    ca_file: str
    run_prefix: str
    seed: int
    duration_seconds: float
    connection_count: int  # for each URL; with the client "python", the calls in flight
    keep_alive: bool
    streams: list[Stream]
    submit_tokens: str = "none"  # or a token for each "run" or "worker", signed with `secret`
    secret: str = ""
    excluded_urls: list[str] = []
    start_at: float = 0.0
    max_backlog_seconds: float = 5.0  # the load stops early once a request is this late
    attempt_timeout_seconds: float = 15.0
    connects_on_demand: bool = False  # open a connection only while all others are in use
    is_chunked: bool = False
    routing: str = "follow"
    # "python" fails over, hedges and backs off as that client does, and `attempt_timeout_seconds`
    # is then the timeout of a call. "eager" retries at once, and ignores Retry-After.
    client: str = "eager"
    # A failed request takes the place of a later arrival, so retries do not raise the offered rate.
    is_single_attempt: bool = False
    duplicate_fraction: float = 0.05
    leave_runs_open: bool = False
    # Generators with one `run_prefix` divide the workers of each run. The first shard seals it.
    shard_index: int = 0
    shard_count: int = 1
    # Of a seal with its gate, and of all seals of incomplete runs together. 0: no timeout.
    decision_timeout_seconds: float = 0.0
    reads_per_second: float = 0.0  # of dashboards; needs streams with `evaluation`


class RunSpec(msgspec.Struct, frozen=True):
    """Determines every byte of a run's records."""

    run_id: str
    seed: int
    evidence: str
    worker_count: int  # with `evaluation`, the number of records
    shape: Shape = Shape()
    evaluation: Evaluation | None = None


class Series(msgspec.Struct, frozen=True):
    """The operations of one metric and stream label in one second of the load."""

    metric: str
    label: str
    second: int
    histogram: dict[int, int]  # of those scheduled in this second
    completed_count: int  # of those completed in this second


class Observation(msgspec.Struct, frozen=True, kw_only=True):
    """What one dashboard read returned about one run."""

    run_id: str
    kind: str
    query: str
    start_seconds: float
    end_seconds: float
    acknowledged_count: int  # distinct records, before the request
    submitted_count: int  # distinct records, after the reply
    record_count: int | None
    state: str
    record_set_digest: str  # empty for the kinds "progress" and "list"
    estimate: float | None


class GateOutput(msgspec.Struct, frozen=True):
    """The exit code and standard output of `Stream.gate_command`."""

    exit_code: int
    report: dict[str, Any]


class Connected(msgspec.Struct, tag_field="event", tag="connected"):
    """A process is ready, and waits for the others."""


class Started(msgspec.Struct, tag_field="event", tag="started"):
    """The first runs exist and the schedule begins."""


class Sealed(msgspec.Struct, tag_field="event", tag="sealed"):
    spec: RunSpec
    result: dict[str, Any]
    gate: GateOutput | None = None


class LeftOpen(msgspec.Struct, tag_field="event", tag="left_open"):
    spec: RunSpec


class Acknowledged(msgspec.Struct, tag_field="event", tag="acknowledged"):
    """The schedule has ended. The incomplete runs are sealed next."""


class Finished(msgspec.Struct, tag_field="event", tag="finished"):
    series: list[Series]
    error_counts: dict[str, int]  # failed attempts; all were retried until they succeeded
    longest_stall_seconds: float
    is_overloaded: bool
    observations: list[Observation] = []


Event = Started | Sealed | LeftOpen | Acknowledged | Finished


def build_generator() -> None:
    """Bring the program up to date with its source, on a machine that has the compiler."""
    compiler = TOOLS_DIRECTORY / "go" / "bin" / "go"
    if compiler.exists():
        subprocess.run(
            [compiler, "build", "-buildvcs=false", "-o", GENERATOR_PATH],
            cwd=Path(__file__).with_name("loadgen"),
            env={**os.environ, "CGO_ENABLED": "0"},  # A static program runs on other machines too.
            check=True,
        )


def split_plan(plan: Plan) -> list[Plan]:
    """Return one plan for each process that the descriptor limit calls for.

    The processes get equally many connections, and whole streams with similar total rates.
    """
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1] - RESERVED_DESCRIPTOR_COUNT
    count = min(math.ceil(plan.connection_count * len(plan.urls) / limit), len(plan.streams))
    shares: list[list[Stream]] = [[] for _ in range(count)]
    for index, stream in enumerate(plan.streams):
        share = min(shares, key=lambda streams: sum(s.records_per_second for s in streams))
        share.append(replace(stream, index=index))
    plan = replace(
        plan,
        connection_count=math.ceil(plan.connection_count / count),
        reads_per_second=plan.reads_per_second / count,
    )
    return [replace(plan, streams=share) for share in shares]


def combine_loads(loads: Sequence[Finished]) -> Finished:
    """Combine the reports of generators that started at the same time."""
    return Finished(
        series=[series for load in loads for series in load.series],
        error_counts=dict(sum((Counter(load.error_counts) for load in loads), Counter())),
        longest_stall_seconds=max(load.longest_stall_seconds for load in loads),
        is_overloaded=any(load.is_overloaded for load in loads),
        observations=[observation for load in loads for observation in load.observations],
    )


class _GeneratorProcess(subprocess.Popen[bytes]):
    """A `loadgen` command that has been sent its document."""

    def __init__(self, command: str, document: msgspec.Struct, thread_count: int) -> None:
        if not GENERATOR_PATH.exists():
            raise SystemExit(f"{GENERATOR_PATH} does not exist; run benchmarks/setup.sh")
        super().__init__(
            [GENERATOR_PATH, command],
            bufsize=2**20,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env={**os.environ, "GOMAXPROCS": str(thread_count)},
        )
        assert self.stdin is not None
        self.stdin.write(msgspec.json.encode(document))
        self.stdin.flush()

    def __exit__(self, *_: object) -> None:
        self.kill()
        super().__exit__(None, None, None)

    def start_schedule(self) -> None:
        assert self.stdin is not None
        self.stdin.close()

    def read_lines(self) -> Iterator[bytes]:
        assert self.stdout is not None
        yield from self.stdout
        if self.wait() != 0:
            raise RuntimeError(f"{self.args!r} exited with status {self.returncode}")


def _forward_events(
    process: _GeneratorProcess, events: queue.SimpleQueue[Connected | Event | Exception]
) -> None:
    try:
        for line in process.read_lines():
            events.put(msgspec.json.decode(line, type=Connected | Event))
    except Exception as error:
        events.put(error)


def generate_load(plan: Plan) -> Iterator[Event]:
    """Execute `plan` on the CPUs of the calling thread and yield its events."""
    plans = split_plan(plan)
    cpu_count = len(os.sched_getaffinity(0))
    total_rate = sum(stream.records_per_second for stream in plan.streams)
    events: queue.SimpleQueue[Connected | Event | Exception] = queue.SimpleQueue()
    with contextlib.ExitStack() as stack:
        processes = []
        for part in plans:
            share = sum(stream.records_per_second for stream in part.streams) / total_rate
            process = _GeneratorProcess("load", part, math.ceil(cpu_count * share))
            processes.append(stack.enter_context(process))
            threading.Thread(target=_forward_events, args=(process, events), daemon=True).start()
        counts: Counter[type] = Counter()
        loads: list[Finished] = []
        while len(loads) < len(processes):
            event = events.get()
            counts[type(event)] += 1
            is_last = counts[type(event)] == len(processes)
            if isinstance(event, Exception):
                raise event
            elif isinstance(event, Finished):
                loads.append(event)
            elif isinstance(event, Connected):
                for process in processes if is_last else ():
                    process.start_schedule()
            elif is_last or isinstance(event, Sealed | LeftOpen):
                yield event
    yield combine_loads(loads)


def generate_record_lines(spec: RunSpec) -> Iterator[bytes]:
    """Yield the JSON of the distinct records that the load sent to the run."""
    with _GeneratorProcess("records", spec, thread_count=1) as process:
        yield from process.read_lines()


def generate_run_config(spec: RunSpec) -> dict[str, Any]:
    """Return the configuration with which the load created the run."""
    with _GeneratorProcess("config", spec, thread_count=1) as process:
        return msgspec.json.decode(b"".join(process.read_lines()), type=dict[str, Any])


def generate_records(spec: RunSpec) -> Iterator[dict[str, Any]]:
    """Yield the distinct records that the load sent to the run."""
    return map(msgspec.json.Decoder().decode, generate_record_lines(spec))
