"""The limits of a reduce above the memory budget."""

import asyncio
import faulthandler
import itertools
import os
import resource
import signal
import tracemalloc

import numpy as np

from benchmarks.scenarios.runs_over_budget import generate_records
from forkline.errors import UnavailableError
from forkline.pooling import methods
from forkline.pooling.answers.run_index import RunSnapshot
from forkline.pooling.index.record_chunk import iterate_chunks
from forkline.pooling.pool import encode_records, run_rounds
from forkline.reduce import dispatch
from forkline.reduce.memory import index_cache
from forkline.reduce.memory.array_files import ArrayFile
from forkline.reduce.memory.stream_index import StreamIndex
from forkline.rpc.transport import Endpoint
from forkline.rpc.waiting_callers import IS_CALLER_WAITING
from forkline.schema import PoolingOptions
from forkline.settings import MIB
from tests.known_issues.expected_failures import assert_correct, expect_no_error, xfail_with_trigger
from tests.reduce.harness import ROOT_NODE, ReduceCluster, create_scratch_space
from tests.reduce.memory.test_memory_admission import (
    answer_passes,
    build_competing_reductions,
    cache,
    cluster,
    set_stall_seconds,
)
from tests.reduce.memory.test_runs_over_budget import generate_metric_records

__all__ = ["cache", "cluster"]


@xfail_with_trigger("hash tables and the method's arrays by record cannot be evicted")
def test_reduce_stays_within_the_memory_budget(tmp_path, has_trigger):
    """The index and its caches may each take `limit_bytes`, an eighth of the smallest limit."""
    limit_bytes = index_cache.MIN_INDEX_LIMIT_BYTES // 8

    def measure_peak_bytes(record_count):
        stored = b"".join(encode_records(generate_records("metrics", record_count)))
        entry = StreamIndex((), 0, 1, limit_bytes, create_scratch_space(tmp_path), True)
        tracemalloc.start()
        try:
            for chunk in iterate_chunks(stored, has_batches=False):
                entry._add_chunk(record_count, chunk)
            rows = entry.index.sort_records(np.arange(record_count))
            _, columns, snapshot = entry.get_record_set(rows)
            run_rounds(methods.compute_result(columns, PoolingOptions(metric="m0")), [snapshot])
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    measure_peak_bytes(100)  # loads the kernels
    peak_bytes = measure_peak_bytes(8000 if has_trigger else 100)
    assert_correct(peak_bytes <= 2 * limit_bytes, (peak_bytes, limit_bytes))


@xfail_with_trigger("a reduce of several passes waits for the end of every earlier one")
def test_read_meets_its_deadline_beside_another_reduce(cluster, cache, monkeypatch, has_trigger):
    """The first reduce outlasts the second's deadline, which passes at its 100th check."""

    async def reduce_runs():
        await answer_passes(cache, first)
        check_counts = itertools.count(1)
        IS_CALLER_WAITING.set(lambda: next(check_counts) < 100)
        with expect_no_error(UnavailableError):
            await answer_passes(cache, second)

    first, second, _ = build_competing_reductions(cluster)
    limit_bytes = 2 * MIB if has_trigger else 64 * MIB
    cache = index_cache.IndexCache(cache._reader, limit_bytes, cache._settings)
    set_stall_seconds(monkeypatch, 600)
    asyncio.run(reduce_runs())


@xfail_with_trigger("Python cannot unwind a kernel from the handler of SIGBUS")
def test_reducer_survives_an_unreadable_page_of_a_mapped_index(tmp_path, monkeypatch, has_trigger):
    """A page past the end of its file raises SIGBUS, as one with an I/O error does."""
    query_marker, answer_query = tmp_path / "queried", RunSnapshot.answer_query
    map_bytes, files = ArrayFile.map_bytes, set()

    def record_and_map(file, min_size):
        files.add(file)
        return map_bytes(file, min_size)

    def truncate_and_answer(snapshot, query):
        if files and not query_marker.exists():
            query_marker.touch()
            for file in files if has_trigger else ():
                os.ftruncate(file._descriptor, 0)
        return answer_query(snapshot, query)

    def prepare_child(endpoint):
        if endpoint.node == ROOT_NODE:
            faulthandler.disable()
            resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
            ArrayFile.map_bytes, RunSnapshot.answer_query = record_and_map, truncate_and_answer

    async def compute_result():
        async with cluster.start() as client:
            return await client.compute_result(selection, "provisional")

    monkeypatch.setattr(index_cache, "MIN_INDEX_LIMIT_BYTES", 300_000)
    monkeypatch.setattr(dispatch, "MIN_HEDGE_DELAY_SECONDS", 120)
    records = generate_metric_records(400)
    cluster = ReduceCluster(tmp_path, records, prepare_child, memory_budget_bytes=1)
    selection = cluster.select(metric="m0", partition_count=1)
    assert asyncio.run(compute_result()) == cluster.pool_offline(selection)
    assert query_marker.exists()
    exit_code = cluster.processes[Endpoint(ROOT_NODE, "reducer-0")].exitcode
    assert_correct(exit_code != -signal.SIGBUS, exit_code)
