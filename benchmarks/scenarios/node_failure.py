"""Latency of the main job during a fault of one node, and during its catch-up afterwards."""

import argparse
import contextlib
import math
import time
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace

from benchmarks.generator import Event, Started
from benchmarks.local_cluster import start_cluster
from benchmarks.measurement import Measurement, measure_load
from benchmarks.node_faults import FAULTS, FaultInjector, create_private_network
from benchmarks.options import build_plan, create_parser, prepare_process
from benchmarks.report import (
    Figures,
    Report,
    publish_report,
    summarize_latencies,
    summarize_measurement,
)
from benchmarks.scenarios.overload import ReadinessProbe, count_seconds_until_normal
from benchmarks.system import System
from benchmarks.verification import verify_sealed_runs

PEAK_SECONDS = 10


def summarize_phases(measurement: Measurement, phases: dict[str, range]) -> Figures:
    """Return the latencies of the requests that were scheduled in each phase's seconds."""
    figures, select = {}, measurement.select_latencies
    for name, seconds in phases.items():
        figures |= summarize_latencies(name, select("acknowledgement", seconds))
        for metric in "read", "seal":
            figures[f"{name}_{metric}_max_ms"] = select(metric, seconds).get_quantile_ms(1)
    return figures


def measure_peak_rate(options: argparse.Namespace, system: System) -> int:
    """Return the records a second that are served while eager clients offer --rate."""
    plan = build_plan(options, system, options.rate)
    plan = replace(plan, client="eager", connection_count=1024, duration_seconds=PEAK_SECONDS)
    figures = summarize_measurement(measure_load(system, plan), options.warmup_seconds)
    if figures["records_per_second"] > 0.97 * options.rate:
        raise SystemExit(f"--rate {options.rate:g} must exceed the peak with --load-fraction")
    return int(figures["records_per_second"])


def main() -> None:
    parser = create_parser(__doc__)
    add = parser.add_argument_group("fault").add_argument
    add("--fault", choices=FAULTS, default="kill", help="partition: of packets to its peers")
    add("--load-fraction", type=float, help="of the peak, which a first load at --rate measures")
    add("--fault-start", type=int, default=8, help="seconds into the timed part")
    add("--fault-seconds", type=int, default=20, help="until the fault ends or the node restarts")
    add("--attempt-timeout", type=float, default=0.25, help="until an eager client fails over")
    add("--avoid-node", action="store_true", help="clients never contact the failing node")
    parser.set_defaults(seconds=56, client="python", connections=4096, tokens="run")
    options = parser.parse_args()
    network = create_private_network() if options.fault == "partition" else None
    prepare_process(options)
    fault_second = options.warmup_seconds + options.fault_start

    with start_cluster(options) as system, contextlib.ExitStack() as stack:
        injector = FaultInjector(options.fault, system, network, stack)
        rate, peak_rate = options.rate, None
        if options.load_fraction:
            peak_rate = measure_peak_rate(options, system)
            rate = options.load_fraction * peak_rate
        executor = stack.enter_context(ThreadPoolExecutor())
        # A node that the fault does not affect must stay ready.
        probe = ReadinessProbe(system, [] if options.fault == "rolling" else system.urls[:-1])
        injections = []

        def inject_fault() -> list[float]:
            """Return the seconds of the load at which the fault ends, and the node is ready."""
            started_at, times = time.monotonic(), []
            time.sleep(fault_second)
            injector.inject_fault(options.fault_seconds, lambda: times.append(time.monotonic()))
            return [each - started_at for each in (*times, time.monotonic())]

        def handle_event(event: Event) -> None:
            probe.handle_event(event)
            if isinstance(event, Started):
                injections.append(executor.submit(inject_fault))

        plan = replace(
            build_plan(options, system, rate),
            excluded_urls=system.urls[-1:] if options.avoid_node else [],
            max_backlog_seconds=60,
        )
        if options.client == "eager":
            plan = replace(plan, attempt_timeout_seconds=options.attempt_timeout)
        measurement = measure_load(system, plan, handle_event)
        end_seconds, ready_seconds = injections[0].result()

    load_end = int(plan.duration_seconds)
    phases = {
        "before": range(options.warmup_seconds, fault_second),
        "fault": range(fault_second, int(end_seconds)),
        "catch_up": range(int(end_seconds), math.ceil(ready_seconds)),
        "after": range(math.ceil(ready_seconds), load_end),
    }
    figures = summarize_measurement(measurement, options.warmup_seconds)
    figures |= summarize_phases(measurement, phases) | probe.summarize_probes()
    figures["peak_per_second"] = peak_rate
    figures["hedge_count"] = measurement.select_latencies("hedge").get_count()
    figures["seconds_until_ready"] = round(ready_seconds - end_seconds, 1)
    figures["seconds_until_normal"] = count_seconds_until_normal(measurement, int(end_seconds))
    figures |= verify_sealed_runs(options, measurement.sealed_runs)
    publish_report(options, Report(figures, measurement))


if __name__ == "__main__":
    main()
