"""Giving up a home group's majority marks its runs, also if the store was never restored."""

from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.test_lost_homes import accept_losses
from tests.simulator.test_recovery_faults import delete_files, start_machines
from tests.simulator.unchecked_steps import create_sealed_run, get_run, simulate


@xfail_with_trigger("no remaining disk can show that the store has the group's last changes")
def test_complete_sealed_run_has_no_lost_disks_after_an_accepted_loss(has_trigger):
    async def steps(cluster):
        survivor, *others = cluster.machines
        await create_sealed_run(survivor)
        for machine in others[: 1 + has_trigger]:
            delete_files(machine, "")
        await start_machines(others)
        await accept_losses(survivor)
        run = await get_run(survivor)
        assert_correct(not run.lost_disks, run.lost_disks)

    simulate(steps)
