"""A run whose index exceeds the memory budget is acknowledged, and has no result."""

import asyncio

from msgspec.structs import replace

from forkline.errors import LimitExceededError
from forkline.reduce import index_cache
from forkline.settings import GIB
from tests.known_issues.expected_failures import expect_no_error, xfail_with_trigger
from tests.reduce.harness import STREAM, ReduceCluster, generate_records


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
