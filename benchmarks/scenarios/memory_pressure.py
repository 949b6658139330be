"""Small runs while full-size runs, whose indexes exceed the memory budget, are all read at once."""

import time
from concurrent.futures import Future, ThreadPoolExecutor

from msgspec.structs import replace

from benchmarks.generator import Event, LeftOpen, Sealed, Started, generate_load
from benchmarks.local_cluster import start_cluster
from benchmarks.measurement import measure_load
from benchmarks.options import build_plan, build_stream, create_parser, prepare_process
from benchmarks.report import Report, publish_report, summarize_measurement
from benchmarks.scenarios.restart import SEAL_BODY
from benchmarks.verification import verify_sealed_runs


def main() -> None:
    parser = create_parser(__doc__)
    add = parser.add_argument_group("full-size runs").add_argument
    add("--runs", type=int, default=24, help=" ")
    add("--run-workers", type=int, default=40_000, help="about this many report")
    add("--fill-rate", type=float, default=40_000, help="records a second, before the timed part")
    parser.set_defaults(rate=2000, workers=500, read_interval=0.3, seconds=15, evidence="mixed")
    parser.set_defaults(cluster_options="--memory-budget-gib 2")
    options = parser.parse_args()
    prepare_process(options)

    with start_cluster(options) as system, ThreadPoolExecutor(options.runs) as executor:
        plan = build_plan(options, system, options.rate)
        stream = replace(
            build_stream(options, "full", options.fill_rate / options.runs),
            worker_count=2 * options.run_workers,  # never complete, so never sealed by the load
            batch_size=options.batch_size,
            read_interval_seconds=0,
        )
        patterns = stream.evidence * options.runs
        fill_seconds = options.runs * options.run_workers / options.fill_rate
        fill_plan = replace(
            plan,
            run_prefix=f"{plan.run_prefix}-full",
            streams=[replace(stream, evidence=(name,)) for name in patterns[: options.runs]],
            duration_seconds=fill_seconds / (1 - plan.duplicate_fraction),
            max_backlog_seconds=120,
            leave_runs_open=True,
        )
        specs = [event.spec for event in generate_load(fill_plan) if isinstance(event, LeftOpen)]
        reads: list[Future[float]] = []

        def measure_read_seconds(index: int) -> float:
            time.sleep(options.warmup_seconds)
            start, url = time.monotonic(), system.urls[index % len(system.urls)]
            result = system.request("GET", f"/v1/runs/{specs[index].run_id}/result", url)
            assert result["worker_count"] == specs[index].worker_count
            return time.monotonic() - start

        def start_reads(event: Event) -> None:
            if isinstance(event, Started):
                reads.extend(executor.submit(measure_read_seconds, i) for i in range(len(specs)))

        measurement = measure_load(system, plan, start_reads)
        slowest_read_seconds = max(read.result() for read in reads)
        full_runs = [
            Sealed(
                spec,
                system.request("POST", f"/v1/runs/{spec.run_id}/seal", system.urls[0], SEAL_BODY),
            )
            for spec in specs
        ]

    figures = summarize_measurement(measurement, options.warmup_seconds)
    figures["full_read_max_seconds"] = round(slowest_read_seconds, 2)
    figures |= verify_sealed_runs(options, measurement.sealed_runs + full_runs)
    publish_report(options, Report(figures, measurement))


if __name__ == "__main__":
    main()
