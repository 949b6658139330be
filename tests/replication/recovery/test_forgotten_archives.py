"""Old files are copied over newer ones, and a forgotten archive has the name of a new one."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from forkline.reconciliation.sweeper import Sweeper
from forkline.replication.witness.witness_store import WITNESS_FILE_NAME
from forkline.storage.archive_store import ArchiveStore
from tests.replication.recovery.test_later_files import copy_over_newer_files
from tests.replication.recovery.test_overwritten_directories import cut_power
from tests.simulator import progress
from tests.simulator.disk_steps import has_record
from tests.simulator.steps import (
    create_run,
    delete_files,
    seal_run,
    start_machines,
    submit_records,
)
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    get_cluster_status,
    simulate,
    stop_cleanly,
)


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


@pytest.mark.parametrize("is_table_deleted", [False, True])
@pytest.mark.parametrize("is_run_in_old_files", [False, True])
def test_archive_of_a_forgotten_seal_is_replaced_without_a_scrub(
    is_run_in_old_files, is_table_deleted, monkeypatch
):
    """The third node misses the second seal, and its log has no batch of the first."""

    async def steps(cluster):
        async def fill_run(indexes=range(5)):
            await create_run(machine)
            await submit_records(machine, indexes)
            await seal_run(machine)
            await asyncio.sleep(60)
            for other in cluster.machines:
                other.file_system.sync_directory("log")  # makes the removal of segments durable

        machine, _, third = cluster.machines
        if is_run_in_old_files:
            await create_run(machine)
            await asyncio.sleep(2)
        await copy_over_newer_files(cluster, fill_run, stop_cluster=cut_power)
        assert has_record(third, 0, "archives")
        assert not has_record(third, 0, "log")
        await stop_cleanly([third])
        if is_table_deleted:
            delete_files(third, WITNESS_FILE_NAME)
        await fill_run([5])
        await start_machines([third])
        await progress.wait_for_status(cluster)
        assert has_record(third, 5, "archives")

    monkeypatch.setattr(Sweeper, "_request_due_scrub", lambda _: None)
    simulate(steps)


def test_refilled_table_keeps_the_archives_with_the_sealed_digest(monkeypatch):
    async def steps(cluster):
        machine = cluster.machines[0]
        await create_sealed_run(machine)
        await asyncio.sleep(60)
        await stop_cleanly([machine])
        delete_files(machine, WITNESS_FILE_NAME)
        monkeypatch.setattr(ArchiveStore, "_store_markers", store_markers)
        await start_machines([machine])
        await progress.wait_for_status(cluster)
        assert has_record(machine, 0, "archives")

    store_markers = AsyncMock()
    simulate(steps)
    store_markers.assert_not_called()
