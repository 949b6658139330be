"""Time of `forkline compare` right after a seal, against a baseline that no reducer holds.

All nodes restart after the baseline's seal, and one of the three then stays down.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec
import psutil

from benchmarks import generator
from forkline import Client
from forkline.client.batches import join_lines
from forkline.node.local_cluster import LocalCluster
from forkline.schema import Roster

SHAPES = (*generator.EVALUATION_SHAPES, "no-lineage", "private-tests")
SHARED_TEST_COUNT = 180
IDLE_SECONDS = 10  # for the archive and the summary


def generate_lines(spec: generator.RunSpec, shape: str) -> Iterator[bytes]:
    """The last two of SHAPES are variants of the realistic one."""
    if shape in generator.EVALUATION_SHAPES:
        yield from generator.generate_record_lines(spec)
        return
    for record in generator.generate_records(spec):
        if shape == "no-lineage":
            del record["lineage"]
        for field in ("scores", "tags") if shape == "private-tests" else ():
            record[field] = {
                test + record["worker_id"] * (index >= SHARED_TEST_COUNT): value
                for index, (test, value) in enumerate(record[field].items())
            }
        yield msgspec.json.encode(record)


def seal_run(client: Client, run_id: str, shape: str, is_declared: bool, size: int) -> None:
    evaluation = generator.Evaluation(
        shape=shape if shape in generator.EVALUATION_SHAPES else "realistic",
        planned_worker_count=size,
        suite_seed=5,
        declarations=generator.DECLARATIONS * is_declared,
        is_baseline=run_id == "baseline",
    )
    spec = generator.RunSpec(run_id, len(run_id), "shared", size, evaluation=evaluation)
    config = generator.generate_run_config(spec) | {"auto_seal": False}
    config["roster"] = msgspec.convert(config["roster"], Roster | list[str])
    client.create_run(run_id, **config)
    client.submit_batches(run_id, join_lines(map(bytes.strip, generate_lines(spec, shape))))
    client.get_result(run_id)
    client.seal(run_id, allow_incomplete=True)


def time_gate(cluster: LocalCluster) -> str:
    """Describe one gate. Its CPU time is that of all reducers from the seal's reply on."""
    pids = (cluster.read_role_pids(index).items() for index in (0, 1))
    reducers = [psutil.Process(pid) for items in pids for role, pid in items if "reducer" in role]
    command = [sys.executable, "-m", "forkline", "compare", "candidate", "baseline", "--json"]
    command += ["--at-least=0", "--url", ",".join(cluster.urls)]

    def read_times() -> tuple[float, float]:
        return time.perf_counter(), sum(sum(item.cpu_times()[:2]) for item in reducers)

    start = read_times()
    report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
    seconds, cpu_seconds = (end - begin for begin, end in zip(start, read_times(), strict=True))
    return f"{seconds:.2f} s, {cpu_seconds:.2f} s of CPU: {report['decision']}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shapes", nargs="*", default=generator.EVALUATION_SHAPES, help=str(SHAPES))
    parser.add_argument("--workers", type=int, default=40_000)
    parser.add_argument("--declared", action="store_true", help="use all declarations")
    parser.add_argument("--base-port", type=int, default=0)
    options = parser.parse_args()
    for shape in options.shapes:
        with (
            tempfile.TemporaryDirectory() as directory,
            LocalCluster(Path(directory), base_port=options.base_port, processes=2) as cluster,
            Client(cluster.urls) as client,
        ):
            seal_run(client, "baseline", shape, options.declared, options.workers)
            time.sleep(IDLE_SECONDS)
            for index in range(3):
                cluster.kill_node(index)
                cluster.restart_node(index)
            cluster.kill_node(2)
            sizes = [path.stat().st_size for path in Path(directory).glob("node-0/summaries/*")]
            seal_run(client, "candidate", shape, options.declared, options.workers)
            print(
                f"{shape}: {time_gate(cluster)}; summary of {sum(sizes) / 1e6:.1f} MB", flush=True
            )


if __name__ == "__main__":
    main()
