"""Compares reduce designs on real reducer processes; see journal/reduce-partitions.md.

One reducer against evidence partitions, and indexing while the run is open against indexing at the
seal. Three replicas serve a fixed log, so ingest takes no CPU. Every result is checked.

    python -m experiments.reduce_designs --workers 40000 --patterns shared zipf
"""

import argparse
import asyncio
import contextlib
import functools
import multiprocessing
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import msgspec
import psutil

from forkline.node.linux import retain_freed_memory
from forkline.reduce.partitions.tree import TreeNode
from forkline.replication.messages import OpenStream
from tests.reduce.harness import STREAM, ReduceCluster, generate_records, wait_until

upward_bytes = multiprocessing.Value("q", 0)


def prepare_child(niceness: int, _endpoint) -> None:
    """Configure a process as a node would, and count the replies that go up the tree."""
    os.nice(niceness)
    retain_freed_memory()
    answer_round = TreeNode.answer_round

    async def answer_and_count(self, request):
        sums = await answer_round(self, request)
        if request.partitions[0] != 0:
            with upward_bytes.get_lock():
                upward_bytes.value += len(msgspec.msgpack.encode(sums))
        return sums

    TreeNode.answer_round = answer_and_count


async def measure_read(cluster, partition_count, is_indexed_early, expected, is_saturated):
    """Return (seconds, CPU seconds, resident bytes, bytes up the tree) of one fresh read."""
    selection = cluster.select(partition_count=partition_count)
    record_count = len(cluster.list_records(selection))
    upward_bytes.value = 0
    async with cluster.start() as client:
        processes = [
            psutil.Process(process.pid)
            for endpoint, process in cluster.processes.items()
            if endpoint.role != "archiver"
        ]
        unique_bytes_before = sum(process.memory_full_info().uss for process in processes)
        # A first reduce pays for the connections and for copy-on-write after the fork.
        other_stream = msgspec.structs.replace(STREAM, stream_id="other#0")
        first_batch = {next(iter(selection.batches)): [0, 1]}
        small = cluster.select(first_batch, other_stream, partition_count=3)
        await client.compute_result(small, "provisional")
        upward_bytes.value, cpu_before = 0, count_cpu_seconds(processes)
        if is_indexed_early:
            item = OpenStream(STREAM, selection.config, selection.batches, record_count, 1)
            for replica in cluster.replicas.values():
                replica.open_streams = [item]
            await wait_until(lambda: count_cpu_seconds(processes) > cpu_before + 0.05)
            await wait_until_idle(processes)
        with saturate_cores(os.sched_getaffinity(0) if is_saturated else ()):
            await asyncio.sleep(0.2)
            start = time.perf_counter()
            result = await client.compute_result(selection, "provisional")
            seconds = time.perf_counter() - start
        assert result == expected
        unique_bytes = sum(process.memory_full_info().uss for process in processes)
        cpu_seconds = count_cpu_seconds(processes) - cpu_before
        return seconds, cpu_seconds, unique_bytes - unique_bytes_before, upward_bytes.value


@contextlib.contextmanager
def saturate_cores(cores):
    """Keep each of `cores` busy at normal priority, as ingest does at its peak."""
    with contextlib.ExitStack() as stack:
        for core in cores:
            process = stack.enter_context(subprocess.Popen([sys.executable, "-c", "while 1: pass"]))
            stack.callback(process.kill)
            os.sched_setaffinity(process.pid, [core])
        yield


def count_cpu_seconds(processes) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in processes)


async def wait_until_idle(processes) -> None:
    previous = -1.0
    while (current := count_cpu_seconds(processes)) > previous + 0.02:
        previous = current
        await asyncio.sleep(0.3)


def compare_designs(options: argparse.Namespace, pattern: str, directory: Path) -> None:
    records = generate_records(options.workers, pattern=pattern, ids_per_record=options.ids)
    prepare = functools.partial(prepare_child, options.niceness)
    cluster = ReduceCluster(directory, records, prepare, batch_size=options.batch_size)
    expected = cluster.pool_offline(cluster.select())
    for partition_count in options.partitions:
        for is_indexed_early in True, False:
            samples = [
                asyncio.run(
                    measure_read(
                        cluster, partition_count, is_indexed_early, expected, options.saturate
                    )
                )
                for _ in range(options.repeats)
            ]
            seconds, cpu_seconds, size, upward = map(statistics.median, zip(*samples, strict=True))
            print(
                f"{pattern:9} P={partition_count} indexed {'open' if is_indexed_early else 'seal'}:"
                f" {seconds * 1e3:6.0f} ms,"
                f" {cpu_seconds / len(records) * 1e6:5.1f} us CPU a record,"
                f" {size / 1e6:5.0f} MB, {upward / 1e6:6.2f} MB up the tree",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=40_000)
    parser.add_argument("--ids", type=int, default=200)
    parser.add_argument("--batch-size", type=int, default=10)
    parser.add_argument(
        "--patterns", nargs="+", default=["shared", "inherited", "zipf", "distinct"]
    )
    parser.add_argument("--partitions", nargs="+", type=int, default=[1, 3])
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--niceness", type=int, default=0)
    parser.add_argument("--saturate", action="store_true", help="busy loops on all cores")
    options = parser.parse_args()
    for pattern in options.patterns:
        with tempfile.TemporaryDirectory() as directory:
            compare_designs(options, pattern, Path(directory))


if __name__ == "__main__":
    main()
