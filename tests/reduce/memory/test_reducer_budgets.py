"""The stated budgets bound every path, and one run's work blocks no other."""

import asyncio
import itertools
import multiprocessing
import os
import random
import signal
import time
import tracemalloc

import numpy as np
from msgspec.structs import replace

from forkline.errors import UnavailableError
from forkline.pooling import methods
from forkline.pooling.numerics.arrays import MappingPool
from forkline.pooling.pool import encode_records
from forkline.reduce import dispatch
from forkline.reduce.memory import index_cache, reducer_heap
from forkline.reduce.partition_placement import list_candidate_nodes
from forkline.settings import MIB
from forkline.utils.concurrency import retry_until_available
from tests.reduce.harness import (
    ORIGINS,
    ROOT_NODE,
    STREAM,
    ReduceCluster,
    generate_records,
    wait_until,
)

# For how long an answer is awaited while another run's work is held.
BLOCKED_SECONDS = 60
TIMEOUT_SECONDS = 120
BUDGET_BYTES = 64 * MIB


class HeldReduces:
    """Counts the reduces of forked reducers, and holds those of up to `record_count` records."""

    def __init__(self, monkeypatch, record_count):
        def compute_held_result(columns, options):
            if os.getpid() != parent_pid:
                self.count.value += 1
                while len(columns.estimates) <= record_count and not self.is_released.value:
                    time.sleep(0.01)
            return (yield from compute_result(columns, options))

        self.count, self.is_released = multiprocessing.RawValue("q"), multiprocessing.RawValue("b")
        compute_result, parent_pid = methods.compute_result, os.getpid()
        monkeypatch.setattr(methods, "compute_result", compute_held_result)
        monkeypatch.setattr(dispatch, "MIN_HEDGE_DELAY_SECONDS", TIMEOUT_SECONDS)


def test_small_partitioned_read_does_not_wait_for_that_of_another_run(tmp_path, monkeypatch):
    cluster = ReduceCluster(tmp_path, generate_records(50))
    reduces = HeldReduces(monkeypatch, 5)
    streams = (replace(STREAM, stream_id=f"other-{index}#0") for index in itertools.count())
    other_stream = next(s for s in streams if list_candidate_nodes(s, 0)[0] == ROOT_NODE)
    options = {"partition_count": 2}
    held = cluster.select({ORIGINS[0]: [0, 1]}, **options)
    other = cluster.select(stream=other_stream, **options)

    async def read_both():
        async with cluster.start() as client:
            reads = [asyncio.create_task(client.compute_result(held, "provisional"))]
            await wait_until(lambda: reduces.count.value)
            reads.append(asyncio.create_task(client.compute_result(other, "provisional")))
            done, _ = await asyncio.wait(reads[1:], timeout=BLOCKED_SECONDS)
            reduces.is_released.value = True
            await asyncio.gather(*reads)
            return done

    assert asyncio.run(read_both()), "the read waited for that of the other run"


def test_backlog_of_expired_reads_ends_with_its_cause(tmp_path, monkeypatch):
    cluster = ReduceCluster(tmp_path, generate_records(100), batch_size=1, reduce_timeout_seconds=2)
    reduces = HeldReduces(monkeypatch, 40)
    selections = [cluster.select({ORIGINS[0]: [0, end]}) for end in range(1, 41)]

    async def count_late_reduces():
        async with cluster.start() as client:
            reads = (client.compute_result(selection, "provisional") for selection in selections)
            errors = await asyncio.gather(*reads, return_exceptions=True)
            assert all(isinstance(error, UnavailableError) for error in errors)
            await wait_until(lambda: reduces.count.value)
            started_count, reduces.is_released.value = reduces.count.value, True
            await retry_until_available(
                lambda: client.compute_result(cluster.select(), "provisional")
            )
            return reduces.count.value - started_count - 1

    count = asyncio.run(count_late_reduces())
    assert count < 10, f"{count} reduces began after their reads had timed out"


