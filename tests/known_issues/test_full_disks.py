"""Reads on disks that another program has filled to the last byte."""

import pytest

from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.cluster import RESERVED_DISK_BYTES
from tests.simulator.steps import RUN_ID, call_ingress, create_run, submit_records
from tests.simulator.unchecked_steps import (
    get_outcome,
    get_result,
    partition_machines,
    simulate,
    stop_cleanly,
)


async def select_export(machine):
    await call_ingress(machine, lambda ingress: ingress.runs.select_export(RUN_ID, False))


@xfail_with_trigger("a read must copy records to a majority, and no space is set aside for that")
@pytest.mark.parametrize("read_run", [get_result, select_export])
def test_acknowledged_records_are_read_from_a_majority_of_full_disks(read_run, has_trigger):
    async def steps(cluster):
        first, second, third = cluster.machines
        await create_run(first)
        partition_machines(cluster, [first, second], [third])
        await submit_records(first, [0])
        await stop_cleanly([second])
        for machine in first, third:
            machine.file_system.free_bytes = 0 if has_trigger else RESERVED_DISK_BYTES // 2
        cluster.network.blockages.clear()
        outcome = await get_outcome(read_run(first))
        assert_correct(outcome == "ok", outcome)

    simulate(steps)


@xfail_with_trigger("a reduce needs one replica with every batch")
def test_run_is_read_from_full_disks_that_each_lack_a_batch(has_trigger):
    async def steps(cluster):
        machines = cluster.machines
        await create_run(machines[0])
        free_bytes = machines[0].file_system.free_bytes
        for index, full in enumerate(machines[: 3 if has_trigger else 2]):
            for machine in machines:
                machine.file_system.free_bytes = 0 if machine is full else free_bytes
            await submit_records(machines[index - 1], [index])
        for machine in machines:
            machine.file_system.free_bytes = 0
        outcome = await get_outcome(get_result(machines[0]))
        assert_correct(outcome == "ok", outcome)

    simulate(steps)
