"""CPU time of equal jobs on 1 to 8 threads. `python -m experiments.interpreter_contention`."""

import functools
import random
import resource
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from forkline.node.linux import retain_freed_memory
from forkline.pooling import methods
from forkline.pooling.pool import encode_records, run_rounds
from forkline.pooling.record_chunk import iterate_chunks
from forkline.pooling.run_index import RunIndex
from forkline.records.batch import pack_batch
from forkline.reduce.process import GIL_SWITCH_INTERVAL_SECONDS
from forkline.schema import RunConfig

JOB_COUNT = 32
BATCH_SIZE = 4
OPTIONS = RunConfig().get_pooling_options()


def generate_batches(record_count: int) -> bytes:
    shared_ids = random.randbytes(190 * 32).hex(" ", 32).split()
    records = (
        {
            "worker_id": str(index),
            "estimate": random.gauss(0.7, 0.03),
            "precision": 1000.0,
            "sample_count": 200,
            "evidence": shared_ids + random.randbytes(320).hex(" ", 32).split(),
        }
        for index in range(record_count)
    )
    stored = list(encode_records(records))
    starts = range(0, record_count, BATCH_SIZE)
    return b"".join(pack_batch(stored[start : start + BATCH_SIZE]) for start in starts)


def build_index(batches: bytes) -> RunIndex:
    index = RunIndex(1)
    index.add_chunks(iterate_chunks(batches, has_batches=True))
    return index


def reduce_index(index: RunIndex) -> None:
    order = index.sort_records()
    rounds = methods.compute_result(index.build_columns(order), OPTIONS)
    run_rounds(rounds, [index.take_snapshot(order)])


def measure_jobs(name: str, jobs: list[Callable[[], object]]) -> None:
    """Run each of `jobs` repeatedly on a thread of its own."""
    jobs[0]()
    cpu_seconds, switch_count = time.process_time(), resource.getrusage(0).ru_nvcsw
    with ThreadPoolExecutor(len(jobs)) as executor:
        list(executor.map(lambda job: [job() for _ in range(JOB_COUNT // len(jobs))], jobs))
    cpu_ms = 1000 * (time.process_time() - cpu_seconds) / JOB_COUNT
    switch_count = (resource.getrusage(0).ru_nvcsw - switch_count) // JOB_COUNT
    print(f"{name}, {len(jobs)} threads: {cpu_ms:.1f} ms and {switch_count} context switches a job")


def main() -> None:
    retain_freed_memory()
    sys.setswitchinterval(GIL_SWITCH_INTERVAL_SECONDS)
    for record_count in (500, 4750):
        batches = generate_batches(record_count)
        for count in (1, 2, 4, 8):
            indexes = [build_index(batches) for _ in range(count)]
            reduces = [functools.partial(reduce_index, index) for index in indexes]
            measure_jobs(f"reduce {record_count}", [*reduces])
            measure_jobs(f"index {record_count}", [functools.partial(build_index, batches)] * count)


if __name__ == "__main__":
    main()
