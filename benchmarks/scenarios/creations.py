"""Creations a second with many open runs, in a burst, and beside a silent node."""

import argparse
import asyncio
import contextlib
import json
import os
import secrets
import signal
import time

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


async def time_single_requests(urls: list[str], phase: str) -> Figures:
    prefix, creations, absences = secrets.token_hex(4), [], []
    async with contextlib.aclosing(Caller(urls)) as caller:
        for index in range(SINGLE_REQUEST_COUNT):
            await asyncio.sleep(SINGLE_REQUEST_GAP_SECONDS)
            creations += await run_concurrently(
                lambda i: caller.create_run(f"{prefix}-{i}"), [index], 1
            )
            absences += await run_concurrently(
                lambda i: caller.send("GET", f"/v1/runs/unused-{i}", 404), [index], 1
            )
    figures = summarize_latencies(f"{phase}_creation", creations)
    return (
        figures | summarize_latencies(f"{phase}_404", absences) | {f"{phase}_errors": caller.errors}
    )


async def measure_creations(
    urls: list[str], options: argparse.Namespace, cluster: LocalCluster | None = None
) -> Figures:
    prefix = secrets.token_hex(4)
    async with contextlib.aclosing(Caller(urls)) as caller:
        await open_runs(caller, options.open_runs, f"{prefix}-open")
        meter, started_at = cluster and CpuMeter(cluster), time.monotonic()
        latencies = await run_concurrently(
            lambda i: caller.create_run(f"{prefix}-{i}"),
            count_for(options.seconds),
            options.callers,
        )
        rate = len(latencies) / (time.monotonic() - started_at)
        figures: Figures = {"creations_per_second": round(rate)}
        figures |= summarize_latencies("creation", latencies) | (meter.summarize() if meter else {})
        started_at = time.monotonic()
        await run_concurrently(
            lambda i: caller.create_run(f"{prefix}-burst-{i}"), range(BURST_SIZE), BURST_SIZE
        )
        figures["burst_seconds"] = round(time.monotonic() - started_at, 2)
        nodes = json.loads(await caller.send("GET", "/v1/cluster", 200))["nodes"]
        loads = [node["replica"]["open_run_count"] for node in nodes if node["replica"]]
        figures["open_runs_by_node"] = f"{min(loads, default=0)} to {max(loads, default=0)}"
    return figures | {"errors": caller.errors} | await time_single_requests(urls, "healthy")


def measure_local_cluster(options: argparse.Namespace) -> Figures:
    with start_cluster(options) as cluster:
        figures = asyncio.run(measure_creations(cluster.urls, options, cluster))
        process_group = cluster.nodes[0].pid
        os.killpg(process_group, signal.SIGSTOP)
        try:
            return figures | asyncio.run(time_single_requests(cluster.urls[1:], "silent"))
        finally:
            os.killpg(process_group, signal.SIGCONT)


def main() -> None:
    parser = create_parser(__doc__)
    add = parser.add_argument
    add("--open-runs", type=int, default=10_000, help="before the timed part")
    add("--callers", type=int, default=50, help="each waits for its reply")
    add("--urls", help="of a cluster on other machines; its token is read from FORKLINE_TOKEN")
    add("--silent", action="store_true", help="you have paused a node, which --urls omits")
    options = parser.parse_args()
    if not options.urls:
        print_figures(measure_local_cluster(options))
    elif options.silent:
        print_figures(asyncio.run(time_single_requests(options.urls.split(","), "silent")))
    else:
        print_figures(asyncio.run(measure_creations(options.urls.split(","), options)))


if __name__ == "__main__":
    main()
