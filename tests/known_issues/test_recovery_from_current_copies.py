"""A current copy of a data directory looks like an old one once the store is lost."""

from tests.known_issues.expected_failures import assert_correct, xfail_with_trigger
from tests.simulator.test_forced_recoveries import create_open_run, recover_without_others
from tests.simulator.test_old_disks import copy_volume
from tests.simulator.test_recovery_faults import seal_run
from tests.simulator.test_recovery_from_backups import accept_run_loss
from tests.simulator.unchecked_steps import get_run, simulate, stop_cleanly


@xfail_with_trigger("a copy cannot prove that its original never ran again")
def test_complete_run_has_no_lost_disks_after_a_recovery_from_current_copies(has_trigger):
    async def steps(cluster):
        first = cluster.machines[0]
        await create_open_run(first)
        await stop_cleanly(cluster.machines)
        for machine in cluster.machines:
            machine.lose_power()
            machine.file_system.mount_volume(copy_volume(machine, is_block_copy=not has_trigger))
        await recover_without_others(cluster, cluster.machines)
        if (await get_run(first)).lost_disks:
            await accept_run_loss(first)
        document = await seal_run(first)
        assert document.record_count == 5
        assert_correct(not document.lost_disks, document.lost_disks)

    simulate(steps)
