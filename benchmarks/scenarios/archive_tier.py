"""The time until an export begins, for runs that are evicted to object storage and cached."""

import statistics
import time
import urllib.request

from msgspec.structs import replace

from benchmarks.local_cluster import start_cluster
from benchmarks.measurement import measure_load
from benchmarks.options import build_plan, build_stream, create_parser, prepare_process
from benchmarks.report import Figures, print_figures
from benchmarks.system import System, wait_until
from benchmarks.verification import verify_sealed_runs


def time_export_start(system: System, run_id: str) -> float:
    """Return the milliseconds until the first record of the run's export."""
    started_at = time.monotonic()
    with urllib.request.urlopen(f"{system.urls[0]}/v1/runs/{run_id}/records") as response:
        response.readline()
    return 1000 * (time.monotonic() - started_at)


def wait_for_eviction(system: System) -> None:
    def is_evicted() -> bool:
        replicas = system.list_replicas()
        names = ("archive_count", "pending_run_count", "log_bytes")
        return not any(replica[name] for replica in replicas for name in names)

    wait_until(is_evicted, "the evictions", 300)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--object-store-url", required=True, help="receives objects, which stay")
    parser.add_argument("--runs", type=int, default=10, help="sealed runs of --workers")
    parser.set_defaults(mode="batch", read_interval=0, rate=40_000)
    options = parser.parse_args()
    url = options.object_store_url
    options.cluster_options += f" -- --object-store-url={url} --archive-cache-gib=0"
    prepare_process(options)
    with start_cluster(options) as system:
        stream = replace(build_stream(options, "tier", options.rate), max_run_count=options.runs)
        plan = replace(build_plan(options, system, options.rate), streams=[stream])
        plan = replace(plan, duration_seconds=3600, max_backlog_seconds=60)  # it ends with the runs
        sealed_runs = measure_load(system, plan).sealed_runs
        wait_for_eviction(system)
        figures: Figures = {}
        times = [
            [time_export_start(system, run.spec.run_id) for _ in range(2)] for run in sealed_runs
        ]
        for name, values in zip(("evicted", "cached"), zip(*times, strict=True), strict=True):
            figures[f"{name}_export_median_ms"] = round(statistics.median(values))
            figures[f"{name}_export_max_ms"] = round(max(values))
        replicas = system.list_replicas()
        figures["fetch_count"] = sum(item["object_store"]["fetch_count"] for item in replicas)
        replica = max(replicas, key=lambda item: item["archive_count"])
        figures["archive_mb"] = round(replica["archive_bytes"] / replica["archive_count"] / 1e6, 1)
    print_figures(figures | verify_sealed_runs(options, sealed_runs))


if __name__ == "__main__":
    main()
