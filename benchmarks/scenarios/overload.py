"""The main job beyond the cluster's capacity: what is served, and how fast the rest is refused.

Each arrival makes one attempt, so --rate is the rate of requests however many are refused.
With --client python it makes one call, which honours Retry-After until --give-up.
"""

import threading
import time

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
from benchmarks.system import System
from benchmarks.verification import verify_sealed_runs

LATER_SECONDS = 10
PROBE_INTERVAL_SECONDS = 0.25
MAX_NORMAL_P99_MS = 250


class ReadinessProbe(threading.Thread):
    """Requests `/readyz` on new connections, as an orchestrator does."""

    def __init__(self, system: System, urls: list[str]) -> None:
        super().__init__(daemon=True)
        self._has_load_ended = threading.Event()
        self.failure_count = 0
        self.max_seconds = 0.0
        self._system, self._urls = system, urls

    def handle_event(self, event: Event) -> None:
        if isinstance(event, Started):
            self.start()
        elif isinstance(event, Acknowledged):
            self._has_load_ended.set()

    def run(self) -> None:
        while not self._has_load_ended.wait(PROBE_INTERVAL_SECONDS):
            for url in self._urls:
                start = time.monotonic()
                try:
                    self._system.request("GET", "/readyz", url)
                except OSError:
                    self.failure_count += 1
                self.max_seconds = max(self.max_seconds, time.monotonic() - start)

    def summarize_probes(self) -> Figures:
        return {
            "readyz_max_ms": round(1000 * self.max_seconds),
            "readyz_failure_count": self.failure_count,
        }


def count_seconds_until_normal(measurement: Measurement, start_second: int) -> int:
    """Return the seconds from `start_second` until each later second has a normal p99."""
    for second in reversed(range(start_second, int(measurement.plan.duration_seconds))):
        p99_ms = measurement.select_latencies("acknowledgement", [second]).get_quantile_ms(0.99)
        if p99_ms is None or p99_ms > MAX_NORMAL_P99_MS:
            return second + 1 - start_second
    return 0


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--give-up", type=float, default=15, help="a client's timeout in seconds")
    parser.add_argument("--later-rate", type=float, help="to which the load falls after --seconds")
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
        seconds = range(options.warmup_seconds, int(plan.duration_seconds))
        if options.later_rate:
            excess = build_plan(options, system, options.rate - options.later_rate).streams
            streams = build_plan(options, system, options.later_rate).streams
            streams += [replace(stream, end_seconds=seconds.stop) for stream in excess]
            plan = replace(plan, streams=streams, duration_seconds=seconds.stop + LATER_SECONDS)
        probe = ReadinessProbe(system, system.urls)
        measurement = measure_load(system, plan, probe.handle_event)

    figures = summarize_measurement(measurement, options.warmup_seconds)
    for metric, name in [("acknowledgement", "ack"), ("refusal",) * 2, ("abandonment",) * 2]:
        latencies = measurement.select_latencies(metric, seconds)
        figures[f"{name}s_per_second"] = round(latencies.get_count() / len(seconds))
        figures |= summarize_latencies(name, latencies)
    figures["ack_p99_ms_by_second"] = [
        measurement.select_latencies("acknowledgement", [second]).get_quantile_ms(0.99)
        for second in range(int(plan.duration_seconds))
    ]
    figures["worst_second_records"] = min(measurement.count_acknowledgements([s]) for s in seconds)
    figures["seconds_until_normal"] = count_seconds_until_normal(measurement, seconds.stop)
    figures |= probe.summarize_probes()
    figures |= verify_sealed_runs(options, measurement.sealed_runs)
    publish_report(options, Report(figures, measurement))


if __name__ == "__main__":
    main()
