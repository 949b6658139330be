"""A read that must copy records to a full disk is refused, and the refusal names the remedy."""

import asyncio
import re

import pytest

from tests.simulator.steps import create_run, submit_records
from tests.simulator.unchecked_steps import get_outcome, get_result, simulate, stop_cleanly


@pytest.mark.parametrize(
    ("stopped_count", "expected_code"), [(0, "storage_full"), (1, "unavailable")]
)
def test_read_succeeds_once_the_named_bytes_are_free(stopped_count, expected_code):
    async def steps(cluster):
        first, *others = cluster.machines
        await create_run(first)
        await submit_records(first, [0])
        await asyncio.sleep(1)
        for machine in others:
            machine.file_system.free_bytes = 0
        assert (await get_outcome(submit_records(first, [1]))).startswith("storage_full")
        await stop_cleanly(others[:stopped_count])
        # A read that lists only the two full nodes has nothing to copy, and succeeds.
        outcomes = [await get_outcome(get_result(first)) for _ in range(10)]
        outcome = next(outcome for outcome in outcomes if outcome != "ok")
        assert outcome.startswith(expected_code)
        match = re.search(r"needs (\d+) more; enlarge its disk", outcome)
        for machine in others:
            machine.file_system.free_bytes += int(match[1])
        assert await get_outcome(get_result(first)) == "ok"

    simulate(steps)
