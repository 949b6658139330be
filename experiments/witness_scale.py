"""Time a start and a recovery of the metadata with many stored runs.

python -m experiments.witness_scale 200000

The runs are tombstones that are written straight into a local cluster's SQLite file.
"""

import shutil
import sqlite3
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

from msgspec.structs import replace

import forkline
from forkline.metadata.model import Run, decode_value, encode_value
from forkline.metadata.registry import RUNS_PREFIX
from forkline.node.local_cluster import LocalCluster
from forkline.replication.witness_store import WITNESS_FILE_NAME


def copy_tombstone(database_path: Path, run_count: int) -> None:
    with closing(sqlite3.connect(database_path)) as connection, connection:
        query = "SELECT value, revision FROM entries WHERE key = ?"
        value, revision = connection.execute(query, (f"{RUNS_PREFIX}run".encode(),)).fetchone()
        template = decode_value(value, Run)
        for index in range(run_count):
            run_id = f"run-{index:07d}"
            stream = replace(template.streams[0], stream_id=f"{run_id}#0")
            value = encode_value(replace(template, run_id=run_id, streams=(stream,)))
            row = (f"{RUNS_PREFIX}{run_id}".encode(), value, revision - 1)
            connection.execute("INSERT INTO entries VALUES (?, ?, ?)", row)


def time_start(step: str, directory: Path, *, recover_metadata: bool = False) -> None:
    started_at = time.monotonic()
    with LocalCluster(directory, processes=1, recover_metadata=recover_metadata):
        print(f"{step}: ready after {time.monotonic() - started_at:.1f} s", flush=True)


def main() -> None:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        with (
            LocalCluster(directory, processes=1) as cluster,
            forkline.Client(cluster.urls) as client,
        ):
            client.create_run("run")
            client.delete_run("run")
        time_start("restart with one run", directory)
        copy_tombstone(directory / "metadata" / "metadata.sqlite3", int(sys.argv[1]))
        for path in directory.glob(f"*/{WITNESS_FILE_NAME}*"):
            path.unlink()
        time_start("first copy, as after an upgrade", directory)
        print(f"a node's copy: {(directory / 'node-0' / WITNESS_FILE_NAME).stat().st_size:,} bytes")
        time_start("restart", directory)
        shutil.rmtree(directory / "metadata")
        time_start("recovery", directory, recover_metadata=True)


if __name__ == "__main__":
    main()
