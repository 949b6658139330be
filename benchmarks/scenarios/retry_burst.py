"""Latency of retries that arrive while their run is being sealed."""

from msgspec.structs import replace

from benchmarks.local_cluster import start_cluster
from benchmarks.measurement import measure_load
from benchmarks.options import build_plan, build_stream, create_parser, prepare_process
from benchmarks.report import Report, publish_report, summarize_latencies, summarize_measurement
from benchmarks.verification import verify_sealed_runs


def main() -> None:
    parser = create_parser(__doc__)
    add = parser.add_argument
    add("--runs", type=int, default=2, help="open at a time; they share --rate equally")
    add("--retries", type=int, default=10_000, help="sent to each run after its last worker")
    parser.set_defaults(rate=35_000)
    options = parser.parse_args()
    prepare_process(options)

    with start_cluster(options) as system:
        stream = build_stream(options, "first", options.rate / options.runs)
        streams = [replace(stream, retry_count=options.retries)] * options.runs
        plan = replace(build_plan(options, system, options.rate), streams=streams)
        measurement = measure_load(system, plan)

    figures = summarize_measurement(measurement, options.warmup_seconds)
    retries = measurement.select_latencies("acknowledgement", label="retry")
    figures |= summarize_latencies("retry", retries)
    figures |= verify_sealed_runs(options, measurement.sealed_runs)
    publish_report(options, Report(figures, measurement))


if __name__ == "__main__":
    main()