def measure_peak_bytes(directory, monkeypatch, records, read):
    """Return the most memory that the root reducer had allocated during `read(cluster, client)`."""

    def trace_allocations(endpoint):
        def report_peak(*_):
            peak_size.value = tracemalloc.get_traced_memory()[1]

        signal.signal(signal.SIGUSR1, report_peak)
        tracemalloc.start()

    async def read_and_measure():
        async with cluster.start() as client:
            await read(cluster, client)
            cluster.send_signal(ROOT_NODE, "reducer-0", signal.SIGUSR1)
            await wait_until(lambda: peak_size.value)

    monkeypatch.setattr(reducer_heap, "prefault_heap", lambda size: None)  # documented free pages
    monkeypatch.setattr(dispatch, "MIN_HEDGE_DELAY_SECONDS", TIMEOUT_SECONDS)
    peak_size = multiprocessing.RawValue("q")
    # tracemalloc sees NumPy's own arrays, but no memory mapping.
    monkeypatch.setattr(
        MappingPool, "allocate_bytes", lambda _, size: (np.zeros(size, np.uint8), False)
    )
    stored = list(encode_records(records))
    cluster = ReduceCluster(
        directory, stored, trace_allocations, 500, memory_budget_bytes=BUDGET_BYTES
    )
    asyncio.run(read_and_measure())
    return peak_size.value


def test_partitions_of_a_scored_run_stay_within_the_memory_budget(tmp_path, monkeypatch):
    def read_result(cluster, client):
        selection = cluster.select(partition_count=64)
        return client.compute_result(selection, "provisional")

    rng = random.Random(0)
    records = [
        {
            "worker_id": f"w{index}",
            "lineage": ["snapshot", f"fork-{index % 20}"],
            "scores": {f"t{index}": {f"m{metric}": rng.getrandbits(1) for metric in range(8)}},
        }
        for index in range(4000)
    ]
    peak_bytes = measure_peak_bytes(tmp_path, monkeypatch, records, read_result)
    assert peak_bytes <= BUDGET_BYTES, f"{peak_bytes=}, {BUDGET_BYTES=}"


def test_run_that_exceeds_the_budget_of_all_reducers_stays_within_it(tmp_path, monkeypatch):
    async def read_result(cluster, client):
        result = await client.compute_result(cluster.select(), "provisional")
        assert result == cluster.pool_offline(cluster.select())

    monkeypatch.setattr(index_cache, "MIN_INDEX_LIMIT_BYTES", BUDGET_BYTES // 2)
    rng = random.Random(0)
    records = (
        {
            "worker_id": f"w{index}",
            "lineage": ["snapshot", f"fork-{index % 20}"],
            "scores": {f"t{index}-{test}": rng.getrandbits(1) for test in range(200)},
        }
        for index in range(15_000)
    )
    peak_bytes = measure_peak_bytes(tmp_path, monkeypatch, records, read_result)
    # tracemalloc also counts the unwritten capacity of an array, which is up to half of it.
    assert peak_bytes <= 2 * BUDGET_BYTES, f"{peak_bytes=}, {BUDGET_BYTES=}"


def test_explanation_with_many_tags_stays_within_the_memory_budget(tmp_path, monkeypatch):
    def read_document(cluster, client):
        return client.compute_explanation(cluster.select(cluster_by="repo"), "provisional")

    rng = random.Random(0)
    tags = {
        f"t{index}": {"repo": f"r{index % 500}"} | {f"g{n}": rng.choice("ny") for n in range(15)}
        for index in range(2000)
    }
    records = (
        {
            "worker_id": f"w{index}",
            "lineage": ["snapshot"],
            "scores": {test_id: rng.getrandbits(1) for test_id in test_ids},
            "tags": {test_id: tags[test_id] for test_id in test_ids},
        }
        for index, test_ids in enumerate(rng.sample(list(tags), 200) for _ in range(1500))
    )
    peak_bytes = measure_peak_bytes(tmp_path, monkeypatch, records, read_document)
    assert peak_bytes <= BUDGET_BYTES, f"{peak_bytes=}, {BUDGET_BYTES=}"
