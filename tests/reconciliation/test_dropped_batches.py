"""Every archive of a run is lost while one replica's segment still has its dropped batches."""

import asyncio

from forkline.archives.archive_manager import ArchiveManager
from tests.reconciliation.test_catch_up import count_records
from tests.reconciliation.test_readiness import check_ready
from tests.simulator import progress
from tests.simulator.disk_steps import has_record
from tests.simulator.steps import (
    RUN_ID,
    create_run,
    delete_files,
    list_paths,
    seal_run,
    start_machines,
    submit_records,
)
from tests.simulator.unchecked_steps import simulate


async def lose_all_archives(cluster):
    """Leave record 0 only in a segment of the first machine, and wait for the loss to be found."""
    holder, *others = cluster.machines
    await create_run(holder)
    await create_run(holder, "open")
    await submit_records(holder, [0])
    await submit_records(holder, range(50), "open")  # these keep the segment in use
    await seal_run(holder)
    await asyncio.sleep(3)
    for machine in others:
        delete_files(machine, "")
        await start_machines([machine])
        await progress.wait_for_status(cluster)
    for machine in cluster.machines:
        for path in list_paths(machine, ".archive"):
            del machine.file_system.files[path]
    assert [has_record(m, 0, "") for m in cluster.machines] == [True, False, False]
    await asyncio.sleep(70)


def test_archive_is_rebuilt_from_dropped_batches_without_a_restart():
    async def steps(cluster):
        holder, *others = cluster.machines
        await lose_all_archives(cluster)
        assert [await check_ready(machine) for machine in others] == ["ok", "ok"]
        delete_files(holder, "")
        assert all(has_record(machine, 0, "archives") for machine in others)
        assert await count_records(others[0], RUN_ID) == 1

    simulate(steps)


def test_peers_are_not_ready_before_the_holder_has_restored_its_dropped_batches(monkeypatch):
    async def steps(cluster):
        await lose_all_archives(cluster)
        assert "ok" not in [await check_ready(machine) for machine in cluster.machines[1:]]

    monkeypatch.setattr(ArchiveManager, "_restore_dropped_batches", lambda *_: None)
    simulate(steps)
