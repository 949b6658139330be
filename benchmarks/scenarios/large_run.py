"""One large run, sent in batches and sealed while the main job continues beside it."""

import math

from msgspec.structs import replace

from benchmarks.local_cluster import start_cluster
from benchmarks.measurement import Measurement, measure_load
from benchmarks.options import build_plan, build_stream, create_parser, prepare_process
from benchmarks.report import (
    Figures,
    Report,
    publish_report,
    summarize_latencies,
    summarize_measurement,
)
from benchmarks.verification import verify_sealed_runs


def summarize_large_seal(measurement: Measurement, warmup_seconds: int) -> Figures:
    """Return the large run's seal wait, and the busy small runs' latencies before and during it."""
    select = measurement.select_latencies
    seal_ms = select("seal", label="large").get_quantile_ms(1)
    if seal_ms is None:
        return {
            "large_seal_seconds": None
        }  # an overload ended the load before the run was complete
    start_second = min(
        series.second
        for series in measurement.load.series
        if (series.metric, series.label) == ("seal", "large")
    )
    windows = {
        "before": range(warmup_seconds, start_second),
        "during": range(start_second, start_second + 1 + math.ceil(seal_ms / 1000)),
    }
    figures: Figures = {"large_seal_seconds": round(seal_ms / 1000, 2)}
    for metric, name in (("acknowledgement", "ack"), ("seal", "seal")):
        for phase, seconds in windows.items():
            figures |= summarize_latencies(f"small_{name}_{phase}", select(metric, seconds, "busy"))
    return figures


def main() -> None:
    parser = create_parser(__doc__)
    add = parser.add_argument_group("large run").add_argument
    add("--large-workers", type=int, default=1_000_000, help=" ")
    add("--large-rate", type=float, default=20_000, help="--seconds counts from its last record")
    add("--large-read-interval", type=float, default=0, help="seconds between reads; 0: none")
    parser.set_defaults(rate=5000, workers=4000)
    options = parser.parse_args()
    prepare_process(options)

    with start_cluster(options) as system:
        plan = build_plan(options, system, options.rate)
        large_stream = replace(
            build_stream(options, "large", options.large_rate),
            worker_count=options.large_workers,
            batch_size=options.batch_size,
            read_interval_seconds=options.large_read_interval,
            max_run_count=1,
        )
        send_seconds = options.large_workers / (1 - plan.duplicate_fraction) / options.large_rate
        plan = replace(
            plan,
            streams=[*plan.streams, large_stream],
            duration_seconds=math.ceil(send_seconds) + options.seconds,
        )
        measurement = measure_load(system, plan)

    figures = summarize_measurement(measurement, options.warmup_seconds)
    figures |= summarize_large_seal(measurement, options.warmup_seconds)
    if options.large_read_interval:
        large_reads = measurement.select_latencies("read", label="large")
        figures |= summarize_latencies("large_read", large_reads)
    figures |= verify_sealed_runs(options, measurement.sealed_runs)
    publish_report(options, Report(figures, measurement))


if __name__ == "__main__":
    main()
