"""Offline pooling, explanation and export by record count, and the start-up time of `pool`."""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import get_args

import msgspec

import forkline
from forkline.node.linux import retain_freed_memory
from forkline.pooling.answers.run_index import RunIndex
from forkline.pooling.methods import compute_result
from forkline.pooling.numerics.arrays import MAPPING_POOL
from forkline.pooling.pool import LocalReduction, explain_stored, pool_stored
from forkline.records.formats.archive_writer import write_archive
from forkline.records.formats.batch import pack_batch, pack_raw_batch
from forkline.records.ingest import parse_body
from forkline.reduce.archive_builder import iterate_pages
from forkline.reduce.reducer_process import MAX_POOL_BYTES
from forkline.reduce.streams.local_storage import StreamFiles
from forkline.schema import PoolingOptions
from forkline.synthetic.generator import RecordGenerator
from forkline.synthetic.workload import EvidencePattern, ScoreType, Workload

MAX_DICT_COUNT = 50_000  # a record as Python objects takes 25 KB
RECORDS_PER_ADDITION = 500
START_SCRIPT = """
import forkline
forkline.pool(
    {"worker_id": str(n), "estimate": n, "precision": 1, "sample_count": 9, "evidence": ["e"]}
    for n in range(100)
)
"""


def measure_ms(operation: Callable[[], object], repeat_count: int) -> float:
    """Return the shortest of `repeat_count` durations."""
    durations = []
    for _ in range(repeat_count):
        start = time.perf_counter()
        operation()
        durations.append(time.perf_counter() - start)
    return round(min(durations) * 1e3, 1)


def measure_indexing(stored: list[bytes], batch_size: int, repeat_count: int) -> dict[str, float]:
    """Index batches as a reducer does, about RECORDS_PER_ADDITION records at a time."""
    batches = [pack_batch(stored[i : i + batch_size]) for i in range(0, len(stored), batch_size)]
    step = max(1, RECORDS_PER_ADDITION // batch_size)
    buffers = [b"".join(batches[i : i + step]) for i in range(0, len(batches), step)]
    sizes = []

    def build_index() -> None:
        index = RunIndex(0)
        for buffer in buffers:
            index.add_batches(buffer)
        sizes.append(round(index.size_bytes / 1e6, 1))

    duration_ms = measure_ms(build_index, repeat_count)
    return {
        "index_us_per_record": round(duration_ms * 1e3 / len(stored), 1),
        "first_index_mb": sizes[0],
        "largest_index_mb": max(sizes),
    }


def measure_workload(workload: Workload, batch_size: int, repeat_count: int) -> dict[str, float]:
    generator = RecordGenerator(workload)
    executions = generator.plan_executions()
    stored = [parse_body(line)[0] for line in generator.generate_lines(executions)]
    figures = measure_indexing(stored, batch_size, repeat_count)
    indexed = LocalReduction(stored)
    index = indexed.partitions[0][0]

    def reduce_index() -> forkline.Result:
        order = index.sort_records()
        indexed.snapshots = [index.take_snapshot(order)]
        return indexed.run_rounds(compute_result(index.build_columns(order), PoolingOptions()))

    assert reduce_index() == pool_stored(stored[::-1]) == explain_stored(stored).result
    figures |= {
        "reduce_index_ms": measure_ms(reduce_index, repeat_count),
        "pool_stored_ms": measure_ms(lambda: pool_stored(stored), repeat_count),
        "explain_stored_ms": measure_ms(lambda: explain_stored(stored), repeat_count),
    }
    if len(stored) <= MAX_DICT_COUNT:
        dicts = list(map(msgspec.json.decode, generator.generate_lines(executions)))
        figures["pool_dicts_ms"] = measure_ms(lambda: forkline.pool(dicts), repeat_count)
    with tempfile.TemporaryDirectory() as directory:
        path = str(Path(directory) / "archive")
        write_archive(path, [pack_raw_batch(stored)])
        files = StreamFiles(path, b"", {})
        figures["export_ms"] = measure_ms(lambda: all(iterate_pages([files], b"")), repeat_count)
    return figures


def measure_start(repeat_count: int) -> dict[str, float]:
    """Time a new interpreter that pools 100 records, with an empty and then a filled cache."""
    with tempfile.TemporaryDirectory() as directory:
        environment = os.environ | {"NUMBA_CACHE_DIR": directory}

        def run_script() -> None:
            subprocess.run([sys.executable, "-c", START_SCRIPT], env=environment, check=True)

        return {
            "cold_ms": measure_ms(run_script, 1),
            "warm_ms": measure_ms(run_script, repeat_count),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", nargs="+", type=int, default=[100, 40_000, 400_000])
    parser.add_argument(
        "--patterns", nargs="+", choices=get_args(EvidencePattern), default=["shared"]
    )
    parser.add_argument("--scores", choices=get_args(ScoreType), default="none")
    parser.add_argument("--depth", type=int, default=Workload().depth, help="1: a flat lineage")
    parser.add_argument("--batch-size", type=int, default=20)
    parser.add_argument("--skip-start", action="store_true", help="do not time new interpreters")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    retain_freed_memory()  # as in a reducer
    MAPPING_POOL.max_idle_bytes = MAX_POOL_BYTES
    if not options.skip_start:
        print("start", measure_start(options.repeats), flush=True)
    for pattern in options.patterns:
        for worker_count in options.workers:
            workload = Workload(
                worker_count=worker_count,
                pattern=pattern,
                score_type=options.scores,
                depth=options.depth,
            )
            print(
                pattern,
                worker_count,
                measure_workload(workload, options.batch_size, options.repeats),
                flush=True,
            )


if __name__ == "__main__":
    main()
