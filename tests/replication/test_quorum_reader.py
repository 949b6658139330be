"""A read on full disks needs no space if all replicas answer. A refusal names the remedy."""

import asyncio
import json
import re

import pytest

from tests.simulator.rolling_replacement import drop_messages
from tests.simulator.steps import RUN_ID, call_ingress, create_run, seal_run, submit_records
from tests.simulator.unchecked_steps import (
    get_outcome,
    get_result,
    partition_machines,
    simulate,
    stop_cleanly,
)


async def count_result_records(machine):
    return json.loads(await get_result(machine))["record_count"]


async def count_exported_batches(machine):
    [selection] = await call_ingress(machine, lambda i: i.runs.select_export(RUN_ID, False))
    return sum(sum(bounds[1::2]) - sum(bounds[::2]) for bounds in selection.batches.values())


@pytest.mark.parametrize("count_records", [count_result_records, count_exported_batches])
def test_open_run_is_read_after_full_disks_have_refused_a_submission(count_records):
    """Record 1 is acknowledged without the last node, and record 2 is on the first one alone."""

    async def steps(cluster):
        first, *others = cluster.machines
        await create_run(first)
        await submit_records(first, [0])
        await asyncio.sleep(1)
        free_bytes, others[1].file_system.free_bytes = others[1].file_system.free_bytes, 0
        await submit_records(first, [1])
        others[0].file_system.free_bytes = 0
        assert (await get_outcome(submit_records(first, [2]))).startswith("storage_full")
        # The read's majority must include `first`.
        blockage = drop_messages(cluster, others[0], "ListBatches")
        assert await count_records(first) == 2
        cluster.network.unblock(blockage)
        await stop_cleanly([first])
        for machine in others:
            machine.file_system.free_bytes = free_bytes
        assert (await seal_run(others[0])).record_count == 2

    simulate(steps)


@pytest.mark.parametrize(
    ("is_full_majority", "expected_code"), [(True, "storage_full"), (False, "unavailable")]
)
def test_read_succeeds_once_the_named_bytes_are_free(is_full_majority, expected_code):
    """Each full node lacks a record that the other one has acknowledged with a stopped node."""

    async def steps(cluster):
        first, second, third = cluster.machines
        await create_run(first)
        await asyncio.sleep(1)
        full_machines = [third, first][: 1 + is_full_majority]
        partition_machines(cluster, [first], [third])
        drop_messages(cluster, second, "FetchBatches")
        for number, machine in enumerate([first, third][: len(full_machines)]):
            await submit_records(machine, [number])
        await stop_cleanly([second])
        for machine in full_machines:
            machine.file_system.free_bytes = 0
        cluster.network.blockages.clear()
        await asyncio.sleep(3)
        outcome = await get_outcome(get_result(first))
        assert outcome.startswith(expected_code)
        match = re.search(r"needs (\d+) more; enlarge its disk", outcome)
        for machine in full_machines:
            machine.file_system.free_bytes += int(match[1])
        assert await count_result_records(first) == len(full_machines)

    simulate(steps)
