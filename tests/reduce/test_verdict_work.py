"""A verdict that fills in runs does bounded work, and delays no comparison of complete runs."""

import asyncio
import json
import multiprocessing
import time
from unittest import mock

import pytest
from msgspec.structs import replace

import forkline
from forkline.pooling.filling import filled_runs
from forkline.pooling.pool import encode_records
from forkline.reduce import dispatch, run_verdicts
from forkline.results import Interval
from tests.reduce.harness import ORIGINS, STREAM, ReduceCluster, wait_until

WORKER_COUNT = 50
RECORDS = [
    {"worker_id": f"w{index}", "scores": {f"t{index}-{test}": score for test in range(20)}}
    for index in range(WORKER_COUNT)
    for score in (1, 0)
]


@pytest.fixture
def cluster(tmp_path):
    return ReduceCluster(tmp_path, list(encode_records(RECORDS)), batch_size=1)


async def compare_runs(cluster, client, missing_count, state="closed"):
    a, b = (
        cluster.select(
            {origin: [0, WORKER_COUNT]},
            replace(STREAM, stream_id=f"{name}#0", state=state),
            expected_workers=WORKER_COUNT + missing_count,
            score_range=(0, 1),
        )
        for name, origin in zip("ab", ORIGINS, strict=True)
    )
    return json.loads(await client.compute_comparison(a, b, a.config.get_pooling_options()))


@pytest.mark.parametrize(("state", "limit_name"), [("closed", "SEALED"), ("open", "OPEN")])
def test_verdict_past_the_id_limit_names_the_command(cluster, monkeypatch, state, limit_name):
    # A worker counts as 40 IDs on each side, so the limit admits two missing workers.
    monkeypatch.setattr(run_verdicts, f"MAX_{limit_name}_FILL_ID_COUNT", 4200, raising=False)

    async def list_comparisons():
        async with cluster.start() as client:
            return [await compare_runs(cluster, client, count, state) for count in (2, 3)]

    below_limit, above_limit = asyncio.run(list_comparisons())
    assert below_limit["verdict"] == "a_higher", below_limit["verdict_reason"]
    assert above_limit["verdict"] == "inconclusive"
    assert "4,200 IDs; use `forkline compare`" in above_limit["verdict_reason"]


@pytest.mark.parametrize(("max_id_count", "is_refused"), [(5299, True), (5300, False)])
def test_omitted_shared_tests_count_against_the_limit(
    tmp_path, monkeypatch, max_id_count, is_refused
):
    # The records count as 4,050 IDs. One fill gives each worker of run a 25 tests, so 1,250 more.
    monkeypatch.setattr(run_verdicts, "MAX_SEALED_FILL_ID_COUNT", max_id_count)
    records = (
        {"worker_id": f"w{i}", "scores": {f"{i // 2}-{n}": score for n in range(21 - score)}}
        for i in range(WORKER_COUNT)
        for score in (1, 0)
    )
    cluster = ReduceCluster(tmp_path, list(encode_records(records)), batch_size=1)

    async def compute_comparison():
        async with cluster.start() as client:
            return await compare_runs(cluster, client, 0)

    comparison = asyncio.run(compute_comparison())
    assert comparison["verdict"] == ("inconclusive" if is_refused else "a_higher")
    assert ("exceeds a node's limit" in str(comparison.get("verdict_reason"))) == is_refused


def test_complete_runs_are_compared_during_a_fill(cluster, monkeypatch):
    def block_fill(*arguments):
        has_started.value = True
        while not may_continue.value:
            time.sleep(0.01)
        return pool_filled_runs(*arguments)

    has_started, may_continue = (multiprocessing.RawValue("b", False) for _ in range(2))
    pool_filled_runs = filled_runs.pool_filled_runs
    monkeypatch.setattr(filled_runs, "pool_filled_runs", block_fill)
    monkeypatch.setattr(dispatch, "MIN_HEDGE_DELAY_SECONDS", 120)  # another node would answer

    async def compare_concurrently():
        async with cluster.start() as client:
            blocked = asyncio.create_task(compare_runs(cluster, client, 1))
            await wait_until(lambda: has_started.value)
            complete = await asyncio.wait_for(compare_runs(cluster, client, 0), 30)
            may_continue.value = True
            assert complete["verdict"] == (await blocked)["verdict"] == "a_higher"

    asyncio.run(compare_concurrently())


def test_verdict_stops_at_the_first_fill_that_includes_zero():
    def list_wide_estimates(*arguments):
        interval = Interval(lower=-0.1, upper=1.0, confidence=0.95)
        return [replace(item, interval=interval) for item in list_estimates(*arguments)]

    list_estimates = filled_runs.list_estimates
    with mock.patch.object(filled_runs, "list_estimates", wraps=list_wide_estimates) as spy:
        comparison = forkline.compare(RECORDS[2::2], RECORDS[1::2])
    assert (comparison.verdict, spy.call_count) == ("inconclusive", 1)
