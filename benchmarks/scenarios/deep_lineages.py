"""Wall time of the seal of a run in which every worker has a deep lineage of its own."""

import argparse
import random
import tempfile
from functools import partial

import msgspec

from benchmarks.scenarios.command_line import time_call
from forkline import Client, pool
from forkline.node.local_cluster import LocalCluster


def build_record(
    worker: int, depth: int, has_scores: bool, rng: random.Random
) -> dict[str, object]:
    """Return a record of 18 shared and 2 private tests."""
    tests = [*map(str, range(18)), f"{worker}-a", f"{worker}-b"]
    scores = {test: int(rng.random() < 0.7) for test in tests}
    mean = {"estimate": sum(scores.values()) / 20, "precision": 95, "sample_count": 20}
    return {
        "worker_id": f"worker-{worker}",
        "lineage": [f"fork-{worker}-{level}" for level in range(depth)],
        **({"scores": scores} if has_scores else mean | {"evidence": tests}),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=15_000)
    parser.add_argument("--depth", type=int, default=256)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(directory, 3, processes=4) as cluster,
        Client(cluster.urls) as client,
    ):
        for index, name in enumerate(["means", "scores"] * options.repeats):
            run_id, rng = f"{name}-{index}", random.Random(index)
            records = [
                build_record(worker, options.depth, name == "scores", rng)
                for worker in range(options.workers)
            ]
            client.create_run(run_id)
            client.submit_many(run_id, records)
            time_call(f"seal of {name}", partial(client.seal, run_id))
            sealed = client.get_result(run_id)
            offline = msgspec.structs.replace(pool(records), run_id=run_id, state="sealed")
            assert sealed == offline


if __name__ == "__main__":
    main()
