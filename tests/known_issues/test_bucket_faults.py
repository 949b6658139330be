"""Faults of the bucket, or beside it, that block work or pass the status."""

import asyncio

from tests.known_issues.expected_failures import (
    assert_correct,
    xfail_with_trigger,
)
from tests.simulator.client import read_export
from tests.simulator.steps import (
    RUN_ID,
    call_ingress,
    start_machines,
)
from tests.simulator.unchecked_steps import (
    create_sealed_run,
    get_outcome,
    get_stored_run,
    simulate,
)


async def export_run(machine):
    await call_ingress(machine, lambda ingress: read_export(ingress.runs, RUN_ID, late=False))


@xfail_with_trigger("an export needs space for a file of the evicted archive")
def test_evicted_run_is_exported_from_disks_without_a_free_byte(has_trigger):
    async def steps(cluster):
        await create_sealed_run(cluster.machines[0])
        for machine in cluster.machines:
            machine.file_system.free_bytes = 0
        await asyncio.sleep(3)
        outcome = await get_outcome(export_run(cluster.machines[0]))
        assert_correct(outcome == "ok", outcome)

    simulate(steps, archive_cache_bytes=0 if has_trigger else None)


@xfail_with_trigger("nothing tells a reboot of all nodes from copies of their block devices")
def test_uploads_continue_after_all_nodes_have_rebooted(has_trigger):
    async def steps(cluster):
        for machine in cluster.machines:
            (machine.lose_power if has_trigger else machine.kill_node)()
        await start_machines(cluster.machines)
        await create_sealed_run(cluster.machines[0])
        await asyncio.sleep(5)
        assert_correct(get_stored_run(cluster).streams[0].stored_object, "nothing is uploaded")

    simulate(steps, archive_cache_bytes=2**30)
