"""A store that is as old as the backups of a majority cannot expose them."""

import asyncio

from tests.known_issues.expected_failures import xfail_with_trigger
from tests.known_issues.test_replaced_disks import assert_seal_is_complete_or_refused
from tests.simulator.disk_steps import copy_volume
from tests.simulator.steps import start_machines, submit_records
from tests.simulator.store_steps import create_open_run
from tests.simulator.unchecked_steps import simulate, stop_cleanly


@xfail_with_trigger("backups and a store from one clean stop look like a move to new machines")
def test_seal_omits_no_record_after_a_majority_and_the_store_are_restored(has_trigger):
    async def steps(cluster):
        *majority, survivor = cluster.machines
        await create_open_run(survivor)
        await stop_cleanly(cluster.machines)
        image = cluster.metadata.take_image()
        backups = [copy_volume(machine, is_block_copy=False) for machine in majority]
        await start_machines(majority)
        await submit_records(majority[0], range(5, 10))
        for machine, backup in zip(majority, backups, strict=True):
            machine.lose_power()
            machine.file_system.mount_volume(backup)
        if has_trigger:
            cluster.replace_store(image)
        await start_machines(cluster.machines)
        await asyncio.sleep(3)
        await assert_seal_is_complete_or_refused(survivor, 10, may_refuse=True)

    simulate(steps)
