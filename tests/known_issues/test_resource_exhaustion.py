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

from forkline.concurrency import retry_until_available
from forkline.errors import UnavailableError
from forkline.pooling import methods
from forkline.pooling.index.arrays import MappingPool
from forkline.pooling.pool import encode_records
from forkline.reduce import dispatch, reducer_heap
from forkline.reduce.partition_placement import list_candidate_nodes
from forkline.settings import MIB
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.reduce.harness import (
    ORIGINS,
    ROOT_NODE,
    STREAM,
    ReduceCluster,
    generate_records,
    wait_until,
)

# For how long an answer is awaited while another run's work is held.
BLOCKED_SECONDS = 5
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


@xfail_with_trigger("a reducer computes one read with a partition_count at a time")
def test_small_partitioned_read_does_not_wait_for_that_of_another_run(
    tmp_path, monkeypatch, has_trigger
):
    cluster = ReduceCluster(tmp_path, generate_records(50))
    reduces = HeldReduces(monkeypatch, 5)
    streams = (replace(STREAM, stream_id=f"other-{index}#0") for index in itertools.count())
    other_stream = next(s for s in streams if list_candidate_nodes(s, 0)[0] == ROOT_NODE)
    options = {"partition_count": 2 if has_trigger else None}
    held = cluster.select({ORIGINS[0]: [0, 1]}, **options)
    other = cluster.select(stream=other_stream, **options)

    async def read_both():
        async with cluster.start() as client:
            reads = [asyncio.create_task(client.compute_result(held, "provisional"))]
            await wait_until(lambda: reduces.count.value)
            reads.append(asyncio.create_task(client.compute_result(other, "provisional")))
            timeout_seconds = BLOCKED_SECONDS if has_trigger else TIMEOUT_SECONDS
            done, _ = await asyncio.wait(reads[1:], timeout=timeout_seconds)
            reduces.is_released.value = True
            await asyncio.gather(*reads)
            return done

    assert_correct(asyncio.run(read_both()), "the read waited for that of the other run")


@xfail_with_trigger("a reducer computes the reads in its queue after their deadlines")
def test_backlog_of_expired_reads_ends_with_its_cause(tmp_path, monkeypatch, has_trigger):
    cluster = ReduceCluster(tmp_path, generate_records(100), batch_size=1, reduce_timeout_seconds=2)
    reduces = HeldReduces(monkeypatch, 40)
    selections = [
        cluster.select({ORIGINS[0]: [0, end]}) for end in range(1, 41 if has_trigger else 2)
    ]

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
    assert_correct(count < 10, f"{count} reduces began after their reads had timed out")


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


@xfail_with_trigger("the snapshots of all partitions stay in memory until the reduce ends")
def test_partitions_of_a_scored_run_stay_within_the_memory_budget(
    tmp_path, monkeypatch, has_trigger
):
    def read_result(cluster, client):
        selection = cluster.select(partition_count=64 if has_trigger else 1)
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
    assert_correct(peak_bytes <= BUDGET_BYTES, f"{peak_bytes=}, {BUDGET_BYTES=}")


@xfail_with_trigger("an explanation holds the cells of all slices at once")
def test_explanation_with_many_tags_stays_within_the_memory_budget(
    tmp_path, monkeypatch, has_trigger
):
    def read_document(cluster, client):
        compute = client.compute_explanation if has_trigger else client.compute_result
        return compute(cluster.select(cluster_by="repo"), "provisional")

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
    assert_correct(peak_bytes <= BUDGET_BYTES, f"{peak_bytes=}, {BUDGET_BYTES=}")
