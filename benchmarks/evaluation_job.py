"""`main_job --shape`: agent evaluations with dashboards, and the time to each gate's decision."""

import argparse
import math
import os
import signal
import sys
from collections import Counter

from msgspec.structs import replace

from benchmarks.generator import (
    DECLARATIONS,
    EVALUATION_SHAPES,
    READ_KINDS,
    RUN_ID_PLACEHOLDER,
    Evaluation,
    Event,
    Plan,
    Sealed,
    Started,
    Stream,
    generate_load,
)
from benchmarks.measurement import Measurement, measure_load
from benchmarks.options import build_plan, build_stream
from benchmarks.report import (
    Figures,
    Report,
    log_duration,
    summarize_latencies,
    summarize_measurement,
)
from benchmarks.system import System

LARGE_RUN_SHARES = (0.45, 0.28, 0.17)  # of the load; small runs get the rest
SMALL_WORKER_COUNTS = (400, 80, 1000, 40, 200)
GATE_MINIMUM = -0.02  # of the candidate's score minus the baseline's
WARMUP_WORKER_COUNT = 400
UNTIMED_LOAD_TIMEOUT_SECONDS = 3600
EVALUATION_OPTIONS = (
    "reads_per_second",
    "gates",
    "decision_timeout",
    "declarations",
    "node_down",
    "small_runs",
)
INAPPLICABLE_OPTIONS = (
    *("evidence", "ids", "scores", "noise", "tags", "metadata_bytes", "read_interval"),
    *("equal_runs", "mix_count", "shard_count", "start_at", "delete_runs", "search"),
)


def add_evaluation_options(parser: argparse.ArgumentParser) -> None:
    """Add the options that `measure_evaluations` reads."""
    add = parser.add_argument_group("agent evaluations").add_argument
    add("--shape", choices=EVALUATION_SHAPES, help="three runs of --workers among small runs")
    add("--reads-per-second", type=float, default=0, help="of the dashboard mix")
    add("--gates", action="store_true", help="compare each large run with a baseline, by the CLI")
    add("--decision-timeout", type=float, default=60, help="seconds for a seal and its gate")
    add("--declarations", nargs="*", choices=DECLARATIONS, help="without a value, all of them")
    add("--node-down", action="store_true", help="kill the last node as the load starts")
    add("--small-runs", type=int, default=300, help="open runs of 40 to 1,000 workers")


def check_evaluation_options(parser: argparse.ArgumentParser, options: argparse.Namespace) -> None:
    """Exit with a usage error if an option is out of range or would have no effect."""
    for name in INAPPLICABLE_OPTIONS if options.shape else EVALUATION_OPTIONS:
        if getattr(options, name) != parser.get_default(name):
            relation = "does not apply to" if options.shape else "needs"
            parser.error(f"--{name.replace('_', '-')} {relation} --shape")
    for name in ("reads_per_second", "decision_timeout", "small_runs"):
        if not 0 <= (value := getattr(options, name)) < math.inf:
            parser.error(f"--{name.replace('_', '-')} must be finite and at least 0, got {value}")
    if options.node_down and (options.urls or options.nodes < 3):
        parser.error("--node-down needs a local cluster with --nodes of at least 3")


def build_evaluation_stream(
    options: argparse.Namespace, label: str, rate: float, worker_count: int
) -> Stream:
    """Return a stream of runs of --shape. Those with the `label` "baseline" score lower."""
    evaluation = Evaluation(
        shape=options.shape,
        planned_worker_count=worker_count,
        suite_seed=options.seed,
        declarations=get_declarations(options),
        is_baseline=label == "baseline",
    )
    stream = build_stream(options, label, rate)
    return replace(
        stream, worker_count=worker_count, evaluation=evaluation, read_interval_seconds=0
    )


def get_declarations(options: argparse.Namespace) -> tuple[str, ...]:
    """Return the values of --declarations."""
    return () if options.declarations is None else tuple(options.declarations or DECLARATIONS)


def build_evaluation_streams(
    options: argparse.Namespace, rate: float, gate_command: tuple[str, ...]
) -> list[Stream]:
    """Return the large streams, and small ones whose rates are proportional to 1 / rank."""
    large_rate = rate * sum(LARGE_RUN_SHARES) if options.small_runs else rate
    shares = (1.0,) if options.single_run else LARGE_RUN_SHARES
    streams = []
    for share in shares:
        stream_rate = large_rate * share / sum(shares)
        stream = build_evaluation_stream(options, "large", stream_rate, options.workers)
        # Real runs are created long before they report. Here, storing a roster can take longer
        # than sending the preceding run, which would delay the schedule.
        run_count = int(stream_rate * (options.warmup_seconds + options.seconds) / options.workers)
        limits = {"max_run_count": 1} if options.single_run else {"precreated_run_count": run_count}
        streams.append(replace(stream, gate_command=gate_command, **limits))
    weights = [1 / (1 + index) for index in range(options.small_runs)]
    for index, weight in enumerate(weights):
        worker_count = min(options.workers, SMALL_WORKER_COUNTS[index % len(SMALL_WORKER_COUNTS)])
        stream_rate = (rate - large_rate) * weight / sum(weights)
        streams.append(build_evaluation_stream(options, "small", stream_rate, worker_count))
    return streams


