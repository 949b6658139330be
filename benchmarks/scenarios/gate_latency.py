"""Time of `forkline check` and `compare` on sealed runs that lack 0.4% of their workers."""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np

from forkline import Client
from forkline.node.local_cluster import LocalCluster

TRIAL_COUNT, FORK_COUNT, SHARED_COUNT, PRIVATE_COUNT = 8, 16, 180, 20
MISSING_FRACTION = 0.004


def generate_records(shape: str, worker_count: int, seed: int) -> Iterator[dict[str, Any]]:
    """Yield one trial of a test for each worker, or 200 tests. A higher `seed` scores higher."""
    effects = np.random.default_rng(0).normal(0, 1.5, SHARED_COUNT + PRIVATE_COUNT * worker_count)
    rng = np.random.default_rng(seed)
    for worker in rng.permutation(worker_count)[round(MISSING_FRACTION * worker_count) :].tolist():
        if shape == "single-task":
            tests = [fork := worker // TRIAL_COUNT]
        else:
            first, fork = SHARED_COUNT + PRIVATE_COUNT * worker, worker % FORK_COUNT
            tests = [*range(SHARED_COUNT), *range(first, first + PRIVATE_COUNT)]
        passes = (0.4 * seed + effects[tests] + rng.normal(size=len(tests)) > 0).tolist()
        yield {
            "worker_id": f"w{worker}",
            "lineage": ["root", f"fork-{fork}"],
            "scores": {f"t{test}": score for test, score in zip(tests, passes, strict=True)},
        }


def time_gate(url: str, *arguments: str) -> None:
    """Print the wall time of the first call and of a repetition, and the decision."""
    command, seconds = [sys.executable, "-m", "forkline", *arguments, "--json", "--url", url], []
    for _ in range(2):
        started_at = time.perf_counter()
        process = subprocess.run(command, stdout=subprocess.PIPE, check=False)
        seconds.append(time.perf_counter() - started_at)
    report = json.loads(process.stdout)
    print(
        f"  {arguments[0]:<8}{seconds[0]:6.2f} s, again {seconds[1]:5.2f} s: {report['decision']}, "
        f"lower bound {report['gate_interval']['lower']:.4f}, moved by "
        f"{report['missing']['lower_shift']:.4f}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sizes", type=int, nargs="*", default=[1000, 40_000])
    parser.add_argument("--shapes", nargs="+", default=["single-task", "200-tests"])
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory)) as cluster,
        Client(cluster.urls) as client,
    ):
        for shape in options.shapes:
            for size in options.sizes:
                print(f"{shape}, {size:,} workers")
                baseline, candidate = run_ids = [f"{shape}-{size}-{seed}" for seed in (1, 2)]
                for seed, run_id in enumerate(run_ids, start=1):
                    client.create_run(run_id, expected_workers=size)
                    client.submit_many(run_id, generate_records(shape, size, seed))
                    client.seal(run_id, allow_incomplete=True)
                url = ",".join(cluster.urls)
                time_gate(url, "check", candidate, "--at-least=0.5")
                time_gate(url, "compare", candidate, baseline, "--at-least=0")


if __name__ == "__main__":
    main()
