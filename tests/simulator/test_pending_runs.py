"""The status names each run on which a replica has unfinished work, and the last error."""

import asyncio

from forkline.storage.log import LOG_DIRECTORY
from tests.simulator.test_recovery_faults import (
    RUN_ID,
    create_run,
    start_machines,
    submit_records,
)
from tests.simulator.test_upgrade_admission import imitate_earlier_release
from tests.simulator.unchecked_steps import delete_run, get_cluster_status, simulate, stop_cleanly


def test_log_that_outlasts_a_restore_is_named_with_a_remedy_that_frees_it(monkeypatch):
    """A downgrade copies a backup over the directories, and leaves the later segments there."""

    async def steps(cluster):
        node = cluster.machines[0]
        await stop_cleanly(cluster.machines)
        image = cluster.metadata.take_image()
        backups = [machine.file_system.take_snapshot() for machine in cluster.machines]
        await start_machines(cluster.machines)
        await create_run(node)
        await submit_records(node, [0])
        await stop_cleanly(cluster.machines)
        cluster.replace_store(image)
        for machine, backup in zip(cluster.machines, backups, strict=True):
            files = machine.file_system.take_snapshot().items()
            segments = {path: data for path, data in files if path.startswith(LOG_DIRECTORY)}
            machine.file_system.restore_snapshot(segments | backup)
        await start_machines(cluster.machines)
        await asyncio.sleep(5)
        [pending] = (await get_cluster_status(node)).nodes[0].replica.pending_runs
        assert pending.run_id == RUN_ID
        assert "create and delete the run" in pending.error

        await create_run(node)
        await delete_run(node)
        await asyncio.sleep(5)
        for status in (await get_cluster_status(node)).nodes:
            assert (status.replica.pending_run_count, status.replica.pending_runs) == (0, [])

    imitate_earlier_release(monkeypatch)
    simulate(steps)
