"""Old files are copied over newer ones, and the next start cannot tell which are later."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from forkline.archives.salvage import SALVAGE_DIRECTORY
from forkline.service.background import replica_node
from tests.reconciliation.test_catch_up import count_records
from tests.replication.recovery.test_later_files import copy_over_newer_files
from tests.simulator import progress
from tests.simulator.disk_steps import has_record
from tests.simulator.steps import RUN_ID, create_run, seal_run, start_machines, submit_records
from tests.simulator.unchecked_steps import get_cluster_status, simulate, stop_cleanly


async def cut_power(cluster):
    for machine in cluster.machines:
        machine.lose_power()


@pytest.mark.parametrize("down_count", [0, 1])
@pytest.mark.parametrize("cause", ["downgrade", "crash"])
def test_new_run_has_no_records_of_a_forgotten_run_with_its_id(cause, down_count, monkeypatch):
    """`down_count` nodes miss the creation of the new run."""

    async def steps(cluster):
        async def fill_run():
            await create_run(machine)
            await submit_records(machine, range(5))

        machine, *others = cluster.machines
        with monkeypatch.context() as patch:
            if cause == "downgrade":  # an earlier release starts first
                patch.setattr(replica_node, "set_aside_later_files", AsyncMock())
            stop_cluster = cut_power if cause == "crash" else None
            await copy_over_newer_files(cluster, fill_run, stop_cluster=stop_cluster)
        await stop_cleanly(cluster.machines)
        await start_machines(cluster.machines)
        await stop_cleanly(others[:down_count])
        await create_run(machine)
        await submit_records(machine, [5])
        await start_machines(others[:down_count])
        await asyncio.sleep(5)
        assert (await seal_run(machine)).record_count == 1
        await asyncio.sleep(40)
        await progress.wait_for_status(cluster)
        assert await count_records(machine, RUN_ID) == 1
        for status in (await get_cluster_status(machine)).nodes:
            assert status.replica.pending_runs == []
        for other in cluster.machines:
            assert has_record(other, 0, SALVAGE_DIRECTORY)
            assert not has_record(other, 0, "log")

    simulate(steps)
