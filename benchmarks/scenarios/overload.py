"""The main job beyond the cluster's capacity: what is served, and how fast the rest is refused.

Each arrival makes one attempt, so --rate is the rate of requests however many are refused.
"""

import threading
import time

from msgspec.structs import replace

from benchmarks.generator import Acknowledged, Event, Started
from benchmarks.local_cluster import start_cluster
from benchmarks.measurement import measure_load
from benchmarks.options import build_plan, create_parser, prepare_process
from benchmarks.report import Report, publish_report, summarize_latencies, summarize_measurement
from benchmarks.system import System
from benchmarks.verification import verify_sealed_runs

PROBE_INTERVAL_SECONDS = 0.25


class ReadinessProbe(threading.Thread):
    """Requests `/readyz` on new connections, as an orchestrator does."""

    def __init__(self, system: System) -> None:
        super().__init__(daemon=True)
        self._has_load_ended = threading.Event()
        self.failure_count = 0
        self.max_seconds = 0.0
        self._system = system

    def handle_event(self, event: Event) -> None:
        if isinstance(event, Started):
            self.start()
        elif isinstance(event, Acknowledged):
            self._has_load_ended.set()

    def run(self) -> None:
        while not self._has_load_ended.wait(PROBE_INTERVAL_SECONDS):
            for url in self._system.urls:
                start = time.monotonic()
                try:
                    self._system.request("GET", "/readyz", url)
                except OSError:
                    self.failure_count += 1
                self.max_seconds = max(self.max_seconds, time.monotonic() - start)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--give-up", type=float, default=15, help="a client's timeout in seconds")
    parser.set_defaults(seconds=30, connections=6000)
    options = parser.parse_args()
    prepare_process(options)
    with start_cluster(options) as system:
        plan = replace(
            build_plan(options, system, options.rate),
            is_single_attempt=True,
            attempt_timeout_seconds=options.give_up,
            max_backlog_seconds=60,
        )
        probe = ReadinessProbe(system)
        measurement = measure_load(system, plan, probe.handle_event)

    figures = summarize_measurement(measurement, options.warmup_seconds)
    seconds = range(options.warmup_seconds, int(plan.duration_seconds))
    for metric, name in [("acknowledgement", "ack"), ("refusal",) * 2, ("abandonment",) * 2]:
        latencies = measurement.select_latencies(metric, seconds)
        figures[f"{name}s_per_second"] = round(latencies.get_count() / len(seconds))
        figures |= summarize_latencies(name, latencies)
    figures["ack_p99_ms_by_second"] = [
        measurement.select_latencies("acknowledgement", [second]).get_quantile_ms(0.99)
        for second in range(seconds.stop)
    ]
    figures["worst_second_records"] = min(measurement.count_acknowledgements([s]) for s in seconds)
    figures["readyz_max_ms"] = round(1000 * probe.max_seconds)
    figures["readyz_failure_count"] = probe.failure_count
    figures |= verify_sealed_runs(options, measurement.sealed_runs)
    publish_report(options, Report(figures, measurement))


if __name__ == "__main__":
    main()
