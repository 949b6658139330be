"""A node's limit on the IDs of a verdict's filled runs does not count omitted tests."""

import asyncio
import json

from msgspec.structs import replace

from forkline.pooling.pool import encode_records
from forkline.reduce import run_verdicts
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.reduce.harness import ORIGINS, STREAM, ReduceCluster

WORKER_COUNT = 200


@xfail_with_trigger("`_FillCost` omits the tests that a fill gives to every worker")
def test_omitted_shared_tests_count_against_the_limit(tmp_path, monkeypatch, has_trigger):
    # The records count as 16,200 IDs. A fill gives each worker of run a 100 tests, so 20,000 more.
    monkeypatch.setattr(run_verdicts, "MAX_SEALED_FILL_ID_COUNT", 20_000 if has_trigger else 16_000)
    records = [
        {
            "worker_id": f"w{index}",
            "scores": {f"{index // 2}-{n}": score for n in range(21 - score)},
        }
        for index in range(WORKER_COUNT)
        for score in (1, 0)
    ]
    cluster = ReduceCluster(tmp_path, list(encode_records(records)), batch_size=1)

    async def compare_runs():
        async with cluster.start() as client:
            a, b = (
                cluster.select(
                    {origin: [0, WORKER_COUNT]},
                    replace(STREAM, stream_id=f"{name}#0", state="closed"),
                    score_range=(0, 1),
                )
                for name, origin in zip("ab", ORIGINS, strict=True)
            )
            return json.loads(await client.compute_comparison(a, b, a.config.get_pooling_options()))

    reason = asyncio.run(compare_runs()).get("verdict_reason")
    assert_correct("exceeds a node's limit" in str(reason), reason)
