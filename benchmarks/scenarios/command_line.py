"""Time of each bulk operation through the CLI, the client, HTTP and the library, by run size."""

import argparse
import os
import resource
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from functools import partial
from itertools import cycle, islice
from pathlib import Path
from typing import Any

import msgspec

import forkline
from benchmarks.generator import RunSpec, Shape, build_generator, generate_record_lines
from forkline import Client
from forkline.node.local_cluster import LocalCluster
from forkline.synthetic.generator import RecordGenerator
from forkline.synthetic.workload import Workload

MAX_DICT_COUNT = 40_000  # A dict with 200 IDs takes 25 KB, so larger runs rename these.
MAX_TABLE_RECORD_COUNT = 15_000  # Each has 200 rows.
DEEP_WORKER_COUNT = 15_000


def write_records(path: Path, record_count: int, has_scores: bool) -> None:
    """Write records of 200 IDs, 90% of them shared."""
    workload = Workload(
        worker_count=record_count,
        reexecution_fraction=0,
        score_type="pass-fail" if has_scores else "none",
    )
    generator = RecordGenerator(workload)
    with path.open("wb") as file:
        file.writelines(
            line + b"\n" for line in generator.generate_lines(generator.plan_executions())
        )


def read_caller_cpu_time() -> float:
    """Return the CPU seconds of this process and of the commands that have ended."""
    return time.process_time() + sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def time_call(name: str, call: Callable[[], object]) -> None:
    """Print the wall time of `call`, and its CPU time without that of the cluster."""
    started_at, cpu_time = time.perf_counter(), read_caller_cpu_time()
    call()
    wall_time, cpu_time = time.perf_counter() - started_at, read_caller_cpu_time() - cpu_time
    print(f"  {name:<24}{wall_time:8.2f} s, CPU {cpu_time:6.2f} s", flush=True)


def run_command(*arguments: str) -> bytes:
    """Return the output of `forkline`."""
    return subprocess.check_output([sys.executable, "-m", "forkline", *arguments])


def measure_commands(run_id: str, path: Path) -> None:
    """Time the commands, and check that the file, the run and its export pool alike."""
    export_path, amended_id = path.with_name("export.jsonl"), f"{run_id}-amended"
    commands = {
        "pool": ["pool", str(path)],
        "runs submit": ["runs", "submit", run_id, str(path), "--create"],
        "runs seal": ["runs", "seal", run_id],
        "check": ["check", run_id, "--at-least", "0"],
        "runs explain": ["runs", "explain", run_id],
        "cluster backup": ["cluster", "backup", str(path.with_name("backup"))],
        "runs export": ["runs", "export", run_id, "--output", str(export_path)],
        "runs amend": ["runs", "amend", run_id, amended_id, "--exclude-worker", "worker-7"],
        "compare": ["compare", run_id, amended_id],
        "compare files": ["compare", str(path), str(export_path)],
    }
    for name, arguments in commands.items():
        time_call(name, partial(run_command, *arguments))
    sources = [["pool", str(path)], ["pool", str(export_path)], ["runs", "seal", run_id]]
    results = [msgspec.json.decode(run_command(*source, "--json")) for source in sources]
    assert all(result["interval"] == results[0]["interval"] for result in results), results
    export_path.unlink()


def measure_id_formats(path: Path, record_count: int) -> None:
    """Time `forkline pool` of the main job's records of means, by the format of their IDs."""
    build_generator()
    for id_format in ("sha256", "name"):
        spec = RunSpec("ids", 0, "shared", record_count, Shape(ids=id_format))
        with path.open("wb") as file:
            file.writelines(generate_record_lines(spec))
        time_call(f"pool, {id_format} IDs", partial(run_command, "pool", str(path)))
    path.unlink()


def measure_table(run_id: str, path: Path) -> None:
    """Time the export of a scored run as a table, and the pooling of that."""
    time_call("runs export, CSV", partial(run_command, "runs", "export", run_id, "-o", str(path)))
    time_call("pool, CSV", partial(run_command, "pool", str(path)))


def download_url(url: str) -> None:
    """Read and discard a reply."""
    with urllib.request.urlopen(url) as reply:
        while reply.read(2**20):
            pass


def measure_python(client: Client, url: str, path: Path, record_count: int) -> None:
    """Time `forkline.pool` and `submit_many` of dicts, and the exports of that run."""
    with path.open("rb") as file:
        dicts = [msgspec.json.decode(line) for line in islice(file, MAX_DICT_COUNT)]

    def iterate_dicts() -> Iterator[dict[str, Any]]:
        for index, fields in enumerate(islice(cycle(dicts), record_count)):
            yield fields | {"worker_id": f"worker-{index}"}

    forkline.pool(dicts[:10])  # loads the kernels
    time_call("forkline.pool", lambda: forkline.pool(iterate_dicts()))
    client.create_run("dicts", expected_workers=record_count)
    time_call("submit_many", lambda: client.submit_many("dicts", iterate_dicts()))
    client.seal("dicts")
    time_call("export_ndjson", lambda: sum(map(len, client.export_ndjson("dicts"))))
    time_call("GET records", partial(download_url, f"{url}/v1/runs/dicts/records"))


def measure_deep_lineages(client: Client) -> None:
    """Time the seal of workers that share only the root of their 256 ancestors."""
    records = (
        {
            "worker_id": f"worker-{index}",
            "scores": {f"test-{index}": index % 2},
            "lineage": ["root", *(f"fork-{index}-{depth}" for depth in range(255))],
        }
        for index in range(DEEP_WORKER_COUNT)
    )
    client.create_run("deep")
    time_call("deep lineages, submit", lambda: client.submit_many("deep", records))
    time_call("deep lineages, seal", lambda: client.seal("deep"))


def measure_size(directory: Path, record_count: int, has_scores: bool) -> None:
    """Time everything on a new cluster, and the restore of its backup on another."""
    path = directory / "records.jsonl"
    measure_id_formats(path, record_count)
    write_records(path, record_count, has_scores)
    with LocalCluster(directory / "source") as cluster:
        os.environ["FORKLINE_URL"] = ",".join(cluster.urls)
        measure_commands("commands", path)
        if has_scores and record_count <= MAX_TABLE_RECORD_COUNT:
            measure_table("commands", directory / "scores.csv")
        with Client() as client:
            measure_python(client, cluster.urls[0], path, record_count)
            if record_count <= DEEP_WORKER_COUNT:
                measure_deep_lineages(client)
    with LocalCluster(directory / "target") as cluster:
        os.environ["FORKLINE_URL"] = ",".join(cluster.urls)
        backup = str(directory / "backup")
        time_call("cluster restore", partial(run_command, "cluster", "restore", backup))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sizes", type=int, nargs="*", default=[100, 40_000, 400_000])
    parser.add_argument("--scores", action="store_true", help="pass/fail scores instead of means")
    options = parser.parse_args()
    time_call("--help", lambda: run_command("--help"))
    for size in options.sizes:
        print(f"{size:,} records")
        with tempfile.TemporaryDirectory() as directory:
            measure_size(Path(directory), size, options.scores)


if __name__ == "__main__":
    main()
