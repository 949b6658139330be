"""Tiny runs a second: create one, submit a few records in one request, and seal it."""

import argparse
import asyncio
import contextlib
import json
import time

import forkline
from benchmarks.control_plane import (
    Caller,
    CpuMeter,
    build_records,
    count_for,
    create_parser,
    run_concurrently,
    start_cluster,
    summarize_latencies,
)
from benchmarks.report import Figures, print_figures
from forkline.node.local_cluster import LocalCluster

MAX_DRAIN_SECONDS = 300


async def measure_cycles(cluster: LocalCluster, options: argparse.Namespace) -> Figures:
    results: dict[str, bytes] = {}

    async def run_cycle(index: int) -> None:
        await caller.create_run(run_id := f"tiny-{index}")
        records = build_records(run_id, options.records)
        await caller.send("POST", f"/v1/runs/{run_id}/records", 200, records)
        results[run_id] = await caller.send("POST", f"/v1/runs/{run_id}/seal", 200)

    async def count_archives() -> int:
        nodes = json.loads(await caller.send("GET", "/v1/cluster", 200))["nodes"]
        return sum(node["replica"]["archive_count"] for node in nodes if node["replica"])

    async with contextlib.aclosing(Caller(cluster.urls)) as caller:
        meter, started_at = CpuMeter(cluster), time.monotonic()
        latencies = await run_concurrently(run_cycle, count_for(options.seconds), options.callers)
        ended_at = time.monotonic()
        figures = {"cycles_per_second": round(len(latencies) / (ended_at - started_at))}
        figures |= summarize_latencies("cycle", latencies) | meter.summarize()
        while await count_archives() < 3 * len(results):
            if time.monotonic() > ended_at + MAX_DRAIN_SECONDS:
                raise TimeoutError(f"archives are missing after {MAX_DRAIN_SECONDS} s")
            await asyncio.sleep(0.2)
        figures["archived_per_second"] = round(len(results) / (time.monotonic() - started_at))
    wrong_count = sum(
        json.loads(body or b"{}").get("estimate")
        != forkline.pool(build_records(run_id, options.records)).estimate
        for run_id, body in results.items()
    )
    return figures | {"errors": caller.errors, "wrong_result_count": wrong_count}


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--records", type=int, default=3, help="of each run")
    parser.add_argument("--callers", type=int, default=100, help="each waits for its replies")
    options = parser.parse_args()
    with start_cluster(options) as cluster:
        print_figures(asyncio.run(measure_cycles(cluster, options)))


if __name__ == "__main__":
    main()
