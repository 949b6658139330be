"""Old copies of a data directory, or of some of its files, that reach the store's checkpoint."""

import asyncio

import pytest

from tests.simulator.missing_nodes import force_recovery
from tests.simulator.store_faults import EMPTY_IMAGE, bring_online, restart_to_recover
from tests.simulator.test_homes import take_offline
from tests.simulator.test_old_disks import copy_volume
from tests.simulator.test_recovery_faults import start_machines
from tests.simulator.unchecked_steps import create_sealed_run, get_result, simulate, stop_cleanly


async def recover_with_machines(cluster, machines):
    cluster.replace_store(EMPTY_IMAGE)
    for machine in machines:
        restart_to_recover(machine)
    await asyncio.sleep(15)
    await start_machines(machines)


@pytest.mark.parametrize("is_given_up", [False, True])
def test_recovery_waits_for_the_only_node_that_can_show_a_disk_to_be_old(is_given_up):
    async def steps(cluster):
        first, second, third = cluster.machines
        await stop_cleanly([third])
        old_volume = copy_volume(first, is_block_copy=True)
        await create_sealed_run(first)
        result = await get_result(first)
        first.lose_power()
        first.file_system.mount_volume(old_volume)
        take_offline([second])
        await recover_with_machines(cluster, [first, third])
        assert not cluster.metadata.is_in_order()
        if is_given_up:
            await force_recovery(cluster, may_lose_facts=True)
        bring_online([second])
        await start_machines(cluster.machines)
        assert await get_result(third) == result

    simulate(steps)
