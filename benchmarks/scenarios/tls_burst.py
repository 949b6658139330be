"""Sandboxes that each open a TLS connection to submit one record, while one node is killed."""

import math
import os
import signal
import threading

from msgspec.structs import replace

from benchmarks.generator import Event, Started
from benchmarks.local_cluster import start_cluster
from benchmarks.measurement import measure_load
from benchmarks.options import build_plan, build_stream, create_parser, prepare_process
from benchmarks.report import Report, publish_report, summarize_measurement
from benchmarks.scenarios.overload import ReadinessProbe
from benchmarks.verification import verify_sealed_runs

# Each has a generator process, so that all its sandboxes can connect to all nodes at once.
SANDBOXES_PER_RUN = 6250
TIMEOUT_ERROR = "submit: the client's timeout has passed"


def main() -> None:
    parser = create_parser(__doc__)
    add = parser.add_argument_group("burst").add_argument
    add("--sandbox-count", type=int, default=100_000, help="they arrive within --seconds")
    add("--kill-after", type=float, default=2, help="seconds until a node is killed")
    parser.set_defaults(seconds=10, client="python", mode="connect", tls=True, tokens="run")
    options = parser.parse_args()
    prepare_process(options)
    run_count = math.ceil(options.sandbox_count / SANDBOXES_PER_RUN)
    stream = replace(
        build_stream(options, "burst", options.sandbox_count / run_count / options.seconds),
        worker_count=math.ceil(options.sandbox_count / run_count),
        max_run_count=1,
    )
    with start_cluster(options) as system:
        probe = ReadinessProbe(system, system.urls[:-1])
        kill = threading.Timer(
            options.kill_after, os.killpg, [system.nodes[-1].pid, signal.SIGKILL]
        )

        def handle_event(event: Event) -> None:
            probe.handle_event(event)
            if isinstance(event, Started):
                kill.start()

        plan = replace(
            build_plan(options, system, 1),
            streams=[stream] * run_count,
            connection_count=stream.worker_count * run_count,
            duplicate_fraction=0,
            duration_seconds=2 * options.seconds,  # Random arrivals can take a little longer.
            max_backlog_seconds=300,
        )
        try:
            measurement = measure_load(system, plan, handle_event)
        finally:
            kill.cancel()

    figures = summarize_measurement(measurement, 0) | probe.summarize_probes()
    figures["failed_call_count"] = measurement.load.error_counts.get(TIMEOUT_ERROR, 0)
    handshake_count = measurement.select_latencies("handshake").get_count()
    figures["handshakes_per_sandbox"] = round(handshake_count / options.sandbox_count, 2)
    figures |= verify_sealed_runs(options, measurement.sealed_runs)
    publish_report(options, Report(figures, measurement))


if __name__ == "__main__":
    main()
