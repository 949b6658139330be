"""Pages of the run list, a restart and etcd's size, with very many sealed and deleted runs.

One sealed and one deleted run are made through the API. Copies with other IDs, labels and times
are written straight to etcd, with hard links as archives, and the nodes copy them from there.
"""

import argparse
import asyncio
import contextlib
import json
import os
import random
import shutil
import time

from msgspec.structs import replace

from benchmarks.control_plane import (
    Caller,
    CpuMeter,
    build_records,
    create_parser,
    run_concurrently,
    start_cluster,
    summarize_latencies,
)
from benchmarks.report import Figures, print_figures
from benchmarks.resources import measure_directory
from forkline.metadata import open_store
from forkline.metadata.model import Generation, Run, encode_value, format_stream_id
from forkline.metadata.registry import CURSORS_PREFIX, RUNS_PREFIX, Registry
from forkline.node.local_cluster import LocalCluster
from forkline.replication.witness.witness_store import WITNESS_FILE_NAME
from forkline.storage.archive_store import ArchiveStore

RUNS_PER_COMMIT = 120
LINKS_PER_FILE = 60_000  # ext4 allows 65,000
SECONDS_BETWEEN_RUNS = 43  # 730,000 a year
PAGE_REPEAT_COUNT = 20
QUERIES = {
    "by_id": "",
    "newest": "order=newest",
    "common_label": "order=newest&label=suite%3Dsuite-1",
    "rare_label": "order=newest&label=model%3Dmodel-7",
    "two_labels": "label=suite%3Dsuite-1&label=model%3Dmodel-7",
    "rare_prefix": "order=newest&prefix=run-abc",
    "deleted": "order=newest&state=deleted",
}


def copy_run(template: Run, index: int) -> Run:
    run_id = f"run-{random.Random(index).getrandbits(64):016x}"
    labels = {"suite": f"suite-{index % 3}", "model": f"model-{index % 997}"}
    return replace(
        template,
        run_id=run_id,
        config=replace(template.config, labels={} if template.is_deleted else labels),
        created_at=template.created_at - index * SECONDS_BETWEEN_RUNS / 2,
        streams=(
            replace(
                template.streams[0], stream_id=format_stream_id(run_id, 0, Generation()), revision=0
            ),
        ),
        result=template.result and template.result.replace(b"sealed-template", run_id.encode()),
    )


async def store_runs(cluster: LocalCluster, run_count: int) -> None:
    """Leave the nodes stopped, and the runs on their disks and in etcd."""
    async with contextlib.aclosing(Caller(cluster.urls)) as caller:
        for run_id in "sealed-template", "deleted-template":
            await caller.create_run(run_id)
            await caller.send("POST", f"/v1/runs/{run_id}/records", 200, build_records(run_id, 20))
            await caller.send("POST", f"/v1/runs/{run_id}/seal", 200)
        await asyncio.sleep(3)  # archiving
        await caller.send("DELETE", "/v1/runs/deleted-template", 204)
        await asyncio.sleep(1)
    for node in cluster.nodes:
        node.stop()
    store = open_store(cluster.metadata.urls, login=cluster.metadata.login, timeout_seconds=60)
    templates = await Registry(store).find_runs(["sealed-template", "deleted-template"])
    get_path = ArchiveStore.get_path
    directories = [n.data_directory for n in cluster.nodes if templates[0].has_replica(n.name)]

    def link_archives(runs: list[Run], first_index: int) -> None:
        for directory in directories:
            source = directory / f"link-source-{first_index // LINKS_PER_FILE}"
            if not source.exists():
                shutil.copy(directory / get_path(templates[0].streams[0].stream_id), source)
            for run in runs:
                os.link(source, f"{directory}/{get_path(run.streams[0].stream_id)}")

    async def commit_runs(start: int) -> None:
        indexes = range(start, min(start + RUNS_PER_COMMIT, 2 * run_count))
        runs = [copy_run(templates[index % 2], index) for index in indexes]
        link_archives([run for run in runs if not run.is_deleted], start)
        values = {RUNS_PREFIX + run.run_id: encode_value(run) for run in runs}
        await store.commit({RUNS_PREFIX + runs[0].run_id: 0}, values)

    await run_concurrently(commit_runs, range(0, 2 * run_count, RUNS_PER_COMMIT), 4)
    await store.commit({}, dict.fromkeys(CURSORS_PREFIX + node.name for node in cluster.nodes))
    await store.close()


async def wait_for_sweeps(caller: Caller) -> None:
    while True:
        nodes = json.loads(await caller.send("GET", "/v1/cluster", 200) or "{}").get("nodes")
        if nodes and all(n["replica"] and not n["replica"]["is_scrubbing"] for n in nodes):
            return
        await asyncio.sleep(1)


async def time_page(caller: Caller, path: str) -> list[float]:
    return await run_concurrently(
        lambda _: caller.send("GET", path, 200), range(PAGE_REPEAT_COUNT), 1
    )


async def measure_stored_runs(cluster: LocalCluster, options: argparse.Namespace) -> Figures:
    await store_runs(cluster, options.runs)
    figures: Figures = {"sealed_run_count": options.runs, "deleted_run_count": options.runs}
    async with contextlib.aclosing(Caller(cluster.urls)) as caller:
        started_at = time.monotonic()
        for node in cluster.nodes:
            node.start()
        while not all(node.is_ready() for node in cluster.nodes):
            await asyncio.sleep(1)
        await wait_for_sweeps(caller)
        figures["first_copy_seconds"] = round(time.monotonic() - started_at)
        for name, query in QUERIES.items():
            path = f"/v1/runs?{query}"
            figures[f"{name}_rows"] = len(json.loads(await caller.send("GET", path, 200))["runs"])
            latencies = await time_page(caller, path)
            figures |= summarize_latencies(name, latencies)
        meter = CpuMeter(cluster)
        await asyncio.sleep(options.seconds)
        figures |= meter.summarize() | {"errors": caller.errors.copy()}
        cluster.kill_node(0)
        started_at = time.monotonic()
        cluster.restart_node(0)
        figures["restart_seconds"] = round(time.monotonic() - started_at, 1)
        await wait_for_sweeps(caller)
        figures["archive_check_seconds"] = round(time.monotonic() - started_at)
    member_directory = cluster.metadata.etcd_members[0].data_directory
    figures["etcd_mib"] = measure_directory(member_directory / "member" / "snap") // 2**20
    witness_path = cluster.nodes[0].data_directory / WITNESS_FILE_NAME
    return figures | {"witness_mib": witness_path.stat().st_size // 2**20}


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--runs", type=int, default=1_000_000, help="sealed, and as many deleted")
    parser.set_defaults(etcd_members=1, processes=1)
    options = parser.parse_args()
    with start_cluster(options) as cluster:
        print_figures(asyncio.run(measure_stored_runs(cluster, options)))


if __name__ == "__main__":
    main()
