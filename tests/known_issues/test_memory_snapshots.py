"""A node that resumes from a snapshot of its memory and its disk loses no acknowledged record."""

import asyncio
import os

from tests.known_issues.expected_failures import xfail_with_trigger
from tests.known_issues.test_replaced_disks import assert_seal_is_complete_or_refused
from tests.simulator.steps import create_run, submit_records
from tests.simulator.unchecked_steps import disconnect_store, partition_machines, simulate


async def submit_in_forked_simulation(machine, numbers):
    """Have the records acknowledged in a child process, so that this process is the snapshot."""
    loop = asyncio.get_running_loop()
    if (pid := os.fork()) == 0:
        try:
            asyncio._set_running_loop(loop)  # a fork resets it
            await submit_records(machine, numbers)
            os._exit(0)
        finally:
            os._exit(1)
    assert os.waitpid(pid, 0) == (pid, 0)


@xfail_with_trigger("a process that resumes from a snapshot of its memory has only seen a pause")
def test_seal_omits_no_record_after_one_running_machine_is_rolled_back(has_trigger):
    """Only `resumed` and `holder` see the last records, and nothing reads `holder` afterwards."""

    async def steps(cluster):
        resumed, holder, outdated = cluster.machines
        await create_run(outdated)
        await submit_records(resumed, range(5))
        await asyncio.sleep(1)
        disconnect_store(cluster, [resumed, holder])
        partition_machines(cluster, [resumed, holder], [outdated])
        submit = submit_in_forked_simulation if has_trigger else submit_records
        await submit(resumed, range(5, 10))
        holder.lose_power()
        cluster.network.blockages.clear()
        await assert_seal_is_complete_or_refused(outdated, 10, may_refuse=has_trigger)

    simulate(steps)
