"""Turns measurements into figures. As a command, combines the --output files of generators."""

import argparse
import contextlib
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec

from benchmarks.generator import combine_loads
from benchmarks.measurement import Latencies, Measurement, Usage

MIB = 2**20

Figures = dict[str, Any]


class Report(msgspec.Struct, frozen=True):
    """The content of an --output file."""

    figures: Figures
    measurement: Measurement


@contextlib.contextmanager
def log_duration(phase: str) -> Iterator[None]:
    """Print how long the block took to standard error."""
    started_at = time.monotonic()
    yield
    print(f"{phase}: {time.monotonic() - started_at:.0f} s", file=sys.stderr, flush=True)


def summarize_latencies(name: str, latencies: Latencies) -> Figures:
    """Return the median, p99 and maximum under keys that start with `name`."""
    quantiles = {"p50": 0.5, "p99": 0.99, "max": 1.0}
    return {f"{name}_{key}_ms": latencies.get_quantile_ms(q) for key, q in quantiles.items()}


def summarize_usage(usage: Usage, record_count: int) -> Figures:
    """Return resources for each acknowledged record, summed over all nodes."""
    microseconds = {role: 1e6 * cpu / record_count for role, cpu in usage.cpu_seconds.items()}
    return {
        "cpu_us_per_record": round(sum(microseconds.values()), 1),
        "cpu_us_by_role": {role: round(value, 1) for role, value in sorted(microseconds.items())},
        "written_bytes_per_record": usage.written_bytes // record_count,
        "stored_bytes_per_record": usage.stored_bytes // record_count,
        "node_peak_rss_mib": usage.peak_resident_bytes // MIB,
        "node_peak_anonymous_mib": usage.peak_anonymous_bytes // MIB,
        "drain_seconds": round(usage.drain_seconds, 1),
        "has_drain_timed_out": usage.has_drain_timed_out,
    }


def summarize_measurement(measurement: Measurement, warmup_seconds: int) -> Figures:
    """Return the figures of one load. Rates and latencies leave out the first `warmup_seconds`."""
    load, select = measurement.load, measurement.select_latencies
    record_count = select("acknowledgement").get_count()
    # An overloaded generator stops early, and a stream can reach its last run.
    end_second = 1 + max(
        series.second for series in load.series if series.metric == "generator_lag"
    )
    end_second = min(end_second - load.is_overloaded, int(measurement.plan.duration_seconds))
    window = range(min(warmup_seconds, end_second - 1), end_second)
    after_warmup = range(window.start, 2**31)
    figures = {
        "offered_per_second": round(sum(s.records_per_second for s in measurement.plan.streams)),
        "records_per_second": round(measurement.count_acknowledgements(window) / len(window)),
        **summarize_latencies("ack", select("acknowledgement", after_warmup)),
        "longest_stall_ms": round(1000 * load.longest_stall_seconds, 1),
        "errors": load.error_counts,
        "is_overloaded": load.is_overloaded,
    }
    for metric in ("seal", "read"):
        latencies = select(metric, after_warmup)
        if count := latencies.get_count():
            figures |= {f"{metric}_count": count, **summarize_latencies(metric, latencies)}
    if measurement.usage:
        figures |= summarize_usage(measurement.usage, record_count)
    return figures | {
        "generator_lag_p99_ms": select("generator_lag", after_warmup).get_quantile_ms(0.99),
        "generator_us_per_record": round(1e6 * measurement.generator_cpu_seconds / record_count, 1),
        "record_count": record_count,
    }


def print_timeline(measurement: Measurement) -> None:
    """Print one value for each second of the load, to tell the causes of a slow p99 apart."""
    seconds = range(int(measurement.plan.duration_seconds))
    latencies = [measurement.select_latencies("acknowledgement", [second]) for second in seconds]
    print("ack_p99_ms", *(f"{each.get_quantile_ms(0.99) or 0:.0f}" for each in latencies))
    if usage := measurement.usage:
        for name, values in (
            ("disk_write_ms", usage.write_ms_by_second),
            ("stolen_cores", usage.stolen_cores_by_second),
        ):
            print(name, *(f"{value:.1f}" for value in values[: len(seconds)]))


def print_figures(figures: Figures) -> None:
    """Print a table, and then the same figures as one line of JSON."""
    for name, value in figures.items():
        print(f"{name:<32}{value}")
    print(msgspec.json.encode(figures).decode(), flush=True)


def publish_report(options: argparse.Namespace, report: Report) -> None:
    """Print the figures, and write --output if it is given."""
    if options.output:
        options.output.write_bytes(msgspec.json.encode(report))
    if options.timeline:
        print_timeline(report.measurement)
    print_figures(report.figures)


def combine_measurements(measurements: list[Measurement]) -> Measurement:
    """Combine the loads that several generators started at the same time."""
    streams = [stream for measurement in measurements for stream in measurement.plan.streams]
    return Measurement(
        plan=msgspec.structs.replace(measurements[0].plan, streams=streams),
        load=combine_loads([measurement.load for measurement in measurements]),
        sealed_runs=[sealed for measurement in measurements for sealed in measurement.sealed_runs],
        usage=None,
        generator_cpu_seconds=sum(each.generator_cpu_seconds for each in measurements),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--warmup-seconds", type=int, default=2)
    options = parser.parse_args()
    reports = [msgspec.json.decode(path.read_bytes(), type=Report) for path in options.files]
    measurement = combine_measurements([report.measurement for report in reports])
    verified_count = sum(report.figures["verified_run_count"] for report in reports)
    figures = summarize_measurement(measurement, options.warmup_seconds)
    print_figures(figures | {"verified_run_count": verified_count})


if __name__ == "__main__":
    main()
