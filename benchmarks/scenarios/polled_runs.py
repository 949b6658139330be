"""Read and seal latency when a dozen uneven runs of mixed evidence are polled often."""

from msgspec.structs import replace

from benchmarks.local_cluster import start_cluster
from benchmarks.measurement import measure_load
from benchmarks.options import build_plan, build_stream, create_parser, prepare_process
from benchmarks.report import Report, publish_report, summarize_measurement
from benchmarks.verification import verify_sealed_runs


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--runs", type=int, default=12, help="their rates fall as 1 / rank")
    parser.add_argument("--read-rate", type=float, default=35, help="reads a second, of all runs")
    parser.set_defaults(rate=9000, seconds=60, evidence="mixed")
    options = parser.parse_args()
    options.read_interval = options.runs / options.read_rate
    prepare_process(options)

    weights = [1 / rank for rank in range(1, options.runs + 1)]
    streams = []
    for index, weight in enumerate(weights):
        stream = build_stream(options, "polled", options.rate * weight / sum(weights))
        first = index % len(stream.evidence)
        streams.append(replace(stream, evidence=stream.evidence[first:] + stream.evidence[:first]))
    with start_cluster(options) as system:
        plan = replace(build_plan(options, system, options.rate), streams=streams)
        measurement = measure_load(system, plan)

    figures = summarize_measurement(measurement, options.warmup_seconds)
    figures |= verify_sealed_runs(options, measurement.sealed_runs)
    publish_report(options, Report(figures, measurement))


if __name__ == "__main__":
    main()
