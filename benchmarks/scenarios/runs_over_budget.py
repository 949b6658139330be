"""Reads and seals runs whose indexes exceed the nodes' memory budget, and verifies the results."""

import argparse
import json
import random
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any

import forkline
from benchmarks.report import print_figures
from forkline.node.local_cluster import LocalCluster

# The tests and the metrics of a record. Every test belongs to one worker.
SHAPES = {"metrics": (1, 64), "tests": (200, 1)}
SUBMISSION_RECORD_COUNT = 1000
SAMPLING_INTERVAL_SECONDS = 0.02
TIMEOUT_SECONDS = 600


def generate_records(shape: str, worker_count: int) -> Iterator[dict[str, Any]]:
    rng, (test_count, metric_count) = random.Random(0), SHAPES[shape]
    metrics = [f"m{index}" for index in range(metric_count)]
    for index in range(worker_count):
        tests = (f"t{index}-{test}" for test in range(test_count))
        yield {
            "worker_id": f"w{index}",
            "lineage": ["snapshot", f"fork-{index % 20}"],
            "scores": {test: {name: rng.getrandbits(1) for name in metrics} for test in tests},
        }


def read_anonymous_mib(pid: int) -> int:
    """Return the resident memory of a process that the kernel cannot reclaim."""
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("RssAnon")) // 1024


def measure_calls(
    call: Callable[[str], forkline.Result], run_ids: list[str], reducer_pids: list[int]
) -> tuple[list[forkline.Result], float, int]:
    """Call concurrently. Return the results, the seconds, and the largest reducer's peak MiB."""
    started_at, peak_mib = time.perf_counter(), 0
    with ThreadPoolExecutor(len(run_ids)) as executor:
        futures = [executor.submit(call, run_id) for run_id in run_ids]
        while wait(futures, SAMPLING_INTERVAL_SECONDS).not_done:
            peak_mib = max(peak_mib, *map(read_anonymous_mib, reducer_pids))
    return [future.result() for future in futures], time.perf_counter() - started_at, peak_mib


def measure_runs(
    client: forkline.Client, reducer_pids: list[int], options: argparse.Namespace
) -> dict[str, Any]:
    """Read every run without its last record, and then seal it."""
    figures: dict[str, Any] = {"idle_mib": max(map(read_anonymous_mib, reducer_pids))}
    records = list(generate_records(options.shape, options.workers))
    config: dict[str, Any] = {"metric": "m0"}
    if options.roster:
        config["roster"] = [
            {"worker_id": item["worker_id"], "tests": list(item["scores"])} for item in records
        ]
    run_ids = [f"run-{index}" for index in range(options.runs)]
    for run_id in run_ids:
        client.create_run(run_id, **config)
    steps: list[tuple[str, Callable[[str], forkline.Result], int, int]] = [
        ("read", client.get_result, 0, len(records) - 1),
        ("seal", client.seal, len(records) - 1, len(records)),
    ]
    for name, call, first, end in steps:
        for start in range(first, end, SUBMISSION_RECORD_COUNT):
            batch = records[start : min(start + SUBMISSION_RECORD_COUNT, end)]
            for run_id in run_ids:
                client.submit_many(run_id, batch)
        results, seconds, peak_mib = measure_calls(call, run_ids, reducer_pids)
        figures |= {f"{name}_s": round(seconds, 1), f"{name}_peak_mib": peak_mib}
        expected = forkline.pool(records[:end], **config)
        for result in results:
            assert (result.interval, result.metrics) == (expected.interval, expected.metrics)
            assert result.record_set_digest == expected.record_set_digest
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shape", choices=SHAPES, default="metrics")
    parser.add_argument("--workers", type=int, default=40_000)
    parser.add_argument("--runs", type=int, default=1, help="read and sealed concurrently")
    parser.add_argument("--roster", action="store_true", help="list each worker's tests")
    parser.add_argument("--memory-budget-gib", type=float, default=0.125)
    parser.add_argument("--base-port", type=int, default=0, help="0 chooses free ports")
    options = parser.parse_args()
    arguments = [f"--memory-budget-gib={options.memory_budget_gib}"]
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(
            directory, 3, processes=2, base_port=options.base_port, node_arguments=arguments
        ) as cluster,
        forkline.Client(cluster.urls, timeout_seconds=TIMEOUT_SECONDS) as client,
    ):
        paths = Path(directory).glob("*/processes.json")
        reducer_pids = [json.loads(path.read_text())["reducer-0"] for path in paths]
        print_figures(measure_runs(client, reducer_pids, options))


if __name__ == "__main__":
    main()
