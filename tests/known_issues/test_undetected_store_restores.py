"""A restore of the metadata store undoes no confirmed change."""

import asyncio
from contextlib import suppress

from forkline.errors import UnavailableError
from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.test_recovery_faults import (
    delete_files,
    remove_node,
    start_machines,
)
from tests.simulator.test_restored_sealed_runs import restore_before_change
from tests.simulator.unchecked_steps import (
    get_run,
    pin_run,
    simulate,
)


@xfail_with_trigger("no remaining disk shows that the restored store lacks the pin")
def test_pin_is_not_lost_silently_with_the_store_and_a_majority_of_disks(has_trigger):
    async def steps(cluster):
        outdated = cluster.machines[0]
        majority = await restore_before_change(cluster, outdated, pin_run)
        for machine in majority[: 2 if has_trigger else 1]:
            delete_files(machine, "")
        await start_machines(cluster.machines)
        if cluster.metadata.is_in_order():  # otherwise a node has refused the store
            run = await get_run(outdated)
            assert_correct(run.is_pinned or run.lost_disks, run)

    simulate(steps)


@xfail_with_trigger("only the removed nodes could show that the restored store lacks the pin")
def test_pin_is_not_lost_silently_if_its_holders_are_removed_after_a_restore(has_trigger):
    async def steps(cluster):
        outdated = cluster.machines[0]
        majority = await restore_before_change(cluster, outdated, pin_run)
        await start_machines([outdated, cluster.add_node(), cluster.add_node()])
        for machine in majority[: 2 if has_trigger else 1]:
            await remove_node(outdated, machine.node_name)
        await asyncio.sleep(10)
        with suppress(UnavailableError):
            run = await get_run(outdated)
            assert_correct(run.is_pinned or run.lost_disks, run)

    simulate(steps)
