"""No reducer returns a result that JSON cannot represent."""

import asyncio
import math

import pytest
from msgspec.structs import replace

from forkline.errors import UnavailableError
from forkline.reduce.coordinator import root
from tests.reduce.harness import ReduceCluster, generate_records


@pytest.mark.parametrize("value", [math.inf, math.nan])
def test_result_that_is_not_finite_is_refused(tmp_path, monkeypatch, value):
    def set_upper_bound(result):
        return replace(result, interval=replace(result.interval, upper=value))

    monkeypatch.setattr(root, "add_sequential_interval", set_upper_bound)
    cluster = ReduceCluster(tmp_path, generate_records(4))

    async def compute_result():
        async with cluster.start() as client:
            await client.compute_result(cluster.select(), "sealed")

    with pytest.raises(UnavailableError, match=rf"finite, got {value} at `\$.interval.upper`"):
        asyncio.run(compute_result())
