"""Wall time of a comparison in the cluster, and of the operations on a roster, by run size.

Each comparison has a confidence of its own, so that no reducer has its reply cached.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from functools import partial

import msgspec

from benchmarks.scenarios.command_line import time_call
from benchmarks.system import wait_until
from forkline import Client, compare
from forkline.client.batches import join_lines
from forkline.node.local_cluster import LocalCluster
from forkline.synthetic.generator import RecordGenerator
from forkline.synthetic.workload import Workload

MAX_VERIFIED_SIZE = 40_000
# Runs the command in its arguments, and prints its peak resident memory in KiB.
PEAK_MEMORY_SCRIPT = """
import resource, subprocess, sys
subprocess.run(sys.argv[1:], check=True, stdout=subprocess.DEVNULL)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)
"""


def generate_lines(workload: Workload) -> Iterator[bytes]:
    generator = RecordGenerator(workload)
    return generator.generate_lines(generator.plan_executions())


def fill_run(client: Client, run_id: str, workload: Workload) -> None:
    """Create a run whose roster has one worker too many, and submit its records."""
    roster = [f"worker-{index}" for index in range(workload.worker_count + 1)]
    time_call("create", lambda: client.create_run(run_id, roster=roster))
    client.submit_batches(run_id, join_lines(generate_lines(workload)))
    time_call("first progress", lambda: client.get_run(run_id))
    time_call("later progress", lambda: client.get_run(run_id))
    time_call("missing, open", lambda: check_missing_worker(client, run_id, roster[-1]))


def check_missing_worker(client: Client, run_id: str, worker_id: str) -> None:
    assert client.get_missing_workers(run_id).missing_worker_ids == [worker_id]


def wait_until_archived(client: Client) -> None:
    """Wait until only the archives hold the records, and the reducers have dropped the indexes."""

    def is_archived() -> bool:
        replicas = [node.replica for node in client.get_cluster_status().nodes]
        return all(
            item and not (item.open_run_count or item.pending_run_count) for item in replicas
        )

    time.sleep(61)  # until the indexes of archived runs have expired
    wait_until(is_archived, "the archives", timeout_seconds=1800)


def measure_size(client: Client, size: int, options: argparse.Namespace) -> None:
    scores = {"score_type": options.scores, "noise_fraction": 0.2, "tag_count": options.tags}
    workloads = {
        f"{name}-{size}": Workload(
            worker_count=size, true_value=value, **(scores if options.scores != "none" else {})
        )
        for name, value in (("a", 0.7), ("b", 0.675))
    }
    a, b = workloads
    for run_id, workload in workloads.items():
        fill_run(client, run_id, workload)
    print(f"  on {client.get_run(a).nodes} and {client.get_run(b).nodes}")
    time_call("compare, open", lambda: client.compare(a, b, confidence=0.9))
    for run_id in workloads:
        client.seal(run_id, allow_incomplete=True)
    time_call("just sealed", lambda: client.compare(a, b, confidence=0.91))
    for index in range(options.repeats):
        wait_until_archived(client)
        time_call("archived", partial(client.compare, a, b, confidence=0.8 + index / 1e3))
    time_call("once more", lambda: client.compare(a, b, confidence=0.7))
    time_call("missing, sealed", lambda: check_missing_worker(client, a, f"worker-{size}"))
    wait_until_archived(client)
    command = [sys.executable, "-m", "forkline", "compare", a, b, "--allow-incomplete"]
    started_at = time.perf_counter()
    peak_kib = int(subprocess.check_output([sys.executable, "-c", PEAK_MEMORY_SCRIPT, *command]))
    print(
        f"  {'forkline compare':<16}{time.perf_counter() - started_at:8.2f} s, {peak_kib >> 10} MiB"
    )
    if size <= MAX_VERIFIED_SIZE:
        records = [map(msgspec.json.decode, generate_lines(w)) for w in workloads.values()]
        offline = compare(records[0], records[1])
        actual = client.compare(a, b)
        assert msgspec.structs.replace(actual, a=offline.a, b=offline.b) == offline


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("sizes", type=int, nargs="*", default=[40_000, 400_000])
    add("--scores", choices=["none", "pass-fail", "graded"], default="pass-fail")
    add("--tags", type=int, default=12, help="values of the tag repo")
    add("--groups", type=int, default=1, help="of three nodes; with two, the runs share no node")
    add("--processes", type=int, default=2, help="cores that each node is sized for")
    add("--repeats", type=int, default=3)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(
            directory,
            3 * options.groups,
            processes=options.processes,
            node_arguments=["--replication-factor=3"],
        ) as cluster,
        Client(cluster.urls) as client,
    ):
        os.environ["FORKLINE_URL"] = ",".join(cluster.urls)
        for size in options.sizes:
            print(f"{size:,} workers", flush=True)
            measure_size(client, size, options)


if __name__ == "__main__":
    main()