def _build_gate_command(system: System, baseline: Sealed) -> tuple[str, ...]:
    return (
        *(sys.executable, "-m", "forkline", "compare", RUN_ID_PLACEHOLDER, baseline.spec.run_id),
        *(f"--at-least={GATE_MINIMUM}", "--json", f"--url={','.join(system.urls)}"),
        # With --urls, the command inherits FORKLINE_TOKEN.
        *([f"--token={system.token}"] if system.token and system.nodes else ()),
        *([f"--ca-file={system.ca_file}"] if system.ca_file else ()),
    )


def seal_untimed_run(plan: Plan, name: str, stream: Stream) -> Sealed:
    """Send one run of `stream`, and return it once it is sealed."""
    plan = replace(
        plan,
        run_prefix=f"{plan.run_prefix}-{name}",
        streams=[replace(stream, max_run_count=1)],
        connection_count=min(plan.connection_count, 1024),
        duration_seconds=UNTIMED_LOAD_TIMEOUT_SECONDS,
        max_backlog_seconds=UNTIMED_LOAD_TIMEOUT_SECONDS,
    )
    [sealed] = [event for event in generate_load(plan) if isinstance(event, Sealed)]
    return sealed


def _warm_up_cluster(options: argparse.Namespace, system: System, plan: Plan) -> None:
    """Read, seal and gate small runs of --shape, so that the timed part has no compilation."""
    plan, gate_command = replace(plan, reads_per_second=min(options.reads_per_second, 20)), None
    for label in ("baseline", "candidate"):
        stream = build_evaluation_stream(
            options, label, WARMUP_WORKER_COUNT / 2, WARMUP_WORKER_COUNT
        )
        stream = replace(stream, gate_command=gate_command or ())
        sealed = seal_untimed_run(plan, f"warmup-{label}", stream)
        gate_command = _build_gate_command(system, sealed) if options.gates else None


def measure_evaluations(
    options: argparse.Namespace, system: System, rate: float
) -> tuple[Report, Sealed | None]:
    """Run the load at `rate` records a second. Return its report and the baseline of its gates."""
    plan = replace(
        build_plan(options, system, rate),
        reads_per_second=options.reads_per_second,
        decision_timeout_seconds=options.decision_timeout,
    )
    with log_duration("warm-up"):
        _warm_up_cluster(options, system, plan)
    baseline = None
    if options.gates:
        stream = build_evaluation_stream(options, "baseline", rate, options.workers)
        with log_duration("baseline run"):
            baseline_plan = replace(plan, reads_per_second=0, decision_timeout_seconds=0)
            baseline = seal_untimed_run(baseline_plan, "baseline", stream)
    gate_command = _build_gate_command(system, baseline) if baseline else ()
    plan = replace(plan, streams=build_evaluation_streams(options, rate, gate_command))

    def handle_event(event: Event) -> None:
        if options.node_down and isinstance(event, Started):
            os.killpg(system.nodes[-1].pid, signal.SIGKILL)

    with log_duration("creations, load and drain"):
        measurement = measure_load(system, plan, handle_event)
    return Report(summarize_evaluations(options, measurement), measurement), baseline


def summarize_evaluations(options: argparse.Namespace, measurement: Measurement) -> Figures:
    """Return the figures of the main job, with those of decisions and dashboards."""
    select, seconds = measurement.select_latencies, range(options.warmup_seconds, 2**31)
    figures: Figures = {
        "shape": options.shape,
        "declarations": get_declarations(options),
        "is_node_down": options.node_down,
        **summarize_measurement(measurement, options.warmup_seconds),
    }
    # Most seals are those of small runs, which would hide the others in a common quantile.
    series = {"seal": ("seal", "large"), "small_seal": ("seal", "small")}
    if options.gates:
        series |= {"gate": ("gate", "large"), "decision": ("decision", "large")}
    if options.reads_per_second:
        figures["read_p99_ms_by_kind"] = {
            kind: select("read", seconds, kind).get_quantile_ms(0.99) for kind in READ_KINDS
        }
        for metric in ("refused_read", "failed_read"):
            figures[f"{metric}_count"] = select(metric, seconds).get_count()
    for name, (metric, label) in series.items():
        latencies = select(metric, seconds, label)
        figures |= {f"{name}_count": latencies.get_count(), **summarize_latencies(name, latencies)}
    for metric in ("timed_out_seal", "timed_out_final_seal"):
        figures[f"{metric}_count"] = select(metric).get_count()
    if options.gates:
        figures["timed_out_decision_count"] = select("timed_out_decision", seconds).get_count()
        gates = [sealed.gate for sealed in measurement.sealed_runs if sealed.gate]
        figures["decisions"] = dict(Counter(gate.report["decision"] for gate in gates))
    return figures
