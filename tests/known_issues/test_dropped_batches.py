"""Every archive of a run is lost while one replica's segment still has its dropped batches."""

import asyncio

from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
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
from tests.simulator.unchecked_steps import simulate, stop_cleanly


@xfail_with_trigger("a replica lists its dropped batches again only after a restart")
def test_wipe_beside_ready_nodes_loses_no_dropped_batches(has_trigger):
    async def steps(cluster):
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
        await asyncio.sleep(70)
        assert [has_record(m, 0, "log") for m in cluster.machines] == [True, False, False]
        if not has_trigger:
            await stop_cleanly([holder])
            await start_machines([holder])
            await asyncio.sleep(70)
            assert await count_records(holder, RUN_ID) == 1
        if all([await check_ready(machine) == "ok" for machine in others]):
            delete_files(holder, "")
        assert_correct(any(has_record(m, 0, "") for m in cluster.machines), "no disk has record 0")

    simulate(steps)
