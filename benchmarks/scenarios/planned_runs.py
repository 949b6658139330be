"""Creation, progress, reads and seals of a run whose roster lists its tests, and of a plain one."""

import argparse
import contextlib
import random
import tempfile
import time
from collections.abc import Iterator
from typing import Any

import forkline
from benchmarks.report import print_figures
from forkline.node.local_cluster import LocalCluster

SHAPES = ("single-task", "shared-suite")
TRIAL_COUNT = 8
SHARED_TEST_COUNT, PRIVATE_TEST_COUNT = 180, 20
LAST_RECORD_COUNT = 100  # these are missing during the reads
INDEXING_SECONDS = 6  # longer than the tailer's interval between full listings


def generate_entries(shape: str, entry_count: int) -> Iterator[dict[str, Any]]:
    """Yield roster entries of one test and trial each, or of 200 tests."""
    shared = [f"project-{index % 32}__issue-{index}" for index in range(SHARED_TEST_COUNT)]
    for index in range(entry_count):
        entry: dict[str, Any] = {"worker_id": f"worker-{index}"}
        if shape == "single-task":
            task, trial = divmod(index, TRIAL_COUNT)
            tests = [f"project-{task % 32}__issue-{task}"]
            entry |= {"trial": f"seed-{trial}", "lineage": [f"snapshot-{task}"]}
        else:
            tests = shared + [f"project-{n}__case-{index}" for n in range(PRIVATE_TEST_COUNT)]
            entry["lineage"] = ["snapshot", f"fork-{index % 16}", f"fork-{index % 80}"]
        tags = {test: {"repo": test.partition("__")[0]} for test in tests}
        yield entry | {"tests": tests, "tags": tags}


def build_record(entry: dict[str, Any], rng: random.Random) -> dict[str, Any]:
    """Return a record that reports the tests of `entry`."""
    scores = {test: rng.random() < 0.6 for test in entry["tests"]}
    return {name: value for name, value in entry.items() if name != "tests"} | {"scores": scores}


def measure_run(
    client: forkline.Client, run_id: str, roster: list[Any], records: list[dict[str, Any]]
) -> dict[str, float]:
    """Fill and seal one run, verify its result, and return the seconds of each operation."""
    figures = {}

    @contextlib.contextmanager
    def measure(name: str) -> Iterator[None]:
        started_at = time.perf_counter()
        yield
        figures[f"{run_id}_{name}_s"] = round(time.perf_counter() - started_at, 3)

    with measure("create"):
        client.create_run(run_id, roster=roster, score_range=(0, 1))
    client.submit_many(run_id, records[:-LAST_RECORD_COUNT])
    time.sleep(INDEXING_SECONDS)
    with measure("progress"):
        assert client.get_run(run_id).missing_worker_count == LAST_RECORD_COUNT
    with measure("result"):
        client.get_result(run_id)
    client.submit_many(run_id, records[-LAST_RECORD_COUNT:])
    with measure("seal"):
        result = client.seal(run_id)
    with measure("export_roster"):
        packed = client.export_roster(run_id)
    with measure("offline"):
        expected = forkline.pool(records, roster=packed, score_range=(0, 1))
    assert (result.estimate, result.interval) == (expected.estimate, expected.interval)
    return figures


def measure_shape(client: forkline.Client, shape: str, entry_count: int) -> dict[str, float]:
    """Measure the same records under a roster of plain IDs and under one that lists tests."""
    rng, entries = random.Random(0), list(generate_entries(shape, entry_count))
    records = [build_record(entry, rng) for entry in entries]
    figures = measure_run(client, f"{shape}-ids", [item["worker_id"] for item in entries], records)
    return figures | measure_run(client, f"{shape}-tests", entries, records)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--entries", type=int, default=40_000)
    parser.add_argument("--processes", type=int, default=2, help="cores that a node is sized for")
    parser.add_argument("--base-port", type=int, default=0, help="0 chooses free ports")
    options = parser.parse_args()
    figures: dict[str, Any] = {}
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(
            directory, 3, processes=options.processes, base_port=options.base_port
        ) as cluster,
        forkline.Client(cluster.urls) as client,
    ):
        for shape in SHAPES:
            figures |= measure_shape(client, shape, options.entries)
    print_figures(figures)


if __name__ == "__main__":
    main()
