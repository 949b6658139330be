"""Latency of the main job while one node is killed, paused or restarted on an empty disk."""

import contextlib
import os
import shutil
import signal
import threading

from msgspec.structs import replace

from benchmarks.generator import Acknowledged, Event, Started
from benchmarks.local_cluster import start_cluster
from benchmarks.measurement import Measurement, measure_load
from benchmarks.options import build_plan, create_parser, prepare_process
from benchmarks.report import (
    Figures,
    Report,
    publish_report,
    summarize_latencies,
    summarize_measurement,
)
from benchmarks.scenarios.restart import start_node, stop_nodes
from benchmarks.verification import verify_sealed_runs

SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "wipe": signal.SIGKILL}


def summarize_fault(measurement: Measurement, before: range, after: range) -> Figures:
    """Return the latencies of the records scheduled in the seconds before and after the fault."""
    select = measurement.select_latencies
    p99_by_second = [select("acknowledgement", [each]).get_quantile_ms(0.99) for each in after]
    return {
        **summarize_latencies("before_fault", select("acknowledgement", before)),
        **summarize_latencies("after_fault", select("acknowledgement", after)),
        **summarize_latencies("read_after_fault", select("read", after)),
        **summarize_latencies("seal_after_fault", select("seal", after)),
        "after_fault_p99_ms_by_second": p99_by_second,
    }


def main() -> None:
    parser = create_parser(__doc__)
    add = parser.add_argument_group("fault").add_argument
    add("--fault", choices=SIGNALS, default="kill", help="starts a third into the timed part")
    add("--attempt-timeout", type=float, default=0.25, help="seconds until a client fails over")
    add("--avoid-node", action="store_true", help="clients never contact the failing node")
    options = parser.parse_args()
    prepare_process(options)
    fault_second = options.warmup_seconds + options.seconds // 3

    with start_cluster(options) as system, contextlib.ExitStack() as stack:
        node = system.nodes[-1]

        def inject_fault() -> None:
            if options.fault == "wipe":
                stop_nodes([node], SIGNALS[options.fault])
                shutil.rmtree(node.data_directory)
                stack.enter_context(start_node(node))
            else:
                os.killpg(node.pid, SIGNALS[options.fault])

        timer = threading.Timer(fault_second, inject_fault)

        def resume_node() -> None:
            timer.cancel()
            if options.fault == "pause":
                os.killpg(node.pid, signal.SIGCONT)

        def handle_event(event: Event) -> None:
            if isinstance(event, Started):
                timer.start()
            elif isinstance(event, Acknowledged):
                resume_node()

        plan = replace(
            build_plan(options, system, options.rate),
            attempt_timeout_seconds=options.attempt_timeout,
            excluded_urls=[node.url] if options.avoid_node else [],
        )
        try:
            measurement = measure_load(system, plan, handle_event)
        finally:
            resume_node()

    figures = summarize_measurement(measurement, options.warmup_seconds)
    before = range(options.warmup_seconds, fault_second)
    figures |= summarize_fault(measurement, before, range(fault_second, int(plan.duration_seconds)))
    figures |= verify_sealed_runs(options, measurement.sealed_runs)
    publish_report(options, Report(figures, measurement))


if __name__ == "__main__":
    main()
