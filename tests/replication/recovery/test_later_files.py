"""A stopped cluster's copy is put over the newer files, with its metadata store."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from forkline.replication.recovery import later_files
from forkline.replication.recovery.later_files import LATER_LOG_DIRECTORY
from tests.reconciliation.test_catch_up import count_records
from tests.simulator import progress
from tests.simulator.disk_steps import has_record
from tests.simulator.steps import (
    RUN_ID,
    create_run,
    list_paths,
    seal_run,
    start_machines,
    submit_records,
)
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    disconnect_store,
    simulate,
    stop_cleanly,
)


async def stop_without_store(cluster):
    blockage = disconnect_store(cluster, cluster.machines)
    await stop_cleanly(cluster.machines)
    cluster.network.unblock(blockage)


async def copy_over_newer_files(
    cluster, run_later_steps, *, is_store_restored=True, stop_cluster=None
):
    machines = cluster.machines
    await (stop_cluster(cluster) if stop_cluster else stop_cleanly(machines))
    image = cluster.metadata.take_image()
    volumes = [machine.file_system.export_volume() for machine in machines]
    await start_machines(machines)
    await run_later_steps()
    await stop_cleanly(machines)
    for machine, volume in list(zip(machines, volumes, strict=True))[
        : 3 if is_store_restored else 1
    ]:
        newer_files = machine.file_system.take_snapshot()
        machine.lose_power()
        machine.file_system.mount_volume(volume._replace(files=newer_files | volume.files))
    if is_store_restored:
        cluster.replace_store(image)
    await start_machines(machines)
    await progress.wait_for_status(cluster)


@pytest.mark.parametrize("stop_cluster", [None, stop_without_store])
@pytest.mark.parametrize("has_freed_segments", [False, True])
@pytest.mark.parametrize("is_sealed", [False, True])
def test_new_run_has_no_records_from_before_a_return_to_old_files(
    is_sealed, has_freed_segments, stop_cluster
):
    """The numbers of freed segments are used again, so they do not show which ones are later."""

    async def steps(cluster):
        async def fill_run():
            await create_run(machine)
            await submit_records(machine, range(5))
            if is_sealed:
                await seal_run(machine)
                await asyncio.sleep(30)

        machine = cluster.machines[0]
        if has_freed_segments:
            await create_sealed_run(machine, "earlier")
            await asyncio.sleep(30)
        await copy_over_newer_files(cluster, fill_run, stop_cluster=stop_cluster)
        assert is_sealed or has_record(machine, 0, LATER_LOG_DIRECTORY)
        await create_run(machine)
        await submit_records(machine, [5])
        assert (await seal_run(machine)).record_count == 1
        await asyncio.sleep(30)
        await progress.wait_for_status(cluster)
        assert await count_records(machine, RUN_ID) == 1
        assert all(has_record(other, 5, "archives") for other in cluster.machines)
        assert not has_freed_segments or await count_records(machine, "earlier")

    simulate(steps)


@pytest.mark.parametrize("has_lagging_replica", [False, True])
def test_archive_of_a_forgotten_run_does_not_replace_the_log(has_lagging_replica, monkeypatch):
    """No archive is marked, as after a start that has no evidence of the restore."""

    async def steps(cluster):
        async def archive_run():
            await create_sealed_run(machine)
            await asyncio.sleep(30)

        machine, *_, last = cluster.machines
        await copy_over_newer_files(cluster, archive_run)
        assert all(list_paths(other, ".archive") for other in cluster.machines)
        await create_run(machine)
        await submit_records(machine, [500])
        await asyncio.sleep(1)
        await stop_cleanly([last] * has_lagging_replica)
        await seal_run(machine)
        await asyncio.sleep(30)
        await start_machines([last] * has_lagging_replica)
        await asyncio.sleep(30)
        assert all(has_record(other, 500, "archives") for other in cluster.machines)
        assert await count_records(machine, RUN_ID) == 1
        await progress.wait_for_status(cluster)

    monkeypatch.setattr(later_files, "_distrust_unlisted_archives", AsyncMock())
    simulate(steps)


@pytest.mark.parametrize("stop_cluster", [None, stop_without_store])
@pytest.mark.parametrize("is_store_restored", [False, True])
def test_later_records_of_an_open_run_stay_only_if_the_store_is_current(
    is_store_restored, stop_cluster
):
    async def steps(cluster):
        machine = cluster.machines[0]
        await create_run(machine)
        await submit_records(machine, range(5))
        await copy_over_newer_files(
            cluster,
            lambda: submit_records(machine, [5]),
            is_store_restored=is_store_restored,
            stop_cluster=stop_cluster,
        )
        is_moved = any(p.startswith(LATER_LOG_DIRECTORY) for p in list_paths(machine, ".segment"))
        assert is_moved == is_store_restored
        assert (await seal_run(machine)).record_count == (5 if is_store_restored else 6)

    simulate(steps)
