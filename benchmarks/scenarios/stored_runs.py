"""A restore, lists, a restart, a replacement and etcd's size, with very many uploaded runs.

One run is sealed through the API. Copies of its metadata with other IDs, labels and times are
written to the bucket as the backup of a lost cluster, which `cluster restore` then reads. All
copies name the one run's object and result digest. The environment has the bucket's credentials.
"""

import argparse
import asyncio
import contextlib
import hashlib
import json
import re
import shutil
import time
import urllib.request
from collections.abc import Callable

import psutil
from msgspec.structs import replace

from benchmarks.control_plane import create_parser, start_cluster
from benchmarks.report import Figures, print_figures
from forkline import Client, ForklineError
from forkline.archives.tier.backup_segments import SegmentName, encode_segment
from forkline.archives.tier.metadata_backup import MAX_SEGMENT_RUN_COUNT
from forkline.archives.tier.object_layout import ObjectLayout
from forkline.backup import restore_from_bucket
from forkline.metadata import open_store
from forkline.metadata.model import Run
from forkline.metadata.registry import Registry
from forkline.node.local_cluster import LocalCluster
from forkline.replication.witness.witness_store import WITNESS_FILE_NAME
from forkline.utils.buckets import open_bucket

SOURCE_CLUSTER_ID = "0" * 32
SECONDS_BETWEEN_RUNS = 43  # 730,000 a year
PAGE_REPEAT_COUNT = 20
QUERIES = {
    "by_id": "",
    "newest": "order=newest",
    "rare_label": "order=newest&label=model%3Dmodel-7",
    "two_labels": "label=suite%3Dsuite-1&label=model%3Dmodel-7",
    "rare_prefix": "order=newest&prefix=run-abc",
}


def time_until(condition: Callable[[], object]) -> float:
    started_at = time.monotonic()
    while True:
        with contextlib.suppress(ForklineError):
            if condition():
                return round(time.monotonic() - started_at, 1)
        time.sleep(0.2)


async def read_template(cluster: LocalCluster) -> Run:
    store = open_store(cluster.metadata.urls, login=cluster.metadata.login)
    while not (run := await Registry(store).get_run("template")).is_settled:
        await asyncio.sleep(0.2)
    await store.close()
    return run


def copy_run(template: Run, index: int, digest: str) -> Run:
    """`digest` gives the ID, which so has no relation to the time."""
    run_id, labels = (
        f"run-{digest}",
        {"suite": f"suite-{index % 3}", "model": f"model-{index % 997}"},
    )
    return replace(
        template,
        run_id=run_id,
        config=replace(template.config, labels=labels),
        created_at=template.created_at - index * SECONDS_BETWEEN_RUNS,
        streams=(replace(template.streams[0], stream_id=f"{run_id}#0"),),
    )


def write_segments(url: str, template: Run, run_count: int) -> None:
    """Write them in the order of the IDs, as a pass does."""
    bucket, directory = open_bucket(url), ObjectLayout(SOURCE_CLUSTER_ID).segment_directory
    items = sorted((hashlib.sha256(b"%d" % i).hexdigest()[:16], i) for i in range(run_count))
    for start in range(0, run_count, MAX_SEGMENT_RUN_COUNT):
        page = items[start : start + MAX_SEGMENT_RUN_COUNT]
        content = encode_segment([copy_run(template, index, digest) for digest, index in page])
        bucket.put(f"{directory}/{SegmentName(0, start, 1).format_name(b'0')}", content)


def time_pages(url: str) -> Figures:
    figures: Figures = {}
    for name, query in QUERIES.items():
        durations = []
        for _ in range(PAGE_REPEAT_COUNT):
            started_at = time.monotonic()
            with urllib.request.urlopen(f"{url}/v1/runs?{query}") as reply:
                assert json.load(reply)["runs"]
            durations.append(time.monotonic() - started_at)
        figures[f"{name}_ms"] = round(1000 * sorted(durations)[PAGE_REPEAT_COUNT // 2])
    return figures


def measure_sizes(cluster: LocalCluster, run_count: int) -> Figures:
    with urllib.request.urlopen(f"{cluster.metadata.urls[0]}/metrics") as reply:
        [used] = re.findall(
            r"^etcd_mvcc_db_total_size_in_use_in_bytes (.*)", reply.read().decode(), re.M
        )
    path = cluster.nodes[0].data_directory / WITNESS_FILE_NAME
    replica = psutil.Process(cluster.read_role_pids(0)["replica"])
    return {
        "etcd_bytes_per_run": round(float(used) / run_count),
        "node_bytes_per_run": path.stat().st_size // run_count,
        "replica_mib": replica.memory_info().rss // 2**20,
    }


def measure_stored_runs(cluster: LocalCluster, client: Client, options: argparse.Namespace) -> None:
    scores = [
        {f"case-{t}": [(w + t + r) % 3 % 2 for r in range(16)] for t in range(4)} for w in range(16)
    ]
    client.create_run("template", expected_workers=len(scores))
    client.submit_many(
        "template", [{"worker_id": f"w{w}", "scores": s} for w, s in enumerate(scores)]
    )
    client.seal("template")
    write_segments(options.object_store_url, asyncio.run(read_template(cluster)), options.runs)
    started_at = time.monotonic()
    run_count = restore_from_bucket(client, SOURCE_CLUSTER_ID).run_counts["sealed"]
    print_figures({"run_count": run_count, "restore_seconds": round(time.monotonic() - started_at)})
    run_id = next(client.list_runs(prefix="run-8")).run_id
    assert client.export_result(run_id) == client.export_result("template")
    assert len(list(client.export_records(run_id))) == len(scores)
    print_figures(time_pages(cluster.urls[0]))

    def has_backup() -> bool:
        status = client.get_cluster_status().nodes[0].replica
        return bool(
            status and status.object_store and (status.object_store.backup_lag_seconds or 10) < 10
        )

    print_figures(
        {"first_backup_seconds": time_until(has_backup)} | measure_sizes(cluster, run_count)
    )
    node = cluster.nodes[2]
    for name in "restart_seconds", "replacement_seconds":
        cluster.kill_node(2)
        if name == "replacement_seconds":
            shutil.rmtree(node.data_directory)
        cluster.restart_node(2, wait=False)
        print_figures({name: time_until(node.is_ready)})
    print_figures(time_pages(node.url) | measure_sizes(cluster, run_count))


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--runs", type=int, default=2_200_000, help=" ")
    parser.add_argument("--object-store-url", required=True, help="an empty prefix")
    parser.set_defaults(etcd_members=1, processes=1)
    options = parser.parse_args()
    with (
        start_cluster(options, f"--object-store-url={options.object_store_url}") as cluster,
        Client(cluster.urls) as client,
    ):
        measure_stored_runs(cluster, client, options)


if __name__ == "__main__":
    main()
