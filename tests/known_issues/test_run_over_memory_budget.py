"""A run whose index exceeds the memory budget is acknowledged, and has no result."""

import asyncio

from msgspec.structs import replace

from forkline.errors import LimitExceededError
from forkline.reduce import index_cache
from forkline.settings import GIB, MIB, NodeSettings
from tests.known_issues.expected_failures import assert_correct, expect_no_error, xfail_with_trigger
from tests.reduce.harness import ROOT_NODE, STREAM, ReduceCluster, generate_records
from tests.reduce.test_memory_admission import build_reduction, cache, cluster

__all__ = ["cache", "cluster"]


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


@xfail_with_trigger("partitions that do not fit together are loaded again in every round")
def test_rounds_of_a_reduce_build_each_partition_at_most_twice(
    cluster, cache, monkeypatch, has_trigger
):
    async def answer_rounds():
        for partition in [0, 1, 2, 3] * 6:
            async with cache.use_snapshot(reduction, partition):
                cache.evict_indexes()

    reduction = replace(build_reduction(cluster, "a", 200), partition_count=4)
    settings = NodeSettings(name=ROOT_NODE, data_directory="", metadata_urls=())
    cache = index_cache.IndexCache(cache._reader, 2 * MIB if has_trigger else GIB, settings)
    monkeypatch.setattr(cache, "_get_spare_disk_bytes", lambda: 0)  # each load is then a build
    asyncio.run(answer_rounds())
    build_count = cluster.replicas[ROOT_NODE].located_batch_count / len(cluster.batches)
    assert_correct(build_count <= 2 * 4, f"{build_count=}")
