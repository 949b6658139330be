"""A copy of a whole stopped cluster, on machines that remember a later epoch."""

import pytest

from tests.simulator.disk_steps import copy_volume
from tests.simulator.steps import create_run, seal_run, start_machines, submit_records
from tests.simulator.unchecked_steps import simulate, stop_cleanly


@pytest.mark.parametrize("node_count", [3, 6])
def test_copy_of_all_stopped_nodes_and_their_store_serves(node_count):
    async def steps(cluster):
        first, *others = cluster.machines
        await create_run(first)
        for record_index in range(2):  # the second copy includes the key of the first restore
            await submit_records(first, [record_index])
            await stop_cleanly(cluster.machines)
            image = cluster.metadata.take_image()
            volumes = [copy_volume(machine, is_block_copy=False) for machine in cluster.machines]
            await start_machines(cluster.machines)
            await submit_records(first, [9])
            for machine, volume in zip(cluster.machines, volumes, strict=True):
                machine.kill_node()
                machine.file_system.mount_volume(volume)
            cluster.replace_store(image)
            await start_machines([first])
            await start_machines(others)
        document = await seal_run(first)
        assert (document.record_count, document.lost_disks) == (2, [])

    simulate(steps, node_count=node_count)
