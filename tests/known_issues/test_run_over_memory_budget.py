"""Runs that exceed the memory budget can be unreadable, or be indexed again in each round."""
# ruff: noqa: F811

import asyncio

from msgspec.structs import replace

from forkline.errors import LimitExceededError
from forkline.reduce import index_cache
from forkline.settings import GIB
from tests.known_issues.expected_failures import assert_correct, expect_no_error, xfail_with_trigger
from tests.reduce.harness import (
    ORIGINS,
    ROOT_NODE,
    STREAM,
    ReduceCluster,
    generate_records,
)
from tests.reduce.test_memory_admission import build_reduction, cache, cluster  # noqa: F401


@xfail_with_trigger("every partition has a row for each record, and no submission counts those")
def test_stored_records_have_a_sealed_result(tmp_path, monkeypatch, has_trigger):
    monkeypatch.setattr(index_cache, "MIN_INDEX_LIMIT_BYTES", 100)
    budget_bytes = 1 if has_trigger else GIB
    reducers = ReduceCluster(tmp_path, generate_records(60), memory_budget_bytes=budget_bytes)
    selection = reducers.select(stream=replace(STREAM, state="fenced"))

    async def compute_result():
        async with reducers.start() as client:
            with expect_no_error(LimitExceededError):
                await client.compute_result(selection, "sealed")

    asyncio.run(compute_result())


@xfail_with_trigger("a reducer admits each round separately, so reduces evict each other's indexes")
def test_concurrent_reduces_build_each_index_at_most_twice(
    cluster, cache, monkeypatch, has_trigger
):
    async def reduce_runs():
        batches = {origin: [0, 15] for origin in ORIGINS}
        for stream_id in stream_ids * 8:  # the rounds of the reduces alternate
            async with cache.use_snapshot(build_reduction(cluster, stream_id, 150, batches), 0):
                cache.evict_indexes()

    monkeypatch.setattr(cache, "_get_spare_disk_bytes", lambda: 0)  # each load is then a build
    stream_ids = "abc" if has_trigger else "a"
    asyncio.run(reduce_runs())
    build_count = cluster.replicas[ROOT_NODE].located_batch_count / 30
    assert_correct(build_count <= 2 * len(stream_ids), build_count)
