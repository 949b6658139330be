"""Creations a second with many open runs, in a burst, and beside a silent node."""

import argparse
import asyncio
import contextlib
import json
import os
import signal
import time
from collections import Counter

from benchmarks.control_plane import (
    Caller,
    CpuMeter,
    count_for,
    create_parser,
    open_runs,
    run_concurrently,
    start_cluster,
    summarize_latencies,
)
from benchmarks.report import Figures, print_figures
from forkline.node.local_cluster import LocalCluster

BURST_SIZE = 500
SINGLE_REQUEST_COUNT = 40
SINGLE_REQUEST_GAP_SECONDS = 0.1


async def time_single_requests(caller: Caller, phase: str) -> Figures:
    creations, absences = [], []
    for index in range(SINGLE_REQUEST_COUNT):
        await asyncio.sleep(SINGLE_REQUEST_GAP_SECONDS)
        creations += await run_concurrently(lambda i: caller.create_run(f"{phase}-{i}"), [index], 1)
        absences += await run_concurrently(
            lambda i: caller.send("GET", f"/v1/runs/unused-{i}", 404), [index], 1
        )
    figures = summarize_latencies(f"{phase}_creation", creations)
    return figures | summarize_latencies(f"{phase}_404", absences)


async def measure_creations(cluster: LocalCluster, options: argparse.Namespace) -> Figures:
    async with contextlib.aclosing(Caller(cluster.urls)) as caller:
        await open_runs(caller, options.open_runs)
        meter, started_at = CpuMeter(cluster), time.monotonic()
        latencies = await run_concurrently(
            lambda i: caller.create_run(f"new-{i}"), count_for(options.seconds), options.callers
        )
        figures = {"creations_per_second": round(len(latencies) / (time.monotonic() - started_at))}
        figures |= summarize_latencies("creation", latencies) | meter.summarize()
        started_at = time.monotonic()
        await run_concurrently(
            lambda i: caller.create_run(f"burst-{i}"), range(BURST_SIZE), BURST_SIZE
        )
        figures["burst_seconds"] = round(time.monotonic() - started_at, 2)
        nodes = json.loads(await caller.send("GET", "/v1/cluster", 200))["nodes"]
        loads = [node["replica"]["open_run_count"] for node in nodes if node["replica"]]
        figures["open_runs_by_node"] = f"{min(loads, default=0)} to {max(loads, default=0)}"
        figures |= await time_single_requests(caller, "healthy")
    errors: Counter[str] = caller.errors
    process_group = cluster.nodes[0].describe()["pid"]
    os.killpg(process_group, signal.SIGSTOP)
    try:
        async with contextlib.aclosing(Caller(cluster.urls[1:])) as caller:
            figures |= await time_single_requests(caller, "silent")
    finally:
        os.killpg(process_group, signal.SIGCONT)
    return figures | {"errors": errors + caller.errors}


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--open-runs", type=int, default=10_000, help="before the timed part")
    parser.add_argument("--callers", type=int, default=50, help="each waits for its reply")
    options = parser.parse_args()
    with start_cluster(options) as cluster:
        print_figures(asyncio.run(measure_creations(cluster, options)))


if __name__ == "__main__":
    main()
