"""A table that was rolled back under 0.3.0, before its clean stop, loses nothing at the upgrade."""

import asyncio

from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.migrations.test_upgraded_nodes import imitate_earlier_release, roll_back_pin
from tests.simulator.steps import delete_files, recover_store, start_machines
from tests.simulator.unchecked_steps import get_outcome, get_run, simulate, stop_cleanly


@xfail_with_trigger("0.3.0 stored no write count that shows a table without its last transaction")
def test_upgrade_on_a_rolled_back_table_and_an_empty_disk_loses_no_pin(monkeypatch, has_trigger):
    async def steps(cluster):
        _, holder, outdated = cluster.machines
        await roll_back_pin(cluster, is_killed=False)
        if has_trigger:
            delete_files(holder, "")
        monkeypatch.undo()
        await start_machines(cluster.machines)
        await asyncio.sleep(3)
        if outdated.ingress and await get_outcome(get_run(outdated)) == "ok":
            run = await get_run(outdated)
            assert_correct(run.is_pinned or run.lost_disks, run)
        if not has_trigger:  # The nodes have noticed the restored store.
            await stop_cleanly(cluster.machines)
            await recover_store(cluster, cluster.metadata.take_image())
            assert (await get_run(outdated)).is_pinned

    imitate_earlier_release(monkeypatch)
    simulate(steps)
