"""Old files are copied over newer ones, and a new run takes the ID of one that was forgotten."""

import asyncio

import pytest

from tests.replication.recovery.test_later_files import copy_over_newer_files
from tests.replication.recovery.test_overwritten_directories import cut_power
from tests.simulator.disk_steps import has_record
from tests.simulator.steps import create_run, seal_run, start_machines, submit_records
from tests.simulator.unchecked_steps import get_cluster_status, simulate, stop_cleanly


@pytest.mark.parametrize("was_sealed", [False, True])
def test_archive_of_a_forgotten_run_is_no_copy_of_a_new_one(was_sealed):
    async def steps(cluster):
        async def fill_run(indexes=range(5), is_sealed=was_sealed):
            await create_run(machine)
            await submit_records(machine, indexes)
            if is_sealed:
                await seal_run(machine)
            await asyncio.sleep(5)

        machine, _, third = cluster.machines
        await copy_over_newer_files(cluster, fill_run, stop_cluster=cut_power)
        await stop_cleanly([third])
        await fill_run([5], is_sealed=True)
        await asyncio.sleep(15)
        await start_machines([third])
        await asyncio.sleep(60)
        status = await get_cluster_status(machine)
        assert has_record(third, 5, "archives")
        assert status.is_healthy

    simulate(steps)
