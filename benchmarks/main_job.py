"""The main job under open-loop load: records are acknowledged while runs are read and sealed."""

import argparse
import contextlib
import os
from pathlib import Path

from msgspec.structs import replace

from benchmarks.evaluation_job import (
    add_evaluation_options,
    check_evaluation_options,
    measure_evaluations,
)
from benchmarks.evaluation_verification import verify_evaluations
from benchmarks.local_cluster import start_cluster
from benchmarks.measurement import measure_load
from benchmarks.options import build_plan, create_parser, prepare_process
from benchmarks.report import Report, log_duration, publish_report, summarize_measurement
from benchmarks.search import add_search_options, measure_or_search
from benchmarks.system import System
from benchmarks.verification import verify_sealed_runs


def open_system(options: argparse.Namespace) -> contextlib.AbstractContextManager[System]:
    """Return a fresh local cluster, or the cluster at --urls."""
    if not options.urls:
        return start_cluster(options)
    urls, token = options.urls.split(","), os.environ.get("FORKLINE_TOKEN", "")
    system = System("forkline", urls, token=token, ca_file=options.ca_file)
    if options.tokens != "none":
        system.secret = Path(os.environ["FORKLINE_SECRET_FILE"]).read_text().strip()
    return contextlib.nullcontext(system)


def measure_main_job(options: argparse.Namespace, rate: float) -> Report:
    """Run one load at `rate` records a second and verify its sealed results."""
    with open_system(options) as system:
        plan = replace(
            build_plan(options, system, rate),
            start_at=options.start_at,
            shard_index=options.shard_index,
            shard_count=options.shard_count,
        )
        measurement = measure_load(system, plan)
        if options.delete_runs:
            for sealed in measurement.sealed_runs:
                system.request("DELETE", f"/v1/runs/{sealed.spec.run_id}")
    figures = summarize_measurement(measurement, options.warmup_seconds)
    figures |= verify_sealed_runs(options, measurement.sealed_runs)
    return Report(figures, measurement)


def measure_evaluation_job(options: argparse.Namespace, rate: float) -> Report:
    """Run one load of --shape at `rate` records a second and verify its answers."""
    with open_system(options) as system:
        report, baseline = measure_evaluations(options, system, rate)
    with log_duration("verification"):
        counts = verify_evaluations(options, report.measurement, baseline)
    return Report(report.figures | counts, report.measurement)


def main() -> None:
    parser = create_parser(__doc__)
    add_evaluation_options(parser)
    add_search_options(parser)
    add = parser.add_argument_group("cluster on other machines").add_argument
    add("--urls", help="comma-separated; the token, if any, is read from FORKLINE_TOKEN")
    add("--ca-file", default="", help="PEM file that verifies https URLs")
    add("--start-at", type=float, default=0, help="Unix time, to start several generators at once")
    add("--delete-runs", action="store_true", help="delete the runs after the load")
    add("--shard-count", type=int, default=1, help="generators that share the runs of --run-prefix")
    add("--shard-index", type=int, default=0, help="of this generator among those")
    options = parser.parse_args()
    check_evaluation_options(parser, options)
    if options.workers % options.shard_count:
        parser.error(f"--workers {options.workers} is no multiple of --shard-count")
    if options.urls:
        options.node_cpus = []
    prepare_process(options)
    measure_job = measure_evaluation_job if options.shape else measure_main_job
    report = measure_or_search(options, lambda rate: measure_job(options, rate))
    publish_report(options, report)


if __name__ == "__main__":
    main()
